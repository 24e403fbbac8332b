//! The client's cache of each Raft group's leader, and of which nodes seem to be down.
//!
//! Any of it may be stale. A wrong entry costs a refusal or a wait, but never a wrong result.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use kore_control::{ClusterMap, GroupId};
use kore_model::{Instant, NodeId, RaftGroupId, Term};
use kore_wire::{ClusterDescription, Leadership};

use crate::small_map::SmallMap;

/// How many nodes of a large cluster a client chooses from, when any node could answer.
const CONTACTS_MAX: usize = 8;
/// The default number of groups.
const PREFETCHED_ROUTES: usize = 48;

/// The cluster map, with the presumed leaders and the suspected nodes.
#[derive(Debug)]
pub struct Router {
    map: Arc<ClusterMap>,
    control: Route,
    /// Indexed by group. Empty until the partitions have been placed.
    groups: Vec<Route>,
    health: SmallMap<NodeId, NodeHealth>,
}

#[derive(Clone, Copy, Debug)]
struct Route {
    leader: Option<NodeId>,
    /// The highest term in which a leader is known.
    term: Term,
}

#[derive(Clone, Copy, Debug, Default)]
struct NodeHealth {
    last_heard: Instant,
    /// The node went silent or its connection failed, and it has not responded since.
    suspect: bool,
    /// When the first call since its last response was sent. That call may have expired since.
    awaiting_response_since: Option<Instant>,
}

impl Route {
    fn guess(group: impl Into<GroupId>, map: &ClusterMap) -> Self {
        Self { leader: map.likely_leader(group.into()), term: Term(0) }
    }
}

impl Router {
    pub fn new(map: Arc<ClusterMap>) -> Self {
        let control = Route::guess(GroupId::Control, &map);
        let groups = (0..map.placements.len() as u32)
            .map(|it| Route::guess(RaftGroupId(it), &map))
            .collect();
        Self { map, control, groups, health: SmallMap::default() }
    }

