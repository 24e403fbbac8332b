//! Compacts a partition log: removes each event whose key has a later event, and in the end the
//! tombstones too.
//!
//! A *pass* first reads the *dirty* events, which no pass has seen, and notes each key's latest
//! offset. It then rewrites the log from its start, a few segments at a time.
//!
//! - Every offset stays covered by a record batch, so a gap is never mistaken for a hole. A record
//!   batch ends with its last event, and takes over the offsets that were emptied before it.
//! - A new segment is durable before the next is begun, and before those that it replaces are
//!   deleted. So after any crash the log is clean to its last purge ([`super::consistency`]).
//! - A tombstone is purged only `tombstone_age` after this replica has removed what it replaced,
//!   and only as far as the other replicas have agreed ([`super::purge`]).
//! - The log's last event stays even if it is a tombstone, as in Kafka, because a reader that loads the
//!   topic waits for it. Its age counts only once a later event has come.
//! - A pass goes as far as a peer has, whatever the settings now are, or the log could never be read
//!   beside that peer's. It goes further only as the settings allow.
//! - A pass holds no lock while it reads or writes. It gives up if a segment that it has planned on
//!   is deleted, truncated or quarantined.
//!
//! See `journal/compaction.md`.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kore_model::{Compaction, Offset, Retention, StreamId, Timestamp};
use kore_records::{Compacted, Record, RecordBatch};
use xxhash_rust::xxh3::xxh3_128;

use super::file_name::SegmentSummary;
use super::maintenance::SEGMENT_BYTES_MIN;
use super::partition_log::PartitionLog;
use super::purge::PurgeState;
use super::record_set::RecordSet;
use super::segment::{DraftSegment, EventSegment};
use super::segment_list::SegmentList;
use crate::{Error, Result};

/// The most that one step reads.
const STEP_BYTES: usize = 1 << 20;
/// The most keys that one pass notes, which take about 25 MiB. The next pass takes the rest.
const KEYS_MAX: usize = 800_000;
/// Unless they are overdue, dirty events are left until they would fill this fraction of a segment, or
/// half of the limit in bytes.
const DIRTY_BYTES_DIVISOR: u64 = 16;

/// One pass over one compacted partition log. Call [`Self::step`] until it returns `None`.
#[derive(Debug)]
pub struct CompactionPass {
    log: Arc<PartitionLog>,
    retention: Retention,
    /// No event from here on replaces any other.
    limit: Offset,
    /// When the pass was planned. It removes only what the settings allowed then, because they may
    /// since have changed without our hearing of it.
    planned: Timestamp,
    /// No record batch that ends after this offset may be purged.
    purge_to: Offset,
    /// The log's end when the pass was planned.
    end: Offset,
    /// The consecutive segments that have yet to be replaced.
    segments: VecDeque<Arc<EventSegment>>,
    /// The log was clean to this offset when the pass began.
    was_clean_to: Offset,
    /// `latest` covers the events from `was_clean_to` up to here.
    clean_to: Offset,
    /// For the hash of each key, the offset of its latest event.
    latest: HashMap<[u64; 2], Offset>,
    stage: Stage,
}

/// A pass that was asked for, because the stream has reached its quota.
#[derive(Debug, Default)]
pub struct RequestedPass {
    /// A pass is due until one has got this far.
    pub wanted: Offset,
    /// How far the last finished pass got.
    passed_to: Offset,
}

#[derive(Debug)]
enum Stage {
    NotingKeys,
    Rewriting(Option<Rewrite>),
}

/// A new segment in the making, which will replace the first `inputs` of the pass's segments.
#[derive(Debug)]
struct Rewrite {
    draft: DraftSegment,
    inputs: usize,
    /// The offsets that have been read and are not yet covered, because they have no event left.
    gap: Range<Offset>,
    is_gap_purged: bool,
    last_commit_time: Timestamp,
}

impl PartitionLog {
    /// Plans a pass, if one is due. It first closes the open segment if that is due too. Only events
    /// with dates before `cutoff` are old enough.
    ///
    /// Nobody knows which keys an accepted gap has. So the events between two gaps are compacted only
    /// among themselves, and those after a gap lose no tombstone.
    pub fn plan_compaction(
        self: &Arc<Self>,
        retention: Retention,
        cutoff: Timestamp,
        now: Timestamp,
    ) -> Result<Option<CompactionPass>> {
        let start = self.start_offset();
        let after_gaps = self.accepted_gaps().into_iter().map(|it| it.end).filter(|&it| it > start);
        let plan = |from| self.plan_pass_from(from, retention, cutoff, now).transpose();
        [None].into_iter().chain(after_gaps.map(Some)).find_map(plan).transpose()
    }

