//! Everything that enters and leaves a worker, and the contract that its driver must keep. The
//! server and the simulator are the two drivers.

use std::time::Duration;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use kore_control::{ClusterMap, GroupId, RebuildOrder};
use kore_model::{
    ClockStatus, CompactionProgress, EndOffsets, EventLogId, EventsChange, Instant, Layout, NodeId,
    Offset, PartitionId, RaftGroupId, Resource, Response, Share, Term, TierCommand, TimeOrigin,
    Timestamp,
};

use crate::{
    CheckpointCursor, Envelope, Job, LocalEnvelope, Migration, WalPosition, WalSpan, WorkerId,
    WorkerStatus,
};

/// The current time, as the driver gives it to a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// The monotonic time. All the workers of a node share one clock.
    pub instant: Instant,
    pub wall: Timestamp,
    /// Whether the kernel says that NTP or PTP keeps `wall` right, or the operator has said so.
    pub is_synchronised: bool,
}

/// The driver's handle for a request that awaits its reply. The reply may come from any worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Caller(pub u64);

/// A part of a checkpoint file, to be sent to a peer as a snapshot. It holds whole, verified
/// blocks, and none from beyond the file's last complete checkpoint.
#[derive(Clone, Debug)]
pub struct SnapshotChunk {
    pub blocks: Vec<Bytes>,
    pub next: CheckpointCursor,
}

/// One operation on a Raft group's checkpoint file. A group has one `Reserve` or `Write` under way
/// at a time.
#[derive(Debug)]
pub enum CheckpointTask {
    /// Set aside disk for a new file of about this size, until the file is complete or refused.
    Reserve { bytes: u64 },
    /// Append these blocks to the target.
    ///
    /// With `end_offsets`, the blocks complete a checkpoint: first sync the Raft group's events up
    /// to those offsets, and then the file. After a crash the file ends with a complete checkpoint,
    /// this one or an earlier one.
    ///
    /// A full disk only delays a write to the old files, but ends a new base with
    /// [`Input::CheckpointRefused`].
    ///
    /// The driver may hold its answer back for `pause`, which leaves the shard and the disk to others.
    Write {
        target: kore_model::CheckpointTarget,
        blocks: Vec<Bytes>,
        end_offsets: Option<EndOffsets>,
        pause: Duration,
    },
    /// Read the file for the node `to`, which may be this one, from the cursor or else from the
    /// start. Read at least one block if there is one.
    Read { to: NodeId, from: Option<CheckpointCursor>, max_bytes: usize },
    /// Delete the file. If a write is under way, finish and answer that first.
    Remove,
}

/// How the node's free disk compares with its largest Raft group. A checkpoint file is rewritten
/// beside the old one, so the disk must hold that group twice for a while.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RewriteRoom {
    /// So much is free that a busy node may spend room to save writes.
    Plentiful,
    #[default]
    Ample,
    /// Files must be rewritten before they grow much more, or the rewrite will no longer fit.
    Scarce,
    Lacking,
}

