//! Runs a cluster of separate `kore serve` processes on one machine, and does them harm.
//!
//! - No node outlives the process that started it, however that process ends.
//! - A node keeps its address through restarts, wipes and reopenings of the directory.
//!
//! Every call blocks. It knows a node only by its command line and its output.

mod cluster;
mod options;
mod ports;
mod process;

use std::io;
use std::path::PathBuf;
use std::process::ExitStatus;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub use cluster::Cluster;
pub use options::{Host, Options};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot {action} {}: {cause}", path.display())]
    Io { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("found no free port on the loopback interface")]
    NoPort,
    #[error("the node at {address} stopped ({status}). Its log ends:\n{log}")]
    Stopped { address: String, status: ExitStatus, log: String },
    #[error("the node at {address} did not get ready in time. Its log ends:\n{log}")]
    NotReady { address: String, log: String },
}

impl Error {
    fn io(action: &'static str, path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Io { action, path: path.into(), cause }
    }
}

/// Lets this process and its children open as many files and sockets as the system allows, and
/// returns that number.
pub fn raise_open_files_limit() -> u64 {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let raised = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    raised.map_or(current, |()| maximum).unwrap_or(u64::MAX)
}
