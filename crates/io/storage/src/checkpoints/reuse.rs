//! Keeps replaced bases and dropped segments as *spares*, for later ones to overwrite. The file system
//! then neither frees nor allocates blocks. See `journal/background-writes.md`.
//!
//! - A file becomes a spare only once its replacement is durable, name included.
//! - Its old frames fail their checksums under the new file's number and salt.
//! - No spare outlives the process, and a file in which damage was found never becomes one.

use std::collections::BTreeSet;

use kore_model::RaftGroupId;

use super::frame::FramePosition;
use super::{Checkpoints, DIRECTORY};
use crate::error::unless_damaged;
use crate::{Error, Result};

/// Each kind has spares of its own, since their sizes differ.
#[derive(Clone, Copy, Debug)]
pub enum FileKind {
    Base,
    Segment,
}

impl FileKind {
    /// There are about as many bases as rewrites at once on a busy node. The segments take as much room.
    fn spares_max(self) -> usize {
        match self {
            Self::Base => 4,
            Self::Segment => 32,
        }
    }

    /// A reused file keeps at most this many times the size of a base's first checkpoint, or of a full
    /// segment. A base would be rewritten before it had filled more.
    fn room_per_byte_max(self) -> u64 {
        match self {
            Self::Base => 4,
            Self::Segment => 2,
        }
    }
}

/// The spares, and the files that were made of them.
#[derive(Debug, Default)]
pub struct ReusedFiles {
    /// The salt of reused files, while files are to be reused.
    salt: Option<u64>,
    /// The numbers that the spares had as checkpoint files, by [`FileKind`].
    spares: [Vec<u64>; 2],
    /// The Raft groups whose files may be longer than what has been written to them.
    pub with_slack: BTreeSet<RaftGroupId>,
}

impl Checkpoints {
    /// Has replaced files reused from now on. No client may be able to guess `salt`.
    pub fn reuse_files(&self, salt: u64) {
        self.state.lock().reused.salt = Some(salt | 1);
    }

    /// Stops reusing files, and frees the room that the spares and the reused files hold in advance.
    pub fn release_spare_room(&self) -> Result<()> {
        let ReusedFiles { spares, with_slack, .. } = std::mem::take(&mut self.state.lock().reused);
        for number in spares.concat() {
            self.remove_unused(&spare_path(number))?;
        }
        for group in with_slack {
            let _no_saves = self.saving.write();
            let state = self.state.lock();
            let promotion = state.segments.get(&group).and_then(|it| it.promotion.as_ref());
            let written = state.write_positions.get(&group).into_iter().chain(promotion);
            let (written, files) = (Vec::from_iter(written.map(|it| it.at)), state.files(group));
            drop(state);
            for (path, complete) in files {
                let end = written.iter().find(|at| at.file == complete.file).unwrap_or(&complete);
                let shorten = |file: Box<dyn crate::File>| {
                    file.shorten_gradually(end.offset).and_then(|()| file.sync())
                };
                unless_damaged(self.disk.open(&path).and_then(shorten))?;
            }
        }
        Ok(())
    }

    /// Creates a file, from a spare of this kind if there is one. Returns the file's salt.
    pub(super) fn create(&self, path: &str, kind: Option<FileKind>) -> Result<u64> {
        if let Some(salt) = kind.map(|kind| self.take_spare(path, kind)).transpose()?.flatten() {
            return Ok(salt);
        }
        match self.disk.create(path) {
            // The directory has been deleted. Every file is then written again from memory.
            Err(Error::Missing { .. }) => {
                self.disk.create_directory(DIRECTORY)?;
                self.disk.create(path).map(|_| 0)
            }
            created => created.map(|_| 0),
        }
    }

    fn take_spare(&self, path: &str, kind: FileKind) -> Result<Option<u64>> {
        let ReusedFiles { salt, spares, .. } = &mut self.state.lock().reused;
        let spares = &mut spares[kind as usize];
        let Some((salt, &number)) = salt.zip(spares.last()) else { return Ok(None) };
        let renamed = unless_damaged(self.disk.rename(&spare_path(number), path))?;
        spares.pop();
        Ok(renamed.map(|()| salt))
    }

    /// Shortens a reused file that is far longer than what it holds up to `end`.
    pub(super) fn limit_slack(&self, path: &str, kind: FileKind, end: FramePosition) -> Result<()> {
        if end.salt == 0 {
            return Ok(());
        }
        let (file, room) = (self.disk.open(path)?, end.offset * kind.room_per_byte_max());
        if file.size()? > room { file.shorten_gradually(room) } else { Ok(()) }
    }

    /// Keeps the file `number`, which is no longer in use, as a spare of this kind. With no kind, or
    /// enough spares, it is deleted.
    pub(super) fn retire(&self, path: &str, number: u64, kind: Option<FileKind>) -> Result<()> {
        let mut state = self.state.lock();
        if let Some(kind) = kind.filter(|_| state.reused.salt.is_some())
            && state.reused.spares[kind as usize].len() < kind.spares_max()
            && self.disk.rename(path, &spare_path(number)).is_ok()
        {
            state.reused.spares[kind as usize].push(number);
            return Ok(());
        }
        drop(state);
        self.remove_unused(path)
    }
}

fn spare_path(number: u64) -> String {
    format!("{DIRECTORY}/{number}.spare")
}
