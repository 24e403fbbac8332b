//! Admin requests with a mistake, or with two, get the error that Kafka 4.4 gives them.

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::offset_delete_request::*;
use kafka_protocol::messages::*;

use super::admin::{edit, grow};
use super::topics::{about, topic};
use super::transactions::{GROUP, Member};
use super::wire::*;
use crate::support::{Kore, STREAM};

#[tokio::test]
async fn a_new_topic_with_two_mistakes_is_refused_for_the_one_that_kafka_finds_first() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    let (sound, unknown) = (("retention.ms", "1"), ("nope", "1"));
    for (name, partitions, factor, setting, expected) in [
        (STREAM, 0, 9, unknown, Code::TopicAlreadyExists),
        ("new", 0, 0, unknown, Code::InvalidConfig),
        ("new", 0, 0, sound, Code::InvalidReplicationFactor),
        ("new", 0, 9, sound, Code::InvalidPartitions),
        ("new", 1, 9, sound, Code::InvalidReplicationFactor),
    ] {
        let topics = vec![topic(name, partitions, setting).with_replication_factor(factor)];
        let created = wire.call(7, &CreateTopicsRequest::default().with_topics(topics)).await;
        assert_eq!(result(created.topics[0].error_code), Err(expected));
    }
}

#[tokio::test]
async fn a_request_that_names_a_topic_twice_or_wrongly_changes_nothing() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    let before = kore.client.latest_map().await.unwrap().catalog.streams[STREAM];
    let delete = DeleteTopicsRequest::default().with_topic_names(vec![text(STREAM); 2]);
    let (mut alter, mut add) = (edit(STREAM, &[(0, "retention.ms", "1")]), grow("missing", 2));
    alter.resources.extend(alter.resources.clone());
    add.topics.extend(add.topics.clone());
    let twice = [
        wire.call(5, &delete).await.responses[0].error_code,
        wire.call(1, &alter).await.responses[0].error_code,
        wire.call(3, &add).await.results[0].error_code,
    ];
    assert_eq!(twice.map(result), [Err(Code::InvalidRequest); 3]);
    let wrongly = [
        wire.call(1, &edit("a b", &[])).await.responses[0].error_code,
        wire.call(12, &about(&["a b"]).with_allow_auto_topic_creation(false)).await.topics[0]
            .error_code,
    ];
    assert_eq!(wrongly.map(result), [Err(Code::InvalidTopicException); 2]);
    assert_eq!(kore.client.latest_map().await.unwrap().catalog.streams[STREAM], before);
}

#[tokio::test]
async fn no_offset_of_a_topic_is_deleted_while_a_member_reads_any_of_its_partitions() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    Member::default().join(&mut wire, &[1]).await;
    let topic = OffsetDeleteRequestTopic::default().with_name(text(STREAM));
    let topics = vec![topic.with_partitions(vec![OffsetDeleteRequestPartition::default()])];
    let delete = OffsetDeleteRequest::default().with_group_id(text(GROUP)).with_topics(topics);
    let code = wire.call(0, &delete).await.topics[0].partitions[0].error_code;
    assert_eq!(result(code), Err(Code::GroupSubscribedToTopic));
}
