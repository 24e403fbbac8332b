//! The verdicts of recent request IDs.
//!
//! A minted ID is forgotten only once the log's time has passed its creation by the window, and
//! from then on it is too old to run. So it is never applied twice, whatever the clocks do.
//!
//! A hot partition remembers millions. They are kept in cohorts that expire together, and a
//! minted ID's own age says which cohort it is in. So there is no one great table to outgrow,
//! and nearly every lookup is in the newest cohort, which is in the cache.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash, Hasher};
use std::time::Duration;

use hashbrown::{DefaultHashBuilder, HashMap, HashTable};
use kore_model::{Timestamp, FinalOutcome};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{IdLifetime, RequestIdPart, TimeBounds, Unordered};

const BUCKET_MILLIS: u64 = 250;
/// Enough for the verdict of a batch of a few parts.
const INLINE_BYTES: usize = 24;

/// Why a batch is not run.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Duplicate {
    /// It was run before, with this result.
    Final(FinalOutcome),
    /// Another batch was run under its ID.
    Reused,
    /// It may have been run, and forgotten.
    TooOld,
    /// It was only to be looked up, and has no verdict.
    FromFuture,
}

#[derive(Clone, Debug)]
pub(crate) struct RequestIds {
    window: Duration,
    buckets: Unordered<HashMap<BucketKey, TimeBucket>>,
    /// Of all cohorts, in order.
    keys: BTreeSet<BucketKey>,
    /// A chosen ID has no age to find its cohort by.
    chosen: HashMap<Digest, BucketKey>,
    hasher: DefaultHashBuilder,
    len: usize,
    bytes: usize,
    /// Cohorts with answers that no checkpoint has.
    dirty: BTreeSet<BucketKey>,
    /// Cohorts that a checkpoint has, and that have since expired.
    tombstones: Vec<BucketKey>,
}

type Digest = [u8; 16];

/// Names a cohort by the earliest time at which it may go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct BucketKey(Timestamp);

#[derive(Clone, Debug, Default)]
struct TimeBucket {
    /// Later than its name says if an ID was run late, for that too gets a whole window.
    until: Timestamp,
    outcomes: Vec<StoredOutcome>,
    index: HashTable<u32>,
    /// How many of the answers a checkpoint has.
    saved: usize,
}

#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub(crate) struct StoredOutcome {
    #[serde(with = "serde_bytes")]
    digest: Digest,
    #[serde(with = "serde_bytes")]
    fingerprint: [u8; 8],
    outcome: PackedOutcome,
}

/// A verdict, encoded.
type PackedOutcome = SmallVec<[u8; INLINE_BYTES]>;

/// What a checkpoint lacks.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RequestIdDelta {
    Tombstone(BucketKey),
    Outcome { key: BucketKey, until: Timestamp, is_chosen: bool, stored: StoredOutcome },
}

impl StoredOutcome {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.outcome.len().saturating_sub(self.outcome.inline_size())
    }
}

impl BucketKey {
    fn after(time: Timestamp) -> Self {
        Self(Timestamp((time.0 - time.0 % BUCKET_MILLIS).saturating_add(BUCKET_MILLIS)))
    }
}

impl Hash for RequestIds {
    /// The rest is for finding and saving them.
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.buckets.sorted().for_each(|(key, it)| (key, it.until, &it.outcomes).hash(state));
    }
}

