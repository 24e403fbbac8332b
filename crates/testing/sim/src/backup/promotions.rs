//! A run in which an operator promotes a standby, and cancels that, through a [store](super::store) that
//! misbehaves. The backup's clock jumps, and a Raft group may lose its majority.
//!
//! - Every cut that is reported can be restored, unless a bit has flipped, and none is dated far ahead.
//! - All commands and machines come to one cut, and to none after a `cancel` has succeeded.
//! - That cut has every point that was reported before the request, and can be restored.
//! - Every leader of the first site gets fenced, and no node is promoted in a second directory.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::executor::block_on;
use kore_backup::{
    ChosenCut, Error, Manifest, NodeDisks, OnDamage, Options, Promoter, Promotion, Repository,
    Restore, Schedule, SiteLease, Standby, StandbyCursor, StandbyStep, restored_map,
};
use kore_control::{ClusterId, SiteLeaseId};
use kore_model::{NodeId, PromotionId, Timestamp};
use kore_storage::{EventStoreConfig, MemoryDisk, WalConfig};
use object_store::memory::InMemory;
use tracing::info;

use super::source::BackupRun;
use super::store::{Mount, StoreFaults, flip_a_bit};
use crate::oracle::{Judgement, Violation, require};
use crate::rng::SimRng;
use crate::traffic::Traffic;
use crate::{Report, Shape, Time, World, wall_clock};

/// The operator and the standby's machines act once in each round.
const ROUND: Duration = Duration::from_millis(100);
const FAULTY_ROUNDS: u32 = 80;
/// The standby must be promoted within so many rounds in all.
const ROUNDS_MAX: u32 = 400;
/// The first site must be fenced so many rounds after that, and a machine that starts only then must finish.
const LATE_ROUNDS: u32 = 60;
const DAY_MILLIS: i64 = 86_400_000;

/// The first site, with its continuous backup.
struct FirstSite {
    world: World,
    traffic: Traffic,
    mount: Arc<Mount>,
    schedule: Schedule,
    follower: Option<BackupRun>,
    /// The store as it really is.
    truth: Repository,
    has_flipped_bit: bool,
    newest_reported: Timestamp,
}

/// Runs the commands, and remembers what they have said.
struct Operator {
    repository: Repository,
    command: Option<Promoter>,
    /// The newest cut that had been reported at the first `promote` since the last `cancel` succeeded.
    asked_at: Option<Timestamp>,
    decided: Option<ChosenCut>,
    /// Whether a fall-back has found a damaged object in every base, while the store was well.
    has_no_sound_cut: bool,
}

