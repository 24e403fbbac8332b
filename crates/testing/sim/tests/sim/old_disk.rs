//! The old-disk trap, and the ordinary restart that looks just like it.
//!
//! A and B commit a write that C misses. A forgets it, B goes away, and C comes back. A and C are
//! a majority, and neither has the write. They must wait for B.

use std::time::Duration;

use kore_control::{GroupId, MetadataChange};
use kore_model::{NodeId, RaftGroupId, Request, Response};
use kore_sim::{CALL_TIMEOUT, Cluster, Delivery, DiskDamage, HostId, Judgement, Shape, World};

use crate::order::{A_MOMENT, boot, commit, order, replica, status, stop_cleanly, terminate};
use crate::trap::{
    A, B, C, NODE_C, an_order_that_is_pending, cut_off, lagging, nothing_is_answered, only_b_knows,
};

const NODE_A: NodeId = NodeId(1);

#[test]
fn an_old_disk_while_the_third_was_cut_off() -> Judgement {
    the_trap(cut_off, Loss::OldCopy)
}

#[test]
fn an_old_disk_while_the_third_was_stopped() -> Judgement {
    the_trap(stopped, Loss::OldCopy)
}

#[test]
fn an_old_disk_while_the_third_was_paused() -> Judgement {
    the_trap(paused, Loss::OldCopy)
}

#[test]
fn an_old_disk_while_the_third_was_lagging() -> Judgement {
    the_trap(lagging, Loss::OldCopy)
}

#[test]
fn an_empty_disk_while_the_third_was_cut_off() -> Judgement {
    the_trap(cut_off, Loss::Everything)
}

#[test]
fn an_empty_disk_while_the_third_was_stopped() -> Judgement {
    the_trap(stopped, Loss::Everything)
}

#[test]
fn an_empty_disk_while_the_third_was_lagging() -> Judgement {
    the_trap(lagging, Loss::Everything)
}

/// C saw A's run end where the copy ends, but missed the whole of the next run.
#[test]
fn a_copy_from_the_end_of_an_earlier_incarnation_waits() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    world.cluster.kill(A);
    let copy = world.cluster.copy_disk(A);
    world.run_for(A_MOMENT)?;

    cut_off(&mut world);
    boot(&mut world, A)?;
    world.cluster.trust_disk(A);
    commit(&mut world, "paid")?;

    world.cluster.put_back(A, &copy);
    only_b_knows(world)
}

/// C loses touch for less than a second. A reaches it again, and dies before its next heartbeat.
#[test]
fn an_old_copy_waits_though_the_third_missed_only_the_last_heartbeats() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    world.cluster.network.intercept(|packet| {
        let is_missed = packet.envelope.group() != GroupId::Control
            || (packet.from == NODE_A && packet.envelope.is_heartbeat());
        if packet.to == NODE_C && is_missed { Delivery::Drop } else { Delivery::Pass }
    });
    let copy = world.cluster.copy_disk(A);
    commit(&mut world, "paid")?;
    world.run_for(A_MOMENT)?;
    world.expect("A has a connection to C again", |world| {
        world.cluster[A].process().is_some_and(|a| a.has_connection_to(NODE_C))
    })?;

    world.cluster.put_back(A, &copy);
    only_b_knows(world)
}

/// Two nodes that hold no replica saw A's run end, and lose sight of it only for as long as its
/// next run takes to help with a write.
#[test]
fn an_incarnation_cannot_come_and_go_unnoticed() -> Judgement {
    let mut world = World::new(Shape::plain(5, 1), 0)?;
    commit(&mut world, "pending")?;
    world.run_for(3 * A_MOMENT)?;
    world.cluster.kill(A);
    let copy = world.cluster.copy_disk(A);
    world.run_for(A_MOMENT)?;

    [HostId(3), HostId(4)].into_iter().for_each(|other| world.cluster.network.cut(A, other));
    boot(&mut world, A)?;
    world.expect("A takes part", |world| replica(world, A).waiting_for.is_empty())?;
    lagging(&mut world);
    commit(&mut world, "paid")?;

    world.cluster.put_back(A, &copy);
    only_b_knows(world)
}

