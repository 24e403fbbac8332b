//! Serves confirmed scans without stalling the shard, and builds and frees their indexes.
//!
//! A page of a scan costs as much as a thousand gets. So all of a shard's scans share a budget of
//! steps, which is renewed every few milliseconds, and those that find it spent wait. A shard that has
//! little else to do renews it as soon as it has read its other inputs. See `journal/scans.md`.
//! Exports and sums get less of that the more the shard commits. See `journal/queries.md`.
//!
//! An unordered table's index gives way to writers. Once the node has no memory to spare, the index is
//! freed whole, and its scans are refused meanwhile.
//!
//! A snapshot of one partition is taken by its first page, at a moment when no intent has voted to
//! write the scan's keys. If the writers leave no such moment, their Prepares are held back until
//! there is one, as rarely as leaders pause for a cut.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_commit::Message;
use kore_model::{
    Collection, Instant, Invalid, NotAttempted, PartitionId, Resource, Response, Scan, ScanPage,
    ScanSpan, ScanView, SnapshotId, TableId,
};
use kore_partition::{
    ApplyPosition, PageRead, RaftGroupState, ReadTime, TimeBasis, snapshot_to_add_up,
};
use rand::Rng;

use super::indexes::{self, IndexKeeper};
use super::leader_state::BUSY;
use super::reads::PendingRead;
use super::snapshot_leases::SnapshotLeases;
use crate::context::Context;
use crate::job::ReadQuery;
use crate::local_message::LocalMessage;
use crate::snapshot_cut::{PAUSE_MAX, rest_after};

/// What even an empty page counts for.
const PAGE_STEPS: usize = 16;
/// What freeing part of an index counts for. Freeing a key is much cheaper than indexing it.
const RELEASE_STEPS: usize = RaftGroupState::SCAN_STEPS_MAX / 8;
/// There may be thousands, so they take turns. One that is being sorted keeps its turn.
const ORDERED_TABLES_PER_TICK: usize = 16;
/// A table's ordered index is freed once it has not been scanned for this long.
const INDEX_LIFETIME: Duration = Duration::from_secs(10);
/// What one table's indexes may take on a node that has no memory to spare. Each group has its share.
const SMALL_INDEXES_BYTES: usize = 2 << 20;
/// How long the scans of an index that gave way are refused, so that each of them hears of it.
const EVICTION_PAUSE: Duration = Duration::from_secs(2);
/// The most scans that may wait, for each partition. Each costs far more than a get, even while it waits.
pub(super) const SCANS_MAX: usize = 32;
/// A page that has met an expired row is read again after a quarter of its wait so far, or after this.
const RETRY_DELAY_MAX: Duration = Duration::from_millis(500);
/// A page of an export or a sum gives way to commits for a quarter of its time, and at most for this.
const GIVING_WAY_MAX: Duration = Duration::from_secs(1);
/// Prepares are held back for at most this, plus twice as long as the scan has waited.
const DRAIN_MIN: Duration = Duration::from_millis(20);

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
    /// When it no longer gives way to commits.
    gives_way_until: Option<Instant>,
    /// When it first waited for an intent.
    waits_since: Option<Instant>,
    /// Whether the present [`Drain`] is for it.
    is_draining: bool,
}

/// What one replica keeps for scans.
#[derive(Debug, Default)]
pub(super) struct Scanner {
    /// The tables that may have an ordered index.
    indexes: BTreeMap<TableId, IndexUse>,
    /// The ordered table with which the next tick begins.
    next_ordered: TableId,
    secondary_indexes: IndexKeeper,
    pub leases: SnapshotLeases,
    drain: Option<Drain>,
    /// No drain begins before this.
    rests_until: Instant,
}

/// What last happened to a table's ordered index, and when.
#[derive(Clone, Copy, Debug)]
enum IndexUse {
    Scanned(Instant),
    /// It gave way to writers.
    Evicted(Instant),
}

