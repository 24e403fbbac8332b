//! Bounds the memory that clients can make a node hold, on all its ports together.
//!
//! A connection takes a [`MemoryClaim`] for the bytes that the node keeps on its behalf: a request
//! that has partly arrived, or responses that it has yet to read. When a [`MemoryBudget`] is full,
//! the connection that has gone longest without progress is evicted. Refusing the newcomer instead
//! would let whoever filled the budget shut everybody else out.
//!
//! See `journal/client-memory.md`.

mod accounts;
mod claim;
mod fair_pool;
mod log_limit;

use std::time::Duration;

pub use claim::{BudgetExceeded, Evictor, MemoryBudget, MemoryClaim};
pub use fair_pool::{FairPermit, FairPool};
pub use log_limit::LogLimit;

/// A request that has begun to arrive must advance by [`PROGRESS_BYTES`] in this time.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Fewer bytes do not count as progress, so a sender cannot avoid eviction by sending a byte at a
/// time.
pub const PROGRESS_BYTES: usize = 16 << 10;

/// Each budget is the memory limit divided by this. The two budgets, with what they have evicted
/// and not yet freed, then fit in the 15% of the limit that data may not take.
const LIMIT_DIVISOR: u64 = 32;
/// A budget always has room for the largest native message.
const BUDGET_BYTES_MIN: usize = 24 << 20;
const BUDGET_BYTES_MAX: usize = 512 << 20;
/// One connection is allowed for each this many bytes of the memory limit. An idle gRPC or Kafka
/// connection takes about a tenth of that.
const LIMIT_PER_CONNECTION: u64 = 256 << 10;
const CONNECTIONS_MIN: usize = 1024;

/// A node's budgets, sized from its memory limit.
#[derive(Clone)]
pub struct ClientMemory {
    /// The budget for requests that are arriving or being handled.
    pub requests: MemoryBudget,
    /// The budget for responses that clients have yet to read.
    pub responses: MemoryBudget,
    limit: u64,
    connections: FairPool,
}

impl ClientMemory {
    pub fn new(limit: u64) -> Self {
        let budget = || MemoryBudget::new(fraction_of(limit, BUDGET_BYTES_MIN, BUDGET_BYTES_MAX));
        let connections =
            FairPool::new(CONNECTIONS_MIN.max((limit / LIMIT_PER_CONNECTION) as usize));
        Self { requests: budget(), responses: budget(), limit, connections }
    }

    /// Sizes another pool of memory for clients: the same fraction of the limit as a budget,
    /// clamped to `min` and `max`.
    pub fn pool_bytes(&self, min: usize, max: usize) -> usize {
        fraction_of(self.limit, min, max)
    }

    /// Takes a slot for a connection that has buffers even when it is idle. Returns `None` if there
    /// are too many, or the user has had its share.
    pub fn connection_slot(&self, user: Option<&str>) -> Option<FairPermit> {
        let slot = self.connections.take(user, 1);
        if slot.is_none() {
            warn_of_refused_connection(
                "the memory limit allows no more, or its user has its share",
            );
        }
        slot
    }

    /// The bytes that are claimed now.
    pub fn held(&self) -> usize {
        self.requests.held() + self.responses.held()
    }

    /// The number of evictions so far. An event loop that has no waker for each connection polls
    /// this.
    pub fn evictions(&self) -> u64 {
        self.requests.evictions() + self.responses.evictions()
    }
}

/// Tells the operator, now and then, that the node turns connections away.
pub fn warn_of_refused_connection(why: &str) {
    static LIMIT: LogLimit = LogLimit::new();
    if let Some(skipped) = LIMIT.admit() {
        tracing::warn!(skipped, "no room for a new connection: {why}");
    }
}

fn fraction_of(limit: u64, min: usize, max: usize) -> usize {
    (limit / LIMIT_DIVISOR).clamp(min as u64, max as u64) as usize
}
