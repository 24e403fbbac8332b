//! Writes a sub-batch in one pass over its parts.

use std::ops::Range;

use kore_model::{PartitionId, StreamId, StreamPartition};
use zerocopy::IntoBytes;

use super::lock_set::LockSet;
use super::op::{AddHead, Placement, ShortHead, WideHead, tag};
use super::{AddLocking, Head, Kinds, OpKind, SubBatchHeader};
use crate::codec::Codec;
use crate::locks::Lock;
use crate::part::{EventExtras, EventRef};
use crate::ttl_start::counts_from_commit;
use crate::{BatchPart, ChangeRef, ExpectRef, KeyRef};

/// The longest value under a [`ShortHead`]. It leaves the body room for a condition and a few numbers.
const SHORT_VALUE_BYTES: usize = u16::MAX as usize - 64;
/// Stands for the size of a value that is known only once it has been written.
const ANY_SIZE: usize = usize::MAX;

/// Appends one sub-batch to a buffer. It is whole only after [`Self::finish`].
pub struct SubBatchWriter<'a> {
    out: &'a mut Vec<u8>,
    start: usize,
    flags: u16,
    kinds: Kinds,
    begins_ttl: bool,
    locks: LockSet,
    last: LastOp,
}

/// Where the last operation is in the buffer.
#[derive(Default)]
struct LastOp {
    key: Range<usize>,
    is_wide: bool,
    /// Its table if it is a condition, which a write to its key may join.
    checked_table: Option<u32>,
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
        Self {
            out,
            start,
            flags,
            kinds: Kinds::empty(),
            begins_ttl: false,
            locks,
            last: LastOp::default(),
        }
    }

    /// Appends a part, with its number among the batch's parts of that kind.
    #[inline(always)]
    pub fn push(&mut self, number: u32, part: &BatchPart) {
        let mut has_joined = false;
        match *part {
            BatchPart::Expect(key, expect) => {
                let size = if let ExpectRef::Value(value) = expect { value.len() } else { 0 };
                self.begin(OpKind::Expect, 0, number, key, size);
                (number, expect).write(self.out);
                self.last.checked_table = Some(key.table.0);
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
        self.end_body();
        self.locks.add(part, has_joined);
    }

    /// The kinds of operation that it has so far.
    pub fn kinds(&self) -> Kinds {
        self.kinds
    }

    /// What [`super::SubBatchRef::begins_ttl`] would say of it so far.
    pub fn begins_ttl(&self) -> bool {
        self.begins_ttl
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

    #[inline(always)]
    fn end(&mut self) -> Range<usize> {
        let ops_end = self.out.len();
        self.locks.pack(self.out);
        let size = self.out.len() - ops_end;
        let lock_bytes = size.min(Head::MANY_LOCKS.into()) as u8;
        if lock_bytes == Head::MANY_LOCKS {
            self.out.extend_from_slice(&(size as u32).to_le_bytes());
        }
        self.patch(self.start, &Head { bits: (self.flags | self.kinds.bits()).into(), lock_bytes });
        self.start..self.out.len()
    }

    #[inline(always)]
    fn patch(&mut self, at: usize, value: &(impl IntoBytes + zerocopy::Immutable)) {
        self.out[at..][..size_of_val(value)].copy_from_slice(value.as_bytes());
    }

    /// Appends an operation's head and key. Its body follows, with a value of this size.
    #[inline(always)]
    fn begin(&mut self, kind: OpKind, detail: u32, number: u32, key: KeyRef, value_bytes: usize) {
        let tag = tag::new(kind, detail, number);
        let is_wide = (tag | key.table.0) > u16::MAX.into()
            || key.bytes.len() > u8::MAX.into()
            || value_bytes > SHORT_VALUE_BYTES;
        if is_wide {
            self.begin_wide(tag, key);
        } else {
            let head = ShortHead {
                tag: (tag as u16).into(),
                collection: (key.table.0 as u16).into(),
                key_bytes: key.bytes.len() as u8,
                body_bytes: 0.into(),
            };
            self.out.extend_from_slice(head.as_bytes());
        }
        let start = self.out.len();
        self.out.extend_from_slice(key.bytes);
        self.last = LastOp { key: start..self.out.len(), is_wide, checked_table: None };
        self.kinds |= Kinds::of(kind);
    }

    #[inline(never)]
    fn begin_wide(&mut self, tag: u32, key: KeyRef) {
        let head = WideHead {
            mark: WideHead::MARK,
            tag: tag.into(),
            collection: key.table.0.into(),
            key_bytes: u16::try_from(key.bytes.len()).expect("a key's size is limited").into(),
            body_bytes: 0.into(),
        };
        self.out.extend_from_slice(head.as_bytes());
    }

    /// Fills in the size of the last body, which is the last field of either head.
    #[inline(always)]
    fn end_body(&mut self) {
        let (head_end, size) = (self.last.key.start, self.out.len() - self.last.key.end);
        if self.last.is_wide {
            let size = u32::try_from(size).expect("a batch's size is limited");
            self.patch(head_end - size_of::<u32>(), &size.to_le_bytes());
        } else {
            let size = u16::try_from(size).expect("its value is short");
            self.patch(head_end - size_of::<u16>(), &size.to_le_bytes());
        }
    }

    /// Returns whether the write has joined the last operation.
    #[inline(always)]
    fn write(&mut self, number: u32, key: KeyRef, change: ChangeRef) -> bool {
        let (kind, size) = match change {
            ChangeRef::Put { value, ttl: None } => (OpKind::Put, value.len()),
            ChangeRef::Put { value, ttl: Some(_) } => (OpKind::TtlPut, value.len()),
            ChangeRef::Delete => (OpKind::Delete, 0),
            ChangeRef::Add(_) | ChangeRef::Escrow(_) | ChangeRef::ExactEscrow(_) => {
                (OpKind::Add, 0)
            }
        };
        let has_joined = self.join(kind, number, key, size);
        if !has_joined {
            self.begin(kind, 0, number, key, size);
        }
        let (variant, add) = match change {
            ChangeRef::Put { value, ttl } => {
                if let Some(ttl) = ttl {
                    self.begins_ttl |= counts_from_commit(key.table);
                    u64::try_from(ttl.as_millis()).unwrap_or(u64::MAX).write(self.out);
                }
                self.out.extend_from_slice(value);
                return has_joined;
            }
            ChangeRef::Delete => return has_joined,
            ChangeRef::Add(add) => (0, add),
            ChangeRef::Escrow(add) => (1, add),
            ChangeRef::ExactEscrow(add) => (2, add),
        };
        self.out.extend_from_slice(AddHead { variant, delta: add.delta.into() }.as_bytes());
        if add.is_bounded() {
            (add.floor, add.ceiling).write(self.out);
        }
        has_joined
    }

    /// Turns the last operation into this write, if it is a short condition on its key.
    #[inline(always)]
    fn join(&mut self, kind: OpKind, number: u32, key: KeyRef, value_bytes: usize) -> bool {
        let LastOp { key: ref checked, is_wide, checked_table } = self.last;
        let (head_end, condition_bytes) = (checked.start, self.out.len() - checked.end);
        if checked_table != Some(key.table.0)
            || condition_bytes > tag::DETAIL_MAX
            || self.out[checked.clone()] != *key.bytes
        {
            return false;
        }
        let tag = tag::new(kind, condition_bytes as u32, number);
        match u16::try_from(tag) {
            _ if is_wide => self.patch(head_end - size_of::<WideHead>() + 1, &tag.to_le_bytes()),
            Ok(tag) if value_bytes <= SHORT_VALUE_BYTES => {
                self.patch(head_end - size_of::<ShortHead>(), &tag.to_le_bytes());
            }
            _ => return false,
        }
        (self.kinds, self.last.checked_table) = (self.kinds | Kinds::of(kind), None);
        true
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
        self.begin(OpKind::Event, detail, number, on(stream, key), value.len());
        self.place(later_log, partition);
        self.out.extend_from_slice(value);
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
        self.begin(OpKind::Event, detail, number, on(stream, &[]), ANY_SIZE);
        self.place(later_log, partition);
        event.write(self.out);
    }

    #[inline(always)]
    fn place(&mut self, later_log: Option<PartitionId>, partition: StreamPartition) {
        let narrow = |number: u32| u16::try_from(number).expect("partitions are limited").into();
        let log = narrow(later_log.unwrap_or_default().0);
        self.out.extend_from_slice(Placement { log, partition: narrow(partition.0) }.as_bytes());
    }

    #[inline(never)]
    fn push_rare(&mut self, number: u32, part: &BatchPart) {
        let mut begin = |kind, detail, key, size| self.begin(kind, detail, number, key, size);
        match *part {
            BatchPart::NextOffset(stream, offset) => {
                begin(OpKind::NextOffset, first_log(None), on(stream, &[]), 0);
                self.place(None, StreamPartition(0));
                offset.write(self.out);
            }
            BatchPart::NextOffsetIn(log, offset) => {
                begin(OpKind::NextOffset, 0, on(log.stream, &[]), 0);
                self.place(Some(log.partition), StreamPartition(0));
                offset.write(self.out);
            }
            BatchPart::Read(key) => begin(OpKind::Read, 0, key, 0),
            BatchPart::CheckOwner(key, owner) => {
                begin(OpKind::CheckOwner, 0, key, owner.len());
                self.out.extend_from_slice(owner);
            }
            BatchPart::CommitOffset(key, expected, offset) => {
                begin(OpKind::CommitOffset, 0, key, 0);
                (expected, offset).write(self.out);
            }
            BatchPart::Publish(rows) => {
                begin(OpKind::Publish, 0, on(rows.log.stream, &[]), ANY_SIZE);
                crate::encode(&rows, self.out);
            }
            BatchPart::Bundle(bundle) => {
                begin(OpKind::Bundle, 0, on(bundle.log.stream, &[]), ANY_SIZE);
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
    if later_log.is_none() { tag::IS_FIRST_LOG } else { 0 }
}
