//! How a command with no `--servers` finds the cluster of `kore dev`.
//!
//! Each `kore dev` lists its nodes in a file in the user's state directory, and holds a lock on
//! it. The lock ends with the process, however that ends, so a leftover file misleads nobody.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::{env, process};

/// Dropping it withdraws it.
pub struct Advertisement {
    path: PathBuf,
    _lock: File,
}

pub fn advertise(servers: &[String]) -> io::Result<Advertisement> {
    let dir = directory().ok_or_else(|| io::Error::other("this user has no home directory"))?;
    fs::create_dir_all(&dir)?;
    let path = dir.join(process::id().to_string());
    let mut file = File::create(&path)?;
    file.write_all(servers.join(",").as_bytes())?;
    file.lock()?;
    Ok(Advertisement { path, _lock: file })
}

/// The nodes of the newest `kore dev` that still runs.
pub fn find() -> Option<Vec<String>> {
    let paths = fs::read_dir(directory()?).ok()?.flatten().map(|entry| entry.path());
    let written = |path: &PathBuf| fs::metadata(path).and_then(|about| about.modified()).ok();
    let newest = paths.filter(|path| is_held(path)).max_by_key(written)?;
    Some(fs::read_to_string(newest).ok()?.split(',').map(String::from).collect())
}

fn is_held(path: &Path) -> bool {
    let held = |file: File| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
    File::open(path).is_ok_and(held)
}

fn directory() -> Option<PathBuf> {
    let chosen = env::var_os("XDG_STATE_HOME").filter(|dir| !dir.is_empty()).map(PathBuf::from);
    Some(chosen.or_else(|| Some(env::home_dir()?.join(".local/state")))?.join("kore/dev"))
}

impl Drop for Advertisement {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}
