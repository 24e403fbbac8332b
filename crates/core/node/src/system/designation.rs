//! Lets at most one attestor vouch for the end of a run.
//!
//! Two copies of a killed node's disk can start on the two sides of a network cut. Both are
//! complete, so every [attestor](super::attestor) could vouch for one, and both would serve. A run
//! therefore names its attestors in each mark, from the neighbours that it hears:
//!
//! - The *primary* may testify. An attestor testifies to one successor only.
//! - The *backup* may testify once it knows that the primary's process ended without doing so. That
//!   keeps a node able to restart when it and its primary have both been killed.
//!
//! The backup knows this from a count. An attestor counts each testimony in its heartbeats, and holds
//! it back for [`ATTESTATION_DELAY`]. A process that ends within [`WATCH_GAP_MAX`] of a heartbeat has therefore given no
//! testimony that the heartbeat did not count.
//!
//! See `journal/two-copies.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_model::{Instant, NodeId};
use serde::{Deserialize, Serialize};

use super::attestor::{WATCH_GAP_MAX, Attestation};
use crate::Incarnation;

/// A tenth more than [`WATCH_GAP_MAX`], which another machine's clock measures.
const ATTESTATION_DELAY: Duration = WATCH_GAP_MAX.saturating_add(Duration::from_millis(100));
/// A neighbour that is silent for this long, which is three heartbeats, is no longer named.
const CANDIDATE_TIMEOUT: Duration = Duration::from_millis(300);

/// A process that could be an attestor, and how many testimonies it has counted so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct AttestorId {
    pub node: NodeId,
    pub incarnation: Incarnation,
    pub attestations: u32,
}

/// The attestors that a run has named.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Designation {
    /// Rises by one with each change in the run.
    version: u64,
    primary: Option<AttestorId>,
    backup: Option<AttestorId>,
}

/// A node's part on both sides: it names its own attestors, and decides when it may be one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Designations {
    ours: Designation,
    attestations: u32,
    peers: BTreeMap<NodeId, PeerRecord>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct PeerRecord {
    last: Option<CountReport>,
    /// The last of its processes that we saw end, with a count that is known to be final.
    ended: Option<AttestorId>,
    /// The run of it for which we last counted a testimony, and when.
    counted: Option<(Incarnation, Instant)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct CountReport {
    attestor: AttestorId,
    sent_after: Instant,
    received: Instant,
}

impl AttestorId {
    fn is(self, other: Option<Self>) -> bool {
        other.is_some_and(|other| (self.node, self.incarnation) == (other.node, other.incarnation))
    }
}

impl Designation {
    /// Whether a disk that ends with this designation may take the word of `attestor`, which was
    /// entitled to give it under `heard`.
    ///
    /// A run can die with a mark that is synced and that nobody has heard of, so its copies can
    /// differ by one designation. The attestor must then be entitled under both.
    pub fn admits(self, attestor: AttestorId, heard: Self) -> bool {
        let was_held = heard.backup.is_some();
        self == heard
            || (self.version == heard.version + 1
                && attestor.is(self.primary)
                && (was_held || self.backup.is_none()))
    }
}

impl Designations {
    /// What our heartbeats report.
    pub fn attestations(&self) -> u32 {
        self.attestations
    }

    pub fn retain(&mut self, is_member: impl Fn(NodeId) -> bool) {
        self.peers.retain(|&node, _| is_member(node));
    }

    /// `sent_after` is a time of ours that the heartbeat is known to follow.
    pub fn hear(&mut self, attestor: AttestorId, sent_after: Instant, now: Instant) {
        let last = Some(CountReport { attestor, sent_after, received: now });
        self.peers.entry(attestor.node).or_default().last = last;
    }

    pub fn note_end(&mut self, node: NodeId, incarnation: Incarnation, now: Instant) {
        if let Some(peer) = self.peers.get_mut(&node)
            && let Some(last) = peer.last.take_if(|last| last.attestor.incarnation == incarnation)
            && now - last.sent_after <= WATCH_GAP_MAX
        {
            peer.ended = Some(last.attestor);
        }
    }

    /// For our next mark. The order is fixed, so the choice changes only when a neighbour does.
    pub fn designate(&mut self, neighbours: &BTreeSet<NodeId>, now: Instant) -> Designation {
        let reports = neighbours.iter().rev().filter_map(|node| self.peers.get(node)?.last);
        let mut live =
            reports.filter(|it| now - it.received <= CANDIDATE_TIMEOUT).map(|it| it.attestor);
        let (primary, backup) = (live.next(), live.next());
        // If all are silent, it is more likely that we were paused.
        if primary.is_some() && (primary, backup) != (self.ours.primary, self.ours.backup) {
            self.ours = Designation { version: self.ours.version + 1, primary, backup };
        }
        self.ours
    }

    /// Counts what we could say of `peer`. Call it for every peer before any heartbeat is made.
    pub fn count(&mut self, us: AttestorId, peer: NodeId, attestation: Attestation, now: Instant) {
        let Designation { primary, backup, .. } = attestation.designation();
        let counted = &mut self.peers.entry(peer).or_default().counted;
        let is_held = backup.is_some() && (us.is(primary) || us.is(backup));
        if is_held && counted.is_none_or(|(incarnation, _)| incarnation != attestation.to) {
            *counted = Some((attestation.to, now));
            self.attestations += 1;
        }
    }

    pub fn may_attest(
        &self,
        us: AttestorId,
        peer: NodeId,
        attestation: Attestation,
        now: Instant,
    ) -> bool {
        let Designation { primary, backup, .. } = attestation.designation();
        let has_ended =
            |it: AttestorId| self.peers.get(&it.node).and_then(|it| it.ended) == Some(it);
        let counted = self.peers.get(&peer).and_then(|peer| peer.counted);
        let has_held = counted.is_some_and(|(incarnation, at)| {
            incarnation == attestation.to && now - at >= ATTESTATION_DELAY
        });
        let is_entitled = us.is(primary) || (us.is(backup) && primary.is_some_and(has_ended));
        is_entitled && (has_held || backup.is_none())
    }
}
