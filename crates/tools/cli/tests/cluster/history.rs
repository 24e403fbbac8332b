//! Events outlive the write-ahead log, reach every replica, and go when retention says so.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use futures::StreamExt;
use kore_client::{Error, Fetch, Page, Record, Start};
use kore_control::StreamChange;
use kore_disk_faults::BadSectors;
use kore_local::Options;
use kore_model::{
    Batch, Compaction, Event, Invalid, NotAttempted, Offset, Retention, StreamPartition,
};
use kore_wire::pb;

use crate::stored_data::open_brief;
use crate::support::command::{backup_dir, command, finish};
use crate::support::{Kore, STREAM, committed, noise, soon, until};

/// Node 0 leads it.
const FIRST: StreamPartition = StreamPartition(0);
const EVENT_BYTES: u64 = 10_000;
/// Several times what the log holds.
const EVENTS: u64 = 600;

fn options(catch_up_rate: &str) -> Options {
    let flags = vec!["--log-size=1MiB".into(), format!("--catch-up-rate={catch_up_rate}")];
    Options { flags, ..Kore::options(3) }
}

async fn start(catch_up_rate: &str) -> Kore {
    Kore::start_with(options(catch_up_rate)).await
}

fn event(kore: &Kore, offset: u64) -> Event {
    kore.event_on(0, format!("{offset:010}").repeat(EVENT_BYTES as usize / 10))
}

async fn write(kore: &Kore, stream: &str, offsets: Range<u64>) {
    for first in offsets.step_by(5) {
        let events = (first..first + 5).map(|offset| event(kore, offset));
        let batch = events.fold(Batch::new(), |batch, event| batch.append(stream, event));
        committed(kore.client.commit_outcome(batch).await);
    }
}

async fn ask(kore: &Kore, node: usize, fetch: Fetch) -> Result<Page, NotAttempted> {
    let response = kore.plain(node).await.fetch(pb::FetchRequest::from(fetch)).await.unwrap();
    response.into_inner().try_into().unwrap()
}

/// Waits until the node's own disk serves every event.
async fn until_whole(kore: &Kore, node: usize) {
    let mut next = Offset(0);
    until("the node has every event", async || {
        let fetch = Fetch { direct: true, ..Fetch::new(STREAM, FIRST, Start::Offset(next)) };
        let page = match ask(kore, node, fetch).await {
            Err(NotAttempted::Invalid(why @ Invalid::OffsetDropped { .. })) => panic!("{why}"),
            Err(_) => return false,
            Ok(page) => page,
        };
        page.records().for_each(|record| assert_right(kore, &record.unwrap()));
        next = page.next;
        next.0 == EVENTS && kore.replica(node, 0).await.missing_events == 0
    })
    .await;
    // Had it deleted the first of them, it would have read those from a peer.
    until("they are its own", async || {
        let fetch = Fetch { direct: true, ..Fetch::new(STREAM, FIRST, Start::OLDEST) };
        ask(kore, node, fetch).await.inspect(|page| assert_eq!(page.first, Offset(0))).is_ok()
    })
    .await;
}

fn assert_right(kore: &Kore, record: &Record) {
    assert!(record.event == event(kore, record.offset.0), "{} is wrong", record.offset);
}

pub fn segments(kore: &Kore, node: usize) -> Vec<PathBuf> {
    let files = fs::read_dir(kore.nodes.data_dir(node).join("events")).unwrap();
    let paths = files.map(|file| file.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|kind| kind != "floor")).collect()
}

async fn first_kept(kore: &Kore, stream: &str) -> u64 {
    kore.client.fetch(Fetch::new(stream, FIRST, Start::OLDEST)).await.unwrap().first.0
}

#[tokio::test]
async fn all_events_are_replayed_after_the_log_is_trimmed_and_every_node_is_killed() {
    let mut kore = start("256MiB").await;
    write(&kore, STREAM, 0..EVENTS).await;
    let before = kore.replay(0).await;
    kore.nodes.kill_all();
    (0..3).for_each(|node| kore.nodes.restart(node).unwrap());
    kore.settle().await;
    assert!(kore.replay(0).await == before);
    for node in 0..3 {
        until_whole(&kore, node).await;
    }
}

