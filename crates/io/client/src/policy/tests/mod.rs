//! Tests of the policy, written as stories in which the test plays the nodes and the clock.

mod chaos;
mod failover;
mod fast_gets;
mod hot_homes;
mod id_clock;
mod load;
mod names;
mod repeats;
mod shares;
mod tailing;
mod unknown_outcomes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{
    ClusterId, ClusterMap, ClusterMember, ClusterSettings, DiskId, GroupId, MetadataChange,
    MetadataProposal,
};
use kore_model::{
    Batch, Instant, Key, NodeId, NotAttempted, PartitionId, RaftGroupId, Receipt, Request,
    RequestId, Response, Term, Timestamp, UnknownOutcome,
};
use kore_wire::{Call, ClusterDescription, Leadership};

use super::{ClientTask, Dispatcher, Effect, Input};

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
    /// How each node responds to a metadata refresh: who leads every group, and in which term. A
    /// node that is missing here does not respond.
    beliefs: BTreeMap<NodeId, (Option<NodeId>, Term)>,
    sent: Vec<(NodeId, Call<Arc<Request>>)>,
    /// Each term request, with the correlation ID of its get.
    asked_terms: Vec<(NodeId, u64)>,
    disconnects: Vec<NodeId>,
    finished: BTreeMap<u32, (Instant, Response)>,
    submitted: u32,
    timeout: Duration,
    /// The cluster time that nodes report.
    time: Option<Timestamp>,
}

impl Story {
    fn new() -> Self {
        Self::with_seed(0)
    }

    fn with_seed(seed: u64) -> Self {
        let members =
            (1..=3).map(|n| ClusterMember::new(DiskId(n), format!("host{n}:1"), "")).collect();
        let settings = ClusterSettings { partitions: 6, nodes: 3, ..ClusterSettings::default() };
        let map = ClusterMap::bootstrap(ClusterId(1), settings, members);
        let mut story = Self {
            dispatcher: Dispatcher::new(Arc::new(map.clone()), seed),
            now: Instant(1_000_000),
            map,
            beliefs: [A, B, C].map(|node| (node, (Some(A), Term(1)))).into(),
            sent: Vec::new(),
            asked_terms: Vec::new(),
            disconnects: Vec::new(),
            finished: BTreeMap::new(),
            submitted: 0,
            timeout: TIMEOUT,
            time: None,
        };
        story.dispatcher.learn(story.now, story.description(A).expect("A is up"));
        story
    }

    fn step(&mut self, input: Input<u32>) {
        let mut effects = Vec::new();
        self.dispatcher.step(self.now, input, &mut effects);
        for effect in effects {
            match effect {
                Effect::Call { node, call } => self.sent.push((node, call)),
                Effect::AlterCluster { node, correlation_id, request } => {
                    assert_eq!(request.proposal.change, MetadataChange::Barrier);
                    let term = self.beliefs.values().map(|&(_, term)| term).max();
                    if self.beliefs.get(&node).copied() == term.map(|term| (Some(node), term)) {
                        let response = Response::Changed { map_version: self.map.version };
                        self.step(Input::Responded { node, correlation_id, response });
                    }
                }
                Effect::AskTerm { node, correlation_id, .. } => {
                    self.asked_terms.push((node, correlation_id))
                }
                Effect::Disconnect(node) => self.disconnects.push(node),
                Effect::RefreshMetadata { node, .. } => {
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

    fn description(&self, node: NodeId) -> Option<ClusterDescription> {
        let &(leader, term) = self.beliefs.get(&node)?;
        let groups = (0..6).map(|p| RaftGroupId(p).into()).chain([GroupId::Control]);
        let leaders = groups.map(|group| Leadership { group, leader, term }).collect();
        let map = Some(Arc::new(self.map.clone()));
        let time = self.time;
        Some(ClusterDescription { cluster: self.map.cluster, node, map, leaders, time })
    }

    fn send_leader_update(&mut self, node: NodeId, leader: NodeId, term: Term) {
        let leaders = vec![Leadership { group: self.map.group_of(P0), leader: Some(leader), term }];
        self.step(Input::LeaderUpdates { node, leaders });
    }

    fn submit(&mut self, task: ClientTask) -> u32 {
        self.submitted += 1;
        let wall_time = Timestamp(self.now.0 / 1000);
        self.step(Input::Submit { waiter: self.submitted, task, timeout: self.timeout, wall_time });
        self.submitted
    }

    fn commit(&mut self, batch: Batch) -> u32 {
        self.submit(Request::Batch(batch).into())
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
        let (node, correlation_id) = (self.sent[copy].0, self.sent[copy].1.correlation_id);
        self.step(Input::Responded { node, correlation_id, response });
    }

    fn wait_ms(&mut self, millis: u64) {
        let until = self.now + Duration::from_millis(millis);
        while let Some(timer) = self.dispatcher.next_timer().filter(|&timer| timer <= until) {
            self.now = self.now.max(timer);
            self.step(Input::Timer);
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

    /// Makes every running node report this leader.
    fn elect(&mut self, leader: NodeId, term: Term) {
        for belief in self.beliefs.values_mut() {
            *belief = (Some(leader), term);
        }
    }

    fn alter_cluster(&mut self, change: MetadataChange) {
        self.map.apply(MetadataProposal::new(self.map.version, change)).unwrap();
    }

    fn sent_to(&self) -> Vec<NodeId> {
        self.sent.iter().map(|(node, _)| *node).collect()
    }

    fn id(&self, copy: usize) -> Option<RequestId> {
        match &*self.sent[copy].1.request {
            Request::Batch(batch) => batch.id.clone(),
            _ => None,
        }
    }

    fn response(&self, call: u32) -> Option<Response> {
        self.finished.get(&call).map(|(_, response)| response.clone())
    }
}

fn committed() -> Response {
    Response::Final(Ok(Receipt::default()))
}

fn not_attempted(reason: impl Into<NotAttempted>) -> Response {
    Response::NotAttempted(reason.into())
}

fn not_leader(leader: Option<NodeId>) -> Response {
    not_attempted(NotAttempted::NotLeader { partition: Some(P0), leader })
}

fn busy(millis: u64) -> Response {
    not_attempted(NotAttempted::Busy { retry_after: Duration::from_millis(millis) })
}

fn unknown(unknown: UnknownOutcome) -> Response {
    Response::Unknown(unknown)
}
