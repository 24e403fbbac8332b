//! A partition without a majority acknowledges nothing, and the damage stays there.

use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kore_client::Start;
use kore_local::Options;
use kore_model::{Batch, Outcome, PartitionId};
use serde_json::json;

use crate::support::{Kore, STREAM, committed, key, soon, until};

const BRIEFLY: Duration = Duration::from_secs(2);

#[tokio::test]
async fn partitions_without_a_majority_acknowledge_nothing_while_the_others_go_on() {
    let mut kore = Kore::start(5).await;
    kore.settle().await;
    let mut tail = kore.client.tail(STREAM, Start::End).await.unwrap();
    // That leaves one replica of partitions 0 and 1, and two or three of the rest.
    kore.nodes.kill(1);
    kore.nodes.kill(2);

    let (dead, live) = (kore.key_on(0, "dead"), kore.key_on(3, "live"));
    let both = Batch::new().put(dead.clone(), "both").put(live.clone(), "both");
    let hasty = kore.client.with_timeout(BRIEFLY);
    let (alone, from_dead, from_live, read) = tokio::join!(
        hasty.commit_outcome(Batch::new().append(STREAM, kore.event_on(1, "alone"))),
        hasty.commit_outcome(Batch { home: Some(PartitionId(0)), ..both.clone() }),
        hasty.commit_outcome(Batch { home: Some(PartitionId(3)), ..both }),
        hasty.get(dead.clone()),
    );
    for outcome in [&alone, &from_dead, &from_live] {
        assert!(matches!(outcome, Outcome::NotAttempted(_) | Outcome::Unknown(_)), "{outcome:?}");
    }
    assert!(read.is_err(), "{read:?}");

    for partition in 2..5 {
        let others = (2..5).map(|p| kore.key_on(p, "other"));
        let batch = others.fold(Batch::new(), |batch, key| batch.put(key, "goes on"));
        let event = kore.event_on(partition, "goes on");
        committed(kore.client.commit_outcome(batch.append(STREAM, event.clone())).await);
        assert_eq!(soon(tail.next()).await.unwrap().unwrap().record.event, event);
    }

    kore.nodes.restart(1).unwrap();
    kore.nodes.restart(2).unwrap();
    kore.settle().await;
    kore.drain().await;
    let is_refused = |outcome| matches!(outcome, &Outcome::NotAttempted(_));
    let rows = kore.client.get_many([dead.clone(), live]).await.unwrap();
    assert_eq!(rows[0].is_some(), rows[1].is_some(), "{rows:?}");
    assert!(rows[0].is_none() || !(is_refused(&from_dead) && is_refused(&from_live)));
    assert!(kore.values(1).await.is_empty() || !is_refused(&alone));
    kore.client.put(dead, "healed").await.unwrap();
}

/// A node has 64 MiB for the requests that it forwards, and is sent more for a dead partition.
#[tokio::test]
async fn requests_for_a_dead_partition_leave_room_for_the_others() {
    let mut kore = Kore::start_with_http(5).await;
    kore.settle().await;
    kore.nodes.kill(1);
    kore.nodes.kill(2);
    let put = |partition| {
        let key = String::from_utf8(kore.key_on(partition, "large").bytes.into()).unwrap();
        json!({"parts": [{"put": {"table": "orders", "key": key, "value": "x".repeat(500_000)}}]})
    };
    let (http, dead, live) = (kore.http(4), put(1), put(3));
    let mut stuck = FuturesUnordered::new();
    // Each one either stays, or is refused at once.
    for _ in 0..160 {
        stuck.push(http.batch(&dead));
        _ = tokio::time::timeout(Duration::from_millis(20), stuck.next()).await;
    }
    let answer = async {
        until("a sound partition commits", async || http.batch(&live).await.status == 200).await;
    };
    let began = Instant::now();
    tokio::select! {
        () = answer => {}
        _ = stuck.by_ref().count() => panic!("no request waited for the dead partition"),
    }
    assert!(began.elapsed() < Duration::from_secs(30), "it waited for the others' deadlines");
}

