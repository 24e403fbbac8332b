//! A paused machine's time must lose the vote, though the nodes that ran on are few or away.

use std::time::Duration;

use kore_model::{Key, Request, Response};
use kore_sim::{CALL_TIMEOUT, Cluster, HostId, Judgement, TABLE, World};

use crate::leases::{
    HOUR_MS, MINUTE, SECOND, accept, claim, confirm_lifetimes, keeps_time, lasts_a_minute,
    pause_the_leader, put, restart_all, serves_nothing, set_clocks, synchronise, without_ntp,
};

/// The nodes that run throughout are heard later than the woken one.
#[test]
fn machines_that_take_their_time_from_a_paused_one_do_not_set_the_time_back() -> Judgement {
    for (seed, nodes) in (0..12).zip([3, 7].into_iter().cycle()) {
        let mut world = World::new(without_ntp(nodes, 1), seed)?;
        let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
        confirm_lifetimes(&mut world)?;
        reboot_beside_a_paused_machine(&mut world, HostId(seed as usize % 3))?;
        world.run_for(if seed < 6 { SECOND } else { 10 * SECOND })?;
        world.cluster.network.heal();
        lasts_a_minute(&mut world, made, &answer)?;
    }
    Ok(())
}

/// The two are a majority of the partition, but a wall clock shows the pause. In some runs both restart.
#[test]
fn a_paused_machine_and_a_copy_of_its_time_serve_nothing() -> Judgement {
    for seed in 0..18 {
        let mut world = World::new(without_ntp(3, 1), seed)?;
        world.run_for(3 * SECOND)?;
        let paused = HostId(seed as usize % 3);
        reboot_beside_a_paused_machine(&mut world, paused)?;
        // Trust counts only two seconds after a start.
        world.run_for(2 * SECOND)?;
        world.cluster.trust_disk(HostId((paused.0 + 1) % 3));
        world.run_for(2 * SECOND)?;
        assert!(serves_nothing_at(&mut world, paused)?, "seed {seed}");
        if seed >= 12 {
            for host in [paused, HostId((paused.0 + 1) % 3)] {
                world.cluster.kill(host);
                world.cluster.start(host);
            }
            world.run_for(6 * SECOND)?;
            assert!(serves_nothing_at(&mut world, paused)?, "seed {seed}");
        }
        world.cluster.network.heal();
        world.run_for(5 * SECOND)?;
        let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
        lasts_a_minute(&mut world, made, &answer)?;
    }
    Ok(())
}

fn serves_nothing_at(world: &mut World, host: HostId) -> Judgement<bool> {
    let answer = world.call(Request::Get(Key::new(TABLE, "lease")), 2 * SECOND)?;
    let says_so = world.cluster[host].process().is_some_and(|it| it.clocks.state.is_in_doubt());
    Ok(says_so && !matches!(answer, Response::Row(_)))
}

#[test]
fn a_copy_of_a_paused_machines_time_stays_a_copy_across_a_restart() {
    let is_shown = is_shown_after(|world| {
        reboot_beside_a_paused_machine(world, HostId(0))?;
        world.run_for(5 * SECOND)?;
        world.cluster.kill(HostId(1));
        world.cluster.start(HostId(1));
        world.run_for(5 * SECOND)?;
        world.cluster.network.heal();
        Ok(())
    });
    assert!(!is_shown);
}

#[test]
fn a_copy_of_a_paused_machines_time_stays_a_copy_if_all_wall_clocks_are_slow() {
    let is_shown = is_shown_after(|world| {
        set_clocks(world, 3, -HOUR_MS);
        reboot_beside_a_paused_machine(world, HostId(0))?;
        world.run_for(10 * SECOND)?;
        world.cluster.network.heal();
        Ok(())
    });
    assert!(!is_shown);
}

/// Pauses one machine for 30 s, while enough to make a majority with it are off. Returns as they wake and
/// boot, cut off from the rest.
fn reboot_beside_a_paused_machine(world: &mut World, paused: HostId) -> Judgement {
    let nodes = world.cluster.hosts().count();
    let hosts = Vec::from_iter((0..nodes).map(|it| HostId((paused.0 + it) % nodes)));
    let (majority, rest) = hosts.split_at(nodes / 2 + 1);
    world.cluster.pause(paused);
    majority[1..].iter().for_each(|&host| world.cluster.cut_power(host));
    for &other in rest {
        majority.iter().for_each(|&host| world.cluster.network.cut(host, other));
    }
    world.run_for(30 * SECOND)?;
    world.cluster.resume_machine(paused, 30 * SECOND);
    majority[1..].iter().for_each(|&host| world.cluster.start(host));
    Ok(())
}

