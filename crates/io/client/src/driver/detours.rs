//! Reaches a leader through another node, which copies the bytes, while the direct link is broken.
//!
//! No connection waits for the search for such a detour, so a node's death shows as soon as ever. A
//! change of the way closes the node's connections, so that calls, tails and groups all take the new one.
//! See `journal/client-detours.md`.

use std::collections::BTreeMap;
use std::sync::Weak;
use std::time::Duration;

use kore_model::{Instant, NodeId};
use rand::seq::IteratorRandom;
use tokio::sync::watch;
use tokio::time::sleep;

use super::{Driver, State};
use crate::transport::{ConnectTarget, GrpcClient, LinkReport, first_success};

/// How long a leader is suspected before a search. An election takes less.
const SEARCH_AFTER: Duration = Duration::from_millis(500);
const SEARCH_PAUSE: Duration = Duration::from_secs(1);
/// A search that is overdue by this much belongs to an earlier outage.
const SEARCH_LAPSE: Duration = Duration::from_secs(3);
const VIAS_PER_SEARCH: usize = 3;
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// The least time in which the direct link may show that it works after all.
const DIRECT_TIMEOUT_MIN: Duration = Duration::from_millis(500);
const RETURN_PERIOD: Duration = Duration::from_secs(5);

/// For each node that is reached by a detour, the node that it goes through.
pub type Vias = watch::Sender<BTreeMap<NodeId, NodeId>>;
/// When each node's next search may begin. It is `None` during a search.
pub type SearchesDue = BTreeMap<NodeId, Option<Instant>>;

impl Driver {
    pub(super) fn via(&self, node: NodeId) -> Option<NodeId> {
        self.vias.borrow().get(&node).copied()
    }

    /// Ends when the way to the node is no longer what it is at this call.
    pub fn way_changed(&self, node: NodeId) -> impl Future<Output = ()> + use<> {
        let (before, mut vias) = (self.via(node), self.vias.subscribe());
        async move { _ = vias.wait_for(|it| it.get(&node).copied() != before).await }
    }

    /// Begins the searches that are due. Each round of refreshes calls it.
    pub(super) fn seek_detours(&self, state: &mut State, now: Instant) {
        // A node's own client has detours that need no login.
        if self.credentials.detour.is_some() {
            return;
        }
        for node in state.dispatcher.router().suspected_leaders() {
            match state.searches_due.entry(node).or_insert(Some(now + SEARCH_AFTER)) {
                Some(due) if now > *due + SEARCH_LAPSE => *due = now + SEARCH_AFTER,
                due if due.is_some_and(|it| now >= it) => {
                    *due = None;
                    tokio::spawn(search(self.weak_self.clone(), node));
                }
                _ => {}
            }
        }
    }

    fn change_way(&self, state: &mut State, node: NodeId, via: Option<NodeId>) {
        if self.via(node) == via {
            return;
        }
        self.vias.send_modify(|vias| match via {
            Some(via) => _ = vias.insert(node, via),
            None => _ = vias.remove(&node),
        });
        if via.is_some() {
            let returning = await_direct_link(self.weak_self.clone(), node);
            let changed = self.way_changed(node);
            tokio::spawn(async {
                tokio::select! {
                    _ = returning => {}
                    () = changed => {}
                }
            });
        }
        if state.links.get(&node).is_some() {
            let broken = state.input(node, LinkReport::Broken);
            self.step(state, broken);
        }
    }
}

/// Takes a detour only if the node answers by it, and then does not answer directly.
async fn search(driver: Weak<Driver>, node: NodeId) -> Option<()> {
    let healthy = driver.upgrade()?.with(|it| {
        let nodes = it.map().nodes().map(|(id, _)| id);
        let healthy = nodes.filter(|&id| id != node && !it.router().is_suspect(id));
        healthy.choose_multiple(&mut rand::rng(), VIAS_PER_SEARCH)
    });
    let (began, weak) = (tokio::time::Instant::now(), &driver);
    let attempt = |via| async move {
        probe(weak, node, Some(via), PROBE_TIMEOUT).await.and(Some(via)).ok_or(())
    };
    let mut via = first_success(healthy, attempt).await.ok();
    if via.is_some() && driver.upgrade()?.with(|it| it.router().is_suspect(node)) {
        let limit = DIRECT_TIMEOUT_MIN.max(2 * began.elapsed());
        if probe(&driver, node, None, limit).await.is_some() {
            via = None;
        }
    }
    let driver = driver.upgrade()?;
    let mut state = driver.state.lock();
    state.searches_due.insert(node, Some(driver.now() + SEARCH_PAUSE));
    if state.dispatcher.router().is_suspect(node) {
        driver.change_way(&mut state, node, via);
    }
    Some(())
}

async fn await_direct_link(driver: Weak<Driver>, node: NodeId) -> Option<()> {
    loop {
        sleep(RETURN_PERIOD).await;
        if driver.upgrade()?.with(|it| it.map().is_retired(node))
            || probe(&driver, node, None, PROBE_TIMEOUT).await.is_some()
        {
            let driver = driver.upgrade()?;
            driver.change_way(&mut driver.state.lock(), node, None);
            return Some(());
        }
    }
}

/// Succeeds if the node describes the cluster in time, on a new connection.
async fn probe(
    driver: &Weak<Driver>,
    node: NodeId,
    via: Option<NodeId>,
    limit: Duration,
) -> Option<()> {
    let (map, credentials) = {
        let driver = driver.upgrade()?;
        (driver.with(|it| it.map().clone()), driver.credentials.clone())
    };
    let target = ConnectTarget::member(&map, node, credentials).through(&map, via);
    GrpcClient::ask(target, limit, |it| it.describe(map.version)).await.ok().map(drop)
}
