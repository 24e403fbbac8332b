//! Compares the size of each stream with the node's share of its quota, and tells the system worker
//! which streams are full. See `journal/stream-quotas.md`.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

use kore_control::{QuotaShares, StreamGrowth};
use kore_model::{PartitionId, StreamId};
use kore_node::{Input, WorkerId};

use super::gauges::{NEAR_LIMIT_ENTER, ResourceGauges};
use super::maintenance::is_disk_full_or_halt;
use crate::shared::node::Node;
use crate::shared::pacing;

/// A stream can pass its quota by what it gets in one pause.
const PAUSE: Duration = Duration::from_millis(50);
const PAUSE_WHEN_IDLE: Duration = Duration::from_millis(200);

impl Node {
    /// See [`kore_storage::EventStore::hole_sizes`]. It leaves out the streams that were ever compacted.
    pub fn hole_sizes(
        &self,
        is_wanted: impl Fn(StreamId, PartitionId) -> bool,
    ) -> BTreeMap<StreamId, u64> {
        let (mut sizes, map) = (self.events.hole_sizes(is_wanted), self.view.map());
        if !sizes.is_empty() {
            let compacted =
                map.catalog.streams.values().filter(|it| map.catalog.was_ever_compacted(it));
            compacted.for_each(|it| _ = sizes.remove(&it.id));
        }
        sizes
    }
}

/// Checks the quotas for ever.
pub fn monitor(node: &Node, gauges: &ResourceGauges) {
    let (mut version, mut shares) = (None, QuotaShares::default());
    let (mut last_sizes, mut growth) = (BTreeMap::new(), StreamGrowth::default());
    loop {
        let (map, disk) = (node.view.map(), gauges.read().disk);
        if version.replace(map.version) != Some(map.version) {
            shares = QuotaShares::new(&map, node.id);
        }
        // A stream does not grow by being copied here.
        if gauges.has_backfilled.swap(false, Relaxed) {
            growth = StreamGrowth::default();
        }
        // The disk has no limit until it has been measured.
        let limit = if disk.limit == 0 { u64::MAX } else { disk.limit };
        let used = disk.used + node.events.unwritten_bytes();
        let sizes = shares
            .can_any_be_full(used, limit)
            .then(|| node.events.quota_sizes(|id| shares.get(id)));
        let mut sizes = sizes.unwrap_or_default();
        // A quota is for the whole stream, so it counts the events that are still to be copied here.
        let mut whole = sizes.clone();
        if shares.can_any_be_full(0, limit) {
            for (stream, bytes) in node.hole_sizes(|stream, _| shares.get(stream).is_some()) {
                *whole.entry(stream).or_default() += bytes;
            }
        }
        let mut full = shares.full_streams(&whole, used, limit);
        let runaways = growth.runaways(&sizes, used, limit, limit / 100 * NEAR_LIMIT_ENTER);
        full.extend(runaways.into_iter().filter(|&it| shares.has_default(it)));
        sizes.retain(|stream, _| full.contains(stream));
        if std::mem::replace(&mut *gauges.full_streams.lock(), full.clone()) != full {
            node.inbox(WorkerId::SYSTEM).post([Input::FullStreams(full)]);
        }
        // Events in memory count uncompressed, and no new ones come to make a flush or a pass due.
        for (&stream, _) in
            sizes.iter().filter(|&(stream, size)| last_sizes.get(stream) != Some(size))
        {
            is_disk_full_or_halt(node.events.write_stream(stream));
            node.events.compact_soon(stream);
        }
        last_sizes = sizes;
        sleep(if pacing::is_idle() { PAUSE_WHEN_IDLE } else { PAUSE });
    }
}
