//! The slow-node detector, which *demotes* this node if it is much slower than its peers, so that
//! it leads nothing. Only speed depends on this, never safety.
//!
//! Each node measures itself, puts the figures in its heartbeats, and compares its own with the
//! median of its neighbours'. That needs neither the control group nor the node's own disk.
//!
//! - A cluster that is slow everywhere demotes nobody, since no node stands out.
//! - Of two neighbours at most one stays demoted, unless both are far over their limits. So a node
//!   that slows down under a neighbour's leaders is not demoted in turn.
//! - A node that does more work than its peers is allowed to be slower than they are. If its
//!   link has a queue, it first [sheds cold groups](super::overload).
//! - A node without leaders has less to do, and so may only seem to have recovered. Each relapse
//!   therefore doubles the time for which it must look healthy.
//!
//! See `journal/slow-nodes.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kore_model::{Bottleneck, Instant, NodeId, Slowness};
use kore_partition::rare;

use crate::message::SpeedReport;

pub(super) const SAMPLE_PERIOD: Duration = Duration::from_millis(100);
/// How many samples are kept, which is two seconds' worth. A figure is the value that a third of
/// them reach. One pause of the whole process spoils only one sample, however long it is.
const WINDOW: usize = 20;
/// A node is slow at this multiple of its peers' median, and only above [`floor`].
const FACTOR: u64 = 3;
/// So many usual round trips, of at most so many microseconds, are added to the floors.
const FLOOR_ROUND_TRIPS: u64 = 4;
const FLOOR_ROUND_TRIP_MAX: u32 = 10_000;
/// The least share of segments out of order that counts as a loss. It is above the floor of
/// retransmissions, because one lost segment can put many out of order.
const OUT_OF_ORDER_FLOOR: u64 = 10_000;
/// A node whose round trip is this much longer than its peers' has a queue of packets.
const QUEUE_MICROS: u32 = 3000;
const SYNC_GRAIN_MICROS: u32 = 10_000;
/// A severity is a figure as a percentage of that limit. The gap between these two thresholds
/// prevents flapping.
const SLOW: u32 = 100;
const HEALTHY: u32 = 70;
/// At this multiple of those thresholds, a node is demoted whatever its neighbours are.
const SEVERE: u32 = 4;
/// How long a node must be slow before it is demoted. If its peers have slowed down at the same
/// moment, they report that within this time.
const CONFIRM_WAIT: Duration = Duration::from_millis(500);
/// Older reports are ignored, because a peer that has stopped sending may be as slow as we are.
pub(super) const REPORT_AGE_MAX: Duration = Duration::from_millis(400);
/// With only one peer, a node cannot tell which of the two is unusual.
const PEERS_MIN: usize = 2;
/// How long a peer's last report is kept. It is long, because a demoted peer's disk may let few
/// heartbeats out.
const DEMOTED_PEER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a busy node's link may have a queue while it sheds groups, before it can be demoted.
const SHEDDING_TIME: Duration = Duration::from_secs(5);
/// How long a demoted node must look healthy, at first and at most.
const RECOVERY_MIN: Duration = Duration::from_secs(10);
const RECOVERY_MAX: Duration = Duration::from_secs(320);
/// A demotion within this long of the end of the last is a relapse.
const RELAPSE_WINDOW: Duration = Duration::from_secs(60);

/// One period's measurements of this node, apart from the round trips of its links.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SpeedSample {
    pub sync: Duration,
    pub shard_delay: Duration,
    pub loss_ppm: u32,
    pub out_of_order_ppm: u32,
    pub work_per_second: u32,
}

/// Decides when this node is demoted, and when that ends.
#[derive(Debug, Default)]
pub(super) struct SlowNodeDetector {
    syncs: Window,
    shard_delays: Window,
    losses: Window,
    out_of_order: Window,
    work: Window,
    peers: BTreeMap<NodeId, Peer>,
    report: SpeedReport,
    suspect_since: Option<Instant>,
    /// Since when we have been busier than our peers, with a round trip over its limit.
    overloaded_since: Option<Instant>,
    /// Whether the latest round trips are over that limit too.
    must_shed: bool,
    demotion: Option<Demotion>,
    /// When the last demotion ended, and the recovery time that it had.
    last_recovery: Option<(Instant, Duration)>,
}

#[derive(Debug, Default)]
struct Peer {
    heard: Instant,
    report: SpeedReport,
    round_trip: Option<Duration>,
    round_trips: Window,
}

#[derive(Clone, Copy, Debug)]
struct Demotion {
    cause: Slowness,
    last_unhealthy: Instant,
    recovery: Duration,
}

