//! A run in which backups are taken one after another, under the usual traffic and faults. Some
//! are then restored, each to a cluster of another size, and checked against the history.

pub mod follow;
pub mod gaps;
#[cfg(test)]
mod kept_log;
#[cfg(test)]
mod leases;
#[cfg(test)]
mod pinned_file;
pub mod promotions;
mod source;
mod store;
pub mod switch;

use std::sync::Arc;
use std::time::Duration;

use futures::executor::block_on;
use kore_backup::{Manifest, Options, Regrouping, Repository, Restore, Verified, restored_map};
use kore_model::{Append, Batch, Event, Key, Request, RequestId, Response};
use object_store::memory::InMemory;
use tracing::info;

use self::source::BackupRun;
use crate::look_ups::LookUps;
use crate::nemesis::{Fault, Nemesis};
use crate::oracle::{Judgement, OperationId, Violation, require};
use crate::rng::SimRng;
use crate::traffic::Traffic;
use crate::{
    CALL_TIMEOUT, Cluster, FOR_EVER, Features, HostId, Report, STREAM, Shape, TABLE, Time, World,
    misplaced_trust,
};

const FAULT_PHASE: Duration = Duration::from_secs(15);
const STALL_TIMEOUT_UNDER_LOAD: Duration = Duration::from_secs(4);
/// A backup may be limited to 5 kB a second, and lose many of its reads.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(600);
/// How many of a run's backups are restored, besides the one that is taken after the faults.
const RESTORES_MAX: usize = 3;
/// The batches that are sent around each cut, and in all.
const BATCHES_PER_CUT: u32 = 16;
const BATCHES_MAX: usize = 150;

/// Takes a run's backups, and sends batches while each takes its cut.
struct Backups {
    rng: SimRng,
    repository: Repository,
    running: Option<BackupRun>,
    started: u32,
    /// The backups that completed, each with the time at which it began.
    complete: Vec<(Time, Manifest)>,
    next_batch: Time,
    left_in_burst: u32,
    /// Each has keys of its own, so no later batch can hide a tear.
    batches: Vec<OperationId>,
}

pub fn simulate(seed: u64, features: Features) -> Judgement<Report> {
    let mut rng = SimRng::new(seed);
    let mut world = draw_world(seed, &mut rng)?;
    if features.tier {
        crate::tiering::add_tier(seed, &mut world)?;
    }
    let mut look_ups = features.indexes.then(|| LookUps::new(seed, &mut world)).transpose()?;
    let mut traffic = draw_traffic(seed, &mut rng, &world);
    let mut nemesis = Nemesis::new(rng.fork(), &world.cluster);
    let mut backups = Backups::new(rng.fork());
    let end = world.now() + FAULT_PHASE;
    while world.now() < end {
        world.step()?;
        traffic.act(&mut world)?;
        backups.act(&mut world, &mut traffic)?;
        look_ups.iter_mut().try_for_each(|it| it.act(&mut world))?;
        nemesis.act(&mut world, &mut traffic);
    }
    // The backup that is under way is killed.
    backups.running = None;
    let completed_amid_faults = backups.complete.len() as u64;
    nemesis.finish(&mut world.cluster);
    world.recover()?;
    let nemesis_of_minority = (world.cluster.shape().replicas() >= 3).then_some(&mut nemesis);
    backups.require_one_under_load(&mut world, &mut traffic, nemesis_of_minority)?;
    world.recover_and_judge()?;

    let (mut chosen, mut hash) = (backups.complete.clone(), world.cluster.hash());
    while chosen.len() > RESTORES_MAX {
        chosen.remove(rng.within(0..chosen.len()));
    }
    chosen.push(backups.take_one(&mut world)?);
    for (began, manifest) in &chosen {
        let mut restored = backups.restore(manifest, &world)?;
        world.history.judge_restore(*began, &restored.read_state(&world.history)?)?;
        backups.check_request_ids(&mut restored)?;
        look_ups.iter_mut().try_for_each(|it| it.judge_copy(*began, &mut restored))?;
        hash ^= restored.cluster.hash();
    }
    let commits = world.history.commits() as u64;
    // A partition that has lost committed entries has other events at offsets that were backed up.
    if world.cluster.map().nodes().count() > 1 && rng.percent(25) {
        *nemesis.inflicted.entry(Fault::MisplacedTrust).or_default() += 1;
        misplaced_trust::play(&mut world, &mut traffic, &mut rng)?;
        world.repeat_lost_drops()?;
        let (_, manifest) = backups.take_one(&mut world)?;
        let restored = backups.restore(&manifest, &world)?.stored_events();
        let stream = world.cluster.map().catalog.streams[STREAM].id;
        for (place, events) in world.stored_events().iter().filter(|(it, _)| it.0 == stream) {
            require!(restored[place].starts_with(events), "{place:?} differs after a trusted disk");
        }
    }
    let (faults, backups) = (nemesis.inflicted, completed_amid_faults);
    Ok(Report {
        runs: 1,
        simulated: world.now(),
        commits,
        faults,
        hash,
        backups,
        look_ups: look_ups.map_or(0, |it| it.pages),
        ..Report::default()
    })
}

