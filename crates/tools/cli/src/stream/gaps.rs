//! `kore stream gaps` and `kore stream trim`: names the events that no replica has, accepts their loss,
//! or deletes up to them.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use kore_backup::protocol::{NodeRequest, NodeResponse, StoredOffsets, decode, encode};
use kore_client::Client;
use kore_control::ClusterMap;
use kore_model::{Batch, Name, Offset, PartitionId, StreamPartition, start_offsets};
use rangemap::RangeSet;
use serde::Serialize;

use crate::confirm::confirm;
use crate::failure::{Failure, Kind};
use crate::output::{Output, columns};

const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct List {
    stream: Name,
    /// Accept the loss of these events, so that the status and backups pass them. It deletes nothing
    #[arg(long)]
    accept: bool,
    /// Do not ask
    #[arg(long, requires = "accept")]
    yes: bool,
}

#[derive(clap::Args)]
pub struct Trim {
    stream: Name,
    #[arg(long, value_name = "N")]
    partition: u32,
    /// The first offset to keep
    #[arg(long, value_name = "OFFSET")]
    before: u64,
    /// Do not ask
    #[arg(long)]
    yes: bool,
}

#[derive(Default, Serialize)]
pub struct Gaps {
    pub gaps: Vec<Gap>,
}

/// The gaps of which the status complains, and those that it passes.
#[derive(Default, Serialize)]
pub struct AllGaps {
    #[serde(flatten)]
    pub open: Gaps,
    accepted: Vec<Gap>,
}

/// Offsets from `from` up to `before`, which no replica can read.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Gap {
    stream: Name,
    partition: u32,
    from: u64,
    before: u64,
}

#[derive(Serialize)]
struct Trimmed {
    stream: Name,
    partition: u32,
    before: u64,
}

impl List {
    pub async fn run(self, client: &Client, output: Output) -> Result<(), Failure> {
        let Self { stream: name, accept, yes } = self;
        let (stream, map) = (client.stream(&name).await?, client.describe().await?);
        let partitions = (0..stream.partitions).map(StreamPartition);
        let partitions = partitions.map(|it| map.catalog.cluster_partition(&stream, it));
        let partitions = partitions.collect::<Result<Vec<_>, _>>()?;
        let mut all = find(client, &map, &partitions).await?;
        all.open.gaps.retain(|gap| gap.stream == name);
        all.accepted.retain(|gap| gap.stream == name);
        if accept && !all.open.gaps.is_empty() {
            if !yes {
                let warning = format!(
                    "{}The status will no longer report these events as missing, and backups will lack them.",
                    all.open
                );
                confirm("accepting gaps", &warning, name.as_ref())?;
            }
            for &Gap { partition, from, before, .. } in &all.open.gaps {
                let key = routing_key(&map, partitions[partition as usize]);
                let offsets = Offset(from)..Offset(before);
                commit(client, start_offsets::accept_gap(stream.id, key, offsets)).await?;
            }
            all.accepted.append(&mut all.open.gaps);
            all.accepted.sort_unstable();
        }
        Ok(output.print(&all)?)
    }
}

fn routing_key(map: &ClusterMap, partition: PartitionId) -> Bytes {
    let mut keys = (0_u64..).map(|number| number.to_string());
    let key = keys.find(|key| map.catalog.partition_of_key(key.as_bytes()) == partition);
    key.expect("some key hashes there").into()
}

async fn commit(client: &Client, order: Batch) -> Result<(), Failure> {
    let failure = |why| Failure::new(Kind::Failed, why).advise("It is safe to run this again.");
    client.commit(order).await.map(drop).map_err(failure)
}

