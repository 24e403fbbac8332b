//! The table snapshots that one replica holds. See `journal/table-snapshots.md`.
//!
//! A snapshot is a table's rows at one point of the log, plus the writes of those intents whose
//! homes had committed them at the same instant. Only the homes know which those are. So the
//! snapshot notes what each undecided intent writes when it is applied, and can be read once it has
//! been told which of them belong to it, and they have all been applied.
//!
//! Snapshots are no part of the replicated state. No checkpoint has them, and a replica may drop one
//! at any time. A scan then gets an error, and never other rows.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::time::Duration;

use kore_model::hint::unlikely;
use kore_model::{SnapshotId, SnapshotReport, TableId, Version};
use serde::{Deserialize, Serialize};

use crate::intent::IntentState;
use crate::sub_batch::SubBatchRef;
use crate::table::{Mark, OrderedKey, PartitionSizes, RowRef, SavedRow, Table, saved_bytes};
use crate::{ApplyPosition, BatchPart, ChangeRef, Collection, RaftGroupState, SubBatch, Vote};

/// A log entry's order to every replica about its snapshots. It has an entry to itself.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SnapshotCommand {
    /// What leaders logged before [`Self::Take`]. It reserves no version, so no snapshot is kept.
    UnversionedTake(SnapshotId, Vec<(TableId, Duration)>),
    /// Of the intents that were then undecided, these belong to the snapshots.
    Settle(SnapshotId, Vec<ApplyPosition>),
    /// Start the lease again.
    Renew(SnapshotId, TableId),
    /// Keep these tables' rows as they now are, each for its lease. It reserves a version for the
    /// sums that only these snapshots show.
    Take(SnapshotId, Vec<(TableId, Duration)>),
}

/// One cut serves the readers of several tables, so a snapshot's name includes its table.
pub type SnapshotKey = (SnapshotId, TableId);

#[derive(Clone, Debug, Default)]
pub(crate) struct Snapshots {
    ready: BTreeMap<SnapshotKey, Snapshot>,
    settling: BTreeMap<SnapshotKey, Settling>,
    last_mark: Mark,
    /// The memory of all the snapshots' late writes.
    late_bytes: usize,
}

#[derive(Clone, Debug)]
pub(crate) struct Snapshot {
    pub mark: Mark,
    pub sizes: PartitionSizes,
    /// Its rows were all in slots below this.
    slot_bound: u32,
    /// Tells this replica's copy from the others, whose rows have other slots.
    copy_name: Option<u64>,
    /// The rows that its batches wrote only after it was taken.
    late_rows: BTreeMap<OrderedKey, Option<SavedRow>>,
    late_bytes: usize,
}

/// A snapshot that cannot be read yet.
#[derive(Clone, Debug)]
struct Settling {
    snapshot: Snapshot,
    /// The version that its Take reserved. No row and no other snapshot of the table ever has it.
    reserved: Version,
    /// The intents that may belong to it, each with its writes once it has been applied.
    intents: BTreeMap<ApplyPosition, Option<Vec<LateWrite>>>,
    /// Whether only those that do belong are left.
    is_settled: bool,
}

#[derive(Clone, Debug)]
struct LateWrite {
    key: OrderedKey,
    /// What the key held afterwards.
    row: Option<SavedRow>,
    /// Adds that share a lock are applied in any order, so `row` may include an add that is not in
    /// the snapshot.
    delta: Option<i64>,
}

/// How much memory a Raft group's snapshots take.
#[derive(Clone, Copy, Debug, Default)]
pub struct SnapshotMemory {
    pub bytes: usize,
    /// Enough for one snapshot of each table, even if every row is replaced by one with another key.
    pub allowance: usize,
    /// Some of `bytes` belongs to dropped snapshots, and is being freed.
    pub is_collecting: bool,
}

impl Hash for Snapshots {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl Snapshots {
    /// Forgets every snapshot, because the rows are gone.
    pub fn clear(&mut self) {
        *self = Self { last_mark: self.last_mark, ..Self::default() };
    }

