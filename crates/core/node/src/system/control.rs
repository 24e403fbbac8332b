//! The node's replica of the control group, if it has one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kore_control::{MetadataChange, ClusterMap, GroupId, MetadataProposal};
use kore_model::{Collection, UnknownOutcome, Instant, Name, PartitionId, NotAttempted, Response};
use kore_partition::epoch;
use rand::Rng;

use crate::replica::{LogStorage, LogEntry, RaftGroup};
use crate::context::Context;
use crate::wal::{WalLocation, WalRecord};
use crate::{Caller, Corrupt, Effect};

/// Room for a whole fleet to join at once.
const WAITING_MAX: usize = 4096;
const BUSY: NotAttempted = NotAttempted::Busy { retry_after: Duration::from_millis(100) };

pub(super) struct ControlReplica {
    /// What the log has come to so far. The node may have had a newer one from a neighbour.
    pub map: ClusterMap,
    /// The entry that `map` reaches.
    index: u64,
    pub replica: Option<RaftGroup>,
    /// Until there is a replica.
    replayed: LogStorage,
    waiting: VecDeque<PendingChange>,
    /// For each drop in the map, the partitions that are known to have logged it.
    drops: BTreeMap<Collection, BTreeSet<PartitionId>>,
    /// The term and the version of the last [`MetadataChange::Restore`] that we proposed.
    restored: (u64, u64),
}

struct PendingChange {
    token: u64,
    caller: Caller,
    deadline: Instant,
    /// A drop is acknowledged only once no partition can serve this name any more.
    dropped: Option<Name>,
    is_applied: bool,
}

impl ControlReplica {
    pub fn new(first: ClusterMap) -> Self {
        let (replayed, waiting, drops) = Default::default();
        Self { map: first, index: 0, replica: None, replayed, waiting, drops, restored: (0, 0) }
    }

    pub fn replay(&mut self, record: WalRecord, location: WalLocation) -> Result<(), Corrupt> {
        if matches!(record, WalRecord::Discard | WalRecord::Diverged(_)) {
            *self = Self::new(self.map.first());
        }
        let replayed = self.replayed.replay(record, location)?;
        for entry in &replayed.committed {
            self.apply(entry)?;
        }
        if let Some((_, state)) = replayed.truncated_at {
            self.restore_state(&state)?;
        }
        Ok(())
    }

    /// Opens or discards the replica.
    pub fn follow_map(&mut self, cx: &mut Context) {
        match (cx.holds(GroupId::Control), &self.replica) {
            (true, None) => {
                let log = std::mem::take(&mut self.replayed);
                let arrival = log.unapplied().filter_map(arrival).max();
                let replica =
                    self.replica.insert(RaftGroup::new(GroupId::Control, log, u64::MAX, cx));
                replica.note_arrival(arrival);
                // Damage may have left a log that starts over.
                if replica.applied() != self.index {
                    (self.map, self.index) = (self.map.first(), 0);
                }
                self.update_snapshot_state();
            }
            (false, replica) if replica.is_some() || !self.replayed.is_blank() => {
                let waiting = std::mem::take(&mut self.waiting);
                *self = Self { waiting, ..Self::new(self.map.first()) };
                cx.state.wal.append(GroupId::Control, &WalRecord::Discard);
                cx.effects.push(Effect::Leader { group: GroupId::Control, leader: None, term: 0 });
            }
            _ => {}
        }
    }

    pub fn submit(
        &mut self,
        caller: Caller,
        proposal: MetadataProposal,
        deadline: Instant,
        cx: &mut Context,
    ) {
        self.restore_newer_map(cx);
        match &mut self.replica {
            Some(replica) if replica.can_propose() && self.waiting.len() < WAITING_MAX => {
                propose(replica, &proposal, cx);
                let (token, dropped) = (proposal.token, proposal.change.dropped_name().cloned());
                self.waiting.push_back(PendingChange {
                    token,
                    caller,
                    deadline,
                    dropped,
                    is_applied: false,
                });
            }
            Some(replica) if replica.is_leader() => cx.refuse(caller, BUSY),
            other => {
                let leader = other.as_ref().and_then(RaftGroup::leader);
                cx.refuse(caller, NotAttempted::NotLeader { partition: None, leader });
            }
        }
    }

    /// Frees a name once every partition has logged its drop. They repeat themselves until then,
    /// so neither a lost proposal nor a new leader holds it up for long.
    pub fn count_drops(
        &mut self,
        partition: PartitionId,
        drops: Vec<Collection>,
        cx: &mut Context,
    ) {
        self.drops.retain(|of, _| self.map.dropping.contains_key(of));
        let Some(replica) = &mut self.replica else { return };
        for of in drops.into_iter().filter(|of| self.map.dropping.contains_key(of)) {
            let logged = self.drops.entry(of).or_default();
            logged.insert(partition);
            if logged.len() == self.map.partitions.len() && replica.can_propose() {
                logged.clear();
                let (token, change) = (cx.state.rng.random(), MetadataChange::FreeName { of });
                propose(replica, &MetadataProposal { token, change }, cx);
            }
        }
    }

