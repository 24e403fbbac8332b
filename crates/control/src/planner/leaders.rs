//! Evens out the work of leading, so that a hot partition gets a node nearly to itself.
//!
//! A handover delays the requests in flight. So loads are averaged over time, balancing starts
//! only when a gap is wide and has lasted, and it then goes on until the gap is narrow.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Instant, NodeId, PartitionId};

use super::outlook::Outlook;
use crate::Move;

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

#[derive(Debug, Default)]
pub(super) struct Leaders {
    measured: Option<Instant>,
    counts: BTreeMap<(PartitionId, NodeId), u64>,
    /// Requests a second, by partition.
    rates: Vec<f64>,
    uneven_since: Option<Instant>,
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
        let is_due = self.uneven_since.is_some_and(|since| now - since >= PATIENCE);
        let moves = self.handovers(if is_due { NARROW } else { WIDE }, outlook);
        self.uneven_since = (!moves.is_empty()).then(|| self.uneven_since.unwrap_or(now));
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
        let mut loads: BTreeMap<_, _> = outlook.available.iter().map(|&it| (it, 0.0)).collect();
        for &(partition, weight) in &weighed {
            let leader = outlook.placement(partition.into()).replicas[0];
            loads.entry(leader).and_modify(|load| *load += weight);
        }
        let gap = gap * loads.values().sum::<f64>() / loads.len() as f64;

        // The lightest first, so that a hot partition stays where it is and the others make way.
        weighed.sort_by(|a, b| a.1.total_cmp(&b.1));
        let handover = |(partition, weight): (PartitionId, f64)| {
            let (group, placement) = (partition.into(), outlook.placement(partition.into()));
            let known = placement.replicas.iter().map(|node| loads.get(node).copied());
            let known: Vec<f64> = known.collect::<Option<_>>()?;
            let idlest = (0..known.len()).min_by(|&a, &b| known[a].total_cmp(&known[b]))?;
            if known[0] - weight <= known[idlest] + gap || !outlook.is_at_rest(group) {
                return None;
            }
            let mut to = placement.replicas.clone();
            loads.insert(to[0], known[0] - weight);
            loads.insert(to[idlest], known[idlest] + weight);
            to.swap(0, idlest);
            Some(Move { group, after: placement.moves, to })
        };
        weighed.into_iter().filter_map(handover).take(HANDOVERS_MAX).collect()
    }
}
