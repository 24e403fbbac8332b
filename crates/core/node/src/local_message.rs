//! The messages between the workers of one node.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{ClusterMap, GroupId};
use kore_model::{Instant, NodeId, RaftGroupId};
use kore_time::{LoggedTime, NodeTime};

use crate::message::{LinkReport, Pressure};
use crate::{Epoch, Incarnation, WorkerId};

/// A message from one worker to another on the same node. Its contents are hidden from the driver.
#[derive(Clone, Debug)]
pub struct LocalEnvelope(pub(crate) LocalMessage);

impl LocalEnvelope {
    /// Whether the message is periodic, and can wait for the worker's next input without waking it.
    pub fn is_routine(&self) -> bool {
        matches!(
            self.0,
            LocalMessage::Clock(_)
                | LocalMessage::RoundTrip(_)
                | LocalMessage::QuorumSync(_)
                | LocalMessage::Links(_)
                | LocalMessage::BulkLimit(_)
                | LocalMessage::BackupLogBytes(_)
                | LocalMessage::LoadProbe { is_timed: false, .. }
        )
    }
}

/// The contents of a [`LocalEnvelope`]. The system worker sends all those up to `LoadProbe`.
#[derive(Clone, Debug)]
pub(crate) enum LocalMessage {
    /// The node has a newer cluster map.
    Map(Arc<ClusterMap>),
    /// The node has new bounds on cluster time.
    Clock(Box<NodeTime>),
    /// The peer's process is known not to be running.
    PeerDown(NodeId),
    /// The peer has stopped answering pings. That holds until `PeerHeard`.
    PeerSilent(NodeId),
    PeerHeard(NodeId),
    /// The peer's first heartbeat has come.
    Met(NodeId),
    /// An operator declares that the node's disk has forgotten nothing.
    TrustDisk,
    /// What the node knows of its disk at the start. This comes before the first map.
    DiskEvidence(Arc<DiskEvidence>),
    /// The WAL may have lost the node's last map. This comes before the first map.
    MapInDoubt,
    /// The node's map is as new as that of a peer which has lost nothing.
    MapConfirmed,
    /// The node's map has every move that began before this process did, as far as can be known.
    MapChecked,
    /// Answers `CheckMap`: the node's map has every change that was acknowledged by this instant.
    MapCurrent(Instant),
    /// Tells a shard to do nothing more after this iteration, and to answer with `Halted`.
    Halt,
    /// The node is near this limit, or is no longer near any.
    NearLimit(NodeId, Pressure),
    /// The nodes that are demoted for being slow, among this node and its neighbours.
    SlowNodes(Vec<NodeId>),
    /// This node's own work fills its link, or has ceased to.
    Overloaded(bool),
    /// Tells a shard to hand over its leadership of this group.
    ShedLeader(RaftGroupId),
    /// The round trip to the nearest neighbour has changed.
    RoundTrip(Duration),
    /// The time for which a commit must wait for a disk has changed.
    QuorumSync(Duration),
    /// What the neighbours last said of their links, but for those that are idle.
    Links(Arc<[(NodeId, LinkReport)]>),
    /// The node's limit on bulk bytes a second has changed.
    BulkLimit(Option<u64>),
    /// No neighbour's heartbeats reach this node, or some do again.
    Unreachable(bool),
    /// The node's site lease now ends at this instant.
    SiteLease(kore_control::LeaseEnd),
    /// The sum of what the shards keep for continuous backups.
    BackupLogBytes(usize),
    /// Asks a shard for a `LoadReport`. Only a timed probe wakes the shard.
    LoadProbe {
        sent: Instant,
        is_timed: bool,
    },
    /// Answers a `LoadProbe`, with [`crate::context::WorkerState::work`].
    LoadReport {
        shard: WorkerId,
        sent: Instant,
        work: u64,
        logged_bytes: u64,
        backup_log_bytes: usize,
        /// While the node is overloaded, the groups that the shard leads.
        led: Vec<LedGroup>,
    },
    /// Tells all shards that the node counts as catching up until this instant.
    CatchingUp(Instant),
    /// Tells all shards that this one has begun to fetch snapshots, or has ceased to.
    Fetching(WorkerId, bool),
    /// Tells all shards how much of the log this one holds, whenever that changes.
    LogFill(WorkerId, crate::state::LogFill),
    /// Tells all shards that the Raft group has a new leader.
    Elected(RaftGroupId, NodeId),
    /// Tells all shards that the sender's replica of the Raft group knows of no leader, or is gone.
    Leaderless(RaftGroupId),
    /// Tells the shard from which the Raft group migrated that the sender has taken it over.
    MigrationDone(RaftGroupId),
    /// Tells the system worker that these replicas are past probation, each with its group's count
    /// of moves.
    ProbationEnded(Vec<(GroupId, u32)>),
    /// Answers `TrustDisk`, after the `ProbationEnded` of each replica that needed nothing more.
    TrustApplied,
    /// Tells the system worker to list the Raft group in [`Pressure::full_groups`] until then.
    NoRoomFor(RaftGroupId, Instant),
    /// Asks the system worker for a `MapCurrent`. A lost question is not repeated.
    CheckMap,
    /// Tells the system worker that a log is ahead of the node's time.
    LoggedTime(LoggedTime),
    /// Answers `Halt`.
    Halted,
    /// Tells the system worker that every replica that this map gives the shard has ended its
    /// probation.
    Proven {
        shard: WorkerId,
        map_version: u64,
    },
    /// A shard tells itself that scans wait for its budget. Its other inputs come first.
    RenewScanBudget,
}

/// A group that a shard leads. Colder groups sort first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LedGroup {
    pub load: usize,
    pub group: RaftGroupId,
    /// Whether another replica has room to lead it.
    pub has_transferee: bool,
}

/// What the node knows of its disk at the start, before it has met any peer.
#[derive(Debug, Default)]
pub(crate) struct DiskEvidence {
    /// The last incarnation that wrote to the WAL.
    pub writer: Option<Incarnation>,
    /// The epoch in the flush record, if this process does not continue its series.
    pub ended_series: Option<Epoch>,
    /// The groups in which the WAL holds all that the node has acted on, unless a clone has run.
    pub complete: BTreeSet<GroupId>,
    /// The groups in which the writer could not tell that its WAL was complete.
    pub unproven: BTreeSet<GroupId>,
    /// Those of them that it may have left and been given again.
    pub returned: BTreeSet<GroupId>,
    /// Whether the disk is known to lack something that an earlier incarnation acted on.
    pub is_old: bool,
    /// The groups in which an old disk has since ended a probation, and so no longer counts as old.
    pub caught_up: BTreeSet<GroupId>,
}
