//! `kore stream fetch` and `kore stream tail`.

use std::collections::VecDeque;
use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use futures::{StreamExt, TryStreamExt, stream};
use kore_client::{Client, ConsumerRecord, Error, Fetch, Page, ReadPosition, Record, Start};
use kore_model::{Header, Name, Offset, StreamId, StreamPartition, Timestamp};
use serde::Serialize;
use tokio::task::JoinHandle;

use super::End;
use crate::connection::Connection;
use crate::data::JsonBytes;
use crate::document::EventHeader;
use crate::failure::{CHECK_NODES, Failure, Kind};
use crate::output::{Output, Time, count, note, or_dash};

/// Enough to ask 512 partitions for their ends in two round trips.
const ENDS_IN_FLIGHT: usize = 256;
/// How many partitions' first pages are read while another is printed.
const PARTITIONS_AHEAD: usize = 8;

#[derive(clap::Args)]
pub struct Selection {
    pub stream: Name,
    /// Only this partition [default: all]
    #[arg(long, value_name = "N")]
    partition: Option<u32>,
    /// Only the partition that this key's events go to
    #[arg(long, value_name = "KEY", conflicts_with = "partition")]
    partition_of: Option<JsonBytes>,
}

#[derive(clap::Args)]
pub struct Reading {
    #[command(flatten)]
    selection: Selection,
    /// Start each partition at this offset
    #[arg(long, value_name = "OFFSET")]
    from: Option<u64>,
    /// Start at this time: `2027-01-31T09:00:00Z`, or `5m` for that long ago
    #[arg(long, value_name = "TIME", value_parser = parse_time, conflicts_with = "from")]
    since: Option<Timestamp>,
    /// Stop after this many events
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
}

impl Selection {
    pub async fn partitions(&self, client: &Client) -> Result<Vec<StreamPartition>, Error> {
        // A partition that is named can be read without the control group.
        if let Some(partition) = self.partition {
            return Ok(vec![StreamPartition(partition)]);
        }
        let stream = client.stream(&self.stream).await?;
        Ok(match &self.partition_of {
            Some(key) => vec![stream.partition_of_key(&key.0)],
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
    /// when the replica that serves it lags. It reads past them as far as compaction has looked, or a key
    /// that is updated meanwhile could have no event.
    pub async fn fetch(self, connection: &Connection, output: Output) -> Result<(), Failure> {
        let client = connection.open().await?;
        let (mut wanted, mut first_id) = (self.limit.unwrap_or(usize::MAX), None);
        let start = self.start().unwrap_or(Start::OLDEST);
        let begin = |End { partition, offset: end }| {
            let fetch = Fetch::new(self.selection.stream.clone(), partition, start);
            let first = read_ahead(&client, &fetch, end);
            (partition, end, fetch, first)
        };
        let mut ends = self.selection.ends(&client).await?.into_iter().map(begin);
        let mut begun = VecDeque::new();
        while wanted > 0 {
            begun.extend(ends.by_ref().take(PARTITIONS_AHEAD - begun.len()));
            let Some((partition, mut end, mut fetch, mut next)) = begun.pop_front() else { break };
            while let Some(reading) = next.take_if(|_| wanted > 0) {
                let (page, id) = reading.await.expect("a fetch does not panic")?;
                // The stream may have been dropped and made again since another page.
                if *first_id.get_or_insert(id) != id {
                    let why = format!("{} was dropped while it was being read", fetch.stream);
                    return Err(Failure::new(Kind::NotAttempted, why));
                }
                if page.is_empty() && fetch.wait > Duration::ZERO {
                    let lag = format!("the replica serving partition {partition} is far behind");
                    return Err(Failure::new(Kind::NotAttempted, lag).advise(CHECK_NODES));
                }
                (fetch.from.start, fetch.wait) = (Start::Offset(page.next), connection.timeout);
                end = end.max(page.replaced_before());
                next = read_ahead(&client, &fetch, end);
                let mut failure = None;
                let records = page.records().take(wanted);
                let records = records.map_while(|it| it.map_err(|why| failure = Some(why)).ok());
                let lines = records.inspect(|_| wanted -= 1).map(|it| Line::new(partition, it));
                output.render(lines)?.print_aside().await?;
                failure.map_or(Ok(()), |why| Err(Error::from(why)))?;
            }
        }
        Ok(())
    }

    pub async fn tail(self, connection: &Connection, output: Output) -> Result<(), Failure> {
        let client = connection.open().await?;
        let (name, start) = (&self.selection.stream, self.start().unwrap_or(Start::End));
        let partitions = self.selection.partitions(&client).await?;
        let from = partitions.iter().map(|&partition| ReadPosition { partition, start }).collect();
        let tail = if self.selection.partition.is_none() && self.selection.partition_of.is_none() {
            client.tail(name.clone(), start).await?
        } else {
            client.tail_from(name.clone(), from).await?
        };
        note(format!("Following {} of {name}.", count(partitions.len(), "partition")));
        let mut deliveries = tail.take(self.limit.unwrap_or(usize::MAX));
        while let Some(ConsumerRecord { partition, record }) = deliveries.try_next().await? {
            output.print(&Line::new(partition, record))?;
        }
        Ok(())
    }

    fn start(&self) -> Option<Start> {
        self.from.map(|offset| Start::Offset(Offset(offset))).or(self.since.map(Start::Time))
    }
}

/// Begins to read a page and its stream's ID, unless the fetch starts at `end` or beyond.
fn read_ahead(
    client: &Client,
    fetch: &Fetch,
    end: Offset,
) -> Option<JoinHandle<Result<(Page, StreamId), Error>>> {
    let (client, fetch) = (client.clone(), fetch.clone());
    let is_over = matches!(fetch.from.start, Start::Offset(next) if next >= end);
    let read = async move {
        let page = client.fetch(fetch.clone()).await?;
        Ok((page, client.map().catalog.stream(&fetch.stream)?.id))
    };
    (!is_over).then(|| tokio::spawn(read))
}

pub fn parse_time(text: &str) -> Result<Timestamp, &'static str> {
    let ago = |span| Timestamp(0) + UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(span);
    let time = kore_wire::parse_time(text).or(kore_wire::json::duration::parse(text).ok().map(ago));
    time.ok_or("write a time, as 2027-01-31T09:00:00Z, or a span, as 5m")
}

#[derive(Serialize)]
pub struct Line {
    partition: StreamPartition,
    offset: Offset,
    time: Time,
    key: Option<JsonBytes>,
    value: Option<JsonBytes>,
    headers: Vec<EventHeader>,
}

impl Line {
    pub fn new(partition: StreamPartition, Record { offset, time, event }: Record) -> Self {
        let header = |Header { name, value }| EventHeader { name, value: value.map(JsonBytes) };
        let headers = event.headers.into_iter().map(header).collect();
        let (key, value) = (event.key.map(JsonBytes), event.value.map(JsonBytes));
        Self { partition, offset, time: Time(time), key, value, headers }
    }
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { partition, offset, time, key, value, headers } = self;
        let (key, value) = (or_dash(key.as_ref()), or_dash(value.as_ref()));
        write!(f, "{partition}\t{offset}\t{time}\t{key}\t{value}")?;
        for EventHeader { name, value } in headers {
            write!(f, "\t{}={}", JsonBytes(name.clone().into()), or_dash(value.as_ref()))?;
        }
        writeln!(f)
    }
}
