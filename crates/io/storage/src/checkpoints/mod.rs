//! Checkpoint files. Each Raft group has a *base*, and may have *segments* after it. They hold opaque
//! blocks: a full checkpoint, then incremental ones that hold only what has changed.
//!
//! - The files count only up to the end of their last complete checkpoint. Loading truncates whatever a
//!   crash or damage left after that, so it always yields some checkpoint, though perhaps an old
//!   one.
//! - A new base has a temporary name, the *draft*, until its first checkpoint is durable. Only then
//!   does it replace the old files.
//! - A complete checkpoint is never overwritten, so peers can read the files while they grow.
//! - The cluster map is saved before a checkpoint is completed, so that no loss of the log's end
//!   leaves the node with checkpoints that are newer than its map.
//!
//! See `journal/checkpoints.md`.

mod frame;
mod reader;
mod recovery;
mod reuse;
mod segments;
mod writer;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use kore_model::{CheckpointTarget, RaftGroupId};
use parking_lot::{Mutex, RwLock};

pub use self::frame::CheckpointPosition;
use self::frame::{FileHeader, FrameEnd, FramePosition, HEADER_BYTES};
use self::reuse::{FileKind, ReusedFiles};
use self::segments::Segments;
use self::writer::{FrameWriter, WritePosition};
use crate::error::{unless_damaged, unless_full, unless_missing};
use crate::{Disk, File, Result, file_number, mirrored};

pub(crate) const DIRECTORY: &str = "checkpoints";
pub(crate) const MAP_PATH: &str = "map";

/// The checkpoint files of all of a node's Raft groups.
///
/// Only one thread at a time may load, save or remove a given group. Any thread may read.
#[derive(Debug)]
pub struct Checkpoints {
    disk: Arc<dyn Disk>,
    /// Each save shares this lock, so that no file is shortened under it. It is taken first.
    saving: RwLock<()>,
    writer: Mutex<FrameWriter>,
    state: Mutex<State>,
    /// The version of the last map that this process saved. It is locked while one is saved.
    map_version: Mutex<Option<u64>>,
}

#[derive(Debug, Default)]
struct State {
    /// For each Raft group, the end of the last complete checkpoint or promotion in its base.
    base_ends: BTreeMap<RaftGroupId, FramePosition>,
    segments: BTreeMap<RaftGroupId, Segments>,
    /// The segments of the groups that have yet to be loaded, in the order of their numbers.
    unloaded: BTreeMap<RaftGroupId, Vec<FileHeader>>,
    /// For each Raft group, where its next block goes: in its last file, or in a draft.
    write_positions: BTreeMap<RaftGroupId, WritePosition>,
    /// For each Raft group, the number of the last base in or after which a read found damage.
    damaged: BTreeMap<RaftGroupId, u64>,
    /// The highest file number in use.
    last_file: u64,
    reused: ReusedFiles,
}

impl State {
    fn next_file(&mut self) -> u64 {
        self.last_file += 1;
        self.last_file
    }

    /// The group's base and segments, each with the end of what is complete in it.
    fn files(&self, group: RaftGroupId) -> Vec<(String, FramePosition)> {
        let base = self.base_ends.get(&group).map(|&end| (base_path(group), end));
        let segments = self.segments.get(&group).into_iter().flat_map(|it| &it.ends);
        base.into_iter().chain(segments.map(|&end| (segment_path(group, end.file), end))).collect()
    }

    /// The end of what is complete in the file that `at` is in, unless that is a draft.
    fn complete_end(&self, group: RaftGroupId, at: FramePosition) -> Option<FramePosition> {
        let last = self.segments.get(&group).and_then(|it| it.ends.last());
        last.or(self.base_ends.get(&group)).copied().filter(|end| end.file == at.file)
    }
}

impl Checkpoints {
    /// Lists the files, and deletes drafts, files with a damaged header and segments without a base. It
    /// reads only the headers: the rest of a file is verified by [`Self::load`].
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self> {
        disk.create_directory(DIRECTORY)?;
        let (mut state, mut segments) = (State::default(), Vec::new());
        for name in disk.list(DIRECTORY)? {
            let path = format!("{DIRECTORY}/{name}");
            if name.ends_with(".draft") || name.ends_with(".spare") {
                unless_full(disk.remove(&path))?;
                continue;
            }
            let header = disk.open(&path).and_then(|file| frame::read_header(&*file, &path));
            match unless_damaged(header)?.flatten() {
                Some(FileHeader { group, start, after: None }) if path == base_path(group) => {
                    state.base_ends.insert(group, start);
                    state.last_file = state.last_file.max(start.file);
                }
                Some(it) if it.after.is_some() && path == segment_path(it.group, it.start.file) => {
                    segments.push(it)
                }
                _ => unless_full(disk.remove(&path))?,
            }
        }
        segments.sort_unstable_by_key(|it| it.start.file);
        for header @ FileHeader { group, start, .. } in segments {
            state.last_file = state.last_file.max(start.file);
            match state.base_ends.contains_key(&group) {
                true => state.unloaded.entry(group).or_default().push(header),
                false => unless_full(disk.remove(&segment_path(group, start.file)))?,
            }
        }
        // The previous process may have died between renaming a draft and syncing the directory.
        disk.sync_directory(DIRECTORY)?;
        Ok(Self {
            disk,
            saving: RwLock::default(),
            writer: Mutex::default(),
            state: Mutex::new(state),
            map_version: Mutex::default(),
        })
    }

