//! Fetches a snapshot of a Raft group, which is a peer's checkpoint file. See `journal/catch-up.md`
//! and `journal/snapshot-window.md`.
//!
//! `shard/snapshot_streams.rs` has the sender's side, and `shard/checkpoints.rs` installs the result.
//!
//! The receiver grants a *window* of bytes that may be in flight, and so sets the pace. The window
//! begins at one slice, grows with each chunk, and begins again when a chunk is lost. The peer whose
//! link has most room is asked first.
//!
//! - A node's transfers share one window, and those that a commit waits for take it all.
//! - The sender's file grows with the group's writes, so a transfer must outrun those. It may
//!   always fetch twice what is committed meanwhile, and only the rest counts against the node's rate.
//!   What it fetches ahead of that rate is owed to the writes, so it leaves the throttle no debt.
//! - A sender that sends nothing is replaced, whatever it answers.
//! - A sender that is near its disk limit may replace its file. If we come back to it after trying the
//!   others, we ask it to keep the file. That holds up writes,
//!   so we ask only while we keep half of our last pass's rate.
//! - A state that does not fit in memory is not begun, and one that turns out not to is given up.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use kore_model::{Instant, LogIndex, NodeId, RaftGroupId};
use kore_partition::{CheckpointLoader, RaftGroupState, rare};
use rand::Rng;

use crate::Effect;
use crate::context::Context;
use crate::envelope::PeerMessage;
use crate::message::{TransferCursor, TransferMessage};
use crate::record::LogId;

/// A request that has had no answer for this long is sent again.
const RESEND_TIMEOUT: Duration = Duration::from_millis(400);
/// How often to ask a sender that is still writing its checkpoint, or is behind.
const POLL_PERIOD: Duration = Duration::from_millis(40);
/// A sender that has been silent for this long is replaced by the next. The time doubles whenever
/// a chunk comes from one that was replaced, because the senders' disks are then only slow.
const SENDER_TIMEOUT: Duration = Duration::from_secs(2);
const SENDER_TIMEOUT_MAX: Duration = Duration::from_secs(32);
/// A sender that has sent all its checkpoints gets this much longer to write the next, because
/// another sender would start from the first byte. It doubles with each sender that was replaced.
const CHECKPOINT_WAIT: Duration = Duration::from_secs(5);
const CHECKPOINT_WAIT_DOUBLINGS_MAX: usize = 4;
/// The bytes that may be fetched, whatever the rate, for each byte that is committed.
const EARNED_PER_BYTE: usize = 2;
/// How many slices a transfer may have earned and not used.
const EARNED_SLICES_MAX: usize = 16;
/// The window is at most what the node's rate allows in this time.
const WINDOW_TIME: Duration = Duration::from_millis(100);
/// Senders are compared in steps of so many bytes a second. So idle ones tie, and each group's follower
/// sends, which spreads the transfers over their connections.
const LOAD_STEP: u64 = 10_000_000;
/// A transfer counts as stuck once this many senders have failed it.
const STUCK_AFTER_TRIES: usize = 2;
/// How long a transfer that has run out of memory keeps what it has loaded. It is drawn at random, so
/// that the first to give up makes room for the others.
const MEMORY_WAIT: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(5);
/// How far a pass may fall behind half of the last one's rate, and still have its file kept.
const KEEP_SLACK: Duration = Duration::from_secs(5);

