//! An event segment: one file with a header, an index, and consecutive record batches.
//!
//! - An index entry is written only after the bytes that it describes have been synced. So recovery
//!   trusts those bytes, and verifies only what follows them.
//! - After a sync, writing continues on the next page, so that a torn write cannot damage what was
//!   synced.
//! - A segment that is found open at startup is never appended to.
//! - Every read verifies the checksums of what it returns.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use kore_model::{Offset, SizedRange, Timestamp};
use kore_records::RecordBatch;

use super::consistency::{CompactedSegment, is_stale};
use super::directory::EventDirectory;
use super::file_name::{EventFileName, FileId, SegmentOrigin, SegmentSummary};
use super::index::{ENTRIES_MAX, ENTRY_BYTES, Extent, SparseIndex};
use super::packing::{DELTA_RUN_BYTES, Packer, pack_deltas, unpack, unpacked_headers};
use super::record_set::{RecordBatchRef, batches_in};
use super::salt::Salt;
use super::salvage::{LocatedBatch, salvage_extent};
use crate::checksummed;
use crate::error::unless_damaged;
use crate::{Disk, Error, File, Result};

const PAGE_BYTES: usize = 4096;
const INDEX_AT: usize = PAGE_BYTES;
const BATCHES_AT: usize = INDEX_AT + ENTRIES_MAX * ENTRY_BYTES;

/// What is known in memory about one segment file. Readers share it immutably, so a writer changes
/// a clone and puts that in the segment list.
#[derive(Clone, Debug)]
pub struct EventSegment {
    pub file_id: FileId,
    pub summary: SegmentSummary,
    open: Option<Box<OpenState>>,
    /// Replaces a damaged index on disk. It is built once, by reading the whole file.
    rebuilt: OnceLock<Box<SparseIndex>>,
    /// Caches [`Self::first_quarter`], once the segment is closed.
    first_quarter: OnceLock<Option<(Offset, Timestamp)>>,
}

/// The state of a segment that has not been closed.
#[derive(Clone, Debug)]
struct OpenState {
    index: SparseIndex,
    /// How many extents the last sync covered.
    synced: usize,
    /// The commit time of its first event, or `None` if the segment was found at startup.
    first_commit_time: Option<Timestamp>,
    salt: Salt,
    packer: Packer,
}

impl OpenState {
    fn new(first_commit_time: Option<Timestamp>, salt: Salt) -> Self {
        let (index, packer) = Default::default();
        Self { index, synced: 0, first_commit_time, salt, packer }
    }

    /// Adds a run of record batches to the index and to `summary`, and its stored form to `out`, which
    /// will be written at the position `start`.
    fn add_run(
        &mut self,
        run: &[RecordBatchRef],
        summary: &mut SegmentSummary,
        (start, out): (usize, &mut Vec<u8>),
        limits: &SegmentLimits,
    ) {
        let (before, bytes) = (out.len(), summary.bytes);
        for RecordBatchRef { batch, .. } in run {
            assert_eq!(batch.first, summary.end, "record batches are consecutive");
            *summary = summary.with(batch);
        }
        let mut note_stored = |batch: &RecordBatch, out: &mut Vec<u8>| {
            let at = out.len() - batch.len;
            self.index.push(start + at, batch, self.synced, limits.extent_bytes);
            self.salt.add(&mut out[at..]);
        };
        let packed =
            limits.compresses.then(|| self.packer.pack(run, out, limits.is_copy)).flatten();
        let mut left = packed.inspect(|it| note_stored(it, out)).map_or(run, |_| &[]);
        while let Some(part @ [_, ..]) = left.split_off(..run_len(left, DELTA_RUN_BYTES)) {
            let packed = limits.compresses.then(|| pack_deltas(part, self.salt, out)).flatten();
            for plain in packed.inspect(|it| note_stored(it, out)).map_or(part, |_| &[]) {
                out.extend_from_slice(plain.bytes);
                note_stored(&plain.batch, out);
            }
        }
        summary.bytes = bytes + (out.len() - before) as u64;
    }
}

