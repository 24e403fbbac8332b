//! `kore-faults compaction`: a compacted stream, and one whose oldest events are deleted on
//! request, while nodes are killed, paused and wiped.
//!
//! Every batch is retried until it is acknowledged, so the whole of both logs is known. Replays
//! during the faults must have only events of that log, and the latest event of each key that has a
//! value. At the end each replica must hold exactly what is due, and nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::try_join_all;
use kore_client::{Client, Fetch, Page, Start};
use kore_local::{Cluster, Options};
use kore_model::{
    Batch, Compaction, Event, Invalid, NodeId, NotAttempted, Offset, RequestId, Retention,
    StreamInfo, StreamPartition, start_offsets,
};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use crate::wait;

const COMPACTED: &str = "latest";
const TRIMMED: &str = "trimmed";
const PARTITION: StreamPartition = StreamPartition(0);
const NODES: u32 = 3;
const WRITERS: u64 = 8;
const KEYS: u32 = 2000;
/// A node is often down for longer than a tombstone lasts, and than the others keep their logs.
const COMPACTION: Compaction = Compaction {
    tombstone_age: Duration::from_millis(500),
    min_lag: Duration::ZERO,
    max_lag: Duration::from_millis(500),
};
const DOWN_MS_MAX: u64 = 6000;
const LOG_SIZE: &str = "--log-size=1MiB";

/// Kill, pause and wipe nodes under a compacted stream, and check what each replica replays
#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Draws the faults and the load
    #[arg(long)]
    seed: Option<u64>,
    /// For the nodes' directories and logs
    #[arg(long, default_value = "target/compaction")]
    out: PathBuf,
}

/// Events by offset.
type Log = BTreeMap<Offset, Event>;

struct Test {
    client: Client,
    ends: Instant,
    compacted: Mutex<Log>,
    trimmed: Mutex<Log>,
}

/// What one replica gave during the faults, from its start to at least `end`.
struct Replay {
    /// Where its own events began. It would read any earlier offset from a peer.
    oldest: Offset,
    end: Offset,
    events: Log,
}

/// A replica is down, is behind, or has a hole.
#[derive(Debug, derive_more::Display)]
#[display("the replica cannot give all its events now")]
struct Refusal;

impl Args {
    pub async fn run(self) -> Result<()> {
        let seed = self.seed.unwrap_or_else(|| rand::random_range(0..1_000_000));
        eprintln!("Seed {seed}. The logs go to {}.", self.out.display());
        _ = fs::remove_dir_all(&self.out);
        let options = Options::new(env::current_exe()?.with_file_name("kore"));
        let (dir, flags) = (Some(self.out), vec![LOG_SIZE.into()]);
        let mut cluster =
            Cluster::start(Options { partitions: 2, shards: Some(1), dir, flags, ..options })?;
        let client = Client::connect(cluster.addresses()).await?;
        let retention = Retention { compaction: Some(COMPACTION), ..Retention::FOR_EVER };
        client.create_stream(COMPACTED, Some(1), retention).await?;
        client.create_stream(TRIMMED, Some(1), Retention::FOR_EVER).await?;
        // This needs the control group, so it comes before the faults.
        let to_trim = client.stream(&TRIMMED.into()).await?;

        let ends = Instant::now() + self.duration;
        let test = Test { client, ends, compacted: Mutex::default(), trimmed: Mutex::default() };
        let faults = tokio::task::spawn_blocking(move || {
            inject_faults(&mut cluster, StdRng::seed_from_u64(seed), ends).map(|it| (cluster, it))
        });
        let writers = try_join_all((1..=WRITERS).map(|nth| test.write(seed * WRITERS + nth)));
        let (_, start, replays) =
            tokio::try_join!(writers, test.trim(to_trim), test.replay_often())?;
        let (mut cluster, faults) = faults.await??;

        let (compacted, mut trimmed) = (test.compacted.lock().clone(), test.trimmed.lock().clone());
        replays.iter().try_for_each(|replay| replay.check(&compacted))?;
        let (live, retained) = (live_events(&compacted), trimmed.split_off(&start));
        for node in test.nodes().await? {
            for (stream, due) in [(COMPACTED, &live), (TRIMMED, &retained)] {
                wait::until(&format!("node {node} has just what is due of {stream}"), || async {
                    let Replay { oldest, events, .. } = test.replay(node, stream).await?;
                    check_kept(oldest, due)?;
                    let wrong =
                        events.iter().find(|&(offset, event)| due.get(offset) != Some(event));
                    ensure!(
                        events == *due,
                        "it has {} of {}, and {wrong:?}",
                        events.len(),
                        due.len()
                    );
                    Ok(())
                })
                .await?;
            }
        }
        println!("faults     {faults:?}, with seed {seed}");
        println!("events     {} acknowledged, of which {} are live", compacted.len(), live.len());
        println!("replays    {} during the faults", replays.len());
        Ok(cluster.check()?)
    }
}