/// A trusted run needs no reports, so C never accepts it, and cannot name it to the run after it.
#[test]
fn a_trusted_incarnation_cannot_come_and_go_unnoticed() -> Judgement {
    for moments in 1..=8 {
        let mut world = an_order_that_is_pending()?;
        world.cluster.kill(A);
        let copy = world.cluster.copy_disk(A);
        world.run_for(moments * A_MOMENT)?;

        cut_off(&mut world);
        boot(&mut world, A)?;
        world.cluster.trust_disk(A);
        commit(&mut world, "paid")?;

        world.cluster.put_back(A, &copy);
        only_b_knows(world)?;
    }
    Ok(())
}

/// C hears every heartbeat, and the copy has the last of them. It lacks only the last flushes.
#[test]
fn a_copy_that_is_younger_than_the_last_heartbeat_waits() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    lagging(&mut world);
    // The first write after this may wait for an election.
    commit(&mut world, "due")?;
    let earlier = world.cluster[A].heartbeats;
    world.expect("A sends a heartbeat", |world| world.cluster[A].heartbeats > earlier)?;
    let (copy, heartbeats) = (world.cluster.copy_disk(A), world.cluster[A].heartbeats);
    commit(&mut world, "paid")?;
    assert_eq!(world.cluster[A].heartbeats, heartbeats);

    world.cluster.put_back(A, &copy);
    only_b_knows(world)
}

#[test]
fn reports_that_were_never_true_together_set_no_floor() -> Judgement {
    [false, true].into_iter().try_for_each(|reboots| the_write_moves(Loss::OldCopy, reboots))
}

#[test]
fn reports_from_before_a_disk_was_emptied_set_no_floor() -> Judgement {
    [false, true].into_iter().try_for_each(|reboots| the_write_moves(Loss::Everything, reboots))
}

/// Of five replicas no more than two have forgotten at any moment. But while A waits for its
/// reports, the write moves from a replica that it has not heard to one that it has. If each
/// machine `reboots`, no flush record shows that its disk is old.
fn the_write_moves(loss: Loss, reboots: bool) -> Judgement {
    let stop = if reboots { Cluster::cut_power } else { Cluster::kill };
    let mut shape = Shape::plain(5, 1);
    shape.settings.replicas = 5;
    let mut world = World::new(shape, 0)?;
    commit(&mut world, "pending")?;
    world.run_for(3 * A_MOMENT)?;
    let leader = world.cluster.leaders(GroupId::Data(RaftGroupId(0)))[0];
    let [a, b, c, d] = [1, 2, 3, 4].map(|next| HostId((leader.0 + next) % 5));
    let copies = [a, b, leader].map(|host| world.cluster.copy_disk(host));
    [c, d].into_iter().for_each(|misses| world.cluster.network.cut(leader, misses));
    commit(&mut world, "paid")?;
    world.run_for(A_MOMENT)?;
    let paid = replica(&mut world, leader).last_index;

    // B forgets, and has yet to catch up when A forgets too, and hears all but the leader.
    stop(&mut world.cluster, b);
    world.cluster.put_back(b, &copies[1]);
    boot(&mut world, b)?;
    world.expect("B has a floor", |world| replica(world, b).waiting_for.is_empty())?;
    stop(&mut world.cluster, a);
    world.cluster.put_back(a, &copies[0]);
    [a, b].into_iter().for_each(|host| world.cluster.network.cut(leader, host));
    boot(&mut world, a)?;
    world.expect("A lacks one report", |world| replica(world, a).waiting_for.len() == 1)?;
    assert!(replica(&mut world, b).last_index < paid);

    // B catches up, so the leader may forget.
    world.cluster.network.cut(a, b);
    world.cluster.network.restore_one_way(leader.into(), b.into());
    world.cluster.network.restore_one_way(b.into(), leader.into());
    world.run_for(2 * A_MOMENT)?;
    assert!(replica(&mut world, b).applied_index >= paid);
    stop(&mut world.cluster, leader);
    match loss {
        Loss::OldCopy => world.cluster.put_back(leader, &copies[2]),
        Loss::Everything => world.cluster.wipe_disk(leader),
    }
    world.cluster.network.heal();
    world.cluster.isolate(b);
    world.cluster.start(leader);
    let response = world.call(Request::Get(order()), CALL_TIMEOUT)?;
    assert!(!matches!(response, Response::Row(_)), "only B knows, yet: {response:?}");

    world.cluster.network.heal();
    assert_eq!(status(&mut world)?, "paid");
    world.recover_and_judge()
}

