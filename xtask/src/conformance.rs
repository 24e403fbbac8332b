//! Real Kafka clients against a real cluster. `kore-conformance` does the work.

use anyhow::Result;
use xshell::{Shell, cmd};

use crate::drivers;

/// Install Kafka's clients and tools, and put each through the same story
#[derive(clap::Args, Default)]
#[command(disable_help_flag = true)]
pub struct Args {
    #[arg(allow_hyphen_values = true)]
    flags: Vec<String>,
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        let flags = self.flags;
        drivers::all(sh)?;
        cmd!(sh, "cargo build --locked -p kore-cli").run()?;
        Ok(cmd!(sh, "cargo run --locked -p kore-conformance -- {flags...}").run()?)
    }
}
