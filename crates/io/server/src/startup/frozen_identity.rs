//! Reads an identity file in the positional layout of cluster versions 1 to 3. **Never change these
//! types.**

use kore_control::{ClusterVersion, DiskId, frozen};
use kore_model::NodeId;
use serde::{Deserialize, Serialize};

use super::identity;
use crate::Error;

/// Development builds wrote this cluster version with other layouts, some of which would decode wrongly.
const REVISED_VERSION: ClusterVersion = ClusterVersion(3);
/// Follows the identity in its file, unless such a build or an earlier release wrote it.
const REVISION: u8 = 1;

#[derive(Serialize, Deserialize)]
pub struct Identity {
    disk: DiskId,
    membership: Option<ClusterMembership>,
}

#[derive(Serialize, Deserialize)]
struct ClusterMembership {
    node: NodeId,
    map: frozen::ClusterMap,
    min_version: ClusterVersion,
}

pub(super) fn decode(bytes: &[u8]) -> Result<identity::Identity, Error> {
    let (frozen, rest): (Identity, _) =
        postcard::take_from_bytes(bytes).map_err(|_| Error::UnknownIdentity)?;
    let mut identity: identity::Identity = kore_tagged::convert(&frozen);
    if let (Some(frozen), Some(membership)) = (frozen.membership, &mut identity.membership) {
        if frozen.min_version == REVISED_VERSION && rest.first() != Some(&REVISION) {
            return Err(Error::DevelopmentBuild(REVISED_VERSION));
        }
        membership.map = frozen.map.into();
    }
    Ok(identity)
}

#[cfg(test)]
mod tests {
    use kore_control::{ClusterId, ClusterMap, ClusterMember, ClusterSettings};

    use super::*;

    fn written_at(min_version: ClusterVersion, after: &[u8]) -> Vec<u8> {
        let member = ClusterMember::new(DiskId(1), "host:1", "");
        let map = ClusterMap::bootstrap(ClusterId(1), ClusterSettings::default(), vec![member]);
        let map = kore_tagged::convert(map.founded_at(min_version));
        let membership = Some(ClusterMembership { node: NodeId(1), map, min_version });
        [&postcard::to_stdvec(&Identity { disk: DiskId(1), membership }).unwrap(), after].concat()
    }

    #[test]
    fn only_a_directory_with_an_unreleased_layout_of_version_3_is_refused() {
        let refused = decode(&written_at(ClusterVersion(3), &[])).unwrap_err();
        assert!(refused.to_string().contains("Nothing is damaged"), "{refused}");
        assert!(decode(&written_at(ClusterVersion(3), &[REVISION])).is_ok());
        assert!(decode(&written_at(ClusterVersion(2), &[])).is_ok());
    }
}
