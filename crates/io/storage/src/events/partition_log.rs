//! The events of one stream on one partition: a tail in memory, and segments behind it.
//!
//! - Each offset before the end is under the *floor* and so dropped, or is held, or is in a *hole*.
//!   A read never takes one of these for another.
//! - Appending and tailing take no lock that is held across a disk operation.
//! - Locks are taken in the order of their fields.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use kore_model::{Event, Offset, Retention, Timestamp};
use parking_lot::Mutex;

use super::directory::Directory;
use super::segment_list::{Inventory, subtract};
use super::file_name::{Name, SeriesId};
use super::segment::Segment;
use super::tail::{Tail, Usage};
use super::{ReadMiss, FetchedEvents, EventLookup};
use crate::{Error, Result};

#[derive(Debug)]
pub struct Series {
    pub id: SeriesId,
    pub directory: Arc<Directory>,
    /// Held to sync, rename or delete files. It has the file that records the floor.
    pub keeper: Mutex<Option<Name>>,
    /// Held to add to segments, or to change the inventory. It has the retention, which shapes
    /// segments, or `None` once the series is deleted.
    pub writer: Mutex<Option<Retention>>,
    pub inventory: Mutex<Inventory>,
    pub tail: Mutex<Tail>,
    floor: AtomicU64,
    /// Events from other replicas that a power cut could still take.
    pub unsynced_fill: AtomicU64,
}

impl Series {
    /// From the files that bear its name.
    pub fn open(
        id: SeriesId,
        names: Vec<Name>,
        directory: &Arc<Directory>,
        usage: &Arc<Usage>,
    ) -> Result<Self> {
        let (mut segments, mut floors) = (Vec::new(), Vec::new());
        for name in names {
            match name {
                Name::Floor(_) => floors.push(name),
                Name::Closed(label, summary) => segments.push(Segment::closed(label, summary)),
                Name::Open(label) => {
                    let extent_bytes = directory.config.extent_bytes;
                    match Segment::recover(&*directory.disk, label, extent_bytes)? {
                        Some(segment) => segments.push(segment),
                        None => directory.remove([name])?,
                    }
                }
            }
        }
        floors.sort_unstable_by_key(|name| name.label().first);
        let floor_file = floors.pop();
        directory.remove(floors)?;
        let floor = floor_file.map_or(Offset(0), |name| name.label().first);
        let inventory = Inventory::new(segments);
        Ok(Self {
            id,
            directory: directory.clone(),
            keeper: floor_file.into(),
            writer: Some(Retention::default()).into(),
            tail: Tail::new(inventory.end().max(floor), usage.clone()).into(),
            inventory: inventory.into(),
            floor: floor.0.into(),
            unsynced_fill: 0.into(),
        })
    }

    pub fn end(&self) -> Offset {
        self.tail.lock().end
    }

    pub fn floor(&self) -> Offset {
        Offset(self.floor.load(SeqCst))
    }

    pub fn raise_floor(&self, to: Offset) {
        self.floor.fetch_max(to.min(self.end()).0, SeqCst);
    }

    pub fn append(&self, first: Offset, time: Timestamp, events: &[Event]) -> Result<()> {
        if first < self.end() {
            let kept = self.inventory.lock().holding(first).map(|segment| segment.summary.latest);
            match kept {
                Some(latest) if time > latest => self.rewind(first)?,
                Some(_) => return Ok(()),
                None if first < self.floor() => return Ok(()),
                None => {}
            }
        }
        self.tail.lock().push(first, time, events);
        Ok(())
    }

    /// Frees the memory of what has been written.
    pub fn evict(&self) {
        let evicted = self.tail.lock().evict();
        drop(evicted);
    }