impl RequestIds {
    pub fn new(window: Duration) -> Self {
        let (buckets, keys, chosen, hasher, dirty, tombstones) = Default::default();
        Self { window, buckets, keys, chosen, hasher, len: 0, bytes: 0, dirty, tombstones }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn duplicate(&self, id: &RequestIdPart, now: Timestamp) -> Option<Duplicate> {
        match (self.find(id), id.lifetime) {
            (Some(stored), _) if stored.fingerprint == id.fingerprint => {
                let outcome = postcard::from_bytes(&stored.outcome).expect("we encoded it");
                Some(Duplicate::Final(outcome))
            }
            (Some(_), _) => Some(Duplicate::Reused),
            (None, IdLifetime::Generated { created } | IdLifetime::Lookup { created })
                if created + self.window < now =>
            {
                Some(Duplicate::TooOld)
            }
            (None, _) => None,
        }
    }

    pub fn remember(
        &mut self,
        id: &RequestIdPart,
        outcome: &FinalOutcome,
        time_bounds: TimeBounds,
    ) {
        assert!(self.find(id).is_none(), "a request ID gets one verdict");
        let (key, until, is_chosen) = match id.lifetime {
            IdLifetime::Generated { created } | IdLifetime::Lookup { created } => {
                (BucketKey::after(created + self.window), time_bounds.latest + self.window, false)
            }
            IdLifetime::Chosen { keep } => {
                (BucketKey::after(time_bounds.latest + keep), time_bounds.latest, true)
            }
        };
        let outcome = pack(outcome);
        let stored = StoredOutcome { digest: id.digest, fingerprint: id.fingerprint, outcome };
        let bucket = self.insert(key, until, is_chosen, stored);
        if bucket.saved + 1 == bucket.outcomes.len() {
            self.dirty.insert(key);
        }
    }

    /// The first cohort whose time has come.
    pub fn expired(&self, now: Timestamp) -> Option<BucketKey> {
        self.keys.range(..=BucketKey(now)).copied().find(|key| self.buckets[key].until < now)
    }

    /// Forgets whole cohorts, until `budget` IDs are gone.
    pub fn expire(&mut self, now: Timestamp, budget: usize) {
        let enough = self.len.saturating_sub(budget);
        while self.len > enough
            && let Some(key) = self.expired(now)
        {
            self.dirty.remove(&key);
            if self.remove(key).is_some_and(|bucket| bucket.saved > 0) {
                self.tombstones.push(key);
            }
        }
    }

    /// The next checkpoint starts from nothing.
    pub fn mark_all_dirty(&mut self) {
        self.tombstones.clear();
        self.dirty = self.keys.clone();
        self.buckets.values_mut().for_each(|bucket| bucket.saved = 0);
    }

    pub fn dirty_count(&self) -> usize {
        let dirty = self.dirty.iter().map(|key| &self.buckets[key]);
        self.tombstones.len() + dirty.map(|it| it.outcomes.len() - it.saved).sum::<usize>()
    }

    /// Gives `save` one change after another, until it returns false or none is left.
    pub fn save(&mut self, mut save: impl FnMut(RequestIdDelta) -> bool) {
        let mut has_room = true;
        while has_room && let Some(key) = self.tombstones.pop() {
            has_room = save(RequestIdDelta::Tombstone(key));
        }
        while has_room && let Some(&key) = self.dirty.first() {
            let bucket = self.buckets.get_mut(&key).expect("a grown cohort exists");
            while has_room && let Some(stored) = bucket.outcomes.get(bucket.saved).cloned() {
                let is_chosen = self.chosen.contains_key(&stored.digest);
                has_room =
                    save(RequestIdDelta::Outcome { key, until: bucket.until, is_chosen, stored });
                bucket.saved += 1;
            }
            if bucket.saved == bucket.outcomes.len() {
                self.dirty.pop_first();
            }
        }
    }

    pub fn load(&mut self, change: RequestIdDelta) {
        match change {
            RequestIdDelta::Tombstone(key) => drop(self.remove(key)),
            RequestIdDelta::Outcome { key, until, is_chosen, stored } => {
                self.insert(key, until, is_chosen, stored).saved += 1;
            }
        }
    }

    fn find(&self, id: &RequestIdPart) -> Option<&StoredOutcome> {
        let key = match id.lifetime {
            IdLifetime::Generated { created } | IdLifetime::Lookup { created } => {
                BucketKey::after(created + self.window)
            }
            IdLifetime::Chosen { .. } => *self.chosen.get(&id.digest)?,
        };
        let TimeBucket { outcomes, index, .. } = self.buckets.get(&key)?;
        let is_match = |&at: &u32| outcomes[at as usize].digest == id.digest;
        index.find(self.hasher.hash_one(id.digest), is_match).map(|&at| &outcomes[at as usize])
    }

    fn insert(
        &mut self,
        key: BucketKey,
        until: Timestamp,
        is_chosen: bool,
        stored: StoredOutcome,
    ) -> &mut TimeBucket {
        self.len += 1;
        self.bytes += stored.bytes();
        self.chosen.extend(is_chosen.then_some((stored.digest, key)));
        if !self.buckets.contains_key(&key) {
            self.create_bucket(key);
        }
        let bucket = self.buckets.get_mut(&key).expect("it has been founded");
        let TimeBucket { outcomes, index, .. } = bucket;
        // Doubling would leave a quarter of all this memory unused.
        if outcomes.len() == outcomes.capacity() {
            outcomes.reserve_exact(outcomes.len() / 4 + 2);
        }
        outcomes.push(stored);
        let hash = |&at: &u32| self.hasher.hash_one(outcomes[at as usize].digest);
        let at = outcomes.len() as u32 - 1;
        index.insert_unique(hash(&at), at, hash);
        bucket.until = bucket.until.max(until);
        bucket
    }

    /// Expects about as many IDs as the cohort before had, so that it seldom has to grow.
    fn create_bucket(&mut self, key: BucketKey) {
        let before = BucketKey(Timestamp(key.0.0.saturating_sub(BUCKET_MILLIS)));
        let expected = self.buckets.get(&before).map_or(0, |it| it.outcomes.len() * 9 / 8);
        let (outcomes, index) = (Vec::with_capacity(expected), HashTable::with_capacity(expected));
        self.buckets.insert(key, TimeBucket { outcomes, index, ..TimeBucket::default() });
        self.keys.insert(key);
    }

    fn remove(&mut self, key: BucketKey) -> Option<TimeBucket> {
        self.keys.remove(&key);
        let bucket = self.buckets.remove(&key)?;
        self.len -= bucket.outcomes.len();
        self.bytes -= bucket.outcomes.iter().map(StoredOutcome::bytes).sum::<usize>();
        if !self.chosen.is_empty() {
            bucket.outcomes.iter().for_each(|stored| _ = self.chosen.remove(&stored.digest));
            self.chosen.shrink_to(4 * self.chosen.len());
        }
        Some(bucket)
    }
}

/// With no room to spare, for it is kept as long as its ID.
fn pack(outcome: &FinalOutcome) -> PackedOutcome {
    let mut inline = [0; INLINE_BYTES];
    match postcard::to_slice(outcome, &mut inline).map(|packed| packed.len()) {
        Ok(len) => PackedOutcome::from_buf_and_len(inline, len),
        Err(_) => {
            PackedOutcome::from_slice(&postcard::to_stdvec(outcome).expect("memory has no limit"))
        }
    }
}
