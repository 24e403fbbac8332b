//! Restarts that meet a move, a late volume, or the loss of the replica with the longest log.
//!
//! At no time has more than one node forgotten anything. The tests make the planner's changes
//! themselves, so that they choose the nodes.

mod complete_disks;
mod former_peers;
mod founders;
mod learners;

use std::time::Duration;

use kore_control::{GroupId, MetadataChange, PlacementChange};
use kore_model::{
    Batch, GeneratedId, Key, NodeId, PartitionId, RaftGroupId, Request, RequestId, Response,
};
use kore_node::LocalReplicaStatus;
use kore_sim::lost_majority::recover;
use kore_sim::{
    CALL_TIMEOUT, Delivery, FOR_EVER, HostId, Judgement, Shape, TABLE, World, wall_clock,
};

use crate::order::{
    A_MOMENT, P0, boot, commit, order, replica, status, stop_cleanly, terminate, update,
};

const A: HostId = HostId(0);
const B: HostId = HostId(1);
const C: HostId = HostId(2);
const D: HostId = HostId(3);
const E: HostId = HostId(4);
const P1: GroupId = GroupId::Data(RaftGroupId(1));

const SEEDS: u64 = 10;
const A_WHILE: Duration = Duration::from_secs(5);

/// Runs every seed, and reports how many fail.
fn for_each_seed(test: fn(u64) -> Judgement) {
    let fails = |&seed: &u64| match std::panic::catch_unwind(|| test(seed)) {
        Ok(judgement) => judgement.inspect_err(|why| println!("seed {seed}: {why}")).is_err(),
        Err(_) => true,
    };
    let failed: Vec<_> = (0..SEEDS).filter(fails).collect();
    assert!(failed.is_empty(), "{} of {SEEDS} seeds failed: {failed:?}", failed.len());
}

fn an_order_that_is_pending(shape: Shape, seed: u64) -> Judgement<World> {
    let mut world = World::new(shape, seed)?;
    commit(&mut world, "pending")?;
    wait_for_leader(&mut world, A)?;
    world.run_for(3 * A_MOMENT)?;
    Ok(world)
}

/// Its one replica has gone from A to B.
fn a_large_partition_that_has_moved(seed: u64) -> Judgement<World> {
    let mut shape = Shape::plain(3, 1);
    shape.settings.replicas = 1;
    let mut world = an_order_that_is_pending(shape, seed)?;
    for nth in 0..30 {
        let id = RequestId::chosen(world.history.next_id().label(0), FOR_EVER);
        let key = Key::new(TABLE, format!("large/{nth}"));
        let put = Batch::new().with_id(id).put(key, vec![nth; 100_000]);
        world.call(Request::Batch(put), CALL_TIMEOUT)?;
    }
    start_move(&mut world, &[B])?;
    world = finish_only(world)?;
    commit(&mut world, "paid")?;
    world.run_for(A_WHILE)?;
    Ok(world)
}

/// It is going from A to B.
fn a_lone_replica_that_starts_to_move(seed: u64) -> Judgement<World> {
    let mut shape = Shape::plain(3, 1);
    shape.settings.replicas = 1;
    let mut world = an_order_that_is_pending(shape, seed)?;
    commit(&mut world, "paid")?;
    start_move(&mut world, &[B])?;
    Ok(world)
}

/// A has the only replica of both groups, and all disks are trusted. So nothing asks whether its disk
/// is old.
fn a_lone_voter(seed: u64) -> Judgement<World> {
    let mut shape = Shape::plain(3, 1);
    shape.settings.replicas = 1;
    let mut world = an_order_that_is_pending(shape, seed)?;
    alter(&mut world, MetadataChange::TrustDisks(true))?;
    let (group, after) = (GroupId::Control, world.cluster.map().control.moves);
    let change = PlacementChange { group, after, to: vec![node(A)] };
    alter(&mut world, MetadataChange::StartMoves(vec![change]))?;
    world.run_for(A_WHILE)?;
    alter(&mut world, MetadataChange::FinishMoves(vec![(group, after + 1)]))?;
    world.run_for(3 * A_MOMENT)?;
    Ok(world)
}

/// A's copy is from before the move, and its machine has rebooted, so it leads with no doubt.
fn a_learner_that_is_ahead_of_an_old_disk(seed: u64) -> Judgement<World> {
    let mut world = a_lone_voter(seed)?;
    let copy = world.cluster.copy_disk(A);
    commit(&mut world, "due")?;
    start_move(&mut world, &[B])?;
    world.expect("B has committed some entries", |world| {
        world.cluster.status(B).iter().any(|it| it.group == P0 && it.applied_index.0 > 0)
    })?;
    world.accept_loss();
    world.cluster.cut_power(A);
    world.cluster.put_back(A, &copy);
    world.cluster.isolate(A);
    world.cluster.start(A);
    wait_for_leader(&mut world, A)?;
    world.cluster.network.heal();
    world.run_for(3 * A_WHILE)?;
    Ok(world)
}

