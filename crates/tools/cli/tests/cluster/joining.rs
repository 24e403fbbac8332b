//! Nodes that come late, to clusters of more nodes than a partition has replicas.

use std::fs::File;
use std::io::Read;
use std::net::TcpListener;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use kore_client::Client;
use kore_local::{Cluster, Options};
use kore_model::{Batch, Response};
use kore_wire::{CallResponse, pb};
use tempfile::TempDir;

use crate::support::command::{Finished, command, finish};
use crate::support::load::Load;
use crate::support::{Kore, TABLE, TEST_TIMEOUT, key, until};

/// Long enough for a member to invite the node at a peer's address several times.
const INVITATIONS: Duration = Duration::from_secs(5);

/// One more node, which is not among the seeds.
fn join(seeds: &Cluster) -> Cluster {
    let flags = vec![format!("--seeds={}", seeds.addresses().join(","))];
    Cluster::start(Options { flags, ..Kore::options(1) }).unwrap_or_else(|error| panic!("{error}"))
}

#[tokio::test]
async fn partitions_are_placed_when_the_last_expected_node_joins() {
    let flags = vec!["--nodes=4".into()];
    let mut founders = Cluster::launch(Options { flags, ..Kore::options(3) }).unwrap();
    let status = format!("cluster status --servers {}", founders.address(0));
    let says = |phrase: &str| finish(&mut command(&status)).stdout.contains(phrase);
    until("it waits for the fourth", async || says("until 4 nodes have joined")).await;

    let mut fourth = join(&founders);
    founders.wait_ready().unwrap();
    until("all four are at work", async || says("is healthy: 4 nodes")).await;
    let client = Client::builder().timeout(TEST_TIMEOUT).connect(fourth.addresses()).await.unwrap();
    client.create_table(TABLE).await.unwrap();

    // Partitions 1 and 2 are on nodes 2, 3 and 4, counted from 1, so they now need the fourth.
    founders.kill(2);
    for n in 0..30 {
        client.put(key(n), "stored").await.unwrap();
    }
    assert!(founders.check().and(fourth.check()).is_ok());
}

#[test]
fn a_node_that_has_yet_to_find_its_cluster_stops_in_good_order() {
    let flags = vec!["--seeds=127.0.0.1:1".into()];
    let mut lonely = Cluster::launch(Options { flags, ..Kore::options(1) }).unwrap();
    assert!(lonely.stop(0).unwrap().success());
}

