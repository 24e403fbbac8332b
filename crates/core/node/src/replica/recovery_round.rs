//! Gathers, for a replica on probation, reports that were all true of one moment.
//!
//! Only a minority has forgotten at any one time, but over a while anybody may. One replica could
//! report, then catch up from another, which could forget or lose its disk before it reports. So a
//! round counts only the runs that were known when it began, and ends if those who are asked change.

use std::collections::BTreeMap;

use kore_model::NodeId;
use serde::{Deserialize, Serialize};

use super::{Membership, LogId};
use crate::Incarnation;

/// Shows that a report was made after this round of this run began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RoundId {
    incarnation: Incarnation,
    number: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RecoveryResponse {
    pub(super) round: RoundId,
    pub(super) incarnation: Incarnation,
    pub(super) term: u64,
    /// It is past the first stage, so it has voted in no term that it has forgotten.
    pub(super) knows_its_term: bool,
    pub(super) last_log_id: LogId,
    /// A newer map may name replicas that we do not know to ask.
    pub(super) map_version: u64,
    /// If this replica is a voter, its log is known to lack what it once held.
    pub(super) incomplete: bool,
    /// As of the entry that it has applied.
    pub(super) membership: (u64, Box<Membership>),
    /// It leads, no change of that roster is under way, and nobody who has left could be elected.
    pub(super) is_stable_leader: bool,
    /// The last move that it knows to be over, whatever its map says.
    pub(super) arrival: Option<u32>,
}

#[derive(Debug)]
pub(super) struct RecoveryRound {
    pub round: RoundId,
    pub asked: Vec<NodeId>,
    pub responses: BTreeMap<NodeId, RecoveryResponse>,
    /// The run of each replica that last reported.
    incarnations: BTreeMap<NodeId, Incarnation>,
}

impl RecoveryRound {
    pub fn new(incarnation: Incarnation) -> Self {
        let (asked, responses, incarnations) = Default::default();
        Self { round: RoundId { incarnation, number: 0 }, asked, responses, incarnations }
    }

    pub fn begin_round(&mut self) {
        self.round.number += 1;
        self.responses.clear();
    }

    pub fn ask(&mut self, nodes: Vec<NodeId>) {
        let is_same =
            nodes.len() == self.asked.len() && nodes.iter().all(|it| self.asked.contains(it));
        if !is_same {
            self.asked = nodes;
            self.begin_round();
        }
    }

    pub fn take(&mut self, from: NodeId, response: RecoveryResponse) {
        if self.incarnations.insert(from, response.incarnation) != Some(response.incarnation) {
            self.begin_round();
        }
        if response.round == self.round {
            self.responses.insert(from, response);
        }
    }

    pub fn unanswered(&self) -> impl Iterator<Item = NodeId> {
        self.asked.iter().copied().filter(|node| !self.responses.contains_key(node))
    }

    /// Whether a leader has reported, and any majority that could have elected a later one has a
    /// voter other than `us` who has reported no later term.
    pub fn has_found_latest_leader(&self, us: NodeId) -> bool {
        self.responses.values().filter(|response| response.is_stable_leader).any(|leader| {
            let voters = &leader.membership.1.voters;
            let responses = voters.iter().filter_map(|node| self.responses.get(node));
            let agreeing = responses.filter(|response| response.term == leader.term);
            if voters.contains(&us) {
                agreeing.count() == voters.len() - 1
            } else {
                // Two majorities may share only one voter, so it must not have forgotten.
                agreeing.filter(|response| response.knows_its_term).count() > voters.len() / 2
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOTERS: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];

    /// Node 1 says that it leads.
    fn response(recovery: &RecoveryRound, node: u32) -> RecoveryResponse {
        RecoveryResponse {
            round: recovery.round,
            incarnation: Incarnation(1),
            term: 7,
            knows_its_term: true,
            last_log_id: LogId::default(),
            map_version: 0,
            incomplete: false,
            membership: (0, Membership::of(&VOTERS).into()),
            is_stable_leader: node == 1,
            arrival: None,
        }
    }

    /// In a round that began when their runs were known.
    fn heard_from(nodes: &[u32]) -> RecoveryRound {
        let mut recovery = RecoveryRound::new(Incarnation(1));
        recovery.ask(VOTERS.to_vec());
        for &node in nodes.iter().chain(nodes) {
            recovery.take(NodeId(node), response(&recovery, node));
        }
        recovery
    }

    #[test]
    fn a_voter_that_may_have_forgotten_a_later_term_does_not_confirm_a_leader() {
        let mut recovery = heard_from(&[1, 2, 3]);
        assert!(recovery.has_found_latest_leader(NodeId(6)));
        recovery
            .take(NodeId(3), RecoveryResponse { knows_its_term: false, ..response(&recovery, 3) });
        assert!(!recovery.has_found_latest_leader(NodeId(6)));
    }

    #[test]
    fn reports_that_were_never_true_together_confirm_no_leader() {
        assert!(heard_from(&[1, 2, 3, 4]).has_found_latest_leader(NodeId(5)));
        let mut recovery = heard_from(&[1, 2, 3]);
        recovery.take(NodeId(4), response(&recovery, 4));
        assert!(!recovery.has_found_latest_leader(NodeId(5)));
    }
}
