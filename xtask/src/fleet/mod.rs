//! How a cluster's costs grow with its size. See `journal/thousand.md`. And how it bears
//! failures when its links are limited: see `xtask/fleet/README.md`.

mod plot;
mod processes;
pub mod rig;
mod sockets;

use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use xshell::{Shell, cmd};

use crate::figures;

/// Measure idle clusters of 10 to 1,000 nodes, and plot their costs, or play a failure on limited links
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    rig: Option<Rig>,
    /// The sizes to run as processes on this machine. Each node takes about 2% of a core
    #[arg(long, value_delimiter = ',', num_args = 0.., default_value = "10,30,100,200")]
    processes: Vec<u32>,
    /// The sizes to simulate
    #[arg(long, value_delimiter = ',', num_args = 0.., default_value = "10,30,100,300,1000")]
    simulated: Vec<u32>,
    /// The results so far, to which this adds. The plot has the last of each source and size
    #[arg(long, default_value = "journal/runs/figures/fleet.jsonl")]
    results: PathBuf,
    /// Where the processes keep their data. One disk cannot sync for hundreds of nodes
    #[arg(long, default_value = "/dev/shm")]
    dir: PathBuf,
    /// Run this `kore`, and build none
    #[arg(long, value_name = "FILE")]
    kore: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Rig {
    Trial(rig::Trial),
    /// Check the rig with one short trial
    Smoke,
}

/// One cluster's figures. Those of a node are the median's, and all but the first are while idle.
#[derive(Debug, Serialize, Deserialize)]
struct Point {
    /// `processes`, `simulated`, or another name for points that were measured by hand.
    source: String,
    nodes: u32,
    form_s: Option<f64>,
    node: Costs,
    control_leader: Costs,
}

/// What one node uses. A figure that was not measured is `None`.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Costs {
    cpu_percent: Option<f64>,
    sent_kb_per_s: Option<f64>,
    memory_mb: Option<f64>,
    connections: Option<f64>,
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        match self.rig {
            Some(Rig::Trial(trial)) => return trial.run(sh),
            Some(Rig::Smoke) => return rig::smoke(sh),
            None => {}
        }
        let results = sh.current_dir().join(&self.results);
        let record = |line: String| {
            println!("{line}");
            figures::append(&results, &line)
        };
        if !self.processes.is_empty() && self.kore.is_none() {
            cmd!(sh, "cargo build --release --package kore-cli").run()?;
        }
        let kore = self.kore.as_deref().unwrap_or(Path::new("target/release/kore"));
        for &nodes in &self.processes {
            let point = processes::measure(sh, &sh.current_dir().join(kore), &self.dir, nodes)?;
            record(serde_json::to_string(&point)?)?;
        }
        for nodes in self.simulated {
            let [nodes, partitions] = [nodes, partitions(nodes)].map(|it| it.to_string());
            let simulate = cmd!(sh, "cargo run --release --package kore-sim --example fleet");
            record(simulate.args(["--", &nodes, &partitions]).quiet().read()?)?;
        }
        let chart = plot::draw(figures::read(&results)?);
        Ok(sh.write_file(results.with_extension("svg"), chart.to_string())?)
    }
}

/// Every size has as many partitions for each node as 1,000 nodes with 4,096 do.
fn partitions(nodes: u32) -> u32 {
    nodes * 4096 / 1000
}
