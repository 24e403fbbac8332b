//! What each node carries at one poll, and to which nodes it could pass its leaders.

use std::collections::{BTreeMap, BTreeSet};

use kore_model::NodeId;

use super::view::PlannerView;
use crate::GroupId;

/// Groups, each with its next leader.
pub(super) type Transfers = Vec<(GroupId, NodeId)>;

const TRANSFERS_MAX: usize = 32;
/// The most leaders that one node is given in one plan. Each transfer delays its partition's
/// requests.
const TRANSFERS_TO_ONE_MAX: usize = 16;

/// The loads of the nodes that may lead, in requests a second.
#[derive(Clone)]
pub(super) struct LeaderLoads<'a> {
    pub view: &'a PlannerView<'a>,
    pub loads: BTreeMap<NodeId, f64>,
    /// The groups that each node could pass on, with their weights, lightest first.
    pub led: BTreeMap<NodeId, Vec<(GroupId, f64)>>,
    /// The mean over the nodes of the weight that they lead.
    pub mean: f64,
    /// The nodes that are given no leader.
    pub closed: BTreeSet<NodeId>,
    /// The nodes that must stay under a load, because they have been found unable to carry it.
    pub limits: BTreeMap<NodeId, f64>,
}

impl LeaderLoads<'_> {
    /// The replicas that could take over the group, with their loads.
    pub fn targets(&self, group: GroupId) -> impl Iterator<Item = (NodeId, f64)> {
        let replicas = self.view.placement(group).replicas.iter().copied();
        let open =
            replicas.filter(move |&it| !self.closed.contains(&it) && self.view.may_lead(it, group));
        open.filter_map(|it| Some((it, *self.loads.get(&it)?)))
    }

    pub fn can_carry(&self, node: NodeId, load: f64) -> bool {
        self.limits.get(&node).is_none_or(|&limit| load < limit)
    }

    /// The transfers after which the source is still busier than the target was, by `gap`.
    pub fn direct_transfers(mut self, gap: f64) -> Transfers {
        let of_node =
            |(node, groups): (NodeId, Vec<_>)| groups.into_iter().map(move |it| (node, it));
        let mut groups: Vec<(NodeId, (GroupId, f64))> =
            std::mem::take(&mut self.led).into_iter().flat_map(of_node).collect();
        // Move the lightest first, so that a hot partition stays where it is and the others leave
        // its node.
        groups.sort_by(|(_, a), (_, b)| a.1.total_cmp(&b.1).then(a.0.cmp(&b.0)));
        let mut given: BTreeMap<NodeId, usize> = BTreeMap::new();
        let transfer = |(source, (group, weight)): (NodeId, (GroupId, f64))| {
            let targets =
                self.targets(group).filter(|&(it, load)| self.can_carry(it, load + weight));
            let (target, least) = targets.min_by(|a, b| a.1.total_cmp(&b.1))?;
            let (left, taken) = (self.loads[&source] - weight, given.entry(target).or_default());
            if left <= least + gap || *taken == TRANSFERS_TO_ONE_MAX {
                return None;
            }
            *taken += 1;
            self.loads.extend([(source, left), (target, least + weight)]);
            Some((group, target))
        };
        groups.into_iter().filter_map(transfer).take(TRANSFERS_MAX).collect()
    }
}
