//! Why a node will not start, or cannot go on.

use std::io;
use std::path::PathBuf;

use kore_model::Invalid;

use crate::founding::Misfit;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use the config file {}: {why}", path.display())]
    ConfigFile { path: PathBuf, why: String },
    #[error("{0}")]
    Settings(Invalid),
    #[error("`{0}` is not an address; write it as `host:port`")]
    Address(String),
    #[error("no other node could reach this one at {0}; say where they can with --advertise")]
    Unreachable(String),
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: String, cause: io::Error },
    #[error("this data directory cannot be used: {0}")]
    Misfit(Misfit),
    #[error("the data directory has lost its identity; empty it, and it will join as a new node")]
    NoIdentity,
    #[error(transparent)]
    Storage(#[from] kore_storage::Error),
    #[error("cannot replay the write-ahead log at position {position}: {cause}")]
    Replay { position: u64, cause: kore_node::Corrupt },
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
}

/// Ends the process from any thread. Nothing is tidied, as a node must survive `kill -9` anyway.
pub fn halt(error: impl Into<Error>) -> ! {
    tracing::error!("stopping: {}", error.into());
    std::process::exit(1)
}

/// A broken invariant on one thread must not leave the others acknowledging writes.
pub fn halt_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::exit(101)
    }));
}
