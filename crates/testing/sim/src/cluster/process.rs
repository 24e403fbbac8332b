//! One incarnation of a node. It runs each worker as if on a thread of its own, and carries out
//! their effects.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{ClusterMap, GroupId, RebuildOrder};
use kore_model::{
    ClockStatus, NodeId, PartitionId, RaftGroupId, Resource, Slowness, Term, Timestamp,
    UnsettledPart,
};
use kore_node::{
    Caller, DiskLocation, DiskState, Effect, Epoch, Incarnation, Input, LocalReplicaStatus,
    MachineId, MemoryRoom, NodeConfig, RollbackDetector, StampMemory, WalPosition, Worker,
    WorkerId, WorkerStatus,
};
use kore_storage::EventStore;
use kore_wire::{ClusterDescription, Leadership};
use tracing::{debug, info};

use super::checkpoints::Checkpointer;
use super::disk::Log;
use super::host::HostState;
use super::network::SystemConnection;
use super::planning::Planning;
use super::retention::PlannedDeletions;
use super::{Cluster, Due, HostId, Observation, events};
use crate::Time;

/// A running Kore process.
pub struct Process {
    pub node: NodeId,
    pub incarnation: Incarnation,
    pub(super) epoch: Epoch,
    pub(super) rollback: RollbackDetector,
    pub map: Arc<ClusterMap>,
    /// Its `--catch-up-rate`, which the seed chooses.
    pub transfer_bytes_per_second: u64,
    pub is_paused: bool,
    pub is_stopping: bool,
    /// Whether a `trust-disk` has yet to succeed.
    pub is_trust_unanswered: bool,
    pub clocks: ClockStatus,
    pub shares: kore_model::Shares,
    /// The last cluster time that it gave, and when.
    pub time: Option<(Timestamp, Time)>,
    pub time_origin: Option<kore_model::TimeOrigin>,
    must_accept_clocks: bool,
    pub(super) event_ages: BTreeMap<PartitionId, kore_model::EventAges>,
    pub(super) log: Log,
    pub(super) checkpointer: Checkpointer,
    pub(super) events: EventStore,
    pub(super) deletions: Option<PlannedDeletions>,
    pub(super) full_streams: BTreeSet<kore_model::StreamId>,
    pub(super) keepers: super::tier::Keepers,
    /// The system worker's connections.
    pub(super) connections: BTreeMap<NodeId, SystemConnection>,
    pub(super) planning: Planning,
    /// The metadata changes whose replies are ignored, because their senders watch the map instead.
    pub(super) unawaited: BTreeSet<Caller>,
    threads: Vec<Thread>,
    migrated: BTreeMap<GroupId, WorkerId>,
    leaders: BTreeMap<GroupId, Leadership>,
}

struct Thread {
    worker: Worker,
    inbox: Vec<Input>,
    is_waking: bool,
    stalled_until: Time,
    reserved_memory: u64,
}

impl Process {
    pub fn term_led(&self, group: GroupId) -> Option<Term> {
        let belief = self.leaders.get(&group)?;
        (belief.leader == Some(self.node)).then_some(belief.term)
    }

    /// Whether its system worker has a connection to the peer that has lost nothing.
    pub fn has_connection_to(&self, peer: NodeId) -> bool {
        self.connections.contains_key(&peer)
    }

    fn describe(&self, known_version: u64) -> ClusterDescription {
        ClusterDescription {
            cluster: self.map.cluster,
            node: self.node,
            map: (self.map.version > known_version).then(|| self.map.clone()),
            leaders: self.leaders.values().copied().collect(),
            // The workload dates its own request IDs.
            time: None,
        }
    }

    pub(super) fn worker_of(&self, group: GroupId) -> WorkerId {
        self.migrated.get(&group).copied().unwrap_or(WorkerId::of(group, self.threads.len() - 1))
    }

    pub fn workers(&self) -> impl Iterator<Item = WorkerId> + use<> {
        (0..self.threads.len()).map(WorkerId)
    }
}

impl Cluster {
    /// What the host's process would tell a client.
    pub fn describe(&self, host: HostId, known_version: u64) -> Option<ClusterDescription> {
        Some(self[host].process()?.describe(known_version))
    }

    /// As `SIGSTOP` does: clocks and sockets go on, and inputs pile up.
    pub fn pause(&mut self, host: HostId) {
        if let HostState::Running(process) = &mut self[host].state {
            info!("{host} is paused");
            process.is_paused = true;
        }
    }

