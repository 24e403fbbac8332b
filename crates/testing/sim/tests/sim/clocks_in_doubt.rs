//! Keys are put while the length of a stop is in doubt, and a second stop or a pause follows.

use std::time::Duration;

use kore_model::{
    Add, Batch, ClockState, Expect, Key, RaftGroupId, Request, RequestId, Response, Scan,
    ScanDetail, ScanView,
};
use kore_sim::{CALL_TIMEOUT, Cluster, HostId, Judgement, Shape, TABLE, World};

use crate::leases::{
    self, HOUR, HOUR_MS, MINUTE, SECOND, accept, are_all, claim, has, keeps_time, lasts_a_minute,
    pause_the_leader, put, reboot_two_of_three, restart_all, set_clocks, waits, with_a_key,
};

#[test]
fn an_add_does_not_keep_a_counter_from_ageing_by_a_stop() -> Judgement {
    for add in [Add::unbounded(1), Add { floor: Some(0), ..Add::unbounded(1) }] {
        let mut world = with_a_key()?;
        let [older, newer] = ["older", "newer"].map(|name| Key::new(TABLE, name));
        commit(&mut world, Batch::new().put_with_ttl(older.clone(), "1", 3 * MINUTE))?;
        restart_all(&mut world, Cluster::cut_power, 2 * MINUTE)?;
        commit(&mut world, Batch::new().put_with_ttl(newer.clone(), "1", 2 * MINUTE))?;
        for _ in 0..3 {
            commit(&mut world, Batch::new().add(older.clone(), add).add(newer.clone(), add))?;
        }
        accept(&mut world)?;
        world.run_for(MINUTE)?;
        assert!(!has(&mut world, "older")? && has(&mut world, "newer")?);
    }
    Ok(())
}

/// One replica runs throughout. The next leader is that one, or one that has restarted.
#[test]
fn a_key_that_is_put_in_doubt_ages_while_its_partition_has_no_leader() -> Judgement {
    for seed in 0..10 {
        let mut world = World::new(Shape::plain(3, 1), seed)?;
        world.run_for(3 * SECOND)?;
        restart_all(&mut world, Cluster::cut_power, 2 * MINUTE)?;
        let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
        let away = [HostId(0), HostId(1)];
        away.into_iter().for_each(|host| world.cluster.kill(host));
        world.run_for(30 * SECOND)?;
        world.cluster.start(away[seed as usize % 2]);
        lasts_a_minute(&mut world, made, &answer)?;
    }
    Ok(())
}

/// The machines' uptimes have measured the gap.
#[test]
fn a_key_that_is_put_in_doubt_ages_while_every_process_is_stopped() -> Judgement {
    let mut world = with_a_key()?;
    restart_all(&mut world, Cluster::cut_power, 5 * MINUTE)?;
    let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
    restart_all(&mut world, Cluster::kill, MINUTE / 2)?;
    lasts_a_minute(&mut world, made, &answer)
}

/// "brief" ends in the second stop, and "counter" after it.
#[test]
fn a_key_that_is_put_in_doubt_is_not_found_after_a_gap_that_may_have_ended_it() -> Judgement {
    let mut world = with_a_key()?;
    restart_all(&mut world, Cluster::cut_power, 5 * MINUTE)?;
    let (made, counter) = (world.now(), Key::new(TABLE, "counter"));
    put(&mut world, "brief", MINUTE)?;
    commit(&mut world, Batch::new().put_with_ttl(counter.clone(), "1", 3 * MINUTE))?;
    restart_all(&mut world, Cluster::cut_power, 2 * MINUTE)?;
    assert!(waits(&mut world, "brief")?);
    for _ in 0..2 {
        commit(&mut world, Batch::new().add(counter.clone(), Add::unbounded(1)))?;
        accept(&mut world)?;
        assert!(waits(&mut world, "brief")?);
    }
    keeps_time(&mut world)?;
    world.run_for(made + 3 * MINUTE - 2 * SECOND - world.now())?;
    assert!(has(&mut world, "counter")?);
    world.run_for(4 * SECOND)?;
    assert!(waits(&mut world, "counter")?);
    world.run_for(2 * MINUTE + 5 * SECOND)?;
    assert!(!has(&mut world, "brief")? && !has(&mut world, "counter")?);
    Ok(())
}

