//! Readers that leaders send to relays, with the real placement, plan and rings, and the real stores.
//!
//! The sockets are modelled: a feed's page takes a while, and is lost with its connection. A relay and a
//! feed's replica each ask the leader as the server does, with a linearizable read.
//!
//! A reader must get exactly the events that were published, in order, and none that the epoch which it was
//! confirmed in has lost. The readers go on through a recovery.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use kore_fanout::{
    Candidates, Confirmation, FeedStep, ReaderPlacement, RedirectReason, RelayCandidate, RelayPlan,
    RelayedReader, RingId, RingPage, RingRead, Rings,
};
use kore_model::{
    Event, EventLogId, Instant, NodeId, Offset, Response, StreamPartition, Term, Timestamp,
};
use kore_node::{Caller, Incarnation, Job, LinkReport, epoch_of_term};
use kore_records::Record;
use kore_storage::ReadMiss;
use kore_wire::Page;
use tracing::debug;

use super::{OpenJob, World, WorldEvent};
use crate::oracle::{Judgement, Violation, require};
use crate::rng::SimRng;
use crate::{HostId, Time};

const READERS: usize = 8;
const PERIOD: Duration = Duration::from_millis(10);
/// How long a node waits for the leader's answer, and a feed for its replica.
const TIMEOUT: Duration = Duration::from_millis(300);
/// So small that rings drop pages and pause their feeds.
const RING_BYTES: usize = 4 << 10;

type DatedValue = (Timestamp, Option<Bytes>);

/// The readers, and what each process holds for them.
pub(crate) struct Relays {
    rng: SimRng,
    next: Time,
    readers: Vec<Reader>,
    nodes: BTreeMap<HostId, RelayNode>,
    /// The questions to leaders, each with the end that it was answered.
    answers: BTreeMap<Caller, Option<Offset>>,
    /// The latest epoch that was known to have each record as a feed read it, by its log, offset and value.
    epochs: BTreeMap<(EventLogId, Offset, Option<Bytes>), u64>,
    /// Each event that any replica has published at an offset, in any epoch.
    published: BTreeMap<(EventLogId, Offset), BTreeSet<DatedValue>>,
    /// Whether readers are no longer replaced.
    is_finishing: bool,
}

struct Reader {
    log: EventLogId,
    next: Offset,
    stalled_until: Time,
    at: Server,
}

enum Server {
    Leader,
    Arriving(HostId, Question),
    Relay {
        host: HostId,
        incarnation: Incarnation,
        reader: RelayedReader,
        epoch: u64,
        leader: NodeId,
    },
}

#[derive(Clone, Copy)]
struct Question {
    caller: Caller,
    leader: (HostId, NodeId),
    epoch: u64,
    deadline: Time,
}

struct RelayNode {
    incarnation: Incarnation,
    placement: ReaderPlacement,
    rings: Rings,
    feeds: BTreeMap<RingId, Feed>,
}

struct Feed {
    log: EventLogId,
    leader: NodeId,
    connections: usize,
    connection: Option<Connection>,
}

struct Connection {
    source: HostId,
    incarnation: Incarnation,
    /// The replica's own question, until it has caught up.
    question: Option<Question>,
    /// The latest epoch whose name its store has borne since then.
    epoch_borne: u64,
    cursor: Offset,
    in_flight: Option<RingPage>,
    deadline: Time,
}

impl World {
    pub fn add_relayed_readers(&mut self, seed: u64) {
        let (readers, nodes, answers, epochs, published) = Default::default();
        let (rng, next) = (SimRng::new(seed.rotate_left(20) ^ 13), Time::ZERO);
        self.relays = Some(Box::new(Relays {
            rng,
            next,
            readers,
            nodes,
            answers,
            epochs,
            published,
            is_finishing: false,
        }));
    }

