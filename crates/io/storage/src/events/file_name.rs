//! File names. They say all that must be known of a closed segment, so that a start opens none.

use std::fmt;

use kore_model::{Offset, PartitionId, StreamId, Timestamp};
use serde::Serialize;

pub const DIRECTORY: &str = "events";

/// One stream on one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct SeriesId {
    pub stream: StreamId,
    pub partition: PartitionId,
}

/// What a file keeps through every renaming. A segment's header repeats it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Label {
    pub series: SeriesId,
    /// Higher for a later file, and shared by no two.
    pub serial: u64,
    pub first: Offset,
}

/// What a segment holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    pub end: Offset,
    pub latest: Timestamp,
    /// No event in it has a greater timestamp.
    pub max_timestamp: Timestamp,
    /// Of record batches alone.
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Name {
    Open(Label),
    Closed(Label, Summary),
    /// An empty file. What comes before its offset was dropped, and is no hole.
    Floor(Label),
}

impl Name {
    pub fn parse(name: &str) -> Option<Self> {
        let (numbers, kind) = name.rsplit_once('.')?;
        let numbers = numbers.split(['-', '.']).map(|number| number.parse().ok());
        let numbers: Vec<u64> = numbers.collect::<Option<_>>()?;
        let (&[stream, partition, serial, first], rest) = numbers.split_first_chunk()?;
        let series = SeriesId {
            stream: StreamId(stream.try_into().ok()?),
            partition: PartitionId(partition.try_into().ok()?),
        };
        let label = Label { series, serial, first: Offset(first) };
        match (kind, rest) {
            ("open", []) => Some(Self::Open(label)),
            ("floor", []) => Some(Self::Floor(label)),
            ("closed", &[end, latest, max_timestamp, bytes]) if first < end => {
                let (latest, max_timestamp) = (Timestamp(latest), Timestamp(max_timestamp));
                let summary = Summary { end: Offset(end), latest, max_timestamp, bytes };
                Some(Self::Closed(label, summary))
            }
            _ => None,
        }
    }

    pub fn label(&self) -> Label {
        let (Self::Open(label) | Self::Closed(label, _) | Self::Floor(label)) = self;
        *label
    }

    pub fn path(&self) -> String {
        format!("{DIRECTORY}/{self}")
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Label { series, serial, first } = self.label();
        write!(f, "{}-{}.{serial}.{}.", series.stream.0, series.partition.0, first.0)?;
        match self {
            Self::Open(_) => write!(f, "open"),
            Self::Floor(_) => write!(f, "floor"),
            Self::Closed(_, Summary { end, latest, max_timestamp, bytes }) => {
                write!(f, "{}.{}.{}.{bytes}.closed", end.0, latest.0, max_timestamp.0)
            }
        }
    }
}
