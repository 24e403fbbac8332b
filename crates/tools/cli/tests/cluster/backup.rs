//! `kore backup` and `kore restore`, as an operator uses them. `cargo xtask backups` tests the cut
//! under load and faults.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use kore_client::{Client, Fetch, Start};
use kore_control::StreamChange;
use kore_local::{Cluster, Options};
use kore_model::{
    Append, Batch, Compaction, Event, Offset, RequestId, Retention, StreamPartition, Timestamp,
    start_offsets,
};
use kore_s3::S3Server;
use serde_json::Value;

use crate::support::command::{Finished, backup_dir, command, finish, init_backups};
use crate::support::{Kore, STREAM, TEST_TIMEOUT, committed, key, until};

pub fn payment(number: usize) -> Batch {
    let id = RequestId::undated(format!("payment/{number}").into(), Duration::from_secs(3600));
    let batch = Batch::new().with_id(id).put(key(format!("order/{number}")), vec![b'x'; 1000]);
    batch.append(STREAM, Event::new(format!("merchant/{number}"), number.to_string()))
}

pub async fn pay(kore: &Kore, numbers: std::ops::Range<usize>) {
    for number in numbers {
        committed(kore.client.commit_outcome(payment(number)).await);
    }
}

pub fn name(created: &Value) -> &str {
    created["name"].as_str().unwrap()
}

/// The command that restores every node of a cluster that has not started.
pub fn restore(location: &str, name: &str, cluster: &Cluster) -> String {
    let into =
        |node| format!(" --into {}={}", cluster.address(node), cluster.data_dir(node).display());
    let into: String = (0..cluster.nodes()).map(into).collect();
    format!("restore {location} {name} --nodes {}{into}", cluster.addresses().join(","))
}

pub fn start(cluster: &mut Cluster) {
    (0..cluster.nodes()).for_each(|node| cluster.restart(node).unwrap());
    cluster.wait_ready().unwrap_or_else(|error| panic!("{error}"));
}

pub async fn connect(cluster: &Cluster) -> Client {
    Client::builder().timeout(TEST_TIMEOUT).connect(cluster.addresses()).await.unwrap()
}

fn largest_file(dir: &Path) -> PathBuf {
    let files = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    files
        .filter(|it| !it.ends_with("manifest"))
        .max_by_key(|it| it.metadata().unwrap().len())
        .unwrap()
}

#[tokio::test]
async fn an_incremental_backup_in_s3_restores_to_a_larger_cluster() {
    let (kore, s3) = (Kore::start(3).await, S3Server::start().unwrap());
    let url = s3.url("kore");
    let run = |line: &str| finish(kore.command(line).envs(s3.variables()));
    pay(&kore, 0..200).await;
    let receipt = committed(kore.client.commit_outcome(payment(0)).await);
    let full = run(&format!("backup create {url} --json")).json();
    pay(&kore, 200..210).await;
    committed(kore.client.commit_outcome(Batch::new().delete(key("order/7"))).await);
    let later = run(&format!("backup create {url} --incremental --json")).json();
    pay(&kore, 210..211).await;
    assert_eq!(later["needs"][0], full["name"]);
    assert!(later["new_bytes"].as_u64().unwrap() * 4 < full["bytes"].as_u64().unwrap(), "{later}");
    let verified = run(&format!("backup verify {url} {} --json", name(&later))).json();
    assert_eq!((&verified["keys"], &verified["events"]), (&209.into(), &210.into()));
    let wrong = s3.variables().map(|(name, value)| (name, value + "x"));
    let list = finish(kore.command(&format!("backup list {url}")).envs(wrong));
    list.failed(1, &["the object store failed"]);

    let mut cluster = Cluster::prepare(Kore::options(4)).unwrap();
    finish(command(&restore(&url, name(&later), &cluster)).envs(s3.variables())).text();
    start(&mut cluster);
    let client = connect(&cluster).await;
    assert_ne!(client.map().cluster, kore.client.map().cluster);
    for (number, exists) in [(0, true), (7, false), (209, true), (210, false)] {
        assert_eq!(client.get(key(format!("order/{number}"))).await.unwrap().is_some(), exists);
    }
    assert_eq!(committed(client.commit_outcome(payment(0)).await), receipt);
    committed(client.commit_outcome(payment(210)).await);
    client.create_table("later").await.unwrap();

    // A node that loses its disk gets the restored rows and events from its peers.
    cluster.wipe(0).unwrap();
    cluster.restart(0).unwrap();
    cluster.wait_ready().unwrap();
    cluster.kill(1);
    for number in [0, 100, 209, 210] {
        assert!(client.get(key(format!("order/{number}"))).await.unwrap().is_some());
    }
    for partition in (0..Kore::PARTITIONS).map(StreamPartition) {
        let fetch = Fetch::new(STREAM, partition, Start::Offset(Offset(0)));
        let first = client.fetch(fetch).await.unwrap().records().next().unwrap().unwrap();
        assert_eq!(first, kore.replay(partition.0).await[0]);
    }
    cluster.check().unwrap();
}

