//! The failure detector, which tells a neighbour that has stopped from one that is only busy. Only
//! the speed of failover depends on it, never safety.
//!
//! It is for a node that freezes or is cut off. A process that ends is noticed sooner, by its
//! closed connection (`note_link` in `system/mod.rs`). Either way the shards are told, and their
//! followers campaign (`replica/election.rs`).
//!
//! Node heartbeats wait for the disk, and Raft's heartbeats wait for a shard that may be busy, so
//! the absence of either proves little. But a system worker has almost nothing to do. The detector
//! pings a peer whose heartbeat is late, and that peer's system worker answers at once if it is
//! running and can be reached.
//!
//! Silence is counted in our own ticks of 10 ms, so a node that was itself paused suspects nobody.
//! An idle node ticks a fifth as often. It pings as soon, and then waits five times as long.
//!
//! See `journal/failover.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_control::GroupId;
use kore_model::{Instant, NodeId};
use kore_partition::rare;

use super::announce;
use crate::TICK;
use crate::context::Context;
use crate::envelope::PeerMessage;
use crate::local_message::LocalMessage;
use crate::replica::RAFT_TICK;

/// After how many ticks of silence a peer is pinged. Heartbeats are ten ticks apart.
const PING_TICKS: [u32; 2] = [12, 16];
/// After how many it is declared silent, which is 200 ms.
const SILENT_TICKS: u32 = 20;
/// A peer that is heard again within this many ticks had not stopped.
const FALSE_ALARM_TICKS: u32 = 60;
/// For this long after a false alarm, the peer is left to Raft's own election timeouts.
const FALSE_ALARM_BACKOFF: Duration = Duration::from_secs(30);

/// Pings a peer whose heartbeat is late, and declares it silent after 200 ms without a message.
#[derive(Debug, Default)]
pub(super) struct FailureDetector {
    /// The neighbours that this incarnation has heard from.
    peers: BTreeMap<NodeId, Peer>,
    last_tick: Instant,
}

#[derive(Debug, Default)]
struct Peer {
    quiet_ticks: u32,
    ignored_until: Instant,
}

impl FailureDetector {
    /// Records that a message of any kind has come from the peer's system worker.
    pub fn hear(&mut self, from: NodeId, cx: &mut Context) {
        let peer = self.peers.entry(from).or_default();
        let quiet_ticks = std::mem::take(&mut peer.quiet_ticks);
        if cx.state.health.silent_peers.contains(&from) {
            if quiet_ticks < FALSE_ALARM_TICKS {
                peer.ignored_until = cx.now.instant + FALSE_ALARM_BACKOFF;
            }
            announce(LocalMessage::PeerHeard(from), cx);
        }
    }

    pub fn tick(&mut self, is_neighbour: impl Fn(NodeId) -> bool, cx: &mut Context) {
        self.peers.retain(|&node, _| is_neighbour(node));
        let span = cx.now.instant - std::mem::replace(&mut self.last_tick, cx.now.instant);
        let ticks = span.min(RAFT_TICK).div_duration_f64(TICK) as u32;
        for (&node, peer) in &mut self.peers {
            let until_ping = PING_TICKS[0].saturating_sub(peer.quiet_ticks);
            peer.quiet_ticks = peer.quiet_ticks.saturating_add(ticks.min(until_ping).max(1));
            if PING_TICKS.contains(&peer.quiet_ticks) {
                cx.send(node, GroupId::Control, PeerMessage::Ping);
            } else if peer.quiet_ticks == SILENT_TICKS && cx.now.instant >= peer.ignored_until {
                rare!("a node did not answer pings");
                announce(LocalMessage::PeerSilent(node), cx);
            }
        }
    }
}
