//! The nemesis, which injects faults. It chooses each fault, its victim and its moment.
//!
//! It keeps two limits, which are those of Kore's guarantees. At most a minority of any group has
//! lost data and not yet caught up, and at most one clock is wrong by less than a minute. Any other
//! faults may overlap.

mod administration;
mod churn;
mod clean_stops;
mod clocks;
mod data_loss;
mod identity;
mod scenarios;

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{RaftGroupId, Resource};
use kore_node::MemoryRoom;
use tracing::info;

use self::churn::CHURN;
use self::data_loss::DataLoss;
use crate::cluster::SYNC_MICROS;
use crate::rng::SimRng;
use crate::schedule::Schedule;
use crate::traffic::Traffic;
use crate::world::WorldEvent;
use crate::{Cluster, Endpoint, HostId, NetworkConditions, Time, World};

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Kill,
    KillMany,
    PowerCut,
    PowerCutMany,
    Pause,
    StallWorker,
    Isolate,
    CutOneWay,
    CutPair,
    CutSome,
    CutClient,
    BadNetwork,
    WrongClock,
    ClockJump,
    SlowDisk,
    HungDisk,
    FullDisk,
    NearLimit,
    FailingDisk,
    DamagedDisk,
    OldDisk,
    EmptyDisk,
    OldDiskTrap,
    LostTxnMessages,
    DeposedLeader,
    NoVolume,
    ClonedNode,
    SwappedAddresses,
    AddNode,
    Drain,
    Undrain,
    Remove,
    ChooseVoters,
    Death,
    PlannedStop,
    MisplacedTrust,
    CleanStop,
    CleanStopMany,
    CleanStopTrap,
    LostMajority,
    LostKind,
    RefusedPort,
    MoveToFounder,
    PauseMachine,
    PauseManyMachines,
    Upgrade,
    ChangeRack,
    Administer,
}

const FAULTS: [Fault; 26] = {
    use Fault::*;
    [
        Kill,
        KillMany,
        PowerCut,
        PowerCutMany,
        Pause,
        Isolate,
        CutOneWay,
        CutPair,
        CutSome,
        StallWorker,
        CutClient,
        BadNetwork,
        WrongClock,
        SlowDisk,
        HungDisk,
        FullDisk,
        NearLimit,
        FailingDisk,
        DamagedDisk,
        OldDisk,
        EmptyDisk,
        OldDiskTrap,
        LostTxnMessages,
        DeposedLeader,
        LostKind,
        RefusedPort,
    ]
};

/// A fault that waits for a trigger is injected anyway after this long.
const TRIGGER_TIMEOUT: Duration = Duration::from_millis(500);
/// How often halted processes are restarted, and hosts that lost data are checked for having caught
/// up.
const CHECK_PERIOD: Duration = Duration::from_millis(200);

/// Injects random faults into a cluster, and undoes each after a while.
pub struct Nemesis {
    pub inflicted: BTreeMap<Fault, u64>,
    rng: SimRng,
    mix: Vec<Fault>,
    mean_gap_ms: u64,
    schedule: Schedule<NemesisStep>,
    triggered: Option<TriggeredFault>,
    /// The one host whose clock may go wrong or stand still by itself.
    bad_clock: HostId,
    data_loss: DataLoss,
    /// The hosts that stay down until a [`NemesisStep::Start`].
    kept_down: Vec<HostId>,
}

type Stop = fn(&mut Cluster, HostId);
type Act = Box<dyn FnOnce(&mut Nemesis, &mut Cluster)>;

enum NemesisStep {
    Plan,
    Check,
    Start(HostId),
    Act(Act),
}

/// A fault that waits for a flush, a commit or an election, and usually strikes the host that is
/// doing it.
struct TriggeredFault {
    fault: Fault,
    trigger: fn(&WorldEvent) -> Option<HostId>,
    /// How many triggers are let pass first.
    skips: u32,
    until: Time,
}

