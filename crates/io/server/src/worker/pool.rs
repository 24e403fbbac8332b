//! The threads that run shards: what each has done, and which shard belongs on which.
//!
//! - Thread `n` starts with worker `n`. The system worker and its thread, number 0, take no part.
//! - A shard has one owner at a time. Only that thread gives it away, between two rounds, with nothing
//!   of the shard's left in its own buffers. So a move changes no input, and only speed depends on it.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use kore_node::WorkerId;
use parking_lot::Mutex;

use super::cores::{CoreClaims, ThreadUsage};
use super::scaling::{self, SMOOTHING, Sample, Scaler};
use super::task::WorkerTask;
use crate::os::machine;
use crate::os::poller::Wakeup;
use crate::shared::batching_delay::{self, RoundTime};

const NO_CORE: usize = usize::MAX;
/// The machine is crowded if the threads wait for a core this long for each second that they run.
const CROWDED: f64 = 0.2;

/// The flags that concern the pool.
pub struct PoolSettings {
    pub shards: usize,
    pub min_threads: usize,
    /// Whether busy threads choose cores of their own.
    pub claims_cores: bool,
}

/// Shares shards out among as few threads as can keep up with them.
pub struct Pool {
    /// By thread and by worker alike.
    slots: Vec<Slot>,
    /// The cores that the process may use.
    cores: Vec<usize>,
    control: Mutex<Control>,
}

/// What [`Pool::rescale`] keeps between calls. Threads are numbered from 0 here, without the system worker's.
struct Control {
    scaler: Scaler,
    /// `None` if the operator has chosen the cores.
    claims: Option<CoreClaims>,
    usage: Vec<ThreadUsage>,
    rescaled: Instant,
}

/// What a thread has done since its last report.
pub struct ThreadReport {
    pub rounds: RoundTime,
    pub cpu: Duration,
    /// For a core, in a round or before one.
    pub waited: Duration,
}

#[repr(align(128))]
struct Slot {
    wakeup: &'static Wakeup,
    /// Shards on their way to this thread.
    #[expect(clippy::vec_box, reason = "they are large, and move between threads")]
    arrivals: Mutex<Vec<Box<WorkerTask>>>,
    has_arrivals: AtomicBool,
    /// In nanoseconds since the last rescaling: how long the thread has run, waited for a core and
    /// been in long rounds, and the time spent on this worker.
    running: AtomicU64,
    waiting: AtomicU64,
    behind: AtomicU64,
    spent: AtomicU64,
    /// The core that the thread should keep to, or [`NO_CORE`].
    core: AtomicUsize,
    /// The thread that should run this worker.
    home: AtomicUsize,
}

impl Pool {
    pub fn new(wakeups: impl Iterator<Item = &'static Wakeup>, settings: PoolSettings) -> Self {
        let slot = |(nth, wakeup)| {
            let (arrivals, has_arrivals, [running, waiting, behind, spent]) = Default::default();
            let (core, home) = (AtomicUsize::new(NO_CORE), AtomicUsize::new(nth));
            Slot { wakeup, arrivals, has_arrivals, running, waiting, behind, spent, core, home }
        };
        let PoolSettings { shards, min_threads, claims_cores } = settings;
        let control = Control {
            scaler: Scaler::new(shards, min_threads),
            claims: claims_cores.then(|| CoreClaims::new(shards)),
            usage: vec![ThreadUsage::default(); shards],
            rescaled: Instant::now(),
        };
        let slots = wakeups.enumerate().map(slot).collect();
        Self { slots, cores: machine::allowed_cores(), control: control.into() }
    }

    pub fn report_thread(&self, thread: usize, ThreadReport { rounds, cpu, waited }: ThreadReport) {
        let slot = &self.slots[thread];
        // The CPU clock stops while a hypervisor has the core, and a round does not.
        add(&slot.running, cpu.max(rounds.all.saturating_sub(waited)));
        add(&slot.waiting, waited);
        add(&slot.behind, rounds.long);
    }

    pub fn report_task(&self, worker: WorkerId, spent: Duration) {
        add(&self.slots[worker.0].spent, spent);
    }

    /// Due at each tick, on any one thread.
    pub fn rescale(&self) {
        let Control { scaler, claims, usage, rescaled } = &mut *self.control.lock();
        let elapsed = rescaled.elapsed();
        if elapsed < scaling::PERIOD.mul_f64(0.75) {
            return;
        }
        *rescaled += elapsed;
        let slots = &self.slots[1..];
        let shares = |nanos: fn(&Slot) -> &AtomicU64| -> Vec<f64> {
            let share = |slot| nanos(slot).swap(0, Relaxed) as f64 / elapsed.as_nanos() as f64;
            slots.iter().map(share).collect()
        };
        let sample = Sample {
            threads: shares(|slot| &slot.running),
            behind: shares(|slot| &slot.behind),
            shards: shares(|slot| &slot.spent),
            spare_cores: claims.as_ref().map_or(slots.len(), CoreClaims::spare),
            is_short_of_cores: claims.as_ref().is_some_and(CoreClaims::is_short),
        };
        let before = scaler.threads();
        let homes = scaler.step(&sample);
        slots.iter().zip(homes).for_each(|(slot, home)| slot.home.store(home + 1, Relaxed));

        let latest = sample.threads.into_iter().zip(shares(|slot| &slot.waiting));
        for (usage, (running, waiting)) in usage.iter_mut().zip(latest) {
            usage.running += SMOOTHING * (running.min(1.0) - usage.running);
            usage.waiting += SMOOTHING * (waiting.min(1.0) - usage.waiting);
        }
        let total = |part: fn(&ThreadUsage) -> f64| usage.iter().map(part).sum::<f64>();
        let is_crowded = total(|it| it.waiting) > CROWDED * total(|it| it.running);
        batching_delay::note_load(sample.shards.iter().sum(), is_crowded);

        let Some(claims) = claims else { return };
        claims.use_spare(scaler.threads().saturating_sub(before));
        claims.review(usage);
        for (thread, slot) in slots.iter().enumerate() {
            slot.core.store(claims.core_of(thread).unwrap_or(NO_CORE), Relaxed);
        }
    }

    /// Moves the calling thread to the core that it now has, or frees it. It has `held` one so far.
    pub fn follow_claim(&self, thread: usize, held: &mut Option<usize>) {
        let core = Some(self.slots[thread].core.load(Relaxed)).filter(|&core| core != NO_CORE);
        if std::mem::replace(held, core) != core {
            machine::keep_to(if core.is_some() { core.as_slice() } else { &self.cores });
        }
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

fn add(nanos: &AtomicU64, time: Duration) {
    nanos.fetch_add(time.as_nanos() as u64, Relaxed);
}