/// No wall clock can break the tie between the two nodes that run.
#[test]
fn a_paused_machine_does_not_hold_the_time_back_while_the_wall_clocks_are_wrong() {
    let is_shown = is_shown_after(|world| {
        pause_the_leader(world, 4 * SECOND)?;
        set_clocks(world, 3, -HOUR_MS);
        Ok(())
    });
    assert!(!is_shown);
}

#[test]
fn a_paused_machine_does_not_hold_the_time_back_while_the_wall_clocks_agree_with_it() {
    let is_shown = is_shown_after(|world| {
        pause_the_leader(world, 4 * SECOND)?;
        set_clocks(world, 3, -30_000);
        Ok(())
    });
    assert!(!is_shown);
}

/// No monotonic clock has measured the pause, but two wall clocks of three show it.
#[test]
fn machines_that_all_reboot_during_a_pause_prolong_no_key() {
    let is_shown = is_shown_after(|world| {
        let (paused, others) = (HostId(0), [HostId(1), HostId(2)]);
        synchronise(world, true);
        world.run_for(SECOND)?;
        world.cluster.pause(paused);
        others.into_iter().for_each(|host| world.cluster.cut_power(host));
        world.run_for(20 * SECOND)?;
        world.cluster.resume_machine(paused, 20 * SECOND);
        others.into_iter().for_each(|host| world.cluster.start(host));
        Ok(())
    });
    assert!(!is_shown);
}

/// The first machine to boot hears the woken one, and only that.
#[test]
fn machines_that_boot_in_turn_after_a_pause_prolong_no_key() {
    let is_shown = is_shown_after(|world| {
        let (paused, others) = (HostId(0), [HostId(1), HostId(2)]);
        synchronise(world, true);
        world.run_for(SECOND)?;
        world.cluster.pause(paused);
        others.into_iter().for_each(|host| world.cluster.cut_power(host));
        world.run_for(20 * SECOND)?;
        world.cluster.resume_machine(paused, 20 * SECOND);
        others.into_iter().try_for_each(|host| {
            world.cluster.start(host);
            world.run_for(2 * SECOND)
        })
    });
    assert!(!is_shown, "it was shown");
}

/// No clock has measured the pause, and it reads the same as slow clocks that were put right.
#[test]
fn a_pause_of_all_machines_prolongs_a_key_by_no_more_than_the_pause() -> Judgement {
    is_late_by_at_most(30 * SECOND, |world| {
        pause_all(world, 30 * SECOND)?;
        set_clocks(world, 3, 0);
        accept(world)
    })
}

fn is_late_by_at_most(pause: Duration, fault: fn(&mut World) -> Judgement) -> Judgement {
    for seed in 0..5 {
        let mut world = World::new(without_ntp(3, 1), seed)?;
        put(&mut world, "lease", MINUTE)?;
        let end = world.now() + MINUTE;
        confirm_lifetimes(&mut world)?;
        fault(&mut world)?;
        assert_ne!(
            get_at(&mut world, "lease", end - 2 * SECOND)?,
            Response::Row(None),
            "it went early"
        );
        assert_eq!(get_at(&mut world, "lease", end + pause + SECOND)?, Response::Row(None));
    }
    Ok(())
}

