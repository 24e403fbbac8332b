//! Supplies the creation time of the request IDs that a client generates.
//!
//! The cluster measures an ID's age by cluster time, which is ahead of the true time if the nodes'
//! clocks were ahead at bootstrap. An ID from a correct wall clock would then be too old from the
//! start, and an ID from a client whose clock is fast would be refused as from the future. So both
//! are corrected by the client's estimate of cluster time. The creation time only sets how long the ID
//! is remembered, so no choice of it can make a batch run twice.

use std::time::Duration;

use kore_model::{Batch, Catalog, GeneratedId, Instant, RequestId, Timestamp};

/// Returns an ID that the batch's home will remember.
pub fn new_id(catalog: &Catalog, batch: &Batch, created: Timestamp, random: u64) -> RequestId {
    RequestId::Generated(GeneratedId::new(created, catalog.home(batch).unwrap_or_default(), random))
}

/// The client's estimate of cluster time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IdClock {
    /// The cluster time that a node last reported, and when that report arrived.
    reading: Option<(Timestamp, Instant)>,
    /// How far the wall clock was ahead of cluster time when they were last compared.
    wall_lead: Duration,
    /// Set once an ID has been refused as from the future. Until then the wall clock is believed,
    /// because it may be the cluster that is behind, and an operator can move that forward.
    is_wall_suspect: bool,
}

impl IdClock {
    /// Records a report of cluster time. The newest one counts even if it is lower, because an
    /// operator can set cluster time back.
    pub fn learn(&mut self, now: Instant, cluster_time: Option<Timestamp>) {
        self.reading = cluster_time.map(|time| (time, now)).or(self.reading);
    }

    pub fn suspect_wall_clock(&mut self) {
        self.is_wall_suspect = true;
    }

    /// Notes how far a suspect wall clock is ahead. Call it only just after a report of cluster time.
    pub fn compare(&mut self, now: Instant, wall_time: Timestamp) {
        if let Some((time, at)) = self.reading.filter(|_| self.is_wall_suspect) {
            self.wall_lead =
                Duration::from_millis(wall_time.0.saturating_sub((time + (now - at)).0));
        }
    }

    /// Returns the time for a new ID. The wall clock counts too, because the monotonic clock stops
    /// while a machine is suspended.
    pub fn creation_time(&self, now: Instant, wall_time: Timestamp) -> Timestamp {
        let wall_time = Timestamp(wall_time.0.saturating_sub(self.wall_lead.as_millis() as u64));
        self.reading.map_or(wall_time, |(time, at)| wall_time.max(time + (now - at)))
    }
}
