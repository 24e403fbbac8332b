//! The machines of a partition's replicas are paused, and all their clocks with them.

use std::time::Duration;

use kore_model::{
    Add, Batch, Expect, GeneratedId, Key, PartitionId, RaftGroupId, Request, RequestId, Response,
};
use kore_sim::{CALL_TIMEOUT, Cluster, HostId, Judgement, Shape, TABLE, World, wall_clock};

use crate::leases::{
    self, HOUR, HOUR_MS, MINUTE, SECOND, an_hour_behind, claim, has, lasts_a_minute,
    pause_the_leader, put, set_clocks, with_tie_breakers, without_ntp,
};

/// With one node down, nobody can replace the paused leader, and it wakes to a batch.
#[test]
fn a_paused_machine_shortens_no_lifetime() -> Judgement {
    for seed in 0..5 {
        let mut world = World::new(with_tie_breakers(), seed)?;
        put(&mut world, "before", 20 * SECOND)?;
        let leader = pause_the_leader(&mut world, 4 * SECOND)?;
        let (made, answer) = (world.now(), world.ask(leader, claim(), CALL_TIMEOUT)?);
        lasts_a_minute(&mut world, made, &answer.unwrap())?;
        let status = world.cluster[leader].process().unwrap().clocks;
        assert!(status.own_ahead_ms < -29_000 && !has(&mut world, "before")?);
    }
    Ok(())
}

#[test]
fn a_paused_leader_that_dies_as_it_wakes_shortens_no_lifetime() -> Judgement {
    for (seed, notice) in (0..10).flat_map(|seed| [(seed, 4 * SECOND), (seed, Duration::ZERO)]) {
        let mut world = World::new(with_tie_breakers(), seed)?;
        world.run_for(SECOND)?;
        let leader = pause_the_leader(&mut world, notice)?;
        let (woke, answer) = (world.now(), world.ask(leader, claim(), CALL_TIMEOUT)?);
        assert!(matches!(answer, Some(Response::Final(Ok(_)))), "{answer:?}");
        world.cluster.kill(leader);
        world.cluster.hosts().for_each(|host| world.cluster.start(host));
        world.run_for(woke + MINUTE - 5 * SECOND - world.now())?;
        assert!(has(&mut world, "lease")?, "the key went early");
    }
    Ok(())
}

#[test]
fn a_leader_that_wakes_shows_no_key_that_expired_in_its_pause() -> Judgement {
    let key = Key::new(TABLE, "before");
    let id = RequestId::Generated(GeneratedId::new(wall_clock(MINUTE), PartitionId(0), 0));
    let batch = Batch::new().expect(key.clone(), Expect::Absent).delete(key.clone()).with_id(id);
    for request in [Request::Get(key), Request::Batch(batch)] {
        let mut world = World::new(with_tie_breakers(), 0)?;
        put(&mut world, "before", 20 * SECOND)?;
        let leader = pause_the_leader(&mut world, 4 * SECOND)?;
        let answer = world.ask(leader, request, CALL_TIMEOUT)?;
        assert!(matches!(answer, Some(Response::Row(None) | Response::Final(Ok(_)))), "{answer:?}");
    }
    Ok(())
}

/// The follower confirms the leader's old time, so the leader must correct the lifetimes later.
#[test]
fn a_leader_that_was_paused_with_its_follower_shortens_no_lifetime() -> Judgement {
    for seed in 0..5 {
        let mut world = World::new(without_ntp(7, 1), seed)?;
        let (_, made, answer) = claim_at_a_paused_majority(&mut world)?;
        lasts_a_minute_but_waits(&mut world, made, &answer)?;
    }
    Ok(())
}

