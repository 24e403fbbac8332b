//! Home's side of its sessions with remote coordinators. The gate chooses which of their Decides
//! enter home's log, and so keeps rule 13:
//!
//! - At most one Decide of an attempt is proposed, so an attempt has one result. A second Decide
//!   could find the request ID already used, and its coordinator would then abort a committed
//!   batch.
//! - No Decide is proposed for an attempt that home has reported as aborted.
//!
//! The gate's state is in memory, and ends with the term. That is enough, because a Decide counts
//! only in its attempt's own term. See `journal/hot-home.md`.

use std::collections::{BTreeSet, VecDeque};

use hashbrown::HashMap;
use kore_model::{AbortReason, RaftGroupId, Term};
use kore_partition::{
    Attempt, DecideCommand, DecideResult, SessionId, SubBatchRef, Unordered, rare,
};

use crate::letter::{open_decide, write_decided};
use crate::{CommandKind, DecideHead, Delivery, Message, TxnContext};

/// The most batches that all remote coordinators together may have in flight. At 75,000 a second,
/// each may then take 400 ms. Under overload, this bounds the queue at home.
const WINDOW_TOTAL: usize = 32_768;
const WINDOW_MIN: usize = 8;
const WINDOW_MAX: usize = 2048;
/// A hard limit on Decides in the log. The total window is exceeded only while windows shrink, or
/// if there are thousands of sessions.
const DECIDING_MAX: usize = 2 * WINDOW_TOTAL;

/// Admits remote coordinators' Decides to home's log, for one term.
#[derive(Clone, Debug, Hash)]
pub(crate) struct DecideGate {
    term: Term,
    /// The latest session of each coordinator's Raft group. Its earlier sessions are closed.
    sessions: Unordered<HashMap<RaftGroupId, RemoteSession>>,
    /// The number of Decides that are proposed and not yet applied, over all sessions.
    deciding: usize,
}

/// What home knows of one remote coordinator.
#[derive(Clone, Debug, Hash)]
struct RemoteSession {
    id: SessionId,
    /// The coordinator's term in its own Raft group.
    term: Term,
    serials: ReplayWindow,
    /// No Decide is admitted for a sequence number below `floor`, or for one in `aborted`.
    floor: u64,
    aborted: BTreeSet<u64>,
    /// The attempts whose Decides are proposed and not yet applied, in order. Some may belong to
    /// the Raft group's earlier sessions.
    deciding: VecDeque<Attempt>,
}

/// Detects duplicated serial numbers, as IPsec's anti-replay window does.
#[derive(Clone, Copy, Debug, Default, Hash)]
struct ReplayWindow {
    highest: u64,
    /// Bit `n` is set if `highest - n` has been seen.
    seen: u128,
}

impl DecideGate {
    pub fn new(term: Term) -> Self {
        Self { term, sessions: Unordered::default(), deciding: 0 }
    }

    /// Opens a session for the leader that `from` has in `coordinator_term`, or confirms the one
    /// that it has.
    pub fn open<C>(&mut self, from: RaftGroupId, coordinator_term: Term, cx: &mut TxnContext<C>) {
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

    /// Proposes a remote coordinator's Decide. One that may be a duplicate is dropped, and gets no
    /// result. Returns `None` if the letter is malformed.
    #[inline(never)]
    pub fn propose<C>(&mut self, letter: &[u8], cx: &mut TxnContext<C>) -> Option<()> {
        let (head, decide, command) = open_decide(letter)?;
        if !decide.is_plain() {
            _ = decide.votes()?;
        }
        self.admit(head, &decide, &SubBatchRef::checked(decide.sub_batch)?, command, cx);
        Some(())
    }

    #[inline(always)]
    fn admit<C>(
        &mut self,
        DecideHead { serial, floor, partition }: DecideHead,
        decide: &DecideCommand,
        sub_batch: &SubBatchRef,
        command: &[u8],
        cx: &mut TxnContext<C>,
    ) {
        let attempt = decide.attempt;
        if attempt.term < self.term {
            return cx.send(attempt.coordinator(), Message::Reopen { attempt });
        }
        let is_ours = (attempt.home, attempt.term) == (cx.state.id(), self.term)
            && !decide.voters.iter().any(|voter| voter.participant().has_events);
        let has_room = self.deciding < DECIDING_MAX;
        // The coordinator may have been deposed, and have a map from before the name was made again.
        // After a few conflicts it sends its caller here.
        let meets_drop = (!decide.is_plain() && decide.votes() == Some(Err(AbortReason::Dropped)))
            || cx.state.dropped_part_of(sub_batch).is_some();
        let Some(remote) = self.remote(attempt).filter(|_| is_ours) else {
            return rare!("a remote Decide outlived its session");
        };
        if !remote.serials.is_new(serial) {
            return rare!("a remote Decide was repeated");
        }
        remote.raise_floor(floor);
        if has_room && !meets_drop && remote.is_open(attempt.sequence) {
            remote.deciding.push_back(attempt);
            self.deciding += 1;
            let (kind, check) =
                (CommandKind::Decide(Some(partition)), cx.host.check_since_begun(attempt));
            cx.host.log(kind, check).extend_from_slice(command);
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
        let committed = matches!(result, DecideResult::Final(_)).then(|| cx.state.commit_time());
        let to = attempt.coordinator();
        if matches!(&result, DecideResult::Final(Ok(receipt)) if receipt.reads.is_empty()) {
            let write = |out: &mut _| write_decided(attempt, window, committed, &result, out);
            cx.host.post(to, Delivery::Awaited, &write);
        } else {
            cx.send(to, Message::Decided { attempt, result, window, committed });
        }
    }

    /// Aborts an attempt of this term that has no record, so that its Decide will never be
    /// proposed. Returns false, and does nothing, if the Decide is already in the log.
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
    fn new(id: SessionId, term: Term, deciding: VecDeque<Attempt>) -> Self {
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
    /// Records the serial number, and returns whether it is new. One that is too far behind the
    /// highest counts as a duplicate.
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
