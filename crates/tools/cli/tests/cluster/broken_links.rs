//! Links between nodes that fail while all the nodes run, and clients reach them all.

use kore_client::{Connector, NodeId};
use kore_local::{Options, network};
use kore_model::Batch;
use kore_wire::pb;
use tonic::transport::Endpoint;

use crate::support::{Kore, TEST_TIMEOUT, until};

/// Returns `None` once it has run the test in a network of its own.
async fn in_own_network(test: &str, secure: bool) -> Option<Kore> {
    if !network::is_enclosed() {
        network::run_test_enclosed(&format!("broken_links::{test}"));
        return None;
    }
    let hosts = network::build(3).unwrap();
    let mut kore = Kore::start_with(Options { hosts, secure, ..Kore::options(3) }).await;
    kore.settle().await;
    Some(kore)
}

/// Node 0 leads the control group and partition 0, and node 2 leads partition 2.
fn cut_link() {
    network::cut(0, 2).and_then(|()| network::cut(2, 0)).unwrap();
}

/// Sends a put for each partition to the node, as a client does that leaves the routing to it.
async fn put_everywhere(kore: &Kore, client: &kore_client::ClientBuilder, node: usize) {
    let endpoint = Endpoint::from_shared(format!("http://{}", kore.nodes.address(node))).unwrap();
    for partition in 0..Kore::PARTITIONS {
        let batch = Batch::new().put(kore.key_on(partition, "order"), "paid");
        until(&format!("node {node} has had partition {partition} commit"), async || {
            commits(client.grpc(&endpoint), batch.clone()).await
        })
        .await;
    }
}

async fn commits(mut grpc: kore_client::Grpc, batch: Batch) -> bool {
    grpc.batch(pb::BatchRequest { batch: Some(batch.into()), options: None }).await.is_ok()
}

#[tokio::test]
async fn a_node_forwards_to_a_leader_beyond_a_cut_link() {
    let test = "a_node_forwards_to_a_leader_beyond_a_cut_link";
    let Some(kore) = in_own_network(test, false).await else { return };
    put_everywhere(&kore, &kore.client.to_builder(), 2).await;
    cut_link();
    for node in [0, 2] {
        put_everywhere(&kore, &kore.client.to_builder(), node).await;
    }
}

/// A node that starts lets no user in until the control group's leader has confirmed its map.
#[tokio::test]
async fn a_secured_node_serves_its_users_beyond_a_cut_link() {
    let test = "a_secured_node_serves_its_users_beyond_a_cut_link";
    let Some(kore) = in_own_network(test, true).await else { return };
    let token = kore.create_user("shop", "read,write:table:*").await;
    let tls = Connector::trusting(kore.nodes.ca_file()).unwrap();
    let user = kore_client::Client::builder().timeout(TEST_TIMEOUT).tls(tls).token(token);
    cut_link();
    // By now the node would have stopped trusting a map that it could not confirm.
    tokio::time::sleep(std::time::Duration::from_secs(16)).await;
    put_everywhere(&kore, &user, 2).await;
}

#[tokio::test]
async fn the_status_reports_a_node_that_accepts_no_new_connection_from_its_peers() {
    let test = "the_status_reports_a_node_that_accepts_no_new_connection_from_its_peers";
    let Some(kore) = in_own_network(test, false).await else { return };
    let status = || kore.run("cluster status --json").status();
    until("it is healthy", async || status()["healthy"] == true).await;
    (0..2).try_for_each(|peer| network::block_new_connections(peer, 2)).unwrap();
    until("it reports the node", async || status()["problems"][0]["kind"] == "cut_off").await;
    let peers = kore.client.node_status(kore.nodes.address(0)).await.unwrap().silent_peers;
    assert!(peers.iter().all(|&it| it == NodeId(3)), "{peers:?}");
    network::heal(2).unwrap();
    until("it is healthy again", async || status()["healthy"] == true).await;
}