const TRIGGERS: [fn(&WorldEvent) -> Option<HostId>; 4] = [
    |event| if let WorldEvent::Flushing(host) = event { Some(*host) } else { None },
    |event| if let WorldEvent::Published(host, _) = event { Some(*host) } else { None },
    |event| if let WorldEvent::Answered(host, ..) = event { Some(*host) } else { None },
    |event| if let WorldEvent::Elected(host) = event { Some(*host) } else { None },
];

impl Nemesis {
    pub fn new(mut rng: SimRng, cluster: &Cluster) -> Self {
        let shape = cluster.shape();
        let is_fair = |fault: &Fault| match fault {
            Fault::WrongClock => shape.wrong_clock,
            Fault::DamagedDisk | Fault::OldDisk | Fault::EmptyDisk => shape.forgetful_max() > 0,
            Fault::NoVolume | Fault::ClonedNode => shape.forgetful_max() > 0,
            Fault::OldDiskTrap => shape.forgetful_max() == 1,
            _ => true,
        };
        let mut mix = rng.mix(&FAULTS.into_iter().filter(is_fair).collect::<Vec<_>>());
        mix.extend([Fault::WrongClock; 4].into_iter().filter(is_fair));
        mix.extend([Fault::ClockJump; 4].into_iter().filter(|_| shape.clock_jumps));
        mix.extend([Fault::PauseMachine; 3].into_iter().filter(|_| shape.paused_max > 0));
        mix.extend([Fault::PauseManyMachines; 3].into_iter().filter(|_| shape.paused_max > 1));
        if shape.has_identity_faults {
            // About a third of all that happens.
            let faults = [Fault::NoVolume, Fault::ClonedNode, Fault::SwappedAddresses];
            let faults: Vec<_> = faults.into_iter().filter(is_fair).collect();
            mix.extend(faults.repeat(mix.len().div_ceil(6)));
        }
        if shape.churns {
            // About half of all that happens.
            let churn =
                [rng.mix(&CHURN), vec![Fault::AddNode, Fault::Drain, Fault::Remove]].concat();
            mix.extend(churn.repeat(mix.len().div_ceil(churn.len())));
        }
        let mut schedule = Schedule::new();
        schedule.at(cluster.now() + rng.millis(10..1000), NemesisStep::Plan);
        schedule.at(cluster.now(), NemesisStep::Check);
        Self {
            inflicted: BTreeMap::new(),
            mean_gap_ms: rng.pick(&[400, 1000, 1000, 2000, 3000])
                / if shape.churns { 2 } else { 1 },
            bad_clock: HostId(rng.within(0..cluster.hosts().count())),
            data_loss: DataLoss::new(rng.fork()),
            rng,
            mix,
            schedule,
            triggered: None,
            kept_down: Vec::new(),
        }
    }

    /// Injects or undoes whatever is due. It is called after every step of the world.
    pub fn act(&mut self, world: &mut World, traffic: &mut Traffic) {
        self.schedule.skip_to(world.now());
        self.check_trigger(world);
        if self.schedule.next_due() > world.now() {
            return;
        }
        let cluster = &mut world.cluster;
        match self.schedule.pop().expect("a move is due") {
            NemesisStep::Plan => self.plan(world, traffic),
            NemesisStep::Check => self.check_hosts(cluster),
            NemesisStep::Start(host) => self.start(cluster, host),
            NemesisStep::Act(act) => act(self, cluster),
        }
        world.set_timer(self.schedule.next_due());
    }

    /// Kills each process that has yet to notice the damage to its disk, so that recovery finds it.
    pub fn finish(&mut self, cluster: &mut Cluster) {
        self.data_loss.finish(cluster);
    }

    /// Injects a fault of one node, which lasts until the world is healed.
    pub fn inflict_lasting_fault(&mut self, cluster: &mut Cluster) {
        use Fault::*;
        let faults = [Kill, PowerCut, Pause, Isolate, CutOneWay, CutPair, HungDisk, FullDisk];
        let (fault, victim) = (self.rng.pick(&faults), self.victim(cluster));
        info!("the next fault lasts");
        self.inflict(fault, victim, cluster);
    }

