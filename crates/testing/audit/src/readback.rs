//! Reads what the cluster holds at the end: the table, and every stream from every replica.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use kore_client::{
    Change, ChangeKind, Client, Fetch, NodeId, Offset, Record, Start, StreamPartition, TryStreamExt,
};
use kore_model::Scan;

use crate::history::{Effect, History, RowChange, SECOND, now};
use crate::load::Load;
use crate::recorder::{CHANGES, STREAM, TABLE, cell, published, seen, value};
use crate::side::side_event;

pub async fn read_back(load: &Load) -> Result<History> {
    let mut history = std::mem::take(&mut *load.recorder.0.lock());
    let client = load.client().with_timeout(Duration::from_secs(30));
    client.describe().await?;
    for partition in 0..load.partitions {
        let events = replay(&client, STREAM, partition, |it| Some(published(it))).await?;
        history.replays.push(events);
        history.changes.push(replay(&client, CHANGES, partition, row_change).await?);
    }
    for (name, stream) in &mut history.side_streams {
        for partition in 0..client.stream(&name.as_str().into()).await?.partitions {
            stream.replays.push(replay(&client, name, partition, side_event).await?);
        }
    }
    let rows: Vec<_> = client.scan(Scan::new(TABLE)).try_collect().await?;
    for row in rows {
        let cell = cell(&row.key).context("a scan gave a key that nobody wrote")?;
        if history.table.insert(cell, seen(&row.row)).is_some() {
            bail!("a scan gave {cell:?} twice");
        }
    }
    Ok(history)
}

/// The nodes that hold a partition of a stream.
pub fn replicas(client: &Client, stream: &str, partition: u32) -> Result<Vec<NodeId>> {
    let map = client.map();
    let stream = map.catalog.stream(&stream.into())?;
    let group = map.catalog.raft_partition(stream, StreamPartition(partition))?;
    Ok(map.placement(group.into()).context("no placement")?.replicas.to_vec())
}

async fn replay<T>(
    client: &Client,
    stream: &str,
    partition: u32,
    parse: impl Fn(&Record) -> Option<T>,
) -> Result<Vec<Vec<T>>> {
    let end = client.end_offset(stream, StreamPartition(partition)).await?;
    let mut copies = Vec::new();
    for node in replicas(client, stream, partition)? {
        let (mut copy, mut next, deadline) = (Vec::new(), Offset(0), now() + 60 * SECOND);
        while next < end {
            // Asked for an offset that it has deleted, a replica would read it from a peer.
            let start = if next == Offset(0) { Start::OLDEST } else { Start::Offset(next) };
            let fetch = Fetch::new(stream, StreamPartition(partition), start);
            match client.fetch_from(node, fetch).await {
                Some(Ok(page)) if page.first != next => {
                    bail!("node {node} has deleted {stream}/{partition} up to {}", page.first)
                }
                Some(Ok(page)) if !page.is_empty() => {
                    for record in page.records() {
                        copy.push(parse(&record?).context("an event cannot be parsed")?);
                    }
                    next = page.next;
                }
                other if now() > deadline => {
                    bail!("node {node} does not serve {stream}/{partition} at {next}: {other:?}")
                }
                _ => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
        copies.push(copy);
    }
    Ok(copies)
}

fn row_change(record: &Record) -> Option<RowChange> {
    let change = Change::parse(&record.event)?;
    let effect = match change.kind {
        ChangeKind::Put { value: bytes, .. } => Effect::Set(value(&bytes)),
        ChangeKind::Delete => Effect::Deleted,
        ChangeKind::Expire { .. } => Effect::Expired,
    };
    let (offset, time_ms, version) = (record.offset.0, record.time.0, change.version.0);
    Some(RowChange { offset, time_ms, cell: cell(&change.key)?, version, effect })
}
