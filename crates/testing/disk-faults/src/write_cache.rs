//! A disk's volatile cache, whose unsynced writes a power cut drops or tears, direct ones included.
//!
//! While it is on, each `pwrite` first appends its offset, its length and the bytes that it replaces to a list,
//! which is named by the file's device and inode. A sync empties that list. So the cost follows the writes, and
//! not the file's size as with [`crate::PowerCuts`], but no name or size is ever lost.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::seq::IndexedRandom;
use tempfile::TempDir;

use crate::Env;

const SECTOR_BYTES: u64 = 512;

/// The cache of all processes that were started with its [`Self::env`]. It is off at first. Their files must be
/// on a file system that does not soon use an inode's number again, such as tmpfs.
pub struct WriteCache {
    home: TempDir,
}

impl WriteCache {
    pub fn new() -> io::Result<Self> {
        Ok(Self { home: TempDir::with_prefix("kore-unsynced-")? })
    }

    pub fn env(&self) -> Env {
        crate::env("KORE_UNSYNCED", &self.lists())
    }

    pub fn turn_on(&self) -> io::Result<()> {
        fs::create_dir(self.lists())
    }

    /// All that was written then counts as synced.
    pub fn turn_off(&self) -> io::Result<()> {
        // The processes make new lists for as long as they find the directory.
        let old = TempDir::new_in(&self.home)?;
        fs::rename(self.lists(), old.path().join("lists"))
    }

    /// Leaves each sector of the directory's files as it was at some moment since its last sync. Returns how
    /// many writes of a sector that undid. The process that wrote them must have ended.
    pub fn cut(&self, directory: &Path, rng: &mut impl Rng) -> io::Result<usize> {
        let mut undone = 0;
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            undone += if path.is_dir() { self.cut(&path, rng) } else { self.cut_file(&path, rng) }?;
        }
        Ok(undone)
    }

    fn cut_file(&self, path: &Path, rng: &mut impl Rng) -> io::Result<usize> {
        let facts = path.metadata()?;
        let list = self.lists().join(format!("{}-{}", facts.dev(), facts.ino()));
        let writes = match fs::read(&list) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(0),
            read => read?,
        };
        let (file, mut landed, mut undone) =
            (File::options().write(true).open(path)?, BTreeSet::new(), 0);
        let chance_of_landing = *[0.0, 0.1, 0.5].choose(rng).expect("there are three");
        for (first, replaced) in parse(&writes).into_iter().rev() {
            let (mut at, end) = (first, facts.len().min(first + replaced.len() as u64));
            while at < end {
                let (sector, next) =
                    (at / SECTOR_BYTES, end.min((at + 1).next_multiple_of(SECTOR_BYTES)));
                if landed.contains(&sector) || rng.random_bool(chance_of_landing) {
                    landed.insert(sector);
                } else {
                    file.write_all_at(
                        &replaced[(at - first) as usize..(next - first) as usize],
                        at,
                    )?;
                    undone += 1;
                }
                at = next;
            }
        }
        fs::remove_file(list)?;
        Ok(undone)
    }

    fn lists(&self) -> PathBuf {
        self.home.path().join("lists")
    }
}

/// Each write's offset, and the bytes that it replaced. One whose entry a kill cut short never began.
fn parse(mut list: &[u8]) -> Vec<(u64, &[u8])> {
    let take = || {
        let (at, rest) = list.split_first_chunk()?;
        let (len, rest) = rest.split_first_chunk()?;
        let replaced;
        (replaced, list) = rest.split_at_checked(u64::from_ne_bytes(*len) as usize)?;
        Some((u64::from_ne_bytes(*at), replaced))
    };
    std::iter::from_fn(take).collect()
}
