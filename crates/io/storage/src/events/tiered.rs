//! The event store's side of tiered history. It knows which events are in the tier, and `kore-tier`
//! decides what to upload and when to delete. See `journal/tiered-history.md`.
//!
//! - Events in the tier are no hole, so they are not backfilled. They become one if the store lacks
//!   their object, or if the node cannot use the cluster's store.
//! - They count as [missing](EventStore::missing_events) until this process has seen their object,
//!   and the node's checkpoint lists it. So no replica passes for whole on the list's word alone.
//!   It must have read the object back, if a peer may still have the events on its disk.
//! - A read of one that is no longer here is [`super::ReadMiss::Missing`].

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use kore_model::{
    Offset, PartitionId, Retention, StreamId, Term, TierChange, TierObject, TierUpdate, Timestamp,
};
use parking_lot::{Mutex, RwLock};

use super::file_name::PartitionLogId;
use super::hold::overlaps_any;
use super::logs::log_id;
use super::maintenance::SEGMENTS_PER_RETENTION;
use super::object_list::ObjectList;
use super::partition_log::PartitionLog;
use super::segment::EventSegment;
use super::segment_list::subtract;
use super::spares::DroppedSegments;
use super::{EventStore, Result};

/// The lists of all of a node's replicas. They follow the replicas' states, and so outlast a
/// partition log that is removed and made again. No other lock is taken while one of these is held.
#[derive(Debug, Default)]
pub struct TierLists {
    lists: RwLock<BTreeMap<PartitionId, BTreeMap<StreamId, ObjectList>>>,
    /// The last term in which each replica led.
    terms: Mutex<BTreeMap<PartitionId, Term>>,
    limits: OnceLock<LocalLimits>,
    has_store: AtomicBool,
}

/// How long events stay on the disk of a node that has a tier, and how large its objects are.
/// Segments are deleted whole, so they must be small in proportion.
#[derive(Clone, Copy, Debug)]
pub struct LocalLimits {
    pub age: Duration,
    pub object_bytes: u64,
}

/// Local events that may be deleted once their objects have been seen in the store.
#[derive(Clone, Debug)]
pub struct Evictable {
    offsets: Range<Offset>,
    truncations: u64,
    pub objects: Vec<TierObject>,
}

impl TierLists {
    pub fn with<T>(&self, id: PartitionLogId, read: impl FnOnce(&ObjectList) -> T) -> T {
        let lists = self.lists.read();
        let list = lists.get(&id.partition).and_then(|it| it.get(&id.stream));
        read(list.unwrap_or(&ObjectList::default()))
    }

    /// Forgets the lists of the partition's streams that `is_gone` selects.
    pub fn forget(&self, partition: PartitionId, is_gone: impl Fn(StreamId) -> bool) {
        if let Some(lists) = self.lists.write().get_mut(&partition) {
            lists.retain(|&stream, _| !is_gone(stream));
        }
    }
}

/// What the store is told.
impl EventStore {
    /// Says that the node has a tier. Call it at most once, before any append.
    pub fn use_tier(&self, limits: LocalLimits) {
        self.directory.tier.limits.set(limits).expect("they are set only once");
        self.set_has_store(true);
    }

    /// Says whether the node's store is the cluster's. One that does not answer still is.
    pub fn set_has_store(&self, has_store: bool) {
        if self.directory.tier.has_store.swap(has_store, SeqCst) != has_store {
            self.all_logs().iter().for_each(|log| log.flag.raise());
        }
    }

    pub fn update_tier(&self, partition: PartitionId, update: &TierUpdate) {
        let id = |stream: &StreamId| log_id(*stream, partition);
        match update {
            TierUpdate::Replaced(stream, all) => self.change_list(id(stream), |it| it.replace(all)),
            TierUpdate::Added(stream, new) => self.change_list(id(stream), |it| it.add(**new)),
            TierUpdate::Saved(stream, all) => self.change_list(id(stream), |it| it.set_saved(all)),
            TierUpdate::Measured(stream, logged) => {
                self.change_list(id(stream), |it| it.sizes = (**logged).clone());
                if logged.has_uncounted(Offset(0)) {
                    self.directory.streams.note_change(*stream);
                }
            }
            TierUpdate::Evicted(stream, to) => {
                self.change_list(id(stream), |it| it.evicted_to = Some(*to))
            }
            TierUpdate::Accepted(stream, gaps) => {
                self.change_list(id(stream), |it| it.set_accepted(gaps))
            }
            TierUpdate::Leading(term) => {
                _ = self.directory.tier.terms.lock().insert(partition, *term)
            }
        }
    }

