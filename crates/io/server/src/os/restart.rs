//! Starts the installed [`program`] in place, with the same process ID and arguments.

use std::io;
use std::os::unix::process::CommandExt;
use std::sync::OnceLock;

use rustix::process::{Signal, parent_process_death_signal, set_parent_process_death_signal};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::program;

/// What the first thread was started with. A new program inherits both from the calling thread.
static INHERITED: OnceLock<(CpuSet, Option<Signal>)> = OnceLock::new();

/// Call it on the first thread, before that is pinned.
pub fn prepare() {
    program::path();
    if let (Ok(cores), Ok(signal)) = (sched_getaffinity(None), parent_process_death_signal()) {
        INHERITED.get_or_init(|| (cores, signal));
    }
}

/// Returns only if it has failed. To the disk and to peers, it is a crash and a start.
pub fn in_place() -> io::Result<()> {
    let (cores, signal) = INHERITED.get().ok_or(io::ErrorKind::Unsupported)?;
    sched_setaffinity(None, cores)?;
    set_parent_process_death_signal(*signal)?;
    Err(program::command().exec())
}
