//! A worker that hosts some of the node's partitions.

mod entry;
mod host;
mod reads;
mod routes;
mod tenure;

use std::collections::BTreeMap;

use kore_control::GroupId;
use kore_model::{NodeId, PartitionId, Refusal};
use kore_partition::Partition;

use self::host::{Arrival, Host};
use self::routes::Routes;
use crate::envelope::Body;
use crate::notice::News;
use crate::replica::{Log, RAFT_TICK};
use crate::turn::{Metronome, Setting, Turn};
use crate::wal::{Location, Record};
use crate::{Corrupt, Effect, Envelope, Input, Status, WorkerId};

#[derive(Default)]
pub(crate) struct Shard {
    hosts: BTreeMap<PartitionId, Box<Host>>,
    /// Read from the write-ahead log, and waiting for a map that places them here.
    replayed: BTreeMap<PartitionId, (Partition, Log)>,
    /// The hosts that this turn has touched.
    stirred: Vec<PartitionId>,
    routes: Routes,
    raft_ticks: Metronome,
    /// The version of a map by which we have yet to tell the steward that all is proven.
    unreported: Option<u64>,
}

impl Shard {
    pub fn replay(
        &mut self,
        group: GroupId,
        record: Record,
        location: Location,
        node: &Setting,
        effects: &mut Vec<Effect>,
    ) -> Result<(), Corrupt> {
        let id = group.partition().expect("a shard replays only partitions");
        let (partition, log) = self.replayed.entry(id).or_insert_with(|| empty(id, node));
        for entry in log.replay(record, location)? {
            entry::apply(&entry, partition, effects, |_, _| {})?;
        }
        Ok(())
    }

    pub fn step(&mut self, input: Input, turn: &mut Turn) {
        match input {
            Input::Tick => self.tick(turn),
            Input::Job { caller, job, deadline } => {
                let group = job.group();
                let Some(host) = self.stir(group) else {
                    let leader =
                        group.partition().and_then(|id| self.routes.choose(id, false, turn));
                    let leader = leader.filter(|leader| *leader != turn.id());
                    let partition = group.partition();
                    return turn.refuse(caller, Refusal::NotLeader { partition, leader });
                };
                host.admit(Arrival::Job { caller, work: job.work, deadline }, turn);
            }
            Input::Peer { from, envelope } => self.receive(from, envelope, turn),
            Input::Written { position } => {
                let (chunk, groups) = turn.node.wal.synced(position);
                for group in groups {
                    self.stir(group).expect("a host wrote it").replica.synced(chunk, turn);
                }
            }
            Input::Read { group, ticket, spans } => {
                self.stir(group).expect("a host asked").replica.send_old_entries(ticket, &spans);
            }
            Input::Status { caller } => {
                let replicas = self.hosts.values().map(|host| host.status(turn)).collect();
                turn.effects.push(Effect::Status { caller, status: Status { replicas } });
            }
            Input::Notice(notice) => self.hear(notice.0, turn),
            Input::Start | Input::Link { .. } | Input::DiskFull(_) | Input::TrustDisk => {}
        }
    }

    pub fn finish(&mut self, turn: &mut Turn) {
        for id in self.stirred.drain(..) {
            let host = self.hosts.get_mut(&id).expect("it was stirred");
            host.stirred = false;
            host.settle(&mut self.routes, turn);
        }
        turn.node.wal.seal(turn.now.instant, turn.effects);
        // After the write, so that the steward's next mark covers it.
        let all_proven = |_: &mut u64| self.hosts.values().all(|host| host.replica.is_proven());
        if let Some(map_version) = self.unreported.take_if(all_proven) {
            turn.tell(WorkerId::STEWARD, News::Proven { shard: turn.node.worker, map_version });
        }
    }

    fn receive(&mut self, from: NodeId, Envelope { group, body }: Envelope, turn: &mut Turn) {
        if let Body::Commit(letter) = &body {
            self.routes.confirm(letter.from, letter.author, turn.now.instant);
        }
        match (self.stir(group), body) {
            (Some(host), Body::Replica(message)) => host.replica.receive(from, message, turn),
            (Some(host), Body::Commit(letter)) => host.admit(Arrival::Letter(letter), turn),
            _ => {}
        }
    }

    fn hear(&mut self, news: News, turn: &mut Turn) {
        match news {
            News::Map(map) => {
                for id in (0..map.catalog.partitions).map(PartitionId) {
                    let ours = WorkerId::of(id.into(), turn.node.config.shards) == turn.node.worker
                        && turn.replicas(id.into()).contains(&turn.id());
                    if ours && !self.hosts.contains_key(&id) {
                        let (partition, log) =
                            self.replayed.remove(&id).unwrap_or_else(|| empty(id, turn.node));
                        self.hosts.insert(id, Box::new(Host::new(partition, log, turn)));
                        self.stir(id.into());
                    }
                }
                self.unreported = Some(map.version);
            }
            News::Down(peer) => {
                self.routes.lose(peer, turn.now.instant);
                self.visit_all(|host| host.replica.lose(peer, turn));
            }
            // The next tick stirs every host, and it acts on these then.
            News::Clock(_) | News::Blank(_) | News::Trusted => {}
            News::Proven { .. } | News::Met { .. } => unreachable!("these are for the steward"),
        }
    }

    fn tick(&mut self, turn: &mut Turn) {
        if self.raft_ticks.is_due(turn.now.instant, RAFT_TICK) {
            let budget = turn.node.config.log_cache_bytes;
            let bytes: usize = self.hosts.values().map(|host| host.replica.bytes_in_memory()).sum();
            let share = if bytes > budget { budget / self.hosts.len() } else { usize::MAX };
            self.visit_all(|host| {
                host.replica.tick(host.replica.bytes_in_memory() > share, turn);
                true
            });
        }
        self.visit_all(|host| host.tick(turn));
    }

    /// Stirs each host for which `visit` returns true.
    fn visit_all(&mut self, mut visit: impl FnMut(&mut Host) -> bool) {
        for (&id, host) in &mut self.hosts {
            if visit(host) && !std::mem::replace(&mut host.stirred, true) {
                self.stirred.push(id);
            }
        }
    }

    fn stir(&mut self, group: GroupId) -> Option<&mut Host> {
        let id = group.partition()?;
        let host = self.hosts.get_mut(&id)?;
        if !std::mem::replace(&mut host.stirred, true) {
            self.stirred.push(id);
        }
        Some(host)
    }
}

fn empty(id: PartitionId, node: &Setting) -> (Partition, Log) {
    (Partition::new(id, node.map.settings.id_window), Log::default())
}
