//! A member of Kafka's classic group protocol, with an eager assignor. An assignment has one byte
//! for each partition.

use std::collections::BTreeMap;
use std::mem::take;

use kore_model::group::{
    ClientInfo, GroupError, GroupProtocol, GroupRequest, GroupResponse, JoinGroup, JoinGroupResult,
    MemberAssignment, MemberIdentity, SyncGroup,
};
use kore_model::{CommittedOffset, Generation, Name, Offset, StreamPartition};

use super::{MemberFaults, SESSION_TIMEOUT, Thread, partition_ref, partitions};
use crate::World;

const GROUP: &str = "audit";

#[derive(Default)]
pub struct ClassicMember {
    member: Name,
    instance: Option<Name>,
    generation: Generation,
    committed: BTreeMap<StreamPartition, Offset>,
    stage: Stage,
    thread: Thread,
}

#[derive(Default)]
enum Stage {
    #[default]
    Outside,
    Joining,
    Syncing,
    FetchingOffsets(Vec<StreamPartition>),
    Consuming,
    Beating,
    Committing(BTreeMap<StreamPartition, Offset>),
}

impl ClassicMember {
    pub fn new(instance: Option<Name>) -> Self {
        Self { instance, ..Self::default() }
    }

    pub fn has_reached(&self, partition: StreamPartition, end: Offset) -> bool {
        self.committed.get(&partition) >= Some(&end)
    }

    pub fn act(&mut self, faults: &mut MemberFaults, world: &mut World) {
        let Some(reply) = self.thread.wake(world) else { return };
        let (stage, request) = match (take(&mut self.stage), reply) {
            (Stage::Outside, _) => (Stage::Joining, Some(GroupRequest::Join(self.join(faults)))),
            (Stage::Joining, Some(Ok(GroupResponse::Joined(joined)))) => {
                (Stage::Syncing, Some(GroupRequest::Sync(self.sync(joined, world))))
            }
            (Stage::Syncing, Some(Ok(GroupResponse::Synced(synced)))) => {
                let held: Vec<_> =
                    synced.assignment.iter().map(|&p| StreamPartition(p.into())).collect();
                let request = GroupRequest::FetchOffsets(Some(
                    held.iter().copied().map(partition_ref).collect(),
                ));
                (Stage::FetchingOffsets(held), Some(request))
            }
            (Stage::FetchingOffsets(held), Some(Ok(GroupResponse::Offsets(committed)))) => {
                self.committed = held.into_iter().map(|partition| (partition, Offset(0))).collect();
                self.committed.extend(
                    committed
                        .into_iter()
                        .map(|(stream_partition, it)| (stream_partition.partition, it.offset)),
                );
                (Stage::Consuming, None)
            }
            (Stage::Consuming, _) if faults.rng.percent(50) => {
                (Stage::Beating, Some(GroupRequest::ClassicHeartbeat(self.identity())))
            }
            (Stage::Consuming, _) => {
                let ends: BTreeMap<_, _> =
                    self.committed.keys().map(|&p| (p, world.end_of(p))).collect();
                let offsets = ends
                    .iter()
                    .map(|(&p, &end)| (partition_ref(p), CommittedOffset::at(end)))
                    .collect();
                (
                    Stage::Committing(ends),
                    Some(GroupRequest::CommitOffsets {
                        is_native: false,
                        identity: Some(self.identity()),
                        offsets,
                    }),
                )
            }
            (Stage::Committing(ends), Some(Ok(_))) => {
                self.committed = ends;
                (Stage::Consuming, None)
            }
            (
                Stage::Beating,
                None | Some(Ok(_) | Err(GroupError::NotAttempted(_) | GroupError::UnknownOutcome)),
            ) => (Stage::Consuming, None),
            (_, Some(Err(GroupError::MemberIdRequired(member)))) => {
                self.member = member;
                (Stage::Outside, None)
            }
            // An offset commit that is still in flight could undo the next one, so the member does
            // not go on.
            (Stage::Committing(_), None)
            | (_, Some(Err(GroupError::UnknownMember | GroupError::InstanceReplaced))) => {
                self.member = Name::default();
                (Stage::Outside, None)
            }
            _ => (Stage::Outside, None),
        };
        self.stage = stage;
        match request {
            Some(request) => self.thread.ask(GROUP, request, faults, world),
            None => self.rest(faults, world),
        }
    }

    fn rest(&mut self, faults: &mut MemberFaults, world: &mut World) {
        if matches!(self.stage, Stage::Outside) {
            self.committed.clear();
        }
        let is_unlucky = faults.is_unlucky() && faults.rng.percent(30);
        if is_unlucky && faults.rng.percent(50) {
            if faults.rng.percent(50) {
                let leave = GroupRequest::Leave {
                    member: self.member.clone(),
                    instance: self.instance.clone(),
                };
                self.thread.ask(GROUP, leave, faults, world);
            }
            *self = Self::new(self.instance.take());
        }
        self.thread
            .sleep(if is_unlucky { faults.pause() } else { faults.rng.millis(30..250) }, world);
    }

    fn identity(&self) -> MemberIdentity {
        let (member, instance) = (self.member.clone(), self.instance.clone());
        MemberIdentity { member, instance, generation: self.generation }
    }

    fn join(&self, faults: &mut MemberFaults) -> JoinGroup {
        JoinGroup {
            member: self.member.clone(),
            instance: self.instance.clone(),
            client: ClientInfo::default(),
            session_timeout: SESSION_TIMEOUT,
            rebalance_timeout: 2 * SESSION_TIMEOUT,
            protocol_type: "consumer".into(),
            protocols: vec![GroupProtocol {
                name: "roundrobin".into(),
                metadata: Default::default(),
            }],
            needs_id: faults.rng.percent(80),
            can_skip_assignment: faults.rng.percent(50),
        }
    }

    fn sync(&mut self, joined: JoinGroupResult, world: &World) -> SyncGroup {
        (self.member, self.generation) = (joined.member, joined.generation);
        let sharers = joined.members.len();
        let share = |(rank, member): (usize, Name)| {
            // By the generation too, so that partitions move.
            let held = || {
                partitions(world)
                    .filter(move |p| (p.0 + joined.generation.0) as usize % sharers == rank)
            };
            let assignment = held().map(|partition| partition.0 as u8).collect();
            MemberAssignment { member, assignment, partitions: held().map(partition_ref).collect() }
        };
        let assignments =
            joined.members.into_iter().map(|it| it.member).enumerate().map(share).collect();
        SyncGroup {
            identity: self.identity(),
            protocol_type: None,
            protocol: Some(joined.protocol),
            assignments,
        }
    }
}
