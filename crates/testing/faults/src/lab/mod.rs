//! A local cluster under load, and the single faults from which [`crate::scenario`]s are made.
//!
//! The lab knows what it has done, so it knows which partitions must commit and which must not.
//! Everything it does goes to the terminal with the history's own clock.

mod clock;
pub mod disk;
mod health;
mod identity;
mod stalled;
mod tier;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kore_check::record::{Record, Spell};
use kore_client::{Client, Connector, Grant, Quotas};
use kore_disk_faults::{BadSectors, WriteCache};
use kore_drivers::{Drivers, Login};
use kore_local::{Cluster, Host, Options, network};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;
use xshell::{Shell, cmd};

use self::clock::Clocks;
use self::disk::{Damage, LogEnd};
use self::tier::LabTier;
use crate::clients::{Clients, Naming};
use crate::load::Load;
use crate::recorder::micros;
use crate::wait;

/// Time for a signal or a rule to bite, after which an outage is certain.
const ONSET: Duration = Duration::from_millis(100);

/// Prints a line of the run's story.
macro_rules! say {
    ($lab:expr, $($line:tt)+) => {
        eprintln!("{} {}", $lab.load.clients.recorder.now(), format_args!($($line)+))
    };
}
pub(crate) use say;

/// Nodes are counted from 0 here, and from 1 in what is printed, as in their files' names.
pub struct Lab {
    pub load: Load,
    pub rng: StdRng,
    /// Whether it has namespaces of its own, in which to cut networks and fill disks.
    pub is_enclosed: bool,
    /// It must be on for a while before [`Self::cut_power`].
    pub write_cache: WriteCache,
    /// The nodes that hold each partition.
    pub replicas: Vec<Vec<usize>>,
    /// Since a new member came, replicas may have moved, so no outage is certain.
    may_have_moved: bool,
    cluster: Cluster,
    /// A namespace for a clone.
    spare_host: Option<Host>,
    clocks: Option<Clocks>,
    bad_sectors: BadSectors,
    sh: Shell,
    frozen: BTreeSet<usize>,
    cuts: BTreeSet<(usize, usize)>,
    tier: Option<LabTier>,
}

impl Lab {
    pub async fn start(
        mut options: Options,
        out: &Path,
        drivers: Option<&Path>,
        rate: u32,
        seed: u64,
        has_tier: bool,
    ) -> Result<Self> {
        let (sh, dir, is_enclosed) = (Shell::new()?, out.join("cluster"), network::is_enclosed());
        sh.create_dir(&dir)?;
        let clocks = Clocks::find(&dir).filter(|_| is_enclosed);
        let mut spare_host = None;
        if is_enclosed {
            options.hosts = network::build(options.nodes + 1)?;
            spare_host = options.hosts.pop();
            cmd!(sh, "mount -t tmpfs none /dev/shm").quiet().run()?;
            disk::mount(&sh, &dir.join("copy"))?;
        }
        for (node, host) in options.hosts.iter_mut().enumerate() {
            disk::mount(&sh, &dir.join(format!("node{}", node + 1)))?;
            if let Some(clocks) = &clocks {
                clocks.set(node, 0)?;
                host.prefix.extend(clocks.prefix(node));
            }
        }
        let (bad_sectors, write_cache) = (BadSectors::new()?, WriteCache::new()?);
        options.env = [bad_sectors.env(), write_cache.env()].concat();
        let mut tier = has_tier.then(|| LabTier::start(&mut options)).transpose()?;
        // However busy the machine. Gets that go straight to a node are still confirmed by leaders.
        options.flags.push("--fast-gets=on".into());
        // The machines stand for ones with NTP, whatever this one's kernel says. Wrong clocks lie.
        let cluster = Cluster::start(Options { dir: Some(dir), ..options })?;
        let mut drivers =
            drivers.map(|home| Drivers::new(home, &cluster.kafka_addresses(), cluster.dir()));
        let mut settings = Client::builder();
        if cluster.ca_file().exists() {
            let login = create_user(&cluster).await?;
            settings = settings.tls(Connector::trusting(&login.ca)?).token(&*login.token);
            drivers = drivers.map(|drivers| drivers.with_login(login));
        }
        let clients =
            Clients::connect(&cluster.addresses(), &settings, &Naming::default(), out).await?;
        let replicas = health::placement(&clients.map, &cluster);
        tier.iter_mut().for_each(|tier| tier.start_replays(clients.clone()));
        Ok(Self {
            load: Load::start(clients, drivers, rate, seed),
            rng: StdRng::seed_from_u64(seed),
            is_enclosed,
            write_cache,
            replicas,
            may_have_moved: false,
            cluster,
            spare_host,
            clocks,
            bad_sectors,
            sh,
            frozen: BTreeSet::new(),
            cuts: BTreeSet::new(),
            tier,
        })
    }

