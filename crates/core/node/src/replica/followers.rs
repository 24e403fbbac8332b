//! What a leader does for followers that lag, that have lost entries, or that are joining or
//! leaving.
//!
//! See `journal/catch-up.md`.

use std::ops::Range;

use bytes::Bytes;
use kore_model::NodeId;
use kore_partition::rare;
use raft::eraftpb::{Entry, EntryType};

use super::pacing::MESSAGE_BYTES;
use super::{RaftGroup, node_id, raft_internals};
use crate::Effect;
use crate::context::Context;
use crate::wal::{WalRecord, read_record};

/// How many messages of entries from memory may be in flight to one follower. It is enough to gain on
/// a hot Raft group.
const FROM_MEMORY_IN_FLIGHT: usize = 32;
/// About how many bytes an entry adds to a message besides its payload.
const ENTRY_BYTES: usize = 16;
const SIZE_SAMPLES: usize = 8;

impl RaftGroup {
    /// Sends lagging followers the old entries that are still in memory, as far as the budget
    /// allows.
    pub(super) fn catch_up_from_memory(&mut self, cx: &mut Context) {
        while let Some((follower, next)) = self.next_to_catch_up_from_memory()
            && self.may_send_old_entries(cx)
        {
            rare!("old entries were paced to a follower");
            let (log, mut bytes) = (self.raft.store(), 0);
            let entries = (next..=log.last()).map(|index| log.in_memory(index));
            let entries = entries.take_while(|entry| {
                let fits = bytes < MESSAGE_BYTES;
                bytes += if fits { entry.payload.len() + ENTRY_BYTES } else { 0 };
                fits
            });
            self.raft.mut_store().supplied = Some(entries.cloned().map(Entry::from).collect());
            cx.state.catch_up.spend(bytes);
            self.raft.send_append(follower);
            self.raft.mut_store().supplied = None;
            if self.next_to_catch_up_from_memory() == Some((follower, next)) {
                return;
            }
        }
    }

    /// Returns a follower that needs withheld entries and has room for them, and its next index.
    fn next_to_catch_up_from_memory(&self) -> Option<(u64, u64)> {
        let log = self.raft.store();
        let withheld = log.first_in_memory()..=log.withheld_through.min(log.last());
        if withheld.is_empty() {
            return None;
        }
        let followers = self.raft.prs().iter().filter(|&(&follower, progress)| {
            withheld.contains(&progress.next_idx)
                && follower != self.raft.id
                && !progress.is_paused()
                && progress.ins.count() < FROM_MEMORY_IN_FLIGHT
                && !self.takes_no_old_entries(node_id(follower))
        });
        followers.map(|(&follower, progress)| (follower, progress.next_idx)).min()
    }

    /// Asks the driver to read from the WAL the entries that a follower needs and that have left
    /// memory.
    pub(super) fn catch_up_from_disk(&mut self, cx: &mut Context) {
        let log = self.raft.store();
        for (&follower, progress) in self.raft.prs().iter() {
            let on_disk = progress.next_idx..log.first_in_memory();
            if on_disk.is_empty()
                || on_disk.start < log.first().max(self.readable_from)
                || progress.is_paused()
                || follower == self.raft.id
                || self.reading_for.contains_key(&follower)
                || self.takes_no_old_entries(node_id(follower))
            {
                continue;
            }
            let backlog = self.estimate_bytes(on_disk.clone(), cx);
            let window = self.log_samples.read_window(backlog, self.are_commits_waiting());
            if progress.ins.count() >= window.messages || !self.may_send_old_entries(cx) {
                continue;
            }
            let mut bytes = 0;
            let locations = on_disk.filter_map(|index| log.location(index));
            let spans = locations.map_while(|location| cx.state.wal.span(location));
            let spans = spans.take_while(|span| {
                let fits = bytes < window.message_bytes;
                bytes += span.len as usize;
                fits
            });
            let spans: Vec<_> = spans.collect();
            if spans.is_empty() {
                continue;
            }
            cx.state.catch_up.spend(spans.iter().map(|span| span.len as usize).sum());
            self.reading_for.insert(follower, self.needs_from);
            cx.effects.push(Effect::Read { group: self.group, ticket: follower, spans });
        }
    }

    /// About how many bytes of the WAL these entries take, going by the first few.
    fn estimate_bytes(&self, indexes: Range<u64>, cx: &Context) -> usize {
        let count = (indexes.end - indexes.start) as usize;
        let locations = indexes.take(SIZE_SAMPLES).filter_map(|it| self.raft.store().location(it));
        let sampled = locations.filter_map(|it| cx.state.wal.span(it)).map(|it| it.len as usize);
        sampled.sum::<usize>() * count / count.min(SIZE_SAMPLES)
    }

