//! The event store: committed events, kept as Kafka record batches for consumers to read.
//!
//! - An append only encodes the events into memory. An [*event flush*](flushing) later writes the new
//!   events of a partition log, so writes are large.
//! - A failed write loses no event, because events stay in memory until a flush succeeds.
//! - Unlike a flush of the write-ahead log, an event flush syncs nothing. Until
//!   [`EventStore::sync`], the write-ahead log is the durable copy.
//! - Only compaction, [`EventStore::delete_before`], [`EventStore::remove`],
//!   [`EventStore::truncate`] and [`EventStore::keep_shared`] drop events. Any other missing range is
//!   in the tier, or else a [`Hole`], to be backfilled from another replica.
//! - A file is open only during one read or write, so a thread has at most one open.
//!
//! See `journal/event-format.md` and `journal/history.md`.

mod accepted_gaps;
mod bundles;
mod change;
mod compaction;
mod consistency;
mod directory;
pub(crate) mod file_name;
mod flushing;
mod hold;
mod index;
mod logs;
mod maintenance;
mod measuring;
mod object_list;
mod oversized;
mod packing;
mod partition_log;
mod purge;
mod record_set;
mod retention;
mod salt;
mod salvage;
mod segment;
mod segment_list;
mod spares;
mod streams;
mod tail;
mod tiered;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use kore_model::{Event, EventAges, NO_EPOCH, Offset, PartitionId, Retention, StreamId, Timestamp};
use parking_lot::Mutex;

pub use self::compaction::CompactionPass;
use self::directory::EventDirectory;
use self::file_name::PartitionLogId;
use self::hold::HoldLeases;
use self::logs::{LogTable, log_id};
pub use self::measuring::StreamLimits;
pub use self::object_list::ObjectList;
use self::partition_log::PartitionLog;
pub use self::retention::{RetentionPlan, StoreTime};
use self::salt::Salt;
use self::segment::EventSegment;
use self::streams::Chore;
use self::tail::TailMemory;
pub use self::tiered::{Evictable, LocalLimits};
use crate::error::unless_full;
use crate::{Disk, Error, Result};

/// The sizes that an [`EventStore`] works with.
#[derive(Clone, Copy, Debug)]
pub struct EventStoreConfig {
    /// The memory for events, over all streams and partitions. A flush is due when a quarter of
    /// this is unwritten. Above the whole of it, appends wait for a flush.
    pub memory_bytes: usize,
    /// A segment takes no more record batches once it is this large.
    pub segment_bytes: u64,
    /// About how far apart the index's entries are, and so how much a read may have to skip.
    pub extent_bytes: usize,
    /// Whether new segments are compressed, where that saves enough. Either kind can always be read.
    pub compresses: bool,
}

impl Default for EventStoreConfig {
    fn default() -> Self {
        // This gives a flush every 32 MiB, which is a third of a second at 250,000 events a second.
        Self {
            memory_bytes: 128 << 20,
            segment_bytes: 64 << 20,
            extent_bytes: 64 << 10,
            compresses: true,
        }
    }
}

impl EventStoreConfig {
    /// The sizes for a node with this memory limit.
    pub fn within(memory_limit: u64) -> Self {
        let usual = Self::default();
        Self { memory_bytes: usual.memory_bytes.min((memory_limit / 16) as usize), ..usual }
    }
}

/// The record batches that one read returned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FetchedEvents {
    /// Each element holds one or more whole record batches. The first record batch may begin before
    /// the requested offset. The list is empty if there is no event at that offset yet.
    pub record_batches: Vec<Bytes>,
    /// Where to read from next.
    pub next: Offset,
    /// The offset of the next event to be appended.
    pub end: Offset,
}

/// The answer to a read, or the reason that this replica cannot give it.
pub type EventLookup<T> = std::result::Result<T, ReadMiss>;

/// Why this replica cannot answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadMiss {
    /// Retention has deleted the offset. `first` is the log start offset.
    Dropped { first: Offset },
    /// The answer is in a hole, so another replica must give it.
    Missing,
}

/// A range of committed, retained events that this replica lacks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hole {
    pub stream: StreamId,
    pub partition: PartitionId,
    pub offsets: Range<Offset>,
    /// The [epoch](EventStore::first_term) in which it was found. In any other, what a peer has said
    /// of it may be of a history that was lost.
    pub epoch: u64,
    /// The [count of truncations](EventStore::truncations) when it was found. A later one of its log
    /// may have given its offsets to other events, whether or not the epoch has changed yet.
    truncations: u64,
}

