//! Old events move to an object store, and readers cannot tell.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use kafka_protocol::messages::delete_records_request::*;
use kafka_protocol::messages::list_offsets_request::*;
use kore_client::{Client, Fetch, Page, Record, Start};
use kore_control::StreamChange;
use kore_local::{Cluster, Options};
use kore_model::{
    Append, Batch, Compaction, Event, NotAttempted, Offset, Outcome, PartitionId, Retention,
    StreamPartition, Timestamp,
};
use kore_s3::{S3Server, StoreCondition};
use kore_wire::{TierStatus, pb};
use tempfile::TempDir;

use crate::backup;
use crate::backup_faults::back_up_with_a_pause;
use crate::kafka::wire::{self, Wire, text};
use crate::support::command::{backup_dir, command, finish, init_backups};
use crate::support::{Kore, STREAM, committed, soon, until};

/// Node 0 leads it.
const FIRST: StreamPartition = StreamPartition(0);
const EVENT_BYTES: usize = 10_000;
const EVENTS: u64 = 300;

pub fn options(location: &str, s3: Option<&S3Server>) -> Options {
    let flags = ["--log-size=1MiB", "--tier-after=1s", "--tier-object-size=256KiB"];
    let flags = flags.map(String::from).into_iter().chain([format!("--tier={location}")]).collect();
    Options {
        flags,
        env: s3.into_iter().flat_map(S3Server::variables).collect(),
        raft_groups: Some(3),
        ..Kore::options(3)
    }
}

pub async fn start() -> (Kore, S3Server) {
    let s3 = S3Server::start().unwrap();
    (Kore::start_with(options(&s3.url("tier"), Some(&s3))).await, s3)
}

/// Producers' timestamps rise with the offset, except for that of offset 100.
fn created(offset: u64) -> Timestamp {
    Timestamp(if offset == 100 { 1205 } else { 1000 + offset })
}

pub async fn write(kore: &Kore, stream: &str, offsets: Range<u64>) {
    for first in offsets.step_by(5) {
        let events = (first..first + 5).map(|offset| Event {
            created: Some(created(offset)),
            ..kore.event_on(0, format!("{offset:010}").repeat(EVENT_BYTES / 10))
        });
        let batch = events.fold(Batch::new(), |batch, event| batch.append(stream, event));
        committed(kore.client.commit_outcome(batch).await);
    }
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut all: Vec<_> =
        paths.flat_map(|it| if it.is_dir() { files(&it) } else { vec![it] }).collect();
    all.sort();
    all
}

pub fn objects(dir: &Path) -> Vec<PathBuf> {
    files(dir)
        .into_iter()
        .filter(|path| !path.ends_with("marker") && !path.ends_with("in-use"))
        .filter(|path| {
            !path.parent().is_some_and(|it| {
                ["running", "restored", "places"].iter().any(|name| it.ends_with(name))
            })
        })
        .collect()
}

/// Until a restart, recent events are still in memory.
async fn restart_all(kore: &mut Kore) {
    kore.nodes.kill_all();
    (0..3).for_each(|node| kore.nodes.restart(node).unwrap());
    kore.settle().await;
}

pub fn has_segments(cluster: &Cluster, node: usize) -> bool {
    let files = files(&cluster.data_dir(node).join("events"));
    files.iter().any(|path| path.extension().is_some_and(|kind| kind != "floor"))
}

/// The sum of the nodes' reports.
pub async fn total(kore: &Kore, of: fn(&TierStatus) -> u64) -> u64 {
    let statuses = kore.client.status().await.members.into_iter().filter_map(|it| it.status.ok());
    statuses.filter_map(|status| status.tier).map(|tier| of(&tier)).sum()
}

async fn until_only_in_tier(kore: &Kore) {
    until("every event is in the tier alone", async || {
        let mut is_whole = true;
        for node in 0..3 {
            let page = direct(kore, node, Start::End).await;
            is_whole &= page.is_some() && page.map(|it| it.end) == Some(kore.end(0).await);
        }
        is_whole
            && total(kore, |it| it.objects).await > 0
            && total(kore, |it| it.pending_bytes).await == 0
            && (0..3).all(|node| !has_segments(&kore.nodes, node))
    })
    .await;
}

pub async fn status_says(kore: &Kore, phrase: &str) -> bool {
    kore.client.status().await.health().problems.iter().any(|it| it.summary().contains(phrase))
}

async fn until_status_says(kore: &Kore, phrase: &str) {
    until(phrase, async || status_says(kore, phrase).await).await;
}

/// A page from the node's own replica.
async fn direct(kore: &Kore, node: usize, start: Start) -> Option<Page> {
    let fetch = Fetch { direct: true, ..Fetch::new(STREAM, FIRST, start) };
    let response = kore.plain(node).await.fetch(pb::FetchRequest::from(fetch)).await.unwrap();
    Result::<Page, NotAttempted>::try_from(response.into_inner()).unwrap().ok()
}

