//! An operator trusts a disk that did forget.
//!
//! That loses acknowledged writes, so it comes after the audit, with a load and names of its own.
//! The checker is given what each replica then holds, and what was acknowledged after the trust.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use kore_check::record::{self, Delivered, Record, Replica};
use kore_client::{Fetch, Start};
use kore_model::{Append, Batch, Key, Offset, Outcome, Retention, StreamPartition};
use kore_wire::{NodeStatus, pb};
use parking_lot::Mutex;
use rand::Rng;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::cast;
use crate::clients::Clients;
use crate::lab::{Lab, say};
use crate::node::{self, Node};
use crate::{payload, transcribe, wait};

const TABLE: &str = "trusted-rows";
const STREAM: &str = "trusted-events";
const WRITERS: usize = 16;
const PAUSE: Duration = Duration::from_millis(5);
const TIMEOUT: Duration = Duration::from_secs(1);
/// How many events each partition takes in each stage.
const EVENTS_PER_STAGE: u64 = 100;

/// What the writers share.
#[derive(Default)]
struct Progress {
    /// The events acknowledged so far, by stream partition.
    acknowledged: BTreeMap<u32, u64>,
    is_trusted: bool,
    is_over: bool,
}

pub async fn play(lab: &mut Lab) -> Result<()> {
    say!(lab, "trust-disk");
    let (clients, progress) = (lab.load.clients.clone(), Arc::new(Mutex::default()));
    let library = clients.libraries[0].with_timeout(wait::WAIT_TIMEOUT);
    library.create_table(TABLE).await?;
    library.create_stream(STREAM, None, Retention::default()).await?;
    let mut writers = JoinSet::new();
    (0..WRITERS).for_each(|_| _ = writers.spawn(write(clients.clone(), progress.clone())));

    let injected = inject_faults(lab, &progress).await;
    progress.lock().is_over = true;
    writers.join_all().await;
    lab.heal()?;
    let settled = settle(lab).await;
    // What the replicas hold may explain why they did not settle.
    let read = record_replicas(&clients).await;
    injected.and(settled).and(read)?;
    let discarded = lab.count_logged("went on from a trusted disk")?;
    say!(lab, "  {discarded} replicas had diverged, and started over");
    ensure!(discarded > 0, "nothing was lost, so nothing was tested");
    lab.expect_no_panic()
}

/// A and B commit what C misses. A forgets it, B goes away, and A and C are trusted. B returns.
async fn inject_faults(lab: &mut Lab, progress: &Mutex<Progress>) -> Result<()> {
    let [a, b, c] = cast(lab);
    expect_writes(lab, progress).await?;
    lab.kill(c)?;
    expect_writes(lab, progress).await?;
    lab.copy_disk(a)?;
    expect_writes(lab, progress).await?;
    expect_writes(lab, progress).await?;
    lab.kill(b)?;
    if lab.rng.random() { lab.restore_disk(a) } else { lab.restore_log(a) }?;

    for node in [a, c] {
        lab.revive(node)?;
        say!(lab, "  trust the disk of node{}", node + 1);
        let (clients, operator) = (&lab.load.clients, lab.operator()?);
        let trust = || async { Ok(operator.trust_disk(&clients.nodes[node].address).await?) };
        wait::until("the disk is trusted", trust).await?;
    }
    progress.lock().is_trusted = true;
    expect_writes(lab, progress).await?;

    lab.revive(b)?;
    expect_writes(lab, progress).await?;
    // Its log still has what it gave up.
    lab.kill(b)?;
    lab.revive(b)?;
    expect_writes(lab, progress).await
}

async fn settle(lab: &mut Lab) -> Result<()> {
    lab.expect_recovery().await?;
    lab.expect_rest().await
}

