//! The fault suite, on real processes. `kore-faults` does the work.

use anyhow::Result;
use xshell::{Shell, cmd};

use crate::{drivers, tools};

/// Inject faults into a real cluster under load, and check the history; `--help` lists the scenarios
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Args {
    #[arg(allow_hyphen_values = true)]
    flags: Vec<String>,
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        drivers::install(sh)?;
        run(sh, "release", &self.flags)
    }
}

/// Each scenario that `flags` choose once, under a load that two cores can bear, with the build that
/// the tests made. Runs that go side by side need a `name` each.
pub fn briefly(sh: &Shell, name: &str, flags: &[&str]) -> Result<()> {
    let out = format!("--out=target/faults/{name}");
    let usual = ["--once", "--seed=1", "--raft-groups=6", "--rate=100", &out];
    run(sh, "dev", &Vec::from_iter(usual.iter().chain(flags).map(|it| it.to_string())))
}

fn run(sh: &Shell, profile: &str, flags: &[String]) -> Result<()> {
    let home = drivers::HOME;
    tools::for_faults(sh);
    let suite = tools::testers(sh, profile)?.join("kore-faults");
    Ok(cmd!(sh, "{suite} run --drivers {home} {flags...}").run()?)
}
