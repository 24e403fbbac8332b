//! `kore serve`: one node, in this process.

use std::io::{IsTerminal, stderr};

use kore_server::ServeArgs;
use tracing_subscriber::EnvFilter;

use crate::failure::{Failure, Kind};

/// Returns only if the node cannot start. `KORE_LOG` sets how much it logs.
pub fn run(args: ServeArgs) -> Failure {
    let filter = EnvFilter::try_from_env("KORE_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_target(false);
    log.with_writer(stderr).with_ansi(stderr().is_terminal()).init();
    kore_local::raise_open_files_limit();
    let Err(error) = kore_server::run(args);
    Failure::new(Kind::Failed, error)
}