async fn bytes_from(client: &Client, mut next: Offset, end: u64) -> Bytes {
    let mut all = Vec::new();
    while next.0 < end {
        let page = client.fetch(Fetch::new(STREAM, FIRST, Start::Offset(next))).await.unwrap();
        all.extend(page.batches);
        next = page.next;
    }
    all.into()
}

async fn list_offset(wire: &mut Wire, timestamp: i64) -> i64 {
    let partition = ListOffsetsPartition::default().with_timestamp(timestamp);
    let topic =
        ListOffsetsTopic::default().with_name(text(STREAM)).with_partitions(vec![partition]);
    let response = wire.call(6, &ListOffsetsRequest::default().with_topics(vec![topic])).await;
    let answer = &response.topics[0].partitions[0];
    wire::result(answer.error_code).map(|()| answer.offset).unwrap()
}

async fn first_kept(kore: &Kore) -> u64 {
    kore.client.fetch(Fetch::new(STREAM, FIRST, Start::OLDEST)).await.unwrap().first.0
}

#[tokio::test]
async fn events_go_to_the_store_once_and_every_reader_gets_the_same_from_there() {
    let (mut kore, s3) = start().await;
    s3.set_condition(StoreCondition::Hung);
    write(&kore, STREAM, 0..EVENTS).await;
    let (records, bytes) =
        (kore.replay(0).await, bytes_from(&kore.client, Offset(0), EVENTS).await);
    s3.set_condition(StoreCondition::Well);
    until_only_in_tier(&kore).await;
    until("the store has each event once", async || {
        let sizes = objects(&s3.bucket_directory()).into_iter().flat_map(fs::metadata);
        (bytes.len()..bytes.len() + EVENT_BYTES).contains(&sizes.map(|it| it.len() as usize).sum())
    })
    .await;

    restart_all(&mut kore).await;
    kore.nodes.wipe(0).unwrap();
    kore.nodes.restart(0).unwrap();
    kore.settle().await;
    until_only_in_tier(&kore).await;
    assert!(bytes_from(&kore.client, Offset(0), EVENTS).await == bytes);
    assert!(total(&kore, |it| it.read_bytes).await > 0);
    let tail = kore.stranger().await.tail(STREAM, Start::OLDEST).await.unwrap();
    let tailed = tail.take(records.len()).map(|delivery| delivery.unwrap().record);
    assert!(soon(tailed.collect::<Vec<_>>()).await == records);

    write(&kore, STREAM, EVENTS..EVENTS + 5).await;
    let records: Vec<Record> = kore.replay(0).await;
    for record in records.iter().step_by(43) {
        let first = records.iter().find(|it| it.time == record.time).unwrap();
        let page = kore.client.fetch(Fetch::new(STREAM, FIRST, Start::Time(record.time))).await;
        assert!(page.unwrap().records().next().unwrap().as_ref() == Ok(first));
    }

    let (mut wire, mut from_kafka) = (Wire::to(&kore, 0).await, Vec::new());
    let mut next = 0;
    while from_kafka.len() < bytes.len() {
        let data = wire.fetch(&wire::fetch(&[(0, next)])).await.remove(0);
        assert_eq!(data.log_start_offset, 0);
        next = wire::records(&data).last().unwrap().offset + 1;
        from_kafka.extend(data.records.unwrap());
    }
    assert!(from_kafka.starts_with(&bytes));
    for (timestamp, offset) in
        [(-2, 0), (1057, 57), (1150, 100), (1206, 206), (1302, 302), (9999, -1)]
    {
        assert_eq!(list_offset(&mut wire, timestamp).await, offset, "at {timestamp}");
    }
}

#[tokio::test]
async fn while_the_store_is_away_writes_go_on_until_the_disk_limit_and_nothing_is_lost() {
    let s3 = S3Server::start().unwrap();
    let mut options = options(&s3.url("tier"), Some(&s3));
    options.flags.push("--disk-limit=40MiB".into());
    let kore = Kore::start_uncompressed(options).await;
    write(&kore, STREAM, 0..50).await;
    until_only_in_tier(&kore).await;
    s3.set_condition(StoreCondition::Away);
    until_status_says(&kore, "has trouble with the tier").await;

    let (hasty, mut end) = (kore.client.with_timeout(Duration::from_secs(20)), 50);
    until("the disk limit refuses a write", async || {
        let events = (0..10).map(|_| kore.event_on(0, "x".repeat(EVENT_BYTES)));
        let batch = events.fold(Batch::new(), |batch, event| batch.append(STREAM, event));
        let outcome = hasty.commit_outcome(batch).await;
        end = kore.end(0).await.0;
        matches!(outcome, Outcome::NotAttempted(NotAttempted::NearLimit { .. }))
    })
    .await;
    assert!(end > 2000, "only {end} events fitted");
    let recent = bytes_from(&kore.client, Offset(50), end).await;

    s3.set_condition(StoreCondition::Well);
    until_only_in_tier(&kore).await;
    until("all is well", async || kore.client.status().await.health().problems.is_empty()).await;
    assert!(bytes_from(&kore.client, Offset(50), end).await == recent);
    write(&kore, STREAM, end..end + 5).await;
    assert_eq!(kore.replay(0).await.len() as u64, end + 5);
}

