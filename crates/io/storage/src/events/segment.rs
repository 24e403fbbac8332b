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

use super::index::{ENTRIES_MAX, ENTRY_BYTES, Extent, Index};
use super::file_name::{Label, Name, Summary};
use super::record_set::Held;
use super::salvage::{Placed, sound_batches};
use crate::error::unless_damaged;
use crate::checksummed::{seal, unseal};
use crate::{Disk, Error, File, Result};

const PAGE_BYTES: usize = 4096;
const INDEX_AT: usize = PAGE_BYTES;
const BATCHES_AT: usize = INDEX_AT + ENTRIES_MAX * ENTRY_BYTES;

#[derive(Clone, Debug)]
pub struct Segment {
    pub label: Label,
    pub summary: Summary,
    open: Option<Box<Open>>,
    /// In the place of a damaged index on disk. It is made once, by reading the file through.
    rebuilt: OnceLock<Box<Index>>,
}

#[derive(Clone, Debug)]
struct Open {
    index: Index,
    /// How many extents the last sync took in.
    synced: usize,
    /// The time of its first event. `None` if it was found at a start.
    begun: Option<Timestamp>,
}

/// When a segment or an extent takes no more.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub bytes: u64,
    pub span: Duration,
    pub extent_bytes: usize,
}

/// Writing.
impl Segment {
    /// Its file is made by the first [`Self::extend`].
    pub fn new(label: Label, time: Timestamp) -> Self {
        let open = Open { index: Index::default(), synced: 0, begun: Some(time) };
        let summary =
            Summary { end: label.first, latest: time, max_timestamp: Timestamp(0), bytes: 0 };
        Self::opened(label, summary, open)
    }

    pub fn closed(label: Label, summary: Summary) -> Self {
        Self { label, summary, open: None, rebuilt: OnceLock::new() }
    }

    fn opened(label: Label, summary: Summary, open: Open) -> Self {
        Self { open: Some(open.into()), ..Self::closed(label, summary) }
    }

    /// What a crash has left of an open segment, which may be nothing.
    pub fn recover(disk: &dyn Disk, label: Label, extent_bytes: usize) -> Result<Option<Self>> {
        let path = Name::Open(label).path();
        let Some(file) = unless_damaged(disk.open(&path))? else { return Ok(None) };
        let mut index = salvage_index(&*file, label)?;
        let synced = index.0.len();
        if unless_damaged(has_header(&*file, &path, label))? == Some(true) {
            index_the_rest(&*file, label, &mut index, extent_bytes)?;
        }
        let Some(&Extent { end, latest, .. }) = index.0.last() else { return Ok(None) };
        let max_timestamp = index.0.iter().map(|it| it.max_timestamp).max().unwrap_or_default();
        let bytes = index.0.iter().map(|it| it.len as u64).sum();
        let summary = Summary { end, latest, max_timestamp, bytes };
        Ok(Some(Self::opened(label, summary, Open { index, synced, begun: None })))
    }

    pub fn takes(&self, batch: &RecordBatch, shape: &Shape) -> bool {
        self.open.as_ref().is_some_and(|open| {
            batch.first == self.summary.end
                && self.summary.bytes < shape.bytes
                && open.index.0.len() < ENTRIES_MAX
                && open.begun.is_some_and(|begun| batch.time <= begun + shape.span)
        })
    }

