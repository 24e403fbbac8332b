//! Everything that enters and leaves a worker. Whoever drives it keeps the rules given here;
//! the server and the simulator are the two drivers.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use derive_more::Display;
use kore_control::{ClusterMap, GroupId};
use kore_model::{
    ClockStatus, Event, Instant, NodeId, Offset, PartitionId, Resource, Response, SkippedTime,
    StreamId, Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::{Envelope, Job, LocalEnvelope, Migration, WorkerStatus, WorkerId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// From one clock for all the workers of a node.
    pub instant: Instant,
    pub wall: Timestamp,
}

/// The driver's own name for somebody who waits for a reply, which may come from any worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Caller(pub u64);

/// One run of a node's process, from start to end. Drawn at random.
#[derive(
    Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Incarnation(pub u64);

/// A run of bytes in the write-ahead log, inside one chunk. A chunk's bytes have consecutive
/// positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WalSpan {
    pub position: u64,
    pub len: u32,
}

/// A place between two blocks of a checkpoint file, in the driver's own terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointCursor {
    pub file: u64,
    pub offset: u64,
}

/// Whole blocks of a checkpoint, verified, and none past its last seal.
#[derive(Clone, Debug)]
pub struct SnapshotChunk {
    pub blocks: Vec<Bytes>,
    pub next: CheckpointCursor,
}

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
    /// For the worker of the envelope's group, or for one that was. The sender may be a
    /// member that our map does not have yet. A driver exchanges envelopes only with the process
    /// whose epoch is the latest that it has saved: see [`crate::Epochs`].
    Peer { from: NodeId, envelope: Envelope },
    /// For the system worker.
    Link { peer: NodeId, link: LinkEvent },
    /// The chunk of this worker's oldest unanswered [`Effect::Write`] is synced, at `position`.
    Written { position: u64 },
    /// The bytes of each span of an [`Effect::Read`], or none if any could not be read.
    Read { group: GroupId, ticket: u64, spans: Vec<Bytes> },
    /// For every worker, at the start and whenever the write-ahead log has grown by a small
    /// part of its budget: by `bytes`, to `end`. Any chunk of this worker's that lies before
    /// `end` has already been reported as [`Input::Written`].
    ///
    /// A log that is found damaged counts as having grown by its whole budget. All that it holds is
    /// then old, and is saved or written again from memory.
    LogGrew { bytes: u64, end: u64 },
    /// The partition's [`Effect::WriteCheckpoint`] is done.
    CheckpointWritten { partition: PartitionId },
    /// Answers an [`Effect::ReadCheckpoint`]. `None` if that file is gone or damaged.
    CheckpointRead {
        partition: PartitionId,
        to: NodeId,
        from: Option<CheckpointCursor>,
        chunk: Option<SnapshotChunk>,
    },
    /// The partition's checkpoint file has been found damaged. If a save found it so, this comes
    /// before that save's answer.
    CheckpointLost { partition: PartitionId },
    /// For every worker, whenever the disk fills up or has room again.
    DiskFull(bool),
    /// For every worker, whenever the data directory comes to its limit or is back below it.
    AtDiskLimit(bool),
    /// For every worker, ahead of any answer to what it sends a peer: the last process of this node
    /// that the peer accepted before this one. If the disk does not know of it, it was a clone.
    AcceptedBefore(crate::Epoch),
    /// For the system worker, whenever it changes: the limit that the node is near, if any.
    NearLimit(Option<Resource>),
    /// For the system worker, whenever it changes: the share of the packets lately sent that were lost.
    PacketLoss { ppm: u32 },
    /// For every worker: the process is soon to end. Its groups hand over their lead, where they
    /// can, and do not take it back.
    Stopping,
    /// For the system worker: an operator vouches that this node's disk has forgotten nothing.
    TrustDisk,
    /// For the system worker: an operator vouches that the wall clocks are right. It is ignored by a node
    /// that cannot compare its clock with a peer's.
    AcceptClocks,
    /// For a shard: give that one a partition, if it can. Unless it `is_overloaded`, only one that
    /// began there.
    MigrateOut { to: WorkerId, is_overloaded: bool },
    /// From an [`Effect::Migrate`].
    MigrateIn(Migration),
    /// From another worker of this node.
    Local(LocalEnvelope),
}

impl Input {
    /// The partition whose shard must get it.
    pub(crate) fn partition(&self) -> Option<PartitionId> {
        match *self {
            Self::Job { ref job, .. } => job.group().partition(),
            Self::Peer { ref envelope, .. } => envelope.group().partition(),
            Self::Read { group, .. } => group.partition(),
            Self::CheckpointWritten { partition }
            | Self::CheckpointRead { partition, .. }
            | Self::CheckpointLost { partition } => Some(partition),
            _ => None,
        }
    }
}

