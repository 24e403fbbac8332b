//! Serves confirmed scans without stalling the shard, and frees the indexes that they have built.
//!
//! A page of a scan costs as much as a thousand gets. So all of a shard's scans share a budget of
//! steps, which is renewed every few milliseconds, and those that find it spent wait. See
//! `journal/scans.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Instant, NotAttempted, Resource, Response, TableId};
use kore_partition::{ApplyPosition, LocalRead, Partition, ReadTime, TimeBasis};

use super::leader_state::BUSY;
use super::reads::PendingRead;
use crate::context::Context;
use crate::job::ReadQuery;

/// A shard does [`Partition::SCAN_STEPS_MAX`] steps in this time, and at most one page more.
const BUDGET_PERIOD: Duration = Duration::from_millis(5);
/// What even an empty page counts for.
const PAGE_STEPS: usize = 16;
/// A table's ordered index is freed once it has not been scanned for this long.
const INDEX_LIFETIME: Duration = Duration::from_secs(10);
/// The most scans that may wait. Each costs far more than a get, even while it waits.
pub(super) const SCANS_MAX: usize = 32;
/// A page that has met an expired row is read again after a quarter of its wait so far, or after this.
const RETRY_DELAY_MAX: Duration = Duration::from_millis(500);

/// A scan that has been confirmed.
#[derive(Debug)]
pub(super) struct PendingScan {
    pub read: PendingRead,
    began: ApplyPosition,
    /// The time by which it judges TTLs. It stands still, or a busy table would never be read.
    time: ReadTime,
    /// The log's basis when we took that time.
    basis: Option<TimeBasis>,
    /// When it first met an expired row. That may stay for long, if its end is in doubt.
    blocked: Option<Instant>,
    retry_at: Instant,
}

/// The steps that a shard's scans have taken lately.
#[derive(Debug, Default)]
pub(crate) struct ScanBudget {
    since: Instant,
    spent: usize,
}

/// The tables of one replica that may have an ordered index, each with the time of its last scan.
#[derive(Debug, Default)]
pub(super) struct Scanner {
    last_scans: BTreeMap<TableId, Instant>,
}

impl PendingScan {
    pub fn new(read: PendingRead, partition: &Partition, time: ReadTime) -> Self {
        let (began, basis) = (partition.position(), partition.time_basis());
        Self { read, began, time, basis, blocked: None, retry_at: Instant::default() }
    }

    /// Takes the present time if the log has a new basis, because the rows may have moved.
    pub fn follow_retime(&mut self, partition: &Partition, time: ReadTime) {
        if self.basis != partition.time_basis() {
            (self.time, self.basis) = (time, partition.time_basis());
        }
    }
}

impl ScanBudget {
    fn has_room(&mut self, now: Instant) -> bool {
        if now - self.since >= BUDGET_PERIOD {
            *self = Self { since: now, spent: 0 };
        }
        self.spent < Partition::SCAN_STEPS_MAX
    }
}

impl Scanner {
    /// Answers the scans that can be answered, and leaves the rest.
    pub fn serve(
        &mut self,
        scans: &mut Vec<PendingScan>,
        partition: &mut Partition,
        cx: &mut Context,
    ) {
        let now = cx.now.instant;
        let mut blocked_count = scans.iter().filter(|it| it.blocked.is_some()).count();
        scans.retain_mut(|PendingScan { read, began, time, blocked, retry_at, .. }| {
            let PendingRead { caller, query, .. } = read;
            let ReadQuery::Scan(table, scan) = query else { unreachable!("these are all scans") };
            if now < *retry_at || !cx.state.scan_budget.has_room(now) {
                return true;
            }
            if cx.is_short_of(cx.id(), Resource::Memory) && !scan.counts_whole_table() {
                let refusal = NotAttempted::NearLimit { node: cx.id(), resource: Resource::Memory };
                cx.refuse(*caller, refusal);
                return false;
            }
            match partition.scan(*table, scan, *began, *time) {
                LocalRead::Found((page, steps)) => {
                    cx.state.scan_budget.spent += PAGE_STEPS + steps;
                    self.last_scans.insert(*table, now);
                    match page {
                        Some(mut page) => {
                            page.are_expiries_in_doubt = is_time_in_doubt(partition, cx)
                                && page.rows.iter().any(|it| it.row.expires.is_some());
                            cx.reply(*caller, Response::Scanned(page.into()))
                        }
                        // Leave room for the scans of other rows.
                        None if blocked.is_none() && blocked_count >= SCANS_MAX / 2 => {
                            cx.refuse(*caller, BUSY)
                        }
                        None => {
                            blocked_count += usize::from(blocked.is_none());
                            let waited = now - *blocked.get_or_insert(now);
                            *retry_at = now + RETRY_DELAY_MAX.min(waited / 4);
                            return true;
                        }
                    }
                }
                // The name may have been made again since the map that resolved it.
                LocalRead::Dropped => cx.refuse(*caller, BUSY),
                LocalRead::Wait | LocalRead::Lock => return true,
            }
            false
        });
    }

    /// Frees part of each index that is no longer in use.
    pub fn tick(&mut self, partition: &mut Partition, cx: &mut Context) {
        let now = cx.now.instant;
        self.last_scans.retain(|&table, &mut last| {
            if now - last < INDEX_LIFETIME || !cx.state.scan_budget.has_room(now) {
                return true;
            }
            let is_gone = partition.release_scan_index(table);
            // Freeing a key is much cheaper than indexing it.
            cx.state.scan_budget.spent += Partition::SCAN_STEPS_MAX / 8;
            !is_gone
        });
    }
}

/// Whether the times in the partition's rows may be far from the true ones. Our node may know better
/// already, but the rows move only with the log's basis.
fn is_time_in_doubt(partition: &Partition, cx: &Context) -> bool {
    cx.state.clock.is_none_or(|clocks| {
        let is_stale = |basis: TimeBasis| basis.doubt.is_some() || basis.epoch != clocks.epoch;
        !clocks.is_following() || partition.time_basis().is_some_and(is_stale)
    })
}
