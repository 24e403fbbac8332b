//! A batch of reads and a barrier need no room in any log, and still see one instant.

use std::time::Duration;

use kore_control::{GroupId, MetadataChange};
use kore_model::{Batch, Key, PartitionId, RaftGroupId, Request, RequestId, Resource, Response};
use kore_sim::{CALL_TIMEOUT, Delivery, FOR_EVER, HostId, Judgement, Shape, TABLE, World};

/// Enough for a few messages and a commit, and well within the time that such a batch waits.
const A_STEP: Duration = Duration::from_millis(15);

/// One replica is down, and another's file system has no byte left. Each node is the full one in turn.
#[test]
fn a_replica_with_no_room_for_its_log_still_helps_to_serve_a_batch_of_reads() -> Judgement {
    for full in [HostId(0), HostId(1)] {
        let (mut world, [a, b, absent]) = cluster()?;
        write(&mut world, Batch::new().put(a.clone(), "a").put(b.clone(), "b"))?;
        let (large, value) = (Key::new(TABLE, "large"), "x".repeat(100 << 10));
        write(&mut world, Batch::new().put(large.clone(), value.clone()))?;
        world.cluster.kill(HostId(2));
        // It hands its groups over while it still has room to vote.
        world.cluster.set_near_limit(full, Some(Resource::Disk));
        world.run_for(Duration::from_secs(5))?;
        world.cluster[full].disk.set_full(true);
        world.run_for(Duration::from_secs(10))?;
        for (keys, expected) in [(vec![&a], "a"), (vec![&b, &absent, &a, &b], "b-ab")] {
            let response = world.call(reads(keys), CALL_TIMEOUT)?;
            assert_eq!(values(response), expected);
        }
        assert!(values(world.call(reads(vec![&large]), CALL_TIMEOUT)?) == value);
        let response = world.alter_cluster(MetadataChange::Barrier, CALL_TIMEOUT)?;
        assert!(matches!(response, Response::Changed { .. }), "{response:?}");
    }
    Ok(())
}

/// `b` is absent both when it is peeked at and when it is read, but never while `a` is 1.
#[test]
fn a_batch_of_reads_sees_one_instant_though_a_key_comes_and_goes() -> Judgement {
    let (mut world, [home, a, b]) = cluster()?;
    write(&mut world, Batch::new().put(a.clone(), "0"))?;
    world.cluster.network.intercept(|packet| {
        let is_question = format!("{:?}", packet.envelope).contains("RowsQuestion");
        if is_question { Delivery::Hold } else { Delivery::Pass }
    });
    let pass = |world: &mut World, group| {
        let (held, group) = (&mut world.cluster.network.held, GroupId::Data(RaftGroupId(group)));
        let at = held.iter().position(|it| it.envelope.group() == group).expect("it was asked");
        let packet = held.remove(at);
        world.cluster.deliver(packet);
        world.run_for(A_STEP)
    };
    let operation = world.history.begin(reads(vec![&home, &a, &b]));
    let call = world.begin_call(0, operation, CALL_TIMEOUT);
    world.run_for(A_STEP)?;
    pass(&mut world, 2)?;
    write(&mut world, Batch::new().put(b.clone(), "b"))?;
    write(&mut world, Batch::new().put(a.clone(), "1"))?;
    pass(&mut world, 1)?;
    pass(&mut world, 1)?;
    write(&mut world, Batch::new().put(a, "2"))?;
    write(&mut world, Batch::new().delete(b))?;
    let held = std::mem::take(&mut world.cluster.network.held);
    held.into_iter().for_each(|packet| world.cluster.deliver(packet));
    assert_eq!(values(world.finish(call)?), "-2-");
    Ok(())
}

/// The old leaders are cut off from the other nodes, but not from their callers.
#[test]
fn a_deposed_leader_serves_no_batch_of_reads_and_no_barrier() -> Judgement {
    let (mut world, [key, ..]) = cluster()?;
    let old = world.cluster.leaders_of(PartitionId(0))[0];
    assert_eq!(world.cluster.leaders(GroupId::Control), [old]);
    for other in world.cluster.hosts().filter(|&it| it != old) {
        world.cluster.network.cut(old, other);
    }
    let barrier = world.begin_alter_cluster(0, MetadataChange::Barrier, 10 * A_STEP);
    let response = world.finish(barrier)?;
    assert!(!matches!(response, Response::Changed { .. }), "{response:?}");
    let response = world.ask(old, reads(vec![&key]), CALL_TIMEOUT)?;
    assert!(!matches!(response, Some(Response::Final(_))), "{response:?}");
    Ok(())
}

/// The first batches wait for their timeouts, and then find the way round by their resends.
#[test]
fn a_batch_of_reads_goes_round_a_cut_link_between_its_leaders() -> Judgement {
    let (mut world, [a, b, _]) = cluster()?;
    write(&mut world, Batch::new().put(a.clone(), "a").put(b.clone(), "b"))?;
    let leaders = |world: &World| [0, 1].map(|it| world.cluster.leaders_of(PartitionId(it))[0]);
    let [one, other] = leaders(&world);
    world.cluster.network.cut(one, other);
    let mut took = Vec::new();
    for _ in 0..10 {
        let began = world.now();
        assert_eq!(values(world.call(reads(vec![&a, &b]), CALL_TIMEOUT)?), "ab");
        took.push(world.now() - began);
    }
    assert_eq!(leaders(&world), [one, other]);
    assert!(took[5..].iter().all(|&it| it < 4 * A_STEP), "{took:?}");
    Ok(())
}

/// Each node leads one partition, which has one of the keys.
fn cluster() -> Judgement<(World, [Key; 3])> {
    let mut world = World::new(Shape::plain(3, 3), 0)?;
    world.run_for(Duration::from_secs(10))?;
    let catalog = &world.cluster.map().catalog;
    let keys = [0, 1, 2].map(|partition| {
        let mut keys = (0..).map(|nth| Key::new(TABLE, format!("key/{nth}")));
        keys.find(|it| catalog.partition_of_row(it) == PartitionId(partition)).unwrap()
    });
    Ok((world, keys))
}

/// Its request ID is stored with its first key, so a write to one key leaves no intent behind.
fn write(world: &mut World, batch: Batch) -> Judgement {
    let catalog = &world.cluster.map().catalog;
    let (home, label) = (catalog.partition_of_row(&batch.writes[0].key), world.history.next_id());
    let mut ids = (0..).map(|nth| RequestId::undated(label.label(nth), FOR_EVER));
    let id = ids.find(|it| catalog.partition_of_id(it) == Ok(home)).unwrap();
    let response = world.call(Request::Batch(batch.with_id(id)), CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    Ok(())
}

fn reads(keys: Vec<&Key>) -> Request {
    Request::Batch(keys.into_iter().cloned().fold(Batch::new(), Batch::read))
}

/// The values in a row, with a dash for each absent key.
fn values(response: Response) -> String {
    let Response::Final(Ok(receipt)) = response else { panic!("it got {response:?}") };
    let values = receipt.reads.into_iter().flat_map(|it| it.map_or("-".into(), |row| row.value));
    String::from_utf8(values.collect()).unwrap()
}
