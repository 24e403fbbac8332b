//! A restored cluster is as closed as its original was at the cut.

use kore_client::Client;
use kore_control::NodeState;
use kore_local::Cluster;
use kore_model::NodeId;
use kore_tls::NodeCertificates;

use super::stored_data::{assert_needs_insecure, with_a_card};
use crate::backup::{name, restore, start};
use crate::backup_follow::Store;
use crate::support::command::{command, finish};
use crate::support::{Kore, until};

#[tokio::test]
async fn a_point_from_after_its_cluster_was_secured_is_not_served_without_security() {
    let (mut kore, store) = (with_a_card(false).await, Store::new());
    let follower = store.follow(&kore, "");
    store.next_point().await;
    kore.nodes.stop(0).unwrap();
    drop(follower);
    kore.nodes.options_mut().secure = true;
    start(&mut kore.nodes);
    let follower = store.follow(&kore, "");
    store.next_point().await;
    drop(follower);

    let mut cluster = Cluster::prepare(Kore::options(1)).unwrap();
    let advice = finish(&mut command(&restore(store.location(), "--at latest", &cluster))).stderr;
    assert!(advice.contains("--certs CERTS"), "{advice}");
    assert_needs_insecure(&mut cluster).await;
}

#[tokio::test]
async fn a_removed_nodes_key_has_no_rights_in_a_restored_cluster() {
    let (mut kore, store) = (Kore::secured(4).await, Store::new());
    let [member, removed] =
        [0, 3].map(|it| NodeCertificates::load(&kore.nodes.node_certs_dir(it)).unwrap());
    kore.client.set_node_state(NodeId(4), NodeState::Removing).await.unwrap();
    kore.nodes.await_end(3).unwrap();
    let created = kore.run(&format!("backup create {} --json", store.location())).json();

    let mut cluster = Cluster::prepare(Kore::options(1)).unwrap();
    finish(&mut command(&restore(store.location(), name(&created), &cluster))).text();
    cluster.options_mut().flags.push(format!("--certs={}", kore.nodes.node_certs_dir(0).display()));
    cluster.restart(0).unwrap();
    let is_served = async |node: &NodeCertificates| {
        Client::builder().tls(node.connector()).connect(cluster.addresses()).await.is_ok()
    };
    until("a member's key is let in", async || is_served(&member).await).await;
    assert!(!is_served(&removed).await);
}
