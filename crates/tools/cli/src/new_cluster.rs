//! The cluster that a restore or a standby makes: its nodes, its first map and this machine's directories.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kore_backup::{Manifest, NodeDisks, restored_map};
use kore_control::{ClusterMap, TierId};
use kore_model::NodeId;
use kore_server::formats::{ClusterMembership, Identity};
use kore_storage::{Disk, EventStoreConfig, RealDisk, WalConfig, identity};

use crate::failure::{Failure, Kind};

/// The first segment of the log is small, because the node's own `--log-size` is not known yet.
const WAL: WalConfig = WalConfig { segment_bytes: 1 << 20 };

/// A node on this machine, with its directory.
type LocalNode = (NodeId, Arc<dyn Disk>);

#[derive(clap::Args)]
pub struct NewCluster {
    /// Every node of the new cluster, in the same order on each machine
    #[arg(long, required = true, value_name = "HOST:PORT[@RACK],...", value_delimiter = ',')]
    pub nodes: Vec<String>,
    /// A node on this machine and its data directory, which must be empty. May be repeated
    #[arg(long, required = true, value_name = "HOST:PORT=DIR", value_parser = destination)]
    pub into: Vec<(String, PathBuf)>,
    /// How many copies of each partition to keep: 1, 3 or 5 [default: as in the backup]
    #[arg(long)]
    replicas: Option<u32>,
    /// Any text. Give a new one each time that you restore the same backup to the same addresses, so
    /// that a directory from one restore cannot join the cluster of another
    #[arg(long, value_name = "TEXT", default_value = "")]
    label: String,
}

impl NewCluster {
    /// Locks and marks the directories. Whatever fails from then on, no node founds an empty cluster in one.
    pub fn mark_directories(&self) -> Result<Vec<Arc<dyn Disk>>, kore_backup::Error> {
        let mark = |(_, dir): &(String, PathBuf)| {
            let disk: Arc<dyn Disk> = Arc::new(RealDisk::open(dir)?);
            identity::begin_restore(&*disk)?;
            Ok(disk)
        };
        self.into.iter().map(mark).collect()
    }

    /// The flags that go into the cluster's ID.
    pub fn identifying_flags(&self) -> String {
        serde_json::json!([self.nodes, self.replicas, self.label]).to_string()
    }

    /// Says whose each of the marked directories is.
    pub fn nodes_of(
        &self,
        map: &ClusterMap,
        disks: &[Arc<dyn Disk>],
    ) -> Result<Vec<LocalNode>, Failure> {
        let mut nodes = Vec::new();
        for ((address, _), disk) in self.into.iter().zip(disks) {
            let node = map.node_at(address);
            let node =
                node.ok_or_else(|| Failure::usage(format!("{address} is not in --nodes")))?;
            if nodes.iter().any(|(other, _)| *other == node) {
                return Err(Failure::usage(format!("--into names {address} twice")));
            }
            nodes.push((node, disk.clone()));
        }
        Ok(nodes)
    }

    /// The command for each node of this machine. It has `--certs` unless the cluster is known to
    /// have run without security.
    pub fn how_to_start(
        &self,
        map: &ClusterMap,
        was_secured: Option<bool>,
        tier: Option<&str>,
    ) -> String {
        let seeds = Vec::from_iter(map.nodes().map(|(_, it)| it.address.as_str())).join(",");
        let quote = |word: &str| shlex::try_quote(word).map_or_else(|_| word.into(), String::from);
        let tier = tier.map(|url| format!(" --tier {}", quote(url))).unwrap_or_default();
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

    pub fn map(
        &self,
        manifest: &Manifest,
        raft_groups: Option<u32>,
        has_tier: bool,
    ) -> Result<ClusterMap, Failure> {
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
        let replicas = self.replicas.unwrap_or(manifest.settings.replicas);
        kore_control::ClusterSettings { replicas, raft_groups, ..manifest.settings }
            .check()
            .map_err(Failure::usage)?;
        // Replicas that list objects and replicas that do not must never be of one cluster.
        let tier = has_tier.then_some(TierId::RESTORED);
        let label = format!("{}{}", self.label, if tier.is_some() { "\0tier" } else { "" });
        Ok(ClusterMap { tier, ..restored_map(manifest, &nodes, replicas, raft_groups, &label) })
    }
}

pub fn node_disks(nodes: &[LocalNode]) -> Vec<NodeDisks> {
    let of_node = |(node, disk): &(_, Arc<dyn Disk>)| NodeDisks {
        node: *node,
        disk: disk.clone(),
        events_disk: disk.clone(),
        wal: WAL,
        events: EventStoreConfig::default(),
    };
    nodes.iter().map(of_node).collect()
}

/// The last step, after which nodes can start from the directories.
pub fn give_identities(
    manifest: &Manifest,
    map: &ClusterMap,
    disks: &[LocalNode],
) -> Result<(), Failure> {
    for (node, disk) in disks {
        if manifest.was_secured() != Some(false) {
            identity::mark_secured(&**disk).map_err(kore_backup::Error::Disk)?;
        }
        let membership = Some(ClusterMembership::new(*node, map.clone()));
        let identity = Identity { disk: map.members[node].disk, membership };
        identity.save(&**disk).map_err(|error| Failure::new(Kind::Failed, error))?;
        identity::end_restore(&**disk).map_err(kore_backup::Error::Disk)?;
    }
    Ok(())
}

/// The names in a data directory. A new file system has `lost+found`, and a refused restore leaves `lock`
/// and its mark, so those do not count.
pub fn data_in(dir: &Path) -> impl Iterator<Item = OsString> {
    let names = std::fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.file_name());
    names.filter(|name| ["lost+found", "lock", identity::RESTORE_MARK].iter().all(|it| name != it))
}

pub fn require_empty(dir: &Path) -> Result<(), Failure> {
    require_only(dir, &[])
}

pub fn require_only(dir: &Path, allowed: &[&str]) -> Result<(), Failure> {
    match data_in(dir).find(|name| allowed.iter().all(|it| name != it)) {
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
