//! The kernels say that their wall clocks are synchronised, which counts a stop with no operator.

use std::time::Duration;

use kore_model::{
    Batch, ClockState, GeneratedId, Key, PRODUCERS, PartitionId, Request, RequestId, Response,
};
use kore_sim::{CALL_TIMEOUT, Cluster, HostId, Judgement, SimRng, TABLE, World, wall_clock};

use crate::leases::{
    HOUR, HOUR_MS, MINUTE, SECOND, accept, are_all, claim, has, keeps_time, lasts_a_minute, put,
    restart_all, serves_nothing, set_clocks, synchronise, without_ntp,
};

const WEEKEND: Duration = Duration::from_secs(60 * 3600);

fn synchronised(seed: u64) -> Judgement<World> {
    let mut shape = without_ntp(3, 2);
    shape.settings.id_window = MINUTE;
    let mut world = World::new(shape, seed)?;
    synchronise(&mut world, true);
    world.run_for(3 * SECOND)?;
    Ok(world)
}

/// The first machine to boot measures time that the others, which then make a quorum, have not.
#[test]
fn a_key_that_is_put_just_before_a_power_cut_keeps_its_expiry() -> Judgement {
    for seed in 0..10 {
        let mut world = synchronised(seed)?;
        let get = Request::Get(Key::new(TABLE, "lease"));
        put(&mut world, "lease", HOUR)?;
        let before = world.call(get.clone(), CALL_TIMEOUT)?;
        world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
        for host in world.cluster.hosts() {
            world.run_for(SECOND)?;
            world.cluster.start(host);
        }
        world.run_for(3 * SECOND)?;
        assert_eq!(world.call(get, CALL_TIMEOUT)?, before, "seed {seed}");
    }
    Ok(())
}

/// Each key is put as soon as the last stop is believed, and the power goes again within moments.
#[test]
fn keys_keep_their_expiries_through_power_cuts_in_quick_succession() -> Judgement {
    for seed in 0..300 {
        let mut world = synchronised(seed)?;
        let mut shown = Vec::new();
        let mut rng = SimRng::new(seed);
        for name in ["a", "b", "c", "d"] {
            put(&mut world, name, HOUR)?;
            let get = Request::Get(Key::new(TABLE, name));
            shown.push((world.call(get.clone(), CALL_TIMEOUT)?, get));
            for host in world.cluster.hosts() {
                world.run_for(rng.millis(1..200))?;
                world.cluster.cut_power(host);
            }
            for host in world.cluster.hosts() {
                world.run_for(rng.millis(10..1000))?;
                world.cluster.start(HostId((host.0 + seed as usize) % 3));
            }
        }
        for (row, get) in shown {
            assert_eq!(world.call(get, CALL_TIMEOUT)?, row, "seed {seed}");
        }
    }
    Ok(())
}

/// The keys are put just before the power goes, so no majority has confirmed their times.
#[test]
fn a_weekend_ages_keys_with_no_operator() -> Judgement {
    for seed in 0..5 {
        let mut world = synchronised(seed)?;
        let end = world.now() + WEEKEND + MINUTE;
        put(&mut world, "short", HOUR)?;
        put(&mut world, "long", WEEKEND + MINUTE)?;
        restart_all(&mut world, Cluster::cut_power, WEEKEND)?;
        assert!(are_all(&world, ClockState::Following) && !has(&mut world, "short")?);
        world.run_for(end - SECOND - world.now())?;
        assert!(has(&mut world, "long")?, "the key went early");
        world.run_for(2 * SECOND)?;
        assert!(!has(&mut world, "long")?, "the key outlived its TTL");
        keeps_time(&mut world)?;
    }
    Ok(())
}

#[test]
fn a_weekend_ages_no_request_id_and_no_producers_row() -> Judgement {
    let mut world = synchronised(0)?;
    let created = wall_clock(world.now());
    let generated = RequestId::Generated(GeneratedId::new(created, PartitionId(0), 7));
    let producer = Key::new(PRODUCERS, "1");
    let batches = [
        Batch::new()
            .put(Key::new(TABLE, "chosen"), "")
            .with_id(RequestId::undated("id".into(), MINUTE)),
        Batch::new().put_with_ttl(producer.clone(), "", MINUTE).with_id(generated),
    ];
    let requests: Vec<_> =
        batches.map(Request::Batch).into_iter().chain([Request::Get(producer)]).collect();
    let ask = |world: &mut World| -> Judgement<Vec<_>> {
        let version = |answer| match answer {
            Response::Row(Some(row)) => Some(format!("{:?}", row.version)),
            Response::Final(Ok(receipt)) | Response::Replayed(Ok(receipt)) => {
                Some(format!("{receipt:?}"))
            }
            _ => None,
        };
        requests.iter().map(|it| world.call(it.clone(), CALL_TIMEOUT).map(version)).collect()
    };
    let first = ask(&mut world)?;
    assert!(first.iter().all(Option::is_some), "{first:?}");
    world.run_for(10 * SECOND)?;
    restart_all(&mut world, Cluster::cut_power, WEEKEND)?;
    world.run_for(45 * SECOND)?;
    assert_eq!(ask(&mut world)?, first);
    world.run_for(5 * SECOND)?;
    let later = ask(&mut world)?;
    assert!(later.iter().zip(&first).all(|(later, first)| later != first), "{later:?}");
    Ok(())
}