/// A time in which no Prepare may write these scans' keys.
#[derive(Debug)]
struct Drain {
    scans: Vec<(TableId, Scan)>,
    began: Instant,
    until: Instant,
}

impl PendingScan {
    pub fn new(read: PendingRead, state: &RaftGroupState, time: ReadTime) -> Self {
        let (began, basis) = (state.position(), state.time_basis());
        Self {
            read,
            began,
            time,
            basis,
            blocked: None,
            retry_at: Instant::default(),
            gives_way_until: None,
            waits_since: None,
            is_draining: false,
        }
    }

    /// Whether it has met a row that is overdue, while some rows' ends are in doubt.
    pub fn waits_for_doubt(&self, state: &RaftGroupState) -> bool {
        self.blocked.is_some() && state.has_doubts()
    }

    /// Whether it has waited for commits to have their turn, and for nothing that an entry would end.
    pub fn only_gives_way(&self) -> bool {
        self.gives_way_until.is_some() && self.waits_since.is_none() && self.blocked.is_none()
    }

    /// Takes the present time if the log has a new basis, because the rows may have moved.
    pub fn follow_retime(&mut self, state: &RaftGroupState, time: ReadTime) {
        if self.basis != state.time_basis() || !self.time.is_settled() || !time.is_settled() {
            (self.time, self.basis) = (time, state.time_basis());
        }
    }
}

