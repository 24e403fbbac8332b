//! What the store knows of each stream without visiting its logs: its size, and whether it has changed.
//!
//! A node may have thousands of quiet streams. So each pass of a periodic [`Chore`] visits the streams
//! that have changed, and then a bounded number of the others, in turn. That can delay what only the
//! passing of time makes due, but every stream gets its turn. See `journal/many-streams.md`.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32, AtomicU64};

use kore_model::{PartitionId, StreamId};
use parking_lot::Mutex;

use super::EventStore;
use super::partition_log::PartitionLog;

/// Every stream that has a partition log.
#[derive(Debug, Default)]
pub struct StreamTable {
    streams: Mutex<BTreeMap<StreamId, Arc<StreamState>>>,
    /// For each chore, the last stream that had its turn.
    last_turns: [AtomicU32; 3],
}

/// Work that is done for every log, a few times a second.
#[derive(Clone, Copy, Debug)]
pub enum Chore {
    Retention,
    Compaction,
    Purges,
}

#[derive(Debug, Default)]
struct StreamState {
    bytes: AtomicU64,
    /// A bit for each chore that has not visited the stream since it last changed.
    changed_for: AtomicU8,
    /// Whether a peer has said how far it has compacted the stream.
    is_compacted_by_peer: AtomicBool,
}

/// One part of a stream's size. It counts until it is dropped.
#[derive(Debug)]
pub struct CountedBytes {
    own: u64,
    stream: Arc<StreamState>,
}

impl Chore {
    /// About how many logs that have not changed one pass visits. That takes a thousandth of a core.
    fn quiet_logs(self) -> usize {
        match self {
            Self::Retention => 512,
            Self::Compaction => 256,
            Self::Purges => 64,
        }
    }
}

impl StreamTable {
    pub fn new_part(&self, stream: StreamId) -> CountedBytes {
        let stream = self.streams.lock().entry(stream).or_default().clone();
        stream.note_change();
        CountedBytes { own: 0, stream }
    }

    pub fn ids(&self) -> Vec<StreamId> {
        self.streams.lock().keys().copied().collect()
    }

    pub fn note_change(&self, stream: StreamId) {
        self.streams.lock().get(&stream).inspect(|it| it.note_change());
    }

    pub fn note_peers_compaction(&self, stream: StreamId) {
        if let Some(state) = self.streams.lock().get(&stream) {
            state.is_compacted_by_peer.store(true, Relaxed);
            state.note_change();
        }
    }

    pub fn is_compacted_by_peer(&self, stream: StreamId) -> bool {
        self.streams.lock().get(&stream).is_some_and(|it| it.is_compacted_by_peer.load(Relaxed))
    }

    /// The streams that have changed since the chore last asked, in order.
    fn take_changed(&self, chore: Chore) -> Vec<StreamId> {
        let (bit, mut changed) = (1 << chore as u8, Vec::new());
        self.streams.lock().retain(|&id, it| {
            if it.changed_for.load(Relaxed) & bit != 0 {
                it.changed_for.fetch_and(!bit, AcqRel);
                changed.push(id);
            }
            Arc::strong_count(it) > 1
        });
        changed
    }

    /// The streams whose turns are next.
    fn next_turns(&self, chore: Chore) -> Vec<StreamId> {
        let last = StreamId(self.last_turns[chore as usize].load(Relaxed));
        let streams = self.streams.lock();
        let all = streams.range((Excluded(last), Unbounded)).chain(streams.range(..=last));
        all.map(|(&id, _)| id).take(chore.quiet_logs()).collect()
    }
}

impl StreamState {
    fn note_change(&self) {
        self.changed_for.store(u8::MAX, Release);
    }
}

impl CountedBytes {
    pub fn get(&self) -> u64 {
        self.own
    }

    pub fn set(&mut self, bytes: u64) {
        let old = std::mem::replace(&mut self.own, bytes);
        if bytes != old {
            self.stream.bytes.fetch_add(bytes.wrapping_sub(old), Relaxed);
            self.stream.note_change();
        }
    }

    /// Another part of the same stream.
    pub fn sibling(&self) -> Self {
        Self { own: 0, stream: self.stream.clone() }
    }
}

impl Drop for CountedBytes {
    fn drop(&mut self) {
        self.set(0);
    }
}

impl EventStore {
    /// Has the next pass of retention, of compaction and of the purges visit every stream. Call it when
    /// the streams' settings or their replicas may have changed.
    pub fn note_new_settings(&self) {
        self.directory.streams.streams.lock().values().for_each(|it| it.note_change());
    }

    /// The logs that this pass of the chore must visit, of the streams that `is_wanted` selects.
    pub(super) fn due_logs(
        &self,
        chore: Chore,
        is_wanted: impl Fn(StreamId) -> bool,
    ) -> Vec<Arc<PartitionLog>> {
        let table = &self.directory.streams;
        let logs_of = |&id: &StreamId| if is_wanted(id) { self.logs.of_stream(id) } else { vec![] };
        let (changed, mut due) = (table.take_changed(chore), Vec::new());
        for stream in table.next_turns(chore) {
            if changed.binary_search(&stream).is_err() {
                due.extend(logs_of(&stream));
            }
            table.last_turns[chore as usize].store(stream.0, Relaxed);
            if due.len() >= chore.quiet_logs() {
                break;
            }
        }
        due.extend(changed.iter().flat_map(logs_of));
        due.sort_by_key(|log| log.id);
        due
    }

    /// What each stream's intact segments take, with its events that have yet to be written.
    pub fn stream_sizes(&self) -> BTreeMap<StreamId, u64> {
        let streams = self.directory.streams.streams.lock();
        streams.iter().map(|(&id, it)| (id, it.bytes.load(Relaxed))).collect()
    }

    /// The same for some of the partitions. It visits every log.
    pub fn stream_sizes_on(
        &self,
        is_wanted: impl Fn(PartitionId) -> bool,
    ) -> BTreeMap<StreamId, u64> {
        let mut sizes = BTreeMap::new();
        for log in self.all_logs().iter().filter(|it| is_wanted(it.id.partition)) {
            let written = log.segment_list.lock().bytes();
            *sizes.entry(log.id.stream).or_default() +=
                written + log.tail.lock().unwritten_bytes() as u64;
        }
        sizes
    }

    /// Writes the stream's events to its segments, where they may take less than in memory.
    pub fn write_stream(&self, stream: StreamId) -> crate::Result<()> {
        self.logs.of_stream(stream).iter().try_for_each(|log| log.write_tail())
    }

    /// The size of the events that have yet to be written.
    pub fn unwritten_bytes(&self) -> u64 {
        self.usage.unwritten.load(Relaxed) as u64
    }
}
