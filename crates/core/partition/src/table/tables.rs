//! A Raft group's tables, in the order of their IDs.
//!
//! Each put looks its table up several times, and a group seldom gains one. So they are in a sorted vector,
//! which is searched in half the instructions of a tree.

use std::ops::Index;

use kore_model::{Layout, TableId};

use super::Table;

/// Up to so many IDs are searched in turn.
const FEW: usize = 8;

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Tables {
    ids: Vec<TableId>,
    /// That of each ID. They are boxed, so that to add one moves little.
    #[expect(clippy::vec_box, reason = "a table is large")]
    tables: Vec<Box<Table>>,
}

impl Tables {
    pub fn len(&self) -> usize {
        self.ids.len()
    }

    #[inline(always)]
    pub fn get(&self, id: &TableId) -> Option<&Table> {
        Some(&self.tables[self.place(*id)?])
    }

    #[inline(always)]
    pub fn get_mut(&mut self, id: &TableId) -> Option<&mut Table> {
        self.place(*id).map(|at| &mut *self.tables[at])
    }

    #[inline(always)]
    pub fn get_or_add(&mut self, id: TableId, layout: &Layout) -> &mut Table {
        let at = self.place(id).unwrap_or_else(|| self.add_empty(id, layout));
        &mut self.tables[at]
    }

    pub fn contains_key(&self, id: &TableId) -> bool {
        self.place(*id).is_some()
    }

    /// Adds the table, or replaces the one with its ID. Returns its place.
    pub fn insert(&mut self, id: TableId, table: Table) -> usize {
        self.remove(&id);
        let at = self.ids.partition_point(|&it| it < id);
        self.ids.insert(at, id);
        self.tables.insert(at, table.into());
        at
    }

    pub fn remove(&mut self, id: &TableId) -> Option<Table> {
        let at = self.place(*id)?;
        self.ids.remove(at);
        Some(*self.tables.remove(at))
    }

    pub fn retain(&mut self, is_kept: impl Fn(TableId) -> bool) {
        let all = std::mem::take(self);
        let kept = all.ids.into_iter().zip(all.tables).filter(|(id, _)| is_kept(*id));
        (self.ids, self.tables) = kept.unzip();
    }

    pub fn keys(&self) -> impl Iterator<Item = &TableId> {
        self.ids.iter()
    }

    pub fn values(&self) -> impl Iterator<Item = &Table> {
        self.tables.iter().map(|it| &**it)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Table> {
        self.tables.iter_mut().map(|it| &mut **it)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&TableId, &Table)> {
        self.keys().zip(self.values())
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&TableId, &mut Table)> {
        self.ids.iter().zip(self.tables.iter_mut().map(|it| &mut **it))
    }

    #[inline(always)]
    fn place(&self, id: TableId) -> Option<usize> {
        match self.ids.len() {
            ..=FEW => self.ids.iter().position(|&it| it == id),
            _ => self.place_among_many(id),
        }
    }

    #[cold]
    fn place_among_many(&self, id: TableId) -> Option<usize> {
        self.ids.binary_search(&id).ok()
    }

    #[cold]
    fn add_empty(&mut self, id: TableId, layout: &Layout) -> usize {
        self.insert(id, Table::new(*layout))
    }
}

impl Index<&TableId> for Tables {
    type Output = Table;

    fn index(&self, id: &TableId) -> &Table {
        self.get(id).expect("the group has the table")
    }
}