#[tokio::test]
async fn an_empty_node_serves_all_history_before_it_has_it_and_gets_it_through_a_restart() {
    let mut kore = start("4MiB").await;
    write(&kore, STREAM, 0..EVENTS).await;
    let records = kore.replay(0).await;
    kore.nodes.wipe(0).unwrap();
    kore.nodes.restart(0).unwrap();
    kore.settle_leaders().await;
    until("it has a hole", async || kore.replica(0, 0).await.missing_events > 0).await;

    let middle = &records[records.len() / 2];
    let first_then = records.iter().find(|record| record.time == middle.time).unwrap();
    for (start, due) in
        [(Start::Offset(middle.offset), middle), (Start::Time(middle.time), first_then)]
    {
        let page = ask(&kore, 0, Fetch::new(STREAM, FIRST, start)).await.unwrap();
        assert!(page.records().next().unwrap().as_ref() == Ok(due));
    }
    let tail = kore.stranger().await.tail(STREAM, Start::OLDEST).await.unwrap();
    let tailed = tail.take(records.len()).map(|delivery| delivery.unwrap().record);
    assert!(soon(tailed.collect::<Vec<_>>()).await == records);

    kore.nodes.kill(0);
    kore.nodes.restart(0).unwrap();
    kore.settle().await;
    until_whole(&kore, 0).await;
}

#[tokio::test]
async fn damaged_and_lost_segments_are_found_with_no_reader_and_repaired() {
    let mut kore = start("256MiB").await;
    write(&kore, STREAM, 0..EVENTS).await;
    (1..3).for_each(|node| kore.nodes.kill(node));
    let size = |path: &PathBuf| fs::metadata(path).unwrap().len();
    let damaged = segments(&kore, 1).into_iter().max_by_key(size).unwrap();
    let mut bytes = fs::read(&damaged).unwrap();
    // In the first record batch. Compressed events are short, so a later byte may be a page's padding.
    bytes[(44 << 10) + 80] ^= 1;
    fs::write(&damaged, bytes).unwrap();
    segments(&kore, 2).iter().for_each(|path| fs::remove_file(path).unwrap());
    (1..3).for_each(|node| kore.nodes.restart(node).unwrap());
    kore.settle().await;

    let log = || fs::read_to_string(kore.nodes.log_file(1)).unwrap();
    until("the scrub finds it", async || log().contains("will be fetched again")).await;
    for node in 1..3 {
        until_whole(&kore, node).await;
    }
}

#[tokio::test]
async fn replicas_with_flipped_bits_in_nearby_events_serve_them_all_and_repair_each_other() {
    damage_every_replica(false).await;
}

#[tokio::test]
async fn replicas_with_bad_sectors_in_nearby_events_serve_them_all_and_repair_each_other() {
    damage_every_replica(true).await;
}

/// In events that are 250 KB apart, and so within one page of a fetch.
async fn damage_every_replica(is_unreadable: bool) {
    let mut bad_sectors = BadSectors::new().unwrap();
    let (flags, env) = (vec!["--log-size=1MiB".into()], bad_sectors.env());
    let mut kore = Kore::start_uncompressed(Options { flags, env, ..Kore::options(3) }).await;
    write(&kore, STREAM, 0..EVENTS).await;
    let before = kore.replay(0).await;
    let find = |kore: &Kore, node: usize| {
        let value = event(kore, 102 + 25 * node as u64).value.unwrap();
        segments(kore, node).into_iter().find_map(|path| {
            let at = fs::read(&path).ok()?.windows(value.len()).position(|bytes| bytes == value)?;
            Some((path, at as u64))
        })
    };
    for node in 0..3 {
        until_whole(&kore, node).await;
        until("the event is in a file", async || find(&kore, node).is_some()).await;
    }
    kore.nodes.kill_all();
    for node in 0..3 {
        let (path, at) = find(&kore, node).unwrap();
        if is_unreadable {
            bad_sectors.add(&path, at).unwrap();
        } else {
            fs::File::options().write(true).open(path).unwrap().write_all_at(b"1", at).unwrap();
        }
        kore.nodes.restart(node).unwrap();
    }
    kore.settle().await;

    assert!(kore.replay(0).await == before);
    for node in 0..3 {
        until_whole(&kore, node).await;
    }
}

