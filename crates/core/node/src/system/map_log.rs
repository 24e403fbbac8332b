//! The latest changes to the cluster map, so that a peer that is a little behind is sent those
//! rather than the whole map.
//!
//! Applying a change is deterministic, so any node can replay the changes, as a Kafka broker replays
//! the metadata log. The log has only changes that raised the version by one. Across any other
//! step, the whole map is sent.
//!
//! A control group that has lost entries can give out one version twice. So changes carry the
//! [`MapDigest`] of the map that they must produce, and a node that gets another ignores them. It
//! is then sent the whole map.
//!
//! See `journal/thousand.md`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{ClusterMap, GroupId, MetadataChange, MetadataProposal};
use kore_partition::rare;

use crate::context::{Context, Interval};
use crate::envelope::PeerMessage;
use crate::message::{MapChanges, MapDigest};

/// This is about the size of the map of 1,000 nodes, and holds all their joins.
const BYTES_MAX: usize = 128 << 10;
/// The shortest time between two relays, so that a burst of changes travels in a few messages.
const RELAY_PERIOD: Duration = Duration::from_millis(100);

/// The latest consecutive changes that this node has applied. It is not kept on disk.
#[derive(Debug, Default)]
pub(super) struct MapLog {
    /// The version that the first change applies to.
    start: u64,
    /// Each change, and the size of its encoding.
    changes: VecDeque<(MetadataProposal, usize)>,
    bytes: usize,
    /// The version that the node last relayed, or started with.
    relayed: Option<u64>,
    relays: Interval,
    /// The digest of the node's map.
    digest: MapDigest,
}

impl MapLog {
    /// Takes the map that the node is installing.
    pub fn follow_map(&mut self, map: &ClusterMap) {
        self.digest = MapDigest::of(map);
    }

    pub fn digest(&self) -> MapDigest {
        self.digest
    }

    /// Records a change that took the map from `version` to the next.
    pub fn record(&mut self, version: u64, proposal: MetadataProposal) {
        let is_whole =
            matches!(proposal.change, MetadataChange::Restore(_) | MetadataChange::Rebase(_));
        if version < self.end() || is_whole {
            return;
        } else if version > self.end() {
            (self.start, self.bytes) = (version, 0);
            self.changes.clear();
        }
        let bytes = postcard::to_stdvec(&proposal).expect("memory has no limit").len();
        self.changes.push_back((proposal, bytes));
        self.bytes += bytes;
        while self.bytes > BYTES_MAX {
            let (_, bytes) = self.changes.pop_front().expect("the bytes are those of changes");
            (self.start, self.bytes) = (self.start + 1, self.bytes - bytes);
        }
    }

    /// Applies those of a peer's changes that `map` lacks, and returns the result. It is `None` if
    /// there are none, if they begin after a gap, or if they do not produce the peer's map.
    pub fn replay(&mut self, map: &ClusterMap, changes: MapChanges) -> Option<ClusterMap> {
        let known = usize::try_from(map.version.checked_sub(changes.after)?).ok()?;
        let mut map = (known < changes.proposals.len()).then(|| map.clone())?;
        let missed = || (changes.after..).zip(&changes.proposals).skip(known);
        for (version, proposal) in missed() {
            if map.apply(proposal.clone()).is_err() || map.version != version + 1 {
                return None;
            }
        }
        if MapDigest::of(&map) != changes.result {
            return None;
        }
        missed().for_each(|(version, proposal)| self.record(version, proposal.clone()));
        rare!("a node replayed changes to the map");
        Some(map)
    }

    /// The message that brings a peer from `version` to the node's `map`.
    pub fn update_from(&self, version: u64, map: &Arc<ClusterMap>) -> PeerMessage {
        if !(self.start..map.version).contains(&version) || self.end() < map.version {
            return PeerMessage::Map(Arc::clone(map));
        }
        // The log is ahead of a map that is about to be replaced.
        let missed = self.changes.range(self.position(version)..self.position(map.version));
        let proposals = missed.map(|(proposal, _)| proposal.clone()).collect();
        PeerMessage::MapChanges(
            MapChanges { after: version, proposals, result: self.digest }.into(),
        )
    }

