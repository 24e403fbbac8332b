//! No request of Kafka's that needs `admin` goes unaudited.

use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::*;

use super::admin::{delete_before, edit, grow};
use super::kip848::configure;
use super::security::SecureWire;
use super::topics::about;
use super::wire::text;
use crate::support::{Kore, STREAM};

pub fn replace_settings(topic: &str) -> AlterConfigsRequest {
    let resource = alter_configs_request::AlterConfigsResource::default().with_resource_type(2);
    AlterConfigsRequest::default().with_resources(vec![resource.with_resource_name(text(topic))])
}

#[tokio::test]
async fn every_request_that_needs_admin_is_audited_with_its_outcome() {
    let kore = Kore::secured(1).await;
    kore.client.append(STREAM, kore.event_on(0, "old")).await.unwrap();
    let token = kore.create_user("ops", "admin:stream:* admin:group:*").await;
    let mut wire = SecureWire::log_in(&kore, &token).await;
    let new = CreatableTopic::default().with_name(text("new")).with_num_partitions(1);
    wire.call(7, &CreateTopicsRequest::default().with_topics(vec![new.with_replication_factor(1)]))
        .await;
    wire.call(12, &about(&["used"])).await;
    wire.call(3, &grow("new", 2)).await;
    wire.call(1, &edit("new", &[(0, "retention.ms", "60000")])).await;
    wire.call(2, &replace_settings("new")).await;
    wire.call(2, &delete_before(1)).await;
    wire.call(5, &DeleteTopicsRequest::default().with_topic_names(vec![text("new")])).await;
    wire.call(1, &configure("ledger", &[("consumer.session.timeout.ms", "9000")])).await;
    wire.call(2, &DeleteGroupsRequest::default().with_groups_names(vec![text("ledger")])).await;

    let mut log = kore.audit("admin.log");
    log.retain(|it| it["user"] == "ops" && it["outcome"] != "begun" && it["outcome"] != "allowed");
    let mut actions = log.iter().map(|it| it["action"].as_str().unwrap());
    for action in [
        "create stream new",
        "create stream used",
        "alter stream new",
        "alter stream new",
        "alter stream new",
        "delete payments/0",
        "drop stream new",
        "alter group ledger",
        "delete group ledger",
    ] {
        assert!(actions.any(|it| it.starts_with(action)), "{action}: {log:#?}");
    }
}
