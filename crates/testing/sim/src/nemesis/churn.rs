//! Changes of membership: an operator adds, drains and removes nodes at random moments, and nodes
//! die.

use std::time::Duration;

use kore_control::{GroupId, MetadataChange, NodeState, PlacementChange};
use kore_model::{NodeId, RaftGroupId};
use tracing::info;

use super::{Fault, Nemesis};
use crate::{Cluster, HostId};

pub(super) const CHURN: [Fault; 8] = {
    use Fault::*;
    [AddNode, Drain, Undrain, Remove, ChooseVoters, Death, PlannedStop, MoveToFounder]
};

impl Nemesis {
    /// Gives a partition back to the founders that have left it, or first takes it from them. The
    /// volume of a present replica is then often late.
    pub(super) fn move_to_founder(&mut self, cluster: &mut Cluster, span: Duration) {
        let group =
            RaftGroupId(self.rng.within(0..cluster.shape().settings.layout().group_count())).into();
        let Some(placement) = cluster.map().placement(group).cloned() else { return };
        let has_left = placement.founders.iter().any(|&node| !placement.is_held_by(node));
        if !has_left {
            let others = cluster.map().nodes().map(|(node, _)| node);
            let others: Vec<_> = others.filter(|&node| !placement.is_held_by(node)).collect();
            self.start_move(cluster, group, &others);
        }
        let after = if has_left { Duration::ZERO } else { span + Duration::from_secs(2) };
        self.then(after, move |nemesis, cluster| {
            nemesis.start_move(cluster, group, &placement.founders);
            let replicas = cluster.map().placement(group).map(|it| it.replicas.clone());
            let voter = nemesis.rng.pick_if_any(&replicas.unwrap_or_default());
            if let Some(voter) = voter.filter(|_| nemesis.rng.percent(50)) {
                nemesis.boot_without_volume(cluster, cluster.host_of(voter), span);
            }
        });
    }

    /// Moves the group to as many of these nodes as are available, and keeps its other replicas.
    fn start_move(&mut self, cluster: &mut Cluster, group: GroupId, nodes: &[NodeId]) {
        let map = cluster.map();
        let Some(placement) = map.placement(group) else { return };
        let is_available =
            |node: &&NodeId| map.members.get(node).is_some_and(|it| it.is_available());
        let kept = placement.replicas.iter().filter(|node| !nodes.contains(node));
        let to = nodes.iter().filter(is_available).chain(kept).take(placement.replicas.len());
        let change = PlacementChange { group, after: placement.moves, to: to.copied().collect() };
        let is_whole = change.to.len() == placement.replicas.len();
        if let Some(&leader) = cluster.leaders(GroupId::Control).first().filter(|_| is_whole) {
            info!("the nemesis plans {change:?}");
            cluster.alter_cluster(
                leader,
                self.rng.bits(),
                MetadataChange::StartMoves(vec![change]),
            );
        }
    }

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
        change.into_iter().for_each(|change| self.ask_for(change, cluster));
    }

    pub(super) fn ask_for(&mut self, change: MetadataChange, cluster: &mut Cluster) {
        if let Some(&leader) = cluster.leaders(GroupId::Control).first() {
            info!("the operator asks for {change:?}");
            cluster.alter_cluster(leader, self.rng.bits(), change);
        }
    }
}
