//! The worker that keeps what concerns the node as a whole: the map, the time, and whether the
//! disk is to be trusted. It tells the shards of each.

mod clock;
mod cluster_time;
mod control;
mod designation;
mod inheritance;
mod neighbours;
mod pleas;
mod slow_node;
mod speed;
mod vigil;
mod witness;
#[cfg(test)]
mod witness_model;

use std::sync::Arc;
use std::time::Duration;

use kore_control::{ClusterMap, GroupId};
use kore_model::NodeId;
use kore_partition::rare;

pub(crate) use self::clock::Clocks;
use self::cluster_time::ClusterTime;
pub(crate) use self::cluster_time::SavedTime;
use self::control::Control;
use self::inheritance::{Inheritance, expose_to};
pub(crate) use self::neighbours::Heartbeat;
use self::neighbours::Neighbours;
use self::pleas::Pleas;
use self::slow_node::{SAMPLE_PERIOD, SlowNodeDetector};
use self::speed::SpeedGauges;
use self::vigil::Vigil;
pub(crate) use self::witness::{Mark, Trust};
use crate::envelope::PeerMessage;
use crate::job::JobBody;
use crate::local_message::LocalMessage;
use crate::replica::{RAFT_TICK, Replica};
use crate::context::{Interval, Context};
use crate::wal::{Location, Record, STALE};
use crate::{NodeConfig, Corrupt, DiskState, Effect, Input, LinkEvent, WorkerStatus};

const HEARTBEAT_PERIOD: Duration = Duration::from_millis(100);

pub(crate) struct Steward {
    control: Control,
    neighbours: Neighbours,
    time: ClusterTime,
    /// The last that an earlier run left in the log.
    saved_time: Option<SavedTime>,
    pleas: Pleas,
    vigil: Vigil,
    gauges: SpeedGauges,
    slow_node: SlowNodeDetector,
    /// The newest map that we know of, until the end of the turn makes it the node's.
    next_map: Option<Arc<ClusterMap>>,
    /// Where the map and the last synced mark are in the log.
    map_at: Option<Location>,
    mark_at: Option<Location>,
    inheritance: Inheritance,
    marks: u64,
    /// The mark that is on its way to the disk, and then to our neighbours.
    marking: Option<(Location, Mark)>,
    /// For each shard, the version of the last map by which it is proven.
    proven: Vec<Option<u64>>,
    awaits_repair: bool,
    heartbeats: Interval,
    raft_ticks: Interval,
    seconds: Interval,
    reports: Interval,
    samples: Interval,
}

impl Steward {
    pub fn new(config: &NodeConfig, map: &Arc<ClusterMap>) -> Self {
        Self {
            control: Control::new(map.first()),
            neighbours: Neighbours::default(),
            time: ClusterTime::default(),
            saved_time: None,
            pleas: Pleas::default(),
            vigil: Vigil::default(),
            gauges: SpeedGauges::new(config.shards),
            slow_node: SlowNodeDetector::default(),
            next_map: Some(Arc::clone(map)),
            map_at: None,
            mark_at: None,
            inheritance: Inheritance::default(),
            marks: 0,
            marking: None,
            proven: vec![None; config.shards],
            awaits_repair: config.disk == DiskState::Damaged,
            heartbeats: Interval::default(),
            raft_ticks: Interval::default(),
            seconds: Interval::default(),
            reports: Interval::default(),
            samples: Interval::default(),
        }
    }

    pub fn replay(&mut self, record: Record, location: Location) -> Result<(), Corrupt> {
        match record {
            Record::Map(map) => (self.next_map, self.map_at) = (Some(map.into()), Some(location)),
            Record::Mark(mark) => {
                (self.inheritance.mark, self.mark_at) = (Some(mark), Some(location))
            }
            Record::Time(time) => self.saved_time = Some(time),
            record => self.control.replay(record, location)?,
        }
        Ok(())
    }

