//! Everything that CI checks, cheapest first.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::builder::PossibleValuesParser;
use xshell::{Shell, cmd};

use crate::{
    backups, compaction, compare, conformance, deny, drivers, faults, ledger, monitoring, sdk,
    tidy, tools, watchdog,
};

/// A stage that takes this long has hung. The longest takes a few minutes on an idle machine.
const STAGE_TIMEOUT: Duration = Duration::from_secs(3600);

type Stage = (&'static str, fn(&Shell) -> Result<()>);

/// If one of these fails, the code may not even build, so nothing else is run.
const CHECKS: &[Stage] = &[
    ("format", |sh| Ok(cmd!(sh, "cargo fmt --all --check").run()?)),
    ("tidy", |sh| tidy::Args {}.run(sh)),
    ("dependencies", |sh| deny::Args {}.run(sh)),
    ("lints", lints),
    ("build", |sh| Ok(cmd!(sh, "cargo test --locked --workspace --no-run").run()?)),
];

/// All of these run, so that one failure does not hide the next.
const SUITES: &[Stage] = &[
    ("docs", docs),
    ("tests", |sh| Ok(cmd!(sh, "cargo test --locked --workspace --no-fail-fast").run()?)),
    ("monitoring", monitoring::briefly),
    ("compare", compare::test),
    ("kafka", |sh| drivers::install(sh).and_then(|()| conformance::run(sh, &[]))),
    ("sdk", sdk::test),
    ("ledger", ledger::briefly),
    ("backups", backups::briefly),
    ("compaction", compaction::briefly),
    ("faults", |sh| drivers::install(sh).and_then(|()| faults::briefly(sh))),
];

/// Check format, tidiness, dependencies, lints, docs, tests, the console, alerts, Kafka clients and faults, as CI does
#[derive(clap::Args)]
pub struct Args {
    /// Run only these stages
    #[arg(long, value_delimiter = ',', value_parser = stage_names())]
    only: Vec<String>,
}

fn stage_names() -> PossibleValuesParser {
    CHECKS.iter().chain(SUITES).map(|stage| stage.0).into()
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        install(sh, "fmt", "rustfmt")?;
        install(sh, "clippy", "clippy")?;
        tools::go(sh)?;
        tools::for_faults(sh);
        tools::for_docs(sh)?;

        let is_wanted =
            |stage: &&Stage| self.only.is_empty() || self.only.iter().any(|it| it == stage.0);
        let (mut summary, mut failed) = (String::new(), Vec::new());
        for (name, stage) in CHECKS.iter().chain(SUITES).filter(is_wanted) {
            let began = Instant::now();
            let result = watchdog::run(STAGE_TIMEOUT, || stage(sh));
            let verdict =
                result.as_ref().map_or_else(|it| format!("FAILED: {it:#}"), |()| "ok".into());
            let line = format!("stage {name:<12} {:>5} s  {verdict}\n", began.elapsed().as_secs());
            eprint!("{line}");
            summary += &line;
            if result.is_err() {
                failed.push(*name);
                if CHECKS.iter().any(|check| check.0 == *name) {
                    break;
                }
            }
        }
        eprint!("\n{summary}");
        ensure!(failed.is_empty(), "these stages failed: {}", failed.join(", "));
        eprintln!("All checks passed.");
        Ok(())
    }
}

fn lints(sh: &Shell) -> Result<()> {
    Ok(cmd!(sh, "cargo clippy --locked --workspace --all-targets -- -D warnings").run()?)
}

fn docs(sh: &Shell) -> Result<()> {
    let doc = cmd!(sh, "cargo doc --locked --workspace --no-deps --document-private-items");
    Ok(doc.env("RUSTDOCFLAGS", "-D warnings").run()?)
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
