//! Makes a [`Request`] of the store, within a time limit, and notes any failure for the status.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use kore_model::TierObject;
use kore_objects::object_store::path::Path;
use kore_objects::object_store::{self, Error, ObjectStoreExt};
use kore_tier::{Chunk, ChunkIndex, Found, NewObject, ObjectName, Request, TierLog};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::Tier;

pub const SMALL_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
pub const LISTING_TIMEOUT: Duration = Duration::from_secs(300);
/// A transfer may take [`SMALL_REQUEST_TIMEOUT`] longer than it would at this rate.
const TRANSFER_BYTES_PER_SECOND_MIN: u64 = 128 << 10;
/// How many chunks of an object are read back at once.
const CHUNKS_AT_ONCE: usize = 8;

impl Tier {
    pub async fn put_marker(&self, marker: Path) -> Option<()> {
        let put = self.store.put(&marker, Default::default());
        self.ask("write to the store", SMALL_REQUEST_TIMEOUT, put).await.map(drop)
    }

    /// Returns `None` if the request failed, or its outcome is unknown.
    pub(super) async fn send(&self, log: &TierLog, request: Request) -> Option<Found> {
        match request {
            Request::Put(new) => self.upload(log, new).await.map(|()| Found::new()),
            Request::Delete(_) if !self.may_delete_now().await => None,
            Request::Delete(names) => {
                let (&ours, start) = (
                    log,
                    self.node.events.with_objects(log.stream, log.partition, |it| it.start()),
                );
                let has_expired =
                    move |it: &Path| ours.parse(it).is_some_and(|it| it.first < start);
                self.remove_unfinished(log.directory(), has_expired).await;
                let paths = names.into_iter().map(|name| log.path(name)).collect();
                self.delete(paths).await.map(|()| Found::new())
            }
            Request::Head(names) => self.find(log, &names).await,
            Request::ReadBack { unread, mut others } => {
                others.extend(unread.iter().map(ObjectName::from));
                let mut found = self.find(log, &others).await?;
                for object in &unread {
                    let size = ChunkIndex::position(object).end;
                    if found.get(&object.into()) != Some(&size)
                        || !self.is_intact(log, object).await?
                    {
                        found.remove(&object.into());
                    }
                }
                // A volume may have been unmounted meanwhile, and its mount point may have such objects too.
                self.probe(log.root).await.then_some(found)
            }
            Request::List => {
                let listed = self.list(&log.directory()).await?.into_iter();
                let found = listed.filter_map(|(path, size)| Some((log.parse(&path)?, size)));
                self.probe(log.root).await.then(|| found.collect())
            }
        }
    }

    /// Each object under `directory`, with its size.
    pub(super) async fn list(&self, directory: &Path) -> Option<Vec<(Path, u64)>> {
        let _permit = self.small_requests.acquire().await;
        let listed = self.store.list(Some(directory)).map_ok(|it| (it.location, it.size));
        self.ask("list objects", LISTING_TIMEOUT, listed.try_collect()).await
    }

    pub async fn delete(&self, paths: Vec<Path>) -> Option<()> {
        let _permit = self.small_requests.acquire().await;
        let results = self.store.delete_stream(stream::iter(paths).map(Ok).boxed());
        let all = results.map(unless_not_found).try_for_each(async |_| Ok(()));
        self.ask("delete objects", LISTING_TIMEOUT, all).await
    }

    pub(super) async fn remove_unfinished(
        &self,
        directory: Path,
        is_unwanted: impl Fn(&Path) -> bool + Send + 'static,
    ) {
        let unfinished = self.unfinished.clone();
        _ = spawn_blocking(move || unfinished.remove(&directory, &is_unwanted)).await;
    }

    /// Returns `None` if the store has no such object.
    pub(super) async fn size_of(&self, path: &Path) -> object_store::Result<Option<u64>> {
        unless_not_found(self.store.head(path).await.map(|it| it.size))
    }

    /// Waits for the store's answer, and notes any failure. `what` completes "cannot".
    pub async fn ask<T, E: std::fmt::Display>(
        &self,
        what: &str,
        limit: Duration,
        request: impl Future<Output = Result<T, E>>,
    ) -> Option<T> {
        let why = match timeout(limit, request).await {
            Ok(Ok(answer)) => return Some(answer),
            Ok(Err(error)) => error.to_string(),
            Err(_) => format!("no answer within {limit:?}"),
        };
        self.failure.note(format!("cannot {what}: {why}"));
        None
    }

    async fn upload(&self, log: &TierLog, NewObject { object, contents }: NewObject) -> Option<()> {
        let (path, bytes) = (log.path(&object), contents.len() as u64);
        let limit = transfer_timeout(bytes);
        self.ask("upload an object", limit, self.store.put(&path, contents.into())).await?;
        self.uploaded_bytes.fetch_add(bytes, Relaxed);
        Some(())
    }

    async fn find(&self, log: &TierLog, names: &[ObjectName]) -> Option<Found> {
        let (_permit, mut found) = (self.small_requests.acquire().await, Found::new());
        for &name in names {
            let path = log.path(name);
            let size = self.ask("look for an object", SMALL_REQUEST_TIMEOUT, self.size_of(&path));
            found.extend(size.await?.map(|size| (name, size)));
        }
        self.probe(log.root).await.then_some(found)
    }

    /// Reads the whole object, past the cache.
    async fn is_intact(&self, log: &TierLog, object: &TierObject) -> Option<bool> {
        let path = &log.path(object);
        let index = self.read_back(path, ChunkIndex::position(object)).await?;
        let Ok(index) = ChunkIndex::decode(object, &index) else { return Some(false) };
        let check = move |chunk: Chunk| async move {
            Some(chunk.verify(&self.read_back(path, chunk.bytes.clone()).await?).is_ok())
        };
        let chunks = stream::iter(index.chunks_from(object.first).to_vec());
        let mut checks = chunks.map(check).buffer_unordered(CHUNKS_AT_ONCE);
        while let Some(is_intact) = checks.next().await {
            if !is_intact? {
                return Some(false);
            }
        }
        Some(true)
    }

    async fn read_back(&self, path: &Path, range: Range<u64>) -> Option<Bytes> {
        let _permit = self.small_requests.acquire().await;
        let limit = transfer_timeout(range.end - range.start);
        // The object may just have expired, which is no failure of the store.
        let get = async { unless_not_found(self.store.get_range(path, range).await) };
        self.ask("read an object back", limit, get).await?
    }
}

fn transfer_timeout(bytes: u64) -> Duration {
    SMALL_REQUEST_TIMEOUT + Duration::from_secs(bytes / TRANSFER_BYTES_PER_SECOND_MIN)
}

pub(super) fn unless_not_found<T>(
    result: object_store::Result<T>,
) -> object_store::Result<Option<T>> {
    match result {
        Err(Error::NotFound { .. }) => Ok(None),
        result => result.map(Some),
    }
}
