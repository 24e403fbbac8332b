//! Evens out the shards' threads more finely than moving whole shards can, by how long new mail
//! waits for each.
//!
//! A shard on a busy thread that is behind first gives away clients' connections, which costs
//! nothing. If that is not enough, it cedes partitions too. So a hot
//! partition ends up alone. They are given back once there is time to spare.

use std::sync::atomic::Ordering::Relaxed;

use kore_node::{Input, WorkerId};

use crate::shared::batching_delay::IterationStats;
use crate::shared::inbox::Inbox;

/// A thread whose mail waits less than this, in microseconds, has time enough.
const LOW_DELAY_MICROS: u32 = 30;
/// A thread that works for less of its time than this needs no relief, and may take partitions back.
const BUSY: f64 = 0.6;
/// Connections given away at one tick. Enough to be rid of them all in a fraction of a second.
const SHED_MAX: u32 = 16;
/// How many ticks a thread must have been far behind before it cedes a partition, and between one
/// and the next.
const MIGRATE_AFTER_TICKS: u32 = 20;
const MIGRATION_GAP_TICKS: u32 = 4;

pub struct Balancer {
    ours: &'static Inbox,
    shards: &'static [Inbox],
    /// Ticks spent far behind, less those spent otherwise.
    pressure: u32,
    ticks: usize,
}

#[derive(Default)]
pub struct Rebalance {
    pub connections: Option<(&'static Inbox, u32)>,
    pub partition: Option<Input>,
}

impl Balancer {
    pub fn new(ours: &'static Inbox, shards: &'static [Inbox]) -> Self {
        Self { ours, shards, pressure: 0, ticks: 0 }
    }

    /// Due at each tick. `stats` is that of the shard's thread, which runs `tasks` shards in all.
    pub fn evaluate(&mut self, stats: &IterationStats, tasks: usize) -> Rebalance {
        let is_busy = stats.busy() > BUSY;
        let ours = if is_busy { stats.delay().as_micros() as u32 } else { 0 };
        self.ours.delay.store(ours, Relaxed);
        let delay = |inbox: &Inbox| inbox.delay.load(Relaxed);
        let idlest = self.shards.iter().min_by_key(|inbox| delay(inbox));
        let Some(idlest) = idlest.filter(|_| self.ours.worker != WorkerId::SYSTEM) else {
            return Rebalance::default();
        };
        let theirs = delay(idlest).max(LOW_DELAY_MICROS);
        let is_behind = ours > theirs * 5 / 4;
        let count = (2 * ours / theirs).min(SHED_MAX).div_ceil(tasks as u32);
        let connections = is_behind.then_some((idlest, count));

        // Against the usual thread, since among many one is always idle by chance.
        let mean = self.shards.iter().map(delay).sum::<u32>() / self.shards.len() as u32;
        let is_far_behind = ours > mean.max(LOW_DELAY_MICROS) * 5 / 4;
        self.pressure = self.pressure.saturating_add_signed(if is_far_behind { 1 } else { -1 });
        self.ticks += 1;
        let partition = if self.pressure >= MIGRATE_AFTER_TICKS {
            self.pressure = self.pressure.saturating_sub(MIGRATION_GAP_TICKS * tasks as u32);
            Some(Input::MigrateOut { to: idlest.worker, is_overloaded: true })
        } else {
            let next = &self.shards[self.ticks % self.shards.len()];
            let has_time = delay(next) < LOW_DELAY_MICROS.max(mean / 2);
            has_time.then_some(Input::MigrateOut { to: next.worker, is_overloaded: false })
        };
        Rebalance { connections, partition }
    }
}
