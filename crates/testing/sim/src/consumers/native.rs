//! A member of a native group, which uses the client library's real [`OwnedPartitions`].

use std::mem::take;
use std::ops::Range;
use std::time::Duration;

use kore_client::policy::OwnedPartitions;
use kore_model::group::{
    Assignment, ClientInfo, GroupError, GroupHeartbeat, GroupRequest, GroupResponse, GroupResult,
    GroupSubscription,
};
use kore_model::{
    Batch, Event, GeneratedId, Generation, Name, Offset, OffsetCommit, RequestId, Response,
    StreamPartition,
};
use kore_wire::{ReadPosition, Start};

use super::{MemberFaults, SESSION_TIMEOUT, Thread, partition_ref};
use crate::rng::SimRng;
use crate::workload::{NARROW_STREAM, STREAM};
use crate::world::WorldEvent;
use crate::{CallId, World, wall_clock};

const GROUP: &str = "books";

#[derive(Default)]
pub struct NativeMember {
    /// Set for a static member. It outlasts the member's process.
    pub instance: Option<Name>,
    /// Its ID and its assignment, as its heartbeats have them.
    heard: (Name, Assignment),
    /// The same, as of its last poll.
    obeyed: (Name, Generation),
    owned: OwnedPartitions,
    /// The events that it has polled since its last batch.
    in_hand: Vec<(StreamPartition, Range<u64>)>,
    stage: Stage,
    heart: Thread,
    work: Thread,
}

#[derive(Default)]
enum Stage {
    #[default]
    Polling,
    FetchingOffsets(Vec<StreamPartition>),
    Thinking,
    Committing(CallId),
}

impl NativeMember {
    pub fn new(rng: &mut SimRng) -> Self {
        Self { heard: newcomer(rng), ..Self::default() }
    }

    pub fn has_reached(&self, partition: StreamPartition, end: Offset) -> bool {
        let is_there = |it: &ReadPosition| {
            it.partition == partition && matches!(it.start, Start::Offset(next) if next >= end)
        };
        self.owned.uncommitted().next().is_none() && self.owned.positions().iter().any(is_there)
    }

    pub fn act(&mut self, faults: &mut MemberFaults, world: &mut World) {
        if let Some(reply) = self.heart.wake(world) {
            self.heartbeat(reply, faults, world);
        }
        if let Stage::Committing(call) = self.stage
            && let Some(response) = world.step_events.iter().find_map(|event| match event {
                WorldEvent::Finished(finished, response) if *finished == call => Some(response),
                _ => None,
            })
        {
            if matches!(response, Response::Final(Ok(_))) {
                self.owned.mark_committed();
            }
            self.work.sleep(faults.rng.millis(1..300), world);
        }
        let Some(reply) = self.work.wake(world) else { return };
        match (take(&mut self.stage), reply) {
            (Stage::FetchingOffsets(partitions), Some(Ok(GroupResponse::Offsets(committed)))) => {
                for partition in partitions {
                    let committed = committed
                        .iter()
                        .find(|(stream_partition, _)| stream_partition.partition == partition);
                    self.owned
                        .initialize(partition, committed.map(|(_, committed)| committed.offset));
                }
            }
            (_, Some(_denied)) => self.work.sleep(faults.rng.millis(20..200), world),
            // Now and then it polls again first, and may lose a partition whose events it has.
            (Stage::Thinking, _) if faults.rng.percent(80) => self.commit(faults, world),
            _ => self.poll(faults, world),
        }
    }

