//! The replicated state machine of one Raft group: tables, stream offsets, intents, transaction
//! records and request IDs.
//!
//! The state is a function of the committed log entries alone, and even the time comes from them,
//! so every replica holds the same state. This crate knows nothing of Raft, of messages or of who
//! leads. `kore_commit` is the leader's half of the commit protocol, and `docs/commit.md` describes
//! the whole.
//!
//! The log holds [`BatchCommand`]s and, for all that is rare, [`RaftGroupCommand`]s. Start with those and with
//! [`RaftGroupState::apply`]. `home` applies a Decide, and `participant` applies a Prepare and a Resolve.

mod accepted_gaps;
mod changes;
mod checkpoint;
mod checkpoint_segments;
pub mod codec;
mod command;
mod counter;
mod defragment;
mod entry;
mod epoch;
mod evaluate;
mod event_ages;
mod event_sizes;
mod expiry;
mod fence;
mod flat;
mod hash_index;
mod home;
mod intent;
mod intent_ring;
#[cfg(test)]
mod intent_tests;
mod legacy_command;
mod local_read;
mod locks;
mod look_up;
mod output;
mod packed_receipt;
mod part;
mod participant;
mod partition;
mod precheck;
mod prefetch;
mod receipt_parts;
mod record_ring;
mod regroup;
mod request_ids;
mod reservations;
mod restore;
mod results;
mod scan;
mod slab;
mod snapshots;
mod staged;
mod start_offsets;
mod sub_batch;
mod table;
mod tears;
mod tier;
mod time;
mod totals;
mod ttl_start;
mod txn_record;
mod unload;
mod unordered;
mod unsettled;

pub use checkpoint::{CheckpointLoader, CheckpointSlice, item_sizes, without_term_history};
pub use checkpoint_segments::{CHECKPOINT_SEGMENTS_MAX, CheckpointSegments};
pub use command::{ApplyPosition, Attempt, Decision, Priority, RaftGroupCommand, SessionId};
pub use defragment::{DefragmentCursor, DefragmentStep, Occupancy};
pub use entry::{ApplyRole, EntryBuilder, check_entry, restore_point_in};
pub use epoch::{EpochStart, epoch, first_term};
pub use expiry::SweepLimits;
pub use flat::{
    BatchCommand, DecideCommand, ForgetCommand, PackedAttempt, PrepareCommand, ResolveCommand,
    Voter,
};
pub use kore_model::Collection;
pub use kore_time::{TimeBasis, TimeBounds};
pub use legacy_command::Decide;
pub use local_read::{LocalRead, ReadTime};
pub use output::{Ack, ApplyOutput, DecideResult, Unfinished, Vote};
pub use packed_receipt::PackedReceipt;
pub use part::{BatchPart, ChangeRef, EventRef, ExpectRef, KeyRef, RowKey};
pub use partition::{RaftGroupState, RaftGroupStats};
pub use regroup::{InFlight, RegroupError, Regrouped, regrouping_entries, settling_entries};
pub use request_ids::Duplicate;
pub use restore::{CutSummary, RESTORED_INDEX, TornBatch};
pub use results::{PartResults, PlainWrites};
pub use scan::PageRead;
pub use snapshots::{SnapshotCommand, SnapshotKey, SnapshotMemory};
pub use staged::{StagedRows, check_staged, encode_staged};
pub use sub_batch::{
    AddLocking, IdLifetime, Kinds, NumberedPart, Op, OpKind, RequestIdPart, SubBatch,
    SubBatchHeader, SubBatchRef, SubBatchWriter,
};
pub use totals::snapshot_to_add_up;
pub use ttl_start::CommitTime;
pub use txn_record::{Participant, Participants, TxnRecord};
pub use unordered::Unordered;

fn encode(value: &impl serde::Serialize, out: &mut Vec<u8>) {
    postcard::to_io(value, out).expect("memory has no limit");
}

/// Like [`bytes::Bytes::slice_ref`], with fewer checks.
#[inline(always)]
fn slice_of(buffer: &bytes::Bytes, part: &[u8]) -> bytes::Bytes {
    let start = part.as_ptr().addr().wrapping_sub(buffer.as_ptr().addr());
    if part.is_empty() { bytes::Bytes::new() } else { buffer.slice(start..start + part.len()) }
}

/// Marks a code path that few runs reach. The simulator counts these marks, and reports any that it
/// never reached. The compiler keeps such a path out of the way.
#[macro_export]
macro_rules! rare {
    ($path:literal) => {{
        kore_model::hint::cold_path();
        tracing::trace!(target: "rare", $path)
    }};
}

/// The types that this crate encodes into entries, sub-batches and checkpoints.
/// `kore-formats` traces them, so list any new one here.
#[doc(hidden)]
#[derive(serde::Deserialize)]
#[expect(dead_code, reason = "only the layout is wanted")]
pub struct EncodedTypes<'a> {
    #[serde(borrow)]
    item: checkpoint::Item<'a>,
    command: RaftGroupCommand,
    legacy_sub_batch: (SubBatchHeader, u32, sub_batch::legacy::LegacyPart<'a>),
    staged_event: kore_model::Event,
    stored_outcome: kore_model::FinalOutcome,
    tier_key: tier::TierKey,
    logged_sizes: kore_model::EventSizes,
}
