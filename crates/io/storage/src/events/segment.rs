//! One file of consecutive record batches: a header, an index, and then the record batches.
//!
//! - An index entry is written only after the bytes that it describes have been synced. So a start
//!   takes those on trust, and checks only what follows them.
//! - After a sync, writing goes on at the next page, so that no crash can tear what was synced.
//! - A segment that is found open at a start is never added to.
//! - Every byte that is served has just been checked.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::OnceLock;
use std::time::Duration;

use bytes::Bytes;
use kore_model::{Offset, Timestamp};
use kore_records::RecordBatch;

use super::index::{ENTRIES_MAX, ENTRY_BYTES, Extent, SparseIndex};
use super::file_name::{FileId, EventFileName, SegmentSummary};
use super::record_set::RecordBatchRef;
use super::salvage::{LocatedBatch, valid_batches};
use crate::error::unless_damaged;
use crate::checksummed;
use crate::{Disk, Error, File, Result};

const PAGE_BYTES: usize = 4096;
const INDEX_AT: usize = PAGE_BYTES;
const BATCHES_AT: usize = INDEX_AT + ENTRIES_MAX * ENTRY_BYTES;

#[derive(Clone, Debug)]
pub struct EventSegment {
    pub file_id: FileId,
    pub summary: SegmentSummary,
    open: Option<Box<OpenState>>,
    /// In the place of a damaged index on disk. It is made once, by reading the file through.
    rebuilt: OnceLock<Box<SparseIndex>>,
}

#[derive(Clone, Debug)]
struct OpenState {
    index: SparseIndex,
    /// How many extents the last sync took in.
    synced: usize,
    /// The time of its first event. `None` if it was found at a start.
    first_commit_time: Option<Timestamp>,
}

/// When a segment or an extent takes no more.
#[derive(Clone, Copy, Debug)]
pub struct SegmentLimits {
    pub bytes: u64,
    pub span: Duration,
    pub extent_bytes: usize,
}

/// Writing.
impl EventSegment {
    /// Its file is made by the first [`Self::extend`].
    pub fn new(file_id: FileId, time: Timestamp) -> Self {
        let open =
            OpenState { index: SparseIndex::default(), synced: 0, first_commit_time: Some(time) };
        let summary = SegmentSummary {
            end: file_id.first,
            last_commit_time: time,
            max_timestamp: Timestamp(0),
            bytes: 0,
        };
        Self::opened(file_id, summary, open)
    }

    pub fn closed(file_id: FileId, summary: SegmentSummary) -> Self {
        Self { file_id, summary, open: None, rebuilt: OnceLock::new() }
    }

    fn opened(file_id: FileId, summary: SegmentSummary, open: OpenState) -> Self {
        Self { open: Some(open.into()), ..Self::closed(file_id, summary) }
    }

    /// What a crash has left of an open segment, which may be nothing.
    pub fn recover(disk: &dyn Disk, file_id: FileId, extent_bytes: usize) -> Result<Option<Self>> {
        let path = EventFileName::Open(file_id).path();
        let Some(file) = unless_damaged(disk.open(&path))? else { return Ok(None) };
        let mut index = salvage_index(&*file, file_id)?;
        let synced = index.0.len();
        if unless_damaged(has_header(&*file, &path, file_id))? == Some(true) {
            extend_index(&*file, file_id, &mut index, extent_bytes)?;
        }
        let Some(&Extent { end, last_commit_time, .. }) = index.0.last() else { return Ok(None) };
        let max_timestamp = index.0.iter().map(|it| it.max_timestamp).max().unwrap_or_default();
        let bytes = index.0.iter().map(|it| it.len as u64).sum();
        let summary = SegmentSummary { end, last_commit_time, max_timestamp, bytes };
        Ok(Some(Self::opened(
            file_id,
            summary,
            OpenState { index, synced, first_commit_time: None },
        )))
    }

    pub fn accepts(&self, batch: &RecordBatch, limits: &SegmentLimits) -> bool {
        self.open.as_ref().is_some_and(|open| {
            batch.first == self.summary.end
                && self.summary.bytes < limits.bytes
                && open.index.0.len() < ENTRIES_MAX
                && open
                    .first_commit_time
                    .is_some_and(|first_commit_time| batch.time <= first_commit_time + limits.span)
        })
    }

