//! The workers of three nodes, driven by one thread in simulated time.
//!
//! Envelopes are encoded and decoded, and take one iteration, as a flush does. There are no sockets
//! or files. Kore's own work is all done below [`plan`] and [`work`], which the stages rely on.

use std::time::Duration;

use kore_control::{
    ClusterId, ClusterMap, ClusterMember, ClusterSettings, DiskId, MetadataChange, MetadataProposal,
};
use kore_model::{
    Catalog, EventsChange, Instant, NodeId, PartitionId, RaftGroupId, Request, Response, Retention,
    Timestamp,
};
use kore_node::{
    Caller, CheckpointTask, DiskState, Effect, Incarnation, Input, Job, NodeConfig, Now, TICK,
    WalPosition, Worker, WorkerId, WorkerStatus,
};

use crate::disk_bytes::DiskBytes;

pub const NODES: usize = 3;
pub const PARTITIONS: u32 = 512;
pub const TABLE: &str = "orders";
pub const STREAM: &str = "payments";
pub const ITERATION: Duration = Duration::from_micros(500);
const SHARDS: usize = 4;

/// What the workers tell the world outside.
pub enum Output {
    Reply(u64, Response),
    Events { node: usize, change: EventsChange },
    Status(WorkerStatus),
}

/// Sums since the start.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    /// Real time, in the planner and the workers.
    pub time: Duration,
    /// On all nodes.
    pub log_bytes: u64,
    pub sent_bytes: u64,
}

pub struct Workers {
    map: ClusterMap,
    /// Each node's system worker and shards, in turn.
    drivers: Vec<Driver>,
    logs: [Log; NODES],
    log_limit: u64,
    leaders: Vec<NodeId>,
    now: Now,
    usage: Usage,
    effects: Vec<Effect>,
    /// Of the first node, once they are asked for. Counting them takes instructions of Kore's own.
    pub disk_bytes: Option<DiskBytes>,
}

struct Driver {
    worker: Worker,
    inputs: Vec<Input>,
    /// From each node: what this iteration gets, and what the next will.
    arrived: [Vec<u8>; NODES],
    underway: [Vec<u8>; NODES],
    /// The checkpoints' writes that are yet to be answered, and when.
    pausing: Vec<(Instant, RaftGroupId)>,
    needs_log_from: u64,
}

#[derive(Default)]
struct Log {
    end: u64,
    reported: u64,
}

#[inline(never)]
fn plan(map: &ClusterMap, request: &Request) -> Job {
    Job::new(map, request).expect("the job's requests are valid")
}

#[inline(never)]
fn work(driver: &mut Driver, now: Now, is_tick: bool, effects: &mut Vec<Effect>) {
    let Driver { worker, inputs, arrived, .. } = driver;
    for input in inputs.drain(..).chain(is_tick.then_some(Input::Tick)) {
        worker.step(now, input, effects);
    }
    for (from, encoded) in (1..).map(NodeId).zip(arrived) {
        worker.step_envelopes(now, from, encoded, &|_| true, effects).expect("a worker sent it");
        encoded.clear();
    }
    worker.finish(now, effects);
}

impl Workers {
    pub fn new(groups: u32, id_window: Duration, log_bytes: (u64, u64)) -> Self {
        let members = (1..=NODES as u64).map(|it| ClusterMember::new(DiskId(it), "unused:1", ""));
        let settings = ClusterSettings {
            partitions: PARTITIONS,
            nodes: NODES as _,
            raft_groups: Some(groups),
            id_window,
            ..Default::default()
        };
        let mut map = ClusterMap::bootstrap(ClusterId(1), settings, members.collect());
        let (name, retention) = (STREAM.into(), Retention::default());
        let stream = MetadataChange::CreateStream { name, partitions: None, retention };
        let table = MetadataChange::CreateTable { name: TABLE.into() };
        for (token, change) in (1..).zip([table, stream]) {
            map.apply(MetadataProposal::new(token, change)).expect("the names are new");
        }
        let of_node = |id| Worker::all(&config(NodeId(id), log_bytes), map.clone());
        let drivers = (1..=NODES as u32).flat_map(of_node).map(|worker| Driver {
            worker,
            inputs: vec![Input::Start],
            arrived: Default::default(),
            underway: Default::default(),
            pausing: Vec::new(),
            needs_log_from: 0,
        });
        Self {
            drivers: drivers.collect(),
            map,
            logs: Default::default(),
            log_limit: log_bytes.0,
            leaders: vec![NodeId(1); groups as usize],
            now: Now { instant: Instant(0), wall: Timestamp(0), is_synchronised: true },
            usage: Usage::default(),
            effects: Vec::new(),
            disk_bytes: None,
        }
    }

    pub fn catalog(&self) -> &Catalog {
        &self.map.catalog
    }

    pub fn now(&self) -> Now {
        self.now
    }

    pub fn usage(&self) -> Usage {
        self.usage
    }

    /// Gives the request to its leader, or to that of a remote `coordinator`.
    pub fn submit(&mut self, caller: u64, request: &Request, coordinator: Option<PartitionId>) {
        let began = std::time::Instant::now();
        let job = plan(&self.map, request);
        self.usage.time += began.elapsed();
        let job = job.coordinated_by(coordinator, self.map.layout());
        let group = job.group().data_group().expect("it is a get or a batch");
        let at = place(self.leaders[group.0 as usize], WorkerId::of(job.group(), SHARDS));
        let deadline = self.now.instant + Duration::from_secs(5);
        self.drivers[at].inputs.push(Input::Job { caller: Caller(caller), job, deadline });
    }