#[tokio::test]
async fn a_node_that_joins_a_formed_cluster_takes_any_request() {
    let kore = Kore::start(5).await;
    let late = join(&kore.nodes);
    let address = format!("http://{}", late.address(0));
    let mut late = pb::kore_client::KoreClient::connect(address).await.unwrap();
    let options = Some(
        kore_wire::CallOptions {
            timeout: TEST_TIMEOUT,
            direct: false,
            coordinator: None,
            unconfirmed: false,
            date: None,
        }
        .into(),
    );
    for partition in 0..Kore::PARTITIONS {
        let key = kore.key_on(partition, "k");
        let batch = Some(Batch::new().put(key.clone(), "forwarded").into());
        late.batch(pb::BatchRequest { batch, options }).await.unwrap();
        let row = kore.client.get(key.clone()).await.unwrap();
        assert!(row.is_some());
        let answer = late.get(pb::GetRequest { key: Some(key.into()), options }).await.unwrap();
        assert_eq!(
            CallResponse::try_from(answer.into_inner()).unwrap().response,
            Response::Row(row)
        );
    }
    assert_eq!(kore.client.status().await.members.len(), 6);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_disk_is_replaced_in_turn_under_load() {
    let mut kore = Kore::start(4).await;
    let load = Load::start(&kore).await;
    for node in 0..4 {
        load.advance().await;
        kore.nodes.wipe(node).unwrap();
        kore.nodes.restart(node).unwrap();
        kore.settle().await;
        until("it is healthy", async || {
            kore.run("cluster status --json").status()["healthy"] == true
        })
        .await;
    }
    load.advance().await;
    load.audit(&kore).await;
}

fn log(nodes: &Cluster, node: usize) -> String {
    std::fs::read_to_string(nodes.log_file(node)).unwrap()
}

/// Starts a node whose seeds are `seeds`, and does not wait until it has joined.
fn launch_beside(seeds: &Cluster) -> Cluster {
    let flags = vec![format!("--seeds={}", seeds.addresses().join(","))];
    Cluster::launch(Options { flags, ..Kore::options(1) }).unwrap()
}

/// The emptied seed hears from nobody, as if it were cut off.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_grows_from_one_node_only_once_that_cannot_found_another() {
    let mut kore = Kore::start(1).await;
    kore.client.put(key("k"), "kept").await.unwrap();
    let mut others = [(); 2].map(|()| launch_beside(&kore.nodes));
    let members = async |kore: &Kore| kore.client.describe().await.unwrap().nodes().count();
    until("the others have joined, or said why not", async || {
        others.iter().all(|it| log(it, 0).contains("--join-only")) || members(&kore).await > 1
    })
    .await;
    assert_eq!(members(&kore).await, 1);

    kore.nodes.options_mut().flags.push("--join-only".into());
    kore.nodes.kill(0);
    kore.nodes.restart(0).unwrap();
    until("any node may stop", async || {
        kore.run("cluster status --json").stdout.contains(r#""can_stop_any_node":true"#)
    })
    .await;

    others.iter_mut().for_each(|it| it.freeze(0));
    kore.nodes.wipe(0).unwrap();
    std::fs::remove_file(kore.nodes.log_file(0)).unwrap();
    kore.nodes.restart(0).unwrap();
    until("it waits", async || log(&kore.nodes, 0).contains("waiting to join")).await;
    others.iter_mut().for_each(|it| it.thaw(0));
    kore.nodes.wait_ready().unwrap();
    assert_eq!(kore.stranger().await.get(key("k")).await.unwrap().unwrap().value, "kept");
}

fn has_joined(nodes: &Cluster, node: usize) -> bool {
    log(nodes, node).contains("replayed the log")
}

/// Starts these nodes again, with empty disks and empty logs.
fn restart_empty(nodes: &mut Cluster, which: Range<usize>) {
    for node in which.clone() {
        nodes.wipe(node).unwrap();
        std::fs::remove_file(nodes.log_file(node)).unwrap();
    }
    which.for_each(|node| nodes.restart(node).unwrap());
}

/// Whether the first node founds or joins a cluster, before it gives this reason for waiting.
async fn goes_on(nodes: &Cluster, reason: &str) -> bool {
    let has_decided = async || has_joined(nodes, 0) || log(nodes, 0).contains(reason);
    until("the first seed has decided", has_decided).await;
    has_joined(nodes, 0)
}

/// A cluster that has grown beyond its three seeds, and their runtime directory, which shows that.
async fn grown() -> (Kore, Cluster, TempDir) {
    grown_to(false).await
}

async fn grown_to(their_own_machine: bool) -> (Kore, Cluster, TempDir) {
    let memory = TempDir::new_in("/dev/shm").unwrap();
    let flags = vec![format!("--runtime-dir={}", memory.path().display())];
    let kore = Kore::start_with(Options { flags: flags.clone(), ..Kore::options(3) }).await;
    let mut flags = if their_own_machine { flags } else { Vec::new() };
    flags.push(format!("--seeds={}", kore.nodes.addresses().join(",")));
    let fourth = Cluster::start(Options { flags, ..Kore::options(1) }).unwrap();
    until("the seeds' machines know of the fourth", async || remembered(&memory).len() == 3).await;
    (kore, fourth, memory)
}

fn remembered(memory: &TempDir) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(memory).unwrap().map(|it| it.unwrap().path());
    let is_written = |path: &PathBuf| path.metadata().is_ok_and(|it| it.len() > 0);
    paths.filter(|it| it.to_string_lossy().contains("kore-members-") && is_written(it)).collect()
}

fn init(nodes: &Cluster, flags: &str) -> Finished {
    finish(&mut command(&format!("cluster init --servers {} {flags}", nodes.address(2))))
}

