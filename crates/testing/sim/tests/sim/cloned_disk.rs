//! A copy of a disk runs on another machine. Its original must undo nothing that the copy wrote.

use std::time::Duration;

use kore_model::Response;
use kore_sim::{HostId, Judgement, World};

use crate::order::{A_MOMENT, replica, status, update};
use crate::trap::{A, B, C, NODE_C, an_order_that_is_pending, cut_off, lagging, only_b_knows};

/// A's machine stays up, and knows nothing of the process that runs on another. That one's restart
/// does not make its machine the disk's own.
#[test]
fn an_original_undoes_nothing_that_its_trusted_clone_wrote() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    cut_off(&mut world);
    let clone = a_clone_that_only_b_reaches(&mut world)?;
    let mut is_paid = false;
    for _ in 0..2 {
        world.cluster.trust_disk(clone);
        is_paid |= clone_and_b_commit(&mut world, clone, "paid")?;
        world.cluster.kill(clone);
        world.cluster.start(clone);
    }
    the_original_meets_only_c(world, is_paid)
}

/// The clone finds an empty disk at C's address. C's real disk keeps its flush record too.
#[test]
fn an_original_undoes_nothing_that_its_clone_wrote_while_a_volume_was_late() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    world.cluster.kill(A);
    world.cluster.unmount(C);
    let clone = a_clone_that_only_b_reaches(&mut world)?;
    world.cluster.network.restore_one_way(clone.into(), C.into());
    world.cluster.network.restore_one_way(C.into(), clone.into());
    world.cluster.start(C);
    // It has had no time to replace its member.
    world.run_for(Duration::from_millis(140))?;
    world.cluster.kill(C);
    let is_paid = clone_and_b_commit(&mut world, clone, "paid")?;
    assert!(is_paid || replica(&mut world, clone).waiting_for == [NODE_C]);
    world.cluster.mount(C);
    the_original_meets_only_c(world, is_paid)
}

/// C's volume was taken for lost. It has never met the clone, so it could still vote for the original.
#[test]
fn a_clone_waits_for_a_retired_voter_with_which_its_original_would_be_a_majority() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    world.cluster.unmount(C);
    world.cluster[C].is_taken_for_lost = true;
    world.cluster.start(C);
    world.expect("C is retired", |world| world.cluster.map().is_retired(NODE_C))?;
    world.cluster.kill(C);
    world.run_for(A_MOMENT)?;
    let clone = a_clone_that_only_b_reaches(&mut world)?;
    assert!(!clone_and_b_commit(&mut world, clone, "paid")?);
    assert!(replica(&mut world, clone).on_probation);
    Ok(())
}

#[test]
fn a_moved_disk_is_trusted_if_its_original_is_gone_or_its_peers_have_met_it() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    cut_off(&mut world);
    let clone = a_clone_that_only_b_reaches(&mut world)?;
    world.cluster.trust_moved_disk(clone);
    assert!(clone_and_b_commit(&mut world, clone, "due")?);

    let mut world = an_order_that_is_pending()?;
    let clone = a_clone_that_both_reach(&mut world)?;
    [C, clone].into_iter().for_each(|host| world.cluster.cut_power(host));
    world.cluster.start(clone);
    world.cluster.trust_disk(clone);
    assert!(clone_and_b_commit(&mut world, clone, "due")?);
    Ok(())
}

/// The operator was wrong that the original is gone. C never met the clone, but has since restarted
/// and applied what it wrote.
#[test]
fn a_peer_that_has_restarted_and_got_ahead_does_not_excuse_an_original() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    world.cluster.kill(C);
    let clone = a_clone_that_only_b_reaches(&mut world)?;
    world.cluster.trust_moved_disk(clone);
    assert!(clone_and_b_commit(&mut world, clone, "due")?);
    // B leads, since C could learn nothing from the clone.
    world.cluster.begin_stopping(clone);
    world.cluster.start(C);
    world.run_for(20 * A_MOMENT)?;
    assert_eq!(replica(&mut world, C).applied_index, replica(&mut world, B).applied_index);
    lagging(&mut world);
    assert!(clone_and_b_commit(&mut world, clone, "paid")?);
    the_original_meets_only_c(world, true)
}

/// C keeps only the last two epochs of A, so the original's own could push the clone's out.
#[test]
fn an_original_that_is_killed_at_any_point_of_its_starts_is_not_excused() -> Judgement {
    for (doublings, is_isolated) in (0..12).flat_map(|it| [(it, false), (it, true)]) {
        let mut world = an_order_that_is_pending()?;
        let clone = a_clone_that_both_reach(&mut world)?;
        lagging(&mut world);
        assert!(clone_and_b_commit(&mut world, clone, "paid")?);
        world.cluster.destroy_clone();
        world.cluster.kill(B);
        // Otherwise C may tell the first of these processes of the clone, and the disk remembers that.
        if is_isolated {
            world.cluster.isolate(A);
        }
        for _ in 0..3 {
            world.cluster.start(A);
            world.run_for(std::time::Duration::from_micros(50 << doublings))?;
            world.cluster.kill(A);
        }
        only_b_knows(world)?;
    }
    Ok(())
}

fn a_clone_that_only_b_reaches(world: &mut World) -> Judgement<HostId> {
    world.cluster.kill(A);
    let clone = world.cluster.start_clone(A);
    world.cluster.network.misdirect(B, A, clone);
    world.cluster.network.cut(C, clone);
    world.run_for(10 * A_MOMENT)?;
    Ok(clone)
}

fn a_clone_that_both_reach(world: &mut World) -> Judgement<HostId> {
    world.cluster.kill(A);
    let clone = world.cluster.start_clone(A);
    [B, C].into_iter().for_each(|peer| world.cluster.network.misdirect(peer, A, clone));
    world.run_for(10 * A_MOMENT)?;
    Ok(clone)
}

fn clone_and_b_commit(world: &mut World, clone: HostId, status: &'static str) -> Judgement<bool> {
    world.run_for(20 * A_MOMENT)?;
    for host in [clone, B] {
        let response = world.ask(host, update(world, status), 10 * A_MOMENT)?;
        if matches!(response, Some(Response::Final(Ok(_)))) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// If the clone has committed a write, A and C must wait for B. If not, this is a plain restart.
fn the_original_meets_only_c(mut world: World, is_paid: bool) -> Judgement {
    world.cluster.destroy_clone();
    if is_paid {
        return only_b_knows(world);
    }
    world.cluster.cut_power(B);
    world.cluster.network.heal();
    [A, C].into_iter().for_each(|host| world.cluster.start(host));
    assert_eq!(status(&mut world)?, "pending");
    world.recover_and_judge()
}

/// Until then the nemesis must not take it for repaired, and make a second disk forget.
#[test]
fn an_original_counts_as_fenced_before_it_has_met_a_peer_that_knew_its_clone() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    assert!(!world.cluster.is_fenced(A));
    world.cluster.isolate(A);
    let clone = world.cluster.start_clone(A);
    world.cluster.network.misdirect(B, A, clone);
    world.run_for(3 * A_MOMENT)?;
    world.cluster.destroy_clone();
    assert!(world.cluster.is_fenced(A) && !replica(&mut world, A).on_probation);
    world.recover()?;
    assert!(!world.cluster.is_fenced(A));
    Ok(())
}