/// The receiver's side of one transfer, with the state that it has loaded so far.
pub(super) struct SnapshotTransfer {
    id: RaftGroupId,
    loader: CheckpointLoader,
    /// How many senders have been tried before this one.
    tries: usize,
    /// Those of them that are passed over, until every peer has had its turn.
    tried: Vec<NodeId>,
    sender: Option<NodeId>,
    sender_timeout: Duration,
    /// The senders that were replaced for their silence, since the timeout last doubled.
    silent: Vec<NodeId>,
    /// The senders that have replaced their files while we were outrunning the writes, with the bytes
    /// a second that we then fetched. Each counts for our next pass with that sender alone.
    replaced_by: BTreeMap<NodeId, f64>,
    /// When this sender's first chunk came, and the bytes fetched from it.
    first_chunk_at: Instant,
    fetched: usize,
    /// The bytes fetched from this sender, less those committed meanwhile.
    gained: isize,
    cursor: Option<TransferCursor>,
    /// When the sender last sent a chunk, or we last held back.
    last_progress: Instant,
    /// When it last gave an answer that we accept in place of a chunk, if that is later.
    last_heard: Instant,
    next_request_at: Instant,
    /// The bytes that may be fetched whatever the throttle says.
    earned: usize,
    /// Whether the last request passed the throttle only for those, and how many more such requests brought.
    is_ahead_of_rate: bool,
    owed: usize,
    /// The window that the chunks since the last loss have earned.
    window: usize,
    /// Whether the sender has answered since the last request.
    is_answered: bool,
    /// The chunks that have overtaken the next one, by their offsets and files, with their ends.
    early: BTreeMap<(u64, u64), (Vec<Bytes>, TransferCursor)>,
    /// When to give up what is loaded, if memory has run out.
    gives_up_at: Option<Instant>,
    is_too_large: bool,
}

/// Limits all of a shard's transfers together to its share of the node's rate, which the shards
/// that are fetching divide among them.
#[derive(Debug, Default)]
pub(super) struct TransferThrottle {
    /// When the rate allows the next request, given the bytes received so far.
    clear_at: Instant,
    /// How many transfers the shard has, and for how many of them a commit waits.
    transfers: usize,
    needed: usize,
}

impl TransferThrottle {
    /// Takes whether a commit waits for each of the shard's transfers, and returns how many it has.
    pub fn count(&mut self, are_needed: impl Iterator<Item = bool>) -> usize {
        let add = |(all, needed), is_needed| (all + 1, needed + usize::from(is_needed));
        (self.transfers, self.needed) = are_needed.fold((0, 0), add);
        self.transfers
    }

    /// One transfer's part of the node's window.
    fn window_share(&self, is_needed: bool, cx: &Context) -> usize {
        let sharers = match self.needed {
            0 => self.transfers.max(1),
            needed if is_needed => needed,
            _ => return 0,
        };
        let by_rate = (Self::rate(cx) * WINDOW_TIME.as_secs_f64()) as usize;
        let shards = cx.state.fetching_shards.len().max(1);
        by_rate.min(cx.state.config.transfer_window_bytes / shards) / sharers
    }

    /// The shard's bytes a second.
    fn rate(cx: &Context) -> f64 {
        let limit = cx.state.health.bulk_limit.unwrap_or(u64::MAX);
        let shards = cx.state.fetching_shards.len().max(1);
        cx.state.config.transfer_bytes_per_second.min(limit) as f64 / shards as f64
    }

    fn charge(&mut self, bytes: usize, cx: &Context) {
        let seconds = bytes as f64 / Self::rate(cx);
        // Requests are sent only at ticks, so up to two ticks of unused rate are kept as credit.
        let credit = Instant(cx.now.instant.0.saturating_sub(20_000));
        self.clear_at = self.clear_at.max(credit) + Duration::from_secs_f64(seconds);
    }
}

impl SnapshotTransfer {
    pub fn new(id: RaftGroupId, cx: &Context) -> Self {
        let (now, loader) = (
            cx.now.instant,
            CheckpointLoader::new(id, cx.state.map.layout(), cx.state.map.settings.id_window),
        );
        Self {
            id,
            loader,
            tries: 0,
            tried: Vec::new(),
            sender: None,
            sender_timeout: SENDER_TIMEOUT,
            silent: Vec::new(),
            replaced_by: BTreeMap::new(),
            first_chunk_at: now,
            fetched: 0,
            gained: 0,
            cursor: None,
            last_progress: now,
            last_heard: now,
            next_request_at: now,
            earned: 0,
            is_ahead_of_rate: false,
            owed: 0,
            window: 0,
            is_answered: false,
            early: BTreeMap::new(),
            gives_up_at: None,
            is_too_large: false,
        }
    }

    /// Notes that the Raft group has committed an entry of this size.
    pub fn note_committed(&mut self, bytes: usize, cx: &Context) {
        let unused_max = EARNED_SLICES_MAX * cx.state.config.slice_bytes;
        let repaid = self.owed.min(EARNED_PER_BYTE * bytes);
        self.owed -= repaid;
        self.earned = self.earned.min(unused_max) + EARNED_PER_BYTE * bytes - repaid;
        self.gained -= if self.cursor.is_some() { bytes as isize } else { 0 };
    }

