//! Backups of a cluster whose old disk is put back, beside those of the history that it loses.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use kore_control::StreamChange;
use kore_local::{Cluster, Options};
use kore_model::{Batch, Compaction, Retention};

use crate::backup::{self, pay};
use crate::backup_follow::{Running, Store, events};
use crate::reboots::Machines;
use crate::support::command::{command, finish};
use crate::support::{Kore, STREAM, TABLE, committed, until};

async fn start_again(kore: &mut Kore) {
    kore.nodes.restart(0).unwrap();
    until("it serves", async || {
        kore.run("cluster trust-disk --all --yes --timeout 2s");
        if kore.run("cluster status").stdout.contains("does not know the time") {
            kore.run("cluster accept-clocks --yes");
        }
        kore.run(&format!("stream fetch {STREAM} --timeout 1s")).code == 0
    })
    .await;
    kore.client = kore.stranger().await;
}

/// Loses all that `lost` does.
async fn roll_back(kore: &mut Kore, lost: impl AsyncFnOnce(&mut Kore)) {
    let dir = kore.nodes.data_dir(0);
    let copy = dir.with_extension("old");
    kore.nodes.stop(0);
    assert!(Command::new("cp").arg("-a").args([&dir, &copy]).status().unwrap().success());
    start_again(kore).await;
    lost(kore).await;
    kore.nodes.kill(0);
    fs::remove_dir_all(&dir).unwrap();
    fs::rename(copy, dir).unwrap();
    start_again(kore).await;
}

/// The last event comes after a `pause`, so that `deletion` can spare it. That gets the age of the others.
async fn backs_up_all_events_after_losing(
    pause: Duration,
    deletion: impl AsyncFnOnce(&Kore, Duration),
) {
    let (mut kore, store) = (Kore::start_uncompressed(Kore::options(1)).await, Store::new());
    // Segments are small, so that the last event's is not the only one.
    kore.run(&format!("stream alter {STREAM} --retention-bytes 12MiB")).text();
    for _ in 0..10 {
        let batch = Batch::new().append(STREAM, kore.event_on(0, "x".repeat(500_000)));
        committed(kore.client.commit_outcome(batch).await);
    }
    let appended = Instant::now();
    tokio::time::sleep(pause).await;
    let mut last = Batch::new().append(STREAM, kore_model::Event::new("last", "paid"));
    last.events[0].partition = Some(kore_model::StreamPartition(0));
    committed(kore.client.commit_outcome(last).await);
    let create = format!("backup create {} --incremental", store.location());
    roll_back(&mut kore, async |kore| {
        deletion(kore, appended.elapsed()).await;
        until("events are deleted", async || events(&kore.nodes) < 11).await;
        kore.run(&create).text();
    })
    .await;
    kore.run(&create).text();
    let mut restored = Cluster::prepare(Kore::options(1)).unwrap();
    finish(&mut command(&backup::restore(store.location(), "--at latest", &restored))).text();
    backup::start(&mut restored);
    assert_eq!((events(&kore.nodes), events(&restored)), (11, 11));
}

#[tokio::test]
async fn an_incremental_backup_has_the_events_whose_trim_was_lost() {
    let trim = format!("stream trim {STREAM} --partition 0 --before 6 --yes");
    backs_up_all_events_after_losing(Duration::ZERO, async |kore, _| _ = kore.run(&trim).text())
        .await;
}

#[tokio::test]
async fn an_incremental_backup_has_the_events_whose_compaction_was_lost() {
    let compact = async |kore: &Kore, lag: Duration| {
        let compaction = Compaction { tombstone_age: lag, min_lag: lag, max_lag: lag };
        let retention = Retention { compaction: Some(compaction), ..Retention::default() };
        let change = StreamChange { retention: Some(retention), ..StreamChange::default() };
        kore.client.alter_stream(STREAM, change).await.unwrap();
    };
    backs_up_all_events_after_losing(Duration::from_secs(8), compact).await;
}

#[tokio::test]
async fn the_latest_cut_is_no_backup_of_a_lost_history_in_which_the_clocks_were_accepted() {
    let (mut kore, store) = (Kore::start(1).await, Store::new());
    roll_back(&mut kore, async |kore| {
        kore.run("cluster accept-clocks --yes").text();
        kore.run(&format!("backup create {}", store.location())).text();
    })
    .await;
    pay(&kore, 0..10).await;
    let _follower = store.follow(&kore, "");
    store.next_point().await;
    assert_eq!(store.run("verify", "--at latest --json").json()["events"], 10);
}