/// Whichever node is down, in whatever way, and however shortly before.
#[test]
fn a_restart_while_another_node_is_down_needs_no_operator() -> Judgement {
    for down in [B, C] {
        for take_down in [Cluster::cut_power, Cluster::kill, Cluster::pause, Cluster::isolate] {
            for gap in [0, 5, 300, 3000].map(Duration::from_millis) {
                let mut world = an_order_that_is_pending()?;
                take_down(&mut world.cluster, down);
                world.run_for(gap)?;
                for next in ["paid", "shipped"] {
                    terminate(&mut world, &[A])?;
                    world.cluster.start(A);
                    commit(&mut world, next)?;
                    assert_eq!(status(&mut world)?, next);
                }
                world.recover_and_judge()?;
            }
        }
    }
    Ok(())
}

#[test]
fn a_restart_of_all_nodes_but_one_that_is_down_needs_no_operator() -> Judgement {
    for (nodes, down) in [(3, A), (3, C), (7, B)] {
        let mut world = World::new(Shape::plain(nodes, 8), 0)?;
        commit(&mut world, "paid")?;
        world.cluster.cut_power(down);
        let others: Vec<_> = world.cluster.hosts().filter(|&host| host != down).collect();
        terminate(&mut world, &others)?;
        others.iter().for_each(|&host| world.cluster.start(host));
        world.check_available()?;
        world.recover_and_judge()?;
    }
    Ok(())
}

/// The copy ends with a clean stop, at which C was absent. A then ran again, with B.
#[test]
fn a_copy_from_a_clean_stop_does_not_go_on_with_the_peer_that_was_absent() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    cut_off(&mut world);
    terminate(&mut world, &[A])?;
    let copy = world.cluster.copy_disk(A);
    world.cluster.start(A);
    commit(&mut world, "paid")?;

    world.cluster.cut_power(A);
    world.cluster.put_back(A, &copy);
    only_b_knows(world)
}

/// B was absent at the stop, and alone has what A's next process wrote. C met that process.
#[test]
fn a_copy_from_a_clean_stop_does_not_go_on_with_a_peer_that_met_a_later_process() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    world.cluster.isolate(B);
    stop_cleanly(&mut world, &[A])?;
    let copy = world.cluster.copy_disk(A);
    world.cluster.network.heal();
    world.cluster.start(A);
    commit(&mut world, "due")?;
    world.run_for(10 * A_MOMENT)?;
    lagging(&mut world);
    commit(&mut world, "paid")?;

    world.cluster.cut_power(A);
    world.cluster.put_back(A, &copy);
    only_b_knows(world)
}

/// Each of two pairs could be the second to go on from these disks, so neither may.
#[test]
fn a_cluster_that_was_stopped_as_a_whole_waits_for_all_its_nodes() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    stop_cleanly(&mut world, &[A, B, C])?;
    [A, C].into_iter().for_each(|host| world.cluster.start(host));
    nothing_is_answered(&mut world)?;
    world.recover_and_judge()
}

#[test]
fn where_disks_are_always_trusted_any_majority_serves_after_a_power_cut() -> Judgement {
    for down in [A, B, C] {
        let mut world = an_order_that_is_pending()?;
        world.alter_cluster(MetadataChange::TrustDisks(true), CALL_TIMEOUT)?;
        commit(&mut world, "paid")?;
        world.run_for(A_MOMENT)?;
        [A, B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
        [A, B, C].into_iter().filter(|&it| it != down).for_each(|it| world.cluster.start(it));
        world.check_available()?;
        assert_eq!(status(&mut world)?, "paid");
        world.recover_and_judge()?;
    }
    Ok(())
}

/// After a power cut there is no flush record to show the loss too.
#[test]
fn a_log_that_is_known_to_be_damaged_waits_though_disks_are_always_trusted() -> Judgement {
    [Cluster::kill, Cluster::cut_power].into_iter().try_for_each(damage_a_trusted_log)
}

fn damage_a_trusted_log(stop: fn(&mut Cluster, HostId)) -> Judgement {
    let mut world = an_order_that_is_pending()?;
    world.alter_cluster(MetadataChange::TrustDisks(true), CALL_TIMEOUT)?;
    world.run_for(A_MOMENT)?;
    stopped(&mut world);
    world.run_for(A_MOMENT)?;
    // The last place that a later flush covers, so that the log keeps the setting.
    let (copy, files) = (world.cluster.copy_disk(A), world.cluster[A].disk.files());
    let logs = files.into_iter().filter(|(path, _)| path.ends_with(".wal"));
    let flips = logs.flat_map(|(path, size)| {
        (8..size / 512)
            .map(move |block| DiskDamage::FlipBit { path: path.clone(), bit: 8 * 512 * block })
    });
    let flip = flips.rev().find(|flip| copy.clone().damaged(flip).shows_damage());
    commit(&mut world, "paid")?;
    stop(&mut world.cluster, A);
    flip.expect("the log has several flushes").inflict(&world.cluster[A].disk);
    assert!(world.cluster.copy_disk(A).shows_damage());
    only_b_knows(world)
}

#[test]
fn a_killed_node_needs_no_operator_while_its_machine_stays_up() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    world.cluster.cut_power(B);
    commit(&mut world, "paid")?;

    world.cluster.kill(A);
    world.run_for(5 * A_MOMENT)?;
    world.cluster.start(A);

    assert_eq!(status(&mut world)?, "paid");
    commit(&mut world, "shipped")?;
    world.recover_and_judge()
}

