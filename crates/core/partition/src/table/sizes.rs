//! Counts a table's rows by partition, so that a count of one partition reads no row.

use kore_model::{Layout, PartitionId};

/// The number of rows, and their size as stored, on each of a Raft group's partitions.
#[derive(Clone, Debug)]
pub(crate) struct PartitionSizes {
    layout: Layout,
    by_rank: Box<[(usize, usize)]>,
}

impl PartitionSizes {
    pub fn new(layout: Layout) -> Self {
        Self { layout, by_rank: vec![(0, 0); layout.partitions_per_group()].into() }
    }

    pub fn of(&self, partition: PartitionId) -> (usize, usize) {
        self.by_rank[self.layout.rank(partition)]
    }

    pub fn rank_of(&self, stored_key: &[u8]) -> usize {
        self.layout.rank_of_stored_key(stored_key)
    }

    /// Notes the size of a row before a change and after it. `None` stands for no row.
    #[inline]
    pub fn note_change(&mut self, rank: usize, before: Option<usize>, after: Option<usize>) {
        let (rows, bytes) = &mut self.by_rank[rank];
        *rows = rows.wrapping_add(after.is_some().into()) - usize::from(before.is_some());
        *bytes = bytes.wrapping_add(after.unwrap_or(0)) - before.unwrap_or(0);
    }
}
