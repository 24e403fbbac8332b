//! The dates of chosen IDs, and the ranges in which a row and [`super::ForgottenIds`] keep them.

use std::time::Duration;

use kore_model::Timestamp;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::PackedOutcome;
use crate::codec::{Codec, Reader};

/// The most ranges of a row. One would not do: a replay with a date that is a year wrong would make it
/// cover that whole year.
const ROW_RANGES_MAX: usize = 4;
/// Dates begin with this plus their number of ranges. An encoded outcome begins with a lower byte.
const DATES_TAG: u8 = 2;

/// All the IDs whose first send and whose end lie within these bounds, which are included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct DateRange {
    first_sends: [Timestamp; 2],
    ends: [Timestamp; 2],
}

/// The dates of the IDs that one row has answered. It is empty if they were all undated.
#[derive(Clone, Debug, Default)]
pub(super) struct RowDates(SmallVec<[DateRange; ROW_RANGES_MAX + 1]>);

impl DateRange {
    /// The dates of one ID.
    pub fn of(first_sent: Timestamp, keep: Duration) -> Self {
        Self { first_sends: [first_sent; 2], ends: [first_sent + keep; 2] }
    }

    /// For IDs of which only upper bounds are known.
    pub fn up_to(first_sent: Timestamp, end: Timestamp) -> Self {
        Self { first_sends: [Timestamp(0), first_sent.min(end)], ends: [Timestamp(0), end] }
    }

    /// Whether it is from [`Self::up_to`], since no ID ends at 0.
    fn is_inherited(&self) -> bool {
        self.ends[0] == Timestamp(0)
    }

    pub fn last_end(&self) -> Timestamp {
        self.ends[1]
    }

    pub fn contains(&self, other: &Self) -> bool {
        let spans = |ours: [Timestamp; 2], theirs: [Timestamp; 2]| {
            ours[0] <= theirs[0] && theirs[1] <= ours[1]
        };
        spans(self.first_sends, other.first_sends) && spans(self.ends, other.ends)
    }

    pub fn spans_first_send(&self, first_sent: Timestamp) -> bool {
        (self.first_sends[0]..=self.first_sends[1]).contains(&first_sent)
    }

    /// What lies between the two, in first sends and then in ends. The first matters more, because a
    /// range refuses a new ID only if it spans the present's first sends.
    pub fn gap(&self, other: &Self) -> [Duration; 2] {
        let gap = |a: [Timestamp; 2], b: [Timestamp; 2]| a[0].max(b[0]) - a[1].min(b[1]);
        [gap(self.first_sends, other.first_sends), gap(self.ends, other.ends)]
    }

    pub fn join(&mut self, other: Self) {
        let hull = |a: [Timestamp; 2], b: [Timestamp; 2]| [a[0].min(b[0]), a[1].max(b[1])];
        self.first_sends = hull(self.first_sends, other.first_sends);
        self.ends = hull(self.ends, other.ends);
    }

    /// Joins the later of the nearest two of these ranges to the earlier, and returns its index. There
    /// must be two for which `may_join` holds.
    pub fn join_nearest(ranges: &mut [Self], may_join: impl Fn(&Self) -> bool) -> usize {
        let pairs = (0..ranges.len()).flat_map(|later| (0..later).map(move |it| (it, later)));
        let (earlier, later) = pairs
            .filter(|&(a, b)| may_join(&ranges[a]) && may_join(&ranges[b]))
            .min_by_key(|&(a, b)| ranges[a].gap(&ranges[b]))
            .expect("there are two to join");
        let joined = ranges[later];
        ranges[earlier].join(joined);
        later
    }
}

impl RowDates {
    /// Splits what a row stores into its dates and its encoded outcome. The rows of generated IDs and of
    /// earlier releases have only the outcome.
    #[inline]
    pub fn split(stored: &[u8]) -> (Option<Self>, &[u8]) {
        let Some(count) = stored[0].checked_sub(DATES_TAG) else { return (None, stored) };
        let mut from = Reader(&stored[1..]);
        let mut after = |time: u64| time.wrapping_add(from.read::<u64>().expect("we encoded it"));
        let range = |_| {
            let first = after(0);
            let (last_first, end) = (after(first), after(first));
            let (first_sends, ends) = ([first, last_first], [end, after(end)]);
            DateRange { first_sends: first_sends.map(Timestamp), ends: ends.map(Timestamp) }
        };
        (Some(Self((0..count).map(range).collect())), from.0)
    }

    /// The reverse of [`Self::split`].
    pub fn with_outcome(&self, outcome: &[u8]) -> PackedOutcome {
        let mut out = Vec::with_capacity(1 + 16 * self.0.len() + outcome.len());
        out.push(DATES_TAG + self.0.len() as u8);
        for DateRange { first_sends: [first, last_first], ends: [end, last_end] } in &self.0 {
            let steps = [first.0, last_first.0 - first.0, end.0 - first.0, last_end.0 - end.0];
            steps.iter().for_each(|it| it.write(&mut out));
        }
        out.extend_from_slice(outcome);
        PackedOutcome::from_slice(&out)
    }

    pub fn ranges(&self) -> &[DateRange] {
        &self.0
    }

    pub fn contains(&self, dates: &DateRange) -> bool {
        self.0.iter().any(|it| it.contains(dates))
    }

    /// Whether the row has answered this very ID. An earlier release's row cannot show that, and goes on
    /// answering those that are within their time.
    pub fn has(&self, id: &DateRange, now: Timestamp) -> bool {
        let may_have =
            |it: &DateRange| it.is_inherited() && it.contains(id) && id.last_end() >= now;
        self.0.iter().any(|it| it == id || may_have(it))
    }

    /// Whether the row has answered an ID with this first send, or is too old to say.
    pub fn has_first_send(&self, first_sent: Timestamp) -> bool {
        self.0.iter().any(|it| match it.is_inherited() {
            true => it.spans_first_send(first_sent),
            false => it.first_sends.contains(&first_sent),
        })
    }

    pub fn last_first_send(&self) -> Timestamp {
        self.0.iter().map(|it| it.first_sends[1]).max().unwrap_or_default()
    }

    pub fn add(&mut self, dates: DateRange) {
        self.0.push(dates);
        if self.0.len() > ROW_RANGES_MAX {
            let joined = DateRange::join_nearest(&mut self.0, |_| true);
            self.0.remove(joined);
        }
    }
}

impl From<DateRange> for RowDates {
    fn from(dates: DateRange) -> Self {
        Self(SmallVec::from_slice(&[dates]))
    }
}