    pub fn resume(&mut self, host: HostId) {
        self.restart_clocks(host);
        if let HostState::Running(process) = &mut self[host].state
            && take(&mut process.is_paused)
        {
            info!("{host} resumes");
            process.workers().for_each(|worker| self.schedule_wake(host, worker));
        }
    }

    /// Begins or ends what an upgrade does before the switch.
    pub fn prepare_quick_start(&mut self, host: HostId, is_on: bool) {
        if let HostState::Running(process) = &self[host].state {
            let workers = process.workers();
            workers.for_each(|worker| self.post(host, worker, Input::RestartsSoon(is_on)));
        }
    }

    /// As `SIGTERM` does, but it is for the caller to end the process.
    pub fn begin_stopping(&mut self, host: HostId) {
        if let HostState::Running(process) = &mut self[host].state {
            info!("{host} is told to stop");
            process.is_stopping = true;
            process.workers().for_each(|worker| self.post(host, worker, Input::Stopping));
        }
    }

    /// The last step of a planned stop. The process ends by itself once it has recorded that.
    pub fn finish_stopping(&mut self, host: HostId) {
        if let HostState::Running(process) = &mut self[host].state {
            info!("{host} halts its workers");
            process.is_stopping = true;
            self.post(host, WorkerId::SYSTEM, Input::Stop);
        }
    }

    /// One of the host's threads gets no core for a while, and the others run on.
    pub fn stall_a_worker(&mut self, host: HostId, span: Duration) {
        let until = self.now() + span;
        if let HostState::Running(process) = &mut self.hosts[host.0].state {
            let worker = self.rng.within(0..process.threads.len());
            info!("worker {worker} of {host} stalls");
            process.threads[worker].stalled_until = until;
        }
    }

    /// The process comes to its disk limit, or is below it again. The next process starts below.
    pub fn set_at_disk_limit(&mut self, host: HostId, is_at: bool) {
        if matches!(self[host].state, HostState::Running(_)) {
            let workers = self.running(host).workers();
            workers.for_each(|worker| self.post(host, worker, Input::AtDiskLimit(is_at)));
        }
    }

    /// The process reads its memory. The next process starts with no limit.
    pub fn set_memory_room(&mut self, host: HostId, room: MemoryRoom) {
        if matches!(self[host].state, HostState::Running(_)) {
            let shards = self.running(host).workers().skip(1);
            shards.for_each(|shard| self.post(host, shard, Input::MemoryRoom(room)));
        }
    }

    /// The memory that the process counts against its limit, though it is not in use.
    pub fn reserved_memory(&self, host: HostId) -> u64 {
        self[host].process().iter().flat_map(|it| &it.threads).map(|it| it.reserved_memory).sum()
    }

    /// The process comes near a limit, or clear of it. The next process starts clear.
    pub fn set_near_limit(&mut self, host: HostId, resource: Option<Resource>) {
        if matches!(self[host].state, HostState::Running(_)) {
            self.post(host, WorkerId::SYSTEM, Input::NearLimit(resource));
        }
    }

    /// What the host would tell an operator: nothing, if it has no process.
    pub fn status(&mut self, host: HostId) -> Vec<LocalReplicaStatus> {
        let replicas = self.worker_statuses(host).into_iter().flat_map(|status| status.replicas);
        replicas.map(|it| (it.group, it)).collect::<BTreeMap<_, _>>().into_values().collect()
    }

    /// Why the host's process has given up its leaders, if it has.
    pub fn slowness(&mut self, host: HostId) -> Option<Slowness> {
        self.worker_statuses(host).into_iter().find_map(|status| status.slowness)
    }

    /// The host's driver reports this of its link, to its present process.
    pub fn report_link(&mut self, host: HostId, link: kore_node::LinkReport, limit: Option<u64>) {
        self.post(host, WorkerId::SYSTEM, Input::Bulk { link, limit });
    }

    /// The host's kernel reports this share of retransmissions, to its present process.
    pub fn report_packet_loss(&mut self, host: HostId, percent: u32) {
        let loss = Input::PacketLoss { ppm: percent * 10_000, out_of_order_ppm: 0 };
        self.post(host, WorkerId::SYSTEM, loss);
    }

    pub fn worker_statuses(&mut self, host: HostId) -> Vec<WorkerStatus> {
        self.ask_workers(host, WorkerId::SYSTEM, || Input::Status { caller: Caller(0) })
    }

