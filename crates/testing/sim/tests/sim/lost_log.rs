//! A log that has lost all its flushes, or its end, does not pass for a complete one.

use std::time::Duration;

use kore_control::{GroupId, MetadataChange, PlacementChange};
use kore_model::{
    Batch, Event, Key, NodeId, PartitionId, RaftGroupId, Request, RequestId, Response,
};
use kore_sim::lost_majority::recover;
use kore_sim::{CALL_TIMEOUT, Delivery, FOR_EVER, HostId, Judgement, STREAM, Shape, TABLE, World};

const A: HostId = HostId(0);
const B: HostId = HostId(1);
const P0: GroupId = GroupId::Data(RaftGroupId(0));
const A_MOMENT: Duration = Duration::from_millis(300);
const SECOND: Duration = Duration::from_secs(1);
const SEEDS: u64 = 5;

#[test]
fn where_disks_are_always_trusted_a_log_with_no_readable_flush_loses_no_write() -> Judgement {
    (0..SEEDS).try_for_each(|seed| {
        let mut world = pending(seed)?;
        world.alter_cluster(MetadataChange::TrustDisks(true), CALL_TIMEOUT)?;
        world.run_for(A_MOMENT)?;
        pay_without_the_third(&mut world)?;
        garble_log(&mut world, A);
        world.cluster.cut_power(B);
        world.cluster.network.heal();
        world.run_for(A_MOMENT)?;
        world.cluster.start(A);
        assert_no_stale_answer(&mut world)
    })
}

/// That is a majority, so the partition must wait. After a power cut, only the disks show the loss.
#[test]
fn two_logs_with_no_readable_flush_do_not_pass_for_empty_ones() -> Judgement {
    (0..2 * SEEDS).try_for_each(|seed| {
        let mut world = pending(seed)?;
        pay_without_the_third(&mut world)?;
        if seed >= SEEDS {
            [A, B].into_iter().for_each(|host| world.cluster.cut_power(host));
        }
        [A, B].into_iter().for_each(|host| garble_log(&mut world, host));
        world.cluster.network.heal();
        [A, B].into_iter().for_each(|host| world.cluster.start(host));
        assert_no_stale_answer(&mut world)
    })
}

/// The log ends before the map that gave the node its partition. Its checkpoint and its events are
/// whole, and they are the last copy.
#[test]
fn a_log_that_is_cut_back_to_an_older_map_costs_no_partition() -> Judgement {
    (0..SEEDS).try_for_each(|seed| {
        let (mut world, late) = (World::new(Shape::plain(4, 1), seed)?, HostId(3));
        world.run_for(SECOND)?;
        let early_log = world.cluster.copy_disk(late);
        let change = PlacementChange { group: P0, after: 0, to: [2, 3, 4].map(NodeId).into() };
        world.alter_cluster(MetadataChange::StartMoves(vec![change]), CALL_TIMEOUT)?;
        world.run_for(5 * SECOND)?;
        world.alter_cluster(MetadataChange::FinishMoves(vec![(P0, 1)]), CALL_TIMEOUT)?;
        world.run_for(SECOND)?;
        (0..20).try_for_each(|_| commit(&mut world, "paid"))?;
        world.run_for(123 * SECOND)?;
        let stream = (world.cluster.map().catalog.streams[STREAM].id, PartitionId(0));
        assert_eq!(world.cluster.stored(late, stream).1.0, 20);

        world.cluster.hosts().for_each(|host| world.cluster.kill(host));
        world.cluster.put_back_log(late, &early_log);
        world.cluster.start(late);
        world.run_for(3 * SECOND)?;
        assert_eq!(world.cluster.stored(late, stream).1.0, 20, "with no peer running");
        Ok(())
    })
}

