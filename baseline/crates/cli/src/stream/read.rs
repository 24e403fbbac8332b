//! Reading a stream: up to its present end, or on and on.

use std::fmt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::{StreamExt, TryStreamExt, stream};
use kore_client::{Client, Delivery, Error, Fetch, Position, Record, Start};
use kore_model::{Header, Name, Offset, StreamPartition, Timestamp};
use serde::Serialize;

use super::End;
use crate::batch::EventHeader;
use crate::connection::Connection;
use crate::data::Data;
use crate::failure::{CHECK_NODES, Failure, Kind};
use crate::output::{Output, Time, count, note, or_dash};

/// Enough to ask 512 partitions for their ends in two round trips.
const ENDS_IN_FLIGHT: usize = 256;

#[derive(clap::Args)]
pub struct Selection {
    stream: Name,
    /// Only this partition [default: all]
    #[arg(long, value_name = "N")]
    partition: Option<u32>,
    /// Only the partition that this key's events go to
    #[arg(long, value_name = "KEY", conflicts_with = "partition")]
    partition_of: Option<Data>,
}

#[derive(clap::Args)]
pub struct Reading {
    #[command(flatten)]
    selection: Selection,
    /// Start each partition at this offset
    #[arg(long, value_name = "OFFSET")]
    from: Option<u64>,
    /// Start at this time: `2027-01-31T09:00:00Z`, or `5m` for that long ago
    #[arg(long, value_name = "TIME", value_parser = moment, conflicts_with = "from")]
    since: Option<Timestamp>,
    /// Stop after this many events
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
}

impl Selection {
    async fn partitions(&self, client: &Client) -> Result<Vec<StreamPartition>, Error> {
        let stream = *client.describe().await?.catalog.stream(&self.stream)?;
        let of_key = self.partition_of.as_ref().map(|key| stream.partition_of_key(&key.0));
        Ok(match self.partition.map(StreamPartition).or(of_key) {
            Some(partition) => vec![partition],
            None => (0..stream.partitions).map(StreamPartition).collect(),
        })
    }

    pub(super) async fn ends(&self, client: &Client) -> Result<Vec<End>, Error> {
        let end = async |partition| {
            let offset = client.end_offset(self.stream.clone(), partition).await?;
            Ok(End { partition, offset })
        };
        let partitions = stream::iter(self.partitions(client).await?);
        partitions.map(end).buffered(ENDS_IN_FLIGHT).try_collect().await
    }
}

impl Reading {
    /// Asks for the ends first, so that it shows all that was acknowledged before it began, even
    /// when the replica that serves it lags.
    pub async fn fetch(self, connection: &Connection, output: Output) -> Result<(), Failure> {
        let client = connection.open().await?;
        let mut wanted = self.limit.unwrap_or(usize::MAX);
        for End { partition, offset: end } in self.selection.ends(&client).await? {
            let start = self.start().unwrap_or(Start::OLDEST);
            let mut fetch = Fetch::new(self.selection.stream.clone(), partition, start);
            while wanted > 0 && !matches!(fetch.from.start, Start::Offset(next) if next >= end) {
                let page = client.fetch(fetch.clone()).await?;
                if page.is_empty() && fetch.wait > Duration::ZERO {
                    let lag = format!("the replica serving partition {partition} is far behind");
                    return Err(Failure::new(Kind::Refused, lag).advise(CHECK_NODES));
                }
                for record in page.records().take(wanted) {
                    output.print(&Line::new(partition, record.map_err(Error::from)?))?;
                    wanted -= 1;
                }
                (fetch.from.start, fetch.wait) = (Start::Offset(page.next), connection.timeout);
            }
        }
        Ok(())
    }

    pub async fn tail(self, connection: &Connection, output: Output) -> Result<(), Failure> {
        let client = connection.open().await?;
        let (name, start) = (&self.selection.stream, self.start().unwrap_or(Start::End));
        let partitions = self.selection.partitions(&client).await?;
        let from = partitions.iter().map(|&partition| Position { partition, start }).collect();
        let tail = client.tail_from(name.clone(), from).await?;
        note(format!("Following {} of {name}.", count(partitions.len(), "partition")));
        let mut deliveries = tail.take(self.limit.unwrap_or(usize::MAX));
        while let Some(Delivery { partition, record }) = deliveries.try_next().await? {
            output.print(&Line::new(partition, record))?;
        }
        Ok(())
    }

    fn start(&self) -> Option<Start> {
        self.from.map(|offset| Start::Offset(Offset(offset))).or(self.since.map(Start::Time))
    }
}

fn moment(text: &str) -> Result<Timestamp, &'static str> {
    let ago = |span| SystemTime::now().checked_sub(span).unwrap_or(UNIX_EPOCH);
    let time = humantime::parse_rfc3339_weak(text).or(humantime::parse_duration(text).map(ago));
    let time = time.or(Err("write a time in UTC, as 2027-01-31T09:00:00Z, or a span, as 5m"))?;
    Ok(Timestamp(0) + time.duration_since(UNIX_EPOCH).unwrap_or_default())
}

#[derive(Serialize)]
struct Line {
    partition: StreamPartition,
    offset: Offset,
    time: Time,
    key: Option<Data>,
    value: Option<Data>,
    headers: Vec<EventHeader>,
}

impl Line {
    fn new(partition: StreamPartition, Record { offset, time, event }: Record) -> Self {
        let header = |Header { name, value }| EventHeader { name, value: value.map(Data) };
        let headers = event.headers.into_iter().map(header).collect();
        let (key, value) = (event.key.map(Data), event.value.map(Data));
        Self { partition, offset, time: Time(time), key, value, headers }
    }
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { partition, offset, time, key, value, headers } = self;
        let (key, value) = (or_dash(key.as_ref()), or_dash(value.as_ref()));
        write!(f, "{partition}\t{offset}\t{time}\t{key}\t{value}")?;
        for EventHeader { name, value } in headers {
            write!(f, "\t{}={}", Data(name.clone().into()), or_dash(value.as_ref()))?;
        }
        writeln!(f)
    }
}