    pub fn step(&mut self, input: Input, cx: &mut Context) {
        match input {
            Input::Start => {
                let map = self.next_map.take().expect("a node starts with a map");
                self.inheritance.start(&map, cx);
                self.time =
                    ClusterTime::restore(self.saved_time, cx.state.config.boot, cx.now.instant);
                // Ahead of all that a shard writes, so no run adds to a log under another's mark.
                self.mark(cx);
                cx.state.wal.seal(cx.now.instant, cx.effects);
                self.take_up(map, cx);
            }
            Input::Tick => self.tick(cx),
            Input::Job { caller, job, deadline } => match job.work {
                JobBody::AlterCluster(proposal) => {
                    self.control.submit(caller, proposal, deadline, cx)
                }
                JobBody::Batch(_)
                | JobBody::Read(_)
                | JobBody::UnconfirmedRead(_)
                | JobBody::Term => {
                    unreachable!("these are for a shard")
                }
            },
            Input::Peer { from, envelope } => self.receive(from, envelope.body, cx),
            Input::Link { peer, link } => self.note_link(peer, link, cx),
            Input::Written { position } => {
                self.gauges.sync = cx.state.wal.backlog(cx.now.instant);
                let (chunk, _) = cx.state.wal.synced(position);
                self.with_replica(|replica| replica.synced(chunk, cx));
                if let Some((at, mark)) =
                    self.marking.take_if(|(at, _)| cx.state.wal.position(*at).is_some())
                {
                    self.mark_at = Some(at);
                    let time = self.time.report(cx.now.instant);
                    self.neighbours.beat(mark, time, self.slow_node.report(), cx);
                    if mark.proven && std::mem::take(&mut self.awaits_repair) {
                        rare!("a damaged log was repaired");
                        cx.effects.push(Effect::Repaired);
                    }
                }
            }
            Input::Read { ticket, spans, .. } => {
                self.with_replica(|replica| replica.send_old_entries(ticket, &spans));
            }
            Input::Status { caller } => {
                let replicas = self.control.replica.iter().map(|it| it.status(cx)).collect();
                let silent_peers = self.neighbours.silent(cx.now.instant);
                let slowness = self.slow_node.slowness();
                let status =
                    WorkerStatus { silent_peers, slowness, ..WorkerStatus::new(replicas, cx) };
                cx.effects.push(Effect::Status { caller, status });
            }
            Input::NearLimit(resource) => self.pleas.plead(resource, cx),
            Input::PacketLoss { ppm } => self.gauges.loss_ppm = ppm,
            Input::TrustDisk => announce(LocalMessage::Trust(Trust::Whole), cx),
            Input::AcceptClocks => {
                if let Some(heard) = self.neighbours.clocks(cx) {
                    self.time.accept(heard.walls, cx.now.instant);
                }
            }
            Input::Local(envelope) => match envelope.0 {
                LocalMessage::Proven { shard, map_version } => {
                    self.proven[shard.0 - 1] = Some(map_version)
                }
                LocalMessage::LoadReport { shard, sent, work, logged_bytes } => {
                    self.gauges.note_answer(shard, sent, work, logged_bytes, cx.now.instant);
                }
                _ => unreachable!("all other news comes from the steward"),
            },
            Input::DiskFull(_)
            | Input::AtDiskLimit(_)
            | Input::AcceptedBefore(_)
            | Input::Stopping
            | Input::LogGrew { .. } => {}
            Input::CheckpointWritten { .. }
            | Input::CheckpointRead { .. }
            | Input::CheckpointLost { .. }
            | Input::MigrateOut { .. }
            | Input::MigrateIn(_) => {
                unreachable!("the control group has no checkpoint")
            }
        }
    }

