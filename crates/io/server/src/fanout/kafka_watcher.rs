//! Deals Kafka's consumers of a busy partition among its replicas, as a leader does its own readers.
//!
//! The leader names a follower as the consumer's preferred read replica. It never names a relay, since
//! Java's client takes only a node that the metadata lists as a replica. Nor does a follower send a consumer
//! back, which only an error can do: the client returns by itself after some minutes. See `journal/relays.md`.

use std::collections::BTreeMap;

use kore_fanout::RedirectReason;
use kore_model::{NodeId, PartitionId};
use kore_wire::{KEEP_ALIVE, Page};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Fanout;
use super::follower_reads::ReaderStats;
use super::notifier::Watcher;

/// The most partitions of one watcher whose pace is kept.
const REVIEWED_MAX: usize = 64;

/// A fetch session's watcher, with the progress of its partitions that have lately had events.
pub struct KafkaWatcher {
    pub watcher: Watcher,
    /// By the partition's index in the watcher, with when it is next reviewed.
    reviewed: Mutex<BTreeMap<usize, (Instant, ReaderStats)>>,
}

impl KafkaWatcher {
    pub fn new(watcher: Watcher) -> Self {
        Self { watcher, reviewed: Mutex::default() }
    }

    /// The follower that should serve the `nth` partition, if this node leads it and any should.
    pub fn better_replica(
        &self,
        fanout: &Fanout,
        nth: usize,
        partition: PartitionId,
    ) -> Option<NodeId> {
        let (mut reviewed, now) = (self.reviewed.lock(), Instant::now());
        let (next_review, stats) = reviewed.get_mut(&nth).filter(|it| now >= it.0)?;
        *next_review = now + KEEP_ALIVE;
        let (readers, links) = (|| self.watcher.watcher_count(nth), fanout.node.bulk.links());
        let is_hot = || fanout.node.hot_partitions.contains(partition);
        let reason = stats.should_redirect(readers, is_hot, links.is_holding);
        let leads = || fanout.node.term_led(partition).is_ok();
        let follower = reason
            .filter(|&it| it != RedirectReason::Replay && leads())
            .and_then(|it| fanout.place_at_follower(partition, it, stats.rate(), &links));
        // A client that ignores the answer is served for some reviews before it is told again.
        if follower.is_some() || !stats.is_busy() {
            reviewed.remove(&nth);
        }
        follower
    }
}

impl kore_kafka::PartitionWatcher for KafkaWatcher {
    async fn changed(&self) {
        self.watcher.woken().await;
    }

    fn take_changed(&self, nth: usize) -> bool {
        self.watcher.take_mark(nth)
    }

    fn note_page(&self, nth: usize, page: &Page) {
        let mut reviewed = self.reviewed.lock();
        if reviewed.len() < REVIEWED_MAX || reviewed.contains_key(&nth) {
            let fresh = || (Instant::now() + KEEP_ALIVE, ReaderStats::default());
            reviewed.entry(nth).or_insert_with(fresh).1.record_page(page);
        }
    }
}
