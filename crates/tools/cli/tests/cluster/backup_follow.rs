//! `kore backup follow`, and what can be done with its restore points. `cargo xtask backups --follow`
//! tests them under load and faults.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::SystemTime;

use kore_local::Cluster;
use kore_model::Key;
use serde_json::Value;
use tempfile::{NamedTempFile, TempDir};

use crate::backup::{self, pay, payment};
use crate::support::command::{Finished, backup_dir, command, finish};
use crate::support::{Kore, STREAM, TABLE, committed, key, until};

/// A command that runs until it is dropped.
pub struct Running {
    pub child: Child,
    log: NamedTempFile,
}

impl Running {
    pub fn start(mut command: Command) -> Self {
        let log = NamedTempFile::new().unwrap();
        Self { child: command.stderr(log.reopen().unwrap()).spawn().unwrap(), log }
    }

    pub fn log(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }

    /// It must have been started with `--metrics`.
    pub async fn metric(&self, name: &str) -> f64 {
        until("it serves metrics", async || self.log().contains("/metrics")).await;
        let (log, mut answer) = (self.log(), String::new());
        let address = log.split_once("http://").unwrap().1.split_once('/').unwrap().0;
        let mut socket = TcpStream::connect(address).unwrap();
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        socket.read_to_string(&mut answer).unwrap();
        answer.lines().find_map(|it| it.strip_prefix(name)?.trim().parse().ok()).unwrap()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.child.kill().and_then(|()| self.child.wait());
        eprintln!("{}", self.log());
    }
}

pub struct Store(pub TempDir);

impl Store {
    pub fn new() -> Self {
        Self(backup_dir())
    }

    pub fn location(&self) -> &str {
        self.0.path().to_str().unwrap()
    }

    pub fn follow(&self, kore: &Kore, flags: &str) -> Running {
        Running::start(
            kore.command(&format!("backup follow {} --every 100ms {flags}", self.location())),
        )
    }

    pub fn run(&self, verb: &str, rest: &str) -> Finished {
        finish(&mut command(&format!("backup {verb} {} {rest}", self.location())))
    }

    pub fn list(&self, what: &str) -> Vec<Value> {
        self.run("list", "--json").json()[what].as_array().unwrap().clone()
    }

    /// Waits for a cut that is taken after the call, and is not the first of its window. Returns its time.
    pub async fn next_point(&self) -> String {
        let (now, mut newest) = (SystemTime::now(), String::new());
        until("the backup has a new point", async || {
            let window = self.list("windows").pop().filter(|it| it["from"] != it["to"]);
            newest = window.map(|it| it["to"].as_str().unwrap().into()).unwrap_or_default();
            humantime::parse_rfc3339(&newest).is_ok_and(|taken| taken > now)
        })
        .await;
        newest
    }

    /// The log's objects of one kind, in order.
    pub fn objects(&self, kind: &str) -> Vec<PathBuf> {
        let files_in =
            |dir: &Path| fs::read_dir(dir).into_iter().flatten().map(|it| it.unwrap().path());
        let hours = files_in(&self.0.path().join("log"));
        let mut all = Vec::from_iter(hours.flat_map(|hour| files_in(&hour.join(kind))));
        all.retain(|it| !it.to_str().unwrap().contains('#'));
        all.sort();
        all
    }
}

/// Has the replicas drop what they keep for a stopped backup. They keep entries for only four.
pub async fn cause_gap(kore: &Kore) {
    for _ in 0..4 {
        let other = Store::new();
        let _follower = other.follow(kore, "");
        other.next_point().await;
    }
}

/// How many events can be read from the stream.
pub fn events(cluster: &Cluster) -> usize {
    let fetch =
        format!("stream fetch {STREAM} --json --timeout 60s --servers {}", cluster.address(0));
    finish(&mut command(&fetch)).text().lines().count()
}

fn sorted_lines(finished: &Finished) -> Vec<&str> {
    let mut lines = Vec::from_iter(finished.text().lines());
    lines.sort_unstable();
    lines
}

