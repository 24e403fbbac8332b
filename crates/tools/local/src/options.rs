//! What kind of cluster to start.

use std::path::PathBuf;
use std::time::Duration;

use humantime::format_duration;

#[derive(Clone, Debug)]
pub struct Options {
    /// The `kore` program.
    pub binary: PathBuf,
    /// A directory that has a cluster already keeps its own nodes and partitions.
    pub nodes: usize,
    pub partitions: u32,
    /// By default the nodes choose.
    pub raft_groups: Option<u32>,
    /// By default a temporary one, deleted with the cluster.
    pub dir: Option<PathBuf>,
    /// Added to every sync of the write-ahead log.
    pub fsync_delay: Option<Duration>,
    /// Added to every round trip.
    pub network_delay: Option<Duration>,
    pub id_window: Option<Duration>,
    /// For each node. By default each node chooses for itself.
    pub shards: Option<usize>,
    /// Further flags for every `kore serve`.
    pub flags: Vec<String>,
    /// And for each of the first few nodes alone.
    pub own_flags: Vec<Vec<String>>,
    /// Further environment variables for every node, as names and values.
    pub env: Vec<(String, String)>,
    /// One for each node, overriding `nodes`. If empty, nodes get free loopback ports.
    pub hosts: Vec<Host>,
    /// The port for a new cluster's first node. The others take every second port after it. A node
    /// whose port is in use gets a free one.
    pub first_port: Option<u16>,
    /// Whether the nodes open their Kafka ports.
    pub has_kafka: bool,
    /// For the first node. Otherwise a node serves Kafka on the port after its own.
    pub kafka_port: Option<u16>,
    /// Gives each node a loopback port for HTTP that it keeps when it restarts. Otherwise it
    /// picks its own.
    pub reserves_http: bool,
    /// For the first node, in place of the one that it was given.
    pub http_port: Option<u16>,
    /// Turns security on. See [`crate::Cluster::ca_file`] and [`crate::Cluster::root_token_file`].
    pub secure: bool,
    /// Gives the nodes `--trust-clock`, so that they need no operator after a reboot or a restore.
    pub trusts_clock: bool,
    /// How long to wait for nodes to get ready.
    pub timeout: Duration,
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

impl Host {
    /// Its address without the port.
    pub(crate) fn name(&self) -> &str {
        self.address.rsplit_once(':').map_or("", |(name, _)| name.trim_matches(['[', ']']))
    }
}

impl Options {
    /// Three nodes and 512 partitions.
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            nodes: 3,
            partitions: 512,
            raft_groups: None,
            dir: None,
            fsync_delay: None,
            network_delay: None,
            id_window: None,
            shards: None,
            flags: Vec::new(),
            own_flags: Vec::new(),
            env: Vec::new(),
            hosts: Vec::new(),
            first_port: None,
            has_kafka: true,
            kafka_port: None,
            reserves_http: false,
            http_port: None,
            secure: false,
            trusts_clock: true,
            timeout: Duration::from_secs(120),
        }
    }

    /// The flags that all the nodes have in common.
    pub(crate) fn common_flags(&self, is_founded: bool) -> Vec<String> {
        let partitions = (!is_founded).then(|| format!("--partitions={}", self.partitions));
        let mut flags = Vec::from_iter(partitions);
        flags.extend(
            self.raft_groups.filter(|_| !is_founded).map(|it| format!("--raft-groups={it}")),
        );
        flags.extend(self.shards.map(|shards| format!("--shards={shards}")));
        for (name, span) in [
            ("fsync-delay", self.fsync_delay),
            ("network-delay", self.network_delay),
            ("id-window", self.id_window),
        ] {
            flags.extend(span.map(|span| format!("--{name}={}", format_duration(span))));
        }
        flags.extend_from_slice(&self.flags);
        flags
    }
}