    /// Call it when the cluster is at rest, and has lost no writes.
    pub(crate) fn check_relayed_readers_catch_up(&mut self) -> Judgement {
        self.relays.iter_mut().for_each(|it| it.is_finishing = true);
        let ends: BTreeMap<_, _> = self.ends().collect();
        self.expect("the relays' readers catch up", |world| {
            let end =
                |log: EventLogId| ends.get(&(log.stream, log.partition)).copied().unwrap_or(0);
            world.relays.iter().flat_map(|it| &it.readers).all(|it| it.next.0 >= end(it.log))
        })?;
        self.relays.iter_mut().for_each(|it| it.is_finishing = false);
        Ok(())
    }

    pub(super) fn step_relays(&mut self) -> Judgement {
        let Some(mut relays) = self.relays.take() else { return Ok(()) };
        let judgement = relays.act(self);
        self.relays = Some(relays);
        judgement
    }

    /// The host's process, if it can run and exchange packets with the other host's.
    fn reachable(&self, from: HostId, host: HostId) -> Option<Incarnation> {
        let process = self.cluster[host].process().filter(|it| !it.is_paused)?;
        self.cluster.network.joins(from.into(), host.into()).then_some(process.incarnation)
    }

    fn epoch_led(&self, host: HostId, log: EventLogId) -> Option<u64> {
        let process = self.cluster[host].process()?;
        process.term_led(process.map.group_of(log.partition)).map(epoch_of_term)
    }

    fn epoch_stored(&self, host: HostId, log: EventLogId) -> Option<u64> {
        Some(epoch_of_term(Term(self.cluster.events_of(host)?.first_term(log.partition))))
    }

    /// Whether the epoch's history has this very record. A store that has adopted that epoch bears an earlier
    /// one's name again while it takes the last entries from before the gap.
    ///
    /// The leader's copy may have expired, or gone to the tier. If no other event has ever had that offset,
    /// it is enough that the leader is past it.
    fn leader_has(&self, epoch: u64, log: EventLogId, record: &Record, has_no_rival: bool) -> bool {
        let is_in_epoch = |&host: &HostId| {
            [self.epoch_led(host, log), self.epoch_stored(host, log)] == [Some(epoch); 2]
        };
        let page = |host| {
            self.cluster
                .events_of(host)?
                .read(log.stream, log.partition, record.offset, 1)
                .ok()?
                .ok()
        };
        let leaders = || self.cluster.leaders_of(log.partition).into_iter().filter(is_in_epoch);
        let mut stores = leaders().filter_map(|host| self.cluster.events_of(host));
        let pages = leaders().filter_map(page);
        let mut records =
            pages.flat_map(|it| kore_records::decode(it.record_batches.concat().into()));
        (has_no_rival && stores.any(|it| it.end(log.stream, log.partition) > record.offset))
            || records.any(|it| it.is_ok_and(|it| it == *record))
    }

    fn knows_stream(&self, host: HostId, log: EventLogId) -> bool {
        let process = self.cluster[host].process();
        process.is_some_and(|it| it.map.catalog.streams.values().any(|it| it.id == log.stream))
    }
}

impl Relays {
    pub(super) fn note_published(
        &mut self,
        log: EventLogId,
        first: Offset,
        time: Timestamp,
        events: &[Event],
    ) {
        for (offset, event) in (first.0..).map(Offset).zip(events) {
            self.published.entry((log, offset)).or_default().insert((time, event.value.clone()));
        }
    }

    fn act(&mut self, world: &mut World) -> Judgement {
        for event in &world.step_events {
            if let WorldEvent::AsideAnswered(caller, Response::Offset(end)) = event {
                self.answers.entry(*caller).and_modify(|it| *it = Some(*end));
            }
        }
        if world.now() < self.next {
            return Ok(());
        }
        self.next = world.now() + PERIOD;
        self.nodes.retain(|&host, it| world.cluster[host].incarnation() == Some(it.incarnation));
        self.replace_readers(world);
        for host in world.cluster.hosts() {
            if world.reachable(host, host).is_some() {
                self.run_feeds(world, host);
            }
        }
        let mut readers = std::mem::take(&mut self.readers);
        for reader in &mut readers {
            if self.rng.percent(1) && !self.is_finishing {
                reader.stalled_until = world.now() + self.rng.millis(10..1000);
            } else if world.now() >= reader.stalled_until {
                self.step_reader(world, reader)?;
            }
        }
        self.readers = readers;
        Ok(())
    }

