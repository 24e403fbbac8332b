//! The system worker, which handles what concerns the node as a whole and tells the shards of it:
//!
//! - The cluster map, and the node's replica of the control group (`control`), and the
//!   changes that bring other nodes' maps up to date (`map_log`), and whether its own is
//!   (`map_check`).
//! - Heartbeats between nodes (`neighbours`), and what they show: a peer that has stopped
//!   (`failure_detector`), that this node is slow (`slow_node`), or that it has too much to do
//!   (`overload`).
//! - Cluster time (`clock`), and which nodes are near a limit (`pressure`).
//! - Whether the node's disk holds all that its last incarnation acted on (`previous_incarnation`
//!   and `mark`), or an operator says so (`trust`).

mod clock;
mod control;
mod failure_detector;
mod links;
mod map_check;
mod map_log;
mod neighbours;
mod overload;
mod pressure;
mod previous_incarnation;
mod site_lease;
mod slow_node;
mod speed;
mod trust;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kore_control::{ClusterMap, GroupId};
use kore_model::{Instant, NodeId};
use kore_partition::rare;

use self::clock::NodeClock;
use self::control::ControlReplica;
use self::failure_detector::FailureDetector;
use self::links::LinkMonitor;
use self::map_check::MapCheck;
use self::map_log::MapLog;
use self::neighbours::Neighbours;
use self::overload::LeaderShedder;
use self::pressure::PressureReports;
use self::previous_incarnation::PreviousIncarnation;
use self::site_lease::SiteLeases;
use self::slow_node::{SAMPLE_PERIOD, SlowNodeDetector};
use self::speed::SpeedGauges;
use self::trust::TrustCommand;
use crate::context::{Context, Interval};
use crate::envelope::PeerMessage;
use crate::job::JobBody;
use crate::local_message::LocalMessage;
use crate::message::{LinkReport, NodeHeartbeat};
use crate::record::{MarkScope, WalMark};
use crate::replica::{RAFT_TICK, RaftGroup};
use crate::state::{gained_groups, returned_groups};
use crate::stored::{decode_map, encode_map};
use crate::wal::{WalLocation, WalRecord};
use crate::{Corrupt, DiskState, Effect, Input, LocalEnvelope, NodeConfig, WorkerStatus};

const HEARTBEAT_PERIOD: Duration = Duration::from_millis(100);
/// A node that has just started does not rebuild the control group for this long. Members that its
/// map does not name may be about to send it a newer one.
const MAP_WAIT: Duration = Duration::from_secs(5);

/// A mark is renewed early once this fraction of the log's budget follows it, and this many bytes.
const MARK_AGE_MAX: f64 = 0.125;
const MARK_BYTES_MIN: u64 = 2 << 20;

/// The worker that runs the control group, node heartbeats and cluster time. A node has one.
pub(crate) struct SystemWorker {
    node: NodeId,
    control: ControlReplica,
    map_check: MapCheck,
    /// What the node, and what this worker, had written to the WAL when we last kept up with it.
    kept_up_at: (u64, u64),
    site_leases: SiteLeases,
    /// For each shard.
    backup_log_bytes: Vec<usize>,
    map_log: MapLog,
    neighbours: Neighbours,
    clock: NodeClock,
    pressure: PressureReports,
    failure_detector: FailureDetector,
    gauges: SpeedGauges,
    slow_node: SlowNodeDetector,
    shedder: LeaderShedder,
    links: LinkMonitor,
    /// A newer map than the node's. It is installed at the end of the iteration.
    next_map: Option<Arc<ClusterMap>>,
    salvaged_map: Option<Arc<ClusterMap>>,
    checkpointed_map: Option<Arc<ClusterMap>>,
    /// Where the map and the last synced mark are in the WAL.
    map_at: Option<WalLocation>,
    mark_at: Option<WalLocation>,
    /// Where the map was when that mark was written, and when the latest was. Replay needs that map to
    /// tell which groups the node has gained since the mark.
    synced_mark_map_at: Option<WalLocation>,
    latest_mark_map_at: Option<WalLocation>,
    /// The size of the last map that this process wrote.
    map_bytes: usize,
    previous: PreviousIncarnation,
    /// How many marks this incarnation has written.
    marks: u64,
    /// The mark that is being synced. Heartbeats carry it to our neighbours once it is.
    unsynced_mark: Option<(WalLocation, WalMark)>,
    /// For each shard, the version of the last map by which all its replicas are past probation.
    proven: Vec<Option<u64>>,
    /// The groups whose replicas have yet to end their probation, each with its count of moves when
    /// the node was given it.
    on_probation: BTreeMap<GroupId, u32>,
    /// Whether all replicas have been past probation at once.
    was_proven: bool,
    /// Whether such a mark has been synced. Until then, the next process would be on probation again.
    has_saved_proof: bool,
    trust: TrustCommand,
    /// The groups in which the disk was complete at the start, and that the node has held ever since.
    complete: BTreeSet<GroupId>,
    /// Whether the WAL was found damaged, and peers have yet to make up for what it lost.
    awaits_repair: bool,
    heartbeats: Interval,
    raft_ticks: Interval,
    samples: Interval,
    /// Set once the node is stopping: how many shards have yet to halt.
    running_shards: Option<usize>,
    started: Instant,
}