/// The fourth node is frozen, so no member of the cluster can tell the seeds of it. The first seed's
/// machine has another runtime directory, as after a reboot.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_emptied_seeds_that_are_cut_off_found_no_second_cluster() {
    let (mut kore, mut fourth, memory) = grown().await;
    let (cluster, rebooted) = (kore.client.map().cluster, TempDir::new_in("/dev/shm").unwrap());
    fourth.freeze(0);
    let flag = |dir: &TempDir| vec![format!("--runtime-dir={}", dir.path().display())];
    kore.nodes.options_mut().flags.clear();
    kore.nodes.options_mut().own_flags = vec![flag(&rebooted), flag(&memory), flag(&memory)];
    restart_empty(&mut kore.nodes, 0..3);
    assert!(!goes_on(&kore.nodes, fourth.address(0)).await, "the seeds founded a second cluster");

    // The operator says that the old cluster is gone.
    fourth.kill(0);
    init(&kore.nodes, "--timeout 60s").text();
    kore.nodes.wait_ready().unwrap();
    assert_ne!(kore.stranger().await.map().cluster, cluster);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 180")]
async fn emptied_seeds_found_no_second_cluster_after_a_reboot() {
    let (mut kore, mut fourth, memory) = grown().await;
    fourth.freeze(0);
    kore.nodes.kill_all();
    remembered(&memory).iter().for_each(|it| std::fs::remove_file(it).unwrap());
    restart_empty(&mut kore.nodes, 0..3);
    let began = std::time::Instant::now();
    let has_founded = || has_joined(&kore.nodes, 0);
    until("it has had time", async || has_founded() || began.elapsed() > TEST_TIMEOUT / 2).await;
    assert!(!has_founded(), "known issue 180: the seeds founded a second cluster");
}

/// Three emptied seeds that have founded a second cluster while the fourth member was frozen.
async fn founded_again() -> (Kore, Cluster, TempDir) {
    let (mut kore, mut fourth, memory) = grown().await;
    fourth.freeze(0);
    kore.nodes.kill_all();
    remembered(&memory).iter().for_each(|it| std::fs::remove_file(it).unwrap());
    restart_empty(&mut kore.nodes, 0..3);
    kore.nodes.wait_ready().unwrap();
    kore.client = kore.stranger().await;
    kore.client.create_table(TABLE).await.unwrap();
    kore.client.put(key("k"), "second").await.unwrap();
    (kore, fourth, memory)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_cluster_stops_for_good_when_it_hears_from_the_first() {
    let (mut kore, mut fourth, _memory) = founded_again().await;
    kore.nodes.restart(1).unwrap();
    fourth.thaw(0);
    for node in 0..3 {
        assert_eq!(kore.nodes.await_end(node).and_then(|end| end.code()), Some(1));
        assert!(log(&kore.nodes, node).contains("was founded in the place of another"));
    }
    fourth.check().unwrap();
    fourth.kill(0);
    std::fs::remove_file(kore.nodes.log_file(0)).unwrap();
    kore.nodes.restart(0).unwrap();
    assert_eq!(kore.nodes.await_end(0).and_then(|end| end.code()), Some(1));
    assert!(log(&kore.nodes, 0).contains(fourth.address(0)) && !has_joined(&kore.nodes, 0));

    // The operator gives up the first cluster.
    kore.nodes.options_mut().flags.push("--join-only".into());
    (0..3).for_each(|node| kore.nodes.restart(node).unwrap());
    kore.nodes.wait_ready().unwrap();
    assert_eq!(kore.value(&key("k")).await.unwrap(), "second");
}

/// The old member's seed is down, so nothing keeps it from starting and calling its former peers.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_of_a_cluster_that_was_given_up_stops_nobody() {
    let (mut kore, mut fourth, _memory) = founded_again().await;
    *fourth.options_mut().flags.last_mut().unwrap() = "--seeds=127.0.0.1:1".into();
    std::fs::remove_file(fourth.log_file(0)).unwrap();
    fourth.restart(0).unwrap();
    until("it has called them", async || log(&fourth, 0).contains("problem began")).await;
    kore.nodes.check().unwrap();
    assert_eq!(kore.value(&key("k")).await.unwrap(), "second");
}

/// The member that the operator has given up was only paused.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_old_member_stops_a_cluster_that_was_founded_on_the_operators_order() {
    let (mut kore, mut fourth, _memory) = grown().await;
    fourth.freeze(0);
    restart_empty(&mut kore.nodes, 0..3);
    init(&kore.nodes, "--timeout 60s").text();
    kore.nodes.wait_ready().unwrap();

    fourth.thaw(0);
    tokio::time::sleep(INVITATIONS).await;
    kore.nodes.check().unwrap();
}

