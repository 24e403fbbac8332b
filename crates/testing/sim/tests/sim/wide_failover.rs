//! Nodes that have no replica of a partition hear of its new leader, if it is busy.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kore_model::{Batch, Key, PartitionId, RaftGroupId, Request, RequestId, Response};
use kore_sim::{CALL_TIMEOUT, Delivery, FOR_EVER, HostId, Judgement, Shape, TABLE, World};

const NODES: u32 = 8;
const A: HostId = HostId(0);
/// When the first of the timers goes off that make up for a lost message.
const RESEND_TIMEOUT: Duration = Duration::from_millis(100);
const LONG: Duration = Duration::from_secs(10);

#[test]
fn a_coordinator_elsewhere_does_not_wait_for_a_timer_when_a_participant_is_killed() -> Judgement {
    let mut slow = 0;
    for seed in 0..10 {
        let mut world = World::new(Shape::plain(NODES, NODES), seed)?;
        world.run_for(LONG)?;
        // The first is the home. Its leader has no replica of the second.
        let keys = [4, 0].map(|partition| key_in(&world, partition));
        let home = world.cluster.leaders(RaftGroupId(4).into())[0];
        for nth in 0..=20 {
            if nth == 20 {
                world.cluster.kill(A);
            }
            let (name, began) = (world.history.next_id().label(0), world.now());
            let batch = Batch::new().put(keys[0].clone(), "").put(keys[1].clone(), "");
            let id = RequestId::Chosen {
                name,
                routing_key: Some(keys[0].bytes.clone()),
                first_sent: None,
                keep: FOR_EVER,
            };
            let response = world.ask(home, Request::Batch(batch.with_id(id)), CALL_TIMEOUT)?;
            assert!(matches!(response, Some(Response::Final(Ok(_)))), "{response:?}");
            slow += u32::from(world.now() - began >= RESEND_TIMEOUT);
        }
    }
    assert_eq!(slow, 0);
    Ok(())
}

#[test]
fn an_idle_cluster_tells_nobody() -> Judgement {
    let mut world = World::new(Shape::plain(NODES, NODES), 0)?;
    world.run_for(LONG)?;
    let (map, told) = (world.cluster.map().clone(), Rc::new(Cell::new(0)));
    let count = told.clone();
    world.cluster.network.intercept(move |packet| {
        let group = packet.envelope.group();
        let is_stranger = !map.placement(group).unwrap().is_held_by(packet.to);
        count.set(count.get() + u32::from(group.data_group().is_some() && is_stranger));
        Delivery::Pass
    });
    world.cluster.kill(A);
    world.run_for(LONG)?;
    assert_eq!((world.cluster.leaders(RaftGroupId(0).into()).len(), told.get()), (1, 0));
    Ok(())
}

fn key_in(world: &World, partition: u32) -> Key {
    let mut keys = (0..).map(|nth: u32| Key::new(TABLE, nth.to_string()));
    let catalog = &world.cluster.map().catalog;
    keys.find(|key| catalog.partition_of_row(key) == PartitionId(partition)).unwrap()
}

#[test]
fn a_dead_nodes_groups_are_shared_by_its_successors_at_any_size() -> Judgement {
    for nodes in [3, 6, 7, 12] {
        let mut world = World::new(Shape::plain(nodes, 4 * nodes), 0)?;
        world.run_for(Duration::from_secs(5))?;
        let (dead, groups) = (HostId(1), (0..4 * nodes).map(|it| RaftGroupId(it).into()));
        let led = Vec::from_iter(groups.filter(|&it| world.cluster.leaders(it) == [dead]));
        world.cluster.cut_power(dead);
        world.run_for(Duration::from_secs(2))?;
        let mut successors = Vec::from_iter(led.iter().flat_map(|&it| world.cluster.leaders(it)));
        successors.sort();
        let shares = Vec::from_iter(successors.chunk_by(PartialEq::eq).map(<[_]>::len));
        assert_eq!(shares, [2, 2], "on {nodes} nodes");
    }
    Ok(())
}
