//! Pages of files whose reads fail with `EIO`.
//!
//! A directory has a list of bad places for each such file, named by its device and inode. So a bad
//! page follows its file through renames and restarts, and stays bad when it is written.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

use crate::Env;

/// The bad sectors of all processes that were started with its [`Self::env`].
pub struct BadSectors {
    lists: TempDir,
    /// While a file is open, no other can get its inode.
    pinned: Vec<(PathBuf, File)>,
}

impl BadSectors {
    pub fn new() -> io::Result<Self> {
        Ok(Self { lists: TempDir::with_prefix("kore-bad-sectors-")?, pinned: Vec::new() })
    }

    pub fn env(&self) -> Env {
        crate::env("KORE_BAD_SECTORS", self.lists.path())
    }

    /// Makes the 4 KiB page that holds this byte unreadable.
    pub fn add(&mut self, path: &Path, byte: u64) -> io::Result<()> {
        let file = File::open(path)?;
        let list = self.list_of(&file)?;
        self.pinned.push((path.into(), file));
        File::options().create(true).append(true).open(list)?.write_all(&byte.to_ne_bytes())
    }

    /// Makes some files readable again. They are chosen by the paths that they were added under.
    pub fn remove(&mut self, is_chosen: impl Fn(&Path) -> bool) -> io::Result<()> {
        let chosen: Vec<_> = self.pinned.extract_if(.., |(path, _)| is_chosen(path)).collect();
        chosen.iter().try_for_each(|(_, file)| fs::write(self.list_of(file)?, []))
    }

    fn list_of(&self, file: &File) -> io::Result<PathBuf> {
        let metadata = file.metadata()?;
        Ok(self.lists.path().join(format!("{}-{}", metadata.dev(), metadata.ino())))
    }
}
