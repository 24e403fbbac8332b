//! The batches that one leader coordinates, during one term: those at home on its partition, and
//! those of hot homes elsewhere.
//!
//! A caller is told "refused" only if its batch's Decide is certain never to commit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hashbrown::HashMap;
use kore_model::{UnknownOutcome, Instant, NodeId, PartitionId, NotAttempted, Response, Timestamp};
use kore_partition::{
    Attempt, RequestIdPart, Priority, TxnRecord, DecideResult, SessionId, Unordered, Vote, rare,
};
use smallvec::SmallVec;

use crate::run::{Next, Run, answer_to, send_home};
use crate::session::Session;
use crate::{TxnAction, TxnContext, BatchPlan};

/// About 100 ms of the hottest partition that we expect. Beyond either, batches are refused.
const RUNS_MAX: usize = 8192;
const BYTES_MAX: usize = 32 << 20;
/// Copies of one batch that may wait for it together.
const CALLERS_MAX: usize = 16;
pub(crate) const BUSY: Response =
    Response::NotAttempted(NotAttempted::Busy { retry_after: Duration::from_millis(20) });
pub(crate) const INTERRUPTED: Response = Response::Unknown(UnknownOutcome::Interrupted);

#[derive(Clone, Debug, Hash)]
pub(crate) struct Coordinator<C> {
    term: u64,
    last_sequence: u64,
    /// By the sequence of their latest attempts.
    runs: BTreeMap<u64, Box<Run<C>>>,
    sequences: Unordered<HashMap<Body, u64>>,
    /// The sequences of the runs that rest after a conflict, oldest first.
    resting: BTreeMap<Priority, u64>,
    bytes: usize,
    /// The partitions whose votes were overdue at the last tick.
    silent: BTreeSet<PartitionId>,
    /// By home. They last for the term, since home counts on their serial numbers.
    sessions: BTreeMap<PartitionId, Session<C>>,
    /// Batches that wait or run in those sessions. Their bytes are in `bytes`.
    remote: usize,
}

/// A batch that has yet to begin.
#[derive(Clone, Debug, Hash)]
pub(crate) struct Submission<C> {
    pub caller: C,
    pub plan: BatchPlan,
    pub arrived: Timestamp,
    pub deadline: Instant,
}

/// A request ID's digest and fingerprint, which every true copy of a batch shares.
type Body = ([u8; 16], [u8; 8]);

fn body(id: &RequestIdPart) -> Body {
    (id.digest, id.fingerprint)
}

