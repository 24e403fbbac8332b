//! Stops a cluster's commits at one restore point, so that its standby can take over with all of them.
//!
//! A batch commits only by its Decide, and a fenced state lets none commit that writes. A restore point is in every
//! group's log, so one that raises the fence has every batch that the cluster will ever acknowledge,
//! whichever nodes lead or restart. Each standby has a fence of its own, which no other can lift.

use kore_model::{FenceChange, RestorePoint};

use crate::sub_batch::SubBatchRef;
use crate::{BatchPart, RaftGroupState, SubBatch, Voter};

impl RaftGroupState {
    pub fn is_fenced(&self) -> bool {
        !self.fenced_for.is_empty()
    }

    /// Whether [`crate::RaftGroupCommand::Fence`] would change nothing.
    pub fn has_fence(&self, change: FenceChange) -> bool {
        change.is_applied_to(&self.fenced_for) && (self.fence_passes_reads || !self.is_fenced())
    }

    /// Whether the point must wait, because a standby could take over at it. That standby would give
    /// the events and changes of an unfinished batch other offsets than they get here.
    pub fn delays_point(&self, point: RestorePoint) -> bool {
        matches!(point.fence, Some(FenceChange::Raise(id)) if self.fenced_for.contains(&id))
            && (self.records.iter().any(|(_, record)| record.is_awaiting_offsets())
                || self.intents.values().any(|it| it.sub_batch.open().writes()))
    }

    /// Whether the fence stops a batch of which this is home's part. One that writes on another group
    /// has a request ID.
    #[inline]
    pub(crate) fn fence_stops(&self, own: &SubBatchRef, voters: &[Voter]) -> bool {
        let only_reads =
            || !own.has_id() && !own.writes() && !voters.iter().any(|it| it.participant().has_id);
        self.is_fenced() && !(self.fence_passes_reads && only_reads())
    }

    pub(crate) fn change_fence(&mut self, change: Option<FenceChange>) {
        change.into_iter().for_each(|it| it.apply_to(&mut self.fenced_for));
    }

    /// Applies a [`crate::RaftGroupCommand::Fence`].
    pub(crate) fn set_fence(&mut self, change: FenceChange) {
        self.change_fence(Some(change));
        self.fence_passes_reads = true;
    }
}

impl SubBatch {
    pub fn writes(&self) -> bool {
        self.open().writes()
    }
}

