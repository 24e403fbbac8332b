//! The final outcomes of recent request IDs, which make retries idempotent.
//!
//! A generated ID is forgotten only when the log's time is a whole window past the ID's creation.
//! From then on it is too old to run. So it is never applied twice, whatever the clocks do. A chosen ID
//! has [a rule of its own](dated) to the same end. Only an undated one is new again once it is forgotten.
//!
//! A hot Raft group remembers millions of IDs. They are kept in time buckets that expire as a
//! whole, and a generated ID's creation time determines its bucket. So there is no single large
//! hash table to resize, and nearly every lookup is in the newest bucket, which is in the CPU's
//! cache.

mod buckets;
mod dated;
mod dates;
mod forgotten;
mod legacy;
#[cfg(test)]
mod model;
mod saving;

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::mem::take;
use std::time::Duration;

use kore_model::forgetting::{Forget, ForgetOrder};
use kore_model::{AbortReason, FinalOutcome, FoundState, GeneratedId, Timestamp, limits};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use self::buckets::Buckets;
use self::dates::{DateRange, RowDates};
pub(crate) use self::forgotten::ForgottenIds;
pub(crate) use self::legacy::FirstSends;
use self::legacy::LegacyRule;
use self::saving::SegmentContents;
pub(crate) use self::saving::{OutcomeRun, RequestIdDelta};
use crate::hash_index::{HashIndex, KeyHash, ProbeAddress};
use crate::prefetch::prefetch_bytes;
use crate::{IdLifetime, RequestIdPart, TimeBounds};

const BUCKET_MILLIS: u64 = 250;
/// Enough for the outcome of a batch of a few parts.
const INLINE_BYTES: usize = 24;

/// Why a batch's request ID stops it from running.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Duplicate {
    /// The batch ran before, with this outcome.
    Final(FinalOutcome),
    /// A different batch ran under the same ID.
    Reused,
    /// The ID, or the copy, is so old that the batch may have run and been forgotten.
    TooOld,
    /// The ID's date is in the future, so it was only looked up, and it has no outcome.
    FromFuture,
    /// The ID has [no time to keep of its own](limits::KEEP_UNSTATED), and may have been forgotten
    /// after a shorter one.
    KeepUnstated,
}

/// The rule by which dated IDs are judged. It changes with the log's first entry of cluster version 9.
#[derive(Clone, Debug, Hash)]
pub(crate) enum IdRule {
    Legacy(LegacyRule),
    Current(ForgottenIds),
}

/// The request IDs that a Raft group remembers, with their outcomes.
#[derive(Clone, Debug)]
pub(crate) struct RequestIds {
    window: Duration,
    /// The same in milliseconds, which spares each lookup a division.
    window_ms: u64,
    buckets: Buckets,
    /// The keys of all buckets, in order.
    keys: BTreeSet<BucketKey>,
    /// The place of each chosen ID, which has no creation time to find it by.
    chosen: HashIndex<OutcomePlace>,
    len: usize,
    bytes: usize,
    /// The buckets with outcomes that no checkpoint has yet.
    dirty: BTreeSet<BucketKey>,
    /// The buckets that a checkpoint has, and that have since expired, each with whether the base has it.
    tombstones: Vec<(BucketKey, bool)>,
    /// The buckets whose `until` a leap has moved since the last checkpoint.
    moved: BTreeSet<BucketKey>,
    segments: SegmentContents,
    pub rule: IdRule,
}

type Digest = [u8; 16];
type Fingerprint = [u8; 8];

/// Identifies a bucket by the earliest time at which it may expire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct BucketKey(Timestamp);

/// A bucket, and an outcome's number in it.
#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(C, packed(4))]
struct OutcomePlace(BucketKey, u32);

/// Request IDs that expire together.
#[derive(Clone, Debug, Default)]
struct TimeBucket {
    /// The bucket is also kept until this time. It is later than the bucket's key if a batch ran
    /// late, because that batch too is remembered for a whole window. No chosen ID in the bucket was
    /// stored after it.
    until: Timestamp,
    outcomes: Vec<StoredOutcome>,
    index: HashIndex<u32>,
    bytes: usize,
    /// How many of the outcomes a checkpoint has.
    saved: usize,
    /// Whether the base of the checkpoints has any.
    is_in_base: bool,
}

