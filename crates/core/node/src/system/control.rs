//! The node's replica of the control group, if it has one. That group's state is the cluster map,
//! and its entries are changes to the map.
//!
//! Nodes discard data by the map, so two rules keep a replica from giving out a wrong one:
//!
//! - Its map overtakes the node's only after the two have been compared. If they differ, it goes on from
//!   the node's, which is the one that the cluster has obeyed.
//! - A map that [may rest on a guess](ClusterMap::may_rest_on_a_guess) is not obeyed. A leader with
//!   such a map logs a [`MetadataChange::Rebase`] before any other change.
//!
//! See `journal/stored-origin.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kore_control::{
    ClusterMap, ClusterVersion, GroupId, MetadataChange, MetadataProposal, RebuildOrder,
};
use kore_model::{
    Collection, Instant, LogEnd, LogIndex, Name, NodeId, NotAttempted, RaftGroupId, Response, Term,
    UnknownOutcome,
};
use kore_partition::{epoch, first_term};
use rand::Rng;

use super::map_check::MapCheck;
use super::map_log::MapLog;
use crate::context::Context;
use crate::envelope::PeerMessage;
use crate::record::{LogEntry, LogId};
use crate::replica::{LogStorage, RaftGroup, Salvage};
use crate::stored::{decode_control_state, decode_proposal, encode_control_state, encode_proposal};
use crate::wal::{WalLocation, WalRecord};
use crate::{Caller, Corrupt, Effect};

/// How many changes may be waiting for an answer. It is enough for a whole fleet to join at once.
const WAITING_MAX: usize = 4096;
/// How many epochs a lost control group has probably begun at most without our hearing of it. Nodes
/// do not rely on this. It spares clients that have a lost map, since they compare only versions.
const LOST_EPOCHS_MAX: u64 = 1024;
const BUSY: NotAttempted = NotAttempted::Busy { retry_after: Duration::from_millis(100) };

/// Applies the control group's log to the cluster map, and answers the callers who proposed
/// changes.
pub(super) struct ControlReplica {
    /// The map as of the last applied entry. The node may have got a newer one from a neighbour.
    pub map: ClusterMap,
    /// The index of that entry.
    index: LogIndex,
    pub replica: Option<RaftGroup>,
    /// The log from the WAL, until a replica is opened on it.
    replayed: LogStorage,
    /// The same for what lay beyond damage.
    pub salvage: Salvage,
    waiting: VecDeque<PendingChange>,
    /// For each table or stream that is being dropped, the Raft groups that are known to have
    /// logged the drop, each with the highest number that it knows.
    drops: BTreeMap<Collection, BTreeMap<RaftGroupId, u32>>,
    /// The term and the version of the last [`MetadataChange::Restore`] that we proposed.
    restored: (Term, u64),
    /// The same for the last rival map that we proposed to supersede.
    superseded: (Term, u64),
    /// The term in which we proposed a [`MetadataChange::Upgrade`], unless a Restore has followed it.
    upgraded: Term,
    /// The term in which we proposed a [`MetadataChange::Rebase`].
    rebased: Option<Term>,
    /// The version of the last of the node's maps that was compared with ours.
    compared: u64,
}

/// A proposed change whose caller is waiting for the result.
struct PendingChange {
    token: u64,
    caller: Caller,
    deadline: Instant,
    /// The name that the change drops. A drop is acknowledged only once no Raft group can serve
    /// that name.
    dropped: Option<Name>,
    /// Such a change is acknowledged only under the site lease, as a batch is.
    reaches_standby: bool,
    is_applied: bool,
    /// A barrier is not logged. It waits for this round of ReadIndex, and for the entries that were there.
    barrier: Option<(u64, LogId)>,
}

impl ControlReplica {
    pub fn new(first: ClusterMap) -> Self {
        Self {
            map: first,
            index: LogIndex(0),
            replica: None,
            replayed: LogStorage::default(),
            salvage: Salvage::default(),
            waiting: VecDeque::new(),
            drops: BTreeMap::new(),
            restored: (Term(0), 0),
            superseded: (Term(0), 0),
            upgraded: Term(0),
            rebased: None,
            compared: 0,
        }
    }

