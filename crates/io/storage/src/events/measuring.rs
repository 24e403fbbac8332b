//! Measures events for the partition's log, and counts a quota by what that has logged. See
//! [`kore_model::EventSizes`] and `journal/logged-sizes.md`.
//!
//! - An event is measured once, by what it takes in the leader's segments. Its logged size never rises.
//! - A *copy* may take more than the events first did. If any were copied before they were measured,
//!   they count as if compressed, and the sizes are scaled down until they put the stream over no limit.
//!   Those are estimates, which [a limit does not add](kore_model::SizeSum) to the sizes of other events.
//! - The log also says how well events were first compressed, which a compacted stream's limit needs.
//! - A hole counts as no bytes, so it can only make a stream keep more. So do events that are only in the tier.

use std::collections::BTreeMap;

use kore_model::{
    EventSizes, FirstCompression, LoggedSizes, Offset, Retention, SizeBasis, SizedRange, StreamId,
    TierChange,
};

use super::EventStore;
use super::partition_log::PartitionLog;
use super::segment::EventSegment;
use crate::Result;

/// A stream with no limit is measured once this much is new. That spares the log a command for each flush.
const UNLIMITED_BYTES_MIN: u64 = 4 << 20;
/// The same for its first events, and for copies.
const FIRST_BYTES_MIN: u64 = 64 << 10;
/// This many extents of a copied segment are compressed to measure it. With all of them, an upgrade
/// would read the whole disk before retention could run.
const COPY_SAMPLES_MAX: usize = 16;
/// If the samples differ by more than this, none stands for its neighbours, and all extents are compressed.
const ALIKE_FACTOR: f64 = 2.0;

/// What limits one stream on this node.
#[derive(Clone, Copy, Debug)]
pub struct StreamLimits {
    pub retention: Retention,
    /// The node's share of its quota.
    pub share: Option<u64>,
}

/// Which of a partition log's events may be stored otherwise than they first were.
#[derive(Debug, Default)]
pub struct CopiedEvents {
    /// The end of those that were on the disk at the start. An earlier release may have copied them.
    found_to: Offset,
    backfilled_to: Offset,
    /// The limit in bytes and the share, when unmeasured copies were first seen. Limits that are
    /// lowered later are meant to take effect.
    limits: Option<[u64; 2]>,
    /// The [found sizes](super::found_sizes) that every replica has answered for, until they are logged.
    pub(super) settled: Option<EventSizes>,
}

/// The extents that a measurement reads, to find how well they are compressed. Any other is taken to be
/// like the one before it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ExaminedExtents {
    None,
    /// It costs little, and the stream may be compacted one day. So are those that are no copies and were
    /// written before a restart, which forgot [their bundles' sizes](super::bundle_sizes).
    FirstOfEachSegment,
    All,
}

impl From<Retention> for StreamLimits {
    fn from(retention: Retention) -> Self {
        Self { retention, share: None }
    }
}

impl CopiedEvents {
    pub fn found(found_to: Offset) -> Self {
        Self { found_to, ..Self::default() }
    }

    pub fn note_backfill(&mut self, end: Offset) {
        self.backfilled_to = self.backfilled_to.max(end);
    }

    pub fn truncate(&mut self, end: Offset) {
        (self.found_to, self.backfilled_to) = (self.found_to.min(end), self.backfilled_to.min(end));
        self.settled = None;
    }

    /// The offset after the last event that may be a copy.
    fn end(&self, logged: Option<&LoggedSizes>) -> Offset {
        self.backfilled_to.max(logged.map_or(self.found_to, |it| it.restored_to))
    }

    /// If any event from `from` on is a copy, the limit in bytes and the share that it must fit.
    fn room(
        &mut self,
        from: Offset,
        logged: Option<&LoggedSizes>,
        limits: StreamLimits,
    ) -> Option<[u64; 2]> {
        let [bytes, share] =
            [limits.retention.bytes, limits.share].map(|it| it.unwrap_or(u64::MAX));
        let is_copied = from < self.backfilled_to || logged.is_some_and(|it| from < it.restored_to);
        if !is_copied && (logged.is_some() || from >= self.found_to) {
            self.limits = None;
            return None;
        }
        let [first_bytes, first_share] = *self.limits.get_or_insert([bytes, share]);
        // An upgrade changes no file, so it takes a stream no nearer to its quota.
        Some([bytes.max(first_bytes), if is_copied { share.max(first_share) } else { u64::MAX }])
    }
}

