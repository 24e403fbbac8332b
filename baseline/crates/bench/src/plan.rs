//! Everything that is decided before a run.

use std::path::PathBuf;
use std::thread::available_parallelism;
use std::time::Duration;

use crate::load::Plant;
use crate::run::Fault;

#[derive(Clone, Debug)]
pub struct Plan {
    pub place: Place,
    /// Updates offered each second.
    pub rate: u64,
    pub warm_up: Duration,
    pub duration: Duration,
    pub clients: usize,
    /// For the clients. By default, enough for the rate.
    pub threads: Option<usize>,
    pub groups: usize,
    pub preload: u64,
    pub uniform: bool,
    pub hot_balance: bool,
    pub event_bytes: usize,
    /// For arrivals, and the choice of merchants and clients.
    pub seed: u64,
    pub fault: Option<Fault>,
    pub plant: Option<Plant>,
    pub give_up: GiveUp,
}

#[derive(Clone, Debug)]
pub enum Place {
    Local(Local),
    Servers(Vec<String>),
}

/// A cluster that is started for one run, and deleted after it.
#[derive(Clone, Debug)]
pub struct Local {
    pub nodes: usize,
    pub partitions: u32,
    pub fsync_delay: Option<Duration>,
    pub shards: Option<usize>,
    /// Its directory is made inside this one.
    pub parent: PathBuf,
}

/// When a run may end early, to save a search some time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GiveUp {
    Never,
    /// When the cluster has fallen far behind.
    Swamped,
    /// Then too, and when so many updates were late that the run can no longer pass.
    Failed,
}

impl Plan {
    pub fn length(&self) -> Duration {
        self.warm_up + self.duration
    }
}

pub fn cores() -> usize {
    available_parallelism().map_or(1, usize::from)
}
