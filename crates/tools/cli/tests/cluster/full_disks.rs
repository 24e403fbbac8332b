//! A node whose file system something else has filled to the last byte.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use kore_local::Options;
use kore_model::{Batch, Event, NotAttempted, Outcome};

use crate::kafka::wire::{Wire, fetch, records, result};
use crate::stored_data::{archive, unpack};
use crate::support::{Kore, STREAM, committed, noise, until, volumes};

/// A file system that only the test's own mount namespace has.
const VOLUME: &str = "/run";
const VOLUME_BYTES: u64 = 200 << 20;

/// Starts a cluster whose last node has the volume. Returns `None` once it has run the test in
/// namespaces of its own.
async fn on_a_small_volume(test: &str, nodes: usize, log_size: &str) -> Option<Kore> {
    volumes::enclose(&format!("full_disks::{test}"))?;
    volumes::mount(VOLUME.as_ref(), VOLUME_BYTES);
    let flags = vec![format!("--log-size={log_size}")];
    let mut kore = Kore::start_with(Options { flags, ..Kore::options(nodes) }).await;
    kore.settle().await;
    kore.nodes.stop(nodes - 1).unwrap();
    move_to_volume(&kore.nodes.data_dir(nodes - 1));
    kore.nodes.restart(nodes - 1).unwrap();
    kore.settle().await;
    Some(kore)
}

fn move_to_volume(dir: &Path) {
    assert!(Command::new("mv").arg(dir).arg(data_dir()).status().unwrap().success());
    std::os::unix::fs::symlink(data_dir(), dir).unwrap();
}

fn data_dir() -> PathBuf {
    Path::new(VOLUME).join("kore")
}

fn fill_volume() {
    let mut filler =
        File::options().create(true).append(true).open(Path::new(VOLUME).join("filler"));
    while filler.as_mut().unwrap().write_all(&[1; 4096]).is_ok() {}
}

fn size(name: &str) -> u64 {
    fs::metadata(data_dir().join(name)).map_or(0, |file| file.len())
}

/// The size of the first group's base and segments.
fn checkpoint_size() -> u64 {
    let files = fs::read_dir(data_dir().join("checkpoints")).into_iter().flatten().flatten();
    let names = files.map(|it| it.file_name().into_string().unwrap());
    let ours = names.filter(|it| it.starts_with("00000.") && !it.ends_with(".draft"));
    ours.map(|name| size(&format!("checkpoints/{name}"))).sum()
}

/// The partition is larger than the file system's reserve, and its file is too small to be rewritten
/// while there is room.
#[tokio::test]
async fn a_full_disk_still_has_room_to_rewrite_its_largest_partition() {
    const ROW_BYTES: u64 = 500_000;
    const ROWS: u64 = 60;
    let test = "a_full_disk_still_has_room_to_rewrite_its_largest_partition";
    let Some(kore) = on_a_small_volume(test, 1, "8MiB").await else { return };
    let put = async |row: u64| {
        let (key, value) = (kore.key_on(0, &row.to_string()), vec![7; ROW_BYTES as usize]);
        committed(kore.client.commit_outcome(Batch::new().put(key, value)).await);
    };
    let mut rows = (0..ROWS).cycle();
    until("a fifth of the file is waste", async || {
        put(rows.next().unwrap()).await;
        checkpoint_size() > ROWS * ROW_BYTES / 4 * 5
    })
    .await;
    until("the node owns the room", async || size("ballast") > ROWS * ROW_BYTES).await;

    fill_volume();
    until("the waste is gone", async || {
        // The other writer takes whatever is given up to it, unless a rewrite is writing there now.
        let is_rewriting = data_dir().join("checkpoints/00000.draft").exists();
        let has_waste = checkpoint_size() >= ROWS * ROW_BYTES / 10 * 11;
        if has_waste && !is_rewriting {
            fill_volume();
        }
        !has_waste
    })
    .await;
    committed(kore.client.commit_outcome(Batch::new().delete(kore.key_on(0, "0"))).await);
    assert!(kore.value(&kore.key_on(0, "1")).await.is_some());
}

/// A directory of many files takes long to measure, so the node measures it only every few seconds.
#[tokio::test]
async fn waste_never_takes_the_room_for_its_rewrite_in_a_directory_of_many_files() {
    const ROW_BYTES: usize = 500_000;
    const ROWS: usize = 40;
    let test = "waste_never_takes_the_room_for_its_rewrite_in_a_directory_of_many_files";
    let Some(mut kore) = on_a_small_volume(test, 1, "8MiB").await else { return };
    let many = data_dir().join("many");
    fs::create_dir(&many).unwrap();
    (0..100_000).for_each(|name: u32| fs::write(many.join(name.to_string()), "").unwrap());
    kore.nodes.restart(0).unwrap();
    let state = (ROWS * ROW_BYTES) as u64;
    let has_no_waste = |_: &usize| checkpoint_size() < state / 4 * 5;
    for row in (0..ROWS).cycle().take_while(has_no_waste) {
        kore.client.put(kore.key_on(0, &row.to_string()), vec![7; ROW_BYTES]).await.unwrap();
    }
    assert!(size("ballast") >= state, "the node owns {} bytes", size("ballast"));
}

