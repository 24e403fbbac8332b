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

use crate::workers::{ITERATION, NODES, Output, PARTITIONS, STREAM, TABLE, Usage, Workers};

const STATES: u64 = 4;
/// These are shorter than the job's, so that expiry is steady after a short warm-up.
const TTL: Duration = Duration::from_millis(200);
const ID_WINDOW: Duration = Duration::from_millis(300);
/// An order's states are so many iterations apart.
const STATE_PERIOD: u64 = 50;
const MERCHANTS: u64 = 100_000;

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
}

pub struct Orders {
    shape: Shape,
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
    pub fn new(shape: Shape) -> Self {
        let log_limit = shape.log_mib.unwrap_or(1 << 30) << 20;
        let mut orders = Self {
            shape,
            workers: Workers::new(shape.raft_groups, ID_WINDOW, log_limit),
            outputs: Vec::new(),
            versions: vec![None; (shape.per_iteration * STATE_PERIOD) as usize],
            begun: 0,
            done: 0,
            waited: 0,
            events: std::array::from_fn(|_| vec![(0, 0); PARTITIONS as usize]),
        };
        orders.idle(Duration::from_secs(3));
        orders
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
        self.idle(Duration::from_secs(2));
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
        assert_eq!(keys, (NODES * lasting) as u64, "all other rows have expired");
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
        let key = Key::new(TABLE, key(b'o', step / STATES * slots + slot, 24));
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
        let (claim, paid) = (key(b'c', update, 40), key(b'm', merchant(update), 12));
        let id = match self.shape.chosen_id {
            true => RequestId::chosen(claim.clone(), now, ID_WINDOW),
            false => {
                RequestId::Generated(GeneratedId::new(now, catalog.partition_of_key(&paid), update))
            }
        };
        // Clients send the hot merchant's batches to remote coordinators.
        let coordinator = (merchant(update) == 0).then(|| catalog.partition_of_row(&status));
        let claim = Key::new(TABLE, claim);
        let mut batch = Batch::new()
            .with_id(id)
            .expect(claim.clone(), Expect::Absent)
            .expect(status.clone(), version.map_or(Expect::Absent, Expect::Version))
            .put_with_ttl(claim, value(update, 60), TTL);
        batch = match state + 1 {
            STATES => batch.put_with_ttl(status, value(update, 200), TTL),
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
            let shape = Shape { raft_groups: 6, per_iteration: 5, hot_balance, chosen_id, log_mib };
            let mut orders = Orders::new(shape);
            orders.run(600);
            assert!(orders.totals().updates > 2500);
            orders.verify();
        }
    }
}
