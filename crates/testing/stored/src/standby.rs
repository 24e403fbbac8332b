//! A standby that was following a brief history, with the continuous backup that it read.

use std::path::Path;

use anyhow::Result;
use kore_local::{Cluster, Options};
use serde::{Deserialize, Serialize};

use crate::shell::{Shell, until};
use crate::{BACKUPS, Brief, STANDBY, pack};

/// What such an archive holds.
#[derive(Serialize, Deserialize)]
pub struct StoredStandby {
    /// The standby's one node. Its directory is refused with any other address.
    pub address: String,
    pub contents: Brief,
}

impl StoredStandby {
    pub(crate) fn write(mut options: Options, archive: &Path) -> Result<()> {
        let address = options.hosts.split_off(1).remove(0).address;
        let mut nodes = Cluster::start(options)?;
        let (shell, dir) = (Shell::of(&mut nodes), nodes.dir().join(STANDBY));
        let backups = nodes.dir().join(BACKUPS).display().to_string();
        let last_cut = || shell.run(&format!("backup verify {backups} --at latest"));
        shell.init_backups(backups.as_ref())?;
        let follower = shell.start(&format!("backup follow {backups} --every 1s"))?;
        until("there is a base", || Ok(last_cut().is_ok()))?;
        let flags = format!("--nodes {address} --into {address}={}", dir.display());
        let standby = shell.start(&format!("standby run {backups} {flags}"))?;
        // A standby compacts nothing, so it would have more events than the report.
        let contents = Brief::write_to(&shell, false, false)?;
        shell.run("table create last")?;
        shell.run("table put last the-last-row value")?;
        until("the standby has saved the last row", || has_text(&dir, b"the-last-row"))?;
        drop((follower, standby));
        nodes.stop(0);
        pack(&Self { address, contents }, &nodes, archive)
    }
}

fn has_text(path: &Path, text: &[u8]) -> Result<bool> {
    if !path.is_dir() {
        return Ok(std::fs::read(path).is_ok_and(|it| it.windows(text.len()).any(|it| it == text)));
    }
    path.read_dir()?.try_fold(false, |found, it| Ok(found || has_text(&it?.path(), text)?))
}
