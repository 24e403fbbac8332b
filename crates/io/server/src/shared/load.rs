//! Measures how hard this node is working, for the choices that trade packets against latency. See
//! `journal/one-round-trip-reads.md`.
//!
//! The figures come from the metrics' counters, so no request pays for them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use kore_node::JobKind;
use rustix::time::{ClockId, clock_gettime};
use serde::Deserialize;

use super::inbox::Inbox;
use super::pacing::{self, Workload};
use crate::metrics::{self, SOCKET_KINDS, ThreadMetrics};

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
/// A round trip is worth more packets once a heartbeat's takes this long, with the threads at both
/// ends. A busy node then still invites fast gets, until its shards' rate of requests reaches the
/// end of the range. It does so again from the start of the range.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(1);
const ROOMY_REQUEST_RATE: Range<f64> = 7_500.0..8_500.0;
/// With a longer [`Inbox::delay`], the iterations of a hot shard cost a batch more than that round trip.
const HOT_DELAY_MICROS_MAX: u32 = 250;

/// Whether a node invites its clients to confirm their gets themselves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FastGets {
    /// While it is lightly loaded, or while the network is slow and its shards have room
    #[default]
    Auto,
    On,
    Off,
}

/// How a node saves packets, as it gets busy with more of its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PacketPressure {
    None,
    /// It holds envelopes back, so that they share packets.
    Holding,
    /// Packets are its main cost, and it saves them wherever it can.
    Short,
}

/// The flags that concern a [`NodeLoad`].
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LoadSettings {
    pub fast_gets: FastGets,
    /// Whether the operator has said at what rate a partition gets remote coordinators.
    pub is_hot_rate_given: bool,
    pub shards: usize,
    /// The cores that the machine, or the container's limit on CPU, allows the process.
    pub cores: usize,
}

/// The latest figures of load, for any thread to read. It has a cache line to itself, because it is
/// read with every response.
#[derive(Default)]
#[repr(align(128))]
pub struct NodeLoad {
    settings: LoadSettings,
    has_spare_capacity: AtomicBool,
    /// Whether the network is slow and the shards have room, so that a round trip is dearer than CPU.
    saves_round_trips: AtomicBool,
    is_network_slow: AtomicBool,
    holds_packets: AtomicBool,
    is_short_of_packets: AtomicBool,
    packets_per_second: AtomicU64,
    commit_micros: AtomicU64,
}

/// Keeps a [`NodeLoad`] up to date.
pub struct LoadSampler {
    last: Totals,
    /// Moving averages of the cores that the process uses, and of each shard's requests a second.
    cpu: f64,
    request_rate: f64,
    is_busy: bool,
    is_full: bool,
    /// The mean time to answer a batch, in each of the latest samples.
    commit_micros: VecDeque<u64>,
}

/// The counters from which a sample is worked out, at one moment.
struct Totals {
    at: Instant,
    cpu: Duration,
    socket_calls: u64,
    requests: u64,
    batches: u64,
    batch_micros: u64,
}

impl NodeLoad {
    pub fn new(settings: LoadSettings) -> Self {
        Self { settings, has_spare_capacity: true.into(), ..Self::default() }
    }

    /// Whether to save a get's round trip at the cost of more packets.
    pub fn has_spare_capacity(&self) -> bool {
        match self.settings.fast_gets {
            FastGets::Auto => self.has_spare_capacity.load(Relaxed),
            FastGets::On => true,
            FastGets::Off => false,
        }
    }

    /// Whether this shard should go on coordinating its hot partitions' batches. A remote
    /// coordinator would relieve it, but adds a round trip.
    pub fn keeps_hot_homes(&self, shard: &Inbox) -> bool {
        !self.settings.is_hot_rate_given
            && self.saves_round_trips.load(Relaxed)
            && shard.delay.load(Relaxed) < HOT_DELAY_MICROS_MAX
    }

