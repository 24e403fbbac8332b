//! Settles the sizes of an earlier release's events, by what every replica takes for them.
//!
//! That release logged no sizes, and its moves unpacked what producers had compressed. No replica can
//! tell whether it has the originals. So the first leader logs [estimates](SizeBasis::Found), which new
//! events do not add to, and asks the others. See `journal/logged-sizes.md`.
//!
//! - From any offset on, the settled sizes add up to no more than those events take on any replica. So a
//!   limit keeps all that it kept on any of them.
//! - They are settled only once every other replica has answered.
//! - They stay estimates if a replica may have unpacked bundles, unless another has all the events and
//!   shows no sign of that.

use std::ops::Range;

use kore_model::{EventLogId, EventSizes, Offset, SizeBasis, SizedRange};

use super::EventStore;
use super::hold::overlaps_any;
use super::logs::log_id;
use super::partition_log::PartitionLog;
use super::segment::EventSegment;
use crate::Result;

/// A replica looks for unpacked bundles in this many extents of a log. With all of them, it would read its
/// whole disk for an answer.
const SAMPLES_MAX: usize = 16;

/// Asks what the events of each range take on another replica.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct SizeQuestion {
    pub log: EventLogId,
    start: Offset,
    found: Vec<SizedRange>,
}

/// One replica's answer to a [`SizeQuestion`].
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct SizeAnswer {
    /// What each range takes there, unless the replica lacks some of it.
    bytes: Vec<Option<u64>>,
    may_have_unpacked: bool,
}

impl SizeQuestion {
    fn offsets(&self) -> impl Iterator<Item = Range<Offset>> {
        let ends = self.found.iter().map(|it| it.end);
        ends.scan(self.start, |start, end| Some(std::mem::replace(start, end)..end))
    }

    /// Whether the answer shows all that these events first took.
    fn is_shown_whole_by(&self, answer: &SizeAnswer) -> bool {
        let has = |nth: usize| answer.bytes.get(nth).is_some_and(Option::is_some);
        !answer.may_have_unpacked
            && self.found.iter().enumerate().all(|(nth, it)| it.bytes == 0 || has(nth))
    }

    /// The `answers` include the leader's own.
    fn settled_by(&self, answers: &[SizeAnswer]) -> EventSizes {
        let is_in_doubt = answers.iter().any(|it| it.may_have_unpacked)
            && !answers.iter().any(|it| self.is_shown_whole_by(it));
        let (mut ranges, mut sums) = (self.found.clone(), vec![0u64; answers.len()]);
        let (mut own_sum, mut settled_sum) = (0, 0);
        for (nth, range) in ranges.iter_mut().enumerate().rev() {
            own_sum += range.bytes;
            for (sum, answer) in sums.iter_mut().zip(answers) {
                let bytes = answer.bytes.get(nth).copied().flatten();
                *sum = sum.saturating_add(bytes.unwrap_or(range.bytes));
            }
            let least = sums.iter().copied().fold(own_sum, u64::min);
            range.bytes = least - std::mem::replace(&mut settled_sum, least);
            range.basis = if is_in_doubt { SizeBasis::Copied } else { SizeBasis::SAMPLED };
        }
        ranges.into_iter().collect()
    }
}

impl PartitionLog {
    /// The `known` sizes with their estimates settled, if the other replicas have answered.
    pub(super) fn settled_sizes(&self, start: Offset, known: &EventSizes) -> Option<EventSizes> {
        let settled = self.copies.lock().settled.take()?;
        let end = known.found().last().map(|it| it.end).filter(|&it| it == settled.end())?;
        // A pass of compaction may have lowered them since the question.
        let (found, later) = known.split(end);
        Some(settled.split(start).1.scaled_to(found.bytes()).followed_by(&later))
    }

    pub(super) fn size_question(&self) -> Option<SizeQuestion> {
        let log = EventLogId { stream: self.id.stream, partition: self.id.partition };
        self.with_objects(|list| {
            let (start, mut found) = (list.start(), list.sizes()?.sizes.found().to_vec());
            found.retain(|it| it.end > start);
            (!found.is_empty()).then_some(SizeQuestion { log, start, found })
        })
    }

    /// An extent counts for the oldest range that has any of its events, and not at all if it has later
    /// events than the last. So no sum from a range on is too great.
    fn size_answer(&self, question: &SizeQuestion) -> Result<SizeAnswer> {
        let end = question.found.last().map_or(question.start, |it| it.end);
        let mut first = question.start.max(self.start_offset());
        let extents = self.stored_sizes(first, end)?;
        let (stored, lacking) = (first..extents.last().map_or(first, |it| it.end), self.lacking());
        let is_here = |offsets: Range<Offset>| {
            (stored.start < offsets.end && offsets.end <= stored.end)
                && !overlaps_any(&lacking, offsets)
        };
        let mut sizes = Vec::from_iter(question.offsets().map(|it| is_here(it).then_some(0)));
        for extent in extents.iter().take_while(|it| it.end <= end) {
            let nth = question.found.partition_point(|it| it.end <= first);
            sizes.get_mut(nth).into_iter().flatten().for_each(|it| *it += extent.bytes);
            first = extent.end;
        }
        Ok(SizeAnswer { bytes: sizes, may_have_unpacked: self.may_have_unpacked(&extents, end)? })
    }

    /// Goes by a sample of the `extents` that end by `end`.
    fn may_have_unpacked(&self, extents: &[SizedRange], end: Offset) -> Result<bool> {
        let stored = Vec::from_iter(extents.iter().filter(|it| it.bytes > 0 && it.end <= end));
        for extent in stored.iter().step_by(stored.len().div_ceil(SAMPLES_MAX).max(1)) {
            let last = Offset(extent.end.0 - 1);
            let read = |it: &EventSegment| {
                Ok(it.offsets().contains(&last)
                    && it.may_have_unpacked(&*self.directory.disk, last)?)
            };
            if self.read_segment(|it| it.at_or_after(last), read)? == Some(true) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl EventStore {
    /// What to ask the other replicas of the partitions that this node leads. Each plan of retention raises
    /// a question again, until it is settled.
    pub fn take_size_questions(&self) -> Vec<SizeQuestion> {
        std::mem::take(&mut *self.size_questions.lock()).into_values().collect()
    }

    pub fn answer_size_question(&self, question: &SizeQuestion) -> Result<SizeAnswer> {
        let log = self.logs.get(log_id(question.log.stream, question.log.partition));
        log.map_or(Ok(SizeAnswer::default()), |it| it.size_answer(question))
    }

    /// Has the next plan of retention log the settled sizes. Every other replica must have answered.
    /// It reads files, for this replica's own answer.
    pub fn settle_sizes(&self, question: &SizeQuestion, answers: &[SizeAnswer]) -> Result<()> {
        if let Some(log) = self.logs.get(log_id(question.log.stream, question.log.partition)) {
            let answers = [answers, &[log.size_answer(question)?]].concat();
            log.copies.lock().settled = Some(question.settled_by(&answers));
            self.directory.streams.note_change(question.log.stream);
        }
        Ok(())
    }
}
