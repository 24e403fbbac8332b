//! Reads the flushes that lie beyond damage, from the files that recovery has set aside.
//!
//! They are never replayed, because the log is only ever a prefix of what was flushed. But where
//! several nodes' logs are damaged, one may have what another lacks. See `journal/lost-majority.md`.

use std::sync::Arc;

use bytes::Bytes;

use super::block::{BlockAddress, BlockTrailer};
use super::layout;
use super::recovery::SET_ASIDE_MARKER;
use super::scan::BlockReader;
use super::segment::{self, DIRECTORY, WalSegment, WalSegmentHeader};
use crate::Disk;

/// Yields every chunk of every complete flush that has been set aside, in the order of the log, and
/// whether something may be missing before it. Whatever cannot be read is passed over.
pub fn chunks(disk: Arc<dyn Disk>) -> impl Iterator<Item = (bool, Bytes)> {
    let mut names = disk.list(DIRECTORY).unwrap_or_default();
    names.sort();
    let files = names.into_iter().filter_map(move |name| open(&*disk, &name));
    let mut previous = None;
    files.flat_map(flushes).flat_map(move |(start, trailer, payloads)| {
        // The digests chain the flushes, so they show whether this one follows the last.
        let is_chained = previous
            .replace(trailer.digest)
            .is_some_and(|it| layout::follows(it, trailer, &payloads));
        let chunks = layout::split(start, payloads).unwrap_or_default();
        (0..).zip(chunks).map(move |(number, (_, chunk))| (number == 0 && !is_chained, chunk))
    })
}

/// The header is not needed, and may be the part that is damaged.
fn open(disk: &dyn Disk, name: &str) -> Option<BlockReader> {
    let number = name.split_once(SET_ASIDE_MARKER)?.0.strip_suffix(".wal")?.parse().ok()?;
    let file = disk.open(&format!("{DIRECTORY}/{name}")).ok()?;
    let header = WalSegmentHeader { number, size: file.size().ok()? };
    BlockReader::new(WalSegment { header, file }).ok()
}

fn flushes(mut blocks: BlockReader) -> impl Iterator<Item = (BlockAddress, BlockTrailer, Bytes)> {
    let WalSegmentHeader { number, size } = blocks.segment.header;
    let mut next = segment::start(number);
    std::iter::from_fn(move || {
        while next.offset() < size {
            let start = next;
            if let Ok(Some((trailer, payloads))) = blocks.read_flush(start) {
                next = start.plus(trailer.blocks);
                return Some((start, trailer, payloads.into()));
            }
            next = start.plus(1);
        }
        None
    })
}
