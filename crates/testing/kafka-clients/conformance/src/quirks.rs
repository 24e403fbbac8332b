//! Clients and modes that the story lacks, and that have lost, skipped or hung. They have a cluster of their own.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use kore_drivers::{Child, Drivers, Quirk};
use kore_local::{Cluster, Options};
use kore_model::{Event, Retention, Term};
use tokio::time::sleep;

use crate::applications::read;
use crate::{Cast, wait};

/// Each copier has this many groups, so that some have another coordinator than their transactions.
const COPIES: usize = 4;
const VOID_TRIES_MAX: usize = 20;

struct Stage {
    kore: kore_client::Client,
    drivers: Drivers,
}

pub async fn play(options: Options, home: &Path, logs: &Path) -> Result<Cast> {
    // A transaction may have a 16th of this.
    let flags = vec!["--memory-limit=512MiB".into()];
    let mut cluster = Cluster::start(Options { flags, ..options })?;
    let kore = wait::patient_client().connect(cluster.addresses()).await?;
    let stage = Stage { kore, drivers: Drivers::new(home, &cluster.kafka_addresses(), logs) };
    let mut cast = Cast { stories: Vec::new(), passed: 0, failed: 0, began: Instant::now() };

    let outcome = stage.copy_with_kafka_python().await;
    cast.judge("kafka-python", "copies a record exactly once", outcome);
    for (who, quirk, needs_setting) in [
        ("aiokafka", Quirk::Python("copy_with_aiokafka"), true),
        ("franz-go-1.18", Quirk::OldFranzGo, false),
        ("self-assigned-kip848", Quirk::Python("copy_self_assigned"), false),
    ] {
        let outcome = wait::within(stage.copy_in_each_group(quirk, who, needs_setting)).await;
        cast.judge(who, "copies a record exactly once", outcome);
    }
    let outcome = wait::within(stage.pass_size_limit()).await;
    cast.judge("aiokafka", "commits no part of a transaction that is too large", outcome);
    let outcome = wait::within(stage.take_epochs()).await;
    cast.judge("franz-go", "gets a new epoch from its first transaction on", outcome);
    let outcome = wait::within(stage.close_after_remaking()).await;
    cast.judge("java-kip848", "commits no old position to a topic that was made again", outcome);
    let outcome = wait::within(stage.move_coordinators(&mut cluster)).await;
    cast.judge("aiokafka", "finds its offsets after their coordinator has moved", outcome);
    let outcome = wait::within(stage.stop_all(&mut cluster)).await;
    cast.judge("python", "commits again after a stop of all nodes", outcome);
    cluster.check()?;
    Ok(cast)
}

impl Stage {
    /// Makes a topic with one event, and starts the program on it.
    async fn start(&self, quirk: Quirk, name: &str) -> Result<Child> {
        self.make_topic(name).await?;
        self.drivers.start_quirk(quirk, name)
    }

    async fn make_topic(&self, name: &str) -> Result<()> {
        self.kore.create_stream(name, Some(1), Retention::default()).await?;
        Ok(self.kore.append(name, Event::new("key", "paid")).await.map(drop)?)
    }

    /// Requires this number of events in the topic, and this offset of its group.
    async fn expect(&self, name: &str, events: usize, offset: Option<u64>) -> Result<()> {
        let offsets = self.kore.committed_offsets(name).await?;
        let found = (read(&self.kore, name).await?.len(), offsets.values().next().map(|it| it.0));
        ensure!(found == (events, offset), "the events and the offset of {name} are {found:?}");
        Ok(())
    }

    async fn copy_in_each_group(&self, quirk: Quirk, who: &str, needs_setting: bool) -> Result<()> {
        let copies = (0..COPIES).map(|nth| self.copy(quirk, format!("{who}-{nth}"), needs_setting));
        try_join_all(copies).await.map(drop)
    }