    /// The host's parts of the batches that depend on the `rebuilt` partitions.
    pub fn unsettled(
        &mut self,
        host: HostId,
        rebuilt: &BTreeSet<RaftGroupId>,
    ) -> Vec<UnsettledPart> {
        let input = || Input::ListUnsettled { caller: Caller(0), rebuilt: rebuilt.clone().into() };
        self.ask_workers(host, WorkerId(1), input).into_iter().flat_map(|it| it.unsettled).collect()
    }

    /// An operator has a group go on from the host's replica.
    pub fn rebuild(&mut self, host: HostId, order: RebuildOrder) {
        let worker = self.running(host).worker_of(order.group);
        self.post(host, worker, Input::Rebuild(order));
    }

    fn ask_workers(
        &mut self,
        host: HostId,
        first: WorkerId,
        input: impl Fn() -> Input,
    ) -> Vec<WorkerStatus> {
        let (now, mut effects) = (self.clocks(host), Vec::new());
        if let HostState::Running(process) = &mut self[host].state {
            for thread in &mut process.threads[first.0..] {
                thread.worker.step(now, input(), &mut effects);
            }
        }
        let status = |effect| match effect {
            Effect::Status { status, .. } => status,
            effect => panic!("asking for status did {effect:?}"),
        };
        effects.into_iter().map(status).collect()
    }

    /// An operator declares that the host's disk has forgotten nothing. It is refused if the disk has
    /// moved.
    pub fn trust_disk(&mut self, host: HostId) {
        if !self[host].location.is_some_and(|it| it.has_moved) {
            self.trust_moved_disk(host);
        }
    }

    /// The same, with the word that the disk's original is gone.
    pub fn trust_moved_disk(&mut self, host: HostId) {
        self.running(host).is_trust_unanswered = true;
        self.post(host, WorkerId::SYSTEM, Input::TrustDisk);
    }

    /// An operator declares that the wall clocks are right. The run fails if the node refuses.
    pub fn accept_clocks(&mut self, host: HostId) {
        self.ask_to_accept_clocks(host, false, true);
    }

    /// The same, if the node may refuse.
    pub fn try_to_accept_clocks(&mut self, host: HostId) {
        self.ask_to_accept_clocks(host, false, false);
    }

    /// An operator declares that they are right, and that all machines were paused.
    pub fn accept_clocks_after_pause(&mut self, host: HostId) {
        self.ask_to_accept_clocks(host, true, true);
    }

    pub(super) fn ask_to_accept_clocks(&mut self, host: HostId, after_pause: bool, must: bool) {
        self.running(host).must_accept_clocks = must;
        self.post(host, WorkerId::SYSTEM, Input::AcceptClocks { after_pause });
    }

