//! Kafka's transactions, on Kore's own commit. See `journal/kafka-transactions.md`.
//!
//! All state is in rows, and every change is a batch that is conditional on the rows that it was
//! computed from. So any node may serve any request, several may at once, and nothing has to be
//! loaded or recovered after a failover.
//!
//! ```text
//! Produce ──────────▶ stage the events as rows, on their own partition     (staging.rs)
//! TxnOffsetCommit ──▶ note the offsets, with fencing tokens, in the ID's row (offsets.rs)
//! EndTxn ───────────▶ one batch: ID's row, every staged row, every offset  (commit.rs)
//! ```
//!
//! An open transaction holds no lock, and delays no fetch.
//!
//! The functions are `async` only so that they read in order. They wait for nothing but their
//! [`TransactionHost`], so the simulator runs them as they are.

mod commit;
mod coordinator;
mod data_loss;
mod host;
mod late;
mod offsets;
mod refusal;
mod stability;
mod staging;
mod state;
mod stream_threads;
mod unnamed;

pub use self::coordinator::TransactionCoordinator;
pub use self::host::{TransactionError, TransactionHost};
pub use self::late::{ClientKind, DeferredRequest, ProducerConnection};
pub use self::offsets::TransactionOffset;
pub use self::stability::unstable_offsets;
pub use self::staging::{SequencedEvents, StagedPosition, StagingTarget};
pub use self::state::{ProducerEpoch, Transaction, TransactionState};

/// The limits on a transaction. Each is checked as the transaction grows, and none at its commit:
/// Flink has recorded by then that it will commit.
pub mod limits {
    use std::time::Duration;

    pub use kore_model::transaction::ID_LIFETIME;

    /// The longest timeout. It is the default of Flink's sink, and four times Kafka's own limit.
    pub const TIMEOUT: Duration = Duration::from_secs(3600);
    pub const ID_BYTES: usize = 1024;
    /// The most that one transaction may stage for one partition. It is in each replica's memory.
    pub const PARTITION_BYTES: usize = 1 << 30;
    /// The most partitions and offsets together.
    pub const PARTITIONS: usize = 4096;
}

/// The types that this crate encodes into rows. `kore-formats` traces them, so list any new one here.
#[doc(hidden)]
#[derive(serde::Deserialize)]
#[expect(dead_code, reason = "only the layout is wanted")]
pub struct EncodedTypes {
    id: Transaction,
    id_rest: state::Rest,
    head: staging::Head,
    head_rest: staging::HeadRest,
    owed: Option<refusal::OwedRecords>,
    committers: stability::Committers,
}
