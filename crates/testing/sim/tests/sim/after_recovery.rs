//! A recovery rebuilds each group once, from the newest map, and keeps all that is written later.

use std::collections::BTreeSet;
use std::time::Duration;

use kore_control::{GroupId, MetadataChange, PlacementChange, RebuildOrder, RecoveryStep};
use kore_model::{
    Batch, Event, Key, NodeId, PartitionId, RaftGroupId, Request, RequestId, Response,
};
use kore_sim::lost_majority::{plan, recover};
use kore_sim::{CALL_TIMEOUT, Delivery, FOR_EVER, HostId, Judgement, STREAM, Shape, TABLE, World};
use kore_storage::Disk;

const A: HostId = HostId(0);
const B: HostId = HostId(1);
const C: HostId = HostId(2);
const GROUP: GroupId = GroupId::Data(RaftGroupId(0));
const A_WHILE: Duration = Duration::from_secs(3);
const CHECKPOINT_PERIOD_MAX: Duration = Duration::from_secs(120);

/// The partition leaves A, is lost elsewhere, and begins again from nothing on A. Its write-ahead
/// log still has the old replica's entries. The new log is shorter than those, or longer.
#[test]
fn a_discarded_replica_does_not_come_back_in_place_of_a_rebuilt_one() -> Judgement {
    for writes in [0, 3, 60] {
        let mut world = world_with_one_replica()?;
        lose_the_partition_elsewhere(&mut world)?;
        write(&mut world, writes)?;
        restart_and_expect_rows(&mut world, writes, |_| {})?;
    }
    Ok(())
}

/// The same, but a power cut has undone the removal of the old replica's checkpoint.
#[test]
fn a_discarded_checkpoint_does_not_come_back_in_place_of_a_rebuilt_replica() -> Judgement {
    for writes in [0, 3, 60] {
        let mut world = world_with_one_replica()?;
        world.run_for(CHECKPOINT_PERIOD_MAX + A_WHILE)?;
        let old = world.cluster[A].disk.copy();
        lose_the_partition_elsewhere(&mut world)?;
        write(&mut world, writes)?;
        restart_and_expect_rows(&mut world, writes, |world| {
            let mut files = old.files().into_iter();
            let (path, size) = files.find(|(path, _)| path.starts_with("checkpoints/")).unwrap();
            let bytes = old.open(&path).unwrap().read(0, size as usize).unwrap();
            let file = world.cluster[A].disk.create(&path).unwrap();
            file.write_at(0, &bytes).unwrap();
        })?;
    }
    Ok(())
}

fn world_with_one_replica() -> Judgement<World> {
    let mut shape = Shape { log_bytes: 1 << 30, ..Shape::plain(3, 1) };
    shape.settings.replicas = 1;
    let mut world = World::new(shape, 0)?;
    write(&mut world, 20)?;
    assert_eq!(world.cluster.leaders(GROUP), [A]);
    Ok(world)
}

fn lose_the_partition_elsewhere(world: &mut World) -> Judgement {
    start_move(world, [3])?;
    world.alter_cluster(MetadataChange::FinishMoves(vec![(GROUP, 1)]), CALL_TIMEOUT)?;
    world.run_for(A_WHILE)?;
    assert!(world.cluster.status(A).iter().all(|it| it.group != GROUP));
    world.accept_loss();
    world.cluster.cut_power(C);
    world.run_for(A_WHILE)?;
    recover(world, &nodes([3]))?;
    assert_eq!(world.cluster.leaders(GROUP), [A]);
    Ok(())
}

fn restart_and_expect_rows(
    world: &mut World,
    rows: usize,
    meanwhile: impl Fn(&World),
) -> Judgement {
    world.run_for(A_WHILE)?;
    let stream = (world.cluster.map().catalog.streams[STREAM].id, PartitionId(0));
    let events = world.cluster.stored(A, stream);
    world.cluster.cut_power(A);
    meanwhile(world);
    world.cluster.start(A);
    world.run_for(A_WHILE)?;
    let replica = world.cluster.status(A).into_iter().find(|it| it.group == GROUP).unwrap();
    assert_eq!((replica.serving, replica.keys), (true, rows as u64));
    assert_eq!(world.cluster.stored(A, stream), events);
    world.converge()
}

