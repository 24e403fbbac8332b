//! `kore bench orders`.

use std::path::PathBuf;
use std::time::Duration;

use clap::builder::RangedU64ValueParser;
use clap::{ArgGroup, value_parser};
use humantime::parse_duration;

use crate::job::Label;
use crate::load::Plant;
use crate::plan::{GiveUp, Local, Place, Plan};
use crate::run::{self, Fault};
use crate::{Error, Report, capacity};

/// The label, and enough chance to tell any two events apart.
const EVENT_BYTES_MIN: u64 = Label::BYTES as u64 + 16;

/// Run order updates (read a status, then claim a key, set the status and publish an event in
/// one batch), and verify every answer
#[derive(Clone, Debug, clap::Args)]
#[command(group = ArgGroup::new("cluster").required(true))]
#[command(group = ArgGroup::new("load").required(true))]
#[command(after_help = "Examples:
  kore bench orders --local 3 --rate 10000
  kore bench orders --local 3 --find-capacity --json
  kore bench orders --local 3 --rate 10000 --fault kill-hot-leader")]
pub struct Orders {
    /// Start a cluster of this many nodes, and delete it afterwards
    #[arg(long, value_name = "NODES", group = "cluster", value_parser = positive())]
    local: Option<usize>,
    /// Use the running cluster that has these nodes
    #[arg(long, value_name = "HOST:PORT", group = "cluster", value_delimiter = ',')]
    servers: Vec<String>,

    /// Offer this many updates a second
    #[arg(long, group = "load", value_parser = value_parser!(u64).range(1..))]
    rate: Option<u64>,
    /// Find the highest rate at which 99% are acknowledged within 20 ms
    #[arg(long, group = "load")]
    find_capacity: bool,

    /// How long to measure
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    duration: Duration,
    /// How long to run before measuring
    #[arg(long, alias = "warmup", default_value = "30s", value_parser = parse_duration)]
    warm_up: Duration,
    /// Separate clients, each with its own connections
    #[arg(long, default_value_t = 2500, value_parser = positive())]
    clients: usize,
    /// Threads for the clients [default: by rate]
    #[arg(long, value_parser = positive())]
    threads: Option<usize>,
    /// Consumers that each read every event
    #[arg(long, default_value_t = 4, value_parser = positive())]
    groups: usize,
    /// Lasting records of 667 bytes to put in the table first
    #[arg(long, value_name = "RECORDS", default_value_t = 2_000_000)]
    preload: u64,
    /// Make all merchants alike, rather than give one 30% of the updates
    #[arg(long)]
    uniform: bool,
    /// Also add to the merchant's balance in each batch
    #[arg(long)]
    hot_balance: bool,
    /// The size of each event's value
    #[arg(long, default_value_t = 300)]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(EVENT_BYTES_MIN..=1_000_000))]
    event_bytes: usize,
    /// For arrivals and merchants; keys and values are new in every run [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Spoil one update on the benchmark's side, to see verification fail
    #[arg(long, conflicts_with = "find_capacity")]
    plant: Option<Plant>,

    /// Harm the cluster a third of the way through the measurement
    #[arg(long, conflicts_with_all = ["servers", "find_capacity"], help_heading = "Local cluster")]
    fault: Option<Fault>,
    /// How many partitions it has
    #[arg(long, default_value_t = 512, conflicts_with = "servers", help_heading = "Local cluster")]
    partitions: u32,
    /// Add this to every sync of the write-ahead log
    #[arg(long, value_parser = parse_duration)]
    #[arg(conflicts_with = "servers", help_heading = "Local cluster")]
    fsync_delay: Option<Duration>,
    /// Shards for each node [default: by cores]
    #[arg(long, conflicts_with = "servers", help_heading = "Local cluster")]
    shards: Option<usize>,
    /// Keep its data under this directory [default: the system's temporary one]
    #[arg(long, conflicts_with = "servers", help_heading = "Local cluster")]
    dir: Option<PathBuf>,
}

impl Orders {
    /// Progress goes to stderr. A local cluster is made of copies of the running program.
    pub async fn run(self) -> Result<Report, Error> {
        let find_capacity = self.find_capacity;
        let plan = self.plan();
        if find_capacity { capacity::find(plan).await } else { run::run(&plan).await }
    }

    fn plan(self) -> Plan {
        let Self { partitions, fsync_delay, shards, .. } = self;
        let parent = self.dir.unwrap_or_else(std::env::temp_dir);
        let local = |nodes| Place::Local(Local { nodes, partitions, fsync_delay, shards, parent });
        Plan {
            place: self.local.map_or(Place::Servers(self.servers), local),
            rate: self.rate.unwrap_or_default(),
            warm_up: self.warm_up,
            duration: self.duration,
            clients: self.clients,
            threads: self.threads,
            groups: self.groups,
            preload: self.preload,
            uniform: self.uniform,
            hot_balance: self.hot_balance,
            event_bytes: self.event_bytes,
            seed: self.seed.unwrap_or_else(|| rand::random::<u32>().into()),
            fault: self.fault,
            plant: self.plant,
            give_up: GiveUp::Never,
        }
    }
}

fn positive() -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..)
}