    /// Records the round trip to the nearest neighbour, and how far packets are the node's main cost.
    pub fn set_network(&self, round_trip: Duration, pressure: PacketPressure) {
        self.is_network_slow.store(round_trip >= SLOW_ROUND_TRIP, Relaxed);
        self.holds_packets.store(pressure != PacketPressure::None, Relaxed);
        self.is_short_of_packets.store(pressure == PacketPressure::Short, Relaxed);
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
        Self {
            last: Totals::read(),
            cpu: 0.0,
            request_rate: 0.0,
            is_busy: false,
            is_full: false,
            commit_micros: VecDeque::from([0; SAMPLES]),
        }
    }

    pub fn sample(&mut self, load: &NodeLoad) {
        let before = std::mem::replace(&mut self.last, Totals::read());
        let (now, seconds) = (&self.last, (self.last.at - before.at).as_secs_f64());
        let packets = (now.socket_calls - before.socket_calls) as f64 / seconds;
        load.packets_per_second
            .store((3 * load.packets_per_second() + packets as u64) / 4, Relaxed);

        self.cpu = (3.0 * self.cpu + (now.cpu - before.cpu).as_secs_f64() / seconds) / 4.0;
        let requests = (now.requests - before.requests) as f64 / load.settings.shards.max(1) as f64;
        self.request_rate = (3.0 * self.request_rate + requests / seconds) / 4.0;

        let mean =
            (now.batch_micros - before.batch_micros).checked_div(now.batches - before.batches);
        self.commit_micros.pop_front();
        self.commit_micros.push_back(mean.unwrap_or(0));
        load.commit_micros.store(self.commit_micros.iter().copied().min().unwrap_or(0), Relaxed);

        let workload = Workload {
            request_rate: self.request_rate,
            cpu_share: self.cpu / load.settings.cores.max(1) as f64,
            holds_packets: load.holds_packets.load(Relaxed),
        };
        pacing::record_workload(workload);
        let cores = load.settings.cores.clamp(1, CORES_MAX) as f64;
        self.is_busy =
            is_busy(self.is_busy, load.packets_per_second() as f64 / cores, self.cpu / cores);
        // A node that shares its cores is paced long before it has used its own share of them.
        let is_light = !self.is_busy && load.level() < 1.0;
        let saves_round_trips =
            self.has_room(workload, pacing::is_crowded()) && load.is_network_slow.load(Relaxed);
        load.saves_round_trips.store(saves_round_trips, Relaxed);
        load.has_spare_capacity.store(is_light || saves_round_trips, Relaxed);
    }

    fn has_room(&mut self, workload: Workload, is_crowded: bool) -> bool {
        let Range { start, end } = ROOMY_REQUEST_RATE;
        self.is_full = workload.request_rate > if self.is_full { start } else { end };
        !(self.is_full || is_crowded || workload.holds_packets)
    }
}

impl Totals {
    fn read() -> Self {
        let batches = metrics::total_distribution(|it| &it.latency[JobKind::Batch as usize]);
        let calls = |link: usize| {
            metrics::total(|it| &it.sent[link].calls)
                + metrics::total(|it| &it.received[link].calls)
        };
        // Questions about a term are left out, so that inviting them does not raise the rate.
        let requests = |thread: &ThreadMetrics| {
            let kinds = thread.requests.iter().enumerate();
            let counted = kinds.filter(|&(kind, _)| kind != JobKind::Term as usize);
            counted.flat_map(|(_, outcomes)| outcomes).map(|it| it.get()).sum::<u64>()
        };
        Self {
            requests: metrics::all_threads().into_iter().map(requests).sum(),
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

    #[test]
    fn shards_have_room_at_low_rates_unless_cores_or_packets_are_short() {
        let mut sampler = LoadSampler::start();
        let mut has_room = |request_rate, holds_packets, is_crowded| {
            sampler.has_room(Workload { request_rate, holds_packets, cpu_share: 0.0 }, is_crowded)
        };
        let rates = [6_000.0, 8_000.0, 9_000.0, 8_000.0, 6_000.0];
        assert_eq!(
            rates.map(|rate| has_room(rate, false, false)),
            [true, true, false, false, true]
        );
        assert!(!has_room(6_000.0, true, false) && !has_room(6_000.0, false, true));
    }
}
