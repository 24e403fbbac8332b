//! However many partitions a client reads on, the values that a node keeps for it are bounded.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kore_model::{
    AbortReason, Batch, Expect, Key, NotAttempted, PartitionId, RaftGroupId, Request, RequestId,
    Response, limits,
};
use kore_sim::{CALL_TIMEOUT, FOR_EVER, HostId, Judgement, Shape, TABLE, World};

const PARTITIONS: u32 = 48;
const NODES: u64 = 3;

/// Each batch reads 4 MB on one participant. Home's log is stuck, so the intents stay.
#[test]
fn participants_share_a_budget() -> Judgement {
    let mut world = cluster(limits::VALUE_BYTES - 1000)?;
    world.cluster.network.intercept(|packet| match packet.envelope.group().data_group() {
        Some(RaftGroupId(0)) => kore_sim::Delivery::Drop,
        _ => kore_sim::Delivery::Pass,
    });
    for away in 1..PARTITIONS {
        let operation = world.history.begin(reads(&world, [away; 4]));
        world.send_copy(HostId(0), operation, CALL_TIMEOUT);
    }
    world.run_for(Duration::from_millis(200))?;
    let intents: u64 = world.cluster.status(HostId(1)).iter().map(|it| it.intents).sum();
    // Each shard takes two within its limit, and a third from the reserve for the oldest batch.
    let shards_of = |host| world.cluster[host].process().map_or(0, |it| it.workers().count() - 1);
    let shards = world.cluster.hosts().map(shards_of).sum::<usize>() as u64;
    assert!((1..=3 * shards).contains(&intents), "{intents} intents hold 4 MB each");
    Ok(())
}

#[test]
fn a_home_counts_what_its_batches_will_read_there() -> Judgement {
    let mut world = cluster(limits::VALUE_BYTES - 1000)?;
    let operations = [(); 100].map(|()| world.history.begin(reads(&world, [0; 4])));
    operations.iter().for_each(|&it| world.send_copy(HostId(0), it, CALL_TIMEOUT));
    world.run_for(Duration::from_millis(200))?;
    let is_busy = |it| matches!(it, Some(&Response::NotAttempted(NotAttempted::Busy { .. })));
    let ran = operations.iter().filter(|&&it| !is_busy(world.history.last_answer(it))).count();
    assert!((1..50).contains(&ran), "{ran} batches read 4 MB each");
    Ok(())
}

/// Neither waits for the room that it has taken itself.
#[test]
fn a_batch_at_the_limit_commits_and_one_far_beyond_it_is_aborted() -> Judgement {
    let mut world = cluster(limits::VALUE_BYTES)?;
    let response = world.call(reads(&world, [3, 6, 9, 12]), CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Final(Ok(_))));
    let response = world.call(reads(&world, 1..PARTITIONS), CALL_TIMEOUT)?;
    assert_eq!(response, Response::Final(Err(AbortReason::ReadsTooLarge)));
    world.expect("the intents are gone", |world| {
        world.cluster.status(HostId(1)).iter().all(|it| it.intents == 0)
    })
}

/// The other participants use up the budget in each attempt, before the ID's partition is asked.
#[test]
fn a_batch_that_reads_too_much_is_aborted_though_its_ids_partition_has_no_room() -> Judgement {
    let mut world = cluster_of(1, limits::VALUE_BYTES)?;
    for at in PARTITIONS - 3..PARTITIONS {
        let (name, routing_key) = ("all".into(), Some(key(&world, at).bytes));
        let id = RequestId::Chosen { name, routing_key, first_sent: None, keep: FOR_EVER };
        let batch = batch(&world, 1..PARTITIONS).with_id(id.clone());
        let response = world.call(Request::Batch(batch), CALL_TIMEOUT)?;
        assert_eq!(response, Response::Final(Err(AbortReason::ReadsTooLarge)));
        let stored = world.call(Request::Cancel(id), CALL_TIMEOUT)?;
        assert_eq!(stored.ignoring_replay(), response);
    }
    Ok(())
}

/// Each participant that has room votes against before it reads.
#[test]
fn a_failed_condition_aborts_a_batch_whose_other_participants_have_no_room() -> Judgement {
    let mut world = cluster_of(1, limits::VALUE_BYTES)?;
    let expect = |batch: Batch, at| batch.expect(key(&world, at), Expect::Absent);
    let batch = (1..PARTITIONS).fold(batch(&world, 1..PARTITIONS), expect);
    let response = world.call(Request::Batch(batch), CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Final(Err(AbortReason::ConditionFailed { .. }))));
    Ok(())
}

