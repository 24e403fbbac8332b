//! An operator accepts the wall clocks, while machines are paused or a partition has no leader.

use std::time::Duration;

use kore_model::{ClockState, Key, RaftGroupId, Request, Response};
use kore_sim::{CALL_TIMEOUT, Cluster, HostId, Judgement, TABLE, World};

use crate::leases::{
    self, HOUR_MS, MINUTE, SECOND, accept, an_hour_behind, are_all, claim, confirm_lifetimes, has,
    lasts_a_minute, pause_the_leader, put, restart_all, set_clocks, with_tie_breakers, without_ntp,
};

/// The clocks differ from cluster time, as they do once they are put right after a wrong founding.
/// No clock is ever fast here, so that no node says that a time has come which has not.
#[test]
fn accepting_the_clocks_changes_no_lifetime() -> Judgement {
    let nothing: fn(&mut World) -> Judgement = |_| Ok(());
    let restart = |world: &mut World| restart_all(world, Cluster::kill, Duration::ZERO);
    let reboot = |world: &mut World| restart_all(world, Cluster::cut_power, Duration::ZERO);
    for (from_ms, to_ms) in [(-HOUR_MS, 0), (0, -HOUR_MS)] {
        for (before, after) in [(nothing, nothing), (reboot, nothing), (nothing, restart)] {
            let mut world = World::new(without_ntp(3, 2), 0)?;
            set_clocks(&mut world, 3, from_ms);
            accept(&mut world)?;
            let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
            set_clocks(&mut world, 3, to_ms);
            world.run_for(SECOND)?;
            before(&mut world)?;
            accept(&mut world)?;
            after(&mut world)?;
            lasts_a_minute(&mut world, made, &answer)?;
        }
    }
    Ok(())
}

/// No other node can lead, so the leader wakes to a leap that is partly its own pause. It may first log
/// a put by its old time.
#[test]
fn accepting_the_clocks_while_a_leader_is_paused_prolongs_no_lifetime() -> Judgement {
    let cases = [(0, false), (0, true), (-HOUR_MS, false), (-HOUR_MS, true)];
    for (seed, (error_ms, has_put)) in (0..5).flat_map(|seed| cases.map(|case| (seed, case))) {
        let mut world = World::new(without_ntp(7, 1), seed)?;
        world.run_for(3 * SECOND)?;
        let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
        set_clocks(&mut world, 7, error_ms);
        accept_while_the_leader_is_paused(&mut world, has_put)?;
        lasts_a_minute(&mut world, made, &answer)?;
    }
    Ok(())
}

fn accept_while_the_leader_is_paused(world: &mut World, has_put: bool) -> Judgement {
    let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
    let replicas = world.cluster.map().placements[0].replicas.clone();
    let hosts = replicas.iter().map(|&it| world.cluster.host_of(it));
    let followers = Vec::from_iter(hosts.filter(|&it| it != leader));
    world.cluster.kill(followers[0]);
    world.run_for(5 * SECOND)?;
    if has_put {
        leases::begin_a_put(world)?;
    }
    world.cluster.pause(leader);
    world.run_for(15 * SECOND)?;
    world.cluster.accept_clocks(followers[1]);
    world.run_for(15 * SECOND)?;
    world.cluster.resume_machine(leader, 30 * SECOND);
    Ok(())
}

/// The host reads the clock of the third node, and waits a moment more for the one that is `down`.
/// So it accepts the clocks just after this returns, even if that third is paused now.
fn begin_to_accept(world: &mut World, host: HostId, down: HostId) -> Judgement {
    world.cluster.kill(down);
    world.cluster.accept_clocks(host);
    world.run_for(SECOND * 2 / 5)
}

/// One replica runs throughout.
#[test]
fn setting_the_time_back_while_a_partition_has_no_leader_shows_no_expired_key() -> Judgement {
    for seed in 0..10 {
        assert!(!is_shown_after_a_set_back(seed, false, 1)?);
    }
    Ok(())
}

#[test]
fn setting_the_time_back_while_every_replica_is_off_shows_no_expired_key() {
    assert!(!is_shown_after_a_set_back(0, true, 1).unwrap());
}

#[test]
fn accepting_the_clocks_twice_while_a_partition_has_no_leader_shows_no_expired_key() {
    assert!(!is_shown_after_a_set_back(0, false, 2).unwrap());
}

