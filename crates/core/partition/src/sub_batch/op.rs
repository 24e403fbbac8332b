//! One operation of a sub-batch, which is read in place.
//!
//! An operation is one [`BatchPart`], or a condition and the write to its key that comes next.
//! Its [head](ShortHead) is followed by its key and its body. In a body, numbers are varints.
//!
//! | kind | collection | key | body |
//! |---|---|---|---|
//! | `Expect` | table | the row's | condition |
//! | `Read` | table | the row's | |
//! | `Put` | table | the row's | \[condition\], value |
//! | `TtlPut` | table | the row's | \[condition\], TTL in ms, value |
//! | `Delete` | table | the row's | \[condition\] |
//! | `Add` | table | the row's | \[condition\], [`AddHead`], \[bounds\] |
//! | `CheckOwner` | table | the row's | owner |
//! | `CommitOffset` | table | the row's | expected offset, new offset |
//! | `Event` | stream | the event's | [`Placement`], value |
//! | `NextOffset` | stream | | [`Placement`], offset |
//! | `Publish` | stream | | [`StagedRows`](crate::StagedRows) |
//! | `Bundle` | stream | | [`BundlePart`](crate::part::BundlePart) |
//!
//! A condition is its number and an [`ExpectRef`].

use std::time::Duration;

use kore_model::hint::unlikely;
use kore_model::{Add, EventLogId, PartitionId, RaftGroupId, StreamId, StreamPartition, TableId};
use zerocopy::FromBytes;
use zerocopy::byteorder::little_endian::{I64, U16, U32};
use zerocopy_derive::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::VALID;
use crate::codec::Reader;
use crate::part::{EventExtras, EventRef, ExpectRef};
use crate::{BatchPart, ChangeRef, KeyRef};

/// What an [`Op`] does. The numbers are a format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpKind {
    /// A condition on a row, with no write.
    Expect,
    Read,
    Put,
    TtlPut,
    Delete,
    /// Any add to a counter.
    Add,
    CheckOwner,
    CommitOffset,
    Event,
    NextOffset,
    Publish,
    Bundle,
}

bitflags::bitflags! {
    /// A set of [`OpKind`]s. A write with a condition counts as [`Self::EXPECT`] too.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
    pub struct Kinds: u16 {
        const EXPECT = 1 << OpKind::Expect as u16;
        const READ = 1 << OpKind::Read as u16;
        const PUT = 1 << OpKind::Put as u16;
        const TTL_PUT = 1 << OpKind::TtlPut as u16;
        const DELETE = 1 << OpKind::Delete as u16;
        const ADD = 1 << OpKind::Add as u16;
        const CHECK_OWNER = 1 << OpKind::CheckOwner as u16;
        const COMMIT_OFFSET = 1 << OpKind::CommitOffset as u16;
        const EVENT = 1 << OpKind::Event as u16;
        const NEXT_OFFSET = 1 << OpKind::NextOffset as u16;
        const PUBLISH = 1 << OpKind::Publish as u16;
        const BUNDLE = 1 << OpKind::Bundle as u16;
    }
}

impl Kinds {
    /// Those that are a [`BatchPart::Write`].
    pub const WRITES: Self = Self::PUT.union(Self::TTL_PUT).union(Self::DELETE).union(Self::ADD);
    /// Those that append to a stream.
    pub const EVENTS: Self = Self::EVENT.union(Self::PUBLISH).union(Self::BUNDLE);

    #[inline(always)]
    pub fn of(kind: OpKind) -> Self {
        Self::from_bits_retain(1 << kind as u16)
    }
}

/// The head of an operation whose fields are all small enough for it. Nearly all are.
#[derive(FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned)]
#[repr(C)]
pub(super) struct ShortHead {
    pub tag: U16,
    pub collection: U16,
    pub key_bytes: u8,
    pub body_bytes: U16,
}

