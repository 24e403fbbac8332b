//! Checkpoint files, one for each Raft group. A file holds opaque blocks: a full checkpoint, then
//! incremental ones that hold only what has changed.
//!
//! - A file counts only up to the end of its last complete checkpoint. Loading truncates whatever a
//!   crash or damage left after that, so it always yields some checkpoint, though perhaps an old
//!   one.
//! - A new file has a temporary name, the *draft*, until its first checkpoint is durable. Only then
//!   does it replace the old file.
//! - A complete checkpoint is never overwritten, so peers can read a file while it grows.
//! - The cluster map is saved before a checkpoint is completed, so that no loss of the log's end
//!   leaves the node with checkpoints that are newer than its map.
//!
//! See `journal/checkpoints.md`.

mod frame;
mod reuse;
mod writer;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use kore_model::RaftGroupId;
use parking_lot::{Mutex, RwLock};

pub use self::frame::CheckpointPosition;
use self::frame::{CheckpointFrame, FramePosition, HEADER_BYTES};
use self::reuse::{ROOM_PER_BYTE_MAX, ReusedFiles};
use self::writer::{FrameWriter, WritePosition};
use crate::error::{unless_damaged, unless_full, unless_missing};
use crate::{Disk, Error, File, Result, checksummed, file_number, mirrored};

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
    /// For each Raft group, the end of the last complete checkpoint in its file.
    checkpoint_ends: BTreeMap<RaftGroupId, FramePosition>,
    /// For each Raft group, where its next block goes: in its file, or in a draft.
    write_positions: BTreeMap<RaftGroupId, WritePosition>,
    /// For each Raft group, the number of the last file in which a read found damage.
    damaged: BTreeMap<RaftGroupId, u64>,
    /// The highest file number in use.
    last_file: u64,
    reused: ReusedFiles,
}