#[tokio::test]
async fn a_continuous_backup_gives_back_a_table_as_it_was_before_it_was_dropped() {
    let (kore, store) = (Kore::start(3).await, Store::new());
    pay(&kore, 0..20).await;
    let follower = store.follow(&kore, "");
    store.next_point().await;
    kore.client.create_table("later").await.unwrap();
    kore.client.put(Key::new("later", "key"), "value").await.unwrap();
    pay(&kore, 20..40).await;
    let receipt = committed(kore.client.commit_outcome(payment(39)).await);
    let (at, rows) = (store.next_point().await, kore.run(&format!("table export {TABLE}")));
    pay(&kore, 40..50).await;
    kore.run(&format!("table drop {TABLE} --yes")).text();
    store.next_point().await;
    drop(follower);

    let exported = store.run("export", &format!("{TABLE} --at {at}"));
    assert_eq!((sorted_lines(&exported), 40), (sorted_lines(&rows), sorted_lines(&rows).len()));
    store.run("export", &format!("{TABLE} --at latest")).failed(1, &["there was no table"]);
    assert_eq!(store.run("verify", "--json").json()["events"], 50);
    store.run("verify", "--at 1h").failed(1, &["no complete backup by that time"]);

    let tier = Store::new();
    for flags in [String::new(), format!("--raft-groups 2 --tier {}", tier.location())] {
        let mut cluster = Cluster::prepare(Kore::options(1)).unwrap();
        let restore =
            backup::restore(store.location(), &format!("--at {at} {flags} --json"), &cluster);
        assert_eq!(finish(&mut command(&restore)).json()["taken"], at);
        let tier = (!flags.is_empty()).then(|| format!("--tier={}", tier.location()));
        cluster.options_mut().flags.extend(tier);
        backup::start(&mut cluster);
        let client = backup::connect(&cluster).await;
        assert!(client.get(Key::new("later", "key")).await.unwrap().is_some());
        assert!(client.get(key("order/40")).await.unwrap().is_none());
        assert_eq!(committed(client.commit_outcome(payment(39)).await), receipt);
        assert_eq!(events(&cluster), 40);
    }
}

#[tokio::test]
async fn a_continuous_backup_needs_a_new_base_once_its_entries_are_dropped_but_not_after_its_restart()
 {
    let (kore, store) = (Kore::start(1).await, Store::new());
    let first = store.follow(&kore, "");
    store.next_point().await;
    drop(first);
    pay(&kore, 0..10).await;
    let follower = store.follow(&kore, "--metrics 127.0.0.1:0");
    store.next_point().await;
    assert_eq!(store.list("backups").len(), 1);
    assert_eq!(store.run("verify", "--json").json()["events"], 10);
    assert!(follower.metric("kore_backup_lag_seconds").await.is_finite());

    drop(follower);
    pay(&kore, 10..20).await;
    cause_gap(&kore).await;
    let follower = store.follow(&kore, "--metrics 127.0.0.1:0");
    store.next_point().await;
    assert_eq!(
        (store.list("windows").len(), follower.metric("kore_backup_gaps_total").await),
        (2, 1.0)
    );
    assert_eq!(store.run("verify", "--json").json()["events"], 20);

    let other = Cluster::start(Kore::options(1)).unwrap();
    let flags = format!("--timeout 60s --servers {}", other.address(0));
    store.run("follow", &flags).failed(1, &["of another cluster"]);
}

#[tokio::test]
async fn a_continuous_backup_prunes_old_points_and_keeps_the_objects_that_later_bases_use() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    pay(&kore, 0..10).await;
    let by_hand = kore.run(&format!("backup create {} --json", store.location())).json();
    // The first base copies these, and the later ones reuse its objects.
    pay(&kore, 10..20).await;
    let follower = store.follow(&kore, "--base-every 500ms --keep 1s");
    let (at, oldest) = (store.next_point().await, store.objects("points").remove(0));
    // A point needs the metadata of an earlier one until that changes.
    kore.client.create_table("later").await.unwrap();
    let is_pruned =
        || store.run("verify", &format!("--at {at}")).stdout.contains(backup::name(&by_hand));
    until("it has pruned", async || !oldest.exists() && is_pruned()).await;
    drop(follower);
    assert_eq!(store.run("verify", "--at latest --json").json()["events"], 20);
}

