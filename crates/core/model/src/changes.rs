//! Change streams: which table has one, and what its events look like. See `docs/tables.md`.
//!
//! A table and its change stream are created together, and share one ID from a range of their own.
//! So a partition knows from a write alone whether to publish it, and where. That needs no state in
//! the log and no cluster map, which replicas hold at different versions. See
//! `journal/change-streams.md`.

use std::str::FromStr;

use bytes::Bytes;

use crate::{Catalog, Collection, Event, Header, Name, StreamId, TableId, Timestamp, Version};

/// The header that says what happened: `put`, `delete` or `expire`.
pub const OPERATION: &str = "kore.op";
/// The header with the version, in decimal.
pub const VERSION: &str = "kore.version";
/// The header with the row's expiry time, in decimal milliseconds since the Unix epoch.
pub const EXPIRES: &str = "kore.expires";
/// The header with the key's routing key.
pub const ROUTING_KEY: &str = "kore.routing_key";
/// The header with the value that an expired row had.
pub const EXPIRED_VALUE: &str = "kore.expired_value";

/// An expiry's event leaves out a larger value. One command expires thousands of rows, and the
/// limit bounds what it publishes.
pub const EXPIRED_VALUE_BYTES: usize = 4 << 10;

/// The numbers of tables and streams stay below this. It is added to the number of a table that has
/// a change stream, to make the ID of both.
pub const FIRST_ID: u32 = 1 << 29;

/// One change to one row, as a change stream reports it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Change {
    pub key: Bytes,
    pub routing_key: Option<Bytes>,
    /// The version of the put or the delete, or the one that the expired row had.
    pub version: Version,
    pub kind: ChangeKind,
}

/// What happened to a row.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ChangeKind {
    /// A put or an add left this value.
    Put { value: Bytes, expires: Option<Timestamp> },
    /// A batch deleted the row, which existed.
    Delete,
    /// The row's TTL passed. A value over [`EXPIRED_VALUE_BYTES`] is left out.
    Expire { value: Option<Bytes>, expires: Timestamp },
}

fn is_in_range(id: u32) -> bool {
    (FIRST_ID..2 * FIRST_ID).contains(&id)
}

fn number(id: u32) -> u32 {
    if is_in_range(id) { id - FIRST_ID } else { id }
}

impl TableId {
    /// The stream in which the table's changes are published, if there is one.
    pub fn change_stream(self) -> Option<StreamId> {
        is_in_range(self.0).then_some(StreamId(self.0))
    }

    /// Whether it is one of Kore's own tables, which no user creates.
    pub fn is_internal(self) -> bool {
        self.0 >= 2 * FIRST_ID
    }

    /// Its place in the order in which tables and streams were created.
    pub fn number(self) -> u32 {
        number(self.0)
    }
}

impl StreamId {
    /// The table whose changes it holds, if it is a change stream. That table may have been
    /// dropped.
    pub fn changed_table(self) -> Option<TableId> {
        is_in_range(self.0).then_some(TableId(self.0))
    }

    /// Its place in the order in which tables and streams were created.
    pub fn number(self) -> u32 {
        number(self.0)
    }
}

impl Collection {
    /// Its place in the order in which tables and streams were created.
    pub fn number(self) -> u32 {
        match self {
            Self::Table(id) => id.number(),
            Self::Stream(id) => id.number(),
        }
    }
}

impl Catalog {
    /// The name of the table's change stream, if it has one.
    pub fn change_stream_of(&self, table: TableId) -> Option<&Name> {
        let id = table.change_stream()?;
        self.streams.iter().find(|(_, stream)| stream.id == id).map(|(name, _)| name)
    }

    /// The name of the table whose changes the stream holds, if there still is one.
    pub fn changed_table_of(&self, stream: StreamId) -> Option<&Name> {
        let id = stream.changed_table()?;
        self.tables.iter().find(|(_, table)| **table == id).map(|(name, _)| name)
    }
}

impl From<Change> for Event {
    /// A row that is gone has no value, like a tombstone in one of Kafka's compacted topics.
    fn from(Change { key, routing_key, version, kind }: Change) -> Self {
        let (operation, value, expires, expired_value) = match kind {
            ChangeKind::Put { value, expires } => ("put", Some(value), expires, None),
            ChangeKind::Delete => ("delete", None, None, None),
            ChangeKind::Expire { value, expires } => ("expire", None, Some(expires), value),
        };
        let headers = [
            (OPERATION, Some(operation.into())),
            (VERSION, Some(version.to_string().into())),
            (EXPIRES, expires.map(|time| time.to_string().into())),
            (ROUTING_KEY, routing_key),
            (EXPIRED_VALUE, expired_value),
        ];
        let headers = headers.into_iter().filter(|(_, value)| value.is_some());
        let headers = headers.map(|(name, value)| Header { name: name.into(), value }).collect();
        Self { key: Some(key), value, headers, created: None }
    }
}

impl Change {
    /// Reads an event of a change stream. Returns `None` if the event is not a change.
    pub fn parse(event: &Event) -> Option<Self> {
        let header = |name| event.headers.iter().find(|it| it.name == name)?.value.clone();
        let number = |name| u64::from_str(str::from_utf8(&header(name)?).ok()?).ok();
        let expires = number(EXPIRES).map(Timestamp);
        let kind = match &*header(OPERATION)? {
            b"put" => ChangeKind::Put { value: event.value.clone()?, expires },
            b"delete" => ChangeKind::Delete,
            b"expire" => ChangeKind::Expire { value: header(EXPIRED_VALUE), expires: expires? },
            _ => return None,
        };
        let (key, version) = (event.key.clone()?, Version(number(VERSION)?));
        Some(Self { key, routing_key: header(ROUTING_KEY), version, kind })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{GroupTable, PRODUCERS};

    #[test]
    fn a_change_survives_its_event() {
        let (value, expires) = (Bytes::new(), Timestamp(9));
        for kind in [
            ChangeKind::Put { value: value.clone(), expires: None },
            ChangeKind::Put { value: value.clone(), expires: Some(expires) },
            ChangeKind::Delete,
            ChangeKind::Expire { value: Some(value), expires },
            ChangeKind::Expire { value: None, expires },
        ] {
            let routing_key = Some("m7".into());
            let change = Change { key: "k".into(), routing_key, version: Version(3), kind };
            assert_eq!(Change::parse(&change.clone().into()), Some(change));
        }
    }

    #[test]
    fn built_in_tables_have_no_change_stream() {
        let producers = Catalog::new(1).table(&PRODUCERS.into()).unwrap();
        for table in GroupTable::ALL.map(GroupTable::id).into_iter().chain([producers]) {
            assert_eq!((table.change_stream(), table.number()), (None, table.0));
        }
    }
}
