//! Dates the request IDs that a client makes.
//!
//! The cluster judges an ID's age by cluster time, which is ahead of the true time if the nodes'
//! clocks were when it was founded. An ID dated by a correct wall clock would then be too old from
//! the start. A date only says how long the ID is remembered, so no choice of it can run one twice.

use kore_model::{Instant, Timestamp};

/// The later of the client's wall clock and its estimate of cluster time.
#[derive(Debug, Default)]
pub struct IdClock {
    /// What a node last said, and when that arrived.
    reading: Option<(Timestamp, Instant)>,
}

impl IdClock {
    /// The newest reading counts even if it is lower, since an operator can set cluster time back.
    pub fn learn(&mut self, now: Instant, cluster_time: Option<Timestamp>) {
        self.reading = cluster_time.map(|time| (time, now)).or(self.reading);
    }

    /// The wall clock still counts, because the monotonic one stops while a machine is suspended.
    pub fn creation_time(&self, now: Instant, wall_time: Timestamp) -> Timestamp {
        self.reading.map_or(wall_time, |(time, at)| wall_time.max(time + (now - at)))
    }
}