impl Scanner {
    /// Answers the scans that can be answered, and leaves the rest.
    pub fn serve(
        &mut self,
        scans: &mut Vec<PendingScan>,
        state: &mut RaftGroupState,
        cx: &mut Context,
    ) {
        let now = cx.now.instant;
        let mut blocked_count = scans.iter().filter(|it| it.blocked.is_some()).count();
        let may_drain = self.drain.is_none() && now >= self.rests_until;
        scans.retain_mut(|pending| {
            let PendingRead { caller, query, deadline, .. } = &pending.read;
            let ReadQuery::Scan(table, scan) = query else { unreachable!("these are all scans") };
            let budget = match scan.query.index {
                Some(_) => &mut cx.state.look_up_budget,
                None => &mut cx.state.scan_budget,
            };
            if now < pending.retry_at || !budget.has_room(now) {
                return true;
            }
            let is_ordered = cx.state.map.catalog.ordered_tables.contains(table);
            let added_up = snapshot_to_add_up(scan, *table, is_ordered);
            let is_export = added_up.is_some() || is_export(scan, *table, is_ordered);
            if is_export && !cx.state.export_budget.has_room(now) {
                let timeout = GIVING_WAY_MAX.min((now.max(*deadline) - now) / 4);
                if now < *pending.gives_way_until.get_or_insert(now + timeout) {
                    return true;
                }
            }
            let needs_index =
                !scan.counts_whole_table() && added_up.is_none() && scan.query.index.is_none();
            let is_evicted = matches!(self.indexes.get(table), Some(IndexUse::Evicted(_)));
            let lacks_memory = cx.is_short_of(cx.id(), Resource::Memory)
                && has_large_index(*table, state, cx)
                && !(is_ordered && state.is_sorted_for(*table, scan));
            if needs_index && (is_evicted || lacks_memory) {
                let refusal = NotAttempted::NearLimit { node: cx.id(), resource: Resource::Memory };
                cx.refuse(*caller, refusal);
                return false;
            }
            let memory = &cx.state.limits.memory;
            if needs_index && !memory.may_spend(memory.spare()) && may_evict(*table, state, cx) {
                return true;
            }
            let index_bytes = state.scan_index_bytes(*table);
            let read = match (&scan.query.index, added_up) {
                (Some(name), _) => indexes::read_part(
                    state,
                    (*table, name),
                    scan,
                    (pending.began, pending.time),
                    cx,
                ),
                (_, Some(snapshot)) => state.add_up(snapshot, scan, cx.state.rng.random()),
                _ => state.scan(*table, scan, pending.began, pending.time),
            };
            cx.state.limits.memory.spend(state.scan_index_bytes(*table) - index_bytes);
            if let PageRead::Found(_, steps)
            | PageRead::Overdue(steps)
            | PageRead::Unquiet(steps @ 1..) = read
                && scan.query.index.is_none()
            {
                cx.state.scan_budget.spend(PAGE_STEPS + steps);
                self.indexes.extend(needs_index.then_some((*table, IndexUse::Scanned(now))));
            }
            match read {
                PageRead::Found(page, steps) => {
                    // An export keeps every shard at its budget, and its rows are sent by the shards too.
                    cx.state.scan_budget.spend(if is_ordered { 0 } else { page.rows.len() });
                    if is_export {
                        let (steps, logged) = (steps + page.rows.len(), cx.state.wal.written());
                        cx.state.export_budget.spend(steps, now, logged);
                    }
                    let response = self.finish_page(page, *table, scan, state, cx);
                    cx.reply(*caller, response)
                }
                // Leave room for the scans of other rows.
                PageRead::Overdue(_)
                    if pending.blocked.is_none() && blocked_count >= SCANS_MAX / 2 =>
                {
                    cx.refuse(*caller, BUSY)
                }
                PageRead::Overdue(_) => {
                    blocked_count += usize::from(pending.blocked.is_none());
                    let waited = now - *pending.blocked.get_or_insert(now);
                    pending.retry_at = now + RETRY_DELAY_MAX.min(waited / 4);
                    return true;
                }
                PageRead::Wait | PageRead::Unquiet(_) => {
                    let waited = now - *pending.waits_since.get_or_insert(now);
                    if read != PageRead::Wait && may_drain {
                        let until = now + PAUSE_MAX.min(DRAIN_MIN + 2 * waited);
                        let new = Drain { scans: Vec::new(), began: now, until };
                        self.drain.get_or_insert(new).scans.push((*table, (**scan).clone()));
                        // An intent that is stuck must not cause one drain after another.
                        (pending.began, pending.is_draining) = (state.position(), true);
                    }
                    return true;
                }
                PageRead::Expired => cx.refuse(*caller, Invalid::SnapshotExpired.into()),
                PageRead::Unbuilt => cx.refuse(*caller, indexes::refusal(scan, cx)),
                PageRead::Dropped => {
                    cx.refuse(*caller, super::drop_check::refusal(Collection::Table(*table), cx))
                }
            }
            false
        });
        if !scans.is_empty() && cx.state.scan_budget.ask_for_renewal() {
            cx.send_local(cx.state.worker, LocalMessage::RenewScanBudget);
        }
        let is_over = |it: &mut Drain| now >= it.until || !scans.iter().any(|it| it.is_draining);
        if let Some(Drain { began, until, .. }) = self.drain.take_if(is_over) {
            self.rests_until = now + rest_after(now.min(until) - began);
            scans.iter_mut().for_each(|pending| pending.is_draining = false);
        }
    }

    /// Whether the message must wait, so that a scan can take its snapshot.
    #[inline]
    pub fn holds_back(&self, letter: &[u8], cx: &Context) -> bool {
        let Some(drain) = &self.drain else { return false };
        let Some(Message::Prepare { sub_batch, .. }) = Message::read(letter) else { return false };
        let layout = cx.state.map.layout();
        cx.now.instant < drain.until
            && drain.scans.iter().any(|(it, scan)| sub_batch.writes_into(*it, scan, layout))
    }

    /// Names the page's snapshot. It takes that now, if this is the first page and not the last.
    fn finish_page(
        &mut self,
        mut page: ScanPage,
        table: TableId,
        scan: &Scan,
        state: &mut RaftGroupState,
        cx: &mut Context,
    ) -> Response {
        let now = cx.now.instant;
        match scan.view {
            ScanView::Snapshot(id) => {
                page.snapshot = Some(id);
                let is_first = scan.cursor.is_empty()
                    && (scan.partition == PartitionId(0) || scan.span == ScanSpan::RaftGroup);
                page.is_renewal_due = self.leases.note_read((id, table), is_first, now);
            }
            ScanView::Live => {}
            _ if page.is_done => {}
            ScanView::NewSnapshot | ScanView::NewPartitionSnapshot => {
                let key = (*page.snapshot.insert(SnapshotId(cx.state.rng.random())), table);
                state.take_local_snapshot(key);
                self.leases.begin(key, scan.snapshot_lease(), true, now);
            }
        }
        page.scan_digest = scan.digest();
        page.are_expiries_in_doubt =
            is_time_in_doubt(state, cx) && page.rows.iter().any(|it| it.row.expires.is_some());
        Response::Scanned(page.into())
    }

