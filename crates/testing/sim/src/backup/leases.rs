//! Runs in which a standby is promoted while the first site keeps running.
//!
//! The follower and the standby's machines lose the store, pause and restart. A machine may be replaced while
//! the old one runs on, a second standby may follow the same location, and the operator may cancel. Each
//! reaches the store through a mount that caches absent names, and that is away now and then.
//!
//! - With no follower and no store, the standby alone keeps the first site serving.
//! - From the decision on, no leader of the first site serves, and no client is told of a commit.

use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::executor::block_on;
use kore_backup::{
    LeaseWait, OnDamage, Options, Promoter, RenewalMemory, Renewer, Repository, Schedule,
    SiteLease, Source,
};
use kore_control::{
    ClusterId, ClusterMap, ClusterMember, ClusterSettings, DiskId, GroupId, SiteLeaseId,
    StandbyChange,
};
use kore_model::{Instant, NodeId, PromotionId};
use object_store::memory::InMemory;
use rayon::prelude::*;

use super::source::BackupRun;
use super::store::{Mount, StoreFaults};
use crate::oracle::{Judgement, require};
use crate::rng::SimRng;
use crate::traffic::Traffic;
use crate::{Cluster, Shape, World};

const LEASE: SiteLease = SiteLease { id: SiteLeaseId(1), length: Duration::from_secs(4) };
const ROUND: Duration = Duration::from_millis(100);
const LEASE_ROUNDS: u32 = 40;

/// A machine's directory.
#[derive(Clone, Debug)]
struct Directory {
    token: (NodeId, String),
    memory: Arc<Mutex<Option<Vec<u8>>>>,
}

/// One process of `kore standby run`.
struct Machine {
    standby: ClusterMap,
    directory: Directory,
    store: Repository,
    renewer: Rc<Renewer>,
    run: BackupRun,
    has_store: bool,
    is_paused: bool,
}

struct Sites {
    world: World,
    traffic: Traffic,
    volume: Arc<InMemory>,
    /// The operator's.
    store: Repository,
    follower: BackupRun,
    is_follower_paused: bool,
    machines: Vec<Machine>,
    rng: SimRng,
}

fn standby_map(cluster: u64, nodes: u32) -> ClusterMap {
    let settings = ClusterSettings { nodes, replicas: 1, ..ClusterSettings::default() };
    let members =
        (1..=nodes).map(|it| ClusterMember::new(DiskId(it.into()), format!("b:{it}"), ""));
    ClusterMap::bootstrap(ClusterId(cluster), settings, members.collect())
}

impl Directory {
    fn new(node: NodeId, token: String) -> Self {
        Self { token: (node, token), memory: Arc::default() }
    }
}

impl RenewalMemory for Directory {
    fn load(&self) -> Option<Vec<u8>> {
        self.memory.lock().unwrap().clone()
    }

    fn store(&self, bytes: &[u8]) -> std::io::Result<()> {
        *self.memory.lock().unwrap() = Some(bytes.into());
        Ok(())
    }
}

fn mount(volume: &Arc<InMemory>, unmounts: u32, rng: &mut SimRng) -> Repository {
    let mount = Mount::new(volume, rng.fork());
    let repository = mount.as_directory();
    // It finds its marker.
    _ = block_on(repository.promotion());
    mount.set_faults(StoreFaults { unmounts, ..StoreFaults::default() });
    repository
}

impl Sites {
    fn start(seed: u64) -> Judgement<Self> {
        let mut rng = SimRng::new(seed);
        let mut world = World::new(Shape::plain(3, 2), rng.bits())?;
        world.recover()?;
        let volume = Arc::new(InMemory::new());
        let hour = Duration::from_secs(3600);
        let schedule = Schedule { point_every: 5 * ROUND, base_every: hour, keep: hour };
        let follower = BackupRun::start(
            &mut world,
            mount(&volume, 0, &mut rng),
            Options::new(""),
            Some(schedule),
            rng.fork(),
        );
        let store = mount(&volume, 0, &mut rng);
        block_on(store.add_standby(LEASE)).expect("it is in memory");
        let traffic = Traffic::new(rng.fork(), world.cluster.map().settings.id_window);
        let standby = standby_map(1, rng.pick(&[1, 3]));
        let machines = Vec::new();
        let mut sites = Self {
            world,
            traffic,
            volume,
            store,
            follower,
            is_follower_paused: false,
            machines,
            rng,
        };
        for (node, _) in standby.nodes() {
            sites.start_machine(standby.clone(), Directory::new(node, format!("first of {node}")));
        }
        Ok(sites)
    }

