//! Reads old events from the disk, for consumers that have fallen behind or are replaying.
//!
//! They would take all that the disk and the cores can give. So only a few reads run at once, first
//! come first served, and while the node is busy each is followed by a rest in proportion to the
//! time that it took. A slow disk is thus spared as much as a fast one, and an idle node not at all.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use kore_model::{Offset, StreamId, StreamPartition};
use kore_storage::EventLookup;
use kore_wire::Page;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::spawn_blocking;

use super::cold_cache::Shelf;
use crate::shared::batching_delay;

const READS_AT_ONCE: usize = 2;
/// So on a busy node, old events get half of one thread's time.
const REST_PER_READ: f64 = 3.0;
/// Of the node's busyness, from which on the rest is taken in full.
const BUSY: f64 = 0.25;
/// A read that met an accident must not hold up the rest for three times as long.
const REST_MAX: Duration = Duration::from_millis(50);

pub struct Archive {
    turns: Arc<Semaphore>,
    shelf: Arc<Mutex<Shelf>>,
}

impl Archive {
    pub fn new() -> Self {
        Self { turns: Arc::new(Semaphore::new(READS_AT_ONCE)), shelf: Arc::default() }
    }

    pub async fn search<T: Send + 'static>(&self, read: impl FnOnce() -> T + Send + 'static) -> T {
        run(self.turn().await, read).await
    }

    /// A page that has the event at `offset`: one that another reader has just had, or else `read`'s.
    pub async fn page(
        &self,
        (stream, partition): (StreamId, StreamPartition),
        offset: Offset,
        read: impl FnOnce() -> EventLookup<Page> + Send + 'static,
    ) -> EventLookup<Page> {
        let shelved = || self.shelf.lock().find(stream, partition, offset, Instant::now());
        if let Some(page) = shelved() {
            return Ok(page);
        }
        let (turn, shelf) = (self.turn().await, self.shelf.clone());
        let shelve = move |page: &Page| shelf.lock().put(stream, page, Instant::now());
        match shelved() {
            Some(page) => Ok(page),
            None => run(turn, || read().inspect(shelve)).await,
        }
    }

    /// Those who wait are bounded as subscriptions and fetches are.
    async fn turn(&self) -> OwnedSemaphorePermit {
        self.turns.clone().acquire_owned().await.expect("it is never closed")
    }
}

/// The reader gets its answer at once, and the turn ends after the rest.
async fn run<T: Send + 'static>(
    turn: OwnedSemaphorePermit,
    read: impl FnOnce() -> T + Send + 'static,
) -> T {
    let (sender, result) = oneshot::channel();
    spawn_blocking(move || {
        let began = Instant::now();
        _ = sender.send(read());
        let rest = REST_PER_READ * (batching_delay::load_level() / BUSY).min(1.0);
        sleep(began.elapsed().mul_f64(rest).min(REST_MAX));
        drop(turn);
    });
    result.await.expect("a panic ends the process")
}
