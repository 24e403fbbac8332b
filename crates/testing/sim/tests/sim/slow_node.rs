//! Leaders leave a node that is much slower than its peers, and come back when it is well.
//! Nobody waits for the slowest replica meanwhile.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kore_control::GroupId;
use kore_model::{
    Batch, Bottleneck, Catalog, Key, NodeId, RaftGroupId, Request, RequestId, Response,
};
use kore_sim::{CALL_TIMEOUT, Delivery, FOR_EVER, HostId, Judgement, Packet, Shape, TABLE, World};

const A: HostId = HostId(0);
const PARTITIONS: u32 = 20;
const SLOW_SYNC_MICROS: Range<u64> = 150_000..151_000;
const SOON: Duration = Duration::from_secs(2);
const LONG: Duration = Duration::from_secs(20);

#[test]
fn leaders_leave_a_slow_disk_and_come_back_when_it_is_well() -> Judgement {
    for (nodes, has_planner) in [(3, false), (3, true), (10, true)] {
        let mut world = settled(nodes, has_planner)?;
        let sound = std::mem::replace(&mut world.cluster[A].sync_micros, SLOW_SYNC_MICROS);
        expect_demotion(&mut world, Bottleneck::Disk)?;

        world.cluster[A].sync_micros = sound;
        assert!(!world.run_until(LONG / 2, |world| led_by_a(world) > 0)?);
        assert!(world.run_until(LONG, |world| led_by_a(world) > 1)?);
        assert_eq!(world.cluster.slowness(A), None);
    }
    Ok(())
}

#[test]
fn leaders_leave_a_slow_link() -> Judgement {
    for nodes in [3, 10] {
        let mut world = settled(nodes, true)?;
        world.cluster.network.delays.insert(A, Duration::from_millis(60));
        expect_demotion(&mut world, Bottleneck::Link)?;
    }
    Ok(())
}

/// A has all the writes, and its link has a queue for three seconds.
#[test]
fn a_busy_node_with_a_full_link_sheds_cold_groups_singly_and_keeps_the_hot_one() -> Judgement {
    let mut world = settled(3, false)?;
    let catalog = Catalog::new(PARTITIONS);
    let mut keys = (0..).map(|it| Key::new(TABLE, format!("{it}")));
    let key = keys.find(|it| catalog.partition_of_key(&it.bytes).0 == 0).expect("there is no end");
    let write_for = |world: &mut World, ticks| -> Judgement {
        for _ in 0..ticks {
            for _ in 0..20 {
                let id = RequestId::undated(world.history.next_id().label(0), FOR_EVER);
                let batch = Batch::new().put(key.clone(), "paid").with_id(id);
                let operation = world.history.begin(Request::Batch(batch));
                world.send_copy(A, operation, CALL_TIMEOUT);
            }
            world.run_for(Duration::from_millis(10))?;
        }
        Ok(())
    };
    write_for(&mut world, 200)?;
    let mut counts = vec![led_by_a(&world)];
    world.cluster.network.delays.insert(A, Duration::from_millis(70));
    for _ in 0..7 {
        write_for(&mut world, 40)?;
        counts.push(led_by_a(&world));
    }
    world.cluster.network.heal();
    world.run_for(2 * SOON)?;
    assert!(counts.windows(2).all(|it| it[0] <= it[1] + 1), "{counts:?}");
    assert!(led_by_a(&world) + 2 <= counts[0], "{counts:?}");
    assert_eq!(world.cluster.leaders(RaftGroupId(0).into()), [A]);
    assert!(world.run_until(LONG, |world| led_by_a(world) == counts[0])?);
    Ok(())
}

#[test]
fn leaders_leave_both_of_two_slow_neighbours() -> Judgement {
    let mut world = settled(10, true)?;
    let slow = [A, HostId(1)];
    slow.into_iter().for_each(|host| world.cluster[host].sync_micros = SLOW_SYNC_MICROS);
    // A group has no leader in the middle of a transfer.
    let led = |world: &World, is_slow: bool| {
        let leaders = (0..PARTITIONS).flat_map(|it| world.cluster.leaders(RaftGroupId(it).into()));
        leaders.filter(|leader| slow.contains(leader) == is_slow).count()
    };
    assert!(world.run_until(2 * SOON, |world| led(world, false) == PARTITIONS as usize)?);
    assert!(!world.run_until(LONG, |world| led(world, true) > 0)?);
    world.recover()
}

