//! Runs one seed, from the bootstrap of its cluster to the oracle's check of its history.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use tracing::{Level, debug, info};

use crate::consumers::Consumers;
use crate::keyed_writer::KeyedWriter;
use crate::look_ups::LookUps;
use crate::nemesis::{Fault, Nemesis};
use crate::oracle::{Judgement, Violation, require};
use crate::rng::SimRng;
use crate::snapshot_scans::SnapshotScans;
use crate::tiering::Tiering;
use crate::timers::Timers;
use crate::trace::TraceSubscriber;
use crate::traffic::Traffic;
use crate::transactions::Transactions;
use crate::{Features, Shape, World, lost_majority, misplaced_trust};

/// How long faults and traffic go on before everything is healed.
const FAULT_PHASE: Duration = Duration::from_secs(20);
/// How long traffic goes on after the last fault, which is permanent.
const LAST_FAULT_PHASE: Duration = Duration::from_millis(500);
/// A shortage of memory must end, because a transfer from a slow disk fits in none of its pauses.
const MEMORY_SHORTAGE: Duration = Duration::from_secs(15);

const CHURN_PERCENT: u32 = 35;
const CLOCK_JUMPS_PERCENT: u32 = 25;
const IDENTITY_FAULTS_PERCENT: u32 = 25;
const GROUPS_PERCENT: u32 = 40;
const MISPLACED_TRUST_PERCENT: u32 = 15;
/// The share of runs that have a second phase of faults, with clean stops.
const CLEAN_STOPS_PERCENT: u32 = 25;
const LOST_MAJORITY_PERCENT: u32 = 30;

/// The statistics of one run, or the sum of many.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub runs: u64,
    pub simulated: Duration,
    pub commits: u64,
    /// How many Kafka transactions committed.
    pub transactions: u64,
    pub timers_fired: u64,
    pub timers_cancelled: u64,
    pub faults: BTreeMap<Fault, u64>,
    /// How many runs reached each rare path.
    pub rare_paths: BTreeMap<String, u64>,
    /// The trace hash: a hash of everything that the nodes sent and wrote, and when.
    pub hash: u64,
    /// How many backups completed while there were faults.
    pub backups: u64,
    /// How many snapshot scans were read to their end, and checked.
    pub scans: u64,
    /// How many pages of look-ups were checked.
    pub look_ups: u64,
    pub objects_deleted: u64,
}

impl Report {
    pub fn merge(mut self, other: Self) -> Self {
        self.runs += other.runs;
        self.simulated += other.simulated;
        self.commits += other.commits;
        self.transactions += other.transactions;
        self.timers_fired += other.timers_fired;
        self.timers_cancelled += other.timers_cancelled;
        self.backups += other.backups;
        self.scans += other.scans;
        self.look_ups += other.look_ups;
        self.objects_deleted += other.objects_deleted;
        self.hash ^= other.hash;
        for (fault, count) in other.faults {
            *self.faults.entry(fault).or_default() += count;
        }
        for (path, count) in other.rare_paths {
            *self.rare_paths.entry(path).or_default() += count;
        }
        self
    }
}

/// Runs the seed, and prints what happens down to the level `trace`. A panic counts as a violation.
pub fn run(seed: u64, trace: Option<Level>) -> Judgement<Report> {
    run_with(Features::default(), seed, trace)
}

/// Like [`run`], with these features as well.
pub fn run_with(features: Features, seed: u64, trace: Option<Level>) -> Judgement<Report> {
    run_traced(trace, |subscriber| simulate(seed, features, subscriber))
}

/// Like [`run`], with the features that the seed draws.
pub fn run_mixed(seed: u64, trace: Option<Level>) -> Judgement<Report> {
    run_with(Features::draw(seed), seed, trace)
}

/// Like [`run`], for a run that takes backups and restores them.
pub fn run_with_backups(seed: u64, trace: Option<Level>) -> Judgement<Report> {
    run_traced(trace, |_| crate::backup::simulate(seed, Features::default()))
}

