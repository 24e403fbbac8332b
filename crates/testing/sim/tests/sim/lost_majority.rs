//! A majority is gone for good, and an operator recovers from what is left. Where the survivors have
//! everything, the oracle checks that nothing is lost.

use std::collections::BTreeSet;
use std::time::Duration;

use kore_control::{
    GroupId, MetadataChange, NodeState, RecoveryBlocked, RecoveryPlan, SurvivorReport,
};
use kore_model::{
    Batch, Event, Key, LogIndex, NodeId, PartitionId, RaftGroupId, RecoveryStatus, Request,
    RequestId, Response, Term,
};
use kore_sim::lost_majority::{plan, recover};
use kore_sim::{
    CALL_TIMEOUT, Delivery, DiskDamage, FOR_EVER, HostId, Judgement, STREAM, Shape, TABLE, World,
};

const A: HostId = HostId(0);
const B: HostId = HostId(1);
const C: HostId = HostId(2);
const A_WHILE: Duration = Duration::from_secs(3);
const CHECKPOINT_PERIOD_MAX: Duration = Duration::from_secs(120);

/// A founded the partition alone, gave it up, and is about to get it back. B's log has lost the
/// partition, but its checkpoint has every row.
#[test]
fn a_sole_founder_with_an_empty_log_does_not_start_its_partition_again() -> Judgement {
    a_sole_founder_returns(0)
}

#[test]
fn a_founder_remembers_through_restarts_that_it_has_returned() -> Judgement {
    a_sole_founder_returns(2)
}

fn a_sole_founder_returns(restarts: usize) -> Judgement {
    const D: HostId = HostId(3);
    let mut world = World::new(Shape { churns: true, spares: 3, ..Shape::plain(1, 1) }, 0)?;
    let set_state = |world: &mut World, host, state| {
        let node = world.cluster[host].node().expect("it has joined");
        world.alter_cluster(MetadataChange::SetNodeState { node, state }, CALL_TIMEOUT)
    };
    world.cluster.put_in_service(B);
    world.expect("B has joined", |world| world.cluster[B].process().is_some())?;
    let copy = world.cluster.copy_disk(B);
    for host in [C, D] {
        world.cluster.put_in_service(host);
        world.run_for(A_WHILE)?;
    }
    set_state(&mut world, A, NodeState::Draining)?;
    write(&mut world, 20)?;
    world.run_for(CHECKPOINT_PERIOD_MAX + 5 * A_WHILE)?;
    assert!(!world.cluster.map().placements[0].is_held_by(NodeId(1)));

    world.cluster.network.intercept(|packet| {
        let is_cut = packet.to == NodeId(1) && packet.envelope.group() != GroupId::Control;
        if is_cut { Delivery::Drop } else { Delivery::Pass }
    });
    set_state(&mut world, A, NodeState::Active)?;
    set_state(&mut world, D, NodeState::Draining)?;
    world.run_for(2 * A_WHILE)?;
    assert!(world.cluster.map().placements[0].is_held_by(NodeId(1)));
    for _ in 0..restarts {
        world.cluster.kill(A);
        world.cluster.start(A);
        world.run_for(A_WHILE)?;
    }
    world.accept_loss();
    [B, C, D].into_iter().for_each(|host| world.cluster.cut_power(host));
    world.cluster.put_back_log(B, &copy);
    world.cluster.network.heal();
    world.cluster.start(B);
    world.run_for(A_WHILE)?;

    recover(&mut world, &nodes([3, 4]))?;
    world.run_for(A_WHILE)?;
    let rows = |world: &mut World, host| -> u64 {
        world.cluster.status(host).iter().map(|replica| replica.keys).sum()
    };
    assert_eq!([A, B].map(|host| rows(&mut world, host)), [20, 20]);
    world.converge()
}

