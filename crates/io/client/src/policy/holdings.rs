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
    held: BTreeMap<StreamPartition, Holding>,
    unsaved: BTreeMap<StreamPartition, PartitionCommit>,
    /// A batch was sent for the unsaved events, and is not known to have committed.
    is_staked: bool,
}

#[derive(Debug)]
struct Holding {
    generation: Generation,
    /// `None` until the group's position has been read.
    cursor: Option<Cursor>,
}

#[derive(Clone, Copy, Debug)]
struct Cursor {
    saved: Offset,
    next: Start,
}

impl OwnedPartitions {
    /// A partition that was given again in a later generation has had other holders in between.
    pub fn assign(&mut self, assignment: &Assignment) {
        self.held
            .retain(|partition, it| assignment.partitions.get(partition) == Some(&it.generation));
        for (&partition, &generation) in &assignment.partitions {
            self.held.entry(partition).or_insert(Holding { generation, cursor: None });
        }
    }

    /// The partitions whose positions must be read before their events can be.
    pub fn uninitialized(&self) -> impl Iterator<Item = (StreamPartition, Generation)> {
        self.held.iter().filter(|(_, it)| it.cursor.is_none()).map(|(&p, it)| (p, it.generation))
    }

    /// `saved` must have been read since the partition was last [`Self::unplaced`].
    pub fn initialize(&mut self, partition: StreamPartition, saved: Option<Offset>) {
        let next = saved.map_or(Start::OLDEST, Start::Offset);
        let cursor = Cursor { saved: saved.unwrap_or_default(), next };
        self.held.entry(partition).and_modify(|holding| holding.cursor = Some(cursor));
    }

    /// Where each partition that has been placed goes on.
    pub fn positions(&self) -> Vec<ReadPosition> {
        let position = |(&partition, holding): (_, &Holding)| {
            Some(ReadPosition { partition, start: holding.cursor?.next })
        };
        self.held.iter().filter_map(position).collect()
    }

    /// The partition's events up to `to` have been handed to the application.
    pub fn deliver(&mut self, partition: StreamPartition, offset: Offset) {
        let Holding { generation, cursor } = self.held.get_mut(&partition).expect("it is held");
        let cursor = cursor.as_mut().expect("it has been placed");
        cursor.next = Start::Offset(offset);
        let advance = PartitionCommit {
            partition,
            generation: *generation,
            expected: Some(cursor.saved),
            offset,
        };
        let unsaved = self.unsaved.entry(partition).or_insert(advance);
        unsaved.offset = unsaved.offset.max(offset);
    }

    pub fn uncommitted(&self) -> impl Iterator<Item = PartitionCommit> {
        self.unsaved.values().copied()
    }

    /// A batch is about to be sent with what is [`Self::unsaved`].
    pub fn begin_commit(&mut self) {
        self.is_staked = true;
    }

    /// Takes what is unsaved to have been saved. Returns as much of it as is still this member's.
    pub fn mark_committed(&mut self) -> Vec<PartitionCommit> {
        self.is_staked = false;
        let settle = |advance: PartitionCommit| {
            let holding = self.held.get_mut(&advance.partition)?;
            holding.cursor.as_mut().filter(|_| holding.generation == advance.generation)?.saved =
                advance.offset;
            Some(advance)
        };
        take(&mut self.unsaved).into_values().filter_map(settle).collect()
    }

    /// Goes back to the group's positions if a batch was staked and lost, and says whether it was.
    pub fn rewind(&mut self) -> bool {
        let is_lost = take(&mut self.is_staked);
        if is_lost {
            for partition in take(&mut self.unsaved).into_keys() {
                self.held.entry(partition).and_modify(|holding| holding.cursor = None);
            }
        }
        is_lost
    }
}
