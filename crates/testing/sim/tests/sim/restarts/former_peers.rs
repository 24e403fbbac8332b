//! An old disk meets peers that have left its group, or have joined it since.

use super::*;

/// B's copy ends with a clean stop, which names C as the peer that every successor must hear. But a
/// successor goes on without C, because C is leaving the group.
#[test]
fn a_copy_from_a_clean_stop_does_not_go_on_with_a_peer_that_has_left() {
    for_each_seed(|seed| {
        let mut world = an_order_that_is_pending(Shape::plain(5, 1), seed)?;
        world.cluster.isolate(A);
        stop_cleanly(&mut world, &[B])?;
        let copy = world.cluster.copy_disk(B);
        world.cluster.network.heal();

        // D replaces B. C dies before the move is finished, and B comes back to replace C.
        start_move(&mut world, &[A, C, D])?;
        wait_for_voters(&mut world, &[A, C, D])?;
        world.cluster.cut_power(C);
        world.cluster.start(B);
        start_move(&mut world, &[A, B, D])?;
        wait_for_voters(&mut world, &[A, B, D])?;
        finish_move(&mut world)?;
        wait_for_leader(&mut world, A)?;

        lag(&mut world, D);
        commit(&mut world, "paid")?;

        // B forgets, and at first reaches only C.
        [A, B].into_iter().for_each(|host| world.cluster.cut_power(host));
        world.cluster.put_back(B, &copy);
        world.cluster.network.heal();
        for (one, other) in [(B, D), (B, E), (C, D), (C, E)] {
            world.cluster.network.cut(one, other);
        }
        [B, C].into_iter().for_each(|host| world.cluster.start(host));
        world.run_for(A_WHILE)?;
        world.cluster.network.heal();
        it_is_paid_once_all_are_back(world)
    });
}

/// The same record, with no move. A successor goes on without C while C's volume is late. C has
/// caught up again long before B's copy is put back.
#[test]
fn a_copy_from_a_clean_stop_does_not_go_on_with_a_peer_whose_volume_was_late() {
    for_each_seed(|seed| {
        let mut world = an_order_that_is_pending(Shape::plain(3, 1), seed)?;
        world.cluster.isolate(A);
        stop_cleanly(&mut world, &[B])?;
        let copy = world.cluster.copy_disk(B);
        world.cluster.network.heal();
        commit(&mut world, "pending")?;
        stop_cleanly(&mut world, &[C])?;

        world.cluster.unmount(C);
        world.cluster.start(C);
        boot(&mut world, B)?;
        let takes_part =
            |world: &mut World| world.cluster.status(B).iter().all(|it| it.waiting_for.is_empty());
        if !world.run_until(A_WHILE, takes_part)? {
            // It is also safe for B to wait for C.
            return world.recover_and_judge();
        }
        world.cluster.network.cut(B, C);
        world.cluster.mount(C);
        boot(&mut world, C)?;
        commit(&mut world, "due")?;
        wait_for_leader(&mut world, A)?;
        world.run_for(A_WHILE)?;
        if world.cluster.status(C).iter().any(|it| it.on_probation) {
            // It is also safe for C to wait for B.
            return world.recover_and_judge();
        }
        assert_eq!(replica(&mut world, C).applied_index, replica(&mut world, A).applied_index);

        lag(&mut world, C);
        commit(&mut world, "paid")?;
        [A, B].into_iter().for_each(|host| world.cluster.cut_power(host));
        world.cluster.put_back(B, &copy);
        world.cluster.network.heal();
        world.cluster.start(B);
        it_is_paid_once_all_are_back(world)
    });
}

/// D replaces C, which is dead. A follows that in its Raft log, but misses the map. So no map tells
/// B's old disk to ask D, which has the only other copy of the last write.
#[test]
fn an_old_disk_waits_for_a_voter_that_only_the_log_of_a_peer_names() {
    for_each_seed(|seed| {
        let mut world = an_order_that_is_pending(Shape::plain(5, 1), seed)?;
        start_move(&mut world, &[B, A, C])?;
        wait_for_leader(&mut world, B)?;
        let copy = world.cluster.copy_disk(B);
        world.cluster.cut_power(C);
        world.cluster.network.intercept(|packet| match packet.envelope.group() {
            GroupId::Control if packet.to == node(A) => Delivery::Drop,
            _ => Delivery::Pass,
        });
        start_move(&mut world, &[B, A, D])?;
        if wait_for_voters(&mut world, &[A, B, D]).is_err() {
            // It is also safe for the move to wait until A has the map.
            world.cluster.network.heal();
            wait_for_voters(&mut world, &[A, B, D])?;
        }
        world.cluster.isolate(A);
        commit(&mut world, "paid")?;

        world.cluster.put_back(B, &copy);
        [D, E].into_iter().for_each(|host| world.cluster.cut_power(host));
        world.cluster.network.heal();
        [B, C].into_iter().for_each(|host| world.cluster.start(host));
        it_is_paid_once_all_are_back(world)
    });
}

/// A copy of A's disk runs on another machine. D joins the group without meeting it, so nothing
/// tells D that the original is old.
#[test]
fn a_peer_that_has_joined_since_does_not_excuse_an_original() -> Judgement {
    let mut world = an_order_that_is_pending(Shape::plain(5, 1), 0)?;
    world.cluster.kill(A);
    let clone = world.cluster.start_clone(A);
    [B, C, E].into_iter().for_each(|peer| world.cluster.network.misdirect(peer, A, clone));
    world.cluster.network.cut(clone, D);
    world.run_for(A_WHILE)?;
    let moved = MetadataChange::StartMoves(vec![PlacementChange {
        group: P0,
        after: 0,
        to: [B, A, D].map(node).into(),
    }]);
    world.cluster.begin_stopping(clone);
    world.run_for(A_WHILE)?;
    alter(&mut world, moved)?;
    world.run_for(A_WHILE)?;
    assert_eq!(replica(&mut world, D).voters, [A, B, D].map(node));
    lag(&mut world, D);
    let response = world.ask(B, update(&world, "paid"), A_WHILE)?;
    assert!(matches!(response, Some(Response::Final(Ok(_)))), "{response:?}");

    world.cluster.destroy_clone();
    [B, C, E].into_iter().for_each(|host| world.cluster.cut_power(host));
    world.cluster.network.heal();
    world.cluster.start(A);
    it_is_paid_once_all_are_back(world)
}

/// C misses the maps that take the partition away and give it back, so it keeps its first replica.
#[test]
fn a_replica_that_has_yet_to_learn_that_it_left_does_not_vote_again() -> Judgement {
    let mut world = an_order_that_is_pending(Shape::plain(5, 1), 0)?;
    world.cluster.network.intercept(|packet| {
        let envelope = &packet.envelope;
        let is_map = envelope.group() == GroupId::Control && !envelope.is_heartbeat();
        if is_map && packet.to == node(C) { Delivery::Drop } else { Delivery::Pass }
    });
    start_move(&mut world, &[A, B, D])?;
    world = finish_only(world)?;
    start_move(&mut world, &[A, B, C])?;
    commit(&mut world, "paid")?;
    world.run_for(A_WHILE)?;
    assert_eq!(replica(&mut world, A).learners, [node(C)], "C may yet discard its replica");
    it_is_paid_once_all_are_back(world)
}
