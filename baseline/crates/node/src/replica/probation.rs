//! Keeps a replica that may have forgotten from undoing what it once promised.
//!
//! From inside, an old copy of a disk looks just like a restart. So unless the steward has
//! evidence for the whole disk, a replica starts on probation, in two stages:
//!
//! 1. It takes no part at all until **every** other replica has reported its term and the end
//!    of its log. Whatever ours helped to commit is in one of those logs, and any vote that it
//!    gave was in one of those terms. It then moves to the highest term, with its vote spent.
//! 2. It follows a leader, but neither stands nor votes for a log that ends before the longest
//!    one reported: its *floor*. Probation ends when its own log reaches the floor.
//!
//! This holds while only a minority has forgotten. If a majority is known to have, we wait.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Instant, NodeId};
use kore_partition::rare;
use raft::INVALID_ID;
use serde::{Deserialize, Serialize};

use super::{Message, Replica};
use crate::notice::News;
use crate::turn::{Metronome, Turn};
use crate::{DiskState, Incarnation, WorkerId};

const POLL_PERIOD: Duration = Duration::from_millis(100);
/// A floor may be an entry that never commits and is lost, so it is measured again this often.
const ROUND_PERIOD: Duration = Duration::from_secs(1);

/// The end of a log. The greater of two is the more up to date, as Raft has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Tip {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Poll {
    round: Round,
    tip: Tip,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    round: Round,
    term: u64,
    tip: Tip,
    /// A newer map may name replicas that we do not know to ask.
    map_version: u64,
    /// The log is known to lack what this replica, or the one that it replaces, once held.
    incomplete: bool,
}

/// Shows that a report was made after this start of ours.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Round {
    incarnation: Incarnation,
    began: Instant,
}

#[derive(Debug)]
pub(super) struct Probation {
    round: Round,
    reports: BTreeMap<NodeId, Report>,
    /// `None` in the first stage.
    pub floor: Option<Tip>,
    polls: Metronome,
}

impl Probation {
    pub fn new(turn: &Turn) -> Self {
        let round = Round { incarnation: turn.node.config.incarnation, began: turn.now.instant };
        Self { round, reports: BTreeMap::new(), floor: None, polls: Metronome::default() }
    }
}

impl Replica {
    pub fn is_proven(&self) -> bool {
        self.probation.is_none()
    }

    /// The replicas whose reports are needed before this one can take part.
    pub(super) fn waiting_for(&self, turn: &Turn) -> Vec<NodeId> {
        let Some(probation) = self.probation.as_ref().filter(|it| it.floor.is_none()) else {
            return Vec::new();
        };
        let unheard = self.unheard(probation, turn);
        if unheard.is_empty() { self.forgetful(probation, turn) } else { unheard }
    }

    pub(super) fn poll(&mut self, turn: &mut Turn) {
        let (now, tip) = (turn.now.instant, self.tip());
        let Some(probation) = &mut self.probation else { return };
        if now - probation.round.began > ROUND_PERIOD && probation.floor.is_some() {
            *probation = Probation { floor: probation.floor, ..Probation::new(turn) };
        }
        if probation.polls.is_due(now, POLL_PERIOD) {
            let poll = Poll { round: probation.round, tip };
            let others = self.others(turn);
            others.into_iter().for_each(|peer| self.send(peer, Message::Poll(poll), turn));
        }
    }

    pub(super) fn answer_poll(&mut self, from: NodeId, poll: Poll, turn: &mut Turn) {
        let incarnation = poll.round.incarnation;
        turn.tell(WorkerId::STEWARD, News::Met { peer: from, incarnation });
        let shared = self.raft.raft.raft_log.match_term(poll.tip.index, poll.tip.term);
        self.doubt_progress(from, if shared { poll.tip.index } else { 0 });
        let report = Report {
            round: poll.round,
            term: self.raft.raft.term,
            tip: self.tip(),
            map_version: turn.node.map.version,
            incomplete: self.is_incomplete(turn),
        };
        self.send(from, Message::Report(report), turn);
    }

    pub(super) fn take_report(&mut self, from: NodeId, report: Report, turn: &Turn) {
        if let Some(probation) = &mut self.probation
            && report.round == probation.round
            && report.map_version <= turn.node.map.version
        {
            probation.reports.insert(from, report);
        }
    }

    /// Moves probation along, as far as the evidence allows.
    pub(super) fn weigh_evidence(&mut self, turn: &Turn) {
        let Some(mut probation) = self.probation.take() else { return };
        let majority = turn.replicas(self.group).len() / 2 + 1;
        if self.unheard(&probation, turn).is_empty()
            && self.forgetful(&probation, turn).len() < majority
        {
            let reports = || probation.reports.values();
            let longest = reports().map(|report| report.tip).max().unwrap_or(self.tip());
            if probation.floor.is_none() {
                self.spend_votes(reports().map(|report| report.term).max().unwrap_or(0));
            }
            // Each full round gives a safe floor. The lowest spares us chasing a growing log.
            probation.floor = Some(probation.floor.map_or(longest, |floor| floor.min(longest)));
        }
        if turn.node.trusted || probation.floor.is_some_and(|floor| self.tip() >= floor) {
            self.election.hurry_if_preferred(self.raft.raft.term);
        } else {
            self.probation = Some(probation);
        }
    }

    /// We may have voted in any term up to `term`, and forgotten for whom.
    fn spend_votes(&mut self, term: u64) {
        let raft = &mut self.raft.raft;
        if term > raft.term {
            rare!("a replica on probation learned of a later term");
            raft.become_follower(term, INVALID_ID);
        }
        if raft.vote == INVALID_ID && raft.term > 0 {
            raft.vote = raft.id;
        }
    }

    fn others(&self, turn: &Turn) -> Vec<NodeId> {
        let replicas = turn.replicas(self.group).iter().copied();
        replicas.filter(|node| *node != turn.id() && !turn.node.blank.contains(node)).collect()
    }

    fn unheard(&self, probation: &Probation, turn: &Turn) -> Vec<NodeId> {
        let mut others = self.others(turn);
        others.retain(|node| !probation.reports.contains_key(node));
        others
    }

    /// The replicas that are known to have lost some of their log.
    fn forgetful(&self, probation: &Probation, turn: &Turn) -> Vec<NodeId> {
        let has_lost = |node: &NodeId| match probation.reports.get(node) {
            Some(report) => report.incomplete,
            None if *node == turn.id() => turn.node.config.disk == DiskState::Damaged,
            None => turn.node.blank.contains(node),
        };
        turn.replicas(self.group).iter().copied().filter(has_lost).collect()
    }

    fn is_incomplete(&self, turn: &Turn) -> bool {
        let damaged = turn.node.config.disk == DiskState::Damaged && !self.is_proven();
        damaged || !self.roster().voters.contains(&turn.id())
    }

    pub(super) fn tip(&self) -> Tip {
        let log = &self.raft.raft.raft_log;
        Tip { term: log.last_term(), index: log.last_index() }
    }
}