/// B has caught up. Its replacement is admitted, but reaches A's map only after a moment.
fn a_learner_that_is_replaced(seed: u64, lose_disk: fn(&mut World)) -> Judgement<World> {
    let mut world = a_lone_replica_that_starts_to_move(seed)?;
    let is_learner = |it: &LocalReplicaStatus| it.group == P0 && !it.learners.is_empty();
    world.expect("B is a learner", |world| world.cluster.status(B).iter().any(is_learner))?;
    world.run_for(Duration::from_millis(20))?;
    world.cluster.network.intercept(|packet| match packet.envelope.group() {
        GroupId::Control => Delivery::Drop,
        _ => Delivery::Pass,
    });
    lose_disk(&mut world);
    world.cluster.start(B);
    world.run_for(Duration::from_millis(250))?;
    world.cluster.network.heal();
    world.run_for(A_WHILE)?;
    Ok(world)
}

/// Returns once A has the first part of the log.
fn start_moving_back(world: &mut World) -> Judgement {
    start_move(world, &[A])?;
    world.expect("A has some entries", |world| {
        world.cluster.status(A).iter().any(|it| it.group == P0 && it.applied_index.0 > 0)
    })
}

/// Gives those that are running time to go on by themselves, and then ends every fault.
fn it_is_paid_once_all_are_back(mut world: World) -> Judgement {
    world.call(Request::Get(order()), CALL_TIMEOUT)?;
    world.cluster.network.heal();
    world.cluster.hosts().for_each(|host| world.cluster.start(host));
    world.run_for(A_WHILE)?;
    assert_eq!(status(&mut world)?, "paid");
    finish(world)
}

/// Finishes any move, and judges the history.
fn finish(world: World) -> Judgement {
    finish_only(world)?.recover_and_judge()
}

/// Finishes any move, as the planner would.
fn finish_only(mut world: World) -> Judgement<World> {
    let replicas = world.cluster.map().placements[0].replicas.clone();
    let mut hosts: Vec<_> = replicas.into_iter().map(|it| world.cluster.host_of(it)).collect();
    hosts.sort_unstable();
    wait_for_voters(&mut world, &hosts)?;
    world.run_for(A_WHILE)?;
    finish_move(&mut world)?;
    Ok(world)
}

fn wait_for_leader(world: &mut World, host: HostId) -> Judgement {
    world.expect("the preferred replica leads", |world| world.cluster.leaders(P0) == [host])?;
    world.run_for(A_MOMENT)
}

fn wait_for_voters(world: &mut World, hosts: &[HostId]) -> Judgement {
    wait_for_voters_at(world, hosts, hosts)
}

fn wait_for_voters_at(world: &mut World, voters: &[HostId], hosts: &[HostId]) -> Judgement {
    let voters: Vec<_> = voters.iter().copied().map(node).collect();
    let has_them = |it: LocalReplicaStatus| {
        it.group == P0 && it.voters == voters && it.learners.is_empty() && !it.on_probation
    };
    world.expect("the voters have changed", |world| {
        hosts.iter().all(|&host| world.cluster.status(host).into_iter().any(has_them))
    })
}

fn start_move(world: &mut World, to: &[HostId]) -> Judgement {
    let after = world.cluster.map().placements[0].moves;
    let to = to.iter().copied().map(node).collect();
    alter(world, MetadataChange::StartMoves(vec![PlacementChange { group: P0, after, to }]))
}

fn finish_move(world: &mut World) -> Judgement {
    let moves = world.cluster.map().placements[0].moves;
    alter(world, MetadataChange::FinishMoves(vec![(P0, moves)]))
}

fn alter(world: &mut World, change: MetadataChange) -> Judgement {
    let response = world.alter_cluster(change, CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Changed { .. }), "{response:?}");
    Ok(())
}

/// The network must pass ReadIndex, since a leader logs no batch until a quorum has checked its time.
fn log_an_entry(world: &mut World, leader: HostId, timeout: Duration) -> Judgement {
    let before = replica(world, leader).last_index;
    let id = RequestId::Generated(GeneratedId::new(wall_clock(world.now()), PartitionId(0), 7));
    world.ask(leader, Request::Batch(Batch::new().with_id(id).put(order(), "paid")), timeout)?;
    assert!(replica(world, leader).last_index > before, "nothing was logged");
    Ok(())
}

/// The host hears every heartbeat between nodes, and nothing of the partition.
fn lag(world: &mut World, host: HostId) {
    world.cluster.network.intercept(move |packet| match packet.envelope.group() {
        P0 if packet.to == node(host) => Delivery::Drop,
        _ => Delivery::Pass,
    });
}

fn node(host: HostId) -> NodeId {
    NodeId(host.0 as u32 + 1)
}