    fn start_machine(&mut self, standby: ClusterMap, directory: Directory) {
        let renewer = Rc::new(Renewer::new(Box::new(directory.clone())));
        let store = mount(&self.volume, 2, &mut self.rng);
        let (shared, map) = (renewer.clone(), self.world.cluster.map().clone());
        let run = BackupRun::spawn(&mut self.world, None, self.rng.fork(), async move |source| {
            loop {
                _ = shared.renew(source, &map).await;
                source.sleep(LEASE.period()).await;
            }
        });
        let (has_store, is_paused) = (true, false);
        self.machines.push(Machine {
            standby,
            directory,
            store,
            renewer,
            run,
            has_store,
            is_paused,
        });
    }

    fn run_round(&mut self) -> Judgement {
        let end = self.world.now() + ROUND;
        while self.world.now() < end {
            self.world.step()?;
            self.traffic.act(&mut self.world)?;
            if !self.is_follower_paused {
                require!(self.follower.act(&mut self.world).is_none(), "the follower has ended");
            }
            for machine in self.machines.iter_mut().filter(|it| !it.is_paused) {
                machine.run.act(&mut self.world);
            }
        }
        for machine in self.machines.iter().filter(|it| it.has_store && !it.is_paused) {
            let Machine { renewer, store, standby, directory, .. } = machine;
            let tokens = std::slice::from_ref(&directory.token);
            _ = self.rng.percent(40)
                && block_on(renewer.read_store(store, standby, tokens)).is_ok();
        }
        Ok(())
    }

    /// It has the store only if it had before.
    fn restart_machine(&mut self, which: usize) {
        let Machine { standby, directory, has_store, .. } = self.machines.remove(which);
        self.start_machine(standby, directory);
        self.machines.last_mut().expect("it has started").has_store = has_store;
    }

    fn run_for_a_lease(&mut self) -> Judgement {
        (0..LEASE_ROUNDS).try_for_each(|_| self.run_round())
    }

    fn disturb(&mut self) {
        let chosen = self.rng.within(0..self.machines.len());
        let machine = &mut self.machines[chosen];
        let (standby, directory) = (machine.standby.clone(), machine.directory.clone());
        let host = self.world.cluster.host_of(NodeId(self.rng.within(1..4)));
        match self.rng.within(0..100) {
            0..6 => machine.has_store ^= true,
            6..9 => machine.is_paused = !machine.is_paused && self.rng.percent(30),
            9 => self.restart_machine(chosen),
            10 if self.rng.percent(50) => {
                // The machine that it replaces runs on.
                machine.has_store = false;
                let token = self.rng.bits().to_string();
                self.start_machine(standby, Directory::new(directory.token.0, token));
            }
            11 if self.rng.percent(20) => {
                let token = self.rng.bits().to_string();
                self.start_machine(standby_map(2, 1), Directory::new(NodeId(1), token));
            }
            12..15 => self.is_follower_paused = self.rng.percent(70),
            15 => self.world.cluster.pause(host),
            16..22 => self.world.cluster.resume(host),
            _ => {}
        }
    }

    /// For each leader of a partition, whether it would serve a client now.
    fn leaders_serve(&mut self) -> Vec<bool> {
        let cluster = &mut self.world.cluster;
        let is_awake = |host: &_| cluster[*host].process().is_some_and(|it| !it.is_paused);
        let hosts = Vec::from_iter(cluster.hosts().filter(is_awake));
        let replicas = hosts.into_iter().flat_map(|it| cluster.status(it));
        replicas
            .filter(|it| it.serving && it.group != GroupId::Control)
            .map(|it| !it.is_fenced)
            .collect()
    }

