//! Nodes that come late, to clusters of more nodes than a partition has replicas.

use kore_client::Client;
use kore_local::{Cluster, Options};
use kore_model::{Batch, Response};
use kore_wire::{CallResponse, pb};

use crate::support::command::{command, finish};
use crate::support::load::Load;
use crate::support::{Kore, TABLE, TEST_TIMEOUT, key, until};

/// One more node, which is not among the seeds.
pub fn join(seeds: &Cluster) -> Cluster {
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
    let options = Some(kore_wire::CallOptions::new(TEST_TIMEOUT).into());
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_with_two_seeds_grows_and_restarts_with_the_same_command_lines() {
    let mut kore = Kore::start(2).await;
    let _others = [(); 2].map(|()| join(&kore.nodes));
    kore.nodes.restart(0).unwrap();
    kore.nodes.wait_ready().unwrap();
    assert!(kore.run("cluster status --wait 60s").text().contains("4 nodes"));
}
