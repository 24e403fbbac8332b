//! The events of one stream on one partition: a tail in memory, and segment files behind it.
//!
//! - No lock is held across a disk operation, so a slow disk delays neither appends nor tailing.
//! - Bytes in a file are indexed only once written, and never change afterwards.

use bytes::Bytes;
use kore_model::{Event, Offset, PartitionId, StreamId, Timestamp};
use kore_records::RecordBatch;
use parking_lot::Mutex;

use super::index::{Extent, Index};
use super::tail::{Held, Tail};
use super::{DIRECTORY, EventStoreConfig, Fetched};
use crate::{Disk, Error, Result};

/// The most that is gathered for one write, give or take a record batch.
const WRITE_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub struct Series {
    /// The start of its files' names.
    pub name: String,
    tail: Mutex<Tail>,
    index: Mutex<Index>,
}

impl Series {
    pub fn new(stream: StreamId, partition: PartitionId) -> Self {
        let name = format!("{stream}-{partition}");
        Self { name, tail: Mutex::default(), index: Mutex::default() }
    }

    pub fn end(&self) -> Offset {
        self.tail.lock().end()
    }

    /// Tells `charge` the cost, before anyone else can see the events and so release it.
    pub fn append(
        &self,
        first: Offset,
        time: Timestamp,
        events: &[Event],
        charge: impl FnOnce(usize),
    ) {
        let mut bytes = Vec::with_capacity(kore_records::encoded_len(events));
        kore_records::encode(first, time, events, &mut bytes);
        let mut tail = self.tail.lock();
        assert_eq!(first, tail.end(), "{}: offsets must be consecutive", self.name);
        charge(tail.push(events.len(), time, bytes.into()));
    }

    pub fn read_tail(&self, from: Offset, max_bytes: usize) -> Option<Fetched> {
        self.tail.lock().read(from, max_bytes)
    }

    pub fn read(&self, disk: &dyn Disk, from: Offset, max_bytes: usize) -> Result<Fetched> {
        if let Some(fetched) = self.read_tail(from, max_bytes) {
            return Ok(fetched);
        }
        let extent = self.index.lock().covering(from, max_bytes).expect("evicted, so written");
        let bytes = self.load(disk, &extent)?;
        let (mut wanted, mut next) = (0..0, from);
        for found in self.verify(&extent, &bytes) {
            let header = found?;
            if header.end() <= from {
                wanted = wanted.end + header.len..wanted.end + header.len;
            } else if wanted.is_empty() || wanted.len() + header.len <= max_bytes {
                (wanted.end, next) = (wanted.end + header.len, header.end());
            } else {
                break;
            }
        }
        Ok(Fetched { record_batches: vec![bytes.slice(wanted)], next, end: self.end() })
    }

    pub fn offset_at(&self, disk: &dyn Disk, time: Timestamp) -> Result<Option<Offset>> {
        // The tail first: whatever it has evicted by then is in the index afterwards.
        let in_tail = self.tail.lock().offset_at(time);
        let Some(extent) = self.index.lock().reaching(time) else { return Ok(in_tail) };
        let bytes = self.load(disk, &extent)?;
        let mut headers = self.verify(&extent, &bytes);
        let found = headers.find(|found| !found.as_ref().is_ok_and(|header| header.time < time));
        Ok(found.transpose()?.map(|header| header.first))
    }

    /// Frees the memory of all that has been written. Returns its cost.
    pub fn evict(&self) -> usize {
        let written = self.index.lock().last().end;
        let evicted = self.tail.lock().evict(written);
        evicted.iter().map(Held::cost).sum()
    }

    /// The cost of all that has not been written.
    pub fn unwritten_cost(&self) -> usize {
        let written = self.index.lock().last().end;
        self.tail.lock().since(written).map(Held::cost).sum()
    }

    /// Writes the next piece of what lies before `end`, and returns its cost: 0 if none is left.
    /// One caller at a time.
    pub fn write_piece(
        &self,
        disk: &dyn Disk,
        config: &EventStoreConfig,
        end: Offset,
        buffer: &mut Vec<u8>,
    ) -> Result<usize> {
        let piece = self.next_piece(config, end);
        let Some(&(Extent { segment, at, .. }, _)) = piece.first() else { return Ok(0) };
        buffer.clear();
        piece.iter().for_each(|(_, held)| buffer.extend_from_slice(&held.bytes));
        let path = self.path(segment);
        let file = if at == 0 { disk.create(&path) } else { disk.open(&path) }?;
        file.write_at(at, buffer)?;

        let mut index = self.index.lock();
        piece.iter().for_each(|(extent, _)| index.push(*extent, config));
        Ok(piece.iter().map(|(_, held)| held.cost()).sum())
    }

    /// Unwritten record batches that go together in one segment, each with its place.
    fn next_piece(&self, config: &EventStoreConfig, end: Offset) -> Vec<(Extent, Held)> {
        let mut last = self.index.lock().last();
        let (mut piece, mut len) = (Vec::new(), 0);
        for held in self.tail.lock().since(last.end) {
            last = last.followed_by(held, config);
            if held.end > end || len >= WRITE_BYTES || (len > 0 && last.at == 0) {
                break;
            }
            len += last.len;
            piece.push((last, held.clone()));
        }
        piece
    }

    fn load(&self, disk: &dyn Disk, extent: &Extent) -> Result<Bytes> {
        Ok(disk.open(&self.path(extent.segment))?.read(extent.at, extent.len)?.into())
    }

    /// The headers of the extent's record batches, each verified. Stop at the first error.
    fn verify(&self, extent: &Extent, bytes: &[u8]) -> impl Iterator<Item = Result<RecordBatch>> {
        let (mut at, mut next) = (0, extent.first);
        std::iter::from_fn(move || {
            (at < extent.len).then(|| match RecordBatch::verify(&bytes[at..]) {
                Ok(header) if header.first == next => {
                    (at, next) = (at + header.len, header.end());
                    Ok(header)
                }
                _ => Err(Error::Corrupt {
                    path: self.path(extent.segment),
                    at: extent.at + at as u64,
                }),
            })
        })
    }

    fn path(&self, segment: Offset) -> String {
        format!("{DIRECTORY}/{}.{:020}.events", self.name, segment.0)
    }
}
