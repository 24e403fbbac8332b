//! `kore stream`.

pub mod gaps;
mod list;
mod read;
mod replay;
mod retention;

use std::fmt;

use kore_control::StreamChange;
use kore_model::{Append, Batch, Event, Header, KeyPlacement, Name, Offset, StreamPartition};
use serde::Serialize;

use self::read::Reading;
pub use self::read::{Line, Selection, parse_time};
use self::replay::Replay;
use self::retention::RetentionFlags;
use crate::batch::Retry;
use crate::confirm::confirm;
use crate::connection::Connection;
use crate::data::JsonBytes;
use crate::failure::Failure;
use crate::input::Value;
use crate::names;
use crate::output::{Output, columns};

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Create an empty stream
    #[command(after_help = "Example:\n  kore stream create payments --retention 30d")]
    Create {
        stream: Name,
        /// How many partitions it spans [default: all the cluster's]
        #[arg(long, value_name = "N")]
        partitions: Option<u32>,
        #[command(flatten)]
        retention: RetentionFlags,
    },
    /// Change a live stream's retention, quota or key placement, or add partitions to it
    #[command(after_help = "\
Examples:
  kore stream alter payments --retention forever
  kore stream alter payments --partitions 64

A shorter retention deletes events at once. With more partitions, a key's later events may go to
another partition than its earlier ones, and so be read before them.")]
    Alter {
        stream: Name,
        /// How many partitions it spans from now on. The number can only rise
        #[arg(long, value_name = "N")]
        partitions: Option<u32>,
        /// Who chooses a key's partition: `hashed` (Kore's hash, which Kafka's producers must then
        /// use), `producers` (native events must name a partition), `any` (a key may be split), or
        /// `open` (the next writer decides, as in a new stream)
        #[arg(long, value_name = "WHO")]
        key_placement: Option<KeyPlacement>,
        #[command(flatten)]
        retention: RetentionFlags,
    },
    /// Drop a stream, and all its events for good
    #[command(after_help = "Example:\n  kore stream drop payments")]
    Drop {
        stream: Name,
        /// Do not ask
        #[arg(long)]
        yes: bool,
    },
    /// List the streams, with the size of one copy of each
    #[command(after_help = "Example:\n  kore stream list --json")]
    List,
    /// Append one event
    #[command(after_help = "\
Example:
  kore stream append payments 'order 7 is paid' --key merchant/3 --header kind=payment")]
    #[command(override_usage = "kore stream append [OPTIONS] <STREAM> <VALUE|--file <FILE>>")]
    Append {
        stream: Name,
        #[command(flatten)]
        value: Value,
        /// Events of one key share a partition, and so keep their order
        #[arg(long)]
        key: Option<JsonBytes>,
        /// Overrides the partition that the key would choose
        #[arg(long, value_name = "N")]
        partition: Option<u32>,
        /// May be repeated
        #[arg(long = "header", value_name = "NAME=VALUE", value_parser = header)]
        headers: Vec<Header>,
        #[command(flatten)]
        retry: Retry,
    },
    /// Print the events committed so far, one partition after another
    #[command(after_help = "\
Examples:
  kore stream fetch payments
  kore stream fetch payments --partition 3 --from 1200 --limit 10
  kore stream fetch payments --since 2027-01-31T09:00:00Z --json

Each line has partition, offset, time, key, value and any headers, with tabs between.")]
    Fetch(Reading),
    /// Print events as they commit, until Ctrl-C
    #[command(after_help = "\
Examples:
  kore stream tail payments
  kore stream tail payments --since 5m --json

Each line has partition, offset, time, key, value and any headers, with tabs between.")]
    Tail(Reading),
    /// Print the offset that each partition's next event will get
    #[command(after_help = "Example:\n  kore stream end payments --partition-of merchant/3")]
    End(Selection),
    /// Append the original events of a dead-letter stream to another stream, each exactly once
    #[command(after_help = "\
Example:
  kore stream replay payments.dead --to payments.retry