#[tokio::test]
async fn delete_records_retention_and_a_drop_each_delete_objects() {
    let dir = tempfile::tempdir().unwrap();
    let mut kore = Kore::start_uncompressed(options(dir.path().to_str().unwrap(), None)).await;
    kore.run(&format!("stream alter {STREAM} --retention forever")).text();
    write(&kore, STREAM, 0..EVENTS).await;
    until_only_in_tier(&kore).await;
    let stored = || -> usize {
        objects(dir.path()).into_iter().flat_map(fs::metadata).map(|it| it.len() as usize).sum()
    };

    let partition = DeleteRecordsPartition::default().with_offset(102);
    let topic =
        DeleteRecordsTopic::default().with_name(text(STREAM)).with_partitions(vec![partition]);
    let request = DeleteRecordsRequest::default().with_timeout_ms(30_000).with_topics(vec![topic]);
    let response = Wire::to(&kore, 0).await.call(2, &request).await;
    assert_eq!(response.topics[0].partitions[0].low_watermark, 102);
    until("those objects go", async || stored() < 235 * EVENT_BYTES).await;
    until("it begins there", async || first_kept(&kore).await == 102).await;

    let alter = async |retention| {
        let change = StreamChange { retention: Some(retention), ..StreamChange::default() };
        kore.client.alter_stream(STREAM, change).await
    };
    alter(Retention { bytes: Some(100 * EVENT_BYTES as u64), ..Retention::FOR_EVER })
        .await
        .unwrap();
    until("more go", async || stored() < 135 * EVENT_BYTES).await;
    assert!((160..=201).contains(&first_kept(&kore).await));
    let compacted = Retention { compaction: Some(Compaction::default()), ..Retention::FOR_EVER };
    assert!(alter(compacted).await.unwrap_err().to_string().contains("tiered history"));
    // A node that is killed during an upload leaves such a file.
    let leave_unfinished = || {
        let object = objects(dir.path()).pop().unwrap().display().to_string();
        fs::write(format!("{}#9", object.split('#').next().unwrap()), "events").unwrap();
    };
    leave_unfinished();
    kore.run(&format!("stream alter {STREAM} --retention 2s")).text();
    until("all go", async || stored() == 0 && first_kept(&kore).await == EVENTS).await;

    kore.client.create_stream("latest", None, compacted).await.unwrap();
    let longest = Retention { age: Duration::from_millis(u64::MAX), ..Retention::FOR_EVER };
    kore.client.create_stream("audit", None, longest).await.unwrap();
    write(&kore, "latest", 0..50).await;
    let shared = [1, 2].map(StreamPartition);
    let event = |partition| Event::new("key", format!("{partition}").repeat(EVENT_BYTES));
    let append = |it| Append { stream: "audit".into(), partition: Some(it), event: event(it) };
    let batch = Batch { events: shared.map(append).into(), ..Batch::new() };
    committed(kore.client.commit_outcome(batch).await);
    until("it has objects", async || stored() > 2 * EVENT_BYTES).await;
    assert!(stored() < 3 * EVENT_BYTES, "the compacted stream has none");
    kore.client.drop_stream("latest").await.unwrap();
    let is_only_there = async || {
        total(&kore, |it| it.objects).await == 2 && (0..3).all(|it| !has_segments(&kore.nodes, it))
    };
    until("no disk has them", is_only_there).await;
    restart_all(&mut kore).await;
    for partition in shared {
        let page = kore.client.fetch(Fetch::new("audit", partition, Start::OLDEST)).await.unwrap();
        assert!(page.records().map(|it| it.unwrap().event).eq([event(partition)]));
    }
    leave_unfinished();
    kore.client.drop_stream("audit").await.unwrap();
    until("they go with it", async || stored() == 0).await;
}

#[tokio::test]
async fn retention_frees_every_disk_while_the_store_hangs() {
    let (kore, s3) = start().await;
    s3.set_condition(StoreCondition::Hung);
    write(&kore, STREAM, 0..EVENTS).await;
    // The tier takes a stream with the first retention, and not one with the second.
    for (age, end) in [("2s", EVENTS), ("1s", 2 * EVENTS)] {
        kore.run(&format!("stream alter {STREAM} --retention {age}")).text();
        write(&kore, STREAM, EVENTS..end).await;
        until("all go", async || {
            first_kept(&kore).await == end && (0..3).all(|node| !has_segments(&kore.nodes, node))
        })
        .await;
    }
}

/// Three nodes on a shared directory, each with a `--tier` of its own, and events that are only there.
async fn start_with_history() -> (Kore, TempDir, Vec<Record>) {
    let shared = tempfile::tempdir().unwrap();
    let mut options = options(shared.path().to_str().unwrap(), None);
    options.own_flags = vec![options.flags.split_off(1); 3];
    let kore = Kore::start_with(options).await;
    write(&kore, STREAM, 0..EVENTS).await;
    let records = kore.replay(0).await;
    until_only_in_tier(&kore).await;
    (kore, shared, records)
}

