//! Pressure reports tell every node which nodes are near their memory or disk limit, so that a
//! coordinator can refuse a batch for which there is no room.
//!
//! A replica cannot decline what its group has committed, and any node may coordinate a batch that
//! writes to it. So a node that is near a limit reports that to every node, and repeats the report.
//! A report that is not repeated expires, so a node that has died or is cut off holds up no writes.
//!
//! See `journal/limits.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_control::GroupId;
use kore_model::{Instant, NodeId, Resource};

use super::announce;
use crate::context::{Context, Interval};
use crate::envelope::PeerMessage;
use crate::local_message::LocalMessage;

const PERIOD: Duration = Duration::from_millis(250);
/// A large cluster's reports are repeated less often, so that no node sends or gets more than 250 a
/// second, even when all are near their limits.
const PERIOD_PER_NODE: Duration = Duration::from_millis(4);
/// A report lasts this long, and for three periods at least.
const REPORT_TTL: Duration = Duration::from_secs(2);

/// Sends this node's pressure reports, and expires those of other nodes.
#[derive(Debug, Default)]
pub(super) struct PressureReports {
    /// The resource that this node is short of.
    ours: Option<Resource>,
    repeats: Interval,
    /// When each node that is near a limit last said so.
    heard: BTreeMap<NodeId, Instant>,
}

impl PressureReports {
    pub fn broadcast(&mut self, short_of: Option<Resource>, cx: &mut Context) {
        self.ours = short_of;
        let nodes: Vec<_> = cx.state.map.nodes().map(|(node, _)| node).collect();
        for node in nodes {
            cx.send(node, GroupId::Control, PeerMessage::PressureReport(short_of));
        }
    }

    pub fn hear(&mut self, node: NodeId, short_of: Option<Resource>, cx: &mut Context) {
        match short_of {
            Some(_) => self.heard.insert(node, cx.now.instant),
            None => self.heard.remove(&node),
        };
        if cx.state.near_limit.get(&node) != short_of.as_ref() {
            announce(LocalMessage::NearLimit(node, short_of), cx);
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        let now = cx.now.instant;
        let period = PERIOD.max(PERIOD_PER_NODE * cx.state.map.ring.len() as u32);
        let ttl = REPORT_TTL.max(3 * period);
        if self.ours.is_some() && self.repeats.is_due(now, period) {
            self.broadcast(self.ours, cx);
        }
        while let Some((&node, _)) = self.heard.iter().find(|&(_, &heard)| now - heard > ttl) {
            self.hear(node, None, cx);
        }
    }
}
