//! A sub-batch: the parts of one batch that fall on one Raft group.
//!
//! A sub-batch is written once, by the thread that plans its batch. Messages, log entries and intents
//! carry those bytes unchanged, and a replica reads them in place:
//!
//! ```text
//! head | [read limit] | [request ID] | operations | locks | [size of the locks]
//! ```
//!
//! - The head says which [`Kinds`] of operation follow, so most questions need no pass over them.
//! - Each [`Op`] has a fixed head, and then its key and its value. They are in the order of evaluation.
//! - The request ID's lock is not stored, because it follows from the ID.
//!
//! See `journal/flat-sub-batches.md`.

mod id;
pub(crate) mod legacy;
mod lock_set;
mod op;
#[cfg(test)]
mod tests;
mod writer;

use std::ops::Range;

use bytes::Bytes;
use kore_model::hint::unlikely;
use kore_model::limits;
use serde::{Deserialize, Deserializer, Serialize, de};
use zerocopy::FromBytes;
use zerocopy::byteorder::{big_endian, little_endian::U32};
use zerocopy_derive::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use self::id::StoredId;
pub use self::id::{IdLifetime, RequestIdPart};
pub use self::lock_set::AddLocking;
pub use self::op::{Kinds, Op, OpKind};
pub use self::writer::{NumberedPart, SubBatchWriter};
use crate::BatchPart;
use crate::codec::{Codec, Reader};
use crate::locks::{Lock, LockTarget};

const VALID: &str = "a sub-batch is valid";

/// An encoded sub-batch. The bytes are always valid: they were either written in this process, or
/// checked when they were deserialized.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize)]
pub struct SubBatch(Bytes);

/// What a sub-batch has beside its parts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubBatchHeader {
    /// The batch's request ID, if it falls on this Raft group.
    pub id: Option<RequestIdPart>,
    /// The most bytes that the whole batch may read, if that is not the default. It is lower when
    /// the reads will be stored under the request ID.
    pub read_limit: Option<u32>,
}

#[derive(FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned)]
#[repr(C)]
struct Head {
    /// Its [`Kinds`], and the flags below.
    bits: big_endian::U16,
    /// The size of the locks, or [`Self::MANY_LOCKS`].
    lock_bytes: u8,
}

impl Head {
    /// Every sub-batch has it, and none of an earlier release, whose first byte is 0 or 1.
    const IS_FLAT: u16 = 1 << 15;
    const HAS_ID: u16 = 1 << 14;
    const HAS_READ_LIMIT: u16 = 1 << 13;
    /// The size of the locks is in the last four bytes.
    const MANY_LOCKS: u8 = u8::MAX;
}

/// A borrowed sub-batch. To open it decodes nothing.
#[derive(Clone, Copy)]
pub struct SubBatchRef<'a> {
    kinds: Kinds,
    read_limit: Option<&'a U32>,
    id: Option<StoredId<'a>>,
    ops: &'a [u8],
    locks: &'a [u8],
    bytes: &'a [u8],
    /// The buffer that `bytes` is a slice of, or an empty one if that is not known.
    pub(crate) buffer: &'a Bytes,
}

impl SubBatchHeader {
    /// The most that the whole batch may read.
    pub fn read_bytes_max(&self) -> usize {
        self.read_limit.map_or(limits::READ_BYTES, |limit| limit as usize)
    }
}

impl SubBatch {
    pub fn new(header: SubBatchHeader, parts: &[(u32, BatchPart)]) -> Self {
        Self::of_parts(header, parts.iter().copied(), AddLocking::Shared)
    }

    fn of_parts<'a>(
        header: SubBatchHeader,
        parts: impl Iterator<Item = (u32, BatchPart<'a>)>,
        adds: AddLocking,
    ) -> Self {
        let mut bytes = Vec::new();
        let mut writer = SubBatchWriter::new(&header, adds, &mut bytes);
        writer.extend(Vec::from_iter(parts).iter());
        writer.finish();
        Self(bytes.into())
    }

    /// The sub-batch that a [`SubBatchWriter`] wrote at this range of `bytes`.
    pub fn encoded(bytes: &Bytes, at: Range<usize>) -> Self {
        Self(bytes.slice(at))
    }

    /// The sub-batch that another process or an earlier release wrote, unless the bytes are malformed.
    pub fn checked(bytes: Bytes) -> Option<Self> {
        if Self::is_valid(&bytes) { Some(Self(bytes)) } else { Self::from_legacy(&bytes) }
    }

