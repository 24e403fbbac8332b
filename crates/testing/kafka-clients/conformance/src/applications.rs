//! Kafka Streams and distributed Connect, with nearly all default settings, on a cluster of their own.
//!
//! Each is stopped and started again with nothing but its compacted topics to go by. In between,
//! those topics are compacted, and a node is killed for good.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kore_client::{Client, Fetch, Record, Start, StreamChange};
use kore_drivers::{Child, Drivers};
use kore_local::{Cluster, Options};
use kore_model::{Compaction, Event, Name, Offset, Retention, StreamPartition};
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::{Cast, wait};

/// Connect's topic of offsets has 25 partitions by default.
const CLUSTER_PARTITIONS: u32 = 25;
const MERCHANTS: u32 = 10;
const ORDERS_IN_A_ROUND: u32 = 100;
const CHANGELOG: &str = "invoices-lists-changelog";

struct Stage<'a> {
    cluster: Mutex<Cluster>,
    kore: Client,
    drivers: Drivers,
    dir: &'a Path,
}

pub async fn play(options: Options, home: &Path, logs: &Path) -> Result<Cast> {
    let cluster = Cluster::start(Options { partitions: CLUSTER_PARTITIONS, ..options })?;
    let kore = wait::patient_client().connect(cluster.addresses()).await?;
    let drivers = Drivers::new(home, &cluster.kafka_addresses(), logs);
    let stage = Stage { cluster: cluster.into(), kore, drivers, dir: logs };

    let mut cast = Cast { stories: Vec::new(), passed: 0, failed: 0, began: Instant::now() };
    let (streams, connect) =
        tokio::join!(wait::within(stage.streams()), wait::within(stage.connect()));
    cast.judge("Kafka Streams", "restores its state after a crash", streams);
    cast.judge("Kafka Connect", "resumes its connectors on a new worker", connect);
    stage.cluster.lock().check()?;
    Ok(cast)
}