    /// Whether senders keep failing it, so that there is no telling when it will end.
    pub fn is_stuck(&self) -> bool {
        self.tries >= STUCK_AFTER_TRIES && self.cursor.is_none()
    }

    /// About how much memory the state that it has loaded takes.
    pub fn loaded_bytes(&self) -> usize {
        self.loader.memory_bytes()
    }

    pub fn lacks_memory(&self) -> bool {
        self.is_too_large || self.gives_up_at.is_some()
    }

    /// Asks for more chunks, if the throttle, the timers and `room` bytes of memory allow. `is_needed`
    /// says that a commit may be waiting for this replica.
    pub fn request_chunks(
        &mut self,
        min_entry: LogId,
        leader: Option<NodeId>,
        room: usize,
        is_needed: bool,
        throttle: &TransferThrottle,
        cx: &mut Context,
    ) {
        let now = cx.now.instant;
        if room > 0 {
            self.gives_up_at = None;
        } else if now
            >= *self.gives_up_at.get_or_insert_with(|| now + cx.state.rng.random_range(MEMORY_WAIT))
        {
            self.try_another(cx);
        }
        // Writes that are refused earn nothing, so the throttle would slow this pass down.
        if self.time_at_last_rate().is_some_and(|time| now - self.first_chunk_at > time)
            && self.must_keep(now)
        {
            self.earned = self.earned.max(self.window).max(cx.state.config.slice_bytes);
        }
        // A request brings at least a slice, however little has been earned.
        let is_throttled = now < throttle.clear_at && self.earned < cx.state.config.slice_bytes;
        if is_throttled || !cx.state.limits.memory.may_spend(room) {
            // We are the ones holding back, so the sender's silence does not count against it.
            (self.last_progress, self.last_heard) = (now, now);
            return;
        }
        let is_up = self.sender.is_some_and(|sender| !cx.is_down(sender));
        if now - self.last_heard > if is_up { self.sender_timeout } else { SENDER_TIMEOUT } {
            rare!("a transfer's sender fell silent");
            self.silent.retain(|&node| Some(node) != self.sender);
            self.silent.extend(self.sender);
            self.try_another(cx);
        }
        if self.sender.is_none() {
            self.sender = self.choose_sender(leader, cx);
        }
        if let Some(sender) = self.sender.filter(|_| now >= self.next_request_at) {
            self.next_request_at = now + RESEND_TIMEOUT;
            self.is_ahead_of_rate = now < throttle.clear_at;
            let rewinds = !std::mem::take(&mut self.is_answered);
            // A group that is written fast needs more than its share to outrun the writes.
            let allowed = throttle.window_share(is_needed, cx) + self.earned / 2;
            let allowed = allowed.min(cx.state.config.transfer_window_bytes).min(room / 4);
            self.window = if rewinds { 0 } else { self.window.min(allowed) };
            let (from, window, must_keep) = (self.cursor, self.window, self.must_keep(now));
            let fetch =
                TransferMessage::Fetch { min_entry, from, window, rewinds, room, must_keep };
            cx.send(sender, self.id.into(), PeerMessage::Transfer(fetch));
        }
    }

    /// Of the peers that have yet to have their turn, the one whose link has most room.
    fn choose_sender(&mut self, leader: Option<NodeId>, cx: &Context) -> Option<NodeId> {
        let (peers, health) = (cx.peers(self.id.into()), &cx.state.health);
        if peers.iter().all(|peer| self.tried.contains(peer)) {
            self.tried.clear();
        }
        peers.into_iter().filter(|peer| !self.tried.contains(peer)).min_by_key(|&peer| {
            let (link, leads) = (health.link_of(peer), Some(peer) == leader);
            (health.silent_peers.contains(&peer), link.is_full, link.load(leads) / LOAD_STEP, leads)
        })
    }

    /// Whether to ask the sender to keep its file, though that may hold up writes.
    fn must_keep(&self, now: Instant) -> bool {
        self.time_at_last_rate().is_some_and(|it| now - self.first_chunk_at < 2 * it + KEEP_SLACK)
    }