/// The events of all the stream partitions on one node. Threads share it in an [`Arc`]. A stream
/// partition that it does not know reads as empty.
#[derive(Debug)]
pub struct EventStore {
    directory: Arc<EventDirectory>,
    logs: LogTable,
    /// Logs that have been removed, and whose files and memory have yet to be freed.
    removed: Mutex<Vec<Arc<PartitionLog>>>,
    /// Lets one event flush run at a time. It guards the logs that wait for their turn, the next last.
    flush_lock: Mutex<Vec<Weak<PartitionLog>>>,
    epochs: Mutex<BTreeMap<PartitionId, u64>>,
    ages: Mutex<BTreeMap<PartitionId, EventAges>>,
    holds: HoldLeases,
    early_dates: Mutex<BTreeMap<PartitionId, kore_model::EarlyDates>>,
    usage: Arc<TailMemory>,
}

/// Writing.
impl EventStore {
    /// Opens the store and recovers every complete record batch. It reads only what was written
    /// after each partition log's last sync.
    pub fn open(disk: Arc<dyn Disk>, config: EventStoreConfig) -> Result<Self> {
        Self::open_on_threads(disk, config, 1)
    }

    /// Like [`Self::open`]. Each stream partition takes a few small reads from the device, and this
    /// many threads wait for those, the caller's among them.
    pub fn open_on_threads(
        disk: Arc<dyn Disk>,
        config: EventStoreConfig,
        threads: usize,
    ) -> Result<Self> {
        let (directory, names) = EventDirectory::open(disk, config)?;
        let (directory, usage) = (Arc::new(directory), Arc::default());
        let mut files = BTreeMap::<_, Vec<_>>::new();
        for name in names {
            files.entry(name.file_id().log_id).or_default().push(name);
        }
        let open = |(id, names)| PartitionLog::open(id, names, &directory, &usage);
        let files = Mutex::new(files.into_iter());
        let open_some =
            || -> Result<Vec<_>> { std::iter::from_fn(|| files.lock().next()).map(open).collect() };
        let logs = std::thread::scope(|scope| -> Result<_> {
            let spawn = |_| std::thread::Builder::new().spawn_scoped(scope, open_some).ok();
            let (others, mut logs) = (Vec::from_iter((1..threads).map_while(spawn)), open_some()?);
            for other in others {
                logs.extend(other.join().expect("a panic ends the process")?);
            }
            Ok(logs)
        })?;
        let logs = LogTable::new(logs);
        let store = Self {
            directory,
            logs,
            removed: Mutex::default(),
            flush_lock: Mutex::default(),
            epochs: Mutex::default(),
            early_dates: Mutex::default(),
            ages: Mutex::default(),
            holds: HoldLeases::default(),
            usage,
        };
        store.load_holds().map(|()| store)
    }

    /// Marks new files as this cluster's, and fails if any file is another's.
    pub fn claim(&self, cluster: u64) -> Result<()> {
        self.directory.claim(cluster)
    }

    /// Replaces the random salt that new segments get. With `None` they get none, so that releases
    /// before cluster version 3 can read them.
    pub fn set_salt(&self, salt: Option<u32>) {
        *self.directory.salt.lock() = salt.map_or(Salt::NONE, Salt::new);
    }

    /// Appends events, which must follow those appended since the store was opened. Events that an
    /// earlier process already stored are skipped. The commit time must never fall.
    ///
    /// The events are readable at once, **even if an error is returned**. An error means that
    /// memory is over its limit and a flush has failed, so the caller must stop accepting new
    /// events.
    ///
    /// It touches the disk only if [`Self::flush_if_due`] has not been keeping up.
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
        // Each record batch is appended by itself, because a crash may have kept only the first few.
        let (log, mut next) = (self.find_or_create(stream, partition), first);
        for events in record_set::split(events) {
            log.append(next, time, events.len() as u64, |it| it.push(next, time, events))?;
            next.0 += events.len() as u64;
        }
        self.stay_within_limit()
    }

    /// Raises the log end offset to `next`, which a checkpoint has shown to exist. Any earlier
    /// events that the store lacks become a hole.
    pub fn extend_to(&self, stream: StreamId, partition: PartitionId, next: Offset) {
        let log = self.find_or_create(stream, partition);
        let mut tail = log.tail.lock();
        if tail.end < next {
            tail.end = next;
            log.flag.raise();
        }
    }
}

