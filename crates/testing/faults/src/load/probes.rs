//! Writes that a scenario makes during its fault.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::join_all;
use kore_check::record::{Record, Spell};
use kore_model::{Batch, Request, StreamPartition};

use super::Load;
use super::actor::receipt;
use crate::{payload, wait};

impl Load {
    /// Waits until each partition has committed a new event, and the library's tail has got it.
    pub async fn probe(&self, partitions: Vec<u32>) -> Result<()> {
        let from = self.clients.recorder.now();
        let outcomes =
            join_all(partitions.iter().map(|&p| self.probe_one(StreamPartition(p)))).await;
        let until = self.clients.recorder.now();
        self.clients.recorder.write(&Record::Service(Spell { from, until, partitions }));
        outcomes.into_iter().collect()
    }

    async fn probe_one(&self, partition: StreamPartition) -> Result<()> {
        let payments = &self.clients.names.payments;
        let what = format!("partition {partition} commits");
        let committed = wait::until(&what, || async {
            let mut actor = self.stage.actor(&mut rand::rng());
            let mut batch = Batch::new().append(payments.clone(), actor.event("probe"));
            batch.events[0].partition = Some(partition);
            let response = actor.call_patiently(Request::Batch(batch)).await;
            receipt(response.clone()).with_context(|| format!("{response:?}"))
        });
        let end = committed.await?.events.first().map_or(0, |placed| placed.offset.0 + 1);
        self.consumers.reach(payments, partition, end).await
    }

    /// Writes about a quarter of a megabyte this many times, over a few keys. It gives up
    /// after a while, as a cluster whose disks are all full may answer nothing.
    pub async fn flood(&self, writes: u64) {
        const WRITERS: u64 = 8;
        let deadline = Instant::now() + Duration::from_secs(15);
        let writer = |_| async {
            let mut actor = self.stage.actor(&mut rand::rng());
            for _ in (0..writes / WRITERS).take_while(|_| Instant::now() < deadline) {
                let name = format!("bulk/{}", actor.below(32));
                let value = payload::value(&format!("{}{}", self.clients.label(), payload::BULKY));
                let batch = Batch::new().put(actor.key(name), value);
                actor.call_patiently(Request::Batch(batch)).await;
            }
        };
        join_all((0..WRITERS).map(writer)).await;
    }
}
