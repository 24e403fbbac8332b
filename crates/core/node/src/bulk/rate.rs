//! Finds how many bulk bytes a second a node's link carries without a queue.
//!
//! There is no limit until the round trip to every neighbour has risen, and stayed up. The limit is
//! then cut until the queue drains. It returns quickly to just under the rate that caused the queue,
//! probes slowly from there, and is lifted once it is far above what is used.
//!
//! - Delay that late threads explain, ours or every neighbour's, is no queue. So a busy host holds
//!   nobody back.
//! - Delay that all the neighbours have too is tolerated, up to a point: the network is then slow.
//! - Each neighbour has a round trip of its own, so the loss of the nearest is no queue.
//! - A delay that stays level while the node sends less than before is a longer route.
//! - While most bytes are not bulk, a short queue is more likely of too many packets, which a limit
//!   would hardly help. The longest tolerance then applies, and the limit grows faster.
//! - A queue far below a rate that the link has carried is not of bytes, unless it lasts. So no cut
//!   goes far below that rate at first.
//! - The limit has a floor, so readers always get something.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kore_model::NodeId;

use crate::message::{LinkDelays, LinkReport};

/// A neighbour's own round trip is the least of this many samples, which is ten seconds' worth.
const BASE_SAMPLES: usize = 100;
/// Delay without bulk is not bulk's, as when a route has changed. Only so many samples are then kept.
const IDLE_BASE_SAMPLES: usize = 10;
/// The queue that is tolerated is one such round trip, within these bounds.
const TOLERANCE_MIN: Duration = Duration::from_millis(8);
const TOLERANCE_MAX: Duration = Duration::from_millis(25);
/// A sample may meet a burst, so a queue counts once it has stood for this many. Two are enough if
/// both are over [`TOLERANCE_MAX`].
const STANDING_SAMPLES: u32 = 3;
/// A delay that cuts have not shortened after this many samples may be a longer route.
const ROUTE_SAMPLES: u32 = 10;
/// Rates are averaged over this many samples.
const RATE_SAMPLES: usize = 3;
/// A cut aims to drain the queue in this time, and takes between a tenth and half of the rate.
const DRAIN_TIME: Duration = Duration::from_millis(400);
/// A cut shows in the round trip only after this many samples.
const CUT_SAMPLES: u32 = 3;
/// The limit is at least this, and this share of the rate that caused the queue.
const FLOOR_BYTES_PER_SECOND: f64 = 2e6;
const FLOOR_SHARE: f64 = 0.125;
/// A cut leaves this share of the most that the link has carried, which is enough to drain a queue.
const PROVEN_SHARE: f64 = 0.75;
/// That rate is a mean over this many samples, because the sockets take a shorter burst at any rate.
const PROOF_SAMPLES: usize = 10;
/// The link may have become slower. So the rate is forgotten when a queue stands while the limit is all
/// used, or for this many samples.
const DISPROOF_SAMPLES: u32 = 20;
/// Up to this share of the rate that caused the queue, the limit grows by [`GROWTH_MAX`] in each sample.
const SAFE_SHARE: f64 = 0.85;
const GROWTH_MAX: f64 = 0.25;
/// Beyond it, it grows by this, and faster with each sample in which it is used and causes no queue.
const GROWTH_MIN: f64 = 0.01;
const ACCELERATION: f64 = 1.15;
/// The least growth while most bytes are not bulk.
const MINOR_GROWTH_MIN: f64 = 0.08;
/// Bulk that is under this share of all bytes is not limited. That would not shorten the queue, and
/// readers who came later would find a limit that says nothing of the link.
const NEGLIGIBLE_SHARE: f64 = 0.25;
/// The limit is lifted at this multiple of what is used.
const LIFT_FACTOR: f64 = 4.0;
/// The link is reported as full for this many samples after the limit last held bytes back.
const FULL_SAMPLES: u32 = 10;

