//! The ledger example under faults. `kore-faults` does the work.

use anyhow::Result;
use xshell::{Shell, cmd};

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
    cmd!(sh, "cargo build --locked --profile {profile} -p kore-cli").run()?;
    cmd!(sh, "cargo build --locked --profile {profile} -p kore-client --example ledger").run()?;
    let ledger = cmd!(sh, "cargo run --locked --profile {profile} -p kore-faults -- ledger");
    Ok(ledger.args(flags).run()?)
}
