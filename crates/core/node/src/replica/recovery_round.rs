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
use serde::{Deserialize, Serialize};

use super::{LogId, Membership};
use crate::{Epoch, Incarnation};

/// Identifies a round. A response that echoes it was made after that round began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RoundId {
    pub incarnation: Incarnation,
    number: u64,
}

/// A replica's answer to a peer that is on probation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RecoveryResponse {
    pub(super) round: RoundId,
    pub(super) incarnation: Incarnation,
    pub(super) term: u64,
    /// Whether the sender is past the first stage of probation, and so has voted in no term that it
    /// has forgotten.
    pub(super) knows_its_term: bool,
    pub(super) last_log_id: LogId,
    /// The version of the sender's map. A newer map may name replicas that we do not know to ask.
    pub(super) map_version: u64,
    /// Whether the sender's log is known to lack what it once held, should the sender be a voter.
    pub(super) incomplete: bool,
    /// Whether the sender's disk is known to be damaged or old, and its replica has yet to catch up.
    pub(super) has_lost_data: bool,
    /// Whether the sender could be elected with its log, at least once its disk is trusted.
    pub(super) could_lead: bool,
    /// The last entry that the sender has applied, and its membership at that entry.
    pub(super) applied: LogId,
    pub(super) membership: Box<Membership>,
    /// The voters of that membership, and of every later one in the sender's log.
    pub(super) logged_voters: Box<[NodeId]>,
    /// Whether the sender leads, no change of membership is under way, and no removed voter could
    /// still be elected.
    pub(super) is_stable_leader: bool,
    /// The number of the group's last move that the sender knows to be finished, whatever its map
    /// says.
    pub(super) arrival: Option<u32>,
    /// The holders by the sender's map. The sender's driver adds the last two epochs that it has of
    /// each, and the asker's saves those before it passes the response on.
    pub holders: Box<[(NodeId, [Option<Epoch>; 2])]>,
}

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
}
