//! Real processes on disks that fail reads, and that lose all that was not synced.
//!
//! Killing a process loses nothing that it has written, so only these tests can tell whether the
//! system calls that make data durable are really made.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use kore_disk_faults::{BadSectors, Env, PowerCuts};
use kore_local::Options;
use kore_model::Batch;

use crate::support::load::Load;
use crate::support::{Kore, STREAM, TEST_TIMEOUT, committed, until};

/// A hundred of these fill the log.
const VALUE_BYTES: usize = 10_000;

pub async fn start(options: Options, env: Env) -> Kore {
    let flags = vec!["--log-size=1MiB".into()];
    Kore::start_with(Options { flags, env, timeout: TEST_TIMEOUT, ..options }).await
}

fn value(number: usize) -> String {
    format!("{number:010}").repeat(VALUE_BYTES / 10)
}

/// A row and an event, both on partition 0.
pub async fn write(kore: &Kore, number: usize) {
    let put = Batch::new().put(kore.key_on(0, &number.to_string()), value(number));
    committed(
        kore.client.commit_outcome(put.append(STREAM, kore.event_on(0, value(number)))).await,
    );
}

pub async fn assert_kept(kore: &Kore, count: usize) {
    assert!(kore.values(0).await == Vec::from_iter((0..count).map(value)), "events were lost");
    for number in 0..count {
        let row = kore.value(&kore.key_on(0, &number.to_string())).await;
        assert!(row.is_some_and(|row| row == value(number)), "row {number} was lost");
    }
}

/// Oldest first.
fn log_files(kore: &Kore, node: usize) -> Vec<PathBuf> {
    let files = fs::read_dir(kore.nodes.data_dir(node).join("wal")).unwrap();
    let mut paths: Vec<_> = files.map(|file| file.unwrap().path()).collect();
    paths.retain(|path| path.extension().is_some_and(|kind| kind == "wal"));
    paths.sort();
    paths
}

/// Writes on from `count`, until the log no longer has what was written before that. Returns the
/// new count.
pub async fn write_until_trimmed(kore: &Kore, node: usize, mut count: usize) -> usize {
    let newest = log_files(kore, node).pop().unwrap();
    until("the log is trimmed", async || {
        for number in count..count + 10 {
            write(kore, number).await;
        }
        count += 10;
        log_files(kore, node).first().is_some_and(|oldest| *oldest > newest)
    })
    .await;
    count
}

fn cut_power(kore: &mut Kore, power: &PowerCuts) {
    kore.nodes.check().unwrap();
    kore.nodes.kill_all();
    for node in 0..kore.nodes.nodes() {
        power.cut(&kore.nodes.data_dir(node)).unwrap();
        kore.nodes.restart(node).unwrap();
    }
}

/// It has no peer to make up for anything.
#[tokio::test]
async fn a_lone_node_keeps_through_power_cuts_what_is_in_its_log_and_what_has_left_it() {
    let power = PowerCuts::new().unwrap();
    let mut kore = start(Kore::options(1), power.env()).await;
    write(&kore, 0).await;
    let mut count = 1;
    // The first cut comes before any checkpoint, and each of the others after a trim.
    for round in 0..3 {
        if round > 0 {
            count = write_until_trimmed(&kore, 0, count).await;
        }
        cut_power(&mut kore, &power);
        kore.settle().await;
        assert_kept(&kore, count).await;
    }
}

/// With slow syncs, flushes overlap.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_nodes_lose_power_at_once_under_load() {
    let power = PowerCuts::new().unwrap();
    let options = Options { fsync_delay: Some(Duration::from_millis(2)), ..Kore::options(3) };
    let mut kore = start(options, power.env()).await;
    let load = Load::start(&kore).await;
    for _ in 0..3 {
        load.advance().await;
        cut_power(&mut kore, &power);
    }
    load.advance().await;
    kore.settle().await;
    load.audit(&kore).await;
}

