//! Gathers, for a replica on probation, reports that were all true of one moment.
//!
//! Only a minority has forgotten at any one time, but over a while anybody may. One replica could
//! report, then catch up from another, which could forget or lose its disk before it reports. So a
//! round counts only the runs that were known when it began, and ends if those who are asked change.

use std::collections::BTreeMap;

use kore_model::NodeId;
use serde::{Deserialize, Serialize};

use super::{Roster, Tip};
use crate::Incarnation;

/// Shows that a report was made after this round of this run began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Round {
    incarnation: Incarnation,
    number: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(super) round: Round,
    pub(super) run: Incarnation,
    pub(super) term: u64,
    /// It is past the first stage, so it has voted in no term that it has forgotten.
    pub(super) knows_its_term: bool,
    pub(super) tip: Tip,
    /// A newer map may name replicas that we do not know to ask.
    pub(super) map_version: u64,
    /// If this replica is a voter, its log is known to lack what it once held.
    pub(super) incomplete: bool,
    /// As of the entry that it has applied.
    pub(super) roster: (u64, Box<Roster>),
    /// It leads, no change of that roster is under way, and nobody who has left could be elected.
    pub(super) presides: bool,
    /// The last move that it knows to be over, whatever its map says.
    pub(super) arrival: Option<u32>,
}

#[derive(Debug)]
pub(super) struct Inquiry {
    pub round: Round,
    pub asked: Vec<NodeId>,
    pub reports: BTreeMap<NodeId, Report>,
    /// The run of each replica that last reported.
    runs: BTreeMap<NodeId, Incarnation>,
}

impl Inquiry {
    pub fn new(incarnation: Incarnation) -> Self {
        let (asked, reports, runs) = Default::default();
        Self { round: Round { incarnation, number: 0 }, asked, reports, runs }
    }

    pub fn begin_round(&mut self) {
        self.round.number += 1;
        self.reports.clear();
    }

    pub fn ask(&mut self, nodes: Vec<NodeId>) {
        let is_same =
            nodes.len() == self.asked.len() && nodes.iter().all(|it| self.asked.contains(it));
        if !is_same {
            self.asked = nodes;
            self.begin_round();
        }
    }

    pub fn take(&mut self, from: NodeId, report: Report) {
        if self.runs.insert(from, report.run) != Some(report.run) {
            self.begin_round();
        }
        if report.round == self.round {
            self.reports.insert(from, report);
        }
    }

    pub fn unheard(&self) -> impl Iterator<Item = NodeId> {
        self.asked.iter().copied().filter(|node| !self.reports.contains_key(node))
    }

    /// Whether a leader has reported, and any majority that could have elected a later one has a
    /// voter other than `us` who has reported no later term.
    pub fn has_found_latest_leader(&self, us: NodeId) -> bool {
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

#[cfg(test)]
mod tests {
    use super::*;

    const VOTERS: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];

    /// Node 1 says that it leads.
    fn report(inquiry: &Inquiry, node: u32) -> Report {
        Report {
            round: inquiry.round,
            run: Incarnation(1),
            term: 7,
            knows_its_term: true,
            tip: Tip::default(),
            map_version: 0,
            incomplete: false,
            roster: (0, Roster::of(&VOTERS).into()),
            presides: node == 1,
            arrival: None,
        }
    }

    /// In a round that began when their runs were known.
    fn heard_from(nodes: &[u32]) -> Inquiry {
        let mut inquiry = Inquiry::new(Incarnation(1));
        inquiry.ask(VOTERS.to_vec());
        for &node in nodes.iter().chain(nodes) {
            inquiry.take(NodeId(node), report(&inquiry, node));
        }
        inquiry
    }

    #[test]
    fn a_voter_that_may_have_forgotten_a_later_term_does_not_confirm_a_leader() {
        let mut inquiry = heard_from(&[1, 2, 3]);
        assert!(inquiry.has_found_latest_leader(NodeId(6)));
        inquiry.take(NodeId(3), Report { knows_its_term: false, ..report(&inquiry, 3) });
        assert!(!inquiry.has_found_latest_leader(NodeId(6)));
    }

    #[test]
    fn reports_that_were_never_true_together_confirm_no_leader() {
        assert!(heard_from(&[1, 2, 3, 4]).has_found_latest_leader(NodeId(5)));
        let mut inquiry = heard_from(&[1, 2, 3]);
        inquiry.take(NodeId(4), report(&inquiry, 4));
        assert!(!inquiry.has_found_latest_leader(NodeId(5)));
    }
}
