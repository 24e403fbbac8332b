//! `kore serve`: one node, in this process.

use std::io::{IsTerminal, Write, stderr, stdout};

use kore_server::{LogFormat, LogWriter, ServeArgs};
use tracing::Level;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::MakeWriterExt;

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
    let log = log.with_writer(
        (|| LogWriter::Warning).with_max_level(Level::WARN).or_else(|| LogWriter::Plain),
    );
    LogWriter::start()?;
    match args.log_format() {
        LogFormat::Text => log.with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => log.json().flatten_event(true).init(),
    }
    kernel::raise_open_files_limit();
    let stopped = kore_server::run(args);
    match (stopped, LogWriter::finish()) {
        (Ok(()), _) => kernel::exit_now(),
        (Err(error), true) => Err(Failure::new(Kind::Failed, error)),
        // The report of the failure would hang as the log does.
        (Err(_), false) => std::process::exit(1),
    }
}