/// Loses a history that has a later term and a backup, and begins the next after a reboot without NTP.
/// A long history has leapt by twenty minutes.
async fn lose_in_a_reboot(
    machines: &Machines,
    is_long: bool,
    back_up: impl AsyncFnOnce(&Kore),
) -> Kore {
    let options = Options { env: machines.clock.env(), ..machines.options(1) };
    let mut kore = Kore::start_with(options).await;
    kore.run(&format!("table put {TABLE} lease held --ttl 1h")).text();
    roll_back(&mut kore, async |kore| {
        kore.nodes.stop(0);
        kore.nodes.options_mut().env.retain(|_| !is_long);
        start_again(kore).await;
        if is_long {
            until("it accepts", async || kore.run("cluster accept-clocks --yes").code == 0).await;
        }
        back_up(kore).await;
        let options = kore.nodes.options_mut();
        (options.binary, options.env) = (machines.rebooted_binary(), Vec::new());
    })
    .await;
    pay(&kore, 0..10).await;
    kore
}

async fn follow_after_a_reboot(
    machines: &Machines,
    store: &Store,
    is_long: bool,
) -> (Kore, Running) {
    let create = format!("backup create {}", store.location());
    let kore = lose_in_a_reboot(machines, is_long, async |kore| _ = kore.run(&create).text()).await;
    let follower = store.follow(&kore, "");
    store.next_point().await;
    (kore, follower)
}

#[tokio::test]
async fn after_a_reboot_the_latest_cut_is_no_backup_of_a_brief_lost_history() {
    let (Some(machines), store) = (Machines::new(false), Store::new()) else { return };
    let _running = follow_after_a_reboot(&machines, &store, false).await;
    let is_found = async || store.run("verify", "--at latest --json").json()["events"] == 10;
    until("the new history is the latest", is_found).await;
}

#[tokio::test]
async fn after_a_reboot_the_latest_cut_is_no_backup_of_a_long_lost_history() {
    let (Some(machines), store) = (Machines::new(false), Store::new()) else { return };
    let _running = follow_after_a_reboot(&machines, &store, true).await;
    let latest = store.run("verify", "--at latest --json").json();
    assert_eq!(latest["events"], 10, "it is of the lost history");
}

#[tokio::test]
async fn after_a_reboot_the_latest_cut_is_no_restore_point_of_a_long_lost_history() {
    let (Some(machines), store) = (Machines::new(false), Store::new()) else { return };
    let kore = lose_in_a_reboot(&machines, true, async |kore| {
        let _follower = store.follow(kore, "");
        store.next_point().await;
    })
    .await;
    kore.run(&format!("backup create {}", store.location())).text();
    assert_eq!(store.run("verify", "--at latest --json").json()["events"], 10);
}

/// With no synchronised clock, the time since a restored cluster's cut is in doubt. No backup can have that.
#[tokio::test]
async fn a_backup_of_a_restored_cluster_without_ntp_is_restored_to_other_raft_groups() {
    let (kore, first, second) = (Kore::start(1).await, Store::new(), Store::new());
    kore.run(&format!("table put {TABLE} lease held --ttl 1h")).text();
    kore.run(&format!("backup create {}", first.location())).text();
    let mut options = Kore::options(1);
    options.flags = vec![format!("--clock-sync-file={}/missing", first.location())];
    let mut doubting = Cluster::prepare(options).unwrap();
    finish(&mut command(&backup::restore(first.location(), "--at latest", &doubting))).text();
    backup::start(&mut doubting);
    let run = |line| finish(&mut command(&format!("{line} --servers {}", doubting.address(0))));
    assert_ne!(run(format!("table put {TABLE} lease later --ttl 1h --timeout 2s")).code, 0);
    until("it accepts", async || run("cluster accept-clocks --yes".into()).code == 0).await;
    run(format!("table put {TABLE} lease later --ttl 1h --timeout 60s")).text();
    run(format!("backup create {}", second.location())).text();
    let regrouped = Cluster::prepare(Kore::options(1)).unwrap();
    let restore = backup::restore(second.location(), "--at latest --raft-groups 2", &regrouped);
    finish(&mut command(&restore)).text();
}
