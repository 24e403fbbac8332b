//! An operator accepts the loss of events that no replica has.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use kore_backup::protocol::{NodeRequest, NodeResponse, decode, encode};
use kore_local::{Cluster, Options};
use kore_model::{StreamId, StreamPartition};
use kore_wire::NodeStatus;
use serde_json::{Value, json};

use crate::backup::{name, restore, start};
use crate::backup_follow::Store;
use crate::history::segments;
use crate::standby::{stand_by, standby, take_over};
use crate::support::command::{Finished, command, finish};
use crate::support::{Kore, STREAM, until};

const EVENTS: u64 = 9;
const LOST: u64 = 5;

fn value(offset: u64) -> String {
    format!("{offset:010}").repeat(10_000)
}

/// Every replica of partition 0 has lost the event at [`LOST`], and the status says so.
async fn with_a_gap(options: Options) -> Kore {
    let mut kore = Kore::start_uncompressed(options).await;
    for offset in 0..EVENTS {
        kore.client.append(STREAM, kore.event_on(0, value(offset))).await.unwrap();
    }
    // A backup has every replica write a checkpoint, so the log does not bring the event back.
    let store = Store::new();
    kore.run(&format!("backup create {}", store.location())).text();
    let nodes = 0..kore.nodes.nodes();
    nodes.clone().for_each(|node| _ = kore.nodes.stop(node));
    nodes.for_each(|node| change_first_byte(&kore, node, b'0', b'x'));
    start(&mut kore.nodes);
    until("the status has the gap", async || {
        fetch(&kore.nodes, LOST, "--timeout 1s");
        kore.run("cluster status --json").status()["gaps"] == the_gap()
    })
    .await;
    kore
}

/// Changes the first byte of the value at [`LOST`], in the node's file.
fn change_first_byte(kore: &Kore, node: usize, from: u8, to: u8) {
    let mark = [&[from], &value(LOST).as_bytes()[1..20]].concat();
    let find = |path: PathBuf| {
        let at = fs::read(&path).ok()?.windows(mark.len()).position(|it| it == mark)?;
        Some((path, at as u64))
    };
    let (path, at) = segments(kore, node).into_iter().find_map(find).unwrap();
    fs::File::options().write(true).open(path).unwrap().write_all_at(&[to], at).unwrap();
}

fn the_gap() -> Value {
    json!([{ "stream": STREAM, "partition": 0, "from": LOST, "before": LOST + 1 }])
}

fn run(cluster: &Cluster, line: &str) -> Finished {
    let timeout = if line.contains("--timeout") { "" } else { "--timeout 60s" };
    finish(&mut command(&format!("{line} {timeout} --servers {}", cluster.addresses().join(","))))
}

fn fetch(cluster: &Cluster, from: u64, flags: &str) -> Finished {
    run(cluster, &format!("stream fetch {STREAM} --partition 0 --from {from} --json {flags}"))
}

fn assert_serves(cluster: &Cluster, offsets: std::ops::Range<u64>) {
    let fetched = fetch(cluster, offsets.start, &format!("--limit {}", offsets.clone().count()));
    let events = fetched.text().lines().map(|it| serde_json::from_str::<Value>(it).unwrap());
    let found = Vec::from_iter(events.map(|it| (it["offset"].clone(), it["value"].clone())));
    assert!(found == Vec::from_iter(offsets.map(|it| (json!(it), json!(value(it))))));
}

fn accept(cluster: &Cluster) {
    let listed = run(cluster, &format!("stream gaps {STREAM} --accept --yes --json")).json();
    assert_eq!(listed, json!({ "gaps": [], "accepted": the_gap() }));
}

