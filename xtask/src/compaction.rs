//! A compacted stream under faults. `kore-faults` does the work.

use anyhow::Result;
use xshell::Shell;

use crate::tools;

/// Kill, pause and wipe nodes under a compacted stream for ten minutes, and check every replica
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Args {
    #[arg(allow_hyphen_values = true)]
    flags: Vec<String>,
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        tools::kore_faults(sh, "release", "compaction", &self.flags)
    }
}

pub fn briefly(sh: &Shell) -> Result<()> {
    tools::kore_faults(sh, "dev", "compaction", &["--duration=15s", "--seed=1"].map(String::from))
}
