//! After `trust-disk` has lost changes to the map, no new table shows a lost one's rows, and no
//! lost map drops a new table.

use kore_control::{GroupId, MetadataChange};
use kore_model::{Batch, Key, NodeId, PartitionId, Request, RequestId, Response};
use kore_node::LocalReplicaStatus;
use kore_sim::lost_majority::recover;
use kore_sim::{CALL_TIMEOUT, Delivery, FOR_EVER, HostId, Judgement, Shape, World, wall_clock};

use crate::trusted::{
    A, A_MOMENT, B, C, GROUP, MANY, SMALL_LOG, create, go_on_without_b, has_left_probation, key,
    leave_c_behind, lose_saved_map, trust, world, world_of, write,
};

/// The log that A forgets had begun an epoch of its own, and so had skipped table numbers too.
#[test]
fn a_new_table_has_no_rows_of_a_table_that_was_lost_with_an_earlier_epoch() -> Judgement {
    let mut world = world(3, SMALL_LOG)?;
    let copy = leave_c_behind(&mut world)?;
    [A, B].into_iter().for_each(|host| world.cluster.cut_power(host));
    trust(&mut world, [A, B])?;
    create(&mut world, "salaries")?;
    let batch = Batch::new().with_id(RequestId::undated("secret".into(), FOR_EVER));
    world.call(Request::Batch(batch.put(Key::new("salaries", "k"), "secret")), CALL_TIMEOUT)?;
    write(&mut world, "saved", MANY)?;

    world.cluster.cut_power(B);
    world.cluster.put_back_log(A, &copy);
    lose_saved_map(&world, A);
    trust(&mut world, [A, C])?;
    create(&mut world, "guests")?;
    let response = world.call(Request::Get(Key::new("guests", "k")), CALL_TIMEOUT)?;
    assert_eq!(response, Response::Row(None), "nothing was ever written to this table");
    Ok(())
}

/// The two epochs are 65,536 seconds apart, so each skips as many numbers as the other. The lost
/// table has rows, or has been dropped, which would make the partition refuse its number for good.
#[test]
fn no_number_that_a_partition_has_known_is_given_to_a_new_table() -> Judgement {
    for is_dropped in [false, true] {
        let mut world = world(3, SMALL_LOG)?;
        let copy = leave_c_behind(&mut world)?;
        [A, B].into_iter().for_each(|host| world.cluster.cut_power(host));
        trust(&mut world, [A, B])?;
        create(&mut world, "salaries")?;
        let lost_epoch = world.cluster.map().version >> 20;
        put(&mut world, "salaries")?;
        if is_dropped {
            let drop = MetadataChange::DropTable { name: "salaries".into() };
            world.alter_cluster(drop, CALL_TIMEOUT)?;
        }
        write(&mut world, "saved", MANY)?;

        world.cluster.cut_power(B);
        world.cluster.put_back_log(A, &copy);
        lose_saved_map(&world, A);
        trust(&mut world, [A, C])?;
        create_with_the_same_skip(&mut world, "guests", lost_epoch)?;
        let response = world.call(Request::Get(Key::new("guests", "k")), CALL_TIMEOUT)?;
        assert_eq!(response, Response::Row(None), "nothing was ever written to this table");
        put(&mut world, "guests")?;
    }
    Ok(())
}

/// The partition's checkpoint has the drop, and the map has lost it.
#[test]
fn a_table_whose_drop_the_map_has_lost_is_not_busy_for_ever() {
    let response = get_after_a_lost_drop().unwrap();
    let Response::NotAttempted(why) = response else { panic!("{response:?}") };
    assert!(!why.is_retryable() && why.to_string().contains("is gone"), "{why}");
}

fn get_after_a_lost_drop() -> Judgement<Response> {
    let mut world = world(3, SMALL_LOG)?;
    create(&mut world, "salaries")?;
    let copy = leave_c_behind(&mut world)?;
    world.alter_cluster(MetadataChange::DropTable { name: "salaries".into() }, CALL_TIMEOUT)?;
    write(&mut world, "saved", MANY)?;
    world.cluster.cut_power(B);
    world.cluster.put_back_log(A, &copy);
    lose_saved_map(&world, A);
    trust(&mut world, [A, C])?;
    write(&mut world, "kept", 1)?;
    world.run_for(30 * A_MOMENT)?;
    world.call(Request::Get(Key::new("salaries", "k")), CALL_TIMEOUT)
}

