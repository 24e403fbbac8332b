//! A native member, with the client library's own [`Holdings`].

use std::mem::take;
use std::ops::Range;
use std::time::Duration;

use kore_client::policy::OwnedPartitions;
use kore_model::group::{
    GroupResponse, Assignment, GroupError, GroupHeartbeat, ClientInfo, GroupResult, GroupRequest,
    GroupSubscription,
};
use kore_model::{
    Batch, Event, Generation, GeneratedId, Name, Offset, OffsetCommit, RequestId, Response,
    StreamPartition,
};
use kore_wire::{ReadPosition, Start};

use super::{Fate, SESSION_TIMEOUT, Thread, lane};
use crate::chance::Chance;
use crate::workload::{NARROW_STREAM, STREAM};
use crate::world::News;
use crate::{CallId, World, wall_clock};

const GROUP: &str = "books";

#[derive(Default)]
pub struct Native {
    /// Its ID and its assignment, as its heartbeats have them.
    heard: (Name, Assignment),
    /// The same, as of its last poll.
    obeyed: (Name, Generation),
    holdings: OwnedPartitions,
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
    Placing(Vec<StreamPartition>),
    Thinking,
    Committing(CallId),
}

impl Native {
    pub fn new(chance: &mut Chance) -> Self {
        Self { heard: newcomer(chance), ..Self::default() }
    }

    pub fn has_reached(&self, partition: StreamPartition, end: Offset) -> bool {
        let is_there = |it: &ReadPosition| {
            it.partition == partition && matches!(it.start, Start::Offset(next) if next >= end)
        };
        self.holdings.uncommitted().next().is_none()
            && self.holdings.positions().iter().any(is_there)
    }

    pub fn act(&mut self, fate: &mut Fate, world: &mut World) {
        if let Some(reply) = self.heart.wake(world) {
            self.beat(reply, fate, world);
        }
        if let Stage::Committing(call) = self.stage
            && let Some(response) = world.news.iter().find_map(|news| match news {
                News::Finished(finished, response) if *finished == call => Some(response),
                _ => None,
            })
        {
            if matches!(response, Response::Final(Ok(_))) {
                self.holdings.mark_committed();
            }
            self.work.sleep(fate.chance.millis(1..300), world);
        }
        let Some(reply) = self.work.wake(world) else { return };
        match (take(&mut self.stage), reply) {
            (Stage::Placing(partitions), Some(Ok(GroupResponse::Offsets(saved)))) => {
                for partition in partitions {
                    let saved = saved.iter().find(|(lane, _)| lane.partition == partition);
                    self.holdings.initialize(partition, saved.map(|(_, saved)| saved.offset));
                }
            }
            (_, Some(_denied)) => self.work.sleep(fate.chance.millis(20..200), world),
            // Now and then it polls again first, and may lose a partition whose events it has.
            (Stage::Thinking, _) if fate.chance.percent(80) => self.commit(fate, world),
            _ => self.poll(fate, world),
        }
    }

    fn beat(&mut self, reply: Option<GroupResult>, fate: &mut Fate, world: &mut World) {
        match reply {
            Some(Ok(GroupResponse::Assigned(it))) if it.generation >= self.heard.1.generation => {
                self.heard.1 = it
            }
            Some(Err(GroupError::UnknownMember)) => self.heard = newcomer(&mut fate.chance),
            Some(_) => return self.heart.sleep(fate.chance.millis(20..100), world),
            None => {}
        }
        let (member, assignment) = &self.heard;
        let beat = GroupHeartbeat {
            member: member.clone(),
            client: ClientInfo::default(),
            subscription: GroupSubscription { stream: STREAM.into(), partitions: Vec::new() },
            session_timeout: SESSION_TIMEOUT,
            release_timeout: 2 * SESSION_TIMEOUT,
            known_generation: assignment.generation,
            acked_generation: if self.obeyed.0 == *member { self.obeyed.1 } else { Generation(0) },
        };
        self.heart.ask(GROUP, GroupRequest::Heartbeat(beat), fate, world);
    }

    fn poll(&mut self, fate: &mut Fate, world: &mut World) {
        let (member, assignment) = &self.heard;
        self.holdings.rewind();
        if self.obeyed.0 != *member {
            self.holdings.assign(&Assignment::default());
        }
        self.holdings.assign(assignment);
        self.obeyed = (member.clone(), assignment.generation);
        let unplaced: Vec<_> =
            self.holdings.uninitialized().map(|(partition, _)| partition).collect();
        if !unplaced.is_empty() {
            let request =
                GroupRequest::FetchOffsets(Some(unplaced.iter().copied().map(lane).collect()));
            self.stage = Stage::Placing(unplaced);
            return self.work.ask(GROUP, request, fate, world);
        }
        for ReadPosition { partition, start } in self.holdings.positions() {
            let first = if let Start::Offset(first) = start { first } else { Offset(0) };
            let end = world.end_of(partition);
            if first < end && fate.chance.percent(70) {
                self.holdings.deliver(partition, end);
                self.in_hand.push((partition, first.0..end.0));
            }
        }
        self.stage = Stage::Thinking;
        self.work.sleep(fate.chance.millis(1..200), world);
        if fate.is_unlucky() {
            let pause = fate.pause();
            self.work.sleep(pause, world);
            self.heart.sleep(pause, world);
        }
    }

    fn commit(&mut self, fate: &mut Fate, world: &mut World) {
        if self.in_hand.is_empty() {
            return;
        }
        let (id, catalog) = (world.history.next_id(), &world.cluster.map().catalog);
        let (member, partitions) = (self.obeyed.0.clone(), self.holdings.uncommitted().collect());
        let progress =
            OffsetCommit { group: GROUP.into(), member, stream: STREAM.into(), partitions };
        let event = Event { value: Some(id.label(0)), ..Event::default() };
        let mut batch = Batch::new().append(NARROW_STREAM, event).commit_offsets(progress);
        batch.home = fate.chance.percent(20).then(|| catalog.partition_of_group(GROUP));
        let home = catalog.home(&batch).expect("the stream is never dropped");
        let minted = GeneratedId::new(wall_clock(world.now()), home, fate.chance.bits());
        world
            .history
            .begin(kore_model::Request::Batch(batch.with_id(RequestId::Generated(minted))));
        for (partition, offsets) in self.in_hand.drain(..) {
            world.history.groups.consumed(id, partition, offsets);
        }
        self.holdings.begin_commit();
        // A short one leaves the batch in flight while the member goes on.
        let timeout = Duration::from_millis(fate.chance.pick(&[2, 40, 1000, 1000, 3000]));
        self.stage = Stage::Committing(world.begin_call(0, id, timeout));
        self.work.sleep(timeout * 2, world);
        if fate.is_unlucky() {
            if fate.chance.percent(70) {
                let leave = GroupRequest::Leave { member: self.heard.0.clone(), instance: None };
                self.heart.ask(GROUP, leave, fate, world);
            }
            *self = Self::new(&mut fate.chance);
        }
    }
}

fn newcomer(chance: &mut Chance) -> (Name, Assignment) {
    (format!("{:x}", chance.bits()).into(), Assignment::default())
}
