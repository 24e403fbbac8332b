//! `kore-faults run`: a local cluster, load, one scenario after another, and the verdict.
//!
//! The faults are injected by a second copy of this program, enclosed in network and mount
//! namespaces of its own. The checking is done outside them, where Go can reach its modules.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::str::FromStr;
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use kore_check::record::{Fault, Record};
use kore_local::{Options, network};
use rand::seq::SliceRandom;

use crate::lab::{Lab, say};
use crate::scenario::Scenario;
use crate::{audit, verdict};

/// Short enough that late duplicates fall on both sides of it.
const ID_WINDOW: Duration = Duration::from_secs(15);
const CALM: Duration = Duration::from_secs(1);
/// With the line for each partition that a shard migrates.
const NODES_LOG: &str = "info,kore_server::worker::driver=debug";
const INNER_SEED: &str = "KORE_FAULTS_INNER_SEED";

/// Start a local cluster, inject faults under load, and check what its clients saw
#[derive(clap::Args)]
pub struct Args {
    /// Start no scenario after this long. Each is played once before any is played again
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Play each scenario once, however long that takes
    #[arg(long)]
    once: bool,
    /// Draws the faults and the load. Real processes still differ from run to run
    #[arg(long)]
    seed: Option<u64>,
    /// Play only these scenarios
    #[arg(long, value_delimiter = ',')]
    only: Vec<Scenario>,
    /// Play only the Kth of every N scenarios, so that N runs side by side play them all
    #[arg(long, value_name = "K/N", default_value = "1/1", conflicts_with = "only")]
    part: Part,
    /// [default: 3 for an odd seed, 5 for an even one]
    #[arg(long, value_parser = clap::value_parser!(u8).range(3..100))]
    nodes: Option<u8>,
    #[arg(long, default_value_t = 24)]
    partitions: u32,
    /// [default: by the seed, one for each partition or for every two]
    #[arg(long)]
    raft_groups: Option<u32>,
    /// Workloads started each second. Each makes two or three calls
    #[arg(long, default_value_t = 800)]
    rate: u32,
    /// The nodes' `--log-size`. A small one keeps them checkpointing, trimming and restoring
    #[arg(long, default_value = "16MiB")]
    log_size: String,
    /// Turn security on: TLS everywhere, and clients that log in as a user
    #[arg(long)]
    secure: bool,
    /// Keep old events in an S3 server, and add the scenario in which it fails
    #[arg(long)]
    tier: bool,
    /// For the history, the timeline and the nodes' logs [default: target/faults/SEED]
    #[arg(long)]
    out: Option<PathBuf>,
    /// The server [default: the `kore` beside this program]
    #[arg(long)]
    kore: Option<PathBuf>,
    /// Where Kafka's clients are installed, to add them to the load
    #[arg(long)]
    drivers: Option<PathBuf>,
}

/// One of several equal shares of the scenarios.
#[derive(Clone, Copy)]
struct Part {
    index: usize,
    count: usize,
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (number, count) = text.split_once('/').context("write it as 2/3")?;
        let (number, count) = (number.parse()?, count.parse()?);
        ensure!((1..=count).contains(&number), "K must be from 1 to N");
        Ok(Self { index: number - 1, count })
    }
}

impl Args {
    pub async fn run(self) -> Result<()> {
        if let Ok(seed) = env::var(INNER_SEED) {
            return self.inside(seed.parse()?).await;
        }
        let seed = self.seed.unwrap_or_else(|| rand::random_range(0..1_000_000));
        let out = self.out(seed)?;
        clear(&out)?;
        eprintln!("Seed {seed}. The history and the logs go to {}.", out.display());
        let mut inner = enclosure()?;
        inner.env("KORE_LOG", NODES_LOG);
        let status =
            inner.args(env::args_os().skip(1)).env(INNER_SEED, seed.to_string()).status()?;
        let verdict = verdict::Args { histories: vec![out] }.run();
        ensure!(status.success(), "the run with seed {seed} failed, as told above");
        verdict.with_context(|| format!("the run with seed {seed} failed"))
    }

    fn out(&self, seed: u64) -> Result<PathBuf> {
        let out = self.out.clone().unwrap_or_else(|| format!("target/faults/{seed}").into());
        Ok(std::path::absolute(out)?)
    }

    fn wanted(&self) -> Vec<Scenario> {
        let all = if self.only.is_empty() { Scenario::value_variants() } else { &self.only };
        let is_wanted = |it: &Scenario| self.tier || *it != Scenario::StoreOutage;
        all.iter()
            .copied()
            .filter(is_wanted)
            .skip(self.part.index)
            .step_by(self.part.count)
            .collect()
    }

