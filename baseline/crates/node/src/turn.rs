//! What a worker's parts are lent while they act.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{ClusterMap, GroupId};
use kore_model::{Instant, NodeId, Refusal, Response};
use kore_partition::Stamp;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::envelope::Body;
use crate::notice::News;
use crate::steward::Clock;
use crate::wal::Wal;
use crate::{Caller, Config, DiskState, Effect, Envelope, Input, Notice, Now, WorkerId};

/// What a worker knows of its node and of the cluster. The steward keeps the shards' up to date.
#[derive(Debug)]
pub(crate) struct Setting {
    pub config: Config,
    pub worker: WorkerId,
    pub map: Arc<ClusterMap>,
    /// `None` until our clock has been compared with a peer's.
    pub clock: Option<Clock>,
    /// Whether the whole disk is known to have forgotten nothing.
    pub trusted: bool,
    pub disk_full: bool,
    /// Peers in whose place an empty disk has been seen.
    pub blank: BTreeSet<NodeId>,
    pub wal: Wal,
    pub rng: ChaCha8Rng,
}

pub(crate) struct Turn<'a> {
    pub now: Now,
    pub node: &'a mut Setting,
    pub effects: &'a mut Vec<Effect>,
}

/// Comes due once in each period, and drops those that it misses.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Metronome {
    next: Instant,
}

impl Setting {
    pub fn new(config: &Config, worker: WorkerId, map: Arc<ClusterMap>) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(config.seed);
        rng.set_stream(worker.0 as u64);
        Self {
            config: config.clone(),
            worker,
            map,
            clock: None,
            trusted: config.disk == DiskState::New,
            disk_full: false,
            blank: BTreeSet::new(),
            wal: Wal::default(),
            rng,
        }
    }

    pub fn learn(&mut self, news: &News) {
        match news {
            News::Map(map) => self.map = Arc::clone(map),
            News::Clock(clock) => self.clock = Some(*clock),
            News::Blank(peer) => _ = self.blank.insert(*peer),
            News::Trusted => self.trusted = true,
            News::Down(_) | News::Proven { .. } | News::Met { .. } => {}
        }
    }
}

impl Turn<'_> {
    pub fn id(&self) -> NodeId {
        self.node.config.id
    }

    pub fn stamp(&self) -> Option<Stamp> {
        self.node.clock.map(|clock| clock.stamp(self.now.instant))
    }

    pub fn is_stalled(&self) -> bool {
        self.node.wal.is_stalled(self.now.instant)
    }

    /// The nodes that should hold the group.
    pub fn replicas(&self, group: GroupId) -> &[NodeId] {
        self.node.map.placement(group).map_or(&[], |placement| &placement.replicas)
    }

    pub fn send(&mut self, to: NodeId, group: GroupId, body: Body) {
        let envelope = Envelope { group, body };
        if to == self.id() {
            let worker = WorkerId::of(group, self.node.config.shards);
            self.pass(worker, Input::Peer { from: to, envelope });
        } else if !self.node.map.is_retired(to) {
            self.effects.push(Effect::Send { to, envelope });
        }
    }

    pub fn tell(&mut self, worker: WorkerId, news: News) {
        self.pass(worker, Input::Notice(Notice(news)));
    }

    pub fn reply(&mut self, caller: Caller, response: Response) {
        self.effects.push(Effect::Reply { caller, response });
    }

    pub fn refuse(&mut self, caller: Caller, refusal: Refusal) {
        self.reply(caller, Response::Refused(refusal));
    }

    fn pass(&mut self, to: WorkerId, input: Input) {
        self.effects.push(Effect::Pass { to, input: Box::new(input) });
    }
}

impl Metronome {
    pub fn is_due(&mut self, now: Instant, period: Duration) -> bool {
        let due = now >= self.next;
        if due {
            self.next = (self.next + period).max(now + period / 2);
        }
        due
    }
}
