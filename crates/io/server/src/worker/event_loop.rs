//! The thread of one worker: it waits, runs an iteration, and waits again. See
//! `journal/fixed-threads.md`.
//!
//! - On a busy node a shard's thread sleeps by the clock, and nothing wakes it.
//! - On a quiet node it sleeps until it has input, and also runs the shards that are handed off to
//!   it.
//! - The system worker is never paced or handed off, so that no shard's work delays a heartbeat.

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use kore_node::WorkerId;
use mio::Events;
use parking_lot::Mutex;

use super::cores::CorePin;
use super::task::WorkerTask;
use super::ticker::Ticker;
use crate::shared::inbox::Inbox;
use crate::shared::{handoff, pacing};

const EVENTS_PER_ITERATION: usize = 256;
/// A thread runs at most this many other shards before it looks at its own sockets again.
const HANDOFFS_MAX: usize = 3;

/// All of a node's workers, indexed by [`WorkerId`].
pub struct EventLoops {
    inboxes: &'static [Inbox],
    tasks: Vec<OnceLock<Box<Mutex<WorkerTask>>>>,
}

impl EventLoops {
    pub fn new(inboxes: &'static [Inbox]) -> Arc<Self> {
        Arc::new(Self { inboxes, tasks: inboxes.iter().map(|_| OnceLock::new()).collect() })
    }

    /// Runs the task on this thread, for ever.
    pub fn run(&self, task: WorkerTask, pin: Option<CorePin>) {
        let inbox = task.inbox;
        let own = self.tasks[inbox.worker.0].get_or_init(|| Box::new(task.into()));
        let mut events = Events::with_capacity(EVENTS_PER_ITERATION);
        let mut ticker = Ticker::new(inbox.worker, self.inboxes.len() - 1, pin);
        loop {
            kore_heap::purge_if_asked();
            let (mut task, began) = (own.lock(), Instant::now());
            task.on_events(&events);
            let is_tick = began >= ticker.next();
            let is_shard = inbox.worker != WorkerId::SYSTEM;
            let is_paced = is_shard && !pacing::period().is_zero();
            let had_input = !events.is_empty() || inbox.has_input();
            let handed_off = if is_shard && !is_paced {
                handoff::capture(|| task.iterate(began, is_tick))
            } else {
                task.iterate(began, is_tick);
                None
            };
            ticker.advance(is_tick);
            let is_behind = task.can_read() || events.iter().count() == EVENTS_PER_ITERATION;
            let (is_mid_round, due) = (task.is_mid_round(), task.next_due());
            drop(task);

            self.run_handed_off(handed_off);
            if is_behind {
                inbox.poller.poll(&mut events);
            } else if is_mid_round || (is_paced && had_input) {
                pacing::sleep_after_iteration(began);
                inbox.poller.poll(&mut events);
            } else {
                inbox.poller.wait(&mut events, ticker.next(), due, || inbox.has_input());
            }
        }
    }

    /// Runs a chain of handed-off shards, and wakes any that it cannot run.
    fn run_handed_off(&self, mut next: Option<WorkerId>) {
        for _ in 0..HANDOFFS_MAX {
            let Some(mut task) = next.and_then(|it| self.tasks[it.0].get()?.try_lock()) else {
                break;
            };
            next = handoff::capture(|| task.iterate(Instant::now(), false));
            // Its own thread chose how long to sleep before this iteration.
            if task.can_read() || task.is_mid_round() || task.next_due().is_some() {
                task.inbox.poller.wake_now();
            }
        }
        if let Some(shard) = next {
            self.inboxes[shard.0].poller.wake();
        }
    }
}
