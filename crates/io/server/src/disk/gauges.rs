//! Measures memory and disk use against their limits, and tells the system worker when either is
//! near. See `journal/limits.md`.
//!
//! The last part of each limit is reserved for work that must go on regardless: batches in
//! progress, deletes, and the checkpoints without which the log could never be trimmed.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use kore_model::{Resource, StreamId};
use kore_node::{Input, MemoryRoom, RewriteRoom, WorkerId};
use kore_wire::ResourceUsage;
use parking_lot::Mutex;
use tracing::{info, warn};

use super::event_flow::EventFlow;
use super::maintenance::{FreeSpace, is_disk_full_or_halt, log_target};
use super::rewrite_room::RewriteLedger;
use crate::os::machine::{self, thread_cpu};
use crate::shared::node::Node;
use crate::shared::{pacing, staging_limit};

/// The percentages of a limit at which a node becomes near it, and stops being near it. The gap
/// keeps the state from flapping.
pub const NEAR_LIMIT_ENTER: u64 = 85;
const NEAR_LIMIT_LEAVE: u64 = 80;
/// The same two percentages for being *at* the disk limit. The rest is reserved for checkpoints of
/// what the log holds.
const AT_LIMIT_ENTER: u64 = 95;
const AT_LIMIT_LEAVE: u64 = 90;
/// Above this percentage of its memory limit, a node has none to spare. See [`MemoryRoom::spare`].
const SHORT_OF_MEMORY: u64 = 82;
/// Above this percentage of its usable disk, a node keeps no event that is in the tier.
const SHORT_OF_DISK: u64 = 70;
/// Below this percentage of its usable disk, a node spends room to save writes:
/// it reuses files, and rewrites checkpoints later.
const PLENTIFUL_BELOW: u64 = 60;
/// Catching up stops at [`AT_LIMIT_ENTER`] of the memory limit too. Where it may pass that, it stops
/// at this percentage of what the machine has.
const MACHINE_FULL: u64 = 98;
/// Memory that clients have released stays exempt for about this many readings.
const EXEMPTION_DECAY_READINGS: u64 = 50;
/// A node that has been idle for this long gives back the room that reused files hold.
const REUSE_WHILE_IDLE: Duration = Duration::from_secs(20);
const PURGE_PAUSE: Duration = Duration::from_secs(1);
const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_WHEN_IDLE: Duration = Duration::from_millis(400);
/// The pause after measuring the data directory, as a multiple of the CPU time that that took. A
/// large directory is slow to measure, and this keeps it to a hundredth of a core. With wall time,
/// one stall would stop the measuring for a hundred times as long.
const PAUSE_PER_MEASURING: u32 = 100;
/// The pause is this many times as long on a node that has plenty of room, and has been idle since.
const IDLE_SLOWDOWN: u32 = 8;

/// The latest [`GaugeReadings`], for any thread to read.
#[derive(Debug, Default)]
pub struct ResourceGauges {
    readings: Mutex<GaugeReadings>,
    pub full_streams: Mutex<BTreeSet<StreamId>>,
    /// Events have been copied from a peer since the quotas were last checked.
    pub has_backfilled: AtomicBool,
}

/// The node's use of memory and disk, with their limits.
#[derive(Clone, Copy, Debug, Default)]
pub struct GaugeReadings {
    pub memory: ResourceUsage,
    /// Its limit is the [`usable_disk`].
    pub disk: ResourceUsage,
    pub at_disk_limit: bool,
}

impl ResourceGauges {
    pub fn read(&self) -> GaugeReadings {
        *self.readings.lock()
    }
}

impl GaugeReadings {
    pub fn is_short_of_disk(&self) -> bool {
        self.disk.used > self.disk.limit / 100 * SHORT_OF_DISK
    }

    fn update_disk_limit(&mut self, node: &Node, used: u64, limit: u64) {
        let is_at =
            used > limit / 100 * if self.at_disk_limit { AT_LIMIT_LEAVE } else { AT_LIMIT_ENTER };
        match (std::mem::replace(&mut self.at_disk_limit, is_at), is_at) {
            (false, true) => warn!(used, limit, "at the disk limit, so its replicas fall behind"),
            (true, false) => info!(used, limit, "below the disk limit again"),
            _ => return,
        }
        node.inboxes.iter().for_each(|inbox| inbox.post([Input::AtDiskLimit(is_at)]));
    }

