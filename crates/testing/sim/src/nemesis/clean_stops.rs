//! Clean stops while other nodes are away, and old copies of the disks that they leave.

use std::time::Duration;

use super::{Fault, Nemesis, Stop};
use crate::rng::SimRng;
use crate::{Cluster, HostId};

/// Long enough for a node to count a silent peer as absent.
const ABSENCE: Duration = Duration::from_millis(400);
/// Long enough for a sound disk to record a stop.
const STOPPING: Duration = Duration::from_millis(100);

impl Nemesis {
    /// A nemesis whose faults are mostly clean stops, and what could make them unsafe.
    pub fn of_clean_stops(rng: SimRng, cluster: &Cluster) -> Self {
        use Fault::*;
        let mut mix = vec![CleanStop, CleanStop, CleanStopMany, Kill, PowerCut, Isolate, CutPair];
        let shape = cluster.shape();
        if shape.forgetful_max() > 0 {
            mix.extend([CleanStopTrap, CleanStopTrap, OldDisk]);
            mix.extend(shape.has_identity_faults.then_some(ClonedNode));
        }
        Self { mix, ..Self::new(rng, cluster) }
    }

    /// The process may be killed before it has finished, and its machine may then be switched off.
    pub(super) fn stop_cleanly(&mut self, cluster: &mut Cluster, host: HostId, span: Duration) {
        cluster.finish_stopping(host);
        self.keep_down(host, STOPPING + span);
        let how = self.rng.pick(&[Cluster::kill as Stop, Cluster::cut_power]);
        let early = self.rng.micros(10..5000);
        let after = self.rng.pick(&[early, STOPPING, STOPPING]);
        self.undo(after, move |cluster| how(cluster, host));
    }

    /// Makes about a quarter of the faults upgrades.
    pub fn add_upgrades(&mut self) {
        self.mix.extend(vec![Fault::Upgrade; self.mix.len().div_ceil(3)]);
    }

    /// All hosts prepare for a quick start. They then restart together, unless the preparation lapses.
    pub(super) fn upgrade(&mut self, cluster: &mut Cluster, span: Duration) {
        let lapses = self.rng.percent(30);
        for host in cluster.hosts() {
            cluster.prepare_quick_start(host, true);
            let after = span + self.rng.micros(10..20_000);
            self.then(after, move |nemesis, cluster| {
                if lapses {
                    cluster.prepare_quick_start(host, false);
                } else {
                    nemesis.stop_cleanly(cluster, host, STOPPING);
                }
            });
        }
    }

    /// One host dies, and the others are then stopped. They come back before it does.
    pub(super) fn stop_all_cleanly(&mut self, cluster: &mut Cluster, dead: HostId, span: Duration) {
        self.stop(cluster, dead, Cluster::cut_power, span + Duration::from_secs(4));
        for host in cluster.hosts().filter(|&host| host != dead) {
            let after = ABSENCE + self.rng.millis(1..500);
            self.then(after, move |nemesis, cluster| nemesis.stop_cleanly(cluster, host, span / 4));
        }
    }

    /// A host stops while one peer is away, and its disk is copied. It runs again while either peer
    /// is away, and then gets the copy back, and the other peer goes away.
    pub(super) fn begin_clean_stop_trap(&mut self, cluster: &mut Cluster) {
        let placement = self.rng.pick(&cluster.map().placements.iter().collect::<Vec<_>>());
        let mut cast: Vec<_> = placement.replicas.iter().map(|&it| cluster.host_of(it)).collect();
        let first = self.rng.within(0..cast.len());
        cast.rotate_left(first);
        let [forgets, one, other, ..] = cast[..] else { return };
        let apart = move |host| [(host, forgets), (forgets, host), (one, other), (other, one)];
        self.cut(cluster, apart(one).into(), ABSENCE + STOPPING);
        self.then(ABSENCE, move |nemesis, cluster| {
            nemesis.stop_cleanly(cluster, forgets, STOPPING)
        });
        self.then(ABSENCE + 3 * STOPPING / 2, move |nemesis, cluster| {
            nemesis.data_loss.copy_disk(cluster, forgets);
            let (misses, knows) = nemesis.rng.pick(&[(one, other), (other, one)]);
            let span = nemesis.rng.millis(3000..4500);
            nemesis.cut(cluster, apart(misses).into(), span);
            nemesis.then(span, move |nemesis, cluster| {
                nemesis.finish_old_disk_trap(cluster, forgets, knows)
            });
        });
    }
}
