//! Keeps replicas in agreement after an operator has trusted a disk that did forget.
//!
//! Raft rests on two facts that such a disk breaks: no term has two leaders, and every leader has
//! all that was committed. The first is restored, and a breach of the second is detected.
//!
//! - A term's high bits are its *epoch*. A replica that leaves probation on an operator's word moves
//!   to a new epoch, so it cannot vote in a term that it has forgotten.
//! - Within an epoch Raft holds as usual. So entries can be lost only where a log passes from one
//!   epoch to the next, and that is a [`EpochGap`].
//! - A leader whose log has a gap sends its term history with every message. A follower that has
//!   committed an entry that is not there has *diverged*. It acknowledges nothing, discards its
//!   replica, and catches up from nothing.
//! - If the clock is behind, one epoch can begin twice. It then begins at two different terms, so a
//!   term and an index still name one entry, and the same comparison tells the two logs apart.
//! - A checkpoint that is ahead of its log holds committed entries that a new epoch may lack. Unless
//!   there is a leader to say otherwise, the log skips forward to it.

use std::cmp::Ordering;

use kore_partition::{epoch, first_term, rare};
use raft::eraftpb::HardState;
use raft::{INVALID_ID, StateRole};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::term_history::TermHistory;
use super::{LogStorage, Message, RaftGroup, SnapshotMeta, LogId};
use crate::context::Context;
use crate::wal::WalRecord;

/// An epoch begins at a random one of its first terms, which leaves half of them for elections.
const FIRST_TERMS: u64 = 1 << 19;

/// The entries that a log can never hold, because it goes from `after` straight to a later epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EpochGap {
    pub after: LogId,
    /// The term of the next entry.
    pub next_term: u64,
}

impl EpochGap {
    fn contains(&self, entry: LogId) -> bool {
        // `after` may never have committed, so an entry of an earlier term can have taken its place.
        let is_beyond =
            self.after < entry || (entry.index >= self.after.index && entry != self.after);
        is_beyond && entry.term < self.next_term
    }
}

impl RaftGroup {
    /// The last entry in the group's state, which a checkpoint can put ahead of the log.
    pub fn set_state_log_id(&mut self, log_id: LogId) {
        self.state_log_id = log_id;
    }

    /// The group's state has been loaded from a checkpoint, which has this roster entry, or none.
    pub fn set_state_membership(&mut self, entry: &[u8]) {
        self.state_membership = postcard::from_bytes(entry).ok();
    }

    /// If so it takes no part, and its host must call [`Self::discard_diverged`].
    pub fn has_diverged(&self) -> bool {
        self.diverged.is_some()
    }

    /// Looks for proof in a leader's message that we have diverged, and returns whether we have.
    pub fn check_divergence(&mut self, message: &Message) -> bool {
        if let Message::Raft(message) = message
            && !message.term_history.is_empty()
            && message.term >= self.raft.term
            && self.knows_its_term()
            && !self.has_diverged()
        {
            self.diverged = self.find_divergence(&message.term_history, message.term);
            if self.has_diverged() {
                self.raft.become_follower(message.term, INVALID_ID);
            }
        }
        self.has_diverged()
    }

    /// Compares what we have committed with the log of the leader of `term`. The gap that is
    /// returned ends after all that we must discard, since replay goes by that.
    fn find_divergence(&self, leaders: &TermHistory, term: u64) -> Option<EpochGap> {
        let (index, commit_term) = self.raft.raft_log.commit_info();
        let held = [LogId { term: commit_term, index }, self.state_log_id];
        let gaps = leaders.gaps();
        let last = *gaps.last()?;
        let breached = gaps.into_iter().find(|gap| held.iter().any(|&entry| gap.contains(entry)));
        // Once our log has crossed the leader's last gap, Raft's own checks are enough. Before that
        // we keep our copy only if the leader is known to have it. The leader may have added entries
        // of its own term since it spoke.
        let is_unknown = |entry: &LogId| entry.term < term && !leaders.contains(*entry);
        let differs = !self.has_crossed(last)
            && (commit_term >= last.next_term || held.iter().any(is_unknown));
        let gap = breached.or(differs.then_some(last))?;
        let next_term = gap.next_term.max(commit_term.max(self.state_log_id.term) + 1);
        Some(EpochGap { next_term, ..gap })
    }

    /// Whether our log has the entries on both sides of the gap, written yet or not.
    fn has_crossed(&self, gap: EpochGap) -> bool {
        let (log, EpochGap { after, next_term }) = (&self.raft.raft_log, gap);
        (log.match_term(after.index, after.term) && log.match_term(after.index + 1, next_term))
            || self.raft.store().term_history.gaps().contains(&gap)
            || self
                .raft
                .snap()
                .is_some_and(|it| SnapshotMeta::from(it).term_history.gaps().contains(&gap))
    }