    /// Writes as many as it takes, and says how many. After an error, use an earlier copy.
    pub fn extend(&mut self, disk: &dyn Disk, batches: &[Held], shape: &Shape) -> Result<usize> {
        let mut bytes = Vec::with_capacity(batches.iter().map(|held| held.bytes.len()).sum());
        let (start, mut count) = (self.next_place(), 0);
        while let Some(Held { batch, bytes: more }) = batches.get(count)
            && self.takes(batch, shape)
        {
            let open = self.open.as_mut().expect("only an open segment takes any");
            open.index.push(start + bytes.len(), batch, open.synced, shape.extent_bytes);
            let total = self.summary.bytes + batch.len as u64;
            let max_timestamp = batch.max_timestamp.max(self.summary.max_timestamp);
            self.summary =
                Summary { end: batch.end(), latest: batch.time, max_timestamp, bytes: total };
            bytes.extend_from_slice(more);
            count += 1;
        }
        let path = self.name().path();
        if start == BATCHES_AT {
            let file = disk.create(&path)?;
            let written = file.write_at(0, &seal(&label_bytes(self.label)));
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
        let open = Open { synced: open.index.0.len(), ..open.clone() };
        Some(Self::opened(self.label, self.summary, open))
    }

    pub fn sync(&self, disk: &dyn Disk) -> Result<()> {
        let file = disk.open(&self.name().path())?;
        file.sync()?;
        self.write_index(&*file, |open| open.synced)
    }

    /// It must have been synced. The new name need not be, as the old one serves as well.
    pub fn close(&self, disk: &dyn Disk) -> Result<Self> {
        let (path, closed) = (self.name().path(), Self::closed(self.label, self.summary));
        let file = disk.open(&path)?;
        self.write_index(&*file, |_| 0)?;
        file.sync()?;
        disk.rename(&path, &closed.name().path())?;
        Ok(closed)
    }

    /// Closes it at an earlier `end`. The rest stays in the file, and is never served.
    pub fn cut(&self, disk: &dyn Disk, end: Offset) -> Result<Self> {
        // If its index cannot be written, the first read finds the same damage and rebuilds it.
        let whole = unless_damaged(self.close(disk))?.map_or(self.name(), |closed| closed.name());
        let cut = Self::closed(self.label, Summary { end, ..self.summary });
        unless_damaged(disk.rename(&whole.path(), &cut.name().path()))?;
        Ok(cut)
    }

    /// Whether it is open for nothing, given whether another segment follows it directly.
    pub fn is_finished(&self, is_followed: bool) -> bool {
        self.open.as_ref().is_some_and(|open| is_followed || open.begun.is_none())
    }

    fn write_index(&self, file: &dyn File, from: impl FnOnce(&Open) -> usize) -> Result<()> {
        let Some(open) = &self.open else { return Ok(()) };
        let (bytes, from) = (open.index.encode(&label_bytes(self.label)), from(open) * ENTRY_BYTES);
        file.write_at((INDEX_AT + from) as u64, &bytes[from..])
    }

    fn next_place(&self) -> usize {
        let Some(Open { index, synced, .. }) = self.open.as_deref() else { return BATCHES_AT };
        let after = index.0.last().map_or(BATCHES_AT, Extent::after);
        if *synced == index.0.len() { after.next_multiple_of(PAGE_BYTES) } else { after }
    }
}

/// Reading.
impl Segment {
    pub fn name(&self) -> Name {
        match self.open {
            Some(_) => Name::Open(self.label),
            None => Name::Closed(self.label, self.summary),
        }
    }

    pub fn offsets(&self) -> Range<Offset> {
        self.label.first..self.summary.end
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
        file.forgo_read_ahead();
        let stored = salvage_index(&*file, self.label).ok()?;
        // The checksums of the index are seeded with the label, so it too shows whose file this is.
        if stored.0.is_empty() && !has_header(&*file, &path, self.label).ok()? {
            return None;
        }
        let index = match &self.open {
            Some(open) => &open.index,
            None if stored.0.last().is_some_and(|last| from < last.end) => &stored,
            None => self.rebuilt.get_or_init(|| {
                let mut index = stored.clone();
                // After an error, it is as long as it was.
                _ = index_the_rest(&*file, self.label, &mut index, extent_bytes);
                index.into()
            }),
        };
        let extents = index.covering(from, max_bytes);
        let (start, end) = (extents.first()?.at, extents.last()?.after());
        let bytes = Bytes::from(file.salvage(start as u64, end - start).ok()?);
        let batches = extents.iter().flat_map(|extent| {
            let skip = extent.at - start;
            let sound = sound_batches(bytes.get(skip..).unwrap_or_default(), extent);
            sound.into_iter().map(move |(at, batch)| (skip + at, batch))
        });
        Some(self.select(&bytes, batches, from, max_bytes)).filter(|&(_, next)| next > from)
    }

