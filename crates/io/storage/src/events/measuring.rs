//! Measures events for the partition's log, and counts a quota by what that has logged. See
//! [`kore_model::EventSizes`] and `journal/logged-sizes.md`.
//!
//! - An event is measured once, and only in a segment that has it [as first stored](SegmentOrigin::Log).
//! - Any other event is *uncounted*, since a copy may take far more than its original did: one in a copy, in
//!   an earlier release's segment, in a hole, or only in the tier. That can only make a stream keep more.
//!   It is counted later, if another replica has it as first stored.

use std::collections::BTreeMap;
use std::sync::Arc;

use kore_model::{EventSizes, Offset, PartitionId, Retention, SizedRange, StreamId, TierChange};

use super::EventStore;
use super::file_name::SegmentOrigin;
use super::hold::overlaps_any;
use super::partition_log::PartitionLog;
use super::segment::EventSegment;
use crate::Result;
use crate::error::unless_full;

/// A stream with no limit is measured once it has grown by this part, within the two bounds. That spares
/// the log a command for each flush.
const UNLIMITED_DIVISOR: u64 = 16;
const UNLIMITED_BYTES_MIN: u64 = 64 << 10;
const UNLIMITED_BYTES_MAX: u64 = 4 << 20;

/// What limits one stream on this node.
#[derive(Clone, Copy, Debug)]
pub struct StreamLimits {
    pub retention: Retention,
    /// The node's share of its quota.
    pub share: Option<u64>,
    pub was_ever_compacted: bool,
}

impl From<Retention> for StreamLimits {
    fn from(retention: Retention) -> Self {
        Self { retention, share: None, was_ever_compacted: retention.compaction.is_some() }
    }
}

impl PartitionLog {
    /// Returns the sizes of the retained events, and the command that logs them if they are new.
    pub fn measure(&self, limits: StreamLimits) -> Result<(EventSizes, Option<TierChange>)> {
        let (start, known) = self.with_objects(|it| (it.start(), it.sizes().after(it.start())));
        let from = known.end().max(start);
        let least = match limits.retention.bytes.or(limits.share) {
            // Once the events have left the disk, they would be uncounted.
            _ if self.with_objects(|list| list.from(from).next().is_some()) => 0,
            Some(_) => 1,
            None => {
                (known.bytes() / UNLIMITED_DIVISOR).clamp(UNLIMITED_BYTES_MIN, UNLIMITED_BYTES_MAX)
            }
        };
        let is_due = self.written_bytes_in(&(from..Offset(u64::MAX))) >= least;
        let new = if is_due { self.sizes_from(from)? } else { EventSizes::default() };
        Ok(match new.end() > from {
            true => (known.followed_by(&new), Some(TierChange::Measure(from, new))),
            false => (known, None),
        })
    }

    /// The command that counts the first uncounted events that this replica has as first stored. A leader that
    /// had only copies of them has logged them so.
    pub fn recount(&self) -> Result<Option<TierChange>> {
        let uncounted = self.with_objects(|it| Vec::from_iter(it.sizes().uncounted(it.start())));
        for offsets in uncounted {
            if overlaps_any(&self.tail.lock().unwritten_offsets(), offsets.clone()) {
                unless_full(self.write_tail())?;
            }
            let is_original = |it: &&Arc<EventSegment>| {
                it.file_id.origin() == SegmentOrigin::Log
                    && it.summary.compacted.is_none()
                    && overlaps_any(std::slice::from_ref(&offsets), it.offsets())
            };
            let read = |it: &EventSegment| {
                let from = it.file_id.first.max(offsets.start);
                Ok((from, it.sizes_from(&*self.directory.disk, from)?))
            };
            let Some((from, sizes)) =
                self.read_segment(|it| it.intact().find(is_original), read)?
            else {
                continue;
            };
            // An extent that reaches past the range counts as nothing, since nothing says what its parts take.
            let end = sizes.last().map_or(from, |it| it.end.min(offsets.end));
            let bytes: u64 = sizes.iter().filter(|it| it.end <= end).map(|it| it.bytes).sum();
            return Ok(Some(TierChange::Recount { from, end, bytes: bytes.max(1) }));
        }
        Ok(None)
    }