#[tokio::test]
async fn a_running_node_replaces_a_checkpoint_that_it_cannot_read() {
    let mut bad_sectors = BadSectors::new().unwrap();
    let mut kore = start(Kore::options(1), bad_sectors.env()).await;
    write(&kore, 0).await;
    let count = write_until_trimmed(&kore, 0, 1).await;
    let path = kore.nodes.data_dir(0).join("checkpoints/00000.checkpoint");
    let inode = path.metadata().unwrap().ino();
    bad_sectors.add(&path, 5000).unwrap();
    until("the file is replaced", async || {
        kore.nodes.check().unwrap();
        path.metadata().unwrap().ino() != inode
    })
    .await;

    kore.nodes.restart(0).unwrap();
    kore.settle().await;
    assert_kept(&kore, count).await;
}

#[tokio::test]
async fn a_node_starts_with_a_bad_sector_in_every_kind_of_file_and_is_repaired_by_its_peers() {
    let mut bad_sectors = BadSectors::new().unwrap();
    let mut kore = start(Kore::options(3), bad_sectors.env()).await;
    write(&kore, 0).await;
    let count = write_until_trimmed(&kore, 1, 1).await;
    let dir = kore.nodes.data_dir(1);
    let checkpoint = dir.join("checkpoints/00000.checkpoint");
    until("it has a checkpoint", async || checkpoint.exists()).await;
    kore.nodes.kill(1);

    let events = fs::read_dir(dir.join("events")).unwrap().map(|file| file.unwrap().path());
    for path in events.chain(log_files(&kore, 1)).chain([checkpoint]) {
        bad_sectors.add(&path, 5000).unwrap();
    }
    for path in ["identity", "wal/manifest"] {
        bad_sectors.add(&dir.join(path), 0).unwrap();
    }
    kore.nodes.restart(1).unwrap();
    kore.settle().await;
    let log = fs::read_to_string(kore.nodes.log_file(1)).unwrap();
    assert!(log.contains("cut short at damage"));

    // The repaired node is now needed for a majority.
    until("it has all its events", async || kore.replica(1, 0).await.missing_events == 0).await;
    kore.nodes.kill(0);
    write(&kore, count).await;
    assert_kept(&kore, count + 1).await;
}

#[tokio::test]
async fn a_lone_node_that_cannot_read_its_log_gives_no_answer_rather_than_an_old_one() {
    let mut bad_sectors = BadSectors::new().unwrap();
    // Its log is of the usual size, and so is not trimmed.
    let mut kore = Kore::start_with(Options { env: bad_sectors.env(), ..Kore::options(1) }).await;
    for number in 0..10 {
        write(&kore, number).await;
    }
    kore.nodes.kill(0);
    let last = value(9);
    for path in log_files(&kore, 0) {
        // A block of the log holds only part of a value.
        let find = |bytes: Vec<u8>| bytes.windows(100).position(|it| it == &last.as_bytes()[..100]);
        if let Some(at) = find(fs::read(&path).unwrap()) {
            bad_sectors.add(&path, at as u64).unwrap();
        }
    }
    kore.nodes.restart(0).unwrap();

    let address = kore.nodes.address(0).to_owned();
    until("it has started", async || kore.client.node_status(&address).await.is_ok()).await;
    let hasty = kore.client.with_timeout(Duration::from_secs(3));
    assert!(hasty.get(kore.key_on(0, "9")).await.is_err());
    assert!(!kore.replica(0, 0).await.waiting_for.is_empty());
}

#[tokio::test]
async fn a_log_whose_identity_is_lost_does_not_become_a_new_nodes() {
    let mut kore = Kore::start_with(Options { timeout: TEST_TIMEOUT, ..Kore::options(1) }).await;
    kore.nodes.kill(0);
    for name in ["identity", "identity.copy"] {
        fs::remove_file(kore.nodes.data_dir(0).join(name)).unwrap();
    }
    kore.nodes.restart(0).unwrap();
    assert!(kore.nodes.await_end(0).is_some_and(|end| !end.success()));
    let log = fs::read_to_string(kore.nodes.log_file(0)).unwrap();
    assert!(log.contains("a write-ahead log"), "{log}");
}

