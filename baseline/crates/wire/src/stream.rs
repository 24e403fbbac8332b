//! Fetches and subscriptions. `proto/kore/v1/stream.proto` says what a server owes to each.

use std::time::Duration;

use kore_model::{Invalid, Name, Offset, Refusal, StreamId, StreamPartition, Timestamp, limits};

use crate::Page;
use crate::field::{each, required, short_millis, try_each};
use crate::pb::{self, Unit, fetch_response, position};

/// A subscription with nothing to say says so this often.
pub const KEEP_ALIVE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    Offset(Offset),
    /// The first event at or after this time, or the end if there is none.
    Time(Timestamp),
    End,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    pub partition: StreamPartition,
    pub start: Start,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fetch {
    pub stream: Name,
    pub from: Position,
    /// A page goes over this rather than be empty.
    pub max_bytes: u32,
    /// How long to wait for an event if there is none yet.
    pub wait: Duration,
    pub decoded: bool,
    pub direct: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Subscription {
    pub stream: Name,
    /// Guards against a later stream of the same name.
    pub stream_id: Option<StreamId>,
    pub from: Vec<Position>,
    pub decoded: bool,
    /// Stop each partition that the node does not lead.
    pub direct: bool,
}

/// An empty one is a sign of life.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Push {
    pub pages: Vec<Page>,
    pub stops: Vec<Stop>,
}

/// No more of this partition will come on this subscription.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stop {
    pub partition: StreamPartition,
    pub why: Refusal,
}

impl Start {
    /// The oldest event that is still kept.
    pub const OLDEST: Self = Self::Time(Timestamp(0));
}

impl Fetch {
    pub const DEFAULT_BYTES: u32 = 1 << 20;
    pub const BYTES_MAX: u32 = 4 << 20;

    pub fn new(stream: impl Into<Name>, partition: StreamPartition, start: Start) -> Self {
        Self {
            stream: stream.into(),
            from: Position { partition, start },
            max_bytes: Self::DEFAULT_BYTES,
            wait: Duration::ZERO,
            decoded: false,
            direct: false,
        }
    }
}

impl From<Position> for pb::Position {
    fn from(Position { partition, start }: Position) -> Self {
        let start = match start {
            Start::Offset(offset) => position::Start::Offset(offset.0),
            Start::Time(time) => position::Start::TimeMs(time.0),
            Start::End => position::Start::End(Unit {}),
        };
        Self { partition: partition.0, start: Some(start) }
    }
}

impl TryFrom<pb::Position> for Position {
    type Error = Invalid;

    fn try_from(pb::Position { partition, start }: pb::Position) -> Result<Self, Invalid> {
        let start = match required(start, "where to start")? {
            position::Start::Offset(offset) => Start::Offset(Offset(offset)),
            position::Start::TimeMs(time) => Start::Time(Timestamp(time)),
            position::Start::End(_) => Start::End,
        };
        Ok(Self { partition: StreamPartition(partition), start })
    }
}

impl From<Fetch> for pb::FetchRequest {
    fn from(fetch: Fetch) -> Self {
        Self {
            stream: fetch.stream.into(),
            from: Some(fetch.from.into()),
            max_bytes: fetch.max_bytes,
            wait_ms: short_millis(fetch.wait),
            decoded: fetch.decoded,
            direct: fetch.direct,
        }
    }
}

impl TryFrom<pb::FetchRequest> for Fetch {
    type Error = Invalid;

    fn try_from(fetch: pb::FetchRequest) -> Result<Self, Invalid> {
        Ok(Self {
            stream: fetch.stream.into(),
            from: required(fetch.from, "where to fetch from")?.try_into()?,
            max_bytes: match fetch.max_bytes {
                0 => Self::DEFAULT_BYTES,
                bytes => bytes.min(Self::BYTES_MAX),
            },
            wait: Duration::from_millis(fetch.wait_ms.into()).min(limits::TIMEOUT),
            decoded: fetch.decoded,
            direct: fetch.direct,
        })
    }
}

impl From<Result<pb::Page, Refusal>> for pb::FetchResponse {
    fn from(result: Result<pb::Page, Refusal>) -> Self {
        let result = match result {
            Ok(page) => fetch_response::Result::Page(page),
            Err(refusal) => fetch_response::Result::Refused(refusal.into()),
        };
        Self { result: Some(result) }
    }
}

impl TryFrom<pb::FetchResponse> for Result<Page, Refusal> {
    type Error = Invalid;

    fn try_from(response: pb::FetchResponse) -> Result<Self, Invalid> {
        Ok(match required(response.result, "a fetch's result")? {
            fetch_response::Result::Page(page) => Ok(page.try_into()?),
            fetch_response::Result::Refused(refusal) => Err(refusal.try_into()?),
        })
    }
}

impl From<Subscription> for pb::TailRequest {
    fn from(tail: Subscription) -> Self {
        Self {
            stream: tail.stream.into(),
            stream_id: tail.stream_id.map(|id| id.0),
            from: each(tail.from),
            decoded: tail.decoded,
            direct: tail.direct,
        }
    }
}

impl TryFrom<pb::TailRequest> for Subscription {
    type Error = Invalid;

    fn try_from(tail: pb::TailRequest) -> Result<Self, Invalid> {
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
            direct: tail.direct,
        })
    }
}

impl From<Push> for pb::Push {
    fn from(Push { pages, stops }: Push) -> Self {
        Self { pages: each(pages), stops: each(stops) }
    }
}

impl TryFrom<pb::Push> for Push {
    type Error = Invalid;

    fn try_from(pb::Push { pages, stops }: pb::Push) -> Result<Self, Invalid> {
        Ok(Self { pages: try_each(pages)?, stops: try_each(stops)? })
    }
}

impl From<Stop> for pb::Stop {
    fn from(Stop { partition, why }: Stop) -> Self {
        Self { partition: partition.0, why: Some(why.into()) }
    }
}

impl TryFrom<pb::Stop> for Stop {
    type Error = Invalid;

    fn try_from(pb::Stop { partition, why }: pb::Stop) -> Result<Self, Invalid> {
        let why = required(why, "the reason for a stop")?.try_into()?;
        Ok(Self { partition: StreamPartition(partition), why })
    }
}
