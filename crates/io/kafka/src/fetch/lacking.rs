//! Reads in the background the events that this node lacks, so that a slow tier or peer holds up no
//! other partition of the fetch. A read may outlast its fetch, and a later one then takes its page.

use std::sync::Arc;
use std::time::Duration;

use kore_model::{NotAttempted, Offset};
use kore_wire::{Page, Start};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Instant, sleep};

use crate::{Broker, BrokerBackend, TopicPartition};

/// How many reads of one session may run, or hold a page. The others wait in order.
const READS_MAX: usize = 8;
const PAGE_BYTES_MAX: usize = 1 << 20;
/// A fetch that has nothing else to say waits this long for a new read, even if its client asked for less.
const NEW_READ_TIMEOUT: Duration = Duration::from_secs(2);
/// A page that no fetch has taken by then gives up its memory.
const KEPT_FOR: Duration = Duration::from_secs(60);

/// What the reads of one session share.
pub struct LackingReads {
    turns: Arc<Semaphore>,
    ended: Arc<Notify>,
}

/// One read. It stops when this is dropped.
pub struct LackingRead {
    basis: ReadBasis,
    page: watch::Receiver<Option<Result<Page, NotAttempted>>>,
    /// Until when an empty fetch waits for it.
    pub awaited_until: Instant,
}

/// A page is served only while none of this has changed since its read began.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ReadBasis {
    pub from: Offset,
    pub is_retained: bool,
    /// See [`BrokerBackend::change_count`].
    pub changes: u64,
}

impl Default for LackingReads {
    fn default() -> Self {
        Self { turns: Semaphore::new(READS_MAX).into(), ended: Arc::default() }
    }
}

impl LackingReads {
    /// No fetch waits longer for a read that `follows_failure`.
    pub fn start(
        &self,
        broker: &Broker<impl BrokerBackend>,
        partition: &TopicPartition,
        basis: ReadBasis,
        max_bytes: usize,
        follows_failure: bool,
    ) -> LackingRead {
        let max_bytes = max_bytes.min(PAGE_BYTES_MAX);
        let read = broker.backend.read_lacking(partition, Start::Offset(basis.from), max_bytes);
        let (turns, ended) = (self.turns.clone(), self.ended.clone());
        let (shared, user) = (broker.shared.clone(), broker.backend.user().map(String::from));
        let (sender, page) = watch::channel(None);
        let unwanted = sender.clone();
        let read_and_keep = async move {
            let _turn = turns.acquire().await;
            let page = read.await;
            let bytes = page.as_ref().map_or(0, |it| it.batches.len());
            let memory = shared.held_pages.take(user.as_deref(), bytes);
            let no_memory = || Err(NotAttempted::Unavailable { partition: None });
            sender.send_replace(Some(
                page.and_then(|it| if memory.is_some() { Ok(it) } else { no_memory() }),
            ));
            ended.notify_one();
            sleep(KEPT_FOR).await;
            sender.send_replace(None);
        };
        tokio::spawn(async move {
            tokio::select! {
                () = read_and_keep => {}
                () = unwanted.closed() => {}
            }
        });
        let timeout = if follows_failure { Duration::ZERO } else { NEW_READ_TIMEOUT };
        LackingRead { basis, page, awaited_until: Instant::now() + timeout }
    }

    pub async fn ended(&self) {
        self.ended.notified().await;
    }
}

impl LackingRead {
    pub fn is_valid(&self, basis: ReadBasis) -> bool {
        self.basis == basis && self.page.has_changed().is_ok()
    }

    /// Returns `None` until it has ended.
    pub fn page(&self) -> Option<Result<Page, NotAttempted>> {
        self.page.borrow().clone()
    }
}
