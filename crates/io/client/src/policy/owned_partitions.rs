//! The partitions that one member of a group owns, and its position in each.
//!
//! A delivered event stays *uncommitted* until its offset is known to have committed, even if the
//! member loses the partition meanwhile. So a batch that has an event's effects always has its
//! offset too, and the cluster aborts that batch if another member has processed the event.

use std::collections::BTreeMap;
use std::mem::take;

use kore_model::group::Assignment;
use kore_model::{Generation, Offset, PartitionCommit, StreamPartition};
use kore_wire::{ReadPosition, Start};

/// One consumer's assigned partitions and uncommitted offsets.
#[derive(Debug, Default)]
pub struct OwnedPartitions {
    partitions: BTreeMap<StreamPartition, OwnedPartition>,
    uncommitted: BTreeMap<StreamPartition, PartitionCommit>,
    /// A batch was sent with the uncommitted offsets, and is not known to have committed.
    is_commit_pending: bool,
}

#[derive(Debug)]
struct OwnedPartition {
    generation: Generation,
    /// `None` until the group's committed offset has been fetched.
    cursor: Option<Cursor>,
}

#[derive(Clone, Copy, Debug)]
struct Cursor {
    committed: Offset,
    next: Start,
}

impl OwnedPartitions {
    /// Applies an assignment. A partition that was assigned again in a later generation may have
    /// had other owners in between, so it must be initialized again.
    pub fn assign(&mut self, assignment: &Assignment) {
        self.partitions
            .retain(|partition, it| assignment.partitions.get(partition) == Some(&it.generation));
        for (&partition, &generation) in &assignment.partitions {
            self.partitions.entry(partition).or_insert(OwnedPartition { generation, cursor: None });
        }
    }

    /// Returns the partitions whose committed offsets must be fetched before they can be read.
    pub fn uninitialized(&self) -> impl Iterator<Item = (StreamPartition, Generation)> {
        self.partitions
            .iter()
            .filter(|(_, it)| it.cursor.is_none())
            .map(|(&p, it)| (p, it.generation))
    }

    /// Sets a partition's position. `committed` must have been fetched after
    /// [`Self::uninitialized`] last returned the partition.
    pub fn initialize(&mut self, partition: StreamPartition, committed: Option<Offset>) {
        let next = committed.map_or(Start::OLDEST, Start::Offset);
        let cursor = Cursor { committed: committed.unwrap_or_default(), next };
        self.partitions.entry(partition).and_modify(|owned| owned.cursor = Some(cursor));
    }

    /// Returns the position in each initialized partition.
    pub fn positions(&self) -> Vec<ReadPosition> {
        let position = |(&partition, owned): (_, &OwnedPartition)| {
            Some(ReadPosition { partition, start: owned.cursor?.next })
        };
        self.partitions.iter().filter_map(position).collect()
    }

    /// Records that the application has been given the partition's events before `offset`.
    pub fn deliver(&mut self, partition: StreamPartition, offset: Offset) {
        let OwnedPartition { generation, cursor } =
            self.partitions.get_mut(&partition).expect("only owned partitions are read");
        let cursor = cursor.as_mut().expect("only initialized partitions are read");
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

    /// Records that a batch is about to be sent with the [`Self::uncommitted`] offsets.
    pub fn begin_commit(&mut self) {
        self.is_commit_pending = true;
    }

    /// Marks the uncommitted offsets as committed. Returns those of partitions that this member
    /// still owns.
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

    /// If a commit was begun and is not known to have succeeded, goes back to the group's committed
    /// offsets. Returns whether it did.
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
