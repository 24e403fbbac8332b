//! Keeps a replica that may have forgotten from undoing what it once promised.
//!
//! From inside, an old copy of a disk looks just like a restart. So unless its disk is new,
//! a replica starts on probation, in two stages:
//!
//! 1. It takes no part at all until **every** other replica has reported its term and the end
//!    of its log. Whatever ours helped to commit is in one of those logs, and any vote that it
//!    gave was in one of those terms. It then moves to the highest term, with its vote spent.
//! 2. It follows a leader, but neither stands nor votes for a log that ends before the longest
//!    one reported: its *floor*. Probation ends when its own log reaches the floor.
//!
//! With a witness for the disk, a majority's reports will do for the first stage. Nor need a node
//! that is leaving the group be heard, dead as it may be, once a leader is shown to be the latest
//! by voters that do not count on us: all that ever committed is then in that leader's log.
//!
//! This holds while only a minority has forgotten. If a majority is known to have, we wait.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use kore_model::{Instant, NodeId};
use kore_partition::rare;
use raft::INVALID_ID;
use serde::{Deserialize, Serialize};

use super::{Message, Replica, Roster};
use crate::notice::News;
use crate::steward::Trust;
use crate::turn::{Metronome, Turn};
use crate::{DiskState, Incarnation, WorkerId};

const POLL_PERIOD: Duration = Duration::from_millis(100);
/// A floor may be an entry that never commits and is lost, so it is measured again this often.
const ROUND_PERIOD: Duration = Duration::from_secs(1);

/// The end of a log. The greater of two is the more up to date, as Raft has it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Tip {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Poll {
    round: Round,
    tip: Tip,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    round: Round,
    run: Incarnation,
    term: u64,
    /// It is past the first stage, so it has voted in no term that it has forgotten.
    knows_its_term: bool,
    tip: Tip,
    /// A newer map may name replicas that we do not know to ask.
    map_version: u64,
    /// If this replica is a voter, its log is known to lack what it once held.
    incomplete: bool,
    /// As of the entry that it has applied.
    roster: (u64, Box<Roster>),
    /// It leads, and no change of that roster is under way.
    presides: bool,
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
    /// The runs that reported in the last full round.
    runs: Vec<Incarnation>,
    /// `None` in the first stage.
    pub floor: Option<Tip>,
    polls: Metronome,
    /// This node may have had a log of the group and dropped it, so a sound disk proves nothing.
    is_newcomer: bool,
}

impl Probation {
    pub fn new(is_newcomer: bool, turn: &Turn) -> Self {
        let round = Round { incarnation: turn.node.config.incarnation, began: turn.now.instant };
        let (reports, runs, polls) = Default::default();
        Self { round, reports, runs, floor: None, polls, is_newcomer }
    }

    fn begin_round(&mut self, turn: &Turn) {
        let (floor, runs) = (self.floor, take(&mut self.runs));
        *self = Self { floor, runs, ..Self::new(self.is_newcomer, turn) };
    }

    /// Whether this full round's reports are from the same runs as the last one's, and so all held
    /// at one moment. If not, it begins another. Where two may forget at once, one could report,
    /// then catch up from a third, which could forget in its turn before it reports.
    fn is_steady(&mut self, turn: &Turn) -> bool {
        let runs: Vec<_> = self.reports.values().map(|report| report.run).collect();
        let is_steady = runs == self.runs;
        if !is_steady {
            self.runs = runs;
            self.begin_round(turn);
        }
        is_steady
    }

    /// Whether a leader has reported, and any majority that could have elected a later one has a
    /// voter other than `us` who has reported no later term.
    fn has_found_latest_leader(&self, us: NodeId) -> bool {
        self.reports.values().filter(|report| report.presides).any(|leader| {
            let voters = &leader.roster.1.voters;
            let reports = voters.iter().filter_map(|node| self.reports.get(node));
            let agreeing = reports.filter(|report| report.term == leader.term);
            if voters.contains(&us) {
                agreeing.count() == voters.len() - 1
            } else {
                // Two majorities may share only one voter, so it must not have forgotten.
                agreeing.filter(|report| report.knows_its_term).count() > voters.len() / 2
            }
        })
    }
}

impl Replica {
    pub fn is_proven(&self) -> bool {
        self.probation.is_none()
    }

