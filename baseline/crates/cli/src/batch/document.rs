//! A batch's parts, given as JSON. A field that is not known is an error, because a misspelt
//! condition must not turn into no condition.

use std::time::Duration;

use kore_model::{
    Add, Append, Batch, Change, Condition, Event, Expect, Header, Key, Name, Offset, PartitionId,
    StreamPartition, Version,
};
use serde::{Deserialize, Serialize};

use crate::data::Data;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Document {
    home: Option<PartitionId>,
    parts: Vec<Part>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Part {
    IfAbsent {
        table: Name,
        key: Data,
    },
    IfPresent {
        table: Name,
        key: Data,
    },
    IfVersion {
        table: Name,
        key: Data,
        version: Version,
    },
    IfValue {
        table: Name,
        key: Data,
        value: Data,
    },
    IfNextOffset {
        stream: Name,
        partition: StreamPartition,
        offset: Offset,
    },
    Get {
        table: Name,
        key: Data,
    },
    Put {
        table: Name,
        key: Data,
        value: Data,
        #[serde(default, with = "humantime_serde")]
        ttl: Option<Duration>,
    },
    Delete {
        table: Name,
        key: Data,
    },
    Add {
        table: Name,
        key: Data,
        delta: i64,
        floor: Option<i64>,
        ceiling: Option<i64>,
    },
    Append {
        stream: Name,
        partition: Option<StreamPartition>,
        key: Option<Data>,
        value: Option<Data>,
        #[serde(default)]
        headers: Vec<EventHeader>,
    },
}

/// The same going in as coming out of `kore stream fetch --json`.
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct EventHeader {
    pub name: String,
    pub value: Option<Data>,
}

impl From<Document> for Batch {
    fn from(Document { home, parts }: Document) -> Self {
        parts.into_iter().fold(Self { home, ..Self::new() }, with_part)
    }
}

fn with_part(mut batch: Batch, part: Part) -> Batch {
    match part {
        Part::IfAbsent { table, key } => batch.expect(Key::new(table, key), Expect::Absent),
        Part::IfPresent { table, key } => batch.expect(Key::new(table, key), Expect::Present),
        Part::IfVersion { table, key, version } => {
            batch.expect(Key::new(table, key), Expect::Version(version))
        }
        Part::IfValue { table, key, value } => {
            batch.expect(Key::new(table, key), Expect::Value(value.into()))
        }
        Part::IfNextOffset { stream, partition, offset } => {
            batch.conditions.push(Condition::NextOffset { stream, partition, offset });
            batch
        }
        Part::Get { table, key } => batch.read(Key::new(table, key)),
        Part::Put { table, key, value, ttl } => {
            batch.write(Key::new(table, key), Change::Put { value: value.into(), ttl })
        }
        Part::Delete { table, key } => batch.delete(Key::new(table, key)),
        Part::Add { table, key, delta, floor, ceiling } => {
            batch.add(Key::new(table, key), Add { delta, floor, ceiling })
        }
        Part::Append { stream, partition, key, value, headers } => {
            let header =
                |EventHeader { name, value }| Header { name, value: value.map(Into::into) };
            let event = Event {
                key: key.map(Into::into),
                value: value.map(Into::into),
                headers: headers.into_iter().map(header).collect(),
            };
            batch.events.push(Append { stream, partition, event });
            batch
        }
    }
}
