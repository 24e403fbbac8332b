//! Reads a Raft group's base and segments as one sequence of blocks, while they are being written.
//!
//! A position in the base lasts as long as the base. A reader leaves the base only at its present end, for
//! the segment that is then the first. So it misses no promotion, and gets nothing twice.

use bytes::Bytes;
use kore_model::RaftGroupId;

use super::frame::{self, CheckpointFrame, CheckpointPosition, FramePosition};
use super::{Checkpoints, State};
use crate::{Error, File, Result};

impl Checkpoints {
    /// Reads about `max_bytes` of blocks of complete checkpoints, starting at `from` or at the
    /// start of the base. Returns them with the position after them.
    ///
    /// Returns `None` if `from` is at no frame, in a base that has been replaced or in segments of
    /// which some have been dropped, or if damage has already been reported. Damage is reported only
    /// once, because each report makes the shard start rewriting the files from the beginning.
    pub fn read(
        &self,
        group: RaftGroupId,
        from: Option<CheckpointPosition>,
        max_bytes: usize,
    ) -> Result<Option<(Vec<Bytes>, CheckpointPosition)>> {
        let state = self.state.lock();
        let mut files = state.files(group);
        let Some(&(_, base)) = files.first() else { return Ok(None) };
        let reader_file = state.segments.get(&group).map(|it| it.reader_file);
        if state.damaged.get(&group) == Some(&base.file) {
            return Ok(None);
        }
        drop(state);
        files.retain(|&(_, end)| end == base || !end.is_start());

        // Among segments, an offset also counts the files before.
        let start = CheckpointPosition { file: base.file, offset: base.start().offset };
        let (mut at, mut before) = (from.unwrap_or(start), 0);
        let first = files.iter().position(|&(_, end)| {
            let is_here = match end == base {
                true => at.file == base.file,
                false => Some(at.file) == reader_file && at.offset <= before + end.offset,
            };
            before += if is_here { 0 } else { end.offset };
            is_here
        });
        let (Some(first), Some(offset)) = (first, at.offset.checked_sub(before)) else {
            return Ok(None);
        };
        let (mut blocks, mut left, mut offset) = (Vec::new(), max_bytes as u64, Some(offset));
        for (path, end) in &files[first..] {
            let start =
                offset.take().map_or(end.start(), |offset| FramePosition { offset, ..*end });
            let Some(next) = self.read_file(group, path, start, *end, left, &mut blocks)? else {
                return Ok(None);
            };
            let file = reader_file.filter(|_| *end != base).unwrap_or(base.file);
            at = CheckpointPosition { file, offset: before.saturating_add(next) };
            (before, left) = (before + end.offset, left.saturating_sub(next - start.offset));
            if left == 0 || next != end.offset {
                break;
            }
        }
        Ok(Some((blocks, at)))
    }

    /// Adds about `max_bytes` of one file's blocks, and returns the offset after them.
    fn read_file(
        &self,
        group: RaftGroupId,
        path: &str,
        start: FramePosition,
        end: FramePosition,
        max_bytes: u64,
        blocks: &mut Vec<Bytes>,
    ) -> Result<Option<u64>> {
        let read = self.disk.open(path).and_then(|file| {
            match read_blocks(&*file, path, start, end, max_bytes, blocks) {
                // A backup's client chooses the position.
                Err(Error::Corrupt { at, .. })
                    if at == start.offset && !is_at_a_frame(&*file, path, start, end)? =>
                {
                    Ok(None)
                }
                read => read.map(Some),
            }
        });
        match read {
            Err(error) if error.is_damage() && !self.state.lock().note_damage(group, end) => {
                Ok(None)
            }
            read => read,
        }
    }
}

impl State {
    /// Returns false if the file has been replaced or dropped, and so may be overwritten or shortened.
    fn note_damage(&mut self, group: RaftGroupId, of: FramePosition) -> bool {
        let is_in_use = self.files(group).iter().any(|(_, end)| end.file == of.file);
        if is_in_use {
            self.damaged.insert(group, self.base_ends[&group].file);
        }
        is_in_use
    }
}

fn read_blocks(
    file: &dyn File,
    path: &str,
    start: FramePosition,
    end: FramePosition,
    max_bytes: u64,
    blocks: &mut Vec<Bytes>,
) -> Result<u64> {
    if start.is_start() && frame::read_header(file, path)?.is_none() {
        return Err(Error::Corrupt { path: path.into(), at: 0 });
    }
    // The kernel's own read-ahead takes megabytes, which the log's flushes would queue behind.
    file.disable_read_ahead();
    file.prefetch(start.offset, max_bytes.min(end.offset.saturating_sub(start.offset)));
    let mut at = start;
    while at.offset < end.offset && at.offset - start.offset < max_bytes {
        let CheckpointFrame { block, next, .. } = read_valid_frame(file, path, at, end)?;
        blocks.push(block);
        at = next;
    }
    Ok(at.offset)
}

fn is_at_a_frame(
    file: &dyn File,
    path: &str,
    position: FramePosition,
    end: FramePosition,
) -> Result<bool> {
    let mut at = end.start();
    while at.offset < position.offset {
        at = read_valid_frame(file, path, at, end)?.next;
    }
    Ok(at.offset == position.offset)
}

pub fn read_valid_frame(
    file: &dyn File,
    path: &str,
    at: FramePosition,
    end: FramePosition,
) -> Result<CheckpointFrame> {
    let frame = frame::read(file, at, end.offset)?;
    frame.ok_or_else(|| Error::Corrupt { path: path.into(), at: at.offset })
}
