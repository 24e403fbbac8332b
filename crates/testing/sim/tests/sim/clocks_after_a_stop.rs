//! Machines reboot, and only the wall clocks can say for how long they were off.

use std::time::Duration;

use kore_model::{
    Batch, ClockState, Expect, GeneratedId, Key, NotAttempted, PartitionId, RaftGroupId, Request,
    RequestId, Response,
};
use kore_sim::{CALL_TIMEOUT, Cluster, HostId, Judgement, TABLE, World, wall_clock};

use crate::leases::{
    HOUR, HOUR_MS, MINUTE, MONTH_MS, SECOND, accept, are_all, claim, has, keeps_time,
    lasts_a_minute, put, reboot_two_of_three, restart_all, serves_nothing, set_clocks, synchronise,
    with_a_key, without_ntp,
};

/// A rack loses power, and comes back before its uplink does, with a bad source of time.
#[test]
fn a_minority_that_reboots_with_wrong_clocks_does_not_set_the_time() -> Judgement {
    for error_ms in [HOUR_MS * 5 / 6, -100_000] {
        let mut world = World::new(without_ntp(5, 5), 0)?;
        world.run_for(3 * SECOND)?;
        let rack = [HostId(0), HostId(1)];
        rack.iter().for_each(|&host| world.cluster.cut_power(host));
        world.run_for(200 * SECOND)?;
        set_clocks(&mut world, rack.len(), error_ms);
        for host in rack {
            (2..5).for_each(|other| world.cluster.network.cut(host, HostId(other)));
            world.cluster.start(host);
        }
        world.run_for(310 * SECOND)?;
        world.cluster.network.heal();
        world.run_for(5 * SECOND)?;
        set_clocks(&mut world, rack.len(), 0);
        world.run_for(5 * SECOND)?;
        assert!(are_all(&world, ClockState::Following));
        keeps_time(&mut world)?;
    }
    Ok(())
}

#[test]
fn a_long_stop_of_the_processes_counts_as_time() -> Judgement {
    let mut world = with_a_key()?;
    restart_all(&mut world, Cluster::kill, 2 * HOUR)?;
    assert!(are_all(&world, ClockState::Following));
    assert!(!has(&mut world, "before")?);
    keeps_time(&mut world)
}

#[test]
fn a_power_cut_of_seconds_needs_no_operator() -> Judgement {
    let mut world = with_a_key()?;
    synchronise(&mut world, true);
    world.run_for(SECOND)?;
    put(&mut world, "lease", 15 * SECOND)?;
    restart_all(&mut world, Cluster::cut_power, 20 * SECOND)?;
    assert!(are_all(&world, ClockState::Following));
    assert!(has(&mut world, "before")? && !has(&mut world, "lease")?);
    keeps_time(&mut world)
}

#[test]
fn clocks_that_stay_fast_after_a_reboot_are_never_believed() -> Judgement {
    let mut world = with_a_key()?;
    set_clocks(&mut world, 3, HOUR_MS * 5 / 6);
    restart_all(&mut world, Cluster::cut_power, SECOND)?;
    world.run_for(310 * SECOND)?;
    assert!(are_all(&world, ClockState::Unconfirmed) && serves_nothing(&mut world)?);
    set_clocks(&mut world, 3, 0);
    accept(&mut world)?;
    assert!(has(&mut world, "before")?);
    Ok(())
}

#[test]
fn an_id_from_before_a_long_power_cut_is_not_run() -> Judgement {
    let mut world = with_a_key()?;
    let id = RequestId::Generated(GeneratedId::new(wall_clock(world.now()), PartitionId(0), 7));
    restart_all(&mut world, Cluster::cut_power, 2 * HOUR)?;
    accept(&mut world)?;
    let batch = Batch::new().put(Key::new(TABLE, "order"), "paid").with_id(id);
    world.call(Request::Batch(batch), SECOND)?;
    assert!(!has(&mut world, "order")?);
    keeps_time(&mut world)
}

