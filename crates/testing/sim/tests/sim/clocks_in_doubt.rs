//! The time is in doubt after a stop, so that nothing is served, or one key is after a pause.

use std::time::Duration;

use kore_model::{
    Add, Batch, ClockState, Expect, Key, RaftGroupId, Request, RequestId, Response, Scan,
    ScanDetail, ScanView,
};
use kore_sim::{CALL_TIMEOUT, Cluster, HostId, Judgement, TABLE, World};

use crate::leases::{
    self, HOUR, HOUR_MS, MINUTE, SECOND, accept, are_all, claim, has, lasts_a_minute, put,
    restart_all, serves_nothing, set_clocks, waits, without_ntp,
};

/// The nodes wait for an operator through restarts and a second stop. Some runs put the key just before
/// the first stop, so that no majority has confirmed its time.
#[test]
fn a_key_ages_while_the_nodes_wait_for_an_operator() -> Judgement {
    let waits: [fn(&mut World) -> Judgement; 3] = [
        |world| world.run_for(20 * SECOND),
        |world| restart_all(world, Cluster::kill, 20 * SECOND),
        |world| restart_all(world, Cluster::cut_power, 20 * SECOND),
    ];
    for (seed, wait) in (0..12).zip(waits.into_iter().cycle()) {
        let mut world = World::new(without_ntp(3, 1), seed)?;
        world.run_for(3 * SECOND)?;
        let end = world.now() + 2 * MINUTE;
        put(&mut world, "lease", 2 * MINUTE)?;
        world.run_for(if seed < 6 { 2 * SECOND } else { Duration::ZERO })?;
        restart_all(&mut world, Cluster::cut_power, 10 * SECOND)?;
        wait(&mut world)?;
        assert!(serves_nothing(&mut world)?);
        accept(&mut world)?;
        let mut get_at = |time| {
            world.run_for(time - world.now())?;
            world.call(Request::Get(Key::new(TABLE, "lease")), SECOND / 10)
        };
        assert_ne!(get_at(end - SECOND / 5)?, Response::Row(None), "seed {seed}: it went early");
        let answer = get_at(end + SECOND)?;
        assert!(!matches!(answer, Response::Row(Some(_))), "seed {seed}: it outlived its TTL");
        assert!(seed >= 6 || answer == Response::Row(None), "seed {seed}: {answer:?}");
        assert_eq!(get_at(end + 30 * SECOND)?, Response::Row(None), "seed {seed}");
    }
    Ok(())
}

/// Two machines reboot while the third is up, but its node is down.
#[test]
fn a_machine_that_ran_throughout_ends_the_doubt_with_no_operator() -> Judgement {
    for (seed, had_ntp) in (0..6).zip([false, true].into_iter().cycle()) {
        let mut world = leases::reboot_beside_a_stopped_node(seed, had_ntp)?;
        assert!(serves_nothing(&mut world)?);
        world.cluster.start(HostId(2));
        world.run_for(3 * SECOND)?;
        let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
        lasts_a_minute(&mut world, made, &answer)?;
    }
    Ok(())
}

#[test]
fn an_add_does_not_show_a_counter_that_may_have_ended_in_a_pause() -> Judgement {
    let mut world = World::new(without_ntp(3, 1), 0)?;
    world.run_for(3 * SECOND)?;
    let (made, counter) = (world.now(), Key::new(TABLE, "counter"));
    commit(&mut world, Batch::new().put_with_ttl(counter.clone(), "1", 3 * MINUTE))?;
    pause_all_and_accept(&mut world)?;
    for _ in 0..2 {
        commit(&mut world, Batch::new().add(counter.clone(), Add::unbounded(1)))?;
    }
    world.run_for(made + 3 * MINUTE - 2 * SECOND - world.now())?;
    assert!(has(&mut world, "counter")?);
    world.run_for(4 * SECOND)?;
    assert!(waits(&mut world, "counter")?);
    world.run_for(2 * MINUTE + 5 * SECOND)?;
    assert!(!has(&mut world, "counter")?);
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

/// One partition, whose key "late" may have ended in a pause of all machines.
fn with_a_late_key() -> Judgement<World> {
    let mut world = World::new(without_ntp(3, 1), 0)?;
    world.run_for(3 * SECOND)?;
    put(&mut world, "late", MINUTE)?;
    pause_all_and_accept(&mut world).map(|()| world)
}

fn pause_all_and_accept(world: &mut World) -> Judgement {
    world.cluster.hosts().for_each(|host| world.cluster.pause(host));
    world.run_for(2 * MINUTE)?;
    world.cluster.hosts().for_each(|host| world.cluster.resume_machine(host, 2 * MINUTE));
    set_clocks(world, 3, 0);
    world.run_for(SECOND)?;
    world.cluster.accept_clocks_after_pause(HostId(0));
    world.run_for(2 * SECOND)
}

fn commit(world: &mut World, batch: Batch) -> Judgement {
    let id = RequestId::undated(world.history.next_id().label(0), HOUR);
    let answer = world.call(Request::Batch(batch.with_id(id)), CALL_TIMEOUT);
    answer.map(|it| assert!(matches!(it, Response::Final(Ok(_))), "{it:?}"))
}

/// The woken node hears one peer's time before the others' clocks, and the difference is a short stop.
#[test]
fn one_paused_machine_does_not_end_the_doubt() -> Judgement {
    for seed in 0..10 {
        let mut world = World::new(without_ntp(5, 2), seed)?;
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

/// The saved time is then behind the log's, which would stand still until the node's had reached it.
#[test]
fn a_thread_that_stalls_until_a_power_cut_prolongs_no_later_key() {
    let is_shown = |seed| -> Judgement<bool> {
        let mut world = World::new(without_ntp(1, 1), seed)?;
        world.run_for(3 * SECOND)?;
        world.cluster.stall_a_worker(HostId(0), MINUTE);
        world.run_for(20 * SECOND)?;
        world.call(claim(), SECOND)?;
        restart_all(&mut world, Cluster::cut_power, SECOND)?;
        accept(&mut world)?;
        put(&mut world, "brief", SECOND)?;
        world.run_for(5 * SECOND)?;
        let answer = world.call(Request::Get(Key::new(TABLE, "brief")), SECOND)?;
        Ok(matches!(answer, Response::Row(Some(_))))
    };
    assert!(!(0..10).any(|seed| is_shown(seed).unwrap()), "it was shown");
}