async fn expect_writes(lab: &mut Lab, progress: &Mutex<Progress>) -> Result<()> {
    progress.lock().acknowledged.clear();
    wait::until("every partition takes writes", || async {
        let counts = progress.lock().acknowledged.clone();
        let served = counts.values().filter(|&&count| count >= EVENTS_PER_STAGE).count();
        ensure!(served == lab.replicas.len(), "they have taken {counts:?}");
        Ok(())
    })
    .await
}

/// Each batch has a row and two events, so that most span three partitions.
async fn write(clients: Arc<Clients>, progress: Arc<Mutex<Progress>>) {
    let (library, partitions) =
        (clients.libraries[0].with_timeout(TIMEOUT), clients.map.settings.partitions);
    while !progress.lock().is_over {
        let key = Key::new(TABLE, rand::random_range(0..1000).to_string());
        let mut batch = Batch::new().put(key, "x".repeat(rand::random_range(1..200)));
        batch.events.extend([(); 2].map(|()| Append {
            stream: STREAM.into(),
            partition: Some(StreamPartition(rand::random_range(0..partitions))),
            event: payload::event("k", &clients.label()),
        }));
        let (must_last, events) = (progress.lock().is_trusted, batch.events.clone());
        if let Outcome::Committed(receipt) = library.commit_outcome(batch).await {
            for (append, placed) in events.iter().zip(receipt.events) {
                *progress.lock().acknowledged.entry(placed.partition.0).or_default() += 1;
                if must_last {
                    clients.recorder.write(&Record::AfterTrust(record::Placed {
                        log: transcribe::log(&append.stream, placed.partition),
                        offset: placed.offset.0,
                        event: payload::event_label(&append.event),
                    }));
                }
            }
        }
        sleep(PAUSE).await;
    }
}

async fn record_replicas(clients: &Clients) -> Result<()> {
    let map = clients.libraries[0].describe().await?;
    let stream = map.catalog.stream(&STREAM.into())?;
    let statuses = wait::until("all replicas are at one entry", || level_statuses(clients));
    for (node, status) in clients.nodes.iter().zip(statuses.await?) {
        for partition in (0..stream.partitions).map(StreamPartition) {
            let carrier = map.catalog.raft_partition(stream, partition)?;
            let mut replicas = status.replicas.iter();
            let Some(replica) = replicas.find(|it| it.group == carrier.into()) else { continue };
            let events = wait::until("a replica is read", || read(node, partition)).await?;
            clients.recorder.write(&Record::Replica(Replica {
                node: node.address.as_str().into(),
                partition: carrier.0,
                applied: replica.applied_index.0,
                keys: replica.keys,
                bytes: replica.bytes,
                logs: vec![(transcribe::log(&STREAM.into(), partition), events)],
            }));
        }
    }
    Ok(())
}

/// Leaders go on logging as request IDs expire, so this may take a few tries.
async fn level_statuses(clients: &Clients) -> Result<Vec<NodeStatus>> {
    let statuses = try_join_all(clients.nodes.iter().map(Node::status)).await?;
    let mut applied = BTreeMap::new();
    for replica in statuses.iter().flat_map(|status| &status.replicas) {
        let first = *applied.entry(replica.group).or_insert(replica.applied_index);
        ensure!(first == replica.applied_index, "another is at {first}: {replica:?}");
    }
    Ok(statuses)
}

/// All that the node's own disk has, however far its leader says that the partition goes.
async fn read(node: &Node, partition: StreamPartition) -> Result<Vec<Delivered>> {
    let mut events: Vec<Delivered> = Vec::new();
    loop {
        let next = Offset(events.last().map_or(0, |last| last.0 + 1));
        let fetch = Fetch::new(STREAM, partition, Start::Offset(next));
        let page = match node.fetch(Fetch { decoded: true, direct: true, ..fetch }.into()).await? {
            pb::fetch_response::Result::Page(page) => node::events(page),
            refused => bail!("{refused:?}"),
        };
        if page.is_empty() {
            return Ok(events);
        }
        let delivered =
            |(offset, time, event)| Delivered(offset, time, payload::event_label(&event));
        events.extend(page.into_iter().map(delivered));
    }
}
