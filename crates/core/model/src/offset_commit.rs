//! How far a consumer group has got, and the rows in which that is kept.
//!
//! All of a group's rows are on one partition, in tables that no catalog names. So a caller can
//! reach them only with an [`PartitionCommit`], and saving any number of positions takes one share.

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

use crate::{Generation, Name, Offset, StreamId, StreamPartition, TableId};

/// The positions that one member of a group saves in one stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OffsetCommit {
    pub group: Name,
    pub member: Name,
    pub stream: Name,
    pub partitions: Vec<PartitionCommit>,
}

/// Moves a group's position in one stream partition forward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionCommit {
    pub partition: StreamPartition,
    /// That in which the member was given the partition. If it has lost it since, even if only
    /// for a moment, the batch is rejected.
    pub generation: Generation,
    /// What the saved position must be, where none counts as 0. With it, no two batches can both
    /// commit for the same event. Without it, a position that is further on stays where it is.
    pub expected: Option<Offset>,
    /// The first event that has not been dealt with.
    pub offset: Offset,
}

/// A saved position.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CommittedOffset {
    /// As it was committed. See [`Self::position`].
    pub offset: Offset,
    /// Whatever a Kafka consumer saved with it.
    pub metadata: String,
}

/// The tables of consumer groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum GroupTable {
    /// Each group's members, as its coordinator wrote them.
    Groups,
    /// By [`GroupTable::key`]: the [`GroupTable::owner`] of whoever may move that position.
    Owners,
    /// By [`GroupTable::key`]: a [`CommittedOffset`].
    Offsets,
}

impl GroupTable {
    pub const ALL: [Self; 3] = [Self::Groups, Self::Owners, Self::Offsets];

    /// Counted down from the top, which the numbers of named tables never reach.
    pub fn id(self) -> TableId {
        TableId(u32::MAX - self as u32)
    }

    /// One that no table can be created with.
    pub fn name(self) -> Name {
        Name::new_static(["$groups", "$claims", "$positions"][self as usize])
    }

    pub fn key(group: &str, stream: StreamId, partition: StreamPartition) -> Bytes {
        [group.as_bytes(), &stream.0.to_be_bytes(), &partition.0.to_be_bytes()].concat().into()
    }

    pub fn owner(member: &str, generation: Generation) -> Bytes {
        [member.as_bytes(), &generation.0.to_be_bytes()].concat().into()
    }
}

impl CommittedOffset {
    pub fn at(offset: Offset) -> Self {
        Self { offset, metadata: String::new() }
    }

    /// `None` if a Kafka client committed a negative number, as KafkaJS does to reset a group.
    /// That is given back to Kafka's clients as it is, and counts as no position for all else.
    pub fn valid_offset(&self) -> Option<Offset> {
        i64::try_from(self.offset.0).is_ok().then_some(self.offset)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut value = Vec::with_capacity(size_of::<Offset>() + self.metadata.len());
        value.put_u64(self.offset.0);
        value.put_slice(self.metadata.as_bytes());
        value
    }

    pub fn decode(mut value: &[u8]) -> Self {
        let offset = Offset(value.try_get_u64().unwrap_or_default());
        Self { offset, metadata: String::from_utf8_lossy(value).into() }
    }
}
