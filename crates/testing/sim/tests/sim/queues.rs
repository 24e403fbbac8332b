//! However many partitions a node leads, the batches that it holds are bounded by its memory limit.

use std::time::Duration;

use kore_control::GroupId;
use kore_model::group::GroupRequest;
use kore_model::{
    Batch, Key, NotAttempted, PartitionId, RaftGroupId, Request, RequestId, Response,
};
use kore_sim::{CALL_TIMEOUT, Delivery, FOR_EVER, HostId, Judgement, Shape, TABLE, World};

const PARTITIONS: u32 = 24;
const QUEUED_BYTES: usize = 256 << 10;
const VALUE_BYTES: usize = 16 << 10;
const OFFERED: u32 = 1000;
/// The most that the simulator gives a node.
const SHARDS_MAX: usize = 3;

#[test]
fn while_every_disk_hangs() -> Judgement {
    let mut world = cluster()?;
    (0..3).for_each(|host| world.cluster[HostId(host)].is_disk_hung = true);
    world.run_for(Duration::from_millis(350))?;
    flood(&mut world, PARTITIONS)
}

/// A partition whose batches are stuck takes no room that another needs for its share.
#[test]
fn while_no_vote_arrives() -> Judgement {
    for homes in [PARTITIONS, 1] {
        let mut world = cluster()?;
        world.cluster.network.intercept(|packet| match packet.envelope.group() {
            GroupId::Data(RaftGroupId(1)) => Delivery::Drop,
            _ => Delivery::Pass,
        });
        flood(&mut world, homes)?;
        if homes == 1 {
            for home in (3..PARTITIONS).step_by(3) {
                let response = world.call(batch(&world, home, home, 10), CALL_TIMEOUT)?;
                assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
            }
        }
    }
    Ok(())
}

/// Nor do stuck batches take the room that their own home needs for others.
#[test]
fn a_home_with_stuck_batches_commits_others() -> Judgement {
    let mut world = cluster()?;
    world.cluster.network.intercept(|packet| match packet.envelope.group() {
        GroupId::Data(RaftGroupId(1)) => Delivery::Drop,
        _ => Delivery::Pass,
    });
    for round in 0..12 {
        for _ in 0..QUEUED_BYTES / VALUE_BYTES {
            let stuck = world.history.begin(batch(&world, 0, 1, VALUE_BYTES));
            world.send_copy(HostId(0), stuck, CALL_TIMEOUT);
        }
        // The first of them are not known to be stuck until their votes are overdue.
        world.run_for(Duration::from_millis(if round == 0 { 700 } else { 100 }))?;
        let sound = world.history.begin(batch(&world, 0, 0, VALUE_BYTES));
        world.send_copy(HostId(0), sound, CALL_TIMEOUT);
        world.run_for(Duration::from_millis(100))?;
        let answer = world.history.last_answer(sound);
        assert!(matches!(answer, Some(Response::Final(Ok(_)))), "round {round}: {answer:?}");
    }
    Ok(())
}

/// Nor do those that wait for a key, which a batch of a home with no majority has locked.
#[test]
fn a_home_with_lock_waiters_commits_others() -> Judgement {
    let mut world = cluster()?;
    let Request::Batch(holder) = batch(&world, 1, 0, VALUE_BYTES) else { unreachable!() };
    let operation = world.history.begin(Request::Batch(holder.clone()));
    world.begin_call(0, operation, CALL_TIMEOUT);
    world.expect("the key is locked", |world| {
        world.cluster.status(HostId(0)).iter().any(|it| it.intents > 0)
    })?;
    world.cluster.network.intercept(|packet| match packet.envelope.group() {
        GroupId::Data(RaftGroupId(1)) => Delivery::Drop,
        _ => Delivery::Pass,
    });
    for round in 0..12 {
        for _ in 0..2 * QUEUED_BYTES / VALUE_BYTES {
            let Request::Batch(waiter) = batch(&world, 0, 0, 0) else { unreachable!() };
            let waiter = Batch { writes: holder.writes.clone(), ..waiter };
            let waiter = world.history.begin(Request::Batch(waiter));
            world.send_copy(HostId(0), waiter, CALL_TIMEOUT);
        }
        world.run_for(Duration::from_millis(100))?;
        let sound = world.history.begin(batch(&world, 0, 0, VALUE_BYTES));
        world.send_copy(HostId(0), sound, CALL_TIMEOUT);
        world.run_for(Duration::from_millis(100))?;
        let answer = world.history.last_answer(sound);
        assert!(matches!(answer, Some(Response::Final(Ok(_)))), "round {round}: {answer:?}");
    }
    Ok(())
}

