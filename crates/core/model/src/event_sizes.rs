//! The *logged sizes* of a stream partition's events. See `journal/logged-sizes.md`.
//!
//! What events take on a disk depends on that replica's compression and compaction, and on the tier. So
//! the leader measures them once, and limits go by what it has logged, on every replica and in every
//! restore.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Offset;

/// Two ranges are merged while they have at most one part in this many of the bytes after them. So any
/// limit can be met to within that part, and a terabyte needs only a few hundred ranges.
const PRECISION: u64 = 16;
/// Scaled sizes leave this part of a limit free.
const HEADROOM_DIVISOR: u64 = 16;

/// The size of the events from the end of the range before this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SizedRange {
    pub end: Offset,
    pub bytes: u64,
    pub compression: FirstCompression,
    pub basis: SizeBasis,
}

/// How much is known of what a range's events first took. Only ranges of one kind are merged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SizeBasis {
    /// Their size is exact, and so is their compression.
    Examined,
    /// Their size is exact, but their compression is a sample's. No compressed bundle among them is known
    /// to have taken fewer bytes than this for each of its events.
    Sampled(u32),
    /// An estimate, since an earlier release may have copied them. Another replica may have the originals.
    Found,
    /// An estimate for good, since they were copied before they were measured.
    Copied,
}

/// A sum of sizes, to compare with a limit. An estimate may be too great by any factor, so it is not added
/// to the exact sizes. The estimates fitted the limit, and so reach it by themselves only if it is lowered.
#[derive(Clone, Copy, Debug, Default)]
pub struct SizeSum {
    exact: u64,
    estimated: u64,
}

/// How well the best compressed events of a range were compressed when they were first stored. It holds
/// for whichever of them compaction keeps. The lesser of two is the better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FirstCompression {
    /// They took this much of what a node's own compression makes of them, and at most 100.
    Percent(u8),
    Uncompressed,
}

/// Consecutive ranges of one stream partition, the oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EventSizes(Vec<SizedRange>);

/// What a partition's state has of one stream partition's sizes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LoggedSizes {
    pub sizes: EventSizes,
    /// The events before this offset have been through a restore.
    pub restored_to: Offset,
}

impl SizeBasis {
    /// Of events that were in no compressed bundle.
    pub const SAMPLED: Self = Self::Sampled(u32::MAX);

    fn is_estimate(self) -> bool {
        matches!(self, Self::Found | Self::Copied)
    }

    fn is_like(self, other: Self) -> bool {
        std::mem::discriminant(&self) == std::mem::discriminant(&other)
    }
}

impl SizeSum {
    /// Adds the bytes, and returns what was there of their kind before.
    pub fn add(&mut self, basis: SizeBasis, bytes: u64) -> u64 {
        let sum = if basis.is_estimate() { &mut self.estimated } else { &mut self.exact };
        std::mem::replace(sum, *sum + bytes)
    }

    fn reaches(self, limit: u64) -> bool {
        self.exact.max(self.estimated) >= limit
    }
}

impl SizedRange {
    fn followed_by(self, next: Self) -> Self {
        Self {
            end: next.end,
            bytes: self.bytes + next.bytes,
            compression: self.compression.min(next.compression),
            basis: self.basis.min(next.basis),
        }
    }
}

fn part_of(bytes: u64, part: u64, whole: u64) -> u64 {
    (u128::from(bytes) * u128::from(part) / u128::from(whole)) as u64
}