#[test]
fn two_nodes_that_were_killed_together_need_no_operator() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    commit(&mut world, "paid")?;
    world.cluster.kill(A);
    world.cluster.kill(B);
    world.run_for(A_MOMENT)?;
    world.cluster.start(A);

    assert_eq!(status(&mut world)?, "paid");
    commit(&mut world, "shipped")?;
    world.recover_and_judge()
}

#[test]
fn a_killed_node_needs_no_operator_whichever_other_node_is_killed() -> Judgement {
    for other in [B, C] {
        for (first, second) in [(A, other), (other, A)] {
            for gap in [0, 1, 2, 5, 20, 50, 100, 300, 3000].map(Duration::from_millis) {
                let mut world = an_order_that_is_pending()?;
                world.cluster.kill(first);
                world.run_for(gap)?;
                world.cluster.kill(second);
                world.run_for(A_MOMENT)?;
                world.cluster.start(A);
                commit(&mut world, "paid")?;
            }
        }
    }
    Ok(())
}

#[test]
fn a_killed_node_needs_no_operator_whichever_other_node_has_lost_power() -> Judgement {
    for silent in [B, C] {
        let mut world = an_order_that_is_pending()?;
        world.cluster.cut_power(silent);
        world.run_for(2 * A_MOMENT)?;
        world.cluster.kill(A);
        world.run_for(A_MOMENT)?;
        world.cluster.start(A);
        commit(&mut world, "paid")?;
    }
    Ok(())
}

/// A copy of A's disk could go on with C only after it had heard B.
#[test]
fn a_killed_node_needs_no_operator_if_another_falls_silent_after_the_kill() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    world.cluster.kill(A);
    world.run_for(A_MOMENT)?;
    cut_off(&mut world);
    world.cluster.start(A);
    commit(&mut world, "paid")?;
    world.recover_and_judge()
}

/// The copy is on another machine, which has no record of A's last flush.
#[test]
fn a_disk_that_is_moved_after_a_kill_waits_for_every_peer() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    cut_off(&mut world);
    world.cluster.kill(A);
    let moved = world.cluster.start_clone(A);
    world.cluster.network.misdirect(B, A, moved);
    world.cluster.network.cut(C, moved);
    world.run_for(20 * A_MOMENT)?;
    assert!(world.cluster.status(moved).iter().all(|replica| replica.waiting_for == [NODE_C]));
    world.cluster.destroy_clone();
    world.recover_and_judge()
}

/// A power cut leaves no flush record, so this time somebody has to say that the disk is sound.
#[test]
fn a_power_cut_while_another_node_is_down_waits_for_an_operator() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    world.cluster.cut_power(B);
    commit(&mut world, "paid")?;

    world.cluster.cut_power(A);
    world.cluster.start(A);
    nothing_is_answered(&mut world)?;
    assert!(world.cluster.status(A).iter().all(|replica| replica.waiting_for == [NodeId(2)]));

    world.cluster.trust_disk(A);
    assert_eq!(status(&mut world)?, "paid");
    world.recover_and_judge()
}

