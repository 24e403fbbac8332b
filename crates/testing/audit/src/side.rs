//! Streams beside the main one, each for a kind of request that the main workload does not send.
//! Every event has a number as its key, and none may be lost or doubled.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use kore_client::{
    Append, Batch, Client, Event, Fetch, Record, Retention, Start, StreamPartition, TryStreamExt,
};
use rand::random_range;
use tokio::time::timeout;

use crate::history::{Receipt, ReplicaEnd, SideEvent, SideStream, TIMEOUT};
use crate::readback::replicas;
use crate::recorder::Recorder;

/// It gains partitions while a tail reads it.
pub const GROWING: &str = "audit-growing";

#[derive(Clone)]
pub struct Side {
    pub client: Client,
    recorder: Arc<Recorder>,
    numbers: Arc<AtomicU64>,
}

impl Side {
    pub fn new(client: Client, recorder: Arc<Recorder>) -> Self {
        Self { client, recorder, numbers: Arc::default() }
    }

    pub fn patient(&self) -> Self {
        Self { client: self.client.with_timeout(Duration::from_secs(30)), ..self.clone() }
    }

    pub fn number(&self) -> u64 {
        self.numbers.fetch_add(1, Ordering::Relaxed)
    }

    pub fn record<T>(&self, stream: &str, edit: impl FnOnce(&mut SideStream) -> T) -> T {
        edit(self.recorder.0.lock().side_streams.entry(stream.into()).or_default())
    }

    /// The checker then expects nothing of the stream.
    pub fn forget(&self, stream: &str) {
        self.recorder.0.lock().side_streams.remove(stream);
    }

    pub async fn create(&self, stream: &str, partitions: u32, retention: Retention) -> Result<()> {
        Ok(self.patient().client.create_stream(stream, Some(partitions), retention).await?)
    }

    /// Sends one batch, with an event for each partition and size.
    pub async fn append(&self, stream: &str, events: &[(u32, usize)]) {
        let (mut batch, numbers) =
            (Batch::new(), Vec::from_iter(events.iter().map(|_| self.number())));
        for (&(partition, size), number) in events.iter().zip(&numbers) {
            let event = Event::new(number.to_string(), vec![b'.'; size]);
            let partition = Some(StreamPartition(partition));
            batch.events.push(Append { stream: stream.into(), partition, event });
        }
        let Ok(receipt) = self.client.commit(batch).await else { return };
        let receipts = receipt.events.iter().zip(numbers).map(|(at, number)| Receipt {
            partition: at.partition.0,
            offset: Some(at.offset.0),
            number,
        });
        self.record(stream, |it| it.receipts.extend(receipts));
    }

    /// Half of the events go to the newest partition.
    pub async fn append_to_growing(&self) {
        let Ok(stream) = self.client.stream(&GROWING.into()).await else { return };
        let partition = random_range(0..2 * stream.partitions).min(stream.partitions - 1);
        self.append(GROWING, &[(partition, 10)]).await;
    }

    /// A tail that ends is not started again, so the checker finds its deliveries missing.
    pub async fn tail_growing(self) {
        self.record(GROWING, |it| it.deliveries = Some(Vec::new()));
        let Ok(mut tail) = self.client.tail(GROWING, Start::OLDEST).await else { return };
        while let Ok(Some(it)) = tail.try_next().await {
            let delivery = side_event(&it.record).map(|event| (it.partition.0, event));
            self.record(GROWING, |it| it.deliveries.get_or_insert_default().extend(delivery));
        }
    }

    /// Asks one replica where a partition ends, however old or far behind that replica is.
    pub async fn ask_a_replica_for_the_end(&self) {
        let last = self.record(GROWING, |it| it.receipts.last().copied());
        let Some(Receipt { partition, offset: Some(acknowledged), .. }) = last else { return };
        let Ok(nodes) = replicas(&self.client, GROWING, partition) else { return };
        let fetch = Fetch::new(GROWING, StreamPartition(partition), Start::End);
        let asked = self.client.fetch_from(nodes[random_range(0..nodes.len())], fetch);
        if let Ok(Some(Ok(page))) = timeout(Duration::from_micros(TIMEOUT), asked).await {
            let end = ReplicaEnd { partition, acknowledged, end: page.first.0 };
            self.record(GROWING, |it| it.ends.push(end));
        }
    }
}

pub fn side_event(record: &Record) -> Option<SideEvent> {
    let number = str::from_utf8(record.event.key.as_deref()?).ok()?.parse().ok()?;
    Some(SideEvent { offset: record.offset.0, number })
}
