//! Real Kafka clients against a real cluster. `kore-conformance` does the work.

use anyhow::Result;
use xshell::{Shell, cmd};

use crate::{drivers, tools};

/// Install Kafka's clients and tools, and put each through the same story
#[derive(clap::Args, Default)]
#[command(disable_help_flag = true)]
pub struct Args {
    #[arg(allow_hyphen_values = true)]
    flags: Vec<String>,
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        drivers::all(sh)?;
        let program = tools::testers(sh, "dev")?.join("kore-conformance");
        Ok(cmd!(sh, "{program}").args(self.flags).run()?)
    }
}
