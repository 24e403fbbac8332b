//! Backups on real processes, under faults or for speed. `kore-faults` does the work.

use anyhow::Result;
use xshell::Shell;

use crate::tools;

/// Take twenty backups under the main job and faults, and restore and check each one
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Args {
    #[arg(allow_hyphen_values = true)]
    flags: Vec<String>,
}

/// Measure a backup and a restore of 10 GB, and the main job's latency during a backup
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Speed {
    #[arg(allow_hyphen_values = true)]
    flags: Vec<String>,
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        tools::kore_faults(sh, "release", "backups", &self.flags)
    }
}

impl Speed {
    pub fn run(self, sh: &Shell) -> Result<()> {
        tools::kore_faults(sh, "release", "backup-speed", &self.flags)
    }
}

/// A full backup to a directory and one to S3, an incremental one, and the planted bad cut. Then
/// three points of a continuous one.
pub fn briefly(sh: &Shell) -> Result<()> {
    let flags = ["--backups=3", "--seed=1", "--partitions=20", "--raft-groups=8", "--rate=100"];
    let flags = flags.map(String::from);
    tools::kore_faults(sh, "dev", "backups", &flags)?;
    tools::kore_faults(sh, "dev", "backups", &[&flags[..], &["--follow".into()]].concat())
}
