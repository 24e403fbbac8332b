//! A local cluster that lasts for one run.

use std::time::Duration;

use kore_local::{Cluster, Options};
use parking_lot::Mutex;
use tempfile::TempDir;

use super::disk;
use crate::Error;
use crate::plan::{GiveUp, Local, Plan};
use crate::progress::Progress;

/// Dropping it kills the nodes, and then deletes their data.
#[derive(Debug)]
pub struct Testbed {
    pub cluster: Mutex<Cluster>,
    pub sync_time: Duration,
    dir: TempDir,
}

impl Testbed {
    pub fn start(local: &Local, plan: &Plan, progress: &Progress) -> Result<Self, Error> {
        let Local { nodes, partitions, fsync_delay, shards, ref parent } = *local;
        if plan.fault.is_some() && nodes < 3 {
            return Err(Error::TooFewNodes);
        }
        std::fs::create_dir_all(parent)?;
        let (free, needed) = (disk::free(parent)?, disk::needed_to_start(local, plan));
        if free < needed {
            return Err(Error::TooLittleDisk { free_mb: free >> 20, needed_mb: needed >> 20 });
        }
        let fits = disk::highest_rate(local, plan, disk::USUAL_BYTES_PER_UPDATE)?;
        if plan.give_up == GiveUp::Never {
            if plan.rate > fits {
                progress.say(format_args!("The disk may fill: it has room for about {fits}/s."));
            }
            progress.say(format_args!("Starting {nodes} node(s) with {partitions} partitions."));
        }
        let dir = TempDir::with_prefix_in("kore-bench-", parent)?;
        let sync_time = disk::sync_time(dir.path())?;
        let options = Options::new(std::env::current_exe()?);
        let (data, _) = (Some(dir.path().into()), kore_local::raise_open_files_limit());
        let options = Options { nodes, partitions, fsync_delay, shards, dir: data, ..options };
        Ok(Self { cluster: Mutex::new(Cluster::start(options)?), sync_time, dir })
    }

    pub fn disk_used(&self) -> u64 {
        disk::used(self.dir.path())
    }

    pub fn is_disk_full(&self) -> Result<bool, Error> {
        Ok(disk::free(self.dir.path())? < disk::RESERVE_BYTES)
    }
}
