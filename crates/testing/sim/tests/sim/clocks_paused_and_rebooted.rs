//! Pauses of machines meet reboots, so that no monotonic clock has measured some of the time.

use std::time::Duration;

use kore_model::{ClockState, Key, RaftGroupId, Request, Response};
use kore_sim::{CALL_TIMEOUT, Cluster, HostId, Judgement, Shape, TABLE, World};

use crate::leases::{
    HOUR, MINUTE, MONTH_MS, SECOND, accept, are_all, claim, put, restart_all, serves_nothing,
    set_clocks, without_ntp,
};

fn lease_at(world: &mut World, time: Duration) -> Judgement<Response> {
    world.run_for(time.saturating_sub(world.now()))?;
    world.call(Request::Get(Key::new(TABLE, "lease")), SECOND / 20)
}

/// The wall clocks are put right as the machines wake, or else their kernels know them to be wrong.
#[test]
fn a_pause_of_all_machines_just_before_a_power_cut_ends_no_key_early() -> Judgement {
    let cases = [(SECOND * 4 / 5, true), (SECOND * 4 / 5, false), (2 * SECOND, false)];
    for (seed, (pause, is_put_right)) in (0..15).zip(cases.into_iter().cycle()) {
        let mut world = World::new(Shape::plain(3, 1), seed)?;
        world.run_for(3 * SECOND)?;
        let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
        world.cluster.hosts().for_each(|host| world.cluster.pause_machine(host));
        world.run_for(pause)?;
        world.cluster.hosts().for_each(|host| world.cluster.resume(host));
        set_clocks(&mut world, if is_put_right { 3 } else { 0 }, 0);
        let (made, answer) = (world.now(), world.ask(leader, claim(), CALL_TIMEOUT)?);
        assert!(matches!(answer, Some(Response::Final(Ok(_)))), "{answer:?}");
        set_clocks(&mut world, 3, 0);
        restart_all(&mut world, Cluster::cut_power, SECOND)?;
        let lease = lease_at(&mut world, made + MINUTE - SECOND / 5)?;
        assert_ne!(lease, Response::Row(None), "seed {seed}: the key went early");
    }
    Ok(())
}

/// A key has a minute to live. Then one machine is paused for 20 s, while the others are off.
/// Returns when the key ends.
fn pause_one_while_the_others_reboot(world: &mut World, error_ms: i64) -> Judgement<Duration> {
    put(world, "lease", MINUTE)?;
    let (end, paused, others) = (world.now() + MINUTE, HostId(2), [HostId(0), HostId(1)]);
    world.run_for(3 * SECOND)?;
    world.cluster.pause_machine(paused);
    others.into_iter().for_each(|host| world.cluster.cut_power(host));
    world.run_for(20 * SECOND)?;
    world.cluster.resume(paused);
    set_clocks(world, 2, error_ms);
    others.into_iter().for_each(|host| world.cluster.start(host));
    world.run_for(5 * SECOND).map(|()| end)
}

#[test]
fn unsynchronised_machines_that_reboot_during_a_pause_show_no_expired_key() -> Judgement {
    for (seed, error_ms) in (0..9).zip([0, MONTH_MS, -MONTH_MS].into_iter().cycle()) {
        let mut world = World::new(without_ntp(3, 1), seed)?;
        let end = pause_one_while_the_others_reboot(&mut world, error_ms)?;
        assert!(serves_nothing(&mut world)?, "seed {seed}");
        set_clocks(&mut world, 3, 0);
        accept(&mut world)?;
        assert_ne!(lease_at(&mut world, end - SECOND)?, Response::Row(None), "it went early");
        let lease = lease_at(&mut world, end + SECOND / 2)?;
        assert!(!matches!(lease, Response::Row(Some(_))), "seed {seed}: it outlived its TTL");
        assert_eq!(lease_at(&mut world, end + 21 * SECOND)?, Response::Row(None));
    }
    Ok(())
}

#[test]
fn accepting_the_clocks_ends_the_doubt_in_a_lone_machines_time_and_no_key_early() -> Judgement {
    for seed in 0..5 {
        let mut world = World::new(without_ntp(3, 1), seed)?;
        pause_one_while_the_others_reboot(&mut world, 0)?;
        assert!(are_all(&world, ClockState::Unconfirmed));
        accept(&mut world)?;
        put(&mut world, "lease", MINUTE)?;
        let end = world.now() + MINUTE;
        assert_ne!(lease_at(&mut world, end - SECOND / 5)?, Response::Row(None), "it went early");
        assert_eq!(lease_at(&mut world, end + SECOND)?, Response::Row(None));
    }
    Ok(())
}

/// A went on with B alone, and has been off while B and C rebooted in turn.
#[test]
fn a_machine_that_returns_after_its_companion_has_rebooted_prolongs_no_key() -> Judgement {
    let mut world = World::new(without_ntp(3, 1), 0)?;
    let [a, b, c] = [0, 1, 2].map(HostId);
    put(&mut world, "lease", MINUTE)?;
    let end = world.now() + MINUTE;
    world.run_for(3 * SECOND)?;
    world.cluster.network.cut(a, c);
    for host in [a, b, c] {
        world.run_for(5 * SECOND)?;
        world.cluster.cut_power(host);
        [b, c].into_iter().for_each(|host| world.cluster.start(host));
    }
    world.run_for(5 * SECOND)?;
    world.recover()?;
    let origin = world.cluster[a].process().and_then(|it| it.time_origin).expect("it has the time");
    assert_eq!(origin.leaps.over_pauses, Duration::ZERO, "it disputes its outage");
    assert!(matches!(lease_at(&mut world, end - SECOND)?, Response::Row(Some(_))));
    assert_eq!(lease_at(&mut world, end + SECOND)?, Response::Row(None));
    Ok(())
}

/// The follower that checked the put is gone when the leader wakes, and the other has measured nothing.
#[test]
fn a_pause_of_the_leader_alone_moves_no_expiry_though_its_quorum_changes() -> Judgement {
    for seed in 0..10 {
        let mut world = World::new(without_ntp(3, 1), seed)?;
        world.run_for(3 * SECOND)?;
        let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
        let [checker, other] = [1, 2].map(|it| HostId((leader.0 + it) % 3));
        world.cluster.isolate(other);
        put(&mut world, "lease", HOUR)?;
        let get = Request::Get(Key::new(TABLE, "lease"));
        let before = world.ask(leader, get.clone(), CALL_TIMEOUT)?;
        world.cluster.pause_machine(leader);
        world.run_for(2 * SECOND)?;
        world.cluster.network.heal();
        world.cluster.isolate(checker);
        world.cluster.resume(leader);
        world.run_for(3 * SECOND)?;
        assert_eq!(Some(world.call(get, CALL_TIMEOUT)?), before, "seed {seed}");
    }
    Ok(())
}
