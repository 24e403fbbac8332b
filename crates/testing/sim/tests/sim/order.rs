//! What the stories of restarts share. They follow one order, in a cluster with one partition.

use std::time::Duration;

use bytes::Bytes;
use kore_control::GroupId;
use kore_model::{Batch, Event, Key, RaftGroupId, Request, RequestId, Response};
use kore_node::LocalReplicaStatus;
use kore_sim::{CALL_TIMEOUT, FOR_EVER, HostId, Judgement, STREAM, TABLE, World};

pub const P0: GroupId = GroupId::Data(RaftGroupId(0));
/// Several heartbeats.
pub const A_MOMENT: Duration = Duration::from_millis(300);

/// The machines are then switched off.
pub fn stop_cleanly(world: &mut World, hosts: &[HostId]) -> Judgement {
    terminate(world, hosts)?;
    hosts.iter().for_each(|&host| world.cluster.cut_power(host));
    Ok(())
}

/// As SIGTERM does, with the server's grace period.
pub fn terminate(world: &mut World, hosts: &[HostId]) -> Judgement {
    hosts.iter().for_each(|&host| world.cluster.begin_stopping(host));
    world.run_for(Duration::from_millis(500))?;
    hosts.iter().for_each(|&host| world.cluster.finish_stopping(host));
    world
        .expect("they stop", |it| hosts.iter().all(|&host| it.cluster[host].process().is_none()))?;
    world.run_for(5 * A_MOMENT)
}

pub fn boot(world: &mut World, host: HostId) -> Judgement {
    world.cluster.start(host);
    world.expect("it has the partition", |world| {
        world.cluster.status(host).iter().any(|it| it.group == P0)
    })
}

pub fn replica(world: &mut World, host: HostId) -> LocalReplicaStatus {
    world.cluster.status(host).into_iter().find(|it| it.group == P0).expect("it has a replica")
}

pub fn order() -> Key {
    Key::new(TABLE, "order/7")
}

pub fn update(world: &World, status: &'static str) -> Request {
    let label = world.history.next_id().label(0);
    let id = RequestId::undated(label.clone(), FOR_EVER);
    let event = Event::new("merchant/1", label);
    Request::Batch(Batch::new().with_id(id).put(order(), status).append(STREAM, event))
}

pub fn commit(world: &mut World, status: &'static str) -> Judgement {
    let response = world.call(update(world, status), CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Final(Ok(_))), "{status}: {response:?}");
    Ok(())
}

pub fn status(world: &mut World) -> Judgement<Bytes> {
    match world.call(Request::Get(order()), CALL_TIMEOUT)? {
        Response::Row(Some(row)) => Ok(row.value),
        response => panic!("the order has no status: {response:?}"),
    }
}
