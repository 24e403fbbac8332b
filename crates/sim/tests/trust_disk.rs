//! An operator trusts a disk that did forget. What it forgot may be lost, but the replicas must
//! come to agree, and nothing that is acknowledged afterwards may be lost.

use std::time::Duration;

use bytes::Bytes;
use kore_control::{Amendment, GroupId};
use kore_model::{Batch, Event, Key, PartitionId, Request, RequestId, Response};
use kore_sim::{DiskCopy, FOR_EVER, HostId, Judgement, PATIENCE, STREAM, Shape, TABLE, World};

const A: HostId = HostId(0);
const B: HostId = HostId(1);
const C: HostId = HostId(2);
const GROUP: GroupId = GroupId::Partition(PartitionId(0));
/// Enough writes that a small log is checkpointed and trimmed.
const MANY: usize = 200;
const SMALL_LOG: u64 = 64 << 10;
const LARGE_LOG: u64 = 1 << 30;
/// Several heartbeats.
const A_MOMENT: Duration = Duration::from_millis(300);

#[test]
fn a_replica_that_returns_with_a_longer_committed_log_gives_it_up() -> Judgement {
    b_returns(LARGE_LOG, 20, 5)
}

#[test]
fn a_replica_that_returns_with_a_shorter_committed_log_gives_it_up() -> Judgement {
    b_returns(LARGE_LOG, 20, 60)
}

#[test]
fn a_replica_that_returns_behind_the_leaders_log_gives_up_its_events_too() -> Judgement {
    b_returns(SMALL_LOG, MANY, 2 * MANY)
}

fn b_returns(log_bytes: u64, lost: usize, kept: usize) -> Judgement {
    let mut world = world(3, log_bytes)?;
    let copy = leave_c_behind(&mut world)?;
    write(&mut world, "lost", lost)?;
    go_on_without_b(&mut world, &copy)?;
    write(&mut world, "kept", kept)?;
    world.converge()?;

    // What B gave up is still in its write-ahead log, and must not come back from there.
    world.cluster.cut_power(B);
    world.converge()?;
    world.cluster.kill(A);
    assert_eq!(value(&mut world)?, "kept");
    Ok(())
}

/// A and B went through terms that C never heard of, and that A has forgotten.
#[test]
fn no_term_is_used_twice() -> Judgement {
    let mut world = world(3, LARGE_LOG)?;
    let copy = leave_c_behind(&mut world)?;
    for _ in 0..3 {
        world.cluster.pause(B);
        world.run_for(10 * A_MOMENT)?;
        world.cluster.resume(B);
        write(&mut world, "lost", 1)?;
    }
    let forgotten = term(&mut world, B);
    go_on_without_b(&mut world, &copy)?;
    write(&mut world, "kept", 1)?;
    assert!(term(&mut world, A) > forgotten);
    world.converge()
}

#[test]
fn a_checkpoint_that_is_newer_than_the_log_is_kept_and_takes_writes() -> Judgement {
    let mut world = world(1, SMALL_LOG)?;
    let copy = world.cluster.copy_disk(A);
    write(&mut world, "saved", MANY)?;
    world.cluster.put_back_log(A, &copy);
    world.cluster.start(A);
    world.cluster.trust_disk(A);

    assert_eq!(value(&mut world)?, "saved");
    write(&mut world, "kept", 1)?;
    assert_eq!(value(&mut world)?, "kept");
    world.converge()
}

/// The lost events are more than the new ones, and A gets none of the new ones from its log.
#[test]
fn events_that_are_newer_than_the_log_are_dropped() -> Judgement {
    let mut world = world(3, LARGE_LOG)?;
    let copy = leave_c_behind(&mut world)?;
    write(&mut world, "lost", MANY)?;
    world.cluster.cut_power(B);
    world.cluster.put_back_log(A, &copy);
    trust_a_and_c(&mut world)?;
    write(&mut world, "kept", 1)?;
    world.converge()
}

