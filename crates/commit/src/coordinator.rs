//! The batches in flight at one home, during one term.
//!
//! A caller is told "refused" only if its batch's Decide is certain never to commit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hashbrown::HashMap;
use kore_model::{Doubt, Instant, NodeId, PartitionId, Refusal, Response, Timestamp};
use kore_partition::{Attempt, IdShare, Priority, Ruling, Unordered, Vote, rare};

use crate::run::{Next, Run, answer_to};
use crate::{Action, Context, Plan};

/// About 100 ms of the hottest partition that we expect. Beyond either, batches are refused.
const RUNS_MAX: usize = 8192;
const BYTES_MAX: usize = 32 << 20;
/// Copies of one batch that may wait for it together.
const CALLERS_MAX: usize = 16;
pub(crate) const BUSY: Response =
    Response::Refused(Refusal::Busy { retry_after: Duration::from_millis(20) });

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
}

/// A request ID's digest and fingerprint, which every true copy of a batch shares.
type Body = ([u8; 16], [u8; 8]);

fn body(id: &IdShare) -> Body {
    (id.digest, id.fingerprint)
}

impl<C> Coordinator<C> {
    pub fn new(term: u64) -> Self {
        let (runs, sequences, resting, silent) = Default::default();
        Self { term, last_sequence: 0, runs, sequences, resting, bytes: 0, silent }
    }

    pub fn is_running(&self, attempt: Attempt) -> bool {
        self.runs.get(&attempt.sequence).is_some_and(|run| !run.is_resting())
    }

    pub fn submit(
        &mut self,
        caller: C,
        plan: Plan,
        arrived: Timestamp,
        deadline: Instant,
        cx: &mut Context<C>,
    ) {
        if let Some(repeat) = plan.id_at_home().and_then(|id| cx.partition.repeat(&id)) {
            return cx.reply(caller, answer_to(repeat));
        }
        let in_flight = plan.id.and_then(|id| self.sequences.get(&body(&id)));
        if let Some(run) = in_flight.and_then(|sequence| self.runs.get_mut(sequence)) {
            rare!("a copy joined its batch in flight");
            if run.callers.len() == CALLERS_MAX {
                return cx.reply(caller, BUSY);
            }
            return run.callers.push((caller, deadline));
        }
        if self.runs.len() >= RUNS_MAX || self.bytes + plan.bytes > BYTES_MAX {
            return cx.reply(caller, BUSY);
        }
        // Half the room is kept for batches that can finish, or an outage would spread to here.
        if (self.runs.len() >= RUNS_MAX / 2 || self.bytes >= BYTES_MAX / 2)
            && let Some(silent) = plan.away.iter().find(|it| self.silent.contains(&it.partition))
        {
            return cx.actions.push(Action::Refuse { caller, late: silent.partition });
        }
        self.bytes += plan.bytes;
        let first = self.next_attempt(cx);
        let run = Run::new(plan, Priority { arrived, first }, caller, deadline);
        self.begin(Box::new(run), first, cx);
    }

    pub fn count(&mut self, attempt: Attempt, from: PartitionId, vote: Vote, cx: &mut Context<C>) {
        let room = BYTES_MAX - self.bytes;
        if let Some(run) = self.run(attempt) {
            let before = run.read_bytes;
            let next = run.count(from, vote, room, cx);
            self.bytes += run.read_bytes - before;
            self.follow(attempt.sequence, next, cx);
        }
    }

    pub fn ruled(&mut self, attempt: Attempt, ruling: Ruling, cx: &mut Context<C>) {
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

    pub fn tick(&mut self, cx: &mut Context<C>) {
        self.thin_out(cx);
        let (now, mut moved) = (cx.now, Vec::new());
        self.silent.clear();
        for (&sequence, run) in &mut self.runs {
            self.silent.extend(run.overdue(now));
            if !run.is_irrevocable() && run.callers.iter().all(|(_, deadline)| *deadline <= now) {
                run.give_up(cx);
                moved.push((sequence, Next::Answer(Response::Refused(run.hindrance()))));
                continue;
            }
            while let Some(late) = run.callers.iter().position(|(_, deadline)| *deadline <= now) {
                cx.reply(run.callers.swap_remove(late).0, Response::Unknown(Doubt::TimedOut));
            }
            match run.tick(cx) {
                Next::Continue => {}
                next => moved.push((sequence, next)),
            }
        }
        for (sequence, next) in moved {
            self.follow(sequence, next, cx);
        }
    }

    /// Batches that wait for locks may have a quarter of the room, or one key that an outage holds
    /// would close this home to all. The oldest stay, so a contended key still has its winners.
    fn thin_out(&mut self, cx: &mut Context<C>) {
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

    pub fn follow_leaders(&self, moved: &BTreeSet<PartitionId>, cx: &mut Context<C>) {
        self.runs.values().for_each(|run| run.ask_anew(moved, cx));
    }

    pub fn resign(self, leader: Option<NodeId>, cx: &mut Context<C>) {
        for run in self.runs.into_values() {
            let response = if run.is_irrevocable() {
                rare!("a leader resigned with a batch in its log");
                Response::Unknown(Doubt::Interrupted)
            } else {
                run.give_up(cx);
                Response::Refused(Refusal::NotLeader { partition: Some(run.plan.home()), leader })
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

    fn next_attempt(&mut self, cx: &Context<C>) -> Attempt {
        self.last_sequence += 1;
        Attempt { home: cx.partition.id(), term: self.term, sequence: self.last_sequence }
    }

    fn begin(&mut self, mut run: Box<Run<C>>, attempt: Attempt, cx: &mut Context<C>) {
        run.begin(attempt, cx);
        self.sequences.extend(run.plan.id.map(|id| (body(&id), attempt.sequence)));
        self.runs.insert(attempt.sequence, run);
    }

    fn follow(&mut self, sequence: u64, next: Next, cx: &mut Context<C>) {
        match next {
            Next::Continue => {}
            Next::Rest => _ = self.resting.insert(self.runs[&sequence].priority, sequence),
            Next::Retry => {
                let mut run = self.take(sequence);
                self.bytes -= std::mem::take(&mut run.read_bytes);
                let attempt = self.next_attempt(cx);
                self.begin(run, attempt, cx);
            }
            Next::Answer(response) => {
                let run = self.take(sequence);
                self.bytes -= run.plan.bytes + run.read_bytes;
                if let Some(id) = &run.plan.id {
                    self.sequences.remove(&body(id));
                }
                reply_to_all(*run, response, cx);
            }
        }
    }
}

fn reply_to_all<C>(run: Run<C>, response: Response, cx: &mut Context<C>) {
    let responses = std::iter::repeat_n(response, run.callers.len());
    for ((caller, _), response) in run.callers.into_iter().zip(responses) {
        cx.reply(caller, response);
    }
}
