//! A node that has stopped is replaced well inside Raft's timeout. One that is busy is left alone.

use std::time::Duration;

use kore_control::GroupId;
use kore_model::RaftGroupId;
use kore_sim::{HostId, Judgement, Shape, World};

const A: HostId = HostId(0);
const GROUP: GroupId = GroupId::Data(RaftGroupId(0));
/// Half of Raft's timeout.
const SOON: Duration = Duration::from_millis(300);
const HICCUP: Duration = Duration::from_millis(400);
const LONG: Duration = Duration::from_secs(10);

#[test]
fn a_frozen_leader_is_soon_replaced() -> Judgement {
    let mut world = led_by_a()?;
    world.cluster.pause(A);
    assert!(world.run_until(SOON, has_another_leader)?);
    Ok(())
}

#[test]
fn a_leader_that_is_cut_off_is_soon_replaced() -> Judgement {
    let mut world = led_by_a()?;
    world.cluster.isolate(A);
    assert!(world.run_until(SOON, has_another_leader)?);
    Ok(())
}

#[test]
fn the_survivors_share_what_a_node_led() -> Judgement {
    let mut world = World::new(Shape::plain(3, 12), 0)?;
    world.run_for(LONG)?;
    world.cluster.kill(A);
    world.run_for(SOON)?;
    let leaders = (0..12).flat_map(|p| world.cluster.leaders(RaftGroupId(p).into()));
    assert_eq!(leaders.filter(|&host| host == HostId(1)).count(), 6);
    Ok(())
}

#[test]
fn a_leader_stays_while_only_one_of_its_workers_is_held_up() -> Judgement {
    let mut world = led_by_a()?;
    for _ in 0..20 {
        world.cluster.stall_a_worker(A, HICCUP);
        assert!(!world.run_until(3 * HICCUP, has_another_leader)?);
    }
    Ok(())
}

#[test]
fn a_node_that_gave_a_false_alarm_is_given_more_time() -> Judgement {
    let mut world = led_by_a()?;
    assert!(is_replaced_in_a_hiccup(&mut world)?);
    world.run_for(LONG)?;
    assert!(!is_replaced_in_a_hiccup(&mut world)?);
    Ok(())
}

fn led_by_a() -> Judgement<World> {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    world.run_for(LONG)?;
    assert_eq!(world.cluster.leaders(GROUP), [A]);
    Ok(world)
}

fn is_replaced_in_a_hiccup(world: &mut World) -> Judgement<bool> {
    world.cluster.pause(A);
    world.run_for(HICCUP)?;
    world.cluster.resume(A);
    Ok(has_another_leader(world))
}

fn has_another_leader(world: &mut World) -> bool {
    world.cluster.leaders(GROUP).iter().any(|&host| host != A)
}
