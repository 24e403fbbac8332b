//! Rebuilds a group that has lost its majority for good, from one surviving replica, on an
//! operator's order. Its nearest relative is TiKV's unsafe recovery.
//!
//! 1. The survivor moves to a new [epoch](super::divergence), and takes no part in Raft meanwhile.
//! 2. If its state does not fit its log, it starts the log again from the state.
//! 3. It extends its log with what it and its peers have [salvaged](super::salvage).
//! 4. It appends the changes of membership that leave it the only voter, and commits its whole log
//!    without asking anybody. It then elects itself, and adds the other replicas as usual.
//!
//! Those changes are the ordinary ones, step by step, so any other replica can apply them. One that
//! had committed more than the survivor has diverged, and starts over.
//!
//! Only one survivor may do this, so step 4 waits for the *consent* of every holder that is not
//! lost, however long that takes. A holder refuses if it has another leader or a longer log, as
//! one has that has finished a rebuild. If it is rebuilding too, it either refuses or gives its own up.
//!
//! See `journal/lost-majority.md`.

use std::time::Duration;

use kore_control::{GroupId, RebuildOrder};
use kore_model::{LogIndex, NodeId, RecoveryStatus, Term};
use kore_partition::rare;
use raft::eraftpb::HardState;
use tracing::warn;

use crate::context::{Context, Interval};
use crate::message::{Message, SalvageRequest, SalvageResponse};
use crate::record::{LogEntry, LogId, Membership, SnapshotMeta, TruncationPoint, epoch};
use crate::replica::{LogStorage, RaftGroup, Salvage, raft_internals};
use crate::wal::WalRecord;

const REQUEST_PERIOD: Duration = Duration::from_millis(200);

/// A rebuild that is under way.
#[derive(Debug)]
pub(super) struct Rebuild {
    order: RebuildOrder,
    /// The peers that consent, and have nothing to add to our log as it is now.
    exhausted: Vec<NodeId>,
    requests: Interval,
}

impl Rebuild {
    fn new(order: RebuildOrder) -> Self {
        Self { order, exhausted: Vec::new(), requests: Interval::default() }
    }
}

impl RaftGroup {
    pub fn set_salvage(&mut self, salvage: Salvage) {
        self.recovery.salvage = salvage;
    }

    pub fn is_rebuilding(&self) -> bool {
        self.recovery.rebuild.is_some()
    }

    /// Begins a rebuild, and returns whether it did. A group whose leader can commit needs none,
    /// whatever the operator saw.
    pub fn begin_rebuild(&mut self, order: RebuildOrder, cx: &Context) -> bool {
        let is_current = order.term == self.term() && order.is_for(&cx.state.map);
        let is_led = self.leader().is_some() && !self.leads_without_quorum(cx);
        if !is_current || is_led || self.has_diverged() || self.recovery.has_departed() {
            return false;
        }
        if let Some(rebuild) = &mut self.recovery.rebuild {
            // The operator may have named another holder as lost.
            rebuild.order.lost = order.lost;
            return false;
        }
        self.begin_epoch(cx);
        self.recovery.rebuild = Some(Rebuild::new(order));
        true
    }

    /// Whether we lead, and can commit nothing until a follower has been restored. Such a follower
    /// votes and answers heartbeats, so we would never step down.
    fn leads_without_quorum(&self, cx: &Context) -> bool {
        let counts = |node: &NodeId| {
            !cx.state.map.is_retired(*node) && !self.restoring_peers.contains_key(node)
        };
        let voters: Vec<_> = self.membership().all_voters().filter(counts).collect();
        self.is_leader() && !self.membership().has_quorum(&voters)
    }

    /// Whether the state holds entries that the log lacks.
    pub fn is_state_ahead_of_log(&self) -> bool {
        self.state_log_id > self.last_log_id()
    }

    /// Whether all that Raft has done is synced and applied.
    pub fn is_at_rest(&self) -> bool {
        self.unsynced.is_empty() && self.is_quiescent()
    }

    /// Replaces the log with an empty one that follows the state. The replica must be at rest, and
    /// the state must be in its checkpoint.
    pub fn restart_log_at_state(&mut self, cx: &mut Context) {
        rare!("a survivor started its log again from its state");
        let founders = &cx.state.map.placement(self.group).expect("the group is placed").founders;
        let membership = self.state_membership.clone().unwrap_or_else(|| Membership::of(founders));
        let (base, mut term_history) = (self.state_log_id, self.state_history.clone());
        if base.index > 0 {
            term_history.note(base);
        }
        let meta =
            SnapshotMeta { applied: base, term_history, membership, state: Default::default() };
        let mut log = LogStorage::default();
        log.restart(base);
        log.restore_meta(meta.clone());
        log.hard_state = HardState { commit: 0, ..self.raft.hard_state() };
        let old = std::mem::replace(self, Self::new(self.group, log, self.checkpoint_index(), cx));
        (self.announced, self.state_log_id) = (old.announced, base);
        (self.recovery.rebuild, self.recovery.salvage) =
            (old.recovery.rebuild.map(|it| Rebuild::new(it.order)), old.recovery.salvage);
        cx.state.wal.append(self.group, &WalRecord::Discard);
        self.write_truncation_point(TruncationPoint { base, discards_suffix: true, meta }, cx);
    }