/// The head of any other operation.
#[derive(FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned)]
#[repr(C)]
pub(super) struct WideHead {
    /// [`Self::MARK`], with which no tag begins.
    pub mark: u8,
    pub tag: U32,
    pub collection: U32,
    pub key_bytes: U16,
    pub body_bytes: U32,
}

impl WideHead {
    pub const MARK: u8 = 0xff;
}

/// From the lowest bit, a tag has 4 bits of kind, 4 of *detail*, and the part's number. A write's
/// detail is the size of its condition. That of an event or a `NextOffset` has flags.
pub(super) mod tag {
    pub const NUMBER_MAX: u32 = u32::MAX >> 8;
    pub const DETAIL_MAX: usize = 0xf;
    /// The log is on its Raft group's first partition, which its placement does not give.
    pub const IS_FIRST_LOG: u32 = 1;
    pub const HAS_NO_KEY: u32 = 2;
    /// In place of the value there is a whole event, with its key and its headers.
    pub const IS_FULL_EVENT: u32 = 4;

    #[inline(always)]
    pub fn new(kind: super::OpKind, detail: u32, number: u32) -> u32 {
        assert!(number <= NUMBER_MAX, "a batch's parts are limited");
        number << 8 | detail << 4 | kind as u32
    }
}

/// Where an event goes. A cluster has at most [`kore_model::limits::PARTITIONS`].
#[derive(FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned)]
#[repr(C)]
pub(super) struct Placement {
    pub log: U16,
    pub partition: U16,
}

/// An add to a counter. If it has a floor or a ceiling, both follow as options.
#[derive(FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned)]
#[repr(C)]
pub(super) struct AddHead {
    /// Which of the [`ChangeRef`]s that add it is.
    pub variant: u8,
    pub delta: I64,
}

/// A borrowed operation. Each method decodes only what it returns.
#[derive(Clone, Copy)]
pub struct Op<'a> {
    tag: u32,
    collection: u32,
    key: &'a [u8],
    body: &'a [u8],
}