    /// A new reader usually joins another, a little ahead of it or behind.
    fn replace_readers(&mut self, world: &World) {
        let map = world.cluster.map();
        self.readers.retain(|it| map.catalog.streams.values().any(|to| to.id == it.log.stream));
        if self.is_finishing {
            return;
        } else if self.readers.len() == READERS && self.rng.percent(3) {
            self.readers.swap_remove(self.rng.within(0..READERS));
        }
        let others: Vec<_> = self.readers.iter().map(|it| (it.log, it.next.0)).collect();
        let logs =
            world.ends().map(|((stream, partition), end)| (EventLogId { stream, partition }, end));
        let among =
            if self.rng.percent(70) && !others.is_empty() { others } else { logs.collect() };
        if self.readers.len() < READERS
            && let Some((log, near)) = self.rng.pick_if_any(&among)
        {
            let next = Offset((near + 3).saturating_sub(self.rng.within(0..30)));
            self.readers.push(Reader { log, next, stalled_until: Time::ZERO, at: Server::Leader });
        }
    }

    fn node(&mut self, world: &World, host: HostId) -> Option<(&mut RelayNode, Instant)> {
        let incarnation = world.reachable(host, host)?;
        let node = self.nodes.entry(host).or_insert_with(|| RelayNode {
            incarnation,
            placement: ReaderPlacement::default(),
            rings: Rings::new(RING_BYTES),
            feeds: BTreeMap::new(),
        });
        Some((node, world.cluster.clocks(host).instant))
    }

    fn step_reader(&mut self, world: &mut World, reader: &mut Reader) -> Judgement {
        let (log, from) = (reader.log, reader.next);
        let at = match std::mem::replace(&mut reader.at, Server::Leader) {
            Server::Leader => self.read_at_leader(world, reader),
            Server::Arriving(host, question) => match self.answer(world, host, log, question) {
                None => {
                    (world.now() < question.deadline).then_some(Server::Arriving(host, question))
                }
                Some(_) => self.node(world, host).and_then(|(node, now)| {
                    let Question { epoch, leader: (_, leader), .. } = question;
                    let confirmation = Confirmation { epoch, deleted_before: Offset(0) };
                    let reader = RelayedReader::admit(log, from, confirmation, now)?;
                    Some(Server::Relay {
                        host,
                        incarnation: node.incarnation,
                        reader,
                        epoch,
                        leader,
                    })
                }),
            },
            Server::Relay { host, incarnation, reader: mut relayed, epoch, leader } => {
                let node = self.node(world, host).filter(|it| it.0.incarnation == incarnation);
                let Some((node, now)) = node.filter(|_| world.knows_stream(host, log)) else {
                    debug!(target: "rare", "a reader lost its relay");
                    return Ok(());
                };
                match node.rings.read(&mut relayed, now) {
                    RingRead::Page(first, page) => {
                        self.deliver(world, reader, epoch, first, page)?
                    }
                    RingRead::Wait => {}
                    RingRead::Feed(ring) => {
                        node.feeds
                            .insert(ring, Feed { log, leader, connections: 0, connection: None });
                    }
                    RingRead::Leave => return Ok(()),
                }
                Some(Server::Relay { host, incarnation, reader: relayed, epoch, leader })
            }
        };
        reader.at = at.unwrap_or(Server::Leader);
        Ok(())
    }

