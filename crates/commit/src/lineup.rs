//! Knowing an event's offset before its batch is concluded.
//!
//! Recovery publishes the staged batches that committed in the order of their attempts, before any
//! other event. So a leader can tell a batch its offsets once all those staged before it have
//! committed too, provided that nothing else which moves offsets is on its way through the log.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kore_model::{Instant, StreamId};
use kore_partition::{Attempt, Share};

/// How long a batch may keep those behind it waiting. Then they overtake it, at a second round.
const PATIENCE: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Lineup {
    /// Staged with events and not concluded, each with when it may be overtaken.
    waiting: BTreeMap<Attempt, Instant>,
    /// Those of them whose votes are all in.
    ready: BTreeSet<Attempt>,
    /// Concluded in their turn, and not yet applied.
    ahead: VecDeque<(Attempt, Arc<Share>)>,
    events_ahead: BTreeMap<StreamId, u64>,
    /// Their commands, not yet applied, move offsets in a way that recovery would not.
    upsets: BTreeSet<Attempt>,
}

impl Lineup {
    /// Nobody waits for a contended batch: it may itself be waiting for their locks.
    pub fn join(&mut self, attempt: Attempt, is_contended: bool, now: Instant) {
        self.waiting.insert(attempt, if is_contended { now } else { now + PATIENCE });
    }

    pub fn make_ready(&mut self, attempt: Attempt) {
        self.ready.insert(attempt);
    }

    pub fn leave(&mut self, attempt: Attempt) -> bool {
        self.waiting.remove(&attempt).is_some()
    }

    pub fn upset(&mut self, attempt: Attempt) {
        self.upsets.insert(attempt);
    }

    pub fn is_upset(&self) -> bool {
        !self.upsets.is_empty()
    }

    /// The next batch to conclude, and whether it is its turn.
    pub fn next(&mut self, now: Instant) -> Option<(Attempt, bool)> {
        let ready = *self.ready.first()?;
        let (&first, &patience) = self.waiting.first_key_value()?;
        (ready == first || now >= patience).then(|| {
            self.ready.pop_first();
            self.waiting.remove(&ready);
            (ready, ready == first)
        })
    }

    pub fn events_ahead(&self, stream: StreamId) -> u64 {
        self.events_ahead.get(&stream).copied().unwrap_or(0)
    }

    pub fn go_ahead(&mut self, attempt: Attempt, share: Arc<Share>) {
        share
            .events
            .iter()
            .for_each(|(_, it)| *self.events_ahead.entry(it.stream).or_default() += 1);
        self.ahead.push_back((attempt, share));
    }

    pub fn applied(&mut self, attempt: Attempt) {
        self.upsets.remove(&attempt);
        if self.ahead.front().is_some_and(|(first, _)| *first == attempt) {
            let (_, share) = self.ahead.pop_front().expect("it is there");
            for (_, event) in &share.events {
                *self.events_ahead.entry(event.stream).or_default() -= 1;
            }
        }
    }
}
