//! The main job on [`Workers`], with every answer checked.
//!
//! An order has four states, gets find rows, batches compare versions, and rows and IDs expire.

use std::time::Duration;

use bytes::Bytes;
use kore_model::{
    Add, Batch, Event, EventsChange, Expect, GeneratedId, Key, Receipt, Request, RequestId,
    Response, Row, Version, WriteResult,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::disk_bytes::DiskBytes;
use crate::workers::{ITERATION, NODES, Output, PARTITIONS, STREAM, TABLE, Usage, Workers};

const STATES: u64 = 4;
const MERCHANTS: u64 = 100_000;
const PRELOADED_PER_ITERATION: u64 = 500;

/// How long the job's data lives, and how much of it there is.
#[derive(Clone, Copy)]
pub struct Scale {
    ttl: Duration,
    id_window: Duration,
    /// An order's states are so many iterations apart.
    state_period: u64,
    preloaded: u64,
    /// The log's limit and its usual size.
    log_bytes: (u64, u64),
    /// Makes a key of this kind, number and length.
    key: fn(u8, u64, usize) -> Bytes,
}

/// Shorter lives than the job's, so that expiry is steady after a short warm-up.
pub const SHORT: Scale = Scale {
    ttl: Duration::from_millis(200),
    id_window: Duration::from_millis(300),
    state_period: 50,
    preloaded: 0,
    log_bytes: (1 << 50, u64::MAX),
    key,
};

/// As in `kore bench orders`, on nodes with the default settings.
pub const FULL_SIZE: Scale = Scale {
    ttl: Duration::from_secs(30),
    id_window: Duration::from_secs(60),
    state_period: 2000,
    preloaded: 2_000_000,
    log_bytes: (2 << 30, 512 << 20),
    key: bench_key,
};

/// The shape of the job.
#[derive(Clone, Copy, clap::Args)]
pub struct Shape {
    /// How many Raft groups hold the 512 partitions
    #[arg(long, default_value_t = 48, value_parser = clap::value_parser!(u32).range(1..=512))]
    pub raft_groups: u32,
    /// The updates that begin in each half millisecond
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..=200))]
    pub per_iteration: u64,
    /// Also add to the merchant's balance in each batch
    #[arg(long)]
    pub hot_balance: bool,
    /// Give each batch a chosen request ID, in place of a generated one
    #[arg(long)]
    pub chosen_id: bool,
    /// Keep each node's log to so many MiB, by checkpoints [default: no checkpoints]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=1 << 20))]
    pub log_mib: Option<u64>,
    /// Aim for a log of so many MiB while no replica is behind
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=1 << 20))]
    pub usual_log_mib: Option<u64>,
}

pub struct Orders {
    shape: Shape,
    scale: Scale,
    workers: Workers,
    outputs: Vec<Output>,
    /// The version of each open order's status. Updates take these slots in turn.
    versions: Vec<Option<Version>>,
    begun: u64,
    done: u64,
    /// The sum, over iterations, of the updates that were under way.
    waited: u64,
    /// For each node and partition, the next offset and a digest of the events.
    events: [Vec<(u64, u64)>; NODES],
}

/// Sums since the start.
#[derive(Clone, Copy)]
pub struct Totals {
    pub updates: u64,
    pub iterations_waited: u64,
    pub usage: Usage,
}

impl Orders {
    /// Starts the nodes, and lets them elect their leaders.
    pub fn new(shape: Shape, scale: Scale) -> Self {
        let log_limit = shape.log_mib.map_or(scale.log_bytes.0, |it| it << 20);
        let usual_log = shape.usual_log_mib.map_or(scale.log_bytes.1, |it| it << 20);
        let mut orders = Self {
            shape,
            scale,
            workers: Workers::new(shape.raft_groups, scale.id_window, (log_limit, usual_log)),
            outputs: Vec::new(),
            versions: vec![None; (shape.per_iteration * scale.state_period) as usize],
            begun: 0,
            done: 0,
            waited: 0,
            events: std::array::from_fn(|_| vec![(0, 0); PARTITIONS as usize]),
        };
        orders.idle(Duration::from_secs(3));
        orders.preload();
        orders
    }

