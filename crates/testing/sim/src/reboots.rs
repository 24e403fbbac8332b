//! A kind of run in which machines are rebooted in turn beside dead ones, and something goes wrong with
//! the last reboot. The nemesis has the same faults, but its nodes are seldom dead for long enough.

use std::collections::BTreeSet;
use std::time::Duration;

use kore_control::GroupId;
use kore_model::RaftGroupId;
use tracing::info;

use crate::oracle::Judgement;
use crate::rng::SimRng;
use crate::traffic::Traffic;
use crate::{DiskCopy, FOR_EVER, Fault, HostId, Report, Shape, World, lost_majority};

/// After this long, the map has shown a node as silent for long enough that it counts as dead.
pub const UNTIL_DEAD: Duration = Duration::from_secs(16);
/// How long a server waits for guarantors.
const GUARANTOR_TIMEOUT: Duration = Duration::from_secs(10);
const SETTLING: Duration = Duration::from_secs(4);

/// Does what a server does on SIGTERM. The machine is then switched off.
pub fn shut_down(world: &mut World, host: HostId) -> Judgement {
    world.cluster.begin_stopping(host);
    world.run_for(Duration::from_millis(100))?;
    let is_ready = |it: &mut World| it.cluster.status(host).iter().all(|it| !it.delays_stop);
    world.run_until(GUARANTOR_TIMEOUT, is_ready)?;
    world.cluster.finish_stopping(host);
    world.expect("it stops", |it| it.cluster[host].process().is_none())?;
    world.cluster.cut_power(host);
    Ok(())
}

/// Waits until the host has all its replicas, and each is past probation and has a leader.
pub fn await_return(world: &mut World, host: HostId) -> Judgement {
    world.expect("the rebooted node takes part again", |world| {
        let (replicas, node) = (world.cluster.status(host), world.cluster[host].node());
        let held =
            world.cluster.map().groups().filter(|(_, it)| it.holders().any(|it| Some(it) == node));
        replicas.len() == held.count()
            && replicas.iter().all(|it| !it.on_probation && it.leader.is_some())
    })
}

pub fn simulate(seed: u64) -> Judgement<Report> {
    let mut rng = SimRng::new(seed);
    let (nodes, replicas, deaths) =
        rng.pick(&[(3, 3, 1), (3, 3, 1), (4, 3, 1), (5, 5, 1), (5, 5, 2)]);
    let mut shape = Shape::plain(nodes, rng.within(1..4));
    (shape.churns, shape.tick) = (true, 5 * kore_node::TICK);
    shape.settings.replicas = replicas;
    // With a spare node, the planner may repair the groups among the reboots.
    shape.settings.replace_after = Duration::from_secs(rng.pick(&[600, 600, 17, 20]));
    let world = World::new(shape, rng.bits())?;
    info!("{shape:?}");
    let mut live: Vec<_> = world.cluster.hosts().take(nodes as usize).collect();
    live.rotate_left(rng.within(0..nodes as usize));
    let dead = live.split_off(live.len() - deaths);
    let traffic = Traffic::new(rng.fork(), FOR_EVER);
    let mut run =
        Run { world, traffic, rng, live, dead, replicas: replicas as usize, copies: Vec::new() };
    run.serve(500..1500)?;
    run.kill_the_dead()?;
    for _ in 0..run.rng.within(0..4) {
        run.reboot()?;
    }
    let fault = run.last_reboot()?;
    let Run { mut world, .. } = run;
    match fault {
        Fault::LostMajority => world.converge()?,
        _ => world.recover_and_judge()?,
    }
    Ok(Report {
        runs: 1,
        simulated: world.now(),
        commits: world.history.commits() as u64,
        faults: [(fault, 1)].into(),
        hash: world.cluster.hash(),
        ..Report::default()
    })
}

struct Run {
    world: World,
    traffic: Traffic,
    rng: SimRng,
    live: Vec<HostId>,
    dead: Vec<HostId>,
    replicas: usize,
    copies: Vec<(HostId, DiskCopy)>,
}

impl Run {
    fn serve(&mut self, millis: std::ops::Range<u64>) -> Judgement {
        self.traffic.run_for(self.rng.millis(millis), &mut self.world)
    }

    fn kill_the_dead(&mut self) -> Judgement {
        self.dead.iter().for_each(|&host| self.world.cluster.cut_power(host));
        self.serve(100..1000)?;
        self.world.run_for(UNTIL_DEAD)
    }

