//! Decides which chunk of a snapshot its sender reads next. See `journal/catch-up.md`.
//!
//! Only a read shows where the next chunk begins, so a receiver cannot ask for several. Its request
//! names the first chunk that it lacks and a window, and the sender reads ahead until the window is
//! full. After a loss it goes back to that chunk, as in Go-Back-N.
//!
//! - Only speed depends on this state. A sender that has forgotten it starts at the chunk that is named.
//! - A chunk that the disk is reading is not read again. Otherwise repeated requests would make a slow
//!   disk's queue grow until every receiver gave up and started afresh.

use std::collections::{BTreeMap, VecDeque};

use kore_model::{Instant, NodeId};

use super::snapshot_transfer::{SENDER_TIMEOUT_MAX, WINDOW_MAX};
use crate::CheckpointCursor;
use crate::message::ChunkWindow;

/// Where a chunk begins. `None` is the start of the file.
type ChunkStart = Option<CheckpointCursor>;

/// One replica's transfers to its peers.
#[derive(Debug, Default)]
pub(super) struct ChunkStreams {
    streams: BTreeMap<NodeId, Stream>,
    /// The chunks that the disk is reading, and since when.
    reads: Vec<(NodeId, ChunkStart, Instant)>,
}

#[derive(Debug, Default)]
struct Stream {
    /// The chunks that have been sent and not acknowledged, oldest first.
    in_flight: VecDeque<ChunkStart>,
    next: ChunkStart,
    window: usize,
}

impl ChunkStreams {
    /// Notes that the receiver has every chunk before `from`. A later request may have overtaken this one.
    pub fn acknowledge(&mut self, to: NodeId, from: ChunkStart, window: ChunkWindow) {
        let stream = self.streams.entry(to).or_default();
        stream.window = window.chunks.clamp(1, WINDOW_MAX);
        stream.in_flight.retain(|&start| start >= from && !window.is_repeat);
        stream.next = if window.is_repeat { from } else { stream.next.max(from) };
    }

    /// Returns the chunk to read now, if the window has room and that read is not under way.
    pub fn begin_read(&mut self, to: NodeId, now: Instant) -> Option<ChunkStart> {
        let next = self.streams.get(&to).filter(|it| it.in_flight.len() < it.window)?.next;
        self.reads.retain(|&(.., since)| now - since < SENDER_TIMEOUT_MAX);
        let is_new = !self.reads.iter().any(|it| (it.0, it.1) == (to, next));
        self.reads.extend(is_new.then_some((to, next, now)));
        is_new.then_some(next)
    }

    /// Notes the end of a read, which found a chunk if it has an `end`. Returns whether the stream
    /// has advanced.
    pub fn end_read(
        &mut self,
        to: NodeId,
        from: ChunkStart,
        end: Option<CheckpointCursor>,
    ) -> bool {
        self.reads.retain(|it| (it.0, it.1) != (to, from));
        let stream = self.streams.get_mut(&to).filter(|it| it.next == from && end.is_some());
        let Some(stream) = stream else { return false };
        stream.in_flight.push_back(from);
        stream.next = end;
        true
    }
}
