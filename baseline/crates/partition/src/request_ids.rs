//! The verdicts of recent request IDs.
//!
//! A minted ID is forgotten only once the log's time has passed its creation by the window, and
//! from then on it is too old to run. So it is never applied twice, whatever the clocks do.

use std::collections::BTreeMap;
use std::time::Duration;

use hashbrown::HashMap;
use kore_model::{Timestamp, Verdict};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{IdLifetime, IdShare, Stamp};

/// Why a batch is not run.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Repeat {
    /// It was run before, with this result.
    Answered(Verdict),
    /// Another batch was run under its ID.
    Reused,
    /// It may have been run, and forgotten.
    TooOld,
}

#[derive(Clone, Debug)]
pub(crate) struct RequestIds {
    window: Duration,
    answers: HashMap<[u8; 16], Answer>,
    /// By the whole second from which they may be forgotten.
    expiries: BTreeMap<Timestamp, Vec<[u8; 16]>>,
}

#[derive(Clone, Debug)]
struct Answer {
    fingerprint: [u8; 8],
    /// Encoded, and inline for a batch of a few parts: there are millions of these.
    verdict: SmallVec<[u8; 24]>,
}

impl RequestIds {
    pub fn new(window: Duration) -> Self {
        Self { window, answers: HashMap::new(), expiries: BTreeMap::new() }
    }

    pub fn len(&self) -> usize {
        self.answers.len()
    }

    pub fn repeat(&self, id: &IdShare, now: Timestamp) -> Option<Repeat> {
        match (self.answers.get(&id.digest), id.lifetime) {
            (Some(answer), _) if answer.fingerprint == id.fingerprint => {
                let verdict = postcard::from_bytes(&answer.verdict).expect("we encoded it");
                Some(Repeat::Answered(verdict))
            }
            (Some(_), _) => Some(Repeat::Reused),
            (None, IdLifetime::Minted { created }) if created + self.window < now => {
                Some(Repeat::TooOld)
            }
            (None, _) => None,
        }
    }

    pub fn remember(&mut self, id: &IdShare, verdict: &Verdict, stamp: Stamp) {
        let until = match id.lifetime {
            IdLifetime::Minted { created } => created.max(stamp.latest) + self.window,
            IdLifetime::Chosen { keep } => stamp.latest + keep,
        };
        let next_second = Timestamp(until.0 - until.0 % 1000) + Duration::from_secs(1);
        self.expiries.entry(next_second).or_default().push(id.digest);
        let verdict = postcard::to_extend(verdict, SmallVec::new()).expect("memory has no limit");
        let old = self.answers.insert(id.digest, Answer { fingerprint: id.fingerprint, verdict });
        assert!(old.is_none(), "a request ID gets one verdict");
    }

    pub fn has_expired(&self, now: Timestamp) -> bool {
        self.expiries.first_key_value().is_some_and(|(&from, _)| from <= now)
    }

    /// Forgets at most `budget` IDs.
    pub fn expire(&mut self, now: Timestamp, mut budget: usize) {
        while budget > 0
            && let Some(mut due) = self.expiries.first_entry().filter(|due| *due.key() <= now)
        {
            let kept = due.get().len().saturating_sub(budget);
            for digest in due.get_mut().drain(kept..) {
                self.answers.remove(&digest);
                budget -= 1;
            }
            if kept == 0 {
                due.remove();
            }
        }
    }
}
