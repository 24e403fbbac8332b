//! What a partition's log means: tables, stream offsets, intents, transaction records and
//! request IDs.
//!
//! All of it is a function of the committed entries, time included, so every replica holds the
//! same. This crate knows nothing of consensus, of messages or of who leads.

mod checkpoint;
mod command;
mod entry;
mod epoch;
mod evaluate;
mod expiry;
mod home;
mod intent;
mod locks;
mod local_read;
mod output;
mod part;
mod participant;
mod partition;
mod txn_record;
mod request_ids;
mod results;
mod sub_batch;
mod table;
mod unordered;

pub use checkpoint::{CheckpointLoader, CheckpointSlice};
pub use command::{
    Attempt, PartitionCommand, Decide, Decision, ApplyPosition, Priority, SessionId, TimeBounds,
};
pub use entry::EntryBuilder;
pub use epoch::{epoch, first_term};
pub use kore_model::Collection;
pub use local_read::LocalRead;
pub use output::{Ack, ApplyOutput, DecideResult, Vote};
pub use part::{KeyRef, BatchPart, RowKey};
pub use partition::{PartitionStats, Partition};
pub use txn_record::{Participant, Participants, TxnRecord};
pub use request_ids::Duplicate;
pub use results::PartResults;
pub use sub_batch::{SubBatchHeader, IdLifetime, RequestIdPart, SubBatch};
pub use unordered::Unordered;

fn encode(value: &impl serde::Serialize, out: &mut Vec<u8>) {
    postcard::to_io(value, out).expect("memory has no limit");
}

/// Notes that a path was taken which few runs reach. The simulator counts these, so that one it
/// never reaches shows.
#[macro_export]
macro_rules! rare {
    ($path:literal) => {
        tracing::trace!(target: "rare", $path)
    };
}