/// B's map has had more changes than the one that A and C go on from.
#[test]
fn a_map_from_the_lost_log_does_not_replace_a_later_one() -> Judgement {
    let mut world = world(3, LARGE_LOG)?;
    let copy = leave_c_behind(&mut world)?;
    (0..5).try_for_each(|table| create(&mut world, &format!("lost-{table}")))?;
    let lost = world.cluster.map().catalog.tables.clone();
    go_on_without_b(&mut world, &copy)?;
    create(&mut world, "kept")?;
    world.converge()?;

    let kept = world.cluster.map().catalog.table(&"kept".into()).expect("it was acknowledged");
    assert!(lost.values().all(|id| *id != kept), "it would find the rows of a lost table");
    Ok(())
}

/// A fourth node has the newest map, and gives it to A and C, whose control logs lack it.
#[test]
fn a_map_that_outlives_its_log_is_kept() -> Judgement {
    let mut world = world(4, LARGE_LOG)?;
    let copy = leave_c_behind(&mut world)?;
    create(&mut world, "remembered")?;
    go_on_without_b(&mut world, &copy)?;
    create(&mut world, "kept")?;
    world.converge()?;

    for name in ["remembered", "kept"] {
        assert!(world.cluster.map().catalog.table(&name.into()).is_ok(), "{name} is gone");
    }
    Ok(())
}

fn world(nodes: u32, log_bytes: u64) -> Judgement<World> {
    let mut world =
        World::new(Shape { log_bytes, segment_bytes: 4096, ..Shape::plain(nodes, 1) }, 0)?;
    write(&mut world, "first", 3)?;
    world.run_for(3 * A_MOMENT)?;
    world.accept_loss();
    Ok(world)
}

/// Returns A's disk as it was then.
fn leave_c_behind(world: &mut World) -> Judgement<DiskCopy> {
    world.cluster.kill(C);
    world.run_for(A_MOMENT)?;
    Ok(world.cluster.copy_disk(A))
}

fn go_on_without_b(world: &mut World, copy: &DiskCopy) -> Judgement {
    world.run_for(3 * A_MOMENT)?;
    world.cluster.cut_power(B);
    world.cluster.put_back(A, copy);
    trust_a_and_c(world)
}

fn trust_a_and_c(world: &mut World) -> Judgement {
    [A, C].into_iter().for_each(|host| world.cluster.start(host));
    world.run_for(3 * A_MOMENT)?;
    [A, C].into_iter().for_each(|host| world.cluster.trust_disk(host));
    Ok(())
}

fn key() -> Key {
    Key::new(TABLE, "order/7")
}

fn write(world: &mut World, value: &'static str, times: usize) -> Judgement {
    for _ in 0..times {
        let label = world.history.next_id().label(0);
        let id = RequestId::chosen(label.clone(), FOR_EVER);
        let event = Event::new("k".repeat(500), label);
        let batch = Batch::new().with_id(id).put(key(), value).append(STREAM, event);
        let response = world.call(Request::Batch(batch), PATIENCE)?;
        assert!(matches!(response, Response::Verdict(Ok(_))), "{value}: {response:?}");
    }
    Ok(())
}

fn value(world: &mut World) -> Judgement<Bytes> {
    match world.call(Request::Get(key()), PATIENCE)? {
        Response::Row(Some(row)) => Ok(row.value),
        response => panic!("the key has no value: {response:?}"),
    }
}

fn create(world: &mut World, name: &str) -> Judgement {
    let response = world.amend(Amendment::CreateTable { name: name.into() }, PATIENCE)?;
    assert!(matches!(response, Response::Changed { .. }), "{name}: {response:?}");
    Ok(())
}

fn term(world: &mut World, host: HostId) -> u64 {
    let mut replicas = world.cluster.status(host).into_iter();
    replicas.find(|replica| replica.group == GROUP).expect("every node has one").term
}