/// The map that was saved with the checkpoints is then newer than the one in the control group's log.
#[test]
fn a_lone_node_whose_log_is_cut_back_goes_on_from_its_saved_map() -> Judgement {
    let create = |world: &mut World, name: &str| -> Judgement {
        let change = MetadataChange::CreateTable { name: name.into() };
        let response = world.alter_cluster(change, CALL_TIMEOUT)?;
        assert!(matches!(response, Response::Changed { .. }), "{response:?}");
        world.run_for(SECOND)
    };
    (0..SEEDS).try_for_each(|seed| {
        let mut world = World::new(Shape::plain(1, 1), seed)?;
        world.run_for(SECOND)?;
        let early_log = world.cluster.copy_disk(A);
        ["first", "second"].into_iter().try_for_each(|name| create(&mut world, name))?;
        commit(&mut world, "paid")?;
        world.run_for(123 * SECOND)?;

        world.accept_loss();
        world.cluster.cut_power(A);
        world.cluster.put_back_log(A, &early_log);
        world.cluster.start(A);
        world.run_for(3 * SECOND)?;
        create(&mut world, "third")?;
        let tables = &world.cluster[A].process().unwrap().map.catalog.tables;
        assert!(
            ["first", "second", "third"].iter().all(|&it| tables.contains_key(it)),
            "{tables:?}"
        );
        Ok(())
    })
}

/// With three nodes, every disk goes back. The operator then trusts them, or recovers the cluster.
#[test]
fn a_cluster_that_knows_all_its_disks_to_be_old_waits_and_gives_out_no_number_again() -> Judgement {
    let create = |world: &mut World, name: &str| {
        let change = MetadataChange::CreateTable { name: name.into() };
        world.alter_cluster(change, CALL_TIMEOUT)?;
        world.run_for(SECOND)?;
        Judgement::Ok(world.cluster[A].process().unwrap().map.catalog.tables[name])
    };
    for (nodes, is_trusted) in [(1, true), (1, false), (3, true), (3, false)] {
        let mut world = World::new(Shape::plain(nodes, 1), 0)?;
        commit(&mut world, "pending")?;
        world.run_for(SECOND)?;
        let copies: Vec<_> =
            world.cluster.hosts().map(|host| (host, world.cluster.copy_disk(host))).collect();
        let lost = create(&mut world, "lost")?;
        commit(&mut world, "paid")?;

        world.accept_loss();
        world.cluster.hosts().for_each(|host| world.cluster.kill(host));
        copies.iter().for_each(|(host, copy)| world.cluster.put_back(*host, copy));
        world.cluster.hosts().for_each(|host| world.cluster.start(host));
        world.run_for(30 * SECOND)?;
        assert_no_stale_answer(&mut world)?;
        assert!(world.cluster.status(A).iter().all(|it| it.recovery.has_lost_majority));

        match is_trusted {
            true => world.cluster.hosts().for_each(|host| world.cluster.trust_disk(host)),
            false => _ = recover(&mut world, &Default::default())?,
        }
        world.converge()?;
        let new = create(&mut world, "new")?;
        assert!(new > lost, "{new:?} follows {lost:?}");
    }
    Ok(())
}

/// A has the partition's only replica, and is trusted. Its control replica cannot catch up, because
/// that group is leaving it. The last restart follows the one before at once.
#[test]
fn a_replica_that_was_trusted_needs_no_operator_again_while_another_catches_up() -> Judgement {
    let mut shape = Shape::plain(3, 1);
    shape.settings.replicas = 1;
    let mut world = World::new(shape, 0)?;
    world.run_for(SECOND)?;
    let copy = world.cluster.copy_disk(A);
    commit(&mut world, "pending")?;
    world.accept_loss();
    let change =
        PlacementChange { group: GroupId::Control, after: 0, to: [2, 3].map(NodeId).into() };
    world.alter_cluster(MetadataChange::StartMoves(vec![change]), CALL_TIMEOUT)?;
    world.run_for(5 * SECOND)?;
    world.cluster.put_back(A, &copy);
    world.cluster.start(A);
    world.run_for(5 * SECOND)?;
    world.cluster.trust_disk(A);
    commit(&mut world, "paid")?;
    world.run_for(SECOND)?;
    assert!(world.cluster.status(A).iter().any(|it| it.on_probation));

    for uptime in [Duration::from_millis(20), 5 * SECOND] {
        world.cluster.cut_power(A);
        world.cluster.start(A);
        world.run_for(uptime)?;
    }
    assert_eq!(world.cluster.leaders(P0), [A]);
    assert_no_stale_answer(&mut world)?;

    // It does need one if its disk goes back again.
    commit(&mut world, "pending")?;
    let copy = world.cluster.copy_disk(A);
    commit(&mut world, "paid")?;
    world.cluster.put_back(A, &copy);
    world.cluster.start(A);
    world.run_for(5 * SECOND)?;
    assert_no_stale_answer(&mut world)
}

