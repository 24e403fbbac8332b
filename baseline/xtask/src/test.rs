//! Everything that CI checks, cheapest first.

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use crate::{tidy, tools};

/// Check format, tidiness, lints, tests and docs, as CI does
#[derive(clap::Args)]
pub struct Args {}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        install(sh, "fmt", "rustfmt")?;
        install(sh, "clippy", "clippy")?;
        tools::go(sh)?;

        cmd!(sh, "cargo fmt --all --check").run()?;
        tidy::Args {}.run(sh)?;
        cmd!(sh, "cargo clippy --locked --workspace --all-targets -- -D warnings").run()?;
        cmd!(sh, "cargo test --locked --workspace --no-fail-fast").run()?;
        cmd!(sh, "cargo doc --locked --workspace --no-deps --document-private-items")
            .env("RUSTDOCFLAGS", "-D warnings")
            .run()?;
        eprintln!("All checks passed.");
        Ok(())
    }
}

/// Adds the toolchain's `component`, unless `cargo subcommand` works already.
fn install(sh: &Shell, subcommand: &str, component: &str) -> Result<()> {
    if cmd!(sh, "cargo {subcommand} --version").ignore_stderr().read().is_ok() {
        return Ok(());
    }
    cmd!(sh, "rustup component add {component}")
        .run()
        .with_context(|| format!("install {component} the way that you installed Rust"))
}
