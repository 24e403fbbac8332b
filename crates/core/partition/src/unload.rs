//! Frees the rows and request IDs of a state that is in its checkpoint, and takes them back.
//!
//! An unloaded state keeps all that is small, so it still says where it stands in the log and where
//! its streams start and end. It applies no entry and writes no checkpoint: trying either is a panic.

use std::mem::take;

use crate::RaftGroupState;
use crate::request_ids::RequestIds;
use crate::tier::is_about_events;

/// The sizes that an unloaded state has once it is loaded.
#[derive(Clone, Copy, Debug, Hash)]
pub(crate) struct LoadedSize {
    pub bytes: usize,
    pub memory_bytes: usize,
}

impl RaftGroupState {
    pub fn is_unloaded(&self) -> bool {
        self.unloaded.is_some()
    }

    /// Frees the rows and the request IDs. [`Self::bytes`] and [`Self::memory_bytes`] stay as they are.
    pub fn unload(&mut self) {
        self.assert_is_loaded();
        self.unloaded = Some(LoadedSize { bytes: self.bytes(), memory_bytes: self.memory_bytes() });
        self.snapshots.clear();
        let all = take(&mut self.tables).into_map();
        self.tables = all.into_iter().filter(|&(id, _)| is_about_events(id)).collect();
        self.request_ids = RequestIds::new(self.request_ids.window());
    }

    /// Takes the rows and the request IDs back from the checkpoint of this same state.
    pub fn reload(&mut self, mut saved: Self) {
        assert_eq!((saved.term, saved.index), (self.term, self.index), "it is another state");
        (self.tables, self.unloaded) = (take(&mut saved.tables), None);
        (self.request_ids, self.segments) = (saved.request_ids, saved.segments);
    }

    pub(crate) fn assert_is_loaded(&self) {
        assert!(!self.is_unloaded(), "the rows of partition {} are not in memory", self.id);
    }
}