    pub fn take_disk_bytes(&mut self) -> DiskBytes {
        self.workers.disk_bytes.replace(DiskBytes::default()).unwrap_or_default()
    }

    pub fn totals(&self) -> Totals {
        Totals { updates: self.done, iterations_waited: self.waited, usage: self.workers.usage() }
    }

    pub fn run(&mut self, iterations: u64) {
        for _ in 0..iterations {
            for update in self.begun..self.begun + self.shape.per_iteration {
                self.workers.submit(update, &Request::Get(self.order(update).1), None);
            }
            self.begun += self.shape.per_iteration;
            self.iterate();
        }
    }

    /// Lets all settle and expire, and checks what is left.
    pub fn verify(mut self) {
        self.idle(Duration::from_secs(2) + self.scale.ttl);
        assert_eq!(self.done, self.begun, "every update has committed");
        assert!(self.events.iter().all(|it| *it == self.events[0]), "replicas' events agree");
        assert_eq!(self.events[0].iter().map(|it| it.0).sum::<u64>(), self.done);

        self.workers.ask_for_statuses();
        self.workers.iterate(&mut self.outputs);
        let (mut keys, mut unfinished) = (0, 0);
        for output in &self.outputs {
            let Output::Status(status) = output else { continue };
            for replica in &status.replicas {
                keys += replica.keys;
                unfinished += replica.intents + replica.records;
            }
        }
        assert_eq!(unfinished, 0, "no intent or transaction record is left");
        let paid = (0..self.done).filter(|_| self.shape.hot_balance).map(merchant);
        let balances = std::collections::BTreeSet::from_iter(paid).len();
        let lasting = self.versions.iter().flatten().count() + balances;
        assert_eq!(
            keys,
            NODES as u64 * (lasting as u64 + self.scale.preloaded),
            "all other rows have expired"
        );
    }

    fn preload(&mut self) {
        let (mut sent, mut stored) = (0, 0);
        while stored < self.scale.preloaded {
            let first = sent;
            sent = self.scale.preloaded.min(first + PRELOADED_PER_ITERATION);
            for number in first..sent {
                let key = Key::new(TABLE, (self.scale.key)(b's', number, 40));
                let partition = self.workers.catalog().partition_of_row(&key);
                let id = GeneratedId::new(self.workers.now().wall, partition, scramble(!number));
                let batch = Batch::new().with_id(RequestId::Generated(id));
                let batch = batch.put(key, value(number, 627));
                self.workers.submit(number, &Request::Batch(batch), None);
            }
            self.workers.iterate(&mut self.outputs);
            for output in self.outputs.drain(..) {
                let Output::Reply(_, response) = output else { continue };
                assert!(matches!(response, Response::Final(Ok(_))), "a put got {response:?}");
                stored += 1;
            }
        }
    }

    fn idle(&mut self, time: Duration) {
        (0..time.as_micros() / ITERATION.as_micros()).for_each(|_| self.iterate());
    }

    fn iterate(&mut self) {
        self.waited += self.begun - self.done;
        let mut outputs = std::mem::take(&mut self.outputs);
        self.workers.iterate(&mut outputs);
        for output in outputs.drain(..) {
            match output {
                Output::Reply(update, Response::Row(row)) => self.commit(update, row),
                Output::Reply(update, Response::Final(Ok(receipt))) => self.end(update, &receipt),
                Output::Reply(update, response) => panic!("update {update} got {response:?}"),
                Output::Events { node, change } => self.store(node, change),
                Output::Status(_) => {}
            }
        }
        self.outputs = outputs;
    }

    /// The update's slot, its order's key, and the state that it sets.
    fn order(&self, update: u64) -> (usize, Key, u64) {
        let slots = self.versions.len() as u64;
        let slot = update % slots;
        let step = update / slots + slot % STATES;
        let key = Key::new(TABLE, (self.scale.key)(b'o', step / STATES * slots + slot, 24));
        (slot as usize, key, step % STATES)
    }