    /// The sizes of the events from `from` on. It stops at any that are only in memory.
    fn sizes_from(&self, mut from: Offset) -> Result<EventSizes> {
        let end = self.end();
        let unwritten = self.tail.lock().unwritten_offsets();
        let end = unwritten.iter().find(|it| it.end > from).map_or(end, |it| it.start.min(end));
        let mut sizes = Vec::new();
        while from < end {
            let read = |it: &EventSegment| match it.file_id.origin() {
                _ if from < it.file_id.first => {
                    Ok(vec![SizedRange::uncounted(it.file_id.first.min(end))])
                }
                SegmentOrigin::Log => it.sizes_from(&*self.directory.disk, from),
                _ => Ok(vec![SizedRange::uncounted(it.summary.end)]),
            };
            let found = self.read_segment(|it| it.at_or_after(from), read)?;
            let found = found.unwrap_or_else(|| vec![SizedRange::uncounted(end)]);
            from = found.last().map_or(end, |it| it.end);
            sizes.extend(found);
        }
        Ok(sizes.into_iter().collect())
    }

    /// The offset before which compaction may have removed events, which their logged sizes still include.
    pub fn compacted_to(&self) -> Offset {
        let segments = self.segment_list.lock();
        let last = segments.intact().rfind(|it| it.summary.compacted.is_some());
        last.map_or(Offset(0), |it| it.summary.end)
    }

    /// Whether the log has events that `limit` does not count. A compacted log's limit counts none, which
    /// matters once those that compaction has kept exceed it.
    fn has_uncounted(&self, limit: u64, is_compacted: bool) -> bool {
        let (start, compacted_to) = (self.start_offset(), self.compacted_to());
        match is_compacted {
            true => self.written_bytes_in(&(start..compacted_to)) > limit,
            false => {
                start < compacted_to || self.with_objects(|it| it.sizes().has_uncounted(start))
            }
        }
    }

    /// The part of its segments that no quota counts.
    ///
    /// - Copies and measured events count no more than their logged sizes.
    /// - Compacted segments count what they take, since no logged size says what compaction has kept. So do
    ///   an earlier release's, as before the upgrade.
    /// - But neither may keep out the new events that a limit in bytes needs before it deletes them.
    fn bytes_outside_quota(&self) -> u64 {
        let retention = self.write_lock.lock().filter(|it| it.compaction.is_none());
        let limit = retention.and_then(|it| it.bytes).unwrap_or(u64::MAX);
        let (start, compacted_to) = (self.start_offset(), self.compacted_to());
        let segments = self.segment_list.lock();
        self.with_objects(|list| {
            let (sizes, mut waiting, mut stored, mut first) = (list.sizes(), 0, 0, None);
            for segment in segments.intact() {
                if segment.summary.compacted.is_some() {
                    waiting += segment.summary.bytes;
                    continue;
                }
                match segment.file_id.origin() {
                    SegmentOrigin::EarlierRelease => waiting += segment.summary.bytes,
                    SegmentOrigin::Copy => stored += segment.summary.bytes,
                    SegmentOrigin::Log => stored += segment.bytes_before(sizes.end().max(start)),
                }
                first.get_or_insert(segment.file_id.first.max(start));
            }
            let logged = first.map_or(0, |first| sizes.bytes_around(first..segments.end()));
            let over_limit = (waiting + sizes.after(compacted_to).bytes()).saturating_sub(limit);
            stored.saturating_sub(logged) + waiting.min(over_limit)
        })
    }
}

impl EventStore {
    /// Like [`Self::stream_sizes`], but a stream reaches its `share` of a quota only if it does so by its
    /// logged sizes too.
    pub fn quota_sizes(&self, share: impl Fn(StreamId) -> Option<u64>) -> BTreeMap<StreamId, u64> {
        let mut sizes = self.stream_sizes();
        for (&stream, bytes) in &mut sizes {
            if share(stream).is_some_and(|share| *bytes >= share) {
                let logs = self.logs.of_stream(stream);
                *bytes = bytes.saturating_sub(logs.iter().map(|it| it.bytes_outside_quota()).sum());
            }
        }
        sizes
    }

    /// What the events that have yet to be copied here took as first stored, for the streams and partitions that
    /// `is_wanted` selects. A compacted stream's may take far less by now.
    pub fn hole_sizes(
        &self,
        is_wanted: impl Fn(StreamId, PartitionId) -> bool,
    ) -> BTreeMap<StreamId, u64> {
        let mut sizes = BTreeMap::new();
        for log in self.changed_logs().iter().filter(|it| is_wanted(it.id.stream, it.id.partition))
        {
            for hole in log.unaccepted(log.holes()) {
                let start = log.start_offset();
                let bytes = log.with_objects(|list| list.sizes().bytes_within(start, &hole));
                *sizes.entry(log.id.stream).or_default() += bytes;
            }
        }
        sizes
    }

    /// Whether the stream has a limit in bytes, and events here that the limit does not count.
    pub fn has_uncounted_events(&self, stream: StreamId, retention: Retention) -> bool {
        retention.bytes.is_some_and(|limit| {
            let logs = self.logs.of_stream(stream);
            logs.iter().any(|it| it.has_uncounted(limit, retention.compaction.is_some()))
        })
    }
}
