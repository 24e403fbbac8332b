//! The flags and the config file of `kore serve`.

use std::net::SocketAddr;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::thread::available_parallelism;
use std::time::Duration;

use bytesize::ByteSize;
use kore_control::ClusterSettings;
use kore_kafka::BrokerConfig;
use serde::Deserialize;

use super::settings::GivenSettings;
use super::tier::TierConfig;
use crate::Error;
use crate::api::HttpSettings;
use crate::disk::flusher::FlusherSettings;
use crate::disk::rewrite_room::DISK_BYTES_PER_LOG_BYTE;
use crate::os::clock_sync::SyncSource;
use crate::os::machine;
use crate::security::SecuritySettings;
use crate::shared::load::{FastGets, LoadSettings};

const LISTEN: &str = "127.0.0.1:7420";
const RUNTIME_DIR: &str = "/dev/shm";
const DATA_DIR: &str = "kore-data";
/// A larger log overflowed the host's disk cache. See `journal/disk-footprint.md`.
const LOG_SIZE: ByteSize = ByteSize::gib(2);
const CATCH_UP_RATE: ByteSize = ByteSize::mib(256);
/// The default is about as many batches a second as a whole node coordinates on a busy cluster.
const HOT_PARTITION_RATE: u32 = 4000;
/// By default a node leads at most this many Raft groups. More shards would mostly add packets.
const SHARDS_MAX: usize = 16;
/// A node's only shard visits all of its Raft groups in each iteration, and so is quicker with few.
const RAFT_GROUPS_PER_LONE_SHARD: u32 = 6;
const SIZE_MIN: ByteSize = ByteSize::mib(1);
/// One Kafka transaction may stage one part in this many of the memory limit, through each node.
const TRANSACTION_SHARE: u64 = 16;
const TIER: &str = "Tiered history";
const SECURITY: &str = "Security";
const BOOTSTRAP: &str =
    "When a cluster is founded (afterwards, repeat the value or leave the flag out)";

