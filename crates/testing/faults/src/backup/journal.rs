//! A workload whose every batch can be checked in a restored cluster, and that check.
//!
//! Each writer sends numbered batches, one at a time. A batch puts two keys, adds to the writer's
//! count, and appends one or two events, all on partitions that its number picks. A consumer group
//! counts the events of each partition, in the commit of its offsets. So a sound restore holds the
//! first batches of each writer and no others, and counts that match its events and its offsets.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use kore_client::{Client, Fetch, Start};
use kore_model::{
    Add, Batch, Event, Key, Offset, Outcome, Receipt, RequestId, Retention, StreamPartition,
};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::wait;

const TABLE: &str = "entries";
const STREAM: &str = "journal";
const GROUP: &str = "counter";
const WRITERS: usize = 32;
const ID_LIFETIME: Duration = Duration::from_secs(24 * 3600);
const READS_AT_ONCE: usize = 256;

/// The workload, and what its writers have sent and been told.
pub struct Journal {
    /// For each writer, its acknowledged batches in order.
    acknowledged: Arc<Vec<Mutex<Vec<Acknowledged>>>>,
    tasks: JoinSet<Result<()>>,
}

#[derive(Clone)]
struct Acknowledged {
    sent: Instant,
    at: Instant,
    receipt: Receipt,
}

/// Where each event of a restored stream is, by its writer, its batch's number and its part.
type Events = BTreeMap<(usize, usize, usize), (StreamPartition, Offset)>;

impl Journal {
    pub async fn start(client: &Client) -> Result<Self> {
        client.create_table(TABLE).await?;
        client.create_stream(STREAM, None, Retention::default()).await?;
        let acknowledged: Arc<Vec<_>> = Arc::new((0..WRITERS).map(|_| Mutex::default()).collect());
        let mut tasks = JoinSet::new();
        for writer in 0..WRITERS {
            tasks.spawn(write(client.clone(), writer, acknowledged.clone()));
        }
        tasks.spawn(consume(client.clone()));
        Ok(Self { acknowledged, tasks })
    }

    /// Stops the workload, and fails if any part of it had ended by itself.
    pub async fn stop(&mut self) -> Result<()> {
        if let Some(ended) = self.tasks.try_join_next() {
            ended??;
        }
        self.tasks.shutdown().await;
        Ok(())
    }

    /// Waits until every writer has been told that the standby is taking over, and stops the rest.
    pub async fn await_fence(&mut self) -> Result<()> {
        for _ in 0..WRITERS {
            let ended = tokio::time::timeout(wait::WAIT_TIMEOUT, self.tasks.join_next()).await?;
            let why = ended.context("a writer is missing")??.err().context("a writer has ended")?;
            ensure!(why.to_string().contains("its standby is taking over"), why);
        }
        self.tasks.shutdown().await;
        Ok(())
    }

    /// Checks a cluster restored from a backup that began at `began`, and returns how many batches
    /// it has. It also sends some of them again.
    pub async fn check(&self, client: &Client, began: Instant) -> Result<usize> {
        let (events, ends) = read_events(client).await?;
        let (mut first_missing, mut last_restored, mut counts) = (None, None, Vec::new());
        for writer in 0..WRITERS {
            let acknowledged = self.acknowledged[writer].lock().clone();
            let count = check_writer(client, writer, &events).await?;
            let required = acknowledged.partition_point(|it| it.at < began);
            ensure!(
                count >= required,
                "writer {writer} has {count} of {required} acknowledged batches"
            );
            for (number, batch) in acknowledged[..required].iter().enumerate() {
                for (part, told) in batch.receipt.events.iter().enumerate() {
                    let found = events[&(writer, number, part)];
                    ensure!(found == (told.partition, told.offset), "{writer}/{number} has moved");
                }
            }
            let missing = acknowledged.get(count).map(|it| it.at);
            first_missing = first_missing.into_iter().chain(missing).min();
            let last = count.checked_sub(1).and_then(|last| acknowledged.get(last));
            last_restored = last_restored.max(last.map(|it| it.sent));
            counts.push((
                count,
                acknowledged[..required].last().map(|it| (required - 1, it.receipt.clone())),
            ));
        }
        ensure!(
            first_missing.is_none() || last_restored <= first_missing,
            "a batch is restored, though one that was acknowledged before it was sent is not"
        );
        check_group(client, &ends).await?;
        for (writer, (count, known)) in counts.iter().cloned().enumerate() {
            check_request_ids(client, writer, count, known).await?;
        }
        Ok(counts.iter().map(|(count, _)| count).sum())
    }
}

