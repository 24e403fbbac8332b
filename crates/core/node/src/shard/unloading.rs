//! Unloads the old state of a restoring replica, if its memory limit or its machine cannot hold the
//! new one beside it.
//!
//! - Only memory changes. The checkpoint file stays until the new state has replaced it, so a crash
//!   finds what it would have found anyway, and peers can still fetch the old state.
//! - A state is unloaded only while it is behind the log. It can then apply no entry, nor lead.
//! - Its file is read through first, because damage could no longer be repaired from memory.
//! - A rebuild is the one way to go on from the old state, so it loads the file again.
//! - If the file is lost all the same, the node restarts, and goes on from what its disk has.

use bytes::Bytes;
use kore_partition::{CheckpointLoader, rare};

use super::raft_group_replica::RaftGroupReplica;
use crate::context::Context;
use crate::memory::MemoryBudget;
use crate::{CheckpointCursor, CheckpointTask, Effect, SnapshotChunk};

/// How many slices of our own file are read at a time.
const READ_SLICES: usize = 8;

/// A pass through our own checkpoint file. One read is under way, from `cursor`.
pub(super) struct OwnFileRead {
    cursor: Option<CheckpointCursor>,
    /// `None` if the file is only being verified.
    loader: Option<CheckpointLoader>,
}

impl RaftGroupReplica {
    /// Begins or gives up a pass through the file. Call it every Raft tick.
    pub fn unload_or_reload(&mut self, cx: &mut Context) {
        let (must_reload, may_unload) = (self.must_reload(), self.may_unload());
        self.own_file_read
            .take_if(|it| !if it.loader.is_some() { must_reload } else { may_unload });
        if self.own_file_read.is_none() && (must_reload || (may_unload && self.needs_unloading(cx)))
        {
            let window = cx.state.map.settings.id_window;
            let loader = must_reload
                .then(|| CheckpointLoader::new(self.id(), cx.state.map.layout(), window));
            self.read_own_file(OwnFileRead { cursor: None, loader }, cx);
        }
    }

    /// Takes what the driver has read from our file, and reads on.
    pub fn on_own_file_read(
        &mut self,
        from: Option<CheckpointCursor>,
        chunk: Option<SnapshotChunk>,
        cx: &mut Context,
    ) {
        let Some(mut read) = self.own_file_read.take_if(|it| it.cursor == from) else { return };
        let Some(SnapshotChunk { blocks, next }) = chunk else {
            return self.restart_if_unloaded(cx);
        };
        if !blocks.is_empty() {
            read.load(&blocks);
            return self.read_own_file(OwnFileRead { cursor: Some(next), ..*read }, cx);
        }
        match read.loader {
            Some(loader) if self.must_reload() => {
                rare!("a survivor loaded its old state again");
                self.applier.state.reload(loader.finish().expect("a file ends a checkpoint"));
            }
            None if self.may_unload() => {
                rare!("a restoring replica unloaded its old state");
                self.applier.state.unload();
            }
            _ => {}
        }
    }

    /// Call it when the checkpoint file is lost. Memory must not claim a state that is nowhere.
    pub fn restart_if_unloaded(&self, cx: &mut Context) {
        if self.applier.state.is_unloaded() {
            rare!("the checkpoint of an unloaded state was lost");
            cx.effects.push(Effect::Restart { lost: self.id() });
        }
    }

    /// The memory that an unloaded state would take at a restart, less what its successor has taken.
    pub fn reserved_memory(&self) -> usize {
        let state = &self.applier.state;
        let loaded = self.transfer.as_ref().map_or(0, |transfer| transfer.loaded_bytes());
        if state.is_unloaded() { state.memory_bytes().saturating_sub(loaded) } else { 0 }
    }

    pub fn must_reload(&self) -> bool {
        self.applier.state.is_unloaded() && self.raft.is_rebuilding()
    }

    /// Whether nothing needs the state in memory, and the file has exactly that state.
    fn may_unload(&self) -> bool {
        let state = &self.applier.state;
        !state.is_unloaded()
            && self.raft.is_restoring()
            && self.is_state_behind_log()
            && !(self.raft.is_rebuilding() || self.raft.has_diverged())
            && self.raft.checkpoint_index() == state.index()
            && self.checkpoints.is_at_rest()
    }

    /// The bytes that the transfer may still load. While our state could be unloaded, the new one must
    /// fit beside it.
    pub fn room_for_transfer(&self, memory: &MemoryBudget) -> usize {
        match self.may_unload() {
            true => self.raft.room_in(memory, 0),
            false => self.room_to_replace(memory, self.applier.state.is_unloaded()),
        }
    }

    /// However far the node is past its limit, a transfer may load as much as will then cease to count
    /// against that. An unloaded state counts only as far as its successor has yet to be loaded.
    fn room_to_replace(&self, memory: &MemoryBudget, is_unloaded: bool) -> usize {
        let ours = self.applier.state.memory_bytes();
        let unused = ours.saturating_sub(self.transfer.as_ref().map_or(0, |it| it.loaded_bytes()));
        let replaced = if is_unloaded { unused } else { ours };
        self.raft.room_in(memory, replaced).max(memory.within_machine(unused))
    }

    /// Whether the transfer lacks memory, and would have more without our state.
    fn needs_unloading(&self, cx: &Context) -> bool {
        self.transfer.as_ref().is_some_and(|transfer| transfer.lacks_memory())
            && self.room_to_replace(&self.memory_once_unloaded(cx), false)
                > self.room_for_transfer(&cx.state.limits.memory)
    }

    fn read_own_file(&mut self, read: OwnFileRead, cx: &mut Context) {
        // The whole group waits for a reload, and each read takes its turn at the disk.
        let slices = if read.loader.is_some() { READ_SLICES } else { 1 };
        let (group, max_bytes) = (self.id(), slices * cx.state.config.slice_bytes);
        let (to, from) = (cx.id(), read.cursor);
        let task = CheckpointTask::Read { to, from, max_bytes };
        cx.effects.push(Effect::Checkpoint { group, task });
        self.own_file_read = Some(read.into());
    }
}

impl OwnFileRead {
    fn load(&mut self, blocks: &[Bytes]) {
        if let Some(loader) = &mut self.loader {
            blocks.iter().for_each(|it| loader.load(it).expect("we saved it, and checked it"));
        }
    }
}
