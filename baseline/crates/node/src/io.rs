//! Everything that enters and leaves a worker. Whoever drives it keeps the rules given here;
//! the server and the simulator are the two drivers.

use std::sync::Arc;

use bytes::Bytes;
use derive_more::Display;
use kore_control::{ClusterMap, GroupId};
use kore_model::{Event, Instant, NodeId, Offset, PartitionId, Response, StreamId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Envelope, Job, Notice, Status, WorkerId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// From one clock for all the workers of a node.
    pub instant: Instant,
    pub wall: Timestamp,
}

/// The driver's own name for somebody who waits for a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Caller(pub u64);

/// One run of a node's process, from start to end. Drawn at random.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// A run of bytes in the write-ahead log, inside one chunk. A chunk's bytes have consecutive
/// positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub position: u64,
    pub len: u32,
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
    /// For the worker that [`WorkerId::of`] gives for the envelope's group. The sender may be a
    /// member that our map does not have yet.
    Peer { from: NodeId, envelope: Envelope },
    /// For the steward.
    Link { peer: NodeId, link: Link },
    /// The chunk of this worker's oldest unanswered [`Effect::Write`] is synced, at `position`.
    Written { position: u64 },
    /// The bytes of each span of an [`Effect::Read`].
    Read { group: GroupId, ticket: u64, spans: Vec<Bytes> },
    /// For every worker, whenever the disk fills up or has room again.
    DiskFull(bool),
    /// For the steward: an operator vouches that this node's disk has forgotten nothing.
    TrustDisk,
    /// From another worker of this node.
    Notice(Notice),
}

/// What the driver has learned of a peer. Evidence about old disks rests on these meaning
/// exactly what they say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    /// The connection on which the peer's steward sends reached its orderly end, after all that
    /// was sent on it was delivered. A live process never ends one so: it resets it, and does
    /// that too rather than drop an envelope.
    Ended(Incarnation),
    /// That connection failed in any other way.
    Broken(Incarnation),
    /// Our steward sent to the peer, and its host said at once that nothing listens there.
    Refused,
    /// Our steward sent to the peer, and this run of it accepted the connection. It may still be
    /// replaying its log.
    Reached(Incarnation),
    /// Our steward sent to the peer, and a Kore node with an empty disk, which has not yet
    /// joined any cluster, answered at its address. One that has joined is not reported.
    Blank,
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
        status: Status,
    },
    /// May be lost, delayed, reordered or repeated. What the steward sends has a connection of
    /// its own, so that heartbeats do not queue behind data. Never addressed to this node.
    Send {
        to: NodeId,
        envelope: Envelope,
    },
    /// For a worker of this node. Never lost, and in order.
    Pass {
        to: WorkerId,
        input: Box<Input>,
    },
    /// Append this chunk to the node's write-ahead log, and sync it. A crash keeps or loses a
    /// chunk whole, and keeps none that follows a lost one. A node that cannot sync must stop.
    Write(Bytes),
    /// Read these spans of the write-ahead log. A node that cannot must stop.
    Read {
        group: GroupId,
        ticket: u64,
        spans: Vec<Span>,
    },
    /// Committed events, for consumers. A node publishes each stream partition from offset 0,
    /// without gaps, once in each incarnation.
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
    /// This node's replica has a new belief about who leads its group.
    Leader {
        group: GroupId,
        leader: Option<NodeId>,
        term: u64,
    },
    /// Peers have made up for all that a damaged log lost, so its remains may be deleted.
    Repaired,
}
