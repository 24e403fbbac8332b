//! Finds the last checkpoint that a Raft group's files have whole, and removes whatever follows it.
//!
//! Any one file may be damaged, missing or an old copy. So a segment counts only if it is linked to
//! the end of the file before it, and a promotion only if the segments reach the checkpoint that it needs.

use bytes::Bytes;
use kore_model::RaftGroupId;

use super::frame::{self, CheckpointFrame, FileHeader, FrameEnd, FrameLink, FramePosition};
use super::reader::read_valid_frame;
use super::segments::Segments;
use super::writer::WritePosition;
use super::{Checkpoints, DIRECTORY, base_path, segment_path};
use crate::error::unless_damaged;
use crate::{File, Result};

/// A segment that has a complete checkpoint.
struct FoundSegment {
    after: Option<FrameLink>,
    /// The ends of its checkpoints before any damage.
    ends: Vec<FramePosition>,
    end: FramePosition,
}

impl Checkpoints {
    /// Durably truncates the group's files after their last valid checkpoint, and returns its blocks.
    pub fn load(&self, group: RaftGroupId) -> Result<impl Iterator<Item = Result<Bytes>> + use<>> {
        let mut state = self.state.lock();
        let (start, headers) = (state.base_ends[&group], state.unloaded.remove(&group));
        drop(state);
        let (base, headers) = (self.disk.open(&base_path(group))?, headers.unwrap_or_default());
        // The base's first checkpoint was synced before the file got its name.
        let mut base_ends = ends_from(&*base, start)?;
        if base_ends.len() > 1 {
            reread_last(&*base, start, &mut base_ends)?;
        }
        let mut found = Vec::new();
        for (count, header) in (1..).zip(&headers) {
            let segment = self.scan_segment(group, header, count == headers.len());
            found.extend(unless_damaged(segment)?.flatten());
        }
        let whole =
            base_ends.iter().rev().find_map(|&end| Some((end.0, segments_of(end, &found)?)));
        let (base_end, ends) = whole.unwrap_or((start, Vec::new()));

        let mut files = vec![(base_path(group), base, base_end)];
        for &end in &ends {
            let path = segment_path(group, end.file);
            files.push((path.clone(), self.disk.open(&path)?, end));
        }
        let head = ends.last().copied().unwrap_or(base_end);
        for (_, file, end) in &files {
            if [base_end, head].contains(end) || file.size()? > end.offset {
                file.resize(end.offset)?;
                file.sync()?;
            }
        }
        if headers.len() > ends.len() {
            let numbers = headers.iter().map(|it| it.start.file);
            let mut unused = numbers.filter(|&number| ends.iter().all(|it| it.file != number));
            unused.try_for_each(|number| self.remove_unused(&segment_path(group, number)))?;
            self.disk.sync_directory(DIRECTORY)?;
        }

        let mut state = self.state.lock();
        state.base_ends.insert(group, base_end);
        state.write_positions.insert(group, WritePosition { at: head, lead_in: Vec::new() });
        if !ends.is_empty() {
            let reader_file = state.next_file();
            state.segments.insert(group, Segments { ends, reader_file, promotion: None });
        }
        Ok(files.into_iter().flat_map(|(path, file, end)| {
            let mut at = end.start();
            std::iter::from_fn(move || {
                let frame = (at != end).then(|| read_valid_frame(&*file, &path, at, end))?;
                at = frame.as_ref().map_or(end, |frame| frame.next);
                Some(frame.map(|frame| frame.block))
            })
        }))
    }

    fn scan_segment(
        &self,
        group: RaftGroupId,
        header: &FileHeader,
        is_last: bool,
    ) -> Result<Option<FoundSegment>> {
        let path = segment_path(group, header.start.file);
        let file = self.disk.open(&path)?;
        let mut ends = ends_from(&*file, header.start)?;
        if is_last {
            reread_last(&*file, header.start, &mut ends)?;
            if frame::read_header(&*file, &path)?.as_ref() != Some(header) {
                return Ok(None);
            }
        }
        let ends = Vec::from_iter(ends.into_iter().map(|(end, _)| end));
        Ok(ends.last().copied().map(|end| FoundSegment { after: header.after, ends, end }))
    }
}

/// The ends of the segments that follow a base with this end, unless they lack what it needs.
fn segments_of(
    (base, kind): (FramePosition, FrameEnd),
    found: &[FoundSegment],
) -> Option<Vec<FramePosition>> {
    let following = |end: FramePosition| found.iter().rfind(|it| it.after == Some(end.link()));
    let (first, needs) = match kind {
        FrameEnd::Drop(it) => (found.iter().find(|of| of.end.file == it.first), Some(it.needs)),
        FrameEnd::Checkpoint | FrameEnd::None => (following(base), None),
    };
    let chain = std::iter::successors(first, |it| following(it.end)).take(found.len());
    let mut reached = chain.clone().flat_map(|it| &it.ends);
    needs
        .is_none_or(|it| reached.any(|end| end.link() == it))
        .then(|| chain.map(|it| it.end).collect())
}

/// The ends of the checkpoints and promotions from `from` on, before any damage.
fn ends_from(file: &dyn File, from: FramePosition) -> Result<Vec<(FramePosition, FrameEnd)>> {
    let (mut at, mut ends, size) = (from, Vec::new(), file.size()?);
    while let Some(CheckpointFrame { end, next, .. }) =
        unless_damaged(frame::read(file, at, size))?.flatten()
    {
        ends.extend((end != FrameEnd::None).then_some((next, end)));
        at = next;
    }
    Ok(ends)
}

/// Reads the last of `ends` again, from the device, because its sync may have failed.
fn reread_last(
    file: &dyn File,
    start: FramePosition,
    ends: &mut Vec<(FramePosition, FrameEnd)>,
) -> Result<()> {
    ends.pop();
    let last_start = ends.last().map(|&(end, _)| end);
    file.drop_cached(last_start.map_or(0, |it| it.offset))?;
    ends.extend(ends_from(file, last_start.unwrap_or(start))?);
    Ok(())
}