/// The command plans again after each step.
#[test]
fn a_survivor_that_has_begun_to_rebuild_stays_the_chosen_one() -> Judgement {
    let mut world = world_with_two_survivors()?;
    world.cluster.network.intercept(|_| Delivery::Drop);
    let first = plan(&mut world, &nodes([3, 4, 5]))?.rebuilds[&GROUP].clone();
    world.cluster.rebuild(world.cluster.host_of(first.survivor), first.order);
    world.run_for(A_WHILE)?;
    assert_eq!(plan(&mut world, &nodes([3, 4, 5]))?.rebuilds[&GROUP].survivor, first.survivor);
    Ok(())
}

/// Two operators give their orders at once or one after the other, and the survivors may be unable
/// to reach each other for a long time.
#[test]
fn of_two_survivors_that_are_given_orders_only_one_rebuilds() -> Judgement {
    for group in [GROUP, GroupId::Control] {
        for (hosts, delay_ms, is_cut) in
            [([A, B], 0, true), ([A, B], 0, false), ([A, B], 1, false), ([B, A], 20, false)]
        {
            let mut world = world_with_two_survivors()?;
            let order = plan(&mut world, &nodes([3, 4, 5]))?.rebuilds[&group].order.clone();
            let orders = hosts.map(|host| {
                let replica = world.cluster.status(host).into_iter().find(|it| it.group == group);
                (host, RebuildOrder { term: replica.unwrap().term, ..order.clone() })
            });
            if is_cut {
                world.cluster.network.intercept(|_| Delivery::Drop);
            }
            for (host, order) in orders {
                world.cluster.rebuild(host, order);
                world.run_for(Duration::from_millis(delay_ms))?;
            }
            let mut alone = BTreeSet::new();
            for turn in 0..2000 {
                if turn == 1500 {
                    world.cluster.network.heal();
                }
                world.run_for(Duration::from_millis(10))?;
                for host in hosts {
                    let replicas = world.cluster.status(host);
                    let node = world.cluster[host].node().unwrap();
                    let is_alone =
                        replicas.iter().any(|it| it.group == group && it.voters == [node]);
                    alone.extend(is_alone.then_some(host));
                }
            }
            assert_eq!(alone.len(), 1, "{alone:?} went on as the only voter of {group}");
            recover(&mut world, &nodes([3, 4, 5]))?;
            world.recover_and_judge()?;
        }
    }
    Ok(())
}

/// A and B have every write, and the other three of five replicas are gone.
fn world_with_two_survivors() -> Judgement<World> {
    let mut shape = Shape::plain(5, 1);
    shape.settings.replicas = 5;
    let mut world = World::new(shape, 0)?;
    write(&mut world, 5)?;
    world.run_for(A_WHILE)?;
    (2..5).for_each(|host| world.cluster.cut_power(HostId(host)));
    world.run_for(A_WHILE)?;
    Ok(world)
}

/// C is the control group's survivor. It was down when the table was made, and all its neighbours
/// are lost. The operator gives the order as soon as C has started.
#[test]
fn a_recovery_keeps_a_table_that_only_distant_nodes_have_heard_of() -> Judgement {
    let mut world = World::new(Shape { has_few_neighbours: true, ..Shape::plain(8, 8) }, 0)?;
    world.run_for(A_WHILE)?;
    world.cluster.kill(C);
    world.run_for(A_WHILE)?;
    world.alter_cluster(MetadataChange::CreateTable { name: "refunds".into() }, CALL_TIMEOUT)?;
    world.run_for(A_WHILE)?;
    let lost = nodes([1, 2, 4, 5]);
    assert!(world.cluster.map().neighbours(NodeId(3)).is_subset(&lost));
    world.accept_loss();
    lost.iter().for_each(|&node| world.cluster.cut_power(world.cluster.host_of(node)));
    world.run_for(A_WHILE)?;
    world.cluster.start(C);
    world.run_for(Duration::from_millis(10))?;
    // This plan goes by C's own map, as one does that has reached no other node.
    if let Some(RecoveryStep::Rebuild(mut orders)) = plan(&mut world, &lost)?.next_step() {
        let order = orders.remove(&NodeId(3)).unwrap().remove(0);
        world.cluster.rebuild(C, RebuildOrder { map_version: 0, ..order });
    }

    recover(&mut world, &lost)?;
    world.converge()?;
    assert!(world.cluster[C].process().unwrap().map.catalog.tables.contains_key("refunds"));
    Ok(())
}

