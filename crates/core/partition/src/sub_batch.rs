//! A sub-batch: the parts of one batch that fall on one Raft group.
//!
//! A sub-batch is encoded once, by the thread that plans its batch. Messages and log entries carry
//! those bytes unchanged, and a replica reads them in place:
//!
//! ```text
//! header | number of locks | locks | parts
//! ```
//!
//! Each [`BatchPart`] has its number among the batch's parts of that kind. Conditions come first,
//! then reads, writes, events and offset commits. A write to the key of the last condition does not repeat that.
//!
//! See `journal/cost-of-a-command.md`.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use kore_model::{Catalog, CopyDate, RequestId, Timestamp, limits};
use serde::{Deserialize, Deserializer, Serialize, de};

use crate::codec::{Codec, Reader};
use crate::locks::{AddLocking, Lock};
use crate::{BatchPart, KeyRef};

/// Stands for the variant and the key of a [`BatchPart::Write`] to the key of the last [`BatchPart::Expect`].
const WRITE_TO_EXPECTED: u8 = 0x7f;

/// An encoded sub-batch. The bytes are always valid: they were either encoded in this process, or
/// checked when they were deserialized.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize)]
pub struct SubBatch(Bytes);

/// The fields of a sub-batch that come before its locks and parts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SubBatchHeader {
    /// The batch's request ID, if it falls on this Raft group.
    pub id: Option<RequestIdPart>,
    /// The most bytes that the whole batch may read, if that is not the default. It is lower when
    /// the reads will be stored under the request ID.
    pub read_limit: Option<u32>,
}

/// A batch's request ID, which the batch locks and writes like any key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestIdPart {
    #[serde(with = "serde_bytes")]
    pub digest: [u8; 16],
    /// A hash of the batch's contents, which distinguishes a retry from a reuse of the ID.
    #[serde(with = "serde_bytes")]
    pub fingerprint: [u8; 8],
    pub lifetime: IdLifetime,
}

/// How long a request ID is remembered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum IdLifetime {
    /// The client library generated the ID. It is remembered for the cluster's ID window.
    Generated { created: Timestamp },
    /// An undated chosen ID. It is remembered for `keep` from when it is stored, and is then new again.
    Chosen { keep: Duration },
    /// A generated ID whose creation time is in the future. It gets its stored outcome if there is
    /// one, and its batch never runs.
    Lookup { created: Timestamp },
    /// What earlier releases logged for a chosen ID, in a copy that said when it was sent. The copy ran
    /// only for `keep` from then, and never after [`limits::COPY_DELAY`].
    Dated { keep: Duration, date: CopyDate },
    /// A chosen ID. It is remembered until `first_sent + keep`, and is then too old.
    FirstSent { first_sent: Timestamp, keep: Duration },
}

/// A borrowed sub-batch whose header has been decoded.
pub(crate) struct SubBatchRef<'a> {
    pub id: Option<RequestIdPart>,
    pub read_bytes_max: usize,
    pub lock_count: usize,
    locks: &'a [u8],
    parts: &'a [u8],
    bytes: &'a [u8],
    /// The buffer that `bytes` is a slice of.
    pub buffer: &'a Bytes,
}

/// Decodes a sub-batch's parts, each with its number.
pub(crate) struct Parts<'a> {
    rest: Reader<'a>,
    expected: Option<KeyRef<'a>>,
}

impl<'a> Parts<'a> {
    #[inline(always)]
    fn read_then<R>(&mut self, mut then: impl FnMut(u32, BatchPart<'a>) -> R) -> Option<R> {
        let number = self.rest.read()?;
        if let [WRITE_TO_EXPECTED, change @ ..] = self.rest.0 {
            self.rest.0 = change;
            return Some(then(number, BatchPart::Write(self.expected?, self.rest.read()?)));
        }
        BatchPart::read_then(
            &mut self.rest,
            #[inline(always)]
            |part| {
                if let BatchPart::Expect(key, _) = part {
                    self.expected = Some(key);
                }
                then(number, part)
            },
        )
    }
}

impl<'a> Iterator for Parts<'a> {
    type Item = (u32, BatchPart<'a>);

    #[inline(never)]
    fn next(&mut self) -> Option<Self::Item> {
        self.rest.0.first()?;
        self.read_then(|number, part| (number, part))
    }
}

impl IdLifetime {
    pub fn is_chosen(self) -> bool {
        matches!(self, Self::Chosen { .. } | Self::Dated { .. } | Self::FirstSent { .. })
    }

    /// The last time at which a chosen ID may run, unless it is undated.
    pub fn end(self) -> Option<Timestamp> {
        if let Self::FirstSent { first_sent, keep } = self { Some(first_sent + keep) } else { None }
    }

