//! Starts and drops the segments that follow a Raft group's base. See `journal/checkpoint-segments.md`.
//!
//! - A segment's header links it to the end of the checkpoint before it.
//! - A *promotion* appends blocks to the base. They count only once a last frame has closed them, which
//!   names the first segment that stays, and a checkpoint that the segments must reach.
//! - A segment is deleted or reused only once that frame is durable.

use bytes::Bytes;
use kore_model::RaftGroupId;

use super::frame::{self, FrameEnd, FramePosition, HEADER_BYTES, SegmentDrop};
use super::reuse::FileKind;
use super::writer::WritePosition;
use super::{Checkpoints, State, base_path, segment_path};
use crate::Result;

/// The segments of one Raft group. There is at least one.
#[derive(Clone, Debug, Default)]
pub struct Segments {
    /// The end of the last complete checkpoint in each, oldest first. Only the last may have none.
    pub ends: Vec<FramePosition>,
    /// The file number that readers' positions among them have. It changes whenever the base does.
    pub reader_file: u64,
    /// Where the base's next block goes, if a promotion is under way.
    pub promotion: Option<WritePosition>,
}

impl State {
    fn promotion_position(&self, group: RaftGroupId) -> WritePosition {
        let start = || WritePosition { at: self.base_ends[&group], lead_in: Vec::new() };
        self.segments[&group].promotion.clone().unwrap_or_else(start)
    }

    /// Forgets the group's segments, and returns a position in each.
    pub(super) fn take_segments(&mut self, group: RaftGroupId) -> Vec<FramePosition> {
        let unloaded = self.unloaded.remove(&group).into_iter().flatten().map(|it| it.start);
        self.segments.remove(&group).into_iter().flat_map(|it| it.ends).chain(unloaded).collect()
    }

    fn segments_mut(&mut self, group: RaftGroupId) -> &mut Segments {
        self.segments.get_mut(&group).expect("the group has segments")
    }
}

impl Checkpoints {
    /// Sends the next blocks to a new segment, unless the last has no checkpoint yet.
    pub(super) fn start_segment(&self, group: RaftGroupId) -> Result<()> {
        let _saving = self.saving.read();
        let mut state = self.state.lock();
        let last = state.segments.get(&group).and_then(|it| it.ends.last().copied());
        if last.is_some_and(|it| it.is_start()) {
            return Ok(());
        }
        let (after, file) = (last.unwrap_or(state.base_ends[&group]), state.next_file());
        assert_eq!(state.write_positions[&group].at, after, "a segment follows a checkpoint");
        drop(state);
        if let Some(last) = last {
            self.limit_slack(&segment_path(group, last.file), FileKind::Segment, last)?;
        }
        let salt = self.create(&segment_path(group, file), Some(FileKind::Segment))?;
        let at = FramePosition { file, offset: HEADER_BYTES, salt, last_checksum: 0 };
        let lead_in = frame::encode_header(group, at, Some(after.link()));
        let mut state = self.state.lock();
        state.write_positions.insert(group, WritePosition { at, lead_in });
        state.reused.with_slack.extend((salt != 0).then_some(group));
        let reader_file = state.next_file();
        let segments = state.segments.entry(group);
        segments.or_insert_with(|| Segments { reader_file, ..Segments::default() }).ends.push(at);
        Ok(())
    }

    pub(super) fn promote(&self, group: RaftGroupId, blocks: &[Bytes]) -> Result<()> {
        let _saving = self.saving.read();
        let start = self.state.lock().promotion_position(group);
        let (_, end) = self.write_frames(&base_path(group), &start, blocks, FrameEnd::None)?;
        self.state.lock().segments_mut(group).promotion = Some(end);
        Ok(())
    }

    /// Ends the promotion with these blocks, and drops the `count` oldest segments.
    pub(super) fn drop_segments(
        &self,
        group: RaftGroupId,
        blocks: &[Bytes],
        count: usize,
    ) -> Result<()> {
        let saving = self.saving.read();
        let mut state = self.state.lock();
        let (start, ends) = (state.promotion_position(group), &state.segments_mut(group).ends);
        let (first, last) = (ends[count].file, ends[ends.len() - 1]);
        assert!(!last.is_start() && !blocks.is_empty(), "a drop follows a checkpoint");
        drop(state);
        let closing = FrameEnd::Drop(SegmentDrop { first, needs: last.link() });
        let (base, end) = self.write_frames(&base_path(group), &start, blocks, closing)?;
        base.sync()?;
        let mut state = self.state.lock();
        state.base_ends.insert(group, end.at);
        let reader_file = state.next_file();
        let segments = state.segments_mut(group);
        (segments.reader_file, segments.promotion) = (reader_file, None);
        let dropped = Vec::from_iter(segments.ends.drain(..count));
        drop((state, saving));
        self.retire_segments(group, end.at.file, &dropped)
    }

    pub(super) fn retire_segments(
        &self,
        group: RaftGroupId,
        base: u64,
        ends: &[FramePosition],
    ) -> Result<()> {
        let may_reuse = self.state.lock().damaged.get(&group) != Some(&base);
        let kind = may_reuse.then_some(FileKind::Segment);
        ends.iter().try_for_each(|it| self.retire(&segment_path(group, it.file), it.file, kind))
    }
}
