//! The rows that may have expired some time before the log says so.
//!
//! Nobody can say whether such a row has aged by a second stop in doubt, or by a pause. So its
//! lifetime has the later end, and it is neither used nor deleted from the earlier end on.
//!
//! See `journal/bugs/bug-230-two-stops-in-doubt.md` and `journal/bugs/bug-237-pause-that-nobody-can-place.md`.

use std::time::Duration;

use kore_model::Version;
use serde::{Deserialize, Serialize};

use crate::ApplyPosition;

const LATE_BIT: u64 = 2;

/// The rows that one gap has left in doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LateRows {
    /// Their versions are in this range. A later version has `LATE_BIT` if its row has kept the
    /// lifetime of any late row.
    pub after: ApplyPosition,
    pub through: ApplyPosition,
    /// The length of the gap. It is negative if the wall clocks have taken it back.
    pub by_ms: i64,
}

/// The latest gaps, oldest first. They are kept apart so that the rows in between need not wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LateRanges([Option<LateRows>; 4]);

impl LateRows {
    pub(crate) fn has(&self, Version(version): Version) -> bool {
        version > self.after.0 && (version <= self.through.0 || version & LATE_BIT != 0)
    }

    fn by(self) -> Duration {
        Duration::from_millis(self.by_ms.try_into().unwrap_or(0))
    }

    fn join(self, later: Self) -> Self {
        Self {
            after: self.after.min(later.after),
            through: later.through,
            by_ms: self.by_ms.max(0).saturating_add(later.by_ms.max(0)),
        }
    }
}

impl LateRanges {
    pub fn iter(&self) -> impl Iterator<Item = LateRows> {
        self.0.into_iter().flatten()
    }

    /// How much sooner the row with this version may expire. It is `None` unless the row is late.
    pub(crate) fn of(&self, version: Version) -> Option<Duration> {
        self.iter().filter(|it| it.has(version)).map(LateRows::by).reduce(Duration::saturating_add)
    }

    /// The same for a row that is in every range. It is `None` if there is no range.
    pub(crate) fn total(&self) -> Option<Duration> {
        self.iter().map(LateRows::by).reduce(Duration::saturating_add)
    }
}

/// The ranges must come in the order of their ends. Those that overlap are joined, and so are the
/// oldest two if there is no room.
impl FromIterator<LateRows> for LateRanges {
    fn from_iter<I: IntoIterator<Item = LateRows>>(ranges: I) -> Self {
        let Self(mut all) = Self::default();
        for new in ranges.into_iter().filter(|it| it.after < it.through) {
            all = match all {
                [.., Some(last)] if new.after < last.through => {
                    [all[0], all[1], all[2], Some(last.join(new))]
                }
                [Some(a), Some(b), c, d] => [Some(a.join(b)), c, d, Some(new)],
                [_, b, c, d] => [b, c, d, Some(new)],
            };
        }
        Self(all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds_late(ranges: &[(u64, u64)], version: u64) -> Option<u64> {
        let ranges = ranges.iter().map(|&(after, through)| LateRows {
            after: ApplyPosition(after),
            through: ApplyPosition(through),
            by_ms: 1000,
        });
        LateRanges::from_iter(ranges).of(Version(version)).map(|it| it.as_secs())
    }

    #[test]
    fn a_row_between_two_gaps_is_late_only_if_it_has_kept_a_late_lifetime() {
        let late = [4, 8, 10, 20, 24, 26].map(|it| seconds_late(&[(0, 4), (16, 20)], it));
        assert_eq!(late, [Some(1), None, Some(1), Some(1), None, Some(2)]);
    }

    #[test]
    fn ranges_that_are_joined_lose_no_row() {
        assert_eq!(seconds_late(&[(4, 8), (0, 12)], 8), Some(2));
        let many = [(0, 4), (8, 12), (16, 20), (24, 28), (32, 36)];
        let late = [4, 12, 16, 20, 28, 36].map(|it| seconds_late(&many, it));
        assert_eq!(late, [Some(2), Some(2), None, Some(1), Some(1), Some(1)]);
    }
}
