//! The ledger example under faults. `kore-faults` does the work.

use anyhow::Result;
use xshell::{Shell, cmd};

use crate::tools;

/// Kill and pause the ledger example and its cluster for ten minutes, and check every balance
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Args {
    #[arg(allow_hyphen_values = true)]
    flags: Vec<String>,
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        run(sh, "release", &self.flags)
    }
}

pub fn briefly(sh: &Shell) -> Result<()> {
    run(sh, "dev", &["--duration=15s", "--seed=1", "--rate=200"].map(String::from))
}

fn run(sh: &Shell, profile: &str, flags: &[String]) -> Result<()> {
    let suite = tools::testers(sh, profile)?.join("kore-faults");
    Ok(cmd!(sh, "{suite} ledger {flags...}").run()?)
}
