//! Measures the node's link for its [budget of bulk bytes](crate::BulkRate), and keeps what the
//! neighbours say of theirs.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Instant, NodeId};

use super::slow_node::REPORT_AGE_MAX;
use crate::TICK;
use crate::message::{LinkDelays, LinkReadings, LinkReport, SpeedReport};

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
        let theirs = self.neighbours.values().map(|(_, report)| report.round_trip());
        let delays = LinkDelays {
            round_trips: std::mem::take(&mut self.round_trips),
            neighbours_round_trip: theirs.min().unwrap_or_default(),
            lateness,
        };
        let neighbours = self.neighbours.iter().map(|(&node, (_, it))| (node, it.link)).collect();
        LinkReadings { delays, neighbours }
    }

    fn own_lateness(&self) -> Duration {
        self.lateness[0].max(self.lateness[1])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