/// No replica waits for events, those on both sides of the gap are served, and a read of it fails.
async fn assert_passes_the_gap(cluster: &Cluster, end: u64) {
    let (client, addresses) = (crate::backup::connect(cluster).await, cluster.addresses());
    until("no replica misses an event", async || {
        let statuses = futures::future::join_all(addresses.iter().map(|it| client.node_status(it)));
        let is_complete = |it: NodeStatus| it.replicas.iter().all(|it| it.is_complete());
        statuses.await.into_iter().all(|it| it.is_ok_and(is_complete))
    })
    .await;
    assert_serves(cluster, 0..LOST);
    assert_serves(cluster, LOST + 1..end);
    fetch(cluster, LOST, "--timeout 2s").failed(4, &[]);
    let listed = run(cluster, &format!("stream gaps {STREAM} --json")).json();
    assert_eq!(listed, json!({ "gaps": [], "accepted": the_gap() }));
}

fn restored(store: &Store, choice: &str, options: Options) -> Cluster {
    let mut cluster = Cluster::prepare(options).unwrap();
    finish(&mut command(&restore(store.location(), choice, &cluster))).text();
    start(&mut cluster);
    cluster
}

#[tokio::test]
async fn an_accepted_gap_leaves_the_status_healthy_through_restarts_and_new_disks() {
    let flags = vec!["--log-size=1MiB".into()];
    let mut kore = with_a_gap(Options { flags, ..Kore::options(3) }).await;
    kore.run(&format!("stream gaps {STREAM} --accept")).failed(2, &["needs --yes"]);
    assert_eq!(kore.run("cluster status --json").status()["gaps"], the_gap());
    accept(&kore.nodes);
    kore.run("cluster status --wait 60s").text();
    assert_passes_the_gap(&kore.nodes, EVENTS).await;

    // The log is trimmed, so only the checkpoints have the acceptance, and a new disk gets a snapshot.
    for offset in EVENTS..60 {
        kore.client.append(STREAM, kore.event_on(0, value(offset))).await.unwrap();
    }
    kore.nodes.kill_all();
    start(&mut kore.nodes);
    for node in 0..3 {
        kore.run("cluster status --wait 60s").text();
        kore.nodes.wipe(node).unwrap();
        kore.nodes.restart(node).unwrap();
        kore.settle().await;
    }
    kore.run("cluster status --wait 60s").text();
    assert_passes_the_gap(&kore.nodes, 60).await;
}

#[tokio::test]
async fn backups_fail_at_a_gap_until_it_is_accepted_and_their_restores_have_it() {
    let (kore, store) = (with_a_gap(Kore::options(1)).await, Store::new());
    let create = |flags| kore.run(&format!("backup create {} --json {flags}", store.location()));
    create("--stall-timeout 1s").failed(1, &["has offset 5", "kore stream gaps"]);
    accept(&kore.nodes);
    let full = create("");
    assert!(full.stderr.contains("lacks 1 event of accepted gaps"), "{full:?}");
    assert_eq!(store.run("verify", "--json").json()["events"], EVENTS - 1);
    kore.client.append(STREAM, kore.event_on(0, value(EVENTS))).await.unwrap();
    let later = create("--incremental").json();
    assert!(later["new_bytes"].as_u64() < Some(200_000), "{later}");

    let regrouped = format!("{} --raft-groups 1", name(&later));
    assert_passes_the_gap(&restored(&store, &regrouped, Kore::options(3)), EVENTS + 1).await;
    let tier = tempfile::tempdir().unwrap();
    let tier = tier.path().to_str().unwrap();
    let to_tier = format!("{} --tier {tier}", name(&full.json()));
    let options = crate::tier::options(tier, None);
    assert_passes_the_gap(&restored(&store, &to_tier, options), EVENTS).await;
}

/// The base's cut is from before the acceptance.
#[tokio::test]
async fn a_waiting_continuous_backup_and_its_standby_pass_a_gap_once_it_is_accepted() {
    let (kore, store) = (with_a_gap(Kore::options(1)).await, Store::new());
    let follower = store.follow(&kore, "--stall-timeout 2s");
    until("the base fails", async || follower.log().contains("has offset 5")).await;
    accept(&kore.nodes);
    store.next_point().await;
    let mut second = Cluster::prepare(Kore::options(1)).unwrap();
    let machine = stand_by(&store, &second, 0).await;
    kore.client.append(STREAM, kore.event_on(0, value(EVENTS))).await.unwrap();
    standby(&store, "promote", "--yes").text();
    take_over(vec![machine], &mut second).await;
    assert_passes_the_gap(&second, EVENTS + 1).await;
}