/// One request ID and its final outcome.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub(crate) struct StoredOutcome {
    #[serde(with = "serde_bytes")]
    pub digest: Digest,
    #[serde(with = "serde_bytes")]
    fingerprint: Fingerprint,
    /// It follows the row's [`RowDates`], if it has them.
    outcome: PackedOutcome,
}

/// An encoded [`FinalOutcome`].
pub(crate) type PackedOutcome = SmallVec<[u8; INLINE_BYTES]>;

impl StoredOutcome {
    /// Whether the request is a retry of the one that stored this, or either is a cancellation.
    fn answers(&self, id: &RequestIdPart) -> bool {
        self.fingerprint == id.fingerprint
            || self.fingerprint == RequestIdPart::CANCELLATION
            || id.is_cancellation()
    }

    #[cold]
    fn duplicate(&self, id: &RequestIdPart) -> Duplicate {
        match self.answers(id) {
            true => Duplicate::Final(self.unpack().1),
            false => Duplicate::Reused,
        }
    }

    fn unpack(&self) -> (Option<RowDates>, FinalOutcome) {
        let (dates, outcome) = RowDates::split(&self.outcome);
        (dates, postcard::from_bytes(outcome).expect("we encoded it"))
    }

    /// Leaves out the values that the batch read, or that its failed condition found.
    fn forget_values(&mut self) {
        let (dates, mut outcome) = self.unpack();
        match &mut outcome {
            Ok(receipt) => receipt.reads.clear(),
            Err(AbortReason::ConditionFailed {
                found: FoundState::Present { value, .. }, ..
            }) => *value = None,
            Err(_) => {}
        }
        self.outcome = pack(&outcome);
        dates.inspect(|it| self.set_dates(it));
    }

    fn bytes(&self) -> usize {
        let len = self.outcome.len();
        size_of::<Self>() + if len > INLINE_BYTES { len } else { 0 }
    }
}

impl TimeBucket {
    #[inline(always)]
    fn find(&self, digest: &Digest) -> Option<&StoredOutcome> {
        let outcome = move |at| Some(&self.outcomes[at as usize]).filter(|it| it.digest == *digest);
        self.index.find_map(self.index.hash(u128::from_ne_bytes(*digest)), outcome)
    }
}

impl BucketKey {
    fn after(time: Timestamp) -> Self {
        Self(Timestamp((time.0 - time.0 % BUCKET_MILLIS).saturating_add(BUCKET_MILLIS)))
    }

    /// A key must stay a multiple of the bucket's length, so it is rounded up.
    fn moved(self, millis: i64) -> Self {
        Self::after(self.0.moved(millis).moved(-1))
    }
}

impl Hash for RequestIds {
    /// Hashes only the logical state, and not the indexes or what is dirty.
    fn hash<H: Hasher>(&self, state: &mut H) {
        let all = self.keys.iter().map(|key| (key, &self.buckets[key]));
        all.for_each(|(key, it)| (key, it.until, &it.outcomes).hash(state));
        self.rule.hash(state);
    }
}

impl RequestIds {
    pub fn new(window: Duration) -> Self {
        Self {
            window,
            window_ms: (Timestamp(0) + window).0,
            buckets: Buckets::default(),
            keys: BTreeSet::new(),
            chosen: HashIndex::default(),
            len: 0,
            bytes: 0,
            dirty: BTreeSet::new(),
            tombstones: Vec::new(),
            moved: BTreeSet::new(),
            segments: SegmentContents::default(),
            rule: IdRule::Legacy(LegacyRule::default()),
        }
    }