/// The power is cut as the command succeeds.
#[test]
fn a_power_cut_does_not_undo_trust_that_has_been_confirmed() -> Judgement {
    for (seed, uptime) in (0..SEEDS).flat_map(|seed| [(seed, A_MOMENT), (seed, 5 * SECOND)]) {
        let mut world = World::new(Shape::plain(1, 1), seed)?;
        world.run_for(SECOND)?;
        let copy = world.cluster.copy_disk(A);
        commit(&mut world, "pending")?;
        world.accept_loss();
        world.cluster.put_back(A, &copy);
        world.cluster[A].sync_micros = 100_000..400_000;
        world.cluster.start(A);
        world.run_for(uptime)?;
        trust_and_cut_power(&mut world, A)?;
        world.cluster.start(A);
        world.run_for(5 * SECOND)?;
        assert_eq!(world.cluster.leaders(P0), [A], "seed {seed}, trusted after {uptime:?}");
    }
    Ok(())
}

fn trust_and_cut_power(world: &mut World, host: HostId) -> Judgement {
    world.cluster.trust_disk(host);
    let has_succeeded =
        |world: &mut World| world.cluster[host].process().is_some_and(|it| !it.is_trust_unanswered);
    assert!(world.run_until(5 * SECOND, has_succeeded)?);
    world.cluster.cut_power(host);
    Ok(())
}

/// A's disk goes back to when it had the only replica. B has since got one, with every write.
#[test]
fn an_old_copy_of_a_lone_replica_catches_up_with_the_group_that_it_has_become() -> Judgement {
    let mut shape = Shape { initial_nodes: 1, ..Shape::plain(2, 1) };
    shape.settings.replicas = 1;
    let mut world = World::new(shape, 0)?;
    commit(&mut world, "pending")?;
    world.run_for(SECOND)?;
    let copy = world.cluster.copy_disk(A);
    let change = PlacementChange { group: P0, after: 0, to: [1, 2].map(NodeId).into() };
    world.alter_cluster(MetadataChange::StartMoves(vec![change]), CALL_TIMEOUT)?;
    world.run_for(5 * SECOND)?;
    commit(&mut world, "paid")?;

    world.cluster.network.cut(A, B);
    world.cluster.put_back(A, &copy);
    world.cluster.start(A);
    world.run_for(60 * SECOND)?;
    assert_no_stale_answer(&mut world)?;
    world.cluster.network.heal();
    world.run_for(10 * SECOND)?;
    let Response::Row(row) = world.call(Request::Get(order()), CALL_TIMEOUT)? else {
        panic!("the order cannot be read");
    };
    assert_eq!(row.map(|it| it.value), Some("paid".into()));
    // The control group has no other voter.
    recover(&mut world, &Default::default())?;
    assert_no_stale_answer(&mut world)?;
    world.converge()
}

/// Only the control group's voters go back. The other nodes have the newer map, and the partition.
/// The voters wait for the operator, unless a reboot has hidden from them that they are old.
#[test]
fn old_copies_of_all_the_control_voters_drop_no_table_that_other_nodes_have() -> Judgement {
    for (tables, is_rebooted) in [(1, false), (3, false), (1, true), (3, true)] {
        let mut world = World::new(Shape { initial_nodes: 3, ..Shape::plain(6, 1) }, 0)?;
        let change = PlacementChange { group: P0, after: 0, to: [4, 5, 6].map(NodeId).into() };
        world.alter_cluster(MetadataChange::StartMoves(vec![change]), CALL_TIMEOUT)?;
        world.run_for(5 * SECOND)?;
        world.alter_cluster(MetadataChange::FinishMoves(vec![(P0, 1)]), CALL_TIMEOUT)?;
        world.run_for(SECOND)?;
        let copies = [0, 1, 2].map(HostId).map(|host| (host, world.cluster.copy_disk(host)));
        let create = |world: &mut World, name: String| {
            world.alter_cluster(MetadataChange::CreateTable { name: name.into() }, CALL_TIMEOUT)
        };
        for nth in 0..tables {
            create(&mut world, format!("ledger{nth}"))?;
        }
        let (key, label) = (Key::new("ledger0", "k"), world.history.next_id().label(0));
        let put =
            Batch::new().with_id(RequestId::undated(label, FOR_EVER)).put(key.clone(), "paid");
        let response = world.call(Request::Batch(put), CALL_TIMEOUT)?;
        assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");

        world.accept_loss();
        copies.iter().filter(|_| is_rebooted).for_each(|(host, _)| world.cluster.cut_power(*host));
        copies.iter().for_each(|(host, _)| world.cluster.kill(*host));
        copies.iter().for_each(|(host, copy)| world.cluster.put_back(*host, copy));
        copies.iter().for_each(|(host, _)| world.cluster.start(*host));
        world.run_for(10 * SECOND)?;
        if !is_rebooted {
            recover(&mut world, &Default::default())?;
            world.converge()?;
        }
        for nth in 0..5 {
            let response = create(&mut world, format!("later{nth}"))?;
            assert!(matches!(response, Response::Changed { .. }), "{response:?}");
        }
        world.run_for(10 * SECOND)?;
        let response = world.call(Request::Get(key), CALL_TIMEOUT)?;
        assert!(matches!(response, Response::Row(Some(_))), "{tables} tables: {response:?}");
    }
    Ok(())
}

