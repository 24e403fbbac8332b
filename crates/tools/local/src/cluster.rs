//! Starts, stops, freezes and wipes the nodes of a local cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use kore_tls::CertificateAuthority;
use rustix::process::Signal;
use tempfile::TempDir;

use crate::ports::{self, Reservation};
use crate::process::Process;
use crate::{Error, Host, Options};

const POLL: Duration = Duration::from_millis(10);
const LOG_LINES_SHOWN: usize = 20;
/// The file that lists them, a line for each node.
const ADDRESSES: &str = "addresses";

/// Nodes are counted from 0, in the order of [`Cluster::addresses`]. Dropping it kills them.
#[derive(Debug)]
pub struct Cluster {
    // First, so that the nodes are gone before their directory is.
    processes: Vec<Option<Process>>,
    /// The `kore cluster init` that may still be running.
    init: Option<Process>,
    /// By node, each `kore cluster replace` that may.
    replacements: BTreeMap<usize, Process>,
    /// The nodes whose disks have been given up, and that have not been ready since.
    lost_disks: BTreeSet<usize>,
    hosts: Vec<Host>,
    options: Options,
    dir: PathBuf,
    reservations: Vec<Reservation>,
    /// By node, if [`Options::reserves_http`].
    http_ports: Vec<Reservation>,
    _temporary: Option<TempDir>,
}

impl Cluster {
    /// Starts every node, and waits until every partition has a leader.
    pub fn start(options: Options) -> Result<Self, Error> {
        let mut cluster = Self::launch(options)?;
        cluster.wait_ready()?;
        Ok(cluster)
    }

    /// Starts every node, and does not wait. Unless the first seed is another cluster's node, it
    /// also runs [`Self::init`].
    pub fn launch(options: Options) -> Result<Self, Error> {
        let mut cluster = Self::prepare(options)?;
        (0..cluster.nodes()).try_for_each(|node| cluster.restart(node))?;
        let seeds = cluster.options.flags.iter().find_map(|flag| flag.strip_prefix("--seeds="));
        let first_seed = seeds.and_then(|it| it.split(',').next());
        if first_seed.is_none_or(|it| cluster.node_at(it).is_some()) {
            cluster.init()?;
        }
        Ok(cluster)
    }

    /// Starts `kore cluster init`, and does not wait. It changes nothing if the nodes have a cluster.
    pub fn init(&mut self) -> Result<(), Error> {
        self.init = Some(self.order(0, &["init", "--servers", self.address(0)])?);
        Ok(())
    }

    /// Ends [`Self::init`] if it still runs. It would found another cluster on emptied nodes.
    pub fn end_init(&mut self) {
        self.init = None;
    }

    /// Starts `kore cluster replace` for a node that runs with an empty directory, and does not wait.
    /// The command goes on until it succeeds, or the node is killed.
    pub fn replace(&mut self, node: usize) -> Result<(), Error> {
        self.replacements.insert(node, self.order(node, &["replace", self.address(node)])?);
        Ok(())
    }

    /// Chooses the nodes' addresses and directories, and starts none.
    pub fn prepare(options: Options) -> Result<Self, Error> {
        let (dir, temporary) = match &options.dir {
            Some(dir) => (dir.clone(), None),
            None => {
                let made = TempDir::with_prefix("kore-");
                let temporary = made.map_err(Error::io("create", std::env::temp_dir()))?;
                (temporary.path().to_owned(), Some(temporary))
            }
        };
        fs::create_dir_all(&dir).map_err(Error::io("create", &dir))?;
        let (hosts, reservations) = choose_hosts(&options, &dir)?;
        Ok(Self {
            processes: hosts.iter().map(|_| None).collect(),
            init: None,
            replacements: BTreeMap::new(),
            lost_disks: BTreeSet::new(),
            hosts,
            options,
            dir,
            reservations,
            http_ports: Vec::new(),
            _temporary: temporary,
        })
    }

    /// Starts one more node, on a free port, and does not wait until it has joined.
    pub fn add(&mut self) -> Result<usize, Error> {
        let reservation = ports::reserve()?;
        self.hosts.push(Host { address: reservation.address.clone(), prefix: Vec::new() });
        self.reservations.push(reservation);
        self.processes.push(None);
        let file = self.dir.join(ADDRESSES);
        fs::write(&file, self.addresses().join("\n")).map_err(Error::io("write", &file))?;
        let node = self.nodes() - 1;
        self.restart(node).map(|()| node)
    }

