//! Asks for the memory that commands will read, before they are applied.
//!
//! A lookup waits for memory three times in a row: for the table's index, the page and the row. A Resolve first waits for
//! its intent and its sub-batch. Those waits overlap if several commands take each step together. Nothing here changes
//! any state. See `journal/apply-path.md` and `journal/flat-commands.md`.

use arrayvec::ArrayVec;
use bytes::Bytes;

use crate::sub_batch::{Kinds, SubBatchRef};
use crate::table::{RowProbe, Table};
use crate::{BatchCommand, KeyRef, RaftGroupState, RowKey};

/// How many commands, or expired rows, take each step together.
pub(crate) const PREFETCH_MAX: usize = 32;
/// More rows than this would push each other out of the nearest cache, so the rest are left out.
pub(crate) const LOOKUPS_MAX: usize = 96;

type Rows<'a> = ArrayVec<RowProbe<'a>, LOOKUPS_MAX>;

impl RaftGroupState {
    /// Prefetches what the next flat commands will read, and returns the length of what follows
    /// those. `commands` is a slice of `buffer`.
    #[inline(never)]
    pub(crate) fn prefetch_for(&self, mut commands: &[u8], buffer: &Bytes) -> usize {
        prefetch_bytes(commands.as_ptr(), commands.len().min(PREFETCH_MAX * 192));
        let (mut rows, mut intents) = (Rows::new(), ArrayVec::<_, PREFETCH_MAX>::new());
        for _ in 0..PREFETCH_MAX {
            let Some((command, rest)) = BatchCommand::read(commands) else { break };
            commands = rest;
            let sub_batch = match command {
                BatchCommand::Prepare(prepare) => prepare.sub_batch,
                BatchCommand::Decide(decide) => decide.sub_batch,
                BatchCommand::Resolve(resolve) => {
                    intents.extend(self.intents.prefetch(resolve.attempt));
                    continue;
                }
                BatchCommand::Forget(_) => continue,
            };
            if let Some(sub_batch) = &SubBatchRef::open(sub_batch, buffer) {
                self.prefetch_indexes(sub_batch, |row| rows.try_push(row).is_ok());
            }
        }
        let sub_batches = intents.iter().map(|&id| &self.intents[id].sub_batch);
        sub_batches.clone().for_each(|sub_batch| sub_batch.prefetch());
        Table::prefetch_rows(&rows);
        // A Resolve's rows were fetched for its Prepare, and to fetch them again gained no time.
        sub_batches.for_each(|it| self.prefetch_indexes(&it.open(), |_| true));
        commands.len()
    }

    /// Prefetches the rows that these gets are about to read.
    pub fn prefetch_gets<'a>(&self, keys: impl Iterator<Item = &'a RowKey>) {
        let mut rows = Rows::new();
        rows.extend(keys.take(LOOKUPS_MAX).filter_map(|key| self.prefetch_row_index(key.into())));
        Table::prefetch_rows(&rows);
    }

    /// Gives `keep` each row's table and hash, until that has no room.
    #[inline(always)]
    fn prefetch_indexes<'a>(
        &'a self,
        sub_batch: &SubBatchRef,
        mut keep: impl FnMut(RowProbe<'a>) -> bool,
    ) {
        // Most sub-batches have one. A larger one soon has the whole table in the cache.
        if let Some(target) = sub_batch.first_lock_target() {
            self.intents.prefetch_lock(target);
        }
        if let Some((digest, is_generated)) = sub_batch.id_digest() {
            self.request_ids.prefetch(digest, is_generated);
        }
        if sub_batch.kinds() == Kinds::EVENT {
            return;
        }
        for op in sub_batch.ops().take(LOOKUPS_MAX) {
            if !op.is_on_row() || !self.prefetch_row_index(op.key()).is_some_and(&mut keep) {
                break;
            }
        }
    }

    #[inline(always)]
    fn prefetch_row_index(&self, key: KeyRef) -> Option<RowProbe<'_>> {
        Some(self.tables.get(&key.table)?.prefetch_index(key.bytes))
    }
}

/// Begins to load `len` bytes at any address into the cache, and does not wait for them.
#[inline(always)]
pub(crate) fn prefetch_bytes<T>(start: *const T, len: usize) {
    kore_model::prefetch(std::ptr::slice_from_raw_parts(start.cast::<u8>(), len));
}
