//! Converts the sub-batches of releases before 0.3, which logs, checkpoints and backups still hold.
//!
//! They are in postcard's encoding: a header, the number of locks, the locks, and then each part with
//! its number. A conversion keeps the order of the parts, and the locks that the old planner chose, so
//! an old entry replays as it did.

use kore_model::{EventLogId, Offset, StreamId, StreamPartition, limits};
use serde::Deserialize;

use super::op::tag;
use super::{SubBatch, SubBatchHeader};
use crate::codec::{Codec, Reader};
use crate::locks::Lock;
use crate::part::{BundlePart, EventRef, ExpectRef};
use crate::{BatchPart, ChangeRef, KeyRef, StagedRows};

/// Stands for the variant and the key of a write to the key of the last condition.
const WRITE_TO_EXPECTED: u8 = 0x7f;

/// A [`BatchPart`] as it was stored. An event's variant is followed by an [`EventRef`].
#[derive(Deserialize)]
#[serde(bound(deserialize = "'de: 'a"))]
pub(crate) enum LegacyPart<'a> {
    Expect(KeyRef<'a>, ExpectRef<'a>),
    NextOffset(StreamId, Offset),
    Read(KeyRef<'a>),
    Write(KeyRef<'a>, ChangeRef<'a>),
    Event(StreamId, StreamPartition),
    CheckOwner(KeyRef<'a>, #[serde(with = "serde_bytes")] &'a [u8]),
    CommitOffset(KeyRef<'a>, Option<Offset>, Offset),
    NextOffsetIn(EventLogId, Offset),
    EventIn(EventLogId, StreamPartition),
    Publish(StagedRows<'a>),
    Bundle(BundlePart<'a>),
}

impl SubBatch {
    /// Converts a sub-batch of an earlier release. Returns `None` if the bytes are not one.
    #[cold]
    pub fn from_legacy(bytes: &[u8]) -> Option<Self> {
        let mut rest = Reader(bytes);
        let (header, lock_count): (SubBatchHeader, usize) = rest.derived()?;
        let locks = (0..lock_count).map(|_| Lock::unpack(&mut rest.0));
        let locks: Vec<_> = locks.collect::<Option<_>>()?;
        let (mut parts, mut expected) = (Vec::new(), None);
        while !rest.0.is_empty() {
            let number = rest.read().filter(|&it| it <= tag::NUMBER_MAX)?;
            let part = take_part(&mut rest, expected).filter(fits)?;
            if let BatchPart::Expect(key, _) = part {
                expected = Some(key);
            }
            parts.push((number, part));
        }
        Some(Self::with_locks(header, parts.into_iter(), locks.into_iter()))
    }
}

fn take_part<'a>(rest: &mut Reader<'a>, expected: Option<KeyRef<'a>>) -> Option<BatchPart<'a>> {
    if let [WRITE_TO_EXPECTED, change @ ..] = rest.0 {
        rest.0 = change;
        return Some(BatchPart::Write(expected?, rest.derived()?));
    }
    Some(match rest.derived()? {
        LegacyPart::Expect(key, expect) => BatchPart::Expect(key, expect),
        LegacyPart::NextOffset(stream, offset) => BatchPart::NextOffset(stream, offset),
        LegacyPart::Read(key) => BatchPart::Read(key),
        LegacyPart::Write(key, change) => BatchPart::Write(key, change),
        LegacyPart::Event(stream, at) => BatchPart::Event(stream, at, EventRef::read(rest)?),
        LegacyPart::CheckOwner(key, owner) => BatchPart::CheckOwner(key, owner),
        LegacyPart::CommitOffset(key, from, to) => BatchPart::CommitOffset(key, from, to),
        LegacyPart::NextOffsetIn(log, offset) => BatchPart::NextOffsetIn(log, offset),
        LegacyPart::EventIn(log, at) => BatchPart::EventIn(log, at, EventRef::read(rest)?),
        LegacyPart::Publish(rows) => BatchPart::Publish(rows),
        LegacyPart::Bundle(bundle) => BatchPart::Bundle(bundle),
    })
}

/// Whether the part is within limits that every release has checked, and on which fixed fields rely.
fn fits(part: &BatchPart) -> bool {
    let highest_partition = match *part {
        BatchPart::Event(_, partition, _) => partition.0,
        BatchPart::EventIn(log, partition, _) => partition.0.max(log.partition.0),
        BatchPart::NextOffsetIn(log, _) => log.partition.0,
        _ => 0,
    };
    highest_partition < limits::PARTITIONS
        && part.key().is_none_or(|key| key.bytes.len() <= u16::MAX.into())
}
