//! The cluster version, which says which release's records the cluster's disks may hold. See
//! `journal/upgrades-stop-all-nodes.md`.
//!
//! - All nodes switch to a higher version together. Each cluster version has its own peer protocol, so the nodes that
//!   talk to each other all have the same [`ClusterVersion::latest`].
//! - A node marks its data directory with that before it writes anything, and then writes only the
//!   newest form of each record. Nothing waits for the map.
//! - The control group's leader logs a [`MetadataChange::Upgrade`] before any other change. So the
//!   map's version says by which release's rules each entry of that log applies.
//! - Up to version 3 an operator set a *target*, which took effect once every node had reported its
//!   mark. Those entries must still apply as they did.

use derive_more::Display;
use kore_model::{Catalog, Invalid, NodeId};
use serde::{Deserialize, Serialize};

use crate::ClusterMap;
#[cfg(doc)]
use crate::MetadataChange;

/// The last byte is [`ClusterVersion::latest`]. A program has it in this one place, so the tests of
/// upgrades can make the next release from a copy of the file, and need no switch in the code.
static STAMP: [u8; 22] = *b"Kore cluster version:\x09";

/// A set of formats and features, like Kafka's `metadata.version`. Each includes the earlier ones.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    pub const FIRST: Self = Self(1);
    /// Raft groups' logs may hold Sweep and Retime commands, and their checkpoints a time basis.
    pub const LIFETIMES: Self = Self(3);
    /// A removed member gives up its address, and a replaced one may join again at another.
    pub const REJOINING: Self = Self(3);
    /// The settings of all topics together are bounded.
    pub const BOUNDED_CONFIGS: Self = Self(3);
    /// A recovery gives no Raft group to a silent node, an epoch reserves its table numbers with
    /// the Raft groups, and the control group's log may supersede a rival map.
    pub const SAFE_RECOVERY: Self = Self(3);
    /// The map remembers that a stream was compacted once that is turned off.
    pub const WAS_COMPACTED: Self = Self(3);
    /// A node's write-ahead log may hold its machine's last pause, and its reasons to doubt its time.
    pub const SAVED_PAUSES: Self = Self(3);
    /// A replacement takes its predecessor's place among a group's leaving replicas too.
    pub const REPLACED_WHILE_LEAVING: Self = Self(3);
    /// The map records how a new stream's keys are placed, and a stream's former numbers of partitions.
    pub const KEY_PLACEMENT: Self = Self(4);
    /// A secured node marks its data directory as such.
    pub const SECURED_MARK: Self = Self(4);
    /// A backup says whether its cluster's clocks were synchronised.
    pub const SYNCHRONISED_CLOCKS: Self = Self(4);
    /// A stream's revision rises at each change, though it may be from the map of a cluster that was backed up.
    pub const RISING_REVISIONS: Self = Self(7);
    /// A stream records that its keys were once placed otherwise than by Kore's hash.
    const WAS_UNHASHED: Self = Self(7);
    /// Nodes record in the tier's store where their disks run.
    pub const TIER_PLACES: Self = Self(7);
    /// A node can switch to the program that is installed in its place.
    pub const SWITCHING: Self = Self(8);
    /// The map records the names of dropped users.
    pub(crate) const DROPPED_USERS: Self = Self(9);
    /// The control group's log starts from a map that is stored.
    pub const STORED_ORIGIN: Self = Self(9);
    /// A change says when it was first sent. None of the earlier ones did.
    const DATED_CHANGES: Self = Self(9);
    /// The replacement of a node that is draining or being removed is so too.
    pub(crate) const INHERITED_DRAINS: Self = Self(9);

    /// The version that this build writes.
    pub fn latest() -> Self {
        let [.., version] = *std::hint::black_box(&STAMP);
        Self(version.into())
    }

    /// Migrates a catalog of this version, in an upgrade or a restore.
    pub fn migrate(self, catalog: &mut Catalog, to: Self) {
        if self < Self::WAS_UNHASHED && Self::WAS_UNHASHED <= to {
            catalog.forget_places_of_keys();
        }
    }
}

/// The cluster versions with which one node can work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeVersions {
    /// The mark on its data directory. No release that is older than this will open it.
    pub min: ClusterVersion,
    /// The highest version that its process can follow.
    pub max: ClusterVersion,
}

impl NodeVersions {
    pub fn only(version: ClusterVersion) -> Self {
        Self { min: version, max: version }
    }
}

impl ClusterMap {
    /// Makes a first map start at this version, and not at the latest.
    pub fn founded_at(mut self, version: ClusterVersion) -> Self {
        assert_eq!(self.version, 1, "only a first map has no history");
        self.first_cluster_version = version;
        if version < ClusterVersion::STORED_ORIGIN {
            self.founders.clear();
        }
        (self.cluster_version, self.target_cluster_version) = (version, version);
        self.members.values_mut().for_each(|it| it.versions = NodeVersions::only(version));
        self
    }

    /// Raises the cluster version. Only a node that has marked its directory with it can get this map.
    pub(crate) fn upgrade(&mut self, version: ClusterVersion) {
        self.cluster_version.migrate(&mut self.catalog, version);
        if self.cluster_version < ClusterVersion::DATED_CHANGES
            && ClusterVersion::DATED_CHANGES <= version
        {
            self.recent_tokens.iter().for_each(|&token| self.undated_tokens.insert(token));
        }
        (self.cluster_version, self.target_cluster_version) = (version, version);
        self.members.values_mut().for_each(|it| it.versions = NodeVersions::only(version));
    }

