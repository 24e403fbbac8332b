//! Transactional producers and an exactly-once Streams application, on a cluster of their own.
//!
//! Each node in turn is killed while they all have transactions open. The application is killed too,
//! and comes back with or without its store.

use std::fs;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use kore_drivers::{Child, Client, Drivers};
use kore_local::{Cluster, Options};
use kore_model::Retention;

use crate::applications::read;
use crate::totals::Payments;
use crate::{Cast, wait};

const PRODUCERS: [Client; 3] = [Client::Java, Client::Python, Client::FranzGo];
const PARTITIONS: u32 = 3;
const CLEAN_STOPS_MAX: usize = 4;

struct Stage {
    kore: kore_client::Client,
    drivers: Drivers,
    payments: Payments,
}

pub async fn play(options: Options, home: &Path, logs: &Path) -> Result<Cast> {
    // Two of each topic's partitions share a Raft group.
    let mut cluster = Cluster::start(Options { raft_groups: Some(2), ..options })?;
    let kore = wait::patient_client().connect(cluster.addresses()).await?;
    for name in PRODUCERS.map(topic).into_iter().chain(["payments", "totals"].map(String::from)) {
        kore.create_stream(name, Some(PARTITIONS), Retention::default()).await?;
    }
    let drivers = Drivers::new(home, &cluster.kafka_addresses(), logs);
    let stage = Stage { kore, drivers, payments: Payments::default() };

    let mut cast = Cast { stories: Vec::new(), passed: 0, failed: 0, began: Instant::now() };
    let outcome = wait::within(stage.transfers(&mut cluster)).await;
    cast.judge("java, python and franz-go", "commit, abort and are fenced as nodes die", outcome);
    let outcome = wait::within(stage.streams(&mut cluster, &logs.join("streams-state"))).await;
    cast.judge("Kafka Streams", "counts exactly once through its own crashes and nodes'", outcome);
    cluster.check()?;
    Ok(cast)
}

impl Stage {
    async fn transfers(&self, cluster: &mut Cluster) -> Result<()> {
        let start = || -> Result<Vec<_>> {
            PRODUCERS.iter().map(|&it| self.drivers.start_transfers(it, &topic(it))).collect()
        };
        let (mut producers, mut committed) = (start()?, Vec::new());
        for node in 0..cluster.nodes() {
            tell(&mut producers, &["aborted", "abort", &node.to_string()]).await?;
            cluster.kill(node);
            self.expect_transfers(&committed).await?;
            tell(&mut producers, &["commit"]).await?;
            committed.push(node.to_string());
            self.expect_transfers(&committed).await?;
            revive(cluster, node)?;
        }
        tell(&mut producers, &["zombie"]).await?;
        tell(&mut start()?, &["successor", "commit"]).await?;
        committed.push("successor".into());
        for (client, mut zombie) in PRODUCERS.into_iter().zip(producers) {
            zombie.tell("commit").await?;
            ensure!(zombie.finish().await.is_err(), "{client} committed after it was replaced");
            let complaints = zombie.complaints().to_lowercase();
            ensure!(complaints.contains("fenced"), "{client} was not told that it is fenced");
        }
        self.expect_transfers(&committed).await
    }

    /// Requires that every partition has just these values, at offsets from 0 with no gap.
    async fn expect_transfers(&self, committed: &[String]) -> Result<()> {
        let each = (0..).zip(committed).map(|(offset, it)| (offset, Some(it.clone().into())));
        let expected = Vec::from_iter((0..PARTITIONS).flat_map(|_| each.clone()));
        for client in PRODUCERS {
            let records = read(&self.kore, &topic(client)).await?.into_iter();
            let found = Vec::from_iter(records.map(|it| (it.offset.0, it.event.value)));
            ensure!(found == expected, "{client} committed {committed:?}, and there is {found:?}");
        }
        Ok(())
    }

    async fn streams(&self, cluster: &mut Cluster, state: &Path) -> Result<()> {
        let start = || fs::create_dir_all(state).map(|()| self.drivers.start_totals(state))?;
        let mut application = start()?;
        self.stop_cleanly(&mut application).await?;
        for node in 0..cluster.nodes() {
            let crashes = async {
                self.await_progress().await?;
                cluster.kill(node);
                // It outlives the first node's crash, and dies together with the others.
                if node == 0 {
                    self.await_progress().await?;
                }
                application.signal(rustix::process::Signal::KILL);
                _ = application.finish().await;
                if node != 1 {
                    fs::remove_dir_all(state)?;
                }
                application = start()?;
                self.await_progress().await
            };
            self.payments.flow_during(&self.kore, crashes).await?;
            self.await_totals().await?;
            revive(cluster, node)?;
        }
        application.finish().await?;
        self.await_totals().await?;
        Ok(fs::remove_dir_all(state)?)
    }

    /// Its checkpoint has the offsets that Produce reported, which must be those of the commit, or it
    /// restores after every stop. A stall that outlasts its session spoils only one stop.
    async fn stop_cleanly(&self, application: &mut Child) -> Result<()> {
        let mut said = Vec::new();
        while said.last().is_none_or(|it| it != "restored 0") {
            ensure!(said.len() < CLEAN_STOPS_MAX, "after clean stops it said {said:?}");
            self.payments.flow_during(&self.kore, self.await_progress()).await?;
            self.await_totals().await?;
            application.tell("restart").await?;
            said.push(application.hear().await?);
        }
        Ok(())
    }

    async fn await_progress(&self) -> Result<()> {
        let before = read(&self.kore, "totals").await?.len();
        wait::until(async || {
            ensure!(read(&self.kore, "totals").await?.len() > before, "it commits nothing");
            Ok(())
        })
        .await
    }

    /// Waits until every payment has been counted. A wrong count fails at once.
    async fn await_totals(&self) -> Result<()> {
        wait::until(async || match self.payments.check(&read(&self.kore, "totals").await?) {
            Ok(false) => bail!("some payments have not been counted"),
            checked => Ok(checked.map(drop)),
        })
        .await?
    }
}

fn topic(client: Client) -> String {
    format!("transfers-{client}")
}

/// Has every producer carry out these lines.
async fn tell(producers: &mut [Child], lines: &[&str]) -> Result<()> {
    let all = producers.iter_mut().map(async |producer| {
        for line in lines {
            producer.tell(line).await?;
            producer.hear().await?;
        }
        anyhow::Ok(())
    });
    try_join_all(all).await.map(drop)
}

fn revive(cluster: &mut Cluster, node: usize) -> Result<()> {
    cluster.restart(node)?;
    cluster.wait_ready().context("restart a node")
}