/// The new data would use up the segments that the log has preallocated.
#[tokio::test]
async fn a_full_replica_that_is_needed_keeps_the_room_in_its_log_for_elections() {
    let test = "a_full_replica_that_is_needed_keeps_the_room_in_its_log_for_elections";
    let Some(mut kore) = on_a_small_volume(test, 3, "256MiB").await else { return };
    kore.nodes.kill(1);
    let key = kore.key_on(0, "order");
    kore.client.put(key.clone(), "paid").await.unwrap();
    fill_volume();
    let impatient = kore.client.with_timeout(Duration::from_secs(1));
    let is_refused = async |bytes: usize| {
        let put = Batch::new().put(kore.key_on(0, "large"), vec![7; bytes]);
        let outcome = impatient.commit_outcome(put).await;
        matches!(outcome, Outcome::NotAttempted(NotAttempted::NearLimit { .. }))
    };
    until("new data is refused", async || is_refused(100_000).await).await;
    for _ in 0..20 {
        assert!(is_refused(1_000_000).await, "together these are twice the log's room");
    }

    kore.nodes.restart(2).unwrap();
    kore.nodes.restart(0).unwrap();
    assert_eq!(kore.value(&key).await.unwrap(), "paid");
}

/// The other program takes whatever the node frees, until deletes and heartbeats have stalled its log.
#[tokio::test]
async fn a_replica_whose_log_has_run_out_of_room_still_votes() {
    let test = "a_replica_whose_log_has_run_out_of_room_still_votes";
    let Some(mut kore) = on_a_small_volume(test, 3, "8MiB").await else { return };
    kore.nodes.kill(1);
    let key = kore.key_on(0, "order");
    kore.client.put(key.clone(), "paid").await.unwrap();
    let impatient = kore.client.with_timeout(Duration::from_secs(3));
    let absent = Vec::from_iter((0..40).map(|nth| kore.key_on(0, &format!("{nth:0500}"))));
    let delete = || absent.iter().cloned().fold(Batch::new(), Batch::delete);
    // A busy machine may cause an election meanwhile, in which the deletes spend the reserve's last part too.
    for _ in 0..5 {
        until("the node has its reserve", async || size("log-reserve") >= 2 << 20).await;
        let (stop, stopped) = mpsc::channel::<()>();
        let filling = std::thread::spawn(move || {
            while stopped.recv_timeout(Duration::from_millis(20)) == Err(RecvTimeoutError::Timeout)
            {
                fill_volume();
            }
        });
        until("the log has stalled", async || {
            while matches!(impatient.commit_outcome(delete()).await, Outcome::Committed(_)) {}
            size("log-reserve") <= 1 << 20
        })
        .await;
        if size("log-reserve") > 3 << 18 {
            kore.nodes.kill(0);
            kore.nodes.restart(0).unwrap();
            return assert_eq!(kore.value(&key).await.unwrap(), "paid");
        }
        drop(stop);
        filling.join().unwrap();
        fs::remove_file(Path::new(VOLUME).join("filler")).unwrap();
    }
    panic!("the log never kept the last part of its reserve for an election");
}

/// The log alone would take all that the other program has left.
#[tokio::test]
async fn a_log_keeps_to_the_room_that_its_disk_has() {
    let test = "a_log_keeps_to_the_room_that_its_disk_has";
    let Some(kore) = on_a_small_volume(test, 1, "1GiB").await else { return };
    fs::write(Path::new(VOLUME).join("filler"), vec![1; 100 << 20]).unwrap();
    let disk = async || kore.client.node_status(kore.nodes.address(0)).await.unwrap().disk;
    for _ in 0..300 {
        let put = Batch::new().put(kore.key_on(0, "order"), vec![7; 500_000]);
        committed(kore.client.commit_outcome(put).await);
    }
    assert!(disk().await.limit < 100 << 20, "the limit counts room that the node cannot have");

    let more = disk().await.limit as usize - (40 << 20);
    fs::write(Path::new(VOLUME).join("more"), vec![1; more]).unwrap();
    until("the log has shrunk", async || disk().await.used < 20 << 20).await;
}

#[tokio::test]
async fn an_upgraded_node_starts_on_a_full_disk() {
    let Some(()) = volumes::enclose("full_disks::an_upgraded_node_starts_on_a_full_disk") else {
        return;
    };
    volumes::mount(VOLUME.as_ref(), VOLUME_BYTES);
    let (mut nodes, _) = unpack(&archive("fixtures/7e9ce451-killed"));
    move_to_volume(&nodes.data_dir(0));
    fill_volume();
    nodes.restart(0).unwrap();
    until("it has started", async || {
        nodes.check().unwrap();
        fs::read_to_string(nodes.log_file(0)).unwrap().contains("replayed the log")
    })
    .await;
}

#[tokio::test]
async fn a_full_follower_sends_its_kafka_consumers_back_to_the_leader() {
    let test = "a_full_follower_sends_its_kafka_consumers_back_to_the_leader";
    let Some(kore) = on_a_small_volume(test, 3, "8MiB").await else { return };
    let (mut wire, mut next) = (Wire::to(&kore, 2).await, 0);
    let mut append_and_read = async || {
        let event = Event { value: Some(noise(500_000).into()), ..kore.event_on(0, "") };
        kore.client.append(STREAM, event).await.unwrap();
        let data = wire.fetch(&fetch(&[(0, next)]).with_max_wait_ms(200)).await.remove(0);
        next += records(&data).len() as i64;
        result(data.error_code)
    };
    until("the follower serves it", async || append_and_read().await.is_ok()).await;
    until("the follower gives it up", async || {
        fill_volume();
        append_and_read().await == Err(kafka_protocol::ResponseError::NotLeaderOrFollower)
    })
    .await;
}
