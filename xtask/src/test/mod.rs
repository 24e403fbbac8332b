//! Everything that CI checks, as stages that run side by side where the machine has the cores.
//!
//! Each stage is a process of its own, whose output is printed whole when it ends. A failure skips
//! only the stages that need the failed one, so it does not hide the next. See `journal/ci-stages.md`.

mod rust;
mod schedule;
mod scratch;

use std::fs::File;
use std::io;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::builder::PossibleValuesParser;
use xshell::{Shell, cmd};

use self::schedule::{ALL_CORES, Schedule, Stage};
use self::scratch::{BUILD_BYTES, Scratch, TEST_BYTES, require_room};
use crate::{
    backups, compaction, compare, conformance, deny, drivers, faults, fleet, ledger, lints,
    monitoring, promises, sdk, tidy, tools, watchdog,
};

/// A stage that takes this long has hung. The longest takes a few minutes on an idle machine.
const STAGE_TIMEOUT: Duration = Duration::from_secs(3600);
/// More would not end the longest stage sooner.
const CORES_MAX: usize = 32;
/// How much of a failed stage's log is printed again, before the summary.
const FAILURE_LINES: usize = 20;
const LOGS: &str = "target/stages";

/// Earlier stages start first, so the longest come as early as they can. Those that mostly wait for
/// downloads take no cores, and overlap the build on any machine.
const STAGES: &[Stage] = &[
    FORMAT,
    TIDY,
    Stage::new("build", ALL_CORES, &[], rust::build),
    Stage::new("drivers", 0, &[], drivers::install),
    Stage::new("libraries", 0, &[], sdk::build),
    Stage::new("monitors", 0, &[], monitoring::install),
    Stage::new("cluster", 10, &["build"], rust::cluster_tests),
    Stage::new("sdk", 6, &["build", "libraries"], sdk::test),
    Stage::new("faults-1", 2, &["build", "drivers"], |sh| {
        faults::briefly(sh, "part-1", &["--part=1/3", "--partitions=15"])
    }),
    Stage::new("faults-2", 2, &["build", "drivers"], |sh| {
        faults::briefly(sh, "part-2", &["--part=2/3", "--partitions=15"])
    }),
    Stage::new("faults-3", 2, &["build", "drivers"], |sh| {
        faults::briefly(sh, "part-3", &["--part=3/3", "--partitions=15"])
    }),
    // An upgraded cluster has one partition to a Raft group.
    Stage::new("faults-upgraded", 2, &["build", "drivers"], |sh| {
        faults::briefly(sh, "upgraded", &["--part=2/4", "--partitions=6"])
    }),
    Stage::new("simulator", 10, &["build"], rust::simulator_tests),
    Stage::new("tests", 8, &["build"], rust::other_tests),
    Stage::new("kafka", 6, &["build", "drivers"], |sh| conformance::run(sh, &[])),
    LINTS,
    Stage::new("monitoring", 4, &["build", "monitors"], monitoring::briefly),
    // The other runs have three nodes, of which none can be drained.
    Stage::new("drain", 2, &["build", "drivers"], |sh| {
        faults::briefly(sh, "drain", &["--nodes=5", "--only=drain", "--partitions=15"])
    }),
    Stage::new("tier", 2, &["build", "drivers"], |sh| {
        faults::briefly(
            sh,
            "tier",
            &["--tier", "--only=store-outage,empty-disk,old-disk,kill-all,storm"],
        )
    }),
    Stage::new("promises", 3, &["build"], promises::briefly),
    Stage::new("compaction", 2, &["build"], compaction::briefly),
    Stage::new("backups", 2, &["build"], backups::briefly),
    Stage::new("ledger", 2, &["build"], ledger::briefly),
    Stage::new("fleet", 2, &["build"], fleet::rig::smoke),
    Stage::new("other-lints", 4, &["libraries"], lints::other_languages),
    Stage::new("dependencies", 4, &[], deny::check_locked),
    Stage::new("docs", 6, &[], rust::docs),
    Stage::new("compare", 2, &[], compare::test),
];

/// What `--quick` runs.
const QUICK_STAGES: &[Stage] =
    &[FORMAT, TIDY, Stage::new("core", 16, &[], rust::quick_tests), LINTS];

const FORMAT: Stage =
    Stage::new("format", 0, &[], |sh| Ok(cmd!(sh, "cargo fmt --all --check").run()?));
const TIDY: Stage = Stage::new("tidy", 0, &[], |sh| tidy::Args {}.run(sh));
const LINTS: Stage = Stage::new("lints", 8, &[], lints::rust);

/// Check format, tidiness, dependencies, lints, docs, tests, the console, alerts, Kafka clients and faults, as CI does
#[derive(clap::Args)]
pub struct Args {
    /// Run only these stages, and those that they need
    #[arg(long, value_delimiter = ',', value_parser = stage_names())]
    only: Vec<String>,
    /// Run only the format, tidiness and Rust lints, the core crates' unit tests and the simulator's fixed seeds
    #[arg(long, conflicts_with = "only")]
    quick: bool,
    /// How many cores the stages may share. With 1 they take turns [default: all, up to 32]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    cores: Option<u16>,
    /// Be the process of this stage
    #[arg(long, hide = true)]
    stage: Option<String>,
}

