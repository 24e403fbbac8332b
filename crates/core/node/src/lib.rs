//! A Kore node as a state machine, with no sockets, files, threads or clocks.
//!
//! A node is a few [`Worker`]s that share no memory. Each takes [`Input`]s and returns [`Effect`]s,
//! which its *driver* carries out. The server gives each worker a thread, and the simulator runs
//! whole clusters in one thread.
//!
//! - A *shard* holds the replicas of some of the node's Raft groups (`shard/`).
//! - The *system worker* holds the control group's replica. It also keeps what concerns the whole
//!   node: the cluster map, cluster time, the failure detector, and whether the disk can be
//!   trusted.
//! - Both wrap the Raft library in the same way, and write to the node's one write-ahead log.
//!
//! A worker runs in *iterations*: any number of calls to [`Worker::step`], and then one to
//! [`Worker::finish`]. Start reading at `io.rs`, which states what a driver must guarantee.
//!
//! Imports point down this list, but for the replica that a [`Migration`] carries:
//!
//! 1. `worker`, and its two roles `shard` and `system`.
//! 2. `replica`, which is one Raft group.
//! 3. `context`, and the `state` and `wal` that it lends.
//! 4. `io`, and the `job`s and `envelope`s that pass through it. `bulk` is for the driver.
//! 5. `message` and `record`, which are plain data.

mod bulk;
mod config;
mod context;
mod corrupt;
mod envelope;
mod epochs;
#[cfg(test)]
mod fixture;
mod io;
mod job;
mod letter;
mod local_message;
mod location;
mod log_starts;
mod memory;
mod message;
mod outbox;
mod position;
mod rare;
mod record;
mod replica;
mod restore;
mod rollback;
mod shard;
mod snapshot_cut;
mod snapshot_job;
mod state;
mod status;
mod stored;
mod system;
mod wal;
mod worker;

pub use bulk::{BulkQueue, BulkRate, LinkTraffic, Turn};
pub use config::{Boot, DiskState, FlushRecord, NodeConfig, SHORT_LOG_BYTES, TICK, WorkerId};
pub use corrupt::Corrupt;
pub use envelope::Envelope;
pub use epochs::{Epoch, EpochOrder, Epochs, Incarnation};
pub use io::{
    Caller, CheckpointTask, Effect, Input, LinkEvent, Now, RewriteRoom, SnapshotChunk, StagingRoom,
};
pub use job::{Job, JobKind};
pub use kore_partition::epoch as epoch_of_term;
pub use local_message::LocalEnvelope;
pub use location::{DiskLocation, MachineId};
pub use log_starts::LogStarts;
pub use memory::MemoryRoom;
pub use message::{CheckpointCursor, LinkDelays, LinkReadings, LinkReport};
pub use outbox::EnvelopeRun;
pub use position::{WalPosition, WalSpan};
pub use rare::RARE_PATHS;
pub use restore::{ReplayedEntry, replay, restored_log, stored_entries};
pub use rollback::{PeerStamps, Rollback, RollbackDetector, Stamp, StampEcho, StampMemory};
pub use shard::Migration;
pub use snapshot_cut::{CutProgress, SnapshotCut};
pub use status::{LocalReplicaStatus, TransferStats, WorkerStatus};
pub use worker::{DecodedCheckpoint, Worker};

/// The private types that this crate encodes into the log, or into a field of bytes.
/// `kore-formats` traces them, so list any new one here.
#[doc(hidden)]
#[derive(serde::Deserialize)]
#[expect(dead_code, reason = "only the layout is wanted")]
pub struct EncodedTypes {
    record: (kore_control::GroupId, wal::WalRecord),
    snapshot: record::SnapshotMeta,
    control_state: (kore_model::LogIndex, kore_control::frozen::ClusterMap),
}
