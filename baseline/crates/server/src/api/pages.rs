//! Reads pages of events from this node's replicas.

use std::sync::Arc;

use kore_control::ClusterMap;
use kore_model::{Invalid, Name, Offset, PartitionId, Refusal, StreamId, StreamPartition};
use kore_storage::{Error, EventStore, Fetched};
use kore_wire::{Page, Position, Start};
use tracing::warn;

use crate::halt;
use crate::node::Node;

/// A consumer's place in one stream partition.
#[derive(Clone, Copy, Debug)]
pub struct Cursor {
    pub stream: StreamId,
    pub partition: StreamPartition,
    /// The cluster's partition that carries it.
    pub carrier: PartitionId,
    /// An offset, from the first page on.
    pub at: Start,
}

impl Cursor {
    pub fn new(map: &ClusterMap, stream: &Name, from: Position) -> Result<Self, Invalid> {
        let stream = map.catalog.stream(stream)?;
        let carrier = map.catalog.locate(stream, from.partition)?;
        Ok(Self { stream: stream.id, partition: from.partition, carrier, at: from.start })
    }

    /// The page is empty if the replica has nothing there yet.
    pub async fn next_page(&mut self, node: &Arc<Node>, max_bytes: usize) -> Result<Page, Refusal> {
        let Self { stream, partition, carrier, at } = *self;
        let first = match at {
            Start::Offset(offset) => offset,
            Start::End => node.events.end(stream, carrier),
            Start::Time(time) => {
                // Taken first, or an event that came between the two would be skipped.
                let end = node.events.end(stream, carrier);
                let find = move |events: &EventStore| events.offset_at(stream, carrier, time);
                self.on_disk(node, find).await?.unwrap_or(end)
            }
        };
        let fetched = match node.events.read_from_memory(stream, carrier, first, max_bytes) {
            Some(fetched) => fetched,
            None => {
                let read =
                    move |events: &EventStore| events.read(stream, carrier, first, max_bytes);
                self.on_disk(node, read).await?
            }
        };
        self.at = Start::Offset(fetched.next);
        Ok(page(partition, first, fetched))
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        node: &Arc<Node>,
        read: impl FnOnce(&EventStore) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Refusal> {
        let node = node.clone();
        let result = tokio::task::spawn_blocking(move || read(&node.events)).await;
        result.expect("a panic ends the process").map_err(|error| match error {
            // A restart rebuilds the events from the write-ahead log.
            Error::Corrupt { .. } | Error::Missing { .. } => halt(error),
            error => {
                warn!(%error, "cannot read events");
                Refusal::Unavailable { partition: Some(self.carrier) }
            }
        })
    }
}

fn page(partition: StreamPartition, first: Offset, fetched: Fetched) -> Page {
    let Fetched { record_batches, next, end } = fetched;
    let batches = match <[_; 1]>::try_from(record_batches) {
        Ok([only]) => only,
        Err(several) => several.concat().into(),
    };
    Page { partition, first, next, end, batches }
}
