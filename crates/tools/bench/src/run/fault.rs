//! Injects a fault into a local cluster under load.

use std::collections::BTreeMap;
use std::fs::write;
use std::time::Duration;

use kore_client::{ClusterStatus, ReplicaStatus};
use kore_local::{Cluster, network};
use kore_model::Instant;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::{sleep, timeout};

use super::Run;
use super::meter::Meter;
use super::rejoin::Rejoin;
use super::testbed::Testbed;
use crate::Error;
use crate::load::Shared;

/// Retries are counted for this long after a fault.
pub const IMPACT_WINDOW: Duration = Duration::from_secs(10);
pub const POLL: Duration = Duration::from_millis(250);
const SLOW_SYNC: &str = "150ms";
const LOSS_PERCENT: u32 = 5;
/// For how long a node with a stolen CPU is stopped, and for how long it then runs.
const STOLEN: Duration = Duration::from_millis(40);
const LEFT: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// kill -9 the node that leads the hot merchant's partition, for good
    KillHotLeader,
    /// SIGSTOP that node for good, so that its connections stay open and silent
    FreezeHotLeader,
    /// Drop all packets between that node and the others for good, while clients still reach it
    IsolateHotLeader,
    /// Add 150 ms to each sync of that node's log, for good
    SlowDisk,
    /// Drop 5% of the packets that that node sends, for good
    LossyLink,
    /// Stop that node for 40 ms in every 50, for good, as a host that steals its CPU would
    StolenCpu,
    /// kill -9 that node, delete its data, and start it again; once it is whole, kill another
    RejoinEmpty,
    /// The same, and halfway through, kill -9 and start a node that sends to it
    RejoinKillSender,
    /// The same, and halfway through, kill -9 and start the node itself
    RejoinKillReceiver,
    /// SIGTERM and start each node in turn, once the one before has caught up
    RollingRestart,
    /// kill -9 the hot leader for 3 s; 4 s after its return, kill its successor for good
    KillTwoHotLeaders,
}

impl Fault {
    fn is_rejoin(self) -> bool {
        matches!(self, Self::RejoinEmpty | Self::RejoinKillSender | Self::RejoinKillReceiver)
    }

    pub fn needs_namespaces(self) -> bool {
        matches!(self, Self::IsolateHotLeader | Self::LossyLink)
    }

    pub fn has_catch_up(self) -> bool {
        self.is_rejoin() || self == Self::RollingRestart
    }
}

/// When a local fault was injected, and what was measured after it.
#[derive(Clone, Copy, Debug)]
pub struct Strike {
    pub at: Instant,
    pub attempts_per_commit: Option<f64>,
    /// Of the slowest node that was started again, if all caught up before the run ended.
    pub catch_up: Option<Duration>,
    pub rejoin: Option<Rejoin>,
    /// When a majority was current again, after a fault that may leave none.
    pub majority_at: Option<Instant>,
}

/// Thaws a node when it is dropped, even if the run is cut short.
struct Thaw<'a> {
    cluster: &'a Mutex<Cluster>,
    node: usize,
}

impl Drop for Thaw<'_> {
    fn drop(&mut self) {
        self.cluster.lock().thaw(self.node);
    }
}