#[tokio::test]
async fn two_restores_of_one_backup_give_out_different_versions() {
    let (kore, store) = (Kore::start(1).await, backup_dir());
    let store = store.path().display().to_string();
    pay(&kore, 0..1).await;
    let backup = kore.run(&format!("backup create {store} --json")).json();
    let mut versions = Vec::new();
    for _ in 0..2 {
        let mut cluster = Cluster::prepare(Kore::options(1)).unwrap();
        finish(&mut command(&restore(&store, name(&backup), &cluster))).text();
        start(&mut cluster);
        let client = connect(&cluster).await;
        committed(client.commit_outcome(Batch::new().put(key("order/0"), "paid")).await);
        versions.push(client.get(key("order/0")).await.unwrap().unwrap().version);
    }
    assert_ne!(versions[0], versions[1]);
}

#[tokio::test]
async fn a_damaged_or_incomplete_backup_is_refused() {
    let (kore, store) = (Kore::start(1).await, backup_dir());
    let location = store.path().display().to_string();
    let create = |flag| kore.run(&format!("backup create {location} {flag} --json")).json();
    pay(&kore, 0..50).await;
    let (full, later) = (create(""), create("--incremental"));
    let (full, later) = (store.path().join(name(&full)), name(&later));
    let refused = |why: &str| -> Finished {
        kore.run(&format!("backup verify {location} {later}")).failed(1, &[why]);
        let mut cluster = Cluster::prepare(Kore::options(1)).unwrap();
        finish(&mut command(&restore(&location, later, &cluster))).failed(1, &[why]);
        assert!(!cluster.data_dir(0).join("identity").exists());
        cluster.restart(0).unwrap();
        assert!(cluster.await_end(0).is_some_and(|it| !it.success()), "it founded a cluster");
        cluster.kill_all();
        kore.run(&format!("backup list {location}"))
    };

    let (object, manifest) = (largest_file(&full), store.path().join(later).join("manifest"));
    let sound = fs::read(&object).unwrap();
    let mut flipped = sound.clone();
    flipped[sound.len() / 2] ^= 1;
    fs::write(&object, flipped).unwrap();
    refused("does not match its checksum");
    fs::write(&object, &sound[..100]).unwrap();
    refused("has 100 bytes");
    fs::remove_file(&object).unwrap();
    assert!(refused("of an earlier backup is missing").text().contains("damaged"));
    let on_damaged_base = kore.run(&format!("backup create {location} --incremental"));
    on_damaged_base.failed(1, &["is missing", "without --incremental"]);
    fs::write(&object, sound).unwrap();
    kore.run(&format!("backup verify {location} {later}")).text();

    fs::write(&manifest, fs::read_to_string(&manifest).unwrap().replace("orders", "ordert"))
        .unwrap();
    refused("its manifest does not match its checksum");
    fs::remove_file(&manifest).unwrap();
    assert!(refused("is incomplete").text().contains("incomplete"));
    kore.run(&format!("backup verify {location} other")).failed(1, &["no backup named other"]);

    let full = full.file_name().unwrap().to_str().unwrap();
    finish(&mut command(&restore(&location, full, &kore.nodes))).failed(1, &["is not empty"]);
}