fn event_count(writer: usize, number: usize) -> usize {
    1 + usize::from((writer + number).is_multiple_of(4))
}

fn entry_key(writer: usize, number: usize, side: usize) -> Key {
    Key::new(TABLE, format!("entry/{writer}/{number}/{side}"))
}

fn count_key(writer: usize) -> Key {
    Key::new(TABLE, format!("count/{writer}"))
}

fn consumed_key(partition: StreamPartition) -> Key {
    Key::new(TABLE, format!("consumed/{partition}"))
}

/// Half the writers have one merchant, whose partition is then hot and has remote coordinators.
fn batch(writer: usize, number: usize) -> Batch {
    let label = format!("{writer}/{number}");
    let mut batch = Batch::new()
        .with_id(RequestId::undated(label.clone().into(), ID_LIFETIME))
        .put(entry_key(writer, number, 0), label.clone())
        .put(entry_key(writer, number, 1), label.clone())
        .add(count_key(writer), Add::unbounded(1));
    for part in 0..event_count(writer, number) {
        let is_hot = writer.is_multiple_of(2) && part == 0;
        let key = if is_hot { "hot".into() } else { format!("{label}/{part}") };
        batch = batch.append(STREAM, Event::new(key, format!("{label}/{part}")));
    }
    batch
}

async fn commit(client: &Client, writer: usize, number: usize) -> Result<Receipt> {
    loop {
        match client.commit_outcome(batch(writer, number)).await {
            Outcome::Committed(receipt) => return Ok(receipt),
            Outcome::Aborted(why) => bail!("{writer}/{number} was aborted: {why}"),
            Outcome::NotAttempted(why) if !why.is_retryable() => bail!("{writer}/{number}: {why}"),
            _ => tokio::time::sleep(Duration::from_millis(20)).await,
        }
    }
}

async fn write(
    client: Client,
    writer: usize,
    all: Arc<Vec<Mutex<Vec<Acknowledged>>>>,
) -> Result<()> {
    for number in 0.. {
        let sent = Instant::now();
        let receipt = commit(&client, writer, number).await?;
        all[writer].lock().push(Acknowledged { sent, at: Instant::now(), receipt });
        tokio::time::sleep(Duration::from_millis(rand::random_range(0..20))).await;
    }
    Ok(())
}

async fn consume(client: Client) -> Result<()> {
    let builder = || client.consumer(GROUP, STREAM).session_timeout(Duration::from_secs(3)).join();
    let mut consumer =
        wait::until("the consumer has joined", || async { Ok(builder().await?) }).await?;
    loop {
        let mut counts = BTreeMap::<_, i64>::new();
        match consumer.poll().await {
            Ok(records) => {
                records.iter().for_each(|it| *counts.entry(it.partition).or_default() += 1)
            }
            Err(error) if error.is_retryable() => continue,
            Err(error) => return Err(error.into()),
        }
        let add = |batch: Batch, (partition, count)| {
            batch.add(consumed_key(partition), Add::unbounded(count))
        };
        // Whatever the outcome, the events come again unless their counts have committed.
        _ = consumer.commit(counts.into_iter().fold(Batch::new(), add)).await;
    }
}

