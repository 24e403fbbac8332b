//! Works out how the map should change, from what the nodes say of their replicas.
//!
//! It runs beside the control group's leader, and is handed a [`ReplicaReports`] about once a second. All
//! that it remembers is how long things have been so, so a new leader simply starts a new planner.
//! It may be wrong, late or one of two: its amendments say what they were planned from.

mod leaders;
mod view;
mod replicas;
mod voters;

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Instant, NodeId, Timestamp};

use self::leaders::LeaderBalancer;
use self::view::PlannerView;
use crate::{MetadataChange, ClusterMap, GroupId, NodeState};

/// Silence goes in the map after this long, so that a quick restart leaves the map alone.
const SILENCE_THRESHOLD: Duration = Duration::from_secs(3);

/// The replicas of each node that answered.
pub type ReplicaReports = BTreeMap<NodeId, BTreeMap<GroupId, ReplicaReport>>;

/// What a node says of one replica.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaReport {
    pub leads: bool,
    /// [`crate::Placement::moves`] in the map that it goes by.
    pub moves: u32,
    pub voters: Vec<NodeId>,
    pub has_learners: bool,
    /// It takes part, and has all of the group's state and history on its own disk.
    pub is_complete: bool,
    /// Its node is much slower than its peers, and hands over whatever it is given to lead.
    pub is_demoted: bool,
    /// The requests that it has served as leader. The count may start again.
    pub requests: u64,
}

#[derive(Debug, Default)]
pub struct Planner {
    /// Since when each node has missed every survey.
    absent: BTreeMap<NodeId, Instant>,
    leaders: LeaderBalancer,
}

impl Planner {
    /// `map` must be no newer than the survey.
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

        let mut moves = replicas::plan(&view);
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

    /// The map's time lets a new leader go on where the last left off. Our own is for when that one's
    /// clock was ahead.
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
        let mut changes = Vec::new();
        for (node, member) in map.nodes() {
            if reports.contains_key(&node) {
                changes.extend(member.silent_since.map(|_| (node, None)));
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