    pub fn window(&self) -> Duration {
        self.window
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The end of the window that begins at this time.
    #[inline(always)]
    fn window_end(&self, start: Timestamp) -> Timestamp {
        Timestamp(start.0.saturating_add(self.window_ms))
    }

    /// `now` is the log's time, and `highest` the latest that it has ever had.
    #[inline(always)]
    pub fn duplicate(
        &self,
        id: &RequestIdPart,
        now: Timestamp,
        highest: Timestamp,
    ) -> Option<Duplicate> {
        match id.lifetime {
            IdLifetime::Generated { created } | IdLifetime::Lookup { created } => {
                let end = self.window_end(created);
                match self.buckets.get(&BucketKey::after(end)).and_then(|it| it.find(&id.digest)) {
                    Some(stored) => Some(stored.duplicate(id)),
                    None => (end < highest).then_some(Duplicate::TooOld),
                }
            }
            IdLifetime::Chosen { .. } | IdLifetime::Dated { .. } => {
                self.place_of_chosen(id.digest).map(|place| self.outcome_at(place).duplicate(id))
            }
            IdLifetime::FirstSent { first_sent, keep } => {
                self.duplicate_of_dated(id, (first_sent, keep), now)
            }
        }
    }

    /// The same, for the ID of a command that is being applied. Its answer then lasts.
    #[inline(always)]
    pub fn judge(
        &mut self,
        id: &RequestIdPart,
        now: Timestamp,
        highest: Timestamp,
    ) -> Option<Duplicate> {
        if let IdLifetime::FirstSent { first_sent, keep } = id.lifetime
            && !id.lifetime.is_from_future(now)
        {
            self.note_as_before(id, first_sent, keep);
        }
        self.duplicate(id, now, highest).inspect(|answer| self.note(id, answer, now))
    }

    /// Removes one chosen ID. Returns its bucket's `until`, and its outcome.
    fn take_chosen(&mut self, OutcomePlace(key, at): OutcomePlace) -> (Timestamp, StoredOutcome) {
        let bucket = self.buckets.get_mut(&key).expect("the place exists");
        let (until, stored) = (bucket.until, bucket.outcomes[at as usize].clone());
        if bucket.outcomes.len() == 1 {
            self.remove_with_tombstone(key);
            return (until, stored);
        }
        bucket.outcomes.swap_remove(at as usize);
        let (digest, last) = (u128::from_ne_bytes(stored.digest), bucket.outcomes.len() as u32);
        bucket.index.remove(bucket.index.hash(digest), |it| it == at);
        self.chosen.remove(self.chosen.hash(digest), |it| it == OutcomePlace(key, at));
        if let Some(moved) = bucket.outcomes.get(at as usize) {
            let digest = u128::from_ne_bytes(moved.digest);
            let number = bucket.index.find_mut(bucket.index.hash(digest), |it| it == last);
            *number.expect("every outcome is in its bucket's index") = at;
            let is_last = |it| it == OutcomePlace(key, last);
            if let Some(place) = self.chosen.find_mut(self.chosen.hash(digest), is_last) {
                *place = OutcomePlace(key, at);
            }
        }
        bucket.bytes -= stored.bytes();
        (self.len, self.bytes) = (self.len - 1, self.bytes - stored.bytes());
        // A checkpoint can only add to a bucket, so it must write this one anew.
        let (saved, is_in_base) = (take(&mut bucket.saved), take(&mut bucket.is_in_base));
        self.tombstones.extend((saved > 0).then_some((key, is_in_base)));
        self.segments.forget(key);
        self.dirty.insert(key);
        (until, stored)
    }

    #[inline(always)]
    pub fn prefetch(&self, digest: &Digest, is_generated: bool) -> Option<ProbeAddress> {
        let key = u128::from_ne_bytes(*digest);
        if !is_generated {
            return Some(self.chosen.prefetch(self.chosen.hash(key)).address());
        }
        let created = GeneratedId(u128::from_be_bytes(*digest)).created();
        let TimeBucket { index, .. } =
            self.buckets.get(&BucketKey::after(self.window_end(created)))?;
        Some(index.prefetch(index.hash(key)).address())
    }

    /// `outcome` is [packed](pack).
    pub fn remember(&mut self, id: &RequestIdPart, outcome: &[u8], time_bounds: TimeBounds) {
        let (key, until, is_chosen) = match id.lifetime {
            IdLifetime::Generated { created } | IdLifetime::Lookup { created } => (
                BucketKey::after(self.window_end(created)),
                self.window_end(time_bounds.latest),
                false,
            ),
            IdLifetime::Chosen { keep } => {
                (BucketKey::after(time_bounds.latest + keep), time_bounds.latest, true)
            }
            IdLifetime::FirstSent { first_sent, keep } => {
                (BucketKey::after(first_sent + keep), time_bounds.latest, true)
            }
            // The ID must outlast the other copies of this date, even if that is a little ahead.
            IdLifetime::Dated { keep, date } => {
                let began = time_bounds.latest.max(date.time());
                (BucketKey::after(began + keep), time_bounds.latest, true)
            }
        };
        let outcome = match (id.lifetime, &self.rule) {
            (IdLifetime::FirstSent { first_sent, keep }, IdRule::Current(_)) => {
                RowDates::from(DateRange::of(first_sent, keep)).with_outcome(outcome)
            }
            (IdLifetime::Chosen { .. }, IdRule::Current(_)) => {
                RowDates::default().with_outcome(outcome)
            }
            _ => PackedOutcome::from_slice(outcome),
        };
        let stored = StoredOutcome { digest: id.digest, fingerprint: id.fingerprint, outcome };
        // A generated ID can be in no other bucket.
        let is_stored_elsewhere = is_chosen && self.place_of_chosen(id.digest).is_some();
        let (was_saved, was_there) = self.add(key, until, is_chosen, stored);
        assert!(
            !if is_chosen { is_stored_elsewhere } else { was_there },
            "a request ID gets one outcome"
        );
        if was_saved {
            self.dirty.insert(key);
        }
    }

    /// The first bucket that has expired.
    pub fn expired(&self, now: Timestamp) -> Option<BucketKey> {
        self.keys.range(..=BucketKey(now)).copied().find(|key| self.buckets[key].until < now)
    }

    /// Removes whole expired buckets, until at least `budget` IDs are gone or none is left.
    pub fn expire(&mut self, now: Timestamp, budget: usize) {
        let enough = self.len.saturating_sub(budget);
        while self.len > enough
            && let Some(key) = self.expired(now)
        {
            self.leave_evidence(key, now);
            self.remove_with_tombstone(key);
        }
    }

    /// Moves the time until which each chosen ID is kept.
    pub fn move_chosen(&mut self, millis: i64) {
        self.rewrite_chosen(Timestamp(0), |key, until, _| (key.moved(millis), until.moved(millis)));
    }

    /// The same for generated IDs too. Their buckets' keys must stay, because they are found by those.
    pub fn move_all(&mut self, millis: i64) {
        self.buckets.values_mut().for_each(|it| it.until = it.until.moved(millis));
        self.moved = self.keys.clone();
        self.rewrite_chosen(Timestamp(0), |key, until, _| (key.moved(millis), until));
    }

    /// Carries out an operator's order.
    pub fn forget(&mut self, ForgetOrder { what, kept_longer_than }: ForgetOrder, now: Timestamp) {
        match what {
            Forget::Ids => self.give_up(kept_longer_than, now),
            Forget::Values => {
                let after = BucketKey::after(now + kept_longer_than).0;
                self.rewrite_chosen(after, |key, until, stored| {
                    if RowDates::split(&stored.outcome).1.len() > INLINE_BYTES {
                        stored.forget_values();
                    }
                    (key, until)
                });
            }
        }
    }

    /// An ID is still kept for as long as a copy from the call that stored it may run, since the caller of
    /// an undated one could do nothing about that. A fast clock's ID counts from its first send, or the
    /// dates that it leaves would refuse new IDs.
    fn give_up(&mut self, over: Duration, now: Timestamp) {
        let now = self.legacy_mut().map_or(now, |legacy| legacy.give_up(over, now));
        let rule = self.rule.clone();
        self.rewrite_chosen(BucketKey::after(now + over).0, |key, until, stored| {
            let sent = match &rule {
                IdRule::Current(forgotten) => stored.dates(key, forgotten).last_first_send(),
                IdRule::Legacy(_) => Timestamp(0),
            };
            let sent = sent.min(now + limits::FIRST_SEND_AHEAD_MAX);
            let end = BucketKey::after(until.max(sent) + limits::TIMEOUT + limits::COPY_DELAY);
            (if key > BucketKey::after(sent + over) { key.min(end) } else { key }, until)
        });
    }

    /// Stores anew each chosen ID whose bucket's key is later than `after`. `rewrite` gets that key
    /// and the bucket's `until`, and returns the new ones. A row with no dates has only its key to say
    /// what it has answered, so it gets them before it moves back.
    fn rewrite_chosen(
        &mut self,
        after: Timestamp,
        rewrite: impl Fn(BucketKey, Timestamp, &mut StoredOutcome) -> (BucketKey, Timestamp),
    ) {
        let keys: BTreeSet<_> =
            self.chosen.values().map(|it| it.0).filter(|it| it.0 > after).collect();
        let buckets: Vec<_> = keys.into_iter().map(|key| (key, self.take_bucket(key))).collect();
        for (key, (until, outcomes)) in buckets {
            for (mut stored, is_chosen) in outcomes {
                let (moved, until) =
                    if is_chosen { rewrite(key, until, &mut stored) } else { (key, until) };
                if let IdRule::Current(forgotten) = &self.rule
                    && moved < key
                {
                    stored.set_dates(&stored.dates(key, forgotten));
                }
                self.insert(moved, until, is_chosen, stored);
                self.dirty.insert(moved);
            }
        }
    }

    /// Removes a bucket. Returns its `until`, and its outcomes, each with whether its ID is chosen.
    fn take_bucket(&mut self, key: BucketKey) -> (Timestamp, Vec<(StoredOutcome, bool)>) {
        let all = self.buckets[&key].outcomes.iter().enumerate();
        let outcomes = all.map(|(at, it)| (it.clone(), self.is_chosen(key, at, it))).collect();
        (self.remove_with_tombstone(key).until, outcomes)
    }

    /// Whether `stored`, which has this number in its bucket, is of a chosen ID.
    fn is_chosen(&self, key: BucketKey, at: usize, stored: &StoredOutcome) -> bool {
        let hash = || self.chosen.hash(u128::from_ne_bytes(stored.digest));
        let is_place = |it| it == OutcomePlace(key, at as u32);
        self.chosen.len() > 0 && self.chosen.find(hash(), is_place).is_some()
    }

    fn remove_with_tombstone(&mut self, key: BucketKey) -> TimeBucket {
        self.dirty.remove(&key);
        self.moved.remove(&key);
        let bucket = self.remove(key).expect("the bucket exists");
        self.tombstones.extend((bucket.saved > 0).then_some((key, bucket.is_in_base)));
        bucket
    }

    /// Nearly every ID is new, and then no other has its hash.
    #[inline(always)]
    fn place_of_chosen(&self, digest: Digest) -> Option<OutcomePlace> {
        let hash = self.chosen.hash(u128::from_ne_bytes(digest));
        self.chosen.find_map(hash, Some).and_then(|_| self.place_among_equal_hashes(hash, digest))
    }

    #[cold]
    fn place_among_equal_hashes(&self, hash: KeyHash, digest: Digest) -> Option<OutcomePlace> {
        self.chosen.find(hash, |place| self.outcome_at(place).digest == digest)
    }

    fn outcome_at(&self, OutcomePlace(key, at): OutcomePlace) -> &StoredOutcome {
        &self.buckets[&key].outcomes[at as usize]
    }

    fn insert(&mut self, key: BucketKey, until: Timestamp, is_chosen: bool, stored: StoredOutcome) {
        self.add(key, until, is_chosen, stored);
    }

    /// Returns whether the bucket had no unsaved outcome, and whether it had the ID's digest already.
    #[inline(always)]
    fn add(
        &mut self,
        key: BucketKey,
        until: Timestamp,
        is_chosen: bool,
        stored: StoredOutcome,
    ) -> (bool, bool) {
        self.len += 1;
        let bytes = stored.bytes();
        self.bytes += bytes;
        let bucket = match self.buckets.get_mut(&key) {
            Some(bucket) => bucket,
            None => {
                self.create_bucket(key);
                self.buckets.get_mut(&key).expect("the bucket has been created")
            }
        };
        bucket.bytes += bytes;
        let TimeBucket { outcomes, index, .. } = bucket;
        // Doubling would leave a quarter of all this memory unused.
        if outcomes.len() == outcomes.capacity() {
            outcomes.reserve_exact(outcomes.len() / 4 + 2);
        }
        let at = outcomes.len() as u32;
        if is_chosen {
            self.chosen.insert(
                self.chosen.hash(u128::from_ne_bytes(stored.digest)),
                OutcomePlace(key, at),
            );
        }
        let (hash, digest) = (index.hash(u128::from_ne_bytes(stored.digest)), stored.digest);
        let was_there = match index.search(hash, Some) {
            (place, None) => {
                index.fill(place, hash, at);
                false
            }
            _ => insert_beside_equal_hash(index, outcomes, hash, digest),
        };
        prefetch_bytes(outcomes.as_ptr().wrapping_add(outcomes.len()).wrapping_add(2), 1);
        outcomes.push(stored);
        bucket.until = bucket.until.max(until);
        (bucket.saved + 1 == bucket.outcomes.len(), was_there)
    }

    /// Sizes the new bucket by the one before, so that it seldom has to grow.
    #[cold]
    fn create_bucket(&mut self, key: BucketKey) {
        let before = BucketKey(Timestamp(key.0.0.saturating_sub(BUCKET_MILLIS)));
        let expected = self.buckets.get(&before).map_or(0, |it| it.outcomes.len() * 9 / 8);
        let (outcomes, index) = (Vec::with_capacity(expected), HashIndex::with_capacity(expected));
        self.buckets.insert(key, TimeBucket { outcomes, index, ..TimeBucket::default() });
        self.keys.insert(key);
    }

    fn remove(&mut self, key: BucketKey) -> Option<TimeBucket> {
        self.keys.remove(&key);
        self.segments.forget(key);
        let bucket = self.buckets.remove(&key)?;
        self.len -= bucket.outcomes.len();
        self.bytes -= bucket.bytes;
        if self.chosen.len() > 0 {
            for (at, stored) in (0..).zip(&bucket.outcomes) {
                self.chosen.remove(self.chosen.hash(u128::from_ne_bytes(stored.digest)), |it| {
                    it == OutcomePlace(key, at)
                });
            }
        }
        Some(bucket)
    }
}

/// Indexes the next outcome, and returns whether one has its digest already.
#[cold]
fn insert_beside_equal_hash(
    index: &mut HashIndex<u32>,
    outcomes: &[StoredOutcome],
    hash: KeyHash,
    digest: Digest,
) -> bool {
    let was_there = index.find(hash, |other| outcomes[other as usize].digest == digest).is_some();
    index.insert(hash, outcomes.len() as u32);
    was_there
}

/// Encodes an outcome with no spare capacity, because it is kept as long as its ID.
pub(crate) fn pack(outcome: &FinalOutcome) -> PackedOutcome {
    let mut inline = [0; INLINE_BYTES];
    match postcard::to_slice(outcome, &mut inline).map(|packed| packed.len()) {
        Ok(len) => PackedOutcome::from_buf_and_len(inline, len),
        Err(_) => {
            PackedOutcome::from_slice(&postcard::to_stdvec(outcome).expect("memory has no limit"))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEEP: Duration = Duration::from_secs(10);

    fn chosen(number: u8, first_sent: u64, keep: Duration) -> RequestIdPart {
        let lifetime = IdLifetime::FirstSent { first_sent: Timestamp(first_sent), keep };
        RequestIdPart { digest: [number; 16], fingerprint: [0; 8], lifetime }
    }

    /// Applies a copy at this time, as a Raft group does. It commits if it gets `None`.
    fn send(ids: &mut RequestIds, id: RequestIdPart, now: u64) -> Option<Duplicate> {
        let now = Timestamp(now);
        ids.expire(now, usize::MAX);
        ids.leave_legacy_rule(now);
        let answer = ids.judge(&id, now, now);
        if answer.is_none() {
            ids.remember(
                &id,
                &pack(&Ok(Default::default())),
                TimeBounds { earliest: now, latest: now },
            );
        }
        answer
    }

    fn replay() -> Option<Duplicate> {
        Some(Duplicate::Final(Ok(Default::default())))
    }

    #[test]
    fn a_replay_with_a_later_date_keeps_only_its_own_id_for_longer_also_in_the_checkpoint() {
        let [mut ids, mut loaded] = [KEEP; 2].map(RequestIds::new);
        for number in 0..4 {
            assert_eq!(send(&mut ids, chosen(number, 1000, KEEP), 1000), None);
        }
        for (number, first_sent) in [(0, 5000), (3, 5000), (0, 6000), (3, 9000)] {
            ids.save(None, |change| {
                loaded.load(change, None);
                true
            });
            let later = chosen(number, first_sent, KEEP);
            assert!(!ids.lasts(&later, &replay().unwrap()));
            assert_eq!(send(&mut ids, later, 9000), replay());
            assert!(ids.lasts(&later, &replay().unwrap()));
        }
        ids.unsaved().for_each(|change| loaded.load(change, None));
        assert_eq!(ids.bytes(), loaded.bytes());
        loaded.rule = ids.rule.clone();
        for mut ids in [ids, loaded] {
            assert_eq!(ids.len(), 4);
            assert_eq!(send(&mut ids, chosen(2, 1000, KEEP), 11_000), replay());
            assert_eq!(send(&mut ids, chosen(0, 6000, KEEP), 16_000), replay());
            assert_eq!(send(&mut ids, chosen(2, 1000, KEEP), 16_000), Some(Duplicate::TooOld));
            assert_eq!(send(&mut ids, chosen(0, 6000, KEEP), 17_000), Some(Duplicate::TooOld));
            assert_eq!(ids.len(), 1);
        }
    }

    #[test]
    fn an_id_that_was_given_up_is_too_old_and_others_still_run() {
        let (mut ids, long) = (RequestIds::new(KEEP), 1000 * KEEP);
        assert_eq!(send(&mut ids, chosen(0, 1000, long), 1000), None);
        ids.forget(ForgetOrder { what: Forget::Ids, kept_longer_than: long / 2 }, Timestamp(2000));
        assert_eq!(send(&mut ids, chosen(0, 1000, long), 200_000), Some(Duplicate::TooOld));
        assert_eq!(send(&mut ids, chosen(1, 1000, long / 4), 200_000), None);
        assert_eq!(send(&mut ids, chosen(2, 3000, long), 200_000), None);
    }

    #[test]
    fn a_fast_clock_does_not_make_a_short_id_one_to_give_up() {
        let (mut ids, hour) = (RequestIds::new(KEEP), 360 * KEEP);
        let ahead = chosen(0, 9 * 3_600_000, hour);
        assert_eq!(send(&mut ids, ahead, 1000), None);
        ids.forget(ForgetOrder { what: Forget::Ids, kept_longer_than: 2 * hour }, Timestamp(2000));
        for now in [200_000, 10 * 3_600_000] {
            assert_eq!(send(&mut ids, ahead, now), replay());
        }
    }

    #[test]
    fn a_fast_clocks_id_that_is_given_up_refuses_no_new_id_of_its_date() {
        let (mut ids, long, ahead) = (RequestIds::new(KEEP), 100_000 * KEEP, 8 * 3_600_000);
        assert_eq!(send(&mut ids, chosen(0, ahead, long), 1000), None);
        ids.forget(ForgetOrder { what: Forget::Ids, kept_longer_than: long / 2 }, Timestamp(2000));
        assert_eq!(send(&mut ids, chosen(1, ahead, long), ahead), None);
        assert_eq!(
            send(&mut ids, chosen(0, ahead, long), ahead + 200_000),
            Some(Duplicate::TooOld)
        );
    }

    #[test]
    fn a_leap_reaches_the_checkpoint_and_writes_no_generated_id_again() {
        for (by_ms, end) in [(5000, Timestamp(8000)), (-1000, Timestamp(2000))] {
            let [mut ids, mut loaded] = [Duration::from_secs(1); 2].map(RequestIds::new);
            let time = TimeBounds { earliest: Timestamp(2000), latest: Timestamp(2000) };
            for number in 0..100 {
                let lifetime = IdLifetime::Generated { created: Timestamp(0) };
                let id = RequestIdPart { digest: [number; 16], fingerprint: [0; 8], lifetime };
                ids.remember(&id, &pack(&Ok(Default::default())), time);
            }
            ids.save(None, |change| {
                loaded.load(change, None);
                true
            });
            ids.move_all(by_ms);
            assert_eq!(ids.dirty_count(), 1);
            ids.unsaved().for_each(|change| loaded.load(change, None));
            assert_eq!(loaded.len(), 100);
            assert!(loaded.expired(end).is_none() && loaded.expired(end.moved(1)).is_some());
        }
    }

    #[test]
    fn a_leap_reaches_the_base_before_its_segment_is_dropped() {
        let [mut ids, mut base] = [KEEP; 2].map(RequestIds::new);
        let lifetime = IdLifetime::Generated { created: Timestamp(0) };
        let id = RequestIdPart { digest: [1; 16], fingerprint: [0; 8], lifetime };
        assert_eq!(send(&mut ids, id, 2000), None);
        let mut to_base = |change: RequestIdDelta| {
            base.load(change, None);
            true
        };
        ids.save(None, &mut to_base);
        ids.move_all(5000);
        let segment = crate::checkpoint_segments::SegmentId(0);
        ids.save(Some(segment), |_| true);
        ids.promote(&[segment], &mut to_base);
        let end = Timestamp(7000) + KEEP;
        assert!(base.expired(end).is_none() && base.expired(end.moved(1)).is_some());
    }
}