impl Run<'_> {
    /// Returns by the end of the measured span.
    pub(super) async fn strike(
        &self,
        fault: Fault,
        testbed: &Testbed,
        meter: &mut Meter,
    ) -> Result<Strike, Error> {
        let Shared { clock, measured, pauses, .. } = &*self.load.shared;
        clock.sleep_until(measured.start + self.plan.fault_after).await;
        let victims = match fault {
            Fault::RollingRestart => testbed.cluster.lock().addresses(),
            _ => vec![self.single_out_hot_leader().await?],
        };
        pauses.iter().for_each(|pauses| _ = pauses.take_longest());
        let (before, at) = (self.load.attempts(), clock.now());
        let (mut catch_up, mut rejoin) = (None, fault.is_rejoin().then(Rejoin::default));
        let mut majority_at = None;
        let harm_each = async {
            if fault == Fault::KillTwoHotLeaders {
                majority_at = Some(self.kill_two(&victims[0], testbed, meter).await?);
                return Ok(());
            }
            let mut slowest = None;
            for address in &victims {
                slowest = slowest.max(self.inject_fault(fault, address, testbed, meter).await?);
            }
            catch_up = slowest;
            if let Some((rejoin, took)) = rejoin.as_mut().zip(catch_up) {
                let started = Instant(clock.now().0 - took.as_micros() as u64);
                self.complete_rejoin(&victims[0], started, rejoin, testbed, meter).await?;
            }
            Ok::<_, Error>(())
        };
        let count_attempts = async {
            clock.sleep_until(measured.end.min(at + IMPACT_WINDOW)).await;
            (self.load.attempts() - before).per_commit()
        };
        let (injected, attempts_per_commit) =
            tokio::join!(timeout(measured.end - at, harm_each), count_attempts);
        injected.unwrap_or(Ok(()))?;
        Ok(Strike { at, attempts_per_commit, catch_up, rejoin, majority_at })
    }

    /// Returns its address, and tells the consumers which partitions it leads.
    pub(super) async fn single_out_hot_leader(&self) -> Result<String, Error> {
        let Shared { payloads, struck, .. } = &*self.load.shared;
        let status = self.client.status().await;
        let leaders = status.leaders();
        let hot = payloads.hot_partition();
        let victim = leaders.get(&status.map.group_of(hot)).ok_or(Error::NoHotLeader)?;
        let address = &status.map.members.get(victim).ok_or(Error::NoHotLeader)?.address;
        let led = leaders.iter().filter(|&(_, leader)| leader == victim);
        let led = struck
            .get_or_init(|| led.flat_map(|(&group, _)| status.map.partitions_of(group)).collect());
        let others = led.len() - 1;
        self.progress.say(format_args!("{address} leads the hot partition and {others} others."));
        Ok(address.clone())
    }

    /// If the node is started again, returns how long it then took to catch up.
    async fn inject_fault(
        &self,
        fault: Fault,
        address: &str,
        testbed @ Testbed { cluster, .. }: &Testbed,
        meter: &mut Meter,
    ) -> Result<Option<Duration>, Error> {
        let node = cluster.lock().node_at(address).ok_or(Error::NoHotLeader)?;
        if !matches!(fault, Fault::SlowDisk | Fault::LossyLink | Fault::StolenCpu) {
            meter.close(address).await;
        }
        let (done, ()) = match fault {
            Fault::KillHotLeader | Fault::KillTwoHotLeaders => {
                ("Killed", cluster.lock().kill(node))
            }
            Fault::FreezeHotLeader => ("Froze", cluster.lock().freeze(node)),
            Fault::IsolateHotLeader => ("Cut off", network::isolate(node, cluster.lock().nodes())?),
            Fault::SlowDisk => {
                ("Slowed the disk of", write(testbed.fsync_delay_file(node), SLOW_SYNC)?)
            }
            Fault::LossyLink => (
                "Began to drop packets of",
                network::lose_from(node, cluster.lock().nodes(), LOSS_PERCENT)?,
            ),
            Fault::StolenCpu => ("Began to steal the CPU of", ()),
            Fault::RejoinEmpty | Fault::RejoinKillSender | Fault::RejoinKillReceiver => {
                ("Wiped", cluster.lock().wipe(node)?)
            }
            Fault::RollingRestart => ("Stopped", _ = cluster.lock().stop(node)),
        };
        self.progress.say(format_args!("{done} {address}."));
        if fault == Fault::StolenCpu {
            self.steal_cpu(node, testbed).await;
        }
        if !fault.has_catch_up() {
            return Ok(None);
        }
        testbed.restart(node)?;
        meter.open(address);
        let clock = self.load.shared.clock;
        let restarted = clock.now();
        self.load.take(|tally| &mut tally.since_fault);
        self.interrupt(fault, address, testbed, meter).await?;
        self.wait_until_caught_up(address).await;
        let took = clock.now() - restarted;
        self.progress.say(format_args!("{address} has caught up, after {took:.1?}."));
        Ok(Some(took))
    }

    /// Returns just before the measured span ends.
    async fn steal_cpu(&self, node: usize, Testbed { cluster, .. }: &Testbed) {
        let Shared { clock, measured, .. } = &*self.load.shared;
        while clock.now() + POLL < measured.end {
            cluster.lock().freeze(node);
            let frozen = Thaw { cluster, node };
            sleep(STOLEN).await;
            drop(frozen);
            sleep(LEFT).await;
        }
    }

    pub(super) async fn wait_until_caught_up(&self, address: &str) {
        let mut earlier = self.client.status().await;
        loop {
            sleep(POLL).await;
            let status = self.client.status().await;
            if has_caught_up(address, &earlier, &status) {
                return;
            }
            earlier = status;
        }
    }
}

/// Whether the node votes in all its groups, and has applied all that any node had a moment ago.
pub fn has_caught_up(address: &str, earlier: &ClusterStatus, now: &ClusterStatus) -> bool {
    let member = now.members.iter().find(|member| member.address == address);
    let Some(Ok(status)) = member.map(|member| &member.status) else { return false };
    let mut applied = BTreeMap::new();
    for replica in
        earlier.members.iter().flat_map(|member| &member.status).flat_map(|s| &s.replicas)
    {
        let most = applied.entry(replica.group).or_default();
        *most = replica.applied_index.max(*most);
    }
    let is_whole = |replica: &&ReplicaStatus| {
        replica.voters.contains(&status.node)
            && replica.waiting_for.is_empty()
            && !replica.restoring
            && applied.get(&replica.group).is_some_and(|&most| replica.applied_index >= most)
    };
    let placements = now.map.placements.iter().chain([&now.map.control]);
    let due = placements.filter(|placement| placement.replicas.contains(&status.node)).count();
    // Until the node's former self is out of a group, that group can spare no other member.
    let replicas = now.members.iter().flat_map(|member| &member.status).flat_map(|s| &s.replicas);
    let is_haunted = replicas.flat_map(|it| &it.voters).any(|&voter| now.map.is_retired(voter));
    due > 0 && !is_haunted && status.replicas.iter().filter(is_whole).count() >= due
}
