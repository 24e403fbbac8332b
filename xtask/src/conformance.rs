//! Real Kafka clients against a real cluster. `kore-conformance` does the work.

use anyhow::Result;
use xshell::{Shell, cmd};

use crate::{drivers, tools};

/// Install Kafka's clients and tools, and put each through the same story
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Args {
    #[arg(allow_hyphen_values = true)]
    flags: Vec<String>,
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        drivers::install(sh)?;
        run(sh, &self.flags)
    }
}

pub fn run(sh: &Shell, flags: &[String]) -> Result<()> {
    let program = tools::testers(sh, "dev")?.join("kore-conformance");
    Ok(cmd!(sh, "{program} {flags...}").run()?)
}