/// The first request for each dead partition is always forwarded, and together they fill the pool.
#[tokio::test]
async fn requests_for_many_dead_partitions_give_way_to_a_sound_one() {
    let flags = vec!["--memory-limit=512MiB".into()];
    let options = Options { flags, partitions: 80, reserves_http: true, ..Kore::options(5) };
    let mut kore = Kore::start_with(options).await;
    kore.settle().await;
    let map = kore.client.map();
    let holds = |partition: u32, node| {
        let replicas = &map.placement_of(PartitionId(partition)).replicas;
        replicas.iter().any(|it| map.members[it].address == kore.nodes.address(node))
    };
    let put = |partition| {
        let key = String::from_utf8(kore.key_on(partition, "large").bytes.into()).unwrap();
        json!({"parts": [{"put": {"table": "orders", "key": key, "value": "x".repeat(900_000)}}]})
    };
    let dead: Vec<_> = (0..80).filter(|&it| holds(it, 1) && holds(it, 2)).map(put).collect();
    let live = (0..80).find(|&it| !holds(it, 1) && !holds(it, 2)).map(put).unwrap();
    assert!(dead.len() > 20, "{} requests do not fill the pool", dead.len());
    kore.nodes.kill(1);
    kore.nodes.kill(2);

    let (http, began, mut stuck) = (kore.http(4), Instant::now(), FuturesUnordered::new());
    for batch in &dead {
        stuck.push(http.batch(batch));
        _ = tokio::time::timeout(Duration::from_millis(20), stuck.next()).await;
    }
    until("a sound partition commits", async || http.batch(&live).await.status == 200).await;
    assert!(began.elapsed() < Duration::from_secs(45), "it waited for the others' deadlines");
}

#[tokio::test]
async fn the_command_says_that_an_outcome_is_unknown_and_how_to_learn_it() {
    let mut kore = Kore::start(3).await;
    let name = String::from_utf8(kore.key_on(0, "total").bytes.into()).unwrap();
    let add = format!("table add orders {name} 1 --floor 0");
    // The leader must take the batch before it misses its followers, which a busy machine can
    // spoil.
    let mut attempt = None;
    until("a write is caught in the log", async || {
        kore.settle().await;
        [1, 2].into_iter().for_each(|node| kore.nodes.freeze(node));
        let first = kore.nodes.address(0);
        let caught =
            attempt.insert(kore.run(&format!("{add} --servers {first} --timeout 1s --json")));
        [1, 2].into_iter().for_each(|node| kore.nodes.thaw(node));
        caught.code != 4
    })
    .await;
    let attempt = attempt.unwrap();
    attempt.failed(5, &["may or may not", "1 of 3 replicas reachable", "at most once"]);

    let answer: serde_json::Value = serde_json::from_str(&attempt.stdout).unwrap();
    let id = answer["request_id"].as_str().unwrap();
    attempt.failed(5, &[&format!("--request-id {id}")]);
    assert_eq!(kore.run(&format!("{add} --request-id {id} --json")).json()["writes"][0]["sum"], 1);
}

#[tokio::test]
async fn nodes_that_are_killed_while_another_is_down_serve_again_by_themselves() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    kore.nodes.kill(2);
    kore.client.put(key("k"), "kept").await.unwrap();
    // Only a replica that is past probation by its node's last mark needs no more than a quorum.
    tokio::time::sleep(BRIEFLY).await;
    kore.nodes.kill_all();
    kore.nodes.restart(0).unwrap();
    kore.nodes.restart(1).unwrap();
    assert_eq!(kore.value(&key("k")).await.unwrap(), "kept");
}

#[tokio::test]
async fn disks_with_no_flush_record_wait_until_the_operator_trusts_them() {
    let mut kore = Kore::start(3).await;
    kore.client.put(key("k"), "kept").await.unwrap();
    kore.nodes.forget_flush_records();
    kore.nodes.kill_all();
    kore.nodes.restart(0).unwrap();
    kore.nodes.restart(1).unwrap();

    until("status says who waits for whom", async || {
        let status = kore.run("cluster status --timeout 2s").stdout;
        let waits = |node| status.contains(&format!("Node {node} waits to hear from node 3, in 5"));
        waits(1) && waits(2) && status.contains("No majority") && status.contains("UNHEALTHY")
    })
    .await;
    kore.run("table put orders k lost --timeout 1s").failed(4, &["Nothing was written"]);

    for node in 0..2 {
        let trust = format!("cluster trust-disk {}", kore.nodes.address(node));
        kore.run(&trust).failed(2, &["lose acknowledged writes", "--yes"]);
        kore.run(&format!("{trust} --yes")).text();
    }
    assert_eq!(kore.value(&key("k")).await.unwrap(), "kept");
}
