//! Keeps room on the disk for new checkpoint files. A file is rewritten as a *draft* beside the old
//! one, so a rewrite takes space before it frees any.
//!
//! - A draft is begun only if the file system holds it, and all that the other drafts have yet to
//!   write. So every draft that is begun can end.
//! - Only a draft that is alone may take the node nearer to its limit than it is.
//! - A node counts as near its limit once its largest Raft group would hardly fit a second time. So
//!   new data is refused while a rewrite can still give space back.
//! - The [`Ballast`] holds the room for that rewrite. Here it counts as free.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use kore_model::RaftGroupId;
use kore_node::{RewriteRoom, WorkerId};
use parking_lot::Mutex;

use super::ballast::Ballast;
use super::log_reserve::LogReserve;
use super::maintenance::FreeSpace;

/// Files are rewritten early once a draft of the largest Raft group would take the node past this
/// percentage of its limit.
const SCARCE_PERCENT: u64 = 80;
/// A larger log would leave no room for the checkpoints that free it.
pub const DISK_BYTES_PER_LOG_BYTE: u64 = 4;
const LOG_LIMIT_STEPS: u64 = 16;
const LOG_LIMIT_MIN: u64 = 1 << 20;

/// The sizes of the drafts on the disk.
pub type DraftSizes = BTreeMap<RaftGroupId, u64>;

/// The room that is reserved for drafts, and the room that the largest Raft group needs.
pub struct RewriteLedger {
    dir: PathBuf,
    log_bytes: u64,
    state: Mutex<LedgerState>,
    /// It is locked after `state`.
    ballast: Mutex<Ballast>,
    pub log_reserve: Arc<LogReserve>,
}

#[derive(Debug, Default)]
struct LedgerState {
    reserved: DraftSizes,
    largest: BTreeMap<WorkerId, u64>,
    unsaved: BTreeMap<WorkerId, u64>,
    /// The bytes that drafts may take together, as of the last reading of the disk gauge.
    shared_bytes: u64,
    log_limit: Option<u64>,
}

/// What a reading of the disk means for rewrites.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RewriteAssessment {
    pub room: RewriteRoom,
    /// More data would keep the largest Raft group from being rewritten.
    pub is_near: bool,
}

impl RewriteLedger {
    pub fn new(dir: PathBuf, log_bytes: u64) -> Self {
        let log_reserve = LogReserve::open(&dir, log_bytes).into();
        Self {
            ballast: Ballast::open(&dir).into(),
            log_reserve,
            dir,
            log_bytes,
            state: Mutex::default(),
        }
    }

    /// The free space of the file system, as it would be without the ballast.
    pub fn free_space(&self) -> FreeSpace {
        let (ballast, free) = (self.ballast.lock(), FreeSpace::of(&self.dir));
        FreeSpace { bytes: free.bytes.saturating_add(ballast.bytes()), ..free }
    }

    /// Measures the data directory, and leaves out the ballast and the log's reserve.
    pub fn without_ballast(&self, measure: impl Fn() -> u64) -> u64 {
        let owned = || self.ballast.lock().bytes() + self.log_reserve.bytes();
        let before = owned();
        measure().saturating_sub(before.max(owned()))
    }

    /// Frees room for a write of the Raft group's draft. Returns false if there is none for it.
    pub fn lend(&self, group: RaftGroupId, bytes: u64) -> bool {
        self.state.lock().reserved.contains_key(&group) && self.ballast.lock().lend(bytes)
    }

    /// Whether the ballast would hold a rewrite of a file of this size now, and get more back.
    pub fn can_shrink(&self, file_bytes: u64) -> bool {
        let state = self.state.lock();
        let needed = state.largest_draft();
        state.reserved.is_empty()
            && (1..=self.ballast.lock().bytes()).contains(&state.largest_state())
            && file_bytes > needed + needed / 10
    }

    /// Grows the ballast if a Raft group has outgrown it. Call it before each write to a checkpoint
    /// file: between two readings of the gauge, waste could take the room that its rewrite needs.
    pub fn keep_ballast_ahead(&self) {
        let state = self.state.lock();
        if self.ballast.lock().is_short_of(state.largest_draft()) {
            self.adjust_ballast(&state);
        }
    }

    fn adjust_ballast(&self, state: &LedgerState) {
        let (needed, is_rewriting) = (state.largest_draft(), !state.reserved.is_empty());
        self.ballast.lock().adjust(needed, is_rewriting, FreeSpace::of(&self.dir), Instant::now());
    }

    /// Reserves room for a draft of a state of this size, and returns whether there was any.
    pub fn reserve(&self, group: RaftGroupId, bytes: u64, drafts: &DraftSizes) -> bool {
        self.state.lock().reserve(group, bytes, drafts, self.free_space())
    }

    pub fn release(&self, group: RaftGroupId) {
        let mut state = self.state.lock();
        if state.reserved.remove(&group).is_some() {
            self.adjust_ballast(&state);
        }
    }

    pub fn set_largest(&self, shard: WorkerId, bytes: u64) {
        self.state.lock().largest.insert(shard, bytes);
    }

    pub fn set_unsaved(&self, shard: WorkerId, bytes: u64) {
        self.state.lock().unsaved.insert(shard, bytes);
    }

    /// By how much the checkpoint files must still grow, to hold what the shards have applied.
    pub fn unsaved_bytes(&self) -> u64 {
        self.state.lock().unsaved.values().sum()
    }

