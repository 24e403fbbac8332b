//! Compares the size of each stream with the node's share of its quota, and tells the system worker
//! which streams are full. See `journal/stream-quotas.md`.

use std::thread::sleep;
use std::time::Duration;

use kore_control::QuotaShares;
use kore_node::{Input, WorkerId};

use super::gauges::ResourceGauges;
use crate::shared::node::Node;
use crate::shared::pacing;

/// A stream can pass its quota by what it gets in one pause.
const PAUSE: Duration = Duration::from_millis(50);
const PAUSE_WHEN_IDLE: Duration = Duration::from_millis(200);

/// Checks the quotas for ever.
pub fn monitor(node: &Node, gauges: &ResourceGauges) {
    let (mut version, mut shares) = (None, QuotaShares::default());
    loop {
        let (map, disk) = (node.view.map(), gauges.read().disk);
        if version.replace(map.version) != Some(map.version) {
            shares = QuotaShares::new(&map, node.id);
        }
        // The disk has no limit until it has been measured.
        let limit = if disk.limit == 0 { u64::MAX } else { disk.limit };
        let used = disk.used + node.events.unwritten_bytes();
        let full = match shares.can_any_be_full(used, limit) {
            true => shares.full_streams(&node.events.stream_sizes(), used, limit),
            false => Default::default(),
        };
        if std::mem::replace(&mut *gauges.full_streams.lock(), full.clone()) != full {
            node.inbox(WorkerId::SYSTEM).post([Input::FullStreams(full)]);
        }
        sleep(if pacing::is_idle() { PAUSE_WHEN_IDLE } else { PAUSE });
    }
}