    /// The name of this replica's copy of a snapshot that is ready. It is the first that was offered.
    pub fn name_copy(&mut self, key: SnapshotKey, offered: u64) -> u64 {
        *self.ready.get_mut(&key).expect("it is ready").copy_name.get_or_insert(offered)
    }
}

impl Snapshot {
    /// The key's row, and its size as stored.
    pub fn row<'a>(&'a self, key: &'a OrderedKey, table: &'a Table) -> Option<(RowRef<'a>, usize)> {
        let late = self.late_rows.get(key).map(Option::as_ref);
        match late.or_else(|| table.old_rows()?.at(key, self.mark)) {
            Some(saved) => saved.map(|row| row.with_key(key.stored())),
            None => table.get_with_size(key.stored()),
        }
    }

    /// Passes each slot's row to `visit`, and then each late row, until that returns false. They are
    /// numbered, and it begins at `from`. Returns where to go on, unless it has passed them all.
    pub fn visit_rows(
        &self,
        table: &Table,
        from: u64,
        mut visit: impl FnMut(Option<RowRef>) -> bool,
    ) -> Option<u64> {
        let bound = u64::from(self.slot_bound);
        let slots = from.min(bound) as u32..self.slot_bound;
        let old = table.old_rows().expect("the table has the snapshot's mark");
        let mut changed = old.changed_slots(slots.clone(), self.mark).peekable();
        for slot in slots {
            let row = match changed.next_if(|(it, _)| *it == slot) {
                Some((_, Some(key))) if !self.late_rows.contains_key(key) => {
                    self.row(key, table).map(|(row, _)| row)
                }
                Some(_) => None,
                None => table.row_in(slot),
            };
            if !visit(row) {
                return Some(u64::from(slot) + 1);
            }
        }
        let mut late = (bound + 1..).zip(&self.late_rows).skip_while(|(next, _)| *next <= from);
        let last =
            late.find(|(_, (key, row))| !visit(row.as_ref().map(|it| it.with_key(key.stored()).0)));
        last.map(|(next, _)| next)
    }

    fn include(&mut self, reserved: Version, write: LateWrite, table: &Table) {
        let LateWrite { key, mut row, delta } = write;
        let before = self.row(&key, table);
        if let Some((delta, row)) = delta.zip(row.as_mut()) {
            let counter = before.map_or(Some(0), |(it, _)| crate::counter::parse(it.value));
            let sum = counter.and_then(|it| it.checked_add(delta)).expect("the add was evaluated");
            let value = sum.to_string().into_bytes().into_boxed_slice();
            if value != row.value {
                // The row never held this sum, so it gets a version that no condition can match.
                (row.value, row.version) = (value, reserved);
            }
        }
        let size_before = before.map(|(_, size)| size);
        let rank = self.sizes.rank_of(key.stored());
        self.sizes.note_change(rank, size_before, row.as_ref().map(|row| row.stored_bytes));
        self.late_rows.insert(key, row);
    }
}

impl RaftGroupState {
    /// Takes a snapshot of each table, as part of a cut through all Raft groups. Each that has
    /// undecided intents must then be [settled](Self::settle_snapshots). Call it directly after the
    /// Take is applied.
    pub fn take_snapshots(
        &mut self,
        id: SnapshotId,
        tables: impl IntoIterator<Item = TableId>,
    ) -> SnapshotReport {
        let (mut report, reserved) = (SnapshotReport::default(), Version(self.position.0));
        for table in tables {
            let Some(snapshot) = self.mark_rows((id, table)) else { continue };
            let intents: BTreeMap<_, _> =
                self.writers_of(table, |_| true).map(|it| (it, None)).collect();
            report.undecided.extend(intents.keys().map(|position| position.0));
            let settling = Settling { snapshot, reserved, is_settled: intents.is_empty(), intents };
            self.snapshots.settling.insert((id, table), settling);
        }
        self.finish_settling();
        for (_, record) in self.records.iter() {
            let committed = record
                .participants
                .iter()
                .filter(|it| record.decision(it.group, it.position).is_commit());
            report.committed.extend(committed.map(|it| (it.group, it.position.0)));
        }
        report
    }

    /// Takes a snapshot of this Raft group alone. It is right only for the keys that no intent has
    /// voted to write.
    pub fn take_local_snapshot(&mut self, key: SnapshotKey) {
        if let Some(snapshot) = self.mark_rows(key) {
            self.snapshots.ready.insert(key, snapshot);
        }
    }

