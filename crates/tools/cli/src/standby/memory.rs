//! Where a standby's machine keeps its right to renew, so that it can restart while the store is away.
//!
//! An outdated copy would renew through a promotion. A disk may go back to an old copy, and memory misses what
//! a process in another container has done. So it counts only if the directories and memory have the same.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use kore_backup::RenewalMemory;

use super::directory::{self, RENEWALS};

/// It is emptied at each boot.
const IN_MEMORY: &str = "/dev/shm";

/// The copies for one set of directories.
#[derive(Clone, Debug)]
pub struct RenewalFiles {
    directories: Vec<PathBuf>,
    in_memory: PathBuf,
}

impl RenewalFiles {
    pub fn of<'a>(directories: impl Iterator<Item = &'a Path>) -> Self {
        let directories = Vec::from_iter(directories.map(PathBuf::from));
        let tokens = String::from_iter(
            directories.iter().map(|it| directory::token(it).unwrap_or_default() + " "),
        );
        let name = format!("kore-standby-{}", &blake3::hash(tokens.as_bytes()).to_hex()[..32]);
        Self { directories, in_memory: Path::new(IN_MEMORY).join(name) }
    }

    /// Deletes the copy in memory. The others count for nothing without it.
    pub fn discard(&self) -> io::Result<()> {
        match fs::remove_file(&self.in_memory) {
            // A read-only file system refuses even if it has no such file.
            Err(why) if !matches!(self.in_memory.try_exists(), Ok(false)) => Err(why),
            _ => Ok(()),
        }
    }
}

impl RenewalMemory for RenewalFiles {
    fn load(&self) -> Option<Vec<u8>> {
        let bytes = fs::read(&self.in_memory).ok()?;
        let has_it = |dir: &PathBuf| fs::read(dir.join(RENEWALS)).is_ok_and(|it| it == bytes);
        self.directories.iter().all(has_it).then_some(bytes)
    }

    fn store(&self, bytes: &[u8]) -> io::Result<()> {
        self.discard()?;
        // A promoted directory has no token, and is no longer ours.
        for dir in self.directories.iter().filter(|it| directory::token(it).is_ok()) {
            directory::write_synced(dir, RENEWALS, bytes)?;
        }
        // Without this copy, the next process only waits for the store.
        let file = File::options().write(true).create_new(true).mode(0o600).open(&self.in_memory);
        _ = file.and_then(|mut it| it.write_all(bytes));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use kore_control::ClusterId;

    use super::*;

    #[test]
    fn an_outdated_copy_brings_back_no_right_to_renew() {
        let dir = tempfile::tempdir().unwrap();
        directory::empty_for(dir.path(), ClusterId(1)).unwrap();
        let files = RenewalFiles::of([dir.path()].into_iter());
        for outdated in [&dir.path().join(RENEWALS), &files.in_memory] {
            files.store(b"renewing").unwrap();
            assert_eq!(files.load().unwrap(), b"renewing");
            files.store(b"stopped").unwrap();
            fs::write(outdated, "renewing").unwrap();
            assert_eq!(files.load(), None);
        }
        files.discard().unwrap();
    }
}
