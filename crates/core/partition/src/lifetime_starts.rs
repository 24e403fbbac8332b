//! When a partition's latest lifetimes began, for a new leader that finds that the last one's time
//! was behind. See `journal/bugs/bug-162-paused-majority.md`.
//!
//! This is no part of the replicated state. A replica that has loaded a checkpoint knows less, so as
//! leader it would move more lifetimes than it must, but never fewer.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use kore_model::Timestamp;

use crate::ApplyPosition;

const SLOT_LENGTH: Duration = Duration::from_millis(100);
/// Enough for the time that heartbeats take to confirm a clock while a neighbour fails. Beyond
/// this, the oldest two slots are merged.
const SLOTS_MAX: usize = 48;

/// The lifetimes that no [`crate::Retime`] has confirmed.
#[derive(Clone, Debug, Default)]
pub(crate) struct LifetimeStarts {
    /// Oldest first.
    slots: VecDeque<Slot>,
    /// The time to which a leader last moved them, because it had been paused.
    pub corrected: Option<Timestamp>,
}

/// The lifetimes that began from `first` to `last`.
#[derive(Clone, Copy, Debug)]
struct Slot {
    first: Timestamp,
    last: Timestamp,
    /// Their rows' versions are above this.
    after: ApplyPosition,
    /// The partition's position when the last of them began.
    through: ApplyPosition,
}

impl Hash for LifetimeStarts {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl LifetimeStarts {
    pub fn note(&mut self, time: Timestamp, after: ApplyPosition, through: ApplyPosition) {
        let new = Slot { first: time, last: time, after, through };
        match self.slots.back_mut().filter(|slot| time < slot.first + SLOT_LENGTH) {
            Some(slot) => slot.merge(new),
            None => self.slots.push_back(new),
        }
        if self.slots.len() > SLOTS_MAX {
            let oldest = self.slots.pop_front().expect("there are many");
            self.slots[0].merge(oldest);
        }
    }

    /// A position below the version of every row whose lifetime began at `time` or later. It is
    /// `None` if no lifetime did, of a row or of a chosen ID.
    pub fn since(&self, time: Timestamp) -> Option<ApplyPosition> {
        self.slots.iter().filter(|slot| slot.last >= time).map(|slot| slot.after).min()
    }

    pub fn forget_through(&mut self, position: ApplyPosition) {
        self.slots.retain(|slot| slot.through > position);
    }
}

impl Slot {
    fn merge(&mut self, other: Self) {
        (self.first, self.last) = (self.first.min(other.first), self.last.max(other.last));
        (self.after, self.through) = (self.after.min(other.after), self.through.max(other.through));
    }
}
