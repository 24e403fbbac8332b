//! Intents: sub-batches that hold locks on a Raft group, or wait for them, until their batch is
//! decided.
//!
//! - Only a command in this group's log resolves an intent. A timeout cannot, because home may
//!   have committed just before it went down, and other groups may already show that.
//! - Conflicts are settled by wait-die: an older batch waits for a younger one, and a younger one
//!   aborts its attempt and retries. So waits never form a cycle, even across groups, and the
//!   oldest batch always makes progress.
//! - Every lock belongs to an intent.

use std::collections::BTreeSet;

use kore_model::Timestamp;
use serde::{Deserialize, Serialize};

use crate::locks::Lock;
use crate::output::Outputs;
use crate::slab_map::SlabMap;
use crate::sub_batch::SubBatchRef;
use crate::{
    ApplyOutput, ApplyPosition, Attempt, DecideResult, PartResults, Priority, RaftGroupState,
    SubBatch, Vote, rare,
};

/// A Raft group's intents. A command takes out the one that it works on, and puts it back if it is
/// to remain.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Intents {
    pub all: SlabMap<Attempt, Intent>,
    /// The intents that are [`IntentState::Queued`]. There are nearly always none, and then
    /// releasing a lock has nobody to wake.
    queued: BTreeSet<Attempt>,
    /// The size of the values that they have read.
    read_bytes: usize,
    /// How many have a [`Intent::ttl_start`]. While none has, a Resolve needs no look-up to learn that.
    with_ttl: usize,
}

/// One attempt's sub-batch on this Raft group, from its Prepare until its Resolve.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub(crate) struct Intent {
    pub position: ApplyPosition,
    /// When the intent was made, for reporting its age.
    pub since: Timestamp,
    pub priority: Priority,
    pub sub_batch: SubBatch,
    pub state: IntentState,
    /// When the TTLs of its puts [begin](crate::ttl_start), unless they begin as they are applied.
    /// It is an item of its own in a checkpoint.
    #[serde(skip)]
    pub ttl_start: Option<Timestamp>,
}

/// How far an intent has got.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum IntentState {
    /// It waits behind younger batches for at least one lock.
    Queued,
    /// At home: it has got its locks, and waits for its Decide to be proposed again.
    Reserved,
    /// It has cast this vote, and holds the locks that the vote needs.
    Voted(Vote),
    /// It has been applied, and its events have these offsets. It keeps only the locks of
    /// its keys, its conditions and its request ID.
    Applied(PartResults),
}

/// What the wait-die rule tells a sub-batch to do about the locks that it needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WaitDie {
    /// Nothing conflicts with it.
    Proceed,
    /// Only younger batches conflict with it, so it queues behind them.
    Wait,
    /// An older batch conflicts with it, so its attempt aborts.
    Die,
}

impl Intent {
    fn read_bytes(&self) -> usize {
        match &self.state {
            IntentState::Voted(Vote::Yes { results, .. }) => results.read_bytes(),
            _ => 0,
        }
    }
}

impl Intents {
    pub fn get(&self, attempt: Attempt) -> Option<&Intent> {
        self.all.get(&attempt)
    }

    pub fn has_ttl(&self, attempt: Attempt) -> bool {
        self.with_ttl > 0 && self.get(attempt).is_some_and(|intent| intent.ttl_start.is_some())
    }

    #[inline]
    pub fn put(&mut self, attempt: Attempt, intent: Intent) {
        if matches!(intent.state, IntentState::Queued) {
            self.queued.insert(attempt);
        }
        self.read_bytes += intent.read_bytes();
        self.with_ttl += usize::from(intent.ttl_start.is_some());
        let old = self.all.insert_new(attempt, || intent);
        assert!(old.is_none(), "{attempt} has one intent here at a time");
    }

    pub fn take(&mut self, attempt: Attempt) -> Option<Intent> {
        self.take_if(attempt, |_| true)
    }

    #[inline]
    pub fn take_if(
        &mut self,
        attempt: Attempt,
        is_wanted: impl FnOnce(&Intent) -> bool,
    ) -> Option<Intent> {
        self.all.remove_if(&attempt, |intent| {
            let is_wanted = is_wanted(intent);
            if is_wanted {
                if matches!(intent.state, IntentState::Queued) {
                    self.queued.remove(&attempt);
                }
                self.read_bytes -= intent.read_bytes();
                self.with_ttl -= usize::from(intent.ttl_start.is_some());
            }
            is_wanted
        })
    }
}

impl RaftGroupState {
    pub(crate) fn wait_die(
        &self,
        attempt: Attempt,
        priority: Priority,
        sub_batch: &SubBatchRef,
    ) -> WaitDie {
        let mut action = WaitDie::Proceed;
        for lock in sub_batch.locks() {
            for blocker in self.locks.blockers(attempt, lock) {
                // An equal priority is an earlier attempt of the same batch, which is being
                // aborted.
                if self.intents.all[&blocker].priority < priority {
                    return WaitDie::Die;
                }
                action = WaitDie::Wait;
            }
        }
        action
    }

