//! A short history, for a kind of cluster that the full one does not have. All of it stays in the Raft logs.

use std::path::Path;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use kore_local::{Cluster, Options};
use serde::{Deserialize, Serialize};

use crate::history::{LONG, compact};
use crate::pack;
use crate::report::Report;
use crate::shell::{NOT_ATTEMPTED, Shell, text};

/// What a brief archive holds. It has no certificates, so a secured cluster opens with new ones.
#[derive(Serialize, Deserialize)]
pub struct Brief {
    report: Report,
    /// In a secured cluster, the token of a user who may only read the table.
    token: Option<String>,
}

impl Brief {
    pub(crate) fn write(options: Options, archive: &Path) -> Result<()> {
        let is_secured = options.secure;
        let mut nodes = Cluster::start(options)?;
        let brief = Self::write_to(&Shell::of(&mut nodes), is_secured, !is_secured)?;
        nodes.kill_all();
        pack(&brief, &nodes, archive)
    }

    /// If it `compacts`, the stream `latest` has had a tombstone purged, and is no longer compacted.
    pub(crate) fn write_to(shell: &Shell, is_secured: bool, compacts: bool) -> Result<Self> {
        let payment = format!(
            "batch --request-id paid --keep {LONG} --put-for orders 1 paid {LONG} \
             --add-within orders total 1 0.. --append payments 1 paid"
        );
        for line in [
            "table create orders",
            "stream create payments --retention forever",
            "stream create latest --partitions 1 --compact",
            &payment,
            "group consume ledger payments --limit 1",
            "user create reader --grant read:table:orders",
        ] {
            shell.run(line)?;
        }
        let token = text(&shell.run("user create-token reader")?[0], "token")?.to_owned();
        if compacts {
            compact(shell, "latest")?;
        }
        shell.run("stream alter latest --compact=false --retention forever")?;
        let reads = [
            &payment,
            "table export orders",
            "stream fetch payments",
            "stream fetch latest",
            "group describe ledger",
            "user list",
        ];
        let report = Report::make(shell, &reads.map(String::from))?;
        Ok(Self { report, token: is_secured.then_some(token) })
    }

    pub fn check(&self, shell: &Shell) -> Result<()> {
        self.report.check(shell, SystemTime::now())?;
        let Some(token) = &self.token else { return Ok(()) };
        let reader = shell.clone().with_token(token);
        reader.run("table get orders 1")?;
        let put = reader.try_run("table put orders 1 refunded")?;
        let is_refused = put.code == NOT_ATTEMPTED && put.lines[0].to_string().contains("lacks");
        ensure!(is_refused, "a user with no right to write got {put:?}");
        Ok(())
    }
}