/// An event that the driver gives to a worker.
#[derive(Debug)]
pub enum Input {
    /// The first input, once the write-ahead log has been replayed.
    Start,
    /// Due every [`crate::TICK`]. Late ticks are dropped, not made up for.
    Tick,
    /// Gets exactly one [`Effect::Reply`], soon after the deadline at the latest.
    Job { caller: Caller, job: Job, deadline: Instant },
    /// Gets one [`Effect::Status`] at once.
    Status { caller: Caller },
    /// A peer's message. It goes to the worker that holds the envelope's group, or to one that used
    /// to. The sender may be a member that our map does not have yet. A driver exchanges envelopes
    /// only with the process whose epoch is the latest that it has saved: see [`crate::Epochs`].
    /// Nor does it if either process has gone back in time: see [`crate::RollbackDetector`].
    Peer { from: NodeId, envelope: Envelope },
    /// Tells the system worker what has happened to a connection with a peer.
    Link { peer: NodeId, link: LinkEvent },
    /// The chunk of this worker's oldest unanswered [`Effect::Write`] is synced, at `position`. The
    /// driver has put that in its [`crate::FlushRecord`], if it keeps one.
    Written { position: WalPosition },
    /// The bytes of each span of an [`Effect::Read`], or none if any could not be read.
    Read { group: GroupId, ticket: u64, spans: Vec<Bytes> },
    /// Tells every worker that the write-ahead log has grown by `bytes`, to `end`. It comes at the
    /// start, and whenever the log has grown by a small part of its budget. Any chunk of this
    /// worker's that lies before `end` has already been reported as [`Input::Written`].
    ///
    /// A log that is found damaged counts as having grown by its whole budget. Everything in it is
    /// then old, and is checkpointed or written again from memory.
    LogGrew { bytes: u64, end: WalPosition },
    /// The Raft group's [`CheckpointTask::Reserve`] or [`CheckpointTask::Write`] is done.
    CheckpointWritten { group: RaftGroupId },
    /// Answers either of those instead, if the disk has no room for the new file. What there was of
    /// it has been deleted, and the old file is as it was.
    CheckpointRefused { group: RaftGroupId },
    /// Answers a [`CheckpointTask::Read`]. `None` if that file is gone or damaged.
    CheckpointRead {
        group: RaftGroupId,
        to: NodeId,
        from: Option<CheckpointCursor>,
        chunk: Option<SnapshotChunk>,
    },
    /// The Raft group's checkpoint file has been found damaged. If a write found the damage, this
    /// comes before that write's [`Input::CheckpointWritten`].
    CheckpointLost { group: RaftGroupId },
    /// Tells every worker that the disk has filled up, or has room again.
    DiskFull(bool),
    /// Tells every worker that the data directory has reached its limit, or is below it again.
    AtDiskLimit(bool),
    /// Tells every worker how large the log may be, whenever that changes. It is
    /// [`crate::NodeConfig::log_bytes`], or less if the disk has no room for that.
    LogLimit { bytes: u64 },
    /// Tells every shard how much memory is left for catching up, at each reading. A shard that has
    /// loaded its share of that waits for the next.
    MemoryRoom(crate::MemoryRoom),
    /// Tells every worker how much room there is to rewrite checkpoint files, whenever that changes.
    RewriteRoom(RewriteRoom),
    /// Tells every worker the last process of this node that a peer accepted before this one. It
    /// comes ahead of any answer to what the worker sends that peer. If our disk does not know of
    /// that process, the process was a clone.
    AcceptedBefore(crate::Epoch),
    /// Tells the system worker which limit the node is near, whenever that changes.
    NearLimit(Option<Resource>),
    /// Tells the system worker which streams are full on this node, whenever that changes.
    FullStreams(std::collections::BTreeSet<kore_model::StreamId>),
    /// Tells the system worker how much room this node has for staged records, whenever that changes.
    StagingRoom(StagingRoom),
    /// Tells the system worker the fractions of recent packets that were sent again, and that
    /// arrived out of order, whenever either changes.
    PacketLoss { ppm: u32, out_of_order_ppm: u32 },
    /// Answers [`Effect::Links`], with how the node's [`crate::BulkRate`] now stands.
    Bulk { link: crate::LinkReport, limit: Option<u64> },
    /// Tells the system worker that the grantor knew of no promotion at some time after this instant.
    GrantSiteLease { as_of: Instant, grantor: Box<kore_control::Grantor> },
    /// Tells every worker to keep the next start short, at the cost of more writing, or to stop that.
    RestartsSoon(bool),
    /// Tells every worker that the process will soon end. Its groups transfer their leadership
    /// where they can, and do not take it back.
    Stopping,
    /// Tells the system worker to halt all the workers, and to record a clean stop. From then on
    /// they answer only [`Input::Status`], so the process must end, at [`Effect::Stopped`] or sooner.
    Stop,
    /// Tells the system worker that an operator declares this node's disk to have forgotten
    /// nothing. If the disk [may have an original](crate::NodeConfig::may_have_original), the
    /// operator must also have declared that to be gone. It gets an [`Effect::Trusted`].
    TrustDisk,
    /// Tells the worker of a group that has lost its majority to go on from this node's replica.
    Rebuild(RebuildOrder),
    /// Asks a shard for the batches that depend on these Raft groups, which are to be rebuilt or
    /// have just been. Gets one [`Effect::Status`] at once.
    ListUnsettled { caller: Caller, rebuilt: Arc<BTreeSet<RaftGroupId>> },
    /// Tells the system worker that an operator declares the wall clocks to be right. It gets an
    /// [`Effect::ClocksJudged`].
    AcceptClocks {
        /// The operator also says that they are ahead because all machines were paused.
        after_pause: bool,
    },
    /// Has the system worker ask the control group whether the node's map is current. `asked` must
    /// have passed. The answer is an [`Effect::MapCurrent`], or none at all, so repeat the question.
    CheckMap { asked: Instant },
    /// Has the system worker send this to a peer, whose driver gets it as [`Effect::Compaction`]. It
    /// may be lost.
    Compaction { to: NodeId, progress: Vec<CompactionProgress> },
    /// Has the group's replica propose the command, if it leads in this term. A later term may have
    /// other events at the same offsets. It gets no answer, except the effects of applying it.
    Tier { group: RaftGroupId, term: Term, command: Box<TierCommand> },
    /// Asks a shard to migrate one Raft group to the shard `to`, if it can. Unless it
    /// `is_overloaded`, it gives up only a group that started on `to`.
    MigrateOut { to: WorkerId, is_overloaded: bool },
    /// Delivers the Raft group of an [`Effect::Migrate`].
    MigrateIn(Migration),
    /// Delivers the message of an [`Effect::SendLocal`].
    Local(LocalEnvelope),
}

