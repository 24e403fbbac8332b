//! A learner is ahead of the voters, or loses its volume as it is promoted.

use super::*;

/// The bound of an assumption: the voters' old disks lose writes, but the learner keeps them, and says so.
#[test]
fn a_learner_that_has_what_all_old_voters_lack_reports_it_and_can_be_recovered_from() {
    for_each_seed(|seed| {
        let mut world = a_learner_that_is_ahead_of_an_old_disk(seed)?;
        assert!(replica(&mut world, B).recovery.has_lost_majority);
        let ahead = kore_health::ProblemCause::AheadOfLeader { node: node(B) };
        assert!(crate::health::causes(&mut world).contains(&ahead));

        world.cluster.cut_power(A);
        world.run_for(A_WHILE)?;
        recover(&mut world, &[node(A)].into())?;
        assert_eq!(status(&mut world)?, "due");
        assert!(!replica(&mut world, B).recovery.has_lost_majority);
        commit(&mut world, "paid")
    });
}

#[test]
fn the_partition_is_recovered_once_that_learner_is_given_up() {
    for_each_seed(|seed| {
        let mut world = a_learner_that_is_ahead_of_an_old_disk(seed)?;
        world.cluster.cut_power(B);
        world.run_for(A_WHILE)?;
        recover(&mut world, &[node(B)].into())?;
        world.run_for(A_WHILE)?;
        commit(&mut world, "paid")
    });
}

/// B and C have taken over. A's copy is from before the move, so it leads, and takes them for learners.
#[test]
fn an_old_disk_does_not_make_the_voters_that_took_over_discard_their_writes() {
    for_each_seed(|seed| {
        let mut world = a_lone_voter(seed)?;
        let copy = world.cluster.copy_disk(A);
        start_move(&mut world, &[B, C])?;
        wait_for_voters(&mut world, &[B, C])?;
        commit(&mut world, "paid")?;
        world.run_for(A_MOMENT)?;
        world.accept_loss();
        world.cluster.cut_power(A);
        world.cluster.put_back(A, &copy);
        world.cluster.isolate(A);
        world.cluster.start(A);
        world.expect("A leads", |world| world.cluster.leaders(P0).contains(&A))?;
        world.cluster.network.heal();
        world.run_for(3 * A_WHILE)?;
        world.cluster.cut_power(A);
        world.run_for(A_WHILE)?;
        assert_eq!(status(&mut world)?, "paid");
        Ok(())
    });
}

/// A has no quorum without B, though B is not yet among the voters that it reports.
#[test]
fn a_node_whose_volume_is_late_is_not_retired_while_joint_consensus_needs_it() {
    for_each_seed(|seed| {
        let mut world = a_lone_replica_that_starts_to_move(seed)?;
        world.expect("the voters are changing", |world| {
            !replica(world, A).recovery.incoming_voters.is_empty()
        })?;
        world.cluster.unmount(B);
        world.cluster[B].is_taken_for_lost = true;
        world.cluster.start(B);
        world.run_for(A_WHILE)?;
        world.cluster.mount(B);
        it_is_paid_once_all_are_back(world)
    });
}

#[test]
fn a_learner_is_not_made_a_voter_while_it_is_being_retired() {
    for_each_seed(|seed| {
        let mut world = a_learner_that_is_replaced(seed, |world| world.cluster.wipe_disk(B))?;
        assert_eq!(status(&mut world)?, "paid");
        Ok(())
    });
}

/// B is promoted, so the empty directory must wait, and the real disk still counts.
#[test]
fn a_learner_that_is_promoted_while_its_volume_is_late_is_not_retired() {
    for_each_seed(|seed| {
        let mut world = a_learner_that_is_replaced(seed, |world| {
            world.cluster.cut_power(B);
            world.cluster.unmount(B);
            world.cluster[B].is_taken_for_lost = true;
        })?;
        assert!(!world.cluster.map().is_retired(node(B)));
        world.cluster.mount(B);
        it_is_paid_once_all_are_back(world)
    });
}

/// The promotion waits for C, and by then B has long been silent.
#[test]
fn a_learner_that_has_fallen_silent_is_not_made_a_voter() {
    for_each_seed(|seed| {
        let mut shape = Shape::plain(3, 1);
        shape.settings.replicas = 1;
        let mut world = an_order_that_is_pending(shape, seed)?;
        lag(&mut world, C);
        start_move(&mut world, &[B, C])?;
        world.run_for(A_WHILE)?;
        world.cluster.cut_power(B);
        world.run_for(A_WHILE)?;
        world.cluster.network.heal();
        world.run_for(A_WHILE)?;
        commit(&mut world, "paid")
    });
}

#[test]
fn a_group_that_has_made_a_lost_learner_a_voter_is_recovered_with_every_write() -> Judgement {
    let mut world = a_learner_that_is_replaced(0, |world| {
        world.cluster.cut_power(B);
        world.cluster.wipe_disk(B);
    })?;
    recover(&mut world, &[node(B)].into())?;
    world.run_for(A_WHILE)?;
    assert_eq!(status(&mut world)?, "paid");
    Ok(())
}