    pub fn replay(&mut self, record: WalRecord, location: WalLocation) -> Result<(), Corrupt> {
        if matches!(record, WalRecord::Discard | WalRecord::Diverged(_)) {
            *self = Self::new(self.map.first());
        }
        let replayed = self.replayed.replay(record, location)?;
        if replayed.starts_over {
            self.clear_state();
        }
        for entry in &replayed.committed {
            self.apply(entry)?;
        }
        if let Some((_, state)) = replayed.truncated_at {
            self.restore_state(&state)?;
        }
        Ok(())
    }

    /// The map once the whole replayed log is applied. A commit index is written only with a later entry,
    /// so replay may not have applied the last changes.
    pub fn map_at_end_of_replay(&self) -> ClusterMap {
        let mut map = self.map.clone();
        self.replayed.unapplied().filter_map(proposal).for_each(|it| _ = map.apply(it));
        map
    }

    /// Whether the node may install our map, and we may propose changes to it.
    pub fn may_be_obeyed(&self) -> bool {
        !self.map.may_rest_on_a_guess()
            || self.replica.as_ref().is_some_and(|it| Some(it.term()) == self.rebased)
    }

    /// Our replica, if it may propose a change.
    fn proposer(&mut self) -> Option<&mut RaftGroup> {
        let may_propose = self.may_be_obeyed();
        self.replica.as_mut().filter(|it| may_propose && it.can_propose())
    }

    /// Opens the replica if the map places one on this node, and discards it if not.
    pub fn follow_map(&mut self, cx: &mut Context) {
        match (cx.holds(GroupId::Control), &self.replica) {
            (true, None) => {
                let log = std::mem::take(&mut self.replayed);
                let arrival = log.unapplied().filter_map(arrival).max();
                let replica =
                    self.replica.insert(RaftGroup::new(GroupId::Control, log, LogIndex::MAX, cx));
                replica.note_arrival(arrival);
                replica.set_salvage(std::mem::take(&mut self.salvage));
                // Damage to the WAL may have made replay discard the log.
                if replica.applied_index() != self.index {
                    debug_assert_eq!(replica.applied_index(), LogIndex(0), "the map fits the log");
                    self.clear_state();
                }
                self.update_snapshot_state();
            }
            (false, replica) if replica.is_some() || !self.replayed.is_blank() => {
                let waiting = std::mem::take(&mut self.waiting);
                *self = Self { waiting, ..Self::new(self.map.first()) };
                cx.state.wal.append(GroupId::Control, &WalRecord::Discard);
                cx.effects.push(Effect::Leader {
                    group: GroupId::Control,
                    leader: None,
                    term: Term(0),
                });
            }
            _ => {}
        }
    }

    /// Rebuilds the group from our replica. If we have none, then all are lost, and this returns a
    /// map that gives us an empty one. The next order rebuilds the group from that, and
    /// [`Self::restore_newer_map`] puts the map back.
    pub fn rebuild(&mut self, order: RebuildOrder, cx: &mut Context) -> Option<ClusterMap> {
        if let Some(replica) = &mut self.replica {
            replica.begin_rebuild(order, cx);
            return None;
        }
        let mut map = ClusterMap::clone(&cx.state.map);
        // An epoch that is ahead of the clock shows that the clock bounds none that were lost.
        let (last, seconds) = (epoch(Term(map.version)), cx.now.wall.0 / 1000);
        let next_epoch =
            if last > seconds { last + LOST_EPOCHS_MAX } else { seconds.max(last + 1) };
        let is_current = order.is_for(&map);
        map.seize_control(cx.id(), first_term(next_epoch).0 + u64::from(cx.id().0));
        is_current.then_some(map)
    }

    /// Proposes a change to the map, or refuses it if we cannot.
    pub fn submit(
        &mut self,
        caller: Caller,
        proposal: MetadataProposal,
        deadline: Instant,
        check: &mut MapCheck,
        cx: &mut Context,
    ) {
        self.propose_first_changes(cx);
        // A fenced map refuses the change itself, unless it is the retry of one that it has.
        if proposal.change.reaches_standby()
            && cx.defers_to_standby()
            && !self.map.standby.is_fenced()
        {
            return cx.refuse(caller, NotAttempted::NotLeader { partition: None, leader: None });
        }
        let is_busy = self.waiting.len() >= WAITING_MAX || !self.may_be_obeyed();
        match &mut self.replica {
            Some(replica) if replica.can_propose() && !is_busy => {
                let LogEnd { term, index } = replica.log_end();
                let is_barrier = matches!(proposal.change, MetadataChange::Barrier);
                let barrier = is_barrier.then(|| (check.want_round(), LogId::new(term, index)));
                if !is_barrier {
                    propose(replica, &proposal, cx);
                }
                let (token, dropped) = (proposal.token, proposal.change.dropped_name().cloned());
                self.waiting.push_back(PendingChange {
                    token,
                    caller,
                    deadline,
                    dropped,
                    reaches_standby: proposal.change.reaches_standby(),
                    is_applied: false,
                    barrier,
                });
            }
            Some(replica) if replica.is_leader() => cx.refuse(caller, BUSY),
            other => {
                let leader = other.as_ref().and_then(RaftGroup::leader);
                cx.refuse(caller, NotAttempted::NotLeader { partition: None, leader });
            }
        }
    }