/// The lost control group had gone far beyond any version that the survivor can guess, and a node
/// that is away during the recovery has that map.
#[test]
fn a_lost_map_of_a_higher_version_does_not_undo_a_recovery() -> Judgement {
    let (survivor, absentee) = (HostId(5), HostId(6));
    let mut world = World::new(Shape::plain(7, 1), 0)?;
    world.run_for(A_WHILE)?;
    world.accept_loss();
    world.cluster.kill(survivor);
    world.alter_cluster(MetadataChange::Supersede(1 << 60), CALL_TIMEOUT)?;
    world.run_for(A_WHILE)?;
    assert!(world.cluster[absentee].process().unwrap().map.version > 1 << 60);
    world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
    world.cluster.start(survivor);
    world.run_for(A_WHILE)?;
    // A plan would wait for the absentee, so it is told that one more is lost than is fenced.
    let lost = nodes([1, 2, 3, 4, 5]);
    // The simulated clients would keep the lost map, so the fence is proposed directly.
    while let Some(RecoveryStep::Rebuild(orders)) =
        plan(&mut world, &nodes([1, 2, 3, 4, 5, 7]))?.next_step()
    {
        orders[&NodeId(6)].iter().for_each(|order| world.cluster.rebuild(survivor, order.clone()));
        world.run_for(A_WHILE)?;
    }
    world.cluster.alter_cluster(
        survivor,
        1,
        MetadataChange::DeclareLost(Vec::from_iter(lost.clone())),
    );
    world.run_for(A_WHILE)?;
    assert!(world.cluster[survivor].process().unwrap().map.version < 1 << 60);

    world.cluster.start(absentee);
    world.run_for(3 * A_WHILE)?;
    let [ours, theirs] =
        [survivor, absentee].map(|it| world.cluster[it].process().unwrap().map.clone());
    assert!(ours.lost == lost && ours == theirs, "{ours:?} and {theirs:?}");
    Ok(())
}

/// The same, but the absentee returns while the new control group waits for `trust-disk`. No leader
/// can then take the map past the lost one.
#[test]
fn a_lost_map_of_a_higher_version_does_not_keep_trust_from_taking_effect() -> Judgement {
    let [survivor, second, third, absentee] = [5, 6, 7, 8].map(HostId);
    let mut world = World::new(Shape::plain(9, 1), 0)?;
    world.run_for(A_WHILE)?;
    world.accept_loss();
    [survivor, second, third].into_iter().for_each(|host| world.cluster.kill(host));
    world.alter_cluster(MetadataChange::Supersede(1 << 60), CALL_TIMEOUT)?;
    world.run_for(A_WHILE)?;
    world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
    [survivor, second, third].into_iter().for_each(|host| world.cluster.start(host));
    world.run_for(A_WHILE)?;
    while let Some(RecoveryStep::Rebuild(orders)) =
        plan(&mut world, &nodes([1, 2, 3, 4, 5, 9]))?.next_step()
    {
        orders[&NodeId(6)].iter().for_each(|order| world.cluster.rebuild(survivor, order.clone()));
        world.run_for(A_WHILE)?;
    }
    let map = |world: &World| world.cluster[survivor].process().unwrap().map.clone();
    world.cluster.alter_cluster(
        survivor,
        1,
        MetadataChange::DeclareLost([1, 2, 3, 4, 5].map(NodeId).into()),
    );
    world.run_for(A_WHILE)?;
    let (group, after) = (GroupId::Control, map(&world).control.moves);
    let change = PlacementChange { group, after, to: [6, 7, 8].map(NodeId).into() };
    world.cluster.alter_cluster(survivor, 2, MetadataChange::StartMoves(vec![change]));
    world.run_for(A_WHILE)?;

    world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
    [survivor, second, absentee].into_iter().for_each(|host| world.cluster.start(host));
    world.run_for(2 * A_WHILE)?;
    assert_eq!(world.cluster.leaders(group), []);
    [survivor, second].into_iter().for_each(|host| world.cluster.trust_disk(host));
    world.run_for(3 * A_WHILE)?;
    assert_eq!(world.cluster.leaders(group).len(), 1);
    assert!(map(&world).version > 1 << 60 && map(&world).lost.len() == 5);
    Ok(())
}

