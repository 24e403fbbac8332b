//! The keys of a secured cluster's nodes, so that a node that is removed or lost loses its rights.
//!
//! - Each node reports the key of its certificate, and again whenever that is renewed.
//! - When a member is removed or declared lost, every key that it has reported is revoked for good.
//! - A key that a remaining member uses now is spared, or nodes that share a certificate would lock
//!   themselves out. It is revoked with the last of them.
//! - A replaced member's keys are revoked once its replacement has reported its own, which on the same
//!   machine is one of them.

use std::collections::{BTreeMap, BTreeSet};

use kore_model::NodeId;
use serde::{Deserialize, Serialize};

use crate::ClusterMap;

/// A certificate that is renewed each month has long expired after so many renewals.
const KEYS_PER_NODE_MAX: usize = 16;

/// The hash of a public key. A hash of its certificate would not do, since the holder can turn an
/// ECDSA signature into another that is as valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeKey([u8; 32]);

/// The keys that members have reported, and those that are revoked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeKeys {
    /// The latest is last.
    reported: BTreeMap<NodeId, Vec<NodeKey>>,
    revoked: BTreeSet<NodeKey>,
}

impl NodeKey {
    /// Takes a `SubjectPublicKeyInfo` in DER.
    pub fn of(public_key: &[u8]) -> Self {
        Self(blake3::hash(public_key).into())
    }
}

impl NodeKeys {
    /// What a restored cluster inherits. Its members are new ones.
    pub fn only_revoked(&self) -> Self {
        Self { reported: BTreeMap::new(), revoked: self.revoked.clone() }
    }

    /// Revokes all that `other` does. Returns whether any of those is new.
    pub fn add_revoked(&mut self, other: &Self) -> bool {
        let before = self.revoked.len();
        self.revoked.extend(&other.revoked);
        self.revoked.len() > before
    }

    pub fn is_revoked(&self, key: NodeKey) -> bool {
        self.revoked.contains(&key)
    }

    pub fn latest(&self, node: NodeId) -> Option<NodeKey> {
        self.reported.get(&node)?.last().copied()
    }

    fn report(&mut self, node: NodeId, key: NodeKey) {
        let keys = self.reported.entry(node).or_default();
        keys.retain(|&it| it != key);
        keys.push(key);
        keys.drain(..keys.len().saturating_sub(KEYS_PER_NODE_MAX));
    }
}

impl ClusterMap {
    pub(crate) fn report_key(&mut self, node: NodeId, key: NodeKey) {
        self.node_keys.report(node, key);
        self.revoke_keys_of_former_members();
    }

    /// Revokes the keys of the members that have left, unless a replacement may yet report one.
    pub(crate) fn revoke_keys_of_former_members(&mut self) {
        let may_pass_on = |node: &NodeId| {
            let replacement = || self.node_at(&self.members[node].address);
            self.is_replaced(*node)
                && replacement().and_then(|it| self.node_keys.latest(it)).is_none()
        };
        let has_left = |node: &NodeId| self.is_retired(*node) && !may_pass_on(node);
        let former = Vec::from_iter(self.node_keys.reported.keys().copied().filter(has_left));
        let in_use = self.nodes().filter_map(|(node, _)| self.node_keys.latest(node));
        let in_use = BTreeSet::from_iter(in_use);
        for node in former {
            let keys = self.node_keys.reported.remove(&node).into_iter().flatten();
            self.node_keys.revoked.extend(keys.filter(|key| !in_use.contains(key)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        ClusterId, ClusterMember, ClusterSettings, DiskId, MetadataChange, MetadataProposal,
    };

    #[test]
    fn a_lost_nodes_keys_are_revoked_unless_a_remaining_member_uses_them() {
        let members = (1..=5).map(|n| ClusterMember::new(DiskId(n), format!("host{n}:1"), ""));
        let mut map =
            ClusterMap::bootstrap(ClusterId(1), ClusterSettings::default(), members.collect());
        let apply = |map: &mut ClusterMap, change| {
            map.apply(MetadataProposal::new(map.version, change)).unwrap()
        };
        let [old, shared] = [b"a", b"b"].map(|it| NodeKey::of(it));
        for (node, key) in [(4, old), (4, shared), (5, shared)] {
            apply(&mut map, MetadataChange::ReportKey { node: NodeId(node), key });
        }
        apply(&mut map, MetadataChange::DeclareLost(vec![NodeId(4)]));
        assert_eq!([old, shared].map(|it| map.node_keys.is_revoked(it)), [true, false]);
        apply(&mut map, MetadataChange::DeclareLost(vec![NodeId(5)]));
        assert!(map.node_keys.is_revoked(shared));
    }
}