pub fn simulate(seed: u64) -> Judgement<Report> {
    let (rng, volume) = (&mut SimRng::new(seed), &Arc::new(InMemory::new()));
    let mut site = FirstSite::start(volume, rng)?;
    let is_directory = seed % 4 == 1;
    if is_directory {
        site.mount.as_directory();
        site.restart_follower(rng);
        site.mount.set_faults(StoreFaults::default());
    }
    while site.newest_reported == Timestamp(0) {
        require!(site.world.now() < ROUND * ROUNDS_MAX, "the backup stores nothing");
        site.run_round()?;
    }
    site.mount.set_faults(follower_faults(rng));
    // Without site leases, only the fence stops the first site.
    if rng.percent(30) {
        let lease = SiteLease { id: SiteLeaseId(1), length: SiteLease::DEFAULT_LENGTH };
        block_on(site.truth.add_standby(lease)).expect("it is in memory");
    }
    let mounts = [(); 3].map(|()| Mount::new(volume, rng.fork()));
    let [ours, first, second] = mounts.each_ref().map(|mount| {
        mount.set_faults(StoreFaults { late_puts: 300, short_listings: 500, unmounts: 20 });
        if is_directory { mount.as_directory() } else { mount.open() }
    });
    let mut operator = Operator {
        repository: ours,
        command: None,
        asked_at: None,
        decided: None,
        has_no_sound_cut: false,
    };
    let start = |repository, node| run_machine(repository, NodeId(node)).boxed_local();
    let (mut machines, mut promoted) = (vec![start(first, 1), start(second, 2)], Vec::new());
    let (first_command, loses_group) = (rng.within(10..50), rng.percent(40));
    let mut late_rounds = 0..LATE_ROUNDS;
    for round in 0.. {
        site.run_round()?;
        if round == first_command && loses_group {
            site.lose_a_majority(rng);
        } else if round == first_command && rng.percent(40) {
            flip_a_bit(volume, rng);
            site.has_flipped_bit = true;
        }
        if round < FAULTY_ROUNDS {
            site.disturb_follower(rng);
            mounts
                .iter()
                .chain([&site.mount])
                .for_each(|it| _ = rng.percent(15) && it.land_late_put());
            // A decision whose write was late is judged as of when it was made.
            operator.check_record(&site)?;
            if round >= first_command && rng.percent(50) {
                mounts[0].end_calm();
                operator.act_at_random(&site, rng)?;
            }
        } else {
            for mount in mounts.iter().chain([&site.mount]) {
                mount.set_faults(StoreFaults::default());
                mount.land_late_put();
            }
            operator.check_record(&site)?;
            if operator.command.is_none() || round == FAULTY_ROUNDS {
                operator.promote(&site, true, rng);
            }
            if operator.go_on(&site)?.is_some_and(is_damage_in_base) {
                require!(!site.has_sound_base(), "a fall-back has missed a sound base");
                operator.has_no_sound_cut = true;
            }
        }
        operator.check_record(&site)?;
        machines.retain_mut(|it| it.now_or_never().map(|done| promoted.push(done)).is_none());
        promoted.iter().try_for_each(|&(_, cut)| operator.note_decision(cut, &site))?;
        if promoted.len() == 2 && late_rounds.next() == Some(LATE_ROUNDS - 1) {
            machines.push(start(site.truth.clone(), 3));
        }
        // If the promotion had to ignore damage, a machine may find every base damaged.
        if promoted.len() == 3
            || round == ROUNDS_MAX
                && operator.has_no_sound_cut
                && site.has_only_damaged_base(operator.decided)
        {
            break;
        }
        require!(round < ROUNDS_MAX, "only {} machines were promoted", promoted.len());
    }
    for host in site.world.cluster.hosts() {
        let replicas = site.world.cluster.status(host);
        let mut leaders =
            replicas.iter().filter(|it| it.serving && it.group != kore_control::GroupId::Control);
        require!(leaders.all(|it| it.is_fenced), "{host} leads a group that is not fenced");
    }
    if let [.., (cluster, _), _, _] = promoted[..] {
        let again = block_on(site.truth.claim_node(cluster, NodeId(1), "an emptied directory"));
        require!(matches!(again, Err(Error::NodePromoted(_))), "a node is promoted twice");
    }
    let (simulated, commits) = (site.world.now(), site.world.history.commits() as u64);
    Ok(Report {
        runs: 1,
        simulated,
        commits,
        hash: site.world.cluster.hash(),
        backups: 1,
        ..Report::default()
    })
}

/// No point is stored while some bases seem to fail, and the next succeeds. The one that is reported must be found.
pub fn take_bases_between_two_points(seed: u64) -> Judgement {
    let mut site = FirstSite::start(&Arc::default(), &mut SimRng::new(seed))?;
    let run_until = |site: &mut FirstSite, is_done: fn(&FirstSite, usize) -> bool| {
        while !is_done(site, block_on(site.truth.names()).expect("it is in memory").len()) {
            require!(site.world.now() < 10 * ROUND * ROUNDS_MAX, "the backup takes no base");
            site.run_round()?;
        }
        Ok(())
    };
    site.mount.lose_answers(|path| path.ends_with("manifest"), |_| false);
    run_until(&mut site, |_, bases| bases > 0)?;
    site.mount.lose_answers(|path| path.ends_with("manifest"), |path| path.contains("/points/"));
    run_until(&mut site, |_, bases| bases > 4)?;
    site.mount.lose_answers(|_| false, |path| path.contains("/points/"));
    run_until(&mut site, |site, _| site.newest_reported > Timestamp(0))
}

/// At the higher rate, few bases are completed.
fn follower_faults(rng: &mut SimRng) -> StoreFaults {
    let rate = rng.pick(&[3, 20]);
    StoreFaults { late_puts: rate, short_listings: 0, unmounts: rate }
}

/// What `kore standby run` and its supervisor do. It yields in place of each wait.
async fn run_machine(repository: Repository, node: NodeId) -> (ClusterId, ChosenCut) {
    let (repository, mut unfit) = (&repository, Vec::new());
    loop {
        match stand_by(repository, node, &unfit).await {
            Ok(Some(promoted)) => return promoted,
            Ok(None) => {}
            Err(Error::Damaged { backup, .. }) if Repository::is_base(&backup) => {
                unfit.push(backup.into())
            }
            Err(error) => {
                info!("the standby of node {node} fails: {error}");
                unfit.clear();
            }
        }
        futures::pending!();
    }
}