#[test]
fn a_complete_survivor_loses_nothing_and_empty_nodes_join_it() -> Judgement {
    let mut world = World::new(Shape { churns: true, ..Shape::plain(3, 4) }, 0)?;
    write(&mut world, 20)?;
    world.run_for(A_WHILE)?;
    for host in [B, C] {
        world.cluster.wipe_disk(host);
        world.cluster.start(host);
    }
    world.run_for(A_WHILE)?;
    assert!(recover(&mut world, &nodes([2, 3]))?.is_empty());
    world.expect("every group has three replicas again", |world| {
        world.cluster.map().groups().all(|(_, placement)| placement.replicas.len() == 3)
    })?;
    world.recover_and_judge()
}

#[test]
fn the_most_up_to_date_survivor_is_chosen() -> Judgement {
    for behind in [A, B] {
        let mut shape = Shape::plain(5, 2);
        shape.settings.replicas = 5;
        let mut world = World::new(shape, 0)?;
        world.cluster.kill(behind);
        write(&mut world, 20)?;
        world.run_for(A_WHILE)?;
        (2..5).for_each(|host| world.cluster.cut_power(HostId(host)));
        world.cluster.start(behind);
        world.run_for(A_WHILE)?;
        recover(&mut world, &nodes([3, 4, 5]))?;
        world.recover_and_judge()?;
    }
    Ok(())
}

/// Only A and B have the writes. Each log is damaged among them, and C is too far behind to help.
#[test]
fn two_damaged_logs_repair_each_other() -> Judgement {
    for places in [[1, 2], [2, 1]] {
        let mut world = World::new(Shape { segment_bytes: 1 << 20, ..Shape::plain(3, 2) }, 0)?;
        world.cluster.kill(C);
        let mut flips = Vec::new();
        for _ in 0..3 {
            write(&mut world, 10)?;
            flips.push([A, B].map(|host| flip_near_end(&world, host)));
        }
        let late = MetadataChange::CreateTable { name: "late".into() };
        world.alter_cluster(late, CALL_TIMEOUT)?;
        write(&mut world, 10)?;
        for host in [A, B] {
            world.cluster.kill(host);
            flips[places[host.0]][host.0].inflict(&world.cluster[host].disk);
        }
        [A, B, C].into_iter().for_each(|host| world.cluster.start(host));
        world.run_for(A_WHILE)?;
        assert!(world.cluster.status(C).iter().all(|it| it.recovery.has_lost_majority));

        recover(&mut world, &nodes([]))?;
        world.recover_and_judge()?;
        assert!(world.cluster[C].process().unwrap().map.catalog.tables.contains_key("late"));
    }
    Ok(())
}

