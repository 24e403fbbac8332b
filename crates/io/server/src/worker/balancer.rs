//! Balances the shards' threads. It goes by how long a new message waits for each.
//! See `journal/ceding.md`.
//!
//! A shard whose thread is busy and behind first gives connections away, which costs nothing. If
//! that is not enough, it migrates Raft groups too, so a hot group ends up alone. The groups
//! return once the thread has time to spare.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use kore_node::{Input, WorkerId};

use crate::shared::inbox::Inbox;

/// A thread whose messages wait less than this is never considered behind.
const LOW_DELAY_MICROS: u32 = 30;
/// A thread that works for a smaller share of its time reports no delay. It sheds nothing, and may
/// take Raft groups back.
const BUSY: f64 = 0.6;
/// The most connections that are given away at one tick. That is enough to shed them all in a
/// fraction of a second.
const SHED_MAX: u32 = 16;
/// A thread must have been far behind for this many ticks before it migrates a Raft group. It then
/// waits `MIGRATION_GAP_TICKS` before the next.
const MIGRATE_AFTER_TICKS: u32 = 20;
const MIGRATION_GAP_TICKS: u32 = 4;
/// A longer iteration is an outlier, and counts only as this long in the estimate of the delay.
const OUTLIER_ITERATION: Duration = Duration::from_millis(5);

/// Decides when one shard should give work to the others.
pub struct Balancer {
    ours: &'static Inbox,
    shards: &'static [Inbox],
    /// The ticks spent far behind, less those spent otherwise.
    pressure: u32,
    ticks: usize,
    stats: IterationStats,
}

/// Moving averages over a shard's iterations.
struct IterationStats {
    /// The mean time that a message which arrives at random waits for the current iteration to end.
    delay: Duration,
    /// The share of its time that the shard spends in iterations.
    busy: f64,
    sampled: Instant,
    /// The sum of the lengths of the iterations since then, in seconds, and the sum of their squares.
    sum: f64,
    sum_of_squares: f64,
}

impl IterationStats {
    fn sample(&mut self) {
        let span = self.sampled.elapsed().max(Duration::from_micros(1));
        let delay = Duration::from_secs_f64(self.sum_of_squares / 2.0 / span.as_secs_f64());
        self.delay = (3 * self.delay + delay) / 4;
        self.busy = (3.0 * self.busy + self.sum / span.as_secs_f64()) / 4.0;
        (self.sampled, self.sum, self.sum_of_squares) = (self.sampled + span, 0.0, 0.0);
    }
}

/// What a shard should give away at this tick.
#[derive(Default)]
pub struct Rebalance {
    /// The shard that should get client connections, and how many.
    pub connections: Option<(&'static Inbox, u32)>,
    /// An input that lets the shard migrate a Raft group.
    pub partition: Option<Input>,
}

impl Balancer {
    pub fn new(ours: &'static Inbox, shards: &'static [Inbox]) -> Self {
        let (delay, sampled) = (Duration::ZERO, Instant::now());
        let stats = IterationStats { delay, busy: 0.0, sampled, sum: 0.0, sum_of_squares: 0.0 };
        Self { ours, shards, pressure: 0, ticks: 0, stats }
    }

    pub fn record_iteration(&mut self, took: Duration) {
        self.stats.sum += took.as_secs_f64();
        self.stats.sum_of_squares += took.min(OUTLIER_ITERATION).as_secs_f64().powi(2);
    }

    /// Publishes this shard's delay and decides what it should give away. Call it at each tick.
    pub fn evaluate(&mut self) -> Rebalance {
        self.stats.sample();
        let ours = if self.stats.busy > BUSY { self.stats.delay.as_micros() as u32 } else { 0 };
        self.ours.delay.store(ours, Relaxed);
        crate::shared::pacing::DELAY.fetch_max(ours.into(), Relaxed);
        let delay = |inbox: &Inbox| inbox.delay.load(Relaxed);
        let idlest = self.shards.iter().min_by_key(|inbox| delay(inbox));
        let Some(idlest) = idlest.filter(|_| self.ours.worker != WorkerId::SYSTEM) else {
            return Rebalance::default();
        };
        let theirs = delay(idlest).max(LOW_DELAY_MICROS);
        let is_behind = ours > theirs * 5 / 4;
        let count = (2 * ours / theirs).min(SHED_MAX);
        let connections = is_behind.then_some((idlest, count));

        // Compare with the mean, because among many threads one is always idle by chance.
        let mean = self.shards.iter().map(delay).sum::<u32>() / self.shards.len() as u32;
        let is_far_behind = ours > mean.max(LOW_DELAY_MICROS) * 5 / 4;
        self.pressure = self.pressure.saturating_add_signed(if is_far_behind { 1 } else { -1 });
        self.ticks += 1;
        let partition = if self.pressure >= MIGRATE_AFTER_TICKS {
            self.pressure = self.pressure.saturating_sub(MIGRATION_GAP_TICKS);
            Some(Input::MigrateOut { to: idlest.worker, is_overloaded: true })
        } else {
            let next = &self.shards[self.ticks % self.shards.len()];
            let has_time = delay(next) < LOW_DELAY_MICROS.max(mean / 2);
            has_time.then_some(Input::MigrateOut { to: next.worker, is_overloaded: false })
        };
        Rebalance { connections, partition }
    }
}
