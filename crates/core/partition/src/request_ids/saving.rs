//! Writes request IDs to checkpoints, and loads them.
//!
//! A checkpoint only adds outcomes to a bucket, in their order, or deletes the whole bucket. So the
//! base has a bucket's first outcomes, and each segment has a range of the next.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use kore_model::{Delta, Timestamp};
use serde::{Deserialize, Serialize};

use super::{BucketKey, Digest, Fingerprint, PackedOutcome, RequestIds, StoredOutcome};
use crate::checkpoint_segments::SegmentId;
use crate::codec::{Codec, Reader};

/// A run takes no further outcome once it is about this large.
const RUN_BYTES: usize = 2 << 10;
/// The rest of an ID is random.
const ID_START_BYTES: usize = 8;

/// A change to the request IDs that the next checkpoint must write.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RequestIdDelta<'a> {
    Tombstone(BucketKey),
    /// What [`Self::Outcomes`] was up to cluster version 7. It is only read.
    Outcome {
        key: BucketKey,
        until: Timestamp,
        is_chosen: bool,
        stored: StoredOutcome,
    },
    /// A leap has moved the bucket's `until`.
    Moved {
        key: BucketKey,
        until: Timestamp,
    },
    /// It is written [packed](OutcomeRun::pack), as an item of its own.
    Outcomes(OutcomeRun<'a>),
}

/// Consecutive outcomes of one bucket.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct OutcomeRun<'a> {
    key: BucketKey,
    until: Timestamp,
    is_chosen: bool,
    pub outcomes: Cow<'a, [StoredOutcome]>,
}

/// What the segments have, and the base lacks.
#[derive(Clone, Debug, Default)]
pub(super) struct SegmentContents {
    outcomes: BTreeMap<SegmentId, BTreeMap<BucketKey, Range<usize>>>,
    tombstones: Vec<BucketKey>,
    moved: BTreeSet<BucketKey>,
}

impl OutcomeRun<'_> {
    /// Its size with nothing left out.
    pub fn plain_len(&self) -> usize {
        let fixed = size_of::<Digest>() + size_of::<Fingerprint>() + 1;
        self.outcomes.iter().map(|it| fixed + it.outcome.len()).sum()
    }

    /// The form that checkpoints have. A generated ID begins with its time and its partition, and an
    /// outcome has mostly tags and the high bytes of numbers. So both are written as deltas.
    pub fn pack(&self) -> Vec<u8> {
        let (mut starts, mut outcomes) = (Delta::default(), Delta::default());
        let mut out = Vec::with_capacity(RUN_BYTES);
        ((self.key.0, self.until), self.is_chosen).write(&mut out);
        for StoredOutcome { digest, fingerprint, outcome } in &*self.outcomes {
            starts.write(&digest[..ID_START_BYTES], &mut out);
            out.extend_from_slice(&digest[ID_START_BYTES..]);
            out.extend_from_slice(fingerprint);
            outcome.len().write(&mut out);
            outcomes.write(outcome, &mut out);
        }
        out
    }

    /// Returns `None` if the bytes are malformed.
    pub fn unpack(bytes: &[u8]) -> Option<Self> {
        let (mut starts, mut outcomes) = (Delta::default(), Delta::default());
        let (mut from, mut all) = (Reader(bytes), Vec::new());
        let ((key, until), is_chosen) = from.read()?;
        while !from.0.is_empty() {
            let mut digest = Digest::default();
            let (start, end) = digest.split_at_mut(ID_START_BYTES);
            start.copy_from_slice(starts.read(start.len(), &mut from.0)?.0);
            end.copy_from_slice(from.0.split_off(..end.len())?);
            let fingerprint = from.0.split_off(..size_of::<Fingerprint>())?.try_into().ok()?;
            let (start, rest) = outcomes.read(from.read()?, &mut from.0)?;
            let mut outcome = PackedOutcome::with_capacity(start.len() + rest.len());
            [start, rest].iter().for_each(|it| outcome.extend_from_slice(it));
            all.push(StoredOutcome { digest, fingerprint, outcome });
        }
        Some(Self { key: BucketKey(key), until, is_chosen, outcomes: all.into() })
    }
}