    fn plan_pass_from(
        self: &Arc<Self>,
        gap_end: Option<Offset>,
        retention: Retention,
        cutoff: Timestamp,
        now: Timestamp,
    ) -> Result<Option<CompactionPass>> {
        let PurgeState { allowed_to: purge_to, wanted, .. } = *self.purge.lock();
        let purge_to = if gap_end.is_some() { Offset(0) } else { purge_to };
        let wanted = if wanted <= self.end() { wanted } else { Offset(0) };
        let (compaction, start) = (retention.compaction, gap_end.unwrap_or(self.start_offset()));
        if compaction.is_none() && wanted <= start {
            return Ok(None);
        }
        // An event may wait once for its segment to be closed, and once more for a pass.
        let is_overdue = |time: Timestamp| compaction.is_some_and(|it| time + it.max_lag / 2 < now);
        let worth_a_pass = compaction.map_or(u64::MAX, |_| self.bytes_worth_a_pass(retention));
        let asked = compaction.and(self.requested_pass.lock().pending());
        self.roll(is_overdue, worth_a_pass, wanted.max(asked.unwrap_or_default()))?;

        let (mut next, mut limit, mut segments) = (start, start, VecDeque::new());
        let segment_list = self.segment_list.lock();
        for segment in segment_list.intact().filter(|it| it.summary.end > start) {
            let is_old = compaction.is_some()
                && (segment.clean_to() >= segment.summary.end
                    || segment.summary.last_commit_time < cutoff);
            if segment.file_id.first > next || !segment.is_closed() || !(is_old || next < wanted) {
                break;
            }
            next = segment.summary.end;
            limit = if is_old { next } else { next.min(wanted) };
            segments.push_back(segment.clone());
            if limit < next {
                break;
            }
        }
        drop(segment_list);
        let Some(first) = segments.front().map(|it| it.file_id.first) else { return Ok(None) };
        let was_clean_to =
            segments.iter().map(|it| it.clean_to()).fold(next, Offset::min).max(first);
        let summaries = || segments.iter().map(|it| it.summary).filter(|it| it.end <= limit);
        let dirty = || summaries().filter(|it| it.end > was_clean_to);
        // Tombstones alone start a pass only at twice their age, so such passes are an age apart.
        let can_purge = |it: SegmentSummary| {
            let since = it.compacted.and_then(|it| it.tombstones_since).zip(compaction);
            since.is_some_and(|(since, by)| since + by.tombstone_age.saturating_mul(2) < now)
                && it.end <= purge_to
        };
        let is_due = dirty().map(|it| it.bytes).sum::<u64>() >= worth_a_pass
            || dirty().next().is_some_and(|it| is_overdue(it.last_commit_time))
            || (was_clean_to < wanted && wanted <= limit)
            || asked.is_some_and(|end| end <= limit)
            || summaries().any(can_purge);
        // With a hole before its last purge, the log cannot be made clean that far.
        let reaches_purge = was_clean_to >= self.segment_list.lock().purged_to();
        Ok((is_due && reaches_purge).then(|| CompactionPass {
            log: self.clone(),
            retention,
            limit,
            planned: now,
            purge_to,
            end: self.end(),
            segments,
            was_clean_to,
            clean_to: was_clean_to,
            latest: HashMap::new(),
            stage: Stage::NotingKeys,
        }))
    }

    /// How many bytes of dirty events make a pass due.
    fn bytes_worth_a_pass(&self, retention: Retention) -> u64 {
        let segment_list = self.segment_list.lock();
        let compacted = segment_list.intact().filter(|it| it.summary.compacted.is_some());
        let half_of_limit = retention.bytes.unwrap_or(u64::MAX).max(SEGMENT_BYTES_MIN) / 2;
        let least = half_of_limit.min(self.directory.config.segment_bytes / DIRTY_BYTES_DIVISOR);
        compacted.map(|it| it.summary.bytes).sum::<u64>().max(least)
    }

    /// Closes the last segment, if its first event is overdue or before `wanted`, or it has at least
    /// `bytes`.
    fn roll(
        &self,
        is_overdue: impl Fn(Timestamp) -> bool,
        bytes: u64,
        wanted: Offset,
    ) -> Result<()> {
        let (oldest, unwritten, is_wanted) = {
            let mut tail = self.tail.lock();
            let is_wanted = tail.unwritten().next().is_some_and(|it| it.offsets.start < wanted);
            (tail.oldest_unwritten(), tail.unwritten_bytes() as u64, is_wanted)
        };
        let is_due = |last: &EventSegment| {
            last.first_commit_time().is_some_and(|time| {
                is_overdue(time) || last.summary.bytes >= bytes || last.file_id.first < wanted
            })
        };
        if oldest.is_some_and(&is_overdue) || unwritten >= bytes || is_wanted {
            self.write_tail()?;
        }
        self.finish_last_segment(is_due)
    }
}

