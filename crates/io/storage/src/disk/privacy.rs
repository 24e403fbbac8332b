//! Keeps a data directory from other users of the machine, whatever the umask.
//!
//! New files and directories are created private. Those that an earlier release or a copy left open
//! are closed when the node starts. Nobody else's file is changed, nor a directory that holds one.

use std::fs::{self, DirBuilder, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

pub const FILE_MODE: u32 = 0o600;
const DIRECTORY_MODE: u32 = 0o700;
const GROUP_AND_OTHERS: u32 = 0o077;
const STICKY: u32 = 0o1000;
/// `founding` is left by earlier releases.
const DATA_NAMES: &str = "audit ballast checkpoints epochs events founding identity lock log-reserve \
                          map root-is-on secured standby synced unfinished-restore wal";
/// What a file system keeps at the top of a volume.
const VOLUME_ENTRY: &str = "lost+found";

/// Makes sure that the directory exists, and closes it as `close_directory` does.
pub fn create_private_directory(path: &Path, is_ours: impl Fn(&str) -> bool) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(DIRECTORY_MODE).create(path)?;
    close_directory(path, is_ours)
}

/// Closes the files whose names are ours, if the directory is open. It closes the directory too,
/// unless that is shared: it holds something else, or is sticky as `/tmp` is.
pub fn close_directory(path: &Path, is_ours: impl Fn(&str) -> bool) -> io::Result<()> {
    let mode = fs::metadata(path)?.permissions().mode();
    if mode & GROUP_AND_OTHERS == 0 {
        return Ok(());
    }
    let mut is_shared = mode & STICKY != 0;
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        if !entry.file_name().to_str().is_some_and(&is_ours) {
            is_shared |= entry.file_name() != VOLUME_ENTRY;
        } else if entry.file_type()?.is_file() {
            close(&entry.path())?;
        }
    }
    // The directory comes last, so that the next start finishes what a crash has cut short.
    if is_shared { Ok(()) } else { close(path) }
}

/// Whether a node keeps something of this name at the top of its data directory.
pub fn is_in_data_directory(name: &str) -> bool {
    let name = name.strip_suffix(".draft").unwrap_or(name);
    DATA_NAMES.split(' ').any(|it| it == name.strip_suffix(".copy").unwrap_or(name))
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
