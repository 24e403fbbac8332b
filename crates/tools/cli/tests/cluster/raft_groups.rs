//! Partitions that share a Raft group must each behave as if they had one of their own.

use std::collections::BTreeSet;
use std::time::Duration;

use kore_client::{Fetch, Start};
use kore_local::Options;
use kore_model::{
    Batch, Condition, NotAttempted, Offset, Outcome, PartitionId, Request, RequestId, Response,
    Scan, ScanDetail, ScanView, StreamPartition,
};
use kore_wire::{Call, CallOptions, CallResponse, pb};

use crate::backup;
use crate::support::command::{backup_dir, command, finish};
use crate::support::{Kore, STREAM, TABLE, committed};

const PARTITIONS: u32 = 7;

fn options(nodes: usize) -> Options {
    Options { partitions: PARTITIONS, raft_groups: Some(2), ..Kore::options(nodes) }
}

/// Partition `p` gets `p + 1` rows and as many events.
fn payments(kore: &Kore) -> Vec<Batch> {
    let payment = |(partition, number): (u32, u32)| {
        let name = format!("order/{partition}/{number}");
        let id = RequestId::undated(name.clone().into(), Duration::from_secs(3600));
        let batch = Batch::new().with_id(id).put(kore.key_on(partition, &name), "paid");
        batch.append(STREAM, kore.event_on(partition, number))
    };
    (0..PARTITIONS).flat_map(|it| (0..=it).map(move |number| (it, number))).map(payment).collect()
}

async fn filled(nodes: usize) -> Kore {
    let kore = Kore::start_with(options(nodes)).await;
    for batch in payments(&kore) {
        committed(kore.client.commit_outcome(batch).await);
    }
    kore
}

async fn first_offset(client: &kore_client::Client, partition: u32) -> Offset {
    let page = client
        .fetch(Fetch::new(STREAM, StreamPartition(partition), Start::Time(Default::default())))
        .await;
    page.unwrap().records().next().unwrap().unwrap().offset
}

#[tokio::test]
async fn a_new_cluster_has_48_raft_groups_by_default() {
    let kore = Kore::start_with(Options { partitions: 512, ..Kore::options(1) }).await;
    assert!(
        kore.run("cluster status --wait 60s").text().contains("512 partitions in 48 Raft groups")
    );
}

#[tokio::test]
async fn partitions_of_one_raft_group_have_their_own_offsets_and_trims() {
    let mut kore = filled(1).await;
    let at = |offset| {
        let (stream, partition) = (STREAM.into(), StreamPartition(4));
        let conditions = vec![Condition::NextOffset { stream, partition, offset }];
        Batch { conditions, ..Batch::new() }.put(kore.key_on(1, "checked"), "")
    };
    assert!(matches!(kore.client.commit_outcome(at(Offset(1))).await, Outcome::Aborted(_)));
    committed(kore.client.commit_outcome(at(Offset(5))).await);
    kore.run(&format!("stream trim {STREAM} --partition 2 --before 2 --yes")).text();
    kore.run(&format!("stream trim {STREAM} --partition 6 --before 1 --yes")).text();
    for _ in 0..2 {
        for (partition, first) in (0..).zip([0, 0, 2, 0, 0, 0, 1]) {
            assert_eq!(kore.end(partition).await, Offset(u64::from(partition) + 1));
            assert_eq!(first_offset(&kore.client, partition).await, Offset(first));
        }
        kore.nodes.kill(0);
        kore.nodes.restart(0).unwrap();
        kore.settle().await;
    }
}

#[tokio::test]
async fn a_scan_or_a_count_of_one_partition_leaves_out_the_others_of_its_raft_group() {
    let kore = filled(1).await;
    let snapshot = kore.client.snapshot(Scan::new(TABLE)).await.unwrap().view;
    for view in [ScanView::Live, ScanView::NewPartitionSnapshot, snapshot] {
        for partition in (0..PARTITIONS).map(PartitionId) {
            if view == snapshot {
                kore.client.put(kore.key_on(partition.0, "later"), "").await.unwrap();
            }
            let scan = Scan { partition, view, ..Scan::new(TABLE) };
            let rows = kore.client.scan_partition(scan.clone()).await.unwrap().rows;
            let prefix = format!("order/{partition}/");
            assert!(rows.iter().all(|it| it.key.starts_with(prefix.as_bytes())), "{rows:?}");
            let count = kore.client.scan_partition(scan.with_detail(ScanDetail::Count)).await;
            let expected = u64::from(partition.0) + 1;
            assert_eq!((rows.len() as u64, count.unwrap().count), (expected, expected));
        }
    }
}