/// The shards' connections that A dialled carry both ways, so only its system worker hears nothing.
#[test]
fn leaders_leave_a_node_whose_port_is_blocked_and_come_back() -> Judgement {
    expect_leaders_to_leave_a_while_blocked(|packet| packet.to)
}

/// The shards' connections that its peers dialled carry both ways, and A still hears every peer.
#[test]
fn leaders_leave_a_node_whose_own_dials_fail_and_come_back() -> Judgement {
    expect_leaders_to_leave_a_while_blocked(|packet| packet.from)
}

/// Drops the system workers' packets that have A at this end.
fn expect_leaders_to_leave_a_while_blocked(end: fn(&Packet) -> NodeId) -> Judgement {
    let mut world = settled(3, false)?;
    let node = world.cluster[A].node();
    world.cluster.network.intercept(move |packet| {
        let is_blocked = Some(end(packet)) == node && packet.envelope.group() == GroupId::Control;
        if is_blocked { Delivery::Drop } else { Delivery::Pass }
    });
    assert!(world.run_until(2 * SOON, |world| led_by_a(world) == 0)?);
    assert!(!world.run_until(LONG, |world| led_by_a(world) > 0)?);

    world.cluster.network.heal();
    assert!(world.run_until(LONG, |world| led_by_a(world) > 1)?);
    Ok(())
}

#[test]
fn leaders_leave_a_lossy_link() -> Judgement {
    let mut world = settled(3, true)?;
    world.cluster.report_packet_loss(A, 5);
    expect_demotion(&mut world, Bottleneck::Loss)
}

#[test]
fn leaders_leave_a_node_that_is_kept_from_its_cores_most_of_the_time() -> Judgement {
    let mut world = settled(3, true)?;
    for _ in 0..40 {
        world.cluster.pause(A);
        world.run_for(Duration::from_millis(70))?;
        world.cluster.resume(A);
        world.run_for(Duration::from_millis(20))?;
    }
    assert!(world.cluster.slowness(A).is_some());
    assert_eq!(led_by_a(&world), 0);
    Ok(())
}

#[test]
fn nothing_moves_when_every_node_slows_down() -> Judgement {
    let mut world = settled(5, false)?;
    for host in (0..5).map(HostId) {
        world.cluster[host].sync_micros = SLOW_SYNC_MICROS;
        world.cluster.network.delays.insert(host, Duration::from_millis(30));
    }
    expect_no_demotion(&mut world, 5)
}

#[test]
fn one_long_pause_is_not_slowness() -> Judgement {
    let mut world = settled(3, false)?;
    world.cluster.pause(A);
    world.run_for(SOON)?;
    world.cluster.resume(A);
    expect_no_demotion(&mut world, 3)
}

fn settled(nodes: u32, has_planner: bool) -> Judgement<World> {
    let mut world =
        World::new(Shape { churns: has_planner, ..Shape::plain(nodes, PARTITIONS) }, 0)?;
    world.run_for(LONG / 2)?;
    assert_eq!(world.cluster.leaders(GroupId::Control), [A]);
    assert!(led_by_a(&world) > 1);
    Ok(world)
}

/// The node soon leads nothing, not even the control group, and that lasts. No other is blamed.
fn expect_demotion(world: &mut World, bottleneck: Bottleneck) -> Judgement {
    assert!(world.run_until(SOON, |world| led_by_a(world) == 0)?);
    assert!(!world.run_until(LONG, |world| led_by_a(world) > 0)?);
    for host in world.cluster.hosts() {
        let found = world.cluster.slowness(host).map(|it| it.bottleneck);
        assert_eq!(found, (host == A).then_some(bottleneck));
    }
    Ok(())
}

fn expect_no_demotion(world: &mut World, nodes: usize) -> Judgement {
    for _ in 0..20 {
        world.run_for(SOON / 4)?;
        assert!((0..nodes).all(|host| world.cluster.slowness(HostId(host)).is_none()));
    }
    Ok(())
}

fn led_by_a(world: &World) -> usize {
    let groups = (0..PARTITIONS).map(|it| RaftGroupId(it).into()).chain([GroupId::Control]);
    groups.filter(|&group| world.cluster.leaders(group).contains(&A)).count()
}

