//! Every write to the Raft library's own fields.
//!
//! The library makes these fields public, but documents no contract for changing them. Each
//! function here says which of the library's invariants it relies on. They hold in `raft` 0.7.0,
//! which is why `Cargo.toml` pins that version: check each of them again before an upgrade.
//!
//! `journal/usual-journey.md` explains why Kore drives `Raft` directly and not through `RawNode`.

use std::mem::take;

use kore_model::NodeId;
use raft::eraftpb::{Entry, Message};
use raft::{INVALID_ID, ProgressState};
use smallvec::SmallVec;

use super::{LogStorage, node_id};
use crate::record::{LogEntry, LogId};

type Raft = raft::Raft<LogStorage>;

/// Forgets the leader without changing the term, the vote or the election timer.
///
/// Relies on: a follower uses `leader_id` only to forward requests, and to refuse votes while it
/// has a leader. It is `vote` that limits it to one vote in a term, and Kore's reads use no lease,
/// so voting sooner is safe. The next append or heartbeat sets the field again.
pub(super) fn forget_leader(raft: &mut Raft) {
    raft.leader_id = INVALID_ID;
}

/// Records that the leader has just been heard.
///
/// Relies on: besides appending, this is all that the library does when a follower gets an append
/// from the leader that it already knows.
pub(super) fn reset_election_timer(raft: &mut Raft) {
    raft.election_elapsed = 0;
}

/// Lets a tick pass without campaigning.
///
/// Relies on: the leader's lease ends when `election_elapsed` reaches the election timeout, and the
/// library campaigns only from within `tick`.
pub(super) fn advance_election_timer(raft: &mut Raft) {
    raft.election_elapsed += 1;
}

/// Uses up this term's vote, if it is still free.
///
/// Relies on: the library grants a vote only if `vote` is unset or names the candidate, clears the
/// field only in a later term, and counts its own vote only in a campaign, which raises the term.
pub(super) fn withhold_vote(raft: &mut Raft) {
    if raft.vote == INVALID_ID && raft.term > 0 {
        raft.vote = raft.id;
    }
}

/// Records that the next entry to be appended changes the membership.
///
/// Relies on: `has_pending_conf` is true until `pending_conf_index` has been applied. The library
/// sets the field when it steps a proposal, but `append_entry` does not.
pub(super) fn expect_membership_entry(raft: &mut Raft) {
    raft.pending_conf_index = raft.raft_log.last_index() + 1;
}

/// Takes the messages that are waiting to be sent.
///
/// Relies on: the library only adds to `msgs`, and leaves it to the caller to hold back a vote or
/// an acknowledgement until its disk is synced.
pub(super) fn take_messages(raft: &mut Raft) -> Vec<Message> {
    take(&mut raft.msgs)
}

/// Takes the entries that storage lacks. The caller must store each and call [`mark_stored`] for it
/// before it uses the library again.
///
/// Relies on: the log is storage up to `unstable.offset`, followed by `unstable.entries`.
pub(super) fn take_unstable_entries(raft: &mut Raft) -> Vec<Entry> {
    take(&mut raft.raft_log.unstable.entries)
}

/// Records that storage holds the whole log, which ends at `index`.
///
/// Relies on: with no unstable entries or snapshot, the library takes the end of the log from
/// storage, and `unstable.offset` must be the next index. `Unstable::stable_entries` leaves the
/// same state, but requires that the entry passed through `unstable`, which the fast path avoids.
pub(super) fn mark_stored(raft: &mut Raft, index: u64) {
    let unstable = &mut raft.raft_log.unstable;
    (unstable.offset, unstable.entries_size) = (index + 1, 0);
}

/// Records that storage holds the snapshot at `index`.
///
/// Relies on: the unstable snapshot is at that index, and is stored before any later entry.
pub(super) fn mark_snapshot_stored(raft: &mut Raft, index: u64) {
    raft.raft_log.stable_snap(index);
}

/// Raises a follower's commit index. Its log must match the leader's up to `index`.
///
/// Relies on: `commit_to` ignores a lower index, and a follower does nothing else on a commit.
pub(super) fn commit_to(raft: &mut Raft, index: u64) {
    raft.raft_log.commit_to(index);
}

