//! `kore bench transfers`: the traffic that order updates lack.
//!
//! Clients move money between accounts, each as fast as it is answered. With few accounts they
//! race for them. Other flags make it mostly reads, its values or batches large, or its
//! pipelines deep.
//!
//! See `journal/other-traffic.md`.

mod books;
mod client_loop;
mod summary;

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use humantime::parse_duration;
use kore_client::{Client, ReadPosition, Start};
use kore_model::{Instant, Offset, Retention, StreamPartition, limits};
use serde::Serialize;

use self::books::Books;
use self::client_loop::ClientLoop;
use self::summary::Score;
pub use self::summary::Summary;
use crate::Error;
use crate::job::STREAM;
use crate::load::{Clock, Executor, audit, setup};
use crate::node_flags::{NodeFlags, between, size_between};
use crate::plan::cores;
use crate::run::{Meter, Testbed};
use crate::seeds::Seeds;

/// Accounts that are being opened, or read back.
const AT_ONCE: usize = 256;
const AUDIT_PERIOD: Duration = Duration::from_millis(250);
/// For the next event, when they are read back.
const EVENT_TIMEOUT: Duration = Duration::from_secs(30);

/// Move money between accounts from many clients at once, and verify that none is made or lost
#[derive(Clone, Debug, clap::Args)]
#[command(after_help = "Examples:
  kore bench transfers --local 3 --accounts 16
  kore bench transfers --local 3 --accounts 100000 --swap --read-percent 95")]
pub struct Transfers {
    /// Start a cluster of this many nodes, and delete it afterwards
    #[arg(long, value_name = "NODES", value_parser = between(1, 100))]
    local: usize,
    /// How long to measure
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    duration: Duration,
    /// How long to run before measuring
    #[arg(long, default_value = "2s", value_parser = parse_duration)]
    warm_up: Duration,
    #[command(flatten)]
    mix: Mix,
    #[command(flatten)]
    nodes: NodeFlags,
}

#[derive(Clone, Copy, Debug, Serialize, clap::Args)]
struct Mix {
    /// Separate clients, each with its own connections
    #[arg(long, default_value_t = 256, value_parser = between(1, 100_000))]
    clients: usize,
    /// How many transfers or reads each client has in flight
    #[arg(long, default_value_t = 1, value_parser = between(1, 10_000))]
    depth: usize,
    /// The fewer there are, the more the clients race
    #[arg(long, default_value_t = 16, value_parser = between(2, 100_000_000))]
    accounts: usize,
    /// Accounts in each transfer: one pays all the others
    #[arg(long, default_value_t = 2, value_parser = between(2, 2000))]
    legs: usize,
    /// Get each balance and compare-and-set it, rather than add to it
    #[arg(long)]
    swap: bool,
    /// Take from the payer by an escrow add, which does not wait for other adds
    #[arg(long, conflicts_with = "swap")]
    escrow: bool,
    /// What each account starts with. A transfer moves up to 99 for each payee
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(i64).range(0..1 << 32))]
    balance: i64,
    /// Pad each balance to this size
    #[arg(long, default_value_t = 0, requires = "swap")]
    #[arg(value_name = "SIZE", value_parser = size_between(0, limits::VALUE_BYTES as u64))]
    value_bytes: usize,
    /// How many of a hundred operations only get a balance
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(0..=100))]
    read_percent: u32,
}

impl Transfers {
    /// Cleans up after itself, on Ctrl-C too.
    pub async fn run(self) -> Result<Summary, Error> {
        tokio::select! {
            biased;
            _ = tokio::signal::ctrl_c() => Err(Error::Interrupted),
            summary = self.measure() => summary,
        }
    }

