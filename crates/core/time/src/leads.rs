//! Finds the signs of a pause of our machine in the peers' times, whatever the vote makes of them.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::bounds::ClockReading;
use crate::heartbeat::Source;
use crate::{Heard, LEAP_MIN, NodeTime, millis};

/// How far each machine's time has been ahead of ours, by its boot ID.
#[derive(Debug, Default)]
pub struct PeerLeads(BTreeMap<u64, ClockReading>);

impl PeerLeads {
    /// The most that some peer has newly gained on our time. It may as well have jumped.
    pub fn gain(&mut self, heard: &Heard, ours: &NodeTime) -> Duration {
        let (ours, mut most) = (ours.ours.elapsed.latest, Duration::ZERO);
        self.0.retain(|_, it| *it - ours > LEAP_MIN);
        for peer in &heard.peers {
            let Some(time) = peer.time.filter(|it| it.source > Source::Guess) else { continue };
            // We may have outvoted it before it could read our heartbeats.
            let theirs = time.elapsed.shift(millis(peer.findings.outvoted_by));
            let known = self.0.entry(peer.boot).or_insert(ours);
            let gain = theirs.earliest - *known;
            if gain > LEAP_MIN {
                (most, *known) = (most.max(gain), theirs.earliest);
            }
            *known = theirs.latest.min(*known);
        }
        most
    }
}
