//! Machines are paused with their clocks for less time than counts as a leap.

use std::time::Duration;

use kore_model::{Key, RaftGroupId, Request, Response};
use kore_sim::{CALL_TIMEOUT, HostId, Judgement, Shape, TABLE, World};

use crate::leases::{MINUTE, SECOND, claim, has};

const PAUSE: Duration = Duration::from_millis(90);

#[test]
fn a_pause_of_under_a_tenth_of_a_second_ends_no_key_early() -> Judgement {
    for seed in 0..10 {
        assert!(!ends_early(World::new(Shape::plain(3, 1), seed)?, 1, |_, _| Ok(()))?);
    }
    Ok(())
}

#[test]
fn a_leader_that_is_briefly_paused_and_dies_ends_no_key_early() -> Judgement {
    for seed in 0..10 {
        assert!(!ends_early(World::new(Shape::plain(3, 1), seed)?, 1, kill_the_leader)?);
    }
    Ok(())
}

#[test]
fn a_brief_pause_of_all_of_a_partitions_replicas_ends_no_key_early() -> Judgement {
    for seed in 0..5 {
        assert!(!ends_early(World::new(Shape::plain(7, 1), seed)?, 3, |_, _| Ok(()))?);
        assert!(!ends_early(World::new(Shape::plain(7, 1), seed)?, 3, kill_the_leader)?);
    }
    Ok(())
}

/// The two confirm the key by their own time. One of them then takes that of the third.
#[test]
#[should_panic(expected = "known issue 1612")]
fn a_majority_that_is_briefly_paused_while_it_is_cut_off_ends_no_key_early() {
    let story = |seed| {
        ends_early(World::new(Shape::plain(3, 1), seed)?, 2, |world, replicas| {
            world.run_for(3 * SECOND)?;
            kill_the_leader(world, replicas)
        })
    };
    assert!(!(0..10).any(|seed| story(seed).unwrap()), "known issue 1612");
}

fn kill_the_leader(world: &mut World, replicas: &[HostId]) -> Judgement {
    world.cluster.kill(replicas[0]);
    world.cluster.network.heal();
    Ok(())
}

/// Pauses so many replicas, the leader first, and puts a key as they wake. If those are two, the third is
/// cut off.
fn ends_early(
    mut world: World,
    count: usize,
    then: fn(&mut World, &[HostId]) -> Judgement,
) -> Judgement<bool> {
    world.run_for(3 * SECOND)?;
    let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
    let holders = world.cluster.map().placements[0].holders();
    let mut replicas = Vec::from_iter(holders.map(|node| world.cluster.host_of(node)));
    replicas.sort_by_key(|&host| host != leader);
    if count == 2 {
        world.cluster.isolate(replicas[2]);
    }
    replicas[..count].iter().for_each(|&host| world.cluster.pause_machine(host));
    world.run_for(PAUSE)?;
    replicas[..count].iter().for_each(|&host| world.cluster.resume(host));
    let end = world.now() + MINUTE;
    let answer = world.ask(leader, claim(), CALL_TIMEOUT)?;
    assert!(matches!(answer, Some(Response::Final(Ok(_)))), "{answer:?}");
    if count == 2 {
        world.run_for(3 * SECOND)?;
    }
    then(&mut world, &replicas)?;
    world.run_for(end - PAUSE / 3 - world.now())?;
    let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
    let lease = world.ask(leader, Request::Get(Key::new(TABLE, "lease")), SECOND)?;
    let is_early = lease == Some(Response::Row(None)) && world.now() < end;
    world.run_for(SECOND)?;
    assert!(!has(&mut world, "lease")?, "the key outlived its TTL");
    Ok(is_early)
}
