//! Which peers a replica waits for when it restarts with a complete disk, and with an old one.

use super::*;

/// C has saved the epoch of every process of B that could have committed with A.
#[test]
fn a_complete_disk_goes_on_with_a_peer_that_has_restarted_and_got_ahead() -> Judgement {
    let mut world = an_order_that_is_pending(Shape::plain(3, 1), 0)?;
    world.cluster.kill(B);
    commit(&mut world, "paid")?;
    world.run_for(A_MOMENT)?;
    world.cluster.kill(C);
    world.cluster.start(C);
    world.run_for(A_WHILE)?;
    b_goes_on_without_a(world)
}

/// D was given those epochs when it joined.
#[test]
fn a_complete_disk_goes_on_with_a_peer_that_has_become_a_voter_since() -> Judgement {
    let mut world = an_order_that_is_pending(Shape::plain(5, 1), 0)?;
    world.cluster.kill(B);
    commit(&mut world, "paid")?;
    start_move(&mut world, &[A, B, D])?;
    wait_for_voters_at(&mut world, &[A, B, D], &[A, D])?;
    world.cluster.cut_power(C);
    b_goes_on_without_a(world)
}

/// The quorum of the new voters is A and D.
#[test]
fn a_complete_disk_goes_on_with_a_voter_that_has_yet_to_apply_its_promotion() -> Judgement {
    let mut world = an_order_that_is_pending(Shape::plain(5, 1), 0)?;
    let before = replica(&mut world, A).last_index;
    start_move(&mut world, &[A, B, D])?;
    world.expect("A promotes D", |world| replica(world, A).last_index.0 == before.0 + 2)?;
    lag(&mut world, D);
    world.expect("that commits", |world| !replica(world, A).recovery.incoming_voters.is_empty())?;
    world.run_for(Duration::from_millis(20))?;
    world.cluster.cut_power(B);
    world.cluster.kill(A);
    world.run_for(A_MOMENT)?;
    lag_appends(&mut world, D);
    boot(&mut world, A)?;
    world.expect("A takes part", |world| !replica(world, A).on_probation)
}

/// The host answers the other replicas, and gets no entries.
fn lag_appends(world: &mut World, host: HostId) {
    world.cluster.network.intercept(move |packet| {
        let is_append = format!("{:?}", packet.envelope).contains("Append");
        if is_append && packet.to == node(host) { Delivery::Drop } else { Delivery::Pass }
    });
}

fn b_goes_on_without_a(mut world: World) -> Judgement {
    world.cluster.cut_power(A);
    boot(&mut world, B)?;
    world.run_for(A_WHILE)?;
    assert_eq!(status(&mut world)?, "paid");
    it_is_paid_once_all_are_back(world)
}

#[test]
fn kills_in_turn_beside_a_lost_disk_need_no_trust() {
    for_each_seed(|seed| {
        let mut world = an_order_that_is_pending(Shape::plain(3, 1), seed)?;
        world.cluster.kill(C);
        for status in ["due", "paid"] {
            commit(&mut world, status)?;
            world.run_for(A_MOMENT)?;
        }
        world.cluster.kill(B);
        world.cluster.wipe_disk(A);
        world.cluster.hosts().for_each(|host| world.cluster.start(host));
        world.expect("A is replaced", |world| world.cluster.map().is_retired(node(A)))?;
        assert_eq!(status(&mut world)?, "paid");
        Ok(())
    });
}

/// Each kill comes later in the start: before the first flush, after a handshake, and while catching up.
#[test]
fn kills_at_any_point_of_a_start_beside_a_lost_disk_need_no_trust() -> Judgement {
    for doublings in 0..14 {
        let mut world = an_order_that_is_pending(Shape::plain(3, 1), doublings)?;
        world.cluster.kill(C);
        commit(&mut world, "paid")?;
        world.cluster.wipe_disk(A);
        for _ in 0..3 {
            world.cluster.start(C);
            world.run_for(Duration::from_micros(50 << doublings))?;
            world.cluster.kill(C);
        }
        world.cluster.start(C);
        world.run_for(A_WHILE)?;
        assert_eq!(status(&mut world)?, "paid");
    }
    Ok(())
}

/// The volume that is mounted hides the new member's directory, so that member never answers.
#[test]
fn a_reboot_does_not_wait_for_a_replacement_that_never_became_a_voter() {
    for_each_seed(|seed| {
        let mut world = an_order_that_is_pending(Shape::plain(3, 1), seed)?;
        commit(&mut world, "paid")?;
        replace_c(&mut world)?;
        world.cluster.mount(C);
        world.run_for(A_WHILE)?;
        world.cluster.cut_power(B);
        boot(&mut world, B)?;
        world.run_for(A_WHILE)?;
        assert_eq!(status(&mut world)?, "paid");
        Ok(())
    });
}

