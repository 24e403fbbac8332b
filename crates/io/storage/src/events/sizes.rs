//! Keeps the size of each stream up to date, so that a quota can be checked without visiting a log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use kore_model::{PartitionId, StreamId};
use parking_lot::Mutex;

use super::EventStore;

/// The size of every stream that has a partition log.
#[derive(Debug, Default)]
pub struct StreamSizes(Mutex<BTreeMap<StreamId, Arc<AtomicU64>>>);

/// One part of a stream's size. It counts until it is dropped.
#[derive(Debug)]
pub struct CountedBytes {
    own: u64,
    of_stream: Arc<AtomicU64>,
}

impl StreamSizes {
    pub fn new_part(&self, stream: StreamId) -> CountedBytes {
        CountedBytes { own: 0, of_stream: self.0.lock().entry(stream).or_default().clone() }
    }
}

impl CountedBytes {
    pub fn get(&self) -> u64 {
        self.own
    }

    pub fn set(&mut self, bytes: u64) {
        let old = std::mem::replace(&mut self.own, bytes);
        self.of_stream.fetch_add(bytes.wrapping_sub(old), Relaxed);
    }

    /// Another part of the same stream.
    pub fn sibling(&self) -> Self {
        Self { own: 0, of_stream: self.of_stream.clone() }
    }
}

impl Drop for CountedBytes {
    fn drop(&mut self) {
        self.set(0);
    }
}

impl EventStore {
    /// What each stream's intact segments take, with its events that have yet to be written.
    pub fn stream_sizes(&self) -> BTreeMap<StreamId, u64> {
        let mut sizes = self.directory.sizes.0.lock();
        sizes.retain(|_, size| Arc::strong_count(size) > 1);
        sizes.iter().map(|(&stream, size)| (stream, size.load(Relaxed))).collect()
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
        self.logs.of_streams(|it| it == stream).iter().try_for_each(|log| log.write_tail())
    }

    /// The size of the events that have yet to be written.
    pub fn unwritten_bytes(&self) -> u64 {
        self.usage.unwritten.load(Relaxed) as u64
    }
}