    /// Leaves the host idle if its disk fails meanwhile.
    pub(super) fn boot(&mut self, host: HostId, if_intact: DiskState) {
        let Some((mut log, chunks)) = self.open_log(host) else { return };
        let Some((checkpointer, (files, saved_map))) = self.open_checkpoints(host) else { return };
        let (node, map) = self[host].identity.clone().expect("only a member boots");
        let random = Incarnation(self.rng.bits());
        let wall = self.clocks(host).wall;
        let last_flush = self[host].flush_records.get(&self[host].disk_id.0).copied();
        let epoch =
            self[host].epochs.begin(node, random, wall, last_flush.and_then(|it| it.series()));
        let (disk, incarnation) = (self[host].disk_id.0, epoch.incarnation);
        let machine = MachineId { names: host.0 as u64, boot: self[host].power_cuts, device: 0 };
        let location = DiskLocation::at_start(self[host].location, machine);
        self[host].location = Some(location);
        let config = NodeConfig {
            may_have_original: location.has_moved,
            is_single_node: self.shape.is_single_node(),
            id: node,
            incarnation,
            previous: self[host].epochs.previous(node),
            last_flush,
            boot: Some(self[host].boot(incarnation)),
            disk: log.state().unwrap_or(if_intact),
            shards: self.rng.pick(&[1, 1, 2, 3]),
            seed: self.rng.bits(),
            log_cache_bytes: self.shape.log_cache_bytes,
            log_bytes: self.shape.log_bytes,
            usual_log_bytes: self.shape.usual_log_bytes,
            slice_bytes: self.shape.slice_bytes,
            jobs_per_iteration: self.shape.jobs_per_iteration,
            queued_bytes: self.shape.queued_bytes,
            hot_batches_per_second: self.shape.hot_batches_per_second,
            transfer_bytes_per_second: self.rng.pick(&[100 << 10, 100 << 20]),
            transfer_window_bytes: self.shape.transfer_window_slices * self.shape.slice_bytes,
            backlog_bytes: self.shape.backlog_bytes,
            has_few_neighbours: self.shape.has_few_neighbours,
        };
        self[host].has_only_been_killed &= config.disk != DiskState::Damaged;
        log.needs = vec![0; config.shards + 1];
        debug!("{host} replays {} chunks as {config:?}", chunks.len());
        let mut effects = Vec::new();
        let mut workers = Worker::all(&config, map.clone());
        if let Some(map) = saved_map {
            workers[WorkerId::SYSTEM.0].load_map(&map).expect("the file is verified");
        }
        for (group, blocks) in files {
            let worker = &mut workers[WorkerId::of(group.into(), config.shards).0];
            let checkpoint = worker.decode_checkpoint(group, blocks.into_iter());
            worker.load(checkpoint.expect("the file is verified"), &mut effects);
        }
        let salvaged = log.salvage();
        let threads = workers.into_iter().map(|mut worker| {
            for (position, chunk) in &chunks {
                worker
                    .replay(WalPosition(*position), chunk, &mut effects)
                    .expect("the log verified the chunk");
            }
            salvaged.iter().for_each(|(follows_hole, chunk)| worker.salvage(*follows_hole, chunk));
            Thread {
                worker,
                inbox: vec![Input::Start],
                is_waking: false,
                stalled_until: Time::ZERO,
                reserved_memory: 0,
            }
        });
        let stamps = self[host].stamps.remove(&disk).unwrap_or(StampMemory::new(incarnation));
        let process = Process {
            rollback: RollbackDetector::new(incarnation, Some(self[host].generation), stamps),
            epoch,
            node,
            incarnation: config.incarnation,
            map: Arc::new(map),
            transfer_bytes_per_second: config.transfer_bytes_per_second,
            is_paused: false,
            is_stopping: false,
            is_trust_unanswered: false,
            clocks: ClockStatus::default(),
            time: None,
            time_origin: None,
            must_accept_clocks: false,
            shares: kore_model::Shares::default(),
            event_ages: BTreeMap::new(),
            log,
            checkpointer,
            events: events::open(&self[host].events_disk, &self.shape),
            deletions: None,
            full_streams: BTreeSet::new(),
            keepers: BTreeMap::new(),
            connections: BTreeMap::new(),
            planning: Planning::default(),
            unawaited: BTreeSet::new(),
            threads: threads.collect(),
            migrated: BTreeMap::new(),
            leaders: BTreeMap::new(),
        };
        let workers = process.workers();
        self[host].state = HostState::Running(Box::new(process));
        self.start_tier(host);
        self.run_effects(host, WorkerId::SYSTEM, effects);
        workers.for_each(|worker| self.schedule_wake(host, worker));
        self.schedule.after(self.shape.tick, Due::Tick(host, config.incarnation));
        if self.shape.churns {
            self.schedule.after(self.shape.tick, Due::Plan(host, config.incarnation));
        }
        // A random run on one node that may grow would otherwise stand still after its first reboot.
        if self.shape.churns
            && self.shape.settings.nodes == 1
            && self.map.control.holders().eq([node])
        {
            let has_rebooted = config.last_flush.is_none() && config.disk != DiskState::New;
            if has_rebooted && !self.has_lost_writes {
                self.trust_disk(host);
            }
        }
    }

    pub(super) fn post(&mut self, host: HostId, worker: WorkerId, input: Input) {
        if let Input::Peer { envelope, .. } = &input {
            self.save_holder_epochs(host, envelope);
        }
        self.running(host).threads[worker.0].inbox.push(input);
        self.schedule_wake(host, worker);
    }

    pub(super) fn tick(&mut self, host: HostId) {
        let period = self.shape.tick;
        let process = self.running(host);
        let (next, workers) = (Due::Tick(host, process.incarnation), process.workers());
        if !process.is_paused {
            workers.for_each(|worker| self.post(host, worker, Input::Tick));
        }
        if self.shape.migrates_partitions && self.rng.percent(20) {
            let shards = 1..self.running(host).threads.len();
            let [from, to] = [(); 2].map(|()| WorkerId(self.rng.within(shards.clone())));
            self.post(host, from, Input::MigrateOut { to, is_overloaded: true });
        }
        self.vary_free_memory(host);
        self.schedule.after(period, next);
    }