#[tokio::test]
async fn a_new_replica_that_cannot_see_the_objects_copies_their_events_from_its_peers() {
    let ((mut kore, shared, records), other) =
        (start_with_history().await, TempDir::new().unwrap());
    let wrong = vec![format!("--tier={}", other.path().display())];
    for (flags, problem) in
        [(vec![], "started without --tier"), (wrong, "is not the cluster's store")]
    {
        kore.nodes.options_mut().own_flags[2] = flags;
        kore.nodes.wipe(2).unwrap();
        kore.nodes.restart(2).unwrap();
        kore.settle().await;
        until_status_says(&kore, problem).await;
        until("it has every event", async || kore.replica(2, 0).await.missing_events == 0).await;
        assert!(has_segments(&kore.nodes, 2));
    }
    assert_eq!(files(other.path()), [] as [PathBuf; 0]);

    objects(shared.path()).iter().for_each(|path| fs::remove_file(path).unwrap());
    restart_all(&mut kore).await;
    assert!(kore.replay(0).await == records);
}

#[tokio::test]
async fn a_damaged_or_lost_object_is_reported_and_never_served_and_stops_no_upload() {
    let (mut kore, shared, records) = start_with_history().await;
    let object = objects(shared.path()).remove(0);
    let intact = fs::read(&object).unwrap();
    fs::write(&object, [&intact[..5000], b"?", &intact[5001..]].concat()).unwrap();
    restart_all(&mut kore).await;
    for problem in ["does not match its checksum", "the store has lost"] {
        until(problem, async || {
            assert_eq!(direct(&kore, 0, Start::Offset(Offset(0))).await, None);
            status_says(&kore, problem).await
        })
        .await;
        _ = fs::remove_file(&object);
    }
    write(&kore, STREAM, EVENTS..EVENTS + 50).await;
    until_only_in_tier(&kore).await;

    fs::write(&object, intact).unwrap();
    until("all is well", async || kore.client.status().await.health().problems.is_empty()).await;
    assert!(kore.replay(0).await.starts_with(&records));
}

#[tokio::test]
async fn nodes_start_and_take_writes_while_the_tiers_directory_is_missing() {
    let (mut kore, shared, records) = start_with_history().await;
    let elsewhere = TempDir::new().unwrap();
    kore.nodes.kill_all();
    fs::rename(shared.path(), elsewhere.path().join("tier")).unwrap();
    (0..3).for_each(|node| kore.nodes.restart(node).unwrap());
    until_status_says(&kore, "is not the cluster's store").await;
    write(&kore, STREAM, EVENTS..EVENTS + 50).await;
    assert!(!status_says(&kore, "lacks old events").await && !shared.path().exists());

    fs::rename(elsewhere.path().join("tier"), shared.path()).unwrap();
    until_only_in_tier(&kore).await;
    assert!(kore.replay(0).await.starts_with(&records));
}

#[tokio::test]
async fn a_disk_is_replaced_while_the_tiers_directory_is_missing() {
    let (mut kore, shared, records) = start_with_history().await;
    let elsewhere = TempDir::new().unwrap();
    fs::rename(shared.path(), elsewhere.path().join("tier")).unwrap();
    kore.nodes.wipe(2).unwrap();
    kore.nodes.restart(2).unwrap();
    until("the new node answers", async || {
        let members = kore.client.status().await.members;
        members.iter().filter(|it| it.status.is_ok()).count() == 3
    })
    .await;
    write(&kore, STREAM, EVENTS..EVENTS + 50).await;

    mount_over(shared.path(), &elsewhere.path().join("tier")).await;
    kore.settle().await;
    assert!(kore.replay(0).await.starts_with(&records));
}

/// Hides whatever was uploaded before the nodes noticed that the directory was missing.
async fn mount_over(point: &Path, volume: &Path) {
    until("the directory is back", async || {
        _ = fs::remove_dir_all(point);
        fs::rename(volume, point).is_ok()
    })
    .await;
}

#[tokio::test]
async fn no_event_is_lost_by_an_upload_to_the_bare_mount_point_of_the_tier() {
    let (mut kore, shared, _) = start_with_history().await;
    let elsewhere = TempDir::new().unwrap();
    for round in 1..=3 {
        fs::rename(shared.path(), elsewhere.path().join("tier")).unwrap();
        write(&kore, STREAM, round * EVENTS..(round + 1) * EVENTS).await;
        let usable = async || total(&kore, |it| it.is_usable.into()).await;
        until("every node has noticed", async || usable().await == 0).await;
        mount_over(shared.path(), &elsewhere.path().join("tier")).await;
        until("every node has the store again", async || usable().await == 3).await;
    }
    restart_all(&mut kore).await;
    assert_eq!(kore.replay(0).await.len() as u64, 4 * EVENTS);
}