impl SystemWorker {
    pub fn new(config: &NodeConfig, map: &Arc<ClusterMap>) -> Self {
        Self {
            node: config.id,
            control: ControlReplica::new(map.first()),
            map_check: MapCheck::default(),
            kept_up_at: (0, 0),
            site_leases: SiteLeases::default(),
            backup_log_bytes: vec![0; config.shards],
            map_log: MapLog::default(),
            neighbours: Neighbours::default(),
            clock: NodeClock::default(),
            pressure: PressureReports::default(),
            failure_detector: FailureDetector::default(),
            gauges: SpeedGauges::new(config.shards),
            slow_node: SlowNodeDetector::default(),
            shedder: LeaderShedder::default(),
            links: LinkMonitor::default(),
            next_map: Some(Arc::clone(map)),
            map_at: None,
            salvaged_map: None,
            checkpointed_map: None,
            mark_at: None,
            synced_mark_map_at: None,
            latest_mark_map_at: None,
            map_bytes: 0,
            previous: PreviousIncarnation::default(),
            marks: 0,
            unsynced_mark: None,
            proven: vec![None; config.shards],
            on_probation: BTreeMap::new(),
            was_proven: false,
            has_saved_proof: false,
            trust: TrustCommand::default(),
            complete: BTreeSet::new(),
            awaits_repair: config.disk == DiskState::Damaged,
            heartbeats: Interval::default(),
            raft_ticks: Interval::default(),
            samples: Interval::default(),
            running_shards: None,
            started: Instant::default(),
        }
    }

    pub fn load_map(&mut self, map: ClusterMap) {
        self.checkpointed_map = Some(map.into());
    }

    /// Takes one of the control group's or the node's own records from before the restart.
    pub fn replay(&mut self, record: WalRecord, location: WalLocation) -> Result<(), Corrupt> {
        match record {
            WalRecord::Map(map) => self.replay_map(decode_map(&map)?, location),
            WalRecord::FrozenMap(map) => self.replay_map((*map).into(), location),
            WalRecord::Mark(mark) => {
                self.previous.replay_mark(mark);
                (self.mark_at, self.synced_mark_map_at) = (Some(location), self.map_at);
            }
            WalRecord::MarkScope(scope) => self.previous.replay_scope(*scope),
            WalRecord::Clock(_)
            | WalRecord::Companions(_)
            | WalRecord::CompanionsMet(_)
            | WalRecord::WallOffset(_)
            | WalRecord::TimeOrigin(_)
            | WalRecord::Time(_)
            | WalRecord::Leaps(_)
            | WalRecord::TimeStanding(_)
            | WalRecord::Pause(_) => self.clock.replay(&record),
            WalRecord::Stop(_) => {}
            record => self.control.replay(record, location)?,
        }
        Ok(())
    }

    fn replay_map(&mut self, map: ClusterMap, location: WalLocation) {
        let old = self.next_map.as_ref().expect("a node starts with a map");
        self.previous.replay_map(self.node, old, &map);
        (self.next_map, self.map_at) = (Some(map.into()), Some(location))
    }

    /// Takes a record from beyond the damage in the WAL. A map is good wherever it is found.
    pub fn salvage(&mut self, record: WalRecord, holes: usize) {
        match record {
            WalRecord::Map(map) => {
                self.salvaged_map = decode_map(&map).ok().map(Arc::new).or(self.salvaged_map.take())
            }
            WalRecord::FrozenMap(map) => self.salvaged_map = Some(Arc::new((*map).into())),
            record => self.control.salvage.add(record, holes),
        }
    }

