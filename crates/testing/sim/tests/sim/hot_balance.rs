//! Many writers each put an order, make an escrow add to one balance, and append events.
//!
//! Rates are in simulated time, in which only the network and the disks take any. So they count
//! round trips and waits for locks, and are the same on every machine.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_control::MetadataChange;
use kore_model::{
    Add, Append, Batch, Event, GeneratedId, Key, PartitionId, Request, RequestId, Response,
    StreamPartition,
};
use kore_sim::{
    CALL_TIMEOUT, CallId, Judgement, OperationId, STREAM, Shape, SimRng, TABLE, World, wall_clock,
};
use rayon::prelude::*;

use self::EventAt::{Audit, Balance, Order};

const PARTITIONS: u32 = 16;
const WRITERS: usize = 64;
/// A table with a change stream.
const WATCHED: &str = "balances";
const CHANGES: &str = "balance-changes";

/// The partition of one of a batch's events. That of the first is the batch's home.
#[derive(Clone, Copy, Debug)]
enum EventAt {
    Balance,
    Order,
    /// One partition for all batches, which is not the balance's.
    Audit,
}

struct Shop {
    world: World,
    rng: SimRng,
    balance: Key,
    /// The balance starts at half of this, and has a floor of 0.
    ceiling: i64,
    /// Each batch that was sent, with its delta.
    payments: Vec<(OperationId, i64)>,
}

#[test]
fn a_hot_balance_keeps_half_its_rate_with_a_second_event() -> Judgement {
    for events in [[Balance, Order], [Order, Balance], [Order, Audit]] {
        let (one, two) = (rate(TABLE, &events[..1])?, rate(TABLE, &events)?);
        assert!(2 * two >= one, "{events:?}: {one} a second fell to {two}");
    }
    Ok(())
}

#[test]
fn a_hot_balance_at_home_keeps_half_its_rate_with_a_change_stream() -> Judgement {
    let plain = rate(TABLE, &[Balance])?;
    for events in [&[Balance][..], &[Balance, Order]] {
        let watched = rate(WATCHED, events)?;
        assert!(2 * watched >= plain, "{events:?}: {plain} a second fell to {watched}");
    }
    Ok(())
}

#[test]
fn no_replay_of_a_hot_balance_passes_its_bounds_though_nodes_fail() -> Judgement {
    for (seed, table) in (0..12).zip([TABLE, WATCHED].into_iter().cycle()) {
        println!("seed {seed}");
        let mut shop = Shop::new(table, 300, seed)?;
        shop.world.cluster.network.conditions.loss_percent = 1;
        for host in Vec::from_iter(shop.world.cluster.hosts()) {
            let kinds: &[&[EventAt]] = &[&[Balance, Audit], &[Balance, Audit], &[Audit, Balance]];
            shop.run(kinds, 8, Duration::from_secs(1))?;
            shop.world.cluster.cut_power(host);
            shop.run(kinds, 8, Duration::from_secs(1))?;
            shop.world.cluster.start(host);
        }
        shop.world.recover_and_judge()?;

        let at_balance = shop.replay(Balance);
        assert!(at_balance.len() > 100, "only {} payments committed", at_balance.len());
        for sums in [&at_balance, &shop.replay(Audit)] {
            assert_eq!(sums.iter().find(|sum| !(0..=shop.ceiling).contains(sum)), None);
        }
        if table == WATCHED {
            assert_eq!(shop.changed_sums(), at_balance);
        }
    }
    Ok(())
}

#[test]
fn payments_on_a_hot_balance_keep_their_offsets_and_bounds_under_random_faults() {
    let run = |seed| match kore_sim::run_with_hot_balance(seed, None) {
        Ok(report) => report,
        Err(why) => panic!("cargo xtask sim --seed {seed} --timers --balance --trace\n{why}"),
    };
    let report = (0..20).into_par_iter().map(run).reduce(Default::default, kore_sim::Report::merge);
    assert!(report.rare_paths["an escrow add's bound depended on pending adds"] > 0);
}

/// The batches that commit in one second, when every message takes about a millisecond.
fn rate(table: &str, events: &[EventAt]) -> Judgement<usize> {
    let mut shop = Shop::new(table, 1 << 40, 0)?;
    shop.world.cluster.network.conditions.latency_micros = 900..1100;
    shop.run(&[events], WRITERS, Duration::from_secs(1))
}

