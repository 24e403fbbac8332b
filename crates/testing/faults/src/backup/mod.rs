//! `kore-faults backups`: takes backups under the main job while nodes are killed, stopped and
//! frozen, and then restores each to a cluster of another size and checks it.

pub mod command;
mod follow;
mod journal;
pub mod speed;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use kore_client::Client;
use kore_local::{Cluster, Options};
use kore_model::{Offset, StreamPartition};
use kore_s3::S3Server;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::Value;
use tokio::sync::watch;

use self::command::{Kore, figure};
use self::journal::Journal;
use crate::wait::{self, WAIT_TIMEOUT};

/// The stream of `kore bench orders`.
const MAIN_STREAM: &str = "payments";
/// Backups are slowed to about this long, so that faults fall inside them.
const BACKUP_SECONDS: f64 = 3.0;
const RESTORED_SIZES: [usize; 5] = [3, 1, 7, 2, 5];
/// The clusters of these sizes also get another number of Raft groups.
const REGROUPED_SIZES: [usize; 2] = [1, 7];

/// Take backups under the main job and faults, and restore and check each one
#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 20)]
    backups: usize,
    #[arg(long, default_value_t = 5)]
    nodes: usize,
    #[arg(long, default_value_t = 64)]
    partitions: u32,
    /// [default: as `kore serve` chooses]
    #[arg(long)]
    raft_groups: Option<u32>,
    /// Updates a second of the main job
    #[arg(long, default_value_t = 5000)]
    rate: u32,
    /// Take them as restore points of one continuous backup, which has faults too, as has its store
    #[arg(long)]
    follow: bool,
    /// Draws the faults
    #[arg(long)]
    seed: Option<u64>,
    /// For the clusters, the backups and the logs
    #[arg(long, default_value = "target/backups")]
    out: PathBuf,
}

/// One backup, and what was known when it began.
struct Taken {
    location: String,
    /// Its name, or the `--at` that chooses it.
    choice: String,
    summary: String,
    began: Instant,
    main_ends: Vec<Offset>,
}

#[derive(Debug, Default)]
struct NodeFaults {
    kills: u32,
    stops: u32,
    freezes: u32,
    /// Kills of all nodes at once.
    blackouts: u32,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let seed = self.seed.unwrap_or_else(|| rand::random_range(0..1_000_000));
        eprintln!("Seed {seed}. The logs go to {}.", self.out.display());
        let (mut kore, s3) = (Kore::new(&self.out)?, S3Server::start()?);
        kore.variables = s3.variables().into();
        let mut options = self.options(&kore, "source", self.nodes);
        options.flags.push("--hot-partition-rate=50".into());
        let mut cluster = Cluster::start(options)?;
        let (servers, client) = (cluster.addresses().join(","), connect(&cluster).await?);
        let mut journal = Journal::start(&client).await?;

        let (end, is_over) = watch::channel(false);
        let main_job = tokio::spawn(self.main_job(kore.clone(), servers.clone(), is_over.clone()));
        wait::until("the main job is running", || async {
            ensure!(main_ends(&client).await?.iter().any(|end| end.0 > 0), "it has no event");
            Ok(())
        })
        .await?;
        let nodes = tokio::task::spawn_blocking(move || {
            let faults = inject_faults(&mut cluster, StdRng::seed_from_u64(seed), &is_over);
            (cluster, faults)
        });
        let directory = self.out.join("store").display().to_string();
        kore.run(&["backup", "init", &directory]).await?;
        let locations = [directory.clone(), s3.url("backups")];
        let points = (self.backups, StdRng::seed_from_u64(!seed));
        let standby = Cluster::prepare(self.options(&kore, "restored", 3))?;
        let mut site = follow::SecondSite::new(s3.url("follow"), standby);
        let taken = match self.follow {
            true => follow::take_points(&kore, &client, &servers, &s3, points, &mut site).await,
            false => self.take_backups(&kore, &client, &servers, locations).await,
        };
        end.send_replace(true);
        let (mut cluster, faults) = nodes.await?;
        let (taken, faults, updates) = (taken?, faults?, main_job.await??);
        if self.follow {
            let batches = site.switch(&kore, &client, &mut journal).await?;
            println!("standby    took over with all {batches} batches");
        }
        journal.stop().await?;
        cluster.check()?;
        drop(cluster);
        println!("faults     with seed {seed}: {faults:?}");
        println!("main job   {updates} updates, and no wrong answer");