    fn start_the_dead(&mut self) {
        self.dead.iter().for_each(|&host| self.world.cluster.start(host));
    }

    fn copy_disks(&mut self) {
        self.copies.extend(self.live.iter().map(|&it| (it, self.world.cluster.copy_disk(it))));
    }

    fn put_back_a_copy(&mut self, host: HostId) {
        let copies: Vec<_> = self.copies.iter().filter(|it| it.0 == host).collect();
        self.world.cluster.put_back(host, &self.rng.pick(&copies).1);
    }

    /// Shuts a host down under load. Returns it, and a host that shares a group with it.
    fn shut_one_down(&mut self) -> Judgement<(HostId, HostId)> {
        self.copy_disks();
        self.serve(100..1000)?;
        let (host, other) = self.pick_two();
        self.traffic.start_burst(&mut self.world);
        shut_down(&mut self.world, host)?;
        self.copy_disks();
        self.serve(10..2500)?;
        Ok((host, other))
    }

    fn pick_two(&mut self) -> (HostId, HostId) {
        let cluster = &self.world.cluster;
        let placement = cluster.map().placement(GroupId::Data(RaftGroupId(0)));
        let hosts = placement.iter().flat_map(|it| &it.replicas).map(|&it| cluster.host_of(it));
        let mut hosts: Vec<_> = hosts.filter(|it| self.live.contains(it)).collect();
        let host = hosts.remove(self.rng.within(0..hosts.len()));
        (host, self.rng.pick(&hosts))
    }

    /// A reboot that must need nobody's help, even if the machine returns with an old disk.
    fn reboot(&mut self) -> Judgement {
        let (host, _) = self.shut_one_down()?;
        if self.rng.percent(30) {
            self.put_back_a_copy(host);
        }
        self.world.cluster.start(host);
        await_return(&mut self.world, host)?;
        self.serve(300..1500)?;
        self.world.check_available()
    }

    fn last_reboot(&mut self) -> Judgement<Fault> {
        use Fault::*;
        let faults =
            [CleanStop, PowerCut, PowerCutMany, OldDiskTrap, ClonedNode, EmptyDisk, LostMajority];
        let fault = self.rng.pick(&faults);
        info!("the last reboot meets {fault:?}");
        match fault {
            PowerCut => self.cut_power_during_the_stop()?,
            PowerCutMany => self.lose_the_guarantor()?,
            // A group that has no dead replica would have only old disks, and nothing could tell.
            OldDiskTrap if self.live.len() < self.replicas => {
                self.put_back_copies_from_the_stop()?
            }
            ClonedNode => self.clone_the_guarantor()?,
            EmptyDisk => self.replace_a_disk()?,
            LostMajority => self.never_return()?,
            _ => self.return_with_the_dead()?,
        }
        Ok(fault)
    }

    /// The dead return at any moment of a stop, perhaps with the stopped host on an old disk.
    fn return_with_the_dead(&mut self) -> Judgement {
        self.copy_disks();
        let (host, _) = self.pick_two();
        self.world.cluster.begin_stopping(host);
        self.serve(1..1200)?;
        self.start_the_dead();
        shut_down(&mut self.world, host)?;
        if self.rng.percent(50) {
            self.put_back_a_copy(host);
        }
        self.serve(1..1500)?;
        self.world.cluster.start(host);
        self.serve(500..3000)
    }

    /// Either host loses power while the voters change, and the dead return before it or after it.
    fn cut_power_during_the_stop(&mut self) -> Judgement {
        let (host, other) = self.pick_two();
        self.world.cluster.begin_stopping(host);
        self.serve(1..1000)?;
        let victim = self.rng.pick(&[host, other]);
        self.world.cluster.cut_power(victim);
        if self.rng.percent(50) {
            self.start_the_dead();
        }
        self.serve(100..2000)?;
        self.world.cluster.cut_power(host);
        [host, other].into_iter().for_each(|it| self.world.cluster.start(it));
        self.serve(500..3000)
    }

