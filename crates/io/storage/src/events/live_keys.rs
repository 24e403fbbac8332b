//! Applies a limit in bytes to a compacted stream, by what its live keys take.
//!
//! A *count* finds that out. It reads the log from its end, so the first event that it meets of each key
//! is the live one, and it stops at the limit. It writes nothing, so a limit frees a full disk too.
//! The live events of a logged range count what they would take here, compressed at least as well as they
//! first were. That needs no memory of a pass. They also count no more than
//! [their share](super::surviving_sizes) of its size, or than they would in its
//! [densest bundle](super::bundle_sizes), unless each of its bundles was examined.
//!
//! The limit deletes nothing until a count has covered every event that the log had when it was first
//! found to be over that limit. Replaced events and tombstones never push out a live key, however late
//! compaction runs.

use std::sync::Arc;

use kore_model::{
    EventLogId, EventSizes, FirstCompression, Offset, SizeBasis, SizeSum, SizedRange, StreamId,
};
use kore_records::{Compacted, Record, RecordBatch};
use xxhash_rust::xxh3::xxh3_64;

use super::EventStore;
use super::compaction::{STEP_BYTES, decode, is_tombstone};
use super::logs::log_id;
use super::partition_log::PartitionLog;
use super::record_set::RecordSet;
use super::surviving_sizes::{RangeShare, SurvivingSizes};
use crate::Result;

/// A log that is over its limit gets a count and a pass each time that it has grown by this part of that.
const GROWTH_DIVISOR: u64 = 2;
/// A count has a word of bits for each offset, within these bounds. The greater is 32 MiB.
const WORDS_MIN: u64 = 1 << 10;
const WORDS_MAX: u64 = 1 << 22;
/// A count finds where the limit is reached to within this part of it.
const MARKS_PER_LIMIT: u64 = 256;

/// What a partition log knows of the size of its live keys. A restart only makes it find out again.
#[derive(Debug, Default)]
pub struct LiveKeys {
    /// How far the last finished pass of compaction got.
    passed_to: Offset,
    /// A pass is due until one has got this far.
    wanted: Offset,
    over: Option<OverLimit>,
    /// What the last pass kept, which may not be logged yet.
    pub(super) surviving: SurvivingSizes,
}

/// What is known since the log was first found to be over one limit.
#[derive(Debug)]
struct OverLimit {
    limit: u64,
    /// The end of the events that the latest count covers, and whether that has yet to finish.
    end: Offset,
    is_counting: bool,
    /// What the last finished count found.
    outcome: Option<CountOutcome>,
}

#[derive(Clone, Copy, Debug)]
enum CountOutcome {
    Fits,
    /// The live keys from this offset on take at least the limit.
    FullFrom(Offset),
    /// It came to a hole, whose events may have replaced any earlier one.
    MetHole,
}

/// One count of a partition log's live keys.
#[derive(Debug)]
pub struct LiveKeyCount {
    pub(super) log: Arc<PartitionLog>,
    limit: u64,
    end: Offset,
    /// The events from here to `end` have been counted.
    counted_from: Offset,
    /// Where the pages before that begin. A segment can only be read forwards.
    page_starts: Vec<Offset>,
    /// A bit for the hash of each key that it has met. Keys that share one make the stream keep more.
    seen: Vec<u64>,
    logged: EventSizes,
    /// What the live events after `range` count.
    sum: SizeSum,
    range: CountedRange,
    /// Live events of `range` that have yet to be compressed.
    run: Vec<u8>,
}

/// The logged range that a count has come to.
#[derive(Debug, Default)]
struct CountedRange {
    /// It is `None` for events whose sizes are not logged yet.
    share: Option<RangeShare>,
    /// The first offset that has been read, and what the live events from there would take here.
    first: Offset,
    bytes: u64,
    /// Earlier values of those two.
    marks: Vec<(Offset, u64)>,
    live_events: u64,
}

impl LiveKeys {
    pub fn wanted_pass(&self) -> Option<Offset> {
        (self.passed_to < self.wanted).then_some(self.wanted)
    }

    /// Whether it waits for a count or a pass.
    pub fn is_waiting(&self) -> bool {
        self.wanted_pass().is_some() || self.over.as_ref().is_some_and(|it| it.is_counting)
    }

    /// Notes the limit that this replica now applies, if any.
    pub fn note_limit(&mut self, limit: Option<u64>) {
        self.over.take_if(|it| Some(it.limit) != limit);
    }

