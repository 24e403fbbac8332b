//! The requests and the built-in tables on which Kafka's transactions are built. See
//! `journal/kafka-transactions.md`.
//!
//! - The tables have no names in the catalog, so no get, scan or batch can reach them.
//! - An open transaction's events wait as *staged rows*, on the partitions that they are for. The
//!   batch that commits it only names those rows, so a transaction may be far larger than a batch.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::group::{GROUP_SETTINGS_ID, GroupSettingsRow};
use crate::{
    Expect, GeneratedId, GroupTable, Invalid, Name, PartitionId, StreamId, StreamPartition,
    TableId, limits,
};

/// How long an unused transactional ID is remembered, as in Kafka. So are its groups' rows.
pub const ID_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);

/// A [`TransactionRequest`] on its way to a leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionStep {
    pub request: TransactionRequest,
    /// The ID of the disk of the node that made it. Without certificates, that is all that tells a
    /// node's call from a client's.
    pub sender: Option<u64>,
}

/// A request on the rows of transactions. Only nodes send it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransactionRequest {
    Batch(TransactionBatch),
    Get(TransactionKey),
    /// Reads the epoch of the Raft term at this routing key's partition, as a
    /// [`crate::Response::Offset`]. It changes whenever committed entries may have been lost.
    TermEpoch(Bytes),
    /// Reads one page of a partition's [`TransactionTable::Ids`].
    List {
        partition: PartitionId,
        cursor: Bytes,
    },
}

/// An atomic write of those rows. Its home is the partition of its first part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionBatch {
    /// An abort names a part by its index here, as a failed condition.
    pub parts: Vec<(TransactionKey, TransactionPart)>,
    /// The node that runs the request sets this.
    pub id: Option<GeneratedId>,
    /// Whether it leads to the end of an open transaction, which frees its staged rows. A node near
    /// its limit on memory or disk still takes such a batch.
    pub is_cleanup: bool,
}

/// What a [`TransactionBatch`] does with one row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransactionPart {
    Expect(Expect),
    Put {
        value: Bytes,
        ttl: Option<Duration>,
    },
    Delete,
    /// The key is that of the staged rows, without their numbers.
    Publish(Publication),
}

/// Appends the events of the first `rows` staged rows to a stream partition, and deletes those rows.
/// The batch is aborted if one is missing. Its receipt has no offsets for the events.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    pub stream: Name,
    /// A later stream of the same name must not get the events.
    pub stream_id: StreamId,
    pub partition: StreamPartition,
    pub rows: u32,
}

/// A row that transactions use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionKey {
    pub table: TransactionTable,
    pub routing_key: Bytes,
    pub bytes: Bytes,
}

/// The tables that transactions use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransactionTable {
    /// Each transactional ID's producer, and its latest transaction.
    Ids,
    /// For each transactional ID, a row that expires when its latest transaction times out.
    Leases,
    /// For each producer and stream partition, its next sequence number and a count of its staged rows.
    Heads,
    /// The record batches of open transactions. None expires while its head is locked.
    Staged,
    /// The fencing token of each group and stream partition. The group's coordinator deletes it when
    /// the partition goes to another member. The table also has each [`ThreadRow`], and each
    /// [`TransactionKey::of_former_members`].
    Tokens,
    /// For each group and stream partition, the transactional IDs that commit its offset.
    Committers,
    /// [`GroupTable::Owners`].
    GroupOwners,
    /// [`GroupTable::Offsets`].
    GroupOffsets,
    /// [`crate::group::GROUP_SETTINGS`].
    GroupSettings,
}

/// A row by which a group's coordinator says which threads of Kafka Streams may commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ThreadRow {
    /// It exists if every member of the last generation was such a thread, so one with no row has
    /// been removed.
    AllListed,
    /// It exists from when the thread joins a generation until it is removed, or misses another.
    Member { process: u128, thread: u32 },
}

impl ThreadRow {
    pub fn key(self, group: &str) -> TransactionKey {
        let name = match self {
            Self::AllListed => "all threads".to_owned(),
            Self::Member { process, thread } => format!("{process:032x}/{thread}"),
        };
        // No name may have the eight bytes of a token's.
        TransactionKey {
            bytes: name.into(),
            ..TransactionKey::of_id(TransactionTable::Tokens, group)
        }
    }
}

impl TransactionRequest {
    /// The size of the values that it writes.
    pub fn value_bytes(&self) -> usize {
        let Self::Batch(batch) = self else { return 0 };
        let sizes = batch.parts.iter().map(|(_, part)| match part {
            TransactionPart::Put { value, .. } => value.len(),
            _ => 0,
        });
        sizes.sum()
    }
}

impl TransactionTable {
    /// What a group's coordinator calls [`Self::Tokens`].
    pub const TOKENS: Name = Name::new_static("$tokens");
    const FIRST_ID: u32 = (1 << 30) + 8;

