//! A committed batch's results, each beside the part that it answers.

use std::fmt;

use kore_model::{
    Append, Batch, Change, Key, Name, Offset, Placed, Receipt, Row, StreamPartition, Version,
    Write, Written,
};
use serde::Serialize;

use crate::data::Data;
use crate::output::{Time, columns, or_dash};

#[derive(Serialize)]
#[serde(tag = "outcome", rename = "committed")]
pub struct Committed {
    request_id: Option<String>,
    reads: Vec<Lookup>,
    writes: Vec<Stored>,
    events: Vec<Published>,
}

/// An absent key has no value and no version.
#[derive(Serialize)]
pub struct Lookup {
    pub table: Name,
    pub key: Data,
    pub value: Option<Data>,
    pub version: Option<Version>,
    pub expires: Option<Time>,
}

#[derive(Serialize)]
struct Stored {
    change: &'static str,
    table: Name,
    key: Data,
    version: Option<Version>,
    sum: Option<i64>,
}

#[derive(Serialize)]
struct Published {
    stream: Name,
    key: Option<Data>,
    partition: StreamPartition,
    offset: Offset,
}

impl Committed {
    pub fn new(batch: &Batch, receipt: Receipt) -> Self {
        let Batch { id, reads, writes, events, .. } = batch.clone();
        Self {
            request_id: id.map(|id| id.to_string()),
            reads: reads.into_iter().zip(receipt.reads).map(Lookup::from).collect(),
            writes: writes.into_iter().zip(receipt.writes).map(Stored::from).collect(),
            events: events.into_iter().zip(receipt.events).map(Published::from).collect(),
        }
    }
}

impl From<(Key, Option<Row>)> for Lookup {
    fn from((key, row): (Key, Option<Row>)) -> Self {
        Self {
            table: key.table,
            key: Data(key.bytes),
            version: row.as_ref().map(|row| row.version),
            expires: row.as_ref().and_then(|row| row.expires).map(Time),
            value: row.map(|row| Data(row.value)),
        }
    }
}

impl From<(Write, Written)> for Stored {
    fn from((Write { key, change }, written): (Write, Written)) -> Self {
        let change = match change {
            Change::Put { .. } => "put",
            Change::Delete => "delete",
            Change::Add(_) => "add",
        };
        let (version, sum) = match written {
            Written::Version(version) => (Some(version), None),
            Written::Counter { version, value } => (Some(version), Some(value)),
            Written::Added => (None, None),
        };
        Self { change, table: key.table, key: Data(key.bytes), version, sum }
    }
}

impl From<(Append, Placed)> for Published {
    fn from((append, Placed { partition, offset }): (Append, Placed)) -> Self {
        Self { stream: append.stream, key: append.event.key.map(Data), partition, offset }
    }
}

impl fmt::Display for Committed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.request_id {
            Some(id) => writeln!(f, "committed as request {id}")?,
            None => writeln!(f, "committed")?,
        }
        let rows = (self.reads.iter().map(Lookup::row))
            .chain(self.writes.iter().map(Stored::row))
            .chain(self.events.iter().map(Published::row));
        columns(f, ["PART", "IN", "KEY", "RESULT"], rows)
    }
}

impl Lookup {
    fn row(&self) -> [String; 4] {
        let expiry = self.expires.map(|time| format!(", until {time}")).unwrap_or_default();
        let result = match (self.version, &self.value) {
            (Some(version), Some(value)) => format!("version {version}{expiry}: {value}"),
            _ => "absent".into(),
        };
        ["get".into(), self.table.to_string(), self.key.to_string(), result]
    }
}

impl Stored {
    fn row(&self) -> [String; 4] {
        let result = match (self.version, self.sum) {
            (Some(version), Some(sum)) => format!("version {version}, sum {sum}"),
            (Some(version), None) => format!("version {version}"),
            (None, _) => "added".into(),
        };
        [self.change.into(), self.table.to_string(), self.key.to_string(), result]
    }
}

impl Published {
    fn row(&self) -> [String; 4] {
        let result = format!("partition {}, offset {}", self.partition, self.offset);
        ["append".into(), self.stream.to_string(), or_dash(self.key.as_ref()), result]
    }
}