    /// Notes which of the objects the cluster's store has, going by their names and sizes.
    pub fn set_found(
        &self,
        stream: StreamId,
        partition: PartitionId,
        objects: &[TierObject],
        is_found: impl Fn(&TierObject) -> bool,
    ) {
        let (end, lacking) = match self.find(stream, partition) {
            Some(log) => (log.end(), log.lacking()),
            None => Default::default(),
        };
        for object in objects {
            let is_lacking = object.end > end || overlaps_any(&lacking, object.offsets());
            let note = |list: &mut ObjectList| list.set_found(object, is_found(object), is_lacking);
            self.change_list(log_id(stream, partition), note);
        }
    }

    /// Notes whether the cluster's store has all the object's bytes.
    pub fn set_intact(
        &self,
        stream: StreamId,
        partition: PartitionId,
        object: &TierObject,
        is_intact: bool,
    ) {
        self.change_list(log_id(stream, partition), |list| list.set_intact(object, is_intact));
    }

    /// Says that the object with this offset seems to be gone, or damaged if it `is_there`, so that the
    /// node checks it again.
    pub fn doubt_object(
        &self,
        stream: StreamId,
        partition: PartitionId,
        offset: Offset,
        is_there: bool,
    ) {
        self.change_list(log_id(stream, partition), |list| list.doubt(offset, is_there));
    }

    /// Deletes the segments, if their objects have all been found. The log start offset stays.
    pub fn evict(&self, stream: StreamId, partition: PartitionId, due: &Evictable) -> Result<()> {
        let Some(log) = self.find(stream, partition) else { return Ok(()) };
        let dropped = {
            let (_file_lock, _write_lock) = (log.file_lock.lock(), log.write_lock.lock());
            let Some(_guard) = log.lock_unless_truncated(due.truncations) else { return Ok(()) };
            let is_needless = |segment: &EventSegment| {
                let offsets = log.retained_part(segment);
                (due.offsets.start <= offsets.start && offsets.end <= due.offsets.end)
                    && !offsets.is_empty()
                    && log.with_objects(|list| list.unverified(offsets).is_empty())
            };
            DroppedSegments::by(&mut log.segment_list.lock(), |it| it.drop_if(is_needless))
        };
        let ends = dropped.intact.iter().chain(&dropped.quarantined).map(|it| it.summary.end);
        if let Some(end) = ends.max() {
            self.change_list(log.id, |list| list.evicted_here_to = list.evicted_here_to.max(end));
        }
        self.directory.retire(dropped)
    }

    pub(super) fn change_list(&self, id: PartitionLogId, change: impl FnOnce(&mut ObjectList)) {
        let mut lists = self.directory.tier.lists.write();
        change(lists.entry(id.partition).or_default().entry(id.stream).or_default());
        drop(lists);
        self.logs.get(id).inspect(|log| log.flag.raise());
    }

    /// Unlists the objects that end by `start`, which the partition's log has made its start offset.
    pub(super) fn unlist_before(&self, log: &PartitionLog, start: Offset) {
        let held_from = log.first_held();
        self.change_list(log.id, |list| list.trim(start, held_from));
        if held_from < start && log.with_objects(|list| list.count() > 0) {
            self.holds.note_change();
        }
    }

    /// Forgets the unlisted objects that no backup needs any longer.
    pub(super) fn release_objects(&self, log: &PartitionLog) {
        let is_due = |list: &ObjectList| {
            list.from(Offset(0)).next().is_some_and(|it| it.end <= list.start())
        };
        if log.with_objects(is_due) {
            self.unlist_before(log, Offset(0));
        }
    }
}

/// What the store is asked. None of these reads a file.
impl EventStore {
    pub fn stream_partitions(&self) -> Vec<(StreamId, PartitionId)> {
        self.all_logs().iter().map(|log| (log.id.stream, log.id.partition)).collect()
    }

    /// Calls `read` with the stream partition's list, under a lock that the shards need too.
    pub fn with_objects<T>(
        &self,
        stream: StreamId,
        partition: PartitionId,
        read: impl FnOnce(&ObjectList) -> T,
    ) -> T {
        self.directory.tier.with(log_id(stream, partition), read)
    }

