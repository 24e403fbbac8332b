//! A variant of Raft's ReadIndex in which the client counts the quorum, so that a get takes one
//! round trip.
//!
//! The client asks the leader for the row and, at the same time, asks followers for their terms. If
//! a quorum was in no later term than the leader's at some time after the get began, then no later
//! leader had committed anything when it began, and the row is linearizable. No clock is involved.
//!
//! - Every report must have been requested after the get began, and counts only for that get.
//! - The quorum is of the membership that the leader reports, because the client's map may be out
//!   of date.
//! - A report counts only if the follower and the leader have accepted each other's incarnation,
//!   just as they must to exchange a message. Otherwise a node's fenced original could answer in
//!   place of its clone.
//!
//! See `journal/one-round-trip-reads.md`.

use serde::{Deserialize, Serialize};

use crate::{NodeId, Row, Term};

/// A row that a leader has read without checking that it is still the leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnconfirmedRead {
    pub row: Option<Row>,
    /// The leader's own term, and the incarnations that it has accepted of the voters.
    pub leader: TermReport,
    pub voters: Vec<NodeId>,
    /// During a joint change of membership, the voters before it. Otherwise it is empty.
    pub outgoing: Vec<NodeId>,
}

/// The latest term that a replica has been in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermReport {
    pub node: NodeId,
    pub term: Term,
    /// This node's own incarnation, and the one that it has accepted of each other node in the
    /// group.
    pub incarnations: Vec<NodeIncarnation>,
}

/// One life of a node's process, from a start to a stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeIncarnation {
    pub node: NodeId,
    pub incarnation: u64,
}

impl UnconfirmedRead {
    /// Whether these followers' reports and the leader make a quorum, so that the row is
    /// linearizable.
    pub fn is_confirmed_by(&self, reports: &[TermReport]) -> bool {
        let agrees = |voter: &&NodeId| {
            **voter == self.leader.node
                || reports.iter().any(|it| it.node == **voter && it.confirms(&self.leader))
        };
        let has_majority =
            |voters: &[NodeId]| voters.iter().filter(agrees).count() > voters.len() / 2;
        has_majority(&self.voters) && (self.outgoing.is_empty() || has_majority(&self.outgoing))
    }
}

impl TermReport {
    /// Returns a report that lists the nodes but not yet their incarnations, which a worker does
    /// not know. [`Self::set_incarnations`] must fill them in before the report leaves the node.
    pub fn new(node: NodeId, term: Term, others: impl IntoIterator<Item = NodeId>) -> Self {
        let nodes = others.into_iter().filter(|&it| it != node).chain([node]);
        Self {
            node,
            term,
            incarnations: nodes.map(|node| NodeIncarnation { node, incarnation: 0 }).collect(),
        }
    }

    /// Fills in each node's accepted incarnation, and removes the nodes that have none.
    pub fn set_incarnations(&mut self, accepted: impl Fn(NodeId) -> Option<u64>) {
        self.incarnations
            .retain_mut(|it| accepted(it.node).map(|found| it.incarnation = found).is_some());
    }

    fn confirms(&self, leader: &Self) -> bool {
        let is_same_incarnation = |node| {
            self.incarnation_of(node).is_some_and(|it| leader.incarnation_of(node) == Some(it))
        };
        self.term <= leader.term
            && is_same_incarnation(self.node)
            && is_same_incarnation(leader.node)
    }

    fn incarnation_of(&self, node: NodeId) -> Option<&NodeIncarnation> {
        self.incarnations.iter().find(|it| it.node == node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TERM: Term = Term(7);

    fn report(node: u32, term: Term) -> TermReport {
        let mut report = TermReport::new(NodeId(node), term, (1..=5).map(NodeId));
        report.set_incarnations(|node| Some(node.0.into()));
        report
    }

    /// By node 1.
    fn read(voters: &[u32], outgoing: &[u32]) -> UnconfirmedRead {
        let [voters, outgoing] =
            [voters, outgoing].map(|it| it.iter().copied().map(NodeId).collect());
        UnconfirmedRead { row: None, leader: report(1, TERM), voters, outgoing }
    }

    fn is_confirmed(read: &UnconfirmedRead, by: &[u32]) -> bool {
        read.is_confirmed_by(&by.iter().map(|&node| report(node, TERM)).collect::<Vec<_>>())
    }

    #[test]
    fn a_read_takes_a_majority_of_the_leaders_voters_each_counted_once() {
        let (three, five) = (read(&[1, 2, 3], &[]), read(&[1, 2, 3, 4, 5], &[]));
        assert!(is_confirmed(&read(&[1], &[]), &[]));
        assert!(is_confirmed(&three, &[3]) && is_confirmed(&five, &[3, 4]));
        assert!(!is_confirmed(&three, &[]) && !is_confirmed(&three, &[1, 4, 5]));
        assert!(!is_confirmed(&five, &[3, 3]));
    }

    #[test]
    fn a_joint_membership_takes_both_majorities_and_a_leader_counts_only_where_it_votes() {
        let joint = read(&[3, 4, 5], &[1, 2, 3]);
        assert!(is_confirmed(&joint, &[3, 4]));
        assert!(!is_confirmed(&joint, &[4, 5]) && !is_confirmed(&joint, &[2, 3]));
    }

    #[test]
    fn only_a_later_term_disagrees() {
        let confirms = |term| read(&[1, 2, 3], &[]).is_confirmed_by(&[report(2, term)]);
        assert_eq!([TERM.0 - 1, TERM.0, TERM.0 + 1].map(Term).map(confirms), [true, true, false]);
    }

    #[test]
    fn both_must_name_the_same_incarnation_of_each() {
        for (node, confirms) in [(1, false), (2, false), (3, true)] {
            for incarnation in [None, Some(99)] {
                let mut report = report(2, TERM);
                report.set_incarnations(
                    |it| if it.0 == node { incarnation } else { Some(it.0.into()) },
                );
                assert_eq!(read(&[1, 2, 3], &[]).is_confirmed_by(&[report]), confirms);
            }
        }
    }
}