/// Each node in turn misses an epoch and its table, and is then trusted with one that has them.
#[test]
fn truthful_trusts_and_a_recovery_drop_no_table_of_any_epoch() -> Judgement {
    let mut world = world(3, SMALL_LOG)?;
    let names = ["first", "second", "third", "fourth"];
    for (name, hosts) in names.into_iter().zip([[A, B], [B, C], [C, A], [A, B]]) {
        [A, B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
        trust(&mut world, hosts)?;
        create(&mut world, name)?;
        put(&mut world, name)?;
        write(&mut world, name, MANY)?;
        world.run_for(10 * A_MOMENT)?;
    }
    world.accept_loss();
    world.cluster.cut_power(A);
    recover(&mut world, &[NodeId(1), NodeId(3)].into())?;
    create(&mut world, "last")?;
    for name in names {
        let response = world.call(Request::Get(Key::new(name, "k")), CALL_TIMEOUT)?;
        assert!(matches!(response, Response::Row(Some(_))), "{name}: {response:?}");
    }
    Ok(())
}

#[test]
fn a_lost_history_that_is_recovered_later_has_no_rows_in_a_new_table() -> Judgement {
    let mut world = recover_a_lost_table_with_the_number_of_guests()?;
    let response = world.call(Request::Get(Key::new("guests", "k")), CALL_TIMEOUT)?;
    assert!(matches!(response, Response::NotAttempted(_)), "{response:?}");
    write(&mut world, "kept", 1)?;

    world.alter_cluster(MetadataChange::DropTable { name: "guests".into() }, CALL_TIMEOUT)?;
    create(&mut world, "guests")?;
    let response = world.call(Request::Get(Key::new("guests", "k")), CALL_TIMEOUT)?;
    assert_eq!(response, Response::Row(None));
    put(&mut world, "guests")
}

#[test]
#[should_panic(expected = "known issue 477")]
fn a_lost_history_that_is_recovered_later_serves_a_new_table() {
    let mut world = recover_a_lost_table_with_the_number_of_guests().unwrap();
    let response = world.call(Request::Get(Key::new("guests", "k")), CALL_TIMEOUT).unwrap();
    assert!(!matches!(response, Response::Row(Some(_))), "{response:?}");
    assert_eq!(response, Response::Row(None), "known issue 477");
}

/// Only B knows of the first epoch, and is away while the second gives out its numbers. It returns and
/// gets the new map. The others die before it hears the partition's leader, so its copy is recovered.
fn recover_a_lost_table_with_the_number_of_guests() -> Judgement<World> {
    let mut world = world(3, SMALL_LOG)?;
    let copy = leave_c_behind(&mut world)?;
    [A, B].into_iter().for_each(|host| world.cluster.cut_power(host));
    trust(&mut world, [A, B])?;
    create(&mut world, "salaries")?;
    let lost_epoch = world.cluster.map().version >> 20;
    put(&mut world, "salaries")?;
    go_on_without_b(&mut world, &copy)?;
    create_with_the_same_skip(&mut world, "guests", lost_epoch)?;

    world.cluster.network.intercept(|packet| match packet.envelope.group() {
        GROUP => Delivery::Drop,
        _ => Delivery::Pass,
    });
    world.cluster.start(B);
    world.run_for(10 * A_MOMENT)?;
    [A, C].into_iter().for_each(|host| world.cluster.cut_power(host));
    world.cluster.network.heal();
    world.run_for(10 * A_MOMENT)?;
    recover(&mut world, &[NodeId(1), NodeId(3)].into())?;
    Ok(world)
}

/// The control group keeps its majority, and so begins no epoch when the partition is recovered. The
/// lost table's number is the same as the new one's, or a little above it.
#[test]
fn a_lost_history_that_is_recovered_alone_has_no_rows_in_any_new_table() -> Judgement {
    for below in [0, 3] {
        let mut world = world_of(Shape { log_bytes: SMALL_LOG, ..Shape::plain(5, 1) }, 0)?;
        let (all, [d, e]) = (Vec::from_iter(world.cluster.hosts()), [3, 4].map(HostId));
        let copies = [A, C, d, e].map(|host| (host, world.cluster.copy_disk(host)));
        all.iter().for_each(|&host| world.cluster.cut_power(host));
        trust(&mut world, [A, B, d])?;
        create(&mut world, "salaries")?;
        let lost_epoch = world.cluster.map().version >> 20;
        put(&mut world, "salaries")?;
        world.run_for(3 * A_MOMENT)?;
        all.iter().for_each(|&host| world.cluster.cut_power(host));
        copies.iter().for_each(|(host, copy)| world.cluster.put_back(*host, copy));
        trust(&mut world, [A, C, d, e])?;
        create_with_the_same_skip(&mut world, "guests", lost_epoch - below)?;

        world.cluster.network.intercept(|packet| match packet.envelope.group() {
            GROUP => Delivery::Drop,
            _ => Delivery::Pass,
        });
        world.cluster.start(B);
        world.run_for(10 * A_MOMENT)?;
        [A, C].into_iter().for_each(|host| world.cluster.cut_power(host));
        world.run_for(10 * A_MOMENT)?;
        recover(&mut world, &[NodeId(1), NodeId(3)].into())?;
        let get =
            |world: &mut World, name| world.call(Request::Get(Key::new(name, "k")), CALL_TIMEOUT);
        world.cluster.network.heal();
        world.run_for(10 * A_MOMENT)?;
        assert!(!matches!(get(&mut world, "guests")?, Response::Row(Some(_))));
        for name in ["a", "b", "c", "d", "e"] {
            create(&mut world, name)?;
            assert_eq!(get(&mut world, name)?, Response::Row(None));
            put(&mut world, name)?;
        }
    }
    Ok(())
}

/// A and B are trusted on the disks of a lost history, and have its map. A batch of the new history
/// reaches their partition before the new map does.
#[test]
fn a_partition_of_a_lost_history_takes_no_part_in_a_batch_of_the_new_one() -> Judgement {
    let mut world = world_of(Shape::plain(5, 3), 0)?;
    let (all, [d, e]) = (Vec::from_iter(world.cluster.hosts()), [3, 4].map(HostId));
    let copies = [A, C, d, e].map(|host| (host, world.cluster.copy_disk(host)));
    all.iter().for_each(|&host| world.cluster.cut_power(host));
    trust(&mut world, [A, B, d, e])?;
    create(&mut world, "salaries")?;
    let lost_epoch = world.cluster.map().version >> 20;
    world.run_for(3 * A_MOMENT)?;
    all.iter().for_each(|&host| world.cluster.cut_power(host));
    let lost = world.cluster.copy_disk(A);
    copies.iter().for_each(|(host, copy)| world.cluster.put_back(*host, copy));
    trust(&mut world, [A, C, d, e])?;
    create_with_the_same_skip(&mut world, "guests", lost_epoch + 100)?;
    put(&mut world, "guests")?;

    [A, C].into_iter().for_each(|host| world.cluster.cut_power(host));
    world.cluster.put_back(A, &lost);
    let cut_control = |world: &mut World, passes_heartbeats: bool| {
        world.cluster.network.heal();
        world.cluster.network.intercept(move |packet| {
            let is_across = (packet.from.0 > 2) != (packet.to.0 > 2);
            match packet.envelope.group() {
                _ if passes_heartbeats && packet.envelope.is_heartbeat() => Delivery::Pass,
                GroupId::Control if is_across => Delivery::Drop,
                _ => Delivery::Pass,
            }
        })
    };
    // Trust would wait for the newer map that heartbeats tell of.
    cut_control(&mut world, false);
    trust(&mut world, [A, B])?;
    world.run_for(10 * A_MOMENT)?;
    // A leader takes no letter until heartbeats have told its node the time.
    cut_control(&mut world, true);
    world.run_for(10 * A_MOMENT)?;
    let is_open = |host| {
        let clocks = world.cluster[host].process().expect("it runs").clocks;
        let is_served = |it: &LocalReplicaStatus| it.group == GROUP && it.serving;
        !clocks.state.is_in_doubt() && world.cluster.status(host).iter().any(is_served)
    };
    assert!([A, B].into_iter().any(is_open), "the lost history's partition takes letters");
    let catalog = world.cluster.map().catalog.clone();
    let key_on = |partition| {
        let mut keys = (0..).map(|nth| Key::new("guests", format!("k{nth}")));
        keys.find(|key| catalog.partition_of_row(key) == PartitionId(partition))
    };
    let (theirs, ours) = (key_on(0).unwrap(), key_on(2).unwrap());
    let mut ids = (0..).map(|nth| RequestId::undated(format!("pay-{nth}").into(), FOR_EVER));
    let id = ids.find(|id| catalog.partition_of_id(id) == Ok(PartitionId(2))).unwrap();
    let batch = Batch::new().with_id(id).put(ours, "paid").put(theirs.clone(), "paid");
    let written = world.call(Request::Batch(batch), CALL_TIMEOUT)?;

    world.cluster.network.heal();
    world.converge()?;
    let read = world.call(Request::Get(theirs), CALL_TIMEOUT)?;
    assert!(matches!(read, Response::Row(_)), "{written:?}, and then {read:?}");
    assert!(read != Response::Row(None) || !matches!(written, Response::Final(Ok(_))));
    Ok(())
}

/// By B's lost map, the number of the new table has been dropped. B catches up and comes to lead the
/// partition, while it gets no newer map.
#[test]
fn a_leader_with_a_lost_map_drops_no_new_table() -> Judgement {
    let mut world = world(3, SMALL_LOG)?;
    let copy = leave_c_behind(&mut world)?;
    [A, B].into_iter().for_each(|host| world.cluster.cut_power(host));
    trust(&mut world, [A, B])?;
    create(&mut world, "salaries")?;
    let lost_epoch = world.cluster.map().version >> 20;
    world.run_for(3 * A_MOMENT)?;
    world.cluster.isolate(B);
    world.cluster.cut_power(A);
    world.cluster.put_back(A, &copy);
    trust(&mut world, [A, C])?;
    create_with_the_same_skip(&mut world, "guests", lost_epoch - 100)?;
    put(&mut world, "guests")?;

    world.cluster.network.heal();
    world.cluster.network.intercept(|packet| match packet.envelope.group() {
        _ if packet.envelope.is_heartbeat() => Delivery::Pass,
        GroupId::Control if packet.to == NodeId(2) => Delivery::Drop,
        _ => Delivery::Pass,
    });
    world.run_for(20 * A_MOMENT)?;
    // A and C stop hearing each other, so B is elected once their leader falls silent.
    world.cluster.network.cut(A, C);
    for host in [A, C] {
        let id = RequestId::undated(world.history.next_id().label(0), FOR_EVER);
        world.call(Request::Batch(Batch::new().with_id(id).put(key(), "kept")), CALL_TIMEOUT)?;
        world.cluster.pause(host);
        world.run_for(10 * A_MOMENT)?;
        world.cluster.resume(host);
        world.run_for(A_MOMENT)?;
        if world.cluster.leaders(GROUP) == [B] {
            break;
        }
    }
    assert_eq!(world.cluster.leaders(GROUP), [B]);
    world.cluster.kill(A);
    let response = world.call(Request::Get(key()), CALL_TIMEOUT)?;
    world.cluster.start(A);
    assert!(!matches!(response, Response::Row(_)), "B serves by its map: {response:?}");
    world.cluster.network.heal();
    world.run_for(10 * A_MOMENT)?;
    let response = world.call(Request::Get(Key::new("guests", "k")), CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Row(Some(_))), "{response:?}");
    world.converge()
}

/// All nodes but B have just been trusted. Their epoch is to begin 65,536 seconds after the lost one.
fn create_with_the_same_skip(world: &mut World, name: &str, lost_epoch: u64) -> Judgement {
    let hosts = Vec::from_iter(world.cluster.hosts().filter(|&host| host != B));
    world.expect("they have left probation", |world| {
        // They wait a while for B, so their wall clocks are held at that second.
        let ahead = (lost_epoch + 65_536) * 1000 - wall_clock(world.now()).0 + 10;
        hosts.iter().for_each(|&host| world.cluster.set_clock(host, ahead as i64));
        hosts.iter().all(|&host| has_left_probation(world, host))
    })?;
    hosts.iter().for_each(|&host| world.cluster.set_clock(host, 0));
    create(world, name)?;
    assert_eq!(world.cluster.map().version >> 20, lost_epoch + 65_536);
    Ok(())
}

fn put(world: &mut World, table: &str) -> Judgement {
    let id = RequestId::undated(world.history.next_id().label(0), FOR_EVER);
    let batch = Batch::new().with_id(id).put(Key::new(table, "k"), "secret");
    let response = world.call(Request::Batch(batch), CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Final(Ok(_))), "{table}: {response:?}");
    Ok(())
}