/// What a node's link carried in one sample's time, in bytes a second.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkTraffic {
    /// Of all kinds.
    pub sent: f64,
    pub bulk_sent: f64,
    pub bulk_received: f64,
}

/// The controller. It takes a sample every 100 ms.
#[derive(Debug, Default)]
pub struct BulkRate {
    /// For each neighbour, one for each sample.
    round_trips: BTreeMap<NodeId, VecDeque<Option<Duration>>>,
    traffic: VecDeque<LinkTraffic>,
    limit: Option<f64>,
    /// The rate that was in use when the last queue began.
    ceiling: f64,
    /// The most that the node has sent for a second which left no queue.
    proven: f64,
    /// The queue at the last sample, and for how many samples it has been over the tolerance.
    queue: Duration,
    queued_samples: u32,
    /// By how much the round trips had risen when it had stood for [`STANDING_SAMPLES`].
    standing_rise: Duration,
    /// Whether the present queue has caused a cut.
    has_cut: bool,
    samples_since_cut: u32,
    growth: f64,
    full_for: u32,
}

impl BulkRate {
    /// The bytes a second that bulk may take, in each direction.
    pub fn limit(&self) -> Option<u64> {
        self.limit.map(|it| it as u64)
    }

    pub fn report(&self) -> LinkReport {
        let sent_kb_per_second = (self.mean(|it| it.sent) / 1e3) as u32;
        LinkReport { sent_kb_per_second, is_full: self.full_for > 0 }
    }

    /// Whether senders are using all of the limit now.
    pub fn is_holding(&self) -> bool {
        self.full_for == FULL_SAMPLES
    }

    pub fn sample(&mut self, traffic: LinkTraffic, delays: LinkDelays) {
        push_within(&mut self.traffic, traffic, 2 * ROUTE_SAMPLES as usize);
        let is_holding =
            self.limit.is_some_and(|limit| self.mean(|it| it.bulk_sent) >= 0.9 * limit);
        self.full_for = if is_holding { FULL_SAMPLES } else { self.full_for.saturating_sub(1) };
        self.samples_since_cut = self.samples_since_cut.saturating_add(1);
        let used = self.mean(|it| it.bulk_sent.max(it.bulk_received));
        let is_idle = self.limit.is_none() && used <= FLOOR_BYTES_PER_SECOND;
        let kept = if is_idle { IDLE_BASE_SAMPLES } else { BASE_SAMPLES };
        let Some((rise, base)) = self.measure(&delays.round_trips, kept) else {
            // Without a heartbeat, nothing is known of the queue. But a node that is left alone must
            // not keep its limit for ever.
            self.limit.take_if(|_| self.round_trips.is_empty());
            return;
        };
        // A round trip waits for a thread at each end.
        let queue = rise.saturating_sub(2 * delays.lateness);
        let shared = delays.neighbours_round_trip.saturating_sub(base);
        let is_minor = 2.0 * used < self.mean(|it| it.sent);
        let least = if is_minor { TOLERANCE_MAX } else { TOLERANCE_MIN };
        let tolerance = base.max(2 * shared).clamp(least, TOLERANCE_MAX);
        let before = std::mem::replace(&mut self.queue, queue);
        self.queued_samples =
            if queue > tolerance { self.queued_samples.saturating_add(1) } else { 0 };
        if rise <= tolerance {
            // The last sample's bytes have yet to show in a round trip.
            let carried = self.traffic.iter().rev().skip(1).take(PROOF_SAMPLES).map(|it| it.sent);
            self.proven = self.proven.max(carried.sum::<f64>() / PROOF_SAMPLES as f64);
        }
        if self.queued_samples == STANDING_SAMPLES {
            self.standing_rise = rise;
        } else if self.queued_samples == ROUTE_SAMPLES && self.is_longer_route(rise) {
            *self = Self { proven: self.proven, ..Self::default() };
            return;
        }
        let is_standing =
            self.queued_samples >= STANDING_SAMPLES || before.min(queue) > TOLERANCE_MAX;
        // A queue that is draining needs no further cut.
        let is_draining = self.has_cut && queue < before.mul_f64(0.9);
        let is_negligible =
            self.limit.is_none() && used < NEGLIGIBLE_SHARE * self.mean(|it| it.sent);
        if self.queued_samples == 0 {
            self.raise(used, is_minor);
        } else if is_standing && !is_draining && !is_negligible {
            self.cut(queue, used);
        }
    }

