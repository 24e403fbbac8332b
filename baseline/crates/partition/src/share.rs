//! A share: the parts of one batch that fall on one partition.
//!
//! Each part carries its number among the batch's parts of that kind.

use std::time::Duration;

use bytes::Bytes;
use kore_model::{Change, Event, Expect, Offset, StreamId, StreamPartition, TableId, Timestamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub id: Option<IdShare>,
    pub conditions: Vec<(u32, Check)>,
    pub reads: Vec<(u32, RowKey)>,
    pub writes: Vec<(u32, RowKey, Change)>,
    pub events: Vec<(u32, StagedEvent)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowKey {
    pub table: TableId,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Check {
    Row(RowKey, Expect),
    NextOffset(StreamId, Offset),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagedEvent {
    pub stream: StreamId,
    pub partition: StreamPartition,
    pub event: Event,
}

/// The request ID, which the batch writes like any key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdShare {
    pub digest: [u8; 16],
    /// Of the batch's body, to tell a retry from a reuse.
    pub fingerprint: [u8; 8],
    pub lifetime: IdLifetime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IdLifetime {
    Minted { created: Timestamp },
    Chosen { keep: Duration },
}

/// A table or a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Collection {
    Table(TableId),
    Stream(StreamId),
}

impl Share {
    /// All that a rejected batch writes.
    pub fn id_alone(&self) -> Self {
        Self { id: self.id, ..Self::default() }
    }

    pub(crate) fn collections(&self) -> impl Iterator<Item = Collection> {
        let checked = self.conditions.iter().map(|(_, check)| match check {
            Check::Row(key, _) => Collection::Table(key.table),
            Check::NextOffset(stream, _) => Collection::Stream(*stream),
        });
        checked
            .chain(self.reads.iter().map(|(_, key)| Collection::Table(key.table)))
            .chain(self.writes.iter().map(|(_, key, _)| Collection::Table(key.table)))
            .chain(self.events.iter().map(|(_, staged)| Collection::Stream(staged.stream)))
    }
}
