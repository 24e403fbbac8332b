//! A run with a continuous backup, which is killed now and then, under the usual traffic and faults.
//! Some of its restore points are then restored or promoted, and checked against the history.

use std::time::Duration;

use futures::executor::block_on;
use kore_backup::{Error, Manifest, NodeDisks, Repository, Restore, Schedule, Standby};
use kore_control::ClusterMap;
use kore_model::Timestamp;

use super::{Backups, COMPLETION_TIMEOUT, FAULT_PHASE, draw_traffic, draw_world};
use crate::nemesis::Nemesis;
use crate::oracle::{Judgement, Violation, require};
use crate::rng::SimRng;
use crate::traffic::Traffic;
use crate::{Report, Time, World, wall_clock};

/// How many of a run's points are restored, besides the first after the faults.
const RESTORES_MAX: usize = 3;
/// Once the cluster is well, a point must be restorable within this time, and what
/// [the run imposes](super::source::BackupRun::imposed_delay) on a base.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) struct Follower {
    pub backups: Backups,
    schedule: Schedule,
    next_kill: Time,
    /// The cuts that it has said can be restored, each with a time by which it had not begun.
    pub restorable: Vec<(Timestamp, Time)>,
}

pub fn simulate(seed: u64) -> Judgement<Report> {
    let mut rng = SimRng::new(seed);
    let mut world = draw_world(seed, &mut rng)?;
    let mut traffic = draw_traffic(seed, &mut rng, &world);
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
    chosen.retain(|&(taken, _)| taken + schedule.keep >= wall_clock(world.now()));
    while chosen.len() > RESTORES_MAX {
        chosen.remove(rng.within(0..chosen.len()));
    }
    for (taken, began) in chosen.into_iter().chain([last]) {
        let found = block_on(follower.backups.repository.at(taken));
        let manifest = found.map_err(|why| Violation(format!("{taken:?} is lost: {why}")))?;
        require!(manifest.taken == taken, "{taken:?} is restored as {:?}", manifest.taken);
        let earlier =
            if rng.percent(40) { follower.cuts_before(&manifest, &mut rng) } else { vec![] };
        let mut restored = follower.backups.restore_by_way_of(&earlier, &manifest, &world)?;
        let began = began.max(taken - wall_clock(Time::ZERO));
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
    let standby = Standby::new(Restore::begin(repository, &earlier[0], map, None, disks)?);
    let (groups, mut at) = (standby.groups(), earlier[0].clone());
    for &group in &groups {
        standby.load(group).await?;
    }
    for cut in earlier.iter().chain([last]) {
        let Some(next) = repository.step(&at, cut.taken).await? else { continue };
        for &group in &groups {
            standby.advance(group, &next).await?;
        }
        standby.expire(&next)?;
        at = next;
    }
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
        let times = self.restorable.iter().filter(|it| it.0 < last.taken && rng.percent(70));
        let cuts = times.filter_map(|&(it, _)| block_on(self.backups.repository.at(it)).ok());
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
    pub fn await_point(&mut self, world: &mut World) -> Judgement<(Timestamp, Time)> {
        self.next_kill = world.now();
        self.act(world, None)?;
        self.await_second_cut(world)
    }

    fn await_second_cut(&mut self, world: &mut World) -> Judgement<(Timestamp, Time)> {
        let began = world.now();
        self.run_until(world, |it, _| matches!(it.restorable[..], [.., (_, at), _] if at > began))?;
        Ok(*self.restorable.last().expect("there are two"))
    }

    /// Lets the backup run on, in a cluster that is well.
    pub fn run_until(
        &mut self,
        world: &mut World,
        is_done: impl Fn(&Self, &World) -> bool,
    ) -> Judgement {
        let began = world.now();
        self.next_kill = Time::MAX;
        while !is_done(self, world) {
            let imposed = self.backups.running.as_ref().expect("it runs").imposed_delay();
            let timeout = COMPLETION_TIMEOUT.min(RECOVERY_TIMEOUT + imposed);
            require!(world.now() < began + timeout, "the backup does not go on");
            world.attend_to_a_doubt()?;
            world.step()?;
            self.act(world, None)?;
        }
        Ok(())
    }

    /// It takes a base only for a new series.
    #[cfg(test)]
    pub fn with_rare_bases(point_every: Duration) -> Self {
        let hour = Duration::from_secs(3600);
        Self::new(SimRng::new(1), Schedule { point_every, base_every: hour, keep: hour })
    }
}

#[cfg(test)]
mod tests {
    use kore_backup::Options;
    use kore_model::{Batch, Key, Request, RequestId};

    use super::*;
    use crate::backup::source::BackupRun;
    use crate::{CALL_TIMEOUT, FOR_EVER, Shape, TABLE};

    /// Returns a follower whose first base takes over three minutes.
    fn start_slow_base() -> Judgement<(Follower, World)> {
        let mut world = World::new(Shape { slice_bytes: 1000, ..Shape::plain(3, 1) }, 1)?;
        world.recover()?;
        for _ in 0..100 {
            let label = world.history.next_id().label(0);
            let batch = Batch::new().with_id(RequestId::undated(label.clone(), FOR_EVER));
            let batch = batch.put(Key::new(TABLE, label), vec![7; 1000]);
            world.call(Request::Batch(batch), CALL_TIMEOUT)?;
        }
        let mut follower = Follower::with_rare_bases(Duration::from_secs(1));
        let (repository, schedule) = (follower.backups.repository.clone(), follower.schedule);
        let bytes_per_second = 500.try_into().ok();
        let options = Options { bytes_per_second, object_bytes: 2000, ..Options::new("") };
        let run = BackupRun::start(&mut world, repository, options, Some(schedule), SimRng::new(1));
        follower.backups.running = Some(run);
        Ok((follower, world))
    }

    #[test]
    fn a_base_has_the_time_that_its_rate_limit_takes() -> Judgement {
        let (mut follower, mut world) = start_slow_base()?;
        follower.await_second_cut(&mut world)?;
        assert!(world.now() > RECOVERY_TIMEOUT);
        Ok(())
    }

    #[test]
    fn a_backup_that_copies_nothing_has_no_more_time_for_its_rate_limit() -> Judgement {
        let (mut follower, mut world) = start_slow_base()?;
        world.cluster.hosts().for_each(|host| world.cluster.kill(host));
        let began = world.now();
        let violation = follower.await_second_cut(&mut world).unwrap_err();
        assert_eq!(violation.0, "the backup does not go on");
        assert!(world.now() < began + RECOVERY_TIMEOUT + Duration::from_secs(1));
        Ok(())
    }
}
