//! Near its memory limit a cluster stores no more outcomes, and still gives those that it has.

use std::time::Duration;

use kore_control::{GroupId, MetadataChange};
use kore_model::{
    Batch, Expect, GeneratedId, Key, NotAttempted, PartitionId, Request, RequestId, Resource,
    Response, Scan,
};
use kore_sim::{
    CALL_TIMEOUT, Delivery, FOR_EVER, HostId, Judgement, Shape, TABLE, World, wall_clock,
};

use crate::order::{A_MOMENT, commit, replica, status, update};

const PARTITIONS: u32 = 4;

#[test]
fn only_a_plain_delete_stores_an_outcome() -> Judgement {
    let mut world = cluster()?;
    run_short(&mut world)?;
    let (read, delete) = (Batch::new().read(key()), Batch::new().delete(key()));
    let check = Batch::new().expect(key(), Expect::Absent);
    for batch in [
        read.clone().with_id(chosen(0)),
        read.clone().with_id(generated(&world, 1)),
        check.clone().with_id(generated(&world, 2)),
        check.delete(key()).with_id(generated(&world, 3)),
        delete.clone().read(key()).with_id(generated(&world, 4)),
        delete.clone().with_id(chosen(5)),
    ] {
        let response = world.call(Request::Batch(batch.clone()), CALL_TIMEOUT)?;
        let is_refused = matches!(response, Response::NotAttempted(NotAttempted::NearLimit { .. }));
        assert!(is_refused, "{batch:?} got {response:?}");
    }
    for batch in [read, delete.with_id(generated(&world, 6))] {
        let response = world.call(Request::Batch(batch), CALL_TIMEOUT)?;
        assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    }
    Ok(())
}

#[test]
fn a_restarted_node_builds_an_ordered_index_unless_it_is_short_of_memory() -> Judgement {
    assert!(has_index_after_a_restart(None)?);
    assert!(!has_index_after_a_restart(Some(Resource::Memory))?);
    Ok(())
}

/// A page has no rows while its index is incomplete.
fn has_index_after_a_restart(short_of: Option<Resource>) -> Judgement<bool> {
    let (mut world, host) = (World::new(Shape::plain(1, 1), 0)?, HostId(0));
    let create = MetadataChange::CreateOrderedTable { table: "t".into(), changes: None };
    world.alter_cluster(create, CALL_TIMEOUT)?;
    for nth in 0..20 {
        let put = |batch: Batch, n| batch.put(Key::new("t", format!("{nth}/{n}")), "");
        let batch = (0..1000).fold(Batch::new().with_id(chosen(nth)), put);
        assert!(matches!(world.call(Request::Batch(batch), CALL_TIMEOUT)?, Response::Final(Ok(_))));
    }
    world.cluster.kill(host);
    world.cluster.start(host);
    world.cluster.set_near_limit(host, short_of);
    world.run_for(Duration::from_secs(15))?;
    world.cluster.set_near_limit(host, None);
    for _ in 0..10_000 {
        let scan = Request::Scan(Scan::new("t").live().into());
        if let Some(Response::Scanned(page)) = world.ask(host, scan, CALL_TIMEOUT)? {
            return Ok(!page.rows.is_empty());
        }
    }
    panic!("the node refuses scans");
}

/// One replica is down, and another restarts on a file system that has no byte left.
#[test]
fn a_replica_with_no_room_for_its_log_still_helps_to_serve_reads() {
    assert!(is_read_after_a_restart(HostId(1), false).unwrap());
    assert!(is_read_after_a_restart(HostId(1), true).unwrap(), "the get waited");
}

/// The same, but it is the leader that restarts, and it needs the full replica's vote.
#[test]
#[should_panic(expected = "known issue 478")]
fn a_replica_with_no_room_for_its_log_still_helps_to_elect_a_leader() {
    assert!(is_read_after_a_restart(HostId(0), false).unwrap());
    assert!(is_read_after_a_restart(HostId(0), true).unwrap(), "known issue 478: the get waited");
}

