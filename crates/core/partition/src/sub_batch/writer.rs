//! Writes a sub-batch in one pass over its parts.

use std::ops::Range;

use kore_model::{PartitionId, StreamId, StreamPartition};
use zerocopy::{FromBytes, IntoBytes};

use super::lock_set::LockSet;
use super::op::{OpHead, Placement};
use super::{AddLocking, Head, Kinds, OpKind, SubBatchHeader};
use crate::codec::Codec;
use crate::locks::Lock;
use crate::part::{EventExtras, EventRef};
use crate::{BatchPart, ChangeRef, KeyRef};

/// Appends one sub-batch to a buffer. It is whole only after [`Self::finish`].
pub struct SubBatchWriter<'a> {
    out: &'a mut Vec<u8>,
    start: usize,
    flags: u16,
    kinds: Kinds,
    locks: LockSet,
    /// Where the last operation starts.
    last: usize,
    /// Whether that is a condition, which a write to its key may join.
    ends_in_condition: bool,
}

impl<'a> SubBatchWriter<'a> {
    #[inline]
    pub fn new(header: &SubBatchHeader, adds: AddLocking, out: &'a mut Vec<u8>) -> Self {
        let (start, mut flags) = (out.len(), Head::IS_FLAT);
        out.extend_from_slice(&[0; size_of::<Head>()]);
        if let Some(limit) = header.read_limit {
            flags |= Head::HAS_READ_LIMIT;
            out.extend_from_slice(&limit.to_le_bytes());
        }
        if let Some(id) = &header.id {
            flags |= Head::HAS_ID;
            id.store(out);
        }
        let locks = LockSet::new(header.id.as_ref(), adds);
        Self { out, start, flags, kinds: Kinds::empty(), locks, last: 0, ends_in_condition: false }
    }

    /// Appends a part, with its number among the batch's parts of that kind.
    pub fn push(&mut self, number: u32, part: &BatchPart) {
        let mut has_joined = false;
        match *part {
            BatchPart::Expect(key, expect) => {
                self.begin(OpKind::Expect, 0, number, key);
                (number, expect).write(self.out);
            }
            BatchPart::Write(key, change) => has_joined = self.write(number, key, change),
            BatchPart::Event(stream, partition, ref event) => {
                self.event(number, stream, None, partition, event);
            }
            BatchPart::EventIn(log, partition, ref event) => {
                self.event(number, log.stream, Some(log.partition), partition, event);
            }
            _ => self.push_rare(number, part),
        }
        let (head, rest) =
            OpHead::mut_from_prefix(&mut self.out[self.last..]).expect("it is begun");
        let body_bytes = rest.len() - usize::from(head.key_bytes);
        head.body_bytes = u32::try_from(body_bytes).expect("a batch's size is limited").into();
        self.ends_in_condition = matches!(part, BatchPart::Expect(..));
        self.locks.add(part, has_joined);
    }

    /// The kinds of operation that it has so far.
    pub fn kinds(&self) -> Kinds {
        self.kinds
    }

    /// Appends the locks that its parts need, and returns its range in the buffer.
    #[inline]
    pub fn finish(&mut self) -> Range<usize> {
        self.locks.merge();
        self.end()
    }

    /// Like [`Self::finish`], with these locks instead.
    pub(super) fn finish_with(&mut self, locks: impl Iterator<Item = Lock>) {
        self.locks.replace(locks);
        self.end();
    }

    fn end(&mut self) -> Range<usize> {
        let ops_end = self.out.len();
        self.locks.pack(self.out);
        let size = self.out.len() - ops_end;
        let lock_bytes = size.min(Head::MANY_LOCKS.into()) as u8;
        if lock_bytes == Head::MANY_LOCKS {
            self.out.extend_from_slice(&(size as u32).to_le_bytes());
        }
        let head = Head { bits: (self.flags | self.kinds.bits()).into(), lock_bytes };
        head.write_to_prefix(&mut self.out[self.start..]).expect("it has room for its head");
        self.start..self.out.len()
    }

    /// Appends an operation's head and key. Its body follows.
    fn begin(&mut self, kind: OpKind, detail: u32, number: u32, key: KeyRef) {
        let head = OpHead {
            tag: OpHead::tag(kind, detail, number),
            collection: key.table.0.into(),
            key_bytes: u16::try_from(key.bytes.len()).expect("a key's size is limited").into(),
            body_bytes: 0.into(),
        };
        (self.last, self.kinds) = (self.out.len(), self.kinds | Kinds::of(kind));
        self.out.extend_from_slice(head.as_bytes());
        self.out.extend_from_slice(key.bytes);
    }