fn draw_world(seed: u64, rng: &mut SimRng) -> Judgement<World> {
    let mut shape = Shape::draw(rng)
        .with_layout(&mut SimRng::new(seed.rotate_left(8) ^ 43))
        .with_clocks(&mut SimRng::new(!seed));
    if rng.percent(25) {
        shape = shape.with_churn(rng);
    }
    let world = World::new(shape, rng.bits())?;
    info!("{shape:?}");
    Ok(world)
}

fn draw_traffic(seed: u64, rng: &mut SimRng, world: &World) -> Traffic {
    let id_window = world.cluster.map().settings.id_window;
    Traffic::new(rng.fork(), id_window).with_bundles(Features::draw(seed).bundles)
}

/// Takes a backup, puts every disk back to before it, publishes other events at the same offsets,
/// and takes an incremental backup. Nothing in the cluster shows that it has gone back.
pub fn back_up_across_a_rollback(seed: u64) -> Judgement {
    let (mut world, mut backups) =
        (World::new(Shape::plain(3, 2), seed)?, Backups::new(SimRng::new(seed)));
    world.recover()?;
    let copies: Vec<_> =
        world.cluster.hosts().map(|it| (it, world.cluster.copy_disk(it))).collect();
    // Each of these publishes one event on every partition.
    (0..2).try_for_each(|_| world.recover())?;
    let base = backups.take_one(&mut world)?;
    backups.complete.push(base);
    world.accept_loss();
    // A machine that stayed up would know that its disk is old.
    world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
    copies.iter().for_each(|(host, copy)| world.cluster.put_back(*host, copy));
    (0..3).try_for_each(|_| world.recover())?;
    let (_, manifest) = backups.take_one(&mut world)?;
    let restored = backups.restore(&manifest, &world)?.stored_events();
    for (place, events) in &world.stored_events() {
        require!(restored[place].starts_with(events), "{place:?} has events that were lost");
    }
    Ok(())
}

/// Takes a backup of a cluster that is well.
pub fn back_up(world: &mut World) -> Judgement {
    Backups::new(SimRng::new(0)).take_one(world).map(drop)
}

impl Backups {
    fn new(rng: SimRng) -> Self {
        Self {
            rng,
            repository: Repository::new(Arc::new(InMemory::new())),
            running: None,
            started: 0,
            complete: Vec::new(),
            next_batch: Time::ZERO,
            left_in_burst: 0,
            batches: Vec::new(),
        }
    }

    /// Follows every step of the world. A backup may give up under faults, and fail in no other way.
    fn act(&mut self, world: &mut World, traffic: &mut Traffic) -> Judgement {
        let mut run =
            self.running.take().unwrap_or_else(|| self.start(world, Duration::from_secs(4), None));
        let result = run.act(world);
        self.send_batches(run.has_begun_cut(), world, traffic);
        match result {
            None => self.running = Some(run),
            Some(Ok(manifest)) => self.complete.push((run.began, manifest)),
            Some(Err(kore_backup::Error::Stalled(why))) => info!("a backup gave up: {why}"),
            Some(Err(error)) => return Err(Violation(format!("a backup failed: {error}"))),
        }
        Ok(())
    }