impl SegmentContents {
    /// Call it when a bucket is deleted from the checkpoints.
    pub fn forget(&mut self, key: BucketKey) {
        self.outcomes.values_mut().for_each(|buckets| _ = buckets.remove(&key));
        self.moved.remove(&key);
    }
}

impl RequestIds {
    /// Makes the next checkpoint write every ID.
    pub fn mark_all_dirty(&mut self) {
        (self.tombstones, self.moved, self.segments) = Default::default();
        self.dirty = self.keys.clone();
        self.buckets.values_mut().for_each(|it| (it.saved, it.is_in_base) = (0, false));
    }

    pub fn dirty_count(&self) -> usize {
        let dirty = self.dirty.iter().map(|key| &self.buckets[key]);
        self.tombstones.len()
            + self.moved.len()
            + dirty.map(|it| it.outcomes.len() - it.saved).sum::<usize>()
    }

    /// Passes one change after another to `save`, for this segment or else the base. Returns false as
    /// soon as that does.
    pub fn save(
        &mut self,
        segment: Option<SegmentId>,
        mut save: impl FnMut(RequestIdDelta) -> bool,
    ) -> bool {
        let mut has_room = true;
        while has_room && let Some((key, is_in_base)) = self.tombstones.pop() {
            self.segments.tombstones.extend(segment.and(is_in_base.then_some(key)));
            has_room = save(RequestIdDelta::Tombstone(key));
        }
        while has_room && let Some(key) = self.moved.pop_first() {
            self.mark_move_saved(key, segment);
            has_room = save(self.moved_delta(key));
        }
        while has_room && let Some(&key) = self.dirty.first() {
            let unsaved = self.unsaved_in(key);
            let run = self.first_run(key, unsaved.clone());
            let count = run.outcomes.len();
            has_room = save(RequestIdDelta::Outcomes(run));
            self.mark_saved(key, count, segment);
            if count == unsaved.len() {
                self.dirty.pop_first();
            }
        }
        has_room
    }

    /// Like [`Self::save`], for what the base needs to replace these segments, which are the oldest.
    pub fn promote(
        &mut self,
        ids: &[SegmentId],
        mut save: impl FnMut(RequestIdDelta) -> bool,
    ) -> bool {
        let mut has_room = true;
        while has_room && let Some(key) = self.segments.tombstones.pop() {
            has_room = save(RequestIdDelta::Tombstone(key));
        }
        while has_room && let Some(key) = self.segments.moved.pop_first() {
            has_room = save(self.moved_delta(key));
        }
        for id in ids {
            let mut buckets = self.segments.outcomes.remove(id).unwrap_or_default();
            while has_room && let Some((key, range)) = buckets.pop_first() {
                let run = self.first_run(key, range.clone());
                let rest = range.start + run.outcomes.len()..range.end;
                has_room = save(RequestIdDelta::Outcomes(run));
                self.buckets.get_mut(&key).expect("a saved bucket exists").is_in_base = true;
                buckets.extend((!rest.is_empty()).then_some((key, rest)));
            }
            self.segments.outcomes.extend((!buckets.is_empty()).then_some((*id, buckets)));
        }
        has_room
    }

    /// About how much a promotion of the segment would write.
    pub fn surviving_bytes(&self, id: SegmentId) -> usize {
        let ranges = self.segments.outcomes.get(&id).into_iter().flatten();
        let bytes = ranges.map(|(key, range)| {
            let bucket = &self.buckets[key];
            bucket.bytes / bucket.outcomes.len() * range.len()
        });
        bytes.sum()
    }

