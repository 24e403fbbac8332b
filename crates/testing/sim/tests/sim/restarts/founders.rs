//! A partition's founders restart, or get it back. They must not lead a log that lacks writes.

use super::*;

/// A founder is given the partition again, and has an empty log when the plan changes. It hears the
/// next voter while that is a learner, and the last voter once that has left. Both report no log.
#[test]
fn a_founder_that_returns_does_not_lead_an_empty_log_while_the_voter_changes() {
    for_each_seed(|seed| founders_return(1, seed));
}

#[test]
fn three_founders_that_return_lead_no_empty_log_while_the_voters_change() {
    for_each_seed(|seed| founders_return(3, seed));
}

fn founders_return(replicas: u32, seed: u64) -> Judgement {
    let mut shape = Shape::plain(3 * replicas, 1);
    shape.settings.replicas = replicas;
    let mut world = an_order_that_is_pending(shape, seed)?;
    let hosts: Vec<_> = world.cluster.hosts().collect();
    let [founders, last, next] = [0, 1, 2].map(|n| hosts.chunks(replicas as usize).nth(n).unwrap());
    start_move(&mut world, last)?;
    world = finish_only(world)?;
    world.run_for(A_WHILE)?;

    // The plan changes before the founders have any entries. The next voters stay learners for two
    // seconds, as they would if they had a snapshot to fetch.
    let [founder_ids, next_ids] =
        [founders, next].map(|it| it.iter().copied().map(node).collect::<Vec<_>>());
    let (to, from) = (founder_ids.clone(), next_ids.clone());
    world.cluster.network.intercept(move |packet| {
        let text = format!("{:?}", packet.envelope);
        let is_ack = text.contains("AppendResponse") && text.contains("reject: false");
        let is_lost = (to.contains(&packet.to) && text.contains("Append"))
            || (from.contains(&packet.from) && is_ack);
        if packet.envelope.group() == P0 && is_lost { Delivery::Drop } else { Delivery::Pass }
    });
    start_move(&mut world, founders)?;
    start_move(&mut world, next)?;
    world.run_for(Duration::from_millis(2200 + 20 * seed))?;

    // For the rest of the move, their answers to the founders are lost.
    world.cluster.network.intercept(move |packet| match packet.envelope.group() {
        P0 if founder_ids.contains(&packet.to) && next_ids.contains(&packet.from) => Delivery::Drop,
        _ => Delivery::Pass,
    });
    wait_for_voters(&mut world, next)?;
    world.run_for(A_MOMENT)?;
    world.cluster.network.heal();
    world.run_for(A_WHILE)?;
    for &host in founders {
        let read = world.ask(host, Request::Get(order()), A_MOMENT)?;
        let write = world.ask(host, update(&world, "paid"), A_MOMENT)?;
        if let Some(Response::Final(Ok(_))) = write {
            world = finish_only(world)?;
            world.run_for(A_WHILE)?;
            let status = status(&mut world)?;
            panic!("{host} read {read:?} and acknowledged `paid`. The order is now {status:?}");
        }
    }
    finish(world)
}

/// The partition is moving back to its founder when the volume of its only voter is late.
#[test]
fn a_founder_that_returns_does_not_lead_an_empty_log_while_a_volume_is_late() {
    for_each_seed(|seed| {
        let mut shape = Shape::plain(3, 1);
        shape.settings.replicas = 1;
        let mut world = an_order_that_is_pending(shape, seed)?;
        start_move(&mut world, &[B])?;
        world = finish_only(world)?;
        commit(&mut world, "paid")?;
        world.run_for(A_WHILE)?;

        start_move(&mut world, &[A])?;
        world.cluster.unmount(B);
        world.cluster[B].is_taken_for_lost = true;
        world.cluster.start(B);
        world.run_for(A_WHILE)?;
        world.cluster.mount(B);
        it_is_paid_once_all_are_back(world)
    });
}

/// The same, when the founder restarts with the first part of the log, in which it is the voter.
#[test]
fn a_founder_that_returns_does_not_lead_a_part_of_the_log_while_a_volume_is_late() {
    for_each_seed(|seed| {
        let mut world = a_large_partition_that_has_moved(seed)?;
        start_moving_back(&mut world)?;
        world.cluster.cut_power(A);
        world.cluster.unmount(B);
        world.cluster[B].is_taken_for_lost = true;
        [A, B].into_iter().for_each(|host| world.cluster.start(host));
        world.run_for(A_WHILE)?;
        world.cluster.mount(B);
        world.cluster.start(B);
        world.run_for(6 * A_WHILE)?;
        it_is_paid_once_all_are_back(world)
    });
}