#[tokio::test]
async fn a_stream_kept_by_bytes_says_where_it_now_begins() {
    let mut kore = Kore::start_uncompressed(options("256MiB")).await;
    let retention = Retention { bytes: Some(100 * EVENT_BYTES), ..Retention::default() };
    kore.client.create_stream("audit", None, retention).await.unwrap();
    let mut end = 0;
    until("old events go", async || {
        write(&kore, "audit", end..end + 20).await;
        end += 20;
        first_kept(&kore, "audit").await > 0
    })
    .await;
    // The limit counts each event's key and framing too.
    assert!(first_kept(&kore, "audit").await <= end - 99);
    // Until then, a replica that still has the first event gives it to its peers' readers.
    // Its first segment may be longer than theirs, and then goes only after more events.
    for node in 0..3 {
        until("they go at every replica", async || {
            write(&kore, "audit", end..end + 5).await;
            end += 5;
            let fetch = Fetch { direct: true, ..Fetch::new("audit", FIRST, Start::OLDEST) };
            ask(&kore, node, fetch).await.is_ok_and(|page| page.first.0 > 0)
        })
        .await;
    }

    let is_dropped = |error| {
        let Error::NotAttempted(NotAttempted::Invalid(why)) = error else { return false };
        matches!(why, Invalid::OffsetDropped { asked: Offset(0), first } if first.0 > 0)
    };
    let start = Start::Offset(Offset(0));
    assert!(is_dropped(kore.client.fetch(Fetch::new("audit", FIRST, start)).await.unwrap_err()));
    let tail = kore.client.tail("audit", start).await.unwrap();
    let mut errors = tail.filter_map(|delivery| std::future::ready(delivery.err()));
    assert!(is_dropped(soon(errors.next()).await.unwrap()));
    let line = format!("stream tail audit --from 0 --servers {}", kore.nodes.address(0));
    assert!(finish(&mut command(&line)).stderr.contains("still kept"));

    kore.nodes.wipe(1).unwrap();
    kore.nodes.restart(1).unwrap();
    kore.settle().await;
    until("a newcomer has all that is kept, and no more", async || {
        let fetch = Fetch { direct: true, ..Fetch::new("audit", FIRST, Start::OLDEST) };
        ask(&kore, 1, fetch).await.is_ok_and(|page| page.end.0 == end && page.first.0 <= end - 99)
            && kore.replica(1, 0).await.missing_events == 0
    })
    .await;
}

#[tokio::test]
async fn a_stream_kept_by_time_gives_all_its_disk_back_and_goes_on_where_it_was() {
    let (mut kore, age) = (start("256MiB").await, Duration::from_secs(3));
    kore.client
        .create_stream("audit", None, Retention { age, bytes: None, compaction: None })
        .await
        .unwrap();
    let began = Instant::now();
    write(&kore, "audit", 0..EVENTS).await;
    until("some go", async || first_kept(&kore, "audit").await > 0).await;
    assert!(began.elapsed() >= age);
    until("all go", async || (0..3).all(|node| segments(&kore, node).is_empty())).await;

    kore.nodes.kill_all();
    (0..3).for_each(|node| kore.nodes.restart(node).unwrap());
    kore.settle().await;
    until("all are still gone", async || first_kept(&kore, "audit").await == EVENTS).await;
    assert_eq!(kore.client.end_offset("audit", FIRST).await.unwrap(), Offset(EVENTS));
}

#[tokio::test]
async fn a_stream_dropped_while_a_node_was_away_leaves_no_files_there() {
    let mut kore = start("256MiB").await;
    write(&kore, STREAM, 0..EVENTS).await;
    until("it has files", async || !segments(&kore, 2).is_empty()).await;
    kore.nodes.kill(2);
    kore.client.drop_stream(STREAM).await.unwrap();
    for n in 0..EVENTS {
        kore.client.put(kore.key_on(0, "filler"), event(&kore, n).value.unwrap()).await.unwrap();
    }
    kore.nodes.restart(2).unwrap();
    until("they are gone", async || segments(&kore, 2).is_empty()).await;
}

