//! The golden files of the formats on disk and between nodes. `kore-formats` does the work.

use anyhow::Result;
use xshell::{Shell, cmd};

/// Update the golden files of the formats, if each change comes with the version that it needs
#[derive(clap::Args)]
pub struct Args {
    /// Accept a change with no new version: a rename, or a change to a version that is unreleased
    #[arg(long)]
    force: bool,
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        let force = self.force.then_some("--force");
        Ok(cmd!(sh, "cargo run --quiet --locked -p kore-formats -- {force...}").run()?)
    }
}