    pub fn holes(&self) -> Vec<Range<Offset>> {
        // The tail first, and the floor last: events only ever move that way.
        let (unwritten, end) = {
            let tail = self.tail.lock();
            (tail.unwritten_offsets(), tail.end)
        };
        let inventory = self.inventory.lock();
        let gaps = inventory.gaps(self.floor()..end);
        gaps.into_iter().flat_map(|gap| subtract(gap, unwritten.iter().cloned())).collect()
    }

    pub fn read_tail(&self, from: Offset, max_bytes: usize) -> Option<EventLookup<FetchedEvents>> {
        self.dropped(from).map(Err).or_else(|| self.tail.lock().read(from, max_bytes).map(Ok))
    }

    pub fn read(&self, from: Offset, max_bytes: usize) -> Result<EventLookup<FetchedEvents>> {
        if let Some(answer) = self.read_tail(from, max_bytes) {
            return Ok(answer);
        }
        let (disk, extent_bytes) = (&*self.directory.disk, self.directory.config.extent_bytes);
        let read = |segment: &Segment| segment.read(disk, from, max_bytes);
        let found = self.consult(|inventory| inventory.holding(from), read)?.or_else(|| {
            let remnants = self.inventory.lock().remnants_holding(from);
            remnants.iter().find_map(|remnant| remnant.salvage(disk, from, max_bytes, extent_bytes))
        });
        Ok(match found {
            Some((record_batches, next)) => {
                Ok(FetchedEvents { record_batches, next, end: self.end() })
            }
            None => Err(self.dropped(from).unwrap_or(ReadMiss::Missing)),
        })
    }

    pub fn offset_at(&self, time: Timestamp) -> Result<EventLookup<Offset>> {
        // Before and after, as a hole may be filled or made while we search.
        let mut holes = self.holes();
        let in_tail = self.tail.lock().offset_at(time);
        let search = |segment: &Segment| segment.offset_at(&*self.directory.disk, time);
        let on_disk = self.consult(|inventory| inventory.reaching(time), search)?;
        holes.extend(self.holes());
        let found = on_disk.map_or(in_tail, |on_disk| on_disk.min(in_tail));
        let follows_hole = holes.iter().any(|hole| hole.start < found && found <= hole.end);
        Ok(if follows_hole { Err(ReadMiss::Missing) } else { Ok(found.max(self.floor())) })
    }

    pub fn skip_older(&self, mut from: Offset, timestamp: Timestamp) -> Offset {
        loop {
            let Some(segment) = self.inventory.lock().holding(from).cloned() else { return from };
            if segment.summary.max_timestamp >= timestamp {
                // If the file fails, the caller's read of these events will deal with that.
                from = segment.skip_older(&*self.directory.disk, from, timestamp).unwrap_or(from);
                if from < segment.summary.end {
                    return from;
                }
            }
            from = segment.summary.end;
        }
    }

    /// Reads the sound segment that `choose` picks, and picks again if that fails it.
    pub fn consult<T>(
        &self,
        choose: impl Fn(&Inventory) -> Option<&Arc<Segment>>,
        read: impl Fn(&Segment) -> Result<T>,
    ) -> Result<Option<T>> {
        loop {
            let Some(segment) = choose(&self.inventory.lock()).cloned() else { return Ok(None) };
            match read(&segment) {
                Ok(found) => return Ok(Some(found)),
                Err(error) => {
                    // A file that is only being renamed must not be taken for a lost one.
                    let _keeper = self.keeper.lock();
                    self.condemn(&segment, error)?;
                }
            }
        }
    }

    /// Turns damage into a hole, and passes any other error on. The keeper's lock must be held.
    pub fn condemn(&self, segment: &Segment, error: Error) -> Result<()> {
        if !error.is_damage() {
            return Err(error);
        }
        let _writer = self.writer.lock();
        if self.inventory.lock().condemn(segment) {
            self.directory.damage.lock().push(error);
        }
        Ok(())
    }

    fn dropped(&self, offset: Offset) -> Option<ReadMiss> {
        let first = self.floor();
        (offset < first).then_some(ReadMiss::Dropped { first })
    }
}
