//! Applies retention to stored events, and scrubs those that remain. See `journal/history.md`.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::Duration;

use kore_model::Retention;
use tracing::warn;

use super::maintenance::is_disk_full_or_halt;
use crate::shared::node::Node;

const PAUSE: Duration = Duration::from_millis(500);
/// The scrub reads this much in each step: 10 MB/s, which covers a terabyte in 28 hours.
const SCRUB_BYTES: usize = 1 << 20;
const SCRUB_PAUSE: Duration = Duration::from_millis(100);
/// The shortest pause, because a step that reads little still opens a file.
const SCRUB_PAUSE_MIN: Duration = Duration::from_millis(10);
const PAUSE_BETWEEN_SCRUBS: Duration = Duration::from_secs(10);

pub fn apply_retention(node: &Node) {
    loop {
        let map = node.view.map();
        let streams = map.catalog.streams.values();
        let (now, skipped) = node.view.time();
        let stretch = |it: Retention| Retention { age: skipped.stretch(it.age, now), ..it };
        let retentions: BTreeMap<_, _> = streams.map(|it| (it.id, stretch(it.retention))).collect();
        // A stream that is missing from our map was dropped, unless it is newer than the map.
        node.events
            .remove(|id, _| id.number() <= map.last_name_id && !retentions.contains_key(&id));
        is_disk_full_or_halt(node.events.apply_retention(now, |id| retentions.get(&id).copied()));
        for damage in node.events.take_damage() {
            warn!("{damage}, and will be fetched again from another replica");
        }
        sleep(PAUSE);
    }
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
