//! Supplies the creation time of the request IDs that a client generates.
//!
//! The cluster measures an ID's age by cluster time, which is ahead of the true time if the nodes'
//! clocks were ahead at bootstrap. An ID from a correct wall clock would then be too old from the
//! start. The creation time only sets how long the ID is remembered, so no choice of it can make a
//! batch run twice.

use kore_model::{Instant, Timestamp};

/// The later of the client's wall clock and its estimate of cluster time.
#[derive(Debug, Default)]
pub struct IdClock {
    /// The cluster time that a node last reported, and when that report arrived.
    reading: Option<(Timestamp, Instant)>,
}

impl IdClock {
    /// Records a report of cluster time. The newest one counts even if it is lower, because an
    /// operator can set cluster time back.
    pub fn learn(&mut self, now: Instant, cluster_time: Option<Timestamp>) {
        self.reading = cluster_time.map(|time| (time, now)).or(self.reading);
    }

    /// Returns the time for a new ID. The wall clock counts too, because the monotonic clock stops
    /// while a machine is suspended.
    pub fn creation_time(&self, now: Instant, wall_time: Timestamp) -> Timestamp {
        self.reading.map_or(wall_time, |(time, at)| wall_time.max(time + (now - at)))
    }
}
