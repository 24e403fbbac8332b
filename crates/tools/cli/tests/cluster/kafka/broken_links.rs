//! One broken link between two nodes hides no broker from Kafka's clients, and strands no consumer.

use kafka_protocol::messages::DescribeClusterRequest;
use kore_local::{Options, network};

use super::topics::about;
use super::wire::*;
use crate::support::{Kore, until};

async fn on_own_network() -> Kore {
    let hosts = network::build(3).unwrap();
    let own_flags = ["a", "b", "c"].map(|rack| vec![format!("--rack={rack}")]).into();
    let mut kore = Kore::start_with(Options { hosts, own_flags, ..Kore::options(3) }).await;
    kore.settle().await;
    kore
}

#[tokio::test]
async fn a_leader_that_the_control_group_cannot_hear_is_listed_as_a_broker() {
    if !network::is_enclosed() {
        let name = "a_leader_that_the_control_group_cannot_hear_is_listed_as_a_broker";
        return network::run_test_enclosed(&format!("kafka::broken_links::{name}"));
    }
    let kore = on_own_network().await;
    let map = kore.client.status().await.map;
    let control = &map.members[&map.likely_leader(kore_control::GroupId::Control).unwrap()];
    let control = kore.nodes.node_at(&control.address).unwrap();
    let (unheard, other) = ((control + 1) % 3, (control + 2) % 3);
    network::cut(control, unheard).and_then(|()| network::cut(unheard, control)).unwrap();
    let mut wire = Wire::to(&kore, other).await;
    until("a silent node is listed", async || {
        let status = kore.client.status().await;
        status.map.nodes().any(|(_, it)| it.silent_since.is_some())
            && wire.call(12, &about(&[])).await.brokers.len() == 3
            && wire.call(1, &DescribeClusterRequest::default()).await.brokers.len() == 3
    })
    .await;
}

/// Node 0 leads the control group, and hears both others throughout.
#[tokio::test]
async fn a_leader_sends_no_consumer_to_a_follower_that_it_cannot_reach() {
    if !network::is_enclosed() {
        let name = "a_leader_sends_no_consumer_to_a_follower_that_it_cannot_reach";
        return network::run_test_enclosed(&format!("kafka::broken_links::{name}"));
    }
    let kore = on_own_network().await;
    let (mut wire, from_c) = (Wire::to(&kore, 1).await, fetch(&[(1, 0)]).with_rack_id(text("c")));
    let from_c = from_c.with_max_wait_ms(100);
    until("it is sent there", async || wire.fetch(&from_c).await[0].preferred_read_replica.0 == 3)
        .await;
    network::cut(1, 2).and_then(|()| network::cut(2, 1)).unwrap();
    kore.client.append(crate::support::STREAM, kore.event_on(1, "paid")).await.unwrap();
    until("the leader serves it", async || records(&wire.fetch(&from_c).await[0]).len() == 1).await;
}
