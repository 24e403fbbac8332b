//! What the workers have reported to the rest of the node: the newest cluster map, the leader of
//! each Raft group, and cluster time.
//!
//! The map's version never falls. The leaders are only hints for routing, and may be stale.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use arc_swap::{ArcSwap, Guard};
use kore_control::{ClusterMap, GroupId, LeaseEnd};
use kore_model::{ClockStatus, Instant, NodeId, TimeOrigin, Timestamp};
use kore_wire::Leadership;
use parking_lot::RwLock;
use tokio::sync::Notify;

use super::addresses::AddressBook;
use crate::os::clock;

/// How many leader updates are kept. A client that has missed more learns the rest from `NotLeader`
/// responses.
const LEADER_UPDATES_MAX: usize = 1024;

/// This node's cache of the cluster's metadata, which any thread may read.
pub struct LocalView {
    map: ArcSwap<ClusterMap>,
    map_changed: Notify,
    /// The map has every change that was acknowledged before this instant.
    map_current_as_of: RwLock<Option<Instant>>,
    site_lease_ends: RwLock<LeaseEnd>,
    short_of_memory: RwLock<BTreeSet<NodeId>>,
    pub addresses: AddressBook,
    /// Each has the instant at which this node learned of it.
    leaders: RwLock<BTreeMap<GroupId, (Leadership, Instant)>>,
    /// The latest elections, oldest first. `elections` counts all that there have been.
    leader_updates: RwLock<VecDeque<Leadership>>,
    elections: ElectionCount,
    changes: AtomicU64,
    /// Cluster time when the process's monotonic clock began, or 0 until it is known.
    time_origin: AtomicU64,
    time: RwLock<(Timestamp, Option<Timestamp>)>,
    /// How far the time for new request IDs is ahead of cluster time.
    id_lead_ms: AtomicU64,
    time_for_backups: RwLock<Option<TimeOrigin>>,
    clocks: RwLock<ClockStatus>,
    slow_nodes: RwLock<Vec<NodeId>>,
}

/// The number of leader updates so far. It has a cache line to itself, because it is read with
/// every response and seldom changes.
#[derive(Default)]
#[repr(align(128))]
struct ElectionCount(AtomicU64);

impl LocalView {
    pub fn new(map: ClusterMap) -> Self {
        Self {
            addresses: AddressBook::default(),
            map: ArcSwap::from_pointee(map),
            map_changed: Notify::new(),
            map_current_as_of: RwLock::default(),
            site_lease_ends: RwLock::default(),
            short_of_memory: RwLock::default(),
            leaders: RwLock::default(),
            leader_updates: RwLock::default(),
            elections: ElectionCount::default(),
            changes: AtomicU64::new(0),
            id_lead_ms: AtomicU64::new(0),
            time_origin: AtomicU64::new(0),
            time: RwLock::default(),
            time_for_backups: RwLock::default(),
            clocks: RwLock::default(),
            slow_nodes: RwLock::default(),
        }
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.map.load_full()
    }

    /// Borrows the map without touching its reference count, which threads would contend for on the
    /// hot path. Hold the guard only briefly.
    pub fn borrow_map(&self) -> Guard<Arc<ClusterMap>> {
        self.map.load()
    }

    pub fn set_map(&self, map: Arc<ClusterMap>) {
        let old =
            self.map.rcu(|old| if map.version > old.version { map.clone() } else { old.clone() });
        self.addresses.follow_map(&old, &self.map());
        self.changes.fetch_add(1, Release);
        self.map_changed.notify_waiters();
    }

    pub fn set_map_current(&self, as_of: Instant) {
        let mut known = self.map_current_as_of.write();
        *known = known.max(Some(as_of));
    }

    pub fn map_current_as_of(&self) -> Option<Instant> {
        *self.map_current_as_of.read()
    }

    pub fn set_site_lease(&self, ends: LeaseEnd) {
        *self.site_lease_ends.write() = ends;
    }

    /// Refuses a client any data, if the standby is taking over or may have.
    pub fn check_site(&self) -> Result<(), kore_model::NotAttempted> {
        let standby = &self.borrow_map().standby;
        let ends = if standby.exists { *self.site_lease_ends.read() } else { LeaseEnd::default() };
        standby.refusal(ends, || (clock::instant(), clock::wall())).map_or(Ok(()), Err)
    }

    pub fn set_short_of_memory(&self, node: NodeId, is_short: bool) {
        let mut nodes = self.short_of_memory.write();
        _ = if is_short { nodes.insert(node) } else { nodes.remove(&node) };
    }

    /// The nodes that have lately reported that they are near their memory limits.
    pub fn short_of_memory(&self) -> BTreeSet<NodeId> {
        self.short_of_memory.read().clone()
    }

    /// Returns the map, if it is known to have every change that was acknowledged before `moment`.
    pub fn map_current_at(&self, moment: Instant) -> Option<Arc<ClusterMap>> {
        (*self.map_current_as_of.read() >= Some(moment)).then(|| self.map())
    }

