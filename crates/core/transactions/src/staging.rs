//! Stages a transaction's record batches, once each and in order.
//!
//! Each record batch is a row on the partition that it is for. A *head* row beside them has the
//! producer's next sequence number, and counts the open transaction's rows. One batch writes both.
//!
//! - A record batch is acknowledged once it is on a majority's disks, so no failover loses it.
//! - The commit is conditional on every head, and *seals* it. So each record batch that is
//!   acknowledged for a transaction that commits is part of that commit.
//! - A record batch is taken for a retry only if it has the sequence numbers and the digest of one of
//!   this transaction's last five.
//! - One that leaves a gap is deferred until its producer goes back to it, which shows that nothing
//!   earlier will come. A partition with no head then takes it, and any other refuses it.
//! - Every batch that changes staged rows locks their head.
//! - Staged rows have a TTL. If one is gone, the commit fails as a whole.
//! - A stop of the ID's partition prolongs a transaction, while heads elsewhere expire. So once it is long
//!   overdue, a partition with no head may have lost records, and it can only abort.

use std::time::Duration;

use bytes::Bytes;
use kore_model::limits::{BATCH_PARTS, STAGED_ROWS, at_most};
use kore_model::producer_offsets::RECENT_MAX;
use kore_model::transaction::{
    Publication, TransactionBatch, TransactionKey, TransactionPart, TransactionTable, head_name,
    staged_row,
};
use kore_model::{Event, Expect, Name, Row, StreamId, StreamPartition};
use serde::{Deserialize, Serialize};

use crate::coordinator::TRIES_MAX;
use crate::host::{Result, call_each, encode, get, get_all, try_batch, unchanged};
use crate::late::ConnectionId;
use crate::refusal::OwedRecords;
use crate::{
    ClientKind, ProducerConnection, Transaction, TransactionError, TransactionHost, limits,
};

/// How long staged rows outlast their transaction's timeout, so that a commit that began in time
/// finds them.
const TTL_MARGIN: Duration = Duration::from_secs(10);
/// Sequence numbers wrap around to 0 at this value.
pub(crate) const SEQUENCE_MODULUS: u32 = 1 << 31;

/// A stream partition that a transaction writes to.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StagingTarget {
    pub stream: Name,
    pub stream_id: StreamId,
    pub partition: StreamPartition,
    /// It puts a row on the partition that stores the events.
    pub routing_key: Bytes,
}

/// A producer's record batch.
#[derive(Clone, Debug)]
pub struct SequencedEvents {
    pub first_sequence: u32,
    /// Tells a retry from other events with the same sequence numbers.
    pub digest: u64,
    pub events: Vec<Event>,
    /// Whether the producer has gone back to it after a failure on the same connection. It is then the
    /// first of the partition's that is unacknowledged.
    pub is_resent: bool,
    pub client: ClientKind,
}

/// How many of the producer's events were staged for the partition before a record batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StagedPosition {
    pub in_transaction: u64,
    pub ever: u64,
}

/// The value of a head row.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Head {
    /// This is `None` until a record batch has been staged.
    epoch: Option<i16>,
    next_sequence: u32,
    last_digest: u64,
    events_ever: u64,
    /// The transaction that the other fields describe.
    serial: u64,
    is_sealed: bool,
    rows: u32,
    events: u32,
    bytes: usize,
    #[serde(skip)]
    rest: HeadRest,
}

/// What follows a [`Head`] in its row, from cluster version 7. It describes the same transaction.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HeadRest {
    /// The last record batches, newest first.
    recent: [Option<StagedBatch>; RECENT_MAX],
    /// Whether KafkaJS has sent other records under the numbers of staged ones. So those are from a
    /// send that failed, perhaps in an aborted transaction, and must not commit.
    is_disputed: bool,
    /// If set, the staged record batches may be late ones from this connection, so no other may add any.
    only_from: Option<ConnectionId>,
    /// It follows the other fields, from cluster version 9.
    #[serde(skip)]
    owed: Option<OwedRecords>,
}