    /// Whether a first send is so far ahead of the log's time that it must be a mistake.
    pub(crate) fn is_from_future(self, now: Timestamp) -> bool {
        matches!(self, Self::FirstSent { first_sent, .. } if first_sent > now + limits::FIRST_SEND_AHEAD_MAX)
    }
}

impl RequestIdPart {
    /// The fingerprint of a cancellation, which no batch has. It matches every fingerprint: a
    /// cancellation gets any batch's stored outcome, and any batch gets a stored cancellation.
    pub(crate) const CANCELLATION: [u8; 8] = [0xff; 8];

    pub fn new(catalog: &Catalog, id: &RequestId, fingerprint: [u8; 8]) -> Self {
        let lifetime = match *id {
            RequestId::Generated(id) => IdLifetime::Generated { created: id.created() },
            RequestId::Chosen { first_sent: Some(first_sent), keep, .. } => {
                IdLifetime::FirstSent { first_sent, keep }
            }
            RequestId::Chosen { first_sent: None, keep, .. } => IdLifetime::Chosen { keep },
        };
        Self { digest: catalog.digest_of(id).to_be_bytes(), fingerprint, lifetime }
    }

    /// The ID as a cancellation has it. An inspection uses it too, to match any batch.
    pub fn cancellation(catalog: &Catalog, id: &RequestId) -> Self {
        Self::new(catalog, id, Self::CANCELLATION)
    }

    /// Whether the sub-batch only aborts this ID, unless it has an outcome already.
    pub fn is_cancellation(&self) -> bool {
        self.fingerprint == Self::CANCELLATION
    }
}

impl SubBatchHeader {
    /// Appends a sub-batch with this header to `out`, and returns its range there.
    pub fn encode<'a>(
        &self,
        parts: impl IntoIterator<Item = &'a (u32, BatchPart<'a>)> + Clone,
        adds: AddLocking,
        out: &mut Vec<u8>,
    ) -> Range<usize> {
        let start = out.len();
        let locks = Lock::all(self.id, parts.clone().into_iter().map(|(_, part)| part), adds);
        (*self, locks.len()).write(out);
        locks.iter().for_each(|lock| lock.pack(out));
        let mut expected = None;
        for (number, part) in parts {
            number.write(out);
            match part {
                BatchPart::Write(key, change) if expected == Some(key) => {
                    out.push(WRITE_TO_EXPECTED);
                    change.write(out);
                }
                _ => part.write(out),
            }
            if let BatchPart::Expect(key, _) = part {
                expected = Some(key);
            }
        }
        start..out.len()
    }

    /// The most that the whole batch may read.
    pub fn read_bytes_max(&self) -> usize {
        self.read_limit.map_or(limits::READ_BYTES, |limit| limit as usize)
    }
}

impl SubBatch {
    /// The streams whose quotas it counts against, with repeats.
    pub fn grown_streams(&self) -> impl Iterator<Item = kore_model::StreamId> {
        self.open().parts().filter_map(|(_, part)| part.grown_stream())
    }

    pub fn new(header: SubBatchHeader, parts: &[(u32, BatchPart)]) -> Self {
        let mut bytes = Vec::new();
        header.encode(parts, AddLocking::Shared, &mut bytes);
        Self(bytes.into())
    }

    /// The sub-batch that [`SubBatchHeader::encode`] wrote at this range of `bytes`.
    pub fn encoded(bytes: &Bytes, at: Range<usize>) -> Self {
        Self(bytes.slice(at))
    }

    /// The sub-batch that another process encoded in these bytes, unless they are malformed.
    pub fn checked(bytes: Bytes) -> Option<Self> {
        SubBatchRef::open(&bytes, &bytes)?.try_for_each_part(|_, _| Some(()))?;
        Some(Self(bytes))
    }

    /// A sub-batch with only the request ID, which is all that an aborted batch writes.
    pub fn id_only(id: Option<RequestIdPart>) -> Self {
        Self::new(SubBatchHeader { id, read_limit: None }, &[])
    }

    /// The same sub-batch, whose adds lock their keys exclusively. They then queue behind the
    /// pending adds, hold back later ones, and see the exact sum.
    pub fn with_exclusive_adds(self) -> Self {
        let open = self.open();
        let parts: Vec<_> = open.parts().collect();
        if !parts.iter().any(|(_, part)| part.is_add()) {
            return self;
        }
        let (header, _) = postcard::take_from_bytes(&self.0).expect("a sub-batch is valid");
        let mut bytes = Vec::with_capacity(self.len());
        SubBatchHeader::encode(&header, &parts, AddLocking::Exclusive, &mut bytes);
        Self(bytes.into())
    }

    /// The same sub-batch with a lower limit on what it reads, or `None` if `limit` is not lower.
    pub fn with_read_limit(&self, limit: usize) -> Option<Self> {
        let (header, rest): (SubBatchHeader, _) =
            postcard::take_from_bytes(&self.0).expect("a sub-batch is valid");
        (limit < header.read_bytes_max()).then(|| {
            let mut bytes = Vec::with_capacity(self.len() + size_of::<u64>());
            crate::encode(&SubBatchHeader { read_limit: Some(limit as u32), ..header }, &mut bytes);
            bytes.extend_from_slice(rest);
            Self(bytes.into())
        })
    }

