//! A cluster that has a standby serves only under its site lease, which a promotion waits out. The
//! simulator has the races.

use std::fs;
use std::process::Command;
use std::time::Duration;

use kore_backup::protocol::{NodeRequest, NodeResponse, decode, encode};
use kore_local::{Cluster, Options};
use kore_model::NodeId;
use kore_s3::{S3Server, StoreCondition};
use tempfile::{NamedTempFile, TempDir};

use crate::backup::{pay, payment};
use crate::backup_follow::{Running, Store};
use crate::identity::has_run_with_own_mounts;
use crate::kafka::wire::{self, Wire};
use crate::standby::{fence, is_fenced, stand_by, stand_by_with, standby, take_over};
use crate::support::command::{command, init_backups};
use crate::support::{Kore, STREAM, TABLE, committed, until};

const LEASE: &str = "--lease 4s";
/// It is longer than that.
const OUTAGE: Duration = Duration::from_secs(6);
const LOST: &str = "--yes --site-is-lost";

/// Starts a cluster that knows of its standby, with no follower running.
async fn with_standby(nodes: usize) -> (Kore, Store) {
    let (mut kore, store) = (Kore::start(nodes).await, Store::new());
    tell_of_standby(&mut kore, &store).await;
    (kore, store)
}

/// Starts a follower, and a standby whose every machine renews a short lease.
async fn protect(kore: &Kore, store: &Store, nodes: usize) -> (Running, Cluster, Vec<Running>) {
    let follower = store.follow(kore, "");
    store.next_point().await;
    let (second, mut machines) = (Cluster::prepare(Kore::options(nodes)).unwrap(), Vec::new());
    for node in 0..nodes {
        machines.push(stand_by_with(store, &second, node, LEASE).await);
    }
    for machine in &machines {
        await_renewal(machine).await;
    }
    (follower, second, machines)
}

async fn await_renewal(machine: &Running) {
    until("it renews the lease", async || machine.log().contains("renews the first site")).await;
}

/// A machine that reaches the store through a server that can go away.
fn start_through(
    server: &S3Server,
    store: &Store,
    second: &Cluster,
    node: usize,
    flags: &str,
) -> Running {
    let url = server.url(store.0.path().file_name().unwrap().to_str().unwrap());
    let (nodes, dir) = (second.addresses().join(","), second.data_dir(node));
    let into = format!("{}={}", second.address(node), dir.display());
    let mut run =
        command(&format!("standby run {url} --nodes {nodes} --into {into} {LEASE} {flags}"));
    run.envs(server.variables());
    Running::start(run)
}

async fn stand_by_through(
    server: &S3Server,
    store: &Store,
    second: &Cluster,
    node: usize,
) -> Running {
    let machine = start_through(server, store, second, node, "");
    await_renewal(&machine).await;
    until("it has a cut", async || machine.log().contains("follows the backup")).await;
    machine
}

fn store_in(server: &S3Server) -> Store {
    let dir = TempDir::with_prefix_in("east", server.bucket_directory()).unwrap();
    init_backups(dir.path());
    Store(dir)
}

/// Every interface refuses to read and to write, and the node is not ready.
async fn assert_serves_nothing(kore: &Kore) {
    for line in [
        format!("table put {TABLE} order/0 paid"),
        format!("table get {TABLE} order/0"),
        format!("table export {TABLE}"),
        format!("stream fetch {STREAM}"),
        "table create later".into(),
    ] {
        let run = kore.run(&format!("{line} --timeout 1s"));
        assert!(run.code != 0 && run.stdout.is_empty(), "{line}: {run:?}");
    }
    let events = format!("/v1/streams/{STREAM}/partitions/0/events");
    for path in ["/readyz".into(), events, format!("/v1/tables/{TABLE}/keys/order/0?timeout=1s")] {
        let status = kore.http(0).get(&path).await.status;
        assert!(status >= 400 && status != 404, "{path}: {status}");
    }
    let mut kafka = Wire::to(kore, 0).await;
    let all = Vec::from_iter((0..Kore::PARTITIONS as i32).map(|it| (it, 0)));
    let fetched = kafka.fetch(&wire::fetch(&all)).await;
    assert!(!fetched.is_empty() && fetched.iter().all(|it| it.error_code != 0), "{fetched:?}");
    assert!(kore.run("cluster status").stdout.contains("no client is served"));
}

pub async fn tell_of_standby(kore: &mut Kore, store: &Store) {
    let _follower = store.follow(kore, "");
    store.next_point().await;
    stand_by(store, &Cluster::prepare(Kore::options(1)).unwrap(), 0).await;
    until("it knows of the standby", async || knows_of_standby(kore).await).await;
    kore.settle().await;
}

