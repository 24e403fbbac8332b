//! Chooses the replica for a reader that a leader [redirects](super::follower_reads). See
//! `journal/strained-nodes.md`. Only speed depends on this.
//!
//! - Followers take turns. One that is down or catching up is passed over, since it would keep each
//!   reader waiting for a second, and then send it back.
//! - The leader of a hot partition stands in for such a follower, with a third of the turns. Otherwise
//!   the other follower's readers would double, and all fall behind. It keeps only a few, and none that
//!   is far behind, because their bytes delay its appends.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kore_control::GroupId;
use kore_model::{Instant, NodeId, PartitionId};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::follower_reads::FollowerRotation;
use crate::os::clock;
use crate::shared::node::Node;

/// The most readers that a node keeps in place of followers.
const STAND_INS_MAX: usize = 4;
/// How often a shard is asked which followers are behind, and for how long its answer is used.
const REFRESH_PERIOD: Duration = Duration::from_millis(200);
const ANSWER_LIFETIME: Duration = Duration::from_secs(1);

/// Deals out the readers of the partitions that this node leads.
pub struct Redirector {
    rotation: Mutex<FollowerRotation>,
    stand_ins: Arc<Semaphore>,
    behind: Arc<Mutex<BTreeMap<GroupId, FollowersBehind>>>,
}

#[derive(Default)]
struct FollowersBehind {
    nodes: Vec<NodeId>,
    valid_until: Instant,
    next_refresh: Instant,
}

/// A reader holds this while the leader serves it in place of a follower.
pub type StandIn = Option<OwnedSemaphorePermit>;

/// A partition's replicas, as its leader sees them.
#[derive(Clone, Copy)]
struct Replicas<'a> {
    leader: NodeId,
    followers: &'a [NodeId],
    behind: &'a [NodeId],
}

impl Default for Redirector {
    fn default() -> Self {
        let stand_ins = Arc::new(Semaphore::new(STAND_INS_MAX));
        Self { rotation: Mutex::default(), stand_ins, behind: Arc::default() }
    }
}

impl Redirector {
    /// Returns the follower for a reader, or `None` if it stays until the next review. Slow nodes are
    /// skipped unless the partition is hot: the fewer replicas share its readers, the slower those become.
    pub fn choose(
        &self,
        partition: PartitionId,
        is_far_behind: bool,
        stand_in: &mut StandIn,
        node: &Node,
    ) -> Option<NodeId> {
        let (group, is_hot) = (node.group_of(partition), node.hot_partitions.contains(partition));
        let mut followers = node.view.map().placement(group)?.replicas.clone();
        followers.retain(|&it| it != node.id && (is_hot || !node.view.is_slow(it)));
        let behind = self.followers_behind(group, node).or((!is_hot).then(Vec::new))?;
        let replicas = Replicas { leader: node.id, followers: &followers, behind: &behind };
        self.deal(partition, replicas, is_hot && !is_far_behind, stand_in)
    }

    fn deal(
        &self,
        partition: PartitionId,
        Replicas { leader, followers, behind }: Replicas,
        may_stay: bool,
        stand_in: &mut StandIn,
    ) -> Option<NodeId> {
        let ready: Vec<_> = followers.iter().copied().filter(|it| !behind.contains(it)).collect();
        let mut rotation = self.rotation.lock();
        if ready.is_empty() {
            return rotation.next(partition, followers);
        } else if may_stay && ready.len() < followers.len() {
            stand_in.is_none().then_some(())?;
            if let Ok(permit) = self.stand_ins.clone().try_acquire_owned() {
                let next = rotation.next(partition, &[&ready[..], &ready, &[leader]].concat())?;
                *stand_in = (next == leader).then_some(permit);
                return (next != leader).then_some(next);
            }
        }
        rotation.next(partition, &ready)
    }

    /// Returns `None` unless the group's shard has lately said. It does not wait, or a busy shard would
    /// delay the reader's other partitions.
    fn followers_behind(&self, group: GroupId, node: &Node) -> Option<Vec<NodeId>> {
        let (mut all, now) = (self.behind.lock(), clock::instant());
        let known = all.entry(group).or_default();
        if now >= known.next_refresh {
            known.next_refresh = Instant(u64::MAX);
            let (inbox, all) = (&node.inboxes[node.worker_of(group).0], self.behind.clone());
            tokio::spawn(async move {
                let replica =
                    inbox.status().await.replicas.into_iter().find(|it| it.group == group);
                let nodes = replica.map(|it| [it.silent_voters, it.lagging_voters].concat());
                let (valid_until, next_refresh) = (now + ANSWER_LIFETIME, now + REFRESH_PERIOD);
                let nodes = nodes.unwrap_or_default();
                all.lock().insert(group, FollowersBehind { nodes, valid_until, next_refresh });
            });
        }
        (now < known.valid_until).then(|| known.nodes.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEADER: NodeId = NodeId(1);
    const FOLLOWERS: [NodeId; 2] = [NodeId(2), NodeId(3)];

    /// Reviews each reader once. Returns how many then are at each of the three replicas.
    fn deal(
        to: &Redirector,
        readers: &mut [StandIn],
        behind: &[NodeId],
        may_stay: bool,
    ) -> [usize; 3] {
        let (replicas, mut counts) =
            (Replicas { leader: LEADER, followers: &FOLLOWERS, behind }, [0; 3]);
        for stand_in in readers {
            let server = to.deal(PartitionId(0), replicas, may_stay, stand_in).unwrap_or(LEADER);
            counts[server.0 as usize - 1] += 1;
        }
        counts
    }

    fn readers(count: usize) -> Vec<StandIn> {
        (0..count).map(|_| None).collect()
    }

    #[test]
    fn a_leader_stands_in_for_a_follower_that_is_behind_until_it_has_caught_up() {
        let (redirector, mut readers) = (Redirector::default(), readers(9));
        assert_eq!(deal(&redirector, &mut readers, &FOLLOWERS[1..], true), [3, 6, 0]);
        readers.retain(Option::is_some);
        assert_eq!(deal(&redirector, &mut readers, &FOLLOWERS[1..], true), [3, 0, 0]);
        assert_eq!(deal(&redirector, &mut readers, &[], true)[0], 0);
    }

    #[test]
    fn a_leader_keeps_few_of_a_crowd_and_none_if_they_or_all_its_followers_are_behind() {
        let crowd =
            |behind, may_stay| deal(&Redirector::default(), &mut readers(300), behind, may_stay);
        assert_eq!(crowd(&FOLLOWERS[1..], true), [4, 296, 0]);
        assert_eq!(crowd(&FOLLOWERS[1..], false), [0, 300, 0]);
        assert_eq!(crowd(&FOLLOWERS, true), [0, 150, 150]);
    }
}
