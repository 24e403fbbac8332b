//! Tells all that is derived from a table's rows of each change to them: its old rows, its order of keys
//! and its secondary indexes. Most tables have none of these, and their writes test only one flag.

use kore_model::{IndexDefinitions, Instant};

use super::indexes::SecondaryIndex;
use super::store::SlotId;
use super::{DroppedOrders, Mark, Table};

impl Table {
    pub fn secondary_indexes(&self) -> &[SecondaryIndex] {
        &self.indexes
    }

    /// Drops the indexes that are not defined, begins those that are missing, and frees old tombstones.
    pub fn follow_definitions(
        &mut self,
        definitions: &IndexDefinitions,
        dropped: &mut DroppedOrders,
        now: Instant,
        mut new_build: impl FnMut() -> u64,
    ) {
        let is_gone = |it: &mut SecondaryIndex| definitions.get(&it.name) != Some(&it.definition);
        self.indexes.extract_if(.., is_gone).for_each(|it| dropped.add_index(it));
        for (name, definition) in definitions {
            if self.indexes.iter().all(|it| it.name != *name) {
                let (name, definition) = (name.clone(), definition.clone());
                self.indexes.push(SecondaryIndex::new(
                    name,
                    definition,
                    new_build(),
                    self.slot_bound(),
                ));
            }
        }
        let has_snapshot = self.newest_mark().is_some();
        self.indexes.iter_mut().for_each(|it| it.tick(now, has_snapshot));
        self.update_watched();
    }

    /// Takes about `steps_max` steps of building the secondary indexes, and returns how many.
    pub fn build_indexes(&mut self, steps_max: usize) -> usize {
        let mark = self.newest_mark();
        let build = |steps: usize, index: &mut SecondaryIndex| {
            steps + index.build(&self.store, mark, steps_max.saturating_sub(steps))
        };
        self.indexes.iter_mut().fold(0, build)
    }

    /// Call it whenever one of them is added or dropped.
    pub(super) fn update_watched(&mut self) {
        self.is_watched =
            self.old_rows.is_some() || self.order.is_some() || !self.indexes.is_empty();
    }

    #[cold]
    pub(super) fn before_write(&mut self, key: &[u8]) {
        if self.old_rows.is_none() && self.indexes.is_empty() {
            return;
        }
        let slot = self.find(key).map(|(_, slot)| slot);
        let row = slot.map(|it| (self.store.get(it), self.store.size(it)));
        self.old_rows.iter_mut().for_each(|old| old.save(key, self.layout, row));
        if let Some((slot, (row, _))) = slot.zip(row) {
            self.old_rows
                .iter_mut()
                .for_each(|it| it.save_slot(slot.number(), self.layout, Some(key)));
            self.indexes.iter_mut().for_each(|it| it.leave(slot.number(), row));
        }
    }

    #[cold]
    pub(super) fn after_write(&mut self, slot: SlotId) {
        let (row, mark) = (self.store.get(slot), self.newest_mark());
        // If the row was in this slot before, that has been saved, and this does nothing.
        self.old_rows.iter_mut().for_each(|it| it.save_slot(slot.number(), self.layout, None));
        self.order.iter_mut().for_each(|order| order.insert(row.key));
        self.indexes.iter_mut().for_each(|it| it.arrive(slot.number(), row, mark));
    }

    #[cold]
    pub(super) fn before_removal(&mut self, slot: SlotId) {
        let (row, mark) = (self.store.get(slot), self.newest_mark());
        let sized = Some((row, self.store.size(slot)));
        if let Some(old) = &mut self.old_rows {
            old.save(row.key, self.layout, sized);
            old.save_slot(slot.number(), self.layout, Some(row.key));
        }
        self.order.iter_mut().for_each(|order| order.remove(row.key));
        for index in &mut self.indexes {
            index.leave(slot.number(), row);
            index.finish_leaving(mark);
        }
    }

    fn newest_mark(&self) -> Option<Mark> {
        self.old_rows.as_ref()?.newest_mark()
    }
}
