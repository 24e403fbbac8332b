//! The parts of a batch as a Raft group sees them. Tables and streams have IDs instead of names,
//! and every key and value is borrowed.

use std::time::Duration;

use bytes::Bytes;
use kore_model::forgetting::FORGETTING_ID;
use kore_model::start_offsets::START_OFFSETS_ID;
use kore_model::transaction::{self, TransactionTable};
use kore_model::{
    Add, Bundle, BundleAppend, Collection, Event, EventLogId, Expect, Header, Layout, Mutation,
    Offset, RaftGroupId, StreamId, StreamPartition, TableId, Timestamp, Version,
};
use serde::{Deserialize, Serialize};

use crate::StagedRows;
use crate::codec::{Codec, Reader};
use crate::table::RowRef;

/// One condition, read, write, event or offset commit of a batch.
#[derive(Clone, Copy, Debug)]
pub enum BatchPart<'a> {
    Expect(KeyRef<'a>, ExpectRef<'a>),
    /// The stream's next event on the group's first partition must get this offset.
    NextOffset(StreamId, Offset),
    Read(KeyRef<'a>),
    Write(KeyRef<'a>, ChangeRef<'a>),
    /// An event for the group's first partition.
    Event(StreamId, StreamPartition, EventRef<'a>),
    /// The row must name this member and generation as the owner of a stream partition. This fences
    /// a replaced member of a consumer group.
    CheckOwner(KeyRef<'a>, &'a [u8]),
    /// Sets the committed offset in the row to the second offset. If the first is given, the row
    /// must have that offset now.
    CommitOffset(KeyRef<'a>, Option<Offset>, Offset),
    /// [`Self::NextOffset`] for any other partition.
    NextOffsetIn(EventLogId, Offset),
    /// [`Self::Event`] for any other partition.
    EventIn(EventLogId, StreamPartition, EventRef<'a>),
    /// Appends the events of a Kafka transaction's staged rows, and deletes those. Such parts come first.
    Publish(StagedRows<'a>),
    Bundle(BundlePart<'a>),
}

/// Appends the events of a [`Bundle`]. Its one result is the offset of the first.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BundlePart<'a> {
    pub log: EventLogId,
    /// Whether the log is on its Raft group's first partition, which has another lock.
    pub is_first_log: bool,
    pub partition: StreamPartition,
    #[serde(borrow)]
    pub bundle: Bundle<&'a serde_bytes::Bytes>,
}

/// A row's table and key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowKey {
    pub table: TableId,
    pub bytes: Bytes,
}

/// A borrowed [`RowKey`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRef<'a> {
    pub table: TableId,
    #[serde(with = "serde_bytes")]
    pub bytes: &'a [u8],
}

/// A borrowed [`Expect`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExpectRef<'a> {
    Absent,
    Present,
    Version(Version),
    Value(#[serde(with = "serde_bytes")] &'a [u8]),
}

/// A borrowed [`Mutation`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ChangeRef<'a> {
    Put {
        #[serde(with = "serde_bytes")]
        value: &'a [u8],
        ttl: Option<Duration>,
    },
    Delete,
    Add(Add),
    /// Beside undecided adds, its abort would report a value that counts them. So it is now planned
    /// only before cluster version 3, and with an exclusive lock.
    Escrow(Add),
    /// An escrow add that aborts its batch only when no other add is undecided.
    ExactEscrow(Add),
}

/// A borrowed [`Event`].
#[derive(Clone, Copy, Debug)]
pub struct EventRef<'a> {
    pub key: Option<&'a [u8]>,
    pub value: Option<&'a [u8]>,
    pub(crate) extras: EventExtras<'a>,
}

