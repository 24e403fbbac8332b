//! Two majorities keep different times at once, because nodes have few neighbours, or one is cloned.

use std::time::Duration;

use kore_model::{Key, NodeId, Request, Response};
use kore_sim::{CALL_TIMEOUT, HostId, Judgement, Shape, TABLE, World, wall_clock};

use crate::leases::{MINUTE, SECOND, claim, without_ntp};

pub fn few_neighbours() -> Shape {
    Shape { has_few_neighbours: true, ..without_ntp(9, 5) }
}

/// The smallest set of hosts that has the `needed` nodes, and in which each has most of its votes.
fn neighbourhood(world: &World, needed: impl Fn(NodeId) -> bool) -> Vec<HostId> {
    let (map, hosts) = (world.cluster.map(), Vec::from_iter(world.cluster.hosts()));
    let node = |host: HostId| -> NodeId { world.cluster[host].node().expect("it has joined") };
    let set_of = |bits: u32| hosts.iter().copied().filter(|it| bits >> it.0 & 1 == 1).collect();
    let is_closed = |set: &Vec<HostId>| {
        hosts.iter().all(|it| set.contains(it) || !needed(node(*it)))
            && set.iter().all(|&host| {
                let neighbours = map.neighbours(node(host));
                let inside = set.iter().filter(|&&it| neighbours.contains(&node(it))).count();
                2 * (inside + 1) > neighbours.len() + 1
            })
    };
    (1..1 << hosts.len()).map(set_of).filter(is_closed).min_by_key(Vec::len).expect("all are one")
}

#[test]
fn a_minority_that_was_paused_with_most_of_its_neighbours_catches_up() -> Judgement {
    let mut world = World::new(few_neighbours(), 0)?;
    world.run_for(3 * SECOND)?;
    let paused = neighbourhood(&world, |_| false);
    assert!(paused.len() < 5, "{paused:?} is no minority");
    paused.iter().for_each(|&host| world.cluster.pause(host));
    world.run_for(30 * SECOND)?;
    paused.iter().for_each(|&host| world.cluster.resume_machine(host, 30 * SECOND));
    world.run_for(5 * SECOND)?;
    for host in world.cluster.hosts() {
        let (date, at) = world.cluster[host].process().and_then(|it| it.time).expect("it has one");
        assert!(wall_clock(at) - date < SECOND, "{host} says {date} at {}", wall_clock(at));
    }
    Ok(())
}

/// Hosts that each have most of their votes among themselves. Their other neighbours all have exactly half.
fn neighbourhood_behind_ties(world: &World) -> Option<Vec<HostId>> {
    let (map, hosts) = (world.cluster.map(), Vec::from_iter(world.cluster.hosts()));
    let node = |host: HostId| -> NodeId { world.cluster[host].node().expect("it has joined") };
    let set_of = |bits: u32| hosts.iter().copied().filter(|it| bits >> it.0 & 1 == 1).collect();
    (1..(1 << hosts.len()) - 1).map(set_of).find(|set: &Vec<HostId>| {
        hosts.iter().all(|host| {
            let neighbours = map.neighbours(node(*host));
            let inside = set.iter().filter(|&&it| neighbours.contains(&node(it))).count();
            match set.contains(host) {
                true => 2 * (inside + 1) > neighbours.len() + 1,
                false => inside == 0 || 2 * inside == neighbours.len() + 1,
            }
        })
    })
}

/// How far apart the hosts' times are.
fn spread(world: &World) -> Duration {
    let times = world.cluster.hosts().filter_map(|host| world.cluster[host].process()?.time);
    let lags = Vec::from_iter(times.map(|(date, at)| wall_clock(at) - date));
    let (least, most) = lags.iter().min().zip(lags.iter().max()).expect("they have times");
    *most - *least
}

#[test]
fn a_paused_neighbourhood_comes_to_agree_with_neighbours_whose_votes_are_tied() {
    let spread_after_the_pause = |has_few_neighbours: bool| -> Judgement<Duration> {
        let mut world = World::new(Shape { has_few_neighbours, ..without_ntp(11, 5) }, 0)?;
        world.run_for(3 * SECOND)?;
        let paused = neighbourhood_behind_ties(&world).expect("this shape has one");
        paused.iter().for_each(|&host| world.cluster.pause(host));
        world.run_for(2 * SECOND)?;
        paused.iter().for_each(|&host| world.cluster.resume_machine(host, 2 * SECOND));
        paused.iter().for_each(|&host| world.cluster.set_clock(host, 0));
        world.run_for(10 * SECOND)?;
        let unaided = spread(&world);
        world.cluster.accept_clocks_after_pause(paused[0]);
        world.run_for(10 * SECOND)?;
        assert!(spread(&world) < SECOND, "accepting the clocks does not help");
        Ok(unaided)
    };
    assert!(spread_after_the_pause(false).unwrap() < SECOND, "a small cluster stays split");
    let spread = spread_after_the_pause(true).unwrap();
    assert!(spread < SECOND, "the times stay {spread:?} apart");
}

