//! Kore's Rust client.
//!
//! This is the only crate that an application needs: it exports every type that its calls use.
//!
//! ```no_run
//! use kore_client::{Batch, Client, Event, Expect, Key};
//!
//! # async fn pay() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(["127.0.0.1:7420"]).await?;
//! let order = Key::new("orders", "order/7");
//! let batch = Batch::new()
//!     .expect(order.clone(), Expect::Absent)
//!     .put(order, "paid")
//!     .append("payments", Event::new("merchant/3", "order 7 is paid"));
//! let committed = client.commit(batch).await?;
//! println!("published at {:?}", committed.events[0]);
//! # Ok(()) }
//! ```
//!
//! [`policy`] decides where each request goes and when it is retried, with no clock or socket. The
//! rest of the crate carries out those decisions. See `journal/client.md`.

mod admin;
mod advertised;
mod backup;
mod builder;
mod client;
mod commit;
mod credential_files;
mod driver;
mod error;
mod fetch;
mod group;
mod indexes;
mod outcomes;
pub mod policy;
mod recovery;
mod scan;
mod sizes;
mod small_map;
mod tail;
mod transport;
mod update;
mod users;
mod waiter;

pub use admin::{ClusterStatus, MemberStatus};
pub use backup::BackupConnection;
pub use builder::ClientBuilder;
pub use bytes::Bytes;
pub use client::Client;
pub use commit::{CommitError, CommitFailure, Committed, outcome_of};
pub use error::Error;
pub use futures::{StreamExt, TryStreamExt};
pub use group::UnnamedOffsets;
#[doc(hidden)]
pub use group::Verdict;
pub use group::{
    Attempt, AttemptError, Consumer, ConsumerBuilder, DeadLetter, EventError, EventFailure,
    GroupPartitionStatus, GroupStatus, Polled, Processor, Progress, RetryPolicy,
};
pub use kore_control::{ClusterMap, NodeState, StreamChange};
pub use kore_control::{Grant, Quotas, Token, TokenId, User, UserChange};
pub use kore_model::changes::{Change, ChangeKind};
pub use kore_model::group::{
    EventRetry, GroupDescription, GroupError, GroupState, GroupSummary, MemberDescription,
    StreamPartitionRef,
};
pub use kore_model::query::{Comparison, Decimal, Predicate, Query, Sum, Totals};
pub use kore_model::{
    AbortReason, Add, Append, Batch, Condition, Event, EventOffset, Expect, FinalOutcome,
    FoundState, GeneratedId, Generation, Header, IndexDefinition, IndexSize, IndexStatus, Invalid,
    Key, Mutation, Name, NodeId, NotAttempted, Offset, OffsetCommit, Outcome, PartitionCommit,
    PartitionId, Receipt, RequestId, Resource, Retention, Row, Scan, ScanDetail, ScanSpan,
    ScanView, ScannedRow, StreamInfo, StreamPartition, Timestamp, UnknownOutcome, Version, Write,
    WriteResult, limits,
};
pub use kore_model::{Collection, StreamQuota};
pub use kore_records::{Record, RecordRef};
pub use kore_tls::Connector;
pub use kore_wire::{Fetch, NodeStatus, Page, ReadPosition, ReplicaStatus, ResourceUsage, Start};
pub use outcomes::{CommitReport, Inspection};
pub use policy::ClientStats;
pub use scan::{ScanCursor, TablePage, TableSize};
pub use tail::{ConsumerRecord, Pages, Tail};
pub use transport::Grpc;
#[doc(hidden)]
pub use transport::{Connecting, Detour, PushReader, Resolved, fail_when_silent};
pub use users::UserAltered;
