//! Every node's wall clock is wrong, while the client's is right. The tests need libfaketime, which
//! `cargo xtask test` installs. Without it they say so, and pass.

use std::fs;
use std::process::Command;
use std::time::Duration;

use kore_client::{Fetch, Start};
use kore_local::{Cluster, Options};
use kore_model::{Add, Batch, ClockState, Offset, RequestId, StreamPartition};
use tempfile::TempDir;
use tokio::task::block_in_place;

use crate::backup;
use crate::support::command::{command, finish, init_backups};
use crate::support::{Kore, STREAM, TABLE, committed, key, until};

pub const HOUR: i64 = 3600;

/// The wall clock that all the nodes of a cluster share.
pub struct WallClock(TempDir);

impl WallClock {
    /// Founds a cluster of three under it.
    async fn found(seconds_ahead: i64) -> Option<(Self, Kore)> {
        Self::found_with(seconds_ahead, Kore::options(3)).await
    }

    pub async fn found_with(seconds_ahead: i64, mut options: Options) -> Option<(Self, Kore)> {
        let clock = Self::new(seconds_ahead)?;
        // That file never exists, so the clock is unsynchronised whatever this machine's is.
        options
            .flags
            .push(format!("--clock-sync-file={}", clock.0.path().join("synchronised").display()));
        let kore = Kore::start_with(Options { env: clock.env(), ..options }).await;
        until_all_are(&kore, ClockState::Following).await;
        Some((clock, kore))
    }

    pub fn new(seconds_ahead: i64) -> Option<Self> {
        if kore_local::libfaketime().is_none() {
            kore_local::skip_test_without("libfaketime");
            return None;
        }
        let clock = Self(TempDir::new().unwrap());
        clock.set(seconds_ahead);
        Some(clock)
    }

    /// What a process needs, to have this clock.
    pub fn env(&self) -> Vec<(String, String)> {
        let env = [
            ("LD_PRELOAD", kore_local::libfaketime().unwrap().display().to_string()),
            ("FAKETIME_TIMESTAMP_FILE", self.0.path().join("clock").display().to_string()),
            ("FAKETIME_CACHE_DURATION", "1".into()),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
        ];
        env.map(|(name, value)| (name.into(), value)).into()
    }

    pub fn set(&self, seconds_ahead: i64) {
        let draft = self.0.path().join("draft");
        fs::write(&draft, format!("{seconds_ahead:+}\n")).unwrap();
        fs::rename(draft, self.0.path().join("clock")).unwrap();
    }
}

pub async fn until_all_are(kore: &Kore, state: ClockState) {
    until(&format!("every node's time is {state:?}"), async || {
        let members = kore.client.status().await.members;
        members.iter().all(|member| member.status.as_ref().is_ok_and(|it| it.clocks.state == state))
    })
    .await;
}

#[tokio::test]
async fn a_cluster_that_was_founded_ahead_serves_once_its_clocks_are_put_right() {
    let Some((clock, kore)) = WallClock::found(HOUR).await else { return };
    clock.set(0);
    until_all_are(&kore, ClockState::Holding).await;

    let (client, count) =
        (kore.stranger().await, Batch::new().add(key("count"), Add::unbounded(1)));
    committed(client.commit_outcome(count.clone()).await);
    let once = count.clone().with_id(client.generate_id(&count));
    assert_eq!(
        committed(client.commit_outcome(once.clone()).await),
        committed(client.commit_outcome(once).await)
    );
    assert_eq!(kore.value(&key("count")).await.unwrap(), "2");
    kore.run(&format!("table put {TABLE} order paid")).text();
}

#[tokio::test]
async fn a_client_that_is_ahead_of_the_cluster_corrects_its_ids() {
    let Some((_clock, kore)) = WallClock::found(-HOUR).await else { return };
    kore.client.put(key("order"), "paid").await.unwrap();
}

