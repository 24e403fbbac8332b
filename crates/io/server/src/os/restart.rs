//! Starts the installed [`program`] in place, with the same process ID and arguments.

use std::ffi::{CString, OsString};
use std::os::unix::ffi::OsStringExt;
use std::sync::OnceLock;
use std::{env, io};

use kore_control::ClusterVersion;
use nix::unistd::execve;
use rustix::process::{Signal, parent_process_death_signal, set_parent_process_death_signal};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::program;
use crate::log::LogWriter;

/// The variable in which a program passes an order to switch on to the next. It may be a later release.
const ORDERED_VERSION: &str = "KORE_SWITCHED_TO";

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
    exec(env::vars_os())
}

/// The same, after an order that all nodes switch to this cluster version.
pub fn switch_to(version: ClusterVersion) -> io::Result<()> {
    let others = env::vars_os().filter(|(name, _)| name != ORDERED_VERSION);
    exec(others.chain([(ORDERED_VERSION.into(), version.0.to_string().into())]))
}

/// Whether this process has had the order to switch to this release's cluster version.
pub fn has_switched_by_order() -> bool {
    env::var(ORDERED_VERSION).is_ok_and(|it| it.parse() == Ok(ClusterVersion::latest().0))
}

/// `Command::exec` would first stop ignoring SIGPIPE, while other threads still write to sockets.
fn exec(variables: impl Iterator<Item = (OsString, OsString)>) -> io::Result<()> {
    let arguments = c_strings([program::path().into()].into_iter().chain(env::args_os().skip(1)))?;
    let variables = c_strings(variables.map(|(name, value)| [name, value].join("=".as_ref())))?;
    LogWriter::finish();
    let (cores, signal) = INHERITED.get().ok_or(io::ErrorKind::Unsupported)?;
    sched_setaffinity(None, cores)?;
    set_parent_process_death_signal(*signal)?;
    match execve(&arguments[0], &arguments, &variables)? {}
}

fn c_strings(words: impl Iterator<Item = OsString>) -> io::Result<Vec<CString>> {
    words.map(|word| Ok(CString::new(word.into_vec())?)).collect()
}
