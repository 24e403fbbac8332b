//! The node's one budget for bulk bytes, as its threads share it. [`BulkRate`] and [`BulkQueue`]
//! make the decisions. See `journal/bulk-budget.md`.
//!
//! While there is no limit, a sender only adds its bytes to a counter.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use kore_model::{Instant, NodeId};
use kore_node::{BulkQueue, BulkRate, Input, LinkReadings, LinkReport, LinkTraffic, Turn};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::metrics::{self, SOCKET_KINDS};
use crate::os::clock;

/// A push or a page of fewer bytes is not bulk. So the readers of quiet partitions never wait.
const BULK_BYTES_MIN: usize = 4 << 10;
/// A sender that waits looks this often whether the rate has risen.
const RECHECK_PERIOD: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct BulkBudget {
    is_limited: AtomicBool,
    sent: AtomicU64,
    received: AtomicU64,
    waiting: AtomicUsize,
    waited_micros: AtomicU64,
    queue: Mutex<BulkQueue>,
    control: Mutex<Control>,
}

#[derive(Default)]
struct Control {
    rate: BulkRate,
    neighbours: Arc<[(NodeId, LinkReport)]>,
    /// When the last sample was taken, and the totals of all bytes sent, bulk sent and bulk received.
    last: Option<(Instant, [u64; 3])>,
}

/// How this node's link and its neighbours' stand.
pub struct LinkView {
    pub own: LinkReport,
    /// See [`BulkRate::is_holding`].
    pub is_holding: bool,
    pub neighbours: Arc<[(NodeId, LinkReport)]>,
}

impl LinkView {
    /// The neighbour's report, if it has been heard lately.
    pub fn of(&self, node: NodeId) -> Option<LinkReport> {
        self.neighbours.iter().find(|it| it.0 == node).map(|it| it.1)
    }
}

/// Counts a sender as waiting until it is dropped.
struct Waiting<'a>(&'a BulkBudget, Instant);

impl BulkBudget {
    pub fn is_limited(&self) -> bool {
        self.is_limited.load(Relaxed)
    }

    /// The most bytes that a sender should take for its next turn.
    pub fn share(&self) -> usize {
        if self.is_limited() {
            self.queue.lock().share(self.waiting.load(Relaxed))
        } else {
            usize::MAX
        }
    }

    /// Waits until these bytes may be sent.
    pub async fn send(&self, bytes: usize) {
        if bytes >= BULK_BYTES_MIN {
            self.wait_for(self.ask(bytes)).await;
            self.sent.fetch_add(bytes as u64, Relaxed);
        }
    }

    /// Waits for those who asked earlier. It is for a sender that does not know its bytes yet, and
    /// calls [`Self::count_sent`] later.
    pub async fn wait_in_line(&self) {
        self.wait_for(self.ask(0)).await
    }

    pub fn count_sent(&self, bytes: usize) {
        self.ask(bytes);
        self.sent.fetch_add(bytes as u64, Relaxed);
    }

    pub fn count_received(&self, bytes: usize) {
        self.received.fetch_add(bytes as u64, Relaxed);
    }

    pub fn limit(&self) -> Option<u64> {
        self.control.lock().rate.limit()
    }

    /// How long all senders together have waited.
    pub fn waited(&self) -> Duration {
        Duration::from_micros(self.waited_micros.load(Relaxed))
    }

    pub fn links(&self) -> LinkView {
        let Control { rate, neighbours, .. } = &*self.control.lock();
        LinkView {
            own: rate.report(),
            is_holding: rate.is_holding(),
            neighbours: neighbours.clone(),
        }
    }

    /// Takes the system worker's readings, and returns the answer for it.
    pub fn sample(&self, LinkReadings { delays, neighbours }: LinkReadings) -> Input {
        let (mut control, now) = (self.control.lock(), clock::instant());
        let framed = (0..SOCKET_KINDS.len()).map(|kind| metrics::total(|it| &it.sent[kind].bytes));
        let totals = [framed.sum(), self.sent.load(Relaxed), self.received.load(Relaxed)];
        if let Some((then, before)) = control.last.replace((now, totals)).filter(|it| it.0 < now) {
            let [framed, bulk_sent, bulk_received] = std::array::from_fn(|nth| {
                totals[nth].saturating_sub(before[nth]) as f64 / (now - then).as_secs_f64()
            });
            // The sockets of Kafka, gRPC and HTTP are not counted, but their bulk bytes are.
            let traffic = LinkTraffic { sent: framed.max(bulk_sent), bulk_sent, bulk_received };
            control.rate.sample(traffic, delays);
        }
        control.neighbours = neighbours;
        let limit = control.rate.limit();
        self.set_limit(limit);
        Input::Bulk { link: control.rate.report(), limit }
    }

    fn set_limit(&self, limit: Option<u64>) {
        self.queue.lock().set_limit(limit, clock::instant());
        self.is_limited.store(limit.is_some(), Relaxed);
    }

    fn ask(&self, bytes: usize) -> Option<Turn> {
        self.is_limited().then(|| self.queue.lock().ask(bytes, clock::instant()))
    }

    async fn wait_for(&self, turn: Option<Turn>) {
        let Some(turn) = turn else { return };
        self.waiting.fetch_add(1, Relaxed);
        let _waiting = Waiting(self, clock::instant());
        loop {
            let wait = self.queue.lock().wait(turn, clock::instant());
            if wait.is_zero() {
                return;
            }
            sleep(wait.min(RECHECK_PERIOD)).await;
        }
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let Self(budget, since) = *self;
        budget.waiting.fetch_sub(1, Relaxed);
        budget.waited_micros.fetch_add((clock::instant() - since).as_micros() as u64, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn only_bulk_waits_and_only_while_there_is_a_limit() {
        let budget = BulkBudget::default();
        let goes_at_once = |bytes| budget.send(bytes).now_or_never().is_some();
        assert_eq!([1 << 30, 1 << 30].map(goes_at_once), [true, true]);
        budget.set_limit(Some(1000));
        assert_eq!([1 << 20, 1 << 20, 100].map(goes_at_once), [true, false, true]);
        assert_eq!(budget.waiting.load(Relaxed), 0);
        budget.set_limit(None);
        assert!(goes_at_once(1 << 20));
    }
}
