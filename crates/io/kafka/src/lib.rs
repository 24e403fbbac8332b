//! The Kafka protocol. A node is a broker, a stream is a topic, and an event is a record.
//!
//! This crate keeps no state that must survive a crash. It translates each request into batches,
//! reads and metadata changes, which its [`BrokerBackend`] runs like any other. Whatever a client
//! sends, the worst result is that its own connection is closed.
//!
//! ```text
//! socket ─ frame ─ request ─┬─ produce ──────── batches
//!                           ├─ fetch, offsets ─ pages of events
//!                           ├─ metadata, topics ─ the cluster map
//!                           ├─ transactions ─── staged rows, and one batch
//!                           └─ groups ───────── the coordinator
//! ```
//!
//! See `docs/kafka.md` and `journal/kafka.md`.

mod backend;
mod cluster;
mod configs;
mod connection;
mod delete_records;
mod error;
mod features;
mod fetch;
mod frame;
mod groups;
mod leaders;
mod list_offsets;
mod listing;
mod map_check;
mod metadata;
mod operations;
mod produce;
mod read_queue;
mod request;
mod requester;
mod response;
mod sasl;
mod session_budget;
mod topic_partition;
mod topics;
mod transactions;

use std::ops::Deref;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use kore_budget::{ClientMemory, FairPool};
use tokio::sync::Semaphore;

pub use self::backend::{BrokerBackend, PartitionWatcher, QuotaClass, StagingRequest};
use self::fetch::LaggingFollowers;
use self::leaders::LeaderCache;
use self::map_check::MapCheck;
pub use self::produce::{ProducedBatch, UnknownOffset, UnpackedBatch};
use self::produce::{ProducerIdIssuer, RoutingKeys};
use self::read_queue::ReadQueue;
pub use self::sasl::log_in;
use self::session_budget::SessionBudget;
pub use self::topic_partition::TopicPartition;
use self::transactions::DeferredInits;

/// The most memory for all fetch sessions together, which is enough for some three million
/// partitions.
const SESSION_BYTES_MAX: usize = 1 << 30;
const SESSION_BYTES_MIN: usize = 16 << 20;
/// The most memory for produced events between their decompression and their commit. Further record
/// batches wait.
const UNPACKED_BYTES_MAX: usize = 128 << 20;
/// The largest record batch must fit, or it would wait for ever.
const UNPACKED_BYTES_MIN: usize = 48 << 20;
/// What committing a record batch takes besides its events. As much memory again is allowed for that.
const APPEND_BYTES: usize = 16 << 10;

/// What an operator can choose about a node's Kafka port. The defaults are Kafka's own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BrokerConfig {
    /// Whether a client that asks for a topic may create it by that.
    pub auto_create: bool,
    /// The partitions of a topic whose creator does not say how many.
    pub default_partitions: u32,
    /// How long a group with no members and no commits keeps its committed offsets.
    pub offsets_retention: Duration,
    /// The most that one transaction may stage through this node.
    pub transaction_bytes: usize,
    /// Whether large record batches are logged and stored compressed.
    pub compresses: bool,
    /// The client IDs that only KafkaJS uses. None of their EndTxns is checked for being a late copy.
    pub kafkajs_clients: Vec<String>,
}

impl Default for BrokerConfig {
    fn default() -> Self {
        // A group that has read everything today would still skip tomorrow's events.
        let offsets_retention = kore_model::limits::LIFETIME;
        Self {
            auto_create: true,
            default_partitions: 1,
            offsets_retention,
            transaction_bytes: usize::MAX,
            compresses: true,
            kafkajs_clients: vec!["kafkajs".into()],
        }
    }
}

/// Serves Kafka's requests for one user. Its backend checks that user's rights.
pub struct Broker<H> {
    backend: H,
    shared: Arc<BrokerShared>,
}

/// The state that all of a node's Kafka connections share.
pub struct BrokerShared {
    config: BrokerConfig,
    memory: ClientMemory,
    read_queue: ReadQueue,
    session_budget: SessionBudget,
    /// The bytes that fetches have read, and keep while they read or wait for more.
    held_pages: FairPool,
    unpack_budget: Semaphore,
    /// The record batches that are being committed. See [`APPEND_BYTES`].
    append_slots: Semaphore,
    leader_cache: LeaderCache,
    lagging_followers: LaggingFollowers,
    map_check: MapCheck,
    producer_ids: ProducerIdIssuer,
    deferred_inits: DeferredInits,
    routing_keys: OnceLock<RoutingKeys>,
}

impl<H: BrokerBackend> Broker<H> {
    pub fn new(backend: H, memory: ClientMemory, config: BrokerConfig) -> Arc<Self> {
        let shared = Arc::new(BrokerShared {
            session_budget: SessionBudget::new(
                memory.pool_bytes(SESSION_BYTES_MIN, SESSION_BYTES_MAX),
            ),
            held_pages: FairPool::new(memory.responses.limit()),
            unpack_budget: Semaphore::new(
                memory.pool_bytes(UNPACKED_BYTES_MIN, UNPACKED_BYTES_MAX),
            ),
            append_slots: Semaphore::new(
                memory.pool_bytes(UNPACKED_BYTES_MIN, UNPACKED_BYTES_MAX) / APPEND_BYTES,
            ),
            read_queue: ReadQueue::new(memory.requests.clone()),
            config,
            memory,
            leader_cache: LeaderCache::default(),
            lagging_followers: LaggingFollowers::default(),
            map_check: MapCheck::default(),
            producer_ids: ProducerIdIssuer::new(),
            deferred_inits: DeferredInits::default(),
            routing_keys: OnceLock::new(),
        });
        Arc::new(Self { backend, shared })
    }

    /// Returns a broker that shares this one's state, and acts for the user of `backend`.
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
