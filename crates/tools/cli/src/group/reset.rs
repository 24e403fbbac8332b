//! `kore group reset`: sets a group's committed offsets.

use std::fmt;
use std::time::Duration;

use kore_client::{Client, Error, Fetch, ReadPosition, Start, StreamPartitionRef};
use kore_model::{Name, Offset, StreamPartition, Timestamp};
use serde::Serialize;

use crate::failure::{CHECK_NODES, Failure, Kind};
use crate::output::{Output, columns, count, or_dash};
use crate::stream::{Selection, parse_time};

/// How long a replica may take to get an event that is known to have committed.
const PAGE_WAIT: Duration = Duration::from_secs(1);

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
    /// Past the one event at this offset. It is refused if that would pass any other
    #[arg(long, value_name = "OFFSET")]
    skip: Option<u64>,
}

#[derive(Serialize)]
struct Moves {
    /// `reset` or `planned`.
    outcome: &'static str,
    group: Name,
    stream: Name,
    /// How many offsets the group will never process. Compaction may have emptied some.
    passed: u64,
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
        let at = |start| move |&partition| ReadPosition { partition, start };
        let offsets =
            client.resolve_offsets(&stream, partitions.iter().map(at(start)).collect()).await?;
        let before = client.committed_offsets(group.clone()).await?;
        let committed = |partition| {
            before.get(&StreamPartitionRef { stream: stream.clone(), partition }).copied()
        };
        let unread = partitions.iter().filter(|&&it| committed(it).is_none());
        let oldest =
            client.resolve_offsets(&stream, unread.map(at(Start::OLDEST)).collect()).await?;
        let position = |partition| committed(partition).unwrap_or_else(|| oldest[&partition]);
        if let Some(offset) = self.target.skip {
            let [partition] = partitions[..] else {
                return Err(Failure::usage("--skip needs --partition"));
            };
            check_is_next(client, &stream, partition, position(partition), Offset(offset)).await?;
        }
        let passed = offsets.iter().map(|(&it, to)| to.0.saturating_sub(position(it).0)).sum();
        if !self.dry_run {
            client
                .set_committed_offsets(group.clone(), stream.clone(), &offsets)
                .await
                .map_err(explain)?;
        }
        let moved = |(partition, to)| Move { partition, from: committed(partition), to };
        let moves = offsets.into_iter().map(moved).collect();
        let outcome = if self.dry_run { "planned" } else { "reset" };
        Ok(output.print(&Moves { outcome, group, stream, passed, moves })?)
    }
}

/// Checks that the first event from `position` on has this offset.
async fn check_is_next(
    client: &Client,
    stream: &Name,
    partition: StreamPartition,
    position: Offset,
    offset: Offset,
) -> Result<(), Failure> {
    let refusal =
        |why: String| Failure::new(Kind::NotAttempted, why).advise("Nothing was changed.");
    let end = client.end_offset(stream.clone(), partition).await?;
    // Compaction may have emptied whole pages.
    let mut next = position;
    while next <= offset && next < end {
        let fetch = Fetch::new(stream.clone(), partition, Start::Offset(next));
        let page = client.fetch(Fetch { max_bytes: 1, wait: PAGE_WAIT, ..fetch }).await?;
        next = match page.records().next().transpose().map_err(Error::from)? {
            Some(record) if record.offset == offset => return Ok(()),
            Some(record) if record.offset < offset => {
                let why = format!("the group has yet to process offset {}", record.offset);
                return Err(refusal(why).advise(
                    "Run a consumer that polls and commits one event at a time, until it fails. \
                     Then try again.",
                ));
            }
            _ => page.next,
        };
    }
    Err(refusal(format!("no event waits for the group at offset {offset}")))
}

impl Target {
    fn start(&self) -> Start {
        let offset = self.to_offset.or(self.skip.map(|it| it.saturating_add(1)));
        let given = offset.map(Offset).map(Start::Offset).or(self.to_time.map(Start::Time));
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
        let Self { outcome, group, stream, passed, moves } = self;
        writeln!(
            f,
            "{outcome} {} of group {group} in {stream}, which passes {}",
            count(moves.len(), "committed offset"),
            count(*passed as usize, "unprocessed event"),
        )?;
        let row = |it: &Move| [it.partition.to_string(), or_dash(it.from), it.to.to_string()];
        columns(f, ["PARTITION", "FROM", "TO"], moves.iter().map(row))
    }
}