/// Reading.
impl EventStore {
    /// Reads from the record batch that holds `from`. It returns that one even if it exceeds
    /// `max_bytes`, and then as many as fit and are in the same file. Of a record batch that is too
    /// large for readers, it returns only a part.
    pub fn read(
        &self,
        stream: StreamId,
        partition: PartitionId,
        from: Offset,
        max_bytes: usize,
    ) -> Result<EventLookup<FetchedEvents>> {
        self.read_log(stream, partition, from, |log| log.read(from, max_bytes))
    }

    /// Like [`Self::read`], but it copies no event and never blocks. It returns `None` if it needs
    /// the disk.
    pub fn read_from_memory(
        &self,
        stream: StreamId,
        partition: PartitionId,
        from: Offset,
        max_bytes: usize,
    ) -> Option<EventLookup<FetchedEvents>> {
        match self.find(stream, partition) {
            Some(log) => log.read_tail(from, max_bytes),
            None => Some(Ok(FetchedEvents::nothing(from))),
        }
    }

    /// The earliest date that one of the partition's events can have if it was committed at or after `time`.
    pub fn earliest_date(&self, partition: PartitionId, time: Timestamp) -> Timestamp {
        self.early_dates.lock().get(&partition).map_or(time, |it| it.earliest_date(time))
    }

    /// The offset of the first retained event that is dated at or after `time`, or else the
    /// log end offset. It may read the disk.
    pub fn offset_at(
        &self,
        stream: StreamId,
        partition: PartitionId,
        time: Timestamp,
    ) -> Result<EventLookup<Offset>> {
        self.offset_past(stream, partition, time, Offset(0))
    }

    /// The same, given that a peer has no such event before `older_to`.
    pub fn offset_past(
        &self,
        stream: StreamId,
        partition: PartitionId,
        time: Timestamp,
        older_to: Offset,
    ) -> Result<EventLookup<Offset>> {
        self.find(stream, partition).map_or(Ok(Ok(Offset(0))), |log| log.offset_at(time, older_to))
    }

    /// The end of the last range that is neither in memory nor in an intact segment.
    pub fn lacking_to(&self, stream: StreamId, partition: PartitionId) -> Offset {
        let last = self.find(stream, partition).and_then(|log| log.lacking().pop());
        last.map_or(Offset(0), |it| it.end)
    }

    /// Skips events from `from` on for as long as the index shows that their producers' timestamps
    /// are before `timestamp`. Returns the offset at which it stopped. It stops at a hole, and at
    /// events that are only in memory. It may read the disk.
    pub fn skip_older(
        &self,
        stream: StreamId,
        partition: PartitionId,
        from: Offset,
        timestamp: Timestamp,
    ) -> Offset {
        self.find(stream, partition).map_or(from, |log| log.skip_older(from, timestamp))
    }

    /// The range from the log start offset to the log end offset. It may contain holes.
    pub fn retained_offsets(&self, stream: StreamId, partition: PartitionId) -> Range<Offset> {
        self.find(stream, partition).map(|it| it.start_offset()..it.end()).unwrap_or_default()
    }

    /// About how much this replica holds of the stream partition, in memory and on disk.
    pub fn stored_bytes(&self, stream: StreamId, partition: PartitionId) -> u64 {
        let Some(log) = self.find(stream, partition) else { return 0 };
        let written: u64 = log.segment_list.lock().intact().map(|it| it.summary.bytes).sum();
        written + log.tail.lock().unwritten().map(|set| set.bytes.len() as u64).sum::<u64>()
    }

    /// The offset of the next event to be appended.
    pub fn end(&self, stream: StreamId, partition: PartitionId) -> Offset {
        self.find(stream, partition).map_or(Offset(0), |log| log.end())
    }
}

/// Holes, backfill and scrubbing.
impl EventStore {
    /// The holes of all partition logs.
    pub fn holes(&self) -> Vec<Hole> {
        let truncations = self.truncations();
        let holes_of = |log: Arc<PartitionLog>| {
            let PartitionLogId { stream, partition } = log.id;
            let found = self.hole(stream, partition, Range::default());
            log.holes_around_gaps().into_iter().map(move |offsets| Hole {
                offsets,
                truncations,
                ..found
            })
        };
        self.changed_logs().into_iter().flat_map(holes_of).collect()
    }

    /// A hole at offsets that the caller knows the log to lack.
    pub fn hole(&self, stream: StreamId, partition: PartitionId, offsets: Range<Offset>) -> Hole {
        let (epoch, truncations) = (self.first_term(partition), self.truncations());
        Hole { stream, partition, offsets, epoch, truncations }
    }

