//! A cluster that has a standby changes nothing after most of its nodes were down, until it knows that
//! the standby was not promoted.

use std::time::Duration;

use kore_backup::protocol::{NodeRequest, NodeResponse, decode, encode};
use kore_local::Cluster;
use kore_model::NodeId;

use crate::backup::pay;
use crate::backup_follow::Store;
use crate::standby::{fence, is_fenced, stand_by, standby};
use crate::support::{Kore, STREAM, TABLE, until};

/// It is longer than a site lease.
const OUTAGE: Duration = Duration::from_secs(6);

/// Starts a cluster that knows of its standby, with no follower running.
async fn with_standby(nodes: usize) -> (Kore, Store) {
    let (mut kore, store) = (Kore::start(nodes).await, Store::new());
    tell_of_standby(&mut kore, &store).await;
    (kore, store)
}

pub async fn tell_of_standby(kore: &mut Kore, store: &Store) {
    let _follower = store.follow(kore, "");
    store.next_point().await;
    stand_by(store, &Cluster::prepare(Kore::options(1)).unwrap(), 0).await;
    until("it knows of the standby", async || knows_of_standby(kore).await).await;
    kore.settle().await;
}

pub async fn knows_of_standby(kore: &Kore) -> bool {
    let node = kore.client.backup_connection(&kore.client.map(), NodeId(1)).await.unwrap();
    let answer = decode(&node.call(encode(&NodeRequest::Map)).await.unwrap());
    matches!(answer, Some(NodeResponse::Map(map)) if map.standby.exists)
}

async fn await_doubt(kore: &Kore) {
    let says_so = async || kore.run("cluster status").stdout.contains("kore standby forget");
    until("the status says why it waits", says_so).await;
}

#[tokio::test]
async fn a_lost_site_that_returns_takes_no_write_though_one_node_outlived_its_majority() {
    let (mut kore, store) = with_standby(3).await;
    (1..3).for_each(|node| kore.nodes.kill(node));
    standby(&store, "promote", "--yes --site-is-lost").text();
    tokio::time::sleep(OUTAGE).await;
    kore.nodes.restart(1).unwrap();
    kore.nodes.restart(2).unwrap();
    await_doubt(&kore).await;
    for key in 0..12 {
        let put = kore.run(&format!("table put {TABLE} {key} paid --timeout 300ms --json"));
        assert!(matches!(put.code, 4 | 5), "it is neither refused nor unknown: {put:?}");
    }
    kore.run("table create later --timeout 1s");

    let _follower = store.follow(&kore, "");
    assert!(is_fenced(&kore.client).await);
    assert_eq!(kore.run(&format!("table export {TABLE}")).text(), "");
    assert!(!kore.run("table list").text().contains("later"));
}

#[tokio::test]
async fn a_site_that_returns_fires_no_timer_until_an_operator_says_that_it_may() {
    let (mut kore, store) = with_standby(1).await;
    kore.run("table create timers --changes fired").text();
    let fired = |kore: &Kore| kore.run("stream fetch fired --json").text().lines().count() > 1;
    let began = std::time::Instant::now();
    kore.run("table put timers order due --ttl 3s").text();
    kore.nodes.kill(0);
    // On a busy machine the timer may have fired before the stop.
    let was_due = began.elapsed() >= Duration::from_secs(3);
    kore.nodes.restart(0).unwrap();
    await_doubt(&kore).await;
    tokio::time::sleep(OUTAGE).await;
    assert!(was_due || !fired(&kore));
    kore.run(&format!("standby forget {}", store.location())).text();
    until("the timer fires", async || fired(&kore)).await;
}

#[tokio::test]
async fn a_cluster_with_a_standby_needs_no_follower_while_a_majority_runs() {
    let (mut kore, _store) = with_standby(3).await;
    tokio::time::sleep(OUTAGE).await;
    for node in 0..3 {
        kore.nodes.kill(node);
        kore.nodes.restart(node).unwrap();
        kore.settle().await;
    }
    pay(&kore, 0..10).await;
}

#[tokio::test]
async fn a_follower_that_starts_before_the_nodes_waits_and_then_lets_them_take_writes() {
    let (mut kore, store) = with_standby(1).await;
    kore.nodes.kill(0);
    let follower = store.follow(&kore, "--timeout 1s");
    until("it waits", async || follower.log().contains("waiting for the cluster")).await;
    kore.nodes.restart(0).unwrap();
    pay(&kore, 0..10).await;
}

#[tokio::test]
async fn a_fenced_cluster_changes_no_table_stream_or_user_until_the_fence_is_lifted() {
    let (kore, store) = (Kore::secured(1).await, Store::new());
    fence(&kore, &store).await;
    let changes = [
        "table create later".to_owned(),
        "table create ordered --ordered".into(),
        "stream create later".into(),
        format!("stream alter {STREAM} --quota 1GiB"),
        format!("stream drop {STREAM} --yes"),
        format!("table drop {TABLE} --yes"),
        "user create later".into(),
    ];
    for change in &changes {
        assert!(kore.run(change).stderr.contains("its standby is taking over"), "{change}");
    }
    standby(&store, "cancel", "").text();
    let _follower = store.follow(&kore, "");
    store.next_point().await;
    until("it commits again", async || !is_fenced(&kore.client).await).await;
    changes.iter().for_each(|change| _ = kore.run(change).text());
}

/// To the nodes, a follower that cannot reach the store is like none.
#[tokio::test]
#[should_panic(expected = "known issue 1453")]
async fn a_site_that_keeps_running_while_cut_off_takes_no_write_after_the_promotion() {
    let (kore, store) = with_standby(1).await;
    standby(&store, "promote", "--yes --site-is-lost").text();
    let put = kore.run(&format!("table put {TABLE} order paid"));
    assert_ne!(put.code, 0, "known issue 1453: the first site committed after the promotion");
}