/// The two that ran on are each other's only agreeing neighbour, so neither has a majority.
#[test]
fn nodes_whose_votes_are_tied_give_way_to_a_paused_majority_that_goes_on() -> Judgement {
    let mut world = World::new(Shape { has_few_neighbours: true, ..without_ntp(5, 3) }, 0)?;
    world.run_for(3 * SECOND)?;
    let paused = [2, 3, 4].map(HostId);
    paused.into_iter().for_each(|host| world.cluster.pause_machine(host));
    world.run_for(SECOND / 2)?;
    paused.into_iter().for_each(|host| world.cluster.resume(host));
    world.run_for(10 * SECOND)?;
    for host in world.cluster.hosts() {
        let clocks = world.cluster[host].process().expect("it runs").clocks;
        assert!(!clocks.state.is_in_doubt(), "{host} serves nothing");
    }
    assert!(spread(&world) < SECOND / 10);
    Ok(())
}

#[test]
fn a_neighbourhood_that_wakes_cut_off_from_the_rest_ends_no_lifetime_early() -> Judgement {
    wake_a_neighbourhood(|_, _| Ok(()))
}

#[test]
fn a_woken_neighbourhood_that_reboots_before_it_meets_the_rest_ends_no_lifetime_early() -> Judgement
{
    wake_a_neighbourhood(|world, hosts| reboot(world, hosts, Duration::ZERO))?;
    wake_a_neighbourhood(|world, hosts| reboot(world, hosts, 6 * SECOND))
}

fn reboot(world: &mut World, hosts: &[HostId], then: Duration) -> Judgement {
    hosts.iter().for_each(|&host| world.cluster.cut_power(host));
    hosts.iter().for_each(|&host| world.cluster.start(host));
    world.run_for(then)
}

