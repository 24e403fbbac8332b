//! The hot partitions that this node leads. See `journal/hot-home.md`.
//!
//! Each framed connection sends the list to its client ahead of a response, at most once for each
//! time that a worker announces a hot partition.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use kore_model::{Instant, PartitionId};
use parking_lot::RwLock;

use crate::os::clock;

/// How long an announcement lasts. A partition that stays hot is announced again every second.
const HOT_FOR: Duration = Duration::from_secs(2);

/// The partitions that the workers have announced as hot, and until when. It has a cache line to
/// itself, because its count is read with every response and seldom changes.
#[derive(Default)]
#[repr(align(128))]
pub struct HotPartitions {
    announcements: AtomicU64,
    hot_until: RwLock<BTreeMap<PartitionId, Instant>>,
}

impl HotPartitions {
    /// Records that the partition is hot, for its readers' sake, and tells no client.
    pub fn mark(&self, partition: PartitionId) {
        let (mut all, now) = (self.hot_until.write(), clock::instant());
        all.retain(|_, hot_until| *hot_until > now);
        all.insert(partition, now + HOT_FOR);
    }

    pub fn announce(&self, partition: PartitionId) {
        self.mark(partition);
        self.announcements.fetch_add(1, Release);
    }

    pub fn contains(&self, partition: PartitionId) -> bool {
        self.hot_until.read().get(&partition).is_some_and(|hot_until| *hot_until > clock::instant())
    }

    /// Returns the hot partitions if there have been more announcements than `seen`, and updates
    /// `seen`. Otherwise returns none.
    pub fn announced_since(&self, seen: &mut u64) -> Vec<PartitionId> {
        let announcements = self.announcements.load(Acquire);
        if std::mem::replace(seen, announcements) == announcements {
            return Vec::new();
        }
        let (all, now) = (self.hot_until.read(), clock::instant());
        all.iter()
            .filter(|(_, hot_until)| **hot_until > now)
            .map(|(&partition, _)| partition)
            .collect()
    }
}
