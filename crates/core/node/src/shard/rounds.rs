//! Numbers a leader's rounds of ReadIndex, for which its reads and its commands wait.
//!
//! Whatever asks for a round gets one that begins later. Rounds end in order.

use crate::context::Context;
use crate::replica::RaftGroup;

/// The rounds of one term, from 1.
#[derive(Debug, Default)]
pub(super) struct Rounds {
    wanted: u64,
    begun: u64,
    confirmed: u64,
}

impl Rounds {
    /// Asks for a round that begins after now, and returns its number.
    pub fn want(&mut self) -> u64 {
        self.wanted = self.begun + 1;
        self.wanted
    }

    pub fn is_wanted(&self) -> bool {
        self.wanted > self.begun
    }

    pub fn is_open(&self) -> bool {
        self.begun > self.confirmed
    }

    /// The number of the last round that a quorum has answered.
    pub fn confirmed(&self) -> u64 {
        self.confirmed
    }

    /// Ends the rounds that a quorum has answered, and begins one that is wanted and due.
    pub fn advance(&mut self, raft: &mut RaftGroup, cx: &mut Context) {
        loop {
            if self.is_open() && raft.take_read_index(cx).is_some() {
                self.confirmed = self.begun - raft.open_rounds();
            }
            if !self.is_wanted() || cx.state.is_mid_round {
                return;
            }
            if !self.is_open() {
                raft.begin_read_index(cx);
            } else if !raft.try_overlap_read_index(cx) {
                return;
            }
            self.begun += 1;
        }
    }
}