/// The new replicas vote, and lack the old events. The old ones get no more entries, and so never
/// enter the epoch that the new ones begin. No disk has forgotten anything.
#[test]
fn trusting_disks_during_a_move_strands_no_events() -> Judgement {
    let shape = Shape { log_bytes: 64 << 10, segment_bytes: 4096, ..Shape::plain(6, 1) };
    let mut world = World::new(shape, 0)?;
    let (old, new) = ([A, B, C], [3, 4, 5].map(HostId));
    write(&mut world, 600)?;
    start_move(&mut world, [4, 5, 6])?;
    let stream = (world.cluster.map().catalog.streams[STREAM].id, PartitionId(0));
    let events = world.cluster.stored(A, stream);
    world.run_for(CHECKPOINT_PERIOD_MAX + A_WHILE)?;

    world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
    for host in new {
        let disk = &world.cluster[host].events_disk;
        disk.files().iter().for_each(|(path, _)| disk.delete(path));
    }
    for host in &new[..2] {
        world.cluster.start(*host);
        world.cluster.trust_disk(*host);
    }
    world.run_for(A_WHILE)?;
    assert!(!world.cluster.leaders(GROUP).is_empty());
    // The third must enter the epoch first, or it would fetch the events and pass them on.
    world.cluster.start(new[2]);
    world.cluster.trust_disk(new[2]);
    world.run_for(A_WHILE)?;
    old.into_iter().for_each(|host| world.cluster.start(host));
    world.run_for(3 * A_WHILE)?;
    for host in new {
        assert!(world.cluster.stored(host, stream) == events, "{host} lacks old events");
    }
    Ok(())
}

/// B and C are trusted on old disks, and the partition then moves. The new replicas lose the old
/// events. A returns, and has them, but it has diverged, and it gets no more entries.
#[test]
fn leaving_replicas_that_have_diverged_still_supply_the_events_that_are_shared() -> Judgement {
    let shape = Shape { log_bytes: 64 << 10, segment_bytes: 4096, ..Shape::plain(6, 1) };
    let mut world = World::new(shape, 0)?;
    let (old, new) = ([A, B, C], [3, 4, 5].map(HostId));
    write(&mut world, 600)?;
    world.run_for(CHECKPOINT_PERIOD_MAX + A_WHILE)?;
    let stream = (world.cluster.map().catalog.streams[STREAM].id, PartitionId(0));
    let events = world.cluster.stored(A, stream).0;
    let before = old.map(|host| (host, world.cluster.copy_disk(host)));
    write(&mut world, 5)?;
    world.run_for(A_WHILE)?;
    write(&mut world, 1)?;
    world.run_for(A_WHILE)?;
    let diverged = world.cluster.copy_disk(A);

    world.accept_loss();
    old.into_iter().for_each(|host| world.cluster.cut_power(host));
    before.iter().for_each(|(host, copy)| world.cluster.put_back(*host, copy));
    for host in [B, C] {
        world.cluster.start(host);
        world.cluster.trust_disk(host);
    }
    world.run_for(A_WHILE)?;
    start_move(&mut world, [4, 5, 6])?;
    world.run_for(CHECKPOINT_PERIOD_MAX + A_WHILE)?;
    [B, C].into_iter().for_each(|host| world.cluster.cut_power(host));
    world.cluster.put_back(A, &diverged);
    for host in new {
        world.cluster.cut_power(host);
        let disk = &world.cluster[host].events_disk;
        disk.files().iter().for_each(|(path, _)| disk.delete(path));
    }
    new.into_iter().for_each(|host| world.cluster.start(host));
    new.into_iter().for_each(|host| world.cluster.trust_disk(host));
    world.run_for(2 * A_WHILE)?;
    assert!(!world.cluster.leaders(GROUP).is_empty());
    world.cluster.start(A);
    world.run_for(3 * A_WHILE)?;
    for host in new {
        assert!(world.cluster.stored(host, stream).0 == events, "{host} lacks old events");
    }
    assert!(world.cluster.stored(A, stream).0 == events, "A may lend a lost event");
    Ok(())
}

fn start_move<const N: usize>(world: &mut World, to: [u32; N]) -> Judgement {
    let change = PlacementChange { group: GROUP, after: 0, to: to.map(NodeId).into() };
    world.alter_cluster(MetadataChange::StartMoves(vec![change]), CALL_TIMEOUT)?;
    world.run_for(2 * A_WHILE)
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