    /// Adds a sample to the last `kept`. Returns the least by which a round trip has risen, and the
    /// nearest neighbour's own round trip.
    fn measure(
        &mut self,
        heard: &BTreeMap<NodeId, Duration>,
        kept: usize,
    ) -> Option<(Duration, Duration)> {
        heard.keys().for_each(|&node| _ = self.round_trips.entry(node).or_default());
        self.round_trips.retain(|node, samples| {
            push_within(samples, heard.get(node).copied(), kept);
            samples.iter().any(Option::is_some)
        });
        let measures = heard.iter().filter_map(|(node, &round_trip)| {
            let base = *self.round_trips[node].iter().flatten().min()?;
            Some((round_trip - base, base))
        });
        measures.reduce(|a, b| (a.0.min(b.0), a.1.min(b.1)))
    }

    /// A queue can stay level too, while the sockets empty after a burst. But the node has then sent
    /// more than it did before.
    fn is_longer_route(&self, rise: Duration) -> bool {
        let bytes = |it: &LinkTraffic| it.sent + it.bulk_received;
        let count = (ROUTE_SAMPLES + STANDING_SAMPLES) as usize;
        let since = mean_of(self.traffic.iter().rev().take(count).map(bytes));
        let before = mean_of(self.traffic.iter().rev().skip(count).map(bytes));
        since < before && rise.abs_diff(self.standing_rise) <= TOLERANCE_MIN
    }

    fn cut(&mut self, queue: Duration, used: f64) {
        if self.samples_since_cut < CUT_SAMPLES || used <= FLOOR_BYTES_PER_SECOND {
            return;
        }
        if self.is_holding() || self.queued_samples >= DISPROOF_SAMPLES {
            self.proven = 0.0;
        }
        let rate = self.limit.map_or(used, |limit| limit.min(used));
        if !std::mem::replace(&mut self.has_cut, true) {
            self.ceiling = rate;
        }
        let kept = (0.9 - queue.div_duration_f64(DRAIN_TIME)).max(0.5);
        let floor =
            (FLOOR_SHARE * self.ceiling).max(self.proven_room()).max(FLOOR_BYTES_PER_SECOND);
        self.limit = Some(floor.max(kept * rate));
        (self.samples_since_cut, self.growth) = (0, GROWTH_MIN);
    }

    /// The bulk that has been shown to fit beside the other bytes. Nothing is known of the way in.
    fn proven_room(&self) -> f64 {
        if self.mean(|it| it.bulk_received) > self.mean(|it| it.bulk_sent) {
            return 0.0;
        }
        PROVEN_SHARE * self.proven - self.mean(|it| it.sent - it.bulk_sent)
    }

    fn raise(&mut self, used: f64, is_minor: bool) {
        self.has_cut = false;
        let Some(limit) = self.limit else { return };
        let is_used = used >= 0.8 * limit;
        self.growth = if is_used { GROWTH_MAX.min(self.growth * ACCELERATION) } else { GROWTH_MIN };
        let recovered = (limit * (1.0 + GROWTH_MAX)).min(SAFE_SHARE * self.ceiling);
        let growth = if is_minor { self.growth.max(MINOR_GROWTH_MIN) } else { self.growth };
        let raised = recovered.max(limit * (1.0 + growth));
        self.limit = Some(raised).filter(|&it| it < LIFT_FACTOR * used.max(self.ceiling / 2.0));
    }

    fn mean(&self, figure: impl Fn(&LinkTraffic) -> f64) -> f64 {
        mean_of(self.traffic.iter().rev().take(RATE_SAMPLES).map(figure))
    }
}

