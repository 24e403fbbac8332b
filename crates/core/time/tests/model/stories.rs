//! Orders of faults that once broke a promise, and that random runs meet only once in thousands.

use std::time::Duration;

use kore_time::{LoggedTime, TimeBasis};

use crate::faults::Fault::{self, Heal, Isolate, Jump, Set, Wake};
use crate::faults::Faults;
use crate::machine::Power::{Off, Paused};
use crate::machine::{Machine, Ntp};
use crate::world::World;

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
    let basis = TimeBasis {
        epoch: 1,
        leaps_ms: 700,
        over_stops: Duration::from_millis(700),
        ..TimeBasis::default()
    };
    machines[0].follow_log(LoggedTime::new(&basis, Default::default()));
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