impl Test {
    async fn write(&self, seed: u64) -> Result<()> {
        let mut rng = StdRng::seed_from_u64(seed);
        for number in (0..).take_while(|_| Instant::now() < self.ends) {
            let name = format!("{seed}/{number}");
            let mut batch = Batch::new().append(TRIMMED, Event::new("", name.clone()));
            for _ in 0..rng.random_range(1..20) {
                let event =
                    Event::new(rng.random_range(0..KEYS).to_string(), format!("{name:200}"));
                let value = event.value.clone().filter(|_| rng.random_bool(0.6));
                batch = batch.append(COMPACTED, Event { value, ..event });
            }
            let batch = batch.with_id(RequestId::chosen(
                name.into(),
                std::time::SystemTime::now(),
                Duration::from_secs(300),
            ));
            let commit = || async { Ok(self.client.commit(batch.clone()).await?) };
            let receipt = wait::until("a batch commits", commit).await?;
            for (append, placed) in batch.events.into_iter().zip(&receipt.events) {
                let log = if append.stream == COMPACTED { &self.compacted } else { &self.trimmed };
                let earlier = log.lock().insert(placed.offset, append.event);
                ensure!(earlier.is_none(), "offset {} was given twice", placed.offset);
            }
        }
        Ok(())
    }

    /// Keeps deleting all but the last few events, and returns the start offset that this leaves.
    async fn trim(&self, stream: StreamInfo) -> Result<Offset> {
        let map = self.client.map();
        let mut keys = (0_u32..).map(|n| n.to_string());
        let key = keys.find(|key| map.catalog.partition_of_key(key.as_bytes()) == stream.first);
        let (key, mut start) = (key.expect("some key hashes there"), Offset(0));
        while Instant::now() < self.ends {
            start = self.trimmed.lock().keys().nth_back(50).copied().unwrap_or(start);
            let batch = start_offsets::delete_before(stream.id, key.clone().into(), start);
            wait::until("events are deleted", || async {
                Ok(self.client.commit(batch.clone()).await?)
            })
            .await?;
            sleep(Duration::from_millis(700)).await;
        }
        Ok(start)
    }

    async fn replay_often(&self) -> Result<Vec<Replay>> {
        let mut replays = Vec::new();
        while Instant::now() < self.ends {
            for node in self.nodes().await.unwrap_or_default() {
                match self.replay(node, COMPACTED).await {
                    Err(error) if !error.is::<Refusal>() => return Err(error),
                    replay => replays.extend(replay),
                }
            }
            sleep(Duration::from_millis(500)).await;
        }
        Ok(replays)
    }

    async fn nodes(&self) -> Result<Vec<NodeId>> {
        let nodes: Vec<_> = self.client.describe().await?.nodes().map(|(node, _)| node).collect();
        ensure!(nodes.len() == NODES as usize, "the cluster has {nodes:?}");
        Ok(nodes)
    }

