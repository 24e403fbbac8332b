//! The least that drives real workers: one thread, and a network and disks that never fail.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kore_control::{
    ClusterId, ClusterMap, ClusterMember, ClusterSettings, DiskId, MetadataChange, MetadataProposal,
};
use kore_model::forgetting::ForgetOrder;
use kore_model::{
    CheckpointTarget, Event, EventsChange, GeneratedId, Instant, NodeId, Offset, PartitionId,
    RaftGroupId, Request, RequestId, Response, Retention, StreamId, Timestamp,
};
use kore_node::{
    Caller, CheckpointTask, DiskState, Effect, Envelope, Incarnation, Input, Job, NodeConfig, Now,
    TICK, WalPosition, Worker, WorkerId,
};

pub const PARTITIONS: u32 = 3;
pub const ID_WINDOW: Duration = Duration::from_secs(1);
pub const EPOCH: Timestamp = Timestamp(1_800_000_000_000);
pub const TABLE: &str = "t";
pub const STREAM: &str = "s";
const SHARDS: usize = 2;
const TIMEOUT: Duration = Duration::from_millis(500);
/// For what takes a few elections at most.
const TICKS_MAX: usize = 2000;

pub struct Rig {
    pub map: Arc<ClusterMap>,
    pub nodes: Vec<Node>,
    /// All that has been said, for seeds.
    pub envelopes: Vec<Envelope>,
    pub responses: Vec<Response>,
    /// The record batches of each stream on each partition, each after its end.
    pub published: BTreeMap<(StreamId, PartitionId), Vec<(Offset, Bytes)>>,
    now: Now,
    pending_inputs: VecDeque<(usize, WorkerId, Input)>,
    callers: u64,
    unanswered: BTreeSet<Caller>,
}

#[derive(Default)]
pub struct Node {
    /// Each chunk, by its position.
    pub log: BTreeMap<u64, Bytes>,
    pub checkpoints: BTreeMap<RaftGroupId, Vec<Bytes>>,
    unsealed: BTreeMap<RaftGroupId, Vec<Bytes>>,
    workers: Vec<Worker>,
    leaders: usize,
}

pub fn first_map(nodes: u32) -> ClusterMap {
    let settings = ClusterSettings {
        partitions: PARTITIONS,
        nodes,
        id_window: ID_WINDOW,
        ..ClusterSettings::default()
    };
    let founders =
        (1..=nodes).map(|n| ClusterMember::new(DiskId(n.into()), format!("node{n}:1"), ""));
    ClusterMap::bootstrap(ClusterId(1), settings, founders.collect())
}

pub fn workers(id: NodeId, nodes: u32, incarnation: Incarnation, disk: DiskState) -> Vec<Worker> {
    let config = NodeConfig {
        id,
        incarnation,
        previous: None,
        last_flush: None,
        may_have_original: false,
        is_single_node: nodes == 1,
        disk,
        boot: None,
        shards: SHARDS,
        seed: id.0.into(),
        log_cache_bytes: 1 << 20,
        // So that a few batches bring on a checkpoint.
        log_bytes: 4 << 10,
        usual_log_bytes: u64::MAX,
        slice_bytes: 256 << 10,
        jobs_per_iteration: 128,
        queued_bytes: 128 << 20,
        hot_batches_per_second: 1,
        transfer_bytes_per_second: 1 << 20,
        transfer_window_bytes: 12 << 20,
        backlog_bytes: 1 << 20,
        has_few_neighbours: false,
    };
    Worker::all(&config, first_map(nodes))
}

impl Rig {
    /// A cluster that has its leaders, one table and one stream.
    pub fn new(nodes: u32) -> Self {
        let mut rig = Self {
            map: Arc::new(first_map(nodes)),
            nodes: (0..nodes).map(|_| Node::default()).collect(),
            envelopes: Vec::new(),
            responses: Vec::new(),
            published: BTreeMap::new(),
            now: Now { instant: Instant(0), wall: EPOCH, is_synchronised: false },
            pending_inputs: VecDeque::new(),
            callers: 0,
            unanswered: BTreeSet::new(),
        };
        rig.boot(DiskState::New);
        let retention = Retention::default();
        let table = MetadataChange::CreateTable { name: TABLE.into() };
        let stream =
            MetadataChange::CreateStream { name: STREAM.into(), partitions: None, retention };
        for (token, change) in [(u64::MAX, table), (u64::MAX - 1, stream)] {
            rig.alter_cluster(&MetadataProposal::new(token, change));
        }
        rig.settle();
        assert_eq!(rig.map.last_name_id, 2, "the names were not made: {:?}", rig.responses);
        rig
    }

