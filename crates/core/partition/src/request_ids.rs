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

const COHORT_MILLIS: u64 = 250;
/// Enough for the verdict of a batch of a few parts.
const INLINE_BYTES: usize = 24;

/// Why a batch is not run.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Duplicate {
    /// It was run before, with this result.
    Answered(FinalOutcome),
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
    cohorts: Unordered<HashMap<Due, Cohort>>,
    /// Of all cohorts, in order.
    dues: BTreeSet<Due>,
    /// A chosen ID has no age to find its cohort by.
    chosen: HashMap<Digest, Due>,
    hasher: DefaultHashBuilder,
    len: usize,
    bytes: usize,
    /// Cohorts with answers that no checkpoint has.
    grown: BTreeSet<Due>,
    /// Cohorts that a checkpoint has, and that have since expired.
    tombstones: Vec<Due>,
}

type Digest = [u8; 16];

/// Names a cohort by the earliest time at which it may go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Due(Timestamp);

#[derive(Clone, Debug, Default)]
struct Cohort {
    /// Later than its name says if an ID was run late, for that too gets a whole window.
    until: Timestamp,
    answers: Vec<Answer>,
    index: HashTable<u32>,
    /// How many of the answers a checkpoint has.
    saved: usize,
}

#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub(crate) struct Answer {
    #[serde(with = "serde_bytes")]
    digest: Digest,
    #[serde(with = "serde_bytes")]
    fingerprint: [u8; 8],
    verdict: Packed,
}

/// A verdict, encoded.
type Packed = SmallVec<[u8; INLINE_BYTES]>;

/// What a checkpoint lacks.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum UnsavedId {
    Tombstone(Due),
    Answer { due: Due, until: Timestamp, is_chosen: bool, answer: Answer },
}

impl Answer {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.verdict.len().saturating_sub(self.verdict.inline_size())
    }
}

impl Due {
    fn after(time: Timestamp) -> Self {
        Self(Timestamp((time.0 - time.0 % COHORT_MILLIS).saturating_add(COHORT_MILLIS)))
    }
}

impl Hash for RequestIds {
    /// The rest is for finding and saving them.
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.cohorts.sorted().for_each(|(due, it)| (due, it.until, &it.answers).hash(state));
    }
}

