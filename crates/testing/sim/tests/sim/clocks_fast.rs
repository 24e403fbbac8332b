//! The monotonic clocks of a minority of the cluster run 2% fast, or jump.

use kore_model::{Key, Request, Response};
use kore_sim::{CALL_TIMEOUT, HostId, Judgement, TABLE, World};

use crate::clocks_split::few_neighbours;
use crate::leases::{MINUTE, SECOND, claim, has, lasts_a_minute, put, replicas, without_ntp};

#[test]
fn one_fast_clock_of_three_ends_no_key_early() -> Judgement {
    for host in 0..3 {
        assert!(!ends_early(World::new(without_ntp(3, 1), 0)?, &[HostId(host)])?);
    }
    Ok(())
}

#[test]
fn fast_clocks_on_a_minority_that_shares_its_partitions_end_no_key_early() -> Judgement {
    for (nodes, partitions, fast) in [(7, 5, 0..3), (7, 8, 1..4), (9, 5, 0..4)] {
        let world = World::new(without_ntp(nodes, partitions), 0)?;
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

/// The host is the leader, or one of its followers. Calls come as it jumps.
#[test]
fn a_jump_of_one_monotonic_clock_changes_no_lifetime() -> Judgement {
    let jumps = [SECOND / 4, 2 * SECOND, 30 * SECOND, 2 * MINUTE];
    for (seed, jump) in (0..24).zip(jumps.into_iter().cycle()) {
        let mut world = World::new(without_ntp(3, 1), seed)?;
        world.run_for(3 * SECOND)?;
        let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
        world.run_for(3 * SECOND)?;
        world.cluster.jump_uptime(replicas(&world)[seed as usize % 3], jump);
        if seed >= 12 {
            put(&mut world, "after", 10 * SECOND)?;
            world.run_for(11 * SECOND)?;
            assert!(!has(&mut world, "after")?, "seed {seed}: the key outlived its TTL");
        }
        lasts_a_minute(&mut world, made, &answer)?;
    }
    Ok(())
}

/// The batch has its check already, so only the stamp can keep the jump out of the log.
#[test]
fn a_jump_of_a_leaders_clock_just_after_its_check_ends_no_key_early() -> Judgement {
    for seed in 0..10 {
        let mut world = World::new(without_ntp(3, 1), seed)?;
        world.run_for(3 * SECOND)?;
        world.call(claim(), CALL_TIMEOUT)?;
        world.run_for(3 * SECOND)?;
        crate::leases::begin_a_put(&mut world)?;
        world.cluster.jump_uptime(replicas(&world)[0], 2 * MINUTE);
        world.run_for(5 * SECOND)?;
        assert!(has(&mut world, "lease")?, "seed {seed}");
    }
    Ok(())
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
