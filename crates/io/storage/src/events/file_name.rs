//! The names of the event store's files.
//!
//! A closed segment's name holds all that the store needs to know about it, so startup opens no
//! closed segment. `crates/io/storage/README.md` has examples.

use std::fmt;

use kore_model::{Offset, PartitionId, StreamId, Timestamp};
use serde::Serialize;

use super::consistency::CompactedSegment;

pub const DIRECTORY: &str = "events";
/// The highest bit of a serial number below its [cluster's tag](crate::file_number). No earlier release set it.
const HAS_ORIGIN: u64 = 1 << 35;

/// Identifies a partition log: the events of one stream on one Raft partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct PartitionLogId {
    pub stream: StreamId,
    pub partition: PartitionId,
}

/// The part of a file's name that no rename changes. A segment's header repeats it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct FileId {
    pub log_id: PartitionLogId,
    /// A number that is unique to the file, and higher for a later one.
    pub serial: u64,
    pub first: Offset,
}

/// Where a segment's record batches came from. Its [`FileId::serial`] says so, which outlasts a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SegmentOrigin {
    /// The partition's log. So they are stored for the first time.
    Log,
    /// A peer, a backup or other segments. They were unpacked on the way, and may take more than at first.
    Copy,
    /// A release before 0.3.0 wrote the segment, and did not say.
    EarlierRelease,
}

/// The end offset, times and size of a segment's contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentSummary {
    pub end: Offset,
    pub last_commit_time: Timestamp,
    /// No event in it has a greater timestamp.
    pub max_timestamp: Timestamp,
    /// The size of its record batches, without the header and the index.
    pub bytes: u64,
    /// `None` if its record batches are as they were committed. A segment never has both kinds.
    pub compacted: Option<CompactedSegment>,
}

/// The parsed name of a file in `events/`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EventFileName {
    /// A segment that has not been closed. Startup must read it to find its end.
    Open(FileId),
    /// A segment that is synced and complete.
    Closed(FileId, SegmentSummary),
    /// An empty file, named `*.floor`, that records the log start offset. Earlier offsets were
    /// deleted by retention, and are not a hole.
    StartOffset(FileId),
    /// A compacted segment that is being written. Startup deletes it.
    Draft(FileId),
    /// The file of a deleted segment, which waits to become a new one. Startup deletes it.
    Spare(FileId),
}

impl FileId {
    /// `count` must be even, because the lowest bit of the serial number says whether the file is a copy.
    pub fn new(log_id: PartitionLogId, count: u64, first: Offset, is_copy: bool) -> Self {
        Self { log_id, serial: count | HAS_ORIGIN | u64::from(is_copy), first }
    }

    pub fn origin(&self) -> SegmentOrigin {
        match (self.serial & HAS_ORIGIN != 0, self.serial % 2 == 1) {
            (false, _) => SegmentOrigin::EarlierRelease,
            (true, false) => SegmentOrigin::Log,
            (true, true) => SegmentOrigin::Copy,
        }
    }
}

impl EventFileName {
    pub fn parse(name: &str) -> Option<Self> {
        let (numbers, kind) = name.rsplit_once('.')?;
        let numbers = numbers.split(['-', '.']).map(|number| number.parse().ok());
        let numbers: Vec<u64> = numbers.collect::<Option<_>>()?;
        let (&[stream, partition, serial, first], rest) = numbers.split_first_chunk()?;
        let log_id = PartitionLogId {
            stream: StreamId(stream.try_into().ok()?),
            partition: PartitionId(partition.try_into().ok()?),
        };
        let file_id = FileId { log_id, serial, first: Offset(first) };
        match (kind, rest) {
            ("open", []) => Some(Self::Open(file_id)),
            ("floor", []) => Some(Self::StartOffset(file_id)),
            ("draft", []) => Some(Self::Draft(file_id)),
            ("spare", []) => Some(Self::Spare(file_id)),
            ("closed", &[end, last_commit_time, max_timestamp, bytes, ref rest @ ..])
                if first < end =>
            {
                let compacted = match *rest {
                    [] => None,
                    [clean_to, purged_to, since] => Some(CompactedSegment {
                        clean_to: Offset(clean_to),
                        purged_to: Offset(purged_to),
                        tombstones_since: (since > 0).then_some(Timestamp(since)),
                    }),
                    _ => return None,
                };
                let (last_commit_time, max_timestamp) =
                    (Timestamp(last_commit_time), Timestamp(max_timestamp));
                let summary = SegmentSummary {
                    end: Offset(end),
                    last_commit_time,
                    max_timestamp,
                    bytes,
                    compacted,
                };
                Some(Self::Closed(file_id, summary))
            }
            _ => None,
        }
    }

    pub fn file_id(&self) -> FileId {
        let (Self::Open(file_id)
        | Self::Closed(file_id, _)
        | Self::StartOffset(file_id)
        | Self::Draft(file_id)
        | Self::Spare(file_id)) = self;
        *file_id
    }

    pub fn path(&self) -> String {
        format!("{DIRECTORY}/{self}")
    }
}

impl fmt::Display for EventFileName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let FileId { log_id, serial, first } = self.file_id();
        write!(f, "{}-{}.{serial}.{}.", log_id.stream.0, log_id.partition.0, first.0)?;
        match self {
            Self::Open(_) => write!(f, "open"),
            Self::StartOffset(_) => write!(f, "floor"),
            Self::Draft(_) => write!(f, "draft"),
            Self::Spare(_) => write!(f, "spare"),
            Self::Closed(
                _,
                SegmentSummary { end, last_commit_time, max_timestamp, bytes, compacted },
            ) => {
                write!(f, "{}.{}.{}.{bytes}.", end.0, last_commit_time.0, max_timestamp.0)?;
                if let Some(CompactedSegment { clean_to, purged_to, tombstones_since }) = compacted
                {
                    let since = tombstones_since.unwrap_or_default();
                    write!(f, "{}.{}.{}.", clean_to.0, purged_to.0, since.0)?;
                }
                write!(f, "closed")
            }
        }
    }
}
