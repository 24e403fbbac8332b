//! A machine is resumed from a snapshot of its memory. Its process has not restarted, but must wait
//! as an old disk does.

use std::time::Duration;

use kore_control::GroupId;
use kore_model::{Request, Response};
use kore_sim::{CALL_TIMEOUT, Delivery, Judgement, Packet, World};

use crate::order::{A_MOMENT, commit, order, status};
use crate::trap::{A, B, C, NODE_C, an_order_that_is_pending, cut_off, lagging, only_b_knows};

/// C has heard heartbeats that A's process does not remember sending.
#[test]
fn a_machine_that_is_resumed_from_a_snapshot_undoes_no_write() -> Judgement {
    only_b_knows(a_machine_that_has_been_resumed(lagging)?)
}

#[test]
fn a_resumed_machine_undoes_no_write_after_running_for_longer_than_it_went_back() -> Judgement {
    let mut world = a_machine_that_has_been_resumed(lagging)?;
    world.cluster.isolate(A);
    world.run_for(30 * A_MOMENT)?;
    only_b_knows(world)
}

#[test]
fn a_resumed_machine_undoes_no_write_if_the_peer_that_heard_it_has_restarted() -> Judgement {
    let mut world = a_machine_that_has_been_resumed(lagging)?;
    world.cluster.kill(C);
    only_b_knows(world)
}

#[test]
fn a_resumed_machine_undoes_no_write_if_only_its_hypervisor_knows() -> Judgement {
    let mut world = a_machine_that_has_been_resumed(cut_off)?;
    world.cluster[A].generation += 1;
    only_b_knows(world)
}

/// The next process finds a flush record that fits its disk.
#[test]
fn a_resumed_machine_undoes_no_write_if_it_restarts_before_it_meets_a_peer() -> Judgement {
    let mut world = a_machine_that_has_been_resumed(lagging)?;
    world.cluster.isolate(A);
    world.run_for(30 * A_MOMENT)?;
    world.cluster.kill(A);
    only_b_knows(world)
}

#[test]
fn a_resumed_machine_undoes_no_write_if_its_peer_has_had_no_heartbeat() -> Judgement {
    only_b_knows(a_machine_that_has_been_resumed(|world| {
        world.cluster.network.intercept(|Packet { to, envelope, .. }| {
            let is_missed = envelope.group() != GroupId::Control || envelope.is_heartbeat();
            if *to == NODE_C && is_missed { Delivery::Drop } else { Delivery::Pass }
        })
    })?)
}

/// Most hypervisors put the clocks back with the memory.
#[test]
fn a_resumed_machine_undoes_no_write_if_only_its_clock_shows_it() -> Judgement {
    for restarts in [None, Some(A), Some(C)] {
        let mut world = a_machine_that_has_been_resumed(cut_off)?;
        world.cluster.pause(A);
        world.run_for(Duration::from_secs(4))?;
        world.cluster.resume_machine(A, Duration::from_secs(4));
        restarts.into_iter().for_each(|host| world.cluster.kill(host));
        only_b_knows(world)?;
    }
    Ok(())
}

#[test]
fn a_machine_whose_clock_stood_still_starts_again_only_once() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    world.cluster.isolate(A);
    world.run_for(A_MOMENT)?;
    world.cluster.pause(A);
    world.run_for(Duration::from_secs(30))?;
    world.cluster.resume_machine(A, Duration::from_secs(30));
    let paused = world.cluster[A].incarnation();
    world.cluster.network.heal();
    world.expect("it starts again", |it| it.cluster[A].incarnation() != paused)?;
    let next = world.cluster[A].incarnation();
    world.run_for(10 * A_MOMENT)?;
    world.cluster.cut_power(B);
    commit(&mut world, "paid")?;
    assert_eq!(world.cluster[A].incarnation(), next);
    world.recover_and_judge()
}

/// Two machines have one flush record. The copy knows that it was resumed, and the original was only killed.
#[test]
fn an_original_undoes_nothing_that_a_resumed_copy_of_its_machine_wrote() -> Judgement {
    let mut world = until_the_snapshot(lagging)?;
    world.run_for(A_MOMENT)?;
    world.cluster.pause(A);
    world.run_for(A_MOMENT)?;
    world.resume_from_snapshot(A, until_the_snapshot(lagging)?);
    let resumed = world.cluster[A].incarnation();
    world.cluster.network.heal();
    world.expect("the copy starts again", |it| it.cluster[A].incarnation() != resumed)?;
    world.run_for(10 * A_MOMENT)?;
    lagging(&mut world);
    commit(&mut world, "paid")?;
    world.cluster.cut_power(B);
    world.cluster.pause(A);
    world.run_for(A_MOMENT)?;
    world.resume_from_snapshot(A, until_the_snapshot(lagging)?);
    for _ in 0..8 {
        world.cluster.kill(A);
        world.cluster.start(A);
    }
    world.cluster.kill(A);
    only_b_knows(world)
}

/// The bound of an assumption. To A and C, this is a pause of A's machine in which B has died, so they
/// must serve. They lose only what came after the snapshot, and go on taking writes.
#[test]
fn a_resume_that_leaves_no_sign_loses_only_the_writes_since_its_snapshot() -> Judgement {
    let mut world = a_machine_that_has_been_resumed(cut_off)?;
    world.accept_loss();
    world.cluster.network.heal();
    let found = status(&mut world)?;
    assert!(found == "due" || found == "paid", "{found:?}");
    commit(&mut world, "settled")?;
    assert_eq!(status(&mut world)?, "settled");
    Ok(())
}

/// The kernel's count of keepalives would show the resume, but it ends with the process.
#[test]
#[should_panic(expected = "known issue 1611")]
fn a_resumed_machine_undoes_no_write_if_its_process_is_killed_before_it_runs() {
    let story = || {
        let mut world = a_machine_that_has_been_resumed(cut_off)?;
        world.cluster.kill(A);
        world.run_for(Duration::from_secs(10))?;
        world.accept_loss();
        world.cluster.network.heal();
        world.cluster.start(A);
        world.call(Request::Get(order()), CALL_TIMEOUT)
    };
    let is_undone = matches!(story().unwrap(), Response::Row(Some(row)) if row.value != "paid");
    assert!(!is_undone, "known issue 1611");
}

/// A and B have committed a write since the snapshot, and B has lost power.
fn a_machine_that_has_been_resumed(set_c_aside: fn(&mut World)) -> Judgement<World> {
    let (mut world, twin) = (until_the_snapshot(set_c_aside)?, until_the_snapshot(set_c_aside)?);
    commit(&mut world, "paid")?;
    world.run_for(A_MOMENT)?;
    world.cluster.cut_power(B);
    world.cluster.pause(A);
    world.run_for(A_MOMENT)?;
    world.resume_from_snapshot(A, twin);
    Ok(world)
}

fn until_the_snapshot(set_c_aside: fn(&mut World)) -> Judgement<World> {
    let mut world = an_order_that_is_pending()?;
    set_c_aside(&mut world);
    commit(&mut world, "due")?;
    world.run_for(A_MOMENT)?;
    // The workers and the disk come to rest.
    let beats = world.cluster[A].heartbeats;
    world.expect("A sends a heartbeat", |it| it.cluster[A].heartbeats > beats)?;
    world.run_for(Duration::from_millis(4)).map(|()| world)
}
