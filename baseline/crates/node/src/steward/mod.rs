//! The worker that keeps what concerns the node as a whole: the map, the time, and whether the
//! disk is to be trusted. It tells the shards of each.

mod clock;
mod control;
mod neighbours;
mod witness;

use std::sync::Arc;
use std::time::Duration;

use kore_control::{ClusterMap, GroupId};
use kore_model::{Instant, NodeId};
use kore_partition::rare;

pub(crate) use self::clock::Clock;
use self::control::Control;
pub(crate) use self::neighbours::Heartbeat;
use self::neighbours::Neighbours;
pub(crate) use self::witness::Mark;
use self::witness::{EXPOSURE, Testimony};
use crate::envelope::Body;
use crate::job::Work;
use crate::notice::News;
use crate::replica::{RAFT_TICK, Replica};
use crate::turn::{Metronome, Turn};
use crate::wal::{Chunk, Location, Record};
use crate::{Config, Corrupt, DiskState, Effect, Input, Link, Status, WorkerId};

const HEARTBEAT_PERIOD: Duration = Duration::from_millis(100);

pub(crate) struct Steward {
    control: Control,
    neighbours: Neighbours,
    /// The newest map that we know of, until the end of the turn makes it the node's.
    next_map: Option<Arc<ClusterMap>>,
    started: Instant,
    /// The last mark that an earlier run left on the disk.
    inherited: Option<Mark>,
    marks: u64,
    /// The mark that is on its way to the disk, and then to our neighbours.
    marking: Option<(Chunk, Mark)>,
    /// For each shard, the version of the last map by which it is proven.
    proven: Vec<Option<u64>>,
    awaits_repair: bool,
    heartbeats: Metronome,
    raft_ticks: Metronome,
}

impl Steward {
    pub fn new(config: &Config, map: &Arc<ClusterMap>) -> Self {
        Self {
            control: Control::new(map.first()),
            neighbours: Neighbours::default(),
            next_map: Some(Arc::clone(map)),
            started: Instant::default(),
            inherited: None,
            marks: 0,
            marking: None,
            proven: vec![None; config.shards],
            awaits_repair: config.disk == DiskState::Damaged,
            heartbeats: Metronome::default(),
            raft_ticks: Metronome::default(),
        }
    }

    pub fn replay(&mut self, record: Record, location: Location) -> Result<(), Corrupt> {
        match record {
            Record::Map(map) => self.next_map = Some(map.into()),
            Record::Mark(mark) => self.inherited = Some(mark),
            record => self.control.replay(record, location)?,
        }
        Ok(())
    }

    pub fn step(&mut self, input: Input, turn: &mut Turn) {
        let now = turn.now.instant;
        match input {
            Input::Start => {
                self.started = now;
                let map = self.next_map.take().expect("a node starts with a map");
                self.take_up(map, turn);
            }
            Input::Tick => self.tick(turn),
            Input::Job { caller, job, deadline } => match job.work {
                Work::Amend(proposal) => self.control.submit(caller, proposal, deadline, turn),
                Work::Batch { .. } | Work::Read(_) => unreachable!("these are for a shard"),
            },
            Input::Peer { from, envelope } => self.receive(from, envelope.body, turn),
            Input::Link { peer, link } => self.note_link(peer, link, turn),
            Input::Written { position } => {
                let (chunk, _) = turn.node.wal.synced(position);
                self.with_replica(|replica| replica.synced(chunk, turn));
                if let Some((_, mark)) = self.marking.take_if(|(ours, _)| *ours == chunk) {
                    self.neighbours.beat(mark, turn);
                    if mark.proven && std::mem::take(&mut self.awaits_repair) {
                        rare!("a damaged log was repaired");
                        turn.effects.push(Effect::Repaired);
                    }
                }
            }
            Input::Read { ticket, spans, .. } => {
                self.with_replica(|replica| replica.send_old_entries(ticket, &spans));
            }
            Input::Status { caller } => {
                let replicas = self.control.replica.iter().map(|it| it.status(turn)).collect();
                turn.effects.push(Effect::Status { caller, status: Status { replicas } });
            }
            Input::TrustDisk => announce(News::Trusted, turn),
            Input::Notice(notice) => match notice.0 {
                News::Proven { shard, map_version } => self.proven[shard.0 - 1] = Some(map_version),
                News::Met { peer, incarnation } => {
                    self.neighbours.witness(peer).meet(incarnation, now);
                }
                _ => unreachable!("all other news comes from the steward"),
            },
            Input::DiskFull(_) => {}
        }
    }