/// A firewall tells C that nothing listens at A's address, all through A's next process.
#[test]
fn a_refused_connection_does_not_show_that_no_process_ran() -> Judgement {
    for reboots in [false, true] {
        let mut world = an_order_that_is_pending()?;
        world.cluster.kill(A);
        let copy = world.cluster.copy_disk(A);
        world.run_for(A_MOMENT)?;

        cut_off(&mut world);
        world.cluster.network.refusals.insert((C, A));
        boot(&mut world, A)?;
        world.cluster.trust_disk(A);
        commit(&mut world, "paid")?;

        if reboots {
            world.cluster.cut_power(A);
        }
        world.cluster.put_back(A, &copy);
        only_b_knows(world)?;
    }
    Ok(())
}

/// The record of the stop requires C, and an operator lets the next process go on without C.
#[test]
fn a_copy_from_a_clean_stop_undoes_nothing_that_a_trusted_process_wrote() -> Judgement {
    only_b_knows(a_copy_from_before_a_trusted_process()?)
}

/// The machine no longer knows of that process either.
#[test]
fn a_rebooted_copy_from_a_clean_stop_undoes_nothing_that_a_trusted_process_wrote() -> Judgement {
    let mut world = a_copy_from_before_a_trusted_process()?;
    world.cluster.cut_power(A);
    only_b_knows(world)
}

/// That is what it costs: the disk could be such a copy.
#[test]
fn a_clean_stop_and_a_reboot_while_another_node_is_down_wait_for_an_operator() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    world.cluster.cut_power(B);
    commit(&mut world, "paid")?;
    stop_cleanly(&mut world, &[A])?;
    world.cluster.start(A);
    nothing_is_answered(&mut world)?;
    world.cluster.trust_disk(A);
    assert_eq!(status(&mut world)?, "paid");
    world.recover_and_judge()
}

fn a_copy_from_before_a_trusted_process() -> Judgement<World> {
    let mut world = an_order_that_is_pending()?;
    world.cluster.isolate(B);
    stop_cleanly(&mut world, &[A])?;
    let copy = world.cluster.copy_disk(A);

    world.cluster.network.heal();
    cut_off(&mut world);
    boot(&mut world, A)?;
    world.cluster.trust_disk(A);
    commit(&mut world, "paid")?;
    world.cluster.put_back(A, &copy);
    Ok(world)
}

/// The record of the stop requires C, and the next process is trusted while C's volume is late.
#[test]
fn a_copy_from_a_clean_stop_does_not_go_on_with_a_volume_that_has_just_been_mounted() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    world.cluster.isolate(B);
    stop_cleanly(&mut world, &[A])?;
    let copy = world.cluster.copy_disk(A);

    stop_cleanly(&mut world, &[C])?;
    world.cluster.unmount(C);
    world.cluster.network.heal();
    world.cluster.start(C);
    boot(&mut world, A)?;
    world.cluster.trust_disk(A);
    let takes_part =
        |it: &mut World| it.cluster.status(A).iter().all(|it| it.waiting_for.is_empty());
    world.expect("A takes part", takes_part)?;
    world.cluster.cut_power(C);
    commit(&mut world, "paid")?;

    world.cluster.cut_power(A);
    world.cluster.put_back(A, &copy);
    world.cluster.cut_power(B);
    world.cluster.mount(C);
    only_b_knows(world)
}

/// The write is gone in any case, but no node may answer as if it had never been made.
#[test]
fn a_disk_that_is_known_to_be_old_counts_as_having_lost_data() -> Judgement {
    for reboots in [false, true] {
        let mut world = an_order_that_is_pending()?;
        world.cluster.kill(A);
        let copy = world.cluster.copy_disk(A);
        world.cluster.start(A);
        world.run_for(10 * A_MOMENT)?;
        lagging(&mut world);
        commit(&mut world, "paid")?;

        world.accept_loss();
        if reboots {
            world.cluster.cut_power(A);
        }
        world.cluster.put_back(A, &copy);
        world.cluster.wipe_disk(B);
        world.cluster.network.heal();
        world.cluster.start(B);
        // The second process finds what the first has learned.
        for _ in 0..2 {
            world.cluster.start(A);
            let response = world.call(Request::Get(order()), CALL_TIMEOUT)?;
            assert!(!matches!(response, Response::Row(_)), "{response:?}");
            world.cluster.cut_power(A);
        }
    }
    Ok(())
}

