//! `kore table import`.
//!
//! The file is read a chunk at a time, and each chunk is committed as batches of one partition,
//! which need no two-phase commit. A chunk is finished before the next begins, so the last line for
//! a key wins. An import that fails can simply be run again.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt, stream};
use kore_client::{Client, Error};
use kore_model::{Batch, Key, Mutation, Name, Outcome, PartitionId, Write, limits};
use kore_progress::Progress;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::data::JsonBytes;
use crate::document::table_key;
use crate::failure::{Failure, Kind};
use crate::output::{Output, count};

const CHUNK_BYTES: usize = 16 << 20;
/// The largest row, with every byte spelt as a JSON escape, and room to spare.
const LINE_BYTES_MAX: u64 = 8 * limits::VALUE_BYTES as u64;
/// Small batches keep each log entry short, so that other writers are not held up.
const BATCH_ROWS: usize = 256;
const BATCH_BYTES: usize = 256 << 10;
const BATCHES_AT_ONCE: usize = 8;

/// A line of an export. An unknown field is an error, so that a misspelt expiry is not ignored.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    key: JsonBytes,
    routing_key: Option<JsonBytes>,
    value: JsonBytes,
    expires: Option<String>,
    #[serde(default, rename = "value_bytes")]
    _value_bytes: IgnoredAny,
    #[serde(default, rename = "version")]
    _version: IgnoredAny,
}

#[derive(Serialize)]
#[serde(tag = "outcome", rename = "imported")]
struct Imported {
    table: Name,
    rows: usize,
}

/// The rows that have been read and not yet committed.
type Chunk = BTreeMap<(PartitionId, Key), Mutation>;

pub async fn run(client: &Client, table: Name, path: &Path, output: Output) -> Result<(), Failure> {
    let unreadable = |why| Failure::usage(format!("cannot read `{}`: {why}", path.display()));
    let (source, total): (Box<dyn Read>, _) = if path == Path::new("-") {
        (Box::new(io::stdin()), 0)
    } else {
        let file = File::open(path).map_err(unreadable)?;
        let total = file.metadata().map_err(unreadable)?.len();
        (Box::new(file), total)
    };
    let (mut source, progress) = (BufReader::new(source), Progress::new());
    let (mut done, mut done_bytes) = (Imported { table, rows: 0 }, 0);
    loop {
        let stopped = |failure: Failure| {
            failure
                .advise(format!("The first {} lines are imported, and perhaps more.", done.rows))
                .advise("It is safe to run the import again.")
        };
        let (chunk, rows, bytes) = read_chunk(client, &mut source, &done).map_err(stopped)?;
        if rows == 0 {
            drop(progress);
            return Ok(output.print(&done)?);
        }
        commit(client, chunk).await.map_err(|error| stopped(Failure::new(Kind::Failed, error)))?;
        (done.rows, done_bytes) = (done.rows + rows, done_bytes + bytes as u64);
        progress.show(done_bytes, total.max(done_bytes), || count(done.rows, "row"));
    }
}

/// Returns the next rows, with the number of lines and of bytes that they took.
fn read_chunk(
    client: &Client,
    source: &mut impl BufRead,
    done: &Imported,
) -> Result<(Chunk, usize, usize), Failure> {
    let (map, mut chunk, mut text) = (client.map(), Chunk::new(), Vec::new());
    let (mut rows, mut bytes) = (0, 0);
    while bytes < CHUNK_BYTES && source.take(LINE_BYTES_MAX).read_until(b'\n', &mut text)? > 0 {
        (rows, bytes) = (rows + 1, bytes + text.len());
        let Write { key, mutation } = parse(&text, &done.table).map_err(|why| {
            Failure::new(Kind::Failed, format!("line {} is not a row: {why}", done.rows + rows))
        })?;
        chunk.insert((map.catalog.partition_of_row(&key), key), mutation);
        text.clear();
    }
    Ok((chunk, rows, bytes))
}

/// A row keeps its expiry time, by this machine's clock. One that is past it gets the shortest TTL
/// and is not skipped, so that a timer still fires.
fn parse(text: &[u8], table: &Name) -> Result<Write, Box<dyn std::error::Error>> {
    let line: Line = serde_json::from_slice(text)?;
    let expires = line.expires.as_deref().map(humantime::parse_rfc3339).transpose()?;
    let left = |time: SystemTime| time.duration_since(SystemTime::now()).unwrap_or_default();
    let ttl = expires.map(|time| left(time).clamp(Duration::from_millis(1), limits::LIFETIME));
    let key = table_key(table.clone(), line.key, line.routing_key);
    limits::check_key(&key)?;
    limits::at_most("a value's size in bytes", line.value.0.len(), limits::VALUE_BYTES)?;
    Ok(Write { key, mutation: Mutation::Put { value: line.value.into(), ttl } })
}

async fn commit(client: &Client, chunk: Chunk) -> Result<(), Error> {
    let (mut batches, mut bytes) = (Vec::<Batch>::new(), 0);
    for ((partition, key), mutation) in chunk {
        let has_room = |it: &Batch| it.home == Some(partition) && it.writes.len() < BATCH_ROWS;
        if bytes >= BATCH_BYTES || !batches.last().is_some_and(has_room) {
            batches.push(Batch { home: Some(partition), ..Batch::new() });
            bytes = 0;
        }
        let value_bytes = if let Mutation::Put { value, .. } = &mutation { value.len() } else { 0 };
        bytes += limits::check_key(&key)? + value_bytes;
        batches.last_mut().expect("one has room").writes.push(Write { key, mutation });
    }
    let commits =
        stream::iter(batches).map(async |batch| match client.commit_outcome(batch).await {
            Outcome::Committed(_) => Ok(()),
            Outcome::Aborted(why) => Err(Error::from(why)),
            Outcome::NotAttempted(why) => Err(why.into()),
            Outcome::Unknown(why) => Err(why.into()),
        });
    commits.buffer_unordered(BATCHES_AT_ONCE).try_collect().await
}

impl fmt::Display for Imported {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "imported {} into {}", count(self.rows, "row"), self.table)
    }
}
