//! Applies retention and compaction to stored events, and scrubs those that remain. See
//! `journal/history.md`.
//!
//! The node's map may be of any age. So each deletion is first planned, and is proposed only once
//! the control group has confirmed the stream's settings as of a later moment. A node that is
//! starting or cut off therefore keeps everything.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::thread::sleep;
use std::time::{Duration, Instant};

use kore_control::{ClusterMap, QuotaShares};
use kore_model::{Compaction, PartitionId, Retention, StreamId, limits};
use kore_node::{Input, WorkerId};
use kore_storage::{CompactionPass, Error, RetentionPlan, StoreTime, StreamLimits};
use tracing::warn;

use super::maintenance::is_disk_full_or_halt;
use crate::os::clock;
use crate::shared::node::Node;

const PAUSE: Duration = Duration::from_millis(500);
/// How often a pass of compaction that waits for the control group asks again.
const CHECK_PAUSE: Duration = Duration::from_millis(100);
/// A node that has started serves a compacted stream only once it has heard from its peers.
const PURGE_PAUSE: Duration = Duration::from_millis(200);
/// The scrub reads this much in each step: 10 MB/s, which covers a terabyte in 28 hours.
const SCRUB_BYTES: usize = 1 << 20;
const SCRUB_PAUSE: Duration = Duration::from_millis(100);
const PAUSE_BETWEEN_SCRUBS: Duration = Duration::from_secs(10);

/// The streams' settings, by one version of the node's map.
#[derive(Default)]
struct Settings {
    map: Weak<ClusterMap>,
    last_name_id: u32,
    retentions: BTreeMap<StreamId, Retention>,
    shares: QuotaShares,
    ever_compacted: BTreeSet<StreamId>,
}

impl Settings {
    /// Returns those of the node's current map. They are built only if that is new.
    fn refresh(self: Rc<Self>, node: &Node) -> Rc<Self> {
        let map = node.view.map();
        if self.map.as_ptr() == Arc::as_ptr(&map) {
            return self;
        }
        node.events.note_new_settings();
        let (catalog, last_name_id) = (&map.catalog, map.last_name_id);
        let compacted = catalog.streams.values().filter(|it| catalog.was_ever_compacted(it));
        let (retentions, ever_compacted) =
            (catalog.retentions(), compacted.map(|it| it.id).collect());
        let shares = QuotaShares::new(&map, node.id);
        Rc::new(Self {
            map: Arc::downgrade(&map),
            last_name_id,
            retentions,
            shares,
            ever_compacted,
        })
    }

    fn retention(&self, id: StreamId) -> Option<Retention> {
        self.retentions.get(&id).copied()
    }

    fn retention_if_ever_compacted(&self, id: StreamId) -> Option<Retention> {
        self.retention(id).filter(|_| self.ever_compacted.contains(&id))
    }

    fn limits(&self, id: StreamId) -> Option<StreamLimits> {
        let (share, was_ever_compacted) = (self.shares.get(id), self.ever_compacted.contains(&id));
        Some(StreamLimits { retention: self.retention(id)?, share, was_ever_compacted })
    }

    /// A stream that is missing from our map was dropped, unless it is newer than the map. No later map
    /// undoes a drop, so a map of any age will do.
    fn is_dropped(&self, id: StreamId) -> bool {
        id.number() <= self.last_name_id && !self.retentions.contains_key(&id)
    }
}

/// A time that has certainly passed.
fn store_time(node: &Node) -> StoreTime {
    let (date, age) = node.view.time();
    StoreTime { date, age: age.unwrap_or_default(), instant: clock::now().instant }
}

fn has_silent_replica(map: &ClusterMap, partition: PartitionId) -> bool {
    let placement = map.placement(map.group_of(partition));
    placement.is_some_and(|it| it.holders().any(|node| map.is_silent(node)))
}