    /// See [`crate::Worker::replayed_members`].
    pub fn replayed_members(&self) -> usize {
        let logged = Some(Arc::new(self.control.map_at_end_of_replay()));
        let maps = [&logged, &self.next_map, &self.salvaged_map, &self.checkpointed_map];
        let newest = maps.into_iter().flatten().max_by_key(|it| it.version);
        newest.expect("one has just been made").nodes().count()
    }

    pub fn step(&mut self, input: Input, cx: &mut Context) {
        if self.running_shards.is_some() && !matches!(input, Input::Status { .. }) {
            return self.step_halted(input, cx);
        }
        match input {
            Input::Stop => {
                cx.send_to_shards(&LocalMessage::Halt);
                self.running_shards = Some(cx.state.config.shards);
            }
            Input::Start => {
                self.started = cx.now.instant;
                let replayed = self.next_map.take().expect("a node starts with a map");
                // By an older map than their checkpoints', the shards would discard the Raft groups
                // that have come since, and ours may be the last copies.
                let found = [self.salvaged_map.take(), self.checkpointed_map.take()];
                let newer = found.into_iter().flatten().max_by_key(|it| it.version);
                let newer = newer.filter(|it| it.version > replayed.version);
                let map = newer.clone().unwrap_or_else(|| Arc::clone(&replayed));
                // With no map in its WAL, a node has only the one with which it joined.
                if cx.state.config.disk == DiskState::Damaged || self.map_at.is_none() {
                    announce(LocalMessage::MapInDoubt, cx);
                }
                let mut previous = std::mem::take(&mut self.previous);
                previous.replay_map(self.node, &replayed, &map);
                let evidence = previous.judge(&cx.state.config, &replayed, cx.state.wal.end());
                self.complete.clone_from(&evidence.complete);
                announce(LocalMessage::DiskEvidence(evidence.into()), cx);
                self.on_probation = gained_groups(cx.id(), None, &map).collect();
                self.complete.retain(|group| self.on_probation.contains_key(group));
                self.clock.start(cx);
                // Write a mark before any shard writes, so that no incarnation adds to a WAL whose
                // last mark is another's.
                self.write_mark(&map, cx);
                if newer.is_some() {
                    self.write_map(&map, cx);
                }
                cx.state.wal.close_chunk(cx.now.instant, cx.effects);
                self.install_map(map, cx);
            }
            Input::Tick => self.tick(cx),
            Input::Job { caller, job, deadline } => match job.body {
                JobBody::AlterCluster(proposal) => {
                    self.control.submit(caller, proposal, deadline, &mut self.map_check, cx)
                }
                JobBody::Batch(_)
                | JobBody::Read(_)
                | JobBody::UnconfirmedRead(_)
                | JobBody::FollowerPage(..)
                | JobBody::Term
                | JobBody::Cut(_)
                | JobBody::Snapshot(_) => {
                    unreachable!("these are for a shard")
                }
            },
            Input::Peer { from, envelope } => self.receive(from, envelope.body, cx),
            Input::Link { peer, .. } => self.note_link(peer, cx),
            // A burst of writes could fill the log between two ticks.
            Input::LogGrew { .. } => self.keep_up_with_log(cx),
            Input::Written { position } => {
                self.gauges.sync = cx.state.wal.oldest_unsynced_wait(cx.now.instant);
                let (chunk, _) = cx.state.wal.synced(position, cx.now.instant);
                self.with_raft_group(|replica| replica.synced(chunk, cx));
                if let Some((at, mark)) =
                    self.unsynced_mark.take_if(|(at, _)| cx.state.wal.position(*at).is_some())
                {
                    (self.mark_at, self.synced_mark_map_at) = (Some(at), self.latest_mark_map_at);
                    self.send_heartbeats(mark, cx);
                    self.neighbours.send_maps(&self.map_log, cx);
                    if mark.proven && !std::mem::replace(&mut self.has_saved_proof, true) {
                        cx.effects.push(Effect::Proven);
                    }
                    if mark.proven && std::mem::take(&mut self.awaits_repair) {
                        rare!("a damaged log was repaired");
                        cx.effects.push(Effect::Repaired);
                    }
                    if self.trust.note_synced(mark) {
                        cx.effects.push(Effect::Trusted);
                    }
                }
            }
            Input::Read { ticket, spans, .. } => {
                self.with_raft_group(|replica| replica.send_old_entries(ticket, &spans));
            }
            Input::Status { caller } => {
                let replicas = self.control.replica.iter().map(|it| it.status(cx)).collect();
                let silent_peers = self.neighbours.silent(cx.now.instant);
                let slowness = self.slow_node.slowness();
                let is_synced = self.map_at.is_none_or(|at| cx.state.wal.position(at).is_some());
                let synced_map_version = is_synced.then_some(cx.state.map.version);
                let status = WorkerStatus {
                    silent_peers,
                    slowness,
                    synced_map_version,
                    ..cx.status(replicas)
                };
                cx.effects.push(Effect::Status { caller, status });
            }
            Input::GrantSiteLease { as_of, grantor } => {
                let map = cx.state.map.clone();
                self.site_leases.watch_clocks(cx.now, None);
                self.site_leases.grant(&grantor, as_of.min(cx.now.instant), &map.standby);
                self.announce_site_lease(&map, cx);
            }
            Input::CheckMap { asked } => self.map_check.ask(asked, cx),
            Input::Compaction { to, progress } => {
                cx.send(to, GroupId::Control, PeerMessage::Compaction(progress))
            }
            Input::NearLimit(resource) => self.pressure.broadcast(resource, cx),
            Input::StagingRoom(room) => self.pressure.set_staging_room(room, cx),
            Input::FullStreams(streams) => self.pressure.set_full_streams(streams, cx),
            Input::AtDiskLimit(_) => self.pressure.repeat(cx),
            Input::PacketLoss { ppm, out_of_order_ppm } => {
                (self.gauges.loss_ppm, self.gauges.out_of_order_ppm) = (ppm, out_of_order_ppm);
            }
            Input::Bulk { link, limit } => {
                self.links.report = link;
                if limit != cx.state.health.bulk_limit {
                    announce(LocalMessage::BulkLimit(limit), cx);
                }
            }
            Input::TrustDisk => {
                self.trust.begin();
                self.announce_trust(cx);
            }
            Input::Rebuild(order)
                if self.next_map.is_none() && cx.now.instant - self.started >= MAP_WAIT =>
            {
                self.next_map = self.control.rebuild(order, cx).map(Arc::new)
            }
            // The operator's command repeats it.
            Input::Rebuild(_) | Input::Tier { .. } => {}
            Input::AcceptClocks { after_pause } => self.clock.ask_to_accept(after_pause, cx),
            Input::Local(envelope) => match envelope.0 {
                LocalMessage::Proven { shard, map_version } => {
                    self.proven[shard.0 - 1] = Some(map_version)
                }
                LocalMessage::ProbationEnded(groups) => self.note_probation_ended(&groups),
                LocalMessage::LoggedTime(logged) => self.clock.follow_log(logged),
                LocalMessage::CheckMap => self.map_check.ask_for_shards(cx),
                LocalMessage::TrustApplied => self.trust.note_shard_done(),
                LocalMessage::NoRoomFor(raft_group, until) => {
                    self.pressure.note_full_group(raft_group, until)
                }
                LocalMessage::LoadReport {
                    shard,
                    sent,
                    work,
                    logged_bytes,
                    backup_log_bytes,
                    led,
                } => {
                    self.shedder.note_led(shard, led);
                    self.backup_log_bytes[shard.0 - 1] = backup_log_bytes;
                    self.gauges.note_answer(shard, sent, work, logged_bytes, cx.now.instant);
                }
                _ => unreachable!("all other local messages come from the system worker"),
            },
            Input::DiskFull(_)
            | Input::LogLimit { .. }
            | Input::MemoryRoom(_)
            | Input::RewriteRoom(_)
            | Input::AcceptedBefore(_)
            | Input::RestartsSoon(_)
            | Input::Stopping => {}
            Input::CheckpointWritten { .. }
            | Input::CheckpointRefused { .. }
            | Input::CheckpointRead { .. }
            | Input::CheckpointLost { .. }
            | Input::MigrateOut { .. }
            | Input::ListUnsettled { .. }
            | Input::MigrateIn(_) => {
                unreachable!("the control group has no checkpoint")
            }
        }
    }

