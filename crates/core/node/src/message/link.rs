//! What a node knows of its link, and of its neighbours' links.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kore_model::NodeId;
use serde::{Deserialize, Serialize};

/// What a node says of its link in each heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkReport {
    pub sent_kb_per_second: u32,
    /// Whether its budget has lately held bulk bytes back. A node that hears the report also sets this
    /// if the sender's round trip is far above its other neighbours'.
    pub is_full: bool,
}

impl LinkReport {
    /// The bytes a second by which replicas are compared. A leader's count a quarter more if it is to
    /// be spared, since all the group's requests use its link too.
    pub fn load(self, is_spared: bool) -> u64 {
        u64::from(self.sent_kb_per_second) * if is_spared { 1250 } else { 1000 }
    }
}

/// What the system worker has learned of the links in the last 100 ms.
#[derive(Clone, Debug)]
pub struct LinkReadings {
    pub delays: LinkDelays,
    /// The neighbours that have been heard lately.
    pub neighbours: Arc<[(NodeId, LinkReport)]>,
}

/// The times that show whether a node's link has a queue.
#[derive(Clone, Debug, Default)]
pub struct LinkDelays {
    /// The round trip of each neighbour's heartbeat. A neighbour's queue lengthens one, but only ours
    /// lengthens them all.
    pub round_trips: BTreeMap<NodeId, Duration>,
    /// The least that any neighbour reports as its own usual round trip.
    pub neighbours_round_trip: Duration,
    /// The longest that the system worker has lately waited for a core, here or on the least busy
    /// neighbour.
    pub lateness: Duration,
}