    pub fn finish(&mut self, cx: &mut Context) {
        let earlier = cx.effects.len();
        let replies = self.control.settle(cx);
        if self.control.map.version > self.newest_version(cx) {
            self.next_map = Some(Arc::new(self.control.map.clone()));
        }
        let map = self.next_map.take();
        if map.is_some() || self.map_at.is_some_and(|location| cx.wal_age(location) > STALE) {
            let record =
                Record::Map(ClusterMap::clone(map.as_ref().unwrap_or(&cx.state.map)).into());
            self.map_at = Some(cx.state.wal.append(GroupId::Control, &record));
        }
        if self.marking.is_none() && self.heartbeats.is_due(cx.now.instant, HEARTBEAT_PERIOD) {
            self.mark(cx);
        }
        cx.state.wal.seal(cx.now.instant, cx.effects);
        // After the write, so that the log has a map ahead of any entry that needs it.
        if let Some(map) = map {
            self.take_up(map, cx);
            // Whoever hears that we lead must find this map.
            cx.effects[earlier..].sort_by_key(|effect| matches!(effect, Effect::Leader { .. }));
        }
        replies.into_iter().for_each(|(caller, response)| cx.reply(caller, response));
    }

    fn receive(&mut self, from: NodeId, body: PeerMessage, cx: &mut Context) {
        self.vigil.hear(from, cx);
        match body {
            PeerMessage::Replica(message) => self.with_replica(|it| it.receive(from, message, cx)),
            PeerMessage::Heartbeat(heartbeat) => self.hear(from, *heartbeat, cx),
            PeerMessage::Map(map) if map.version > self.newest_version(cx) => {
                self.next_map = Some(map)
            }
            PeerMessage::Dropped(partition, drops) => {
                self.control.count_drops(partition, drops, cx)
            }
            PeerMessage::PressureReport(short_of) => self.pleas.hear(from, short_of, cx),
            PeerMessage::Ping => cx.send(from, GroupId::Control, PeerMessage::Pong),
            PeerMessage::Pong
            | PeerMessage::Map(_)
            | PeerMessage::Flushed(_)
            | PeerMessage::RttProbe(_)
            | PeerMessage::Elected { .. }
            | PeerMessage::Txn(_)
            | PeerMessage::Transfer(_) => {}
        }
    }

    fn hear(&mut self, from: NodeId, heartbeat: Heartbeat, cx: &mut Context) {
        self.neighbours.hear(from, heartbeat, cx);
        self.slow_node.hear(from, heartbeat.speed, heartbeat.round_trip(cx), cx.now.instant);
        if heartbeat.sent_after(cx).is_some() {
            expose_to(from, cx);
        }
        if cx.state.empty_disk_peers.contains(&from) {
            announce(LocalMessage::PeerJoined(from), cx);
        }
        let witness = heartbeat.attestor(from);
        let convinces = |testimony| self.inheritance.is_borne_out(witness, testimony, cx);
        if cx.state.trust == Trust::None && heartbeat.testimony.is_some_and(convinces) {
            rare!("a witness vouched for a disk");
            announce(LocalMessage::Trust(Trust::Witnessed), cx);
        }
    }

    fn note_link(&mut self, peer: NodeId, link: LinkEvent, cx: &mut Context) {
        let (witness, now) = (self.neighbours.witness(peer), cx.now.instant);
        match link {
            LinkEvent::Ended { incarnation: run, flushed } => {
                self.neighbours.see_end(peer, run, flushed, now)
            }
            LinkEvent::Refused { dialled } => {
                witness.see_nothing_listening(dialled, now);
                expose_to(peer, cx);
            }
            LinkEvent::Reached(incarnation) => return witness.meet(incarnation, now),
            LinkEvent::Broken(_) => return,
            LinkEvent::EmptyDisk => {
                announce(LocalMessage::EmptyDisk(peer), cx);
                expose_to(peer, cx);
            }
        }
        self.with_replica(|replica| _ = replica.lose(peer, cx));
        announce(LocalMessage::PeerDown(peer), cx);
    }