/// The follower's log has room for its first marks, and is full before it has heard its leader's time.
#[test]
fn a_replica_that_restarts_with_little_room_still_helps_to_serve_reads() -> Judgement {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    world.run_for(Duration::from_secs(10))?;
    let (full, down) = (HostId(1), HostId(2));
    world.cluster.kill(down);
    world.run_for(Duration::from_secs(5))?;
    world.cluster.kill(full);
    world.cluster.network.intercept(|packet| {
        if packet.envelope.is_heartbeat() { Delivery::Drop } else { Delivery::Pass }
    });
    world.cluster.start(full);
    world.run_for(Duration::from_millis(500))?;
    world.cluster[full].disk.set_full(true);
    world.run_for(Duration::from_millis(500))?;
    world.cluster.network.heal();
    world.run_for(Duration::from_secs(10))?;
    assert_eq!(world.call(Request::Get(key()), CALL_TIMEOUT)?, Response::Row(None));
    Ok(())
}

fn is_read_after_a_restart(host: HostId, is_full: bool) -> Judgement<bool> {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    world.run_for(Duration::from_secs(10))?;
    let (full, down) = (HostId(1), HostId(2));
    world.cluster.kill(down);
    world.run_for(Duration::from_secs(5))?;
    world.cluster.kill(host);
    world.cluster.start(host);
    world.cluster[full].disk.set_full(is_full);
    world.run_for(Duration::from_secs(10))?;
    Ok(world.call(Request::Get(key()), CALL_TIMEOUT)? == Response::Row(None))
}

#[test]
fn a_running_replica_whose_log_has_no_room_left_helps_its_leader_to_serve_reads() -> Judgement {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    commit(&mut world, "paid")?;
    world.run_for(Duration::from_secs(10))?;
    world.cluster.kill(HostId(2));
    world.cluster[HostId(1)].disk.set_full(true);
    let stuck = Batch::new().delete(key()).with_id(generated(&world, 0));
    world.call(Request::Batch(stuck), CALL_TIMEOUT)?;
    world.run_for(Duration::from_secs(10))?;
    assert_eq!(status(&mut world)?, "paid");
    Ok(())
}

#[test]
fn a_majority_with_room_goes_on_though_the_map_still_calls_one_of_it_silent() -> Judgement {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    commit(&mut world, "pending")?;
    let silent = (world.cluster[HostId(2)].node().unwrap(), Some(wall_clock(world.now())));
    world.alter_cluster(MetadataChange::RecordLiveness(vec![silent]), CALL_TIMEOUT)?;
    world.run_for(10 * A_MOMENT)?;
    world.cluster.network.intercept(|packet| match packet.envelope.group() {
        GroupId::Control if format!("{:?}", packet.envelope).contains("Append") => Delivery::Drop,
        _ => Delivery::Pass,
    });
    world.cluster[HostId(1)].disk.set_full(true);
    world.run_for(10 * A_MOMENT)?;
    assert!(world.cluster.map().is_silent(silent.0));
    commit(&mut world, "paid")
}

/// The partition goes on without it at first, and needs it later.
#[test]
fn a_follower_on_a_full_disk_logs_no_new_data_until_it_is_needed() -> Judgement {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    let (full, other) = (HostId(1), HostId(2));
    commit(&mut world, "pending")?;
    world.run_for(10 * A_MOMENT)?;
    world.cluster[full].is_in_reserve = true;
    world.run_for(A_MOMENT)?;
    let before = replica(&mut world, full).last_index;
    commit(&mut world, "paid")?;
    world.run_for(10 * A_MOMENT)?;
    assert_eq!(replica(&mut world, full).last_index, before);

    world.cluster.kill(other);
    world.cluster.kill(HostId(0));
    world.cluster.start(HostId(0));
    world.run_for(10 * A_MOMENT)?;
    assert_eq!(status(&mut world)?, "paid");
    let response = world.call(update(&world, "shipped"), CALL_TIMEOUT)?;
    assert!(matches!(response, Response::NotAttempted(NotAttempted::NearLimit { .. })));
    Ok(())
}

