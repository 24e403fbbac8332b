//! Machines are paused with their clocks, or are off, for less time than counts as a leap.

use std::time::Duration;

use kore_model::{Key, RaftGroupId, Request, Response};
use kore_sim::{
    CALL_TIMEOUT, Cluster, Delivery, HostId, Judgement, Packet, Shape, TABLE, World, wall_clock,
};
use rand::prelude::*;

use crate::leases::{MINUTE, SECOND, claim, has, put, restart_all, synchronise, without_ntp};

const PAUSE: Duration = Duration::from_millis(90);

#[test]
fn a_pause_of_under_a_tenth_of_a_second_ends_no_key_early() -> Judgement {
    for seed in 0..10 {
        assert!(!ends_early(World::new(without_ntp(3, 1), seed)?, 1, |_, _| Ok(()))?);
    }
    Ok(())
}

#[test]
fn a_leader_that_is_briefly_paused_and_dies_ends_no_key_early() -> Judgement {
    for seed in 0..10 {
        assert!(!ends_early(World::new(without_ntp(3, 1), seed)?, 1, kill_the_leader)?);
    }
    Ok(())
}

#[test]
fn a_brief_pause_of_all_of_a_partitions_replicas_ends_no_key_early() -> Judgement {
    for seed in 0..5 {
        assert!(!ends_early(World::new(without_ntp(7, 1), seed)?, 3, |_, _| Ok(()))?);
        assert!(!ends_early(World::new(without_ntp(7, 1), seed)?, 3, kill_the_leader)?);
    }
    Ok(())
}

/// The two confirm the key by their own time. One of them then takes that of the third.
#[test]
fn a_majority_that_is_briefly_paused_while_it_is_cut_off_ends_no_key_early() -> Judgement {
    for seed in 0..10 {
        let is_early = ends_early(World::new(without_ntp(3, 1), seed)?, 2, |world, replicas| {
            world.run_for(3 * SECOND)?;
            kill_the_leader(world, replicas)
        });
        assert!(!is_early?, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_briefly_paused_majority_ends_no_key_early_however_it_meets_the_third_node() -> Judgement {
    let mut early = Vec::new();
    for seed in 0..30 {
        let mut rng = StdRng::seed_from_u64(seed);
        let world = &mut World::new(without_ntp(3, 1), seed)?;
        let is_early = is_gone_early(world, 2, |world, replicas| {
            let [away, other] = *[[0, 1], [1, 0]].choose(&mut rng).unwrap();
            let stops = [Cluster::kill, Cluster::cut_power];
            stops.choose(&mut rng).unwrap()(&mut world.cluster, replicas[away]);
            world.cluster.network.heal();
            world.run_for(*[Duration::ZERO, SECOND / 3, 5 * SECOND].choose(&mut rng).unwrap())?;
            let next = replicas[*[other, 2].choose(&mut rng).unwrap()];
            stops.choose(&mut rng).unwrap()(&mut world.cluster, next);
            let mut order = [replicas[away], next];
            order.shuffle(&mut rng);
            order.into_iter().try_for_each(|host| {
                world.cluster.start(host);
                world.run_for(8 * SECOND)
            })
        });
        early.extend(is_early?.then_some(seed));
    }
    assert!(early.is_empty(), "the key went early in seeds {early:?}");
    Ok(())
}

/// After a minute, the time is set to the wall clocks, by as much as the paused nodes lack.
#[test]
fn a_node_that_a_paused_majority_outvotes_keeps_no_lead_over_it() -> Judgement {
    for seed in 0..10 {
        let mut world = World::new(Shape::plain(3, 1), seed)?;
        world.run_for(3 * SECOND)?;
        let (paused, pause) = ([HostId(0), HostId(1)], SECOND / 2 + SECOND / 100 * seed as u32);
        paused.into_iter().for_each(|host| world.cluster.pause(host));
        world.run_for(pause)?;
        paused.into_iter().for_each(|host| world.cluster.resume_machine(host, pause));
        paused.into_iter().for_each(|host| world.cluster.set_clock(host, 0));
        world.run_for(MINUTE + 5 * SECOND)?;
        for host in world.cluster.hosts() {
            let (date, at) = world.cluster[host].process().and_then(|it| it.time).unwrap();
            assert!(date.0.abs_diff(wall_clock(at).0) <= 20, "{host} says {date} at {at:?}");
        }
    }
    Ok(())
}

/// The followers believe the stop before their leader does.
#[test]
fn no_key_ends_early_after_brief_power_cuts_of_all_machines() -> Judgement {
    let mut early = Vec::new();
    for seed in 0..12 {
        let world = &mut World::new(Shape::plain(3, 1), seed)?;
        world.run_for(3 * SECOND + SECOND / 50 * (seed as u32 / 2))?;
        let end = world.now() + MINUTE;
        let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
        let answer = world.ask(leader, claim(), CALL_TIMEOUT)?;
        assert!(matches!(answer, Some(Response::Final(Ok(_)))), "{answer:?}");
        world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
        synchronise(world, false);
        restart_all(world, |_, _| (), PAUSE / 2)?;
        world.run_for(3 * SECOND)?;

        let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
        let node = world.cluster[leader].process().expect("it leads").node;
        world.cluster.network.intercept(move |Packet { to, envelope, .. }| {
            let is_of_partition = envelope.group() == RaftGroupId(0).into();
            if *to == node && !is_of_partition { Delivery::Drop } else { Delivery::Pass }
        });
        synchronise(world, true);
        world.run_for(SECOND / 2)?;
        world.cluster.network.heal();
        put(world, "checked", MINUTE)?;
        if seed % 2 == 1 {
            world.cluster.kill(leader);
        }

        world.run_for(end - PAUSE / 3 - world.now())?;
        let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
        let lease = world.ask(leader, Request::Get(Key::new(TABLE, "lease")), SECOND)?;
        early.extend((lease == Some(Response::Row(None)) && world.now() < end).then_some(seed));
        world.run_for(SECOND / 4)?;
        assert!(!has(world, "lease")?, "the key outlived its TTL");
    }
    assert!(early.is_empty(), "the key went early in seeds {early:?}");
    Ok(())
}

fn kill_the_leader(world: &mut World, replicas: &[HostId]) -> Judgement {
    world.cluster.kill(replicas[0]);
    world.cluster.network.heal();
    Ok(())
}

fn ends_early(
    mut world: World,
    count: usize,
    then: fn(&mut World, &[HostId]) -> Judgement,
) -> Judgement<bool> {
    let is_early = is_gone_early(&mut world, count, then)?;
    world.run_for(SECOND)?;
    assert!(!has(&mut world, "lease")?, "the key outlived its TTL");
    Ok(is_early)
}

/// Pauses so many replicas, the leader first, and puts a key as they wake. If those are two, the third is
/// cut off.
fn is_gone_early(
    world: &mut World,
    count: usize,
    then: impl FnOnce(&mut World, &[HostId]) -> Judgement,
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
    then(world, &replicas)?;
    world.run_for(end - PAUSE / 3 - world.now())?;
    let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
    let lease = world.ask(leader, Request::Get(Key::new(TABLE, "lease")), SECOND)?;
    Ok(lease == Some(Response::Row(None)) && world.now() < end)
}