/// A new node of the older cluster has been given the younger one's address by mistake.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_older_cluster_that_lists_a_seeds_address_only_later_stops_nobody() {
    let older = Kore::start(3).await;
    let mut kore = Kore::start(1).await;
    let address = kore.nodes.address(0).to_string();
    let seeds = format!("--seeds={}", older.nodes.addresses().join(","));
    let flags = vec![seeds, format!("--advertise={address}")];
    let _mistake = Cluster::launch(Options { flags, ..Kore::options(1) }).unwrap();
    until("it is listed", async || {
        older.client.describe().await.is_ok_and(|map| map.node_at(&address).is_some())
    })
    .await;
    tokio::time::sleep(INVITATIONS).await;
    kore.nodes.check().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_that_was_deleted_starts_again_with_the_same_command_lines() {
    let (mut kore, mut fourth, _memory) = grown().await;
    kore.nodes.kill_all();
    restart_empty(&mut fourth, 0..1);
    restart_empty(&mut kore.nodes, 0..3);
    kore.nodes.wait_ready().and(fourth.wait_ready()).unwrap();

    // This time it has no member but its seeds.
    let mut seeds = Cluster::start(Kore::options(3)).unwrap();
    restart_empty(&mut seeds, 0..3);
    seeds.wait_ready().unwrap();
}

/// As when a script that starts three nodes, and adds one later, is run a second time.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_seeds_do_not_wait_for_a_deleted_member_of_their_own_machine() {
    let (mut kore, mut fourth, _memory) = grown_to(true).await;
    fourth.kill(0);
    restart_empty(&mut kore.nodes, 0..3);
    assert!(!goes_on(&kore.nodes, fourth.address(0)).await, "the seeds founded a second cluster");

    fourth.wipe(0).unwrap();
    restart_empty(&mut kore.nodes, 0..3);
    assert!(goes_on(&kore.nodes, fourth.address(0)).await, "the seeds wait for a deleted member");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_that_may_only_join_found_one_cluster_on_the_operators_order() {
    let (flags, secure) = (vec!["--join-only".into()], true);
    let mut nodes = Cluster::prepare(Options { flags, secure, ..Kore::options(3) }).unwrap();
    [0, 2].into_iter().for_each(|node| nodes.restart(node).unwrap());
    assert!(!goes_on(&nodes, "waiting to join").await);
    let certs = format!("--certs {}", nodes.node_certs_dir(0).display());
    init(&nodes, "--timeout 1s").failed(4, &["--certs", "Nothing was sent"]);
    let silent = format!("{} is silent", nodes.address(1));
    until("it says why not", async || init(&nodes, &certs).stderr.contains(&silent)).await;

    // The order has lapsed when the last seed comes.
    tokio::time::sleep(Duration::from_secs(3)).await;
    nodes.restart(1).unwrap();
    assert!(!goes_on(&nodes, "kore cluster init").await);
    let founded = init(&nodes, &format!("{certs} --timeout 60s --json")).json();
    nodes.wait_ready().unwrap();
    let again = init(&nodes, &format!("{certs} --timeout 60s --json")).json();
    assert_eq!((&again["cluster"], &again["existed"]), (&founded["cluster"], &true.into()));

    restart_empty(&mut nodes, 0..3);
    assert!(!goes_on(&nodes, "kore cluster init").await);
}

/// A cluster that grew from one node under an earlier release is in this state too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_could_found_a_cluster_alone_does_not_start() {
    let mut kore = Kore::start(1).await;
    kore.client.put(key("k"), "kept").await.unwrap();
    kore.nodes.options_mut().flags.push("--join-only".into());
    kore.nodes.restart(0).unwrap();
    let _second = join(&kore.nodes);
    kore.run("cluster status --wait 60s").text();

    let flag = kore.nodes.options_mut().flags.pop();
    kore.nodes.restart(0).unwrap();
    let refusal = kore.nodes.wait_ready().unwrap_err().to_string();
    assert!(refusal.contains("start it with --join-only"), "{refusal}");
    kore.nodes.options_mut().flags.extend(flag);
    kore.nodes.restart(0).unwrap();
    assert_eq!(kore.value(&key("k")).await.unwrap(), "kept");
}

