//! All machines stop for minutes, and reboot.
//!
//! No test waits for that. The nodes first run with their wall clocks that far behind, and then start
//! with the true time in a new time namespace, which is a new boot to them. The tests need libfaketime,
//! and permission to make namespaces. Without those they say so, and pass.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use kore_client::{Client, Fetch, Start};
use kore_local::{Cluster, Options};
use kore_model::{Add, Batch, ClockState, Offset, RequestId, StreamPartition, Timestamp};
use serde_json::Value;
use tempfile::TempDir;
use tokio::task::block_in_place;

use crate::backup;
use crate::clocks::{WallClock, until_all_are};
use crate::dev::{self, Dev};
use crate::support::command::{command, finish, init_backups};
use crate::support::{BINARY, Kore, STREAM, TABLE, committed, key, until};

const STOP: Duration = Duration::from_secs(20 * 60);
/// Shorter than the stop, and longer than any test.
const BRIEF: Duration = Duration::from_secs(10 * 60);
const NEW_BOOT: &str = "unshare --user --map-root-user --time --boottime";

pub fn can_reboot() -> bool {
    let can =
        Command::new("sh").args(["-c", &format!("{NEW_BOOT}=1 true")]).status().unwrap().success();
    if !can {
        kore_local::skip_test_without("`unshare`, and permission to make namespaces");
    }
    can
}

/// Writes a program to `dir` that is `kore`, as it runs in the `boot` of this number.
pub fn rebooted_binary(dir: &Path, boot: u32) -> PathBuf {
    let path = dir.join(format!("boot-{boot}"));
    write_script(&path, &format!("exec {NEW_BOOT}={boot} '{BINARY}' \"$@\""));
    path
}

/// A file that this process had open for writing could not be run while another test forks.
pub fn write_script(path: &Path, code: &str) {
    let write = r#"printf '#!/bin/sh\n%s\n' "$1" > "$0" && chmod +x "$0""#;
    assert!(Command::new("sh").args(["-c", write]).arg(path).arg(code).status().unwrap().success());
}

/// The machines of one cluster, before and after their stop.
pub struct Machines {
    pub clock: WallClock,
    dir: TempDir,
}

impl Machines {
    pub fn new(is_synchronised: bool) -> Option<Self> {
        can_reboot().then_some(())?;
        let machines =
            Self { clock: WallClock::new(-(STOP.as_secs() as i64))?, dir: TempDir::new().unwrap() };
        machines.set_synchronised(is_synchronised);
        Some(machines)
    }

    fn sync_file(&self) -> PathBuf {
        self.dir.path().join("synchronised")
    }

    fn set_synchronised(&self, is_synchronised: bool) {
        match is_synchronised {
            true => fs::write(self.sync_file(), "").unwrap(),
            false => drop(fs::remove_file(self.sync_file())),
        }
    }

    pub fn options(&self, nodes: usize) -> Options {
        let flags = vec![format!("--clock-sync-file={}", self.sync_file().display())];
        Options { flags, ..Kore::options(nodes) }
    }

    /// Founds a cluster that has keys, an event and a request ID. Only the key `long` outlasts the stop.
    async fn found(&self) -> Kore {
        let kore = Kore::start_with(Options { env: self.clock.env(), ..self.options(3) }).await;
        until_all_are(&kore, ClockState::Following).await;
        kore.run(&format!("stream alter {STREAM} --retention {}s", BRIEF.as_secs())).text();
        committed(kore.client.commit_outcome(payment(&kore)).await);
        // Each node saves what it knows of the clocks once a second.
        kore.run(&format!("table put {TABLE} tick x --ttl 3s")).text();
        until("three seconds have passed", async || kore.value(&key("tick")).await.is_none()).await;
        kore
    }

    /// The `kore` program, as it runs after the reboot.
    pub fn rebooted_binary(&self) -> PathBuf {
        rebooted_binary(self.dir.path(), 1)
    }

    fn reboot(&self, kore: &mut Kore) {
        let options = kore.nodes.options_mut();
        (options.binary, options.env) = (self.rebooted_binary(), Vec::new());
        (0..3).for_each(|node| kore.nodes.restart(node).unwrap());
        block_in_place(|| kore.nodes.wait_ready()).unwrap();
    }
}

