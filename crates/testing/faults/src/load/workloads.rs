//! What the clients do. Nothing here judges an answer: that is left to the checker.
//!
//! A workload gives up with `None` when a read that it needs goes unanswered.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use kore_model::{Add, Batch, Condition, Expect, Key, Row, StreamPartition};
use rand::Rng;

use super::actor::Actor;
use crate::payload;

const ACCOUNTS: u64 = 6;
const MERCHANTS: u64 = 200;
const WIDE_KEYS: u64 = 8192;

pub async fn any(mut actor: Actor) {
    let actor = &mut actor;
    match actor.below(100) {
        0..30 => update_order(actor).await,
        30..42 => transfer_by_versions(actor).await,
        42..54 => transfer_by_adds(actor).await,
        54..60 => count_stock(actor).await.and(count_stock_in_escrow(actor).await),
        60..80 => use_registers(actor).await,
        80..85 => watch_a_commit(actor).await,
        85..93 => take_lease(actor).await,
        93..97 => append_at_end(actor).await,
        _ => abuse_an_id(actor).await,
    };
}

fn unchanged(row: &Option<Row>) -> Expect {
    row.as_ref().map_or(Expect::Absent, |row| Expect::Version(row.version))
}

/// The main job, with gateways that race for an order and a merchant that takes 30%.
async fn update_order(actor: &mut Actor) -> Option<()> {
    let (second, number) = (actor.era(1).saturating_sub(actor.below(4)), actor.below(60));
    let name = format!("order/{second}.{number}");
    let merchant = format!("m{}", if number < 18 { 0 } else { (second * 61 + number) % MERCHANTS });
    let (order, payments) = (actor.key(name.clone()), actor.clients.names.payments.clone());

    let status = actor.get(&order).await?;
    if actor.chance(20) {
        let stream = &actor.clients.map.catalog.streams[&payments];
        let partition = stream.partition_of_key(merchant.as_bytes());
        actor.end(&payments, partition).await;
    }
    let claim =
        actor.key(format!("claim/{name}.{}", status.as_ref().map_or(0, |row| row.version.0)));
    let event = payload::event(&merchant, &format!("{}>{name}", actor.clients.label()));
    let mut batch = Batch::new()
        .expect(claim.clone(), Expect::Absent)
        .expect(order.clone(), unchanged(&status))
        .put(order, actor.value())
        .append(payments, event);
    batch = match actor.chance(50) {
        true => batch.put_with_ttl(claim, actor.value(), Duration::from_secs(30)),
        false => batch.put(claim, actor.value()),
    };
    let balance = actor.key(format!("balance/{}", actor.era(30))).routed_by(merchant);
    if actor.chance(10) {
        actor.get(&balance).await;
    }
    actor.commit(batch.add(balance, Add::unbounded(1))).await.map(drop)
}

/// The few accounts of this era, and two different ones among them.
fn accounts(actor: &mut Actor, kind: &str) -> (Vec<Key>, [Key; 2]) {
    let era = actor.era(10);
    let all: Vec<Key> = (0..ACCOUNTS).map(|n| actor.key(format!("{kind}/{era}.{n}"))).collect();
    let from = actor.below(ACCOUNTS);
    let to = (from + 1 + actor.below(ACCOUNTS - 1)) % ACCOUNTS;
    let pair = [from, to].map(|n| all[n as usize].clone());
    (all, pair)
}

async fn transfer_by_versions(actor: &mut Actor) -> Option<()> {
    let (all, pair) = accounts(actor, "account");
    if actor.chance(30) {
        return actor.get_many(&all).await.map(drop);
    }
    let mut batch = Batch::new();
    for (key, row) in pair.iter().zip(actor.get_many(&pair).await?) {
        batch = batch.expect(key.clone(), unchanged(&row)).put(key.clone(), actor.value());
        if actor.chance(50) {
            let event = actor.event(&key.bytes.escape_ascii().to_string());
            batch = batch.append(actor.clients.names.notices.clone(), event);
        }
    }
    actor.commit(batch).await.map(drop)
}