/// What tells a retry of a record batch from other records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct StagedBatch {
    first_sequence: u32,
    count: u32,
    digest: u64,
}

/// What a transaction has staged for one partition.
pub(crate) struct StagedPartition<'a> {
    transaction: &'a Transaction,
    target: &'a StagingTarget,
    head: Head,
    /// The serial of the last transaction that wrote the head.
    written_in: u64,
    unchanged: Expect,
}

impl Transaction {
    /// Stages a record batch, or recognizes a retry. `self` may be out of date: if the transaction
    /// has ended since, these events are never published. `admit` is asked about the bytes that the
    /// transaction would then have on this partition.
    pub async fn stage(
        &self,
        host: &impl TransactionHost,
        from: &ProducerConnection,
        target: &StagingTarget,
        SequencedEvents { first_sequence, digest, events, is_resent, client }: SequencedEvents,
        admit: impl Fn(usize) -> Result<()>,
    ) -> Result<StagedPosition> {
        if !self.partitions.contains_key(target) {
            return Err(TransactionError::WrongState);
        }
        let (count, value) = (events.len() as u32, kore_partition::encode_staged(&events));
        drop(events);
        let this = Some(StagedBatch { first_sequence, count, digest });
        for _ in 0..TRIES_MAX {
            let staged = self.staged(target, get(host, self.head_key(target)).await?);
            let head = staged.head;
            if head.serial != self.serial || head.is_sealed || staged.may_have_expired(host) {
                return Err(TransactionError::WrongState);
            }
            let is_old = host.now() > self.epoch_began + host.head_ttl_margin() / 2;
            let is_forgotten = head.epoch.is_none() && self.may_have_had_head(target, is_old);
            if is_forgotten && client == ClientKind::Repeating && !self.trusts(from) {
                self.require_records_after(self.serial - 1, from, [(target, first_sequence)])?;
            }
            let behind = match (head.epoch, client) {
                (Some(_), _) => head.behind(self.producer.epoch, first_sequence)?,
                (None, ClientKind::KafkaJs) => Some(0),
                (None, ClientKind::OldSarama) if is_forgotten => Some(0),
                (None, _) => (first_sequence == 0 || is_resent).then_some(0),
            };
            let Some(behind) = behind else {
                return Err(if is_resent {
                    TransactionError::OutOfOrder
                } else {
                    TransactionError::Early
                });
            };
            let is_from_another = head.rest.only_from.is_some_and(|it| it != from.id);
            if behind > 0 {
                let is_staged = behind <= head.events;
                let is_last = (behind, digest) == (count, head.last_digest);
                if is_staged && (is_last || head.rest.recent.contains(&this)) {
                    // Two connections with the same record batch are both late, or neither is.
                    let moved = HeadRest { only_from: Some(from.id), ..head.rest };
                    if is_from_another && !staged.replace_rest(host, moved).await? {
                        continue;
                    }
                    return Ok(head.position(behind));
                }
                let disputed = HeadRest { is_disputed: true, ..head.rest };
                let disputes = is_staged && client != ClientKind::Repeating;
                if disputes && !staged.replace_rest(host, disputed).await? {
                    continue;
                }
            }
            if behind > 0 || is_from_another {
                return Err(TransactionError::OutOfOrder);
            }
            let mut rest = head.rest;
            if client != ClientKind::Repeating && head.rows == 0 && !self.trusts(from) {
                let follows_abort =
                    client == ClientKind::OldSarama && self.has_aborted_since(staged.written_in);
                let may_be_late = is_forgotten || follows_abort;
                rest.only_from = may_be_late.then_some(from.id);
            }
            rest.recent.rotate_right(1);
            rest.recent[0] = this;
            rest.owed = rest.owed.and_then(|it| it.after(first_sequence, count));
            let (rows, bytes) = (head.rows as usize + 1, head.bytes + value.len());
            admit(bytes)?;
            let new = Head {
                epoch: Some(self.producer.epoch),
                next_sequence: (first_sequence + count) % SEQUENCE_MODULUS,
                last_digest: digest,
                events_ever: head.events_ever + u64::from(count),
                rows: at_most("a transaction's number of record batches", rows, STAGED_ROWS)?
                    as u32,
                events: head.events + count,
                bytes: at_most(
                    "a transaction's bytes for one partition",
                    bytes,
                    limits::PARTITION_BYTES,
                )?,
                rest,
                ..head
            };
            let (key, ttl) = (staged.row_key(head.rows), self.timeout + TTL_MARGIN);
            let batch = staged.replace_head(host, TransactionBatch::default(), new).put_with_ttl(
                key,
                value.clone(),
                ttl,
            );
            if try_batch(host, batch).await? {
                return Ok(head.position(0));
            }
        }
        Err(TransactionError::Contended)
    }

