//! Faults in which an address leads to the wrong disk or process: late mounts, clones and swapped
//! addresses.

use std::time::Duration;

use super::Nemesis;
use crate::{Cluster, Endpoint, HostId};

impl Nemesis {
    /// One host, or two at once, boots with an empty directory and has its volume mounted later. The
    /// operator may take a single one for lost.
    pub(super) fn boot_without_volume(
        &mut self,
        cluster: &mut Cluster,
        victim: HostId,
        span: Duration,
    ) {
        // If replicas moved meanwhile, one group could come to depend on both empty directories.
        let other = Some(self.victim(cluster)).filter(|_| !cluster.shape().churns);
        let hosts = self.data_loss.unmount(cluster, victim, other);
        for &host in &hosts {
            cluster[host].is_taken_for_lost = hosts.len() == 1 && self.rng.percent(50);
            self.keep_down(host, span / 20);
            let mounted_after = span.mul_f64(self.rng.within(0.1..2.0));
            self.then(mounted_after, move |nemesis, cluster| {
                nemesis.data_loss.mount(cluster, host)
            });
        }
    }

    /// Starts a clone of the victim. Each peer finds one copy or the other at its address, and
    /// changes its mind a few times. Often the two sides then lose touch.
    pub(super) fn clone_node(&mut self, cluster: &mut Cluster, victim: HostId, span: Duration) {
        let peers: Vec<_> = cluster.hosts().filter(|&host| host != victim).collect();
        let Some(loyal) = self.rng.pick_if_any(&peers) else { return };
        let is_killed = cluster[victim].process().is_none() || self.rng.percent(40);
        let Some(clone) = self.data_loss.start_clone(cluster, victim, is_killed) else { return };
        if is_killed {
            return self.start_two_copies(cluster, [victim, clone], peers, span);
        }
        for &peer in &peers {
            cluster.network.misdirect(peer, victim, clone);
        }
        // The original is not told that it is fenced until this ends.
        let cuts = peers.iter().flat_map(|&peer| [(peer, victim), (victim, peer)]);
        let apart = span.mul_f64(self.rng.within(0.1..1.0));
        self.cut(cluster, cuts.collect(), apart);
        self.then(apart, move |nemesis, cluster| {
            cluster.network.misdirect(loyal, victim, victim);
            if nemesis.rng.percent(70) {
                let rest = peers.into_iter().chain([clone]).filter(|&host| host != loyal);
                let cuts =
                    rest.flat_map(|it| [(it, loyal), (loyal, it), (it, victim), (victim, it)]);
                nemesis.cut(cluster, cuts.collect(), span);
            }
            if nemesis.rng.percent(30) {
                nemesis.stop(cluster, loyal, Cluster::kill, span / 20);
            }
        });
        self.then(apart + span, move |nemesis, cluster| {
            nemesis.data_loss.destroy_clone(cluster, victim);
        });
    }

    /// Two copies of a stopped node's final disk start on the two sides of a cut.
    fn start_two_copies(
        &mut self,
        cluster: &mut Cluster,
        [victim, clone]: [HostId; 2],
        mut peers: Vec<HostId>,
        span: Duration,
    ) {
        peers.retain(|&peer| peer != clone);
        let (mut near, mut far) = (vec![victim], vec![clone]);
        let first = self.rng.within(0..2);
        for (number, peer) in (first..).zip(peers) {
            if number % 2 == 0 {
                near.push(peer);
            } else {
                cluster.network.misdirect(peer, victim, clone);
                far.push(peer);
            }
        }
        self.keep_down(victim, Duration::from_millis(50));
        // The cut lasts long enough for each side to elect a leader and commit.
        let span = span + Duration::from_secs(4);
        // The peers see the process end before they lose sight of its machine.
        self.then(Duration::from_millis(30), move |nemesis, cluster| {
            let pairs = near.iter().flat_map(|&one| far.iter().map(move |&other| (one, other)));
            let cuts = pairs.flat_map(|(one, other)| [(one, other), (other, one)]);
            nemesis.cut(cluster, cuts.collect(), span);
        });
        self.then(span, move |nemesis, cluster| nemesis.data_loss.destroy_clone(cluster, victim));
    }

    /// Two hosts swap their IP addresses, and each party's DNS catches up in its own time.
    pub(super) fn swap_addresses(&mut self, cluster: &mut Cluster, one: HostId, span: Duration) {
        let other = self.victim(cluster);
        if [one, other].contains(&cluster.clone_host()) {
            return;
        }
        let clients = (0..cluster.shape().clients).map(Endpoint::Client);
        for endpoint in cluster.hosts().map(Endpoint::Host).chain(clients) {
            cluster.network.misdirect(endpoint, one, other);
            cluster.network.misdirect(endpoint, other, one);
            let late = span.mul_f64(self.rng.within(0.0..1.0));
            self.undo(late, move |cluster| {
                cluster.network.misdirect(endpoint, one, one);
                cluster.network.misdirect(endpoint, other, other);
            });
        }
    }
}
