//! What the stories of `trust-disk` share. A disk forgets some writes, and an operator trusts it.

use std::time::Duration;

use kore_control::{GroupId, MetadataChange};
use kore_model::{Batch, Event, Key, RaftGroupId, Request, RequestId, Response, Row, Term};
use kore_sim::{CALL_TIMEOUT, DiskCopy, FOR_EVER, HostId, Judgement, STREAM, Shape, TABLE, World};

pub const A: HostId = HostId(0);
pub const B: HostId = HostId(1);
pub const C: HostId = HostId(2);
pub const GROUP: GroupId = GroupId::Data(RaftGroupId(0));
/// Enough writes that a small log is checkpointed and trimmed.
pub const MANY: usize = 200;
pub const SMALL_LOG: u64 = 64 << 10;
pub const LARGE_LOG: u64 = 1 << 30;
/// Several heartbeats.
pub const A_MOMENT: Duration = Duration::from_millis(300);

/// Leaves only the map in the log, as in a directory that an earlier release wrote.
pub fn lose_saved_map(world: &World, host: HostId) {
    let disk = &world.cluster[host].disk;
    let files = disk.files().into_iter();
    files.filter(|(path, _)| path.starts_with("map")).for_each(|(path, _)| disk.delete(&path));
}

pub fn is_blank(world: &mut World, host: HostId) -> bool {
    world.cluster.status(host).iter().any(|it| it.group == GROUP && it.last_index.0 == 0)
}

pub fn world(nodes: u32, log_bytes: u64) -> Judgement<World> {
    world_of(Shape { log_bytes, segment_bytes: 4096, ..Shape::plain(nodes, 1) }, 0)
}

pub fn world_of(shape: Shape, seed: u64) -> Judgement<World> {
    let mut world = World::new(shape, seed)?;
    write(&mut world, "first", 3)?;
    world.run_for(3 * A_MOMENT)?;
    world.accept_loss();
    Ok(world)
}

/// Returns A's disk as it was then.
pub fn leave_c_behind(world: &mut World) -> Judgement<DiskCopy> {
    world.cluster.kill(C);
    world.run_for(A_MOMENT)?;
    Ok(world.cluster.copy_disk(A))
}

pub fn go_on_without_b(world: &mut World, copy: &DiskCopy) -> Judgement {
    world.run_for(3 * A_MOMENT)?;
    world.cluster.cut_power(B);
    world.cluster.put_back(A, copy);
    trust(world, [A, C])
}

pub fn trust<const N: usize>(world: &mut World, hosts: [HostId; N]) -> Judgement {
    hosts.into_iter().for_each(|host| world.cluster.start(host));
    world.run_for(3 * A_MOMENT)?;
    hosts.into_iter().for_each(|host| world.cluster.trust_disk(host));
    Ok(())
}

pub fn has_left_probation(world: &mut World, host: HostId) -> bool {
    world.cluster.status(host).iter().all(|replica| !replica.on_probation)
}

pub fn key() -> Key {
    Key::new(TABLE, "order/7")
}

pub fn write(world: &mut World, value: &'static str, times: usize) -> Judgement {
    for _ in 0..times {
        let label = world.history.next_id().label(0);
        let id = RequestId::undated(label.clone(), FOR_EVER);
        let event = Event::new("k".repeat(500), label);
        let batch = Batch::new().with_id(id).put(key(), value).append(STREAM, event);
        let response = world.call(Request::Batch(batch), CALL_TIMEOUT)?;
        assert!(matches!(response, Response::Final(Ok(_))), "{value}: {response:?}");
    }
    Ok(())
}

pub fn row(world: &mut World) -> Judgement<Row> {
    match world.call(Request::Get(key()), CALL_TIMEOUT)? {
        Response::Row(Some(row)) => Ok(row),
        response => panic!("the key has no value: {response:?}"),
    }
}

pub fn create(world: &mut World, name: &str) -> Judgement {
    let response =
        world.alter_cluster(MetadataChange::CreateTable { name: name.into() }, CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Changed { .. }), "{name}: {response:?}");
    Ok(())
}

pub fn term(world: &mut World, host: HostId) -> Term {
    let mut replicas = world.cluster.status(host).into_iter();
    replicas.find(|replica| replica.group == GROUP).expect("every node has one").term
}

/// The high bits of the term.
pub fn epoch(world: &mut World, host: HostId) -> u64 {
    term(world, host).0 >> 20
}