    /// The leader gives a page, and names a relay if the placement does, by links that are made up.
    fn read_at_leader(&mut self, world: &mut World, reader: &mut Reader) -> Option<Server> {
        let log = reader.log;
        let host = *world.cluster.leaders_of(log.partition).first()?;
        match self.read(world, host, log, reader.next) {
            Ok(page) => reader.next = page.next,
            Err(ReadMiss::Dropped { first }) => reader.next = first,
            // The server would ask a peer.
            Err(ReadMiss::Missing) => reader.next.0 += 1,
        }
        let process = world.cluster[host].process()?;
        let plan = RelayPlan::new(&process.map, log.partition, process.node);
        let link = |sent_kb_per_second| LinkReport { sent_kb_per_second, is_full: false };
        let relays = plan.relays().iter().map(|&node| {
            let source = plan.sources(node).next().expect("the leader is one");
            RelayCandidate { node, link: link(self.rng.within(0..60_000)), source }
        });
        let candidates = Candidates { followers: Vec::new(), relays: relays.collect() };
        let (node, now) = self.node(world, host)?;
        let relay =
            node.placement.place(RedirectReason::Hot, 1_000_000, link(50_000), &candidates, now)?;
        let relay = world.cluster.host_of(relay);
        Some(Server::Arriving(relay, self.ask(world, relay, log)?))
    }

    fn deliver(
        &self,
        world: &World,
        reader: &mut Reader,
        epoch: u64,
        from: Offset,
        RingPage { first, next, end, batches }: RingPage,
    ) -> Judgement {
        let (log, due) = (reader.log, std::mem::replace(&mut reader.next, next));
        require!(
            from == due && (first..next).contains(&due),
            "a relay gave {first}..{next} of {log:?} from {from}, and {due} was due"
        );
        let page =
            Page { partition: StreamPartition(0), first, next, end, batches }.rest_from(from);
        for record in page.records() {
            let record =
                record.map_err(|why| Violation(format!("a relay's page of {log:?}: {why}")))?;
            let offset = record.offset;
            require!(
                world.cluster.has_lost_writes
                    || world.has_published((log.stream, log.partition), &record),
                "a relay gave another event at {offset} of {log:?}"
            );
            let read_in = self.epochs.get(&(log, offset, record.event.value));
            require!(
                read_in >= Some(&epoch),
                "a reader of epoch {epoch} got {offset} of {log:?} from epoch {read_in:?}"
            );
        }
        debug!(target: "rare", "a relay gave a reader events");
        if epoch > 0 {
            debug!(target: "rare", "a relay gave a reader events after a recovery");
        }
        Ok(())
    }

    fn run_feeds(&mut self, world: &mut World, host: HostId) {
        let Some(mut node) = self.nodes.remove(&host) else { return };
        let now = world.cluster.clocks(host).instant;
        node.feeds.retain(|&ring, feed| {
            let from = match node.rings.feed_step(ring, now) {
                FeedStep::Read(from) => from,
                FeedStep::Pause => return true,
                FeedStep::Close => return false,
            };
            let Some(connection) = &mut feed.connection else {
                feed.connection = self.connect(world, host, feed, from);
                return true;
            };
            if world.reachable(host, connection.source) != Some(connection.incarnation)
                || world.now() > connection.deadline
            {
                debug!(target: "rare", "a feed left its replica");
                feed.connection = None;
            } else if self.pump(world, feed.log, connection).is_err() {
                debug!(target: "rare", "retention passed a feed");
                node.rings.fail(ring);
            } else if let Some(page) = connection.in_flight.take_if(|_| self.rng.percent(60))
                && !node.rings.append(ring, page, now)
            {
                feed.connection = None;
            }
            true
        });
        self.nodes.insert(host, node);
    }

    fn connect(
        &mut self,
        world: &mut World,
        host: HostId,
        feed: &mut Feed,
        from: Offset,
    ) -> Option<Connection> {
        let process = world.cluster[host].process()?;
        let plan = RelayPlan::new(&process.map, feed.log.partition, feed.leader);
        let sources: Vec<_> = plan.sources(process.node).collect();
        let source = world.cluster.reached(host, sources[feed.connections % sources.len()]);
        feed.connections += 1;
        let incarnation = world.reachable(host, source)?;
        let (question, deadline) =
            (Some(self.ask(world, source, feed.log)?), world.now() + TIMEOUT);
        // Now and then a replica is wrong about where to begin, which the ring must notice.
        let cursor = Offset(from.0 + u64::from(self.rng.percent(3)));
        Some(Connection {
            source,
            incarnation,
            question,
            epoch_borne: 0,
            cursor,
            in_flight: None,
            deadline,
        })
    }