async fn transfer_by_adds(actor: &mut Actor) -> Option<()> {
    let (all, [from, to]) = accounts(actor, "purse");
    if actor.chance(30) {
        return actor.get_many(&all).await.map(drop);
    }
    if actor.chance(20) {
        return actor.get(&to).await.map(drop);
    }
    let (amount, floor) = (actor.rng.random_range(1..50), actor.chance(50).then_some(-100));
    let debit = Add { delta: -amount, floor, ceiling: None };
    actor.commit(Batch::new().add(from, debit).add(to, Add::unbounded(amount))).await.map(drop)
}

/// Counters that keep running into their bounds.
async fn count_stock(actor: &mut Actor) -> Option<()> {
    let (_, pair) = accounts(actor, "stock");
    let mut batch = Batch::new();
    for key in pair {
        let delta = actor.rng.random_range(-5..=5);
        batch = batch.add(key, Add { delta, floor: Some(0), ceiling: Some(20) });
    }
    actor.commit(batch).await.map(drop)
}

/// The same with escrow adds, and often two events. The adds return no sum, so the counters are also read.
async fn count_stock_in_escrow(actor: &mut Actor) -> Option<()> {
    let (all, pair) = accounts(actor, "supply");
    if actor.chance(30) {
        return actor.get_many(&all).await.map(drop);
    }
    let mut batch = Batch::new();
    for key in pair {
        let delta = actor.rng.random_range(-5..=5);
        batch = batch.escrow(key, Add { delta, floor: Some(0), ceiling: Some(10) });
    }
    if actor.chance(50) {
        for _ in 0..2 {
            let key = format!("k{}", actor.below(4));
            batch = batch.append(actor.clients.names.payments.clone(), actor.event(&key));
        }
    }
    actor.commit(batch).await.map(drop)
}

/// A few keys for a moment, or many for a minute. The same names serve in two tables.
fn register(actor: &mut Actor) -> Key {
    let name = match actor.chance(50) {
        true => format!("brief/{}.{}", actor.era(1), actor.below(6)),
        false => format!("lasting/{}.{}", actor.era(60), actor.below(60)),
    };
    let table = actor.below(2) as usize;
    Key::new(actor.clients.names.tables[table].clone(), name)
}

/// Any mix of conditions, reads, blind writes, deletes, and events on several partitions.
async fn use_registers(actor: &mut Actor) -> Option<()> {
    let mut keys: Vec<Key> = (0..=actor.below(3)).map(|_| register(actor)).collect();
    keys.sort();
    keys.dedup();
    if actor.chance(15) {
        return actor.get_many(&keys).await.map(drop);
    }
    let mut batch = Batch::new();
    for key in keys {
        batch = match actor.below(8) {
            0 | 1 => batch.expect(key.clone(), unchanged(&actor.get(&key).await?)),
            2 => {
                let row = actor.get(&key).await?;
                batch.expect(
                    key.clone(),
                    row.map_or(Expect::Present, |row| Expect::Value(row.value)),
                )
            }
            3 => batch.read(key.clone()),
            _ => batch,
        };
        batch = match actor.below(8) {
            0 => batch.delete(key),
            1 | 2 => batch.read(key),
            _ => batch.put(key, actor.value()),
        };
    }
    for _ in 0..actor.below(4) {
        let (stream, key) = (actor.below(3) as usize, format!("k{}", actor.below(4)));
        batch = batch.append(actor.clients.names.streams()[stream].clone(), actor.event(&key));
    }
    if batch.is_read_only() {
        return actor.get_many(&batch.reads).await.map(drop);
    }
    let written = batch.writes.last().map(|write| write.key.clone());
    actor.commit(batch).await;
    actor.get(&written?).await.map(drop)
}

/// Many parts of many sizes, over keys that stay, so that rows grow, shrink and leave holes.
pub async fn write_widely(actor: &mut Actor) -> Option<()> {
    let width = 1 << actor.below(6);
    let numbers: BTreeSet<u64> = (0..width).map(|_| actor.below(WIDE_KEYS)).collect();
    let keys: Vec<Key> = numbers.iter().map(|n| actor.key(format!("wide/{n}"))).collect();
    let mut batch = Batch::new();
    for key in keys.iter().cloned() {
        let label = format!("{}{}", actor.clients.label(), payload::UNEVEN);
        batch = match actor.chance(15) {
            true => batch.delete(key),
            false => batch.put(key, payload::value(&label)),
        };
        if actor.chance(25) {
            let event = payload::event(&format!("w{}", actor.below(MERCHANTS)), &label);
            batch = batch.append(actor.clients.names.payments.clone(), event);
        }
    }
    actor.commit(batch).await;
    actor.get_many(&keys).await.map(drop)
}

