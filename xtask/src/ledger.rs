//! The ledger example under faults. `kore-faults` does the work.

use anyhow::Result;
use xshell::Shell;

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
        tools::kore_faults(sh, "release", "ledger", &self.flags)
    }
}

pub fn briefly(sh: &Shell) -> Result<()> {
    tools::kore_faults(
        sh,
        "dev",
        "ledger",
        &["--duration=15s", "--seed=1", "--rate=200"].map(String::from),
    )
}