/// Two machines are paused, and then confirm a claim by their old time. The third ran on, cut off. It
/// overrules them when it returns, because one is down, or both have rebooted.
#[test]
fn a_machine_that_overrules_a_woken_majority_ends_no_lifetime_early() -> Judgement {
    for (seed, do_both_reboot) in (0..10).zip([false, true].into_iter().cycle()) {
        let mut world = World::new(without_ntp(3, 1), seed)?;
        world.run_for(3 * SECOND)?;
        let [one, other, away] = [0, 1, 2].map(|it| HostId((seed as usize + it) % 3));
        [one, other].into_iter().for_each(|host| world.cluster.network.cut(host, away));
        world.run_for(4 * SECOND)?;
        [one, other].into_iter().for_each(|host| world.cluster.pause(host));
        world.run_for(30 * SECOND)?;
        [one, other].into_iter().for_each(|host| world.cluster.resume_machine(host, 30 * SECOND));
        let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
        world.run_for(3 * SECOND)?;
        if do_both_reboot {
            set_clocks(&mut world, 3, 0);
            [one, other].into_iter().for_each(|host| world.cluster.cut_power(host));
            [one, other].into_iter().for_each(|host| world.cluster.start(host));
        } else {
            world.cluster.kill(other);
            world.run_for(4 * SECOND)?;
        }
        world.cluster.network.heal();
        world.run_for(4 * SECOND)?;
        world.cluster.start(other);
        let lease = get_at(&mut world, "lease", made + MINUTE - 3 * SECOND)?;
        assert_ne!(lease, Response::Row(None), "the key went early");
        assert_eq!(world.call(claim(), CALL_TIMEOUT)?, answer, "seed {seed}: the ID ran twice");
        let lease = get_at(&mut world, "lease", made + MINUTE + 3 * SECOND)?;
        assert!(!matches!(lease, Response::Row(Some(_))), "the key outlived its TTL");
    }
    Ok(())
}

/// One key is put before the pause, and one after it. In some runs, no leader sees the leap.
#[test]
fn no_key_is_found_late_if_the_operator_says_that_all_machines_were_paused() -> Judgement {
    for seed in 0..9 {
        let mut world = World::new(without_ntp(7, 1), seed)?;
        put(&mut world, "older", 80 * SECOND)?;
        let older_end = world.now() + 80 * SECOND;
        confirm_lifetimes(&mut world)?;
        world.cluster.hosts().for_each(|host| world.cluster.pause(host));
        world.run_for(30 * SECOND)?;
        world.cluster.hosts().for_each(|host| world.cluster.resume_machine(host, 30 * SECOND));
        let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
        set_clocks(&mut world, 7, 0);
        confirm_lifetimes(&mut world)?;
        let replicas = world.cluster.map().placements[0].replicas.clone();
        let replicas = Vec::from_iter(replicas.iter().map(|&it| world.cluster.host_of(it)));
        let other = world.cluster.hosts().find(|it| !replicas.contains(it)).unwrap();
        replicas[..[0, 2, 3][seed as usize % 3]].iter().for_each(|&it| world.cluster.kill(it));
        world.cluster.accept_clocks_after_pause(other);
        world.run_for(2 * SECOND)?;
        world.cluster.hosts().for_each(|host| world.cluster.start(host));
        world.run_for(5 * SECOND)?;
        keeps_time(&mut world)?;

        let get = |world: &mut World, name, at: Duration| {
            world.run_for(at - world.now())?;
            world.call(Request::Get(Key::new(TABLE, name)), SECOND)
        };
        assert!(matches!(
            get(&mut world, "older", older_end - 4 * SECOND)?,
            Response::Row(Some(_))
        ));
        let older = get(&mut world, "older", older_end + 2 * SECOND)?;
        assert!(!matches!(older, Response::Row(Some(_))), "the key outlived its TTL");
        let newer = get(&mut world, "lease", made + MINUTE - 3 * SECOND)?;
        assert_ne!(newer, Response::Row(None), "the key went early");
        assert_eq!(world.call(claim(), CALL_TIMEOUT)?, answer, "the ID ran twice");
        assert_eq!(get(&mut world, "older", older_end + 40 * SECOND)?, Response::Row(None));
    }
    Ok(())
}