    /// Records which drops a Raft group has logged, and frees a name once every group has.
    /// groups repeat their reports until then, so neither a lost proposal nor a new leader
    /// delays that for long.
    pub fn count_drops(
        &mut self,
        group: RaftGroupId,
        drops: Vec<Collection>,
        highest: u32,
        cx: &mut Context,
    ) {
        self.drops.retain(|of, _| self.map.dropping.contains_key(of));
        let may_propose = self.proposer().is_some();
        let Some(replica) = &mut self.replica else { return };
        for of in drops.into_iter().filter(|of| self.map.dropping.contains_key(of)) {
            let logged = self.drops.entry(of).or_default();
            logged.entry(group).and_modify(|it| *it = highest.max(*it)).or_insert(highest);
            if logged.len() == self.map.placements.len() && may_propose {
                let highest = std::mem::take(logged).into_values().fold(0, u32::max);
                let (token, change) =
                    (cx.state.rng.random(), self.map.change_after_drop(of, highest));
                propose(replica, &MetadataProposal::new(token, change), cx);
            }
        }
    }

    /// Tells a Raft group's leader which history is kept, if we lead. If the group knows a number
    /// that has yet to be given out, a new poll takes the numbers past it.
    pub fn answer_numbering(
        &mut self,
        to: NodeId,
        group: RaftGroupId,
        highest: u32,
        cx: &mut Context,
    ) {
        if self.proposer().is_some() && self.map.version == cx.state.map.version {
            if highest > self.map.last_name_id && !self.map.is_reserving_numbers() {
                self.supersede(self.map.version + 1, cx);
            }
            let answer = PeerMessage::NumberingAnswer(self.map.reservations.last_version());
            cx.send(to, group.into(), answer);
        }
    }

    /// Records a torn batch in the map, if we lead. The replica repeats its report until then.
    pub fn record_tear(&mut self, group: RaftGroupId, tear: u64, cx: &mut Context) {
        if self.proposer().is_some() && !self.map.tears.knows(group, tear) {
            self.propose_own(MetadataChange::RecordTear { group, tear }, cx);
        }
    }

    /// Takes our map past the version of a rival one, if we lead. Every node then takes ours.
    pub fn supersede(&mut self, rival: u64, cx: &mut Context) {
        self.upgrade(cx);
        let Some(term) = self.proposer().map(|it| it.term()) else { return };
        if rival >= self.map.version && (term, rival) > self.superseded {
            self.superseded = (term, rival);
            self.propose_own(MetadataChange::Supersede(rival), cx);
        }
    }

    /// Applies what has committed. Returns replies, which must be sent only once the node has
    /// installed the map that they refer to.
    pub fn process_ready(&mut self, log: &mut MapLog, cx: &mut Context) -> Vec<(Caller, Response)> {
        let mut replies = Vec::new();
        if let Some(replica) = self.replica.as_mut().filter(|it| it.has_diverged()) {
            replica.discard_diverged(LogIndex::MAX, cx);
            self.clear_state();
            self.update_snapshot_state();
        }
        if self.compare_maps(cx) {
            self.update_snapshot_state();
        }
        self.propose_first_changes(cx);
        self.replica.iter_mut().for_each(|replica| replica.advance_rebuild(cx));
        while let Some(ready) = self.replica.as_mut().and_then(|replica| replica.advance(cx)) {
            if let Some((_, state)) = &ready.snapshot {
                self.restore_state(state).expect("a leader wrote it");
            }
            for index in ready.indexes() {
                let entry = self.replica.as_ref().expect("it has advanced").entry(index).clone();
                self.compare_maps(cx);
                let version = self.map.version;
                let Some((token, result)) = self.apply(&entry).expect("a leader wrote it") else {
                    continue;
                };
                if let Some(proposal) = proposal(&entry).filter(|_| self.map.version == version + 1)
                {
                    log.record(version, proposal);
                }
                let is_theirs = |it: &PendingChange| it.token == token && it.barrier.is_none();
                match result {
                    Ok(()) => {
                        for waiting in &mut self.waiting {
                            waiting.is_applied |= is_theirs(waiting);
                        }
                    }
                    Err(reason) => {
                        let is_refused = |it: &PendingChange| is_theirs(it) && !it.is_applied;
                        let response = match reason == ClusterMap::forgotten_change() {
                            true => Response::Unknown(UnknownOutcome::TooOld),
                            false => Response::NotAttempted(reason),
                        };
                        answer(&mut self.waiting, is_refused, &response, &mut replies);
                    }
                }
            }
            self.compare_maps(cx);
            self.update_snapshot_state();
            self.rebase(cx);
        }
        replies
    }

