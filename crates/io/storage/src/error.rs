//! The errors of storage. Their paths are relative to the data directory.
//!
//! `journal/read-errors.md` explains why a failed read is treated as damage.

use std::io;
use std::path::PathBuf;

/// The result of a storage operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a storage operation failed. The caller retries after [`Self::Full`], repairs damage from
/// another copy (see [`Self::is_damage`]), and stops the node after any other error.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// This is the only error after which the same call may be retried.
    #[error("the disk is full")]
    Full,
    #[error("the data directory {} is in use by another process", .0.display())]
    InUse(PathBuf),
    #[error(
        "{path} is in format {found}, and this version of Kore reads only format {known}. The file \
         is not damaged. Do not delete it: run the version of Kore that wrote it"
    )]
    UnknownFormat { path: String, found: u32, known: u32 },
    #[error(
        "{path} belongs to another cluster. Move that cluster's files out of the data directory, and \
         the node will get its own from its peers"
    )]
    Foreign { path: String },
    #[error("{path} is missing")]
    Missing { path: String },
    #[error("{path} is damaged at byte {at}")]
    Corrupt { path: String, at: u64 },
    /// The device failed a read. A write to part of a page can fail this way too, because the
    /// kernel must read the rest of the page.
    #[error("{path} cannot be read at byte {at}: the device reports an error")]
    Unreadable { path: String, at: u64 },
    #[error(
        "{path} cannot be read at byte {at}: the device reports an error. No running peer is sure to \
         have a copy, so the file is left as it is. Start the node again once the device works, or its \
         peers run. If neither can be, restore a backup, or give up what the sector held: \
         replace the file with a copy made by ddrescue"
    )]
    OnlyCopyUnreadable { path: String, at: u64 },
    /// What was written since the last sync may be gone, even if a later sync succeeds.
    #[error("{path} could not be synced: {cause}")]
    Sync { path: String, cause: io::Error },
    #[error("the write-ahead log failed earlier, and takes no more writes")]
    Poisoned,
    #[error("{path}: {cause}")]
    Io { path: String, cause: io::Error },
}

impl Error {
    /// Whether stored bytes are wrong, gone or unreadable. They are then replaced from another
    /// copy, and the node goes on.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Corrupt { .. } | Self::Missing { .. } | Self::Unreadable { .. })
    }

    /// Classifies the error of an operation that reads from the device. Besides `EIO`, file systems
    /// with checksums of their own report `EBADMSG` or `EUCLEAN`, and direct reads `ENODATA`.
    pub(crate) fn reading(path: &str, at: u64, cause: io::Error) -> Self {
        let unreadable = || Self::Unreadable { path: path.into(), at };
        match cause.raw_os_error() {
            Some(libc::EIO | libc::EBADMSG | libc::EILSEQ | libc::ENODATA) => unreadable(),
            #[cfg(target_os = "linux")]
            Some(libc::EUCLEAN) => unreadable(),
            _ => Self::io(path, cause),
        }
    }

    /// Classifies the error of any operation except a sync.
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

/// Ignores a full disk. It is for maintenance that can wait, since a node must be able to start on
/// a full disk.
pub(crate) fn unless_full(result: Result<()>) -> Result<()> {
    match result {
        Err(Error::Full) => Ok(()),
        other => other,
    }
}

/// Ignores a file that is already gone. It is for deletions.
pub(crate) fn unless_missing(result: Result<()>) -> Result<()> {
    match result {
        Err(Error::Missing { .. }) => Ok(()),
        other => other,
    }
}

/// Turns damage into `None`, and passes any other error on.
pub(crate) fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_damage() => Ok(None),
        other => other.map(Some),
    }
}
