//! Judges what clients sent and got back against Kore's promises.
//!
//! It depends on no other part of Kore, not even for its words, so that a mistake in the server
//! cannot also be a mistake here. It knows nothing of the workload either, and asks only this:
//!
//! - The tables and streams start empty, and every client's calls are in the history.
//! - No two batches put the same value or emit the same event, so each names its writer.
//! - A key is either a counter, and only added to, or is never added to.
//! - When the load is over, every key is read and every stream is replayed twice.

mod availability;
mod chain;
mod counters;
mod coverage;
mod cycles;
mod history;
mod keys;
mod operations;
mod porcupine;
pub mod record;
mod report;
mod requests;
mod streams;
mod timing;

use std::io;
use std::path::PathBuf;

use rayon::prelude::*;

pub use history::History;
pub use report::{Anomaly, Report, Tally, Violation};

use chain::Chain;
use operations::Operations;
use report::Findings;
use streams::Logs;

/// Why a history could not be judged at all.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot read {path}")]
    Read { path: PathBuf, source: io::Error },
    #[error("line {line} of {path} is not a record")]
    Parse { path: PathBuf, line: usize, source: serde_json::Error },
    #[error("a recording must open with its terms")]
    NoTerms,
    #[error("cannot run Porcupine, which needs `go` on the PATH")]
    Porcupine(#[source] io::Error),
}

pub fn check(history: &History) -> Result<Report, Error> {
    let findings = &Findings::default();
    let operations = &Operations::gather(history, findings);
    let keys = &keys::gather(operations);
    let build = |key| Chain::build(key, operations, &history.terms, findings);
    let chains: &Vec<Chain> = &keys.par_iter().map(build).collect();
    let logs = &Logs::gather(history, operations, findings);

    let undecided = rayon::in_place_scope(|scope| {
        scope.spawn(|_| requests::check(operations, &history.terms, findings));
        scope.spawn(|_| availability::check(history, operations, findings));
        scope.spawn(|_| counters::check(keys, operations, findings));
        scope.spawn(|_| cycles::check(chains, operations, findings));
        scope.spawn(|_| logs.check(chains, operations, findings));
        scope.spawn(|_| coverage::check(keys, logs, operations, findings));
        porcupine::check(chains, operations, findings)
    });
    let undecided = undecided.map_err(Error::Porcupine)?;
    Ok(findings.report(Tally::of(history, operations, chains, undecided)))
}
