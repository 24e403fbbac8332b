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
    /// The shortest round trip since the last reading.
    round_trip: Option<Duration>,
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
        self.round_trip = self.round_trip.into_iter().chain(round_trip).min();
    }

    pub fn tick(&mut self, now: Instant) {
        let gap = self.last_tick.replace(now).map_or(TICK, |last| now - last);
        self.lateness[1] = self.lateness[1].max(gap.saturating_sub(TICK));
    }

    pub fn read(&mut self, now: Instant) -> LinkReadings {
        self.neighbours.retain(|_, (heard, _)| now - *heard <= REPORT_AGE_MAX);
        let [earlier, latest] = self.lateness;
        self.lateness = [latest, Duration::ZERO];
        let theirs = self.neighbours.values().map(|(_, report)| report.round_trip());
        let delays = LinkDelays {
            round_trip: self.round_trip.take(),
            neighbours_round_trip: theirs.min().unwrap_or_default(),
            lateness: earlier.max(latest),
        };
        let neighbours = self.neighbours.iter().map(|(&node, (_, it))| (node, it.link)).collect();
        LinkReadings { delays, neighbours }
    }
}