#[test]
fn a_flooded_partition_does_not_keep_out_the_consumer_groups_of_its_neighbours() -> Judgement {
    let shape = Shape { queued_bytes: QUEUED_BYTES, ..Shape::plain(3, 3).with_partitions(6) };
    let mut world = World::new(shape, 0)?;
    world.run_for(Duration::from_secs(3))?;
    let catalog = &world.cluster.map().catalog;
    let is_beside = |name: &String| catalog.partition_of_group(name) == PartitionId(3);
    let group = (0..).map(|n| format!("ledger-{n}")).find(is_beside).expect("some name is there");
    // Loading the groups takes more than a partition's share of so small a budget.
    world.ask_group(HostId(0), group.clone().into(), GroupRequest::FetchOffsets(None));
    world.run_for(Duration::from_millis(100))?;

    (0..3).for_each(|host| world.cluster[HostId(host)].is_disk_hung = true);
    flood(&mut world, 1)?;
    let caller = world.ask_group(HostId(0), group.into(), GroupRequest::FetchOffsets(None));
    world.run_for(Duration::from_millis(20))?;
    (0..3).for_each(|host| world.cluster[HostId(host)].is_disk_hung = false);
    world.run_for(Duration::from_secs(2))?;
    let reply = world.history.groups.reply(caller);
    assert!(matches!(reply, Some(Ok(_))), "{reply:?}");
    Ok(())
}

fn cluster() -> Judgement<World> {
    let mut world =
        World::new(Shape { queued_bytes: QUEUED_BYTES, ..Shape::plain(3, PARTITIONS) }, 0)?;
    world.run_for(Duration::from_secs(3))?;
    Ok(world)
}

/// Offers the first host batches that need partition 1, for those of the first `homes` partitions
/// that it leads.
fn flood(world: &mut World, homes: u32) -> Judgement {
    let homes = (0..homes).step_by(3).cycle().take(OFFERED as usize);
    let operations: Vec<_> = homes
        .map(|home| {
            let operation = world.history.begin(batch(world, home, 1, VALUE_BYTES));
            world.send_copy(HostId(0), operation, CALL_TIMEOUT);
            operation
        })
        .collect();
    world.run_for(Duration::from_millis(50))?;
    let answers = operations.iter().filter_map(|&it| world.history.last_answer(it));
    let mut held = operations.len();
    for answer in answers {
        assert!(matches!(answer, Response::NotAttempted(NotAttempted::Busy { .. })), "{answer:?}");
        held -= 1;
    }
    // One bound for those that wait, and two for those that have begun.
    let most = SHARDS_MAX * (3 * QUEUED_BYTES / VALUE_BYTES + 2);
    assert!((1..=most).contains(&held), "it holds {held} batches");
    Ok(())
}

fn batch(world: &World, home: u32, partition: u32, bytes: usize) -> Request {
    let (label, map) = (world.history.next_id().label(0), world.cluster.map());
    let on = |name: &String| map.catalog.partition_of_key(name.as_bytes()).0 == partition;
    let name = (0..).map(|n| format!("{label:?}/{n}")).find(on).expect("some key is there");
    let batch = Batch::new().with_id(RequestId::undated(name.clone().into(), FOR_EVER));
    let batch = batch.put(Key::new(TABLE, name), vec![7; bytes]);
    Request::Batch(Batch { home: Some(PartitionId(home)), ..batch })
}