    /// Takes a reading of the disk gauge. `threshold` is the next size at which the node would count
    /// as near its limit, or at it.
    pub fn assess(
        &self,
        used: u64,
        limit: u64,
        threshold: u64,
        drafts: &DraftSizes,
    ) -> RewriteAssessment {
        let (mut state, drafted) = (self.state.lock(), drafts.values().sum());
        let settled = used.saturating_sub(drafted);
        state.shared_bytes = threshold.saturating_sub(settled);
        self.adjust_ballast(&state);
        let free = self.free_space();
        let free = FreeSpace { bytes: free.bytes.saturating_add(drafted), ..free };
        let log_limit = *state.log_limit.insert(self.log_limit_for(limit));
        state.assess(settled, limit, free, log_limit)
    }

    /// How large the log's files may be: `--log-size`, or less if the disk has no room for that.
    pub fn log_limit(&self) -> u64 {
        self.state.lock().log_limit.unwrap_or(self.log_bytes)
    }

    /// How large the log may be on a node that can use this much disk. It moves in steps, so that it
    /// seldom changes, and each step is a few segments.
    fn log_limit_for(&self, usable: u64) -> u64 {
        let step = self.log_bytes.div_ceil(LOG_LIMIT_STEPS).max(LOG_LIMIT_MIN);
        (usable / DISK_BYTES_PER_LOG_BYTE).next_multiple_of(step).max(step).min(self.log_bytes)
    }
}

impl LedgerState {
    fn largest_state(&self) -> u64 {
        self.largest.values().copied().max().unwrap_or(0)
    }

    fn largest_draft(&self) -> u64 {
        draft_size(self.largest_state())
    }

    fn reserve(
        &mut self,
        group: RaftGroupId,
        bytes: u64,
        drafts: &DraftSizes,
        free: FreeSpace,
    ) -> bool {
        self.reserved.remove(&group);
        let needed = draft_size(bytes);
        let written = |group| drafts.get(group).copied().unwrap_or(0);
        let to_write = self.reserved.iter().map(|(id, size)| size.saturating_sub(written(id)));
        let fits = if self.reserved.is_empty() {
            // New data is refused long before this is close, so the draft needs no margin.
            bytes <= free.bytes
        } else {
            needed + to_write.sum::<u64>() + free.reserve <= free.bytes
                && needed + self.reserved.values().sum::<u64>() <= self.shared_bytes
        };
        self.reserved.extend(fits.then_some((group, needed)));
        fits
    }

    /// `used` and `free` are as they would be without any drafts.
    fn assess(&self, used: u64, limit: u64, free: FreeSpace, log_bytes: u64) -> RewriteAssessment {
        let needed = self.largest_draft();
        // A smaller Raft group fits in the file system's reserve, in which writes are refused
        // anyway.
        let free_beyond = |margin: u64| needed <= free.reserve || needed + margin <= free.bytes;
        // The log's entries are yet to be added to the files.
        let is_ample =
            free_beyond(free.reserve + log_bytes) && used + needed <= limit / 100 * SCARCE_PERCENT;
        let room = match (free_beyond(0) || self.largest_state() <= free.bytes, is_ample) {
            (false, _) => RewriteRoom::Lacking,
            (true, false) => RewriteRoom::Scarce,
            (true, true) => RewriteRoom::Ample,
        };
        RewriteAssessment { room, is_near: !free_beyond(free.reserve) }
    }
}

/// A draft also takes the rows that change while it is written.
fn draft_size(state_bytes: u64) -> u64 {
    state_bytes + state_bytes / 32
}

#[cfg(test)]
mod tests {
    use super::*;

    fn free(bytes: u64) -> FreeSpace {
        FreeSpace { bytes, reserve: 50, lacks_inodes: false }
    }

    #[test]
    fn drafts_are_begun_only_if_all_of_them_can_end() {
        let mut state = LedgerState { shared_bytes: u64::MAX, ..LedgerState::default() };
        let mut reserve = |partition, written, bytes| {
            let drafts = [(RaftGroupId(0), written)].into();
            state.reserve(RaftGroupId(partition), 96, &drafts, free(bytes))
        };
        assert!(!reserve(0, 0, 90));
        assert!(reserve(0, 0, 100));
        assert!(!reserve(1, 0, 240));
        assert!(reserve(1, 90, 160));
    }

    /// The ballast follows the Raft group's size a moment late.
    #[test]
    fn a_lone_rewrite_needs_no_more_room_than_its_state() {
        let mut state = LedgerState { largest: [(WorkerId(1), 320)].into(), ..Default::default() };
        assert_eq!(state.assess(680, 1000, free(320), 100).room, RewriteRoom::Scarce);
        assert!(state.reserve(RaftGroupId(0), 320, &DraftSizes::new(), free(320)));
    }

    #[test]
    fn only_a_lone_draft_may_take_the_node_nearer_to_its_limit() {
        let mut state = LedgerState { shared_bytes: 50, ..LedgerState::default() };
        assert!(state.reserve(RaftGroupId(0), 96, &DraftSizes::new(), free(10_000)));
        assert!(!state.reserve(RaftGroupId(1), 10, &DraftSizes::new(), free(10_000)));
    }

    #[test]
    fn new_data_is_refused_while_the_largest_partition_still_fits_twice() {
        let state = LedgerState { largest: [(WorkerId(1), 320)].into(), ..LedgerState::default() };
        let assessment = |used| {
            let RewriteAssessment { room, is_near } =
                state.assess(used, 1000, free(1000 - used), 100);
            (room, is_near)
        };
        assert_eq!(assessment(400), (RewriteRoom::Ample, false));
        assert_eq!(assessment(500), (RewriteRoom::Scarce, false));
        assert_eq!(assessment(650), (RewriteRoom::Scarce, true));
        assert_eq!(assessment(700), (RewriteRoom::Lacking, true));
    }
}
