//! Tells a process that its machine has been resumed from a snapshot of its memory. Only a start
//! begins probation, so such a process must start again.
//!
//! There are two signs. The hypervisor may count resumes. And in each handshake a peer echoes the
//! last heartbeat that it heard, which a process that has gone back does not remember sending. A
//! driver checks both before it exchanges an envelope on a new connection.
//!
//! See `journal/bug-023-resumed-machine.md`.

use std::collections::{BTreeMap, VecDeque};

use kore_model::{Instant, NodeId};
use serde::{Deserialize, Serialize};

use crate::{Epoch, FlushRecord, Incarnation, WalPosition};

/// An hour of heartbeats. An echo of an older one is believed.
const HISTORY_MAX: usize = 36_000;

/// Identifies a heartbeat. A count would not do, since a resumed process counts the same again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatId {
    pub incarnation: Incarnation,
    /// The sender's monotonic clock.
    pub sent: Instant,
}

/// Why a process must start again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rollback {
    /// A peer has heard what the process has forgotten. Its disk counts as an old copy.
    Heard,
    /// The machine has been resumed, perhaps from its latest state. That counts as a reboot.
    NewGeneration,
}

/// The heartbeats that one process has sent, and the last that it has heard from each peer.
#[derive(Debug)]
pub struct RollbackDetector {
    incarnation: Incarnation,
    generation: Option<u64>,
    sent: VecDeque<Instant>,
    /// Whether `sent` has lost its oldest.
    is_trimmed: bool,
    heard: BTreeMap<NodeId, HeartbeatId>,
}

impl Rollback {
    /// The flush record that the process with this `epoch` must leave for the next.
    pub fn flush_record(self, epoch: Epoch) -> Option<FlushRecord> {
        let past_any_log = WalPosition(u64::MAX / 2);
        (self == Self::Heard).then_some(FlushRecord { epoch, flushed: Some(past_any_log) })
    }
}

impl RollbackDetector {
    /// `generation` is the hypervisor's count of resumes, if it offers one. `heard` is what earlier
    /// processes heard: one that goes on by its flush record must not have forgotten that.
    pub fn new(
        incarnation: Incarnation,
        generation: Option<u64>,
        heard: BTreeMap<NodeId, HeartbeatId>,
    ) -> Self {
        Self { incarnation, generation, sent: VecDeque::new(), is_trimmed: false, heard }
    }

    /// Must be called before the heartbeat is sent. Returns whether it is a new one.
    pub fn note_sent(&mut self, heartbeat: HeartbeatId) -> bool {
        let is_new = self.sent.back() < Some(&heartbeat.sent);
        self.sent.extend(is_new.then_some(heartbeat.sent));
        if self.sent.len() > HISTORY_MAX {
            self.sent.pop_front();
            self.is_trimmed = true;
        }
        is_new
    }

    /// Returns whether it is now the one to echo.
    pub fn note_heard(&mut self, peer: NodeId, heartbeat: HeartbeatId) -> bool {
        let last = self.heard.entry(peer).or_insert(heartbeat);
        if last.incarnation != heartbeat.incarnation || last.sent < heartbeat.sent {
            *last = heartbeat;
        }
        *last == heartbeat
    }

    pub fn echo_for(&self, peer: NodeId) -> Option<HeartbeatId> {
        self.heard.get(&peer).copied()
    }

    /// Whether a peer's `echo`, or the hypervisor's `generation` now, shows a rollback.
    pub fn check(&self, echo: Option<HeartbeatId>, generation: Option<u64>) -> Option<Rollback> {
        let is_forgotten = |echo: HeartbeatId| match self.sent.binary_search(&echo.sent) {
            Ok(_) => false,
            Err(place) => echo.incarnation == self.incarnation && !(place == 0 && self.is_trimmed),
        };
        if echo.is_some_and(is_forgotten) {
            return Some(Rollback::Heard);
        }
        let has_changed = self.generation.zip(generation).is_some_and(|(then, now)| then != now);
        has_changed.then_some(Rollback::NewGeneration)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn heartbeat(incarnation: u64, sent: u64) -> HeartbeatId {
        HeartbeatId { incarnation: Incarnation(incarnation), sent: Instant(sent) }
    }

    #[test]
    fn only_an_echo_that_this_process_never_sent_shows_a_rollback() {
        let mut detector = RollbackDetector::new(Incarnation(1), None, BTreeMap::new());
        (1..=HISTORY_MAX as u64 + 2).for_each(|n| _ = detector.note_sent(heartbeat(1, 10 * n)));
        let check = |incarnation, sent| detector.check(Some(heartbeat(incarnation, sent)), Some(1));
        assert_eq!([check(1, 10), check(1, 50), check(2, 55)], [None; 3]);
        assert_eq!([check(1, 55), check(1, u64::MAX)], [Some(Rollback::Heard); 2]);
    }
}
