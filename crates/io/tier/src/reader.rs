//! Reads events from the store, a verified chunk at a time.
//!
//! A store takes tens of milliseconds to answer, so one request at a time would give a consumer a
//! few tens of megabytes a second. A read therefore also starts to fetch the chunks after it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use kore_model::{Offset, TierObject, Timestamp};
use kore_storage::EventStore;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use thiserror::Error;
use tokio::runtime::Handle;
use xxhash_rust::xxh3::xxh3_64;

use crate::cache::PartCache;
use crate::link::StoreLink;
use crate::{Chunk, ChunkIndex, Damaged, ObjectName, TierLog};

/// Enough for one reader to get 300 MB a second from a store that takes 100 ms for each chunk.
const CHUNKS_AHEAD: usize = 32;
/// A smaller read is a probe, or has many partitions to share a response with.
const READ_AHEAD_FROM_BYTES: usize = 64 << 10;

/// Why an object could not be read.
#[derive(Clone, Debug, Error)]
#[error("cannot read {path}: {why}")]
pub struct ReadError {
    path: String,
    why: String,
    /// The store says that it has no such object.
    pub is_not_found: bool,
    is_damaged: bool,
}

/// An object, and where a chunk or the index begins in it.
type PartKey = (TierLog, ObjectName, u64);
type Fetch = Shared<BoxFuture<'static, Result<Bytes, ReadError>>>;

/// Learns of each request that fails, even if its reader has given up by then.
pub trait ReadFailures: std::fmt::Debug + Send + Sync {
    fn note_failed_read(&self, error: &ReadError);
}

/// Reads objects for all of a node's consumers, through one cache.
#[derive(Debug)]
pub struct TierReader {
    store: Arc<dyn ObjectStore>,
    /// Requests run here, and go on if their reader gives up.
    runtime: Handle,
    link: Arc<StoreLink>,
    cache: Arc<Mutex<PartCache<PartKey, Fetch>>>,
    failures: Option<Arc<dyn ReadFailures>>,
}

impl TierReader {
    pub fn new(store: Arc<dyn ObjectStore>, runtime: Handle, cache_bytes: u64) -> Self {
        let cache = Arc::new(Mutex::new(PartCache::new(cache_bytes)));
        Self { store, runtime, link: Arc::default(), cache, failures: None }
    }

    pub fn reporting_to(self, failures: Arc<dyn ReadFailures>) -> Self {
        Self { failures: Some(failures), ..self }
    }

    /// Returns the record batch that holds `from`, and as many more of its chunk as fit in
    /// `max_bytes`, with the offset after them. Returns `None` if no object holds `from`.
    pub async fn read(
        &self,
        events: &EventStore,
        log: &TierLog,
        from: Offset,
        max_bytes: usize,
    ) -> Result<Option<(Bytes, Offset)>, ReadError> {
        let objects: Vec<_> = events.with_objects(log.stream, log.partition, |list| {
            list.readable_from(from).take(CHUNKS_AHEAD).copied().collect()
        });
        let Some(object) = objects.first() else { return Ok(None) };
        let index = self.index(log, object).await.inspect_err(doubt(events, log, object))?;
        let chunk = &index.chunks_from(from)[0];
        let fetch = self.chunk(log, object, chunk);
        if max_bytes >= READ_AHEAD_FROM_BYTES {
            self.read_ahead(log, &objects, chunk.offsets.end);
        }
        let bytes = fetch.await.inspect_err(doubt(events, log, object))?;
        let (batches, next) = Chunk::slice(&bytes, from, max_bytes);
        if next == chunk.offsets.end {
            let mut cache = self.cache.lock();
            cache.mark_read((*log, object.into(), chunk.bytes.start));
            if next == object.end {
                cache.mark_read((*log, object.into(), object.bytes));
            }
        }
        // A slice would keep the whole chunk in memory for as long as a slow consumer holds it.
        Ok(Some((Bytes::copy_from_slice(batches), next)))
    }

    /// The offset of the first event that committed at or after `time`, if the tier shows which
    /// that is.
    pub async fn offset_at(
        &self,
        events: &EventStore,
        log: &TierLog,
        time: Timestamp,
    ) -> Result<Option<Offset>, ReadError> {
        let Some((object, follows_older)) = events.object_at(log.stream, log.partition, time)
        else {
            return Ok(None);
        };
        let index = self.index(log, &object).await.inspect_err(doubt(events, log, &object))?;
        let chunk = index.chunks_from(object.first).iter().find(|it| it.last_commit_time >= time);
        let chunk = chunk.expect("an object's last commit time is that of its last chunk");
        let offset = chunk.offset_at(&self.chunk(log, &object, chunk).await?, time);
        Ok((follows_older || offset > object.first).then_some(offset))
    }

