//! Whose data directory this is.
//!
//! The disk's ID is saved before any other node hears it, and the membership before any worker
//! runs or any other node can adopt its map.

use kore_control::{ClusterMap, DiskId};
use kore_model::NodeId;
use kore_storage::{Disk, identity};
use serde::{Deserialize, Serialize};

use crate::Error;

#[derive(Debug, Serialize, Deserialize)]
pub struct Identity {
    pub disk: DiskId,
    /// `None` while the node is blank.
    pub membership: Option<Membership>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Membership {
    pub node: NodeId,
    /// As it was when the node founded or joined. Newer ones are in the write-ahead log.
    pub map: ClusterMap,
}

impl Identity {
    pub fn load(disk: &dyn Disk) -> Result<Option<Self>, Error> {
        let decode = |bytes: Vec<u8>| postcard::from_bytes(&bytes).map_err(|_| Error::NoIdentity);
        identity::read(disk)?.map(decode).transpose()
    }

    pub fn save(&self, disk: &dyn Disk) -> Result<(), Error> {
        Ok(identity::write(disk, &postcard::to_stdvec(self).expect("an identity can be encoded"))?)
    }
}