/// Every flag is also a key of the config file. Where both are given, the flag wins.
#[derive(Clone, Debug, Default, PartialEq, clap::Args, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct ServeArgs {
    /// A TOML file whose keys are these flags
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    pub config: Option<PathBuf>,
    /// Only check the flags, the certificates and the data directory's identity, and print this
    /// release as JSON. The node may be running
    #[arg(long)]
    #[serde(skip)]
    pub check: bool,
    /// Where to listen, for clients and peers alike [default: 127.0.0.1:7420]
    #[arg(long, value_name = "HOST:PORT")]
    pub listen: Option<String>,
    /// Where others reach this node [default: where it listens]
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// Where to listen for Kafka's clients, or `off` [default: port 9092 beside `--listen`, or a
    /// free one if that is taken]
    #[arg(long, value_name = "HOST:PORT")]
    pub kafka_listen: Option<String>,
    /// Where Kafka's clients reach this node [default: that port, on the host where others do]
    #[arg(long, value_name = "HOST:PORT")]
    pub kafka_advertise: Option<String>,
    /// Create a topic when a Kafka client first asks for it, if its user may [default: true]
    #[arg(long, value_name = "BOOL")]
    pub kafka_auto_create: Option<bool>,
    /// The partitions of a topic whose creator does not say how many [default: 1]
    #[arg(long, value_name = "N")]
    pub kafka_default_partitions: Option<NonZero<u32>>,
    /// Delete a Kafka group that has had no member and no commit for this long, once no event is
    /// past its offsets [default: never]
    #[arg(long, value_name = "TIME", value_parser = kore_wire::json::duration::parse)]
    #[serde(with = "humantime_serde")]
    pub kafka_offsets_retention: Option<Duration>,
    /// The client IDs that only KafkaJS uses. Their transactions are not checked for a late EndTxn,
    /// which KafkaJS never sends [default: kafkajs]
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    pub kafka_js_clients: Option<Vec<String>>,
    /// Where to serve HTTP (metrics, probes, the JSON API and the console), or `off` [default: port
    /// 7480 beside `--listen`, or a free one if that is taken]
    #[arg(long, value_name = "HOST:PORT")]
    pub http_listen: Option<String>,
    /// Answer /livez and /readyz without a token, even while the node starts
    #[arg(long)]
    pub open_probes: bool,
    /// How to write the log, which goes to standard error [default: text]
    #[arg(long, value_name = "FORMAT")]
    pub log_format: Option<LogFormat>,
    /// The founding nodes, in the same order on each; or to join, any nodes of the cluster
    /// [default: a cluster of one]
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    pub seeds: Option<Vec<String>>,
    /// The ID that `kore cluster init` printed. The node then founds no cluster and joins no other,
    /// even if its volume is missing
    #[arg(long, value_name = "ID")]
    pub cluster_id: Option<String>,
    /// Has no effect: a node founds a cluster only on `kore cluster init`
    #[arg(long, hide = true)]
    pub join_only: bool,
    /// Nodes that may fail together; a partition's replicas are kept in different ones. If it
    /// changes at a restart, replicas move
    #[arg(long, value_name = "NAME")]
    pub rack: Option<String>,
    /// Where this node keeps its data [default: kore-data]
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// A directory in memory that outlives the process, where the node notes its last flush. It can
    /// then restart after a crash while another node is down [default: /dev/shm]
    #[arg(long, value_name = "DIR")]
    pub runtime_dir: Option<PathBuf>,
    /// The threads that run partitions and serve sockets [default: one for each of `--shard-cores`,
    /// or else for seven cores in eight, and at most 16. Seeds on one host share three in four,
    /// and each leaves one free]
    #[arg(long, value_name = "N")]
    pub shards: Option<NonZero<usize>>,
    /// With more than 1, each shard keeps its thread even while one would be enough for all
    /// [default: 1, or all of them with `--shard-cores`]
    #[arg(long, value_name = "N")]
    pub min_threads: Option<NonZero<usize>>,
    /// Keep each such thread on one of these cores, which should run nothing else
    #[arg(long, value_name = "CORE,...", value_delimiter = ',')]
    pub shard_cores: Option<Vec<usize>>,
    /// Leave every thread's core to the scheduler. By default a busy shard takes a core for itself
    #[arg(long, conflicts_with = "shard_cores")]
    pub no_pinning: bool,
    /// Keep all other threads to these cores
    #[arg(long, value_name = "CORE,...", value_delimiter = ',')]
    pub other_cores: Option<Vec<usize>>,
    /// The limit of the write-ahead log, to which it grows for a replica or a backup that is
    /// behind. It is at most a quarter of the disk [default: 2GiB, or an eighth of the disk limit if that is less]
    #[arg(long, value_name = "SIZE")]
    pub log_size: Option<ByteSize>,
    /// Near this much resident memory, batches that add data are refused [default: the machine's
    /// memory, or its cgroup's]
    #[arg(long, value_name = "SIZE")]
    pub memory_limit: Option<ByteSize>,
    /// Near this much in the data directory, batches that add data are refused [default: the size
    /// of its file system]
    #[arg(long, value_name = "SIZE")]
    pub disk_limit: Option<ByteSize>,
    /// The most that this node takes each second while it catches up [default: 256MiB]
    #[arg(long, value_name = "SIZE")]
    pub catch_up_rate: Option<ByteSize>,
    /// Compress the events that this node stores, where that saves 30% or more [default: true]
    #[arg(long, value_name = "BOOL")]
    pub compress_events: Option<bool>,
    /// A partition that commits this many batches a second with keys on other partitions has other
    /// nodes coordinate them [default: 4000, unless the network is slow and its shard has room]
    #[arg(long, value_name = "N")]
    pub hot_partition_rate: Option<NonZero<u32>>,
    /// Take this machine's clock for synchronised, where a sandbox hides the kernel's word on that.
    /// After a stop of all machines, such clocks say how long it was, so keep them right
    #[arg(long)]
    pub trust_clock: bool,
    /// The clock counts as synchronised only while this file exists. For tests
    #[arg(long, value_name = "FILE", hide = true)]
    pub clock_sync_file: Option<PathBuf>,
    /// Add this to every sync of the log, to try out a slower disk
    #[arg(long, value_name = "TIME", value_parser = kore_wire::json::duration::parse)]
    #[serde(with = "humantime_serde")]
    pub fsync_delay: Option<Duration>,
    /// While this file exists and holds a time, add that to every sync too. For tests
    #[arg(long, value_name = "FILE", hide = true)]
    pub fsync_delay_file: Option<PathBuf>,
    /// Add this to every round trip, to try out a slower network. Give every node the same
    #[arg(long, value_name = "TIME", value_parser = kore_wire::json::duration::parse)]
    #[serde(with = "humantime_serde")]
    pub network_delay: Option<Duration>,
    /// Invite clients to confirm their gets with a follower, which saves a round trip and costs
    /// packets [default: auto]
    #[arg(long, value_name = "WHEN")]
    pub fast_gets: Option<FastGets>,
    /// Keep old events in this object store: s3://BUCKET/PREFIX, or a directory that all nodes share.
    /// Give every node the same [default: none]
    #[arg(long, value_name = "URL", help_heading = TIER)]
    pub tier: Option<String>,
    /// How long events also stay on this node's disk, while that has room [default: 1h]
    #[arg(long, value_name = "TIME", value_parser = kore_wire::json::duration::parse)]
    #[arg(help_heading = TIER)]
    #[serde(with = "humantime_serde")]
    pub tier_after: Option<Duration>,
    /// The size of the objects of a busy stream partition [default: 32MiB]
    #[arg(long, value_name = "SIZE", help_heading = TIER)]
    pub tier_object_size: Option<ByteSize>,
    /// Turn security on, with this node's directory from `kore certs`. Every port then needs TLS
    /// and a login. Changes to the files are picked up within a second
    #[arg(long, value_name = "DIR", help_heading = SECURITY)]
    pub certs: Option<PathBuf>,
    /// Run without security beyond loopback, or on a secured cluster's data. Anyone who can reach a
    /// port can then do anything
    #[arg(long, help_heading = SECURITY)]
    pub insecure: bool,
    /// Where a secured node logs admins' acts and refusals [default: `audit` in the data directory]
    #[arg(long, value_name = "DIR", help_heading = SECURITY)]
    pub audit_dir: Option<PathBuf>,
    /// Whether a cluster of one node stays so. It then serves by itself after a reboot, and grows
    /// only by backup and restore. With `false` it takes more nodes, but needs `kore cluster
    /// trust-disk` after a reboot until it has some. It may be turned on later, and never off
    /// [default: true for a new cluster of one]
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    pub single_node: Option<bool>,
    /// How many partitions the cluster has, for ever [default: 512]
    #[arg(long, value_name = "N", help_heading = BOOTSTRAP)]
    pub partitions: Option<u32>,
    /// How many Raft groups hold them. Fewer are faster, but the cluster needs one for each node that
    /// is to lead [default: 48, or 3 for each node if that is more, and at most one for each partition.
    /// Nodes of one shard that are all on one host get 6 for each node]
    #[arg(long, value_name = "N", help_heading = BOOTSTRAP)]
    pub raft_groups: Option<u32>,
    /// Copies of each partition: 1, 3 or 5 [default: 3]
    #[arg(long, value_name = "N", help_heading = BOOTSTRAP)]
    pub replicas: Option<u32>,
    /// Place partitions once this many nodes have joined [default: the number of seeds]
    #[arg(long, value_name = "N", help_heading = BOOTSTRAP)]
    pub nodes: Option<u32>,
    /// How long a generated request ID is remembered [default: 60s]
    #[arg(long, value_name = "TIME", value_parser = kore_wire::json::duration::parse)]
    #[arg(help_heading = BOOTSTRAP)]
    #[serde(with = "humantime_serde")]
    pub id_window: Option<Duration>,
    /// How long a node may be silent before its replicas are made anew elsewhere [default: 5m]
    #[arg(long, value_name = "TIME", value_parser = kore_wire::json::duration::parse)]
    #[arg(help_heading = BOOTSTRAP)]
    #[serde(with = "humantime_serde")]
    pub replace_after: Option<Duration>,
}

