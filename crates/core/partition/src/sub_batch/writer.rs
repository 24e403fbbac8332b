//! Writes a sub-batch in one pass over its parts.

use std::ops::Range;

use kore_model::hint::unlikely;
use kore_model::{Add, PartitionId, StreamId, StreamPartition};
use zerocopy::IntoBytes;

use super::lock_set::LockSet;
use super::op::{AddHead, Placement, ShortHead, WideHead, tag};
use super::{AddLocking, Head, Kinds, OpKind, SubBatchHeader};
use crate::codec::{Codec, varint};
use crate::locks::Lock;
use crate::part::{EventExtras, EventRef};
use crate::ttl_start::counts_from_commit;
use crate::{BatchPart, ChangeRef, ExpectRef, KeyRef};

/// The longest value under a [`ShortHead`]. It leaves the body room for a condition and a few numbers.
const SHORT_VALUE_BYTES: usize = u16::MAX as usize - 64;
/// Stands for the size of a value that is known only once it has been written.
const ANY_SIZE: usize = usize::MAX;

/// A part, with its number among the batch's parts of that kind.
pub type NumberedPart<'a> = (u32, BatchPart<'a>);

/// Appends one sub-batch to a buffer. It is whole only after [`Self::finish`].
pub struct SubBatchWriter<'a> {
    out: &'a mut Vec<u8>,
    start: usize,
    flags: u16,
    kinds: Kinds,
    begins_ttl: bool,
    adds: bool,
    locks: LockSet,
}

/// An operation whose key has been written, and whose head is filled in once its body has been.
struct OpenOp {
    head: usize,
    body: usize,
    tag: u32,
    collection: u32,
    key_bytes: usize,
    is_wide: bool,
}

