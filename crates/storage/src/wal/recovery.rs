//! Finds where the log ends, and tells a torn tail from damage.
//!
//! Each block says how far the log was synced when its flush began. So if reading stops at some
//! place, and a block beyond it says that the log was synced *further*, then synced data has been
//! lost: that is damage. So is a segment that is missing, short or misnamed. Anything else is what
//! a crash leaves of the flushes that were under way. Those remains never come to look like damage,
//! as the tail only moves on.
//!
//! A whole flush may be among them, an *orphan* behind one that was torn. It would be read after
//! all if the same chunks were flushed again in that one's place, so its first sector is blanked.
//!
//! A crash during recovery leaves a log that recovers to the same prefix, and is still damaged.

use std::sync::Arc;

use super::block::Address;
use super::manifest::Manifest;
use super::scan::{Blocks, Cursor, Scan};
use super::segment::{self, DIRECTORY, PIECE_BYTES, Segment};
use super::supply::Openings;
use crate::error::unless_full;
use crate::{Disk, Error, File, Result};

/// In the name of every file that was set aside.
const ASIDE: &str = ".damaged-";

/// Returns the manifest, the openings and the log's tail. Everything before the tail is durable.
pub fn recover(disk: &Arc<dyn Disk>) -> Result<(Manifest, Openings, Cursor)> {
    disk.create_directory(DIRECTORY)?;
    let present = segment::list(&**disk)?;
    let saved = match Manifest::read(&**disk) {
        Err(Error::Corrupt { .. }) => Some(Manifest { damaged: true, ..Manifest::default() }),
        read => read?,
    };
    let unlisted = Manifest { damaged: !present.is_empty(), ..Manifest::default() };
    let mut manifest = saved.clone().unwrap_or(unlisted);
    // A segment is named before it is listed, and a crash may have come between.
    let end = present.last().map_or(0, |last| last.saturating_add(1));
    manifest.segments.end = manifest.segments.end.max(end);

    let mut scan = Scan::new(disk.clone(), &manifest);
    let (mut last_flush, mut openings) = (None, Openings::new());
    while let (start, Some(_)) = (scan.cursor.next, scan.next_flush()?) {
        last_flush = Some(start);
        openings.entry(scan.cursor.next.segment).or_insert(scan.cursor.digest);
    }
    if let Some(start) = last_flush {
        // The process may have died between writing it and syncing it.
        disk.open(&segment::path(start.segment))?.sync()?;
    }

    let tail = scan.cursor.next;
    if let Some(orphans) = orphans_unless_damaged(&**disk, tail, manifest.segments.end)? {
        blank(&**disk, tail.segment, &orphans)?;
        if saved.is_none() {
            manifest.write(&**disk)?;
        } else if saved.as_ref() != Some(&manifest) {
            unless_full(manifest.write(&**disk))?;
        }
    } else {
        manifest.damaged = true;
        manifest.write(&**disk)?;
        let kept = Segment::open(&**disk, tail.segment)?;
        manifest.segments.end = tail.segment + u32::from(kept.is_some());
        set_aside_unlisted(&**disk, &manifest)?;
        kept.map_or(Ok(()), |segment| cut(&**disk, &segment, tail))?;
        manifest.write(&**disk)?;
    }
    Ok((manifest, openings, scan.cursor))
}

/// Deletes all that was set aside.
pub fn delete_remains(disk: &dyn Disk) -> Result<()> {
    for name in disk.list(DIRECTORY)?.iter().filter(|name| name.contains(ASIDE)) {
        disk.remove(&format!("{DIRECTORY}/{name}"))?;
    }
    disk.sync_directory(DIRECTORY)
}

/// Where the orphans begin. `None` if the log is damaged.
fn orphans_unless_damaged(
    disk: &dyn Disk,
    tail: Address,
    end: u32,
) -> Result<Option<Vec<Address>>> {
    let (mut orphans, mut synced) = (Vec::new(), tail);
    for number in tail.segment..end {
        let Some(mut blocks) = Blocks::open(disk, number)?.filter(|it| !it.is_short()) else {
            return Ok(None);
        };
        blocks.survey(tail.max(segment::start(number)), |address, stamp| {
            synced = synced.max(Address { block: stamp.synced, ..address });
            orphans.extend((address.block == stamp.first && address > tail).then_some(address));
        })?;
    }
    Ok((synced == tail).then_some(orphans))
}

/// It syncs even if there are none, since an earlier recovery may have died just before its sync.
fn blank(disk: &dyn Disk, number: u32, orphans: &[Address]) -> Result<()> {
    let Some(Segment { file, .. }) = Segment::open(disk, number)? else { return Ok(()) };
    for start in orphans.iter().map(|orphan| orphan.offset()) {
        segment::write_zeroes(&*file, start..start + disk.sector_bytes() as u64)?;
    }
    file.sync()
}

/// Blanks the segment from the tail on, once a copy is safe.
fn cut(disk: &dyn Disk, Segment { header, file }: &Segment, tail: Address) -> Result<()> {
    copy(&**file, &*disk.create(&aside_path(disk, tail.segment)?)?)?;
    disk.sync_directory(DIRECTORY)?;
    segment::write_zeroes(&**file, tail.offset()..header.size.max(file.size()?))?;
    file.sync()
}

fn set_aside_unlisted(disk: &dyn Disk, manifest: &Manifest) -> Result<()> {
    for number in segment::list(disk)?.into_iter().filter(|n| !manifest.segments.contains(n)) {
        disk.rename(&segment::path(number), &aside_path(disk, number)?)?;
    }
    disk.sync_directory(DIRECTORY)
}

/// A path that no earlier remains of this segment have.
fn aside_path(disk: &dyn Disk, number: u32) -> Result<String> {
    let mut attempt = 0;
    loop {
        let path = format!("{}{ASIDE}{attempt}", segment::path(number));
        match disk.open(&path) {
            Err(Error::Missing { .. }) => return Ok(path),
            taken => drop(taken?),
        }
        attempt += 1;
    }
}

fn copy(from: &dyn File, to: &dyn File) -> Result<()> {
    let size = from.size()?;
    for offset in (0..size).step_by(PIECE_BYTES) {
        to.write_at(offset, &from.read(offset, PIECE_BYTES.min((size - offset) as usize))?)?;
    }
    to.sync()
}