/// It is killed between writing the admission and writing that it is committed. Its Kafka port is then
/// taken, so it would fail in another way if it opened that before the check.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lone_seed_opens_no_port_if_it_was_killed_as_it_admitted_a_second_member() {
    let mut kore = Kore::start(1).await;
    kore.nodes.options_mut().flags.push("--join-only".into());
    kore.nodes.options_mut().fsync_delay = Some(Duration::from_millis(500));
    kore.nodes.restart(0).unwrap();
    let second = launch_beside(&kore.nodes);
    let address = second.address(0).as_bytes();
    let has_admission = |file: std::io::Result<std::fs::DirEntry>| {
        let mut start = Vec::new();
        _ = File::open(file.unwrap().path())
            .and_then(|it| it.take(1 << 20).read_to_end(&mut start));
        start.windows(address.len()).any(|it| it == address)
    };
    let wal = kore.nodes.data_dir(0).join("wal");
    until("it has logged it", async || wal.read_dir().unwrap().any(has_admission)).await;
    kore.nodes.kill(0);

    let _taken = TcpListener::bind(kore.nodes.kafka_address(0)).unwrap();
    kore.nodes.options_mut().flags.pop();
    kore.nodes.restart(0).unwrap();
    let refusal = kore.nodes.wait_ready().unwrap_err().to_string();
    assert!(refusal.contains("start it with --join-only"), "{refusal}");
    kore.nodes.kill(0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_with_two_seeds_grows_and_restarts_with_the_same_command_lines() {
    let mut kore = Kore::start(2).await;
    let _others = [(); 2].map(|()| join(&kore.nodes));
    kore.nodes.restart(0).unwrap();
    kore.nodes.wait_ready().unwrap();
    assert!(kore.run("cluster status --wait 60s").text().contains("4 nodes"));
}

/// Their machines have rebooted, and the three other members are frozen.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 180")]
async fn two_emptied_seeds_of_five_nodes_found_no_second_cluster() {
    let mut kore = Kore::start(2).await;
    let mut others = [(); 3].map(|()| join(&kore.nodes));
    others.iter_mut().for_each(|it| it.freeze(0));
    let rebooted = TempDir::new_in("/dev/shm").unwrap();
    kore.nodes.options_mut().flags.push(format!("--runtime-dir={}", rebooted.path().display()));
    restart_empty(&mut kore.nodes, 0..2);
    let began = std::time::Instant::now();
    let has_founded = || has_joined(&kore.nodes, 0);
    until("it has had time", async || has_founded() || began.elapsed() > TEST_TIMEOUT / 2).await;
    assert!(!has_founded(), "known issue 180: two seeds founded a second cluster");
}

/// Its only other seed is down, so it can learn of the cluster from no seed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_successor_of_a_removed_seed_is_invited() {
    let mut kore = Kore::start(4).await;
    kore.run("cluster remove 1").text();
    kore.nodes.await_end(0);
    kore.run("cluster status --wait 60s").text();
    kore.nodes.kill(1);
    let seeds = format!("--seeds={}", kore.nodes.addresses()[..2].join(","));
    kore.nodes.options_mut().flags.push(seeds);
    restart_empty(&mut kore.nodes, 0..1);
    until("it has joined", async || has_joined(&kore.nodes, 0)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_cluster_at_the_address_of_a_lost_seed_is_left_alone() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    (0..2).for_each(|node| kore.nodes.kill(node));
    until("it has recovered", async || {
        kore.run("cluster recover 1,2 --yes --timeout 5s").code == 0
    })
    .await;
    let seeds = format!("--seeds={}", kore.nodes.address(0));
    kore.nodes.options_mut().flags.push(seeds);
    restart_empty(&mut kore.nodes, 0..1);
    kore.nodes.wait_ready().unwrap();
    let stranger = Client::builder().timeout(TEST_TIMEOUT).connect([kore.nodes.address(0)]).await;
    assert_ne!(stranger.unwrap().map().cluster, kore.client.map().cluster);
}
