//! The main job in a closed loop, as `sdk/README.md` defines it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use hdrhistogram::Histogram;
use kore_client::{Client, Consumer};
use kore_model::{Batch, Event, Expect, Key, Name, Version, WriteResult};
use kore_sdk_tests::messages::{OrdersJob, OrdersResult};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const ORDERS_PER_WORKER: usize = 16;
const STATES: u8 = 4;
const TTL: Duration = Duration::from_secs(30);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);

struct Job {
    client: Client,
    table: Name,
    stream: Name,
    origin: Instant,
}

struct Order {
    key: Key,
    merchant: Bytes,
    state: u8,
    stored: Option<(Version, Bytes)>,
}

/// The events that a worker committed, or that a member got.
struct Tally {
    events: u64,
    digest: u64,
    latencies_us: Histogram<u64>,
}

pub async fn run(client: &Client, job: OrdersJob) -> Result<OrdersResult> {
    let OrdersJob { table, stream, workers, groups, duration_ms } = job;
    let (table, stream) = (table.into(), stream.into());
    let job = Arc::new(Job { client: client.clone(), table, stream, origin: Instant::now() });
    let (total, expected) = watch::channel(u64::MAX);
    let mut members = Vec::new();
    for group in 0..groups {
        let consumer = client.consumer(format!("{}-{group}", job.stream), job.stream.clone());
        let consumer = consumer.auto_commit_interval(Duration::from_secs(1)).join().await?;
        members.push(tokio::spawn(job.clone().consume(consumer, expected.clone())));
    }
    sleep(Duration::from_secs(1)).await;

    let (began, mut sent) = (Instant::now(), Tally::new());
    let end = began + Duration::from_millis(duration_ms);
    for worker in try_join_all((0..workers).map(|_| tokio::spawn(job.clone().work(end)))).await? {
        sent.merge(worker.map_err(|error| anyhow::anyhow!("an update failed: {error:#}"))?);
    }
    let (elapsed, mut delivered) = (began.elapsed(), Tally::new());
    total.send_replace(sent.events);
    let members = timeout(DRAIN_TIMEOUT, try_join_all(members)).await;
    for member in members.context("a group did not get every event")?? {
        let got = member?;
        ensure!((got.events, got.digest) == (sent.events, sent.digest), "a group got other events");
        delivered.merge(got);
    }
    Ok(OrdersResult {
        updates: sent.events,
        elapsed_us: elapsed.as_micros() as u64,
        p50_us: sent.latencies_us.value_at_quantile(0.5),
        p99_us: sent.latencies_us.value_at_quantile(0.99),
        delivery_p99_us: delivered.latencies_us.value_at_quantile(0.99),
    })
}

impl Job {
    async fn work(self: Arc<Self>, end: Instant) -> Result<Tally> {
        let (mut rng, mut tally) = (SmallRng::from_os_rng(), Tally::new());
        let mut orders: Vec<_> = (0..ORDERS_PER_WORKER).map(|_| self.new_order(&mut rng)).collect();
        while Instant::now() < end {
            let order = &mut orders[tally.events as usize % ORDERS_PER_WORKER];
            self.update(order, &mut rng, &mut tally).await?;
            if order.state == STATES {
                *order = self.new_order(&mut rng);
            }
        }
        Ok(tally)
    }

    fn new_order(&self, rng: &mut SmallRng) -> Order {
        let merchant = if rng.random_bool(0.3) { 0 } else { 1e5_f64.powf(rng.random()) as u32 };
        let key = Key::new(self.table.clone(), rng.random::<[u8; 40]>().to_vec());
        Order { key, merchant: format!("merchant-{merchant}").into(), state: 0, stored: None }
    }

    async fn update(&self, order: &mut Order, rng: &mut SmallRng, tally: &mut Tally) -> Result<()> {
        let began_us = self.now_us();
        let found = self.client.get(order.key.clone()).await?;
        let found = found.map(|row| (row.version, row.value));
        ensure!(found == order.stored, "a get did not find the order's last commit");

        let mut bytes = vec![0; 600];
        rng.fill_bytes(&mut bytes);
        bytes[300..308].copy_from_slice(&began_us.to_be_bytes());
        let bytes = Bytes::from(bytes);
        let claim = Key::new(self.table.clone(), bytes.slice(..40));
        let (status, event) = (bytes.slice(100..300), bytes.slice(300..));
        order.state += 1;
        let batch = Batch::new()
            .expect(claim.clone(), Expect::Absent)
            .expect(order.key.clone(), found.map_or(Expect::Absent, |it| Expect::Version(it.0)))
            .put_with_ttl(claim, bytes.slice(40..100), TTL)
            .append(self.stream.clone(), Event::new(order.merchant.clone(), event.clone()));
        let mut batch = match order.state {
            STATES => batch.put_with_ttl(order.key.clone(), status.clone(), TTL),
            _ => batch.put(order.key.clone(), status.clone()),
        };
        let repeat = rng.random_bool(0.01).then(|| {
            batch.id = Some(self.client.generate_id(&batch));
            batch.clone()
        });
        let first = self.client.commit(batch).await?.receipt;
        let placed = first.events[0];
        tally.add(&event, placed.partition.0, placed.offset.0, self.now_us() - began_us);
        let WriteResult::Version(version) = first.writes[1] else { anyhow::bail!("no version") };
        order.stored = Some((version, status));
        if let Some(batch) = repeat {
            let second = self.client.commit(batch).await?.receipt;
            ensure!(second == first, "a batch that was sent again got another receipt");
        }
        Ok(())
    }

    /// Reads until it has as many events as `expected` comes to say.
    async fn consume(
        self: Arc<Self>,
        mut consumer: Consumer,
        mut expected: watch::Receiver<u64>,
    ) -> Result<Tally> {
        let partitions = self.client.map().catalog.partitions;
        let (mut tally, mut next) = (Tally::new(), vec![0; partitions as usize]);
        while tally.events < *expected.borrow_and_update() {
            let pages = tokio::select! {
                pages = consumer.poll_pages() => pages?,
                changed = expected.changed() => changed.map(|()| Vec::new())?,
            };
            let now_us = self.now_us();
            for page in pages {
                let (mut records, next) = (page.records(), &mut next[page.partition.0 as usize]);
                while let Some(record) = records.next_ref().transpose()? {
                    ensure!(record.offset.0 == *next, "a member's offsets skipped or went back");
                    let value = record.value.unwrap_or_default();
                    let began_us = u64::from_be_bytes(*value.first_chunk().context("too short")?);
                    tally.add(value, page.partition.0, *next, now_us.saturating_sub(began_us));
                    *next += 1;
                }
            }
        }
        consumer.leave().await?;
        Ok(tally)
    }

    fn now_us(&self) -> u64 {
        self.origin.elapsed().as_micros() as u64
    }
}

impl Tally {
    fn new() -> Self {
        Self {
            events: 0,
            digest: 0,
            latencies_us: Histogram::new(2).expect("2 is a valid precision"),
        }
    }

    fn add(&mut self, value: &[u8], partition: u32, offset: u64, latency_us: u64) {
        let term = u64::from(crc_fast::crc32_iscsi(value)) + u64::from(partition);
        self.digest = self.digest.wrapping_add(term.wrapping_mul(offset + 1));
        self.events += 1;
        self.latencies_us += latency_us;
    }

    fn merge(&mut self, other: Self) {
        self.digest = self.digest.wrapping_add(other.digest);
        self.events += other.events;
        self.latencies_us += other.latencies_us;
    }
}