    /// Writes as many as it takes, and says how many. After an error, use an earlier copy.
    pub fn extend(
        &mut self,
        disk: &dyn Disk,
        batches: &[RecordBatchRef],
        limits: &SegmentLimits,
    ) -> Result<usize> {
        let mut bytes = Vec::with_capacity(batches.iter().map(|it| it.bytes.len()).sum());
        let (start, mut count) = (self.next_write_position(), 0);
        while let Some(RecordBatchRef { batch, bytes: more }) = batches.get(count)
            && self.accepts(batch, limits)
        {
            let open = self.open.as_mut().expect("only an open segment takes any");
            open.index.push(start + bytes.len(), batch, open.synced, limits.extent_bytes);
            let total = self.summary.bytes + batch.len as u64;
            let max_timestamp = batch.max_timestamp.max(self.summary.max_timestamp);
            self.summary = SegmentSummary {
                end: batch.end(),
                last_commit_time: batch.time,
                max_timestamp,
                bytes: total,
            };
            bytes.extend_from_slice(more);
            count += 1;
        }
        let path = self.name().path();
        if start == BATCHES_AT {
            let file = disk.create(&path)?;
            let written = file.write_at(0, &checksummed::encode(&encode_file_id(self.file_id)));
            let written = written.and_then(|()| file.write_at(start as u64, &bytes));
            written.or_else(|error| disk.remove(&path).and(Err(error)))?;
        } else {
            // What a failed write leaves would mislead a start, once a sync has skipped past it.
            let file = disk.open(&path)?;
            let written = file.write_at(start as u64, &bytes);
            written.or_else(|error| file.resize(start as u64).and(Err(error)))?;
        }
        Ok(count)
    }

    /// The segment as it will be once [`Self::sync`] is done, if that has anything to do.
    pub fn as_synced(&self) -> Option<Self> {
        let open = self.open.as_deref().filter(|open| open.synced < open.index.0.len())?;
        let open = OpenState { synced: open.index.0.len(), ..open.clone() };
        Some(Self::opened(self.file_id, self.summary, open))
    }

    pub fn sync(&self, disk: &dyn Disk) -> Result<()> {
        let file = disk.open(&self.name().path())?;
        file.sync()?;
        self.write_index(&*file, |open| open.synced)
    }

    /// It must have been synced. The new name need not be, as the old one serves as well.
    pub fn close(&self, disk: &dyn Disk) -> Result<Self> {
        let (path, closed) = (self.name().path(), Self::closed(self.file_id, self.summary));
        let file = disk.open(&path)?;
        self.write_index(&*file, |_| 0)?;
        file.sync()?;
        disk.rename(&path, &closed.name().path())?;
        Ok(closed)
    }

    /// Closes it at an earlier `end`. The rest stays in the file, and is never served.
    pub fn truncate(&self, disk: &dyn Disk, end: Offset) -> Result<Self> {
        // If its index cannot be written, the first read finds the same damage and rebuilds it.
        let whole = unless_damaged(self.close(disk))?.map_or(self.name(), |closed| closed.name());
        let shortened = Self::closed(self.file_id, SegmentSummary { end, ..self.summary });
        unless_damaged(disk.rename(&whole.path(), &shortened.name().path()))?;
        Ok(shortened)
    }

    /// Whether it is open for nothing, given whether another segment follows it directly.
    pub fn is_finished(&self, is_followed: bool) -> bool {
        self.open.as_ref().is_some_and(|open| is_followed || open.first_commit_time.is_none())
    }

    fn write_index(&self, file: &dyn File, from: impl FnOnce(&OpenState) -> usize) -> Result<()> {
        let Some(open) = &self.open else { return Ok(()) };
        let (bytes, from) =
            (open.index.encode(&encode_file_id(self.file_id)), from(open) * ENTRY_BYTES);
        file.write_at((INDEX_AT + from) as u64, &bytes[from..])
    }

    fn next_write_position(&self) -> usize {
        let Some(OpenState { index, synced, .. }) = self.open.as_deref() else { return BATCHES_AT };
        let after = index.0.last().map_or(BATCHES_AT, Extent::after);
        if *synced == index.0.len() { after.next_multiple_of(PAGE_BYTES) } else { after }
    }
}

