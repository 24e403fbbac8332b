//! Volumes that are mounted late, files of another cluster, clones, and addresses that lead to the
//! wrong node.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs};

use kore_client::Client;
use kore_control::ClusterMap;
use kore_local::{Cluster, Options};
use kore_model::{Batch, NodeId};
use kore_node::Epochs;
use kore_storage::{RealDisk, epochs};
use tokio::task::block_in_place;

use crate::support::load::Load;
use crate::support::{Kore, STREAM, TABLE, TEST_TIMEOUT, committed, key, until};

fn log(nodes: &Cluster, node: usize) -> String {
    fs::read_to_string(nodes.log_file(node)).unwrap()
}

fn volume(nodes: &Cluster, node: usize) -> PathBuf {
    nodes.data_dir(node).with_extension("volume")
}

/// Kills the node, and leaves it with no data directory.
fn unmount(nodes: &mut Cluster, node: usize) {
    nodes.kill(node);
    fs::rename(nodes.data_dir(node), volume(nodes, node)).unwrap();
}

/// Starts the node with an empty directory, which the operator takes for a new disk.
async fn replace_by_mistake(kore: &mut Kore, node: usize) {
    unmount(&mut kore.nodes, node);
    kore.nodes.restart(node).unwrap();
    kore.nodes.replace(node).unwrap();
    kore.settle().await;
}

fn mount_and_restart(nodes: &mut Cluster, node: usize) {
    nodes.kill(node);
    _ = fs::remove_dir_all(nodes.data_dir(node));
    fs::rename(volume(nodes, node), nodes.data_dir(node)).unwrap();
    nodes.restart(node).unwrap();
}

