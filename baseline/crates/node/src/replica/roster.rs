//! Who belongs to a group, and the steps by which that follows the map.
//!
//! A newcomer is a learner until it has the log. Then it takes the place of those who leave in
//! one joint step, so the group never depends on a replica that knows nothing.

use std::collections::BTreeSet;

use kore_model::NodeId;
use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roster {
    pub voters: BTreeSet<NodeId>,
    /// During a joint step, the voters before it. A majority of each set must agree.
    pub outgoing: BTreeSet<NodeId>,
    pub learners: BTreeSet<NodeId>,
}

impl Roster {
    pub fn of(voters: &[NodeId]) -> Self {
        Self { voters: voters.iter().copied().collect(), ..Self::default() }
    }

    /// The next roster on the way to `target`, if a step can be taken now.
    pub fn step(&self, target: &[NodeId], caught_up: impl Fn(NodeId) -> bool) -> Option<Self> {
        let target = Self::of(target).voters;
        let newcomers: BTreeSet<_> = target.difference(&self.voters).copied().collect();
        if !self.outgoing.is_empty() {
            Some(Self { outgoing: BTreeSet::new(), ..self.clone() })
        } else if let Some(&node) = newcomers.symmetric_difference(&self.learners).next() {
            // One at a time, for Raft would make a joint step of two.
            Some(Self { learners: &self.learners ^ &BTreeSet::from([node]), ..self.clone() })
        } else if target != self.voters && newcomers.iter().copied().all(caught_up) {
            Some(Self { voters: target, outgoing: self.voters.clone(), learners: BTreeSet::new() })
        } else {
            None
        }
    }

    /// The step to `next`, in Raft's terms.
    pub fn change_to(&self, next: &Self) -> ConfChangeV2 {
        let members = |roster: &Self| &roster.voters | &roster.learners;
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

impl From<&Roster> for ConfState {
    fn from(roster: &Roster) -> Self {
        let ids = |nodes: &BTreeSet<NodeId>| nodes.iter().map(|node| node.0.into()).collect();
        Self {
            voters: ids(&roster.voters),
            voters_outgoing: ids(&roster.outgoing),
            learners: ids(&roster.learners),
            ..Self::default()
        }
    }
}
