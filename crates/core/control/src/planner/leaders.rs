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
use crate::{GroupId, PlacementChange};

/// How long a change of load takes to show for the most part.
const MEMORY: Duration = Duration::from_secs(4);
/// Requests a second that a node's fair share of idle partitions counts for. So those are shared
/// out too, and a load that no node would notice moves nothing.
const IDLE_RATE: f64 = 5000.0;
/// Gaps between two nodes, as parts of the mean load.
const GLARING: f64 = 0.8;
const WIDE: f64 = 0.3;
const NARROW: f64 = 0.1;
/// What it costs to hold a replica of a partition, as a part of what leading it adds. It is an
/// estimate, and matters only for a hot partition, whose followers apply it and serve its readers.
const REPLICA_SHARE: f64 = 0.5;
/// How long a gap must stay wide. A glaring one need only show in two surveys in a row.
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
    was_glaring: bool,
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

    pub fn plan(&mut self, now: Instant, outlook: &Outlook) -> Vec<PlacementChange> {
        let moves = self.follow_takeovers(outlook);
        if !moves.is_empty() {
            // They went wherever was quickest, so the gaps that this leaves are no passing noise.
            self.is_urgent = true;
            return moves;
        }
        let is_glaring = !self.handovers(GLARING, outlook).is_empty();
        self.is_urgent |= std::mem::replace(&mut self.was_glaring, is_glaring) && is_glaring;
        // The loads of a node's absence will end with it, so only the worst of them are evened out.
        if !outlook.is_calm() {
            let moves = if self.is_urgent { self.handovers(WIDE, outlook) } else { Vec::new() };
            (self.is_urgent, self.uneven_since) = (!moves.is_empty(), None);
            return moves;
        }
        let is_due = self.is_urgent || self.uneven_since.is_some_and(|it| now - it >= PATIENCE);
        let moves = self.handovers(if is_due { NARROW } else { WIDE }, outlook);
        self.uneven_since = (!moves.is_empty()).then(|| self.uneven_since.unwrap_or(now));
        self.is_urgent &= !moves.is_empty();
        if is_due { moves } else { Vec::new() }
    }

    /// Prefers the replicas that have taken over from a demoted node. A node that is only absent
    /// keeps its claim, except to a hot partition, which is better left where room is made for it.
    fn follow_takeovers(&self, outlook: &Outlook) -> Vec<PlacementChange> {
        let mean = self.rates.iter().sum::<f64>() / outlook.available.len().max(1) as f64;
        let follow = |(partition, &rate): (u32, &f64)| {
            let group = PartitionId(partition).into();
            let preferred = outlook.placement(group).replicas[0];
            let is_hot = rate > IDLE_RATE.max(mean / 2.0);
            if !(outlook.is_demoted(preferred) || (is_hot && outlook.is_silent(preferred))) {
                return None;
            }
            let leader = outlook.leader(group).filter(|&it| !outlook.is_demoted(it))?;
            outlook.may_change_leader(group).then(|| prefer(leader, group, outlook))?
        };
        (0..).zip(&self.rates).filter_map(follow).collect()
    }

    /// Those after which the giver is still busier than the taker was, by `gap`.
    fn handovers(&self, gap: f64, outlook: &Outlook) -> Vec<PlacementChange> {
        if outlook.map.is_mass_silence() {
            return Vec::new();
        }
        let idle = IDLE_RATE * outlook.available.len() as f64 / self.rates.len() as f64;
        let may_lead = outlook.available.iter().filter(|&&node| !outlook.is_demoted(node));
        let mut loads: BTreeMap<_, _> = may_lead.map(|&it| (it, 0.0)).collect();
        let (mut weighed, mut total) = (Vec::new(), 0.0);
        for (partition, &rate) in (0..).map(PartitionId).zip(&self.rates) {
            let (group, weight) = (partition.into(), rate + idle);
            let replicas = &outlook.placement(group).replicas;
            for &node in replicas {
                loads.entry(node).and_modify(|load| *load += REPLICA_SHARE * rate);
            }
            let is_absent = outlook.is_silent(replicas[0]);
            let leader = if is_absent { outlook.leader(group) } else { Some(replicas[0]) };
            if let Some((leader, load)) = leader.and_then(|it| Some((it, loads.get_mut(&it)?))) {
                (*load, total) = (*load + weight, total + weight);
                weighed.push((group, leader, weight));
            }
        }
        let gap = gap * total / loads.len() as f64;

        // The lightest first, so that a hot partition stays where it is and the others make way.
        weighed.sort_by(|a, b| a.2.total_cmp(&b.2));
        let mut given: BTreeMap<NodeId, usize> = BTreeMap::new();
        let handover = |(group, giver, weight): (GroupId, NodeId, f64)| {
            let replicas = &outlook.placement(group).replicas;
            let takers = replicas.iter().filter_map(|it| Some((*it, *loads.get(it)?)));
            let (taker, least) = takers.min_by(|a, b| a.1.total_cmp(&b.1))?;
            let (left, taken) = (loads[&giver] - weight, given.entry(taker).or_default());
            if left <= least + gap
                || *taken == HANDOVERS_TO_ONE_MAX
                || !outlook.may_change_leader(group)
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

/// The move that makes one of the group's replicas its preferred leader.
fn prefer(node: NodeId, group: GroupId, outlook: &Outlook) -> Option<PlacementChange> {
    let placement = outlook.placement(group);
    let mut to = placement.replicas.clone();
    to.swap(0, placement.replicas.iter().position(|&it| it == node)?);
    Some(PlacementChange { group, after: placement.moves, to })
}