    /// How long this pass would have taken so far, at the rate of the one whose file was replaced.
    fn time_at_last_rate(&self) -> Option<Duration> {
        let rate = self.cursor.and(self.replaced_by.get(&self.sender?))?;
        Some(Duration::from_secs_f64(self.fetched as f64 / rate))
    }

    /// Handles the sender's answer. Returns the Raft group once the loaded state has reached
    /// `index`.
    pub fn receive(
        &mut self,
        sender: NodeId,
        message: TransferMessage,
        index: LogIndex,
        throttle: &mut TransferThrottle,
        cx: &mut Context,
    ) -> Option<RaftGroupState> {
        let now = cx.now.instant;
        if matches!(message, TransferMessage::Chunk { .. }) && self.silent.contains(&sender) {
            self.silent.clear();
            self.sender_timeout = SENDER_TIMEOUT_MAX.min(2 * self.sender_timeout);
        }
        match message {
            _ if self.sender != Some(sender) => {}
            TransferMessage::Chunk { from, blocks, next } if from == self.cursor => {
                if from.is_none() {
                    self.first_chunk_at = now;
                }
                (self.last_progress, self.last_heard, self.next_request_at) = (now, now, now);
                (self.is_answered, self.is_too_large) = (true, false);
                let mut chunk = Some((blocks, next));
                while let Some((blocks, next)) = chunk {
                    self.cursor = Some(next);
                    if blocks.iter().any(|block| self.load(block, throttle, cx) >= Some(index)) {
                        cx.state.transfer_stats.finished += 1;
                        // If the state is refused, `try_another` must know whom to pass over.
                        let (tries, tried) = (self.tries, std::mem::take(&mut self.tried));
                        let next =
                            Self { tries, tried, sender: self.sender, ..Self::new(self.id, cx) };
                        return std::mem::replace(self, next).loader.finish();
                    }
                    // The sender's base may have grown over offsets that its segments had.
                    self.early = self.early.split_off(&(next.cursor.offset, 0));
                    chunk = self.early.remove(&(next.cursor.offset, next.cursor.file));
                }
            }
            TransferMessage::Chunk { from: Some(from), blocks, next } => {
                self.keep_if_early(from, blocks, next, cx)
            }
            TransferMessage::NotReady => {
                let wait = CHECKPOINT_WAIT * (1 << self.tries.min(CHECKPOINT_WAIT_DOUBLINGS_MAX));
                if self.cursor.is_some() && now - self.last_progress < wait {
                    self.last_heard = now;
                }
                (self.is_answered, self.next_request_at) = (true, now + POLL_PERIOD);
            }
            // A sender that is near its disk limit would do it again.
            TransferMessage::FileReplaced(cursor) if Some(cursor) == self.cursor => {
                rare!("a transfer had to start again");
                // No writes are held up for a link that could not carry them afterwards.
                let seconds = (now - self.first_chunk_at).max(POLL_PERIOD).as_secs_f64();
                let rate = (self.gained > 0).then_some(self.fetched as f64 / seconds);
                self.try_another(cx);
                self.replaced_by.extend(rate.map(|rate| (sender, rate)));
            }
            // A follower is often one heartbeat behind, so it gets a moment to catch up.
            TransferMessage::Behind
                if self.cursor.is_none() && now - self.last_heard > RESEND_TIMEOUT =>
            {
                self.try_another(cx)
            }
            TransferMessage::Behind => self.next_request_at = now + POLL_PERIOD,
            TransferMessage::TooLarge if self.cursor.is_none() => {
                self.try_another(cx);
                (self.is_too_large, self.next_request_at) = (true, now + RESEND_TIMEOUT);
            }
            TransferMessage::Fetch { .. }
            | TransferMessage::TooLarge
            | TransferMessage::Chunk { .. }
            | TransferMessage::FileReplaced(_) => {}
        }
        None
    }

    /// Loads the next block, and returns the index of the last whole checkpoint so far.
    fn load(
        &mut self,
        block: &Bytes,
        throttle: &mut TransferThrottle,
        cx: &mut Context,
    ) -> Option<LogIndex> {
        let bytes = block.len();
        cx.state.limits.memory.spend(bytes);
        self.fetched += bytes;
        self.gained += bytes as isize;
        self.window += 2 * bytes;
        self.pay_for(bytes, throttle, cx);
        cx.state.transfer_stats.bytes += bytes as u64;
        cx.effects.push(Effect::SnapshotReceived(bytes));
        self.loader.load(block).expect("a peer saved it, and checked it");
        self.loader.index()
    }