    /// The offset before which the live keys exceed `limit`, for a log whose `logged` sizes do.
    pub fn expiry(&mut self, limit: u64, logged: &EventSizes, end: Offset) -> Offset {
        let has_grown = |since| logged.bytes_around(since..end) > limit / GROWTH_DIVISOR;
        if self.over.is_none() || (has_grown(self.passed_to) && self.wanted_pass().is_none()) {
            self.wanted = end;
        }
        let over =
            self.over.get_or_insert(OverLimit { limit, end, is_counting: true, outcome: None });
        if !over.is_counting && has_grown(over.end) {
            (over.end, over.is_counting) = (end, true);
        }
        match over.outcome {
            Some(CountOutcome::FullFrom(offset)) => offset,
            Some(CountOutcome::Fits | CountOutcome::MetHole) | None => Offset(0),
        }
    }
}

impl LiveKeyCount {
    /// Reads one page, and returns its size, or `None` once the count is over.
    pub(super) fn step(&mut self) -> Result<Option<usize>> {
        let (start, to) = (self.log.start_offset(), self.counted_from);
        if to <= start {
            return Ok(self.finish(CountOutcome::Fits));
        }
        let from = self.page_starts.pop().unwrap_or_else(|| {
            let segments = self.log.segment_list.lock();
            segments.intact().map(|it| it.file_id.first).rfind(|&it| it < to).unwrap_or_default()
        });
        let from = from.max(start);
        let Some(page) = self.log.read(from, STEP_BYTES)?.ok().filter(|it| it.next > from) else {
            return Ok(self.finish(CountOutcome::MetHole));
        };
        let bytes = page.record_batches.iter().map(|it| it.len()).sum();
        if page.next < to {
            self.page_starts.extend([from, page.next]);
            return Ok(Some(bytes));
        }
        if self.seen.is_empty() {
            self.seen = vec![0; (to.0 - start.0).clamp(WORDS_MIN, WORDS_MAX) as usize];
            let logged = self.log.logged_sizes();
            self.logged = self.log.live_keys.lock().surviving.lower(&logged);
        }
        for bytes in page.record_batches.into_iter().rev() {
            let set = RecordSet { offsets: from..page.next, bytes };
            for (batch, records) in Vec::from_iter(decode(&set)).into_iter().rev() {
                if batch.first >= to {
                    continue;
                }
                let ranges = self.logged.ranges();
                let range = ranges.get(ranges.partition_point(|it| it.end < batch.end())).copied();
                if range.map(|it| it.end) != self.range.share.map(|it| it.logged.end)
                    && let Some(full) = self.begin_range(range)
                {
                    return Ok(self.finish(full));
                }
                let records = records?.into_iter().filter(|it| (from..to).contains(&it.offset));
                self.add(batch, records.rev());
            }
        }
        self.counted_from = from;
        Ok(Some(bytes))
    }

    /// Adds what compaction would store of the record batch, apart from tombstones.
    fn add(&mut self, batch: RecordBatch, newest_first: impl Iterator<Item = Record>) {
        let mut live = Vec::from_iter(newest_first.filter(|it| {
            it.event.key.as_ref().is_none_or(|key| self.is_new(key)) && !is_tombstone(it)
        }));
        let before = self.run.len();
        if !live.is_empty() {
            live.reverse();
            let compacted =
                Compacted { clean_to: self.end, is_purged: false, tombstones_since: None };
            kore_records::encode_compacted(
                batch.offsets(),
                batch.time,
                compacted,
                &live,
                &mut self.run,
            );
            self.range.first = batch.first;
            self.range.live_events += live.len() as u64;
        }
        self.range.share.iter_mut().for_each(|it| it.note(batch.len, self.run.len() - before));
        if self.percent().is_none() || self.run.len() >= self.log.directory.config.extent_bytes {
            self.end_run();
        }
    }

    /// The part of their compressed size that this range's events count, unless they count uncompressed.
    fn percent(&self) -> Option<u64> {
        let first = self.range.share.iter().map(|it| it.logged.compression);
        match first.fold(self.log.own_compression(), Ord::min) {
            FirstCompression::Percent(percent) => Some(percent.into()),
            FirstCompression::Uncompressed => None,
        }
    }

    fn end_run(&mut self) {
        let percent = self.percent().filter(|_| !self.run.is_empty());
        let packed = percent.and_then(|_| kore_compression::shrink_to(&self.run, 100));
        let CountedRange { first, bytes, marks, .. } = &mut self.range;
        *bytes +=
            packed.map_or(self.run.len(), |it| it.len()) as u64 * percent.unwrap_or(100) / 100;
        self.run.clear();
        if *bytes > marks.last().map_or(0, |it| it.1) + self.limit.max(*bytes) / MARKS_PER_LIMIT {
            marks.push((*first, *bytes));
        }
    }