/// The row moves while the scan waits, so the time at which the scan began no longer fits it.
#[test]
fn a_scan_that_waits_while_the_clocks_are_accepted_finds_no_key_in_doubt() -> Judgement {
    let mut world = with_a_late_key()?;
    let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
    let scan = world.history.begin(Request::Scan(Scan::new(TABLE).into()));
    world.send_copy(leader, scan, MINUTE);
    accept(&mut world)?;
    assert_eq!(world.history.last_answer(scan), None);
    commit(&mut world, Batch::new().delete(Key::new(TABLE, "late")))?;
    world.run_for(SECOND)?;
    let answer = world.history.last_answer(scan);
    assert!(matches!(answer, Some(Response::Scanned(page)) if page.count == 0), "{answer:?}");
    Ok(())
}

/// The leader has the earlier time before its rows have moved.
#[test]
fn a_get_that_waits_while_the_time_is_set_back_finds_no_key_in_doubt() -> Judgement {
    let mut world = with_a_late_key()?;
    accept(&mut world)?;
    let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
    let get = world.history.begin(Request::Get(Key::new(TABLE, "late")));
    world.send_copy(leader, get, MINUTE);
    set_clocks(&mut world, 3, -HOUR_MS);
    accept(&mut world)?;
    let answer = world.history.last_answer(get);
    assert!(!matches!(answer, Some(Response::Row(_))), "{answer:?}");
    Ok(())
}

/// Each live scan reads a thousand rows before it meets the key.
#[test]
fn requests_that_wait_for_a_key_in_doubt_hold_up_no_others() -> Judgement {
    [ScanView::NewSnapshot, ScanView::Live].into_iter().try_for_each(others_pass_waiting_requests)
}

fn others_pass_waiting_requests(view: ScanView) -> Judgement {
    let mut world = with_a_late_key()?;
    let [late, other] = ["late", "other"].map(|name| Key::new(TABLE, name));
    for hundred in 0..10 {
        let keys = (0..100).map(|it| Key::new(TABLE, format!("l/{hundred}/{it}")));
        commit(&mut world, keys.fold(Batch::new(), |batch, key| batch.put(key, "")))?;
    }
    accept(&mut world)?;
    let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
    let scan = |prefix: &'static str| {
        let scan = Scan::new(TABLE).with_prefix(prefix).with_detail(ScanDetail::Count);
        Request::Scan(Scan { view, ..scan }.into())
    };
    for _ in 0..40 {
        let id = RequestId::undated(world.history.next_id().label(0), HOUR);
        let batch = Batch::new().expect(late.clone(), Expect::Present).put(other.clone(), "");
        for request in [scan("l"), Request::Get(late.clone()), Request::Batch(batch.with_id(id))] {
            let operation = world.history.begin(request);
            world.send_copy(leader, operation, 20 * SECOND);
        }
    }
    world.run_for(SECOND)?;
    commit(&mut world, Batch::new().put(other, ""))?;
    assert!(has(&mut world, "other")?);
    let answer = world.call(scan("other"), 2 * SECOND)?;
    assert!(matches!(&answer, Response::Scanned(page) if page.count == 1), "{answer:?}");
    put(&mut world, "late", HOUR)?;
    assert!(has(&mut world, "late")?);
    Ok(())
}

/// One partition, whose key "late" was put between two stops in doubt, and may have ended in the second.
fn with_a_late_key() -> Judgement<World> {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    world.run_for(3 * SECOND)?;
    restart_all(&mut world, Cluster::cut_power, 5 * MINUTE)?;
    put(&mut world, "late", MINUTE)?;
    restart_all(&mut world, Cluster::cut_power, 2 * MINUTE)?;
    Ok(world)
}

fn commit(world: &mut World, batch: Batch) -> Judgement {
    let id = RequestId::undated(world.history.next_id().label(0), HOUR);
    let answer = world.call(Request::Batch(batch.with_id(id)), CALL_TIMEOUT);
    answer.map(|it| assert!(matches!(it, Response::Final(Ok(_))), "{it:?}"))
}

/// The clocks make a second stop of a moment seem long: they were slow before it, or are fast after it.
#[test]
fn clocks_that_are_wrong_about_a_second_stop_end_no_key_early() -> Judgement {
    for (before_ms, after_ms) in [(-120_000, 0), (0, HOUR_MS)] {
        let mut world = with_a_key()?;
        restart_all(&mut world, Cluster::cut_power, 5 * MINUTE)?;
        let made = world.now();
        put(&mut world, "lease", 3 * MINUTE)?;
        set_clocks(&mut world, 3, before_ms);
        world.run_for(3 * SECOND)?;
        set_clocks(&mut world, 3, after_ms);
        restart_all(&mut world, Cluster::cut_power, Duration::ZERO)?;
        set_clocks(&mut world, 3, 0);
        accept(&mut world)?;
        assert!(has(&mut world, "lease")?);
        world.run_for(made + 3 * MINUTE - 3 * SECOND - world.now())?;
        let answer = world.call(Request::Get(Key::new(TABLE, "lease")), SECOND)?;
        assert_ne!(answer, Response::Row(None));
    }
    Ok(())
}