    /// How often any log has been truncated or removed. Its offsets may then go to other events, so a
    /// copy of events is good only while this is what it was before they were read.
    pub fn truncations(&self) -> u64 {
        self.directory.truncations.load(SeqCst)
    }

    /// For each stream on the partition, the parts of its holes that are not in what is left of a
    /// damaged segment. It may read the disk at length.
    pub fn unreadable(&self, partition: PartitionId) -> Vec<(StreamId, Vec<Range<Offset>>)> {
        let logs = self.logs.of_partition(partition).into_iter();
        logs.map(|log| (log.id.stream, log.unreadable())).collect()
    }

    /// The hole at the log start offset, if there is one. Other replicas' retention may have
    /// deleted some or all of it.
    pub fn leading_hole(&self, stream: StreamId, partition: PartitionId) -> Option<Hole> {
        let found = self.hole(stream, partition, Range::default());
        let log = self.find(stream, partition)?;
        let offsets = log.holes().into_iter().next().filter(|it| it.start <= log.start_offset())?;
        Some(Hole { offsets, ..found })
    }

    /// The hole's log, if the store is still in the epoch in which the hole was found.
    fn log_of(&self, hole: &Hole) -> Option<Arc<PartitionLog>> {
        let is_current = hole.epoch == self.first_term(hole.partition);
        self.find(hole.stream, hole.partition).filter(|_| is_current)
    }

    /// The epoch of the partition's history that the stored events belong to, as last set. It is
    /// named by its first term.
    pub fn first_term(&self, partition: PartitionId) -> u64 {
        self.epochs.lock().get(&partition).copied().unwrap_or(0)
    }

    /// Whether a store of that epoch may take events from this one. In any other epoch, this one may
    /// have other events at the same offsets. That holds for a later epoch too, because an operator
    /// may yet go back to the earlier history.
    pub fn may_serve(&self, partition: PartitionId, epoch: u64) -> bool {
        epoch != NO_EPOCH && epoch == self.first_term(partition)
    }

    pub fn set_epoch(&self, partition: PartitionId, epoch: u64) {
        if epoch == NO_EPOCH {
            self.directory.tier.forget(partition, |_| true);
        }
        self.epochs.lock().insert(partition, epoch);
    }

    /// For each partition, how many events are in holes, were backfilled or skipped but not yet synced, or
    /// are in objects that it cannot yet rely on. Accepted gaps do not count.
    /// A partition with none may be left out.
    pub fn missing_events(&self) -> BTreeMap<PartitionId, u64> {
        let mut missing = BTreeMap::new();
        for log in self.changed_logs() {
            *missing.entry(log.id.partition).or_default() += log.missing_count();
        }
        missing
    }

    /// Whether any of these partitions has [missing events](Self::missing_events).
    pub fn misses_events(&self, is_wanted: impl Fn(PartitionId) -> bool) -> bool {
        self.changed_logs().iter().any(|log| is_wanted(log.id.partition) && log.missing_count() > 0)
    }

    /// Backfills the start of a hole with record batches from a peer, as far as their checksums and
    /// offsets are valid. Shrinks `hole` to what is still missing. Ignores a hole from before a
    /// truncation, or of another epoch.
    pub fn fill(&self, hole: &mut Hole, record_batches: Bytes) -> Result<()> {
        if let Some(log) = self.log_of(hole) {
            hole.offsets.start = log.fill(hole, record_batches)?;
        }
        Ok(())
    }

    /// Whether a peer's record batches may be stored or served with ours. They may not if the peer
    /// has yet to compact away events whose tombstones we no longer have.
    pub fn admits(&self, stream: StreamId, partition: PartitionId, record_batches: &[u8]) -> bool {
        self.find(stream, partition).is_none_or(|log| log.admits(record_batches))
    }

    /// Drops the part of `hole` before `first`, because the peers' retention has deleted those
    /// events and no replica has them. Returns false for a hole that [`Self::fill`] would ignore.
    pub fn skip_dropped(&self, hole: &mut Hole, first: Offset) -> bool {
        let Some(log) = self.log_of(hole) else { return false };
        let Some(_guard) = log.lock_unless_truncated(hole.truncations) else { return false };
        let (mut unsaved, before) = (log.unsaved_skips.lock(), log.start_offset());
        hole.offsets.start = first.clamp(hole.offsets.start, hole.offsets.end);
        log.advance_start_offset(hole.offsets.start);
        *unsaved += log.start_offset().0.saturating_sub(before.0);
        true
    }

