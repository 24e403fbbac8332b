//! The thread-safe interface to a budget's [`Accounts`].

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll};
use std::time::Instant;

use bytes::Bytes;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use thiserror::Error;

use crate::PROGRESS_BYTES;
use crate::accounts::Accounts;

/// A response up to this size is not tracked. The HTTP library keeps more than that for its request
/// anyway.
const UNCOUNTED_BYTES: usize = 1 << 10;

/// The connection has been evicted, or wants more than can be freed. The call must fail, and so
/// must the connection if it cannot go on without that call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
#[error("the connection stalled, or clients are taking too much of this node's memory")]
pub struct BudgetExceeded;

/// A limit on the bytes that all connections hold together. Its clones share the limit.
#[derive(Clone)]
pub struct MemoryBudget(Arc<Shared>);

struct Shared {
    limit: usize,
    origin: Instant,
    accounts: Mutex<Accounts<Evictor>>,
    evictions: AtomicU64,
}

/// Tells one connection that it must close. All of the connection's claims share it.
#[derive(Clone, Debug, Default)]
pub struct Evictor(Arc<(AtomicBool, AtomicWaker)>);

/// One connection's reservation in a budget, which is released on drop. An empty claim costs the
/// budget nothing.
pub struct MemoryClaim {
    budget: MemoryBudget,
    evictor: Evictor,
    /// Its key in the accounts, unless it is empty.
    key: Option<usize>,
    bytes: usize,
    /// While a request is arriving, the bytes received at its last progress, in units of
    /// [`PROGRESS_BYTES`].
    progress_steps: Option<usize>,
}

/// Bytes that count against the budget until they are dropped.
struct TrackedBytes {
    bytes: Bytes,
    _claim: MemoryClaim,
}

impl AsRef<[u8]> for TrackedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl MemoryBudget {
    pub fn new(limit: usize) -> Self {
        let (origin, accounts) = (Instant::now(), Accounts::new(limit).into());
        Self(Arc::new(Shared { limit, origin, accounts, evictions: 0.into() }))
    }

    /// Returns an empty claim for the connection that `evictor` closes.
    pub fn claim(&self, evictor: &Evictor) -> MemoryClaim {
        MemoryClaim {
            budget: self.clone(),
            evictor: evictor.clone(),
            key: None,
            bytes: 0,
            progress_steps: None,
        }
    }

    pub fn limit(&self) -> usize {
        self.0.limit
    }

    pub fn held(&self) -> usize {
        self.0.accounts.lock().held()
    }

    /// Evicts the senders that have stalled. Call it about once a second.
    pub fn expire(&self) {
        let stalled = self.0.accounts.lock().expire(self.0.origin.elapsed());
        self.evict(&stalled);
    }

    pub(crate) fn evictions(&self) -> u64 {
        self.0.evictions.load(Acquire)
    }

    fn evict(&self, connections: &[Evictor]) {
        for connection in connections {
            connection.evict();
            self.0.evictions.fetch_add(1, Release);
        }
    }
}

impl Evictor {
    pub fn evict(&self) {
        self.0.0.store(true, Release);
        self.0.1.wake();
    }

    pub fn is_evicted(&self) -> bool {
        self.0.0.load(Acquire)
    }

    /// Is ready once the connection is evicted. Only the task that polled last is woken.
    pub fn poll_evicted(&self, cx: &Context<'_>) -> Poll<BudgetExceeded> {
        self.0.1.register(cx.waker());
        if self.is_evicted() { Poll::Ready(BudgetExceeded) } else { Poll::Pending }
    }

    pub async fn evicted(&self) -> BudgetExceeded {
        poll_fn(|cx| self.poll_evicted(cx)).await
    }
}

/// Evictors are equal if they close the same connection.
impl PartialEq for Evictor {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl MemoryClaim {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// An empty claim on the same budget, for the same connection.
    pub fn sibling(&self) -> Self {
        self.budget.claim(&self.evictor)
    }

    /// Wraps bytes that a library will send, so that they count against the budget until the
    /// library drops them.
    pub fn track(&self, bytes: Bytes) -> Result<Bytes, BudgetExceeded> {
        if bytes.len() <= UNCOUNTED_BYTES {
            return Ok(bytes);
        }
        let mut claim = self.sibling();
        claim.set(bytes.len())?;
        Ok(Bytes::from_owner(TrackedBytes { bytes, _claim: claim }))
    }

    /// Resizes the claim, which counts as progress. A claim that is set this way never times out.
    pub fn set(&mut self, bytes: usize) -> Result<(), BudgetExceeded> {
        if bytes == 0 {
            self.clear();
            return Ok(());
        }
        self.update(bytes, None)
    }

    /// Claims the buffer of a request of which `received` bytes have come. The connection is
    /// evicted if that stops rising. Clear the claim between one request and the next.
    pub fn set_receiving(
        &mut self,
        buffer_bytes: usize,
        received: usize,
    ) -> Result<(), BudgetExceeded> {
        let progress_steps = Some(received / PROGRESS_BYTES);
        if (buffer_bytes, progress_steps) == (self.bytes, self.progress_steps) {
            return Ok(());
        }
        self.update(buffer_bytes, progress_steps)
    }

    pub fn clear(&mut self) {
        if let Some(key) = self.key.take() {
            self.budget.0.accounts.lock().close(key);
            (self.bytes, self.progress_steps) = (0, None);
        }
    }

    fn update(
        &mut self,
        bytes: usize,
        progress_steps: Option<usize>,
    ) -> Result<(), BudgetExceeded> {
        let now = self.budget.0.origin.elapsed();
        let mut accounts = self.budget.0.accounts.lock();
        let key = *self.key.get_or_insert_with(|| accounts.open(self.evictor.clone()));
        let evicted = accounts.set(key, bytes, progress_steps.is_some(), now)?;
        drop(accounts);
        (self.bytes, self.progress_steps) = (bytes, progress_steps);
        self.budget.evict(&evicted);
        Ok(())
    }
}

impl Drop for MemoryClaim {
    fn drop(&mut self) {
        self.clear();
    }
}

impl From<BudgetExceeded> for io::Error {
    fn from(error: BudgetExceeded) -> Self {
        Self::new(io::ErrorKind::OutOfMemory, error)
    }
}