impl Input {
    /// The Raft group whose shard must handle this input, if it is for only one.
    pub(crate) fn data_group(&self) -> Option<RaftGroupId> {
        match *self {
            Self::Job { ref job, .. } => job.group().data_group(),
            Self::Peer { ref envelope, .. } => envelope.group().data_group(),
            Self::Read { group, .. } | Self::Rebuild(RebuildOrder { group, .. }) => {
                group.data_group()
            }
            Self::Tier { group, .. } => Some(group),
            Self::CheckpointWritten { group: raft_group }
            | Self::CheckpointRefused { group: raft_group }
            | Self::CheckpointRead { group: raft_group, .. }
            | Self::CheckpointLost { group: raft_group } => Some(raft_group),
            _ => None,
        }
    }
}

/// What the driver has learned of a peer from its connections. A proxy or a firewall can close or
/// refuse a connection too, so neither proves that the peer's process has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkEvent {
    /// The connection on which the peer's system worker sends was closed in an orderly way. A live
    /// process never closes it so, but resets it.
    Ended,
    /// Our system worker sent to the peer, and was told at once that nothing listens there, or only
    /// an empty directory. That says nothing of the peer's disk, which may only be late.
    Refused,
}

/// An action that a worker asks of its driver. The driver carries out a worker's effects in order.
#[derive(Debug)]
pub enum Effect {
    /// Answers an [`Input::Job`].
    Reply {
        caller: Caller,
        response: Response,
    },
    Status {
        caller: Caller,
        status: WorkerStatus,
    },
    /// Sends a message to a node, which may be this one. It may be lost, delayed, reordered or
    /// duplicated. The system worker has its own connections, so that heartbeats do not queue
    /// behind data.
    Send {
        to: NodeId,
        envelope: Envelope,
    },
    /// Like [`Self::Send`], but only if the event store misses no event of the envelope's group.
    SendUnlessEventsAreMissing {
        to: NodeId,
        envelope: Envelope,
    },
    /// Like [`Self::Send`], for several envelopes that are already encoded. Each must reach the worker
    /// of its own group.
    SendRun {
        to: NodeId,
        run: crate::EnvelopeRun,
    },
    /// Sends a message to a worker of this node, as [`Input::Local`]. These are never lost or
    /// reordered.
    SendLocal {
        to: WorkerId,
        envelope: LocalEnvelope,
    },
    /// The Raft group now belongs to the shard `to`, which must get [`Input::MigrateIn`]. This is
    /// never lost, and keeps its order with [`Effect::SendLocal`] and [`Effect::Forward`].
    Migrate {
        group: RaftGroupId,
        to: WorkerId,
        migration: Migration,
    },
    /// Hands on an input for a Raft group that has migrated. These are never lost or reordered.
    Forward {
        to: WorkerId,
        input: Box<Input>,
    },
    /// Append this chunk to the node's write-ahead log, and sync it. A crash keeps or loses a
    /// chunk whole, and keeps none that follows a lost one. A node that cannot sync must stop.
    Write(Bytes),
    /// Read these spans of the write-ahead log. If that fails, the log is damaged.
    Read {
        group: GroupId,
        ticket: u64,
        spans: Vec<WalSpan>,
    },
    /// This worker needs nothing before this position of the write-ahead log. The driver may drop
    /// what no worker needs. Until its first `Trim`, a worker needs everything. A later `Trim` may
    /// go back, but only to a position that another worker still needs.
    Trim {
        before: WalPosition,
    },
    /// The size of this shard's largest Raft group has changed to about this.
    LargestRaftGroup {
        bytes: u64,
    },
    /// The disk is full, and a group with no leader asks for our vote. Let the log use the room that is
    /// kept for elections.
    VoteNeedsRoom,
    /// This shard's checkpoint files must still grow by about this much, to hold what it has applied.
    Unsaved {
        bytes: u64,
    },
    /// Count this much against the memory limit for this shard, in place of the last figure. It is not
    /// in use, but a restart would load that much more from the checkpoints.
    ReserveMemory {
        bytes: u64,
    },
    /// Start the node again, as after a crash. This Raft group's checkpoint is damaged, and its
    /// state is not in memory either.
    Restart {
        lost: RaftGroupId,
    },
    /// Queue a task for the Raft group's checkpoint file. A group's tasks run in order.
    Checkpoint {
        group: RaftGroupId,
        task: CheckpointTask,
    },
    /// Apply this to the node's stored events.
    Events(EventsChange),
    /// Keep the log's events from readers, from this offset on, because a Kafka transaction has more to
    /// come. An earlier offset that is in force stays. `None` lets them have all.
    Withhold {
        log: EventLogId,
        from: Option<Offset>,
    },
    /// Delivers a peer's [`Input::Compaction`], for the event store.
    Compaction {
        from: NodeId,
        progress: Vec<CompactionProgress>,
    },
    /// The node has a newer cluster map. The first one follows [`Input::Start`].
    Map(Arc<ClusterMap>),
    /// Answers an [`Input::CheckMap`]: the last [`Effect::Map`] has every change that was
    /// acknowledged before `as_of`. Only such a map shows that a stream's events may be deleted.
    MapCurrent {
        as_of: Instant,
    },
    /// The node's site leases now end at this instant. It comes ahead of a map that changes that.
    SiteLease(kore_control::LeaseEnd),
    /// Says whether a node is now near its memory limit, for the group coordinator.
    ShortOfMemory(NodeId, bool),
    /// Passes on a node's last [`Input::StagingRoom`].
    StagingRoom(NodeId, StagingRoom),
    /// Answers [`Input::MemoryRoom`] with the size of what Kafka's transactions have staged on this shard.
    StagedBytes(u64),
    /// Reports a time that has certainly passed, whatever the wall clocks say. It comes about once
    /// a second.
    Time {
        now: Timestamp,
        /// The measured time that a majority of the nodes has reached, if they have lately agreed on
        /// it. Retention goes by this.
        age: Option<Timestamp>,
        /// The time by which to date new request IDs. It is later than `now` while the length of a
        /// stop is in doubt, and after cluster time has been set back.
        id_time: Timestamp,
        /// For a backup to keep.
        origin: TimeOrigin,
    },
    /// Reports the state of the node's clocks, about once a second.
    Clocks(ClockStatus),
    /// This node's replica has learned of a change in its group's leader.
    Leader {
        group: GroupId,
        leader: Option<NodeId>,
        term: Term,
    },
    /// A Raft group that has no replica here has a new leader, which clients should hear of. These
    /// may come out of order, or not at all.
    LeaderElsewhere {
        group: RaftGroupId,
        leader: NodeId,
        term: Term,
    },
    /// This node leads a partition that is home to so many batches that clients should send them to
    /// remote coordinators. It repeats about once a second while that lasts. See
    /// [`Job::coordinated_by`].
    Hot(PartitionId),
    /// These groups, here or on another node, take only this share of their requests. The driver must refuse
    /// the rest before it makes them jobs, and tell its clients. It repeats while that lasts. See
    /// [`kore_model::Shares`].
    Share(Share, Vec<RaftGroupId>),
    /// The set of nodes that are demoted for being slow, among this node and its neighbours, has
    /// changed.
    SlowNodes(Vec<NodeId>),
    /// A sample for the node's [`crate::BulkRate`]. It comes every 100 ms.
    Links(Box<crate::LinkReadings>),
    /// Count so many bytes of a snapshot against the budget for bulk bytes.
    SnapshotSent(usize),
    SnapshotReceived(usize),
    /// The node has recovered from its peers all that a damaged log lost, so the log's remains may
    /// be deleted.
    Repaired,
    /// The node's replica of the control group had computed another map than the cluster's of this
    /// version, and has dropped it. Only a bug, or a history that was lost, can cause that.
    MapsDiffered {
        version: u64,
    },
    /// All of this process's replicas have been past probation, so its peers have met it. It comes
    /// at most once, when the WAL has that.
    Proven,
    /// Answers every [`Input::TrustDisk`] so far. The WAL has the end of each probation that needed
    /// nothing more.
    Trusted,
    /// Answers every [`Input::AcceptClocks`] so far. Nothing has changed unless most clocks could be
    /// read within a few seconds of the command, and agreed.
    ClocksJudged {
        are_accepted: bool,
    },
    /// Answers [`Input::Stop`].
    Stopped,
}

impl Effect {
    /// Deletes the group's events and its checkpoint, because it has moved to other nodes or its
    /// replica has diverged.
    pub(crate) fn discard(group: RaftGroupId, layout: Layout) -> impl Iterator<Item = Self> {
        let events =
            layout.partitions_of(group).map(|partition| EventsChange::Discard { partition });
        events.map(Self::Events).chain([Self::Checkpoint { group, task: CheckpointTask::Remove }])
    }
}

/// How much memory a node has for more records of Kafka's open transactions.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    serde::Serialize,
    serde::Deserialize,
)]
pub enum StagingRoom {
    #[default]
    Ample,
    /// Only small transactions and the oldest may grow.
    Scarce,
    Exhausted,
}
