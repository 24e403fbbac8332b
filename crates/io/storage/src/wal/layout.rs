//! Encodes the chunks of one flush into the payloads of consecutive blocks: the number of chunks,
//! then each chunk's length and bytes, then zeroes to the end of a sector.

use bytes::{Buf, Bytes};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::block::{self, BLOCK_BYTES, BlockAddress, BlockTrailer, PAYLOAD_BYTES};
use super::scan::FlushBoundary;

/// With this limit, the low 32 bits of a position cover the largest segment and one flush that runs
/// past its end.
pub const FLUSH_BYTES_MAX: usize = 2 << 30;
const NUMBER_BYTES: usize = size_of::<u32>();

/// The log position of a chunk's first byte, and the chunk.
pub type LocatedChunk = (u64, Bytes);

/// How many blocks a flush at `start` takes.
pub fn block_count(start: BlockAddress, chunks: &[Bytes], sector_bytes: usize) -> usize {
    let len = NUMBER_BYTES + chunks.iter().map(|chunk| NUMBER_BYTES + chunk.len()).sum::<usize>();
    assert!(len <= FLUSH_BYTES_MAX, "a flush of {len} bytes is too large");
    let end = start.plus(len.div_ceil(PAYLOAD_BYTES) as u32).block;
    (end.next_multiple_of((sector_bytes / BLOCK_BYTES) as u32) - start.block) as usize
}

/// Encodes the flush that starts at `boundary`, overwriting all of `blocks`. `synced` is the block
/// of the same segment up to which the log is synced. Returns the flush's trailer and each chunk's
/// position.
pub fn encode(
    boundary: FlushBoundary,
    synced: u32,
    chunks: &[Bytes],
    blocks: &mut [u8],
) -> (BlockTrailer, Vec<u64>) {
    let FlushBoundary { next: start, digest: previous } = boundary;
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
    let hashes: Vec<_> = blocks.chunks_exact(BLOCK_BYTES).map(block::hash).collect();
    let digest = digest(previous, hashes.iter().copied());
    let trailer = BlockTrailer { first: start.block, blocks: hashes.len() as u32, synced, digest };
    for ((index, block), hash) in (0..).zip(blocks.chunks_exact_mut(BLOCK_BYTES)).zip(hashes) {
        trailer.write_to(start.plus(index), hash, block);
    }
    (trailer, positions)
}

/// Decodes the chunks from a flush's concatenated payloads. Returns `None` unless their digest,
/// chained with `previous`, is the one in `trailer`.
pub fn decode(
    start: BlockAddress,
    trailer: BlockTrailer,
    previous: u32,
    payloads: Bytes,
) -> Option<Vec<LocatedChunk>> {
    follows(previous, trailer, &payloads).then(|| split(start, payloads))?
}

/// Whether this flush was written right after the one whose digest is `previous`.
pub fn follows(previous: u32, trailer: BlockTrailer, payloads: &[u8]) -> bool {
    digest(previous, payloads.chunks_exact(PAYLOAD_BYTES).map(block::hash)) == trailer.digest
}

/// Splits a flush's concatenated payloads into its chunks.
pub fn split(start: BlockAddress, mut payloads: Bytes) -> Option<Vec<LocatedChunk>> {
    let end = start.position() + payloads.len() as u64;
    let mut chunks = Vec::new();
    for _ in 0..payloads.try_get_u32_le().ok()? {
        let len = payloads.try_get_u32_le().ok()? as usize;
        let position = end - payloads.len() as u64;
        chunks.push((position, (len <= payloads.len()).then(|| payloads.split_to(len))?));
    }
    Some(chunks)
}

fn digest(previous: u32, hashes: impl Iterator<Item = u64>) -> u32 {
    hashes.fold(previous.into(), |seed, hash| xxh3_64_with_seed(&hash.to_le_bytes(), seed)) as u32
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
