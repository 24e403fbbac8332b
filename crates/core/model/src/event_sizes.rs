//! The *logged sizes* of a stream partition's events. See `journal/logged-sizes.md`.
//!
//! What events take on a disk depends on that replica's compression and compaction, and on the tier. So
//! the leader measures them once, as first stored, and limits go by what it has logged, on every replica
//! and in every restore. Events whose first size nobody knows are *uncounted*: their range has no bytes.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Offset;

/// Two ranges are merged while they have at most one part in this many of the bytes after them. So any
/// limit can be met to within that part, and a terabyte needs only a few hundred ranges.
const PRECISION: u64 = 16;
/// Among this many of the newest ranges, uncounted events are never merged with counted ones.
const RANGES_KEPT_APART: usize = 512;

/// The size of the events from the end of the range before this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "StoredRange", into = "StoredRange")]
pub struct SizedRange {
    pub end: Offset,
    pub bytes: u64,
}

/// Consecutive ranges of one stream partition, the oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EventSizes(Vec<SizedRange>);

/// The layout of a [`SizedRange`] in logs and checkpoints.
#[derive(Serialize, Deserialize)]
struct StoredRange {
    end: Offset,
    bytes: u64,
    unused: UnusedField,
    kind: RangeKind,
}

/// Cluster version 7 noted here how well the events were compressed.
#[derive(Serialize, Deserialize)]
enum UnusedField {
    Percent(u8),
    Empty,
}

/// Cluster version 7 wrote the first four. Any of them may hold an estimate, so they are read as uncounted.
#[derive(Serialize, Deserialize)]
enum RangeKind {
    Examined,
    Sampled(u32),
    Found,
    Copied,
    AsFirstStored,
}

impl From<StoredRange> for SizedRange {
    fn from(StoredRange { end, bytes, kind, .. }: StoredRange) -> Self {
        Self { end, bytes: if matches!(kind, RangeKind::AsFirstStored) { bytes } else { 0 } }
    }
}

impl From<SizedRange> for StoredRange {
    fn from(SizedRange { end, bytes }: SizedRange) -> Self {
        Self { end, bytes, unused: UnusedField::Empty, kind: RangeKind::AsFirstStored }
    }
}

impl SizedRange {
    pub fn uncounted(end: Offset) -> Self {
        Self { end, bytes: 0 }
    }
}

impl EventSizes {
    /// The offset after the last event that has been measured.
    pub fn end(&self) -> Offset {
        self.0.last().map_or(Offset(0), |it| it.end)
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|it| it.bytes).sum()
    }

    /// The size of the ranges that have any of these offsets.
    pub fn bytes_around(&self, offsets: Range<Offset>) -> u64 {
        let first = self.0.partition_point(|it| it.end <= offsets.start);
        let past = self.0.partition_point(|it| it.end < offsets.end) + 1;
        let around = self.0.iter().take(if offsets.is_empty() { 0 } else { past }).skip(first);
        around.map(|it| it.bytes).sum()
    }

    /// About what these offsets take, if the first range begins at `start`.
    pub fn bytes_within(&self, mut start: Offset, offsets: &Range<Offset>) -> u64 {
        let part = |it: &SizedRange| {
            let first = std::mem::replace(&mut start, it.end);
            let within = it.end.min(offsets.end).0.saturating_sub(first.max(offsets.start).0);
            let all = it.end.0.saturating_sub(first.0).max(1);
            (u128::from(it.bytes) * u128::from(within) / u128::from(all)) as u64
        };
        self.0.iter().map(part).sum()
    }

    /// Whether any event from `start` on is uncounted.
    pub fn has_uncounted(&self, start: Offset) -> bool {
        self.0.iter().any(|it| it.end > start && it.bytes == 0)
    }

    /// The uncounted offsets from `start` on.
    pub fn uncounted(&self, start: Offset) -> impl Iterator<Item = Range<Offset>> {
        let firsts = std::iter::once(start).chain(self.0.iter().map(move |it| it.end.max(start)));
        let ranges = firsts.zip(&self.0).filter(|(first, it)| it.bytes == 0 && *first < it.end);
        ranges.map(|(first, it)| first..it.end)
    }

    /// These sizes, with `bytes` for some offsets that are all in one uncounted range. The first range begins at `start`.
    pub fn recounted(&self, start: Offset, offsets: Range<Offset>, bytes: u64) -> Option<Self> {
        let around =
            self.uncounted(start).find(|it| it.start <= offsets.start && offsets.end <= it.end);
        let around = around.filter(|_| !offsets.is_empty() && bytes > 0)?;
        let at = self.0.partition_point(|it| it.end < around.end);
        let new = [
            (around.start < offsets.start).then(|| SizedRange::uncounted(offsets.start)),
            Some(SizedRange { end: offsets.end, bytes }),
            (offsets.end < around.end).then(|| SizedRange::uncounted(around.end)),
        ];
        let (before, after) = (self.0[..at].iter().copied(), self.0[at + 1..].iter().copied());
        Some(before.chain(new.into_iter().flatten()).chain(after).collect())
    }

    /// The ranges that end after `offset`.
    pub fn after(&self, offset: Offset) -> Self {
        Self(self.0[self.0.partition_point(|it| it.end <= offset)..].into())
    }

    /// These ranges and then `later`, with the old ones merged.
    pub fn followed_by(&self, later: &Self) -> Self {
        self.0.iter().chain(&later.0).copied().collect()
    }

    /// The last offset from which at least `limit` bytes are left, and never nothing. Or else 0.
    pub fn expiry(&self, limit: u64) -> Offset {
        let mut kept = 0;
        let last = self.0.iter().rfind(|it| {
            let is_past = kept >= limit.max(1);
            kept += it.bytes;
            is_past
        });
        last.map_or(Offset(0), |it| it.end)
    }
}

