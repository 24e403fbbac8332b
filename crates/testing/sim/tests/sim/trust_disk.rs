//! An operator trusts a disk that did forget. What it forgot may be lost, but the replicas must
//! come to agree, and nothing that is acknowledged afterwards may be lost.

use std::time::Duration;

use kore_control::{GroupId, MetadataChange, NodeState};
use kore_model::{Batch, Key, NodeId, Request, RequestId, Response};
use kore_sim::{CALL_TIMEOUT, Delivery, FOR_EVER, HostId, Judgement, Shape, TABLE, World};

use crate::trusted::{
    A, A_MOMENT, B, C, GROUP, LARGE_LOG, MANY, SMALL_LOG, create, epoch, go_on_without_b,
    has_left_probation, is_blank, leave_c_behind, lose_saved_map, row, term, trust, world,
    world_of, write,
};

#[test]
fn a_replica_that_returns_with_a_longer_committed_log_gives_it_up() -> Judgement {
    b_returns(LARGE_LOG, 20, 5)
}

#[test]
fn a_replica_that_returns_with_a_shorter_committed_log_gives_it_up() -> Judgement {
    b_returns(LARGE_LOG, 20, 60)
}

#[test]
fn a_replica_that_returns_behind_the_leaders_log_gives_up_its_events_too() -> Judgement {
    b_returns(SMALL_LOG, MANY, 2 * MANY)
}

fn b_returns(log_bytes: u64, lost: usize, kept: usize) -> Judgement {
    let mut world = world(3, log_bytes)?;
    let copy = leave_c_behind(&mut world)?;
    write(&mut world, "lost", lost)?;
    go_on_without_b(&mut world, &copy)?;
    write(&mut world, "kept", kept)?;
    world.converge()?;

    // What B gave up is still in its write-ahead log, and must not come back from there.
    world.cluster.cut_power(B);
    world.converge()?;
    world.cluster.kill(A);
    assert_eq!(row(&mut world)?.value, "kept");
    Ok(())
}

