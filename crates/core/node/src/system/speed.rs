//! Measures this node for the [slow-node detector](super::slow_node): how long a sync takes, how
//! long a shard takes to answer, and how many packets are lost.

use std::time::Duration;

use kore_model::Instant;

use super::slow_node::SpeedSample;
use crate::WorkerId;
use crate::context::Context;
use crate::local_message::LocalMessage;

/// The shards of a node that has logged nothing for this long are not timed, so that they can
/// sleep.
const IDLE_AFTER: Duration = Duration::from_secs(1);

/// The latest value of each measurement.
#[derive(Debug)]
pub(super) struct SpeedGauges {
    pub sync: Duration,
    pub loss_ppm: u32,
    pub out_of_order_ppm: u32,
    shard_delay: Duration,
    /// When we sent the timed probe that no shard has answered yet.
    probed: Option<Instant>,
    /// When a shard was last found to have logged anything.
    last_logged: Option<Instant>,
    next_shard: usize,
    shards: Vec<ShardWork>,
}

/// A shard's count of its work when it last answered a probe, and the rate since the time before.
#[derive(Clone, Copy, Debug, Default)]
struct ShardWork {
    logged_bytes: u64,
    count: u64,
    at: Instant,
    per_second: u32,
}

impl SpeedGauges {
    pub fn new(shards: usize) -> Self {
        Self {
            sync: Duration::ZERO,
            loss_ppm: 0,
            out_of_order_ppm: 0,
            shard_delay: Duration::ZERO,
            probed: None,
            last_logged: None,
            next_shard: 0,
            shards: vec![ShardWork::default(); shards],
        }
    }

    /// Takes a sample. A sync or a probe that is still under way counts for as long as it has taken
    /// so far.
    pub fn sample(&mut self, cx: &mut Context) -> SpeedSample {
        let now = cx.now.instant;
        let waited = self.probed.map_or(Duration::ZERO, |sent| now - sent);
        if self.probed.is_none() {
            self.probe(cx);
        }
        // A full disk does not count as slow. It already makes its leaders transfer, and it
        // recovers as soon as it has room.
        let sync = self.sync.max(cx.state.wal.oldest_unsynced_wait(now));
        SpeedSample {
            sync: if cx.state.limits.is_disk_full { Duration::ZERO } else { sync },
            shard_delay: self.shard_delay.max(waited),
            loss_ppm: self.loss_ppm,
            out_of_order_ppm: self.out_of_order_ppm,
            work_per_second: self
                .shards
                .iter()
                .fold(0, |sum, it| it.per_second.saturating_add(sum)),
        }
    }

    /// Records a shard's answer to the probe that was `sent`, with its running totals of work and
    /// of logged bytes.
    pub fn note_answer(
        &mut self,
        shard: WorkerId,
        sent: Instant,
        count: u64,
        logged_bytes: u64,
        now: Instant,
    ) {
        if self.probed.take_if(|probed| *probed == sent).is_some() {
            self.shard_delay = now - sent;
        }
        let last = &mut self.shards[shard.0 - 1];
        let span = (now - last.at).max(super::slow_node::SAMPLE_PERIOD);
        let per_second = ((count - last.count) as f64 / span.as_secs_f64()) as u32;
        if logged_bytes > last.logged_bytes {
            self.last_logged = Some(now);
        }
        *last = ShardWork { count, logged_bytes, at: now, per_second };
    }

    /// Probes the next two shards. The quicker answer counts, so that one hot shard does not make
    /// the node look slow.
    fn probe(&mut self, cx: &mut Context) {
        let sent = cx.now.instant;
        let is_timed = self.last_logged.is_some_and(|at| sent - at < IDLE_AFTER);
        self.probed = is_timed.then_some(sent);
        if !is_timed {
            self.shard_delay = Duration::ZERO;
        }
        for _ in 0..self.shards.len().min(2) {
            self.next_shard = (self.next_shard + 1) % self.shards.len();
            cx.send_local(
                WorkerId(self.next_shard + 1),
                LocalMessage::LoadProbe { sent, is_timed },
            );
        }
    }
}
