//! The batches that one leader coordinates during one term: those whose home is its own Raft group,
//! and those for which it is the remote coordinator of a hot home.
//!
//! A caller is told "not attempted" only if its batch's Decide can never commit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_model::{
    Instant, Layout, NodeId, NotAttempted, PartitionId, RaftGroupId, Response, Term, Timestamp,
    UnknownOutcome,
};
use kore_partition::{
    Attempt, CommitTime, DecideResult, Priority, SessionId, TxnRecord, Vote, rare,
};
use smallvec::SmallVec;

use crate::inflight::{InflightBatch, NextStep, redirect_to_home, response_to_duplicate};
use crate::resends::ResendPacer;
use crate::resolver::Resolver;
use crate::ring::{BatchRing, Slot};
use crate::session::Session;
use crate::{BatchPlan, TxnContext};

/// Admission control: the most batches, and bytes of batches, in flight. This is about 100 ms of
/// the hottest partition that we expect. Beyond either limit, a batch is refused as busy.
const INFLIGHT_MAX: usize = 8192;
const BYTES_MAX: usize = 32 << 20;
/// How long a Raft group counts as overdue, unless it votes. Stuck batches often reach their
/// deadlines together, and their successors must not then be taken for sound ones.
const OVERDUE_MEMORY: Duration = Duration::from_secs(1);
/// The largest batch. Its entry must fit in one message between nodes, with room to spare.
pub(crate) const BATCH_BYTES_MAX: usize = 28 << 20;
/// The most callers that may wait for one batch, each with its own copy.
const CALLERS_MAX: usize = 16;
pub(crate) const BUSY: Response =
    Response::NotAttempted(NotAttempted::Busy { retry_after: Duration::from_millis(20) });
pub(crate) const INTERRUPTED: Response = Response::Unknown(UnknownOutcome::Interrupted);
/// With this many batches backing off, an attempt that would lose a conflict at home is skipped. With
/// fewer it is quicker to let the log decide, because the lock may be about to go.
const CROWDED_BATCHES: usize = 16;
/// With fewer batches in flight than this, resends are too few to need pacing.
const PACED_BATCHES: usize = 16;