    /// Adds up the range that has been read, and returns an outcome if that reaches the limit.
    fn begin_range(&mut self, logged: Option<SizedRange>) -> Option<CountOutcome> {
        self.end_run();
        let next = CountedRange { share: logged.map(RangeShare::new), ..CountedRange::default() };
        let CountedRange { share, first, bytes, marks, live_events } =
            std::mem::replace(&mut self.range, next);
        let basis = share.map_or(SizeBasis::Examined, |it| it.logged.basis);
        let most = share.map_or(bytes, |it| match basis {
            SizeBasis::Sampled(least) if basis != SizeBasis::SAMPLED => {
                it.bytes().min(live_events.saturating_mul(least.into()))
            }
            _ => it.bytes().max(self.log.least_size(bytes)).min(it.logged.bytes),
        });
        let counted = bytes.min(most);
        let room = self.limit.saturating_sub(self.sum.add(basis, counted)).max(1);
        let fills = |part: u64| {
            u128::from(part) * u128::from(counted) >= u128::from(room) * u128::from(bytes)
        };
        let from = marks.into_iter().find(|it| fills(it.1)).map_or(first, |it| it.0);
        (counted >= room).then_some(CountOutcome::FullFrom(from))
    }

    /// Notes the key, and returns whether it certainly had not been met.
    fn is_new(&mut self, key: &[u8]) -> bool {
        let position = xxh3_64(key) % (self.seen.len() as u64 * 64);
        let (word, bit) = (&mut self.seen[(position / 64) as usize], 1 << (position % 64));
        std::mem::replace(word, *word | bit) & bit == 0
    }

    fn finish(&mut self, outcome: CountOutcome) -> Option<usize> {
        let outcome = self.begin_range(None).unwrap_or(outcome);
        if let Some(over) = &mut self.log.live_keys.lock().over
            && (over.limit, over.end) == (self.limit, self.end)
        {
            (over.outcome, over.is_counting) = (Some(outcome), false);
        }
        self.log.directory.streams.note_change(self.log.id.stream);
        None
    }
}

impl PartitionLog {
    /// The log's end, unless that may be within a transaction, whose later events can delete keys.
    pub fn end_to_count(&self) -> Option<Offset> {
        let is_publishing = self.is_publishing.lock();
        if *is_publishing {
            self.directory.streams.note_change(self.id.stream);
            return None;
        }
        Some(self.end())
    }

    /// Plans a count, if one is due.
    pub fn plan_count(self: &Arc<Self>) -> Option<LiveKeyCount> {
        let OverLimit { limit, end, is_counting, outcome } =
            *self.live_keys.lock().over.as_ref()?;
        let is_due = is_counting
            || (matches!(outcome, Some(CountOutcome::MetHole)) && self.lacking().is_empty());
        is_due.then(|| LiveKeyCount {
            log: self.clone(),
            limit,
            end,
            counted_from: end,
            page_starts: Vec::new(),
            seen: Vec::new(),
            logged: EventSizes::default(),
            sum: SizeSum::default(),
            range: CountedRange::default(),
            run: Vec::new(),
        })
    }

    /// The sizes that a new pass divides. Only a leader goes on from its last pass. A follower's may have
    /// divided sizes that its leader had lowered already.
    pub fn sizes_before_pass(&self) -> SurvivingSizes {
        let (logged, live_keys) = (self.logged_sizes(), self.live_keys.lock());
        let leads = live_keys.over.is_some();
        SurvivingSizes::new(&if leads { live_keys.surviving.lower(&logged) } else { logged })
    }

    pub fn note_finished_pass(&self, clean_to: Offset) {
        self.live_keys.lock().passed_to = clean_to;
        self.directory.streams.note_change(self.id.stream);
    }
}

impl EventStore {
    /// Notes that a transaction's first events are about to be appended, or that its last have been.
    pub fn set_publishing(&self, log: EventLogId, is_publishing: bool) {
        let found = match is_publishing {
            true => Some(self.find_or_create(log.stream, log.partition)),
            false => self.logs.get(log_id(log.stream, log.partition)),
        };
        if let Some(log) = found {
            *log.is_publishing.lock() = is_publishing;
        }
    }

    /// Makes a pass due for all that the stream now has, if it is compacted.
    pub fn compact_soon(&self, stream: StreamId) {
        for log in self.logs.of_stream(stream) {
            let end = log.end();
            log.live_keys.lock().wanted = end;
        }
        self.directory.streams.note_change(stream);
    }
}
