//! The seeds that every change must pass.
//!
//! Each run is judged by itself, for progress as well as for safety. Any change of the code draws the
//! runs anew, so a count over them only shows that the workload has reached what it is for. See
//! `journal/sound-ci.md`.

use std::collections::BTreeMap;

use kore_sim::{Features, Judgement, Report};
use rayon::prelude::*;
use tracing::Level;

const FIXED: u64 = 200;

/// `flags` are those with which the simulator's command makes the same runs.
pub fn pass(
    flags: &str,
    seeds: impl IntoParallelIterator<Item = u64>,
    run: impl Fn(u64, Option<Level>) -> Judgement<Report> + Sync,
) -> Report {
    let replay = |seed, why| format!("cargo xtask sim --seed {seed} {flags} --trace\n{why}");
    let runs = seeds.into_par_iter().map(|seed| run(seed, None).map_err(|why| replay(seed, why)));
    let runs: Vec<_> = runs.collect();
    let failures = Vec::from_iter(runs.iter().filter_map(|it| it.clone().err()));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    runs.into_iter().flatten().fold(Report::default(), Report::merge)
}

fn pass_with(flags: &str, features: Features, seeds: u64) -> Report {
    pass(flags, 0..seeds, |seed, trace| kore_sim::run_with(features, seed, trace))
}

#[test]
fn a_fixed_set_passes() {
    pass("", 0..FIXED, kore_sim::run);
}

#[test]
fn a_fixed_set_passes_with_the_features_that_each_seed_draws() {
    pass("--mixed", 0..60, kore_sim::run_mixed);
}

#[test]
fn every_scan_sees_one_instant_of_the_transfers() {
    let report = pass_with("--snapshots", Features { snapshots: true, ..Features::default() }, 40);
    assert!(report.scans > 10 * report.runs, "{report:?}");
    assert!(report.rare_paths["a sum was checked"] > report.runs / 2);
    assert!(report.rare_paths["a filter was checked"] > report.runs / 2);
}

#[test]
fn every_page_of_a_look_up_sees_one_instant_of_the_batches() {
    let report = pass_with("--indexes", Features { indexes: true, ..Features::default() }, 40);
    assert!(report.look_ups > 10 * report.runs, "{report:?}");
    for path in ["a look-up read a snapshot", "a look-up met an index that was not whole"] {
        assert!(report.rare_paths.contains_key(path), "it never happened that {path}");
    }
}

#[test]
fn a_restored_cluster_answers_look_ups_as_of_one_instant() {
    pass("--backups --indexed", 0..12, kore_sim::run_with_indexed_backups);
}

#[test]
fn kafka_transactions_process_each_offset_exactly_once() {
    let features = Features { transactions: true, ..Features::default() };
    let report = pass_with("--transactions", features, 120);
    assert!(report.transactions > 10 * report.runs, "{report:?}");
    assert!(report.rare_paths["a transaction was published in several steps"] >= report.runs / 4);
}

#[test]
fn changes_fold_to_the_table_and_each_timer_fires_once_or_is_cancelled() {
    let report = pass_with("--timers", Features { timers: true, ..Features::default() }, 40);
    assert!(report.timers_fired > 0 && report.timers_cancelled > 0, "{report:?}");
}

/// Rebooted nodes wait for the time, so the usual faults seldom last long enough for a doubt.
#[test]
fn each_timer_that_is_set_after_a_long_stop_fires_once_or_is_cancelled() {
    let features = Features { timers: true, doubt: true, ..Features::default() };
    let report = pass_with("--timers --doubt", features, 60);
    assert!(report.timers_fired > 0 && report.timers_cancelled > 0, "{report:?}");
}

#[test]
fn no_reader_of_a_relay_misses_repeats_or_reorders_an_event() {
    let features = Features { relays: true, ..Features::default() };
    let report = pass_with("--relays", features, 40)
        .merge(pass_with("--relays --recovery", Features { recovery: true, ..features }, 30))
        .merge(pass_with("--relays --tier", Features { tier: true, ..features }, 30));
    for path in [
        "a relay gave a reader events after a recovery",
        "a reader lost its relay",
        "a feed left its replica",
    ] {
        assert!(report.rare_paths.contains_key(path), "it never happened that {path}");
    }
}