/// The leap is then a pause and a stop. Nothing tells them apart, so requests wait for both.
#[test]
fn no_key_is_found_late_if_all_machines_reboot_before_their_pause_is_named() -> Judgement {
    for seed in 0..5 {
        let mut world = World::new(without_ntp(3, 1), seed)?;
        put(&mut world, "older", 3 * MINUTE)?;
        let older_end = world.now() + 3 * MINUTE;
        confirm_lifetimes(&mut world)?;
        world.cluster.hosts().for_each(|host| world.cluster.pause(host));
        world.run_for(30 * SECOND)?;
        world.cluster.hosts().for_each(|host| world.cluster.resume_machine(host, 30 * SECOND));
        put(&mut world, "newer", 3 * MINUTE)?;
        let newer_end = world.now() + 3 * MINUTE;
        set_clocks(&mut world, 3, 0);
        world.run_for(5 * SECOND)?;
        restart_all(&mut world, Cluster::cut_power, MINUTE)?;
        world.cluster.accept_clocks_after_pause(HostId(0));

        let mut get = |name, at: Duration| {
            world.run_for(at - world.now())?;
            world.call(Request::Get(Key::new(TABLE, name)), SECOND)
        };
        assert!(matches!(get("older", older_end - 4 * SECOND)?, Response::Row(Some(_))));
        let older = get("older", older_end + 2 * SECOND)?;
        assert!(!matches!(older, Response::Row(Some(_))), "the key outlived its TTL");
        assert_ne!(get("newer", newer_end - 3 * SECOND)?, Response::Row(None), "it went early");
        let newer = get("newer", newer_end + 2 * SECOND)?;
        assert!(!matches!(newer, Response::Row(Some(_))), "the newer key outlived its TTL");
        let older = get("older", older_end + 45 * SECOND)?;
        assert!(!matches!(older, Response::Row(Some(_))), "the key came back");
        let (pause, stop) = (30 * SECOND, MINUTE);
        assert_eq!(get("older", older_end + pause + stop)?, Response::Row(None));
        assert_eq!(get("newer", newer_end + stop)?, Response::Row(None));
    }
    Ok(())
}

/// The nodes' clocks have measured the time for which the partition had no write.
#[test]
fn a_named_pause_after_a_reboot_delays_no_key_by_the_idle_time_before_it() -> Judgement {
    for seed in 0..3 {
        let mut world = World::new(without_ntp(3, 1), seed)?;
        world.run_for(3 * SECOND)?;
        put(&mut world, "lease", 4 * MINUTE)?;
        let (end, stop) = (world.now() + 4 * MINUTE, 10 * SECOND);
        world.run_for(3 * MINUTE)?;
        restart_all(&mut world, Cluster::cut_power, stop)?;
        world.cluster.accept_clocks_after_pause(HostId(0));
        let lease = get_at(&mut world, "lease", end - 2 * SECOND)?;
        assert!(matches!(lease, Response::Row(Some(_))), "seed {seed}: {lease:?}");
        assert_eq!(get_at(&mut world, "lease", end + stop + 2 * SECOND)?, Response::Row(None));
    }
    Ok(())
}

/// The clocks had no lead before the stop, so any part of the leap may be the pause.
#[test]
fn no_key_ends_early_if_only_a_reboot_has_put_paused_clocks_right() -> Judgement {
    for seed in 0..5 {
        let (mut world, [older_end, newer_end]) = pause_all_and_reboot(seed, 30 * SECOND, MINUTE)?;
        world.cluster.accept_clocks_after_pause(HostId(0));
        world.run_for(2 * SECOND)?;
        keeps_time(&mut world)?;
        let older = get_at(&mut world, "older", older_end + 2 * SECOND)?;
        assert!(!matches!(older, Response::Row(Some(_))), "the key outlived its TTL");
        let newer = get_at(&mut world, "newer", newer_end - 3 * SECOND)?;
        assert_ne!(newer, Response::Row(None), "the key went early");
        assert_eq!(get_at(&mut world, "newer", newer_end + 70 * SECOND)?, Response::Row(None));
    }
    Ok(())
}

/// The clocks show a stop of 25 s, of which 20 s were the pause.
#[test]
fn a_short_pause_and_a_short_stop_end_no_key_early() {
    let is_alive = |pause| {
        let (mut world, [_, end]) = pause_all_and_reboot(0, pause, 5 * SECOND).unwrap();
        world.cluster.accept_clocks_after_pause(HostId(0));
        get_at(&mut world, "newer", end - 3 * SECOND).unwrap() != Response::Row(None)
    };
    assert!(is_alive(Duration::ZERO));
    assert!(is_alive(20 * SECOND), "the key went early");
}

/// The clocks are put right by 10 s of the 30 before the stop, and by the rest in it.
#[test]
fn a_lead_that_is_a_part_of_the_pause_ends_no_key_early() {
    let is_alive = |error_ms| -> Judgement<bool> {
        let mut world = World::new(without_ntp(3, 1), 0)?;
        world.run_for(3 * SECOND)?;
        pause_all(&mut world, 30 * SECOND)?;
        put(&mut world, "lease", 3 * MINUTE)?;
        let end = world.now() + 3 * MINUTE;
        set_clocks(&mut world, 3, error_ms);
        world.run_for(5 * SECOND)?;
        set_clocks(&mut world, 3, 0);
        restart_all(&mut world, Cluster::cut_power, MINUTE)?;
        world.cluster.accept_clocks_after_pause(HostId(0));
        Ok(get_at(&mut world, "lease", end - 3 * SECOND)? != Response::Row(None))
    };
    assert!(is_alive(0).unwrap());
    assert!(is_alive(-20_000).unwrap(), "the key went early");
}

