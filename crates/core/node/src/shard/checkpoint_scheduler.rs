//! Decides when a Raft group is checkpointed, and writes the checkpoint a slice at a time. See
//! `journal/checkpoints.md`.
//!
//! A checkpoint is incremental: it appends the changes since the last one to the group's *file*, which
//! here means its base and its segments together.
//! Each slice waits for the previous one to be written. So a checkpoint never blocks the shard for
//! longer than one slice. On a busy node it also pauses between slices, unless something waits for it.
//! Slices are larger while writers or the whole group wait, because each takes its turn at the disk.
//!
//! A new file lies beside the old one until it is complete, so the driver must first reserve room
//! for it. While that is refused, checkpoints are appended to the old file if they can be.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use kore_model::{CheckpointTarget, CutId, Instant, LogIndex, RaftGroupId};
use kore_partition::{CheckpointSlice, RaftGroupState, rare};
use rand::Rng;

use super::checkpoint_plan::{FileSizes, SegmentPlan};
use super::checkpoint_turns::CheckpointTurns;
use super::cut::HeldCut;
use super::tier::SavedLists;
use crate::context::Context;
use crate::local_message::LocalMessage;
use crate::replica::RaftGroup;
use crate::state::LogFill;
use crate::{CheckpointTask, Effect, RewriteRoom, WorkerId};

/// A checkpoint is due when the log has grown by this fraction of its [`log_span`] since the first entry
/// that no checkpoint covers, or after `DUE_AFTER`. Both are drawn at random each time, so that
/// groups do not fall due together. Where the log may grow, they take [turns](CheckpointTurns) instead,
/// which are the most of this apart.
const DUE_AGE: Range<f64> = 0.25..0.5;
/// A log that may grow needs no margin for a late checkpoint, so checkpoints wait this much longer. They are
/// then still due before entries go, and a row that changes every second is written less often.
const DUE_STRETCH: f64 = 1.4;
const DUE_AFTER: Range<Duration> = Duration::from_secs(60)..Duration::from_secs(120);
/// A file is rewritten once it is this many times the size of the state. The factor is drawn for
/// each file, because groups grow alike and would otherwise all be rewritten at once.
const GROWTH_MAX: Range<f64> = 1.5..2.5;
/// A file counts as no smaller than this fraction of its rows in full. Rows with long, alike keys take
/// almost no room in it, but a restart needs the time and the memory to load each.
const DENSITY_MAX: usize = 2;
/// A node has its full *write load* when its log grows by this many bytes a second. See
/// `journal/background-writes.md`.
const BUSY_LOG_RATE: f64 = 100e6;
/// The pause between slices at the full write load. A slice takes its shard and the disk about a
/// tenth of this each.
const SLICE_PAUSE: Duration = Duration::from_millis(4);
/// A checkpoint no longer pauses once the log has grown by this fraction.
const HURRIED_AGE: f64 = 0.6;
/// While writers wait for the log, this many slices are written at a time.
const SLICES_WHEN_CROWDED: usize = 4;
/// While its group can commit nothing until the checkpoint ends, this many are.
const SLICES_WHEN_STALLED: usize = 8;
/// A node that is short of disk rewrites a file at once if that would free a tenth of the state's
/// size, and this much more.
const WASTE_BYTES_MIN: usize = 16 << 10;
/// A node that restarts soon does so for a quarter of the state's size, and this many slices more.
const START_WASTE_SLICES: usize = 16;
/// A drop of segments pads the base by up to a sector, which is this fraction of a usual slice.
const DROPS_PER_SLICE: usize = 64;
/// How long a file is kept from being rewritten after a peer or a backup has asked for it.
const PIN_DURATION: Duration = Duration::from_secs(5);
/// A file is not kept for a peer that has more than this many times the state left to read. A new file
/// is then far quicker, and the peer is not outrunning the writes, since it began with less.
const UNREAD_MAX: usize = 4;
/// However small the log is, it grows by this much between two checkpoints of a file that a peer reads.
/// Each repeats all intents, so the file would otherwise grow faster than the log.
const FETCHED_DUE_BYTES_MIN: f64 = (128 << 10) as f64;
/// How long to wait before asking again for room that was refused.
const REFUSED_PAUSE: Duration = Duration::from_millis(300);
/// How long to wait after a new file has filled the disk, which holds up the log's writes too.
const GIVEN_UP_PAUSE: Duration = Duration::from_secs(2);