/// The same, with look-ups in indexes, which each restored cluster must answer too.
pub fn run_with_indexed_backups(seed: u64, trace: Option<Level>) -> Judgement<Report> {
    let features = Features { indexes: true, ..Features::default() };
    run_traced(trace, |_| crate::backup::simulate(seed, features))
}

/// Like [`run`], for a run with a continuous backup, some of whose points it restores.
pub fn run_with_follower(seed: u64, trace: Option<Level>) -> Judgement<Report> {
    run_traced(trace, |_| crate::backup::follow::simulate(seed))
}

/// Like [`run`], for a run with a planned switch to a standby.
pub fn run_with_switch(seed: u64, trace: Option<Level>) -> Judgement<Report> {
    run_traced(trace, |_| crate::backup::switch::simulate(seed))
}

/// Like [`run`], for promotions through a store that misbehaves.
pub fn run_with_promotions(seed: u64, trace: Option<Level>) -> Judgement<Report> {
    run_traced(trace, |_| crate::backup::promotions::simulate(seed))
}

/// Like [`run`], with a tier. Every fourth seed ends with a recovery, and every fourth takes backups.
pub fn run_with_tier(seed: u64, trace: Option<Level>) -> Judgement<Report> {
    let features = Features { tier: true, ..Features::default() };
    match seed % 4 {
        3 => run_traced(trace, |_| crate::backup::simulate(seed, features)),
        rest => run_with(Features { recovery: rest == 2, ..features }, seed, trace),
    }
}

/// Like [`run`], for a run in which a host forgets while one partition moves again and again.
pub fn run_with_moves(seed: u64, trace: Option<Level>) -> Judgement<Report> {
    run_traced(trace, |_| crate::moves::simulate(seed))
}

fn run_traced(
    trace: Option<Level>,
    simulate: impl FnOnce(&TraceSubscriber) -> Judgement<Report>,
) -> Judgement<Report> {
    let subscriber = Arc::new(TraceSubscriber::new(trace));
    let simulate =
        || tracing::subscriber::with_default(subscriber.clone(), || simulate(&subscriber));
    let report = catch_unwind(AssertUnwindSafe(simulate)).map_err(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str);
        Violation(format!("panic: {}", message.or(panic.downcast_ref().copied()).unwrap_or("?")))
    })??;
    let rare_paths = subscriber.rare_paths().into_iter().map(|path| (path, 1)).collect();
    let report = Report { rare_paths, ..report };
    // A node recovers a lost log from its peers, so no other check would show that Kore itself had
    // lost one.
    let disk_faults = [
        Fault::DamagedDisk,
        Fault::OldDisk,
        Fault::OldDiskTrap,
        Fault::MisplacedTrust,
        Fault::CleanStopTrap,
        Fault::LostMajority,
    ];
    require!(
        disk_faults.iter().any(|damage| report.faults.contains_key(damage))
            || !report.rare_paths.contains_key("damage left a log without its truncation point"),
        "a log was lost, though no disk had a fault"
    );
    Ok(report)
}