fn is_shown_after_a_set_back(seed: u64, do_all_fail: bool, accepts: u32) -> Judgement<bool> {
    let mut world = World::new(without_ntp(7, 1), seed)?;
    world.run_for(3 * SECOND)?;
    let made = world.now();
    put(&mut world, "lease", MINUTE)?;
    set_clocks(&mut world, 7, -HOUR_MS);
    let replicas = world.cluster.map().placements[0].replicas.clone();
    let hosts = Vec::from_iter(replicas.iter().map(|&it| world.cluster.host_of(it)));
    let other = world.cluster.hosts().find(|it| !hosts.contains(it)).unwrap();
    world.run_for(SECOND)?;
    let away = &hosts[usize::from(!do_all_fail)..];
    away.iter().for_each(|&host| world.cluster.cut_power(host));
    world.run_for(15 * SECOND)?;
    for _ in 0..accepts {
        world.cluster.accept_clocks(other);
        world.run_for(15 * SECOND / accepts)?;
    }
    away.iter().for_each(|&host| world.cluster.start(host));
    world.run_for(made + MINUTE - 2 * SECOND - world.now())?;
    let mut get = || world.call(Request::Get(Key::new(TABLE, "lease")), SECOND);
    assert_ne!(get()?, Response::Row(None), "the key went early");
    world.run_for(4 * SECOND)?;
    let answer = world.call(Request::Get(Key::new(TABLE, "lease")), SECOND)?;
    Ok(matches!(answer, Response::Row(Some(_))))
}

/// The replicas can learn of the leap only from what the other nodes have saved.
#[test]
fn nodes_that_restart_remember_a_leap_for_the_replicas_that_missed_it() -> Judgement {
    let mut world = World::new(without_ntp(7, 1), 0)?;
    world.run_for(3 * SECOND)?;
    let made = world.now();
    put(&mut world, "lease", MINUTE)?;
    set_clocks(&mut world, 7, -HOUR_MS);
    let replicas = world.cluster.map().placements[0].replicas.clone();
    let hosts = Vec::from_iter(replicas.iter().map(|&it| world.cluster.host_of(it)));
    let others = Vec::from_iter(world.cluster.hosts().filter(|it| !hosts.contains(it)));
    world.run_for(SECOND)?;
    hosts.iter().for_each(|&host| world.cluster.cut_power(host));
    world.run_for(15 * SECOND)?;
    world.cluster.accept_clocks(others[0]);
    world.run_for(15 * SECOND)?;
    others.iter().for_each(|&host| world.cluster.kill(host));
    world.cluster.hosts().for_each(|host| world.cluster.start(host));
    world.run_for(made + MINUTE - 2 * SECOND - world.now())?;
    let answer = world.call(Request::Get(Key::new(TABLE, "lease")), SECOND)?;
    assert_ne!(answer, Response::Row(None), "the key went early");
    world.run_for(4 * SECOND)?;
    let answer = world.call(Request::Get(Key::new(TABLE, "lease")), SECOND)?;
    assert!(!matches!(answer, Response::Row(Some(_))), "{answer:?}");
    Ok(())
}

/// The partition's log never hears of the doubt. In one case the wall clocks were ahead before the stop.
#[test]
fn a_stop_ages_the_keys_of_a_partition_that_has_no_leader_until_the_clocks_are_accepted()
-> Judgement {
    for (seed, error_ms) in (0..6).zip([-HOUR_MS, 0].into_iter().cycle()) {
        let mut world = an_hour_behind(seed)?;
        let made = world.now();
        put(&mut world, "lease", 3 * MINUTE)?;
        set_clocks(&mut world, 7, error_ms);
        confirm_lifetimes(&mut world)?;
        let replicas = world.cluster.map().placements[0].replicas.clone();
        let away = Vec::from_iter(replicas[1..].iter().map(|&it| world.cluster.host_of(it)));
        let others = Vec::from_iter(world.cluster.hosts().filter(|it| !away.contains(it)));
        world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
        world.run_for(2 * MINUTE)?;
        others.iter().for_each(|&host| world.cluster.start(host));
        world.run_for(5 * SECOND)?;
        world.cluster.accept_clocks(others[0]);
        world.run_for(5 * SECOND)?;
        away.iter().for_each(|&host| world.cluster.start(host));
        world.run_for(made + 3 * MINUTE - 2 * SECOND - world.now())?;
        assert!(has(&mut world, "lease")?, "the key went early");
        world.run_for(4 * SECOND)?;
        assert!(!has(&mut world, "lease")?, "the key outlived its TTL");
    }
    Ok(())
}

/// The replicas hear each other first as they return, so their log has a doubt that the cluster never had.
#[test]
fn setting_the_time_forward_while_every_replica_is_off_ends_no_key_early() -> Judgement {
    for seed in 0..5 {
        let mut world = an_hour_behind(seed)?;
        let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
        confirm_lifetimes(&mut world)?;
        let replicas = world.cluster.map().placements[0].replicas.clone();
        let away = Vec::from_iter(replicas.iter().map(|&it| world.cluster.host_of(it)));
        let other = world.cluster.hosts().find(|it| !away.contains(it)).unwrap();
        away.iter().for_each(|&host| world.cluster.cut_power(host));
        set_clocks(&mut world, 7, 0);
        world.run_for(15 * SECOND)?;
        world.cluster.accept_clocks(other);
        world.run_for(15 * SECOND)?;
        away.iter().for_each(|&host| world.cluster.start(host));
        lasts_a_minute(&mut world, made, &answer)?;
    }
    Ok(())
}