    async fn inside(&self, seed: u64) -> Result<()> {
        let kore = self.kore.clone().unwrap_or(env::current_exe()?.with_file_name("kore"));
        let options = Options {
            nodes: self.nodes.map_or([5, 3][seed as usize % 2], usize::from),
            partitions: self.partitions,
            raft_groups: self
                .raft_groups
                .or(Some(self.partitions.div_ceil([2, 1][seed as usize / 2 % 2]))),
            // A sync that takes time is a wider mark for a kill.
            fsync_delay: Some(Duration::from_millis(seed % 3)),
            id_window: Some(ID_WINDOW),
            shards: Some(2),
            secure: self.secure,
            flags: vec![format!("--log-size={}", self.log_size)],
            // So that what the first node leads has remote coordinators, and the rest does not.
            own_flags: vec![vec!["--hot-partition-rate=1".into()]],
            ..Options::new(kore)
        };
        let (out, drivers) = (self.out(seed)?, self.drivers.as_deref());
        let mut lab = Lab::start(options, &out, drivers, self.rate, seed, self.tier).await?;

        // Even after a failure, the audit can tell a cluster that is stuck from one that lies.
        let played = self.play(&mut lab).await;
        if let Err(error) = &played {
            say!(lab, "FAILED: {error:#}");
            lab.save_status().await?;
            lab.bury();
            lab.heal()?;
        }
        let mut audited = conclude(&mut lab).await;
        for scenario in Scenario::LAST {
            if self.wanted().contains(&scenario) && played.is_ok() && audited.is_ok() {
                let name = scenario.name();
                say!(lab, "{name}");
                audited =
                    scenario.play_last(&mut lab).await.context(format!("in the scenario {name}"));
            }
        }
        lab.load.clients.recorder.flush()?;
        if played.is_ok() {
            lab.save_status().await?;
        }
        if let Err(error) = &audited {
            say!(lab, "FAILED: {error:#}");
        }
        played.and(audited)
    }

    async fn play(&self, lab: &mut Lab) -> Result<()> {
        let (mut deck, impossible): (Vec<Scenario>, Vec<Scenario>) =
            self.wanted().into_iter().partition(|scenario| scenario.is_possible(lab));
        for scenario in impossible {
            eprintln!(
                "WARNING: NOT TESTED, for want of nodes, namespaces or tools: {}",
                scenario.name()
            );
        }
        ensure!(!deck.is_empty(), "no scenario can be played here");

        let (clients, began) = (lab.load.clients.clone(), Instant::now());
        loop {
            deck.shuffle(&mut lab.rng);
            for scenario in &deck {
                lab.hold(CALM).await?;
                if !self.once && began.elapsed() > self.duration {
                    return Ok(());
                }
                say!(lab, "{}, at {} s", scenario.name(), began.elapsed().as_secs());
                let from = clients.recorder.now();
                let played = scenario.play(lab).await;
                let (until, what) = (clients.recorder.now(), scenario.name().into());
                clients.recorder.write(&Record::Fault(Fault { from, until, what }));
                played.with_context(|| format!("in the scenario {}", scenario.name()))?;
            }
            if self.once {
                return lab.hold(CALM).await;
            }
        }
    }
}

async fn conclude(lab: &mut Lab) -> Result<()> {
    say!(lab, "audit");
    let races = lab.load.key_races.judge().await.context("in the races for a stream's keys");
    let ended = lab.load.end().await;
    let scans = lab.load.scans.judge().await.context("in the scans of the transfers");
    let pages = lab.load.look_ups.judge().await.context("in the look-ups in an index");
    let timers = lab.load.timers.judge().await.context("in the timers and their change stream");
    let relayed = match &mut lab.load.relay {
        Some(relay) => Some(relay.judge().await.context("in Kafka's transactions")),
        None => None,
    };
    let tiered = lab.expect_all_tiered().await;
    audit::run(&lab.load.clients).await?;
    tiered?;
    ended?;
    say!(lab, "every scan that ended was of one instant: {:?}", scans?);
    say!(lab, "each of {} pages of an index was of one instant", pages?);
    say!(lab, "no key was split between a producer and native batches: {:?}", races?);
    let timers = timers?;
    say!(lab, "the change stream folds to its table: {timers:?}");
    if let Some(counts) = relayed.transpose()? {
        say!(lab, "Kafka's transactions copied each payment exactly once: {counts:?}");
    }
    lab.load.drain().await?;
    lab.expect_rest().await?;
    say!(lab, "shards migrated partitions {} times", lab.count_logged("migrated a partition")?);
    lab.expect_no_panic()
}

/// Removes what an earlier run left, and nothing else.
fn clear(out: &Path) -> Result<()> {
    if out.join("cluster").exists() {
        fs::remove_dir_all(out.join("cluster"))?;
        _ = fs::remove_file(out.join("a.jsonl"));
    }
    Ok(fs::create_dir_all(out)?)
}

/// A command that runs this program in new namespaces, if the machine allows that.
fn enclosure() -> Result<Command> {
    if let Some(command) = network::enclosure() {
        return Ok(command);
    }
    eprintln!("WARNING: NO NETWORK CUTS, FULL DISKS OR WRONG CLOCKS IN THIS RUN.");
    eprintln!("They need `unshare`, `ip` and `nft`, and permission to make namespaces.");
    Ok(Command::new(env::current_exe()?))
}