    /// Whether the sub-batch would lose a lock conflict now, to a batch for which `stays` holds. A
    /// leader uses this to spare the log a command that could only abort the attempt.
    pub fn would_die(
        &self,
        attempt: Attempt,
        priority: Priority,
        sub_batch: &SubBatch,
        stays: impl Fn(Attempt) -> bool,
    ) -> bool {
        if self.locks.is_empty() {
            return false;
        }
        let sub_batch = sub_batch.open();
        let mut blockers = sub_batch.locks().flat_map(|it| self.locks.blockers(attempt, it));
        blockers.any(|blocker| self.intents.all[&blocker].priority < priority && stays(blocker))
            // Rule 4: a retry is told its outcome, whatever is locked.
            && sub_batch.id().is_none_or(|id| self.duplicate(&id).is_none())
    }

    /// The size of the values that the intents have read, and keep.
    pub fn intents_read_bytes(&self) -> usize {
        self.intents.read_bytes
    }

    /// The size of the values that the sub-batch would read now, and that its intent would keep. It
    /// is `None` if the sub-batch would read nothing whatever the rows were.
    pub fn bytes_to_read(&self, sub_batch: &SubBatch) -> Option<usize> {
        let (sub_batch, mut bytes) = (sub_batch.open(), None);
        sub_batch.for_each_part(
            #[inline(always)]
            |_, part| {
                if let crate::BatchPart::Read(key) = *part
                    && bytes <= Some(sub_batch.read_bytes_max())
                {
                    *bytes.get_or_insert(0) += self.row(key).map_or(0, |row| row.value.len());
                }
            },
        );
        // Rule 4: a retry reads nothing, and is told its outcome.
        bytes.filter(|_| sub_batch.id().is_none_or(|id| self.duplicate(&id).is_none()))
    }

    /// Creates an intent, and adds it to the back of the queue of each lock that it needs.
    #[inline(always)]
    pub(crate) fn enqueue(
        &mut self,
        attempt: Attempt,
        priority: Priority,
        sub_batch: &SubBatchRef,
    ) -> Intent {
        sub_batch.locks().for_each(|lock| self.locks.enqueue(attempt, lock));
        let (position, since) = (self.next_position(), self.time_bounds.earliest);
        self.tears.on_intent(attempt, position);
        Intent {
            position,
            since,
            priority,
            sub_batch: sub_batch.to_shared(),
            state: IntentState::Queued,
            ttl_start: None,
        }
    }

    /// Rule 6: after the sub-batch is applied, releases all its locks but those on the request ID
    /// and on what it wrote, read or checked.
    pub(crate) fn hold_write_locks(
        &mut self,
        attempt: Attempt,
        intent: Intent,
        offsets: PartResults,
    ) {
        let locks = intent.sub_batch.open().locks();
        self.unlock(attempt, locks.filter(|lock| !lock.mode.is_held()));
        self.intents.put(attempt, Intent { state: IntentState::Applied(offsets), ..intent });
    }

    /// Drops the attempt's intent, if it has one, and releases its locks.
    pub(crate) fn release(&mut self, attempt: Attempt) {
        if let Some(intent) = self.intents.take(attempt) {
            self.unlock(attempt, intent.sub_batch.open().locks());
        }
    }

    /// Releases the locks, and notes the queued intents that may now be able to proceed.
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

    /// Lets queued intents proceed if the last command released the locks that they waited for.
    #[cold]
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
                rare!("a queued Decide got its locks");
                self.intents.put(attempt, Intent { state: IntentState::Reserved, ..intent });
                out.push(ApplyOutput::Decided { attempt, result: DecideResult::Reserved });
            } else {
                rare!("a queued prepare got its locks");
                let sub_batch = &intent.sub_batch.open();
                let evaluated = match sub_batch.id().and_then(|id| self.judge_id(&id)) {
                    Some(duplicate) => Err(duplicate.into()),
                    None => self.evaluate(attempt, sub_batch, &self.precheck(sub_batch)),
                };
                let vote = self.vote(attempt, intent.clone(), sub_batch, evaluated);
                out.push(ApplyOutput::Prepared { attempt, vote: Some(vote) });
            }
        }
    }

    /// The intents made at or before `up_to` that wait for a Resolve from their home.
    pub fn unresolved_intents(
        &self,
        up_to: ApplyPosition,
    ) -> impl Iterator<Item = (Attempt, ApplyPosition)> {
        // Home's own decided intent is released by a Complete, not by a Resolve.
        let is_completed_by_record = |attempt: &Attempt, intent: &Intent| {
            attempt.home == self.id
                && matches!(intent.state, IntentState::Voted(_) | IntentState::Applied(_))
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
        self.intents.get(attempt).is_some()
    }

    pub fn intent_count(&self) -> usize {
        self.intents.all.len()
    }
}
