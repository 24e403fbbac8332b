//! The Rust client's driver. It is the reference for the others.

mod orders;
mod processor;

use std::collections::HashMap;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::{FutureExt, StreamExt, TryStreamExt};
use kore_client::{
    Client, CommitError, Committed, Consumer, ConsumerRecord, Error, Inspection, Start, Tail,
};
use kore_model::query::{Comparison, Predicate};
use kore_model::{Batch, IndexDefinition, Offset, Scan, StreamPartition, UnknownOutcome};
use kore_sdk_tests::messages::{
    Done, End, Failure, FailureKind, Found, Generated, Op, Paged, Polled, Receipt, Request,
    Response, Scanned, Selection, Summed,
};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::task::block_in_place;
use tokio::time::timeout;

enum Reader {
    Tail(Tail),
    Consumer(Box<Consumer>),
}

struct RustDriver {
    client: Client,
    /// A reader is taken out while a request uses it.
    readers: Mutex<HashMap<String, Reader>>,
}

pub async fn run() -> Result<()> {
    let servers = std::env::var("KORE_SERVERS")?;
    let seconds = std::env::var("KORE_DRIVER_TIMEOUT").map_or(Ok(5.0), |it| it.parse())?;
    let timeout = Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX);
    let builder = Client::builder().timeout(timeout).with_env()?;
    let client = match builder.connect(servers.split(',')).await {
        Ok(client) => client,
        Err(error) => return respond(0, Err(error.into())),
    };
    respond(0, Ok(json!(Done {})))?;
    let driver = Arc::new(RustDriver { client, readers: Mutex::default() });
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let (Request { tag, op }, driver) = (serde_json::from_str(&line)?, driver.clone());
        tokio::spawn(async move {
            respond(tag, driver.serve(op).await.map_err(failure).and_then(std::convert::identity))
        });
    }
    Ok(())
}

fn respond(tag: u64, result: Result<Value, Failure>) -> Result<()> {
    let response = Response { tag, error: result.as_ref().err().cloned(), ok: result.ok() };
    Ok(writeln!(std::io::stdout().lock(), "{}", json!(response))?)
}

fn failure(error: anyhow::Error) -> Failure {
    let other = |error| Failure { message: Some(format!("{error:#}")), ..Failure::default() };
    let error = error.downcast::<CommitError>().map(Error::from).or_else(anyhow::Error::downcast);
    error.map_or_else(other, Failure::from)
}

