//! Keeps replicas in agreement after an operator has trusted a disk that did lose data. Kafka's
//! nearest relative is an unclean leader election.
//!
//! Such a disk breaks two of Raft's guarantees: Election Safety (no term has two leaders) and
//! Leader Completeness (every leader has all committed entries). This module restores the first,
//! and detects a breach of the second.
//!
//! - A term's high bits are its *epoch*. A replica that an operator releases from probation moves
//!   to a new epoch, so it cannot vote again in a term that it has forgotten.
//! - Within an epoch, Raft's guarantees hold as usual. So entries can be lost only where a log
//!   passes from one epoch to the next: at an [`EpochGap`].
//! - A leader whose log has a gap sends its term history with every append, heartbeat and snapshot.
//!   A follower that has committed an entry which is not in that history has *diverged*. It
//!   acknowledges nothing, discards its replica, and catches up from the start.
//! - If the clock is behind, one epoch can begin twice. It then begins at two different terms, so a
//!   term and an index still name one entry, and the same comparison tells the two logs apart.
//! - A checkpoint that is ahead of its log holds committed entries that a new epoch may lack. If
//!   there is no leader to say otherwise, the replica installs that checkpoint as a snapshot.
//!
//! These epochs are unrelated to the node epochs of [`crate::Epochs`]. See `journal/trust-disk.md`.

use std::cmp::Ordering;

use kore_model::{LogIndex, NodeId, Term};
use kore_partition::{EpochStart, RESTORED_INDEX, RaftGroupState, first_term, rare};
use raft::eraftpb::HardState;
use raft::{INVALID_ID, StateRole};
use tracing::warn;

use crate::context::Context;
use crate::message::{Message, RecoveryResponse};
use crate::record::{EpochGap, LogId, SnapshotMeta, TermHistory, epoch};
use crate::replica::{LogStorage, RaftGroup};
use crate::wal::WalRecord;

/// An epoch begins at a random term below this offset, which leaves half its terms for elections.
const FIRST_TERMS: u64 = 1 << 19;

impl RaftGroup {
    /// Records the last entry in the group's state. A checkpoint can put it ahead of the log.
    pub fn set_state_log_id(&mut self, log_id: LogId) {
        self.state_log_id = log_id;
    }

    /// Records the membership and the term history of a checkpoint that has just been loaded. They
    /// are needed if the log turns out to end before it.
    pub fn note_loaded_state(&mut self, state: &RaftGroupState) {
        self.state_membership = postcard::from_bytes(state.membership()).ok();
        self.state_history = postcard::from_bytes(state.term_history()).unwrap_or_default();
    }

    /// The term history up to the state's last entry, for its checkpoints. It is `None` if our log
    /// has yet to reach that entry.
    pub fn history_for_state(&self) -> Option<Vec<u8>> {
        let (history, state) = (&self.raft.store().term_history, self.state_log_id);
        let encode = || postcard::to_stdvec(&history.up_to(state)).expect("memory has no limit");
        (state.index <= self.applied() && history.contains(state)).then(encode)
    }

    /// Records where the state's latest epochs began, for [`Self::send_history`].
    pub fn set_epoch_starts(&mut self, starts: &[EpochStart]) {
        self.recovery.epoch_starts = starts.into();
    }

    /// Whether we are a voter, by our log and by any checkpoint that is ahead of it. Such a
    /// checkpoint cannot be installed if it has us removed, and we cannot lead without it.
    pub(in crate::replica) fn is_electable(&self, cx: &Context) -> bool {
        let is_removed = self.state_membership.as_ref().is_some_and(|it| !it.has_voter(cx.id()));
        self.raft.promotable() && !(is_removed && self.is_state_ahead_of_log())
    }

    /// Whether we have committed an entry that the leader lacks. Such a replica takes no part in
    /// the group, and its owner must call [`Self::discard_diverged`].
    pub fn has_diverged(&self) -> bool {
        self.recovery.diverged.is_some()
    }

    /// The gap at which we have diverged, and the terms of the leader's log.
    pub fn divergence(&self) -> Option<&(EpochGap, TermHistory)> {
        self.recovery.diverged.as_ref()
    }

    /// Looks for proof in a leader's message that we have diverged, and returns whether we have. `former`
    /// is the last entry whose events we have kept since we started over.
    pub fn check_divergence(&mut self, message: &Message, former: Option<LogId>) -> bool {
        if let Message::Raft(message) = message
            && !message.term_history.is_empty()
            && message.term >= self.raft.term
            && self.recovery.knows_its_term()
            && !self.has_diverged()
        {
            let gap = self.find_divergence(&message.term_history, message.term, former);
            self.recovery.diverged = gap.map(|gap| (gap, message.term_history.clone()));
            if self.has_diverged() {
                self.raft.become_follower(message.term, INVALID_ID);
            }
        }
        self.has_diverged()
    }