/// Of the two wall clocks that are heard, one is slow by more than both stops. It may have been fast before.
#[test]
fn one_slow_clock_hides_no_second_stop() -> Judgement {
    for seed in 0..4 {
        let (does_return, first_error_ms) = (seed % 2 == 0, [-HOUR_MS, 20_000][seed as usize / 2]);
        let mut world = World::new(Shape::plain(3, 1), seed)?;
        world.run_for(3 * SECOND)?;
        world.cluster.set_clock(HostId(0), first_error_ms);
        reboot_two_of_three(&mut world, 2 * SECOND)?;
        let made = world.now();
        put(&mut world, "lease", MINUTE)?;
        world.cluster.set_clock(HostId(0), -HOUR_MS);
        reboot_two_of_three(&mut world, 10 * SECOND)?;
        if does_return {
            world.cluster.start(HostId(2));
        }
        world.run_for(made + 50 * SECOND - world.now())?;
        assert!(has(&mut world, "lease")?, "the key went early");
        world.run_for(made + MINUTE + 2 * SECOND - world.now())?;
        assert!(waits(&mut world, "lease")?, "the key outlived its TTL");
        world.run_for(12 * SECOND)?;
        assert!(!has(&mut world, "lease")?);
    }
    Ok(())
}

/// It was fast by as much as the second stop, so the upper bound does not move.
#[test]
fn a_clock_that_was_fast_and_then_is_slow_hides_no_second_stop() -> Judgement {
    for (seed, second_error_ms) in (0..4).zip([-HOUR_MS, -10_000].into_iter().cycle()) {
        let mut world = World::new(Shape::plain(3, 1), seed)?;
        world.run_for(3 * SECOND)?;
        world.cluster.set_clock(HostId(0), 10_000);
        reboot_two_of_three(&mut world, 2 * SECOND)?;
        let made = world.now();
        put(&mut world, "lease", MINUTE)?;
        world.cluster.set_clock(HostId(0), second_error_ms);
        reboot_two_of_three(&mut world, 10 * SECOND)?;
        world.run_for(made + 50 * SECOND - world.now())?;
        assert!(has(&mut world, "lease")?, "the key went early");
        world.run_for(made + MINUTE + 2 * SECOND - world.now())?;
        assert!(waits(&mut world, "lease")?, "the key outlived its TTL");
    }
    Ok(())
}

/// As the leader wakes, its follower restarts and the last node returns. So the doubt ends before the pause is logged.
#[test]
fn a_pause_that_ends_with_the_doubt_prolongs_no_key() -> Judgement {
    pause_until_the_doubt_ends(24, |_, _| ())?;
    // With right clocks, two machines believe the stop at once.
    pause_until_the_doubt_ends(8, |world, host| world.cluster.set_clock(host, 5000))
}

#[test]
fn a_clock_that_was_fast_by_as_much_as_a_pause_in_doubt_prolongs_no_key() -> Judgement {
    pause_until_the_doubt_ends(8, |world, host| world.cluster.set_clock(host, 15_000))
}

fn pause_until_the_doubt_ends(seeds: u64, at_first: fn(&mut World, HostId)) -> Judgement {
    for seed in 0..seeds {
        let mut world = World::new(Shape::plain(3, 1), seed)?;
        world.run_for(3 * SECOND)?;
        at_first(&mut world, HostId(seed as usize % 2));
        reboot_two_of_three(&mut world, 5 * SECOND)?;
        let made = world.now();
        put(&mut world, "lease", MINUTE)?;
        let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
        world.cluster.pause(leader);
        world.run_for(15 * SECOND)?;
        let follower = HostId(1 - leader.0);
        world.cluster.kill(follower);
        world.cluster.start(follower);
        world.cluster.resume_machine(leader, 15 * SECOND);
        world.cluster.start(HostId(2));
        world.run_for(made + MINUTE - SECOND - world.now())?;
        let get = || Request::Get(Key::new(TABLE, "lease"));
        assert_ne!(world.call(get(), SECOND / 10)?, Response::Row(None), "the key went early");
        world.run_for(3 * SECOND)?;
        let lease = world.call(get(), SECOND / 10)?;
        assert!(!matches!(lease, Response::Row(Some(_))), "the key outlived its TTL");
    }
    Ok(())
}

