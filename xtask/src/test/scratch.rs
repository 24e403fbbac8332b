//! Gives a run its own temporary files, and checks that the disk has room for them.
//!
//! A node refuses writes once its file system is nearly full, so a run without room would fail in
//! dozens of tests that do not say why. See `journal/sound-ci.md`.

use std::path::Path;
use std::process::{self, Command, Stdio};

use anyhow::{Result, ensure};
use tempfile::TempDir;

const GB: u64 = 1_000_000_000;
/// What the builds of a cold run take in `target`.
pub const BUILD_BYTES: u64 = 7 * GB;
/// What the clusters that run side by side take in the temporary directory.
pub const TEST_BYTES: u64 = 5 * GB;

/// Dropping it deletes whatever the stages left, even those that were killed.
pub struct Scratch {
    dir: TempDir,
    may_mount: bool,
}

impl Scratch {
    pub fn new() -> Result<Self> {
        let trial = with_own_shared_memory("true").stderr(Stdio::null()).status();
        let may_mount = trial.is_ok_and(|it| it.success());
        Ok(Self { dir: TempDir::with_prefix("kore-ci-")?, may_mount })
    }

    pub fn path(&self) -> &Path {
        self.dir.path()
    }

    /// Runs this program again. Only root can give it a `/dev/shm` of its own, where nodes leave their
    /// flush records.
    pub fn command(&self) -> Command {
        // Not this program's path, because the build replaces that file.
        let program = format!("/proc/{}/exe", process::id());
        let mut command =
            if self.may_mount { with_own_shared_memory(&program) } else { Command::new(program) };
        command.env("TMPDIR", self.path());
        command
    }
}

fn with_own_shared_memory(program: &str) -> Command {
    let mut command = Command::new("unshare");
    let script = r#"mount -t tmpfs none /dev/shm && exec "$0" "$@""#;
    command.args(["--mount", "sh", "-c", script, program]);
    command
}

pub fn require_room(dir: &Path, needed: u64) -> Result<()> {
    let space = rustix::fs::statvfs(dir)?;
    let free = space.f_bavail * space.f_frsize;
    let [free_gb, needed_gb] = [free, needed].map(|bytes| bytes as f64 / GB as f64);
    let dir = dir.display();
    ensure!(
        free >= needed,
        "too little disk: {dir} has {free_gb:.1} GB free, and the tests need {needed_gb:.1} GB"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn too_little_disk_is_one_line_that_names_the_directory() {
        let dir = std::env::temp_dir();
        require_room(&dir, 0).unwrap();
        let refusal = require_room(&dir, u64::MAX).unwrap_err().to_string();
        assert!(refusal.starts_with(&format!("too little disk: {} has", dir.display())));
        assert_eq!(refusal.lines().count(), 1);
    }
}