    pub fn nodes(&self) -> usize {
        self.cluster.nodes()
    }

    pub fn has_clocks(&self) -> bool {
        self.clocks.is_some()
    }

    /// A client for an operator. On a secured cluster it is root, as a node that has come back
    /// alone lets in nobody else.
    pub fn operator(&self) -> Result<Client> {
        let files = [self.cluster.ca_file(), self.cluster.root_token_file()];
        let [ca, token] = files.map(|file| file.exists().then_some(file));
        Ok(Client::builder().with_files(ca, token)?.with_map(self.load.clients.map.clone()))
    }

    /// Runs the `kore` command as an operator would, and returns what it printed.
    pub fn command(&mut self, line: &str) -> Result<String> {
        say!(self, "  kore {line}");
        let (kore, servers) = (self.options().binary.clone(), self.cluster.addresses().join(","));
        let words = line.split(' ');
        let mut command = cmd!(self.sh, "{kore} {words...} --servers {servers}").quiet();
        if self.cluster.ca_file().exists() {
            command = command.env("KORE_CA", self.cluster.ca_file());
            command = command.env("KORE_TOKEN_FILE", self.cluster.root_token_file());
        }
        Ok(tokio::task::block_in_place(|| command.read())?)
    }

    /// For nodes that start from now on.
    pub fn options(&mut self) -> &mut Options {
        self.cluster.options_mut()
    }

    pub fn kill(&mut self, node: usize) -> Result<()> {
        self.cluster.check()?;
        say!(self, "  kill -9 node{}", node + 1);
        self.cluster.kill(node);
        self.frozen.remove(&node);
        Ok(())
    }

    /// A planned stop, in which the node transfers its leaders. A frozen one is just killed.
    pub fn stop(&mut self, node: usize) -> Result<()> {
        self.cluster.check()?;
        if self.cluster.pid(node).is_none() || self.frozen.contains(&node) {
            return self.kill(node);
        }
        say!(self, "  stop node{}", node + 1);
        let status = self.cluster.stop(node);
        ensure!(status.is_some_and(|end| end.success()), "the stop ended with {status:?}");
        Ok(())
    }

    pub fn kill_all(&mut self) -> Result<()> {
        self.cluster.check()?;
        say!(self, "  kill -9 all nodes");
        self.cluster.kill_all();
        self.frozen.clear();
        Ok(())
    }

    /// As [`Self::kill_all`], but as if the machines rebooted too.
    pub fn reboot_all(&mut self) -> Result<()> {
        self.forget_flush_records();
        self.kill_all()
    }

    /// Stops the nodes at one instant, and drops or tears what they had not synced. Returns how many writes of a
    /// sector that undid.
    pub fn cut_power(&mut self, nodes: &[usize]) -> Result<usize> {
        self.cluster.check()?;
        nodes.iter().for_each(|&node| self.cluster.freeze(node));
        let mut total = 0;
        for &node in nodes {
            self.cluster.forget_flush_record(node);
            self.cluster.kill(node);
            self.frozen.remove(&node);
            let undone = self.write_cache.cut(&self.cluster.data_dir(node), &mut self.rng)?;
            say!(
                self,
                "  cut the power of node{}, which undoes {undone} writes of a sector",
                node + 1
            );
            total += undone;
        }
        Ok(total)
    }

    pub fn forget_flush_records(&self) {
        self.cluster.forget_flush_records();
    }

    pub fn freeze(&mut self, node: usize) {
        say!(self, "  freeze node{}", node + 1);
        self.cluster.freeze(node);
        self.frozen.insert(node);
    }

