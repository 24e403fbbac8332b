//! The identity file, which says which node and cluster a data directory belongs to. See
//! `journal/identity.md`.
//!
//! The disk's ID is saved before any other node learns it. The membership is saved before any
//! worker runs, and before any other node can adopt its map.

use kore_control::{ClusterMap, ClusterVersion, DiskId, NodeKeys};
use kore_model::NodeId;
use kore_storage::{Disk, identity};
use serde::{Deserialize, Serialize};

use super::frozen_identity;
use crate::Error;

/// The contents of the identity file. It is stored [tagged](kore_tagged).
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
    /// See [`kore_node::NodeConfig::is_single_node`]. Earlier releases did not record it, and
    /// their clusters of one may have grown since.
    #[serde(default)]
    pub is_single_node: bool,
    /// The revocations that the node has heard of. It needs them before it has read its log.
    #[serde(default)]
    pub revoked_keys: NodeKeys,
}

impl ClusterMembership {
    pub fn new(node: NodeId, map: ClusterMap) -> Self {
        let is_single_node = map.members.len() == 1 && map.is_formed();
        let revoked_keys = map.node_keys.only_revoked();
        Self { node, min_version: ClusterVersion::latest(), is_single_node, map, revoked_keys }
    }
}

impl Identity {
    pub fn load(disk: &dyn Disk) -> Result<Option<Self>, Error> {
        identity::read(disk)?.map(|bytes| Self::decode(&bytes)).transpose()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        match kore_tagged::is_tagged(bytes) {
            true => kore_tagged::decode(bytes).map_err(|_| Error::UnknownIdentity),
            false => frozen_identity::decode(bytes),
        }
    }

    /// Raises a member's [`ClusterMembership::min_version`], durably.
    pub fn mark(disk: &dyn Disk, version: ClusterVersion) -> Result<(), Error> {
        Self::update(disk, |it| it.min_version = version)
    }

    /// Changes a member's membership, durably.
    pub fn update(
        disk: &dyn Disk,
        change: impl FnOnce(&mut ClusterMembership),
    ) -> Result<(), Error> {
        let lost = || Error::NoIdentity { found: "a running node's".into() };
        let mut identity = Self::load(disk)?.ok_or_else(lost)?;
        change(identity.membership.as_mut().ok_or_else(lost)?);
        identity.save(disk)
    }

    pub fn save(&self, disk: &dyn Disk) -> Result<(), Error> {
        Ok(identity::write(disk, &kore_tagged::encode(self))?)
    }
}

#[cfg(test)]
mod tests {
    use kore_storage::MemoryDisk;

    use super::*;

    #[test]
    fn an_intact_identity_that_this_build_cannot_read_is_not_reported_as_lost() {
        let disk = MemoryDisk::new();
        identity::write(&disk, &[1, 1, 1]).unwrap();
        let message = Identity::load(&disk).unwrap_err().to_string();
        assert!(message.contains("Do not delete") && !message.contains("empty"), "{message}");
    }
}
