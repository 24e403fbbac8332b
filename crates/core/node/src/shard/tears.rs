//! Tells the control group of a batch that a replica has found to be torn, so that the finding
//! outlasts the replica. See [`kore_control::Tears`].

use std::time::Duration;

use kore_control::{ClusterMap, GroupId};
use kore_partition::Partition;

use crate::context::{Context, Interval};
use crate::envelope::PeerMessage;

const REPORT_PERIOD: Duration = Duration::from_millis(200);

/// Repeats a replica's report until the map has it.
#[derive(Default)]
pub(super) struct TearReports(Interval);

impl TearReports {
    pub fn tick(&mut self, partition: &Partition, cx: &mut Context) {
        if partition.latest_tear().is_some()
            && self.0.is_due(cx.now.instant, REPORT_PERIOD)
            && let Some(tear) = unrecorded(partition, &cx.state.map)
        {
            for node in cx.replicas(GroupId::Control).to_vec() {
                cx.send(node, GroupId::Control, PeerMessage::Tear(partition.id(), tear));
            }
        }
    }
}

/// Whether the partition has a torn batch that no operator has cleared.
pub(super) fn is_torn(partition: &Partition, map: &ClusterMap) -> bool {
    map.tears.is_torn(partition.id()) || unrecorded(partition, map).is_some()
}

fn unrecorded(partition: &Partition, map: &ClusterMap) -> Option<u64> {
    partition.latest_tear().filter(|&tear| !map.tears.knows(partition.id(), tear))
}