    /// Amid overlapping faults any backup may give up. But one must complete under traffic, even if
    /// the nemesis strikes one node while it runs, and that fault lasts.
    fn require_one_under_load(
        &mut self,
        world: &mut World,
        traffic: &mut Traffic,
        mut nemesis: Option<&mut Nemesis>,
    ) -> Judgement {
        let strikes = world.now() + self.rng.micros(100..300_000);
        let mut before = self.complete.len();
        while nemesis.is_some() || self.complete.len() == before {
            require!(world.now() < strikes + COMPLETION_TIMEOUT, "no backup completes under load");
            if let Some(nemesis) = nemesis.take_if(|_| world.now() >= strikes) {
                nemesis.inflict_lasting_fault(&mut world.cluster);
                before = self.complete.len();
            }
            if self.running.is_none() {
                self.running = Some(self.start(world, STALL_TIMEOUT_UNDER_LOAD, None));
            }
            world.step()?;
            // The traffic drops streams, and so may fail one slow backup after another.
            if world.now() < strikes + FAULT_PHASE {
                traffic.act(world)?;
            }
            self.act(world, traffic)?;
        }
        Ok(())
    }

    fn send_batches(&mut self, has_begun_cut: bool, world: &mut World, traffic: &mut Traffic) {
        if has_begun_cut && self.batches.len() < BATCHES_MAX {
            (self.next_batch, self.left_in_burst) = (world.now(), BATCHES_PER_CUT);
            traffic.start_burst(world);
        }
        if self.left_in_burst > 0 && world.now() >= self.next_batch {
            self.send_batch(world);
        }
    }

    /// With a schedule, the backup is a continuous one.
    fn start(
        &mut self,
        world: &mut World,
        stall_timeout: Duration,
        schedule: Option<kore_backup::Schedule>,
    ) -> BackupRun {
        self.started += 1;
        let rng = &mut self.rng;
        let options = Options {
            base: self.complete.last().filter(|_| rng.percent(75)).map(|it| it.1.clone()),
            // A slow backup meets more faults between its cut and its end.
            bytes_per_second: rng.pick(&[0, 0, 5_000, 50_000]).try_into().ok(),
            stall_timeout,
            concurrency: rng.pick(&[1, 2, 16]),
            object_bytes: rng.pick(&[200, 2000, 1 << 20]),
            ..Options::new(format!("backup-{:03}", self.started))
        };
        info!("{} begins", options.name);
        BackupRun::start(world, self.repository.clone(), options, schedule, rng.fork())
    }

    /// Takes a backup of a cluster that is well, which must succeed. But a drop that its client gave up
    /// on may still be on its way, and is allowed to fail a backup. Then the next must succeed.
    fn take_one(&mut self, world: &mut World) -> Judgement<(Time, Manifest)> {
        let before = world.cluster.map().clone();
        let mut run = self.start(world, Duration::from_secs(60), None);
        loop {
            world.step()?;
            if let Some(result) = run.act(world) {
                let streams = &world.cluster.map().catalog.streams;
                let is_dropped = |name| {
                    !streams.contains_key(name) && world.history.is_drop_requested(name, run.began)
                };
                if let Err(kore_backup::Error::Stalled(why)) = &result
                    && why == "a stream was dropped before it was copied"
                    && before.catalog.streams.keys().any(is_dropped)
                {
                    return self.take_one(world);
                }
                let failed = |error| Violation(format!("a backup failed with no fault: {error}"));
                return Ok((run.began, result.map_err(failed)?));
            }
        }
    }

    fn send_batch(&mut self, world: &mut World) {
        let (id, rng) = (world.history.next_id(), &mut self.rng);
        let mut batch = Batch::new().with_id(RequestId::undated(id.label(0), FOR_EVER));
        for part in 0..rng.pick(&[0, 1, 2]) {
            batch = batch.put(Key::new(TABLE, id.label(part)), id.label(part));
        }
        for part in 0..rng.pick(&[1, 1, 2]) {
            let event = Event::new(rng.bits().to_string(), id.label(part));
            batch.events.push(Append { stream: STREAM.into(), partition: None, event });
        }
        self.batches.push(world.history.begin(Request::Batch(batch)));
        world.begin_call(0, id, Duration::from_secs(1));
        (self.next_batch, self.left_in_burst) =
            (world.now() + rng.micros(100..6000), self.left_in_burst - 1);
        world.set_timer(self.next_batch);
    }

