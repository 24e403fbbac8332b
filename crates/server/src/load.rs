//! How hard this node is working, for the choices that trade packets against latency.
//!
//! It is worked out from the metrics' counters, so no request pays for it.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use kore_node::JobKind;

use crate::metrics::{self, LINKS};

/// Commits count as slow only once they have been for this many samples, which outlasts a failover.
const SAMPLES: usize = 10;

/// The latest figures, for any thread to read.
#[derive(Default)]
pub struct NodeLoad {
    packets_per_second: AtomicU64,
    commit_micros: AtomicU64,
}

/// Keeps a [`NodeLoad`] up to date.
pub struct LoadSampler {
    last: Totals,
    /// The mean in each of the latest samples.
    commit_micros: VecDeque<u64>,
}

struct Totals {
    at: Instant,
    socket_calls: u64,
    batches: u64,
    batch_micros: u64,
}

impl NodeLoad {
    /// Reads and writes of sockets that moved any bytes. TCP's acknowledgements come on top.
    pub fn packets_per_second(&self) -> u64 {
        self.packets_per_second.load(Relaxed)
    }

    /// How long this node has lately taken to answer a batch, on average.
    pub fn commit_time(&self) -> Duration {
        Duration::from_micros(self.commit_micros.load(Relaxed))
    }
}

impl LoadSampler {
    pub fn start() -> Self {
        Self { last: Totals::read(), commit_micros: VecDeque::from([0; SAMPLES]) }
    }

    pub fn sample(&mut self, load: &NodeLoad) {
        let before = std::mem::replace(&mut self.last, Totals::read());
        let (now, seconds) = (&self.last, (self.last.at - before.at).as_secs_f64());
        let packets = (now.socket_calls - before.socket_calls) as f64 / seconds;
        load.packets_per_second
            .store((3 * load.packets_per_second() + packets as u64) / 4, Relaxed);

        let mean =
            (now.batch_micros - before.batch_micros).checked_div(now.batches - before.batches);
        self.commit_micros.pop_front();
        self.commit_micros.push_back(mean.unwrap_or(0));
        load.commit_micros.store(self.commit_micros.iter().copied().min().unwrap_or(0), Relaxed);
    }
}

impl Totals {
    fn read() -> Self {
        let batches = metrics::total_distribution(|it| &it.latency[JobKind::Batch as usize]);
        let calls = |link: usize| {
            metrics::total(|it| &it.sent[link].calls)
                + metrics::total(|it| &it.received[link].calls)
        };
        Self {
            at: Instant::now(),
            socket_calls: (0..LINKS.len()).map(calls).sum(),
            batches: batches.count(),
            batch_micros: batches.sum_micros,
        }
    }
}