    fn tick(&mut self, cx: &mut Context) {
        self.vigil.tick(|node| self.neighbours.is_placed(node), cx);
        self.with_replica(|replica| _ = replica.urge(cx));
        if self.raft_ticks.is_due(cx.now.instant, RAFT_TICK) {
            self.with_replica(|replica| {
                replica.tick(false, cx);
                replica.hand_over(true);
            });
            self.update_time(cx);
            self.inheritance.tick(cx);
            self.release_log(cx);
            self.pleas.tick(cx);
        }
        if self.samples.is_due(cx.now.instant, SAMPLE_PERIOD) {
            self.judge_speed(cx);
        }
        if self.reports.is_due(cx.now.instant, Duration::from_secs(1)) {
            let walls = self.neighbours.clocks(cx).map(|heard| heard.walls);
            cx.effects.push(Effect::Clocks(self.time.status(walls, cx.now)));
        }
        if let Some(stamp) = cx.cluster_time()
            && self.seconds.is_due(cx.now.instant, Duration::from_secs(1))
        {
            cx.effects.push(Effect::Time { now: stamp.earliest, skipped: self.time.skipped() });
        }
    }

    fn judge_speed(&mut self, cx: &mut Context) {
        self.slow_node.sample(self.gauges.sample(cx), cx.id(), cx.now.instant);
        let ourselves = self.slow_node.slowness().map(|_| cx.id());
        let slow: Vec<_> = self.slow_node.demoted_peers().chain(ourselves).collect();
        if slow != cx.state.slow_nodes {
            cx.effects.push(Effect::SlowNodes(slow.clone()));
            announce(LocalMessage::SlowNodes(slow), cx);
        }
    }

    /// Cluster time begins with the partitions, so that it does not rest on the first node's clock.
    fn update_time(&mut self, cx: &mut Context) {
        let partitions = &cx.state.map.partitions;
        let Some(heard) = self.neighbours.clocks(cx).filter(|_| !partitions.is_empty()) else {
            return;
        };
        let may_begin = || {
            cx.state.config.disk != DiskState::Damaged
                && partitions.iter().any(|placement| placement.founders.contains(&cx.id()))
        };
        if let Some(cluster) = self.time.update(&heard, may_begin, cx.now.instant) {
            announce(LocalMessage::Clock(Clocks { cluster, walls: heard.walls }), cx);
        }
    }

    fn release_log(&mut self, cx: &mut Context) {
        let wal = &mut cx.state.wal;
        let ours = [self.map_at, self.mark_at].into_iter().flatten().map(|it| wal.position(it));
        // A record that is not yet synced leaves the one before it needed.
        if let Some(positions) = ours.collect::<Option<Vec<_>>>() {
            let control = self.control.replica.as_ref().map(Replica::needs_from);
            wal.trim(positions.into_iter().chain(control), cx.effects);
        }
    }

    fn mark(&mut self, cx: &mut Context) {
        let proven = cx.state.map.is_formed()
            && self.proven.iter().all(|version| *version == Some(cx.state.map.version))
            && self.control.replica.as_ref().is_none_or(Replica::is_proven);
        self.marks += 1;
        let (incarnation, designation) =
            (cx.state.config.incarnation, self.neighbours.designate(cx));
        let mark = Mark { incarnation, count: self.marks, proven, designation };
        // In the mark's chunk, and so kept for as long as that is.
        if let Some(time) = self.time.save(cx.state.config.boot, cx.now.instant) {
            cx.state.wal.append(GroupId::Control, &Record::Time(time));
        }
        let location = cx.state.wal.append(GroupId::Control, &Record::Mark(mark));
        self.marking = Some((location, mark));
    }

    fn take_up(&mut self, map: Arc<ClusterMap>, cx: &mut Context) {
        cx.effects.push(Effect::Map(Arc::clone(&map)));
        announce(LocalMessage::Map(map), cx);
        self.control.follow_map(cx);
        self.neighbours.follow_map(cx);
    }

    fn newest_version(&self, cx: &Context) -> u64 {
        self.next_map.as_ref().unwrap_or(&cx.state.map).version
    }

    fn with_replica(&mut self, act: impl FnOnce(&mut Replica)) {
        if let Some(replica) = &mut self.control.replica {
            act(replica);
        }
    }
}

/// Tells every worker of the node, ourselves first.
fn announce(news: LocalMessage, cx: &mut Context) {
    cx.state.learn(&news);
    cx.send_to_shards(&news);
}