    /// The runs of a read, up to the first gap in `batches`.
    fn select(
        &self,
        bytes: &Bytes,
        batches: impl IntoIterator<Item = Placed>,
        from: Offset,
        max_bytes: usize,
    ) -> (Vec<Bytes>, Offset) {
        let (mut runs, mut total) = (Vec::<Range<usize>>::new(), 0);
        // A scrub may ask from within the hole that comes before the segment.
        let mut next = from.max(self.label.first);
        let is_wanted = |batch: &RecordBatch| from < batch.end() && batch.first < self.summary.end;
        for (at, batch) in batches.into_iter().filter(|(_, batch)| is_wanted(batch)) {
            total += batch.len;
            match runs.last_mut() {
                _ if batch.first > next => break,
                Some(_) if total > max_bytes => break,
                Some(run) if run.end == at => run.end += batch.len,
                _ => runs.push(at..at + batch.len),
            }
            next = batch.end();
        }
        (runs.into_iter().map(|run| bytes.slice(run)).collect(), next)
    }

    /// Its first event at or after `time`, which must not be past its latest.
    pub fn offset_at(&self, disk: &dyn Disk, time: Timestamp) -> Result<Offset> {
        let (_, batches) = self.load(disk, |index| index.reaching(time))?;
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
            None => Cow::Owned(read_index(&*disk.open(&self.name().path())?, self.label)?),
        };
        // A damaged index ends early, and so shows nothing of the rest.
        let older = index.0.iter().take_while(|it| it.end <= from || it.max_timestamp < timestamp);
        Ok(older.last().map_or(from, |it| it.end.clamp(from, self.summary.end)))
    }

    /// The bytes of some extents, and the place in them of each record batch.
    fn load(
        &self,
        disk: &dyn Disk,
        choose: impl FnOnce(&Index) -> &[Extent],
    ) -> Result<(Bytes, Vec<Placed>)> {
        let path = self.name().path();
        let file = disk.open(&path)?;
        // The kernel would read megabytes at once, and the log's flushes would wait behind them.
        file.forgo_read_ahead();
        if !has_header(&*file, &path, self.label)? {
            return Err(self.damage(0));
        }
        let index = match &self.open {
            Some(open) => Cow::Borrowed(&open.index),
            None => Cow::Owned(read_index(&*file, self.label)?),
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

fn label_bytes(label: Label) -> Vec<u8> {
    postcard::to_io(&label, Vec::new()).expect("memory has no limit")
}

fn has_header(file: &dyn File, path: &str, label: Label) -> Result<bool> {
    Ok(unseal(path, &file.read(0, PAGE_BYTES)?)? == Some(&label_bytes(label)))
}

fn read_index(file: &dyn File, label: Label) -> Result<Index> {
    let bytes = file.read(INDEX_AT as u64, BATCHES_AT - INDEX_AT)?;
    Ok(Index::decode(&label_bytes(label), label.first, &bytes))
}

/// As many entries as come before any damage.
fn salvage_index(file: &dyn File, label: Label) -> Result<Index> {
    let bytes = file.salvage(INDEX_AT as u64, BATCHES_AT - INDEX_AT)?;
    Ok(Index::decode(&label_bytes(label), label.first, &bytes))
}

/// Adds to `index` the record batches that follow its last entry, as far as they are whole.
fn index_the_rest(
    file: &dyn File,
    label: Label,
    index: &mut Index,
    extent_bytes: usize,
) -> Result<()> {
    let fixed = index.0.len();
    let (start, mut next) =
        index.0.last().map_or((BATCHES_AT, label.first), |last| (last.after(), last.end));
    let rest = file.salvage(start as u64, (file.size()? as usize).saturating_sub(start))?;
    let find = |at: usize, next| Some((at, verify(rest.get(at - start..)?, next)?));
    let mut at = start;
    while let Some((found, batch)) =
        find(at, next).or_else(|| find(at.next_multiple_of(PAGE_BYTES), next))
        && index.push(found, &batch, fixed, extent_bytes)
    {
        (at, next) = (found + batch.len, batch.end());
    }
    Ok(())
}
