//! Decides when the coordinator fences the open Kafka transactions that have an offset for a partition.
//!
//! Such a transaction commits only while the partition's *fencing token* exists. The batch that saves
//! a new owner or a reset deletes the token, so that owner need not wait for its predecessor. See
//! `journal/kafka-transactions.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use kore_model::transaction::{TransactionKey, TransactionTable};
use kore_model::{Key, Name};

use crate::group::Group;
use crate::streams::StreamPartitionId;

/// One group's partitions that are to be fenced.
#[derive(Debug, Default)]
pub struct Fencing {
    /// The last member to have each partition, even if it has given that up since. A new coordinator
    /// knows only the present owners, and fences the rest when they get one.
    last_owners: BTreeMap<StreamPartitionId, Name>,
    due: BTreeSet<StreamPartitionId>,
}

impl Fencing {
    pub fn of_loaded(group: &Group) -> Self {
        let owners = group.owners().map(|it| (it.stream_partition, it.member.clone()));
        Self { last_owners: owners.collect(), due: BTreeSet::new() }
    }

    /// Notes offsets that no member committed. An open transaction must not overwrite those.
    pub fn on_reset(&mut self, partitions: Vec<StreamPartitionId>) {
        self.due.extend(partitions);
    }

    /// Notes the owners that are about to be saved.
    pub fn on_change(&mut self, group: &Group) {
        self.last_owners.retain(|(stream, _), _| group.metadata.streams.has(*stream));
        for (partition, member) in Self::of_loaded(group).last_owners {
            if self.last_owners.insert(partition, member.clone()) != Some(member) {
                self.due.insert(partition);
            }
        }
        if group.members.is_empty() {
            self.last_owners.clear();
        }
    }

    /// The keys of the tokens that the next batch must delete.
    pub fn take_tokens(&mut self, group: &str) -> impl Iterator<Item = Key> {
        take(&mut self.due).into_iter().map(|(stream, partition)| {
            let key = TransactionKey::of_group(TransactionTable::Tokens, group, stream, partition);
            Key::new(TransactionTable::TOKENS, key.stored())
        })
    }
}
