//! Appends bundles, and serves those that are still in memory.
//!
//! A compressed bundle stays [packed](super::packing) until somebody reads it, so a replica with no
//! consumer never decompresses it. See `journal/bundles.md`.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use kore_model::{Bundle, Compression, EventLogId, Offset, Timestamp};

use super::packing::{pack_bundle, unpack_into};
use super::partition_log::PartitionLog;
use super::record_set::batches_in;
use super::{EventStore, FetchedEvents};
use crate::Result;

/// The cache takes at most one part in this many of the memory for events, beyond that memory.
const CACHE_SHARE: usize = 8;
const CHECKED: &str = "the leader checked the bundle";

/// The bundles that were last unpacked, so that the consumers of a tail share that work.
#[derive(Debug, Default)]
pub struct UnpackedCache {
    by_address: HashMap<usize, Bytes>,
    /// Oldest first. While they are held here, no other bytes can get their addresses.
    packed: VecDeque<Bytes>,
    bytes: usize,
}

impl UnpackedCache {
    fn get(&self, packed: &Bytes) -> Option<Bytes> {
        self.by_address.get(&packed.as_ptr().addr()).cloned()
    }

    fn insert(&mut self, packed: Bytes, plain: Bytes, bytes_max: usize) {
        // A small packed record batch keeps its whole block in memory.
        let size = |packed: &Bytes, plain: &Bytes| {
            packed.len().max(super::tail::BLOCK_BYTES_MAX) + plain.len()
        };
        let added = size(&packed, &plain);
        if self.by_address.insert(packed.as_ptr().addr(), plain).is_none() {
            self.bytes += added;
            self.packed.push_back(packed);
        }
        while self.bytes > bytes_max
            && let Some(oldest) = self.packed.pop_front()
            && let Some(plain) = self.by_address.remove(&oldest.as_ptr().addr())
        {
            self.bytes -= size(&oldest, &plain);
        }
    }
}

impl EventStore {
    /// Like [`Self::append`], for the events of a valid bundle.
    pub fn append_bundle(
        &self,
        EventLogId { stream, partition }: EventLogId,
        first: Offset,
        time: Timestamp,
        bundle: &Bundle,
    ) -> Result<()> {
        let (log, count) = (self.find_or_create(stream, partition), bundle.count.into());
        if bundle.compression == Compression::None {
            let events = kore_compression::events_of(bundle).expect(CHECKED);
            log.append(first, time, count, |it| it.push(first, time, &events))?;
        } else {
            let packed = pack_bundle(first, time, bundle);
            log.append(first, time, count, |it| it.push_packed(first, count, &packed))?;
        }
        self.stay_within_limit()
    }
}

impl PartitionLog {
    /// Reads from the tail, and then unpacks what it got with no lock held.
    pub fn read_unpacked(&self, from: Offset, max_bytes: usize) -> Option<FetchedEvents> {
        let (mut fetched, mut bytes) = (self.tail.lock().read(from, max_bytes)?, 0);
        for (nth, set) in fetched.record_batches.iter_mut().enumerate() {
            let batch = batches_in(set).next().expect("no set is empty").batch;
            if batch.is_packed {
                let cached = self.directory.unpacked.lock().get(set);
                *set = cached.unwrap_or_else(|| {
                    let mut plain = Vec::new();
                    unpack_into(set, &batch, &mut plain).expect(CHECKED);
                    let (plain, most) =
                        (Bytes::from(plain), self.directory.config.memory_bytes / CACHE_SHARE);
                    self.directory.unpacked.lock().insert(set.clone(), plain.clone(), most);
                    plain
                });
            }
            bytes += set.len();
            if nth > 0 && bytes > max_bytes {
                fetched.record_batches.truncate(nth);
                return Some(FetchedEvents { next: batch.first, ..fetched });
            }
        }
        Some(fetched)
    }
}