    /// Waits for a map that is newer than `version`.
    pub async fn map_after(&self, version: u64) -> Arc<ClusterMap> {
        loop {
            let changed = self.map_changed.notified();
            let map = self.map();
            if map.version > version {
                return map;
            }
            changed.await;
        }
    }

    /// Returns a time that has certainly passed, whatever the wall clocks say, and the measured time
    /// that a majority has lately agreed on, if it has. Retention goes by the second.
    pub fn time(&self) -> (Timestamp, Option<Timestamp>) {
        *self.time.read()
    }

    /// Returns cluster time, or our own wall clock until that is known. It may be ahead of the true
    /// time, so nothing may be deleted because of it.
    pub fn now(&self) -> Timestamp {
        self.cluster_time().unwrap_or_else(clock::wall)
    }

    pub fn cluster_time(&self) -> Option<Timestamp> {
        let origin = self.time_origin.load(Relaxed);
        (origin > 0).then(|| Timestamp(origin) + (clock::instant() - Instant(0)))
    }

    /// Returns the time by which to date a new request ID, once that is known.
    pub fn id_time(&self) -> Option<Timestamp> {
        self.cluster_time().map(|time| Timestamp(time.0 + self.id_lead_ms.load(Relaxed)))
    }

    pub fn set_time(&self, now: Timestamp, age: Option<Timestamp>, id_time: Timestamp) {
        self.id_lead_ms.store(id_time.0.saturating_sub(now.0), Relaxed);
        *self.time.write() = (now, age);
        self.time_origin.store(now.0.saturating_sub(clock::instant().0 / 1000), Relaxed);
    }

    pub fn time_for_backups(&self) -> Option<TimeOrigin> {
        *self.time_for_backups.read()
    }

    pub fn set_time_for_backups(&self, origin: TimeOrigin) {
        *self.time_for_backups.write() = Some(origin);
    }

    pub fn clocks(&self) -> ClockStatus {
        *self.clocks.read()
    }

    pub fn set_clocks(&self, status: ClockStatus) {
        *self.clocks.write() = status;
    }

    /// Whether the node is demoted for being slow. We know that only of ourselves and our
    /// neighbours.
    pub fn is_slow(&self, node: NodeId) -> bool {
        self.slow_nodes.read().contains(&node)
    }

    pub fn set_slow_nodes(&self, nodes: Vec<NodeId>) {
        *self.slow_nodes.write() = nodes;
    }

    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        self.leaders.read().get(&group)?.0.leader
    }

    pub fn leadership(&self, group: GroupId) -> Option<Leadership> {
        self.leaders.read().get(&group).map(|it| it.0)
    }

    /// For how long this node has known the group's present leader and term.
    pub fn age_of_leadership(&self, group: GroupId) -> Duration {
        self.leaders.read().get(&group).map_or(Duration::ZERO, |it| clock::instant() - it.1)
    }

    pub fn leaders(&self) -> Vec<Leadership> {
        self.leaders.read().values().map(|it| it.0).collect()
    }

    pub fn set_leader(&self, leadership: Leadership) {
        self.leaders.write().insert(leadership.group, (leadership, clock::instant()));
        self.changes.fetch_add(1, Release);
        if leadership.leader.is_some() {
            self.add_leader_update(leadership);
        }
    }

    /// Queues a leader update, which each framed client gets ahead of its next response.
    pub fn add_leader_update(&self, leadership: Leadership) {
        let mut leader_updates = self.leader_updates.write();
        if leader_updates.len() == LEADER_UPDATES_MAX {
            leader_updates.pop_front();
        }
        leader_updates.push_back(leadership);
        self.elections.0.fetch_add(1, Relaxed);
    }

    pub fn elections(&self) -> u64 {
        self.elections.0.load(Relaxed)
    }

    /// Returns the leader updates after the first `seen`, if there are any, and moves `seen` past
    /// them.
    pub fn leader_updates_since(&self, seen: &mut u64) -> Option<Vec<Leadership>> {
        (self.elections() != *seen).then(|| {
            let (leader_updates, elections) = (self.leader_updates.read(), self.elections());
            let unseen = elections - std::mem::replace(seen, elections);
            leader_updates
                .iter()
                .skip(leader_updates.len().saturating_sub(unseen as usize))
                .copied()
                .collect()
        })
    }

    /// A counter that rises after each change to the map or to a leader.
    pub fn changes(&self) -> u64 {
        self.changes.load(Acquire)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kore_control::{ClusterId, ClusterMember, ClusterSettings, DiskId};

    use super::*;

    #[test]
    fn a_map_is_current_only_up_to_its_last_confirmation() {
        let member = ClusterMember::new(DiskId(1), "host:1", "");
        let map = ClusterMap::bootstrap(ClusterId(1), ClusterSettings::default(), vec![member]);
        let (view, confirmed) = (LocalView::new(map), Instant::default());
        assert!(view.map_current_at(confirmed).is_none());
        view.set_map_current(confirmed);
        assert!(view.map_current_at(confirmed).is_some());
        assert!(view.map_current_at(confirmed + Duration::from_millis(1)).is_none());
    }
}