#[test]
fn a_fixed_set_passes_with_upgrades() {
    let report = pass_with("--upgrades", Features { upgrades: true, ..Features::default() }, 40);
    assert!(report.faults[&kore_sim::Fault::Upgrade] > report.runs, "{report:?}");
}

#[test]
fn a_fixed_set_passes_with_every_change_of_the_map() {
    let features = Features { administration: true, ..Features::default() };
    let report = pass_with("--administration", features, 40);
    assert!(report.faults[&kore_sim::Fault::ChangeRack] > report.runs, "{report:?}");
}

#[test]
fn a_fixed_set_passes_with_bundles() {
    let report = pass_with("--bundles", Features { bundles: true, ..Features::default() }, 30);
    assert!(report.rare_paths["a replica stored a bundle"] > report.runs / 2);
}

#[test]
fn a_fixed_set_passes_with_runs_of_deltas() {
    let features = Features { deltas: true, ..Features::default() };
    let report = pass_with("--deltas", features, 20)
        .merge(pass_with("--deltas --recovery", Features { recovery: true, ..features }, 10))
        .merge(pass_with("--deltas --tier", Features { tier: true, ..features }, 10));
    assert!(report.rare_paths["a replica stored a run of deltas"] > report.runs / 4, "{report:?}");
}

#[test]
fn a_fixed_set_passes_with_a_compacted_stream() {
    pass_with("--compaction", Features { compaction: true, ..Features::default() }, FIXED / 4);
}

#[test]
fn a_fixed_set_passes_on_machines_that_run_out_of_memory() {
    let report = pass_with("--memory", Features { memory: true, ..Features::default() }, 30);
    assert!(report.rare_paths.contains_key("a restoring replica unloaded its old state"));
}

#[test]
fn a_fixed_set_passes_with_a_host_that_forgets_amid_moves() {
    pass("--moves", 0..FIXED / 2, kore_sim::run_with_moves);
}

#[test]
fn a_fixed_set_passes_with_a_tier_whose_store_fails() {
    let report = pass("--tier", 0..80, kore_sim::run_with_tier);
    assert!(report.objects_deleted > report.runs && report.backups > 0, "{report:?}");
}

#[test]
fn every_seed_that_ever_failed_passes() {
    let lines = include_str!("failed-seeds.txt").lines().filter(|line| !line.starts_with('#'));
    let mut seeds = BTreeMap::<_, Vec<u64>>::new();
    for line in lines {
        let (flags, numbers): (Vec<_>, Vec<_>) =
            line.split_whitespace().partition(|it| it.starts_with("--"));
        let numbers = numbers.into_iter().map(|it| it.parse::<u64>().expect("a seed"));
        seeds.entry(flags.join(" ")).or_default().extend(numbers);
    }
    let (none, relays) = (Features::default(), Features { relays: true, ..Features::default() });
    for (flags, seeds) in seeds {
        pass(&flags, seeds, |seed, trace| match &*flags {
            "" => kore_sim::run(seed, trace),
            "--mixed" => kore_sim::run_mixed(seed, trace),
            "--backups" => kore_sim::run_with_backups(seed, trace),
            "--backups --indexed" => kore_sim::run_with_indexed_backups(seed, trace),
            "--backups --follow" => kore_sim::run_with_follower(seed, trace),
            "--backups --promotions" => kore_sim::run_with_promotions(seed, trace),
            "--relays" => kore_sim::run_with(relays, seed, trace),
            "--relays --recovery" => {
                kore_sim::run_with(Features { recovery: true, ..relays }, seed, trace)
            }
            "--timers --snapshots" => {
                kore_sim::run_with(Features { timers: true, snapshots: true, ..none }, seed, trace)
            }
            _ => panic!("no run is known for `{flags}`"),
        });
    }
}

#[test]
fn a_seed_replays_exactly() {
    let report = |seed| kore_sim::run(seed, None).unwrap();
    (0..12).into_par_iter().for_each(|seed| assert_eq!(report(seed), report(seed)));
    assert_ne!(report(0).hash, report(1).hash);
}