    /// Compares what we have committed with `leaders`, the term history of the leader of `term`.
    /// The gap that is returned ends after all that we must discard, because replay uses it to
    /// decide which checkpoints are void.
    fn find_divergence(
        &self,
        leaders: &TermHistory,
        term: u64,
        former: Option<LogId>,
    ) -> Option<EpochGap> {
        let (index, commit_term) = self.raft.raft_log.commit_info();
        let held = [LogId { term: commit_term, index }, former.unwrap_or(self.state_log_id)];
        let gaps = leaders.gaps();
        let last = *gaps.last()?;
        let breached = gaps.into_iter().find(|gap| held.iter().any(|&entry| gap.contains(entry)));
        // Once our log has crossed the leader's last gap, Raft's own checks are enough. Before
        // that, we keep our copy only if the leader is known to have it. Entries of the leader's
        // own term are exempt, because it may have appended them after it sent this history.
        let is_unknown = |entry: &LogId| entry.term < term && !leaders.contains(*entry);
        let differs = !self.has_crossed(last)
            && (commit_term >= last.next_term || held.iter().any(is_unknown));
        let gap = breached.or(differs.then_some(last))?;
        let next_term = gap.next_term.max(commit_term.max(self.state_log_id.term) + 1);
        Some(EpochGap { next_term, ..gap })
    }

    /// Whether our log has the entries on both sides of the gap, including what is not yet stored.
    fn has_crossed(&self, gap: EpochGap) -> bool {
        let (log, EpochGap { after, next_term }) = (&self.raft.raft_log, gap);
        (log.match_term(after.index, after.term) && log.match_term(after.index + 1, next_term))
            || self.raft.store().term_history.gaps().contains(&gap)
            || self
                .raft
                .snap()
                .is_some_and(|it| SnapshotMeta::from(it).term_history.gaps().contains(&gap))
    }

    /// Whether a peer's checkpoint that ends with `entry` can belong to the same history as our
    /// log.
    pub fn can_follow_from(&self, entry: LogId) -> bool {
        let (log_id, ours) = (self.last_log_id(), self.term_history());
        if epoch(log_id.term) == 0 {
            return epoch(entry.term) == 0;
        }
        match entry.term.cmp(&log_id.term) {
            Ordering::Less => ours.contains(entry),
            // Our log may be behind the checkpoint, but a leader has told us of every term that our
            // log can come to hold.
            _ => epoch(entry.term) == epoch(log_id.term) && entry.term <= self.raft.term,
        }
    }

    /// Whether the snapshot is of an epoch that our log has yet to enter.
    pub fn is_of_later_epoch(&self, snapshot: &SnapshotMeta) -> bool {
        epoch(snapshot.applied.term) > epoch(self.last_log_id().term)
    }

    /// Whether our leader is in an epoch that our log has yet to enter.
    pub fn is_led_from_later_epoch(&self) -> bool {
        self.leader().is_some() && epoch(self.raft.term) > epoch(self.last_log_id().term)
    }

    /// Tells the holders that have left the group which entries it has committed, if its log has a
    /// gap. They get no more entries, but may have the only copies of old events.
    pub(in crate::replica) fn send_history(&self, cx: &mut Context) {
        let (history, membership) = (&self.raft.store().term_history, self.membership());
        if self.group.data_group().is_none() || history.gaps().is_empty() {
            return;
        }
        let is_member =
            |node: &NodeId| membership.has_voter(*node) || membership.learners.contains(node);
        for node in cx.peers(self.group).into_iter().filter(|node| !is_member(node)) {
            self.send(
                node,
                Message::History((history.clone(), self.recovery.epoch_starts.clone()).into()),
                cx,
            );
        }
    }

    /// Discards everything but the term and the vote. This breaks no promise to a leader of the new
    /// epoch, because we have acknowledged nothing to one.
    pub fn discard_diverged(&mut self, checkpoint_index: LogIndex, cx: &mut Context) {
        rare!("a replica that had diverged started over");
        let &(gap, _) = self.divergence().expect("only a replica that has diverged starts over");
        warn!(
            "{} went on from a trusted disk after entry {}. This replica had committed other \
             entries, which are lost. It discards its copy, and fetches the new one",
            self.group, gap.after.index
        );
        cx.state.wal.append(self.group, &WalRecord::Diverged(gap));
        let mut log = LogStorage::after_divergence(gap);
        log.hard_state = HardState { commit: 0, ..self.raft.hard_state() };
        let old = std::mem::replace(self, Self::new(self.group, log, checkpoint_index, cx));
        (self.recovery.arrival, self.announced) = (old.recovery.arrival, old.announced);
        // Keep a floor, or we could vote for a log as empty as ours and so lose every entry.
        let floor =
            old.recovery.probation.and_then(|it| it.floor).unwrap_or_default().max(gap.after);
        self.recovery.probation.as_mut().expect("a replica starts on probation").floor =
            Some(floor);
        self.write_hard_state(self.raft.hard_state(), cx);
    }

