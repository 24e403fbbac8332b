//! A Kore node as inputs and effects: no sockets, files, threads or clocks.
//!
//! A node is a few [`Worker`]s that share nothing and talk through their driver. Each *shard*
//! hosts the replicas of some partitions. The *system worker* hosts the control group's replica, and
//! keeps what concerns the node as a whole: the map, the time, and whether its disk is to be
//! trusted. The server gives each worker a thread; the simulator runs whole clusters in one.

mod config;
mod context;
mod envelope;
mod epochs;
#[cfg(test)]
mod fixture;
mod io;
mod job;
mod local_message;
mod rare;
mod replica;
mod shard;
mod status;
mod system;
mod urgency;
mod wal;
mod worker;

pub use config::{Boot, NodeConfig, DiskState, TICK, WorkerId};
pub use envelope::{Envelope, RttProbe};
pub use epochs::{Epoch, EpochOrder, Epochs};
pub use io::{
    Caller, CheckpointCursor, Effect, Incarnation, Input, LinkEvent, Now, SnapshotChunk, WalSpan,
};
pub use job::{Job, JobKind};
pub use local_message::LocalEnvelope;
pub use rare::RARE_PATHS;
pub use shard::Migration;
pub use status::{TransferStats, LocalReplicaStatus, WorkerStatus};
pub use urgency::Urgency;
pub use wal::Corrupt;
pub use worker::Worker;