    /// Whether it has learned which terms it may have forgotten.
    pub(super) fn knows_its_term(&self) -> bool {
        self.probation.as_ref().is_none_or(|it| it.floor.is_some())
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
            probation.begin_round(turn);
        }
        if probation.polls.is_due(now, POLL_PERIOD) {
            let poll = Poll { round: probation.round, tip };
            let others = turn.fellows(self.group);
            others.into_iter().for_each(|peer| self.send(peer, Message::Poll(poll), turn));
        }
    }

    pub(super) fn answer_poll(&mut self, from: NodeId, poll: Poll, turn: &mut Turn) {
        let incarnation = poll.round.incarnation;
        turn.tell(WorkerId::STEWARD, News::Met { peer: from, incarnation });
        let shared = self.raft.raft_log.match_term(poll.tip.index, poll.tip.term);
        self.doubt_progress(from, if shared { poll.tip.index } else { 0 });
        let report = Report {
            round: poll.round,
            run: turn.node.config.incarnation,
            term: self.raft.term,
            knows_its_term: self.knows_its_term(),
            // A learner helps to commit nothing, and cannot stand: a floor that only it reaches
            // would leave nobody to elect.
            tip: if self.is_voter(turn) { self.tip() } else { Tip::default() },
            map_version: turn.node.map.version,
            incomplete: self.is_incomplete(turn),
            roster: (self.applied(), self.roster().clone().into()),
            presides: self.established_term().is_some()
                && !self.raft.has_pending_conf()
                && self.roster().outgoing.is_empty(),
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
        let votes = |(node, report): &(&NodeId, &Report)| report.roster.1.has_voter(**node);
        let is_excused = turn.node.trust == Trust::Witnessed
            && !probation.is_newcomer
            && probation.floor.is_none()
            && probation.reports.iter().filter(votes).count() + 1 >= majority;
        let is_led = probation.has_found_latest_leader(turn.id());
        let has_evidence = is_excused
            || is_led
            || (self.unheard(&probation, turn).is_empty()
                && (majority <= 2 || probation.is_steady(turn)));
        if has_evidence && (is_led || self.forgetful(&probation, turn).is_empty()) {
            let reports = || probation.reports.values();
            let longest = reports().map(|report| report.tip).max().unwrap_or(self.tip());
            if probation.floor.is_none() {
                self.spend_votes(reports().map(|report| report.term).max().unwrap_or(0));
            }
            // Each full round gives a safe floor. The lowest spares us chasing a growing log.
            probation.floor = Some(probation.floor.map_or(longest, |floor| floor.min(longest)));
        }
        let is_trusted = turn.node.trust == Trust::Whole && !probation.is_newcomer;
        if is_trusted || probation.floor.is_some_and(|floor| self.tip() >= floor) {
            self.election.hurry_if_preferred(self.raft.term);
        } else {
            self.probation = Some(probation);
        }
    }

    /// We may have voted in any term up to `term`, and forgotten for whom.
    fn spend_votes(&mut self, term: u64) {
        let raft = &mut self.raft;
        if term > raft.term {
            rare!("a replica on probation learned of a later term");
            raft.become_follower(term, INVALID_ID);
        }
        if raft.vote == INVALID_ID && raft.term > 0 {
            raft.vote = raft.id;
        }
    }

    fn unheard(&self, probation: &Probation, turn: &Turn) -> Vec<NodeId> {
        let mut others = turn.fellows(self.group);
        others.retain(|node| !probation.reports.contains_key(node));
        others
    }

    /// The voters that are known to have lost some of their log, if they are a majority.
    fn forgetful(&self, probation: &Probation, turn: &Turn) -> Vec<NodeId> {
        let has_lost = |node: &NodeId| match probation.reports.get(node) {
            Some(report) => report.incomplete,
            None if *node == turn.id() => turn.node.config.disk == DiskState::Damaged,
            None => turn.node.blank.contains(node) || turn.node.map.is_retired(*node),
        };
        let reported = probation.reports.values().map(|it| (it.roster.0, &*it.roster.1));
        let newer = reported.filter(|&(index, _)| index > self.applied());
        let roster = newer.max_by_key(|&(index, _)| index).map_or(self.roster(), |(_, it)| it);
        let lost: Vec<_> = roster.voters.iter().copied().filter(has_lost).collect();
        if lost.len() > roster.voters.len() / 2 { lost } else { Vec::new() }
    }

    /// A newcomer is made a voter only once it has some of the log.
    fn is_incomplete(&self, turn: &Turn) -> bool {
        let is_blank = self.tip() == Tip::default() && !self.is_voter(turn);
        is_blank || (turn.node.config.disk == DiskState::Damaged && !self.is_proven())
    }

    /// One that is on its way out helps to commit until the joint step is over.
    fn is_voter(&self, turn: &Turn) -> bool {
        self.roster().has_voter(turn.id())
    }

    pub(super) fn tip(&self) -> Tip {
        let log = &self.raft.raft_log;
        Tip { term: log.last_term(), index: log.last_index() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether node 6 believes that node 1 leads nodes 1 to 5, on the word of nodes 1 to 3.
    fn is_believed(third_knows_its_term: bool) -> bool {
        let round = Round { incarnation: Incarnation(1), began: Instant::default() };
        let report = |node| Report {
            round,
            run: round.incarnation,
            term: 7,
            knows_its_term: node != 3 || third_knows_its_term,
            tip: Tip::default(),
            map_version: 0,
            incomplete: false,
            roster: (0, Roster::of(&[1, 2, 3, 4, 5].map(NodeId)).into()),
            presides: node == 1,
        };
        let reports = (1..=3).map(|node| (NodeId(node), report(node))).collect();
        let (runs, floor, polls) = Default::default();
        let probation = Probation { round, reports, runs, floor, polls, is_newcomer: true };
        probation.has_found_latest_leader(NodeId(6))
    }

    #[test]
    fn a_voter_that_may_have_forgotten_a_later_term_does_not_confirm_a_leader() {
        assert!(is_believed(true));
        assert!(!is_believed(false));
    }
}
