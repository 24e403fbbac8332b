//! The final reads, once the load has ended. They replay the streams, read every key, and replay
//! the streams again from each replica. Whichever part of a batch is seen first, a later read must
//! see the rest.

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, stream};
use kore_client::{Fetch, Start};
use kore_model::{Key, Name, NotAttempted, Offset, Request, Response, StreamPartition};
use kore_wire::{DEFAULT_TIMEOUT, pb};

use crate::clients::Clients;
use crate::node::{self, Node, Stamped};
use crate::wait;

const READS_AT_ONCE: usize = 512;
const REPLAYS_AT_ONCE: usize = 16;

pub async fn run(clients: &Clients) -> Result<()> {
    replay_all(clients, None).await?;
    let keys: Vec<Key> = clients.written.lock().iter().cloned().collect();
    all(keys.into_iter().map(|key| ask(clients, Request::Get(key))), READS_AT_ONCE).await?;
    for node in &clients.nodes {
        replay_all(clients, Some(node)).await?;
    }
    Ok(())
}

pub fn logs(clients: &Clients) -> impl Iterator<Item = (&Name, StreamPartition)> {
    let streams = clients.names.streams().into_iter();
    streams.flat_map(|stream| clients.partitions(stream).map(move |partition| (stream, partition)))
}

pub async fn end(clients: &Clients, stream: &Name, partition: StreamPartition) -> Result<u64> {
    match ask(clients, Request::EndOffset { stream: stream.clone(), partition }).await? {
        Response::Offset(end) => Ok(end.0),
        other => bail!("{other:?} is not an end offset"),
    }
}

/// Stops at the first error.
async fn all<T>(
    jobs: impl Iterator<Item = impl Future<Output = Result<T>>>,
    at_once: usize,
) -> Result<()> {
    let mut results = stream::iter(jobs).buffer_unordered(at_once);
    while results.next().await.transpose()?.is_some() {}
    Ok(())
}

async fn ask(clients: &Clients, request: Request) -> Result<Response> {
    let what = format!("{request:?} is answered");
    wait::until(&what, || async {
        let route = clients.any_library(&mut rand::rng());
        match clients.call(route, request.clone(), DEFAULT_TIMEOUT).await {
            failure @ (Response::NotAttempted(_) | Response::Unknown(_)) => bail!("{failure:?}"),
            response => Ok(response),
        }
    })
    .await
}

/// From one node's own replicas, or else through the library.
async fn replay_all(clients: &Clients, node: Option<&Node>) -> Result<()> {
    let reader = format!("replay from {}", node.map_or("the library", |node| &node.address));
    all(logs(clients).map(|log| replay(clients, node, log, &reader)), REPLAYS_AT_ONCE).await
}

pub async fn replay(
    clients: &Clients,
    node: Option<&Node>,
    log: (&Name, StreamPartition),
    reader: &str,
) -> Result<()> {
    let (stream, partition) = log;
    let (mut next, end) = (0, end(clients, stream, partition).await?);
    while next < end {
        // Pages of all sizes, down to less than one event.
        let max_bytes = 1 << rand::random_range(4..=20);
        let fetch = Fetch { max_bytes, ..Fetch::new(stream.clone(), partition, own_start(next)) };
        let what = format!("the {reader} gets {stream}/{partition}@{next}");
        let page = wait::until(&what, || async {
            let events = page(clients, node, fetch.clone()).await?;
            ensure!(events.as_ref().is_none_or(|events| !events.is_empty()), "the page is empty");
            Ok(events)
        });
        let Some(events) = page.await? else { break };
        ensure!(
            next > 0 || events[0].0 == 0,
            "the {reader} lacks the start of {stream}/{partition}"
        );
        clients.deliver(reader, None, log, &events);
        next = events.iter().map(|(offset, ..)| offset + 1).fold(next + 1, u64::max);
    }
    Ok(())
}

/// Where to read `next` from. Asked for an offset that it has deleted, a replica would read it from a
/// peer. So the first read is from its own oldest event, whose offset the caller must check.
pub fn own_start(next: u64) -> Start {
    if next == 0 { Start::OLDEST } else { Start::Offset(Offset(next)) }
}

/// `None` if the node has no replica of the partition.
async fn page(
    clients: &Clients,
    node: Option<&Node>,
    fetch: Fetch,
) -> Result<Option<Vec<Stamped>>> {
    let Some(node) = node else {
        let records = clients.libraries[0].fetch(fetch).await?.records();
        let events = records.map(|record| record.map(|r| (r.offset.0, r.time.0, r.event)));
        return Ok(Some(events.collect::<Result<_, _>>()?));
    };
    match node.fetch(Fetch { decoded: true, direct: true, ..fetch }.into()).await? {
        pb::fetch_response::Result::Page(page) => Ok(Some(node::events(page))),
        pb::fetch_response::Result::NotAttempted(refusal) => match NotAttempted::try_from(refusal)?
        {
            NotAttempted::NotLeader { .. } => Ok(None),
            other => Err(other.into()),
        },
    }
}