    /// Corrects our answer to a peer on probation, if we have discarded a log that had diverged.
    /// That broke no promise, so it is no loss of data. The group's log reaches our least floor.
    /// But an old or damaged disk may have forgotten what we promised afterwards.
    pub(super) fn if_starting_over(
        &self,
        answer: RecoveryResponse,
        cx: &Context,
    ) -> RecoveryResponse {
        let floor = self.raft.store().least_floor;
        match self.last_log_id() < floor && !self.has_lost_data(cx) {
            true => RecoveryResponse {
                incomplete: false,
                could_lead: false,
                last_log_id: floor,
                ..answer
            },
            false => answer,
        }
    }

    /// Moves to a term in a new epoch. The epoch is at least the wall clock's seconds, because this
    /// disk may also have forgotten an earlier epoch.
    pub(super) fn begin_epoch(&mut self, cx: &Context) {
        rare!("a replica began a new epoch");
        let next = (epoch(self.raft.term) + 1).max(cx.now.wall.0 / 1000);
        let offset = cx.state.config.incarnation.0 % FIRST_TERMS;
        self.raft.become_follower(first_term(next).0 + offset, INVALID_ID);
    }

    /// Begins an epoch if the Raft group was restored from a backup, and has had no election since.
    /// The old cluster went on after the cut, and so may an earlier restore have.
    pub(in crate::replica) fn begin_epoch_if_restored(&mut self, cx: &Context) {
        let last = self.last_log_id();
        if self.recovery.is_restored
            && last.index() == RESTORED_INDEX
            && epoch(self.raft.term) == epoch(last.term)
            && self.is_proven()
        {
            self.begin_epoch(cx);
            self.election.campaign_if_preferred(self.raft.term);
        }
    }

    /// The term at which our log entered the epoch of this entry, if it has.
    pub fn first_term_of_epoch(&self, entry: LogId) -> Option<Term> {
        let mut firsts = self.term_history().gaps().into_iter().map(|gap| gap.next_term);
        firsts.find(|&first| epoch(first) == epoch(entry.term) && first <= entry.term).map(Term)
    }

    /// The term history of our whole log, committed or not. It is empty if the log has no gap.
    pub(in crate::replica) fn term_history(&self) -> TermHistory {
        if epoch(self.last_log_id().term) == 0 {
            return TermHistory::default();
        }
        self.raft.store().whole_term_history()
    }

    /// Moves the log forward to our checkpoint, if that is ahead of it and from an earlier epoch.
    /// If we led from the shorter log, our new entries would be skipped as already applied.
    pub(in crate::replica) fn install_own_checkpoint(&mut self, cx: &Context) {
        let (state, log) = (self.state_log_id, &self.raft.raft_log);
        if state.index <= log.committed || log.match_term(state.index, state.term) {
            return;
        }
        if self.is_leader() {
            // Every replica that elected us has lost these entries too. In a group of one replica,
            // that can happen without an operator.
            self.begin_epoch(cx);
        }
        if epoch(state.term) < epoch(self.raft.term)
            && epoch(state.term) >= epoch(self.last_log_id().term)
            && matches!(self.raft.state, StateRole::Follower | StateRole::PreCandidate)
            && self.leader().is_none()
            && !self.has_diverged()
        {
            let mut meta = SnapshotMeta { applied: state, ..self.raft.store().snapshot_meta() };
            meta.term_history.merge(&self.state_history);
            meta.term_history.note(state);
            meta.membership = self.state_membership.clone().unwrap_or(meta.membership);
            if self.commit_covered_entries(&meta) && meta.membership.has_voter(cx.id()) {
                rare!("a replica installed its own checkpoint as a snapshot");
                self.raft.become_follower(self.raft.term, INVALID_ID);
                self.raft.restore(meta.into());
            }
        }
    }

    /// Whether a leader has `entry` at an index where we have committed an entry of an earlier
    /// term. The library would answer such an append by acknowledging our commit index, without
    /// comparing terms.
    pub(in crate::replica) fn contradicts_commit(&self, entry: LogId) -> bool {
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
        let gap = EpochGap { after: LogId { term: 5, index: 50 }, next_term: first_term(1).0 };
        let has = |(term, index)| gap.contains(LogId { term, index });
        assert_eq!([(3, 50), (3, 70), (5, 51), (6, 40)].map(has), [true; 4]);
        assert_eq!([(3, 49), (5, 49), (5, 50), (first_term(1).0, 51)].map(has), [false; 4]);
    }
}
