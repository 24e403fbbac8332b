//! `kore cluster init`, the nodes that wait for it, and clusters of one node.

use std::ops::Range;
use std::time::Duration;

use kore_client::Client;
use kore_local::{Cluster, Options};
use kore_server::formats::Identity;
use kore_storage::RealDisk;

use crate::joining::join;
use crate::support::command::{Finished, command, finish};
use crate::support::{Kore, TEST_TIMEOUT, key, until};

const WAITS_FOR_INIT: &str = "run `kore cluster init`";

fn log(nodes: &Cluster, node: usize) -> String {
    std::fs::read_to_string(nodes.log_file(node)).unwrap()
}

/// Starts a node whose seeds are `seeds`, and does not wait until it has joined.
fn launch_beside(seeds: &Cluster) -> Cluster {
    let flags = vec![format!("--seeds={}", seeds.addresses().join(","))];
    Cluster::launch(Options { flags, ..Kore::options(1) }).unwrap()
}

/// Starts these nodes again, with empty directories and empty logs. No operator acts.
fn restart_empty(nodes: &mut Cluster, which: Range<usize>) {
    nodes.end_init();
    for node in which.clone() {
        nodes.kill(node);
        std::fs::remove_dir_all(nodes.data_dir(node)).unwrap();
        std::fs::remove_file(nodes.log_file(node)).unwrap();
    }
    which.for_each(|node| nodes.restart(node).unwrap());
}

/// Whether the first node founds or joins a cluster, before it has twice given this reason for waiting.
async fn goes_on(nodes: &Cluster, reason: &str) -> bool {
    let has_joined = || log(nodes, 0).contains("replayed the log");
    let has_decided = async || has_joined() || log(nodes, 0).matches(reason).count() >= 2;
    until("the first node has decided", has_decided).await;
    has_joined()
}

fn run(nodes: &Cluster, line: &str) -> Finished {
    finish(&mut command(&format!("{line} --servers {}", nodes.address(nodes.nodes() - 1))))
}

