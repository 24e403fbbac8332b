//! A node comes back on a copy of its disk from when it had a group's only replica. The group has
//! since grown, so that copy names none of the peers that could show it to be old.

use std::time::Duration;

use kore_control::{GroupId, MetadataChange, PlacementChange};
use kore_model::{NodeId, Request, Response};
use kore_node::LocalReplicaStatus;
use kore_sim::lost_majority::recover;
use kore_sim::{CALL_TIMEOUT, HostId, Judgement, Shape, World};

use crate::order::{A_MOMENT, P0, commit, order, replica, status};

const A: HostId = HostId(0);
const B: HostId = HostId(1);
const C: HostId = HostId(2);
const ALL: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

const SEEDS: u64 = 5;
const A_WHILE: Duration = Duration::from_secs(5);

#[test]
fn a_copy_from_when_a_partition_had_one_replica_catches_up_before_it_leads() -> Judgement {
    for seed in 0..SEEDS {
        let world = an_old_copy(one_replica(seed)?, &[P0], reboot)?;
        it_catches_up(world, Duration::ZERO)?;
    }
    Ok(())
}

#[test]
fn a_lone_replicas_copy_catches_up_however_long_it_is_cut_off() -> Judgement {
    for seed in 0..SEEDS {
        let world = an_old_copy(one_replica(seed)?, &[P0], reboot)?;
        it_catches_up(world, 3 * A_WHILE)?;
    }
    Ok(())
}

#[test]
fn a_lone_replicas_copy_catches_up_though_two_control_voters_volumes_are_late() -> Judgement {
    for seed in 0..SEEDS {
        let mut world = an_old_copy(one_replica(seed)?, &[P0], reboot)?;
        for host in [B, C] {
            world.cluster.cut_power(host);
            world.cluster.unmount(host);
        }
        [A, B, C].into_iter().for_each(|host| world.cluster.start(host));
        world.run_for(A_WHILE)?;
        assert_eq!(world.cluster.leaders(P0), [], "A leads on its old copy");
        world.recover_and_judge()?;
        assert_eq!(status(&mut world)?, "paid");
    }
    Ok(())
}

/// One voter of two is no majority, and so has not lost one.
#[test]
fn a_lone_replicas_copy_catches_up_though_its_only_peers_volume_is_late() -> Judgement {
    for seed in 0..SEEDS {
        let mut world = an_old_copy(two_voters(seed)?, &[P0], reboot)?;
        world.cluster.cut_power(B);
        world.cluster.unmount(B);
        world.cluster.cut_power(C);
        [A, B].into_iter().for_each(|host| world.cluster.start(host));
        world.run_for(A_WHILE)?;
        assert_eq!(world.cluster.leaders(P0), [], "A leads on its old copy");
        world.recover_and_judge()?;
        assert_eq!(status(&mut world)?, "paid");
    }
    Ok(())
}

#[test]
fn a_lone_replica_names_the_wiped_control_voter_and_can_be_trusted_or_recovered() -> Judgement {
    for is_trusted in [false, true] {
        let mut world = two_voters(0)?;
        world.accept_loss();
        reboot(&mut world);
        world.cluster.wipe_disk(B);
        [A, B].into_iter().for_each(|host| world.cluster.start(host));
        world.run_for(A_WHILE)?;
        assert_eq!(replica(&mut world, A).waiting_for, [ALL[1]]);
        if is_trusted {
            world.cluster.trust_disk(A);
        } else {
            recover(&mut world, &[ALL[1]].into())?;
        }
        assert_eq!(status(&mut world)?, "pending");
    }
    Ok(())
}