/// The schedule of one group's checkpoints, and the progress of the current one.
pub(super) struct CheckpointScheduler {
    file_bytes: usize,
    /// By how much the file exceeded the state when it was new, apart from rows that changed while
    /// it was written and so are in it twice. No rewrite would free that.
    overhead: usize,
    growth_max: f64,
    /// The file is not a prefix of the state in memory, so the next checkpoint starts a new file.
    needs_new_file: bool,
    /// A peer has no memory or no time for the rows in the file that have since been changed.
    is_too_large_for_peer: bool,
    /// When to try again, if the disk had no room for a new file.
    retry_at: Option<Instant>,
    progress: Option<InProgress>,
    due_age: f64,
    turns: CheckpointTurns,
    due_at: Instant,
    /// See [`Self::make_urgent`].
    holds_up_replica: bool,
    /// When the last checkpoint ended.
    saved_at: Instant,
    pinned_until: Instant,
    /// See [`Self::pin_file_for_peer`].
    fetched_until: Instant,
    /// See [`Self::keep_file_for_peer`].
    kept_until: Instant,
    /// The state at a backup's cut. It begins with the file, so it pins the file, and is dropped
    /// with it.
    pub cut: Option<Box<HeldCut>>,
}

/// A checkpoint that is under way. One of its slices is being written, or room is being reserved.
struct InProgress {
    /// Whether the checkpoint has started a new file, or is about to.
    is_fresh: bool,
    is_reserving: bool,
    /// Its segment is no longer to be started once it has been.
    plan: SegmentPlan,
    is_promoting: bool,
    /// Whether it has yet to write the last of its drop.
    must_drop: bool,
    /// The size of the state when it began.
    state_bytes: usize,
    /// The size of the file when it began.
    file_bytes: usize,
    /// How much the shard had written to the log when it began.
    logged_bytes: u64,
    /// The bytes that a slice may take. It doubles whenever the group changes faster than it is
    /// written.
    budget: usize,
    pause: Duration,
    /// How many changes remained after the last slice.
    unsaved: usize,
    /// The checkpoint's log index, if the last slice completed it.
    end_index: Option<LogIndex>,
    tier_lists: SavedLists,
}

impl CheckpointScheduler {
    /// `file_bytes` is the size of the group's checkpoint file, if it has one.
    pub fn new(file_bytes: Option<usize>, cx: &mut Context) -> Self {
        Self {
            file_bytes: file_bytes.unwrap_or(0),
            overhead: 0,
            growth_max: cx.state.rng.random_range(GROWTH_MAX),
            needs_new_file: file_bytes.is_none(),
            is_too_large_for_peer: false,
            retry_at: None,
            progress: None,
            due_age: cx.state.rng.random_range(DUE_AGE),
            turns: CheckpointTurns::default(),
            due_at: cx.now.instant + cx.state.rng.random_range(DUE_AFTER),
            holds_up_replica: false,
            saved_at: cx.now.instant,
            pinned_until: Instant::default(),
            fetched_until: Instant::default(),
            kept_until: Instant::default(),
            cut: None,
        }
    }

    pub fn is_busy(&self) -> bool {
        self.progress.is_some()
    }

    /// Whether the file is whole, and nothing is being written.
    pub fn is_at_rest(&self) -> bool {
        !self.needs_new_file && !self.is_busy()
    }

    pub fn file_bytes(&self) -> usize {
        self.file_bytes
    }

    /// The file's size in the terms of [`RaftGroupState::bytes`], which counts each row in full.
    fn plain_bytes(&self, state: &RaftGroupState) -> usize {
        let elided = state.checkpoint_segments().elided_bytes();
        self.file_bytes + if self.needs_new_file { 0 } else { elided }
    }

    /// The same, or the size of the old file while a smaller one is written in its place.
    pub fn largest_file_bytes(&self, state: &RaftGroupState) -> usize {
        self.plain_bytes(state).max(self.progress.as_ref().map_or(0, |it| it.file_bytes))
    }