/// The gaps of every stream on these partitions. It fails unless all their holders answer.
pub async fn find(
    client: &Client,
    map: &ClusterMap,
    partitions: &[PartitionId],
) -> Result<AllGaps, Failure> {
    let mut all = AllGaps::default();
    for &id in partitions {
        let mut stored = BTreeMap::<_, Vec<_>>::new();
        for node in map.placement_of(id).holders() {
            let ask = async {
                let connection = client.backup_connection(map, node).await?;
                connection.call(encode(&NodeRequest::Stored(id))).await
            };
            let unknown = || {
                Failure::new(Kind::Failed, format!("node {node} did not say which events it has"))
            };
            let answer = tokio::time::timeout(TIMEOUT, ask).await.map_err(|_| unknown())??;
            let Some(NodeResponse::Stored(logs)) = decode(&answer) else { return Err(unknown()) };
            logs.into_iter().for_each(|it| stored.entry(it.stream).or_default().push(it));
        }
        for (name, stream) in &map.catalog.streams {
            let is_here =
                |&it: &u32| map.catalog.cluster_partition(stream, StreamPartition(it)) == Ok(id);
            let Some(partition) = (0..stream.partitions).find(is_here) else { continue };
            let gap = |it: Range<Offset>| Gap {
                stream: name.clone(),
                partition,
                from: it.start.0,
                before: it.end.0,
            };
            let replicas = stored.remove(&stream.id).unwrap_or_default();
            let accepted = RangeSet::from_iter(replicas.iter().flat_map(|it| ranges(&it.accepted)));
            for lacked in lacked_by_all(&replicas) {
                all.open.gaps.extend(accepted.gaps(&lacked).map(gap));
                let within =
                    |it: &Range<Offset>| it.start.max(lacked.start)..it.end.min(lacked.end);
                all.accepted.extend(accepted.overlapping(&lacked).map(within).map(gap));
            }
        }
    }
    all.open.gaps.sort_unstable();
    all.accepted.sort_unstable();
    Ok(all)
}

/// The offsets that are in some replica's hole, and that no replica stores.
fn lacked_by_all(replicas: &[StoredOffsets]) -> RangeSet<Offset> {
    let mut lacked = RangeSet::from_iter(replicas.iter().flat_map(|it| ranges(&it.holes)));
    for StoredOffsets { retained: (start, end), holes, .. } in replicas {
        let holes = RangeSet::from_iter(ranges(holes));
        holes.gaps(&(*start..*end)).for_each(|stored| lacked.remove(stored));
    }
    lacked
}

fn ranges(pairs: &[(Offset, Offset)]) -> impl Iterator<Item = Range<Offset>> {
    pairs.iter().map(|&(start, end)| start..end).filter(|it| !it.is_empty())
}

impl Trim {
    pub async fn run(self, client: &Client, output: Output) -> Result<(), Failure> {
        let Self { stream: name, partition, before, yes } = self;
        let (stream, map) = (client.stream(&name).await?, client.map());
        let id = map.catalog.cluster_partition(&stream, StreamPartition(partition))?;
        let end = client.end_offset(name.clone(), StreamPartition(partition)).await?;
        if before > end.0 {
            return Err(Failure::usage(format!("partition {partition} of {name} ends at {end}")));
        }
        if !yes {
            let mut warning = format!(
                "All the events before offset {before} of partition {partition} will be deleted for good."
            );
            if stream.retention.compaction.is_some() {
                warning +=
                    " The stream is compacted, so they may be the only events of their keys.";
            }
            confirm("trimming a stream", &warning, name.as_ref())?;
        }
        let key = routing_key(&map, id);
        commit(client, start_offsets::delete_before(stream.id, key, Offset(before))).await?;
        Ok(output.print(&Trimmed { stream: name, partition, before })?)
    }
}

impl fmt::Display for Gaps {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        table(f, &self.gaps, &[])
    }
}

impl fmt::Display for AllGaps {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        table(f, &self.open.gaps, &self.accepted)
    }
}

fn table(f: &mut fmt::Formatter<'_>, open: &[Gap], accepted: &[Gap]) -> fmt::Result {
    if open.is_empty() && accepted.is_empty() {
        return writeln!(f, "some replica has every event");
    }
    let row = |(Gap { stream, partition, from, before }, is_accepted): (&Gap, &str)| {
        let [partition, from, before] =
            [u64::from(*partition), *from, *before].map(|it| it.to_string());
        [stream.to_string(), partition, from, before, is_accepted.into()]
    };
    let all = open.iter().map(|it| (it, "no")).chain(accepted.iter().map(|it| (it, "yes")));
    columns(f, ["STREAM", "PARTITION", "FROM", "BEFORE", "ACCEPTED"], all.map(row))
}

impl fmt::Display for Trimmed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { stream, partition, before } = self;
        writeln!(
            f,
            "deleted the events before offset {before} of partition {partition} of {stream}"
        )
    }
}
