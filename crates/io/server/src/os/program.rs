//! The *installed* program: the file that is now at the path from which this process was started. A
//! supervisor would run it at the next start, so an upgrade may too, and it runs nothing else.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf, absolute};
use std::process::Command;
use std::sync::LazyLock;
use std::{env, fs, io};

use rustix::param::linux_execfn;

/// The path, and the file that this process runs. Symbolic links stay in the path, because an
/// operator may install a release by changing one.
static STARTED: LazyLock<(PathBuf, Option<ProgramFile>)> = LazyLock::new(|| {
    let running = ProgramFile::at(Path::new("/proc/self/exe")).ok();
    let given = absolute(OsStr::from_bytes(linux_execfn().to_bytes())).ok();
    // A supervisor may have run the program by a descriptor.
    let given = given.filter(|it| !it.starts_with("/proc") && !it.starts_with("/dev/fd"));
    (given.or_else(|| env::current_exe().ok()).unwrap_or_default(), running)
});

/// Tells one file from another, and from itself after it has been overwritten.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProgramFile {
    inode: (u64, u64),
    bytes: u64,
    modified: (i64, i64),
}

impl ProgramFile {
    fn at(path: &Path) -> io::Result<Self> {
        let it = fs::metadata(path)?;
        let (inode, modified) = ((it.dev(), it.ino()), (it.mtime(), it.mtime_nsec()));
        Ok(Self { inode, bytes: it.len(), modified })
    }

    pub fn installed() -> io::Result<Self> {
        Self::at(path())
    }

    /// Nobody can write to a file that runs, so only its inode counts.
    pub fn is_running(self) -> bool {
        STARTED.1.is_some_and(|it| it.inode == self.inode)
    }
}

/// The first call must come before the file can have been replaced.
pub fn path() -> &'static Path {
    &STARTED.0
}

/// The installed program, with this process's arguments.
pub fn command() -> Command {
    let mut command = Command::new(path());
    command.args(env::args_os().skip(1));
    command
}
