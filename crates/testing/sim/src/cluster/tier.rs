//! An object store, and each process's use of it by the real decisions of [`kore_tier`].
//!
//! A request and its answer each take up to seconds, and the request is carried out even if its
//! process has died or lost its leadership by then. The store has outages, in which requests or their
//! answers are lost. It also loses some objects that it has just acknowledged. Hosts differ in the
//! size of their objects, so that leaders leave unlisted ones behind.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use kore_model::{Offset, PartitionId, StreamId, Term, TierCommand};
use kore_node::{Incarnation, Input};
use kore_tier::{
    Chunk, ChunkIndex, Found, LogConditions, LogContext, LogKeeper, NewObject, NodeConditions,
    ObjectName, Request, TierLog, TierRoot, TierSettings,
};
use object_store::path::Path;
use tracing::{debug, info};

use super::events::SOUND;
use super::{Cluster, Due, HostId};
use crate::Time;
use crate::oracle::{Judgement, require};
use crate::rng::SimRng;

const LOCAL_AGE: Duration = Duration::from_secs(2);
const OBJECT_BYTES: [u64; 3] = [1500, 1500, 4000];

/// The store.
pub(crate) struct SimStore {
    rng: SimRng,
    objects: BTreeMap<Path, Bytes>,
    /// Every path that has been written.
    written: BTreeSet<Path>,
    /// The paths whose last Put it acknowledged and dropped.
    dropped: BTreeSet<Path>,
    away_until: Time,
    /// It has no more outages or stalls, because the run is checking that the cluster recovers.
    is_healed: bool,
    pub objects_deleted: u64,
}

/// A process's keepers. One that awaits an answer travels with its request.
pub(super) type Keepers = BTreeMap<(StreamId, PartitionId), Option<LogKeeper>>;

/// A process's wait for the store.
pub(crate) struct StoreCall {
    host: HostId,
    incarnation: Incarnation,
    conditions: LogConditions,
    keeper: LogKeeper,
}

impl SimStore {
    pub fn set_healed(&mut self, is_healed: bool) {
        (self.is_healed, self.away_until) = (is_healed, Time::ZERO);
    }

    fn delay(&mut self) -> Duration {
        let millis = if self.rng.percent(4) && !self.is_healed { 100..4000 } else { 1..30 };
        self.rng.millis(millis)
    }

    fn serve(&mut self, log: &TierLog, request: Request) -> Found {
        let size = |contents: &Bytes| contents.len() as u64;
        match request {
            Request::Put(NewObject { object, contents }) => {
                let path = log.path(&object);
                debug!("the store gets {path}");
                if self.written.insert(path.clone()) && self.rng.percent(2) {
                    self.dropped.insert(path);
                } else {
                    self.dropped.remove(&path);
                    let old = self.objects.insert(path.clone(), contents.clone());
                    assert!(old.is_none_or(|old| old == contents), "{path} was overwritten");
                }
                Found::new()
            }
            Request::Head(names) => {
                let find = |name| Some((name, size(self.objects.get(&log.path(name))?)));
                names.into_iter().filter_map(find).collect()
            }
            Request::ReadBack { unread, mut others } => {
                let is_intact = |&&object: &&_| {
                    let stored = self.objects.get(&log.path(&object)).cloned();
                    stored.is_some_and(|contents| NewObject { object, contents }.is_intact())
                };
                others.extend(unread.iter().filter(is_intact).map(ObjectName::from));
                self.serve(log, Request::Head(others))
            }
            Request::List => {
                let directory = log.directory();
                let all = self.objects.range(directory.clone()..);
                let all = all.take_while(|(path, _)| path.as_ref().starts_with(directory.as_ref()));
                all.filter_map(|(path, contents)| Some((log.parse(path)?, size(contents))))
                    .collect()
            }
            Request::Delete(names) => {
                for path in names.into_iter().map(|name| log.path(name)) {
                    debug!("the store deletes {path}");
                    self.objects_deleted += u64::from(self.objects.remove(&path).is_some());
                }
                Found::new()
            }
        }
    }
}

