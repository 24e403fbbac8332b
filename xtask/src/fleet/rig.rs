//! Runs the rig of `xtask/fleet`, in a network namespace of its own.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::Deserialize;
use xshell::{Cmd, Shell, cmd};

use crate::tools;

/// Play a failure on twelve nodes with limited links, or list the trials
#[derive(clap::Args)]
pub struct Trial {
    /// The trial's name, and any settings as name=value
    words: Vec<String>,
    /// Also print a line for each second
    #[arg(long)]
    timeline: bool,
    /// Run this `kore`, and build none
    #[arg(long, value_name = "FILE")]
    kore: Option<PathBuf>,
}

/// The figures of the smoke test that hold however slow the machine is.
#[derive(Deserialize)]
struct SmokeFigures {
    nodes_limited: u32,
    pushed_mb_s: f64,
}

impl Trial {
    pub fn run(self, sh: &Shell) -> Result<()> {
        let kore = match self.kore {
            Some(kore) => kore,
            None if self.words.is_empty() => PathBuf::from("kore"),
            None => tools::kore(sh)?,
        };
        Ok(rig(sh, &kore).args(self.timeline.then_some("--timeline")).args(self.words).run()?)
    }
}

/// Checks that the rig runs, and that nodes whose links are full limit their readers without starving them.
pub fn smoke(sh: &Shell) -> Result<()> {
    let kore = tools::testers(sh, "dev")?.join("kore");
    let output = rig(sh, &kore).args(["--timeline", "smoke"]).ignore_status().output()?;
    let line = String::from_utf8_lossy(&output.stdout);
    print!("{}{line}", String::from_utf8_lossy(&output.stderr));
    ensure!(output.status.success(), "the rig could not run, or an answer was wrong");
    let SmokeFigures { nodes_limited, pushed_mb_s } = serde_json::from_str(&line)?;
    ensure!(nodes_limited > 0, "no node found that its link was full");
    ensure!(pushed_mb_s > 0.0, "the readers got nothing");
    Ok(())
}

fn rig<'a>(sh: &'a Shell, kore: &Path) -> Cmd<'a> {
    cmd!(sh, "unshare --net python3 -B xtask/fleet/rig.py --kore {kore}").quiet()
}
