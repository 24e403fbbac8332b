//! `kore-faults ledger`: the client's ledger example, with its processes and the nodes killed and
//! paused at random. Its balances must come out exact.

mod books;
mod keeper;

use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::{Result, ensure};
use kore_client::Client;
use kore_local::{Cluster, Options};
use kore_model::Retention;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::watch;

use self::keeper::Keepers;
use crate::wait::{self, WAIT_TIMEOUT};

const GROUP: &str = "ledger";
const PAYMENTS: &str = "payments";
const POSTINGS: &str = "postings";
const BALANCES: &str = "balances";

/// Kill and pause the ledger example and its cluster, and check every balance
#[derive(clap::Args)]
pub struct Args {
    /// The faults go on past this until a member that was paused and replaced has been fenced
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Draws the faults
    #[arg(long)]
    seed: Option<u64>,
    /// Payments a second
    #[arg(long, default_value_t = 1000)]
    rate: u32,
    /// For the logs of the nodes and the ledger
    #[arg(long, default_value = "target/ledger")]
    out: PathBuf,
}

#[derive(Default)]
struct NodeFaults {
    kills: u32,
    pauses: u32,
    /// Of the kills, those of every node at once.
    blackouts: u32,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let seed = self.seed.unwrap_or_else(|| rand::random_range(0..1_000_000));
        eprintln!("Seed {seed}. The logs go to {}.", self.out.display());
        let (program, dir) = (env::current_exe()?, self.out.join("cluster"));
        _ = fs::remove_dir_all(&dir);
        let options = Options::new(program.with_file_name("kore"));
        let options = Options { partitions: 12, shards: Some(1), dir: Some(dir), ..options };
        let mut cluster = Cluster::start(options)?;
        let client = Client::connect(cluster.addresses()).await?;
        client.create_table(BALANCES).await?;
        for stream in [PAYMENTS, POSTINGS] {
            client.create_stream(stream, None, Retention::default()).await?;
        }
        let ledger = program.with_file_name("examples/ledger");
        let log = cluster.dir().join("ledger.log");
        let mut keepers = Keepers::start(&client, ledger, &cluster.addresses(), log)?;

        let (began, (end, is_over)) = (Instant::now(), watch::channel(false));
        let payer = tokio::spawn(books::pay(client.clone(), self.rate, is_over.clone()));
        let nodes = tokio::task::spawn_blocking(move || {
            let inject_faults =
                inject_node_faults(&mut cluster, StdRng::seed_from_u64(seed), &is_over);
            (cluster, inject_faults)
        });
        let mut rng = StdRng::seed_from_u64(!seed);
        while began.elapsed() < self.duration || keepers.tally.fenced_on_waking == 0 {
            ensure!(began.elapsed() < self.duration + WAIT_TIMEOUT, "no member woke to be fenced");
            keepers.inject_faults(&mut rng).await?;
        }
        end.send_replace(true);
        let (mut cluster, inject_faults) = nodes.await?;
        let (NodeFaults { kills, pauses, blackouts }, paid) = (inject_faults?, payer.await?);

        let caught_up = wait::until("the ledger has no lag", || async {
            let lag = client.describe_group(GROUP).await?.lag();
            ensure!(lag == Some(0), "it is {lag:?}");
            Ok(())
        });
        keepers.attend(caught_up).await??;
        println!("faults     for {} s, with seed {seed}", began.elapsed().as_secs());
        println!("nodes      {kills} kills ({blackouts} of all at once), {pauses} pauses");
        println!("{}", keepers.tally);
        keepers.attend(books::audit(&client, paid)).await??;
        Ok(cluster.check()?)
    }
}

/// Leaves every node running.
fn inject_node_faults(
    cluster: &mut Cluster,
    mut rng: StdRng,
    is_over: &watch::Receiver<bool>,
) -> Result<NodeFaults> {
    let mut inject_faults = NodeFaults::default();
    let pause = |rng: &mut StdRng| std::thread::sleep(span(rng, 4000));
    loop {
        pause(&mut rng);
        cluster.check()?;
        if is_over.has_changed().unwrap_or(true) {
            return Ok(inject_faults);
        }
        let node = rng.random_range(0..cluster.nodes());
        match rng.random_range(0..10) {
            0 => {
                (inject_faults.kills, inject_faults.blackouts) =
                    (inject_faults.kills + 1, inject_faults.blackouts + 1);
                cluster.kill_all();
                (0..cluster.nodes()).try_for_each(|node| cluster.restart(node))?;
            }
            1..6 => {
                inject_faults.kills += 1;
                cluster.kill(node);
                pause(&mut rng);
                cluster.restart(node)?;
            }
            _ => {
                inject_faults.pauses += 1;
                cluster.freeze(node);
                pause(&mut rng);
                cluster.thaw(node);
            }
        }
    }
}

fn span(rng: &mut StdRng, most_ms: u64) -> Duration {
    Duration::from_millis(rng.random_range(0..most_ms))
}
