//! The usual linter of each language, on all of its code and tests. Java's is the compiler's own
//! `-Xlint`, so it runs where that code is built.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use xshell::{Shell, cmd};

use crate::{sdk, tools};

/// Cargo locks its directory for a whole check, which would hold up the tests that start meanwhile.
pub const OWN_TARGET: [&str; 2] = ["--target-dir", "target/lints"];

/// Run the linters of every language
#[derive(clap::Args)]
pub struct Args {}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        rust(sh)?;
        other_languages(sh)
    }
}

pub fn rust(sh: &Shell) -> Result<()> {
    let clippy = cmd!(sh, "cargo clippy --locked --workspace --all-targets {OWN_TARGET...}");
    Ok(clippy.args(["--", "-D", "warnings"]).run()?)
}

pub fn other_languages(sh: &Shell) -> Result<()> {
    go(sh)?;
    sdk::python::lint(sh, &tracked(sh, &["*.py"])?)?;
    sdk::typescript::lint(sh)?;
    javascript(sh)?;
    shell(sh)?;
    let c = tracked(sh, &["*.c"])?;
    Ok(cmd!(sh, "cc -fsyntax-only -Wall -Wextra -Werror {c...}").run()?)
}

fn go(sh: &Shell) -> Result<()> {
    tools::go(sh)?;
    let files = tracked(sh, &["*.go"])?;
    let unformatted = cmd!(sh, "gofmt -l {files...}").read()?;
    ensure!(unformatted.is_empty(), "run gofmt on:\n{unformatted}");
    for manifest in tracked(sh, &["*go.mod"])? {
        let module = Path::new(&manifest).parent().context("a file has a folder")?;
        cmd!(sh, "go -C {module} vet ./...").run()?;
    }
    Ok(())
}

fn javascript(sh: &Shell) -> Result<()> {
    let home = Path::new("target/eslint");
    tools::npm_install(sh, Path::new("xtask/eslint"), home)?;
    let (eslint, config) = (home.join("node_modules/.bin/eslint"), home.join("eslint.config.mjs"));
    let files = tracked(sh, &["*.js", "*.mjs"])?;
    Ok(cmd!(sh, "{eslint} --config {config} --max-warnings 0 {files...}").run()?)
}

fn shell(sh: &Shell) -> Result<()> {
    if cmd!(sh, "shellcheck --version").ignore_stderr().read().is_err() {
        tools::debian(sh, &["shellcheck"]).context("install ShellCheck")?;
    }
    let files = tracked(sh, &["*.sh", ".ci/run", "deploy/debian/p*"])?;
    Ok(cmd!(sh, "shellcheck {files...}").run()?)
}

fn tracked(sh: &Shell, patterns: &[&str]) -> Result<Vec<String>> {
    Ok(cmd!(sh, "git ls-files -- {patterns...}").read()?.lines().map(String::from).collect())
}