    /// Verifies the backup, restores it, and runs the new cluster until it is at rest. Sometimes a
    /// node then loses its disk, so that it must get the restored state from its peers.
    fn restore(&mut self, manifest: &Manifest, source: &World) -> Judgement<World> {
        self.restore_by_way_of(&[], manifest, source)
    }

    /// With any `earlier` cuts of its series, a standby goes through those and is then promoted.
    fn restore_by_way_of(
        &mut self,
        earlier: &[Manifest],
        manifest: &Manifest,
        source: &World,
    ) -> Judgement<World> {
        let (nodes, replicas) = (self.rng.within(1..=6), self.rng.pick(&[1, 3, 3, 5]));
        info!("{} is restored to {nodes} nodes, with {replicas} replicas", manifest.name);
        let addresses = (0..nodes).map(|host| (HostId(host).to_string(), "0".into()));
        let (groups, regrouping) =
            self.draw_regrouping(manifest)?.filter(|_| earlier.is_empty()).unzip();
        let map = restored_map(manifest, &addresses.collect::<Vec<_>>(), replicas, groups, "");
        let shape = Shape { settings: map.settings, ..Shape::plain(nodes as u32, 0) };
        let shape = Shape { tick: source.cluster.shape().tick, ntp: crate::Ntp::Absent, ..shape };
        let (cluster, disks) = Cluster::for_restore(shape, &map, source.now(), self.rng.fork());
        let written = block_on(async {
            if !earlier.is_empty() {
                return follow::stand_by(&self.repository, earlier, manifest, &map, disks).await;
            }
            let (restore, mut all) =
                (Restore::begin(&self.repository, manifest, &map, regrouping, disks)?, vec![]);
            for group in map.layout().groups() {
                all.push(restore.write_group(group).await?);
            }
            restore.finish().and(Verified::check_cut(manifest, all))
        });
        written.map_err(|error| Violation(format!("a restore failed: {error}")))?;
        let mut world = World::restored(cluster, &source.history, self.rng.fork());
        world.recover()?;
        if shape.forgetful_max() > 0 && self.rng.percent(30) {
            world.cluster.wipe_disk(HostId(self.rng.within(0..nodes)));
            world.recover()?;
        }
        Ok(world)
    }

    /// Half of the restores get another number of Raft groups, if the backup can have one.
    fn draw_regrouping(&mut self, manifest: &Manifest) -> Judgement<Option<(u32, Regrouping)>> {
        let old = manifest.settings.layout();
        let groups = self.rng.within(1..=old.partition_count());
        if groups == old.group_count() || self.rng.percent(50) {
            return Ok(None);
        }
        let read = |group| block_on(kore_backup::read_in_flight(&self.repository, manifest, group));
        let all: Result<_, _> = old.groups().map(read).collect();
        match all.and_then(|all| Regrouping::new(manifest, all)) {
            Ok(regrouping) => {
                info!("its {} Raft groups become {groups}", old.group_count());
                Ok(Some((groups, regrouping)))
            }
            Err(error) => Err(Violation(format!("a backup cannot be regrouped: {error}"))),
        }
    }

    /// Sends the last batches again. Each must then have its events exactly once, whether or not
    /// the backup had it.
    fn check_request_ids(&self, restored: &mut World) -> Judgement {
        for &id in &self.batches {
            let call = restored.begin_call(0, id, CALL_TIMEOUT);
            let response = restored.finish(call)?;
            require!(matches!(response, Response::Final(Ok(_))), "{id} again: {response:?}");
        }
        restored.recover()?;
        let events: Vec<_> = restored.stored_events().into_values().flatten().collect();
        for id in &self.batches {
            let copies = events.iter().filter(|it| it.value == Some(id.label(0))).count();
            require!(copies == 1, "after a retry, {id} has its event {copies} times");
        }
        Ok(())
    }
}
