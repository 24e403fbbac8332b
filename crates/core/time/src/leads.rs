//! Finds the signs of a pause of our machine in the peers' times, whatever the vote makes of them.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::bounds::ClockReading;
use crate::heartbeat::Source;
use crate::{Heard, LEAP_MIN, NodeTime};

/// How far each machine's time has been ahead of ours, by its boot ID.
#[derive(Debug, Default)]
pub struct PeerLeads(BTreeMap<u64, ClockReading>);

impl PeerLeads {
    /// The most that some peer has newly gained on our time. It may as well have jumped.
    pub fn gain(&mut self, heard: &Heard, ours: &NodeTime) -> Duration {
        let (ours, mut most) = (ours.ours.elapsed.latest, Duration::ZERO);
        self.0.retain(|_, it| *it - ours > LEAP_MIN);
        for (boot, theirs) in heard.peers.iter().filter_map(|it| Some((it.boot, it.time?))) {
            let known = self.0.entry(boot).or_insert(ours);
            let gain = theirs.elapsed.earliest - *known;
            if theirs.source >= Source::Floor && gain > LEAP_MIN {
                most = most.max(gain);
                *known = theirs.elapsed.earliest;
            }
            *known = theirs.elapsed.latest.min(*known);
        }
        most
    }
}