    /// Takes the node's map if that should equal ours and does not, and returns whether it did.
    fn compare_maps(&mut self, cx: &mut Context) -> bool {
        let obeyed = &*cx.state.map;
        if self.compared == obeyed.version || !self.map.ends_like(obeyed) {
            return false;
        }
        self.compared = obeyed.version;
        if self.map == *obeyed {
            return false;
        }
        if !self.map.may_rest_on_a_guess() {
            cx.effects.push(Effect::MapsDiffered { version: obeyed.version });
        }
        self.map = obeyed.clone();
        true
    }

    /// Adds the replies to those whose changes have been applied, or can no longer be awaited.
    pub fn answer_callers(
        &mut self,
        rounds_ended: u64,
        replies: &mut Vec<(Caller, Response)>,
        cx: &Context,
    ) {
        let term = self.replica.as_ref().and_then(RaftGroup::established_term);
        let is_passed = |(round, last): (u64, LogId)| {
            round <= rounds_ended && term == Some(Term(last.term)) && last.index() <= self.index
        };
        let is_still_dropping = |name: &Name| self.map.is_formed() && self.map.is_dropping(name);
        let done = Response::Changed { map_version: self.map.version };
        let is_done = |it: &PendingChange| {
            (it.is_applied || it.barrier.is_some_and(is_passed))
                && !it.dropped.as_ref().is_some_and(is_still_dropping)
                && !(it.reaches_standby && cx.has_site_lease_lapsed())
        };
        answer(&mut self.waiting, is_done, &done, replies);
        let (now, leads) =
            (cx.now.instant, self.replica.as_ref().is_some_and(RaftGroup::is_leader));
        answer(
            &mut self.waiting,
            |_| !leads,
            &Response::Unknown(UnknownOutcome::Interrupted),
            replies,
        );
        answer(
            &mut self.waiting,
            |it| it.deadline <= now,
            &Response::Unknown(UnknownOutcome::TimedOut),
            replies,
        );
    }

    fn apply(&mut self, entry: &LogEntry) -> Result<Option<Applied>, Corrupt> {
        // If earlier entries were trimmed, a truncation point that is still to be replayed covers
        // this one.
        if entry.index() != self.index.next() {
            return Ok(None);
        }
        self.index = entry.index();
        let proposal = entry.command_bytes().map(decode_proposal).transpose()?;
        Ok(proposal.map(|proposal| (proposal.token, self.apply_change(proposal, entry.term()))))
    }

    /// Applies a change to the map.
    ///
    /// Entries that were lost with a trusted disk may have made later versions of the map, which
    /// some node still has. So the first change in a new epoch takes its term as the map's version,
    /// which is above all of those.
    fn apply_change(&mut self, proposal: MetadataProposal, term: Term) -> Result<(), NotAttempted> {
        if let MetadataChange::Rebase(map) = proposal.change {
            self.map = *map;
            let change = MetadataChange::Upgrade(ClusterVersion::STORED_ORIGIN);
            return self.apply_change(MetadataProposal::new(proposal.token, change), term);
        }
        let is_restore = matches!(proposal.change, MetadataChange::Restore(_));
        if is_restore || epoch(term) <= epoch(Term(self.map.version)) {
            return self.map.apply(proposal);
        }
        let mut map = self.map.clone();
        map.skip_to_version(term.0);
        let result = map.apply(self.map.redate(proposal, term.0));
        // A new table is refused until the Raft groups have answered, and only this map asks them.
        if map.version > term.0 || (result.is_err() && map.is_reserving_numbers()) {
            self.map = map;
        }
        result
    }

