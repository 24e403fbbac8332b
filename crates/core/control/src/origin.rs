//! The map from which the control group's log starts. Every replica must replay from the same one, so
//! it is stored, and no change alters it. See `journal/stored-origin.md`.
//!
//! A cluster that was founded before [`ClusterVersion::STORED_ORIGIN`] has only a guess, which is wrong
//! once a founder has changed its rack. So its log gets a new origin at the upgrade: a
//! [`MetadataChange::Rebase`](crate::MetadataChange::Rebase), which holds a whole map.

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, ClusterMember, ClusterVersion, DiskId};

/// A member of the first map, as it was then.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founder {
    disk: DiskId,
    address: String,
    rack: String,
}

impl From<&ClusterMember> for Founder {
    fn from(member: &ClusterMember) -> Self {
        Self { disk: member.disk, address: member.address.clone(), rack: member.rack.clone() }
    }
}

impl ClusterMap {
    /// The cluster's first map, or the guess at it.
    pub fn first(&self) -> Self {
        let founders = if self.founders.is_empty() {
            let guesses = self.members.range(..=self.last_founder).map(|(node, it)| {
                let address = self.first_addresses.get(node).unwrap_or(&it.address);
                ClusterMember::new(it.disk, address, &it.rack)
            });
            guesses.collect()
        } else {
            let member = |it: &Founder| ClusterMember::new(it.disk, &it.address, &it.rack);
            self.founders.iter().map(member).collect()
        };
        Self::bootstrap(self.cluster, self.settings, founders)
            .founded_at(self.first_cluster_version)
    }

    /// Whether a replay that has led to this map may have begun at a wrong guess.
    pub fn may_rest_on_a_guess(&self) -> bool {
        self.cluster_version < ClusterVersion::STORED_ORIGIN
    }

    /// Whether the same change was the last to be applied to both maps, which should make them equal.
    pub fn ends_like(&self, other: &Self) -> bool {
        self.recent_tokens.back().is_some_and(|last| Some(last) == other.recent_tokens.back())
            && self.cluster_version == other.cluster_version
            && self.epoch() == other.epoch()
    }

    fn epoch(&self) -> u64 {
        self.version >> crate::numbering::EPOCH_SHIFT
    }
}
