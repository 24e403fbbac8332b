//! Finds how many requests the link to the store can carry at once.
//!
//! Requests share the link. Too many would pass their time limit together, and all their bytes would be dropped.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, timeout};

const REQUESTS_MIN: usize = 4;
const REQUESTS_MAX: usize = 64;
/// A request may wait this long for its turn, which bounds how many wait, and then take this long.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// While requests take this long, less is read ahead. It would only delay the readers that wait.
const SLOW_REQUEST: Duration = Duration::from_secs(1);
/// The same for a store that is slow to answer even one request. Twice its latency is then slow, up to this.
const SLOW_REQUEST_MAX: Duration = Duration::from_secs(4);

/// Admits one node's reads of the store.
#[derive(Debug)]
pub struct StoreLink {
    /// A request takes more of these as the window of running requests shrinks.
    permits: Semaphore,
    load: Mutex<Load>,
}

#[derive(Debug)]
struct Load {
    /// The requests that wait or run.
    requests: usize,
    running: RequestWindow,
    /// Nothing is read ahead while there are this many requests.
    ahead: RequestWindow,
    /// The quickest request since the last time that nothing was read ahead.
    latency: Duration,
}

/// A request that has been admitted, and must be run.
pub struct QueuedRequest {
    link: Arc<StoreLink>,
    at_once: usize,
    permits: u32,
}

impl Default for StoreLink {
    fn default() -> Self {
        let running = RequestWindow { size: REQUESTS_MAX, sizes: REQUESTS_MIN..=REQUESTS_MAX };
        let ahead = RequestWindow { size: REQUESTS_MIN, sizes: 1..=REQUESTS_MAX };
        Self {
            permits: Semaphore::new(REQUESTS_MAX),
            load: Load { requests: 0, running, ahead, latency: Duration::ZERO }.into(),
        }
    }
}

impl StoreLink {
    /// Refuses only a read ahead.
    pub fn queue(self: &Arc<Self>, is_ahead: bool) -> Option<QueuedRequest> {
        let mut load = self.load.lock();
        if is_ahead && load.requests >= load.ahead.size {
            return None;
        }
        load.requests += 1;
        let permits = (REQUESTS_MAX / load.running.size) as u32;
        Some(QueuedRequest { link: self.clone(), at_once: load.requests, permits })
    }
}

impl QueuedRequest {
    pub async fn run<T>(self, request: impl Future<Output = T>) -> Result<T, Elapsed> {
        let _permits =
            timeout(REQUEST_TIMEOUT, self.link.permits.acquire_many(self.permits)).await?;
        let began = Instant::now();
        let answer = timeout(REQUEST_TIMEOUT, request).await;
        let mut load = self.link.load.lock();
        let took = began.elapsed();
        let was_alone = self.at_once == 1 && load.requests == 1 && load.ahead.size == 1;
        load.latency = if was_alone { took } else { load.latency.min(took) };
        let slow = (2 * load.latency).clamp(SLOW_REQUEST, SLOW_REQUEST_MAX);
        load.running.note(took > REQUEST_TIMEOUT / 2, self.at_once);
        load.ahead.note(took > slow, self.at_once);
        answer
    }
}

impl Drop for QueuedRequest {
    fn drop(&mut self) {
        self.link.load.lock().requests -= 1;
    }
}

/// A limit that halves at each slow request, and grows by one at each quick one.
#[derive(Debug)]
struct RequestWindow {
    size: usize,
    sizes: RangeInclusive<usize>,
}

impl RequestWindow {
    /// Notes a request that began as one of `at_once`. A few quick ones show nothing about many.
    fn note(&mut self, is_slow: bool, at_once: usize) {
        let grown = self.size + usize::from(2 * at_once >= self.size);
        let size = if is_slow { self.size / 2 } else { grown };
        self.size = size.clamp(*self.sizes.start(), *self.sizes.end());
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn many_readers_that_share_a_slow_link_do_not_all_time_out_again() {
        let (link, running) = (Arc::new(StoreLink::default()), Cell::new(0));
        let request = async || {
            running.set(running.get() + 1);
            for _ in 0..25 {
                tokio::time::sleep(running.get() * Duration::from_millis(10)).await;
            }
            running.set(running.get() - 1);
        };
        let round = async || {
            running.set(0);
            let requests = (0..REQUESTS_MAX).map(|_| link.queue(false).unwrap().run(request()));
            join_all(requests).await.into_iter().flatten().count()
        };
        assert_eq!(round().await, 0);
        assert!(round().await > REQUESTS_MAX / 2);
    }
}