#[tokio::test]
async fn a_node_that_cannot_confirm_its_map_deletes_nothing() {
    let (mut kore, age) = (start("256MiB").await, Duration::from_secs(5));
    let change = StreamChange {
        retention: Some(Retention { age, ..Retention::default() }),
        ..StreamChange::default()
    };
    kore.client.alter_stream(STREAM, change).await.unwrap();
    // On a slow machine the first events may expire before the peers are gone.
    let mut end = 0;
    loop {
        let began = Instant::now();
        write(&kore, STREAM, end..end + 5).await;
        end += 5;
        until("it has the events", async || {
            let fetch = Fetch::new(STREAM, FIRST, Start::Offset(Offset(end - 1)));
            !ask(&kore, 0, Fetch { direct: true, ..fetch }).await.is_ok_and(|it| it.is_empty())
        })
        .await;
        (1..3).for_each(|node| kore.nodes.freeze(node));
        if began.elapsed() < age / 2 {
            break;
        }
        (1..3).for_each(|node| kore.nodes.thaw(node));
    }

    // For all that it knows, the other two have raised the retention.
    tokio::time::sleep(age + Duration::from_secs(3)).await;
    assert!(start_offset_on_disk(&kore, 0) <= end - 5);
    (1..3).for_each(|node| kore.nodes.thaw(node));
    until("they go", async || start_offset_on_disk(&kore, 0) == end).await;
}

pub fn start_offset_on_disk(kore: &Kore, node: usize) -> u64 {
    let files = fs::read_dir(kore.nodes.data_dir(node).join("events")).unwrap();
    let offset = |name: String| name.strip_suffix(".floor")?.rsplit('.').next()?.parse().ok();
    files.filter_map(|it| offset(it.unwrap().file_name().into_string().unwrap())).max().unwrap_or(0)
}

#[tokio::test]
async fn a_new_replica_gets_the_events_that_one_peer_has_dropped_and_another_has_kept() {
    let mut kore = start("256MiB").await;
    write(&kore, STREAM, 0..EVENTS).await;
    until_whole(&kore, 1).await;
    kore.nodes.stop(1);
    let stream = kore.client.map().catalog.streams[STREAM].id.0;
    let floor = format!("events/{stream}-0.999999.{}.floor", EVENTS / 2);
    fs::write(kore.nodes.data_dir(1).join(floor), "").unwrap();
    kore.nodes.restart(1).unwrap();
    kore.settle().await;

    // Node 1 follows, and so is asked first.
    kore.nodes.wipe(2).unwrap();
    kore.nodes.restart(2).unwrap();
    kore.settle().await;
    until_whole(&kore, 2).await;
}

/// Under 64 KiB of a stream with no limit have no logged size yet. Their segments say that they are no copies.
#[tokio::test]
async fn a_limit_counts_events_that_were_not_measured_before_every_node_restarted() {
    let options = Options { partitions: 1, secure: true, ..Kore::options(3) };
    let (mut kore, store) = (Kore::start_with(options).await, backup_dir());
    // A backup has at least one replica write its events.
    let flush =
        |kore: &Kore| _ = kore.run(&format!("backup create {}", store.path().display())).text();
    let append = async |kore: &Kore, stream: &str, bytes| {
        kore.client.append(stream, Event::new("key", noise(bytes))).await.unwrap()
    };
    // The partition's log has an earlier plan's commands before the one that expires this event.
    let until_retention_has_run = async |kore: &Kore, name: &str| {
        let brief = Retention { age: Duration::from_secs(1), ..Retention::default() };
        kore.client.create_stream(name, None, brief).await.unwrap();
        append(kore, name, 1).await;
        until("it expires", async || first_kept(kore, name).await == 1).await;
    };
    // Each gets a segment of its own on every node. In one extent, they could only go together.
    for count in 1..=2 {
        append(&kore, STREAM, 25_000).await;
        for node in 0..3 {
            let has_written = || segments(&kore, node).len() == count;
            until("it has written that", async || {
                (!has_written()).then(|| flush(&kore));
                has_written()
            })
            .await;
            kore.nodes.stop(node);
            kore.nodes.restart(node).unwrap();
            kore.settle().await;
        }
    }
    kore.nodes.stop(2);
    kore.run(&format!("stream alter {STREAM} --retention-bytes 85000")).text();
    until_retention_has_run(&kore, "first").await;
    assert_eq!(first_kept(&kore, STREAM).await, 0);

    // It is too large to wait in memory.
    append(&kore, STREAM, 70_000).await;
    until_retention_has_run(&kore, "second").await;
    assert_eq!(first_kept(&kore, STREAM).await, 1);
}

