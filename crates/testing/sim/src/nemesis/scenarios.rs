//! Faults of several steps, in an order that random choice would hardly ever produce.
//!
//! Other faults go on meanwhile, and may spoil a scenario or make it harder.

use std::time::Duration;

use kore_control::GroupId;
use kore_model::RaftGroupId;
use kore_node::Envelope;
use tracing::info;

use super::{Nemesis, Stop};
use crate::{Cluster, Delivery, HostId};

impl Nemesis {
    /// One replica misses what two others commit. Of those, one forgets it and one goes away.
    pub(super) fn begin_old_disk_trap(&mut self, cluster: &mut Cluster) {
        let partition = self.rng.within(0..cluster.map().layout().group_count());
        let replicas = cluster.map().placements[partition as usize].replicas.iter();
        let mut cast: Vec<_> = replicas.map(|&node| cluster.host_of(node)).collect();
        cast.rotate_left(self.rng.within(0..3));
        let [forgets, knows, misses] = cast[..] else { return };
        // A copy of a disk at rest has the very last flush of its process.
        let at_rest = self.rng.percent(50);
        if at_rest {
            self.stop(cluster, forgets, Cluster::kill, Duration::from_millis(400));
        }
        self.then(Duration::from_millis(300), move |nemesis, cluster| {
            nemesis.data_loss.copy_disk(cluster, forgets);
            let (span, apart) = match (at_rest, nemesis.rng.percent(50)) {
                (true, _) => (2500..4000, vec![knows, forgets]),
                (false, true) => (300..800, vec![knows, forgets]),
                (false, false) => (300..2000, vec![knows]),
            };
            let cuts = apart.into_iter().flat_map(|other| [(misses, other), (other, misses)]);
            let span = nemesis.rng.millis(span);
            nemesis.cut(cluster, cuts.collect(), span);
            nemesis.then(span, move |nemesis, cluster| {
                nemesis.finish_old_disk_trap(cluster, forgets, knows)
            });
        });
    }

    pub(super) fn finish_old_disk_trap(
        &mut self,
        cluster: &mut Cluster,
        forgets: HostId,
        knows: HostId,
    ) {
        if self.data_loss.put_back_its_copy(cluster, forgets).is_some() {
            let how = self.rng.pick(&[Cluster::kill as Stop, Cluster::cut_power]);
            let (soon, late) = (self.rng.millis(1..500), self.rng.millis(4000..6000));
            self.keep_down(forgets, soon);
            self.stop(cluster, knows, how, late);
        }
    }

    /// Loses many of the messages between leaders, while every log goes on committing. So intents
    /// linger, and overtake each other.
    pub(super) fn lose_txn_messages(&mut self, cluster: &mut Cluster, span: Duration) {
        self.intercept(cluster, None, span);
    }

    /// Loses every message of one kind, to or from the victim or everywhere. Kinds are counted as they
    /// first appear, so a rare one is as likely as a common one. The victim often restarts meanwhile.
    pub(super) fn lose_one_kind(&mut self, cluster: &mut Cluster, victim: HostId, span: Duration) {
        let (node, lost) = (cluster[victim].node(), self.rng.within(0..12));
        let (to, from) = self.rng.pick(&[(node, None), (None, node), (None, None)]);
        let mut kinds: Vec<Envelope> = Vec::new();
        cluster.network.intercept(move |packet| {
            if to.is_some_and(|it| it != packet.to) || from.is_some_and(|it| it != packet.from) {
                return Delivery::Pass;
            }
            if kinds.len() <= lost && !kinds.iter().any(|it| it.is_like(&packet.envelope)) {
                kinds.push(packet.envelope.clone());
                if kinds.len() > lost {
                    info!("messages like this are lost: {packet:?}");
                }
            }
            let is_lost = kinds.get(lost).is_some_and(|it| it.is_like(&packet.envelope));
            if is_lost { Delivery::Drop } else { Delivery::Pass }
        });
        self.undo(span, |cluster| cluster.network.intercept(|_| Delivery::Pass));
        if self.rng.percent(40) {
            self.stop(cluster, victim, Cluster::kill, span / 20);
        }
    }

    /// A firewall tells some peers that nothing listens at the victim's address, while it runs.
    pub(super) fn refuse_port(&mut self, cluster: &mut Cluster, victim: HostId, span: Duration) {
        let peers = cluster.hosts().filter(|&host| host != victim && self.rng.percent(60));
        let refusals: Vec<_> = peers.map(|peer| (peer, victim)).collect();
        let mut cuts = refusals.clone();
        if self.rng.percent(50) {
            cuts.extend(refusals.iter().map(|&(peer, _)| (victim, peer)));
        }
        self.cut(cluster, cuts, span);
        cluster.network.refusals.extend(&refusals);
        self.undo(span, move |cluster| {
            cluster.network.refusals.retain(|it| !refusals.contains(it))
        });
    }

    /// Pauses a leader while it is replaced. When it resumes, it hears from everyone but its own
    /// followers.
    pub(super) fn wake_deposed_leader(&mut self, cluster: &mut Cluster) {
        let group =
            RaftGroupId(self.rng.within(0..cluster.shape().settings.layout().group_count()));
        let Some(&host) = cluster.leaders(group.into()).first() else { return };
        let sleep = self.rng.millis(1000..2000);
        cluster.pause(host);
        self.undo(sleep, move |cluster| cluster.resume(host));
        self.intercept(cluster, Some((group.into(), host)), sleep + Duration::from_secs(2));
    }

    /// Loses some two-phase commit messages, and every other message to or from the `isolated`
    /// replica.
    fn intercept(
        &mut self,
        cluster: &mut Cluster,
        isolated: Option<(GroupId, HostId)>,
        span: Duration,
    ) {
        let isolated = isolated.and_then(|(group, host)| Some((group, cluster[host].node()?)));
        let (mut rng, percent) = (self.rng.fork(), self.rng.pick(&[20, 40]));
        cluster.network.intercept(move |packet| {
            let group = packet.envelope.group();
            let is_lost = match packet.envelope.commit_message() {
                Some(_) => rng.percent(percent),
                None => [packet.from, packet.to].iter().any(|&end| isolated == Some((group, end))),
            };
            if is_lost { Delivery::Drop } else { Delivery::Pass }
        });
        self.undo(span, |cluster| cluster.network.intercept(|_| Delivery::Pass));
    }
}