#[tokio::test]
async fn clocks_that_have_jumped_count_only_once_an_operator_accepts_them() {
    let Some((clock, kore)) = WallClock::found(-2 * HOUR).await else { return };
    // The client's clock is too far ahead for the IDs that it would make.
    let id = RequestId::undated("pay".into(), Duration::from_secs(1800));
    let pay = Batch::new()
        .put_with_ttl(key("brief"), "", Duration::from_secs(3600))
        .add(key("paid"), Add::unbounded(1))
        .with_id(id);
    committed(kore.client.commit_outcome(pay.clone()).await);
    clock.set(0);
    until_all_are(&kore, ClockState::Holding).await;

    kore.run("cluster status").failed(1, &["not healthy"]);
    kore.run("cluster accept-clocks").failed(2, &["--yes", "ahead of", "Nothing was changed"]);
    assert!(kore.value(&key("brief")).await.is_some());

    let moved = kore.run("cluster accept-clocks --yes --json").json()["moved_ms"].as_i64().unwrap();
    assert!(moved.abs_diff(2 * HOUR * 1000) < 60_000, "it moved by {moved} ms");
    kore.run("cluster status --wait 60s").text();
    // Once a later key has expired, every partition has had time to drop what the leap passed over.
    lease_ends(&kore).await;
    assert!(kore.value(&key("brief")).await.is_some());
    committed(kore.client.commit_outcome(pay).await);
    assert_eq!(kore.value(&key("paid")).await.unwrap(), "1");
}

/// To the nodes, slow clocks that are put right are just like a pause of two hours.
#[tokio::test]
async fn no_key_is_found_after_its_ttl_once_an_operator_says_that_all_were_paused() {
    let Some((clock, kore)) = WallClock::found(-2 * HOUR).await else { return };
    kore.run(&format!("table put {TABLE} brief held --ttl 1h")).text();
    kore.run(&format!("table put {TABLE} long held --ttl 3h")).text();
    clock.set(0);
    until_all_are(&kore, ClockState::Holding).await;
    kore.run("cluster accept-clocks --yes --after-pause").text();
    lease_ends(&kore).await;
    assert!(kore.value(&key("long")).await.is_some());
    kore.run(&format!("table get {TABLE} brief --timeout 2s")).failed(4, &[]);
}

/// By the true time, the row says that it expired an hour ago.
#[tokio::test]
async fn a_row_is_not_exported_with_a_time_by_which_an_import_would_end_it() {
    let Some((clock, kore)) = WallClock::found(-2 * HOUR).await else { return };
    kore.run(&format!("table put {TABLE} lease held --ttl 1h")).text();
    kore.run(&format!("table put {TABLE} order paid")).text();
    clock.set(0);
    until_all_are(&kore, ClockState::Holding).await;
    kore.run(&format!("table export {TABLE} --prefix order")).text();
    let export = format!("table export {TABLE} --prefix lease");
    kore.run(&export).failed(4, &["in doubt", "incomplete"]);

    kore.run("cluster accept-clocks --yes").text();
    let rows = kore.run(&export);
    kore.run("table create copy").text();
    kore.feed("table import copy -", rows.text().as_bytes()).text();
    lease_ends(&kore).await;
    kore.run("table get copy lease").text();
}

/// To the nodes, clocks that are slow together are just like a pause that no NTP has corrected.
#[tokio::test]
async fn an_export_fails_if_only_its_own_clock_shows_that_cluster_time_is_behind() {
    let Some((_clock, kore)) = WallClock::found(-120).await else { return };
    kore.run(&format!("table put {TABLE} lease held --ttl 1h")).text();
    kore.run(&format!("table put {TABLE} order paid")).text();
    kore.run(&format!("table export {TABLE} --prefix order")).text();
    kore.run(&format!("table export {TABLE}")).failed(4, &["behind this machine's clock"]);
}

#[tokio::test]
async fn the_export_of_a_cut_in_a_doubt_prints_every_row_and_fails() {
    let Some((clock, kore)) = WallClock::found(-2 * HOUR).await else { return };
    kore.run(&format!("table put {TABLE} lease held --ttl 1h")).text();
    clock.set(0);
    until_all_are(&kore, ClockState::Holding).await;
    kore.run(&format!("table put {TABLE} later held --ttl 1h")).text();
    let store = crate::backup_follow::Store::new();
    kore.run(&format!("backup create {}", store.location())).text();
    let export = store.run("export", TABLE);
    export.failed(1, &["in doubt", "Every row was printed"]);
    assert_eq!(export.stdout.lines().count(), 2);
}

