//! Finds where the log ends, and tells a torn tail from damage.
//!
//! Each block records how far the log was synced when its flush began. If the scan stops somewhere,
//! and a later block says that the log was synced *past* that point, then synced data has been
//! lost: the log is damaged. It is also damaged if a segment is missing, short or misnamed, if the
//! scan stops at an unreadable block, which may have held anything, or if it stops before the
//! position that the [`synced`] file records.
//!
//! Anything else after the tail is what a crash left of the flushes in flight. Those leftovers
//! never come to look like damage later, because the tail only advances.
//!
//! The leftovers may include an *orphan*: a complete flush that follows a torn one. If the torn
//! flush's chunks were flushed again in the same place, the orphan would become valid. So recovery
//! zeroes its first sector.
//!
//! A crash during recovery leaves a log that recovers to the same prefix, and that is still marked
//! as damaged if it was. See `journal/write-ahead-log.md`.

use std::sync::Arc;

use super::block::BlockAddress;
use super::manifest::WalManifest;
use super::scan::{BlockReader, FlushBoundary, FlushScanner};
use super::segment::{self, DIRECTORY, HEADER_BYTES, IO_STEP_BYTES, WalSegment};
use super::segment_pool::{DRAFT, SeedDigests};
use super::synced;
use crate::error::{unless_damaged, unless_full};
use crate::{Disk, Error, File, Result};

/// Marks the name of a file that recovery has set aside, out of the log, because of damage.
pub const SET_ASIDE_MARKER: &str = ".damaged-";

/// Recovers the log, and returns its manifest, its segments' seed digests and its tail. Everything
/// before the tail is durable.
pub fn recover(disk: &Arc<dyn Disk>) -> Result<(WalManifest, SeedDigests, FlushBoundary)> {
    disk.create_directory(DIRECTORY)?;
    let present = segment::list(&**disk)?;
    for &number in &present {
        let file = unless_damaged(disk.open(&segment::path(number)))?;
        file.map_or(Ok(()), |it| it.drop_cached(0))?;
    }
    let saved = match WalManifest::read(&**disk) {
        Err(error) if error.is_damage() => {
            Some(WalManifest { damaged: true, ..WalManifest::default() })
        }
        read => read?,
    };
    let unlisted = WalManifest { damaged: !present.is_empty(), ..WalManifest::default() };
    let mut manifest = saved.clone().unwrap_or(unlisted);
    // A segment gets its name before the manifest lists it, and a crash may have come in between.
    let end = present.last().map_or(0, |last| last.saturating_add(1));
    manifest.segments.end = manifest.segments.end.max(end);

    let mut scan = FlushScanner::new(disk.clone(), &manifest);
    let (mut last_flush, mut seed_digests) = (None, SeedDigests::new());
    let is_unreadable = loop {
        let start = scan.cursor.next;
        match scan.next_flush() {
            Ok(Some(_)) => last_flush = Some(start),
            Ok(None) => break false,
            Err(Error::Unreadable { .. }) => break true,
            Err(error) => return Err(error),
        }
        seed_digests.entry(scan.cursor.next.segment).or_insert(scan.cursor.digest);
    };
    if let Some(start) = last_flush {
        // The previous process may have died between writing the last flush and syncing it.
        disk.open(&segment::path(start.segment))?.sync()?;
    }

    let tail = scan.cursor.next;
    let recorded = synced::read(&**disk)?;
    let is_short = recorded > Some(tail.position());
    if !is_unreadable
        && !is_short
        && let Some(beyond) = inspect_beyond_tail(&**disk, tail, manifest.segments.end)?
    {
        zero_orphans(&**disk, tail.segment, &beyond.orphans)?;
        for from in beyond.unreadable {
            if let Some(segment) = WalSegment::open(&**disk, from.segment)? {
                unless_full(replace(&**disk, &segment, from, None))?;
            }
        }
        if saved.is_none() {
            manifest.write(&**disk)?;
        } else if saved.as_ref() != Some(&manifest) {
            unless_full(manifest.write(&**disk))?;
        }
    } else {
        manifest.damaged = true;
        manifest.write(&**disk)?;
        let kept = WalSegment::open(&**disk, tail.segment)?;
        manifest.segments.end = tail.segment + u32::from(kept.is_some());
        set_aside_unlisted(&**disk, &manifest)?;
        kept.map_or(Ok(()), |segment| zero_from_tail(&**disk, &segment, tail))?;
        manifest.write(&**disk)?;
    }
    // The manifest has any damage by now, so the record may go back.
    match recorded {
        None => unless_full(synced::create(&**disk, tail.position()))?,
        Some(_) if is_short => synced::write(&**disk, tail.position())?,
        Some(_) => {}
    }
    Ok((manifest, seed_digests, scan.cursor))
}

/// Deletes every file that recovery has set aside.
pub fn delete_set_aside(disk: &dyn Disk) -> Result<()> {
    for name in disk.list(DIRECTORY)?.iter().filter(|name| name.contains(SET_ASIDE_MARKER)) {
        disk.remove(&format!("{DIRECTORY}/{name}"))?;
    }
    disk.sync_directory(DIRECTORY)
}