async fn members(kore: &Kore) -> Vec<u32> {
    kore.client.describe().await.unwrap().nodes().map(|(node, _)| node.0).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_order_replaces_two_members_that_are_a_majority() {
    let mut kore = Kore::start(5).await;
    let load = Load::start(&kore).await;
    load.advance().await;
    (0..2).for_each(|node| unmount(&mut kore.nodes, node));
    (0..2).for_each(|node| kore.nodes.restart(node).unwrap());
    (0..2).for_each(|node| kore.nodes.replace(node).unwrap());
    until("both have been admitted or refused", async || {
        let is_refused = |node| log(&kore.nodes, node).contains("would have no majority");
        (0..2).all(is_refused) || members(&kore).await != [1, 2, 3, 4, 5]
    })
    .await;
    assert_eq!(members(&kore).await, [1, 2, 3, 4, 5]);

    (0..2).for_each(|node| mount_and_restart(&mut kore.nodes, node));
    kore.settle().await;
    load.advance().await;
    load.audit(&kore).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_empty_directory_says_that_it_waits_and_replaces_its_member_on_the_operators_order() {
    let mut kore = Kore::start(3).await;
    let load = Load::start(&kore).await;
    load.advance().await;
    kore.run("cluster replace 1").text();
    unmount(&mut kore.nodes, 0);
    kore.run("cluster replace 1 --timeout 1s").failed(4, &["Nothing was sent", "empty directory"]);
    kore.nodes.restart(0).unwrap();
    let advice = "run `kore cluster replace 1`";
    until("its log says so", async || log(&kore.nodes, 0).matches(advice).count() >= 2).await;
    until("the status does", async || kore.run("cluster status").stdout.contains(advice)).await;
    assert_eq!(members(&kore).await, [1, 2, 3]);

    let replaced = kore.run("cluster replace 1 --json").json();
    assert_eq!((&replaced["node"], &replaced["existed"]), (&4.into(), &false.into()));
    kore.settle().await;
    assert_eq!(members(&kore).await, [2, 3, 4]);
    kore.run("cluster replace 1").failed(4, &["replaced already"]);
    kore.nodes.kill(1);
    load.advance().await;
    kore.nodes.restart(1).unwrap();
    load.audit(&kore).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replaced_disk_stops_and_says_why_though_all_its_peers_have_moved() {
    let mut kore = Kore::start(3).await;
    kore.client.put(key("k"), "kept").await.unwrap();
    replace_by_mistake(&mut kore, 2).await;
    for node in [0, 1] {
        kore.nodes.stop(node);
        kore.nodes.change_address(node).unwrap();
        kore.nodes.restart(node).unwrap();
        block_in_place(|| kore.nodes.wait_ready()).unwrap();
    }

    mount_and_restart(&mut kore.nodes, 2);
    assert_eq!(block_in_place(|| kore.nodes.await_end(2)).and_then(|end| end.code()), Some(1));
    assert!(log(&kore.nodes, 2).contains("node 4 has replaced its node"));
    kore.client = kore.stranger().await;
    assert_eq!(members(&kore).await, [1, 2, 4]);
    assert_eq!(kore.value(&key("k")).await.unwrap(), "kept");
}

/// Node 5 is down, so only its peers can say which of its processes is the latest.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_replica_saves_the_epoch_of_a_holder_that_it_has_not_met() {
    let flags = vec!["--replicas=5".into()];
    let mut kore = Kore::start_with(Options { flags, ..Kore::options(5) }).await;
    kore.settle().await;
    kore.nodes.kill(4);
    kore.nodes.wipe(0).unwrap();
    kore.nodes.restart(0).unwrap();
    let saved = |node| {
        // The node has locked its own directory.
        let copy = tempfile::tempdir().unwrap();
        fs::copy(kore.nodes.data_dir(node).join("epochs"), copy.path().join("epochs")).ok()?;
        let bytes = epochs::read(&RealDisk::open(copy.path()).unwrap()).unwrap().pop()?;
        postcard::from_bytes::<Epochs>(&bytes).unwrap().of(NodeId(5))
    };
    until("it has saved that epoch", async || saved(0).is_some() && saved(0) == saved(1)).await;
    let is_ready = async || log(&kore.nodes, 0).matches("INFO ready").count() == 2;
    until("it has caught up", is_ready).await;
}

/// Puts the volume in place of the directory in which the node is running, and returns its files.
fn mount_over(nodes: &Cluster, node: usize) -> Vec<(PathBuf, Vec<u8>)> {
    let before = files(&volume(nodes, node));
    let dir = nodes.data_dir(node);
    fs::rename(&dir, dir.with_extension("hidden")).unwrap();
    fs::rename(volume(nodes, node), dir).unwrap();
    before
}

fn files(dir: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let mut found = Vec::new();
    for entry in fs::read_dir(dir).unwrap().map(Result::unwrap) {
        match entry.path().is_dir() {
            true => found.extend(files(&entry.path())),
            false => found.push((entry.file_name().into(), fs::read(entry.path()).unwrap())),
        }
    }
    found.sort();
    found
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn empty_nodes_start_again_on_their_volumes_when_those_come() {
    let mut kore = Kore::start(3).await;
    kore.client.put(key("k"), "kept").await.unwrap();
    (0..3).for_each(|node| unmount(&mut kore.nodes, node));
    // A node may have said the same before the cluster was founded.
    let earlier = [0, 1].map(|node| log(&kore.nodes, node).len());
    (0..2).for_each(|node| kore.nodes.restart(node).unwrap());
    let waits = |node: usize| log(&kore.nodes, node)[earlier[node]..].contains("is silent");
    until("they wait for the third seed", async || (0..2).all(waits)).await;
    (0..2).for_each(|node| _ = mount_over(&kore.nodes, node));
    kore.nodes.restart(2).unwrap();
    let has_noticed = |node| log(&kore.nodes, node).contains("a volume has been mounted");
    until("they have noticed", async || (0..2).all(has_noticed)).await;
    mount_and_restart(&mut kore.nodes, 2);
    block_in_place(|| kore.nodes.wait_ready()).unwrap();
    assert_eq!(members(&kore).await, [1, 2, 3]);
    assert_eq!(kore.value(&key("k")).await.unwrap(), "kept");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replacement_writes_nothing_to_a_volume_that_is_mounted_over_it() {
    let mut kore = Kore::start(3).await;
    kore.client.put(key("k"), "kept").await.unwrap();
    replace_by_mistake(&mut kore, 0).await;
    let before = mount_over(&kore.nodes, 0);

    // It notes its peer's new process, and then starts files for the events.
    kore.nodes.restart(1).unwrap();
    kore.settle().await;
    let hidden = kore.nodes.data_dir(0).with_extension("hidden");
    until("it has written events", async || {
        let batch = Batch::new().append(STREAM, kore.event_on(0, "e".repeat(100_000)));
        committed(kore.client.commit_outcome(batch).await);
        let has_events = |dir: &PathBuf| fs::read_dir(dir.join("events")).unwrap().count() > 0;
        [hidden.clone(), kore.nodes.data_dir(0)].iter().any(has_events)
    })
    .await;
    assert!(files(&kore.nodes.data_dir(0)) == before, "the volume has changed");
}

/// Runs the test again in a mount namespace of its own. Returns false in that second run.
pub fn has_run_with_own_mounts(test: &str) -> bool {
    const INSIDE: &str = "KORE_HAS_OWN_MOUNTS";
    if env::var_os(INSIDE).is_some() {
        return false;
    }
    let unshare = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount"]).env(INSIDE, "yes");
        command
    };
    let trial = unshare().args(["mount", "-t", "tmpfs", "none"]).arg(env::temp_dir()).output();
    if !trial.is_ok_and(|it| it.status.success()) {
        kore_local::skip_test_without("`unshare`, and permission to make namespaces");
        return true;
    }
    let mut program = unshare();
    program.arg(env::current_exe().unwrap());
    kore_local::network::run_test_by(program, test);
    true
}

fn run(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?}");
}

/// Node 2 keeps its data on a volume of its own, which fails and is unmounted. `replace` may mount
/// something else on its directory.
async fn replace_volume(replace: fn(&Path)) {
    let mut kore = Kore::start(3).await;
    kore.client.put(key("k"), "kept").await.unwrap();
    let dir = kore.nodes.data_dir(1);
    unmount(&mut kore.nodes, 1);
    fs::create_dir(&dir).unwrap();
    run(Command::new("mount").args(["-t", "tmpfs", "none"]).arg(&dir));
    run(Command::new("cp").arg("-a").args([&volume(&kore.nodes, 1).join("."), &dir]));
    kore.nodes.restart(1).unwrap();
    kore.settle().await;

    kore.nodes.kill(1);
    run(Command::new("umount").arg("--lazy").arg(&dir));
    replace(&dir);
    kore.nodes.restart(1).unwrap();
    kore.nodes.replace(1).unwrap();
    until("the empty disk has been admitted", async || members(&kore).await == [1, 3, 4]).await;
    kore.settle().await;
    kore.nodes.kill(0);
    assert_eq!(kore.value(&key("k")).await.unwrap(), "kept");
    kore.nodes.kill_all();
    _ = Command::new("umount").arg("--lazy").arg(&dir).output();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_directory_beneath_a_failed_volume_replaces_it() {
    if !has_run_with_own_mounts("identity::the_directory_beneath_a_failed_volume_replaces_it") {
        replace_volume(|_| {}).await;
    }
}

/// A container's named volume is a directory of its host's file system.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_volume_that_is_part_of_a_file_system_replaces_a_failed_one() {
    if !has_run_with_own_mounts(
        "identity::a_new_volume_that_is_part_of_a_file_system_replaces_a_failed_one",
    ) {
        replace_volume(|dir| {
            let new = dir.with_extension("new");
            fs::create_dir(&new).unwrap();
            run(Command::new("mount").arg("--bind").args([&new, dir]));
        })
        .await;
    }
}

/// Had each empty directory replaced its member, the volumes would hide a majority.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_late_volumes_may_be_mounted_together() {
    let mut kore = Kore::start(3).await;
    kore.client.put(key("k"), "kept").await.unwrap();
    for node in [1, 2] {
        unmount(&mut kore.nodes, node);
        kore.nodes.restart(node).unwrap();
        until("it has waited for a while, or been admitted", async || {
            let log = log(&kore.nodes, node);
            log.matches("waiting for").count() >= 2 || log.matches("INFO ready").count() == 2
        })
        .await;
    }
    [1, 2].into_iter().for_each(|node| kore.nodes.kill(node));
    [1, 2].into_iter().for_each(|node| mount_and_restart(&mut kore.nodes, node));
    assert_eq!(kore.value(&key("k")).await.unwrap(), "kept");
    assert_eq!(members(&kore).await, [1, 2, 3]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rolling_replacement_may_go_on_as_soon_as_a_node_is_ready() {
    let flags = vec!["--catch-up-rate=2MiB".into()];
    let mut kore = Kore::start_with(Options { flags, ..Kore::options(3) }).await;
    for n in 0..20 {
        let event = kore.event_on(n % Kore::PARTITIONS, "e".repeat(50_000));
        let batch = Batch::new().put(key(n), "v".repeat(50_000)).append(STREAM, event);
        committed(kore.client.commit_outcome(batch).await);
    }
    for node in 0..3 {
        kore.nodes.wipe(node).unwrap();
        kore.nodes.restart(node).unwrap();
        block_in_place(|| kore.nodes.wait_ready()).unwrap();
        let status = kore.client.node_status(kore.nodes.address(node)).await.unwrap();
        for replica in status.replicas {
            assert!(replica.is_complete() && replica.voters.contains(&status.node), "{replica:?}");
        }
    }
    for n in 0..20 {
        assert!(kore.value(&key(n)).await.is_some());
        assert_eq!(kore.replay(n % Kore::PARTITIONS).await.len(), 4);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_cluster_is_not_founded_on_the_files_of_an_old_one() {
    let mut kore = Kore::start(1).await;
    let dir = kore.nodes.data_dir(0);
    let events = || fs::read_dir(dir.join("events")).unwrap().count();
    until("some events are in a file", async || {
        let batch = Batch::new().append(STREAM, kore.event_on(0, "e".repeat(100_000)));
        committed(kore.client.commit_outcome(batch).await);
        events() > 0
    })
    .await;
    kore.nodes.kill(0);
    let before = events();
    fs::remove_dir_all(dir.join("wal")).unwrap();
    for copy in ["identity", "identity.copy"] {
        fs::remove_file(dir.join(copy)).unwrap();
    }

    // The second time, nothing is left to show that there was a log.
    for _ in 0..2 {
        kore.nodes.restart(0).unwrap();
        let error = block_in_place(|| kore.nodes.wait_ready()).unwrap_err().to_string();
        assert!(error.contains("no identity file") && error.contains("Do not delete"), "{error}");
        assert_eq!(events(), before);
        assert!(!dir.join("identity").exists(), "it has taken a new identity");
        kore.nodes.kill(0);
        _ = (fs::remove_dir_all(dir.join("wal")), fs::remove_file(dir.join("synced")));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_clone_that_is_not_at_its_nodes_address_stops_and_the_original_goes_on() {
    let mut kore = Kore::start(3).await;
    let dir = tempfile::tempdir().unwrap();
    kore.nodes.kill(0);
    let mut copy = std::process::Command::new("cp");
    copy.arg("-a").arg(kore.nodes.data_dir(0)).arg(dir.path().join("node1"));
    assert!(copy.status().unwrap().success());
    kore.nodes.restart(0).unwrap();
    kore.settle().await;

    let flags = vec![format!("--advertise={}", kore.nodes.address(0))];
    let options = Options { flags, dir: Some(dir.path().into()), ..Kore::options(1) };
    let mut clone = Cluster::launch(options).unwrap();
    assert_eq!(block_in_place(|| clone.await_end(0)).and_then(|end| end.code()), Some(1));
    assert!(log(&clone, 0).contains("another copy of this node"), "{}", log(&clone, 0));

    kore.nodes.kill(1);
    kore.client.put(key("needs the original"), "stored").await.unwrap();
}

/// As from the image of a machine on which a node had started, and waited for its seeds.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copies_of_an_empty_directory_become_nodes_of_their_own() {
    let mut nodes = Cluster::prepare(Kore::options(3)).unwrap();
    nodes.restart(0).unwrap();
    until("it waits", async || log(&nodes, 0).contains("is silent")).await;
    nodes.kill(0);
    let copy = |to: PathBuf| {
        let mut copy = std::process::Command::new("cp");
        assert!(copy.arg("-a").arg(nodes.data_dir(0)).arg(to).status().unwrap().success());
    };
    (1..3).for_each(|node| copy(nodes.data_dir(node)));
    (0..3).for_each(|node| nodes.restart(node).unwrap());
    nodes.init().unwrap();
    block_in_place(|| nodes.wait_ready()).unwrap();
    let client = Client::builder().timeout(TEST_TIMEOUT).connect(nodes.addresses()).await.unwrap();
    assert_eq!(client.describe().await.unwrap().nodes().count(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_sends_nothing_to_another_cluster_at_its_nodes_address() {
    let (ours, theirs) = (Kore::start(1).await, Cluster::start(Kore::options(1)).unwrap());
    let their_client = Client::builder().connect(theirs.addresses()).await.unwrap();
    their_client.create_table(TABLE).await.unwrap();
    let mut map = ClusterMap::clone(&ours.client.describe().await.unwrap());
    map.members.get_mut(&NodeId(1)).unwrap().address = theirs.address(0).into();

    let misled = Client::builder().timeout(Duration::from_millis(500)).with_map(Arc::new(map));
    assert!(misled.put(key("k"), "misdirected").await.is_err());
    assert!(misled.create_table("misdirected").await.is_err());
    assert!(misled.status().await.members[0].status.is_err());
    assert_eq!(their_client.get(key("k")).await.unwrap(), None);
    assert_eq!(their_client.tables().await.unwrap().len(), 1);
}

/// The seed stays where it is, as a name does. It is no voter, so it cannot change the map.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn voters_that_all_move_find_each_other_through_a_seed() {
    let mut kore = Kore::start(4).await;
    kore.client.put(key("k"), "kept").await.unwrap();
    kore.run("cluster voters 2,3,4").text();
    until("the control group has moved", async || {
        let map = kore.client.describe().await.unwrap();
        !map.control.is_held_by(NodeId(1))
    })
    .await;
    kore.settle().await;

    kore.nodes.kill_all();
    let seed = format!("--seeds={}", kore.nodes.address(0));
    kore.nodes.options_mut().flags.push(seed);
    (1..4).for_each(|node| kore.nodes.change_address(node).unwrap());
    (0..4).for_each(|node| kore.nodes.restart(node).unwrap());
    block_in_place(|| kore.nodes.wait_ready()).unwrap();
    kore.run("cluster status --wait 60s").text();
    assert!(kore.run(&format!("table get {TABLE} k")).text().contains("kept"));
}
