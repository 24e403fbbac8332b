//! `kore bench orders`.

use std::fs::File;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::builder::RangedU64ValueParser;
use clap::{ArgGroup, value_parser};
use humantime::parse_duration;
use kore_local::network;

use crate::job::{HOT_SHARE, Label};
use crate::load::Plant;
use crate::node_flags::{NodeFlags, size_between};
use crate::plan::{GiveUp, KEPT_BYTES, Place, Plan};
use crate::run::{self, Fault};
use crate::team::TeamFlags;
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
  kore bench orders --local 3 --rate 10000 --fault kill-hot-leader
  kore bench orders --servers a:7420 --rate 50000 --generators 4 --generator 0 --first b:7400")]
pub struct Orders {
    /// Start a cluster of this many nodes, and delete it afterwards
    #[arg(long, value_name = "NODES", group = "cluster", value_parser = positive())]
    local: Option<usize>,
    /// Use the running cluster that has these nodes
    #[arg(long, value_name = "HOST:PORT", group = "cluster", value_delimiter = ',')]
    #[arg(conflicts_with = "NodeFlags")]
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
    /// Consumer groups
    #[arg(long, default_value_t = 4, value_parser = positive())]
    groups: usize,
    /// How many of the groups follow each partition [default: 10, or all if there are fewer]
    #[arg(long, value_name = "GROUPS", value_parser = positive())]
    reads: Option<usize>,
    /// Have one more group replay the stream from its start, again and again, while measuring
    #[arg(long)]
    replay: bool,
    /// Have one more client export the whole table this often, while measuring
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    export_every: Option<Duration>,
    /// Lasting records of 667 bytes to put in the table first
    #[arg(long, value_name = "RECORDS", default_value_t = 2_000_000)]
    preload: u64,
    /// An earlier run has put those records there: only read some back
    #[arg(long, conflicts_with = "local")]
    preloaded: bool,
    /// Make all merchants alike, rather than give one 30% of the updates
    #[arg(long)]
    uniform: bool,
    /// The hot merchant's share of the updates
    #[arg(long, value_name = "PERCENT", default_value_t = (HOT_SHARE * 100.0).round() as u8)]
    #[arg(value_parser = value_parser!(u8).range(1..=100), conflicts_with = "uniform")]
    hot_share: u8,
    /// Make another merchant the hot one this often
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    #[arg(conflicts_with_all = ["uniform", "fault"])]
    hot_moves: Option<Duration>,
    /// Offer this many times the rate for a tenth of each second
    #[arg(long, value_name = "TIMES", default_value_t = 1, conflicts_with = "find_capacity")]
    #[arg(value_parser = value_parser!(u32).range(1..=100))]
    burst: u32,
    /// Offer only this many updates a second after --fall-after, to see the recovery from an overload
    #[arg(long, value_name = "RATE", requires = "fall_after", conflicts_with_all = ["find_capacity", "burst"])]
    #[arg(value_parser = value_parser!(u64).range(1..))]
    fall_to: Option<u64>,
    /// How long into the measurement the rate falls
    #[arg(long, value_name = "TIME", value_parser = parse_duration, requires = "fall_to")]
    fall_after: Option<Duration>,
    /// Give each call only this long, and repeat one that fails at once, for up to 5 s
    #[arg(long, value_name = "TIMEOUT", value_parser = parse_duration)]
    #[arg(num_args = 0..=1, default_missing_value = "100ms")]
    impatient: Option<Duration>,
    /// Also add to the merchant's balance in each batch
    #[arg(long)]
    hot_balance: bool,
    /// The size of each event's value
    #[arg(long, default_value_t = 300)]
    #[arg(value_name = "SIZE", value_parser = size_between(EVENT_BYTES_MIN, 1_000_000))]
    event_bytes: usize,
    /// Keep events for only this long [default: as long as fits the disk]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    keep: Option<Duration>,
    /// Keep only this much of each partition's events
    #[arg(long, value_name = "SIZE", default_value_t = KEPT_BYTES)]
    keep_bytes: ByteSize,
    /// Sample memory, disk and latency every five seconds, and draw them in this SVG file
    #[arg(long, value_name = "FILE")]
    timeline: Option<PathBuf>,
    /// For the times of arrivals; keys and values are new in every run [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Spoil one update on the benchmark's side, to see verification fail
    #[arg(long, conflicts_with = "find_capacity")]
    plant: Option<Plant>,
    /// Look out for nodes that something else kills or restarts, and say what each fault cost
    #[arg(long, conflicts_with_all = ["local", "find_capacity"])]
    expect_faults: bool,

    /// Inject a fault a third of the way through the measurement
    #[arg(long, conflicts_with_all = ["servers", "find_capacity"], help_heading = "Local cluster")]
    fault: Option<Fault>,
    /// Cause the fault this long into the measurement instead
    #[arg(long, value_parser = parse_duration, requires = "fault", help_heading = "Local cluster")]
    fault_after: Option<Duration>,
    #[command(flatten)]
    nodes: NodeFlags,
    #[command(flatten)]
    team: TeamFlags,
}

impl Orders {
    /// Progress goes to stderr. A local cluster is made of copies of the running program.
    pub async fn run(self) -> Result<Report, Error> {
        // Only some faults need a network that can be cut, and only they pay for one.
        if self.fault.is_some_and(Fault::needs_namespaces) && !network::is_enclosed() {
            let mut again = network::enclosure().ok_or(Error::NoNamespaces)?;
            return Err(again.args(std::env::args_os().skip(1)).exec().into());
        }
        // Now, so that a long run is not lost to a mistyped path.
        let picture = self.timeline.as_ref().map(File::create).transpose()?;
        let (find_capacity, team, mut plan) = (self.find_capacity, self.team.clone(), self.plan());
        let team = &mut team.assemble(&plan.terms()).await?;
        plan.seed = team.adopt(plan.seed).await?;
        let report = if find_capacity {
            capacity::find(plan, team).await
        } else {
            run::run(&plan, team).await
        }?;
        if let Some(mut file) = picture {
            file.write_all(report.chart().to_string().as_bytes())?;
        }
        Ok(report)
    }

    fn plan(self) -> Plan {
        let local = |nodes| Place::Local(self.nodes.local(nodes));
        Plan {
            place: self.local.map_or(Place::Servers(self.servers), local),
            rate: self.rate.unwrap_or_default(),
            warm_up: self.warm_up,
            duration: self.duration,
            clients: self.clients,
            threads: self.threads,
            groups: self.groups,
            reads: self.reads,
            replay: self.replay,
            export_every: self.export_every,
            preload: self.preload,
            is_preloaded: self.preloaded,
            uniform: self.uniform,
            hot_share: f64::from(self.hot_share) / 100.0,
            hot_moves: self.hot_moves,
            burst: self.burst,
            fall: self.fall_after.zip(self.fall_to),
            impatient: self.impatient,
            hot_balance: self.hot_balance,
            event_bytes: self.event_bytes,
            seed: self.seed.unwrap_or_else(|| rand::random::<u32>().into()),
            keep_for: self.keep,
            keep_bytes: self.keep_bytes,
            takes_samples: self.timeline.is_some(),
            fault: self.fault,
            fault_after: self.fault_after.unwrap_or(self.duration / 3).min(self.duration),
            expects_faults: self.expect_faults,
            plant: self.plant,
            give_up: GiveUp::Never,
        }
    }
}

fn positive() -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..)
}
