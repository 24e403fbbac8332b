//! Holds a batch's share on one partition until the batch is decided.
//!
//! - Only a command in this partition's log settles an intent. A timeout cannot: home may have
//!   committed just before it fell silent, and other partitions may already show that.
//! - A batch waits only for younger ones, and gives up before older ones. So no waits form a
//!   cycle, across all partitions, and the oldest batch always gets through.

use std::sync::Arc;

use kore_model::Timestamp;

use crate::locks::{Lock, Mode};
use crate::{Attempt, Output, Partition, Position, Priority, Results, Ruling, Share, Vote, rare};

#[derive(Clone, Debug)]
pub(crate) struct Intent {
    pub position: Position,
    pub since: Timestamp,
    pub priority: Priority,
    pub share: Arc<Share>,
    pub state: State,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum State {
    /// Behind younger batches, for at least one lock.
    Queued,
    /// At home: out of the queue, and waiting for its Decide to come again.
    Reserved,
    /// Has voted so, and holds what the vote promises.
    Voted(Vote),
    /// Applied, with these offsets. It holds only what must stay closed.
    Placed(Results),
}

/// What a share may do about the locks that it needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Turn {
    Go,
    Wait,
    Die,
}

impl Partition {
    pub(crate) fn turn(&self, attempt: Attempt, priority: Priority, share: &Share) -> Turn {
        if self.locks.is_empty() {
            return Turn::Go;
        }
        let mut turn = Turn::Go;
        for blocker in share.locks().flat_map(|lock| self.locks.blockers(attempt, lock)) {
            // An equal is an earlier attempt of the same batch, already given up.
            if self.intents[&blocker].priority < priority {
                return Turn::Die;
            }
            turn = Turn::Wait;
        }
        turn
    }

    /// Makes an intent, at the back of each of its queues.
    pub(crate) fn enqueue(&mut self, attempt: Attempt, priority: Priority, share: Arc<Share>) {
        share.locks().for_each(|lock| self.locks.enqueue(attempt, lock));
        let (position, since) = (self.advance(), self.stamp.earliest);
        let intent = Intent { position, since, priority, share, state: State::Queued };
        let old = self.intents.insert(attempt, intent);
        assert!(old.is_none(), "{attempt} has one intent here at a time");
    }

    /// Once the share is applied, opens all but what it put or deleted, and its ID.
    pub(crate) fn keep_closed(&mut self, attempt: Attempt, placed: Results) {
        let intent = self.intent_mut(attempt);
        intent.state = State::Placed(placed);
        let share = Arc::clone(&intent.share);
        self.unlock(attempt, share.locks().filter(|lock| lock.mode != Mode::Replace));
    }

    pub(crate) fn release(&mut self, attempt: Attempt) -> Option<Intent> {
        let intent = self.intents.remove(&attempt)?;
        self.unlock(attempt, intent.share.locks());
        Some(intent)
    }

    pub(crate) fn unlock(&mut self, attempt: Attempt, locks: impl Iterator<Item = Lock>) {
        for lock in locks {
            let left = self.locks.release(attempt, lock).iter().map(|(other, _)| *other);
            let queued = |other: &Attempt| {
                self.intents.get(other).is_some_and(|intent| intent.state == State::Queued)
            };
            self.stirred.extend(left.filter(queued));
        }
    }

    /// Lets the queued go on if the last command made way for them.
    pub(crate) fn wake(&mut self, out: &mut Vec<Output>) {
        while let Some(attempt) = self.stirred.pop_first() {
            let Some(intent) = self.intents.get(&attempt) else { continue };
            let clear = self.turn(attempt, intent.priority, &intent.share) == Turn::Go;
            if intent.state != State::Queued || !clear {
                continue;
            }
            if attempt.home == self.id {
                rare!("a queued home entry got its locks");
                self.intent_mut(attempt).state = State::Reserved;
                out.push(Output::Ruled { attempt, ruling: Ruling::Reserved });
            } else {
                rare!("a queued prepare got its locks");
                out.push(Output::Prepared { attempt, vote: Some(self.vote(attempt)) });
            }
        }
    }

    pub(crate) fn intent_mut(&mut self, attempt: Attempt) -> &mut Intent {
        self.intents.get_mut(&attempt).expect("the attempt has an intent")
    }

    /// The intents made by `position` that wait for word from their home.
    pub fn unsettled(&self, by: Position) -> impl Iterator<Item = (Attempt, Position)> {
        // Home's own closed share is opened by its record's Complete, not by a Resolve.
        let by_record = |attempt: &Attempt, intent: &Intent| {
            attempt.home == self.id && matches!(intent.state, State::Placed(_))
        };
        self.intents
            .iter()
            .filter(move |(attempt, intent)| intent.position <= by && !by_record(attempt, intent))
            .map(|(&attempt, intent)| (attempt, intent.position))
    }

    pub fn has_intent(&self, attempt: Attempt) -> bool {
        self.intents.contains_key(&attempt)
    }
}
