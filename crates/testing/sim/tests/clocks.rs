//! Most or all of the wall clocks go wrong, while nodes run or across their restarts. Nothing may
//! expire early, and writes must go on once the clocks are right.
//!
//! The simulator itself fails a run in which a node says that a time has come which has not.

use std::time::Duration;

use kore_model::{
    Batch, ClockState, GeneratedId, Key, NotAttempted, PartitionId, Request, RequestId, Response,
};
use kore_sim::{CALL_TIMEOUT, Cluster, HostId, Judgement, Shape, TABLE, World, wall_clock};

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const HOUR_MS: i64 = 3_600_000;
const MONTH_MS: i64 = 30 * 24 * HOUR_MS;

#[test]
fn two_clocks_of_three_jump_forward() -> Judgement {
    jump(2, HOUR_MS, |_| Ok(()))
}

#[test]
fn all_clocks_jump_forward() -> Judgement {
    jump(3, MONTH_MS, |_| Ok(()))
}

#[test]
fn all_clocks_jump_back() -> Judgement {
    jump(3, -MONTH_MS, |_| Ok(()))
}

#[test]
fn the_machines_reboot_in_turn_with_wrong_clocks() -> Judgement {
    jump(3, MONTH_MS, |world| {
        for host in world.cluster.hosts() {
            world.cluster.cut_power(host);
            world.cluster.start(host);
            world.run_for(3 * SECOND)?;
        }
        Ok(())
    })
}

#[test]
fn all_processes_restart_with_wrong_clocks() -> Judgement {
    jump(3, MONTH_MS, |world| restart_all(world, Cluster::kill, SECOND))?;
    jump(3, -MONTH_MS, |world| restart_all(world, Cluster::kill, SECOND))
}

#[test]
fn all_machines_reboot_with_fast_clocks() -> Judgement {
    let mut world = with_a_key()?;
    set_clocks(&mut world, 3, MONTH_MS);
    restart_all(&mut world, Cluster::cut_power, SECOND)?;
    put(&mut world, "during", HOUR)?;
    set_clocks(&mut world, 3, 0);
    world.run_for(5 * SECOND)?;
    assert!(has(&mut world, "before")? && has(&mut world, "during")?);
    keeps_time(&mut world)
}

#[test]
fn a_node_takes_no_lead_while_its_clocks_show_a_time_before_the_reboot() -> Judgement {
    let mut world = with_a_key()?;
    set_clocks(&mut world, 3, -MONTH_MS);
    restart_all(&mut world, Cluster::cut_power, SECOND)?;
    assert!(are_all(&world, ClockState::Behind));
    set_clocks(&mut world, 3, 0);
    assert!(has(&mut world, "before")?);
    keeps_time(&mut world)
}

/// "From the future" says that nothing was written, which of this batch would be false.
#[test]
fn an_id_that_was_dated_by_the_wrong_clocks_keeps_its_outcome() -> Judgement {
    let mut world = with_a_key()?;
    set_clocks(&mut world, 3, HOUR_MS);
    world.run_for(SECOND)?;
    let id =
        RequestId::Generated(GeneratedId::new(wall_clock(world.now() + HOUR), PartitionId(0), 0));
    let batch = Batch::new().put(Key::new(TABLE, "paid"), "once").with_id(id);
    let operation =
        world.history.begin(Request::Batch(Batch { home: Some(PartitionId(0)), ..batch }));
    let mut answers = Vec::new();
    for _ in 0..2 {
        let call = world.begin_call(0, operation, CALL_TIMEOUT);
        answers.push(world.finish(call)?);
        set_clocks(&mut world, 3, 0);
        world.run_for(SECOND)?;
    }
    assert!(matches!(answers[0], Response::Final(Ok(_))));
    assert_eq!(answers[0], answers[1]);
    Ok(())
}

/// Only its home remembers the ID, so another leader cannot say that the batch never ran.
#[test]
fn a_remote_coordinator_calls_no_id_from_the_future() -> Judgement {
    let mut world = with_a_key()?;
    set_clocks(&mut world, 3, HOUR_MS);
    world.run_for(SECOND)?;
    let (home, coordinator) = (PartitionId(0), PartitionId(1));
    let mut keys = (0..).map(|n| Key::new(TABLE, format!("paid/{n}")));
    let key = keys.find(|key| world.cluster.map().catalog.partition_of_row(key) == coordinator);
    let id = RequestId::Generated(GeneratedId::new(wall_clock(world.now() + HOUR), home, 0));
    let batch = Batch::new().put(key.unwrap(), "once").with_id(id);
    let operation = world.history.begin(Request::Batch(Batch { home: Some(home), ..batch }));
    let call = world.begin_call(0, operation, CALL_TIMEOUT);
    assert!(matches!(world.finish(call)?, Response::Final(Ok(_))));

    set_clocks(&mut world, 3, 0);
    world.run_for(SECOND)?;
    let leader = world.cluster.leaders(coordinator.into())[0];
    world.send_remote_copy(leader, operation, coordinator, SECOND);
    world.run_for(SECOND)?;
    let go_home = NotAttempted::NotLeader { partition: Some(home), leader: None };
    assert_eq!(world.history.last_answer(operation), Some(&Response::NotAttempted(go_home)));
    Ok(())
}