    /// Skips events from `from` on for as long as the list and the indexes show that their
    /// producers' timestamps are before `timestamp`. Returns the offset at which it stopped.
    pub async fn skip_older(
        &self,
        events: &EventStore,
        log: &TierLog,
        mut from: Offset,
        timestamp: Timestamp,
    ) -> Result<Offset, ReadError> {
        let object = events.with_objects(log.stream, log.partition, |list| {
            let older = list.readable_from(from).take_while(|it| it.max_timestamp < timestamp);
            from = older.last().map_or(from, |it| it.end);
            list.readable_from(from).next().copied()
        });
        let Some(object) = object else { return Ok(from) };
        let index = self.index(log, &object).await?;
        let older = index.chunks_from(from).iter().take_while(|it| it.max_timestamp < timestamp);
        Ok(older.last().map_or(from, |it| it.offsets.end))
    }

    /// Starts to fetch the chunks from `from` on, or else the indexes that say where they are.
    fn read_ahead(&self, log: &TierLog, objects: &[TierObject], from: Offset) -> Option<()> {
        let mut left = CHUNKS_AHEAD;
        for object in objects.iter().filter(|it| it.end > from) {
            let index =
                self.fetch(log, object, ChunkIndex::position(object), object.checksum, true)?;
            let index =
                index.now_or_never().and_then(|it| ChunkIndex::decode(object, &it.ok()?).ok());
            let Some(index) = index else {
                left = left.checked_sub(object.chunks as usize)?;
                continue;
            };
            for chunk in index.chunks_from(from) {
                left = left.checked_sub(1)?;
                drop(self.fetch(log, object, chunk.bytes.clone(), chunk.checksum, true)?);
            }
        }
        Some(())
    }

    async fn index(&self, log: &TierLog, object: &TierObject) -> Result<ChunkIndex, ReadError> {
        let fetch = self.fetch(log, object, ChunkIndex::position(object), object.checksum, false);
        let bytes = fetch.expect("a reader always gets room").await?;
        Ok(ChunkIndex::decode(object, &bytes).expect("it has been verified"))
    }

    fn chunk(&self, log: &TierLog, object: &TierObject, chunk: &Chunk) -> Fetch {
        let fetch = self.fetch(log, object, chunk.bytes.clone(), chunk.checksum, false);
        fetch.expect("a reader always gets room")
    }

    /// Returns the cached or pending bytes of this range, or else starts to fetch them.
    fn fetch(
        &self,
        log: &TierLog,
        object: &TierObject,
        range: Range<u64>,
        checksum: u64,
        is_ahead: bool,
    ) -> Option<Fetch> {
        let (key, bytes) = ((*log, object.into(), range.start), range.end - range.start);
        let start = || {
            let turn = self.link.queue(is_ahead)?;
            let (store, path) = (self.store.clone(), log.path(object));
            let (cache, failures) = (self.cache.clone(), self.failures.clone());
            let task = self.runtime.spawn(async move {
                let answer = turn.run(store.get_range(&path, range)).await;
                let is_not_found = matches!(answer, Ok(Err(object_store::Error::NotFound { .. })));
                let is_damaged = matches!(answer, Ok(Ok(_)));
                let why = match answer {
                    Ok(Ok(bytes)) if xxh3_64(&bytes) == checksum => return Ok(bytes),
                    Ok(Ok(_)) => Damaged.to_string(),
                    Ok(Err(error)) => error.to_string(),
                    Err(_) => "the store did not answer".into(),
                };
                cache.lock().remove(key);
                let error = ReadError { path: path.to_string(), why, is_not_found, is_damaged };
                failures.inspect(|it| it.note_failed_read(&error));
                Err(error)
            });
            Some(task.map(|joined| joined.expect("a panic ends the process")).boxed().shared())
        };
        self.cache.lock().get(key, bytes, is_ahead, Instant::now(), start)
    }
}

/// Has the node check an object that a read did not find, or found damaged.
fn doubt(events: &EventStore, log: &TierLog, object: &TierObject) -> impl Fn(&ReadError) {
    |error| {
        if error.is_not_found || error.is_damaged {
            events.doubt_object(log.stream, log.partition, object.first, error.is_damaged);
        }
    }
}
