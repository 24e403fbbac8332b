//! A replica is discarded only once the new ones have its data, whatever the map says.

use kore_control::{MetadataChange, PlacementChange};
use kore_model::{NodeId, PartitionId};
use kore_sim::{CALL_TIMEOUT, Delivery, HostId, Judgement, STREAM, Shape, World};

use crate::trusted::{A, A_MOMENT, B, C, GROUP, MANY, SMALL_LOG, row, write};

fn six_nodes() -> Judgement<World> {
    let shape = Shape { log_bytes: SMALL_LOG, segment_bytes: 4096, ..Shape::plain(6, 1) };
    let mut world = World::new(shape, 0)?;
    write(&mut world, "paid", MANY)?;
    world.run_for(3 * A_MOMENT)?;
    Ok(world)
}

fn start_move(world: &mut World, to: [u32; 3]) -> Judgement {
    let (after, to) = (world.cluster.map().placements[0].moves, to.map(NodeId).into());
    let change = PlacementChange { group: GROUP, after, to };
    world.alter_cluster(MetadataChange::StartMoves(vec![change]), CALL_TIMEOUT).map(drop)
}

fn finish_move(world: &mut World) -> Judgement {
    let finished = vec![(GROUP, world.cluster.map().placements[0].moves)];
    world.alter_cluster(MetadataChange::FinishMoves(finished), CALL_TIMEOUT).map(drop)
}

fn has_events(world: &World, host: HostId) -> bool {
    let stream = world.cluster.map().catalog.streams[STREAM].id;
    world.cluster.stored(host, (stream, PartitionId(0))).1.0 >= MANY as u64
}

#[test]
fn a_map_that_drops_every_copy_deletes_none() -> Judgement {
    for restarts in [false, true] {
        let mut world = six_nodes()?;
        world.cluster.network.intercept(|packet| match packet.envelope.group() {
            GROUP => Delivery::Drop,
            _ => Delivery::Pass,
        });
        start_move(&mut world, [4, 5, 6])?;
        finish_move(&mut world)?;
        world.run_for(3 * A_MOMENT)?;
        world.cluster.network.heal();
        for host in [A, B, C].into_iter().filter(|_| restarts) {
            world.cluster.cut_power(host);
            world.cluster.start(host);
        }
        world.run_for(30 * A_MOMENT)?;
        assert!([A, B, C].into_iter().all(|host| has_events(&world, host)));

        start_move(&mut world, [1, 2, 3])?;
        finish_move(&mut world)?;
        assert_eq!(row(&mut world)?.value, "paid");
        world.recover_and_judge()?;
    }
    Ok(())
}

#[test]
fn a_replica_is_discarded_once_the_new_ones_have_its_data() -> Judgement {
    let mut world = six_nodes()?;
    start_move(&mut world, [1, 2, 4])?;
    world.expect("D has taken the place of C", |world| {
        let voters = [1, 2, 4].map(NodeId);
        world.cluster.status(HostId(3)).iter().any(|it| it.group == GROUP && it.voters == voters)
    })?;
    finish_move(&mut world)?;
    world.expect("C has nothing left", |world| !has_events(world, C))
}
