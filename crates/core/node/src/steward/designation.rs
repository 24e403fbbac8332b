//! Lets at most one witness vouch for the end of a run.
//!
//! Two copies of a killed node's disk can start on the two sides of a network cut. Both are
//! complete, so every [witness](super::witness) could vouch for one, and both would serve. A run
//! therefore names its witnesses in each mark, from the neighbours that it hears:
//!
//! - The *primary* may testify. A witness testifies to one successor only.
//! - The *backup* may testify once it knows that the primary's process ended without doing so. That
//!   keeps a node able to restart when it and its primary have both been killed.
//!
//! The backup knows this from a count. A witness counts each testimony in its heartbeats, and holds
//! it back for [`HOLD`]. A process that ends within [`BLINK`] of a heartbeat has therefore given no
//! testimony that the heartbeat did not count.
//!
//! See `journal/two-copies.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_model::{Instant, NodeId};
use serde::{Deserialize, Serialize};

use super::witness::{BLINK, Testimony};
use crate::Incarnation;

/// A tenth more than [`BLINK`], which another machine's clock measures.
const HOLD: Duration = BLINK.saturating_add(Duration::from_millis(100));
/// A neighbour that is silent for this long, which is three heartbeats, is no longer named.
const SILENCE: Duration = Duration::from_millis(300);

/// A process that could be a witness, and how many testimonies it has counted so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Attestor {
    pub node: NodeId,
    pub run: Incarnation,
    pub testimonies: u32,
}

/// The witnesses that a run has named.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Designation {
    /// Rises by one with each change in the run.
    version: u64,
    primary: Option<Attestor>,
    backup: Option<Attestor>,
}

/// A node's part on both sides: it names its own witnesses, and decides when it may be one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Designations {
    ours: Designation,
    testimonies: u32,
    peers: BTreeMap<NodeId, PeerRecord>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct PeerRecord {
    last: Option<CountReport>,
    /// The last of its processes that we saw end, with a count that is known to be final.
    ended: Option<Attestor>,
    /// The run of it for which we last counted a testimony, and when.
    counted: Option<(Incarnation, Instant)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct CountReport {
    attestor: Attestor,
    sent_after: Instant,
    received: Instant,
}

impl Attestor {
    fn is(self, other: Option<Self>) -> bool {
        other.is_some_and(|other| (self.node, self.run) == (other.node, other.run))
    }
}

impl Designation {
    /// Whether a disk that ends with this designation may take the word of `witness`, which was
    /// entitled to give it under `heard`.
    ///
    /// A run can die with a mark that is synced and that nobody has heard of, so its copies can
    /// differ by one designation. The witness must then be entitled under both.
    pub fn admits(self, witness: Attestor, heard: Self) -> bool {
        let was_held = heard.backup.is_some();
        self == heard
            || (self.version == heard.version + 1
                && witness.is(self.primary)
                && (was_held || self.backup.is_none()))
    }
}

impl Designations {
    /// What our heartbeats report.
    pub fn testimonies(&self) -> u32 {
        self.testimonies
    }

    pub fn retain(&mut self, is_member: impl Fn(NodeId) -> bool) {
        self.peers.retain(|&node, _| is_member(node));
    }

    /// `sent_after` is a time of ours that the heartbeat is known to follow.
    pub fn hear(&mut self, attestor: Attestor, sent_after: Instant, now: Instant) {
        let last = Some(CountReport { attestor, sent_after, received: now });
        self.peers.entry(attestor.node).or_default().last = last;
    }

    pub fn see_end(&mut self, node: NodeId, run: Incarnation, now: Instant) {
        if let Some(peer) = self.peers.get_mut(&node)
            && let Some(last) = peer.last.take_if(|last| last.attestor.run == run)
            && now - last.sent_after <= BLINK
        {
            peer.ended = Some(last.attestor);
        }
    }

    /// For our next mark. The order is fixed, so the choice changes only when a neighbour does.
    pub fn designate(&mut self, neighbours: &BTreeSet<NodeId>, now: Instant) -> Designation {
        let reports = neighbours.iter().rev().filter_map(|node| self.peers.get(node)?.last);
        let mut live = reports.filter(|it| now - it.received <= SILENCE).map(|it| it.attestor);
        let (primary, backup) = (live.next(), live.next());
        // If all are silent, it is more likely that we were paused.
        if primary.is_some() && (primary, backup) != (self.ours.primary, self.ours.backup) {
            self.ours = Designation { version: self.ours.version + 1, primary, backup };
        }
        self.ours
    }

    /// Counts what we could say of `peer`. Call it for every peer before any heartbeat is made.
    pub fn count(&mut self, us: Attestor, peer: NodeId, testimony: Testimony, now: Instant) {
        let Designation { primary, backup, .. } = testimony.designation();
        let counted = &mut self.peers.entry(peer).or_default().counted;
        let is_held = backup.is_some() && (us.is(primary) || us.is(backup));
        if is_held && counted.is_none_or(|(run, _)| run != testimony.to) {
            *counted = Some((testimony.to, now));
            self.testimonies += 1;
        }
    }

    pub fn may_give(&self, us: Attestor, peer: NodeId, testimony: Testimony, now: Instant) -> bool {
        let Designation { primary, backup, .. } = testimony.designation();
        let has_ended = |it: Attestor| self.peers.get(&it.node).and_then(|it| it.ended) == Some(it);
        let counted = self.peers.get(&peer).and_then(|peer| peer.counted);
        let has_held = counted.is_some_and(|(run, at)| run == testimony.to && now - at >= HOLD);
        let is_entitled = us.is(primary) || (us.is(backup) && primary.is_some_and(has_ended));
        is_entitled && (has_held || backup.is_none())
    }
}