    /// Returns whether the write has joined the last operation.
    #[inline(always)]
    fn write(&mut self, number: u32, key: KeyRef, change: ChangeRef) -> bool {
        let kind = match change {
            ChangeRef::Put { ttl: None, .. } => OpKind::Put,
            ChangeRef::Put { ttl: Some(_), .. } => OpKind::TtlPut,
            ChangeRef::Delete => OpKind::Delete,
            ChangeRef::Add(_) | ChangeRef::Escrow(_) | ChangeRef::ExactEscrow(_) => OpKind::Add,
        };
        let has_joined = self.ends_in_condition && self.join(kind, number, key);
        if !has_joined {
            self.begin(kind, 0, number, key);
        }
        match change {
            ChangeRef::Put { value, ttl } => {
                if let Some(ttl) = ttl {
                    u64::try_from(ttl.as_millis()).unwrap_or(u64::MAX).write(self.out);
                }
                self.out.extend_from_slice(value);
            }
            ChangeRef::Delete => {}
            ChangeRef::Add(add) => (0_u32, add).write(self.out),
            ChangeRef::Escrow(add) => (1_u32, add).write(self.out),
            ChangeRef::ExactEscrow(add) => (2_u32, add).write(self.out),
        }
        has_joined
    }

    /// Turns the last condition into a write with that condition, if it is short and has this key.
    #[inline(always)]
    fn join(&mut self, kind: OpKind, number: u32, key: KeyRef) -> bool {
        let (head, rest) =
            OpHead::mut_from_prefix(&mut self.out[self.last..]).expect("it is begun");
        let (checked, condition) = rest.split_at(head.key_bytes.into());
        let joins = condition.len() <= OpHead::DETAIL_MAX
            && head.collection == key.table.0
            && checked == key.bytes;
        if joins {
            head.tag = OpHead::tag(kind, condition.len() as u32, number);
            self.kinds |= Kinds::of(kind);
        }
        joins
    }

    #[inline(always)]
    fn event(
        &mut self,
        number: u32,
        stream: StreamId,
        later_log: Option<PartitionId>,
        partition: StreamPartition,
        event: &EventRef,
    ) {
        let key = event.key.unwrap_or_default();
        match (event.value, event.extras) {
            (Some(value), EventExtras::None) if key.len() <= u16::MAX.into() => {
                let detail = if event.key.is_none() { OpHead::HAS_NO_KEY } else { 0 };
                self.begin(OpKind::Event, detail | first_log(later_log), number, on(stream, key));
                self.place(later_log, partition);
                self.out.extend_from_slice(value);
            }
            _ => {
                let detail = OpHead::IS_FULL_EVENT | first_log(later_log);
                self.begin(OpKind::Event, detail, number, on(stream, &[]));
                self.place(later_log, partition);
                event.write(self.out);
            }
        }
    }

    #[inline(always)]
    fn place(&mut self, later_log: Option<PartitionId>, partition: StreamPartition) {
        let narrow = |number: u32| u16::try_from(number).expect("partitions are limited").into();
        let log = narrow(later_log.unwrap_or_default().0);
        self.out.extend_from_slice(Placement { log, partition: narrow(partition.0) }.as_bytes());
    }

    #[inline(never)]
    fn push_rare(&mut self, number: u32, part: &BatchPart) {
        let mut next_offset = |stream, later_log, offset: kore_model::Offset| {
            self.begin(OpKind::NextOffset, first_log(later_log), number, on(stream, &[]));
            self.place(later_log, StreamPartition(0));
            offset.write(self.out);
        };
        match *part {
            BatchPart::NextOffset(stream, offset) => next_offset(stream, None, offset),
            BatchPart::NextOffsetIn(log, offset) => {
                next_offset(log.stream, Some(log.partition), offset);
            }
            BatchPart::Read(key) => self.begin(OpKind::Read, 0, number, key),
            BatchPart::CheckOwner(key, owner) => {
                self.begin(OpKind::CheckOwner, 0, number, key);
                self.out.extend_from_slice(owner);
            }
            BatchPart::CommitOffset(key, expected, offset) => {
                self.begin(OpKind::CommitOffset, 0, number, key);
                (expected, offset).write(self.out);
            }
            BatchPart::Publish(rows) => {
                self.begin(OpKind::Publish, 0, number, on(rows.log.stream, &[]));
                crate::encode(&rows, self.out);
            }
            BatchPart::Bundle(bundle) => {
                self.begin(OpKind::Bundle, 0, number, on(bundle.log.stream, &[]));
                crate::encode(&bundle, self.out);
            }
            BatchPart::Expect(..)
            | BatchPart::Write(..)
            | BatchPart::Event(..)
            | BatchPart::EventIn(..) => unreachable!("it is not rare"),
        }
    }
}

/// The collection and the key of an operation on a stream.
fn on(stream: StreamId, bytes: &[u8]) -> KeyRef<'_> {
    KeyRef { table: kore_model::TableId(stream.0), bytes }
}

fn first_log(later_log: Option<PartitionId>) -> u32 {
    if later_log.is_none() { OpHead::IS_FIRST_LOG } else { 0 }
}
