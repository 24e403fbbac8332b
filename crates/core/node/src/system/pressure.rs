//! Pressure reports tell every node which nodes are near their memory or disk limit, and which
//! streams are full there, so that a coordinator can refuse a batch for which there is no room.
//!
//! A replica cannot decline what its group has committed, and any node may coordinate a batch that
//! writes to it. So a node that is near a limit reports that to every node, and repeats the report.
//! A report that is not repeated expires, so a node that has died or is cut off holds up no writes.
//!
//! See `journal/limits.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_control::GroupId;
use kore_model::{Instant, NodeId, RaftGroupId, Resource, StreamId};

use super::announce;
use crate::context::{Context, Interval};
use crate::envelope::PeerMessage;
use crate::local_message::LocalMessage;
use crate::message::Pressure;
use crate::{Effect, StagingRoom};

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
    /// Until when each of our [`Pressure::full_groups`] is listed.
    full_until: BTreeMap<RaftGroupId, Instant>,
    full_streams: BTreeSet<StreamId>,
    staging_room: StagingRoom,
    repeats: Interval,
    /// The last report of each node that has anything to report, and when it came.
    heard: BTreeMap<NodeId, (Pressure, Instant)>,
}

impl PressureReports {
    pub fn broadcast(&mut self, short_of: Option<Resource>, cx: &mut Context) {
        self.ours = short_of;
        let short_of = self.reported(cx);
        let is_at_disk_limit = short_of.is_some() && cx.state.limits.is_at_disk_limit;
        let full_groups = self.full_until.keys().copied().filter(|_| short_of.is_some()).collect();
        let (full_streams, staging_room) = (self.full_streams.clone(), self.staging_room);
        let pressure =
            Pressure { short_of, is_at_disk_limit, full_groups, full_streams, staging_room };
        let nodes: Vec<_> = cx.state.map.nodes().map(|(node, _)| node).collect();
        for node in nodes {
            cx.send(node, GroupId::Control, PeerMessage::PressureReport(pressure.clone()));
        }
    }

    pub fn set_full_streams(&mut self, streams: BTreeSet<StreamId>, cx: &mut Context) {
        self.full_streams = streams;
        self.broadcast(self.ours, cx);
    }

    pub fn set_staging_room(&mut self, room: StagingRoom, cx: &mut Context) {
        self.staging_room = room;
        self.broadcast(self.ours, cx);
    }

    /// Sends our report again, if we are near a limit.
    pub fn repeat(&mut self, cx: &mut Context) {
        if self.reported(cx).is_some() {
            self.broadcast(self.ours, cx);
        }
    }

    /// A file system that something else has filled holds up no writes, until a Raft group needs
    /// us.
    fn reported(&self, cx: &Context) -> Option<Resource> {
        let is_needed_and_full = cx.state.limits.is_disk_full && !self.full_until.is_empty();
        self.ours.or(is_needed_and_full.then_some(Resource::Disk))
    }

    /// Lists the Raft group from the next report on.
    pub fn note_full_group(&mut self, group: RaftGroupId, until: Instant) {
        let latest = self.full_until.entry(group).or_default();
        *latest = until.max(*latest);
    }

    pub fn hear(&mut self, node: NodeId, pressure: Pressure, cx: &mut Context) {
        let last = match pressure == Pressure::default() {
            true => self.heard.remove(&node),
            false => self.heard.insert(node, (pressure.clone(), cx.now.instant)),
        };
        cx.effects.push(Effect::ShortOfMemory(node, pressure.short_of == Some(Resource::Memory)));
        cx.effects.push(Effect::StagingRoom(node, pressure.staging_room));
        if last.unwrap_or_default().0 != pressure {
            announce(LocalMessage::NearLimit(node, pressure), cx);
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        let now = cx.now.instant;
        let period = PERIOD.max(PERIOD_PER_NODE * cx.state.map.ring.len() as u32);
        let ttl = REPORT_TTL.max(3 * period);
        self.full_until.retain(|_, until| now < *until);
        let has_report = self.reported(cx).is_some()
            || !self.full_streams.is_empty()
            || self.staging_room != StagingRoom::Ample;
        if has_report && self.repeats.is_due(now, period) {
            self.broadcast(self.ours, cx);
        }
        while let Some((&node, _)) = self.heard.iter().find(|&(_, &(_, heard))| now - heard > ttl) {
            self.hear(node, Pressure::default(), cx);
        }
    }
}
