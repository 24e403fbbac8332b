//! `kore stream gaps` and `kore stream trim`: names the events that no replica has, and deletes up to
//! them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use kore_backup::protocol::{NodeRequest, NodeResponse, StoredOffsets, decode, encode};
use kore_client::Client;
use kore_control::ClusterMap;
use kore_model::{Name, Offset, PartitionId, StreamPartition, start_offsets};
use serde::Serialize;

use crate::confirm::confirm;
use crate::failure::{Failure, Kind};
use crate::output::{Output, columns};

const TIMEOUT: Duration = Duration::from_secs(10);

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

pub async fn list(client: &Client, name: &Name, output: Output) -> Result<(), Failure> {
    let (stream, map) = (client.stream(name).await?, client.describe().await?);
    let partitions = (0..stream.partitions).map(StreamPartition);
    let partitions = partitions.map(|it| map.catalog.raft_partition(&stream, it));
    let Gaps { mut gaps } = find(client, &map, &partitions.collect::<Result<Vec<_>, _>>()?).await?;
    gaps.retain(|gap| gap.stream == *name);
    Ok(output.print(&Gaps { gaps })?)
}

/// The gaps of every stream on these partitions. It fails unless all their holders answer.
pub async fn find(
    client: &Client,
    map: &ClusterMap,
    partitions: &[PartitionId],
) -> Result<Gaps, Failure> {
    let mut gaps = Vec::new();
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
            let Some(NodeResponse::Stored(all)) = decode(&answer) else { return Err(unknown()) };
            all.into_iter().for_each(|it| stored.entry(it.stream).or_default().push(it));
        }
        for (name, stream) in &map.catalog.streams {
            let is_here =
                |&it: &u32| map.catalog.raft_partition(stream, StreamPartition(it)) == Ok(id);
            for lacked in lacked_by_all(&stored.remove(&stream.id).unwrap_or_default()) {
                let (from, before) = (lacked.start.0, lacked.end.0);
                let gap = |partition| Gap { stream: name.clone(), partition, from, before };
                gaps.extend((0..stream.partitions).find(is_here).map(gap));
            }
        }
    }
    gaps.sort_unstable();
    Ok(Gaps { gaps })
}

/// The offsets that are in some replica's hole, and that no replica stores.
fn lacked_by_all(replicas: &[StoredOffsets]) -> Vec<Range<Offset>> {
    let ranges = replicas.iter().flat_map(|it| it.holes.iter().chain([&it.retained]));
    let edges: BTreeSet<_> = ranges.flat_map(|&(start, end)| [start, end]).collect();
    let mut gaps = Vec::<Range<Offset>>::new();
    for (&start, &end) in edges.iter().zip(edges.iter().skip(1)) {
        let has_start = |&(first, end): &(Offset, Offset)| (first..end).contains(&start);
        let in_hole = |it: &StoredOffsets| it.holes.iter().any(has_start);
        let lacks = |it: &StoredOffsets| in_hole(it) || !has_start(&it.retained);
        if replicas.iter().any(in_hole) && replicas.iter().all(lacks) {
            let start = gaps.pop_if(|last| last.end == start).map_or(start, |last| last.start);
            gaps.push(start..end);
        }
    }
    gaps
}

impl Trim {
    pub async fn run(self, client: &Client, output: Output) -> Result<(), Failure> {
        let Self { stream: name, partition, before, yes } = self;
        let (stream, map) = (client.stream(&name).await?, client.map());
        let id = map.catalog.raft_partition(&stream, StreamPartition(partition))?;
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
        let mut keys = (0_u64..).map(|number| number.to_string());
        let key = keys.find(|key| map.catalog.partition_of_key(key.as_bytes()) == id);
        let key = key.expect("some key hashes there").into();
        let done =
            client.commit(start_offsets::delete_before(stream.id, key, Offset(before))).await;
        done.map_err(|why| {
            Failure::new(Kind::Failed, why).advise("It is safe to run this again.")
        })?;
        Ok(output.print(&Trimmed { stream: name, partition, before })?)
    }
}

impl fmt::Display for Gaps {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.gaps.is_empty() {
            return writeln!(f, "some replica has every event");
        }
        let row = |Gap { stream, partition, from, before }: &Gap| {
            [stream.to_string(), partition.to_string(), from.to_string(), before.to_string()]
        };
        columns(f, ["STREAM", "PARTITION", "FROM", "BEFORE"], self.gaps.iter().map(row))
    }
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
