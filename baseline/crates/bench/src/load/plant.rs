//! Spoils one update behind the verifier's back, to show on a real cluster that it would notice.
//!
//! The server has no part in this: it faithfully commits a batch other than the one that the
//! verifier was told of.

use std::sync::atomic::{AtomicBool, Ordering};

use kore_model::{Batch, Instant};

use crate::job::Update;

/// Where a missing event goes, so that the receipt looks whole.
pub const DECOY_STREAM: &str = "payments-decoy";
/// Late enough for events to be flowing.
const PLANTED_AT: Instant = Instant(500_000);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Plant {
    /// One consumer drops an event
    LostEvent,
    /// One batch publishes its event twice
    DuplicateEvent,
    /// One batch sets its status, and publishes elsewhere
    MissingEvent,
    /// One batch publishes its event, and sets another key
    MissingStatus,
}

#[derive(Debug)]
pub struct Saboteur {
    plant: Option<Plant>,
    done: AtomicBool,
}

impl Saboteur {
    pub fn new(plant: Option<Plant>) -> Self {
        Self { plant, done: AtomicBool::new(false) }
    }

    pub fn spoil(&self, batch: &mut Batch, now: Instant) {
        if self.is_time_for(Plant::DuplicateEvent, now) {
            batch.events.extend_from_within(..);
        } else if self.is_time_for(Plant::MissingEvent, now) {
            batch.events[0].stream = DECOY_STREAM.into();
        } else if self.is_time_for(Plant::MissingStatus, now) {
            batch.writes[Update::STATUS].key.bytes = "decoy".into();
        }
    }

    pub fn drops_event(&self, now: Instant) -> bool {
        self.is_time_for(Plant::LostEvent, now)
    }

    fn is_time_for(&self, plant: Plant, now: Instant) -> bool {
        self.plant == Some(plant) && now >= PLANTED_AT && !self.done.swap(true, Ordering::Relaxed)
    }
}
