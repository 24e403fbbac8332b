//! The meter of instructions, built as the server is. It reads its own flags.

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use crate::tools;

/// Count the instructions of an order update in the workers, by stage
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Args {
    #[arg(allow_hyphen_values = true)]
    flags: Vec<String>,
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        // Before the build, which reads its headers.
        if cmd!(sh, "valgrind --version").ignore_stderr().read().is_err() {
            tools::debian(sh, &["valgrind"]).context("install valgrind")?;
        }
        let flags = self.flags;
        Ok(cmd!(sh, "cargo run --release --package kore-cost -- {flags...}").quiet().run()?)
    }
}