impl Checkpoints {
    /// Lists the files, and deletes drafts and files with a damaged header. It reads only the
    /// headers: the rest of a file is verified by [`Self::load`].
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self> {
        disk.create_directory(DIRECTORY)?;
        let mut state = State::default();
        for name in disk.list(DIRECTORY)? {
            let path = format!("{DIRECTORY}/{name}");
            if name.ends_with(".draft") || name.ends_with(".spare") {
                unless_full(disk.remove(&path))?;
                continue;
            }
            let header = disk.open(&path).and_then(|file| file.read(0, 512));
            let header = unless_damaged(header)?.unwrap_or_default();
            let header = checksummed::decode(&path, &header)?.and_then(frame::decode_header);
            match header.filter(|&(group, _)| path == file_path(group)) {
                Some((group, start)) => {
                    state.checkpoint_ends.insert(group, start);
                    state.last_file = state.last_file.max(start.file);
                }
                None => unless_full(disk.remove(&path))?,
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
        let files = state.checkpoint_ends.iter().map(|(&id, end)| (end.file, file_path(id)));
        state.last_file = state.last_file.max(file_number::claim(cluster, files)?);
        Ok(())
    }

    /// The Raft groups that have a file.
    pub fn groups(&self) -> Vec<RaftGroupId> {
        self.state.lock().checkpoint_ends.keys().copied().collect()
    }

    /// Durably truncates the file after its last valid checkpoint, and returns its blocks.
    pub fn load(&self, group: RaftGroupId) -> Result<impl Iterator<Item = Result<Bytes>> + use<>> {
        let (path, start) = (file_path(group), self.state.lock().checkpoint_ends[&group]);
        let file = self.disk.open(&path)?;
        let (last_start, mut end) = last_checkpoint(&*file, start)?;
        // The last checkpoint's sync may have failed. The first was synced before the rename.
        if last_start != start {
            file.drop_cached(last_start.offset)?;
            (_, end) = last_checkpoint(&*file, last_start)?;
        }
        file.resize(end.offset)?;
        file.sync()?;
        let mut state = self.state.lock();
        state.checkpoint_ends.insert(group, end);
        state.write_positions.insert(group, WritePosition { at: end, lead_in: Vec::new() });
        let mut at = start;
        Ok(std::iter::from_fn(move || {
            let frame = (at != end).then(|| read_valid_frame(&*file, &path, at, end))?;
            at = frame.as_ref().map_or(end, |frame| frame.next);
            Some(frame.map(|frame| frame.block))
        }))
    }

    /// Appends blocks to the Raft group's file, or to a new file if `starts_new_file` is set.
    ///
    /// If `ends_checkpoint` is set, the blocks complete a checkpoint, which is durable when the
    /// call returns. After [`Error::Full`], make the same call again, or give a new file up with
    /// [`Self::remove_draft`].
    pub fn save(
        &self,
        group: RaftGroupId,
        starts_new_file: bool,
        blocks: &[Bytes],
        ends_checkpoint: bool,
    ) -> Result<()> {
        let saving = self.saving.read();
        let start = if starts_new_file {
            // A file that is written in one call is too small to be worth a spare.
            self.create_draft(group, !ends_checkpoint)?
        } else {
            self.state.lock().write_positions[&group].clone()
        };
        let complete = self.state.lock().checkpoint_ends.get(&group).copied();
        let is_draft = complete.is_none_or(|end| end.file != start.at.file);
        let first_written = start.at.offset - start.lead_in.len() as u64;
        assert!(
            is_draft || complete.is_some_and(|end| end.offset <= first_written),
            "a complete checkpoint must never be overwritten"
        );
        let path = if is_draft { draft_path(group) } else { file_path(group) };
        let (file, sector_bytes) = (self.disk.open_direct(&path)?, self.disk.sector_bytes());
        let end =
            self.writer.lock().write(&*file, sector_bytes, &start, blocks, ends_checkpoint)?;
        let ends_draft = ends_checkpoint && is_draft;
        let (is_reused, room) = (end.at.salt != 0, end.at.offset * ROOM_PER_BYTE_MAX);
        if ends_draft && is_reused && file.size()? > room {
            file.shorten_gradually(room)?;
        }
        if ends_checkpoint {
            file.sync()?;
        }
        drop(file);
        // The lock is held across the exchange, so that a reader knows which file it has opened.
        let mut state = self.state.lock();
        let is_exchanged = ends_draft && self.disk.exchange(&path, &file_path(group))?;
        if ends_checkpoint {
            state.checkpoint_ends.insert(group, end.at);
        }
        state.write_positions.insert(group, end);
        state.reused.with_slack.extend((ends_draft && is_reused).then_some(group));
        drop((state, saving));
        if ends_draft {
            self.disk.sync_directory(DIRECTORY)?;
        }
        complete.filter(|_| is_exchanged).map_or(Ok(()), |old| self.retire(group, old.file))
    }

    /// Reads about `max_bytes` of blocks of complete checkpoints, starting at `from` or at the
    /// start of the file. Returns them with the position after them.
    ///
    /// Returns `None` if `from` is at no frame or in a file that has been replaced, or if damage has
    /// already been reported. Damage is reported only once, because each report makes the shard
    /// start rewriting the file from the beginning.
    pub fn read(
        &self,
        group: RaftGroupId,
        from: Option<CheckpointPosition>,
        max_bytes: usize,
    ) -> Result<Option<(Vec<Bytes>, CheckpointPosition)>> {
        let (path, state) = (file_path(group), self.state.lock());
        let Some(&end) = state.checkpoint_ends.get(&group) else { return Ok(None) };
        let start = from.map_or(end.start(), |CheckpointPosition { file, offset }| FramePosition {
            file,
            offset,
            ..end
        });
        if start.file != end.file || state.damaged.get(&group) == Some(&end.file) {
            return Ok(None);
        }
        let file = self.disk.open(&path);
        drop(state);
        let read = file.and_then(|file| match read_blocks(&*file, &path, start, end, max_bytes) {
            // A backup's client chooses the position.
            Err(Error::Corrupt { at, .. })
                if at == start.offset && !is_at_a_frame(&*file, &path, start, end)? =>
            {
                Ok(None)
            }
            read => read.map(Some),
        });
        if read.as_ref().is_err_and(Error::is_damage) {
            let mut state = self.state.lock();
            // A file that has been replaced since we opened it may be overwritten or shortened.
            if state.checkpoint_ends.get(&group).is_none_or(|now| now.file != end.file) {
                return Ok(None);
            }
            state.damaged.insert(group, end.file);
        }
        read
    }

    /// The size of the complete checkpoints in the Raft group's file.
    pub fn file_bytes(&self, group: RaftGroupId) -> u64 {
        self.state.lock().checkpoint_ends.get(&group).map_or(0, |end| end.offset)
    }

    /// The size of each draft that is being written.
    pub fn draft_bytes(&self) -> BTreeMap<RaftGroupId, u64> {
        let state = self.state.lock();
        let drafts = state.write_positions.iter().filter(|&(group, next)| {
            state.checkpoint_ends.get(group).is_none_or(|end| end.file != next.at.file)
        });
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

    /// Durably deletes the Raft group's file and its draft. If a power cut brought the file back,
    /// it could be taken for that of a later replica.
    pub fn remove(&self, group: RaftGroupId) -> Result<()> {
        let mut state = self.state.lock();
        state.checkpoint_ends.remove(&group);
        state.write_positions.remove(&group);
        drop(state);
        [file_path(group), draft_path(group)]
            .iter()
            .try_for_each(|path| unless_missing(self.disk.remove_gradually(path)))?;
        self.disk.sync_directory(DIRECTORY)
    }

    /// Creates a draft with the next file number. Its first write will begin with its header.
    fn create_draft(&self, group: RaftGroupId, may_reuse: bool) -> Result<WritePosition> {
        let file = {
            let mut state = self.state.lock();
            state.last_file += 1;
            state.last_file
        };
        let salt = if may_reuse { self.take_spare(group)? } else { None };
        match salt.is_none().then(|| self.disk.create(&draft_path(group))).transpose() {
            // The directory has been deleted. Every file is then written again from memory.
            Err(Error::Missing { .. }) => {
                self.disk.create_directory(DIRECTORY)?;
                self.disk.create(&draft_path(group))?;
            }
            created => drop(created?),
        }
        let at = FramePosition { file, offset: HEADER_BYTES, salt: salt.unwrap_or(0) };
        Ok(WritePosition { at, lead_in: frame::encode_header(group, at) })
    }
}

/// The start and the end of the last checkpoint from `from` on, before any damage. If there is none,
/// both are `from`.
fn last_checkpoint(file: &dyn File, from: FramePosition) -> Result<(FramePosition, FramePosition)> {
    let (mut at, mut last, size) = (from, (from, from), file.size()?);
    while let Some(CheckpointFrame { ends_checkpoint, next, .. }) =
        unless_damaged(frame::read(file, at, size))?.flatten()
    {
        (at, last) = (next, if ends_checkpoint { (last.1, next) } else { last });
    }
    Ok(last)
}

fn read_blocks(
    file: &dyn File,
    path: &str,
    start: FramePosition,
    end: FramePosition,
    max_bytes: usize,
) -> Result<(Vec<Bytes>, CheckpointPosition)> {
    if start.offset == HEADER_BYTES && checksummed::decode(path, &file.read(0, 512)?)?.is_none() {
        return Err(Error::Corrupt { path: path.into(), at: 0 });
    }
    // The kernel's own read-ahead takes megabytes, which the log's flushes would queue behind.
    file.disable_read_ahead();
    file.prefetch(start.offset, (max_bytes as u64).min(end.offset.saturating_sub(start.offset)));
    let (mut blocks, mut at) = (Vec::new(), start);
    while at.offset < end.offset && at.offset - start.offset < max_bytes as u64 {
        let CheckpointFrame { block, next, .. } = read_valid_frame(file, path, at, end)?;
        blocks.push(block);
        at = next;
    }
    Ok((blocks, CheckpointPosition { file: at.file, offset: at.offset }))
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

fn read_valid_frame(
    file: &dyn File,
    path: &str,
    at: FramePosition,
    end: FramePosition,
) -> Result<CheckpointFrame> {
    let frame = frame::read(file, at, end.offset)?;
    frame.ok_or_else(|| Error::Corrupt { path: path.into(), at: at.offset })
}

fn file_path(group: RaftGroupId) -> String {
    format!("{DIRECTORY}/{:05}.checkpoint", group.0)
}

fn draft_path(group: RaftGroupId) -> String {
    format!("{DIRECTORY}/{:05}.draft", group.0)
}