    fn pay_for(&mut self, bytes: usize, throttle: &mut TransferThrottle, cx: &Context) {
        match bytes.saturating_sub(self.earned) {
            excess if self.is_ahead_of_rate => self.owed += excess,
            excess => throttle.charge(excess, cx),
        }
        self.earned = self.earned.saturating_sub(bytes);
    }

    /// Keeps a later chunk of the file that we are loading, as far as a window holds them.
    fn keep_if_early(
        &mut self,
        from: TransferCursor,
        blocks: Vec<Bytes>,
        next: TransferCursor,
        cx: &Context,
    ) {
        let is_ahead = self.cursor.is_some_and(|ours| {
            (ours.incarnation, ours.cursor.file) == (from.incarnation, from.cursor.file)
                && ours.cursor.offset < from.cursor.offset
        });
        let held = self.early.values().flat_map(|(blocks, _)| blocks).chain(&blocks);
        if is_ahead && held.map(Bytes::len).sum::<usize>() <= cx.state.config.transfer_window_bytes
        {
            self.early.insert((from.cursor.offset, from.cursor.file), (blocks, next));
        }
    }

    pub fn try_another(&mut self, cx: &mut Context) {
        cx.state.transfer_stats.restarted += u64::from(self.cursor.is_some());
        let (sender_timeout, silent) = (self.sender_timeout, std::mem::take(&mut self.silent));
        self.replaced_by.retain(|&node, _| Some(node) != self.sender);
        let (tries, replaced_by) = (self.tries + 1, std::mem::take(&mut self.replaced_by));
        let tried = self.tried.iter().copied().chain(self.sender).collect();
        *self =
            Self { tries, tried, sender_timeout, silent, replaced_by, ..Self::new(self.id, cx) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{NOW, worker_state};
    use crate::{CheckpointCursor, WorkerId};

    /// The pass has fetched a second's worth at its last rate, and the throttle allows nothing.
    #[test]
    fn a_pass_that_holds_up_writes_may_keep_its_last_rate_whatever_the_throttle() {
        for (millis, asks) in [(900, false), (1100, true), (8000, false)] {
            let state = &mut worker_state(WorkerId(1));
            let cursor = TransferCursor {
                incarnation: state.config.incarnation,
                cursor: CheckpointCursor { file: 0, offset: 0 },
            };
            let cx = &mut Context { now: NOW, state, effects: &mut Vec::new() };
            let mut transfer = SnapshotTransfer {
                sender: Some(NodeId(2)),
                replaced_by: [(NodeId(2), 1000.0)].into(),
                fetched: 1000,
                cursor: Some(cursor),
                ..SnapshotTransfer::new(RaftGroupId(0), cx)
            };
            cx.now.instant = NOW.instant + Duration::from_millis(millis);
            let throttle = TransferThrottle {
                clear_at: NOW.instant + Duration::from_secs(60),
                ..TransferThrottle::default()
            };
            transfer.request_chunks(LogId::default(), None, usize::MAX, false, &throttle, cx);
            assert_eq!(!cx.effects.is_empty(), asks, "after {millis} ms");
        }
    }

    #[test]
    fn small_writes_pass_the_throttle_only_once_they_have_earned_a_slice() {
        let state = &mut worker_state(WorkerId(1));
        state.config.slice_bytes = 100;
        let cx = &mut Context { now: NOW, state, effects: &mut Vec::new() };
        let mut transfer = SnapshotTransfer {
            sender: Some(NodeId(2)),
            ..SnapshotTransfer::new(RaftGroupId(0), cx)
        };
        let clear_at = NOW.instant + Duration::from_secs(60);
        let throttle = TransferThrottle { clear_at, ..TransferThrottle::default() };
        for (bytes, asks) in [(1, false), (49, true)] {
            transfer.note_committed(bytes, cx);
            transfer.request_chunks(LogId::default(), None, usize::MAX, false, &throttle, cx);
            assert_eq!(!cx.effects.is_empty(), asks, "after {bytes} bytes");
        }
    }

    /// A request that has earned one slice brings a block of many.
    #[test]
    fn bytes_fetched_ahead_of_the_rate_are_owed_to_the_writes_and_not_to_the_throttle() {
        let state = &mut worker_state(WorkerId(1));
        state.config.slice_bytes = 10;
        let cx = &mut Context { now: NOW, state, effects: &mut Vec::new() };
        let mut transfer = SnapshotTransfer {
            sender: Some(NodeId(2)),
            ..SnapshotTransfer::new(RaftGroupId(0), cx)
        };
        let clear_at = NOW.instant + Duration::from_secs(1);
        let mut throttle = TransferThrottle { clear_at, ..TransferThrottle::default() };
        transfer.note_committed(5, cx);
        transfer.request_chunks(LogId::default(), None, usize::MAX, false, &throttle, cx);
        transfer.pay_for(1000, &mut throttle, cx);
        assert_eq!(throttle.clear_at, clear_at);
        for (bytes, earned) in [(495, 0), (5, 10)] {
            transfer.note_committed(bytes, cx);
            assert_eq!(transfer.earned, earned);
        }
    }

    #[test]
    fn a_transfer_that_a_commit_waits_for_takes_the_whole_window() {
        let state = &mut worker_state(WorkerId(1));
        state.config.transfer_bytes_per_second = 1 << 30;
        let cx = &Context { now: NOW, state, effects: &mut Vec::new() };
        let (mut throttle, window) =
            (TransferThrottle::default(), cx.state.config.transfer_window_bytes);
        throttle.count([false; 3].into_iter());
        assert_eq!(throttle.window_share(false, cx), window / 3);
        throttle.count([false, true, false].into_iter());
        assert_eq!([true, false].map(|it| throttle.window_share(it, cx)), [window, 0]);
    }

    /// A sender that has restarted, or replaced its file, may still have chunks on their way.
    #[test]
    fn only_a_window_of_the_file_being_loaded_waits_for_its_turn() {
        let state = &mut worker_state(WorkerId(1));
        state.config.transfer_window_bytes = 20;
        let ours = state.config.incarnation;
        let at = |incarnation, file, offset| TransferCursor {
            incarnation,
            cursor: CheckpointCursor { file, offset },
        };
        let cx = &Context { now: NOW, state, effects: &mut Vec::new() };
        let mut transfer = SnapshotTransfer {
            cursor: Some(at(ours, 1, 10)),
            ..SnapshotTransfer::new(RaftGroupId(0), cx)
        };
        let strangers =
            [at(crate::Incarnation(ours.0 ^ 1), 1, 11), at(ours, 2, 12), at(ours, 1, 0)];
        for from in strangers.into_iter().chain([20, 30, 40].map(|offset| at(ours, 1, offset))) {
            transfer.keep_if_early(from, vec![vec![0; 10].into()], from, cx);
        }
        assert_eq!(Vec::from_iter(transfer.early.into_keys().map(|it| it.0)), [20, 30]);
    }

    /// The sender read one chunk before a promotion made its base longer, and the other after that.
    #[test]
    fn an_early_chunk_of_the_base_does_not_follow_one_that_ends_among_the_segments() {
        const BASE: u64 = 1;
        const SEGMENTS: u64 = 2;
        let state = &mut worker_state(WorkerId(1));
        let incarnation = state.config.incarnation;
        let at = |file, offset| TransferCursor {
            incarnation,
            cursor: CheckpointCursor { file, offset },
        };
        let cx = &mut Context { now: NOW, state, effects: &mut Vec::new() };
        for (late_end, reached) in
            [(at(BASE, 20), at(BASE, 30)), (at(SEGMENTS, 20), at(SEGMENTS, 20))]
        {
            let (sender, throttle) = (NodeId(2), &mut TransferThrottle::default());
            let mut transfer = SnapshotTransfer {
                sender: Some(sender),
                cursor: Some(at(BASE, 10)),
                ..SnapshotTransfer::new(RaftGroupId(0), cx)
            };
            for (from, next) in [(at(BASE, 20), at(BASE, 30)), (at(BASE, 10), late_end)] {
                let chunk = TransferMessage::Chunk { from: Some(from), blocks: Vec::new(), next };
                transfer.receive(sender, chunk, LogIndex(1), throttle, cx);
            }
            assert_eq!(transfer.cursor, Some(reached));
        }
    }
}
