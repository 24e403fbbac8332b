//! Remembers a majority that went on without us, by a time that lacks a pause.
//!
//! Its nodes dispute our time when they take it. But one that comes back with an old disk has forgotten
//! that majority, and would make a new one with us. Lifetimes would then age by the pause.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::Timestamp;

use crate::bounds::ClockReading;
use crate::heartbeat::{Estimate, Source};
use crate::{Heard, PAUSE_MIN};

/// What heartbeats have shown of a majority whose time is behind ours.
#[derive(Debug, Default)]
pub(crate) struct RivalMajority {
    /// The elapsed time of each peer that is behind, when we first found it so, by its boot ID.
    behind_since: BTreeMap<u64, Timestamp>,
    /// The time that such a majority has agreed on, and its sum of disputed leaps.
    agreed: Option<(ClockReading, Duration)>,
}

impl RivalMajority {
    /// The readings must be from after our last leap, or they would all seem to be behind.
    pub fn note(&mut self, ours: &Estimate, heard: &Heard) {
        for (boot, theirs) in heard.peers.iter().filter_map(|it| Some((it.boot, it.time?))) {
            if theirs.source != Source::Own
                || ours.elapsed.earliest - theirs.elapsed.latest <= PAUSE_MIN
            {
                self.behind_since.remove(&boot);
                continue;
            }
            let since =
                self.behind_since.entry(boot).or_insert(theirs.elapsed.latest.at(heard.now));
            if theirs.agreed > ours.agreed.max(*since) {
                self.agreed.get_or_insert((theirs.elapsed.latest, theirs.leaps.disputed)).0 =
                    theirs.elapsed.latest;
            }
        }
        self.behind_since.retain(|&boot, _| heard.peers.iter().any(|it| it.boot == boot));
    }

    /// The time by which such a majority has gone on, if one has.
    pub fn time(&self) -> Option<ClockReading> {
        self.agreed.map(|it| it.0)
    }

    /// A majority has our time now. The rival's lag is disputed, unless one of its nodes has done that.
    pub fn overrule(&mut self, ours: &mut Estimate) {
        if let Some((theirs, disputed)) = self.agreed.take() {
            let due = disputed + (ours.elapsed.earliest - theirs);
            if due > ours.leaps.disputed + PAUSE_MIN {
                ours.leaps.disputed = due;
            }
        }
    }
}