/// Reading.
impl EventSegment {
    pub fn name(&self) -> EventFileName {
        match self.open {
            Some(_) => EventFileName::Open(self.file_id),
            None => EventFileName::Closed(self.file_id, self.summary),
        }
    }

    pub fn offsets(&self) -> Range<Offset> {
        self.file_id.first..self.summary.end
    }

    /// From the record batch that holds `from`: one, and as many more as fit in `max_bytes`.
    /// Returns them in runs, with the offset that follows them.
    pub fn read(
        &self,
        disk: &dyn Disk,
        from: Offset,
        max_bytes: usize,
    ) -> Result<(Vec<Bytes>, Offset)> {
        let (bytes, batches) = self.load(disk, |index| index.covering(from, max_bytes))?;
        Ok(self.select(&bytes, batches, from, max_bytes))
    }

    /// Like [`Self::read`], for a segment that is known to be damaged. It gives as many sound
    /// record batches as follow each other from `from`, or `None` if that one is lost.
    pub fn salvage(
        &self,
        disk: &dyn Disk,
        from: Offset,
        max_bytes: usize,
        extent_bytes: usize,
    ) -> Option<(Vec<Bytes>, Offset)> {
        let path = self.name().path();
        let file = disk.open(&path).ok()?;
        file.disable_read_ahead();
        let stored = salvage_index(&*file, self.file_id).ok()?;
        // The checksums of the index are seeded with the label, so it too shows whose file this is.
        if stored.0.is_empty() && !has_header(&*file, &path, self.file_id).ok()? {
            return None;
        }
        let index = match &self.open {
            Some(open) => &open.index,
            None if stored.0.last().is_some_and(|last| from < last.end) => &stored,
            None => self.rebuilt.get_or_init(|| {
                let mut index = stored.clone();
                // After an error, it is as long as it was.
                _ = extend_index(&*file, self.file_id, &mut index, extent_bytes);
                index.into()
            }),
        };
        let extents = index.covering(from, max_bytes);
        let (start, end) = (extents.first()?.at, extents.last()?.after());
        let bytes = Bytes::from(file.salvage(start as u64, end - start).ok()?);
        let batches = extents.iter().flat_map(|extent| {
            let skip = extent.at - start;
            let valid = valid_batches(bytes.get(skip..).unwrap_or_default(), extent);
            valid.into_iter().map(move |(at, batch)| (skip + at, batch))
        });
        Some(self.select(&bytes, batches, from, max_bytes)).filter(|&(_, next)| next > from)
    }

    /// The runs of a read, up to the first gap in `batches`.
    fn select(
        &self,
        bytes: &Bytes,
        batches: impl IntoIterator<Item = LocatedBatch>,
        from: Offset,
        max_bytes: usize,
    ) -> (Vec<Bytes>, Offset) {
        let (mut ranges, mut total) = (Vec::<Range<usize>>::new(), 0);
        // A scrub may ask from within the hole that comes before the segment.
        let mut next = from.max(self.file_id.first);
        let is_wanted = |batch: &RecordBatch| from < batch.end() && batch.first < self.summary.end;
        for (at, batch) in batches.into_iter().filter(|(_, batch)| is_wanted(batch)) {
            total += batch.len;
            match ranges.last_mut() {
                _ if batch.first > next => break,
                Some(_) if total > max_bytes => break,
                Some(range) if range.end == at => range.end += batch.len,
                _ => ranges.push(at..at + batch.len),
            }
            next = batch.end();
        }
        (ranges.into_iter().map(|range| bytes.slice(range)).collect(), next)
    }

    /// Its first event at or after `time`, which must not be past its latest.
    pub fn offset_at(&self, disk: &dyn Disk, time: Timestamp) -> Result<Offset> {
        let (_, batches) = self.load(disk, |index| index.first_at_time(time))?;
        let found = batches.iter().find(|(_, batch)| batch.time >= time);
        found
            .map(|(_, batch)| batch.first.min(self.summary.end))
            .ok_or_else(|| self.damage(INDEX_AT))
    }

