//! Keeps a data directory from other users of the machine, whatever the umask.
//!
//! New files and directories are created private. Those that an earlier release or a copy left open
//! are closed when the node starts.

use std::fs::{self, DirBuilder, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

pub const FILE_MODE: u32 = 0o600;
const DIRECTORY_MODE: u32 = 0o700;
const GROUP_AND_OTHERS: u32 = 0o077;
const STICKY: u32 = 0o1000;

/// Makes sure that the directory exists, and that only its owner can use it and its files.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(DIRECTORY_MODE).create(path)?;
    close_directory(path)
}

/// Closes a directory and the files directly in it, if the directory is open. A sticky directory,
/// such as `/tmp`, is meant to be shared and is left alone.
pub fn close_directory(path: &Path) -> io::Result<()> {
    let mode = fs::metadata(path)?.permissions().mode();
    if mode & GROUP_AND_OTHERS == 0 || mode & STICKY != 0 {
        return Ok(());
    }
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        if entry.file_type()?.is_file() {
            close(&entry.path())?;
        }
    }
    // The directory comes last, so that the next start finishes what a crash has cut short.
    close(path)
}

/// A volume's top directory often belongs to another user, and some file systems have no modes.
/// Neither is a reason to stop: what the node creates there is private if it can be.
fn close(path: &Path) -> io::Result<()> {
    use io::ErrorKind::{NotFound, PermissionDenied, Unsupported};

    let closed = fs::metadata(path).and_then(|facts| {
        let mode = facts.permissions().mode() & !GROUP_AND_OTHERS;
        fs::set_permissions(path, Permissions::from_mode(mode))
    });
    match closed {
        Err(cause) if matches!(cause.kind(), NotFound | PermissionDenied | Unsupported) => Ok(()),
        closed => closed,
    }
}
