//! One node of three is down, and the monotonic clocks of the other two come to differ.

use std::time::Duration;

use kore_model::{Key, Request, Response};
use kore_sim::{CALL_TIMEOUT, HostId, Judgement, NetworkConditions, TABLE, World};

use crate::leases::{
    HOUR_MS, MINUTE, SECOND, claim, confirm_lifetimes, keeps_time, lasts_a_minute, replicas,
    serves_nothing, set_clocks, synchronise, without_ntp,
};

const GAP: Duration = Duration::from_secs(20);

/// A lease was claimed, and then a follower went down. The leader is first among the hosts.
struct Pair {
    world: World,
    hosts: [HostId; 3],
    made: Duration,
    answer: Response,
}

impl Pair {
    fn new(seed: u64) -> Judgement<Self> {
        Self::down_for(4 * SECOND, seed)
    }

    fn down_for(span: Duration, seed: u64) -> Judgement<Self> {
        let mut world = World::new(without_ntp(3, 1), seed)?;
        world.run_for(3 * SECOND)?;
        let (made, answer) = (world.now(), world.call(claim(), CALL_TIMEOUT)?);
        confirm_lifetimes(&mut world)?;
        let hosts = replicas(&world);
        world.cluster.kill(hosts[2]);
        world.run_for(span)?;
        Ok(Self { world, hosts, made, answer })
    }

    /// By the seed, the leader's or the follower's clock jumps or is paused. Their wall clocks are right.
    fn tied(seed: u64) -> Judgement<Self> {
        let mut pair = Self::new(seed)?;
        let (world, host) = (&mut pair.world, pair.hosts[seed as usize % 2]);
        if seed % 4 < 2 {
            world.cluster.jump_uptime(host, GAP);
        } else {
            world.cluster.pause(host);
            world.run_for(GAP)?;
            world.cluster.resume_machine(host, GAP);
            set_clocks(world, 3, 0);
        }
        world.run_for(2 * SECOND)?;
        assert!(serves_nothing(world)?, "seed {seed}");
        Ok(pair)
    }

    fn lasts_a_minute(mut self) -> Judgement {
        lasts_a_minute(&mut self.world, self.made, &self.answer)
    }

    fn run_with_no_doubt(&mut self, span: Duration) -> Judgement {
        let end = self.world.now() + span;
        while self.world.now() < end {
            self.world.run_for(SECOND / 100)?;
            let mut running = self.hosts.iter().filter_map(|&it| self.world.cluster[it].process());
            assert!(!running.any(|it| it.clocks.state.is_in_doubt()), "at {:?}", self.world.now());
        }
        Ok(())
    }

    fn lease_at(&mut self, age: Duration) -> Judgement<Response> {
        self.world.run_for((self.made + age).saturating_sub(self.world.now()))?;
        self.world.call(Request::Get(Key::new(TABLE, "lease")), SECOND / 10)
    }
}

#[test]
fn a_wide_tie_stops_service_until_the_third_node_is_back() -> Judgement {
    (0..12).try_for_each(|seed| {
        let mut pair = Pair::tied(seed)?;
        pair.world.cluster.start(pair.hosts[2]);
        pair.lasts_a_minute()
    })
}

#[test]
fn synchronised_wall_clocks_decide_a_wide_tie() -> Judgement {
    (0..12).try_for_each(|seed| {
        let mut pair = Pair::tied(seed)?;
        synchronise(&mut pair.world, true);
        pair.lasts_a_minute()
    })
}

/// The woken node still has the third one's last reading, which lacks the pause too.
#[test]
fn synchronised_wall_clocks_find_a_pause_that_began_just_after_the_third_node_stopped() -> Judgement
{
    (0..12).try_for_each(|seed| {
        let mut pair = Pair::down_for(SECOND / 10, seed)?;
        let (world, host) = (&mut pair.world, pair.hosts[seed as usize % 2]);
        synchronise(world, true);
        world.cluster.pause(host);
        world.run_for(GAP)?;
        world.cluster.resume_machine(host, GAP);
        set_clocks(world, 3, 0);
        pair.lasts_a_minute()
    })
}