/// Both machines have rebooted, so only C, which met their later processes, shows the disks to be old.
#[test]
fn two_disks_that_a_peer_shows_to_be_old_wait_for_an_operator() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    let mut copies = Vec::new();
    for host in [A, B] {
        world.cluster.kill(host);
        copies.push((host, world.cluster.copy_disk(host)));
        world.cluster.start(host);
        world.run_for(10 * A_MOMENT)?;
    }
    lagging(&mut world);
    commit(&mut world, "paid")?;

    world.accept_loss();
    for (host, copy) in copies {
        world.cluster.cut_power(host);
        world.cluster.put_back(host, &copy);
    }
    world.cluster.network.heal();
    [A, B].into_iter().for_each(|host| world.cluster.start(host));
    world.run_for(30 * A_MOMENT)?;
    let response = world.call(Request::Get(order()), CALL_TIMEOUT)?;
    assert!(!matches!(response, Response::Row(_)), "{response:?}");
    assert!(replica(&mut world, A).recovery.has_lost_majority);
    Ok(())
}

/// Only A has lost anything, and B's volume has the write.
#[test]
fn an_unrecognised_old_disk_beside_a_late_volume_loses_no_write() -> Judgement {
    let mut world = an_old_copy_beside_a_late_volume(cut_off)?;
    nothing_is_answered(&mut world)?;
    world.cluster.mount(B);
    world.cluster.start(B);
    assert_eq!(status(&mut world)?, "paid");
    world.recover_and_judge()
}

#[test]
fn a_trusted_old_disk_beside_a_late_volume_loses_nothing_that_the_third_replica_has() -> Judgement {
    let mut world = an_old_copy_beside_a_late_volume(|_| ())?;
    world.cluster.trust_disk(A);
    assert_eq!(status(&mut world)?, "paid");
    Ok(())
}

fn an_old_copy_beside_a_late_volume(set_c_aside: fn(&mut World)) -> Judgement<World> {
    let mut world = an_order_that_is_pending()?;
    set_c_aside(&mut world);
    let copy = world.cluster.copy_disk(A);
    commit(&mut world, "paid")?;
    world.run_for(A_MOMENT)?;
    [A, B].into_iter().for_each(|host| world.cluster.cut_power(host));
    world.cluster.put_back(A, &copy);
    world.cluster.unmount(B);
    world.cluster.network.heal();
    [A, B].into_iter().for_each(|host| world.cluster.start(host));
    world.run_for(10 * A_MOMENT)?;
    Ok(world)
}

/// To A and C, this is just like an old copy beside a late volume.
#[test]
fn a_power_cut_that_leaves_one_disk_empty_waits_until_the_others_are_trusted() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    [A, B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
    world.cluster.wipe_disk(B);
    [A, B, C].into_iter().for_each(|host| world.cluster.start(host));
    nothing_is_answered(&mut world)?;
    assert_eq!(replica(&mut world, A).waiting_for, [NodeId(2)]);
    [A, C].into_iter().for_each(|host| world.cluster.trust_disk(host));
    assert_eq!(status(&mut world)?, "pending");
    world.expect("B is replaced", |world| world.cluster[B].node() == Some(NodeId(4)))?;
    world.recover_and_judge()
}

#[test]
fn a_power_cut_after_which_the_volumes_come_late_needs_no_operator() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    [A, B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
    [B, C].into_iter().for_each(|host| world.cluster.unmount(host));
    [A, B, C].into_iter().for_each(|host| world.cluster.start(host));
    for host in [B, C] {
        world.run_for(30 * A_MOMENT)?;
        world.cluster.mount(host);
        world.cluster.start(host);
    }
    assert_eq!(status(&mut world)?, "pending");
    world.recover_and_judge()
}

/// Damage to the last flush looks like a torn write.
#[test]
fn where_disks_are_always_trusted_a_flipped_bit_in_the_last_flush_loses_no_write() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    world.alter_cluster(MetadataChange::TrustDisks(true), CALL_TIMEOUT)?;
    world.run_for(A_MOMENT)?;
    lagging(&mut world);
    commit(&mut world, "due")?;
    let flip = loop {
        let before = world.cluster.copy_disk(A);
        commit(&mut world, "paid")?;
        let disk = &world.cluster[A].disk;
        let logs = disk.files().into_iter().filter(|(path, _)| path.ends_with(".wal"));
        let mut flips = logs.filter_map(|(path, _)| {
            let byte = before.first_difference(disk, &path)?;
            Some(DiskDamage::FlipBit { path, bit: 8 * byte })
        });
        let is_silent = |flip: &_| !world.cluster.copy_disk(A).damaged(flip).shows_damage();
        if let Some(flip) = flips.next().filter(is_silent) {
            break flip;
        }
        commit(&mut world, "due")?;
    };
    world.cluster.kill(A);
    flip.inflict(&world.cluster[A].disk);
    only_b_knows(world)
}

