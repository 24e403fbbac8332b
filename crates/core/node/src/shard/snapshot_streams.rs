//! The sender's side of a snapshot transfer: how far each peer has been sent the checkpoint file.
//! See `journal/snapshot-window.md`.
//!
//! - It holds positions and no data. A chunk that is lost is read again.
//! - A peer has one read under way at most. If each repeated request were read again, a slow disk's
//!   queue would grow until every receiver gave up and started afresh.
//! - Only speed depends on it. Each chunk names its place, and the receiver loads them in order.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kore_model::{Instant, NodeId};

use crate::CheckpointCursor;

/// A read that has had no answer for this long is begun again.
const READ_TIMEOUT: Duration = Duration::from_secs(32);
/// A window is sent in about this many chunks, so that it stays full while one is loaded.
const CHUNKS_PER_WINDOW: usize = 4;
/// The receiver's shard does nothing else while it loads a chunk.
const CHUNK_SLICES_MAX: usize = 4;

/// A place in the file. `None` is its start.
type Position = Option<CheckpointCursor>;

/// The peers that are fetching one group's checkpoint file.
#[derive(Debug, Default)]
pub(super) struct SnapshotStreams(BTreeMap<NodeId, SnapshotStream>);

#[derive(Debug, Default)]
pub(super) struct SnapshotStream {
    acknowledged: Position,
    /// Where each chunk that was sent since then ends.
    in_flight: VecDeque<CheckpointCursor>,
    window: usize,
    reading_since: Option<Instant>,
}

impl SnapshotStreams {
    pub fn to(&mut self, peer: NodeId) -> &mut SnapshotStream {
        self.0.entry(peer).or_default()
    }
}

impl SnapshotStream {
    /// Takes the peer's request. See [`crate::message::TransferMessage::Fetch`].
    pub fn acknowledge(&mut self, from: Position, window: usize, rewinds: bool) {
        let both = from.zip(self.acknowledged);
        let is_overtaken =
            both.is_some_and(|(new, old)| new.file == old.file && new.offset < old.offset);
        match self.in_flight.iter().position(|&end| Some(end) == from) {
            _ if rewinds => self.in_flight.clear(),
            Some(last) => drop(self.in_flight.drain(..=last)),
            None if is_overtaken => return,
            None if from == self.acknowledged => {}
            None => self.in_flight.clear(),
        }
        (self.acknowledged, self.window) = (from, window);
    }

    /// Where to read the next chunk and how many bytes of it, if the window has room.
    pub fn begin_read(&mut self, slice_bytes: usize, now: Instant) -> Option<(Position, usize)> {
        let offset = |position: Position| position.map_or(0, |it| it.offset as usize);
        let bytes =
            (self.window / CHUNKS_PER_WINDOW).clamp(slice_bytes, CHUNK_SLICES_MAX * slice_bytes);
        let unacknowledged = offset(self.next()) - offset(self.acknowledged);
        let has_room = self.is_idle() || unacknowledged + bytes <= self.window;
        if !has_room || self.reading_since.is_some_and(|since| now - since < READ_TIMEOUT) {
            return None;
        }
        self.reading_since = Some(now);
        Some((self.next(), bytes))
    }

    /// Returns false if the peer has asked for another place since the read began.
    pub fn end_read(&mut self, from: Position) -> bool {
        self.reading_since = None;
        from == self.next()
    }

    pub fn note_sent(&mut self, end: CheckpointCursor) {
        self.in_flight.push_back(end);
    }

    /// Whether the peer has all that it was sent.
    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty()
    }

    fn next(&self) -> Position {
        self.in_flight.back().copied().or(self.acknowledged)
    }
}
