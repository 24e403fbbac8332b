//! How a series' files come and go: written, synced, closed, and at last deleted.
//!
//! - A floor is durable before anything under it is deleted, so no crash turns that into a hole.
//! - A remnant is deleted only after what replaces it is synced.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use kore_model::{Offset, Retention, Timestamp};

use super::file_name::Name;
use super::record_set::{Held, Run};
use super::segment::{Segment, Shape, verify};
use super::partition_log::Series;
use crate::error::unless_full;
use crate::{Error, Result};

/// The most that is gathered for one write, give or take a run.
const WRITE_BYTES: usize = 1 << 20;
/// Segments go whole, so each takes only one part in this many of what is to be kept.
const SEGMENTS_KEPT: u32 = 8;
/// A smaller share of a limit is not worth a file.
const SHARE_BYTES_MIN: u64 = 64 << 10;
/// Nor is a shorter time, unless the whole age is shorter: a file costs two syncs, and hundreds of
/// partitions each have their own.
const SPAN_MIN: Duration = Duration::from_secs(15);

impl Series {
    /// Writes all that the tail had when it was called.
    pub fn write_tail(&self) -> Result<()> {
        let Some(end) = self.tail.lock().close_block() else { return Ok(()) };
        loop {
            let (writer, mut bytes) = (self.writer.lock(), 0);
            let fits = |run: &&Run| {
                bytes += run.bytes.len();
                run.offsets.start < end && bytes - run.bytes.len() < WRITE_BYTES
            };
            let piece: Vec<_> = self.tail.lock().unwritten().take_while(fits).cloned().collect();
            if piece.is_empty() {
                return Ok(());
            }
            self.write(&piece.iter().flat_map(Run::batches).collect::<Vec<_>>(), *writer)?;
            self.tail.lock().mark_written(piece.len());
        }
    }

    /// Writes the sound record batches with which `bytes` begins. Returns where they end.
    pub fn fill(&self, hole: Range<Offset>, mut bytes: &[u8]) -> Result<Offset> {
        let (mut batches, mut next) = (Vec::new(), hole.start);
        while let Some(batch) = verify(bytes, next).filter(|batch| batch.end() <= hole.end) {
            batches.push(Held { batch, bytes: &bytes[..batch.len] });
            (bytes, next) = (&bytes[batch.len..], batch.end());
        }
        let writer = self.writer.lock();
        self.unsynced_fill.fetch_add(next.0 - hole.start.0, SeqCst);
        self.write(&batches, *writer).map(|()| next)
    }

    /// Makes durable all that has been written, and closes the segments that are finished.
    pub fn sync(&self) -> Result<()> {
        let (_keeper, disk) = (self.keeper.lock(), &*self.directory.disk);
        let (writer, mut inventory) = (self.writer.lock(), self.inventory.lock());
        let (unsynced, finished) = (inventory.mark_synced(), inventory.finished());
        let (filled, replaced) =
            (self.unsynced_fill.load(SeqCst), inventory.drop_replaced(self.floor()));
        drop((inventory, writer));
        for segment in unsynced {
            // An index is only a short cut until its segment is closed.
            unless_full(segment.sync(disk)).or_else(|error| self.condemn(&segment, error))?;
        }
        self.directory.sync()?;
        self.unsynced_fill.fetch_sub(filled, SeqCst);
        self.directory.remove(replaced.iter().map(|remnant| remnant.name()))?;
        finished.iter().try_for_each(|segment| self.close(segment))
    }

    /// Raises the floor as far as `retention` allows, writes it down, and returns it.
    pub fn expire(&self, retention: Retention, now: Timestamp) -> Result<Offset> {
        self.writer.lock().iter_mut().for_each(|known| *known = retention);
        // A quiet node seldom sweeps, and only what is in segments can be dropped.
        let is_overdue = {
            let mut tail = self.tail.lock();
            let oldest = tail.unwritten().flat_map(Run::batches).next().map(|held| held.batch.time);
            oldest.is_some_and(|time| time + retention.age < now)
                || tail.unwritten_cost() as u64 > self.shape(retention).bytes
        };
        if is_overdue {
            unless_full(self.write_tail())?;
        }
        let expiry = self.inventory.lock().expiry(retention, now);
        self.raise_floor(expiry);
        let floor = self.floor();
        // On a full disk it is better to delete all the same.
        unless_full(self.record_floor(floor)).map(|()| floor)
    }

    /// Deletes the segments under `floor`, which has been synced, and closes those that are done.
    pub fn tidy(&self, floor: Offset) -> Result<()> {
        let dropped = {
            let (_keeper, _writer) = (self.keeper.lock(), self.writer.lock());
            self.inventory.lock().drop_before(floor)
        };
        self.directory.remove(dropped.iter().map(|segment| segment.name()))?;
        let has_finished = !self.inventory.lock().finished().is_empty();
        if has_finished || self.unsynced_fill.load(SeqCst) > 0 { self.sync() } else { Ok(()) }
    }