fn wake_a_neighbourhood(before_healing: fn(&mut World, &[HostId]) -> Judgement) -> Judgement {
    for seed in 0..8 {
        let mut world = World::new(few_neighbours(), seed)?;
        world.run_for(3 * SECOND)?;
        let map = world.cluster.map();
        let home = map.placement_of(map.catalog.partition_of_key(b"lease"));
        let paused = neighbourhood(&world, |node| home.is_held_by(node));
        let rest = Vec::from_iter(world.cluster.hosts().filter(|it| !paused.contains(it)));
        for &host in &paused {
            rest.iter().for_each(|&other| world.cluster.network.cut(host, other));
        }
        let is_early = ends_early_after_a_pause(world, &paused, |it| before_healing(it, &paused))?;
        assert!(!is_early, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_paused_majority_that_loses_a_disk_ends_no_lifetime_early() -> Judgement {
    for seed in 0..10 {
        let mut world = World::new(without_ntp(3, 1), seed)?;
        world.run_for(3 * SECOND)?;
        let [kept, wiped, awake] = [0, 1, 2].map(HostId);
        [kept, wiped].into_iter().for_each(|host| world.cluster.network.cut(host, awake));
        // The empty node must make no second majority with the one that ran on.
        let is_early = ends_early_after_a_pause(world, &[kept, wiped], |world| {
            world.cluster.wipe_disk(wiped);
            world.cluster.network.heal();
            [awake, wiped].into_iter().for_each(|host| world.cluster.network.cut(host, kept));
            world.cluster.start(wiped);
            world.run_for(5 * SECOND)
        })?;
        assert!(!is_early, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_node_that_is_paused_with_the_clone_of_another_ends_no_lifetime_early() {
    let is_early = (0..20).any(|seed| ends_early_beside_a_clone(seed, false).unwrap());
    assert!(!is_early, "the key went early");
}

#[test]
fn a_node_that_is_paused_with_the_clone_of_another_and_reboots_ends_no_lifetime_early() {
    let is_early = (0..20).any(|seed| ends_early_beside_a_clone(seed, true).unwrap());
    assert!(!is_early, "the key went early");
}

/// One node and the clone are paused, and then confirm a claim. The original and the third ran on.
fn ends_early_beside_a_clone(seed: u64, reboots: bool) -> Judgement<bool> {
    let mut world = World::new(Shape { has_identity_faults: true, ..without_ntp(3, 1) }, seed)?;
    world.run_for(3 * SECOND)?;
    let [original, paused, loyal] = [0, 1, 2].map(HostId);
    let clone = world.cluster.start_clone(original);
    for peer in [paused, loyal] {
        world.cluster.network.misdirect(peer, original, clone);
        world.cluster.network.cut(peer, original);
    }
    world.run_for(3 * SECOND)?;
    world.cluster.network.heal();
    world.cluster.network.misdirect(paused, original, clone);
    world.cluster.network.misdirect(loyal, original, original);
    for (one, other) in [(paused, loyal), (paused, original), (clone, loyal), (clone, original)] {
        world.cluster.network.cut(one, other);
    }
    world.cluster.kill(original);
    world.cluster.start(original);
    world.run_for(5 * SECOND)?;
    ends_early_after_a_pause(world, &[paused, clone], |world| {
        world.cluster.destroy_clone();
        if reboots { reboot(world, &[paused], Duration::ZERO) } else { Ok(()) }
    })
}

/// Pauses some hosts that are cut off, and has them confirm a claim before the network heals.
fn ends_early_after_a_pause(
    mut world: World,
    paused: &[HostId],
    before_healing: impl FnOnce(&mut World) -> Judgement,
) -> Judgement<bool> {
    paused.iter().for_each(|&host| world.cluster.pause(host));
    world.run_for(30 * SECOND)?;
    paused.iter().for_each(|&host| world.cluster.resume_machine(host, 30 * SECOND));
    let made = world.now();
    let answers = paused.iter().map(|&host| world.ask(host, claim(), SECOND));
    let answers = answers.collect::<Result<Vec<_>, _>>()?;
    assert!(answers.iter().any(|it| matches!(it, Some(Response::Final(Ok(_))))), "{answers:?}");
    world.run_for(3 * SECOND)?;
    before_healing(&mut world)?;
    world.cluster.network.heal();
    world.run_for(made + MINUTE - 10 * SECOND - world.now())?;
    Ok(world.call(Request::Get(Key::new(TABLE, "lease")), CALL_TIMEOUT)? == Response::Row(None))
}

/// The node that ran on hears only one of the two that were paused, so neither side is outvoted.
#[test]
fn a_paused_majority_shortens_no_lifetime_though_one_of_it_comes_back_with_an_old_disk() -> Judgement
{
    for seed in 0..10 {
        let mut world = World::new(without_ntp(3, 1), seed)?;
        world.run_for(3 * SECOND)?;
        let [forgets, other, ran_on] = [0, 1, 2].map(HostId);
        let copy = world.cluster.copy_disk(forgets);
        world.cluster.network.cut(other, ran_on);
        [forgets, other].into_iter().for_each(|host| world.cluster.pause_machine(host));
        world.run_for(30 * SECOND)?;
        [forgets, other].into_iter().for_each(|host| world.cluster.resume(host));
        let made = world.now();
        world.call(claim(), CALL_TIMEOUT)?;
        world.run_for(3 * SECOND)?;
        [forgets, other].into_iter().for_each(|host| world.cluster.cut_power(host));
        world.cluster.put_back(forgets, &copy);
        world.cluster.set_clock(forgets, 0);
        world.cluster.start(forgets);
        world.run_for(3 * SECOND)?;
        world.recover()?;
        world.run_for(made + 59 * SECOND - world.now())?;
        let lease = world.call(Request::Get(Key::new(TABLE, "lease")), SECOND / 10)?;
        assert_ne!(lease, Response::Row(None), "the key went early in seed {seed}");
    }
    Ok(())
}

#[test]
#[should_panic(expected = "known issue 3108")]
fn a_paused_majority_takes_the_time_of_a_node_that_ran_throughout() {
    pause_all_but_one().unwrap();
}

fn pause_all_but_one() -> Judgement {
    for (nodes, seed) in [3, 5, 7].into_iter().flat_map(|it| (0..4).map(move |seed| (it, seed))) {
        let mut world = World::new(without_ntp(nodes, 1), seed)?;
        world.run_for(3 * SECOND)?;
        let end = world.now() + MINUTE;
        world.call(claim(), CALL_TIMEOUT)?;
        world.run_for(3 * SECOND)?;
        let paused = Vec::from_iter(world.cluster.hosts().filter(|it| it.0 as u64 != seed % 3));
        paused.iter().for_each(|&host| world.cluster.pause_machine(host));
        world.run_for(20 * SECOND)?;
        paused.iter().for_each(|&host| world.cluster.resume(host));
        let get = || Request::Get(Key::new(TABLE, "lease"));
        world.run_for(end - SECOND - world.now())?;
        assert_ne!(world.call(get(), SECOND / 10)?, Response::Row(None), "the key went early");
        world.run_for(2 * SECOND)?;
        let lease = world.call(get(), SECOND / 10)?;
        assert!(!matches!(lease, Response::Row(Some(_))), "known issue 3108");
    }
    Ok(())
}
