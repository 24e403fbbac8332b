//! Who is believed to lead each group, and which nodes seem to be gone.
//!
//! All of it is hearsay. A wrong belief costs a refusal or a wait, and never a wrong answer.

use std::collections::BTreeMap;
use std::sync::Arc;

use kore_control::{ClusterMap, GroupId};
use kore_model::{Instant, NodeId};
use kore_wire::{Description, Leadership};

#[derive(Debug)]
pub struct Router {
    map: Arc<ClusterMap>,
    control: Route,
    /// By partition, once the partitions have been placed.
    partitions: Vec<Route>,
    health: BTreeMap<NodeId, Health>,
}

#[derive(Clone, Copy, Debug)]
struct Route {
    leader: Option<NodeId>,
    /// The highest term in which a leader is known of.
    term: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Health {
    heard: Instant,
    /// It fell silent or its connection failed, and it has not been heard since.
    suspect: bool,
}

impl Route {
    fn guess(replicas: &[NodeId]) -> Self {
        Self { leader: replicas.first().copied(), term: 0 }
    }
}

impl Router {
    pub fn new(map: Arc<ClusterMap>) -> Self {
        let control = Route::guess(&map.control.replicas);
        let partitions = map.partitions.iter().map(|p| Route::guess(&p.replicas)).collect();
        Self { map, control, partitions, health: BTreeMap::new() }
    }

    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    /// The group's leader, if it is worth sending to.
    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        let leader = self.route(group)?.leader?;
        let is_member = self.map.members.get(&leader).is_some_and(|member| !member.retired);
        (is_member && !self.is_suspect(leader)).then_some(leader)
    }

    /// The nodes to ask about the group: its replicas, or anyone if those are all gone.
    pub fn informants(&self, group: GroupId) -> Vec<NodeId> {
        match self.map.placement(group).map(|placement| &placement.replicas) {
            Some(replicas) if replicas.iter().any(|&node| !self.is_suspect(node)) => {
                replicas.clone()
            }
            _ => self.map.nodes().map(|(node, _)| node).collect(),
        }
    }

    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.health.get(&node).is_some_and(|health| health.suspect)
    }

    pub fn last_heard(&self, node: NodeId) -> Instant {
        self.health.get(&node).map_or(Instant(0), |health| health.heard)
    }

    pub fn suspect(&mut self, node: NodeId) {
        self.health.entry(node).or_default().suspect = true;
    }

    /// Returns whether that cleared the node of suspicion.
    pub fn hear(&mut self, now: Instant, node: NodeId) -> bool {
        let before = self.health.insert(node, Health { heard: now, suspect: false });
        before.is_some_and(|health| health.suspect)
    }

    /// `node` says that it does not lead. That is old news unless it was believed to.
    pub fn redirect(&mut self, node: NodeId, group: GroupId, hint: Option<NodeId>) {
        if let Some(route) = self.route_mut(group).filter(|route| route.leader == Some(node)) {
            route.leader = hint.filter(|&hint| hint != node);
        }
    }

    pub fn learn(&mut self, description: Description) {
        if let Some(map) = description.map.filter(|map| map.version > self.map.version) {
            let placed = map.partitions.iter().skip(self.partitions.len());
            self.partitions.extend(placed.map(|placement| Route::guess(&placement.replicas)));
            self.map = map;
        }
        for belief in description.leaders {
            self.weigh(description.node, belief);
        }
    }

    /// A follower is believed only about a newer term: it may not know that its leader has died
    /// or stepped down. A node is believed about itself unless there is a better candidate.
    fn weigh(&mut self, witness: NodeId, Leadership { group, leader, term }: Leadership) {
        let vacant = leader == Some(witness) && self.leader(group).is_none();
        let Some(route) = self.route_mut(group) else { return };
        if vacant || (leader.is_some() && term > route.term) {
            *route = Route { leader, term };
        } else if route.leader == Some(witness) && term >= route.term {
            route.leader = leader;
        }
    }

    fn route(&self, group: GroupId) -> Option<&Route> {
        group.partition().map_or(Some(&self.control), |p| self.partitions.get(p.0 as usize))
    }

    fn route_mut(&mut self, group: GroupId) -> Option<&mut Route> {
        group.partition().map_or(Some(&mut self.control), |p| self.partitions.get_mut(p.0 as usize))
    }
}
