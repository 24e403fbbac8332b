//! A shard's background work on all its replicas together: it starts their checkpoints and snapshot
//! transfers, trims the log that none needs, and reports their sizes.
//!
//! A timer alone would fall behind a burst of writes. So the log's own growth also drives the work that
//! frees it, and each checkpoint that ends starts the next.

use std::cmp::Reverse;

use kore_model::Instant;
use rand::Rng;

use super::Shard;
use super::checkpoints::CheckpointPermits;
use super::raft_group_replica::RaftGroupReplica;
use crate::context::{Context, Interval};
use crate::local_message::{LedGroup, LocalMessage};
use crate::replica::RAFT_TICK;
use crate::state::LogFill;
use crate::{Effect, TICK, WalPosition};

/// The log is trimmed at least this many times while its usual size is written.
const TRIMS_PER_LOG: u64 = 64;

/// What a shard keeps between two rounds of maintenance.
#[derive(Default)]
pub(super) struct Maintenance {
    pub permits: CheckpointPermits,
    /// The bytes of entries that each replica may cache. `None` while the total is within the
    /// budget.
    pub cache_share: Option<usize>,
    timer: Interval,
    /// When the log was last trimmed, and how much the node had logged by then.
    trimmed: (Instant, u64),
    /// The sizes in the last [`Effect::LargestRaftGroup`], [`Effect::Unsaved`] and
    /// [`Effect::ReserveMemory`].
    largest_bytes: usize,
    unsaved_bytes: usize,
    reserved_memory: usize,
}

impl Shard {
    pub(super) fn tick_maintenance(&mut self, cx: &mut Context) {
        if !self.maintenance.timer.is_due(cx.now.instant, RAFT_TICK) {
            return;
        }
        self.replicas.iter_mut().for_each(|replica| replica.applier.state.count_tables());
        let budget = cx.state.config.log_cache_bytes;
        let bytes: usize = self.replicas.iter().map(|replica| replica.raft.bytes_in_memory()).sum();
        self.maintenance.cache_share =
            (bytes > budget).then(|| budget / self.replicas.iter().len());
        self.maintenance.permits = CheckpointPermits::left(self.replicas.iter(), cx);
        // Start from a random replica, or the last ones would never get a permit. Those that a commit
        // waits for go first.
        let mut replicas: Vec<_> = self.replicas.iter_mut().collect();
        let first = cx.state.rng.random_range(0..replicas.len().max(1));
        replicas.rotate_left(first);
        replicas.sort_by_key(|it| !it.raft.may_hold_up_group());
        for replica in replicas {
            replica.advance_restore(&mut self.maintenance.permits, cx);
        }
        self.start_checkpoints(cx);
        self.report_sizes(cx);
        let fetching = self.replicas.iter().filter(|replica| replica.is_fetching_snapshot());
        let is_fetching = self.throttle.count(fetching.map(|it| it.raft.may_hold_up_group())) > 0;
        if std::mem::replace(&mut cx.state.is_fetching_snapshot, is_fetching) != is_fetching {
            cx.send_to_shards(&LocalMessage::Fetching(cx.state.worker, is_fetching));
        }
        self.trim_log(cx);
    }

    /// Frees log ahead of the timer, if the log grows fast or writers wait for it.
    pub(super) fn keep_up_with_log(&mut self, cx: &mut Context) {
        let (trimmed_at, logged) = self.maintenance.trimmed;
        let log_bytes = cx.state.limits.log_bytes.min(cx.state.config.usual_log_bytes);
        if cx.state.wal.total_bytes() - logged > log_bytes / TRIMS_PER_LOG
            || (cx.log_fill() > LogFill::Roomy && cx.now.instant - trimmed_at > TICK / 4)
        {
            self.replicas.iter_mut().for_each(|replica| replica.raft.release_log_early(cx));
            // The room for a rewrite must be taken before these checkpoints add waste.
            self.report_largest(cx);
            self.start_checkpoints(cx);
            self.trim_log(cx);
        }
    }

    /// Starts the checkpoints that are due: first those that end a restore, and then those that free
    /// the oldest log.
    pub(super) fn start_checkpoints(&mut self, cx: &mut Context) {
        let mut permits = CheckpointPermits::left(self.replicas.iter(), cx);
        let mut replicas = Vec::from_iter(self.replicas.iter_mut());
        replicas
            .sort_by_cached_key(|it| Reverse((it.raft.is_restoring(), it.raft.pinned_bytes(cx))));
        for replica in replicas {
            replica.start_checkpoint(&mut permits, cx);
        }
    }

    fn trim_log(&mut self, cx: &mut Context) {
        let held = self.replicas.iter().map(|it| it.freeable_log_bytes(cx)).max().unwrap_or(0);
        let needs = self.replicas.iter().map(|replica| replica.raft.needs_from());
        let needs = needs.chain(self.migrating.values().map(|migrating| migrating.needs_from));
        let wal = &mut cx.state.wal;
        wal.trim(needs.chain((!self.recovered.is_empty()).then_some(WalPosition(0))), cx.effects);
        cx.state.log_gauge.note_held(held, wal);
        self.maintenance.trimmed = (cx.now.instant, wal.total_bytes());
    }

    /// The groups of which the system worker may choose one to shed.
    pub(super) fn led_groups(&self, cx: &Context) -> Vec<LedGroup> {
        let is_listed =
            |it: &&RaftGroupReplica| cx.state.health.is_overloaded && it.raft.is_leader();
        let describe = |it: &RaftGroupReplica| LedGroup {
            load: it.load,
            group: it.applier.state.id(),
            has_transferee: it.raft.transferee_with_room(cx).is_some(),
        };
        self.replicas.iter().filter(is_listed).map(describe).collect()
    }

    fn report_largest(&mut self, cx: &mut Context) {
        let (last, slice) = (&mut self.maintenance, cx.state.config.slice_bytes);
        let largest = self.replicas.iter().map(|it| it.applier.state.bytes()).max();
        let largest = change(&mut last.largest_bytes, largest.unwrap_or(0), slice);
        cx.effects.extend(largest.map(|bytes| Effect::LargestRaftGroup { bytes }));
    }

    fn report_sizes(&mut self, cx: &mut Context) {
        self.report_largest(cx);
        let (last, slice) = (&mut self.maintenance, cx.state.config.slice_bytes);
        let unsaved = self.replicas.iter().map(RaftGroupReplica::unsaved_bytes).sum();
        let unsaved = change(&mut last.unsaved_bytes, unsaved, slice);
        cx.effects.extend(unsaved.map(|bytes| Effect::Unsaved { bytes }));
        let reserved = self.replicas.iter().map(RaftGroupReplica::reserved_memory).sum();
        let reserved = change(&mut last.reserved_memory, reserved, 0);
        cx.effects.extend(reserved.map(|bytes| Effect::ReserveMemory { bytes }));
    }
}

/// Returns the size to report, and notes it, if it is over `slack` from the last.
fn change(last: &mut usize, bytes: usize, slack: usize) -> Option<u64> {
    (bytes.abs_diff(*last) > slack).then(|| *last = bytes).map(|()| bytes as u64)
}
