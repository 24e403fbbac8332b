//! The cluster, and what can be done to its nodes.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use tempfile::TempDir;

use crate::ports::{self, Reservation};
use crate::process::Process;
use crate::{Error, Host, Options};

const POLL: Duration = Duration::from_millis(10);
const LOG_LINES_SHOWN: usize = 20;

/// Nodes are counted from 0, in the order of [`Cluster::addresses`]. Dropping it kills them.
#[derive(Debug)]
pub struct Cluster {
    // First, so that the nodes are gone before their directory is.
    processes: Vec<Option<Process>>,
    hosts: Vec<Host>,
    options: Options,
    dir: PathBuf,
    _reservations: Vec<Reservation>,
    _temporary: Option<TempDir>,
}

impl Cluster {
    /// Starts every node, and waits until every partition has a leader.
    pub fn start(options: Options) -> Result<Self, Error> {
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
        let mut cluster = Self {
            processes: hosts.iter().map(|_| None).collect(),
            hosts,
            options,
            dir,
            _reservations: reservations,
            _temporary: temporary,
        };
        (0..cluster.nodes()).try_for_each(|node| cluster.restart(node))?;
        cluster.wait_ready()?;
        Ok(cluster)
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
        self.processes[node] = None;
    }

    /// Kills all nodes as nearly at once as signals allow.
    pub fn kill_all(&mut self) {
        (0..self.nodes()).for_each(|node| self.signal(node, Signal::KILL));
        self.processes.fill_with(|| None);
    }

    pub fn freeze(&mut self, node: usize) {
        self.signal(node, Signal::STOP);
    }

    pub fn thaw(&mut self, node: usize) {
        self.signal(node, Signal::CONT);
    }

    /// Kills the node and deletes its data.
    pub fn wipe(&mut self, node: usize) -> Result<(), Error> {
        self.kill(node);
        let dir = self.data_dir(node);
        match fs::remove_dir_all(&dir) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.map_err(Error::io("delete", dir)),
        }
    }

    /// Kills the node if it runs, and starts it. Does not wait until it is ready.
    pub fn restart(&mut self, node: usize) -> Result<(), Error> {
        self.kill(node);
        let path = self.log_file(node);
        let log = File::options().create(true).append(true).open(&path);
        let mut command = self.command(node);
        command.stderr(log.map_err(Error::io("open", path))?);
        let cannot_run = Error::io("run", command.get_program().to_owned());
        self.processes[node] = Some(Process::spawn(command).map_err(cannot_run)?);
        Ok(())
    }

    /// Waits until each node that has not been killed has, in its present run, seen a leader for
    /// every partition that it holds.
    pub fn wait_ready(&mut self) -> Result<(), Error> {
        let deadline = Instant::now() + self.options.patience;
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

    fn signal(&mut self, node: usize, signal: Signal) {
        if let Some(process) = &mut self.processes[node] {
            process.signal(signal);
        }
    }

    fn command(&self, node: usize) -> Command {
        let Host { address, prefix } = &self.hosts[node];
        let mut words: Vec<OsString> = prefix.iter().map(OsString::from).collect();
        words.push(self.options.binary.clone().into());
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).arg("serve");
        command.args(["--listen", address, "--seeds", &self.addresses().join(",")]);
        command.arg("--data-dir").arg(self.data_dir(node));
        command.args(self.options.common_flags(self.nodes()));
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
    let file = dir.join("addresses");
    let mut reservations = Vec::new();
    if !file.exists() {
        reservations = (0..options.nodes).map(|_| ports::reserve()).collect::<Result<_, _>>()?;
        let lines: String = reservations.iter().map(|port| port.address.clone() + "\n").collect();
        fs::write(&file, lines).map_err(Error::io("write", &file))?;
    }
    let lines = fs::read_to_string(&file).map_err(Error::io("read", &file))?;
    let hosts = lines.lines().map(|address| Host { address: address.into(), prefix: Vec::new() });
    Ok((hosts.collect(), reservations))
}
