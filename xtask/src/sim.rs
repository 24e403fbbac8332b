//! The simulator, built for speed. It reads its own flags.

use anyhow::Result;
use xshell::{Shell, cmd};

/// Simulate whole clusters under faults: `--seeds N`, or `--seed S [--trace]`
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Args {
    #[arg(allow_hyphen_values = true)]
    flags: Vec<String>,
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        let flags = self.flags;
        Ok(cmd!(sh, "cargo run --release --package kore-sim -- {flags...}").quiet().run()?)
    }
}
