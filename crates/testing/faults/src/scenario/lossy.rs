//! Runs a scenario that may lose acknowledged writes.
//!
//! Those come after the audit, each with a load and names of its own. The checker is given what each
//! replica then holds, and what was acknowledged since the scenario said that nothing more may be lost.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use kore_check::record::{self, Delivered, Record, Replica};
use kore_client::Fetch;
use kore_model::{Append, Batch, Key, Name, Outcome, Retention, StreamPartition};
use kore_wire::{NodeStatus, pb};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::audit::own_start;
use crate::clients::Clients;
use crate::lab::Lab;
use crate::node::{self, Node};
use crate::{payload, transcribe, wait};

const WRITERS: usize = 16;
const PAUSE: Duration = Duration::from_millis(5);
const TIMEOUT: Duration = Duration::from_secs(1);
/// How many events each partition takes in each stage.
const EVENTS_PER_STAGE: u64 = 100;

/// What the writers share.
#[derive(Default)]
pub struct Progress {
    /// The events acknowledged so far, by stream partition.
    acknowledged: BTreeMap<u32, u64>,
    /// Whether what is acknowledged from now on must never be lost.
    pub must_last: bool,
    is_over: bool,
}

/// `round` must differ between the scenarios of a run.
pub async fn play(
    lab: &mut Lab,
    round: u32,
    inject_faults: impl AsyncFnOnce(&mut Lab, &Mutex<Progress>) -> Result<()>,
) -> Result<()> {
    let (clients, progress) = (lab.load.clients.clone(), Arc::new(Mutex::default()));
    let library = clients.libraries[0].with_timeout(wait::WAIT_TIMEOUT);
    let [table, stream] = ["rows", "events"].map(|it| Name::from(format!("lossy-{it}-{round}")));
    library.create_table(table.clone()).await?;
    library.create_stream(stream.clone(), None, Retention::default()).await?;
    let mut writers = JoinSet::new();
    for _ in 0..WRITERS {
        writers.spawn(write(clients.clone(), progress.clone(), [table.clone(), stream.clone()]));
    }

    let injected = inject_faults(lab, &progress).await;
    progress.lock().is_over = true;
    writers.join_all().await;
    lab.heal()?;
    let settled = settle(lab).await;
    // What the replicas hold may explain why they did not settle.
    let read = record_replicas(&clients, &stream, round).await;
    injected.and(settled).and(read)?;
    lab.expect_no_panic()
}

async fn settle(lab: &mut Lab) -> Result<()> {
    lab.expect_recovery().await?;
    lab.expect_rest().await?;
    lab.clear_torn_batches().await
}

pub async fn expect_writes(lab: &mut Lab, progress: &Mutex<Progress>) -> Result<()> {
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
async fn write(clients: Arc<Clients>, progress: Arc<Mutex<Progress>>, [table, stream]: [Name; 2]) {
    let (library, partitions) =
        (clients.libraries[0].with_timeout(TIMEOUT), clients.map.settings.partitions);
    while !progress.lock().is_over {
        let key = Key::new(table.clone(), rand::random_range(0..1000).to_string());
        let mut batch = Batch::new().put(key, "x".repeat(rand::random_range(1..200)));
        batch.events.extend([(); 2].map(|()| Append {
            stream: stream.clone(),
            partition: Some(StreamPartition(rand::random_range(0..partitions))),
            event: payload::event("k", &clients.label()),
        }));
        let (must_last, events) = (progress.lock().must_last, batch.events.clone());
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

async fn record_replicas(clients: &Clients, name: &Name, round: u32) -> Result<()> {
    let map = clients.libraries[0].describe().await?;
    let stream = map.catalog.stream(name)?;
    let statuses = wait::until("all replicas are at one entry", || level_statuses(clients));
    for (node, status) in clients.nodes.iter().zip(statuses.await?) {
        for partition in (0..stream.partitions).map(StreamPartition) {
            let carrier = map.catalog.cluster_partition(stream, partition)?;
            let mut replicas = status.replicas.iter();
            let Some(replica) = replicas.find(|it| it.group == map.group_of(carrier)) else {
                continue;
            };
            let events = wait::until("a replica is read", || read(node, name, partition)).await?;
            clients.recorder.write(&Record::Replica(Replica {
                node: node.address.as_str().into(),
                partition: carrier.0,
                applied: replica.applied_index.0,
                keys: replica.keys,
                bytes: replica.bytes,
                logs: vec![(transcribe::log(name, partition), events)],
                round,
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
async fn read(node: &Node, stream: &Name, partition: StreamPartition) -> Result<Vec<Delivered>> {
    let mut events: Vec<Delivered> = Vec::new();
    loop {
        let next = events.last().map_or(0, |last| last.0 + 1);
        let fetch = Fetch::new(stream.clone(), partition, own_start(next));
        let page = match node.fetch(Fetch { decoded: true, direct: true, ..fetch }.into()).await? {
            pb::fetch_response::Result::Page(page) if page.first_offset == next => {
                node::events(page)
            }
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
