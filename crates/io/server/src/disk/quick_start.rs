//! Prepares a running node for a quick start, and estimates how long a start would take. See
//! `journal/upgrade-by-one-command.md`.
//!
//! The workers keep the log short, and rewrite wasteful checkpoint files. A thread here reads those
//! files, because they were written past the page cache. That also finds damage while memory can
//! still repair it. All of this ends by itself unless it is asked for again and again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::{available_parallelism, sleep};
use std::time::{Duration, Instant};

use kore_model::RaftGroupId;
use kore_node::{CheckpointCursor, Input, LocalReplicaStatus, SHORT_LOG_BYTES, WorkerId};
use kore_wire::ResourceUsage;
use parking_lot::Mutex;
use tracing::info;

use super::checkpointer;
use crate::os::threads::spawn_background;
use crate::shared::node::Node;

const LEASE: Duration = Duration::from_secs(10);
const READ_BYTES: usize = 1 << 20;
const PASS_PAUSE: Duration = Duration::from_millis(100);
/// The workers have begun any rewrite by this time.
const REWRITE_DELAY: Duration = Duration::from_millis(500);
/// The log is trimmed by whole segments, and a checkpoint takes time.
const PREPARED_LOG_BYTES: u64 = 2 * SHORT_LOG_BYTES;
/// A log that has not shrunk for this long is kept for a backup or a lagging replica.
const LOG_PATIENCE: Duration = Duration::from_secs(5);

/// The parts of the estimate, in seconds. They were measured on the machine of `docs/performance.md`.
const FIXED: f64 = 0.5;
const PER_LOADED_BYTE: f64 = 1.0 / 1e9;
const PER_LOADED_ROW: f64 = 150e-9;
const PER_LOG_BYTE: f64 = 1.0 / 300e6;
/// For a byte that is not in the page cache.
const PER_READ_BYTE: f64 = 1.0 / 500e6;

/// The preparation that is under way, if there is one.
#[derive(Debug, Default)]
pub struct QuickStart(Mutex<Option<Preparation>>);

#[derive(Clone, Copy, Debug)]
struct Preparation {
    until: Instant,
    /// How much of the checkpoint files has been read.
    read_bytes: u64,
    /// It stays set, so that all the nodes of a large cluster are prepared at the same time.
    is_done: bool,
}

/// How long a node would take to stop and to serve again.
pub struct PauseEstimate {
    pub now: Duration,
    pub once_prepared: Duration,
}

impl QuickStart {
    /// Begins to prepare, or goes on for another [`LEASE`]. Returns whether the node is prepared.
    pub fn prepare(self: &Arc<Self>, node: &Arc<Node>) -> Result<bool, crate::Error> {
        let (mut current, until) = (self.0.lock(), Instant::now() + LEASE);
        if let Some(preparation) = &mut *current {
            preparation.until = until;
            return Ok(preparation.is_done);
        }
        let (this, shared) = (self.clone(), node.clone());
        spawn_background("quick-start", move || this.run(&shared))?;
        *current = Some(Preparation { until, read_bytes: 0, is_done: false });
        info!("preparing for a quick start");
        node.inboxes.iter().for_each(|inbox| inbox.post([Input::RestartsSoon(true)]));
        Ok(false)
    }

    pub fn is_active(&self) -> bool {
        self.0.lock().is_some()
    }

    fn run(&self, node: &Node) {
        let mut read = BTreeMap::<RaftGroupId, (CheckpointCursor, u64)>::new();
        let (mut rewritten_at, mut shortest_log) = (Instant::now(), (u64::MAX, Instant::now()));
        loop {
            let began = Instant::now();
            for group in node.checkpoints.groups() {
                loop {
                    let (from, before) = read.remove(&group).unzip();
                    let Some(chunk) = checkpointer::read(group, from, READ_BYTES, node) else {
                        rewritten_at = Instant::now();
                        break;
                    };
                    let bytes = chunk.blocks.iter().map(|it| it.len() as u64).sum::<u64>();
                    read.insert(group, (chunk.next, before.unwrap_or(0) + bytes));
                    if !self.report(node, |it| it.read_bytes = read.values().map(|it| it.1).sum()) {
                        return;
                    } else if bytes == 0 {
                        break;
                    }
                }
            }
            if !node.checkpoints.draft_bytes().is_empty() {
                rewritten_at = Instant::now();
            }
            if node.log_bytes() < shortest_log.0 {
                shortest_log = (node.log_bytes(), Instant::now());
            }
            let is_log_done = shortest_log.0 <= PREPARED_LOG_BYTES
                || shortest_log.1.max(rewritten_at).elapsed() > LOG_PATIENCE;
            let is_done = is_log_done && began > rewritten_at + REWRITE_DELAY;
            if !self.report(node, |it| it.is_done |= is_done) {
                return;
            }
            sleep(PASS_PAUSE);
        }
    }

    /// Returns false, and ends the preparation, once its lease has run out.
    fn report(&self, node: &Node, update: impl FnOnce(&mut Preparation)) -> bool {
        let mut current = self.0.lock();
        if current.take_if(|it| it.until < Instant::now()).is_some() {
            info!("no longer preparing for a quick start");
            node.inboxes.iter().for_each(|inbox| inbox.post([Input::RestartsSoon(false)]));
        }
        current.as_mut().map(update).is_some()
    }

    pub fn estimate(
        &self,
        node: &Node,
        replicas: &[LocalReplicaStatus],
        memory: ResourceUsage,
    ) -> PauseEstimate {
        let file_bytes = |it: &LocalReplicaStatus| {
            it.group.data_group().map_or(0, |group| node.checkpoints.file_bytes(group))
        };
        let shards = node.shards().len();
        let seconds = |log_bytes: u64, bytes_of: &dyn Fn(&LocalReplicaStatus) -> u64, read: u64| {
            let (mut loads, mut total) = (vec![0.0; shards + 1], 0);
            for replica in replicas {
                let (bytes, rows) = (bytes_of(replica), replica.keys + replica.request_ids);
                loads[WorkerId::of(replica.group, shards).0] +=
                    bytes as f64 * PER_LOADED_BYTE + rows as f64 * PER_LOADED_ROW;
                total += bytes;
            }
            let cores = available_parallelism().map_or(1.0, |it| it.get() as f64);
            let load = loads.iter().fold(loads.iter().sum::<f64>() / cores, |a, &b| a.max(b));
            let cached = read.min(memory.limit.saturating_sub(memory.used));
            let reading = total.saturating_sub(cached) as f64 * PER_READ_BYTE;
            Duration::from_secs_f64(FIXED + log_bytes as f64 * PER_LOG_BYTE + load.max(reading))
        };
        let read_bytes = self.0.lock().map_or(0, |it| it.read_bytes);
        let short_log = node.log_bytes().min(PREPARED_LOG_BYTES);
        PauseEstimate {
            now: seconds(node.log_bytes(), &file_bytes, read_bytes),
            once_prepared: seconds(short_log, &|it| it.bytes, u64::MAX),
        }
    }
}
