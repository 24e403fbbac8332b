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
        let past = self.0.partition_point(|it| it.end < offsets.end) + 1;
        self.0.iter().take(past).filter(move |it| it.end > offsets.start && !offsets.is_empty())
    }

    /// Gives these sizes the compression that was `first` measured for the same events.
    pub fn with_compression_of(mut self, first: &Self) -> Self {
        let mut start = Offset(0);
        for range in &mut self.0 {
            let around = first.around(std::mem::replace(&mut start, range.end)..range.end);
            range.compression = around.map(|it| it.compression).min().unwrap_or(range.compression);
        }
        self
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
            range.bytes = (u128::from(range.bytes) * u128::from(bytes) / u128::from(total)) as u64;
        }
        self
    }

    /// The last offset from which at least `limit` bytes are left, and never none. Or else 0.
    pub fn expiry(&self, limit: u64) -> Offset {
        let mut kept = 0;
        let last = self.0.iter().rfind(|it| {
            kept += it.bytes;
            kept - it.bytes >= limit.max(1)
        });
        last.map_or(Offset(0), |it| it.end)
    }
}

impl FromIterator<SizedRange> for EventSizes {
    fn from_iter<I: IntoIterator<Item = SizedRange>>(ranges: I) -> Self {
        let (mut merged, mut later) = (Vec::<SizedRange>::new(), 0);
        for range in Vec::from_iter(ranges).into_iter().rev() {
            match merged.last_mut() {
                Some(next) if range.bytes + next.bytes <= later / PRECISION => {
                    next.bytes += range.bytes;
                    next.compression = next.compression.min(range.compression);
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

    #[test]
    fn few_ranges_meet_any_limit_and_never_keep_less() {
        const EVENTS: u64 = 20_000;
        let compression = FirstCompression::Uncompressed;
        let one = |end| EventSizes(vec![SizedRange { end: Offset(end), bytes: 100, compression }]);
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
