//! `kore restore`: writes the data directories of a new cluster from a backup.

use std::fmt;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use kore_backup::{
    Manifest, NodeDisks, Regrouping, Repository, Restore, claim_tier, mark_restored, restored_map,
};
use kore_control::{ClusterMap, TierId};
use kore_model::NodeId;
use kore_objects::IfMissing;
use kore_objects::object_store::ObjectStore;
use kore_server::formats::{ClusterMembership, Identity};
use kore_storage::{Disk, EventStoreConfig, RealDisk, WalConfig, identity};
use serde::Serialize;

use crate::backup::{Choice, Contents, Location, Outages, read_all_in_flight, read_groups};
use crate::failure::{Failure, Kind};
use crate::output::{Output, note};

/// The first segment of the log is small, because the node's own `--log-size` is not known yet.
const WAL: WalConfig = WalConfig { segment_bytes: 1 << 20 };

/// Write the data directories of a new cluster, of any size, from a backup
#[derive(clap::Args)]
#[command(after_help = "\
Run it on each machine with the same --nodes, and then start `kore serve` there.

Examples:
  kore restore s3://backups/kore 20270101T120000Z-5c1e \\
    --nodes 10.0.0.1:7420,10.0.0.2:7420,10.0.0.3:7420 --into 10.0.0.2:7420=/var/lib/kore
  kore restore backups --at latest --nodes 127.0.0.1:7420 --into 127.0.0.1:7420=data")]
#[command(group(clap::ArgGroup::new("cut").args(["name", "at"]).required(true)))]
pub struct Args {
    #[command(flatten)]
    location: Location,
    #[command(flatten)]
    choice: Choice,
    /// Every node of the new cluster, in the same order on each machine
    #[arg(long, required = true, value_name = "HOST:PORT[@RACK],...", value_delimiter = ',')]
    nodes: Vec<String>,
    /// A node on this machine and its data directory, which must be empty. May be repeated
    #[arg(long, required = true, value_name = "HOST:PORT=DIR", value_parser = destination)]
    into: Vec<(String, PathBuf)>,
    /// How many copies of each partition to keep: 1, 3 or 5 [default: as in the backup]
    #[arg(long)]
    replicas: Option<u32>,
    /// How many Raft groups hold the partitions. A new cluster has 48 [default: as in the backup]
    #[arg(long, value_name = "N")]
    raft_groups: Option<u32>,
    /// Any text. Give a new one each time that you restore the same backup to the same addresses, so
    /// that a directory from one restore cannot join the cluster of another
    #[arg(long, value_name = "TEXT", default_value = "")]
    label: String,
    /// Put old events in this object store, and not on the disks. Give the same on each machine, and
    /// restore every node before you start any
    #[arg(long, value_name = "URL")]
    tier: Option<String>,
    #[command(flatten)]
    outages: Outages,
}

/// What was restored on this machine.
#[derive(Serialize)]
struct Restored {
    cluster: String,
    directories: Vec<PathBuf>,
    #[serde(flatten)]
    contents: Contents,
}

impl Args {
    pub fn run(self, output: Output) -> Result<(), Failure> {
        let runtime = tokio::runtime::Runtime::new()?;
        // Whatever fails from here on, a node must not found an empty cluster in its place.
        self.into.iter().try_for_each(|(_, dir)| require_empty(dir))?;
        for (_, dir) in &self.into {
            let marked = RealDisk::open(dir).and_then(|disk| identity::begin_restore(&disk));
            marked.map_err(kore_backup::Error::Disk)?;
        }
        let repository = self.location.open(IfMissing::Fail, self.outages.stall_timeout)?;
        let manifest = runtime.block_on(self.choice.find(&repository))?;
        let map = self.map(&manifest)?;
        let mut disks = Vec::new();
        for (address, dir) in &self.into {
            let node = map.node_at(address);
            let node =
                node.ok_or_else(|| Failure::usage(format!("{address} is not in --nodes")))?;
            if disks.iter().any(|(other, _)| *other == node) {
                return Err(Failure::usage(format!("--into names {address} twice")));
            }
            let disk: Arc<dyn Disk> =
                Arc::new(RealDisk::open(dir).map_err(kore_backup::Error::Disk)?);
            disks.push((node, disk));
        }
        let regrouping = (map.layout() != manifest.settings.layout()).then(|| {
            Regrouping::new(&manifest, read_all_in_flight(&runtime, &repository, &manifest)?)
        });
        let regrouping = regrouping.transpose()?;
        let open = |url| kore_objects::open(url, IfMissing::Fail, self.outages.stall_timeout);
        let tier = self.tier.as_deref().map(open).transpose().map_err(Failure::usage)?;
        let nodes = Vec::from_iter(disks.iter().map(|it| it.0));
        tier.iter().try_for_each(|store| runtime.block_on(claim_tier(store, &map, &nodes)))?;
        let contents =
            write(&runtime, &repository, &manifest, &map, regrouping, &disks, tier.as_deref())
                .map_err(|failure| {
                    failure.advise(
                        "No node will start from what was written. Empty it before trying again.",
                    )
                })?;
        let advice = self.how_to_start(&map, manifest.was_secured());
        let other_machines =
            self.choice.advice(&manifest).filter(|_| self.into.len() < self.nodes.len());
        let directories = self.into.into_iter().map(|(_, dir)| dir).collect();
        output.print(&Restored { cluster: map.cluster.to_string(), directories, contents })?;
        other_machines.into_iter().for_each(note);
        note(advice);
        Ok(())
    }

