//! Keeps asking the store for the cluster's marker. So an outage shows even on a node that has nothing
//! to upload, and so does a wrong `--tier` or a volume that is not mounted.

use std::sync::Arc;
use std::time::Duration;

use kore_control::TierId;
use kore_tier::TierRoot;
use tokio::time::sleep;

use super::Tier;
use super::requests::SMALL_REQUEST_TIMEOUT;

const PERIOD: Duration = Duration::from_secs(3);
const PERIOD_WHILE_FAILING: Duration = Duration::from_millis(500);

/// What the last probe found.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StoreState {
    Unknown,
    Usable,
    Away,
    /// It answers, but lacks the marker.
    Foreign,
}

impl Tier {
    /// Whether a read is worth trying.
    pub fn may_answer(&self) -> bool {
        matches!(*self.state.lock(), StoreState::Unknown | StoreState::Usable)
    }

    pub(super) fn is_usable(&self) -> bool {
        *self.state.lock() == StoreState::Usable
    }

    pub(super) async fn keep_probing(self: Arc<Self>) {
        loop {
            let root = TierRoot::of(&self.node.view.map());
            let is_usable = if let Some(root) = root { self.probe(root).await } else { false };
            sleep(if is_usable { PERIOD } else { PERIOD_WHILE_FAILING }).await;
        }
    }

    /// Returns whether the store answers, and is the cluster's.
    pub(super) async fn probe(&self, root: TierRoot) -> bool {
        let marker = root.marker();
        let answer =
            self.ask("reach the store", SMALL_REQUEST_TIMEOUT, self.size_of(&marker)).await;
        let state = match answer {
            None => StoreState::Away,
            Some(Some(_)) if root.tier == TierId::RESTORED && !self.is_usable() => self
                .put_marker(root.in_use_marker())
                .await
                .map_or(StoreState::Away, |()| StoreState::Usable),
            Some(Some(_)) => StoreState::Usable,
            Some(None) => {
                self.failure
                    .note(format!("its --tier is not the cluster's store: it lacks {marker}"));
                StoreState::Foreign
            }
        };
        answer.inspect(|size| self.node.events.set_has_store(size.is_some()));
        let earlier = std::mem::replace(&mut *self.state.lock(), state);
        if state == StoreState::Usable && matches!(earlier, StoreState::Away | StoreState::Foreign)
        {
            self.failure.clear();
        }
        state == StoreState::Usable
    }
}
