//! Five `kore serve` processes, each in its own network namespace, on one bridge.
//!
//! This process must already be in network and mount namespaces of its own.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Result, ensure};
use kore_disk_faults::PowerCuts;
use kore_local::libfaketime;
use tokio::time::sleep;

pub const NODES: usize = 5;
/// The spare host, on which a clone of a node runs.
pub const SPARE: usize = NODES;

pub const PORT: u16 = 7420;
pub const KAFKA_PORT: u16 = 9092;

const FLAGS: &str = "--partitions=12 --log-size=16MiB --fast-gets=on --no-pinning";

pub struct Cluster {
    pub kore: PathBuf,
    pub dir: PathBuf,
    pub is_secured: bool,
    hosts: Vec<Host>,
    is_founded: bool,
}

#[derive(Default)]
struct Host {
    process: Option<Child>,
    /// Each host has two addresses, and listens on one.
    uses_second_address: bool,
    has_clock_ahead: bool,
    /// What it has synced, if a kill is to lose the rest.
    power_cuts: Option<PowerCuts>,
}

pub fn shell(script: &str) -> Result<String> {
    let output = Command::new("sh").args(["-ec", script]).output()?;
    ensure!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

fn ip(host: usize, is_second: bool) -> String {
    format!("10.9.{}.{}", u8::from(is_second), host + 1)
}

impl Cluster {
    pub fn new(kore: &Path, dir: &Path, is_secured: bool) -> Result<Self> {
        shell(
            "mount -t tmpfs none /run; ip link set lo up; ip link add name hub type bridge
             ip address add 10.9.9.9/16 dev hub; ip link set hub up",
        )?;
        let mut names = String::new();
        for host in 0..=SPARE {
            let (first, second) = (ip(host, false), ip(host, true));
            shell(&format!(
                "mkdir /run/host{host}; ip netns add host{host}
                 ip link add name link{host} type veth peer name eth0 netns host{host}
                 ip link set link{host} master hub up
                 ip -n host{host} address add {first}/16 dev eth0
                 ip -n host{host} address add {second}/16 dev eth0
                 ip -n host{host} link set eth0 up; ip -n host{host} link set lo up
                 ip netns exec host{host} nft 'add table ip audit
                   add chain ip audit in {{ type filter hook input priority 0; }}'"
            ))?;
            names += &format!(" {first},{second}");
        }
        if is_secured {
            shell(&format!("{kore:?} certs create {:?} {names}", dir.join("certs")))?;
        }
        let hosts = (0..=SPARE).map(|_| Host::default()).collect();
        Ok(Self { kore: kore.into(), dir: dir.into(), is_secured, hosts, is_founded: false })
    }

    pub fn lose_unsynced_writes(&mut self) -> Result<()> {
        for host in &mut self.hosts {
            host.power_cuts = Some(PowerCuts::new()?);
        }
        Ok(())
    }

    pub fn found(&mut self) -> Result<()> {
        (0..NODES).try_for_each(|host| self.start(host))?;
        self.is_founded = true;
        Ok(())
    }

    pub fn address(&self, host: usize) -> String {
        format!("{}:{PORT}", ip(host, self.hosts[host].uses_second_address))
    }

    /// Every address at which a node or a clone may come to listen.
    pub fn all_addresses(port: u16) -> Vec<String> {
        let hosts = (0..=SPARE).flat_map(|host| [ip(host, false), ip(host, true)]);
        hosts.map(|ip| format!("{ip}:{port}")).collect()
    }

    pub fn seeds(&self) -> Vec<String> {
        (0..NODES).map(|host| self.address(host)).collect()
    }

    pub fn disk(&self, host: usize) -> PathBuf {
        self.dir.join(format!("disk{host}"))
    }

    pub fn change_address(&mut self, host: usize) {
        self.hosts[host].uses_second_address ^= true;
    }

    /// It takes effect at the next start, where libfaketime is installed.
    pub fn set_clock_ahead(&mut self, host: usize, is_ahead: bool) {
        self.hosts[host].has_clock_ahead = is_ahead;
    }

    /// Runs `kore` as root.
    pub fn command(&self, line: &str) -> Result<String> {
        let (kore, certs, servers) = (&self.kore, self.dir.join("certs"), self.seeds().join(","));
        let login = format!("--ca {certs:?}/ca.crt --token-file {certs:?}/root.token");
        let login = if self.is_secured { &login } else { "" };
        shell(&format!("{kore:?} {line} --servers {servers} {login}"))
    }

    /// Starts a node unless it is running. Each start draws its shards and the speed of its disk.
    pub fn start(&mut self, host: usize) -> Result<()> {
        if self.is_running(host) {
            return Ok(());
        }
        let log = self.dir.join(format!("host{host}.log"));
        let mut command = Command::new("ip");
        command.args(["netns", "exec", &format!("host{host}")]).arg(&self.kore).arg("serve");
        command.args(["--listen", &self.address(host), "--seeds", &self.seeds().join(",")]);
        command.arg("--data-dir").arg(self.disk(host)).args(FLAGS.split(' '));
        command.arg(format!("--runtime-dir=/run/host{host}"));
        // The library has no hot partition coordinate for another, so not all may be hot.
        command.args((host < 2).then_some("--hot-partition-rate=1"));
        command.arg(format!("--shards={}", rand::random_range(1..=3)));
        command.arg(format!("--fsync-delay={}ms", [0, 0, 1, 15][rand::random_range(0..4)]));
        command.args(self.is_founded.then_some("--join-only"));
        command.envs(self.hosts[host].power_cuts.iter().flat_map(PowerCuts::env));
        if let Some(library) = libfaketime().filter(|_| self.hosts[host].has_clock_ahead) {
            command.env("LD_PRELOAD", library);
            command.envs([("FAKETIME", "+1h"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")]);
        }
        match self.is_secured {
            true => command.arg("--certs").arg(self.dir.join("certs").join(ip(host, false))),
            false => command.arg("--insecure"),
        };
        command.stdout(Stdio::null()).stderr(File::options().create(true).append(true).open(log)?);
        self.hosts[host].process = Some(command.spawn()?);
        Ok(())
    }

    pub fn is_running(&mut self, host: usize) -> bool {
        self.hosts[host].process.as_mut().is_some_and(|it| matches!(it.try_wait(), Ok(None)))
    }

    /// Does nothing if the node is not running.
    pub fn signal(&mut self, host: usize, signal: &str) -> Result<()> {
        if self.is_running(host)
            && let Some(process) = &self.hosts[host].process
        {
            shell(&format!("kill -{signal} {}", process.id()))?;
        }
        Ok(())
    }

    pub fn kill(&mut self, hosts: &[usize]) {
        let mut killed =
            Vec::from_iter(hosts.iter().filter_map(|it| self.hosts[*it].process.take()));
        killed.iter_mut().for_each(|it| _ = it.kill());
        killed.iter_mut().for_each(|it| _ = it.wait());
        for &host in hosts.iter().filter(|it| self.disk(**it).exists()) {
            if let Some(power_cuts) = &self.hosts[host].power_cuts {
                power_cuts.cut(&self.disk(host)).expect("the records of syncs can be read");
            }
        }
    }

    /// Empties what a stopped node's machine has in memory.
    pub fn reboot(&self, host: usize) -> Result<()> {
        shell(&format!("rm -rf /run/host{host}; mkdir /run/host{host}")).map(drop)
    }

    pub async fn stop(&mut self, host: usize) -> Result<()> {
        self.signal(host, "TERM")?;
        for _ in 0..600 {
            if !self.is_running(host) {
                return Ok(());
            }
            sleep(Duration::from_millis(50)).await;
        }
        anyhow::bail!("host {host} did not stop within 30 s")
    }

    /// Has `to` drop what comes from `from`. Clients still reach both.
    pub fn block(&self, from: usize, to: usize) -> Result<()> {
        self.filter_from(from, to, "drop")
    }

    /// Has a node and its peers refuse each other, as a firewall or a stopped proxy does.
    pub fn refuse(&self, host: usize) -> Result<()> {
        for peer in (0..=SPARE).filter(|it| *it != host) {
            self.filter_from(host, peer, "tcp flags & rst == 0 reject with tcp reset")?;
            self.filter_from(peer, host, "tcp flags & rst == 0 reject with tcp reset")?;
        }
        Ok(())
    }

    fn filter_from(&self, from: usize, to: usize, rule: &str) -> Result<()> {
        self.filter(to, &format!("ip saddr {{ {}, {} }} {rule}", ip(from, false), ip(from, true)))
    }

    pub fn cut(&self, one: usize, other: usize) -> Result<()> {
        self.block(one, other)?;
        self.block(other, one)
    }

    pub fn isolate(&self, side: &[usize]) -> Result<()> {
        for &inside in side {
            for outside in (0..=SPARE).filter(|it| !side.contains(it)) {
                self.cut(inside, outside)?;
            }
        }
        Ok(())
    }

    pub fn filter(&self, host: usize, rule: &str) -> Result<()> {
        shell(&format!("ip netns exec host{host} nft 'add rule ip audit in {rule}'")).map(drop)
    }

    pub fn heal(&self) -> Result<()> {
        let flush = |host| shell(&format!("ip netns exec host{host} nft flush chain ip audit in"));
        (0..=SPARE).try_for_each(|host| flush(host).map(drop))
    }

    /// Copies a node's disk as of one instant, as a volume's snapshot does.
    pub fn snapshot(&mut self, host: usize, to: &Path) -> Result<()> {
        self.signal(host, "STOP")?;
        shell(&format!("sleep 0.2; rm -rf {to:?}; cp -a {:?} {to:?}", self.disk(host)))?;
        self.signal(host, "CONT")
    }

    pub fn replace_disk(&self, host: usize, copy: Option<&Path>) -> Result<()> {
        fs::remove_dir_all(self.disk(host))?;
        Ok(copy.map_or(Ok(()), |copy| fs::rename(copy, self.disk(host)))?)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill(&Vec::from_iter(0..=SPARE));
    }
}
