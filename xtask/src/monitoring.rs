//! The cluster tests that need other programs: Chromium for the console, and Prometheus.

use std::path::PathBuf;

use anyhow::{Context, Result};
use xshell::{Cmd, Shell, cmd};

use crate::tools;

/// Test the web console in real Chromium, against live clusters
#[derive(clap::Args)]
pub struct Console {
    /// Keep screenshots here
    #[arg(long, value_name = "DIR")]
    screenshots: Option<PathBuf>,
}

/// Have a real Prometheus scrape a live cluster, and see the example alerts fire
#[derive(clap::Args)]
pub struct Alerts {
    /// Wait as long as the rules say, which is about ten minutes in all
    #[arg(long)]
    real_time: bool,
}

impl Console {
    pub fn run(self, sh: &Shell) -> Result<()> {
        install_chromium(sh)?;
        let dir = self.screenshots.map(|dir| sh.create_dir(dir)).transpose()?;
        Ok(ignored_tests(sh, "http::console").envs(dir.map(|it| ("KORE_SCREENSHOTS", it))).run()?)
    }
}

impl Alerts {
    pub fn run(self, sh: &Shell) -> Result<()> {
        install_prometheus(sh)?;
        let real_time = self.real_time.then_some(("KORE_REAL_TIME", "1"));
        Ok(ignored_tests(sh, "http::alerts").arg("--nocapture").envs(real_time).run()?)
    }
}

pub fn install(sh: &Shell) -> Result<()> {
    install_chromium(sh)?;
    install_prometheus(sh)
}

fn install_chromium(sh: &Shell) -> Result<()> {
    if cmd!(sh, "chromedriver --version").ignore_stderr().read().is_ok() {
        return Ok(());
    }
    tools::debian(sh, &["chromium", "chromium-driver"])
        .context("install Chromium and its ChromeDriver")
}

fn install_prometheus(sh: &Shell) -> Result<()> {
    if cmd!(sh, "prometheus --version").ignore_stderr().read().is_ok() {
        return Ok(());
    }
    tools::debian(sh, &["--no-install-recommends", "prometheus"]).context("install Prometheus")
}

/// As part of `cargo xtask test`.
pub fn briefly(sh: &Shell) -> Result<()> {
    Console { screenshots: None }.run(sh)?;
    Alerts { real_time: false }.run(sh)
}

fn ignored_tests<'a>(sh: &'a Shell, filter: &str) -> Cmd<'a> {
    cmd!(sh, "cargo test --locked --workspace --test cluster {filter} -- --ignored")
}
