//! Runs one workload once, and sends its batches by varied routes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kore_model::{
    Batch, Event, GeneratedId, Key, Name, Offset, PartitionId, Receipt, Request, RequestId,
    Response, Row, StreamPartition, Timestamp, UnknownOutcome,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::clients::Clients;
use crate::payload;

const TIMEOUT: Duration = Duration::from_secs(3);
const TRIES_MAX: usize = 4;
const KEEP: Duration = Duration::from_secs(24 * 3600);

/// One client, running one workload.
pub struct Actor {
    pub clients: Arc<Clients>,
    pub rng: StdRng,
    ending: watch::Receiver<bool>,
}

impl Actor {
    pub fn new(clients: Arc<Clients>, rng: StdRng, ending: watch::Receiver<bool>) -> Self {
        Self { clients, rng, ending }
    }

    /// Another actor, to work beside this one.
    pub fn fork(&mut self) -> Self {
        Self::new(self.clients.clone(), StdRng::from_rng(&mut self.rng), self.ending.clone())
    }

    pub fn chance(&mut self, percent: u32) -> bool {
        self.rng.random_ratio(percent, 100)
    }

    pub fn below(&mut self, limit: u64) -> u64 {
        self.rng.random_range(0..limit)
    }

    /// Keys are named after the time, so that recorders meet on them without a word between
    /// them, and so that no key's history grows too long to search.
    pub fn era(&self, seconds: u64) -> u64 {
        self.clients.recorder.now() / 1_000_000 / seconds % 100_000
    }

    pub fn key(&self, name: String) -> Key {
        Key::new(self.clients.names.tables[0].clone(), name)
    }

    pub fn value(&self) -> Bytes {
        payload::value(&self.clients.label())
    }

    pub fn event(&self, key: &str) -> Event {
        payload::event(key, &self.clients.label())
    }

    pub async fn call(&mut self, request: Request) -> Response {
        let route = self.clients.any_route(&mut self.rng);
        // A few deadlines are short enough to fall in the middle of a commit.
        let hurried = self.chance(3).then(|| Duration::from_millis(1 + self.below(10)));
        self.clients.call(route, request, hurried.unwrap_or(TIMEOUT)).await
    }

    pub async fn get(&mut self, key: &Key) -> Option<Option<Row>> {
        if self.chance(5) {
            let (actor, key) = (self.fork(), key.clone());
            tokio::spawn(async move { actor.get_from_every_node(&key).await });
        }
        if let Response::Row(row) = self.call(Request::Get(key.clone())).await {
            Some(row)
        } else {
            None
        }
    }

    pub async fn get_many(&mut self, keys: &[Key]) -> Option<Vec<Option<Row>>> {
        let batch = Batch { reads: keys.to_vec(), ..Batch::new() };
        Some(receipt(self.call(Request::Batch(batch)).await)?.reads)
    }

    pub async fn end(&mut self, stream: &Name, partition: StreamPartition) -> Option<Offset> {
        let request = Request::EndOffset { stream: stream.clone(), partition };
        if let Response::Offset(end) = self.call(request).await { Some(end) } else { None }
    }

    /// Usually at the batch's home, as the library would have it.
    pub fn generate_id(&mut self, batch: &Batch, age: Duration) -> RequestId {
        let home = self.clients.map.catalog.home(batch).ok().filter(|_| self.chance(90));
        let partition = home.unwrap_or_else(|| self.any_partition());
        let created = self.clients.recorder.now() / 1000 - age.as_millis() as u64;
        RequestId::Generated(GeneratedId::new(Timestamp(created), partition, self.rng.random()))
    }

    pub fn any_id(&mut self, batch: &Batch) -> RequestId {
        if self.chance(85) {
            return self.generate_id(batch, Duration::ZERO);
        }
        RequestId::chosen(
            format!("{}/{}", self.clients.names.ledger, self.clients.label()).into(),
            std::time::SystemTime::now(),
            KEEP,
        )
    }

    fn any_partition(&mut self) -> PartitionId {
        PartitionId(self.rng.random_range(0..self.clients.map.settings.partitions))
    }

    /// Sends the batch as some caller might: with or without an ID, and perhaps again, whether at
    /// the same moment or on either side of the ID window.
    pub async fn commit(&mut self, mut batch: Batch) -> Option<Receipt> {
        if self.chance(5) {
            batch.home = Some(self.any_partition());
        }
        if self.chance(15) {
            return receipt(self.call(Request::Batch(batch)).await);
        }
        batch.id = Some(self.any_id(&batch));
        if self.chance(5) {
            let delay = Duration::from_micros(self.below(2000));
            tokio::spawn(self.fork().repeat(batch.clone(), delay));
        }
        if self.chance(3) {
            let (actor, batch) = (self.fork(), batch.clone());
            tokio::spawn(async move { actor.commit_by_every_coordinator(batch).await });
        }
        if self.chance(3) {
            let delay = self.clients.map.settings.id_window.mul_f64(2.0 * self.rng.random::<f64>());
            tokio::spawn(self.fork().repeat(batch.clone(), delay));
        }
        self.insist(batch).await
    }

    /// Sends it again, by any route, while its outcome is in doubt.
    pub async fn insist(&mut self, batch: Batch) -> Option<Receipt> {
        for _ in 0..TRIES_MAX {
            match self.call(Request::Batch(batch.clone())).await {
                Response::Unknown(UnknownOutcome::TimedOut | UnknownOutcome::Interrupted)
                    if !*self.ending.borrow() => {}
                response => return receipt(response),
            }
        }
        None
    }

    /// By the library, which waits out an election.
    pub async fn call_patiently(&mut self, request: Request) -> Response {
        let route = self.clients.any_library(&mut self.rng);
        self.clients.call(route, request, TIMEOUT).await
    }

    async fn repeat(mut self, batch: Batch, delay: Duration) {
        tokio::select! {
            () = sleep(delay) => {}
            _ = self.ending.wait_for(|&ending| ending) => return,
        }
        self.call(Request::Batch(batch)).await;
    }
}

pub fn receipt(response: Response) -> Option<Receipt> {
    if let Response::Final(outcome) = response { outcome.ok() } else { None }
}