    /// The ranges that are neither here nor in a listed object that the store has.
    pub fn lost(&self, stream: StreamId, partition: PartitionId) -> Vec<Range<Offset>> {
        self.find(stream, partition).map(|log| log.lost()).unwrap_or_default()
    }

    /// How many events are [missing](Self::missing_events), though they are in no hole.
    pub fn unverified_events(&self) -> u64 {
        let count =
            |ranges: Vec<Range<Offset>>| ranges.iter().map(|it| it.end.0 - it.start.0).sum::<u64>();
        self.changed_logs()
            .iter()
            .map(|log| count(log.missing()).saturating_sub(count(log.holes())))
            .sum()
    }

    /// The last term in which this node's replica led with its own history's events. It may be over.
    pub fn term_led(&self, partition: PartitionId) -> Option<Term> {
        self.directory.tier.terms.lock().get(&partition).copied()
    }

    /// The ranges that this replica holds, and for which an object could be listed.
    pub fn untiered(&self, stream: StreamId, partition: PartitionId) -> Vec<Range<Offset>> {
        let Some(log) = self.find(stream, partition) else { return Vec::new() };
        let (start, end) = (log.start_offset(), log.end());
        let (unlisted, lacking) =
            (log.with_objects(|list| list.unlisted(start.max(list.start())..end)), log.lacking());
        let held = |offsets| subtract(offsets, lacking.iter().cloned());
        unlisted.into_iter().flat_map(held).collect()
    }

    /// About how many bytes this replica holds of these offsets.
    pub fn bytes_in(&self, stream: StreamId, partition: PartitionId, of: &Range<Offset>) -> u64 {
        let Some(log) = self.find(stream, partition) else { return 0 };
        let written = log.written_bytes_in(of);
        let tail = log.tail.lock();
        let unwritten = tail.unwritten_offsets().into_iter().reduce(|a, b| a.start..b.end);
        written + unwritten.map_or(0, |offsets| share(of, offsets, tail.unwritten_bytes() as u64))
    }

    /// The first segment whose events all committed before `before`, and are in objects that this
    /// node's checkpoint lists. A damaged segment need not be old.
    pub fn evictable(
        &self,
        stream: StreamId,
        partition: PartitionId,
        before: Timestamp,
    ) -> Option<Evictable> {
        let (truncations, log) = (self.truncations(), self.find(stream, partition)?);
        let listed_to = log.with_objects(|list| Some(list.from(Offset(0)).next_back()?.end))?;
        let segments = log.segment_list.lock();
        let old = (segments.intact())
            .take_while(|it| it.summary.last_commit_time < before && it.summary.end <= listed_to);
        let mut retained = old.chain(segments.quarantined()).map(|it| log.retained_part(it));
        log.with_objects(|list| {
            let offsets =
                retained.find(|it| !it.is_empty() && list.unsaved(it.clone()).is_empty())?;
            let objects = list.overlapping(offsets.clone()).copied().collect();
            Some(Evictable { offsets, truncations, objects })
        })
    }

    /// The first retained object with an event that committed at or after `time`, and whether every
    /// retained event before that object is known to be earlier.
    pub fn object_at(
        &self,
        stream: StreamId,
        partition: PartitionId,
        time: Timestamp,
    ) -> Option<(TierObject, bool)> {
        let log = self.find(stream, partition)?;
        let start = log.start_offset();
        let (object, unknown) = log.with_objects(|list| {
            let object = *list.readable_from(list.first_at_time(time, start)?.first).next()?;
            Some((object, list.not_older(start..object.first, time)))
        })?;
        let is_older = |it: &EventSegment| {
            it.summary.end == object.first && it.summary.last_commit_time < time
        };
        let follows_older =
            log.segment_list.lock().before(object.first).is_some_and(|it| is_older(it));
        Some((object, unknown.is_empty() || follows_older))
    }
}

impl PartitionLog {
    pub fn with_objects<T>(&self, read: impl FnOnce(&ObjectList) -> T) -> T {
        self.directory.tier.with(self.id, read)
    }

    /// The ranges that this replica must copy from another. None is partly in the tier.
    pub fn holes(&self) -> Vec<Range<Offset>> {
        let has_store = self.has_store();
        self.lacking_parts(|list, offsets| {
            let mut parts = list.unreadable(offsets.clone());
            if !has_store {
                parts.extend(subtract(offsets, parts.iter().cloned()));
                parts.sort_unstable_by_key(|it| it.start);
            }
            parts
        })
    }

