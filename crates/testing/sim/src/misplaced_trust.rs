//! The scenario in which an operator declares a disk trustworthy although it has lost writes.
//!
//! That may lose acknowledged writes, which the oracle forbids. So it comes last in a run, after
//! the history has been checked, and need only pass [`World::converge`] and keep later writes.

use std::time::Duration;

use tracing::info;

use crate::later_writes::{LaterWrites, slow_some_disks};
use crate::oracle::Judgement;
use crate::rng::SimRng;
use crate::traffic::Traffic;
use crate::{HostId, World};

/// Long enough for the others to elect a leader in place of one that is paused.
const ELECTION: Duration = Duration::from_millis(1200);

/// A bare majority of one group commits writes. One of them forgets, the rest go away, and the
/// operator trusts the one that forgot along with those that missed the writes.
pub fn play(world: &mut World, traffic: &mut Traffic, rng: &mut SimRng) -> Judgement {
    let map = world.cluster.map().clone();
    let (group, placement) = rng.pick(&map.groups().collect::<Vec<_>>());
    let mut hosts: Vec<_> =
        placement.replicas.iter().map(|&it| world.cluster.host_of(it)).collect();
    let first = rng.within(0..hosts.len());
    hosts.rotate_left(first);
    let (trusted, away) = hosts.split_at((hosts.len() / 2 + 1).min(hosts.len()));
    let (forgetful, lagging) = (trusted[0], &trusted[1..]);
    info!("{forgetful} is to forget what it commits in {group}, and be trusted");
    world.accept_loss();

    traffic.run_for(rng.millis(10..500), world)?;
    let copy = world.cluster.copy_disk(forgetful);
    lagging.iter().for_each(|&host| world.cluster.kill(host));
    traffic.run_for(rng.millis(500..4000), world)?;
    for _ in 0..rng.within(0..3) {
        let leaders = world.cluster.leaders(group);
        leaders.iter().for_each(|&host| world.cluster.pause(host));
        traffic.run_for(ELECTION, world)?;
        leaders.iter().for_each(|&host| world.cluster.resume(host));
        traffic.run_for(ELECTION, world)?;
    }

    let is_cut_off = rng.percent(30);
    for &host in away {
        if is_cut_off { world.cluster.isolate(host) } else { world.cluster.cut_power(host) }
    }
    match rng.percent(50) {
        true => world.cluster.put_back(forgetful, &copy),
        false => world.cluster.put_back_log(forgetful, &copy),
    }
    slow_some_disks(world, rng);
    trusted.iter().for_each(|&host| world.cluster.start(host));
    traffic.run_for(rng.millis(100..1000), world)?;
    trust(world, trusted);
    traffic.run_for(rng.millis(50..4000), world)?;
    let mut later = LaterWrites::default();
    later.write(30, world)?;

    // Those that kept the lost writes return, and are not left to catch up in peace.
    world.cluster.network.heal();
    away.iter().for_each(|&host| world.cluster.start(host));
    for _ in 0..rng.within(0..4) {
        traffic.run_for(rng.millis(50..1500), world)?;
        later.write(5, world)?;
        let host = rng.pick(&hosts);
        let is_cut_short = world.cluster[host].process().is_some_and(|it| it.is_trust_unanswered);
        world.cluster.cut_power(host);
        world.cluster.start(host);
        // The operator repeats a command that has failed, and never one that has succeeded.
        if is_cut_short {
            trust(world, &[host]);
        }
    }
    world.converge()?;
    later.check(world, rng)?;
    // Otherwise a command that hangs would only be repeated.
    world.expect("each trust-disk succeeds", |world| {
        hosts.iter().filter_map(|&it| world.cluster[it].process()).all(|it| !it.is_trust_unanswered)
    })
}

fn trust(world: &mut World, hosts: &[HostId]) {
    for &host in hosts {
        if world.cluster[host].process().is_some() {
            world.cluster.trust_disk(host);
        }
    }
}