    pub fn id(self) -> TableId {
        match self {
            Self::GroupOwners => GroupTable::Owners.id(),
            Self::GroupOffsets => GroupTable::Offsets.id(),
            Self::GroupSettings => GROUP_SETTINGS_ID,
            own => TableId(Self::FIRST_ID + own as u32),
        }
    }

    /// Whether the table is one that only transactions use.
    pub fn includes(table: TableId) -> bool {
        (Self::Ids.id()..=Self::Committers.id()).contains(&table)
    }
}

impl TransactionKey {
    pub fn of_id(table: TransactionTable, id: &str) -> Self {
        Self { table, routing_key: id.to_owned().into(), bytes: Bytes::new() }
    }

    /// The key of a group's row for one stream partition.
    pub fn of_group(
        table: TransactionTable,
        group: &str,
        stream: StreamId,
        partition: StreamPartition,
    ) -> Self {
        Self { bytes: GroupTable::key("", stream, partition), ..Self::of_id(table, group) }
    }

    /// The key of the row that says that a group was deleted after it had had members. It never expires.
    pub fn of_former_members(group: &str) -> Self {
        Self { bytes: "former members".into(), ..Self::of_id(TransactionTable::Tokens, group) }
    }

    pub fn of_settings(group: &str, row: GroupSettingsRow) -> Self {
        Self { bytes: row.name().into(), ..Self::of_id(TransactionTable::GroupSettings, group) }
    }

    /// What the keys of one transaction's staged rows begin with, if this is their head's.
    pub fn staged_rows(&self, serial: u64) -> Self {
        let bytes = [&self.bytes[..], &serial.to_be_bytes()].concat().into();
        Self { table: TransactionTable::Staged, routing_key: self.routing_key.clone(), bytes }
    }

    /// Checks the key, and returns its size.
    pub fn check(&self) -> Result<usize, Invalid> {
        let size = self.routing_key.len() + self.bytes.len();
        limits::at_most("a key's size in bytes", size, limits::KEY_BYTES)
    }

    /// The bytes under which the row is stored. They include the routing key, so the rows of
    /// partitions that share a state machine never collide.
    pub fn stored(&self) -> Bytes {
        if matches!(self.table, TransactionTable::GroupOwners | TransactionTable::GroupOffsets) {
            return [&self.routing_key[..], &self.bytes].concat().into();
        }
        crate::routing::qualify(Some(&self.routing_key), &self.bytes).expect("it has a routing key")
    }
}

/// The key of one of [`TransactionKey::staged_rows`].
pub fn staged_row(rows: &[u8], nth: u32) -> Vec<u8> {
    [rows, &nth.to_be_bytes()].concat()
}

/// The key of a [`staged_row`]'s head.
pub fn head_of(staged_row: &[u8]) -> &[u8] {
    &staged_row[..staged_row.len().saturating_sub(size_of::<u64>() + size_of::<u32>())]
}

/// The last part of a head's key. [`stream_of`] reads it.
pub fn head_name(producer: i64, stream: StreamId) -> Bytes {
    format!("{producer:x}/{stream}").into()
}

/// The stream that a [`staged_row`] is for.
pub fn stream_of(staged_row: &[u8]) -> Option<StreamId> {
    let number = head_of(staged_row).rsplit(|&byte| byte == b'/').next()?;
    str::from_utf8(number).ok()?.parse().ok().map(StreamId)
}

/// The stream that a stored row is for, if it is a staged row or one of a group's for a partition.
pub fn stream_of_row(table: TableId, key: &[u8]) -> Option<StreamId> {
    use TransactionTable::{Committers, GroupOffsets, GroupOwners, Staged};
    if table == Staged.id() {
        stream_of(key)
    } else if [GroupOffsets, GroupOwners, Committers].iter().any(|it| it.id() == table) {
        GroupTable::stream_of(key)
    } else {
        None
    }
}

impl TransactionBatch {
    pub fn with(mut self, key: TransactionKey, part: TransactionPart) -> Self {
        self.parts.push((key, part));
        self
    }

    pub fn expect(self, key: TransactionKey, expect: Expect) -> Self {
        self.with(key, TransactionPart::Expect(expect))
    }

    pub fn put(self, key: TransactionKey, value: impl Into<Bytes>) -> Self {
        self.with(key, TransactionPart::Put { value: value.into(), ttl: None })
    }

    pub fn put_with_ttl(self, key: TransactionKey, value: impl Into<Bytes>, ttl: Duration) -> Self {
        self.with(key, TransactionPart::Put { value: value.into(), ttl: Some(ttl) })
    }
}

impl From<TransactionRequest> for crate::Request {
    fn from(request: TransactionRequest) -> Self {
        Self::Transaction(TransactionStep { request, sender: None }.into())
    }
}
