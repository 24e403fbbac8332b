//! The independent fault test. `kore-audit` does the work.

use anyhow::Result;
use xshell::{Shell, cmd};

/// Run the second fault test, which has its own workload, faults and checker
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Args {
    #[arg(allow_hyphen_values = true, default_value = "run")]
    flags: Vec<String>,
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        let flags = self.flags;
        cmd!(sh, "cargo build --locked -p kore-cli").run()?;
        Ok(cmd!(sh, "cargo run --locked -p kore-audit -- {flags...}").run()?)
    }
}
