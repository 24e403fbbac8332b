//! Translates fetches and tails. `proto/kore/v1/stream.proto` specifies how a node serves them.

use std::time::Duration;

pub use kore_model::group::Start;
use kore_model::{
    Invalid, Name, NodeId, NotAttempted, Offset, StreamId, StreamPartition, Timestamp, limits,
};

use crate::Page;
use crate::field::{each, required, short_millis, try_each};
use crate::pb::{self, Unit, fetch_response, read_position};

/// A subscription with no events to send sends an empty push this often.
pub const KEEP_ALIVE: Duration = Duration::from_millis(100);

/// A stream partition, and where to start reading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadPosition {
    pub partition: StreamPartition,
    pub start: Start,
}

/// A request for one page of one stream partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fetch {
    pub stream: Name,
    /// If set, the request fails if the stream with this name has another ID.
    pub stream_id: Option<StreamId>,
    pub from: ReadPosition,
    /// A page exceeds this if it would otherwise be empty.
    pub max_bytes: u32,
    /// How long to wait for an event if there is none yet.
    pub wait: Duration,
    pub decoded: bool,
    pub direct: bool,
    /// The epoch that the replica's events must have. Only a node sets it, when it asks a
    /// peer, which then need not have caught up.
    pub epoch: Option<u64>,
}

/// A subscription to some partitions of a stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TailRequest {
    pub stream: Name,
    /// If set, the request fails if the stream with this name has another ID.
    pub stream_id: Option<StreamId>,
    pub from: Vec<ReadPosition>,
    pub decoded: bool,
    pub role: TailRole,
}

/// The role in which a node serves a subscription's partitions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TailRole {
    /// The node serves all of them, through other nodes if it must.
    Any,
    /// The node stops the partitions that it does not lead, and those that a follower should serve.
    Leader,
    /// The node serves them from its own replicas, or else as a relay, until their leaders would serve them better.
    Follower,
}

/// One message of a tail. An empty push is a keep-alive.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Push {
    pub pages: Vec<Page>,
    pub stops: Vec<PartitionStop>,
    /// How many partitions the stream has, or 0 if that is no news.
    pub partitions: u32,
}

/// Tells the reader that this subscription will send no more of this partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartitionStop {
    pub partition: StreamPartition,
    pub reason: NotAttempted,
    /// The follower or relay that the leader suggests, like Kafka's preferred read replica.
    pub preferred_follower: Option<NodeId>,
}

impl PartitionStop {
    pub fn new(partition: StreamPartition, reason: NotAttempted) -> Self {
        Self { partition, reason, preferred_follower: None }
    }
}

impl ReadPosition {
    /// Where a reader of a whole stream starts in the partitions that the stream has gained.
    pub fn from_first_event(partitions: std::ops::Range<u32>) -> Vec<Self> {
        let start = Start::Offset(Offset(0));
        partitions.map(|it| Self { partition: StreamPartition(it), start }).collect()
    }
}

impl Fetch {
    pub const DEFAULT_BYTES: u32 = 1 << 20;
    pub const BYTES_MAX: u32 = 4 << 20;

    pub fn new(stream: impl Into<Name>, partition: StreamPartition, start: Start) -> Self {
        Self {
            stream: stream.into(),
            stream_id: None,
            from: ReadPosition { partition, start },
            max_bytes: Self::DEFAULT_BYTES,
            wait: Duration::ZERO,
            decoded: false,
            direct: false,
            epoch: None,
        }
    }
}

impl From<ReadPosition> for pb::ReadPosition {
    fn from(ReadPosition { partition, start }: ReadPosition) -> Self {
        let start = match start {
            Start::Offset(offset) => read_position::Start::Offset(offset.0),
            Start::Time(time) => read_position::Start::TimeMs(time.0),
            Start::End => read_position::Start::End(Unit {}),
        };
        Self { partition: partition.0, start: Some(start) }
    }
}

impl TryFrom<pb::ReadPosition> for ReadPosition {
    type Error = Invalid;

    fn try_from(pb::ReadPosition { partition, start }: pb::ReadPosition) -> Result<Self, Invalid> {
        let start = match required(start, "where to start")? {
            read_position::Start::Offset(offset) => Start::Offset(Offset(offset)),
            read_position::Start::TimeMs(time) => Start::Time(Timestamp(time)),
            read_position::Start::End(_) => Start::End,
        };
        Ok(Self { partition: StreamPartition(partition), start })
    }
}

