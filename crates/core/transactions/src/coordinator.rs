//! The requests that change a transactional ID's row.
//!
//! - Each reads the row, checks the producer's epoch, and writes the row only if it has not changed.
//!   So a producer that has been replaced can change nothing, however late its request runs.
//! - A producer is told that a transaction has ended only once the row says so. An earlier try to
//!   end it in the other way, whose outcome is unknown, can then no longer commit.
//! - A transaction times out when its *lease* expires. That is a row with a TTL, on which the commit is
//!   conditional. So no node's own clock decides, and a stop of the whole cluster does not count.
//! - An open transaction delays nobody, so nothing looks for one that has timed out. The next request
//!   aborts it, and its staged rows expire by themselves.

use std::time::Duration;

use kore_model::limits::{at_most, check_name_size};
use kore_model::transaction::{TransactionBatch, TransactionKey, TransactionTable};
use kore_model::{Expect, Name};

use crate::commit::CommitResult;
use crate::data_loss::TermEpoch;
use crate::host::{Result, get, try_batch, unchanged};
use crate::late::Asked;
use crate::state::Bump;
use crate::stream_threads::StreamThread;
use crate::{
    ProducerConnection, ProducerEpoch, StagingTarget, Transaction, TransactionError,
    TransactionHost, TransactionState, limits,
};

/// How often a request starts again because a row has changed. Each time, another has succeeded.
pub(crate) const TRIES_MAX: usize = 64;

/// Serves one request for a transactional ID. It keeps nothing for the next.
pub struct TransactionCoordinator<'a, H> {
    pub(crate) host: &'a H,
    pub(crate) id: &'a str,
    pub(crate) key: TransactionKey,
    pub(crate) thread: Option<StreamThread>,
    pub(crate) is_kafkajs: bool,
    pub(crate) repeats_offsets: bool,
}

/// The row as it was read.
pub(crate) struct Loaded {
    pub transaction: Transaction,
    pub unchanged: Expect,
}

impl<'a, H: TransactionHost> TransactionCoordinator<'a, H> {
    pub fn new(host: &'a H, id: &'a str) -> Result<Self> {
        at_most("a transactional ID's size in bytes", id.len(), limits::ID_BYTES)?;
        let key = TransactionKey::of_id(TransactionTable::Ids, id);
        Ok(Self { host, id, key, thread: None, is_kafkajs: false, repeats_offsets: true })
    }

    /// Gives the ID to a producer with a new epoch, and aborts any open transaction. `current` is
    /// set if the producer had the ID already.
    pub async fn init(
        &self,
        from: &ProducerConnection,
        current: Option<ProducerEpoch>,
        timeout: Duration,
    ) -> Result<ProducerEpoch> {
        for _ in 0..TRIES_MAX {
            let now = self.host.now();
            let Some(loaded) = self.load_intact(|_| false).await? else {
                let term_epoch = self.term_epoch().await?;
                let mut new =
                    Transaction::new(self.host.new_producer_id(), timeout, now, term_epoch);
                new.name_client(self.host);
                new.senders.name_coordinator(from);
                if try_batch(self.host, self.batch(Expect::Absent, &new)).await? {
                    return Ok(new.producer);
                }
                continue;
            };
            let old = &loaded.transaction;
            match current {
                Some(it) if old.previous.is_some_and(|previous| previous.0 == it) => {
                    return Ok(old.producer);
                }
                Some(it) if it != old.producer => return Err(TransactionError::Fenced),
                Some(_) => {}
                None => self.check_init(from, &old.senders)?,
            }
            let new = Transaction { timeout, ..old.closed(TransactionState::Empty) };
            let mut new = new.bumped(current.map(|_| Bump::Asked), self.host);
            if current.is_none() {
                new.name_client(self.host);
            }
            new.senders.name_coordinator(from);
            if self.abort(&loaded, &new).await? {
                return Ok(new.producer);
            }
        }
        Err(TransactionError::Contended)
    }

    /// Adds partitions to the transaction, which begins if none is open.
    pub async fn add_partitions(
        &self,
        from: &ProducerConnection,
        producer: ProducerEpoch,
        partitions: &[StagingTarget],
    ) -> Result<Transaction> {
        let asked = |it: &StagingTarget| Asked::AddPartition(it.stream.clone(), it.partition);
        let take_over = |old: &Loaded, new: &mut Transaction| {
            let begin = partitions.is_empty().then_some(Asked::Begin);
            self.take_over(from, old, new, partitions.iter().map(asked).chain(begin))
        };
        self.update(producer, partitions, take_over).await
    }

