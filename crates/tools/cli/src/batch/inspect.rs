//! `kore batch inspect` and `kore batch cancel`. The exit code is that of the batch, as if it had
//! been sent again: 0 only if it committed.

use std::fmt;
use std::time::Duration;

use humantime::format_duration;
use kore_client::{Error, Inspection};
use kore_model::{
    Batch, EventOffset, FinalOutcome, Receipt, RequestId, UnknownOutcome, Version, WriteResult,
};
use serde::Serialize;

use super::abort;
use super::chosen_id::Lifetime;
use crate::connection::Connection;
use crate::data::JsonBytes;
use crate::failure::{CHECK_NODES, Failure, Kind};
use crate::output::{Output, columns};

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Say whether the batch with this request ID committed. It changes nothing
    #[command(after_help = "\
Example:
  kore batch inspect transfer-5 --first-sent 2026-03-01T09:30:00Z --keep 7d

The exit code is 0 if it committed, 3 if it was aborted, and 5 if it has no outcome so far or is
forgotten. Only 0 and 3 are final.")]
    Inspect(Id),
    /// Make sure that the batch with this request ID does not commit, unless it already has
    #[command(after_help = "\
Example:
  kore batch cancel transfer-5 --first-sent 2026-03-01T09:30:00Z --keep 7d

The exit code is 0 if the batch had committed, 3 if it never ran and never will, and 5 if it may have
run and been forgotten. A name of your own needs the --first-sent and --keep that its batch had.")]
    Cancel(Id),
}

#[derive(clap::Args)]
pub struct Id {
    /// An ID that Kore generated, or a name of your own
    #[arg(value_name = "REQUEST_ID")]
    request_id: JsonBytes,
    /// The routing key that a name of your own was given
    #[arg(long, value_name = "KEY")]
    routing_key: Option<JsonBytes>,
    #[command(flatten)]
    lifetime: Lifetime,
}

/// A receipt without its batch. Kore stores only the results, so each is known by its number.
#[derive(Serialize)]
#[serde(tag = "outcome", rename = "committed")]
struct Committed {
    request_id: String,
    reads: Vec<Option<Read>>,
    writes: Vec<Written>,
    events: Vec<EventOffset>,
}

#[derive(Serialize)]
struct Read {
    value: JsonBytes,
    version: Version,
}

#[derive(Serialize)]
struct Written {
    version: Option<Version>,
    sum: Option<i64>,
}

impl Verb {
    pub async fn run(self, connection: &Connection, output: Output) -> Result<(), Failure> {
        let is_cancel = matches!(self, Self::Cancel(_));
        let (Self::Inspect(id) | Self::Cancel(id)) = self;
        let id = id.lifetime.id(id.request_id.into(), id.routing_key.map(Into::into))?;
        let client = connection.open().await.map_err(Failure::unanswered)?;
        let settled =
            |outcome: FinalOutcome| outcome.map_or_else(Inspection::Aborted, Inspection::Committed);
        let found = match is_cancel {
            false => client.inspect(id.clone()).await,
            true => client.cancel(id.clone()).await.map(settled),
        };
        let failure = match found {
            Ok(Inspection::Committed(receipt)) => {
                return Ok(output.print(&Committed::new(&id, receipt))?);
            }
            Ok(Inspection::Aborted(reason)) => abort::explain(&Batch::new(), reason),
            Ok(Inspection::NoOutcome) => no_outcome(&id),
            Ok(Inspection::Forgotten) | Err(Error::Unknown(UnknownOutcome::TooOld)) => {
                forgotten(&id, client.map().settings.id_window)
            }
            Err(error) if error.is_retryable() => Failure::new(Kind::Unknown, error)
                .unanswered()
                .advise("Run the command again.")
                .advise(CHECK_NODES),
            Err(error) => Failure::from(error).unanswered(),
        };
        Err(failure.with_fact("request_id", id.to_string()))
    }
}

fn no_outcome(id: &RequestId) -> Failure {
    let failure = Failure::new(Kind::Unknown, "no batch has an outcome under this ID so far")
        .with_fact("reason", "no_outcome")
        .advise("That is not final: a copy of the batch may still be on its way.")
        .advise("To make it final, use `kore batch cancel`.");
    match id {
        RequestId::Generated(_) => failure.advise(
            "If this is a name of your own, and not a generated ID, add --first-sent and --keep.",
        ),
        RequestId::Chosen { first_sent: Some(_), .. } => failure,
        RequestId::Chosen { first_sent: None, .. } => failure
            .advise("A batch that committed longer ago than its --keep has no outcome either."),
    }
}

fn forgotten(id: &RequestId, window: Duration) -> Failure {
    let failure = Failure::new(Kind::Unknown, UnknownOutcome::TooOld)
        .with_fact("reason", "too_old")
        .advise("The batch may have committed, and will not now. Read its keys to find out.");
    match id {
        RequestId::Generated(_) => failure
            .advise(format!("A generated ID is remembered for {}.", format_duration(window)))
            .advise("If this is a name of your own, add --first-sent and --keep."),
        RequestId::Chosen { .. } => failure.advise(
            "By cluster time, its --first-sent is longer ago than its --keep. If it is not, check the clocks.",
        ),
    }
}

impl Committed {
    fn new(id: &RequestId, Receipt { reads, writes, events }: Receipt) -> Self {
        let read =
            |row: kore_model::Row| Read { value: JsonBytes(row.value), version: row.version };
        let written = |result| match result {
            WriteResult::Version(version) => Written { version: Some(version), sum: None },
            WriteResult::Counter { version, value } => {
                Written { version: Some(version), sum: Some(value) }
            }
            WriteResult::Added => Written { version: None, sum: None },
        };
        Self {
            request_id: id.to_string(),
            reads: reads.into_iter().map(|row| row.map(read)).collect(),
            writes: writes.into_iter().map(written).collect(),
            events,
        }
    }
}

impl fmt::Display for Committed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "request {} committed", self.request_id)?;
        let reads = self.reads.iter().map(|read| match read {
            Some(Read { value, version }) => format!("version {version}: {value}"),
            None => "absent".into(),
        });
        let writes = self.writes.iter().map(|written| match (written.version, written.sum) {
            (Some(version), Some(sum)) => format!("version {version}, sum {sum}"),
            (Some(version), None) => format!("version {version}"),
            (None, _) => "added".into(),
        });
        let events = self
            .events
            .iter()
            .map(|at| format!("partition {}, offset {}", at.partition, at.offset));
        let numbered = |kind| move |(number, result)| [format!("{kind} {number}"), result];
        let rows = (reads.enumerate().map(numbered("read")))
            .chain(writes.enumerate().map(numbered("write")))
            .chain(events.enumerate().map(numbered("event")));
        columns(f, ["PART", "RESULT"], rows)
    }
}