/// B has logged the promotion, and has not heard that it committed. So A may have voted for the new voter.
#[test]
fn an_old_disk_waits_for_a_replacement_whose_promotion_a_peer_has_only_logged() {
    for_each_seed(|seed| {
        let mut world = an_order_that_is_pending(Shape::plain(3, 1), seed)?;
        let (copy, before) = (world.cluster.copy_disk(A), replica(&mut world, B).last_index);
        replace_c(&mut world)?;
        // One entry adds the learner, and the second begins joint consensus.
        world.expect("B logs it", |world| replica(world, B).last_index.0 == before.0 + 2)?;
        lag(&mut world, B);
        world.run_for(A_MOMENT)?;
        assert_eq!(replica(&mut world, B).recovery.incoming_voters, []);
        let new = world.cluster[C].node().expect("it has joined");
        [A, C].into_iter().for_each(|host| world.cluster.cut_power(host));
        world.cluster.put_back(A, &copy);
        world.cluster.network.heal();
        boot(&mut world, A)?;
        world.run_for(A_WHILE)?;
        assert_eq!(replica(&mut world, A).waiting_for, [new]);
        Ok(())
    });
}

fn replace_c(world: &mut World) -> Judgement {
    world.cluster.unmount(C);
    world.cluster[C].is_taken_for_lost = true;
    world.cluster.start(C);
    world.expect("C is replaced", |world| world.cluster.map().is_retired(node(C)))
}

/// B's disk is complete, so B and C are a majority that has forgotten nothing.
#[test]
fn a_complete_replica_does_not_wait_for_an_entry_that_only_a_dead_node_has() {
    for_each_seed(|seed| {
        let mut world = an_order_that_is_pending(Shape::plain(3, 1), seed)?;
        world.cluster.kill(B);
        world.run_for(A_MOMENT)?;
        // C misses one write, which therefore does not commit.
        world.cluster.network.intercept(|packet| match packet.envelope.group() {
            P0 if packet.to == node(C) && !packet.envelope.is_read_index() => Delivery::Drop,
            _ => Delivery::Pass,
        });
        log_an_entry(&mut world, A, A_MOMENT)?;
        lag(&mut world, C);
        boot(&mut world, B)?;
        world.expect("B has a floor", |world| replica(world, B).waiting_for.is_empty())?;
        world.cluster.cut_power(A);
        world.cluster.network.heal();
        world.run_for(12 * A_WHILE)?;
        commit(&mut world, "shipped")?;
        world.recover_and_judge()
    });
}

/// C has the longest log, and does not know that it has left the group. B and D do.
#[test]
fn a_group_recovers_from_a_power_cut_at_the_end_of_a_move() {
    for_each_seed(|seed| {
        let mut world = an_order_that_is_pending(Shape::plain(5, 1), seed)?;
        let before = replica(&mut world, A).last_index;
        start_move(&mut world, &[A, B, D])?;
        // One entry adds the learner, one begins joint consensus, and the third ends it.
        world.expect("A ends the move", |world| replica(world, A).last_index.0 == before.0 + 3)?;
        world.cluster[A].is_disk_hung = true;

        // The next entry reaches only C.
        world.cluster.network.intercept(|packet| match packet.envelope.group() {
            P0 if packet.envelope.is_read_index() => Delivery::Pass,
            P0 if packet.to == node(A) => Delivery::Hold,
            P0 if packet.to != node(C) => Delivery::Drop,
            _ => Delivery::Pass,
        });
        log_an_entry(&mut world, A, Duration::from_millis(20))?;
        // The heartbeat that commits the end of the move reaches only B and D.
        world.cluster.network.intercept(|packet| match packet.envelope.group() {
            P0 if packet.to == node(C) => Delivery::Drop,
            P0 if !packet.envelope.is_raft_heartbeat() => Delivery::Drop,
            _ => Delivery::Pass,
        });
        for packet in std::mem::take(&mut world.cluster.network.held) {
            world.cluster.deliver(packet);
        }
        world.run_for(A_MOMENT)?;

        world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
        world.cluster[A].is_disk_hung = false;
        world.cluster.network.heal();
        world.cluster.hosts().for_each(|host| world.cluster.start(host));
        world.run_for(12 * A_WHILE)?;
        commit(&mut world, "shipped")?;
        finish(world)
    });
}

/// A is the only voter, and sends its learner entries of a term that it has yet to sync.
#[test]
fn a_lone_voter_does_not_write_two_entries_with_one_term_and_index() {
    for_each_seed(|seed| {
        let mut shape = Shape::plain(3, 1);
        shape.settings.replicas = 1;
        let mut world = an_order_that_is_pending(shape, seed)?;
        start_move(&mut world, &[B])?;
        world.expect("B is a learner", |world| !replica(world, A).learners.is_empty())?;
        world.cluster.kill(A);
        world.run_for(A_MOMENT)?;
        boot(&mut world, A)?;

        // One sync takes over half a second, and A is killed before it ends.
        let term = replica(&mut world, A).term;
        world.expect("A campaigns", |world| replica(world, A).term > term)?;
        world.cluster[A].is_disk_hung = true;
        world.run_for(Duration::from_millis(500))?;
        world.cluster.kill(A);
        world.cluster[A].is_disk_hung = false;
        world.run_for(A_MOMENT)?;

        // A's disk is complete, so it goes on before it has heard from B.
        lag(&mut world, B);
        boot(&mut world, A)?;
        if !world.run_until(A_WHILE, |world| replica(world, A).serving)? {
            // It is also safe for A to wait for B.
            world.cluster.network.heal();
            return finish(world);
        }
        let response = world.ask(A, update(&world, "paid"), CALL_TIMEOUT)?;
        assert!(matches!(response, Some(Response::Final(Ok(_)))), "{response:?}");
        it_is_paid_once_all_are_back(world)
    });
}
