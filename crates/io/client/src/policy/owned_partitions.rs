//! The partitions that one member of a group owns, and its position in each.
//!
//! A delivered event stays *uncommitted* until its offset is known to have committed, even if the
//! member loses the partition meanwhile. So a batch that has an event's effects always has its
//! offset too, and the cluster aborts that batch if another member has processed the event.

use std::collections::BTreeMap;
use std::mem::take;

use hashbrown::HashMap;
use itertools::Itertools;
use kore_model::group::Assignment;
use kore_model::{Generation, Offset, PartitionCommit, StreamPartition};
use kore_wire::{ReadPosition, Start};

/// No partition is assigned in it, so a commit that has it is fenced.
const NO_GENERATION: Generation = Generation(0);

/// One consumer's assigned partitions and uncommitted offsets.
#[derive(Debug, Default)]
pub struct OwnedPartitions {
    /// Every page looks these two up several times. What leaves them is sorted by partition.
    partitions: HashMap<StreamPartition, OwnedPartition>,
    uncommitted: HashMap<StreamPartition, PartitionCommit>,
    /// A batch was sent with the uncommitted offsets, and is not known to have committed.
    is_commit_pending: bool,
}

#[derive(Debug)]
struct OwnedPartition {
    generation: Generation,
    /// `None` until the group's committed offset has been fetched.
    cursor: Option<Cursor>,
    is_paused: bool,
    /// A seek since a commit failed. The rewind goes here, and not to the committed offset.
    sought: Option<Offset>,
    /// Whether the group is known to have a committed offset.
    has_offset: bool,
    /// Where the oldest event was, if reading began there. Without a committed offset, a rewind goes here.
    first: Option<Offset>,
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
            self.partitions.entry(partition).or_insert(OwnedPartition {
                generation,
                cursor: None,
                is_paused: false,
                sought: None,
                has_offset: false,
                first: None,
            });
        }
    }

    /// The member has been removed. No later membership may commit what this one was given.
    pub fn end_membership(&mut self) {
        self.partitions.clear();
        self.uncommitted.values_mut().for_each(|it| it.generation = NO_GENERATION);
    }

    /// Returns the partitions whose committed offsets must be fetched before they can be read.
    pub fn uninitialized(&self) -> impl Iterator<Item = (StreamPartition, Generation)> {
        self.partitions
            .iter()
            .filter(|(_, it)| it.cursor.is_none())
            .map(|(&p, it)| (p, it.generation))
            .sorted_unstable()
    }

    /// Sets a partition's position. `committed` must have been fetched after
    /// [`Self::uninitialized`] last returned the partition.
    pub fn initialize(&mut self, partition: StreamPartition, committed: Option<Offset>) {
        let Some(owned) = self.partitions.get_mut(&partition) else { return };
        let next = committed.or(owned.first).map_or(Start::OLDEST, Start::Offset);
        owned.cursor = Some(Cursor { committed: committed.unwrap_or_default(), next });
        owned.has_offset = committed.is_some();
        if let Some(offset) = owned.sought.take() {
            self.uncommitted.remove(&partition);
            self.deliver(partition, offset);
        }
    }

    /// Returns the partitions that [`Self::assign`] would take away, even if only for a moment.
    pub fn lost_in(&self, assignment: &Assignment) -> Vec<StreamPartition> {
        let owned = self.partitions.iter();
        let lost = owned.filter(|(p, it)| assignment.partitions.get(p) != Some(&it.generation));
        lost.map(|(&partition, _)| partition).sorted_unstable().collect()
    }

    /// Does nothing if the partition is not owned.
    pub fn set_paused(&mut self, partition: StreamPartition, is_paused: bool) {
        self.partitions.entry(partition).and_modify(|owned| owned.is_paused = is_paused);
    }

    pub fn is_paused(&self, partition: StreamPartition) -> bool {
        self.partitions.get(&partition).is_some_and(|owned| owned.is_paused)
    }

    /// Whether the member owns the partition, and does not know that this event is committed.
    pub fn awaits(&self, partition: StreamPartition, offset: Offset) -> bool {
        let owned = self.partitions.get(&partition);
        owned.is_some_and(|it| it.cursor.is_none_or(|cursor| cursor.committed <= offset))
    }

    /// Moves the position, and with it the offset that the next commit has. That is never less than
    /// the committed offset. Returns false if the partition is not owned. If it is, it must have been
    /// initialized.
    pub fn seek(&mut self, partition: StreamPartition, offset: Offset) -> bool {
        let Some(owned) = self.partitions.get_mut(&partition) else { return false };
        let uncommitted = self.uncommitted.get(&partition);
        owned.sought = self.is_commit_pending.then_some(offset);
        // An offset from an earlier generation stays, so that its events' batch is fenced.
        if uncommitted.is_some_and(|it| it.generation == owned.generation) {
            self.uncommitted.remove(&partition);
        }
        self.deliver(partition, offset);
        true
    }

    /// Returns the position in each initialized partition.
    pub fn positions(&self) -> Vec<ReadPosition> {
        let position = |(&partition, owned): (_, &OwnedPartition)| {
            Some(ReadPosition { partition, start: owned.cursor?.next })
        };
        self.partitions
            .iter()
            .filter_map(position)
            .sorted_unstable_by_key(|it| it.partition)
            .collect()
    }

    /// Records that the application is about to be given the partition's events from `offset` on.
    pub fn begin_delivery(&mut self, partition: StreamPartition, offset: Offset) {
        let owned = self.partitions.get_mut(&partition).expect("only owned partitions are read");
        if owned.cursor.is_some_and(|it| it.next == Start::OLDEST) {
            owned.first = Some(offset);
        }
    }

    /// Returns the commits that fix where the group starts, in the partitions that were read without
    /// a committed offset.
    pub fn starts(&self) -> Vec<PartitionCommit> {
        let start = |commit: PartitionCommit| {
            let owned = self.partitions.get(&commit.partition).filter(|it| !it.has_offset)?;
            Some(PartitionCommit { offset: owned.first?, ..commit })
        };
        self.uncommitted().filter_map(start).collect()
    }

    /// Records that the application has been given the partition's events before `offset`.
    pub fn deliver(&mut self, partition: StreamPartition, offset: Offset) {
        let OwnedPartition { generation, cursor, .. } =
            self.partitions.get_mut(&partition).expect("only owned partitions are read");
        let cursor = cursor.as_mut().expect("only initialized partitions are read");
        cursor.next = Start::Offset(offset);
        let commit = PartitionCommit {
            partition,
            generation: *generation,
            expected: Some(cursor.committed),
            // After a seek, the position can be behind the committed offset.
            offset: offset.max(cursor.committed),
        };
        let uncommitted = self.uncommitted.entry(partition).or_insert(commit);
        uncommitted.offset = uncommitted.offset.max(offset);
    }

    pub fn uncommitted(&self) -> impl Iterator<Item = PartitionCommit> {
        self.uncommitted.values().copied().sorted_unstable_by_key(|it| it.partition)
    }

    /// Returns the uncommitted offsets of only what was delivered since each partition was last assigned.
    pub fn still_owned(&self) -> Vec<PartitionCommit> {
        let own_part = |commit: PartitionCommit| {
            let &OwnedPartition { generation, cursor, .. } =
                self.partitions.get(&commit.partition)?;
            match cursor {
                _ if generation == commit.generation => Some(commit),
                Some(Cursor { committed, next: Start::Offset(offset) }) if offset > committed => {
                    Some(PartitionCommit {
                        generation,
                        expected: Some(committed),
                        offset,
                        ..commit
                    })
                }
                _ => None,
            }
        };
        self.uncommitted().filter_map(own_part).collect()
    }

    /// Records that a batch is about to be sent with the [`Self::uncommitted`] offsets. Unless
    /// [`Self::mark_committed`] follows, the next rewind undoes every uncommitted delivery and seek.
    pub fn begin_commit(&mut self) {
        self.is_commit_pending = true;
        for &partition in self.uncommitted.keys() {
            self.partitions.entry(partition).and_modify(|owned| owned.sought = None);
        }
    }

    /// Marks the uncommitted offsets as committed. Returns those of partitions that this member
    /// still owns.
    pub fn mark_committed(&mut self) -> Vec<PartitionCommit> {
        self.is_commit_pending = false;
        let commits = self.still_owned();
        self.uncommitted.clear();
        self.mark_partly_committed(&commits);
        commits
    }

    /// Returns the commits for only those uncommitted events that are before `ends`.
    pub fn uncommitted_before(
        &self,
        ends: &BTreeMap<StreamPartition, Offset>,
    ) -> Vec<PartitionCommit> {
        let shorten = |(partition, &offset): (_, &Offset)| {
            let commit = self.uncommitted.get(partition).expect("these events are uncommitted");
            assert!(offset <= commit.offset, "only delivered events can be committed");
            PartitionCommit { offset, ..*commit }
        };
        ends.iter().map(shorten).collect()
    }

    /// Records that a batch has committed with [`Self::uncommitted_before`] or [`Self::starts`].
    pub fn mark_partly_committed(&mut self, commits: &[PartitionCommit]) {
        for commit in commits {
            if let Some(rest) = self.uncommitted.remove(&commit.partition)
                && rest.offset > commit.offset
            {
                let rest = PartitionCommit { expected: Some(commit.offset), ..rest };
                self.uncommitted.insert(commit.partition, rest);
            }
            let owned = self.partitions.get_mut(&commit.partition);
            if let Some(owned) = owned.filter(|owned| owned.generation == commit.generation)
                && let Some(cursor) = &mut owned.cursor
            {
                (cursor.committed, owned.has_offset) = (commit.offset, true);
            }
        }
    }

    /// Goes back to `offset`, which must be the partition's first uncommitted event. Its next commit
    /// expects the same committed offset as the last did, so it is aborted if that has moved.
    pub fn rewind_partition(&mut self, partition: StreamPartition, offset: Offset) {
        self.uncommitted.remove(&partition);
        if let Some(cursor) = self.partitions.get_mut(&partition).and_then(|it| it.cursor.as_mut())
        {
            cursor.next = Start::Offset(offset);
        }
    }

    /// Has a paused partition initialized again, if the group has committed more than it knows of.
    /// Returns whether it did.
    pub fn forget_if_behind(&mut self, partition: StreamPartition, committed: Offset) -> bool {
        let owned = self.partitions.get_mut(&partition).filter(|it| it.is_paused);
        owned.is_some_and(|owned| owned.cursor.take_if(|it| it.committed < committed).is_some())
    }

    /// If a commit was begun and is not known to have succeeded, goes back to the group's committed
    /// offsets. Returns whether it did.
    pub fn rewind(&mut self) -> bool {
        let is_lost = take(&mut self.is_commit_pending);
        if is_lost {
            self.uncommitted.retain(|partition, _| {
                let Some(owned) = self.partitions.get_mut(partition) else { return false };
                owned.cursor = None;
                owned.sought.is_some()
            });
        }
        is_lost
    }
}