    pub fn wall(&self) -> Timestamp {
        self.now.wall
    }

    /// Every node is asked, and the leader will do it.
    pub fn call(&mut self, request: &Request) {
        for node in 0..self.nodes.len() {
            match Job::new(&self.map, request) {
                Ok(job) => self.offer(node, job),
                Err(invalid) => self.responses.push(Response::NotAttempted(invalid.into())),
            }
        }
    }

    /// Gives every partition the order.
    pub fn order(&mut self, order: ForgetOrder) {
        let batches = order.batches(&self.map.catalog);
        for (batch, partition) in batches.into_iter().zip((0..).map(PartitionId)) {
            self.callers += 1;
            let id = GeneratedId::new(self.wall(), partition, self.callers);
            self.call(&Request::Batch(batch.with_id(RequestId::Generated(id))));
        }
    }

    /// On the first node, to the end.
    pub fn run(&mut self, job: Job) -> Response {
        self.offer(0, job);
        self.settle();
        self.responses.last().expect("it has had its reply").clone()
    }

    pub fn alter_cluster(&mut self, proposal: &MetadataProposal) {
        (0..self.nodes.len())
            .for_each(|node| self.offer(node, Job::alter_cluster(proposal.clone())));
    }

    /// Runs one iteration of each worker that has inputs, so that what follows finds work half
    /// done.
    pub fn iterate(&mut self) {
        let mut inputs_by_worker = BTreeMap::<_, Vec<Input>>::new();
        for (node, worker, input) in self.pending_inputs.drain(..) {
            inputs_by_worker.entry((node, worker)).or_default().push(input);
        }
        for ((node, id), inputs) in inputs_by_worker {
            let (worker, mut effects) = (&mut self.nodes[node].workers[id.0], Vec::new());
            inputs.into_iter().for_each(|input| worker.step(self.now, input, &mut effects));
            worker.finish(self.now, &mut effects);
            effects.into_iter().for_each(|effect| self.carry_out(node, id, effect));
        }
    }

    /// One tick comes, `span` after the last, and all that follows from it is done.
    pub fn pass(&mut self, span: Duration) {
        self.now = Now { instant: self.now.instant + span, wall: self.now.wall + span, ..self.now };
        (0..self.nodes.len()).for_each(|node| self.tell_all(node, || Input::Tick));
        while !self.pending_inputs.is_empty() {
            self.iterate();
        }
    }

    pub fn settle(&mut self) {
        self.wait_until("every job has its reply", |rig| rig.unanswered.is_empty());
    }

    /// Kills every node, and starts it again from what it wrote.
    pub fn restart(&mut self) {
        self.pending_inputs.clear();
        self.unanswered.clear();
        self.boot(DiskState::Intact);
    }

    fn boot(&mut self, disk: DiskState) {
        let (count, incarnation) = (self.nodes.len() as u32, Incarnation(self.now.instant.0));
        for index in 0..self.nodes.len() {
            let (node, effects) = (&mut self.nodes[index], &mut Vec::new());
            node.workers = workers(NodeId(index as u32 + 1), count, incarnation, disk);
            (node.unsealed, node.leaders) = (node.checkpoints.clone(), 0);
            for (&group, blocks) in &node.checkpoints {
                let worker = &mut node.workers[WorkerId::of(group.into(), SHARDS).0];
                let checkpoint = worker.decode_checkpoint(group, blocks.iter().cloned());
                worker.load(checkpoint.expect("it wrote them"), effects);
            }
            for (&position, chunk) in &node.log {
                let replay =
                    |worker: &mut Worker| worker.replay(WalPosition(position), chunk, effects);
                node.workers.iter_mut().try_for_each(replay).expect("it wrote the chunk");
            }
            let end = node.end();
            self.tell_all(index, || Input::Start);
            self.tell_all(index, || Input::LogGrew { bytes: 0, end: WalPosition(end) });
        }
        let leaders = |rig: &Self| rig.nodes.iter().map(|node| node.leaders).sum::<usize>();
        self.wait_until("every group has a leader", |rig| leaders(rig) > PARTITIONS as usize);
    }

    fn wait_until(&mut self, what: &str, is_so: impl Fn(&Self) -> bool) {
        let came = (0..TICKS_MAX).any(|_| {
            self.pass(TICK);
            is_so(self)
        });
        assert!(came, "it never came about that {what}");
    }

