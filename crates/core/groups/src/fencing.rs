//! Decides when the coordinator fences the open Kafka transactions that have an offset for a partition.
//!
//! Such a transaction commits only while the partition's *fencing token* exists. The batch that saves
//! a new owner or a reset deletes the token, so that owner need not wait for its predecessor. See
//! `journal/kafka-transactions.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use bytes::Bytes;
use kore_model::transaction::{ThreadRow, TransactionKey, TransactionTable};
use kore_model::{Batch, Generation, Key, Name};

use crate::group::Group;
use crate::streams::StreamPartitionId;

/// One group's partitions that are to be fenced.
#[derive(Debug, Default)]
pub struct Fencing {
    /// The last member to have each partition, even if it has given that up since. A new coordinator
    /// knows only the present owners, and fences the rest when they get one.
    last_owners: BTreeMap<StreamPartitionId, Name>,
    due: BTreeSet<StreamPartitionId>,
    threads: BTreeMap<ThreadRow, bool>,
    /// Whether the row of [`TransactionKey::of_former_members`] is to be written.
    has_former_members: bool,
}

impl Fencing {
    pub fn of_loaded(group: &Group) -> Self {
        let owners = group.owners().map(|it| (it.stream_partition, it.member.clone()));
        Self { last_owners: owners.collect(), ..Self::default() }
    }

    /// Notes offsets that no member committed. An open transaction must not overwrite those.
    pub fn on_reset(&mut self, partitions: Vec<StreamPartitionId>) {
        self.due.extend(partitions);
    }

    /// Notes that the group is being deleted. Its former members may wake at any later time.
    pub fn on_delete(&mut self, group: &Group) {
        self.has_former_members |= group.metadata.generation > Generation(0);
    }

    /// Notes the owners that are about to be saved.
    pub fn on_change(&mut self, group: &Group) {
        self.last_owners.retain(|(stream, _), _| group.metadata.streams.has(*stream));
        for (partition, member) in Self::of_loaded(group).last_owners {
            let last = self.last_owners.insert(partition, member.clone());
            if last != Some(member) {
                self.due.insert(partition);
            }
        }
        if group.members.is_empty() {
            self.last_owners.clear();
        }
    }

    /// Notes rows of Kafka Streams' threads, each with whether it is to exist.
    pub fn on_threads(&mut self, rows: impl IntoIterator<Item = (ThreadRow, bool)>) {
        self.threads.extend(rows);
    }

    /// Adds what is due to the batch that saves the group, or that deletes it unless it `exists`.
    pub fn write(&mut self, group: &str, exists: bool, mut batch: Batch) -> Batch {
        let stored = |key: TransactionKey| Key::new(TransactionTable::TOKENS, key.stored());
        if !exists {
            self.threads.insert(ThreadRow::AllListed, false);
        }
        for (stream, partition) in take(&mut self.due) {
            let key = TransactionKey::of_group(TransactionTable::Tokens, group, stream, partition);
            batch = batch.delete(stored(key));
        }
        for (row, is_kept) in take(&mut self.threads) {
            let key = stored(row.key(group));
            batch = if is_kept { batch.put(key, Bytes::new()) } else { batch.delete(key) };
        }
        if take(&mut self.has_former_members) {
            batch = batch.put(stored(TransactionKey::of_former_members(group)), Bytes::new());
        }
        batch
    }
}
