//! Brokers and topics, as tools see them.

use std::time::{Duration, Instant};

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::create_topics_request::{CreatableTopic, CreatableTopicConfig};
use kafka_protocol::messages::delete_topics_request::DeleteTopicState;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::*;
use kore_local::Options;
use kore_model::RaftGroupId;

use super::wire::*;
use crate::support::{Kore, STREAM, until};

pub fn topic(name: &str, partitions: i32, (key, value): (&str, &str)) -> CreatableTopic {
    let config = CreatableTopicConfig::default().with_name(text(key)).with_value(Some(text(value)));
    let topic = CreatableTopic::default().with_name(text(name)).with_num_partitions(partitions);
    topic.with_replication_factor(-1).with_configs(vec![config])
}

pub fn about(names: &[&str]) -> MetadataRequest {
    let topic = |name| MetadataRequestTopic::default().with_name(Some(text(name)));
    MetadataRequest::default().with_topics(Some(names.iter().map(topic).collect()))
}

#[tokio::test]
async fn topics_with_more_partitions_than_there_are_raft_groups_all_have_leaders() {
    let mut kore = Kore::start_with(Options { raft_groups: Some(1), ..Kore::options(1) }).await;
    kore.settle().await;
    for name in ["a", "b"] {
        kore.client.create_stream(name, Some(1), Default::default()).await.unwrap();
    }
    let topics = Wire::to(&kore, 0).await.call(12, &about(&["a", "b"])).await.topics;
    assert_eq!(Vec::from_iter(topics.iter().map(|it| it.partitions[0].error_code)), [0, 0]);
}

#[tokio::test]
async fn a_follower_whose_link_to_the_leader_is_cut_still_names_it() {
    use kore_local::network;

    if !network::is_enclosed() {
        let name = "kafka::topics::a_follower_whose_link_to_the_leader_is_cut_still_names_it";
        return network::run_test_enclosed(name);
    }
    let hosts = network::build(3).unwrap();
    let mut kore = Kore::start_with(kore_local::Options { hosts, ..Kore::options(3) }).await;
    kore.settle().await;
    let mut wire = Wire::to(&kore, 1).await;
    let mut names_a_leader = async || {
        let topics = wire.call(12, &about(&[STREAM])).await.topics;
        topics[0].partitions.first().is_some_and(|it| it.leader_id.0 > 0)
    };
    until("the follower knows the topic", async || names_a_leader().await).await;
    network::cut(0, 1).and_then(|()| network::cut(1, 0)).unwrap();
    until("the follower names a leader that it cannot hear", async || {
        let is_leaderless = async || kore.replica(1, 0).await.leader.is_none();
        is_leaderless().await && names_a_leader().await && is_leaderless().await
    })
    .await;
}

#[tokio::test]
async fn every_node_names_the_true_leaders_even_of_partitions_that_it_lacks() {
    let flags = vec!["--kafka-auto-create=false".into()];
    let mut kore = Kore::start_with(Options { flags, ..Kore::options(5) }).await;
    kore.settle().await;
    let mut wire = Wire::to(&kore, 1).await;
    until("it knows every broker", async || wire.call(12, &about(&[])).await.brokers.len() == 5)
        .await;
    for version in wire.versions::<MetadataRequest>() {
        let answer = wire.call(version, &about(&[STREAM, "nothing", STREAM])).await;
        let brokers = answer.brokers.iter().map(|it| format!("{}:{}", it.host, it.port));
        assert_eq!(brokers.collect::<Vec<_>>(), kore.nodes.kafka_addresses());
        let [unknown, known] = &answer.topics[..] else { panic!("{answer:?}") };
        assert!(unknown.error_code != 0 && known.partitions.len() == 5);
    }
    let lacking = wire.produce(2, batch(&events([1]))).await;
    assert_eq!(lacking, Err(Code::NotLeaderOrFollower));

    kore.nodes.kill(2);
    until("it names the successor, and no longer lists the dead", async || {
        let leader = kore.client.status().await.leaders().remove(&RaftGroupId(2).into());
        let answer = wire.call(12, &about(&[STREAM])).await;
        let named = answer.topics[0].partitions[2].leader_id.0;
        leader.is_some_and(|leader| leader.0 as i32 == named) && answer.brokers.len() == 4
    })
    .await;
}