/// Wall clocks that are put right make the pause look like a part of the stop. Those that had NTP
/// before the stop do not bound it at all.
#[test]
fn a_pause_in_doubt_prolongs_no_key_once_a_machine_that_ran_throughout_is_heard() -> Judgement {
    for (had_ntp, restarts) in [(false, false), (false, true), (true, false)] {
        let mut world = leases::reboot_beside_a_stopped_node(0, had_ntp)?;
        let both = |world: &mut World, act: fn(&mut Cluster, HostId), then: Duration| {
            (0..2).for_each(|host| act(&mut world.cluster, HostId(host)));
            world.run_for(then)
        };
        let end = world.now() + MINUTE;
        put(&mut world, "lease", MINUTE)?;
        world.run_for(3 * SECOND)?;
        both(&mut world, Cluster::pause_machine, 20 * SECOND)?;
        both(&mut world, Cluster::resume, Duration::ZERO)?;
        set_clocks(&mut world, if had_ntp { 0 } else { 2 }, 0);
        world.run_for(5 * SECOND)?;
        if restarts {
            both(&mut world, Cluster::kill, SECOND)?;
            both(&mut world, Cluster::start, 6 * SECOND)?;
        }
        world.cluster.start(HostId(2));
        let get = || Request::Get(Key::new(TABLE, "lease"));
        world.run_for(end - SECOND - world.now())?;
        assert_ne!(world.call(get(), SECOND / 10)?, Response::Row(None), "the key went early");
        world.run_for(3 * SECOND)?;
        let lease = world.call(get(), SECOND / 10)?;
        assert!(!matches!(lease, Response::Row(Some(_))), "the key outlived its TTL");
    }
    Ok(())
}

/// The woken node hears one peer's time before the others' clocks, and the difference is a short stop.
#[test]
fn one_paused_machine_does_not_end_the_doubt() -> Judgement {
    for seed in 0..10 {
        let mut world = World::new(Shape::plain(5, 2), seed)?;
        world.run_for(3 * SECOND)?;
        restart_all(&mut world, Cluster::cut_power, 40 * SECOND)?;
        for host in world.cluster.hosts() {
            world.cluster.pause(host);
            world.run_for(30 * SECOND)?;
            world.cluster.resume_machine(host, 30 * SECOND);
            world.run_for(3 * SECOND)?;
            world.cluster.set_clock(host, 0);
            world.run_for(2 * SECOND)?;
            assert!(are_all(&world, ClockState::Unconfirmed));
        }
    }
    Ok(())
}

/// The key ages by the pause, unless the leader logs a put by its old time as it wakes. It then waits.
#[test]
fn a_leader_that_is_paused_in_doubt_shows_no_key_long_after_its_ttl() -> Judgement {
    for (seed, has_put) in (0..5).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut world = World::new(Shape::plain(3, 1), seed)?;
        world.run_for(3 * SECOND)?;
        restart_all(&mut world, Cluster::cut_power, 2 * MINUTE)?;
        let made = world.now();
        put(&mut world, "lease", MINUTE)?;
        if has_put {
            leases::begin_a_put(&mut world)?;
        }
        pause_the_leader(&mut world, Duration::ZERO)?;
        let mut get_at = |age| {
            world.run_for(made + age - world.now())?;
            world.call(Request::Get(Key::new(TABLE, "lease")), SECOND / 2)
        };
        assert_ne!(get_at(MINUTE - SECOND)?, Response::Row(None));
        let answer = get_at(MINUTE + 2 * SECOND)?;
        assert!(!matches!(answer, Response::Row(Some(_))), "{answer:?}");
        assert!(has_put || answer == Response::Row(None), "{answer:?}");
    }
    Ok(())
}

/// The saved time is then behind the log's, which would stand still until the node's had reached it.
#[test]
fn a_thread_that_stalls_until_a_power_cut_prolongs_no_later_key() {
    let is_shown = |seed| -> Judgement<bool> {
        let mut world = World::new(Shape::plain(1, 1), seed)?;
        world.run_for(3 * SECOND)?;
        world.cluster.stall_a_worker(HostId(0), MINUTE);
        world.run_for(20 * SECOND)?;
        world.call(claim(), SECOND)?;
        restart_all(&mut world, Cluster::cut_power, SECOND)?;
        put(&mut world, "brief", SECOND)?;
        world.run_for(5 * SECOND)?;
        let answer = world.call(Request::Get(Key::new(TABLE, "brief")), SECOND)?;
        Ok(matches!(answer, Response::Row(Some(_))))
    };
    assert!(!(0..10).any(|seed| is_shown(seed).unwrap()), "it was shown");
}
