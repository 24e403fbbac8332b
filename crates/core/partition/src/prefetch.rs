//! Asks for the memory that commands will read, before they are applied.
//!
//! A Resolve waits for memory six times in a row: for the index of intents, the intent, its sub-batch, the table's
//! index, the page and the row. Those waits overlap if several commands take each step together. Nothing here changes
//! any state. See `journal/apply-path.md`.

use arrayvec::ArrayVec;
use bytes::Bytes;

use crate::hash_index::KeyHash;
use crate::sub_batch::{Op, SubBatchRef};
use crate::table::Table;
use crate::{KeyRef, RaftGroupCommand, RaftGroupState, RowKey};

/// How many commands, or expired rows, take each step together.
pub(crate) const PREFETCH_MAX: usize = 32;
/// More rows or locks than this would push each other out of the nearest cache, so the rest are left out.
pub(crate) const LOOKUPS_MAX: usize = 96;

type Rows<'a> = ArrayVec<(&'a Table, KeyHash), LOOKUPS_MAX>;

impl RaftGroupState {
    /// Prefetches all that these commands will read. They are slices of `entry`.
    #[inline(never)]
    pub(crate) fn prefetch_for(&self, commands: &[RaftGroupCommand<&[u8]>], entry: &Bytes) {
        let (mut rows, mut resolved) = (Rows::new(), ArrayVec::<_, PREFETCH_MAX>::new());
        let mut records = ArrayVec::<_, LOOKUPS_MAX>::new();
        for command in commands {
            let (attempt, sub_batch) = match command {
                RaftGroupCommand::Prepare { attempt, sub_batch, .. }
                | RaftGroupCommand::TtlPrepare { attempt, sub_batch, .. }
                | RaftGroupCommand::UncheckedPrepare { attempt, sub_batch, .. } => {
                    (attempt, sub_batch)
                }
                RaftGroupCommand::Decide(decide) => {
                    self.records.prefetch_index(&decide.attempt);
                    (&decide.attempt, &decide.sub_batch)
                }
                RaftGroupCommand::Resolve { attempt, .. }
                | RaftGroupCommand::TtlResolve { attempt, .. } => {
                    resolved.push(self.intents.all.prefetch_index(attempt));
                    continue;
                }
                RaftGroupCommand::Forget(attempts) => {
                    attempts
                        .iter()
                        .for_each(|it| _ = records.try_push(self.records.prefetch_index(it)));
                    continue;
                }
                _ => continue,
            };
            self.intents.all.prefetch_index(attempt);
            if let Some(sub_batch) = &SubBatchRef::open(sub_batch, entry) {
                sub_batch.locks().for_each(|lock| _ = self.locks.prefetch_index(lock));
                self.prefetch_indexes(sub_batch, &mut rows);
            }
        }

        let mut intents = ArrayVec::<_, PREFETCH_MAX>::new();
        for &hash in &resolved {
            if let Some(at) = self.intents.all.prefetch_value(hash) {
                intents.push(at);
            }
        }
        let intents = intents.iter().map(|&at| self.intents.all.prefetched(at));
        records.iter().for_each(|&hash| _ = self.records.prefetch_value(hash));
        intents.clone().for_each(|intent| intent.sub_batch.prefetch());
        let mut locks = ArrayVec::<_, LOOKUPS_MAX>::new();
        for intent in intents {
            let sub_batch = &intent.sub_batch.open();
            sub_batch.locks().for_each(|lock| _ = locks.try_push(self.locks.prefetch_index(lock)));
            self.prefetch_indexes(sub_batch, &mut rows);
        }
        locks.iter().for_each(|&hash| self.locks.prefetch_queue(hash));
        Table::prefetch_rows(rows.iter().copied());
    }

    /// Prefetches the rows that these gets are about to read.
    pub fn prefetch_gets<'a>(&self, keys: impl Iterator<Item = &'a RowKey>) {
        let mut rows = Rows::new();
        keys.take(LOOKUPS_MAX).for_each(|key| _ = self.prefetch_row_index(key.into(), &mut rows));
        Table::prefetch_rows(rows.iter().copied());
    }

    #[inline(always)]
    fn prefetch_indexes<'a>(&'a self, sub_batch: &SubBatchRef, rows: &mut Rows<'a>) {
        if let Some(id) = &sub_batch.id() {
            self.request_ids.prefetch(id);
        }
        let mut keys = sub_batch.ops().take_while(|op| op.is_on_row()).map(Op::key);
        keys.try_for_each(|key| self.prefetch_row_index(key, rows));
    }

    #[inline(never)]
    fn prefetch_row_index<'a>(&'a self, key: KeyRef, rows: &mut Rows<'a>) -> Option<()> {
        let table = self.tables.get(&key.table)?;
        rows.try_push((table, table.prefetch_index(key.bytes))).ok()
    }
}

/// Begins to load `len` bytes at any address into the cache, and does not wait for them.
#[inline(always)]
pub(crate) fn prefetch_bytes<T>(start: *const T, len: usize) {
    kore_model::prefetch(std::ptr::slice_from_raw_parts(start.cast::<u8>(), len));
}