#[tokio::test]
async fn a_backup_needs_admin_and_keeps_the_users() {
    let kore = Kore::start_with(Options { secure: true, ..Kore::options(1) }).await;
    let store = tempfile::tempdir().unwrap();
    let (location, token) = (store.path().join("backups"), store.path().join("token"));
    let user =
        kore.run("user create reader --grant read:table:* --grant read:cluster --json").json();
    fs::write(&token, user["token"].as_str().unwrap()).unwrap();
    init_backups(&location);
    let (create, login) = (format!("backup create {}", location.display()), token.display());
    kore.run(&format!("{create} --token-file {login}")).failed(4, &["admin:cluster"]);
    pay(&kore, 0..1).await;
    let created = kore.run(&format!("{create} --json")).json();

    let mut cluster = Cluster::prepare(Options { secure: true, ..Kore::options(1) }).unwrap();
    let restored =
        finish(&mut command(&restore(&location.display().to_string(), name(&created), &cluster)));
    restored.text();
    for phrase in ["revoked since then works again", "\n  reader ", "does not fence the original"] {
        assert!(restored.stderr.contains(phrase), "{restored:?}");
    }
    start(&mut cluster);
    let (server, ca) = (cluster.address(0), cluster.ca_file());
    let flags =
        format!("--servers {server} --ca {} --token-file {login} --timeout 60s", ca.display());
    until("the reader has logged in", async || {
        finish(&mut command(&format!("table get orders order/0 {flags}"))).code == 0
    })
    .await;
    finish(&mut command(&format!("table put orders order/0 x {flags}"))).failed(4, &["write"]);
}

#[tokio::test]
async fn a_restored_stream_starts_where_retention_left_it() {
    let (kore, store) = (Kore::start_uncompressed(Kore::options(1)).await, backup_dir());
    let (location, first) = (store.path().display().to_string(), StreamPartition(0));
    let retention = Retention { bytes: Some(200_000), ..Retention::default() };
    kore.client.create_stream("short", Some(1), retention).await.unwrap();
    let oldest = async |client: &Client| {
        let page =
            client.fetch(Fetch::new("short", first, Start::Time(Timestamp(0)))).await.ok()?;
        Some(page.records().next()?.ok()?.offset)
    };
    let mut created = Value::Null;
    for round in 1..=2 {
        for _ in 0..100 {
            let event = Event::new("key", vec![b'x'; 10_000]);
            committed(kore.client.commit_outcome(Batch::new().append("short", event)).await);
        }
        let trimmed = Some(Offset(round * 100 - 50));
        until("retention has run", async || oldest(&kore.client).await > trimmed).await;
        created = kore.run(&format!("backup create {location} --incremental --json")).json();
    }
    assert!(created["bytes"].as_u64().unwrap() < 600_000, "{created}");

    let mut cluster = Cluster::prepare(Kore::options(1)).unwrap();
    finish(&mut command(&restore(&location, name(&created), &cluster))).text();
    start(&mut cluster);
    let client = connect(&cluster).await;
    assert!(oldest(&client).await > Some(Offset(150)));
    assert_eq!(client.end_offset("short", first).await.unwrap(), Offset(200));
    let status = client.node_status(cluster.address(0)).await.unwrap();
    assert!(status.replicas.iter().all(|replica| replica.missing_events == 0));
}

