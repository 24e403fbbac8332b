//! What a worker knows of whether its node's disk has forgotten anything.

use std::collections::BTreeSet;
use std::sync::Arc;

use kore_control::{ClusterMap, GroupId};
use kore_model::NodeId;

use crate::local_message::{DiskEvidence, LocalMessage};
use crate::{DiskState, Epoch, NodeConfig};

/// The evidence for and against the node's disk, from the disk itself, its peers and its operator.
#[derive(Debug)]
pub(crate) struct DiskTrust {
    /// See [`NodeConfig::previous`].
    previous: Option<Epoch>,
    /// Whether the disk is new, or an operator has declared that it is to be trusted.
    pub is_trusted: bool,
    pub evidence: Arc<DiskEvidence>,
    /// The groups that the node founded, and may have left and been given again.
    pub returned: BTreeSet<GroupId>,
    /// The processes of this node that peers had accepted before this one.
    pub accepted_before: BTreeSet<Epoch>,
    /// The peers that this process has heard.
    pub met: BTreeSet<NodeId>,
    /// Damage to the WAL may have taken the node's last map, and no peer has shown otherwise yet.
    pub may_have_lost_map: bool,
    /// See [`LocalMessage::MapChecked`]. A new disk has forgotten no move, and a single node has none.
    pub is_map_checked: bool,
}

impl DiskTrust {
    pub fn new(config: &NodeConfig) -> Self {
        Self {
            previous: config.previous,
            is_trusted: config.disk == DiskState::New,
            evidence: Arc::default(),
            returned: BTreeSet::new(),
            accepted_before: BTreeSet::new(),
            met: BTreeSet::new(),
            may_have_lost_map: false,
            is_map_checked: config.disk == DiskState::New || config.is_single_node,
        }
    }

    /// Whether the disk is known to lack something that an earlier incarnation acted on: the machine
    /// has shown that, or a peer has accepted a later process than the disk knows of.
    pub fn is_old(&self) -> bool {
        self.evidence.is_old || self.has_been_succeeded()
    }

    /// The same, unless an earlier incarnation has since ended the group's probation.
    pub fn is_old_in(&self, group: GroupId) -> bool {
        (self.evidence.is_old && !self.evidence.caught_up.contains(&group))
            || self.has_been_succeeded()
    }

    fn has_been_succeeded(&self) -> bool {
        // If a peer has fenced our last series, the disk's last epoch is that of the clone.
        let last_own = self.evidence.ended_series.or(self.previous);
        let is_unknown = |epoch: &Epoch| {
            Some(*epoch) > last_own && Some(epoch.incarnation) != self.evidence.writer
        };
        self.accepted_before.iter().any(is_unknown)
    }

    pub fn learn(&mut self, message: &LocalMessage) {
        match message {
            LocalMessage::Met(peer) => _ = self.met.insert(*peer),
            LocalMessage::TrustDisk => self.is_trusted = true,
            LocalMessage::DiskEvidence(evidence) => {
                self.returned.clone_from(&evidence.returned);
                self.evidence = Arc::clone(evidence)
            }
            LocalMessage::MapInDoubt => self.may_have_lost_map = true,
            LocalMessage::MapConfirmed => self.may_have_lost_map = false,
            LocalMessage::MapChecked => self.is_map_checked = true,
            _ => {}
        }
    }
}

/// The groups that the `new` map gives the node and the `old` one did not, with their counts of
/// moves.
pub(crate) fn gained_groups<'a>(
    node: NodeId,
    old: Option<&'a ClusterMap>,
    new: &'a ClusterMap,
) -> impl Iterator<Item = (GroupId, u32)> + 'a {
    let was_held =
        move |group| old.and_then(|it| it.placement(group)).is_some_and(|it| it.is_held_by(node));
    let held = new.groups().filter(move |(_, placement)| placement.is_held_by(node));
    held.filter(move |&(group, _)| !was_held(group)).map(|(group, it)| (group, it.moves))
}

/// The gained groups that the node founded, and that the `old` map had placed elsewhere. A node
/// discards a log only on the word of such a map.
pub(crate) fn returned_groups<'a>(
    node: NodeId,
    old: &'a ClusterMap,
    new: &'a ClusterMap,
) -> impl Iterator<Item = GroupId> + 'a {
    let gained = gained_groups(node, Some(old), new).map(|(group, _)| group);
    gained.filter(move |&group| old.placement(group).is_some_and(|it| it.founders.contains(&node)))
}
