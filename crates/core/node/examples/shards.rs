//! What a get and a batch on three Raft groups cost the workers of three nodes.
//!
//! ```sh
//! cargo run --release -p kore-node --example shards [GROUPS [SECONDS [UPDATES_PER_ITERATION]]]
//! ```
//!
//! One thread drives every worker in simulated time. Envelopes are encoded and decoded, and take one
//! iteration, as a flush does. There are no sockets, files or checkpoints, and nothing expires.
#![expect(
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "this is a program, and no part of the crate"
)]

use std::mem::take;
use std::time::Duration;

use bytes::Bytes;
use kore_control::{
    ClusterId, ClusterMap, ClusterMember, ClusterSettings, DiskId, MetadataChange, MetadataProposal,
};
use kore_model::{
    Batch, Event, Expect, GeneratedId, Instant, Key, NodeId, Request, RequestId, Response,
    Retention, Timestamp,
};
use kore_node::{
    Caller, DiskState, Effect, Incarnation, Input, Job, NodeConfig, Now, TICK, WalPosition, Worker,
    WorkerId,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODES: usize = 3;
const SHARDS: usize = 4;
const ITERATION: Duration = Duration::from_micros(500);
const ITERATIONS_PER_SECOND: u32 = 2000;

/// One worker, and what waits for its next iteration.
struct Driver {
    worker: Worker,
    inputs: Vec<Input>,
    /// The encoded envelopes from each node: those of the last iteration, and those of this one.
    envelopes: [[Vec<u8>; NODES]; 2],
}

struct Cluster {
    map: ClusterMap,
    drivers: Vec<Driver>,
    leaders: Vec<NodeId>,
    now: Now,
    log_end: u64,
    /// When each update began, and how long the finished ones took: the usual, and the hot.
    began: Vec<Instant>,
    took: [(Duration, u32); 2],
    sent_bytes: usize,
}

fn place(node: NodeId, worker: WorkerId) -> usize {
    (node.0 as usize - 1) * (SHARDS + 1) + worker.0
}

fn config(id: u32) -> NodeConfig {
    NodeConfig {
        id: NodeId(id),
        seed: id.into(),
        shards: SHARDS,
        incarnation: Incarnation(1),
        disk: DiskState::New,
        previous: None,
        last_flush: None,
        boot: None,
        may_have_original: false,
        is_single_node: false,
        log_cache_bytes: 64 << 20,
        log_bytes: 1 << 50,
        slice_bytes: 256 << 10,
        jobs_per_iteration: 1024,
        queued_bytes: 128 << 20,
        hot_batches_per_second: 4000,
        transfer_bytes_per_second: 1 << 30,
        backlog_bytes: 1 << 30,
        has_few_neighbours: false,
    }
}

fn is_hot(update: u64) -> bool {
    update % 10 < 3
}

fn key(kind: u8, number: u64) -> Bytes {
    [[kind; 8], [0; 8], number.to_be_bytes()].concat().into()
}

impl Cluster {
    fn new(groups: u32) -> Self {
        let members = (1..=3).map(|it| ClusterMember::new(DiskId(it), "unused:1", "")).collect();
        let (partitions, raft_groups) = (512, Some(groups));
        let settings = ClusterSettings { partitions, nodes: 3, raft_groups, ..Default::default() };
        let mut map = ClusterMap::bootstrap(ClusterId(1), settings, members);
        let (name, retention) = ("payments".into(), Retention::default());
        let stream = MetadataChange::CreateStream { name, partitions: None, retention };
        let table = MetadataChange::CreateTable { name: "orders".into() };
        for (token, change) in (1..).zip([table, stream]) {
            map.apply(MetadataProposal { token, change }).expect("the names are new");
        }
        let workers = (1..=3).flat_map(|id| Worker::all(&config(id), map.clone()));
        let start =
            |worker| Driver { worker, inputs: vec![Input::Start], envelopes: <_>::default() };
        Self {
            drivers: workers.map(start).collect(),
            map,
            leaders: vec![NodeId(1); groups as usize],
            now: Now { instant: Instant(0), wall: Timestamp(0), is_synchronised: true },
            log_end: 0,
            began: Vec::new(),
            took: Default::default(),
            sent_bytes: 0,
        }
    }

    fn submit(&mut self, update: u64, job: Job) {
        let group = job.group().data_group().expect("it is a get or a batch");
        let at = place(self.leaders[group.0 as usize], WorkerId::of(job.group(), SHARDS));
        let deadline = self.now.instant + Duration::from_secs(5);
        self.drivers[at].inputs.push(Input::Job { caller: Caller(update), job, deadline });
    }

    fn get(&mut self) {
        let update = self.began.len() as u64;
        self.began.push(self.now.instant);
        let get = Request::Get(Key::new("orders", key(0, update)));
        self.submit(update, Job::new(&self.map, &get).expect("it is valid"));
    }

    fn commit(&mut self, update: u64) {
        let value = |len| Bytes::from_static(&[7; 300][..len]);
        let [status, claim] = [0, 1].map(|kind| Key::new("orders", key(kind, update)));
        let merchant = key(2, if is_hot(update) { 0 } else { update });
        let home = self.map.catalog.partition_of_key(&merchant);
        let coordinator = is_hot(update).then(|| self.map.catalog.partition_of_row(&status));
        let batch = Batch::new()
            .with_id(RequestId::Generated(GeneratedId::new(self.now.wall, home, update)))
            .expect(claim.clone(), Expect::Absent)
            .expect(status.clone(), Expect::Absent)
            .put_with_ttl(claim, value(60), Duration::from_secs(30))
            .put(status, value(200))
            .append("payments", Event::new(merchant, value(300)));
        let job = Job::new(&self.map, &Request::Batch(batch)).expect("it is valid");
        self.submit(update, job.coordinated_by(coordinator, self.map.layout()));
    }

    fn iterate(&mut self, effects: &mut Vec<Effect>) {
        self.now.instant = self.now.instant + ITERATION;
        let elapsed = self.now.instant - Instant(0);
        self.now.wall = Timestamp(1_800_000_000_000) + elapsed;
        let is_tick = elapsed.as_micros().is_multiple_of(TICK.as_micros());
        self.drivers.iter_mut().for_each(|driver| driver.envelopes.swap(0, 1));
        for at in 0..self.drivers.len() {
            let Driver { worker, inputs, envelopes } = &mut self.drivers[at];
            for input in inputs.drain(..).chain(is_tick.then_some(Input::Tick)) {
                worker.step(self.now, input, effects);
            }
            for (from, encoded) in (1..).map(NodeId).zip(&mut envelopes[0]) {
                let stepped = worker.step_envelopes(self.now, from, encoded, &|_| true, effects);
                stepped.expect("a worker encoded them");
                encoded.clear();
            }
            worker.finish(self.now, effects);
            effects.drain(..).for_each(|effect| self.carry_out(at, effect));
        }
    }

    fn carry_out(&mut self, at: usize, effect: Effect) {
        let from = at / (SHARDS + 1);
        match effect {
            Effect::Send { to, envelope } => {
                let to = place(to, WorkerId::of(envelope.group(), SHARDS));
                let out = &mut self.drivers[to].envelopes[1][from];
                let before = out.len();
                envelope.encode(out);
                self.sent_bytes += out.len() - before;
            }
            Effect::SendRun { to, run } => {
                for (group, bytes) in run.encoded() {
                    let to = place(to, WorkerId::of(group, SHARDS));
                    self.drivers[to].envelopes[1][from].extend_from_slice(bytes);
                }
                self.sent_bytes += run.bytes().len();
            }
            Effect::SendLocal { to, envelope } => {
                self.drivers[place(NodeId(from as u32 + 1), to)].inputs.push(Input::Local(envelope))
            }
            Effect::Write(chunk) => {
                let position = WalPosition(self.log_end);
                self.log_end += chunk.len() as u64;
                self.drivers[at].inputs.push(Input::Written { position });
            }
            Effect::Leader { group, leader: Some(leader), .. } => {
                group.data_group().into_iter().for_each(|it| self.leaders[it.0 as usize] = leader)
            }
            Effect::Reply { caller, response: Response::Row(None) } => self.commit(caller.0),
            Effect::Reply { caller, response: Response::Final(Ok(_)) } => {
                let (sum, count) = &mut self.took[usize::from(is_hot(caller.0))];
                *sum += self.now.instant - self.began[caller.0 as usize];
                *count += 1;
            }
            Effect::Reply { response, .. } => panic!("an update got {response:?}"),
            _ => {}
        }
    }
}

fn main() {
    let argument = |nth| std::env::args().nth(nth).map(|it| it.parse().expect("it is a number"));
    let (mut cluster, effects) = (Cluster::new(argument(1).unwrap_or(48)), &mut Vec::new());
    (0..3 * ITERATIONS_PER_SECOND).for_each(|_| cluster.iterate(effects));
    println!("For each update: µs, bytes sent, and iterations waited (usual home, hot home).");
    for _ in 0..argument(2).unwrap_or(4) {
        let began = std::time::Instant::now();
        for _ in 0..ITERATIONS_PER_SECOND {
            (0..argument(3).unwrap_or(100)).for_each(|_| cluster.get());
            cluster.iterate(effects);
        }
        let took = take(&mut cluster.took);
        let updates = took[0].1 + took[1].1;
        let [usual, hot] = took.map(|(sum, count)| (sum / count).div_duration_f64(ITERATION));
        let micros = began.elapsed().as_secs_f64() * 1e6 / f64::from(updates);
        let bytes = take(&mut cluster.sent_bytes) / updates as usize;
        println!("{micros:6.2}{bytes:6}{usual:6.1}{hot:6.1}");
    }
}