impl From<Fetch> for pb::FetchRequest {
    fn from(fetch: Fetch) -> Self {
        Self {
            stream: fetch.stream.into(),
            stream_id: fetch.stream_id.map(|id| id.0),
            from: Some(fetch.from.into()),
            max_bytes: fetch.max_bytes,
            wait_ms: short_millis(fetch.wait),
            decoded: fetch.decoded,
            direct: fetch.direct,
            epoch: fetch.epoch,
        }
    }
}

impl TryFrom<pb::FetchRequest> for Fetch {
    type Error = Invalid;

    fn try_from(fetch: pb::FetchRequest) -> Result<Self, Invalid> {
        Ok(Self {
            stream: fetch.stream.into(),
            stream_id: fetch.stream_id.map(StreamId),
            from: required(fetch.from, "where to fetch from")?.try_into()?,
            max_bytes: match fetch.max_bytes {
                0 => Self::DEFAULT_BYTES,
                bytes => bytes.min(Self::BYTES_MAX),
            },
            wait: Duration::from_millis(fetch.wait_ms.into()).min(limits::TIMEOUT),
            decoded: fetch.decoded,
            direct: fetch.direct,
            epoch: fetch.epoch,
        })
    }
}

impl From<Result<pb::Page, NotAttempted>> for pb::FetchResponse {
    fn from(result: Result<pb::Page, NotAttempted>) -> Self {
        let result = match result {
            Ok(page) => fetch_response::Result::Page(page),
            Err(why) => fetch_response::Result::NotAttempted(why.into()),
        };
        Self { result: Some(result) }
    }
}

impl TryFrom<pb::FetchResponse> for Result<Page, NotAttempted> {
    type Error = Invalid;

    fn try_from(response: pb::FetchResponse) -> Result<Self, Invalid> {
        Ok(match required(response.result, "a fetch's result")? {
            fetch_response::Result::Page(page) => Ok(page.try_into()?),
            fetch_response::Result::NotAttempted(why) => Err(why.try_into()?),
        })
    }
}

impl From<TailRequest> for pb::TailRequest {
    fn from(tail: TailRequest) -> Self {
        Self {
            stream: tail.stream.into(),
            stream_id: tail.stream_id.map(|id| id.0),
            from: each(tail.from),
            decoded: tail.decoded,
            direct: tail.role != TailRole::Any,
            follower_read: tail.role == TailRole::Follower,
        }
    }
}

impl TryFrom<pb::TailRequest> for TailRequest {
    type Error = Invalid;

    fn try_from(tail: pb::TailRequest) -> Result<Self, Invalid> {
        // An error repeats the name for each partition, so a huge name must not get that far.
        limits::check_name_size(&tail.stream)?;
        let mut partitions: Vec<u32> = tail.from.iter().map(|from| from.partition).collect();
        partitions.sort_unstable();
        if partitions.windows(2).any(|pair| pair[0] == pair[1]) {
            return Err(Invalid::Malformed("the subscription names a partition twice".into()));
        }
        Ok(Self {
            stream: tail.stream.into(),
            stream_id: tail.stream_id.map(StreamId),
            from: try_each(tail.from)?,
            decoded: tail.decoded,
            role: match (tail.direct, tail.follower_read) {
                (false, _) => TailRole::Any,
                (true, false) => TailRole::Leader,
                (true, true) => TailRole::Follower,
            },
        })
    }
}

impl From<Push> for pb::Push {
    fn from(Push { pages, stops, partitions }: Push) -> Self {
        Self { pages: each(pages), stops: each(stops), partitions }
    }
}

impl TryFrom<pb::Push> for Push {
    type Error = Invalid;

    fn try_from(pb::Push { pages, stops, partitions }: pb::Push) -> Result<Self, Invalid> {
        Ok(Self { pages: try_each(pages)?, stops: try_each(stops)?, partitions })
    }
}

impl From<PartitionStop> for pb::PartitionStop {
    fn from(
        PartitionStop { partition, reason, preferred_follower: follower }: PartitionStop,
    ) -> Self {
        Self {
            partition: partition.0,
            reason: Some(reason.into()),
            preferred_follower: follower.map(|it| it.0),
        }
    }
}

impl TryFrom<pb::PartitionStop> for PartitionStop {
    type Error = Invalid;

    fn try_from(
        pb::PartitionStop { partition, reason: why, preferred_follower: follower }: pb::PartitionStop,
    ) -> Result<Self, Invalid> {
        let why = required(why, "the reason for a stop")?.try_into()?;
        Ok(Self {
            partition: StreamPartition(partition),
            reason: why,
            preferred_follower: follower.map(NodeId),
        })
    }
}
