//! Keeps replaced checkpoint files as *spares*, for later drafts to overwrite. The file system then
//! neither frees nor allocates blocks. See `journal/background-writes.md`.
//!
//! - A file becomes a spare only once its replacement is durable, name included.
//! - Its old frames fail their checksums under the new file's number and salt.
//! - No spare outlives the process, and a file in which damage was found never becomes one.

use std::collections::BTreeSet;

use kore_model::RaftGroupId;

use super::{Checkpoints, DIRECTORY, draft_path, file_path};
use crate::Result;
use crate::error::unless_damaged;

/// About as many as there are rewrites at once on a busy node.
const SPARES_MAX: usize = 4;
/// A reused file keeps at most this many times its first checkpoint's size. It would be rewritten
/// before it had filled more.
pub const ROOM_PER_BYTE_MAX: u64 = 4;

/// The spares, and the files that were made of them.
#[derive(Debug, Default)]
pub struct ReusedFiles {
    /// The salt of reused files, while files are to be reused.
    salt: Option<u64>,
    /// The numbers that the spares had as checkpoint files.
    spares: Vec<u64>,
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
        for number in spares {
            self.remove_unused(&spare_path(number))?;
        }
        for group in with_slack {
            let _no_saves = self.saving.write();
            let state = self.state.lock();
            let Some(&complete) = state.checkpoint_ends.get(&group) else { continue };
            let written = state.write_positions.get(&group).map(|next| next.at);
            let end = written.filter(|at| at.file == complete.file).unwrap_or(complete);
            drop(state);
            let shorten = |file: Box<dyn crate::File>| {
                file.shorten_gradually(end.offset).and_then(|()| file.sync())
            };
            unless_damaged(self.disk.open(&file_path(group)).and_then(shorten))?;
        }
        Ok(())
    }

    /// Makes a spare the Raft group's draft, if there is one, and returns the draft's salt.
    pub(super) fn take_spare(&self, group: RaftGroupId) -> Result<Option<u64>> {
        let mut state = self.state.lock();
        let Some((salt, &number)) = state.reused.salt.zip(state.reused.spares.last()) else {
            return Ok(None);
        };
        let renamed = unless_damaged(self.disk.rename(&spare_path(number), &draft_path(group)))?;
        state.reused.spares.pop();
        Ok(renamed.map(|()| salt))
    }

    /// Keeps or deletes the replaced file `number`, which now has the name of the Raft group's
    /// draft.
    pub(super) fn retire(&self, group: RaftGroupId, number: u64) -> Result<()> {
        let (path, mut state) = (draft_path(group), self.state.lock());
        if state.reused.salt.is_some()
            && state.reused.spares.len() < SPARES_MAX
            && state.damaged.get(&group) != Some(&number)
            && self.disk.rename(&path, &spare_path(number)).is_ok()
        {
            state.reused.spares.push(number);
            return Ok(());
        }
        drop(state);
        self.remove_unused(&path)
    }
}

fn spare_path(number: u64) -> String {
    format!("{DIRECTORY}/{number}.spare")
}