    /// The gauges' lock is held while posting, so that the system worker gets the changes in order.
    fn record(&mut self, node: &Node, resource: Resource, usage: ResourceUsage) {
        let gauge = match resource {
            Resource::Memory => &mut self.memory,
            Resource::Disk => &mut self.disk,
        };
        let ResourceUsage { used, limit, is_near } = usage;
        match (std::mem::replace(gauge, usage).is_near, is_near) {
            (false, true) => warn!(used, limit, "near the {resource} limit"),
            (true, false) => info!(used, limit, "clear of the {resource} limit again"),
            _ => return,
        }
        node.inbox(WorkerId::SYSTEM).post([Input::NearLimit(self.short_of())]);
    }

    fn short_of(self) -> Option<Resource> {
        let memory = self.memory.is_near.then_some(Resource::Memory);
        memory.or(self.disk.is_near.then_some(Resource::Disk))
    }
}

/// Measures memory for ever.
///
/// `transient` gives the part that clients hold under their own memory budget. That part is exempt
/// from the limit. Otherwise one client could cause everybody's writes to be refused.
pub fn monitor_memory(
    node: &Node,
    gauges: &ResourceGauges,
    limit: u64,
    transient: impl Fn() -> u64,
) {
    let (mut exempt, machine) = (0_u64, machine::memory_bytes().unwrap_or(0).max(limit));
    let reserved = || node.reserved_memory.lock().values().sum::<u64>();
    // The allocator returns free memory only while it is busy, and a node near its limit may be idle.
    let mut next_purge = Instant::now();
    let mut purge = || {
        let ResourceUsage { used, is_near, .. } = gauges.read().memory;
        let is_short = is_near || used > limit / 100 * SHORT_OF_MEMORY;
        if (is_short || reserved() > 0) && Instant::now() >= next_purge {
            kore_heap::purge_all_threads();
            next_purge = Instant::now() + PURGE_PAUSE;
        }
    };
    repeat_reading(|| {
        purge();
        let resident = kore_heap::resident_bytes().unwrap_or(0);
        let used = resident + reserved();
        // The allocator takes some seconds to give back what is freed.
        exempt = transient().max(exempt - exempt.div_ceil(EXEMPTION_DECAY_READINGS));
        staging_limit::report(node, used.saturating_sub(exempt), limit);
        let room = memory_room(used, resident, exempt, limit, machine);
        node.inboxes.iter().skip(1).for_each(|shard| shard.post_routine(Input::MemoryRoom(room)));
        let mut readings = gauges.readings.lock();
        let is_near = is_near(used, exempt, limit, readings.memory.is_near);
        readings.record(node, Resource::Memory, ResourceUsage { used, limit, is_near });
    });
}