#[tokio::test]
async fn no_segment_gives_way_to_objects_in_a_store_that_has_just_lost_its_marker() {
    let dir = tempfile::tempdir().unwrap();
    let mut kore =
        Kore::start_with(Options { nodes: 1, ..options(dir.path().to_str().unwrap(), None) }).await;
    let is_usable = async || total(&kore, |it| it.is_usable.into()).await == 1;
    write(&kore, STREAM, 0..50).await;
    until("they are in the tier alone", async || {
        total(&kore, |it| it.stored_bytes).await > 50 * EVENT_BYTES as u64
            && !has_segments(&kore.nodes, 0)
    })
    .await;
    let stored = objects(dir.path());
    let marker = files(dir.path()).into_iter().find(|it| it.ends_with("marker")).unwrap();
    fs::remove_file(&marker).unwrap();
    until("it has noticed", async || !is_usable().await).await;
    fs::write(&marker, "").unwrap();
    // The next regular probe is then as far away as it can be.
    until("it has the store again", async || is_usable().await).await;
    fs::remove_file(&marker).unwrap();
    write(&kore, STREAM, 50..100).await;
    until("it has noticed again", async || !is_usable().await).await;

    kore.nodes.kill_all();
    let hidden = objects(dir.path()).into_iter().filter(|it| !stored.contains(it));
    hidden.for_each(|path| fs::remove_file(path).unwrap());
    fs::write(&marker, "").unwrap();
    backup::start(&mut kore.nodes);
    assert_eq!(kore.replay(0).await.len(), 100);
}

#[tokio::test]
async fn a_backup_gets_its_tiered_events_through_a_trim_and_a_restart_of_every_node() {
    let (kore, _shared, _) = start_with_history().await;
    let events = back_up_with_a_pause(kore, async |kore| {
        kore.run(&format!("stream trim {STREAM} --partition 0 --before {EVENTS} --yes")).text();
        let has_saved = |node| crate::history::start_offset_on_disk(kore, node) == EVENTS;
        until("every node has deleted them", async || (0..3).all(has_saved)).await;
        // The log then no longer has the cut.
        for _ in 0..50 {
            kore.client.put(kore.key_on(0, "filler"), vec![0; 100_000]).await.unwrap();
        }
        restart_all(kore).await;
    });
    assert_eq!(events.await.unwrap(), EVENTS);
}

#[tokio::test]
async fn a_backup_has_the_tier_and_a_restored_cluster_leaves_the_originals_objects_alone() {
    let (kore, s3) = start().await;
    let (url, backups) = (s3.url("tier"), backup_dir());
    let location = backups.path().to_str().unwrap();
    write(&kore, STREAM, 0..EVENTS).await;
    until_only_in_tier(&kore).await;
    write(&kore, STREAM, EVENTS..EVENTS + 10).await;
    let (end, taken) = (EVENTS + 10, kore.run(&format!("backup create {location} --json")).json());
    until_only_in_tier(&kore).await;
    let bytes = bytes_from(&kore.client, Offset(0), end).await;
    let directory = |client: &Client| {
        let (cluster, tier) = (client.map().cluster, client.map().tier.map(|it| it.to_string()));
        s3.bucket_directory().join(format!("tier/{cluster}-{}", tier.unwrap_or_default()))
    };
    let originals = objects(&directory(&kore.client));

    for has_tier in [false, true] {
        let options = if has_tier { options(&url, Some(&s3)) } else { Kore::options(3) };
        let mut cluster = Cluster::prepare(options).unwrap();
        let mut line = backup::restore(location, backup::name(&taken), &cluster);
        line += &if has_tier { format!(" --tier {url}") } else { String::new() };
        finish(command(&line).envs(s3.variables())).text();
        assert_eq!(has_segments(&cluster, 0), !has_tier);
        if has_tier {
            let twin = TempDir::new().unwrap();
            let [from, to] = [cluster.dir(), twin.path()].map(|it| it.to_str().unwrap());
            let refusal = finish(command(&line.replace(from, to)).envs(s3.variables())).stderr;
            assert!(refusal.contains("give another --label"), "a twin was restored: {refusal}");
        }
        backup::start(&mut cluster);
        let client = backup::connect(&cluster).await;
        assert!(bytes_from(&client, Offset(0), end).await == bytes);
        assert_eq!(objects(&directory(&client)).is_empty(), !has_tier);
        client.drop_stream(STREAM).await.unwrap();
        until("its own objects go", async || objects(&directory(&client)).is_empty()).await;
        if has_tier {
            (0..3).for_each(|node| cluster.wipe(node).unwrap());
            let again = command(&line).envs(s3.variables()).output().unwrap();
            assert!(String::from_utf8_lossy(&again.stderr).contains("give another --label"));
        }
    }
    assert_eq!(objects(&directory(&kore.client)), originals);
    assert!(bytes_from(&kore.client, Offset(0), end).await == bytes);
}