pub async fn knows_of_standby(kore: &Kore) -> bool {
    standby_state(kore).await.exists
}

async fn standby_state(kore: &Kore) -> kore_control::StandbyState {
    let node = kore.client.backup_connection(&kore.client.map(), NodeId(1)).await.unwrap();
    let answer = decode(&node.call(encode(&NodeRequest::Map)).await.unwrap());
    if let Some(NodeResponse::Map(map)) = answer { map.standby } else { Default::default() }
}

async fn await_doubt(kore: &Kore) {
    let says_so = async || kore.run("cluster status").stdout.contains("kore standby forget");
    until("the status says why it waits", says_so).await;
}

#[tokio::test]
async fn a_lost_site_that_returns_takes_no_write_though_one_node_outlived_its_majority() {
    let (mut kore, store) = (Kore::start(3).await, Store::new());
    let (follower, _second, _machines) = protect(&kore, &store, 1).await;
    drop(follower);
    (1..3).for_each(|node| kore.nodes.kill(node));
    standby(&store, "promote", LOST).text();
    kore.nodes.restart(1).unwrap();
    kore.nodes.restart(2).unwrap();
    await_doubt(&kore).await;
    for key in 0..12 {
        let put = kore.run(&format!("table put {TABLE} {key} paid --timeout 300ms --json"));
        assert!(matches!(put.code, 4 | 5), "it is neither refused nor unknown: {put:?}");
    }
    kore.run("table create later --timeout 1s");

    let _follower = store.follow(&kore, "");
    assert!(is_fenced(&kore.client).await);
    store.next_point().await;
    assert_eq!(store.run("export", &format!("{TABLE} --at latest")).text(), "");
    assert!(!kore.run("table list").text().contains("later"));
}

#[tokio::test]
async fn a_site_that_returns_fires_no_timer_until_an_operator_says_that_it_may() {
    let mut ttl = Duration::from_secs(3);
    // On a busy machine the timer may fire before the stop, and then a longer one is tried.
    let (mut kore, store) = loop {
        let (mut kore, store) = with_standby(1).await;
        kore.run("table create timers --changes fired").text();
        let began = std::time::Instant::now();
        kore.run(&format!("table put timers order due --ttl {}s", ttl.as_secs())).text();
        kore.nodes.kill(0);
        if began.elapsed() < ttl {
            break (kore, store);
        }
        ttl *= 2;
    };
    let fired = |kore: &Kore| kore.run("stream fetch fired --json").text().lines().count() > 1;
    kore.nodes.restart(0).unwrap();
    await_doubt(&kore).await;
    tokio::time::sleep(2 * ttl).await;
    // It serves no fetch, but a backup shows what it has.
    let created = kore.run(&format!("backup create {} --json", store.location())).json();
    let verified = store.run("verify", &format!("{} --json", crate::backup::name(&created))).json();
    assert_eq!(verified["events"], 1, "{verified}");
    kore.run(&format!("standby forget {}", store.location())).text();
    until("the timer fires", async || fired(&kore)).await;
}

#[tokio::test]
async fn a_standby_keeps_its_site_serving_through_an_outage_of_the_store_and_a_rolling_restart() {
    let (mut kore, server) = (Kore::start(3).await, S3Server::start().unwrap());
    let (store, second) = (store_in(&server), Cluster::prepare(Kore::options(2)).unwrap());
    let follower = store.follow(&kore, "");
    store.next_point().await;
    let first = stand_by_through(&server, &store, &second, 0).await;
    let _other = stand_by_through(&server, &store, &second, 1).await;
    drop(follower);
    server.set_condition(StoreCondition::Hung);
    tokio::time::sleep(OUTAGE).await;
    for node in 0..3 {
        kore.nodes.kill(node);
        kore.nodes.restart(node).unwrap();
        kore.settle().await;
    }
    pay(&kore, 0..10).await;
    drop(first);
    await_doubt(&kore).await;
}

#[tokio::test]
async fn a_follower_that_starts_before_the_nodes_waits_and_then_lets_them_take_writes() {
    let (mut kore, store) = with_standby(1).await;
    kore.nodes.kill(0);
    let follower = store.follow(&kore, "--timeout 1s");
    until("it waits", async || follower.log().contains("waiting for the cluster")).await;
    kore.nodes.restart(0).unwrap();
    pay(&kore, 0..10).await;
}