    /// Returns replies, to be sent once the node has taken up the map that they speak of.
    pub fn process_ready(&mut self, cx: &mut Context) -> Vec<(Caller, Response)> {
        let mut replies = Vec::new();
        if let Some(replica) = self.replica.as_mut().filter(|it| it.has_diverged()) {
            replica.discard_diverged(u64::MAX, cx);
            (self.map, self.index) = (self.map.first(), 0);
            self.update_snapshot_state();
        }
        self.restore_newer_map(cx);
        while let Some(ready) = self.replica.as_mut().and_then(|replica| replica.advance(cx)) {
            if let Some((_, state)) = &ready.snapshot {
                self.restore_state(state).expect("a leader wrote it");
            }
            for index in ready.indexes {
                let entry = self.replica.as_ref().expect("it has advanced").entry(index).clone();
                let Some((token, result)) = self.apply(&entry).expect("a leader wrote it") else {
                    continue;
                };
                let is_theirs = |waiting: &PendingChange| waiting.token == token;
                match result {
                    Ok(()) => self.waiting.iter_mut().for_each(|it| it.is_applied |= is_theirs(it)),
                    Err(refusal) => {
                        let is_refused = |it: &PendingChange| is_theirs(it) && !it.is_applied;
                        answer(
                            &mut self.waiting,
                            is_refused,
                            &Response::NotAttempted(refusal),
                            &mut replies,
                        );
                    }
                }
            }
            self.update_snapshot_state();
        }
        let is_still_dropping = |name: &Name| self.map.is_formed() && self.map.is_dropping(name);
        let done = Response::Changed { map_version: self.map.version };
        let is_done = |it: &PendingChange| {
            it.is_applied && !it.dropped.as_ref().is_some_and(is_still_dropping)
        };
        answer(&mut self.waiting, is_done, &done, &mut replies);
        let (now, leads) =
            (cx.now.instant, self.replica.as_ref().is_some_and(RaftGroup::is_leader));
        answer(
            &mut self.waiting,
            |_| !leads,
            &Response::Unknown(UnknownOutcome::Interrupted),
            &mut replies,
        );
        answer(
            &mut self.waiting,
            |it| it.deadline <= now,
            &Response::Unknown(UnknownOutcome::TimedOut),
            &mut replies,
        );
        replies
    }

    fn apply(&mut self, entry: &LogEntry) -> Result<Option<Applied>, Corrupt> {
        // Entries after a gap are covered by an anchor that is still to be replayed.
        if entry.index != self.index + 1 {
            return Ok(None);
        }
        self.index = entry.index;
        let proposal =
            entry.command_bytes().map(postcard::from_bytes::<MetadataProposal>).transpose()?;
        Ok(proposal.map(|proposal| (proposal.token, self.amend(proposal, entry.term))))
    }

    /// A lost part of the log may have made later versions of the map, which some node still has.
    /// So the first change in a new epoch takes its term for its version, which is above them all.
    fn amend(&mut self, proposal: MetadataProposal, term: u64) -> Result<(), NotAttempted> {
        let is_restore = matches!(proposal.change, MetadataChange::Restore(_));
        if is_restore || epoch(term) <= epoch(self.map.version) {
            return self.map.apply(proposal);
        }
        let mut map = self.map.clone();
        map.skip_to_version(term);
        map.apply(proposal)?;
        if map.version > term {
            self.map = map;
        }
        Ok(())
    }

    /// A map is committed even if the log that made it is lost. Partitions may have moved by it, so
    /// a leader in a new epoch goes on from the newest that it has heard of.
    fn restore_newer_map(&mut self, cx: &mut Context) {
        let Some(replica) = self.replica.as_mut().filter(|it| it.can_propose()) else { return };
        let restoring = (replica.term(), cx.state.map.version);
        if epoch(restoring.0) > 0 && restoring.1 > self.map.version && restoring > self.restored {
            self.restored = restoring;
            let change = MetadataChange::Restore(ClusterMap::clone(&cx.state.map).into());
            propose(replica, &MetadataProposal { token: cx.state.rng.random(), change }, cx);
        }
    }

    /// The map is small, so it needs no checkpoint: anchors and skips carry it whole.
    fn update_snapshot_state(&mut self) {
        let state = postcard::to_stdvec(&(self.index, &self.map)).expect("memory has no limit");
        self.replica.iter_mut().for_each(|replica| replica.set_state(state.clone().into()));
    }

    fn restore_state(&mut self, state: &[u8]) -> Result<(), Corrupt> {
        let (index, map) = postcard::from_bytes(state)?;
        if index > self.index {
            (self.index, self.map) = (index, map);
        }
        Ok(())
    }
}

fn answer(
    waiting: &mut VecDeque<PendingChange>,
    chosen: impl Fn(&PendingChange) -> bool,
    response: &Response,
    replies: &mut Vec<(Caller, Response)>,
) {
    replies.extend(waiting.iter().filter(|it| chosen(it)).map(|it| (it.caller, response.clone())));
    waiting.retain(|it| !chosen(it));
}

/// After how many moves the control group has arrived, if the entry tells of that.
fn arrival(entry: &LogEntry) -> Option<u32> {
    let MetadataProposal { change, .. } = postcard::from_bytes(entry.command_bytes()?).ok()?;
    let MetadataChange::FinishMoves(groups) = change else { return None };
    groups.into_iter().find_map(|(group, moves)| (group == GroupId::Control).then_some(moves))
}

fn propose(replica: &mut RaftGroup, proposal: &MetadataProposal, cx: &mut Context) {
    replica.propose(postcard::to_stdvec(proposal).expect("memory has no limit"), cx);
}

/// A proposal's token, and what came of it.
type Applied = (u64, Result<(), NotAttempted>);