/// Batches hold room, queue behind writers and outgrow their room, while leaders change.
#[test]
fn faults_abort_no_legal_batch_and_leak_no_room() -> Judgement {
    const BYTES: usize = limits::VALUE_BYTES / 2;
    let mut world = cluster(BYTES)?;
    let mut readers = Vec::new();
    for round in 0..12 {
        for home in 0..6 {
            let batch = batch(&world, (0..4).map(|it| 6 + (round + home + it) % 12));
            let batch = Batch { home: Some(PartitionId(home)), ..batch };
            readers.push(world.history.begin(Request::Batch(batch)));
            world.begin_call(0, readers[readers.len() - 1], CALL_TIMEOUT);

            let value = vec![7; if (round + home) % 2 == 0 { 1 } else { BYTES }];
            let id = RequestId::undated(format!("{round}/{home}").into(), FOR_EVER);
            let put = Batch::new().put(key(&world, 6 + (round + 2 * home) % 12), value).with_id(id);
            let put =
                world.history.begin(Request::Batch(Batch { home: Some(PartitionId(home)), ..put }));
            world.begin_call(0, put, CALL_TIMEOUT);
        }
        let host = HostId(round as usize % 3);
        world.run_for(Duration::from_millis(1 + u64::from(round)))?;
        if round % 2 == 0 {
            world.cluster.kill(host)
        } else {
            world.cluster.isolate(host)
        }
        world.run_for(Duration::from_secs(2))?;
        if round % 2 == 0 {
            world.cluster.start(host)
        } else {
            world.cluster.network.heal()
        }
        world.run_for(Duration::from_secs(2))?;
    }
    world.run_for(CALL_TIMEOUT)?;
    for reader in readers {
        assert!(!matches!(world.history.last_answer(reader), Some(Response::Final(Err(_)))));
    }

    // This needs half of a shard's budget, and may not be refused even once.
    let refusals = Rc::new(Cell::new(0));
    let counted = refusals.clone();
    world.cluster.network.intercept(move |packet| {
        counted.set(counted.get() + u32::from(format!("{:?}", packet.envelope).contains("NoRoom")));
        kore_sim::Delivery::Pass
    });
    for away in 6..18 {
        let response = world.call(reads(&world, [away; 4]), CALL_TIMEOUT)?;
        assert!(matches!(response, Response::Final(Ok(_))));
    }
    assert_eq!(refusals.get(), 0);
    Ok(())
}

fn cluster(bytes: usize) -> Judgement<World> {
    cluster_of(NODES as _, bytes)
}

/// A cluster with a value of this size on each partition. On a lone node, more of them share a budget.
fn cluster_of(nodes: u32, bytes: usize) -> Judgement<World> {
    let shape = Shape { queued_bytes: 2 << 20, ..Shape::plain(nodes, PARTITIONS) };
    let (mut world, value) = (World::new(shape, 0)?, bytes::Bytes::from(vec![7; bytes]));
    world.run_for(Duration::from_secs(3))?;
    for partition in 0..PARTITIONS {
        let key = key(&world, partition);
        let id = RequestId::undated(key.bytes.clone(), FOR_EVER);
        world
            .call(Request::Batch(Batch::new().put(key, value.clone()).with_id(id)), CALL_TIMEOUT)?;
    }
    Ok(world)
}

fn key(world: &World, partition: u32) -> Key {
    let map = world.cluster.map();
    let on = |name: &String| map.catalog.partition_of_key(name.as_bytes()).0 == partition;
    Key::new(TABLE, (0..).map(|n| format!("large/{n}")).find(on).expect("some key is there"))
}

/// A batch whose home is partition 0, and that reads the value on each of these partitions.
fn batch(world: &World, partitions: impl IntoIterator<Item = u32>) -> Batch {
    let batch = partitions.into_iter().map(|it| key(world, it)).fold(Batch::new(), Batch::read);
    Batch { home: Some(PartitionId(0)), ..batch }
}

fn reads(world: &World, partitions: impl IntoIterator<Item = u32>) -> Request {
    Request::Batch(batch(world, partitions))
}
