//! Runs in which a standby is promoted while the first site keeps running.
//!
//! The follower and the standby's machines lose the store, pause and restart. A machine may be replaced while
//! the old one runs on, a second standby may follow the same location, and the operator may cancel.
//!
//! - With no follower and no store, the standby alone keeps the first site serving.
//! - From the decision on, no leader of the first site serves, and no client is told of a commit.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::executor::block_on;
use kore_backup::{OnDamage, Options, Promoter, Renewer, Repository, Schedule, SiteLease, Source};
use kore_control::{
    ClusterId, ClusterMap, ClusterMember, ClusterSettings, DiskId, GroupId, SiteLeaseId,
};
use kore_model::{Instant, NodeId, PromotionId};
use object_store::memory::InMemory;
use rayon::prelude::*;

use super::source::BackupRun;
use crate::oracle::{Judgement, require};
use crate::rng::SimRng;
use crate::traffic::Traffic;
use crate::{Shape, World};

const LEASE: SiteLease = SiteLease { id: SiteLeaseId(1), length: Duration::from_secs(4) };
const ROUND: Duration = Duration::from_millis(100);
const LEASE_ROUNDS: u32 = 40;

/// One process of `kore standby run`.
struct Machine {
    standby: ClusterMap,
    directory: (NodeId, String),
    renewer: Rc<Renewer>,
    run: BackupRun,
    has_store: bool,
    is_paused: bool,
}

struct Sites {
    world: World,
    traffic: Traffic,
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

impl Sites {
    fn start(seed: u64) -> Judgement<Self> {
        let mut rng = SimRng::new(seed);
        let mut world = World::new(Shape::plain(3, 2), rng.bits())?;
        world.recover()?;
        let store = Repository::new(Arc::new(InMemory::new()));
        let hour = Duration::from_secs(3600);
        let schedule = Schedule { point_every: 5 * ROUND, base_every: hour, keep: hour };
        let follower = BackupRun::start(
            &mut world,
            store.clone(),
            Options::new(""),
            Some(schedule),
            rng.fork(),
        );
        block_on(store.add_standby(LEASE)).expect("it is in memory");
        let traffic = Traffic::new(rng.fork(), world.cluster.map().settings.id_window);
        let standby = standby_map(1, rng.pick(&[1, 3]));
        let machines = Vec::new();
        let mut sites =
            Self { world, traffic, store, follower, is_follower_paused: false, machines, rng };
        for (node, _) in standby.nodes() {
            sites.start_machine(standby.clone(), (node, format!("first of {node}")));
        }
        Ok(sites)
    }

    fn start_machine(&mut self, standby: ClusterMap, directory: (NodeId, String)) {
        let tokens = std::slice::from_ref(&directory);
        let renewer = Rc::new(Renewer::new(self.store.clone(), &standby, tokens));
        let (shared, map) = (renewer.clone(), self.world.cluster.map().clone());
        let run = BackupRun::spawn(&mut self.world, None, self.rng.fork(), async move |source| {
            loop {
                _ = shared.renew(source, &map).await;
                source.sleep(LEASE.period()).await;
            }
        });
        let (has_store, is_paused) = (true, false);
        self.machines.push(Machine { standby, directory, renewer, run, has_store, is_paused });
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
            _ = self.rng.percent(40) && block_on(machine.renewer.read_store()).is_ok();
        }
        Ok(())
    }

    fn disturb(&mut self) {
        let chosen = self.rng.within(0..self.machines.len());
        let machine = &mut self.machines[chosen];
        let (standby, directory) = (machine.standby.clone(), machine.directory.clone());
        let host = self.world.cluster.host_of(NodeId(self.rng.within(1..4)));
        match self.rng.within(0..100) {
            0..6 => machine.has_store ^= true,
            6..9 => machine.is_paused = !machine.is_paused && self.rng.percent(30),
            9 => {
                self.machines.remove(chosen);
                self.start_machine(standby, directory);
            }
            10 if self.rng.percent(50) => {
                // The machine that it replaces runs on.
                machine.has_store = false;
                let token = self.rng.bits().to_string();
                self.start_machine(standby, (directory.0, token));
            }
            11 if self.rng.percent(20) => {
                let token = self.rng.bits().to_string();
                self.start_machine(standby_map(2, 1), (NodeId(1), token));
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
        (0..LEASE_ROUNDS).try_for_each(|_| self.run_round())?;
        self.is_follower_paused = true;
        self.machines.iter_mut().for_each(|it| it.has_store = false);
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