/// The coordinator's role in two-phase commit. `C` identifies a caller.
#[derive(Clone, Debug, Hash)]
pub(crate) struct Coordinator<C> {
    term: Term,
    last_sequence: u64,
    batches: BatchRing<C>,
    /// The attempts of the batches that are backing off after a conflict, oldest batch first.
    backing_off: BTreeMap<Priority, Attempt>,
    bytes: usize,
    /// What the batches of each of our own partitions count for, by its rank. Their reads are left out.
    shares: Vec<RaftGroupShare>,
    group: RaftGroupId,
    layout: Layout,
    /// The Raft groups whose votes have lately been overdue, and when that was last so.
    overdue_groups: BTreeMap<RaftGroupId, Instant>,
    resends: ResendPacer,
    /// The sessions with hot homes. They last for the whole term, because home relies on their
    /// serial numbers never starting again.
    sessions: BTreeMap<RaftGroupId, Session<C>>,
    /// The number of batches that wait or run in those sessions. `bytes` includes them.
    remote: usize,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
struct RaftGroupShare {
    batches: usize,
    bytes: usize,
}

/// A batch whose first attempt has not begun.
#[derive(Clone, Debug, Hash)]
pub(crate) struct Submission<C> {
    pub caller: C,
    pub plan: Box<BatchPlan>,
    pub arrived: Timestamp,
    pub deadline: Instant,
}

impl<C> Coordinator<C> {
    pub fn new(term: Term, group: RaftGroupId, layout: Layout) -> Self {
        Self {
            term,
            last_sequence: 0,
            batches: BatchRing::new(),
            backing_off: BTreeMap::new(),
            bytes: 0,
            shares: vec![RaftGroupShare::default(); layout.partitions_per_group()],
            group,
            layout,
            overdue_groups: BTreeMap::new(),
            resends: ResendPacer::default(),
            sessions: BTreeMap::new(),
            remote: 0,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The part of [`Self::bytes`] that has this partition as its home, if that is our own.
    pub fn bytes_of(&self, partition: PartitionId) -> usize {
        let is_own = self.layout.group_of(partition) == self.group;
        if is_own { self.shares[self.layout.rank(partition)].bytes } else { 0 }
    }

    /// Whether the partition has three times as much of the capacity as is free. It then gets no more, so
    /// that there is always room for the other partitions of its group.
    fn is_crowding(&self, partition: PartitionId) -> bool {
        self.shares.get(self.layout.rank(partition)).is_some_and(|share| {
            share.batches > 3 * INFLIGHT_MAX.saturating_sub(self.batches.len())
                || share.bytes > 3 * BYTES_MAX.saturating_sub(self.bytes)
        })
    }

    /// Batches for hot homes are left out, or a slow home would hold up this Raft group's own.
    pub fn own_batches(&self) -> usize {
        self.batches.len().saturating_sub(self.remote)
    }

    /// The sequence number of the next attempt to begin.
    pub fn next_sequence(&self) -> u64 {
        self.last_sequence + 1
    }

    pub fn is_running(&self, attempt: Attempt) -> bool {
        self.batches.find(attempt).is_some_and(|slot| !self.batches[slot].is_backing_off())
    }

    #[inline]
    pub fn submit(&mut self, submission: Submission<C>, cx: &mut TxnContext<C>) {
        let bytes = submission.plan.bytes;
        if let Err(why) =
            kore_model::limits::at_most("a batch's size in bytes", bytes, BATCH_BYTES_MAX)
        {
            return cx.reply(submission.caller, Response::NotAttempted(why.into()));
        }
        if submission.plan.home() != cx.state.id() {
            return self.submit_remote(submission, cx);
        }
        if let Some(duplicate) = submission.plan.id_at_home().and_then(|id| cx.state.duplicate(&id))
        {
            return cx.reply(submission.caller, response_to_duplicate(duplicate));
        }
        if let Some(copy) = self.inflight_copy(&submission.plan) {
            return self.join(copy, submission, cx);
        }
        let plan = &submission.plan;
        let is_shared = self.shares.len() > 1;
        if self.batches.len() >= INFLIGHT_MAX
            || self.bytes + plan.bytes > BYTES_MAX
            || is_shared && self.is_crowding(plan.home_partition)
        {
            return cx.reply(submission.caller, BUSY);
        }
        // Rule 12: half the capacity is reserved for batches that can finish. Otherwise another
        // Raft group's outage would fill it.
        if (self.batches.len() >= INFLIGHT_MAX / 2 || self.bytes >= BYTES_MAX / 2)
            && let Some(late) = self.overdue_participant(plan)
        {
            return cx.host.refuse(submission.caller, late);
        }
        self.bytes += plan.bytes;
        let share = &mut self.shares[self.layout.rank(plan.home_partition)];
        (share.batches, share.bytes) = (share.batches + 1, share.bytes + plan.bytes);
        self.start(submission, cx);
    }

    /// Queues a batch for a hot home. Such batches may take only a quarter of the capacity, so that
    /// they cannot crowd out this Raft group's own.
    fn submit_remote(&mut self, submission: Submission<C>, cx: &mut TxnContext<C>) {
        let Submission { plan, .. } = &submission;
        let home = plan.home();
        assert!(plan.can_be_coordinated_by(cx.state.id()), "the batch was routed by its plan");
        if self.remote >= INFLIGHT_MAX / 4 || self.bytes + plan.bytes > BYTES_MAX / 4 {
            return cx.reply(submission.caller, BUSY);
        }
        // As in `submit`, half of that is reserved for batches that can finish.
        if (self.remote >= INFLIGHT_MAX / 8 || self.bytes >= BYTES_MAX / 8)
            && let Some(late) = self.overdue_participant(plan)
        {
            return cx.host.refuse(submission.caller, late);
        }
        (self.remote, self.bytes) = (self.remote + 1, self.bytes + plan.bytes);
        let session = self.sessions.entry(home).or_insert_with(|| Session::new(home, cx.now));
        session.enqueue(submission, self.term, cx);
        self.admit(home, cx);
    }

    pub fn overdue_participant(&self, plan: &BatchPlan) -> Option<RaftGroupId> {
        if self.overdue_groups.is_empty() {
            return None;
        }
        plan.away.iter().map(|away| away.group).find(|it| self.overdue_groups.contains_key(it))
    }

    /// Starts as many of the session's batches as its window has room for.
    fn admit(&mut self, home: RaftGroupId, cx: &mut TxnContext<C>) {
        while let Some(submission) = self.session(home).admit(cx.now) {
            if let Some(copy) = self.inflight_copy(&submission.plan) {
                (self.remote, self.bytes) = (self.remote - 1, self.bytes - submission.plan.bytes);
                self.join(copy, submission, cx);
            } else {
                self.session(home).running += 1;
                self.start(submission, cx);
            }
        }
    }

    #[inline]
    fn inflight_copy(&self, plan: &BatchPlan) -> Option<Slot> {
        self.batches.find_copy(plan.id()?)
    }

    /// Adds the caller to a copy of its batch that is already in flight.
    #[cold]
    fn join(&mut self, copy: Slot, submission: Submission<C>, cx: &mut TxnContext<C>) {
        rare!("a copy joined its batch in flight");
        let callers = &mut self.batches[copy].callers;
        if callers.len() == CALLERS_MAX {
            cx.reply(submission.caller, BUSY);
        } else {
            callers.push((submission.caller, submission.deadline));
        }
    }

    fn start(&mut self, submission: Submission<C>, cx: &mut TxnContext<C>) {
        let Submission { caller, plan, arrived, deadline } = submission;
        let priority = Priority { arrived, first: self.next_attempt(plan.home(), cx) };
        let slot = self.batches.insert(InflightBatch::new(plan, priority, caller, deadline));
        self.begin(slot, cx);
    }

    /// Handles a home's answer to our [`crate::Message::Open`].
    pub fn on_opened(
        &mut self,
        home: RaftGroupId,
        term: Term,
        id: Option<SessionId>,
        window: u32,
        cx: &mut TxnContext<C>,
    ) {
        let Some(session) = self.sessions.get_mut(&home) else { return };
        let Some(id) = id else {
            let (count, bytes) = session.refuse_all(&redirect_to_home(home), cx);
            (self.remote, self.bytes) = (self.remote - count, self.bytes - bytes);
            return;
        };
        if session.open(term, id, window, cx.now) {
            rare!("a remote coordinator followed its home to a new term");
            let mut ended = Vec::new();
            self.batches.visit(|slot, batch| {
                ended.extend((batch.attempt.home == home).then(|| (slot, batch.end_session(cx))));
            });
            for (slot, next) in ended {
                self.take_step(slot, next, cx);
            }
        }
        self.admit(home, cx);
    }

    /// Asks for a new session, because home has said that the attempt's term is over.
    pub fn reopen(&mut self, attempt: Attempt, cx: &mut TxnContext<C>) {
        if attempt.is_remote() && self.batches.find(attempt).is_some() {
            self.sessions[&attempt.home].probe(self.term, false, cx);
        }
    }

    /// Handles a home's answer to our Decide.
    #[inline]
    pub fn on_remote_result(
        &mut self,
        attempt: Attempt,
        result: DecideResult,
        window: u32,
        committed: Option<CommitTime>,
        resolver: &mut Resolver,
        cx: &mut TxnContext<C>,
    ) {
        use DecideResult::{AwaitingOffsets, Queued, Reserved};
        let slot = self.batches.find(attempt).filter(|&slot| self.batches[slot].is_sent());
        let Some(slot) = slot.filter(|_| !matches!(result, AwaitingOffsets | Queued | Reserved))
        else {
            return;
        };
        let is_late = self.batches[slot].is_answer_late(cx.now, cx.host.disk_wait());
        let session = self.session(attempt.home);
        session.on_home_reply(window, cx.now);
        if !is_late {
            session.congestion.on_timely_answer(session.running, cx.now);
        }
        self.take_result(slot, result, committed, resolver, cx);
    }

    #[inline(always)]
    pub fn on_vote(
        &mut self,
        attempt: Attempt,
        from: RaftGroupId,
        vote: Vote,
        cx: &mut TxnContext<C>,
    ) {
        if !self.overdue_groups.is_empty() {
            self.overdue_groups.remove(&from);
        }
        self.resends.on_vote(from);
        let Some(slot) = self.batches.find(attempt) else { return };
        let (room, in_flight) = (BYTES_MAX - self.bytes, self.own_batches());
        let batch = &mut self.batches[slot];
        if let Some(wait) = batch.vote_wait(cx.now) {
            cx.host.on_vote(wait, in_flight);
        }
        let before = batch.read_bytes;
        let next = batch.on_vote(from, vote, room, cx);
        self.bytes += batch.read_bytes - before;
        self.take_step(slot, next, cx);
    }

    pub fn on_no_room(&mut self, attempt: Attempt, from: RaftGroupId, cx: &mut TxnContext<C>) {
        self.overdue_groups.remove(&from);
        if let Some(slot) = self.batches.find(attempt) {
            let next = self.batches[slot].on_no_room(from, cx);
            self.take_step(slot, next, cx);
        }
    }

    /// Handles the result of a Decide or a Complete in our own log, which may be of an earlier leader's attempt.
    pub fn on_decide_result(
        &mut self,
        attempt: Attempt,
        result: DecideResult,
        resolver: &mut Resolver,
        cx: &mut TxnContext<C>,
    ) {
        let (slot, is_final) =
            (self.batches.find(attempt), matches!(result, DecideResult::Final(_)));
        if matches!(result, DecideResult::AwaitingOffsets) || (is_final && slot.is_none()) {
            resolver.start(attempt, cx);
        }
        if let Some(slot) = slot {
            let committed = match self.batches[slot].is_awaiting_offsets() {
                true => cx.state.record(attempt).and_then(|record| record.committed),
                false => Some(cx.state.commit_time()),
            };
            self.take_result(slot, result, committed, resolver, cx);
        }
    }

    fn take_result(
        &mut self,
        slot: Slot,
        result: DecideResult,
        committed: Option<CommitTime>,
        resolver: &mut Resolver,
        cx: &mut TxnContext<C>,
    ) {
        let batch = &mut self.batches[slot];
        if let DecideResult::Final(outcome) = &result
            && !batch.plan.away.is_empty()
        {
            let record = TxnRecord::resolving(batch.participants(), outcome, committed);
            resolver.start_with(batch.attempt, record, |group| batch.plan.begins_ttl_at(group), cx);
        }
        match batch.on_decide_result(result, cx) {
            NextStep::Answer(response) => {
                self.answer(slot, response, cx);
                if !self.backing_off.is_empty() {
                    self.retry_oldest(cx);
                }
            }
            next => self.take_step(slot, next, cx),
        }
    }

    /// Ends the backoff of the oldest batch that has one. Such a batch is in no lock's queue, so new
    /// batches could otherwise overtake it for ever.
    fn retry_oldest(&mut self, cx: &mut TxnContext<C>) {
        if let Some((_, oldest)) = self.backing_off.pop_first() {
            let slot = self.batches.find(oldest).expect("the batch is in flight");
            self.take_step(slot, NextStep::Retry, cx);
        }
    }

    /// Handles deadlines, timeouts and resends, and sheds load.
    pub fn tick(&mut self, cx: &mut TxnContext<C>) {
        self.shed_lock_waiters(cx);
        let (now, mut steps) = (cx.now, Vec::new());
        self.overdue_groups.retain(|_, seen| now < *seen + OVERDUE_MEMORY);
        let disk_wait = cx.host.disk_wait();
        let has_few = self.batches.len() < PACED_BATCHES;
        self.batches.visit(|slot, batch| {
            self.overdue_groups.extend(batch.overdue(now).map(|late| (late, now)));
            if let Some(session) = self.sessions.get_mut(&batch.attempt.home) {
                session.running -= u32::from(batch.leave_window(now));
                if batch.is_answer_late(now, disk_wait) {
                    session.congestion.on_late_answer(session.running, now);
                }
            }
            if !batch.is_irrevocable() && batch.callers.iter().all(|(_, deadline)| *deadline <= now)
            {
                batch.abort_attempt(cx);
                let refusal = Response::NotAttempted(batch.blocked_reason());
                return steps.push((slot, NextStep::Answer(refusal)));
            }
            while let Some(late) = batch.callers.iter().position(|(_, deadline)| *deadline <= now) {
                cx.reply(
                    batch.callers.swap_remove(late).0,
                    Response::Unknown(UnknownOutcome::TimedOut),
                );
            }
            let sequence = batch.attempt.sequence;
            match batch.tick(|late| has_few || self.resends.take(late, sequence, now), cx) {
                NextStep::Continue => {}
                next => steps.push((slot, next)),
            }
        });
        self.resends.end_tick(now);
        for (slot, next) in steps {
            self.take_step(slot, next, cx);
        }
        self.batches.trim();
        for home in self.sessions.keys().copied().collect::<SmallVec<[_; 8]>>() {
            self.admit(home, cx);
            let term = self.term;
            let (count, bytes) = self.session(home).tick(term, cx);
            (self.remote, self.bytes) = (self.remote - count, self.bytes - bytes);
        }
    }

    /// Sheds the youngest batches that wait for locks, once those take a quarter of the capacity.
    /// Otherwise one key that stays locked through an outage would block all of this home's
    /// batches. The oldest stay, so a contended key still makes progress.
    fn shed_lock_waiters(&mut self, cx: &mut TxnContext<C>) {
        let exceeds_quarter =
            |batches, bytes| batches >= INFLIGHT_MAX / 4 || bytes >= BYTES_MAX / 4;
        if !exceeds_quarter(self.batches.len(), self.bytes) {
            return;
        }
        let (mut bytes, mut shed) = (0, Vec::new());
        for (older, slot) in self.oldest_first(InflightBatch::waits_for_lock).enumerate() {
            let batch = &self.batches[slot];
            if exceeds_quarter(older, bytes) {
                batch.abort_attempt(cx);
                shed.push(slot);
            }
            bytes += batch.plan.bytes + batch.read_bytes;
        }
        shed.into_iter().for_each(|slot| self.answer(slot, BUSY, cx));
    }

    fn oldest_first(
        &self,
        is_selected: impl Fn(&InflightBatch<C>) -> bool,
    ) -> std::vec::IntoIter<Slot> {
        let mut slots: Vec<_> =
            self.batches.slots().filter(|&it| is_selected(&self.batches[it])).collect();
        slots.sort_unstable_by_key(|&it| self.batches[it].priority);
        slots.into_iter()
    }

    /// Sheds the youngest batches that are stuck, so that the rest take about `room` bytes. The oldest
    /// always stays, and so shows when the outage is over.
    pub fn shed_stuck(&mut self, room: usize, cx: &mut TxnContext<C>) {
        let (mut bytes, mut shed) = (0, Vec::new());
        for slot in self.oldest_first(|it| it.is_stuck(cx.now)) {
            let batch = &self.batches[slot];
            if bytes > room {
                batch.abort_attempt(cx);
                shed.push((slot, batch.blocked_reason()));
            }
            bytes += batch.plan.bytes + batch.read_bytes;
        }
        for (slot, reason) in shed {
            self.answer(slot, Response::NotAttempted(reason), cx);
        }
    }

    pub fn on_leader_changes(&self, moved: &BTreeSet<RaftGroupId>, cx: &mut TxnContext<C>) {
        self.batches.slots().for_each(|slot| self.batches[slot].resend_prepares_to(moved, cx));
        for session in moved.iter().filter_map(|home| self.sessions.get(home)) {
            session.probe(self.term, false, cx);
        }
    }

    /// Answers every caller at the end of the term. A batch whose Decide may commit has an unknown
    /// outcome, and the rest were not attempted.
    pub fn resign(mut self, leader: Option<NodeId>, cx: &mut TxnContext<C>) {
        let not_leader = Response::NotAttempted(NotAttempted::not_leader(cx.state.id(), leader));
        for mut session in self.sessions.into_values() {
            session.refuse_all(&not_leader, cx);
        }
        self.batches.visit(|_, batch| {
            let response = if batch.is_irrevocable() {
                rare!("a leader resigned with a batch in its log");
                INTERRUPTED
            } else {
                batch.abort_attempt(cx);
                not_leader.clone()
            };
            reply_to_all(batch, response, cx);
        });
    }

    fn session(&mut self, home: RaftGroupId) -> &mut Session<C> {
        self.sessions.get_mut(&home).expect("a session lasts for the term")
    }

    fn next_attempt(&mut self, home: RaftGroupId, cx: &TxnContext<C>) -> Attempt {
        self.last_sequence += 1;
        let sequence = self.last_sequence;
        if home == cx.state.id() {
            Attempt { home, term: self.term, session: SessionId::HOME, sequence }
        } else {
            self.session(home).attempt(sequence)
        }
    }

    /// Begins the batch's new attempt.
    fn begin(&mut self, slot: Slot, cx: &mut TxnContext<C>) {
        let batch = &mut self.batches[slot];
        if self.backing_off.len() >= CROWDED_BATCHES && batch.would_die_at_home(cx) {
            let next = batch.skip(cx.now);
            self.take_step(slot, next, cx);
        } else {
            batch.begin(cx);
        }
    }

    /// Does what a batch has asked for.
    #[inline(always)]
    fn take_step(&mut self, slot: Slot, next: NextStep, cx: &mut TxnContext<C>) {
        match next {
            NextStep::Continue => {}
            NextStep::BackOff => {
                self.backing_off.insert(self.batches[slot].priority, self.batches[slot].attempt);
            }
            NextStep::Retry => self.retry(slot, cx),
            NextStep::Send => {
                let attempt = self.batches[slot].attempt;
                let serial = self.session(attempt.home).next_serial(attempt);
                let floor = self.batches.floor().expect("this batch is in flight");
                self.batches[slot].send_decide(serial, floor, cx);
            }
            NextStep::Answer(response) => self.answer(slot, response, cx),
        }
    }

    #[inline(never)]
    fn retry(&mut self, slot: Slot, cx: &mut TxnContext<C>) {
        let batch = &mut self.batches[slot];
        let home = batch.plan.home();
        if cx.state.is_fenced() {
            // An earlier copy may have committed, so home must look its ID up before it refuses the batch.
            let why = match batch.plan.id {
                Some(_) => NotAttempted::not_leader(home, None),
                None => kore_model::FenceChange::refusal(),
            };
            return self.answer(slot, Response::NotAttempted(why), cx);
        }
        self.backing_off.remove(&batch.priority);
        self.bytes -= std::mem::take(&mut batch.read_bytes);
        let attempt = self.next_attempt(home, cx);
        self.batches.renumber(slot, attempt);
        self.begin(slot, cx);
    }

    /// Ends the batch.
    fn answer(&mut self, slot: Slot, response: Response, cx: &mut TxnContext<C>) {
        let batch = &mut self.batches[slot];
        let (attempt, was_in_window) = (batch.attempt, batch.is_in_window);
        if !self.backing_off.is_empty() {
            self.backing_off.remove(&batch.priority);
        }
        self.bytes -= batch.plan.bytes + batch.read_bytes;
        if !attempt.is_remote() {
            let share = &mut self.shares[self.layout.rank(batch.plan.home_partition)];
            (share.batches, share.bytes) = (share.batches - 1, share.bytes - batch.plan.bytes);
        }
        reply_to_all(batch, response, cx);
        self.batches.remove(slot);
        if attempt.is_remote() {
            self.remote -= 1;
            self.session(attempt.home).running -= u32::from(was_in_window);
            self.admit(attempt.home, cx);
        }
    }
}

#[inline]
fn reply_to_all<C>(batch: &mut InflightBatch<C>, response: Response, cx: &mut TxnContext<C>) {
    let is_not_attempted = matches!(response, Response::NotAttempted(_));
    let response = if is_not_attempted && batch.is_in_doubt { INTERRUPTED } else { response };
    // The copies that joined the batch changed nothing themselves.
    let for_copies = (batch.callers.len() > 1).then(|| match response.clone() {
        Response::Final(outcome) => Response::Replayed(outcome),
        other => other,
    });
    if !batch.callers.is_empty() {
        cx.reply(batch.callers.remove(0).0, response);
    }
    if let Some(response) = for_copies {
        batch.callers.drain(..).for_each(|(caller, _)| cx.reply(caller, response.clone()));
    }
}
