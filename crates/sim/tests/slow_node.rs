//! Leaders leave a node that is much slower than its peers, and come back when it is well.

use std::ops::Range;
use std::time::Duration;

use kore_control::GroupId;
use kore_model::{Bottleneck, PartitionId};
use kore_sim::{HostId, Judgement, Shape, World};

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
    let groups = (0..PARTITIONS).map(|it| PartitionId(it).into()).chain([GroupId::Control]);
    groups.filter(|&group| world.cluster.leaders(group).contains(&A)).count()
}
