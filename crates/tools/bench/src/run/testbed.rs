//! A local cluster that lasts for one run.

use std::path::{Path, PathBuf};
use std::time::Duration;

use kore_client::{Client, Grant, Quotas};
use kore_local::{Cluster, Options, network};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::time::sleep;

use super::disk;
use super::fault::Fault;
use super::file_writes::FileWrites;
use crate::Error;
use crate::core_allocation::CoreAllocation;
use crate::plan::{GiveUp, Local, Plan};
use crate::seeds::Seeds;
use kore_progress::Progress;

/// Checkpoints have settled when the nodes' files change by less than this in a second.
const SETTLED_BYTES: u64 = 1 << 20;
const SETTLING_SECONDS_MAX: u32 = 120;
const GRANTS: [&str; 4] =
    ["read:cluster", "admin:table:*", "admin:stream:payments*", "admin:group:bench-*"];

/// Dropping it kills the nodes, and then deletes their data.
#[derive(Debug)]
pub struct Testbed {
    pub cluster: Mutex<Cluster>,
    pub core_allocation: CoreAllocation,
    pub sync_time: Duration,
    dir: TempDir,
}

/// Checks that the run can be made, and returns for how long to keep events, if not for all of it.
pub fn fit(local: &Local, plan: &Plan, progress: &Progress) -> Result<Option<Duration>, Error> {
    let Local { nodes, partitions, ref parent, .. } = *local;
    if plan.fault.is_some() && nodes < 3 {
        return Err(Error::TooFewNodes);
    }
    std::fs::create_dir_all(parent)?;
    let (free, needed) = (disk::free(parent)?, disk::needed_to_start(local, plan));
    if free < needed {
        return Err(Error::TooLittleDisk { free_mb: free >> 20, needed_mb: needed >> 20 });
    }
    let keep_for = plan.keep_for.or_else(|| disk::time_that_fits(free, local, plan));
    if plan.give_up == GiveUp::Never {
        if let Some(age) = keep_for {
            progress.say(format_args!("Events are kept for {age:?}."));
        }
        progress.say(format_args!("Starting {nodes} node(s) with {partitions} partitions."));
    }
    Ok(keep_for)
}

fn delay_file(dir: &Path, node: usize) -> PathBuf {
    dir.join(format!("fsync-delay-{node}"))
}

impl Testbed {
    /// It leaves cores free for so many of the generator's threads, if it can.
    pub fn start(local: &Local, gateways: usize, fault: Option<Fault>) -> Result<Self, Error> {
        let Local { nodes, partitions, fsync_delay, network_delay, shards, .. } = *local;
        let dir = TempDir::with_prefix_in("kore-bench-", &local.parent)?;
        let sync_time = disk::sync_time(dir.path())?;
        let options = Options::new(std::env::current_exe()?);
        let (data, _) = (Some(dir.path().into()), kore_local::raise_open_files_limit());
        let log_size = format!("--log-size={}", local.log_size.as_u64());
        let flags = local.flags.iter().cloned().chain([log_size]).collect();
        let hosts = if network::is_enclosed() { network::build(nodes)? } else { Vec::new() };
        let core_allocation = if local.pins {
            CoreAllocation::new(nodes, shards, gateways)
        } else {
            CoreAllocation::for_gateways(gateways)
        };
        let (shards, mut own_flags) =
            (core_allocation.shards.first().map(Vec::len).or(shards), core_allocation.flags());
        if fault == Some(Fault::SlowDisk) {
            own_flags.resize(nodes, Vec::new());
            for (node, flags) in own_flags.iter_mut().enumerate() {
                flags
                    .push(format!("--fsync-delay-file={}", delay_file(dir.path(), node).display()));
            }
        }
        let options = Options {
            reserves_http: hosts.is_empty(),
            own_flags,
            nodes,
            partitions,
            raft_groups: local.raft_groups,
            fsync_delay,
            network_delay,
            shards,
            flags,
            hosts,
            dir: data,
            secure: local.secure,
            ..options
        };
        Ok(Self {
            cluster: Mutex::new(core_allocation.among_others(|| Cluster::start(options))?),
            core_allocation,
            sync_time,
            dir,
        })
    }

    /// The node adds the time in this file to each sync, if the run's fault is a slow disk.
    pub fn fsync_delay_file(&self, node: usize) -> PathBuf {
        delay_file(self.dir.path(), node)
    }

    /// It names a few nodes, as a fault may kill any one of them.
    pub fn point_to_console(&self, progress: &Progress) {
        let cluster = self.cluster.lock();
        let addresses = (0..cluster.nodes().min(3)).filter_map(|node| cluster.http_address(node));
        let scheme = if cluster.ca_file().exists() { "https" } else { "http" };
        let urls: Vec<_> = addresses.map(|address| format!("{scheme}://{address}")).collect();
        if !urls.is_empty() {
            progress.say(format_args!("Watch it in any node's console: {}", urls.join(" ")));
        }
    }

    /// On a secured cluster this creates the benchmark's user, so call it once. Root would be
    /// spared the look-up of its rights.
    pub async fn seeds(&self) -> Result<Seeds, Error> {
        let (addresses, ca, root) = {
            let cluster = self.cluster.lock();
            (cluster.addresses(), cluster.ca_file(), cluster.root_token_file())
        };
        if !ca.exists() {
            return Ok(Seeds { addresses, settings: Client::builder() });
        }
        let settings = Client::builder().with_files(Some(ca), Some(root));
        let root = Seeds { addresses, settings: settings.map_err(std::io::Error::other)? };
        let client = root.connect().await.map_err(Error::cannot("reach the cluster"))?;
        let grants = GRANTS.iter().flat_map(|it| Grant::parse(it).expect("they are well formed"));
        let created = client.create_user("bench", grants, Quotas::default()).await;
        let (token, _) = created.map_err(Error::cannot("create the benchmark's user"))?;
        Ok(Seeds { settings: root.settings.token(token), ..root })
    }

    /// Waits until the checkpoints that a burst of writes has made due are written.
    pub async fn settle(&self, progress: &Progress) {
        for _ in 0..SETTLING_SECONDS_MAX {
            let before = self.disk_used();
            progress.show(1, 1, || format!("waiting for checkpoints: {} MB on disk", before >> 20));
            sleep(Duration::from_secs(1)).await;
            if self.disk_used().abs_diff(before) < SETTLED_BYTES {
                return;
            }
        }
    }

    pub fn disk_used(&self) -> u64 {
        disk::used(self.dir.path())
    }

    pub fn device_written(&self) -> Option<u64> {
        disk::written(self.dir.path())
    }

    pub(super) async fn file_writes(&self) -> Option<FileWrites> {
        let addresses = {
            let cluster = self.cluster.lock();
            (0..cluster.nodes()).map(|node| cluster.http_address(node)).collect::<Option<_>>()?
        };
        FileWrites::read(addresses).await
    }

    pub fn is_disk_full(&self) -> Result<bool, Error> {
        Ok(disk::free(self.dir.path())? < disk::RESERVE_BYTES)
    }
}