fn advice(kore: &Kore) -> String {
    let status = kore.run("cluster status");
    format!("{}{}", status.stdout, status.stderr)
}

fn payment(kore: &Kore) -> Batch {
    Batch::new()
        .put_with_ttl(key("brief"), "held", BRIEF)
        .put_with_ttl(key("long"), "held", 3 * STOP)
        .add(key("paid"), Add::unbounded(1))
        .append(STREAM, kore.event_on(0, "paid"))
        .with_id(RequestId::undated("pay".into(), BRIEF))
}

fn true_time() -> Timestamp {
    Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap()
}

/// The dates of the events on partition 0.
async fn event_dates(client: &Client) -> Vec<Timestamp> {
    let fetch = Fetch::new(STREAM, StreamPartition(0), Start::Offset(Offset(0)));
    client.fetch(fetch).await.unwrap().records().map(|it| it.unwrap().time).collect()
}

/// Returns once retention has run with the time that the nodes now have.
async fn await_retention(client: &Client) {
    let retention = kore_model::Retention { age: Duration::from_secs(1), ..Default::default() };
    client.create_stream("fleeting", Some(1), retention).await.unwrap();
    committed(client.commit_outcome(Batch::new().append("fleeting", Default::default())).await);
    let fetch =
        || client.fetch(Fetch::new("fleeting", StreamPartition(0), Start::Offset(Offset(0))));
    until("an event has been deleted", async || fetch().await.is_err()).await;
}

/// The stop has aged the keys, and nothing that cannot be replaced.
async fn assert_stop_is_counted(kore: &Kore, long_expires: Option<Timestamp>) {
    kore.run("cluster status --wait 60s").text();
    let client = kore.stranger().await;
    assert_eq!(client.get(key("brief")).await.unwrap(), None);
    let expires = client.get(key("long")).await.unwrap().unwrap().expires;
    assert!(expires.unwrap().0.abs_diff(long_expires.unwrap().0) < 2000, "{expires:?}");

    committed(client.commit_outcome(payment(kore)).await);
    assert_eq!(kore.value(&key("paid")).await.unwrap(), "1");
    let (before, event) = (true_time(), kore.event_on(0, "later"));
    committed(client.commit_outcome(Batch::new().append(STREAM, event)).await);
    let after = true_time();
    await_retention(&client).await;
    let date = kore.replay(0).await[1].time;
    assert!(
        (before.moved(-2000)..after.moved(2000)).contains(&date),
        "{date} is not after {before}"
    );
}