impl SubBatchRef<'_> {
    fn writes(&self) -> bool {
        self.parts().any(|(_, part)| match part {
            BatchPart::Write(..)
            | BatchPart::Event(..)
            | BatchPart::EventIn(..)
            | BatchPart::CommitOffset(..)
            | BatchPart::Publish(_)
            | BatchPart::Bundle(_) => true,
            BatchPart::Read(_)
            | BatchPart::Expect(..)
            | BatchPart::NextOffset(..)
            | BatchPart::NextOffsetIn(..)
            | BatchPart::CheckOwner(..) => false,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kore_model::{CutId, Layout, PromotionId, RaftGroupId, SeriesId, TableId, Term, Timestamp};

    use super::*;
    use crate::{
        ApplyPosition, Attempt, BatchPart, ChangeRef, CheckpointLoader, Decide, EntryBuilder,
        KeyRef, Participant, Priority, RaftGroupCommand, SessionId, SubBatch, SubBatchHeader,
    };

    const GROUP: RaftGroupId = RaftGroupId(0);
    const LAYOUT: Layout = Layout::new(1, None);

    /// Whether a put commits once the state has been through a checkpoint.
    fn commits_after_a_restart(state: &RaftGroupState) -> bool {
        let mut loader = CheckpointLoader::new(GROUP, LAYOUT, Duration::ZERO);
        state.unsaved_blocks().iter().for_each(|block| loader.load(block).unwrap());
        let mut state = loader.finish().unwrap();
        let key = KeyRef { table: TableId(1), bytes: b"order" };
        let put = BatchPart::Write(key, ChangeRef::Put { value: b"", ttl: None });
        let attempt = Attempt { home: GROUP, term: Term(1), session: SessionId::HOME, sequence: 1 };
        let decide = RaftGroupCommand::Decide(Decide {
            attempt,
            priority: Priority { arrived: Timestamp(0), first: attempt },
            sub_batch: SubBatch::new(SubBatchHeader { id: None, read_limit: None }, &[(0, put)]),
            votes: Ok(Default::default()),
            participants: Default::default(),
        });
        let entry = EntryBuilder::new(&decide).finish(Default::default());
        state.apply(Term(1), &entry.into(), |_, _| {}).unwrap();
        state.stats().keys == 1
    }

    #[test]
    fn nothing_commits_from_a_fence_until_its_own_promotion_lifts_it() {
        let mut state = RaftGroupState::new(GROUP, LAYOUT, Duration::ZERO);
        let [ours, other] = [1, 1 << 40].map(PromotionId);
        for change in [Some(FenceChange::Raise(ours)), None, Some(FenceChange::Lift(other))] {
            state.change_fence(change);
            assert!(!commits_after_a_restart(&state));
        }
        assert!(commits_after_a_restart(&state.clone().into_restored()));
        state.change_fence(Some(FenceChange::Lift(ours)));
        assert!(commits_after_a_restart(&state));
    }

    #[test]
    fn the_final_point_waits_for_a_put_that_has_voted_since_its_change_has_no_offset_yet() {
        let (mut state, id) = (RaftGroupState::new(GROUP, LAYOUT, Duration::ZERO), CutId(1));
        let fence = Some(FenceChange::Raise(PromotionId(1)));
        let point = RestorePoint { series: SeriesId(1), id, stored: id, fence };
        state.change_fence(fence);
        let key = |bytes| KeyRef { table: TableId(1), bytes };
        let put = BatchPart::Write(key(b"b"), ChangeRef::Put { value: b"", ttl: None });
        for (sequence, part) in [(1, BatchPart::Read(key(b"a"))), (2, put)] {
            let attempt =
                Attempt { home: RaftGroupId(1), term: Term(1), session: SessionId::HOME, sequence };
            let priority = Priority { arrived: Timestamp(0), first: attempt };
            let sub_batch = SubBatch::new(SubBatchHeader::default(), &[(0, part)]);
            let prepare = RaftGroupCommand::Prepare { attempt, priority, sub_batch };
            let entry = EntryBuilder::new(&prepare).finish(Default::default());
            state.apply(Term(1), &entry.into(), |_, _| {}).unwrap();
            assert_eq!(state.delays_point(point), sequence == 2);
        }
    }

    /// Home writes nothing itself, so none of its intents delays the point.
    #[test]
    fn the_final_point_waits_until_home_has_the_offsets_of_its_participants() {
        let (id, fence) = (CutId(1), Some(FenceChange::Raise(PromotionId(1))));
        let point = RestorePoint { series: SeriesId(1), id, stored: id, fence };
        let attempt = Attempt { home: GROUP, term: Term(1), session: SessionId::HOME, sequence: 1 };
        for has_events in [false, true] {
            let (group, position) = (RaftGroupId(1), ApplyPosition(1));
            let participant = Participant { group, position, has_id: false, has_events };
            let decide = RaftGroupCommand::Decide(Decide {
                attempt,
                priority: Priority { arrived: Timestamp(0), first: attempt },
                sub_batch: SubBatch::new(SubBatchHeader::default(), &[]),
                votes: Ok(Default::default()),
                participants: [participant].into_iter().collect(),
            });
            let mut state = RaftGroupState::new(GROUP, LAYOUT, Duration::ZERO);
            let entry = EntryBuilder::new(&decide).finish(Default::default());
            state.apply(Term(1), &entry.into(), |_, _| {}).unwrap();
            state.change_fence(fence);
            assert_eq!(state.delays_point(point), has_events);
        }
    }

    #[test]
    fn a_fence_outlasts_the_cancelled_promotion_of_another_standby() {
        let mut state = RaftGroupState::new(GROUP, LAYOUT, Duration::ZERO);
        let [ours, other] = [1, 1 << 40].map(PromotionId);
        [ours, other].into_iter().for_each(|id| state.change_fence(Some(FenceChange::Raise(id))));
        state.change_fence(Some(FenceChange::Lift(other)));
        assert!(!commits_after_a_restart(&state));
    }
}