#[tokio::test]
async fn a_client_that_knows_only_partitions_is_told_the_leader_of_each() {
    let mut kore = Kore::start_with(options(3)).await;
    kore.settle().await;
    let mut follower = kore.plain(2).await;
    let description = follower.describe(pb::DescribeRequest::default()).await.unwrap().into_inner();
    let named: BTreeSet<_> = description.leaders.iter().filter_map(|it| it.partition).collect();
    assert_eq!(named, (0..PARTITIONS).collect());
    let placements = description.decoded_map().unwrap().unwrap().partitions;
    let firsts = Vec::from_iter(placements.iter().map(|it| it.replicas[0]));
    assert_eq!(firsts, [1, 2, 1, 2, 1, 2, 1]);
    for partition in 0..PARTITIONS {
        let options = CallOptions { direct: true, ..None.into() };
        let request = Request::Get(kore.key_on(partition, "key"));
        let call = pb::Call::from(Call { correlation_id: 1, options, request });
        let mut answers =
            follower.pipeline(futures::stream::iter([call])).await.unwrap().into_inner();
        let answer = CallResponse::try_from(answers.message().await.unwrap().unwrap()).unwrap();
        let Response::NotAttempted(NotAttempted::NotLeader { partition: named, .. }) =
            answer.response
        else {
            panic!("{answer:?}");
        };
        assert_eq!(named, Some(PartitionId(partition)));
    }
}

#[tokio::test]
async fn a_client_that_knows_only_partitions_finds_each_in_the_status_and_counts_no_key_twice() {
    let kore = filled(1).await;
    let status = kore.plain(0).await.node_status(pb::Unit {}).await.unwrap().into_inner();
    let serving = status.replicas.iter().filter(|it| it.serving).filter_map(|it| it.partition);
    assert_eq!(BTreeSet::from_iter(serving), (0..PARTITIONS).collect());
    assert_eq!(status.replicas.iter().map(|it| it.keys).sum::<u64>(), payments(&kore).len() as u64);
    let by_group = kore.client.node_status(kore.nodes.address(0)).await.unwrap().replicas;
    assert_eq!(by_group.iter().filter_map(|it| it.group.data_group()).count(), 2);
}

#[tokio::test]
async fn the_status_says_when_a_cluster_has_more_nodes_than_raft_groups() {
    let kore = Kore::start_with(options(3)).await;
    assert!(kore.run("cluster status --wait 60s").text().contains("outgrown its Raft groups"));
}

#[tokio::test]
async fn restores_that_keep_split_and_merge_the_raft_groups_lose_nothing() {
    let (kore, store) = (filled(1).await, backup_dir());
    let store = store.path().display().to_string();
    kore.run(&format!("stream trim {STREAM} --partition 4 --before 2 --yes")).text();
    let groups = ["ledger", "fraud", "mail", "audit", "tax"];
    for group in groups {
        kore.run(&format!("group reset {group} {STREAM} --to-end")).text();
    }
    let contents = async |client: &kore_client::Client| {
        let (mut batches, mut offsets, mut progress) = (Vec::new(), Vec::new(), Vec::new());
        for retry in payments(&kore) {
            let row = client.get(retry.writes[0].key.clone()).await.unwrap();
            batches.push((row, committed(client.commit_outcome(retry).await)));
        }
        for partition in 0..PARTITIONS {
            let end = client.end_offset(STREAM, StreamPartition(partition)).await.unwrap();
            offsets.push(first_offset(client, partition).await..end);
        }
        for group in groups {
            let status = client.describe_group(group).await.unwrap();
            progress.extend(status.partitions.iter().map(|it| it.1.committed.unwrap()));
        }
        assert_eq!(progress.len(), groups.len() * PARTITIONS as usize);
        (batches, offsets, progress)
    };
    let (expected, mut restored) = (contents(&kore.client).await, None::<kore_local::Cluster>);
    for (flag, count) in [("", 2), ("--raft-groups 5", 5), ("--raft-groups 1", 1)] {
        let from = restored.as_ref().unwrap_or(&kore.nodes).address(0);
        let create = format!("backup create {store} --servers {from} --timeout 60s --json");
        let created = finish(&mut command(&create)).json();
        let cluster = restored.insert(kore_local::Cluster::prepare(options(1)).unwrap());
        let restore = backup::restore(&store, backup::name(&created), cluster);
        finish(&mut command(&format!("{restore} --raft-groups 8"))).failed(2, &["no more than"]);
        let done = finish(&mut command(&format!("{restore} {flag} --json"))).json();
        assert_eq!(done["partitions"], PARTITIONS);
        backup::start(cluster);
        let client = backup::connect(cluster).await;
        assert_eq!(client.map().layout().group_count(), count);
        assert_eq!(contents(&client).await, expected);
        // Every log must take a leap of the time.
        let accept =
            format!("cluster accept-clocks --yes --timeout 60s --servers {}", cluster.address(0));
        finish(&mut command(&accept)).text();
        for partition in 0..PARTITIONS {
            client.put(kore.key_on(partition, "later"), "").await.unwrap();
        }
    }
}