async fn stand_by(
    repository: &Repository,
    node: NodeId,
    unfit: &[kore_model::Name],
) -> Result<Option<(ClusterId, ChosenCut)>, Error> {
    let mut cursor = StandbyCursor::begin(repository, unfit).await?;
    let nodes = ["a:1", "b:1", "c:1"].map(|address| (address.to_owned(), String::new()));
    let (first, disk) = (cursor.at().clone(), Arc::new(MemoryDisk::new()));
    let map = restored_map(&first.for_standby(), &nodes, 3, None, "");
    let (wal, events) = (WalConfig { segment_bytes: 64 << 10 }, EventStoreConfig::default());
    let disks = vec![NodeDisks { node, disk: disk.clone(), events_disk: disk, wal, events }];
    let standby = Standby::new(Restore::begin(repository, &first, &map, None, disks)?);
    for group in standby.groups() {
        standby.load(group).await?;
    }
    let apply = async |next: &Manifest| {
        for group in standby.groups() {
            standby.advance(group, next).await?;
        }
        standby.expire(next)
    };
    loop {
        match cursor.step(repository, (&map, &[node]), apply).await {
            Ok(StandbyStep::Promoted(cut)) => {
                repository.claim_node(map.cluster, node, "its directory").await?;
                return Ok(Some((map.cluster, cut)));
            }
            Ok(StandbyStep::NeedsBase) => return Ok(None),
            Ok(StandbyStep::Advanced | StandbyStep::Idle) => {}
            Err(error) => info!("the standby of node {node} waits: {error}"),
        }
        futures::pending!();
    }
}

fn is_damage_in_base(error: Error) -> bool {
    matches!(error, Error::Damaged { backup, .. } if Repository::is_base(&backup))
}

async fn verify(repository: &Repository, cut: &Manifest) -> Result<(), Error> {
    let mut all = Vec::new();
    for group in cut.settings.layout().groups() {
        all.push(kore_backup::verify(repository, cut, group).await?);
    }
    kore_backup::Verified::check_cut(cut, all)
}

impl FirstSite {
    /// Its store is well at first.
    fn start(volume: &Arc<InMemory>, rng: &mut SimRng) -> Judgement<Self> {
        let world = World::new(Shape::plain(5, 5), rng.bits())?;
        let [base_every, keep] =
            [rng.pick(&[2, 2, 5]), rng.pick(&[2, 3600])].map(Duration::from_secs);
        let mut site = Self {
            traffic: Traffic::new(rng.fork(), world.cluster.map().settings.id_window),
            world,
            mount: Mount::new(volume, rng.fork()),
            schedule: Schedule { point_every: rng.millis(100..400), base_every, keep },
            follower: None,
            truth: Repository::new(volume.clone()),
            has_flipped_bit: false,
            newest_reported: Timestamp(0),
        };
        site.world.recover()?;
        site.restart_follower(rng);
        site.mount.set_faults(StoreFaults::default());
        Ok(site)
    }

    /// The store is well while the follower makes its claim.
    fn restart_follower(&mut self, rng: &mut SimRng) {
        self.mount.set_faults(StoreFaults::default());
        let (repository, schedule) = (self.mount.open(), Some(self.schedule));
        let run =
            BackupRun::start(&mut self.world, repository, Options::new(""), schedule, rng.fork());
        self.follower = Some(run);
        self.mount.set_faults(follower_faults(rng));
    }

    fn disturb_follower(&mut self, rng: &mut SimRng) {
        if rng.percent(2) {
            self.restart_follower(rng);
        }
        if let Some(follower) = self.follower.as_ref().filter(|_| rng.percent(5)) {
            follower.set_clock_error(rng.pick(&[0, 0, DAY_MILLIS, -DAY_MILLIS]));
        }
    }

    fn lose_a_majority(&mut self, rng: &mut SimRng) {
        let map = self.world.cluster.map().clone();
        // With no control group, no fence reaches the map.
        let lost = if rng.percent(60) { map.control.clone() } else { rng.pick(&map.placements) };
        for node in lost.holders().take(lost.replicas.len() / 2 + 1) {
            self.world.cluster.kill(self.world.cluster.host_of(node));
        }
    }

    fn run_round(&mut self) -> Judgement {
        let (end, follower): (Time, _) =
            (self.world.now() + ROUND, self.follower.as_mut().expect("it runs"));
        while self.world.now() < end {
            self.world.step()?;
            self.traffic.act(&mut self.world)?;
            if let Some(Err(error)) = follower.act(&mut self.world) {
                return Err(Violation(format!("a continuous backup ended: {error}")));
            }
            for (taken, _) in follower.take_restorable() {
                require!(taken <= wall_clock(end), "{taken:?} is in the future");
                let restored = block_on(async {
                    let cut = self.truth.at(taken).await?;
                    verify(&self.truth, &cut).await.map(|()| cut.taken)
                });
                let is_sound = restored.as_ref().is_ok_and(|&it| it == taken);
                require!(is_sound || self.has_flipped_bit, "{taken:?} is restored as {restored:?}");
                self.newest_reported = self.newest_reported.max(taken);
            }
        }
        Ok(())
    }

