//! Installs the programs that the checks need beyond Rust.

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

/// For Porcupine, which the history checker runs.
pub fn go(sh: &Shell) -> Result<()> {
    if cmd!(sh, "go version").ignore_stderr().read().is_ok() {
        return Ok(());
    }
    debian(sh, &["golang-go"]).context("install Go 1.16 or later")
}

fn debian(sh: &Shell, packages: &[&str]) -> Result<()> {
    // Never asks for a password: a chore that hangs is worse than one that says what is missing.
    let sudo = if cmd!(sh, "id -u").read()? == "0" { &[][..] } else { &["sudo", "-n"] };
    cmd!(sh, "env {sudo...} apt-get update -qq").run()?;
    Ok(cmd!(sh, "env {sudo...} apt-get install -qq -y {packages...}").run()?)
}
