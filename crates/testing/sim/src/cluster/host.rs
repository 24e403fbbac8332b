//! One simulated machine, and how its process starts and ends.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use kore_control::{ClusterMap, DiskId};
use kore_model::{Instant, NodeId};
use kore_node::{
    Boot, DiskLocation, DiskState, Epoch, Epochs, FlushRecord, Incarnation, Now, StampMemory,
};
use kore_storage::MemoryDisk;
use tracing::info;

use super::clocks::{Pauses, SOUND_ERROR_MS};
use super::joining::Volume;
use super::{Cluster, HostId, Observation, Process};
use crate::wall_clock;

/// How long a sound disk takes to sync, in microseconds.
pub const SYNC_MICROS: Range<u64> = 100..2000;

/// A simulated machine, with its disks, its clock and its process.
pub struct Host {
    /// How far ahead its wall clock is.
    pub clock_error_ms: i64,
    /// Whether its kernel says that the wall clock is synchronised. That may be untrue.
    pub is_clock_synchronised: bool,
    /// Whether the kernel withdraws that word while the clock is wrong.
    pub admits_clock_errors: bool,
    pub(super) pauses: Pauses,
    pub sync_micros: Range<u64>,
    /// No flush finishes meanwhile.
    pub is_disk_hung: bool,
    /// The disk counts as full, though the log still has room.
    pub is_in_reserve: bool,
    pub disk: MemoryDisk,
    pub events_disk: MemoryDisk,
    pub(super) state: HostState,
    pub(super) disk_id: DiskId,
    /// The node's ID and first map, once the disk has joined.
    pub(super) identity: Option<(NodeId, ClusterMap)>,
    pub(super) epochs: Epochs,
    /// The processes that it has accepted on a peer's word, and has yet to shake hands with.
    pub(super) unmet: BTreeSet<Epoch>,
    pub(super) location: Option<DiskLocation>,
    /// The flush record of each disk that has run here since the machine last lost power.
    pub(super) flush_records: BTreeMap<u64, FlushRecord>,
    /// What the last process of each of those disks remembered of stamps.
    pub(super) stamps: BTreeMap<u64, StampMemory>,
    /// The hypervisor's count of resumes. One that keeps no count never changes it.
    pub generation: u64,
    pub(super) has_gone_back: bool,
    /// Whether nothing worse than kills has befallen it since it was last past probation in every group.
    pub has_only_been_killed: bool,
    pub(super) unmounted: Option<Volume>,
    /// Whether the operator takes that volume for lost, and runs `kore cluster replace`.
    pub is_taken_for_lost: bool,
    /// How many rounds of heartbeats its system workers have sent, all told.
    pub heartbeats: u64,
    /// How many of those it had sent when it first knew cluster time.
    pub(super) heartbeats_without_time: Option<u64>,
    pub(super) power_cuts: u64,
    /// No two machines share a boot ID, so a copy of a disk gets no time from another's uptime.
    pub(super) machine: u64,
}

pub(super) enum HostState {
    /// The machine is off and is not to be started. It is a spare, or it has died.
    OutOfService,
    /// The machine answers nothing at all.
    Off,
    /// The machine refuses connections.
    Idle,
    /// A process with an empty disk listens, and asks to be admitted.
    Joining {
        incarnation: Incarnation,
        disk: DiskState,
    },
    Running(Box<Process>),
}

impl Host {
    pub(super) fn new(disk_id: DiskId) -> Self {
        Self {
            clock_error_ms: 0,
            is_clock_synchronised: false,
            admits_clock_errors: false,
            pauses: Pauses::default(),
            sync_micros: SYNC_MICROS,
            is_disk_hung: false,
            is_in_reserve: false,
            disk: MemoryDisk::new(),
            events_disk: MemoryDisk::new(),
            state: HostState::Idle,
            disk_id,
            identity: None,
            epochs: Epochs::default(),
            unmet: BTreeSet::new(),
            location: None,
            flush_records: BTreeMap::new(),
            stamps: BTreeMap::new(),
            generation: 0,
            has_gone_back: false,
            has_only_been_killed: false,
            unmounted: None,
            is_taken_for_lost: false,
            heartbeats: 0,
            heartbeats_without_time: None,
            power_cuts: 0,
            machine: disk_id.0,
        }
    }

    pub fn process(&self) -> Option<&Process> {
        if let HostState::Running(process) = &self.state { Some(process) } else { None }
    }

    pub(super) fn boot(&self, incarnation: Incarnation) -> Boot {
        Boot {
            id: self.machine.wrapping_add(self.power_cuts),
            uptime: Duration::ZERO,
            at: monotonic_origin(incarnation),
        }
    }

    pub fn has_power(&self) -> bool {
        !matches!(self.state, HostState::OutOfService | HostState::Off)
    }

    pub fn is_out_of_service(&self) -> bool {
        matches!(self.state, HostState::OutOfService)
    }

    pub fn has_unmounted_volume(&self) -> bool {
        self.unmounted.is_some()
    }

    pub fn node(&self) -> Option<NodeId> {
        self.identity.as_ref().map(|(node, _)| *node)
    }