/// The next leader is the follower that was paused, or the one that was not. The former may restart
/// first, before it has learned of its pause.
#[test]
fn a_leader_that_was_paused_with_its_follower_and_dies_shortens_no_lifetime() -> Judgement {
    for (seed, restarts) in (0..25).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut world = World::new(without_ntp(7, 1), seed)?;
        put(&mut world, "before", 80 * SECOND)?;
        world.run_for(5 * SECOND)?;
        let ([leader, follower], woke, answer) = claim_at_a_paused_majority(&mut world)?;
        world.cluster.kill(leader);
        if restarts {
            world.cluster.kill(follower);
            world.cluster.start(follower);
            world.cluster.start(leader);
        }
        lasts_a_minute_but_waits(&mut world, woke, &answer)?;
        assert!(!has(&mut world, "before")?, "an older key was moved too");
    }
    Ok(())
}

/// Their kernels have yet to notice, so only the follower's own finding shows the pause.
#[test]
fn a_known_pause_shortens_no_lifetime_though_the_clocks_claim_to_be_synchronised() -> Judgement {
    for seed in 0..10 {
        let mut world = World::new(without_ntp(7, 1), seed)?;
        leases::synchronise(&mut world, true);
        let ([leader, _], woke, answer) = claim_at_a_paused_majority(&mut world)?;
        world.cluster.kill(leader);
        lasts_a_minute_but_waits(&mut world, woke, &answer)?;
    }
    Ok(())
}

/// The woken nodes go straight to the new clock epoch, so none of them finds the pause.
#[test]
fn accepting_the_clocks_in_a_majoritys_pause_shortens_no_lifetime() -> Judgement {
    let cases =
        [0, -HOUR_MS, -2 * HOUR_MS].map(|it| [(it, SECOND / 5), (it, 15 * SECOND)]).concat();
    for (seed, (error_ms, accepted_after)) in (0..30).zip(cases.into_iter().cycle()) {
        let mut world = an_hour_behind(seed)?;
        put(&mut world, "before", 80 * SECOND)?;
        world.run_for(5 * SECOND)?;
        let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
        let replicas = world.cluster.map().placements[0].replicas.clone();
        let hosts = replicas.iter().map(|&it| world.cluster.host_of(it));
        let followers = Vec::from_iter(hosts.filter(|&it| it != leader));
        set_clocks(&mut world, 7, error_ms);
        world.run_for(SECOND)?;
        let paused = [leader, followers[0]];
        paused.into_iter().for_each(|host| world.cluster.pause(host));
        world.run_for(accepted_after)?;
        world.cluster.accept_clocks(followers[1]);
        world.run_for(30 * SECOND - accepted_after)?;
        paused.into_iter().for_each(|host| world.cluster.resume_machine(host, 30 * SECOND));
        let (woke, answer) = (world.now(), world.ask(leader, claim(), CALL_TIMEOUT)?);
        if seed < 24 {
            world.cluster.kill(leader);
        }
        lasts_a_minute_but_waits(&mut world, woke, &answer.unwrap())?;
        let older = world.call(Request::Get(Key::new(TABLE, "before")), SECOND)?;
        assert!(!matches!(older, Response::Row(Some(_))), "an older key outlived its TTL");
    }
    Ok(())
}

/// The two that woke are cut off, and go on by their old time.
#[test]
fn a_woken_leader_that_is_cut_off_and_dies_much_later_shortens_no_lifetime() -> Judgement {
    for seed in 0..6 {
        let mut world = World::new(without_ntp(7, 1), seed)?;
        let ([leader, follower], woke) = (pause_a_majority(&mut world)?, world.now());
        let others =
            Vec::from_iter(world.cluster.hosts().filter(|&it| it != leader && it != follower));
        for &other in &others {
            [leader, follower].into_iter().for_each(|it| world.cluster.network.cut(it, other));
        }
        world.cluster.accept_clocks(others[0]);
        world.run_for(4 * SECOND)?;
        let (made, answer) = (world.now(), world.ask(leader, claim(), CALL_TIMEOUT)?);
        world.run_for(woke + 15 * SECOND - world.now())?;
        let last = Batch::new().put(Key::new(TABLE, "last"), "");
        let last = last.with_id(RequestId::undated("last".into(), MINUTE));
        world.ask(leader, Request::Batch(last), CALL_TIMEOUT)?;
        world.cluster.kill(leader);
        world.cluster.network.heal();
        world.run_for(SECOND)?;
        world.cluster.start(leader);
        lasts_a_minute_but_waits(&mut world, made, &answer.unwrap())?;
    }
    Ok(())
}

