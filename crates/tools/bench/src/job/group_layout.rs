//! Assigns partitions to consumer groups.

use kore_model::StreamPartition;

/// Unless a run says otherwise, this many groups read each event, or all if there are fewer.
const READS_USUAL: usize = 10;

/// Each group follows a range of partitions, so it meets every node, and the ranges overlap evenly.
#[derive(Clone, Copy, Debug)]
pub struct GroupLayout {
    pub groups: usize,
    /// How many of them read each event.
    pub reads: usize,
    partitions: usize,
}

impl GroupLayout {
    /// `reads` is raised if some group would be left with nothing.
    pub fn new(groups: usize, reads: Option<usize>, partitions: u32) -> Self {
        let partitions = partitions as usize;
        let reads = reads.unwrap_or(READS_USUAL).clamp(groups.div_ceil(partitions), groups);
        Self { groups, reads, partitions }
    }

    /// The group's place among the partition's readers, if it is one.
    pub fn reader_index(&self, group: usize, partition: StreamPartition) -> Option<usize> {
        let first = partition.0 as usize * self.groups / self.partitions;
        Some((group + self.groups - first) % self.groups)
            .filter(|&reader_index| reader_index < self.reads)
    }

    pub fn partitions_of(&self, group: usize) -> impl Iterator<Item = StreamPartition> {
        let all = (0..self.partitions as u32).map(StreamPartition);
        all.filter(move |&partition| self.reader_index(group, partition).is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_seat_is_taken_once_and_no_group_is_idle() {
        for (groups, partitions, reads) in [(4, 512, 4), (300, 512, 10), (300, 8, 38)] {
            let group_layout = GroupLayout::new(groups, None, partitions);
            for partition in (0..partitions).map(StreamPartition) {
                let mut reader_indexes: Vec<_> = (0..groups)
                    .filter_map(|group| group_layout.reader_index(group, partition))
                    .collect();
                reader_indexes.sort_unstable();
                assert_eq!(reader_indexes, Vec::from_iter(0..reads));
            }
            assert!((0..groups).all(|group| group_layout.partitions_of(group).next().is_some()));
        }
    }
}
