//! Plans changes to the map from the nodes' reports on their replicas. See `journal/placement.md`.
//!
//! The planner runs on the control group's leader, and gets [`ReplicaReports`] about once a second.
//! It remembers only timers and load averages, so a new leader simply starts a new planner. A stale
//! planner, or a second one, is harmless, because each move names the placement that it was planned
//! from.

mod capacity;
mod chains;
mod leaders;
mod replicas;
mod view;
mod voters;

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Instant, NodeId, Timestamp};

use self::capacity::NodeRoom;
pub use self::capacity::{Footprint, NodeCapacity};
use self::leaders::LeaderBalancer;
use self::view::PlannerView;
use crate::{ClusterMap, GroupId, MetadataChange, NodeState};

/// A silent node is recorded in the map after this long, so that a quick restart does not change
/// the map.
const SILENCE_THRESHOLD: Duration = Duration::from_secs(3);

/// The result of one poll: the replicas of each node that answered.
pub type ReplicaReports = BTreeMap<NodeId, BTreeMap<GroupId, ReplicaReport>>;

/// What a node reports about one of its replicas.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaReport {
    pub leads: bool,
    /// The group's [`crate::Placement::moves`] in the node's copy of the map.
    pub moves: u32,
    pub voters: Vec<NodeId>,
    /// In joint consensus, the voters that the group is changing to. It needs a majority of them too.
    pub incoming_voters: Vec<NodeId>,
    pub has_learners: bool,
    /// The learners that it may yet make voters, even if their processes have ended.
    pub promotable_learners: Vec<NodeId>,
    /// It takes part in Raft, and has all of the group's state and events on its own disk.
    pub is_complete: bool,
    /// Its node is much slower than its peers, and transfers away any leadership that it gets.
    pub is_demoted: bool,
    /// The number of requests that it has served as leader. The count may restart from 0.
    pub requests: u64,
}

/// Plans replica moves, leader balancing and the control group's voters.
#[derive(Debug, Default)]
pub struct Planner {
    /// Since when each node has missed every poll.
    absent: BTreeMap<NodeId, Instant>,
    leaders: LeaderBalancer,
    capacities: BTreeMap<NodeId, NodeCapacity>,
}

impl Planner {
    /// Takes what the nodes said of their memory and disks, in the poll for the next plan.
    pub fn set_capacities(&mut self, capacities: BTreeMap<NodeId, NodeCapacity>) {
        self.capacities = capacities;
    }

    /// The Raft groups whose repair or drain a planner would leave waiting, because no node has
    /// room.
    pub fn waiting_for_room(
        map: &ClusterMap,
        reports: &ReplicaReports,
        capacities: &BTreeMap<NodeId, NodeCapacity>,
        is_dead: impl Fn(NodeId) -> bool,
    ) -> Vec<GroupId> {
        let view = PlannerView::new(map, reports, is_dead);
        replicas::waiting_for_room(&view, NodeRoom::new(&view, capacities))
    }

    /// Returns the changes to propose. `map` must be no newer than the reports.
    pub fn plan(
        &mut self,
        now: Instant,
        wall: Timestamp,
        map: &ClusterMap,
        reports: &ReplicaReports,
    ) -> Vec<MetadataChange> {
        let mut changes = self.record_liveness(now, wall, map, reports);
        let view = PlannerView::new(map, reports, |node| self.is_dead(node, now, wall, map));

        let moving = map.groups().filter(|(_, placement)| !placement.leaving.is_empty());
        let arrived = moving.filter(|(group, _)| view.is_move_complete(*group));
        let finished: Vec<_> = arrived.map(|(group, it)| (group, it.moves)).collect();
        changes.extend((!finished.is_empty()).then_some(MetadataChange::FinishMoves(finished)));

        let mut moves = replicas::plan(&view, NodeRoom::new(&view, &self.capacities));
        self.leaders.measure(now, &view);
        if moves.is_empty() {
            moves = self.leaders.plan(now, &view);
        }
        moves.extend(voters::plan(&view));
        changes.extend((!moves.is_empty()).then_some(MetadataChange::StartMoves(moves)));

        for (node, member) in map.nodes() {
            if member.state == NodeState::Removing && !view.holders.contains(&node) {
                changes.push(MetadataChange::SetNodeState { node, state: NodeState::Retired });
            }
        }
        changes
    }

    /// Whether the node has been silent for long enough to be replaced. The time in the map lets a
    /// new leader continue the count. Our own timer covers the case that the last leader's clock
    /// was ahead.
    fn is_dead(&self, node: NodeId, now: Instant, wall: Timestamp, map: &ClusterMap) -> bool {
        let times = self.absent.get(&node).zip(map.members[&node].silent_since);
        times.is_some_and(|(&ours, theirs)| {
            (now - ours).max(wall - theirs) >= map.settings.replace_after
        })
    }

    fn record_liveness(
        &mut self,
        now: Instant,
        wall: Timestamp,
        map: &ClusterMap,
        reports: &ReplicaReports,
    ) -> Vec<MetadataChange> {
        self.absent.retain(|node, _| !reports.contains_key(node) && !map.is_retired(*node));
        // A network that heals, or a site that gets its power back, returns its nodes a few at a
        // time. The last of them are not dead just because they are late, so their wait restarts.
        let is_recovering =
            map.is_mass_silence() && reports.keys().any(|&node| map.is_silent(node));
        let mut changes = Vec::new();
        for (node, member) in map.nodes() {
            if reports.contains_key(&node) {
                changes.extend(member.silent_since.map(|_| (node, None)));
                continue;
            } else if is_recovering && member.silent_since.is_some() {
                self.absent.insert(node, now);
                changes.push((node, Some(wall)));
                continue;
            }
            let absence = now - *self.absent.entry(node).or_insert(now);
            if member.silent_since.is_none()
                && absence >= SILENCE_THRESHOLD.min(map.settings.replace_after)
            {
                let since = Timestamp(wall.0.saturating_sub(absence.as_millis() as u64));
                changes.push((node, Some(since)));
            }
        }
        Vec::from_iter((!changes.is_empty()).then_some(MetadataChange::RecordLiveness(changes)))
    }
}