impl<'a> SubBatchWriter<'a> {
    #[inline(always)]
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
        Self { out, start, flags, kinds: Kinds::empty(), begins_ttl: false, adds: false, locks }
    }

    /// Appends the parts. A short condition joins a write to its key that comes next.
    #[inline(always)]
    pub fn extend<'b>(&mut self, mut parts: impl Iterator<Item = &'b NumberedPart<'b>>) {
        let (mut next, mut condition) = (parts.next(), None);
        while let Some(numbered @ &(number, ref part)) = next {
            next = parts.next();
            match *part {
                BatchPart::Expect(key, expect) => match next {
                    Some(&(_, BatchPart::Write(written, _)))
                        if written == key && is_short(number, expect) =>
                    {
                        condition = Some(numbered);
                    }
                    _ => self.push_rare(number, part),
                },
                BatchPart::Write(key, change) => {
                    let condition = condition.take();
                    self.write(number, key, change, condition);
                    self.note(part, condition.is_some());
                }
                BatchPart::Event(stream, partition, ref event) => {
                    self.event(number, stream, None, partition, event);
                    self.note(part, false);
                }
                BatchPart::EventIn(log, partition, ref event) => {
                    self.event(number, log.stream, Some(log.partition), partition, event);
                    self.note(part, false);
                }
                _ => self.push_rare(number, part),
            }
        }
    }

    /// The kinds of operation that it has so far.
    pub fn kinds(&self) -> Kinds {
        self.kinds
    }

    /// What [`super::SubBatchRef::begins_ttl`] would say of it so far.
    pub fn begins_ttl(&self) -> bool {
        self.begins_ttl
    }

    /// Whether any part so far [adds](BatchPart::adds) a row or an event.
    pub fn adds(&self) -> bool {
        self.adds
    }

    /// Appends the locks that its parts need, and returns its range in the buffer.
    #[inline(always)]
    pub fn finish(&mut self) -> Range<usize> {
        self.locks.merge();
        self.end()
    }

    /// Like [`Self::finish`], with these locks instead.
    pub(super) fn finish_with(&mut self, locks: impl Iterator<Item = Lock>) {
        self.locks.replace(locks);
        self.end();
    }

    /// Takes the locks of a part that has been written, and of a condition that has joined it.
    #[inline(always)]
    fn note(&mut self, part: &BatchPart, has_joined: bool) {
        self.adds |= part.adds();
        self.locks.add(part, has_joined);
    }

    #[inline(always)]
    fn end(&mut self) -> Range<usize> {
        let ops_end = self.out.len();
        self.locks.pack(self.out);
        let size = self.out.len() - ops_end;
        let lock_bytes = size.min(Head::MANY_LOCKS.into()) as u8;
        if unlikely(lock_bytes == Head::MANY_LOCKS) {
            self.out.extend_from_slice(&(size as u32).to_le_bytes());
        }
        self.patch(self.start, &Head { bits: (self.flags | self.kinds.bits()).into(), lock_bytes });
        self.start..self.out.len()
    }

    #[inline(always)]
    fn patch(&mut self, at: usize, value: &(impl IntoBytes + zerocopy::Immutable)) {
        self.out[at..][..size_of_val(value)].copy_from_slice(value.as_bytes());
    }

    /// Appends room for an operation's head, and its key. Its body follows, with a value of this size.
    #[inline(always)]
    fn open_op(
        &mut self,
        kind: OpKind,
        detail: u32,
        number: u32,
        key: KeyRef,
        value_bytes: usize,
    ) -> OpenOp {
        let (tag, collection, key_bytes) =
            (tag::new(kind, detail, number), key.table.0, key.bytes.len());
        let is_wide = (tag | collection) > u16::MAX.into()
            || key_bytes > u8::MAX.into()
            || value_bytes > SHORT_VALUE_BYTES;
        let head = self.out.len();
        if unlikely(is_wide) {
            self.out.extend_from_slice(&[0; size_of::<WideHead>()]);
        } else {
            self.out.extend_from_slice(&[0; size_of::<ShortHead>()]);
        }
        self.out.extend_from_slice(key.bytes);
        self.kinds |= Kinds::of(kind);
        OpenOp { head, body: self.out.len(), tag, collection, key_bytes, is_wide }
    }

    #[inline(always)]
    fn close_op(&mut self, op: OpenOp) {
        let body_bytes = self.out.len() - op.body;
        if op.is_wide {
            return self.close_wide_op(op, body_bytes);
        }
        let head = ShortHead {
            tag: (op.tag as u16).into(),
            collection: (op.collection as u16).into(),
            key_bytes: op.key_bytes as u8,
            body_bytes: u16::try_from(body_bytes).expect("its value is short").into(),
        };
        self.patch(op.head, &head);
    }

    #[cold]
    fn close_wide_op(&mut self, op: OpenOp, body_bytes: usize) {
        let head = WideHead {
            mark: WideHead::MARK,
            tag: op.tag.into(),
            collection: op.collection.into(),
            key_bytes: u16::try_from(op.key_bytes).expect("a key's size is limited").into(),
            body_bytes: u32::try_from(body_bytes).expect("a batch's size is limited").into(),
        };
        self.patch(op.head, &head);
    }

    #[inline(always)]
    fn write(
        &mut self,
        number: u32,
        key: KeyRef,
        change: ChangeRef,
        condition: Option<&NumberedPart>,
    ) {
        let (kind, size) = match change {
            ChangeRef::Put { value, ttl: None } => (OpKind::Put, value.len()),
            ChangeRef::Put { value, ttl: Some(_) } => (OpKind::TtlPut, value.len()),
            ChangeRef::Delete => (OpKind::Delete, 0),
            ChangeRef::Add(_) | ChangeRef::Escrow(_) | ChangeRef::ExactEscrow(_) => {
                (OpKind::Add, 0)
            }
        };
        let mut op = self.open_op(kind, 0, number, key, size);
        if let Some(&(its_number, BatchPart::Expect(_, expect))) = condition {
            (its_number, expect).write(self.out);
            op.tag = tag::new(kind, (self.out.len() - op.body) as u32, number);
            self.kinds |= Kinds::EXPECT;
        }
        match change {
            ChangeRef::Put { value, ttl } => {
                if let Some(ttl) = ttl {
                    self.begins_ttl |= counts_from_commit(key.table);
                    u64::try_from(ttl.as_millis()).unwrap_or(u64::MAX).write(self.out);
                }
                self.out.extend_from_slice(value);
            }
            ChangeRef::Delete => {}
            ChangeRef::Add(add) => write_add(0, add, self.out),
            ChangeRef::Escrow(add) => write_add(1, add, self.out),
            ChangeRef::ExactEscrow(add) => write_add(2, add, self.out),
        }
        self.close_op(op);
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
        let (Some(value), EventExtras::None, ..=0xffff) = (event.value, event.extras, key.len())
        else {
            return self.full_event(number, stream, later_log, partition, event);
        };
        let detail = first_log(later_log) | if event.key.is_none() { tag::HAS_NO_KEY } else { 0 };
        let op = self.open_op(OpKind::Event, detail, number, on(stream, key), value.len());
        self.place(later_log, partition);
        self.out.extend_from_slice(value);
        self.close_op(op);
    }

    #[inline(never)]
    fn full_event(
        &mut self,
        number: u32,
        stream: StreamId,
        later_log: Option<PartitionId>,
        partition: StreamPartition,
        event: &EventRef,
    ) {
        let detail = tag::IS_FULL_EVENT | first_log(later_log);
        let op = self.open_op(OpKind::Event, detail, number, on(stream, &[]), ANY_SIZE);
        self.place(later_log, partition);
        event.write(self.out);
        self.close_op(op);
    }

    #[inline(always)]
    fn place(&mut self, later_log: Option<PartitionId>, partition: StreamPartition) {
        let narrow = |number: u32| u16::try_from(number).expect("partitions are limited").into();
        let log = narrow(later_log.unwrap_or_default().0);
        self.out.extend_from_slice(Placement { log, partition: narrow(partition.0) }.as_bytes());
    }

    #[inline(never)]
    fn push_rare(&mut self, number: u32, part: &BatchPart) {
        let (kind, detail, key, size) = match *part {
            BatchPart::Expect(key, ExpectRef::Value(value)) => {
                (OpKind::Expect, 0, key, value.len())
            }
            BatchPart::Expect(key, _) => (OpKind::Expect, 0, key, 0),
            BatchPart::NextOffset(stream, _) => {
                (OpKind::NextOffset, first_log(None), on(stream, &[]), 0)
            }
            BatchPart::NextOffsetIn(log, _) => (OpKind::NextOffset, 0, on(log.stream, &[]), 0),
            BatchPart::Read(key) => (OpKind::Read, 0, key, 0),
            BatchPart::CheckOwner(key, owner) => (OpKind::CheckOwner, 0, key, owner.len()),
            BatchPart::CommitOffset(key, ..) => (OpKind::CommitOffset, 0, key, 0),
            BatchPart::Publish(rows) => (OpKind::Publish, 0, on(rows.log.stream, &[]), ANY_SIZE),
            BatchPart::Bundle(it) => (OpKind::Bundle, 0, on(it.log.stream, &[]), ANY_SIZE),
            BatchPart::Write(..) | BatchPart::Event(..) | BatchPart::EventIn(..) => {
                unreachable!("it is not rare")
            }
        };
        let op = self.open_op(kind, detail, number, key, size);
        match *part {
            BatchPart::Expect(_, expect) => (number, expect).write(self.out),
            BatchPart::NextOffset(_, offset) => {
                self.place(None, StreamPartition(0));
                offset.write(self.out);
            }
            BatchPart::NextOffsetIn(log, offset) => {
                self.place(Some(log.partition), StreamPartition(0));
                offset.write(self.out);
            }
            BatchPart::CheckOwner(_, owner) => self.out.extend_from_slice(owner),
            BatchPart::CommitOffset(_, expected, offset) => (expected, offset).write(self.out),
            BatchPart::Publish(rows) => crate::encode(&rows, self.out),
            BatchPart::Bundle(bundle) => crate::encode(&bundle, self.out),
            _ => {}
        }
        self.close_op(op);
        self.note(part, false);
    }
}

/// Whether the size of the condition fits in a write's tag. A version always does.
#[inline(always)]
fn is_short(number: u32, expect: ExpectRef) -> bool {
    assert!(number <= tag::NUMBER_MAX, "a batch's parts are limited");
    let ExpectRef::Value(value) = expect else { return true };
    // Its variant and its length take a byte each.
    varint::len(number.into()) + 2 + value.len() <= tag::DETAIL_MAX
}

#[inline(never)]
fn write_add(variant: u8, add: Add, out: &mut Vec<u8>) {
    out.extend_from_slice(AddHead { variant, delta: add.delta.into() }.as_bytes());
    if add.is_bounded() {
        (add.floor, add.ceiling).write(out);
    }
}

/// The collection and the key of an operation on a stream.
fn on(stream: StreamId, bytes: &[u8]) -> KeyRef<'_> {
    KeyRef { table: kore_model::TableId(stream.0), bytes }
}

fn first_log(later_log: Option<PartitionId>) -> u32 {
    if later_log.is_none() { tag::IS_FIRST_LOG } else { 0 }
}
