//! A second fault test, written from the documents alone. It shares no workload, fault or checking
//! code with `kore-faults` and `kore-check`, so a blind spot of theirs need not be one of its own.
//! See `journal/runs/audit-of-promises.md`.

mod check;
mod cluster;
mod faults;
mod history;
mod kafka;
mod load;
mod plant;
mod raw;
mod readback;
mod recorder;
mod report;
mod side;

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{env, fs, process};

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use kore_client::{Client, ClientBuilder};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use crate::cluster::{Cluster, KAFKA_PORT, PORT, SPARE, shell};
use crate::faults::{Fault, Stage, await_health};
use crate::load::Running;

/// Set once this process has namespaces of its own.
const IS_INSIDE: &str = "KORE_AUDIT_IS_INSIDE";

#[derive(Parser)]
enum Command {
    /// Run five nodes under load and faults, and check the history
    Run(Run),
    /// Load and check an empty cluster whose faults come from elsewhere, and end before this does
    Record {
        #[arg(long, value_delimiter = ',')]
        servers: Vec<String>,
        #[command(flatten)]
        common: Common,
    },
    /// Check a saved history again
    Check { history: PathBuf },
    /// Plant errors in a saved history, to see the checker catch each
    Plant { history: PathBuf },
}

#[derive(clap::Args)]
struct Common {
    #[arg(long, default_value = "5m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Concurrent writers. There are a quarter as many readers
    #[arg(long, default_value_t = 64)]
    writers: usize,
    /// Where the history and the nodes' logs go
    #[arg(long, default_value = "target/audit")]
    out: PathBuf,
}

#[derive(clap::Args)]
struct Run {
    #[command(flatten)]
    common: Common,
    /// The `kore` binary [default: the one beside this]
    #[arg(long)]
    kore: Option<PathBuf>,
    /// Picks the order and the lengths of the faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, value_delimiter = ',')]
    only: Vec<Fault>,
    /// Use TLS and users, and add an intruder
    #[arg(long)]
    secured: bool,
    /// Make every kill a power cut, and leave out the faults that copy or empty a disk
    #[arg(long)]
    power_cuts: bool,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let read = |path| anyhow::Ok(postcard::from_bytes(&fs::read(path)?)?);
    match Command::parse() {
        Command::Run(run) if env::var_os(IS_INSIDE).is_some() => run.run().await,
        Command::Run(_) => {
            let mut unshare = process::Command::new("unshare");
            unshare.args(["--map-root-user", "--net", "--mount"]).arg(env::current_exe()?);
            Err(unshare.args(env::args_os().skip(1)).env(IS_INSIDE, "1").exec().into())
        }
        Command::Record { servers, common } => {
            let builder = Client::builder();
            let running = load::start(&builder, &servers, &servers, common.writers).await?;
            sleep(common.duration).await;
            await_health(running.load.client()).await?;
            conclude(running, &common.out).await
        }
        Command::Check { history } => report::report(&read(history)?),
        Command::Plant { history } => plant::plant_all(&read(history)?),
    }
}

impl Run {
    async fn run(self) -> Result<()> {
        let dir = self.common.out.join(format!("{}-{}", self.seed, process::id()));
        fs::create_dir_all(&dir)?;
        println!("the history and the logs go to {}", dir.display());
        let kore = self.kore.clone().unwrap_or(env::current_exe()?.with_file_name("kore"));
        let mut cluster = Cluster::new(&kore, &dir, self.secured)?;
        if self.power_cuts {
            cluster.lose_unsynced_writes()?;
        }
        cluster.found()?;
        let (admin, running) = self.start_load(&cluster).await?;

        let random = StdRng::seed_from_u64(self.seed);
        let mut stage = Stage { cluster: &mut cluster, admin: &admin, load: &running.load, random };
        let all = if self.only.is_empty() { Fault::value_variants() } else { &self.only };
        let (began, mut round, mut played) = (Instant::now(), Vec::new(), Ok(()));
        while played.is_ok() && began.elapsed() < self.common.duration {
            if round.is_empty() {
                round = all.to_vec();
                round.retain(|it| !(self.power_cuts && it.swaps_a_disk()));
                round.shuffle(&mut stage.random);
            }
            played = stage.play(round.remove(0)).await;
        }
        // A cluster that is stuck may have broken other promises too.
        let played = played.inspect_err(|error| println!("{error:#}"));
        conclude(running, &dir).await.and(played)?;
        let panics = shell(&format!("grep -A1 panicked {dir:?}/host*.log || true"))?;
        ensure!(panics.is_empty(), "a node panicked: {panics}");
        let disks = Vec::from_iter((0..=SPARE).map(|host| cluster.disk(host)));
        drop(cluster);
        disks.iter().for_each(|disk| _ = fs::remove_dir_all(disk));
        Ok(())
    }

    async fn start_load(&self, cluster: &Cluster) -> Result<(Client, Running)> {
        let (certs, seeds) = (cluster.dir.join("certs"), cluster.seeds());
        let log_in = |user: &str| -> Result<ClientBuilder> {
            let file = |name: &str| cluster.is_secured.then(|| certs.join(name));
            let builder = Client::builder().timeout(Duration::from_secs(30));
            Ok(builder.with_files(file("ca.crt"), file(&format!("{user}.token")))?)
        };
        let began = Instant::now();
        let admin = loop {
            match log_in("root")?.connect(&seeds).await {
                Err(_) if began.elapsed().as_secs() < 60 => sleep(Duration::from_millis(200)).await,
                connected => break connected?.with_timeout(Duration::from_secs(3)),
            }
        };
        await_health(&admin).await?;
        let users = [
            ("gateway", "'admin:table:audit' --grant 'admin:stream:audit-*' --grant read:cluster"),
            ("intruder", "write:stream:audit-events"),
        ];
        for (user, grants) in users.into_iter().filter(|_| cluster.is_secured) {
            let token = cluster.command(&format!("user create {user} --grant {grants}"))?;
            fs::write(certs.join(format!("{user}.token")), token)?;
        }
        // Neither the raw client nor the Kafka producer has TLS.
        let raw = if cluster.is_secured { Vec::new() } else { Cluster::all_addresses(PORT) };
        let mut running =
            load::start(&log_in("gateway")?, &seeds, &raw, self.common.writers).await?;
        if cluster.is_secured {
            let intruder = log_in("intruder")?.connect(&seeds).await?;
            running.intrude(intruder.with_timeout(Duration::from_secs(2)));
        } else {
            running.add_kafka_producer(Cluster::all_addresses(KAFKA_PORT)).await?;
        }
        admin.describe().await?;
        Ok((admin, running))
    }
}

async fn conclude(running: Running, dir: &Path) -> Result<()> {
    let history = readback::read_back(&*running.finish().await).await?;
    fs::create_dir_all(dir)?;
    fs::write(dir.join("history"), postcard::to_stdvec(&history)?)?;
    report::report(&history)
}
