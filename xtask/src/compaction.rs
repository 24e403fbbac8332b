//! A compacted stream under faults. `kore-faults` does the work.

use anyhow::Result;
use xshell::{Shell, cmd};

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
        run(sh, "release", &self.flags)
    }
}

pub fn briefly(sh: &Shell) -> Result<()> {
    run(sh, "dev", &["--duration=15s", "--seed=1"].map(String::from))
}

fn run(sh: &Shell, profile: &str, flags: &[String]) -> Result<()> {
    let suite = tools::testers(sh, profile)?.join("kore-faults");
    Ok(cmd!(sh, "{suite} compaction {flags...}").run()?)
}
