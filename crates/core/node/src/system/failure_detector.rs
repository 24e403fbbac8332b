//! Tells a neighbour that has stopped from one that is only busy. Only speed depends on this.
//!
//! Heartbeats wait for the disk, and a shard may be deep in a long turn, so the silence of neither
//! proves much. But a system worker has next to nothing to do. One whose heartbeat is overdue is
//! *hailed*, and answers at once if its process runs and can be reached.
//!
//! Silence is counted in our own ticks, so a node that was itself held up blames nobody.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_control::GroupId;
use kore_model::{Instant, NodeId};
use kore_partition::rare;

use super::announce;
use crate::envelope::PeerMessage;
use crate::local_message::LocalMessage;
use crate::context::Context;

/// Heartbeats are ten ticks apart.
const PING_TICKS: [u32; 2] = [12, 16];
const SILENT_TICKS: u32 = 20;
/// A peer that is back within this long had not stopped.
const FALSE_ALARM_TICKS: u32 = 60;
/// For this long afterwards it is left to the groups' own timeouts.
const FALSE_ALARM_BACKOFF: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct FailureDetector {
    /// Those that have been heard in this run.
    peers: BTreeMap<NodeId, Peer>,
}

#[derive(Debug, Default)]
struct Peer {
    quiet_ticks: u32,
    ignored_until: Instant,
}

impl FailureDetector {
    pub fn hear(&mut self, from: NodeId, cx: &mut Context) {
        let peer = self.peers.entry(from).or_default();
        let quiet_ticks = std::mem::take(&mut peer.quiet_ticks);
        if cx.state.silent_peers.contains(&from) {
            if quiet_ticks < FALSE_ALARM_TICKS {
                peer.ignored_until = cx.now.instant + FALSE_ALARM_BACKOFF;
            }
            announce(LocalMessage::PeerHeard(from), cx);
        }
    }

    pub fn tick(&mut self, is_neighbour: impl Fn(NodeId) -> bool, cx: &mut Context) {
        self.peers.retain(|&node, _| is_neighbour(node));
        for (&node, peer) in &mut self.peers {
            peer.quiet_ticks = peer.quiet_ticks.saturating_add(1);
            if PING_TICKS.contains(&peer.quiet_ticks) {
                cx.send(node, GroupId::Control, PeerMessage::Ping);
            } else if peer.quiet_ticks == SILENT_TICKS && cx.now.instant >= peer.ignored_until {
                rare!("a node did not answer pings");
                announce(LocalMessage::PeerSilent(node), cx);
            }
        }
    }
}
