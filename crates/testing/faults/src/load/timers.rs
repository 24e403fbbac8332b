//! Drives [`kore_timers`] through the client library: timers on a table with a change stream, scans
//! and inspections. A tail follows the stream throughout, and must get what a final replay gets.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::{StreamExt, TryStreamExt};
use kore_client::{Client, Fetch, Start};
use kore_model::{Event, Name, Offset, ScannedRow, StreamPartition, Timestamp};
use kore_timers::{CallId, Summary, Workload};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::clients::Clients;
use crate::wait;

const PERIOD: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(3);

/// Each partition's events, with their commit times.
type Stream = Vec<Vec<(Timestamp, Event)>>;

pub struct Timers {
    shared: Arc<Shared>,
    pacer: JoinSet<()>,
    tail: JoinSet<Result<()>>,
}

struct Shared {
    client: Client,
    stream: Name,
    began: Instant,
    workload: Mutex<Workload>,
    delivered: Mutex<Stream>,
}

impl Timers {
    pub fn start(clients: &Clients, seed: u64) -> Self {
        let (table, stream) = (clients.names.timers.clone(), clients.names.timer_changes.clone());
        let partitions = clients.map.settings.partitions;
        let shared = Arc::new(Shared {
            client: clients.libraries[0].with_timeout(TIMEOUT),
            workload: Mutex::new(Workload::new(
                table,
                stream.clone(),
                partitions,
                std::time::SystemTime::now().into(),
            )),
            delivered: Mutex::new(vec![Vec::new(); partitions as usize]),
            began: Instant::now(),
            stream,
        });
        let (mut pacer, mut tail) = (JoinSet::new(), JoinSet::new());
        pacer.spawn(shared.clone().pace(seed));
        tail.spawn(shared.clone().follow());
        Self { shared, pacer, tail }
    }

    /// Ends the load, settles every batch, waits for the last timer, and checks the history.
    pub async fn judge(&mut self) -> Result<Summary> {
        self.pacer.shutdown().await;
        let shared = &self.shared;
        wait::until("every batch of the timers has an outcome", || async {
            let open = shared.workload.lock().settle(shared.began.elapsed());
            let calls = futures::stream::iter(open.clone());
            calls.for_each_concurrent(256, |call| shared.call(call)).await;
            ensure!(open.is_empty(), "{} have none", open.len());
            Ok(())
        })
        .await?;
        let table = wait::until("every timer has fired", || async {
            let scan = shared.workload.lock().scan();
            let table: Vec<ScannedRow> = shared.client.scan(scan).try_collect().await?;
            let pending = table.iter().find(|it| it.row.expires.is_some());
            ensure!(pending.is_none(), "{pending:?} has not");
            Ok(table)
        });
        let table = table.await?;
        let stream = wait::until("the change stream is replayed", || shared.replay()).await?;
        let summary = shared
            .workload
            .lock()
            .history
            .check(&stream, &table, |_, _| Duration::ZERO)
            .map_err(|why| anyhow!(why))?;
        if let Some(ended) = self.tail.try_join_next() {
            ended?.context("the tail of the change stream ended")?;
        }
        wait::until("the tail has delivered what was replayed", || async {
            ensure!(*shared.delivered.lock() == stream, "they differ");
            Ok(())
        })
        .await?;
        self.tail.shutdown().await;
        Ok(summary)
    }
}

impl Shared {
    async fn pace(self: Arc<Self>, seed: u64) {
        let (mut rng, mut ticks) = (StdRng::seed_from_u64(seed), interval(PERIOD));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut calls = JoinSet::new();
        loop {
            ticks.tick().await;
            while calls.try_join_next().is_some() {}
            let (shared, now) = (self.clone(), self.began.elapsed());
            let call = self.workload.lock().draw(now, &mut rng);
            calls.spawn(async move { shared.call(call).await });
        }
    }

    /// Makes the call, and any read that follows from its answer.
    async fn call(&self, first: CallId) {
        let mut next = Some(first);
        while let Some(call) = next {
            let request = self.workload.lock().history.request(call).clone();
            let response = self.client.forward(request, TIMEOUT).await;
            let mut workload = self.workload.lock();
            next = workload.answered(call, response, self.began.elapsed(), &mut rand::rng());
        }
    }

    async fn follow(self: Arc<Self>) -> Result<()> {
        let open = || async { Ok(self.client.tail(self.stream.clone(), Start::OLDEST).await?) };
        let mut tail = wait::until("the change stream is tailed", open).await?;
        loop {
            let received = tail.try_next().await?.context("it has no more")?;
            let (partition, record) = (received.partition.0 as usize, received.record);
            self.delivered.lock()[partition].push((record.time, record.event));
        }
    }

    async fn replay(&self) -> Result<Stream> {
        let mut stream = Stream::new();
        for partition in (0..self.client.map().settings.partitions).map(StreamPartition) {
            let end = self.client.end_offset(self.stream.clone(), partition).await?;
            let mut events = Vec::new();
            while (events.len() as u64) < end.0 {
                let next = Start::Offset(Offset(events.len() as u64));
                let page =
                    self.client.fetch(Fetch::new(self.stream.clone(), partition, next)).await?;
                ensure!(!page.is_empty(), "a replica is behind");
                for record in page.records() {
                    events.push(record.map(|it| (it.time, it.event))?);
                }
            }
            stream.push(events);
        }
        Ok(stream)
    }
}
