//! The simulator's command: runs many seeds on every core, or replays one.

use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use clap::Parser;
use indicatif::{ProgressBar, ProgressStyle};
use kore_sim::Report;
use rayon::prelude::*;
use tracing::Level;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulate whole clusters under faults, and check every promise
#[derive(Parser)]
#[command(bin_name = "cargo xtask sim")]
struct Args {
    /// How many seeds to run. RAYON_NUM_THREADS limits the cores used
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first of them
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Give up after this many have failed
    #[arg(long, default_value_t = 10)]
    failures: u64,
    /// Run this seed alone
    #[arg(long, conflicts_with_all = ["seeds", "from"])]
    seed: Option<u64>,
    /// Add timers, a change stream, scans and inspections to the workload
    #[arg(long)]
    timers: bool,
    /// Set the first timers while a stop is in doubt
    #[arg(long, requires = "timers")]
    doubt: bool,
    /// Add payments on a hot balance to the timers' table
    #[arg(long, requires = "timers", conflicts_with = "doubt")]
    balance: bool,
    /// Add a compacted stream to every run
    #[arg(long, conflicts_with = "timers")]
    compaction: bool,
    /// Print faults and elections (info), requests too (debug), or envelopes too (trace)
    #[arg(long, requires = "seed", num_args = 0..=1, default_missing_value = "debug")]
    trace: Option<Level>,
    /// Take backups under the faults, and restore and check some of them
    #[arg(long, conflicts_with = "timers")]
    backups: bool,
    /// Make them one continuous backup
    #[arg(long, requires = "backups")]
    follow: bool,
    /// The same, and switch to a standby in the middle of the faults
    #[arg(long, requires = "backups")]
    switch: bool,
    /// End every run with `trust-disk` or `recover`
    #[arg(long, conflicts_with_all = ["timers", "compaction", "backups"])]
    recovery: bool,
    /// The same, on machines that keep running out of memory
    #[arg(long, conflicts_with_all = ["timers", "compaction", "backups", "recovery"])]
    memory: bool,
    /// Move one partition again and again, while a host forgets
    #[arg(long, conflicts_with_all = ["timers", "compaction", "backups", "recovery", "memory"])]
    moves: bool,
    /// Add transfers, and scans that must each see one instant of them
    #[arg(long, conflicts_with_all = ["timers", "compaction", "backups", "recovery", "memory", "moves"])]
    snapshots: bool,
    /// Add Kafka's transactions, whose requests are delayed, repeated and reordered
    #[arg(long, conflicts_with_all = ["timers", "compaction", "backups", "recovery", "memory", "moves", "snapshots"])]
    transactions: bool,
    /// Keep old events in an object store that has faults. Some runs take backups, or end with a recovery
    #[arg(long, conflicts_with_all = ["timers", "compaction", "backups", "recovery", "memory", "moves", "snapshots", "transactions"])]
    tier: bool,
    /// Log many batches as bundles, as for a Kafka producer's large record batches
    #[arg(long, conflicts_with_all = ["timers", "compaction", "backups", "recovery", "memory", "moves", "snapshots", "transactions", "tier"])]
    bundles: bool,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let seeds = args.seed.map_or(args.from..args.from + args.seeds, |seed| seed..seed + 1);
    let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} seeds, {eta} left");
    let bar = match args.seed {
        Some(_) => ProgressBar::hidden(),
        None => ProgressBar::new(args.seeds).with_style(style.expect("the template is valid")),
    };
    let (began, failures) = (Instant::now(), AtomicU64::new(0));
    let (simulate, flag): (fn(_, _) -> _, _) = match args.timers {
        _ if args.bundles => (kore_sim::run_with_bundles, " --bundles"),
        _ if args.tier => (kore_sim::run_with_tier, " --tier"),
        _ if args.switch => (kore_sim::run_with_switch, " --backups --switch"),
        _ if args.follow => (kore_sim::run_with_follower, " --backups --follow"),
        _ if args.backups => (kore_sim::run_with_backups, " --backups"),
        _ if args.snapshots => (kore_sim::run_with_snapshots, " --snapshots"),
        _ if args.transactions => (kore_sim::run_with_transactions, " --transactions"),
        _ if args.recovery => (kore_sim::run_with_recovery, " --recovery"),
        _ if args.memory => (kore_sim::run_with_little_memory, " --memory"),
        true if args.doubt => (kore_sim::run_with_timers_in_doubt, " --timers --doubt"),
        true if args.balance => (kore_sim::run_with_hot_balance, " --timers --balance"),
        _ if args.moves => (kore_sim::run_with_moves, " --moves"),
        true => (kore_sim::run_with_timers, " --timers"),
        false if args.compaction => (kore_sim::run_with_compaction, " --compaction"),
        false => (kore_sim::run, ""),
    };
    let run = |seed| {
        let judgement = simulate(seed, args.trace);
        bar.inc(1);
        judgement.unwrap_or_else(|violation| {
            failures.fetch_add(1, Relaxed);
            let replay = format!("cargo xtask sim --seed {seed}{flag} --trace");
            bar.suspend(|| println!("seed {seed} failed: {violation}\n  replay: {replay}"));
            Report::default()
        })
    };
    let wanted = seeds.take_while(|_| failures.load(Relaxed) < args.failures);
    let report = wanted.par_bridge().map(run).reduce(Report::default, Report::merge);
    bar.finish_and_clear();
    if report.runs > 0 {
        summarise(&report, args.seed.is_none());
    }
    let failures = failures.into_inner();
    println!("{} passed and {failures} failed, in {:.1?}", report.runs, began.elapsed());
    if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn summarise(report: &Report, with_paths: bool) {
    if with_paths {
        println!("Runs that reached each rare path:");
        for path in kore_node::RARE_PATHS {
            let runs = report.rare_paths.get(*path).map_or("NEVER".into(), u64::to_string);
            println!("{runs:>10}  {path}");
        }
    }
    let mean = |sum: f64| sum / report.runs as f64;
    if report.backups > 0 {
        println!("Backups that completed under faults: {}", report.backups);
    }
    if report.objects_deleted > 0 {
        println!("Objects deleted from the tier: {}", report.objects_deleted);
    }
    if report.scans > 0 {
        println!("Snapshot scans that were exact: {}", report.scans);
    }
    if report.transactions > 0 {
        println!("Kafka transactions that committed: {}", report.transactions);
    }
    if report.timers_fired > 0 {
        println!("Timers: {} fired, {} cancelled.", report.timers_fired, report.timers_cancelled);
    }
    println!("Faults: {:?}", report.faults);
    println!(
        "On average: {:.1} simulated seconds, {:.0} commits, {:.1} faults. Trace hash {:016x}.",
        mean(report.simulated.as_secs_f64()),
        mean(report.commits as f64),
        mean(report.faults.values().sum::<u64>() as f64),
        report.hash,
    );
}
