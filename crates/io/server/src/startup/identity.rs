//! The identity file, which says which node and cluster a data directory belongs to. See
//! `journal/identity.md`.
//!
//! The disk's ID is saved before any other node learns it. The membership is saved before any
//! worker runs, and before any other node can adopt its map.

use kore_control::{ClusterMap, DiskId};
use kore_model::NodeId;
use kore_storage::{Disk, identity};
use serde::{Deserialize, Serialize};

use crate::Error;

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
}

impl Identity {
    pub fn load(disk: &dyn Disk) -> Result<Option<Self>, Error> {
        let decode =
            |bytes: Vec<u8>| postcard::from_bytes(&bytes).map_err(|_| Error::UnknownIdentity);
        identity::read(disk)?.map(decode).transpose()
    }

    pub fn save(&self, disk: &dyn Disk) -> Result<(), Error> {
        Ok(identity::write(disk, &postcard::to_stdvec(self).expect("an identity can be encoded"))?)
    }
}

#[cfg(test)]
mod tests {
    use kore_control::{ClusterId, ClusterMember, ClusterSettings};
    use kore_storage::{FORMAT, MemoryDisk};

    use super::*;

    #[test]
    fn an_intact_identity_that_this_build_cannot_read_is_not_reported_as_lost() {
        let disk = MemoryDisk::new();
        identity::write(&disk, &[1, 1, 1]).unwrap();
        let message = Identity::load(&disk).unwrap_err().to_string();
        assert!(message.contains("Do not delete") && !message.contains("empty"), "{message}");
    }

    /// The map's encoding is part of the identity file, the log and the peer protocol. It once
    /// changed unnoticed.
    #[test]
    fn the_maps_layout_changes_only_with_the_format() {
        let founders = vec![ClusterMember::new(DiskId(1), "a:1", "rack")];
        let settings = ClusterSettings { partitions: 1, ..ClusterSettings::default() };
        let map = ClusterMap::bootstrap(ClusterId(1), settings, founders);
        let bytes = postcard::to_stdvec(&map).unwrap().len();
        let advice = "raise the format and the peer protocol's version, unless neither is released";
        assert_eq!((FORMAT, bytes), (3, 53), "{advice}");
    }
}