/// How many of the first record batches make a run: as many as it takes to reach `bytes`.
/// One that is packed already is a run by itself.
fn run_len(batches: &[RecordBatchRef], bytes: usize) -> usize {
    let sizes = batches.iter().scan(0, |sum, it| Some(std::mem::replace(sum, *sum + it.batch.len)));
    let len = sizes.take_while(|&before| before < bytes).count();
    batches[..len].iter().position(|it| it.batch.is_packed).map_or(len, |nth| nth.max(1))
}

/// The limits at which a new segment, or a new extent of the index, is started.
#[derive(Clone, Copy, Debug)]
pub struct SegmentLimits {
    pub bytes: u64,
    /// The longest time between a segment's first commit and its last.
    pub span: Duration,
    pub extent_bytes: usize,
    pub compresses: bool,
    /// Whether the record batches have been stored before, and were unpacked to be copied.
    pub is_copy: bool,
}

/// Writing.
impl EventSegment {
    /// An empty segment. The first [`Self::extend`] creates its file.
    pub fn new(file_id: FileId, time: Timestamp, salt: Salt) -> Self {
        let open = OpenState::new(Some(time), salt);
        let summary = SegmentSummary {
            end: file_id.first,
            last_commit_time: time,
            max_timestamp: Timestamp(0),
            bytes: 0,
            compacted: None,
        };
        Self::opened(file_id, summary, open)
    }

    pub fn closed(file_id: FileId, summary: SegmentSummary) -> Self {
        Self {
            file_id,
            summary,
            open: None,
            rebuilt: OnceLock::new(),
            first_quarter: OnceLock::new(),
        }
    }

    fn opened(file_id: FileId, summary: SegmentSummary, open: OpenState) -> Self {
        Self { open: Some(open.into()), ..Self::closed(file_id, summary) }
    }

    /// Recovers a segment that was open when the previous process ended. Returns `None` if no
    /// record batch of it is left.
    pub fn recover(disk: &dyn Disk, file_id: FileId, extent_bytes: usize) -> Result<Option<Self>> {
        let path = EventFileName::Open(file_id).path();
        let Some(file) = unless_damaged(disk.open(&path))? else { return Ok(None) };
        file.drop_cached(0)?;
        file.disable_read_ahead();
        let mut index = salvage_index(&*file, file_id)?;
        let synced = index.0.len();
        let salt = unless_damaged(read_header(&*file, &path, file_id))?.unwrap_or(Salt::LOST);
        if salt != Salt::LOST {
            extend_index(&*file, file_id, salt, &mut index, extent_bytes)?;
        }
        let Some(&Extent { end, last_commit_time, .. }) = index.0.last() else { return Ok(None) };
        let max_timestamp = index.0.iter().map(|it| it.max_timestamp).max().unwrap_or_default();
        let bytes = index.0.iter().map(|it| it.len as u64).sum();
        let compacted = recover_compacted(&*file, &index, salt)?;
        let summary = SegmentSummary { end, last_commit_time, max_timestamp, bytes, compacted };
        Ok(Some(Self::opened(
            file_id,
            summary,
            OpenState { index, synced, ..OpenState::new(None, salt) },
        )))
    }

    /// Whether `batch` is next in offset order and of the segment's origin, and the segment is within its limits.
    pub fn accepts(&self, batch: &RecordBatch, limits: &SegmentLimits) -> bool {
        (self.file_id.origin() == SegmentOrigin::Copy) == limits.is_copy
            && self.accepts_after(&self.summary, batch, limits)
    }