        for (number, backup) in taken.iter().enumerate() {
            let nodes = RESTORED_SIZES[number % RESTORED_SIZES.len()];
            kore.run(&["backup", "verify", &backup.location, &backup.choice]).await?;
            let mut cluster = self.restore(&kore, &backup.location, &backup.choice, nodes).await?;
            let batches = check(&cluster, &journal, backup).await;
            let batches = batches.with_context(|| format!("backup {}", backup.choice))?;
            cluster.check()?;
            let (number, summary) = (number + 1, &backup.summary);
            println!(
                "backup {number:<3} {summary}. On {nodes} nodes it has {batches} whole batches"
            );
        }
        let mut in_directory = taken.iter().filter(|it| it.location == directory);
        if let Some((older, newer)) = in_directory.next().zip(in_directory.next()) {
            let name = plant_bad_cut(Path::new(&directory), &older.choice, &newer.choice)?;
            // Each of five nodes restores only some partitions, so none can compare them all.
            let cluster = self.restore(&kore, &directory, name, 5).await?;
            let caught = check(&cluster, &journal, older).await.err();
            println!(
                "bad cut    caught: {:#}",
                caught.context("a planted bad cut was not caught")?
            );
            drop(cluster);
        }
        _ = std::fs::remove_dir_all(self.out.join("restored"));
        _ = std::fs::remove_dir_all(&directory);
        (0..self.nodes).try_for_each(|node| {
            Ok(std::fs::remove_dir_all(self.out.join(format!("source/node{}", node + 1)))?)
        })
    }

    fn options(&self, kore: &Kore, dir: &str, nodes: usize) -> Options {
        let (partitions, dir) = (self.partitions, Some(self.out.join(dir)));
        Options {
            nodes,
            partitions,
            raft_groups: self.raft_groups,
            dir,
            shards: Some(2),
            ..Options::new(&kore.program)
        }
    }

    /// Runs `kore bench orders` again and again until it is over. Returns the number of updates.
    fn main_job(
        &self,
        kore: Kore,
        servers: String,
        is_over: watch::Receiver<bool>,
    ) -> impl Future<Output = Result<u64>> + use<> {
        let rate = format!("--rate={}", self.rate);
        let preload = format!("--preload={}", self.rate * 10);
        let duration = format!("--duration={}s", 5 * self.backups);
        async move {
            let mut updates = 0;
            while !*is_over.borrow() {
                let job =
                    ["bench", "orders", "--servers", &servers, "--clients=50", "--warm-up=1s"];
                let words = [&job[..], &[&rate, &preload, &duration, "--expect-faults"]].concat();
                let (_, report) = kore.try_run(&words).await?;
                ensure!(report["verified"] == true, "the main job was not verified: {report}");
                updates += figure(&report, "updates") as u64;
            }
            Ok(updates)
        }
    }

    /// Each location gets a full backup and then four incremental ones, in turn.
    async fn take_backups(
        &self,
        kore: &Kore,
        client: &Client,
        servers: &str,
        locations: [String; 2],
    ) -> Result<Vec<Taken>> {
        let (mut taken, mut last_bytes) = (Vec::new(), 0.0);
        for (number, location) in locations.into_iter().cycle().take(self.backups).enumerate() {
            let main_ends = wait::until("all partitions answer", || main_ends(client)).await?;
            let rate = format!("--rate={}", (last_bytes / BACKUP_SECONDS) as u64);
            let mut words = vec!["backup", "create", &location, "--servers", servers, &rate];
            words.push("--timeout=60s");
            let is_incremental = number / 2 % 5 > 0;
            words.extend(is_incremental.then_some("--incremental"));
            let began = Instant::now();
            let result = kore.run(&words).await?;
            ensure!(result["needs"][0].is_string() == is_incremental, "the wrong kind: {result}");
            eprintln!("took backup {} in {:.1?}", number + 1, began.elapsed());
            let [bytes, new, pause, failed] =
                ["bytes", "new_bytes", "pause_ms", "failed_cuts"].map(|it| figure(&result, it));
            last_bytes = bytes;
            let store = if location.starts_with("s3:") { "S3" } else { "directory" };
            let (bytes, new) = (bytes / 1e6, new / 1e6);
            let summary = format!(
                "{store}, {bytes:.0} MB ({new:.0} new), {failed} failed cuts, {pause:.0} ms pause"
            );
            let choice = result["name"].as_str().unwrap_or_default().into();
            taken.push(Taken { location, choice, summary, began, main_ends });
        }
        Ok(taken)
    }

    /// Restores each node by itself, as if on its own machine, and starts the cluster.
    async fn restore(
        &self,
        kore: &Kore,
        location: &str,
        name: &str,
        nodes: usize,
    ) -> Result<Cluster> {
        _ = std::fs::remove_dir_all(self.out.join("restored"));
        let mut options = self.options(kore, "restored", nodes);
        if REGROUPED_SIZES.contains(&nodes) {
            options.raft_groups = Some(self.partitions.min(2 * nodes as u32 + 1));
        }
        let mut cluster = Cluster::prepare(options)?;
        try_join_all((0..nodes).map(|node| kore.restore(location, name, &cluster, [node]))).await?;
        command::start(&mut cluster).map(|()| cluster)
    }
}