/// The third replica is away, and the follower restarts. So no replica has measured the 10 s in between.
#[test]
fn a_woken_follower_that_restarts_alone_shortens_no_lifetime() -> Judgement {
    for seed in 0..5 {
        let mut world = World::new(without_ntp(7, 1), seed)?;
        let ([leader, follower], woke, answer) = claim_at_a_paused_majority(&mut world)?;
        let replicas = world.cluster.map().placements[0].replicas.clone();
        let hosts = Vec::from_iter(replicas.iter().map(|&it| world.cluster.host_of(it)));
        hosts.iter().filter(|&&it| it != follower).for_each(|&it| world.cluster.kill(it));
        world.run_for(10 * SECOND)?;
        world.cluster.kill(follower);
        hosts.iter().filter(|&&it| it != leader).for_each(|&it| world.cluster.start(it));
        lasts_a_minute_and_at_most(10 * SECOND, &mut world, woke, &answer)?;
    }
    Ok(())
}

/// Returns the paused hosts, when they woke, and the leader's answer to the [`claim`].
fn claim_at_a_paused_majority(world: &mut World) -> Judgement<([HostId; 2], Duration, Response)> {
    let paused = pause_a_majority(world)?;
    let (woke, answer) = (world.now(), world.ask(paused[0], claim(), CALL_TIMEOUT)?);
    Ok((paused, woke, answer.unwrap()))
}

/// The same for a claim that was made just after a pause of 30 s. It may have been made just before,
/// for all that the nodes know. So a get may wait for that long, but must not miss the key.
fn lasts_a_minute_but_waits(world: &mut World, made: Duration, answer: &Response) -> Judgement {
    lasts_a_minute_and_at_most(Duration::ZERO, world, made, answer)
}

/// A get may wait for `longer` still, if no replica has run through so much time.
fn lasts_a_minute_and_at_most(
    longer: Duration,
    world: &mut World,
    made: Duration,
    answer: &Response,
) -> Judgement {
    assert!(matches!(answer, Response::Final(Ok(_))), "{answer:?}");
    world.run_for(made + 28 * SECOND - world.now())?;
    assert!(has(world, "lease")? && world.now() < made + 29 * SECOND, "the key was held up early");
    world.run_for(made + MINUTE - SECOND - world.now())?;
    let lease = world.call(Request::Get(Key::new(TABLE, "lease")), SECOND / 10)?;
    assert_ne!(lease, Response::Row(None), "the key went early");
    assert_eq!(world.call(claim(), CALL_TIMEOUT)?, *answer, "the ID ran twice");
    world.run_for(made + MINUTE + 2 * SECOND - world.now())?;
    let lease = world.call(Request::Get(Key::new(TABLE, "lease")), SECOND / 10)?;
    assert!(!matches!(lease, Response::Row(Some(_))), "the key was shown after its TTL");
    world.run_for(made + MINUTE + longer + 3 * SECOND - world.now())?;
    let lease = world.call(Request::Get(Key::new(TABLE, "lease")), SECOND / 10)?;
    assert_eq!(lease, Response::Row(None), "the key outlived its TTL");
    Ok(())
}

/// The other follower has had the put since before the pause, so its time was right.
#[test]
fn one_paused_follower_prolongs_no_lifetime_though_the_leader_dies() -> Judgement {
    for seed in 0..10 {
        let mut world = World::new(with_tie_breakers(), seed)?;
        world.run_for(3 * SECOND)?;
        let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
        let follower = leases::replicas(&world)[1 + seed as usize % 2];
        let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
        world.run_for(SECOND / 20)?;
        world.cluster.pause(follower);
        world.cluster.kill(leader);
        world.run_for(30 * SECOND)?;
        world.cluster.resume_machine(follower, 30 * SECOND);
        lasts_a_minute(&mut world, made, &answer)?;
    }
    Ok(())
}