impl PartitionLog {
    /// Returns the sizes of the retained events, and the command that logs them if they are new.
    pub fn measure(&self, limits: StreamLimits) -> Result<(EventSizes, Option<TierChange>)> {
        let (start, logged) = self.with_objects(|list| (list.start(), list.sizes().cloned()));
        let known = logged.as_ref().map(|it| it.sizes.split(start).1).unwrap_or_default();
        let from = known.end().max(start);
        if let Some(lacking) = self.lacking().pop() {
            self.copies.lock().note_backfill(lacking.end);
        }
        let room = self.copies.lock().room(from, logged.as_ref(), limits);
        if let Some(settled) = self.settled_sizes(start, &known) {
            return Ok((settled.clone(), Some(TierChange::Measure(Offset(0), settled))));
        }
        if let Some(compacted) = self.compacted_sizes(start, &known)? {
            return Ok((compacted.clone(), Some(TierChange::Measure(Offset(0), compacted))));
        }
        let least = match limits.retention.bytes.or(limits.share) {
            Some(_) => 1,
            // Once the events have left the disk, they would count as nothing.
            None if self.with_objects(|list| list.from(from).next().is_some()) => 0,
            None if logged.is_none() || room.is_some() => FIRST_BYTES_MIN,
            None => UNLIMITED_BYTES_MIN,
        };
        let is_due = self.written_bytes_in(&(from..Offset(u64::MAX))) >= least;
        let examined = match limits.retention.compaction.is_some() && room.is_none() {
            true => ExaminedExtents::All,
            false => ExaminedExtents::FirstOfEachSegment,
        };
        let end = if is_due { self.end() } else { from };
        let copied_to = room.map_or(Offset(0), |_| self.copies.lock().end(logged.as_ref()));
        let mut new = self.sizes_of(from, end, copied_to, examined, known.ranges().last())?;
        let mut first = from;
        for range in &mut new {
            range.basis = match std::mem::replace(&mut first, range.end) {
                first if first < copied_to && logged.is_none() => SizeBasis::Found,
                first if first < copied_to => SizeBasis::Copied,
                _ if examined == ExaminedExtents::All => SizeBasis::Examined,
                first => self.bundle_sizes.lock().basis_from(first),
            };
        }
        let new = EventSizes::from_iter(new);
        if new.end() <= from {
            return Ok((known, None));
        }
        let all = known.followed_by(&new);
        match room.map(|it| self.bytes_that_fit(&all, it).max(known.bytes())) {
            Some(bytes) if bytes < all.bytes() => {
                let scaled = all.scaled_to(bytes);
                Ok((scaled.clone(), Some(TierChange::Measure(Offset(0), scaled))))
            }
            _ => Ok((all, Some(TierChange::Measure(from, new)))),
        }
    }

    /// The most that `sizes` may add up to, within the limit in bytes and this log's part of the share.
    fn bytes_that_fit(&self, sizes: &EventSizes, [limit, share]: [u64; 2]) -> u64 {
        let below = EventSizes::with_headroom;
        let (bytes, of_stream) = (sizes.bytes(), self.directory.streams.bytes(self.id.stream));
        let by_limit = sizes.bytes_within(limit);
        match of_stream < share.max(1) {
            true => by_limit,
            false => by_limit.min((bytes as f64 * below(share) as f64 / of_stream as f64) as u64),
        }
    }

    /// The `known` sizes without what compaction has removed, if that lowers them. The compacted events
    /// count what they take here, or their share of the known sizes if that is less.
    fn compacted_sizes(&self, start: Offset, known: &EventSizes) -> Result<Option<EventSizes>> {
        let first = self.start_offset();
        let clean_to = self.segment_list.lock().clean_to(first);
        if clean_to == first {
            return Ok(None);
        }
        let (before, after) = known.split(clean_to);
        let share = self.live_keys.lock().surviving.lower(&before);
        if before.bytes() <= share.bytes().min(self.written_bytes_in(&(Offset(0)..clean_to))) {
            return Ok(None);
        }
        let stored = known.measured_again(start, self.stored_sizes(start, clean_to)?);
        let bytes = share.bytes().clamp(self.least_size(stored.bytes()), stored.bytes());
        let is_lower = stored.end() == clean_to && bytes < before.bytes();
        let compacted = if bytes == share.bytes() { share } else { stored.scaled_to(bytes) };
        Ok(is_lower.then(|| compacted.followed_by(&after)))
    }

    /// What the events from `from` take here, by extent, up to about `end`.
    pub(super) fn stored_sizes(&self, from: Offset, end: Offset) -> Result<Vec<SizedRange>> {
        self.sizes_of(from, end, Offset(0), ExaminedExtents::None, None)
    }

