//! `kore serve`: one node, in this process.

use std::io::{IsTerminal, Write, stderr, stdout};

use kore_server::{LogFormat, ServeArgs};
use tracing_subscriber::EnvFilter;

use crate::failure::{Failure, Kind};
use crate::kernel;

/// Exits after a planned stop, and returns only if the node cannot start. `KORE_LOG` sets how much
/// it logs.
pub fn run(args: ServeArgs) -> Result<(), Failure> {
    if args.check {
        let report = kore_server::check(args).map_err(|it| Failure::new(Kind::Failed, it))?;
        return Ok(writeln!(stdout(), "{}", serde_json::json!(report))?);
    }
    let asked = std::env::var("KORE_LOG").ok().filter(|it| EnvFilter::try_new(it).is_ok());
    // `h2` warns of each odd frame, and anybody who can reach the port can send those.
    let filter = EnvFilter::new(format!("h2=error,{}", asked.as_deref().unwrap_or("info")));
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_target(false);
    match args.log_format() {
        LogFormat::Text => log.with_writer(stderr).with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => log.with_writer(stderr).json().flatten_event(true).init(),
    }
    kernel::raise_open_files_limit();
    kore_server::run(args).map_err(|error| Failure::new(Kind::Failed, error))?;
    kernel::exit_now()
}
