//! Who has dialled this node while it was empty. Bootstrap goes by that, as well as by the seeds. It
//! also keeps the invitations of other clusters that came too late.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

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
    is_founded_on_order: Mutex<bool>,
    /// The one that has expected a node here for longest.
    stranger: watch::Sender<Option<Stranger>>,
}

/// A member of another cluster that has invited this node.
struct Stranger {
    address: String,
    heard_at: Instant,
    expected_for: Duration,
}

impl Stranger {
    fn expected_for_now(&self) -> Duration {
        self.expected_for.saturating_add(self.heard_at.elapsed())
    }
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

    pub fn note_stranger(&self, address: String, expected_for: Duration) {
        self.stranger.send_modify(|oldest| {
            if oldest.as_ref().is_none_or(|it| it.expected_for_now() < expected_for) {
                *oldest = Some(Stranger { address, heard_at: Instant::now(), expected_for });
            }
        });
    }

    /// Waits for an invitation from a process of another cluster that has expected a node here for
    /// long enough, and returns its address.
    pub async fn wait_for_stranger(&self, is_long_enough: impl Fn(Duration) -> bool) -> String {
        let mut strangers = self.stranger.subscribe();
        let is_it = |it: &Stranger| is_long_enough(it.expected_for_now());
        let found = strangers.wait_for(|it| it.as_ref().is_some_and(is_it)).await;
        found.ok().and_then(|it| Some(it.as_ref()?.address.clone())).expect("this holds the sender")
    }

    /// Notes the operator's order to found a cluster, and returns why the last one came to nothing.
    pub fn note_init(&self) -> Option<String> {
        *self.ordered_at.lock() = Some(Instant::now());
        self.not_founded.lock().clone()
    }

    pub fn is_ordered_to_found(&self) -> bool {
        self.ordered_at.lock().is_some_and(|at| at.elapsed() < ORDER_LIFETIME)
    }

    pub fn set_founded_on_order(&self, was_ordered: bool) {
        *self.is_founded_on_order.lock() = was_ordered;
    }

    pub fn is_founded_on_order(&self) -> bool {
        *self.is_founded_on_order.lock()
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