/// What the driver has learned of a peer. Evidence about old disks rests on these meaning
/// exactly what they say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkEvent {
    /// The connection on which the peer's system worker sends reached its orderly end, after all that
    /// was sent on it was delivered. A live process never ends one so: it resets it, and does
    /// that too rather than drop an envelope. It must have carried a heartbeat, or else the last
    /// one may have been lost with an earlier connection.
    ///
    /// No worker of that run was told that a chunk after `flushed` was [`Input::Written`]: a
    /// driver puts each flush on its system worker's connections first.
    Ended { incarnation: Incarnation, flushed: u64 },
    /// That connection ended in any other way.
    Broken(Incarnation),
    /// Our system worker sent to the peer, and its host said at once that nothing listens there. That was
    /// no earlier than `dialled`.
    Refused { dialled: Instant },
    /// Our system worker sent to the peer, and this run of it accepted the connection. It may still be
    /// replaying its log. Or this run has dialled us.
    Reached(Incarnation),
    /// Our system worker sent to the peer, and another disk, which is waiting to be admitted at the
    /// peer's address, answered there. One that is a member is not reported.
    EmptyDisk,
}

/// To be carried out in order.
#[derive(Debug)]
pub enum Effect {
    Reply {
        caller: Caller,
        response: Response,
    },
    Status {
        caller: Caller,
        status: WorkerStatus,
    },
    /// May be lost, delayed, reordered or repeated. What the system worker sends has a connection of
    /// its own, so that heartbeats do not queue behind data. It may be for this very node.
    Send {
        to: NodeId,
        envelope: Envelope,
    },
    /// For a worker of this node, as [`Input::Local`]. Never lost, and in order.
    SendLocal {
        to: WorkerId,
        envelope: LocalEnvelope,
    },
    /// The partition is now that shard's, which must get [`Input::MigrateIn`]. Never lost, and in order
    /// with what is told and passed.
    Migrate {
        partition: PartitionId,
        to: WorkerId,
        migration: Migration,
    },
    /// An input for a partition that has been ceded. Never lost, and in order.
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
    /// This worker needs nothing before this position of the write-ahead log. What no worker
    /// needs may be dropped. Until it says so, a worker needs everything. It may come to need
    /// more, but only what another still needs.
    Trim {
        before: u64,
    },
    /// Add these blocks to the partition's checkpoint file, or if `fresh`, to a new file, which
    /// replaces the old at its first seal. With a `end_offsets`, first sync the partition's events up to
    /// those offsets, and then the file: after a crash it ends at a seal, this one or an earlier.
    /// A partition has one save under way at a time. A full disk only delays it.
    WriteCheckpoint {
        partition: PartitionId,
        fresh: bool,
        blocks: Vec<Bytes>,
        end_offsets: Option<BTreeMap<StreamId, Offset>>,
    },
    /// Read at least one block if there is one, from the start of the file with no cursor.
    ReadCheckpoint {
        partition: PartitionId,
        to: NodeId,
        from: Option<CheckpointCursor>,
        max_bytes: usize,
    },
    /// The partition has moved to other nodes, or its replica has diverged. Delete its checkpoint and
    /// its events, after any save that is under way, and answer that save all the same.
    Discard {
        partition: PartitionId,
    },
    /// The partition goes on from a checkpoint, and will publish from these offsets. Any earlier
    /// events that this node lacks are for the driver to fetch from other replicas.
    Resume {
        partition: PartitionId,
        next_offsets: BTreeMap<StreamId, Offset>,
    },
    /// Drop the partition's events from these offsets on, and all of any stream that is not listed,
    /// so that no crash brings them back. Others will take their offsets: an operator has let the
    /// partition go on without entries that were committed. It counts as an [`Effect::Resume`].
    Truncate {
        partition: PartitionId,
        next_offsets: BTreeMap<StreamId, Offset>,
    },
    /// The partition's stored events are now all of this epoch's history. A replica in an earlier
    /// epoch may hold others at the same offsets, so no hole may be filled from it. It is 0 at a
    /// start, and after an [`Effect::Discard`].
    EventsEpoch {
        partition: PartitionId,
        epoch: u64,
    },
    /// Committed events, for consumers. They follow those last published, or the last
    /// [`Effect::Resume`], or else start at 0. So a restart may publish an event again: always
    /// the same, and in the same company.
    Publish {
        stream: StreamId,
        partition: PartitionId,
        first: Offset,
        time: Timestamp,
        events: Vec<Event>,
    },
    /// The stream has been dropped, and this partition will publish no more of it.
    Unpublish {
        stream: StreamId,
        partition: PartitionId,
    },
    /// A newer map. The first follows [`Input::Start`].
    Map(Arc<ClusterMap>),
    /// About once a second: a time that has surely come, whatever the wall clocks say.
    Time {
        now: Timestamp,
        skipped: SkippedTime,
    },
    /// About once a second.
    Clocks(ClockStatus),
    /// This node's replica has a new belief about who leads its group.
    Leader {
        group: GroupId,
        leader: Option<NodeId>,
        term: u64,
    },
    /// A partition that has no replica here has a new leader, which clients should hear of. These may
    /// come out of order, or not at all.
    LeaderElsewhere {
        partition: PartitionId,
        leader: NodeId,
        term: u64,
    },
    /// About once a second while it lasts: this node leads a partition that is home to so many batches
    /// that clients should send them to remote coordinators. See [`Job::coordinated_by`].
    Hot(PartitionId),
    /// Whenever it changes: those of this node and its neighbours that are demoted for being slow.
    SlowNodes(Vec<NodeId>),
    /// Peers have made up for all that a damaged log lost, so its remains may be deleted.
    Repaired,
}