    /// Sends the entries that were read from the WAL for a follower, if it still needs them.
    pub fn send_old_entries(&mut self, follower: u64, spans: &[Bytes]) {
        rare!("old entries were read back for a follower");
        if self.reading_for.remove(&follower).is_none() {
            return;
        }
        if spans.is_empty() {
            // A later checkpoint lets us truncate these entries, and the follower then gets a
            // snapshot.
            rare!("old entries could not be read back");
            self.readable_from = self.raft.store().first_in_memory();
            return;
        }
        let entries = spans.iter().map(|span| match read_record(span) {
            Ok((group, WalRecord::Entry(entry))) if group == self.group => entry.into(),
            // Storage has verified the bytes, so our record of the entry's location must be wrong.
            other => {
                panic!("no entry is where it was written: {:?}", other.map(|(group, _)| group))
            }
        });
        self.raft.mut_store().supplied = Some(entries.collect());
        if self.is_leader() && self.raft.prs().get(follower).is_some() {
            self.raft.send_append(follower);
        }
        self.raft.mut_store().supplied = None;
    }

    /// Handles evidence that the follower's log matches ours no further than `index`. The library
    /// never doubts an acknowledgement, so it would never resend entries that an old disk has lost.
    pub(super) fn rewind_if_forgotten(&mut self, follower: NodeId, index: u64) {
        if self.is_leader()
            && let Some(progress) = self.raft.prs().get(follower.0.into())
            && progress.matched > index
        {
            rare!("a follower lacked what it had acknowledged");
            raft_internals::reset_progress(&mut self.raft, follower);
            // The library now takes the rejection for stale, and would not probe until the next
            // heartbeat.
            self.raft.send_append(follower.0.into());
        }
    }

    /// Whether the follower has all that was committed at our last check, and has the state for it.
    pub(super) fn is_caught_up(&self, follower: NodeId) -> bool {
        let progress = self.raft.prs().get(follower.0.into());
        progress
            .is_some_and(|progress| progress.matched >= self.election.commit_at_last_check.max(1))
            && !self.restoring_peers.contains_key(&follower)
    }

    /// The group's count of moves, by our map.
    pub(super) fn moves(&self, cx: &Context) -> u32 {
        cx.state.map.placement(self.group).map_or(0, |placement| placement.moves)
    }

    /// Whether the learner's map has the present move. Otherwise it may still run the replica of an
    /// earlier stay, and discard that when it learns that the stay has ended.
    pub(super) fn knows_of_move(&self, learner: NodeId, cx: &Context) -> bool {
        self.peer_moves.get(&learner).is_some_and(|&moves| moves >= self.moves(cx))
    }

    /// Whether we could make the learner a voter without another message from it.
    fn may_promote(&self, learner: NodeId, cx: &Context) -> bool {
        self.knows_of_move(learner, cx) && self.in_sync.has_answered(learner, cx.now.instant)
    }

    /// The learners that may become voters even if their processes have ended. No empty directory may
    /// replace one of them yet.
    pub(super) fn promotable_learners(&self, cx: &Context) -> Vec<NodeId> {
        let is_changing = self.is_leader() && self.raft.has_pending_conf();
        let learners = self.durable_membership().learners.iter().copied();
        learners.filter(|&it| is_changing || self.may_promote(it, cx)).collect()
    }

    /// The highest index that every follower has matched, leaving out retired nodes.
    pub(super) fn replicated(&self, cx: &Context) -> u64 {
        let followers = self.raft.prs().iter().filter(|_| self.is_leader());
        let mut least = u64::MAX;
        for (&id, progress) in followers {
            if progress.matched < least && !cx.state.map.is_retired(node_id(id)) {
                least = progress.matched;
            }
        }
        least
    }

    /// Proposes the next change of membership towards the replicas that the cluster map names.
    pub(super) fn follow_map(&mut self, cx: &Context) {
        let membership = self.membership();
        // If the membership names a node that our map lacks, then our map is stale.
        let mut members = membership.voters.iter().chain(&membership.learners);
        let is_current = members.all(|node| cx.state.map.members.contains_key(node));
        let is_ready = |learner| self.is_caught_up(learner) && self.may_promote(learner, cx);
        if is_current
            && self.can_propose()
            // A lone voter leads before its term is synced, and after a crash it leads that term again.
            && self.established_term().is_some()
            && !self.raft.has_pending_conf()
            && let Some(next) = membership.step(cx.replicas(self.group), is_ready)
            // A leader never removes itself. It transfers leadership, and the new leader removes
            // it.
            && next.has_voter(cx.id())
        {
            rare!("a group changed its membership");
            let context = postcard::to_stdvec(&next).expect("memory has no limit").into();
            raft_internals::expect_membership_entry(&mut self.raft);
            let entry_type = EntryType::EntryConfChangeV2;
            self.append(Entry { entry_type, context, ..Entry::default() });
        }
    }
}