#[tokio::test]
async fn reused_checkpoint_files_give_their_room_back_and_outlast_a_power_cut() {
    let power = PowerCuts::new().unwrap();
    let flags = vec!["--log-size=1MiB".into(), "--disk-limit=64MiB".into()];
    let options = Options { flags, env: power.env(), timeout: TEST_TIMEOUT, ..Kore::options(1) };
    let mut kore = Kore::start_with(options).await;
    let (dir, mut count) = (kore.nodes.data_dir(0), 0);
    let has = |kind: &str| {
        let mut files = fs::read_dir(dir.join("checkpoints")).unwrap();
        files.any(|file| file.unwrap().path().extension().is_some_and(|it| it == kind))
    };
    let keys: Vec<_> = (0..100).map(|it| kore.key_on(0, &it.to_string())).collect();
    let mut overwrite_until = async |what, is_done: &dyn Fn(usize) -> bool| {
        let first = count;
        until(what, async || {
            for key in &keys {
                let put = Batch::new().put(key.clone(), value(count));
                committed(kore.client.commit_outcome(put).await);
            }
            count += 1;
            is_done(count - first)
        })
        .await;
    };
    let is_reusing = |rounds| rounds >= 8 && has("spare");
    overwrite_until("files are reused", &is_reusing).await;
    fs::write(dir.join("filler"), vec![1; 39 << 20]).unwrap();
    overwrite_until("the spares are freed", &|_| !has("spare") && !has("draft")).await;
    fs::remove_file(dir.join("filler")).unwrap();
    overwrite_until("files are reused again", &is_reusing).await;
    cut_power(&mut kore, &power);
    for key in &keys {
        assert!(kore.value(key).await.is_some_and(|row| row == value(count - 1)), "{key:?}");
    }
}

/// Each round overwrites a few rows, adds a lasting one and deletes another.
#[tokio::test]
async fn checkpoint_segments_are_dropped_and_reused_through_power_cuts_with_no_rewrite() {
    const LASTING: usize = 400;
    const HOT: usize = 40;
    let power = PowerCuts::new().unwrap();
    let mut kore = start(Kore::options(1), power.env()).await;
    let directory = kore.nodes.data_dir(0).join("checkpoints");
    let of_kind = |kind: &str| {
        let paths = fs::read_dir(&directory).unwrap().map(|file| file.unwrap().path());
        Vec::from_iter(paths.filter(|path| path.extension().is_some_and(|it| it == kind)))
    };
    let keys = Vec::from_iter((0..2 * LASTING).map(|it| kore.key_on(0, &it.to_string())));
    let (hot, lasting) = keys.split_at(HOT);
    for (number, key) in lasting[..LASTING].iter().enumerate() {
        committed(kore.client.commit_outcome(Batch::new().put(key.clone(), value(number))).await);
    }
    let (mut round, mut bases) = (0, Vec::new());
    for _ in 0..4 {
        let mut seen = Vec::new();
        until("segments are dropped and kept as spares", async || {
            let moved = Batch::new().put(lasting[LASTING + round].clone(), value(LASTING + round));
            committed(kore.client.commit_outcome(moved.delete(lasting[round].clone())).await);
            round += 1;
            for key in hot {
                let put = Batch::new().put(key.clone(), value(round));
                committed(kore.client.commit_outcome(put).await);
            }
            let segments = of_kind("segment");
            seen.extend(segments.clone());
            seen.sort();
            seen.dedup();
            seen.len() > segments.len() + 2 && !of_kind("spare").is_empty()
        })
        .await;
        cut_power(&mut kore, &power);
        for key in hot {
            assert!(kore.value(key).await.is_some_and(|row| row == value(round)), "{key:?}");
        }
        for (number, key) in lasting[..LASTING + round].iter().enumerate() {
            let expected = (number >= round).then(|| value(number));
            assert!(kore.value(key).await == expected.map(Into::into), "row {number}");
        }
        bases.push(fs::read(directory.join("00000.checkpoint")).unwrap());
    }
    assert!(bases.is_sorted_by(|old, new| new.starts_with(old)), "the base was rewritten");
}