/// How a node writes its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LogFormat {
    #[default]
    Text,
    /// One object on each line
    Json,
}

/// [`ServeArgs`], checked and with every default filled in.
#[derive(Clone, Debug, PartialEq)]
pub struct ServerConfig {
    pub listen: String,
    pub advertise: Option<String>,
    pub kafka_listen: Option<String>,
    pub kafka_advertise: Option<String>,
    pub kafka: BrokerConfig,
    pub http_listen: Option<String>,
    pub certs: Option<PathBuf>,
    pub insecure: bool,
    pub audit_dir: PathBuf,
    pub open_probes: bool,
    pub seeds: Vec<String>,
    pub single_node: Option<bool>,
    pub rack: String,
    pub data_dir: PathBuf,
    pub runtime_dir: PathBuf,
    pub shards: usize,
    /// The cores that the node may keep busy, if no other node needs them.
    pub cores: usize,
    /// Whether one thread runs all the shards while that is enough.
    pub may_gather: bool,
    /// Whether busy shards choose cores of their own.
    pub claims_cores: bool,
    pub shard_cores: Vec<usize>,
    pub other_cores: Vec<usize>,
    pub log_bytes: u64,
    pub memory_limit: u64,
    pub disk_limit: u64,
    /// Whether `disk_limit` is just the size of the file system, and so rises if that is enlarged.
    pub disk_limit_grows: bool,
    pub catch_up_bytes_per_second: u64,
    pub compresses_events: bool,
    pub hot_partition_rate: u32,
    pub clock_sync: SyncSource,
    pub fsync_delay: Duration,
    pub fsync_delay_file: Option<PathBuf>,
    pub network_delay: Duration,
    pub load: LoadSettings,
    pub tier: Option<TierConfig>,
    pub settings: ClusterSettings,
    pub given_settings: GivenSettings,
}

