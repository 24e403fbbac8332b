//! The threads that run shards: what each has done, and which shard belongs on which.
//!
//! - Thread `n` starts with worker `n`. The steward and its thread, number 0, take no part.
//! - A shard has one owner at a time. Only that thread gives it away, between two rounds, with nothing
//!   of the shard's left in its own buffers. So a move changes no input, and only speed depends on it.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use kore_node::WorkerId;
use parking_lot::Mutex;

use super::poller::Wakeup;
use super::scaling::{self, Scaler};
use super::task::WorkerTask;
use crate::pace::{self, RoundTime};

/// Shares shards out among as few threads as can keep up with them.
pub struct Pool {
    /// By thread and by worker alike.
    slots: Vec<Slot>,
    scaler: Mutex<(Scaler, Instant)>,
}

#[repr(align(128))]
struct Slot {
    wakeup: &'static Wakeup,
    /// Shards on their way to this thread.
    #[expect(clippy::vec_box, reason = "they are large, and move between threads")]
    arrivals: Mutex<Vec<Box<WorkerTask>>>,
    has_arrivals: AtomicBool,
    /// Since the last rescaling: the thread's work, and the time spent on this worker.
    thread_nanos: AtomicU64,
    task_nanos: AtomicU64,
    /// The thread that should run this worker.
    home: AtomicUsize,
}

impl Pool {
    pub fn new(wakeups: impl Iterator<Item = &'static Wakeup>, min_threads: usize) -> Self {
        let slot = |(nth, wakeup)| {
            let (arrivals, has_arrivals, thread_nanos, task_nanos) = Default::default();
            let home = AtomicUsize::new(nth);
            Slot { wakeup, arrivals, has_arrivals, thread_nanos, task_nanos, home }
        };
        let slots: Vec<_> = wakeups.enumerate().map(slot).collect();
        let scaler = Scaler::new(slots.len() - 1, min_threads);
        Self { slots, scaler: Mutex::new((scaler, Instant::now())) }
    }

    /// The thread has also `waited` for a core.
    ///
    /// That does not count as work, since on a machine with no core to spare more threads would only
    /// add to it. But long rounds count in full, whatever the reason: the thread is falling behind.
    pub fn report_thread(&self, thread: usize, rounds: RoundTime, waited: Duration) {
        let (slot, work) =
            (&self.slots[thread], rounds.all.saturating_sub(waited).max(rounds.long));
        slot.thread_nanos.fetch_add(work.as_nanos() as u64, Relaxed);
    }

    pub fn report_task(&self, worker: WorkerId, spent: Duration) {
        self.slots[worker.0].task_nanos.fetch_add(spent.as_nanos() as u64, Relaxed);
    }

    /// Due at each tick, on any one thread.
    pub fn rescale(&self) {
        let (scaler, last) = &mut *self.scaler.lock();
        let elapsed = last.elapsed();
        if elapsed < scaling::PERIOD.mul_f64(0.75) {
            return;
        }
        *last += elapsed;
        let share = |nanos: &AtomicU64| nanos.swap(0, Relaxed) as f64 / elapsed.as_nanos() as f64;
        let slots = &self.slots[1..];
        let threads: Vec<_> = slots.iter().map(|slot| share(&slot.thread_nanos)).collect();
        let shards: Vec<_> = slots.iter().map(|slot| share(&slot.task_nanos)).collect();
        let busy = shards.iter().sum();
        let homes = scaler.step(&threads, &shards);
        slots.iter().zip(homes).for_each(|(slot, home)| slot.home.store(home + 1, Relaxed));
        pace::note_load(busy);
    }

    pub fn home(&self, worker: WorkerId) -> usize {
        self.slots[worker.0].home.load(Relaxed)
    }

    pub fn send_home(&self, task: Box<WorkerTask>) {
        let slot = &self.slots[self.home(task.inbox.worker)];
        slot.arrivals.lock().push(task);
        slot.has_arrivals.store(true, SeqCst);
        slot.wakeup.wake();
    }

    pub fn has_arrivals(&self, thread: usize) -> bool {
        self.slots[thread].has_arrivals.load(SeqCst)
    }

    #[expect(clippy::vec_box, reason = "they are large, and move between threads")]
    pub fn take_arrivals(&self, thread: usize) -> Vec<Box<WorkerTask>> {
        let slot = &self.slots[thread];
        if self.has_arrivals(thread) && slot.has_arrivals.swap(false, SeqCst) {
            std::mem::take(&mut slot.arrivals.lock())
        } else {
            Vec::new()
        }
    }
}
