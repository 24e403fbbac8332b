//! Tells whether a committed offset is *stable*: no open transaction can still change it.
//!
//! A partition's new owner never waits, because such a transaction has been fenced. But a consumer may
//! also assign itself the partition, or read the offset again after a rebalance that left it the
//! partition. It must then wait, as in Kafka, or it would process the same events again.
//!
//! A row for each group and partition names the transactional IDs that commit it, and the fencing
//! token that they rely on. It changes only when those do, so most transactions just read it.

use std::collections::BTreeMap;

use bytes::Bytes;
use kore_model::transaction::{TransactionBatch, TransactionKey, TransactionTable};
use kore_model::{Expect, Name, Row, StreamId, StreamPartition, Timestamp};
use serde::{Deserialize, Serialize};

use crate::host::{Result, encode, get_all, unchanged};
use crate::offsets::{OffsetRow, lasts};
use crate::{Transaction, TransactionCoordinator, TransactionError, TransactionHost, limits};

/// The most IDs in a row. A pool of producers takes turns, so a new ID replaces the oldest that has
/// no such offset in an open transaction.
const IDS_MAX: usize = 8;

/// The value of that row.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Committers {
    token: Bytes,
    ids: Vec<String>,
}

/// Returns those of a group's partitions whose offsets an open transaction may yet commit. Read the
/// offsets after this.
pub async fn unstable_offsets(
    host: &impl TransactionHost,
    group: &Name,
    partitions: &[(StreamId, StreamPartition)],
) -> Result<Vec<(StreamId, StreamPartition)>> {
    let row = |&(stream, partition): &_| OffsetRow(group.clone(), stream, partition);
    let rows: Vec<_> = partitions.iter().map(row).collect();
    let found = get_all(host, rows.iter().map(committers_key).collect()).await?;
    let listed = rows.iter().zip(found).filter_map(|(row, it)| Some((row, decode(&it)?)));
    let listed: Vec<_> = listed.collect();
    let tokens =
        get_all(host, listed.iter().map(|(row, _)| row.key(TransactionTable::Tokens)).collect())
            .await?;

    let (mut transactions, mut unstable) = (BTreeMap::new(), Vec::new());
    for ((row, committers), token) in listed.into_iter().zip(tokens) {
        if token.is_none_or(|it| it.value != committers.token) {
            continue;
        }
        for id in committers.ids {
            if !transactions.contains_key(&id) {
                // This aborts one that has timed out, which another node might still let commit.
                let loaded = TransactionCoordinator::new(host, &id)?.load().await?;
                transactions.insert(id.clone(), loaded.map(|it| it.transaction));
            }
            if transactions[&id].as_ref().is_some_and(|it| it.may_commit(row, &committers.token)) {
                unstable.push((row.1, row.2));
                break;
            }
        }
    }
    Ok(unstable)
}

impl<H: TransactionHost> TransactionCoordinator<'_, H> {
    /// Adds to `batch` the write that lists this ID, unless the row that was `found` does so for long
    /// enough after `now`.
    pub(crate) async fn list_committer(
        &self,
        mut batch: TransactionBatch,
        (row, found): (&OffsetRow, &Option<Row>),
        token: Bytes,
        now: Timestamp,
    ) -> Result<TransactionBatch> {
        let mut ids = decode(found).filter(|it| it.token == token).unwrap_or_default().ids;
        if ids.iter().any(|it| it == self.id) && lasts(found, now) {
            return Ok(batch);
        }
        ids.retain(|it| it != self.id);
        if ids.len() >= IDS_MAX {
            let (nth, key, still_idle) = self.oldest_idle(&ids, row, &token).await?;
            ids.remove(nth);
            batch = batch.expect(key, still_idle);
        }
        ids.insert(0, self.id.into());
        let (key, value) = (committers_key(row), encode(&Committers { token, ids }));
        let batch = batch.expect(key.clone(), unchanged(found));
        Ok(batch.put_with_ttl(key, value, limits::ID_LIFETIME))
    }

    /// Finds the last of `ids` that cannot commit the offset, and the condition that this is still so.
    /// If all can, the producer must try again later.
    async fn oldest_idle(
        &self,
        ids: &[String],
        row: &OffsetRow,
        token: &Bytes,
    ) -> Result<(usize, TransactionKey, Expect)> {
        for (nth, id) in ids.iter().enumerate().rev() {
            let other = TransactionCoordinator::new(self.host, id)?;
            match other.load().await? {
                Some(it) if it.transaction.may_commit(row, token) => {}
                it => return Ok((nth, other.key, it.map_or(Expect::Absent, |it| it.unchanged))),
            }
        }
        Err(TransactionError::Contended)
    }

    /// Whether this ID kept its places until `transaction` had these offsets. From then on no other
    /// can take them. A row with another token does not matter, as the transaction is fenced.
    pub(crate) async fn is_still_listed(
        &self,
        transaction: &Transaction,
        rows: Vec<&OffsetRow>,
    ) -> Result<bool> {
        let found = get_all(self.host, rows.iter().map(|it| committers_key(it)).collect()).await?;
        let is_left_out = |row, it: Committers| {
            transaction.may_commit(row, &it.token) && !it.ids.iter().any(|id| id == self.id)
        };
        Ok(!rows
            .iter()
            .zip(&found)
            .any(|(row, it)| decode(it).is_some_and(|it| is_left_out(row, it))))
    }
}

impl Transaction {
    /// Whether it has an offset for `row` that relies on `token`.
    fn may_commit(&self, row: &OffsetRow, token: &Bytes) -> bool {
        self.offsets.get(row).is_some_and(|it| it.token == token)
    }
}

fn committers_key(row: &OffsetRow) -> TransactionKey {
    row.key(TransactionTable::Committers)
}

fn decode(row: &Option<Row>) -> Option<Committers> {
    postcard::from_bytes(&row.as_ref()?.value).ok()
}