    /// The fraction of the state that has yet to be written, if a new file is under way.
    pub fn rewrite_left(&self, state: &RaftGroupState) -> Option<f64> {
        let progress = self.progress.as_ref().filter(|it| it.is_fresh)?;
        let written = if progress.is_reserving { 0 } else { self.plain_bytes(state) };
        Some(
            progress.state_bytes.saturating_sub(written) as f64
                / progress.state_bytes.max(1) as f64,
        )
    }

    pub fn invalidate_file(&mut self) {
        (self.needs_new_file, self.cut) = (true, None);
    }

    /// Keeps the group's present state for a backup, in place of any earlier one. A replica
    /// that has no whole file yet keeps nothing, because it would have to copy its tables.
    pub fn hold_cut(&mut self, id: CutId, state: &RaftGroupState, now: Instant) {
        let has_file = self.pin_file(now);
        self.cut = has_file.then(|| HeldCut::new(id, state, self.file_bytes, now).into());
    }

    pub fn make_due(&mut self) {
        self.due_at = Instant::default();
    }

    /// The same, for a replica that can take no entry until the checkpoint has ended.
    pub fn make_urgent(&mut self) {
        self.make_due();
        self.holds_up_replica = true;
    }

    /// Keeps the file from being rewritten while a backup begins. Returns false if it is too late
    /// for that.
    pub fn pin_file(&mut self, now: Instant) -> bool {
        self.pinned_until = now + PIN_DURATION;
        self.has_whole_file()
    }

    /// The same while a peer reads it, but only until the node is near its disk limit. A slow
    /// transfer would otherwise make the file grow until no rewrite fits beside it. A peer that is too
    /// far from the end, having `read` so many bytes, gets a new file instead, even if it says
    /// that we `must_keep` this one.
    pub fn pin_file_for_peer(
        &mut self,
        read: usize,
        must_keep: bool,
        state: &RaftGroupState,
        cx: &mut Context,
    ) -> bool {
        let unread_max = UNREAD_MAX * (self.overhead + state.bytes()) + WASTE_BYTES_MIN;
        let is_too_far = self.file_bytes.saturating_sub(read) > unread_max
            && self.shrinks_to(unread_max, state, cx);
        if !is_too_far {
            self.fetched_until = cx.now.instant + PIN_DURATION;
            if must_keep {
                self.keep_file_for_peer(state.id(), cx);
            }
        }
        let is_about_to_go = is_too_far && read == 0 && self.may_rewrite(cx);
        self.has_whole_file() && !is_about_to_go
    }

    /// Keeps the file for a peer even near the disk limit. The node's pressure reports then have the
    /// group's new data refused, so that the file stops growing.
    fn keep_file_for_peer(&mut self, group: RaftGroupId, cx: &mut Context) {
        self.kept_until = cx.now.instant + PIN_DURATION;
        cx.send_local(WorkerId::SYSTEM, LocalMessage::NoRoomFor(group, self.kept_until));
    }

    /// Asks for a rewrite if the file is larger than `room` and need not be, and returns whether one
    /// is coming. A peer loads each row in the file before it comes to the row's tombstone.
    pub fn shrinks_to(&mut self, room: usize, state: &RaftGroupState, cx: &Context) -> bool {
        self.is_too_large_for_peer = self.plain_bytes(state) > room
            && !state.is_unloaded()
            && self.is_wasteful(state)
            && self.retry_at.is_none();
        self.is_too_large_for_peer && !cx.state.limits.is_disk_full
    }

    fn has_whole_file(&self) -> bool {
        !self.needs_new_file
            && self.progress.as_ref().is_none_or(|it| !it.is_fresh && it.plan.drops.is_none())
    }

    pub fn is_due(&self, state: &RaftGroupState, raft: &RaftGroup, cx: &Context) -> bool {
        // No local event gives way to an object in the tier until a checkpoint lists that.
        let is_urgent = raft.is_restoring()
            || cx.now.instant >= self.due_at
            || state.last_tiered_index() > raft.checkpoint_index();
        let is_fetched = cx.now.instant < self.fetched_until && !cx.is_disk_scarce();
        let bytes_min = if is_fetched { FETCHED_DUE_BYTES_MIN } else { 0.0 };
        let due_bytes = bytes_min.max(self.due_age * log_span(raft, cx));
        let is_stale = || {
            state.index() > raft.checkpoint_index()
                && (is_urgent || raft.logged_since_checkpoint(cx) > due_bytes)
        };
        if self.is_busy() || (self.needs_new_file && self.waits_for_room(cx)) {
            return false;
        }
        // Peers and backups cannot read the old file once a new one has been begun and given up.
        is_stale() || self.has_given_up() || self.wastes_scarce_room(state, cx)
    }