    /// The replica's side of a feed. It fails if the events have been dropped.
    fn pump(
        &mut self,
        world: &World,
        log: EventLogId,
        connection: &mut Connection,
    ) -> Result<(), ()> {
        let Connection { source, question, epoch_borne, cursor, in_flight, deadline, .. } =
            connection;
        let Some(epoch) = world.epoch_stored(*source, log) else { return Ok(()) };
        question.take_if(|it| {
            let stored =
                world.cluster.events_of(*source).map(|it| it.end(log.stream, log.partition));
            self.answer(world, *source, log, *it).is_some_and(|end| Some(end) <= stored)
                && it.epoch == epoch
        });
        if question.is_none() {
            *epoch_borne = epoch.max(*epoch_borne);
        }
        if question.is_some() || in_flight.is_some() || !world.knows_stream(*source, log) {
            return Ok(());
        }
        match self.read(world, *source, log, *cursor) {
            Ok(page) if page.next > page.first => {
                for record in kore_records::decode(page.batches.clone()).flatten() {
                    let only = (record.time, record.event.value.clone());
                    let has_no_rival = self
                        .published
                        .get(&(log, record.offset))
                        .is_some_and(|it| it.iter().eq([&only]));
                    let is_kept = *epoch_borne > epoch
                        && world.leader_has(*epoch_borne, log, &record, has_no_rival);
                    let epoch = if is_kept { *epoch_borne } else { epoch };
                    let latest =
                        self.epochs.entry((log, record.offset, record.event.value)).or_default();
                    *latest = epoch.max(*latest);
                }
                (*cursor, *deadline) = (page.next, world.now() + 2 * TIMEOUT);
                *in_flight = Some(page);
            }
            Err(ReadMiss::Dropped { .. }) => return Err(()),
            Ok(_) | Err(ReadMiss::Missing) => {}
        }
        Ok(())
    }

    fn read(
        &mut self,
        world: &World,
        host: HostId,
        log: EventLogId,
        first: Offset,
    ) -> Result<RingPage, ReadMiss> {
        let store = world.cluster.events_of(host).expect("it runs");
        let fetched = store.read(log.stream, log.partition, first, self.rng.within(1..2000));
        let fetched = fetched.expect("damage makes a hole");
        if fetched.is_err()
            && let Some((batches, next)) =
                world.cluster.tier_page(host, (log.stream, log.partition), first, 2000)
        {
            return Ok(RingPage { first, next, end: next, batches });
        }
        let fetched = fetched?;
        let batches = fetched.record_batches.concat().into();
        Ok(RingPage { first, next: fetched.next, end: fetched.end, batches })
    }

    /// Asks any host that believes it leads where the log ends.
    fn ask(&mut self, world: &mut World, from: HostId, log: EventLogId) -> Option<Question> {
        let host = self.rng.pick_if_any(&world.cluster.leaders_of(log.partition))?;
        world.reachable(from, host).filter(|_| world.knows_stream(host, log))?;
        let (epoch, process) = (world.epoch_led(host, log)?, world.cluster[host].process()?);
        let (leader, job) = ((host, process.node), Job::published_end(process.map.layout(), log));
        let caller = world.cluster.submit(host, job, TIMEOUT);
        world.jobs.insert(caller, OpenJob { is_aside: true, ..OpenJob::at(host) });
        self.answers.insert(caller, None);
        Some(Question { caller, leader, epoch, deadline: world.now() + TIMEOUT })
    }

    fn answer(
        &self,
        world: &World,
        to: HostId,
        log: EventLogId,
        question: Question,
    ) -> Option<Offset> {
        let Question { caller, leader: (host, _), epoch, .. } = question;
        world.reachable(to, host).filter(|_| world.epoch_led(host, log) == Some(epoch))?;
        self.answers[&caller]
    }
}
