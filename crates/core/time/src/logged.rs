//! What a log knows of the time that its node does not.
//!
//! A node saves its time apart from its logs, so a power cut can leave a log ahead of every node. The
//! log's leader then tells its own node, and heartbeats tell the rest.

use std::time::Duration;

use kore_model::{Instant, Timestamp};

use crate::bounds::{ClockBounds, ClockReading};
use crate::heartbeat::{Estimate, Source};
use crate::{GAP_MIN, Leaps, NodeTime, TimeBasis};

/// A log's elapsed time, and the leaps in it.
#[derive(Clone, Copy, Debug)]
pub struct LoggedTime {
    elapsed: Timestamp,
    leaps: Leaps,
}

impl LoggedTime {
    pub fn new(basis: &TimeBasis, time: Timestamp) -> Self {
        Self { elapsed: basis.elapsed(time), leaps: basis.leaps() }
    }

    /// Whether the node must be told. Until then the log's time may stand still, and its stopwatch may be
    /// behind the nodes', so that an event which it noted would look older than it is. And a log
    /// of a later epoch than theirs refuses every copy that they date.
    pub fn is_ahead_of(&self, node: &NodeTime, now: Instant) -> bool {
        node.leaps().merge(self.leaps) != node.leaps() || self.lead_over(&node.ours, now).is_some()
    }

    /// Brings a node's time up to the log's, and returns whether that was a leap.
    pub(crate) fn raise(&self, ours: &mut Estimate, now: Instant) -> bool {
        let unknown = self.leaps.believed.saturating_sub(ours.leaps.believed)
            + self.leaps.disputed.saturating_sub(ours.leaps.disputed);
        ours.leaps = ours.leaps.merge(self.leaps);
        let Some(lead) = self.lead_over(ours, now) else { return false };
        // Lifetimes may have begun in other logs since the reboot, by the time that lacked this.
        ours.leaps.disputed += lead.saturating_sub(unknown);
        ours.elapsed = ClockBounds::exactly(ClockReading::new(self.elapsed, now));
        true
    }

    /// Only a time that is a mere lower bound gives way to the log's.
    fn lead_over(&self, ours: &Estimate, now: Instant) -> Option<Duration> {
        let lead = self.elapsed - ours.elapsed.earliest.at(now);
        (ours.source == Source::Floor && lead > GAP_MIN).then_some(lead)
    }
}
