//! Kore's Rust client.
//!
//! ```no_run
//! use kore_client::Client;
//! use kore_model::{Batch, Event, Expect, Key, Outcome};
//!
//! # async fn pay() -> Result<(), kore_client::Error> {
//! let client = Client::connect(["127.0.0.1:7700"]).await?;
//! let order = Key::new("orders", "order/7");
//! let batch = Batch::new()
//!     .expect(order.clone(), Expect::Absent)
//!     .put(order, "paid")
//!     .append("payments", Event::new("merchant/3", "order 7 is paid"));
//! match client.commit(batch).await {
//!     Outcome::Committed(receipt) => println!("published at {:?}", receipt.events[0]),
//!     Outcome::Rejected(why) => println!("it will never apply: {why}"),
//!     Outcome::Refused(why) => println!("it was not run: {why}"),
//!     Outcome::Unknown(why) => println!("it may have applied: {why}"),
//! }
//! # Ok(()) }
//! ```
//!
//! [`policy`] makes the decisions, with no clock or socket. The rest carries them out.

mod admin;
mod builder;
mod client;
mod driver;
mod error;
mod fetch;
pub mod policy;
mod tail;
mod transport;

pub use admin::{ClusterStatus, MemberStatus};
pub use builder::Builder;
pub use client::Client;
pub use error::Error;
pub use kore_records::Record;
pub use kore_wire::{Fetch, NodeStatus, Page, Position, ReplicaStatus, Start};
pub use policy::Counts;
pub use tail::{Delivery, Pages, Tail};
