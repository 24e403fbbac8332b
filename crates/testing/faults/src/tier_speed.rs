//! `kore-faults tier-speed`: how fast a replay from the tier is, what it costs the main job, and
//! whether the time to replace a node grows with the history. Run it on a quiet machine.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut, Bytes};
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use kore_client::{Client, Start};
use kore_local::{Cluster, Options};
use kore_model::{Append, Batch, Event, Offset, Retention, StreamPartition};
use kore_s3::{S3Server, StoreCondition};
use kore_wire::{ReadPosition, TierStatus};
use rand::RngCore;
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::backup::command::Kore;
use crate::backup::speed::print_latency;
use crate::wait;

const STREAM: &str = "history";
const PARTITIONS: u32 = 8;
const EVENT_BYTES: usize = 1000;
const BATCH_EVENTS: u64 = 256;
const WARM_UP: Duration = Duration::from_secs(10);
/// While the history is written. The measurements of speed have the default, of an hour.
const SHORT_LOCAL_AGE: &str = "--tier-after=8s";
/// Likewise. A new node replays whatever its peers' logs still hold, so each history must be far
/// larger than those, or its time would measure how full they are.
const SMALL_LOG: &str = "--log-size=64MiB";

/// Measure a replay from the tier, the main job beside it, and the time to replace a node
#[derive(clap::Args)]
pub struct Args {
    /// The most history. A node is also replaced at a quarter and at a sixteenth of it
    #[arg(long, default_value = "16GB")]
    size: ByteSize,
    /// Updates a second of the main job
    #[arg(long, default_value_t = 50_000)]
    rate: u64,
    /// How long to measure the main job, with a replay and without
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[arg(long, default_value_t = 512)]
    partitions: u32,
    /// What the S3 server adds to each request. AWS takes about this long
    #[arg(long, default_value = "20ms", value_parser = humantime::parse_duration)]
    store_delay: Duration,
    /// Where the S3 server keeps its objects. That should not be on the nodes' disk
    #[arg(long, default_value = "/dev/shm")]
    store_dir: PathBuf,
    /// For comparison: keep the history on the nodes' disks, and only replace nodes
    #[arg(long)]
    without_tier: bool,
    /// For the cluster, which is deleted afterwards
    #[arg(long, default_value = "target/tier-speed")]
    out: PathBuf,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let kore = Kore::new(&self.out)?;
        let s3 = S3Server::start_in(&self.store_dir)?;
        s3.set_condition(StoreCondition::Slow(self.store_delay));
        let flags = [format!("--tier={}", s3.url("tier")), SHORT_LOCAL_AGE.into()];
        let mut cluster = Cluster::start(Options {
            partitions: self.partitions,
            dir: Some(self.out.join("cluster")),
            flags: flags
                .into_iter()
                .filter(|_| !self.without_tier)
                .chain([SMALL_LOG.into()])
                .collect(),
            env: s3.variables().into(),
            timeout: Duration::from_secs(3600),
            ..Options::new(&kore.program)
        })?;
        let client = Client::builder().timeout(wait::WAIT_TIMEOUT);
        let client = client.connect(cluster.addresses()).await?;
        client.create_stream(STREAM, Some(PARTITIONS), Retention::FOR_EVER).await?;

        let mut batches = 0;
        for size in [16, 4, 1].map(|divisor| self.size.0 / divisor) {
            let end = size / (EVENT_BYTES as u64 * BATCH_EVENTS);
            write(&client, std::mem::replace(&mut batches, end)..end).await?;
            wait::until("the history is only in the tier", || async {
                let local = local_bytes(&cluster)?;
                let pending = total(&client, |it| it.pending_bytes).await?;
                ensure!(self.without_tier || local + pending == 0, "{local} and {pending} bytes");
                Ok(())
            })
            .await?;
            let seconds = replace_node(&mut cluster, &client).await?.as_secs_f64();
            println!("replace       {seconds:.1} s, with {:.1} GB of history", size as f64 / 1e9);
        }
        if !self.without_tier {
            cluster.options_mut().flags.retain(|flag| flag != SHORT_LOCAL_AGE && flag != SMALL_LOG);
            cluster.kill_all();
            crate::backup::command::start(&mut cluster)?;
            self.measure_replays(&kore, &cluster, &client).await?;
        }
        drop(cluster);
        Ok(std::fs::remove_dir_all(&self.out)?)
    }

    async fn measure_replays(&self, kore: &Kore, cluster: &Cluster, client: &Client) -> Result<()> {
        for (what, partitions) in [("one partition", 1), ("replay", PARTITIONS)] {
            let (bytes, began) = (AtomicU64::new(0), Instant::now());
            replay(client, partitions, &bytes).await?;
            print_speed(what, bytes.into_inner(), began.elapsed());
        }
        let servers = format!("--servers={}", cluster.addresses().join(","));
        let (rate, duration) =
            (format!("--rate={}", self.rate), format!("--duration={:?}", self.duration));
        let warm_up = format!("--warm-up={WARM_UP:?}");
        let job = ["bench", "orders", &servers, &rate, &duration, &warm_up, "--preload=0"];
        print_latency("no replay", &kore.try_run(&job).await?.1);

        let read_before = total(client, |it| it.read_bytes).await?;
        let (bytes, began) = (AtomicU64::new(0), Instant::now());
        let replay_without_end = async {
            loop {
                replay(client, PARTITIONS, &bytes).await?;
            }
        };
        let report = tokio::select! {
            report = kore.try_run(&job) => report?.1,
            failed = replay_without_end => return failed,
        };
        let (bytes, took) = (bytes.into_inner(), began.elapsed());
        print_latency("with a replay", &report);
        print_speed("  the replay", bytes, took);
        let read = total(client, |it| it.read_bytes).await? - read_before;
        ensure!(read >= bytes, "only {read} of those {bytes} bytes came from the tier");
        Ok(())
    }
}