#[tokio::test]
async fn a_node_refuses_to_start_with_a_file_of_another_cluster() {
    let (mut foreign, store) = (Vec::new(), backup_dir());
    for is_ours in [false, true] {
        let mut kore = Kore::start(1).await;
        write(&kore, STREAM, 0..5).await;
        // A backup has every partition write a checkpoint, and its events.
        kore.run(&format!("backup create {}", store.path().display())).text();
        kore.nodes.stop(0);
        let dir = kore.nodes.data_dir(0);
        if !is_ours {
            for path in [segments(&kore, 0).remove(0), dir.join("checkpoints/00000.checkpoint")] {
                foreign
                    .push((path.strip_prefix(&dir).unwrap().to_owned(), fs::read(&path).unwrap()));
            }
            continue;
        }
        for (path, bytes) in &foreign {
            fs::write(dir.join(path), bytes).unwrap();
            kore.nodes.restart(0).unwrap();
            assert!(kore.nodes.await_end(0).is_some_and(|status| !status.success()));
            let log = fs::read_to_string(kore.nodes.log_file(0)).unwrap();
            assert!(
                log.contains(&format!("{} belongs to another cluster", path.display())),
                "{log}"
            );
            fs::remove_file(dir.join(path)).unwrap();
        }
    }
}

#[tokio::test]
async fn a_node_refuses_to_start_with_the_log_of_another_cluster() {
    let (mut ours, mut other) = (Kore::start(1).await, Kore::start(1).await);
    ours.nodes.stop(0);
    other.nodes.stop(0);
    let [wal, foreign] = [&ours, &other].map(|it| it.nodes.data_dir(0).join("wal"));
    let aside = foreign.with_extension("aside");
    fs::rename(&wal, &aside).unwrap();
    fs::rename(&foreign, &wal).unwrap();
    ours.nodes.restart(0).unwrap();
    assert!(ours.nodes.await_end(0).is_some_and(|status| !status.success()));
    let log = fs::read_to_string(ours.nodes.log_file(0)).unwrap();
    assert!(log.contains("wal/ belongs to another cluster"), "{log}");

    fs::rename(&wal, &foreign).unwrap();
    fs::rename(&aside, &wal).unwrap();
    ours.nodes.restart(0).unwrap();
    write(&ours, STREAM, 0..5).await;
}

#[tokio::test]
async fn events_that_no_replica_has_are_named_and_can_be_passed() {
    let (mut kore, store) = (Kore::start(1).await, backup_dir());
    write(&kore, STREAM, 0..5).await;
    // A backup has the partition write a checkpoint, so the log does not bring the events back.
    kore.run(&format!("backup create {}", store.path().display())).text();
    let gaps =
        |kore: &Kore| kore.run(&format!("stream gaps {STREAM} --json")).json()["gaps"].clone();
    assert_eq!(gaps(&kore), serde_json::json!([]));
    kore.nodes.stop(0);
    segments(&kore, 0).iter().for_each(|path| fs::remove_file(path).unwrap());
    kore.nodes.restart(0).unwrap();
    write(&kore, STREAM, 5..10).await;
    assert_eq!(
        gaps(&kore),
        serde_json::json!([{ "stream": STREAM, "partition": 0, "from": 0, "before": 5 }])
    );

    until("a fetch says that the events are missing", async || {
        let fetch = kore.run(&format!("stream fetch {STREAM} --partition 0 --timeout 1s"));
        fetch.code == 4 && fetch.stderr.contains("no replica that answered has the events")
    })
    .await;

    kore.run(&format!("stream trim {STREAM} --partition 0 --before 5 --yes")).text();
    until("the gap is gone", async || gaps(&kore) == serde_json::json!([])).await;
    assert_eq!(first_kept(&kore, STREAM).await, 5);
}

#[tokio::test]
async fn clearing_a_gap_keeps_the_events_before_it() {
    let (mut kore, store) = (Kore::start_uncompressed(Kore::options(1)).await, backup_dir());
    let value = |offset: u64| format!("{offset:010}").repeat(30_000);
    for offset in 0..9 {
        kore.client.append(STREAM, kore.event_on(0, value(offset))).await.unwrap();
    }
    kore.run(&format!("backup create {}", store.path().display())).text();
    kore.nodes.stop(0);
    for path in segments(&kore, 0) {
        let file = fs::File::options().write(true).open(&path).unwrap();
        let found = fs::read(path).unwrap().windows(10).position(|it| it == b"0000000005");
        found.inspect(|&at| file.write_all_at(b"x", at as u64).unwrap());
    }
    kore.nodes.restart(0).unwrap();
    let mut gap = serde_json::Value::Null;
    until("the gap is named", async || {
        kore.run(&format!("stream fetch {STREAM} --partition 0 --from 5 --timeout 1s"));
        let gaps = kore.run(&format!("stream gaps {STREAM} --json"));
        gap = if gaps.code == 0 { gaps.json()["gaps"][0].clone() } else { Default::default() };
        gap["from"].as_u64() > Some(0)
    })
    .await;
    kore.run(&format!("stream gaps {STREAM} --accept --yes")).text();
    kore.run("cluster status --wait 60s").text();
    assert_eq!(first_kept(&kore, STREAM).await, 0);
}

