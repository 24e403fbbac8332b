//! Committed events, as record batches, for consumers to read.
//!
//! - An append only encodes into memory. A *sweep* later writes every series' new events, and
//!   evicts those that the sweep before it wrote. So writes are large, and a consumer may fall a
//!   whole sweep behind and still be served from memory.
//! - No event is lost to a failed write: it stays in memory until a sweep succeeds.
//! - Nothing is synced. The write-ahead log is the durable copy, and refills the store at start.
//! - A file is open only during one read or write, so a thread has at most one open.

mod index;
mod series;
mod tail;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use kore_model::{Event, Offset, PartitionId, StreamId, Timestamp};
use parking_lot::{Mutex, RwLock};

use self::series::Series;
use crate::{Disk, Result};

const DIRECTORY: &str = "events";

#[derive(Clone, Copy, Debug)]
pub struct EventStoreConfig {
    /// For events, over all streams and partitions. A sweep is due when a quarter of this is
    /// unwritten, and beyond all of it appends wait for one.
    pub memory_bytes: usize,
    /// A segment takes no more record batches once it is this large.
    pub segment_bytes: u64,
    /// About how far apart the index's entries are, and so how much a read may have to skip.
    pub extent_bytes: usize,
}

impl Default for EventStoreConfig {
    fn default() -> Self {
        // A sweep for every 32 MiB: a third of a second of 250,000 events a second.
        Self { memory_bytes: 128 << 20, segment_bytes: 64 << 20, extent_bytes: 64 << 10 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fetched {
    /// Each is one or more whole record batches. The very first may begin before the offset that
    /// was asked for. Empty if there is nothing at that offset yet.
    pub record_batches: Vec<Bytes>,
    /// Where to read from next.
    pub next: Offset,
    /// The offset of the next event to be appended.
    pub end: Offset,
}

/// Share it between threads in an [`Arc`]. A stream partition that it has not heard of is empty.
#[derive(Debug)]
pub struct EventStore {
    disk: Arc<dyn Disk>,
    config: EventStoreConfig,
    series: RwLock<BTreeMap<(StreamId, PartitionId), Arc<Series>>>,
    /// Their files and memory have yet to be freed.
    removed: Mutex<Vec<Arc<Series>>>,
    /// The buffer for writes, held by the one who sweeps.
    sweeper: Mutex<Vec<u8>>,
    held_bytes: AtomicUsize,
    unwritten_bytes: AtomicUsize,
}

impl EventStore {
    /// Starts empty, deleting the files of an earlier run.
    pub fn open(disk: Arc<dyn Disk>, config: EventStoreConfig) -> Result<Self> {
        disk.create_directory(DIRECTORY)?;
        delete_files(&*disk, |_| true)?;
        Ok(Self {
            disk,
            config,
            series: RwLock::default(),
            removed: Mutex::default(),
            sweeper: Mutex::default(),
            held_bytes: AtomicUsize::new(0),
            unwritten_bytes: AtomicUsize::new(0),
        })
    }

    /// Adds events at the end, which `first` must be. They are readable at once, **even if an
    /// error is returned**: that means that memory is over its limit and a sweep has failed, so
    /// the caller must stop the flow of new events.
    ///
    /// It touches the disk only if [`Self::sweep`] has not been keeping up.
    pub fn append(
        &self,
        stream: StreamId,
        partition: PartitionId,
        first: Offset,
        time: Timestamp,
        events: &[Event],
    ) -> Result<()> {
        if events.is_empty() {
            return Ok(());
        }
        let series = self.find(stream, partition).unwrap_or_else(|| {
            let new = || Arc::new(Series::new(stream, partition));
            self.series.write().entry((stream, partition)).or_insert_with(new).clone()
        });
        series.append(first, time, events, |cost| {
            self.held_bytes.fetch_add(cost, Relaxed);
            self.unwritten_bytes.fetch_add(cost, Relaxed);
        });
        while self.is_over_limit() {
            self.sweep()?;
        }
        Ok(())
    }

    /// Forgets a dropped stream's events on one partition. The next sweep deletes the files.
    pub fn remove(&self, stream: StreamId, partition: PartitionId) {
        let series = self.series.write().remove(&(stream, partition));
        self.removed.lock().extend(series);
    }

    /// Writes events out if enough have gathered, and otherwise returns at once. Call it every
    /// few milliseconds from a thread that can wait for the disk. After an error, call it again.
    pub fn sweep(&self) -> Result<()> {
        let mut buffer = self.sweeper.lock();
        self.free_removed()?;
        let due = self.unwritten_bytes.load(Relaxed) > self.config.memory_bytes / 4;
        if !due && !self.is_over_limit() {
            return Ok(());
        }
        let all: Vec<_> = self.series.read().values().cloned().collect();
        for series in all {
            self.held_bytes.fetch_sub(series.evict(), Relaxed);
            let end = series.end();
            while let cost @ 1.. =
                series.write_piece(&*self.disk, &self.config, end, &mut buffer)?
            {
                self.unwritten_bytes.fetch_sub(cost, Relaxed);
            }
        }
        Ok(())
    }

    /// Record batches from the one that holds `from`: at least one if there is one, and then as
    /// many as fit in `max_bytes` and are in the same file.
    pub fn read(
        &self,
        stream: StreamId,
        partition: PartitionId,
        from: Offset,
        max_bytes: usize,
    ) -> Result<Fetched> {
        let read =
            self.on_disk(stream, partition, |series| series.read(&*self.disk, from, max_bytes));
        read.unwrap_or_else(|| Ok(Fetched::nothing(from)))
    }

    /// Like [`Self::read`], but it copies no event and never blocks: `None` if it needs the disk.
    pub fn read_from_memory(
        &self,
        stream: StreamId,
        partition: PartitionId,
        from: Offset,
        max_bytes: usize,
    ) -> Option<Fetched> {
        match self.find(stream, partition) {
            Some(series) => series.read_tail(from, max_bytes),
            None => Some(Fetched::nothing(from)),
        }
    }

    /// The first event whose time is `time` or later, if there is one. It may read the disk.
    pub fn offset_at(
        &self,
        stream: StreamId,
        partition: PartitionId,
        time: Timestamp,
    ) -> Result<Option<Offset>> {
        self.on_disk(stream, partition, |series| series.offset_at(&*self.disk, time))
            .unwrap_or(Ok(None))
    }

    /// The offset of the next event to be appended.
    pub fn end(&self, stream: StreamId, partition: PartitionId) -> Offset {
        self.find(stream, partition).map_or(Offset(0), |series| series.end())
    }

    /// The memory that events take now.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes.load(Relaxed)
    }

    fn is_over_limit(&self) -> bool {
        self.held_bytes() > self.config.memory_bytes
    }

    fn find(&self, stream: StreamId, partition: PartitionId) -> Option<Arc<Series>> {
        self.series.read().get(&(stream, partition)).cloned()
    }

    /// `None` if there is no such series, or if it was removed under the reader, whose error
    /// would then look like damage.
    fn on_disk<T>(
        &self,
        stream: StreamId,
        partition: PartitionId,
        read: impl FnOnce(&Series) -> T,
    ) -> Option<T> {
        let result = read(&*self.find(stream, partition)?);
        self.find(stream, partition).map(|_| result)
    }

    fn free_removed(&self) -> Result<()> {
        let removed = std::mem::take(&mut *self.removed.lock());
        if removed.is_empty() {
            return Ok(());
        }
        for series in &removed {
            let unwritten = series.unwritten_cost();
            self.unwritten_bytes.fetch_sub(unwritten, Relaxed);
            self.held_bytes.fetch_sub(series.evict() + unwritten, Relaxed);
        }
        let names: BTreeSet<&str> = removed.iter().map(|series| series.name.as_str()).collect();
        delete_files(&*self.disk, |file| {
            file.split_once('.').is_some_and(|(n, _)| names.contains(n))
        })
    }
}

impl Fetched {
    fn nothing(from: Offset) -> Self {
        Self { record_batches: Vec::new(), next: from, end: Offset(0) }
    }
}

fn delete_files(disk: &dyn Disk, doomed: impl Fn(&str) -> bool) -> Result<()> {
    let names = disk.list(DIRECTORY)?;
    let mut doomed = names.iter().filter(|name| doomed(name));
    doomed.try_for_each(|name| disk.remove(&format!("{DIRECTORY}/{name}")))
}
