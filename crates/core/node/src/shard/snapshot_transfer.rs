//! Fetches a snapshot of a Raft group, which is a peer's checkpoint file, one chunk at a time. See
//! `journal/catch-up.md`.
//!
//! `shard/checkpoints.rs` has the sender's side, and installs the result.
//!
//! The receiver asks for each chunk. So it sets the pace, a lost message costs one chunk, and the
//! sender keeps no position. Followers are asked before the leader, which has other work.
//!
//! - The sender's file grows with the group's writes, so a transfer must outrun those. It may
//!   always fetch twice what is committed meanwhile, and only the rest counts against the node's rate.
//! - A sender that sends nothing is replaced, whatever it answers.
//! - A sender that is near its disk limit may replace its file. If we come back to it after trying the
//!   others, we ask it to keep the file. That holds up writes,
//!   so we ask only while we keep half of our last pass's rate.
//! - A state that does not fit in memory is not begun, and one that turns out not to is given up.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kore_model::{Instant, LogIndex, NodeId, RaftGroupId};
use kore_partition::{CheckpointLoader, RaftGroupState, rare};
use rand::Rng;

use crate::CheckpointCursor;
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
/// A chunk grows to this many slices if round trips keep the transfer from outrunning the writes.
pub(super) const CHUNK_SLICES_MAX: usize = 8;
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
    chunk_slices: usize,
    /// When to give up what is loaded, if memory has run out.
    gives_up_at: Option<Instant>,
    is_too_large: bool,
}

/// The chunks that a sender's disk is reading, and since when. If each request that is sent again
/// were read again, a slow disk's queue would grow until every receiver gave up and started afresh.
#[derive(Debug, Default)]
pub(super) struct ChunkReads(Vec<(NodeId, Option<CheckpointCursor>, Instant)>);

impl ChunkReads {
    /// Notes a read, and returns false if the same one is under way.
    pub fn begin(&mut self, to: NodeId, from: Option<CheckpointCursor>, now: Instant) -> bool {
        self.0.retain(|&(.., since)| now - since < SENDER_TIMEOUT_MAX);
        let is_new = !self.0.iter().any(|it| (it.0, it.1) == (to, from));
        self.0.extend(is_new.then_some((to, from, now)));
        is_new
    }

    pub fn end(&mut self, to: NodeId, from: Option<CheckpointCursor>) {
        self.0.retain(|it| (it.0, it.1) != (to, from));
    }
}

/// Limits all of a shard's transfers together to its share of the node's rate, which the shards
/// that are fetching divide among them.
#[derive(Debug, Default)]
pub(super) struct TransferThrottle {
    /// When the rate allows the next request, given the bytes received so far.
    clear_at: Instant,
}

impl TransferThrottle {
    fn charge(&mut self, bytes: usize, cx: &Context) {
        let shards = cx.state.fetching_shards.len().max(1);
        let seconds = (bytes * shards) as f64 / cx.state.config.transfer_bytes_per_second as f64;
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
            chunk_slices: 1,
            gives_up_at: None,
            is_too_large: false,
        }
    }

    /// Notes that the Raft group has committed an entry of this size.
    pub fn note_committed(&mut self, bytes: usize, cx: &Context) {
        let unused_max = 2 * CHUNK_SLICES_MAX * cx.state.config.slice_bytes;
        self.earned = self.earned.min(unused_max) + EARNED_PER_BYTE * bytes;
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

    /// Asks for the next chunk, if the throttle, the timers and `room` bytes of memory allow.
    pub fn request_next_chunk(
        &mut self,
        min_entry: LogId,
        leader: Option<NodeId>,
        room: usize,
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
            self.earned = self.earned.max(self.chunk_slices * cx.state.config.slice_bytes);
        }
        if (now < throttle.clear_at && self.earned == 0) || !cx.state.limits.memory.may_spend(room)
        {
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
            let mut peers = cx.peers(self.id.into());
            peers.sort_by_key(|&peer| Some(peer) == leader);
            self.sender = peers.into_iter().cycle().nth(self.tries);
        }
        if let Some(sender) = self.sender.filter(|_| now >= self.next_request_at) {
            self.next_request_at = now + RESEND_TIMEOUT;
            let (from, slices, must_keep) = (self.cursor, self.chunk_slices, self.must_keep(now));
            let fetch = TransferMessage::Fetch { min_entry, from, slices, room, must_keep };
            cx.send(sender, self.id.into(), PeerMessage::Transfer(fetch));
        }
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
                // A chunk must not take so long that its request is sent again.
                if now - self.last_progress > RESEND_TIMEOUT {
                    self.chunk_slices = self.chunk_slices.div_ceil(2);
                }
                if from.is_none() {
                    self.first_chunk_at = now;
                }
                (self.last_progress, self.last_heard) = (now, now);
                (self.cursor, self.next_request_at, self.is_too_large) = (Some(next), now, false);
                for block in blocks {
                    cx.state.limits.memory.spend(block.len());
                    self.fetched += block.len();
                    self.gained += block.len() as isize;
                    throttle.charge(block.len().saturating_sub(self.earned), cx);
                    self.earned = self.earned.saturating_sub(block.len());
                    cx.state.transfer_stats.bytes += block.len() as u64;
                    self.loader.load(&block).expect("a peer saved it, and checked it");
                    if self.loader.index() >= Some(index) {
                        cx.state.transfer_stats.finished += 1;
                        let next = Self { tries: self.tries, ..Self::new(self.id, cx) };
                        return std::mem::replace(self, next).loader.finish();
                    }
                }
            }
            TransferMessage::NotReady => {
                let wait = CHECKPOINT_WAIT * (1 << self.tries.min(CHECKPOINT_WAIT_DOUBLINGS_MAX));
                if self.cursor.is_some() && now - self.last_progress < wait {
                    self.last_heard = now;
                }
                self.next_request_at = now + POLL_PERIOD;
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

    /// Asks for larger chunks from now on, because the writes have outrun the transfer.
    pub fn speed_up(&mut self) {
        self.chunk_slices = CHUNK_SLICES_MAX.min(2 * self.chunk_slices);
    }

    pub fn try_another(&mut self, cx: &mut Context) {
        cx.state.transfer_stats.restarted += u64::from(self.cursor.is_some());
        let (sender_timeout, silent) = (self.sender_timeout, std::mem::take(&mut self.silent));
        self.replaced_by.retain(|&node, _| Some(node) != self.sender);
        let (tries, replaced_by) = (self.tries + 1, std::mem::take(&mut self.replaced_by));
        *self = Self { tries, sender_timeout, silent, replaced_by, ..Self::new(self.id, cx) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WorkerId;
    use crate::fixture::{NOW, worker_state};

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
            let throttle = TransferThrottle { clear_at: NOW.instant + Duration::from_secs(60) };
            transfer.request_next_chunk(LogId::default(), None, usize::MAX, &throttle, cx);
            assert_eq!(!cx.effects.is_empty(), asks, "after {millis} ms");
        }
    }
}
