//! Stages a transaction's record batches, once each and in order.
//!
//! Each record batch is a row on the partition that it is for. A *head* row beside them has the
//! producer's next sequence number, and counts the open transaction's rows. One batch writes both.
//!
//! - A record batch is acknowledged once it is on a majority's disks, so no failover loses it.
//! - The commit is conditional on every head, and *seals* it. So each record batch that is
//!   acknowledged for a transaction that commits is part of that commit.
//! - Every batch that changes staged rows locks their head.
//! - Staged rows have a TTL. If one is gone, the commit fails as a whole.

use std::time::Duration;

use bytes::Bytes;
use kore_model::limits::{BATCH_PARTS, STAGED_ROWS, at_most};
use kore_model::transaction::{
    Publication, TransactionBatch, TransactionKey, TransactionPart, TransactionTable, head_name,
    staged_row,
};
use kore_model::{Event, Expect, Name, Row, StreamId, StreamPartition};
use serde::{Deserialize, Serialize};

use crate::coordinator::TRIES_MAX;
use crate::host::{Result, call_each, encode, get, get_all, try_batch, unchanged};
use crate::{Transaction, TransactionError, TransactionHost, limits};

/// How long staged rows outlast their transaction's timeout, so that a commit that began in time
/// finds them.
const TTL_MARGIN: Duration = Duration::from_secs(10);
/// The same for a head, which also has the sequence number for the producer's next transaction. It is
/// brief, because Flink can use a new producer for each.
const HEAD_TTL_MARGIN: Duration = Duration::from_secs(3600);
/// Sequence numbers wrap around to 0 at this value.
const SEQUENCE_MODULUS: u32 = 1 << 31;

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
}

/// What a transaction has staged for one partition.
pub(crate) struct StagedPartition<'a> {
    transaction: &'a Transaction,
    target: &'a StagingTarget,
    head: Head,
    unchanged: Expect,
}

impl Transaction {
    /// Stages a record batch, or recognizes a retry. `self` may be out of date: if the transaction
    /// has ended since, these events are never published. `admit` is asked about the bytes that the
    /// transaction has on this partition, and those that it would add.
    pub async fn stage(
        &self,
        host: &impl TransactionHost,
        target: &StagingTarget,
        SequencedEvents { first_sequence, digest, events }: SequencedEvents,
        admit: impl Fn(usize, usize) -> Result<()>,
    ) -> Result<StagedPosition> {
        if !self.partitions.contains_key(target) {
            return Err(TransactionError::WrongState);
        }
        let (count, value) = (events.len() as u32, kore_partition::encode_staged(&events));
        drop(events);
        for _ in 0..TRIES_MAX {
            let staged = self.staged(target, get(host, self.head_key(target)).await?);
            let head = staged.head;
            if head.serial != self.serial || head.is_sealed {
                return Err(TransactionError::WrongState);
            }
            let may_have_expired = host.now() > self.epoch_began + HEAD_TTL_MARGIN / 2;
            let behind = head.behind(self.producer.epoch, first_sequence, may_have_expired)?;
            if behind > 0 {
                let is_retry = (count..=head.events).contains(&behind)
                    && (behind > count || digest == head.last_digest);
                return is_retry.then(|| head.position(behind)).ok_or(TransactionError::OutOfOrder);
            }
            let (rows, bytes) = (head.rows as usize + 1, head.bytes + value.len());
            match admit(head.bytes, value.len()) {
                // Its abort would free nothing.
                Err(TransactionError::HoldsRoom)
                    if self.read_staged(host).await?.iter().all(|it| it.head.rows == 0) =>
                {
                    return Err(TransactionError::AwaitsRoom);
                }
                admitted => admitted?,
            }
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
                ..head
            };
            let (key, ttl) = (staged.row_key(head.rows), self.timeout + TTL_MARGIN);
            let batch = staged.replace_head(TransactionBatch::default(), new).put_with_ttl(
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
        let head = row.as_ref().and_then(|row| postcard::from_bytes(&row.value).ok());
        let mut head: Head = head.unwrap_or_default();
        if head.serial < self.serial {
            let serial = self.serial;
            head = Head { serial, is_sealed: false, rows: 0, events: 0, bytes: 0, ..head };
        }
        StagedPartition { transaction: self, target, head, unchanged: unchanged(&row) }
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
    /// By how many events a record batch starts before the next expected.
    fn behind(&self, epoch: i16, first: u32, may_have_expired: bool) -> Result<u32> {
        if self.epoch > Some(epoch) {
            return Err(TransactionError::Fenced);
        } else if self.epoch.is_none() && first != 0 && may_have_expired {
            // As in Kafka, any number may come first. An earlier one that is sent again is then out
            // of order, and its producer aborts.
            return Ok(0);
        }
        match self.next_sequence.wrapping_sub(first) % SEQUENCE_MODULUS {
            _ if self.epoch < Some(epoch) => (first == 0).then_some(0),
            behind => (behind < SEQUENCE_MODULUS / 2).then_some(behind),
        }
        .ok_or(TransactionError::Early)
    }

    fn position(&self, behind: u32) -> StagedPosition {
        let in_transaction = u64::from(self.events - behind);
        StagedPosition { in_transaction, ever: self.events_ever - u64::from(behind) }
    }
}

impl StagedPartition<'_> {
    /// Adds to a transaction's commit the parts that keep any more rows from being staged.
    pub fn seal(&self, batch: TransactionBatch) -> TransactionBatch {
        self.replace_head(batch, Head { is_sealed: true, ..self.head })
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

    fn replace_head(&self, batch: TransactionBatch, new: Head) -> TransactionBatch {
        let key = self.transaction.head_key(self.target);
        let batch = batch.expect(key.clone(), self.unchanged.clone());
        batch.put_with_ttl(key, encode(&new), self.transaction.timeout + HEAD_TTL_MARGIN)
    }

    fn rows_key(&self) -> TransactionKey {
        self.transaction.head_key(self.target).staged_rows(self.transaction.serial)
    }

    fn row_key(&self, nth: u32) -> TransactionKey {
        let rows = self.rows_key();
        TransactionKey { bytes: staged_row(&rows.bytes, nth).into(), ..rows }
    }
}
