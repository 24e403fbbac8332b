//! Client-side load shedding: fails calls at once that an overloaded node would refuse later.
//!
//! A refusal over the network costs both ends much of what serving the call would. So for each call
//! that ends as busy, a few more of its class fail without being sent, until the node refuses only
//! a small part of those that it gets: one read in eighteen, or one batch in six. Batches are shed
//! more reluctantly, as the reads before them have already been paid for. While reads are being shed,
//! one that is refused is not retried. Nothing is shed before some call has failed as busy. See
//! `journal/overload.md` and `journal/retry-storm.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Instant, NodeId, PartitionId};
use rand::Rng;

/// What a busy response adds to the shed rate, and what a served call subtracts, in thousandths.
const RISE_PER_BUSY: u32 = 50;
const FALL_PER_READ: u32 = 3;
const FALL_PER_BATCH: u32 = 10;
/// The remaining calls are still sent, to find out when the node recovers.
const RATE_MAX: u32 = 900;
/// Shedding stops after this long without a busy response.
const RESET_AFTER: Duration = Duration::from_secs(2);

/// Calls that are shed at the same rate. Reads are classed by node, because a client has too few of
/// them to estimate a rate for each partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CallClass {
    ReadAt(NodeId),
    BatchFor(PartitionId),
}

/// The shed rate of each class of calls that has recently been refused as busy.
#[derive(Debug, Default)]
pub struct LoadShedder(BTreeMap<CallClass, Overload>);

#[derive(Clone, Copy, Debug)]
struct Overload {
    /// The share of calls to shed, in thousandths.
    rate: u32,
    /// When the last busy response came.
    at: Instant,
    /// The partition that gave it.
    by: PartitionId,
}

impl LoadShedder {
    /// Whether any call might be shed. Nearly always, none is.
    pub fn is_active(&mut self, now: Instant) -> bool {
        self.0.retain(|_, overload| now - overload.at < RESET_AFTER);
        if self.0.is_empty() {
            // This frees the map's last node, which every call would otherwise read.
            self.0.clear();
        }
        !self.0.is_empty()
    }

    pub fn should_shed(&self, class: CallClass, rng: &mut impl Rng) -> bool {
        self.0.get(&class).is_some_and(|overload| rng.random_ratio(overload.rate, 1000))
    }

    pub fn forbids_retry(&self, class: CallClass) -> bool {
        matches!(class, CallClass::ReadAt(_)) && self.0.get(&class).is_some_and(|it| it.rate > 0)
    }

    pub fn note_served(&mut self, class: CallClass) {
        if let Some(overload) = self.0.get_mut(&class) {
            overload.rate = overload.rate.saturating_sub(match class {
                CallClass::ReadAt(_) => FALL_PER_READ,
                CallClass::BatchFor(_) => FALL_PER_BATCH,
            });
        }
    }

    pub fn note_busy(&mut self, now: Instant, class: CallClass, by: PartitionId) {
        let overload = self.0.entry(class).or_insert(Overload { rate: 0, at: now, by });
        // Repeated refusals by one hot partition must not shed the reads of the node's other
        // partitions.
        let rise = if matches!(class, CallClass::ReadAt(_)) && overload.by == by {
            0
        } else {
            RISE_PER_BUSY
        };
        *overload = Overload { rate: RATE_MAX.min(overload.rate + rise), at: now, by };
    }
}
