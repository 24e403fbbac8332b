//! One node that served while a stop of two hours was in doubt, as releases up to cluster version 7 did.
//! Its checkpoints, its log and its backup all have that doubt.

use std::fs;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use kore_local::{Cluster, Options};
use serde::{Deserialize, Serialize};

use crate::history::LONG;
use crate::report::Report;
use crate::shell::{Shell, text};
use crate::{BACKUPS, pack};

/// What that archive holds.
#[derive(Serialize, Deserialize)]
pub struct InDoubt {
    pub backup_name: String,
    report: Report,
}

impl InDoubt {
    /// The node's clock must be two hours behind. A restore with the true time then is the stop.
    pub(crate) fn write(mut options: Options, archive: &Path) -> Result<()> {
        options.flags.extend(["--single-node", "--clock-sync-file=missing"].map(String::from));
        let mut nodes = Cluster::start(options)?;
        let (shell, backups) = (Shell::of(&mut nodes), nodes.dir().join(BACKUPS));
        let (location, address) = (backups.display(), nodes.address(0).to_owned());
        let pay = |id: &str| {
            format!(
                "batch --request-id {id} --keep {LONG} --put-for holds {id} held {LONG} \
                 --add holds count 1 --append payments {id} paid"
            )
        };
        for line in [
            "table create holds",
            "stream create payments --partitions 1 --retention forever",
            "table put holds ends-in-the-stop held --ttl 1h",
            &format!("table put holds count 0 --ttl {LONG}"),
            &pay("before"),
        ] {
            shell.run(line)?;
        }
        shell.init_backups(&backups)?;
        shell.run(&format!("backup create {location}"))?;
        nodes.kill_all();
        fs::remove_dir_all(nodes.data_dir(0))?;
        let into = format!("--nodes {address} --into {address}={}", nodes.data_dir(0).display());
        let restore = format!("restore {location} --at latest {into}");
        ensure!(shell.start(&restore)?.succeeds()?, "`kore {restore}` failed");
        fs::remove_dir_all(&backups)?;

        nodes.options_mut().env.clear();
        let (shell, since) = (Shell::of(&mut nodes), humantime::format_rfc3339(SystemTime::now()));
        for id in ["checkpointed", "logged"] {
            nodes.stop(0);
            nodes.restart(0)?;
            nodes.wait_ready()?;
            shell.run(&pay(id))?;
        }
        ensure!(shell.try_run("cluster status")?.code != 0, "the stop is not in doubt");
        shell.init_backups(&backups)?;
        let backup_name =
            text(&shell.run(&format!("backup create {location}"))?[0], "name")?.into();
        let mut reads = Vec::from(["before", "checkpointed", "logged"].map(pay));
        reads.extend(["before", "logged", "count"].map(|key| format!("table get holds {key}")));
        reads.extend(
            ["".into(), format!("--since {since}")].map(|it| format!("stream fetch payments {it}")),
        );
        let report = Report::make(&shell, &reads)?;
        nodes.kill_all();
        pack(&Self { backup_name, report }, &nodes, archive)
    }

    /// The clocks must have been accepted.
    pub fn check(&self, shell: &Shell) -> Result<()> {
        self.report.check(shell, SystemTime::now() + std::time::Duration::from_secs(60))?;
        let rows = shell.read("table count holds")?;
        ensure!(rows[0]["rows"] == 4, "one key, and no other, should have ended: {rows:?}");
        Ok(())
    }
}
