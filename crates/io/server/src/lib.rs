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
//! One thread for each worker goes from left to right, round after round (`threads/round.rs`).

mod api;
mod archive;
mod args;
mod bells;
mod board;
mod clock;
mod door;
mod error;
mod founding;
mod hot_homes;
mod identity;
mod joining;
mod kafka_door;
mod load;
mod machine;
mod metrics;
mod network_delay;
mod node;
mod outage_log;
mod pace;
mod packet_loss;
mod peer;
mod planning;
mod security;
mod start;
mod stopping;
mod threads;
mod view;

pub use args::{LogFormat, ServeArgs};
pub use error::Error;
use error::halt;
pub use founding::Misfit;
pub use start::run;

/// What the server decodes by itself, for the fuzzers.
pub mod formats {
    pub use crate::identity::Identity;
    pub use crate::peer::frame::{Frames, put as put_frame};
    pub use crate::peer::handshake::{Answer, Hello, MAGIC as PEER_MAGIC};
}