    /// Whether a peer's state that ends with `entry` can be of the same history as our log.
    pub fn can_follow_from(&self, entry: LogId) -> bool {
        let (log_id, ours) = (self.last_log_id(), self.term_history());
        if epoch(log_id.term) == 0 {
            return epoch(entry.term) == 0;
        }
        match entry.term.cmp(&log_id.term) {
            Ordering::Less if ours.may_have_forgotten(entry.term) => {
                !ours.gaps().iter().any(|gap| gap.contains(entry))
            }
            Ordering::Less => ours.contains(entry),
            // Our log may be behind, but a leader has told us of every term that it can come to.
            _ => epoch(entry.term) == epoch(log_id.term) && entry.term <= self.raft.term,
        }
    }

    /// Discards all but the term and the vote. We have acknowledged nothing to a leader of the new
    /// epoch, so no promise to one is broken. `checkpoint_index` is as for [`Self::new`].
    pub fn discard_diverged(&mut self, checkpoint_index: u64, cx: &mut Context) {
        rare!("a replica that had diverged started over");
        let gap = self.diverged.expect("only a replica that has diverged starts over");
        warn!(
            "{} went on from a trusted disk after entry {}. This replica had committed other \
             entries, which are lost. It discards its copy, and fetches the new one",
            self.group, gap.after.index
        );
        cx.state.wal.append(self.group, &WalRecord::Diverged(gap));
        let mut log = LogStorage::after_divergence(gap);
        log.hard_state = HardState { commit: 0, ..self.raft.hard_state() };
        let old = std::mem::replace(self, Self::new(self.group, log, checkpoint_index, cx));
        (self.arrival, self.announced) = (old.arrival, old.announced);
        // A vote for a log that is as empty as ours could lose everything.
        let floor = old.probation.and_then(|it| it.floor).unwrap_or_default().max(gap.after);
        self.probation.as_mut().expect("a replica starts on probation").floor = Some(floor);
        self.write_hard_state(self.raft.hard_state(), cx);
    }

    /// The epoch is the time in seconds, as this disk may also have forgotten an earlier one.
    pub(super) fn begin_epoch(&mut self, cx: &Context) {
        rare!("a replica began a new epoch");
        let next = (epoch(self.raft.term) + 1).max(cx.now.wall.0 / 1000);
        let offset = cx.state.config.incarnation.0 % FIRST_TERMS;
        self.raft.become_follower(first_term(next) + offset, INVALID_ID);
    }

    /// That of our log, committed or not. It is empty if the log has no gap.
    pub(super) fn term_history(&self) -> TermHistory {
        if epoch(self.last_log_id().term) == 0 {
            return TermHistory::default();
        }
        self.raft.store().whole_term_history()
    }

    /// Were we to lead from a shorter log, the state would pass over our new entries as applied.
    pub(super) fn install_own_checkpoint(&mut self, cx: &Context) {
        let (state, log) = (self.state_log_id, &self.raft.raft_log);
        if state.index <= log.committed || log.match_term(state.index, state.term) {
            return;
        }
        if self.is_leader() {
            // All who elected us have forgotten too. With one replica, that needs no operator.
            self.begin_epoch(cx);
        }
        if epoch(state.term) < epoch(self.raft.term)
            && epoch(state.term) >= epoch(self.last_log_id().term)
            && matches!(self.raft.state, StateRole::Follower | StateRole::PreCandidate)
            && self.leader().is_none()
            && !self.has_diverged()
        {
            let mut meta = SnapshotMeta { applied: state, ..self.raft.store().snapshot_meta() };
            meta.term_history.note(state);
            meta.membership = self.state_membership.clone().unwrap_or(meta.membership);
            if self.commit_covered_entries(&meta) && meta.membership.has_voter(cx.id()) {
                rare!("a replica installed its own checkpoint as a snapshot");
                self.raft.become_follower(self.raft.term, INVALID_ID);
                self.raft.restore(meta.into());
            }
        }
    }

    /// Whether a leader's log has an entry of its own term where ours is committed in an older one.
    /// Raft would acknowledge all that we have committed, without a look.
    pub(super) fn contradicts_commit(&self, entry: LogId) -> bool {
        let (index, term) = self.raft.raft_log.commit_info();
        entry.index <= index && term < entry.term
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The trusted disk's last entry never committed, and older entries later did in its place, as
    /// in figure 8 of the Raft paper.
    #[test]
    fn a_gap_has_the_entries_of_earlier_terms_that_its_log_has_no_place_for() {
        let gap = EpochGap { after: LogId { term: 5, index: 50 }, next_term: first_term(1) };
        let has = |(term, index)| gap.contains(LogId { term, index });
        assert_eq!([(3, 50), (3, 70), (5, 51), (6, 40)].map(has), [true; 4]);
        assert_eq!([(3, 49), (5, 49), (5, 50), (first_term(1), 51)].map(has), [false; 4]);
    }
}
