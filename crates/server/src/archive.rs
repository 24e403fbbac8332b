//! Reads old events from the disk, for consumers that have fallen behind or are replaying.
//!
//! They would take all that the disk and the cores can give. So only a few reads run at once, first
//! come first served, and while the node is busy each is followed by a rest in proportion to the
//! time that it took. A slow disk is thus spared as much as a fast one, and an idle node not at all.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use tokio::sync::{Semaphore, oneshot};
use tokio::task::spawn_blocking;

use crate::pace;

const READS_AT_ONCE: usize = 2;
/// So on a busy node, old events get half of one thread's time.
const REST_PER_READ: f64 = 3.0;
/// Of the node's busyness, from which on the rest is taken in full.
const BUSY: f64 = 0.25;
/// A read that met an accident must not hold up the rest for three times as long.
const REST_MAX: Duration = Duration::from_millis(50);

pub struct Archive(Arc<Semaphore>);

impl Archive {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(READS_AT_ONCE)))
    }

    /// Those who wait are bounded as subscriptions and fetches are.
    pub async fn read<T: Send + 'static>(&self, read: impl FnOnce() -> T + Send + 'static) -> T {
        let turn = self.0.clone().acquire_owned().await.expect("it is never closed");
        let (sender, result) = oneshot::channel();
        spawn_blocking(move || {
            let began = Instant::now();
            _ = sender.send(read());
            let rest = REST_PER_READ * (pace::busyness() / BUSY).min(1.0);
            sleep(began.elapsed().mul_f64(rest).min(REST_MAX));
            drop(turn);
        });
        result.await.expect("a panic ends the process")
    }
}