    fn commit(&mut self, update: u64, found: Option<Row>) {
        let (slot, status, state) = self.order(update);
        let version = found.as_ref().map(|it| it.version);
        assert_eq!(version, self.versions[slot], "a get has the last acknowledged version");
        if let Some(row) = found {
            assert_eq!(row.value, value(update - self.versions.len() as u64, 200));
        }
        let (catalog, now) = (self.workers.catalog(), self.workers.now().wall);
        let Scale { ttl, id_window, .. } = self.scale;
        let (claim, paid) = ((self.scale.key)(b'c', update, 40), key(b'm', merchant(update), 12));
        let id = match self.shape.chosen_id {
            true => RequestId::chosen(claim.clone(), now, id_window),
            false => {
                let partition = catalog.partition_of_key(&paid);
                RequestId::Generated(GeneratedId::new(now, partition, scramble(update)))
            }
        };
        // Clients send the hot merchant's batches to remote coordinators.
        let coordinator = (merchant(update) == 0).then(|| catalog.partition_of_row(&status));
        let claim = Key::new(TABLE, claim);
        let mut batch = Batch::new()
            .with_id(id)
            .expect(claim.clone(), Expect::Absent)
            .expect(status.clone(), version.map_or(Expect::Absent, Expect::Version))
            .put_with_ttl(claim, value(update, 60), ttl);
        batch = match state + 1 {
            STATES => batch.put_with_ttl(status, value(update, 200), ttl),
            _ => batch.put(status, value(update, 200)),
        };
        if self.shape.hot_balance {
            let balance = Key::new(TABLE, "balance").routed_by(paid.clone());
            batch = batch.add(balance, Add::unbounded(1));
        }
        let batch = batch.append(STREAM, Event::new(paid, value(update, 300)));
        self.workers.submit(update, &Request::Batch(batch), coordinator);
    }

    fn end(&mut self, update: u64, receipt: &Receipt) {
        let (slot, _, state) = self.order(update);
        let (WriteResult::Version(version), 1) = (receipt.writes[1], receipt.events.len()) else {
            panic!("update {update} got {receipt:?}");
        };
        self.versions[slot] = (state + 1 < STATES).then_some(version);
        self.done += 1;
    }

    fn store(&mut self, node: usize, change: EventsChange) {
        let EventsChange::Publish { partition, first, events, .. } = change else { return };
        let (next, digest) = &mut self.events[node][partition.0 as usize];
        assert_eq!(first.0, *next, "offsets have no gaps");
        for event in events {
            *digest = xxh3_64_with_seed(&event.value.expect("it has a value"), *digest);
            *next += 1;
        }
    }
}

/// The first has 30% of the updates.
fn merchant(update: u64) -> u64 {
    let drawn = scramble(!update);
    if drawn % 10 < 3 { 0 } else { 1 + drawn / 10 % MERCHANTS }
}

fn scramble(number: u64) -> u64 {
    xxh3_64_with_seed(&number.to_le_bytes(), 0)
}

fn key(kind: u8, number: u64, len: usize) -> Bytes {
    let mut key = vec![kind; len];
    key[1..9].copy_from_slice(&scramble(number).to_be_bytes());
    key.into()
}

/// The benchmark's keys all have 40 bytes.
fn bench_key(kind: u8, number: u64, _: usize) -> Bytes {
    let (prefix, run) = (char::from(kind).to_string().repeat(6), scramble(0));
    format!("{prefix}/{run:016x}/{:016x}", scramble(number)).into()
}

fn value(update: u64, len: usize) -> Bytes {
    let mut value = vec![7; len];
    value[..8].copy_from_slice(&update.to_le_bytes());
    value.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_shape_of_the_job_commits_and_verifies() {
        for (hot_balance, chosen_id, log_mib) in [(false, false, None), (true, true, Some(4))] {
            let (raft_groups, per_iteration, usual_log_mib) = (6, 5, None);
            let shape = Shape {
                raft_groups,
                per_iteration,
                hot_balance,
                chosen_id,
                log_mib,
                usual_log_mib,
            };
            let mut orders = Orders::new(shape, Scale { preloaded: 700, ..SHORT });
            orders.run(600);
            assert!(orders.totals().updates > 2500);
            orders.verify();
        }
    }
}