#[tokio::test]
async fn a_fenced_cluster_changes_no_table_stream_or_user_until_the_fence_is_lifted() {
    let (kore, store) = (Kore::secured(1).await, Store::new());
    fence(&kore, &store).await;
    let changes = [
        "table create later".to_owned(),
        "table create ordered --ordered".into(),
        format!("index create {TABLE} later --on /a --no-wait"),
        "stream create later".into(),
        format!("stream alter {STREAM} --quota 1GiB"),
        format!("stream drop {STREAM} --yes"),
        format!("table drop {TABLE} --yes"),
        "user create later".into(),
    ];
    for change in &changes {
        assert!(kore.run(change).stderr.contains("its standby is taking over"), "{change}");
    }
    standby(&store, "cancel", "").text();
    let _follower = store.follow(&kore, "");
    store.next_point().await;
    until("it commits again", async || !is_fenced(&kore.client).await).await;
    changes.iter().for_each(|change| _ = kore.run(change).text());
}

async fn start_with_every_interface() -> Kore {
    let kore = Kore::start_with(Options { reserves_http: true, ..Kore::options(1) }).await;
    pay(&kore, 0..8).await;
    kore
}

/// To the nodes, a follower that cannot reach the store is like none.
#[tokio::test]
async fn a_site_that_keeps_running_while_cut_off_takes_no_write_after_the_promotion() {
    let (kore, store) = (start_with_every_interface().await, Store::new());
    let (follower, mut second, machines) = protect(&kore, &store, 1).await;
    drop(follower);
    committed(kore.client.commit_outcome(payment(8)).await);
    let promoted = standby(&store, "promote", LOST);
    assert!(promoted.text().contains("it lacks") && promoted.stderr.contains("works again"));
    assert_serves_nothing(&kore).await;
    // The standby lacks this batch, so its receipt would be false.
    let retry = kore.client.with_timeout(Duration::from_secs(1)).commit_outcome(payment(8)).await;
    assert!(matches!(retry, kore_model::Outcome::Unknown(_)), "{retry:?}");
    kore.run(&format!("standby forget {}", store.location())).failed(1, &["may be serving"]);
    take_over(machines, &mut second).await.commit(payment(8)).await.unwrap();
}

#[tokio::test]
async fn a_fenced_site_serves_no_read_and_is_not_ready() {
    let (kore, store) = (start_with_every_interface().await, Store::new());
    let mut tail = Running::start(kore.command(&format!("stream tail {STREAM}")));
    fence(&kore, &store).await;
    assert_serves_nothing(&kore).await;
    until("the tail ends", async || tail.child.try_wait().unwrap().is_some()).await;
    assert!(tail.log().contains("its standby is taking over"));
}

#[tokio::test]
async fn a_machine_that_the_promotion_cannot_reach_keeps_the_first_site_serving_no_longer() {
    let (kore, server) = (start_with_every_interface().await, S3Server::start().unwrap());
    let (store, second) = (store_in(&server), Cluster::prepare(Kore::options(2)).unwrap());
    let follower = store.follow(&kore, "");
    store.next_point().await;
    let _cut_off = stand_by_through(&server, &store, &second, 0).await;
    await_renewal(&stand_by_with(&store, &second, 1, LEASE).await).await;
    drop(follower);
    server.set_condition(StoreCondition::Away);
    // No machine can say that it has stopped, until one starts again.
    standby(&store, "promote", &format!("{LOST} --wait 1ms")).failed(1, &["--site-is-stopped"]);
    let _restarted = stand_by_with(&store, &second, 1, LEASE).await;
    standby(&store, "promote", LOST).text();
    assert_serves_nothing(&kore).await;
}

#[tokio::test]
async fn the_follower_of_another_location_does_not_keep_a_replaced_site_serving() {
    let (kore, east, north) = (start_with_every_interface().await, Store::new(), Store::new());
    let (follower, _second, _machines) = protect(&kore, &east, 1).await;
    let _other = protect(&kore, &north, 2).await;
    drop(follower);
    standby(&east, "promote", LOST).text();
    assert_serves_nothing(&kore).await;
}

#[tokio::test]
async fn of_two_locations_the_later_is_promoted_only_on_an_operators_word() {
    let (kore, east, north) = (Kore::start(1).await, Store::new(), Store::new());
    let _all = (protect(&kore, &east, 1).await, protect(&kore, &north, 1).await);
    for flags in ["--yes", LOST, "--yes --site-is-stopped"] {
        standby(&north, "promote", flags).failed(1, &["--no-other-promoted"]);
    }
    pay(&kore, 0..4).await;
    let kept = standby(&north, "promote", "--yes --no-other-promoted --json").json();
    assert_eq!(kept["nothing_lost"], true);
    standby(&east, "promote", "--yes").failed(1, &["--no-other-promoted"]);
}