    fn plan(&mut self, world: &mut World, traffic: &mut Traffic) {
        // Faults come in bursts, so that a second one hits the recovery from the first.
        let gap = if self.rng.percent(30) {
            self.rng.millis(1..600)
        } else {
            Duration::from_millis(self.rng.within(0..2 * self.mean_gap_ms))
        };
        self.schedule.after(gap, NemesisStep::Plan);
        let fault = self.rng.pick(&self.mix);
        if self.triggered.is_none() && self.rng.percent(60) {
            let (trigger, skips) = (self.rng.pick(&TRIGGERS), self.rng.pick(&[0, 0, 1, 3, 7]));
            self.triggered = Some(TriggeredFault {
                fault,
                trigger,
                skips,
                until: world.now() + TRIGGER_TIMEOUT,
            });
            traffic.start_burst(world);
        } else {
            let victim = self.victim(&world.cluster);
            self.inflict(fault, victim, &mut world.cluster);
        }
    }

    fn check_trigger(&mut self, world: &mut World) {
        let Some(triggered) = &mut self.triggered else { return };
        let (fault, trigger_host) =
            (triggered.fault, world.step_events.iter().find_map(triggered.trigger));
        if trigger_host.is_some() && triggered.skips > 0 {
            triggered.skips -= 1;
        } else if trigger_host.is_some() || world.now() > triggered.until {
            self.triggered = None;
            let trigger_host = trigger_host.filter(|_| self.rng.percent(80));
            let victim = trigger_host.unwrap_or_else(|| self.victim(&world.cluster));
            self.inflict(fault, victim, &mut world.cluster);
            world.set_timer(self.schedule.next_due());
        }
    }

    /// Chooses a victim, which is a leader more often than not.
    fn victim(&mut self, cluster: &Cluster) -> HostId {
        let group =
            RaftGroupId(self.rng.within(0..cluster.shape().settings.layout().group_count()));
        let leader = cluster.leaders(group.into()).first().copied();
        let anyone = self.rng.pick(&cluster.hosts().collect::<Vec<_>>());
        leader.filter(|_| self.rng.percent(60)).unwrap_or(anyone)
    }