#[tokio::test]
async fn writes_and_expiry_go_on_after_the_time_is_set_back() {
    let Some((clock, kore)) = WallClock::found(HOUR).await else { return };
    kore.run(&format!("table put {TABLE} lease held")).text();
    clock.set(0);
    until_all_are(&kore, ClockState::Holding).await;
    kore.run("cluster accept-clocks --yes").text();
    kore.run("cluster status --wait 60s").text();
    lease_ends(&kore).await;
}

#[tokio::test]
async fn a_node_that_cannot_read_most_clocks_says_that_it_has_not_accepted_them() {
    let mut kore = Kore::start_with(Kore::options(3)).await;
    until_all_are(&kore, ClockState::Following).await;
    let status = kore.client.status().await;
    let first = status.members.iter().find(|it| it.address == kore.nodes.address(0)).unwrap().node;
    assert!(kore.client.accept_clocks(first).await.unwrap());
    (1..3).for_each(|node| kore.nodes.kill(node));
    assert!(!kore.client.accept_clocks(first).await.unwrap());
}

async fn lease_ends(kore: &Kore) {
    kore.run(&format!("table put {TABLE} lease held --ttl 1s")).text();
    until("the lease has expired", async || kore.value(&key("lease")).await.is_none()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_disk_catches_up_though_its_clock_was_ahead_at_a_start_that_it_has_forgotten() {
    let Some((clock, mut kore)) = WallClock::found(0).await else { return };
    let (dir, old) = (kore.nodes.data_dir(0), kore.nodes.dir().join("old"));
    kore.nodes.kill(0);
    assert!(Command::new("cp").arg("-a").args([&dir, &old]).status().unwrap().success());
    clock.set(HOUR);
    kore.nodes.restart(0).unwrap();
    block_in_place(|| kore.nodes.wait_ready()).unwrap();

    kore.nodes.wipe(0).unwrap();
    fs::rename(old, dir).unwrap();
    clock.set(0);
    kore.nodes.restart(0).unwrap();
    block_in_place(|| kore.nodes.wait_ready()).unwrap();
    kore.run("cluster status --wait 60s").text();
}

#[tokio::test]
async fn a_restored_cluster_goes_on_with_the_old_cluster_s_time() {
    for (founded_ahead, is_accepted) in [(-200 * HOUR, true), (-200 * HOUR, false), (HOUR, false)] {
        let Some((clock, kore)) = WallClock::found(founded_ahead).await else { return };
        clock.set(0);
        until_all_are(&kore, ClockState::Holding).await;
        kore.run(&format!("table put {TABLE} claim done --ttl 1h")).text();
        kore.run(&format!("stream append {STREAM} paid --partition 0")).text();
        if is_accepted {
            kore.run("cluster accept-clocks --yes").text();
            until_all_are(&kore, ClockState::Following).await;
        }
        let location = clock.0.path().join("backups").display().to_string();
        init_backups(&location);
        let created = kore.run(&format!("backup create {location} --json")).json();
        drop(kore);

        let mut cluster = Cluster::prepare(Kore::options(1)).unwrap();
        finish(&mut command(&backup::restore(&location, backup::name(&created), &cluster))).text();
        backup::start(&mut cluster);
        // The old cluster's clocks were not synchronised, so nothing shows how long ago the backup was.
        let accept = format!("cluster accept-clocks --yes --servers {}", cluster.address(0));
        until("it accepts", async || finish(&mut command(&accept)).code == 0).await;
        // Retention has had time to run, unless the machine is very busy.
        tokio::time::sleep(Duration::from_secs(3)).await;
        let client = backup::connect(&cluster).await;
        let fetch = Fetch::new(STREAM, StreamPartition(0), Start::Offset(Offset(0)));
        assert_eq!(client.fetch(fetch).await.unwrap().records().count(), 1);
        assert!(client.get(key("claim")).await.unwrap().is_some());
        committed(client.commit_outcome(Batch::new().put(key("probe"), "done")).await);
    }
}