    fn outlast_the_store(&mut self) -> Judgement {
        self.run_for_a_lease()?;
        self.is_follower_paused = true;
        self.machines.iter_mut().for_each(|it| it.has_store = false);
        (0..self.machines.len()).for_each(|_| self.restart_machine(0));
        for _ in 0..2 * LEASE_ROUNDS {
            self.run_round()?;
            require!(
                !self.leaders_serve().contains(&false),
                "an outage of the store stops the site"
            );
        }
        self.machines.iter_mut().for_each(|it| it.has_store = true);
        Ok(())
    }

    /// Returns whether the cut that it has decided is final.
    fn promote(&mut self) -> Judgement<Option<bool>> {
        let mut command = None;
        for _ in 0..8 * LEASE_ROUNDS {
            self.run_round()?;
            self.disturb();
            let (id, now) = (PromotionId(self.rng.bits()), Instant::default() + self.world.now());
            match (self.rng.within(0..200), &mut command) {
                (0, _) => _ = block_on(self.store.cancel_promotion(id, async |_| {})),
                (1..8, None) => {
                    let mut new = Promoter::new(self.store.clone(), id, true, OnDamage::Ignore);
                    command = block_on(new.request()).is_ok().then_some(new);
                }
                (_, Some(running)) => {
                    block_on(running.await_lease(|| now)).expect("it is in memory");
                    match block_on(running.try_to_decide()) {
                        Ok(Ok(cut)) => return Ok(Some(cut.is_final)),
                        Ok(Err(_)) => {}
                        Err(_) => command = None,
                    }
                }
                (_, None) => {}
            }
        }
        Ok(None)
    }
}

/// Returns whether a promotion has relied on the lease.
fn simulate(seed: u64) -> Judgement<bool> {
    let mut sites = Sites::start(seed)?;
    sites.outlast_the_store()?;
    let Some(is_final) = sites.promote()? else { return Ok(false) };
    let commits = sites.world.history.commits();
    for _ in 0..2 * LEASE_ROUNDS {
        require!(
            !sites.leaders_serve().contains(&true),
            "the first site serves after the decision"
        );
        sites.run_round()?;
        sites.disturb();
    }
    // After a fence, the standby has every batch whose receipt is still to come.
    require!(is_final || sites.world.history.commits() == commits, "it has acknowledged a batch");
    Ok(!is_final)
}

#[test]
fn a_site_outlasts_its_store_and_serves_nothing_once_its_standby_is_promoted() {
    let seeds = std::env::var("KORE_LEASE_SEEDS").map_or(40, |it| it.parse().unwrap());
    let run = |seed| simulate(seed).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
    let by_lease = (0..seeds).into_par_iter().filter(|&seed| run(seed)).count() as u64;
    assert!(by_lease > seeds / 5, "only {by_lease} promotions waited for the lease");
}

fn lost_site(sites: &Sites) -> Promoter {
    Promoter::new(sites.store.clone(), PromotionId(1), true, OnDamage::Ignore)
}

#[test]
fn a_machine_that_returns_on_its_directory_renews_after_another_has_stood_in() -> Judgement {
    let mut sites = Sites::start(1)?;
    sites.run_for_a_lease()?;
    let Machine { standby, directory, .. } = sites.machines.remove(0);
    sites.start_machine(standby.clone(), Directory::new(directory.token.0, "spare".into()));
    sites.run_for_a_lease()?;
    sites.machines.pop();
    sites.start_machine(standby, directory);
    sites.outlast_the_store()
}