    /// Whether the group needs a new file, and the disk had no room for the last.
    pub fn has_given_up(&self) -> bool {
        self.needs_new_file && self.retry_at.is_some()
    }

    /// Whether the log, a peer, a backup or a short disk waits for the checkpoint.
    fn is_awaited(&self, raft: &RaftGroup, cx: &Context) -> bool {
        raft.logged_since_checkpoint(cx) > HURRIED_AGE * log_span(raft, cx)
            || raft.is_restoring()
            || self.due_at <= cx.now.instant
            || cx.now.instant < self.fetched_until.max(self.pinned_until)
            || cx.is_disk_scarce()
            || cx.log_fill() > LogFill::Roomy
    }

    /// Whether a restore, a snapshot or a rebuild waits for the checkpoint, and the group for that.
    fn stalls_group(&self, raft: &RaftGroup) -> bool {
        (raft.is_restoring() || self.holds_up_replica) && raft.may_hold_up_group()
    }

    /// Whether a new file was refused a moment ago.
    pub fn waits_for_room(&self, cx: &Context) -> bool {
        self.retry_at.is_some_and(|at| cx.now.instant < at)
    }

    fn may_rewrite(&self, cx: &Context) -> bool {
        !self.is_pinned(cx) && !self.waits_for_room(cx)
    }

    fn is_pinned(&self, cx: &Context) -> bool {
        let is_fetched = cx.now.instant < self.fetched_until && !cx.is_near_disk_limit();
        let is_kept = cx.now.instant < self.kept_until
            && !cx.state.limits.is_at_disk_limit
            && cx.state.limits.rewrite_room != RewriteRoom::Lacking;
        is_fetched || is_kept || cx.now.instant < self.pinned_until || self.cut.is_some()
    }

    /// Whether the node is short of disk, or the file too large for a peer or a quick start, and a
    /// rewrite would help.
    fn wastes_scarce_room(&self, state: &RaftGroupState, cx: &Context) -> bool {
        let slack = state.bytes() / 4 + START_WASTE_SLICES * cx.state.config.slice_bytes;
        let delays_start = cx.state.limits.restarts_soon
            && self.plain_bytes(state) > self.overhead + state.bytes() + slack;
        (cx.is_disk_scarce() || self.is_too_large_for_peer || delays_start)
            && self.may_rewrite(cx)
            && self.is_wasteful(state)
    }

    fn is_wasteful(&self, state: &RaftGroupState) -> bool {
        let bytes = state.bytes();
        self.plain_bytes(state) > self.overhead + bytes + bytes / 10 + WASTE_BYTES_MIN
    }

    pub fn begin(&mut self, state: &mut RaftGroupState, raft: &RaftGroup, cx: &mut Context) {
        let slice = cx.state.config.slice_bytes;
        let state_bytes = state.bytes();
        let load = write_load(raft.logged_since_checkpoint(cx), cx.now.instant - self.saved_at);
        let growth_max = self.growth_max * growth_stretch(load, cx.state.limits.rewrite_room);
        let bytes_max = (growth_max * state_bytes as f64) as usize + slice;
        let padding = state.checkpoint_segments().drops() * slice / DROPS_PER_SLICE;
        // A node that is short of disk rewrites its files before segments could be dropped.
        let waste = self.plain_bytes(state).saturating_sub(self.overhead + state_bytes);
        let waste = if cx.is_disk_scarce() { 0 } else { waste };
        let bytes = self.file_bytes.max(self.plain_bytes(state) / DENSITY_MAX) + padding;
        let sizes = FileSizes { bytes, waste, bytes_max, slice };
        let may_append = !self.needs_new_file && !self.wastes_scarce_room(state, cx);
        let plan =
            may_append.then(|| SegmentPlan::new(state, sizes, self.may_rewrite(cx))).flatten();
        let progress = InProgress {
            is_fresh: false,
            is_reserving: false,
            plan: SegmentPlan::default(),
            is_promoting: false,
            must_drop: false,
            state_bytes,
            file_bytes: self.file_bytes,
            logged_bytes: cx.state.wal.written(),
            budget: slice,
            pause: SLICE_PAUSE.mul_f64(load),
            unsaved: usize::MAX,
            end_index: None,
            tier_lists: SavedLists::default(),
        };
        let Some(plan) = plan else { return self.reserve(progress, state, cx) };
        let drops = plan.drops.is_some();
        let progress = InProgress { plan, is_promoting: drops, must_drop: drops, ..progress };
        self.write(progress, false, state, cx);
    }

