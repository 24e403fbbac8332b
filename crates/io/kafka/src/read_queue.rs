//! Slows producers that send faster than the node commits, so that the request budget need evict none.
//! An evicted producer gets no answer for records that have committed, and sends them again.
//!
//! - A large request takes its turn for half of the budget before it is read.
//! - A sender that is slow gives up its turn, and nobody waits for long. So those that stall cannot
//!   keep others out, and are evicted as usual.

use std::sync::Arc;
use std::time::Duration;

use kore_budget::{MemoryBudget, STALL_TIMEOUT};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// How long a request keeps its turn while it is arriving.
pub const TURN: Duration = Duration::from_millis(500);

/// A request's part of the queue, which is held until it has been carried out.
pub type Turn = Option<OwnedSemaphorePermit>;

/// The queue in which all connections' large requests wait to be read.
#[derive(Clone)]
pub struct ReadQueue {
    budget: MemoryBudget,
    room: Arc<Semaphore>,
}

impl ReadQueue {
    pub fn new(budget: MemoryBudget) -> Self {
        Self { room: Semaphore::new(budget.limit() / 2).into(), budget }
    }

    /// Whether a connection may read a request before its earlier ones are answered. That leaves room
    /// for other connections, even if this one's partition is stuck.
    pub fn may_read_ahead(&self) -> bool {
        self.budget.held() < self.budget.limit() / 4
    }

    pub async fn turn(self, bytes: usize) -> Turn {
        let bytes = bytes.min(self.budget.limit() / 2) as u32;
        timeout(STALL_TIMEOUT, self.room.acquire_many_owned(bytes)).await.ok()?.ok()
    }
}