    /// The ranges that are neither here nor in the cluster's store.
    pub fn lost(&self) -> Vec<Range<Offset>> {
        self.lacking_parts(ObjectList::unreadable)
    }

    /// The holes, and the ranges for which this replica cannot yet rely on the tier.
    pub fn missing(&self) -> Vec<Range<Offset>> {
        if self.has_store() { self.lacking_parts(ObjectList::unverified) } else { self.lacking() }
    }

    /// The ranges that are not here, and may have an event that committed at or after `time`.
    pub fn lacking_since(&self, time: Timestamp) -> Vec<Range<Offset>> {
        self.lacking_parts(|list, it| Some(list.not_older(it, time)).filter(|it| !it.is_empty()))
    }

    /// About how many bytes of these offsets its segments hold.
    pub fn written_bytes_in(&self, of: &Range<Offset>) -> u64 {
        (self.segment_list.lock().intact().rev())
            .take_while(|segment| segment.summary.end > of.start)
            .map(|segment| share(of, segment.offsets(), segment.summary.bytes))
            .sum()
    }

    /// The leader's next [`TierChange::Evict`], if one is due. It passes the objects whose events this
    /// replica has evicted, and those that it lacks if they are too old for any disk to keep.
    pub fn eviction(&self, now: Timestamp) -> Option<TierChange> {
        let age = self.directory.tier.limits.get()?.age;
        let (logged, due) = self.with_objects(|list| {
            let listed_to = list.from(Offset(0)).next_back()?.end;
            let done = list.evicted_to.unwrap_or_default().max(list.evicted_here_to);
            let recent = list.from(done).find(|it| now <= it.last_commit_time + age);
            Some((list.evicted_to, recent.map_or(listed_to, |it| it.first)))
        })?;
        let local = self.segment_list.lock().intact().next().map(|it| it.file_id.first);
        let missing = self.missing().first().map(|it| it.start);
        let to = local.into_iter().chain(missing).fold(due, Offset::min);
        (Some(to) > logged).then_some(TierChange::Evict(to))
    }

    /// What this node's disk keeps of a stream with this retention, for the sizing of segments.
    pub fn local_retention(&self, retention: Retention) -> Retention {
        let limits = self.directory.tier.limits.get().filter(|_| retention.compaction.is_none());
        let Some(LocalLimits { age, object_bytes }) = limits.copied() else { return retention };
        let bytes = object_bytes.saturating_mul(u64::from(SEGMENTS_PER_RETENTION));
        let bytes = retention.bytes.unwrap_or(u64::MAX).min(bytes);
        Retention { age: retention.age.min(age), bytes: Some(bytes), ..retention }
    }

    fn lacking_parts<I: IntoIterator<Item = Range<Offset>>>(
        &self,
        parts_of: impl Fn(&ObjectList, Range<Offset>) -> I,
    ) -> Vec<Range<Offset>> {
        let lacking = self.lacking().into_iter();
        let parts = lacking.flat_map(|offsets| self.with_objects(|list| parts_of(list, offsets)));
        // The start offset rises before objects are unlisted, so it is read again after the list.
        let (parts, start) = (Vec::from_iter(parts), self.start_offset());
        parts
            .into_iter()
            .map(|it| it.start.max(start)..it.end)
            .filter(|it| !it.is_empty())
            .collect()
    }

    pub fn has_store(&self) -> bool {
        self.directory.tier.has_store.load(SeqCst)
    }

    fn first_held(&self) -> Offset {
        self.held().iter().map(|it| it.start).min().unwrap_or(Offset(u64::MAX))
    }

    /// The segment's offsets that a reader or a backup may still ask for.
    fn retained_part(&self, segment: &EventSegment) -> Range<Offset> {
        segment.file_id.first.max(self.held_from())..segment.summary.end
    }
}

/// The part of `bytes` that falls to the offsets `of`, if they are spread evenly over the second range.
fn share(of: &Range<Offset>, Range { start, end }: Range<Offset>, bytes: u64) -> u64 {
    let within = end.min(of.end).0.saturating_sub(start.max(of.start).0);
    (bytes as f64 * within as f64 / end.0.saturating_sub(start.0).max(1) as f64).ceil() as u64
}