    /// A machine has no free memory for three seconds, and then plenty for one, on average.
    fn vary_free_memory(&mut self, host: HostId) {
        let now = self.now();
        let Some((full, until)) = &mut self.out_of_memory else { return };
        let spell = Duration::from_secs(if full.contains(&host) { 3 } else { 1 });
        if self.rng.within(0..spell.as_micros() as u64) < self.shape.tick.as_micros() as u64 {
            _ = full.insert(host) || full.remove(&host);
        }
        let in_machine = if full.contains(&host) && now < *until { 0 } else { u64::MAX };
        self.set_memory_room(host, MemoryRoom { in_machine, ..MemoryRoom::UNLIMITED });
    }

    /// A thread is mostly quick to wake, and now and then kept waiting for a core.
    fn schedule_wake(&mut self, host: HostId, worker: WorkerId) {
        let process = self.running(host);
        if !std::mem::replace(&mut process.threads[worker.0].is_waking, true) {
            let due = Due::Wake(host, process.incarnation, worker);
            let waits = self.rng.within(0..500) == 0 && !self.has_idle_cores;
            let micros = if waits { 1000..40_000 } else { 4..128 };
            self.schedule.after(self.rng.micros(micros), due);
        }
    }

    pub(super) fn wake(&mut self, host: HostId, worker: WorkerId) {
        let (now, mut effects) = (self.clocks(host), Vec::new());
        let (time, ticks_last) = (self.now(), self.shape.ticks_last);
        let share = if worker == WorkerId::SYSTEM { 0 } else { self.shape.mid_round_percent };
        let is_mid_round = share > 0 && self.rng.percent(share);
        let process = self.running(host);
        let thread = &mut process.threads[worker.0];
        if time < thread.stalled_until {
            let (until, due) = (thread.stalled_until, Due::Wake(host, process.incarnation, worker));
            return self.schedule.at(until, due);
        }
        thread.is_waking = false;
        if !process.is_paused {
            if ticks_last {
                let is_urgent =
                    |it: &mut Input| !matches!(it, Input::Tick | Input::MigrateOut { .. });
                for input in thread.inbox.extract_if(.., is_urgent) {
                    thread.worker.step(now, input, &mut effects);
                }
            }
            for input in thread.inbox.drain(..) {
                thread.worker.step(now, input, &mut effects);
            }
            let finish = if is_mid_round { Worker::relay } else { Worker::finish };
            finish(&mut thread.worker, now, &mut effects);
            if is_mid_round {
                self.schedule_wake(host, worker);
            }
            let heartbeats = |it: &Effect| matches!(it, Effect::Send { envelope, .. } if envelope.is_heartbeat());
            self[host].heartbeats += u64::from(effects.iter().any(heartbeats));
            self.run_effects(host, worker, effects);
        }
    }