    /// Forgets the events from `end` on, as newer ones are taking their offsets. That happens only
    /// after an operator has let a partition go on from a log that lost its end.
    pub fn rewind(&self, end: Offset) -> Result<()> {
        let (_keeper, _writer) = (self.keeper.lock(), self.writer.lock());
        self.tail.lock().end = end;
        let undone = self.inventory.lock().drop_after(end);
        for (segment, is_sound) in undone {
            if segment.label.first < end {
                let cut = segment.cut(&*self.directory.disk, end)?;
                let mut inventory = self.inventory.lock();
                if is_sound { inventory.put(cut) } else { inventory.put_remnant(cut) }
            } else {
                self.directory.remove([segment.name()])?;
            }
        }
        self.directory.note_new_name();
        Ok(())
    }

    pub fn delete(&self) -> Result<()> {
        let (mut floor_file, mut writer) = (self.keeper.lock(), self.writer.lock());
        *writer = None;
        let segments = self.inventory.lock().drop_before(Offset(u64::MAX));
        self.directory.remove(segments.iter().map(|it| it.name()).chain(floor_file.take()))?;
        // A truncation must be able to make the deletion durable.
        self.directory.note_new_name();
        Ok(())
    }

    /// Puts in segments those of the record batches that are lacking. It takes what the writer's
    /// lock has, which must be held.
    fn write(&self, mut batches: &[Held], retention: Option<Retention>) -> Result<()> {
        let Some(shape) = retention.map(|retention| self.shape(retention)) else { return Ok(()) };
        let mut may_extend = true;
        while let Some(Held { batch, .. }) = batches.first() {
            let inventory = self.inventory.lock();
            let until = inventory.from(batch.first).map_or(Offset(u64::MAX), |it| it.label.first);
            let before = inventory.before(batch.first).cloned();
            drop(inventory);
            let lacking = batches.partition_point(|held| held.batch.end() <= until);
            if lacking == 0 || batch.first < self.floor() {
                batches = &batches[1..];
                continue;
            }
            let before = before.filter(|before| may_extend && before.takes(batch, &shape));
            let is_new = before.is_none();
            let new = || Segment::new(self.directory.label(self.id, batch.first), batch.time);
            let mut segment = before.map_or_else(new, Arc::unwrap_or_clone);
            match segment.extend(&*self.directory.disk, &batches[..lacking], &shape) {
                // The next sync or read of it finds the same, and makes a hole of it.
                Err(error) if error.is_damage() && !is_new => may_extend = false,
                count => {
                    batches = &batches[count?..];
                    self.inventory.lock().put(segment);
                }
            }
            if is_new {
                self.directory.note_new_name();
            }
        }
        Ok(())
    }

    fn close(&self, segment: &Segment) -> Result<()> {
        if self.inventory.lock().holding(segment.label.first).is_none() {
            return Ok(());
        }
        let closed = segment.close(&*self.directory.disk).map(|closed| {
            let _writer = self.writer.lock();
            self.inventory.lock().put(closed);
        });
        unless_full(closed).or_else(|error| self.condemn(segment, error))
    }

    fn record_floor(&self, floor: Offset) -> Result<()> {
        let mut file = self.keeper.lock();
        let is_deleted = self.writer.lock().is_none();
        if is_deleted || floor == file.map_or(Offset(0), |name| name.label().first) {
            return Ok(());
        }
        let (disk, name) =
            (&self.directory.disk, Name::Floor(self.directory.label(self.id, floor)));
        match file.map(|old| disk.rename(&old.path(), &name.path())) {
            None | Some(Err(Error::Missing { .. })) => drop(disk.create(&name.path())?),
            Some(renamed) => renamed?,
        }
        *file = Some(name);
        self.directory.note_new_name();
        Ok(())
    }

    fn shape(&self, retention: Retention) -> Shape {
        let config = &self.directory.config;
        let share = retention.bytes.unwrap_or(u64::MAX) / u64::from(SEGMENTS_KEPT);
        // Or all of a stream's partitions would make and delete their files in the same second.
        let stagger = 1.0 - f64::from(self.id.partition.0 % 32) / 64.0;
        Shape {
            bytes: share.max(SHARE_BYTES_MIN).min(config.segment_bytes),
            span: (retention.age / SEGMENTS_KEPT).max(SPAN_MIN).min(retention.age).mul_f64(stagger),
            extent_bytes: config.extent_bytes,
        }
    }
}