/// Until they hear another node, the two read the same as running ones whose peers have failed.
#[test]
fn a_majority_that_was_paused_with_all_its_clocks_shows_no_expired_key_after_half_a_second()
-> Judgement {
    for seed in 0..10 {
        assert!(!shows_an_expired_key(seed, |world| world.run_for(SECOND / 2))?);
    }
    Ok(())
}

/// No replica lives to learn of the pause, so each takes the time from other nodes as it boots.
#[test]
fn a_woken_majority_that_loses_power_at_once_shortens_no_lifetime() -> Judgement {
    for (seed, down) in (0..10).zip([Duration::ZERO, 5 * SECOND].into_iter().cycle()) {
        let mut world = World::new(without_ntp(7, 1), seed)?;
        let (paused, woke, answer) = claim_at_a_paused_majority(&mut world)?;
        paused.into_iter().for_each(|host| world.cluster.cut_power(host));
        world.run_for(down)?;
        paused.into_iter().for_each(|host| world.cluster.start(host));
        lasts_a_minute_and_at_most(down, &mut world, woke, &answer)?;
    }
    Ok(())
}

#[test]
fn a_woken_majority_with_synchronised_clocks_that_loses_power_at_once_ends_no_key_early()
-> Judgement {
    for seed in 0..10 {
        let mut world = World::new(without_ntp(7, 1), seed)?;
        leases::synchronise(&mut world, true);
        let (paused, woke, _) = claim_at_a_paused_majority(&mut world)?;
        paused.into_iter().for_each(|host| world.cluster.cut_power(host));
        paused.into_iter().for_each(|host| world.cluster.start(host));
        world.run_for(woke + MINUTE - 4 * SECOND - world.now())?;
        assert!(leases::waits(&mut world, "lease")?, "seed {seed}: the key is not in doubt");
        world.run_for(woke + MINUTE - SECOND - world.now())?;
        let lease = world.call(Request::Get(Key::new(TABLE, "lease")), SECOND)?;
        assert_ne!(lease, Response::Row(None), "seed {seed}: the key went early");
        world.run_for(5 * SECOND)?;
        assert!(!has(&mut world, "lease")?, "seed {seed}: the key outlived its TTL");
    }
    Ok(())
}

#[test]
fn a_pause_of_under_a_second_moves_no_expiry() -> Judgement {
    for seed in 0..10 {
        let mut world = World::new(without_ntp(7, 1), seed)?;
        world.run_for(3 * SECOND)?;
        put(&mut world, "lease", HOUR)?;
        let get = Request::Get(Key::new(TABLE, "lease"));
        let (before, pause) = (world.call(get.clone(), CALL_TIMEOUT)?, SECOND / 3);
        let holders = world.cluster.map().placements[0].holders();
        let replicas = Vec::from_iter(holders.map(|node| world.cluster.host_of(node)));
        replicas.iter().for_each(|&host| world.cluster.pause(host));
        world.run_for(pause)?;
        replicas.iter().for_each(|&host| world.cluster.resume_machine(host, pause));
        world.run_for(3 * SECOND)?;
        assert_eq!(world.call(get, CALL_TIMEOUT)?, before, "seed {seed}");
    }
    Ok(())
}