/// A power cut may keep an unsynced write, so one run is not enough.
#[test]
fn a_power_cut_takes_no_map_that_a_node_has_shown_as_synced() -> Judgement {
    for (host, wait) in [A, B, C].into_iter().flat_map(|host| [(host, 0), (host, 1)]) {
        let mut world = an_order_that_is_pending()?;
        world.cluster[host].is_disk_hung = true;
        world.run_for(wait * A_MOMENT)?;
        world.alter_cluster(MetadataChange::TrustDisks(true), CALL_TIMEOUT)?;
        world.run_for(10 * A_MOMENT)?;
        let shown = world.cluster.worker_statuses(host)[0].synced_map_version;
        world.cluster.cut_power(host);
        world.cluster[host].is_disk_hung = false;
        world.cluster.isolate(host);
        world.cluster.start(host);
        world.run_for(A_MOMENT)?;
        let kept = world.cluster.worker_statuses(host)[0].synced_map_version;
        assert!(kept.is_some() && kept >= shown, "{host} showed {shown:?}, and has {kept:?}");
    }
    Ok(())
}

/// `trust-disk --always off` succeeds once every node says that it has synced the map.
#[test]
fn a_node_that_has_shown_the_end_of_trust_does_not_forget_it() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    world.alter_cluster(MetadataChange::TrustDisks(true), CALL_TIMEOUT)?;
    world.run_for(A_MOMENT)?;
    let copy = world.cluster.copy_disk(A);
    lagging(&mut world);
    world.cluster[C].is_disk_hung = true;
    world.run_for(A_MOMENT)?;
    world.alter_cluster(MetadataChange::TrustDisks(false), CALL_TIMEOUT)?;
    commit(&mut world, "paid")?;
    let version = Some(world.cluster.map().version);
    let is_shown = |it: &mut World| it.cluster.worker_statuses(C)[0].synced_map_version >= version;
    world.run_for(10 * A_MOMENT)?;
    if !is_shown(&mut world) {
        world.cluster[C].is_disk_hung = false;
        world.expect("C has synced the map", is_shown)?;
    }
    [A, B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
    world.cluster[C].is_disk_hung = false;
    world.cluster.put_back(A, &copy);
    only_b_knows(world)
}

/// A's second process meets nobody, and ends as the first did or is killed.
#[test]
fn a_process_that_met_nobody_leaves_its_disk_as_complete_as_it_found_it() -> Judgement {
    let kill = |world: &mut World, hosts: &[HostId]| {
        hosts.iter().for_each(|&host| world.cluster.kill(host));
        Ok(())
    };
    let ends: [fn(&mut World, &[HostId]) -> Judgement; 2] = [terminate, kill];
    for (down, other) in [(B, C), (C, B)] {
        for (first, second) in [(0, 0), (0, 1), (1, 1)] {
            let mut world = an_order_that_is_pending()?;
            world.cluster.cut_power(down);
            commit(&mut world, "paid")?;
            ends[first](&mut world, &[A, other])?;
            for _ in 0..2 {
                boot(&mut world, A)?;
                world.run_for(A_MOMENT)?;
                ends[second](&mut world, &[A])?;
            }
            [A, other].into_iter().for_each(|host| world.cluster.start(host));
            assert_eq!(status(&mut world)?, "paid");
            world.recover_and_judge()?;
        }
    }
    Ok(())
}

enum Loss {
    OldCopy,
    Everything,
}

fn the_trap(set_c_aside: fn(&mut World), loss: Loss) -> Judgement {
    let mut world = an_order_that_is_pending()?;
    set_c_aside(&mut world);
    let copy = world.cluster.copy_disk(A);
    commit(&mut world, "paid")?;
    world.run_for(A_MOMENT)?;
    match loss {
        Loss::OldCopy => world.cluster.put_back(A, &copy),
        Loss::Everything => world.cluster.wipe_disk(A),
    }
    only_b_knows(world)
}

fn stopped(world: &mut World) {
    world.cluster.kill(C);
}

/// What is sent to it piles up in its sockets, so its partition's entries are kept from it too.
fn paused(world: &mut World) {
    lagging(world);
    world.cluster.pause(C);
}
