//! Orders of faults that once broke a promise, and that random runs meet only once in thousands.

use std::time::Duration;

use kore_model::{Instant, Timestamp};
use kore_time::{ClusterClock, Heard, LoggedTime, TimeBasis};

use crate::faults::Fault::{self, Gain, Heal, Isolate, Jump, LoseDisk, Set, Wake};
use crate::faults::Faults;
use crate::machine::Power::{Idle, Off, Paused};
use crate::machine::{Machine, Ntp};
use crate::world::{Bug, World};

fn play(faults: Faults, story: &[(Fault, &[usize], u64)]) {
    (0..60).for_each(|seed| World::new(seed, None).play(faults, story).unwrap());
}

/// The node that believed the stop logged it, and lost power before it had saved it or told a peer.
#[test]
fn a_stop_that_only_a_log_remembers_is_taken_over_by_its_node() {
    let mut machines = [1000, 2000].map(|boot| Machine::new(Ntp::Honest, boot));
    let exchange = |machines: &mut [Machine; 2]| {
        for (from, to) in [(1, 0), (0, 1)] {
            let report = machines[from].heartbeat(Duration::ZERO);
            machines[to].hear(from, report);
            machines[to].update(Duration::ZERO);
        }
    };
    exchange(&mut machines);
    // They wait a moment to hear the third machine, and another for it to get the time too.
    for _ in 0..2 {
        machines.iter_mut().for_each(|it| it.pass(Duration::from_secs(1)));
        exchange(&mut machines);
    }
    let basis = TimeBasis {
        epoch: 1,
        leaps_ms: 700,
        over_stops: Duration::from_millis(700),
        ..TimeBasis::default()
    };
    let logged = LoggedTime::unknown_to(&machines[0].time.unwrap(), &basis);
    machines[0].follow_log(logged.unwrap());
    exchange(&mut machines);
    let leaps = machines.map(|it| it.time.unwrap().leaps());
    assert_eq!(leaps.map(|it| (it.epoch(), it.total_ms())), [(1, 700); 2]);
}

#[test]
fn a_pause_is_no_part_of_a_stop_for_a_node_that_copied_a_woken_peer() {
    play(
        Faults::Any,
        &[
            (Set(Off), &[1, 2], 0),
            (Set(Paused), &[0], 9000),
            (Wake, &[0, 1], 2000),
            (Set(Off), &[0], 300),
            (Set(Off), &[1], 1000),
        ],
    );
}

#[test]
fn a_pause_is_no_part_of_a_stop_for_a_node_that_was_off_in_it() {
    play(
        Faults::Any,
        &[
            (Set(Off), &[2], 0),
            (Set(Paused), &[0, 1], 9000),
            (Wake, &[0, 1], 400),
            (Set(Off), &[0, 1], 0),
            (Heal, &[2], 2000),
        ],
    );
}

#[test]
fn a_floor_that_is_a_little_ahead_does_not_hide_the_leap_to_one_that_is_far_ahead() {
    play(
        Faults::Any,
        &[
            (Isolate, &[0], 0),
            (Set(Paused), &[1, 2], 9000),
            (Wake, &[1, 2], 3000),
            (Set(Off), &[2], 300),
            (Set(Off), &[0, 1], 1000),
        ],
    );
}

#[test]
fn a_node_that_ran_through_a_pause_ages_nothing_by_it_if_it_leads_before_it_is_heard() {
    play(
        Faults::Any,
        &[
            (Isolate, &[0], 0),
            (Set(Paused), &[1, 2], 9000),
            (Wake, &[1, 2], 4000),
            (Set(Off), &[1], 0),
            (Heal, &[0], 8000),
        ],
    );
}

#[test]
fn a_stop_that_is_believed_by_clocks_a_second_apart_ages_no_request_id() {
    play(
        Faults::AnyWithLies,
        &[(Set(Off), &[0, 1, 2], 5000), (Jump(-1000), &[0], 0), (Wake, &[0, 1], 5000)],
    );
}

#[test]
fn a_second_stop_is_seen_though_the_node_with_the_highest_floor_missed_it() {
    play(
        Faults::Stops,
        &[
            (Set(Off), &[0, 1, 2], 2000),
            (Heal, &[2], 500),
            (Set(Off), &[2], 0),
            (Heal, &[0, 1], 5000),
            (Set(Off), &[0, 1], 6000),
            (Heal, &[2], 5000),
        ],
    );
}

/// Each side has a lead that a majority has agreed with, and by which the wall clocks show its own time.
#[test]
fn two_nodes_that_would_each_win_their_tie_do_not_serve_by_two_times() {
    play(
        Faults::Any,
        &[
            (Isolate, &[0], 0),
            (Set(Paused), &[1, 2], 2000),
            (Heal, &[1, 2], 4000),
            (Set(Off), &[1], 4000),
            (Heal, &[0], 8000),
        ],
    );
}