It replays the letters that were there when it began, and that no earlier replay has sent.
Name the events' original stream only if no other group reads it, or that group gets them twice.")]
    Replay(Replay),
    /// List the offsets that no replica has intact, or accept their loss
    #[command(after_help = "\
Examples:
  kore stream gaps payments
  kore stream gaps payments --accept

Every replica must answer. A gap makes the status unhealthy and fails backups, until you accept it.
Consumers stop at a gap, accepted or not. `kore group reset --to-offset` takes a group past one.")]
    Gaps(gaps::List),
    /// Delete one partition's events before an offset, for good
    #[command(after_help = "Example:\n  kore stream trim payments --partition 3 --before 1200")]
    Trim(gaps::Trim),
}

impl Verb {
    pub async fn run(self, connection: &Connection, output: Output) -> Result<(), Failure> {
        match self {
            Self::Create { stream: name, partitions, retention } => {
                let (quota, retention) = (retention.quota(), retention.for_new_stream());
                let (client, stream) = (connection.open().await?, name.clone());
                let result = match quota.and_then(|it| it.0) {
                    None => client.create_stream(stream, partitions, retention).await,
                    Some(bytes) => {
                        client.create_stream_with_quota(stream, partitions, retention, bytes).await
                    }
                };
                names::Change { outcome: "created", kind: "stream", name }.report(result, output)
            }
            Self::Alter { stream: name, partitions, key_placement, retention } => {
                let client = connection.open().await?;
                let (stream, quota) = (client.stream(&name).await?, retention.quota());
                let (retention, if_revision) =
                    (Some(retention.over(stream.retention)), Some(stream.revision));
                let configs = (key_placement.is_some() || quota.is_some()).then(|| {
                    let stored = client.map().catalog.topic_configs.get(&stream.id).cloned();
                    let mut configs = stored.unwrap_or_default();
                    key_placement.inspect(|it| it.store_in(&mut configs));
                    quota.inspect(|it| it.store_in(&mut configs));
                    configs
                });
                let change = StreamChange { partitions, retention, configs, if_revision };
                let result = client.alter_stream(name.clone(), change).await;
                names::Change { outcome: "altered", kind: "stream", name }.report(result, output)
            }
            Self::Drop { stream: name, yes } => {
                if !yes {
                    let warning = format!("All the events of {name} will be deleted for good.");
                    confirm("dropping a stream", &warning, name.as_ref())?;
                }
                let result = connection.open().await?.drop_stream(name.clone()).await;
                names::Change { outcome: "dropped", kind: "stream", name }.report(result, output)
            }
            Self::List => list::print(&connection.open().await?, output).await,
            Self::Append { stream, value, key, partition, headers, retry } => {
                let (key, value) = (key.map(Into::into), Some(value.read()?.into()));
                let (partition, event) =
                    (partition.map(StreamPartition), Event { key, value, headers, created: None });
                let batch =
                    Batch { events: vec![Append { stream, partition, event }], ..Batch::new() };
                retry.commit(batch, connection, output).await
            }
            Self::Fetch(reading) => reading.fetch(connection, output).await,
            Self::Tail(reading) => reading.tail(connection, output).await,
            Self::Replay(replay) => replay.run(&connection.open().await?, output).await,
            Self::Gaps(list) => list.run(&connection.open().await?, output).await,
            Self::Trim(trim) => trim.run(&connection.open().await?, output).await,
            Self::End(selection) => {
                let ends = selection.ends(&connection.open().await?).await?;
                Ok(output.print(&Ends { ends })?)
            }
        }
    }
}

fn header(text: &str) -> Result<Header, &'static str> {
    let (name, value) = text.split_once('=').ok_or("write NAME=VALUE")?;
    Ok(Header { name: name.into(), value: Some(value.to_owned().into()) })
}

#[derive(Serialize)]
struct Ends {
    ends: Vec<End>,
}

#[derive(Serialize)]
struct End {
    partition: StreamPartition,
    offset: Offset,
}

impl fmt::Display for Ends {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |end: &End| [end.partition.to_string(), end.offset.to_string()];
        columns(f, ["PARTITION", "END"], self.ends.iter().map(row))
    }
}