#[test]
fn a_stop_of_seconds_is_in_doubt_unless_a_majority_was_synchronised_at_both_ends() -> Judgement {
    for (before, after) in [(1, 3), (3, 1), (2, 2)] {
        let mut world = synchronised(0)?;
        let set = |world: &mut World, count| {
            (0..3).for_each(|host| world.cluster[HostId(host)].is_clock_synchronised = host < count)
        };
        set(&mut world, before);
        put(&mut world, "lease", 15 * SECOND)?;
        world.run_for(SECOND)?;
        set(&mut world, 0);
        world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
        set(&mut world, after);
        restart_all(&mut world, Cluster::cut_power, 20 * SECOND)?;
        let is_in_doubt = before.min(after) < 2;
        // Only the first of these has the status say to wait for NTP.
        let doubt = if before >= 2 { ClockState::Behind } else { ClockState::Unconfirmed };
        assert!(are_all(&world, if is_in_doubt { doubt } else { ClockState::Following }));
        if is_in_doubt {
            assert!(serves_nothing(&mut world)?);
            accept(&mut world)?;
        }
        assert_eq!(
            world.call(Request::Get(Key::new(TABLE, "lease")), SECOND / 10)?,
            Response::Row(None)
        );
    }
    Ok(())
}

/// The machines boot with no NTP.
#[test]
fn a_stop_is_counted_once_the_clocks_have_synchronised() -> Judgement {
    let mut world = synchronised(0)?;
    put(&mut world, "older", HOUR)?;
    world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
    synchronise(&mut world, false);
    restart_all(&mut world, Cluster::cut_power, WEEKEND)?;
    assert!(serves_nothing(&mut world)?);
    synchronise(&mut world, true);
    world.run_for(2 * SECOND)?;
    assert!(are_all(&world, ClockState::Following) && !has(&mut world, "older")?);
    let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
    lasts_a_minute(&mut world, made, &answer)
}

/// NTP steps the clocks as the machines wake, and the power goes as soon as a key has been put.
#[test]
fn a_pause_just_before_a_stop_is_no_part_of_it() -> Judgement {
    for (seed, pause) in (0..10).zip([5 * SECOND, 30 * SECOND].into_iter().cycle()) {
        let mut world = synchronised(seed)?;
        world.cluster.hosts().for_each(|host| world.cluster.pause(host));
        world.run_for(pause)?;
        world.cluster.hosts().for_each(|host| world.cluster.resume_machine(host, pause));
        set_clocks(&mut world, 3, 0);
        let made = world.now();
        put(&mut world, "lease", MINUTE)?;
        restart_all(&mut world, Cluster::cut_power, 10 * SECOND)?;
        world.run_for(made + MINUTE - SECOND - world.now())?;
        let lease = world.call(Request::Get(Key::new(TABLE, "lease")), SECOND / 10)?;
        assert_ne!(lease, Response::Row(None), "the key went early");
    }
    Ok(())
}

/// Cluster time was not following them, so they say nothing of the stop.
#[test]
fn synchronised_clocks_that_had_jumped_back_before_a_stop_do_not_count_it() -> Judgement {
    let mut world = synchronised(0)?;
    put(&mut world, "lease", MINUTE)?;
    set_clocks(&mut world, 3, -HOUR_MS);
    world.run_for(SECOND)?;
    world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
    set_clocks(&mut world, 3, 0);
    restart_all(&mut world, Cluster::cut_power, SECOND)?;
    assert!(are_all(&world, ClockState::Unconfirmed) && serves_nothing(&mut world)?);
    Ok(())
}

/// Cluster time has fallen 8 s behind the clocks, and catches up while the key lives.
#[test]
fn following_clocks_that_are_a_little_ahead_ends_no_key_early() -> Judgement {
    let mut world = synchronised(0)?;
    world.cluster.hosts().for_each(|host| world.cluster.pause(host));
    world.run_for(8 * SECOND)?;
    world.cluster.hosts().for_each(|host| world.cluster.resume_machine(host, 8 * SECOND));
    let end = world.now() + 20 * MINUTE;
    put(&mut world, "lease", 20 * MINUTE)?;
    set_clocks(&mut world, 3, 0);
    world.run_for(end - SECOND / 2 - world.now())?;
    let answer = world.call(Request::Get(Key::new(TABLE, "lease")), SECOND / 10)?;
    let Response::Row(Some(row)) = answer else { panic!("the key went early: {answer:?}") };
    assert!(row.expires.unwrap().0.abs_diff(wall_clock(end).0) < 500, "the date did not follow");
    world.run_for(SECOND)?;
    assert!(!has(&mut world, "lease")?, "the key outlived its TTL");
    Ok(())
}
