//! Reads commands ahead, and asks for the memory that they will read before they are applied.
//!
//! A lookup waits for memory three times in a row: for the table's index, the page and the row. A Resolve first waits for
//! its intent and its sub-batch. Those waits overlap if several commands take each step together. Nothing here changes
//! any state. See `journal/apply-path.md` and `journal/flat-commands.md`.

use arrayvec::ArrayVec;
use bytes::Bytes;

use crate::hash_index::ProbeAddress;
use crate::intent_ring::IntentId;
use crate::sub_batch::{Kinds, SubBatchRef};
use crate::table::{RowProbe, Table};
use crate::{
    BatchCommand, DecideCommand, ForgetCommand, KeyRef, PrepareCommand, RaftGroupState,
    ResolveCommand, RowKey,
};

/// How many commands, or expired rows, take each step together.
pub(crate) const PREFETCH_MAX: usize = 32;
/// More rows than this would push each other out of the nearest cache, so the rest are left out.
pub(crate) const LOOKUPS_MAX: usize = 96;

type Rows<'a> = ArrayVec<RowProbe<'a>, LOOKUPS_MAX>;

/// Consecutive commands of an entry, which are decoded once for their prefetch and their application.
pub(crate) type CommandRun<'a> = ArrayVec<ReadCommand<'a>, PREFETCH_MAX>;

/// A [`BatchCommand`], with what its prefetch has found.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(crate) enum ReadCommand<'a> {
    Prepare(PrepareCommand<'a>, SubBatchRef<'a>, Option<Footprint>),
    Decide(DecideCommand<'a>, SubBatchRef<'a>),
    /// It has the slot in which its intent most likely is.
    Resolve(ResolveCommand<'a>, Option<IntentId>),
    Forget(ForgetCommand),
}

/// Where a Prepare of one row has searched. Its Resolve will search there too.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Footprint {
    lock: ProbeAddress,
    row: ProbeAddress,
    request_id: Option<ProbeAddress>,
}

impl RaftGroupState {
    /// Decodes the next flat commands into `run`, prefetches what they will read, and returns the
    /// bytes that follow them. `commands` is a slice of `buffer`.
    #[inline(never)]
    pub(crate) fn read_ahead<'a>(
        &self,
        mut commands: &'a [u8],
        buffer: &'a Bytes,
        run: &mut CommandRun<'a>,
    ) -> &'a [u8] {
        prefetch_bytes(commands.as_ptr(), commands.len().min(PREFETCH_MAX * 192));
        let (mut rows, mut intents) = (Rows::new(), ArrayVec::<_, PREFETCH_MAX>::new());
        while !run.is_full()
            && let Some((command, rest)) = BatchCommand::read(commands)
        {
            match command {
                BatchCommand::Prepare(prepare) => {
                    let Some(open) = SubBatchRef::open(prepare.sub_batch, buffer) else { break };
                    run.push(ReadCommand::Prepare(prepare, open, None));
                    if let Some(ReadCommand::Prepare(_, open, footprint)) = run.last_mut() {
                        *footprint = self.prefetch_indexes(open, &mut rows);
                    }
                }
                BatchCommand::Decide(decide) => {
                    let Some(open) = SubBatchRef::open(decide.sub_batch, buffer) else { break };
                    run.push(ReadCommand::Decide(decide, open));
                    if let Some(ReadCommand::Decide(_, open)) = run.last() {
                        self.prefetch_indexes(open, &mut rows);
                    }
                }
                BatchCommand::Resolve(resolve) => {
                    let id = self.intents.prefetch(resolve.attempt);
                    run.push(ReadCommand::Resolve(resolve, id));
                    intents.extend(id);
                }
                BatchCommand::Forget(forget) => run.push(ReadCommand::Forget(forget)),
            }
            commands = rest;
        }
        self.prefetch_last_steps(&intents, &mut rows);
        commands
    }

    #[inline(never)]
    fn prefetch_last_steps<'a>(&'a self, intents: &[IntentId], rows: &mut Rows<'a>) {
        let mut others = ArrayVec::<_, PREFETCH_MAX>::new();
        for &id in intents {
            let (intent, footprint) = self.intents.with_footprint(id);
            intent.sub_batch.prefetch();
            match footprint {
                Some(Footprint { lock, row, request_id }) => {
                    lock.prefetch();
                    row.prefetch();
                    request_id.iter().for_each(|it| it.prefetch());
                }
                None => others.push(&intent.sub_batch),
            }
        }
        Table::prefetch_rows(rows);
        // A Resolve's rows were fetched for its Prepare, and to fetch them again gained no time.
        for sub_batch in &others {
            rows.clear();
            self.prefetch_indexes(&sub_batch.open(), rows);
        }
    }

    /// Prefetches the rows that these gets are about to read.
    pub fn prefetch_gets<'a>(&self, keys: impl Iterator<Item = &'a RowKey>) {
        let mut rows = Rows::new();
        for row in keys.filter_map(|key| self.prefetch_row_index(key.into())) {
            if rows.try_push(row).is_err() {
                break;
            }
        }
        Table::prefetch_rows(&rows);
    }

    /// Adds the sub-batch's rows to `rows`, as far as that has room.
    #[inline(always)]
    fn prefetch_indexes<'a>(
        &'a self,
        sub_batch: &SubBatchRef,
        rows: &mut Rows<'a>,
    ) -> Option<Footprint> {
        // Most sub-batches have one. A larger one soon has the whole table in the cache.
        let lock = sub_batch.first_lock_target().map(|it| self.intents.prefetch_lock(it));
        let request_id = sub_batch.id_digest().and_then(
            #[inline(always)]
            |(digest, is_generated)| self.request_ids.prefetch(digest, is_generated),
        );
        if sub_batch.kinds() == Kinds::EVENT {
            return None;
        }
        let first = rows.len();
        for op in sub_batch.ops() {
            if !op.is_on_row() {
                break;
            }
            rows.try_push(self.prefetch_row_index(op.key())?).ok()?;
        }
        let [only] = rows[first..] else { return None };
        Some(Footprint { lock: lock?, row: only.address(), request_id })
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