    /// Ends the checkpoint, because the disk has no room for its new file.
    pub fn refused(&mut self, cx: &Context) {
        let progress = self.progress.take().expect("a new file was asked for");
        self.file_bytes = progress.file_bytes;
        // Once a new file is begun, the state no longer knows what the old one lacks.
        self.needs_new_file |= !progress.is_reserving;
        let pause = if progress.is_reserving { REFUSED_PAUSE } else { GIVEN_UP_PAUSE };
        self.retry_at = Some(cx.now.instant + pause);
    }

    /// Asks for room for a new file. A file of one slice is not worth asking for.
    fn reserve(&mut self, progress: InProgress, state: &mut RaftGroupState, cx: &mut Context) {
        let (bytes, plan) = (state.bytes(), SegmentPlan::default());
        let progress = InProgress { plan, is_promoting: false, must_drop: false, ..progress };
        if bytes <= cx.state.config.slice_bytes {
            return self.write(progress, true, state, cx);
        }
        self.progress = Some(InProgress { is_fresh: true, is_reserving: true, ..progress });
        let task = CheckpointTask::Reserve { bytes: bytes as u64 };
        cx.effects.push(Effect::Checkpoint { group: state.id(), task });
    }

    /// Writes the next slice, or finishes the checkpoint, now that the previous slice has been
    /// written.
    pub fn written(&mut self, state: &mut RaftGroupState, raft: &mut RaftGroup, cx: &mut Context) {
        let mut progress = self.progress.take().expect("a slice was at the disk");
        if self.is_awaited(raft, cx) {
            progress.pause = Duration::ZERO;
        }
        if self.stalls_group(raft) {
            progress.budget =
                progress.budget.max(SLICES_WHEN_STALLED * cx.state.config.slice_bytes);
        }
        if progress.is_reserving {
            return self.write(progress, true, state, cx);
        } else if self.needs_new_file {
            return self.reserve(progress, state, cx);
        }
        let Some(index) = progress.end_index else {
            return self.write(progress, false, state, cx);
        };
        if let Some(count) = progress.plan.drops.filter(|_| progress.must_drop) {
            rare!("a checkpoint dropped segments");
            let (dropped, slice) = state.drop_checkpoint_segments(count, index);
            self.file_bytes -= dropped;
            let progress = InProgress { must_drop: false, ..progress };
            return self.send(progress, CheckpointTarget::BaseDropping(count), slice, state, cx);
        }
        let next = Self::new(Some(self.file_bytes), cx);
        let state_bytes = progress.state_bytes.max(state.bytes());
        let changed = cx.state.wal.written().saturating_sub(progress.logged_bytes) as usize;
        let (growth_max, overhead) = match progress.is_fresh {
            true => {
                (next.growth_max, self.plain_bytes(state).saturating_sub(state_bytes + changed))
            }
            false => (self.growth_max, self.overhead),
        };
        raft.set_checkpoint_index(index);
        let saved_to = cx.state.wal.total_bytes() as f64 - raft.logged_since_checkpoint(cx);
        let (period, seed) = (DUE_AGE.end * log_span(raft, cx), cx.state.config.seed);
        let turn = DUE_AGE.end * self.turns.next(state.id(), seed, saved_to, period);
        let may_grow = cx.log_budget() > log_span(raft, cx);
        *self = Self {
            due_age: if may_grow { turn } else { next.due_age },
            turns: self.turns,
            pinned_until: self.pinned_until,
            fetched_until: self.fetched_until,
            kept_until: self.kept_until,
            growth_max,
            overhead,
            cut: self.cut.take(),
            ..next
        };
        raft.truncate_to_checkpoint(cx);
        progress.tier_lists.announce(cx.effects);
    }

