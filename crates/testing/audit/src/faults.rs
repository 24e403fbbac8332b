//! The faults. Each stays within what `docs/guarantees.md` assumes: at most one node has forgotten
//! anything at a time. After each, the cluster must become healthy with no operator.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use kore_client::{Client, NodeState, Retention, StreamChange};
use rand::seq::SliceRandom;
use rand::{Rng, rngs::StdRng};
use tokio::task::JoinSet;

use crate::cluster::{Cluster, NODES, SPARE, shell};
use crate::history::{Outage, SECOND, now};
use crate::load::Load;
use crate::readback::replicas;
use crate::recorder::STREAM;
use crate::side::GROWING;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    Kill,
    KillAll,
    /// Kills two or three nodes, so that some partitions have no majority.
    KillMajority,
    Pause,
    /// Pauses nodes in turn, each for about an election timeout.
    Stutter,
    /// Cuts one or two nodes off from their peers, but not from clients.
    Cut,
    OneWayCut,
    /// Resets connections in the middle of their traffic, and drops packets.
    Resets,
    NewAddress,
    /// Stops and starts two nodes cleanly while a third is dead.
    StopWhileDown,
    OldDisk,
    /// Gives a node an old disk while one replica is behind and the other is dead.
    OldDiskTrap,
    /// The same with a disk from a clean stop, on which peers rely more.
    CleanDiskTrap,
    /// The same, and the process after that stop has passed over a replica whose volume was late.
    LateVolumeTrap,
    /// The old-disk trap, but the replica that is behind is refused, as if its peers were dead.
    RefusedPortsTrap,
    /// The old-disk trap, but disks are always trusted, and the node loses its log and no more.
    DeletedLogTrap,
    EmptyDisk,
    Clone,
    /// Starts a clone while the original is cut off with another node, and still serves clients.
    CloneAcrossCut,
    /// Kills, stops, starts, pauses and cuts at random, with no time to recover in between.
    Storm,
    /// The same, while one node is also moved, cloned, and given copies of its disk from any moment.
    DiskStorm,
    /// Drains a node and takes it back, so that replicas move, while others are killed and paused.
    Drain,
    /// Raises a stream's retention while a replica is cut off, and then restarts its replicas in turn.
    RaiseRetention,
    /// Adds partitions to a stream that is being tailed, while a node is cut off.
    AddPartitions,
    /// Sends one partition more events at once than fit in a message, and then empties a replica.
    LargeBatches,
    /// Gives a node an old disk from a time when its wall clock was an hour ahead.
    OldDiskFromAhead,
    /// Flips a bit in one of a node's files and deletes another, or all its checkpoints.
    Damage,
    /// Reboots every machine. One stays away, and the operator rightly trusts the others' disks.
    TrustSoundDisks,
    /// Fills a node's file system to the last byte, and restarts the node on it.
    FullDisk,
    /// Takes a backup under load, and an incremental one while a node is dead, and verifies both.
    Backup,
}

impl Fault {
    pub fn swaps_a_disk(self) -> bool {
        use Fault::*;
        self.is_a_trap()
            || matches!(self, OldDisk | OldDiskFromAhead | EmptyDisk | Damage | LargeBatches)
            || matches!(self, Clone | CloneAcrossCut | DiskStorm | FullDisk)
    }

    fn is_a_trap(self) -> bool {
        use Fault::*;
        matches!(
            self,
            OldDiskTrap | CleanDiskTrap | LateVolumeTrap | RefusedPortsTrap | DeletedLogTrap
        )
    }
}

pub struct Stage<'a> {
    pub cluster: &'a mut Cluster,
    pub admin: &'a Client,
    pub load: &'a Load,
    pub random: StdRng,
}