fn reboot(nodes: &mut Cluster) {
    nodes.forget_flush_records();
    nodes.restart(0).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn empty_nodes_say_that_they_wait_and_found_one_cluster_on_the_operators_order() {
    let (flags, secure) = (vec!["--join-only".into()], true);
    let mut nodes = Cluster::prepare(Options { flags, secure, ..Kore::options(3) }).unwrap();
    [0, 2].into_iter().for_each(|node| nodes.restart(node).unwrap());
    assert!(!goes_on(&nodes, "kore cluster init").await);
    let status = format!("cluster status --timeout 1s --ca {}", nodes.ca_file().display());
    let says_so = async || run(&nodes, &status).stderr.contains("waiting for `kore cluster init`");
    until("the status says so", says_so).await;
    run(&nodes, "cluster init --timeout 1s").failed(4, &["--certs", "Nothing was sent"]);
    let init = format!("cluster init --certs {}", nodes.node_certs_dir(0).display());
    let silent = format!("{} is silent", nodes.address(1));
    until("it says why not", async || run(&nodes, &init).stderr.contains(&silent)).await;

    // The order has lapsed when the last seed comes.
    tokio::time::sleep(Duration::from_secs(3)).await;
    nodes.restart(1).unwrap();
    assert!(!goes_on(&nodes, WAITS_FOR_INIT).await);
    let founded = run(&nodes, &format!("{init} --timeout 60s --json")).json();
    nodes.wait_ready().unwrap();
    let again = run(&nodes, &format!("{init} --timeout 60s --json")).json();
    assert_eq!((&again["cluster"], &again["existed"]), (&founded["cluster"], &true.into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn emptied_seeds_found_no_second_cluster_after_a_reboot() {
    for seeds in 1..=3 {
        let mut kore = Kore::start(seeds).await;
        kore.nodes.forget_flush_records();
        restart_empty(&mut kore.nodes, 0..seeds);
        assert!(!goes_on(&kore.nodes, WAITS_FOR_INIT).await, "{seeds} seeds founded a cluster");

        run(&kore.nodes, "cluster init --timeout 60s").text();
        assert_ne!(kore.stranger().await.map().cluster, kore.client.map().cluster);
    }
}

/// Its only seed is itself, so it learns of its cluster from the members that look for it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_emptied_seed_of_a_grown_cluster_obeys_no_init_and_can_be_replaced() {
    let flags = vec!["--single-node=false".into()];
    let mut kore = Kore::start_with(Options { flags, ..Kore::options(1) }).await;
    kore.client.put(key("k"), "kept").await.unwrap();
    let _others = [(); 2].map(|()| join(&kore.nodes));
    until("any node may stop", async || {
        kore.run("cluster status --json").stdout.contains(r#""can_stop_any_node":true"#)
    })
    .await;

    restart_empty(&mut kore.nodes, 0..1);
    assert!(!goes_on(&kore.nodes, "kore cluster replace 1").await);
    let init = run(&kore.nodes, "cluster init --timeout 60s --json").json();
    assert_eq!(init["cluster"], kore.client.map().cluster.to_string());
    run(&kore.nodes, &format!("cluster replace {} --timeout 60s", kore.nodes.address(0))).text();
    kore.nodes.wait_ready().unwrap();
    assert_eq!(kore.stranger().await.get(key("k")).await.unwrap().unwrap().value, "kept");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_single_node_serves_by_itself_after_a_reboot_and_takes_no_second() {
    let mut kore = Kore::start(1).await;
    kore.client.put(key("k"), "kept").await.unwrap();
    reboot(&mut kore.nodes);
    assert_eq!(kore.value(&key("k")).await.unwrap(), "kept");
    assert!(!goes_on(&launch_beside(&kore.nodes), "the cluster is a single node").await);

    kore.nodes.options_mut().flags.push("--single-node=false".into());
    kore.nodes.restart(0).unwrap();
    let refusal = kore.nodes.wait_ready().unwrap_err().to_string();
    assert!(refusal.contains("a single node for good"), "{refusal}");
    kore.nodes.kill(0);
}

/// Earlier releases did not record whether a cluster of one might grow.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_undeclared_cluster_of_one_waits_after_a_reboot_until_it_is_trusted_or_declared() {
    let flags = vec!["--single-node=false".into()];
    let mut kore = Kore::start_with(Options { flags, ..Kore::options(1) }).await;
    kore.client.put(key("k"), "kept").await.unwrap();
    kore.nodes.options_mut().flags.clear();
    reboot(&mut kore.nodes);
    let advises = async || kore.run("cluster status").stdout.contains("--single-node");
    until("the status says what to do", advises).await;
    let hasty = kore.client.with_timeout(Duration::from_secs(4));
    assert!(hasty.get(key("k")).await.is_err(), "a timer ended the wait");
    kore.run("cluster trust-disk --all --yes").text();
    assert_eq!(kore.value(&key("k")).await.unwrap(), "kept");

    for flags in [vec!["--single-node".into()], Vec::new()] {
        kore.nodes.options_mut().flags = flags;
        reboot(&mut kore.nodes);
        assert_eq!(kore.value(&key("k")).await.unwrap(), "kept");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_that_has_grown_cannot_be_declared_a_single_node() {
    let flags = vec!["--single-node=false".into()];
    let mut kore = Kore::start_with(Options { flags, ..Kore::options(1) }).await;
    let _second = join(&kore.nodes);
    kore.nodes.options_mut().flags = vec!["--single-node".into()];
    kore.nodes.restart(0).unwrap();
    let refusal = kore.nodes.wait_ready().unwrap_err().to_string();
    assert!(refusal.contains("this one has or expects 2"), "{refusal}");
    kore.nodes.kill(0);
    let identity = Identity::load(&RealDisk::open(kore.nodes.data_dir(0)).unwrap());
    assert!(!identity.unwrap().unwrap().membership.unwrap().is_single_node);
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
    kore.nodes.init().unwrap();
    kore.nodes.wait_ready().unwrap();
    let stranger = Client::builder().timeout(TEST_TIMEOUT).connect([kore.nodes.address(0)]).await;
    assert_ne!(stranger.unwrap().map().cluster, kore.client.map().cluster);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn seeds_that_know_their_clusters_id_found_no_other_while_their_volumes_are_late() {
    let mut kore = Kore::start(3).await;
    let (id, nodes) = (kore.client.map().cluster, &mut kore.nodes);
    nodes.kill_all();
    nodes.options_mut().flags.push(format!("--cluster-id={:x}", !id.0));
    nodes.restart(0).unwrap();
    until("the node refuses its disk", async || {
        log(nodes, 0).contains(&format!("belong to cluster {id}"))
    })
    .await;

    *nodes.options_mut().flags.last_mut().unwrap() = format!("--cluster-id={id}");
    restart_empty(nodes, 0..3);
    assert!(!goes_on(nodes, "so it founds none").await);
    assert_ne!(run(nodes, "cluster init --timeout 3s").code, 0);
    assert!(!log(nodes, 0).contains("replayed the log"));
}