    fn write(
        &mut self,
        mut progress: InProgress,
        fresh: bool,
        state: &mut RaftGroupState,
        cx: &mut Context,
    ) {
        assert!(!self.is_busy(), "a partition has one checkpoint write under way at a time");
        if fresh {
            assert!(self.cut.is_none(), "a file is not replaced while a backup needs it");
            state.start_full_checkpoint();
            (self.needs_new_file, progress.is_reserving) = (false, false);
            (self.file_bytes, progress.is_fresh, progress.unsaved) = (0, true, usize::MAX);
        }
        if let Some(count) = progress.plan.drops.filter(|_| progress.is_promoting) {
            let (slice, is_last) = state.promotion_slice(count, progress.budget);
            progress.is_promoting = !is_last;
            if slice.bytes > 0 {
                rare!("a checkpoint promoted rows to its base");
                return self.send(progress, CheckpointTarget::Base, slice, state, cx);
            }
        }
        let mut target = if fresh { CheckpointTarget::NewBase } else { CheckpointTarget::Head };
        if std::mem::take(&mut progress.plan.starts_segment) {
            state.start_checkpoint_segment();
            target = CheckpointTarget::NewSegment;
        }
        let slice = state.checkpoint_slice(progress.budget);
        let unsaved = state.dirty_count();
        if unsaved >= progress.unsaved {
            rare!("a checkpoint had to outrun its partition");
            progress.budget *= 2;
        } else if cx.log_fill() > LogFill::Roomy {
            progress.budget =
                progress.budget.max(SLICES_WHEN_CROWDED * cx.state.config.slice_bytes);
        }
        let end_index = slice.is_complete.then(|| state.index());
        let tier_lists = end_index.map(|_| SavedLists::of(state)).unwrap_or_default();
        let progress = InProgress { unsaved, end_index, tier_lists, ..progress };
        self.send(progress, target, slice, state, cx);
    }

    fn send(
        &mut self,
        progress: InProgress,
        target: CheckpointTarget,
        slice: CheckpointSlice,
        state: &RaftGroupState,
        cx: &mut Context,
    ) {
        let task = CheckpointTask::Write {
            target,
            pause: if progress.end_index.is_some() { Duration::ZERO } else { progress.pause },
            end_offsets: slice.is_complete.then(|| state.next_offsets().clone()),
            blocks: slice.blocks.into_iter().map(Bytes::from).collect(),
        };
        (self.progress, self.file_bytes) = (Some(progress), self.file_bytes + slice.bytes);
        cx.effects.push(Effect::Checkpoint { group: state.id(), task });
    }
}

/// The size of the log by which a group's checkpoints are spaced.
fn log_span(raft: &RaftGroup, cx: &Context) -> f64 {
    let stretched = cx.log_budget().min(DUE_STRETCH * cx.usual_log_bytes(0));
    stretched.max(raft.usual_log_bytes(cx))
}

/// The write load, from 0 to 1, of a node whose log has grown by `logged` bytes in `span`.
fn write_load(logged: f64, span: Duration) -> f64 {
    (logged / span.as_secs_f64().max(1.0) / BUSY_LOG_RATE).min(1.0)
}

/// By how much a file may outgrow its usual limit. The most halves what rewrites write.
fn growth_stretch(load: f64, room: RewriteRoom) -> f64 {
    if room == RewriteRoom::Plentiful { 1.0 + load / 2.0 } else { 1.0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_grow_further_only_on_a_busy_node_with_plenty_of_room() {
        let stretch =
            |logged, room| growth_stretch(write_load(logged, Duration::from_secs(4)), room);
        assert_eq!(stretch(900e6, RewriteRoom::Plentiful), 1.5);
        assert_eq!(stretch(900e6, RewriteRoom::Ample), 1.0);
        assert!(stretch(1e6, RewriteRoom::Plentiful) < 1.01);
    }
}