/// Steps 3 to 7 of the runbook for a majority that is gone.
#[tokio::test]
async fn a_gap_in_a_survivor_s_compacted_stream_is_in_the_status_and_can_be_passed() {
    let mut kore = Kore::start_uncompressed(options("256MiB")).await;
    kore.run("stream create latest --partitions 1 --compact").text();
    let value = |offset: u64| format!("{offset:010}").repeat(1000);
    for offset in 0..300 {
        let event = Event::new(offset.to_string(), value(offset));
        committed(kore.client.commit_outcome(Batch::new().append("latest", event)).await);
    }
    kore.settle().await;
    let find = |kore: &Kore| {
        segments(kore, 0).into_iter().find_map(|path| {
            let (bytes, value) = (fs::read(&path).ok()?, value(20));
            Some((path, bytes.windows(value.len()).position(|it| it == value.as_bytes())?))
        })
    };
    let store = backup_dir();
    kore.run(&format!("backup create {}", store.path().display())).text();
    until("the event is in a file", async || find(&kore).is_some()).await;
    (1..3).for_each(|node| kore.nodes.wipe(node).unwrap());
    kore.nodes.stop(0);
    let (path, at) = find(&kore).unwrap();
    fs::File::options().write(true).open(path).unwrap().write_all_at(b"x", at as u64).unwrap();
    kore.nodes.restart(0).unwrap();

    until("it says what to do", async || {
        kore.run("cluster status --timeout 2s").stdout.contains("kore cluster recover")
    })
    .await;
    kore.run("cluster recover 2,3 --yes --timeout 5s").text();
    (1..3).for_each(|node| kore.nodes.restart(node).unwrap());
    // The rest of the damaged segment can be read, so it is no part of the gap.
    let gap = serde_json::json!([{ "stream": "latest", "partition": 0, "from": 20, "before": 21 }]);
    until("the status has the gap", async || {
        kore.run("cluster status --json").status()["gaps"] == gap
    })
    .await;

    let offsets = |lines: &str| {
        let events = lines.lines().map(|it| serde_json::from_str::<serde_json::Value>(it).unwrap());
        Vec::from_iter(events.filter_map(|it| it["offset"].as_u64()))
    };
    let saved = kore.run("stream fetch latest --partition 0 --json --limit 20");
    assert_eq!(offsets(saved.text()), Vec::from_iter(0..20));
    kore.run("stream fetch latest --partition 0 --from 20 --timeout 1s").failed(4, &[]);
    kore.run("stream trim latest --partition 0 --before 21 --yes").text();
    until("any node can stop again", async || {
        kore.run("cluster status --json").status()["can_stop_any_node"] == true
    })
    .await;
    assert_eq!(offsets(kore.run("stream fetch latest --json").text()), Vec::from_iter(21..300));
}

#[tokio::test]
async fn a_new_replica_serves_no_key_whose_tombstone_its_peers_have_purged() {
    replace_a_replica_after_a_purge(true).await;
}

#[tokio::test]
async fn a_new_replica_serves_no_key_whose_tombstone_was_purged_before_compaction_was_turned_off() {
    replace_a_replica_after_a_purge(false).await;
}

#[tokio::test]
async fn a_new_replica_serves_no_purged_key_though_compaction_was_turned_off_at_version_2() {
    let room = Kore::room().await;
    let mut kore = Kore::connect(open_brief("version-2", Kore::options(3)).0, room).await;
    until("a replica has marked the stream", async || {
        let catalog = &kore.client.latest_map().await.unwrap().catalog;
        catalog.was_ever_compacted(&catalog.streams["latest"])
    })
    .await;
    kore.settle().await;
    kore.nodes.wipe(2).unwrap();
    assert_eq!(first_offset_after_a_start(&mut kore, false).await, 2, "it serves a deleted key");
    // The test means nothing unless the new replica got that key's events from the Raft log.
    finish(Command::new("grep").args(["-rqF", "deleted"]).arg(kore.nodes.data_dir(2))).text();
}