/// The standby was away at the `forget`, and may find the request before it finds the site.
#[test]
fn no_promotion_waits_out_a_lease_that_the_site_has_forgotten() -> Judgement {
    for seed in 0..6 {
        let mut sites = Sites::start(seed)?;
        while block_on(sites.store.newest_base()).unwrap().is_none() {
            sites.run_round()?;
        }
        sites.run_for_a_lease()?;
        sites.is_follower_paused = true;
        sites.machines.iter_mut().for_each(|it| it.is_paused = true);
        let leader = sites.world.cluster.leaders(GroupId::Control)[0];
        sites.world.cluster.change_standby(leader, 1, StandbyChange::Exists(false));
        sites.run_for_a_lease()?;
        let mut promoter = lost_site(&sites);
        block_on(promoter.request()).unwrap();
        sites.machines.iter_mut().for_each(|it| it.is_paused = false);
        let mut wait = LeaseWait::Renewed;
        for _ in 0..2 * LEASE_ROUNDS {
            sites.run_round()?;
            wait =
                block_on(promoter.await_lease(|| Instant::default() + sites.world.now())).unwrap();
            assert!(
                block_on(promoter.try_to_decide()).unwrap().is_err(),
                "seed {seed}: it has decided"
            );
        }
        assert_eq!(wait, LeaseWait::NoLease);
    }
    Ok(())
}

/// The follower records the site while the map still has the fence.
#[test]
fn a_location_does_not_take_its_own_cancelled_fence_for_a_rivals() -> Judgement {
    let mut sites = Sites::start(1)?;
    sites.run_for_a_lease()?;
    block_on(lost_site(&sites).request()).unwrap();
    sites.run_for_a_lease()?;
    assert!(sites.world.cluster.map().standby.is_fenced());
    // With no majority, the map keeps its fence.
    let hosts = [1, 2].map(|it| sites.world.cluster.host_of(NodeId(it)));
    hosts.into_iter().for_each(|it| sites.world.cluster.kill(it));
    block_on(sites.store.cancel_promotion(PromotionId(1), async |_| {})).unwrap();
    (0..3).try_for_each(|_| sites.run_for_a_lease())?;
    block_on(lost_site(&sites).request()).unwrap();
    Ok(())
}

/// The hypervisor puts the wall clocks right, or else one machine has run on. Nothing renews the lease.
#[test]
fn a_paused_site_serves_nothing_once_any_clock_shows_that_its_lease_is_over() -> Judgement {
    for (seed, has_one_run_on) in (0..6).zip([false, true].into_iter().cycle()) {
        let mut sites = Sites::start(seed)?;
        sites.run_for_a_lease()?;
        assert!(sites.leaders_serve().contains(&true));
        let cluster = &mut sites.world.cluster;
        let paused = Vec::from_iter(
            (1..=3).skip(has_one_run_on.into()).map(|it| cluster.host_of(NodeId(it))),
        );
        paused.iter().for_each(|&host| cluster.pause_machine(host));
        sites.world.run_for(LEASE.length * 11 / 10)?;
        for &host in &paused {
            sites.world.cluster.resume(host);
            if !has_one_run_on {
                sites.world.cluster.set_clock(host, 0);
            }
        }
        // The running machine's word takes a heartbeat.
        sites.world.run_for(5 * ROUND * u32::from(has_one_run_on))?;
        for _ in 0..LEASE_ROUNDS {
            assert!(!sites.leaders_serve().contains(&true), "seed {seed}");
            sites.world.run_for(ROUND)?;
        }
    }
    Ok(())
}

#[test]
fn a_node_with_a_disk_from_before_the_standby_serves_nothing_without_the_lease() -> Judgement {
    for (seed, stop) in (0..6).zip([Cluster::kill, Cluster::cut_power].into_iter().cycle()) {
        let mut sites = Sites::start(seed)?;
        let host = sites.world.cluster.host_of(NodeId(1 + seed as u32 % 3));
        assert!(!sites.world.cluster.map().standby.exists);
        let old = sites.world.cluster.copy_disk(host);
        sites.run_for_a_lease()?;
        sites.is_follower_paused = true;
        sites.machines.clear();
        (0..2).try_for_each(|_| sites.run_for_a_lease())?;
        let commits = sites.world.history.commits();
        stop(&mut sites.world.cluster, host);
        sites.world.cluster.put_back(host, &old);
        sites.world.cluster.start(host);
        for _ in 0..2 * LEASE_ROUNDS {
            sites.run_round()?;
            assert!(!sites.leaders_serve().contains(&true), "seed {seed}");
        }
        assert_eq!(sites.world.history.commits(), commits);
    }
    Ok(())
}