    /// What the events from `from` take in segments, up to about `end`. It stops
    /// at any that are only in memory. Those before `copied_to` count as if compressed.
    fn sizes_of(
        &self,
        mut from: Offset,
        end: Offset,
        copied_to: Offset,
        examined: ExaminedExtents,
        previous: Option<&SizedRange>,
    ) -> Result<Vec<SizedRange>> {
        let unwritten = self.tail.lock().unwritten_offsets();
        let end = unwritten.iter().find(|it| it.end > from).map_or(end, |it| it.start.min(end));
        let compressed_to = match examined {
            ExaminedExtents::None => copied_to,
            _ => copied_to.max(self.forgotten_copies_end()),
        };
        let mut sizes = Vec::new();
        while from < end {
            let previous = sizes.last().or(previous);
            let read = |it: &EventSegment| {
                let mut sizes = self.sizes_in_segment(it, from, copied_to, examined, previous)?;
                let copies = sizes.partition_point(|it| it.end <= compressed_to);
                self.count_as_compressed(it, &mut sizes[..copies])?;
                Ok((it.file_id.first, sizes))
            };
            let (first, local) = self.read_segment(|it| it.at_or_after(from), read)?.unzip();
            let lacking = from..first.unwrap_or(end);
            sizes.extend(self.with_objects(|list| list.empty_range(lacking)));
            let Some(local) = local.filter(|it| !it.is_empty()) else { break };
            sizes.extend(local);
            from = sizes.last().map_or(end, |it: &SizedRange| it.end);
        }
        Ok(sizes)
    }

    fn sizes_in_segment(
        &self,
        segment: &EventSegment,
        mut from: Offset,
        copied_to: Offset,
        examined: ExaminedExtents,
        previous: Option<&SizedRange>,
    ) -> Result<Vec<SizedRange>> {
        let (disk, forgotten) = (&*self.directory.disk, copied_to..self.copies.lock().found_to);
        let mut compression = previous.map_or(FirstCompression::Uncompressed, |it| it.compression);
        let mut sizes = segment.sizes_from(disk, from)?;
        for range in &mut sizes {
            if examined == ExaminedExtents::All
                || (examined == ExaminedExtents::FirstOfEachSegment
                    && (from <= segment.file_id.first || forgotten.contains(&from)))
            {
                compression = segment.compression_from(disk, from)?;
            }
            (range.compression, from) = (compression.min(self.own_compression()), range.end);
        }
        Ok(sizes)
    }

    /// Lowers the sizes of a segment's extents by what compression would save. Their producers may have
    /// compressed them, and a copy no longer shows that.
    fn count_as_compressed(
        &self,
        segment: &EventSegment,
        extents: &mut [SizedRange],
    ) -> Result<()> {
        let share =
            |it: &SizedRange| segment.compressed_share(&*self.directory.disk, Offset(it.end.0 - 1));
        let mut step = extents.len().div_ceil(COPY_SAMPLES_MAX).max(1);
        let mut shares = extents.iter().step_by(step).map(share).collect::<Result<Vec<_>>>()?;
        let ratios =
            || shares.iter().map(|&(compressed, stored)| compressed as f64 / stored as f64);
        if step > 1 && ratios().fold(0.0, f64::max) > ALIKE_FACTOR * ratios().fold(1.0, f64::min) {
            (step, shares) = (1, extents.iter().map(share).collect::<Result<_>>()?);
        }
        for (alike, (compressed, stored)) in extents.chunks_mut(step).zip(shares) {
            alike.iter_mut().for_each(|it| it.bytes = (it.bytes * compressed).div_ceil(stored));
        }
        Ok(())
    }

    /// The end of the events that may be copies which this node has unpacked, though a restart has made it
    /// forget that. A node that compresses has packed its copies again.
    fn forgotten_copies_end(&self) -> Offset {
        let is_plain = |it: &SizedRange| {
            it.compression == FirstCompression::Uncompressed
                && !matches!(it.basis, SizeBasis::Sampled(least) if least < u32::MAX)
        };
        match self.directory.config.compresses || self.logged_sizes().ranges().iter().all(is_plain)
        {
            true => Offset(0),
            false => self.copies.lock().found_to,
        }
    }

    pub fn own_compression(&self) -> FirstCompression {
        match self.directory.config.compresses {
            true => FirstCompression::Percent(100),
            false => FirstCompression::Uncompressed,
        }
    }

    /// By how much its segments exceed the logged sizes of their retained events. Those that its limit keeps
    /// only in doubt count as nothing, or the stream could be full before that limit frees any room.
    fn excess_bytes(&self) -> u64 {
        let limit = self.write_lock.lock().and_then(|it| it.bytes).unwrap_or(u64::MAX);
        let (start, segments) = (self.start_offset(), self.segment_list.lock());
        self.with_objects(|list| {
            let nothing = LoggedSizes::default();
            let LoggedSizes { sizes, restored_to } = list.sizes().unwrap_or(&nothing);
            let known_to = sizes.end().max(*restored_to).max(start);
            let known = segments.intact().map_while(|it| it.part_before(known_to));
            let (offsets, bytes) =
                known.reduce(|a, b| (a.0.start..b.0.end, a.1 + b.1)).unwrap_or_default();
            let logged = sizes.bytes_around(offsets.start.max(start)..offsets.end);
            bytes.saturating_sub(logged.saturating_sub(sizes.kept_in_doubt(limit)))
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
                let excess = self.logs.of_stream(stream).iter().map(|it| it.excess_bytes()).sum();
                *bytes = bytes.saturating_sub(excess);
            }
        }
        sizes
    }
}