/// As in figure 8 of the Raft paper, the trusted log has entries of a later term in place of B's
/// last commit, and goes on past it. Restoring every disk is the shortest way to such a pair of
/// logs.
#[test]
fn a_replica_whose_last_commit_is_below_the_end_of_the_trusted_log_gives_it_up() -> Judgement {
    for log_bytes in [LARGE_LOG, SMALL_LOG] {
        let mut world = world(3, log_bytes)?;
        let copies = [A, B, C].map(|host| (host, world.cluster.copy_disk(host)));
        // A follower writes its commit index down along with a later entry.
        for _ in 0..3 {
            write(&mut world, "lost", 1)?;
            world.run_for(A_MOMENT)?;
        }
        let diverged = world.cluster.copy_disk(B);
        // Without a reboot, each machine would show its node that the disk is old.
        [A, B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
        copies.iter().for_each(|(host, copy)| world.cluster.put_back(*host, copy));
        [A, B, C].into_iter().for_each(|host| world.cluster.start(host));
        write(&mut world, "kept", MANY)?;

        [A, B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
        trust(&mut world, [A, C])?;
        write(&mut world, "kept", 1)?;
        world.cluster.put_back(B, &diverged);
        world.converge()?;
    }
    Ok(())
}

/// An earlier epoch is ahead of the clocks, so the same copies begin the same epoch both times.
#[test]
fn copies_that_are_trusted_twice_with_the_clocks_behind_come_to_agree() -> Judgement {
    for (first, second) in [(5, 20), (20, 5), (5, 5), (MANY, 2 * MANY)] {
        let mut world = world(3, SMALL_LOG)?;
        [A, B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
        trust(&mut world, [A, C])?;
        [A, C].into_iter().for_each(|host| world.cluster.set_clock(host, 3_600_000));
        world.expect("A has left probation", |it| has_left_probation(it, A))?;
        [A, C].into_iter().for_each(|host| world.cluster.set_clock(host, 0));
        world.converge()?;

        let copies = [A, C].map(|host| (host, world.cluster.copy_disk(host)));
        let next_epoch = epoch(&mut world, A) + 1;
        for (value, times) in [("once", first), ("twice", second)] {
            [A, B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
            copies.iter().for_each(|(host, copy)| world.cluster.put_back(*host, copy));
            trust(&mut world, [A, C])?;
            write(&mut world, value, times)?;
            assert_eq!(epoch(&mut world, A), next_epoch, "the clock is not behind");
            world.converge()?;
        }
        for host in [A, B, C] {
            world.cluster.cut_power(host);
            world.converge()?;
        }
    }
    Ok(())
}

/// The partition and the control group have moved off A and B, whose old disks are then trusted
/// behind a network cut. C is an old replica and a new one, so it may be on either side.
#[test]
fn old_and_new_replicas_that_both_form_majorities_come_to_agree() -> Judgement {
    let sides: [(&[HostId], &[HostId]); 3] =
        [(&[A, B], &[A, B]), (&[A, B], &[A, B, C]), (&[A, B, C], &[A, B, C])];
    for (seed, (trusted, side)) in (0..12).zip(sides.into_iter().cycle()) {
        let mut world = world_of(Shape { churns: true, ..Shape::plain(6, 1) }, seed)?;
        let copies = Vec::from_iter(trusted.iter().map(|&it| (it, world.cluster.copy_disk(it))));
        let leavers = [A, B].map(|host| world.cluster[host].node().expect("it is an initial node"));
        for node in leavers {
            world.alter_cluster(
                MetadataChange::SetNodeState { node, state: NodeState::Draining },
                CALL_TIMEOUT,
            )?;
        }
        let has_moved = |world: &mut World| {
            leavers.iter().all(|node| !world.cluster.map().holders().contains(node))
        };
        assert!(world.run_until(6 * CALL_TIMEOUT, has_moved)?);
        write(&mut world, "moved", 5)?;

        for other in world.cluster.hosts().filter(|it| !side.contains(it)) {
            side.iter().for_each(|&host| world.cluster.network.cut(host, other));
        }
        copies.iter().for_each(|(host, copy)| world.cluster.put_back(*host, copy));
        // C would tell A and B of the move, or end their probation with no need of trust.
        world.cluster.pause(C);
        world.run_for(A_MOMENT)?;
        trust(&mut world, [A, B])?;
        world.expect("each side has a leader", |world| {
            let leaders = world.cluster.leaders(GROUP);
            leaders.len() > 1 && [A, B].contains(&leaders[0])
        })?;
        world.cluster.resume(C);
        if trusted.contains(&C) {
            world.cluster.start(C);
            world.cluster.trust_disk(C);
            world.run_for(10 * A_MOMENT)?;
        }
        // Where the old side has a control leader, this decides whose map wins.
        if seed % 2 == 0 {
            let leader = world.cluster.leaders(GroupId::Control)[0];
            world.cluster.alter_cluster(
                leader,
                seed,
                MetadataChange::CreateTable { name: "cut".into() },
            );
        }
        world.run_for(10 * A_MOMENT)?;
        world.converge()?;
    }
    Ok(())
}

/// A and C are known to be old copies, so they wait though B answers. B has run all along, or has
/// restarted and is trusted last.
#[test]
fn trusted_disks_yield_to_a_longer_log_that_they_can_reach() -> Judgement {
    for has_restarted in [false, true] {
        let mut world = put_back_all_but_b()?;
        if has_restarted {
            world.cluster.cut_power(B);
            world.cluster.start(B);
        }
        trust(&mut world, [A, C])?;
        world.run_for(10 * A_MOMENT)?;
        if has_restarted {
            trust(&mut world, [B])?;
        }
        world.converge()?;
        assert_eq!(row(&mut world)?.value, "paid");
    }
    Ok(())
}

/// B's heartbeats arrive, but its first responses come only after the command.
#[test]
fn trusted_disks_first_hear_a_node_that_is_running() -> Judgement {
    let mut world = put_back_all_but_b()?;
    world.cluster.network.intercept(|it| match it.envelope.group() {
        GROUP if it.from == NodeId(2) => Delivery::Drop,
        _ => Delivery::Pass,
    });
    trust(&mut world, [A, C])?;
    world.run_for(5 * A_MOMENT)?;
    world.converge()?;
    assert_eq!(row(&mut world)?.value, "paid");
    Ok(())
}

/// B dies before it is elected, so A and C go on without it after all.
#[test]
fn trusted_disks_go_on_if_the_longer_log_falls_silent() -> Judgement {
    let mut world = put_back_all_but_b()?;
    world.cluster.cut_power(B);
    world.cluster.start(B);
    trust(&mut world, [A, C])?;
    world.run_for(10 * A_MOMENT)?;
    assert_eq!(world.cluster.leaders(GROUP), []);
    world.cluster.cut_power(B);
    write(&mut world, "kept", 1)?;
    world.converge()?;
    assert_eq!(row(&mut world)?.value, "kept");
    Ok(())
}

fn put_back_all_but_b() -> Judgement<World> {
    let mut world = world(3, LARGE_LOG)?;
    let copies = [A, C].map(|host| (host, world.cluster.copy_disk(host)));
    write(&mut world, "paid", 5)?;
    world.run_for(A_MOMENT)?;
    copies.iter().for_each(|(host, copy)| world.cluster.put_back(*host, copy));
    Ok(world)
}

/// C needs a snapshot, and asks B first. B has heard no leader, and its checkpoint has a lost row.
#[test]
fn no_snapshot_is_taken_from_a_replica_that_has_diverged() -> Judgement {
    let mut world = world(3, SMALL_LOG)?;
    world.cluster.kill(C);
    write(&mut world, "shared", 2 * MANY)?;
    let copy = leave_c_behind(&mut world)?;
    let batch = Batch::new().with_id(RequestId::undated("lost".into(), FOR_EVER));
    world.call(Request::Batch(batch.put(Key::new(TABLE, "lost"), "v")), CALL_TIMEOUT)?;
    write(&mut world, "lost", 2 * MANY)?;
    go_on_without_b(&mut world, &copy)?;
    world.expect("A leads", |world| world.cluster.leaders(GROUP) == [A])?;
    world.cluster.network.cut(A, B);
    world.cluster.start(B);

    let keys = |world: &mut World, host| {
        world.cluster.status(host).iter().find(|it| it.group == GROUP).map(|it| it.keys)
    };
    let has_lost_row = world.run_until(CALL_TIMEOUT, |world| keys(world, C) == Some(2))?;
    assert!(!has_lost_row, "C has taken B's checkpoint");
    assert_eq!(keys(&mut world, B), Some(2), "B did not have the lost row");
    write(&mut world, "kept", 1)?;
    world.converge()
}

/// A lone voter has no peer to show it that its disk is old, so it goes on where disks are always trusted.
#[test]
fn a_lone_control_voter_on_an_old_disk_gives_out_no_version_twice() -> Judgement {
    for hears_b in [false, true] {
        let mut world = world_of(Shape { initial_nodes: 1, ..Shape::plain(2, 1) }, 0)?;
        assert_eq!(world.cluster.map().control.holders().count(), 1);
        world.alter_cluster(MetadataChange::TrustDisks(true), CALL_TIMEOUT)?;
        world.run_for(A_MOMENT)?;
        let copy = world.cluster.copy_disk(A);
        (0..3).try_for_each(|table| create(&mut world, &format!("earlier-{table}")))?;
        world.run_for(A_MOMENT)?;
        let earlier = world.cluster.map().clone();
        // Without a reboot, the machine would show it.
        world.cluster.cut_power(A);
        world.cluster.put_back(A, &copy);
        if !hears_b {
            world.cluster.network.cut(A, B);
        }
        world.cluster.start(A);
        world.expect("A leads", |it| it.cluster.leaders(GroupId::Control) == [A])?;
        world.run_for(A_MOMENT)?;
        world.cluster.alter_cluster(A, 1, MetadataChange::CreateTable { name: "later".into() });
        world.run_for(A_MOMENT)?;
        world.converge()?;
        // The first try began the epoch, and was refused because the partition had yet to answer.
        create(&mut world, "later")?;

        let tables = &world.cluster.map().catalog.tables;
        assert!(earlier.catalog.tables.values().all(|id| *id != tables["later"]));
        assert_eq!(tables.contains_key("earlier-2"), hears_b);
    }
    Ok(())
}

/// A and B went through terms that C never heard of, and that A has forgotten.
#[test]
fn no_term_is_used_twice() -> Judgement {
    let mut world = world(3, LARGE_LOG)?;
    let copy = leave_c_behind(&mut world)?;
    for _ in 0..3 {
        world.cluster.pause(B);
        world.run_for(10 * A_MOMENT)?;
        world.cluster.resume(B);
        write(&mut world, "lost", 1)?;
    }
    let forgotten = term(&mut world, B);
    go_on_without_b(&mut world, &copy)?;
    write(&mut world, "kept", 1)?;
    assert!(term(&mut world, A) > forgotten);
    world.converge()
}

/// A client may still hold the version of a lost write, and compare-and-set with it.
#[test]
fn no_version_is_given_out_twice() -> Judgement {
    let mut world = world(3, LARGE_LOG)?;
    let copy = leave_c_behind(&mut world)?;
    write(&mut world, "lost", 5)?;
    let lost = row(&mut world)?.version;
    go_on_without_b(&mut world, &copy)?;
    write(&mut world, "kept", 1)?;
    assert!(row(&mut world)?.version > lost);
    Ok(())
}

#[test]
fn a_checkpoint_that_is_newer_than_the_log_is_kept_and_takes_writes() -> Judgement {
    let mut world = world(1, SMALL_LOG)?;
    let copy = world.cluster.copy_disk(A);
    write(&mut world, "saved", MANY)?;
    world.cluster.put_back_log(A, &copy);
    world.cluster.start(A);
    world.cluster.trust_disk(A);

    assert_eq!(row(&mut world)?.value, "saved");
    write(&mut world, "kept", 1)?;
    assert_eq!(row(&mut world)?.value, "kept");
    world.converge()
}

/// Damage early in the log loses its truncation points, and the names of the tables.
#[test]
fn a_lone_node_takes_writes_wherever_damage_cut_its_log() -> Judgement {
    let mut cuts = 0;
    for place in 0..32 {
        let mut world = world(1, SMALL_LOG)?;
        write(&mut world, "saved", MANY)?;
        world.cluster.kill(A);
        let disk = &world.cluster[A].disk;
        let mut segments = disk.files();
        segments.retain(|(path, _)| path.ends_with(".wal"));
        let (path, size) = &segments[place * (segments.len() - 2) / 32];
        (4096..*size).step_by(512).for_each(|byte| disk.flip_bit(path, 8 * byte));
        // The oldest files have been trimmed, and wait to be used again.
        if !world.cluster.copy_disk(A).shows_damage() {
            continue;
        }
        cuts += 1;
        world.cluster.start(A);
        world.run_for(A_MOMENT)?;
        world.cluster.trust_disk(A);

        // A node that has lost its record of the time first waits ten seconds for a peer's.
        let serves = |world: &mut World| world.cluster.status(A).iter().all(|it| it.serving);
        assert!(world.run_until(2 * CALL_TIMEOUT, serves)?, "at {place}, it does not serve");
        create(&mut world, "new")?;
        let (key, id) = (Key::new("new", "k"), RequestId::undated("again".into(), FOR_EVER));
        let put = Request::Batch(Batch::new().with_id(id).put(key.clone(), "v"));
        let response = world.call(put, CALL_TIMEOUT)?;
        assert!(matches!(response, Response::Final(Ok(_))), "at {place}: {response:?}");
        let response = world.call(Request::Get(key), CALL_TIMEOUT)?;
        assert!(matches!(response, Response::Row(Some(_))), "at {place}: {response:?}");
    }
    assert!(cuts >= 16, "only {cuts} logs were cut");
    Ok(())
}

/// B's map has had more changes than the one that A and C go on from.
#[test]
fn a_map_from_the_lost_log_does_not_replace_a_later_one() -> Judgement {
    let mut world = world(3, LARGE_LOG)?;
    let copy = leave_c_behind(&mut world)?;
    (0..5).try_for_each(|table| create(&mut world, &format!("lost-{table}")))?;
    let lost = world.cluster.map().catalog.tables.clone();
    go_on_without_b(&mut world, &copy)?;
    create(&mut world, "kept")?;
    world.converge()?;

    let kept = world.cluster.map().catalog.table(&"kept".into()).expect("it was acknowledged");
    assert!(lost.values().all(|id| *id != kept), "it would find the rows of a lost table");
    Ok(())
}

/// A fourth node has the newest map, and gives it to A and C, whose control logs lack it.
#[test]
fn a_map_that_outlives_its_log_is_kept() -> Judgement {
    let mut world = world(4, LARGE_LOG)?;
    let copy = leave_c_behind(&mut world)?;
    create(&mut world, "remembered")?;
    go_on_without_b(&mut world, &copy)?;
    create(&mut world, "kept")?;
    world.converge()?;

    for name in ["remembered", "kept"] {
        assert!(world.cluster.map().catalog.table(&name.into()).is_ok(), "{name} is gone");
    }
    Ok(())
}

/// A's log says that it votes. Its checkpoint is newer, and says that the partition has moved off it.
#[test]
fn a_trusted_replica_whose_checkpoint_has_it_removed_takes_writes() -> Judgement {
    // It is chance whether A or B campaigns first.
    (0..6).try_for_each(trust_a_replica_whose_checkpoint_has_it_removed)
}

fn trust_a_replica_whose_checkpoint_has_it_removed(seed: u64) -> Judgement {
    let mut world = world_of(Shape { churns: true, ..Shape::plain(4, 1) }, seed)?;
    let copies = [A, B].map(|host| world.cluster.copy_disk(host));
    let node = world.cluster[A].node().expect("it is an initial node");
    let drain = MetadataChange::SetNodeState { node, state: NodeState::Draining };
    world.alter_cluster(drain, CALL_TIMEOUT)?;
    world.expect("the partition has moved off A", |world| {
        let replicas = world.cluster.status(A);
        replicas.iter().any(|it| it.group == GROUP && !it.voters.contains(&node))
    })?;
    // The control group never finishes the move, so A keeps its replica until it has checkpointed it.
    world.cluster.network.intercept(|packet| match packet.envelope.group() {
        GroupId::Control => Delivery::Drop,
        _ => Delivery::Pass,
    });
    world.run_for(Duration::from_secs(125))?;

    world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
    world.cluster.network.heal();
    world.cluster.put_back_log(A, &copies[0]);
    lose_saved_map(&world, A);
    world.cluster.put_back(B, &copies[1]);
    trust(&mut world, [A, B])?;
    world.run_for(3 * CALL_TIMEOUT)?;
    write(&mut world, "kept", 1)?;
    world.converge()
}

/// The whole control group goes back to old disks, which nobody can notice, and gives out a version
/// again. D has the first map of that version. Either no later change is made, or one is.
#[test]
fn two_maps_of_one_version_do_not_stay_different() -> Judgement {
    const D: HostId = HostId(3);
    let map_of = |world: &World, host: HostId| world.cluster[host].process().unwrap().map.clone();
    for is_changed_again in [false, true] {
        let mut world = world(4, LARGE_LOG)?;
        let copies = [A, B, C].map(|host| (host, world.cluster.copy_disk(host)));
        world.cluster.may_reuse_map_versions = true;
        create(&mut world, "lost")?;
        world.run_for(A_MOMENT)?;
        world.cluster.network.intercept(|packet| match packet.envelope.is_broadcast() {
            true => Delivery::Drop,
            false => Delivery::Pass,
        });
        // Without a reboot, each machine would show its node that the disk is old.
        [A, B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
        copies.iter().for_each(|(host, copy)| world.cluster.put_back(*host, copy));
        [A, B, C].into_iter().for_each(|host| world.cluster.start(host));
        create(&mut world, "kept")?;
        let leader = world.cluster.leaders(GroupId::Control)[0];
        assert_eq!(map_of(&world, leader).version, map_of(&world, D).version);
        assert_ne!(map_of(&world, leader), map_of(&world, D));

        world.cluster.network.heal();
        if is_changed_again {
            create(&mut world, "later")?;
        }
        world.run_for(Duration::from_secs(5))?;
        for host in [A, B, C, D] {
            assert_eq!(map_of(&world, host), map_of(&world, leader), "on {host}");
            assert!(map_of(&world, host).catalog.tables.contains_key("kept"));
        }
    }
    Ok(())
}

/// B has diverged, and A cannot verify C's copy because its log was cut behind a checkpoint that has
/// no term history. Both discard their copies. Neither has acknowledged anything to A, so they have
/// broken no promise.
#[test]
fn the_trusted_node_can_restart_while_the_others_start_over() -> Judgement {
    let shape = Shape { log_bytes: SMALL_LOG, segment_bytes: 4096, ..Shape::plain(3, 1) };
    let mut world = world_of(shape, 0)?;
    // A founder with an empty log takes itself for a voter, and so is not counted as incomplete.
    for host in [B, C] {
        world.cluster.wipe_disk(host);
        world.converge()?;
    }
    world.run_for(10 * A_MOMENT)?;
    let copy = world.cluster.copy_disk(A);
    write(&mut world, "shared", 5)?;
    world.run_for(A_MOMENT)?;
    // C saves its commit index with this entry, which may reach it after the answer.
    write(&mut world, "shared", 1)?;
    world.run_for(A_MOMENT)?;
    world.cluster.kill(C);
    world.cluster.network.cut(A, B);
    world.run_for(10 * A_MOMENT)?;
    world.cluster.network.heal();
    write(&mut world, "saved", MANY)?;
    world.run_for(A_MOMENT)?;
    // The checkpoint that A keeps lacks these, however late it was taken.
    let checkpointed = world.cluster.copy_disk(A);
    for _ in 0..3 {
        write(&mut world, "lost", 1)?;
        world.run_for(A_MOMENT)?;
    }
    world.cluster.cut_power(B);
    world.cluster.put_back(A, &checkpointed);
    world.cluster.put_back_log(A, &copy);
    [A, B, C].into_iter().for_each(|host| world.cluster.strip_term_histories(host));
    trust(&mut world, [A, C])?;

    // Neither gets its snapshot before A restarts, as when they wait for their turn to transfer.
    for host in [C, B] {
        world.cluster.start(host);
        world.expect("it has started over", |world| is_blank(world, host))?;
        world.cluster.set_memory_room(host, kore_node::MemoryRoom::NONE);
    }
    world.cluster.cut_power(A);
    world.run_for(A_MOMENT)?;
    world.converge()
}

/// B's old copy is from when it had discarded its log. Only A and B had the last write, and both are
/// known to have lost data, so the group must wait for an operator.
#[test]
fn an_old_copy_of_a_replica_that_was_starting_over_counts_as_lost() -> Judgement {
    let mut world = world(3, LARGE_LOG)?;
    let copy = leave_c_behind(&mut world)?;
    for _ in 0..3 {
        write(&mut world, "lost", 1)?;
        world.run_for(A_MOMENT)?;
    }
    go_on_without_b(&mut world, &copy)?;
    write(&mut world, "saved", 1)?;
    world.cluster.start(B);
    world.expect("B has started over", |world| is_blank(world, B))?;
    world.cluster.isolate(B);
    world.run_for(A_MOMENT)?;
    assert!(is_blank(&mut world, B));
    let blank = world.cluster.copy_disk(B);
    world.converge()?;

    let copy = leave_c_behind(&mut world)?;
    write(&mut world, "kept", 1)?;
    world.cluster.put_back(A, &copy);
    world.cluster.put_back(B, &blank);
    [A, B, C].into_iter().for_each(|host| world.cluster.start(host));
    world.run_for(CALL_TIMEOUT)?;
    assert_eq!(world.cluster.leaders(GROUP), []);
    Ok(())
}