    /// Takes the next step of a rebuild, if there is one. The state must fit the log.
    pub fn advance_rebuild(&mut self, cx: &mut Context) {
        if !self.is_rebuilding() || !self.is_at_rest() {
            return;
        }
        let request = self.salvage_request().expect("one is under way");
        if self.extend_log(self.recovery.salvage.continuation(request.committed, request.last)) {
            return;
        }
        let rebuild = self.recovery.rebuild.as_mut().expect("one is under way");
        let mut peers = cx.peers(self.group);
        peers
            .retain(|peer| !rebuild.exhausted.contains(peer) && !rebuild.order.lost.contains(peer));
        if peers.is_empty() {
            self.become_only_voter(cx);
        } else if rebuild.requests.is_due(cx.now.instant, REQUEST_PERIOD) {
            peers.into_iter().for_each(|to| self.send(to, Message::SalvageRequest(request), cx));
        }
    }

    pub(in crate::replica) fn answer_salvage_request(
        &mut self,
        from: NodeId,
        request: SalvageRequest,
        cx: &mut Context,
    ) {
        // Without the fence we still hear the lost nodes, and could commit more with them.
        if cx.state.map.version < request.map_version {
            return;
        }
        let ours = self.last_usable_entry();
        let is_better =
            ours > request.last || (ours == request.last && self.is_rebuilding() && cx.id() > from);
        let consents = !is_better && self.leader().is_none_or(|leader| leader == from);
        self.recovery.rebuild.take_if(|_| consents);
        let continuation = self.recovery.salvage.continuation(request.committed, request.last);
        let response = SalvageResponse { request, consents, continuation };
        self.send(from, Message::SalvageResponse(response.into()), cx);
    }

    pub(in crate::replica) fn note_salvage_response(
        &mut self,
        from: NodeId,
        response: SalvageResponse,
    ) {
        if Some(response.request) != self.salvage_request() {
            return;
        }
        if !response.consents {
            rare!("a survivor gave its rebuild up for a better one");
            self.recovery.rebuild = None;
        } else if !self.extend_log(response.continuation)
            && let Some(rebuild) = &mut self.recovery.rebuild
            && !rebuild.exhausted.contains(&from)
        {
            rebuild.exhausted.push(from);
        }
    }

    /// The last entry from which this replica could go on alone. Entries that wait for a snapshot
    /// are of no use without it.
    fn last_usable_entry(&self) -> LogId {
        match self.group != GroupId::Control && self.state_log_id.index < self.applied() {
            true => self.state_log_id,
            false => self.last_log_id().max(self.state_log_id),
        }
    }

    /// What this replica could contribute to a rebuild, if its state is not behind its log.
    pub(in crate::replica) fn recovery_status(&self, cx: &Context) -> RecoveryStatus {
        let LogId { term, index } = self.last_log_id().max(self.state_log_id);
        let Membership { voters, outgoing, .. } = self.durable_membership();
        RecoveryStatus {
            last_entry: (Term(term), LogIndex(index)),
            incoming_voters: voters.iter().copied().filter(|_| !outgoing.is_empty()).collect(),
            is_incomplete: self.is_incomplete(cx) || self.is_rebuilding(),
            has_lost_majority: self.has_lost_majority(cx) || self.has_forgetful_leader(),
            is_rebuilding: self.is_rebuilding(),
        }
    }

    fn salvage_request(&self) -> Option<SalvageRequest> {
        let (index, term) = self.raft.raft_log.commit_info();
        Some(SalvageRequest {
            term: self.raft.term,
            map_version: self.recovery.rebuild.as_ref()?.order.map_version,
            committed: LogId { term, index },
            last: self.last_log_id(),
        })
    }

    /// Appends salvaged entries, and returns whether that made the log more up to date.
    fn extend_log(&mut self, continuation: Option<(LogId, Vec<LogEntry>)>) -> bool {
        // An entry of our own epoch or a later one would hide the gap that we are about to make.
        let is_gain = |(_, entries): &(LogId, Vec<LogEntry>)| {
            let end = entries.last().map(LogEntry::log_id).unwrap_or_default();
            end > self.last_log_id() && epoch(end.term) < epoch(self.raft.term)
        };
        let Some((base, entries)) = continuation.filter(is_gain) else { return false };
        rare!("a survivor took salvaged entries");
        self.recovery.rebuild = self.recovery.rebuild.take().map(|it| Rebuild::new(it.order));
        raft_internals::append_as_follower(&mut self.raft, base, entries)
    }

    fn become_only_voter(&mut self, cx: &mut Context) {
        rare!("a survivor rebuilt its group");
        let (last, term) = (self.last_log_id(), self.raft.term);
        warn!(
            "an operator has {} go on from this replica, after entry {}. Any later entries are lost",
            self.group, last.index
        );
        let logged = self.raft.store().unapplied().filter(|entry| entry.is_membership).last();
        let logged = logged.map(|it| postcard::from_bytes(&it.payload).expect("a leader wrote it"));
        let first = logged.unwrap_or_else(|| self.membership().clone());
        let steps = std::iter::successors(Some(first), |it| it.step(&[cx.id()], |_| true)).skip(1);
        let entries = (last.index + 1..).zip(steps).map(|(index, membership)| {
            let payload = postcard::to_stdvec(&membership).expect("memory has no limit").into();
            LogEntry { term, index, is_membership: true, payload }
        });
        let mut entries: Vec<_> = entries.collect();
        if entries.is_empty() {
            // From now on our log must be longer than that of any peer that asks for our consent.
            let (index, payload) = (last.index + 1, Default::default());
            entries.push(LogEntry { term, index, is_membership: false, payload });
        }
        raft_internals::append_as_follower(&mut self.raft, last, entries);
        let end = self.last_log_id().index;
        raft_internals::commit_to(&mut self.raft, end);
        (self.recovery.rebuild, self.recovery.probation, self.recovery.salvage) =
            (None, None, Salvage::default());
        self.election.campaign_if_preferred(term);
    }
}
