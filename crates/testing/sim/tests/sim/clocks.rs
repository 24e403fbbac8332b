//! Most or all of the wall clocks go wrong, while nodes run or across their restarts. Nothing may
//! expire early, and writes must go on once the clocks are right.
//!
//! The simulator itself fails a run in which a node says that a time has come which has not.

use kore_model::{
    Batch, ClockState, GeneratedId, Key, NotAttempted, PartitionId, RaftGroupId, Request,
    RequestId, Response,
};
use kore_sim::{CALL_TIMEOUT, Cluster, Judgement, TABLE, World, wall_clock};

use crate::leases::{
    HOUR, HOUR_MS, MONTH_MS, SECOND, accept, are_all, has, keeps_time, put, restart_all,
    serves_nothing, set_clocks, with_a_key, without_ntp,
};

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

/// Without NTP, not even clocks that have been put right are believed.
#[test]
fn nothing_is_served_after_all_machines_reboot_with_wrong_clocks() -> Judgement {
    for (error_ms, state) in [(MONTH_MS, ClockState::Unconfirmed), (-MONTH_MS, ClockState::Behind)]
    {
        let mut world = with_a_key()?;
        set_clocks(&mut world, 3, error_ms);
        restart_all(&mut world, Cluster::cut_power, SECOND)?;
        assert!(are_all(&world, state) && serves_nothing(&mut world)?);
        set_clocks(&mut world, 3, 0);
        assert!(serves_nothing(&mut world)?);
        accept(&mut world)?;
        assert!(has(&mut world, "before")?);
        keeps_time(&mut world)?;
    }
    Ok(())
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

#[test]
fn an_id_from_the_future_keeps_its_outcome_away_from_home_and_a_new_one_is_refused() -> Judgement {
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
    let leader = world.cluster.leaders_of(coordinator)[0];
    world.send_remote_copy(leader, operation, coordinator, SECOND);
    world.run_for(SECOND)?;
    let go_home = NotAttempted::NotLeader { partition: Some(home), leader: None };
    assert_eq!(world.history.last_answer(operation), Some(&Response::NotAttempted(go_home)));
    Ok(())
}

/// Each jump forward may be a sign of a pause, and the next comes before the neighbours are heard.
#[test]
fn a_leader_whose_wall_clock_keeps_jumping_serves() -> Judgement {
    let mut world = World::new(without_ntp(3, 1), 0)?;
    world.run_for(3 * SECOND)?;
    let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
    let get = world.history.begin(Request::Get(Key::new(TABLE, "lease")));
    for step in 1..100 {
        world.cluster.set_clock(leader, step * 2000);
        world.run_for(SECOND / 50)?;
        if step == 10 {
            world.send_copy(leader, get, CALL_TIMEOUT);
        }
    }
    assert_eq!(world.history.last_answer(get), Some(&Response::Row(None)));
    Ok(())
}