    /// Gives a node that is not running a new port, as if it had been rescheduled to another machine.
    pub fn change_address(&mut self, node: usize) -> Result<(), Error> {
        let reservation = ports::reserve()?;
        self.hosts[node].address = reservation.address.clone();
        self.reservations.push(reservation);
        let file = self.dir.join(ADDRESSES);
        fs::write(&file, self.addresses().join("\n")).map_err(Error::io("write", &file))
    }

    /// Has a node that has a host of its own listen at this port from its next start.
    pub fn change_port(&mut self, node: usize, port: u16) {
        self.hosts[node].address = format!("{}:{port}", self.hosts[node].name());
    }

    /// Gives each of two nodes that are not running the other's address.
    pub fn swap_addresses(&mut self, one: usize, other: usize) {
        self.hosts.swap(one, other);
    }

    /// For a node that should end by itself, as one that is removed from the cluster does. It is
    /// killed if it outlasts [`Options::timeout`].
    pub fn await_end(&mut self, node: usize) -> Option<ExitStatus> {
        let deadline = Instant::now() + self.options.timeout;
        while self.pid(node).is_some()
            && self.exit_status(node).is_none()
            && Instant::now() < deadline
        {
            sleep(POLL);
        }
        let status = self.exit_status(node);
        self.kill(node);
        status
    }

    /// A change to the flags holds for each node from its next start.
    pub fn options_mut(&mut self) -> &mut Options {
        &mut self.options
    }

    pub fn options(&self) -> &Options {
        &self.options
    }

    pub fn nodes(&self) -> usize {
        self.hosts.len()
    }

    pub fn address(&self, node: usize) -> &str {
        &self.hosts[node].address
    }

    pub fn addresses(&self) -> Vec<String> {
        self.hosts.iter().map(|host| host.address.clone()).collect()
    }

    pub fn kafka_address(&self, node: usize) -> String {
        let mut address: SocketAddr = self.address(node).parse().expect("it is `ip:port`");
        let chosen = self.options.kafka_port.filter(|_| node == 0);
        address.set_port(chosen.unwrap_or(address.port() + 1));
        address.to_string()
    }

    pub fn kafka_addresses(&self) -> Vec<String> {
        (0..self.nodes()).map(|node| self.kafka_address(node)).collect()
    }

    /// `None` unless [`Options::reserves_http`].
    pub fn http_address(&self, node: usize) -> Option<String> {
        let reserved = self.http_ports.get(node)?.address.clone();
        let chosen = self.options.http_port.filter(|_| node == 0);
        Some(chosen.map_or(reserved, |port| format!("127.0.0.1:{port}")))
    }

