//! Batches in a few words, such as `if order@1 absent, put order@1 paid, emit paid@0`.
//!
//! There is one table and one stream. A key or an event ends in the Raft group that it falls on.
//! A key that starts with `watched` is in a second table, which has a change stream.

use std::error::Error;
use std::sync::LazyLock;

use bytes::Bytes;
use kore_model::changes::FIRST_ID;
use kore_model::{
    Add, Append, Batch, Catalog, Condition, Event, Expect, Key, Offset, RaftGroupId, Retention,
    StreamId, StreamInfo, StreamPartition, TableId, Version,
};
use kore_partition::RowKey;

use crate::cluster::PARTITIONS;

pub type Result<T> = std::result::Result<T, Box<dyn Error>>;

pub const TABLE: TableId = TableId(1);
const WATCHED: TableId = TableId(FIRST_ID + 3);
pub const STREAM: StreamId = StreamId(2);

pub static CATALOG: LazyLock<Catalog> = LazyLock::new(|| {
    let (first, retention) = (RaftGroupId(0), Retention::default());
    let stream = StreamInfo {
        id: STREAM,
        first: first.first_partition(),
        partitions: PARTITIONS,
        retention,
        revision: 0,
    };
    let tables = [("table".into(), TABLE), ("watched".into(), WATCHED)];
    let streams = [("stream".into(), stream)];
    Catalog { tables: tables.into(), streams: streams.into(), ..Catalog::new(PARTITIONS) }
});

pub fn batch(text: &str) -> Result<Batch> {
    text.split(',').try_fold(Batch::new(), with_part)
}

/// The Raft group that a word ends in.
pub fn partition_of(word: &str) -> Result<RaftGroupId> {
    let (_, partition) = word.split_once('@').ok_or(format!("`{word}` names no partition"))?;
    Ok(RaftGroupId(partition.parse()?))
}

/// The word, behind a number that takes it to its Raft group.
pub fn routed(word: &str) -> Result<Bytes> {
    let group = partition_of(word)?;
    let mut keys = (0..100).map(|number| Bytes::from(format!("{number}/{word}")));
    Ok(keys
        .find(|key| CATALOG.layout().group_of(CATALOG.partition_of_key(key)) == group)
        .ok_or("no such partition")?)
}

pub fn row_key(word: &str) -> Result<RowKey> {
    Ok(RowKey { table: CATALOG.table(&table_of(word).into())?, bytes: routed(word)? })
}

fn table_of(word: &str) -> &'static str {
    if word.starts_with("watched") { "watched" } else { "table" }
}

fn with_part(mut batch: Batch, part: &str) -> Result<Batch> {
    let key = |word| routed(word).map(|bytes| Key::new(table_of(word), bytes));
    let stream_partition = |word| partition_of(word).map(|group| StreamPartition(group.0));
    Ok(match *part.split_whitespace().collect::<Vec<_>>() {
        ["if", word, "absent"] => batch.expect(key(word)?, Expect::Absent),
        ["if", word, "present"] => batch.expect(key(word)?, Expect::Present),
        ["if", word, "is", value] => batch.expect(key(word)?, Expect::Value(bytes(value))),
        ["if", word, "version", version] => {
            batch.expect(key(word)?, Expect::Version(Version(version.parse()?)))
        }
        ["if", word, "ends", "at", offset] => {
            let (partition, offset) = (stream_partition(word)?, Offset(offset.parse()?));
            let stream = "stream".into();
            batch.conditions.push(Condition::NextOffset { stream, partition, offset });
            batch
        }
        ["read", word] => batch.read(key(word)?),
        ["put", word, value] => batch.put(key(word)?, bytes(value)),
        ["put", word, value, "for", ttl] => {
            batch.put_with_ttl(key(word)?, bytes(value), humantime::parse_duration(ttl)?)
        }
        ["delete", word] => batch.delete(key(word)?),
        ["escrow", word, delta, ref bounds @ ..] => batch.escrow(key(word)?, add(delta, bounds)?),
        ["add", word, delta, ref bounds @ ..] => batch.add(key(word)?, add(delta, bounds)?),
        ["emit", word] => {
            let event = Event { value: Some(bytes(word)), ..Event::default() };
            let partition = Some(stream_partition(word)?);
            batch.events.push(Append { stream: "stream".into(), partition, event });
            batch
        }
        _ => return Err(format!("`{part}` is no part of a batch").into()),
    })
}

fn add(delta: &str, bounds: &[&str]) -> Result<Add> {
    let add = Add::unbounded(delta.parse()?);
    match bounds {
        [] => Ok(add),
        ["floor", floor] => Ok(Add { floor: Some(floor.parse()?), ..add }),
        ["ceiling", ceiling] => Ok(Add { ceiling: Some(ceiling.parse()?), ..add }),
        _ => Err("an add takes a floor or a ceiling".into()),
    }
}

fn bytes(word: &str) -> Bytes {
    word.to_owned().into()
}