    /// The bytes of the last [`Self::save_map`], unless both their copies are lost.
    pub fn load_map(&self) -> Result<Option<Vec<u8>>> {
        Ok(unless_damaged(mirrored::read(&*self.disk, MAP_PATH))?.flatten())
    }

    /// Durably saves the cluster map, unless one as new has been saved since the store was opened.
    /// Call it before completing a checkpoint. After [`Error::Full`], make the same call again.
    pub fn save_map(&self, version: u64, encode: impl FnOnce() -> Vec<u8>) -> Result<()> {
        let mut saved = self.map_version.lock();
        if *saved < Some(version) {
            mirrored::write(&*self.disk, MAP_PATH, &encode())?;
            *saved = Some(version);
        }
        Ok(())
    }

    /// Marks new files as this cluster's, and fails if any file is another's.
    pub fn claim(&self, cluster: u64) -> Result<()> {
        let mut state = self.state.lock();
        let bases = state.base_ends.iter().map(|(&id, end)| (end.file, base_path(id)));
        let segments = state.unloaded.values().flatten().map(|it| (it.group, it.start.file));
        let files = bases.chain(segments.map(|(id, file)| (file, segment_path(id, file))));
        state.last_file = state.last_file.max(file_number::claim(cluster, files)?);
        Ok(())
    }

    /// The Raft groups that have a file.
    pub fn groups(&self) -> Vec<RaftGroupId> {
        self.state.lock().base_ends.keys().copied().collect()
    }

    /// Appends blocks to the target. If `ends_checkpoint` is set, they complete a checkpoint, which is
    /// durable when the call returns.
    ///
    /// After [`crate::Error::Full`], make the same call again, or give a new base up with
    /// [`Self::remove_draft`].
    pub fn write(
        &self,
        group: RaftGroupId,
        target: CheckpointTarget,
        blocks: &[Bytes],
        ends_checkpoint: bool,
    ) -> Result<()> {
        match target {
            CheckpointTarget::Base => return self.promote(group, blocks),
            CheckpointTarget::BaseDropping(count) => {
                return self.drop_segments(group, blocks, count);
            }
            CheckpointTarget::NewSegment => self.start_segment(group)?,
            CheckpointTarget::Head | CheckpointTarget::NewBase => {}
        }
        self.save(group, target == CheckpointTarget::NewBase, blocks, ends_checkpoint)
    }

    /// Like [`Self::write`], to a new base if `starts_new_base` is set, and otherwise to the head.
    pub fn save(
        &self,
        group: RaftGroupId,
        starts_new_base: bool,
        blocks: &[Bytes],
        ends_checkpoint: bool,
    ) -> Result<()> {
        let saving = self.saving.read();
        let start = if starts_new_base {
            // A file that is written in one call is too small to be worth a spare.
            self.create_draft(group, !ends_checkpoint)?
        } else {
            self.state.lock().write_positions[&group].clone()
        };
        let state = self.state.lock();
        let (complete, old_base) =
            (state.complete_end(group, start.at), state.base_ends.get(&group).copied());
        drop(state);
        let segment = complete.filter(|_| complete != old_base);
        let is_new_segment = segment.is_some_and(FramePosition::is_start);
        let first_written = start.at.offset - start.lead_in.len() as u64;
        assert!(
            is_new_segment || complete.is_none_or(|end| end.offset <= first_written),
            "a complete checkpoint must never be overwritten"
        );
        let path = match (segment, complete) {
            (Some(segment), _) => segment_path(group, segment.file),
            (None, Some(_)) => base_path(group),
            (None, None) => draft_path(group),
        };
        let last = if ends_checkpoint { FrameEnd::Checkpoint } else { FrameEnd::None };
        let (file, end) = self.write_frames(&path, &start, blocks, last)?;
        if !ends_checkpoint {
            self.state.lock().write_positions.insert(group, end);
            return Ok(());
        }
        if complete.is_none() {
            self.limit_slack(&path, FileKind::Base, end.at)?;
        }
        file.sync()?;
        drop(file);
        if is_new_segment {
            self.disk.sync_directory(DIRECTORY)?;
        }
        // The lock is held across the exchange, so that a reader can tell damage from a replacement.
        let mut state = self.state.lock();
        if complete.is_some() {
            let State { segments, base_ends, .. } = &mut *state;
            let last = segments.get_mut(&group).and_then(|it| it.ends.last_mut());
            *last.or(base_ends.get_mut(&group)).expect("it was written to") = end.at;
            state.write_positions.insert(group, end);
            return Ok(());
        }
        let is_exchanged = self.disk.exchange(&path, &base_path(group))?;
        state.base_ends.insert(group, end.at);
        state.reused.with_slack.extend((end.at.salt != 0).then_some(group));
        state.write_positions.insert(group, end);
        let (old_segments, damaged) =
            (state.take_segments(group), state.damaged.get(&group).copied());
        drop((state, saving));
        self.disk.sync_directory(DIRECTORY)?;
        let Some(FramePosition { file: old, .. }) = old_base else { return Ok(()) };
        if is_exchanged {
            self.retire(&path, old, (damaged != Some(old)).then_some(FileKind::Base))?;
        }
        self.retire_segments(group, old, &old_segments)
    }

