//! A consumer group's offsets cannot take a node past its memory limit, stored or fetched.

use std::time::Duration;

use bytes::Bytes;
use kore_local::Options;
use kore_model::group::{GroupError, GroupResult, StreamPartitionRef};
use kore_model::{
    Batch, CommittedOffset, NotAttempted, Offset, Outcome, Retention, StreamPartition,
};
use kore_wire::{CallOptions, GroupCall, NativeGroupRequest, pb};

use crate::support::{Kore, TEST_TIMEOUT, key, soon, until};

const PARTITIONS: u32 = 16;
const STREAMS: u32 = 16;

async fn start(nodes: usize) -> Kore {
    let flags = vec!["--memory-limit=400MiB".into()];
    let kore =
        Kore::start_with(Options { flags, partitions: PARTITIONS, ..Kore::options(nodes) }).await;
    for n in 0..STREAMS {
        kore.client.create_stream(format!("s{n}"), None, Retention::default()).await.unwrap();
    }
    kore
}

fn message(group: &str, request: NativeGroupRequest) -> pb::GroupRequest {
    let options = CallOptions {
        timeout: TEST_TIMEOUT,
        direct: false,
        coordinator: None,
        unconfirmed: false,
        ticket: None,
    };
    GroupCall { group: group.into(), options, request }.into()
}

/// Sets the group's offset in every partition of every stream.
async fn reset(kore: &Kore, group: &str, metadata_bytes: usize) -> GroupResult {
    let offset = |n| {
        let stream = format!("s{}", n / PARTITIONS).into();
        let at = StreamPartitionRef { stream, partition: StreamPartition(n % PARTITIONS) };
        (at, CommittedOffset { offset: Offset(0), metadata: "m".repeat(metadata_bytes) })
    };
    let request = NativeGroupRequest::ResetOffsets((0..STREAMS * PARTITIONS).map(offset).collect());
    let response = kore.plain(0).await.group(message(group, request)).await.unwrap();
    response.into_inner().try_into().unwrap()
}

#[tokio::test]
async fn near_the_limit_new_offsets_are_bounded_and_old_ones_still_move() {
    let (kore, value) = (start(1).await, Bytes::from(vec![7; 1 << 20]));
    let hasty = kore.client.with_timeout(Duration::from_secs(2));
    for number in 0..400 {
        let put = Batch::new().put(key(number), value.clone());
        if let Outcome::NotAttempted(NotAttempted::NearLimit { .. }) =
            hasty.commit_outcome(put).await
        {
            break;
        }
    }
    // These would take 160 MB. The node may leave its limit for a moment, as it frees its caches.
    let mut previous = None;
    for group in (0..1000).map(|n| format!("{n:0249}")) {
        match reset(&kore, &group, 256).await {
            Err(GroupError::NotAttempted(NotAttempted::NearLimit { .. })) => {
                let previous: String = previous.expect("there is an allowance");
                return until("it commits", async || reset(&kore, &previous, 256).await.is_ok())
                    .await;
            }
            Ok(_) => previous = Some(group),
            Err(_) => {}
        }
    }
    panic!("no commit was refused");
}

#[tokio::test]
async fn pipelined_fetches_of_a_megabyte_of_offsets() {
    const FETCHES: usize = 3000;
    let mut kore = start(3).await;
    kore.settle().await;
    let map = kore.client.map();
    let placement = map.placement(map.group_of(map.catalog.partition_of_group("g"))).unwrap();
    let leader = kore.nodes.node_at(&map.members[&placement.replicas[0]].address).unwrap();
    until("the offsets are stored", async || reset(&kore, "g", 4000).await.is_ok()).await;
    let fetch = message("g", NativeGroupRequest::FetchOffsets(Vec::new()));
    let request = Some(pb::call::Request::Group(fetch.into()));
    let calls = futures::stream::iter(vec![pb::Call { request, ..Default::default() }; FETCHES]);
    let followers = || (0..3).filter(move |&node| node != leader);
    followers().for_each(|node| kore.nodes.freeze(node));
    let mut answers = kore.plain(leader).await.pipeline(calls).await.unwrap().into_inner();
    // The fetches wait for a follower together, and are then all answered at once.
    tokio::time::sleep(Duration::from_millis(300)).await;
    followers().for_each(|node| kore.nodes.thaw(node));
    // The node may hang up on a client that reads too slowly.
    for _ in 0..FETCHES {
        let Ok(Some(_)) = soon(answers.message()).await else { break };
    }
    let peak = kore.client.node_status(kore.nodes.address(leader)).await.unwrap().peak_rss_bytes;
    assert!(peak < 400 << 20, "the node grew to {} MiB", peak >> 20);
}

/// Every replica stores the offsets, so it is not enough that the coordinator has room.
#[tokio::test]
async fn a_follower_near_its_limit_bounds_offsets_too() {
    let mut kore = start(3).await;
    let map = kore.client.map();
    let placement = map.placement(map.group_of(map.catalog.partition_of_group("g"))).unwrap();
    let follower = placement.replicas[1..]
        .iter()
        .filter_map(|it| kore.nodes.node_at(&map.members[it].address))
        .find(|&node| node != 0)
        .unwrap();
    kore.nodes.options_mut().flags = vec!["--memory-limit=4MiB".into()];
    kore.nodes.kill(follower);
    kore.nodes.restart(follower).unwrap();
    kore.settle().await;
    until("long metadata is refused", async || {
        let refusal = reset(&kore, "g", 300).await.err();
        matches!(refusal, Some(GroupError::NotAttempted(NotAttempted::NearLimit { .. })))
    })
    .await;
    until("short metadata is stored", async || reset(&kore, "g", 0).await.is_ok()).await;
}
