//! A consumer group's committed offsets, and the rows that store them.
//!
//! All of a group's rows are on one partition, in tables that are not in the catalog. So a client
//! can change them only through an [`OffsetCommit`], and committing any number of offsets adds just
//! one partition to a batch. See `journal/groups.md`.

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

use crate::{Generation, Name, Offset, StreamId, StreamPartition, TableId};

/// The offsets that one member of a group commits in one stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OffsetCommit {
    pub group: Name,
    pub member: Name,
    pub stream: Name,
    pub partitions: Vec<PartitionCommit>,
}

/// Moves a group's committed offset in one stream partition forward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionCommit {
    pub partition: StreamPartition,
    /// The generation in which the member was assigned the partition. If the member has lost the
    /// partition since, even for a moment, the batch is aborted.
    pub generation: Generation,
    /// If set, the committed offset must equal this, where no committed offset counts as 0. Then no
    /// two batches can both commit for the same event. If unset, a committed offset that is already
    /// past `offset` stays where it is.
    pub expected: Option<Offset>,
    /// The new committed offset: that of the first event that has not been processed.
    pub offset: Offset,
}

/// A group's committed offset in one stream partition.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CommittedOffset {
    /// The offset exactly as it was committed. See [`Self::valid_offset`].
    pub offset: Offset,
    /// The metadata that a Kafka consumer committed with the offset.
    pub metadata: String,
}

/// The internal tables that store consumer groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum GroupTable {
    /// Each group's members, as its coordinator wrote them.
    Groups,
    /// Maps a [`GroupTable::key`] to the [`GroupTable::owner`] that may commit that offset.
    Owners,
    /// Maps a [`GroupTable::key`] to a [`CommittedOffset`].
    Offsets,
}

impl GroupTable {
    pub const ALL: [Self; 3] = [Self::Groups, Self::Owners, Self::Offsets];

    /// These IDs count down from `u32::MAX`, which the IDs of users' tables never reach.
    pub fn id(self) -> TableId {
        TableId(u32::MAX - self as u32)
    }

    /// No user can create a table with one of these names.
    pub fn name(self) -> Name {
        Name::new_static(["$groups", "$claims", "$positions"][self as usize])
    }

    /// Returns the key of a group's row for one stream partition.
    pub fn key(group: &str, stream: StreamId, partition: StreamPartition) -> Bytes {
        [group.as_bytes(), &stream.0.to_be_bytes(), &partition.0.to_be_bytes()].concat().into()
    }

    /// Returns the name of the group that a [`Self::key`] is for.
    pub fn group_of(key: &[u8]) -> &[u8] {
        key.split_last_chunk::<8>().map_or(key, |(group, _)| group)
    }

    /// Returns the stream that a [`Self::key`] is for.
    pub fn stream_of(key: &[u8]) -> Option<StreamId> {
        Some(StreamId(key.last_chunk::<8>()?.as_slice().get_u32()))
    }

    /// Returns the value of a row in [`Self::Owners`].
    pub fn owner(member: &str, generation: Generation) -> Bytes {
        [member.as_bytes(), &generation.0.to_be_bytes()].concat().into()
    }

    /// The inverse of [`Self::owner`].
    pub fn split_owner(value: &[u8]) -> (&[u8], Generation) {
        let (member, generation) = value.split_last_chunk().unwrap_or((value, &[0; 4]));
        (member, Generation(u32::from_be_bytes(*generation)))
    }
}

impl CommittedOffset {
    /// Returns a committed offset with no metadata.
    pub fn at(offset: Offset) -> Self {
        Self { offset, metadata: String::new() }
    }

    /// Returns `None` if a Kafka client committed a negative number, as KafkaJS does to reset a
    /// group. Kafka's clients get that number back unchanged. For all others it counts as no
    /// committed offset.
    pub fn valid_offset(&self) -> Option<Offset> {
        i64::try_from(self.offset.0).is_ok().then_some(self.offset)
    }

    /// Returns the value of a row in [`GroupTable::Offsets`].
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
