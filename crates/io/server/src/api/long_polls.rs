//! Gives the fetches that wait for events a pool of their own. They may wait for a minute, so in the pool
//! of tasks they would keep writes out.

use std::time::Duration;

use kore_budget::{ClientMemory, FairPool};
use kore_model::NotAttempted;
use kore_wire::{Fetch, Page};

use super::{Api, TaskPermit};
use crate::security::Principal;
use crate::shared::inbox::BUSY;

/// About what a waiting fetch holds besides its request: its task, and its HTTP/2 stream.
const POLL_BYTES: usize = 10 << 10;
const POLLS_MIN: usize = 4096;
const POLLS_MAX: usize = 1 << 16;

pub(super) fn pool(memory: &ClientMemory) -> FairPool {
    FairPool::new(memory.pool_bytes(POLLS_MIN * POLL_BYTES, POLLS_MAX * POLL_BYTES))
}

impl Api {
    /// Serves a fetch. With no room to wait, it gets the events that there are, or else is refused as busy.
    pub(super) async fn fetch(
        &self,
        principal: &Principal,
        fetch: Fetch,
        task: TaskPermit,
    ) -> Result<Page, NotAttempted> {
        if fetch.wait.is_zero() {
            return self.fanout.fetch(principal, fetch).await;
        }
        let Some(_poll) = self.poll_bytes.take(principal.share(), POLL_BYTES + task.cost.0) else {
            let page =
                self.fanout.fetch(principal, Fetch { wait: Duration::ZERO, ..fetch }).await?;
            return if page.is_empty() { Err(BUSY) } else { Ok(page) };
        };
        drop(task);
        self.fanout.fetch(principal, fetch).await
    }
}