/// An event's headers and the time of its creation.
#[derive(Clone, Copy, Debug)]
pub(crate) enum EventExtras<'a> {
    None,
    Given(&'a Event),
    /// The encoding of [`DecodedExtras`].
    Encoded(&'a [u8]),
}

type DecodedExtras<'a> = (Vec<(&'a str, Option<&'a [u8]>)>, Option<Timestamp>);

impl<'a> BatchPart<'a> {
    /// The condition that the log's next event gets this offset.
    pub fn next_offset(log: EventLogId, offset: Offset, layout: Layout) -> Self {
        match layout.rank(log.partition) {
            0 => Self::NextOffset(log.stream, offset),
            _ => Self::NextOffsetIn(log, offset),
        }
    }

    /// An event for the log, which its stream numbers as `partition`.
    pub fn event(
        log: EventLogId,
        partition: StreamPartition,
        event: EventRef<'a>,
        layout: Layout,
    ) -> Self {
        match layout.rank(log.partition) {
            0 => Self::Event(log.stream, partition, event),
            _ => Self::EventIn(log, partition, event),
        }
    }

    pub fn bundle(log: EventLogId, append: &'a BundleAppend, layout: Layout) -> Self {
        let bundle = append.bundle.with_records(serde_bytes::Bytes::new(&append.bundle.records));
        let is_first_log = layout.rank(log.partition) == 0;
        Self::Bundle(BundlePart { log, is_first_log, partition: append.partition, bundle })
    }

    /// The log that it appends to or checks, if it is a part for this group.
    pub(crate) fn event_log(&self, group: RaftGroupId) -> Option<EventLogId> {
        match *self {
            Self::NextOffset(stream, _) | Self::Event(stream, ..) => {
                Some(EventLogId { stream, partition: group.first_partition() })
            }
            Self::NextOffsetIn(log, _) | Self::EventIn(log, ..) => Some(log),
            Self::Publish(rows) => Some(rows.log),
            Self::Bundle(it) => Some(it.log),
            _ => None,
        }
    }

    /// The row that it reads or writes, if any.
    pub(crate) fn key(&self) -> Option<KeyRef<'a>> {
        match *self {
            Self::Expect(key, _)
            | Self::Read(key)
            | Self::Write(key, _)
            | Self::CheckOwner(key, _)
            | Self::CommitOffset(key, ..) => Some(key),
            _ => None,
        }
    }

    pub fn is_event(&self) -> bool {
        matches!(self, Self::Event(..) | Self::EventIn(..) | Self::Publish(_) | Self::Bundle(_))
    }

    /// Whether it adds to a counter.
    pub(crate) fn is_add(&self) -> bool {
        matches!(self, Self::Write(_, change) if !matches!(change, ChangeRef::Put { .. } | ChangeRef::Delete))
    }

    /// Whether it would add a row or an event. A stream's start offset is a row, but to put it is
    /// to delete events.
    pub fn adds(&self) -> bool {
        match self {
            Self::Write(key, _) if [START_OFFSETS_ID, FORGETTING_ID].contains(&key.table) => false,
            Self::Event(..)
            | Self::EventIn(..)
            | Self::Bundle(_)
            | Self::Write(_, ChangeRef::Put { .. }) => true,
            _ => self.is_add(),
        }
    }

    /// The stream whose quota it counts against. A transaction's events count when they are staged,
    /// because its commit must not fail. A delete never counts.
    pub(crate) fn grown_stream(&self) -> Option<StreamId> {
        match *self {
            Self::Event(stream, ..) | Self::EventIn(EventLogId { stream, .. }, ..) => Some(stream),
            Self::Bundle(it) => Some(it.log.stream),
            Self::Write(_, ChangeRef::Delete) => None,
            Self::Write(key, _) if key.table == TransactionTable::Staged.id() => {
                transaction::stream_of(key.bytes)
            }
            Self::Write(key, _) => key.table.change_stream(),
            _ => None,
        }
    }

    pub(crate) fn collection(&self) -> Collection {
        match *self {
            Self::Expect(key, _)
            | Self::Read(key)
            | Self::Write(key, _)
            | Self::CheckOwner(key, _)
            | Self::CommitOffset(key, ..) => Collection::Table(key.table),
            Self::Publish(rows) => Collection::Stream(rows.log.stream),
            Self::Bundle(it) => Collection::Stream(it.log.stream),
            Self::NextOffset(stream, _) | Self::Event(stream, ..) => Collection::Stream(stream),
            Self::NextOffsetIn(log, _) | Self::EventIn(log, ..) => Collection::Stream(log.stream),
        }
    }
}

impl ExpectRef<'_> {
    #[inline]
    pub(crate) fn holds_for(self, row: Option<RowRef>) -> bool {
        match self {
            Self::Absent => row.is_none(),
            Self::Present => row.is_some(),
            Self::Version(version) => row.is_some_and(|row| row.version == version),
            Self::Value(value) => row.is_some_and(|row| row.value == value),
        }
    }
}