/// Its replica takes no part until its map is as new as its peers'.
#[tokio::test]
async fn an_old_disk_whose_map_predates_compaction_serves_no_purged_key() {
    let mut kore = Kore::start(3).await;
    kore.client.create_stream("latest", Some(1), Retention::FOR_EVER).await.unwrap();
    kore.settle().await;
    kore.nodes.kill(2);
    let old = kore.nodes.dir().join("old");
    finish(Command::new("cp").arg("-a").arg(kore.nodes.data_dir(2)).arg(&old)).text();
    kore.nodes.restart(2).unwrap();
    kore.settle().await;
    purge_a_tombstone(&kore).await;
    kore.nodes.wipe(2).unwrap();
    fs::rename(old, kore.nodes.data_dir(2)).unwrap();
    expect_no_deleted_key_after_a_start(&mut kore).await;
}

async fn replace_a_replica_after_a_purge(stays_compacted: bool) {
    let mut kore = Kore::start(3).await;
    kore.client.create_stream("latest", Some(1), Retention::FOR_EVER).await.unwrap();
    purge_a_tombstone(&kore).await;
    if !stays_compacted {
        kore.run("stream alter latest --compact=false --retention forever").text();
        // The map remembers it even if Kafka's settings are replaced.
        let change = StreamChange { configs: Some(Default::default()), ..StreamChange::default() };
        kore.client.alter_stream("latest", change).await.unwrap();
        let catalog = &kore.client.latest_map().await.unwrap().catalog;
        assert!(catalog.was_ever_compacted(&catalog.streams["latest"]));
    }
    kore.nodes.wipe(2).unwrap();
    expect_no_deleted_key_after_a_start(&mut kore).await;
}

async fn offsets_of_latest(kore: &Kore, node: usize, direct: bool) -> Option<Vec<u64>> {
    let fetch = Fetch { direct, ..Fetch::new("latest", FIRST, Start::Offset(Offset(0))) };
    let page = ask(kore, node, fetch).await.ok()?;
    Some(page.records().map(|it| it.unwrap().offset.0).collect())
}

async fn purge_a_tombstone(kore: &Kore) {
    let compacted = |max_lag| {
        let (tombstone_age, min_lag) = (Duration::from_millis(1), Duration::ZERO);
        let compaction = Some(Compaction { tombstone_age, min_lag, max_lag });
        let retention = Some(Retention { compaction, ..Retention::FOR_EVER });
        StreamChange { retention, ..StreamChange::default() }
    };
    let put = |key: &'static str| Event::new(key, "value");
    for event in [put("a"), put("b"), Event { value: None, ..put("a") }, put("c")] {
        committed(kore.client.commit_outcome(Batch::new().append("latest", event)).await);
    }
    kore.client.alter_stream("latest", compacted(Duration::from_millis(1))).await.unwrap();
    for node in 0..3 {
        let has_purged = async || offsets_of_latest(kore, node, true).await == Some(vec![1, 3]);
        until("it has purged", has_purged).await;
    }
    // A new replica gets every event from the Raft log, and has no pass due by itself.
    kore.client.alter_stream("latest", compacted(Duration::from_secs(86_400))).await.unwrap();
}

/// The node must come to serve the events by itself, or the stream would need one of the others.
async fn expect_no_deleted_key_after_a_start(kore: &mut Kore) {
    let first = first_offset_after_a_start(kore, true).await;
    assert_eq!(first, 1, "a reader that went on at a peer would keep key a");
}

async fn first_offset_after_a_start(kore: &mut Kore, direct: bool) -> u64 {
    kore.nodes.restart(2).unwrap();
    if direct {
        let address = kore.nodes.address(2);
        until("it answers", async || kore.client.node_status(address).await.is_ok()).await;
    } else {
        // Until then it would only forward the fetch.
        kore.settle().await;
    }
    let mut served = None;
    until("it serves", async || {
        served = offsets_of_latest(kore, 2, direct).await;
        served.is_some()
    })
    .await;
    served.unwrap()[0]
}
