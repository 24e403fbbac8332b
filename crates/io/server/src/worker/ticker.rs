//! Times a worker's ticks. At each of them, a shard's thread also reports its use of CPU.

use std::time::{Duration, Instant};

use kore_node::{TICK, WorkerId};

use super::cores::CorePin;
use crate::os::clock;
use crate::os::machine::ThreadClock;
use crate::shared::pacing;

/// The tick of an idle node. Raft's timers count ticks of at least 50 ms, so they then run at half
/// speed. Heartbeats still come three times within a busy follower's election timeout.
const IDLE_TICK: Duration = Duration::from_millis(100);
/// The system worker of an idle node still keeps Raft's time, so that its heartbeats are not late.
const IDLE_SYSTEM_TICK: Duration = Duration::from_millis(50);

/// One thread's timer. Create it on that thread.
pub struct Ticker {
    next: Instant,
    is_idle: bool,
    /// `None` for the system worker.
    cpu: Option<ThreadClock>,
    shards: usize,
    pin: Option<CorePin>,
}

impl Ticker {
    pub fn new(worker: WorkerId, shards: usize, pin: Option<CorePin>) -> Self {
        let cpu = (worker != WorkerId::SYSTEM).then(ThreadClock::open);
        Self { next: Instant::now(), is_idle: false, cpu, shards, pin }
    }

    pub fn next(&self) -> Instant {
        self.next
    }

    pub fn release_core(&mut self) {
        self.pin.iter_mut().for_each(CorePin::release);
    }

    /// Call this after each iteration. The first one after any activity ends the slow ticks.
    pub fn advance(&mut self, has_ticked: bool) {
        if let Some(cpu) = self.cpu.as_mut().filter(|_| has_ticked) {
            let usage = cpu.lap();
            pacing::record_usage(usage, self.shards);
            self.pin.iter_mut().for_each(|pin| pin.record(usage));
        }
        if has_ticked || (self.is_idle && !pacing::is_idle()) {
            self.is_idle = pacing::is_idle();
            let idle_tick = if self.cpu.is_some() { IDLE_TICK } else { IDLE_SYSTEM_TICK };
            self.next = clock::next_tick(if self.is_idle { idle_tick } else { TICK });
        }
    }
}