    fn run_effects(&mut self, host: HostId, worker: WorkerId, effects: Vec<Effect>) {
        for effect in effects {
            let HostState::Running(process) = &mut self.hosts[host.0].state else { return };
            match effect {
                Effect::Reply { caller, mut response } => {
                    if !process.unawaited.remove(&caller) {
                        let own = process.epoch;
                        self[host].epochs.name_processes(own, &mut response);
                        self.observations.push_back(Observation::Replied {
                            host,
                            caller,
                            response,
                        });
                    }
                }
                Effect::Status { .. } => panic!("{host} gave its status unasked"),
                Effect::Send { to, envelope } if to == process.node => {
                    let worker = process.worker_of(envelope.group());
                    self.post(host, worker, Input::Peer { from: to, envelope });
                }
                Effect::Send { to, envelope } => self.send(host, worker, to, envelope),
                Effect::SendUnlessEventsAreMissing { to, envelope } => {
                    let (events, map) = (&process.events, &process.map);
                    if !events.misses_events(|it| map.group_of(it) == envelope.group()) {
                        self.send(host, worker, to, envelope);
                    }
                }
                // Each envelope of a run meets its own fate.
                Effect::SendRun { to, run } => {
                    let sends = run.decoded().map(|envelope| Effect::Send { to, envelope });
                    self.run_effects(host, worker, sends.collect());
                }
                Effect::SendLocal { to, envelope } => self.post(host, to, Input::Local(envelope)),
                Effect::Migrate { group: raft_group, to, migration } => {
                    // Sometimes keep the old route, so that the source shard must forward the
                    // partition's inputs.
                    if self.rng.percent(70) {
                        process.migrated.insert(raft_group.into(), to);
                    }
                    self.post(host, to, Input::MigrateIn(migration));
                }
                Effect::Forward { to, input } => self.post(host, to, *input),
                Effect::Write(chunk) => self.write(host, worker, chunk),
                Effect::Read { group, ticket, spans } => self.read(host, group, ticket, &spans),
                Effect::Trim { before } => process.log.needs[worker.0] = before.0,
                Effect::LargestRaftGroup { .. }
                | Effect::Unsaved { .. }
                | Effect::VoteNeedsRoom
                | Effect::Withhold { .. } => {}
                Effect::ReserveMemory { bytes } => {
                    process.threads[worker.0].reserved_memory = bytes
                }
                Effect::Restart { .. } => {
                    self.kill(host);
                    return self.start(host);
                }
                Effect::Checkpoint { group: raft_group, task } => {
                    self.queue(host, raft_group, task)
                }
                Effect::Events(change) => self.change_events(host, change),
                Effect::Hot(partition) => self.observations.push_back(Observation::Hot(partition)),
                Effect::Share(share, groups) => {
                    let now = self.clocks(host).instant;
                    let shares = &mut self.running(host).shares;
                    groups.into_iter().for_each(|group| shares.learn(now, group, share));
                }
                Effect::Clocks(status) => process.clocks = status,
                Effect::Compaction { from: to, progress } => {
                    let progress = process.events.hear_progress(to, progress);
                    if !progress.is_empty() {
                        self.post(host, WorkerId::SYSTEM, Input::Compaction { to, progress });
                    }
                }
                Effect::ClocksJudged { are_accepted } => {
                    assert!(
                        are_accepted || !process.must_accept_clocks,
                        "{host} refused the clocks"
                    );
                }
                Effect::SiteLease(_)
                | Effect::ShortOfMemory(..)
                | Effect::StagingRoom(..)
                | Effect::StagedBytes(_) => {}
                Effect::MapCurrent { as_of } => self.carry_out_deletions(host, as_of),
                Effect::Time { now: time, age, origin, .. } => {
                    self.running(host).time_origin = Some(origin);
                    let (now, heartbeats) = (self.now(), self[host].heartbeats);
                    self.running(host).time = Some((time, now));
                    self[host].heartbeats_without_time.get_or_insert(heartbeats);
                    self.plan_deletions(host, time, age);
                    self.check_quotas(host);
                    self.fill_holes(host);
                    self.scrub(host);
                    if self.shape.scrubs_log && self.rng.percent(20) {
                        self.scrub_log(host);
                    }
                    self.check_time(host, time, age);
                }
                Effect::Map(map) => {
                    process.map = map.clone();
                    self.compare_maps(map);
                }
                Effect::Leader { group, leader, term } => {
                    process.leaders.insert(group, Leadership { group, leader, term });
                    if leader == Some(process.node) {
                        info!("leads {group} in term {term}");
                        self.observations.push_back(Observation::Elected(host));
                    }
                }
                Effect::SlowNodes(_) | Effect::LeaderElsewhere { .. } => {}
                Effect::Links(_) | Effect::SnapshotSent(_) | Effect::SnapshotReceived(_) => {}
                Effect::Proven => {
                    self[host].has_only_been_killed = true;
                    self[host].location = self[host].location.map(DiskLocation::once_proven)
                }
                Effect::Trusted => self.running(host).is_trust_unanswered = false,
                Effect::Stopped => self.kill(host),
                Effect::MapsDiffered { version } => {
                    assert!(self.may_reuse_map_versions, "two voters' maps {version} differ")
                }
                Effect::Repaired => self.forget_damage(host),
            }
        }
    }

    fn compare_maps(&mut self, map: Arc<ClusterMap>) {
        assert_eq!(map.founders, self.map.founders, "a change has altered the first map");
        if map.predates_fence_of(&self.map) {
            return;
        }
        if map.version > self.map.version || self.map.predates_fence_of(&map) {
            for (&node, member) in &self.map.members {
                if map.members.get(&node).is_some_and(|it| it.address.is_empty()) {
                    self.last_addresses.entry(node).or_insert_with(|| member.address.clone());
                }
            }
            self.map = map.clone();
            self.observations.push_back(Observation::Mapped(map));
        } else if map.version == self.map.version && !self.may_reuse_map_versions {
            assert_eq!(map, self.map, "two maps of one version differ");
        }
    }
}