    /// Proposes the node's map, if we lead and that map is newer than the log's. A map stays
    /// committed even if the entries that made it are lost, because Raft groups may have moved by
    /// it.
    fn restore_newer_map(&mut self, cx: &mut Context) {
        let Some(term) = self.proposer().map(|it| it.term()) else { return };
        let restoring = (term, cx.state.map.version);
        if restoring.1 > self.map.version && restoring > self.restored {
            (self.restored, self.upgraded) = (restoring, Term(0));
            self.propose_own(MetadataChange::Restore(ClusterMap::clone(&cx.state.map).into()), cx);
        }
    }

    /// Proposes what a leader must log before any other change. The upgrade comes last, because a
    /// restored map may be of an earlier cluster version.
    fn propose_first_changes(&mut self, cx: &mut Context) {
        self.rebase(cx);
        self.restore_newer_map(cx);
        self.upgrade(cx);
    }

    /// Gives the log an origin that no replica has to guess, if we lead and have applied all of it.
    fn rebase(&mut self, cx: &mut Context) {
        let replica = self.replica.as_ref();
        let replica = replica.filter(|it| it.can_propose() && it.log_end().index == self.index);
        let term = replica.and_then(RaftGroup::established_term).filter(|_| !self.may_be_obeyed());
        let Some(term) = term else { return };
        let obeyed = &*cx.state.map;
        let is_ahead = self.map.version > obeyed.version || obeyed.predates_fence_of(&self.map);
        let map = if is_ahead { &self.map } else { obeyed }.clone();
        (self.rebased, self.restored) = (Some(term), (term, obeyed.version));
        self.propose_own(MetadataChange::Rebase(map.into()), cx);
    }

    /// Raises the cluster version to this release's, if we lead.
    fn upgrade(&mut self, cx: &mut Context) {
        let Some(term) = self.proposer().map(|it| it.term()) else { return };
        let version = self.map.cluster_version.min(cx.state.map.cluster_version);
        if version < ClusterVersion::latest() && self.upgraded != term {
            self.upgraded = term;
            self.propose_own(MetadataChange::Upgrade(ClusterVersion::latest()), cx);
        }
    }

    /// Proposes a change for which nobody waits.
    fn propose_own(&mut self, change: MetadataChange, cx: &mut Context) {
        let replica = self.replica.as_mut().expect("only a leader proposes");
        propose(replica, &MetadataProposal::new(cx.state.rng.random(), change), cx);
    }

    /// Gives the Raft group the current map. It is small, so snapshots and truncation points carry
    /// it whole, and it needs no checkpoint.
    fn update_snapshot_state(&mut self) {
        if let Some(replica) = &mut self.replica {
            replica.set_state(encode_control_state(self.index, &self.map));
        }
    }

    /// Goes back to the map of an empty log.
    fn clear_state(&mut self) {
        (self.map, self.index, self.compared) = (self.map.first(), LogIndex(0), 0);
    }

    /// Takes the map from a snapshot or a truncation point, if that is ahead of ours.
    fn restore_state(&mut self, state: &[u8]) -> Result<(), Corrupt> {
        let (index, map) = decode_control_state(state)?;
        if index > self.index {
            (self.index, self.map, self.compared) = (index, map, 0);
        }
        Ok(())
    }
}

/// Removes the `chosen` changes from `waiting`, and adds a reply for each.
fn answer(
    waiting: &mut VecDeque<PendingChange>,
    chosen: impl Fn(&PendingChange) -> bool,
    response: &Response,
    replies: &mut Vec<(Caller, Response)>,
) {
    replies.extend(waiting.iter().filter(|it| chosen(it)).map(|it| (it.caller, response.clone())));
    waiting.retain(|it| !chosen(it));
}

/// The number of the control group's move that the entry finishes, if it finishes one.
fn arrival(entry: &LogEntry) -> Option<u32> {
    let MetadataChange::FinishMoves(groups) = proposal(entry)?.change else { return None };
    groups.into_iter().find_map(|(group, moves)| (group == GroupId::Control).then_some(moves))
}

fn proposal(entry: &LogEntry) -> Option<MetadataProposal> {
    decode_proposal(entry.command_bytes()?).ok()
}

