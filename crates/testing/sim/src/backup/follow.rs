//! A run with a continuous backup, which is killed now and then, under the usual traffic and faults.
//! Some of its restore points are then restored or promoted, and checked against the history.

use std::time::Duration;

use futures::executor::block_on;
use kore_backup::{Error, Manifest, NodeDisks, Repository, Restore, Schedule, Standby};
use kore_control::ClusterMap;
use kore_model::Timestamp;

use super::{Backups, FAULT_PHASE, draw_world};
use crate::nemesis::Nemesis;
use crate::oracle::{Judgement, Violation, require};
use crate::rng::SimRng;
use crate::traffic::Traffic;
use crate::{Report, Time, World, wall_clock};

/// How many of a run's points are restored, besides the first after the faults.
const RESTORES_MAX: usize = 3;
/// Once the cluster is well, a point must be restorable within this time of the last advance of its base.
/// The run itself may limit that base to 5 kB a second, and lose its reads.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) struct Follower {
    pub backups: Backups,
    schedule: Schedule,
    next_kill: Time,
    /// The cuts that it has said can be restored.
    pub restorable: Vec<Timestamp>,
}

pub fn simulate(seed: u64) -> Judgement<Report> {
    let mut rng = SimRng::new(seed);
    let mut world = draw_world(seed, &mut rng)?;
    let mut traffic = Traffic::new(rng.fork(), world.cluster.map().settings.id_window);
    let mut nemesis = Nemesis::new(rng.fork(), &world.cluster);
    let schedule = Schedule {
        point_every: rng.millis(100..700),
        base_every: Duration::from_secs(rng.pick(&[2, 5, 3600])),
        keep: Duration::from_secs(rng.pick(&[4, 3600, 3600])),
    };
    let mut follower = Follower::new(rng.fork(), schedule);
    let end = world.now() + FAULT_PHASE;
    while world.now() < end {
        world.step()?;
        traffic.act(&mut world)?;
        follower.act(&mut world, Some(&mut traffic))?;
        nemesis.act(&mut world, &mut traffic);
    }
    nemesis.finish(&mut world.cluster);
    world.recover_and_judge()?;

    let (backups, mut hash) = (follower.restorable.len() as u64, world.cluster.hash());
    let mut chosen = follower.restorable.clone();
    let last = follower.await_point(&mut world)?;
    chosen.retain(|&taken| taken + schedule.keep >= wall_clock(world.now()));
    while chosen.len() > RESTORES_MAX {
        chosen.remove(rng.within(0..chosen.len()));
    }
    for taken in chosen.into_iter().chain([last]) {
        let found = block_on(follower.backups.repository.at(taken));
        let manifest = found.map_err(|why| Violation(format!("{taken:?} is lost: {why}")))?;
        require!(manifest.taken == taken, "{taken:?} is restored as {:?}", manifest.taken);
        let earlier =
            if rng.percent(40) { follower.cuts_before(&manifest, &mut rng) } else { vec![] };
        let mut restored = follower.backups.restore_by_way_of(&earlier, &manifest, &world)?;
        let began = taken - wall_clock(Time::ZERO);
        world.history.judge_restore(began, &restored.read_state(&world.history)?)?;
        follower.backups.check_request_ids(&mut restored)?;
        hash ^= restored.cluster.hash();
    }
    let (simulated, commits) = (world.now(), world.history.commits() as u64);
    let faults = nemesis.inflicted;
    Ok(Report { runs: 1, simulated, commits, faults, hash, backups, ..Report::default() })
}

/// Writes the disks as a standby does that begins at the first of `earlier`, and is promoted at `last`.
pub(super) async fn stand_by(
    repository: &Repository,
    earlier: &[Manifest],
    last: &Manifest,
    map: &ClusterMap,
    disks: Vec<NodeDisks>,
) -> Result<(), Error> {
    let begin = |from| Restore::begin(repository, from, map, None, disks.clone()).map(Standby::new);
    let bare = last.for_standby();
    let mut standby = begin(&earlier[0])?;
    let (groups, mut at) = (standby.groups(), earlier[0].clone());
    for &group in &groups {
        standby.load(group).await?;
    }
    for cut in earlier.iter().chain([last]) {
        // Half of the standbys are killed before their last step.
        if cut.taken == last.taken && cut.taken.0.is_multiple_of(2) {
            drop(standby);
            standby = begin(&bare)?;
            let saved = groups.iter().map(|&it| standby.reload(it).expect("its files are whole"));
            at = repository.at(saved.min().expect("it has a group")).await?;
        }
        let Some(next) = repository.step(&at, cut.taken).await? else { continue };
        for &group in &groups {
            standby.advance(group, &next).await?;
        }
        standby.expire(&next)?;
        at = next;
    }
    assert!(standby.is_whole_at(last), "a standby has exactly the events of its cut");
    groups.into_iter().try_for_each(|group| standby.promote(group))?;
    standby.finish(&at, map)
}

impl Follower {
    pub fn new(rng: SimRng, schedule: Schedule) -> Self {
        Self { backups: Backups::new(rng), schedule, next_kill: Time::ZERO, restorable: Vec::new() }
    }

    /// Some earlier cuts from which entries lead to this one, in order. From any other, a standby would
    /// begin again.
    pub fn cuts_before(&self, last: &Manifest, rng: &mut SimRng) -> Vec<Manifest> {
        let times = self.restorable.iter().filter(|&&it| it < last.taken && rng.percent(70));
        let cuts = times.filter_map(|&it| block_on(self.backups.repository.at(it)).ok());
        let leads_to_last = |from: &Manifest| {
            let step = block_on(self.backups.repository.step(from, last.taken));
            step.expect("nothing is damaged").is_some_and(|it| it.position() == last.position())
        };
        cuts.filter(leads_to_last).collect()
    }

    /// Follows every step of the world. With `traffic`, it sends batches while cuts are taken.
    pub fn act(&mut self, world: &mut World, traffic: Option<&mut Traffic>) -> Judgement {
        let backups = &mut self.backups;
        if world.now() >= self.next_kill {
            self.next_kill = world.now() + backups.rng.millis(500..20_000);
            backups.running =
                Some(backups.start(world, Duration::from_secs(4), Some(self.schedule)));
        }
        let run = backups.running.as_mut().expect("it has been started");
        if let Some(Err(error)) = run.act(world) {
            return Err(Violation(format!("a continuous backup ended: {error}")));
        }
        self.restorable.extend(run.take_restorable());
        let has_begun_cut = run.has_begun_cut() && !self.restorable.is_empty();
        traffic.into_iter().for_each(|traffic| backups.send_batches(has_begun_cut, world, traffic));
        Ok(())
    }

    /// Restarts the backup of a cluster that is well, and returns its second new cut.
    pub fn await_point(&mut self, world: &mut World) -> Judgement<Timestamp> {
        let began = world.now();
        self.next_kill = began;
        loop {
            self.act(world, None)?;
            self.next_kill = Time::MAX;
            if let [.., before, last] = self.restorable[..]
                && before > wall_clock(began)
            {
                return Ok(last);
            }
            let advanced = self.backups.running.as_ref().map_or(began, |it| it.last_advance());
            require!(world.now() < advanced + RECOVERY_TIMEOUT, "the backup does not go on");
            world.step()?;
        }
    }
}