    fn inflict(&mut self, fault: Fault, victim: HostId, cluster: &mut Cluster) {
        let span = match self.rng.percent(25) {
            true => self.rng.millis(1..200),
            false => self.rng.millis(200..5000),
        };
        info!("fault: {fault:?} at {victim} for {span:?}");
        let others = cluster.hosts().filter(move |&host| host != victim);
        match fault {
            Fault::Kill => self.stop(cluster, victim, Cluster::kill, span),
            Fault::PowerCut => self.stop(cluster, victim, Cluster::cut_power, span),
            Fault::KillMany => self.stop_many(cluster, victim, Cluster::kill, span),
            Fault::PowerCutMany => self.stop_many(cluster, victim, Cluster::cut_power, span),
            Fault::Pause => {
                cluster.pause(victim);
                self.undo(span, move |cluster| cluster.resume(victim));
            }
            Fault::StallWorker => cluster.stall_a_worker(victim, span),
            Fault::Isolate => {
                let cuts = others.flat_map(|other| [(victim, other), (other, victim)]);
                self.cut(cluster, cuts.collect(), span);
            }
            Fault::CutOneWay => {
                let is_deaf = self.rng.percent(50);
                let cuts =
                    others.map(|other| if is_deaf { (other, victim) } else { (victim, other) });
                self.cut(cluster, cuts.collect(), span);
            }
            Fault::CutPair => {
                let other = self.victim(cluster);
                self.cut(cluster, vec![(victim, other), (other, victim)], span);
            }
            Fault::CutSome => {
                let pairs =
                    cluster.hosts().flat_map(|one| (0..one.0).map(move |n| (one, HostId(n))));
                let mut cuts = Vec::new();
                for (one, other) in pairs {
                    let both = [(one, other), (other, one)];
                    cuts.extend(&both[self.rng.pick(&[0..0, 0..0, 0..0, 0..2, 0..2, 0..1, 1..2])]);
                }
                self.cut(cluster, cuts, span);
            }
            Fault::CutClient => {
                let client = Endpoint::Client(self.rng.within(0..cluster.shape().clients));
                let cut = self.rng.pick(&[(client, victim.into()), (victim.into(), client)]);
                self.cut(cluster, vec![cut], span);
            }
            Fault::BadNetwork => {
                cluster.network.conditions = NetworkConditions {
                    latency_micros: 50..self.rng.pick(&[400, 5000, 50_000]),
                    loss_percent: self.rng.pick(&[0, 2, 10, 30]),
                    repeat_percent: self.rng.pick(&[0, 10, 60]),
                    straggler_percent: self.rng.pick(&[0, 2, 15]),
                };
                info!("{:?}", cluster.network.conditions);
                self.undo(2 * span, |cluster| {
                    cluster.network.conditions = NetworkConditions::default()
                });
            }
            Fault::WrongClock => self.set_wrong_clock(cluster, span),
            Fault::PauseMachine => {
                let host = if cluster.shape().paused_max == 1 { self.bad_clock } else { victim };
                self.pause_machines(cluster, &[host], span);
            }
            Fault::PauseManyMachines => self.pause_many_machines(cluster, victim, span),
            Fault::ClockJump if !cluster.has_saved_time() => return info!("no time is known yet"),
            Fault::ClockJump => self.jump_clocks(cluster, victim, span),
            Fault::SlowDisk => {
                cluster[victim].sync_micros = 2000..self.rng.pick(&[20_000, 400_000]);
                self.undo(span, move |cluster| cluster[victim].sync_micros = SYNC_MICROS);
            }
            Fault::HungDisk => {
                cluster[victim].is_disk_hung = true;
                self.undo(span, move |cluster| cluster[victim].is_disk_hung = false);
            }
            Fault::FullDisk => {
                cluster[victim].disk.set_full(true);
                self.undo(span, move |cluster| cluster[victim].disk.set_full(false));
            }
            Fault::NearLimit if self.rng.percent(50) => {
                cluster.set_near_limit(victim, Some(Resource::Disk));
                cluster.set_at_disk_limit(victim, true);
                self.undo(span, move |cluster| {
                    cluster.set_at_disk_limit(victim, false);
                    cluster.set_near_limit(victim, None);
                });
            }
            Fault::NearLimit => {
                cluster.set_near_limit(victim, Some(Resource::Memory));
                cluster.set_memory_room(
                    victim,
                    MemoryRoom { below_limit: 0, ..MemoryRoom::UNLIMITED },
                );
                self.undo(span, move |cluster| {
                    cluster.set_memory_room(victim, MemoryRoom::UNLIMITED);
                    cluster.set_near_limit(victim, None);
                });
            }
            Fault::FailingDisk if self.rng.percent(50) => cluster[victim].disk.fail_next_sync(),
            Fault::FailingDisk => cluster[victim].disk.fail_next_write(),
            Fault::DamagedDisk | Fault::OldDisk | Fault::EmptyDisk => {
                let forgetful = match fault {
                    Fault::DamagedDisk => self.data_loss.damage(cluster, victim),
                    Fault::OldDisk => self.data_loss.put_back_a_copy(cluster),
                    _ => self.data_loss.wipe(cluster, victim),
                };
                let Some(host) = forgetful else { return info!("that is outside the promise") };
                self.keep_down(host, span);
            }
            Fault::OldDiskTrap => self.begin_old_disk_trap(cluster),
            Fault::LostTxnMessages => self.lose_txn_messages(cluster, 2 * span),
            Fault::LostKind => self.lose_one_kind(cluster, victim, 2 * span),
            Fault::RefusedPort => self.refuse_port(cluster, victim, span),
            Fault::MoveToFounder => self.move_to_founder(cluster, span),
            Fault::DeposedLeader => self.wake_deposed_leader(cluster),
            Fault::NoVolume => self.boot_without_volume(cluster, victim, span),
            Fault::ClonedNode => self.clone_node(cluster, victim, span),
            Fault::SwappedAddresses => self.swap_addresses(cluster, victim, span),
            Fault::AddNode
            | Fault::Drain
            | Fault::Undrain
            | Fault::Remove
            | Fault::ChooseVoters
            | Fault::Death
            | Fault::PlannedStop => self.churn(fault, victim, cluster, span),
            Fault::CleanStop => self.stop_cleanly(cluster, victim, span),
            Fault::CleanStopMany => self.stop_all_cleanly(cluster, victim, span),
            Fault::ChangeRack => self.change_rack(cluster, victim),
            Fault::Administer => self.administer(cluster, victim),
            Fault::Upgrade => self.upgrade(cluster, span),
            Fault::CleanStopTrap => self.begin_clean_stop_trap(cluster),
            Fault::MisplacedTrust | Fault::LostMajority => {
                unreachable!("it comes only after the history is judged")
            }
        }
        *self.inflicted.entry(fault).or_default() += 1;
    }

