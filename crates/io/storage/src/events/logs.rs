//! The table of a node's partition logs. A node may have hundreds of thousands, so work that is
//! frequent, or that runs on a worker's thread, must visit only the logs that it concerns.
//!
//! A log is *settled* if it has no hole and needs no maintenance. Whatever may end that raises the
//! log's [`ChangeFlag`], and only a check that began after the last raise can lower it. So a log
//! whose flag is down is settled.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use kore_model::{PartitionId, StreamId, prefetch};
use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;

use super::file_name::PartitionLogId;
use super::partition_log::PartitionLog;

type Logs = BTreeMap<PartitionLogId, Arc<PartitionLog>>;

/// Enough that each partition of a stream usually has one to itself.
const BUCKETS: u32 = 1024;
/// How much an append touches of a log's allocation: the `Arc`'s two counts, and the start of the tail.
const APPENDED_WORDS: usize = 16;

/// The partition logs.
#[derive(Debug)]
pub struct LogTable {
    /// In the order of their streams, for walks. Whoever changes a bucket holds this lock.
    logs: RwLock<Logs>,
    /// The same logs by hash, so that shards and readers share no lock when they look one up.
    buckets: Box<[Bucket]>,
    /// How many logs the walks have returned.
    visits: AtomicU64,
}

/// Some of the logs, sorted. Up to three lie in the lock's own cache line.
#[derive(Debug, Default)]
#[repr(align(64))]
struct Bucket(RwLock<SmallVec<[Entry; 3]>>);

type Entry = (PartitionLogId, Arc<PartitionLog>);

/// The logs whose flags are raised.
#[derive(Debug, Default)]
pub struct ChangedLogs {
    /// Each log, with the number of its last raise.
    raised: Mutex<BTreeMap<PartitionLogId, u64>>,
    raises: AtomicU64,
}

/// One log's place in [`ChangedLogs`].
#[derive(Clone, Debug)]
pub struct ChangeFlag(PartitionLogId, Arc<ChangedLogs>);

impl LogTable {
    pub fn new(logs: Vec<PartitionLog>) -> Self {
        let buckets = (0..BUCKETS).map(|_| Bucket::default()).collect();
        let table = Self { logs: RwLock::default(), buckets, visits: 0.into() };
        logs.into_iter().for_each(|log| _ = table.insert_unless_present(log));
        table
    }

    pub fn get(&self, id: PartitionLogId) -> Option<Arc<PartitionLog>> {
        self.with(id, Arc::clone)
    }

    /// Begins to load what appends to these logs will touch: the bucket, the log, and the room in its
    /// tail. Each is found through the one before, so all the logs take each step together.
    pub fn prefetch(&self, ids: &[PartitionLogId]) {
        ids.iter().for_each(|&id| prefetch(std::slice::from_ref(self.bucket(id))));
        for &id in ids {
            self.with(id, |log| {
                let counts = Arc::as_ptr(log).cast::<usize>().wrapping_sub(2);
                prefetch(std::ptr::slice_from_raw_parts(counts, APPENDED_WORDS));
            });
        }
        for &id in ids {
            self.with(id, |log| log.tail.try_lock().map(|mut tail| tail.prefetch_room()));
        }
    }

    /// Returns the log that the table then has under this one's ID.
    pub fn insert_unless_present(&self, log: PartitionLog) -> Arc<PartitionLog> {
        let (id, mut logs) = (log.id, self.logs.write());
        let (log, mut bucket) = (logs.entry(id).or_insert(log.into()), self.bucket(id).write());
        if let Err(nth) = bucket.binary_search_by_key(&id, |it| it.0) {
            bucket.insert(nth, (id, log.clone()));
        }
        log.clone()
    }

    /// `with_lock` runs before any other thread can see that the log is gone.
    pub fn remove(
        &self,
        id: PartitionLogId,
        with_lock: impl FnOnce(),
    ) -> Option<Arc<PartitionLog>> {
        let (mut logs, mut bucket) = (self.logs.write(), self.bucket(id).write());
        bucket.retain(|it| it.0 != id);
        logs.remove(&id).inspect(|_| with_lock())
    }

    pub fn visits(&self) -> u64 {
        self.visits.load(Relaxed)
    }

    pub fn all(&self) -> Vec<Arc<PartitionLog>> {
        self.streams().flat_map(|it| self.of_stream(it)).collect()
    }

    pub fn of_stream(&self, stream: StreamId) -> Vec<Arc<PartitionLog>> {
        let [first, last] = [0, u32::MAX].map(|it| log_id(stream, PartitionId(it)));
        self.counted(self.logs.read().range(first..=last).map(|(_, log)| log.clone()).collect())
    }

    pub fn of_partition(&self, partition: PartitionId) -> Vec<Arc<PartitionLog>> {
        self.counted(self.streams().filter_map(|it| self.get(log_id(it, partition))).collect())
    }

    /// Every log that is not settled, and perhaps some that are.
    pub fn changed(&self, changed: &ChangedLogs) -> Vec<Arc<PartitionLog>> {
        let ids = Vec::from_iter(changed.raised.lock().keys().copied());
        self.counted(ids.into_iter().filter_map(|id| self.get(id)).collect())
    }

    /// Lowers the flags of the logs that are settled or gone.
    pub fn lower_settled(&self, changed: &ChangedLogs) {
        let before = changed.raised.lock().clone();
        for (id, raise) in before {
            if self.get(id).is_none_or(|log| log.is_settled()) {
                let mut raised = changed.raised.lock();
                if raised.get(&id) == Some(&raise) {
                    raised.remove(&id);
                }
            }
        }
    }

    fn with<T>(&self, id: PartitionLogId, read: impl FnOnce(&Arc<PartitionLog>) -> T) -> Option<T> {
        let bucket = self.bucket(id).read();
        bucket.binary_search_by_key(&id, |it| it.0).ok().map(|nth| read(&bucket[nth].1))
    }

    fn bucket(&self, id: PartitionLogId) -> &RwLock<SmallVec<[Entry; 3]>> {
        let hash = id.stream.0.wrapping_mul(631).wrapping_add(id.partition.0);
        &self.buckets[(hash % BUCKETS) as usize].0
    }

    /// The lock is free between two streams, so that no walk keeps a worker waiting.
    fn streams(&self) -> impl Iterator<Item = StreamId> {
        let first = self.logs.read().keys().next().map(|id| id.stream);
        std::iter::successors(first, |&stream| {
            let after = (Excluded(log_id(stream, PartitionId(u32::MAX))), Unbounded);
            self.logs.read().range(after).next().map(|(id, _)| id.stream)
        })
    }

    fn counted(&self, logs: Vec<Arc<PartitionLog>>) -> Vec<Arc<PartitionLog>> {
        self.visits.fetch_add(logs.len() as u64, Relaxed);
        logs
    }
}

impl ChangeFlag {
    pub fn new(id: PartitionLogId, changed: &Arc<ChangedLogs>) -> Self {
        Self(id, changed.clone())
    }

    /// Call it after the change, or while holding a lock that [`PartitionLog::is_settled`] takes.
    pub fn raise(&self) {
        let Self(id, changed) = self;
        changed.raised.lock().insert(*id, changed.raises.fetch_add(1, Relaxed));
    }
}

pub fn log_id(stream: StreamId, partition: PartitionId) -> PartitionLogId {
    PartitionLogId { stream, partition }
}