    /// Notes that the producer is about to send a group's offsets. A transaction begins if none is open.
    pub async fn add_group(
        &self,
        from: &ProducerConnection,
        producer: ProducerEpoch,
        group: &str,
    ) -> Result<()> {
        let group = Name::from(group);
        let add = |old: &Loaded, new: &mut Transaction| {
            // KafkaJS does not repeat AddOffsetsToTxn.
            if !self.is_kafkajs {
                self.take_over(from, old, new, [Asked::Begin])?;
            }
            if check_name_size(&group).is_ok() {
                new.senders.await_offsets(&group, from);
            }
            Ok(())
        };
        self.update(producer, &[], add).await.map(drop)
    }

    /// Lets a request change the row only if it is not late, and then names its connection.
    fn take_over(
        &self,
        from: &ProducerConnection,
        old: &Loaded,
        new: &mut Transaction,
        asked: impl IntoIterator<Item = Asked>,
    ) -> Result<()> {
        if *new != old.transaction {
            self.check_change(from, old, asked)?;
            new.senders.name_coordinator(from);
        }
        Ok(())
    }

    /// Returns the producer's open transaction, for records that go to `targets`. The producer added
    /// its partitions by name, so a stream that has been made again takes the place of its namesake.
    pub async fn open_transaction(
        &self,
        producer: ProducerEpoch,
        targets: &[StagingTarget],
    ) -> Result<Transaction> {
        let open = self.load_for(producer).await?.transaction;
        if !open.is_open() {
            return Err(TransactionError::WrongState);
        }
        let lacking = targets.iter().filter(|it| !open.partitions.contains_key(it));
        let namesakes = Vec::from_iter(lacking.filter(|it| open.has_namesake_of(it)).cloned());
        if namesakes.is_empty() {
            return Ok(open);
        }
        let is_same = |_: &Loaded, new: &mut Transaction| {
            (new.serial == open.serial).then_some(()).ok_or(TransactionError::WrongState)
        };
        self.update(producer, &namesakes, is_same).await
    }

    /// Commits or aborts the open transaction, and returns the producer's epoch for the next. That
    /// is a new one if `bumps`, as in version 2 of Kafka's protocol.
    pub async fn end(
        &self,
        from: &ProducerConnection,
        producer: ProducerEpoch,
        commits: bool,
        bumps: bool,
    ) -> Result<ProducerEpoch> {
        let outcome = if commits { TransactionState::Committed } else { TransactionState::Aborted };
        let mut first_serial = None;
        for tries in 0..TRIES_MAX {
            // An epoch names one transaction, so a row that shows its commit is right whatever was lost since.
            let shows_commit = |it: &Transaction| {
                bumps
                    && commits
                    && (it.previous, it.state) == (Some((producer, Bump::Ended)), outcome)
            };
            let Some(loaded) = self.load_intact(shows_commit).await? else {
                return Err(self.missing_row().await);
            };
            let old = &loaded.transaction;
            if old.producer != producer && matches!(old.previous, Some((_, Bump::Lost))) {
                return Err(TransactionError::OutcomeLost);
            }
            let is_open = old.is_open();
            let is_retry = match bumps {
                true => {
                    old.previous == Some((producer, Bump::Ended))
                        // As in Kafka, a producer may abort what has timed out, and then go on.
                        || (old.previous == Some((producer, Bump::Forced)) && !commits)
                }
                false => old.producer == producer && !is_open,
            };
            if is_retry && old.state != outcome {
                return Err(TransactionError::WrongState);
            } else if is_retry {
                // A get sees the row before the records have offsets. A write waits for them.
                let mut same = old.clone();
                same.senders.note_retry(from);
                if try_batch(self.host, self.closing_batch(&loaded, &same)).await? {
                    return Ok(old.producer);
                }
                first_serial.get_or_insert(old.serial);
                continue;
            } else if old.producer != producer {
                return Err(TransactionError::Fenced);
            }
            // A copy of this request may have ended its transaction, and the next may have begun.
            if *first_serial.get_or_insert(old.serial) != old.serial || (commits && !is_open) {
                return Err(TransactionError::WrongState);
            }
            if !self.is_kafkajs {
                self.check_change(from, &loaded, [Asked::End { commits }])?;
            }
            let mut new = old.closed(outcome);
            new.senders.name_coordinator(from);
            if bumps {
                new = new.bumped(Some(Bump::Ended), self.host);
            }
            let result = match commits {
                true => self.commit(old, self.closing_batch(&loaded, &new), tries > 0).await?,
                false if self.abort(&loaded, &new).await? => CommitResult::Done,
                false => CommitResult::Changed,
            };
            match result {
                CommitResult::Done => return Ok(new.producer),
                CommitResult::Impossible if self.force_abort(&loaded).await? => {
                    return Err(TransactionError::Fenced);
                }
                CommitResult::Changed | CommitResult::Impossible => {}
            }
        }
        Err(TransactionError::Contended)
    }