    /// Ends an iteration: applies the control group's entries, writes the WAL, and installs any new
    /// map.
    pub fn finish(&mut self, cx: &mut Context) {
        if self.running_shards.is_some() {
            return;
        }
        let earlier = cx.effects.len();
        let mut replies = self.control.process_ready(&mut self.map_log, cx);
        if self.control.map.version > self.newest_version(cx) && self.control.may_be_obeyed() {
            self.next_map = Some(Arc::new(self.control.map.clone()));
        }
        let map = self.next_map.take();
        if let Some(map) = &map {
            let is_held = |group| map.placement(group).is_some_and(|it| it.is_held_by(self.node));
            self.complete.retain(|&group| is_held(group));
            self.on_probation.retain(|&group, _| is_held(group));
            self.on_probation.extend(gained_groups(cx.id(), Some(&cx.state.map), map));
            // The mark comes before the map is installed.
            cx.state.disk.returned.extend(returned_groups(self.node, &cx.state.map, map));
        }
        if let Some(proven) = self.control.replica.as_mut().and_then(|it| it.take_proven(cx)) {
            self.note_probation_ended(&[proven]);
        }
        if map.is_some() || self.map_at.is_some_and(|at| cx.is_rewrite_due(at, self.map_bytes)) {
            self.write_map(&map.clone().unwrap_or_else(|| Arc::clone(&cx.state.map)), cx);
        }
        let has_no_room =
            cx.state.limits.is_disk_full && (self.marks == 1 || cx.state.clock.is_none());
        if (self.unsynced_mark.is_none() || has_no_room)
            && (self.heartbeats.is_due(cx.now.instant, HEARTBEAT_PERIOD) || self.mark_pins_log(cx))
        {
            match self.unsynced_mark {
                None => self.write_mark(&Arc::clone(map.as_ref().unwrap_or(&cx.state.map)), cx),
                // A node that started on a full disk must still learn the time. This mark claims nothing.
                Some(_) => {
                    self.send_heartbeats(WalMark::new(cx.state.config.incarnation, 0, false), cx)
                }
            }
        }
        cx.state.wal.close_chunk(cx.now.instant, cx.effects);
        // Install the map after the write, so that the WAL has it ahead of any entry that needs it.
        if let Some(map) = map {
            self.install_map(map, cx);
            // Move leader announcements last, so that whoever hears that we lead finds this map.
            cx.effects[earlier..].sort_by_key(|effect| matches!(effect, Effect::Leader { .. }));
        }
        self.map_check.finish(self.control.replica.as_mut(), cx);
        self.control.answer_callers(self.map_check.rounds_ended, &mut replies, cx);
        for (caller, response) in replies {
            cx.reply(caller, response);
        }
    }