    fn has_taken_lease(&self) -> bool {
        block_on(self.truth.obeyed_lease()).expect("it is in memory").is_some()
    }

    fn has_sound_base(&self) -> bool {
        let restore =
            async |name: &str| verify(&self.truth, &self.truth.manifest(name).await?).await;
        let names = block_on(self.truth.names()).expect("it is in memory");
        names.iter().any(|name| block_on(restore(name)).is_ok())
    }

    fn has_only_damaged_base(&self, decided: Option<ChosenCut>) -> bool {
        let restore = async {
            let cursor = StandbyCursor::begin(&self.truth, &[]).await?;
            verify(&self.truth, cursor.at()).await
        };
        self.has_flipped_bit && decided.is_some() && block_on(restore).is_err_and(is_damage_in_base)
    }
}

impl Operator {
    fn act_at_random(&mut self, site: &FirstSite, rng: &mut SimRng) -> Judgement {
        match rng.within(0..10) {
            0..3 => self.promote(site, rng.percent(30), rng),
            3..5 => {
                let id = PromotionId(rng.bits());
                let cancelled = block_on(self.repository.cancel_promotion(id, async |_| {}));
                info!("cancel: {cancelled:?}");
                if let Ok(()) | Err(Error::NoPromotion) = cancelled {
                    require!(self.decided.is_none(), "a decided promotion was cancelled");
                    self.asked_at = None;
                }
            }
            _ => _ = self.go_on(site)?,
        }
        Ok(())
    }

    fn promote(&mut self, site: &FirstSite, is_site_lost: bool, rng: &mut SimRng) {
        let on_damage = match site.has_flipped_bit {
            true if self.has_no_sound_cut => OnDamage::Ignore,
            true => OnDamage::FallBack,
            false => OnDamage::Refuse,
        };
        let id = PromotionId(rng.bits());
        // The wait for the lease has runs of its own, in `leases`.
        let mut command = Promoter::new(self.repository.clone(), id, is_site_lost, on_damage)
            .with_site_stopped(is_site_lost)
            .with_others_unpromoted(is_site_lost && !site.has_taken_lease());
        self.asked_at.get_or_insert(site.newest_reported);
        let requested = block_on(command.request());
        info!("promote, with the site lost: {is_site_lost}: {requested:?}");
        self.command = requested.is_ok().then_some(command);
    }

    /// Returns the command's error, if it fails.
    fn go_on(&mut self, site: &FirstSite) -> Judgement<Option<Error>> {
        let Some(mut command) = self.command.take() else { return Ok(None) };
        match block_on(command.try_to_decide()) {
            Ok(Ok(cut)) => {
                let may_be_older = self.decided.is_some() || cut.is_final || site.has_flipped_bit;
                require!(
                    may_be_older || site.newest_reported <= cut.taken,
                    "{cut:?} is not the newest"
                );
                self.note_decision(cut, site)?;
            }
            Ok(Err(_)) => self.command = Some(command),
            Err(error) => {
                info!("promote fails: {error}");
                return Ok(Some(error));
            }
        }
        Ok(None)
    }

    fn check_record(&mut self, site: &FirstSite) -> Judgement {
        match block_on(site.truth.promotion()).expect("no bit of it flips") {
            Some(Promotion::Decided(_, cut)) => self.note_decision(cut, site),
            other => {
                require!(self.decided.is_none(), "a decision has become {other:?}");
                let is_requested = matches!(other, Some(Promotion::Requested(_)));
                require!(self.asked_at.is_some() || !is_requested, "a request outlives `cancel`");
                Ok(())
            }
        }
    }