    /// Whether the bytes are a sub-batch of this release, of which every field can be read.
    pub fn is_valid(bytes: &[u8]) -> bool {
        SubBatchRef::checked(bytes).is_some()
    }

    /// A sub-batch with only the request ID, which is all that an aborted batch writes.
    pub fn id_only(id: Option<RequestIdPart>) -> Self {
        Self::new(SubBatchHeader { id, read_limit: None }, &[])
    }

    /// The same sub-batch, whose adds lock their keys exclusively. They then queue behind the
    /// pending adds, hold back later ones, and see the exact sum.
    pub fn with_exclusive_adds(self) -> Self {
        let open = self.open();
        if !open.kinds().contains(Kinds::ADD) {
            return self;
        }
        Self::of_parts(open.header(), open.parts(), AddLocking::Exclusive)
    }

    /// The same sub-batch with a lower limit on what it reads, or `None` if `limit` is not lower.
    pub fn with_read_limit(&self, limit: usize) -> Option<Self> {
        let open = self.open();
        (limit < open.read_bytes_max()).then(|| {
            let header = SubBatchHeader { read_limit: Some(limit as u32), ..open.header() };
            Self::with_locks(header, open.parts(), open.locks())
        })
    }

    /// A sub-batch whose locks have been chosen already.
    fn with_locks<'a>(
        header: SubBatchHeader,
        parts: impl Iterator<Item = (u32, BatchPart<'a>)>,
        locks: impl Iterator<Item = Lock>,
    ) -> Self {
        let mut bytes = Vec::new();
        let mut writer = SubBatchWriter::new(&header, AddLocking::Shared, &mut bytes);
        writer.extend(Vec::from_iter(parts).iter());
        writer.finish_with(locks);
        Self(bytes.into())
    }

    /// The size of its encoding.
    #[expect(clippy::len_without_is_empty, reason = "it always has a head")]
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn prefetch(&self) {
        crate::prefetch::prefetch_bytes(self.0.as_ptr(), self.len().min(512));
    }

    #[inline(always)]
    pub fn open(&self) -> SubBatchRef<'_> {
        SubBatchRef::open(&self.0, &self.0).expect(VALID)
    }
}

impl<'de> Deserialize<'de> for SubBatch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::checked(Bytes::deserialize(deserializer)?)
            .ok_or_else(|| de::Error::custom("a sub-batch is malformed"))
    }
}

impl Codec<'_> for SubBatch {
    fn read(from: &mut Reader) -> Option<Self> {
        Self::checked(Bytes::copy_from_slice(from.read()?))
    }

    #[inline]
    fn write(&self, out: &mut Vec<u8>) {
        <&[u8]>::write(&self.bytes(), out);
    }
}

impl<'a> SubBatchRef<'a> {
    /// Returns `None` for a sub-batch of an earlier release. See [`SubBatch::from_legacy`].
    #[inline(always)]
    pub fn open(bytes: &'a [u8], buffer: &'a Bytes) -> Option<Self> {
        let (head, mut rest) = Head::ref_from_prefix(bytes).ok()?;
        let (bits, mut lock_bytes) = (head.bits.get(), usize::from(head.lock_bytes));
        let (mut read_limit, mut id) = (None, None);
        if unlikely(bits & (Head::IS_FLAT | Head::HAS_READ_LIMIT) != Head::IS_FLAT) {
            let limit;
            (limit, rest) =
                U32::ref_from_prefix(rest).ok().filter(|_| bits & Head::IS_FLAT != 0)?;
            read_limit = Some(limit);
        }
        if bits & Head::HAS_ID != 0 {
            id = Some(StoredId::take(&mut rest)?);
        }
        if unlikely(head.lock_bytes == Head::MANY_LOCKS) {
            let size;
            (rest, size) = U32::ref_from_suffix(rest).ok()?;
            lock_bytes = size.get() as usize;
        }
        let (ops, locks) = rest.split_at(rest.len().checked_sub(lock_bytes)?);
        let kinds = Kinds::from_bits_truncate(bits);
        Some(Self { kinds, read_limit, id, ops, locks, bytes, buffer })
    }

