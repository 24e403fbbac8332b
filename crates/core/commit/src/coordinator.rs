//! The batches that one leader coordinates during one term: those whose home is its own Raft group,
//! and those for which it is the remote coordinator of a hot home.
//!
//! A caller is told "not attempted" only if its batch's Decide can never commit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hashbrown::HashMap;
use kore_model::{
    Instant, NodeId, NotAttempted, PartitionId, RaftGroupId, Response, Term, Timestamp,
    UnknownOutcome,
};
use kore_partition::{
    Attempt, CommitTime, DecideResult, Priority, RequestIdPart, SessionId, TxnRecord, Unordered,
    Vote, rare,
};
use smallvec::SmallVec;

use crate::inflight::{InflightBatch, NextStep, redirect_to_home, response_to_duplicate};
use crate::resends::ResendPacer;
use crate::session::Session;
use crate::{BatchPlan, TxnAction, TxnContext};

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
    /// The batches in flight, by the sequence number of their latest attempt.
    batches: BTreeMap<u64, Box<InflightBatch<C>>>,
    /// The same sequence numbers by request ID, so that a retry can join its batch.
    sequences: Unordered<HashMap<BatchIdentity, u64>>,
    /// The sequence numbers of the batches that are backing off after a conflict, oldest first.
    backing_off: BTreeMap<Priority, u64>,
    bytes: usize,
    /// What the batches of each of our own partitions count for. Their reads are left out.
    shares: BTreeMap<PartitionId, RaftGroupShare>,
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
    pub plan: BatchPlan,
    pub arrived: Timestamp,
    pub deadline: Instant,
}

/// A request ID's digest and its batch's fingerprint. All copies of a batch have the same. But
/// only those with the same end may share an attempt, because the end decides whether it runs.
type BatchIdentity = ([u8; 16], [u8; 8], Option<Timestamp>);

fn identity(id: &RequestIdPart) -> BatchIdentity {
    (id.digest, id.fingerprint, id.lifetime.end())
}

