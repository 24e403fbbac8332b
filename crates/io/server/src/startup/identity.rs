//! The identity file, which says which node and cluster a data directory belongs to. See
//! `journal/identity.md`.
//!
//! The disk's ID is saved before any other node learns it. The membership is saved before any
//! worker runs, and before any other node can adopt its map.

use kore_control::{ClusterMap, ClusterVersion, DiskId};
use kore_model::NodeId;
use kore_storage::{Disk, identity};
use serde::{Deserialize, Serialize};

use crate::Error;

/// Development builds wrote this cluster version with other layouts, some of which would decode wrongly.
const REVISED_VERSION: ClusterVersion = ClusterVersion(3);
/// Follows the identity in its file, unless such a build or an earlier release wrote it. Neither reads it.
const REVISION: u8 = 1;

/// The contents of the identity file.
#[derive(Debug, Serialize, Deserialize)]
pub struct Identity {
    pub disk: DiskId,
    /// `None` while the node is empty.
    pub membership: Option<ClusterMembership>,
}

/// The node's ID, and the cluster that gave it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterMembership {
    pub node: NodeId,
    /// The map as it was when the node founded or joined the cluster. Newer ones are in the
    /// write-ahead log.
    pub map: ClusterMap,
    /// The directory may hold anything of this cluster version, so no older release may open it.
    pub min_version: ClusterVersion,
}

impl ClusterMembership {
    pub fn new(node: NodeId, map: ClusterMap) -> Self {
        Self { node, min_version: map.target_cluster_version, map }
    }
}

impl Identity {
    pub fn load(disk: &dyn Disk) -> Result<Option<Self>, Error> {
        let Some(bytes) = identity::read(disk)? else { return Ok(None) };
        let (identity, rest): (Self, _) =
            postcard::take_from_bytes(&bytes).map_err(|_| Error::UnknownIdentity)?;
        let mark = identity.membership.as_ref().map(|it| it.min_version);
        if mark == Some(REVISED_VERSION) && rest.first() != Some(&REVISION) {
            return Err(Error::DevelopmentBuild(REVISED_VERSION));
        }
        Ok(Some(identity))
    }

    /// Raises a member's [`ClusterMembership::min_version`], durably.
    pub fn mark(disk: &dyn Disk, version: ClusterVersion) -> Result<(), Error> {
        let lost = || Error::NoIdentity { found: "a running node's".into() };
        let mut identity = Self::load(disk)?.ok_or_else(lost)?;
        identity.membership.as_mut().ok_or_else(lost)?.min_version = version;
        identity.save(disk)
    }

    pub fn save(&self, disk: &dyn Disk) -> Result<(), Error> {
        let bytes = postcard::to_stdvec(&(self, REVISION)).expect("an identity can be encoded");
        Ok(identity::write(disk, &bytes)?)
    }
}

#[cfg(test)]
mod tests {
    use kore_control::{ClusterId, ClusterMember, ClusterSettings};
    use kore_storage::MemoryDisk;

    use super::*;

    #[test]
    fn an_intact_identity_that_this_build_cannot_read_is_not_reported_as_lost() {
        let disk = MemoryDisk::new();
        identity::write(&disk, &[1, 1, 1]).unwrap();
        let message = Identity::load(&disk).unwrap_err().to_string();
        assert!(message.contains("Do not delete") && !message.contains("empty"), "{message}");
    }

    #[test]
    fn a_directory_with_an_earlier_layout_of_version_3_is_refused_and_one_of_version_2_upgrades() {
        let write_as_earlier_build = |version| {
            let (disk, member) = (MemoryDisk::new(), ClusterMember::new(DiskId(1), "host:1", ""));
            let map = ClusterMap::bootstrap(ClusterId(1), ClusterSettings::default(), vec![member]);
            let membership = ClusterMembership::new(NodeId(1), map.founded_at(version));
            let identity = Identity { disk: DiskId(1), membership: Some(membership) };
            identity::write(&disk, &postcard::to_stdvec(&identity).unwrap()).unwrap();
            disk
        };
        let refused = Identity::load(&write_as_earlier_build(ClusterVersion(3))).unwrap_err();
        assert!(refused.to_string().contains("Nothing is damaged"), "{refused}");

        let disk = write_as_earlier_build(ClusterVersion(2));
        Identity::mark(&disk, ClusterVersion(3)).unwrap();
        assert!(Identity::load(&disk).unwrap().is_some());
    }
}
