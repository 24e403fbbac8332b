//! Aborts a transaction that was open when acknowledged writes may have been lost.
//!
//! EndTxn does not say how much was sent. So after a restore, a `recover` or a `trust-disk`, what is
//! left of a transaction looks like the whole of it. All three change the *term epoch* of each
//! partition that they touch, and a restore also changes the cluster's ID.
//!
//! - The ID's row records the cluster's ID and its own partition's term epoch. If either has changed,
//!   the row may have lost partitions, offsets or the very beginning of a transaction. Its producer
//!   is then fenced, even if the row shows no open transaction. Its EndTxn may be the retry of one that
//!   committed, so the answer is that the outcome is unknown.
//! - It also records each partition's term epoch before anything is staged there.
//! - A term epoch is checked *after* the rows of its partition are read. The commit is conditional
//!   on those rows' versions, which are never given out twice, so a later loss fails it too.

use bytes::Bytes;
use kore_model::Response;
use kore_model::transaction::TransactionRequest;
use serde::{Deserialize, Serialize};

use crate::coordinator::{Loaded, TRIES_MAX};
use crate::host::{Result, call_each};
use crate::late::Senders;
use crate::state::Bump;
use crate::{
    ProducerEpoch, StagingTarget, Transaction, TransactionCoordinator, TransactionError,
    TransactionHost, TransactionState,
};

/// A partition that has the same value at two times has lost nothing in between.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TermEpoch {
    cluster: u64,
    epoch: u64,
}

impl TermEpoch {
    async fn read(host: &impl TransactionHost, routing_key: Bytes) -> Result<Self> {
        match host.call(TransactionRequest::TermEpoch(routing_key)).await {
            Response::Offset(epoch) => Ok(Self { cluster: host.cluster_id(), epoch: epoch.0 }),
            other => Err(other.into()),
        }
    }

    /// Reads that of each target's partition.
    pub async fn of_targets(
        host: &impl TransactionHost,
        targets: &[&StagingTarget],
    ) -> Result<Vec<Self>> {
        let keys = targets.iter().map(|it| it.routing_key.clone()).collect();
        call_each(keys, |key| Self::read(host, key)).await
    }
}

impl<H: TransactionHost> TransactionCoordinator<'_, H> {
    /// Reads the term epoch of the partition that has the ID's row.
    pub(crate) async fn term_epoch(&self) -> Result<TermEpoch> {
        TermEpoch::read(self.host, self.key.routing_key.clone()).await
    }

    /// The answer to an EndTxn whose ID has no row. The row has expired, unless its partition has ever
    /// lost writes.
    pub(crate) async fn missing_row(&self) -> TransactionError {
        match self.term_epoch().await {
            Ok(TermEpoch { epoch: 0, .. }) => TransactionError::UnknownId,
            Ok(_) => TransactionError::OutcomeLost,
            Err(error) => error,
        }
    }

    /// Reads the row, after fencing its producer if the row may have lost writes, unless it `suffices`
    /// as it is.
    pub(crate) async fn load_intact(
        &self,
        suffices: impl Fn(&Transaction) -> bool,
    ) -> Result<Option<Loaded>> {
        for _ in 0..TRIES_MAX {
            let Some(loaded) = self.load().await? else { return Ok(None) };
            let (old, term_epoch) = (&loaded.transaction, self.term_epoch().await?);
            if old.term_epoch == term_epoch || suffices(old) {
                return Ok(Some(loaded));
            }
            // The next epoch would not do, because a lost write may have given it out.
            let new = Transaction {
                producer: ProducerEpoch { id: self.host.new_producer_id(), epoch: 0 },
                previous: Some((old.producer, Bump::Lost)),
                epoch_began: self.host.now(),
                term_epoch,
                senders: Senders::default(),
                ..old.closed(TransactionState::Aborted)
            };
            self.abort(&loaded, &new).await?;
        }
        Err(TransactionError::Contended)
    }
}

impl Transaction {
    /// Whether a partition may have lost some of what was staged. Read the heads before this.
    pub(crate) async fn may_have_lost_records(&self, host: &impl TransactionHost) -> Result<bool> {
        let now = TermEpoch::of_targets(host, &Vec::from_iter(self.partitions.keys())).await?;
        Ok(!self.partitions.values().eq(&now))
    }
}
