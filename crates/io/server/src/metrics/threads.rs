//! Gives each thread its own metrics, and keeps a list of them all.
//!
//! A thread that ends leaves its metrics to the next thread of the same name. So no total ever
//! falls, and a pool whose threads come and go leaks nothing.

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use super::hot_keys::KeySampler;
use super::{Counter, Distribution, Histogram, KINDS, OUTCOMES, REASONS, SOCKET_KINDS, Traffic};

static THREADS: Mutex<Vec<&'static ThreadMetrics>> = Mutex::new(Vec::new());

thread_local! {
    static LOCAL: ThreadSlot = ThreadSlot::take();
}

/// All that one thread counts. It is aligned so as to share no cache line with another's.
#[derive(Default)]
#[repr(align(128))]
pub struct ThreadMetrics {
    pub name: String,
    is_in_use: AtomicBool,
    pub requests: [[Counter; OUTCOMES.len()]; KINDS.len()],
    pub latency: [Histogram; KINDS.len()],
    pub not_attempted: [Counter; REASONS.len()],
    pub received: [Traffic; SOCKET_KINDS.len()],
    pub sent: [Traffic; SOCKET_KINDS.len()],
    pub peer_messages_sent: Counter,
    pub peer_writes: Counter,
    pub events_appended: Counter,
    pub elections_won: Counter,
    pub loops: Histogram,
    pub loop_inputs: Counter,
    /// When its last iteration was, as a [`kore_model::Instant`]. It stays 0 on a thread that runs
    /// no worker.
    pub last_loop: Counter,
    pub wal_bytes: Counter,
    pub syncs_started: Counter,
    pub syncs: Histogram,
    pub keys: KeySampler,
}

/// One thread's exclusive use of a [`ThreadMetrics`], which ends with the thread.
struct ThreadSlot(&'static ThreadMetrics);

impl ThreadSlot {
    fn take() -> Self {
        let name = std::thread::current().name().unwrap_or_default().to_owned();
        let mut threads = THREADS.lock();
        let claim =
            |it: &&&ThreadMetrics| it.name == name && !it.is_in_use.swap(true, Ordering::Acquire);
        if let Some(&unused) = threads.iter().find(claim) {
            return Self(unused);
        }
        let fresh = ThreadMetrics { name, is_in_use: true.into(), ..ThreadMetrics::default() };
        let fresh = &*Box::leak(Box::new(fresh));
        threads.push(fresh);
        Self(fresh)
    }
}

impl Drop for ThreadSlot {
    fn drop(&mut self) {
        self.0.is_in_use.store(false, Ordering::Release);
    }
}

/// Counts something on the calling thread.
#[inline]
pub fn local(count: impl FnOnce(&ThreadMetrics)) {
    _ = LOCAL.try_with(|slot| count(slot.0));
}

pub fn all_threads() -> Vec<&'static ThreadMetrics> {
    THREADS.lock().clone()
}

pub fn total(counter: impl Fn(&ThreadMetrics) -> &Counter) -> u64 {
    all_threads().into_iter().map(|thread| counter(thread).get()).sum()
}

pub fn total_distribution(histogram: impl Fn(&ThreadMetrics) -> &Histogram) -> Distribution {
    let mut sum = Distribution::default();
    for thread in all_threads() {
        sum.add(histogram(thread));
    }
    sum
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_that_come_and_go_lose_no_count_and_leak_nothing() {
        let count = || (0..10_000).for_each(|_| local(|it| it.wal_bytes.add(1)));
        for _ in 0..5 {
            let spawn = |_| std::thread::Builder::new().name("pool".into()).spawn(count).unwrap();
            for thread in [(); 4].map(spawn) {
                thread.join().unwrap();
            }
        }
        let pool: Vec<_> = all_threads().into_iter().filter(|it| it.name == "pool").collect();
        assert!(pool.len() <= 4);
        assert_eq!(pool.iter().map(|it| it.wal_bytes.get()).sum::<u64>(), 200_000);
    }
}