impl Stage<'_> {
    async fn streams(&self) -> Result<()> {
        self.kore.create_stream("orders", Some(3), Retention::default()).await?;
        let state = self.dir.join("streams-state");
        fs::create_dir_all(&state)?;
        let application = self.drivers.start_streams(&state)?;
        self.place_orders(1).await?;
        // Once its offsets are committed, only the changelog can tell it of the first round.
        wait::until(async || {
            let group = self.kore.describe_group("invoices").await?;
            ensure!(group.lag() == Some(0), "its lag is {:?}", group.lag());
            Ok(())
        })
        .await?;
        application.signal(Signal::KILL);
        drop(application);
        fs::remove_dir_all(&state)?;
        ensure!(self.compact(CHANGELOG).await? == MERCHANTS as usize, "the changelog is wrong");
        self.cluster.lock().kill(0);

        fs::create_dir_all(&state)?;
        let _application = self.drivers.start_streams(&state)?;
        self.place_orders(2).await?;
        let streams = self.kore.streams().await?;
        let repartitioned = streams.keys().find(|name| name.ends_with("-repartition"));
        let repartitioned = repartitioned.context("it has not repartitioned")?;
        wait::until(async || {
            let kept = self.read(repartitioned).await?.len() as u32;
            ensure!(kept <= ORDERS_IN_A_ROUND, "it has not deleted what it has processed");
            Ok(())
        })
        .await?;
        Ok(fs::remove_dir_all(&state)?)
    }

    /// Places one more round of orders, and waits until the invoices list those of every round.
    async fn place_orders(&self, round: u32) -> Result<()> {
        let order = |n: u32| (format!("order{n:03}"), format!("merchant{}", n % MERCHANTS));
        let (mut expected, end) = (BTreeMap::<_, Vec<_>>::new(), round * ORDERS_IN_A_ROUND);
        for (order, merchant) in (end - ORDERS_IN_A_ROUND..end).map(order) {
            self.kore.append("orders", Event::new(order, merchant)).await?;
        }
        (0..end)
            .map(order)
            .for_each(|(order, merchant)| expected.entry(merchant).or_default().push(order));
        let expected = expected
            .into_iter()
            .map(|(merchant, all)| (Some(merchant.into()), Some(all.join(" ").into())));
        let expected: BTreeMap<_, _> = expected.collect();
        wait::until(async || {
            let invoices = self.read("invoices").await?.into_iter();
            let latest: BTreeMap<_, _> =
                invoices.map(|it| (it.event.key, it.event.value)).collect();
            ensure!(latest == expected, "after round {round} the invoices are {latest:?}");
            Ok(())
        })
        .await
    }

    /// A source counts into a topic that does not exist yet, and a sink prints that topic.
    async fn connect(&self) -> Result<()> {
        let port = kore_local::reserve()?;
        let configure = async |class: &str, setting: &str| {
            let config = format!(r#"{{"connector.class": "Connectors${class}", {setting}}}"#);
            let path = format!("/connectors/{class}/config");
            wait::until(async || put(&port.address, &path, &config).await).await
        };
        let count = async |worker: &mut Child, numbers: Range<u32>| {
            configure("Counter", &format!(r#""limit": "{}""#, numbers.end)).await?;
            let mut last = None;
            while last != Some(numbers.end - 1) {
                let number = worker.hear().await?.parse()?;
                // A rebalance may make the sink repeat some, but never from before the restart.
                let due = numbers.start..=last.map_or(numbers.start, |last| last + 1);
                ensure!(due.contains(&number), "the sink got {number} after {last:?}");
                last = Some(number);
            }
            Ok(())
        };
        let mut worker = self.drivers.start_connect(&port.address)?;
        configure("Printer", r#""topics": "numbers""#).await?;
        count(&mut worker, 0..50).await?;
        // A last save, as it stops, would have no retry if it met the kill of a node.
        wait::until(async || {
            let saved = self.read("connect-offsets").await?.into_iter();
            let mut saved = saved.filter_map(|it| it.event.value);
            ensure!(saved.any(|it| it == r#"{"next":50}"#), "the source has not saved its offset");
            let lag = self.kore.describe_group("connect-Printer").await?.lag();
            ensure!(lag == Some(0), "the sink's lag is {lag:?}");
            Ok(())
        })
        .await?;
        worker.signal(Signal::TERM);
        worker.drain().await?;
        for topic in ["connect-configs", "connect-offsets", "connect-status"] {
            self.compact(topic).await?;
        }
        count(&mut self.drivers.start_connect(&port.address)?, 50..100).await
    }

    /// Hastens the compaction of a topic that has asked for it, and waits until each key is left once.
    /// Returns how many those are. A second read might reach a replica that has yet to compact.
    async fn compact(&self, topic: &str) -> Result<usize> {
        let old = self.kore.stream(&topic.into()).await?.retention;
        let compaction = old.compaction.map(|it| Compaction { max_lag: Duration::ZERO, ..it });
        ensure!(compaction.is_some(), "{topic} is not compacted");
        let retention = Some(Retention { compaction, ..old });
        self.kore.alter_stream(topic, StreamChange { retention, ..Default::default() }).await?;
        wait::until(async || {
            let records = self.read(topic).await?;
            let keys: BTreeSet<_> = records.iter().map(|it| &it.event.key).collect();
            ensure!(keys.len() == records.len(), "{topic} has a key twice");
            Ok(keys.len())
        })
        .await
    }

    async fn read(&self, topic: &str) -> Result<Vec<Record>> {
        read(&self.kore, topic).await
    }
}

/// All that the topic retains, one partition after another.
pub async fn read(kore: &Client, topic: &str) -> Result<Vec<Record>> {
    let (name, mut all) = (Name::from(topic), Vec::new());
    for partition in (0..kore.stream(&name).await?.partitions).map(StreamPartition) {
        let end = kore.end_offset(name.clone(), partition).await?;
        let (mut start, mut next) = (Start::OLDEST, Offset(0));
        while next < end {
            let page = kore.fetch(Fetch::new(name.clone(), partition, start)).await?;
            all.extend(page.records().collect::<Result<Vec<_>, _>>()?);
            (start, next) = (Start::Offset(page.next), page.next);
        }
    }
    Ok(all)
}

async fn put(address: &str, path: &str, json: &str) -> Result<()> {
    let (mut socket, mut response) = (TcpStream::connect(address).await?, String::new());
    let head = format!("PUT {path} HTTP/1.0\r\nContent-Type: application/json\r\n");
    socket
        .write_all(format!("{head}Content-Length: {}\r\n\r\n{json}", json.len()).as_bytes())
        .await?;
    socket.read_to_string(&mut response).await?;
    ensure!(response.split(' ').nth(1).is_some_and(|status| status.starts_with('2')), "{response}");
    Ok(())
}