impl Stage<'_> {
    pub async fn play(&mut self, fault: Fault) -> Result<()> {
        let hosts = self.victims()?;
        println!(
            "{} {fault:?} {hosts:?}",
            humantime::format_rfc3339_millis(std::time::SystemTime::now())
        );
        self.load.recorder.0.lock().faults.push((now(), format!("{fault:?}")));
        // A node that is cut off serves no replay, so heal even if the fault fails.
        let injected = self.inject(fault, &hosts).await;
        self.cluster.heal()?;
        injected?;
        (0..NODES).try_for_each(|host| self.cluster.start(host))?;
        await_health(self.admin).await?;
        self.wait(300..1200).await;
        for host in 0..NODES {
            ensure!(self.cluster.is_running(host), "host {host} stopped by itself");
        }
        Ok(())
    }

    /// All hosts in a random order. The first three hold one partition, which as often as not is
    /// the hot one.
    fn victims(&mut self) -> Result<Vec<usize>> {
        let partition = self.random.random_range(0..2 * self.load.partitions);
        let mut hosts = self.holders(STREAM, partition.saturating_sub(self.load.partitions))?;
        hosts.shuffle(&mut self.random);
        hosts.extend(Vec::from_iter((0..NODES).filter(|it| !hosts.contains(it))));
        Ok(hosts)
    }

    fn holders(&self, stream: &str, partition: u32) -> Result<Vec<usize>> {
        let (map, nodes) = (self.admin.map(), replicas(self.admin, stream, partition)?);
        let node = |host| map.node_at(&self.cluster.address(host));
        Ok((0..NODES).filter(|it| node(*it).is_some_and(|it| nodes.contains(&it))).collect())
    }

    async fn wait(&mut self, millis: std::ops::Range<u64>) {
        tokio::time::sleep(Duration::from_millis(self.random.random_range(millis))).await;
    }

    async fn inject(&mut self, fault: Fault, hosts: &[usize]) -> Result<()> {
        let (a, b, c) = (hosts[0], hosts[1], hosts[2]);
        let old = self.cluster.dir.join("old-disk");
        match fault {
            Fault::Kill => self.cluster.kill(&[a]),
            Fault::KillAll => self.cluster.kill(hosts),
            Fault::KillMajority => {
                let count = self.random.random_range(2..=3);
                self.outage(&hosts[..count]).await?;
            }
            Fault::Pause => self.pause(a, 1500..4000).await?,
            Fault::Stutter => {
                for &host in hosts.iter().cycle().take(8) {
                    self.pause(host, 100..900).await?;
                }
            }
            Fault::Cut => {
                self.cluster.isolate(&hosts[..self.random.random_range(1..=2)])?;
                self.wait(1500..3000).await;
            }
            Fault::OneWayCut => {
                self.cluster.block(a, b)?;
                self.cluster.block(a, c)?;
                self.cluster.block(hosts[3], a)?;
                self.wait(1500..3000).await;
            }
            Fault::Resets => {
                let some = "tcp flags & psh != 0 numgen random mod 300";
                for &host in hosts {
                    self.cluster.filter(host, &format!("{some} < 1 reject with tcp reset"))?;
                    self.cluster.filter(host, &format!("{some} < 6 drop"))?;
                }
                self.wait(2000..4000).await;
            }
            Fault::NewAddress => {
                self.cluster.stop(a).await?;
                self.cluster.change_address(a);
            }
            Fault::StopWhileDown => self.stop_while_down(a, &[b, c]).await?,
            Fault::OldDisk => {
                self.cluster.snapshot(a, &old)?;
                self.wait(500..2000).await;
                self.cluster.kill(&[a]);
                self.cluster.replace_disk(a, Some(&old))?;
            }
            Fault::OldDiskTrap
            | Fault::CleanDiskTrap
            | Fault::LateVolumeTrap
            | Fault::RefusedPortsTrap => self.trap(fault, [a, b, c]).await?,
            Fault::DeletedLogTrap => self.trap_with_trusted_disks([a, b, c]).await?,
            Fault::RaiseRetention => self.raise_retention().await?,
            Fault::AddPartitions => self.add_partitions(a).await?,
            Fault::LargeBatches => self.send_large_batches().await?,
            Fault::OldDiskFromAhead => {
                self.cluster.set_clock_ahead(a, true);
                for _ in 0..2 {
                    self.cluster.kill(&[a]);
                    self.cluster.snapshot(a, &old)?;
                    self.cluster.start(a)?;
                    self.wait(3000..4000).await;
                }
                self.cluster.kill(&[a]);
                self.cluster.set_clock_ahead(a, false);
                self.cluster.replace_disk(a, Some(&old))?;
            }
            Fault::Damage => self.damage(a)?,
            Fault::FullDisk => self.fill_disk(a).await?,
            Fault::Backup => self.back_up(a).await?,
            Fault::TrustSoundDisks => {
                self.cluster.kill(hosts);
                hosts.iter().try_for_each(|it| self.cluster.reboot(*it))?;
                hosts[1..].iter().try_for_each(|it| self.cluster.start(*it))?;
                self.wait(5000..6000).await;
                self.cluster.command("cluster trust-disk --all --yes")?;
                self.await_service().await.context("after trust-disk")?;
            }
            Fault::Drain => self.drain(hosts).await?,
            Fault::Storm => self.storm(hosts, None).await?,
            Fault::DiskStorm => self.storm(hosts, Some(a)).await?,
            Fault::EmptyDisk => {
                self.cluster.kill(&[a]);
                self.cluster.replace_disk(a, None)?;
            }
            Fault::Clone | Fault::CloneAcrossCut => {
                self.cluster.snapshot(a, &self.cluster.disk(SPARE))?;
                if fault == Fault::CloneAcrossCut {
                    self.cluster.isolate(&[a, b])?;
                }
                self.cluster.start(SPARE)?;
                self.wait(4000..6000).await;
                self.cluster.heal()?;
                self.wait(1000..2000).await;
                // If the clone took over, the original's disk is now an old copy.
                self.cluster.kill(&[SPARE, a]);
            }
        }
        self.wait(0..1500).await;
        Ok(())
    }

    async fn pause(&mut self, host: usize, millis: std::ops::Range<u64>) -> Result<()> {
        self.cluster.signal(host, "STOP")?;
        self.wait(millis).await;
        self.cluster.signal(host, "CONT")
    }

    async fn outage(&mut self, dead: &[usize]) -> Result<()> {
        let mut partitions = Vec::new();
        for partition in 0..self.load.partitions {
            if self.holders(STREAM, partition)?.iter().filter(|it| dead.contains(it)).count() >= 2 {
                partitions.push(partition);
            }
        }
        self.cluster.kill(dead);
        let start = now();
        self.wait(3000..4000).await;
        self.load.recorder.0.lock().outages.push(Outage { start, end: now(), partitions });
        Ok(())
    }

    /// Every partition must serve again while the dead node is still dead.
    async fn stop_while_down(&mut self, dead: usize, others: &[usize]) -> Result<()> {
        self.cluster.kill(&[dead]);
        self.wait(2000..3000).await;
        for &host in others {
            self.cluster.stop(host).await?;
            self.cluster.start(host)?;
            self.await_service()
                .await
                .with_context(|| format!("after host {host}'s clean stop"))?;
            self.wait(1000..2000).await;
        }
        Ok(())
    }

    async fn await_service(&self) -> Result<()> {
        let patient = self.admin.with_timeout(Duration::from_secs(30));
        for partition in (0..self.load.partitions).map(kore_client::StreamPartition) {
            if let Err(error) = patient.end_offset(STREAM, partition).await {
                bail!("partition {partition} waits: {error}");
            }
        }
        Ok(())
    }

    fn damage(&mut self, host: usize) -> Result<()> {
        self.cluster.kill(&[host]);
        let disk = self.cluster.disk(host);
        let list = shell(&format!("cd {disk:?}; find wal checkpoints events -type f -size +0"))?;
        // A node need not start without both copies of a small file.
        let mut files = Vec::from_iter(list.lines().filter(|it| !it.ends_with(".copy")));
        files.shuffle(&mut self.random);
        let [flipped, deleted] = [files[0], files[1]];
        let deleted = if self.random.random_bool(0.25) { "checkpoints" } else { deleted };
        println!("  flips a bit of {flipped}, and deletes {deleted}");
        let mut bytes = fs::read(disk.join(flipped))?;
        let at = self.random.random_range(0..bytes.len());
        bytes[at] ^= 1;
        fs::write(disk.join(flipped), bytes)?;
        shell(&format!("rm -r {:?}", disk.join(deleted))).map(drop)
    }

    /// The node's directory is on a file system of its own meanwhile, in memory.
    async fn fill_disk(&mut self, host: usize) -> Result<()> {
        let (disk, copy) = (self.cluster.disk(host), self.cluster.dir.join("old-disk"));
        self.cluster.kill(&[host]);
        self.cluster.snapshot(host, &copy)?;
        let used: u64 = shell(&format!("du -sm {copy:?} | cut -f1"))?.parse()?;
        let size = 2 * used + 256;
        shell(&format!("mount -t tmpfs -o size={size}m none {disk:?}; cp -a {copy:?}/. {disk:?}"))?;
        self.cluster.start(host)?;
        await_health(self.admin).await?;
        for _ in 0..2 {
            shell(&format!("cat /dev/zero >> {disk:?}/ballast || true"))?;
            self.wait(2000..4000).await;
            self.await_service().await.context("beside a full disk")?;
            ensure!(self.cluster.is_running(host), "host {host} stopped for its full disk");
            self.cluster.kill(&[host]);
            self.cluster.start(host)?;
        }
        fs::remove_file(disk.join("ballast"))?;
        await_health(self.admin).await.context("once the disk had room")?;
        self.cluster.kill(&[host]);
        self.cluster.snapshot(host, &copy)?;
        shell(&format!("umount {disk:?}"))?;
        self.cluster.replace_disk(host, Some(&copy))
    }

    async fn back_up(&mut self, victim: usize) -> Result<()> {
        let store = self.cluster.dir.join("backups");
        let verify = format!("{:?} backup verify {store:?}", self.cluster.kore);
        self.cluster.command(&format!("backup create {store:?}"))?;
        shell(&verify)?;
        self.cluster.kill(&[victim]);
        self.await_service().await?;
        self.cluster.command(&format!("backup create {store:?} --incremental"))?;
        shell(&verify)?;
        Ok(fs::remove_dir_all(store)?)
    }

    /// Returns the stream's name, and the hosts that hold its first partition.
    async fn create_stream(
        &mut self,
        purpose: &str,
        partitions: u32,
        retention: Retention,
    ) -> Result<(String, Vec<usize>)> {
        let stream = format!("audit-{purpose}-{}", self.load.side.number());
        self.load.side.create(&stream, partitions, retention).await?;
        self.admin.with_timeout(Duration::from_secs(30)).latest_map().await?;
        let mut holders = self.holders(&stream, 0)?;
        holders.shuffle(&mut self.random);
        Ok((stream, holders))
    }

    async fn raise_retention(&mut self) -> Result<()> {
        let short = Retention { age: Duration::from_secs(10), ..Retention::default() };
        let (stream, holders) = self.create_stream("raised", 1, short).await?;
        let (side, began) = (self.load.side.patient(), tokio::time::Instant::now());
        side.append(&stream, &[(0, 1000); 100]).await;
        self.wait(500..1000).await;
        self.cluster.isolate(&holders[..1])?;
        let change = StreamChange { retention: Some(Retention::default()), ..Default::default() };
        side.client.alter_stream(stream.as_str(), change).await?;
        // On a busy machine the events may have expired first. Cluster time may be a second off.
        if began.elapsed() + Duration::from_secs(1) > short.age {
            side.forget(&stream);
        }
        tokio::time::sleep_until(began + short.age + Duration::from_secs(5)).await;
        self.cluster.heal()?;
        for host in holders {
            await_health(self.admin).await?;
            self.cluster.stop(host).await?;
            self.cluster.start(host)?;
        }
        Ok(())
    }

    /// A stream can have no more partitions than the cluster.
    async fn add_partitions(&mut self, cut_off: usize) -> Result<()> {
        let patient = self.load.side.patient().client;
        self.cluster.isolate(&[cut_off])?;
        for _ in 0..2 {
            let had = patient.stream(&GROWING.into()).await?.partitions;
            let partitions = Some(self.load.partitions.min(had + 1));
            patient
                .alter_stream(GROWING, StreamChange { partitions, ..Default::default() })
                .await?;
            self.wait(500..1500).await;
        }
        Ok(())
    }

    /// The batches have other homes, so the partition can resolve many of them in one entry.
    async fn send_large_batches(&mut self) -> Result<()> {
        let partitions = self.load.partitions;
        let (stream, holders) =
            self.create_stream("large", partitions, Retention::default()).await?;
        let mut sends = JoinSet::new();
        for home in 1..partitions {
            let (side, stream, large) = (self.load.side.patient(), stream.clone(), (0, 1_000_000));
            sends.spawn(
                async move { side.append(&stream, &[(home, 1), large, large, large]).await },
            );
        }
        sends.join_all().await;
        await_health(self.admin).await?;
        self.cluster.kill(&holders[..1]);
        self.cluster.replace_disk(holders[0], None)
    }

    async fn drain(&mut self, hosts: &[usize]) -> Result<()> {
        let node = self.admin.map().node_at(&self.cluster.address(hosts[0])).context("no node")?;
        for state in [NodeState::Draining, NodeState::Active] {
            self.admin.with_timeout(Duration::from_secs(30)).set_node_state(node, state).await?;
            for _ in 0..3 {
                let host = hosts[self.random.random_range(0..NODES)];
                self.wait(0..700).await;
                if self.random.random_bool(0.5) {
                    self.cluster.kill(&[host]);
                    self.cluster.start(host)?;
                } else {
                    self.pause(host, 500..1500).await?;
                }
            }
            await_health(self.admin).await?;
            self.await_last_move().await?;
        }
        Ok(())
    }

    /// The other faults and the final replay take the replicas to stay where they are.
    async fn await_last_move(&mut self) -> Result<()> {
        let (deadline, mut version) = (now() + 120 * SECOND, 0);
        loop {
            let map = self.admin.describe().await?;
            if map.version == version && map.groups().all(|(_, it)| it.leaving.is_empty()) {
                return Ok(());
            }
            ensure!(now() < deadline, "replicas are still moving after two minutes");
            version = map.version;
            self.wait(4000..4001).await;
        }
    }

    async fn storm(&mut self, hosts: &[usize], forgetful: Option<usize>) -> Result<()> {
        let mut has_old_disk = false;
        for _ in 0..30 {
            // Most of it hits the three replicas of one partition.
            let among = if self.random.random_bool(0.8) { 3 } else { NODES };
            let host = hosts[self.random.random_range(0..among)];
            match self.random.random_range(0..if forgetful.is_some() { 16 } else { 11 }) {
                0 => self.cluster.kill(&[host]),
                1 | 2 => self.cluster.stop(host).await?,
                3..6 => self.cluster.start(host)?,
                6 => hosts.iter().try_for_each(|it| self.cluster.start(*it))?,
                7 => self.pause(host, 200..1500).await?,
                8 => self.cluster.isolate(&[host])?,
                9 | 10 => self.cluster.heal()?,
                _ => self.meddle(hosts[0], &mut has_old_disk).await?,
            }
            self.wait(0..900).await;
        }
        self.cluster.kill(&[SPARE]);
        if let Some(host) = forgetful {
            // It may have lost to its clone, and be about to stop for that reason.
            self.cluster.kill(&[host]);
        }
        Ok(())
    }

    async fn meddle(&mut self, host: usize, has_old_disk: &mut bool) -> Result<()> {
        let old = self.cluster.dir.join("old-disk");
        let step = self.random.random_range(0..6);
        if step == 0 {
            self.cluster.kill(&[SPARE]);
            self.cluster.snapshot(host, &self.cluster.disk(SPARE))?;
            return self.cluster.start(SPARE);
        }
        match self.random.random_range(0..3) {
            0 => self.cluster.kill(&[host]),
            _ => self.cluster.stop(host).await?,
        }
        if step == 1 {
            self.cluster.change_address(host);
        } else if *has_old_disk {
            self.cluster.replace_disk(host, Some(&old))?;
            *has_old_disk = false;
        } else {
            self.cluster.snapshot(host, &old)?;
            *has_old_disk = true;
        }
        self.cluster.start(host)
    }

    /// `behind` misses writes that only `forgetful` and `current` have. Then the first two are a
    /// majority that lacks them, and must not serve.
    async fn trap(&mut self, fault: Fault, [forgetful, behind, current]: [usize; 3]) -> Result<()> {
        let old = self.cluster.dir.join("old-disk");
        match fault {
            Fault::CleanDiskTrap => {
                self.cluster.isolate(&[behind])?;
                self.wait(1000..1500).await;
                self.cluster.stop(forgetful).await?;
                self.cluster.snapshot(forgetful, &old)?;
                self.cluster.start(forgetful)?;
                self.wait(4000..5000).await;
            }
            Fault::LateVolumeTrap => {
                self.cluster.isolate(&[current])?;
                self.wait(1000..1500).await;
                self.cluster.stop(forgetful).await?;
                self.cluster.snapshot(forgetful, &old)?;
                self.cluster.heal()?;
                self.wait(3000..4000).await;
                self.start_beside_a_late_volume(forgetful, behind).await?;
                self.cluster.isolate(&[behind])?;
                self.wait(4000..5000).await;
            }
            Fault::RefusedPortsTrap => {
                self.cluster.refuse(behind)?;
                self.wait(200..500).await;
                self.cluster.snapshot(forgetful, &old)?;
                self.wait(2000..3000).await;
            }
            _ => {
                self.cluster.snapshot(forgetful, &old)?;
                self.cluster.isolate(&[behind])?;
                self.wait(2000..3000).await;
            }
        }
        self.cluster.kill(&[forgetful, current]);
        match fault {
            Fault::DeletedLogTrap => fs::remove_dir_all(self.cluster.disk(forgetful).join("wal"))?,
            _ => self.cluster.replace_disk(forgetful, Some(&old))?,
        }
        // Half of the time, nothing but the disk is left to say how far the node had come.
        if self.random.random_bool(0.5) {
            self.cluster.reboot(forgetful)?;
        }
        self.cluster.heal()?;
        if matches!(fault, Fault::LateVolumeTrap | Fault::RefusedPortsTrap) {
            // The other nodes have heard more of `forgetful`, and would say so.
            self.cluster.isolate(&[forgetful, behind])?;
        }
        self.cluster.start(forgetful)?;
        self.wait(4000..5000).await;
        Ok(())
    }

    /// `late` runs on an empty directory while `host` starts. It then gets its volume and catches
    /// up, without having met that process.
    async fn start_beside_a_late_volume(&mut self, host: usize, late: usize) -> Result<()> {
        let (disk, volume) = (self.cluster.disk(late), self.cluster.dir.join("late-volume"));
        self.cluster.stop(late).await?;
        fs::rename(&disk, &volume)?;
        fs::create_dir(&disk)?;
        for other in (0..NODES).filter(|it| ![host, late].contains(it)) {
            self.cluster.cut(late, other)?;
        }
        self.cluster.start(late)?;
        self.cluster.start(host)?;
        self.wait(4000..5000).await;
        self.cluster.kill(&[late]);
        self.cluster.replace_disk(late, Some(&volume))?;
        self.cluster.signal(host, "STOP")?;
        self.cluster.heal()?;
        self.cluster.cut(host, late)?;
        self.cluster.start(late)?;
        self.wait(5000..6000).await;
        self.cluster.signal(host, "CONT")
    }

    /// Taking the trust back needs every node.
    async fn trap_with_trusted_disks(&mut self, hosts: [usize; 3]) -> Result<()> {
        let patient = self.admin.with_timeout(Duration::from_secs(30));
        patient.always_trust_disks(true).await?;
        self.wait(1000..1500).await;
        self.trap(Fault::DeletedLogTrap, hosts).await?;
        self.cluster.start(hosts[2])?;
        await_health(self.admin).await?;
        Ok(patient.always_trust_disks(false).await?)
    }
}

/// Waits until the cluster has said three times running that any node may be stopped.
pub async fn await_health(admin: &Client) -> Result<()> {
    let (deadline, mut streak) = (now() + 90 * SECOND, 0);
    while streak < 3 {
        let health = admin.status().await.health();
        streak = if health.can_stop_any_node() { streak + 1 } else { 0 };
        ensure!(streak > 0 || now() < deadline, "unhealthy after 90 s: {:?}", health.problems);
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}
