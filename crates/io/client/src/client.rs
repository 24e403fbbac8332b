//! The client's handle: batches, and the single reads and writes that are shorthand for them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use kore_control::{ClusterMap, GroupId};
use kore_model::{
    Add, Batch, Event, EventOffset, Expect, Key, Name, Offset, Receipt, Request, RequestId,
    Response, Row, StreamPartition, UnknownOutcome, Version, WriteResult,
};

use crate::builder::TIMEOUT_MAX;
use crate::driver::{self, Driver};
use crate::{ClientBuilder, ClientStats, Error};

/// A handle to a cluster. Clones share their connections and their cached metadata.
///
/// Every call finds its leader, retries when that is safe, and returns by its timeout. Dropping a
/// call's future does not cancel the call.
#[derive(Clone, Debug)]
pub struct Client {
    pub(crate) driver: Arc<Driver>,
    pub(crate) timeout: Duration,
}

impl Client {
    pub fn builder() -> ClientBuilder {
        ClientBuilder::default()
    }

    /// Calls [`ClientBuilder::connect`] with the default settings.
    pub async fn connect(seeds: impl IntoIterator<Item = impl ToString>) -> Result<Self, Error> {
        Self::builder().connect(seeds).await
    }

    /// Returns a clone whose calls have this timeout.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { driver: self.driver.clone(), timeout: timeout.min(TIMEOUT_MAX) }
    }

    /// Returns a new request ID for this batch. The batch can be retried with it for the length of
    /// the cluster's ID window.
    pub fn generate_id(&self, batch: &Batch) -> RequestId {
        self.driver.with(|dispatcher| {
            dispatcher.generate_id(self.driver.now(), batch, driver::wall_time())
        })
    }

    /// Reads one key. The read is linearizable.
    pub fn get(&self, key: Key) -> impl Future<Output = Result<Option<Row>, Error>> {
        self.call(Request::Get(key), self.timeout).map(|response| match response {
            Response::Row(row) => Ok(row),
            other => Err(Error::from_unexpected(other)),
        })
    }

    /// Reads all the keys at one instant.
    pub async fn get_many(
        &self,
        keys: impl IntoIterator<Item = Key>,
    ) -> Result<Vec<Option<Row>>, Error> {
        let reads: Vec<Key> = keys.into_iter().collect();
        if reads.is_empty() {
            return Ok(Vec::new());
        }
        Ok(self.commit_for_receipt(Batch { reads, ..Batch::new() }).await?.reads)
    }

    pub async fn put(&self, key: Key, value: impl Into<Bytes>) -> Result<Version, Error> {
        self.version(Batch::new().put(key, value)).await
    }

    pub async fn put_with_ttl(
        &self,
        key: Key,
        value: impl Into<Bytes>,
        ttl: Duration,
    ) -> Result<Version, Error> {
        self.version(Batch::new().put_with_ttl(key, value, ttl)).await
    }

    pub async fn delete(&self, key: Key) -> Result<Version, Error> {
        self.version(Batch::new().delete(key)).await
    }

    /// Puts the value if the key is as expected. If it is not, the error is [`Error::Aborted`],
    /// which says what was found.
    pub async fn compare_and_set(
        &self,
        key: Key,
        expect: Expect,
        value: impl Into<Bytes>,
    ) -> Result<Version, Error> {
        self.version(Batch::new().expect(key.clone(), expect).put(key, value)).await
    }

    /// Adds to a counter. Returns the sum only if the add has a floor or a ceiling.
    pub async fn add(&self, key: Key, add: Add) -> Result<Option<i64>, Error> {
        match self.commit_for_receipt(Batch::new().add(key, add)).await?.writes[..] {
            [WriteResult::Counter { value, .. }] => Ok(Some(value)),
            _ => Ok(None),
        }
    }

    pub async fn append(
        &self,
        stream: impl Into<Name>,
        event: Event,
    ) -> Result<EventOffset, Error> {
        match self.commit_for_receipt(Batch::new().append(stream, event)).await?.events[..] {
            [offset] => Ok(offset),
            _ => Err(UnknownOutcome::Interrupted.into()),
        }
    }

    /// Returns the offset that the partition's next event will get. The read is linearizable.
    pub async fn end_offset(
        &self,
        stream: impl Into<Name>,
        partition: StreamPartition,
    ) -> Result<Offset, Error> {
        let request = Request::EndOffset { stream: stream.into(), partition };
        match self.call(request, self.timeout).await {
            Response::Offset(offset) => Ok(offset),
            other => Err(Error::from_unexpected(other)),
        }
    }

    /// Sends any request, with routing and retries. All the methods above use this. A replayed
    /// outcome is returned as [`Response::Final`].
    pub fn call(&self, request: Request, timeout: Duration) -> impl Future<Output = Response> {
        self.forward(request, timeout).map(Response::ignoring_replay)
    }

    /// Like [`Self::call`], but returns a replayed outcome as [`Response::Replayed`].
    // Not an `async fn`, whose future would hold a copy of the request. It is just as lazy.
    pub fn forward(&self, request: Request, timeout: Duration) -> impl Future<Output = Response> {
        self.driver.run(request.into(), timeout)
    }

    /// Ends the waiting requests for these groups as if their deadlines had come. A node does that to
    /// those that it has forwarded, when it needs their memory.
    #[doc(hidden)]
    pub fn expire_requests(&self, groups: Arc<BTreeSet<GroupId>>) {
        self.driver.expire(groups);
    }

    /// Returns the newest map that this client has seen. [`Self::describe`] fetches a fresh one.
    pub fn map(&self) -> Arc<ClusterMap> {
        self.driver.with(|dispatcher| dispatcher.map().clone())
    }

    /// Returns the counts of this client and its clones together.
    pub fn stats(&self) -> ClientStats {
        self.driver.with(|dispatcher| dispatcher.stats())
    }

    /// Gives all the steps of a call that changes no data one timeout.
    pub(crate) async fn in_time<T>(
        &self,
        steps: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let too_late = kore_model::NotAttempted::Unavailable { partition: None };
        tokio::time::timeout(self.timeout, steps).await.unwrap_or(Err(too_late.into()))
    }

    pub(crate) async fn commit_for_receipt(&self, batch: Batch) -> Result<Receipt, Error> {
        Ok(self.commit(batch).await?.receipt)
    }

    async fn version(&self, batch: Batch) -> Result<Version, Error> {
        match self.commit_for_receipt(batch).await?.writes[..] {
            [WriteResult::Version(version)] => Ok(version),
            _ => Err(UnknownOutcome::Interrupted.into()),
        }
    }
}
