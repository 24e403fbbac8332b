//! Fuzzing, with libFuzzer. The targets and their seeds are in `kore-fuzz`.

use std::path::Path;
use std::thread;

use anyhow::{Context, Result, ensure};
use xshell::{Shell, cmd};

use crate::tools;

const HOOKS: &str = "crates/testing/fuzz/targets";
/// An input that takes longer counts as a crash.
const LIMITS: [&str; 2] = ["-timeout=20", "-max_len=8192"];
/// The decoders have no unsafe code for a sanitizer to check.
const BUILD: [&str; 3] = ["--sanitizer=none", "--debug-assertions", "--codegen-units=16"];

/// Fuzz the decoders, and a real node through its API
#[derive(clap::Args)]
pub struct Args {
    /// How long each target runs. They all run at once, on a core each
    #[arg(long, default_value_t = 60)]
    seconds: u32,
    /// Names from `crates/testing/fuzz/targets` [default: all]
    targets: Vec<String>,
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        tools::cargo_fuzz(sh)?;
        let all = cmd!(sh, "cargo fuzz list --fuzz-dir {HOOKS}").read()?;
        let mut targets: Vec<&str> = self.targets.iter().map(String::as_str).collect();
        ensure!(
            targets.iter().all(|it| all.lines().any(|name| name == *it)),
            "choose from:\n{all}"
        );
        if targets.is_empty() {
            targets.extend(all.lines());
        }
        // So that what is fuzzed has the dependencies that are shipped.
        sh.copy_file("Cargo.lock", Path::new(HOOKS).join("Cargo.lock"))?;
        cmd!(sh, "cargo run --locked -p kore-fuzz -- {HOOKS}/corpus").run()?;
        cmd!(sh, "cargo +nightly fuzz build --fuzz-dir {HOOKS} --release {BUILD...}").run()?;

        let root = &sh.current_dir();
        let failures = thread::scope(|scope| {
            let start = |target| scope.spawn(move || fuzz(root, target, self.seconds));
            let runs: Vec<_> = targets.into_iter().map(start).collect();
            let ends = runs.into_iter().map(|run| run.join().expect("a run does not panic"));
            ends.filter_map(Result::err).inspect(|error| eprintln!("{error:#}")).count()
        });
        ensure!(failures == 0, "{failures} of the targets failed");
        Ok(())
    }
}

fn fuzz(root: &Path, target: &str, seconds: u32) -> Result<()> {
    let (sh, time) = (Shell::new()?, format!("-max_total_time={seconds}"));
    sh.change_dir(root);
    let run = cmd!(
        sh,
        "cargo +nightly fuzz run --fuzz-dir {HOOKS} --release {BUILD...} {target} -- {time} {LIMITS...}"
    );
    let output = run.ignore_status().output()?;
    let log = String::from_utf8_lossy(&output.stderr);
    let news: Vec<_> = log.lines().filter(|line| !line.starts_with('#')).collect();
    ensure!(output.status.success(), "{target} failed:\n{}", news.join("\n"));
    eprintln!("{target}: {}", news.last().context("libFuzzer said nothing")?);
    Ok(())
}
