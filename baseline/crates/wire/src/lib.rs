//! Kore's public API: the code generated from `proto/`, and its translation to the model.
//!
//! - `From` goes to the wire, and `TryFrom` comes back. No message makes either panic.
//! - A message that lacks a part, or makes a choice unknown here, is [`kore_model::Invalid`].
//!   It is never read as a default, so a garbled answer cannot pass for success.

mod batch;
mod call;
mod cluster;
mod field;
mod map;
mod outcome;
mod page;
mod refusal;
mod stream;

/// The generated messages, client and server.
#[allow(clippy::large_enum_variant)]
pub mod pb {
    tonic::include_proto!("kore.v1");
}

pub use call::{Answer, Call, DEFAULT_TIMEOUT, Options};
pub use cluster::{Amend, Description, Leadership, NodeStatus, ReplicaStatus};
pub use page::{Page, PageRecords};
pub use stream::{Fetch, KEEP_ALIVE, Position, Push, Start, Stop, Subscription};

/// The largest message that either side takes: the largest batch or page, with
/// ample room for names and framing.
pub const MESSAGE_BYTES_MAX: usize = 16 << 20;