    fn heartbeat(
        &mut self,
        reply: Option<GroupResult>,
        faults: &mut MemberFaults,
        world: &mut World,
    ) {
        match reply {
            Some(Ok(GroupResponse::Assigned(it))) if it.generation >= self.heard.1.generation => {
                self.heard.1 = it
            }
            Some(Err(GroupError::UnknownMember)) => self.heard = newcomer(&mut faults.rng),
            Some(_) => return self.heart.sleep(faults.rng.millis(20..100), world),
            None => {}
        }
        let (member, assignment) = &self.heard;
        let heartbeat = GroupHeartbeat {
            member: member.clone(),
            instance: self.instance.clone(),
            replaces: None,
            is_rejoin: false,
            retries: Default::default(),
            start: Start::OLDEST,
            start_offsets: Default::default(),
            idle: Duration::ZERO,
            client: ClientInfo::default(),
            subscription: GroupSubscription {
                stream: STREAM.into(),
                stream_id: None,
                partitions: Vec::new(),
            },
            session_timeout: SESSION_TIMEOUT,
            release_timeout: 2 * SESSION_TIMEOUT,
            known_generation: assignment.generation,
            acked_generation: if self.obeyed.0 == *member { self.obeyed.1 } else { Generation(0) },
        };
        self.heart.ask(GROUP, GroupRequest::Heartbeat(heartbeat), faults, world);
    }

    fn poll(&mut self, faults: &mut MemberFaults, world: &mut World) {
        let (member, assignment) = &self.heard;
        self.owned.rewind();
        if self.obeyed.0 != *member {
            self.owned.end_membership();
        }
        self.owned.assign(assignment);
        self.obeyed = (member.clone(), assignment.generation);
        let unplaced: Vec<_> = self.owned.uninitialized().map(|(partition, _)| partition).collect();
        if !unplaced.is_empty() {
            let request = GroupRequest::FetchOffsets(Some(
                unplaced.iter().copied().map(partition_ref).collect(),
            ));
            self.stage = Stage::FetchingOffsets(unplaced);
            return self.work.ask(GROUP, request, faults, world);
        }
        for ReadPosition { partition, start } in self.owned.positions() {
            let first = if let Start::Offset(first) = start { first } else { Offset(0) };
            let end = world.end_of(partition);
            if first < end && faults.rng.percent(70) {
                self.owned.deliver(partition, end);
                self.in_hand.push((partition, first.0..end.0));
            }
        }
        self.stage = Stage::Thinking;
        self.work.sleep(faults.rng.millis(1..200), world);
        if faults.is_unlucky() {
            let pause = faults.pause();
            self.work.sleep(pause, world);
            self.heart.sleep(pause, world);
        }
    }

    fn commit(&mut self, faults: &mut MemberFaults, world: &mut World) {
        if self.in_hand.is_empty() {
            return;
        }
        let (id, catalog) = (world.history.next_id(), &world.cluster.map().catalog);
        let (member, partitions) = (self.obeyed.0.clone(), self.owned.uncommitted().collect());
        let progress =
            OffsetCommit { group: GROUP.into(), member, stream: STREAM.into(), partitions };
        let event = Event { value: Some(id.label(0)), ..Event::default() };
        let mut batch = Batch::new().append(NARROW_STREAM, event).commit_offsets(progress);
        batch.home = faults.rng.percent(20).then(|| catalog.partition_of_group(GROUP));
        let home = catalog.home(&batch).expect("the stream is never dropped");
        let generated_id = GeneratedId::new(wall_clock(world.now()), home, faults.rng.bits());
        world
            .history
            .begin(kore_model::Request::Batch(batch.with_id(RequestId::Generated(generated_id))));
        for (partition, offsets) in self.in_hand.drain(..) {
            world.history.groups.consumed(id, partition, offsets);
        }
        self.owned.begin_commit();
        // A short one leaves the batch in flight while the member goes on.
        let timeout = Duration::from_millis(faults.rng.pick(&[2, 40, 1000, 1000, 3000]));
        self.stage = Stage::Committing(world.begin_call(0, id, timeout));
        self.work.sleep(timeout * 2, world);
        if faults.is_unlucky() {
            if faults.rng.percent(70) {
                let leave = GroupRequest::Leave { member: self.heard.0.clone(), instance: None };
                self.heart.ask(GROUP, leave, faults, world);
            }
            *self = Self { instance: self.instance.take(), ..Self::new(&mut faults.rng) };
        }
    }
}

fn newcomer(rng: &mut SimRng) -> (Name, Assignment) {
    (format!("{:x}", rng.bits()).into(), Assignment::default())
}