    pub fn finish(&mut self, turn: &mut Turn) {
        let replies = self.control.settle(turn);
        if self.control.map.version > self.newest_version(turn) {
            self.next_map = Some(Arc::new(self.control.map.clone()));
        }
        let map = self.next_map.take();
        if let Some(map) = &map {
            turn.node.wal.append(GroupId::Control, &Record::Map(ClusterMap::clone(map).into()));
        }
        if self.marking.is_none() && self.heartbeats.is_due(turn.now.instant, HEARTBEAT_PERIOD) {
            self.mark(turn);
        }
        turn.node.wal.seal(turn.now.instant, turn.effects);
        // After the write, so that the log has a map ahead of any entry that needs it.
        if let Some(map) = map {
            self.take_up(map, turn);
        }
        replies.into_iter().for_each(|(caller, response)| turn.reply(caller, response));
    }

    fn receive(&mut self, from: NodeId, body: Body, turn: &mut Turn) {
        match body {
            Body::Replica(message) => self.with_replica(|it| it.receive(from, message, turn)),
            Body::Heartbeat(heartbeat) => {
                self.neighbours.hear(from, heartbeat, turn);
                if heartbeat.testimony.is_some_and(|testimony| self.convinces(testimony, turn)) {
                    rare!("a witness vouched for a disk");
                    announce(News::Trusted, turn);
                }
            }
            Body::Map(map) if map.version > self.newest_version(turn) => self.next_map = Some(map),
            Body::Map(_) | Body::Commit(_) => {}
        }
    }

    fn convinces(&self, testimony: Testimony, turn: &Turn) -> bool {
        let config = &turn.node.config;
        !turn.node.trusted
            && config.disk == DiskState::Intact
            && testimony.to == config.incarnation
            && turn.now.instant - self.started >= EXPOSURE
            && self.inherited.is_some_and(|mark| mark.reaches(testimony.mark))
    }

    fn note_link(&mut self, peer: NodeId, link: Link, turn: &mut Turn) {
        let (witness, now) = (self.neighbours.witness(peer), turn.now.instant);
        match link {
            Link::Ended(incarnation) => witness.see_end(incarnation, now),
            Link::Refused => witness.see_nothing_listening(now),
            Link::Reached(incarnation) => return witness.meet(incarnation, now),
            Link::Broken(_) => return,
            Link::Blank => announce(News::Blank(peer), turn),
        }
        self.with_replica(|replica| _ = replica.lose(peer, turn));
        announce(News::Down(peer), turn);
    }

    fn tick(&mut self, turn: &mut Turn) {
        if self.raft_ticks.is_due(turn.now.instant, RAFT_TICK) {
            self.with_replica(|replica| replica.tick(false, turn));
            if let Some(clock) = self.neighbours.clock(turn) {
                announce(News::Clock(clock), turn);
            }
        }
    }

    fn mark(&mut self, turn: &mut Turn) {
        let proven = turn.node.map.is_formed()
            && self.proven.iter().all(|version| *version == Some(turn.node.map.version))
            && self.control.replica.as_ref().is_none_or(Replica::is_proven);
        self.marks += 1;
        let mark = Mark { incarnation: turn.node.config.incarnation, count: self.marks, proven };
        let location = turn.node.wal.append(GroupId::Control, &Record::Mark(mark));
        self.marking = Some((location.chunk, mark));
    }

    fn take_up(&mut self, map: Arc<ClusterMap>, turn: &mut Turn) {
        turn.effects.push(Effect::Map(Arc::clone(&map)));
        announce(News::Map(map), turn);
        self.control.follow_map(turn);
        self.neighbours.follow_map(turn);
    }

    fn newest_version(&self, turn: &Turn) -> u64 {
        self.next_map.as_ref().unwrap_or(&turn.node.map).version
    }

    fn with_replica(&mut self, act: impl FnOnce(&mut Replica)) {
        if let Some(replica) = &mut self.control.replica {
            act(replica);
        }
    }
}

/// Tells every worker of the node, ourselves first.
fn announce(news: News, turn: &mut Turn) {
    turn.node.learn(&news);
    (1..=turn.node.config.shards).for_each(|shard| turn.tell(WorkerId(shard), news.clone()));
}