/// What lies beyond the tail of an intact log.
struct BeyondTail {
    /// Where the orphans begin.
    orphans: Vec<BlockAddress>,
    /// The first unused block of each segment that has a bad sector after it.
    unreadable: Vec<BlockAddress>,
}

/// Examines every block after the tail. Returns `None` if they show that the log is damaged.
fn inspect_beyond_tail(
    disk: &dyn Disk,
    tail: BlockAddress,
    end: u32,
) -> Result<Option<BeyondTail>> {
    let (mut orphans, mut unreadable, mut synced) = (Vec::new(), Vec::new(), tail);
    for number in tail.segment..end {
        let Some(mut blocks) = BlockReader::open(disk, number)?.filter(|it| !it.is_short()) else {
            return Ok(None);
        };
        let from = tail.max(segment::start(number));
        let is_readable = blocks.for_each_valid(from, |address, trailer| {
            synced = synced.max(BlockAddress { block: trailer.synced, ..address });
            if address.block == trailer.first && address > tail {
                orphans.push(address);
            }
        })?;
        if !is_readable {
            unreadable.push(from);
        }
    }
    Ok((synced == tail).then_some(BeyondTail { orphans, unreadable }))
}

/// Zeroes the first sector of each orphan. It syncs even if there are none, since an earlier
/// recovery may have died just before its sync.
fn zero_orphans(disk: &dyn Disk, number: u32, orphans: &[BlockAddress]) -> Result<()> {
    let Some(WalSegment { file, .. }) = WalSegment::open(disk, number)? else { return Ok(()) };
    for start in orphans.iter().map(|orphan| orphan.offset()) {
        segment::write_zeroes(&*file, start..start + disk.sector_bytes() as u64)?;
    }
    file.sync()
}

/// Sets a copy of the segment aside, and then zeroes the segment from the tail on.
fn zero_from_tail(disk: &dyn Disk, segment: &WalSegment, tail: BlockAddress) -> Result<()> {
    let WalSegment { header, file } = segment;
    let aside = aside_path(disk, tail.segment)?;
    let is_readable = copy(&**file, &*disk.create(&aside)?)?;
    disk.sync_directory(DIRECTORY)?;
    if !is_readable {
        return replace(disk, segment, tail, Some(&aside));
    }
    segment::write_zeroes(&**file, tail.offset()..header.size.max(file.size()?))?;
    file.sync()
}

/// Replaces the segment with a new file that holds its blocks before `end`. A bad sector may stay
/// bad after it is overwritten, so the log must not continue over one. It may also become
/// readable again, so the old file then takes the place of its incomplete copy at `aside`.
fn replace(
    disk: &dyn Disk,
    WalSegment { header, file }: &WalSegment,
    end: BlockAddress,
    aside: Option<&str>,
) -> Result<()> {
    let draft = disk.create(DRAFT)?;
    draft.resize(header.size.max(end.offset()))?;
    header.write(&*draft)?;
    let path = segment::path(header.number);
    // A failed read fails the copy. Copying a flush with a page missing would turn a transient
    // error into a permanent loss.
    for offset in (HEADER_BYTES as u64..end.offset()).step_by(IO_STEP_BYTES) {
        let len = IO_STEP_BYTES.min((end.offset() - offset) as usize);
        draft.write_at(offset, &file.read(offset, len)?)?;
    }
    draft.sync()?;
    match aside {
        None => disk.rename(DRAFT, &path)?,
        Some(aside) => {
            if disk.exchange(DRAFT, &path)? {
                disk.sync_directory(DIRECTORY)?;
                disk.rename(DRAFT, aside)?;
            }
        }
    }
    disk.sync_directory(DIRECTORY)
}

fn set_aside_unlisted(disk: &dyn Disk, manifest: &WalManifest) -> Result<()> {
    for number in segment::list(disk)?.into_iter().filter(|n| !manifest.segments.contains(n)) {
        disk.rename(&segment::path(number), &aside_path(disk, number)?)?;
    }
    disk.sync_directory(DIRECTORY)
}

/// Returns an unused path under which to set this segment aside.
fn aside_path(disk: &dyn Disk, number: u32) -> Result<String> {
    let mut attempt = 0;
    loop {
        let path = format!("{}{SET_ASIDE_MARKER}{attempt}", segment::path(number));
        match disk.open(&path) {
            Err(Error::Missing { .. }) => return Ok(path),
            taken => drop(unless_damaged(taken)?),
        }
        attempt += 1;
    }
}

/// Copies and syncs all that can be read, and says whether that was everything.
fn copy(from: &dyn File, to: &dyn File) -> Result<bool> {
    let (size, mut is_readable) = (from.size()?, true);
    for offset in (0..size).step_by(IO_STEP_BYTES) {
        let mut buffer = vec![0; IO_STEP_BYTES.min((size - offset) as usize)];
        let (read, unreadable) = from.salvage_at(offset, &mut buffer)?;
        is_readable &= unreadable.is_empty();
        to.write_at(offset, &buffer[..read])?;
    }
    to.sync().map(|()| is_readable)
}
