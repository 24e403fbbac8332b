//! Six nodes that were given their racks after they had founded the cluster, as release 0.3.0 allowed.
//! The control group's log is whole, and no map has the racks from which it starts.

use std::path::Path;
use std::time::SystemTime;

use anyhow::Result;
use kore_local::{Cluster, Options};
use serde::{Deserialize, Serialize};

use crate::pack;
use crate::report::Report;
use crate::shell::Shell;

/// In this order, they give other first placements than no racks do.
const RACKS: [&str; ChangedRacks::NODES] = ["r4", "r5", "r6", "r1", "r2", "r3"];

/// What that archive holds.
#[derive(Serialize, Deserialize)]
pub struct ChangedRacks {
    report: Report,
}

impl ChangedRacks {
    pub const NODES: usize = 6;
    pub const PARTITIONS: u32 = 12;

    pub(crate) fn write(options: Options, archive: &Path) -> Result<()> {
        let flags = ["--log-size=64MiB", "--http-listen=off"].map(String::from).into();
        let mut nodes = Cluster::start(Options { partitions: Self::PARTITIONS, flags, ..options })?;
        let shell = Shell::of(&mut nodes);
        shell.run("table create orders")?;
        shell.run("stream create payments --retention forever")?;
        for key in 0..60 {
            shell.run(&format!("batch --put orders k{key} paid --append payments k{key} paid"))?;
        }
        nodes.options_mut().own_flags = RACKS.map(|rack| vec![format!("--rack={rack}")]).into();
        for node in 0..Self::NODES {
            nodes.stop(node);
            nodes.restart(node)?;
            nodes.wait_ready()?;
            shell.run("cluster status --wait 60s")?;
        }
        let streams =
            (0..Self::PARTITIONS).map(|it| format!("stream fetch payments --partition {it}"));
        let reads = Vec::from_iter(streams.chain(["table export orders".into()]));
        let report = Report::make(&shell, &reads)?;
        nodes.kill_all();
        pack(&Self { report }, &nodes, archive)
    }

    pub fn check(&self, shell: &Shell) -> Result<()> {
        self.report.check(shell, SystemTime::now())
    }
}
