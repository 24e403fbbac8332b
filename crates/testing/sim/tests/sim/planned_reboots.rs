//! B is rebooted on purpose while C is dead, so A is its guarantor. `--reboots` crosses that with more faults.

use std::collections::BTreeSet;
use std::time::Duration;

use kore_control::{MetadataChange, PlacementChange};
use kore_model::NodeId;
use kore_sim::lost_majority::recover;
use kore_sim::reboots::{UNTIL_DEAD, await_return, shut_down};
use kore_sim::{CALL_TIMEOUT, Delivery, DiskCopy, HostId, Judgement, Shape, World};

use crate::order::{A_MOMENT, P0, boot, commit, replica, status, terminate, update};

const A: HostId = HostId(0);
const B: HostId = HostId(1);
const C: HostId = HostId(2);
const A_WHILE: Duration = Duration::from_secs(5);

fn for_each_seed(story: impl Fn(&mut World) -> Judgement) {
    with_nodes(3, story);
}

fn with_nodes(nodes: u32, story: impl Fn(&mut World) -> Judgement) {
    with_shape(Shape::plain(nodes, 1), story);
}

fn with_shape(shape: Shape, story: impl Fn(&mut World) -> Judgement) {
    for seed in 0..5 {
        let run = || {
            let mut world = World::new(Shape { churns: true, ..shape }, seed)?;
            world.cluster.cut_power(C);
            world.run_for(UNTIL_DEAD)?;
            commit(&mut world, "pending")?;
            story(&mut world)
        };
        run().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

fn start(world: &mut World, host: HostId) -> Judgement {
    world.cluster.start(host);
    await_return(world, host)
}

fn assert_waits(world: &mut World, host: HostId) -> Judgement {
    world.run_for(A_WHILE)?;
    assert_ne!(replica(world, host).waiting_for, [], "{host} has gone on");
    Ok(())
}

/// From now on, the others reach the clone at A's address. A runs on, and hears nothing.
fn clone_a(world: &mut World) -> HostId {
    let clone = world.cluster.start_clone(A);
    world.cluster.isolate(A);
    [B, C].into_iter().for_each(|peer| world.cluster.network.misdirect(peer, A, clone));
    clone
}

#[test]
fn reboots_in_turn_need_no_operator_and_the_dead_voter_is_taken_back() {
    for_each_seed(|world| {
        for host in [B, A, B] {
            shut_down(world, host)?;
            start(world, host)?;
            commit(world, "paid")?;
        }
        world.expect("C is a voter", |it| {
            [A, B].iter().all(|&h| replica(it, h).voters.len() == 3)
        })?;
        world.recover_and_judge()
    });
}

/// The first reboot leaves two voters, because C is leaving. The second comes as a fourth node joins them.
#[test]
fn a_stop_waits_for_the_end_of_a_joint_change_that_needs_it() {
    with_nodes(4, |world| {
        world.cluster.network.intercept(|it| match (it.to, it.envelope.group()) {
            (NodeId(4), P0) => Delivery::Drop,
            _ => Delivery::Pass,
        });
        let change = PlacementChange { group: P0, after: 0, to: [1, 2, 4].map(NodeId).into() };
        world.alter_cluster(MetadataChange::StartMoves(vec![change]), CALL_TIMEOUT)?;
        shut_down(world, B)?;
        start(world, B)?;
        world.run_for(A_WHILE)?;
        world.cluster.network.heal();
        world.expect("it is joint", |it| !replica(it, B).recovery.incoming_voters.is_empty())?;
        world.cluster.network.intercept(|it| match it.envelope.group() {
            P0 => Delivery::Drop,
            _ => Delivery::Pass,
        });
        world.cluster.begin_stopping(B);
        world.run_for(A_MOMENT)?;
        assert!(replica(world, B).delays_stop);
        world.cluster.network.heal();
        shut_down(world, B)?;
        start(world, B)?;
        commit(world, "paid")?;
        world.recover_and_judge()
    });
}

#[test]
fn an_old_disk_catches_up_from_the_guarantor() {
    for_each_seed(|world| {
        let copy = world.cluster.copy_disk(B);
        shut_down(world, B)?;
        start(world, B)?;
        commit(world, "paid")?;
        shut_down(world, B)?;
        world.cluster.put_back(B, &copy);
        start(world, B)?;
        assert_eq!(status(world)?, "paid");
        world.recover_and_judge()
    });
}

#[test]
fn a_node_that_is_only_restarting_is_not_dropped() {
    for_each_seed(|world| {
        start(world, C)?;
        world.run_for(A_WHILE)?;
        world.cluster.kill(C);
        world.run_for(A_WHILE)?;
        shut_down(world, B)?;
        start(world, C)?;
        commit(world, "paid")?;
        world.recover_and_judge()
    });
}

/// C has just died, so B and C may have the only copies of the last write.
#[test]
fn a_stop_with_no_drop_has_no_guarantor() {
    for_each_seed(|world| {
        start(world, C)?;
        world.run_for(A_WHILE)?;
        world.cluster.cut_power(C);
        shut_down(world, B)?;
        boot(world, B)?;
        assert_waits(world, B)?;
        world.recover_and_judge()
    });
}

/// C has every write, so none may be lost.
#[test]
fn two_copies_from_one_reboot_wait_for_the_third_disk() {
    for_each_seed(|world| {
        shut_down(world, B)?;
        let copies: [DiskCopy; 2] = [A, B].map(|host| world.cluster.copy_disk(host));
        start(world, B)?;
        start(world, C)?;
        commit(world, "paid")?;
        world.run_for(A_WHILE)?;
        [A, B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
        for (host, copy) in [A, B].into_iter().zip(&copies) {
            world.cluster.put_back(host, copy);
            boot(world, host)?;
        }
        [A, B].into_iter().try_for_each(|host| assert_waits(world, host))
    });
}

/// Otherwise the original could later speak for an old copy of B.
#[test]
fn a_clone_of_a_guarantor_waits_even_when_all_are_back() {
    for_each_seed(|world| {
        shut_down(world, B)?;
        let clone = clone_a(world);
        [B, C].into_iter().for_each(|host| world.cluster.start(host));
        assert_waits(world, clone)
    });
}

/// The same, with the clone as the guarantor and the original disk in its own place. A start that meets
/// nobody hides the clone's epoch from the next.
#[test]
fn the_original_of_a_guarantor_waits_even_when_all_are_back() {
    for vain_starts in [0, 1] {
        for_each_seed(|world| {
            shut_down(world, A)?;
            let clone = clone_a(world);
            await_return(world, clone)?;
            shut_down(world, B)?;
            for _ in 0..vain_starts {
                boot(world, A)?;
                world.run_for(A_WHILE)?;
                world.cluster.cut_power(A);
            }
            world.cluster.network.heal();
            world.cluster.isolate(clone);
            [A, B, C].into_iter().for_each(|host| world.cluster.start(host));
            assert_waits(world, A)
        });
    }
}

/// As when pods are deleted one by one, and all come back in new containers.
#[test]
fn a_guarantor_that_stopped_cleanly_may_return_on_another_machine() {
    for_each_seed(|world| {
        shut_down(world, B)?;
        shut_down(world, A)?;
        let moved = clone_a(world);
        [B, C].into_iter().for_each(|host| world.cluster.start(host));
        await_return(world, moved)
    });
}

/// Two voters that are gaining a third look like a reduced membership, but nobody is a guarantor there.
#[test]
fn an_old_disk_does_not_wait_in_a_group_that_is_growing() -> Judgement {
    let mut shape = Shape::plain(3, 1);
    shape.settings.replicas = 2;
    let world = &mut World::new(shape, 0)?;
    let copy = world.cluster.copy_disk(B);
    world.cluster.cut_power(B);
    start(world, B)?;
    commit(world, "paid")?;
    world.cluster.isolate(C);
    let change = PlacementChange { group: P0, after: 0, to: [1, 2, 3].map(NodeId).into() };
    world.alter_cluster(MetadataChange::StartMoves(vec![change]), CALL_TIMEOUT)?;
    world.run_for(A_WHILE)?;
    [A, B].into_iter().for_each(|host| world.cluster.cut_power(host));
    world.cluster.put_back(B, &copy);
    world.recover_and_judge()
}

#[test]
fn a_guarantor_tells_only_one_process() {
    for_each_seed(|world| {
        shut_down(world, B)?;
        world.cluster.start(B);
        let has_been_told = |it: &mut World| {
            it.cluster.status(B).iter().filter(|it| it.waiting_for.is_empty()).count() == 2
        };
        world.expect("B has been told", has_been_told)?;
        world.cluster.cut_power(B);
        boot(world, B)?;
        assert_waits(world, B)?;
        world.recover_and_judge()
    });
}

#[test]
fn a_guarantor_that_is_stopping_says_nothing() {
    for_each_seed(|world| {
        shut_down(world, B)?;
        world.cluster.begin_stopping(A);
        boot(world, B)?;
        assert_waits(world, B)?;
        world.recover_and_judge()
    });
}

#[test]
fn a_recovery_without_the_machine_that_never_boots_loses_nothing() {
    for_each_seed(|world| {
        commit(world, "paid")?;
        shut_down(world, B)?;
        world.cluster.start(C);
        world.run_for(2 * A_WHILE)?;
        recover(world, &BTreeSet::from([NodeId(2)]))?;
        assert_eq!(status(world)?, "paid");
        world.history.judge()
    });
}

/// Two guarantors of four let a clone go on, which the leader never meets. If the leader and the returning
/// voter did not learn of it, they would be a quorum of five with the original.
#[test]
fn a_leader_that_takes_a_voter_back_has_fenced_the_original_of_a_clone() {
    let mut shape = Shape::plain(5, 1);
    shape.settings.replicas = 5;
    for has_only_fast_acks in [false, true] {
        with_shape(shape, |world| clone_behind_the_leaders_back(world, has_only_fast_acks));
    }
}

fn clone_behind_the_leaders_back(world: &mut World, has_only_fast_acks: bool) -> Judgement {
    // C is only cut off, since a probation would tell it of the clone.
    start(world, C)?;
    world.cluster.isolate(C);
    world.run_for(UNTIL_DEAD)?;
    let leading_node = replica(world, A).leader.expect("it has committed");
    let leader = world.cluster.host_of(leading_node);
    let mut others = (0..5).map(HostId).filter(|it| ![leader, C].contains(it));
    let [original, one, other] = [(); 3].map(|()| others.next().expect("there are three"));
    world.cluster.begin_stopping(original);
    world.run_for(10 * A_MOMENT)?;
    terminate(world, &[original])?;

    let clone = world.cluster.start_clone(original);
    let hide_from_the_leader = |world: &mut World| {
        let network = &mut world.cluster.network;
        [one, other].into_iter().for_each(|it| network.misdirect(it, original, clone));
        [leader, C].into_iter().for_each(|it| network.cut(it, clone));
    };
    hide_from_the_leader(world);
    world.expect("the clone has been told", |it| {
        it.cluster.status(clone).iter().filter(|it| it.waiting_for.is_empty()).count() == 2
    })?;
    world.cluster.network.heal();
    hide_from_the_leader(world);
    world.cluster.network.intercept(move |it| {
        let has_epochs = it.to == leading_node && it.envelope.holder_epochs().next().is_some();
        if has_only_fast_acks && has_epochs { Delivery::Drop } else { Delivery::Pass }
    });
    for _ in 0..50 {
        let operation = world.history.begin(update(world, "pending"));
        world.send_copy(leader, operation, A_MOMENT);
        world.run_for(A_MOMENT / 3)?;
    }
    assert!(has_only_fast_acks || replica(world, leader).voters.len() == 5);

    for near in [leader, C, original] {
        [one, other, clone].into_iter().for_each(|far| world.cluster.network.cut(near, far));
    }
    boot(world, original)?;
    assert_waits(world, original)
}

/// As when both are restarted by one command. C must not stay out for as long as it is dead.
#[test]
fn a_dropped_voter_is_taken_back_though_every_process_that_dropped_it_has_ended() {
    for_each_seed(|world| {
        world.cluster.begin_stopping(B);
        world.run_for(10 * A_MOMENT)?;
        terminate(world, &[A, B])?;
        world.cluster.start(A);
        start(world, B)?;
        commit(world, "paid")?;
        world.run_for(A_WHILE)?;
        assert_eq!(replica(world, A).voters.len(), 3);
        shut_down(world, A)?;
        start(world, A)?;
        world.recover_and_judge()
    });
}

/// C was up only for the moment in which it was a learner, so its log does not show that it has been a voter.
/// The others write so much during the stop that their logs no longer show the drop.
#[test]
fn a_clone_of_a_guarantor_waits_though_the_dropped_voter_knows_itself_as_a_learner() {
    let shape = Shape { segment_bytes: 32 << 10, usual_log_bytes: 256 << 10, ..Shape::plain(3, 1) };
    let large = &*"x".repeat(32 << 10).leak();
    with_shape(shape, |world| {
        shut_down(world, B)?;
        world.cluster.start(B);
        world.cluster.start(C);
        world.expect("C is a learner", |it| {
            it.cluster.status(C).iter().any(|it| it.group == P0 && it.learners == [NodeId(3)])
        })?;
        world.cluster.cut_power(C);
        world.run_for(UNTIL_DEAD)?;
        world.cluster.begin_stopping(B);
        for _ in 0..100 {
            commit(world, large)?;
            world.run_for(A_MOMENT / 3)?;
        }
        shut_down(world, B)?;
        let clone = clone_a(world);
        [B, C].into_iter().for_each(|host| world.cluster.start(host));
        assert_waits(world, clone)
    });
}
