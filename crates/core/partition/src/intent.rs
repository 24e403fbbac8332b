//! Holds a batch's share on one partition until the batch is decided.
//!
//! - Only a command in this partition's log settles an intent. A timeout cannot: home may have
//!   committed just before it fell silent, and other partitions may already show that.
//! - A batch waits only for younger ones, and gives up before older ones. So no waits form a
//!   cycle, across all partitions, and the oldest batch always gets through.

use std::collections::BTreeSet;

use hashbrown::HashMap;
use kore_model::Timestamp;
use serde::{Deserialize, Serialize};

use crate::locks::{Lock, LockMode};
use crate::output::Outputs;
use crate::sub_batch::SubBatchRef;
use crate::{
    Attempt, ApplyOutput, Partition, ApplyPosition, Priority, PartResults, DecideResult, SubBatch,
    Unordered, Vote, rare,
};

/// A command takes out the intent that it works on, and puts it back if it is to last.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Intents {
    pub all: Unordered<HashMap<Attempt, Intent>>,
    /// Those that are [`IntentState::Queued`]. Nearly always there are none, and nothing need be woken.
    queued: BTreeSet<Attempt>,
}

#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub(crate) struct Intent {
    pub position: ApplyPosition,
    pub since: Timestamp,
    pub priority: Priority,
    pub sub_batch: SubBatch,
    pub state: IntentState,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum IntentState {
    /// Behind younger batches, for at least one lock.
    Queued,
    /// At home: out of the queue, and waiting for its Decide to come again.
    Reserved,
    /// Has voted so, and holds what the vote promises.
    Voted(Vote),
    /// Applied, with these offsets. It holds only what must stay closed.
    Applied(PartResults),
}

/// What a share may do about the locks that it needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WaitDie {
    Proceed,
    Wait,
    Die,
}

impl Intents {
    pub fn get(&self, attempt: Attempt) -> Option<&Intent> {
        self.all.get(&attempt)
    }

    pub fn put(&mut self, attempt: Attempt, intent: Intent) {
        if matches!(intent.state, IntentState::Queued) {
            self.queued.insert(attempt);
        }
        let old = self.all.insert(attempt, intent);
        assert!(old.is_none(), "{attempt} has one intent here at a time");
    }

    pub fn take(&mut self, attempt: Attempt) -> Option<Intent> {
        self.queued.remove(&attempt);
        self.all.remove(&attempt)
    }
}

impl Partition {
    pub(crate) fn wait_die(
        &self,
        attempt: Attempt,
        priority: Priority,
        sub_batch: &SubBatchRef,
    ) -> WaitDie {
        let mut action = WaitDie::Proceed;
        for lock in sub_batch.locks() {
            for blocker in self.locks.blockers(attempt, lock) {
                // An equal is an earlier attempt of the same batch, already given up.
                if self.intents.all[&blocker].priority < priority {
                    return WaitDie::Die;
                }
                action = WaitDie::Wait;
            }
        }
        action
    }

    /// Makes an intent, at the back of each of its queues.
    pub(crate) fn enqueue(
        &mut self,
        attempt: Attempt,
        priority: Priority,
        sub_batch: &SubBatchRef,
    ) -> Intent {
        sub_batch.locks().for_each(|lock| self.locks.enqueue(attempt, lock));
        let (position, since) = (self.next_position(), self.time_bounds.earliest);
        Intent {
            position,
            since,
            priority,
            sub_batch: sub_batch.to_shared(),
            state: IntentState::Queued,
        }
    }

    /// Once the share is applied, opens all but what it put or deleted, and its ID.
    pub(crate) fn hold_write_locks(
        &mut self,
        attempt: Attempt,
        intent: Intent,
        offsets: PartResults,
    ) {
        let locks = intent.sub_batch.open().locks();
        self.unlock(attempt, locks.filter(|lock| lock.mode != LockMode::Replace));
        self.intents.put(attempt, Intent { state: IntentState::Applied(offsets), ..intent });
    }

    pub(crate) fn release(&mut self, attempt: Attempt) {
        if let Some(intent) = self.intents.take(attempt) {
            self.unlock(attempt, intent.sub_batch.open().locks());
        }
    }

    pub(crate) fn unlock(&mut self, attempt: Attempt, locks: impl IntoIterator<Item = Lock>) {
        for lock in locks {
            self.locks.release(attempt, lock);
            if self.has_queue() {
                let left = self.locks.queue(lock.target).iter().map(|(other, _)| *other);
                self.wake_candidates
                    .extend(left.filter(|other| self.intents.queued.contains(other)));
            }
        }
    }

    /// Lets the queued go on if the last command made way for them.
    pub(crate) fn wake_queued(&mut self, out: &mut Outputs) {
        while let Some(attempt) = self.wake_candidates.pop_first() {
            let is_clear = |intent: &&Intent| {
                intent.state == IntentState::Queued
                    && self.wait_die(attempt, intent.priority, &intent.sub_batch.open())
                        == WaitDie::Proceed
            };
            if self.intents.get(attempt).filter(is_clear).is_none() {
                continue;
            }
            let intent = self.intents.take(attempt).expect("it is there");
            if attempt.home == self.id {
                rare!("a queued home entry got its locks");
                self.intents.put(attempt, Intent { state: IntentState::Reserved, ..intent });
                out.push(ApplyOutput::Decided { attempt, result: DecideResult::Reserved });
            } else {
                rare!("a queued prepare got its locks");
                let vote = self.vote(attempt, intent.clone(), &intent.sub_batch.open());
                out.push(ApplyOutput::Prepared { attempt, vote: Some(vote) });
            }
        }
    }

    /// The intents made by `position` that wait for word from their home.
    pub fn unresolved_intents(
        &self,
        up_to: ApplyPosition,
    ) -> impl Iterator<Item = (Attempt, ApplyPosition)> {
        // Home's own closed share is opened by its record's Complete, not by a Resolve.
        let is_completed_by_record = |attempt: &Attempt, intent: &Intent| {
            attempt.home == self.id && matches!(intent.state, IntentState::Applied(_))
        };
        self.intents
            .all
            .sorted()
            .filter(move |(attempt, intent)| {
                intent.position <= up_to && !is_completed_by_record(attempt, intent)
            })
            .map(|(attempt, intent)| (attempt, intent.position))
    }

    /// Whether any intent waits for another's locks.
    pub fn has_queue(&self) -> bool {
        !self.intents.queued.is_empty()
    }

    pub fn has_intent(&self, attempt: Attempt) -> bool {
        self.intents.all.contains_key(&attempt)
    }
}