impl Shop {
    fn new(table: &str, ceiling: i64, seed: u64) -> Judgement<Self> {
        let mut world = World::new(Shape::plain(3, PARTITIONS), seed)?;
        let (stream, retention) = (CHANGES.into(), Default::default());
        let create =
            MetadataChange::CreateTableWithChanges { table: WATCHED.into(), stream, retention };
        world.alter_cluster(create, CALL_TIMEOUT)?;
        world.run_for(Duration::from_secs(3))?;
        let balance = Key::new(table.to_owned(), "merchant/1");
        let id = GeneratedId::new(wall_clock(world.now()), PartitionId(0), 0);
        let open = Batch::new().put(balance.clone(), (ceiling / 2).to_string());
        world.call(Request::Batch(open.with_id(RequestId::Generated(id))), CALL_TIMEOUT)?;
        Ok(Self { world, rng: SimRng::new(seed), balance, ceiling, payments: Vec::new() })
    }

    /// Has each writer send one payment after another, of any of these kinds. Returns how many
    /// committed, and leaves the last of each writer in flight.
    fn run(&mut self, kinds: &[&[EventAt]], writers: usize, span: Duration) -> Judgement<usize> {
        let mut calls = Vec::from_iter((0..writers).map(|_| self.pay(kinds)));
        let (end, mut commits) = (self.world.now() + span, 0);
        while self.world.now() < end {
            self.world.step()?;
            for call in &mut calls {
                if let Some(response) = self.world.just_finished(*call) {
                    commits += usize::from(matches!(response, Response::Final(Ok(_))));
                    *call = self.pay(kinds);
                }
            }
        }
        Ok(commits)
    }

    fn pay(&mut self, kinds: &[&[EventAt]]) -> CallId {
        let (operation, delta) = (self.world.history.next_id(), self.rng.within(-50..51));
        let (order, events) = (Key::new(TABLE, operation.label(0)), self.rng.pick(kinds));
        let home = self.partition(events[0], &order);
        let id = GeneratedId::new(wall_clock(self.world.now()), home, self.rng.bits());
        let add = Add { delta, floor: Some(0), ceiling: Some(self.ceiling) };
        let mut batch = Batch::new().put(order.clone(), "paid").escrow(self.balance.clone(), add);
        batch.events.extend(events.iter().enumerate().map(|(nth, &at)| Append {
            stream: STREAM.into(),
            partition: Some(StreamPartition(self.partition(at, &order).0)),
            event: Event::new("payment", operation.label(nth)),
        }));
        self.world.history.begin(Request::Batch(batch.with_id(RequestId::Generated(id))));
        self.payments.push((operation, delta));
        self.world.begin_call(0, operation, CALL_TIMEOUT)
    }

    fn partition(&self, at: EventAt, order: &Key) -> PartitionId {
        let of = |key| self.world.cluster.map().catalog.partition_of_row(key);
        match at {
            Balance => of(&self.balance),
            Order => of(order),
            Audit => PartitionId((of(&self.balance).0 + 1) % PARTITIONS),
        }
    }

    /// The opening balance, and the balance after each event of one stream partition.
    fn replay(&self, at: EventAt) -> Vec<i64> {
        let (partition, mut deltas) = (self.partition(at, &self.balance), BTreeMap::new());
        for &(operation, delta) in &self.payments {
            if let Some(receipt) = self.world.history.receipt(operation) {
                let events = receipt.events.iter().filter(|it| it.partition.0 == partition.0);
                deltas.extend(events.map(|it| (it.offset, delta)));
            }
        }
        // The check of recovery adds one event to each partition.
        assert_eq!(deltas.len() as u64 + 1, self.world.end_of(StreamPartition(partition.0)).0);
        let mut sums = vec![self.ceiling / 2];
        for (nth, delta) in deltas.values().enumerate() {
            sums.push(sums[nth] + delta);
        }
        sums
    }

    fn changed_sums(&self) -> Vec<i64> {
        let changes = self.world.changes_in(CHANGES, self.partition(Balance, &self.balance));
        let sum = |it: &Event| str::from_utf8(it.value.as_ref()?).ok()?.parse().ok();
        changes.iter().map(|(_, change)| sum(change).expect("it is a sum")).collect()
    }
}
