//! What a standby keeps of each group, so that it can go on after its own restart.
//!
//! A standby's checkpoint must have no end before the promotion. So it writes what would end it as
//! *notes*, which a node's loader skips. The file is durable up to its last note, and the group's events
//! were synced before that. So a file and its last notes are always the state at one cut.

use bytes::Bytes;
use kore_model::{RaftGroupId, SeriesId, Timestamp};
use kore_partition::{CheckpointLoader, Partition, note_block, note_in};
use kore_storage::Checkpoints;

use crate::{Error, Manifest, Restore};

/// A group's state as an earlier process left it.
pub(crate) struct SavedGroup {
    pub state: Partition,
    pub file_bytes: usize,
    pub taken: Timestamp,
}

impl Restore<'_> {
    /// Makes the group durable as of the cut that it is at. Its rows must have just been saved. Returns
    /// the size of the notes.
    pub(crate) fn note_cut(&self, state: &Partition, at: &Manifest) -> Result<usize, Error> {
        let cut = [series_of(at).0, at.taken.0].map(u64::to_le_bytes).concat();
        // The empty note parts these from the last, if no row lies between.
        let notes = [Vec::new()].into_iter().chain(state.unsaved_blocks()).chain([cut]);
        let notes = Vec::from_iter(notes.map(|it| Bytes::from(note_block(&it))));
        for (_, checkpoints, events) in self.holders(state.id()) {
            state.next_offsets().keys().try_for_each(|it| events.sync(it.stream, it.partition))?;
            checkpoints.save(state.id(), false, &notes, true)?;
        }
        Ok(notes.iter().map(Bytes::len).sum())
    }

    /// Returns nothing unless every holder has the same whole file, from a cut of the backup's series.
    pub(crate) fn load_saved(&self, group: RaftGroupId) -> Option<SavedGroup> {
        let mut holders = self.holders(group);
        let first = self.load_file(&holders.next()?.1, group)?;
        let is_same = |it: SavedGroup| (it.taken, it.file_bytes) == (first.taken, first.file_bytes);
        holders.all(|it| self.load_file(&it.1, group).is_some_and(is_same)).then_some(first)
    }

    fn load_file(&self, checkpoints: &Checkpoints, group: RaftGroupId) -> Option<SavedGroup> {
        let settings = self.manifest.settings;
        let mut loader = CheckpointLoader::new(group, settings.layout(), settings.id_window);
        let (mut notes, mut file_bytes) = (Vec::new(), 0);
        checkpoints.partitions().contains(&group).then_some(())?;
        for block in checkpoints.load(group).ok()? {
            let block = block.ok()?;
            file_bytes += block.len();
            match note_in(&block) {
                Some([]) => notes.clear(),
                Some(note) => notes.push(block.slice_ref(note)),
                None => loader.load(&block).ok().map(|()| notes.clear())?,
            }
        }
        let cut = notes.pop()?;
        let taken = cut.strip_prefix(&series_of(self.manifest).0.to_le_bytes())?.try_into().ok()?;
        notes.iter().try_for_each(|block| loader.load(block)).ok()?;
        let taken = Timestamp(u64::from_le_bytes(taken));
        Some(SavedGroup { state: loader.finish()?, file_bytes, taken })
    }
}

fn series_of(manifest: &Manifest) -> SeriesId {
    manifest.log_start.map_or(SeriesId(0), |it| it.series)
}