#[tokio::test]
async fn a_location_that_has_no_lease_is_not_promoted_beside_one_that_has() {
    let (kore, east, north) = (Kore::start(1).await, Store::new(), Store::new());
    let _all = (protect(&kore, &east, 1).await, north.follow(&kore, ""));
    north.next_point().await;
    standby(&north, "promote", "--yes").failed(1, &["--no-other-promoted", "standby cancel"]);
    standby(&north, "cancel", "").text();
    until("it commits again", async || !is_fenced(&kore.client).await).await;
    kore.run(&format!("standby forget {}", east.location())).text();
    standby(&north, "promote", "--yes").text();
}

#[tokio::test]
async fn a_standby_that_is_set_up_beside_a_down_node_renews_and_knows_its_rival() {
    let (mut kore, east, north) = (Kore::start(3).await, Store::new(), Store::new());
    let _first = protect(&kore, &east, 1).await;
    kore.nodes.kill(2);
    drop(protect(&kore, &north, 1).await);
    standby(&north, "promote", "--yes --site-is-stopped").failed(1, &["an earlier standby"]);
}

#[tokio::test]
async fn a_standby_that_restarts_while_the_store_is_away_renews_unless_it_had_stopped() {
    let (kore, server) = (Kore::start(1).await, S3Server::start().unwrap());
    let (store, second) = (store_in(&server), Cluster::prepare(Kore::options(1)).unwrap());
    let follower = store.follow(&kore, "");
    store.next_point().await;
    drop((stand_by_through(&server, &store, &second, 0).await, follower));
    server.set_condition(StoreCondition::Away);
    await_doubt(&kore).await;
    let machine = start_through(&server, &store, &second, 0, "--stall-timeout 1s");
    pay(&kore, 0..4).await;

    server.set_condition(StoreCondition::Well);
    until("it has a cut", async || machine.log().contains("follows the backup")).await;
    standby(&store, "promote", "--yes --wait 1ms").failed(1, &["--site-is-lost"]);
    await_doubt(&kore).await;
    drop(machine);
    server.set_condition(StoreCondition::Away);
    let mut machine = start_through(&server, &store, &second, 0, "--stall-timeout 1s");
    until("it ends", async || machine.child.try_wait().unwrap().is_some()).await;
    assert!(!machine.log().contains("renews"), "{}", machine.log());
}

#[tokio::test]
async fn a_forget_at_another_cluster_changes_nothing() {
    let ((kore, store), other) = (with_standby(1).await, Kore::start(1).await);
    other.run(&format!("standby forget {}", store.location())).failed(1, &["another cluster"]);
    assert!(store.0.path().join("log/standby/lease").exists() && knows_of_standby(&kore).await);
}

#[tokio::test]
async fn a_forget_that_the_cluster_refused_can_be_run_again() {
    let (mut kore, store) = (Kore::secured(1).await, Store::new());
    tell_of_standby(&mut kore, &store).await;
    let login = NamedTempFile::new().unwrap();
    std::fs::write(&login, kore.create_user("archive", "read:backup").await.expose()).unwrap();
    let forget = format!("standby forget {} --json", store.location());
    assert_ne!(kore.run(&format!("{forget} --token-file {}", login.path().display())).code, 0);
    assert!(knows_of_standby(&kore).await);
    assert_eq!(kore.run(&forget).json()["leases_left"], 0);
    assert!(!knows_of_standby(&kore).await);
}

/// It could not start again, and the first site would stop.
#[tokio::test]
async fn a_standby_that_loses_the_store_before_it_has_a_copy_ends_only_once_that_is_back() {
    let (kore, server) = (Kore::start(1).await, S3Server::start().unwrap());
    let (store, second) = (store_in(&server), Cluster::prepare(Kore::options(1)).unwrap());
    let follower = store.follow(&kore, "");
    store.next_point().await;
    // With no follower, it waits for the lease before it loads the base.
    drop(follower);
    let mut machine = start_through(&server, &store, &second, 0, "--stall-timeout 1s");
    let mark = store.0.path().join("log/standby/follows");
    until("it has written its mark", async || mark.exists()).await;
    tokio::time::sleep(OUTAGE / 2).await;
    server.set_condition(StoreCondition::Away);
    let waits = |machine: &Running| machine.log().contains("until the store is back");
    until("the copy fails", async || {
        assert!(machine.child.try_wait().unwrap().is_none(), "{}", machine.log());
        waits(&machine)
    })
    .await;
    tokio::time::sleep(OUTAGE / 2).await;
    assert!(machine.child.try_wait().unwrap().is_none());
    server.set_condition(StoreCondition::Well);
    until("it ends", async || machine.child.try_wait().unwrap().is_some()).await;
    assert!(!machine.child.wait().unwrap().success());
}

