//! Kore's Rust client.
//!
//! ```no_run
//! use kore_client::Client;
//! use kore_model::{Batch, Event, Expect, Key, Outcome};
//!
//! # async fn pay() -> Result<(), kore_client::Error> {
//! let client = Client::connect(["127.0.0.1:7420"]).await?;
//! let order = Key::new("orders", "order/7");
//! let batch = Batch::new()
//!     .expect(order.clone(), Expect::Absent)
//!     .put(order, "paid")
//!     .append("payments", Event::new("merchant/3", "order 7 is paid"));
//! match client.commit(batch).await {
//!     Outcome::Committed(receipt) => println!("published at {:?}", receipt.events[0]),
//!     Outcome::Aborted(why) => println!("aborted, and will never apply: {why}"),
//!     Outcome::NotAttempted(why) => println!("not attempted: {why}"),
//!     Outcome::Unknown(why) => println!("it may have applied: {why}"),
//! }
//! # Ok(()) }
//! ```
//!
//! [`policy`] decides where each request goes and when it is retried, with no clock or socket. The
//! rest of the crate carries out those decisions. See `journal/client.md`.

mod admin;
mod builder;
mod client;
mod credential_files;
mod driver;
mod error;
mod fetch;
mod group;
mod outcomes;
pub mod policy;
mod scan;
mod tail;
mod transport;
mod users;

pub use admin::{ClusterStatus, MemberStatus};
pub use builder::ClientBuilder;
pub use client::Client;
pub use error::Error;
pub use group::{Consumer, ConsumerBuilder, GroupPartitionStatus, GroupStatus};
pub use kore_control::{Grant, Quotas, Token, TokenId, User, UserChange};
pub use kore_model::group::{
    GroupDescription, GroupError, GroupState, GroupSummary, MemberDescription, StreamPartitionRef,
};
pub use kore_records::{Record, RecordRef};
pub use kore_tls::Connector;
pub use kore_wire::{Fetch, NodeStatus, Page, ReadPosition, ReplicaStatus, ResourceUsage, Start};
pub use outcomes::{CommitReport, Inspection};
pub use policy::ClientStats;
pub use scan::{ScanCursor, TablePage, TableSize};
pub use tail::{ConsumerRecord, Pages, Tail};
pub use transport::Grpc;
pub use users::UserAltered;
