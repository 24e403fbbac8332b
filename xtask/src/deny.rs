//! Holds the dependencies to `deny.toml`.

use anyhow::Result;
use xshell::{Shell, cmd};

const VERSION: &str = "0.21.0";
/// A network that drops packets must not hold up the other checks.
const FETCH_SECONDS_MAX: &str = "30";

/// Check the dependencies' licences, sources and known vulnerabilities with cargo-deny
#[derive(clap::Args)]
pub struct Args {}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        let installed = cmd!(sh, "cargo deny --version").ignore_stderr().read();
        if installed.is_err() {
            // It runs for a second, so optimizing it would only make its build several times longer.
            cmd!(sh, "cargo install --quiet --locked --debug cargo-deny --version {VERSION}")
                .env("CARGO_PROFILE_DEV_DEBUG", "false")
                .run()?;
        }
        cmd!(sh, "cargo deny --locked check bans licenses sources").run()?;
        let fetch = cmd!(sh, "timeout {FETCH_SECONDS_MAX} cargo deny fetch db");
        if fetch.env("GIT_TERMINAL_PROMPT", "0").ignore_stderr().run().is_ok() {
            cmd!(sh, "cargo deny --locked check advisories").run()?;
        } else {
            eprintln!(
                "warning: SKIPPED the check for advisories: RustSec's database is out of reach"
            );
        }
        Ok(())
    }
}