    /// The guarantor ends too. An operator may then trust both disks, which have forgotten nothing.
    fn lose_the_guarantor(&mut self) -> Judgement {
        let (host, other) = self.shut_one_down()?;
        match self.rng.within(0..3) {
            0 => self.world.cluster.kill(other),
            1 => self.world.cluster.cut_power(other),
            _ => shut_down(&mut self.world, other)?,
        }
        [host, other].into_iter().for_each(|it| self.world.cluster.start(it));
        self.serve(1000..3000)?;
        if self.rng.percent(50) {
            [host, other].into_iter().for_each(|it| self.world.cluster.trust_disk(it));
            self.serve(1000..3000)?;
            self.world.check_available()?;
        }
        Ok(())
    }

    /// After more writes, every live host gets the disk that it had during the stop. They must serve
    /// nothing, so that no write is lost once the right disks are back.
    fn put_back_copies_from_the_stop(&mut self) -> Judgement {
        let (host, _) = self.shut_one_down()?;
        let copy = |run: &Self| -> Vec<_> {
            run.live.iter().map(|&it| (it, run.world.cluster.copy_disk(it))).collect()
        };
        let old = copy(self);
        self.world.cluster.start(host);
        await_return(&mut self.world, host)?;
        self.serve(500..2000)?;
        self.world.cluster.hosts().for_each(|it| self.world.cluster.cut_power(it));
        let current = copy(self);
        for (disks, is_old) in [(old, true), (current, false)] {
            for (host, disk) in &disks {
                self.world.cluster.cut_power(*host);
                self.world.cluster.put_back(*host, disk);
            }
            // No connection outlasts a power cut, but a simulated packet that is in flight would.
            self.world.run_for(Duration::from_millis(100))?;
            self.live.iter().for_each(|&it| self.world.cluster.start(it));
            self.serve(if is_old { 3000..5000 } else { 1..2 })?;
        }
        Ok(())
    }

    /// The guarantor is cut off, and runs on. A clone takes its place, and the dead return. Then the stopped
    /// host gets its disk from the stop, and reaches only the original.
    fn clone_the_guarantor(&mut self) -> Judgement {
        let (host, guarantor) = self.shut_one_down()?;
        let copy = self.world.cluster.copy_disk(host);
        let cluster = &mut self.world.cluster;
        let clone = cluster.start_clone(guarantor);
        cluster.isolate(guarantor);
        cluster.hosts().for_each(|it| cluster.network.misdirect(it, guarantor, clone));
        cluster.start(host);
        self.start_the_dead();
        self.serve(4000..7000)?;

        let cluster = &mut self.world.cluster;
        let has_gone_on = cluster.status(clone).iter().any(|it| !it.on_probation);
        if has_gone_on {
            cluster.cut_power(host);
            cluster.put_back(host, &copy);
            cluster.network.heal();
            for far in cluster.hosts().filter(|it| ![host, guarantor].contains(it)) {
                [host, guarantor].into_iter().for_each(|it| cluster.network.cut(it, far));
            }
            cluster.start(host);
            self.serve(3000..5000)?;
        }
        self.world.cluster.destroy_clone();
        self.trust_whoever_waits()
    }

    /// A disk that may have a twin waits in a reduced membership even when all are back.
    fn trust_whoever_waits(&mut self) -> Judgement {
        self.world.heal();
        self.world.run_for(SETTLING)?;
        for &host in &self.live {
            if self.world.cluster.status(host).iter().any(|it| !it.waiting_for.is_empty()) {
                self.world.cluster.trust_moved_disk(host);
            }
        }
        Ok(())
    }

    /// A dead host comes back empty during the reboot, or just after it, and is replaced.
    fn replace_a_disk(&mut self) -> Judgement {
        let (host, _) = self.shut_one_down()?;
        if self.rng.percent(50) {
            self.world.cluster.start(host);
            self.serve(1..1500)?;
        }
        self.world.cluster.wipe_disk(self.dead[0]);
        self.start_the_dead();
        self.serve(1..1500)?;
        self.world.cluster.start(host);
        await_return(&mut self.world, host)?;
        self.serve(500..3000)
    }

    /// The stopped host is gone for good, the dead return, and an operator recovers.
    fn never_return(&mut self) -> Judgement {
        let (host, _) = self.shut_one_down()?;
        self.world.accept_loss();
        self.start_the_dead();
        self.traffic.run_for(SETTLING + SETTLING, &mut self.world)?;
        let lost = BTreeSet::from_iter(self.world.cluster[host].node());
        lost_majority::recover(&mut self.world, &lost)?;
        self.serve(500..2000)
    }
}
