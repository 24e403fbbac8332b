//! Writes frames straight to the device, with no page cache. See `journal/background-writes.md`.
//!
//! - A node has one such write in flight, so a flush of the log queues behind one at most.
//! - Every write is of whole sectors. One that ends within a sector is padded with zeroes, and the
//!   next write repeats that sector. No sector of a complete checkpoint is written again.

use bytes::Bytes;

use super::frame::{self, FrameEnd, FramePosition};
use crate::disk::AlignedBuffer;
use crate::{File, Result};

/// A longer write is split. The usual slice of a checkpoint takes one write.
const WRITE_BYTES_MAX: usize = 384 << 10;
/// A buffer that has grown beyond this is not kept.
const KEPT_BUFFER_BYTES_MAX: usize = 1 << 20;

/// Where a file's next frame goes.
#[derive(Clone, Debug)]
pub struct WritePosition {
    pub at: FramePosition,
    /// The bytes before `at` with which the next write begins.
    pub lead_in: Vec<u8>,
}

/// The buffer in which a node's frames are encoded. Whoever has it may write.
#[derive(Debug, Default)]
pub struct FrameWriter(AlignedBuffer);

impl FrameWriter {
    /// Writes a frame for each block, and returns the position after them.
    pub fn write(
        &mut self,
        file: &dyn File,
        sector_bytes: usize,
        WritePosition { at, lead_in }: &WritePosition,
        blocks: &[Bytes],
        last: FrameEnd,
    ) -> Result<WritePosition> {
        let (start, mut filled) = (at.offset - lead_in.len() as u64, lead_in.len());
        let position = |filled: usize| FramePosition { offset: start + filled as u64, ..*at };
        let ends = (1..).map(|count| if count == blocks.len() { last } else { FrameEnd::None });
        let frames = blocks.iter().zip(ends);
        let len = filled + frames.clone().map(|(block, end)| frame::len(block, end)).sum::<usize>();
        let padded = (position(len).offset.next_multiple_of(sector_bytes as u64) - start) as usize;
        let buffer = self.0.get(padded);
        buffer[..filled].copy_from_slice(lead_in);
        let mut last_checksum = at.last_checksum;
        for (block, end) in frames {
            let frame = &mut buffer[filled..][..frame::len(block, end)];
            last_checksum = frame::encode(position(filled), block, end, sector_bytes, frame);
            filled += frame.len();
        }
        buffer[len..].fill(0);
        let mut parts = (start..).step_by(WRITE_BYTES_MAX).zip(buffer.chunks(WRITE_BYTES_MAX));
        parts.try_for_each(|(offset, part)| file.write_at(offset, part))?;

        let end = if last == FrameEnd::None { len } else { padded };
        let repeated = if end == padded { end } else { padded.saturating_sub(sector_bytes) };
        let lead_in = buffer[repeated..end].to_vec();
        if padded > KEPT_BUFFER_BYTES_MAX {
            self.0 = AlignedBuffer::default();
        }
        Ok(WritePosition { at: FramePosition { last_checksum, ..position(end) }, lead_in })
    }
}