async fn read_events(client: &Client) -> Result<(Events, Vec<Offset>)> {
    let read = async |partition| {
        let (end, mut records) = (client.end_offset(STREAM, partition).await?, Vec::new());
        while (records.len() as u64) < end.0 {
            let fetch = Fetch::new(STREAM, partition, Start::Offset(Offset(records.len() as u64)));
            let page = client.fetch(Fetch { wait: wait::WAIT_TIMEOUT / 4, ..fetch }).await?;
            ensure!(!page.is_empty(), "partition {partition} lacks offset {}", records.len());
            for record in page.records() {
                records.push(record?);
            }
        }
        Ok((partition, end, records))
    };
    let partitions = (0..client.map().catalog.partitions).map(StreamPartition);
    let read: Vec<_> = stream::iter(partitions).map(read).buffered(32).try_collect().await?;
    let (mut events, mut ends) = (Events::new(), Vec::new());
    for (partition, end, records) in read {
        for (offset, record) in (0..).map(Offset).zip(records) {
            ensure!(record.offset == offset, "partition {partition} has a gap at {offset}");
            let label = String::from_utf8(record.event.value.unwrap_or_default().into())?;
            let parts: Vec<usize> = label.split('/').map(str::parse).collect::<Result<_, _>>()?;
            let earlier = events.insert((parts[0], parts[1], parts[2]), (partition, offset));
            ensure!(earlier.is_none(), "event {label} is there twice");
        }
        ends.push(end);
    }
    Ok((events, ends))
}

async fn read_count(client: &Client, key: Key) -> Result<usize> {
    let Some(row) = client.get(key).await? else { return Ok(0) };
    Ok(str::from_utf8(&row.value)?.parse()?)
}

/// The writer's count, its keys and its events must all be those of its first batches.
async fn check_writer(client: &Client, writer: usize, events: &Events) -> Result<usize> {
    let count = read_count(client, count_key(writer)).await?;
    let parts = |number| (0..event_count(writer, number)).map(move |part| (writer, number, part));
    let expected: BTreeSet<_> = (0..count).flat_map(parts).collect();
    let found: BTreeSet<_> =
        events.range((writer, 0, 0)..(writer + 1, 0, 0)).map(|it| *it.0).collect();
    if let Some((_, number, _)) = expected.symmetric_difference(&found).next() {
        bail!("batch {writer}/{number} is torn: the count of {count} and the events disagree");
    }
    let check = async |(number, side)| {
        let value = client.get(entry_key(writer, number, side)).await?.map(|row| row.value);
        let expected = (number < count).then(|| format!("{writer}/{number}").into());
        ensure!(value == expected, "batch {writer}/{number} is torn: a key has {value:?}");
        Ok(())
    };
    let keys = (0..count + 20).flat_map(|number| [(number, 0), (number, 1)]);
    stream::iter(keys).map(check).buffer_unordered(READS_AT_ONCE).try_collect::<()>().await?;
    Ok(count)
}

async fn check_group(client: &Client, ends: &[Offset]) -> Result<()> {
    let status =
        wait::until("the group is loaded", || async { Ok(client.describe_group(GROUP).await?) });
    let status = status.await.context("the consumer group is missing")?;
    for (partition, end) in (0..).map(StreamPartition).zip(ends) {
        let found = status.partitions.iter().find(|(it, _)| it.partition == partition);
        let committed = found.and_then(|(_, it)| it.committed).unwrap_or_default();
        let consumed = read_count(client, consumed_key(partition)).await? as u64;
        ensure!(
            committed.0 == consumed && committed <= *end,
            "partition {partition} ends at {end}, its group is at {committed}, and counted {consumed}"
        );
    }
    Ok(())
}

/// A retry of a restored batch changes nothing, and a retry of the next one commits.
async fn check_request_ids(
    client: &Client,
    writer: usize,
    count: usize,
    known: Option<(usize, Receipt)>,
) -> Result<()> {
    if let Some((number, receipt)) = known {
        ensure!(commit(client, writer, number).await? == receipt, "{writer}/{number} ran again");
    }
    for number in count.saturating_sub(3)..=count {
        commit(client, writer, number).await?;
    }
    let after = read_count(client, count_key(writer)).await?;
    ensure!(after == count + 1, "retries took writer {writer} from {count} batches to {after}");
    Ok(())
}