/// Measures the data directory for ever. The file system's free space is cheap to read, so it is
/// read at the usual pace however seldom the directory is measured.
pub fn monitor_disk(
    node: &Node,
    gauges: &ResourceGauges,
    ledger: &RewriteLedger,
    limit: impl Fn() -> u64,
    measure: impl Fn() -> u64,
) {
    let (mut is_large, mut room, mut log_limit) = (false, RewriteRoom::Ample, None);
    let (mut used, mut measured, mut pause) = (0, Instant::now(), Duration::ZERO);
    let (salt, mut last_busy) = (rand::random(), Instant::now());
    let mut event_flow = EventFlow::new(Instant::now());
    repeat_reading(|| {
        let can_wait = pacing::is_idle() && room == RewriteRoom::Plentiful && measured > last_busy;
        if measured.elapsed() >= pause * if can_wait { IDLE_SLOWDOWN } else { 1 } {
            let before = thread_cpu();
            used = ledger.without_ballast(&measure);
            (measured, pause) = (Instant::now(), (thread_cpu() - before) * PAUSE_PER_MEASURING);
        }
        let limit = limit();
        let usable = usable_disk(used, limit, ledger.free_space());
        let promised = used + ledger.unsaved_bytes();
        is_large = is_near(promised, 0, usable, is_large);
        let threshold = usable / 100 * if is_large { AT_LIMIT_ENTER } else { NEAR_LIMIT_ENTER };
        let assessment = ledger.assess(used, usable, threshold, &node.checkpoints.draft_bytes());
        let is_plentiful = assessment.room == RewriteRoom::Ample
            && promised < usable / 100 * PLENTIFUL_BELOW
            && !node.is_disk_full.load(Relaxed);
        let bytes = log_target(ledger.log_limit());
        if log_limit.replace(bytes) != Some(bytes) {
            node.inboxes.iter().for_each(|inbox| inbox.post([Input::LogLimit { bytes }]));
        }
        let latest = if is_plentiful { RewriteRoom::Plentiful } else { assessment.room };
        if std::mem::replace(&mut room, latest) != latest {
            node.inboxes.iter().for_each(|inbox| inbox.post([Input::RewriteRoom(room)]));
        }
        let (mut readings, is_near) = (gauges.readings.lock(), is_large || assessment.is_near);
        // A node that was both at its limit and on a full disk could not catch up to the deletes.
        readings.update_disk_limit(node, used, limit);
        readings.record(node, Resource::Disk, ResourceUsage { used, limit: usable, is_near });
        drop(readings);
        if !pacing::is_idle() {
            last_busy = Instant::now();
        }
        if is_plentiful && last_busy.elapsed() < REUSE_WHILE_IDLE {
            node.checkpoints.reuse_files(salt);
        } else {
            is_disk_full_or_halt(node.checkpoints.release_spare_room());
        }
        if event_flow.is_heavy(node.events.appended_bytes(), Instant::now()) && is_plentiful {
            node.events.reuse_files();
        } else {
            is_disk_full_or_halt(node.events.release_spare_room());
        }
    });
}

/// The disk limit, or less if the file system would reach its reserve first.
fn usable_disk(used: u64, limit: u64, free: FreeSpace) -> u64 {
    limit.min(used.saturating_add(free.bytes.saturating_sub(free.reserve)))
}

fn repeat_reading(mut read: impl FnMut()) {
    loop {
        read();
        sleep(if pacing::is_idle() { PAUSE_WHEN_IDLE } else { PAUSE_MIN });
    }
}

fn memory_room(used: u64, resident: u64, exempt: u64, limit: u64, machine: u64) -> MemoryRoom {
    let ceiling = i64::try_from(limit / 100 * AT_LIMIT_ENTER).unwrap_or(i64::MAX);
    MemoryRoom {
        spare: (limit / 100 * SHORT_OF_MEMORY).saturating_sub(used.saturating_sub(exempt)),
        below_limit: ceiling - used.saturating_sub(exempt) as i64,
        in_machine: (machine / 100 * MACHINE_FULL).saturating_sub(resident),
    }
}

fn is_near(used: u64, exempt: u64, limit: u64, was_near: bool) -> bool {
    used.saturating_sub(exempt)
        > limit / 100 * if was_near { NEAR_LIMIT_LEAVE } else { NEAR_LIMIT_ENTER }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_short_of_disk_once_others_have_nearly_filled_its_file_system() {
        let is_short = |bytes| {
            let free = FreeSpace { bytes, reserve: 500, lacks_inodes: false };
            let limit = usable_disk(3000, 10_000, free);
            let disk = ResourceUsage { used: 3000, limit, is_near: false };
            GaugeReadings { disk, ..GaugeReadings::default() }.is_short_of_disk()
        };
        assert!(!is_short(7000) && !is_short(2000) && is_short(1500));
    }

    #[test]
    fn what_clients_hold_does_not_bring_a_node_near_its_limit() {
        assert!(is_near(880, 0, 1000, false));
        assert!(!is_near(880, 60, 1000, false));
    }

    #[test]
    fn reserved_memory_counts_against_the_limit_but_is_free_in_the_machine() {
        let room = memory_room(900, 300, 0, 1000, 1000);
        assert_eq!(room, MemoryRoom { spare: 0, below_limit: 50, in_machine: 680 });
    }
}
