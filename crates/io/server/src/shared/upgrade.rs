//! Whether the node may switch to the installed [`program`], and the order to do so.
//!
//! A node switches only to a file that has accepted its flags and its identity, and has not changed
//! since. See `journal/upgrade-by-one-command.md`.

use std::process::Stdio;
use std::time::Duration;

use kore_control::{ClusterVersion, DiskId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;
use tokio::time::timeout;

use crate::os::program::{self, ProgramFile};
use crate::os::sockets;

const CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// The variable in which the running node tells the check its ports, as a JSON list.
pub const OWN_PORTS: &str = "KORE_OWN_PORTS";

/// What `kore serve --check` prints, as JSON. An earlier release reads it, so no field may go.
#[derive(Debug, Serialize, Deserialize)]
pub struct CheckReport {
    #[serde(flatten)]
    pub release: Release,
    /// The ID in the data directory, if that has one.
    pub disk: Option<String>,
}

/// A version of the program.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// Such as `0.3.0`.
    pub name: String,
    pub cluster_version: ClusterVersion,
}

/// How a node leaves its groups for the installed program.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Switch {
    /// The other nodes serve on, so it first transfers its leaderships.
    InTurn,
    /// All nodes stop, for a release with this cluster version.
    Together(ClusterVersion),
}

/// A node's state in an upgrade.
#[derive(Debug, Default)]
pub struct UpgradeState {
    /// What the last inspection found, if it passed.
    inspected: Mutex<Option<(ProgramFile, Release)>>,
    /// Only one check runs at a time.
    checking: tokio::sync::Mutex<()>,
    ordered: SetOnce<Switch>,
}

impl Release {
    pub fn running() -> Self {
        Self { name: env!("CARGO_PKG_VERSION").into(), cluster_version: ClusterVersion::latest() }
    }
}

impl UpgradeState {
    /// Returns the installed release, or `None` if its file is the one that runs. It fails if the
    /// node, which has this disk, could not start with it.
    pub async fn inspect(&self, disk: DiskId) -> Result<Option<Release>, String> {
        let _turn = self.checking.lock().await;
        if self.ordered.initialized() {
            return Ok(self.inspected.lock().clone().map(|(_, release)| release));
        }
        let found = async {
            let file = ProgramFile::installed().map_err(|error| error.to_string())?;
            Ok(if file.is_running() { None } else { Some((file, check(disk).await?)) })
        };
        let found: Result<_, String> = found.await;
        *self.inspected.lock() = found.clone().ok().flatten();
        Ok(found?.map(|(_, release)| release))
    }

    /// Fails unless the last inspection found this release, in the file that is still installed.
    pub fn confirm(&self, release: &Release) -> Result<(), String> {
        let installed = ProgramFile::installed().ok().map(|file| (file, release.clone()));
        match installed.is_some() && installed == *self.inspected.lock() {
            true => Ok(()),
            false => Err(format!(
                "{} is not the program that was inspected for this upgrade",
                program::path().display()
            )),
        }
    }

    /// Only the first order counts.
    pub fn order(&self, switch: Switch) {
        _ = self.ordered.set(switch);
    }

    pub async fn ordered(&self) -> Switch {
        *self.ordered.wait().await
    }

    /// Waits for a check that is under way. None begins after an order. A new child shares the
    /// directory's lock and the ports for a moment, so the next program could find them taken.
    pub async fn finish_checks(&self) {
        drop(self.checking.lock().await);
    }
}

async fn check(disk: DiskId) -> Result<Release, String> {
    let mut command = tokio::process::Command::from(program::command());
    command.env(OWN_PORTS, serde_json::json!(sockets::own_ports()).to_string());
    let output = command.arg("--check").stdin(Stdio::null()).kill_on_drop(true).output();
    let output = timeout(CHECK_TIMEOUT, output).await;
    let output = output.map_err(|_| format!("its check took over {CHECK_TIMEOUT:?}"))?;
    let output = output.map_err(|error| error.to_string())?;
    if !output.status.success() {
        let said = String::from_utf8_lossy(&output.stderr);
        let said = said.split_once("error: ").map(|(_, why)| why.trim_end());
        return Err(said.map_or_else(|| format!("it ended with {}", output.status), String::from));
    }
    let CheckReport { release, disk: found_disk } =
        serde_json::from_slice(&output.stdout).map_err(|_| "it is no release of Kore")?;
    let (found, ours) = (release.cluster_version, ClusterVersion::latest());
    if found < ours {
        return Err(format!("it has cluster version {found}, and the data needs {ours}"));
    }
    if found_disk != Some(disk.to_string()) {
        return Err("it would not find this node's data directory".into());
    }
    Ok(release)
}
