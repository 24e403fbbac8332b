//! The Kafka protocol. A node is a broker, a stream is a topic, and an event is a record.
//!
//! It keeps nothing that a crash could lose: what it is asked to do becomes batches, reads and
//! amendments, which its [`BrokerBackend`] runs like any other. Whatever a client sends, the worst that it
//! can bring about is the end of its own connection.
//!
//! ```text
//! socket ─ frame ─ request ─┬─ produce ──────── batches
//!                           ├─ fetch, offsets ─ pages of events
//!                           ├─ metadata, topics ─ the map
//!                           └─ groups ───────── the coordinator
//! ```

mod session_budget;
mod configs;
mod connection;
mod error;
mod fetch;
mod frame;
mod groups;
mod backend;
mod leaders;
mod metadata;
mod list_offsets;
mod topic_partition;
mod produce;
mod request;
mod response;
mod sasl;
mod topics;

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use kore_budget::ClientMemory;
use tokio::sync::Semaphore;

use self::session_budget::Budget;
pub use self::backend::{PartitionWatcher, BrokerBackend};
use self::leaders::Hearsay;
pub use self::topic_partition::TopicPartition;
pub use self::produce::ProducedBatch;
use self::produce::{Issuer, RoutingKeys};
pub use self::sasl::log_in;

/// What connections remember of their fetches: some three million partitions.
const SESSION_BYTES_MAX: usize = 1 << 30;
const SESSION_BYTES_MIN: usize = 16 << 20;
/// Produced events, from their decompression to their commit. Further ones wait.
const UNPACKED_BYTES_MAX: usize = 128 << 20;
/// Room for the heaviest record batch, which would otherwise wait for ever.
const UNPACKED_BYTES_MIN: usize = 48 << 20;

/// A node as one user sees it. Its host checks that user's rights.
pub struct Broker<H> {
    host: H,
    shared: Arc<Shared>,
}

/// What all of a node's Kafka connections share.
pub struct Shared {
    memory: ClientMemory,
    sessions: Budget,
    unpacked: Semaphore,
    hearsay: Hearsay,
    issuer: Issuer,
    routing_keys: OnceLock<RoutingKeys>,
}

impl<H: BrokerBackend> Broker<H> {
    pub fn new(host: H, memory: ClientMemory) -> Arc<Self> {
        let shared = Arc::new(Shared {
            sessions: Budget::new(memory.pool_bytes(SESSION_BYTES_MIN, SESSION_BYTES_MAX)),
            unpacked: Semaphore::new(memory.pool_bytes(UNPACKED_BYTES_MIN, UNPACKED_BYTES_MAX)),
            memory,
            hearsay: Hearsay::default(),
            issuer: Issuer::new(),
            routing_keys: OnceLock::new(),
        });
        Arc::new(Self { host, shared })
    }

    /// The same broker, for the user of another host.
    pub fn with_host(&self, host: H) -> Arc<Self> {
        Arc::new(Self { host, shared: self.shared.clone() })
    }
}

impl<H> Deref for Broker<H> {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.shared
    }
}
