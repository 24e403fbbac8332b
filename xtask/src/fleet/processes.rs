//! Starts many nodes on this machine, and measures them from outside while they idle.

use std::fs::{self, File};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use xshell::{Shell, cmd};

use super::sockets::{self, Sockets};
use super::{Costs, Point, partitions};
use crate::figures::Spread;

const SEEDS: usize = 5;
const RACKS: usize = 10;
const FORM_TIMEOUT: Duration = Duration::from_secs(180);
/// Long enough for the connections that only forming needed to close.
const SETTLE: Duration = Duration::from_secs(25);
const MEASURE: Duration = Duration::from_secs(10);
/// The unit of CPU times in `/proc`.
const CLOCK_TICKS_PER_SECOND: f64 = 100.0;

/// The running nodes. Dropping it kills them, and deletes their data.
struct Fleet {
    dir: PathBuf,
    addresses: Vec<String>,
    nodes: Vec<Child>,
}

/// The part of `kore cluster status --json` that names the control group's leader.
#[derive(Deserialize)]
struct Status {
    control_leader: u32,
    nodes: Vec<StatusRow>,
}

#[derive(Deserialize)]
struct StatusRow {
    node: u32,
    address: String,
}

pub fn measure(sh: &Shell, kore: &Path, dir: &Path, nodes: u32) -> Result<Point> {
    let began = Instant::now();
    let mut fleet = Fleet::start(kore, dir, nodes)?;
    let (seed, timeout) = (&fleet.addresses[0], format!("{}s", FORM_TIMEOUT.as_secs()));
    cmd!(sh, "{kore} cluster init --servers {seed} --timeout {timeout}").quiet().read()?;
    fleet.wait_until_ready(began + FORM_TIMEOUT)?;
    let form_s = Some(round(began.elapsed().as_secs_f64()));
    sleep(SETTLE);
    let leader = fleet.control_leader(sh, kore)?;
    let mut costs = fleet.measure_idle(sh)?;
    let median = |cost: fn(&Costs) -> Option<f64>| {
        Spread::of(costs.iter().filter_map(cost)).map(|it| round(it.median))
    };
    let node = Costs {
        cpu_percent: median(|it| it.cpu_percent),
        sent_kb_per_s: median(|it| it.sent_kb_per_s),
        memory_mb: median(|it| it.memory_mb),
        connections: median(|it| it.connections),
    };
    let control_leader = costs.swap_remove(leader);
    Ok(Point { source: "processes".into(), nodes, form_s, node, control_leader })
}

impl Fleet {
    fn start(kore: &Path, dir: &Path, nodes: u32) -> Result<Self> {
        // These ports are below those that the kernel gives to outgoing connections.
        let addresses = (4000..10_000).map(|port| format!("127.0.0.1:{port}"));
        let free = addresses.filter(|it| TcpListener::bind(it).is_ok());
        let mut fleet = Self {
            dir: dir.join(format!("kore-fleet-{}", std::process::id())),
            addresses: free.take(nodes as usize).collect(),
            nodes: Vec::new(),
        };
        fs::create_dir_all(&fleet.dir)?;
        let seeds = fleet.addresses[..SEEDS.min(fleet.addresses.len())].join(",");
        for (nth, address) in fleet.addresses.iter().enumerate() {
            let flags = format!(
                "serve --listen {address} --seeds {seeds} --rack r{} --nodes {nodes} \
                 --partitions {} --shards 1 --no-pinning --log-size 64MiB --memory-limit 4GiB \
                 --kafka-listen 127.0.0.1:0 --http-listen off",
                nth % RACKS,
                partitions(nodes),
            );
            let mut command = Command::new(kore);
            command.args(flags.split(' ')).arg("--data-dir").arg(fleet.file(nth, "data"));
            command.stdout(File::create(fleet.file(nth, "out"))?);
            command.stderr(File::create(fleet.file(nth, "log"))?);
            fleet.nodes.push(command.spawn().with_context(|| format!("run {}", kore.display()))?);
        }
        Ok(fleet)
    }

    fn file(&self, nth: usize, extension: &str) -> PathBuf {
        self.dir.join(format!("{nth}.{extension}"))
    }

    /// A node is ready once the partitions are placed, and each of its own has a leader.
    fn wait_until_ready(&mut self, deadline: Instant) -> Result<()> {
        for nth in 0..self.nodes.len() {
            while !fs::read_to_string(self.file(nth, "out"))?.starts_with("ready") {
                if self.nodes[nth].try_wait()?.is_some() || Instant::now() > deadline {
                    let log = fs::read_to_string(self.file(nth, "log"))?;
                    bail!("{} did not get ready:\n{log}", self.addresses[nth]);
                }
                sleep(Duration::from_millis(10));
            }
        }
        Ok(())
    }

    /// Fails unless the cluster is healthy.
    fn control_leader(&self, sh: &Shell, kore: &Path) -> Result<usize> {
        let seed = &self.addresses[0];
        let ask = cmd!(sh, "{kore} cluster status --json --wait 30s --servers {seed}");
        let status: Status = serde_json::from_str(&ask.quiet().read()?)?;
        let row = status.nodes.iter().find(|it| it.node == status.control_leader);
        let nth = self.addresses.iter().position(|it| row.is_some_and(|row| row.address == *it));
        nth.context("the control group's leader is not one of the nodes")
    }

    fn measure_idle(&self, sh: &Shell) -> Result<Vec<Costs>> {
        let pids = || self.nodes.iter().map(Child::id);
        let read = || -> Result<(Sockets, Instant, Vec<f64>)> {
            Ok((sockets::list(sh)?, Instant::now(), pids().map(cpu_s).collect::<Result<_>>()?))
        };
        let (earlier, began, cpu_before) = read()?;
        sleep(MEASURE);
        let (later, ended, cpu_after) = read()?;
        let span = (ended - began).as_secs_f64();
        let costs = |(nth, pid): (usize, u32)| {
            let open = later.get(&pid).context("`ss` lists no connection of a node")?;
            let before = |key| earlier.get(&pid).and_then(|it| it.get(key)).copied().unwrap_or(0);
            let sent: u64 = open.iter().map(|(key, sent)| sent.saturating_sub(before(key))).sum();
            Ok(Costs {
                cpu_percent: Some(round(100.0 * (cpu_after[nth] - cpu_before[nth]) / span)),
                sent_kb_per_s: Some(round(sent as f64 / 1e3 / span)),
                memory_mb: Some(round(resident_kib(pid)? * 1.024 / 1e3)),
                connections: Some(open.len() as f64),
            })
        };
        pids().enumerate().map(costs).collect()
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.nodes.iter_mut().for_each(|node| _ = node.kill());
        self.nodes.iter_mut().for_each(|node| _ = node.wait());
        _ = fs::remove_dir_all(&self.dir);
    }
}

/// The process's time in user and system mode together.
fn cpu_s(pid: u32) -> Result<f64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let fields: Vec<_> = stat.rsplit(')').next().unwrap_or_default().split_whitespace().collect();
    ensure!(fields.len() > 12 && fields[0] != "Z", "process {pid} has ended");
    Ok((fields[11].parse::<f64>()? + fields[12].parse::<f64>()?) / CLOCK_TICKS_PER_SECOND)
}

fn resident_kib(pid: u32) -> Result<f64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let figure = status.split_once("VmRSS:").and_then(|it| it.1.split_whitespace().next());
    Ok(figure.context("the process has no resident size")?.parse()?)
}

fn round(figure: f64) -> f64 {
    (figure * 100.0).round() / 100.0
}
