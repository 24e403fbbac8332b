//! Random runs of the rule on three machines and one log, with no Raft and no network but who hears
//! whom. Faults here last longer than the lifetimes, and overlap far more often than in the simulator.

mod faults;
mod machine;
mod ordinary;
mod stories;
mod world;

use faults::Faults;
use world::{Bug, World};

/// `KORE_TIME_RUNS` raises it, for a longer search.
#[expect(clippy::disallowed_methods, reason = "it sets only how many seeds are run")]
fn runs() -> u64 {
    std::env::var("KORE_TIME_RUNS").map_or(400, |it| it.parse().expect("a number"))
}

/// Each seed that breaks a promise, with the promise and what had happened.
fn failures(runs: u64, faults: Faults, bug: Option<Bug>) -> impl Iterator<Item = String> {
    (0..runs).filter_map(move |seed| {
        World::new(seed, bug).run(faults).err().map(|why| format!("seed {seed}: {why}"))
    })
}

fn assert_holds(faults: Faults) {
    let all: Vec<_> = failures(runs(), faults, None).collect();
    assert!(all.is_empty(), "{} runs failed:\n{}", all.len(), all[..all.len().min(8)].join("\n"));
}

#[test]
fn with_one_faulty_machine_at_a_time_no_lifetime_ends_early_or_late() {
    assert_holds(Faults::OfAMinority);
}

#[test]
fn with_one_machine_down_ntp_finds_any_pause_of_another() {
    assert_holds(Faults::Ties);
}

#[test]
fn slews_of_ntp_need_no_operator_beside_a_dead_machine() {
    assert_holds(Faults::Slews);
}

#[test]
fn through_stops_of_all_machines_no_lifetime_ends_early_and_no_key_is_shown_late() {
    assert_holds(Faults::Stops);
}

#[test]
fn no_lifetime_ends_early_whatever_honest_machines_do() {
    assert_holds(Faults::Any);
}

#[test]
fn no_request_id_ends_early_even_if_every_kernel_lies() {
    assert_holds(Faults::AnyWithLies);
}

#[test]
fn the_model_catches_each_planted_bug() {
    for (bug, faults, promise) in [
        (Bug::StampsUnchecked, Faults::OfAMinority, "a key was shown late"),
        (Bug::LeapsMoveNothing, Faults::Stops, "an ID ended early"),
        (Bug::IdsAgeLikeKeys, Faults::Stops, "an ID ended early"),
        (Bug::ShowsDoubtfulKeys, Faults::Stops, "a key was shown late"),
        (Bug::TrustsEveryClock, Faults::Any, "a key ended early"),
    ] {
        assert!(
            failures(4000, faults, Some(bug)).any(|why| why.contains(promise)),
            "{bug:?} passed"
        );
    }
}
