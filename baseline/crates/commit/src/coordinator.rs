//! The batches in flight at one home, during one term.
//!
//! A caller is told "refused" only if its batch's Decide is certain never to commit.

use std::collections::BTreeMap;
use std::time::Duration;

use hashbrown::HashMap;
use kore_model::{Doubt, Instant, NodeId, PartitionId, Refusal, Response, Timestamp};
use kore_partition::{Attempt, IdShare, Priority, Ruling, Vote, rare};

use crate::run::{Next, Run, answer_to};
use crate::{Context, Plan};

/// About 100 ms of the hottest partition that we expect. Beyond either, batches are refused.
const RUNS_MAX: usize = 8192;
const BYTES_MAX: usize = 32 << 20;
/// Copies of one batch that may wait for it together.
const CALLERS_MAX: usize = 16;
const BUSY: Response = Response::Refused(Refusal::Busy { retry_after: Duration::from_millis(20) });

#[derive(Clone, Debug)]
pub(crate) struct Coordinator<C> {
    term: u64,
    last_sequence: u64,
    /// By the sequence of their latest attempts.
    runs: BTreeMap<u64, Box<Run<C>>>,
    sequences: HashMap<Body, u64>,
    bytes: usize,
}

/// A request ID's digest and fingerprint, which every true copy of a batch shares.
type Body = ([u8; 16], [u8; 8]);

fn body(id: &IdShare) -> Body {
    (id.digest, id.fingerprint)
}

impl<C> Coordinator<C> {
    pub fn new(term: u64) -> Self {
        Self { term, last_sequence: 0, runs: BTreeMap::new(), sequences: HashMap::new(), bytes: 0 }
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
        if let Some(repeat) = plan.own.id.and_then(|id| cx.partition.repeat(&id)) {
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
        self.bytes += plan.bytes;
        let first = self.next_attempt(cx);
        let run = Run::new(plan, Priority { arrived, first }, caller, deadline);
        self.begin(Box::new(run), first, cx);
    }

    pub fn count(&mut self, attempt: Attempt, from: PartitionId, vote: Vote, cx: &mut Context<C>) {
        if let Some(run) = self.run(attempt) {
            let next = run.count(from, vote, cx);
            self.follow(attempt.sequence, next, cx);
        }
    }

    pub fn ruled(&mut self, attempt: Attempt, ruling: Ruling, cx: &mut Context<C>) {
        if let Some(run) = self.run(attempt) {
            let next = run.ruled(ruling, cx);
            self.follow(attempt.sequence, next, cx);
        }
    }

    pub fn tick(&mut self, cx: &mut Context<C>) {
        let mut moved = Vec::new();
        for (&sequence, run) in &mut self.runs {
            let now = cx.now;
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

    pub fn resign(self, leader: Option<NodeId>, cx: &mut Context<C>) {
        for run in self.runs.into_values() {
            let response = if run.is_irrevocable() {
                rare!("a leader resigned with a batch in its log");
                Response::Unknown(Doubt::Interrupted)
            } else {
                run.give_up(cx);
                Response::Refused(Refusal::NotLeader { partition: Some(run.plan.home), leader })
            };
            reply_to_all(*run, response, cx);
        }
    }

    fn run(&mut self, attempt: Attempt) -> Option<&mut Box<Run<C>>> {
        self.runs.get_mut(&attempt.sequence).filter(|run| run.attempt == attempt)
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
        let mut take = || self.runs.remove(&sequence).expect("the run has just moved");
        match next {
            Next::Continue => {}
            Next::Retry => {
                let run = take();
                let attempt = self.next_attempt(cx);
                self.begin(run, attempt, cx);
            }
            Next::Answer(response) => {
                let run = take();
                self.bytes -= run.plan.bytes;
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