    /// Advances a clean stop, and ignores all else.
    fn step_halted(&mut self, input: Input, cx: &mut Context) {
        let Some(running_shards) = &mut self.running_shards else { return };
        match input {
            Input::Written { position } => {
                let wal = &mut cx.state.wal;
                wal.synced(position, Instant::default());
                let mark = self.unsynced_mark.take_if(|(at, _)| wal.position(*at).is_some());
                if mark.is_some() && *running_shards == 0 {
                    rare!("a node recorded a clean stop");
                    cx.effects.push(Effect::Stopped);
                }
            }
            Input::Local(LocalEnvelope(LocalMessage::Halted)) => {
                *running_shards -= 1;
                if *running_shards == 0 {
                    self.write_mark(&Arc::clone(&cx.state.map), cx);
                    cx.state.wal.close_chunk(cx.now.instant, cx.effects);
                }
            }
            Input::Local(LocalEnvelope(LocalMessage::ProbationEnded(groups))) => {
                self.note_probation_ended(&groups)
            }
            Input::Local(LocalEnvelope(LocalMessage::Proven { shard, map_version })) => {
                self.proven[shard.0 - 1] = Some(map_version)
            }
            _ => {}
        }
    }

    /// A report from before the node was given the group again is of another replica.
    fn note_probation_ended(&mut self, groups: &[(GroupId, u32)]) {
        for (group, moves) in groups {
            if self.on_probation.get(group).is_some_and(|since| since <= moves) {
                self.on_probation.remove(group);
            }
        }
    }

