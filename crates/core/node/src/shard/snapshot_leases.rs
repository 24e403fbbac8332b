//! Bounds the table snapshots of one replica in time and in memory.
//!
//! A snapshot is dropped when its lease runs out, or when the rows kept for all of them take more
//! memory than one snapshot could need. Those that would expire soonest go first, because nobody
//! has read them lately. See `journal/table-snapshots.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_model::{Instant, Resource, TableId, limits};
use kore_partition::{Partition, SnapshotKey};

use crate::context::{Context, Interval};

/// The most snapshots that a replica holds. Each takes about 300 bytes besides its rows.
const SNAPSHOTS_MAX: usize = 4096;
const EXPIRY_PERIOD: Duration = Duration::from_secs(1);
/// What the snapshots of all of a cluster's partitions may take, however small their tables are.
/// Each partition has its share.
const FLOOR_BYTES: usize = 64 << 20;
/// A node that is near its memory limit allows only this fraction of that floor.
const SCARCE_DIVISOR: usize = 16;
/// How many keys one tick visits to free a table's old rows.
const COLLECT_STEPS: usize = 512;

#[derive(Debug, Default)]
pub(super) struct SnapshotLeases {
    leases: BTreeMap<SnapshotKey, Lease>,
    /// The tables that keep old rows.
    tables: BTreeSet<TableId>,
    expiry_timer: Interval,
}

#[derive(Debug)]
struct Lease {
    period: Duration,
    taken: Instant,
    renewed: Instant,
    /// Whether it is of this partition alone, so that no other replica needs to hear of a renewal.
    is_local: bool,
}

impl Lease {
    /// A renewal is due after half a period, so a snapshot outlives each page by a whole period.
    fn expires(&self) -> Instant {
        (self.renewed + self.period * 3 / 2).min(self.taken + limits::SNAPSHOT_AGE_MAX)
    }
}

impl SnapshotLeases {
    /// Half of the room is kept for the cuts, which a replica cannot refuse.
    pub fn has_room_for_local(&self) -> bool {
        self.leases.len() < SNAPSHOTS_MAX / 2
    }

    pub fn begin(&mut self, key: SnapshotKey, period: Duration, is_local: bool, now: Instant) {
        self.leases.insert(key, Lease { period, taken: now, renewed: now, is_local });
        self.tables.insert(key.1);
    }

    pub fn renew(&mut self, key: SnapshotKey, now: Instant) {
        self.leases.entry(key).and_modify(|lease| lease.renewed = now);
    }

    /// Notes that a page was read. Returns whether every partition must now renew the snapshot.
    pub fn note_read(&mut self, key: SnapshotKey, now: Instant) -> bool {
        let Some(lease) = self.leases.get_mut(&key) else { return false };
        if lease.is_local {
            lease.renewed = now;
        }
        now - lease.renewed > lease.period / 2
    }

    /// Drops the snapshots that are over a bound, and frees some of their rows.
    pub fn tick(&mut self, partition: &mut Partition, cx: &mut Context) {
        if self.tables.is_empty() && self.leases.is_empty() {
            return;
        }
        let now = cx.now.instant;
        if self.expiry_timer.is_due(now, EXPIRY_PERIOD) {
            self.drop_through(now, partition);
        }
        let memory = partition.snapshot_memory(self.tables.iter().copied());
        let floor = FLOOR_BYTES / cx.state.map.settings.partitions as usize;
        let limit = match cx.is_short_of(cx.id(), Resource::Memory) {
            true => floor / SCARCE_DIVISOR,
            false => floor + memory.allowance,
        };
        // What is being freed may be enough, unless the writers are outrunning that.
        let is_over = memory.bytes > if memory.is_collecting { 2 * limit } else { limit };
        if is_over || self.leases.len() > SNAPSHOTS_MAX {
            let mut ends: Vec<_> = self.leases.values().map(Lease::expires).collect();
            ends.sort_unstable();
            if let Some(&end) = ends.get(ends.len().saturating_sub(1) / 2) {
                self.drop_through(end, partition);
            }
        }
        self.tables.retain(|&table| {
            if !cx.state.scan_budget.has_room(now) {
                return true;
            }
            let steps = partition.collect_old_rows(table, COLLECT_STEPS);
            // Freeing a row is much cheaper than reading it.
            steps.inspect(|steps| cx.state.scan_budget.spend(steps / 4)).is_some()
        });
    }

    /// Drops every snapshot that expires by then.
    fn drop_through(&mut self, end: Instant, partition: &mut Partition) {
        self.leases.retain(|&key, lease| {
            let stays = lease.expires() > end && partition.has_snapshot(key);
            if !stays {
                partition.drop_snapshot(key);
            }
            stays
        });
    }
}
