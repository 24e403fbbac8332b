//! Refuses calls on the spot that an overloaded node would only have refused later.
//!
//! A refusal over the network costs both ends a good part of what the call would have. So for each
//! call that ends busy, a few more of its kind are turned away unsent, until a node refuses only one
//! in six of those that it gets. Nothing is shed until a caller has been refused anyway.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Instant, NodeId, PartitionId};
use rand::Rng;

/// Percentage points, for a call that ends busy. One that is served takes off one.
const PERCENT_PER_BUSY: u32 = 5;
/// The rest go through, to find out when the node is well again.
const PERCENT_MAX: u32 = 90;
/// With no refusal for this long, the overload is over.
const RESET_AFTER: Duration = Duration::from_secs(2);

/// Calls that share a fate. A client has too few reads to judge each partition's apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CallClass {
    ReadAt(NodeId),
    BatchFor(PartitionId),
}

#[derive(Debug, Default)]
pub struct LoadShedder(BTreeMap<CallClass, Overload>);

#[derive(Clone, Copy, Debug)]
struct Overload {
    percent: u32,
    /// The last refusal.
    at: Instant,
    by: PartitionId,
}

impl LoadShedder {
    /// Whether any call might be shed. Nearly always, none is.
    pub fn is_active(&mut self, now: Instant) -> bool {
        self.0.retain(|_, overload| now - overload.at < RESET_AFTER);
        !self.0.is_empty()
    }

    pub fn should_shed(&self, class: CallClass, rng: &mut impl Rng) -> bool {
        self.0.get(&class).is_some_and(|overload| rng.random_ratio(overload.percent, 100))
    }

    pub fn note_served(&mut self, class: CallClass) {
        if let Some(overload) = self.0.get_mut(&class) {
            overload.percent = overload.percent.saturating_sub(1);
        }
    }

    pub fn note_busy(&mut self, now: Instant, class: CallClass, by: PartitionId) {
        let overload = self.0.entry(class).or_insert(Overload { percent: 0, at: now, by });
        // One hot partition must not cost its neighbours their reads.
        let rise = if matches!(class, CallClass::ReadAt(_)) && overload.by == by {
            0
        } else {
            PERCENT_PER_BUSY
        };
        *overload = Overload { percent: PERCENT_MAX.min(overload.percent + rise), at: now, by };
    }
}
