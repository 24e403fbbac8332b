//! A member of Kafka's consumer group protocol (KIP-848).
//!
//! As in Kafka's clients, one thread sends heartbeats while another reads and commits. So a commit
//! races the member's own changes of epoch, and a partition is released some time after its revocation.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use kore_model::group::{
    GroupError, GroupRequest, GroupResponse, GroupResult, IncrementalHeartbeat, MemberEpoch,
    MemberIdentity, PartitionSet, SessionTiming,
};
use kore_model::{CommittedOffset, Name, Offset, StreamPartition};

use super::{MemberFaults, SESSION_TIMEOUT, Thread, partition_ref};
use crate::World;
use crate::rng::SimRng;
use crate::workload::STREAM;

const GROUP: &str = "risk";
const TIMING: SessionTiming = SessionTiming {
    session_timeout: SESSION_TIMEOUT,
    heartbeat_interval: Duration::from_millis(150),
};

type Offsets = BTreeMap<StreamPartition, Offset>;

#[derive(Default)]
pub struct IncrementalMember {
    member: Name,
    instance: Option<Name>,
    epoch: MemberEpoch,
    /// Its latest assignment, and the one that its worker has acted on.
    told: PartitionSet,
    using: PartitionSet,
    committed: Offsets,
    /// All that it has ever used. A careless application goes on committing what it has released.
    ever_used: PartitionSet,
    stage: Stage,
    heart: Thread,
    work: Thread,
}

#[derive(Default)]
enum Stage {
    #[default]
    Polling,
    FetchingOffsets(Vec<StreamPartition>),
    Committing(Offsets),
}

impl IncrementalMember {
    pub fn new(instance: Option<Name>, rng: &mut SimRng) -> Self {
        Self { member: format!("{:x}", rng.bits()).into(), instance, ..Self::default() }
    }

    pub fn has_reached(&self, partition: StreamPartition, end: Offset) -> bool {
        self.committed.get(&partition) >= Some(&end)
    }

    pub fn act(&mut self, faults: &mut MemberFaults, world: &mut World) {
        match self.heart.wake(world) {
            Some(Some(reply)) => self.on_heartbeat(reply, faults, world),
            Some(None) => self.heart.ask(GROUP, self.heartbeat(), faults, world),
            None => {}
        }
        let Some(reply) = self.work.wake(world) else { return };
        match (take(&mut self.stage), reply) {
            (Stage::Polling, _) => return self.poll(faults, world),
            (Stage::FetchingOffsets(new), Some(Ok(GroupResponse::Offsets(found)))) => {
                self.committed.extend(new.into_iter().map(|partition| (partition, Offset(0))));
                self.committed.extend(found.into_iter().map(|(of, it)| (of.partition, it.offset)));
            }
            (Stage::Committing(ends), Some(Ok(_))) => self.committed.extend(ends),
            // A commit that is still in flight could undo the next one, so the member does not go on.
            (Stage::Committing(_), None) => self.restart(faults),
            _ => {}
        }
        self.rest(faults, world);
    }

    fn heartbeat(&self) -> GroupRequest {
        GroupRequest::IncrementalHeartbeat(Box::new(IncrementalHeartbeat {
            member: self.member.clone(),
            epoch: self.epoch,
            instance: self.instance.clone(),
            timing: TIMING,
            rebalance_timeout: (self.epoch == MemberEpoch::Join).then_some(2 * SESSION_TIMEOUT),
            streams: (self.epoch == MemberEpoch::Join).then(|| [STREAM.into()].into()),
            owned: Some(&self.told | &self.using),
            ..IncrementalHeartbeat::default()
        }))
    }

    fn on_heartbeat(&mut self, reply: GroupResult, faults: &mut MemberFaults, world: &mut World) {
        let mut wait = faults.rng.millis(20..100);
        match reply {
            Ok(GroupResponse::Reconciled(result)) => {
                (self.epoch, wait) = (MemberEpoch::At(result.epoch), result.heartbeat_interval);
                self.told = result.assignment.unwrap_or_else(|| take(&mut self.told));
            }
            Err(
                GroupError::UnknownMember | GroupError::MemberFenced | GroupError::InstanceReplaced,
            ) => self.restart(faults),
            _ => {}
        }
        self.heart.sleep(wait, world);
    }

    /// Acts on the assignment. Then it reads the offsets of its new partitions, or else commits.
    fn poll(&mut self, faults: &mut MemberFaults, world: &mut World) {
        for (_, partition) in &self.using - &self.told {
            self.committed.remove(&partition);
        }
        self.using.clone_from(&self.told);
        self.ever_used.extend(&self.told);
        let held = self.using.iter().map(|&(_, partition)| partition);
        let new = Vec::from_iter(held.clone().filter(|it| !self.committed.contains_key(it)));
        let (stage, request) = match self.epoch {
            _ if !new.is_empty() => {
                let partitions = new.iter().copied().map(partition_ref).collect();
                (Stage::FetchingOffsets(new), GroupRequest::FetchOffsets(Some(partitions)))
            }
            MemberEpoch::At(generation) if !self.using.is_empty() => {
                let ends: Offsets =
                    held.map(|partition| (partition, world.end_of(partition))).collect();
                let named = if faults.rng.percent(30) { &self.ever_used } else { &self.using };
                let offsets = named
                    .iter()
                    .map(|&(_, of)| (partition_ref(of), CommittedOffset::at(world.end_of(of))))
                    .collect();
                let (member, instance) = (self.member.clone(), self.instance.clone());
                let identity = Some(MemberIdentity { member, instance, generation });
                (
                    Stage::Committing(ends),
                    GroupRequest::CommitOffsets { is_native: false, identity, offsets },
                )
            }
            _ => return self.rest(faults, world),
        };
        self.stage = stage;
        self.work.ask(GROUP, request, faults, world);
    }

    /// Sleeps between two steps. Now and then it pauses, dies or leaves.
    fn rest(&mut self, faults: &mut MemberFaults, world: &mut World) {
        if !(faults.is_unlucky() && faults.rng.percent(30)) {
            return self.work.sleep(faults.rng.millis(30..250), world);
        }
        if faults.rng.percent(50) {
            if faults.rng.percent(50) {
                self.epoch = faults.rng.pick(&[MemberEpoch::Leave, MemberEpoch::LeaveForNow]);
                self.heart.ask(GROUP, self.heartbeat(), faults, world);
            }
            self.restart(faults);
        }
        let pause = faults.pause();
        self.work.sleep(pause, world);
        self.heart.sleep(pause, world);
    }

    fn restart(&mut self, faults: &mut MemberFaults) {
        *self = Self::new(self.instance.take(), &mut faults.rng);
    }
}
