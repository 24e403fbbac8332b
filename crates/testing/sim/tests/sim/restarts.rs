//! Restarts that meet a move, a late volume, or the loss of the replica with the longest log.
//!
//! At no time has more than one node forgotten anything. The tests make the planner's changes
//! themselves, so that they choose the nodes.

mod founders;

use std::time::Duration;

use kore_control::{GroupId, MetadataChange, PlacementChange};
use kore_model::{
    Batch, GeneratedId, Key, NodeId, PartitionId, RaftGroupId, Request, RequestId, Response,
};
use kore_node::LocalReplicaStatus;
use kore_sim::lost_majority::recover;
use kore_sim::{
    CALL_TIMEOUT, Delivery, FOR_EVER, HostId, Judgement, Shape, TABLE, World, wall_clock,
};

use crate::order::{
    A_MOMENT, P0, boot, commit, order, replica, status, stop_cleanly, terminate, update,
};

const A: HostId = HostId(0);
const B: HostId = HostId(1);
const C: HostId = HostId(2);
const D: HostId = HostId(3);
const E: HostId = HostId(4);
const P1: GroupId = GroupId::Data(RaftGroupId(1));

const SEEDS: u64 = 10;
const A_WHILE: Duration = Duration::from_secs(5);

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

/// Runs every seed, and reports how many fail.
fn for_each_seed(test: fn(u64) -> Judgement) {
    let fails = |&seed: &u64| match std::panic::catch_unwind(|| test(seed)) {
        Ok(judgement) => judgement.inspect_err(|why| println!("seed {seed}: {why}")).is_err(),
        Err(_) => true,
    };
    let failed: Vec<_> = (0..SEEDS).filter(fails).collect();
    assert!(failed.is_empty(), "{} of {SEEDS} seeds failed: {failed:?}", failed.len());
}

fn an_order_that_is_pending(shape: Shape, seed: u64) -> Judgement<World> {
    let mut world = World::new(shape, seed)?;
    commit(&mut world, "pending")?;
    wait_for_leader(&mut world, A)?;
    world.run_for(3 * A_MOMENT)?;
    Ok(world)
}

/// Its one replica has gone from A to B.
fn a_large_partition_that_has_moved(seed: u64) -> Judgement<World> {
    let mut shape = Shape::plain(3, 1);
    shape.settings.replicas = 1;
    let mut world = an_order_that_is_pending(shape, seed)?;
    for nth in 0..30 {
        let id = RequestId::undated(world.history.next_id().label(0), FOR_EVER);
        let key = Key::new(TABLE, format!("large/{nth}"));
        let put = Batch::new().with_id(id).put(key, vec![nth; 100_000]);
        world.call(Request::Batch(put), CALL_TIMEOUT)?;
    }
    start_move(&mut world, &[B])?;
    world = finish_only(world)?;
    commit(&mut world, "paid")?;
    world.run_for(A_WHILE)?;
    Ok(world)
}

/// It is going from A to B.
fn a_lone_replica_that_starts_to_move(seed: u64) -> Judgement<World> {
    let mut shape = Shape::plain(3, 1);
    shape.settings.replicas = 1;
    let mut world = an_order_that_is_pending(shape, seed)?;
    commit(&mut world, "paid")?;
    start_move(&mut world, &[B])?;
    Ok(world)
}

/// A has the only replica of both groups, and all disks are trusted. So nothing asks whether its disk
/// is old.
fn a_lone_voter(seed: u64) -> Judgement<World> {
    let mut shape = Shape::plain(3, 1);
    shape.settings.replicas = 1;
    let mut world = an_order_that_is_pending(shape, seed)?;
    alter(&mut world, MetadataChange::TrustDisks(true))?;
    let (group, after) = (GroupId::Control, world.cluster.map().control.moves);
    let change = PlacementChange { group, after, to: vec![node(A)] };
    alter(&mut world, MetadataChange::StartMoves(vec![change]))?;
    world.run_for(A_WHILE)?;
    alter(&mut world, MetadataChange::FinishMoves(vec![(group, after + 1)]))?;
    world.run_for(3 * A_MOMENT)?;
    Ok(world)
}

/// A's copy is from before the move, and its machine has rebooted, so it leads with no doubt.
fn a_learner_that_is_ahead_of_an_old_disk(seed: u64) -> Judgement<World> {
    let mut world = a_lone_voter(seed)?;
    let copy = world.cluster.copy_disk(A);
    commit(&mut world, "due")?;
    start_move(&mut world, &[B])?;
    world.expect("B has committed some entries", |world| {
        world.cluster.status(B).iter().any(|it| it.group == P0 && it.applied_index.0 > 0)
    })?;
    world.accept_loss();
    world.cluster.cut_power(A);
    world.cluster.put_back(A, &copy);
    world.cluster.isolate(A);
    world.cluster.start(A);
    wait_for_leader(&mut world, A)?;
    world.cluster.network.heal();
    world.run_for(3 * A_WHILE)?;
    Ok(world)
}

