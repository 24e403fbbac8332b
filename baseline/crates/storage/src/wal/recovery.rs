//! Finds where the log ends, and tells a torn tail from damage.
//!
//! A flush begins only when the one before it is synced. So if reading stops at some place, and a
//! block of a *later* flush is found beyond it, then synced data has been lost: that is damage. So
//! is a segment that is missing, short or misnamed. Anything else is what a crash leaves of the
//! last flush. Those remains need no cleaning: they name a flush that starts at or before the
//! tail, and the tail only moves on.
//!
//! A crash during recovery leaves a log that recovers to the same prefix, and is still damaged.

use std::sync::Arc;

use super::block::Address;
use super::manifest::Manifest;
use super::scan::{Blocks, Cursor, Scan};
use super::segment::{self, DIRECTORY, PIECE_BYTES, Segment};
use crate::error::unless_full;
use crate::{Disk, Error, File, Result};

/// In the name of every file that was set aside.
const ASIDE: &str = ".damaged-";

/// Returns the manifest and the log's tail. Everything before the tail is durable.
pub fn recover(disk: &Arc<dyn Disk>) -> Result<(Manifest, Cursor)> {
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

    let mut scan = Scan::new(disk.clone(), manifest.segments.start);
    let mut last_flush = None;
    while let (start, Some(_)) = (scan.cursor.next, scan.next_flush()?) {
        last_flush = Some(start);
    }
    if let Some(start) = last_flush {
        // The process may have died between writing it and syncing it.
        disk.open(&segment::path(start.segment))?.sync()?;
    }

    let tail = scan.cursor.next;
    if is_damaged_from(&**disk, tail, manifest.segments.end)? {
        manifest.damaged = true;
        manifest.write(&**disk)?;
        let kept = Segment::open(&**disk, tail.segment)?;
        manifest.segments.end = tail.segment + u32::from(kept.is_some());
        set_aside_unlisted(&**disk, &manifest)?;
        kept.map_or(Ok(()), |segment| cut(&**disk, &segment, tail))?;
        manifest.write(&**disk)?;
    } else if saved.is_none() {
        manifest.write(&**disk)?;
    } else if saved.as_ref() != Some(&manifest) {
        unless_full(manifest.write(&**disk))?;
    }
    Ok((manifest, scan.cursor))
}

/// Deletes all that was set aside.
pub fn delete_remains(disk: &dyn Disk) -> Result<()> {
    for name in disk.list(DIRECTORY)?.iter().filter(|name| name.contains(ASIDE)) {
        disk.remove(&format!("{DIRECTORY}/{name}"))?;
    }
    disk.sync_directory(DIRECTORY)
}

fn is_damaged_from(disk: &dyn Disk, tail: Address, end: u32) -> Result<bool> {
    for number in tail.segment..end {
        let Some(mut blocks) = Blocks::open(disk, number)? else { return Ok(true) };
        if blocks.is_short() || blocks.has_flush_after(tail, tail.max(segment::start(number)))? {
            return Ok(true);
        }
    }
    Ok(false)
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