    /// Notes that a record batch was refused, and that its producer may send its records again. The
    /// transaction cannot commit without them.
    pub async fn note_owed(
        &self,
        host: &impl TransactionHost,
        target: &StagingTarget,
        first_sequence: u32,
        count: u32,
    ) -> Result<()> {
        for _ in 0..TRIES_MAX {
            let staged = self.staged(target, get(host, self.head_key(target)).await?);
            let head = staged.head;
            let passed = head.behind(self.producer.epoch, first_sequence)?.unwrap_or(0);
            if head.serial != self.serial || head.is_sealed || passed >= count {
                return Ok(());
            }
            let first = first_sequence.wrapping_add(passed) % SEQUENCE_MODULUS;
            let owed = Some(OwedRecords::new(first, count - passed).with(head.rest.owed));
            if staged.replace_rest(host, HeadRest { owed, ..head.rest }).await? {
                return Ok(());
            }
        }
        Err(TransactionError::Contended)
    }

    pub(crate) async fn read_staged(
        &self,
        host: &impl TransactionHost,
    ) -> Result<Vec<StagedPartition<'_>>> {
        let keys = self.partitions().map(|it| self.head_key(it)).collect();
        let rows = get_all(host, keys).await?;
        Ok(self.partitions().zip(rows).map(|(target, row)| self.staged(target, row)).collect())
    }

    /// Deletes the staged rows of a transaction that has been aborted.
    pub(crate) async fn discard_staged(&self, host: &impl TransactionHost) -> Result<()> {
        let staged = self.read_staged(host).await?;
        let ours = staged.iter().filter(|it| it.head.serial == self.serial).collect();
        call_each(ours, |it: &StagedPartition| it.discard(host)).await.map(drop)
    }

    /// Reads a head row. If it describes an earlier transaction, this one has staged nothing.
    fn staged<'a>(&'a self, target: &'a StagingTarget, row: Option<Row>) -> StagedPartition<'a> {
        let head = row.as_ref().and_then(|row| Head::decode(&row.value));
        let mut head: Head = head.unwrap_or_default();
        let written_in = head.serial;
        if head.serial < self.serial {
            let (serial, rest) = (self.serial, HeadRest::default());
            head = Head { serial, is_sealed: false, rows: 0, events: 0, bytes: 0, rest, ..head };
        }
        StagedPartition { transaction: self, target, head, written_in, unchanged: unchanged(&row) }
    }

    fn head_key(&self, target: &StagingTarget) -> TransactionKey {
        TransactionKey {
            table: TransactionTable::Heads,
            routing_key: target.routing_key.clone(),
            bytes: head_name(self.producer.id, target.stream_id),
        }
    }
}

impl Head {
    fn decode(value: &[u8]) -> Option<Self> {
        let (head, rest) = postcard::take_from_bytes(value).ok()?;
        if rest.is_empty() {
            return Some(head);
        }
        let (rest, owed) = postcard::take_from_bytes(rest).ok()?;
        let owed = if owed.is_empty() { None } else { postcard::from_bytes(owed).ok()? };
        Some(Self { rest: HeadRest { owed, ..rest }, ..head })
    }