    fn receive(&mut self, from: NodeId, body: PeerMessage, cx: &mut Context) {
        self.failure_detector.hear(from, cx);
        match body {
            PeerMessage::Replica(message) => {
                self.with_raft_group(|it| it.receive(from, message, cx))
            }
            PeerMessage::Heartbeat(heartbeat) => self.receive_heartbeat(from, *heartbeat, cx),
            PeerMessage::Map(map) if map.version > self.newest_version(cx) => {
                if map.predates_fence_of(self.next_map.as_ref().unwrap_or(&cx.state.map)) {
                    self.neighbours.note_rival(map.version)
                } else {
                    self.next_map = Some(map)
                }
            }
            PeerMessage::MapChanges(changes) => {
                let newest = self.next_map.as_ref().unwrap_or(&cx.state.map);
                if let Some(map) = self.map_log.replay(newest, *changes) {
                    self.next_map = Some(Arc::new(map));
                }
            }
            PeerMessage::MapQuestion(question) => self.map_check.hear_question(from, question, cx),
            PeerMessage::MapAnswer { question, version } => {
                self.map_check.hear_answer(question, version, cx)
            }
            PeerMessage::Compaction(progress) => {
                cx.effects.push(Effect::Compaction { from, progress })
            }
            PeerMessage::Dropped(group, drops, highest) => {
                self.control.count_drops(group, drops, highest, cx)
            }
            PeerMessage::NumberingQuestion(group, highest) => {
                self.control.answer_numbering(from, group, highest, cx)
            }
            PeerMessage::Tear(group, tear) => self.control.record_tear(group, tear, cx),
            PeerMessage::PressureReport(pressure) => self.pressure.hear(from, pressure, cx),
            PeerMessage::Ping => cx.send(from, GroupId::Control, PeerMessage::Pong),
            PeerMessage::Pong => self.neighbours.note_pong(from, cx.now.instant),
            PeerMessage::Map(_)
            | PeerMessage::Padding(_)
            | PeerMessage::Stamp(_)
            | PeerMessage::Elected { .. }
            | PeerMessage::Share(..)
            | PeerMessage::RowsQuestion(_)
            | PeerMessage::RowsAnswer(_)
            | PeerMessage::NumberingAnswer(_)
            | PeerMessage::AttestationQuestion(_)
            | PeerMessage::Attestation(_)
            | PeerMessage::Recount(..)
            | PeerMessage::Txn(_)
            | PeerMessage::Transfer(_) => {}
        }
    }

    fn send_heartbeats(&mut self, mark: WalMark, cx: &mut Context) {
        let speed = self.links.add_to(self.slow_node.report());
        let digest = self.map_log.digest();
        self.neighbours.send_heartbeats(mark, self.clock.report(cx), speed, digest, cx);
    }

    fn receive_heartbeat(&mut self, from: NodeId, heartbeat: NodeHeartbeat, cx: &mut Context) {
        self.neighbours.hear(from, heartbeat, cx);
        self.neighbours.compare_maps(&heartbeat, self.map_log.digest(), cx);
        self.slow_node.hear(from, heartbeat.speed, heartbeat.round_trip(cx), cx.now.instant);
        self.links.hear(from, heartbeat.speed, heartbeat.round_trip(cx), cx.now.instant);
        if !cx.state.disk.met.contains(&from) {
            announce(LocalMessage::Met(from), cx);
        }
    }

    /// Reports a peer that seems to be down, so that its groups elect other leaders at once.
    fn note_link(&mut self, peer: NodeId, cx: &mut Context) {
        self.with_raft_group(|replica| _ = replica.note_peer_down(peer, cx));
        announce(LocalMessage::PeerDown(peer), cx);
    }

    fn tick(&mut self, cx: &mut Context) {
        self.kept_up_at = (cx.state.wal.total_bytes(), cx.state.wal.written());
        self.links.tick(cx.now.instant);
        self.failure_detector.tick(|node| self.neighbours.is_placed(node), cx);
        self.with_raft_group(|replica| _ = replica.tick_fast_election(cx));
        self.map_log.relay(self.control.replica.as_ref().is_some_and(RaftGroup::is_leader), cx);
        if self.raft_ticks.is_due(cx.now.instant, RAFT_TICK) {
            self.with_raft_group(|replica| {
                replica.tick(false, cx);
                replica.advance_leader_transfer(true);
            });
            let (heard, map) = (self.neighbours.clocks(cx), cx.state.map.clone());
            // The shards must hear what a pause leaves of the lease before they hear the time.
            self.site_leases.watch_clocks(cx.now, heard.as_ref().zip(cx.state.clock.as_ref()));
            self.announce_site_lease(&map, cx);
            self.clock.update(heard, cx);
            self.confirm_map(cx);
            self.check_map_for_lone_replicas(cx);
            self.trust.tick();
            self.announce_trust(cx);
            self.neighbours.spread_map(cx);
            if let Some(version) = self.neighbours.rival_version() {
                self.control.supersede(version, cx);
            }
            self.release_log(cx);
            self.pressure.tick(cx);
            self.neighbours.ping_if_unanswered(cx);
            let is_unreachable = self.neighbours.is_unreachable(cx.now.instant);
            if is_unreachable != cx.state.health.is_unreachable {
                announce(LocalMessage::Unreachable(is_unreachable), cx);
            }
        }
        if self.samples.is_due(cx.now.instant, SAMPLE_PERIOD) {
            self.sample_speed(cx);
            let readings = self.links.read(cx.now.instant);
            let in_use = readings.neighbours.iter().filter(|it| it.1 != LinkReport::default());
            if !in_use.clone().eq(cx.state.health.links.iter()) {
                announce(LocalMessage::Links(in_use.copied().collect()), cx);
            }
            cx.effects.push(Effect::Links(readings.into()));
            let kept = self.backup_log_bytes.iter().sum();
            if kept != cx.state.backup_log_bytes {
                announce(LocalMessage::BackupLogBytes(kept), cx);
            }
        }
    }

