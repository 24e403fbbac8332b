//! Applies retention and compaction to stored events, and scrubs those that remain. See
//! `journal/history.md`.
//!
//! The node's map may be of any age. So each deletion is first planned, and is carried out only once
//! the control group has confirmed the stream's settings as of a later moment. A node that is
//! starting or cut off therefore keeps everything.

use std::collections::{BTreeMap, BTreeSet};
use std::thread::sleep;
use std::time::{Duration, Instant};

use kore_model::{Compaction, PartitionId, Retention, StreamId, limits};
use kore_node::{Input, WorkerId};
use kore_storage::{CompactionPass, Error, RetentionPlan, StoreTime};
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
/// The shortest pause, because a step that reads little still opens a file.
const SCRUB_PAUSE_MIN: Duration = Duration::from_millis(10);
const PAUSE_BETWEEN_SCRUBS: Duration = Duration::from_secs(10);

/// Each stream's retention by the node's map, and a time that has certainly passed.
struct Settings {
    retentions: BTreeMap<StreamId, Retention>,
    now: StoreTime,
}

impl Settings {
    fn of(node: &Node) -> Self {
        let (date, age) = node.view.time();
        let now = StoreTime { date, age: age.unwrap_or_default(), instant: clock::now().instant };
        Self { retentions: node.view.map().catalog.retentions(), now }
    }

    fn compacts_any(&self) -> bool {
        self.retentions.values().any(|it| it.compaction.is_some())
    }

    fn retention(&self, id: StreamId) -> Option<Retention> {
        self.retentions.get(&id).copied()
    }
}

pub fn apply_retention(node: &Node) {
    let mut waiting: Option<(RetentionPlan, Settings, kore_model::Instant)> = None;
    loop {
        if let Some(map) = waiting.as_ref().and_then(|it| node.view.map_current_at(it.2))
            && let Some((plan, settings, _)) = waiting.take()
        {
            let current = map.catalog.retentions();
            node.propose_for_tier(
                plan.carry_out(|id| current.get(&id) == settings.retentions.get(&id)),
            );
        }
        remove_dropped_streams(node);
        is_disk_full_or_halt(node.events.maintain());
        let settings = Settings::of(node);
        let plan = node.events.plan_retention(settings.now, |id| settings.retention(id));
        is_disk_full_or_halt(plan.map(|plan| {
            if waiting.is_none() && !plan.is_empty() {
                waiting = Some((plan, settings, clock::instant()));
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

/// A stream that is missing from our map was dropped, unless it is newer than the map. No later map
/// undoes a drop, so a map of any age will do.
fn remove_dropped_streams(node: &Node) {
    let map = node.view.map();
    let named = map.catalog.retentions();
    node.events.remove_streams(|id| id.number() <= map.last_name_id && !named.contains_key(&id));
}

/// Compacts one partition log at a time. A step is followed by a pause as long as itself, which
/// leaves at least half of a disk and of a core to others.
pub fn compact(node: &Node) {
    let report = |result: Result<(), Error>| match result {
        Err(error) if error.is_damage() => warn!(%error, "cannot compact events"),
        result => _ = is_disk_full_or_halt(result),
    };
    loop {
        let (settings, mut passes) = (Settings::of(node), Vec::new());
        if settings.compacts_any() {
            for pass in node.events.plan_compaction(settings.now, |id| settings.retention(id)) {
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
    loop {
        let settings = Settings::of(node);
        let map = node.view.map();
        let peers = |id: PartitionId| {
            let holders = map.placement(map.group_of(id)).into_iter().flat_map(|it| it.holders());
            holders.filter(|&it| it != node.id).collect()
        };
        let streams = map.catalog.streams.values().filter(|it| map.catalog.was_ever_compacted(it));
        let compacted: BTreeSet<_> = streams.map(|it| it.id).collect();
        // Once compaction is off, no tombstone comes of age, but earlier purges still count.
        let off = Compaction { tombstone_age: limits::LIFETIME, ..Compaction::default() };
        let retention = |id| {
            let retention = settings.retention(id).filter(|_| compacted.contains(&id))?;
            Some(Retention { compaction: retention.compaction.or(Some(off)), ..retention })
        };
        if !compacted.is_empty() {
            let questions = node.events.agree_on_purges(settings.now, retention, peers);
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
            let bytes = step.inspect_err(|error| warn!(%error, "cannot read events")).unwrap_or(0);
            sleep(SCRUB_PAUSE.mul_f64(bytes as f64 / SCRUB_BYTES as f64).max(SCRUB_PAUSE_MIN));
        }
        sleep(PAUSE_BETWEEN_SCRUBS);
    }
}