#[tokio::test]
async fn a_restore_point_is_refused_if_its_log_is_damaged_or_one_group_is_at_another_cut() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    let follower = store.follow(&kore, "");
    for number in 0..3 {
        pay(&kore, number..number + 1).await;
        store.next_point().await;
    }
    drop(follower);
    let [.., earlier, last] = &store.objects("points")[..] else { panic!("it has three") };
    let time = &last.file_name().unwrap().to_str().unwrap()[..14];
    let data =
        &store.objects("data").into_iter().find(|it| it.to_str().unwrap().contains(time)).unwrap();
    let refused = |path: &Path, harm: fn(&Path), why| {
        let intact = fs::read(path).unwrap();
        harm(path);
        store.run("verify", "--at latest").failed(1, &[why]);
        fs::write(path, intact).unwrap();
    };
    refused(earlier, |it| fs::remove_file(it).unwrap(), "is missing");
    let zeros = |path: &Path| fs::write(path, vec![0; fs::read(path).unwrap().len()]).unwrap();
    refused(data, zeros, "does not match its checksum");
    let bad_cut = |path: &Path| {
        backup::edit_manifests(path, |point| point["groups"][1]["slices"] = Value::Array(vec![]))
    };
    refused(last, bad_cut, "Raft group 1 does not end at the cut");
    refused(earlier, bad_cut, "Raft group 1 lacks entry");
    assert_eq!(store.run("verify", "--at latest --json").json()["events"], 3);
}

#[tokio::test]
async fn the_right_to_read_a_backup_is_enough_for_one_and_for_nothing_else() {
    let (kore, store, login) =
        (Kore::secured(1).await, Store::new(), NamedTempFile::new().unwrap());
    fs::write(&login, kore.create_user("archive", "read:backup").await.expose()).unwrap();
    let flag = format!("--token-file {}", login.path().display());
    let _follower = store.follow(&kore, &flag);
    store.next_point().await;
    kore.run(&format!("table drop {TABLE} --yes {flag}")).failed(4, &["admin:table"]);
    kore.run(&format!("table put {TABLE} key value {flag}")).failed(4, &["write:table"]);
}

#[tokio::test]
async fn a_second_follower_of_a_location_ends_the_first_and_goes_on_with_its_points() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    let mut first = store.follow(&kore, "");
    store.next_point().await;
    let _second = store.follow(&kore, "");
    until("the first has ended", async || first.child.try_wait().unwrap().is_some()).await;
    assert!(first.log().contains("another `kore backup follow` has started"));
    pay(&kore, 0..10).await;
    store.next_point().await;
    assert_eq!(store.list("windows").len(), 1);
    assert_eq!(store.run("verify", "--at latest --json").json()["events"], 10);
}

#[tokio::test]
async fn a_continuous_backup_has_no_gap_after_all_nodes_restart_from_later_checkpoints() {
    let (mut kore, store, by_hand) = (Kore::start(3).await, Store::new(), Store::new());
    let follower = store.follow(&kore, "");
    store.next_point().await;
    drop(follower);
    pay(&kore, 0..10).await;
    // This has every replica write a checkpoint.
    kore.run(&format!("backup create {}", by_hand.location())).text();
    pay(&kore, 10..20).await;
    (0..3).for_each(|node| kore.nodes.kill(node));
    (0..3).for_each(|node| kore.nodes.restart(node).unwrap());
    kore.settle().await;
    let _follower = store.follow(&kore, "");
    store.next_point().await;
    assert_eq!((store.list("windows").len(), store.list("backups").len()), (1, 1));
    assert_eq!(store.run("verify", "--at latest --json").json()["events"], 20);
}

#[tokio::test]
async fn one_busy_group_may_keep_more_than_an_equal_share_of_the_memory_for_a_backup() {
    let mut options = Kore::options(1);
    options.flags.push("--memory-limit=1GiB".into());
    let (kore, store) = (
        Kore::start_with(kore_local::Options { partitions: 48, raft_groups: Some(48), ..options })
            .await,
        Store::new(),
    );
    let follower = store.follow(&kore, "");
    store.next_point().await;
    drop(follower);
    for _ in 0..200 {
        let value = Vec::from_iter(rand::random_iter::<u8>().take(100_000));
        kore.client.put(key("hot"), value).await.unwrap();
    }
    // The entries are trimmed a few times in each second.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let _follower = store.follow(&kore, "");
    store.next_point().await;
    assert_eq!(store.list("windows").len(), 1);
}
