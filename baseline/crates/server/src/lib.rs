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

mod api;
mod args;
mod bells;
mod clock;
mod door;
mod error;
mod founding;
mod identity;
mod joining;
mod node;
mod peer;
mod start;
mod threads;
mod view;

pub use args::ServeArgs;
pub use error::Error;
use error::halt;
pub use founding::Misfit;
pub use start::run;