    /// Returns the file, which has not been synced, and the position after the frames.
    fn write_frames(
        &self,
        path: &str,
        start: &WritePosition,
        blocks: &[Bytes],
        last: FrameEnd,
    ) -> Result<(Box<dyn File>, WritePosition)> {
        let (file, sector_bytes) = (self.disk.open_direct(path)?, self.disk.sector_bytes());
        let end = self.writer.lock().write(&*file, sector_bytes, start, blocks, last)?;
        Ok((file, end))
    }

    /// The size of the complete checkpoints in the Raft group's files.
    pub fn file_bytes(&self, group: RaftGroupId) -> u64 {
        self.state.lock().files(group).iter().map(|(_, end)| end.offset).sum()
    }

    /// The size of each draft that is being written.
    pub fn draft_bytes(&self) -> BTreeMap<RaftGroupId, u64> {
        let state = self.state.lock();
        let positions = state.write_positions.iter();
        let drafts =
            positions.filter(|&(&group, next)| state.complete_end(group, next.at).is_none());
        drafts.map(|(&group, next)| (group, next.at.offset)).collect()
    }

    /// Deletes the Raft group's draft, if it has one. If it had, the next save must start a new
    /// file.
    pub fn remove_draft(&self, group: RaftGroupId) -> Result<()> {
        if self.draft_bytes().contains_key(&group) {
            self.state.lock().write_positions.remove(&group);
        }
        self.remove_unused(&draft_path(group))
    }

    /// A full file system may refuse even a deletion. The file then stays until the next start, or until
    /// a draft takes its name.
    fn remove_unused(&self, path: &str) -> Result<()> {
        unless_full(unless_missing(self.disk.remove_gradually(path)))
    }

    /// Durably deletes the Raft group's files and its draft. If a power cut brought them back,
    /// they could be taken for those of a later replica.
    pub fn remove(&self, group: RaftGroupId) -> Result<()> {
        let mut state = self.state.lock();
        state.base_ends.remove(&group);
        state.write_positions.remove(&group);
        let segments = state.take_segments(group);
        drop(state);
        [base_path(group), draft_path(group)]
            .iter()
            .try_for_each(|path| unless_missing(self.disk.remove_gradually(path)))?;
        self.disk.sync_directory(DIRECTORY)?;
        // No other base is linked to the segments, so they may stay until the next start.
        segments.iter().try_for_each(|it| self.remove_unused(&segment_path(group, it.file)))
    }

    /// Creates a draft with the next file number. Its first write will begin with its header.
    fn create_draft(&self, group: RaftGroupId, may_reuse: bool) -> Result<WritePosition> {
        let file = self.state.lock().next_file();
        let salt = self.create(&draft_path(group), may_reuse.then_some(FileKind::Base))?;
        let at = FramePosition { file, offset: HEADER_BYTES, salt, last_checksum: 0 };
        Ok(WritePosition { at, lead_in: frame::encode_header(group, at, None) })
    }
}

fn base_path(group: RaftGroupId) -> String {
    format!("{DIRECTORY}/{:05}.checkpoint", group.0)
}

fn segment_path(group: RaftGroupId, file: u64) -> String {
    format!("{DIRECTORY}/{:05}.{file}.segment", group.0)
}

fn draft_path(group: RaftGroupId) -> String {
    format!("{DIRECTORY}/{:05}.draft", group.0)
}