impl RustDriver {
    async fn serve(&self, op: Op) -> Result<Result<Value, Failure>> {
        let client = &self.client;
        Ok(Ok(match op {
            Op::Get { key } => json!(Found { row: client.get(key.into()).await?.map(Into::into) }),
            Op::EndOffset { stream, partition } => {
                json!(End {
                    offset: client.end_offset(stream, StreamPartition(partition)).await?.0
                })
            }
            Op::GenerateId { batch } => {
                json!(Generated { id: client.generate_id(&batch.try_into()?).to_string() })
            }
            Op::Commit { batch, reader: None } => {
                json!(Receipt::from(client.commit(batch.try_into()?).await?))
            }
            Op::Commit { batch, reader: Some(name) } => {
                let (batch, mut reader) = (batch.try_into()?, self.take(&name)?);
                let committed = reader.commit(batch).await;
                self.put(name, reader);
                json!(Receipt::from(committed?))
            }
            Op::Tail { reader, stream } => {
                self.put(reader, Reader::Tail(client.tail(stream, Start::OLDEST).await?))
            }
            Op::Join { reader, stream, group, session_timeout_ms, from_end, options } => {
                let session_timeout = Duration::from_millis(session_timeout_ms);
                let consumer = client.consumer(group, stream).session_timeout(session_timeout);
                let mut consumer =
                    consumer.start(if from_end { Start::End } else { Start::OLDEST });
                if let Some(instance) = options.instance {
                    consumer = consumer.instance(instance);
                }
                if let Some(ms) = options.release_timeout_ms {
                    consumer = consumer.release_timeout(Duration::from_millis(ms));
                }
                if let Some(ms) = options.auto_commit_ms {
                    consumer = consumer.auto_commit_interval(Duration::from_millis(ms));
                }
                self.put(reader, Reader::Consumer(consumer.join().await?.into()))
            }
            Op::Poll { reader: name, wait_ms } => {
                let mut reader = self.take(&name)?;
                let polled = timeout(Duration::from_millis(wait_ms), reader.poll()).await;
                self.put(name, reader);
                let records = polled.unwrap_or(Ok(Vec::new()))?;
                json!(Polled { records: records.into_iter().map(Into::into).collect() })
            }
            Op::Seek { reader: name, partition, offset } => {
                let mut consumer = self.take_consumer(&name)?;
                let sought =
                    consumer.seek(StreamPartition(partition), Start::Offset(Offset(offset))).await;
                self.put(name, Reader::Consumer(consumer));
                json!(End { offset: sought?.0 })
            }
            Op::Pause { reader: name, partition, paused } => {
                let mut consumer = self.take_consumer(&name)?;
                match paused {
                    true => consumer.pause([StreamPartition(partition)]),
                    false => consumer.resume([StreamPartition(partition)]),
                }
                self.put(name, Reader::Consumer(consumer))
            }
            Op::Rewind { reader: name } => {
                let mut consumer = self.take_consumer(&name)?;
                consumer.rewind();
                self.put(name, Reader::Consumer(consumer))
            }
            Op::ExitBlock { reader } => self.take(&reader).map(|_| json!(Done {}))?,
            Op::Update { key, batch, wait_ms } => {
                let batch = Batch::try_from(batch)?;
                let updated = client.update([key.into()], |[row]| {
                    block_in_place(|| std::thread::sleep(Duration::from_millis(wait_ms)));
                    Ok::<_, CommitError>(if row.is_none() { batch.clone() } else { Batch::new() })
                });
                json!(Receipt::from(updated.await?))
            }
            Op::CommitOffsets { reader: name } => {
                let mut consumer = self.take_consumer(&name)?;
                let committed = consumer.commit_offsets().await;
                let done = self.put(name, Reader::Consumer(consumer));
                committed?;
                done
            }
            Op::AbandonCommit { reader: name, batch } => {
                let mut consumer = self.take_consumer(&name)?;
                drop(consumer.commit(batch.try_into()?));
                self.put(name, Reader::Consumer(consumer))
            }
            Op::Process(job) => {
                // The future of a handler that borrows its events cannot be shown to be `Send`.
                let (client, runtime) = (client.clone(), tokio::runtime::Handle::current());
                let run = move || runtime.block_on(processor::run(client, job));
                match tokio::task::spawn_blocking(run).await {
                    Ok(stopped) => stopped?,
                    Err(_) => std::process::exit(1),
                }
                json!(Done {})
            }
            Op::Close { reader } => {
                if let Reader::Consumer(consumer) = self.take(&reader)? {
                    consumer.leave().await?;
                }
                json!(Done {})
            }
            Op::Orders(job) => json!(orders::run(client, job).await?),
            Op::Inspect { id } => match client.inspect(id.try_into()?).await? {
                Inspection::Committed(receipt) => json!(Receipt::from(receipt)),
                Inspection::Aborted(reason) => Err(Error::from(reason))?,
                Inspection::Forgotten => Err(Error::from(UnknownOutcome::TooOld))?,
                Inspection::NoOutcome => {
                    let (kind, reason) = (FailureKind::Unknown, "no_outcome".into());
                    return Ok(Err(Failure { kind, reason, ..Failure::default() }));
                }
            },
            Op::Cancel { id } => {
                let outcome = client.cancel(id.try_into()?).await?;
                json!(Receipt::from(outcome.map_err(Error::from)?))
            }
            Op::CreateOrderedTable { table } => {
                client.create_ordered_table(table, None).await?;
                json!(Done {})
            }
            Op::CreateIndex(it) => {
                let filter = scan_of(&it)?.query.filter.into_iter();
                let index = filter.fold(IndexDefinition::on(it.select), IndexDefinition::matching);
                client.create_index(it.table, it.index, index).await?;
                json!(Done {})
            }
            Op::DropIndex(it) => {
                client.drop_index(it.table, it.index).await?;
                json!(Done {})
            }
            Op::PageBack { of, from, to, limit, cursor } => {
                let scan = scan_of(&of)?.from_key(from).reversed();
                let scan = if to.is_empty() { scan } else { scan.below_key(to) };
                let cursor = if cursor.is_empty() { Default::default() } else { cursor.parse()? };
                let page = client.scan_page(&scan.with_limit(limit), cursor).await?;
                let cursor = page.next.map(|it| it.to_string()).unwrap_or_default();
                json!(Paged { rows: page.rows.into_iter().map(Into::into).collect(), cursor })
            }
            Op::Scan(selection) => {
                let rows = client.scan(scan_of(&selection)?).map_ok(Into::into);
                json!(Scanned { rows: rows.try_collect().await? })
            }
            Op::Totals(selection) => {
                let paths = Vec::from_iter(selection.sums.iter().map(String::as_str));
                let totals = client.totals(&scan_of(&selection)?, &paths).await?;
                let sums = totals.sums.iter().map(|it| (it.total.to_string(), it.left_out));
                json!(Summed { rows: totals.rows, left_out: totals.left_out, sums: sums.collect() })
            }
        }))
    }

    fn take(&self, name: &str) -> Result<Reader> {
        self.readers.lock().remove(name).ok_or_else(|| anyhow::anyhow!("{name} is not open"))
    }

    fn take_consumer(&self, name: &str) -> Result<Box<Consumer>> {
        let Reader::Consumer(consumer) = self.take(name)? else {
            anyhow::bail!("{name} is a tail")
        };
        Ok(consumer)
    }

    fn put(&self, name: String, reader: Reader) -> Value {
        self.readers.lock().insert(name, reader);
        json!(Done {})
    }
}

fn scan_of(selection: &Selection) -> Result<Scan> {
    let scan = Scan::new(&*selection.table).with_prefix(selection.prefix.clone());
    let scan = if selection.index.is_empty() { scan } else { scan.using_index(&*selection.index) };
    selection.r#where.iter().try_fold(scan.selecting(&selection.select), |scan, (path, how, it)| {
        let comparison = Comparison::ALL.into_iter().find(|it| it.symbol() == how);
        let comparison = comparison.ok_or_else(|| anyhow::anyhow!("{how} is no comparison"))?;
        Ok(scan.matching(Predicate::new(path, comparison, it.clone())))
    })
}

impl Reader {
    async fn poll(&mut self) -> Result<Vec<ConsumerRecord>, Error> {
        match self {
            Self::Consumer(consumer) => consumer.poll().await,
            Self::Tail(tail) => {
                let first = tail.next().await;
                let arrived = std::iter::from_fn(|| tail.next().now_or_never()?);
                first.into_iter().chain(arrived).take(1000).collect()
            }
        }
    }

    async fn commit(&mut self, batch: Batch) -> Result<Committed> {
        match self {
            Self::Consumer(consumer) => Ok(consumer.commit(batch).await?),
            Self::Tail(_) => anyhow::bail!("a tail has no offsets to commit"),
        }
    }
}