impl RequestIds {
    pub fn new(window: Duration) -> Self {
        let (cohorts, dues, chosen, hasher, grown, tombstones) = Default::default();
        Self { window, cohorts, dues, chosen, hasher, len: 0, bytes: 0, grown, tombstones }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn repeat(&self, id: &RequestIdPart, now: Timestamp) -> Option<Duplicate> {
        match (self.answer(id), id.lifetime) {
            (Some(answer), _) if answer.fingerprint == id.fingerprint => {
                let verdict = postcard::from_bytes(&answer.verdict).expect("we encoded it");
                Some(Duplicate::Answered(verdict))
            }
            (Some(_), _) => Some(Duplicate::Reused),
            (None, IdLifetime::Minted { created } | IdLifetime::Lookup { created })
                if created + self.window < now =>
            {
                Some(Duplicate::TooOld)
            }
            (None, _) => None,
        }
    }

    pub fn remember(&mut self, id: &RequestIdPart, verdict: &FinalOutcome, stamp: TimeBounds) {
        assert!(self.answer(id).is_none(), "a request ID gets one verdict");
        let (due, until, is_chosen) = match id.lifetime {
            IdLifetime::Minted { created } | IdLifetime::Lookup { created } => {
                (Due::after(created + self.window), stamp.latest + self.window, false)
            }
            IdLifetime::Chosen { keep } => (Due::after(stamp.latest + keep), stamp.latest, true),
        };
        let verdict = pack(verdict);
        let answer = Answer { digest: id.digest, fingerprint: id.fingerprint, verdict };
        let cohort = self.insert(due, until, is_chosen, answer);
        if cohort.saved + 1 == cohort.answers.len() {
            self.grown.insert(due);
        }
    }

    /// The first cohort whose time has come.
    pub fn expired(&self, now: Timestamp) -> Option<Due> {
        self.dues.range(..=Due(now)).copied().find(|due| self.cohorts[due].until < now)
    }

    /// Forgets whole cohorts, until `budget` IDs are gone.
    pub fn expire(&mut self, now: Timestamp, budget: usize) {
        let enough = self.len.saturating_sub(budget);
        while self.len > enough
            && let Some(due) = self.expired(now)
        {
            self.grown.remove(&due);
            if self.remove(due).is_some_and(|cohort| cohort.saved > 0) {
                self.tombstones.push(due);
            }
        }
    }

    /// The next checkpoint starts from nothing.
    pub fn unsave(&mut self) {
        self.tombstones.clear();
        self.grown = self.dues.clone();
        self.cohorts.values_mut().for_each(|cohort| cohort.saved = 0);
    }

    pub fn unsaved(&self) -> usize {
        let grown = self.grown.iter().map(|due| &self.cohorts[due]);
        self.tombstones.len() + grown.map(|it| it.answers.len() - it.saved).sum::<usize>()
    }

    /// Gives `save` one change after another, until it returns false or none is left.
    pub fn save(&mut self, mut save: impl FnMut(UnsavedId) -> bool) {
        let mut has_room = true;
        while has_room && let Some(due) = self.tombstones.pop() {
            has_room = save(UnsavedId::Tombstone(due));
        }
        while has_room && let Some(&due) = self.grown.first() {
            let cohort = self.cohorts.get_mut(&due).expect("a grown cohort exists");
            while has_room && let Some(answer) = cohort.answers.get(cohort.saved).cloned() {
                let is_chosen = self.chosen.contains_key(&answer.digest);
                has_room = save(UnsavedId::Answer { due, until: cohort.until, is_chosen, answer });
                cohort.saved += 1;
            }
            if cohort.saved == cohort.answers.len() {
                self.grown.pop_first();
            }
        }
    }

    pub fn load(&mut self, change: UnsavedId) {
        match change {
            UnsavedId::Tombstone(due) => drop(self.remove(due)),
            UnsavedId::Answer { due, until, is_chosen, answer } => {
                self.insert(due, until, is_chosen, answer).saved += 1;
            }
        }
    }

    fn answer(&self, id: &RequestIdPart) -> Option<&Answer> {
        let due = match id.lifetime {
            IdLifetime::Minted { created } | IdLifetime::Lookup { created } => {
                Due::after(created + self.window)
            }
            IdLifetime::Chosen { .. } => *self.chosen.get(&id.digest)?,
        };
        let Cohort { answers, index, .. } = self.cohorts.get(&due)?;
        let is_it = |&at: &u32| answers[at as usize].digest == id.digest;
        index.find(self.hasher.hash_one(id.digest), is_it).map(|&at| &answers[at as usize])
    }

    fn insert(
        &mut self,
        due: Due,
        until: Timestamp,
        is_chosen: bool,
        answer: Answer,
    ) -> &mut Cohort {
        self.len += 1;
        self.bytes += answer.bytes();
        self.chosen.extend(is_chosen.then_some((answer.digest, due)));
        if !self.cohorts.contains_key(&due) {
            self.found(due);
        }
        let cohort = self.cohorts.get_mut(&due).expect("it has been founded");
        let Cohort { answers, index, .. } = cohort;
        // Doubling would leave a quarter of all this memory unused.
        if answers.len() == answers.capacity() {
            answers.reserve_exact(answers.len() / 4 + 2);
        }
        answers.push(answer);
        let hash = |&at: &u32| self.hasher.hash_one(answers[at as usize].digest);
        let at = answers.len() as u32 - 1;
        index.insert_unique(hash(&at), at, hash);
        cohort.until = cohort.until.max(until);
        cohort
    }

    /// Expects about as many IDs as the cohort before had, so that it seldom has to grow.
    fn found(&mut self, due: Due) {
        let before = Due(Timestamp(due.0.0.saturating_sub(COHORT_MILLIS)));
        let expected = self.cohorts.get(&before).map_or(0, |it| it.answers.len() * 9 / 8);
        let (answers, index) = (Vec::with_capacity(expected), HashTable::with_capacity(expected));
        self.cohorts.insert(due, Cohort { answers, index, ..Cohort::default() });
        self.dues.insert(due);
    }

    fn remove(&mut self, due: Due) -> Option<Cohort> {
        self.dues.remove(&due);
        let cohort = self.cohorts.remove(&due)?;
        self.len -= cohort.answers.len();
        self.bytes -= cohort.answers.iter().map(Answer::bytes).sum::<usize>();
        if !self.chosen.is_empty() {
            cohort.answers.iter().for_each(|answer| _ = self.chosen.remove(&answer.digest));
            self.chosen.shrink_to(4 * self.chosen.len());
        }
        Some(cohort)
    }
}

/// With no room to spare, for it is kept as long as its ID.
fn pack(verdict: &FinalOutcome) -> Packed {
    let mut inline = [0; INLINE_BYTES];
    match postcard::to_slice(verdict, &mut inline).map(|packed| packed.len()) {
        Ok(len) => Packed::from_buf_and_len(inline, len),
        Err(_) => Packed::from_slice(&postcard::to_stdvec(verdict).expect("memory has no limit")),
    }
}