    /// The size of its encoding.
    #[expect(clippy::len_without_is_empty, reason = "it always has a header")]
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn prefetch(&self) {
        crate::prefetch::prefetch_bytes(self.0.as_ptr(), self.len().min(512));
    }

    #[inline(always)]
    pub(crate) fn open(&self) -> SubBatchRef<'_> {
        SubBatchRef::open(&self.0, &self.0).expect("a sub-batch is valid")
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
        <&[u8]>::write(&&self.0[..], out);
    }
}

impl<'a> SubBatchRef<'a> {
    #[inline(always)]
    pub fn open(bytes: &'a [u8], buffer: &'a Bytes) -> Option<Self> {
        let mut rest = Reader(bytes);
        let (header, lock_count): (SubBatchHeader, usize) = rest.read()?;
        let mut parts = rest.0;
        for _ in 0..lock_count {
            Lock::unpack(&mut parts)?;
        }
        let locks = &rest.0[..rest.0.len() - parts.len()];
        let (id, read_bytes_max) = (header.id, header.read_bytes_max());
        Some(Self { id, read_bytes_max, lock_count, locks, parts, bytes, buffer })
    }

    #[inline]
    pub fn locks(&self) -> impl Iterator<Item = Lock> + use<'a> {
        let mut packed = self.locks;
        std::iter::from_fn(
            #[inline(always)]
            move || Lock::unpack(&mut packed),
        )
    }

    #[inline]
    pub fn parts(&self) -> Parts<'a> {
        Parts { rest: Reader(self.parts), expected: None }
    }

    /// Like [`Self::parts`], but several times as fast if `visit` is inlined, because each kind of part
    /// then goes from its bytes straight to its own code.
    #[inline(always)]
    pub fn for_each_part(&self, mut visit: impl FnMut(u32, &BatchPart<'a>)) {
        self.try_for_each_part(
            #[inline(always)]
            |number, part| {
                visit(number, part);
                Some(())
            },
        );
    }

    /// The same, but it stops with `None` if `visit` returns that, or if a part is malformed.
    #[inline(always)]
    pub fn try_for_each_part(
        &self,
        mut visit: impl FnMut(u32, &BatchPart<'a>) -> Option<()>,
    ) -> Option<()> {
        let mut parts = self.parts();
        while !parts.rest.0.is_empty() {
            parts.read_then(
                #[inline(always)]
                |number, part| visit(number, &part),
            )??;
        }
        Some(())
    }

    /// An owned sub-batch. This copies nothing, so it keeps the whole buffer alive.
    pub fn to_shared(&self) -> SubBatch {
        SubBatch(self.buffer.slice_ref(self.bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_malformed_sub_batch_fails_to_deserialize() {
        let valid = SubBatch::id_only(None);
        let arrive =
            |sub_batch: &SubBatch| postcard::from_bytes(&postcard::to_stdvec(sub_batch).unwrap());
        assert_eq!(arrive(&valid), Ok(valid.clone()));
        assert!(arrive(&SubBatch([&valid.0[..], &[0, 99]].concat().into())).is_err());
    }

    #[test]
    fn a_sub_batch_with_whole_locks_and_repeated_keys_reads_as_a_new_one_does() {
        let key = |table| KeyRef { table: kore_model::TableId(table), bytes: b"order" };
        let parts = [
            (0, BatchPart::Expect(key(1), crate::part::ExpectRef::Absent)),
            (0, BatchPart::Write(key(2), crate::ChangeRef::Delete)),
            (1, BatchPart::Write(key(1), crate::ChangeRef::Put { value: b"paid", ttl: None })),
        ];
        let new = SubBatch::new(SubBatchHeader::default(), &parts);
        let mut old = vec![0, 0, 2];
        for lock in new.open().locks.chunks(9) {
            old.extend([&lock[..8], &[3], &[0; 8]].concat());
        }
        parts.iter().for_each(|part| crate::encode(part, &mut old));
        let old = SubBatch::checked(old.into()).unwrap();

        assert_eq!(old.len() - new.len(), 2 * 8 + 7);
        assert!(old.open().locks().eq(new.open().locks()));
        for sub_batch in [old, new] {
            let read = Vec::from_iter(sub_batch.open().parts());
            assert_eq!(format!("{read:?}"), format!("{parts:?}"));
        }
    }

    #[test]
    fn a_write_that_refers_to_no_condition_is_malformed() {
        assert_eq!(SubBatch::checked(vec![0, 0, 0, 0, WRITE_TO_EXPECTED, 1].into()), None);
    }
}
