//! `kore stream`.

mod read;

use std::fmt;
use std::time::Duration;

use humantime::format_duration;
use kore_model::{Append, Batch, Event, Header, Name, Offset, Retention, Stream, StreamPartition};
use serde::Serialize;

use self::read::{Reading, Selection};
use crate::batch::Retry;
use crate::connection::Connection;
use crate::data::{Data, Value};
use crate::failure::Failure;
use crate::names;
use crate::output::{Output, columns, or_dash};

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Create an empty stream
    #[command(after_help = "Example:\n  kore stream create payments --retention 30d")]
    Create {
        stream: Name,
        /// How many partitions it spans [default: all the cluster's]
        #[arg(long, value_name = "N")]
        partitions: Option<u32>,
        /// Keep events at least this long
        #[arg(long, value_name = "TIME", default_value = "7d")]
        #[arg(value_parser = humantime::parse_duration)]
        retention: Duration,
        /// Unless a partition would then hold more than this
        #[arg(long, value_name = "BYTES")]
        retention_bytes: Option<u64>,
    },
    /// Drop a stream, and all its events for good
    #[command(after_help = "Example:\n  kore stream drop payments")]
    Drop { stream: Name },
    /// List the streams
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
        key: Option<Data>,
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
}

impl Verb {
    pub async fn run(self, connection: &Connection, output: Output) -> Result<(), Failure> {
        match self {
            Self::Create { stream: name, partitions, retention, retention_bytes } => {
                let retention = Retention { age: retention, bytes: retention_bytes };
                let client = connection.open().await?;
                let result = client.create_stream(name.clone(), partitions, retention).await;
                names::Change { outcome: "created", kind: "stream", name }.report(result, output)
            }
            Self::Drop { stream: name } => {
                let result = connection.open().await?.drop_stream(name.clone()).await;
                names::Change { outcome: "dropped", kind: "stream", name }.report(result, output)
            }
            Self::List => {
                let streams = connection.open().await?.streams().await?;
                Ok(output
                    .print(&Streams { streams: streams.into_iter().map(Listed::from).collect() })?)
            }
            Self::Append { stream, value, key, partition, headers, retry } => {
                let (key, value) = (key.map(Into::into), Some(value.read()?.into()));
                let (partition, event) =
                    (partition.map(StreamPartition), Event { key, value, headers });
                let batch =
                    Batch { events: vec![Append { stream, partition, event }], ..Batch::new() };
                retry.commit(batch, connection, output).await
            }
            Self::Fetch(reading) => reading.fetch(connection, output).await,
            Self::Tail(reading) => reading.tail(connection, output).await,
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
struct Streams {
    streams: Vec<Listed>,
}

#[derive(Serialize)]
struct Listed {
    name: Name,
    partitions: u32,
    retention: String,
    retention_bytes: Option<u64>,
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

impl From<(Name, Stream)> for Listed {
    fn from((name, Stream { partitions, retention, .. }): (Name, Stream)) -> Self {
        let age = format_duration(retention.age).to_string();
        Self { name, partitions, retention: age, retention_bytes: retention.bytes }
    }
}

impl fmt::Display for Streams {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |Listed { name, partitions, retention, retention_bytes }: &Listed| {
            [name.to_string(), partitions.to_string(), retention.clone(), or_dash(*retention_bytes)]
        };
        columns(f, ["NAME", "PARTITIONS", "RETENTION", "BYTES"], self.streams.iter().map(row))
    }
}

impl fmt::Display for Ends {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |end: &End| [end.partition.to_string(), end.offset.to_string()];
        columns(f, ["PARTITION", "END"], self.ends.iter().map(row))
    }
}
