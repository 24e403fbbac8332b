//! Writers and a reader that run while a test does harm, and the audit of what they were told.
//!
//! Each batch puts two keys, adds 1 to a counter that all share, and appends two events. The
//! five are hashed independently, so nearly every batch has several ways to be torn.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use kore_client::{Client, ConsumerRecord, Record, Start, Tail};
use kore_model::{
    Add, Batch, Event, EventOffset, Expect, Key, Outcome, StreamPartition, WriteResult,
};
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, JoinSet};

use super::{Kore, STREAM, key, soon, until};

const WRITERS: usize = 16;
/// Short, so that an outage leaves batches whose outcome nobody learns.
const TIMEOUT: Duration = Duration::from_secs(1);
/// Keeps the audit short on a fast machine.
const REST: Duration = Duration::from_millis(2);
const COMMITS_PER_STEP: usize = 300;

pub struct Load {
    progress: Arc<Progress>,
    writers: JoinSet<Vec<(String, Outcome)>>,
    reader: JoinHandle<Vec<ConsumerRecord>>,
    /// Tells the reader how many events there are in all.
    last_event: oneshot::Sender<usize>,
}

#[derive(Default)]
struct Progress {
    commits: AtomicUsize,
    stop: AtomicBool,
}

/// Every partition's records, and where each value is among them.
struct Replay {
    partitions: Vec<Vec<Record>>,
    places: HashMap<Bytes, EventOffset>,
}

impl Load {
    pub async fn start(kore: &Kore) -> Self {
        Self::with_timeout(kore, TIMEOUT).await
    }

    pub async fn with_timeout(kore: &Kore, timeout: Duration) -> Self {
        let (progress, mut writers) = (Arc::<Progress>::default(), JoinSet::new());
        for writer in 0..WRITERS {
            let client = kore.stranger().await.with_timeout(timeout);
            writers.spawn(write(client, writer, progress.clone()));
        }
        let tail = kore.stranger().await.tail(STREAM, Start::OLDEST).await.unwrap();
        let (last_event, count) = oneshot::channel();
        Self { progress, writers, reader: tokio::spawn(read(tail, count)), last_event }
    }

    /// Waits until many more batches have committed.
    pub async fn advance(&self) {
        let goal = self.progress.commits.load(Relaxed) + COMMITS_PER_STEP;
        until("the load advances", async || self.progress.commits.load(Relaxed) >= goal).await;
    }

    /// Stops the load. Each batch must be there whole and once, or not at all, as it was answered.
    /// Returns how many were not answered as committed.
    pub async fn audit(self, kore: &Kore) -> usize {
        self.progress.stop.store(true, Relaxed);
        let answers = self.writers.join_all().await.concat();
        kore.drain().await;
        let replay = Replay::of(kore).await;

        let mut applied = 0;
        for answers in answers.chunks(500) {
            let keys = answers.iter().flat_map(|(name, _)| keys(name));
            let rows = kore.client.get_many(keys).await.unwrap();
            for ((name, outcome), rows) in answers.iter().zip(rows.chunks(2)) {
                let versions = rows.iter().flatten().inspect(|row| assert_eq!(row.value, name));
                let writes: Vec<_> =
                    versions.map(|row| WriteResult::Version(row.version)).collect();
                let places = halves(name).map(|half| replay.places.get(half.as_bytes()).copied());
                let events: Vec<_> = places.into_iter().flatten().collect();
                match (outcome, writes.len(), events.len()) {
                    (Outcome::Committed(receipt), 2, 2) => {
                        assert_eq!((&receipt.writes[..2], &receipt.events), (&writes[..], &events));
                    }
                    (Outcome::Unknown(_), 2, 2) => {}
                    (Outcome::Unknown(_) | Outcome::NotAttempted(_), 0, 0) => continue,
                    _ => panic!("{name} was answered {outcome:?}, and left {writes:?} {events:?}"),
                }
                applied += 1;
            }
        }
        assert_eq!(replay.places.len(), 2 * applied, "an event belongs to no batch");
        assert_eq!(kore.value(&key("total")).await.unwrap(), applied.to_string());

        self.last_event.send(replay.places.len()).ok();
        let mut delivered = vec![Vec::new(); replay.partitions.len()];
        for ConsumerRecord { partition, record } in soon(self.reader).await.unwrap() {
            delivered[partition.0 as usize].push(record);
        }
        assert!(delivered == replay.partitions, "the live tail differs from the replay");
        answers.iter().filter(|(_, outcome)| !matches!(outcome, Outcome::Committed(_))).count()
    }
}

impl Replay {
    async fn of(kore: &Kore) -> Self {
        let (mut partitions, mut places) = (Vec::new(), HashMap::new());
        for partition in (0..Kore::PARTITIONS).map(StreamPartition) {
            let records = kore.replay(partition.0).await;
            for Record { offset, event, .. } in &records {
                let place = EventOffset { partition, offset: *offset };
                let twin = places.insert(event.value.clone().unwrap(), place);
                assert_eq!(twin, None, "{event:?} is at {place:?} too");
            }
            partitions.push(records);
        }
        Self { partitions, places }
    }
}

fn halves(name: &str) -> [String; 2] {
    [format!("{name}/debit"), format!("{name}/credit")]
}

fn keys(name: &str) -> [Key; 2] {
    halves(name).map(key)
}

async fn write(client: Client, writer: usize, progress: Arc<Progress>) -> Vec<(String, Outcome)> {
    let mut answers = Vec::new();
    while !progress.stop.load(Relaxed) {
        let name = format!("{writer}/{}", answers.len());
        let mut batch = Batch::new();
        for (key, half) in keys(&name).into_iter().zip(halves(&name)) {
            // A retry that ran afresh would fail this, and be caught as an abort.
            batch = batch.expect(key.clone(), Expect::Absent).put(key, name.clone());
            batch = batch.append(STREAM, Event::new(format!("event/{half}"), half));
        }
        let outcome = client.commit_outcome(batch.add(key("total"), Add::unbounded(1))).await;
        progress.commits.fetch_add(matches!(outcome, Outcome::Committed(_)).into(), Relaxed);
        answers.push((name, outcome));
        tokio::time::sleep(REST).await;
    }
    answers
}

async fn read(mut tail: Tail, mut count: oneshot::Receiver<usize>) -> Vec<ConsumerRecord> {
    let (mut deliveries, mut all) = (Vec::new(), None);
    while all.is_none_or(|all| deliveries.len() < all) {
        tokio::select! {
            delivery = tail.next() => deliveries.push(delivery.unwrap().unwrap()),
            count = &mut count, if all.is_none() => all = Some(count.unwrap_or(0)),
        }
    }
    deliveries
}