    /// Starts the node if it is dead, and thaws it if it is frozen.
    pub fn revive(&mut self, node: usize) -> Result<()> {
        if self.cluster.pid(node).is_none() {
            say!(self, "  start node{}", node + 1);
            self.cluster.restart(node)?;
        } else if self.frozen.contains(&node) {
            say!(self, "  thaw node{}", node + 1);
            self.cluster.thaw(node);
        }
        self.frozen.remove(&node);
        Ok(())
    }

    pub fn cut(&mut self, from: usize, to: usize) -> Result<()> {
        say!(self, "  cut node{} -> node{}", from + 1, to + 1);
        self.cuts.insert((from, to));
        Ok(network::cut(from, to)?)
    }

    pub fn isolate(&mut self, node: usize) -> Result<()> {
        for other in (0..self.nodes()).filter(|&other| other != node) {
            self.cut(node, other)?;
            self.cut(other, node)?;
        }
        Ok(())
    }

    /// From now on these two reach each other and nobody else, a clone included. The first must be
    /// isolated, and nothing else cut.
    pub fn split_off(&mut self, [isolated, other]: [usize; 2]) -> Result<()> {
        let rest = (0..=self.clone_host()).filter(|host| ![isolated, other].contains(host));
        for node in [other, isolated] {
            network::heal(node)?;
            rest.clone().try_for_each(|host| self.cut(host, node))?;
        }
        self.cuts.retain(|&cut| cut != (isolated, other) && cut != (other, isolated));
        Ok(())
    }

    pub fn lose_packets(&mut self, node: usize, percent: u32) -> Result<()> {
        say!(self, "  lose {percent}% of packets to node{}", node + 1);
        Ok(network::lose(node, percent)?)
    }

    pub fn reset_connections(&mut self, node: usize) -> Result<()> {
        say!(self, "  reset some connections of node{}", node + 1);
        Ok(network::reset_some(node)?)
    }

    /// As [`Self::isolate`], but both sides are told at once that nothing listens.
    pub fn refuse(&mut self, node: usize) -> Result<()> {
        say!(self, "  refuse all between node{} and its peers", node + 1);
        for other in (0..self.nodes()).filter(|&other| other != node) {
            for (from, to) in [(node, other), (other, node)] {
                self.cuts.insert((from, to));
                network::refuse(from, to)?;
            }
        }
        Ok(())
    }

    pub fn let_replicas_move(&mut self) {
        self.may_have_moved = true;
    }

    pub fn heal_network(&mut self) -> Result<()> {
        if !std::mem::take(&mut self.cuts).is_empty() {
            say!(self, "  heal the network");
        }
        let mut nodes = (0..self.nodes()).filter(|_| self.is_enclosed);
        Ok(nodes.try_for_each(network::heal)?)
    }

    pub fn set_clock(&mut self, node: usize, seconds_ahead: i64) -> Result<()> {
        say!(self, "  set the clock of node{} to {seconds_ahead:+} s", node + 1);
        self.clocks.iter().try_for_each(|clocks| clocks.set(node, seconds_ahead))
    }

    /// Copies the disk as it stands at one instant, with the node frozen meanwhile.
    pub fn copy_disk(&mut self, node: usize) -> Result<()> {
        self.freeze(node);
        std::thread::sleep(ONSET);
        say!(self, "  copy the disk of node{}", node + 1);
        disk::copy(&self.sh, &self.cluster.data_dir(node), &self.copy_dir())?;
        self.revive(node)
    }

    pub fn restore_disk(&mut self, node: usize) -> Result<()> {
        self.kill(node)?;
        say!(self, "  put back the old disk of node{}", node + 1);
        disk::copy(&self.sh, &self.copy_dir(), &self.cluster.data_dir(node))?;
        disk::empty(&self.sh, &self.copy_dir())
    }