impl<C> Coordinator<C> {
    pub fn new(term: Term) -> Self {
        Self {
            term,
            last_sequence: 0,
            batches: BTreeMap::new(),
            sequences: Unordered::default(),
            backing_off: BTreeMap::new(),
            bytes: 0,
            shares: BTreeMap::new(),
            overdue_groups: BTreeMap::new(),
            resends: ResendPacer::default(),
            sessions: BTreeMap::new(),
            remote: 0,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The part of [`Self::bytes`] that has this partition as its home.
    pub fn bytes_of(&self, partition: PartitionId) -> usize {
        self.shares.get(&partition).map_or(0, |share| share.bytes)
    }

    /// Whether the partition has three times as much of the capacity as is free. It then gets no more, so
    /// that there is always room for the other partitions of its group.
    fn is_crowding(&self, partition: PartitionId) -> bool {
        self.shares.get(&partition).is_some_and(|share| {
            share.batches > 3 * INFLIGHT_MAX.saturating_sub(self.batches.len())
                || share.bytes > 3 * BYTES_MAX.saturating_sub(self.bytes)
        })
    }

    /// Batches for hot homes are left out, or a slow home would hold up this Raft group's own.
    pub fn own_batches(&self) -> usize {
        self.batches.len().saturating_sub(self.remote)
    }

    pub fn vote_wait(&self, attempt: Attempt, now: Instant) -> Option<Duration> {
        self.batches.get(&attempt.sequence).filter(|it| it.attempt == attempt)?.vote_wait(now)
    }

    pub fn is_running(&self, attempt: Attempt) -> bool {
        self.batches.get(&attempt.sequence).is_some_and(|batch| !batch.is_backing_off())
    }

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
        let Some(submission) = self.join_inflight_copy(submission, cx) else { return };
        let plan = &submission.plan;
        let is_shared = cx.state.layout().partitions_per_group() > 1;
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
            return cx.actions.push(TxnAction::Refuse { caller: submission.caller, late });
        }
        self.bytes += plan.bytes;
        let share = self.shares.entry(plan.home_partition).or_default();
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
            return cx.actions.push(TxnAction::Refuse { caller: submission.caller, late });
        }
        (self.remote, self.bytes) = (self.remote + 1, self.bytes + plan.bytes);
        let session = self.sessions.entry(home).or_insert_with(|| Session::new(home, cx.now));
        session.enqueue(submission, self.term, cx);
        self.admit(home, cx);
    }

    pub fn overdue_participant(&self, plan: &BatchPlan) -> Option<RaftGroupId> {
        plan.away.iter().map(|away| away.group).find(|it| self.overdue_groups.contains_key(it))
    }

    /// Starts as many of the session's batches as its window has room for.
    fn admit(&mut self, home: RaftGroupId, cx: &mut TxnContext<C>) {
        while let Some(submission) = self.session(home).admit(cx.now) {
            let bytes = submission.plan.bytes;
            match self.join_inflight_copy(submission, cx) {
                Some(submission) => {
                    self.session(home).running += 1;
                    self.start(submission, cx);
                }
                None => (self.remote, self.bytes) = (self.remote - 1, self.bytes - bytes),
            }
        }
    }

    /// Adds the caller to a copy of its batch that is already in flight. Returns the submission if
    /// there is no such copy.
    fn join_inflight_copy(
        &mut self,
        submission: Submission<C>,
        cx: &mut TxnContext<C>,
    ) -> Option<Submission<C>> {
        let in_flight = submission.plan.id.and_then(|id| self.sequences.get(&identity(&id)));
        let Some(batch) = in_flight.and_then(|sequence| self.batches.get_mut(sequence)) else {
            return Some(submission);
        };
        rare!("a copy joined its batch in flight");
        if batch.callers.len() == CALLERS_MAX {
            cx.reply(submission.caller, BUSY);
        } else {
            batch.callers.push((submission.caller, submission.deadline));
        }
        None
    }

    fn start(&mut self, submission: Submission<C>, cx: &mut TxnContext<C>) {
        let Submission { caller, plan, arrived, deadline } = submission;
        let first = self.next_attempt(plan.home(), cx);
        let batch = InflightBatch::new(plan, Priority { arrived, first }, caller, deadline);
        self.begin(Box::new(batch), first, cx);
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
            let batches = self.batches.values_mut().filter(|batch| batch.attempt.home == home);
            let ended: Vec<_> =
                batches.map(|batch| (batch.attempt.sequence, batch.end_session(cx))).collect();
            for (sequence, next) in ended {
                self.take_step(sequence, next, cx);
            }
        }
        self.admit(home, cx);
    }

    /// Asks for a new session, because home has said that the attempt's term is over.
    pub fn reopen(&mut self, attempt: Attempt, cx: &mut TxnContext<C>) {
        if attempt.is_remote() && self.batch_mut(attempt).is_some() {
            self.sessions[&attempt.home].probe(self.term, false, cx);
        }
    }

    /// Handles a home's answer to our Decide. Returns a copy of the transaction record that home
    /// made, for our resolver.
    pub fn on_remote_result(
        &mut self,
        attempt: Attempt,
        result: DecideResult,
        window: u32,
        committed: Option<CommitTime>,
        cx: &mut TxnContext<C>,
    ) -> Option<TxnRecord> {
        let batch = self.batch_mut(attempt).filter(|batch| batch.is_sent())?;
        let record = match &result {
            DecideResult::Final(outcome) => {
                Some(TxnRecord::resolving(batch.participants(), outcome, committed))
            }
            DecideResult::Duplicate(_) | DecideResult::Conflict | DecideResult::InDoubt => None,
            DecideResult::AwaitingOffsets | DecideResult::Queued | DecideResult::Reserved => {
                return None;
            }
        };
        let is_late = batch.is_answer_late(cx.now);
        let session = self.session(attempt.home);
        session.on_home_reply(window, cx.now);
        if !is_late {
            session.congestion.on_timely_answer(session.running, cx.now);
        }
        self.on_decide_result(attempt, result, cx);
        record.filter(|record| !record.participants.is_empty())
    }

    pub fn on_vote(
        &mut self,
        attempt: Attempt,
        from: RaftGroupId,
        vote: Vote,
        cx: &mut TxnContext<C>,
    ) {
        self.overdue_groups.remove(&from);
        self.resends.on_vote(from);
        let room = BYTES_MAX - self.bytes;
        if let Some(batch) = self.batch_mut(attempt) {
            let before = batch.read_bytes;
            let next = batch.on_vote(from, vote, room, cx);
            self.bytes += batch.read_bytes - before;
            self.take_step(attempt.sequence, next, cx);
        }
    }

    pub fn on_no_room(&mut self, attempt: Attempt, from: RaftGroupId, cx: &mut TxnContext<C>) {
        self.overdue_groups.remove(&from);
        if let Some(batch) = self.batch_mut(attempt) {
            let next = batch.on_no_room(from, cx);
            self.take_step(attempt.sequence, next, cx);
        }
    }

    pub fn on_decide_result(
        &mut self,
        attempt: Attempt,
        result: DecideResult,
        cx: &mut TxnContext<C>,
    ) {
        if let Some(batch) = self.batch_mut(attempt) {
            let next = batch.on_decide_result(result, cx);
            let is_over = matches!(next, NextStep::Answer(_));
            self.take_step(attempt.sequence, next, cx);
            if is_over {
                self.retry_oldest(cx);
            }
        }
    }

    /// Ends the backoff of the oldest batch that has one. Such a batch is in no lock's queue, so new
    /// batches could otherwise overtake it for ever.
    fn retry_oldest(&mut self, cx: &mut TxnContext<C>) {
        if let Some((_, oldest)) = self.backing_off.pop_first() {
            self.take_step(oldest, NextStep::Retry, cx);
        }
    }

    /// Handles deadlines, timeouts and resends, and sheds load.
    pub fn tick(&mut self, cx: &mut TxnContext<C>) {
        self.shed_lock_waiters(cx);
        let (now, mut steps) = (cx.now, Vec::new());
        self.overdue_groups.retain(|_, seen| now < *seen + OVERDUE_MEMORY);
        let has_few = self.batches.len() < PACED_BATCHES;
        for (&sequence, batch) in &mut self.batches {
            self.overdue_groups.extend(batch.overdue(now).map(|late| (late, now)));
            if let Some(session) = self.sessions.get_mut(&batch.attempt.home) {
                session.running -= u32::from(batch.leave_window(now));
                if batch.is_answer_late(now) {
                    session.congestion.on_late_answer(session.running, now);
                }
            }
            if !batch.is_irrevocable() && batch.callers.iter().all(|(_, deadline)| *deadline <= now)
            {
                batch.abort_attempt(cx);
                steps.push((
                    sequence,
                    NextStep::Answer(Response::NotAttempted(batch.blocked_reason())),
                ));
                continue;
            }
            while let Some(late) = batch.callers.iter().position(|(_, deadline)| *deadline <= now) {
                cx.reply(
                    batch.callers.swap_remove(late).0,
                    Response::Unknown(UnknownOutcome::TimedOut),
                );
            }
            match batch.tick(|late| has_few || self.resends.take(late, sequence, now), cx) {
                NextStep::Continue => {}
                next => steps.push((sequence, next)),
            }
        }
        self.resends.end_tick(now);
        for (sequence, next) in steps {
            self.take_step(sequence, next, cx);
        }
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
        let mut waiting: Vec<_> =
            self.batches.values().filter(|batch| batch.waits_for_lock()).collect();
        waiting.sort_unstable_by_key(|batch| batch.priority);
        let (mut bytes, mut shed) = (0, Vec::new());
        for (older, batch) in waiting.into_iter().enumerate() {
            if exceeds_quarter(older, bytes) {
                batch.abort_attempt(cx);
                shed.push(batch.attempt.sequence);
            }
            bytes += batch.plan.bytes + batch.read_bytes;
        }
        for sequence in shed {
            self.take_step(sequence, NextStep::Answer(BUSY), cx);
        }
    }

    /// Sheds the youngest batches that are stuck, so that the rest take about `room` bytes. The oldest
    /// always stays, and so shows when the outage is over.
    pub fn shed_stuck(&mut self, room: usize, cx: &mut TxnContext<C>) {
        let mut stuck: Vec<_> = self.batches.values().filter(|it| it.is_stuck(cx.now)).collect();
        stuck.sort_unstable_by_key(|batch| batch.priority);
        let (mut bytes, mut shed) = (0, Vec::new());
        for batch in stuck {
            if bytes > room {
                batch.abort_attempt(cx);
                shed.push((batch.attempt.sequence, batch.blocked_reason()));
            }
            bytes += batch.plan.bytes + batch.read_bytes;
        }
        for (sequence, reason) in shed {
            self.take_step(sequence, NextStep::Answer(Response::NotAttempted(reason)), cx);
        }
    }

    pub fn on_leader_changes(&self, moved: &BTreeSet<RaftGroupId>, cx: &mut TxnContext<C>) {
        self.batches.values().for_each(|batch| batch.resend_prepares_to(moved, cx));
        for session in moved.iter().filter_map(|home| self.sessions.get(home)) {
            session.probe(self.term, false, cx);
        }
    }

    /// Answers every caller at the end of the term. A batch whose Decide may commit has an unknown
    /// outcome, and the rest were not attempted.
    pub fn resign(self, leader: Option<NodeId>, cx: &mut TxnContext<C>) {
        let not_leader = Response::NotAttempted(NotAttempted::not_leader(cx.state.id(), leader));
        for mut session in self.sessions.into_values() {
            session.refuse_all(&not_leader, cx);
        }
        for batch in self.batches.into_values() {
            let response = if batch.is_irrevocable() {
                rare!("a leader resigned with a batch in its log");
                INTERRUPTED
            } else {
                batch.abort_attempt(cx);
                not_leader.clone()
            };
            reply_to_all(*batch, response, cx);
        }
    }

    /// The batch whose current attempt this is.
    fn batch_mut(&mut self, attempt: Attempt) -> Option<&mut Box<InflightBatch<C>>> {
        self.batches.get_mut(&attempt.sequence).filter(|batch| batch.attempt == attempt)
    }

    fn take(&mut self, sequence: u64) -> Box<InflightBatch<C>> {
        let batch = self.batches.remove(&sequence).expect("the batch is in flight");
        self.backing_off.remove(&batch.priority);
        batch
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

    fn begin(
        &mut self,
        mut batch: Box<InflightBatch<C>>,
        attempt: Attempt,
        cx: &mut TxnContext<C>,
    ) {
        let is_crowded = self.backing_off.len() >= CROWDED_BATCHES;
        let next = if is_crowded && batch.would_die_at_home(attempt, cx) {
            batch.skip(attempt, cx.now)
        } else {
            batch.begin(attempt, cx);
            NextStep::Continue
        };
        self.sequences.extend(batch.plan.id.map(|id| (identity(&id), attempt.sequence)));
        self.batches.insert(attempt.sequence, batch);
        self.take_step(attempt.sequence, next, cx);
    }

    /// Does what a batch has asked for.
    fn take_step(&mut self, sequence: u64, next: NextStep, cx: &mut TxnContext<C>) {
        match next {
            NextStep::Continue => {}
            NextStep::BackOff => {
                self.backing_off.insert(self.batches[&sequence].priority, sequence);
            }
            // An earlier copy may have committed, so home must look its ID up before it refuses the batch.
            NextStep::Retry if cx.state.is_fenced() => {
                let plan = &self.batches[&sequence].plan;
                let why = match plan.id {
                    Some(_) => NotAttempted::not_leader(plan.home(), None),
                    None => kore_model::FenceChange::refusal(),
                };
                self.take_step(sequence, NextStep::Answer(Response::NotAttempted(why)), cx);
            }
            NextStep::Retry => {
                let mut batch = self.take(sequence);
                self.bytes -= std::mem::take(&mut batch.read_bytes);
                let attempt = self.next_attempt(batch.plan.home(), cx);
                self.begin(batch, attempt, cx);
            }
            NextStep::Send(decide) => {
                let (&floor, _) = self.batches.first_key_value().expect("this batch is in flight");
                self.session(decide.attempt.home).send(decide, floor, cx);
            }
            NextStep::Answer(response) => {
                let batch = self.take(sequence);
                self.bytes -= batch.plan.bytes + batch.read_bytes;
                if let Some(share) = self.shares.get_mut(&batch.plan.home_partition) {
                    (share.batches, share.bytes) =
                        (share.batches - 1, share.bytes - batch.plan.bytes);
                }
                if let Some(id) = &batch.plan.id {
                    self.sequences.remove(&identity(id));
                }
                let (attempt, was_in_window) = (batch.attempt, batch.is_in_window);
                reply_to_all(*batch, response, cx);
                if attempt.is_remote() {
                    self.remote -= 1;
                    self.session(attempt.home).running -= u32::from(was_in_window);
                    self.admit(attempt.home, cx);
                }
            }
        }
    }
}

fn reply_to_all<C>(batch: InflightBatch<C>, response: Response, cx: &mut TxnContext<C>) {
    let is_not_attempted = matches!(response, Response::NotAttempted(_));
    let response = if is_not_attempted && batch.is_in_doubt { INTERRUPTED } else { response };
    let responses = std::iter::repeat_n(response, batch.callers.len());
    for (nth, ((caller, _), response)) in batch.callers.into_iter().zip(responses).enumerate() {
        match response {
            // The copies that joined the batch changed nothing themselves.
            Response::Final(outcome) if nth > 0 => cx.reply(caller, Response::Replayed(outcome)),
            response => cx.reply(caller, response),
        }
    }
}
