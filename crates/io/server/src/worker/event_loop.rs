//! The event loop of a thread that runs workers. Each iteration reads the sockets of all its
//! workers, drives each worker, writes to peers, and responds to clients. See `journal/cores.md`.
//!
//! The workers of one thread share an iteration's wake-up, its packet to each peer and its flush.
//! The system worker always has a thread of its own, so that no shard's work delays a heartbeat.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kore_node::{TICK, WorkerId};
use tracing::{debug, warn};

use super::outgoing::OutputBuffers;
use super::pool::{ThreadPool, ThreadReport};
use super::task::WorkerTask;
use crate::os::clock;
use crate::os::machine::{RunQueueClock, thread_cpu};
use crate::os::poller::Poller;
use crate::shared::pacing::{self, IterationStats};
use crate::{Error, halt, metrics};

/// A longer iteration is logged. Clients notice such a delay, and it is well on the way to an
/// election.
const SLOW_ITERATION: Duration = Duration::from_millis(200);
/// The tick of an idle node. Raft's timers count ticks of at least 50 ms, so they then run at half
/// speed. Heartbeats still come three times within a busy follower's election timeout.
const IDLE_TICK: Duration = Duration::from_millis(100);
/// A thread with no shard wakes this often, in case it must give back memory that others have freed.
const PARKED_TICK: Duration = Duration::from_secs(3);

/// One thread's workers, and all that they share.
pub struct EventLoop {
    /// The thread's number in the pool.
    thread: usize,
    poller: Poller,
    pool: Arc<ThreadPool>,
    out: OutputBuffers,
    #[expect(clippy::vec_box, reason = "they are large, and move between threads")]
    tasks: Vec<Box<WorkerTask>>,
    stats: IterationStats,
    run_queue: RunQueueClock,
    /// The thread's CPU time at its last report. `core` is the core that it is pinned to.
    cpu: Duration,
    core: Option<usize>,
    next_tick: Instant,
    round_began: Instant,
    is_idle: bool,
    readable: Vec<WorkerId>,
}

impl EventLoop {
    /// Call this on the thread that will run the loop.
    pub fn new(thread: usize, poller: Poller, pool: Arc<ThreadPool>, out: OutputBuffers) -> Self {
        let (stats, run_queue, next_tick) =
            (IterationStats::start(), RunQueueClock::open(), Instant::now());
        Self {
            thread,
            poller,
            pool,
            out,
            tasks: Vec::new(),
            stats,
            run_queue,
            cpu: thread_cpu(),
            core: None,
            next_tick,
            round_began: next_tick,
            is_idle: false,
            readable: Vec::new(),
        }
    }

    pub fn run(mut self, first: Box<WorkerTask>) {
        let _blocks = kore_heap::BlockCache::for_this_thread();
        self.attach_task(first);
        loop {
            self.wait();
            kore_heap::purge_if_asked();
            let began = Instant::now();
            let is_tick = began >= self.next_tick;
            let (inputs, packets) = self.iterate(began, is_tick);
            if is_tick {
                self.sync_with_pool();
            }
            self.set_next_tick(is_tick);
            let took = began.elapsed();
            metrics::local(|it| it.workers.set(self.tasks.len() as u64));
            metrics::record_iteration(clock::instant(), inputs, took);
            if took > SLOW_ITERATION {
                warn!(thread = self.thread, inputs, ?took, "an iteration was slow");
            }
            self.stats.record(began);
            if !self.is_system_thread() && !self.tasks.iter().any(|task| task.can_read()) {
                pacing::sleep_after_iteration(began, packets);
            }
        }
    }

    /// An idle node's shards tick less often. The first activity brings the next tick forward.
    fn set_next_tick(&mut self, has_ticked: bool) {
        let was_active = !self.is_system_thread() && self.tasks.iter().any(|task| task.was_active);
        if has_ticked {
            self.tasks.iter_mut().for_each(|task| task.was_active = false);
        }
        if was_active && (has_ticked || self.is_idle) {
            pacing::record_activity();
        }
        if has_ticked || (was_active && self.is_idle) {
            self.is_idle = !self.is_system_thread() && pacing::is_idle();
            self.next_tick = clock::next_tick(if self.is_idle { IDLE_TICK } else { TICK });
        }
    }

    fn is_system_thread(&self) -> bool {
        self.thread == WorkerId::SYSTEM.0
    }

