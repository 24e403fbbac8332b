//! `kore group reset`: sets a group's committed offsets.

use std::fmt;

use kore_client::{Client, Error, ReadPosition, Start, StreamPartitionRef};
use kore_model::{Name, Offset, StreamPartition, Timestamp};
use serde::Serialize;

use crate::failure::{CHECK_NODES, Failure, Kind};
use crate::output::{Output, columns, count, or_dash};
use crate::stream::{Selection, parse_time};

#[derive(clap::Args)]
pub struct Reset {
    group: Name,
    #[command(flatten)]
    selection: Selection,
    #[command(flatten)]
    target: Target,
    /// Show the new offsets without committing them
    #[arg(long)]
    dry_run: bool,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Target {
    /// To the oldest event that is still kept
    #[arg(long)]
    to_oldest: bool,
    /// Past all the events that there are now
    #[arg(long)]
    to_end: bool,
    /// To this offset, or to the end if that comes first
    #[arg(long, value_name = "OFFSET")]
    to_offset: Option<u64>,
    /// To the first event from this time on: `2027-01-31T09:00:00Z`, or `5m` for that long ago
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    to_time: Option<Timestamp>,
}

#[derive(Serialize)]
struct Moves {
    /// `reset` or `planned`.
    outcome: &'static str,
    group: Name,
    stream: Name,
    #[serde(rename = "positions")]
    moves: Vec<Move>,
}

#[derive(Serialize)]
struct Move {
    partition: StreamPartition,
    from: Option<Offset>,
    to: Offset,
}

impl Reset {
    pub async fn run(self, client: &Client, output: Output) -> Result<(), Failure> {
        let (group, stream, start) =
            (self.group, self.selection.stream.clone(), self.target.start());
        let partitions = self.selection.partitions(client).await?;
        let starts = partitions.into_iter().map(|partition| ReadPosition { partition, start });
        let offsets = client.resolve_offsets(&stream, starts.collect()).await?;
        let before = client.committed_offsets(group.clone()).await?;
        if !self.dry_run {
            client
                .set_committed_offsets(group.clone(), stream.clone(), &offsets)
                .await
                .map_err(explain)?;
        }
        let moved = |(partition, to)| {
            let from =
                before.get(&StreamPartitionRef { stream: stream.clone(), partition }).copied();
            Move { partition, from, to }
        };
        let moves = offsets.into_iter().map(moved).collect();
        let outcome = if self.dry_run { "planned" } else { "reset" };
        Ok(output.print(&Moves { outcome, group, stream, moves })?)
    }
}

impl Target {
    fn start(&self) -> Start {
        let given = self.to_offset.map(Offset).map(Start::Offset).or(self.to_time.map(Start::Time));
        given.unwrap_or(if self.to_oldest { Start::OLDEST } else { Start::End })
    }
}

fn explain(error: Error) -> Failure {
    match error {
        Error::Unknown(unknown_outcome) => Failure::new(Kind::Unknown, unknown_outcome)
            .advise("The offsets may all have been reset, or may be yet.")
            .advise(format!("{CHECK_NODES} Then look with `kore group describe`.")),
        other => other.into(),
    }
}

impl fmt::Display for Moves {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { outcome, group, stream, moves } = self;
        writeln!(
            f,
            "{outcome} {} of group {group} in {stream}",
            count(moves.len(), "committed offset")
        )?;
        let row = |it: &Move| [it.partition.to_string(), or_dash(it.from), it.to.to_string()];
        columns(f, ["PARTITION", "FROM", "TO"], moves.iter().map(row))
    }
}
