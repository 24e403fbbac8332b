//! The edge of a node: the threads, disk and sockets that drive [`kore_node`]'s workers.
//!
//! It decides nothing about data. It keeps the rules that [`kore_node::Input`] and
//! [`kore_node::Effect`] set for a driver, bounds every queue on the way, and stops the process
//! when it cannot keep them.
//!
//! ```text
//!          ┌─ api ── jobs ──────┐               ┌─ chunks ─ flusher ─ write-ahead log
//! door ────┤                  inbox ── driver ──┼─ envelopes ─ peer::outbound
//!          └─ peer::inbound ────┘               └─ replies, events ─ api
//! ```
//!
//! One thread for each worker goes from left to right, round after round (`worker/event_loop.rs`).

mod api;
mod cluster;
mod disk;
mod error;
mod fanout;
mod listener;
mod metrics;
mod os;
mod peer;
mod security;
mod shared;
mod startup;
mod worker;

pub use startup::flags::{LogFormat, ServeArgs};
pub use error::{Error, Misfit};
use error::halt;
pub use startup::run;

/// What the server decodes by itself, for the fuzzers.
pub mod formats {
    pub use crate::startup::identity::Identity;
    pub use crate::peer::frame::{Frames, put as put_frame};
    pub use crate::peer::handshake::{Answer, Hello, MAGIC as PEER_MAGIC};
}
