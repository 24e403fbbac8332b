//! The deletions that a table's checkpoints have yet to be told of.

use std::mem::take;

use super::{Expiry, TableDelta};

/// Keys that a checkpoint has, and that have since been deleted.
#[derive(Clone, Debug, Default)]
pub(super) struct Tombstones {
    /// Each key follows a byte that says whether the base has it.
    keys: Vec<u8>,
    starts: Vec<usize>,
    /// One tombstone for every checkpointed row with this expiry or an earlier one.
    pub expired: Option<Expiry>,
}

impl Tombstones {
    pub fn len(&self) -> usize {
        self.starts.len() + usize::from(self.expired.is_some())
    }

    pub fn bytes(&self) -> usize {
        self.keys.len() + size_of_val(&self.starts[..])
    }

    pub fn push(&mut self, key: &[u8], is_in_base: bool) {
        self.starts.push(self.keys.len());
        self.keys.push(is_in_base.into());
        self.keys.extend_from_slice(key);
    }

    /// Passes one after another to `save`, and returns false as soon as that does. Those that
    /// concern the base are copied to `for_base`.
    pub fn save(
        &mut self,
        mut for_base: Option<&mut Self>,
        save: &mut impl FnMut(TableDelta) -> bool,
    ) -> bool {
        if let Some(base) = &mut for_base {
            base.expired = base.expired.max(self.expired);
        }
        let mut has_room = self.expired.take().is_none_or(|last| save(TableDelta::Expired(last)));
        while has_room && let Some(start) = self.starts.pop() {
            let (is_in_base, key) = (self.keys[start] == 1, &self.keys[start + 1..]);
            if is_in_base && let Some(base) = &mut for_base {
                base.push(key, true);
            }
            has_room = save(TableDelta::Tombstone(key));
            self.keys.truncate(start);
        }
        if self.starts.is_empty() {
            drop(take(self));
        }
        has_room
    }

    pub fn iter(&self) -> impl Iterator<Item = TableDelta<'_>> {
        let ends = self.starts.iter().copied().skip(1).chain([self.keys.len()]);
        let keys = self.starts.iter().zip(ends).map(|(&start, end)| &self.keys[start + 1..end]);
        self.expired.map(TableDelta::Expired).into_iter().chain(keys.map(TableDelta::Tombstone))
    }
}
