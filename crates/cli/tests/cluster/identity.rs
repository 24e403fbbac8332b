//! Volumes that are mounted late, files of another cluster, clones, and addresses that lead to the
//! wrong node.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use kore_client::Client;
use kore_control::ClusterMap;
use kore_local::{Cluster, Options};
use kore_model::{Batch, NodeId};
use tokio::task::block_in_place;

use crate::support::{Kore, STREAM, committed, key, until};

fn log(nodes: &Cluster, node: usize) -> String {
    fs::read_to_string(nodes.log_file(node)).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_cluster_is_not_founded_on_the_files_of_an_old_one() {
    let mut kore = Kore::start(1).await;
    let dir = kore.nodes.data_dir(0);
    let events = || fs::read_dir(dir.join("events")).unwrap().count();
    until("some events are in a file", async || {
        let batch = Batch::new().append(STREAM, kore.event_on(0, "e".repeat(100_000)));
        committed(kore.client.commit(batch).await);
        events() > 0
    })
    .await;
    kore.nodes.kill(0);
    let before = events();
    fs::remove_dir_all(dir.join("wal")).unwrap();
    for copy in ["identity", "identity.copy"] {
        fs::remove_file(dir.join(copy)).unwrap();
    }

    kore.nodes.restart(0).unwrap();
    let error = block_in_place(|| kore.nodes.wait_ready()).unwrap_err().to_string();
    assert!(error.contains("no identity file") && error.contains("Do not delete"), "{error}");
    assert_eq!(events(), before);
    kore.nodes.kill(0);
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_sends_nothing_to_another_cluster_at_its_nodes_address() {
    let (ours, theirs) = (Kore::start(1).await, Cluster::start(Kore::options(1)).unwrap());
    let their_client = Client::builder().connect(theirs.addresses()).await.unwrap();
    their_client.create_table(crate::support::TABLE).await.unwrap();
    let mut map = ClusterMap::clone(&ours.client.describe().await.unwrap());
    map.members.get_mut(&NodeId(1)).unwrap().address = theirs.address(0).into();

    let misled = Client::builder().timeout(Duration::from_millis(500)).with_map(Arc::new(map));
    assert!(misled.put(key("k"), "misdirected").await.is_err());
    assert!(misled.create_table("misdirected").await.is_err());
    assert!(misled.status().await.members[0].status.is_err());
    assert_eq!(their_client.get(key("k")).await.unwrap(), None);
    assert_eq!(their_client.tables().await.unwrap().len(), 1);
}
