//! No request of Kafka's goes without a test of its right, and none that needs `admin` goes unaudited.

use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::*;

use super::admin::{delete_before, edit, grow};
use super::kip848::configure;
use super::security::SecureWire;
use super::topics::about;
use super::wire::text;
use crate::support::{Kore, STREAM};

fn replace_settings(topic: &str) -> AlterConfigsRequest {
    let resource = alter_configs_request::AlterConfigsResource::default().with_resource_type(2);
    AlterConfigsRequest::default().with_resources(vec![resource.with_resource_name(text(topic))])
}

#[tokio::test]
async fn each_request_that_a_node_offers_is_known_to_need_a_right_or_none() {
    use ApiKey::*;
    // These tell no more than the map, which every user may have.
    let open = [
        ApiVersions,
        SaslHandshake,
        SaslAuthenticate,
        DescribeCluster,
        FindCoordinator,
        DescribeAcls,
        ListPartitionReassignments,
    ];
    // `security.rs` has the refusal of each but the last.
    let refused = "Produce Fetch ListOffsets Metadata DescribeConfigs CreateTopics DeleteTopics \
        CreatePartitions IncrementalAlterConfigs DeleteRecords DescribeLogDirs JoinGroup SyncGroup \
        Heartbeat LeaveGroup OffsetCommit OffsetDelete OffsetFetch DescribeGroups DeleteGroups \
        ListGroups ConsumerGroupHeartbeat ConsumerGroupDescribe InitProducerId AddPartitionsToTxn \
        AddOffsetsToTxn TxnOffsetCommit EndTxn DescribeProducers DescribeTransactions \
        ListTransactions AlterConfigs";
    let kore = Kore::secured(1).await;
    let mut wire = SecureWire::log_in(&kore, &kore.create_user("app", "").await).await;
    for offered in wire.call(3, &ApiVersionsRequest::default()).await.api_keys {
        let key = ApiKey::try_from(offered.api_key).unwrap();
        let is_refused = refused.split_whitespace().any(|it| it == format!("{key:?}"));
        assert!(open.contains(&key) || is_refused, "no test has the right that {key:?} needs");
    }
    assert_eq!(wire.call(2, &replace_settings(STREAM)).await.responses[0].error_code, 29);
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
