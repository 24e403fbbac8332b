//! Matches one stream partition's events with acknowledgements that other generators may hold.
//!
//! Each side hashes every offset together with its event's fingerprint, and adds the hashes up for
//! each block of offsets. Sums can be added in any order, on any machine. A group is given each
//! offset once, so its sum equals that of all acknowledgements only if each offset is named by just
//! one of them, and holds that update's bytes. The chance of a false match is one in 2^64.

use std::collections::{BTreeMap, BTreeSet};

use kore_model::{Offset, StreamPartition};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Delivery, Violation};

/// A mismatch is placed to within this many offsets.
const BLOCK_EVENTS: u64 = 4096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Digests {
    acknowledged: Digest,
    last_acknowledged: Option<Offset>,
    /// By group.
    delivered: BTreeMap<usize, Digest>,
    /// Updates whose outcome stayed unknown, so that their events may turn up or not.
    excused: u64,
}

/// By each block's first offset.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Digest(BTreeMap<u64, Block>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Block {
    events: u64,
    sum: u64,
}

impl Digests {
    pub fn acknowledged(&mut self, offset: Offset, fingerprint: u64) {
        self.acknowledged.note(offset, fingerprint);
        self.last_acknowledged = self.last_acknowledged.max(Some(offset));
    }

    pub fn delivered(&mut self, group: usize, deliveries: &[Delivery]) {
        let digest = self.delivered.entry(group).or_default();
        for &Delivery { offset, fingerprint } in deliveries {
            fingerprint.into_iter().for_each(|fingerprint| digest.note(offset, fingerprint));
        }
    }

    pub fn excuse(&mut self) {
        self.excused += 1;
    }

    pub fn last_acknowledged(&self) -> Option<Offset> {
        self.last_acknowledged
    }

    pub fn absorb(&mut self, other: Self) {
        other.acknowledged.0.into_iter().for_each(|(from, it)| self.acknowledged.add(from, it));
        self.last_acknowledged = self.last_acknowledged.max(other.last_acknowledged);
        self.delivered.extend(other.delivered);
        self.excused += other.excused;
    }

    /// Call it once those of every generator have been absorbed.
    pub fn judge(&self, partition: StreamPartition, group: usize) -> Vec<Violation> {
        let nothing = Digest::default();
        let sides = [&self.acknowledged, self.delivered.get(&group).unwrap_or(&nothing)];
        let blocks: BTreeSet<_> = sides.iter().flat_map(|side| side.0.keys()).copied().collect();
        let mut excuses = self.excused;
        let mismatch = |from: u64| {
            let [written, read] = sides.map(|side| side.0.get(&from).copied().unwrap_or_default());
            let (acknowledged, delivered, from) = (written.events, read.events, Offset(from));
            if (1..=excuses).contains(&delivered.saturating_sub(acknowledged)) {
                excuses -= delivered - acknowledged;
                return None;
            }
            let unmatched =
                Violation::Unmatched { group, partition, from, acknowledged, delivered };
            (written != read).then_some(unmatched)
        };
        blocks.into_iter().filter_map(mismatch).collect()
    }
}

impl Digest {
    fn note(&mut self, Offset(offset): Offset, fingerprint: u64) {
        let sum = xxh3_64_with_seed(&offset.to_le_bytes(), fingerprint);
        self.add(offset - offset % BLOCK_EVENTS, Block { events: 1, sum });
    }

    fn add(&mut self, from: u64, Block { events, sum }: Block) {
        let block = self.0.entry(from).or_default();
        *block = Block { events: block.events + events, sum: block.sum.wrapping_add(sum) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each acknowledgement, an offset and a fingerprint, went to a generator of its own.
    fn mismatches(acknowledged: &[(u64, u64)], excused: u64, stream: &[u64]) -> usize {
        let mut all = Digests { excused, ..Digests::default() };
        for &(offset, fingerprint) in acknowledged {
            let mut theirs = Digests::default();
            theirs.acknowledged(Offset(offset), fingerprint);
            all.absorb(theirs);
        }
        for (offset, &fingerprint) in (0..).map(Offset).zip(stream) {
            all.delivered(0, &[Delivery { offset, fingerprint: Some(fingerprint) }]);
        }
        all.judge(StreamPartition(0), 0).len()
    }

    #[test]
    fn only_the_stream_that_was_acknowledged_matches() {
        let acknowledged = [(1, 8), (0, 7)];
        assert_eq!(mismatches(&acknowledged, 0, &[7, 8]), 0);
        for stream in [&[][..], &[7], &[8, 7], &[7, 9], &[7, 8, 8]] {
            assert_eq!(mismatches(&acknowledged, 0, stream), 1, "{stream:?}");
        }
    }

    #[test]
    fn two_generators_cannot_be_given_one_offset() {
        assert_eq!(mismatches(&[(0, 7), (0, 8)], 0, &[7, 8]), 1);
    }

    #[test]
    fn an_unknown_outcome_excuses_one_event_too_many_and_none_too_few() {
        let excusing_one = |stream| mismatches(&[(0, 7)], 1, stream);
        assert_eq!([&[7][..], &[7, 8], &[7, 8, 9], &[]].map(excusing_one), [0, 0, 1, 1]);
    }
}
