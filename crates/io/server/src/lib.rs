//! The edge of a node: the threads, disk and sockets that drive [`kore_node`]'s workers.
//!
//! It decides nothing about data. It keeps the rules that [`kore_node::Input`] and
//! [`kore_node::Effect`] set for a driver, bounds every queue on the way, and stops the process
//! when it cannot keep them.
//!
//! ```text
//!              ┌─ api ── jobs ─────┐                ┌─ chunks ─ flusher ─ write-ahead log
//! listener ────┤                 inbox ── driver ───┼─ envelopes ─ peer::outbound
//!              └─ peer::inbound ───┘                ├─ responses ─ api
//!                                                   └─ events ─ fanout
//! ```
//!
//! A worker's thread goes from left to right in each iteration of `worker/event_loop.rs`.
//!
//! # Layers
//!
//! Each module imports only those listed after it. `cargo xtask tidy` reads this list, and checks
//! all code but the tests against it.
//!
//! - `startup`: flags, identity, bootstrap and shutdown. It builds all the other parts.
//! - `listener`: the native port and the Kafka port.
//! - `worker`: the event loop, the driver of each worker, and the balancing of threads.
//! - `api`: the framed protocol, gRPC, HTTP, the Kafka broker's backend and consumer groups.
//! - `fanout`: fetches and subscriptions, their caches, and the backfill of missing events.
//! - `tier`: the uploads, checks and deletions of old events in an object store.
//! - `disk`: the flusher, checkpoints, retention, scrubbing, and the limits on disk and memory.
//! - `peer`: connections between nodes, fencing, and the forwarding of requests.
//! - `shared`: the `Node` that all threads share, the workers' inboxes and what they carry.
//! - `security`: TLS, logins, rights, quotas and the audit log.
//! - `cluster`: what this node knows of the cluster: its map, leaders and time.
//! - `metrics`: counters and histograms.
//! - `os`: clocks, threads, sockets, polling and `/proc`.
//! - `error`: why a node will not start, or must stop.
//! - `log`: the way of log lines to standard error.

mod api;
mod cluster;
mod disk;
mod error;
mod fanout;
mod listener;
mod log;
mod metrics;
mod os;
mod peer;
mod security;
mod shared;
mod startup;
mod tier;
mod worker;

pub use cluster::node_info::Awaited;
use error::halt;
pub use error::{Error, IdentityMismatch};
pub use log::LogWriter;
pub use metrics::exposition;
pub use shared::upgrade::{CheckReport, Release};
pub use startup::check::check;
pub use startup::flags::{LogFormat, ServeArgs};
pub use startup::orders::{
    Membership, OrderError, awaited_at, init_cluster, replace_member, version_at,
};
pub use startup::run;

/// The formats that the server itself decodes, exported for tests and for `kore restore`.
pub mod formats {
    pub use crate::api::parse_http;
    pub use crate::peer::handshake::{
        ConnectionPurpose, DialerInfo, Hello, HelloResponse, magic as peer_magic,
    };
    pub use crate::shared::peer_frames::{FrameReader, put as put_frame};
    pub use crate::startup::frozen_identity::Identity as FrozenIdentity;
    pub use crate::startup::identity::{ClusterMembership, Identity};
}