/// The old disks are from before the move, and know nothing of it. They must not outrank the new
/// replicas, as they would by beginning an epoch.
#[test]
fn old_copies_of_all_the_leaving_replicas_undo_no_write() -> Judgement {
    let mut world = World::new(Shape::plain(6, 1), 0)?;
    commit(&mut world, "pending")?;
    world.run_for(SECOND)?;
    let copies = [0, 1, 2].map(HostId).map(|host| (host, world.cluster.copy_disk(host)));
    let change = PlacementChange { group: P0, after: 0, to: [4, 5, 6].map(NodeId).into() };
    world.alter_cluster(MetadataChange::StartMoves(vec![change]), CALL_TIMEOUT)?;
    world.run_for(5 * SECOND)?;
    commit(&mut world, "paid")?;
    // The old copies must not be able to lead in the new replicas' term.
    for _ in 0..2 {
        let leader = world.cluster.leaders(P0)[0];
        world.cluster.pause(leader);
        world.run_for(3 * SECOND)?;
        world.cluster.resume(leader);
        world.run_for(SECOND)?;
    }

    world.accept_loss();
    copies.iter().for_each(|(host, copy)| world.cluster.put_back(*host, copy));
    copies.iter().for_each(|(host, _)| world.cluster.start(*host));
    world.run_for(10 * SECOND)?;
    let Response::Row(row) = world.call(Request::Get(order()), CALL_TIMEOUT)? else {
        panic!("the order cannot be read");
    };
    assert_eq!(row.map(|it| it.value), Some("paid".into()));
    Ok(())
}

fn order() -> Key {
    Key::new(TABLE, "order")
}

fn pending(seed: u64) -> Judgement<World> {
    let mut world = World::new(Shape { segment_bytes: 1 << 20, ..Shape::plain(3, 1) }, seed)?;
    commit(&mut world, "pending")?;
    world.run_for(3 * A_MOMENT)?;
    Ok(world)
}

fn pay_without_the_third(world: &mut World) -> Judgement {
    world.cluster.network.intercept(|packet| match packet.envelope.group() {
        GroupId::Data(_) if packet.to == NodeId(3) => Delivery::Drop,
        _ => Delivery::Pass,
    });
    commit(world, "paid")?;
    world.run_for(A_MOMENT)
}

fn commit(world: &mut World, status: &'static str) -> Judgement {
    let label = world.history.next_id().label(0);
    let batch = Batch::new().put(order(), status).append(STREAM, Event::new("m", label.clone()));
    let batch = batch.with_id(RequestId::undated(label, FOR_EVER));
    let response = world.call(Request::Batch(batch), CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    Ok(())
}

/// Kills the host, and makes every block of its log fail its checksum.
fn garble_log(world: &mut World, host: HostId) {
    world.accept_loss();
    world.cluster.kill(host);
    let disk = &world.cluster[host].disk;
    for (path, size) in disk.files().into_iter().filter(|(path, _)| path.ends_with(".wal")) {
        (4096..size).step_by(512).for_each(|byte| disk.flip_bit(&path, 8 * byte));
    }
}

fn assert_no_stale_answer(world: &mut World) -> Judgement {
    if let Response::Row(row) = world.call(Request::Get(order()), CALL_TIMEOUT)? {
        assert_eq!(row.map(|it| it.value), Some("paid".into()));
    }
    Ok(())
}
