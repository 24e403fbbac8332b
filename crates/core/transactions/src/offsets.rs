//! A consumer group's offsets in a transaction.
//!
//! Kafka checks the member's generation when it is given the offsets, and then makes the partition's
//! next owner wait for the transaction to end. Kore makes no new owner wait, so the commit must fail
//! once there is one. It is conditional on the partition's *fencing token*, a row that the first
//! transaction to need it creates. The group's coordinator deletes that row before it tells another
//! member that it has the partition. So a new owner reads either the old offset for good, or the new
//! one with all its events.
//!
//! A rebalance that leaves the partition with its member, only revokes it, or gives it back to the
//! same member keeps the token.
//!
//! A member may commit a later offset while the transaction is open, by itself or with another
//! producer. So if the offset's row has changed by the commit, the greater offset wins.

use std::collections::BTreeSet;

use bytes::Bytes;
use kore_model::group::{GroupError, GroupRequest, MemberIdentity, StreamPartitionRef};
use kore_model::transaction::TransactionTable::{
    self, Committers, GroupOffsets, GroupOwners, Tokens,
};
use kore_model::transaction::{TransactionBatch, TransactionKey};
use kore_model::{
    CommittedOffset, Expect, GroupTable, Name, Offset, Row, StreamId, StreamPartition, Timestamp,
    Version,
};
use serde::{Deserialize, Serialize};

use crate::coordinator::{Loaded, TRIES_MAX};
use crate::host::{Result, get_all, try_batch, unchanged};
use crate::{
    ProducerConnection, ProducerEpoch, Transaction, TransactionCoordinator, TransactionError,
    TransactionHost, TransactionState, limits,
};

/// Kafka's -1, which every client takes to mean that no offset has been committed.
const NO_OFFSET: Offset = Offset(u64::MAX);
/// The rows that are missing are written in batches of about this many parts.
const WRITE_PARTS_MAX: usize = 768;

/// An offset that a transaction is to commit.
#[derive(Clone, Debug)]
pub struct TransactionOffset {
    pub partition: StreamPartitionRef,
    pub stream_id: StreamId,
    pub offset: CommittedOffset,
}

/// Names a group's rows for one stream partition.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct OffsetRow(pub Name, pub StreamId, pub StreamPartition);

/// An offset that waits for the commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PendingOffset {
    pub value: Bytes,
    /// The fencing token when the transaction first got an offset for the partition.
    pub token: Bytes,
    /// The version that the offset's row had then. A row from before cluster version 7 has none.
    #[serde(skip)]
    pub replaces: Option<Version>,
}

/// An [`OffsetRow`]'s rows as they were read.
struct GroupRows {
    row: OffsetRow,
    token: Option<Row>,
    owner: Option<Row>,
    offset: Option<Row>,
    committers: Option<Row>,
}