fn settings(host: HostId) -> TierSettings {
    let object_bytes = OBJECT_BYTES[host.0 % OBJECT_BYTES.len()];
    TierSettings {
        local_age: LOCAL_AGE,
        object_bytes,
        chunk_bytes: 400,
        inventory_period: Duration::from_secs(15),
    }
}

impl Cluster {
    /// Gives every host `--tier`, those that are running too.
    pub(crate) fn add_store(&mut self, rng: SimRng) {
        let (objects, written, dropped) = Default::default();
        self.store = Some(SimStore {
            rng,
            objects,
            written,
            dropped,
            away_until: Time::ZERO,
            is_healed: false,
            objects_deleted: 0,
        });
        self.hosts().for_each(|host| self.start_tier(host));
    }

    pub(super) fn start_tier(&mut self, host: HostId) {
        if let Some(process) = self.hosts[host.0].process().filter(|_| self.store.is_some()) {
            process.events.use_tier(settings(host).local_limits());
            self.schedule
                .after(Duration::from_millis(100), Due::TierRound(host, process.incarnation));
        }
    }

    /// One round of what a node does in the background.
    pub(super) fn run_tier_round(&mut self, host: HostId, incarnation: Incarnation) {
        let (now, store) = (self.now(), self.store.as_mut().expect("only then is it scheduled"));
        self.schedule.after(store.rng.millis(30..300), Due::TierRound(host, incarnation));
        if store.away_until < now
            && !store.is_healed
            && store.rng.within(0..200 * self.hosts.len()) == 0
        {
            info!("the store is away");
            store.away_until = now + store.rng.millis(200..8000);
        }
        let process = self.hosts[host.0].process().expect("its incarnation runs");
        let Some((date, _)) = process.time.filter(|_| !process.is_paused) else { return };
        let node = NodeConditions {
            settings: settings(host),
            date,
            is_short_of_disk: store.rng.percent(10),
        };
        // A deposed leader may go on for a while, as one does that has yet to hear of that.
        let term_led = |id: PartitionId| match store.rng.percent(3) {
            true => process.events.term_led(id),
            false => process.term_led(process.map.group_of(id)),
        };
        for conditions in node.of_logs(&process.map, &process.events, term_led) {
            self.begin_store_call(host, conditions);
        }
    }

    fn begin_store_call(&mut self, host: HostId, conditions: LogConditions) {
        let now = self.clocks(host).instant;
        let (process, log) = (self.running(host), conditions.log);
        let (cx, incarnation) =
            (LogContext { conditions, events: &process.events, now }, process.incarnation);
        let slot = process
            .keepers
            .entry((log.stream, log.partition))
            .or_insert_with(|| Some(LogKeeper::default()));
        if let Some(request) = slot.as_mut().and_then(|it| it.begin(&cx, true).expect(SOUND)) {
            let call = StoreCall {
                host,
                incarnation,
                conditions,
                keeper: slot.take().expect("it has begun"),
            };
            let delay = self.store.as_mut().expect("there is one").delay();
            self.schedule.after(delay, Due::StoreRequest(Box::new((call, request))));
        }
    }

    pub(super) fn serve_store_request(&mut self, (call, request): (StoreCall, Request)) {
        let (now, store) = (self.now(), self.store.as_mut().expect("there is one"));
        let is_away = now < store.away_until;
        let is_served = !is_away || store.rng.percent(30);
        let answer = is_served.then(|| store.serve(&call.conditions.log, request));
        let answer = answer.filter(|_| !is_away && !store.rng.percent(1));
        let due = Due::StoreAnswer(call.host, call.incarnation, Box::new((call, answer)));
        self.schedule.after(store.delay(), due);
    }

    pub(super) fn finish_store_call(&mut self, (call, answer): (StoreCall, Option<Found>)) {
        let StoreCall { host, conditions, mut keeper, .. } = call;
        let now = self.clocks(host).instant;
        let (process, log) = (self.running(host), conditions.log);
        let cx = LogContext { conditions, events: &process.events, now };
        let command = keeper.finish(&cx, answer.filter(|_| !process.is_paused)).expect(SOUND);
        process.keepers.insert((log.stream, log.partition), Some(keeper));
        self.propose_for_tier(host, command);
    }

