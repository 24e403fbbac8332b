//! The threads that run shards: how loaded each is, and which shard is assigned to which. See
//! `journal/elastic-threads.md`.
//!
//! - Thread `n` starts with worker `n`. The system worker and its thread, number 0, take no part.
//! - A shard has one owner at a time. Only that thread gives it away, between two iterations, with
//!   none of the shard's output left in its buffers. So a move changes no input, and only speed
//!   depends on it.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use kore_node::WorkerId;
use parking_lot::Mutex;

use super::cores::{CoreClaims, ThreadUsage};
use super::scaling::{self, LoadSample, SMOOTHING, Scaler};
use super::task::WorkerTask;
use crate::os::machine;
use crate::os::poller::Wakeup;
use crate::shared::pacing::{self, IterationTime};

const NO_CORE: usize = usize::MAX;
/// The machine is short of CPU if the threads wait for a core this long for each second that they
/// run.
const CORE_WAIT_RATIO: f64 = 0.2;

/// The flags that concern the pool.
pub struct PoolSettings {
    pub shards: usize,
    pub min_threads: usize,
    /// Whether busy threads choose cores of their own.
    pub claims_cores: bool,
}

/// Assigns the shards to as few threads as can keep up with them.
pub struct ThreadPool {
    /// Slot `n` describes both thread `n` and worker `n`.
    slots: Vec<Slot>,
    /// The cores that the process may use.
    cores: Vec<usize>,
    scaling: Mutex<ScalingState>,
}

/// What [`ThreadPool::rescale`] keeps between calls. Threads are numbered from 0 here, without the system worker's.
struct ScalingState {
    scaler: Scaler,
    /// `None` if the operator has chosen the cores, or turned pinning off.
    claims: Option<CoreClaims>,
    usage: Vec<ThreadUsage>,
    rescaled: Instant,
}

/// What a thread has done since its last report.
pub struct ThreadReport {
    pub iterations: IterationTime,
    pub cpu: Duration,
    /// The time spent waiting for a core, in an iteration or before one.
    pub waited: Duration,
}

#[repr(align(128))]
struct Slot {
    wakeup: &'static Wakeup,
    /// The shards that are on their way to this thread.
    #[expect(clippy::vec_box, reason = "they are large, and move between threads")]
    arrivals: Mutex<Vec<Box<WorkerTask>>>,
    has_arrivals: AtomicBool,
    /// These four count nanoseconds since the last rescaling: how long the thread has run, waited
    /// for a core and been in long iterations, and the time spent on this worker.
    running: AtomicU64,
    waiting: AtomicU64,
    behind: AtomicU64,
    spent: AtomicU64,
    /// The core to which the thread should be pinned, or [`NO_CORE`].
    core: AtomicUsize,
    /// The thread that should run this worker.
    assigned_thread: AtomicUsize,
}

impl ThreadPool {
    pub fn new(wakeups: impl Iterator<Item = &'static Wakeup>, settings: PoolSettings) -> Self {
        let slot = |(nth, wakeup)| {
            let (core, assigned_thread) = (AtomicUsize::new(NO_CORE), AtomicUsize::new(nth));
            Slot {
                wakeup,
                arrivals: Mutex::default(),
                has_arrivals: AtomicBool::new(false),
                running: AtomicU64::new(0),
                waiting: AtomicU64::new(0),
                behind: AtomicU64::new(0),
                spent: AtomicU64::new(0),
                core,
                assigned_thread,
            }
        };
        let PoolSettings { shards, min_threads, claims_cores } = settings;
        let scaling = ScalingState {
            scaler: Scaler::new(shards, min_threads),
            claims: claims_cores.then(|| CoreClaims::new(shards)),
            usage: vec![ThreadUsage::default(); shards],
            rescaled: Instant::now(),
        };
        let slots = wakeups.enumerate().map(slot).collect();
        Self { slots, cores: machine::allowed_cores(), scaling: scaling.into() }
    }

    pub fn report_thread(
        &self,
        thread: usize,
        ThreadReport { iterations, cpu, waited }: ThreadReport,
    ) {
        let slot = &self.slots[thread];
        // Take the larger, because the CPU clock stops while a hypervisor has the core, and an
        // iteration does not.
        add(&slot.running, cpu.max(iterations.all.saturating_sub(waited)));
        add(&slot.waiting, waited);
        add(&slot.behind, iterations.long);
    }

    pub fn report_task(&self, worker: WorkerId, spent: Duration) {
        add(&self.slots[worker.0].spent, spent);
    }

    /// Reassigns shards and cores from the threads' reports. Any one thread calls it at each tick.
    pub fn rescale(&self) {
        let ScalingState { scaler, claims, usage, rescaled } = &mut *self.scaling.lock();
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
        let sample = LoadSample {
            threads: shares(|slot| &slot.running),
            behind: shares(|slot| &slot.behind),
            shards: shares(|slot| &slot.spent),
            spare_cores: claims.as_ref().map_or(slots.len(), CoreClaims::spare),
            is_short_of_cores: claims.as_ref().is_some_and(CoreClaims::is_short),
            share: claims.as_ref().and_then(CoreClaims::share),
        };
        let before = scaler.threads();
        let assignment = scaler.step(&sample);
        slots.iter().zip(assignment).for_each(|(slot, assigned_thread)| {
            slot.assigned_thread.store(assigned_thread + 1, Relaxed)
        });

        let latest = sample.threads.into_iter().zip(shares(|slot| &slot.waiting));
        for (usage, (running, waiting)) in usage.iter_mut().zip(latest) {
            usage.running += SMOOTHING * (running.min(1.0) - usage.running);
            usage.waiting += SMOOTHING * (waiting.min(1.0) - usage.waiting);
        }
        let total = |part: fn(&ThreadUsage) -> f64| usage.iter().map(part).sum::<f64>();
        let is_short_of_cpu = total(|it| it.waiting) > CORE_WAIT_RATIO * total(|it| it.running);
        pacing::record_load(sample.shards.iter().sum(), is_short_of_cpu);

        let Some(claims) = claims else { return };
        claims.use_spare(scaler.threads().saturating_sub(before));
        claims.review(usage);
        for (thread, slot) in slots.iter().enumerate() {
            slot.core.store(claims.core_of(thread).unwrap_or(NO_CORE), Relaxed);
        }
    }

    /// Pins the calling thread to the core that it has claimed, or unpins it. `held` is the core
    /// that it is pinned to so far.
    pub fn apply_core_claim(&self, thread: usize, held: &mut Option<usize>) {
        let core = Some(self.slots[thread].core.load(Relaxed)).filter(|&core| core != NO_CORE);
        if std::mem::replace(held, core) != core {
            machine::pin_to_cores(if core.is_some() { core.as_slice() } else { &self.cores });
        }
    }

    pub fn assigned_thread(&self, worker: WorkerId) -> usize {
        self.slots[worker.0].assigned_thread.load(Relaxed)
    }

    pub fn send_to_assigned_thread(&self, task: Box<WorkerTask>) {
        let slot = &self.slots[self.assigned_thread(task.inbox.worker)];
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
