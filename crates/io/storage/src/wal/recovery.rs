//! Finds where the log ends, and tells a torn tail from damage.
//!
//! Each block says how far the log was synced when its flush began. So if reading stops at some
//! place, and a block beyond it says that the log was synced *further*, then synced data has been
//! lost: that is damage. So is a segment that is missing, short or misnamed, and so is a stop at a
//! block that cannot be read, which may have held anything. Anything else is what a crash leaves of
//! the flushes that were under way. Those remains never come to look like damage, as the tail only
//! moves on.
//!
//! A whole flush may be among them, an *orphan* behind one that was torn. It would be read after
//! all if the same chunks were flushed again in that one's place, so its first sector is blanked.
//!
//! A crash during recovery leaves a log that recovers to the same prefix, and is still damaged.

use std::sync::Arc;

use super::block::Address;
use super::manifest::Manifest;
use super::scan::{Blocks, Cursor, Scan};
use super::segment::{self, DIRECTORY, HEADER_BYTES, PIECE_BYTES, Segment};
use super::segment_pool::{DRAFT, Openings};
use crate::error::{unless_damaged, unless_full};
use crate::{Disk, Error, File, Result};

/// In the name of every file that was set aside.
const ASIDE: &str = ".damaged-";

/// Returns the manifest, the openings and the log's tail. Everything before the tail is durable.
pub fn recover(disk: &Arc<dyn Disk>) -> Result<(Manifest, Openings, Cursor)> {
    disk.create_directory(DIRECTORY)?;
    let present = segment::list(&**disk)?;
    let saved = match Manifest::read(&**disk) {
        Err(error) if error.is_damage() => Some(Manifest { damaged: true, ..Manifest::default() }),
        read => read?,
    };
    let unlisted = Manifest { damaged: !present.is_empty(), ..Manifest::default() };
    let mut manifest = saved.clone().unwrap_or(unlisted);
    // A segment is named before it is listed, and a crash may have come between.
    let end = present.last().map_or(0, |last| last.saturating_add(1));
    manifest.segments.end = manifest.segments.end.max(end);

    let mut scan = Scan::new(disk.clone(), &manifest);
    let (mut last_flush, mut openings) = (None, Openings::new());
    let is_unreadable = loop {
        let start = scan.cursor.next;
        match scan.next_flush() {
            Ok(Some(_)) => last_flush = Some(start),
            Ok(None) => break false,
            Err(Error::Unreadable { .. }) => break true,
            Err(error) => return Err(error),
        }
        openings.entry(scan.cursor.next.segment).or_insert(scan.cursor.digest);
    };
    if let Some(start) = last_flush {
        // The process may have died between writing it and syncing it.
        disk.open(&segment::path(start.segment))?.sync()?;
    }

    let tail = scan.cursor.next;
    if !is_unreadable
        && let Some(unused) = survey_unless_damaged(&**disk, tail, manifest.segments.end)?
    {
        blank(&**disk, tail.segment, &unused.orphans)?;
        for from in unused.unreadable {
            if let Some(segment) = Segment::open(&**disk, from.segment)? {
                unless_full(replace(&**disk, &segment, from))?;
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

/// What lies beyond the tail of an intact log.
struct Unused {
    /// Where the orphans begin.
    orphans: Vec<Address>,
    /// The first unused block of each segment that has a bad sector after it.
    unreadable: Vec<Address>,
}

/// `None` if the log is damaged.
fn survey_unless_damaged(disk: &dyn Disk, tail: Address, end: u32) -> Result<Option<Unused>> {
    let (mut orphans, mut unreadable, mut synced) = (Vec::new(), Vec::new(), tail);
    for number in tail.segment..end {
        let Some(mut blocks) = Blocks::open(disk, number)?.filter(|it| !it.is_short()) else {
            return Ok(None);
        };
        let from = tail.max(segment::start(number));
        let is_readable = blocks.survey(from, |address, stamp| {
            synced = synced.max(Address { block: stamp.synced, ..address });
            orphans.extend((address.block == stamp.first && address > tail).then_some(address));
        })?;
        unreadable.extend((!is_readable).then_some(from));
    }
    Ok((synced == tail).then_some(Unused { orphans, unreadable }))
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
fn cut(disk: &dyn Disk, segment: &Segment, tail: Address) -> Result<()> {
    let Segment { header, file } = segment;
    let aside = disk.create(&aside_path(disk, tail.segment)?)?;
    let is_readable = copy(&**file, &*aside)?;
    disk.sync_directory(DIRECTORY)?;
    if !is_readable {
        return replace(disk, segment, tail);
    }
    segment::write_zeroes(&**file, tail.offset()..header.size.max(file.size()?))?;
    file.sync()
}

/// Puts a new file in the segment's place, with all that comes before `end`. A bad sector may stay
/// bad when it is written, so the log must not go on over one.
fn replace(disk: &dyn Disk, Segment { header, file }: &Segment, end: Address) -> Result<()> {
    let draft = disk.create(DRAFT)?;
    draft.resize(header.size.max(end.offset()))?;
    header.write(&*draft)?;
    let path = segment::path(header.number);
    // Were a flush copied with a page missing, a failure that may pass would become a loss.
    for offset in (HEADER_BYTES as u64..end.offset()).step_by(PIECE_BYTES) {
        let len = PIECE_BYTES.min((end.offset() - offset) as usize);
        draft.write_at(offset, &file.read(offset, len)?)?;
    }
    draft.sync()?;
    disk.rename(DRAFT, &path)?;
    disk.sync_directory(DIRECTORY)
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
            taken => drop(unless_damaged(taken)?),
        }
        attempt += 1;
    }
}

/// Copies and syncs all that can be read, and says whether that was everything.
fn copy(from: &dyn File, to: &dyn File) -> Result<bool> {
    let (size, mut is_readable) = (from.size()?, true);
    for offset in (0..size).step_by(PIECE_BYTES) {
        let mut piece = vec![0; PIECE_BYTES.min((size - offset) as usize)];
        let (read, unreadable) = from.salvage_at(offset, &mut piece)?;
        is_readable &= unreadable.is_empty();
        to.write_at(offset, &piece[..read])?;
    }
    to.sync().map(|()| is_readable)
}