/// The woken node has the new epoch from an old heartbeat, and its time makes the vote a tie.
#[test]
fn a_paused_node_that_holds_the_time_back_makes_no_leap_back_of_it() -> Judgement {
    for seed in 0..60 {
        let mut world = World::new(without_ntp(3, 1), seed)?;
        world.run_for(3 * SECOND)?;
        let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
        let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
        let [paused, other, down] = [0, 1, 2].map(|it| HostId((leader.0 + seed as usize + it) % 3));
        begin_to_accept(&mut world, other, down)?;
        world.cluster.pause(paused);
        world.run_for(20 * SECOND + SECOND / 2)?;
        world.cluster.resume_machine(paused, 20 * SECOND + SECOND / 2);
        world.run_for(10 * SECOND)?;
        world.cluster.start(down);
        world.run_for(made + MINUTE - SECOND - world.now())?;
        let lease = world.call(Request::Get(Key::new(TABLE, "lease")), SECOND / 10)?;
        assert_ne!(lease, Response::Row(None), "the key went early");
        assert_eq!(world.call(claim(), CALL_TIMEOUT)?, answer, "the ID ran twice");
    }
    Ok(())
}

/// The leader still has its reading of the follower that died as the pause began.
#[test]
fn accepting_the_clocks_at_a_machine_that_has_just_woken_prolongs_no_key() -> Judgement {
    for (seed, delay) in (0..10).zip([Duration::ZERO, SECOND].into_iter().cycle()) {
        let mut world = World::new(with_tie_breakers(), seed)?;
        let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
        confirm_lifetimes(&mut world)?;
        let leader = pause_the_leader(&mut world, Duration::ZERO)?;
        world.run_for(delay)?;
        world.cluster.try_to_accept_clocks(leader);
        lasts_a_minute(&mut world, made, &answer)?;
    }
    Ok(())
}

/// The clocks agree, but the woken node's time has yet to make up its pause.
#[test]
fn accepting_the_clocks_at_a_woken_machine_whose_wall_clock_is_right_prolongs_no_key() -> Judgement
{
    for seed in 0..10 {
        let mut world = World::new(without_ntp(3, 1), seed)?;
        let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
        confirm_lifetimes(&mut world)?;
        let leader = pause_the_leader(&mut world, 5 * SECOND)?;
        world.cluster.set_clock(leader, 0);
        world.cluster.accept_clocks(leader);
        lasts_a_minute(&mut world, made, &answer)?;
    }
    Ok(())
}

/// All its readings are from before its pause, and so they agree with its own clock.
#[test]
fn accepting_the_clocks_at_a_machine_that_wakes_cut_off_prolongs_no_key() -> Judgement {
    for (seed, cut_for) in (0..6).zip([2 * SECOND, 6 * SECOND].into_iter().cycle()) {
        let mut world = World::new(without_ntp(3, 1), seed)?;
        let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
        confirm_lifetimes(&mut world)?;
        let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
        world.cluster.network.cut(leader, HostId((leader.0 + 2) % 3));
        pause_the_leader(&mut world, SECOND / 5)?;
        world.cluster.try_to_accept_clocks(leader);
        world.run_for(cut_for)?;
        world.cluster.network.heal();
        world.run_for(2 * SECOND)?;
        world.cluster.hosts().for_each(|host| world.cluster.start(host));
        lasts_a_minute(&mut world, made, &answer)?;
        assert!(are_all(&world, ClockState::Following), "the time was set back by the pause");
    }
    Ok(())
}

/// The clocks are right, and no machine is paused.
#[test]
fn accepting_the_clocks_while_a_partition_has_no_leader_delays_no_expiry() {
    assert!(expires_in_time_after_an_outage(false).unwrap());
    assert!(expires_in_time_after_an_outage(true).unwrap(), "it is late");
}

fn expires_in_time_after_an_outage(is_accepted: bool) -> Judgement<bool> {
    let mut world = World::new(without_ntp(7, 1), 0)?;
    world.run_for(3 * SECOND)?;
    let end = world.now() + MINUTE;
    put(&mut world, "lease", MINUTE)?;
    let replicas = world.cluster.map().placements[0].replicas.clone();
    let hosts = Vec::from_iter(replicas.iter().map(|&it| world.cluster.host_of(it)));
    let other = world.cluster.hosts().find(|it| !hosts.contains(it)).unwrap();
    world.run_for(SECOND)?;
    hosts.iter().for_each(|&host| world.cluster.cut_power(host));
    world.run_for(10 * SECOND)?;
    if is_accepted {
        world.cluster.accept_clocks(other);
    }
    world.run_for(10 * SECOND)?;
    hosts.iter().for_each(|&host| world.cluster.start(host));
    world.run_for(end + 3 * SECOND - world.now())?;
    let answer = world.call(Request::Get(Key::new(TABLE, "lease")), SECOND)?;
    assert!(!matches!(answer, Response::Row(Some(_))), "the key outlived its TTL");
    Ok(answer == Response::Row(None))
}
