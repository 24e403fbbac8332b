//! Reaches a leader through another node, which copies the bytes, while the direct link is broken.
//!
//! No connection waits for the search for such a detour, so a node's death shows as soon as ever. A
//! change of the way closes the node's connections, so that calls, tails and groups all take the new one.
//! In an overloaded cluster every client suspects many leaders, so searches are rationed.
//! See `journal/client-detours.md`.

use std::collections::BTreeMap;
use std::sync::Weak;
use std::time::Duration;

use kore_control::ClusterMap;
use kore_model::{Instant, NodeId};
use rand::seq::IteratorRandom;
use tokio::sync::watch;
use tokio::time::sleep;

use super::{Driver, State};
use crate::transport::{ConnectTarget, GrpcClient, LinkReport, first_success};

/// How long a leader is suspected, and sends nothing, before a search. An election takes less.
const SEARCH_AFTER: Duration = Duration::from_secs(1);
const SEARCH_PAUSE: Duration = Duration::from_secs(1);
/// A search that is overdue by this much belongs to an earlier outage.
const SEARCH_LAPSE: Duration = Duration::from_secs(3);
/// Searches that find no detour may come this often, after a burst of three.
const VAIN_PERIOD: Duration = Duration::from_secs(10);
const VAIN_CREDIT: Duration = Duration::from_secs(20);
const VIAS_PER_SEARCH: usize = 3;
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// The least time in which the direct link may show that it works after all.
const DIRECT_TIMEOUT_MIN: Duration = Duration::from_millis(500);
const RETURN_PERIOD: Duration = Duration::from_secs(5);

/// For each node that is reached by a detour, the node that it goes through.
pub type Vias = watch::Sender<BTreeMap<NodeId, NodeId>>;

/// Decides when to search, and for which node. There is one search at a time.
#[derive(Debug, Default)]
pub struct Searches {
    /// When each node's next search may begin.
    due: BTreeMap<NodeId, Instant>,
    is_searching: bool,
    /// Each search that finds no detour puts this off by [`VAIN_PERIOD`].
    paid_at: Instant,
}

impl Searches {
    /// Takes the suspected leaders, with when each was last heard. Returns the one to search for now.
    fn begin(
        &mut self,
        suspects: impl Iterator<Item = (NodeId, Instant)>,
        now: Instant,
    ) -> Option<NodeId> {
        let is_due = |&(node, heard): &(NodeId, Instant)| {
            let due = self.due.entry(node).or_insert(now + SEARCH_AFTER);
            if now > *due + SEARCH_LAPSE || heard + SEARCH_AFTER > *due {
                *due = now + SEARCH_AFTER;
            }
            now >= *due
        };
        let (node, _) = suspects.filter(is_due).choose(&mut rand::rng())?;
        if self.is_searching || self.paid_at > now + VAIN_CREDIT {
            return None;
        }
        self.is_searching = true;
        Some(node)
    }

    fn end(&mut self, node: NodeId, has_found: bool, now: Instant) {
        self.is_searching = false;
        self.due.insert(node, now + SEARCH_PAUSE);
        if !has_found {
            self.paid_at = self.paid_at.max(now) + VAIN_PERIOD;
        }
    }
}

impl Driver {
    pub(super) fn via(&self, node: NodeId) -> Option<NodeId> {
        self.vias.borrow().get(&node).copied()
    }

    /// Like [`Self::member`], for a request that only this member can answer. No call makes it a suspect,
    /// so each connection looks for a detour by itself, unless the cluster does not hear the member either.
    pub fn member_by_any_way(&self, map: &ClusterMap, node: NodeId) -> ConnectTarget {
        let target = self.member(map, node);
        if self.credentials.detour.is_some() || map.is_silent(node) {
            return target;
        }
        let others = map.nodes().map(|(id, _)| id).filter(|&id| id != node && !map.is_silent(id));
        target.or_through(map, others.choose_multiple(&mut rand::rng(), VIAS_PER_SEARCH))
    }

    /// Ends when the way to the node is no longer what it is at this call.
    pub fn way_changed(&self, node: NodeId) -> impl Future<Output = ()> + use<> {
        let (before, mut vias) = (self.via(node), self.vias.subscribe());
        async move { _ = vias.wait_for(|it| it.get(&node).copied() != before).await }
    }

    /// Begins a search if one is due. Each round of refreshes calls it.
    pub(super) fn seek_detours(&self, state: &mut State, now: Instant) {
        // A node's own client has detours that need no login.
        if self.credentials.detour.is_some() {
            return;
        }
        let router = state.dispatcher.router();
        let suspects = router.suspected_leaders().into_iter().map(|it| (it, router.last_heard(it)));
        if let Some(node) = state.searches.begin(suspects, now) {
            tokio::spawn(search(self.weak_self.clone(), node));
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
    let is_suspect = state.dispatcher.router().is_suspect(node);
    let has_found = is_suspect && via.is_some() && driver.via(node).is_none();
    state.searches.end(node, has_found, driver.now());
    if is_suspect {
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Counts the searches of a minute in which forty leaders are suspected, and each search takes 0.3 s.
    fn searches(has_found: bool) -> usize {
        let (mut searches, mut running, mut count) = (Searches::default(), None, 0);
        for round in 0..600 {
            let now = Instant(0) + round * Duration::from_millis(100);
            if let Some((node, _)) = running.take_if(|(_, ends)| *ends == round) {
                searches.end(node, has_found, now);
            }
            if let Some(node) = searches.begin((1..=40).map(|it| (NodeId(it), Instant(0))), now) {
                assert_eq!(running.replace((node, round + 3)), None);
                count += 1;
            }
        }
        count
    }

    #[test]
    fn searches_come_one_at_a_time_and_seldom_while_they_find_nothing() {
        assert!((6..=9).contains(&searches(false)));
        assert!(searches(true) > 100);
    }

    #[test]
    fn a_leader_that_answers_now_and_then_gets_no_search() {
        let mut searches = Searches::default();
        let at = |round| Instant(0) + round * Duration::from_millis(100);
        for round in (0..600).filter(|it| it % 10 >= 4) {
            let suspect = (NodeId(1), at(round / 10 * 10));
            assert_eq!(searches.begin([suspect].into_iter(), at(round)), None);
        }
    }
}