/// Ample for a commit on sound disks, and less than any timer or slow sync.
const QUICK: Duration = Duration::from_millis(60);

#[test]
fn a_leader_answers_without_waiting_for_its_own_disk_and_a_power_cut_loses_nothing() -> Judgement {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    world.run_for(LONG / 2)?;
    world.cluster[A].is_disk_hung = true;
    for _ in 0..5 {
        assert!(time_to_commit(&mut world, &["a"])? < QUICK);
    }
    assert_eq!(world.cluster.leaders(RaftGroupId(0).into()), [A]);
    world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
    world.recover()
}

#[test]
fn a_leader_and_one_follower_commit_only_once_both_have_synced() -> Judgement {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    world.run_for(LONG / 2)?;
    world.cluster.kill(HostId(2));
    world.cluster[A].sync_micros = SLOW_SYNC_MICROS;
    assert!(time_to_commit(&mut world, &["a"])? > 2 * QUICK);
    Ok(())
}

#[test]
fn a_leader_that_is_ahead_of_its_disk_makes_no_checkpoint_of_that() -> Judgement {
    let mut world = World::new(Shape { log_bytes: 16 << 10, ..Shape::plain(3, 1) }, 0)?;
    // Its followers are slow too, so that it is not demoted.
    for (host, micros) in [(0, 90_000), (1, 35_000), (2, 35_000)] {
        world.cluster[HostId(host)].sync_micros = micros..micros + 1;
    }
    world.run_for(LONG / 2)?;
    // The leader asserts it of each checkpoint.
    for _ in 0..300 {
        time_to_commit(&mut world, &["a"])?;
    }
    assert_eq!(world.cluster.leaders(RaftGroupId(0).into()), [A]);
    world.recover()
}

#[test]
fn a_slow_follower_delays_no_write() -> Judgement {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    world.run_for(LONG / 2)?;
    world.cluster[HostId(1)].sync_micros = SLOW_SYNC_MICROS;
    world.cluster.network.delays.insert(HostId(1), QUICK);
    for _ in 0..100 {
        assert!(time_to_commit(&mut world, &["a"])? < QUICK);
    }
    Ok(())
}

/// Puts the keys in one batch.
fn time_to_commit(world: &mut World, keys: &[&'static str]) -> Judgement<Duration> {
    let (name, began) = (world.history.next_id().label(0), world.now());
    let put = |batch: Batch, key: &&'static str| batch.put(Key::new(TABLE, *key), name.clone());
    let batch = keys.iter().fold(Batch::new(), put).with_id(RequestId::undated(name, FOR_EVER));
    let response = world.call(Request::Batch(batch), CALL_TIMEOUT)?;
    assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    Ok(world.now() - began)
}

#[test]
fn a_returning_follower_is_sent_its_backlog_at_a_pace_and_then_gets_its_leaders() -> Judgement {
    let mut world = World::new(
        Shape { log_cache_bytes: 1 << 30, segment_bytes: 4 << 20, ..Shape::plain(3, 3) },
        0,
    )?;
    world.run_for(LONG / 2)?;
    world.cluster.kill(A);
    for nth in 0..400 {
        let value = Bytes::from(vec![0; 100 << 10]);
        let batch = Batch::new().put(Key::new(TABLE, format!("{}", nth % 30)), value);
        let id = RequestId::undated(world.history.next_id().label(0), FOR_EVER);
        world.call(Request::Batch(batch.with_id(id)), CALL_TIMEOUT)?;
    }
    world.run_for(SOON)?;

    let sent = Rc::new(Cell::new(0));
    let (count, mut bytes) = (sent.clone(), Vec::new());
    world.cluster.network.intercept(move |packet| {
        bytes.clear();
        packet.envelope.encode(&mut bytes);
        count.set(count.get() + bytes.len());
        Delivery::Pass
    });
    world.cluster.start(A);
    let mut most = 0;
    for _ in 0..500 {
        world.run_for(Duration::from_millis(20))?;
        most = most.max(sent.take());
    }
    assert!((1 << 20..12 << 20).contains(&most), "{most} bytes in 20 ms, of 40 MB");
    assert_eq!(world.cluster.leaders(RaftGroupId(0).into()), [A]);
    Ok(())
}