impl<C> Coordinator<C> {
    pub fn new(term: u64) -> Self {
        Self {
            term,
            last_sequence: 0,
            runs: BTreeMap::new(),
            sequences: Unordered::default(),
            resting: BTreeMap::new(),
            bytes: 0,
            silent: BTreeSet::new(),
            sessions: BTreeMap::new(),
            remote: 0,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_running(&self, attempt: Attempt) -> bool {
        self.runs.get(&attempt.sequence).is_some_and(|run| !run.is_resting())
    }

    pub fn submit(&mut self, submission: Submission<C>, cx: &mut TxnContext<C>) {
        if submission.plan.home() != cx.partition.id() {
            return self.submit_remote(submission, cx);
        }
        if let Some(repeat) = submission.plan.id_at_home().and_then(|id| cx.partition.repeat(&id)) {
            return cx.reply(submission.caller, answer_to(repeat));
        }
        let Some(submission) = self.join(submission, cx) else { return };
        let plan = &submission.plan;
        if self.runs.len() >= RUNS_MAX || self.bytes + plan.bytes > BYTES_MAX {
            return cx.reply(submission.caller, BUSY);
        }
        // Half the room is kept for batches that can finish, or an outage would spread to here.
        if (self.runs.len() >= RUNS_MAX / 2 || self.bytes >= BYTES_MAX / 2)
            && let Some(late) = self.silent_participant(plan)
        {
            return cx.actions.push(TxnAction::Refuse { caller: submission.caller, late });
        }
        self.bytes += plan.bytes;
        self.start(submission, cx);
    }

    /// Other homes' batches may take a quarter of the room, so that ours go on whatever they meet.
    fn submit_remote(&mut self, submission: Submission<C>, cx: &mut TxnContext<C>) {
        let Submission { plan, .. } = &submission;
        let home = plan.home();
        assert!(plan.suits_remote(cx.partition.id()), "the batch was routed by its plan");
        if self.remote >= RUNS_MAX / 4 || self.bytes + plan.bytes > BYTES_MAX / 4 {
            return cx.reply(submission.caller, BUSY);
        }
        // As at home, half of that is kept for batches that can finish.
        if (self.remote >= RUNS_MAX / 8 || self.bytes >= BYTES_MAX / 8)
            && let Some(late) = self.silent_participant(plan)
        {
            return cx.actions.push(TxnAction::Refuse { caller: submission.caller, late });
        }
        (self.remote, self.bytes) = (self.remote + 1, self.bytes + plan.bytes);
        let session = self.sessions.entry(home).or_insert_with(|| Session::new(home, cx.now));
        session.enqueue(submission, self.term, cx);
        self.admit(home, cx);
    }

    fn silent_participant(&self, plan: &BatchPlan) -> Option<PartitionId> {
        plan.away.iter().map(|away| away.partition).find(|it| self.silent.contains(it))
    }

    /// Starts as many of the session's batches as its window has room for.
    fn admit(&mut self, home: PartitionId, cx: &mut TxnContext<C>) {
        while let Some(submission) = self.session(home).admit() {
            let bytes = submission.plan.bytes;
            match self.join(submission, cx) {
                Some(submission) => {
                    self.session(home).running += 1;
                    self.start(submission, cx);
                }
                None => (self.remote, self.bytes) = (self.remote - 1, self.bytes - bytes),
            }
        }
    }

    /// Gives the submission back, unless it is a copy of a batch in flight.
    fn join(&mut self, submission: Submission<C>, cx: &mut TxnContext<C>) -> Option<Submission<C>> {
        let in_flight = submission.plan.id.and_then(|id| self.sequences.get(&body(&id)));
        let Some(run) = in_flight.and_then(|sequence| self.runs.get_mut(sequence)) else {
            return Some(submission);
        };
        rare!("a copy joined its batch in flight");
        if run.callers.len() == CALLERS_MAX {
            cx.reply(submission.caller, BUSY);
        } else {
            run.callers.push((submission.caller, submission.deadline));
        }
        None
    }

    fn start(&mut self, submission: Submission<C>, cx: &mut TxnContext<C>) {
        let Submission { caller, plan, arrived, deadline } = submission;
        let first = self.next_attempt(plan.home(), cx);
        let run = Run::new(plan, Priority { arrived, first }, caller, deadline);
        self.begin(Box::new(run), first, cx);
    }

    /// Takes a home's answer to our Open.
    pub fn opened(
        &mut self,
        home: PartitionId,
        term: u64,
        id: Option<SessionId>,
        window: u32,
        cx: &mut TxnContext<C>,
    ) {
        let Some(session) = self.sessions.get_mut(&home) else { return };
        let Some(id) = id else {
            let (count, bytes) = session.refuse_all(&send_home(home), cx);
            (self.remote, self.bytes) = (self.remote - count, self.bytes - bytes);
            return;
        };
        if session.open(term, id, window, cx.now) {
            rare!("a remote coordinator followed its home to a new term");
            let runs = self.runs.values_mut().filter(|run| run.attempt.home == home);
            let ended: Vec<_> =
                runs.map(|run| (run.attempt.sequence, run.end_session(cx))).collect();
            ended.into_iter().for_each(|(sequence, next)| self.follow(sequence, next, cx));
        }
        self.admit(home, cx);
    }

    pub fn reopen(&mut self, attempt: Attempt, cx: &mut TxnContext<C>) {
        if attempt.is_remote() && self.run(attempt).is_some() {
            self.sessions[&attempt.home].probe(self.term, false, cx);
        }
    }

    /// Takes a home's answer to our Decide. Returns the record that home made, for us to deliver.
    pub fn decided(
        &mut self,
        attempt: Attempt,
        ruling: DecideResult,
        window: u32,
        cx: &mut TxnContext<C>,
    ) -> Option<TxnRecord> {
        let run = self.run(attempt).filter(|run| run.is_sent())?;
        let record = match &ruling {
            DecideResult::Verdict(verdict) => {
                Some(TxnRecord::settling(run.participants(), verdict))
            }
            DecideResult::Duplicate(_) | DecideResult::Conflict => None,
            DecideResult::Placing | DecideResult::Queued | DecideResult::Reserved => return None,
        };
        self.session(attempt.home).hear(window, cx.now);
        self.ruled(attempt, ruling, cx);
        record.filter(|record| !record.participants.is_empty())
    }

    pub fn count(
        &mut self,
        attempt: Attempt,
        from: PartitionId,
        vote: Vote,
        cx: &mut TxnContext<C>,
    ) {
        let room = BYTES_MAX - self.bytes;
        if let Some(run) = self.run(attempt) {
            let before = run.read_bytes;
            let next = run.count(from, vote, room, cx);
            self.bytes += run.read_bytes - before;
            self.follow(attempt.sequence, next, cx);
        }
    }

    pub fn ruled(&mut self, attempt: Attempt, ruling: DecideResult, cx: &mut TxnContext<C>) {
        if let Some(run) = self.run(attempt) {
            let next = run.ruled(ruling, cx);
            let is_over = matches!(next, Next::Answer(_));
            self.follow(attempt.sequence, next, cx);
            // A batch that rests holds no place in any queue, so newcomers would pass it for ever.
            if is_over && let Some((_, oldest)) = self.resting.pop_first() {
                self.follow(oldest, Next::Retry, cx);
            }
        }
    }

    pub fn tick(&mut self, cx: &mut TxnContext<C>) {
        self.thin_out(cx);
        let (now, mut moved) = (cx.now, Vec::new());
        self.silent.clear();
        for (&sequence, run) in &mut self.runs {
            self.silent.extend(run.overdue(now));
            if run.leave_window(now) {
                self.sessions.get_mut(&run.attempt.home).expect("it runs in one").running -= 1;
            }
            if !run.is_irrevocable() && run.callers.iter().all(|(_, deadline)| *deadline <= now) {
                run.give_up(cx);
                moved.push((sequence, Next::Answer(Response::NotAttempted(run.hindrance()))));
                continue;
            }
            while let Some(late) = run.callers.iter().position(|(_, deadline)| *deadline <= now) {
                cx.reply(
                    run.callers.swap_remove(late).0,
                    Response::Unknown(UnknownOutcome::TimedOut),
                );
            }
            match run.tick(cx) {
                Next::Continue => {}
                next => moved.push((sequence, next)),
            }
        }
        for (sequence, next) in moved {
            self.follow(sequence, next, cx);
        }
        for home in self.sessions.keys().copied().collect::<SmallVec<[_; 8]>>() {
            self.admit(home, cx);
            let term = self.term;
            let (count, bytes) = self.session(home).tick(term, cx);
            (self.remote, self.bytes) = (self.remote - count, self.bytes - bytes);
        }
    }

    /// Batches that wait for locks may have a quarter of the room, or one key that an outage holds
    /// would close this home to all. The oldest stay, so a contended key still has its winners.
    fn thin_out(&mut self, cx: &mut TxnContext<C>) {
        let is_crowd = |runs, bytes| runs >= RUNS_MAX / 4 || bytes >= BYTES_MAX / 4;
        if !is_crowd(self.runs.len(), self.bytes) {
            return;
        }
        let mut waiting: Vec<_> = self.runs.values().filter(|run| run.waits_for_lock()).collect();
        waiting.sort_unstable_by_key(|run| run.priority);
        let (mut bytes, mut turned_away) = (0, Vec::new());
        for (older, run) in waiting.into_iter().enumerate() {
            if is_crowd(older, bytes) {
                run.give_up(cx);
                turned_away.push(run.attempt.sequence);
            }
            bytes += run.plan.bytes + run.read_bytes;
        }
        for sequence in turned_away {
            self.follow(sequence, Next::Answer(BUSY), cx);
        }
    }

    pub fn follow_leaders(&self, moved: &BTreeSet<PartitionId>, cx: &mut TxnContext<C>) {
        self.runs.values().for_each(|run| run.ask_anew(moved, cx));
        for session in moved.iter().filter_map(|home| self.sessions.get(home)) {
            session.probe(self.term, false, cx);
        }
    }

    pub fn resign(self, leader: Option<NodeId>, cx: &mut TxnContext<C>) {
        let partition = Some(cx.partition.id());
        let not_leader = Response::NotAttempted(NotAttempted::NotLeader { partition, leader });
        for mut session in self.sessions.into_values() {
            session.refuse_all(&not_leader, cx);
        }
        for run in self.runs.into_values() {
            let response = if run.is_irrevocable() {
                rare!("a leader resigned with a batch in its log");
                INTERRUPTED
            } else {
                run.give_up(cx);
                not_leader.clone()
            };
            reply_to_all(*run, response, cx);
        }
    }

    fn run(&mut self, attempt: Attempt) -> Option<&mut Box<Run<C>>> {
        self.runs.get_mut(&attempt.sequence).filter(|run| run.attempt == attempt)
    }

    fn take(&mut self, sequence: u64) -> Box<Run<C>> {
        let run = self.runs.remove(&sequence).expect("the run has just moved");
        self.resting.remove(&run.priority);
        run
    }

    fn session(&mut self, home: PartitionId) -> &mut Session<C> {
        self.sessions.get_mut(&home).expect("a session lasts for the term")
    }

    fn next_attempt(&mut self, home: PartitionId, cx: &TxnContext<C>) -> Attempt {
        self.last_sequence += 1;
        let sequence = self.last_sequence;
        if home == cx.partition.id() {
            Attempt { home, term: self.term, session: SessionId::HOME, sequence }
        } else {
            self.session(home).attempt(sequence)
        }
    }

    fn begin(&mut self, mut run: Box<Run<C>>, attempt: Attempt, cx: &mut TxnContext<C>) {
        run.begin(attempt, cx);
        self.sequences.extend(run.plan.id.map(|id| (body(&id), attempt.sequence)));
        self.runs.insert(attempt.sequence, run);
    }

    fn follow(&mut self, sequence: u64, next: Next, cx: &mut TxnContext<C>) {
        match next {
            Next::Continue => {}
            Next::Rest => _ = self.resting.insert(self.runs[&sequence].priority, sequence),
            Next::Retry => {
                let mut run = self.take(sequence);
                self.bytes -= std::mem::take(&mut run.read_bytes);
                let attempt = self.next_attempt(run.plan.home(), cx);
                self.begin(run, attempt, cx);
            }
            Next::Send(decide) => {
                let (&floor, _) = self.runs.first_key_value().expect("there is this run");
                self.session(decide.attempt.home).send(decide, floor, cx);
            }
            Next::Answer(response) => {
                let run = self.take(sequence);
                self.bytes -= run.plan.bytes + run.read_bytes;
                if let Some(id) = &run.plan.id {
                    self.sequences.remove(&body(id));
                }
                let (attempt, was_in_window) = (run.attempt, run.is_in_window);
                reply_to_all(*run, response, cx);
                if attempt.is_remote() {
                    self.remote -= 1;
                    self.session(attempt.home).running -= u32::from(was_in_window);
                    self.admit(attempt.home, cx);
                }
            }
        }
    }
}

fn reply_to_all<C>(run: Run<C>, response: Response, cx: &mut TxnContext<C>) {
    let is_refusal = matches!(response, Response::NotAttempted(_));
    let response = if is_refusal && run.is_in_doubt { INTERRUPTED } else { response };
    let responses = std::iter::repeat_n(response, run.callers.len());
    for ((caller, _), response) in run.callers.into_iter().zip(responses) {
        cx.reply(caller, response);
    }
}