impl ServeArgs {
    pub fn resolve(self) -> Result<ServerConfig, Error> {
        let file = self.config.as_deref().map(Self::read).transpose()?.unwrap_or_default();
        let seeds = self.seeds.or(file.seeds).unwrap_or_default();
        let advertise = self.advertise.or(file.advertise);
        let kafka_advertise = self.kafka_advertise.or(file.kafka_advertise);
        let mut addresses = seeds.iter().chain(&advertise).chain(&kafka_advertise);
        addresses.try_for_each(|address| check_address(address))?;
        let (certs, insecure) = (self.certs.or(file.certs), self.insecure || file.insecure);
        if certs.is_some() && insecure {
            return Err(Error::SecuredAndInsecure);
        }
        let defaults = ClusterSettings::default();
        let cluster = self.cluster_id.or(file.cluster_id).map(|it| u64::from_str_radix(&it, 16));
        let given = GivenSettings {
            cluster: cluster
                .transpose()
                .map_err(|_| Error::MalformedClusterId)?
                .map(kore_control::ClusterId),
            partitions: self.partitions.or(file.partitions),
            raft_groups: self.raft_groups.or(file.raft_groups),
            replicas: self.replicas.or(file.replicas),
            id_window: self.id_window.or(file.id_window),
            replace_after: self.replace_after.or(file.replace_after),
        };
        let partitions = given.partitions.unwrap_or(defaults.partitions);
        let nodes = self.nodes.or(file.nodes).unwrap_or(seeds.len() as u32).max(1);
        let all_cores = available_parallelism().map_or(1, NonZero::get);
        let most_cores = most_cores(all_cores);
        let shard_cores = self.shard_cores.or(file.shard_cores).unwrap_or_default();
        let listen = self.listen.or(file.listen).unwrap_or_else(|| LISTEN.into());
        let nodes_here = nodes_on_host(advertise.as_ref().unwrap_or(&listen), &seeds);
        let shards = self.shards.or(file.shards).or(NonZero::new(shard_cores.len()));
        let cores = shards.map_or(most_cores, NonZero::get);
        let shards = shards.map_or(usual_shards(all_cores, nodes_here), NonZero::get);
        let raft_groups = match ClusterSettings::usual_raft_groups(partitions, nodes) {
            // A cluster on one small host is for trying Kore out, and will not grow.
            usual if shards == 1 && nodes_here > 1 && nodes_here >= nodes as usize => {
                usual.min(RAFT_GROUPS_PER_LONE_SHARD * nodes)
            }
            usual => usual,
        };
        let settings = ClusterSettings {
            partitions,
            raft_groups: given.raft_groups.or(Some(raft_groups)),
            replicas: given.replicas.unwrap_or(defaults.replicas),
            nodes,
            id_window: given.id_window.unwrap_or(defaults.id_window),
            replace_after: given.replace_after.unwrap_or(defaults.replace_after),
        };
        settings.check().map_err(Error::Settings)?;
        let single_node = self.single_node.or(file.single_node);
        if single_node == Some(true) && settings.nodes > 1 {
            return Err(Error::NotSingleNode { members: settings.nodes as usize });
        }
        let min_threads = self.min_threads.or(file.min_threads).map(NonZero::get);
        let min_threads = min_threads.unwrap_or(if shard_cores.is_empty() { 1 } else { shards });
        let catch_up_rate = self.catch_up_rate.or(file.catch_up_rate).unwrap_or(CATCH_UP_RATE);
        let data_dir = self.data_dir.or(file.data_dir).unwrap_or_else(|| DATA_DIR.into());
        let limit = |given: Option<ByteSize>, most: Option<u64>| {
            given.map(|size| size.as_u64()).or(most).unwrap_or(u64::MAX)
        };
        let memory_limit = limit(self.memory_limit.or(file.memory_limit), machine::memory_bytes());
        let given_disk_limit = self.disk_limit.or(file.disk_limit);
        let disk_limit = limit(given_disk_limit, machine::disk_bytes(&data_dir));
        // With the log this small, checkpoints of all that it holds fit in the disk limit's
        // reserve.
        let log_size =
            self.log_size.or(file.log_size).unwrap_or(LOG_SIZE.min(ByteSize(disk_limit / 8)));
        let log_size_max = ByteSize(disk_limit / DISK_BYTES_PER_LOG_BYTE).max(SIZE_MIN);
        if log_size > log_size_max {
            tracing::warn!(%log_size, "the disk has no room for this --log-size, so the log is kept to {log_size_max}");
        }
        let hot_partition_rate = self.hot_partition_rate.or(file.hot_partition_rate);
        let compresses_events = self.compress_events.or(file.compress_events).unwrap_or(true);
        let usual = BrokerConfig::default();
        let kafka = BrokerConfig {
            auto_create: self
                .kafka_auto_create
                .or(file.kafka_auto_create)
                .unwrap_or(usual.auto_create),
            default_partitions: (self.kafka_default_partitions.or(file.kafka_default_partitions))
                .map_or(usual.default_partitions, NonZero::get),
            offsets_retention: (self.kafka_offsets_retention.or(file.kafka_offsets_retention))
                .unwrap_or(usual.offsets_retention),
            transaction_bytes: (memory_limit / TRANSACTION_SHARE) as usize,
            compresses: compresses_events,
            kafkajs_clients: (self.kafka_js_clients.or(file.kafka_js_clients))
                .unwrap_or(usual.kafkajs_clients),
        };
        Ok(ServerConfig {
            listen,
            advertise,
            kafka_listen: self.kafka_listen.or(file.kafka_listen),
            kafka_advertise,
            kafka,
            http_listen: self.http_listen.or(file.http_listen),
            open_probes: self.open_probes || file.open_probes,
            certs,
            insecure,
            audit_dir: self.audit_dir.or(file.audit_dir).unwrap_or_else(|| data_dir.join("audit")),
            seeds,
            single_node,
            rack: self.rack.or(file.rack).unwrap_or_default(),
            data_dir,
            runtime_dir: self
                .runtime_dir
                .or(file.runtime_dir)
                .unwrap_or_else(|| RUNTIME_DIR.into()),
            shards,
            cores,
            may_gather: min_threads == 1 && shards > 1,
            claims_cores: shard_cores.is_empty()
                && shards * nodes_here <= most_cores
                && !(self.no_pinning || file.no_pinning),
            shard_cores,
            other_cores: self.other_cores.or(file.other_cores).unwrap_or_default(),
            log_bytes: log_size.clamp(SIZE_MIN, log_size_max).as_u64(),
            memory_limit,
            disk_limit,
            tier: TierConfig::resolve(
                self.tier.or(file.tier),
                self.tier_after.or(file.tier_after),
                self.tier_object_size.or(file.tier_object_size),
            )?,
            disk_limit_grows: given_disk_limit.is_none(),
            catch_up_bytes_per_second: catch_up_rate.max(SIZE_MIN).as_u64(),
            compresses_events,
            hot_partition_rate: hot_partition_rate.map_or(HOT_PARTITION_RATE, NonZero::get),
            clock_sync: match self.clock_sync_file.or(file.clock_sync_file) {
                Some(path) => SyncSource::File(path),
                None if self.trust_clock || file.trust_clock => SyncSource::Trusted,
                None => SyncSource::Kernel,
            },
            fsync_delay: self.fsync_delay.or(file.fsync_delay).unwrap_or_default(),
            fsync_delay_file: self.fsync_delay_file.or(file.fsync_delay_file),
            network_delay: self.network_delay.or(file.network_delay).unwrap_or_default(),
            load: LoadSettings {
                fast_gets: self.fast_gets.or(file.fast_gets).unwrap_or_default(),
                is_hot_rate_given: hot_partition_rate.is_some(),
                shards,
                cores: all_cores,
            },
            settings,
            given_settings: given,
        })
    }