#[tokio::test]
async fn events_that_are_restored_to_the_tier_before_they_were_measured_count_as_nothing() {
    let (kore, dir) = (Kore::start(1).await, TempDir::new().unwrap());
    let [backups, tier] = ["backups", "tier"].map(|it| format!("{}/{it}", dir.path().display()));
    // They fill two objects, but take too little on disk to be measured.
    for _ in 0..40 {
        kore.client.append(STREAM, kore.event_on(0, "x".repeat(1_000_000))).await.unwrap();
    }
    kore.run("stream create lowered --partitions 1").text();
    for _ in 0..18 {
        kore.client.append("lowered", Event::new("", "x".repeat(1_000_000))).await.unwrap();
    }
    init_backups(&backups);
    kore.run(&format!("backup create {backups}")).text();
    fs::create_dir(&tier).unwrap();
    let mut cluster = Cluster::prepare(options(&tier, None)).unwrap();
    let flags = format!("--at latest --tier {tier}");
    finish(&mut command(&backup::restore(&backups, &flags, &cluster))).text();
    backup::start(&mut cluster);
    let shell = kore_stored::Shell::of(&mut cluster);
    let await_retention = async |brief: &str| {
        shell.read(&format!("stream create {brief} --retention 1s")).unwrap();
        shell.read(&format!("stream append {brief} value")).unwrap();
        let fetch = format!("stream fetch {brief}");
        until("retention has run", async || shell.run(&fetch).is_ok_and(|it| it.is_empty())).await;
    };
    await_retention("first").await;
    shell.read(&format!("stream alter {STREAM} --retention-bytes 1MiB")).unwrap();
    let client = backup::connect(&cluster).await;
    let value = Some(crate::support::noise(300_000).into());
    client.append(STREAM, Event { value, ..kore.event_on(0, "") }).await.unwrap();
    await_retention("second").await;
    await_retention("third").await;
    let page = client.fetch(Fetch::new(STREAM, FIRST, Start::OLDEST)).await.unwrap();
    assert_eq!(page.first, Offset(0));

    shell.read("stream alter lowered --retention-bytes 1000").unwrap();
    await_retention("fourth").await;
    let page = client.fetch(Fetch::new("lowered", FIRST, Start::OLDEST)).await.unwrap();
    assert_eq!(page.first, Offset(0));
    client.append("lowered", Event::new("", crate::support::noise(300_000))).await.unwrap();
    until("a later event fills the limit", async || {
        let page = client.fetch(Fetch::new("lowered", FIRST, Start::OLDEST)).await;
        page.is_ok_and(|it| it.first > Offset(0))
    })
    .await;
}

#[tokio::test]
async fn an_object_that_is_damaged_while_the_disks_have_its_events_is_made_again() {
    let dir = tempfile::tempdir().unwrap();
    let usual = options(dir.path().to_str().unwrap(), None);
    let flags = usual.flags.clone();
    let patient = flags.iter().map(|it| it.replace("after=1s", "after=1h")).collect();
    let mut kore = Kore::start_with(Options { flags: patient, ..usual }).await;
    write(&kore, STREAM, 0..EVENTS).await;
    let records = kore.replay(0).await;
    until("the full objects are listed", async || total(&kore, |it| it.objects).await >= 9).await;
    kore.nodes.kill_all();
    let object = objects(dir.path()).remove(0);
    let intact = fs::read(&object).unwrap();
    fs::write(&object, [&intact[..5000], b"?", &intact[5001..]].concat()).unwrap();

    kore.nodes.options_mut().flags = flags;
    restart_all(&mut kore).await;
    until("it is whole again", async || fs::read(&object).unwrap() == intact).await;
    until_only_in_tier(&kore).await;
    restart_all(&mut kore).await;
    assert!(kore.replay(0).await == records);
}

#[tokio::test]
async fn a_replica_is_not_replaced_by_a_damaged_object_whose_events_only_its_silent_node_has() {
    let dir = tempfile::tempdir().unwrap();
    let mut usual = options(dir.path().to_str().unwrap(), None);
    usual.flags.push("--replace-after=3s".into());
    let flags = usual.flags.clone();
    let patient = flags.iter().map(|it| it.replace("tier-after=1s", "tier-after=1h")).collect();
    let mut kore = Kore::start_with(Options { flags: patient, ..usual }).await;
    write(&kore, STREAM, 0..EVENTS).await;
    let records = kore.replay(0).await;
    until("the full objects are listed", async || total(&kore, |it| it.objects).await >= 9).await;
    // Node 2 must have the first object's events in a file.
    restart_all(&mut kore).await;
    assert!(has_segments(&kore.nodes, 2));
    kore.nodes.kill(2);
    until("it is silent", async || {
        let map = kore.client.latest_map().await;
        map.is_ok_and(|map| map.nodes().any(|(node, _)| map.is_silent(node)))
    })
    .await;

    kore.nodes.kill_all();
    kore.nodes.options_mut().flags = flags;
    (0..2).for_each(|node| kore.nodes.restart(node).unwrap());
    until("the others have evicted them", async || {
        (0..2).all(|node| !has_segments(&kore.nodes, node))
    })
    .await;
    // The leader must get the chance to log that eviction, and nothing shows that it has declined.
    tokio::time::sleep(Duration::from_secs(3)).await;
    let object = objects(dir.path()).remove(0);
    let intact = fs::read(&object).unwrap();
    fs::write(&object, [&intact[..5000], b"?", &intact[5001..]].concat()).unwrap();
    // That empties their caches, from which the new replica could copy the events.
    kore.nodes.kill_all();
    (0..2).for_each(|node| kore.nodes.restart(node).unwrap());
    let new = kore.nodes.add().unwrap();
    until("the new replica has found the damage", async || {
        let status = kore.client.node_status(kore.nodes.address(new)).await;
        let failure = status.ok().and_then(|it| it.tier?.failure);
        failure.is_some_and(|it| it.contains(object.file_name().unwrap().to_str().unwrap()))
    })
    .await;

    kore.nodes.restart(2).unwrap();
    until("it is whole again", async || fs::read(&object).unwrap() == intact).await;
    assert!(kore.replay(0).await == records);
}

