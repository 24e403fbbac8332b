//! The types that Kore's server, client and tools share: batches, outcomes, request IDs, and the
//! routing of keys to partitions.
//!
//! Nothing here knows about logs, sockets or disks.

mod batch;
mod bundle;
mod catalog;
pub mod changes;
mod checkpoint_target;
mod compaction;
mod cut;
mod delta;
mod early_dates;
pub mod entry_key;
mod event_ages;
mod event_sizes;
mod events_change;
pub mod forgetting;
pub mod group;
pub mod hint;
mod ids;
mod incapacity;
mod index;
mod key_placement;
mod layout;
mod lifetime;
pub mod limits;
mod look_up;
mod offset_commit;
mod outcome;
mod prefetch;
pub mod producer_offsets;
pub mod query;
mod quota;
mod read_quorum;
mod recovery;
mod request;
mod request_id;
mod reservations;
mod routing;
mod scan;
mod scan_merge;
mod shares;
mod slowness;
mod snapshot;
pub mod start_offsets;
mod tier;
mod time;
mod totals_merge;
mod traceparent;
pub mod transaction;

pub use batch::{Add, Append, Batch, Condition, Event, Expect, Header, Key, Mutation, Write};
pub use bundle::{Bundle, BundleAppend, Compression};
pub use catalog::{
    Catalog, Collection, Compaction, Name, PRODUCER_ROW_HEAD_BYTES, PRODUCERS, PRODUCERS_ID,
    Retention, StreamInfo, TopicConfigs,
};
pub use checkpoint_target::CheckpointTarget;
pub use compaction::CompactionProgress;
pub use cut::{
    CutId, CutRequest, CutResponse, CutState, FenceChange, LogEnd, PromotionId, RestorePoint,
    SeriesId,
};
pub use delta::Delta;
pub use early_dates::EarlyDates;
pub use event_ages::EventAges;
pub use event_sizes::{EventSizes, SizedRange};
pub use events_change::EventsChange;
pub use ids::{
    Generation, LogIndex, NodeId, Offset, PartitionId, RaftGroupId, StreamId, StreamPartition,
    TableId, Term, Version,
};
pub use incapacity::Incapacity;
pub use index::{
    CompiledIndex, IndexDefinition, IndexDefinitions, IndexRange, IndexSize, IndexStatus,
    Membership,
};
pub use key_placement::{KeyClaim, KeyPlacement};
pub use layout::{EndOffsets, EventLogId, Layout};
pub use lifetime::Lifetime;
pub use look_up::{IndexStamp, IndexStamps, LookUp, LookUpProgress};
pub use offset_commit::{CommittedOffset, GroupTable, OffsetCommit, PartitionCommit};
pub use outcome::{
    AbortReason, EventOffset, FinalOutcome, FoundState, Invalid, NotAttempted, Outcome, Receipt,
    Resource, Row, UnknownOutcome, WriteResult,
};
pub use prefetch::{prefetch, prefetch_shared};
pub use quota::StreamQuota;
pub use read_quorum::{NodeIncarnation, TermReport, UnconfirmedRead};
pub use recovery::{NO_EPOCH, RecoveryStatus, UnsettledBatch, UnsettledPart, UnsettledState};
pub use request::{Request, Response};
pub use request_id::{GeneratedId, RequestId, place_digest};
pub use reservations::Reservations;
pub use routing::unqualify;
pub use scan::{Scan, ScanDetail, ScanPage, ScanPosition, ScanSpan, ScanView, ScannedRow};
pub use scan_merge::PageMerge;
pub use shares::{Share, ShareLimit, Shares, Ticket};
pub use slowness::{Bottleneck, Slowness};
pub use snapshot::{SnapshotAnswer, SnapshotId, SnapshotReport, SnapshotRequest, SnapshotStep};
pub use tier::{TierChange, TierCommand, TierObject, TierUpdate};
pub use time::{
    ClockState, ClockStatus, CopyDate, Instant, LeapSums, SkippedTime, TimeOrigin, Timestamp,
};
pub use totals_merge::TotalsMerge;
