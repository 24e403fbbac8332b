//! Measures how long consumers pause when a transactional producer is killed in mid-transaction.
//! The client is `drivers/go/pause.go`.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::brokers::{Brokers, Layout};

const RUNS: u32 = 3;

/// Runs against Kafka if `jars` is given, and otherwise against Kore.
pub fn measure(jars: Option<&Path>, dir: &Path) -> Result<()> {
    let (source, driver) =
        (concat!(env!("CARGO_MANIFEST_DIR"), "/../drivers/go"), dir.join("driver"));
    let built = Command::new("go").args(["-C", source, "build", "-o"]).arg(&driver).status()?;
    ensure!(built.success(), "cannot build franz-go's driver");
    let layout =
        Layout { brokers: 3, first_proxy_port: None, auto_create: true, unnamed_offsets: &[] };
    let brokers = match jars {
        Some(jars) => Brokers::kafka(jars, &layout, dir)?,
        None => Brokers::kore(&layout, dir)?,
    };
    for run in 0..RUNS {
        let (addresses, topic) = (brokers.addresses.join(","), format!("pause-{run}"));
        let ran = Command::new(&driver).args(["pause", &addresses, &topic]).output()?;
        ensure!(ran.status.success(), "{}", String::from_utf8_lossy(&ran.stderr));
        let said = String::from_utf8(ran.stdout)?;
        let (before, after) = said.trim().split_once('\t').context("it said nothing")?;
        println!("the longest pause was {before} ms before the kill, and {after} ms after it");
    }
    brokers.check()
}
