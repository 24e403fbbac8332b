//! Intents: sub-batches that hold locks on a Raft group, or wait for them, until their batch is
//! decided.
//!
//! - Only a command in this group's log resolves an intent. A timeout cannot, because home may
//!   have committed just before it went down, and other groups may already show that.
//! - Conflicts are settled by wait-die: an older batch waits for a younger one, and a younger one
//!   aborts its attempt and retries. So waits never form a cycle, even across groups, and the
//!   oldest batch always makes progress.
//! - Every lock belongs to an intent.

use itertools::Itertools;
use kore_model::Timestamp;
use serde::{Deserialize, Serialize};

use crate::intent_ring::IntentId;
use crate::locks::Lock;
use crate::output::Outputs;
use crate::sub_batch::{Kinds, SubBatchRef};
use crate::{
    ApplyOutput, ApplyPosition, Attempt, DecideResult, PartResults, Priority, RaftGroupState,
    ResolveCommand, SubBatch, Vote, rare,
};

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
    /// Rule 3: a Resolve that has a position is only for the intent that was made there.
    #[inline(always)]
    pub fn is_named_by(&self, resolve: &ResolveCommand) -> bool {
        resolve.position.is_none_or(|position| position == self.position)
    }

    /// Whether it is named by the Resolve, has voted for the batch, and is not yet applied.
    #[inline(always)]
    pub fn has_voted_for(&self, resolve: &ResolveCommand) -> bool {
        self.is_named_by(resolve) && matches!(self.state, IntentState::Voted(Vote::Yes { .. }))
    }

    /// Its vote, if it has cast one and is not yet applied.
    #[inline(always)]
    pub fn pending_vote(&self) -> Option<&Vote> {
        if let IntentState::Voted(vote) = &self.state { Some(vote) } else { None }
    }
}

impl IntentState {
    /// Drops it. With plain results, that takes a third of the instructions that the derived code does.
    #[inline(always)]
    pub fn discard(self) {
        if let Self::Voted(Vote::Yes { results, .. }) = self {
            results.discard();
        }
    }
}

impl RaftGroupState {
    /// `own` is the attempt's intent, if it has one.
    #[inline(never)]
    pub(crate) fn wait_die(
        &self,
        own: Option<IntentId>,
        priority: &Priority,
        sub_batch: &SubBatchRef,
    ) -> WaitDie {
        if sub_batch.id_lock().is_some_and(|lock| self.intents.is_locked(lock.target)) {
            return self.settle_conflicts(own, priority, sub_batch);
        }
        for lock in sub_batch.stored_locks() {
            if self.intents.is_locked(lock.target) {
                return self.settle_conflicts(own, priority, sub_batch);
            }
        }
        WaitDie::Proceed
    }

    #[cold]
    #[inline(never)]
    fn settle_conflicts(
        &self,
        own: Option<IntentId>,
        priority: &Priority,
        sub_batch: &SubBatchRef,
    ) -> WaitDie {
        let mut action = WaitDie::Proceed;
        for blocker in self.blockers(own, sub_batch) {
            // An equal priority is an earlier attempt of the same batch, which is being aborted.
            if self.intents[blocker].priority < *priority {
                return WaitDie::Die;
            }
            action = WaitDie::Wait;
        }
        action
    }

    /// The intents ahead of `own` in the sub-batch's queues whose locks conflict with its own. If it
    /// is not in a queue, all are ahead of it.
    fn blockers(
        &self,
        own: Option<IntentId>,
        sub_batch: &SubBatchRef,
    ) -> impl Iterator<Item = IntentId> {
        sub_batch.locks().flat_map(move |lock| {
            let ahead = self.intents.queue(lock.target).take_while(move |(id, _)| Some(*id) != own);
            ahead.filter(move |(_, mode)| mode.conflicts_with(lock.mode)).map(|(id, _)| id)
        })
    }

    /// Whether the sub-batch would lose a lock conflict now, to a batch for which `stays` holds. A
    /// leader uses this to spare the log a command that could only abort the attempt.
    pub fn would_die(
        &self,
        attempt: Attempt,
        priority: Priority,
        sub_batch: &SubBatchRef,
        stays: impl Fn(Attempt) -> bool,
    ) -> bool {
        let is_older = |id| self.intents[id].priority < priority && stays(self.intents.attempt(id));
        self.blockers(self.intents.find(attempt), sub_batch).any(is_older)
            // Rule 4: a retry is told its outcome, whatever is locked.
            && sub_batch.id().is_none_or(|id| self.duplicate(&id).is_none())
    }

    /// The size of the values that the intents have read, and keep.
    pub fn intents_read_bytes(&self) -> usize {
        self.intents.read_bytes()
    }

    /// The size of the values that the sub-batch would read now, and that its intent would keep. It
    /// is `None` if the sub-batch would read nothing whatever the rows were.
    pub fn bytes_to_read(&self, sub_batch: &SubBatchRef) -> Option<usize> {
        let mut bytes = 0;
        if !sub_batch.kinds().contains(Kinds::READ) {
            return None;
        }
        for op in sub_batch.ops().filter(|op| op.is(Kinds::READ)) {
            if bytes <= sub_batch.read_bytes_max() {
                bytes += self.row(op.key()).map_or(0, |row| row.value.len());
            }
        }
        // Rule 4: a retry reads nothing, and is told its outcome.
        sub_batch.id().is_none_or(|id| self.duplicate(&id).is_none()).then_some(bytes)
    }