/// Checks a restored cluster, and returns how many of the journal's batches it has.
async fn check(cluster: &Cluster, journal: &Journal, backup: &Taken) -> Result<usize> {
    let client = connect(cluster).await?;
    let batches = journal.check(&client, backup.began).await?;
    let ends = main_ends(&client).await?;
    let is_whole = ends.iter().zip(&backup.main_ends).all(|(end, before)| end >= before);
    ensure!(is_whole, "it lacks events of the main job");
    Ok(batches)
}

async fn connect(cluster: &Cluster) -> Result<Client> {
    Ok(Client::builder().timeout(WAIT_TIMEOUT / 4).connect(cluster.addresses()).await?)
}

async fn main_ends(client: &Client) -> Result<Vec<Offset>> {
    let partitions = (0..client.map().catalog.partitions).map(StreamPartition);
    Ok(try_join_all(partitions.map(|it| client.end_offset(MAIN_STREAM, it))).await?)
}

/// Writes a backup with valid checksums whose first partition is from a later cut than the others,
/// as disk snapshots would be. Returns its name.
fn plant_bad_cut(store: &Path, older: &str, newer: &str) -> Result<&'static str> {
    const NAME: &str = "planted";
    let read = |name: &str| -> Result<(String, Value)> {
        let text = std::fs::read_to_string(store.join(name).join("manifest"))?;
        let (header, json) = text.split_once('\n').context("a manifest has a header")?;
        Ok((
            header.rsplit_once(' ').context("it has a hash")?.0.into(),
            serde_json::from_str(json)?,
        ))
    };
    let ((format, mut manifest), (_, later)) = (read(older)?, read(newer)?);
    manifest["partitions"][0] = later["partitions"][0].clone();
    manifest["name"] = NAME.into();
    let json = manifest.to_string();
    std::fs::create_dir(store.join(NAME))?;
    let text = format!("{format} {}\n{json}", blake3::hash(json.as_bytes()));
    std::fs::write(store.join(NAME).join("manifest"), text)?;
    Ok(NAME)
}

/// Harms one node at a time, and now and then all. Leaves every node running.
fn inject_faults(
    cluster: &mut Cluster,
    mut rng: StdRng,
    is_over: &watch::Receiver<bool>,
) -> Result<NodeFaults> {
    let mut faults = NodeFaults::default();
    let pause =
        |rng: &mut StdRng| std::thread::sleep(Duration::from_millis(rng.random_range(0..3000)));
    while !*is_over.borrow() {
        let node = rng.random_range(0..cluster.nodes());
        match rng.random_range(0..12) {
            0 => {
                faults.blackouts += 1;
                cluster.kill_all();
                (0..cluster.nodes()).try_for_each(|node| cluster.restart(node))?;
            }
            1..8 => {
                if rng.random_ratio(1, 4) {
                    faults.stops += 1;
                    cluster.stop(node);
                } else {
                    faults.kills += 1;
                    cluster.kill(node);
                }
                pause(&mut rng);
                cluster.restart(node)?;
            }
            _ => {
                faults.freezes += 1;
                cluster.freeze(node);
                pause(&mut rng);
                cluster.thaw(node);
            }
        }
        cluster.wait_ready()?;
        pause(&mut rng);
    }
    Ok(faults)
}
