//! `kore-faults check`: judges a history, and draws it.

use std::fs;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, ensure};
use kore_check::History;

use crate::timeline;

/// Check recorded histories as one. It needs Go, for Porcupine
#[derive(clap::Args)]
pub struct Args {
    /// Directories of `.jsonl` files. The report and the timeline go in the first
    #[arg(required = true)]
    pub histories: Vec<PathBuf>,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let (began, out) = (Instant::now(), &self.histories[0]);
        let history = History::read(&self.histories)?;
        fs::write(out.join("timeline.svg"), timeline::draw(&history))?;
        let report = kore_check::check(&history)?;
        fs::write(out.join("report.txt"), format!("{report}\n"))?;
        println!("{report}");
        eprintln!(
            "Checked in {:.1?}. See {}.",
            began.elapsed(),
            out.join("timeline.svg").display()
        );
        ensure!(report.is_clean(), "the history breaks Kore's promises");
        Ok(())
    }
}
