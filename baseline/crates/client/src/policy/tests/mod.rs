//! The policy, told as stories. The test plays the nodes and the clock.

mod chaos;
mod doubt;
mod failover;
mod load;
mod names;
mod tailing;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{Amendment, ClusterId, ClusterMap, DiskId, GroupId, Proposal, Settings};
use kore_model::{
    Batch, Doubt, Instant, Key, NodeId, PartitionId, Receipt, Refusal, Request, RequestId,
    Response, Timestamp,
};
use kore_wire::{Call, Description, Leadership};

use super::{Dispatcher, Effect, Input, Task};

/// The first replica of partition 0 and of the control group.
const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);
const C: NodeId = NodeId(3);
const P0: PartitionId = PartitionId(0);
const TIMEOUT: Duration = Duration::from_secs(5);

struct Story {
    dispatcher: Dispatcher<u32>,
    now: Instant,
    /// The nodes' map.
    map: ClusterMap,
    /// How each node answers a survey: who leads every group, and in which term. A node that is
    /// missing says nothing.
    beliefs: BTreeMap<NodeId, (Option<NodeId>, u64)>,
    sent: Vec<(NodeId, Call)>,
    hangups: Vec<NodeId>,
    finished: BTreeMap<u32, (Instant, Response)>,
    submitted: u32,
}

impl Story {
    fn new() -> Self {
        Self::with_seed(0)
    }

    fn with_seed(seed: u64) -> Self {
        let founders = (1..=3).map(|n| (DiskId(n), format!("host{n}:1"))).collect();
        let settings = Settings { partitions: 6, nodes: 3, ..Settings::default() };
        let map = ClusterMap::found(ClusterId(1), settings, founders);
        let mut story = Self {
            dispatcher: Dispatcher::new(Arc::new(map.clone()), seed),
            now: Instant(1_000_000),
            map,
            beliefs: [A, B, C].map(|node| (node, (Some(A), 1))).into(),
            sent: Vec::new(),
            hangups: Vec::new(),
            finished: BTreeMap::new(),
            submitted: 0,
        };
        story.dispatcher.learn(story.description(A).expect("A is up"));
        story
    }

    fn step(&mut self, input: Input<u32>) {
        let mut effects = Vec::new();
        self.dispatcher.step(self.now, input, &mut effects);
        for effect in effects {
            match effect {
                Effect::Call { node, call } => self.sent.push((node, call)),
                Effect::Amend { .. } => panic!("no story makes amendments"),
                Effect::Hangup(node) => self.hangups.push(node),
                Effect::Survey { node, .. } => {
                    if let Some(description) = self.description(node) {
                        self.step(Input::Described { node, description });
                    }
                }
                Effect::Finish { waiter, response, .. } => {
                    let earlier = self.finished.insert(waiter, (self.now, response));
                    assert_eq!(earlier, None, "call {waiter} finished twice");
                }
            }
        }
    }

    fn description(&self, node: NodeId) -> Option<Description> {
        let &(leader, term) = self.beliefs.get(&node)?;
        let groups = (0..6).map(|p| PartitionId(p).into()).chain([GroupId::Control]);
        let leaders = groups.map(|group| Leadership { group, leader, term }).collect();
        let map = Some(Arc::new(self.map.clone()));
        Some(Description { cluster: self.map.cluster, node, map, leaders })
    }

    fn submit(&mut self, task: Task) -> u32 {
        self.submitted += 1;
        let wall = Timestamp(self.now.0 / 1000);
        self.step(Input::Submit { waiter: self.submitted, task, timeout: TIMEOUT, wall });
        self.submitted
    }

    fn commit(&mut self, batch: Batch) -> u32 {
        self.submit(Task::Request(Request::Batch(batch)))
    }

    /// A write whose home is partition 0.
    fn put(&mut self) -> u32 {
        self.commit(Batch { home: Some(P0), ..Batch::new().put(Key::new("orders", "7"), "paid") })
    }

    /// Answers the latest copy.
    fn answer(&mut self, response: Response) {
        self.answer_copy(self.sent.len() - 1, response);
    }

    fn answer_copy(&mut self, copy: usize, response: Response) {
        let (node, number) = (self.sent[copy].0, self.sent[copy].1.number);
        self.step(Input::Answered { node, number, response });
    }

    fn wait_ms(&mut self, millis: u64) {
        let until = self.now + Duration::from_millis(millis);
        while let Some(alarm) = self.dispatcher.alarm().filter(|&alarm| alarm <= until) {
            self.now = self.now.max(alarm);
            self.step(Input::Alarm);
        }
        self.now = until;
    }

    fn freeze(&mut self, node: NodeId) {
        self.beliefs.remove(&node);
    }

    fn kill(&mut self, node: NodeId) {
        self.freeze(node);
        self.step(Input::Broken(node));
    }

    /// All the nodes that are up learn of it.
    fn elect(&mut self, leader: NodeId, term: u64) {
        self.beliefs.values_mut().for_each(|belief| *belief = (Some(leader), term));
    }

    fn amend(&mut self, amendment: Amendment) {
        self.map.amend(Proposal { token: self.map.version, amendment }).unwrap();
    }

    fn sent_to(&self) -> Vec<NodeId> {
        self.sent.iter().map(|(node, _)| *node).collect()
    }

    fn id(&self, copy: usize) -> Option<RequestId> {
        match &self.sent[copy].1.request {
            Request::Batch(batch) => batch.id.clone(),
            _ => None,
        }
    }

    fn response(&self, call: u32) -> Option<Response> {
        self.finished.get(&call).map(|(_, response)| response.clone())
    }
}

fn committed() -> Response {
    Response::Verdict(Ok(Receipt::default()))
}

fn refused(refusal: impl Into<Refusal>) -> Response {
    Response::Refused(refusal.into())
}

fn not_leader(leader: Option<NodeId>) -> Response {
    refused(Refusal::NotLeader { partition: Some(P0), leader })
}

fn busy(millis: u64) -> Response {
    refused(Refusal::Busy { retry_after: Duration::from_millis(millis) })
}

fn unknown(doubt: Doubt) -> Response {
    Response::Unknown(doubt)
}
