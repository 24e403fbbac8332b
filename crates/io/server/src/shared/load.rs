//! Measures how hard this node is working, for the choices that trade packets against latency. See
//! `journal/one-round-trip-reads.md`.
//!
//! The figures come from the metrics' counters, so no request pays for them.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use kore_node::JobKind;
use rustix::time::{ClockId, clock_gettime};
use serde::Deserialize;

use super::pacing;
use crate::metrics::{self, SOCKET_KINDS};

/// The commit time is the least of this many samples, so that a failover does not make commits look
/// slow.
const SAMPLES: usize = 10;

/// A node has spare capacity below this many packets a second for each core, and `SPARE_CPU` of its
/// cores' time. Cores beyond the eighth do not count, because its network may be no faster for
/// them.
const SPARE_PACKETS_PER_CORE: f64 = 3_000.0;
const SPARE_CPU: f64 = 0.4;
const CORES_MAX: usize = 8;
/// A node becomes busy only at this many times either threshold. The gap is wider than the load
/// that fast gets add, so the state does not flap.
const HYSTERESIS: f64 = 1.5;

/// Whether a node invites its clients to confirm their gets themselves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FastGets {
    /// While it has packets and CPU to spare
    #[default]
    Auto,
    On,
    Off,
}

/// The latest figures of load, for any thread to read. It has a cache line to itself, because it is
/// read with every response.
#[derive(Default)]
#[repr(align(128))]
pub struct NodeLoad {
    fast_gets: FastGets,
    is_busy: AtomicBool,
    is_short_of_packets: AtomicBool,
    packets_per_second: AtomicU64,
    commit_micros: AtomicU64,
}

/// Keeps a [`NodeLoad`] up to date.
pub struct LoadSampler {
    last: Totals,
    cores: f64,
    /// A moving average of the cores that the process uses.
    cpu: f64,
    /// The mean time to answer a batch, in each of the latest samples.
    commit_micros: VecDeque<u64>,
}

/// The counters from which a sample is worked out, at one moment.
struct Totals {
    at: Instant,
    cpu: Duration,
    socket_calls: u64,
    batches: u64,
    batch_micros: u64,
}

impl NodeLoad {
    pub fn new(fast_gets: FastGets) -> Self {
        Self { fast_gets, ..Self::default() }
    }

    /// Whether to save a get's round trip at the cost of more packets.
    pub fn has_spare_capacity(&self) -> bool {
        match self.fast_gets {
            // A node that shares its cores is paced long before it has used its own share of them.
            FastGets::Auto => !self.is_busy.load(Relaxed) && self.level() < 1.0,
            FastGets::On => true,
            FastGets::Off => false,
        }
    }

    /// Records whether the node is busy with so many peers that packets are its main cost.
    pub fn set_short_of_packets(&self, is_short: bool) {
        self.is_short_of_packets.store(is_short, Relaxed);
    }

    /// How far to trade latency for fewer packets and wake-ups, from 0 to 1.
    pub fn level(&self) -> f64 {
        if self.is_short_of_packets.load(Relaxed) { 1.0 } else { pacing::load_level() }
    }

    /// The rate of socket reads and writes that moved any bytes. It leaves out TCP's
    /// acknowledgements.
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
        let cores =
            std::thread::available_parallelism().map_or(1, usize::from).min(CORES_MAX) as f64;
        Self { last: Totals::read(), cores, cpu: 0.0, commit_micros: VecDeque::from([0; SAMPLES]) }
    }

    pub fn sample(&mut self, load: &NodeLoad) {
        let before = std::mem::replace(&mut self.last, Totals::read());
        let (now, seconds) = (&self.last, (self.last.at - before.at).as_secs_f64());
        let packets = (now.socket_calls - before.socket_calls) as f64 / seconds;
        load.packets_per_second
            .store((3 * load.packets_per_second() + packets as u64) / 4, Relaxed);

        self.cpu = (3.0 * self.cpu + (now.cpu - before.cpu).as_secs_f64() / seconds) / 4.0;
        let packets = load.packets_per_second() as f64;
        let is_busy =
            is_busy(load.is_busy.load(Relaxed), packets / self.cores, self.cpu / self.cores);
        load.is_busy.store(is_busy, Relaxed);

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
            cpu: clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default(),
            socket_calls: (0..SOCKET_KINDS.len()).map(calls).sum(),
            batches: batches.count(),
            batch_micros: batches.sum_micros,
        }
    }
}

fn is_busy(was_busy: bool, packets_per_core: f64, cpu_share: f64) -> bool {
    let load = (packets_per_core / SPARE_PACKETS_PER_CORE).max(cpu_share / SPARE_CPU);
    load > if was_busy { 1.0 } else { HYSTERESIS }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_packets_or_cpu_make_a_node_busy_and_it_does_not_flap() {
        for (packets, cpu) in [(SPARE_PACKETS_PER_CORE, 0.0), (0.0, SPARE_CPU)] {
            let mut was = false;
            let states = [0.9, 1.4, 1.6, 1.1, 0.9].map(|load| {
                was = is_busy(was, load * packets, load * cpu);
                was
            });
            assert_eq!(states, [false, false, true, true, false]);
        }
    }
}