fn mean_of(figures: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = figures.len().max(1);
    figures.sum::<f64>() / count as f64
}

fn push_within<T>(samples: &mut VecDeque<T>, sample: T, count: usize) {
    while samples.len() >= count {
        samples.pop_front();
    }
    samples.push_back(sample);
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// A link whose queue shows in the round trip one sample late. Figures are in bytes a second.
    #[derive(Default)]
    struct Link {
        rate: BulkRate,
        capacity: f64,
        commits: f64,
        queued_seconds: f64,
        /// What the host adds to the round trip, and to its own timers.
        lateness: Duration,
        /// A queue that no limit on bytes shortens.
        packet_queue: Duration,
        /// The longest queue that the link holds, if the rest waits in the sockets.
        buffer: Option<Duration>,
        /// The neighbours' own round trips.
        neighbours: Vec<Duration>,
    }

    fn delays(round_trips: impl IntoIterator<Item = Duration>) -> LinkDelays {
        let round_trips = (1..).map(NodeId).zip(round_trips).collect();
        LinkDelays { round_trips, ..LinkDelays::default() }
    }

    impl Link {
        fn of(capacity: f64, commits: f64) -> Self {
            let mut link = Self { capacity, commits, neighbours: vec![2 * MS], ..Self::default() };
            link.run(1, 0.0);
            link
        }

        /// Returns the mean bulk rate, and the longest queue in seconds.
        fn run(&mut self, seconds: u32, demand: f64) -> (f64, f64) {
            let (mut total, mut longest) = (0.0, 0_f64);
            for _ in 0..10 * seconds {
                let bulk_sent = self.rate.limit().map_or(demand, |it| demand.min(it as f64));
                let (sent, seen) = (bulk_sent + self.commits, self.queued_seconds);
                self.queued_seconds = (seen + (sent / self.capacity - 1.0) / 10.0).max(0.0);
                let queue = Duration::from_secs_f64(seen).min(self.buffer.unwrap_or(Duration::MAX));
                let added = queue + 2 * self.lateness + self.packet_queue;
                let round_trips = self.neighbours.iter().map(|&it| it + added);
                let delays = LinkDelays { lateness: self.lateness, ..delays(round_trips) };
                self.rate.sample(LinkTraffic { sent, bulk_sent, bulk_received: 0.0 }, delays);
                (total, longest) = (total + bulk_sent, longest.max(self.queued_seconds));
            }
            (total / f64::from(10 * seconds), longest)
        }
    }

    #[test]
    fn bulk_takes_most_of_what_commits_leave_and_keeps_the_queue_short_on_any_link() {
        for capacity in [12e6, 70e6, 280e6, 3e9] {
            let mut link = Link::of(capacity, capacity / 5.0);
            link.run(10, 2.0 * capacity);
            let (bulk, queue) = link.run(60, 2.0 * capacity);
            assert!(bulk > 0.7 * capacity && queue < 0.05, "{bulk} of {capacity}, with {queue} s");
            assert!(link.rate.report().is_full);
        }
    }

    #[test]
    fn a_busy_host_whose_link_has_room_is_never_limited() {
        let mut link = Link::of(1e9, 1e8);
        for millis in [0, 5, 40, 40, 300, 0] {
            link.lateness = millis * MS;
            assert_eq!(link.run(2, 3e8).0, 3e8);
            assert_eq!(link.rate.limit(), None);
        }
    }

    #[test]
    fn readers_get_something_though_commits_alone_fill_the_link() {
        let mut link = Link::of(70e6, 80e6);
        link.run(5, 50e6);
        assert!(link.run(30, 50e6).0 >= FLOOR_BYTES_PER_SECOND);
    }

    #[test]
    fn the_limit_follows_a_link_that_slows_down_and_is_lifted_when_it_recovers() {
        let mut link = Link::of(280e6, 10e6);
        link.run(5, 100e6);
        link.capacity = 70e6;
        link.run(8, 100e6);
        assert!(link.run(20, 100e6).1 < 0.05);
        link.capacity = 280e6;
        link.run(20, 100e6);
        assert_eq!((link.rate.limit(), link.rate.report().is_full), (None, false));
    }

    #[test]
    fn a_queue_of_commits_does_not_hold_back_a_few_readers() {
        let mut link = Link::of(70e6, 14e6);
        link.packet_queue = 20 * MS;
        assert_eq!(link.run(5, 7e6).0, 7e6);
        link.run(1, 3e6);
        link.packet_queue = 200 * MS;
        assert_eq!(link.run(3, 3e6).0, 3e6);
    }

    #[test]
    fn stalls_of_a_link_that_has_carried_far_more_hold_no_reader_back() {
        let mut link = Link::of(280e6, 15e6);
        link.run(2, 80e6);
        for millis in [90, 0, 200, 0, 40, 0, 120] {
            link.packet_queue = millis * MS;
            assert_eq!(link.run(1, 20e6).0, 20e6, "with {millis} ms");
        }
    }

    #[test]
    fn a_link_that_slows_to_far_below_what_it_has_carried_still_gets_a_limit() {
        let mut link = Link::of(280e6, 10e6);
        link.run(2, 250e6);
        link.capacity = 70e6;
        link.run(12, 100e6);
        assert!(link.run(20, 100e6).1 < 0.05);
    }

    #[test]
    fn bursts_that_pass_are_no_queue() {
        let mut link = Link::of(70e6, 1e6);
        let traffic = LinkTraffic { sent: 41e6, bulk_sent: 40e6, bulk_received: 0.0 };
        for millis in [20, 20, 2, 90, 2].repeat(20) {
            link.rate.sample(traffic, delays([millis * MS]));
            assert_eq!(link.rate.limit(), None);
        }
    }

    #[test]
    fn a_round_trip_that_rose_before_the_bulk_began_is_no_queue() {
        let mut link = Link::of(280e6, 1e6);
        link.packet_queue = 40 * MS;
        link.run(2, 0.0);
        assert_eq!(link.run(3, 200e6).0, 200e6);
    }

    #[test]
    fn the_loss_of_the_nearest_neighbour_is_no_queue() {
        let mut link = Link::of(280e6, 1e6);
        link.neighbours = vec![35 * MS, 2 * MS];
        link.run(11, 100e6);
        link.neighbours.pop();
        assert_eq!(link.run(3, 100e6).0, 100e6);
    }

    #[test]
    fn a_route_that_grows_longer_under_bulk_holds_it_back_for_a_second_at_most() {
        let mut link = Link::of(280e6, 1e6);
        link.run(3, 100e6);
        link.neighbours = vec![42 * MS];
        link.run(1, 100e6);
        assert_eq!(link.run(3, 100e6).0, 100e6);
    }

    #[test]
    fn a_full_buffer_after_a_burst_is_no_longer_route() {
        let mut link = Link::of(70e6, 10e6);
        link.buffer = Some(40 * MS);
        link.run(3, 30e6);
        link.run(2, 300e6);
        assert!(link.queued_seconds > 0.04 && link.rate.limit().is_some());
    }

    #[test]
    fn a_node_that_is_left_alone_loses_its_limit() {
        let mut link = Link::of(70e6, 10e6);
        link.run(5, 100e6);
        link.neighbours.clear();
        link.run(5, 100e6);
        assert!(link.rate.limit().is_some());
        link.run(6, 100e6);
        assert_eq!(link.rate.limit(), None);
    }

    #[test]
    fn a_limit_that_was_far_too_low_is_gone_within_seconds() {
        let mut link = Link::of(280e6, 1e6);
        link.packet_queue = 40 * MS;
        link.run(1, 5e6);
        assert!(link.rate.limit() < Some(5_000_000) && link.rate.limit().is_some());
        link.packet_queue = Duration::ZERO;
        link.run(5, 200e6);
        assert_eq!(link.run(1, 200e6).0, 200e6);
    }
}
