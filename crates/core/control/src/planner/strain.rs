//! Relieves nodes that have more load than they can carry. See `journal/strained-nodes.md`.
//!
//! Counts of requests do not show where a node's limit is. A node that has taken over from a failed
//! neighbour may be past it, and so may one whose host has taken half of its cores. Its queues do show
//! it. So a node whose delay is far above the cluster's median is *strained*, and passes a group on at once.
//! So does one that is far over its share, without waiting for its queues to grow.
//!
//! - The group, or one in its place, ends on a node of about the usual load. So the strain does not
//!   just move to a neighbour, as it can when a node is demoted and gives up all its leaders.
//! - A cluster that is slow everywhere, or has little to do, moves nothing.
//! - A node that has been relieved only seems to have room, so for a minute it stays under the load
//!   that strained it.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Instant, NodeId};

use super::loads::{LeaderLoads, Transfers};

/// A node is strained if its delay exceeds so many times the median by this much.
const DELAY_FACTOR: u32 = 2;
const DELAY_MARGIN: Duration = Duration::from_millis(10);
/// A transfer, and then the node's measure of its delay, take about this long to follow a plan.
const RELIEF_PERIOD: Duration = Duration::from_secs(3);
const LIMIT_LIFETIME: Duration = Duration::from_secs(60);
/// No relief leaves a node over the usual load by more than so many groups of the mean weight.
const CEILING_GROUPS: f64 = 1.25;
/// A node is far over its share beyond so many, if that share is under [`FEW_GROUPS`].
const EXCESS_GROUPS: f64 = 1.5;
const FEW_GROUPS: f64 = 6.0;
/// The most groups that one node passes on in one plan.
const CHAINS_MAX: usize = 3;

/// Finds the strained nodes, and plans their relief.
#[derive(Debug, Default)]
pub(super) struct StrainRelief {
    /// Those of the last poll, worst first.
    strained: Vec<NodeId>,
    /// When each node was last relieved of a strain, and the limit on its load since.
    relieved: BTreeMap<NodeId, (Instant, f64)>,
}

impl StrainRelief {
    pub fn set_delays(&mut self, delays: BTreeMap<NodeId, Duration>) {
        let mut delays: Vec<_> = delays.into_iter().map(|(node, delay)| (delay, node)).collect();
        delays.sort_unstable();
        let median = delays.get(delays.len() / 2).map_or(Duration::ZERO, |it| it.0);
        let worst =
            delays.iter().rev().take_while(|it| it.0 > DELAY_FACTOR * median + DELAY_MARGIN);
        self.strained = worst.map(|it| it.1).collect();
    }

    /// Keeps balancing from adding to the nodes that are strained, or lately were.
    pub fn protect(&mut self, now: Instant, loads: &mut LeaderLoads) {
        self.relieved.retain(|_, (at, _)| now - *at < LIMIT_LIFETIME);
        loads.limits.extend(self.relieved.iter().map(|(&node, &(_, limit))| (node, limit)));
        loads
            .limits
            .extend(self.strained.iter().filter_map(|it| Some((*it, *loads.loads.get(it)?))));
    }

    /// A strained node that leads under half of its share has some other trouble, and keeps its groups.
    pub fn plan(&mut self, now: Instant, mut loads: LeaderLoads) -> Transfers {
        let mut nodes: Vec<_> = loads.loads.iter().map(|(&node, &load)| (node, load)).collect();
        nodes.sort_by(|a, b| b.1.total_cmp(&a.1));
        let Some(&(_, median)) = nodes.get(nodes.len() / 2) else { return Transfers::new() };
        let usual = median.min(loads.loads.values().sum::<f64>() / nodes.len() as f64);
        let group = loads.mean * nodes.len() as f64 / loads.view.map.placements.len() as f64;
        let (ceiling, mut transfers) = (usual + CEILING_GROUPS * group, Transfers::new());
        let most = usual + EXCESS_GROUPS * group;
        for &node in &self.strained {
            let led: f64 = loads.led.get(&node).into_iter().flatten().map(|it| it.1).sum();
            let is_due = self.relieved.get(&node).is_none_or(|&(at, _)| now - at >= RELIEF_PERIOD);
            if is_due && led > loads.mean / 2.0 {
                self.relieved.insert(node, (now, loads.loads[&node] - group / 2.0));
                transfers.extend(relieve(node, ceiling, most, &mut loads));
            }
        }
        // Where nodes lead many groups each, a failure spreads them, and balancing moves more at once.
        for (node, _) in nodes {
            if loads.loads[&node] > most && loads.mean < FEW_GROUPS * group {
                transfers.extend(relieve(node, ceiling, most, &mut loads));
            }
        }
        transfers
    }
}

/// Passes on one of the node's groups, and more for as long as its load is above `most`.
fn relieve(node: NodeId, ceiling: f64, most: f64, loads: &mut LeaderLoads) -> Transfers {
    let next =
        |nth| (nth == 0 || loads.loads[&node] > most).then(|| loads.take_chain(node, ceiling))?;
    (0..CHAINS_MAX).map_while(next).flatten().collect()
}
