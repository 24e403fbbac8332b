//! Stops a cluster's commits at one restore point, so that its standby can take over with all of them.
//!
//! A batch commits only by its Decide, and a fenced state lets none commit. A restore point is in every
//! group's log, so one that raises the fence has every batch that the cluster will ever acknowledge,
//! whichever nodes lead or restart. Each standby has a fence of its own, which no other can lift.

use kore_model::{FenceChange, NotAttempted, RestorePoint};

use crate::Partition;

impl Partition {
    pub fn is_fenced(&self) -> bool {
        !self.fenced_for.is_empty()
    }

    pub fn refusal_of_fenced() -> NotAttempted {
        FenceChange::refusal()
    }

    /// Whether the point must wait, because a standby could take over at it. That standby would give
    /// the events of a batch that still awaits its offsets other ones than its client is told here.
    pub fn delays_point(&self, point: RestorePoint) -> bool {
        matches!(point.fence, Some(FenceChange::Raise(id)) if self.fenced_for.contains(&id))
            && self.records.sorted().any(|(_, record)| record.is_awaiting_offsets())
    }

    pub(crate) fn change_fence(&mut self, change: Option<FenceChange>) {
        if let Some(change) = change {
            change.apply_to(&mut self.fenced_for);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kore_model::{Layout, PromotionId, RaftGroupId, TableId, Term, Timestamp};

    use super::*;
    use crate::{
        Attempt, BatchPart, ChangeRef, CheckpointLoader, Decide, EntryBuilder, KeyRef,
        PartitionCommand, Priority, SessionId, SubBatch, SubBatchHeader,
    };

    const GROUP: RaftGroupId = RaftGroupId(0);
    const LAYOUT: Layout = Layout::new(1, None);

    /// Whether a put commits once the state has been through a checkpoint.
    fn commits_after_a_restart(state: &Partition) -> bool {
        let mut loader = CheckpointLoader::new(GROUP, LAYOUT, Duration::ZERO);
        state.unsaved_blocks().iter().for_each(|block| loader.load(block).unwrap());
        let mut state = loader.finish().unwrap();
        let key = KeyRef { table: TableId(1), bytes: b"order" };
        let put = BatchPart::Write(key, ChangeRef::Put { value: b"", ttl: None });
        let attempt = Attempt { home: GROUP, term: Term(1), session: SessionId::HOME, sequence: 1 };
        let decide = PartitionCommand::Decide(Decide {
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
        let mut state = Partition::new(GROUP, LAYOUT, Duration::ZERO);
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
    fn a_fence_outlasts_the_cancelled_promotion_of_another_standby() {
        let mut state = Partition::new(GROUP, LAYOUT, Duration::ZERO);
        let [ours, other] = [1, 1 << 40].map(PromotionId);
        [ours, other].into_iter().for_each(|id| state.change_fence(Some(FenceChange::Raise(id))));
        state.change_fence(Some(FenceChange::Lift(other)));
        assert!(!commits_after_a_restart(&state));
    }
}