impl<H: TransactionHost> TransactionCoordinator<'_, H> {
    /// Adds offsets to the transaction, which `may_begin` with them in version 2 of Kafka's protocol.
    pub async fn add_offsets(
        &self,
        from: &ProducerConnection,
        producer: ProducerEpoch,
        may_begin: bool,
        group: Name,
        identity: Option<MemberIdentity>,
        offsets: &[TransactionOffset],
    ) -> Result<()> {
        if group.is_empty() {
            return Err(GroupError::InvalidName.into());
        }
        let loaded = self.load_for(producer).await?;
        let current = &loaded.transaction;
        if !current.is_open() && !may_begin {
            return Err(TransactionError::WrongState);
        }
        self.check_offsets(from, &loaded, &group)?;
        let open = current.opened(self.host.now());
        let serial = open.serial;
        let partitions = offsets.iter().map(|it| it.partition.clone()).collect();
        let member = identity.as_ref().filter(|it| it.claims_membership());
        let accepts_unnamed = member.is_none() && self.accepts_unnamed(&group).await?;
        let prepare = GroupRequest::PrepareOffsets {
            identity: identity.clone(),
            partitions,
            accepts_unnamed,
        };
        let mut now = self.host.now();
        for _ in 0..TRIES_MAX {
            let found = self.read_rows(&group, offsets).await?;
            if let Some(member) = member {
                self.check_owners(&group, member, &found).await?;
            }
            match self.host.call_group(group.clone(), prepare.clone()).await {
                Err(GroupError::UnknownMember) if member.is_none() => {
                    return self.refuse_unnamed(from, &open, group).await;
                }
                prepared => prepared?,
            };
            if member.is_none() && !accepts_unnamed && self.has_former_members(&group).await? {
                return self.refuse_unnamed(from, &open, group).await;
            }
            let mut missing =
                TransactionBatch { is_cleanup: current.is_open(), ..TransactionBatch::default() };
            for rows in &found {
                if missing.parts.len() < WRITE_PARTS_MAX {
                    missing.parts.extend(self.write_missing(rows, now).await?.parts);
                }
            }
            if !missing.parts.is_empty() {
                try_batch(self.host, missing).await?;
                // Renew rows only once, however far this node's time is from their leader's.
                now = Timestamp(0);
                continue;
            }
            let add = |old: &Loaded, transaction: &mut Transaction| {
                // A copy of this request may have been answered, and its transaction ended.
                if transaction.serial != serial {
                    return Err(TransactionError::WrongState);
                }
                let is_unproven = self.check_offsets(from, old, &group)?;
                if transaction.senders.has_unproven_offsets(&group) {
                    let replaced = BTreeSet::from_iter(found.iter().map(|it| &it.row));
                    if transaction.offsets.keys().any(|it| it.0 == group && !replaced.contains(it))
                    {
                        transaction.state = TransactionState::AbortOnly;
                    }
                }
                transaction.senders.name_for_group(group.clone(), from, is_unproven);
                for (GroupRows { row, token, offset, .. }, it) in found.iter().zip(offsets) {
                    let token = token.as_ref().expect("none is missing").value.clone();
                    let first = PendingOffset {
                        value: Bytes::new(),
                        token,
                        replaces: offset.as_ref().map(|it| it.version),
                    };
                    let pending = transaction.offsets.entry(row.clone()).or_insert(first);
                    pending.value = it.offset.encode().into();
                }
                Ok(())
            };
            let transaction = self.update(producer, &[], add).await?;
            if self.is_still_listed(&transaction, found.iter().map(|it| &it.row).collect()).await? {
                return Ok(());
            }
        }
        Err(TransactionError::Contended)
    }

    /// The tokens are read first. If the member has not lost a partition by some later time, then its
    /// token is not a successor's.
    async fn read_rows(&self, group: &Name, of: &[TransactionOffset]) -> Result<Vec<GroupRows>> {
        let rows =
            of.iter().map(|it| OffsetRow(group.clone(), it.stream_id, it.partition.partition));
        let rows: Vec<_> = rows.collect();
        let tokens = get_all(self.host, rows.iter().map(|it| it.key(Tokens)).collect()).await?;
        let keys = |it: &OffsetRow| [it.key(GroupOwners), it.key(GroupOffsets), it.key(Committers)];
        let others = get_all(self.host, rows.iter().flat_map(keys).collect()).await?;
        let gather =
            |((row, token), [owner, offset, committers]): (_, &[Option<Row>; 3])| GroupRows {
                row,
                token,
                owner: owner.clone(),
                offset: offset.clone(),
                committers: committers.clone(),
            };
        Ok(rows.into_iter().zip(tokens).zip(others.as_chunks().0).map(gather).collect())
    }

    /// Refuses a member that has lost a partition. A deposed coordinator would not know of that.
    async fn check_owners(
        &self,
        group: &Name,
        identity: &MemberIdentity,
        found: &[GroupRows],
    ) -> Result<()> {
        let is_lost = |row: &Row| {
            let (member, since) = GroupTable::split_owner(&row.value);
            member != identity.member.as_bytes() || since > identity.generation
        };
        if found.iter().flat_map(|it| &it.owner).any(is_lost) {
            return Err(GroupError::StaleGeneration.into());
        }
        // With no owner row to go by, run a read that only the current coordinator can answer.
        if found.iter().any(|it| it.owner.is_none()) {
            let nothing = GroupRequest::FetchOffsets(Some(Vec::new()));
            self.host.call_group(group.clone(), nothing).await?;
        }
        Ok(())
    }

    /// Returns a batch that writes the rows which the transaction relies on, unless they last well
    /// past `now`.
    async fn write_missing(&self, found: &GroupRows, now: Timestamp) -> Result<TransactionBatch> {
        let mut batch = TransactionBatch::default();
        // A group with no offsets would be deleted as idle, and the commit could not tell.
        if found.offset.is_none() {
            let (key, none) = (found.row.key(GroupOffsets), CommittedOffset::at(NO_OFFSET));
            batch = batch.expect(key.clone(), Expect::Absent).put(key, none.encode());
        }
        let token = match &found.token {
            Some(row) => row.value.clone(),
            None => self.host.new_producer_id().to_be_bytes().to_vec().into(),
        };
        if !lasts(&found.token, now) {
            batch = batch.put_with_ttl(found.row.key(Tokens), token.clone(), limits::ID_LIFETIME);
        }
        batch = self.list_committer(batch, (&found.row, &found.committers), token, now).await?;
        if batch.parts.is_empty() {
            return Ok(batch);
        }
        // A request with an old token would otherwise replace the committers of the new one, and
        // so hide their open transactions.
        Ok(batch.expect(found.row.key(Tokens), unchanged(&found.token)))
    }
}