/// A rack loses power, and comes back before its uplink does, with a bad source of time.
#[test]
fn a_minority_that_reboots_with_wrong_clocks_does_not_set_the_time() -> Judgement {
    for error_ms in [HOUR_MS * 5 / 6, -100_000] {
        let mut world = World::new(Shape::plain(5, 5), 0)?;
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
fn a_power_cut_of_minutes_needs_no_operator() -> Judgement {
    let mut world = with_a_key()?;
    restart_all(&mut world, Cluster::cut_power, HOUR / 3)?;
    assert!(are_all(&world, ClockState::Unconfirmed));
    put(&mut world, "during", HOUR / 6)?;
    world.run_for(301 * SECOND)?;
    assert!(are_all(&world, ClockState::Following));
    assert!(has(&mut world, "before")? && has(&mut world, "during")?);
    keeps_time(&mut world)
}

#[test]
fn after_a_long_power_cut_writes_go_on_and_an_operator_confirms_the_time() -> Judgement {
    let mut world = with_a_key()?;
    restart_all(&mut world, Cluster::cut_power, 2 * HOUR)?;
    put(&mut world, "during", HOUR)?;
    world.run_for(310 * SECOND)?;
    assert!(are_all(&world, ClockState::Unconfirmed) && has(&mut world, "before")?);

    // One node is told while another is away, and the rest follow it.
    world.cluster.kill(HostId(2));
    world.cluster.accept_clocks(HostId(0));
    world.run_for(SECOND)?;
    world.cluster.start(HostId(2));
    world.run_for(3 * SECOND)?;
    assert!(are_all(&world, ClockState::Following));
    assert!(!has(&mut world, "before")? && has(&mut world, "during")?);
    keeps_time(&mut world)
}

fn are_all(world: &World, state: ClockState) -> bool {
    let state_of = |host| world.cluster[host].process().map(|process| process.clocks.state);
    world.cluster.hosts().all(|host| state_of(host) == Some(state))
}

/// The clocks are wrong during `meanwhile`. Keys put before and during that keep their TTLs.
fn jump(wrong: usize, error_ms: i64, meanwhile: fn(&mut World) -> Judgement) -> Judgement {
    let mut world = with_a_key()?;
    set_clocks(&mut world, wrong, error_ms);
    world.run_for(3 * SECOND)?;
    meanwhile(&mut world)?;
    put(&mut world, "during", HOUR)?;
    keeps_time(&mut world)?;
    set_clocks(&mut world, wrong, 0);
    world.run_for(3 * SECOND)?;
    assert!(has(&mut world, "before")? && has(&mut world, "during")?);
    keeps_time(&mut world)?;
    world.recover_and_judge()
}

/// A key that is put now lives for its TTL, and not much longer.
fn keeps_time(world: &mut World) -> Judgement {
    put(world, "brief", 2 * SECOND)?;
    world.run_for(SECOND)?;
    assert!(has(world, "brief")?);
    world.run_for(2 * SECOND)?;
    assert!(!has(world, "brief")?);
    Ok(())
}

fn with_a_key() -> Judgement<World> {
    let mut shape = Shape::plain(3, 2);
    shape.settings.id_window = 60 * SECOND;
    let mut world = World::new(shape, 0)?;
    put(&mut world, "before", HOUR)?;
    world.run_for(SECOND)?;
    Ok(world)
}

fn set_clocks(world: &mut World, wrong: usize, error_ms: i64) {
    (0..wrong).for_each(|host| world.cluster.set_clock(HostId(host), error_ms));
}

fn restart_all(world: &mut World, stop: fn(&mut Cluster, HostId), down: Duration) -> Judgement {
    world.cluster.hosts().for_each(|host| stop(&mut world.cluster, host));
    world.run_for(down)?;
    world.cluster.hosts().for_each(|host| world.cluster.start(host));
    world.run_for(3 * SECOND)
}

fn put(world: &mut World, name: &'static str, ttl: Duration) -> Judgement {
    let generated_id = GeneratedId::new(wall_clock(world.now()), PartitionId(0), 0);
    let batch = Batch::new().put_with_ttl(Key::new(TABLE, name), name, ttl);
    let response = world
        .call(Request::Batch(batch.with_id(RequestId::Generated(generated_id))), CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    Ok(())
}

fn has(world: &mut World, name: &'static str) -> Judgement<bool> {
    match world.call(Request::Get(Key::new(TABLE, name)), CALL_TIMEOUT)? {
        Response::Row(row) => Ok(row.is_some()),
        other => panic!("{other:?}"),
    }
}

#[test]
fn such_an_id_keeps_its_outcome_away_from_home_too_and_a_new_one_is_refused() -> Judgement {
    let mut world = with_a_key()?;
    set_clocks(&mut world, 3, HOUR_MS);
    world.run_for(SECOND)?;
    let created = wall_clock(world.now() + HOUR);
    let [sent, unsent] = [0, 1].map(|random| {
        let id = RequestId::Generated(GeneratedId::new(created, PartitionId(1), random));
        let batch = Batch::new().put(Key::new(TABLE, format!("paid{random}")), "once").with_id(id);
        world.history.begin(Request::Batch(Batch { home: Some(PartitionId(0)), ..batch }))
    });
    let mut answers = Vec::new();
    for operation in [sent, sent, unsent] {
        let call = world.begin_call(0, operation, CALL_TIMEOUT);
        answers.push(world.finish(call)?);
        set_clocks(&mut world, 3, 0);
        world.run_for(SECOND)?;
    }
    assert!(matches!(answers[0], Response::Final(Ok(_))));
    assert_eq!(answers[0], answers[1]);
    assert_eq!(answers[2], Response::NotAttempted(kore_model::Invalid::IdFromFuture.into()));
    assert!(!has(&mut world, "paid1")?);
    world.recover_and_judge()
}
