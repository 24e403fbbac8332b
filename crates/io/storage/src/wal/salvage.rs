//! Reads the flushes that lie beyond damage, from the files that recovery has set aside.
//!
//! They are never replayed, because the log is only ever a prefix of what was flushed. But where
//! several nodes' logs are damaged, one may have what another lacks. See `journal/lost-majority.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;

use super::block::{BlockAddress, BlockTrailer};
use super::layout;
use super::recovery::SET_ASIDE_MARKER;
use super::scan::BlockReader;
use super::segment::{self, DIRECTORY, WalSegment, WalSegmentHeader};
use crate::error::unless_damaged;
use crate::{Disk, Result};

/// Yields every chunk of every complete flush that has been set aside, in the order of the log, and
/// whether something may be missing before it. Damage is passed over. Any other failure may pass, and
/// so is an error, because a recovery would otherwise give up writes that are still on the disk.
pub fn chunks(disk: Arc<dyn Disk>) -> impl Iterator<Item = Result<(bool, Bytes)>> {
    let names = each_of(disk.list(DIRECTORY).map(BTreeSet::from_iter));
    let files = names.filter_map(move |name| name.and_then(|it| open(&*disk, &it)).transpose());
    let flushes = files.flat_map(|file| each_of(file.map(flushes)).map(|it| it?));
    let mut previous = None;
    flushes.flat_map(move |flush| {
        each_of(flush.map(|(start, trailer, payloads)| {
            // The digests chain the flushes, so they show whether this one follows the last.
            let is_chained = previous
                .replace(trailer.digest)
                .is_some_and(|it| layout::follows(it, trailer, &payloads));
            let chunks = layout::split(start, payloads).unwrap_or_default();
            (0..).zip(chunks).map(move |(number, (_, chunk))| (number == 0 && !is_chained, chunk))
        }))
    })
}

/// Yields each item, or else the error.
fn each_of<I: IntoIterator>(all: Result<I>) -> impl Iterator<Item = Result<I::Item>> {
    let (items, error) = all.map_or_else(|error| (None, Some(error)), |it| (Some(it), None));
    items.into_iter().flatten().map(Ok).chain(error.map(Err))
}

/// The header is not needed, and may be the part that is damaged.
fn open(disk: &dyn Disk, name: &str) -> Result<Option<BlockReader>> {
    let number = || name.split_once(SET_ASIDE_MARKER)?.0.strip_suffix(".wal")?.parse().ok();
    let Some(number) = number() else { return Ok(None) };
    unless_damaged(disk.open(&format!("{DIRECTORY}/{name}")).and_then(|file| {
        let header = WalSegmentHeader { number, size: file.size()? };
        BlockReader::new(WalSegment { header, file })
    }))
}

fn flushes(
    mut blocks: BlockReader,
) -> impl Iterator<Item = Result<(BlockAddress, BlockTrailer, Bytes)>> {
    let WalSegmentHeader { number, size } = blocks.segment.header;
    let mut next = segment::start(number);
    std::iter::from_fn(move || {
        while next.offset() < size {
            let start = next;
            next = start.plus(1);
            match unless_damaged(blocks.read_flush(start)).map(Option::flatten) {
                Ok(None) => {}
                Ok(Some((trailer, payloads))) => {
                    next = start.plus(trailer.blocks);
                    return Some(Ok((start, trailer, payloads.into())));
                }
                Err(error) => return Some(Err(error)),
            }
        }
        None
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RealDisk;

    #[test]
    fn a_listing_or_an_open_that_fails_does_not_pass_for_nothing_to_salvage() {
        for path in [DIRECTORY.to_owned(), format!("{DIRECTORY}/1.wal{SET_ASIDE_MARKER}1")] {
            let dir = tempfile::tempdir().unwrap();
            let (disk, path) = (RealDisk::open(dir.path()).unwrap(), dir.path().join(path));
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::os::unix::fs::symlink(&path, &path).unwrap();
            assert!(matches!(chunks(Arc::new(disk)).next(), Some(Err(_))), "{}", path.display());
        }
    }
}