    pub(super) fn propose_for_tier(
        &mut self,
        host: HostId,
        commands: impl IntoIterator<Item = (Term, TierCommand)>,
    ) {
        for (term, command) in commands {
            let group = self.map.layout().group_of(command.log.partition);
            let worker = self.running(host).worker_of(group.into());
            self.post(host, worker, Input::Tier { group, term, command: command.into() });
        }
    }

    /// Record batches of the chunk that holds `from`, if the host lists an object with it.
    pub(crate) fn tier_page(
        &self,
        host: HostId,
        (stream, partition): (StreamId, PartitionId),
        from: Offset,
        max_bytes: usize,
    ) -> Option<(Bytes, Offset)> {
        let (store, process) = (self.store.as_ref()?, self[host].process()?);
        let (log, events) = (TierRoot::of(&process.map)?.log(stream, partition), &process.events);
        let object =
            events.with_objects(stream, partition, |it| it.readable_from(from).next().copied())?;
        let contents = store.objects.get(&log.path(&object))?;
        let part = |range: Range<u64>| &contents[range.start as usize..range.end as usize];
        let index = ChunkIndex::decode(&object, part(ChunkIndex::position(&object)));
        let chunk = index.expect("the store damages nothing").chunks_from(from)[0].clone();
        chunk.verify(part(chunk.bytes.clone())).expect("the store damages nothing");
        let (batches, next) = Chunk::slice(part(chunk.bytes), from, max_bytes);
        (next <= events.end(stream, partition)).then(|| (contents.slice_ref(batches), next))
    }

    /// Requires that the leaders have uploaded all that they hold, that the store has every listed
    /// object, and that it has none that could have been deleted. An object is excused only if the
    /// store itself dropped it, and retention has deleted its first event on every replica, so that
    /// none can make it again.
    pub(crate) fn check_tier_at_rest(&self) -> Judgement {
        let (Some(store), mut listed) = (&self.store, BTreeSet::new()) else { return Ok(()) };
        let mut needed = BTreeSet::new();
        for (host, process) in self.hosts().filter_map(|host| Some((host, self[host].process()?))) {
            let (events, now) = (&process.events, self.clocks(host).instant);
            let node = NodeConditions {
                settings: settings(host),
                date: Default::default(),
                is_short_of_disk: false,
            };
            for conditions in
                node.of_logs(&process.map, events, |id| process.term_led(process.map.group_of(id)))
            {
                let (cx, log) = (LogContext { conditions, events, now }, conditions.log);
                if conditions.term.is_none() {
                    continue;
                }
                require!(cx.pending_bytes() == 0, "{host} has yet to upload events of {log:?}");
                cx.with_objects(|list| listed.extend(list.from(Offset(0)).map(|it| log.path(it))));
                let placement = process.map.placement(process.map.group_of(log.partition));
                let start_on = |node| {
                    let events = self[self.host_of(node)].process().map(|it| &it.events);
                    events.map_or(Offset(0), |it| {
                        it.retained_offsets(log.stream, log.partition).start
                    })
                };
                let start = placement.into_iter().flat_map(|it| it.holders()).map(start_on).min();
                cx.with_objects(|list| {
                    let retained = list.from(Offset(0)).filter(|it| Some(it.first) >= start);
                    needed.extend(retained.map(|it| log.path(it)));
                });
                let unlisted = store.objects.keys().filter(|it| !listed.contains(it));
                for name in
                    unlisted.filter_map(|it| log.parse(it)).filter(|_| !self.has_lost_writes)
                {
                    let is_ours = name.first_term == events.first_term(log.partition);
                    let is_garbage = cx.with_objects(|list| {
                        name.end <= list.start()
                            || (is_ours && list.overlapping(name.first..name.end).next().is_some())
                    });
                    require!(!is_garbage, "{} is not listed, and is still stored", log.path(name));
                }
            }
        }
        let absent: Vec<_> = listed
            .iter()
            .filter(|it| {
                !store.objects.contains_key(it)
                    && (needed.contains(it) || !store.dropped.contains(it))
            })
            .collect();
        require!(
            absent.is_empty() || self.has_lost_writes,
            "these are listed, but not stored: {absent:?}"
        );
        Ok(())
    }
}