    /// The first run of `batches`, as far as the segment accepts it.
    fn accepted_run<'a>(
        &self,
        batches: &'a [RecordBatchRef<'a>],
        limits: &SegmentLimits,
    ) -> &'a [RecordBatchRef<'a>] {
        let mut summary = self.summary;
        let accepted = batches[..run_len(batches, limits.extent_bytes)].iter().take_while(|it| {
            let is_accepted = self.accepts_after(&summary, &it.batch, limits);
            summary = summary.with(&it.batch);
            is_accepted
        });
        &batches[..accepted.count()]
    }

    fn accepts_after(
        &self,
        summary: &SegmentSummary,
        batch: &RecordBatch,
        limits: &SegmentLimits,
    ) -> bool {
        self.open.as_ref().is_some_and(|open| {
            batch.first == summary.end
                && summary.bytes < limits.bytes
                && (summary.bytes == 0 || summary.compacted.is_some() == batch.compacted.is_some())
                && open.index.0.len() < ENTRIES_MAX
                && open
                    .first_commit_time
                    .is_some_and(|first_commit_time| batch.time <= first_commit_time + limits.span)
        })
    }

    /// Writes as many of `batches` as the segment accepts, and returns how many. After an error
    /// this value no longer matches the file, and the caller must discard it. An empty segment may be
    /// given a blank file that has its name already.
    pub fn extend(
        &mut self,
        directory: &EventDirectory,
        spare: Option<Box<dyn File>>,
        batches: &[RecordBatchRef],
        limits: &SegmentLimits,
    ) -> Result<usize> {
        let mut bytes = Vec::with_capacity(batches.iter().map(|it| it.bytes.len()).sum());
        let (start, mut count) = (self.next_write_position(), 0);
        let salt = self.open.as_ref().expect("only an open segment is extended").salt;
        while let run @ [_, ..] = self.accepted_run(&batches[count..], limits) {
            let open = self.open.as_mut().expect("only an open segment takes any");
            open.add_run(run, &mut self.summary, (start, &mut bytes), limits);
            count += run.len();
        }
        let (disk, path) = (&directory.disk, self.name().path());
        let write = |file: &dyn File| {
            let (end, sizes) = ((start + bytes.len()) as u64, (self.summary.bytes, limits.bytes));
            directory.allocate_ahead(self.file_id.log_id, file, end, sizes);
            file.write_at(start as u64, &bytes)
        };
        if start == BATCHES_AT {
            let file = spare.map_or_else(|| disk.create(&path), Ok)?;
            let written = file.write_at(0, &encode_header(self.file_id, salt));
            let written = written.and_then(|()| write(&*file));
            written.or_else(|error| disk.remove(&path).and(Err(error)))?;
        } else {
            // Remove what a failed write leaves. It would mislead recovery once a sync had moved
            // the write position past it.
            let file = disk.open(&path)?;
            write(&*file).or_else(|error| file.resize(start as u64).and(Err(error)))?;
        }
        Ok(count)
    }

    /// The segment's state after [`Self::sync`], or `None` if it has nothing to sync.
    pub fn as_synced(&self) -> Option<Self> {
        let open = self.open.as_deref().filter(|open| open.synced < open.index.0.len())?;
        let open = OpenState { synced: open.index.0.len(), ..open.clone() };
        Some(Self::opened(self.file_id, self.summary, open))
    }

    /// The segment's state once it takes no more record batches, so that it can be closed.
    pub fn as_finished(&self) -> Self {
        let mut finished = self.clone();
        finished.open.iter_mut().for_each(|open| open.first_commit_time = None);
        finished
    }

    /// The commit time of its first event, if it still takes record batches.
    pub fn first_commit_time(&self) -> Option<Timestamp> {
        self.open.as_ref()?.first_commit_time
    }

    pub fn is_closed(&self) -> bool {
        self.open.is_none()
    }

    /// Syncs the record batches, and then writes their index entries.
    pub fn sync(&self, disk: &dyn Disk) -> Result<()> {
        let file = disk.open(&self.name().path())?;
        file.sync()?;
        self.write_index(&*file, |open| open.synced)
    }

    /// Writes and syncs the whole index, and renames the file as closed. The segment must have been
    /// synced. The rename need not be durable, because recovery handles the old name too.
    pub fn close(&self, disk: &dyn Disk) -> Result<Self> {
        let (path, closed) = (self.name().path(), Self::closed(self.file_id, self.summary));
        let file = disk.open(&path)?;
        self.write_index(&*file, |_| 0)?;
        self.cut_slack(&*file)?;
        file.sync()?;
        disk.rename(&path, &closed.name().path())?;
        Ok(closed)
    }

    /// Frees the blocks that an open segment's file has after its last record batch. Returns their size.
    pub fn cut_slack(&self, file: &dyn File) -> Result<u64> {
        let Some(open) = &self.open else { return Ok(0) };
        let end = open.index.0.last().map_or(BATCHES_AT, Extent::after);
        let end = end.next_multiple_of(PAGE_BYTES) as u64;
        match file.size()?.saturating_sub(end) {
            0 => Ok(0),
            slack => file.shorten_gradually(end).map(|()| slack),
        }
    }

    /// Closes the segment at an earlier `end`. The later record batches stay in the file, and are
    /// never served.
    pub fn truncate(&self, disk: &dyn Disk, end: Offset) -> Result<Self> {
        // If its index cannot be written, the first read finds the same damage and rebuilds it.
        let whole = unless_damaged(self.close(disk))?.map_or(self.name(), |closed| closed.name());
        let shortened = Self::closed(self.file_id, SegmentSummary { end, ..self.summary });
        unless_damaged(disk.rename(&whole.path(), &shortened.name().path()))?;
        Ok(shortened)
    }

    /// Whether the segment is open but will get no more record batches. `is_followed` says whether
    /// another segment starts at its end.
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

    /// Reads the record batch that holds `from`, and as many more as fit in `max_bytes`. Returns
    /// them in contiguous slices, with the offset that follows them.
    pub fn read(
        &self,
        disk: &dyn Disk,
        from: Offset,
        max_bytes: usize,
    ) -> Result<(Vec<Bytes>, Offset)> {
        let (bytes, batches) = self.load(disk, |index| index.covering(from, max_bytes))?;
        let found = self.select(bytes, batches, from, max_bytes);
        if found.0.is_empty() { Err(self.damage(BATCHES_AT)) } else { Ok(found) }
    }

    /// Verifies about `max_bytes` from `from` on, and unpacks nothing. Returns how many bytes it read,
    /// and the offset after them.
    pub fn verify(
        &self,
        disk: &dyn Disk,
        from: Offset,
        max_bytes: usize,
    ) -> Result<(usize, Offset)> {
        let (bytes, batches) = self.load(disk, |index| index.covering(from, max_bytes))?;
        let (_, last) = batches.last().ok_or_else(|| self.damage(INDEX_AT))?;
        Ok((bytes.len(), last.end().min(self.summary.end)))
    }

    /// Like [`Self::read`], for a segment that is known to be damaged. It returns the valid record
    /// batches that run without a gap from `from`, or `None` if the first is lost.
    pub fn salvage(
        &self,
        disk: &dyn Disk,
        from: Offset,
        max_bytes: usize,
        extent_bytes: usize,
    ) -> Option<(Vec<Bytes>, Offset)> {
        let (file, salt, index) = self.open_damaged(disk, from, extent_bytes)?;
        let (mut bytes, mut batches) = (Vec::new(), Vec::new());
        for extent in index.covering(from, max_bytes) {
            let stored = file.salvage(extent.at as u64, extent.len).ok()?;
            let (more, valid) = salvage_extent(stored, extent, salt);
            batches.extend(valid.into_iter().map(|(at, batch)| (bytes.len() + at, batch)));
            bytes.extend(more);
        }
        batches.iter().for_each(|&(at, _)| Salt::remove(&mut bytes[at..]));
        Some(self.select(bytes.into(), batches, from, max_bytes)).filter(|&(_, next)| next > from)
    }

    /// The offsets that [`Self::salvage`] can give, but for those that are stale by `purged_to`. It
    /// reads the whole file.
    pub fn salvageable(
        &self,
        disk: &dyn Disk,
        purged_to: Offset,
        extent_bytes: usize,
    ) -> Vec<Range<Offset>> {
        let (last, mut found) = (Offset(self.summary.end.0 - 1), Vec::<Range<Offset>>::new());
        let Some((file, salt, index)) = self.open_damaged(disk, last, extent_bytes) else {
            return found;
        };
        for extent in &index.0 {
            let bytes = file.salvage(extent.at as u64, extent.len).unwrap_or_default();
            let (bytes, valid) = salvage_extent(bytes, extent, salt);
            let valid = unpacked_headers(bytes, valid);
            for batch in valid.filter(|it| it.first <= last && !is_stale(it, purged_to)) {
                let before = found.pop_if(|it| it.end == batch.first);
                let start = before.map_or(batch.first, |it| it.start);
                found.push(start..batch.end().min(self.summary.end));
            }
        }
        found
    }

    /// Opens the file of a damaged segment. Its index is rebuilt if it does not reach to `from`.
    fn open_damaged(
        &self,
        disk: &dyn Disk,
        from: Offset,
        extent_bytes: usize,
    ) -> Option<(Box<dyn File>, Salt, Cow<'_, SparseIndex>)> {
        let path = self.name().path();
        let file = disk.open(&path).ok()?;
        file.disable_read_ahead();
        let stored = salvage_index(&*file, self.file_id).ok()?;
        // The index's checksums are seeded with the file ID, so a valid index identifies the file
        // even if the header is damaged.
        let salt = read_header(&*file, &path, self.file_id).unwrap_or(Salt::LOST);
        if stored.0.is_empty() && salt == Salt::LOST {
            return None;
        }
        let index = match &self.open {
            Some(open) => Cow::Borrowed(&open.index),
            None if stored.0.last().is_some_and(|last| from < last.end) => Cow::Owned(stored),
            None => Cow::Borrowed(&**self.rebuilt.get_or_init(|| {
                let mut index = stored;
                // After an error the index keeps the entries that it had.
                _ = extend_index(&*file, self.file_id, salt, &mut index, extent_bytes);
                index.into()
            })),
        };
        Some((file, salt, index))
    }

    /// Slices out the record batches that a read returns, stopping at the first gap in offsets.
    fn select(
        &self,
        bytes: Bytes,
        batches: Vec<LocatedBatch>,
        from: Offset,
        max_bytes: usize,
    ) -> (Vec<Bytes>, Offset) {
        let (bytes, batches) = unpack(bytes, batches, from, max_bytes);
        let (mut ranges, mut total, mut last) = (Vec::<Range<usize>>::new(), 0, None);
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
            (next, last) = (batch.end(), Some(batch));
        }
        let mut slices: Vec<_> = ranges.into_iter().map(|range| bytes.slice(range)).collect();
        // A truncation may have ended the segment in the middle of a compacted record batch.
        if let Some((last, mut slice)) = last.zip(slices.pop_if(|_| next > self.summary.end)) {
            let whole = slice.split_off(slice.len() - last.len);
            let clipped = kore_records::clip(whole, self.offsets()).expect("a replica encoded it");
            slices.extend([slice, clipped].into_iter().filter(|it| !it.is_empty()));
        }
        (slices, next.min(self.summary.end))
    }

    /// The first record batch that reaches past `from`, and has a commit time at or after `time`. Its
    /// last must be such a one. It comes with the offset of its first event, if it has any.
    pub fn batch_at(
        &self,
        disk: &dyn Disk,
        time: Timestamp,
        from: Offset,
    ) -> Result<(RecordBatch, Option<Offset>)> {
        let (bytes, mut batches) = self.load(disk, |index| index.first_at_time(time, from))?;
        batches.retain(|(_, batch)| time <= batch.time && from < batch.end());
        batches.truncate(1);
        let (bytes, batches) = unpack(bytes, batches, from, usize::MAX);
        let found = batches.iter().find(|(_, batch)| from < batch.end() && time <= batch.time);
        let &(at, batch) = found.ok_or_else(|| self.damage(INDEX_AT))?;
        let first = kore_records::decode(bytes.slice(at..at + batch.len)).next().transpose();
        Ok((batch, first.map_err(|_| self.damage(INDEX_AT))?.map(|it| it.offset)))
    }

    /// The first offset from `from` on that its index does not show to be older than `timestamp`.
    pub fn skip_older(
        &self,
        disk: &dyn Disk,
        from: Offset,
        timestamp: Timestamp,
    ) -> Result<Offset> {
        let extents = self.extents(disk)?;
        let older = extents.iter().take_while(|it| it.end <= from || it.max_timestamp < timestamp);
        Ok(older.last().map_or(from, |it| it.end.clamp(from, self.summary.end)))
    }

    /// The end offset and the last commit time of about the first quarter of its bytes.
    pub fn first_quarter(&self, disk: &dyn Disk) -> Result<Option<(Offset, Timestamp)>> {
        let find = |extents: &[Extent]| {
            let mut bytes = 0;
            let last = extents.iter().find(|it| {
                bytes += it.len as u64;
                bytes >= self.summary.bytes / 4
            });
            last.map(|it| (it.end, it.last_commit_time))
        };
        match (&self.open, self.first_quarter.get()) {
            (Some(open), _) => Ok(find(&open.index.0)),
            (None, Some(&known)) => Ok(known),
            (None, None) => {
                self.extents(disk).map(|it| *self.first_quarter.get_or_init(|| find(&it)))
            }
        }
    }

    /// The entries of its index. A damaged index ends early, and so shows nothing of the rest.
    pub fn extents(&self, disk: &dyn Disk) -> Result<Vec<Extent>> {
        Ok(match &self.open {
            Some(open) => open.index.0.clone(),
            None => read_index(&*disk.open(&self.name().path())?, self.file_id)?.0,
        })
    }

    /// The size of as much as is known to end by `end`, with no read of the file.
    pub fn bytes_before(&self, end: Offset) -> u64 {
        if self.summary.end <= end {
            return self.summary.bytes;
        }
        let extents = self.open.iter().flat_map(|it| &it.index.0);
        extents.take_while(|it| it.end <= end).map(|it| it.len as u64).sum()
    }

    /// What its events from `from` on take, by extent. It reads the extent that `from` divides, if any.
    /// A compressed run that `from` divides counts as nothing, since nothing says what its parts take.
    pub fn sizes_from(&self, disk: &dyn Disk, from: Offset) -> Result<Vec<SizedRange>> {
        let (extents, mut sizes) = (self.extents(disk)?, Vec::new());
        if extents.last().is_none_or(|it| it.end < self.summary.end) {
            return Err(self.damage(INDEX_AT));
        }
        for extent in extents.iter().filter(|it| from < it.end && it.first < self.summary.end) {
            let mut bytes = extent.len as u64;
            if extent.first < from {
                let (_, batches) = self.load(disk, |index| index.covering(from, 0))?;
                let whole = batches.iter().filter(|(_, it)| from <= it.first);
                bytes = whole.map(|(_, it)| it.len as u64).sum();
            }
            sizes.push(SizedRange { end: extent.end.min(self.summary.end), bytes: bytes.max(1) });
        }
        Ok(sizes)
    }

    /// Reads and verifies the extents that `choose` picks. Returns their bytes, and the position of
    /// each record batch in them.
    fn load(
        &self,
        disk: &dyn Disk,
        choose: impl FnOnce(&SparseIndex) -> &[Extent],
    ) -> Result<(Bytes, Vec<LocatedBatch>)> {
        let path = self.name().path();
        let file = disk.open(&path)?;
        // With read-ahead the kernel would read megabytes at once, and the log's flushes would
        // queue behind them.
        file.disable_read_ahead();
        let index = match &self.open {
            Some(open) => Cow::Borrowed(&open.index),
            None => Cow::Owned(read_index(&*file, self.file_id)?),
        };
        let extents = choose(&index);
        let (first, last) = extents.first().zip(extents.last()).ok_or(self.damage(INDEX_AT))?;
        let mut bytes = file.read(first.at as u64, last.after() - first.at)?;
        // The header is read last, because the file may have become another segment since it was opened.
        let salt = read_header(&*file, &path, self.file_id)?;
        let mut batches = Vec::new();
        for extent in extents {
            let (mut at, mut next) = (extent.at - first.at, extent.first);
            while next < extent.end {
                let batch = bytes.get(at..).and_then(|rest| salt.verify(rest, next));
                let batch = batch.ok_or_else(|| self.damage(first.at + at))?;
                Salt::remove(&mut bytes[at..]);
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

/// A segment that is written whole, and counts only once it is closed. Dropping it deletes it.
#[derive(Debug)]
pub struct DraftSegment {
    directory: Arc<EventDirectory>,
    file_id: FileId,
    summary: SegmentSummary,
    open: Box<OpenState>,
    /// It doubles whenever the index is full.
    extent_bytes: usize,
}

impl DraftSegment {
    pub fn create(directory: &Arc<EventDirectory>, file_id: FileId) -> Result<Self> {
        let salt = *directory.salt.lock();
        let summary = EventSegment::new(file_id, Timestamp(0), salt).summary;
        let open = OpenState::new(None, salt).into();
        let extent_bytes = directory.config.extent_bytes;
        let draft = Self { directory: directory.clone(), file_id, summary, open, extent_bytes };
        let file = directory.disk.create(&draft.path())?;
        file.write_at(0, &encode_header(file_id, salt)).map(|()| draft)
    }

    /// Appends whole record batches, which must follow those that it has.
    ///
    /// A draft takes all the events of the segments that it replaces, which may be a thousand times
    /// their size. So it tries every run, and compresses against the setting once it is oversized.
    /// Otherwise it could fill the disk, or overflow the 32 bits that the index has for a position.
    pub fn append(&mut self, plain: &[u8], limits: &SegmentLimits) -> Result<()> {
        let (start, mut bytes) = (BATCHES_AT + self.summary.bytes as usize, Vec::new());
        let mut batches = &Vec::from_iter(batches_in(plain))[..];
        while let Some(run @ [_, ..]) = batches.split_off(..run_len(batches, limits.extent_bytes)) {
            if self.open.index.0.len() == ENTRIES_MAX {
                self.open.index.halve();
                self.extent_bytes *= 2;
            }
            let is_oversized = self.summary.bytes / 2 > self.directory.config.segment_bytes;
            let compresses = limits.compresses || is_oversized;
            let limits = SegmentLimits {
                compresses,
                is_copy: true,
                extent_bytes: self.extent_bytes,
                ..*limits
            };
            self.open.add_run(run, &mut self.summary, (start, &mut bytes), &limits);
        }
        self.directory.disk.open(&self.path())?.write_at(start as u64, &bytes)
    }

    /// Writes the index, and syncs the file.
    pub fn sync(&self) -> Result<()> {
        let file = self.directory.disk.open(&self.path())?;
        file.write_at(INDEX_AT as u64, &self.open.index.encode(&encode_file_id(self.file_id)))?;
        file.sync()
    }

    /// Renames the synced file as a closed segment.
    pub fn close(self) -> Result<EventSegment> {
        let closed = EventSegment::closed(self.file_id, self.summary);
        self.directory.disk.rename(&self.path(), &closed.name().path()).map(|()| closed)
    }

    fn path(&self) -> String {
        EventFileName::Draft(self.file_id).path()
    }
}

impl Drop for DraftSegment {
    fn drop(&mut self) {
        // If this fails, the next startup deletes it.
        _ = self.directory.remove([EventFileName::Draft(self.file_id)]);
    }
}

impl SegmentSummary {
    /// The summary after one more record batch.
    fn with(self, batch: &RecordBatch) -> Self {
        Self {
            end: batch.end(),
            last_commit_time: batch.time,
            max_timestamp: batch.max_timestamp.max(self.max_timestamp),
            bytes: self.bytes + batch.len as u64,
            compacted: CompactedSegment::with(self.compacted, batch),
        }
    }
}

/// Finds out how an open segment was compacted. Only a backfill makes such a segment, so this
/// seldom reads more than one extent.
fn recover_compacted(
    file: &dyn File,
    index: &SparseIndex,
    salt: Salt,
) -> Result<Option<CompactedSegment>> {
    let mut compacted = None;
    for extent in &index.0 {
        let bytes = file.salvage(extent.at as u64, extent.len)?;
        let (bytes, valid) = salvage_extent(bytes, extent, salt);
        for batch in unpacked_headers(bytes, valid) {
            compacted = CompactedSegment::with(compacted, &batch);
            if compacted.is_none() {
                return Ok(None);
            }
        }
    }
    Ok(compacted)
}

fn encode_file_id(file_id: FileId) -> Vec<u8> {
    postcard::to_io(&file_id, Vec::new()).expect("memory has no limit")
}

fn encode_header(file_id: FileId, salt: Salt) -> Vec<u8> {
    let mut header = encode_file_id(file_id);
    salt.encode(&mut header);
    checksummed::encode(&header)
}

/// Checks that the header is that of this file, and returns its salt.
fn read_header(file: &dyn File, path: &str, file_id: FileId) -> Result<Salt> {
    let page = file.read(0, PAGE_BYTES)?;
    let header = checksummed::decode(path, &page)?;
    let rest = header.and_then(|it| it.strip_prefix(&encode_file_id(file_id)[..]));
    rest.and_then(Salt::decode).ok_or_else(|| Error::Corrupt { path: path.into(), at: 0 })
}

fn read_index(file: &dyn File, file_id: FileId) -> Result<SparseIndex> {
    let bytes = file.read(INDEX_AT as u64, BATCHES_AT - INDEX_AT)?;
    Ok(SparseIndex::decode(&encode_file_id(file_id), file_id.first, &bytes))
}

/// Reads the index up to its first damaged or unreadable entry.
fn salvage_index(file: &dyn File, file_id: FileId) -> Result<SparseIndex> {
    let bytes = file.salvage(INDEX_AT as u64, BATCHES_AT - INDEX_AT)?;
    Ok(SparseIndex::decode(&encode_file_id(file_id), file_id.first, &bytes))
}

/// Adds to `index` the record batches that follow its last entry, as far as they are whole.
fn extend_index(
    file: &dyn File,
    file_id: FileId,
    salt: Salt,
    index: &mut SparseIndex,
    extent_bytes: usize,
) -> Result<()> {
    let synced_extents = index.0.len();
    let (start, mut next) =
        index.0.last().map_or((BATCHES_AT, file_id.first), |last| (last.after(), last.end));
    // The file may go on with many megabytes of zeroes, so it is read only as far as it is needed.
    let (size, mut rest) = (file.size()? as usize, Vec::new());
    let read_to = |rest: &mut Vec<u8>, end: usize| -> Result<()> {
        let from = start + rest.len();
        if from < end.min(size) {
            let len = (end - from).max(rest.len()).max(extent_bytes).min(size - from);
            rest.extend(file.salvage(from as u64, len)?);
        }
        Ok(())
    };
    let find = |rest: &mut Vec<u8>, at: usize, next| -> Result<Option<LocatedBatch>> {
        read_to(rest, at + RecordBatch::HEADER_BYTES)?;
        let header = rest.get(at - start..).and_then(|it| salt.peek(it));
        let Some(header) = header.filter(|it| it.first == next) else { return Ok(None) };
        read_to(rest, at + header.len)?;
        Ok(salt.verify(&rest[at - start..], next).map(|batch| (at, batch)))
    };
    // After a sync, the rest of the page is left empty. If it is not, a record batch was torn there,
    // and the next page may begin with one that its producer forged.
    let find_on_next_page = |rest: &mut Vec<u8>, at: usize, next| {
        let page = at.next_multiple_of(PAGE_BYTES);
        let is_empty = |rest: &[u8]| rest[at - start..page - start].iter().all(|&byte| byte == 0);
        Ok(find(rest, page, next)?.filter(|_| is_empty(rest) || salt.is_secret()))
    };
    let mut at = start;
    while let Some((found, batch)) = match find(&mut rest, at, next)? {
        None => find_on_next_page(&mut rest, at, next)?,
        found => found,
    } && index.push(found, &batch, synced_extents, extent_bytes)
    {
        (at, next) = (found + batch.len, batch.end());
    }
    Ok(())
}
