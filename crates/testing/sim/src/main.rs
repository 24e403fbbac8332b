//! The simulator's command: runs many seeds on every core, or replays one.

use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use clap::{Arg, CommandFactory, Parser};
use indicatif::{ProgressBar, ProgressStyle};
use kore_sim::{Features, Judgement, Report};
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
    /// Print faults and elections (info), requests too (debug), or envelopes too (trace)
    #[arg(long, requires = "seed", num_args = 0..=1, default_missing_value = "debug")]
    trace: Option<Level>,
    #[command(flatten)]
    features: Features,
    /// Let each seed draw its own set of those features
    #[arg(long, conflicts_with = "Features")]
    mixed: bool,
    /// Take backups under the faults, and restore and check some of them
    #[arg(long, conflicts_with_all = ["Features", "mixed"])]
    backups: bool,
    /// Add look-ups in indexes, which each restored cluster must answer too
    #[arg(long, requires = "backups", conflicts_with_all = ["follow", "switch", "promotions"])]
    indexed: bool,
    /// Make them one continuous backup
    #[arg(long, requires = "backups")]
    follow: bool,
    /// The same, and switch to a standby in the middle of the faults
    #[arg(long, requires = "backups")]
    switch: bool,
    /// Promote a standby, and cancel that, through a store that misbehaves
    #[arg(long, requires = "backups")]
    promotions: bool,
    /// Move one partition again and again, while a host forgets
    #[arg(long, conflicts_with_all = ["Features", "mixed", "backups"])]
    moves: bool,
}

impl Args {
    fn simulate(&self, seed: u64) -> Judgement<Report> {
        let is_tier_alone = self.features == Features { tier: true, ..Features::default() };
        match *self {
            Self { promotions: true, .. } => kore_sim::run_with_promotions(seed, self.trace),
            Self { switch: true, .. } => kore_sim::run_with_switch(seed, self.trace),
            Self { follow: true, .. } => kore_sim::run_with_follower(seed, self.trace),
            Self { indexed: true, .. } => kore_sim::run_with_indexed_backups(seed, self.trace),
            Self { backups: true, .. } => kore_sim::run_with_backups(seed, self.trace),
            Self { moves: true, .. } => kore_sim::run_with_moves(seed, self.trace),
            Self { mixed: true, .. } => kore_sim::run_mixed(seed, self.trace),
            _ if is_tier_alone => kore_sim::run_with_tier(seed, self.trace),
            _ => kore_sim::run_with(self.features, seed, self.trace),
        }
    }
}

/// The given flags that choose the kind of run. Only they take no value.
fn switches() -> String {
    let (command, given) = (Args::command(), Args::command().get_matches());
    let is_on = |it: &&Arg| !it.get_action().takes_values() && given.get_flag(it.get_id().as_str());
    command.get_arguments().filter(is_on).map(|it| format!(" --{}", it.get_id())).collect()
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
    let run = |seed| {
        let judgement = args.simulate(seed);
        bar.inc(1);
        judgement.unwrap_or_else(|violation| {
            failures.fetch_add(1, Relaxed);
            let replay = format!("cargo xtask sim --seed {seed}{} --trace", switches());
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
    if report.look_ups > 0 {
        println!("Pages of look-ups that were exact: {}", report.look_ups);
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