    /// Passes what is new in the node's map on to its [`ClusterMap::relay_targets`]. Nothing is
    /// sent again: a node that misses it is brought up to date by its neighbours.
    pub fn relay(&mut self, leads_control: bool, cx: &mut Context) {
        let version = cx.state.map.version;
        let relayed = *self.relayed.get_or_insert(version);
        if relayed < version && self.relays.is_due(cx.now.instant, RELAY_PERIOD) {
            self.relayed = Some(version);
            for node in cx.state.map.relay_targets(cx.id(), leads_control) {
                cx.send(node, GroupId::Control, self.update_from(relayed, &cx.state.map));
            }
        }
    }

    /// Where the change that applies to `version` is in the log.
    fn position(&self, version: u64) -> usize {
        (version - self.start) as usize
    }

    /// The version that the last change made.
    fn end(&self) -> u64 {
        self.start + self.changes.len() as u64
    }
}

#[cfg(test)]
mod tests {
    use kore_control::{ClusterId, ClusterMember, ClusterSettings, DiskId};

    use super::*;

    /// The maps after each of so many changes, the first map included, and the log of the changes.
    fn history(changes: u64) -> (Vec<Arc<ClusterMap>>, MapLog) {
        let founders = vec![ClusterMember::new(DiskId(1), "a:1", "")];
        let settings = ClusterSettings { partitions: 1, ..ClusterSettings::default() };
        let mut map = ClusterMap::bootstrap(ClusterId(1), settings, founders);
        let (mut maps, mut log) = (vec![Arc::new(map.clone())], MapLog::default());
        for token in 0..changes {
            let kafka = format!("{token:0200}");
            let change = MetadataChange::Advertise { node: map.ring[0], kafka };
            log.record(map.version, MetadataProposal::new(token, change.clone()));
            map.apply(MetadataProposal::new(token, change)).unwrap();
            maps.push(Arc::new(map.clone()));
        }
        log.follow_map(&map);
        (maps, log)
    }

    #[test]
    fn a_peer_skips_the_changes_that_it_has_and_ignores_those_after_a_gap() {
        let (maps, log) = history(4);
        let PeerMessage::MapChanges(changes) = log.update_from(maps[1].version, &maps[4]) else {
            panic!("the log has all that the peer lacks");
        };
        let replay = |map| MapLog::default().replay(map, *changes.clone()).map(Arc::new);
        let results: Vec<_> = maps.iter().map(|map| replay(map)).collect();
        let newest = Some(maps[4].clone());
        assert_eq!(results, [None, newest.clone(), newest.clone(), newest, None]);
    }

    #[test]
    fn changes_do_not_apply_to_another_map_of_the_same_version() {
        let (maps, log) = history(2);
        let PeerMessage::MapChanges(changes) = log.update_from(maps[1].version, &maps[2]) else {
            panic!("the log has all that the peer lacks");
        };
        let mut other = ClusterMap::clone(&maps[0]);
        other.apply(MetadataProposal::new(9, MetadataChange::TrustDisks(true))).unwrap();
        assert_eq!(other.version, maps[1].version);
        let mut theirs = MapLog::default();
        assert_eq!(theirs.replay(&other, *changes), None);
        assert!(theirs.changes.is_empty(), "it would pass them on");
    }

    #[test]
    fn the_whole_map_is_sent_unless_the_log_spans_the_difference() {
        let (maps, mut log) = history(1000);
        let is_whole = |log: &MapLog, from: usize, to| {
            matches!(log.update_from(maps[from].version, to), PeerMessage::Map(_))
        };
        assert!(is_whole(&log, 0, &maps[1000]) && !is_whole(&log, 900, &maps[1000]));
        log.changes.pop_back();
        assert!(is_whole(&log, 900, &maps[1000]));
    }
}
