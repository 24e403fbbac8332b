//! Validating a batch of a Kafka transaction, and splitting it into sub-batches.

use bytes::Bytes;
use kore_model::limits::{self, at_most};
use kore_model::transaction::{
    Publication, TransactionBatch, TransactionKey, TransactionPart, TransactionTable,
};
use kore_model::{Catalog, EventLogId, Expect, Invalid, RequestId};
use kore_partition::{
    AddLocking, BatchPart, ChangeRef, KeyRef, RequestIdPart, StagedRows, SubBatchHeader,
    check_staged,
};

use super::locate::writable_stream;
use super::split::{Parts, Split};
use super::{BatchPlan, PART_BYTES};

/// The largest batch, which has room for a batch's events and their framing.
const BYTES_MAX: usize = 2 * limits::BATCH_BYTES;

impl BatchPlan {
    /// Like [`Self::new`], for a batch of a Kafka transaction.
    pub fn of_transaction(catalog: &Catalog, batch: &TransactionBatch) -> Result<Self, Invalid> {
        at_most("a transaction's number of parts", batch.parts.len(), limits::TRANSACTION_PARTS)?;
        let size = batch.parts.iter().map(check_part).sum::<Result<_, _>>()?;
        at_most("a batch's size in bytes", size, BYTES_MAX)?;
        let (Some((first, _)), Some(id)) = (batch.parts.first(), batch.id) else {
            return Err(Invalid::Malformed("the batch is empty, or has no request ID".into()));
        };
        let keys = Vec::from_iter(batch.parts.iter().map(|(key, _)| key.stored()));
        let mut all = Vec::from_iter((0..).zip(&batch.parts).zip(&keys));
        // Publishing may take several commands, and only the last of them may apply the other parts.
        all.sort_by_key(|((_, (_, part)), _)| !matches!(part, TransactionPart::Publish(_)));
        let mut parts = Parts::default();
        for ((number, (key, part)), stored) in all {
            let group = catalog.layout().group_of(catalog.partition_of_key(&key.routing_key));
            parts.push(group, number, locate(catalog, key, stored, part)?);
        }
        // A node generates each ID for one batch, so no fingerprint is needed to notice a reuse.
        let id = Some(RequestIdPart::new(catalog, &RequestId::Generated(id), [0; _]));
        let home_partition = catalog.partition_of_key(&first.routing_key);
        let home = catalog.layout().group_of(home_partition);
        let split = Split {
            home,
            home_partition,
            id_at: Some(home),
            header: SubBatchHeader { id, read_limit: None },
            adds: AddLocking::Shared,
            bytes: size + batch.parts.len() * PART_BYTES,
        };
        let mut plan = split.write(&mut parts, Vec::with_capacity(size));
        plan.metas_mut().for_each(|meta| meta.adds &= !batch.is_cleanup);
        Ok(plan)
    }
}

/// Checks a part, and returns its size.
fn check_part((key, part): &(TransactionKey, TransactionPart)) -> Result<usize, Invalid> {
    let value = match part {
        TransactionPart::Put { value, ttl } => {
            ttl.map(kore_model::Lifetime::try_from).transpose()?;
            if key.table == TransactionTable::Staged {
                check_staged(value).map(|()| value.len())?
            } else {
                let what = "a transaction's topics and offsets in bytes";
                at_most(what, value.len(), limits::VALUE_BYTES)?
            }
        }
        TransactionPart::Expect(Expect::Value(value)) => value.len(),
        TransactionPart::Publish(it) => {
            let what = "a transaction's number of record batches";
            at_most(what, it.rows as usize, limits::STAGED_ROWS).and(Ok(0))?
        }
        TransactionPart::Expect(_) | TransactionPart::Delete => 0,
    };
    Ok(key.check()? + value)
}

fn locate<'a>(
    catalog: &Catalog,
    key: &TransactionKey,
    stored: &'a Bytes,
    part: &'a TransactionPart,
) -> Result<BatchPart<'a>, Invalid> {
    let row = KeyRef { table: key.table.id(), bytes: stored };
    Ok(match part {
        TransactionPart::Expect(expect) => BatchPart::Expect(row, expect.into()),
        TransactionPart::Put { value, ttl } => {
            BatchPart::Write(row, ChangeRef::Put { value, ttl: *ttl })
        }
        TransactionPart::Delete => BatchPart::Write(row, ChangeRef::Delete),
        &TransactionPart::Publish(Publication { ref stream, stream_id, partition, rows }) => {
            let info = writable_stream(catalog, stream)?;
            let holder = catalog.cluster_partition(info, partition)?;
            if info.id != stream_id || holder != catalog.partition_of_key(&key.routing_key) {
                return Err(Invalid::UnknownStream(stream.clone()));
            }
            BatchPart::Publish(StagedRows {
                prefix: stored,
                count: rows,
                log: EventLogId { stream: stream_id, partition: holder },
                is_first_log: catalog.layout().rank(holder) == 0,
                partition,
            })
        }
    })
}
