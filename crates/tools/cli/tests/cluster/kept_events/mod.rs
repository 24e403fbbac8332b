//! No operation changes what a stream keeps, or puts it over its quota. Every kind of stream goes
//! through every operation, in an order that a seed draws, and each replica is then compared with a model.

mod model;

use std::fs;

use kore_client::{Fetch, Start};
use kore_control::StreamChange;
use kore_local::{Cluster, Options};
use kore_model::{Batch, Compaction, Retention, StreamPartition, StreamQuota, TopicConfigs};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use self::model::{Kind, Stream, holders};
use crate::backup;
use crate::backup_follow::{Running, Store};
use crate::support::command::{command, finish};
use crate::support::{Kore, STREAM, committed, until};

/// The limit or the quota of the compacted streams. Their live keys take under half of it.
const COMPACTED_BYTES: u64 = 200_000;
/// A segment's header and index, which no limit counts.
const FILE_BYTES: u64 = 44 << 10;

#[derive(Clone, Copy, Debug)]
enum Operation {
    Rejoin,
    Move,
    Tier,
    Restore,
    RestoreToATime,
    Promotion,
}

struct Trial {
    kore: Kore,
    streams: Vec<Stream>,
    rng: ChaCha8Rng,
    tier: TempDir,
}

/// `KORE_SEED` gives another seed.
#[tokio::test]
async fn every_kind_of_stream_keeps_exactly_its_events_through_every_operation() {
    use Operation::*;
    let seed = std::env::var("KORE_SEED").map_or(0, |it| it.parse().unwrap());
    let mut trial = Trial::begin(ChaCha8Rng::seed_from_u64(seed)).await;
    let mut operations = [Rejoin, Move, Tier, Restore, RestoreToATime, Promotion];
    operations.shuffle(&mut trial.rng);
    for operation in operations {
        eprintln!("seed {seed}: {operation:?}");
        match operation {
            Rejoin => trial.rejoin().await,
            Move => trial.replace_nodes().await,
            Tier => trial.turn_on_tier().await,
            Restore => trial.restore_incremental_backup().await,
            RestoreToATime => trial.restore_to_a_time().await,
            Promotion => trial.promote_standby().await,
        }
        trial.check().await;
    }
}

impl Trial {
    async fn begin(mut rng: ChaCha8Rng) -> Self {
        let flags = vec!["--log-size=4MiB".into()];
        let options = Options { flags, partitions: 2, raft_groups: Some(1), ..Kore::options(3) };
        let (kore, mut streams) = (Kore::start_with(options).await, Stream::of_every_kind());
        for stream in &mut streams {
            let compaction = stream.is_compacted().then(Compaction::default);
            let retention = Retention { compaction, ..Retention::default() };
            kore.client.create_stream(&*stream.name, Some(1), retention).await.unwrap();
            stream.write(&kore, 0..10, &mut rng).await;
            for _ in 0..3 {
                stream.write(&kore, 0..8, &mut rng).await;
            }
        }
        // Its checkpoints write every event to a segment.
        let store = Store::new();
        kore.run(&format!("backup create {}", store.location())).text();
        let mut trial = Self { kore, streams, rng, tier: TempDir::new().unwrap() };
        trial.set_limits().await;
        trial.check().await;
        // Copies now take far more than the events first did.
        trial.kore.nodes.options_mut().flags.push("--compress-events=false".into());
        trial
    }

    async fn set_limits(&mut self) {
        let kore = &self.kore;
        for stream in &mut self.streams {
            let bytes = holders(kore).map(|node| stored_bytes(kore, node, stream));
            let bytes = bytes.into_iter().max().unwrap();
            let mut retention = kore.client.map().catalog.streams[&*stream.name].retention;
            let (mut quota, just_above) = (None, bytes + bytes / 20);
            match stream.kind {
                Kind::Plain => {
                    kore.run(&format!(
                        "stream trim {} --partition 0 --before 3 --yes",
                        stream.name
                    ))
                    .text();
                    stream.start = 3;
                }
                Kind::ByAge => retention.age = std::time::Duration::from_secs(1),
                Kind::JustUnderItsLimit => retention.bytes = Some(just_above),
                Kind::OverItsLimit => retention.bytes = Some(100),
                Kind::JustUnderItsQuota => quota = Some(just_above),
                Kind::Compacted => retention.bytes = Some(COMPACTED_BYTES),
                Kind::CompactedWithQuota => quota = Some(COMPACTED_BYTES),
            }
            alter(kore, &stream.name, retention, quota).await;
        }
        for stream in &mut self.streams {
            let least = match stream.kind {
                Kind::ByAge => stream.events.len(),
                Kind::OverItsLimit => 1,
                _ => continue,
            };
            until("retention has run", async || stream.first_kept(kore).await >= least).await;
            stream.start = stream.first_kept(kore).await;
            if stream.kind == Kind::ByAge {
                alter(kore, &stream.name, Retention::default(), None).await;
                stream.write(kore, 0..1, &mut self.rng).await;
            }
        }
    }

    /// Writes each compacted stream's busy keys again, until they have taken more than its limit.
    async fn replace_values(&mut self) {
        for _ in 0..3 {
            for stream in self.streams.iter_mut().filter(|it| it.is_compacted()) {
                stream.write(&self.kore, 0..9, &mut self.rng).await;
            }
        }
    }

