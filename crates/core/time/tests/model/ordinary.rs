//! What happens to ordinary clocks: slews, leap seconds, paused machines and power cuts.

use std::time::Duration;

use crate::faults::Fault::{Accept, Gain, Heal, Isolate, Jump, JumpUptime, Set, Slew, Trust, Wake};
use crate::faults::Faults;
use crate::machine::Power::{Idle, Off, Paused};
use crate::world::{Verdict, World};

const ALL: &[usize] = &[0, 1, 2];

/// Every third seed has no NTP.
fn tell(has_ntp: bool, story: impl Fn(&mut World) -> Verdict) {
    for seed in (0..60u64).filter(|it| it.is_multiple_of(3) != has_ntp) {
        let mut world = World::new(seed, None);
        let verdict = world.begin(Faults::Any).and_then(|()| story(&mut world));
        verdict.and_then(|()| world.finish()).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
    }
}

/// Each slew back sets the pair's time back, and no slew forward takes it along.
#[test]
fn a_node_that_returns_after_slews_serves_with_the_one_survivor() {
    tell(true, |world| {
        world.go_on(&[(Set(Idle), &[2], 4000)])?;
        for machine in [0, 1].repeat(4) {
            world.go_on(&[(Slew(-40), &[machine], 15_000), (Slew(40), &[machine], 15_000)])?;
        }
        world.go_on(&[(Set(Off), &[1], 0), (Wake, &[2], 6000)])?;
        world.require_service()
    });
}

#[test]
fn ntp_ends_a_tie_soon_after_a_leap_second() {
    tell(true, |world| {
        world.go_on(&[(Trust, ALL, 0), (Jump(-1000), ALL, 3000), (Set(Off), &[2], 6000)])?;
        world.go_on(&[(Set(Paused), &[0], 300), (Wake, &[0], 0), (Jump(-1000), &[0], 6000)])?;
        world.require_service()
    });
}

#[test]
fn one_clock_that_jumps_while_the_others_reboot_ends_no_lifetime_early() {
    for (has_ntp, jump_ms) in [(true, 1500), (true, 8000), (true, 15_000), (false, 8000)] {
        tell(has_ntp, |world| {
            world.go_on(&[
                (Set(Off), &[1, 2], 1000),
                (JumpUptime(jump_ms), &[0], 1000),
                (Wake, &[1, 2], 6000),
            ])
        });
    }
}

/// NTP corrects the wall clocks as the machines wake, or after they have set the third one back.
#[test]
fn a_paused_majority_shows_no_expired_key_once_ntp_agrees_with_the_machine_that_ran_on() {
    for ntp_after_ms in [0, 3000] {
        tell(true, |world| {
            world.go_on(&[
                (Set(Paused), &[0, 1], 8000),
                (Wake, &[0, 1], ntp_after_ms),
                (Heal, &[0, 1], 1500),
            ])?;
            world.faults = Faults::Ties;
            world.require_service()
        });
    }
}

#[test]
fn a_jump_of_all_wall_clocks_bears_out_no_monotonic_clock_that_has_jumped_with_them() {
    tell(true, |world| {
        world.go_on(&[
            (Trust, ALL, 0),
            (Isolate, &[2], 1000),
            (Gain(8000), &[2], 0),
            (Jump(8000), &[0, 1], 4000),
        ])?;
        world.go_on(&[(Heal, &[2], 0), (Jump(8000), &[2], 6000)])
    });
}

#[test]
fn a_staggered_power_cut_delays_no_older_timer() {
    for ntp_after_ms in [0, 1000] {
        tell(true, |world| {
            world.require_punctual_keys(Duration::from_secs(14));
            world.go_on(&[
                (Wake, ALL, 2000),
                (Set(Off), &[0], 2000),
                (Set(Off), &[1, 2], 500),
                (Wake, &[0], 6000),
            ])?;
            world.go_on(&[(Jump(300), &[1, 2], 0), (Wake, &[1, 2], ntp_after_ms), (Heal, ALL, 0)])
        });
    }
}

/// It may hear of that from the log first, or from either node.
#[test]
fn a_node_that_is_ahead_when_the_others_accept_the_clocks_ends_no_lifetime_early() {
    for (step_ms, then_ms) in [(60_000, 0), (60_000, 200), (-60_000, 0), (-60_000, 200)] {
        tell(false, |world| {
            world.go_on(&[
                (Isolate, &[2], 0),
                (Gain(3000), &[2], 0),
                (Jump(step_ms), ALL, 4000),
            ])?;
            world.go_on(&[(Accept, &[0], then_ms), (Heal, &[2], 0), (Jump(step_ms), &[2], 8000)])
        });
    }
}

/// Plays a story with NTP. Only the `broken` promise counts as the open bug.
fn show_open_bug(bug: &str, broken: &str, story: impl Fn(&mut World) -> Verdict) {
    tell(true, |world| {
        story(world).inspect_err(|why| assert!(!why.contains(broken), "{bug}: {why}"))
    });
}

#[test]
#[should_panic(expected = "known issue 9960")]
fn a_reboot_while_a_jumped_clock_is_in_doubt_ends_no_lifetime_early() {
    show_open_bug("known issue 9960", "a key ended early", |world| {
        world.go_on(&[(Set(Off), &[1, 2], 500), (JumpUptime(8000), &[0], 500)])?;
        world.go_on(&[(Wake, &[1, 2], 3000), (Set(Off), &[0], 500), (Wake, &[0], 4000)])?;
        world.end_a_doubt()?;
        world.run_for(Duration::from_secs(20))
    });
}

#[test]
#[should_panic(expected = "known issue 9962")]
fn a_power_cut_after_the_wall_clocks_have_stepped_back_shows_no_key_late() {
    show_open_bug("known issue 9962", "a key was shown late", |world| {
        world.faults = Faults::Stops;
        world.go_on(&[(Trust, ALL, 0), (Jump(-6000), ALL, 5000), (Set(Off), ALL, 10_000)])?;
        world.go_on(&[(Wake, ALL, 20_000)])
    });
}
