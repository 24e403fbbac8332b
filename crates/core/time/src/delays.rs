//! The rows that are deleted later than they say that they expire.
//!
//! After a reboot, replicas cannot tell "paused, then stamped" from "stamped, then off". In the first
//! case a row's expiry is too early, and in the second it is right, and callers have seen it. So the
//! expiry stays, and only the deletion is delayed. In between, the row is in doubt.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Timestamp, Version};
use serde::{Deserialize, Serialize};

use crate::{GAP_MIN, Moves};

/// How long after their expiries a log's rows may be deleted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeletionDelays {
    /// One for each leap whose rows have yet to end. They may overlap, and then add up.
    ranges: Vec<DelayedRows>,
    /// An add keeps a row's lifetime under a new version, which takes the old one's delay along.
    /// Zero marks a write that has its version from before a leap, and is stamped after it: no range has that.
    counters: BTreeMap<Version, Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct DelayedRows {
    after: Version,
    through: Version,
    last_expiry: Timestamp,
    by: Duration,
}

impl DeletionDelays {
    pub const NONE: &Self = &Self { ranges: Vec::new(), counters: BTreeMap::new() };

    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    /// The time by which the TTL of a row with this expiry and version has certainly passed.
    pub fn end_of(&self, expires: Timestamp, version: Version) -> Timestamp {
        let has_row = |it: &&DelayedRows| {
            it.after < version && version <= it.through && expires <= it.last_expiry
        };
        let kept = match self.counters.get(&version) {
            Some(&Duration::ZERO) => return expires,
            kept => kept.copied().unwrap_or_default(),
        };
        self.ranges.iter().filter(has_row).fold(expires + kept, |end, it| end + it.by)
    }

    /// Whether the row is in doubt at `now`, and for long enough that an operator should be told.
    pub fn is_long_in_doubt(&self, expires: Timestamp, version: Version, now: Timestamp) -> bool {
        expires + GAP_MIN <= now && now < self.end_of(expires, version)
    }

    /// Follows a leap. `rows` has the expiry and the version of each row, once the leap has moved it.
    /// `prepared` has the versions of the writes that have yet to be applied.
    pub fn leap(
        &mut self,
        moves: &Moves,
        rows: impl Iterator<Item = (Timestamp, Version)>,
        prepared: impl Iterator<Item = Version>,
    ) {
        for range in &mut self.ranges {
            // No row moves further.
            range.last_expiry = range.last_expiry.moved(moves.irreplaceable_ms);
        }
        let Some((after, by)) = moves.delay() else { return };
        let last = rows.filter(|it| it.1 > after).reduce(|a, b| (a.0.max(b.0), a.1.max(b.1)));
        let Some((last_expiry, through)) = last else { return };
        self.ranges.push(DelayedRows { after, through, last_expiry, by });
        // A write that was only prepared at an earlier leap may have been stamped before this one.
        self.counters.retain(|&version, kept| version <= after || !kept.is_zero());
        self.counters
            .extend(prepared.filter(|_| !moves.delays_prepared).map(|it| (it, Duration::ZERO)));
    }

    /// An add has given the row a new version.
    pub fn note_add(&mut self, expires: Timestamp, old: Version, new: Version) {
        let delay = self.end_of(expires, old) - expires;
        if !delay.is_zero() {
            self.counters.remove(&old);
            self.counters.insert(new, delay);
        }
    }

    /// For a log with the rows of both. Their versions are mixed, so one range covers them all.
    pub fn merge(&self, other: &Self) -> Self {
        let by = self.total().max(other.total());
        let counters = self.counters.keys().chain(other.counters.keys());
        let last_counter = counters.max().copied().unwrap_or_default();
        let all = self.ranges.iter().chain(&other.ranges);
        let all = all.map(|it| DelayedRows { through: it.through.max(last_counter), by, ..*it });
        let widest = all.reduce(|a, b| DelayedRows {
            after: a.after.min(b.after),
            through: a.through.max(b.through),
            last_expiry: a.last_expiry.max(b.last_expiry),
            by,
        });
        Self { ranges: widest.into_iter().collect(), counters: BTreeMap::new() }
    }

    fn total(&self) -> Duration {
        self.ranges.iter().fold(Duration::ZERO, |sum, it| sum.saturating_add(it.by))
    }

    /// Forgets the delays that are over by `now`.
    pub fn forget_ended(&mut self, now: Timestamp) {
        let total = self.total();
        self.ranges.retain(|it| now < it.last_expiry + total);
        if self.ranges.is_empty() {
            self.counters.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_counter_takes_its_delay_along_to_each_new_version() {
        let (expires, by) = (Timestamp(1000), Duration::from_secs(30));
        let range =
            DelayedRows { after: Version(0), through: Version(1), last_expiry: expires, by };
        let mut delays = DeletionDelays { ranges: vec![range], ..DeletionDelays::default() };
        for old in 1..4 {
            let new = Version(old + 1);
            assert_eq!(delays.end_of(expires, new), expires);
            delays.note_add(expires, Version(old), new);
            assert_eq!(delays.end_of(expires, new), expires + by);
        }
    }
}
