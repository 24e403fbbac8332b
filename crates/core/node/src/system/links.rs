//! Measures the node's link for its [budget of bulk bytes](crate::BulkRate), and keeps what the
//! neighbours say of theirs.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Instant, NodeId};

use super::slow_node::REPORT_AGE_MAX;
use crate::TICK;
use crate::message::{LinkDelays, LinkReadings, LinkReport, SpeedReport};

/// A neighbour has no room if its round trip is twice the usual one, and this much more.
const SLOW_MARGIN: Duration = Duration::from_millis(8);

#[derive(Debug, Default)]
pub(super) struct LinkMonitor {
    /// What the driver last said of our own link.
    pub report: LinkReport,
    neighbours: BTreeMap<NodeId, (Instant, SpeedReport)>,
    /// The round trips since the last reading.
    round_trips: BTreeMap<NodeId, Duration>,
    last_tick: Option<Instant>,
    /// The most by which a tick was late, in the period before the last reading and since.
    lateness: [Duration; 2],
}

impl LinkMonitor {
    pub fn hear(
        &mut self,
        from: NodeId,
        report: SpeedReport,
        round_trip: Option<Duration>,
        now: Instant,
    ) {
        self.neighbours.insert(from, (now, report));
        self.round_trips.extend(round_trip.map(|it| (from, it)));
    }

    pub fn tick(&mut self, now: Instant) {
        let gap = self.last_tick.replace(now).map_or(TICK, |last| now - last);
        self.lateness[1] = self.lateness[1].max(gap.saturating_sub(TICK));
    }

    /// Completes the report for our heartbeats.
    pub fn add_to(&self, report: SpeedReport) -> SpeedReport {
        let lateness_ms = self.own_lateness().as_millis() as u32;
        SpeedReport { link: self.report, lateness_ms, ..report }
    }

    pub fn read(&mut self, now: Instant) -> LinkReadings {
        self.neighbours.retain(|_, (heard, _)| now - *heard <= REPORT_AGE_MAX);
        let least_ms = self.neighbours.values().map(|(_, report)| report.lateness_ms).min();
        let lateness = self.own_lateness().max(Duration::from_millis(least_ms.unwrap_or(0).into()));
        self.lateness = [self.lateness[1], Duration::ZERO];
        let mut theirs: Vec<_> = self.neighbours.values().map(|(_, it)| it.round_trip()).collect();
        theirs.sort_unstable();
        let delays = LinkDelays {
            round_trips: std::mem::take(&mut self.round_trips),
            neighbours_round_trip: theirs.first().copied().unwrap_or_default(),
            lateness,
        };
        // A node that is short of cores sends least, and would otherwise seem to have most room. One that
        // has just started reports no round trip yet.
        theirs.retain(|it| !it.is_zero());
        let usual = theirs.get(theirs.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        let neighbours = self.neighbours.iter().map(|(&node, (_, report))| {
            let is_slow = report.round_trip() > 2 * usual + SLOW_MARGIN;
            (node, LinkReport { is_full: report.link.is_full || is_slow, ..report.link })
        });
        LinkReadings { delays, neighbours: neighbours.collect() }
    }

    fn own_lateness(&self) -> Duration {
        self.lateness[0].max(self.lateness[1])
    }
}

#[cfg(test)]
mod tests {
    use kore_model::Bottleneck;

    use super::*;

    #[test]
    fn only_a_neighbour_whose_round_trip_stands_out_is_taken_to_have_no_room() {
        let cases: [(&[u32], &[u32]); 5] = [
            (&[9, 10, 11, 40], &[40]),
            (&[1, 30], &[30]),
            (&[1, 1, 9], &[]),
            (&[40, 50, 80], &[]),
            (&[0, 40], &[]),
        ];
        for (round_trips, expected) in cases {
            let (mut monitor, now) = (LinkMonitor::default(), Instant::default());
            for (node, millis) in (0..).zip(round_trips) {
                let mut report = SpeedReport::default();
                report.figures[Bottleneck::Link as usize] = 1000 * millis;
                monitor.hear(NodeId(node), report, None, now);
            }
            let neighbours = monitor.read(now).neighbours;
            let full = round_trips.iter().zip(&*neighbours).filter(|(_, it)| it.1.is_full);
            assert_eq!(Vec::from_iter(full.map(|it| *it.0)), expected);
        }
    }

    #[test]
    fn a_neighbour_that_waits_for_a_core_explains_a_delay_only_if_no_other_is_heard() {
        let (stall, start) = (Duration::from_millis(80), Instant::default());
        let (mut starved, mut ours) = (LinkMonitor::default(), LinkMonitor::default());
        let now = start + TICK + stall;
        starved.tick(start);
        starved.tick(now);
        ours.hear(NodeId(2), starved.add_to(SpeedReport::default()), Some(stall), now);
        assert_eq!(ours.read(now).delays.lateness, stall);
        ours.hear(NodeId(3), SpeedReport::default(), Some(stall), now);
        assert_eq!(ours.read(now).delays.lateness, Duration::ZERO);
    }
}
