//! Throttles reads of old events from disk, for consumers that have fallen behind or are replaying.
//!
//! Unthrottled, those consumers would take all of the disk and the cores. So only a few reads run
//! at once, in order of arrival. While the node is busy, each read is followed by a pause in
//! proportion to its duration, which leaves the same share of a slow disk free as of a fast one. An
//! idle node does not pause. See `journal/fan-out.md`.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use kore_budget::ClientMemory;
use kore_model::{Offset, StreamId, StreamPartition};
use kore_storage::EventLookup;
use kore_wire::Page;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::spawn_blocking;

use super::cold_cache::{self, ColdCache};
use crate::shared::pacing;

const READS_AT_ONCE: usize = 2;
/// The pause after a read, as a multiple of its duration. On a busy node, cold reads therefore get
/// half of one thread's time in all.
const PAUSE_PER_READ_TIME: f64 = 3.0;
/// The load level from which the full pause is taken. Below it, the pause shrinks in proportion.
const FULL_PAUSE_LOAD: f64 = 0.25;
/// The longest pause, so that one stalled read does not delay the others for three times as long.
const PAUSE_MAX: Duration = Duration::from_millis(50);

/// Runs a node's reads of events from disk, under one throttle and with one cache.
pub struct ColdReader {
    permits: Arc<Semaphore>,
    cache: Arc<Mutex<ColdCache>>,
}

impl ColdReader {
    pub fn new(memory: &ClientMemory) -> Self {
        let cache = ColdCache::new(memory.pool_bytes(0, cold_cache::BYTES_MAX));
        Self { permits: Arc::new(Semaphore::new(READS_AT_ONCE)), cache: Arc::new(cache.into()) }
    }

    /// Runs for ever, and frees the expired pages even if nobody reads.
    pub fn expire_pages(&self) -> impl Future<Output = ()> + use<> {
        let cache = self.cache.clone();
        async move {
            loop {
                tokio::time::sleep(cold_cache::LIFETIME).await;
                cache.lock().evict(Instant::now());
            }
        }
    }

    /// Whether a read that nobody waits for would delay no other.
    pub fn has_time_to_spare(&self) -> bool {
        self.permits.available_permits() == READS_AT_ONCE
    }

    /// Runs a read whose result is not cached, such as a search for a timestamp.
    pub async fn search<T: Send + 'static>(&self, read: impl FnOnce() -> T + Send + 'static) -> T {
        run(self.acquire().await, read).await
    }

    /// Returns a page that holds the event at `offset`: from the cache, or else by calling `read`.
    /// `truncations` is the event store's count of them.
    pub async fn page(
        &self,
        (stream, partition): (StreamId, StreamPartition),
        offset: Offset,
        truncations: u64,
        read: impl FnOnce() -> EventLookup<Page> + Send + 'static,
    ) -> EventLookup<Page> {
        let cached =
            || self.cache.lock().at(truncations)?.find(stream, partition, offset, Instant::now());
        if let Some(page) = cached() {
            return Ok(page);
        }
        let (permit, cache) = (self.acquire().await, self.cache.clone());
        let put_in_cache = move |page: &Page| {
            if let Some(cache) = cache.lock().at(truncations) {
                cache.put(stream, page, Instant::now());
            }
        };
        match cached() {
            Some(page) => Ok(page),
            None => run(permit, || read().inspect(put_in_cache)).await,
        }
    }

    /// Waits for a permit. The limits on subscriptions and fetches bound the number of waiters.
    async fn acquire(&self) -> OwnedSemaphorePermit {
        self.permits.clone().acquire_owned().await.expect("it is never closed")
    }
}

/// Runs `read` on a blocking thread. The caller gets the result at once, but the permit is released
/// only after the pause.
async fn run<T: Send + 'static>(
    permit: OwnedSemaphorePermit,
    read: impl FnOnce() -> T + Send + 'static,
) -> T {
    let (sender, result) = oneshot::channel();
    spawn_blocking(move || {
        let began = Instant::now();
        _ = sender.send(read());
        let pause_factor = PAUSE_PER_READ_TIME * (pacing::load_level() / FULL_PAUSE_LOAD).min(1.0);
        sleep(began.elapsed().mul_f64(pause_factor).min(PAUSE_MAX));
        drop(permit);
    });
    result.await.expect("a panic ends the process")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_page_from_before_a_truncation_is_not_served_after_it() {
        let (reader, partition) =
            (ColdReader::new(&ClientMemory::new(1 << 30)), StreamPartition(0));
        let read = async |truncations, next| {
            let (first, next, batches) = (Offset(0), Offset(next), vec![0; 1 << 20].into());
            let stored = Page { partition, first, next, end: next, batches };
            let page = reader.page((StreamId(1), partition), first, truncations, || Ok(stored));
            page.await.unwrap().next.0
        };
        assert_eq!(read(0, 20).await, 20);
        assert_eq!(read(1, 10).await, 10);
        // This read began before the truncation, and ends after it.
        read(0, 20).await;
        assert_eq!(read(1, 10).await, 10);
    }
}