    pub fn unpromoted_deletion_bytes(&self) -> usize {
        size_of_val(&self.segments.tombstones[..])
    }

    /// The changes that [`Self::save`] would pass on, without marking any as saved.
    pub fn unsaved(&self) -> impl Iterator<Item = RequestIdDelta<'_>> {
        let runs = move |&key| {
            let mut left = self.unsaved_in(key);
            std::iter::from_fn(move || {
                let run = (!left.is_empty()).then(|| self.first_run(key, left.clone()))?;
                left.start += run.outcomes.len();
                Some(RequestIdDelta::Outcomes(run))
            })
        };
        (self.tombstones.iter().map(|&(key, _)| RequestIdDelta::Tombstone(key)))
            .chain(self.moved.iter().map(|&key| self.moved_delta(key)))
            .chain(self.dirty.iter().flat_map(runs))
    }

    /// Applies a change that comes from this segment of a checkpoint, or else from its base.
    pub fn load(&mut self, change: RequestIdDelta, segment: Option<SegmentId>) {
        match change {
            RequestIdDelta::Tombstone(key) => {
                let is_in_base = self.remove(key).is_some_and(|it| it.is_in_base);
                self.segments.tombstones.extend(segment.and(is_in_base.then_some(key)));
            }
            RequestIdDelta::Outcome { key, until, is_chosen, stored } => {
                self.insert(key, until, is_chosen, stored);
                self.mark_saved(key, 1, segment);
            }
            RequestIdDelta::Moved { key, until } => {
                let Some(bucket) = self.buckets.get_mut(&key) else { return };
                bucket.until = until;
                self.mark_move_saved(key, segment);
            }
            RequestIdDelta::Outcomes(OutcomeRun { key, until, is_chosen, outcomes }) => {
                let count = outcomes.len();
                for stored in outcomes.into_owned() {
                    self.insert(key, until, is_chosen, stored);
                }
                if count > 0 {
                    self.mark_saved(key, count, segment);
                }
            }
        }
    }

    fn unsaved_in(&self, key: BucketKey) -> Range<usize> {
        let bucket = &self.buckets[&key];
        bucket.saved..bucket.outcomes.len()
    }

    fn moved_delta(&self, key: BucketKey) -> RequestIdDelta<'_> {
        RequestIdDelta::Moved { key, until: self.buckets[&key].until }
    }

    /// The first run of these outcomes of the bucket. There must be some.
    fn first_run(&self, key: BucketKey, range: Range<usize>) -> OutcomeRun<'_> {
        let bucket = &self.buckets[&key];
        let is_chosen_at = |at: usize| self.is_chosen(key, at, &bucket.outcomes[at]);
        let (first, is_chosen, mut bytes) = (range.start, is_chosen_at(range.start), 0);
        let fits = range.take_while(|&at| {
            let has_room = bytes < RUN_BYTES;
            bytes += bucket.outcomes[at].bytes();
            has_room && is_chosen_at(at) == is_chosen
        });
        let outcomes = Cow::Borrowed(&bucket.outcomes[first..first + fits.count()]);
        OutcomeRun { key, until: bucket.until, is_chosen, outcomes }
    }

    /// Notes where the bucket's next `count` outcomes are saved.
    fn mark_saved(&mut self, key: BucketKey, count: usize, segment: Option<SegmentId>) {
        let bucket = self.buckets.get_mut(&key).expect("a saved bucket exists");
        let first = bucket.saved;
        bucket.saved += count;
        let Some(id) = segment else { return bucket.is_in_base = true };
        let buckets = self.segments.outcomes.entry(id).or_default();
        buckets.entry(key).or_insert(first..first).end = bucket.saved;
    }

    fn mark_move_saved(&mut self, key: BucketKey, segment: Option<SegmentId>) {
        self.segments.moved.extend(segment.and(self.buckets[&key].is_in_base.then_some(key)));
    }
}
