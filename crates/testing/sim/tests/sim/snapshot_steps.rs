//! Taking a snapshot holds writers up only briefly and rarely, and writers cannot starve it.

use std::collections::VecDeque;
use std::time::Duration;

use kore_model::{
    Batch, Key, PartitionId, RaftGroupId, Request, RequestId, Response, Scan, SnapshotAnswer,
    SnapshotId, SnapshotRequest, SnapshotStep,
};
use kore_sim::{CALL_TIMEOUT, CallId, Delivery, HostId, Judgement, Shape, TABLE, World};

const SECOND: Duration = Duration::from_secs(1);
const HOME: PartitionId = PartitionId(0);

#[test]
fn a_leader_that_has_held_a_batch_up_refuses_the_next_pause() -> Judgement {
    let mut world = World::new(Shape::plain(3, 3), 0)?;
    let pause = SnapshotStep::Pause(SECOND);
    // A pause that holds nothing up costs nothing, and so needs no rest.
    assert!(matches!(step(&mut world, 1, pause.clone())?, SnapshotAnswer::Paused(_)));
    step(&mut world, 1, SnapshotStep::Resume)?;
    assert!(matches!(step(&mut world, 2, pause.clone())?, SnapshotAnswer::Paused(_)));
    let batch = begin_put(&mut world, Key::new(TABLE, "key"));
    world.run_for(SECOND / 50)?;
    step(&mut world, 2, SnapshotStep::Resume)?;
    assert!(matches!(world.finish(batch)?, Response::Final(Ok(_))));

    let SnapshotAnswer::Refused { rest } = step(&mut world, 3, pause.clone())? else {
        panic!("it paused again at once")
    };
    assert!(rest > SECOND / 2, "{rest:?}");
    world.run_for(rest)?;
    assert!(matches!(step(&mut world, 4, pause)?, SnapshotAnswer::Paused(_)));
    Ok(())
}

#[test]
fn a_pause_that_nobody_ends_is_over_within_two_seconds() -> Judgement {
    let mut world = World::new(Shape::plain(3, 3), 0)?;
    let paused = step(&mut world, 1, SnapshotStep::Pause(3600 * SECOND))?;
    let SnapshotAnswer::Paused(after) = paused else { panic!("{paused:?}") };
    let (began, batch) = (world.now(), begin_put(&mut world, Key::new(TABLE, "key")));
    assert!(matches!(world.finish(batch)?, Response::Final(Ok(_))));
    assert!(world.now() - began < 3 * SECOND);

    let take = SnapshotStep::Take { after, tables: vec![(TABLE.into(), 10 * SECOND)] };
    assert!(matches!(step(&mut world, 1, take)?, SnapshotAnswer::Refused { .. }));
    Ok(())
}

/// One replica is down, and another's file system has no byte left. `kore table export` takes a snapshot.
#[test]
#[should_panic(expected = "known issue 5502")]
fn a_replica_with_no_room_for_its_log_still_helps_to_take_a_snapshot() {
    let is_taken = |is_full: bool| -> Judgement<bool> {
        let mut world = World::new(Shape::plain(3, 1), 0)?;
        world.run_for(10 * SECOND)?;
        world.cluster.kill(HostId(2));
        world.run_for(5 * SECOND)?;
        world.cluster[HostId(1)].disk.set_full(is_full);
        world.run_for(10 * SECOND)?;
        let paused = step(&mut world, 1, SnapshotStep::Pause(SECOND))?;
        let SnapshotAnswer::Paused(after) = paused else { panic!("{paused:?}") };
        let step = SnapshotStep::Take { after, tables: vec![(TABLE.into(), 10 * SECOND)] };
        let request = SnapshotRequest { group: RaftGroupId(0), id: SnapshotId(1), step };
        let response = world.call(Request::Snapshot(request.into()), CALL_TIMEOUT)?;
        Ok(
            matches!(response, Response::Snapshot(it) if !matches!(*it, SnapshotAnswer::Refused { .. })),
        )
    };
    assert!(is_taken(false).unwrap());
    assert!(is_taken(true).unwrap(), "known issue 5502: the snapshot waited");
}

/// Each batch is resolved long after the next has voted, so there is always an intent.
#[test]
fn a_scan_of_one_partition_is_not_starved_by_overlapping_batches() -> Judgement {
    let mut world = World::new(Shape::plain(3, 3), 0)?;
    let catalog = world.cluster.map().catalog.clone();
    let mut merchants = (0..).map(|number| format!("merchant/{number}"));
    let merchant = merchants.find(|it| catalog.partition_of_key(it.as_bytes()) != HOME).unwrap();
    world.cluster.network.intercept(|packet| match packet.envelope.commit_message() {
        Some(message) if format!("{message:?}").starts_with("Resolve") => Delivery::Hold,
        _ => Delivery::Pass,
    });
    let partition = catalog.partition_of_key(merchant.as_bytes());
    let scan = Scan { partition, ..Scan::new(TABLE).routed_by(merchant.clone()) };
    let scan = world.history.begin(Request::Scan(scan.into()));
    let mut late = VecDeque::from_iter((0..5).map(|_| Vec::new()));
    for number in 0..200 {
        late.push_back(std::mem::take(&mut world.cluster.network.held));
        for packet in late.pop_front().unwrap() {
            world.cluster.deliver(packet);
        }
        begin_put(
            &mut world,
            Key::new(TABLE, format!("order/{number}")).routed_by(merchant.clone()),
        );
        world.run_for(SECOND / 100)?;
        if number == 20 {
            world.begin_call(0, scan, CALL_TIMEOUT);
        }
    }
    let answer = world.history.last_answer(scan);
    assert!(matches!(answer, Some(Response::Scanned(page)) if page.count > 20), "{answer:?}");
    Ok(())
}

fn step(world: &mut World, id: u64, step: SnapshotStep) -> Judgement<SnapshotAnswer> {
    let request = SnapshotRequest { group: RaftGroupId(0), id: SnapshotId(id), step };
    match world.call(Request::Snapshot(request.into()), CALL_TIMEOUT)? {
        Response::Snapshot(answer) => Ok(*answer),
        other => panic!("{other:?}"),
    }
}

fn begin_put(world: &mut World, key: Key) -> CallId {
    let id = RequestId::undated(world.history.next_id().label(0), 3600 * SECOND);
    let batch = Batch { home: Some(HOME), ..Batch::new().put(key, "v").with_id(id) };
    let operation = world.history.begin(Request::Batch(batch));
    world.begin_call(0, operation, CALL_TIMEOUT)
}
