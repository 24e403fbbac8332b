//! Evens out the work of leading, so that a hot partition gets a node nearly to itself.
//!
//! A handover delays the requests in flight. So loads are averaged over time, balancing starts
//! only when a gap is wide and has lasted, and it then goes on until the gap is narrow.
//!
//! A slow node hands over by itself. The map then follows, so that loads are counted where they are
//! and the node's leaders do not all return at once.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Instant, NodeId, PartitionId};

use super::outlook::Outlook;
use crate::{GroupId, Move};

/// How long a change of load takes to show for the most part.
const MEMORY: Duration = Duration::from_secs(4);
/// Requests a second that a node's fair share of idle partitions counts for. So those are shared
/// out too, and a load that no node would notice moves nothing.
const IDLE_RATE: f64 = 5000.0;
/// Gaps between two nodes, as parts of the mean load.
const WIDE: f64 = 0.3;
const NARROW: f64 = 0.1;
/// How long a gap must stay wide.
const PATIENCE: Duration = Duration::from_secs(4);
const HANDOVERS_MAX: usize = 32;
/// The most that one node is given in one plan. Each handover holds up its partition's requests.
const HANDOVERS_TO_ONE_MAX: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Leaders {
    measured: Option<Instant>,
    counts: BTreeMap<(PartitionId, NodeId), u64>,
    /// Requests a second, by partition.
    rates: Vec<f64>,
    uneven_since: Option<Instant>,
    /// Whether to balance without waiting for [`PATIENCE`].
    is_urgent: bool,
}

impl Leaders {
    pub fn measure(&mut self, now: Instant, outlook: &Outlook) {
        let span = self.measured.replace(now).map_or(0.0, |last| (now - last).as_secs_f64());
        let earlier = std::mem::take(&mut self.counts);
        self.rates.resize(outlook.map.partitions.len(), 0.0);
        for (partition, rate) in (0..).map(PartitionId).zip(&mut self.rates) {
            let mut served = 0;
            for node in outlook.placement(partition.into()).holders() {
                let Some(condition) = outlook.condition(node, partition.into()) else { continue };
                let before = earlier.get(&(partition, node));
                served += before.map_or(0, |&before| condition.requests.saturating_sub(before));
                self.counts.insert((partition, node), condition.requests);
            }
            *rate += (served as f64 - *rate * span) / (MEMORY.as_secs_f64() + span);
        }
    }

    pub fn plan(&mut self, now: Instant, outlook: &Outlook) -> Vec<Move> {
        let moves = follow_demotions(outlook);
        if !moves.is_empty() {
            // They went wherever was quickest, so the gaps that this leaves are no passing noise.
            self.is_urgent = true;
            return moves;
        }
        let is_due =
            self.is_urgent || self.uneven_since.is_some_and(|since| now - since >= PATIENCE);
        let moves = self.handovers(if is_due { NARROW } else { WIDE }, outlook);
        self.uneven_since = (!moves.is_empty()).then(|| self.uneven_since.unwrap_or(now));
        self.is_urgent &= !moves.is_empty();
        if is_due { moves } else { Vec::new() }
    }

    /// Those after which the giver is still busier than the taker was, by `gap`.
    fn handovers(&self, gap: f64, outlook: &Outlook) -> Vec<Move> {
        if !outlook.is_calm() {
            return Vec::new();
        }
        let idle = IDLE_RATE * outlook.available.len() as f64 / self.rates.len() as f64;
        let weighed = (0..).map(PartitionId).zip(self.rates.iter().map(|rate| rate + idle));
        let mut weighed: Vec<_> = weighed.collect();
        let may_lead = outlook.available.iter().filter(|&&node| !outlook.is_demoted(node));
        let mut loads: BTreeMap<_, _> = may_lead.map(|&it| (it, 0.0)).collect();
        for &(partition, weight) in &weighed {
            let leader = outlook.placement(partition.into()).replicas[0];
            loads.entry(leader).and_modify(|load| *load += weight);
        }
        let gap = gap * loads.values().sum::<f64>() / loads.len() as f64;

        // The lightest first, so that a hot partition stays where it is and the others make way.
        weighed.sort_by(|a, b| a.1.total_cmp(&b.1));
        let mut given: BTreeMap<NodeId, usize> = BTreeMap::new();
        let handover = |(partition, weight): (PartitionId, f64)| {
            let (group, placement) = (partition.into(), outlook.placement(partition.into()));
            let giver = placement.replicas[0];
            let takers = placement.replicas.iter().filter_map(|it| Some((*it, *loads.get(it)?)));
            let (taker, least) = takers.min_by(|a, b| a.1.total_cmp(&b.1))?;
            let (left, taken) = (loads.get(&giver)? - weight, given.entry(taker).or_default());
            let is_available = |node| outlook.available.contains(node);
            if left <= least + gap
                || *taken == HANDOVERS_TO_ONE_MAX
                || !placement.replicas.iter().all(is_available)
                || !outlook.is_at_rest(group)
            {
                return None;
            }
            *taken += 1;
            loads.extend([(giver, left), (taker, least + weight)]);
            prefer(taker, group, outlook)
        };
        weighed.into_iter().filter_map(handover).take(HANDOVERS_MAX).collect()
    }
}

/// Prefers the replicas that have taken over from a demoted node.
fn follow_demotions(outlook: &Outlook) -> Vec<Move> {
    let vacated = outlook.map.groups().filter(|(group, placement)| {
        group.partition().is_some()
            && outlook.is_demoted(placement.replicas[0])
            && outlook.is_at_rest(*group)
    });
    let follow = |(group, _)| {
        prefer(outlook.leader(group).filter(|&it| !outlook.is_demoted(it))?, group, outlook)
    };
    vacated.filter_map(follow).collect()
}

/// The move that makes one of the group's replicas its preferred leader.
fn prefer(node: NodeId, group: GroupId, outlook: &Outlook) -> Option<Move> {
    let placement = outlook.placement(group);
    let mut to = placement.replicas.clone();
    to.swap(0, placement.replicas.iter().position(|&it| it == node)?);
    Some(Move { group, after: placement.moves, to })
}