    /// Reads and verifies every segment, so that damage becomes a hole while other replicas can
    /// still fill it. Each step reads at most about `step_bytes`, and yields how many bytes it
    /// read.
    pub fn scrub(&self, step_bytes: usize) -> impl Iterator<Item = Result<usize>> {
        let ids: Vec<_> = self.all_logs().iter().map(|log| log.id).collect();
        ids.into_iter().flat_map(move |PartitionLogId { stream, partition }| {
            // Stop at the current end, because the log may grow faster than the scrub reads.
            let (mut from, end) = (Offset(0), self.end(stream, partition));
            std::iter::from_fn(move || {
                let log = self.find(stream, partition).filter(|_| from < end)?;
                let start = std::mem::replace(&mut from, end);
                let read = |it: &EventSegment| it.verify(&*self.directory.disk, start, step_bytes);
                let step = log.read_segment(|it| it.at_or_after(start), read).transpose()?;
                Some(step.map(|(bytes, next)| {
                    from = next;
                    bytes
                }))
            })
        })
    }

    /// Returns the errors for which segments have been quarantined since the last call.
    pub fn take_damage(&self) -> Vec<Error> {
        std::mem::take(&mut self.directory.damage.lock())
    }
}

/// Deleting events.
impl EventStore {
    /// Raises the log start offset. The next [`Self::maintain`] deletes the files below it.
    pub fn delete_before(&self, stream: StreamId, partition: PartitionId, offset: Offset) {
        let log = self.find_or_create(stream, partition);
        log.advance_start_offset(offset);
        self.unlist_before(&log, offset);
    }

    /// Plans a pass of compaction for each partition log that is due one, as the caller gets to it.
    pub fn plan_compaction(
        &self,
        now: StoreTime,
        retention: impl Fn(StreamId) -> Option<Retention>,
    ) -> impl Iterator<Item = Result<CompactionPass>> {
        let may_be_due = |id| {
            retention(id).is_some_and(|it| it.compaction.is_some())
                || self.directory.streams.is_compacted_by_peer(id)
        };
        self.due_logs(Chore::Compaction, may_be_due).into_iter().filter_map(move |log| {
            let retention = retention(log.id.stream)?;
            let cutoff =
                retention.compaction.map(|it| self.cutoff(log.id.partition, it.min_lag, now));
            let cutoff = cutoff.unwrap_or_default();
            log.plan_compaction(retention, cutoff, now.date).transpose()
        })
    }

    /// Notes that the stream is full. That makes a pass due for all that it now has, if it is compacted.
    pub fn compact_soon(&self, stream: StreamId) {
        for log in self.logs.of_stream(stream) {
            let end = log.end();
            if std::mem::replace(&mut log.requested_pass.lock().wanted, end) != end {
                log.flag.raise();
            }
        }
        self.directory.streams.note_change(stream);
    }

    /// Removes a stream partition. Its files are deleted by the next flush or [`Self::maintain`].
    pub fn remove(&self, stream: StreamId, partition: PartitionId) {
        self.remove_log(stream, partition);
        self.directory.tier.forget(partition, |it| it == stream);
    }

    fn remove_log(&self, stream: StreamId, partition: PartitionId) {
        let count = || _ = self.directory.truncations.fetch_add(1, SeqCst);
        let log = self.logs.remove(log_id(stream, partition), count);
        self.removed.lock().extend(log);
    }

    /// Removes the partition's part of every stream.
    pub fn remove_partition(&self, partition: PartitionId) {
        self.logs
            .of_partition(partition)
            .iter()
            .for_each(|it| self.remove_log(it.id.stream, partition));
        self.directory.tier.forget(partition, |_| true);
    }

    /// Removes all of each stream that `should_remove` selects.
    pub fn remove_streams(&self, should_remove: impl Fn(StreamId) -> bool) {
        let streams = self.directory.streams.ids().into_iter().filter(|&it| should_remove(it));
        for log in streams.flat_map(|it| self.logs.of_stream(it)) {
            self.remove(log.id.stream, log.id.partition);
        }
    }

