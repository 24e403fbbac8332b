//! Discards a replica only once a majority of the group's new replicas has attested to its data. So one
//! wrong map cannot delete the last copy. See `journal/discards.md`.
//!
//! - Until then the replica has *departed*. It takes no part in its group and is in no status, but it goes
//!   on with its checkpoints, so that it does not pin the log.
//! - If the group comes back meanwhile, the replica goes on as if its node had missed the maps in between.

use std::collections::BTreeSet;
use std::time::Duration;

use kore_model::{Instant, LogIndex, NodeId, RaftGroupId, Term};
use kore_partition::rare;
use tracing::warn;

use super::Shard;
use super::raft_group_replica::RaftGroupReplica;
use super::replica_table::RaftGroupSlot;
use crate::Effect;
use crate::context::{Context, Interval};
use crate::envelope::{Envelope, PeerMessage};
use crate::local_message::LocalMessage;
use crate::record::LogId;
use crate::wal::WalRecord;

const ASK_PERIOD: Duration = Duration::from_millis(250);
const WARN_AFTER: Duration = Duration::from_secs(60);

/// What a departed replica has heard.
pub(super) struct Departure {
    attesters: BTreeSet<NodeId>,
    questions: Interval,
    warn_at: Option<Instant>,
}

impl Shard {
    /// Handles a replica that the map no longer places here.
    pub(super) fn depart(&mut self, id: RaftGroupId, cx: &mut Context) {
        let Some(replica) = self.replicas.mark_ready(id) else { return };
        if replica.departure.is_none() {
            let (attesters, questions) = Default::default();
            let warn_at = Some(cx.now.instant + WARN_AFTER);
            replica.departure = Some(Box::new(Departure { attesters, questions, warn_at }));
            replica.raft.set_departed(true);
            replica.transfer = None;
            replica.ask_for_attestations(cx);
        }
        self.discard_if_attested(id, cx);
    }

    pub(super) fn note_attestation(
        &mut self,
        from: NodeId,
        id: RaftGroupId,
        entry: LogId,
        cx: &mut Context,
    ) {
        let replica = self.replicas.mark_ready(id).filter(|it| it.last_held() == entry);
        if let Some(departure) = replica.and_then(|it| it.departure.as_mut()) {
            departure.attesters.insert(from);
            self.discard_if_attested(id, cx);
        }
    }

    fn discard_if_attested(&mut self, id: RaftGroupId, cx: &mut Context) {
        let Some(replica) = self.replicas.get(id) else { return };
        let (Some(departure), placement) =
            (&replica.departure, &cx.state.map.placements[id.0 as usize])
        else {
            return;
        };
        let attesters = placement.replicas.iter().filter(|it| departure.attesters.contains(it));
        // A group with other founders is another group, whose entries can have the same numbers.
        let is_attested = 2 * attesters.count() > placement.replicas.len()
            && placement.founders == replica.founders;
        if is_attested || replica.last_held().index() == LogIndex(0) {
            self.discard(id, cx);
        }
    }

    pub(super) fn discard(&mut self, id: RaftGroupId, cx: &mut Context) {
        rare!("a replica was discarded");
        if let Some(replica) = self.replicas.remove(id, RaftGroupSlot::Vacant) {
            if replica.checkpoints.is_busy() {
                self.closing.insert(id);
            }
            replica.close(cx);
        }
        cx.state.wal.append(id.into(), &WalRecord::Discard);
        cx.effects.extend(Effect::discard(id, cx.state.map.layout()));
        cx.send_to_shards(&LocalMessage::Leaderless(id));
        cx.effects.push(Effect::Leader { group: id.into(), leader: None, term: Term(0) });
    }
}

impl RaftGroupReplica {
    /// Ends a departure, and returns whether there was one.
    pub fn stay(&mut self) -> bool {
        self.raft.set_departed(false);
        self.departure
            .take()
            .inspect(|_| rare!("a group came back to a departed replica"))
            .is_some()
    }

    /// Call it every Raft tick.
    pub fn ask_for_attestations(&mut self, cx: &mut Context) {
        let (id, entry, now) = (self.id(), self.last_held(), cx.now.instant);
        let Some(departure) = &mut self.departure else { return };
        if departure.questions.is_due(now, ASK_PERIOD) {
            for node in cx.replicas(id.into()).to_vec() {
                if !departure.attesters.contains(&node) {
                    cx.send(node, id.into(), PeerMessage::AttestationQuestion(entry));
                }
            }
        }
        if departure.warn_at.take_if(|at| *at <= now).is_some() {
            warn!(
                "Raft group {id} has left this node, which keeps its copy until most of the group's \
                 replicas say that they have all of it"
            );
        }
    }

    /// Attests to all that a departed replica has up to `entry`, if we can.
    pub fn answer_attestation_question(&self, from: NodeId, entry: LogId, cx: &mut Context) {
        if self.departure.is_none() && !self.is_state_behind_log() && self.raft.supersedes(entry) {
            let envelope =
                Envelope { group: self.id().into(), body: PeerMessage::Attestation(entry) };
            cx.effects.push(Effect::SendUnlessEventsAreMissing { to: from, envelope });
        }
    }

    /// The last committed entry of which the replica may have anything.
    fn last_held(&self) -> LogId {
        let logged = self.raft.committed_log_id(self.raft.applied_index());
        self.applier.last_former_entry().unwrap_or(self.applier.last_applied()).max(logged)
    }
}
