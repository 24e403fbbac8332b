//! Home's side of its sessions with remote coordinators: which of their Decides enter its log.
//!
//! - At most one Decide of an attempt is proposed, so an attempt has one result. A second could be
//!   told that the request ID had been used, and its coordinator would abort a committed batch.
//! - No Decide is proposed for an attempt that home has called aborted.
//!
//! All of this is in memory, and ends with the term. That is enough, as a Decide counts only in
//! its attempt's own term.

use std::collections::{BTreeSet, VecDeque};

use hashbrown::HashMap;
use kore_model::PartitionId;
use kore_partition::{Attempt, PartitionCommand, Decide, DecideResult, SessionId, Unordered, rare};

use crate::{TxnContext, Message};

/// The batches that all remote coordinators together may run. At 75,000 a second that lets each
/// take 400 ms, and under overload it is how long the queue at home can grow.
const WINDOW_TOTAL: usize = 32_768;
const WINDOW_MIN: usize = 8;
const WINDOW_MAX: usize = 2048;
/// Windows are exceeded only while they shrink, or if there are thousands of sessions.
const DECIDING_MAX: usize = 2 * WINDOW_TOTAL;

#[derive(Clone, Debug, Hash)]
pub(crate) struct DecideGate {
    term: u64,
    /// The latest of each coordinator's partition. Its earlier sessions are closed.
    sessions: Unordered<HashMap<PartitionId, RemoteSession>>,
    /// How many Decides are in the log, of all sessions.
    deciding: usize,
}

#[derive(Clone, Debug, Hash)]
struct RemoteSession {
    id: SessionId,
    /// Of the coordinator's partition.
    term: u64,
    serials: ReplayWindow,
    /// Every attempt before this sequence is closed, and so is each of `aborted`.
    floor: u64,
    aborted: BTreeSet<u64>,
    /// In the log and not yet applied, in order. Some may be of the partition's earlier sessions.
    deciding: VecDeque<Attempt>,
}

/// Tells a new serial number from a repeated one, as IPsec's anti-replay window does.
#[derive(Clone, Copy, Debug, Default, Hash)]
struct ReplayWindow {
    highest: u64,
    /// Bit `n` is set if `highest - n` has been seen.
    seen: u128,
}

impl DecideGate {
    pub fn new(term: u64) -> Self {
        Self { term, sessions: Unordered::default(), deciding: 0 }
    }

    /// `coordinator_term` is that of the leader of `from`, who asks.
    pub fn open<C>(&mut self, from: PartitionId, coordinator_term: u64, cx: &mut TxnContext<C>) {
        let id = match self.sessions.get(&from) {
            Some(known) if known.term > coordinator_term => return,
            Some(known) if known.term == coordinator_term => Some(known.id),
            known => {
                let id = known.map_or(Some(SessionId::first(from)), |known| known.id.next());
                if let Some(id) = id {
                    let deciding = self.sessions.remove(&from).map(|old| old.deciding);
                    let remote =
                        RemoteSession::new(id, coordinator_term, deciding.unwrap_or_default());
                    self.sessions.insert(from, remote);
                }
                id
            }
        };
        let (term, window) = (self.term, self.window());
        cx.send(from, Message::Opened { coordinator_term, term, session: id, window });
    }

    /// A Decide that may be a copy of an earlier one gets no result.
    pub fn propose<C>(&mut self, decide: Decide, serial: u64, floor: u64, cx: &mut TxnContext<C>) {
        let attempt = decide.attempt;
        if attempt.term < self.term {
            return cx.send(attempt.coordinator(), Message::Reopen { attempt });
        }
        let is_ours = (attempt.home, attempt.term) == (cx.partition.id(), self.term)
            && !decide.participants.iter().any(|participant| participant.has_events);
        let has_room = self.deciding < DECIDING_MAX;
        let Some(remote) = self.remote(attempt).filter(|_| is_ours) else {
            return rare!("a remote Decide outlived its session");
        };
        if !remote.serials.is_new(serial) {
            return rare!("a remote Decide was repeated");
        }
        remote.raise_floor(floor);
        if has_room && remote.is_open(attempt.sequence) {
            remote.deciding.push_back(attempt);
            self.deciding += 1;
            cx.propose(PartitionCommand::Decide(decide));
        } else {
            rare!("a remote Decide came after its attempt was aborted");
            self.answer(attempt, DecideResult::Conflict, cx);
        }
    }

    pub fn on_decide_result<C>(
        &mut self,
        attempt: Attempt,
        result: DecideResult,
        cx: &mut TxnContext<C>,
    ) {
        let remote = self.sessions.get_mut(&attempt.coordinator());
        let proposed = remote.and_then(|remote| remote.deciding.pop_front());
        assert_eq!(proposed, Some(attempt), "Decides are applied as they were proposed");
        self.deciding -= 1;
        self.answer(attempt, result, cx);
    }

    fn answer<C>(&self, attempt: Attempt, result: DecideResult, cx: &mut TxnContext<C>) {
        let window = self.window();
        cx.send(attempt.coordinator(), Message::Decided { attempt, result, window });
    }

    /// For an attempt of this term that has no record. Makes sure that it never will have one,
    /// unless its Decide is in the log already. Returns whether that is so.
    pub fn abort(&mut self, attempt: Attempt) -> bool {
        let latest = self.sessions.get(&attempt.coordinator());
        if latest.is_some_and(|remote| remote.deciding.contains(&attempt)) {
            return false;
        }
        if let Some(remote) = self.remote(attempt).filter(|it| it.is_open(attempt.sequence)) {
            rare!("home aborted a remote coordinator's attempt");
            remote.aborted.insert(attempt.sequence);
        }
        true
    }

    fn remote(&mut self, attempt: Attempt) -> Option<&mut RemoteSession> {
        self.sessions.get_mut(&attempt.coordinator()).filter(|it| it.id == attempt.session)
    }

    fn window(&self) -> u32 {
        (WINDOW_TOTAL / self.sessions.len().max(1)).clamp(WINDOW_MIN, WINDOW_MAX) as u32
    }
}

impl RemoteSession {
    fn new(id: SessionId, term: u64, deciding: VecDeque<Attempt>) -> Self {
        Self {
            id,
            term,
            serials: ReplayWindow::default(),
            floor: 0,
            aborted: BTreeSet::new(),
            deciding,
        }
    }

    fn is_open(&self, sequence: u64) -> bool {
        sequence >= self.floor && !self.aborted.contains(&sequence)
    }

    fn raise_floor(&mut self, floor: u64) {
        self.floor = self.floor.max(floor);
        while self.aborted.first().is_some_and(|&first| first < self.floor) {
            self.aborted.pop_first();
        }
    }
}

impl ReplayWindow {
    /// One that is too far behind the highest counts as repeated.
    fn is_new(&mut self, serial: u64) -> bool {
        let distance = |from: u64, to: u64| u32::try_from(to - from).unwrap_or(u32::MAX);
        if serial > self.highest {
            self.seen = self.seen.unbounded_shl(distance(self.highest, serial));
            self.highest = serial;
        }
        let bit = 1_u128.unbounded_shl(distance(serial, self.highest));
        let is_new = bit & !self.seen != 0;
        self.seen |= bit;
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_serial_is_new_once_in_any_order_and_never_if_it_is_far_behind() {
        let mut window = ReplayWindow::default();
        let serials = [2, 1, 2, 1, 130, 3, 3, 2, u64::MAX, 131];
        let expected = [true, true, false, false, true, true, false, false, true, false];
        assert_eq!(serials.map(|serial| window.is_new(serial)), expected);
    }
}