    fn offer(&mut self, node: usize, job: Job) {
        self.callers += 1;
        let (caller, deadline) = (Caller(self.callers), self.now.instant + TIMEOUT);
        self.unanswered.insert(caller);
        let worker = WorkerId::of(job.group(), SHARDS);
        self.pending_inputs.push_back((node, worker, Input::Job { caller, job, deadline }));
    }

    fn tell_all(&mut self, node: usize, input: impl Fn() -> Input) {
        self.pending_inputs.extend((0..=SHARDS).map(|worker| (node, WorkerId(worker), input())));
    }

    fn carry_out(&mut self, index: usize, worker: WorkerId, effect: Effect) {
        let (node, id) = (&mut self.nodes[index], NodeId(index as u32 + 1));
        match effect {
            Effect::Reply { caller, response } => {
                assert!(self.unanswered.remove(&caller), "a job gets one reply");
                self.responses.push(response.ignoring_replay());
            }
            Effect::Send { to, envelope } => {
                self.envelopes.push(envelope.clone());
                let worker = WorkerId::of(envelope.group(), SHARDS);
                let input = Input::Peer { from: id, envelope };
                self.pending_inputs.push_back((to.0 as usize - 1, worker, input));
            }
            Effect::SendRun { to, run } => run
                .decoded()
                .for_each(|envelope| self.carry_out(index, worker, Effect::Send { to, envelope })),
            Effect::SendLocal { to, envelope } => {
                self.pending_inputs.push_back((index, to, Input::Local(envelope)))
            }
            Effect::Write(chunk) => {
                let (position, bytes) = (node.end(), chunk.len() as u64);
                node.log.insert(position, chunk);
                self.pending_inputs.push_back((
                    index,
                    worker,
                    Input::Written { position: WalPosition(position) },
                ));
                self.tell_all(index, || Input::LogGrew {
                    bytes,
                    end: WalPosition(position + bytes),
                });
            }
            Effect::Checkpoint { group, task: CheckpointTask::Reserve { .. } } => {
                let reserved = Input::CheckpointWritten { group };
                self.pending_inputs.push_back((index, worker, reserved));
            }
            Effect::Checkpoint {
                group,
                task: CheckpointTask::Write { target, blocks, end_offsets: seal, .. },
            } => {
                let file = node.unsealed.entry(group).or_default();
                // It drops no segment, and so needs no promotion.
                match target {
                    CheckpointTarget::NewBase => *file = blocks,
                    CheckpointTarget::Head | CheckpointTarget::NewSegment => file.extend(blocks),
                    CheckpointTarget::Base | CheckpointTarget::BaseDropping(_) => {}
                }
                node.checkpoints.extend(seal.map(|_| (group, file.clone())));
                self.pending_inputs.push_back((index, worker, Input::CheckpointWritten { group }));
            }
            Effect::Events(EventsChange::Publish { stream, partition, first, time, events }) => {
                let (mut bytes, end) = (Vec::new(), Offset(first.0 + events.len() as u64));
                kore_records::encode(first, time, &events, &mut bytes);
                let bytes = Bytes::from(bytes);
                let read = kore_records::decode(bytes.clone()).map(|it| it.map(|it| it.event));
                let kept =
                    |it: Event| Ok(Event { created: it.created.filter(|&it| it != time), ..it });
                assert!(read.eq(events.into_iter().map(kept)), "consumers can read what commits");
                self.published.entry((stream, partition)).or_default().push((end, bytes));
            }
            Effect::Events(EventsChange::PublishBundle { log, first, time, bundle }) => {
                let (mut bytes, end) = (Vec::new(), Offset(first.0 + u64::from(bundle.count)));
                let events = kore_compression::events_of(&bundle).expect("it can be read");
                kore_records::encode(first, time, &events, &mut bytes);
                self.published
                    .entry((log.stream, log.partition))
                    .or_default()
                    .push((end, bytes.into()));
            }
            Effect::Map(map) if map.version > self.map.version => self.map = map,
            Effect::Leader { leader, .. } => node.leaders += usize::from(leader == Some(id)),
            // No replica falls behind or moves, and nothing need be trimmed.
            _ => {}
        }
    }
}

impl Node {
    fn end(&self) -> u64 {
        self.log.last_key_value().map_or(0, |(position, chunk)| position + chunk.len() as u64)
    }
}