impl EventSizes {
    /// The offset after the last event that has been measured.
    pub fn end(&self) -> Offset {
        self.0.last().map_or(Offset(0), |it| it.end)
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|it| it.bytes).sum()
    }

    pub fn ranges(&self) -> &[SizedRange] {
        &self.0
    }

    /// The size of the ranges that have any of these offsets.
    pub fn bytes_around(&self, offsets: Range<Offset>) -> u64 {
        self.around(offsets).map(|it| it.bytes).sum()
    }

    fn around(&self, offsets: Range<Offset>) -> impl Iterator<Item = &SizedRange> {
        let first = self.0.partition_point(|it| it.end <= offsets.start);
        let past = self.0.partition_point(|it| it.end < offsets.end) + 1;
        self.0.iter().take(if offsets.is_empty() { 0 } else { past }).skip(first)
    }

    /// The sizes that the events from `start` on have `now`, with the compression and the basis that these
    /// ranges have for them. A range is divided where the basis changes.
    pub fn measured_again(&self, mut start: Offset, now: Vec<SizedRange>) -> Self {
        let runs = self.0.chunk_by(|a, b| a.basis.is_like(b.basis));
        let (changes, mut parts) = (Vec::from_iter(runs.map(|it| it[it.len() - 1].end)), vec![]);
        for mut rest in now {
            while start < rest.end {
                let change = changes.get(changes.partition_point(|&it| it <= start));
                let end = change.map_or(rest.end, |&it| it.min(rest.end));
                let bytes = part_of(rest.bytes, end.0 - start.0, rest.end.0 - start.0);
                let first = self.around(start..end).copied().reduce(SizedRange::followed_by);
                parts.push(SizedRange { end, bytes, ..first.unwrap_or(rest) });
                (start, rest.bytes) = (end, rest.bytes - bytes);
            }
        }
        parts.into_iter().collect()
    }

    /// The first ranges, as far as they wait for the other replicas' sizes.
    pub fn found(&self) -> &[SizedRange] {
        &self.0[..self.0.iter().take_while(|it| it.basis == SizeBasis::Found).count()]
    }

    /// About how much more `limit` keeps because some sizes are estimates.
    pub fn kept_in_doubt(&self, limit: u64) -> u64 {
        let estimates = self.0.iter().filter(|it| it.basis.is_estimate());
        estimates.map(|it| it.bytes).sum::<u64>().min(self.bytes().saturating_sub(limit))
    }

    /// The ranges that end by `offset`, and the rest.
    pub fn split(&self, offset: Offset) -> (Self, Self) {
        let (before, after) = self.0.split_at(self.0.partition_point(|it| it.end <= offset));
        (Self(before.into()), Self(after.into()))
    }

    /// These ranges and then `later`, with the old ones merged.
    pub fn followed_by(&self, later: &Self) -> Self {
        self.0.iter().chain(&later.0).copied().collect()
    }

    /// What the sizes of copies may add up to, so that they reach no `limit`.
    pub fn bytes_within(&self, limit: u64) -> u64 {
        if self.bytes() < limit { self.bytes() } else { Self::with_headroom(limit) }
    }

    pub fn with_headroom(limit: u64) -> u64 {
        limit - limit.div_ceil(HEADROOM_DIVISOR)
    }

    /// Lowers every size in proportion, so that they add up to at most `bytes`.
    pub fn scaled_to(mut self, bytes: u64) -> Self {
        let total = self.bytes();
        for range in self.0.iter_mut().filter(|_| total > bytes) {
            range.bytes = part_of(range.bytes, bytes, total);
        }
        self
    }

    /// The last offset from which a [`SizeSum`] of at least `limit` is left, and never nothing. Or else 0.
    pub fn expiry(&self, limit: u64) -> Offset {
        let mut kept = SizeSum::default();
        let last = self.0.iter().rfind(|it| {
            let is_past = kept.reaches(limit.max(1));
            kept.add(it.basis, it.bytes);
            is_past
        });
        last.map_or(Offset(0), |it| it.end)
    }
}

impl FromIterator<SizedRange> for EventSizes {
    fn from_iter<I: IntoIterator<Item = SizedRange>>(ranges: I) -> Self {
        let (mut merged, mut later) = (Vec::<SizedRange>::new(), 0);
        for range in Vec::from_iter(ranges).into_iter().rev() {
            match merged.last_mut() {
                Some(next)
                    if range.bytes + next.bytes <= later / PRECISION
                        && range.basis.is_like(next.basis) =>
                {
                    *next = range.followed_by(*next);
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

    fn range(end: u64, bytes: u64, basis: SizeBasis) -> SizedRange {
        SizedRange { end: Offset(end), bytes, compression: FirstCompression::Uncompressed, basis }
    }

    #[test]
    fn each_basis_keeps_its_offsets_through_merges_and_new_measurements() {
        use SizeBasis::{Copied, Examined, Sampled};
        let old = [range(5, 1, Copied), range(10, 1, Sampled(3)), range(15, 1, Sampled(7))];
        let first = EventSizes::from_iter(old.into_iter().chain([range(40, 1000, Examined)]));
        let again = first.measured_again(Offset(0), vec![range(20, 40, Examined)]);
        let parts = [range(5, 10, Copied), range(15, 20, Sampled(3)), range(20, 10, Examined)];
        assert_eq!(again.0, parts);
    }

    #[test]
    fn few_ranges_meet_any_limit_and_never_keep_less() {
        const EVENTS: u64 = 20_000;
        let one = |end| EventSizes(vec![range(end, 100, SizeBasis::Examined)]);
        let sizes = (1..=EVENTS).fold(EventSizes::default(), |all, it| all.followed_by(&one(it)));
        assert!(sizes.0.len() < 250 && sizes.bytes() == 100 * EVENTS);
        for limit in (1..=100 * EVENTS).step_by(997) {
            let kept = 100 * (EVENTS - sizes.expiry(limit).0);
            assert!(
                (limit..=limit + 100.max(limit / PRECISION)).contains(&kept),
                "{limit}: {kept}"
            );
            assert_eq!(sizes.clone().scaled_to(limit - 1).expiry(limit), Offset(0));
        }
    }
}
