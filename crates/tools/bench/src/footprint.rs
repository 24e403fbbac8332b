//! `kore bench footprint`: what a table costs one node, in memory and in time to restart.

use std::fmt::{self, Display};
use std::time::{Duration, Instant};

use clap::value_parser;
use kore_client::Client;
use serde::Serialize;

use crate::Error;
use crate::job::{GroupLayout, LASTING_BYTES, lasting_key};
use crate::load::{audit, setup};
use crate::node_flags::NodeFlags;
use crate::run::Testbed;
use crate::verify::{Findings, Verdict, Verifier};
use kore_progress::Progress;

/// A node gives back what is free within four seconds of falling quiet.
const QUIET: Duration = Duration::from_secs(5);

/// Fill one node's table, and measure its memory for each key and its time to restart
#[derive(Clone, Debug, clap::Args)]
#[command(after_help = "Example:\n  kore bench footprint --keys 10000000")]
pub struct Footprint {
    /// Records of 667 bytes, key and value together
    #[arg(long, default_value_t = 10_000_000, value_parser = value_parser!(u64).range(2..))]
    keys: u64,
    /// Then put every record this many times more, restarting after each, to age the node
    #[arg(long, default_value_t = 0)]
    rewrites: u32,
    #[command(flatten)]
    nodes: NodeFlags,
}

/// The report of `kore bench footprint`.
#[derive(Clone, Debug, Serialize)]
pub struct Costs {
    keys: u64,
    empty_rss_mb: u64,
    full_rss_mb: u64,
    /// All that the node grew by, its caches and buffers included, less keys and values.
    bytes_per_key: i64,
    /// The same for the second half of the keys alone, by which time the caches are full.
    marginal_bytes_per_key: i64,
    /// After the first filling, and after each rewrite.
    restarts: Vec<Restart>,
    pub verdict: Verdict,
    #[serde(flatten)]
    findings: Findings,
}

#[derive(Clone, Copy, Debug, Serialize)]
struct Restart {
    disk_mb: u64,
    /// From kill -9 until every partition has a leader, and a get has been answered.
    restart_s: f64,
    rss_mb: u64,
}

struct Subject {
    testbed: Testbed,
    client: Client,
    progress: Progress,
}

impl Footprint {
    /// Cleans up after itself, on Ctrl-C too.
    pub async fn run(self) -> Result<Costs, Error> {
        tokio::select! {
            biased;
            _ = tokio::signal::ctrl_c() => Err(Error::Interrupted),
            costs = self.measure() => costs,
        }
    }

    async fn measure(self) -> Result<Costs, Error> {
        let (keys, half) = (self.keys, self.keys / 2);
        let node = Subject::start(self.nodes).await?;
        let empty = node.rss().await?;
        setup::preload(&node.client, 0..half, &node.progress).await?;
        let half_full = node.rss().await?;
        setup::preload(&node.client, half..keys, &node.progress).await?;
        let full = node.rss().await?;

        let mut restarts = vec![node.restart().await?];
        for _ in 0..self.rewrites {
            setup::preload(&node.client, 0..keys, &node.progress).await?;
            restarts.push(node.restart().await?);
        }
        let verifier = Verifier::new(&[], GroupLayout::new(0, None, 1), false);
        audit::preloaded(&verifier, &node.client, keys).await;
        let beyond =
            |from: u64, keys: u64| (full.saturating_sub(from) / keys) as i64 - LASTING_BYTES as i64;
        Ok(Costs {
            keys,
            empty_rss_mb: empty >> 20,
            full_rss_mb: full >> 20,
            bytes_per_key: beyond(empty, keys),
            marginal_bytes_per_key: beyond(half_full, keys - half),
            restarts,
            verdict: verifier.findings().verdict(),
            findings: verifier.findings(),
        })
    }
}

impl Subject {
    async fn start(flags: NodeFlags) -> Result<Self, Error> {
        let testbed = Testbed::start(&flags.local(1), 0, None)?;
        let seeds = testbed.seeds().await?;
        let client = seeds.connect().await.map_err(Error::cannot("reach the node"))?;
        setup::create_table(&client).await?;
        Ok(Self { testbed, client, progress: Progress::new() })
    }

    /// Once the node is at rest.
    async fn rss(&self) -> Result<u64, Error> {
        self.testbed.settle(&self.progress).await;
        tokio::time::sleep(QUIET).await;
        let address = self.testbed.cluster.lock().address(0).to_owned();
        let status = self.client.node_status(&address).await;
        Ok(status.map_err(Error::cannot("ask the node for its memory"))?.memory.used)
    }

    async fn restart(&self) -> Result<Restart, Error> {
        self.testbed.settle(&self.progress).await;
        let (disk_mb, killed) = (self.testbed.disk_used() >> 20, Instant::now());
        self.testbed.cluster.lock().restart(0)?;
        self.testbed.cluster.lock().wait_ready()?;
        let get = audit::retrying(|| self.client.get(lasting_key(0))).await;
        get.map_err(Error::cannot("read after the restart"))?;
        let restart_s = killed.elapsed().as_millis() as f64 / 1000.0;
        Ok(Restart { disk_mb, restart_s, rss_mb: self.rss().await? >> 20 })
    }
}

impl Display for Costs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { keys, empty_rss_mb, full_rss_mb, bytes_per_key, .. } = self;
        let marginal = self.marginal_bytes_per_key;
        writeln!(f, "memory      {empty_rss_mb} MB empty, {full_rss_mb} MB with {keys} keys")?;
        writeln!(
            f,
            "per key     {bytes_per_key} B beyond key and value; {marginal} B for the second half"
        )?;
        for Restart { disk_mb, restart_s, rss_mb } in &self.restarts {
            writeln!(
                f,
                "restart     {restart_s} s, from {disk_mb} MB on disk to {rss_mb} MB of memory"
            )?;
        }
        self.findings.fmt(f)
    }
}