#[tokio::test]
async fn a_trim_leaves_the_objects_of_the_groups_other_partitions() {
    let (mut kore, shared, records) = start_with_history().await;
    let group_of = |it| kore.client.map().group_of(PartitionId(it));
    let neighbour = (1..Kore::PARTITIONS).find(|&it| group_of(it) == group_of(0)).unwrap();
    let events = (0..50).map(|_| kore.event_on(neighbour, "x".repeat(EVENT_BYTES)));
    let batch = events.fold(Batch::new(), |batch, event| batch.append(STREAM, event));
    committed(kore.client.commit_outcome(batch).await);
    let is_neighbours = |it: &PathBuf| it.parent().unwrap().ends_with(neighbour.to_string());
    until("it has an object", async || objects(shared.path()).iter().any(is_neighbours)).await;
    until_only_in_tier(&kore).await;
    kore.run(&format!("stream trim {STREAM} --partition {neighbour} --before 50 --yes")).text();
    until("that goes", async || !objects(shared.path()).iter().any(is_neighbours)).await;
    restart_all(&mut kore).await;
    assert!(kore.replay(0).await == records);
}

/// A cluster of one node with events that are only in its tier, and a copy of its disk. Neither runs.
async fn original_and_copy(dir: &Path) -> (Kore, Cluster, Vec<Record>) {
    let options = || Options { nodes: 1, ..options(dir.to_str().unwrap(), None) };
    let mut kore = Kore::start_with(options()).await;
    write(&kore, STREAM, 0..EVENTS).await;
    let records = kore.replay(0).await;
    until("every event is in the tier alone", async || {
        total(&kore, |it| it.stored_bytes).await > EVENTS * EVENT_BYTES as u64
            && !has_segments(&kore.nodes, 0)
    })
    .await;
    kore.nodes.stop(0);
    let copy = Cluster::prepare(options()).unwrap();
    finish(Command::new("cp").arg("-aT").args([kore.nodes.data_dir(0), copy.data_dir(0)])).text();
    (kore, copy, records)
}

#[tokio::test]
async fn a_copy_of_a_running_cluster_deletes_none_of_its_objects() {
    let dir = tempfile::tempdir().unwrap();
    let (mut kore, mut copy, records) = original_and_copy(dir.path()).await;
    let stored = objects(dir.path());
    // The copy would refuse to start if it could reach the original.
    kore.nodes.change_address(0).unwrap();
    backup::start(&mut kore.nodes);
    kore.client = kore.stranger().await;
    backup::start(&mut copy);
    // One process's clients share the maps of clusters that have the same ID.
    let drop = format!("stream drop {STREAM} --yes");
    finish(kore.command(&drop).env("KORE_SERVERS", copy.address(0))).text();
    // That is longer than a node waits after its start before it deletes.
    let dropped = Instant::now();
    until("the original has long known of its copy", async || {
        assert_eq!(objects(dir.path()), stored);
        dropped.elapsed() > Duration::from_secs(20) && status_says(&kore, "a copy of").await
    })
    .await;
    assert!(kore.replay(0).await == records);

    copy.kill_all();
    confirm_places(dir.path());
    kore.client.drop_stream(STREAM).await.unwrap();
    until("the original deletes again", async || objects(dir.path()).is_empty()).await;
}

pub fn confirm_places(dir: &Path) {
    let places = files(dir).into_iter().filter(|it| it.parent().unwrap().ends_with("places"));
    places.for_each(|it| fs::remove_file(it).unwrap());
}

#[tokio::test]
async fn a_copy_of_a_stopped_cluster_deletes_no_object_until_an_operator_confirms() {
    let dir = tempfile::tempdir().unwrap();
    let (kore, mut copy, _) = original_and_copy(dir.path()).await;
    let stored = objects(dir.path());
    backup::start(&mut copy);
    let run = |line: &str| finish(kore.command(line).env("KORE_SERVERS", copy.address(0)));
    run(&format!("stream drop {STREAM} --yes")).text();
    // That is longer than a node waits after its start before it deletes.
    let dropped = Instant::now();
    until("the copy has long known that it may be one", async || {
        assert_eq!(objects(dir.path()), stored);
        dropped.elapsed() > Duration::from_secs(18) && {
            let status = run("cluster status");
            status.code == 0 && status.stdout.contains("delete `places/`")
        }
    })
    .await;
    confirm_places(dir.path());
    until("it deletes", async || objects(dir.path()).is_empty()).await;
}