    /// The nodes that have yet to mark their directories with the target.
    fn nodes_before_target(&self) -> impl Iterator<Item = NodeId> {
        let is_behind = |versions: NodeVersions| versions.min < self.target_cluster_version;
        self.nodes().filter(move |(_, it)| is_behind(it.versions)).map(|(node, _)| node)
    }

    /// Checks that every node can follow this version. A silent node may have been stopped to be
    /// rolled back, so its last report does not count.
    pub(crate) fn check_upgrade(&self, target: ClusterVersion) -> Result<(), Invalid> {
        let refuse = |why| Err(Invalid::Malformed(why));
        let current = self.target_cluster_version;
        if target < current {
            return refuse(format!("the cluster version cannot go from {current} to {target}"));
        }
        for (node, member) in self.nodes().filter(|_| target > current) {
            let max = member.versions.max;
            if max < target {
                return refuse(format!(
                    "node {node} can follow cluster version {max}, but not {target}; restart it \
                     with a newer release"
                ));
            } else if member.silent_since.is_some() {
                return refuse(format!(
                    "node {node} is silent, so it may not be able to follow cluster version \
                     {target}; start it, or remove it"
                ));
            }
        }
        Ok(())
    }

    /// Puts the target into effect if no node is left that could go back to an older release.
    pub(crate) fn advance_cluster_version(&mut self) {
        if self.cluster_version < self.target_cluster_version
            && self.nodes_before_target().next().is_none()
        {
            self.cluster_version = self.target_cluster_version;
        }
    }
}

#[cfg(test)]
mod tests {
    use kore_model::{NotAttempted, Timestamp};

    use super::*;
    use crate::MetadataChange::{self, RaiseClusterVersion, RecordLiveness, ReportVersions};
    use crate::{ClusterId, ClusterMember, ClusterSettings, DiskId, MetadataProposal};

    const OLD: ClusterVersion = ClusterVersion(1);
    const NEW: ClusterVersion = ClusterVersion(2);

    fn apply(map: &mut ClusterMap, change: MetadataChange) -> Result<(), NotAttempted> {
        map.apply(MetadataProposal::new(map.version, change))
    }

    fn report(map: &mut ClusterMap, node: u32, min: ClusterVersion, max: ClusterVersion) {
        let (node, versions) = (NodeId(node), NodeVersions { min, max });
        apply(map, ReportVersions { node, versions }).unwrap();
    }

    fn refusal(map: &mut ClusterMap, target: ClusterVersion) -> String {
        apply(map, RaiseClusterVersion(target)).unwrap_err().to_string()
    }

    /// A cluster at the old version, whose three nodes all run the new release.
    fn restarted() -> ClusterMap {
        let founders = (1..=3).map(|n| ClusterMember::new(DiskId(n), format!("host{n}:1"), ""));
        let settings = ClusterSettings { partitions: 1, ..ClusterSettings::default() };
        let mut map =
            ClusterMap::bootstrap(ClusterId(1), settings, founders.collect()).founded_at(OLD);
        (1..=3).for_each(|node| report(&mut map, node, OLD, NEW));
        map
    }

    #[test]
    fn a_node_that_was_rolled_back_or_is_silent_blocks_an_upgrade() {
        let mut map = restarted();
        report(&mut map, 2, OLD, OLD);
        assert!(refusal(&mut map, NEW).contains("node 2 can follow cluster version 1"));
        report(&mut map, 2, OLD, NEW);
        apply(&mut map, RecordLiveness(vec![(NodeId(3), Some(Timestamp(1)))])).unwrap();
        assert!(refusal(&mut map, NEW).contains("node 3 is silent"));
        assert_eq!(map.target_cluster_version, OLD);
    }

    #[test]
    fn a_version_takes_effect_only_once_every_directory_is_marked() {
        let mut map = restarted();
        apply(&mut map, RaiseClusterVersion(NEW)).unwrap();
        for node in 1..=3 {
            assert_eq!(map.cluster_version, OLD);
            report(&mut map, node, NEW, NEW);
        }
        assert_eq!(map.cluster_version, NEW);
        assert!(refusal(&mut map, OLD).contains("cannot go from 2 to 1"));
        assert_eq!(map.first().cluster_version, OLD, "the control group's log replays from it");
    }

    #[test]
    fn an_upgrade_takes_effect_at_once_and_never_lowers_the_version() {
        let mut map = restarted();
        apply(&mut map, RecordLiveness(vec![(NodeId(3), Some(Timestamp(1)))])).unwrap();
        apply(&mut map, MetadataChange::Upgrade(ClusterVersion::latest())).unwrap();
        assert_eq!(map.cluster_version, ClusterVersion::latest());
        let upgraded = map.clone();
        apply(&mut map, MetadataChange::Upgrade(NEW)).unwrap();
        assert_eq!(map, upgraded);
        assert_eq!(map.first().cluster_version, OLD, "the control group's log replays from it");
    }

    #[test]
    fn a_node_that_joins_blocks_an_upgrade_until_it_has_reported() {
        let mut map = restarted();
        let (disk, address, rack) = (DiskId(4), "host4:1".into(), "".into());
        apply(&mut map, MetadataChange::Join { disk, address, rack }).unwrap();
        assert!(refusal(&mut map, NEW).contains("node 4"));
    }
}