/// The woken node's last heartbeat is from the middle of its pause, and NTP steps its wall clock before the next.
#[test]
fn a_short_pause_that_ends_in_a_cut_does_not_put_the_time_ahead() -> Judgement {
    (0..24).try_for_each(|seed| {
        let mut pair = Pair::new(seed)?;
        let nth = seed as usize % 2;
        let (world, woken, running) = (&mut pair.world, pair.hosts[nth], pair.hosts[1 - nth]);
        let half = Duration::from_millis(490 - 10 * (seed / 4));
        synchronise(world, true);
        world.run_for(SECOND + 7 * half)?;
        world.cluster.pause(woken);
        world.run_for(half)?;
        world.cluster.network.cut_one_way(running, woken);
        world.run_for(half)?;
        world.cluster.resume_machine(woken, 2 * half);
        set_clocks(world, 3, 0);
        world.run_for(if seed % 4 < 2 { Duration::ZERO } else { half })?;
        world.cluster.network.heal();
        world.run_for(MINUTE + 10 * SECOND)
    })
}

/// The operator asks either node. A gap that may have been a pause leaves the lease in doubt for as long.
#[test]
fn an_operator_decides_a_wide_tie() -> Judgement {
    for seed in 0..16 {
        let mut pair = Pair::tied(seed)?;
        pair.world.cluster.accept_clocks(pair.hosts[seed as usize / 4 % 2]);
        pair.world.run_for(2 * SECOND)?;
        keeps_time(&mut pair.world)?;
        assert_ne!(pair.lease_at(MINUTE - SECOND)?, Response::Row(None), "seed {seed}: early");
        assert_eq!(pair.world.call(claim(), CALL_TIMEOUT)?, pair.answer, "seed {seed}");
        let lease = pair.lease_at(MINUTE + SECOND)?;
        assert!(!matches!(lease, Response::Row(Some(_))), "seed {seed}: late");
        assert_eq!(pair.lease_at(MINUTE + GAP + 2 * SECOND)?, Response::Row(None), "seed {seed}");
    }
    Ok(())
}

/// It gains a two-thousandth, which is more than sound clocks drift, for long enough to gain 300 ms.
#[test]
fn drift_and_a_brief_pause_stop_nothing() -> Judgement {
    for seed in 0..2 {
        let Pair { mut world, hosts, .. } = Pair::new(seed)?;
        let host = hosts[seed as usize];
        for _ in 0..300 {
            world.run_for(2 * SECOND)?;
            world.cluster.gain_a_millisecond(host);
        }
        world.cluster.pause_machine(host);
        world.run_for(SECOND / 20)?;
        world.cluster.resume(host);
        world.run_for(SECOND)?;
        keeps_time(&mut world)?;
    }
    Ok(())
}

/// Random runs would not show a false tie, because NTP or their operator ends it.
#[test]
fn frozen_processes_a_bad_link_and_wall_clocks_that_jump_make_no_tie() -> Judgement {
    for seed in 0..8 {
        let mut pair = Pair::new(seed)?;
        pair.world.cluster.network.conditions = NetworkConditions {
            latency_micros: 100..[1000, 400_000][seed as usize % 2],
            loss_percent: 20,
            repeat_percent: 10,
            straggler_percent: 5,
        };
        for step in 0..24 {
            let (host, span) = (pair.hosts[step as usize % 2], SECOND / 8 * (step + 1));
            match (step + seed as u32 / 2) % 3 {
                0 => pair.world.cluster.pause(host),
                1 => pair.world.cluster.stall_a_worker(host, span),
                _ => pair.world.cluster.set_clock(host, (i64::from(step) - 12) * HOUR_MS),
            }
            pair.run_with_no_doubt(span)?;
            pair.world.cluster.resume(host);
            pair.run_with_no_doubt(SECOND)?;
        }
        pair.world.cluster.network.conditions = NetworkConditions::default();
        pair.run_with_no_doubt(5 * SECOND)?;
        keeps_time(&mut pair.world)?;
    }
    Ok(())
}

/// Each step is a narrow tie. The clock gains in them, or is paused in them.
#[test]
fn narrow_ties_that_add_up_end_no_key_early_and_show_none_late() -> Judgement {
    for seed in 0..4 {
        let mut pair = Pair::new(seed)?;
        let (host, step) = (pair.hosts[seed as usize % 2], SECOND / 25);
        while pair.world.now() < pair.made + MINUTE - 2 * SECOND {
            let world = &mut pair.world;
            if seed < 2 {
                world.cluster.jump_uptime(host, step);
            } else {
                world.cluster.pause(host);
                world.run_for(step)?;
                world.cluster.resume_machine(host, step);
            }
            world.run_for(SECOND)?;
        }
        assert_ne!(pair.lease_at(MINUTE - SECOND / 2)?, Response::Row(None), "seed {seed}: early");
        let lease = pair.lease_at(MINUTE + SECOND / 2)?;
        assert!(!matches!(lease, Response::Row(Some(_))), "seed {seed}: late");
    }
    Ok(())
}
