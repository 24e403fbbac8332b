//! What a disk can do to us. Paths are relative to the data directory.

use std::io;
use std::path::PathBuf;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The one error after which the same call may be tried again.
    #[error("the disk is full")]
    Full,
    #[error("the data directory {} is in use by another process", .0.display())]
    InUse(PathBuf),
    #[error("{path} is in format {found}, and this version of Kore knows only format {known}")]
    UnknownFormat { path: String, found: u32, known: u32 },
    #[error("{path} is missing")]
    Missing { path: String },
    #[error("{path} is damaged at byte {at}")]
    Corrupt { path: String, at: u64 },
    /// What was written since the last sync may be gone, even if a later sync succeeds.
    #[error("{path} could not be synced: {cause}")]
    Sync { path: String, cause: io::Error },
    #[error("the write-ahead log failed earlier, and takes no more writes")]
    Poisoned,
    #[error("{path}: {cause}")]
    Io { path: String, cause: io::Error },
}

impl Error {
    /// For any operation but a sync.
    pub(crate) fn io(path: &str, cause: io::Error) -> Self {
        match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            io::ErrorKind::NotFound => Self::Missing { path: path.into() },
            _ => Self::Io { path: path.into(), cause },
        }
    }

    pub(crate) fn sync(path: &str, cause: io::Error) -> Self {
        Self::Sync { path: path.into(), cause }
    }
}

/// For upkeep that can wait: a node must be able to start on a full disk.
pub(crate) fn unless_full(result: Result<()>) -> Result<()> {
    match result {
        Err(Error::Full) => Ok(()),
        other => other,
    }
}