/// Each add gives the counter a new version. The delay must also come back from a checkpoint.
#[test]
fn a_counter_whose_deletion_is_delayed_keeps_the_delay_through_adds_and_restarts() -> Judgement {
    let mut world = World::new(Shape { log_bytes: 16 << 10, ..without_ntp(7, 1) }, 0)?;
    leases::synchronise(&mut world, true);
    let (paused, woke, _) = claim_at_a_paused_majority(&mut world)?;
    paused.into_iter().for_each(|host| world.cluster.cut_power(host));
    paused.into_iter().for_each(|host| world.cluster.start(host));
    for _ in 0..100 {
        let id = RequestId::undated(world.history.next_id().label(0), HOUR);
        let add = Batch::new().add(Key::new(TABLE, "lease"), Add::unbounded(1)).with_id(id);
        let add = add.put(Key::new(TABLE, "filler"), vec![0; 1000]);
        let answer = world.call(Request::Batch(add), CALL_TIMEOUT)?;
        assert!(matches!(answer, Response::Final(Ok(_))), "{answer:?}");
    }
    leases::restart_all(&mut world, Cluster::kill, SECOND)?;
    world.run_for(woke + MINUTE - 4 * SECOND - world.now())?;
    assert!(leases::waits(&mut world, "lease")?, "the counter is not in doubt");
    world.run_for(8 * SECOND)?;
    assert!(!has(&mut world, "lease")?, "the counter outlived its TTL");
    Ok(())
}

#[test]
fn a_majority_whose_wall_clocks_show_its_pause_shows_no_expired_key() -> Judgement {
    for seed in 0..10 {
        assert!(!shows_an_expired_key(seed, |world| {
            set_clocks(world, 7, 0);
            Ok(())
        })?);
    }
    Ok(())
}

fn shows_an_expired_key(seed: u64, on_waking: fn(&mut World) -> Judgement) -> Judgement<bool> {
    let mut world = World::new(without_ntp(7, 1), seed)?;
    put(&mut world, "before", 20 * SECOND)?;
    let [leader, _] = pause_a_majority(&mut world)?;
    on_waking(&mut world)?;
    let answer = world.ask(leader, Request::Get(Key::new(TABLE, "before")), CALL_TIMEOUT)?;
    Ok(matches!(answer, Some(Response::Row(Some(_)))))
}

/// The pause is of the leader, with a follower down or not, or of a follower that later leads. In the
/// last case the leader wakes to a put, which it logs by its old time.
#[test]
fn a_key_that_is_put_just_before_one_machine_is_paused_does_not_outlive_its_ttl() -> Judgement {
    for (seed, case) in (0..5).flat_map(|seed| (0..4).map(move |case| (seed, case))) {
        let mut world = World::new(with_tie_breakers(), seed)?;
        world.run_for(3 * SECOND)?;
        let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
        let follower = leases::replicas(&world)[1];
        if case == 0 || case == 3 {
            world.cluster.kill(follower);
            world.run_for(SECOND)?;
        }
        let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
        if case == 3 {
            leases::begin_a_put(&mut world)?;
        }
        let paused = if case == 2 { follower } else { leader };
        world.cluster.pause(paused);
        world.run_for(30 * SECOND)?;
        world.cluster.resume_machine(paused, 30 * SECOND);
        if case == 2 {
            world.run_for(10 * SECOND)?;
            world.cluster.kill(leader);
        }
        lasts_a_minute(&mut world, made, &answer)?;
    }
    Ok(())
}

/// The age of the log alone would let the lifetime move by over a second, and reads wait for that long.
#[test]
fn a_key_that_a_running_follower_checked_expires_on_time_after_its_leaders_pause() -> Judgement {
    for seed in 0..5 {
        let mut world = World::new(with_tie_breakers(), seed)?;
        world.run_for(3 * SECOND)?;
        let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
        world.cluster.kill(leases::replicas(&world)[1]);
        world.run_for(SECOND)?;
        put(&mut world, "lease", MINUTE)?;
        world.cluster.pause(leader);
        world.run_for(30 * SECOND)?;
        world.cluster.resume_machine(leader, 30 * SECOND);
        world.run_for(30 * SECOND - SECOND / 4)?;
        assert!(has(&mut world, "lease")?, "the key went early");
        world.run_for(SECOND / 2)?;
        let lease = world.call(Request::Get(Key::new(TABLE, "lease")), SECOND / 10)?;
        assert_eq!(lease, Response::Row(None), "the lifetime was moved");
    }
    Ok(())
}