async fn long_expires(kore: &Kore) -> Option<Timestamp> {
    kore.client.get(key("long")).await.unwrap().unwrap().expires
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_long_power_cut_needs_no_command_once_the_clocks_are_synchronised_again() {
    for is_ntp_late in [false, true] {
        let Some(machines) = Machines::new(true) else { return };
        let mut kore = machines.found().await;
        let expires = long_expires(&kore).await;
        kore.nodes.kill_all();
        machines.set_synchronised(!is_ntp_late);
        machines.reboot(&mut kore);
        if is_ntp_late {
            until_all_are(&kore, ClockState::Behind).await;
            assert!(advice(&kore).contains("Wait for NTP"));
            machines.set_synchronised(true);
        }
        assert_stop_is_counted(&kore, expires).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_unsynchronised_clocks_nothing_is_served_until_an_operator_accepts_them() {
    let Some(machines) = Machines::new(false) else { return };
    let mut kore = machines.found().await;
    let expires = long_expires(&kore).await;
    kore.nodes.kill_all();
    // Clocks that are synchronised only after the stop say nothing of its start.
    machines.set_synchronised(true);
    kore.nodes.options_mut().reserves_http = true;
    machines.reboot(&mut kore);
    until_all_are(&kore, ClockState::Unconfirmed).await;
    let advice = advice(&kore);
    assert!(advice.contains("accept-clocks") && !advice.contains("Wait for NTP"), "{advice}");

    for refused in [format!("table get {TABLE} paid"), format!("stream append {STREAM} early")] {
        let refused = kore.run(&format!("{refused} --timeout 2s"));
        assert!(refused.code != 0 && refused.stderr.contains("kore cluster status"), "{refused:?}");
    }
    assert_eq!(kore.http(0).send("GET", "/readyz", None).await.unwrap().status, 503);
    let status = kore.run("cluster status");
    assert!(status.code == 1 && status.stdout.contains("accept-clocks"), "{status:?}");

    kore.run("cluster accept-clocks --yes").text();
    assert_stop_is_counted(&kore, expires).await;
}

/// A lone survivor is no majority of the clocks, so they can be accepted only in the middle of the recovery.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_that_waits_for_the_time_says_so_and_then_goes_on() {
    let Some(machines) = Machines::new(false) else { return };
    let mut kore = machines.found().await;
    kore.nodes.kill_all();
    let options = kore.nodes.options_mut();
    (options.binary, options.env) = (machines.rebooted_binary(), Vec::new());
    kore.nodes.restart(0).unwrap();
    until("the survivor is up", async || advice(&kore).contains("kore cluster recover")).await;

    let line = format!("cluster recover {},{} --yes", kore.nodes.address(1), kore.nodes.address(2));
    let mut command = kore.command(&format!("{line} --wait 60s --timeout 5s"));
    let mut recovery = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut notes = BufReader::new(recovery.stderr.take().unwrap()).lines();
    let is_named = notes.any(|it| it.unwrap().contains("kore cluster accept-clocks"));
    kore.run("cluster accept-clocks --yes").text();
    assert!(recovery.wait().unwrap().success() && is_named);
    kore.run(&format!("table put {TABLE} after x")).text();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_time_since_a_backup_ages_its_keys_but_no_event_and_no_request_id() {
    let Some(machines) = Machines::new(true) else { return };
    let kore = machines.found().await;
    let (pay, location) =
        (payment(&kore), machines.dir.path().join("backups").display().to_string());
    init_backups(&location);
    let created = kore.run(&format!("backup create {location} --json")).json();
    drop(kore);

    let mut cluster = Cluster::prepare(machines.options(1)).unwrap();
    finish(&mut command(&backup::restore(&location, backup::name(&created), &cluster))).text();
    backup::start(&mut cluster);
    let client = backup::connect(&cluster).await;
    assert_eq!(client.get(key("brief")).await.unwrap(), None);
    committed(client.commit_outcome(pay).await);
    assert_eq!(client.get(key("paid")).await.unwrap().unwrap().value, "1");
    await_retention(&client).await;
    assert_eq!(event_dates(&client).await.len(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn kore_dev_counts_a_stop_of_its_machine_by_itself() {
    for has_clock_jumped in [false, true] {
        let Some(machines) = Machines::new(false) else { return };
        stop_kore_dev(machines, has_clock_jumped).await;
    }
}

/// Nodes believe no stop after their wall clock has jumped, not even with `--trust-clock`.
async fn stop_kore_dev(machines: Machines, has_clock_jumped: bool) {
    let (home, address) = (machines.dir.path(), kore_local::reserve().unwrap().address);
    let flags = format!("--partitions 1 --dir data --port {}", address.rsplit_once(':').unwrap().1);
    let run = |line: &str| dev::run(line, home);
    let first = Dev::start_as(Command::new(BINARY).envs(machines.clock.env()), &flags, home);
    run("table create claims").text();
    run(&format!("stream create {STREAM}")).text();
    for (name, ttl) in [("brief", BRIEF), ("long", 3 * STOP), ("tick", Duration::from_secs(3))] {
        run(&format!("table put claims {name} x --ttl {}s", ttl.as_secs())).text();
    }
    let rows = || run("table count claims --json").json()["rows"].clone();
    until("three seconds have passed", async || rows() == 2).await;
    if has_clock_jumped {
        machines.clock.set(-(STOP.as_secs() as i64) - 60);
        until("the nodes have noticed", async || run("cluster status").code == 1).await;
    }
    first.stop();

    let again = Dev::start_as(&mut Command::new(machines.rebooted_binary()), &flags, home);
    let before = true_time();
    run(&format!("stream append {STREAM} paid")).text();
    run("cluster status --wait 60s").text();
    run("table get claims long").text();
    assert_eq!(rows(), 1);
    let addresses = again.nodes.iter().map(|it: &Value| it["address"].as_str().unwrap());
    let dates = event_dates(&Client::connect(addresses).await.unwrap()).await;
    assert!((before.moved(-2000)..true_time().moved(2000)).contains(&dates[0]), "{dates:?}");
}