/// Polls one key of a batch as it commits, and asks for another part the moment that it shows.
async fn watch_a_commit(actor: &mut Actor) -> Option<()> {
    const LOOKS_MAX: usize = 8;
    let (label, payments) = (actor.clients.label(), actor.clients.names.payments.clone());
    let [near, far] = ["near", "far"].map(|side| format!("{side}/{label}"));
    let (watched, other) = (actor.key(near.clone()), actor.key(far.clone()));
    let batch = Batch::new()
        .put(watched.clone(), actor.value())
        .put(other.clone(), actor.value())
        .append(payments.clone(), actor.event(&near))
        .append(payments.clone(), actor.event(&far));
    let away = actor.clients.map.catalog.streams[&payments].partition_of_key(far.as_bytes());

    let (mut watcher, mut second) = (actor.fork(), actor.fork());
    let watch = async {
        for _ in 0..LOOKS_MAX {
            if watcher.get(&watched).await?.is_some() {
                return tokio::join!(watcher.end(&payments, away), second.get(&other)).0;
            }
        }
        None
    };
    tokio::join!(actor.commit(batch), watch).1.map(drop)
}

/// Claims that expire, and are fought over as soon as they do.
async fn take_lease(actor: &mut Actor) -> Option<()> {
    if actor.below(200) == 0 {
        return work_under_a_lease(actor).await;
    }
    let name = format!("lease/{}.{}", actor.era(30), actor.below(24));
    let (key, ttl) = (actor.key(name), Duration::from_millis(2000 + actor.below(6000)));
    if actor.chance(50) {
        return actor.get(&key).await.map(drop);
    }
    let claim = Batch::new().expect(key.clone(), Expect::Absent);
    actor.commit(claim.put_with_ttl(key, actor.value(), ttl)).await.map(drop)
}

/// Overlapping batches depend on a lease, so that its lock is hardly ever free.
async fn work_under_a_lease(actor: &mut Actor) -> Option<()> {
    const TTL: Duration = Duration::from_millis(500);
    let label = actor.clients.label();
    let lease = actor.key(format!("busy-lease/{label}"));
    actor.commit(Batch::new().put_with_ttl(lease.clone(), actor.value(), TTL)).await?;
    let began = Instant::now();
    let work = async |mut worker: Actor| {
        let own = worker.key(format!("busy-work/{}", worker.clients.label()));
        while began.elapsed() < 10 * TTL {
            let batch = Batch::new().put(own.clone(), worker.value());
            worker.commit(batch.expect(lease.clone(), Expect::Present)).await?;
        }
        Some(())
    };
    tokio::join!(work(actor.fork()), work(actor.fork()), work(actor.fork())).0
}

async fn append_at_end(actor: &mut Actor) -> Option<()> {
    let stream = actor.clients.names.ledger.clone();
    let span = actor.clients.partitions(&stream).count() as u64;
    let partition = StreamPartition(actor.below(span) as u32);
    let offset = actor.end(&stream, partition).await?;
    let mut batch = Batch::new().append(stream.clone(), actor.event("entry"));
    batch.events[0].partition = Some(partition);
    batch.conditions.push(Condition::NextOffset { stream, partition, offset });
    actor.commit(batch).await.map(drop)
}

/// Sends two different batches under one ID, or one under an ID generated about a window ago.
async fn abuse_an_id(actor: &mut Actor) -> Option<()> {
    let [first, second] = [(); 2].map(|()| {
        let (label, payments) = (actor.clients.label(), actor.clients.names.payments.clone());
        let put = Batch::new().put(actor.key(format!("once/{label}")), actor.value());
        put.append(payments, actor.event(&label))
    });
    if actor.chance(50) {
        let age = actor.clients.map.settings.id_window.mul_f64(actor.rng.random_range(0.7..1.5));
        let id = actor.generate_id(&first, age);
        return actor.insist(first.with_id(id)).await.map(drop);
    }
    let (id, mut rival) = (actor.any_id(&first), actor.fork());
    tokio::join!(actor.insist(first.with_id(id.clone())), rival.insist(second.with_id(id)));
    Some(())
}