    /// Keeps the intents whose homes had committed them at the cut, and leaves out the rest.
    pub fn settle_snapshots(&mut self, id: SnapshotId, committed: &[ApplyPosition]) {
        let committed = BTreeSet::from_iter(committed);
        for (_, settling) in self.snapshots.settling.iter_mut().filter(|((of, _), _)| *of == id) {
            settling.intents.retain(|position, _| committed.contains(position));
            settling.is_settled = true;
        }
        self.finish_settling();
    }

    /// The rows that it kept are freed later, by [`Self::collect_old_rows`].
    pub fn drop_snapshot(&mut self, key @ (_, table): SnapshotKey) {
        let Snapshots { ready, settling, late_bytes, .. } = &mut self.snapshots;
        let Some(dropped) = ready.remove(&key).or_else(|| Some(settling.remove(&key)?.snapshot))
        else {
            return;
        };
        *late_bytes -= dropped.late_bytes;
        if let Some(old) = self.tables.get_mut(&table).and_then(Table::old_rows_mut) {
            old.remove_mark(dropped.mark);
        }
    }

    /// Frees some of the table's rows that no snapshot needs, and returns the steps that it took.
    /// Returns `None` once the table keeps nothing for snapshots.
    pub fn collect_old_rows(&mut self, table: TableId, steps_max: usize) -> Option<usize> {
        self.tables.get_mut(&table)?.collect_old_rows(steps_max)
    }

    /// `tables` are those that have, or have lately had, a snapshot.
    pub fn snapshot_memory(&self, tables: impl IntoIterator<Item = TableId>) -> SnapshotMemory {
        let mut memory = SnapshotMemory { bytes: self.snapshots.late_bytes, ..Default::default() };
        for table in tables.into_iter().filter_map(|id| self.tables.get(&id)) {
            let Some(old) = table.old_rows() else { continue };
            memory.bytes += old.bytes();
            memory.allowance += old.copy_bytes + table.copy_bytes();
            memory.is_collecting |= old.is_collecting();
        }
        memory
    }

    /// Whether the replica holds the snapshot, even if that cannot be read yet.
    pub fn has_snapshot(&self, key @ (_, table): SnapshotKey) -> bool {
        let Snapshots { ready, settling, .. } = &self.snapshots;
        let snapshot = ready.get(&key).or_else(|| Some(&settling.get(&key)?.snapshot));
        let old = self.tables.get(&table).and_then(Table::old_rows);
        snapshot.zip(old).is_some_and(|(snapshot, old)| old.has_mark(snapshot.mark))
    }

    /// Whether the replica can read the snapshot's pages now.
    pub fn can_read_snapshot(&self, key: SnapshotKey) -> bool {
        self.has_snapshot(key) && self.ready_snapshot(key).is_some()
    }

    pub(crate) fn ready_snapshot(&self, key: SnapshotKey) -> Option<&Snapshot> {
        self.snapshots.ready.get(&key)
    }

    /// Gives every replica the tables that a Take names, and reserves its version, whether or not the
    /// replica then keeps the snapshots. So the replicated state stays the same on all.
    pub(crate) fn prepare_for(&mut self, command: &SnapshotCommand) {
        let tables = match command {
            SnapshotCommand::Take(_, tables) => {
                self.next_position();
                tables
            }
            SnapshotCommand::UnversionedTake(_, tables) => tables,
            SnapshotCommand::Settle(..) | SnapshotCommand::Renew(..) => return,
        };
        for &(table, _) in tables {
            if !self.has_dropped(Collection::Table(table)) {
                self.table_mut(table);
            }
        }
    }

    /// Must be called once the intent at `position` has been applied.
    #[inline(always)]
    pub(crate) fn note_applied(&mut self, position: ApplyPosition, sub_batch: &SubBatchRef) {
        if unlikely(!self.snapshots.settling.is_empty()) {
            self.note_late_writes(position, sub_batch);
        }
    }

    fn note_late_writes(&mut self, position: ApplyPosition, sub_batch: &SubBatchRef) {
        for (&(_, id), Settling { snapshot, intents, .. }) in &mut self.snapshots.settling {
            let (Some(noted), Some(table)) = (intents.get_mut(&position), self.tables.get(&id))
            else {
                continue;
            };
            let writes = noted.insert(Vec::new());
            for (_, part) in sub_batch.parts() {
                let BatchPart::Write(key, change) = part else { continue };
                if key.table == id {
                    let row = table.get_with_size(key.bytes).map(SavedRow::new);
                    let bytes = saved_bytes(key.bytes, row.as_ref());
                    snapshot.late_bytes += bytes;
                    self.snapshots.late_bytes += bytes;
                    let key = OrderedKey::new(key.bytes, self.layout);
                    writes.push(LateWrite { key, row, delta: delta_of(change) });
                }
            }
        }
        self.finish_settling();
    }

