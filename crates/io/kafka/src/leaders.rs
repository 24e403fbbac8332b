//! Finds the leader to which a client is sent for each partition.
//!
//! A node knows the leaders only of the partitions that it has replicas of, so it asks other nodes
//! about the rest, and about those whose leader it cannot hear. A stale answer does no harm,
//! because any replica serves a fetch and forwards a produce.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use kore_control::ClusterMap;
use kore_model::{NodeId, PartitionId, RaftGroupId};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::{Broker, BrokerBackend};

/// How long another node's answer is cached. However many clients ask, other nodes are asked no
/// more often than this.
const CACHE_TTL: Duration = Duration::from_millis(500);
/// A large cluster answers from its map for more partitions than this, or each request for a whole
/// topic would ask hundreds of nodes. The map takes some seconds to show that a node is down.
const ASKED_PARTITIONS_MAX: usize = 64;

/// The leader of each partition that has one.
pub type Leaders = BTreeMap<PartitionId, NodeId>;

/// The leaders that other nodes have reported, and when. It stays locked while they are asked, so
/// concurrent requests share one lookup.
#[derive(Default)]
pub struct LeaderCache(Mutex<BTreeMap<PartitionId, (Instant, Option<NodeId>)>>);

impl<H: BrokerBackend> Broker<H> {
    /// Returns the partitions' leaders. A partition is left out if it has no leader, or if its
    /// leader has no Kafka address.
    pub(crate) async fn leaders(
        &self,
        map: &ClusterMap,
        partitions: BTreeSet<PartitionId>,
    ) -> Leaders {
        let here = self.backend.id();
        let known = self.backend.leaders_known_to(here).await.unwrap_or_default();
        let is_cut_off = known.iter().all(|it| it.leader.is_none());
        let (mut leaders, mut remote) = (Leaders::new(), BTreeSet::new());
        for partition in partitions {
            let Some(placement) = map.placement(map.group_of(partition)) else { continue };
            let is_held = placement.is_held_by(here);
            match self.backend.leader(partition).filter(|_| is_held) {
                Some(leader) => _ = leaders.insert(partition, leader),
                // A client that is told only that there is no leader might never ask another broker.
                // So a node that is cut off names another replica.
                None if is_held && is_cut_off => {
                    let other = live_replicas(map, partition).find(|&node| node != here);
                    leaders.extend(other.map(|it| (partition, it)));
                }
                // If it has a replica, only its link to the leader may be cut.
                None => _ = remote.insert(partition),
            }
        }
        if !remote.is_empty() {
            leaders.extend(self.remote_leaders(map, remote).await);
        }
        leaders.retain(|_, node| map.members.get(node).is_some_and(|it| it.kafka.is_some()));
        leaders
    }

    /// The leaders of the Raft groups that have a replica on a silent node. Only the control group's leader need
    /// have lost touch with that node, so it may be among them. A large cluster looks at a few of the groups that
    /// each such node is meant to lead.
    pub(crate) async fn leaders_beside_silent_nodes(&self, map: &ClusterMap) -> BTreeSet<NodeId> {
        let silent = Vec::from_iter(map.nodes().filter(|(_, it)| it.silent_since.is_some()));
        if silent.is_empty() {
            return BTreeSet::new();
        }
        let (ranks, share) = match map.is_large() {
            true => (1, (ASKED_PARTITIONS_MAX / silent.len()).max(1)),
            false => (usize::MAX, usize::MAX),
        };
        let mut room = BTreeMap::from_iter(silent.iter().map(|it| (it.0, share)));
        let partitions = map.layout().groups().map(RaftGroupId::first_partition).filter(|&it| {
            let replicas = map.placement(map.group_of(it)).into_iter().flat_map(|it| &it.replicas);
            replicas
                .take(ranks)
                .any(|node| room.get_mut(node).filter(|it| **it > 0).map(|it| *it -= 1).is_some())
        });
        let partitions = partitions.collect();
        self.leaders(map, partitions).await.into_values().collect()
    }

    async fn remote_leaders(&self, map: &ClusterMap, partitions: BTreeSet<PartitionId>) -> Leaders {
        if map.is_large() && partitions.len() > ASKED_PARTITIONS_MAX {
            let guess = |it: PartitionId| Some((it, live_replicas(map, it).next()?));
            return partitions.into_iter().filter_map(guess).collect();
        }
        let mut cache = self.leader_cache.0.lock().await;
        cache.retain(|_, (when, _)| when.elapsed() < CACHE_TTL);
        let uncached = partitions.iter().copied().filter(|it| !cache.contains_key(it)).collect();
        let fetched = self.ask_replicas(map, &uncached).await;
        let now = Instant::now();
        cache.extend(uncached.into_iter().map(|it| (it, (now, fetched.get(&it).copied()))));
        partitions.into_iter().filter_map(|it| Some((it, cache[&it].1?))).collect()
    }

    /// Asks a few nodes that together have a replica of every partition. It then asks other
    /// replicas about any partition whose leader is still unknown.
    async fn ask_replicas(&self, map: &ClusterMap, partitions: &BTreeSet<PartitionId>) -> Leaders {
        let (mut leaders, mut asked) = (Leaders::new(), BTreeSet::new());
        loop {
            let mut chosen = BTreeSet::new();
            for &partition in partitions.iter().filter(|it| !leaders.contains_key(it)) {
                if !live_replicas(map, partition).any(|node| chosen.contains(&node)) {
                    chosen.extend(live_replicas(map, partition).find(|node| !asked.contains(node)));
                }
            }
            if chosen.is_empty() {
                return leaders;
            }
            let responses =
                join_all(chosen.iter().map(|&node| self.backend.leaders_known_to(node))).await;
            let mut known: Vec<_> = responses.into_iter().flatten().flatten().collect();
            known.sort_by_key(|it| it.term);
            for (group, leader) in
                known.iter().filter_map(|it| it.group.data_group().zip(it.leader))
            {
                leaders.extend(map.layout().partitions_of(group).map(|it| (it, leader)));
            }
            asked.append(&mut chosen);
        }
    }
}

/// The partition's replicas on nodes that are not known to be silent.
pub fn live_replicas(map: &ClusterMap, partition: PartitionId) -> impl Iterator<Item = NodeId> {
    let all =
        map.placement(map.group_of(partition)).into_iter().flat_map(|it| &it.replicas).copied();
    all.filter(|node| map.members.get(node).is_some_and(|it| it.silent_since.is_none()))
}
