//! Says whether a chosen ID's time has ended, by the date of its first send and the log's time.
//!
//! An ID that has ended stays ended, even if an operator sets the time back. The log's highest time
//! cannot serve for that: once a cluster's clocks had been a year ahead, it would refuse every ID with
//! a right date for a year. So only the dates that the log may have seen by then go on by the old time.
//!
//! See `journal/first-send.md`.

use std::time::Duration;

use kore_model::Timestamp;
use serde::{Deserialize, Serialize};

/// What a Raft group knows of the first sends that its log has had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct FirstSends {
    newest: Timestamp,
    /// What `newest` was when the time was last set back.
    newest_before_set_back: Timestamp,
    /// The sum by which it has been set back, since the log had a first send.
    set_back: Duration,
    /// What `newest` was when an operator last gave up IDs.
    newest_given_up: Timestamp,
}

impl FirstSends {
    pub fn has_ended(&self, first_sent: Timestamp, keep: Duration, now: Timestamp) -> bool {
        let is_older = first_sent <= self.newest_before_set_back;
        first_sent + keep < if is_older { now + self.set_back } else { now }
    }

    pub fn newest(&self) -> Timestamp {
        self.newest
    }

    pub fn has_noted(&self, first_sent: Timestamp) -> bool {
        first_sent <= self.newest
    }

    pub fn note(&mut self, first_sent: Timestamp) {
        self.newest = self.newest.max(first_sent);
    }

    pub fn set_back(&mut self, by: Duration) {
        // The entries of earlier releases must change nothing, since their checkpoints have none of this.
        if *self != Self::default() {
            self.newest_before_set_back = self.newest;
            self.set_back = self.set_back.saturating_add(by);
        }
    }

    pub fn give_up(&mut self) {
        self.newest_given_up = self.newest;
    }

    pub fn may_be_given_up(&self, first_sent: Timestamp) -> bool {
        first_sent <= self.newest_given_up
    }

    /// For a log with the IDs of both.
    pub fn merge(self, other: Self) -> Self {
        Self {
            newest: self.newest.max(other.newest),
            newest_before_set_back: self.newest_before_set_back.max(other.newest_before_set_back),
            set_back: self.set_back.max(other.set_back),
            newest_given_up: self.newest_given_up.max(other.newest_given_up),
        }
    }
}
