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

use super::cold_cache::ColdCache;
use crate::shared::batching_delay;

const READS_AT_ONCE: usize = 2;
/// So on a busy node, old events get half of one thread's time.
const PAUSE_PER_READ_TIME: f64 = 3.0;
/// Of the node's busyness, from which on the rest is taken in full.
const FULL_PAUSE_LOAD: f64 = 0.25;
/// A read that met an accident must not hold up the rest for three times as long.
const PAUSE_MAX: Duration = Duration::from_millis(50);

pub struct ColdReader {
    permits: Arc<Semaphore>,
    cache: Arc<Mutex<ColdCache>>,
}

impl ColdReader {
    pub fn new() -> Self {
        Self { permits: Arc::new(Semaphore::new(READS_AT_ONCE)), cache: Arc::default() }
    }

    pub async fn search<T: Send + 'static>(&self, read: impl FnOnce() -> T + Send + 'static) -> T {
        run(self.acquire().await, read).await
    }

    /// A page that has the event at `offset`: one that another reader has just had, or else `read`'s.
    pub async fn page(
        &self,
        (stream, partition): (StreamId, StreamPartition),
        offset: Offset,
        read: impl FnOnce() -> EventLookup<Page> + Send + 'static,
    ) -> EventLookup<Page> {
        let cached = || self.cache.lock().find(stream, partition, offset, Instant::now());
        if let Some(page) = cached() {
            return Ok(page);
        }
        let (permit, cache) = (self.acquire().await, self.cache.clone());
        let put_in_cache = move |page: &Page| cache.lock().put(stream, page, Instant::now());
        match cached() {
            Some(page) => Ok(page),
            None => run(permit, || read().inspect(put_in_cache)).await,
        }
    }

    /// Those who wait are bounded as subscriptions and fetches are.
    async fn acquire(&self) -> OwnedSemaphorePermit {
        self.permits.clone().acquire_owned().await.expect("it is never closed")
    }
}

/// The reader gets its answer at once, and the turn ends after the rest.
async fn run<T: Send + 'static>(
    permit: OwnedSemaphorePermit,
    read: impl FnOnce() -> T + Send + 'static,
) -> T {
    let (sender, result) = oneshot::channel();
    spawn_blocking(move || {
        let began = Instant::now();
        _ = sender.send(read());
        let pause_factor =
            PAUSE_PER_READ_TIME * (batching_delay::load_level() / FULL_PAUSE_LOAD).min(1.0);
        sleep(began.elapsed().mul_f64(pause_factor).min(PAUSE_MAX));
        drop(permit);
    });
    result.await.expect("a panic ends the process")
}