/// B has caught up. Its replacement is admitted, but reaches A's map only after a moment.
fn a_learner_that_is_replaced(seed: u64, lose_disk: fn(&mut World)) -> Judgement<World> {
    let mut world = a_lone_replica_that_starts_to_move(seed)?;
    let is_learner = |it: &LocalReplicaStatus| it.group == P0 && !it.learners.is_empty();
    world.expect("B is a learner", |world| world.cluster.status(B).iter().any(is_learner))?;
    world.run_for(Duration::from_millis(20))?;
    world.cluster.network.intercept(|packet| match packet.envelope.group() {
        GroupId::Control => Delivery::Drop,
        _ => Delivery::Pass,
    });
    lose_disk(&mut world);
    world.cluster.start(B);
    world.run_for(Duration::from_millis(250))?;
    world.cluster.network.heal();
    world.run_for(A_WHILE)?;
    Ok(world)
}

/// Returns once A has the first part of the log.
fn start_moving_back(world: &mut World) -> Judgement {
    start_move(world, &[A])?;
    world.expect("A has some entries", |world| {
        world.cluster.status(A).iter().any(|it| it.group == P0 && it.applied_index.0 > 0)
    })
}

/// Gives those that are running time to go on by themselves, and then ends every fault.
fn it_is_paid_once_all_are_back(mut world: World) -> Judgement {
    world.call(Request::Get(order()), CALL_TIMEOUT)?;
    world.cluster.network.heal();
    world.cluster.hosts().for_each(|host| world.cluster.start(host));
    world.run_for(A_WHILE)?;
    assert_eq!(status(&mut world)?, "paid");
    finish(world)
}

/// Finishes any move, and judges the history.
fn finish(world: World) -> Judgement {
    finish_only(world)?.recover_and_judge()
}

/// Finishes any move, as the planner would.
fn finish_only(mut world: World) -> Judgement<World> {
    let replicas = world.cluster.map().placements[0].replicas.clone();
    let mut hosts: Vec<_> = replicas.into_iter().map(|it| world.cluster.host_of(it)).collect();
    hosts.sort_unstable();
    wait_for_voters(&mut world, &hosts)?;
    world.run_for(A_WHILE)?;
    finish_move(&mut world)?;
    Ok(world)
}

fn wait_for_leader(world: &mut World, host: HostId) -> Judgement {
    world.expect("the preferred replica leads", |world| world.cluster.leaders(P0) == [host])?;
    world.run_for(A_MOMENT)
}

fn wait_for_voters(world: &mut World, hosts: &[HostId]) -> Judgement {
    wait_for_voters_at(world, hosts, hosts)
}

fn wait_for_voters_at(world: &mut World, voters: &[HostId], hosts: &[HostId]) -> Judgement {
    let voters: Vec<_> = voters.iter().copied().map(node).collect();
    let has_them = |it: LocalReplicaStatus| {
        it.group == P0 && it.voters == voters && it.learners.is_empty() && !it.on_probation
    };
    world.expect("the voters have changed", |world| {
        hosts.iter().all(|&host| world.cluster.status(host).into_iter().any(has_them))
    })
}

fn start_move(world: &mut World, to: &[HostId]) -> Judgement {
    let after = world.cluster.map().placements[0].moves;
    let to = to.iter().copied().map(node).collect();
    alter(world, MetadataChange::StartMoves(vec![PlacementChange { group: P0, after, to }]))
}

fn finish_move(world: &mut World) -> Judgement {
    let moves = world.cluster.map().placements[0].moves;
    alter(world, MetadataChange::FinishMoves(vec![(P0, moves)]))
}

fn alter(world: &mut World, change: MetadataChange) -> Judgement {
    let response = world.alter_cluster(change, CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Changed { .. }), "{response:?}");
    Ok(())
}

/// The network must pass ReadIndex, since a leader logs no batch until a quorum has checked its time.
fn log_an_entry(world: &mut World, leader: HostId, timeout: Duration) -> Judgement {
    let before = replica(world, leader).last_index;
    let id = RequestId::Generated(GeneratedId::new(wall_clock(world.now()), PartitionId(0), 7));
    world.ask(leader, Request::Batch(Batch::new().with_id(id).put(order(), "paid")), timeout)?;
    assert!(replica(world, leader).last_index > before, "nothing was logged");
    Ok(())
}

/// The host hears every heartbeat between nodes, and nothing of the partition.
fn lag(world: &mut World, host: HostId) {
    world.cluster.network.intercept(move |packet| match packet.envelope.group() {
        P0 if packet.to == node(host) => Delivery::Drop,
        _ => Delivery::Pass,
    });
}

fn node(host: HostId) -> NodeId {
    NodeId(host.0 as u32 + 1)
}