impl RequestedPass {
    /// The offset that a pass has yet to reach, if any.
    pub fn pending(&self) -> Option<Offset> {
        (self.passed_to < self.wanted).then_some(self.wanted)
    }
}

impl CompactionPass {
    pub fn stream(&self) -> StreamId {
        self.log.id.stream
    }

    /// Does a bounded amount of work, and returns how many bytes it read, or `None` once the pass is
    /// over. `now` must have certainly passed. After an error, drop the pass.
    pub fn step(&mut self, now: Timestamp) -> Result<Option<usize>> {
        match std::mem::replace(&mut self.stage, Stage::Rewriting(None)) {
            Stage::NotingKeys => self.note_keys(),
            Stage::Rewriting(rewrite) => {
                let Some(mut rewrite) =
                    rewrite.map_or_else(|| self.begin_rewrite(), |it| Ok(Some(it)))?
                else {
                    return Ok(None);
                };
                let Some(sets) = self.read(rewrite.gap.end)? else { return Ok(None) };
                let (mut bytes, mut rewritten) = (0, Vec::new());
                for set in sets {
                    bytes += set.bytes.len();
                    for (batch, records) in decode(&set) {
                        self.rewrite_batch(&mut rewrite, batch, records?, now, &mut rewritten);
                    }
                }
                let is_whole = rewrite.gap.end == self.segments[rewrite.inputs - 1].summary.end;
                if is_whole {
                    rewrite.cover_gap(self.clean_to, &mut rewritten);
                }
                rewrite.draft.append(&rewritten, &self.log.segment_limits(self.retention))?;
                if is_whole {
                    return Ok(self.replace(rewrite)?.then_some(bytes));
                }
                self.stage = Stage::Rewriting(Some(rewrite));
                Ok(Some(bytes))
            }
        }
    }

    fn note_keys(&mut self) -> Result<Option<usize>> {
        if self.clean_to >= self.limit || self.latest.len() >= KEYS_MAX {
            return Ok(Some(0));
        }
        let Some(sets) = self.read(self.clean_to)? else { return Ok(None) };
        for (batch, records) in sets.iter().flat_map(decode) {
            let allowed = records?.into_iter().filter(|it| it.offset < self.limit);
            self.latest.extend(allowed.filter_map(|it| Some((hash(&it.event.key?), it.offset))));
            self.clean_to = batch.end().min(self.limit);
        }
        self.stage = Stage::NotingKeys;
        Ok(Some(sets.iter().map(|set| set.bytes.len()).sum()))
    }

    /// Reads a page of the planned segment that holds `from`, unless that is no longer intact.
    fn read(&self, from: Offset) -> Result<Option<Vec<RecordSet>>> {
        let planned = &self.segments[self.segments.partition_point(|it| it.summary.end <= from)];
        let page = self.log.read_segment(
            |list| list.intact_as(planned),
            |segment| segment.read(&*self.log.directory.disk, from, STEP_BYTES),
        );
        Ok(page?.map(|(pages, next)| {
            pages.into_iter().map(|bytes| RecordSet { offsets: from..next, bytes }).collect()
        }))
    }

    /// Starts a segment that replaces as many of the next ones as fit in it. Compaction shrinks
    /// segments, and this keeps their number down.
    fn begin_rewrite(&mut self) -> Result<Option<Rewrite>> {
        let Some(first) = self.segments.front().filter(|it| it.file_id.first < self.clean_to)
        else {
            self.log.requested_pass.lock().passed_to = self.clean_to;
            self.log.directory.streams.note_change(self.stream());
            return Ok(None);
        };
        let (limits, mut bytes) = (self.log.segment_limits(self.retention), 0);
        let fits = |it: &&Arc<EventSegment>| {
            bytes += it.summary.bytes;
            bytes <= limits.bytes
                && it.file_id.first < self.clean_to
                && it.summary.last_commit_time <= first.summary.last_commit_time + limits.span
        };
        let (inputs, start) =
            (self.segments.iter().take_while(fits).count().max(1), first.file_id.first);
        let directory = &self.log.directory;
        let draft =
            DraftSegment::create(directory, directory.new_file_id(self.log.id, start, true))?;
        let (gap, last_commit_time) = (start..start, Timestamp(0));
        Ok(Some(Rewrite { draft, inputs, gap, is_gap_purged: false, last_commit_time }))
    }