    pub fn incarnation(&self) -> Option<Incarnation> {
        match &self.state {
            HostState::OutOfService | HostState::Off | HostState::Idle => None,
            HostState::Joining { incarnation, .. } => Some(*incarnation),
            HostState::Running(process) => Some(process.incarnation),
        }
    }
}

impl Cluster {
    pub fn set_clock(&mut self, host: HostId, error_ms: i64) {
        self[host].clock_error_ms = error_ms;
    }

    /// Resumes a host as if its virtual machine had been paused for `span`, so that neither of its
    /// clocks has moved.
    pub fn resume_machine(&mut self, host: HostId, span: Duration) {
        self[host].pauses.total += span;
        self[host].clock_error_ms -= span.as_millis() as i64;
        self.resume(host);
    }

    /// Resumes a host that has been given a snapshot of its memory, which breaks its connections.
    pub(crate) fn resume_snapshot(&mut self, host: HostId) {
        self[host].has_gone_back = true;
        self.running(host).connections.clear();
        self.resume(host);
    }

    /// Whether every host has synced cluster time to its disk. Until then the clocks are believed.
    pub fn has_saved_time(&self) -> bool {
        let has_saved =
            |it: &Host| it.heartbeats_without_time.is_some_and(|then| it.heartbeats > then + 1);
        self.hosts().all(|host| has_saved(&self[host]))
    }

    /// Powers the host up and starts its process, unless it has one.
    pub fn start(&mut self, host: HostId) {
        if self[host].incarnation().is_none() && !self[host].is_out_of_service() {
            info!("{host} starts");
            let is_afresh = !self[host].has_power() || self[host].identity.is_none();
            self[host].state = HostState::Idle;
            self.note_power(is_afresh.then_some(host));
            // The lifetimes from before an earlier gap may still be unconfirmed, and this process
            // has not measured the time since its log's last entry.
            self.note_return(host, is_afresh || !self.last_gap.is_zero());
            match self[host].identity {
                Some(_) => self.boot(host, DiskState::Intact),
                None => self.begin_joining(host),
            }
        }
    }

    /// As `kill -9` does: the kernel keeps what was written, and closes the sockets.
    pub fn kill(&mut self, host: HostId) {
        if self[host].has_power() {
            info!("{host} is killed");
            self.stop(host, HostState::Idle);
            self[host].disk.resume();
        }
    }

    /// Nobody is told, and whatever was not synced may be lost or torn.
    pub fn cut_power(&mut self, host: HostId) {
        if !self[host].is_out_of_service() {
            info!("{host} loses power");
            self.stop(host, HostState::Off);
            self[host].power_cuts += 1;
            self.note_power(None);
            self[host].flush_records.clear();
            self[host].has_only_been_killed = false;
            self[host].stamps.clear();
            let seed = self.rng.bits();
            self[host].disk.crash(seed);
            self[host].events_disk.crash(seed);
        }
    }

    pub fn take_out_of_service(&mut self, host: HostId) {
        self.cut_power(host);
        info!("{host} is taken out of service");
        self[host].state = HostState::OutOfService;
    }

    /// It comes back with whatever its disk holds.
    pub fn put_in_service(&mut self, host: HostId) {
        info!("{host} is put in service");
        self[host].state = HostState::Off;
        self.start(host);
    }

    /// Empties and sets aside each host whose node has been removed. One whose node was replaced is
    /// started again, empty, since its volume had hidden the replacement's directory.
    pub fn clear_away_retired(&mut self) {
        for host in (0..self.hosts.len()).map(HostId) {
            if let Some(node) = self[host].node().filter(|&node| self.map.is_retired(node)) {
                self.wipe_disk(host);
                match self.map.is_replaced(node) && host != self.clone_host() {
                    true => self.start(host),
                    false => self.take_out_of_service(host),
                }
            }
        }
    }

    fn stop(&mut self, host: HostId, after: HostState) {
        self.restart_clocks(host);
        if let HostState::Running(mut process) = std::mem::replace(&mut self[host].state, after) {
            let disk = self[host].disk_id.0;
            self[host].stamps.insert(disk, process.rollback.memory().clone());
            self.interrupt_flush(host, &mut process.log);
            self.interrupt_task(host, &process);
            self.close_connections(host, &process);
            self.observations.push_back(Observation::Stopped(host));
        }
    }

    pub(crate) fn clocks(&self, host: HostId) -> Now {
        let Host { clock_error_ms, is_clock_synchronised, admits_clock_errors, .. } = self[host];
        let origin = self[host].incarnation().map(monotonic_origin).unwrap_or_default();
        let is_known_wrong = admits_clock_errors && clock_error_ms.abs() > SOUND_ERROR_MS;
        Now {
            instant: origin + (self.uptime(host) - Instant(0)),
            wall: wall_clock(self.clock_time(host)).moved(clock_error_ms),
            is_synchronised: is_clock_synchronised && !is_known_wrong,
        }
    }
}

/// What a run's monotonic clock would have shown when the simulation began.
fn monotonic_origin(incarnation: Incarnation) -> Instant {
    // The incarnations of one series differ only in their low bits.
    Instant(incarnation.0.reverse_bits() >> 30)
}