/// Appends entries that follow `base`, as if a leader had sent them, and commits none. Returns false
/// if the log does not have `base`, which must not be before the commit index.
///
/// Relies on: `maybe_append` is all that the library does to a follower's log on an append. It
/// replaces the entries that conflict, and lowers `persisted` to match.
pub(super) fn append_as_follower(raft: &mut Raft, base: LogId, entries: Vec<LogEntry>) -> bool {
    let entries: Vec<_> = entries.into_iter().map(Entry::from).collect();
    raft.raft_log.maybe_append(base.index, base.term, 0, &entries).is_some()
}

/// Commits up to an entry that is known to be committed, if our log has that entry.
///
/// Relies on: `maybe_commit` compares the terms first, and by Raft's Log Matching property two logs
/// that share an entry share all earlier ones.
pub(super) fn commit_if_present(raft: &mut Raft, committed: LogId) {
    raft.raft_log.maybe_commit(committed.index, committed.term);
}

/// Calls `send` for each follower whose next entry is the one at `index`, and counts that entry as
/// in flight to it. Returns the other followers.
///
/// Relies on: for a follower in `Replicate` state that is not paused, `update_state` is all that
/// the library records when it sends an append.
pub(super) fn send_to_up_to_date_followers(
    raft: &mut Raft,
    index: u64,
    mut send: impl FnMut(NodeId),
) -> SmallVec<[u64; 4]> {
    let (id, mut behind) = (raft.id, SmallVec::new());
    for (&follower, progress) in raft.mut_prs().iter_mut().filter(|it| *it.0 != id) {
        let is_up_to_date = progress.state == ProgressState::Replicate
            && progress.next_idx == index
            && !progress.is_paused();
        if is_up_to_date {
            progress.update_state(index);
            send(node_id(follower));
        } else {
            behind.push(follower);
        }
    }
    behind
}

/// Records that a follower has synced the log up to `index`. Returns false, and changes nothing,
/// unless the follower has already been sent every entry.
///
/// Relies on: for such a follower in `Replicate` state, with no leadership transfer or change of
/// membership under way, the library's `handle_append_response` does the same and has nothing to
/// send.
pub(super) fn try_note_ack(raft: &mut Raft, follower: NodeId, index: u64) -> bool {
    let last = raft.raft_log.last_index();
    let progress = raft
        .mut_prs()
        .get_mut(follower.0.into())
        .filter(|it| it.state == ProgressState::Replicate && it.next_idx > last && !it.is_paused());
    let Some(progress) = progress else { return false };
    progress.recent_active = true;
    if progress.maybe_update(index) {
        progress.ins.free_to(index);
        if index > raft.raft_log.committed {
            raft.maybe_commit();
        }
    }
    true
}

/// Forgets all that a follower has acknowledged, so that the leader probes it from the end of the
/// log.
///
/// Relies on: this is the state in which a new leader starts each follower, and a lower `matched`
/// never lowers the commit index.
pub(super) fn reset_progress(raft: &mut Raft, follower: NodeId) {
    let last = raft.raft_log.last_index();
    if let Some(progress) = raft.mut_prs().get_mut(follower.0.into()) {
        progress.matched = 0;
        progress.become_probe();
        progress.next_idx = last + 1;
    }
}

/// Restores the library's own invariant that `next_idx > matched`.
///
/// A late rejection can leave 0.7.0 probing below `matched`. Later versions fix that.
pub(super) fn clamp_next_index(raft: &mut Raft, follower: NodeId) {
    if let Some(progress) = raft.mut_prs().get_mut(follower.0.into()) {
        progress.next_idx = progress.next_idx.max(progress.matched + 1);
    }
}

/// Handles an append response as the library would, except that the follower does not count towards
/// a commit.
///
/// Relies on: only `matched` decides commits, while the state, `next_idx` and the window of
/// messages in flight decide what is sent. `become_probe` and `become_replicate` derive `next_idx`
/// from `matched`, so it is set after them.
pub(super) fn note_response_without_matching(raft: &mut Raft, response: &Message) {
    let last = raft.raft_log.last_index();
    let Some(progress) = raft.mut_prs().get_mut(response.from) else { return };
    progress.recent_active = true;
    if response.reject {
        progress.become_probe();
        progress.next_idx = response.index.min(response.reject_hint + 1).max(1);
    } else if progress.state == ProgressState::Replicate {
        progress.ins.free_to(response.index);
    } else {
        progress.become_replicate();
        progress.next_idx = response.index + 1;
    }
    if progress.next_idx <= last {
        raft.send_append(response.from);
    }
}
