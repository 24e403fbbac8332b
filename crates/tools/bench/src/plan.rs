//! The settings of one run.

use std::path::PathBuf;
use std::thread::available_parallelism;
use std::time::Duration;

use bytesize::ByteSize;

use crate::load::Plant;
use crate::run::Fault;

/// A node's default, on all but a small disk.
const LOG_SIZE: ByteSize = ByteSize::gib(2);
/// Some twenty seconds of the hot partition at 250,000 updates a second.
pub const KEPT_BYTES: ByteSize = ByteSize::mib(512);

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
    /// How many of them read each event. By default ten, or all if there are fewer.
    pub reads: Option<usize>,
    pub replay: bool,
    pub export_every: Option<Duration>,
    pub preload: u64,
    /// By an earlier run.
    pub is_preloaded: bool,
    pub uniform: bool,
    pub hot_share: f64,
    pub hot_moves: Option<Duration>,
    /// The rate is this many times higher for a tenth of each second.
    pub burst: u32,
    /// This long into the measurement, the rate falls to this.
    pub fall: Option<(Duration, u64)>,
    /// Callers give each call this long, and repeat one that fails at once.
    pub impatient: Option<Duration>,
    pub hot_balance: bool,
    pub event_bytes: usize,
    /// For the arrivals.
    pub seed: u64,
    /// The stream's retention. By default, as long as fits the disk.
    pub keep_for: Option<Duration>,
    /// Of each stream partition.
    pub keep_bytes: ByteSize,
    pub takes_samples: bool,
    pub fault: Option<Fault>,
    /// From the start of the measurement.
    pub fault_after: Duration,
    /// From outside.
    pub expects_faults: bool,
    pub plant: Option<Plant>,
    pub give_up: GiveUp,
}

/// Where the cluster under test runs.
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
    pub raft_groups: Option<u32>,
    pub fsync_delay: Option<Duration>,
    pub network_delay: Option<Duration>,
    pub shards: Option<usize>,
    /// Give each shard and each of the generator's threads a core of its own.
    pub pins: bool,
    pub log_size: ByteSize,
    pub secure: bool,
    /// Further flags for every node.
    pub flags: Vec<String>,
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

impl Local {
    pub fn new(nodes: usize, partitions: u32) -> Self {
        Self {
            nodes,
            partitions,
            raft_groups: None,
            fsync_delay: None,
            network_delay: None,
            shards: None,
            pins: false,
            log_size: LOG_SIZE,
            secure: false,
            flags: Vec::new(),
            parent: std::env::temp_dir(),
        }
    }
}

impl Plan {
    pub fn length(&self) -> Duration {
        self.warm_up + self.duration
    }

    /// All that the generators of one run must agree on.
    pub fn terms(&self) -> String {
        let place = Place::Servers(Vec::new());
        format!("{:?}", Self { place, threads: None, seed: 0, plant: None, ..self.clone() })
    }
}

pub fn cores() -> usize {
    available_parallelism().map_or(1, usize::from)
}
