//! Tells the driver which of a replica's events are in the tier, and their logged sizes. See [`kore_model::TierUpdate`].

use kore_model::{EventLogId, EventsChange, PartitionId, Term, TierUpdate};
use kore_partition::RaftGroupState;

use crate::Effect;

/// What a checkpoint of the state lists, to be told once that checkpoint is durable.
#[derive(Default)]
pub(super) struct SavedLists(Vec<(PartitionId, TierUpdate)>);

impl SavedLists {
    pub fn of(state: &RaftGroupState) -> Self {
        let saved = |(EventLogId { stream, partition }, offsets)| {
            (partition, TierUpdate::Saved(stream, offsets))
        };
        Self(state.tiered_offsets().map(saved).collect())
    }

    pub fn announce(self, effects: &mut Vec<Effect>) {
        effects.extend(self.0.into_iter().map(|(partition, update)| effect(partition, update)));
    }
}

/// Announces all the objects and sizes of a state that has been loaded.
pub(super) fn announce_objects(state: &RaftGroupState, effects: &mut Vec<Effect>) {
    effects.extend(state.tiered_offsets().map(|(log @ EventLogId { stream, partition }, _)| {
        effect(partition, TierUpdate::Replaced(stream, state.tier_objects(log).collect()))
    }));
    for &log in state.next_offsets().keys() {
        let evicted = state.evicted_to(log).map(|to| TierUpdate::Evicted(log.stream, to));
        let sizes = state.logged_sizes(log).map(|it| TierUpdate::Measured(log.stream, it.into()));
        let gaps = state.accepted_gaps(log).map(|it| TierUpdate::Accepted(log.stream, it));
        effects.extend(
            [evicted, sizes, gaps].into_iter().flatten().map(|it| effect(log.partition, it)),
        );
    }
}

pub(super) fn announce_leading(state: &RaftGroupState, term: Term, effects: &mut Vec<Effect>) {
    effects
        .extend(state.partitions().map(|partition| effect(partition, TierUpdate::Leading(term))));
}

pub(super) fn effect(partition: PartitionId, update: TierUpdate) -> Effect {
    Effect::Events(EventsChange::Tier { partition, update })
}