    /// Reads one replica, until it has no more.
    async fn replay(&self, node: NodeId, stream: &str) -> Result<Replay> {
        let end = self.client.end_offset(stream, PARTITION).await.context(Refusal)?;
        let refusal = |answer| anyhow!("node {node} gives {answer:?}").context(Refusal);
        let fetch = Fetch::new(stream, PARTITION, Start::OLDEST);
        let oldest = match self.client.fetch_from(node, fetch).await {
            Some(Ok(page)) => page.first,
            other => return Err(refusal(other)),
        };
        let (mut next, mut events) = (Offset(0), Log::new());
        loop {
            let fetch = Fetch::new(stream, PARTITION, Start::Offset(next));
            let page: Page = match self.client.fetch_from(node, fetch).await {
                Some(Ok(page)) => page,
                Some(Err(NotAttempted::Invalid(Invalid::OffsetDropped { first, .. })))
                    if next.0 == 0 =>
                {
                    next = first;
                    continue;
                }
                other => return Err(refusal(other)),
            };
            for record in page.records() {
                events.extend(record.map(|it| [(it.offset, it.event)])?);
            }
            next = page.next;
            if next >= page.end {
                ensure!(next >= end, Refusal);
                return Ok(Replay { oldest, end: next, events });
            }
        }
    }
}

impl Replay {
    fn check(&self, log: &Log) -> Result<()> {
        let invented = self.events.iter().find(|&(offset, event)| log.get(offset) != Some(event));
        ensure!(invented.is_none(), "a replay had {invented:?}, which was never acknowledged");
        // A replica may have been given a peer's events from which a later one had removed some. So
        // only an event that no later one ever replaced is sure to be there.
        let live = live_events(log);
        let lost = live.range(..self.end).find(|(offset, _)| !self.events.contains_key(offset));
        ensure!(lost.is_none(), "a replay to {} lacked {lost:?}", self.end);
        check_kept(self.oldest, &live)
    }
}

fn check_kept(oldest: Offset, due: &Log) -> Result<()> {
    let deleted = due.range(..oldest).next();
    ensure!(deleted.is_none(), "a replica began at {oldest}, and so had deleted {deleted:?}");
    Ok(())
}

/// Each key's latest event, unless that is a tombstone. The log's last event stays even if it is one.
fn live_events(log: &Log) -> Log {
    let (mut seen, last) = (BTreeSet::new(), log.keys().next_back());
    let live = log.iter().rev().filter(|&(offset, event)| {
        seen.insert(&event.key) && (event.value.is_some() || Some(offset) == last)
    });
    live.map(|(&offset, event)| (offset, event.clone())).collect()
}

/// Returns how often it injected each fault, and leaves every node running.
fn inject_faults(
    cluster: &mut Cluster,
    mut rng: StdRng,
    ends: Instant,
) -> Result<BTreeMap<&'static str, u32>> {
    let mut counts = BTreeMap::new();
    while Instant::now() < ends {
        let node = rng.random_range(0..cluster.nodes());
        let mut pause = |most| std::thread::sleep(Duration::from_millis(rng.random_range(0..most)));
        pause(DOWN_MS_MAX / 3);
        let fault = ["kill", "kill", "wipe", "pause", "kill all"]
            [counts.values().sum::<u32>() as usize % 5];
        match fault {
            "pause" => {
                cluster.freeze(node);
                pause(DOWN_MS_MAX);
                cluster.thaw(node);
            }
            "kill all" => {
                cluster.kill_all();
                (0..cluster.nodes()).try_for_each(|node| cluster.restart(node))?;
            }
            _ => {
                cluster.kill(node);
                pause(DOWN_MS_MAX);
                if fault == "wipe" {
                    cluster.wipe(node)?;
                }
                cluster.restart(node)?;
            }
        }
        cluster.wait_ready()?;
        *counts.entry(fault).or_default() += 1;
    }
    Ok(counts)
}