    async fn measure(self) -> Result<Summary, Error> {
        let mix = Mix { legs: self.mix.legs.min(self.mix.accounts), ..self.mix };
        let testbed = Testbed::start(&self.nodes.local(self.local), 0, None)?;
        let seeds = testbed.seeds().await?;
        let client = &seeds.connect().await.map_err(Error::cannot("reach the cluster"))?;
        let books = Arc::new(Books::new(mix.accounts, mix.balance, mix.value_bytes));
        setup::create_table(client).await?;
        open(client, &books).await.map_err(Error::cannot("open the accounts"))?;

        let executors =
            (0..cores().div_ceil(4)).map(|_| Executor::open("teller", Duration::ZERO, &[]));
        let executors = executors.collect::<Result<Vec<_>, _>>()?;
        let measured = Instant(0) + self.warm_up..Instant(0) + self.warm_up + self.duration;
        let clock = Clock::start();
        let client_loops = executors.iter().cycle().take(mix.clients).map(|executor| {
            let client_loop = |_| ClientLoop::new(mix, books.clone(), clock, measured.clone());
            executor.start(share_a_client((0..mix.depth).map(client_loop).collect(), seeds.clone()))
        });
        let client_loops = try_join_all(client_loops.collect::<Vec<_>>());

        let mut meter = Meter::new(client.clone());
        clock.sleep_until(measured.start).await;
        let first = meter.read().await;
        while clock.now() < measured.end {
            check_total(client, &books).await;
            clock.sleep_until(measured.end.min(clock.now() + AUDIT_PERIOD)).await;
        }
        let usage = first.zip(meter.read().await);
        let scores = client_loops.await.map_err(Error::cannot("connect a client"))?;
        let scores: Vec<Score> = scores.into_iter().flatten().collect();
        testbed.cluster.lock().check()?;
        close(client, &books).await.map_err(Error::cannot("read the accounts back"))?;
        Ok(Summary::new(mix, self.duration, &scores, usage, books.findings()))
    }
}

async fn share_a_client(
    client_loops: Vec<ClientLoop>,
    seeds: Seeds,
) -> Result<Vec<Score>, kore_client::Error> {
    let client = audit::retrying(|| seeds.connect()).await?;
    let work = client_loops.into_iter().map(|client_loop| client_loop.work(&client));
    Ok(work.collect::<FuturesUnordered<_>>().collect().await)
}

async fn open(client: &Client, books: &Books) -> Result<(), kore_client::Error> {
    client.create_stream(STREAM, None, Retention::default()).await?;
    let put = |account| {
        let value = books.value(account, books.opening_balance);
        audit::retrying(move || client.put(Books::key(account), value.clone()))
    };
    stream::iter(books.accounts())
        .map(put)
        .buffer_unordered(AT_ONCE)
        .try_for_each(async |_| Ok(()))
        .await
}

/// Reads all the accounts at one instant, if one batch can. That locks them, as a transfer does.
async fn check_total(client: &Client, books: &Books) {
    if books.fit_one_batch()
        && let Ok(rows) = client.get_many(books.accounts().map(Books::key)).await
    {
        books.snapshot(&rows);
    }
}

/// Once every transfer is settled, reads back every account and every event.
async fn close(client: &Client, books: &Books) -> Result<(), kore_client::Error> {
    let check = async |account| {
        let row = audit::retrying(|| client.get(Books::key(account))).await?;
        books.closing(account, row.as_ref());
        Ok::<_, kore_client::Error>(())
    };
    stream::iter(books.accounts()).map(Ok).try_for_each_concurrent(AT_ONCE, check).await?;

    let ends = audit::end_offsets(client).await?;
    let start = Start::Offset(Offset(0));
    let from =
        (0..ends.len() as u32).map(|it| ReadPosition { partition: StreamPartition(it), start });
    let mut tail = client.tail_from(STREAM, from.collect()).await?;
    for _ in 0..ends.iter().map(|end| end.0).sum::<u64>() {
        let Ok(Some(delivery)) = tokio::time::timeout(EVENT_TIMEOUT, tail.next()).await else {
            break;
        };
        books.delivered(&delivery?);
    }
    books.close();
    Ok(())
}
