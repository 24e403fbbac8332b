//! The seeds that every change must pass.

use rayon::prelude::*;

const FIXED: u64 = 200;

fn pass(seeds: impl ParallelIterator<Item = u64>) {
    let failure = |seed| {
        let violation = kore_sim::run(seed, None).err()?;
        Some(format!("cargo xtask sim --seed {seed} --trace\n{violation}"))
    };
    let failures: Vec<String> = seeds.filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_fixed_set_passes() {
    pass((0..FIXED).into_par_iter());
}

#[test]
fn every_scan_sees_one_instant_of_the_transfers() {
    let run = |seed| match kore_sim::run_with_snapshots(seed, None) {
        Ok(report) => report,
        Err(violation) => panic!("cargo xtask sim --seed {seed} --snapshots --trace\n{violation}"),
    };
    let report = (0..40).into_par_iter().map(run).reduce(Default::default, kore_sim::Report::merge);
    assert!(report.scans > 10 * report.runs, "{report:?}");
}

#[test]
fn kafka_transactions_process_each_offset_exactly_once() {
    let run = |seed| match kore_sim::run_with_transactions(seed, None) {
        Ok(report) => report,
        Err(why) => panic!("cargo xtask sim --seed {seed} --transactions --trace\n{why}"),
    };
    let report = (0..40).into_par_iter().map(run).reduce(Default::default, kore_sim::Report::merge);
    assert!(report.transactions > 10 * report.runs, "{report:?}");
    assert!(report.rare_paths["a transaction was published in several steps"] >= 10);
}

#[test]
fn changes_fold_to_the_table_and_each_timer_fires_once_or_is_cancelled() {
    let run = |seed| match kore_sim::run_with_timers(seed, None) {
        Ok(report) => report,
        Err(violation) => panic!("cargo xtask sim --seed {seed} --timers --trace\n{violation}"),
    };
    let report = (0..40).into_par_iter().map(run).reduce(Default::default, kore_sim::Report::merge);
    assert!(report.timers_fired > 0 && report.timers_cancelled > 0, "{report:?}");
}

/// Rebooted nodes wait for the time, so the usual faults seldom last long enough for a doubt.
#[test]
fn each_timer_that_is_set_after_a_long_stop_fires_once_or_is_cancelled() {
    let run = |seed| match kore_sim::run_with_timers_in_doubt(seed, None) {
        Ok(report) => report,
        Err(why) => panic!("cargo xtask sim --seed {seed} --timers --doubt --trace\n{why}"),
    };
    let report = (0..20).into_par_iter().map(run).reduce(Default::default, kore_sim::Report::merge);
    assert!(report.rare_paths["a leader stamped an entry while a stop was in doubt"] >= 10);
}

#[test]
fn a_fixed_set_passes_with_bundles() {
    let run = |seed| match kore_sim::run_with_bundles(seed, None) {
        Ok(report) => report,
        Err(violation) => panic!("cargo xtask sim --seed {seed} --bundles --trace\n{violation}"),
    };
    let report = (0..30).into_par_iter().map(run).reduce(Default::default, kore_sim::Report::merge);
    assert!(report.rare_paths["a replica stored a bundle"] > report.runs / 2);
}

#[test]
fn a_fixed_set_passes_with_a_compacted_stream() {
    let failure = |seed| {
        let violation = kore_sim::run_with_compaction(seed, None).err()?;
        Some(format!("cargo xtask sim --seed {seed} --compaction --trace\n{violation}"))
    };
    let failures: Vec<String> = (0..FIXED / 4).into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_fixed_set_passes_on_machines_that_run_out_of_memory() {
    let run = |seed| match kore_sim::run_with_little_memory(seed, None) {
        Ok(report) => report,
        Err(violation) => panic!("cargo xtask sim --seed {seed} --memory --trace\n{violation}"),
    };
    let report = (0..30).into_par_iter().map(run).reduce(Default::default, kore_sim::Report::merge);
    assert!(report.rare_paths.contains_key("a restoring replica unloaded its old state"));
}

#[test]
fn a_fixed_set_passes_with_a_host_that_forgets_amid_moves() {
    let failure = |seed| {
        let violation = kore_sim::run_with_moves(seed, None).err()?;
        Some(format!("cargo xtask sim --seed {seed} --moves --trace\n{violation}"))
    };
    let failures: Vec<String> = (0..FIXED / 2).into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_fixed_set_passes_with_a_tier_whose_store_fails() {
    let run = |seed| match kore_sim::run_with_tier(seed, None) {
        Ok(report) => report,
        Err(violation) => panic!("cargo xtask sim --seed {seed} --tier --trace\n{violation}"),
    };
    let report = (0..80).into_par_iter().map(run).reduce(Default::default, kore_sim::Report::merge);
    assert!(report.objects_deleted > report.runs && report.backups > 0, "{report:?}");
}

#[test]
fn every_seed_that_ever_failed_passes() {
    let lines = include_str!("failed-seeds.txt").par_lines().filter(|line| !line.starts_with('#'));
    pass(lines.flat_map_iter(str::split_whitespace).map(|seed| seed.parse().expect("a seed")));
}

#[test]
fn a_seed_replays_exactly() {
    let report = |seed| kore_sim::run(seed, None).unwrap();
    (0..12).into_par_iter().for_each(|seed| assert_eq!(report(seed), report(seed)));
    assert_ne!(report(0).hash, report(1).hash);
}
