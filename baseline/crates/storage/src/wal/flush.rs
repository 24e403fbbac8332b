//! The chunks of one flush, laid over the payloads of consecutive blocks: how many there are,
//! then each one's length and bytes, then zeroes to the end of a sector.

use bytes::{Buf, Bytes};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::block::{Address, BLOCK_BYTES, PAYLOAD_BYTES, Stamp};

/// Leaves a position's low 32 bits enough for the largest segment and one flush beyond it.
pub const FLUSH_BYTES_MAX: usize = 2 << 30;
const NUMBER_BYTES: usize = size_of::<u32>();

/// A chunk, and the position of its first byte.
pub type Placed = (u64, Bytes);

/// The stamp of a flush at `start` that follows the one whose digest is `previous`.
pub fn plan(start: Address, previous: u32, chunks: &[Bytes], sector_bytes: usize) -> Stamp {
    let len = NUMBER_BYTES + chunks.iter().map(|chunk| NUMBER_BYTES + chunk.len()).sum::<usize>();
    assert!(len <= FLUSH_BYTES_MAX, "a flush of {len} bytes is too large");
    let end = start.plus(len.div_ceil(PAYLOAD_BYTES) as u32).block;
    let blocks = end.next_multiple_of((sector_bytes / BLOCK_BYTES) as u32) - start.block;
    Stamp { first: start.block, blocks, digest: digest(previous, chunks) }
}

/// Overwrites all of `blocks`, and returns each chunk's position.
pub fn encode(start: Address, stamp: Stamp, chunks: &[Bytes], blocks: &mut [u8]) -> Vec<u64> {
    let mut payloads = Payloads { blocks, filled: 0 };
    payloads.put(&(chunks.len() as u32).to_le_bytes());
    let positions = chunks.iter().map(|chunk| {
        payloads.put(&(chunk.len() as u32).to_le_bytes());
        let position = start.position() + payloads.filled as u64;
        payloads.put(chunk);
        position
    });
    let positions = positions.collect();
    let padding = payloads.offset();
    blocks[padding..].fill(0);
    for (index, block) in (0..).zip(blocks.chunks_exact_mut(BLOCK_BYTES)) {
        stamp.seal(start.plus(index), block);
    }
    positions
}

/// `None` unless `payloads`, joined, are the flush that `stamp` describes and follow `previous`.
pub fn decode(
    start: Address,
    stamp: Stamp,
    previous: u32,
    mut payloads: Bytes,
) -> Option<Vec<Placed>> {
    let end = start.position() + payloads.len() as u64;
    let mut chunks = Vec::new();
    for _ in 0..payloads.try_get_u32_le().ok()? {
        let len = payloads.try_get_u32_le().ok()? as usize;
        let position = end - payloads.len() as u64;
        chunks.push((position, (len <= payloads.len()).then(|| payloads.split_to(len))?));
    }
    (digest(previous, chunks.iter().map(|(_, chunk)| chunk)) == stamp.digest).then_some(chunks)
}

fn digest<'a>(previous: u32, chunks: impl IntoIterator<Item = &'a Bytes>) -> u32 {
    chunks.into_iter().fold(previous.into(), |seed, chunk| xxh3_64_with_seed(chunk, seed)) as u32
}

/// Writes to blocks as if their trailers were not there.
struct Payloads<'a> {
    blocks: &'a mut [u8],
    filled: usize,
}

impl Payloads<'_> {
    fn offset(&self) -> usize {
        self.filled / PAYLOAD_BYTES * BLOCK_BYTES + self.filled % PAYLOAD_BYTES
    }

    fn put(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let (offset, room) = (self.offset(), PAYLOAD_BYTES - self.filled % PAYLOAD_BYTES);
            let len = bytes.len().min(room);
            bytes.copy_to_slice(&mut self.blocks[offset..offset + len]);
            self.filled += len;
        }
    }
}
