//! Limits the rate at which a busy node serves events from the tier. A store can send gigabytes a
//! second, and verifying and forwarding those would take the cores that writers need.
//!
//! Readers wait in order of arrival, and before they read, so a waiting one holds no page.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::shared::pacing;

const BYTES_PER_SECOND: f64 = (256 << 20) as f64;
/// The load level from which that limit applies in full. An idle node has none.
const FULL_LIMIT_LOAD: f64 = 0.25;
/// Timers are coarse, so a reader may be this far ahead of the limit.
const BURST: Duration = Duration::from_millis(5);

/// The time by which the reads so far will have used up their share.
pub struct ReadPacer {
    queue: tokio::sync::Mutex<()>,
    free_at: Mutex<Instant>,
}

impl ReadPacer {
    pub fn new() -> Self {
        Self { queue: Default::default(), free_at: Instant::now().into() }
    }

    /// Waits until the earlier reads have been paid for.
    pub async fn wait(&self) {
        let _first = self.queue.lock().await;
        let free_at = *self.free_at.lock();
        if free_at > Instant::now() + BURST {
            sleep_until(free_at - BURST).await;
        }
    }

    /// Charges for a read that has been served.
    pub fn charge(&self, bytes: usize) {
        let share = (pacing::load_level() / FULL_LIMIT_LOAD).min(1.0);
        let mut free_at = self.free_at.lock();
        let cost = Duration::from_secs_f64(share * bytes as f64 / BYTES_PER_SECOND);
        *free_at = (*free_at).max(Instant::now()) + cost;
    }
}
