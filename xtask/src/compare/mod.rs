//! Kore beside its peers. The Go module in `compare/` measures one system; this installs each, has
//! it measured, and shows the results.
//!
//! A result is one short line, and the table and plots come from those lines alone. So systems can
//! be measured one at a time, and drawn on another machine.
//!
//! See `journal/peers.md`.

mod plots;
mod result;
mod system;
mod table;

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::ValueEnum;
use xshell::{Shell, cmd};

use self::result::Sittings;
use self::system::System;
use crate::{figures, tools};

/// Where the programs go, and by default the results.
const HOME: &str = "target/compare";

/// Run the order update on Kore, PostgreSQL, etcd and Kafka, and draw the results
#[derive(clap::Args)]
pub struct Args {
    /// Only install the systems
    #[arg(long, conflicts_with = "draw")]
    install: bool,
    /// Only draw the results that are in the file
    #[arg(long)]
    draw: bool,
    /// Offer Kore no more than this, such as the capacity that its full job was found to have
    #[arg(long, value_name = "RATE")]
    kore_capacity: Option<u64>,
    /// How long each trial of a search is measured
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// Where the servers keep their data [default: the temporary directory]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Where each result is added, as a line of JSON. The plots go beside it
    #[arg(long, default_value = "target/compare/results.jsonl")]
    file: PathBuf,
    /// [default: all]
    systems: Vec<System>,
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        let file = sh.current_dir().join(&self.file);
        if self.draw {
            return draw(sh, &file);
        }
        let systems =
            if self.systems.is_empty() { System::value_variants() } else { &self.systems };
        // All first, so that a missing package is not found out a quarter of an hour in.
        let harness = tools::go_build(sh, "compare", ".", &Path::new(HOME).join("compare"))?;
        let installed: Vec<_> = systems.iter().map(|it| it.install(sh)).collect::<Result<_>>()?;
        if self.install {
            return Ok(());
        }
        for (&system, installed) in systems.iter().zip(installed) {
            let flags = self.flags(system);
            let result = cmd!(sh, "{harness} --installed={installed} {flags...}").read()?;
            figures::append(&file, &result)?;
            println!("{result}");
        }
        if systems.len() > 1 { draw(sh, &file) } else { Ok(()) }
    }

    fn flags(&self, system: System) -> Vec<String> {
        let ceiling = self.kore_capacity.filter(|_| system == System::Kore);
        let flags = [
            system.to_possible_value().map(|name| format!("--system={}", name.get_name())),
            Some(format!("--duration={}s", self.seconds)),
            ceiling.map(|rate| format!("--ceiling={rate}")),
            self.dir.as_ref().map(|dir| format!("--dir={}", dir.display())),
        ];
        flags.into_iter().flatten().collect()
    }
}

/// Tests the harness's verifier and search.
pub fn test(sh: &Shell) -> Result<()> {
    let _in_module = sh.push_dir("compare");
    if cmd!(sh, "go list -m").read().is_err() {
        eprintln!("warning: this Go is too old for compare/, which is left untested");
        return Ok(());
    }
    Ok(cmd!(sh, "go test ./trial ./study").run()?)
}

fn draw(sh: &Shell, file: &Path) -> Result<()> {
    let sittings = Sittings::of(figures::read(file)?);
    for (name, plot) in
        [("latency.svg", plots::latency(&sittings)), ("failover.svg", plots::failover(&sittings))]
    {
        let path = file.with_file_name(name);
        sh.write_file(&path, plot.to_string())?;
        eprintln!("Drew {}.", path.display());
    }
    print!("{}", table::of(&sittings));
    Ok(())
}
