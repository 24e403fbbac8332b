//! Keeps a native group's generations from repeating after the group has been deleted.
//!
//! One counter row on each Raft group is at least the last generation of every group that was deleted
//! there. A deletion adds to it in its own batch, because the batches of two groups may commit in either order.

use kore_model::{Add, Batch, Generation, GroupTable, Key};

/// A value that the counter is known to have reached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RetiredGenerations(pub Generation);

impl RetiredGenerations {
    pub fn key() -> Key {
        Key::new(GroupTable::Groups.name(), "retired generations")
    }

    /// Kafka's generations have 31 bits, so the count begins again at 2^30.
    pub fn decode(row: &[u8]) -> Self {
        let count = str::from_utf8(row).ok().and_then(|it| it.parse::<u64>().ok());
        Self(Generation((count.expect("it is a counter") % (1 << 30)) as u32))
    }

    /// Makes the batch raise the counter to at least `last`.
    pub fn retire(&mut self, last: Generation, batch: Batch) -> Batch {
        let delta = i64::from(last.0) - i64::from(self.0.0);
        if delta <= 0 {
            return batch;
        }
        self.0 = last;
        batch.add(Self::key(), Add { delta, floor: Some(0), ceiling: None })
    }
}