    /// The log format, which is needed before anything is logged. If the config file cannot be
    /// read, [`Self::resolve`] reports that later.
    pub fn log_format(&self) -> LogFormat {
        let in_file = || Self::read(self.config.as_deref()?).ok()?.log_format;
        self.log_format.or_else(in_file).unwrap_or_default()
    }

    fn read(path: &Path) -> Result<Self, Error> {
        let problem = |why: String| Error::ConfigFile { path: path.into(), why };
        let text = std::fs::read_to_string(path).map_err(|error| problem(error.to_string()))?;
        toml::from_str(&text).map_err(|error| problem(error.to_string()))
    }
}

impl ServerConfig {
    /// The disk limit as of now. An operator fixes a full disk by enlarging it, which must need no
    /// restart.
    pub fn disk_limit_now(&self) -> u64 {
        let size = self.disk_limit_grows.then(|| machine::disk_bytes(&self.data_dir)).flatten();
        self.disk_limit.max(size.unwrap_or(0))
    }

    pub fn security(&self) -> SecuritySettings<'_> {
        SecuritySettings {
            certs: self.certs.as_deref(),
            insecure: self.insecure,
            audit_dir: &self.audit_dir,
            memory_limit: self.memory_limit,
        }
    }

    pub fn http(&self) -> HttpSettings<'_> {
        HttpSettings {
            listen: self.http_listen.as_deref(),
            open_probes: self.open_probes,
            memory_limit: self.memory_limit,
        }
    }

    pub fn flusher(&self) -> FlusherSettings {
        FlusherSettings {
            log_bytes: self.log_bytes,
            fsync_delay: self.fsync_delay,
            fsync_delay_file: self.fsync_delay_file.clone(),
        }
    }

    /// The advertised address, which goes in the cluster's map.
    pub fn address(&self, bound: SocketAddr) -> Result<String, Error> {
        let address = self.advertise.clone().unwrap_or_else(|| bound.to_string());
        match address.parse::<SocketAddr>() {
            Ok(parsed) if parsed.ip().is_unspecified() => Err(Error::Unreachable(address)),
            _ => Ok(address),
        }
    }
}