fn simulate(seed: u64, features: Features, subscriber: &TraceSubscriber) -> Judgement<Report> {
    let mut rng = SimRng::new(seed);
    let mut shape = Shape::draw(&mut rng).with_layout(&mut SimRng::new(seed.rotate_left(8) ^ 43));
    let mut churn = SimRng::new(!seed);
    if churn.percent(CHURN_PERCENT) || features.administration {
        shape = shape.with_churn(&mut churn);
    }
    // Next to two clocks that have jumped, one that is slightly wrong would be followed, as it may.
    shape.clock_jumps = !shape.wrong_clock && churn.percent(CLOCK_JUMPS_PERCENT);
    shape = shape.with_clocks(&mut SimRng::new(seed.rotate_left(40) ^ 6));
    if features.doubt && shape.ntp != crate::shape::Ntp::Late {
        // Synchronised clocks would count the stop at once.
        shape.ntp = crate::shape::Ntp::Absent;
    }
    shape.has_identity_faults =
        SimRng::new(seed.rotate_left(16) ^ 2).percent(IDENTITY_FAULTS_PERCENT);
    shape.has_long_extents = features.deltas;
    let mut world = World::new(shape, rng.bits())?;
    info!("{shape:?} {features:?}");
    let mut timers = features.timers.then(|| Timers::new(seed, &mut world)).transpose()?;
    let scans = features.snapshots.then(|| SnapshotScans::new(seed, &mut world));
    let mut scans = scans.transpose()?;
    let mut look_ups = features.indexes.then(|| LookUps::new(seed, &mut world)).transpose()?;
    let transactions = features.transactions.then(|| Transactions::new(seed, &mut world));
    let mut transactions = transactions.transpose()?;
    let mut traffic = Traffic::new(rng.fork(), shape.settings.id_window)
        .with_bundles(features.bundles)
        .with_noise(features.deltas);
    let mut nemesis = Nemesis::new(rng.fork(), &world.cluster);
    if features.upgrades {
        nemesis.add_upgrades();
    }
    if features.administration {
        nemesis.add_administration();
    }
    let mut group_rng = SimRng::new(seed.rotate_left(32) ^ 1);
    let mut consumers = group_rng.percent(GROUPS_PERCENT).then(|| Consumers::new(group_rng));
    let writer = features
        .compaction
        .then(|| KeyedWriter::new(SimRng::new(seed.rotate_left(8) ^ 5), &mut world));
    let mut writer = writer.transpose()?;
    let mut tiering = features.tier.then(|| Tiering::new(seed, &mut world)).transpose()?;
    if features.relays {
        world.add_relayed_readers(seed);
    }
    if let Some(timers) = timers.as_mut().filter(|_| features.doubt) {
        timers.run_through_a_doubt(&mut world)?;
    }
    let recovers = features.recovery || features.memory;
    world.cluster.out_of_memory =
        features.memory.then(|| (BTreeSet::new(), world.now() + MEMORY_SHORTAGE));
    let end = world.now() + if recovers { FAULT_PHASE / 4 } else { FAULT_PHASE };
    while world.now() < end {
        world.step()?;
        traffic.act(&mut world)?;
        if let Some(consumers) = &mut consumers {
            consumers.act(&mut world);
        }
        if let Some(timers) = &mut timers {
            timers.act(&mut world);
        }
        if let Some(writer) = &mut writer {
            writer.act(&mut world);
        }
        if let Some(tiering) = &mut tiering {
            tiering.act(&mut world);
        }
        if let Some(scans) = &mut scans {
            scans.act(&mut world)?;
        }
        look_ups.iter_mut().try_for_each(|it| it.act(&mut world))?;
        if let Some(transactions) = &mut transactions {
            transactions.act(&mut world);
        }
        nemesis.act(&mut world, &mut traffic);
    }
    nemesis.finish(&mut world.cluster);
    if features.deltas && world.cluster.stores_deltas() {
        debug!(target: "rare", "a replica stored a run of deltas");
    }
    if let Some(scans) = &mut scans {
        world.recover()?;
        scans.judge(&mut world)?;
    }
    if let Some(look_ups) = &mut look_ups {
        world.recover()?;
        look_ups.judge(&mut world)?;
    }
    if shape.replicas() >= 3 && rng.percent(50) {
        world.recover()?;
        let can_replace = shape.churns && world.cluster.map().control.replicas.len() >= 3;
        traffic.start_burst(&mut world);
        traffic.run_for(rng.micros(100..10_000), &mut world)?;
        nemesis.inflict_lasting_fault(&mut world.cluster);
        traffic.run_for(LAST_FAULT_PHASE, &mut world)?;
        world.check_available()?;
        if can_replace {
            world.check_replaced()?;
        }
    }
    if let Some(consumers) = &mut consumers {
        consumers.catch_up(&mut world)?;
    }
    world.recover_and_judge()?;
    if features.relays {
        world.check_relayed_readers_catch_up()?;
    }
    let transactions = transactions.map_or(Ok(0), |it| it.judge(&mut world))?;
    tiering.iter().try_for_each(|it| it.judge(&mut world))?;
    world.cluster.store.iter_mut().for_each(|store| store.set_healed(false));
    let commits = world.history.commits() as u64;
    let is_torn =
        subscriber.rare_paths().contains("a home had lost the record of a committed batch");
    require!(!is_torn, "a batch was aborted after its events were given offsets");
    let is_reported =
        subscriber.rare_paths().contains("a participant had lost the intent of a committed batch");
    require!(!is_reported, "a batch was reported as torn, though no majority lost anything");
    if features.memory {
        leave_one_short_of_memory(&mut world, &mut traffic, &mut rng)?;
    }
    // A lone node has no majority to lose, so its disk is trusted if the run must have a command.
    let is_lone = world.cluster.map().nodes().count() == 1 || world.cluster.hosts().count() == 1;
    if (is_lone && recovers)
        || (world.cluster.map().nodes().count() > 1
            && !features.timers
            && rng.percent(if recovers { 50 } else { MISPLACED_TRUST_PERCENT }))
    {
        *nemesis.inflicted.entry(Fault::MisplacedTrust).or_default() += 1;
        misplaced_trust::play(&mut world, &mut traffic, &mut rng)?;
    } else if !recovers && shape.replicas() >= 3 && rng.percent(CLEAN_STOPS_PERCENT) {
        let mut second = Nemesis::of_clean_stops(rng.fork(), &world.cluster);
        let end = world.now() + FAULT_PHASE / 2;
        while world.now() < end {
            world.step()?;
            traffic.act(&mut world)?;
            if let Some(timers) = &mut timers {
                timers.act(&mut world);
            }
            second.act(&mut world, &mut traffic);
        }
        world.recover_and_judge()?;
        for (fault, count) in second.inflicted {
            *nemesis.inflicted.entry(fault).or_default() += count;
        }
    } else if world.cluster.hosts().count() > 1
        && !features.timers
        && (recovers || rng.percent(LOST_MAJORITY_PERCENT))
    {
        *nemesis.inflicted.entry(Fault::LostMajority).or_default() += 1;
        lost_majority::play(&mut world, &mut traffic, &mut rng)?;
    }
    world.poll("the tier comes to rest", |world| world.cluster.check_tier_at_rest())?;
    let timers = timers.map(|timers| timers.judge(&mut world)).transpose()?.unwrap_or_default();
    Ok(Report {
        runs: 1,
        simulated: world.now(),
        commits,
        transactions,
        timers_fired: timers.timers_fired as u64,
        timers_cancelled: timers.timers_cancelled as u64,
        faults: nemesis.inflicted,
        rare_paths: BTreeMap::new(),
        hash: world.cluster.hash(),
        backups: 0,
        objects_deleted: world.cluster.store.as_ref().map_or(0, |it| it.objects_deleted),
        scans: scans.map_or(0, |scans| scans.completed),
        look_ups: look_ups.map_or(0, |it| it.pages),
    })
}

/// A host misses some writes, and returns with no memory for them.
fn leave_one_short_of_memory(
    world: &mut World,
    traffic: &mut Traffic,
    rng: &mut SimRng,
) -> Judgement {
    let host = rng.pick(&world.cluster.hosts().collect::<Vec<_>>());
    world.cluster.kill(host);
    traffic.run_for(rng.millis(500..2000), world)?;
    world.cluster.out_of_memory = Some(([host].into(), world.now() + MEMORY_SHORTAGE));
    world.cluster.start(host);
    traffic.run_for(rng.millis(100..2000), world)
}