    pub fn node_at(&self, address: &str) -> Option<usize> {
        self.hosts.iter().position(|host| host.address == address)
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn data_dir(&self, node: usize) -> PathBuf {
        self.dir.join(format!("node{}", node + 1))
    }

    /// Holds the log of all the node's runs.
    pub fn log_file(&self, node: usize) -> PathBuf {
        self.data_dir(node).with_extension("log")
    }

    /// With [`Options::secure`], it holds the authority, and a directory for each node.
    pub fn certs_dir(&self) -> PathBuf {
        self.dir.join("certs")
    }

    pub fn node_certs_dir(&self, node: usize) -> PathBuf {
        self.certs_dir().join(format!("node{}", node + 1))
    }

    /// What a client of a secured cluster must trust.
    pub fn ca_file(&self) -> PathBuf {
        self.certs_dir().join(kore_tls::CA_CERTIFICATE)
    }

    pub fn root_token_file(&self) -> PathBuf {
        self.certs_dir().join(kore_tls::ROOT_TOKEN)
    }

    /// `None` once the node has been killed.
    pub fn pid(&self, node: usize) -> Option<u32> {
        self.processes[node].as_ref().map(Process::pid)
    }

    pub fn pids(&self) -> Vec<u32> {
        self.processes.iter().flatten().map(Process::pid).collect()
    }

    /// How the node ended, if it did so by itself.
    pub fn exit_status(&mut self, node: usize) -> Option<ExitStatus> {
        self.processes[node].as_mut()?.exit_status()
    }

    /// `kill -9`. Returns once the process has gone.
    pub fn kill(&mut self, node: usize) {
        self.replacements.remove(&node);
        if self.processes[node].take().is_some_and(|it| it.is_ready()) {
            self.lost_disks.remove(&node);
        }
    }

    /// SIGTERM, as for a planned stop. Kills the node if it outlasts [`Options::timeout`].
    pub fn stop(&mut self, node: usize) -> Option<ExitStatus> {
        self.processes[node].as_mut()?.await_loading();
        self.signal(node, Signal::TERM);
        self.await_end(node)
    }

    /// Kills all nodes as nearly at once as signals allow.
    pub fn kill_all(&mut self) {
        (0..self.nodes()).for_each(|node| self.signal(node, Signal::KILL));
        (0..self.nodes()).for_each(|node| self.kill(node));
    }

    /// Deletes the flush record of each node that runs, as the reboot of its machine would.
    pub fn forget_flush_records(&self) {
        (0..self.nodes()).for_each(|node| self.forget_flush_record(node));
    }

    pub fn forget_flush_record(&self, node: usize) {
        let files =
            self.pid(node).into_iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/fd")));
        let paths = files.flatten().flatten().flat_map(|fd| fs::read_link(fd.path()));
        for path in paths.filter(|it| it.to_string_lossy().contains("/kore-flush-")) {
            _ = fs::remove_file(path);
        }
    }

    pub fn freeze(&mut self, node: usize) {
        if let Some(process) = &mut self.processes[node] {
            process.freeze();
        }
    }

    pub fn thaw(&mut self, node: usize) {
        self.signal(node, Signal::CONT);
    }

    /// Kills the node, whose directory the caller then empties. Until the node has been ready again,
    /// [`Self::restart`] runs [`Self::replace`] too, as the operator would.
    pub fn give_up_disk(&mut self, node: usize) {
        self.kill(node);
        self.end_init();
        self.lost_disks.insert(node);
        // Its certificate is revoked if the node was removed, so the next start issues another.
        _ = fs::remove_dir_all(self.node_certs_dir(node));
    }

    /// Like [`Self::give_up_disk`], and deletes the node's data.
    pub fn wipe(&mut self, node: usize) -> Result<(), Error> {
        self.give_up_disk(node);
        let dir = self.data_dir(node);
        match fs::remove_dir_all(&dir) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.map_err(Error::io("delete", dir)),
        }
    }

    /// Kills the node if it runs, and starts it. Does not wait until it is ready.
    pub fn restart(&mut self, node: usize) -> Result<(), Error> {
        self.kill(node);
        while self.options.reserves_http && self.http_ports.len() <= node {
            self.http_ports.push(ports::reserve()?);
        }
        self.issue_certificate(&self.node_certs_dir(node), &self.hosts[node])?;
        let path = self.log_file(node);
        let log = File::options().create(true).append(true).mode(0o600).open(&path);
        let mut command = self.command(node);
        command.stderr(log.map_err(Error::io("open", path))?);
        let cannot_run = Error::io("run", command.get_program().to_owned());
        self.processes[node] = Some(Process::spawn(command).map_err(cannot_run)?);
        if self.lost_disks.contains(&node) { self.replace(node) } else { Ok(()) }
    }

    /// Waits until each node that has not been killed has, in its present run, seen a leader for
    /// every partition that it holds.
    pub fn wait_ready(&mut self) -> Result<(), Error> {
        let deadline = Instant::now() + self.options.timeout;
        loop {
            self.check()?;
            let starting = |slot: &Option<Process>| slot.as_ref().is_some_and(|p| !p.is_ready());
            let Some(node) = self.processes.iter().position(starting) else { return Ok(()) };
            if Instant::now() > deadline {
                let address = self.address(node).into();
                return Err(Error::NotReady { address, log: self.log_end(node) });
            }
            sleep(POLL);
        }
    }

    /// Fails if any node has ended by itself.
    pub fn check(&mut self) -> Result<(), Error> {
        for node in 0..self.nodes() {
            if let Some(status) = self.exit_status(node) {
                let address = self.address(node).into();
                return Err(Error::Stopped { address, status, log: self.log_end(node) });
            }
        }
        Ok(())
    }

