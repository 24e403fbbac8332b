//! The workers' threads: each waits, runs an iteration, and waits again. See
//! `journal/fixed-threads.md`.
//!
//! - Each worker has a thread. On a busy node a shard's thread sleeps by the clock, and nothing wakes
//!   it.
//! - While one core is enough, the shards are *gathered*: the first one's thread runs them all. A
//!   request passes between shards several times, and waking a thread takes longer than the work that
//!   it wakes for. This changes none of a worker's inputs, so only speed depends on it.
//! - The system worker is never paced or gathered, so that no shard's work delays a heartbeat.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use kore_node::WorkerId;
use mio::Events;
use parking_lot::{Mutex, MutexGuard, RwLock};

use super::cores::CorePin;
use super::gathering::{GatherRule, SpreadRule};
use super::task::WorkerTask;
use super::ticker::Ticker;
use crate::metrics;
use crate::os::poller::{self, Deadlines};
use crate::shared::inbox::Inbox;
use crate::shared::pacing;

const FIRST_SHARD: WorkerId = WorkerId(1);
const EVENTS_PER_ITERATION: usize = 256;
/// A thread with no shard wakes this often, in case it must give back memory that others have freed.
const PARKED_TICK: Duration = Duration::from_secs(3);

/// What the threads of a node's workers share.
pub struct EventLoops {
    /// This and `tasks` are indexed by [`WorkerId`]. A thread runs the tasks that it has locked.
    inboxes: &'static [Inbox],
    tasks: Vec<OnceLock<Box<Mutex<WorkerTask>>>>,
    /// The first shard's thread holds this exclusively while the shards are gathered.
    gathering: RwLock<()>,
    may_gather: bool,
}

impl EventLoops {
    pub fn new(inboxes: &'static [Inbox], may_gather: bool) -> Arc<Self> {
        let tasks = inboxes.iter().map(|_| OnceLock::new()).collect();
        Arc::new(Self { inboxes, tasks, gathering: RwLock::default(), may_gather })
    }

    /// Makes this the task's thread, for ever.
    pub fn run(&self, task: WorkerTask, pin: Option<CorePin>) {
        let worker = task.inbox.worker;
        let own = self.tasks[worker.0].get_or_init(|| Box::new(task.into()));
        let ticker = &mut Ticker::new(worker, self.inboxes.len() - 1, pin);
        let mut rule = GatherRule::new(Instant::now());
        loop {
            match worker {
                WorkerId::SYSTEM => run_until(&mut [own.lock()], ticker, |_| false),
                FIRST_SHARD if self.may_gather => {
                    run_until(&mut [own.lock()], ticker, |now| {
                        rule.is_met(pacing::demand(), pacing::requests_in_flight(), now)
                    });
                    let gathered = Instant::now();
                    self.run_gathered(ticker);
                    rule.restart(gathered..Instant::now());
                }
                _ => {
                    run_until(&mut [own.lock()], ticker, |_| self.gathering.is_locked_exclusive());
                    ticker.release_core();
                    while self.gathering.try_read_for(PARKED_TICK).is_none() {
                        kore_heap::purge_if_asked();
                    }
                }
            }
        }
    }

    fn run_gathered(&self, ticker: &mut Ticker) {
        let _gathering = self.gathering.write();
        self.inboxes[1..].iter().for_each(|shard| shard.poller.wake_now());
        let mut tasks: Vec<_> = self.tasks[1..].iter().map(|task| task.wait().lock()).collect();
        let mut rule = SpreadRule::new(Instant::now());
        run_until(&mut tasks, ticker, |began| rule.is_met(began..Instant::now()));
    }
}

/// The event loop. After each pass over the tasks, `is_over` gets the time at which that began.
fn run_until(
    tasks: &mut [MutexGuard<WorkerTask>],
    ticker: &mut Ticker,
    mut is_over: impl FnMut(Instant) -> bool,
) {
    let pollers: Vec<_> = tasks.iter().map(|task| &task.inbox.poller).collect();
    let mut events: Vec<_> =
        tasks.iter().map(|_| Events::with_capacity(EVENTS_PER_ITERATION)).collect();
    let may_pace = tasks[0].inbox.worker != WorkerId::SYSTEM;
    metrics::local(|it| it.workers.set(tasks.len() as u64));
    loop {
        kore_heap::purge_if_asked();
        let began = Instant::now();
        let is_tick = began >= ticker.next();
        let (mut had_input, mut is_behind) = (false, false);
        for (task, events) in tasks.iter_mut().zip(&events) {
            let count = task.on_events(events);
            let has_work = task.has_work();
            if has_work || is_tick || task.next_due().or(task.held_until()).is_some() {
                task.iterate(is_tick);
            }
            had_input |= has_work;
            is_behind |= task.can_read() || count == EVENTS_PER_ITERATION;
        }
        ticker.advance(is_tick);
        if is_over(began) {
            return metrics::local(|it| it.workers.set(0));
        }

        let is_paced = may_pace && had_input && !pacing::period().is_zero();
        if is_paced && !is_behind {
            pacing::sleep_after_iteration(began);
        }
        if is_paced || is_behind {
            pollers.iter().zip(&mut events).for_each(|(poller, events)| poller.poll(events));
        } else {
            let exact = tasks.iter().filter_map(|task| task.next_due()).min();
            let held = tasks.iter().filter_map(|task| task.held_until());
            let deadlines = Deadlines { rough: held.fold(ticker.next(), Instant::min), exact };
            if let Some(spin) = pacing::K_SPIN.filter(|_| may_pace && tasks.len() == 1 && !pacing::is_idle()) {
                let until = (Instant::now() + Duration::from_micros(spin)).min(deadlines.rough);
                let is_over = loop {
                    pollers[0].poll(&mut events[0]);
                    let now = Instant::now();
                    if !events[0].is_empty() || tasks[0].has_work() || exact.is_some_and(|it| now + crate::os::clock::TIMER_SLACK >= it) { break true }
                    if now >= until { break false }
                    std::thread::yield_now();
                };
                if is_over { continue }
            }
            poller::wait(&pollers, &mut events, deadlines, || tasks.iter().any(|it| it.has_work()));
        }
    }
}