    /// The first offset from `from` on that its index does not show to be older than `timestamp`.
    pub fn skip_older(
        &self,
        disk: &dyn Disk,
        from: Offset,
        timestamp: Timestamp,
    ) -> Result<Offset> {
        let index = match &self.open {
            Some(open) => Cow::Borrowed(&open.index),
            None => Cow::Owned(read_index(&*disk.open(&self.name().path())?, self.file_id)?),
        };
        // A damaged index ends early, and so shows nothing of the rest.
        let older = index.0.iter().take_while(|it| it.end <= from || it.max_timestamp < timestamp);
        Ok(older.last().map_or(from, |it| it.end.clamp(from, self.summary.end)))
    }

    /// The bytes of some extents, and the place in them of each record batch.
    fn load(
        &self,
        disk: &dyn Disk,
        choose: impl FnOnce(&SparseIndex) -> &[Extent],
    ) -> Result<(Bytes, Vec<LocatedBatch>)> {
        let path = self.name().path();
        let file = disk.open(&path)?;
        // The kernel would read megabytes at once, and the log's flushes would wait behind them.
        file.disable_read_ahead();
        if !has_header(&*file, &path, self.file_id)? {
            return Err(self.damage(0));
        }
        let index = match &self.open {
            Some(open) => Cow::Borrowed(&open.index),
            None => Cow::Owned(read_index(&*file, self.file_id)?),
        };
        let extents = choose(&index);
        let (first, last) = extents.first().zip(extents.last()).ok_or(self.damage(INDEX_AT))?;
        let bytes = file.read(first.at as u64, last.after() - first.at)?;
        let mut batches = Vec::new();
        for extent in extents {
            let (mut at, mut next) = (extent.at - first.at, extent.first);
            while next < extent.end {
                let batch = bytes.get(at..).and_then(|rest| verify(rest, next));
                let batch = batch.ok_or_else(|| self.damage(first.at + at))?;
                batches.push((at, batch));
                (at, next) = (at + batch.len, batch.end());
            }
        }
        Ok((bytes.into(), batches))
    }

    fn damage(&self, at: usize) -> Error {
        Error::Corrupt { path: self.name().path(), at: at as u64 }
    }
}

/// The record batch at the start of `bytes`, if it is whole and begins at `first`.
pub fn verify(bytes: &[u8], first: Offset) -> Option<RecordBatch> {
    RecordBatch::verify(bytes).ok().filter(|batch| batch.first == first)
}

fn encode_file_id(file_id: FileId) -> Vec<u8> {
    postcard::to_io(&file_id, Vec::new()).expect("memory has no limit")
}

fn has_header(file: &dyn File, path: &str, file_id: FileId) -> Result<bool> {
    Ok(checksummed::decode(path, &file.read(0, PAGE_BYTES)?)? == Some(&encode_file_id(file_id)))
}

fn read_index(file: &dyn File, file_id: FileId) -> Result<SparseIndex> {
    let bytes = file.read(INDEX_AT as u64, BATCHES_AT - INDEX_AT)?;
    Ok(SparseIndex::decode(&encode_file_id(file_id), file_id.first, &bytes))
}

/// As many entries as come before any damage.
fn salvage_index(file: &dyn File, file_id: FileId) -> Result<SparseIndex> {
    let bytes = file.salvage(INDEX_AT as u64, BATCHES_AT - INDEX_AT)?;
    Ok(SparseIndex::decode(&encode_file_id(file_id), file_id.first, &bytes))
}

/// Adds to `index` the record batches that follow its last entry, as far as they are whole.
fn extend_index(
    file: &dyn File,
    file_id: FileId,
    index: &mut SparseIndex,
    extent_bytes: usize,
) -> Result<()> {
    let synced_extents = index.0.len();
    let (start, mut next) =
        index.0.last().map_or((BATCHES_AT, file_id.first), |last| (last.after(), last.end));
    let rest = file.salvage(start as u64, (file.size()? as usize).saturating_sub(start))?;
    let find = |at: usize, next| Some((at, verify(rest.get(at - start..)?, next)?));
    let mut at = start;
    while let Some((found, batch)) =
        find(at, next).or_else(|| find(at.next_multiple_of(PAGE_BYTES), next))
        && index.push(found, &batch, synced_extents, extent_bytes)
    {
        (at, next) = (found + batch.len, batch.end());
    }
    Ok(())
}