    /// Gives the attempt's new intent its position.
    #[inline(always)]
    pub(crate) fn position_for(&mut self, attempt: Attempt) -> ApplyPosition {
        let position = self.next_position();
        self.tears.on_intent(attempt, position);
        position
    }

    /// Puts a new intent at the back of the queue of each lock that it needs.
    #[inline(never)]
    pub(crate) fn lock_all(&mut self, id: IntentId, sub_batch: &SubBatchRef) {
        if let Some(lock) = sub_batch.id_lock() {
            self.intents.lock(id, lock);
        }
        for lock in sub_batch.stored_locks() {
            self.intents.lock(id, lock);
        }
    }

    /// Adds an intent that has yet to vote.
    #[inline(never)]
    pub(crate) fn enqueue(
        &mut self,
        (attempt, position): (Attempt, ApplyPosition),
        priority: Priority,
        ttl_start: Option<Timestamp>,
        sub_batch: &SubBatchRef,
    ) -> IntentId {
        let (since, shared) = (self.time_bounds.earliest, sub_batch.to_shared());
        let state = IntentState::Queued;
        let intent = Intent { position, since, priority, sub_batch: shared, state, ttl_start };
        let id = self.intents.push(attempt, intent);
        self.lock_all(id, sub_batch);
        id
    }

    /// Rule 6: after the sub-batch is applied, releases all its locks but those on the request ID
    /// and on what it wrote, read or checked.
    pub(crate) fn hold_write_locks(
        &mut self,
        id: IntentId,
        sub_batch: &SubBatchRef,
        offsets: PartResults,
    ) {
        self.unlock(id, sub_batch.locks().filter(|lock| !lock.mode.is_held()));
        self.intents.set_state(id, IntentState::Applied(offsets));
    }

    /// Drops the intent, and releases its locks.
    #[inline(never)]
    pub(crate) fn release(&mut self, id: IntentId) -> Intent {
        let intent = self.intents.take(id);
        self.unlock_all(id, &intent.sub_batch.open());
        intent
    }

    #[inline(never)]
    pub(crate) fn unlock_all(&mut self, id: IntentId, sub_batch: &SubBatchRef) {
        self.unlock(id, sub_batch.id_lock());
        self.unlock(id, sub_batch.stored_locks());
    }

    /// Releases the locks, and notes the queued intents that may now be able to proceed.
    #[inline(always)]
    pub(crate) fn unlock(&mut self, id: IntentId, locks: impl IntoIterator<Item = Lock>) {
        for lock in locks {
            if self.intents.unlock(id, lock) && self.has_queue() {
                self.note_waiters(id, lock);
            }
        }
    }

    #[cold]
    fn note_waiters(&mut self, unlocked: IntentId, lock: Lock) {
        let others = self.intents.queue(lock.target).map(|(id, _)| id).filter(|&id| id != unlocked);
        let queued = others.filter(|&id| self.intents[id].state == IntentState::Queued);
        self.wake_candidates.extend(queued.map(|id| self.intents.attempt(id)));
    }

    /// Lets queued intents proceed if the last command released the locks that they waited for.
    #[cold]
    pub(crate) fn wake_queued(&mut self, out: &mut Outputs) {
        while let Some(attempt) = self.wake_candidates.pop_first() {
            let is_queued = |&id: &IntentId| self.intents[id].state == IntentState::Queued;
            let Some(id) = self.intents.find(attempt).filter(is_queued) else { continue };
            let Intent { priority, sub_batch, .. } = self.intents[id].clone();
            let sub_batch = &sub_batch.open();
            if self.wait_die(Some(id), &priority, sub_batch) != WaitDie::Proceed {
                continue;
            }
            if attempt.home == self.id {
                rare!("a queued Decide got its locks");
                self.intents.set_state(id, IntentState::Reserved);
                out.push(ApplyOutput::Decided { attempt, result: DecideResult::Reserved });
            } else {
                rare!("a queued prepare got its locks");
                let request_id = sub_batch.id();
                let evaluated = match request_id.and_then(|id| self.judge_id(&id)) {
                    Some(duplicate) => Err(duplicate.into()),
                    None => self.evaluate(request_id.as_ref(), sub_batch, self.precheck(sub_batch)),
                };
                let vote = match evaluated {
                    Ok(results) => self.vote_after_waiting(id, results),
                    Err(error) => self.vote_against(id, sub_batch, error),
                };
                out.push(ApplyOutput::Prepared { attempt, vote: Some(vote) });
            }
        }
    }

    /// No intent below this position is left, and none will be made. So every Resolve that commits
    /// one of those has been applied.
    #[inline]
    pub fn lowest_open_position(&self) -> ApplyPosition {
        let oldest = self.intents.values().next();
        oldest.map_or(ApplyPosition(self.position.0 + 1), |intent| intent.position)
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
        let old = self.intents.iter().take_while(|(_, intent)| intent.position <= up_to);
        let unresolved = old.filter(|(attempt, intent)| !is_completed_by_record(attempt, intent));
        unresolved.map(|(attempt, intent)| (attempt, intent.position)).sorted_unstable()
    }

    /// Whether any intent waits for another's locks.
    pub fn has_queue(&self) -> bool {
        self.intents.has_queue()
    }

    pub fn has_intent(&self, attempt: Attempt) -> bool {
        self.intents.find(attempt).is_some()
    }

    pub fn intent_count(&self) -> usize {
        self.intents.len()
    }
}
