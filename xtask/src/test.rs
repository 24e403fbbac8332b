//! Everything that CI checks, cheapest first.

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use crate::{
    backups, compaction, compare, conformance, deny, drivers, faults, ledger, monitoring, sdk,
    tidy, tools,
};

/// Check format, tidiness, dependencies, lints, docs, tests, the console, alerts, Kafka clients and faults, as CI does
#[derive(clap::Args)]
pub struct Args {}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        install(sh, "fmt", "rustfmt")?;
        install(sh, "clippy", "clippy")?;
        tools::go(sh)?;
        tools::for_faults(sh);
        tools::for_docs(sh)?;

        cmd!(sh, "cargo fmt --all --check").run()?;
        tidy::Args {}.run(sh)?;
        deny::Args {}.run(sh)?;
        cmd!(sh, "cargo clippy --locked --workspace --all-targets -- -D warnings").run()?;
        cmd!(sh, "cargo doc --locked --workspace --no-deps --document-private-items")
            .env("RUSTDOCFLAGS", "-D warnings")
            .run()?;
        cmd!(sh, "cargo test --locked --workspace --no-fail-fast").run()?;
        monitoring::briefly(sh)?;
        compare::test(sh)?;
        drivers::install(sh)?;
        conformance::run(sh, &[])?;
        sdk::test(sh)?;
        ledger::briefly(sh)?;
        backups::briefly(sh)?;
        compaction::briefly(sh)?;
        faults::briefly(sh)?;
        eprintln!("All checks passed.");
        Ok(())
    }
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