    fn wait(&mut self) {
        let Self { thread, pool, tasks, .. } = self;
        let until =
            Some(if tasks.is_empty() { Instant::now() + PARKED_TICK } else { self.next_tick });
        let until = until.into_iter().chain(self.out.next_due()).min();
        let has_work = || {
            pool.has_arrivals(*thread)
                || tasks.iter().any(|it| it.is_mid_round)
                || tasks
                    .iter()
                    .any(|it| it.can_read() || it.inbox.has_messages() || it.inbox.has_responses())
        };
        let due = tasks.iter().filter_map(|task| task.next_due()).min();
        let mut readable = std::mem::take(&mut self.readable);
        readable.extend(self.poller.wait(until, due, has_work));
        for task in tasks {
            task.is_readable |= readable.contains(&task.inbox.worker);
        }
        readable.clear();
        self.readable = readable;
        for task in self.pool.take_arrivals(self.thread) {
            self.attach_task(task);
        }
    }

    /// Runs one iteration, and returns how many inputs it had and how many packets it sent to peers.
    fn iterate(&mut self, began: Instant, is_tick: bool) -> (usize, usize) {
        let is_round_over = self.is_system_thread() || began - self.round_began >= pacing::round();
        let Self { tasks, out, stats, .. } = self;
        let (mut inputs, mut lap, count) = (0, began, tasks.len());
        let is_due = |task: &WorkerTask| task.next_due().is_some();
        let account_time = |task: &mut WorkerTask, lap: &mut Instant| {
            let now = Instant::now();
            task.time_spent += now - std::mem::replace(lap, now);
        };
        for task in tasks.iter_mut().filter(|task| is_tick || task.can_read() || is_due(task)) {
            inputs += task.read();
            account_time(task, &mut lap);
        }
        // If a whole period has brought nothing, waiting longer is unlikely to.
        let ends_round = is_round_over || !tasks.iter().any(|task| task.inbox.has_messages());
        if ends_round {
            self.round_began = began;
        }
        let must_run =
            |it: &WorkerTask| is_tick || it.inbox.has_messages() || (ends_round && it.is_mid_round);
        for task in tasks.iter_mut().filter(|task| must_run(task)) {
            let (now, taken) = task.process_inbox(out);
            inputs += taken + usize::from(is_tick);
            // The tick comes after the inbox, so that a stalled thread sees its peers' messages
            // before it times them out.
            if is_tick {
                task.tick(now, stats, count);
            }
            task.finish(now, ends_round, out);
            account_time(task, &mut lap);
        }
        let packets = out.dispatch();
        lap = Instant::now();
        for task in tasks.iter_mut().filter(|task| task.inbox.has_responses() || is_due(task)) {
            task.send_responses();
            account_time(task, &mut lap);
        }
        (inputs, packets)
    }

    /// Reports the thread's load to the pool, and gives up the workers that the pool has assigned
    /// elsewhere.
    fn sync_with_pool(&mut self) {
        if self.is_system_thread() {
            return self.pool.rescale();
        }
        let (iterations, waited, cpu) =
            (self.stats.take_iteration_time(), self.run_queue.lap(), thread_cpu());
        let cpu = cpu - std::mem::replace(&mut self.cpu, cpu);
        self.pool.report_thread(self.thread, ThreadReport { iterations, cpu, waited });
        self.pool.apply_core_claim(self.thread, &mut self.core);
        // A change of lane reorders envelopes, so go by the shard that has been here longest.
        if let Some(oldest) = self.tasks.first() {
            self.out.use_lane_of(oldest.inbox.worker);
        }
        for task in &mut self.tasks {
            self.pool.report_task(task.inbox.worker, std::mem::take(&mut task.time_spent));
        }
        let is_leaving =
            |it: &mut Box<WorkerTask>| self.pool.assigned_thread(it.inbox.worker) != self.thread;
        for task in self.tasks.extract_if(.., is_leaving) {
            debug!(shard = task.inbox.worker.0, from = self.thread, "moved a shard");
            task.inbox.detach(&self.poller);
            self.pool.send_to_assigned_thread(task);
        }
    }

    fn attach_task(&mut self, mut task: Box<WorkerTask>) {
        task.inbox.attach(&self.poller).unwrap_or_else(|error| halt(Error::Thread(error)));
        // The previous thread may have consumed the notification for events that are still pending.
        task.is_readable = true;
        self.tasks.push(task);
    }
}
