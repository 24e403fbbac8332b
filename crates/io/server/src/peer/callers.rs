//! Who has dialled this node while it was empty. Bootstrap goes by that, as well as by the seeds. It
//! also keeps the invitations of other clusters that came too late.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use kore_model::Timestamp;
use parking_lot::Mutex;
use tokio::sync::watch;

/// A few of each kind say all that more would.
const KEPT_MAX: usize = 8;
/// An order to found a cluster lapses soon after the command that repeats it has ended.
const ORDER_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct CallerLog {
    empty: Mutex<BTreeSet<String>>,
    inviters: Mutex<VecDeque<String>>,
    ordered_at: Mutex<Option<Instant>>,
    not_founded: Mutex<Option<String>>,
    /// When the oldest process of another cluster that has invited this node started, and where it is.
    stranger: watch::Sender<Option<(Timestamp, String)>>,
}

impl CallerLog {
    pub fn note_empty(&self, address: String) {
        let mut empty = self.empty.lock();
        if empty.len() < KEPT_MAX {
            empty.insert(address);
        }
    }

    pub fn note_inviter(&self, address: String) {
        let mut inviters = self.inviters.lock();
        if !inviters.contains(&address) {
            inviters.push_front(address);
            inviters.truncate(KEPT_MAX);
        }
    }

    pub fn note_stranger(&self, address: String, started_at: Timestamp) {
        self.stranger.send_modify(|oldest| {
            *oldest = oldest.take().into_iter().chain([(started_at, address)]).min();
        });
    }

    /// Waits for an invitation from a process of another cluster that was running at this time.
    pub async fn stranger_from_before(&self, time: Timestamp) -> String {
        let mut strangers = self.stranger.subscribe();
        let found = strangers.wait_for(|it| it.as_ref().is_some_and(|it| it.0 < time)).await;
        found.ok().and_then(|it| it.clone()).expect("this holds the sender").1
    }

    /// Notes the operator's order to found a cluster, and returns why the last one came to nothing.
    pub fn note_init(&self) -> Option<String> {
        *self.ordered_at.lock() = Some(Instant::now());
        self.not_founded.lock().clone()
    }

    pub fn is_ordered_to_found(&self) -> bool {
        self.ordered_at.lock().is_some_and(|at| at.elapsed() < ORDER_LIFETIME)
    }

    pub fn note_not_founded(&self, why: &str) {
        *self.not_founded.lock() = Some(why.into());
    }

    /// The addresses of the empty nodes that have asked for a cluster.
    pub fn empty(&self) -> BTreeSet<String> {
        self.empty.lock().clone()
    }

    /// The addresses of the latest members to say that they expect this node.
    pub fn inviters(&self) -> Vec<String> {
        self.inviters.lock().iter().cloned().collect()
    }
}
