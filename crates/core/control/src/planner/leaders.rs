//! Balances leaders by load, so that a hot Raft group gets a node nearly to itself.
//!
//! A leadership transfer delays the requests in flight, so the balancer has hysteresis. Loads are
//! averaged over time. Balancing starts only when the gap between two nodes has stayed wide, and
//! goes on until it is narrow.
//!
//! A slow node transfers its leaders away by itself. The map then follows, so that loads are
//! counted where they really are, and the node's leaders do not all return at once.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Instant, NodeId, RaftGroupId};

use super::chains::ChainSearch;
use super::view::PlannerView;
use crate::{GroupId, PlacementChange};

/// The time constant of the moving average of each Raft group's request rate.
const RATE_TIME_CONSTANT: Duration = Duration::from_secs(4);
/// A node's fair share of idle Raft groups counts as this many requests a second. So idle groups
/// are balanced too, and a negligible load moves nothing.
const IDLE_RATE: f64 = 5000.0;
/// Gaps between two nodes' loads, as fractions of the mean load. They start balancing at once,
/// start it after [`IMBALANCE_DELAY`], and stop it.
const GAP_URGENT: f64 = 0.8;
const GAP_START: f64 = 0.3;
const GAP_STOP: f64 = 0.1;
/// A chain costs several transfers, so it must gain more than one does.
const GAP_CHAIN: f64 = 0.2;
/// The cost of holding a replica of a Raft group, as a fraction of the extra cost of leading it. It
/// is an estimate. It matters only for a hot group, whose followers apply its log and serve its
/// readers.
const REPLICA_COST: f64 = 0.5;
/// How long a gap must stay above [`GAP_START`]. One above [`GAP_URGENT`] need only show in two
/// polls in a row.
const IMBALANCE_DELAY: Duration = Duration::from_secs(4);
const TRANSFERS_MAX: usize = 32;
const CHAINS_MAX: usize = 4;
/// The most leaders that one node is given in one plan. Each transfer delays its Raft group's
/// requests.
const TRANSFERS_TO_ONE_MAX: usize = 16;

/// Measures each Raft group's load, and plans changes of preferred leader.
#[derive(Debug, Default)]
pub(super) struct LeaderBalancer {
    measured: Option<Instant>,
    /// Each replica's count of requests at the last poll.
    counts: BTreeMap<(RaftGroupId, NodeId), u64>,
    /// Requests a second, by Raft group.
    rates: Vec<f64>,
    uneven_since: Option<Instant>,
    /// Whether to balance without waiting for [`IMBALANCE_DELAY`].
    is_urgent: bool,
    had_urgent_gap: bool,
}

impl LeaderBalancer {
    /// Updates the request rates from the latest reports.
    pub fn measure(&mut self, now: Instant, view: &PlannerView) {
        let span = self.measured.replace(now).map_or(0.0, |last| (now - last).as_secs_f64());
        let earlier = std::mem::take(&mut self.counts);
        self.rates.resize(view.map.placements.len(), 0.0);
        for (group, rate) in (0..).map(RaftGroupId).zip(&mut self.rates) {
            let mut served = 0;
            for node in view.placement(group.into()).holders() {
                let Some(report) = view.report(node, group.into()) else { continue };
                let before = earlier.get(&(group, node));
                served += before.map_or(0, |&before| report.requests.saturating_sub(before));
                self.counts.insert((group, node), report.requests);
            }
            *rate += (served as f64 - *rate * span) / (RATE_TIME_CONSTANT.as_secs_f64() + span);
        }
    }

    pub fn plan(&mut self, now: Instant, view: &PlannerView) -> Vec<PlacementChange> {
        let moves = self.follow_takeovers(view);
        if !moves.is_empty() {
            // These leaders went wherever was quickest, so the imbalance is real, and not noise.
            self.is_urgent = true;
            return moves;
        }
        let has_urgent_gap = !self.transfers(GAP_URGENT, view).is_empty();
        self.is_urgent |=
            std::mem::replace(&mut self.had_urgent_gap, has_urgent_gap) && has_urgent_gap;
        // The imbalance that an absent node causes will end when it returns, so correct only the
        // worst of it.
        if !view.all_holders_answer() {
            let moves = if self.is_urgent { self.transfers(GAP_START, view) } else { Vec::new() };
            (self.is_urgent, self.uneven_since) = (!moves.is_empty(), None);
            return moves;
        }
        let is_due =
            self.is_urgent || self.uneven_since.is_some_and(|it| now - it >= IMBALANCE_DELAY);
        let moves = self.transfers(if is_due { GAP_STOP } else { GAP_START }, view);
        self.uneven_since = (!moves.is_empty()).then(|| self.uneven_since.unwrap_or(now));
        self.is_urgent &= !moves.is_empty();
        if is_due { moves } else { Vec::new() }
    }