/// The leader wakes to a put, so the other follower's last command says nothing of the put.
#[test]
fn a_paused_leader_shows_no_expired_key_though_the_follower_that_checked_it_dies() -> Judgement {
    for seed in 0..20 {
        let mut world = World::new(with_tie_breakers(), seed)?;
        world.run_for(3 * SECOND)?;
        put(&mut world, "lease", 20 * SECOND)?;
        leases::begin_a_put(&mut world)?;
        pause_the_leader(&mut world, Duration::ZERO)?;
        world.run_for(5 * SECOND)?;
        let answer = world.call(Request::Get(Key::new(TABLE, "lease")), SECOND)?;
        assert!(!matches!(answer, Response::Row(Some(_))), "the key outlived its TTL");
        world.run_for(15 * SECOND)?;
        assert!(!has(&mut world, "lease")?);
    }
    Ok(())
}

/// Each pause leaves a key in doubt for an hour.
#[test]
fn a_key_that_is_put_between_two_pauses_does_not_wait() -> Judgement {
    let mut world = World::new(without_ntp(7, 1), 0)?;
    let put_as_they_wake = |world: &mut World, name: &'static str| {
        let ([leader, _], id) = (pause_a_majority(world)?, RequestId::undated(name.into(), HOUR));
        let batch = Batch::new().put_with_ttl(Key::new(TABLE, name), "", HOUR).with_id(id);
        world.ask(leader, Request::Batch(batch), CALL_TIMEOUT)?;
        world.run_for(5 * SECOND)?;
        set_clocks(world, 7, 0);
        world.run_for(5 * SECOND)
    };
    put_as_they_wake(&mut world, "first")?;
    let made = world.now();
    put(&mut world, "between", MINUTE)?;
    put_as_they_wake(&mut world, "second")?;
    world.run_for(made + MINUTE - 2 * SECOND - world.now())?;
    assert!(has(&mut world, "between")? && has(&mut world, "first")? && has(&mut world, "second")?);
    Ok(())
}

/// Pauses the machines of the leader and of a follower for 30 s. Returns those two, just woken.
fn pause_a_majority(world: &mut World) -> Judgement<[HostId; 2]> {
    world.run_for(3 * SECOND)?;
    let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
    let replicas = world.cluster.map().placements[0].replicas.clone();
    let follower = replicas.iter().map(|&it| world.cluster.host_of(it)).find(|&it| it != leader);
    let paused = [leader, follower.unwrap()];
    paused.into_iter().for_each(|host| world.cluster.pause(host));
    world.run_for(30 * SECOND)?;
    paused.into_iter().for_each(|host| world.cluster.resume_machine(host, 30 * SECOND));
    Ok(paused)
}

/// The rebooted node hears only the node that its last majority lacked, and disputes the time that it missed.
#[test]
fn a_reboot_of_one_machine_between_two_cuts_moves_no_expiry() -> Judgement {
    let [a, b, c] = [0, 1, 2].map(HostId);
    let expiry = |world: &mut World| -> Judgement<_> {
        match world.call(Request::Get(Key::new(TABLE, "key")), CALL_TIMEOUT)? {
            Response::Row(Some(row)) => Ok(row.expires),
            other => panic!("the key got {other:?}"),
        }
    };
    let mut world = World::new(without_ntp(3, 1), 0)?;
    world.run_for(3 * SECOND)?;
    world.cluster.isolate(b);
    world.run_for(3 * SECOND)?;
    put(&mut world, "key", MINUTE)?;
    let before = expiry(&mut world)?;
    world.cluster.cut_power(a);
    world.cluster.network.heal();
    world.cluster.isolate(c);
    world.run_for(2 * SECOND)?;
    world.cluster.start(a);
    world.run_for(6 * SECOND)?;
    world.cluster.kill(c);
    world.cluster.start(c);
    world.cluster.network.heal();
    world.run_for(10 * SECOND)?;
    assert_eq!(expiry(&mut world)?, before);
    Ok(())
}
