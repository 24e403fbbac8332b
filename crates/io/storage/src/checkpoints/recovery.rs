//! Finds the last checkpoint that a Raft group's files have whole, and removes whatever follows it.
//!
//! Any one file may be damaged, missing or an old copy. So a segment counts only if it is linked to
//! the end of the file before it, and a promotion only if the segments reach the checkpoint that it needs.
//!
//! The search for that checkpoint steps over the frames inside each. They are verified as they are
//! loaded, so a block is copied once. No file is changed until all have passed.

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

/// How far ahead of a search the device is asked to read, and in what steps. The kernel cuts a larger
/// request short.
const READ_AHEAD_BYTES: u64 = 8 << 20;
const READ_AHEAD_STEP: u64 = 128 << 10;

/// Which frames a search for the checkpoints' ends verifies.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Verify {
    Ends,
    All,
}

/// A group's files that count, the base first: each one's path, and the end of what is whole in it.
type WholeFiles = Vec<(String, Box<dyn File>, FramePosition)>;

impl Checkpoints {
    /// Gives `take` the blocks up to the group's last valid checkpoint, and durably truncates the
    /// files after that.
    ///
    /// If a block proves to be damaged, the blocks end early. What `take` has made of them is then
    /// dropped, and it is called again with those of an earlier checkpoint.
    pub fn load_with<T>(
        &self,
        group: RaftGroupId,
        mut take: impl FnMut(&mut dyn Iterator<Item = Bytes>) -> T,
    ) -> Result<T> {
        let mut state = self.state.lock();
        let (start, headers) = (state.base_ends[&group], state.unloaded.remove(&group));
        drop(state);
        let headers = headers.unwrap_or_default();
        let mut attempt = |verify| {
            let files = self.find_whole(group, start, &headers, verify)?;
            let mut read = Ok(());
            let valid = |block: Result<_>| block.map_err(|error| read = Err(error)).ok();
            let mut blocks = blocks_of(&files).map_while(valid).fuse();
            let taken = take(&mut blocks);
            blocks.for_each(drop);
            read.map(|()| (files, taken))
        };
        let (files, taken) = match unless_damaged(attempt(Verify::Ends))? {
            Some(loaded) => loaded,
            None => attempt(Verify::All)?,
        };
        self.keep_only(group, &files, &headers).map(|()| taken)
    }

    /// Like [`Self::load_with`], for files that are small enough to be held in memory.
    pub fn load(&self, group: RaftGroupId) -> Result<Vec<Bytes>> {
        self.load_with(group, |blocks| blocks.collect())
    }

    fn find_whole(
        &self,
        group: RaftGroupId,
        start: FramePosition,
        headers: &[FileHeader],
        verify: Verify,
    ) -> Result<WholeFiles> {
        let base = self.disk.open(&base_path(group))?;
        // The base's first checkpoint was synced before the file got its name.
        let mut base_ends = ends_from(&*base, start, verify)?;
        if base_ends.len() > 1 {
            reread_last(&*base, start, &mut base_ends, verify)?;
        }
        let mut found = Vec::new();
        for (count, header) in (1..).zip(headers) {
            let segment = self.scan_segment(group, header, count == headers.len(), verify);
            found.extend(unless_damaged(segment)?.flatten());
        }
        let whole =
            base_ends.iter().rev().find_map(|&end| Some((end.0, segments_of(end, &found)?)));
        let (base_end, ends) = whole.unwrap_or((start, Vec::new()));

        let mut files = vec![(base_path(group), base, base_end)];
        for end in ends {
            let path = segment_path(group, end.file);
            files.push((path.clone(), self.disk.open(&path)?, end));
        }
        Ok(files)
    }

    /// Removes all that follows the ends of these files, so that the next checkpoint goes there.
    fn keep_only(
        &self,
        group: RaftGroupId,
        files: &WholeFiles,
        headers: &[FileHeader],
    ) -> Result<()> {
        let mut ends = Vec::from_iter(files.iter().map(|&(.., end)| end));
        let base_end = ends.remove(0);
        let head = ends.last().copied().unwrap_or(base_end);
        for (_, file, end) in files {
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
        Ok(())
    }

    fn scan_segment(
        &self,
        group: RaftGroupId,
        header: &FileHeader,
        is_last: bool,
        verify: Verify,
    ) -> Result<Option<FoundSegment>> {
        let path = segment_path(group, header.start.file);
        let file = self.disk.open(&path)?;
        let mut ends = ends_from(&*file, header.start, verify)?;
        if is_last {
            reread_last(&*file, header.start, &mut ends, verify)?;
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

fn blocks_of(files: &WholeFiles) -> impl Iterator<Item = Result<Bytes>> {
    files.iter().flat_map(|&(ref path, ref file, end)| {
        let mut at = end.start();
        std::iter::from_fn(move || {
            let frame =
                (at.offset < end.offset).then(|| read_valid_frame(&**file, path, at, end))?;
            at = frame.as_ref().map_or(end, |frame| frame.next);
            Some(frame.map(|frame| frame.block))
        })
    })
}

/// The ends of the checkpoints and promotions from `from` on, before any damage that it finds.
fn ends_from(
    file: &dyn File,
    from: FramePosition,
    verify: Verify,
) -> Result<Vec<(FramePosition, FrameEnd)>> {
    let (mut at, mut ends, size, mut asked) = (from, Vec::new(), file.size()?, from.offset);
    loop {
        while asked < size.min(at.offset + READ_AHEAD_BYTES) {
            file.prefetch(asked, READ_AHEAD_STEP);
            asked += READ_AHEAD_STEP;
        }
        if verify == Verify::Ends
            && let Some(next) = unless_damaged(frame::skip(file, at, size))?.flatten()
        {
            at = next;
            continue;
        }
        let Some(CheckpointFrame { end, next, .. }) =
            unless_damaged(frame::read(file, at, size))?.flatten()
        else {
            return Ok(ends);
        };
        ends.extend((end != FrameEnd::None).then_some((next, end)));
        at = next;
    }
}

/// Reads the last of `ends` again, from the device, because its sync may have failed.
fn reread_last(
    file: &dyn File,
    start: FramePosition,
    ends: &mut Vec<(FramePosition, FrameEnd)>,
    verify: Verify,
) -> Result<()> {
    ends.pop();
    let last_start = ends.last().map(|&(end, _)| end);
    file.drop_cached(last_start.map_or(0, |it| it.offset))?;
    ends.extend(ends_from(file, last_start.unwrap_or(start), verify)?);
    Ok(())
}