impl EventRef<'_> {
    /// The event as slices of `buffer`, from which it was decoded.
    #[inline(always)]
    pub(crate) fn to_shared(self, buffer: &Bytes) -> Event {
        let keep = |field: Option<&[u8]>| Some(crate::slice_of(buffer, field?));
        let (headers, created) = match self.extras {
            EventExtras::None => (Vec::new(), None),
            extras => extras.to_shared(buffer),
        };
        Event { key: keep(self.key), value: keep(self.value), headers, created }
    }
}

impl<'a> EventExtras<'a> {
    /// No headers and no time.
    const EMPTY: &'static [u8] = &[0, 0];

    /// Takes them from the start of the bytes, and checks them.
    #[inline(never)]
    fn take(from: &mut Reader<'a>) -> Option<Self> {
        let all = from.0;
        for _ in 0..from.read::<usize>()? {
            str::from_utf8(from.read()?).ok()?;
            from.read::<Option<&[u8]>>()?;
        }
        from.read::<Option<Timestamp>>()?;
        let bytes = &all[..all.len() - from.0.len()];
        Some(if bytes == Self::EMPTY { Self::None } else { Self::Encoded(bytes) })
    }

    #[inline]
    pub fn check(self) -> Option<()> {
        let Self::Encoded(bytes) = self else { return Some(()) };
        let mut rest = Reader(bytes);
        Self::take(&mut rest).and(rest.0.is_empty().then_some(()))
    }

    #[inline(never)]
    fn to_shared(self, buffer: &Bytes) -> (Vec<Header>, Option<Timestamp>) {
        let bytes = match self {
            Self::None => Self::EMPTY,
            Self::Given(event) => return (event.headers.clone(), event.created),
            Self::Encoded(bytes) => bytes,
        };
        let (headers, created): DecodedExtras = Reader(bytes).read().expect("they were checked");
        let header = |(name, value): (&str, Option<&[u8]>)| Header {
            name: name.into(),
            value: value.map(|value| buffer.slice_ref(value)),
        };
        (headers.into_iter().map(header).collect(), created)
    }
}

/// The encoding is postcard's of an [`Event`].
impl<'a> Codec<'a> for EventRef<'a> {
    fn read(from: &mut Reader<'a>) -> Option<Self> {
        Some(Self { key: from.read()?, value: from.read()?, extras: EventExtras::take(from)? })
    }

    fn write(&self, out: &mut Vec<u8>) {
        (self.key, self.value).write(out);
        match self.extras {
            EventExtras::None => out.extend_from_slice(EventExtras::EMPTY),
            EventExtras::Encoded(bytes) => out.extend_from_slice(bytes),
            EventExtras::Given(Event { headers, created, .. }) => {
                headers.len().write(out);
                headers.iter().for_each(|it| (it.name.as_bytes(), it.value.as_deref()).write(out));
                created.write(out);
            }
        }
    }
}

impl<'a> From<&'a RowKey> for KeyRef<'a> {
    fn from(key: &'a RowKey) -> Self {
        Self { table: key.table, bytes: &key.bytes }
    }
}

impl<'a> From<&'a Expect> for ExpectRef<'a> {
    fn from(expect: &'a Expect) -> Self {
        match expect {
            Expect::Absent => Self::Absent,
            Expect::Present => Self::Present,
            Expect::Version(version) => Self::Version(*version),
            Expect::Value(value) => Self::Value(value),
        }
    }
}

impl<'a> From<&'a Mutation> for ChangeRef<'a> {
    fn from(change: &'a Mutation) -> Self {
        match change {
            Mutation::Put { value, ttl } => Self::Put { value, ttl: *ttl },
            Mutation::Delete => Self::Delete,
            Mutation::Add(add) => Self::Add(*add),
            Mutation::Escrow(add) => Self::Escrow(*add),
        }
    }
}

impl<'a> From<&'a Event> for EventRef<'a> {
    #[inline]
    fn from(event: &'a Event) -> Self {
        let has_extras = !event.headers.is_empty() || event.created.is_some();
        let extras = if has_extras { EventExtras::Given(event) } else { EventExtras::None };
        Self { key: event.key.as_deref(), value: event.value.as_deref(), extras }
    }
}
