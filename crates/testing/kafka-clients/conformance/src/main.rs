//! Puts real Kafka clients through one [`story`], side by side on one cluster of real processes.
//!
//! Each has a topic and groups of its own. What it wrote is read back natively, and what it reads
//! is held against a native read, so no client is the judge of its own work.

mod applications;
mod member;
mod mishaps;
mod quirks;
mod secured;
mod story;
mod tools;
mod topic;
mod totals;
mod transactions;
mod wait;

use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::time::Instant;
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use futures::future::join_all;
use kore_drivers::{Client, Drivers};
use kore_local::{Cluster, Options};
use tokio::runtime::Builder;

use crate::story::Story;

/// Puts real Kafka clients through one story against a local cluster
#[derive(Parser)]
struct Args {
    /// Try only these clients
    #[arg(long, value_delimiter = ',')]
    only: Vec<Client>,
    /// Play only the part with security on
    #[arg(long)]
    only_secured: bool,
    /// Play only Kafka Streams, Connect, the transactions under crashes and the clients' quirks
    #[arg(long, conflicts_with_all = ["only", "only_secured"])]
    only_applications: bool,
    /// Where the clients are installed
    #[arg(long, default_value = "target/drivers")]
    drivers: PathBuf,
    /// For the logs of the clients and the nodes
    #[arg(long, default_value = "target/conformance")]
    out: PathBuf,
}

/// The stories that have yet to fail. One that does is dropped, and the rest go on.
struct Cast {
    stories: Vec<Story>,
    passed: usize,
    failed: usize,
    began: Instant,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let clients = if args.only.is_empty() { Client::value_variants() } else { &args.only };
    let prepare = |suffix| -> Result<_> {
        let [logs, dir] = ["clients", "cluster"].map(|it| args.out.join(format!("{it}{suffix}")));
        for old in [&logs, &dir] {
            _ = fs::remove_dir_all(old);
        }
        fs::create_dir_all(&logs)?;
        let options = Options::new(env::current_exe()?.with_file_name("kore"));
        Ok((Options { partitions: 12, shards: Some(1), dir: Some(dir), ..options }, logs))
    };
    let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let stories = || {
        let mut casts = Vec::new();
        if !args.only_secured && !args.only_applications {
            let (options, logs) = prepare("")?;
            casts.push(runtime.block_on(play(clients, options, &args.drivers, &logs))?);
        }
        if !args.only_applications {
            let (options, logs) = prepare("-secured")?;
            casts.push(runtime.block_on(secured::play(clients, options, &args.drivers, &logs))?);
        }
        anyhow::Ok(casts)
    };
    let applications = || {
        let (options, logs) = prepare("-applications")?;
        runtime.block_on(applications::play(options, &args.drivers, &logs))
    };
    let transactions = || {
        let (options, logs) = prepare("-transactions")?;
        runtime.block_on(transactions::play(options, &args.drivers, &logs))
    };
    let quirks = || {
        let (options, logs) = prepare("-quirks")?;
        runtime.block_on(quirks::play(options, &args.drivers, &logs))
    };
    // They spend most of their time waiting for timers, so they run side by side. Each cluster has a
    // thread, because starting a node blocks it.
    let casts = thread::scope(|scope| {
        let mut others = Vec::new();
        if !args.only_secured && args.only.is_empty() {
            others =
                vec![scope.spawn(applications), scope.spawn(transactions), scope.spawn(quirks)];
        }
        let mut casts = stories()?;
        for other in others {
            casts.push(other.join().unwrap_or_else(|panic| resume_unwind(panic))?);
        }
        anyhow::Ok(casts)
    })?;
    let (passed, failed) =
        casts.iter().fold((0, 0), |sum, it| (sum.0 + it.passed, sum.1 + it.failed));
    println!("conformance: {passed} passed, {failed} failed");
    ensure!(failed == 0, "the logs are in {}", args.out.display());
    Ok(())
}