    async fn rejoin(&mut self) {
        let node = holders(&self.kore)[self.rng.random_range(0..3)];
        self.kore.nodes.kill(node);
        self.replace_values().await;
        self.kore.nodes.restart(node).unwrap();
    }

    async fn replace_nodes(&mut self) {
        let (kore, old) = (&mut self.kore, 0..3);
        old.clone().for_each(|_| _ = kore.nodes.add().unwrap());
        kore.nodes.wait_ready().unwrap();
        for node in old {
            kore.run(&format!("cluster remove {} --timeout 60s", kore.nodes.address(node))).text();
            kore.nodes.kill(node);
        }
        kore.client = kore.stranger().await;
    }

    async fn turn_on_tier(&mut self) {
        let kore = &mut self.kore;
        let flags = [format!("--tier={}", self.tier.path().display()), "--tier-after=1s".into()];
        kore.nodes.options_mut().flags.extend(flags);
        kore.nodes.kill_all();
        holders(kore).into_iter().for_each(|node| kore.nodes.restart(node).unwrap());
        for stream in self.streams.iter().filter(|it| !it.is_compacted()) {
            let is_gone = |node| stored_bytes(kore, node, stream) == 0;
            until("only the tier has it", async || holders(kore).into_iter().all(is_gone)).await;
        }
    }

    async fn restore_incremental_backup(&mut self) {
        let store = Store::new();
        self.kore.run(&format!("backup create {}", store.location())).text();
        self.replace_values().await;
        let create = format!("backup create {} --incremental --json", store.location());
        let (taken, cluster) = (self.kore.run(&create).json(), self.new_cluster());
        let restore = backup::restore(store.location(), backup::name(&taken), &cluster);
        finish(&mut command(&format!("{restore} --raft-groups 2"))).text();
        self.go_on_with(cluster).await;
    }

    async fn restore_to_a_time(&mut self) {
        let (store, cluster) = (Store::new(), self.new_cluster());
        let _follower = store.follow(&self.kore, "");
        store.next_point().await;
        self.replace_values().await;
        let at = format!("--at {}", store.next_point().await);
        finish(&mut command(&backup::restore(store.location(), &at, &cluster))).text();
        self.go_on_with(cluster).await;
    }

    async fn promote_standby(&mut self) {
        let (store, cluster) = (Store::new(), self.new_cluster());
        let _follower = store.follow(&self.kore, "");
        store.next_point().await;
        let run =
            backup::restore(store.location(), "", &cluster).replacen("restore", "standby run", 1);
        let mut standby = Running::start(command(&run));
        until("it has a cut", async || standby.log().contains("follows the backup")).await;
        self.replace_values().await;
        finish(&mut command(&format!("standby promote {} --yes", store.location()))).text();
        until("it is promoted", async || standby.child.try_wait().unwrap().is_some()).await;
        self.go_on_with(cluster).await;
    }

    fn new_cluster(&self) -> Cluster {
        let flags = self.kore.nodes.options().flags.clone();
        Cluster::prepare(Options { flags, ..Kore::options(3) }).unwrap()
    }

    async fn go_on_with(&mut self, cluster: Cluster) {
        self.kore.nodes.check().unwrap();
        self.kore.nodes = cluster;
        backup::start(&mut self.kore.nodes);
        self.kore.client = self.kore.stranger().await;
    }

    async fn check(&mut self) {
        self.await_retention().await;
        for stream in &mut self.streams {
            if stream.kind == Kind::JustUnderItsQuota {
                stream.commit(&self.kore, vec![("key".into(), "value".into())]).await;
            }
            for node in holders(&self.kore) {
                stream.check(&self.kore, node).await;
            }
        }
    }

    /// Waits until retention has had its turn on every partition, so that it has deleted all that it would.
    async fn await_retention(&self) {
        let (kore, client) = (&self.kore, &self.kore.client);
        let retention =
            Retention { age: std::time::Duration::from_secs(1), ..Retention::default() };
        alter(kore, STREAM, retention, None).await;
        for partition in 0..2 {
            committed(
                client
                    .commit_outcome(Batch::new().append(STREAM, kore.event_on(partition, "")))
                    .await,
            );
        }
        for partition in (0..2).map(StreamPartition) {
            let oldest = || client.fetch(Fetch::new(STREAM, partition, Start::OLDEST));
            until("it has expired", async || oldest().await.unwrap().is_empty()).await;
        }
    }
}

async fn alter(kore: &Kore, stream: &str, retention: Retention, quota: Option<u64>) {
    let mut configs = TopicConfigs::new();
    StreamQuota(quota).store_in(&mut configs);
    let change = StreamChange {
        retention: Some(retention),
        configs: Some(configs),
        ..StreamChange::default()
    };
    kore.client.alter_stream(stream, change).await.unwrap();
}

fn stored_bytes(kore: &Kore, node: usize, stream: &Stream) -> u64 {
    let prefix = format!("{}-", kore.client.map().catalog.streams[&*stream.name].id.0);
    let files = fs::read_dir(kore.nodes.data_dir(node).join("events")).unwrap().flatten();
    let ours = files.filter(|it| it.file_name().to_string_lossy().starts_with(&prefix));
    ours.flat_map(|it| it.metadata()).map(|it| it.len().saturating_sub(FILE_BYTES)).sum()
}
