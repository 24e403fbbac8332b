//! Changes of membership: an operator adds, drains and removes nodes at random moments, and nodes
//! die.

use std::time::Duration;

use kore_control::{GroupId, MetadataChange, NodeState};
use tracing::info;

use super::{Fault, Nemesis};
use crate::{Cluster, HostId};

pub(super) const CHURN: [Fault; 7] = {
    use Fault::*;
    [AddNode, Drain, Undrain, Remove, ChooseVoters, Death, PlannedStop]
};

impl Nemesis {
    pub(super) fn churn(
        &mut self,
        fault: Fault,
        victim: HostId,
        cluster: &mut Cluster,
        span: Duration,
    ) {
        let members = cluster.map().nodes();
        let (active, leaving): (Vec<_>, Vec<_>) =
            members.partition(|(_, member)| member.state == NodeState::Active);
        let node = cluster[victim].node();
        let is_active = |&host: &HostId| {
            host != cluster.clone_host()
                && active.iter().any(|(node, _)| cluster[host].node() == Some(*node))
        };
        let set = |state| move |node| MetadataChange::SetNodeState { node, state };
        let change = match fault {
            Fault::Drain => node.map(set(NodeState::Draining)),
            Fault::Remove => node.map(set(NodeState::Removing)),
            Fault::Undrain => {
                self.rng.pick_if_any(&leaving).map(|(node, _)| node).map(set(NodeState::Active))
            }
            Fault::ChooseVoters => {
                let mut voters: Vec<_> = active.iter().map(|(node, _)| *node).collect();
                let size = self.rng.pick(&[0, 3, 3, 5]);
                while voters.len() > size {
                    voters.remove(self.rng.within(0..voters.len()));
                }
                Some(MetadataChange::ChooseVoters(voters))
            }
            Fault::AddNode => {
                let spare = self.rng.pick_if_any(&cluster.out_of_service().collect::<Vec<_>>());
                if let Some(host) = spare {
                    cluster.put_in_service(host);
                }
                return;
            }
            Fault::Death if cluster.hosts().filter(is_active).count() > 1 => {
                return cluster.take_out_of_service(victim);
            }
            _ => {
                cluster.begin_stopping(victim);
                return self.then(span / 10, move |nemesis, cluster| {
                    nemesis.stop(cluster, victim, Cluster::kill, span);
                });
            }
        };
        if let Some((&leader, change)) = cluster.leaders(GroupId::Control).first().zip(change) {
            info!("the operator asks for {change:?}");
            cluster.alter_cluster(leader, self.rng.bits(), change);
        }
    }
}