    /// By how many events a record batch starts before the next expected, or `None` if it starts after.
    fn behind(&self, epoch: i16, first: u32) -> Result<Option<u32>> {
        if self.epoch > Some(epoch) {
            return Err(TransactionError::Fenced);
        }
        Ok(match self.next_sequence.wrapping_sub(first) % SEQUENCE_MODULUS {
            _ if self.epoch < Some(epoch) => (first == 0).then_some(0),
            behind => (behind < SEQUENCE_MODULUS / 2).then_some(behind),
        })
    }

    fn position(&self, behind: u32) -> StagedPosition {
        let in_transaction = u64::from(self.events - behind);
        StagedPosition { in_transaction, ever: self.events_ever - u64::from(behind) }
    }
}

impl StagedPartition<'_> {
    /// Whether its records are known to be other than those that the producer sent.
    pub fn is_disputed(&self) -> bool {
        self.head.rest.is_disputed || self.head.rest.owed.is_some()
    }

    /// Whether all its record batches may be late, while the live ones went to another stream of the
    /// same name. `whole` is the transaction with its dropped streams.
    pub fn may_be_all_late(&self, whole: &Transaction) -> bool {
        self.head.rest.only_from.is_some() && whole.has_namesake_of(self.target)
    }

    /// Whether this transaction may have had a head here that has expired.
    pub fn may_have_expired(&self, host: &impl TransactionHost) -> bool {
        let Transaction { began, timeout, .. } = *self.transaction;
        let (now, margin) = (host.now(), host.head_ttl_margin() / 2);
        self.head.epoch.is_none() && (now > began + timeout + margin || now + margin < began)
    }

    /// Returns false if the head has changed.
    async fn replace_rest(&self, host: &impl TransactionHost, rest: HeadRest) -> Result<bool> {
        let batch = TransactionBatch { is_cleanup: true, ..TransactionBatch::default() };
        try_batch(host, self.replace_head(host, batch, Head { rest, ..self.head })).await
    }

    /// Adds to a transaction's commit the parts that keep any more rows from being staged.
    pub fn seal(&self, host: &impl TransactionHost, batch: TransactionBatch) -> TransactionBatch {
        self.replace_head(host, batch, Head { is_sealed: true, ..self.head })
    }

    pub fn publish(&self, batch: TransactionBatch) -> TransactionBatch {
        let StagingTarget { stream, stream_id, partition, .. } = self.target.clone();
        let publication = Publication { stream, stream_id, partition, rows: self.head.rows };
        batch.with(self.rows_key(), TransactionPart::Publish(publication))
    }

    async fn discard(&self, host: &impl TransactionHost) -> Result<()> {
        for some in Vec::from_iter(0..self.head.rows).chunks(BATCH_PARTS) {
            let parts =
                Vec::from_iter(some.iter().map(|&it| (self.row_key(it), TransactionPart::Delete)));
            let batch = TransactionBatch { parts, id: None, is_cleanup: true };
            // A commit that lost the race may still have its vote on these rows, so wait for its lock.
            try_batch(host, batch.expect(self.transaction.head_key(self.target), Expect::Present))
                .await?;
        }
        Ok(())
    }

    fn replace_head(
        &self,
        host: &impl TransactionHost,
        batch: TransactionBatch,
        new: Head,
    ) -> TransactionBatch {
        let key = self.transaction.head_key(self.target);
        let batch = batch.expect(key.clone(), self.unchanged.clone());
        batch.put_with_ttl(
            key,
            encode(&(new, new.rest, new.rest.owed)),
            self.transaction.timeout + host.head_ttl_margin(),
        )
    }

    fn rows_key(&self) -> TransactionKey {
        self.transaction.head_key(self.target).staged_rows(self.transaction.serial)
    }

    fn row_key(&self, nth: u32) -> TransactionKey {
        let rows = self.rows_key();
        TransactionKey { bytes: staged_row(&rows.bytes, nth).into(), ..rows }
    }
}