    /// Returns the row, if the ID is known.
    pub async fn describe(&self) -> Result<Option<Transaction>> {
        Ok(self.load().await?.map(|it| it.transaction))
    }

    /// Adds partitions to the producer's transaction and changes it. It begins if none is open.
    pub(crate) async fn update(
        &self,
        producer: ProducerEpoch,
        partitions: &[StagingTarget],
        change: impl Fn(&Loaded, &mut Transaction) -> Result<()>,
    ) -> Result<Transaction> {
        for _ in 0..TRIES_MAX {
            let loaded = self.load_for(producer).await?;
            let old = &loaded.transaction;
            let mut new = old.opened(self.host.now());
            let added = partitions.iter().filter(|it| !new.partitions.contains_key(it));
            let added: Vec<_> = added.collect();
            let term_epochs = TermEpoch::of_targets(self.host, &added).await?;
            new.partitions.extend(added.into_iter().cloned().zip(term_epochs));
            change(&loaded, &mut new)?;
            let count = new.partitions.len() + new.offsets.len().max(new.senders.groups());
            at_most("a transaction's number of partitions and offsets", count, limits::PARTITIONS)?;
            if new == *old {
                return Ok(new);
            }
            let mut batch = self.batch(loaded.unchanged.clone(), &new);
            batch.is_cleanup = old.is_open()
                && partitions.is_empty()
                && self.host.may_grow(self.id, old.encode().len()..new.encode().len());
            if !old.is_open() {
                batch = batch.put_with_ttl(self.lease_key(), "", new.timeout);
            }
            if try_batch(self.host, batch).await? {
                return Ok(new);
            }
        }
        Err(TransactionError::Contended)
    }

    pub(crate) async fn load_for(&self, producer: ProducerEpoch) -> Result<Loaded> {
        let loaded = self.load().await?.ok_or(TransactionError::UnknownId)?;
        (loaded.transaction.producer == producer).then_some(loaded).ok_or(TransactionError::Fenced)
    }

    /// Reads the row, after aborting a transaction that has timed out.
    pub(crate) async fn load(&self) -> Result<Option<Loaded>> {
        for _ in 0..TRIES_MAX {
            let row = get(self.host, self.key.clone()).await?;
            let transaction = row.as_ref().and_then(|row| Transaction::decode(&row.value));
            match transaction.map(|it| Loaded { transaction: it, unchanged: unchanged(&row) }) {
                Some(it) if self.has_timed_out(&it.transaction).await? => {
                    self.force_abort(&it).await?;
                }
                loaded => return Ok(loaded),
            }
        }
        Err(TransactionError::Contended)
    }

    async fn has_timed_out(&self, transaction: &Transaction) -> Result<bool> {
        Ok(transaction.may_have_timed_out(self.host.now())
            && get(self.host, self.lease_key()).await?.is_none())
    }

    pub(crate) fn lease_key(&self) -> TransactionKey {
        TransactionKey { table: TransactionTable::Leases, ..self.key.clone() }
    }

    /// Aborts a transaction that its producer believes to be open. The epoch ends with it, or the
    /// producer's next records would begin another, and commit without the earlier ones.
    async fn force_abort(&self, loaded: &Loaded) -> Result<bool> {
        let new = loaded.transaction.closed(TransactionState::Aborted);
        self.abort(loaded, &new.bumped(Some(Bump::Forced), self.host)).await
    }

    /// Replaces the row with one that has no open transaction, and then frees what was staged.
    pub(crate) async fn abort(&self, loaded: &Loaded, new: &Transaction) -> Result<bool> {
        let is_done = try_batch(self.host, self.closing_batch(loaded, new)).await?;
        if is_done {
            // Whatever this leaves will expire.
            _ = loaded.transaction.discard_staged(self.host).await;
        }
        Ok(is_done)
    }

    fn closing_batch(&self, loaded: &Loaded, new: &Transaction) -> TransactionBatch {
        TransactionBatch { is_cleanup: true, ..self.batch(loaded.unchanged.clone(), new) }
    }

    fn batch(&self, unchanged: Expect, new: &Transaction) -> TransactionBatch {
        let batch = TransactionBatch::default().expect(self.key.clone(), unchanged);
        batch.put_with_ttl(self.key.clone(), new.encode(), limits::ID_LIFETIME)
    }
}