    /// Fills `dir` for a node on `host`, unless it exists or the cluster has no security.
    pub fn issue_certificate(&self, dir: &Path, host: &Host) -> Result<(), Error> {
        if !self.options.secure || dir.exists() {
            return Ok(());
        }
        let all = self.certs_dir();
        let authority = if all.exists() {
            CertificateAuthority::open(&all)
        } else {
            CertificateAuthority::create(&all)
        };
        let names = [host.name(), "127.0.0.1", "localhost"].map(String::from);
        Ok(authority?.issue_node(dir, &names, Duration::MAX)?)
    }

    fn signal(&mut self, node: usize, signal: Signal) {
        if let Some(process) = &mut self.processes[node] {
            process.signal(signal);
        }
    }

    /// `kore`, as it runs on the node's host.
    fn program(&self, node: usize) -> Command {
        let mut words: Vec<OsString> = self.hosts[node].prefix.iter().map(OsString::from).collect();
        words.push(self.options.binary.clone().into());
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]);
        command
    }

    /// Starts a `kore cluster` command on the node's host. The node's log says why it does not obey.
    fn order(&self, node: usize, words: &[&str]) -> Result<Process, Error> {
        let mut command = self.program(node);
        command.arg("cluster").args(words).arg("--timeout=1h").stderr(Stdio::null());
        if self.options.secure {
            command.arg("--certs").arg(self.node_certs_dir(node));
        }
        let cannot_run = Error::io("run", command.get_program().to_owned());
        Process::spawn(command).map_err(cannot_run)
    }

    fn command(&self, node: usize) -> Command {
        let (address, mut command) = (self.address(node), self.program(node));
        command.arg("serve").envs(self.options.env.iter().cloned());
        command.args(["--listen", address]);
        if !self.options.flags.iter().any(|flag| flag.starts_with("--seeds=")) {
            command.args(["--seeds", &self.addresses().join(",")]);
        }
        let kafka = if self.options.has_kafka { self.kafka_address(node) } else { "off".into() };
        command.args(["--kafka-listen", &kafka]);
        command.args(self.http_address(node).map(|it| format!("--http-listen={it}")));
        command.arg("--data-dir").arg(self.data_dir(node));
        if self.options.secure {
            command.arg("--certs").arg(self.node_certs_dir(node));
        } else if !self.hosts[node].name().parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback()) {
            command.arg("--insecure");
        }
        // A cluster that is resumed or restored keeps its own partitions.
        let is_founded = (0..self.nodes()).any(|it| self.data_dir(it).join("checkpoints").exists());
        command.args(self.options.common_flags(is_founded));
        command.args(self.options.trusts_clock.then_some("--trust-clock"));
        command.args(self.options.own_flags.get(node).into_iter().flatten());
        command
    }

    fn log_end(&self, node: usize) -> String {
        let log = fs::read(self.log_file(node)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n")
    }
}

/// The hosts that were asked for, else those that the directory had before, else new ones.
fn choose_hosts(options: &Options, dir: &Path) -> Result<(Vec<Host>, Vec<Reservation>), Error> {
    if !options.hosts.is_empty() {
        return Ok((options.hosts.clone(), Vec::new()));
    }
    let file = dir.join(ADDRESSES);
    let mut reservations = Vec::new();
    if !file.exists() {
        let wanted = |node: usize| options.first_port?.checked_add(u16::try_from(2 * node).ok()?);
        let reserve =
            |node| wanted(node).and_then(ports::reserve_pair).map_or_else(ports::reserve, Ok);
        reservations = (0..options.nodes).map(reserve).collect::<Result<_, _>>()?;
        let lines: String = reservations.iter().map(|port| port.address.clone() + "\n").collect();
        fs::write(&file, lines).map_err(Error::io("write", &file))?;
    }
    let lines = fs::read_to_string(&file).map_err(Error::io("read", &file))?;
    if reservations.is_empty() {
        // A cluster that is resumed keeps others off its ports too, if it still can.
        let port = |address: &str| address.rsplit_once(':')?.1.parse().ok();
        reservations.extend(lines.lines().filter_map(port).filter_map(ports::reserve_pair));
    }
    let hosts = lines.lines().map(|address| Host { address: address.into(), prefix: Vec::new() });
    Ok((hosts.collect(), reservations))
}