/// No base is due for an hour.
#[tokio::test]
async fn a_planned_switch_keeps_events_that_have_returned_since_the_standby_began() {
    let (mut kore, store) = (with_a_gap(Kore::options(1)).await, Store::new());
    accept(&kore.nodes);
    let follower = store.follow(&kore, "");
    store.next_point().await;
    let mut second = Cluster::prepare(Kore::options(1)).unwrap();
    let machine = stand_by(&store, &second, 0).await;
    drop(follower);
    kore.nodes.stop(0);
    change_first_byte(&kore, 0, b'x', b'0');
    kore.nodes.restart(0).unwrap();
    let stream = kore.client.map().catalog.streams[STREAM].id;
    until("the gap has closed", async || is_whole_everywhere(&kore, stream).await).await;
    let _follower = store.follow(&kore, "");
    assert_eq!(standby(&store, "promote", "--yes --json").json()["nothing_lost"], true);
    take_over(vec![machine], &mut second).await;
    assert_serves(&second, 0..EVENTS);
}

#[tokio::test]
async fn events_that_return_are_served_and_backed_up_and_a_second_loss_is_reported() {
    let (mut kore, store) = (with_a_gap(Kore::options(3)).await, Store::new());
    accept(&kore.nodes);
    let follower = store.follow(&kore, "");
    store.next_point().await;
    let create = format!("backup create {} --incremental --json", store.location());
    kore.run(&create).text();
    kore.nodes.stop(2);
    change_first_byte(&kore, 2, b'x', b'0');
    kore.nodes.restart(2).unwrap();
    until("the event is served", async || fetch(&kore.nodes, LOST, "--timeout 1s").code == 0).await;
    let stream = kore.client.stream(&STREAM.into()).await.unwrap().id;
    until("no replica has a hole or an accepted gap", async || {
        is_whole_everywhere(&kore, stream).await
    })
    .await;
    assert_serves(&kore.nodes, 0..EVENTS);

    // This point's base lacks the event, though its state no longer excuses that.
    let point = store.next_point().await;
    drop(follower);
    let base = store.list("backups").into_iter().find(|it| name(it).ends_with("-base")).unwrap();
    let choice = format!("{} --at {point}", name(&base));
    assert_passes_the_gap(&restored(&store, &choice, Kore::options(1)), EVENTS).await;
    let whole = kore.run(&create).json();
    assert_eq!(store.run("verify", &format!("{} --json", name(&whole))).json()["events"], EVENTS);

    (0..3).for_each(|node| _ = kore.nodes.stop(node));
    (0..3).flat_map(|node| segments(&kore, node)).for_each(|it| fs::remove_file(it).unwrap());
    start(&mut kore.nodes);
    let all = json!([{ "stream": STREAM, "partition": 0, "from": 0, "before": EVENTS }]);
    until("the status has one gap of all events", async || {
        kore.run("cluster status --json").status()["gaps"] == all
    })
    .await;
}

async fn is_whole_everywhere(kore: &Kore, stream: StreamId) -> bool {
    let (map, mut whole) = (kore.client.map(), 0);
    let id = map.catalog.cluster_partition(&map.catalog.streams[STREAM], StreamPartition(0));
    for (node, _) in map.nodes() {
        if let Ok(connection) = kore.client.backup_connection(&map, node).await
            && let Ok(answer) =
                connection.call(encode(&NodeRequest::Stored(id.clone().unwrap()))).await
            && let Some(NodeResponse::Stored(logs)) = decode(&answer)
        {
            let ours = logs.iter().filter(|it| it.stream == stream);
            whole += ours.filter(|it| it.holes.is_empty() && it.accepted.is_empty()).count();
        }
    }
    whole == kore.nodes.nodes()
}