#[tokio::test]
async fn of_two_standbys_at_one_location_only_one_is_promoted() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    let (_follower, _second, mut machines) = protect(&kore, &store, 1).await;
    let third = Cluster::prepare(Kore::options(1)).unwrap();
    machines.push(stand_by(&store, &third, 0).await);
    until("it warns", async || machines[1].log().contains("other flags renews it")).await;
    standby(&store, "promote", "--yes").text();
    until("both end", async || {
        machines.iter_mut().all(|it| it.child.try_wait().unwrap().is_some())
    })
    .await;
    machines.retain_mut(|it| !it.child.wait().unwrap().success());
    assert!(matches!(&machines[..], [loser] if loser.log().contains("has been promoted")));
}

#[tokio::test]
async fn a_lost_sites_promotion_refuses_if_the_site_has_never_taken_a_lease() {
    let (kore, store) = (Kore::secured(1).await, Store::new());
    let login = NamedTempFile::new().unwrap();
    std::fs::write(&login, kore.create_user("archive", "read:backup").await.expose()).unwrap();
    let _follower = store.follow(&kore, &format!("--token-file {}", login.path().display()));
    store.next_point().await;
    let second = Cluster::prepare(Kore::options(1)).unwrap();
    let mut machine = stand_by(&store, &second, 0).await;
    assert!(machine.log().contains("has yet to take its lease"));
    standby(&store, "promote", &format!("{LOST} --wait 1ms"))
        .failed(1, &["not known to need a site lease"]);
    standby(&store, "promote", "--yes --site-is-stopped").failed(1, &["--no-other-promoted"]);
    standby(&store, "promote", "--yes --site-is-stopped --no-other-promoted").text();
    until("it is promoted", async || machine.child.try_wait().unwrap().is_some()).await;
    assert!(machine.log().contains("works again") && machine.log().contains("\n  archive "));
}

#[tokio::test]
async fn a_standby_refuses_another_length_than_its_locations_lease_has() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    let (_follower, second, _) = protect(&kore, &store, 1).await;
    let flags =
        format!("--nodes {0} --into {0}={1}", second.address(0), second.data_dir(0).display());
    standby(&store, "run", &format!("{flags} --lease 1s")).failed(2, &["from 2s to 1h"]);
    standby(&store, "run", &format!("{flags} --lease 9s")).failed(1, &["a lease of 4s"]);
}

#[tokio::test]
async fn a_standby_that_cannot_write_to_shared_memory_is_promoted() {
    const NAME: &str = "lost_site::a_standby_that_cannot_write_to_shared_memory_is_promoted";
    if has_run_with_own_mounts(NAME) {
        return;
    }
    let mount = Command::new("mount").args(["-o", "remount,bind,ro", "/dev/shm"]).status();
    assert!(mount.unwrap().success());
    let (mut kore, store) = (Kore::start(1).await, Store::new());
    let (follower, mut second, machines) = protect(&kore, &store, 1).await;
    drop(follower);
    kore.nodes.kill(0);
    standby(&store, "promote", LOST).text();
    take_over(machines, &mut second).await;
}

#[tokio::test]
#[should_panic(expected = "known issue 9963")]
async fn a_survivor_that_has_lost_its_log_does_not_block_a_lost_sites_promotion() {
    let (mut kore, store) = (Kore::start(3).await, Store::new());
    let (follower, mut second, machines) = protect(&kore, &store, 1).await;
    let lease = standby_state(&kore).await.leases[0].id;
    drop(follower);
    (0..3).for_each(|node| kore.nodes.kill(node));
    for lost in ["wal", "checkpoints"] {
        fs::remove_dir_all(kore.nodes.data_dir(0).join(lost)).unwrap();
    }
    kore.nodes.restart(0).unwrap();
    let survivor = kore.client.map().node_at(kore.nodes.address(0)).unwrap();
    let ask = async || {
        let node = kore.client.backup_connection(&kore.client.map(), survivor).await.ok()?;
        decode::<NodeResponse>(&node.call(encode(&NodeRequest::NeedsLease(lease))).await.ok()?)
    };
    until("the survivor answers", async || ask().await.is_some()).await;
    assert!(!matches!(ask().await, Some(NodeResponse::NeedsLease(false))), "known issue 9963");
    standby(&store, "promote", LOST).text();
    take_over(machines, &mut second).await;
}
