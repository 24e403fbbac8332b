//! The bytes of an object: Kafka record batches as consumers get them, and then an index.
//!
//! The record batches are divided into *chunks*. The index has an entry for each, with its checksum,
//! and the partition's log has the checksum of the index. So a reader can verify any chunk without
//! the others, and trusts nothing that the store says.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use kore_model::{Offset, TierObject, Timestamp};
use kore_records::RecordBatch;
use thiserror::Error;
use xxhash_rust::xxh3::xxh3_64;

const ENTRY_BYTES: u64 = 40;
/// The index ends with the number of its entries and this, so that an object can be read alone.
const MAGIC: &[u8; 8] = b"KORETIR1";
const TRAILER_BYTES: u64 = 4 + MAGIC.len() as u64;

/// What the store returned is not what was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
#[error("it does not match its checksum")]
pub struct Damaged;

/// One entry of the index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    /// Where it is in the object.
    pub bytes: Range<u64>,
    pub offsets: Range<Offset>,
    pub last_commit_time: Timestamp,
    pub max_timestamp: Timestamp,
    pub checksum: u64,
}

/// An object's chunks, in order.
#[derive(Clone, Debug)]
pub struct ChunkIndex(Vec<Chunk>);

/// An object that has yet to be stored.
#[derive(Clone, Debug)]
pub struct NewObject {
    pub object: TierObject,
    pub contents: Bytes,
}

/// Gathers record batches into an object. The same record batches always give the same bytes.
#[derive(Debug)]
pub struct ObjectBuilder {
    chunk_bytes: u64,
    contents: Vec<u8>,
    chunks: Vec<Chunk>,
}

impl ObjectBuilder {
    pub fn new(chunk_bytes: usize, expected_bytes: u64) -> Self {
        let contents = Vec::with_capacity(expected_bytes as usize + chunk_bytes);
        Self { chunk_bytes: chunk_bytes as u64, contents, chunks: Vec::new() }
    }

    /// The size of the record batches so far.
    pub fn bytes(&self) -> u64 {
        self.contents.len() as u64
    }

    /// Adds the record batch at the start of `bytes`, which must follow the last.
    pub fn push(&mut self, batch: &RecordBatch, bytes: &[u8]) {
        let follows = self.chunks.last().is_none_or(|last| last.offsets.end == batch.first);
        assert!(follows, "an object's offsets are consecutive");
        let at = self.bytes();
        if self.chunks.last().is_none_or(|last| at - last.bytes.start >= self.chunk_bytes) {
            self.chunks.push(Chunk {
                bytes: at..at,
                offsets: batch.offsets(),
                last_commit_time: batch.time,
                max_timestamp: batch.max_timestamp,
                checksum: 0,
            });
        }
        self.contents.extend_from_slice(&bytes[..batch.len]);
        let chunk = self.chunks.last_mut().expect("there is a chunk with room");
        (chunk.bytes.end, chunk.offsets.end) = (at + batch.len as u64, batch.end());
        chunk.last_commit_time = chunk.last_commit_time.max(batch.time);
        chunk.max_timestamp = chunk.max_timestamp.max(batch.max_timestamp);
    }

    /// Returns `None` if it has no record batch.
    pub fn finish(self, first_term: u64) -> Option<NewObject> {
        let Self { mut contents, chunks, .. } = self;
        let (first, last, bytes) = (chunks.first()?, chunks.last()?, contents.len());
        for chunk in &chunks {
            let checksum = xxh3_64(&contents[chunk.bytes.start as usize..chunk.bytes.end as usize]);
            let (time, timestamp) = (chunk.last_commit_time.0, chunk.max_timestamp.0);
            for field in [chunk.bytes.end, chunk.offsets.end.0, time, timestamp, checksum] {
                contents.put_u64_le(field);
            }
        }
        contents.put_u32_le(chunks.len() as u32);
        contents.put_slice(MAGIC);
        let object = TierObject {
            first: first.offsets.start,
            end: last.offsets.end,
            first_term,
            checksum: xxh3_64(&contents[bytes..]),
            bytes: bytes as u64,
            chunks: chunks.len() as u32,
            last_commit_time: last.last_commit_time,
            max_timestamp: chunks.iter().map(|chunk| chunk.max_timestamp).max()?,
        };
        Some(NewObject { object, contents: contents.into() })
    }
}

impl NewObject {
    /// Whether the contents are those that the object's checksum stands for.
    pub fn is_intact(&self) -> bool {
        let part = |at: Range<u64>| self.contents.get(at.start as usize..at.end as usize);
        let is_sound =
            |it: &Chunk| part(it.bytes.clone()).is_some_and(|all| it.verify(all).is_ok());
        let index = part(ChunkIndex::position(&self.object)).unwrap_or_default();
        ChunkIndex::decode(&self.object, index).is_ok_and(|index| index.0.iter().all(is_sound))
    }
}

impl ChunkIndex {
    /// Where the index is in the object. Its end is the object's size.
    pub fn position(object: &TierObject) -> Range<u64> {
        object.bytes..object.bytes + u64::from(object.chunks) * ENTRY_BYTES + TRAILER_BYTES
    }

    pub fn decode(object: &TierObject, bytes: &[u8]) -> Result<Self, Damaged> {
        if xxh3_64(bytes) != object.checksum {
            return Err(Damaged);
        }
        let (mut at, mut first) = (0, object.first);
        let chunks = bytes.chunks_exact(ENTRY_BYTES as usize).map(|mut entry| {
            let [after, end, time, timestamp, checksum] = [(); 5].map(|()| entry.get_u64_le());
            Chunk {
                bytes: std::mem::replace(&mut at, after)..after,
                offsets: std::mem::replace(&mut first, Offset(end))..Offset(end),
                last_commit_time: Timestamp(time),
                max_timestamp: Timestamp(timestamp),
                checksum,
            }
        });
        Ok(Self(chunks.collect()))
    }

    /// The chunks from the one that holds `offset` on.
    pub fn chunks_from(&self, offset: Offset) -> &[Chunk] {
        &self.0[self.0.partition_point(|chunk| chunk.offsets.end <= offset)..]
    }
}

impl Chunk {
    pub fn verify(&self, bytes: &[u8]) -> Result<(), Damaged> {
        if xxh3_64(bytes) == self.checksum { Ok(()) } else { Err(Damaged) }
    }

    /// Returns the record batch that holds `from` and as many more as fit in `max_bytes`, with the
    /// offset after them. `bytes` must have been verified.
    pub fn slice(bytes: &[u8], from: Offset, max_bytes: usize) -> (&[u8], Offset) {
        let (mut range, mut next) = (0..0, from);
        while let Ok(batch) = RecordBatch::peek(&bytes[range.end..]) {
            if batch.end() <= from {
                range.start += batch.len;
            } else if range.is_empty() || range.len() + batch.len <= max_bytes {
                next = batch.end();
            } else {
                break;
            }
            range.end += batch.len;
        }
        (&bytes[range], next)
    }

    /// The offset of its first event that committed at or after `time`, or else its end.
    pub fn offset_at(&self, mut bytes: &[u8], time: Timestamp) -> Offset {
        while let Ok(batch) = RecordBatch::peek(bytes) {
            if batch.time >= time {
                return batch.first;
            }
            bytes = &bytes[batch.len..];
        }
        self.offsets.end
    }
}
