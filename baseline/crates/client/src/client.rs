//! Batches, and the single reads and writes that are shorthand for them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kore_control::ClusterMap;
use kore_model::{
    Add, Batch, Doubt, Event, Expect, Key, Name, Offset, Outcome, Placed, Receipt, Request,
    RequestId, Response, Row, StreamPartition, Version, Written,
};

use crate::driver::{self, Driver};
use crate::policy::Task;
use crate::{Builder, Counts, Error};

/// A handle to a cluster. Clones share their connections and all that they have learned.
///
/// Every call finds its leader, retries as need be and returns by the timeout. Dropping a call's
/// future does not withdraw it.
#[derive(Clone, Debug)]
pub struct Client {
    pub(crate) driver: Arc<Driver>,
    pub(crate) timeout: Duration,
}

impl Client {
    pub fn builder() -> Builder {
        Builder::default()
    }

    /// [`Builder::connect`], with the default settings.
    pub async fn connect(seeds: impl IntoIterator<Item = impl ToString>) -> Result<Self, Error> {
        Self::builder().connect(seeds).await
    }

    /// A clone whose calls may take this long.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { driver: self.driver.clone(), timeout }
    }

    /// Commits the batch whole or not at all. One that writes is given an ID if it has none.
    ///
    /// [`Outcome::Refused`] means that no copy sent by this call was run. To follow up an
    /// [`Outcome::Unknown`], give the batch an ID from [`Self::mint_id`] first, and resend it.
    pub async fn commit(&self, batch: Batch) -> Outcome {
        match self.call(Request::Batch(batch), self.timeout).await {
            Response::Verdict(verdict) => verdict.into(),
            Response::Refused(refusal) => Outcome::Refused(refusal),
            Response::Unknown(doubt) => Outcome::Unknown(doubt),
            _ => Outcome::Unknown(Doubt::Interrupted),
        }
    }

    /// A new ID for this batch. It can be resent for as long as the cluster's ID window.
    pub fn mint_id(&self, batch: &Batch) -> RequestId {
        self.driver.with(|dispatcher| dispatcher.mint_id(batch, driver::wall()))
    }

    /// Linearizable.
    pub async fn get(&self, key: Key) -> Result<Option<Row>, Error> {
        match self.call(Request::Get(key), self.timeout).await {
            Response::Row(row) => Ok(row),
            other => Err(Error::instead(other)),
        }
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
        Ok(self.receipt(Batch { reads, ..Batch::new() }).await?.reads)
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

    /// Losing is an [`Error::Rejected`], which says what was found instead.
    pub async fn compare_and_set(
        &self,
        key: Key,
        expect: Expect,
        value: impl Into<Bytes>,
    ) -> Result<Version, Error> {
        self.version(Batch::new().expect(key.clone(), expect).put(key, value)).await
    }

    /// Returns the sum if the add is bounded. An unbounded one does not learn it.
    pub async fn add(&self, key: Key, add: Add) -> Result<Option<i64>, Error> {
        match self.receipt(Batch::new().add(key, add)).await?.writes[..] {
            [Written::Counter { value, .. }] => Ok(Some(value)),
            _ => Ok(None),
        }
    }

    pub async fn append(&self, stream: impl Into<Name>, event: Event) -> Result<Placed, Error> {
        match self.receipt(Batch::new().append(stream, event)).await?.events[..] {
            [placed] => Ok(placed),
            _ => Err(Doubt::Interrupted.into()),
        }
    }

    /// The offset that the partition's next event will get. Linearizable.
    pub async fn end_offset(
        &self,
        stream: impl Into<Name>,
        partition: StreamPartition,
    ) -> Result<Offset, Error> {
        let request = Request::EndOffset { stream: stream.into(), partition };
        match self.call(request, self.timeout).await {
            Response::Offset(offset) => Ok(offset),
            other => Err(Error::instead(other)),
        }
    }

    /// What all the calls above are made of.
    pub async fn call(&self, request: Request, timeout: Duration) -> Response {
        self.driver.run(Task::Request(request), timeout).await
    }

    /// The newest map that this client has seen. [`Self::describe`] gets a fresh one.
    pub fn map(&self) -> Arc<ClusterMap> {
        self.driver.with(|dispatcher| dispatcher.map().clone())
    }

    /// For this client and its clones together.
    pub fn counts(&self) -> Counts {
        self.driver.with(|dispatcher| dispatcher.counts())
    }

    async fn receipt(&self, batch: Batch) -> Result<Receipt, Error> {
        match self.call(Request::Batch(batch), self.timeout).await {
            Response::Verdict(Ok(receipt)) => Ok(receipt),
            other => Err(Error::instead(other)),
        }
    }

    async fn version(&self, batch: Batch) -> Result<Version, Error> {
        match self.receipt(batch).await?.writes[..] {
            [Written::Version(version)] => Ok(version),
            _ => Err(Doubt::Interrupted.into()),
        }
    }
}
