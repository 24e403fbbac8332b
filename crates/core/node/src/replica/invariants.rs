//! Assertions on a replica's own state. They run in release builds too, because a cluster survives
//! a stopped replica but not one that breaks Raft's rules.

use super::RaftGroup;

impl RaftGroup {
    /// Asserts that applied <= committed <= last index.
    pub(super) fn assert_indexes_are_ordered(&self) {
        let log = &self.raft.raft_log;
        let (applied, committed, last) = (self.applied(), log.committed, log.last_index());
        assert!(
            applied <= committed && committed <= last,
            "{}: applied {applied}, committed {committed}, last index {last}",
            self.group
        );
    }

    /// Asserts that `term`, which is about to be written, is no lower than the last one written.
    pub(super) fn assert_term_does_not_fall(&self, term: u64) {
        let written = self.raft.store().hard_state.term;
        assert!(term >= written, "{}: the term fell from {written} to {term}", self.group);
    }

    /// Asserts that `index`, which is about to be acknowledged, is not in the unsynced part of our
    /// log.
    ///
    /// The library's `persisted` index cannot show this. It stays behind if a new leader overwrites
    /// the last entry of a chunk while that chunk is being synced.
    pub(super) fn assert_ack_is_synced(&self, index: u64) {
        let unsynced = self.highest_synced_index + 1..=self.raft.store().last();
        assert!(
            !unsynced.contains(&index),
            "{}: entry {index} was acknowledged while {unsynced:?} were unsynced",
            self.group
        );
    }
}