#[tokio::test]
async fn a_compacted_stream_is_restored_as_it_was_at_the_cut() {
    let (kore, store) = (Kore::start(1).await, tempfile::tempdir().unwrap());
    let location = |name: &str| store.path().join(name).display().to_string();
    let create = |name, flag| {
        init_backups(location(name));
        kore.run(&format!("backup create {} {flag} --json", location(name))).json()
    };
    let append = async |key: &'static str, value: Option<&'static str>| {
        let event = Event { value: value.map(Into::into), ..Event::new(key, "") };
        let append = Append { stream: STREAM.into(), partition: Some(StreamPartition(0)), event };
        let batch = Batch { events: vec![append], ..Batch::new() };
        committed(kore.client.commit_outcome(batch).await);
    };
    let offsets = async |client: &Client| {
        let fetch = Fetch::new(STREAM, StreamPartition(0), Start::Offset(Offset(0)));
        Vec::from_iter(client.fetch(fetch).await.unwrap().records().map(|it| it.unwrap().offset.0))
    };
    append("deleted", Some("1")).await;
    append("kept", Some("1")).await;
    create("chain", "");
    append("deleted", None).await;
    append("kept", Some("2")).await;
    let soon = Duration::from_millis(1);
    let compaction = Compaction { tombstone_age: soon, min_lag: Duration::ZERO, max_lag: soon };
    let retention = Retention { compaction: Some(compaction), ..Retention::default() };
    let change = StreamChange { retention: Some(retention), ..StreamChange::default() };
    kore.client.alter_stream(STREAM, change).await.unwrap();
    until("the tombstone is purged", async || offsets(&kore.client).await == [3]).await;

    // The base has the deleted key, and the node no longer has its tombstone.
    let later = create("chain", "--incremental");
    let mut cluster = Cluster::prepare(Kore::options(1)).unwrap();
    finish(&mut command(&restore(&location("chain"), name(&later), &cluster))).text();
    start(&mut cluster);
    assert_eq!(offsets(&connect(&cluster).await).await, [3]);
}

#[tokio::test]
async fn a_backup_has_the_events_that_are_deleted_while_it_runs() {
    let (kore, store) = (Kore::start_uncompressed(Kore::options(1)).await, backup_dir());
    let (location, first) = (store.path().display().to_string(), StreamPartition(0));
    // Segments are small, so that a deletion frees their files.
    let retention = Retention { bytes: Some(20 << 20), ..Retention::default() };
    let change = StreamChange { retention: Some(retention), ..StreamChange::default() };
    kore.client.alter_stream(STREAM, change).await.unwrap();
    for _ in 0..120 {
        let event = kore.event_on(0, "x".repeat(100_000));
        committed(kore.client.commit_outcome(Batch::new().append(STREAM, event)).await);
    }
    let mut create = kore.command(&format!("backup create {location} --rate 2MB --json"));
    let backup = std::thread::spawn(move || finish(&mut create));
    let has_objects = |dir: PathBuf| fs::read_dir(dir).is_ok_and(|it| it.count() > 1);
    until("the cut has been taken", async || {
        fs::read_dir(store.path()).unwrap().any(|it| has_objects(it.unwrap().path()))
    })
    .await;
    let (stream, key) = (kore.client.map().catalog.streams[STREAM].id, kore.key_on(0, "").bytes);
    committed(
        kore.client.commit_outcome(start_offsets::delete_before(stream, key, Offset(120))).await,
    );
    let created = backup.join().unwrap().json();

    let verified = kore.run(&format!("backup verify {location} {} --json", name(&created))).json();
    assert_eq!(verified["events"], 120);
    assert!(kore.client.fetch(Fetch::new(STREAM, first, Start::Offset(Offset(0)))).await.is_err());
}

/// Changes each manifest under `path`, and mends its checksum.
pub fn edit_manifests(path: &std::path::Path, edit: fn(&mut serde_json::Value)) {
    let children = std::fs::read_dir(path).into_iter().flatten();
    children.for_each(|child| edit_manifests(&child.unwrap().path(), edit));
    let text = std::fs::read_to_string(path).unwrap_or_default();
    if let Some((header, json)) = text.split_once('\n').filter(|it| it.0.starts_with("kore-backup"))
    {
        let mut manifest = serde_json::from_str(json).unwrap();
        edit(&mut manifest);
        let (format, json) = (header.rsplit_once(' ').unwrap().0, manifest.to_string());
        std::fs::write(path, format!("{format} {}\n{json}", blake3::hash(json.as_bytes())))
            .unwrap();
    }
}