#[test]
fn a_lone_replica_that_waits_for_wiped_control_voters_serves_once_they_are_given_up() -> Judgement {
    let mut world = one_replica(0)?;
    world.accept_loss();
    [A, B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
    [B, C].into_iter().for_each(|host| world.cluster.wipe_disk(host));
    [A, B, C].into_iter().for_each(|host| world.cluster.start(host));
    world.run_for(A_WHILE)?;
    recover(&mut world, &[ALL[1], ALL[2]].into())?;
    assert_eq!(status(&mut world)?, "pending");
    Ok(())
}

#[test]
fn a_lone_control_voters_copy_does_not_lead_however_long_it_is_cut_off() -> Judgement {
    for seed in 0..SEEDS {
        let world = an_old_copy(one_voter(seed)?, &[GroupId::Control, P0], reboot)?;
        it_catches_up(world, 3 * A_WHILE)?;
    }
    Ok(())
}

#[test]
fn a_lone_control_voter_that_could_have_grown_serves_once_it_is_trusted_or_recovered() -> Judgement
{
    for is_trusted in [false, true] {
        let mut world = World::new(Shape { spares: 2, ..Shape::plain(1, 1) }, 0)?;
        commit(&mut world, "paid")?;
        reboot(&mut world);
        world.cluster.start(A);
        world.run_for(3 * A_WHILE)?;
        assert_eq!(world.cluster.leaders(P0), []);
        if is_trusted {
            world.cluster.trust_disk(A);
        } else {
            recover(&mut world, &[].into())?;
        }
        assert_eq!(status(&mut world)?, "paid");
    }
    Ok(())
}

/// The planner makes the second node a voter too, since a lone one would wait.
#[test]
fn a_cluster_of_two_nodes_with_one_seed_serves_by_itself_after_a_power_cut() -> Judgement {
    let mut world = World::new(Shape { initial_nodes: 1, churns: true, ..Shape::plain(2, 1) }, 0)?;
    commit(&mut world, "paid")?;
    world.run_for(3 * A_WHILE)?;
    [A, B].into_iter().for_each(|host| world.cluster.cut_power(host));
    [A, B].into_iter().for_each(|host| world.cluster.start(host));
    assert_eq!(status(&mut world)?, "paid");
    assert_ne!(world.cluster.leaders(GroupId::Control), []);
    Ok(())
}

#[test]
fn the_flush_record_shows_that_copy_to_be_old_if_the_machine_has_not_rebooted() -> Judgement {
    for seed in 0..SEEDS {
        let kill = |world: &mut World| world.cluster.kill(A);
        let world = an_old_copy(one_voter(seed)?, &[GroupId::Control, P0], kill)?;
        it_catches_up(world, 3 * A_WHILE)?;
    }
    Ok(())
}

#[test]
fn a_cluster_of_one_node_serves_by_itself_after_a_reboot() -> Judgement {
    let mut world = World::new(Shape::plain(1, 1), 0)?;
    commit(&mut world, "paid")?;
    reboot(&mut world);
    world.cluster.start(A);
    world.run_for(Duration::from_secs(1))?;
    assert_eq!(world.cluster.leaders(P0), [A]);
    assert_eq!(status(&mut world)?, "paid");
    Ok(())
}

#[test]
fn a_lone_replica_serves_by_itself_after_a_power_cut_of_all_nodes() -> Judgement {
    let mut world = one_replica(0)?;
    [A, B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
    for host in [A, B, C] {
        world.cluster.start(host);
        world.run_for(Duration::from_secs(1))?;
    }
    assert_eq!(world.cluster.leaders(P0), [A]);
    assert_eq!(status(&mut world)?, "pending");
    Ok(())
}

#[test]
fn with_no_control_group_it_says_whom_it_waits_for_and_can_be_trusted() -> Judgement {
    let mut world = one_replica(0)?;
    [A, B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
    world.cluster.start(A);
    world.run_for(A_WHILE)?;
    assert_eq!(replica(&mut world, A).waiting_for, ALL[1..]);
    world.cluster.trust_disk(A);
    world.expect("A leads", |world| world.cluster.leaders(P0) == [A])
}

#[test]
fn a_lone_replica_whose_process_restarts_waits_for_nobody() -> Judgement {
    let mut world = one_replica(0)?;
    world.cluster.isolate(A);
    world.cluster.kill(A);
    world.cluster.start(A);
    world.run_for(3 * A_MOMENT)?;
    assert_eq!(world.cluster.leaders(P0), [A]);
    Ok(())
}

/// It lacks what B has committed, and only an operator may give that up.
#[test]
fn a_copy_that_is_behind_its_learner_waits_until_it_is_recovered() -> Judgement {
    for seed in 0..SEEDS {
        let mut world = one_replica(seed)?;
        let copy = world.cluster.copy_disk(A);
        commit(&mut world, "paid")?;
        let change = PlacementChange { group: P0, after: 0, to: vec![ALL[1]] };
        alter(&mut world, MetadataChange::StartMoves(vec![change]))?;
        world.expect("B has committed some entries", |world| {
            world.cluster.status(B).iter().any(|it| it.group == P0 && it.applied_index.0 > 0)
        })?;
        world.accept_loss();
        reboot(&mut world);
        world.cluster.put_back(A, &copy);
        world.cluster.start(A);
        world.run_for(A_WHILE)?;
        assert_eq!(world.cluster.leaders(P0), []);
        assert!(replica(&mut world, A).recovery.has_lost_majority);
        recover(&mut world, &[].into())?;
        world.run_for(A_WHILE)?;
        assert_eq!(status(&mut world)?, "paid");
        commit(&mut world, "settled")?;
    }
    Ok(())
}

/// A has discarded its log, so the order is lost. The status must say so, or the partition only seems to lack a leader.
#[test]
fn a_copy_from_before_the_only_replica_came_says_that_it_must_be_recovered() -> Judgement {
    for seed in 0..SEEDS {
        let mut world = one_replica(seed)?;
        let copy = world.cluster.copy_disk(B);
        let change = PlacementChange { group: P0, after: 0, to: vec![ALL[1]] };
        alter(&mut world, MetadataChange::StartMoves(vec![change]))?;
        world.expect("B leads", |world| world.cluster.leaders(P0) == [B])?;
        world.run_for(A_WHILE)?;
        alter(&mut world, MetadataChange::FinishMoves(vec![(P0, 1)]))?;
        world.run_for(A_WHILE)?;
        world.accept_loss();
        world.cluster.cut_power(B);
        world.cluster.put_back(B, &copy);
        world.cluster.start(B);
        world.run_for(A_WHILE)?;
        assert_eq!(world.cluster.leaders(P0), []);
        let waiting = replica(&mut world, B);
        assert!(
            waiting.recovery.has_lost_majority && waiting.waiting_for == [ALL[1]],
            "{waiting:?}"
        );
        recover(&mut world, &[].into())?;
        world.run_for(A_WHILE)?;
        commit(&mut world, "settled")?;
    }
    Ok(())
}

/// A has the partition's only replica, and all three nodes are in the control group.
fn one_replica(seed: u64) -> Judgement<World> {
    let mut shape = Shape::plain(3, 1);
    shape.settings.replicas = 1;
    let mut world = World::new(shape, seed)?;
    commit(&mut world, "pending")?;
    world.run_for(3 * A_MOMENT)?;
    Ok(world)
}

/// A is the control group's only voter too.
fn one_voter(seed: u64) -> Judgement<World> {
    let mut world = one_replica(seed)?;
    move_to(&mut world, GroupId::Control, &ALL[..1])?;
    Ok(world)
}

/// A and B are the control group's voters.
fn two_voters(seed: u64) -> Judgement<World> {
    let mut world = one_replica(seed)?;
    move_to(&mut world, GroupId::Control, &ALL[..2])?;
    Ok(world)
}

fn reboot(world: &mut World) {
    world.cluster.cut_power(A);
}

/// The groups grow to three voters after the copy is made, and the order is paid. A has yet to start.
fn an_old_copy(mut world: World, groups: &[GroupId], stop: fn(&mut World)) -> Judgement<World> {
    let copy = world.cluster.copy_disk(A);
    for &group in groups {
        move_to(&mut world, group, &ALL)?;
    }
    commit(&mut world, "paid")?;
    stop(&mut world);
    world.cluster.put_back(A, &copy);
    Ok(world)
}

/// Starts A, which is cut off for the first while.
fn it_catches_up(mut world: World, cut: Duration) -> Judgement {
    world.cluster.isolate(A);
    world.cluster.start(A);
    world.run_for(cut)?;
    assert!(!world.cluster.leaders(P0).contains(&A), "A leads on its old copy");
    world.cluster.network.heal();
    for _ in 0..100 {
        let response = world.ask(A, Request::Get(order()), Duration::from_millis(10))?;
        if let Some(Response::Row(Some(row))) = response {
            assert_eq!(row.value, "paid");
        }
        world.run_for(Duration::from_millis(10))?;
    }
    world.run_for(A_WHILE)?;
    assert!(!replica(&mut world, A).on_probation);
    assert_eq!(status(&mut world)?, "paid");
    world.recover_and_judge()
}

fn move_to(world: &mut World, group: GroupId, to: &[NodeId]) -> Judgement {
    let after = world.cluster.map().placement(group).expect("it is placed").moves;
    let change = PlacementChange { group, after, to: to.into() };
    alter(world, MetadataChange::StartMoves(vec![change]))?;
    let has_moved =
        |it: &LocalReplicaStatus| it.group == group && it.voters == to && it.learners.is_empty();
    world
        .expect("the voters have changed", |world| world.cluster.status(A).iter().any(has_moved))?;
    world.run_for(A_WHILE)?;
    alter(world, MetadataChange::FinishMoves(vec![(group, after + 1)]))?;
    world.run_for(3 * A_MOMENT)
}

fn alter(world: &mut World, change: MetadataChange) -> Judgement {
    let response = world.alter_cluster(change, CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Changed { .. }), "{response:?}");
    Ok(())
}