/// The same, when the founder is killed within a heartbeat of getting the partition back, and when
/// disks are always trusted. Its disk is complete, but its log is not.
#[test]
fn a_returning_founder_with_a_complete_disk_does_not_lead_a_part_of_the_log() {
    for_each_seed(|seed| {
        let mut world = a_large_partition_that_has_moved(seed)?;
        if seed % 2 == 0 {
            alter(&mut world, MetadataChange::TrustDisks(true))?;
        }
        start_moving_back(&mut world)?;
        world.cluster.kill(A);
        world.cluster.isolate(B);
        world.cluster.start(A);
        world.run_for(A_WHILE)?;
        assert!(!replica(&mut world, A).serving);
        it_is_paid_once_all_are_back(world)
    });
}

/// C is dead, and B is to replace it in one partition. B then restarts, and is needed in the other.
#[test]
fn a_new_replica_on_probation_does_not_make_a_restart_wait_in_other_groups() {
    for_each_seed(|seed| {
        let mut world = World::new(Shape::plain(4, 2), seed)?;
        for (group, to) in [(P0, [A, C, D]), (P1, [A, B, C])] {
            let after = world.cluster.map().placement(group).expect("it is placed").moves;
            let moves = vec![PlacementChange { group, after, to: to.map(node).into() }];
            alter(&mut world, MetadataChange::StartMoves(moves))?;
            world.run_for(A_WHILE)?;
            let moves = world.cluster.map().placement(group).expect("it is placed").moves;
            alter(&mut world, MetadataChange::FinishMoves(vec![(group, moves)]))?;
        }
        world.cluster.cut_power(C);
        world.run_for(A_WHILE)?;
        lag(&mut world, B);
        start_move(&mut world, &[A, B, D])?;
        world.run_for(A_MOMENT)?;
        assert!(replica(&mut world, B).on_probation);
        if seed % 2 == 0 {
            terminate(&mut world, &[B])?;
        } else {
            world.cluster.kill(B);
        }
        world.cluster.network.heal();
        world.cluster.start(B);
        world.run_for(A_WHILE)?;
        world.check_available()?;
        world.cluster.start(C);
        finish(world)
    });
}

/// C has never had an entry, and only B has forgotten. The group has moved twice, but C has never
/// left it, and knows that through any number of restarts.
#[test]
fn a_founder_that_never_had_an_entry_does_not_count_as_having_forgotten() -> Judgement {
    let mut world = World::bootstrap_after(Shape::plain(4, 1), 0, |world| {
        world.cluster.network.intercept(|packet| match packet.envelope.group() {
            P0 if [C, D].map(node).contains(&packet.to) => Delivery::Drop,
            _ => Delivery::Pass,
        })
    })?;
    let copy = world.cluster.copy_disk(B);
    commit(&mut world, "paid")?;
    world.cluster.kill(B);
    world.run_for(A_MOMENT)?;
    boot(&mut world, B)?;
    world.run_for(A_WHILE)?;
    // D gets no entries either, so the voters stay the same.
    start_move(&mut world, &[A, B, D])?;
    start_move(&mut world, &[A, B, C])?;
    world.cluster.cut_power(C);
    boot(&mut world, C)?;
    world.run_for(A_WHILE)?;
    assert_eq!(replica(&mut world, C).last_index.0, 0);

    world.cluster.hosts().for_each(|host| world.cluster.kill(host));
    world.cluster.put_back(B, &copy);
    it_is_paid_once_all_are_back(world)
}

/// B and C lose power before their first flush. The partition moves twice before it has a leader.
#[test]
fn founders_that_restart_before_their_first_flush_do_not_count_as_having_forgotten() -> Judgement {
    let mut world = World::bootstrap_after(Shape::plain(4, 1), 0, |world| {
        world.cluster.network.intercept(|packet| match packet.envelope.group() {
            P0 => Delivery::Drop,
            _ => Delivery::Pass,
        });
        for host in [B, C] {
            world.cluster.cut_power(host);
            world.cluster.start(host);
        }
    })?;
    start_move(&mut world, &[A, B, D])?;
    start_move(&mut world, &[A, B, C])?;
    world.cluster.network.heal();
    commit(&mut world, "paid")
}