    fn rewrite_batch(
        &self,
        rewrite: &mut Rewrite,
        batch: RecordBatch,
        mut records: Vec<Record>,
        now: Timestamp,
        out: &mut Vec<u8>,
    ) {
        assert_eq!(batch.first, rewrite.gap.end, "record batches are consecutive");
        // A purged record batch must end where every replica is clean.
        let (is_noted, may_purge) = (batch.end() <= self.clean_to, batch.end() <= self.purge_to);
        if !is_noted
            || (rewrite.is_gap_purged && !may_purge)
            || batch.end().0 - rewrite.gap.start.0 > RecordBatch::SPAN_MAX
        {
            rewrite.cover_gap(self.clean_to, out);
        }
        records.retain(|it| {
            let latest = it.event.key.as_ref().and_then(|key| self.latest.get(&hash(key)));
            latest.is_none_or(|&latest| latest <= it.offset)
        });
        // A peer's time does not count if this replica has only now removed the replaced events.
        let since = batch
            .compacted
            .and_then(|it| it.tombstones_since)
            .filter(|_| batch.end() <= self.was_clean_to);
        let may_go = |it: &Record| is_tombstone(it) && it.offset.0 + 1 < self.end.0;
        let mut is_purged = batch.compacted.is_some_and(|it| it.is_purged);
        let is_of_age =
            |(since, by): (Timestamp, Compaction)| since + by.tombstone_age < self.planned;
        if may_purge && since.zip(self.retention.compaction).is_some_and(is_of_age) {
            is_purged |= records.extract_if(.., |it| may_go(it)).count() > 0;
        }
        rewrite.is_gap_purged |= is_purged;
        if let Some(last) = records.last() {
            let tombstones_since = records.iter().any(may_go).then(|| since.unwrap_or(now));
            let compacted = Compacted {
                clean_to: self.clean_to,
                is_purged: rewrite.is_gap_purged,
                tombstones_since,
            };
            let offsets = rewrite.gap.start..Offset(last.offset.0 + 1);
            rewrite.gap.start = offsets.end;
            rewrite.is_gap_purged = is_purged && offsets.end < batch.end();
            kore_records::encode_compacted(offsets, batch.time, compacted, &records, out);
        }
        (rewrite.gap.end, rewrite.last_commit_time) = (batch.end(), batch.time);
    }

    /// Puts the new segment in the place of its inputs. Returns false if the log has changed.
    fn replace(&mut self, Rewrite { draft, inputs, .. }: Rewrite) -> Result<bool> {
        // Later segments count too, because their events are why earlier ones are removed.
        let is_as_planned =
            |list: &SegmentList| self.segments.iter().all(|segment| list.is_intact(segment));
        let is_replaced = self.log.replace_segments(draft, is_as_planned)?;
        self.segments.drain(..inputs);
        Ok(is_replaced)
    }
}

impl Rewrite {
    /// Covers the gap with a record batch that has no events.
    fn cover_gap(&mut self, clean_to: Offset, out: &mut Vec<u8>) {
        if !self.gap.is_empty() {
            let is_purged = std::mem::take(&mut self.is_gap_purged);
            let compacted = Compacted { clean_to, is_purged, tombstones_since: None };
            kore_records::encode_compacted(
                self.gap.clone(),
                self.last_commit_time,
                compacted,
                &[],
                out,
            );
            self.gap.start = self.gap.end;
        }
    }
}

/// Each record batch of the set, with its records.
fn decode(set: &RecordSet) -> impl Iterator<Item = (RecordBatch, Result<Vec<Record>>)> {
    set.batches().map(|it| {
        let bytes: Bytes = set.bytes.slice_ref(it.bytes);
        let records = kore_records::decode(bytes).collect::<std::result::Result<_, _>>();
        let malformed =
            |_| Error::Corrupt { path: super::file_name::DIRECTORY.into(), at: it.batch.first.0 };
        (it.batch, records.map_err(malformed))
    })
}

fn is_tombstone(record: &Record) -> bool {
    record.event.key.is_some() && record.event.value.is_none()
}

/// Like Kafka's cleaner, we take two keys with the same 128-bit hash for one.
fn hash(key: &[u8]) -> [u64; 2] {
    let hash = xxh3_128(key);
    [hash as u64, (hash >> 64) as u64]
}