    /// Gives the slow-node detector a sample, and announces any change in which nodes are demoted,
    /// in the round trip, or in the time of a sync.
    fn sample_speed(&mut self, cx: &mut Context) {
        self.slow_node.sample(self.gauges.sample(cx), cx.id(), cx.now.instant);
        let ourselves = self.slow_node.slowness().map(|_| cx.id());
        let slow: Vec<_> = self.slow_node.demoted_peers().chain(ourselves).collect();
        if slow != cx.state.health.slow_nodes {
            cx.effects.push(Effect::SlowNodes(slow.clone()));
            announce(LocalMessage::SlowNodes(slow), cx);
        }
        if let Some((shard, group)) =
            self.shedder.choose(self.slow_node.must_shed(), cx.now.instant)
        {
            cx.send_local(shard, LocalMessage::ShedLeader(group));
        }
        let is_overloaded = self.shedder.is_overloaded(cx.now.instant);
        if is_overloaded != cx.state.health.is_overloaded {
            announce(LocalMessage::Overloaded(is_overloaded), cx);
        }
        let round_trip = self.slow_node.report().round_trip();
        let round_trip = Duration::from_millis(round_trip.as_millis() as u64);
        if round_trip != cx.state.health.round_trip {
            announce(LocalMessage::RoundTrip(round_trip), cx);
        }
        let quorum_sync = self.slow_node.quorum_sync();
        if quorum_sync != cx.state.health.quorum_sync {
            announce(LocalMessage::QuorumSync(quorum_sync), cx);
        }
    }

    fn announce_site_lease(&self, map: &ClusterMap, cx: &mut Context) {
        let ends = self.site_leases.end(&map.standby);
        if map.standby.exists && ends != cx.state.site_lease_ends {
            announce(LocalMessage::SiteLease(ends), cx);
            cx.effects.push(Effect::SiteLease(ends));
        }
    }

    fn announce_trust(&mut self, cx: &mut Context) {
        if self.trust.announce(self.neighbours.has_newer_map(cx), cx.state.config.shards) {
            announce(LocalMessage::TrustDisk, cx);
        }
    }

    /// Whether a burst has left the last mark so far behind that the next cannot wait for its period.
    fn mark_pins_log(&self, cx: &Context) -> bool {
        let is_old = |at| cx.wal_age(at) > MARK_AGE_MAX && cx.state.wal.age(at) > MARK_BYTES_MIN;
        self.unsynced_mark.is_none() && self.mark_at.is_some_and(is_old)
    }

    /// Lets the driver trim the WAL up to the oldest record that this worker needs.
    fn release_log(&mut self, cx: &mut Context) {
        let wal = &mut cx.state.wal;
        let ours = [self.map_at, self.mark_at, self.synced_mark_map_at];
        let ours = ours.into_iter().flatten().map(|it| wal.position(it));
        // While a record is unsynced, its previous copy is still needed.
        if let Some(positions) = ours.collect::<Option<Vec<_>>>() {
            let control = self.control.replica.as_ref().map(RaftGroup::needs_from);
            wal.trim(positions.into_iter().chain(control), cx.effects);
        }
    }

    /// Releases the WAL between two ticks, if its growth is mostly the shards'. Releasing may write a map
    /// again, so in a small log our own writes would call for each other without end.
    fn keep_up_with_log(&mut self, cx: &mut Context) {
        let (all, ours) = (cx.state.wal.total_bytes(), cx.state.wal.written());
        if all - self.kept_up_at.0 > 2 * (ours - self.kept_up_at.1) {
            self.kept_up_at = (all, ours);
            self.control.replica.iter_mut().for_each(|replica| replica.release_log_early(cx));
            self.release_log(cx);
        }
    }