impl FromIterator<SizedRange> for EventSizes {
    fn from_iter<I: IntoIterator<Item = SizedRange>>(ranges: I) -> Self {
        let (mut merged, mut later) = (Vec::<SizedRange>::new(), 0);
        for range in Vec::from_iter(ranges).into_iter().rev() {
            let is_long = merged.len() >= RANGES_KEPT_APART;
            match merged.last_mut() {
                Some(next)
                    if range.bytes + next.bytes <= later / PRECISION
                        && (is_long || (range.bytes == 0) == (next.bytes == 0)) =>
                {
                    next.bytes += range.bytes;
                }
                next => {
                    later += next.map_or(0, |it| it.bytes);
                    merged.push(range);
                }
            }
        }
        merged.reverse();
        Self(merged)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn one_by_one(events: u64, bytes: impl Fn(u64) -> u64) -> EventSizes {
        let one = |end| EventSizes(vec![SizedRange { end: Offset(end), bytes: bytes(end) }]);
        (1..=events).fold(EventSizes::default(), |all, it| all.followed_by(&one(it)))
    }

    #[test]
    fn few_ranges_meet_any_limit_and_never_keep_less() {
        const EVENTS: u64 = 20_000;
        let sizes = one_by_one(EVENTS, |_| 100);
        assert!(sizes.0.len() < 250 && sizes.bytes() == 100 * EVENTS);
        for limit in (1..=100 * EVENTS).step_by(997) {
            let kept = 100 * (EVENTS - sizes.expiry(limit).0);
            assert!(
                (limit..=limit + 100.max(limit / PRECISION)).contains(&kept),
                "{limit}: {kept}"
            );
        }
    }

    #[test]
    fn uncounted_events_stay_apart_unless_that_makes_the_list_long() {
        let sizes = one_by_one(5000, |end| if end <= 10 { 0 } else { 100 });
        assert!(sizes.has_uncounted(Offset(9)) && !sizes.has_uncounted(Offset(10)));
        assert!(one_by_one(5000, |end| end % 2 * 100).0.len() < 2 * RANGES_KEPT_APART);
    }

    #[test]
    fn every_size_that_cluster_version_7_logged_is_read_as_uncounted() {
        // Four ranges of 100 bytes, one of each kind, and then the end of the restored events.
        let row = [4, 1, 100, 0, 50, 0, 2, 100, 1, 1, 7, 3, 100, 1, 2, 4, 100, 1, 3, 4];
        let old: EventSizes = postcard::from_bytes(&row).unwrap();
        assert_eq!(old.0, [1, 2, 3, 4].map(|end| SizedRange::uncounted(Offset(end))));
        let all = old.followed_by(&EventSizes(vec![SizedRange { end: Offset(5), bytes: 100 }]));
        let stored = postcard::to_io(&all, Vec::new()).unwrap();
        assert_eq!(postcard::from_bytes::<EventSizes>(&stored).unwrap().bytes(), 100);
    }
}