    /// Makes the replicas that took over from a demoted node the preferred leaders. A node that is
    /// only absent stays preferred, except for a hot Raft group: that one stays with its new
    /// leader, from which other leaders are then moved away.
    fn follow_takeovers(&self, view: &PlannerView) -> Vec<PlacementChange> {
        let mean = self.rates.iter().sum::<f64>() / view.available.len().max(1) as f64;
        let follow = |(partition, &rate): (u32, &f64)| {
            let group = RaftGroupId(partition).into();
            let preferred = view.placement(group).replicas[0];
            let is_hot = rate > IDLE_RATE.max(mean / 2.0);
            if !(view.is_demoted(preferred) || (is_hot && view.is_silent(preferred))) {
                return None;
            }
            let leader = view.leader(group).filter(|&it| !view.is_demoted(it))?;
            view.may_change_leader(group).then(|| prefer(leader, group, view))?
        };
        (0..).zip(&self.rates).filter_map(follow).collect()
    }

    /// The transfers after which the source is still busier than the target was, by `gap` times the
    /// mean load. If there are none, it looks for [chains](super::chains) of transfers.
    fn transfers(&self, gap: f64, view: &PlannerView) -> Vec<PlacementChange> {
        if view.map.is_mass_silence() {
            return Vec::new();
        }
        let idle = IDLE_RATE * view.available.len() as f64 / self.rates.len() as f64;
        let may_lead = view.available.iter().filter(|&&node| !view.is_demoted(node));
        let mut loads: BTreeMap<_, _> = may_lead.map(|&it| (it, 0.0)).collect();
        let (mut weighed, mut total) = (Vec::new(), 0.0);
        for (raft_group, &rate) in (0..).map(RaftGroupId).zip(&self.rates) {
            let (group, weight) = (raft_group.into(), rate + idle);
            let replicas = &view.placement(group).replicas;
            for &node in replicas {
                loads.entry(node).and_modify(|load| *load += REPLICA_COST * rate);
            }
            let is_absent = view.is_silent(replicas[0]);
            let leader = if is_absent { view.leader(group) } else { Some(replicas[0]) };
            if let Some((leader, load)) = leader.and_then(|it| Some((it, loads.get_mut(&it)?))) {
                (*load, total) = (*load + weight, total + weight);
                weighed.push((group, leader, weight));
            }
        }
        let [gap, chain_gap] = [gap, gap.max(GAP_CHAIN)].map(|it| it * total / loads.len() as f64);

        // Move the lightest first, so that a hot Raft group stays where it is and the others leave
        // its node.
        weighed.sort_by(|a, b| a.2.total_cmp(&b.2));
        let mut given: BTreeMap<NodeId, usize> = BTreeMap::new();
        let transfer = |(group, source, weight): (GroupId, NodeId, f64)| {
            let replicas = &view.placement(group).replicas;
            let targets = replicas.iter().filter_map(|it| Some((*it, *loads.get(it)?)));
            let (target, least) = targets.min_by(|a, b| a.1.total_cmp(&b.1))?;
            let (left, taken) = (loads[&source] - weight, given.entry(target).or_default());
            if left <= least + gap
                || *taken == TRANSFERS_TO_ONE_MAX
                || !view.may_change_leader(group)
            {
                return None;
            }
            *taken += 1;
            loads.extend([(source, left), (target, least + weight)]);
            prefer(target, group, view)
        };
        let direct: Vec<_> =
            weighed.iter().copied().filter_map(transfer).take(TRANSFERS_MAX).collect();
        if !direct.is_empty() {
            return direct;
        }
        let mut search = ChainSearch { view, loads, led: BTreeMap::new() };
        for (group, leader, weight) in weighed.into_iter().filter(|it| view.may_change_leader(it.0))
        {
            search.led.entry(leader).or_default().push((group, weight));
        }
        let links = search.chains(chain_gap).take(CHAINS_MAX).flatten();
        links.filter_map(|(group, target)| prefer(target, group, view)).collect()
    }
}

/// The move that makes one of the group's replicas its preferred leader.
fn prefer(node: NodeId, group: GroupId, view: &PlannerView) -> Option<PlacementChange> {
    let placement = view.placement(group);
    let mut to = placement.replicas.clone();
    to.swap(0, placement.replicas.iter().position(|&it| it == node)?);
    Some(PlacementChange { group, after: placement.moves, to })
}
