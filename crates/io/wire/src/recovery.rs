//! Translates the messages of a recovery from a lost majority.

use std::collections::BTreeMap;

use kore_control::{GroupId, RebuildOrder, SurvivorReport};
use kore_model::{
    LogIndex, RaftGroupId, RecoveryStatus, StreamId, StreamPartition, TableId, Term, UnsettledPart,
    UnsettledState,
};

use crate::field::{group, group_number, node_numbers, nodes};
use crate::pb::unsettled_part::{Event, Write};
use crate::{NodeStatus, ReplicaStatus, pb};

impl NodeStatus {
    /// Returns what a recovery plan needs to know about each replica.
    pub fn survivor_reports(self) -> BTreeMap<GroupId, SurvivorReport> {
        let report = |replica: ReplicaStatus| SurvivorReport {
            term: replica.term,
            leader: replica.leader,
            voters: replica.voters,
            is_serving: replica.serving,
            is_restoring: replica.restoring,
            is_on_probation: replica.on_probation,
            is_waiting: !replica.waiting_for.is_empty(),
            recovery: replica.recovery,
        };
        self.replicas.into_iter().map(|replica| (replica.group, report(replica))).collect()
    }
}

impl From<RecoveryStatus> for pb::RecoveryStatus {
    fn from(status: RecoveryStatus) -> Self {
        Self {
            last_term: status.last_entry.0.0,
            last_index: status.last_entry.1.0,
            incoming_voters: node_numbers(&status.incoming_voters),
            is_incomplete: status.is_incomplete,
            has_lost_majority: status.has_lost_majority,
            is_rebuilding: status.is_rebuilding,
        }
    }
}

impl From<pb::RecoveryStatus> for RecoveryStatus {
    fn from(status: pb::RecoveryStatus) -> Self {
        Self {
            last_entry: (Term(status.last_term), LogIndex(status.last_index)),
            incoming_voters: nodes(status.incoming_voters),
            is_incomplete: status.is_incomplete,
            has_lost_majority: status.has_lost_majority,
            is_rebuilding: status.is_rebuilding,
        }
    }
}

impl From<RebuildOrder> for pb::RebuildOrder {
    fn from(RebuildOrder { group, term, moves, map_version, lost }: RebuildOrder) -> Self {
        let lost = node_numbers(&lost);
        Self { partition: group_number(group), term: term.0, moves, map_version, lost }
    }
}

impl From<pb::RebuildOrder> for RebuildOrder {
    fn from(
        pb::RebuildOrder { partition, term, moves, map_version, lost }: pb::RebuildOrder,
    ) -> Self {
        Self { group: group(partition), term: Term(term), moves, map_version, lost: nodes(lost) }
    }
}

impl From<UnsettledPart> for pb::UnsettledPart {
    fn from(UnsettledPart { batch, group, state }: UnsettledPart) -> Self {
        let part = Self { batch, partition: group.0, ..Self::default() };
        match state {
            UnsettledState::Intent { writes, events } => {
                let write = |(table, key): (TableId, _)| Write { table: table.0, key };
                let event = |(stream, partition): (StreamId, StreamPartition)| Event {
                    stream: stream.0,
                    partition: partition.0,
                };
                let writes = writes.into_iter().map(write).collect();
                Self { writes, events: events.into_iter().map(event).collect(), ..part }
            }
            UnsettledState::Committed { participants } => {
                let participants = participants.into_iter().map(|it| it.0).collect();
                Self { is_record: true, participants, ..part }
            }
        }
    }
}

impl From<pb::UnsettledPart> for UnsettledPart {
    fn from(part: pb::UnsettledPart) -> Self {
        let state = if part.is_record {
            let participants = part.participants.into_iter().map(RaftGroupId).collect();
            UnsettledState::Committed { participants }
        } else {
            let event = |it: Event| (StreamId(it.stream), StreamPartition(it.partition));
            UnsettledState::Intent {
                writes: part.writes.into_iter().map(|it| (TableId(it.table), it.key)).collect(),
                events: part.events.into_iter().map(event).collect(),
            }
        };
        Self { batch: part.batch, group: RaftGroupId(part.partition), state }
    }
}
