//! A Kore node as inputs and effects: no sockets, files, threads or clocks.
//!
//! A node is a few [`Worker`]s that share nothing and talk through their driver. Each *shard*
//! hosts the replicas of some partitions. The *steward* hosts the control group's replica, and
//! keeps what concerns the node as a whole: the map, the time, and whether its disk is to be
//! trusted. The server gives each worker a thread; the simulator runs whole clusters in one.

mod config;
mod envelope;
mod io;
mod job;
mod notice;
mod rare;
mod replica;
mod shard;
mod status;
mod steward;
mod turn;
mod wal;
mod worker;

pub use config::{Config, DiskState, TICK, WorkerId};
pub use envelope::Envelope;
pub use io::{Caller, Effect, Incarnation, Input, Link, Now, Span};
pub use job::Job;
pub use notice::Notice;
pub use rare::RARE_PATHS;
pub use status::{ReplicaStatus, Status};
pub use wal::Corrupt;
pub use worker::Worker;
