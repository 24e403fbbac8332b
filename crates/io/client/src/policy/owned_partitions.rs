//! The partitions that one member of a group holds, and how far it has got in each.
//!
//! Whatever has been delivered stays *unsaved* until its position is known to have committed, even
//! if its partition is lost meanwhile. So a batch that has the effects of an event always has its
//! position too, and that is what the cluster turns away if another has dealt with the event.

use std::collections::BTreeMap;
use std::mem::take;

use kore_model::group::{Assignment};
use kore_model::{PartitionCommit, Generation, Offset, StreamPartition};
use kore_wire::{ReadPosition, Start};

#[derive(Debug, Default)]
pub struct OwnedPartitions {
    partitions: BTreeMap<StreamPartition, OwnedPartition>,
    uncommitted: BTreeMap<StreamPartition, PartitionCommit>,
    /// A batch was sent for the unsaved events, and is not known to have committed.
    is_commit_pending: bool,
}

#[derive(Debug)]
struct OwnedPartition {
    generation: Generation,
    /// `None` until the group's position has been read.
    cursor: Option<Cursor>,
}

#[derive(Clone, Copy, Debug)]
struct Cursor {
    committed: Offset,
    next: Start,
}

impl OwnedPartitions {
    /// A partition that was given again in a later generation has had other holders in between.
    pub fn assign(&mut self, assignment: &Assignment) {
        self.partitions
            .retain(|partition, it| assignment.partitions.get(partition) == Some(&it.generation));
        for (&partition, &generation) in &assignment.partitions {
            self.partitions.entry(partition).or_insert(OwnedPartition { generation, cursor: None });
        }
    }

    /// The partitions whose positions must be read before their events can be.
    pub fn uninitialized(&self) -> impl Iterator<Item = (StreamPartition, Generation)> {
        self.partitions
            .iter()
            .filter(|(_, it)| it.cursor.is_none())
            .map(|(&p, it)| (p, it.generation))
    }

    /// `committed` must have been read since the partition was last [`Self::uninitialized`].
    pub fn initialize(&mut self, partition: StreamPartition, committed: Option<Offset>) {
        let next = committed.map_or(Start::OLDEST, Start::Offset);
        let cursor = Cursor { committed: committed.unwrap_or_default(), next };
        self.partitions.entry(partition).and_modify(|owned| owned.cursor = Some(cursor));
    }

    /// Where each partition that has been placed goes on.
    pub fn positions(&self) -> Vec<ReadPosition> {
        let position = |(&partition, owned): (_, &OwnedPartition)| {
            Some(ReadPosition { partition, start: owned.cursor?.next })
        };
        self.partitions.iter().filter_map(position).collect()
    }

    /// The partition's events up to `to` have been handed to the application.
    pub fn deliver(&mut self, partition: StreamPartition, offset: Offset) {
        let OwnedPartition { generation, cursor } =
            self.partitions.get_mut(&partition).expect("it is held");
        let cursor = cursor.as_mut().expect("it has been placed");
        cursor.next = Start::Offset(offset);
        let commit = PartitionCommit {
            partition,
            generation: *generation,
            expected: Some(cursor.committed),
            offset,
        };
        let uncommitted = self.uncommitted.entry(partition).or_insert(commit);
        uncommitted.offset = uncommitted.offset.max(offset);
    }

    pub fn uncommitted(&self) -> impl Iterator<Item = PartitionCommit> {
        self.uncommitted.values().copied()
    }

    /// A batch is about to be sent with what is [`Self::uncommitted`].
    pub fn begin_commit(&mut self) {
        self.is_commit_pending = true;
    }

    /// Takes what is unsaved to have been saved. Returns as much of it as is still this member's.
    pub fn mark_committed(&mut self) -> Vec<PartitionCommit> {
        self.is_commit_pending = false;
        let mark = |commit: PartitionCommit| {
            let owned = self.partitions.get_mut(&commit.partition)?;
            owned.cursor.as_mut().filter(|_| owned.generation == commit.generation)?.committed =
                commit.offset;
            Some(commit)
        };
        take(&mut self.uncommitted).into_values().filter_map(mark).collect()
    }

    /// Goes back to the group's positions if a batch was staked and lost, and says whether it was.
    pub fn rewind(&mut self) -> bool {
        let is_lost = take(&mut self.is_commit_pending);
        if is_lost {
            for partition in take(&mut self.uncommitted).into_keys() {
                self.partitions.entry(partition).and_modify(|owned| owned.cursor = None);
            }
        }
        is_lost
    }
}