    /// Durably drops the partition's events from `ends` on, and all of any stream that has no end
    /// there. Nothing from `ends` on may have been appended since the store was opened, unless the
    /// stream is dropped whole.
    pub fn truncate(
        &self,
        partition: PartitionId,
        ends: &BTreeMap<StreamId, Offset>,
    ) -> Result<()> {
        for log in self.logs.of_partition(partition) {
            let stream = log.id.stream;
            let end = ends.get(&stream).copied().unwrap_or_default();
            if end >= log.end() {
                continue;
            }
            let truncate = || (end > log.start_offset()).then(|| log.truncate(end)).transpose();
            if log.truncating(truncate)?.is_none() {
                // No event survives, and the old start offset would hide the new events.
                self.remove_log(stream, partition);
                let empty = self.find_or_create(stream, partition);
                self.extend_to(stream, partition, end);
                empty.advance_start_offset(end);
            }
        }
        self.directory.tier.forget(partition, |stream| !ends.contains_key(&stream));
        self.delete_removed()?;
        self.directory.sync()
    }

    /// Durably drops all the partition's events but those before `ends`, because the rest are of a
    /// history that was lost. So may be any deletion, and what that took becomes a hole.
    pub fn keep_shared(
        &self,
        partition: PartitionId,
        ends: &BTreeMap<StreamId, Offset>,
    ) -> Result<()> {
        self.ages.lock().remove(&partition);
        for log in self.logs.of_partition(partition) {
            let end = ends.get(&log.id.stream).filter(|end| end.0 > 0);
            if !end.map_or(Ok(false), |&end| log.truncating(|| log.keep_before(end)))? {
                self.remove_log(log.id.stream, partition);
            }
        }
        self.delete_removed()?;
        self.directory.sync()
    }

    /// Deletes the files of removed logs and those below each log start offset, closes finished
    /// segments and syncs backfilled events. Call it about once a second.
    pub fn maintain(&self) -> Result<()> {
        self.delete_removed()?;
        let (mut start_offsets, mut saved_skips) = (Vec::new(), Vec::new());
        for log in self.changed_logs() {
            let skips = *log.unsaved_skips.lock();
            let start_offset = log.start_offset();
            // On a full disk, delete even if the start offset cannot be saved: that frees space.
            let saved = log.save_start_offset(start_offset);
            saved_skips.extend((saved.is_ok() && skips > 0).then(|| (skips, log.clone())));
            unless_full(saved)?;
            start_offsets.push((start_offset, log));
        }
        unless_full(self.save_holds())?;
        self.directory.sync()?;
        for (skips, log) in saved_skips {
            let mut unsaved = log.unsaved_skips.lock();
            *unsaved = unsaved.saturating_sub(skips);
        }
        start_offsets
            .iter()
            .try_for_each(|(start_offset, log)| log.delete_expired(*start_offset))?;
        // A copy needs room, which the deletions may have made.
        start_offsets.iter().try_for_each(|(start_offset, log)| {
            unless_full(log.shorten_first_segment(*start_offset))
        })?;
        self.logs.lower_settled(&self.directory.changed);
        Ok(())
    }

    /// How many partition logs all walks have visited so far, as a measure of background work.
    pub fn visits(&self) -> u64 {
        self.logs.visits()
    }
}

impl EventStore {
    fn all_logs(&self) -> Vec<Arc<PartitionLog>> {
        self.logs.all()
    }

    fn changed_logs(&self) -> Vec<Arc<PartitionLog>> {
        self.logs.changed(&self.directory.changed)
    }

    fn find(&self, stream: StreamId, partition: PartitionId) -> Option<Arc<PartitionLog>> {
        self.logs.get(log_id(stream, partition))
    }

    /// A stream partition that has no log reads as empty.
    fn read_log(
        &self,
        stream: StreamId,
        partition: PartitionId,
        from: Offset,
        read: impl FnOnce(&PartitionLog) -> Result<EventLookup<FetchedEvents>>,
    ) -> Result<EventLookup<FetchedEvents>> {
        self.find(stream, partition).map_or(Ok(Ok(FetchedEvents::nothing(from))), |log| read(&log))
    }

    fn find_or_create(&self, stream: StreamId, partition: PartitionId) -> Arc<PartitionLog> {
        self.find(stream, partition).unwrap_or_else(|| {
            let id = PartitionLogId { stream, partition };
            let new = PartitionLog::open(id, Vec::new(), &self.directory, &self.usage);
            self.logs.insert_unless_present(new.expect("it has no files"))
        })
    }

    fn delete_removed(&self) -> Result<()> {
        let removed = std::mem::take(&mut *self.removed.lock());
        removed.iter().try_for_each(|log| log.delete())
    }
}

impl FetchedEvents {
    fn nothing(from: Offset) -> Self {
        Self { record_batches: Vec::new(), next: from, end: Offset(0) }
    }
}