#[tokio::test]
async fn a_topic_is_a_stream_that_can_be_deleted_and_made_again_at_once() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    let (mut wire, mut other) = (Wire::to(&kore, 1).await, Wire::to(&kore, 2).await);
    let create = vec![topic("refunds", 2, ("retention.ms", "5000"))];
    let create = CreateTopicsRequest::default().with_topics(create);
    for version in wire.versions::<CreateTopicsRequest>() {
        for expected in [Ok(()), Err(Code::TopicAlreadyExists)] {
            assert_eq!(result(wire.call(version, &create).await.topics[0].error_code), expected);
        }
        let stream = kore.client.stream(&"refunds".into()).await.unwrap();
        assert_eq!((stream.partitions, stream.retention.age.as_secs()), (2, 5));

        let resource = DescribeConfigsResource::default().with_resource_type(2);
        let resource = resource.with_resource_name(text("refunds"));
        let describe = DescribeConfigsRequest::default().with_resources(vec![resource]);
        let configs = &other.call(version % 4 + 1, &describe).await.results[0].configs;
        assert!(
            configs.iter().any(|it| &*it.name == "retention.ms" && it.value == Some(text(5000)))
        );

        let mut delete = DeleteTopicsRequest::default().with_timeout_ms(60_000);
        let (id, version) =
            (wire.call(12, &about(&["refunds"])).await.topics[0].topic_id, version - 1);
        match version {
            6 => delete.topics.push(DeleteTopicState::default().with_topic_id(id)),
            _ => delete.topic_names.push(text("refunds")),
        }
        assert_eq!(wire.call(version, &delete).await.responses[0].error_code, 0);
        assert_ne!(other.call(version, &delete).await.responses[0].error_code, 0);
    }
}

#[tokio::test]
async fn a_topic_that_a_stream_cannot_be_is_refused() {
    let kore = Kore::start(1).await;
    let usual = ("cleanup.policy", "delete");
    let (topics, codes): (_, Vec<_>) = [
        (topic("a b", 1, usual), Code::InvalidTopicException),
        (topic("wide", 6, usual), Code::InvalidPartitions),
        (topic("safe", 1, usual).with_replication_factor(3), Code::InvalidReplicationFactor),
        (topic("table", 1, ("cleanup.policy", "archive")), Code::InvalidConfig),
    ]
    .into_iter()
    .unzip();
    let mut wire = Wire::to(&kore, 0).await;
    let answer = wire.call(7, &CreateTopicsRequest::default().with_topics(topics)).await;
    assert!(answer.topics.iter().map(|it| it.error_code).eq(codes.iter().map(Code::code)));

    let twice = CreateTopicsRequest::default().with_topics(vec![topic("twice", 1, usual); 2]);
    let answers = wire.call(7, &twice).await.topics;
    assert!(answers.iter().map(|it| result(it.error_code)).eq([Err(Code::InvalidRequest)]));

    let trial = CreateTopicsRequest::default().with_topics(vec![topic("trial", -1, usual)]);
    assert_eq!(wire.call(7, &trial.with_validate_only(true)).await.topics[0].error_code, 0);
    assert_eq!(kore.client.streams().await.unwrap().len(), 1);
}