/// The two of five that come back are a majority of the partition, but not of the clocks.
#[test]
fn an_old_id_is_not_run_while_only_a_minority_of_the_machines_is_back() -> Judgement {
    let mut shape = without_ntp(5, 5);
    shape.settings.id_window = 60 * SECOND;
    let mut world = World::new(shape, 0)?;
    world.run_for(3 * SECOND)?;
    let catalog = &world.cluster.map().catalog;
    let mut keys = (0..).map(|number: u32| Key::new(TABLE, number.to_string()));
    let key = keys.find(|key| catalog.partition_of_row(key) == PartitionId(0)).unwrap();
    let put = |world: &World| {
        let id = RequestId::Generated(GeneratedId::new(wall_clock(world.now()), PartitionId(0), 7));
        Request::Batch(Batch::new().put(key.clone(), "paid").with_id(id))
    };
    let old = put(&world);
    world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
    world.run_for(2 * HOUR)?;
    for host in [HostId(0), HostId(1)] {
        world.cluster.start(host);
        world.cluster.trust_disk(host);
    }
    world.run_for(5 * SECOND)?;
    world.cluster.try_to_accept_clocks(HostId(0));
    assert!(serves_nothing(&mut world)?);
    (2..5).for_each(|host| world.cluster.start(HostId(host)));
    accept(&mut world)?;
    let response = world.call(old, SECOND)?;
    assert!(!matches!(response, Response::Final(Ok(_))), "{response:?}");
    let response = world.call(put(&world), CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    keeps_time(&mut world)
}

/// The vote against the batch comes from another partition than its ID's.
#[test]
fn an_id_from_before_a_long_power_cut_gets_no_abort() -> Judgement {
    let mut shape = without_ntp(3, 2);
    shape.settings.id_window = 60 * SECOND;
    let mut world = World::new(shape, 0)?;
    world.run_for(3 * SECOND)?;
    let (catalog, home) = (&world.cluster.map().catalog, PartitionId(0));
    let key_on = |partition| {
        let mut keys = (0..).map(|number: u32| Key::new(TABLE, number.to_string()));
        keys.find(|key| catalog.partition_of_row(key) == partition).unwrap()
    };
    let id = RequestId::Generated(GeneratedId::new(wall_clock(world.now()), home, 7));
    let batch = Batch::new().put(key_on(home), "paid").with_id(id);
    let batch = Batch { home: Some(home), ..batch.expect(key_on(PartitionId(1)), Expect::Present) };
    restart_all(&mut world, Cluster::cut_power, 2 * HOUR)?;
    accept(&mut world)?;
    let response = world.call(Request::Batch(batch), SECOND)?;
    assert!(!matches!(response, Response::Final(_)), "{response:?}");
    Ok(())
}

/// An operator has accepted those clocks, so an ID that was made during the stop looks new.
#[test]
fn an_old_id_runs_at_most_once_if_the_clocks_come_back_behind() -> Judgement {
    let mut world = with_a_key()?;
    let during_the_stop = wall_clock(world.now() + 2 * SECOND);
    let id = RequestId::Generated(GeneratedId::new(during_the_stop, PartitionId(0), 7));
    set_clocks(&mut world, 3, -2 * HOUR_MS);
    restart_all(&mut world, Cluster::cut_power, 2 * HOUR)?;
    accept(&mut world)?;
    let (key, get) = (Key::new(TABLE, "order"), Request::Get(Key::new(TABLE, "order")));
    let batch = Request::Batch(Batch::new().put(key, "paid").with_id(id));
    assert!(matches!(world.call(batch.clone(), SECOND)?, Response::Final(Ok(_))));
    let row = world.call(get.clone(), CALL_TIMEOUT)?;
    set_clocks(&mut world, 3, 0);
    accept(&mut world)?;
    for _ in 0..4 {
        world.call(batch.clone(), SECOND)?;
        assert_eq!(world.call(get.clone(), CALL_TIMEOUT)?, row, "the ID ran twice");
        world.run_for(MINUTE / 2)?;
    }
    Ok(())
}

/// The two of five that are up first have clocks that are less than a short stop ahead.
#[test]
fn the_first_machines_to_boot_do_not_set_the_time() -> Judgement {
    let mut world = World::new(without_ntp(5, 5), 0)?;
    let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
    world.run_for(SECOND)?;
    world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
    set_clocks(&mut world, 2, 25_000);
    for hosts in [0..2, 2..5] {
        hosts.for_each(|host| world.cluster.start(HostId(host)));
        world.run_for(3 * SECOND)?;
    }
    accept(&mut world)?;
    lasts_a_minute(&mut world, made, &answer)
}

/// One machine of three has a wrong clock, and another never reboots. It is only away for a while.
#[test]
fn one_wrong_clock_after_a_reboot_of_two_machines_changes_no_lifetime() -> Judgement {
    for error_ms in [MONTH_MS, 20_000, -MONTH_MS] {
        let mut world = with_a_key()?;
        world.cluster.kill(HostId(2));
        set_clocks(&mut world, 1, error_ms);
        let rebooted = [HostId(0), HostId(1)];
        rebooted.into_iter().for_each(|host| world.cluster.cut_power(host));
        world.run_for(10 * SECOND)?;
        for host in rebooted {
            world.cluster.start(host);
            world.cluster.trust_disk(host);
        }
        assert!(serves_nothing(&mut world)?);
        world.cluster.start(HostId(2));
        keeps_time(&mut world)?;
        assert!(has(&mut world, "before")?);
        let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
        lasts_a_minute(&mut world, made, &answer)?;
    }
    Ok(())
}

/// The clocks are 20 s ahead of cluster time before the stop and after it, as they are after a pause that nobody measured.
#[test]
fn clocks_that_were_ahead_before_a_short_stop_do_not_prolong_it() -> Judgement {
    for seed in 0..5 {
        let mut world = World::new(without_ntp(3, 1), seed)?;
        set_clocks(&mut world, 3, -20_000);
        world.run_for(3 * SECOND)?;
        accept(&mut world)?;
        set_clocks(&mut world, 3, 0);
        let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
        world.run_for(SECOND)?;
        restart_all(&mut world, Cluster::cut_power, 5 * SECOND)?;
        accept(&mut world)?;
        lasts_a_minute(&mut world, made, &answer)?;
    }
    Ok(())
}

/// The machines that reboot are a majority, and hear each other before the nodes that know the time.
#[test]
fn wrong_clocks_make_no_stop_while_some_node_has_run_on() {
    assert!(!(0..10).any(|seed| ends_early_after_most_machines_reboot(seed, false).unwrap()));
}

#[test]
fn wrong_clocks_make_no_stop_while_the_nodes_that_ran_on_are_cut_off() {
    let is_early = (0..10).any(|seed| ends_early_after_most_machines_reboot(seed, true).unwrap());
    assert!(!is_early, "the key went early");
}

fn ends_early_after_most_machines_reboot(seed: u64, is_cut: bool) -> Judgement<bool> {
    let mut world = World::new(without_ntp(5, 1), seed)?;
    set_clocks(&mut world, 5, -HOUR_MS);
    world.run_for(3 * SECOND)?;
    accept(&mut world)?;
    let made = world.now();
    put(&mut world, "lease", MINUTE)?;
    world.run_for(SECOND)?;
    let away = [0, 1, 2].map(HostId);
    away.into_iter().for_each(|host| world.cluster.cut_power(host));
    world.run_for(5 * SECOND)?;
    set_clocks(&mut world, 5, 20_000 - HOUR_MS);
    away.into_iter().for_each(|host| world.cluster.start(host));
    if is_cut {
        for other in [3, 4].map(HostId) {
            away.into_iter().for_each(|host| world.cluster.network.cut(host, other));
        }
        world.run_for(10 * SECOND)?;
        world.cluster.network.heal();
    }
    world.run_for(made + MINUTE - SECOND - world.now())?;
    Ok(!has(&mut world, "lease")?)
}

/// While the machines wait for two that stay off, no lifetime begins by a time that leaves the stop out.
#[test]
fn a_key_that_is_put_just_after_a_short_stop_says_when_it_expires() -> Judgement {
    for seed in 0..5 {
        let mut world = World::new(without_ntp(5, 1), seed)?;
        synchronise(&mut world, true);
        world.run_for(3 * SECOND)?;
        let replicas = world.cluster.map().placements[0].replicas.clone();
        let back = Vec::from_iter(replicas.iter().map(|&it| world.cluster.host_of(it)));
        world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
        world.run_for(20 * SECOND)?;
        back.into_iter().for_each(|host| world.cluster.start(host));
        assert!(expiry_error(&mut world)? < SECOND);
    }
    Ok(())
}

#[test]
fn a_key_that_is_put_after_a_long_stop_of_synchronised_machines_says_when_it_expires() -> Judgement
{
    let mut world = with_a_key()?;
    synchronise(&mut world, true);
    world.run_for(SECOND)?;
    restart_all(&mut world, Cluster::cut_power, 2 * MINUTE)?;
    assert!(expiry_error(&mut world)? < SECOND);
    Ok(())
}

/// Puts a key as soon as that succeeds, and returns how much earlier than its end it says that it expires.
fn expiry_error(world: &mut World) -> Judgement<Duration> {
    let (made, deadline) = (world.now(), world.now() + MINUTE / 2);
    while !matches!(world.call(claim(), SECOND / 10)?, Response::Final(Ok(_))) {
        assert!(world.now() < deadline, "the key was never put");
    }
    let answer = world.call(Request::Get(Key::new(TABLE, "lease")), CALL_TIMEOUT)?;
    let Response::Row(Some(row)) = answer else { panic!("{answer:?}") };
    Ok(wall_clock(made + MINUTE) - row.expires.unwrap())
}

#[test]
fn a_synchronised_majority_counts_a_stop_while_one_machine_stays_off() -> Judgement {
    let mut world = World::new(without_ntp(3, 1), 0)?;
    synchronise(&mut world, true);
    world.run_for(3 * SECOND)?;
    let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
    reboot_two_of_three(&mut world, 10 * SECOND)?;
    lasts_a_minute(&mut world, made, &answer)
}

#[test]
fn after_a_long_power_cut_nothing_is_served_until_an_operator_confirms_the_time() -> Judgement {
    let mut world = with_a_key()?;
    restart_all(&mut world, Cluster::cut_power, 2 * HOUR)?;
    world.run_for(310 * SECOND)?;
    assert!(are_all(&world, ClockState::Unconfirmed) && serves_nothing(&mut world)?);

    // One node is told while another is away, and the rest follow it.
    world.cluster.kill(HostId(2));
    world.cluster.accept_clocks(HostId(0));
    world.run_for(SECOND)?;
    world.cluster.start(HostId(2));
    world.run_for(3 * SECOND)?;
    assert!(are_all(&world, ClockState::Following));
    assert!(!has(&mut world, "before")?);
    keeps_time(&mut world)
}

/// Two nodes of six are too few to end the doubt, so each keeps taking the other's lower bound.
#[test]
fn nodes_in_doubt_do_not_push_each_others_time_ahead() -> Judgement {
    for seed in 0..3 {
        let mut world = World::new(without_ntp(6, 1), seed)?;
        world.run_for(3 * SECOND)?;
        world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
        [0, 1].into_iter().for_each(|host| world.cluster.start(HostId(host)));
        world.run_for(10 * MINUTE)?;
        let clocks = world.cluster[HostId(0)].process().expect("it runs").clocks;
        assert!(clocks.state.is_in_doubt() && clocks.own_ahead_ms >= 0, "{clocks:?}");
    }
    Ok(())
}

/// A client that was told "busy" would go on shedding calls once the cluster serves again.
#[test]
fn a_rebooted_leader_that_waits_for_the_time_refuses_as_no_leader_and_not_as_busy() -> Judgement {
    let mut world = World::new(without_ntp(4, 1), 0)?;
    world.recover()?;
    world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
    // The partition's replicas wait for the fourth node, which may know the time.
    (0..3).for_each(|host| world.cluster.start(HostId(host)));
    let leaders = |world: &World| world.cluster.leaders(RaftGroupId(0).into());
    world.run_until(2 * SECOND, |world| !leaders(world).is_empty())?;
    let response = world.ask(leaders(&world)[0], Request::Get(Key::new(TABLE, "key")), SECOND)?;
    let leaderless = NotAttempted::NotLeader { partition: Some(PartitionId(0)), leader: None };
    assert_eq!(response, Some(Response::NotAttempted(leaderless)));
    Ok(())
}