/// The IDs are on every partition, so some are away from the batch's home.
#[test]
fn a_retry_gets_its_outcome() -> Judgement {
    let (mut world, mut committed) = (cluster()?, Vec::new());
    for nth in 0..2 * PARTITIONS {
        let id = if nth < PARTITIONS { generated(&world, nth) } else { chosen(nth) };
        let batch = Request::Batch(Batch::new().put(key(), nth.to_string()).with_id(id.clone()));
        let response = world.call(batch.clone(), CALL_TIMEOUT)?;
        let Response::Final(Ok(receipt)) = response else { panic!("{response:?}") };
        committed.extend([(batch, receipt.clone()), (Request::Cancel(id), receipt)]);
    }
    run_short(&mut world)?;
    for (request, receipt) in committed {
        let response = world.call(request, CALL_TIMEOUT)?;
        let is_same = matches!(&response, Response::Final(Ok(it)) | Response::Replayed(Ok(it)) if *it == receipt);
        assert!(is_same, "{response:?}");
    }
    Ok(())
}

/// The deletes free nothing. Their IDs are on their home, and then on another partition.
#[test]
fn the_outcomes_of_deletes_are_bounded_and_expire() -> Judgement {
    for away in 0..2 {
        let mut shape = Shape { queued_bytes: 64 << 10, ..Shape::plain(3, PARTITIONS) };
        shape.settings.id_window = Duration::from_secs(30);
        let mut world = World::new(shape, 0)?;
        world.run_for(Duration::from_secs(3))?;
        run_short(&mut world)?;
        let id_at = world.cluster.map().catalog.partition_of_row(&key()).0 + away;
        let delete = |world: &mut World, nth: u32| {
            let batch = (0..50).fold(Batch::new(), |batch, row| {
                batch.delete(Key::new(TABLE, row.to_string()).routed_by(key().bytes))
            });
            let id = generated(world, id_at + PARTITIONS * nth);
            world.call(Request::Batch(batch.with_id(id)), Duration::from_secs(1))
        };
        let mut stored = 0;
        while matches!(delete(&mut world, stored)?, Response::Final(Ok(_))) {
            stored += 1;
            assert!(stored < 3000, "there is no end of them");
        }
        assert!(stored > 10, "only {stored} were stored");

        world.run_for(2 * world.cluster.map().settings.id_window)?;
        let response = delete(&mut world, stored + 1)?;
        assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    }
    Ok(())
}

/// Their IDs are on another partition, and their outcomes come to several times the allowance.
#[test]
fn deletes_that_free_more_than_they_store_are_never_refused() -> Judgement {
    const ROWS: u32 = 3000;
    let shape = Shape { queued_bytes: 64 << 10, ..Shape::plain(3, PARTITIONS) };
    let mut world = World::new(shape, 0)?;
    world.run_for(Duration::from_secs(3))?;
    let away = world.cluster.map().catalog.partition_of_row(&key()).0 + 1;
    let row = |nth: u32| Key::new(TABLE, nth.to_string()).routed_by(key().bytes);
    let commit = |world: &mut World, batch: Batch, nth: u32| {
        let batch = batch.with_id(generated(world, away + PARTITIONS * nth));
        let response = world.call(Request::Batch(batch), CALL_TIMEOUT)?;
        assert!(matches!(response, Response::Final(Ok(_))), "batch {nth}: {response:?}");
        Ok(())
    };
    for first in (0..ROWS).step_by(20) {
        let puts = (first..first + 20).fold(Batch::new(), |it, nth| it.put(row(nth), vec![0; 200]));
        commit(&mut world, puts, ROWS + first)?;
    }
    run_short(&mut world)?;
    (0..ROWS).try_for_each(|nth| commit(&mut world, Batch::new().delete(row(nth)), nth))
}

fn cluster() -> Judgement<World> {
    let mut world = World::new(Shape::plain(3, PARTITIONS), 0)?;
    world.run_for(Duration::from_secs(3))?;
    Ok(world)
}

fn run_short(world: &mut World) -> Judgement {
    world.cluster.set_near_limit(HostId(2), Some(Resource::Memory));
    world.run_for(Duration::from_secs(1))
}

fn key() -> Key {
    Key::new(TABLE, "order")
}

fn chosen(nth: u32) -> RequestId {
    RequestId::undated(nth.to_string().into(), FOR_EVER)
}

fn generated(world: &World, nth: u32) -> RequestId {
    let partition = PartitionId(nth % PARTITIONS);
    RequestId::Generated(GeneratedId::new(kore_sim::wall_clock(world.now()), partition, nth.into()))
}