/// The last [`WINDOW`] samples of one measurement.
#[derive(Debug, Default)]
struct Window(VecDeque<u32>);

/// The least figure that counts as slow. Below it, moving leaders would cost clients more than it
/// saves them. The floors rise with the usual round trip: commits are then slow anyway, and on a network
/// that is full, the neighbours have no room for more leaders.
fn floor(bottleneck: Bottleneck, round_trip: u32) -> u64 {
    let network = FLOOR_ROUND_TRIPS * u64::from(round_trip.min(FLOOR_ROUND_TRIP_MAX));
    match bottleneck {
        Bottleneck::Disk => 20_000 + network,
        Bottleneck::Link => 25_000 + network,
        Bottleneck::Cpu => 30_000 + network,
        Bottleneck::Loss => 4_000,
    }
}

impl SlowNodeDetector {
    pub fn report(&self) -> SpeedReport {
        self.report
    }

    /// Why this node is demoted, if it is.
    pub fn slowness(&self) -> Option<Slowness> {
        self.demotion.map(|demotion| demotion.cause)
    }

    pub fn must_shed(&self) -> bool {
        self.must_shed
    }

    pub fn demoted_peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(|(_, peer)| peer.report.is_demoted).map(|(&node, _)| node)
    }

    /// The second longest of our own syncs and our neighbours'. It is rounded down, so that it seldom changes.
    pub fn quorum_sync(&self) -> Duration {
        let reports = self.peers.values().map(|it| &it.report).chain([&self.report]);
        let (_, second) = reports
            .map(|it| it.figures[Bottleneck::Disk as usize])
            .fold((0, 0), |(first, second), it| (first.max(it), second.max(first.min(it))));
        Duration::from_micros((second - second % SYNC_GRAIN_MICROS).into())
    }

    pub fn hear(
        &mut self,
        from: NodeId,
        report: SpeedReport,
        round_trip: Option<Duration>,
        now: Instant,
    ) {
        let peer = self.peers.entry(from).or_default();
        (peer.heard, peer.report, peer.round_trip) = (now, report, round_trip.or(peer.round_trip));
    }

    /// Must be called every [`SAMPLE_PERIOD`].
    pub fn sample(&mut self, sample: SpeedSample, id: NodeId, now: Instant) {
        self.peers.retain(|_, peer| now - peer.heard < DEMOTED_PEER_TIMEOUT);
        self.measure(sample, now);
        let worst = self.compare(now);
        self.report.severity = worst.map_or(0, |(severity, _)| severity);
        match self.demotion {
            None => self.consider_demotion(worst, now),
            Some(demotion) => self.consider_recovery(demotion, worst, id, now),
        }
        self.report.is_demoted = self.demotion.is_some();
    }

    fn measure(&mut self, mut sample: SpeedSample, now: Instant) {
        // TCP retransmits to a peer that has died, until those connections time out.
        if self.peers.values().any(|peer| now - peer.heard > REPORT_AGE_MAX) {
            sample.loss_ppm = sample.loss_ppm.min(self.report.figures[Bottleneck::Loss as usize]);
        }
        let links = self.peers.values_mut();
        let links = links.filter_map(|it| Some(it.round_trips.push(micros(it.round_trip?))));
        self.report.figures = [
            self.syncs.push(micros(sample.sync)),
            self.shard_delays.push(micros(sample.shard_delay)),
            // A slow peer spoils one of our links, but only our own slowness spoils them all.
            links.min().unwrap_or(0),
            self.losses.push(sample.loss_ppm),
        ];
        self.report.out_of_order_ppm = self.out_of_order.push(sample.out_of_order_ppm);
        self.report.work = self.work.push(sample.work_per_second);
    }

    /// The figure that is furthest over its limit, and its severity. It is `None` with too few
    /// peers.
    fn compare(&mut self, now: Instant) -> Option<(u32, Slowness)> {
        let overloaded_since = self.overloaded_since.take();
        self.must_shed = false;
        let recent = self.peers.values().filter(|peer| now - peer.heard <= REPORT_AGE_MAX);
        let reports: Vec<_> = recent.map(|peer| peer.report).collect();
        if reports.len() < PEERS_MIN {
            return None;
        }
        let sorted = |figure: &dyn Fn(&SpeedReport) -> u32| {
            let mut figures: Vec<_> = reports.iter().map(figure).collect();
            figures.sort_unstable();
            figures
        };
        // Both medians are rounded in our favour.
        let usual_work = sorted(&|it| it.work)[(reports.len() - 1) / 2];
        let is_busier = 2 * u64::from(self.report.work) > 3 * u64::from(usual_work);
        // A node that has taken over one more group is only a little busier, but that can fill its
        // network's queues. Its leaders would fill those of its neighbours in turn.
        let is_a_little_busier = 5 * u64::from(self.report.work) > 6 * u64::from(usual_work);
        let median = |figure: &dyn Fn(&SpeedReport) -> u32| sorted(figure)[reports.len() / 2];
        let link = self.report.figures[Bottleneck::Link as usize];
        let round_trip = median(&|it| it.figures[Bottleneck::Link as usize]);
        let has_queue = link > round_trip.saturating_add(QUEUE_MICROS);
        let link_limit = floor(Bottleneck::Link, round_trip).max(FACTOR * u64::from(round_trip));
        if is_a_little_busier && u64::from(link) >= link_limit {
            let latest = self.peers.values().filter(|peer| now - peer.heard <= REPORT_AGE_MAX);
            let latest = latest.filter_map(|peer| peer.round_trip).min().map_or(0, micros);
            self.must_shed = u64::from(latest) >= link_limit;
            self.overloaded_since = overloaded_since.or(Some(now));
        }
        let is_shedding = self.overloaded_since.is_some_and(|since| now - since < SHEDDING_TIME);
        let judge = |bottleneck, floor: u64, figure: &dyn Fn(&SpeedReport) -> u32| {
            let (measured, usual) = (figure(&self.report), median(figure));
            let limit = floor.max(FACTOR * u64::from(usual));
            let limit = match bottleneck {
                // The busiest node's queues would only move with its leaders. Balancing load is the
                // planner's job.
                Bottleneck::Cpu if is_busier => return None,
                // TCP retransmits what a queue only delays. The round trip judges such a node.
                Bottleneck::Loss if has_queue => return None,
                Bottleneck::Link if is_shedding && self.demotion.is_none() => return None,
                Bottleneck::Link if is_a_little_busier => 2 * limit,
                _ if is_busier => 2 * limit,
                _ => limit,
            };
            let severity = (100 * u64::from(measured) / limit) as u32;
            Some((severity, Slowness { bottleneck, measured, usual }))
        };
        // A node that loses incoming packets has little to send again. Its peers have, and so would
        // be demoted in its place. If none has, the packets were lost on some client's own link.
        // They have until the demotion would be confirmed to report theirs.
        let is_awaited = self.demotion.is_none()
            && self.suspect_since.is_none_or(|since| now - since < CONFIRM_WAIT);
        let peers_resend = reports.iter().any(|it| it.figures[Bottleneck::Loss as usize] > 0);
        let incoming = judge(Bottleneck::Loss, OUT_OF_ORDER_FLOOR, &|it| it.out_of_order_ppm)
            .filter(|_| peers_resend || is_awaited);
        let judge_one = |of| judge(of, floor(of, round_trip), &|it| it.figures[of as usize]);
        Bottleneck::ALL.into_iter().filter_map(judge_one).chain(incoming).max()
    }

    fn consider_demotion(&mut self, worst: Option<(u32, Slowness)>, now: Instant) {
        // Beside a demoted neighbour, we must be severely slow, or twice as bad. CPU does not count
        // then, because we may be short of it only from taking over that neighbour's leaders.
        let is_clearly_worst = |&(severity, cause): &(u32, Slowness)| {
            let mut demoted = self.peers.values().map(|it| it.report).filter(|it| it.is_demoted);
            demoted.all(|other| {
                cause.bottleneck != Bottleneck::Cpu
                    && severity >= other.severity.saturating_mul(2).clamp(2 * SLOW, SEVERE * SLOW)
            })
        };
        let Some((_, cause)) = worst.filter(|it| it.0 >= SLOW).filter(is_clearly_worst) else {
            self.suspect_since = None;
            return;
        };
        // A stall stays in the figure for a while, but moving leaders after its end would only add to its cost.
        let has_ended = cause.bottleneck == Bottleneck::Disk
            && self.syncs.0.back().is_some_and(|&it| u64::from(it) < floor(Bottleneck::Disk, 0));
        if now - *self.suspect_since.get_or_insert(now) >= CONFIRM_WAIT && !has_ended {
            rare!("a slow node was demoted");
            let recovery = match self.last_recovery {
                Some((ended, took)) if now - ended < RELAPSE_WINDOW => (2 * took).min(RECOVERY_MAX),
                _ => RECOVERY_MIN,
            };
            self.demotion = Some(Demotion { cause, last_unhealthy: now, recovery });
            self.suspect_since = None;
        }
    }

    fn consider_recovery(
        &mut self,
        mut demotion: Demotion,
        worst: Option<(u32, Slowness)>,
        id: NodeId,
        now: Instant,
    ) {
        if self.report.severity >= HEALTHY {
            demotion.last_unhealthy = now;
        }
        let is_displaced = self.peers.iter().any(|(&node, Peer { report, .. })| {
            report.is_demoted && (report.severity, node) > (self.report.severity, id)
        });
        let is_severe = worst.is_some_and(|(severity, cause)| {
            cause.bottleneck != Bottleneck::Cpu && severity >= SEVERE * HEALTHY
        });
        let is_over =
            (is_displaced && !is_severe) || now - demotion.last_unhealthy >= demotion.recovery;
        self.demotion = (!is_over).then_some(demotion);
        if is_over {
            self.last_recovery = Some((now, demotion.recovery));
        }
    }
}

