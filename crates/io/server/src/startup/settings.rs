//! Checks the flags that only the founding of a cluster can honour. A node that ran with another
//! value would leave its operator believing that the cluster had changed.

use std::time::Duration;

use humantime::format_duration;
use kore_control::{ClusterId, ClusterMap};

use crate::Error;

/// The founding settings that the operator gave, by a flag or in the file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GivenSettings {
    pub cluster: Option<ClusterId>,
    pub partitions: Option<u32>,
    pub raft_groups: Option<u32>,
    pub replicas: Option<u32>,
    pub id_window: Option<Duration>,
    pub replace_after: Option<Duration>,
}

impl GivenSettings {
    /// Fails if any differs from the cluster's.
    pub fn check(self, map: &ClusterMap) -> Result<(), Error> {
        self.check_cluster(map)?;
        let cluster = map.settings;
        same("partitions", self.partitions, cluster.partitions, |it| it.to_string())?;
        same("raft-groups", self.raft_groups, cluster.layout().group_count(), |it| it.to_string())?;
        same("replicas", self.replicas, cluster.replicas, |it| it.to_string())?;
        let time = |it| format_duration(it).to_string();
        same("id-window", self.id_window, cluster.id_window, time)?;
        same("replace-after", self.replace_after, cluster.replace_after, time)
    }

    pub fn check_cluster(self, map: &ClusterMap) -> Result<(), Error> {
        let other = self.cluster.filter(|&it| it != map.cluster);
        other.map_or(Ok(()), |given| Err(Error::OtherClusterId { given, actual: map.cluster }))
    }
}

fn same<T: PartialEq>(
    flag: &'static str,
    given: Option<T>,
    actual: T,
    show: fn(T) -> String,
) -> Result<(), Error> {
    match given.filter(|given| *given != actual) {
        Some(given) => Err(Error::FixedSetting { flag, given: show(given), actual: show(actual) }),
        None => Ok(()),
    }
}