    pub fn ask_for_statuses(&mut self) {
        self.drivers.iter_mut().for_each(|it| it.inputs.push(Input::Status { caller: Caller(0) }));
    }

    /// Runs one iteration of every worker.
    pub fn iterate(&mut self, outputs: &mut Vec<Output>) {
        self.now.instant = self.now.instant + ITERATION;
        let elapsed = self.now.instant - Instant(0);
        self.now.wall = Timestamp(1_800_000_000_000) + elapsed;
        let is_tick = elapsed.as_micros().is_multiple_of(TICK.as_micros());
        for driver in &mut self.drivers {
            std::mem::swap(&mut driver.arrived, &mut driver.underway);
            let written = driver.pausing.extract_if(.., |it| it.0 <= self.now.instant);
            driver.inputs.extend(written.map(|(_, group)| Input::CheckpointWritten { group }));
        }
        let mut effects = std::mem::take(&mut self.effects);
        for at in 0..self.drivers.len() {
            let began = std::time::Instant::now();
            work(&mut self.drivers[at], self.now, is_tick, &mut effects);
            self.usage.time += began.elapsed();
            effects.drain(..).for_each(|effect| self.carry_out(at, effect, outputs));
        }
        self.effects = effects;
    }

    fn carry_out(&mut self, at: usize, effect: Effect, outputs: &mut Vec<Output>) {
        let node = at / (SHARDS + 1);
        match effect {
            Effect::Send { to, envelope } => {
                let to = place(to, WorkerId::of(envelope.group(), SHARDS));
                let out = &mut self.drivers[to].underway[node];
                let before = out.len();
                envelope.encode(out);
                self.usage.sent_bytes += (out.len() - before) as u64;
            }
            Effect::SendRun { to, run } => {
                for (group, bytes) in run.encoded() {
                    let to = place(to, WorkerId::of(group, SHARDS));
                    self.drivers[to].underway[node].extend_from_slice(bytes);
                }
                self.usage.sent_bytes += run.bytes().len() as u64;
            }
            Effect::SendLocal { to, envelope } => {
                let to = place(NodeId(node as u32 + 1), to);
                self.drivers[to].inputs.push(Input::Local(envelope));
            }
            Effect::Write(chunk) => self.write(at, chunk.len() as u64),
            Effect::Trim { before } => self.drivers[at].needs_log_from = before.0,
            Effect::Checkpoint { group, task: CheckpointTask::Reserve { .. } } => {
                self.drivers[at].pausing.push((self.now.instant, group));
            }
            Effect::Checkpoint {
                group,
                task: CheckpointTask::Write { target, blocks, end_offsets, pause },
            } => {
                if let (0, Some(counts)) = (node, &mut self.disk_bytes) {
                    counts.count_slice(target, &blocks, end_offsets.is_some());
                }
                self.drivers[at].pausing.push((self.now.instant + pause, group));
            }
            Effect::Leader { group, leader: Some(leader), .. } => {
                if let Some(group) = group.data_group() {
                    self.leaders[group.0 as usize] = leader;
                }
            }
            Effect::Events(change) => outputs.push(Output::Events { node, change }),
            Effect::Reply { caller, response } => outputs.push(Output::Reply(caller.0, response)),
            Effect::Status { status, .. } => outputs.push(Output::Status(status)),
            _ => {}
        }
    }

    fn write(&mut self, at: usize, bytes: u64) {
        let node = at / (SHARDS + 1);
        let log = &mut self.logs[node];
        self.drivers[at].inputs.push(Input::Written { position: WalPosition(log.end) });
        log.end += bytes;
        self.usage.log_bytes += bytes;
        if let (0, Some(counts)) = (node, &mut self.disk_bytes) {
            let needed = self.drivers[..=SHARDS].iter().map(|it| it.needs_log_from).min();
            let held = log.end - needed.unwrap_or(0);
            (counts.log, counts.held_log) = (counts.log + bytes, counts.held_log.max(held));
        }
        let (bytes, end) = (log.end - log.reported, WalPosition(log.end));
        if bytes > self.log_limit / 256 {
            log.reported = log.end;
            for driver in &mut self.drivers[node * (SHARDS + 1)..][..=SHARDS] {
                driver.inputs.push(Input::LogGrew { bytes, end });
            }
        }
    }
}

fn place(node: NodeId, worker: WorkerId) -> usize {
    (node.0 as usize - 1) * (SHARDS + 1) + worker.0
}

fn config(id: NodeId, (log_bytes, usual_log_bytes): (u64, u64)) -> NodeConfig {
    NodeConfig {
        id,
        seed: id.0.into(),
        shards: SHARDS,
        incarnation: Incarnation(1),
        disk: DiskState::New,
        previous: None,
        last_flush: None,
        boot: None,
        may_have_original: false,
        is_single_node: false,
        log_cache_bytes: 16 << 20,
        log_bytes,
        usual_log_bytes,
        slice_bytes: 256 << 10,
        jobs_per_iteration: 1024,
        queued_bytes: 128 << 20,
        hot_batches_per_second: 4000,
        transfer_bytes_per_second: 1 << 30,
        transfer_window_bytes: 12 << 20,
        backlog_bytes: 1 << 30,
        has_few_neighbours: false,
    }
}
