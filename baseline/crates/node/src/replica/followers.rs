//! A leader's care of its followers: those that lag, those that forgot, and those that are new.

use bytes::Bytes;
use kore_model::NodeId;
use kore_partition::rare;
use raft::ProgressState;

use super::{Replica, node_id};
use crate::Effect;
use crate::turn::Turn;
use crate::wal::{Record, read_record};

/// Old entries go out in messages of about this size, two at a time for each group, so that
/// hundreds of groups can catch up together without flooding the follower.
const READ_BYTES: u32 = 128 << 10;
const READS_IN_FLIGHT: usize = 2;

impl Replica {
    /// Asks the disk for entries that a follower needs and that have left memory.
    pub(super) fn read_for_laggards(&mut self, turn: &mut Turn) {
        let log = self.raft.store();
        for (&follower, progress) in self.raft.raft.prs().iter() {
            let has_room = !progress.is_paused() && progress.ins.count() < READS_IN_FLIGHT;
            if progress.next_idx >= log.first_in_memory()
                || !has_room
                || follower == self.raft.raft.id
                || !self.reading_for.insert(follower)
            {
                continue;
            }
            let mut bytes = 0;
            let locations = log.locations(progress.next_idx).iter().take_while(|location| {
                let fits = bytes < READ_BYTES;
                bytes += location.len;
                fits
            });
            let spans = locations.map(|&location| turn.node.wal.span(location)).collect();
            turn.effects.push(Effect::Read { group: self.group, ticket: follower, spans });
        }
    }

    /// Sends what [`Self::read_for_laggards`] asked for, if it is still wanted.
    pub fn send_old_entries(&mut self, follower: u64, spans: &[Bytes]) {
        rare!("old entries were read back for a follower");
        self.reading_for.remove(&follower);
        let entries = spans.iter().map(|span| match read_record(span) {
            Ok((group, Record::Entry(entry))) if group == self.group => entry.into(),
            // After a restart the damage is found, and repaired from peers.
            other => panic!("the write-ahead log is damaged: {:?}", other.map(|(group, _)| group)),
        });
        self.raft.mut_store().borrowed = entries.collect();
        if self.is_leader() && self.raft.raft.prs().get(follower).is_some() {
            self.raft.raft.send_append(follower);
        }
        self.raft.mut_store().borrowed = Vec::new();
    }

    /// The follower's log may match ours no further than `index`. Raft trusts an acknowledgement
    /// for ever, and would never send again what an old disk has lost.
    pub(super) fn doubt_progress(&mut self, follower: NodeId, index: u64) {
        let last = self.raft.raft.raft_log.last_index();
        if self.is_leader()
            && let Some(progress) = self.raft.raft.mut_prs().get_mut(follower.0.into())
            && progress.matched > index
        {
            rare!("a follower lacked what it had acknowledged");
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = last + 1;
        }
    }

    /// A late rejection can leave Raft probing below what has matched (fixed upstream after 0.7).
    pub(super) fn mend_progress(&mut self, follower: NodeId) {
        if let Some(progress) = self.raft.raft.mut_prs().get_mut(follower.0.into()) {
            progress.next_idx = progress.next_idx.max(progress.matched + 1);
        }
    }

    pub(super) fn is_caught_up(&self, follower: NodeId) -> bool {
        self.raft.raft.prs().get(follower.0.into()).is_some_and(|progress| {
            progress.state == ProgressState::Replicate
                && progress.matched >= self.election.benchmark
        })
    }

    /// The last index that no live follower still needs.
    pub(super) fn replicated(&self, turn: &Turn) -> u64 {
        let followers = self.raft.raft.prs().iter().filter(|_| self.is_leader());
        let live = followers.filter(|(id, _)| !turn.node.map.is_retired(node_id(**id)));
        live.map(|(_, progress)| progress.matched).min().unwrap_or(u64::MAX)
    }

    /// Takes the next step towards the replicas that the map names.
    pub(super) fn follow_map(&mut self, turn: &Turn) {
        let roster = self.roster();
        // A roster that names a node which we have not heard of comes from a newer map.
        let mut members = roster.voters.iter().chain(&roster.learners);
        let is_current = members.all(|node| turn.node.map.members.contains_key(node));
        if is_current
            && !self.raft.raft.has_pending_conf()
            && let Some(next) = roster.step(turn.replicas(self.group), |it| self.is_caught_up(it))
        {
            rare!("a group changed its roster");
            let change = roster.change_to(&next);
            let payload = postcard::to_stdvec(&next).expect("memory has no limit");
            // Refused only during a handover, and then the next leader does it.
            self.raft.propose_conf_change(payload, change).ok();
        }
    }
}