    /// kafka-python 2 hangs if its group's coordinator moves. So a try that meets an election is void.
    async fn copy_with_kafka_python(&self) -> Result<()> {
        for round in 0..VOID_TRIES_MAX {
            self.await_preferred_leaders().await?;
            let (before, who) = (self.last_terms().await, format!("kafka-python-{round}"));
            let copies =
                self.copy_in_each_group(Quirk::Python("copy_with_kafka_python"), &who, true);
            let election = async {
                while self.last_terms().await.iter().all(|(it, term)| before.get(it) >= Some(term))
                {
                    sleep(Duration::from_secs(10)).await;
                }
            };
            tokio::select! {
                outcome = wait::within(copies) => return outcome,
                () = election => {}
            }
        }
        bail!("every try met an election")
    }

    /// The greatest term that any replica of each Raft group reports.
    async fn last_terms(&self) -> BTreeMap<String, Term> {
        let members = self.kore.status().await.members.into_iter();
        let mut replicas =
            Vec::from_iter(members.flat_map(|it| it.status).flat_map(|it| it.replicas));
        replicas.sort_by_key(|it| it.term);
        replicas.into_iter().map(|it| (it.group.to_string(), it.term)).collect()
    }

    async fn copy(&self, quirk: Quirk, name: String, needs_setting: bool) -> Result<()> {
        self.kore.accept_unnamed_offsets(&name, needs_setting).await?;
        self.start(quirk, &name).await?.finish().await?;
        self.expect(&name, 2, Some(1)).await
    }

    async fn pass_size_limit(&self) -> Result<()> {
        let said = self.start(Quirk::Python("oversize"), "oversize").await?.finish().await?;
        ensure!(said == ["ProducerFenced"], "it said {said:?}");
        self.expect("oversize", 1, None).await
    }

    async fn take_epochs(&self) -> Result<()> {
        let said = self.start(Quirk::FranzGoEpochs, "epochs").await?.finish().await?;
        ensure!(said == ["true"; 12], "it said {said:?}");
        Ok(())
    }

    async fn close_after_remaking(&self) -> Result<()> {
        let mut member = self.start(Quirk::JavaCloser, "remade").await?;
        member.hear().await?;
        self.kore.drop_stream("remade").await?;
        self.make_topic("remade").await?;
        member.finish().await?;
        let offsets = self.kore.committed_offsets("remade").await?;
        ensure!(offsets.values().all(|it| it.0 == 0), "it read nothing, and has {offsets:?}");
        Ok(())
    }

    /// The consumers find their coordinators while a node is away, which then takes its groups back.
    async fn move_coordinators(&self, cluster: &mut Cluster) -> Result<()> {
        cluster.kill(0);
        let mut consumers = self.start(Quirk::Python("assign_late"), "moved").await?;
        consumers.hear().await?;
        cluster.restart(0)?;
        cluster.wait_ready().context("restart a node")?;
        self.await_preferred_leaders().await?;
        let positions = consumers.finish().await?;
        ensure!(positions == ["0"; 6], "the groups were at 0, and began at {positions:?}");
        Ok(())
    }

    async fn stop_all(&self, cluster: &mut Cluster) -> Result<()> {
        let mut producer = self.start(Quirk::Python("outlast_a_stop"), "stopped").await?;
        producer.tell("before").await?;
        producer.hear().await?;
        cluster.kill_all();
        producer.tell("during").await?;
        (0..cluster.nodes()).try_for_each(|node| cluster.restart(node))?;
        cluster.wait_ready().context("restart the nodes")?;
        producer.hear().await?;
        self.expect("stopped", 3, Some(2)).await
    }

    async fn await_preferred_leaders(&self) -> Result<()> {
        wait::until(async || {
            let status = self.kore.status().await;
            let (map, leaders) = (&status.map, status.leaders());
            let first = |group| map.placement(group).map(|it| it.replicas[0]);
            let are_all_led = leaders.len() > map.placements.len();
            let are_first = leaders.iter().all(|(&group, &node)| first(group) == Some(node));
            ensure!(are_all_led && are_first, "the leaders are {leaders:?}");
            Ok(())
        })
        .await
    }
}