#[tokio::test]
async fn a_setting_is_accepted_only_if_kore_does_as_much_as_it_asks() {
    let kore = Kore::start(3).await;
    let mut wire = Wire::to(&kore, 0).await;
    for (name, accepted, refused) in [
        ("min.insync.replicas", &["1", "2"][..], &["3", "0", "many"][..]),
        ("max.message.bytes", &["0", "1000", "10485760"], &["-1", "2147483648"]),
        ("compression.type", &["producer", "uncompressed", "zstd"], &["brotli"]),
        ("compression.zstd.level", &["-5", "22"], &["23"]),
        ("remote.storage.enable", &["true", "False"], &["yes"]),
        ("message.timestamp.type", &["CreateTime", "LogAppendTime"], &["Never"]),
        ("retention.bytes", &["-2"], &["1.5"]),
        ("retention.hours", &[], &["1"]),
        ("unclean.leader.election.enable", &["false"], &["true"]),
        ("flush.ms", &["0", "1000"], &["soon"]),
        ("segment.bytes", &["52428800"], &["large"]),
    ] {
        let cases = accepted.iter().map(|value| (value, Ok(())));
        for (value, expected) in
            cases.chain(refused.iter().map(|it| (it, Err(Code::InvalidConfig))))
        {
            let trial = CreateTopicsRequest::default().with_validate_only(true);
            let answer = wire.call(7, &trial.with_topics(vec![topic("t", 1, (name, value))])).await;
            assert_eq!(result(answer.topics[0].error_code), expected, "{name}={value}");
        }
    }
}

/// Adds a second partition to the topic `grown` while node 2 is stopped.
async fn grown_without_a_node(stop: fn(&mut kore_local::Cluster, usize)) -> (Kore, Wire) {
    let mut kore = Kore::start(3).await;
    kore.run("stream create grown --partitions 1").text();
    kore.settle().await;
    let wire = Wire::to(&kore, 2).await;
    stop(&mut kore.nodes, 2);
    kore.run("stream alter grown --partitions 2").text();
    (kore, wire)
}

#[tokio::test]
async fn a_node_that_was_paused_describes_a_partition_that_was_added_meanwhile() {
    let (mut kore, mut wire) = grown_without_a_node(kore_local::Cluster::freeze).await;
    wire.send(12, &about(&["grown"])).await;
    let began = Instant::now();
    kore.nodes.thaw(2);
    let described = wire.receive::<MetadataRequest>(12).await;
    // After this long, the node does without the control group.
    let has_given_up = began.elapsed() >= Duration::from_millis(500);
    assert!(described.topics[0].partitions.len() == 2 || has_given_up, "{described:?}");
}

#[tokio::test]
async fn a_node_without_the_control_group_names_another_as_the_controller() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    let mut wire = Wire::to(&kore, 0).await;
    until("it knows all", async || wire.call(12, &about(&[])).await.brokers.len() == 3).await;
    [1, 2].into_iter().for_each(|node| kore.nodes.freeze(node));
    assert_ne!(wire.call(12, &about(&[])).await.controller_id.0, 1);
}

#[tokio::test]
#[should_panic(expected = "known issue 2313")]
async fn a_node_without_the_control_group_describes_no_topic_as_it_was() {
    use kore_local::network;

    if !network::is_enclosed() {
        let name = "kafka::topics::a_node_without_the_control_group_describes_no_topic_as_it_was";
        network::run_test_enclosed(name);
        // The enclosed run has this mark too, so it passes only if the bug shows.
        panic!("known issue 2313");
    }
    let hosts = network::build(3).unwrap();
    let mut kore = Kore::start_with(kore_local::Options { hosts, ..Kore::options(3) }).await;
    kore.run("stream create grown --partitions 1").text();
    kore.settle().await;
    let mut wire = Wire::to(&kore, 2).await;
    let mut partitions =
        async || wire.call(12, &about(&["grown"])).await.topics[0].partitions.len();
    until("it knows the topic", async || partitions().await == 1).await;
    network::isolate(2, 3).unwrap();
    kore.run("stream alter grown --partitions 2").text();
    assert_ne!(partitions().await, 1, "known issue 2313");
}

#[tokio::test]
async fn a_node_that_has_been_cut_off_since_it_started_describes_no_topic() {
    let (mut kore, _) = grown_without_a_node(|nodes, node| _ = nodes.stop(node)).await;
    [0, 1].into_iter().for_each(|node| kore.nodes.kill(node));
    kore.nodes.restart(2).unwrap();
    let address = kore.nodes.kafka_address(2);
    until("it listens", async || tokio::net::TcpStream::connect(&address).await.is_ok()).await;
    let mut wire = Wire::at(address).await;
    wire.send(12, &about(&["grown"])).await;
    assert!(tokio::io::AsyncReadExt::read_u8(&mut wire.socket).await.is_err(), "it answered");
}
