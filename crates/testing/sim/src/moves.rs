//! A kind of run in which one partition moves again and again, while one host forgets. The nemesis
//! has the same faults, but seldom brings them this close together.

use std::time::Duration;

use kore_control::{GroupId, MetadataChange, PlacementChange};
use kore_model::{NodeId, RaftGroupId};
use tracing::info;

use crate::oracle::Judgement;
use crate::rng::SimRng;
use crate::traffic::Traffic;
use crate::{Delivery, FOR_EVER, Fault, Report, Shape, World};

const P0: GroupId = GroupId::Data(RaftGroupId(0));

pub fn simulate(seed: u64) -> Judgement<Report> {
    let mut rng = SimRng::new(seed);
    let is_lone = rng.percent(50);
    let mut shape = Shape::plain(5, 1);
    shape.settings.replicas = if is_lone { 1 } else { 3 };
    (shape.churns, shape.tick) = (true, 5 * kore_node::TICK);
    shape.settings.replace_after = Duration::from_secs(600);
    let mut world = World::new(shape, rng.bits())?;
    info!("{shape:?}");
    let mut traffic = Traffic::new(rng.fork(), FOR_EVER);
    traffic.run_for(Duration::from_secs(3), &mut world)?;
    let play = if is_lone { return_to_the_founder } else { miss_the_maps };
    let fault = play(&mut world, &mut traffic, &mut rng)?;
    world.recover_and_judge()?;
    Ok(Report {
        runs: 1,
        simulated: world.now(),
        commits: world.history.commits() as u64,
        faults: [(fault, 1)].into(),
        hash: world.cluster.hash(),
        ..Report::default()
    })
}

/// The only replica leaves its founder. As it moves back, its host boots without its volume.
fn return_to_the_founder(
    world: &mut World,
    traffic: &mut Traffic,
    rng: &mut SimRng,
) -> Judgement<Fault> {
    let founders = world.cluster.map().placements[0].founders.clone();
    let others = nodes_but(world, &founders);
    for _ in 0..rng.within(1..3) {
        start_move(vec![rng.pick(&others)], world, rng);
        traffic.run_for(rng.millis(500..3000), world)?;
    }
    let late = world.cluster.host_of(world.cluster.map().placements[0].replicas[0]);
    start_move(founders.clone(), world, rng);
    traffic.run_for(rng.millis(1..200), world)?;
    if rng.percent(50) {
        let founder = world.cluster.host_of(founders[0]);
        world.cluster.cut_power(founder);
        world.cluster.start(founder);
    }
    world.cluster.unmount(late);
    world.cluster.start(late);
    traffic.run_for(rng.millis(500..4000), world)?;
    Ok(Fault::NoVolume)
}

/// One replica is cut off. Another misses the maps of some moves, and then the log too. The third gets
/// an old disk, and at first reaches only those two.
fn miss_the_maps(world: &mut World, traffic: &mut Traffic, rng: &mut SimRng) -> Judgement<Fault> {
    let mut first = world.cluster.map().placements[0].replicas.clone();
    first.rotate_left(rng.within(0..3));
    let (forgetful, behind, away) = (first[0], first[1], first[2]);
    let host = world.cluster.host_of(forgetful);
    let mut copies = vec![world.cluster.copy_disk(host)];
    let moves = rng.within(1..3);
    let lacks_maps_from = rng.within(0..moves);
    for step in 0..=moves {
        world.cluster.network.intercept(move |packet| {
            let envelope = &packet.envelope;
            let is_missed = match envelope.group() {
                P0 => step == moves,
                _ => step >= lacks_maps_from && !envelope.is_heartbeat(),
            };
            let is_lost = packet.to == away || (packet.to == behind && is_missed);
            if is_lost { Delivery::Drop } else { Delivery::Pass }
        });
        if step < moves {
            let mut to: Vec<_> =
                [forgetful, behind].into_iter().filter(|_| rng.percent(85)).collect();
            while to.len() < 3 {
                to.push(rng.pick(&nodes_but(world, &[&to[..], &[away]].concat())));
            }
            start_move(to, world, rng);
        }
        traffic.run_for(rng.millis(500..3000), world)?;
        copies.push(world.cluster.copy_disk(host));
    }
    world.cluster.put_back(host, &copies[rng.within(0..=moves)]);
    world.cluster.network.heal();
    for far in nodes_but(world, &first) {
        world.cluster.isolate(world.cluster.host_of(far));
    }
    world.cluster.start(host);
    traffic.run_for(rng.millis(2000..5000), world)?;
    Ok(Fault::OldDisk)
}

fn nodes_but(world: &World, these: &[NodeId]) -> Vec<NodeId> {
    world.cluster.map().nodes().map(|(node, _)| node).filter(|it| !these.contains(it)).collect()
}

/// Asks for the move, which may not be made.
fn start_move(to: Vec<NodeId>, world: &mut World, rng: &mut SimRng) {
    let after = world.cluster.map().placements[0].moves;
    let change = PlacementChange { group: P0, after, to };
    info!("an operator asks for {change:?}");
    if let Some(&leader) = world.cluster.leaders(GroupId::Control).first() {
        world.cluster.alter_cluster(leader, rng.bits(), MetadataChange::StartMoves(vec![change]));
    }
}