    fn undo(&mut self, after: Duration, undo: impl FnOnce(&mut Cluster) + 'static) {
        self.then(after, |_, cluster| undo(cluster));
    }

    fn then(&mut self, after: Duration, act: impl FnOnce(&mut Self, &mut Cluster) + 'static) {
        self.schedule.after(after, NemesisStep::Act(Box::new(act)));
    }

    fn cut<P>(&mut self, cluster: &mut Cluster, cuts: Vec<(P, P)>, span: Duration)
    where
        P: Into<Endpoint> + Copy + std::fmt::Debug + 'static,
    {
        info!("cut: {cuts:?}");
        cuts.iter().for_each(|&(from, to)| cluster.network.cut_one_way(from, to));
        self.undo(span, move |cluster| {
            info!("restored: {cuts:?}");
            cuts.iter()
                .for_each(|&(from, to)| cluster.network.restore_one_way(from.into(), to.into()));
        });
    }

    fn stop(&mut self, cluster: &mut Cluster, host: HostId, how: Stop, span: Duration) {
        how(cluster, host);
        self.keep_down(host, span);
    }

    fn keep_down(&mut self, host: HostId, span: Duration) {
        self.kept_down.push(host);
        self.schedule.after(span, NemesisStep::Start(host));
    }

    /// Stops all the hosts, or a majority.
    fn stop_many(&mut self, cluster: &mut Cluster, first: HostId, how: Stop, span: Duration) {
        let count = cluster.hosts().count();
        for next in 0..self.rng.pick(&[count, count / 2 + 1]) {
            let span = span.mul_f64(self.rng.within(0.1..1.0));
            self.stop(cluster, HostId((first.0 + next) % count), how, span);
        }
    }

    /// Now and then the power fails again in the middle of recovering the log.
    fn start(&mut self, cluster: &mut Cluster, host: HostId) {
        self.kept_down.retain(|&down| down != host);
        self.delay_ntp(cluster, host);
        if cluster[host].incarnation().is_none() && self.rng.percent(10) {
            cluster[host].disk.halt_after(self.rng.within(0..16));
            cluster.start(host);
            cluster.cut_power(host);
        }
        cluster.start(host);
    }

    fn check_hosts(&mut self, cluster: &mut Cluster) {
        self.schedule.after(CHECK_PERIOD, NemesisStep::Check);
        cluster
            .hosts()
            .filter(|host| !self.kept_down.contains(host))
            .for_each(|host| cluster.start(host));
        self.data_loss.review(cluster);
        self.attend_to_clocks(cluster);
        // Until then it runs on, as a node does that has not heard of its removal.
        if cluster.shape().churns && self.rng.percent(10) {
            cluster.clear_away_retired();
        }
        if self.mix.contains(&Fault::OldDisk) && self.rng.percent(15) {
            let host = self.victim(cluster);
            self.data_loss.copy_disk(cluster, host);
        }
    }
}
