//! A group's voters and learners, and the changes by which they follow the cluster map.
//!
//! A new replica is a learner until it has caught up. It then replaces the voters that are leaving
//! in one change, by joint consensus. So the group never depends on a replica with an empty log.

use std::collections::BTreeSet;

use kore_model::NodeId;
use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
};
use serde::{Deserialize, Serialize};

/// A group's voters and learners: Raft's `ConfState`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    pub voters: BTreeSet<NodeId>,
    /// During joint consensus, the old voters. A quorum is then a majority of each set.
    pub outgoing: BTreeSet<NodeId>,
    pub learners: BTreeSet<NodeId>,
}

impl Membership {
    pub fn of(voters: &[NodeId]) -> Self {
        Self { voters: voters.iter().copied().collect(), ..Self::default() }
    }

    pub fn has_voter(&self, node: NodeId) -> bool {
        self.voters.contains(&node) || self.outgoing.contains(&node)
    }

    /// The voters, both new and outgoing.
    pub fn all_voters(&self) -> impl Iterator<Item = NodeId> {
        self.voters.union(&self.outgoing).copied()
    }

    /// Whether `nodes`, which must have no duplicates, are a quorum.
    pub fn has_quorum(&self, nodes: &[NodeId]) -> bool {
        let agrees = |voters: &BTreeSet<NodeId>| {
            nodes.iter().filter(|node| voters.contains(node)).count() > voters.len() / 2
        };
        agrees(&self.voters) && (self.outgoing.is_empty() || agrees(&self.outgoing))
    }

    /// The voters that pass the test, if they are a majority of the new or of the outgoing voters.
    /// Otherwise it is empty.
    pub fn majority_where(&self, test: impl Fn(&NodeId) -> bool) -> Vec<NodeId> {
        let majority = |voters: &BTreeSet<NodeId>| {
            let passing: Vec<_> = voters.iter().copied().filter(&test).collect();
            (passing.len() > voters.len() / 2).then_some(passing)
        };
        majority(&self.voters).or_else(|| majority(&self.outgoing)).unwrap_or_default()
    }

    /// The voters and the learners, for status. During joint consensus it shows the old voters,
    /// because the group needs a majority of them until that ends.
    pub fn voters_and_learners(&self) -> (Vec<NodeId>, Vec<NodeId>) {
        let voters = if self.outgoing.is_empty() { &self.voters } else { &self.outgoing };
        let learners = self.voters.difference(voters).chain(&self.learners);
        (voters.iter().copied().collect(), learners.copied().collect())
    }

    pub fn has_same_voters(&self, other: &Self) -> bool {
        (&self.voters, &self.outgoing) == (&other.voters, &other.outgoing)
    }

    /// The voter that `next` has lost with none in its place, if this membership has so lost `earlier`.
    /// It is forgotten at the next change of voters, or once it has been a learner and is no longer.
    pub fn removed_voter(&self, next: &Self, earlier: Option<NodeId>) -> Option<NodeId> {
        if self.has_same_voters(next) {
            return earlier.filter(|it| next.learners.contains(it) || !self.learners.contains(it));
        }
        let removed = self.outgoing.difference(&next.voters).next().copied();
        removed.filter(|_| next.voters.is_subset(&self.outgoing))
    }

    /// The next membership on the way to `target`, if a change can be made now.
    pub fn step(&self, target: &[NodeId], caught_up: impl Fn(NodeId) -> bool) -> Option<Self> {
        let target = Self::of(target).voters;
        let newcomers: BTreeSet<_> = target.difference(&self.voters).copied().collect();
        if !self.outgoing.is_empty() {
            Some(Self { outgoing: BTreeSet::new(), ..self.clone() })
        } else if let Some(&node) = newcomers.symmetric_difference(&self.learners).next() {
            // Add or remove one learner at a time, because the library would enter joint consensus
            // for two.
            Some(Self { learners: &self.learners ^ &BTreeSet::from([node]), ..self.clone() })
        } else if target != self.voters && newcomers.iter().copied().all(caught_up) {
            Some(Self { voters: target, outgoing: self.voters.clone(), learners: BTreeSet::new() })
        } else {
            None
        }
    }

    /// The library's form of the change from this membership to `next`.
    pub fn change_to(&self, next: &Self) -> ConfChangeV2 {
        let members = |membership: &Self| &membership.voters | &membership.learners;
        let changes = [
            (ConfChangeType::AddNode, &next.voters - &self.voters),
            (ConfChangeType::AddLearnerNode, &next.learners - &self.learners),
            (ConfChangeType::RemoveNode, &members(self) - &members(next)),
        ];
        let singles = changes.into_iter().flat_map(|(change_type, nodes)| {
            nodes.into_iter().map(move |node| ConfChangeSingle {
                change_type,
                node_id: node.0.into(),
                ..Default::default()
            })
        });
        let joint = !next.outgoing.is_empty();
        let transition =
            if joint { ConfChangeTransition::Explicit } else { ConfChangeTransition::Auto };
        ConfChangeV2 { transition, changes: singles.collect(), ..Default::default() }
    }
}

impl From<&Membership> for ConfState {
    fn from(membership: &Membership) -> Self {
        let ids = |nodes: &BTreeSet<NodeId>| nodes.iter().map(|node| node.0.into()).collect();
        Self {
            voters: ids(&membership.voters),
            voters_outgoing: ids(&membership.outgoing),
            learners: ids(&membership.learners),
            ..Self::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn during_joint_consensus_a_majority_of_the_old_voters_counts_too() {
        let old = Membership::of(&[1, 2, 3].map(NodeId));
        let joint = Membership { outgoing: old.voters, ..Membership::of(&[3, 4, 5].map(NodeId)) };
        assert_eq!(joint.majority_where(|node| node.0 <= 2), [1, 2].map(NodeId));
        assert_eq!(joint.majority_where(|node| [1, 5].contains(&node.0)), []);
    }
}
