//! A Raft group's tables, with their totals. There may be thousands, and the totals are read many times in
//! each tick.
//!
//! Lending a table out for a change marks it as *touched*. A total is that of the last count, corrected by
//! the touched tables, so it is always exact, and no writer has to keep it up to date.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::ops::{Add, Deref, RangeBounds, Sub};

use kore_model::hint::unlikely;
use kore_model::{Layout, TableId, Timestamp};

use super::Table;

#[derive(Clone, Debug, Default)]
pub(crate) struct Tables {
    all: BTreeMap<TableId, Table>,
    /// The tables that have been lent out since the last count.
    touched: Vec<TableId>,
    /// Those of the other tables, and the earliest expiry of each that has one.
    totals: TableTotals,
    expiries: BTreeSet<(Timestamp, TableId)>,
}

/// Sums over some tables.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct TableTotals {
    pub rows: usize,
    pub bytes: usize,
    pub dirty: usize,
    pub unpromoted_deletion_bytes: usize,
}

impl TableTotals {
    fn of(table: &Table) -> Self {
        Self {
            rows: table.len(),
            bytes: table.bytes(),
            dirty: table.dirty_count(),
            unpromoted_deletion_bytes: table.unpromoted_deletion_bytes(),
        }
    }

    fn combine(self, other: Self, with: fn(usize, usize) -> usize) -> Self {
        Self {
            rows: with(self.rows, other.rows),
            bytes: with(self.bytes, other.bytes),
            dirty: with(self.dirty, other.dirty),
            unpromoted_deletion_bytes: with(
                self.unpromoted_deletion_bytes,
                other.unpromoted_deletion_bytes,
            ),
        }
    }
}

impl Tables {
    pub fn totals(&self) -> TableTotals {
        let touched = self.touched.iter().map(|id| TableTotals::of(&self.all[id]));
        touched.fold(self.totals, |sum, it| sum.combine(it, usize::add))
    }

    /// In order, the tables that have a row whose expiry is not after `now`.
    pub fn with_expiry_by(&self, now: Timestamp) -> impl Iterator<Item = (TableId, &Table)> {
        let counted = self.expiries.iter().take_while(|it| it.0 <= now).map(|it| it.1);
        let is_due = |id: &TableId| self.all[id].first_expiry().is_some_and(|it| it <= now);
        let due = BTreeSet::from_iter(counted.chain(self.touched.iter().copied().filter(is_due)));
        due.into_iter().map(|id| (id, &self.all[&id]))
    }

    /// Counts the touched tables, which keeps the totals cheap. It changes none of them.
    pub fn count(&mut self) {
        for id in self.touched.drain(..) {
            let table = self.all.get_mut(&id).expect("a touched table is there");
            table.is_counted = true;
            self.totals = self.totals.combine(TableTotals::of(table), usize::add);
            self.expiries.extend(table.first_expiry().map(|it| (it, id)));
        }
    }

    #[inline(always)]
    pub fn get_mut(&mut self, id: &TableId) -> Option<&mut Table> {
        let Self { all, touched, totals, expiries } = self;
        Some(touch(*id, all.get_mut(id)?, touched, totals, expiries))
    }

    #[inline(always)]
    pub fn get_or_create(&mut self, id: TableId, layout: Layout) -> &mut Table {
        let Self { all, touched, totals, expiries } = self;
        let table = all.entry(id).or_insert_with(|| {
            touched.push(id);
            Table::new(layout)
        });
        touch(id, table, touched, totals, expiries)
    }

    /// The tables in the range that `is_wanted` selects. It touches only those that it gives.
    pub fn select_mut(
        &mut self,
        range: impl RangeBounds<TableId>,
        is_wanted: impl Fn(&Table) -> bool,
    ) -> impl Iterator<Item = (&TableId, &mut Table)> {
        let Self { all, touched, totals, expiries } = self;
        let wanted = all.range_mut(range).filter(move |(_, table)| is_wanted(table));
        wanted.map(|(id, table)| (id, touch(*id, table, touched, totals, expiries)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&TableId, &mut Table)> {
        self.select_mut(.., |_| true)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Table> {
        self.iter_mut().map(|(_, table)| table)
    }

    pub fn remove(&mut self, id: &TableId) -> Option<Table> {
        self.get_mut(id)?;
        let at = self.touched.iter().rposition(|it| it == id).expect("it has been touched");
        self.touched.swap_remove(at);
        self.all.remove(id)
    }

    pub fn into_map(mut self) -> BTreeMap<TableId, Table> {
        self.values_mut().for_each(drop);
        self.all
    }
}

#[inline(always)]
fn touch<'a>(
    id: TableId,
    table: &'a mut Table,
    touched: &mut Vec<TableId>,
    totals: &mut TableTotals,
    expiries: &mut BTreeSet<(Timestamp, TableId)>,
) -> &'a mut Table {
    if unlikely(table.is_counted) {
        uncount(id, table, totals, expiries);
        touched.push(id);
    }
    table
}

#[cold]
fn uncount(
    id: TableId,
    table: &mut Table,
    totals: &mut TableTotals,
    expiries: &mut BTreeSet<(Timestamp, TableId)>,
) {
    table.is_counted = false;
    *totals = totals.combine(TableTotals::of(table), usize::sub);
    table.first_expiry().map(|it| expiries.remove(&(it, id)));
}

impl Deref for Tables {
    type Target = BTreeMap<TableId, Table>;

    #[inline(always)]
    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl FromIterator<(TableId, Table)> for Tables {
    fn from_iter<I: IntoIterator<Item = (TableId, Table)>>(tables: I) -> Self {
        let all = BTreeMap::from_iter(tables);
        Self { touched: all.keys().copied().collect(), all, ..Self::default() }
    }
}

impl Hash for Tables {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.all.hash(state);
    }
}

#[cfg(test)]
mod tests {
    use kore_model::Version;
    use proptest::prelude::*;

    use super::*;
    use crate::table::RowRef;

    proptest! {
        #[test]
        fn the_totals_are_exact_and_visit_only_the_tables_touched_since_the_count(
            steps in prop::collection::vec((0..6u8, 0..5u32, any::<u8>(), 0..9u64), 0..80),
        ) {
            let mut tables = Tables::default();
            for (version, (step, id, key, time)) in (0..).map(Version).zip(steps) {
                let (id, key, now) = (TableId(id), &[key % 4], Timestamp(time));
                let row = RowRef { key, version, expires: (time > 2).then_some(now), value: b"v" };
                match step {
                    0 | 1 => tables.get_or_create(id, Layout::new(1, None)).put(row),
                    2 => _ = tables.get_mut(&id).map(|it| it.delete(key)),
                    3 => drop(tables.remove(&id)),
                    4 => tables.values_mut().for_each(|it| _ = it.save(None, |_| true)),
                    _ => {
                        tables.count();
                        prop_assert!(tables.touched.is_empty());
                    }
                }
                let add = |sum: TableTotals, it| sum.combine(TableTotals::of(it), usize::add);
                prop_assert_eq!(tables.totals(), tables.values().fold(TableTotals::default(), add));
                let due = tables.iter().filter(|it| it.1.expiries_through(now).next().is_some());
                prop_assert!(tables.with_expiry_by(now).map(|it| it.0).eq(due.map(|it| *it.0)));
            }
        }
    }
}