#[tokio::test]
async fn a_map_that_is_recovered_from_before_the_tier_finds_its_objects() {
    let dir = tempfile::tempdir().unwrap();
    let usual = options(dir.path().to_str().unwrap(), None);
    let flags = usual.flags.clone();
    let options = Options { nodes: 5, raft_groups: None, flags: flags[..1].into(), ..usual };
    let mut kore = Kore::start_with(options).await;
    kore.settle().await;
    // Node 2 is the only one that holds both the map and partition 2.
    kore.nodes.options_mut().flags = flags;
    kore.nodes.kill_all();
    [0, 1, 3, 4].into_iter().for_each(|node| kore.nodes.restart(node).unwrap());
    for _ in 0..EVENTS / 10 {
        let events = (0..10).map(|_| kore.event_on(2, "x".repeat(EVENT_BYTES)));
        let batch = events.fold(Batch::new(), |batch, event| batch.append(STREAM, event));
        committed(kore.client.commit_outcome(batch).await);
    }
    let records = kore.replay(2).await;
    until("every event is in the tier alone", async || {
        total(&kore, |it| it.stored_bytes).await > EVENTS * EVENT_BYTES as u64
            && (3..5).all(|node| !has_segments(&kore.nodes, node))
    })
    .await;
    let tier = kore.client.status().await.map.tier;

    kore.nodes.kill_all();
    (2..5).for_each(|node| kore.nodes.restart(node).unwrap());
    let recover = "cluster recover 1,2 --yes --timeout 5s";
    until("it has recovered", async || kore.run(recover).code == 0).await;
    until("it has a tier", async || kore.client.status().await.map.tier.is_some()).await;
    assert_eq!(kore.client.status().await.map.tier, tier);
    assert!(kore.replay(2).await == records);
}

/// Each read of an object outlasts its reader. Listings, look-ups and the marker still answer.
async fn start_with_hanging_objects() -> (Kore, S3Server) {
    let (mut kore, s3) = start().await;
    write(&kore, STREAM, 0..10).await;
    until_only_in_tier(&kore).await;
    // The log must not have the events either.
    for number in 0..40 {
        let put = Batch::new().put(kore.key_on(0, "filler"), vec![number; 100_000]);
        committed(kore.client.commit_outcome(put).await);
    }
    restart_all(&mut kore).await;
    for node in 0..3 {
        until("it has found its objects again", async || {
            kore.replica(node, 0).await.missing_events == 0
        })
        .await;
    }
    s3.set_condition(StoreCondition::HangsOnRanges);
    (kore, s3)
}

#[tokio::test]
async fn the_status_shows_reads_of_the_tier_that_fail_after_their_readers_have_given_up() {
    let (kore, _s3) = start_with_hanging_objects().await;
    until("the status shows a failed read", async || {
        direct(&kore, 0, Start::Offset(Offset(0))).await;
        let tier = kore.client.node_status(kore.nodes.address(0)).await.unwrap().tier;
        tier.and_then(|it| it.failure).is_some_and(|it| it.contains("did not answer"))
    })
    .await;
}

#[tokio::test]
async fn a_reader_is_told_that_it_is_the_tier_which_does_not_answer() {
    let (kore, _s3) = start_with_hanging_objects().await;
    let fetch = format!("stream fetch {STREAM} --partition 0 --from 0 --timeout 8s");
    until("the error names the tier", async || kore.run(&fetch).stderr.contains("the tier")).await;
}

#[tokio::test]
async fn a_kafka_fetch_gets_its_other_partitions_while_the_objects_of_one_hang() {
    let (kore, _s3) = start_with_hanging_objects().await;
    kore.client.append(STREAM, kore.event_on(1, "new")).await.unwrap();
    let mut wire = Wire::to(&kore, 0).await;
    until("it has the event, and the other read has yet to fail", async || {
        let data = wire.fetch(&wire::fetch(&[(0, 0), (1, 0)])).await;
        data.iter().all(|it| it.error_code == 0) && wire::records(&data[1]).len() == 1
    })
    .await;
}

#[tokio::test]
async fn a_cluster_stays_healthy_while_a_rolling_restart_turns_the_tier_on() {
    let (dir, mut kore) = (TempDir::new().unwrap(), Kore::start(3).await);
    kore.nodes.options_mut().flags.push(format!("--tier={}", dir.path().display()));
    for node in 0..3 {
        kore.nodes.stop(node).unwrap();
        kore.nodes.restart(node).unwrap();
        until("it is healthy, and names the nodes that the tier waits for", async || {
            status_says(&kore, "without --tier").await == (node < 2)
                && kore.client.status().await.health().can_stop_any_node()
        })
        .await;
    }
    until("the tier is on", async || kore.client.status().await.map.tier.is_some()).await;
}

#[tokio::test]
async fn the_accepted_loss_of_an_object_leaves_the_cluster_healthy() {
    let (mut kore, shared, _) = start_with_history().await;
    fs::remove_file(objects(shared.path()).remove(0)).unwrap();
    restart_all(&mut kore).await;
    until("the loss is accepted", async || {
        let done = kore.run(&format!("stream gaps {STREAM} --accept --yes --json"));
        done.code == 0 && done.json()["accepted"].as_array().is_some_and(|it| !it.is_empty())
    })
    .await;
    kore.run("cluster status --wait 60s").text();
}