fn check_address(address: &str) -> Result<(), Error> {
    match address.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<NonZero<u16>>().is_ok() => Ok(()),
        _ => Err(Error::Address(address.into())),
    }
}

/// How many of the seeds have the host of `address`, and at least one.
fn nodes_on_host(address: &str, seeds: &[String]) -> usize {
    fn host(address: &str) -> &str {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        let is_loopback = address.parse::<SocketAddr>().is_ok_and(|it| it.ip().is_loopback());
        if is_loopback { "localhost" } else { host }
    }
    seeds.iter().filter(|seed| host(seed) == host(address)).count().max(1)
}

/// The most cores that shards may fill.
fn most_cores(all_cores: usize) -> usize {
    (7 * all_cores / 8).max(1)
}

/// Each node on a host brings its own flusher and other threads, which need at least a core. See
/// `journal/fewer-shards.md`.
fn usual_shards(all_cores: usize, nodes_here: usize) -> usize {
    let share = match nodes_here {
        1 => most_cores(all_cores),
        _ => (3 * all_cores).div_ceil(4) / nodes_here,
    };
    share.min((all_cores / nodes_here).saturating_sub(1)).clamp(1, SHARDS_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_node_keeps_a_core_free_of_shards_if_it_has_two() {
        assert_eq!([1, 2, 4, 8, 64].map(|cores| usual_shards(cores, 1)), [1, 1, 3, 7, 16]);
        assert_eq!([2, 8, 12, 19, 32].map(|cores| usual_shards(cores, 3)), [1, 1, 3, 5, 8]);
    }

    #[test]
    fn only_a_cluster_of_lone_shards_on_one_host_gets_too_few_groups_for_forty_nodes() {
        let groups = |shards: usize, seeds: &str| {
            let file = format!("shards = {shards}\nadvertise = 'a:1'\nseeds = [{seeds}]");
            resolve(ServeArgs::default(), &file).unwrap().settings.raft_groups.unwrap()
        };
        assert_eq!([1, 2].map(|shards| groups(shards, "'a:1', 'a:2', 'a:3'")), [18, 48]);
        let elsewhere = ["'a:1', 'b:1', 'c:1'", "'a:1', 'a:2', 'c:1'", "'a:1'"];
        assert_eq!(elsewhere.map(|seeds| groups(1, seeds)), [48; 3]);
    }

    #[test]
    fn only_seeds_on_the_same_host_share_its_cores() {
        let seeds =
            ["127.0.0.1:1", "[::1]:2", "localhost:3", "a:1", "a:2", "b:1"].map(String::from);
        let nodes = ["127.0.0.1:1", "a:2", "b:1", "c:1"].map(|it| nodes_on_host(it, &seeds));
        assert_eq!(nodes, [3, 2, 1, 1]);
    }

    fn resolve(flags: ServeArgs, file: &str) -> Result<ServerConfig, Error> {
        let config = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&config, file).unwrap();
        ServeArgs { config: Some(config.path().into()), ..flags }.resolve()
    }

    #[test]
    fn a_flag_beats_the_file_and_the_file_beats_the_default() {
        let flags = ServeArgs { partitions: Some(8), ..ServeArgs::default() };
        let file = "partitions = 64\nid-window = '2m'\nseeds = ['a:1', 'b:1']";
        let id_window = Duration::from_secs(120);
        let expected = ClusterSettings {
            partitions: 8,
            raft_groups: Some(8),
            nodes: 2,
            id_window,
            ..ClusterSettings::default()
        };
        assert_eq!(resolve(flags, file).unwrap().settings, expected);
    }

    #[test]
    fn mistakes_are_named() {
        let error = |file| resolve(ServeArgs::default(), file).unwrap_err().to_string();
        assert!(error("seed = ['a:1']").contains("unknown field `seed`"));
        assert!(error("seeds = ['a']").contains("`a` is not an address"));
        assert!(error("replicas = 2").contains("1, 3 or 5"));
    }

    #[test]
    fn listening_everywhere_needs_an_address_to_advertise() {
        let options = ServeArgs::default().resolve().unwrap();
        let address = options.address("0.0.0.0:7420".parse().unwrap());
        assert!(matches!(address, Err(Error::Unreachable(_))));
    }
}