    /// The same, but for the write-ahead log alone. The checkpoints and events are newer than it.
    pub fn restore_log(&mut self, node: usize) -> Result<()> {
        self.kill(node)?;
        say!(self, "  put back the old log of node{}", node + 1);
        let (copy, dir) = (self.copy_dir(), self.cluster.data_dir(node));
        disk::copy(&self.sh, &copy.join("wal"), &dir.join("wal"))?;
        // Otherwise the node would know that its log is old.
        std::fs::copy(copy.join("synced"), dir.join("synced"))?;
        disk::empty(&self.sh, &copy)
    }

    pub fn delete_log(&mut self, node: usize) -> Result<()> {
        self.kill(node)?;
        say!(self, "  delete the log of node{}", node + 1);
        Ok(self.sh.remove_path(self.cluster.data_dir(node).join("wal"))?)
    }

    pub fn empty_disk(&mut self, node: usize) -> Result<()> {
        self.kill(node)?;
        say!(self, "  empty the disk of node{}", node + 1);
        self.cluster.give_up_disk(node);
        self.may_have_moved = self.nodes() > self.replicas[0].len();
        disk::empty(&self.sh, &self.cluster.data_dir(node))
    }

    /// Damages the files of a node that runs, if it does, and later kills it. Meanwhile it may
    /// come upon the damage and stop.
    pub async fn damage_disk(&mut self, node: usize, damage: Damage) -> Result<()> {
        // A node that runs renames and deletes its files.
        self.cluster.freeze(node);
        sleep(ONSET).await;
        let dir = self.cluster.data_dir(node);
        let what = disk::damage(&dir, damage, &mut self.bad_sectors, &mut self.rng)?;
        self.cluster.thaw(node);
        say!(self, "  node{}: {what}", node + 1);
        if self.cluster.pid(node).is_some() {
            sleep(Duration::from_secs(2)).await;
            self.cluster.kill(node);
        }
        Ok(())
    }

    /// A bad sector in a log file that awaits reuse would strike later, perhaps while another node
    /// has forgotten too. Those in other files stay for as long as the files do.
    pub fn remap_log_sectors(&mut self) -> Result<()> {
        Ok(self.bad_sectors.remove(disk::is_log)?)
    }

    /// Kills the node, and flips a bit in the last thing that it logged. That looks like a torn
    /// write, though it was synced and may have been acknowledged.
    pub async fn damage_last_write(&mut self, node: usize) -> Result<()> {
        let dir = self.cluster.data_dir(node);
        let earlier = LogEnd::look(&dir)?;
        // On a busy machine it may log nothing for a while.
        let known = self.find_end_of_log(node).await?;
        self.kill(node)?;
        self.flip_bit_at(LogEnd::look(&dir)?.written_since(&earlier).unwrap_or(known))
    }

    /// A place in what the node is logging now.
    pub async fn find_end_of_log(&mut self, node: usize) -> Result<(PathBuf, u64)> {
        let dir = self.cluster.data_dir(node);
        wait::until("the log grows", || async {
            let earlier = LogEnd::look(&dir)?;
            sleep(ONSET / 4).await;
            LogEnd::look(&dir)?.written_since(&earlier).context("it has not")
        })
        .await
    }

    pub fn flip_bit_at(&mut self, (path, at): (PathBuf, u64)) -> Result<()> {
        say!(self, "  FlipBit {} at byte {at}", path.display());
        Ok(disk::flip(&path, at, &mut self.rng)?)
    }

    /// Kills the node, and puts its log back as it was a moment before. That leaves no trace.
    pub async fn undo_last_writes(&mut self, node: usize) -> Result<()> {
        let earlier = LogEnd::look(&self.cluster.data_dir(node))?;
        sleep(self.rng.random_range(Duration::ZERO..ONSET / 4)).await;
        self.kill(node)?;
        say!(self, "  undo the last writes of node{}", node + 1);
        earlier.put_back()
    }

    pub fn fill_disk(&mut self, node: usize) -> Result<()> {
        say!(self, "  fill the disk of node{}", node + 1);
        disk::fill(&self.sh, &self.cluster.data_dir(node))
    }

    pub fn shrink_disk(&mut self, node: usize, free_bytes: u64) -> Result<()> {
        say!(self, "  leave {} MiB free on the disk of node{}", free_bytes >> 20, node + 1);
        disk::shrink(&self.sh, &self.cluster.data_dir(node), free_bytes)
    }