async fn play(clients: &[Client], options: Options, home: &Path, logs: &Path) -> Result<Cast> {
    let mut cluster = Cluster::start(options)?;
    let kore = wait::patient_client().connect(cluster.addresses()).await?;
    let drivers = Drivers::new(home, &cluster.kafka_addresses(), logs);

    let mut cast = Cast { stories: Vec::new(), passed: 0, failed: 0, began: Instant::now() };
    for &client in clients {
        cast.stories.push(Story::begin(client, &drivers, &kore).await?);
    }
    let tools = wait::within(tools::administer(&drivers, &kore));
    let (tools, ()) = tokio::join!(tools, cast.play_calmly());
    cast.judge("the tools", "administer topics and groups", tools);
    cast.play_mishaps(clients, &drivers, &kore).await;
    cast.spare_slow_clients(clients);
    cast.play_with_kills(&mut cluster).await?;
    cluster.check()?;
    cast.stories.clear();
    Ok(cast)
}

impl Cast {
    async fn play_calmly(&mut self) {
        self.act("produces with every codec", Story::produce).await;
        self.act("commits a transaction", Story::transact).await;
        self.act("consumes all, and with read_committed too", Story::consume).await;
        self.act("shares partitions with a new member", Story::rebalance).await;
    }

    /// Only the clients that have met them play these.
    async fn play_mishaps(
        &mut self,
        clients: &[Client],
        drivers: &Drivers,
        kore: &kore_client::Client,
    ) {
        let acts = clients.iter().map(async |&client| match client {
            Client::Java | Client::Python => {
                let act = mishaps::give_up(client, drivers, kore);
                Some((client, "goes on after it has given up on records", wait::within(act).await))
            }
            Client::Kafkajs => {
                let act = mishaps::pass_tombstone(client, drivers, kore);
                Some((client, "reads past a purged tombstone", wait::within(act).await))
            }
            _ => None,
        });
        for (client, what, outcome) in join_all(acts).await.into_iter().flatten() {
            self.judge(&client.to_string(), what, outcome);
        }
    }

    /// When KafkaJS loses a broker, it may rejoin its group as a new member, and wait a minute for
    /// the old one. All the stories would wait with it, so it meets kills only when it plays alone.
    fn spare_slow_clients(&mut self, clients: &[Client]) {
        self.stories.retain(|story| story.client != Client::Kafkajs || clients.len() == 1);
    }

    /// Each node in its turn, so that every client loses its coordinator and all its leaders.
    async fn play_with_kills(&mut self, cluster: &mut Cluster) -> Result<()> {
        for node in 0..cluster.nodes() {
            self.lose_node(cluster, node).await?;
        }
        self.act("takes over from a member that left", Story::take_over).await;
        self.act("has a lag of zero, and resumes just there", Story::catch_up).await;
        Ok(())
    }

    async fn lose_node(&mut self, cluster: &mut Cluster, node: usize) -> Result<()> {
        self.act("is producing", Story::start_producing).await;
        cluster.check()?;
        cluster.kill(node);
        self.act(&format!("goes on without node {}", node + 1), Story::resume).await;
        cluster.restart(node)?;
        cluster.wait_ready().context("restart a node")
    }

    async fn act(&mut self, what: &str, act: impl AsyncFn(&mut Story) -> Result<()>) {
        let mut stories = std::mem::take(&mut self.stories);
        let acts = stories.iter_mut().map(|story| wait::within(act(story)));
        let outcomes = join_all(acts).await;
        for (story, outcome) in stories.into_iter().zip(outcomes) {
            if self.judge(&story.client.to_string(), what, outcome) {
                self.stories.push(story);
            }
        }
    }

    fn judge(&mut self, who: &str, what: &str, outcome: Result<()>) -> bool {
        let seconds = self.began.elapsed().as_secs();
        match &outcome {
            Ok(()) => eprintln!("{seconds:3} s  ok      {who} {what}"),
            Err(error) => eprintln!("{seconds:3} s  FAILED  {who} {what}: {error:#}"),
        }
        *if outcome.is_ok() { &mut self.passed } else { &mut self.failed } += 1;
        outcome.is_ok()
    }
}