/// The two go on as a majority of their own until they meet the survivor.
#[test]
fn lost_nodes_that_return_are_not_heard() -> Judgement {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    write(&mut world, 3)?;
    world.run_for(A_WHILE)?;
    [B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
    world.run_for(A_WHILE)?;
    recover(&mut world, &nodes([2, 3]))?;
    [B, C].into_iter().for_each(|host| world.cluster.start(host));
    write(&mut world, 3)?;
    world.run_for(A_WHILE)?;
    for host in [B, C] {
        assert!(world.cluster.status(host).iter().all(|it| it.waiting_for == [NodeId(1)]));
    }
    world.recover_and_judge()
}

#[test]
fn a_lost_disk_cannot_take_its_place_back_from_a_new_node() -> Judgement {
    let mut world = World::new(Shape { churns: true, ..Shape::plain(3, 1) }, 0)?;
    for host in [B, C] {
        world.cluster.unmount(host);
        world.cluster.start(host);
    }
    world.run_for(A_WHILE)?;
    recover(&mut world, &nodes([2, 3]))?;
    world.run_for(3 * A_WHILE)?;
    world.cluster.mount(B);
    world.cluster.start(B);
    world.run_for(3 * A_WHILE)?;
    assert!(
        world.cluster.map().is_retired(NodeId(2)) && !world.cluster.map().is_replaced(NodeId(2))
    );
    Ok(())
}

#[test]
fn the_map_outlives_every_replica_of_the_control_group() -> Judgement {
    let mut world = World::new(Shape::plain(7, 7), 0)?;
    write(&mut world, 20)?;
    world.run_for(A_WHILE)?;
    world.accept_loss();
    let lost = BTreeSet::from_iter(world.cluster.map().control.holders());
    lost.iter().for_each(|&node| world.cluster.cut_power(world.cluster.host_of(node)));
    world.run_for(A_WHILE)?;
    recover(&mut world, &lost)?;
    write(&mut world, 20)?;
    world.converge()
}

/// C gets a batch's Prepare, and nothing after it. Home then forgets the batch, as it is complete.
#[test]
fn a_batch_that_the_recovery_tears_is_listed_with_its_key() -> Judgement {
    let mut world = World::new(Shape::plain(5, 5), 0)?;
    world.accept_loss();
    // Partition 0 is on A, B and C. Partition 2 is on C and the other two.
    let catalog = world.cluster.map().catalog.clone();
    let key_on = |partition| {
        let keys = (0..).map(|number| Key::new(TABLE, format!("key/{number}")));
        keys.into_iter().find(|key| catalog.partition_of_key(&key.bytes).0 == partition).unwrap()
    };
    world.cluster.network.intercept(|packet| match packet.envelope.commit_message() {
        Some(message) if format!("{message:?}").starts_with("Resolve") => Delivery::Drop,
        _ => Delivery::Pass,
    });
    let batch = Batch::new().put(key_on(0), "torn").put(key_on(2), "torn");
    let batch = batch.with_id(RequestId::undated(world.history.next_id().label(0), FOR_EVER));
    let operation =
        world.history.begin(Request::Batch(Batch { home: Some(PartitionId(2)), ..batch }));
    world.begin_call(0, operation, CALL_TIMEOUT);
    world.run_for(A_WHILE)?;
    world.cluster.network.intercept(|packet| match packet.envelope.group() {
        GroupId::Data(RaftGroupId(0))
            if packet.to == NodeId(3) && packet.envelope.commit_message().is_none() =>
        {
            Delivery::Drop
        }
        _ => Delivery::Pass,
    });
    world.run_for(A_WHILE)?;
    [A, B].into_iter().for_each(|host| world.cluster.cut_power(host));
    world.cluster.network.heal();
    world.run_for(A_WHILE)?;

    let batches: Vec<_> = recover(&mut world, &nodes([1, 2]))?.into_values().collect();
    let mut row = |key| world.call(Request::Get(key), CALL_TIMEOUT);
    assert!(matches!(
        [row(key_on(0))?, row(key_on(2))?],
        [Response::Row(None), Response::Row(Some(_))]
    ));
    assert!(batches.len() == 1 && batches[0].is_in_doubt(), "{batches:?}");
    assert!(batches[0].writes.iter().map(|(_, key)| key).eq([&key_on(0).bytes]));
    world.converge()
}

#[test]
fn no_plan_passes_over_a_node_that_may_have_more() -> Judgement {
    let mut shape = Shape::plain(5, 1);
    shape.settings.replicas = 5;
    let mut world = World::new(shape, 0)?;
    (1..5).for_each(|host| world.cluster.cut_power(HostId(host)));
    let mut why = |lost| plan(&mut world, &lost).unwrap_err().to_string();
    let silent = RecoveryBlocked::Silent { node: NodeId(2), group: RaftGroupId(0).into() };
    assert_eq!(why(nodes([3, 4, 5])), silent.to_string());
    assert_eq!(why(nodes([1, 2])), RecoveryBlocked::StillAnswers(NodeId(1)).to_string());
    Ok(())
}

/// The operator is so quick that the leader has yet to notice that it is alone.
#[test]
fn a_leader_that_has_just_lost_its_majority_does_not_hide_that() -> Judgement {
    let mut world = World::new(Shape { segment_bytes: 1 << 20, ..Shape::plain(3, 1) }, 0)?;
    let group = RaftGroupId(0).into();
    write(&mut world, 10)?;
    let leader = world.cluster.leaders(group)[0];
    let followers = [A, B, C].into_iter().filter(|&host| host != leader);
    let flips: Vec<_> = followers.map(|host| (host, flip_near_end(&world, host))).collect();
    write(&mut world, 10)?;
    for (host, flip) in flips {
        world.cluster.kill(host);
        flip.inflict(&world.cluster[host].disk);
        world.cluster.start(host);
    }
    world.run_for(Duration::from_millis(50))?;
    assert!(world.cluster.status(leader).iter().any(|it| it.group == group && it.serving));
    assert!(plan(&mut world, &nodes([]))?.rebuilds.contains_key(&group));
    recover(&mut world, &nodes([]))?;
    world.recover_and_judge()
}

/// The operator took two nodes for lost, and they came back before the order arrived.
#[test]
fn a_group_that_has_a_leader_ignores_an_order() -> Judgement {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    let group = RaftGroupId(0).into();
    let follower = if world.cluster.leaders(group) == [A] { B } else { A };
    let term =
        world.cluster.status(follower).into_iter().find(|it| it.group == group).unwrap().term;
    let order = kore_control::RebuildOrder { group, term, moves: 0, map_version: 0, lost: vec![] };
    world.cluster.rebuild(follower, order);
    write(&mut world, 3)?;
    world.run_for(A_WHILE)?;
    assert!(world.cluster.status(follower).iter().all(|it| it.term.0 < 1000));
    world.recover_and_judge()
}

/// C's vote elects a leader, which cannot commit for as long as C is restoring.
#[test]
fn a_leader_whose_quorum_is_restoring_obeys_an_order() -> Judgement {
    recover_while_c_restores(3, nodes([1]))
}

/// That follower has the leader's whole log, and a higher number.
#[test]
fn a_leader_whose_quorum_is_restoring_obeys_an_order_beside_a_complete_follower() -> Judgement {
    recover_while_c_restores(5, nodes([1, 5]))
}

fn recover_while_c_restores(replicas: u32, lost: BTreeSet<NodeId>) -> Judgement {
    let (mut shape, group) = (Shape::plain(replicas, 1), RaftGroupId(0).into());
    shape.settings.replicas = replicas;
    let mut world = World::new(Shape { segment_bytes: 8 << 10, log_bytes: 16 << 10, ..shape }, 0)?;
    world.cluster.kill(C);
    write(&mut world, 200)?;
    world.run_for(A_WHILE)?;
    world.cluster.network.intercept(|packet| match packet.envelope.snapshot_chunk_end() {
        Some(_) => Delivery::Drop,
        None => Delivery::Pass,
    });
    world.cluster.start(C);
    world.expect("C is restoring", |it| it.cluster.status(C).iter().any(|it| it.restoring))?;
    lost.iter().for_each(|&node| world.cluster.cut_power(world.cluster.host_of(node)));
    world.run_for(A_WHILE)?;
    let replica = world.cluster.status(B).into_iter().find(|it| it.group == group).unwrap();
    assert!(replica.leader == Some(NodeId(2)) && !replica.serving, "{replica:?}");

    recover(&mut world, &lost)?;
    write(&mut world, 3)?;
    world.recover_and_judge()
}

/// C has the state in memory when the others die, and its disk is slow to save that.
#[test]
fn a_survivor_with_an_unsaved_snapshot_is_rebuilt_once() -> Judgement {
    let shape = Shape { segment_bytes: 8 << 10, log_bytes: 16 << 10, ..Shape::plain(3, 1) };
    let shape = Shape { slice_bytes: 200, ..shape };
    let (mut world, group) = (World::new(shape, 0)?, RaftGroupId(0).into());
    let at_c = |world: &mut World| world.cluster.status(C).into_iter().find(|it| it.group == group);
    world.cluster.kill(C);
    write(&mut world, 200)?;
    world.run_for(A_WHILE)?;
    world.cluster.start(C);
    world.expect("C has the state", |it| at_c(it).is_some_and(|c| c.restoring && c.keys == 200))?;
    [A, B].into_iter().for_each(|host| world.cluster.cut_power(host));
    world.cluster[C].sync_micros = 100_000..100_001;
    world.expect("C has no leader", |it| at_c(it).is_some_and(|c| c.leader.is_none()))?;

    let (term, map) = (at_c(&mut world).unwrap().term, world.cluster.map().clone());
    let (moves, map_version) = (map.placements[0].moves, map.version);
    let lost = vec![NodeId(1), NodeId(2)];
    world.cluster.rebuild(C, kore_control::RebuildOrder { group, term, moves, map_version, lost });
    let is_rebuilding = |world: &mut World| at_c(world).unwrap().recovery.is_rebuilding;
    world.expect("the rebuild has begun", is_rebuilding)?;
    assert!(at_c(&mut world).unwrap().restoring);
    world.expect("the rebuild has ended", |world| !is_rebuilding(world))?;
    assert!(!at_c(&mut world).unwrap().restoring, "a plan would order the rebuild again");
    Ok(())
}

/// Replay ends before the last map, so the node falls back on the one with which it joined.
#[test]
fn a_survivor_keeps_what_it_has_gained_since_the_last_map_that_it_replays() -> Judgement {
    let (mut world, late) = world_with_a_late_member()?;
    world.cluster.hosts().for_each(|host| world.cluster.kill(host));
    let (copy, disk) = (world.cluster.copy_disk(late), &world.cluster[late].disk);
    let segments = disk.files().into_iter().filter(|(path, _)| path.ends_with(".wal"));
    let mut flips = segments.map(|(path, _)| DiskDamage::FlipBit { path, bit: 8 * 4096 });
    flips.find(|flip| copy.clone().damaged(flip).shows_damage()).unwrap().inflict(disk);
    world.cluster.start(late);
    world.run_for(A_WHILE)?;
    recover(&mut world, &nodes([1, 2]))?;
    world.recover_and_judge()
}

/// No map is left in the log, or beside it. If no block is left either, nor the record of how far it
/// was synced, it passes for one that is new.
#[test]
fn a_node_that_has_lost_its_map_deletes_nothing_until_a_peer_confirms_one() -> Judgement {
    for is_noticed in [false, true] {
        let (mut world, late) = world_with_a_late_member()?;
        let stream = (world.cluster.map().catalog.streams[STREAM].id, PartitionId(0));
        world.cluster.hosts().for_each(|host| world.cluster.kill(host));
        let disk = &world.cluster[late].disk;
        ["map", "map.copy", "synced"].into_iter().for_each(|path| disk.delete(path));
        for (path, size) in disk.files().into_iter().filter(|(path, _)| path.ends_with(".wal")) {
            match is_noticed {
                true => disk.delete(&path),
                false => (4096..size).step_by(512).for_each(|byte| disk.flip_bit(&path, 8 * byte)),
            }
        }
        // A second start must still have the doubt.
        for _ in 0..2 {
            world.cluster.kill(late);
            world.cluster.start(late);
            world.run_for(A_WHILE)?;
            assert!(world.cluster.status(late).is_empty());
            assert_eq!(world.cluster.stored(late, stream).1.0, 20);
            assert_eq!(world.cluster.has_sound_log(late), !is_noticed);
        }
        world.recover_and_judge()?;
    }
    Ok(())
}

#[test]
fn a_survivor_that_lacks_old_events_still_regains_three_replicas() -> Judgement {
    let mut world = World::new(Shape { churns: true, ..Shape::plain(3, 1) }, 0)?;
    write(&mut world, 20)?;
    world.run_for(CHECKPOINT_PERIOD_MAX + A_WHILE)?;
    [B, C].into_iter().for_each(|host| world.cluster.wipe_disk(host));
    world.cluster.kill(A);
    for (path, _) in world.cluster.event_files(A) {
        world.cluster.damage_events(A, &DiskDamage::Delete { path });
    }
    [A, B, C].into_iter().for_each(|host| world.cluster.start(host));
    world.run_for(A_WHILE)?;
    recover(&mut world, &nodes([2, 3]))?;
    world.run_for(3 * A_WHILE)?;
    let stream = (world.cluster.map().catalog.streams[STREAM].id, PartitionId(0));
    assert!(world.cluster.stored(A, stream).1.0 < 20);
    let voters = world.cluster.status(A).into_iter().map(|it| it.voters.len());
    assert_eq!(voters.collect::<Vec<_>>(), [3, 3]);
    Ok(())
}

/// The third node joins after the partition is placed. Its log has since been trimmed, and its
/// checkpoint has all the writes.
fn world_with_a_late_member() -> Judgement<(World, HostId)> {
    let shape = Shape { churns: true, spares: 1, ..Shape::plain(2, 1) };
    let mut world = World::new(Shape { segment_bytes: 8 << 10, log_bytes: 64 << 10, ..shape }, 0)?;
    let late = world.cluster.out_of_service().next().unwrap();
    world.cluster.put_in_service(late);
    world.cluster.start(late);
    world.run_for(A_WHILE)?;
    write(&mut world, 20)?;
    world.run_for(CHECKPOINT_PERIOD_MAX + A_WHILE)?;
    Ok((world, late))
}

/// The damaged replica has as much as the sound one, but knows only the group's first voters.
#[test]
fn a_plan_does_not_believe_the_voters_that_a_damaged_log_reports() -> Judgement {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    let (map, group) = (world.cluster.map().clone(), RaftGroupId(0).into());
    let report = |voters: &[u32], index, is_incomplete| SurvivorReport {
        term: Term(1),
        leader: None,
        voters: voters.iter().copied().map(NodeId).collect(),
        is_serving: false,
        is_restoring: false,
        is_on_probation: true,
        is_waiting: true,
        recovery: RecoveryStatus {
            last_entry: (Term(1), LogIndex(index)),
            is_incomplete,
            ..RecoveryStatus::default()
        },
    };
    // A leader that has only just lost its majority still serves, so the group seems to need no
    // election.
    for (index, best, is_serving) in [(9, 1, false), (10, 2, false), (9, 1, true), (10, 2, true)] {
        let sound = SurvivorReport { is_serving, ..report(&[1, 2, 3], 9, false) };
        let reports = [(1, sound), (2, report(&[1], index, true))];
        let reports = reports.map(|(node, it)| (NodeId(node), [(group, it)].into())).into();
        let plan = RecoveryPlan::new(&map, &reports, &nodes([3])).unwrap();
        assert_eq!(plan.rebuilds[&group].survivor, NodeId(best));
    }
    world.recover_and_judge()
}

fn nodes<const N: usize>(numbers: [u32; N]) -> BTreeSet<NodeId> {
    numbers.map(NodeId).into()
}

fn write(world: &mut World, times: usize) -> Judgement {
    for _ in 0..times {
        let label = world.history.next_id().label(0);
        let batch = Batch::new().with_id(RequestId::undated(label.clone(), FOR_EVER));
        let batch = batch.put(Key::new(TABLE, label.clone()), "v");
        let batch = batch.append(STREAM, Event::new(label.clone(), label));
        let response = world.call(Request::Batch(batch), CALL_TIMEOUT)?;
        assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    }
    Ok(())
}

/// A bit in one of the last flushes so far.
fn flip_near_end(world: &World, host: HostId) -> DiskDamage {
    let (copy, files) = (world.cluster.copy_disk(host), world.cluster[host].disk.files());
    let (path, size) = files.into_iter().find(|(path, _)| path.ends_with(".wal")).unwrap();
    let flip = |block: u64| DiskDamage::FlipBit { path: path.clone(), bit: 8 * 512 * block };
    let blocks: Vec<_> = (8..size / 512).collect();
    let noticed = blocks.partition_point(|&it| copy.clone().damaged(&flip(it)).shows_damage());
    flip(blocks[noticed - 1])
}
