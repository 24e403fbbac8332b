//! Bounds the table snapshots of one replica in time and in memory.
//!
//! A snapshot is dropped when its lease runs out. Some go sooner if there are too many, or if the rows
//! kept for all of them take more memory than one snapshot could need. None is ever refused: most are
//! abandoned after one page, and must not stand in the way of a new scan. See
//! `journal/table-snapshots.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_model::{Instant, TableId, limits};
use kore_partition::{RaftGroupState, SnapshotKey};

use crate::context::{Context, Interval};

/// The most snapshots that a replica holds. Each takes about 300 bytes besides its rows.
const SNAPSHOTS_MAX: usize = 4096;
/// How many stay once there have been more.
const SNAPSHOTS_KEPT: usize = SNAPSHOTS_MAX * 7 / 8;
/// A scan that goes on for this long renews its snapshot, and again each time that it has gone on for
/// [`RENEWAL_GROWTH`] times as long. Only by that does every replica know it from an abandoned one.
const FIRST_RENEWAL: Duration = Duration::from_millis(250);
const RENEWAL_GROWTH: u32 = 4;
const EXPIRY_PERIOD: Duration = Duration::from_secs(1);
/// What the snapshots of all of a cluster's Raft groups may take, however small their tables are.
/// Each group has its share.
const FLOOR_BYTES: usize = 64 << 20;
/// A node that has no memory to spare allows only this fraction of that floor.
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
    /// Whether it is of this Raft group alone, so that no other replica needs to hear of a renewal.
    is_local: bool,
}

impl Lease {
    /// A renewal is due after half a period, so a snapshot outlives each page by a whole period.
    fn expires(&self) -> Instant {
        (self.renewed + self.period * 3 / 2).min(self.taken + limits::SNAPSHOT_AGE_MAX)
    }

    /// For how long its scan has come back for more, or zero unless that seems to be going on.
    fn time_in_use(&self, now: Instant) -> Duration {
        if now - self.renewed <= self.period { self.renewed - self.taken } else { Duration::ZERO }
    }
}

impl SnapshotLeases {
    pub fn begin(&mut self, key: SnapshotKey, period: Duration, is_local: bool, now: Instant) {
        self.leases.insert(key, Lease { period, taken: now, renewed: now, is_local });
        self.tables.insert(key.1);
    }

    pub fn renew(&mut self, key: SnapshotKey, now: Instant) {
        self.leases.entry(key).and_modify(|lease| lease.renewed = now);
    }

    /// Notes that a page was read. Returns whether every Raft group must now renew the snapshot.
    pub fn note_read(&mut self, key: SnapshotKey, is_first_page: bool, now: Instant) -> bool {
        let Some(lease) = self.leases.get_mut(&key) else { return false };
        if lease.is_local {
            lease.renewed = now;
        }
        let next = FIRST_RENEWAL.max((lease.renewed - lease.taken) * RENEWAL_GROWTH);
        now - lease.renewed > lease.period / 2 || (!is_first_page && now - lease.taken > next)
    }

    /// Drops the snapshots that are over a bound, and frees some of their rows.
    pub fn tick(&mut self, state: &mut RaftGroupState, cx: &mut Context) {
        if self.tables.is_empty() && self.leases.is_empty() {
            return;
        }
        let now = cx.now.instant;
        if self.expiry_timer.is_due(now, EXPIRY_PERIOD) {
            self.drop_expired(now, state);
        }
        let memory = state.snapshot_memory(self.tables.iter().copied());
        let floor = FLOOR_BYTES / cx.state.map.layout().group_count() as usize;
        let limit = match cx.has_spare_memory() {
            true => floor + memory.allowance,
            false => floor / SCARCE_DIVISOR,
        };
        // What is being freed may be enough, unless the writers are outrunning that.
        let is_over = memory.bytes > if memory.is_collecting { 2 * limit } else { limit };
        if is_over || self.leases.len() > SNAPSHOTS_MAX {
            let kept = if is_over { self.leases.len() / 2 } else { SNAPSHOTS_KEPT };
            for key in self.most_wanted_first(now).into_iter().skip(kept) {
                self.leases.remove(&key);
                state.drop_snapshot(key);
            }
        }
        self.tables.retain(|&table| {
            if !cx.state.scan_budget.has_room(now) {
                return true;
            }
            let steps = state.collect_old_rows(table, COLLECT_STEPS);
            // Freeing a row is much cheaper than reading it.
            steps.inspect(|steps| cx.state.scan_budget.spend(steps / 4)).is_some()
        });
    }

    /// Those longest in use come first, and then those that expire last. But the tables take turns, and so do
    /// each table's two kinds of snapshot, so that a flood of readers displaces only its own kind.
    fn most_wanted_first(&self, now: Instant) -> Vec<SnapshotKey> {
        let mut leases = Vec::from_iter(&self.leases);
        leases.sort_by_key(|(_, lease)| Reverse((lease.time_in_use(now), lease.expires())));
        let mut turns = BTreeMap::<_, usize>::new();
        let ranked = leases.into_iter().map(|(&key @ (_, table), lease)| {
            (*turns.entry((table, lease.is_local)).and_modify(|it| *it += 1).or_default(), key)
        });
        let mut ranked: Vec<_> = ranked.collect();
        ranked.sort_by_key(|&(turn, _)| turn);
        ranked.into_iter().map(|(_, key)| key).collect()
    }

    fn drop_expired(&mut self, now: Instant, state: &mut RaftGroupState) {
        self.leases.retain(|&key, lease| {
            let stays = lease.expires() > now && state.has_snapshot(key);
            if !stays {
                state.drop_snapshot(key);
            }
            stays
        });
    }
}