    /// Makes a full disk larger, and deletes nothing.
    pub fn grow_disk(&mut self, node: usize) -> Result<()> {
        say!(self, "  grow the disk of node{}", node + 1);
        disk::grow(&self.sh, &self.cluster.data_dir(node))
    }

    /// Undoes all but what a disk has forgotten. The nodes are told nothing.
    pub fn heal(&mut self) -> Result<()> {
        self.set_store(kore_s3::StoreCondition::Well);
        self.heal_network()?;
        for node in 0..self.nodes() {
            if self.is_enclosed {
                disk::make_room(&self.sh, &self.cluster.data_dir(node))?;
            }
            self.clocks.iter().try_for_each(|clocks| clocks.set(node, 0))?;
            self.revive(node)?;
        }
        Ok(())
    }

    /// Lets the load run on things as they are.
    pub async fn hold(&mut self, span: Duration) -> Result<()> {
        let recorder = &self.load.clients.recorder;
        let from = recorder.now() + micros(ONSET);
        sleep(span).await;
        let partitions = self.partitions_where(|replicas| !self.has_majority(replicas));
        if !partitions.is_empty() && span > ONSET && !self.may_have_moved {
            recorder.write(&Record::Outage(Spell { from, until: recorder.now(), partitions }));
        }
        Ok(self.cluster.check()?)
    }

    /// Every partition that has a majority must commit and deliver, with no help.
    pub async fn expect_service(&mut self) -> Result<()> {
        let partitions = self.partitions_where(|replicas| self.has_majority(replicas));
        let (count, served) = (partitions.len(), self.load.probe(partitions).await);
        self.cluster.check()?;
        say!(
            self,
            "  {count} partitions {}",
            if served.is_ok() { "serve" } else { "SHOULD SERVE" }
        );
        served
    }

    /// Clears away the nodes that ended by themselves, so that healing starts them again.
    pub fn bury(&mut self) {
        for node in 0..self.nodes() {
            if self.cluster.exit_status(node).is_some() {
                self.cluster.kill(node);
            }
        }
    }

    /// A thread can panic and leave its process running, or be killed before anyone looks.
    pub fn expect_no_panic(&mut self) -> Result<()> {
        for log in (0..self.nodes()).map(|node| self.cluster.log_file(node)) {
            let text = self.sh.read_file(&log)?;
            ensure!(!text.contains("panicked at"), "a node panicked: see {}", log.display());
        }
        Ok(self.cluster.check()?)
    }

    /// In all the runs of all the nodes.
    pub fn count_logged(&self, text: &str) -> Result<usize> {
        let logs = (0..self.nodes()).map(|node| self.sh.read_file(self.cluster.log_file(node)));
        logs.map(|log| Ok(log?.matches(text).count())).sum()
    }

    fn partitions_where(&self, test: impl Fn(&[usize]) -> bool) -> Vec<u32> {
        (0..).zip(&self.replicas).filter(|(_, replicas)| test(replicas)).map(|(p, _)| p).collect()
    }

    /// Whether some replica could lead: it runs, and talks both ways with a majority.
    fn has_majority(&self, replicas: &[usize]) -> bool {
        let runs =
            |node: &&usize| self.cluster.pid(**node).is_some() && !self.frozen.contains(node);
        let talk = |a, b| !self.cuts.contains(&(a, b)) && !self.cuts.contains(&(b, a));
        let running = || replicas.iter().filter(runs);
        running().any(|&a| running().filter(|&&b| talk(a, b)).count() > replicas.len() / 2)
    }

    fn copy_dir(&self) -> PathBuf {
        self.cluster.dir().join("copy")
    }
}

/// Unlike root, it is kept in the cluster's map, and so must survive every fault.
async fn create_user(cluster: &Cluster) -> Result<Login> {
    let (user, ca) = ("faults".to_owned(), cluster.ca_file());
    let root = Client::builder().with_files(Some(ca.clone()), Some(cluster.root_token_file()))?;
    let root = root.connect(cluster.addresses()).await?;
    let (token, _) =
        root.create_user(&user, Grant::parse("admin:cluster")?, Quotas::default()).await?;
    Ok(Login { ca, user, token: token.expose().into() })
}
