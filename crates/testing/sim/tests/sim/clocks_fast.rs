//! The monotonic clocks of a minority of the cluster run 2% fast, or jump.

use kore_model::{Key, RaftGroupId, Request, Response};
use kore_sim::{CALL_TIMEOUT, HostId, Judgement, Shape, TABLE, World};

use crate::clocks_split::few_neighbours;
use crate::leases::{MINUTE, SECOND, claim, has};

#[test]
fn one_fast_clock_of_three_ends_no_key_early() -> Judgement {
    for host in 0..3 {
        assert!(!ends_early(World::new(Shape::plain(3, 1), 0)?, &[HostId(host)])?);
    }
    Ok(())
}

#[test]
fn fast_clocks_on_a_minority_that_shares_its_partitions_end_no_key_early() -> Judgement {
    for (nodes, partitions, fast) in [(7, 5, 0..3), (7, 8, 1..4), (9, 5, 0..4)] {
        let world = World::new(Shape::plain(nodes, partitions), 0)?;
        assert!(!ends_early(world, &Vec::from_iter(fast.map(HostId)))?);
    }
    Ok(())
}

/// The simulator's own check of the time fails first, with a panic.
#[test]
#[should_panic(expected = "known issue 3104")]
fn fast_clocks_on_a_minority_of_a_large_cluster_end_no_key_early() {
    let outcome = std::panic::catch_unwind(|| {
        ends_early(World::new(few_neighbours(), 0).unwrap(), &[0, 1, 2, 3].map(HostId)).unwrap()
    });
    let is_early = outcome.unwrap_or_else(|why| {
        why.downcast_ref::<String>().is_some_and(|it| it.contains("has come"))
    });
    assert!(!is_early, "known issue 3104");
}

#[test]
fn a_jump_of_a_followers_monotonic_clock_ends_no_key_early() -> Judgement {
    assert!(outlasts_a_jump(false)?);
    Ok(())
}

#[test]
#[should_panic(expected = "known issue 3151")]
fn a_jump_of_a_leaders_monotonic_clock_ends_no_key_early() {
    assert!(outlasts_a_jump(true).unwrap(), "known issue 3151");
}

#[test]
#[should_panic(expected = "known issue 4100")]
fn a_clock_that_gains_while_another_node_is_down_ends_no_key_early() {
    let mut world = World::new(Shape::plain(3, 1), 0).unwrap();
    world.run_for(3 * SECOND).unwrap();
    world.call(claim(), CALL_TIMEOUT).unwrap();
    world.cluster.kill(HostId(2));
    world.run_for(40 * SECOND).unwrap();
    assert!(has(&mut world, "lease").unwrap());
    world.cluster.jump_uptime(HostId(0), MINUTE / 2);
    // The simulator's own check of the other node's time would fail before the key ends.
    world.cluster.jump_uptime(HostId(1), std::time::Duration::ZERO);
    world.run_for(5 * SECOND).unwrap();
    assert!(has(&mut world, "lease").unwrap(), "known issue 4100");
}

fn outlasts_a_jump(is_leader: bool) -> Judgement<bool> {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    world.run_for(3 * SECOND)?;
    world.call(claim(), CALL_TIMEOUT)?;
    world.run_for(3 * SECOND)?;
    let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
    let host = world.cluster.hosts().find(|&it| (it == leader) == is_leader).unwrap();
    world.cluster.jump_uptime(host, 2 * MINUTE);
    world.run_for(5 * SECOND)?;
    has(&mut world, "lease")
}

fn ends_early(mut world: World, fast: &[HostId]) -> Judgement<bool> {
    world.run_for(3 * SECOND)?;
    let end = world.now() + MINUTE;
    world.call(claim(), CALL_TIMEOUT)?;
    while world.now() + SECOND / 10 < end {
        world.run_for(SECOND / 20)?;
        fast.iter().for_each(|&host| world.cluster.gain_a_millisecond(host));
    }
    let lease = world.call(Request::Get(Key::new(TABLE, "lease")), SECOND)?;
    let is_early = lease == Response::Row(None) && world.now() < end;
    world.run_for(SECOND)?;
    assert!(!has(&mut world, "lease")?, "the key outlived its TTL");
    Ok(is_early)
}