    fn mark_rows(&mut self, key @ (_, table): SnapshotKey) -> Option<Snapshot> {
        self.drop_snapshot(key);
        let table = self.tables.get_mut(&table)?;
        self.snapshots.last_mark.0 += 1;
        let (mark, sizes) = (self.snapshots.last_mark, table.sizes().clone());
        table.mark(mark);
        let (slot_bound, late_rows) = (table.slot_bound(), BTreeMap::new());
        Some(Snapshot { mark, sizes, slot_bound, copy_name: None, late_rows, late_bytes: 0 })
    }

    /// The intents that have voted to write a wanted key of the table, and are not yet applied.
    /// Locks are hashes, so this reads the intents themselves.
    pub(crate) fn writers_of(
        &self,
        table: TableId,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> impl Iterator<Item = ApplyPosition> {
        let writers = self.intents.values().filter(move |intent| {
            matches!(intent.state, IntentState::Voted(Vote::Yes { .. }))
                && writes_to(&intent.sub_batch, table, &is_wanted)
        });
        writers.map(|intent| intent.position)
    }

    fn finish_settling(&mut self) {
        let is_complete = |it: &Settling| it.is_settled && it.intents.values().all(Option::is_some);
        let settling = self.snapshots.settling.iter();
        let complete: Vec<_> = settling.filter(|(_, it)| is_complete(it)).map(|it| *it.0).collect();
        for key @ (_, table) in complete {
            if !self.has_snapshot(key) {
                self.drop_snapshot(key);
                continue;
            }
            let Settling { mut snapshot, reserved, intents, .. } =
                self.snapshots.settling.remove(&key).expect("it was found");
            for write in intents.into_values().flatten().flatten() {
                snapshot.include(reserved, write, &self.tables[&table]);
            }
            self.snapshots.ready.insert(key, snapshot);
        }
    }
}

pub(crate) fn writes_to(
    sub_batch: &SubBatch,
    table: TableId,
    is_wanted: impl Fn(&[u8]) -> bool,
) -> bool {
    sub_batch.open().parts().any(|(_, part)| {
        matches!(part, BatchPart::Write(key, _) if key.table == table && is_wanted(key.bytes))
    })
}

pub(crate) fn delta_of(change: ChangeRef) -> Option<i64> {
    match change {
        ChangeRef::Add(add) | ChangeRef::Escrow(add) | ChangeRef::ExactEscrow(add) => {
            Some(add.delta)
        }
        ChangeRef::Put { .. } | ChangeRef::Delete => None,
    }
}

#[cfg(test)]
mod tests {
    use kore_model::{Layout, RaftGroupId};

    use super::*;

    /// A program may scan a table and rewrite each row as it goes. A small row takes several times
    /// more memory as an old row than in its table.
    #[test]
    fn one_snapshot_stays_within_its_allowance_while_every_row_is_replaced() {
        let (mut state, id) = (
            RaftGroupState::new(RaftGroupId(0), Layout::new(512, None), Duration::ZERO),
            TableId(1),
        );
        let put = |state: &mut RaftGroupState, number: u64| {
            let (key, version) = (&number.to_be_bytes(), Version(number));
            let row = RowRef { key, version, expires: None, value: b"1" };
            state.table_mut(id).put(row);
        };
        (0..1000).for_each(|number| put(&mut state, number));
        state.take_local_snapshot((SnapshotId(0), id));
        for number in 0..1000_u64 {
            state.table_mut(id).delete(&number.to_be_bytes());
            put(&mut state, number + 1000);
            let SnapshotMemory { bytes, allowance, .. } = state.snapshot_memory([id]);
            assert!(bytes <= allowance, "{bytes} bytes after {number} rows");
        }

        state.drop_snapshot((SnapshotId(0), id));
        while state.collect_old_rows(id, 100).is_some() {}
        assert!(state.tables[&id].old_rows().is_none());
    }
}
