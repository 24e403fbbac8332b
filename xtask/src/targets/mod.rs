//! Measures Kore against its targets for one machine. `rows.toml` has the runs and the targets.
//!
//! No run is left out for being bad: one that gave no report is kept, and counts as a miss.

mod row;
mod table;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::builder::PossibleValuesParser;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use xshell::{Shell, cmd};

use self::row::Row;
use crate::figures;

/// Run the benchmarks by which Kore is judged, and set the figures beside their targets
#[derive(clap::Args)]
pub struct Args {
    /// The main job's capacity, in updates a second. Most rows offer a share of it
    #[arg(long)]
    capacity: u64,
    /// Runs of each row. With 0, the table is of all the runs at this capacity that are in the file
    #[arg(long, default_value_t = 3)]
    runs: usize,
    /// Offer the rates that Kore aims for, where they are above those that it must reach
    #[arg(long)]
    aim: bool,
    /// Where each run's report is added, as a line of JSON
    #[arg(long, default_value = "target/targets.jsonl")]
    file: PathBuf,
    /// Measure this binary, and build nothing
    #[arg(long)]
    kore: Option<PathBuf>,
    /// [default: all]
    #[arg(value_parser = PossibleValuesParser::new(row::all().iter().map(|row| &*row.name)))]
    rows: Vec<String>,
    /// More flags for each run
    #[arg(last = true)]
    flags: Vec<String>,
}

#[derive(Deserialize, Serialize)]
struct Run {
    row: String,
    capacity: u64,
    /// The share of the capacity that was offered.
    share: Option<f64>,
    command: String,
    /// Null if the command gave none.
    report: Value,
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        let is_chosen = |row: &&Row| self.rows.is_empty() || self.rows.contains(&row.name);
        let rows: Vec<&Row> = row::all().iter().filter(is_chosen).collect();
        let mut runs = if self.runs == 0 {
            figures::read(&sh.current_dir().join(&self.file))?
        } else {
            self.measure(sh, &rows)?
        };
        runs.retain(|run| run.capacity == self.capacity);
        print!("{}", table::of(&rows, &runs));
        ensure!(!runs.iter().any(Run::saw_wrong_answer), "a run saw a wrong answer");
        Ok(())
    }

    /// Round by round, so that a bad spell of the machine's does not fall on one row alone.
    fn measure(&self, sh: &Shell, rows: &[&Row]) -> Result<Vec<Run>> {
        let kore = self.kore.clone().map_or_else(|| crate::dist::kore(sh), Ok)?;
        let run = |row: &&Row| {
            let share = row.share(self.aim);
            let rate = share.map(|share| format!("--rate={:.0}", share * self.capacity as f64));
            let (words, flags) = (row.command.split(' '), &self.flags);
            let bench = cmd!(sh, "{kore} bench {words...} {rate...} {flags...} --json");
            let command = bench.to_string();
            eprintln!("$ {command}");
            let output = bench.ignore_status().read()?;
            let report = output.lines().last().and_then(|line| line.parse().ok());
            let (row, report) = (row.name.clone(), report.unwrap_or_default());
            let run = Run { row, capacity: self.capacity, share, command, report };
            figures::append(&sh.current_dir().join(&self.file), &serde_json::to_string(&run)?)?;
            Ok(run)
        };
        rows.repeat(self.runs).iter().map(run).collect()
    }
}

impl Run {
    fn is_verified(&self) -> bool {
        self.report["verdict"] == "verified"
    }

    fn saw_wrong_answer(&self) -> bool {
        self.report["verdict"] == "violated"
    }
}
