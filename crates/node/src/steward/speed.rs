//! Takes the measurements of this node that the [slow-node detector](super::slow_node) goes by.

use std::time::Duration;

use kore_model::Instant;

use super::slow_node::Sample;
use crate::WorkerId;
use crate::notice::News;
use crate::turn::Turn;

/// The latest of each measurement.
#[derive(Debug)]
pub(super) struct SpeedGauges {
    pub sync: Duration,
    pub loss_ppm: u32,
    shard_delay: Duration,
    /// When the probe was sent that no shard has answered yet.
    probed: Option<Instant>,
    next_shard: usize,
    shards: Vec<ShardWork>,
}

/// A shard's count of its work when it last answered a probe, and the rate since the time before.
#[derive(Clone, Copy, Debug, Default)]
struct ShardWork {
    count: u64,
    at: Instant,
    per_second: u32,
}

impl SpeedGauges {
    pub fn new(shards: usize) -> Self {
        Self {
            sync: Duration::ZERO,
            loss_ppm: 0,
            shard_delay: Duration::ZERO,
            probed: None,
            next_shard: 0,
            shards: vec![ShardWork::default(); shards],
        }
    }

    /// What is still under way counts for as long as it has taken so far.
    pub fn sample(&mut self, turn: &mut Turn) -> Sample {
        let now = turn.now.instant;
        let waited = self.probed.map_or(Duration::ZERO, |sent| now - sent);
        if self.probed.is_none() {
            self.probe(turn);
        }
        Sample {
            sync: self.sync.max(turn.node.wal.backlog(now)),
            shard_delay: self.shard_delay.max(waited),
            loss_ppm: self.loss_ppm,
            work_per_second: self
                .shards
                .iter()
                .fold(0, |sum, it| it.per_second.saturating_add(sum)),
        }
    }

    pub fn note_answer(&mut self, shard: WorkerId, sent: Instant, count: u64, now: Instant) {
        if self.probed.take_if(|probed| *probed == sent).is_some() {
            self.shard_delay = now - sent;
        }
        let last = &mut self.shards[shard.0 - 1];
        let span = (now - last.at).max(super::slow_node::SAMPLE_PERIOD);
        let per_second = ((count - last.count) as f64 / span.as_secs_f64()) as u32;
        *last = ShardWork { count, at: now, per_second };
    }

    /// Two shards are asked and the quicker counts, so that one hot shard is not a slow node.
    fn probe(&mut self, turn: &mut Turn) {
        self.probed = Some(turn.now.instant);
        for _ in 0..self.shards.len().min(2) {
            self.next_shard = (self.next_shard + 1) % self.shards.len();
            turn.tell(WorkerId(self.next_shard + 1), News::Probe(turn.now.instant));
        }
    }
}