impl<'a> Op<'a> {
    /// Takes an operation from the start of the bytes.
    #[inline(always)]
    pub(super) fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let (head, mut rest) = ShortHead::ref_from_prefix(bytes).ok()?;
        let (mut tag, mut collection) = (u32::from(head.tag), u32::from(head.collection));
        let mut sizes = (usize::from(head.key_bytes), usize::from(head.body_bytes));
        if unlikely(tag as u8 == WideHead::MARK) {
            let head;
            (head, rest) = WideHead::ref_from_prefix(bytes).ok()?;
            (tag, collection) = (head.tag.get(), head.collection.get());
            sizes = (head.key_bytes.into(), head.body_bytes.get() as usize);
        }
        let both;
        (both, *bytes) = rest.split_at_checked(sizes.0 + sizes.1)?;
        let (key, body) = both.split_at(sizes.0);
        Some(Self { tag, collection, key, body })
    }

    #[inline(always)]
    pub fn kind(self) -> OpKind {
        match self.tag & 0xf {
            0 => OpKind::Expect,
            1 => OpKind::Read,
            2 => OpKind::Put,
            3 => OpKind::TtlPut,
            4 => OpKind::Delete,
            5 => OpKind::Add,
            6 => OpKind::CheckOwner,
            7 => OpKind::CommitOffset,
            8 => OpKind::Event,
            9 => OpKind::NextOffset,
            10 => OpKind::Publish,
            _ => OpKind::Bundle,
        }
    }

    #[inline(always)]
    pub fn is(self, kinds: Kinds) -> bool {
        kinds.bits() >> (self.tag & 0xf) & 1 != 0
    }

    /// Its number among the batch's parts of its kind. A write's condition has another.
    #[inline(always)]
    pub fn number(self) -> u32 {
        self.tag >> 8
    }

    #[inline(always)]
    fn detail(self) -> u32 {
        self.tag >> 4 & 0xf
    }

    /// Whether it reads or writes a row, so that it has a [`Self::key`].
    #[inline(always)]
    pub fn is_on_row(self) -> bool {
        self.tag & 0xf < OpKind::Event as u32
    }

    #[inline(always)]
    pub fn key(self) -> KeyRef<'a> {
        KeyRef { table: TableId(self.collection), bytes: self.key }
    }

    /// Its condition on its row, and that condition's number. It comes before the write.
    #[inline(always)]
    pub fn condition(self) -> Option<(u32, ExpectRef<'a>)> {
        self.has_condition().then(
            #[inline(always)]
            || Reader(self.body).read().expect(VALID),
        )
    }

    #[inline(always)]
    pub fn has_condition(self) -> bool {
        self.is(Kinds::EXPECT) || (self.is(Kinds::WRITES) && self.detail() != 0)
    }

    /// What it writes, if it is one of [`Kinds::WRITES`].
    #[inline(always)]
    pub fn change(self) -> Option<ChangeRef<'a>> {
        self.is(Kinds::WRITES).then(
            #[inline(always)]
            || self.decode_change().expect(VALID),
        )
    }

    /// Its value and its TTL in milliseconds, if it is a put.
    #[inline(always)]
    pub fn put(self) -> Option<(&'a [u8], Option<u64>)> {
        self.is(Kinds::PUT.union(Kinds::TTL_PUT)).then(
            #[inline(always)]
            || self.decode_put().expect(VALID),
        )
    }

    /// The log, the stream partition and the event of an [`OpKind::Event`] in this group.
    #[inline(always)]
    pub fn event(self, group: RaftGroupId) -> (EventLogId, StreamPartition, EventRef<'a>) {
        let (placement, event) = self.decode_event().expect(VALID);
        let first = EventLogId { stream: self.stream(), partition: group.first_partition() };
        (self.later_log(placement).unwrap_or(first), placement.partition(), event)
    }

    /// What it does after its [condition](Self::condition), if anything.
    #[inline(always)]
    pub fn part(self) -> Option<BatchPart<'a>> {
        (!self.is(Kinds::EXPECT)).then(
            #[inline(always)]
            || self.decode_part().expect(VALID),
        )
    }

    #[inline(never)]
    pub(super) fn parts(self) -> [Option<(u32, BatchPart<'a>)>; 2] {
        let condition = self.condition();
        [
            condition.map(|(number, expect)| (number, BatchPart::Expect(self.key(), expect))),
            self.part().map(|part| (self.number(), part)),
        ]
    }

    /// Decodes every field, and returns the kinds that it counts as.
    #[inline(always)]
    pub(super) fn check(self) -> Option<Kinds> {
        let mut kinds = Kinds::from_bits(1 << (self.tag & 0xf))?;
        if self.has_condition() {
            Reader(self.body).read::<(u32, ExpectRef)>()?;
            kinds |= Kinds::EXPECT;
        }
        if let BatchPart::Event(.., event) | BatchPart::EventIn(.., event) = self.decode_part()? {
            event.extras.check()?;
        }
        Some(kinds)
    }

    #[inline(always)]
    fn stream(self) -> StreamId {
        StreamId(self.collection)
    }

    #[inline(always)]
    fn later_log(self, placement: &Placement) -> Option<EventLogId> {
        let log =
            EventLogId { stream: self.stream(), partition: PartitionId(placement.log.into()) };
        (self.detail() & tag::IS_FIRST_LOG == 0).then_some(log)
    }

    #[inline(always)]
    fn decode_put(self) -> Option<(&'a [u8], Option<u64>)> {
        let mut body = Reader(self.body.get(self.detail() as usize..)?);
        let ttl_ms = if self.is(Kinds::TTL_PUT) { Some(body.read()?) } else { None };
        Some((body.0, ttl_ms))
    }

    #[inline(always)]
    fn decode_change(self) -> Option<ChangeRef<'a>> {
        let body = self.body.get(self.detail() as usize..)?;
        Some(match self.kind() {
            OpKind::Put | OpKind::TtlPut => {
                let (value, ttl_ms) = self.decode_put()?;
                ChangeRef::Put { value, ttl: ttl_ms.map(Duration::from_millis) }
            }
            OpKind::Add => decode_add(body)?,
            _ => ChangeRef::Delete,
        })
    }

    #[inline(always)]
    fn decode_event(self) -> Option<(&'a Placement, EventRef<'a>)> {
        let (placement, value) = Placement::ref_from_prefix(self.body).ok()?;
        if self.detail() & tag::IS_FULL_EVENT != 0 {
            return Some((placement, decode_full_event(Reader(value))?));
        }
        let key = (self.detail() & tag::HAS_NO_KEY == 0).then_some(self.key);
        Some((placement, EventRef { key, value: Some(value), extras: EventExtras::None }))
    }

    #[inline(always)]
    fn decode_part(self) -> Option<BatchPart<'a>> {
        Some(match self.kind() {
            OpKind::Put | OpKind::TtlPut | OpKind::Delete | OpKind::Add => {
                BatchPart::Write(self.key(), self.decode_change()?)
            }
            OpKind::Event => {
                let (placement, event) = self.decode_event()?;
                match self.later_log(placement) {
                    None => BatchPart::Event(self.stream(), placement.partition(), event),
                    Some(log) => BatchPart::EventIn(log, placement.partition(), event),
                }
            }
            _ => self.decode_rare_part()?,
        })
    }

    #[inline(never)]
    fn decode_rare_part(self) -> Option<BatchPart<'a>> {
        let mut body = Reader(self.body);
        Some(match self.kind() {
            OpKind::Expect => BatchPart::Expect(self.key(), body.read::<(u32, _)>()?.1),
            OpKind::Read => BatchPart::Read(self.key()),
            OpKind::CheckOwner => BatchPart::CheckOwner(self.key(), self.body),
            OpKind::CommitOffset => BatchPart::CommitOffset(self.key(), body.read()?, body.read()?),
            OpKind::NextOffset => {
                let (placement, rest) = Placement::ref_from_prefix(self.body).ok()?;
                let offset = Reader(rest).read()?;
                match self.later_log(placement) {
                    None => BatchPart::NextOffset(self.stream(), offset),
                    Some(log) => BatchPart::NextOffsetIn(log, offset),
                }
            }
            OpKind::Publish => BatchPart::Publish(body.derived()?),
            OpKind::Bundle => BatchPart::Bundle(body.derived()?),
            OpKind::Put | OpKind::TtlPut | OpKind::Delete | OpKind::Add | OpKind::Event => {
                unreachable!("it is not rare")
            }
        })
    }
}

impl Placement {
    #[inline(always)]
    fn partition(&self) -> StreamPartition {
        StreamPartition(self.partition.into())
    }
}

#[inline]
fn decode_add(body: &[u8]) -> Option<ChangeRef<'static>> {
    let (&AddHead { variant, delta }, bounds) = AddHead::ref_from_prefix(body).ok()?;
    let (floor, ceiling) = if bounds.is_empty() { (None, None) } else { decode_bounds(bounds)? };
    let add = Add { delta: delta.get(), floor, ceiling };
    match variant {
        0 => Some(ChangeRef::Add(add)),
        1 => Some(ChangeRef::Escrow(add)),
        2 => Some(ChangeRef::ExactEscrow(add)),
        _ => None,
    }
}

#[inline(never)]
fn decode_bounds(bytes: &[u8]) -> Option<(Option<i64>, Option<i64>)> {
    Reader(bytes).read()
}

#[inline(never)]
fn decode_full_event(mut body: Reader) -> Option<EventRef> {
    let (key, value) = body.read()?;
    Some(EventRef { key, value, extras: EventExtras::Encoded(body.0) })
}