    /// The command for each node of this machine. It has `--certs` unless the cluster is known to
    /// have run without security.
    fn how_to_start(&self, map: &ClusterMap, was_secured: Option<bool>) -> String {
        let seeds = Vec::from_iter(map.nodes().map(|(_, it)| it.address.as_str())).join(",");
        let quote = |word: &str| shlex::try_quote(word).map_or_else(|_| word.into(), String::from);
        let tier =
            self.tier.as_ref().map(|url| format!(" --tier {}", quote(url))).unwrap_or_default();
        let command = |(address, dir): &(String, PathBuf)| {
            let rack = map.node_at(address).map_or("", |node| &map.members[&node].rack);
            let rack = if rack.is_empty() { "".into() } else { format!(" --rack {}", quote(rack)) };
            let security = match was_secured {
                Some(false) if is_loopback(address) => "",
                Some(false) => " --insecure",
                _ => " --certs CERTS",
            };
            let (address, dir) = (quote(address), quote(&dir.to_string_lossy()));
            format!(
                "  kore serve --listen {address} --data-dir {dir} --seeds {}{rack}{security}{tier}\n",
                quote(&seeds)
            )
        };
        let commands: String = self.into.iter().map(command).collect();
        let security = match was_secured {
            Some(false) => {
                "The backup's cluster had no security. `kore certs` shows how to add it."
            }
            Some(true) => {
                "The backup's cluster was secured. CERTS is the node's directory from `kore certs`."
            }
            None => {
                "The backup does not say whether its cluster was secured. CERTS is the node's directory \
                 from `kore certs`. With --insecure in place of --certs, anyone is served with no token."
            }
        };
        format!(
            "\nEvery machine must print the same cluster. Then start each node:\n\n{commands}\n{security}"
        )
    }

    fn map(&self, manifest: &Manifest) -> Result<ClusterMap, Failure> {
        let mut nodes: Vec<(String, String)> = Vec::new();
        for node in &self.nodes {
            let (address, rack) = node.split_once('@').unwrap_or((node, ""));
            let has_port = address.rsplit_once(':').is_some_and(|it| it.1.parse::<u16>().is_ok());
            if !has_port || nodes.iter().any(|(other, _)| other == address) {
                let why =
                    format!("--nodes must be distinct HOST:PORT pairs, and `{address}` is not");
                return Err(Failure::usage(why));
            }
            nodes.push((address.into(), rack.into()));
        }
        let raft_groups = self.raft_groups;
        let replicas = self.replicas.unwrap_or(manifest.settings.replicas);
        kore_control::ClusterSettings { replicas, raft_groups, ..manifest.settings }
            .check()
            .map_err(Failure::usage)?;
        // Replicas that list objects and replicas that do not must never be of one cluster.
        let tier = self.tier.as_ref().map(|_| TierId::RESTORED);
        let label = format!("{}{}", self.label, if tier.is_some() { "\0tier" } else { "" });
        Ok(ClusterMap { tier, ..restored_map(manifest, &nodes, replicas, raft_groups, &label) })
    }
}

fn write(
    runtime: &tokio::runtime::Runtime,
    repository: &Repository,
    manifest: &Manifest,
    map: &ClusterMap,
    regrouping: Option<Regrouping>,
    disks: &[(NodeId, Arc<dyn Disk>)],
    tier: Option<&dyn ObjectStore>,
) -> Result<Contents, Failure> {
    let began = Instant::now();
    let of_node = |(node, disk): &(_, Arc<dyn Disk>)| NodeDisks {
        node: *node,
        disk: disk.clone(),
        events_disk: disk.clone(),
        wal: WAL,
        events: EventStoreConfig::default(),
    };
    let restore =
        Restore::begin(repository, manifest, map, regrouping, disks.iter().map(of_node).collect())?
            .with_tier(tier);
    let write = |group| runtime.block_on(restore.write_group(group));
    let verified = read_groups("restoring", &restore.groups(), write)?;
    restore.finish()?;
    let nodes = Vec::from_iter(disks.iter().map(|it| it.0));
    tier.into_iter().try_for_each(|store| runtime.block_on(mark_restored(store, map, &nodes)))?;
    let contents = Contents::new(manifest, verified, began)?;
    for (node, disk) in disks {
        if manifest.was_secured() != Some(false) {
            identity::mark_secured(&**disk).map_err(kore_backup::Error::Disk)?;
        }
        let membership = Some(ClusterMembership::new(*node, map.clone()));
        let identity = Identity { disk: map.members[node].disk, membership };
        identity.save(&**disk).map_err(|error| Failure::new(Kind::Failed, error))?;
        identity::end_restore(&**disk).map_err(kore_backup::Error::Disk)?;
    }
    Ok(contents)
}

/// A new file system has `lost+found`, and a refused restore leaves `lock` and its mark.
fn require_empty(dir: &Path) -> Result<(), Failure> {
    let mut names = std::fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.file_name());
    match names
        .find(|name| ["lost+found", "lock", identity::RESTORE_MARK].iter().all(|it| name != it))
    {
        Some(name) => {
            let why = format!("{} is not empty: it has {}", dir.display(), name.display());
            Err(Failure::new(Kind::Failed, why)
                .advise("Nothing was written. Name a new directory."))
        }
        None => Ok(()),
    }
}

fn is_loopback(address: &str) -> bool {
    let is_ip = address.parse::<SocketAddr>().is_ok_and(|it| it.ip().to_canonical().is_loopback());
    is_ip || address.starts_with("localhost:")
}

fn destination(text: &str) -> Result<(String, PathBuf), String> {
    let (address, dir) = text.split_once('=').ok_or("write it as HOST:PORT=DIR")?;
    Ok((address.into(), dir.into()))
}

impl fmt::Display for Restored {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "restored {}", self.contents)?;
        let cluster = &self.cluster;
        self.directories
            .iter()
            .try_for_each(|it| writeln!(f, "wrote {} for cluster {cluster}", it.display()))
    }
}
