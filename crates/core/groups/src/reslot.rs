//! Moves consumer groups to the slots of another Raft group, for a restore that changes their number.

use std::ops::Range;

use kore_model::{Key, Layout, RaftGroupId};

use crate::generations::RetiredGenerations;
use crate::group::Group;
use crate::limits;
use crate::store::GroupStore;

/// Gives out the slots of one new Raft group.
#[derive(Debug)]
pub struct Reslotter {
    layout: Layout,
    raft_group: RaftGroupId,
    free: Range<u32>,
}

impl Reslotter {
    pub fn new(raft_group: RaftGroupId, layout: Layout) -> Self {
        Self { layout, raft_group, free: 0..limits::slots_per_raft_group(layout) }
    }

    /// The rows that the new Raft group stores for one of an old one. A consumer group for which no
    /// slot is left becomes dormant.
    pub fn rows_for(&mut self, key: &[u8], value: &[u8]) -> Vec<(Vec<u8>, Vec<u8>)> {
        // Only the epoch row and the mark of dormant groups have no value. No member of the old
        // cluster can reach the restored one, so its generations need not stay retired.
        if value.is_empty() || RetiredGenerations::key().bytes == key {
            return Vec::new();
        }
        let name = Group::decode(value).name;
        if self.layout.group_of(self.layout.partition_of_key(name.as_bytes())) != self.raft_group {
            return Vec::new();
        }
        let row = |key: Key, value: &[u8]| (key.bytes.to_vec(), value.to_vec());
        let dormant = GroupStore::dormant_key(&name);
        match (dormant.bytes != key).then(|| self.free.next()).flatten() {
            Some(slot) => vec![row(GroupStore::key(slot), value)],
            None => vec![row(dormant, value), row(GroupStore::any_dormant_key(), &[])],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_consumer_group_stays_dormant_or_becomes_so_if_no_slot_is_left() {
        let mut slots = Reslotter::new(RaftGroupId(0), Layout::new(1, None));
        let value = Group { name: "ledger".into(), ..Group::default() }.encode();
        let mut keys_for = |key: &Key| {
            Vec::from_iter(slots.rows_for(&key.bytes, &value).into_iter().map(|it| it.0))
        };
        let dormant = [GroupStore::dormant_key("ledger"), GroupStore::any_dormant_key()];
        let dormant_keys = dormant.clone().map(|it| it.bytes);
        assert_eq!(keys_for(&dormant[0]), dormant_keys);
        for slot in 0..16_384 {
            assert_eq!(keys_for(&GroupStore::key(7)), [GroupStore::key(slot).bytes]);
        }
        assert_eq!(keys_for(&GroupStore::key(7)), dormant_keys);
    }
}