fn stage_names() -> PossibleValuesParser {
    STAGES.iter().map(|stage| stage.name).into()
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        let mut all = STAGES.iter().chain(QUICK_STAGES);
        if let Some(stage) = all.find(|it| self.stage.as_deref() == Some(it.name)) {
            return watchdog::run(STAGE_TIMEOUT, || (stage.run)(sh));
        }
        let scratch = Scratch::new()?;
        if !self.quick {
            let target = sh.create_dir(tools::target(sh))?;
            let unbuilt = if target.join("debug/kore").exists() { 0 } else { BUILD_BYTES };
            require_room(&target, unbuilt + TEST_BYTES)?;
            require_room(scratch.path(), TEST_BYTES)?;
        }
        install(sh, "fmt", "rustfmt")?;
        install(sh, "clippy", "clippy")?;
        if !self.quick {
            tools::go(sh)?;
            tools::for_faults(sh);
            tools::for_docs(sh)?;
        }

        let stages = if self.quick { QUICK_STAGES } else { STAGES };
        let cores = self.cores.map_or(thread::available_parallelism()?.get(), usize::from);
        run_stages(sh, &scratch, Schedule::new(stages, &self.only, cores.min(CORES_MAX)))?;
        eprintln!("All checks passed.");
        Ok(())
    }
}

fn run_stages(sh: &Shell, scratch: &Scratch, mut schedule: Schedule) -> Result<()> {
    let (logs, began) = (sh.create_dir(LOGS)?, Instant::now());
    let log_of = |stage: &Stage| logs.join(stage.name).with_extension("log");
    let (sender, endings) = mpsc::channel();
    let (mut summary, mut failed) = (String::new(), Vec::new());
    loop {
        while let Some((stage, cores)) = schedule.start_next() {
            eprintln!("stage {} has started, and writes to {LOGS}/{0}.log", stage.name);
            let mut command = command(sh, scratch, stage, cores, File::create(log_of(stage))?)?;
            let (sender, from) = (sender.clone(), began.elapsed().as_secs());
            thread::spawn(move || sender.send((stage, from, command.status())));
        }
        if schedule.is_idle() {
            break;
        }
        let (stage, from, status) = endings.recv()?;
        let has_passed = status.as_ref().is_ok_and(|it| it.success());
        schedule.finish(stage, has_passed);
        failed.extend((!has_passed).then_some(stage));

        io::copy(&mut File::open(log_of(stage))?, &mut io::stdout())?;
        let verdict = match status {
            Ok(_) if has_passed => "ok".into(),
            Ok(status) => format!("FAILED: {status}"),
            Err(error) => format!("FAILED: {error}"),
        };
        let (name, took) = (stage.name, began.elapsed().as_secs() - from);
        let line = format!("stage {name:<12} {took:>5} s, from {from:>4} s  {verdict}\n");
        eprint!("{line}");
        summary += &line;
    }
    for stage in schedule.waiting() {
        summary += &format!("stage {:<12} SKIPPED, as a stage that it needs failed\n", stage.name);
    }
    // A CI service may keep only the end of the output.
    for stage in &failed {
        let log = String::from_utf8_lossy(&sh.read_binary_file(log_of(stage))?).into_owned();
        let lines = Vec::from_iter(log.lines().filter(|it| !it.contains(" ok")));
        let last = &lines[lines.len().saturating_sub(FAILURE_LINES)..];
        eprintln!("\nthe end of {LOGS}/{}.log, without what passed:", stage.name);
        last.iter().for_each(|line| eprintln!("{line:.400}"));
    }
    eprint!("\n{summary}");
    let failed = Vec::from_iter(failed.iter().map(|stage| stage.name));
    ensure!(failed.is_empty(), "these stages failed: {}", failed.join(", "));
    Ok(())
}

fn command(
    sh: &Shell,
    scratch: &Scratch,
    stage: &Stage,
    cores: usize,
    log: File,
) -> Result<Command> {
    let mut command = scratch.command();
    command.args(["test", "--stage", stage.name]).current_dir(sh.current_dir());
    command.env("KORE_SKIP_NOTHING", "yes");
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    if cores < CORES_MAX && sh.var_os("CARGO_BUILD_JOBS").is_none() {
        command.env("CARGO_BUILD_JOBS", cores.max(1).to_string());
    }
    // The simulator's tests never wait, so more threads would only starve the clusters beside them.
    if stage.name == "simulator" {
        command.envs(["RUST_TEST_THREADS", "RAYON_NUM_THREADS"].map(|it| (it, cores.to_string())));
    }
    Ok(command)
}

/// Adds the toolchain's `component`, unless `cargo subcommand` works already.
pub fn install(sh: &Shell, subcommand: &str, component: &str) -> Result<()> {
    if cmd!(sh, "cargo {subcommand} --version").ignore_stderr().read().is_ok() {
        return Ok(());
    }
    cmd!(sh, "rustup component add {component}")
        .run()
        .with_context(|| format!("install {component} the way that you installed Rust"))
}
