//! Power cuts that take all that was not synced: every write, and every change of name.
//!
//! Each `fsync` or `fdatasync` copies the file's bytes, or the directory's names, to `INODE.synced`
//! in a directory of records. `INODE.inode` is a hard link to the file. A sync costs as much as
//! its file is large, so this suits only small ones.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

use crate::Env;

/// Knows what the processes that were started with its [`Self::env`] have synced. Their files must
/// be on the file system that holds temporary directories.
pub struct PowerCuts {
    records: TempDir,
}

impl PowerCuts {
    pub fn new() -> io::Result<Self> {
        Ok(Self { records: TempDir::with_prefix("kore-synced-")? })
    }

    pub fn env(&self) -> Env {
        crate::env("KORE_SYNCED", self.records.path())
    }

    /// Leaves only what was synced of a directory that one of the processes made, and removes it
    /// if its own name was not. The process must have ended.
    pub fn cut(&self, directory: &Path) -> io::Result<()> {
        let parent = directory.parent().expect("the root is no process's to make");
        if !self.synced_names(parent)?.iter().any(|(_, path)| path == directory) {
            return fs::remove_dir_all(directory);
        }
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            if path.is_dir() { self.cut(&path) } else { fs::remove_file(&path) }?;
        }
        for (inode, path) in self.synced_names(directory)? {
            let file = self.records.path().join(format!("{inode}.inode"));
            if file.exists() {
                fs::write(&file, self.synced(inode)?)?;
                fs::hard_link(file, path)?;
            }
        }
        Ok(())
    }

    /// The inode and the path of each.
    fn synced_names(&self, directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
        let listing = self.synced(directory.metadata()?.ino())?;
        let parse = |line: &str| {
            let (inode, name) = line.split_once(' ')?;
            Some((inode.parse().ok()?, directory.join(name)))
        };
        let names = String::from_utf8_lossy(&listing).lines().map(parse).collect::<Option<_>>();
        names.ok_or(ErrorKind::InvalidData.into())
    }

    /// What was never synced is empty.
    fn synced(&self, inode: u64) -> io::Result<Vec<u8>> {
        match fs::read(self.records.path().join(format!("{inode}.synced"))) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            read => read,
        }
    }
}
