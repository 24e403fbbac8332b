//! The waits after a restart that only an operator ends. Two need `kore cluster trust-disk`:
//!
//! - A replica waits for a member whose disk is lost, and that member cannot be replaced without it.
//!   Its own host must have rebooted, forgotten, been paused for long or been cloned: kills alone get no help.
//!   If a move makes the replica wait even then, the operator gives the member up with `recover`.
//! - The control group's only voter cannot rule out that the group has grown.
//!
//! A group's only replica needs `recover` if it came with a move, and a trusted disk has forgotten its whole log.
//!
//! The wait for the time needs `kore cluster accept-clocks`, unless the clocks are perfect.
//!
//! The history is still judged in full afterwards. No other wait gets any help.

use std::collections::BTreeSet;
use std::time::Duration;

use kore_control::GroupId;
use kore_model::LogIndex;
use kore_node::LocalReplicaStatus;
use tracing::info;

use super::World;
use crate::oracle::Judgement;
use crate::{HostId, lost_majority};

/// How long the operator gives the cluster to get by without a command.
const TIMEOUT: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(100);
/// A host may be in both waits, one after the other.
const ROUNDS: usize = 2;

impl World {
    /// Every fault must be over, so that a trusted replica hears all the disks that are left.
    pub fn end_waits_for_an_operator(&mut self) -> Judgement {
        if self.cluster.map().control.holders().count() == 1 || self.cluster.shape().churns {
            // A process that has only just started reports no replicas. Its map may lack the latest move.
            self.run_for(POLL)?;
        }
        for _ in 0..ROUNDS {
            self.wait_unaided()?;
            for host in self.cluster.hosts() {
                if self.waits_for_an_operator(host) {
                    info!("the operator trusts the disk of {host}");
                    self.cluster.trust_moved_disk(host);
                }
            }
        }
        self.wait_unaided()?;
        let lost = BTreeSet::from_iter(self.cluster.lost_disks());
        if (!lost.is_empty() && self.cluster.hosts().any(|host| self.waits_for_an_operator(host)))
            || self.has_lost_an_only_log()
        {
            info!("the operator gives up {lost:?}");
            lost_majority::recover(self, &lost)?;
        }
        Ok(())
    }

    /// A replacement may commit only after the faults are over, when its host runs from the old volume
    /// again. That node stops, so the operator then does what a lost disk calls for.
    pub(super) fn attend_to_late_replacement(&mut self) -> Judgement {
        let mut nodes = self.cluster.hosts().filter_map(|host| self.cluster[host].node());
        if nodes.any(|node| self.cluster.map().is_replaced(node)) {
            self.cluster.clear_away_retired();
            self.end_waits_for_an_operator()?;
        }
        Ok(())
    }

    /// Every fault must be over, so that the wall clocks are right. A node may come to doubt its time some
    /// seconds after that, once its old readings have timed out.
    pub(crate) fn attend_to_a_doubt(&mut self) -> Judgement {
        let deadline = self.now() + TIMEOUT;
        while !self.cluster.shape().has_perfect_clocks() && self.cluster.host_in_doubt().is_some() {
            if self.now() >= deadline {
                self.cluster.end_a_doubt();
                return self.run_for(20 * POLL);
            }
            self.run_for(POLL)?;
        }
        Ok(())
    }

    /// Trust does not cover such a replica, which cannot know the membership. Its status asks for `recover`.
    fn has_lost_an_only_log(&mut self) -> bool {
        let World { cluster, .. } = self;
        let map = cluster.map().clone();
        let is_lost = |replica: LocalReplicaStatus| {
            let placement = map.placement(replica.group);
            placement.is_some_and(|it| it.moves > 0 && it.holders().count() == 1)
                && replica.last_index == LogIndex(0)
                && replica.recovery.has_lost_majority
        };
        cluster.has_lost_writes && cluster.hosts().flat_map(|it| cluster.status(it)).any(is_lost)
    }

    fn wait_unaided(&mut self) -> Judgement {
        let deadline = self.now() + TIMEOUT;
        while self.may_need_an_operator() && self.now() < deadline {
            self.run_for(POLL)?;
        }
        Ok(())
    }

    fn may_need_an_operator(&mut self) -> bool {
        !self.cluster.lost_disks().is_empty()
            || self.cluster.hosts().any(|host| self.waits_for_an_operator(host))
    }

    fn waits_for_an_operator(&mut self, host: HostId) -> bool {
        let (lost, node) = (self.cluster.lost_disks(), self.cluster[host].node());
        let was_only_killed = self.cluster[host].has_only_been_killed;
        let may_grow = !self.cluster.shape().is_single_node();
        let waits = |replica: &LocalReplicaStatus| {
            let is_alone = replica.group == GroupId::Control && replica.voters == node.as_slice();
            (!was_only_killed && replica.waiting_for.iter().any(|it| lost.contains(it)))
                || (may_grow && is_alone && replica.on_probation && replica.waiting_for.is_empty())
        };
        self.cluster.status(host).iter().any(waits)
    }
}