    fn note_decision(&mut self, cut: ChosenCut, site: &FirstSite) -> Judgement {
        let first = *self.decided.get_or_insert(cut);
        require!(cut == first, "the promotion is at {first:?}, and at {cut:?}");
        let asked_at = self.asked_at.ok_or(Violation("a decision outlives `cancel`".into()))?;
        require!(
            asked_at <= cut.taken || site.has_flipped_bit,
            "{cut:?} lacks the cut of {asked_at:?}"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;
    use object_store::{ObjectStore, ObjectStoreExt};

    use super::*;

    fn run_until(site: &mut FirstSite, is_done: impl Fn(&FirstSite) -> bool) -> Judgement {
        while !is_done(site) {
            require!(site.world.now() < 10 * ROUND * ROUNDS_MAX, "the backup does not go on");
            site.run_round()?;
        }
        Ok(())
    }

    /// Each round checks that what is reported can be restored.
    #[test]
    fn no_base_is_reported_whose_manifest_is_beneath_the_volume() -> Judgement {
        let mut site = FirstSite::start(&Arc::default(), &mut SimRng::new(1))?;
        site.mount.hide_next_manifest();
        run_until(&mut site, |site| site.newest_reported > Timestamp(0))
    }

    /// The newest points are hidden from both listings of the decision.
    #[test]
    fn no_cut_is_decided_before_one_that_the_command_or_a_standby_has_seen() -> Judgement {
        for has_standby in [false, true] {
            let volume = Arc::new(InMemory::new());
            let mut site = FirstSite::start(&volume, &mut SimRng::new(1))?;
            run_until(&mut site, |site| site.newest_reported > Timestamp(0))?;
            let base = site.newest_reported;
            run_until(&mut site, |site| site.newest_reported > base)?;
            let mut promoter =
                Promoter::new(site.truth.clone(), PromotionId(1), true, OnDamage::Refuse)
                    .with_site_stopped(true)
                    .with_others_unpromoted(true);
            block_on(promoter.request()).unwrap();
            match has_standby {
                true => {
                    assert!(run_machine(site.truth.clone(), NodeId(1)).now_or_never().is_none())
                }
                false => _ = block_on(promoter.newest_cut()).unwrap(),
            }
            let objects: Vec<_> = block_on(volume.list(None).try_collect()).unwrap();
            let newest = objects.iter().rfind(|it| it.location.as_ref().contains("/points/"));
            block_on(volume.delete(&newest.unwrap().location)).unwrap();
            block_on(promoter.try_to_decide()).unwrap_err();
        }
        Ok(())
    }

    #[test]
    fn a_fall_back_from_a_damaged_final_point_takes_the_base_after_it() -> Judgement {
        let (volume, rng) = (Arc::new(InMemory::new()), &mut SimRng::new(1));
        let mut site = FirstSite::start(&volume, rng)?;
        site.schedule = Schedule { base_every: 10 * ROUND, keep: Duration::MAX, ..site.schedule };
        site.restart_follower(rng);
        site.mount.set_faults(StoreFaults::default());
        let (id, store) = (PromotionId(1), site.truth.clone());
        let newest_base = || block_on(store.newest_base()).unwrap().unwrap().taken;
        let newest_cut = || block_on(store.newest_cut(id)).unwrap();
        let mut run_until = |is_done: &dyn Fn(&FirstSite) -> bool| run_until(&mut site, is_done);
        run_until(&|site| site.newest_reported > Timestamp(0))?;
        let mut promoter = Promoter::new(store.clone(), id, true, OnDamage::FallBack);
        block_on(promoter.request()).unwrap();
        run_until(&|_| newest_cut().is_final)?;
        // The point before the second of these is final too.
        for _ in 0..2 {
            let after = newest_cut().taken;
            run_until(&|_| newest_base() > after)?;
        }

        // The site was lost before it stored a point after that base.
        let base = newest_base();
        let objects: Vec<_> = block_on(volume.list(None).try_collect()).unwrap();
        let dated = |kind: &'static str| {
            let paths = objects.iter().map(|it| &it.location);
            paths.filter_map(move |it| {
                let (date, _) = it.as_ref().split_once(kind)?.1.split_once('-')?;
                Some((Timestamp(date.parse().unwrap()), it))
            })
        };
        for (_, path) in dated("/points/").filter(|it| it.0 > base) {
            block_on(volume.delete(path)).unwrap();
        }
        let point = newest_cut();
        assert!(point.is_final && point.taken < base, "{point:?}");
        let (_, entries) = dated("/data/").rfind(|it| it.0 == point.taken).unwrap();
        let bytes = block_on(async { volume.get(entries).await?.bytes().await });
        let mut bytes = bytes.unwrap().to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        block_on(volume.put(entries, bytes.into())).unwrap();

        let decided = block_on(promoter.try_to_decide()).unwrap().unwrap();
        assert_eq!((decided.taken, decided.is_final), (base, true));
        let machine = run_machine(store.clone(), NodeId(1)).now_or_never();
        assert_eq!(machine.map(|it| it.1), Some(decided));
        Ok(())
    }
}