    /// Begins to load the routes, so that a call need not wait for its own.
    pub fn prefetch(&self) {
        kore_model::prefetch(&self.groups[..self.groups.len().min(PREFETCHED_ROUTES)]);
    }

    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    /// Returns the group's leader, unless it is unknown, retired or suspected.
    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        let leader = self.route(group)?.leader?;
        let is_member = self.map.members.get(&leader).is_some_and(|member| !member.is_retired());
        (is_member && !self.is_suspect(leader)).then_some(leader)
    }

    /// Returns the nodes to ask about the group: its replicas, and others too if every replica is
    /// suspected. A replica that is leaving counts while it is said to lead, for only its own
    /// response can end a suspicion of it.
    pub fn nodes_to_ask(&self, group: GroupId) -> Vec<NodeId> {
        match self.map.placement(group).map(|placement| &placement.replicas) {
            Some(replicas) if replicas.iter().any(|&node| !self.is_suspect(node)) => {
                let leader = self.route(group).and_then(|route| route.leader);
                let is_leaving = |node: &NodeId| {
                    self.map.placement(group).is_some_and(|it| it.leaving.contains(node))
                        && !self.map.is_retired(*node)
                };
                replicas.iter().copied().chain(leader.filter(is_leaving)).collect()
            }
            replicas => {
                let mut nodes = self.contacts();
                let others = replicas.into_iter().flatten().filter(|it| !nodes.contains(it));
                nodes.extend(others.collect::<Vec<_>>());
                nodes
            }
        }
    }

    /// Returns the nodes to ask when any will do. In a large cluster they are a few that have
    /// answered us, if there are any, so that asking opens no new connection.
    pub fn contacts(&self) -> Vec<NodeId> {
        let is_contact = |(&node, health): (&NodeId, &NodeHealth)| {
            (!health.suspect && !self.map.is_retired(node)).then_some(node)
        };
        let mut known: Vec<_> = self.health.iter().filter_map(is_contact).collect();
        if known.is_empty() || !self.map.is_large() {
            return self.map.nodes().map(|(node, _)| node).collect();
        }
        // The latest to answer differ from one client to the next, which the lowest IDs would not.
        known.sort_by_key(|&node| Reverse(self.last_heard(node)));
        known.truncate(CONTACTS_MAX);
        known
    }

    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.health.get(&node).is_some_and(|health| health.suspect)
    }

    /// The suspected members that still lead a group, for all that is known.
    pub fn suspected_leaders(&self) -> BTreeSet<NodeId> {
        let leaders = self.groups.iter().chain([&self.control]).filter_map(|route| route.leader);
        leaders.filter(|&it| self.is_suspect(it) && !self.map.is_retired(it)).collect()
    }

    pub fn last_heard(&self, node: NodeId) -> Instant {
        self.health.get(&node).map_or(Instant(0), |health| health.last_heard)
    }

    pub fn suspect(&mut self, node: NodeId) {
        let health = self.health.get_or_default(node);
        (health.suspect, health.awaiting_response_since) = (true, None);
    }

    /// Records that a call is sent to the node. Returns since when a response from it has been due.
    pub fn expect_response(&mut self, now: Instant, node: NodeId) -> Instant {
        *self.health.get_or_default(node).awaiting_response_since.get_or_insert(now)
    }

    pub fn awaiting_response_since(&self, node: NodeId) -> Option<Instant> {
        self.health.get(&node)?.awaiting_response_since
    }

    /// Records a response from the node. Returns whether the node had been suspected.
    pub fn note_response(&mut self, now: Instant, node: NodeId) -> bool {
        let heard = NodeHealth { last_heard: now, ..NodeHealth::default() };
        std::mem::replace(self.health.get_or_default(node), heard).suspect
    }

    /// Handles `node`'s response that it does not lead the group. Returns whether it was the cached
    /// leader.
    pub fn redirect(&mut self, node: NodeId, group: GroupId, hint: Option<NodeId>) -> bool {
        let route = self.route_mut(group).filter(|route| route.leader == Some(node));
        route.map(|route| route.leader = hint.filter(|&hint| hint != node)).is_some()
    }

    /// Applies newer leaderships. A node that has just won an election is no longer suspected.
    pub fn apply_leader_updates(&mut self, reporter: NodeId, updates: Vec<Leadership>) {
        for leadership in updates {
            if self.route(leadership.group).is_some_and(|route| leadership.term > route.term) {
                self.apply_leadership(reporter, leadership);
                if let Some(health) = leadership.leader.and_then(|it| self.health.get_mut(&it)) {
                    health.suspect = false;
                }
            }
        }
    }

    pub fn learn(&mut self, description: ClusterDescription) {
        if let Some(map) = description.map.filter(|map| map.version > self.map.version) {
            let newly_placed = self.groups.len() as u32..map.placements.len() as u32;
            self.groups.extend(newly_placed.map(|it| Route::guess(RaftGroupId(it), &map)));
            self.map = map;
            if self.map.is_large() {
                self.avoid_silent_nodes();
            }
        }
        // A call that waits for the latest map is never redirected by a node that has left the
        // control group, so that case is detected here.
        if !description.leaders.iter().any(|it| it.group == GroupId::Control && it.term > Term(0)) {
            self.redirect(description.node, GroupId::Control, None);
        }
        for leadership in description.leaders {
            self.apply_leadership(description.node, leadership);
        }
    }

    /// Routes round the nodes that the map has as silent. When a rack is down, finding that out for
    /// ourselves would cost a timeout for each of its nodes. A wrong guess costs one redirect.
    fn avoid_silent_nodes(&mut self) {
        for (group, route) in (0..).map(RaftGroupId).zip(&mut self.groups) {
            if route.leader.is_some_and(|leader| self.map.is_silent(leader)) {
                route.leader = self.map.likely_leader(group.into());
            }
        }
    }

    /// Applies one node's report of a leader.
    /// - A follower's report counts only for a newer term, because it may not know that its leader
    ///   has died or stepped down.
    /// - A node's report about itself counts unless a better candidate is known.
    /// - A node that is in an election still gets calls, because it will know the winner.
    fn apply_leadership(
        &mut self,
        reporter: NodeId,
        Leadership { group, leader, term }: Leadership,
    ) {
        let vacant = leader == Some(reporter) && self.leader(group).is_none();
        let Some(route) = self.route_mut(group) else { return };
        if vacant || (leader.is_some() && term > route.term) {
            *route = Route { leader, term };
        } else if route.leader == Some(reporter) && term == route.term {
            route.leader = leader;
        }
    }

    fn route(&self, group: GroupId) -> Option<&Route> {
        group.data_group().map_or(Some(&self.control), |p| self.groups.get(p.0 as usize))
    }

    fn route_mut(&mut self, group: GroupId) -> Option<&mut Route> {
        group.data_group().map_or(Some(&mut self.control), |p| self.groups.get_mut(p.0 as usize))
    }
}