impl Window {
    /// Adds a sample, and returns the new figure.
    fn push(&mut self, sample: u32) -> u32 {
        if self.0.len() == WINDOW {
            self.0.pop_front();
        }
        self.0.push_back(sample);
        let mut samples = [0; WINDOW];
        for (slot, &sample) in samples.iter_mut().zip(&self.0) {
            *slot = sample;
        }
        *samples.select_nth_unstable(2 * WINDOW / 3).1
    }
}

fn micros(span: Duration) -> u32 {
    span.as_micros().try_into().unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const SOUND: SpeedSample = SpeedSample {
        sync: MS,
        shard_delay: MS,
        loss_ppm: 0,
        out_of_order_ppm: 0,
        work_per_second: 1000,
    };
    const SLOW_DISK: SpeedSample = SpeedSample { sync: Duration::from_millis(150), ..SOUND };
    const STARVED: SpeedSample = SpeedSample { shard_delay: Duration::from_millis(200), ..SOUND };

    /// Five nodes that are all neighbours.
    #[derive(Default)]
    struct Nodes {
        detectors: [SlowNodeDetector; 5],
        now: Instant,
        /// What is added to the round trips of the first node's links.
        queue: Duration,
        /// What is added to all round trips.
        delay: Duration,
        /// The node that sends no heartbeats.
        dead: Option<usize>,
    }

    impl Nodes {
        /// The first nodes measure `unusual`, and the rest are sound. Returns who is then demoted.
        fn run(&mut self, seconds: u32, unusual: &[SpeedSample]) -> Vec<usize> {
            for _ in 0..10 * seconds {
                self.now = self.now + SAMPLE_PERIOD;
                let reports = self.detectors.each_ref().map(SlowNodeDetector::report);
                for (node, detector) in self.detectors.iter_mut().enumerate() {
                    for peer in (0..5).filter(|&peer| peer != node && Some(peer) != self.dead) {
                        let round_trip =
                            MS + self.delay + self.queue * u32::from(node == 0 || peer == 0);
                        detector.hear(
                            NodeId(peer as u32),
                            reports[peer],
                            Some(round_trip),
                            self.now,
                        );
                    }
                    let sample = unusual.get(node).copied().unwrap_or(SOUND);
                    detector.sample(sample, NodeId(node as u32), self.now);
                }
            }
            (0..5).filter(|&node| self.detectors[node].slowness().is_some()).collect()
        }
    }

    #[test]
    fn a_node_that_stands_out_is_demoted_and_a_slow_cluster_is_not() {
        for sample in [SLOW_DISK, STARVED, SpeedSample { loss_ppm: 30_000, ..SOUND }] {
            assert_eq!(Nodes::default().run(2, &[sample]), [0]);
            assert_eq!(Nodes::default().run(5, &[sample; 5]), [0; 0]);
        }
    }

    #[test]
    fn a_stall_that_has_ended_demotes_nobody_unless_another_follows() {
        let mut nodes = Nodes::default();
        assert_eq!(nodes.run(1, &[SLOW_DISK]), [0; 0]);
        assert_eq!(nodes.run(1, &[]), [0; 0]);
        assert_eq!(nodes.run(1, &[SLOW_DISK]), [0]);
    }

    #[test]
    fn a_quorum_is_slow_only_with_two_slow_disks() {
        for (slow, sync) in [(1, Duration::ZERO), (2, SLOW_DISK.sync)] {
            let mut nodes = Nodes::default();
            nodes.run(1, &[SLOW_DISK; 2][..slow]);
            assert!(nodes.detectors.iter().all(|it| it.quorum_sync() == sync));
        }
    }

    #[test]
    fn a_lossy_node_is_demoted_and_not_the_peer_that_sees_a_part_of_its_loss() {
        let sending = |loss_ppm| SpeedSample { loss_ppm, ..SOUND };
        let receiving = |out_of_order_ppm| SpeedSample { out_of_order_ppm, ..SOUND };
        assert_eq!(Nodes::default().run(3, &[receiving(35_000), sending(11_000)]), [0]);
        assert_eq!(Nodes::default().run(3, &[sending(35_000), receiving(11_000)]), [0]);
    }

    #[test]
    fn a_node_is_not_demoted_for_what_only_its_clients_lose() {
        let receiving = SpeedSample { out_of_order_ppm: 35_000, ..SOUND };
        assert!(Nodes::default().run(3, &[receiving]).is_empty());
    }

    #[test]
    fn the_busiest_node_is_excused_its_queues_but_not_its_disk() {
        let busy = |sample| SpeedSample { work_per_second: 2000, ..sample };
        assert_eq!(Nodes::default().run(5, &[busy(STARVED)]), [0; 0]);
        assert_eq!(Nodes::default().run(2, &[busy(SLOW_DISK)]), [0]);
    }

    #[test]
    fn a_node_whose_extra_work_queues_its_packets_keeps_its_leaders() {
        let queued = || Nodes { queue: 35 * MS, ..Nodes::default() };
        let busier = SpeedSample { work_per_second: 1330, loss_ppm: 7000, ..SOUND };
        assert_eq!(queued().run(5, &[busier]), [0; 0]);
        assert_eq!(queued().run(2, &[SOUND]), [0]);
    }

    #[test]
    fn on_a_slow_network_a_disk_must_be_slower_to_cost_its_node_its_leaders() {
        let a_little_slow = [SpeedSample { sync: 30 * MS, ..SOUND }];
        assert_eq!(Nodes::default().run(2, &a_little_slow), [0]);
        let mut nodes = Nodes { delay: 10 * MS, ..Nodes::default() };
        assert_eq!(nodes.run(5, &a_little_slow), [0; 0]);
        assert_eq!(nodes.run(2, &[SLOW_DISK]), [0]);
    }

    #[test]
    fn only_one_of_two_mildly_slow_neighbours_stays_demoted() {
        let (mut nodes, mild) = (Nodes::default(), SpeedSample { sync: 60 * MS, ..SOUND });
        assert_eq!(nodes.run(3, &[mild; 2]), [1]);
        assert_eq!(nodes.run(5, &[STARVED, SOUND]), [1]);
        assert_eq!(nodes.run(3, &[mild, SOUND]), [0]);
    }

    #[test]
    fn two_neighbours_far_over_their_limits_are_both_demoted_unless_they_lack_cpu() {
        for sample in [SLOW_DISK, SpeedSample { loss_ppm: 35_000, ..SOUND }] {
            let mut nodes = Nodes::default();
            assert_eq!(nodes.run(3, &[sample]), [0]);
            assert_eq!(nodes.run(3, &[sample; 2]), [0, 1]);
            assert_eq!(nodes.run(30, &[sample; 2]), [0, 1]);
            assert_eq!(nodes.run(3, &[sample]), [0]);
        }
        assert_eq!(Nodes::default().run(3, &[STARVED; 2]), [1]);
    }

    #[test]
    fn each_relapse_doubles_the_time_to_recover() {
        let mut nodes = Nodes::default();
        for recovery in [10, 20, 40] {
            assert_eq!(nodes.run(2, &[STARVED]), [0]);
            assert_eq!(nodes.run(recovery, &[]), [0]);
            assert_eq!(nodes.run(3, &[]), [0; 0]);
        }
    }

    #[test]
    fn retransmissions_to_a_dead_peer_demote_nobody() {
        let mut nodes = Nodes::default();
        nodes.run(3, &[]);
        nodes.dead = Some(4);
        assert_eq!(nodes.run(3, &[SpeedSample { loss_ppm: 30_000, ..SOUND }]), [0; 0]);
        assert_eq!(nodes.run(3, &[SpeedSample { loss_ppm: 30_000, ..SOUND }]), [0]);
    }

    #[test]
    fn a_busy_node_with_a_full_link_sheds_groups_and_is_demoted_only_if_that_does_not_help() {
        let mut nodes = Nodes { queue: 200 * MS, ..Nodes::default() };
        let busier = [SpeedSample { work_per_second: 2000, ..SOUND }];
        assert_eq!(nodes.run(4, &busier), [0; 0]);
        assert_eq!(
            nodes.detectors.each_ref().map(|it| it.must_shed()),
            [true, false, false, false, false]
        );
        assert_eq!(nodes.run(4, &busier), [0]);
    }
}