#[test]
fn a_machine_that_boots_in_a_tie_does_not_decide_it_for_a_clock_that_has_jumped() {
    for (gain_ms, then_ms) in [(300, 2000), (900, 0), (1500, 0), (5000, 0), (5000, 100)] {
        play(
            Faults::Any,
            &[(Set(Off), &[2], 4000), (Gain(gain_ms), &[0], then_ms), (Heal, &[2], 3000)],
        );
    }
}

#[test]
fn a_machine_that_hears_nobody_as_it_boots_does_not_decide_a_tie_either() {
    for gain_ms in [300, 900] {
        play(
            Faults::Any,
            &[
                (Set(Off), &[2], 4000),
                (Isolate, &[2], 0),
                (Wake, &[2], 2000),
                (Gain(gain_ms), &[0], 1000),
                (Heal, &[2], 3000),
            ],
        );
    }
}

/// The third machine stays off, so the leader has no other vote to wait for.
#[test]
fn a_leader_waits_for_a_follower_that_lacks_the_time_only_until_that_has_copied_it() {
    const STEP: Duration = Duration::from_millis(100);
    for (ntp, loses_disk) in
        [Ntp::Absent, Ntp::Honest].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut machines, mut now) =
            ([1000, 2000].map(|it| Machine::new(ntp, it)), Duration::ZERO);
        let mut run = |machines: &mut [Machine; 2], steps| {
            for _ in 0..steps {
                now += STEP;
                machines.iter_mut().for_each(|it| it.pass(STEP));
                for (from, to) in [(1, 0), (0, 1)] {
                    if machines[from].is_reachable() && machines[to].is_reachable() {
                        let report = machines[from].heartbeat(now);
                        machines[to].hear(from, report);
                        machines[to].update(now);
                    }
                }
            }
        };
        run(&mut machines, 50);
        machines[1].power = Off;
        if loses_disk {
            machines[1].lose_disk();
        }
        run(&mut machines, 50);
        machines[1].start();
        let asked = machines[0].instant();
        let waits = |it: &Machine| it.time.unwrap().may_be_wrong(None, asked, it.instant());
        run(&mut machines, 2);
        assert!(waits(&machines[0]), "{ntp:?}, {loses_disk}");
        run(&mut machines, 8);
        assert!(!waits(&machines[0]) && machines[0].knows_time(), "{ntp:?}, {loses_disk}");
    }
}

#[test]
fn a_paused_time_and_its_copy_confirm_nothing_and_the_model_catches_it_if_they_do() {
    let story: [(_, &[_], _); 4] = [
        (Set(Idle), &[2], 0),
        (Set(Paused), &[1], 9000),
        (LoseDisk, &[0], 0),
        (Heal, &[0, 1], 6000),
    ];
    play(Faults::Any, &story);
    let planted = |seed| World::new(seed, Some(Bug::ConfirmsAtOnce)).play(Faults::Any, &story);
    assert!((0..60).any(|seed| planted(seed).is_err_and(|why| why.contains("ended early"))));
}

fn at(uptime_ms: u64) -> Instant {
    Instant(0) + Duration::from_millis(uptime_ms)
}

/// Three of five synchronised clocks, after a pause of all machines. One heartbeat was slow on its way
/// to us, and ours was as slow to the other peer.
fn hear(ms: u64, transit_ms: u64, pause_ms: u64) -> Heard {
    let wall = |ms| Timestamp((1 << 40) + pause_ms + ms);
    let report = |made| ClusterClock::default().report(wall(made), true, at(made));
    let peers = [ms - transit_ms, ms]
        .map(|made| report(made).read(at(ms - transit_ms), Duration::ZERO, at(ms)));
    Heard { now: at(ms), wall: (wall(ms), true), peers: peers.into(), voters: 5, nodes: 5 }
}

/// A founder that heard this just before the power went, and has waited for its peers since the reboot.
fn rebooted_after(last: &Heard) -> ClusterClock {
    let mut clock = ClusterClock::default();
    clock.update(&hear(1000, 0, 0), || true);
    clock.update(last, || true);
    let saved = clock.save(None, last.now).unwrap();
    let mut clock = ClusterClock::restore(saved, clock.companions(), None, at(60_000));
    clock.update(&Heard { peers: Vec::new(), ..hear(60_000, 0, 0) }, || true);
    clock
}

#[test]
fn slow_heartbeats_just_before_a_stop_do_not_put_it_in_doubt() {
    let mut clock = rebooted_after(&hear(3000, 900, 0));
    assert!(!clock.update(&hear(64_000, 0, 0), || true).unwrap().is_in_doubt());
}

#[test]
fn slow_heartbeats_after_a_stop_add_no_earlier_pause_to_it() {
    let mut clock = rebooted_after(&hear(3000, 0, 700));
    assert!(!clock.update(&hear(64_000, 720, 700), || true).unwrap().is_in_doubt());
    let time = clock.update(&hear(65_000, 0, 700), || true).unwrap();
    assert_eq!(time.at(at(65_000)).earliest, hear(65_000, 0, 0).wall.0);
}