    /// Frees part of each index and snapshot that is no longer in use, and builds part of each
    /// ordered table's. Followers do that too, so that a new leader has it.
    pub fn tick(&mut self, state: &mut RaftGroupState, cx: &mut Context) {
        self.leases.tick(state, cx);
        self.secondary_indexes.tick(state, cx);
        let now = cx.now.instant;
        let ordered = &cx.state.map.catalog.ordered_tables;
        // The indexes can take more than the rows, for which alone a node makes room.
        let has_memory = !cx.is_short_of(cx.id(), Resource::Memory);
        let in_turn = ordered.range(self.next_ordered..).chain(ordered.range(..self.next_ordered));
        for &table in in_turn.take(ORDERED_TABLES_PER_TICK) {
            self.next_ordered = table;
            if !has_memory || !cx.state.scan_budget.has_room(now) {
                break;
            }
            let steps = state.keep_order(table);
            cx.state.scan_budget.spend(steps);
            if steps >= RaftGroupState::SCAN_STEPS_MAX {
                break;
            }
        }
        if cx.state.scan_budget.has_room(now) && state.release_dropped_indexes() {
            cx.state.scan_budget.spend(RELEASE_STEPS);
        }
        self.indexes.retain(|table, _| !ordered.contains(table));
        self.indexes.retain(|&table, last| {
            if !cx.has_spare_memory() && may_evict(table, state, cx) {
                *last = IndexUse::Evicted(now);
            }
            let (is_in_use, is_refused) = match *last {
                IndexUse::Scanned(at) => (now - at < INDEX_LIFETIME, false),
                IndexUse::Evicted(at) => (false, now - at < EVICTION_PAUSE),
            };
            if is_in_use || !cx.state.scan_budget.has_room(now) {
                return true;
            }
            if state.scan_index_bytes(table) > 0 {
                cx.state.scan_budget.spend(RELEASE_STEPS);
            }
            !state.release_scan_index(table) || is_refused
        });
    }
}

/// Whether the scan walks all partitions of a user's table that is not ordered, as no request's path does.
fn is_export(scan: &Scan, table: TableId, is_ordered: bool) -> bool {
    let is_narrow = scan.routing_key.is_some() || scan.query.index.is_some();
    !(is_narrow || is_ordered || table.is_internal() || scan.counts_whole_table())
}

/// Whether the table's index gives way to writers.
fn may_evict(table: TableId, state: &RaftGroupState, cx: &Context) -> bool {
    has_large_index(table, state, cx) && !cx.state.map.catalog.ordered_tables.contains(&table)
}

/// Whether the table's index may grow only while the node has memory. Kore's own tables are exempt, because
/// transactions that time out are found by scans.
fn has_large_index(table: TableId, state: &RaftGroupState, cx: &Context) -> bool {
    let small = SMALL_INDEXES_BYTES / cx.state.map.layout().group_count() as usize;
    state.scan_index_bytes(table) > small && !table.is_internal()
}

/// Whether the times in the Raft group's rows may be far from the true ones. Our node may know
/// better already, but the rows move only with the log's basis.
fn is_time_in_doubt(state: &RaftGroupState, cx: &Context) -> bool {
    cx.state.clock.is_none_or(|clocks| {
        let is_stale =
            |basis: TimeBasis| basis.doubt.is_some() || basis.epoch != clocks.leaps().epoch();
        !clocks.is_following() || state.time_basis().is_some_and(is_stale)
    })
}