    /// Whether every replica that the map gives the node is past probation.
    fn is_proven(&self, map: &ClusterMap) -> bool {
        map.is_formed()
            && self.proven.iter().all(|version| *version == Some(map.version))
            && self.control.replica.as_ref().is_none_or(RaftGroup::is_proven)
    }

    /// What the next incarnation must know of the replicas that are on probation. A disk that was
    /// complete stays so, because this process promises nothing that it has not synced.
    fn mark_scope(&self, cx: &Context) -> MarkScope {
        let is_inherited =
            |group: &GroupId| self.complete.contains(group) && !cx.state.disk.is_old();
        let incomplete = self.on_probation.keys().copied().filter(|it| !is_inherited(it)).collect();
        let returned = cx.state.disk.returned.iter().copied();
        let returned = returned.filter(|it| self.on_probation.contains_key(it)).collect();
        let caught_up =
            self.on_probation.keys().copied().filter(|it| !cx.state.disk.is_old_in(*it));
        let is_old = cx.state.disk.is_old() && !self.was_proven;
        let caught_up = caught_up.filter(|_| is_old).collect();
        MarkScope { caught_up, returned, incomplete, is_old, inherited: None }
    }

    /// Writes the next mark, which speaks for `map`, the last in the WAL. The heartbeats go out when
    /// it is synced.
    fn write_mark(&mut self, map: &ClusterMap, cx: &mut Context) {
        self.marks += 1;
        let mark = WalMark::new(cx.state.config.incarnation, self.marks, self.is_proven(map));
        self.was_proven |= mark.proven;
        if !(mark.proven && self.on_probation.is_empty()) {
            let scope = WalRecord::MarkScope(self.mark_scope(cx).into());
            cx.state.wal.append(GroupId::Control, &scope);
        }
        // The time goes in the same chunk as the mark, so it is kept for as long as the mark is.
        self.clock.save(cx);
        let location = cx.state.wal.append(GroupId::Control, &WalRecord::Mark(mark));
        (self.unsynced_mark, self.latest_mark_map_at) = (Some((location, mark)), self.map_at);
        if !self.control.replica.as_ref().is_some_and(RaftGroup::delays_trust) {
            self.trust.note_written(mark);
        }
    }

    fn write_map(&mut self, map: &ClusterMap, cx: &mut Context) {
        let encoded = encode_map(map);
        self.map_bytes = encoded.len();
        let record = WalRecord::Map(encoded.into());
        self.map_at = Some(cx.state.wal.append(GroupId::Control, &record));
    }

    /// Tells the shards once the map is known not to be one that damage has left us with. They may
    /// then discard what it does not place here. A replica of the control group ends its probation
    /// only with a map as new as its peers'.
    fn confirm_map(&self, cx: &mut Context) {
        if cx.state.disk.may_have_lost_map
            && (self.neighbours.confirms_map(cx.state.map.version)
                || self.control.replica.as_ref().is_some_and(RaftGroup::is_proven))
        {
            announce(LocalMessage::MapConfirmed, cx);
        }
    }

    fn check_map_for_lone_replicas(&mut self, cx: &mut Context) {
        if !cx.state.disk.is_map_checked
            && self.on_probation.keys().any(|&it| cx.peers(it).is_empty())
        {
            self.map_check.ask(cx.now.instant, cx);
        }
    }

    fn install_map(&mut self, map: Arc<ClusterMap>, cx: &mut Context) {
        self.announce_site_lease(&map, cx);
        self.map_log.follow_map(&map);
        cx.effects.push(Effect::Map(Arc::clone(&map)));
        announce(LocalMessage::Map(map), cx);
        self.control.follow_map(cx);
        self.neighbours.follow_map(cx);
    }

    fn newest_version(&self, cx: &Context) -> u64 {
        self.next_map.as_ref().unwrap_or(&cx.state.map).version
    }

    fn with_raft_group(&mut self, act: impl FnOnce(&mut RaftGroup)) {
        if let Some(replica) = &mut self.control.replica {
            act(replica);
        }
    }
}

/// Gives a message to every worker of the node, this one first.
fn announce(message: LocalMessage, cx: &mut Context) {
    cx.state.learn(&message);
    cx.send_to_shards(&message);
}