fn propose(replica: &mut RaftGroup, proposal: &MetadataProposal, cx: &mut Context) {
    replica.propose(encode_proposal(proposal), cx);
}

/// A proposal's token, and its result.
type Applied = (u64, Result<(), NotAttempted>);

#[cfg(test)]
mod tests {
    use kore_control::FirstSend;

    use super::*;
    use crate::WorkerId;
    use crate::fixture::{NOW, worker_state};
    use crate::record::{LogId, TruncationPoint};

    const OLD_TERM: Term = Term(2);
    /// The index of the lost log's truncation point.
    const OLD_END: u64 = 4;

    /// One history of the control group, in which each entry creates a table.
    struct History(Term);

    impl History {
        fn entry(&self, index: u64) -> LogEntry {
            let name = format!("table-{}-{index}", self.0.0).into();
            let change = MetadataChange::CreateTable { name };
            let proposal = MetadataProposal::new(self.0.0 + index, change);
            let payload = encode_proposal(&proposal).into();
            LogEntry::of_command(self.0, LogIndex(index), payload)
        }

        fn commit(&self, commit: u64) -> WalRecord {
            WalRecord::HardState { term: self.0.0, vote: 0, commit }
        }

        fn entries(&self, end: u64) -> Vec<WalRecord> {
            let entries = (1..=end).map(|index| WalRecord::Entry(self.entry(index)));
            entries.chain([self.commit(end)]).collect()
        }

        fn snapshot(&self, end: u64) -> Vec<WalRecord> {
            let state = encode_control_state(LogIndex(end), &self.map(end));
            let base = LogId::new(self.0, LogIndex(end));
            let snapshot = TruncationPoint::of_new_log(base, &[1, 2, 3].map(NodeId), state);
            vec![WalRecord::TruncationPoint(snapshot.into()), self.commit(end)]
        }

        fn map(&self, end: u64) -> ClusterMap {
            restart(self.entries(end)).map
        }
    }

    fn restart(records: Vec<WalRecord>) -> ControlReplica {
        let state = &mut worker_state(WorkerId::SYSTEM);
        let mut control = ControlReplica::new(state.map.first());
        for record in records {
            let location = state.wal.append(GroupId::Control, &record);
            control.replay(record, location).unwrap();
        }
        control.follow_map(&mut Context { now: NOW, state, effects: &mut Vec::new() });
        control
    }

    /// Damage took the entry after a truncation point, as `trace` shows, so a process gave the log up.
    /// A recovery then began another, which is shorter, as long or longer.
    fn assert_next_log_has_its_own_map(trace: impl Fn(&History) -> WalRecord) {
        let (old, new) = (History(OLD_TERM), History(first_term(7)));
        let remains = || old.snapshot(OLD_END).into_iter().chain([trace(&old)]);
        assert_eq!(restart(remains().collect()).index, LogIndex(0), "the old log is given up");
        for end in [OLD_END - 1, OLD_END, OLD_END + 1] {
            for next in [new.entries(end), new.snapshot(end)] {
                let control = restart(remains().chain([new.commit(0)]).chain(next).collect());
                assert_eq!(control.index, LogIndex(end));
                assert_eq!(control.replica.unwrap().applied_index(), LogIndex(end));
                assert_eq!(control.map, new.map(end));
                assert_ne!(control.map, old.map(end));
            }
        }
    }

    #[test]
    fn a_new_epoch_makes_no_change_too_old() {
        let mut control = restart(Vec::new());
        let mut send = |token, after: Option<u64>, term| {
            let first_send = FirstSend::After(after.unwrap_or(control.map.version));
            let change = MetadataChange::ClearTears;
            control.apply_change(MetadataProposal { token, change, first_send }, term)
        };
        (1..1100).for_each(|token| send(token, None, OLD_TERM).unwrap());
        assert_eq!(send(1100, None, first_term(7)), Ok(()));
        assert_eq!(send(1, Some(1), first_term(8)), Err(ClusterMap::forgotten_change()));
    }

    #[test]
    fn the_map_of_a_log_that_was_given_up_is_not_taken_for_that_of_the_next() {
        assert_next_log_has_its_own_map(|old| WalRecord::Entry(old.entry(OLD_END + 2)));
    }

    #[test]
    fn the_next_log_has_its_own_map_if_only_the_commit_index_showed_the_loss() {
        assert_next_log_has_its_own_map(|old| old.commit(OLD_END + 1));
    }
}
