//! Holds the dependencies to `deny.toml`.

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

const VERSION: &str = "0.21.0";
/// A network that drops packets must not hold up the other checks.
const FETCH_SECONDS_MAX: &str = "30";

/// Check the dependencies' licences, sources and known vulnerabilities with cargo-deny
#[derive(clap::Args)]
pub struct Args {}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        check_policy(sh)?;
        check_advisories(sh)
    }
}

/// For CI, whose verdict must depend on the commit alone. Advisories change by the day, so they only warn.
pub fn check_locked(sh: &Shell) -> Result<()> {
    check_policy(sh)?;
    if let Err(error) = check_advisories(sh) {
        eprintln!("warning: `cargo xtask deny` would fail: {error}");
    }
    Ok(())
}

fn check_policy(sh: &Shell) -> Result<()> {
    if cmd!(sh, "cargo deny --version").ignore_stderr().read().is_err() {
        // It runs for a second, so optimizing it would only make its build several times longer.
        cmd!(sh, "cargo install --quiet --locked --debug cargo-deny --version {VERSION}")
            .env("CARGO_PROFILE_DEV_DEBUG", "false")
            .run()?;
    }
    Ok(cmd!(sh, "cargo deny --locked check bans licenses sources").run()?)
}

fn check_advisories(sh: &Shell) -> Result<()> {
    let fetch = cmd!(sh, "timeout {FETCH_SECONDS_MAX} cargo deny fetch db");
    let fetched = fetch.env("GIT_TERMINAL_PROMPT", "0").ignore_stderr().run();
    fetched.context("RustSec's database is out of reach")?;
    Ok(cmd!(sh, "cargo deny --locked check advisories").run()?)
}