impl Transaction {
    /// Adds the offsets to the transaction's commit, or returns `None` if one has been deleted. If one of
    /// these conditions fails, try again with `rereads`.
    pub(crate) async fn write_offsets(
        &self,
        host: &impl TransactionHost,
        mut batch: TransactionBatch,
        rereads: bool,
    ) -> Result<Option<TransactionBatch>> {
        let rows = self.offsets.keys().filter(|_| rereads);
        let mut found =
            get_all(host, rows.map(|it| it.key(GroupOffsets)).collect()).await?.into_iter();
        for (row, PendingOffset { value, replaces, .. }) in &self.offsets {
            let (offset, mut value) = (valid_offset(value), value.clone());
            let mut expect = replaces.map_or(Expect::Absent, Expect::Version);
            match found.next() {
                Some(None) => return Ok(None),
                Some(Some(changed)) if Some(changed.version) != *replaces => {
                    let committed = valid_offset(&changed.value);
                    expect = Expect::Version(changed.version);
                    if committed > offset {
                        value = changed.value;
                    }
                }
                _ => {}
            }
            batch = batch.expect(row.key(GroupOffsets), expect).put(row.key(GroupOffsets), value);
        }
        Ok(Some(batch))
    }

    /// Adds to the commit the conditions that no offset has been deleted, or is now another member's.
    /// If one fails, it always will.
    pub(crate) fn expect_tokens(&self, batch: TransactionBatch) -> TransactionBatch {
        self.offsets.iter().fold(batch, |batch, (row, PendingOffset { token, .. })| {
            batch.expect(row.key(Tokens), Expect::Value(token.clone()))
        })
    }
}

impl OffsetRow {
    pub fn key(&self, table: TransactionTable) -> TransactionKey {
        TransactionKey::of_group(table, &self.0, self.1, self.2)
    }
}

/// The offset in the value of an offset's row.
fn valid_offset(value: &[u8]) -> Option<Offset> {
    CommittedOffset::decode(value).valid_offset()
}

/// Whether the row exists, and will for much longer than any transaction lasts.
pub(crate) fn lasts(row: &Option<Row>, now: Timestamp) -> bool {
    row.as_ref().and_then(|it| it.expires) > Some(now + limits::ID_LIFETIME / 2)
}
