//! The calls of the load. All libraries share their keys, so each must route and encode as the others do.

use std::time::Duration;

use anyhow::Result;
use kore_check::record::Micros;
use kore_sdk_tests::messages::{
    Batch, Condition, Event, FailureKind, Generated, Id, Key, Op, Write,
};
use rand::{random_range, random_ratio};
use tokio::time::sleep;

use super::recording::{Phase, Recording, Role};
use super::{ORDERS, PARTITIONS, PAYMENTS};
use crate::driver::{Driver, Reply};

const SHARED_ORDERS: u32 = 200;
const ACCOUNTS: u32 = 20;
/// The mean rest between one writer's steps.
const REST: Duration = Duration::from_millis(10);
/// No TTL or chosen ID ends during a run.
const HOUR_MS: u64 = 3_600_000;

struct Writer<'a> {
    recording: &'a Recording,
    driver: &'a Driver,
    role: Role,
    drivers: &'a [Driver],
    /// When the first call since the last that got a result was made. A library that fails its calls
    /// quickly has paused all the same.
    waiting_since: Option<Micros>,
}

pub async fn run(
    recording: &Recording,
    driver: &Driver,
    role: Role,
    drivers: &[Driver],
) -> Result<()> {
    let mut writer = Writer { recording, driver, role, drivers, waiting_since: None };
    while recording.phase() < Phase::Stopping {
        match random_range(0..10) {
            0..5 => writer.update_order().await?,
            5..7 => writer.transfer().await?,
            7 => writer.read_many().await?,
            8 => writer.delete_order().await?,
            _ => writer.append_at_end().await?,
        }
        sleep(REST.mul_f64(random_range(0.0..2.0))).await;
    }
    if let Some(since) = writer.waiting_since {
        recording.note_wait(&driver.name, role, since);
    }
    Ok(())
}

pub fn key(name: String) -> Key {
    Key { table: ORDERS.into(), key: name, routing_key: None }
}

fn any_order() -> Key {
    key(format!("order/{}", random_range(0..SHARED_ORDERS)))
}

fn account(number: u32) -> Key {
    Key { routing_key: Some(format!("merchant-{number}")), ..key("balance".into()) }
}

impl Writer<'_> {
    async fn update_order(&mut self) -> Result<()> {
        let (order, claim) = (any_order(), key(format!("claim/{}", self.recording.label())));
        let Ok(seen) = self.timed(self.recording.get(self.driver, &order)).await? else {
            return Ok(());
        };
        let key = order.clone();
        let unchanged = match seen {
            None => Condition::Absent { key },
            Some(row) if random_ratio(1, 4) => Condition::Value { key, value: row.value },
            Some(row) => Condition::Version { key, version: row.version },
        };
        let put = |key, ttl_ms| Write::Put { key, value: self.recording.label(), ttl_ms };
        self.commit(Batch {
            conditions: vec![Condition::Absent { key: claim.clone() }, unchanged],
            writes: vec![put(claim, Some(HOUR_MS)), put(order, None)],
            events: vec![self.payment(None)],
            ..Batch::default()
        })
        .await
    }

    /// It has no condition, so only its request ID keeps a retry from applying it twice.
    async fn transfer(&mut self) -> Result<()> {
        let (from, amount) = (random_range(0..ACCOUNTS), random_range(1..100));
        let to = (from + random_range(1..ACCOUNTS)) % ACCOUNTS;
        let add =
            |number, delta, floor| Write::Add { key: account(number), delta, floor, ceiling: None };
        let writes = vec![add(from, -amount, Some(-200)), add(to, amount, None)];
        self.commit(Batch { writes, events: vec![self.payment(None)], ..Batch::default() }).await
    }

    async fn read_many(&mut self) -> Result<()> {
        let reads = vec![any_order(), any_order(), account(random_range(0..ACCOUNTS))];
        let batch = Batch { reads, ..Batch::default() };
        self.timed(self.recording.commit(self.driver, &batch, None)).await.map(drop)
    }

    async fn delete_order(&mut self) -> Result<()> {
        let key = any_order();
        let conditions = vec![Condition::Present { key: key.clone() }];
        let (writes, events) = (vec![Write::Delete { key }], vec![self.payment(None)]);
        self.commit(Batch { conditions, writes, events, ..Batch::default() }).await
    }

    async fn append_at_end(&mut self) -> Result<()> {
        let partition = random_range(0..PARTITIONS);
        let end = self.recording.end_offset(self.driver, PAYMENTS, partition);
        let Ok(offset) = self.timed(end).await? else { return Ok(()) };
        let conditions = vec![Condition::NextOffset { stream: PAYMENTS.into(), partition, offset }];
        let events = vec![self.payment(Some(partition))];
        self.commit(Batch { conditions, events, ..Batch::default() }).await
    }

    fn payment(&self, partition: Option<u32>) -> Event {
        let key = random_ratio(9, 10).then(|| format!("merchant-{}", random_range(0..1000)));
        let value = Some(self.recording.label());
        Event { stream: PAYMENTS.into(), partition, key, value, headers: Vec::new() }
    }

    /// Most batches leave their ID to the library. The others are sent again, through any library.
    async fn commit(&mut self, mut batch: Batch) -> Result<()> {
        batch.id = match random_range(0..10) {
            0 => Some(Id::Chosen {
                chosen: self.recording.label(),
                keep_ms: HOUR_MS,
                first_sent_ms: Some(super::now_ms()),
            }),
            1 => {
                let Generated { id } =
                    self.driver.ok(Op::GenerateId { batch: batch.clone() }).await?;
                Some(Id::Generated { generated: id })
            }
            _ => None,
        };
        _ = self.timed(self.recording.commit(self.driver, &batch, None)).await?;
        if batch.id.is_some() {
            let other = &self.drivers[random_range(0..self.drivers.len())];
            _ = self.recording.commit(other, &batch, None).await?;
        }
        Ok(())
    }

    async fn timed<T>(&mut self, call: impl Future<Output = Result<Reply<T>>>) -> Result<Reply<T>> {
        let since = *self.waiting_since.get_or_insert(self.recording.now());
        let reply = call.await?;
        if reply.as_ref().err().is_none_or(|failure| failure.kind == FailureKind::Aborted) {
            self.recording.note_wait(&self.driver.name, self.role, since);
            self.waiting_since = None;
        }
        Ok(reply)
    }
}