/// The clocks stay slow until the reboot. Returns the ends of the keys from before and after the pause.
fn pause_all_and_reboot(
    seed: u64,
    pause: Duration,
    stop: Duration,
) -> Judgement<(World, [Duration; 2])> {
    let mut world = World::new(without_ntp(3, 1), seed)?;
    put(&mut world, "older", 3 * MINUTE)?;
    let older_end = world.now() + 3 * MINUTE;
    confirm_lifetimes(&mut world)?;
    pause_all(&mut world, pause)?;
    put(&mut world, "newer", 3 * MINUTE)?;
    let newer_end = world.now() + 3 * MINUTE;
    world.run_for(5 * SECOND)?;
    set_clocks(&mut world, 3, 0);
    restart_all(&mut world, Cluster::cut_power, stop)?;
    Ok((world, [older_end, newer_end]))
}

fn pause_all(world: &mut World, span: Duration) -> Judgement {
    world.cluster.hosts().for_each(|host| world.cluster.pause(host));
    world.run_for(span)?;
    world.cluster.hosts().for_each(|host| world.cluster.resume_machine(host, span));
    Ok(())
}

fn get_at(world: &mut World, name: &'static str, at: Duration) -> Judgement<Response> {
    world.run_for(at - world.now())?;
    world.call(Request::Get(Key::new(TABLE, name)), SECOND)
}

/// Whether a key that was put before the fault is found 3 s after its TTL.
fn is_shown_after(fault: fn(&mut World) -> Judgement) -> bool {
    (0..5).any(|seed| is_shown_in(seed, fault).unwrap())
}

fn is_shown_in(seed: u64, fault: fn(&mut World) -> Judgement) -> Judgement<bool> {
    let mut world = World::new(without_ntp(3, 1), seed)?;
    put(&mut world, "lease", MINUTE)?;
    let end = world.now() + MINUTE;
    confirm_lifetimes(&mut world)?;
    fault(&mut world)?;
    world.run_for(end + 3 * SECOND - world.now())?;
    let answer = world.call(Request::Get(Key::new(TABLE, "lease")), SECOND)?;
    Ok(matches!(answer, Response::Row(Some(_))))
}

#[test]
fn a_paused_machine_that_wakes_with_a_fast_wall_clock_prolongs_no_key() -> Judgement {
    ends_on_time_in_a_tie(|world, paused| world.cluster.set_clock(paused, HOUR_MS), 0)
}

/// In one case they are slow by as much as the pause, and so agree with the paused node's time.
#[test]
fn a_machine_that_is_paused_while_all_wall_clocks_are_wrong_prolongs_no_key() -> Judgement {
    [-HOUR_MS, -20_000, HOUR_MS].into_iter().try_for_each(|it| ends_on_time_in_a_tie(|_, _| (), it))
}

fn ends_on_time_in_a_tie(on_waking: fn(&mut World, HostId), error_ms: i64) -> Judgement {
    for seed in 0..9 {
        let mut world = World::new(without_ntp(3, 1), seed)?;
        world.run_for(3 * SECOND)?;
        let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
        confirm_lifetimes(&mut world)?;
        set_clocks(&mut world, 3, error_ms);
        let [paused, down, awake] = [0, 1, 2].map(|it| HostId((seed as usize + it) % 3));
        world.cluster.kill(down);
        world.run_for(5 * SECOND)?;
        world.cluster.pause(paused);
        world.run_for(20 * SECOND)?;
        // Its time is then not steady.
        if seed >= 6 {
            world.cluster.kill(awake);
            world.cluster.start(awake);
        }
        world.cluster.resume_machine(paused, 20 * SECOND);
        on_waking(&mut world, paused);
        world.run_for(4 * SECOND)?;
        assert!(serves_nothing(&mut world)?, "seed {seed}");
        world.cluster.start(down);
        lasts_a_minute(&mut world, made, &answer)?;
    }
    Ok(())
}
