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

use self::session_budget::SessionBudget;
pub use self::backend::{PartitionWatcher, BrokerBackend};
use self::leaders::LeaderCache;
pub use self::topic_partition::TopicPartition;
pub use self::produce::ProducedBatch;
use self::produce::{ProducerIdIssuer, RoutingKeys};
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
    backend: H,
    shared: Arc<BrokerShared>,
}

/// What all of a node's Kafka connections share.
pub struct BrokerShared {
    memory: ClientMemory,
    session_budget: SessionBudget,
    unpack_budget: Semaphore,
    leader_cache: LeaderCache,
    producer_ids: ProducerIdIssuer,
    routing_keys: OnceLock<RoutingKeys>,
}

impl<H: BrokerBackend> Broker<H> {
    pub fn new(backend: H, memory: ClientMemory) -> Arc<Self> {
        let shared = Arc::new(BrokerShared {
            session_budget: SessionBudget::new(
                memory.pool_bytes(SESSION_BYTES_MIN, SESSION_BYTES_MAX),
            ),
            unpack_budget: Semaphore::new(
                memory.pool_bytes(UNPACKED_BYTES_MIN, UNPACKED_BYTES_MAX),
            ),
            memory,
            leader_cache: LeaderCache::default(),
            producer_ids: ProducerIdIssuer::new(),
            routing_keys: OnceLock::new(),
        });
        Arc::new(Self { backend, shared })
    }

    /// The same broker, for the user of another host.
    pub fn with_backend(&self, backend: H) -> Arc<Self> {
        Arc::new(Self { backend, shared: self.shared.clone() })
    }
}

impl<H> Deref for Broker<H> {
    type Target = BrokerShared;

    fn deref(&self) -> &BrokerShared {
        &self.shared
    }
}