pub fn apply_retention(node: &Node) {
    let mut settings = Rc::<Settings>::default();
    let mut waiting: Option<(RetentionPlan, Rc<Settings>, kore_model::Instant)> = None;
    loop {
        if let Some(map) = waiting.as_ref().and_then(|it| node.view.map_current_at(it.2))
            && let Some((plan, settings, _)) = waiting.take()
        {
            let current = map.catalog.retentions();
            node.propose_for_tier(
                plan.confirmed(|id| current.get(&id) == settings.retentions.get(&id)),
            );
        }
        settings = settings.refresh(node);
        node.events.remove_streams(|id| settings.is_dropped(id));
        is_disk_full_or_halt(node.events.maintain());
        let leads = |partition, term| node.term_led(partition) == Ok(term);
        let plan = node.events.plan_retention(store_time(node), |id| settings.limits(id), leads);
        is_disk_full_or_halt(plan.map(|mut plan| {
            let map = node.view.map();
            node.events.hold_back_evictions(&mut plan, |it| has_silent_replica(&map, it));
            node.propose_for_tier(plan.take_reports());
            if waiting.is_none() && !plan.is_empty() {
                waiting = Some((plan, settings.clone(), clock::instant()));
            }
        }));
        if waiting.is_some() {
            node.check_map();
        }
        for damage in node.events.take_damage() {
            warn!("{damage}, and will be fetched again from another replica");
        }
        sleep(PAUSE);
    }
}

/// Compacts one partition log at a time. A step is followed by a pause as long as itself, which
/// leaves at least half of a disk and of a core to others.
pub fn compact(node: &Node) {
    let report = |result: Result<(), Error>| match result {
        Err(error) if error.is_damage() => warn!(%error, "cannot compact events"),
        result => _ = is_disk_full_or_halt(result),
    };
    let mut settings = Rc::<Settings>::default();
    loop {
        settings = settings.refresh(node);
        let mut passes = Vec::new();
        if !settings.ever_compacted.is_empty() {
            let retention = |id| settings.retention_if_ever_compacted(id);
            for pass in node.events.plan_compaction(store_time(node), retention) {
                report(pass.map(|pass| passes.push(pass)));
            }
        }
        let planned = clock::instant();
        while !passes.is_empty() && node.view.map_current_at(planned).is_none() {
            node.check_map();
            sleep(CHECK_PAUSE);
        }
        passes.into_iter().for_each(|pass| report(run_pass(node, &settings, pass)));
        sleep(PAUSE);
    }
}

/// Agrees with the other replicas of each compacted stream on which tombstones may be purged.
pub fn agree_on_purges(node: &Node) {
    let mut settings = Rc::<Settings>::default();
    loop {
        settings = settings.refresh(node);
        let map = node.view.map();
        let peers = |id: PartitionId| {
            let holders = map.placement(map.group_of(id)).into_iter().flat_map(|it| it.holders());
            holders.filter(|&it| it != node.id).collect()
        };
        // Once compaction is off, no tombstone comes of age, but earlier purges still count.
        let off = Compaction { tombstone_age: limits::LIFETIME, ..Compaction::default() };
        let retention = |id| {
            let retention = settings.retention_if_ever_compacted(id)?;
            Some(Retention { compaction: retention.compaction.or(Some(off)), ..retention })
        };
        if !settings.ever_compacted.is_empty() {
            let questions = node.events.agree_on_purges(store_time(node), retention, peers);
            for (to, progress) in questions {
                node.inbox(WorkerId::SYSTEM).post([Input::Compaction { to, progress }]);
            }
        }
        sleep(PURGE_PAUSE);
    }
}

/// Runs a pass to its end, unless its stream no longer has the retention that it was planned by.
fn run_pass(node: &Node, planned_by: &Settings, mut pass: CompactionPass) -> Result<(), Error> {
    let id = pass.stream();
    let retention =
        || node.view.map().catalog.streams.values().find(|it| it.id == id).map(|it| it.retention);
    while retention().as_ref() == planned_by.retentions.get(&id) {
        let began = Instant::now();
        if pass.step(node.view.time().0)?.is_none() {
            break;
        }
        sleep(began.elapsed().min(PAUSE));
    }
    Ok(())
}

pub fn scrub(node: &Node) {
    loop {
        for step in node.events.scrub(SCRUB_BYTES) {
            _ = step.inspect_err(|error| warn!(%error, "cannot read events"));
            // A step that reads little still opens a file, so it gets the same pause.
            sleep(SCRUB_PAUSE);
        }
        sleep(PAUSE_BETWEEN_SCRUBS);
    }
}
