//! What kind of cluster to start.

use std::path::PathBuf;
use std::thread::available_parallelism;
use std::time::Duration;

use humantime::format_duration;

#[derive(Clone, Debug)]
pub struct Options {
    /// The `kore` program.
    pub binary: PathBuf,
    /// A directory that has a cluster already keeps its own nodes and partitions.
    pub nodes: usize,
    pub partitions: u32,
    /// By default a temporary one, deleted with the cluster.
    pub dir: Option<PathBuf>,
    /// Added to every sync of the write-ahead log.
    pub fsync_delay: Option<Duration>,
    pub id_window: Option<Duration>,
    /// For each node. By default the nodes share the machine's cores.
    pub shards: Option<usize>,
    /// Further flags for every `kore serve`.
    pub flags: Vec<String>,
    /// One for each node, overriding `nodes`. If empty, nodes get free loopback ports.
    pub hosts: Vec<Host>,
    /// How long to wait for nodes to get ready.
    pub patience: Duration,
}

/// Where one node runs.
#[derive(Clone, Debug)]
pub struct Host {
    /// `ip:port`.
    pub address: String,
    /// Goes before the node's command line, as `ip netns exec n1` does. It must become the node
    /// and not fork it, or signals would miss.
    pub prefix: Vec<String>,
}

impl Options {
    /// Three nodes and 512 partitions.
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            nodes: 3,
            partitions: 512,
            dir: None,
            fsync_delay: None,
            id_window: None,
            shards: None,
            flags: Vec::new(),
            hosts: Vec::new(),
            patience: Duration::from_secs(120),
        }
    }

    /// The flags that all of `nodes` nodes have in common.
    pub(crate) fn common_flags(&self, nodes: usize) -> Vec<String> {
        // Half of the cores are left for sockets, and for whatever sends the load.
        let cores = available_parallelism().map_or(1, usize::from);
        let shards = self.shards.unwrap_or((cores / 2 / nodes).max(1));
        let mut flags =
            vec![format!("--partitions={}", self.partitions), format!("--shards={shards}")];
        for (name, span) in [("fsync-delay", self.fsync_delay), ("id-window", self.id_window)] {
            flags.extend(span.map(|span| format!("--{name}={}", format_duration(span))));
        }
        flags.extend_from_slice(&self.flags);
        flags
    }
}
