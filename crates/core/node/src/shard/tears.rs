//! Tells the control group of a batch that a replica has found to be torn, so that the finding
//! outlasts the replica. See [`kore_control::Tears`].

use std::time::Duration;

use kore_control::{ClusterMap, GroupId};
use kore_partition::RaftGroupState;

use crate::context::{Context, Interval};
use crate::envelope::PeerMessage;

const REPORT_PERIOD: Duration = Duration::from_millis(200);

/// Repeats a replica's report until the map has it.
#[derive(Default)]
pub(super) struct TearReports(Interval);

impl TearReports {
    pub fn tick(&mut self, state: &RaftGroupState, cx: &mut Context) {
        if state.latest_tear().is_some()
            && self.0.is_due(cx.now.instant, REPORT_PERIOD)
            && let Some(tear) = unrecorded(state, &cx.state.map)
        {
            for node in cx.replicas(GroupId::Control).to_vec() {
                cx.send(node, GroupId::Control, PeerMessage::Tear(state.id(), tear));
            }
        }
    }
}

/// Whether the Raft group has a torn batch that no operator has cleared.
pub(super) fn is_torn(state: &RaftGroupState, map: &ClusterMap) -> bool {
    map.tears.is_torn(state.id()) || unrecorded(state, map).is_some()
}

fn unrecorded(state: &RaftGroupState, map: &ClusterMap) -> Option<u64> {
    state.latest_tear().filter(|&tear| !map.tears.knows(state.id(), tear))
}