/// Each event begins with its batch's number and its place in that. The rest is random.
async fn write(client: &Client, batches: std::ops::Range<u64>) -> Result<()> {
    let mut random = vec![0; EVENT_BYTES - 16];
    rand::rng().fill_bytes(&mut random);
    let commit = |number: u64| {
        let append = |place| {
            let mut value = Vec::with_capacity(EVENT_BYTES);
            [number, place].into_iter().for_each(|it| value.put_u64(it));
            value.put_slice(&random);
            let event = Event { value: Some(Bytes::from(value)), ..Event::default() };
            let partition = Some(StreamPartition(number as u32 % PARTITIONS));
            Append { stream: STREAM.into(), partition, event }
        };
        client.commit(Batch { events: (0..BATCH_EVENTS).map(append).collect(), ..Batch::new() })
    };
    let mut commits = stream::iter(batches).map(commit).buffer_unordered(2 * PARTITIONS as usize);
    while commits.try_next().await?.is_some() {}
    Ok(())
}

/// One consumer reads the first `partitions` to their ends, and checks every event.
async fn replay(client: &Client, partitions: u32, bytes: &AtomicU64) -> Result<()> {
    let (partitions, mut left) = ((0..partitions).map(StreamPartition), 0);
    for partition in partitions.clone() {
        left += client.end_offset(STREAM, partition).await?.0;
    }
    let from =
        partitions.map(|partition| ReadPosition { partition, start: Start::Offset(Offset(0)) });
    let mut pages = client.tail_pages(STREAM, from.collect()).await?;
    while left > 0 {
        let page = pages.try_next().await?.context("the tail ended")?;
        let mut records = page.records();
        while let Some(record) = records.next_ref().transpose()? {
            let mut value =
                record.value.filter(|it| it.len() == EVENT_BYTES).context("a wrong size")?;
            let found = (value.get_u64() as u32 % PARTITIONS, value.get_u64());
            ensure!(found == (page.partition.0, record.offset.0 % BATCH_EVENTS), "a wrong event");
            left -= 1;
        }
        bytes.fetch_add(page.batches.len() as u64, Relaxed);
    }
    Ok(())
}

/// The time from the start of a node with an empty disk until it is `ready`, which means that it has
/// all that it needs, and votes.
async fn replace_node(cluster: &mut Cluster, client: &Client) -> Result<Duration> {
    let is_healthy = || async {
        let health = client.status().await.health();
        ensure!(health.can_stop_any_node(), "{health:?}");
        Ok(())
    };
    wait::until("any node can be stopped", is_healthy).await?;
    cluster.wipe(2)?;
    sleep(Duration::from_secs(1)).await;
    let began = Instant::now();
    cluster.restart(2)?;
    block_in_place(|| cluster.wait_ready())?;
    let took = began.elapsed();
    wait::until("any node can be stopped", is_healthy).await.map(|()| took)
}

async fn total(client: &Client, of: fn(&TierStatus) -> u64) -> Result<u64> {
    let statuses = client.status().await.members.into_iter().map(|member| member.status.ok());
    let statuses: Vec<_> = statuses.collect::<Option<_>>().context("a node does not answer")?;
    Ok(statuses.iter().filter_map(|status| status.tier.as_ref()).map(of).sum())
}

/// The size of all nodes' event segments.
fn local_bytes(cluster: &Cluster) -> Result<u64> {
    let mut bytes = 0;
    for node in 0..cluster.nodes() {
        for file in std::fs::read_dir(cluster.data_dir(node).join("events"))?.flatten() {
            let is_segment =
                file.path().extension().is_some_and(|it| it == "open" || it == "closed");
            bytes += file.metadata().ok().filter(|_| is_segment).map_or(0, |it| it.len());
        }
    }
    Ok(bytes)
}

fn print_speed(what: &str, bytes: u64, took: Duration) {
    let (bytes, seconds) = (bytes as f64, took.as_secs_f64());
    println!(
        "{what:<13} {:.2} GB in {seconds:.1} s, {:.0} MB/s",
        bytes / 1e9,
        bytes / 1e6 / seconds
    );
}
