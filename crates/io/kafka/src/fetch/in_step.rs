//! Keeps consumers off a follower that its leader does not have in step.
//!
//! A follower that is cut off or has a full disk cannot tell "nothing new" from "nothing gets here". Its leader
//! can, so both go by the leader's word: it sends no consumer there, and the follower sends its own back.
//! The word is fetched in the background, so no fetch waits for it, and only while consumers use followers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kore_control::{ClusterMap, GroupId};
use kore_model::{NodeId, PartitionId};
use kore_wire::{NodeStatus, ReplicaStatus};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{Broker, BrokerBackend};

/// A leader is asked again this long after its last answer, at the earliest.
const ASK_AFTER: Duration = Duration::from_secs(2);

/// What each leader last said.
#[derive(Default)]
pub struct LaggingFollowers(Arc<Mutex<BTreeMap<NodeId, LeaderReport>>>);

#[derive(Default)]
struct LeaderReport {
    lagging: BTreeSet<(GroupId, NodeId)>,
    /// Whether the leader is being asked, or has just been.
    is_fresh: bool,
}

impl<H: BrokerBackend> Broker<H> {
    /// Whether the partition's leader has lately called that replica silent or behind.
    pub(super) fn is_lagging(&self, map: &ClusterMap, of: PartitionId, replica: NodeId) -> bool {
        let Some(leader) = self.backend.leader(of).filter(|&it| it != replica) else {
            return false;
        };
        let mut reports = self.lagging_followers.0.lock();
        let report = reports.entry(leader).or_default();
        if !std::mem::replace(&mut report.is_fresh, true) {
            let (reports, status) =
                (self.lagging_followers.0.clone(), self.backend.status_of(leader));
            tokio::spawn(async move {
                let lagging = status.await.map(lagging_followers).unwrap_or_default();
                reports.lock().insert(leader, LeaderReport { lagging, is_fresh: true });
                sleep(ASK_AFTER).await;
                reports.lock().entry(leader).or_default().is_fresh = false;
            });
        }
        report.lagging.contains(&(map.group_of(of), replica))
    }
}

fn lagging_followers(leader: NodeStatus) -> BTreeSet<(GroupId, NodeId)> {
    let of = |ReplicaStatus { group, silent_voters, lagging_voters, learners, .. }| {
        silent_voters.into_iter().chain(lagging_voters).chain(learners).map(move |it| (group, it))
    };
    leader.replicas.into_iter().flat_map(of).collect()
}
