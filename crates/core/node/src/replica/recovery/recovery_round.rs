//! The round in which a replica on probation asks its peers for their terms and the ends of their
//! logs. Its nearest relative is the recovery protocol of Viewstamped Replication.
//!
//! The responses of a round must all have been true at one moment. Only a minority has lost data at
//! any one time, but over a while any replica may. One peer could respond and then catch up from
//! another, which could lose its disk before it responds in turn. So a round counts only the
//! incarnations that were known when it began, and starts again if the set of peers changes.
//!
//! See `journal/old-disks.md`.

use std::collections::BTreeMap;

use kore_model::NodeId;

use crate::Incarnation;
use crate::message::{RecoveryResponse, RoundId};

/// The current round: which peers were asked, and what they have answered.
#[derive(Debug)]
pub(super) struct RecoveryRound {
    pub round: RoundId,
    pub asked: Vec<NodeId>,
    pub responses: BTreeMap<NodeId, RecoveryResponse>,
    /// The last response of each peer that is asked, in any round of this process.
    pub latest: BTreeMap<NodeId, RecoveryResponse>,
    /// The incarnation from which each peer last responded.
    incarnations: BTreeMap<NodeId, Incarnation>,
}

impl RecoveryRound {
    pub fn new(incarnation: Incarnation) -> Self {
        Self {
            round: RoundId { incarnation, number: 0 },
            asked: Vec::new(),
            responses: BTreeMap::new(),
            latest: BTreeMap::new(),
            incarnations: BTreeMap::new(),
        }
    }

    pub fn begin_round(&mut self) {
        self.round.number += 1;
        self.responses.clear();
    }

    /// Sets the peers to be asked, and begins a new round if they have changed.
    pub fn set_peers(&mut self, nodes: Vec<NodeId>) {
        let is_same =
            nodes.len() == self.asked.len() && nodes.iter().all(|it| self.asked.contains(it));
        if !is_same {
            self.latest.retain(|node, _| nodes.contains(node));
            self.asked = nodes;
            self.begin_round();
        }
    }

    /// Records a response. One from a new incarnation begins a new round.
    pub fn record(&mut self, from: NodeId, response: RecoveryResponse) {
        if self.incarnations.insert(from, response.incarnation) != Some(response.incarnation) {
            self.begin_round();
        }
        if response.round.incarnation == self.round.incarnation && self.asked.contains(&from) {
            self.latest.insert(from, response.clone());
        }
        if response.round == self.round {
            self.responses.insert(from, response);
        }
    }

    pub fn unanswered(&self) -> impl Iterator<Item = NodeId> {
        self.asked.iter().copied().filter(|node| !self.responses.contains_key(node))
    }

    /// Whether a stable leader has responded, and no later leader can exist. That is so if every
    /// quorum contains a voter other than `us` that has reported that leader's term.
    pub fn has_found_latest_leader(&self, us: NodeId) -> bool {
        self.responses.values().filter(|response| response.is_stable_leader).any(|leader| {
            let voters = &leader.membership.voters;
            let responses = voters.iter().filter_map(|node| self.responses.get(node));
            let agreeing = responses.filter(|response| response.term == leader.term);
            if voters.contains(&us) {
                agreeing.count() == voters.len() - 1
            } else {
                // Two quorums may share only one voter, so each must be sure of its term.
                agreeing.filter(|response| response.knows_its_term).count() > voters.len() / 2
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{LogId, Membership};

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
            has_lost_data: false,
            could_lead: true,
            applied: LogId::default(),
            membership: Membership::of(&VOTERS).into(),
            logged_voters: VOTERS.into(),
            is_stable_leader: node == 1,
            arrival: None,
            holders: Box::default(),
        }
    }

    /// In a round that began when their incarnations were known.
    fn heard_from(nodes: &[u32]) -> RecoveryRound {
        let mut recovery = RecoveryRound::new(Incarnation(1));
        recovery.set_peers(VOTERS.to_vec());
        for &node in nodes.iter().chain(nodes) {
            recovery.record(NodeId(node), response(&recovery, node));
        }
        recovery
    }

    #[test]
    fn a_voter_that_may_have_forgotten_a_later_term_does_not_confirm_a_leader() {
        let mut recovery = heard_from(&[1, 2, 3]);
        assert!(recovery.has_found_latest_leader(NodeId(6)));
        recovery.record(
            NodeId(3),
            RecoveryResponse { knows_its_term: false, ..response(&recovery, 3) },
        );
        assert!(!recovery.has_found_latest_leader(NodeId(6)));
    }

    #[test]
    fn responses_that_were_never_true_together_confirm_no_leader() {
        assert!(heard_from(&[1, 2, 3, 4]).has_found_latest_leader(NodeId(5)));
        let mut recovery = heard_from(&[1, 2, 3]);
        recovery.record(NodeId(4), response(&recovery, 4));
        assert!(!recovery.has_found_latest_leader(NodeId(5)));
    }

    /// Node 4 may have passed an entry on to a peer that had responded, and then lost its disk.
    #[test]
    fn responses_from_before_a_peer_was_retired_complete_no_round() {
        let mut recovery = heard_from(&[1, 2, 3]);
        let late = response(&recovery, 3);
        recovery.set_peers(VOTERS[..3].to_vec());
        recovery.record(NodeId(3), late);
        assert_eq!(Vec::from_iter(recovery.unanswered()), VOTERS[..3]);
    }
}