    /// Opens a peer's sub-batch, unless any field of it cannot be read. Nothing will keep a slice of it.
    #[inline(always)]
    pub fn checked(bytes: &'a [u8]) -> Option<Self> {
        static NO_BUFFER: Bytes = Bytes::new();
        Self::open(bytes, &NO_BUFFER).filter(|it| it.check().is_some())
    }

    #[inline(always)]
    pub fn as_bytes(&self) -> &'a [u8] {
        self.bytes
    }

    /// The streams whose quotas it counts against, with repeats.
    pub fn grown_streams(&self) -> impl Iterator<Item = kore_model::StreamId> + use<'a> {
        self.parts().filter_map(|(_, part)| part.grown_stream())
    }

    fn check(self) -> Option<()> {
        let Self { mut ops, mut locks, .. } = self;
        let mut kinds = Kinds::empty();
        if let Some(id) = self.id {
            id.decode()?;
        }
        while !ops.is_empty() {
            kinds |= Op::take(&mut ops)?.check()?;
        }
        while !locks.is_empty() {
            Lock::unpack(&mut locks)?;
        }
        (kinds == self.kinds).then_some(())
    }

    /// The kinds of operation that it has.
    #[inline(always)]
    pub fn kinds(&self) -> Kinds {
        self.kinds
    }

    #[inline(always)]
    pub fn has_id(&self) -> bool {
        self.id.is_some()
    }

    /// The batch's request ID, if it falls on this Raft group.
    #[inline(always)]
    pub fn id(&self) -> Option<RequestIdPart> {
        Some(self.id?.decode().expect(VALID))
    }

    /// The digest of its request ID, and whether that is a generated one. This decodes nothing.
    #[inline(always)]
    pub(crate) fn id_digest(&self) -> Option<(&'a [u8; 16], bool)> {
        Some((self.id?.digest(), self.id?.is_generated()))
    }

    /// The most that the whole batch may read.
    #[inline(always)]
    pub fn read_bytes_max(&self) -> usize {
        self.read_limit.map_or(limits::READ_BYTES, |limit| limit.get() as usize)
    }

    fn header(&self) -> SubBatchHeader {
        SubBatchHeader { id: self.id(), read_limit: self.read_limit.map(|limit| limit.get()) }
    }

    /// All its locks, without duplicates. The request ID's comes first.
    #[inline(always)]
    pub(crate) fn locks(&self) -> impl Iterator<Item = Lock> + use<'a> {
        self.id_lock().into_iter().chain(self.stored_locks())
    }

    #[inline(always)]
    pub(crate) fn id_lock(&self) -> Option<Lock> {
        Some(Lock::of_digest(self.id?.digest()))
    }

    /// That of the first of [`Self::stored_locks`]. This decodes nothing else.
    #[inline(always)]
    pub(crate) fn first_lock_target(&self) -> Option<LockTarget> {
        Some(LockTarget(u64::from_le_bytes(*self.locks.first_chunk()?)))
    }

    /// The target of its only lock, if that is exclusive and it has no request ID. Most participants have just that.
    #[inline(always)]
    pub(crate) fn sole_lock(&self) -> Option<LockTarget> {
        Lock::unpack_sole(self.locks).filter(|_| !self.has_id())
    }

    /// All its locks but that of the request ID.
    #[inline(always)]
    pub(crate) fn stored_locks(&self) -> impl Iterator<Item = Lock> + use<'a> {
        let mut packed = self.locks;
        std::iter::from_fn(
            #[inline(always)]
            move || Lock::unpack(&mut packed),
        )
    }

    #[inline(always)]
    pub fn ops(&self) -> impl Iterator<Item = Op<'a>> + use<'a> {
        let mut rest = self.ops;
        std::iter::from_fn(
            #[inline(always)]
            move || Op::take(&mut rest),
        )
    }

    /// Its parts, each with its number among the batch's parts of that kind. [`Self::ops`] is faster.
    pub fn parts(&self) -> impl Iterator<Item = (u32, BatchPart<'a>)> + use<'a> {
        self.ops().flat_map(Op::parts).flatten()
    }

    /// An owned sub-batch. It keeps the whole buffer alive, or is a copy if there is none.
    #[inline(always)]
    pub fn to_shared(self) -> SubBatch {
        if unlikely(self.buffer.is_empty()) {
            return SubBatch(Bytes::copy_from_slice(self.bytes));
        }
        SubBatch(crate::slice_of(self.buffer, self.bytes))
    }
}
