//! Topics that are made on first use, altered, grown, trimmed and compacted, and what consoles ask.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::create_partitions_request::CreatePartitionsTopic;
use kafka_protocol::messages::delete_records_request::{
    DeleteRecordsPartition, DeleteRecordsTopic,
};
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::describe_configs_response::DescribeConfigsResourceResult;
use kafka_protocol::messages::incremental_alter_configs_request::{
    AlterConfigsResource, AlterableConfig,
};
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestGroup;
use kafka_protocol::messages::*;
use kore_client::{Fetch, Start};
use kore_control::StreamChange;
use kore_local::Options;
use kore_model::group::StreamPartitionRef;
use kore_model::{Batch, Event, Offset, Retention, StreamPartition};
use kore_model::{NotAttempted, Outcome};

use super::topics::about;
use super::wire::*;
use crate::support::{Kore, STREAM, soon, until};

const SET: i8 = 0;
const DELETE: i8 = 1;
const APPEND: i8 = 2;

pub fn edit(topic: &str, edits: &[(i8, &str, &str)]) -> IncrementalAlterConfigsRequest {
    let config = |&(operation, name, value): &(i8, &str, &str)| {
        let config = AlterableConfig::default().with_config_operation(operation);
        config.with_name(text(name)).with_value(Some(text(value)))
    };
    let resource =
        AlterConfigsResource::default().with_resource_type(2).with_resource_name(text(topic));
    let resource = resource.with_configs(edits.iter().map(config).collect());
    IncrementalAlterConfigsRequest::default().with_resources(vec![resource])
}

pub fn grow(topic: &str, count: i32) -> CreatePartitionsRequest {
    let topic = CreatePartitionsTopic::default().with_name(text(topic)).with_count(count);
    CreatePartitionsRequest::default().with_topics(vec![topic.with_assignments(None)])
}

pub fn delete_before(offset: i64) -> DeleteRecordsRequest {
    let partitions = vec![DeleteRecordsPartition::default().with_offset(offset)];
    let topic = DeleteRecordsTopic::default().with_name(text(STREAM)).with_partitions(partitions);
    DeleteRecordsRequest::default().with_topics(vec![topic])
}

impl Wire {
    async fn alter(&mut self, edits: &[(i8, &str, &str)]) -> Result<(), Code> {
        result(self.call(1, &edit(STREAM, edits)).await.responses[0].error_code)
    }

    async fn describe(&mut self, kind: i8, name: &str) -> Vec<DescribeConfigsResourceResult> {
        let resource = DescribeConfigsResource::default().with_resource_type(kind);
        let resource = resource.with_resource_name(text(name)).with_configuration_keys(None);
        let request = DescribeConfigsRequest::default().with_resources(vec![resource]);
        self.call(4, &request).await.results.remove(0).configs
    }

    /// The settings of a resource that are not defaults.
    async fn settings(&mut self, kind: i8, name: &str) -> Vec<String> {
        let configs = self.describe(kind, name).await;
        let set = configs.into_iter().filter(|it| it.config_source != 5);
        set.map(|it| format!("{}={}", it.name, it.value.unwrap())).collect()
    }

    async fn delete_before(&mut self, offset: i64) -> Result<i64, Code> {
        let answer = &self.call(2, &delete_before(offset)).await.topics[0].partitions[0];
        result(answer.error_code).map(|()| answer.low_watermark)
    }

    /// The offsets that this broker's replica of partition 0 has, from `from` to its end.
    async fn offsets(&mut self, mut from: i64) -> Result<Vec<i64>, Code> {
        let mut offsets = Vec::new();
        loop {
            let data = self.fetch(&fetch(&[(0, from)]).with_max_wait_ms(0)).await.remove(0);
            result(data.error_code)?;
            let new = records(&data).into_iter().map(|it| it.offset).filter(|&it| it >= from);
            offsets.extend(new);
            match offsets.last().filter(|&&last| last >= from) {
                Some(last) => from = last + 1,
                None => return Ok(offsets),
            }
        }
    }
}

async fn with_flag(nodes: usize, flag: &str) -> Kore {
    let mut kore =
        Kore::start_with(Options { flags: vec![flag.into()], ..Kore::options(nodes) }).await;
    kore.settle().await;
    kore
}

#[tokio::test]
async fn a_topic_is_made_on_first_use_unless_the_client_says_not_to() {
    let kore = with_flag(3, "--kafka-default-partitions=2").await;
    let first_use = async |node| {
        let answer = Wire::to(&kore, node).await.call(12, &about(&["new", "a b"])).await;
        answer
            .topics
            .iter()
            .map(|it| (result(it.error_code), it.partitions.len()))
            .collect::<Vec<_>>()
    };
    for answer in join_all((0..3).map(first_use)).await {
        assert_eq!(answer, [(Err(Code::InvalidTopicException), 0), (Ok(()), 2)]);
    }
    let only_asks = about(&["other"]).with_allow_auto_topic_creation(false);
    let answer = Wire::to(&kore, 0).await.call(12, &only_asks).await;
    assert_eq!(result(answer.topics[0].error_code), Err(Code::UnknownTopicOrPartition));
    assert_eq!(kore.client.streams().await.unwrap().len(), 2);
}

#[tokio::test]
async fn settings_change_on_a_live_topic_and_concurrent_edits_all_count() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    let edits = [("retention.ms", "-1"), ("max.message.bytes", "200"), ("segment.bytes", "9999")];
    let set = async |(node, (name, value))| {
        Wire::to(&kore, node).await.alter(&[(SET, name, value)]).await
    };
    assert_eq!(join_all(edits.into_iter().enumerate().map(set)).await, [Ok(()); 3]);
    let mut wire = Wire::to(&kore, 0).await;
    let all = ["max.message.bytes=200", "retention.ms=-1", "segment.bytes=9999"];
    assert_eq!(wire.settings(2, STREAM).await, all);
    assert_eq!(kore.client.stream(&STREAM.into()).await.unwrap().retention, Retention::FOR_EVER);
    assert_eq!(wire.produce(0, batch(&events(0..30))).await, Err(Code::MessageTooLarge));
    assert_eq!(wire.produce(0, batch(&events(0..3))).await, Ok(0));

    let half_bad = [(DELETE, "max.message.bytes", ""), (APPEND, "retention.ms", "1")];
    assert_eq!(wire.alter(&half_bad).await, Err(Code::InvalidConfig));
    assert_eq!(wire.settings(2, STREAM).await, all);

    let retention = Some(Retention { age: Duration::from_millis(50), ..Retention::default() });
    kore.client
        .alter_stream(STREAM, StreamChange { retention, ..Default::default() })
        .await
        .unwrap();
    assert_eq!(wire.settings(2, STREAM).await[1], "retention.ms=50");
    until("the events have gone", async || wire.offsets(0).await == Err(Code::OffsetOutOfRange))
        .await;

    let resource = alter_configs_request::AlterConfigsResource::default().with_resource_type(2);
    let resources = vec![resource.with_resource_name(text(STREAM))];
    wire.call(2, &AlterConfigsRequest::default().with_resources(resources)).await;
    assert_eq!(wire.settings(2, STREAM).await, [""; 0]);
}

#[tokio::test]
async fn a_native_change_of_retention_keeps_the_settings_for_a_later_compaction() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    assert_eq!(wire.alter(&[(SET, "min.compaction.lag.ms", "5000")]).await, Ok(()));
    kore.run(&format!("stream alter {STREAM} --retention 1h")).text();
    let expected = ["min.compaction.lag.ms=5000", "retention.ms=3600000"];
    assert_eq!(wire.settings(2, STREAM).await, expected);
}

/// MirrorMaker sends such requests.
#[tokio::test]
async fn an_edit_may_delete_any_setting_and_a_copy_may_name_them_all() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    let edits = [
        (DELETE, "remote.storage.enable", ""),
        (DELETE, "of.a.later.kafka", ""),
        (SET, "retention.ms", "5000"),
    ];
    assert_eq!(wire.alter(&edits).await, Ok(()));
    assert_eq!(wire.settings(2, STREAM).await, ["retention.ms=5000"]);

    let all = wire.describe(2, STREAM).await;
    let edits = Vec::from_iter(all.iter().map(|it| (SET, &*it.name, it.value.as_deref().unwrap())));
    assert_eq!(wire.alter(&edits).await, Ok(()));
    assert_eq!(wire.describe(2, STREAM).await, all);
}

#[tokio::test]
async fn a_topics_limits_on_timestamps_and_sizes_refuse_new_records_but_no_retry() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let hours_ahead = |hours: i64| {
        let created = Some(kore_model::Timestamp(now.saturating_add_signed(hours * 3_600_000)));
        [Event { created, value: Some("paid".into()), ..Event::default() }]
    };
    let old = stamped(7, 0, 0, &hours_ahead(-5));
    until("it is stored", async || wire.produce(0, old.clone()).await == Ok(0)).await;
    let bounds = [
        (SET, "message.timestamp.after.max.ms", "3600000"),
        (SET, "message.timestamp.difference.max.ms", "10800000"),
    ];
    assert_eq!(wire.alter(&bounds).await, Ok(()));
    for (hours, answer) in
        [(2, Err(Code::InvalidTimestamp)), (-4, Err(Code::InvalidTimestamp)), (-2, Ok(1))]
    {
        assert_eq!(wire.produce(0, batch(&hours_ahead(hours))).await, answer, "{hours}");
    }
    assert_eq!(wire.produce(0, old).await, Ok(0));
    assert_eq!(wire.alter(&[(SET, "max.decompressed.message.bytes", "3")]).await, Ok(()));
    assert_eq!(wire.produce(0, zstd(batch(&hours_ahead(0)))).await, Err(Code::InvalidRecord));
}

#[tokio::test]
async fn clients_and_groups_that_knew_a_topic_follow_it_to_its_new_partitions() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    kore.client.create_stream("grows", Some(1), Retention::default()).await.unwrap();
    let (stale, mut wire) = (kore.stranger().await, Wire::to(&kore, 1).await);
    let mut consumer = kore.client.consumer("readers", "grows").join().await.unwrap();
    for (count, expected) in
        [(6, Err(Code::InvalidPartitions)), (5, Ok(())), (5, Err(Code::InvalidPartitions))]
    {
        assert_eq!(
            result(wire.call(3, &grow("grows", count)).await.results[0].error_code),
            expected
        );
    }
    let mut partitions = Vec::new();
    for key in 0..20 {
        let batch = Batch::new().append("grows", Event::new(key.to_string(), ""));
        partitions.push(stale.commit(batch).await.unwrap().events[0].partition);
    }
    assert!(partitions.contains(&StreamPartition(4)));
    let mut left = partitions.len();
    while left > 0 {
        left -= soon(consumer.poll()).await.unwrap().len();
    }
}

#[tokio::test]
async fn deleted_records_stay_deleted_through_a_restart_and_on_a_new_disk() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    let mut wire = Wire::to(&kore, 0).await;
    assert_eq!(wire.produce(0, batch(&events(0..10))).await, Ok(0));
    assert_eq!(wire.delete_before(11).await, Err(Code::OffsetOutOfRange));
    assert_eq!([wire.delete_before(7).await, wire.delete_before(3).await], [Ok(7); 2]);

    kore.nodes.kill_all();
    (0..3).for_each(|node| kore.nodes.restart(node).unwrap());
    kore.settle().await;
    kore.nodes.kill(0);
    kore.nodes.wipe(0).unwrap();
    kore.nodes.restart(0).unwrap();
    kore.nodes.wait_ready().unwrap();
    for node in 0..3 {
        let mut wire = Wire::to(&kore, node).await;
        until("the replica has the rest, and only that", async || {
            wire.offsets(7).await == Ok(vec![7, 8, 9])
                && wire.offsets(6).await == Err(Code::OffsetOutOfRange)
        })
        .await;
    }
    let oldest = kore.client.fetch(Fetch::new(STREAM, StreamPartition(0), Start::OLDEST)).await;
    assert_eq!(oldest.unwrap().first, Offset(7));
}

/// The runbook for a lost majority closes a gap in this way.
#[tokio::test]
async fn a_compacted_topic_lets_records_be_deleted_while_its_retention_is_finite() {
    let mut kore = Kore::start(1).await;
    kore.settle().await;
    let mut wire = Wire::to(&kore, 0).await;
    let sent = ["a", "b", "c"].map(|key| Event::new(key, "value"));
    assert_eq!(wire.produce(0, batch(&sent)).await, Ok(0));
    assert_eq!(wire.alter(&[(SET, "cleanup.policy", "compact")]).await, Ok(()));
    assert_eq!(wire.delete_before(2).await, Err(Code::PolicyViolation));

    for (retention, answer) in [("50y", Ok(2)), ("forever", Err(Code::PolicyViolation))] {
        kore.run(&format!("stream alter {STREAM} --retention {retention}")).text();
        until("the broker goes by it", async || wire.delete_before(2).await == answer).await;
    }
    assert_eq!(wire.offsets(2).await, Ok(vec![2]));
}

#[tokio::test]
async fn records_may_be_deleted_if_the_policy_has_delete_though_they_never_expire() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    assert_eq!(wire.produce(0, batch(&[Event::new("key", "value")])).await, Ok(0));
    let both = [(SET, "cleanup.policy", "compact,delete"), (SET, "retention.ms", "-1")];
    assert_eq!(wire.alter(&both).await, Ok(()));
    assert_eq!(wire.delete_before(1).await, Ok(1));
}

#[tokio::test]
async fn with_log_append_time_a_record_has_the_time_of_its_commit() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    let settings = [
        (SET, "message.timestamp.type", "LogAppendTime"),
        (SET, "message.timestamp.before.max.ms", "1"),
    ];
    assert_eq!(wire.alter(&settings).await, Ok(()));
    // The larger would otherwise be stored as it came.
    for (offset, bytes) in [(0, 1), (1, 100_000)] {
        let old =
            Event { created: Some(kore_model::Timestamp(5)), ..Event::new("k", vec![0; bytes]) };
        assert_eq!(wire.produce(0, batch(&[old])).await, Ok(offset));
    }
    let fetch =
        kore_client::Fetch::new(STREAM, kore_model::StreamPartition(0), kore_client::Start::OLDEST);
    let page = kore.client.fetch(fetch).await.unwrap();
    assert_eq!(Vec::from_iter(page.records().map(|it| it.unwrap().event.created)), [None; 2]);
}

#[tokio::test]
async fn a_record_of_megabytes_is_taken_if_it_fits_the_topics_limit_when_compressed() {
    let kore = Kore::start(3).await;
    let mut wire = Wire::to(&kore, 0).await;
    assert_eq!(wire.alter(&[(SET, "max.message.bytes", "2097152")]).await, Ok(()));
    let large = [Event::new("", vec![b'x'; kore_model::limits::EVENT_BYTES])];
    assert_eq!(wire.produce(0, batch(&large)).await, Err(Code::MessageTooLarge));
    assert_eq!(wire.produce(0, zstd(stamped(7, 0, 0, &large))).await, Ok(0));
    assert_eq!(wire.offsets(0).await, Ok(vec![0]));
    assert_eq!(kore.values(0).await.concat().len(), kore_model::limits::EVENT_BYTES);
}

#[tokio::test]
async fn a_compacted_topic_keeps_the_latest_record_of_each_key_at_its_offset() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    let mut wire = Wire::to(&kore, 0).await;
    let put = |key: &'static str| Event::new(key, "value");
    let sent =
        [put("a"), put("b"), put("c"), put("a"), Event { value: None, ..put("b") }, put("a")];
    assert_eq!(wire.produce(0, batch(&sent)).await, Ok(0));
    let compact = [
        (SET, "cleanup.policy", "compact"),
        (SET, "segment.ms", "1"),
        (SET, "delete.retention.ms", "1"),
    ];
    assert_eq!(wire.alter(&compact).await, Ok(()));
    assert_eq!(wire.produce(0, batch(&[Event::default()])).await, Err(Code::InvalidRecord));
    assert_eq!(wire.delete_before(1).await, Err(Code::PolicyViolation));
    for node in 0..3 {
        let mut wire = Wire::to(&kore, node).await;
        until("the replica has compacted", async || wire.offsets(0).await == Ok(vec![2, 5])).await;
    }
    let page =
        kore.client.fetch(Fetch::new(STREAM, StreamPartition(0), Start::Offset(Offset(3)))).await;
    assert!(page.unwrap().records().map(|record| record.unwrap().offset).eq([Offset(5)]));
    assert_eq!(wire.produce(0, batch(&[put("d")])).await, Ok(6));
}

/// KafkaJS does not advance past a response that has no records.
#[tokio::test]
async fn a_fetch_reads_on_past_a_segment_whose_last_records_are_gone() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    let put = |key: &'static str| Event::new(key, "value");
    let tombstones = ["b", "c"].map(|key| Event { value: None, ..put(key) });
    for sent in [&[put("a")][..], &[put("b")], &tombstones] {
        wire.produce(0, batch(sent)).await.unwrap();
    }
    let compact = [(SET, "cleanup.policy", "compact"), (SET, "max.compaction.lag.ms", "1")];
    assert_eq!(wire.alter(&compact).await, Ok(()));
    until("it is compacted", async || wire.offsets(0).await == Ok(vec![0, 2, 3])).await;
    // The next record stays in a segment of its own.
    let lags = [(DELETE, "max.compaction.lag.ms", ""), (SET, "min.compaction.lag.ms", "3600000")];
    assert_eq!(wire.alter(&lags).await, Ok(()));
    assert_eq!(wire.produce(0, batch(&[put("d")])).await, Ok(4));
    assert_eq!(wire.alter(&[(SET, "delete.retention.ms", "1")]).await, Ok(()));
    until("the tombstones are purged", async || !wire.offsets(0).await.unwrap().contains(&3)).await;
    assert_eq!(wire.offsets(1).await, Ok(vec![4]));
}

#[tokio::test]
async fn a_console_can_see_the_brokers_their_settings_and_their_disks() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    let mut wire = Wire::to(&kore, 0).await;
    assert_eq!(wire.produce(0, batch(&events(0..10))).await, Ok(0));
    for version in wire.versions::<DescribeClusterRequest>() {
        let request = DescribeClusterRequest::default();
        until("it lists every broker", async || {
            wire.call(version, &request).await.brokers.len() == 3
        })
        .await;
    }
    assert!(wire.settings(4, "1").await.contains(&"num.partitions=1".into()));
    for version in wire.versions::<DescribeLogDirsRequest>() {
        let dirs = wire.call(version, &DescribeLogDirsRequest::default().with_topics(None)).await;
        let sizes =
            dirs.results[0].topics[0].partitions.iter().map(|it| it.partition_size as usize);
        assert!(sizes.map(|size| size > 100).eq([true, false, false, false, false]));
    }
    let moving = wire.call(0, &ListPartitionReassignmentsRequest::default()).await;
    assert_eq!((moving.error_code, moving.topics.len()), (0, 0));
}

/// Commits offset 1 in every partition of the topics, without joining the group.
async fn commit(wire: &mut Wire, group: &str, topics: &[String], partitions: i32) {
    let partition = |nth| {
        OffsetCommitRequestPartition::default().with_partition_index(nth).with_committed_offset(1)
    };
    let topic = |name| {
        let topic = OffsetCommitRequestTopic::default().with_name(text(name));
        topic.with_partitions((0..partitions).map(partition).collect())
    };
    let request = OffsetCommitRequest::default().with_group_id(text(group));
    let answer = wire.call(9, &request.with_topics(topics.iter().map(topic).collect())).await;
    assert!(answer.topics.iter().flat_map(|it| &it.partitions).all(|it| it.error_code == 0));
}

/// How many committed offsets each group has.
async fn count_offsets<const N: usize>(wire: &mut Wire, groups: [&str; N]) -> Vec<usize> {
    let group =
        |name| OffsetFetchRequestGroup::default().with_group_id(text(name)).with_topics(None);
    let request = OffsetFetchRequest::default().with_groups(groups.map(group).into());
    let groups = wire.call(9, &request).await.groups;
    assert_eq!(wire.call(8, &request).await.groups.len(), N);
    assert!(groups.iter().all(|it| it.error_code == 0));
    groups.iter().map(|it| it.topics.iter().map(|it| it.partitions.len()).sum()).collect()
}

#[tokio::test]
async fn a_group_can_follow_hundreds_of_topics() {
    let kore = with_flag(1, "--kafka-default-partitions=5").await;
    let (mut wire, topics) =
        (Wire::to(&kore, 0).await, Vec::from_iter((0..500).map(|n| format!("t{n}"))));
    let all = about(&topics.iter().map(String::as_str).collect::<Vec<_>>());
    until("all are made", async || {
        wire.call(12, &all).await.topics.iter().all(|it| it.error_code == 0)
    })
    .await;
    commit(&mut wire, "wide", &topics, 5).await;
    assert_eq!(count_offsets(&mut wire, ["wide", "none"]).await, [2500, 0]);
}

#[tokio::test]
async fn the_offsets_of_an_unused_group_expire_even_across_a_restart() {
    let mut kore = with_flag(1, "--kafka-offsets-retention=2s").await;
    let topics = [STREAM.to_owned()];
    commit(&mut Wire::to(&kore, 0).await, "unused", &topics, 1).await;
    kore.nodes.kill(0);
    kore.nodes.restart(0).unwrap();
    kore.settle().await;
    let mut wire = Wire::to(&kore, 0).await;
    until("the unused group has gone", async || {
        commit(&mut wire, "used", &topics, 1).await;
        count_offsets(&mut wire, ["unused", "used"]).await == [0, 1]
    })
    .await;
    let listed = wire.call(4, &ListGroupsRequest::default()).await.groups;
    assert!(listed.iter().all(|it| it.group_id.as_str() != "unused"));
}

#[tokio::test]
async fn an_unused_group_keeps_its_offset_while_an_event_is_past_it() {
    let kore = with_flag(1, "--kafka-offsets-retention=1s").await;
    let (mut wire, topics) = (Wire::to(&kore, 0).await, [STREAM.to_owned()]);
    for value in ["read", "unread"] {
        kore.client.append(STREAM, kore.event_on(0, value)).await.unwrap();
    }
    kore.client.create_stream("empty", None, Default::default()).await.unwrap();
    commit(&mut wire, "behind", &topics, 1).await;
    // The second of these becomes unused a whole retention after the group that is behind.
    for group in ["done", "done later"] {
        commit(&mut wire, group, &["empty".to_owned()], 1).await;
        until("it has expired", async || count_offsets(&mut wire, [group]).await == [0]).await;
    }
    assert_eq!(count_offsets(&mut wire, ["behind"]).await, [1]);
}

#[tokio::test]
async fn throwaway_groups_neither_lock_out_a_new_group_nor_cost_an_old_one_its_offsets() {
    let options = kore_local::Options {
        partitions: 256,
        raft_groups: Some(192),
        has_kafka: true,
        ..Kore::options(1)
    };
    let mut kore = Kore::start_with(options).await;
    let layout = kore.client.map().layout();
    let alone = layout
        .groups()
        .find(|&it| layout.partitions_of(it).count() == 1)
        .unwrap()
        .first_partition();
    let catalog = kore.client.map().catalog.clone();
    let names = (0..).map(|n| format!("cache-{n}"));
    // A Raft group of one partition has slots for 64.
    let groups =
        Vec::from_iter(names.filter(|it| catalog.partition_of_group(it) == alone).take(150));
    let first = StreamPartitionRef { stream: STREAM.into(), partition: StreamPartition(0) };
    let offsets = |n| BTreeMap::from([(first.clone(), Offset(n))]);
    for (n, group) in (0..).zip(&groups) {
        kore.client.append(STREAM, kore.event_on(0, "event")).await.unwrap();
        kore.client
            .set_committed_offsets(group, STREAM.into(), &[(first.partition, Offset(n))].into())
            .await
            .unwrap();
    }
    kore.client.delete_group(&groups[0]).await.unwrap();
    kore.nodes.kill(0);
    kore.nodes.restart(0).unwrap();
    kore.settle().await;
    let listed = async || kore.client.groups().await.map(|it| it.len());
    until("the dormant ones are listed too", async || listed().await == Ok(149)).await;
    for (n, group) in (0..).zip(&groups) {
        let expected = if n == 0 { BTreeMap::new() } else { offsets(n) };
        assert_eq!(kore.client.committed_offsets(group).await, Ok(expected), "{group}");
    }
}

#[tokio::test]
async fn records_can_be_deleted_near_the_disk_limit() {
    let kore = with_flag(1, "--disk-limit=64MiB").await;
    let append = || kore_model::Batch::new().append(STREAM, kore.event_on(0, "event"));
    kore.client.commit(append()).await.unwrap();
    std::fs::write(kore.nodes.data_dir(0).join("filler"), vec![1; 56 << 20]).unwrap();
    let hasty = kore.client.with_timeout(std::time::Duration::from_millis(500));
    until("new events are refused", async || {
        let outcome = hasty.commit_outcome(append()).await;
        matches!(outcome, Outcome::NotAttempted(NotAttempted::NearLimit { .. }))
    })
    .await;

    assert_eq!(Wire::to(&kore, 0).await.delete_before(1).await, Ok(1));
}

/// The offset -1 means the end of the partition, wherever that is by then.
#[tokio::test(flavor = "multi_thread")]
async fn a_deletion_that_waits_on_a_closed_connection_deletes_no_later_record() {
    let kore = Kore::start(1).await;
    let (mut first, mut second) = (Wire::to(&kore, 0).await, Wire::to(&kore, 0).await);
    until("the partition is led", async || first.delete_before(-1).await.is_ok()).await;
    first.send(FETCH, &fetch(&[(0, 0)]).with_min_bytes(1).with_max_wait_ms(60_000)).await;
    first.send(2, &delete_before(-1)).await;
    first.hang_up().await;

    assert_eq!(second.delete_before(-1).await, Ok(0));
    assert_eq!(second.produce(0, batch(&events([1]))).await, Ok(0));
    first.await_close().await;
    assert_eq!(second.delete_before(0).await, Ok(0));
}

#[tokio::test]
async fn a_node_that_missed_a_drop_takes_the_new_topic_for_the_old_one_in_no_deletion() {
    use kafka_protocol::messages::delete_topics_request::DeleteTopicState;
    use kore_local::network;

    const STALE: usize = 2;
    if !network::is_enclosed() {
        let name = "kafka::admin::a_node_that_missed_a_drop_takes_the_new_topic_for_the_old_one_in_no_deletion";
        return network::run_test_enclosed(name);
    }
    let hosts = network::build(3).unwrap();
    let mut kore = Kore::start_with(Options { hosts, ..Kore::options(3) }).await;
    kore.client.create_stream("refunds", None, Retention::default()).await.unwrap();
    kore.settle().await;
    let (mut topics, mut records) = (Wire::to(&kore, STALE).await, Wire::to(&kore, STALE).await);
    let old = topics.call(12, &about(&["refunds"])).await.topics[0].topic_id;
    network::isolate(STALE, 3).unwrap();
    for name in [STREAM, "refunds"] {
        kore.client.drop_stream(name).await.unwrap();
        kore.client.create_stream(name, None, Retention::default()).await.unwrap();
    }
    kore.append_to_each(3).await;

    // The cut ends while both requests wait.
    let asked = vec![DeleteTopicState::default().with_topic_id(old)];
    let delete = DeleteTopicsRequest::default().with_topics(asked).with_timeout_ms(60_000);
    topics.send(6, &delete).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    records.send(2, &delete_before(2)).await;
    tokio::time::sleep(Duration::from_millis(100)).await;
    network::heal(STALE).unwrap();

    let trimmed = records.receive::<DeleteRecordsRequest>(2).await.topics[0].partitions[0].clone();
    let mut deleted = topics.receive::<DeleteTopicsRequest>(6).await.responses[0].error_code;
    // A node that cannot confirm its map soon does nothing, and the client asks again.
    until("the node decides", async || {
        if result(deleted) == Err(Code::RequestTimedOut) {
            deleted = topics.call(6, &delete).await.responses[0].error_code;
        }
        result(deleted) != Err(Code::RequestTimedOut)
    })
    .await;
    let oldest = Fetch::new(STREAM, StreamPartition(0), Start::OLDEST);
    let start = kore.client.fetch(oldest).await.unwrap().first;
    let is_true = trimmed.error_code != 0 || start == Offset(2);
    let is_kept = kore.client.streams().await.unwrap().contains_key("refunds");
    assert_eq!((result(deleted), is_kept, is_true), (Err(Code::UnknownTopicId), true, true));
}

#[tokio::test]
async fn a_client_that_is_disconnected_again_and_again_does_not_flood_the_log() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let kore = Kore::start(1).await;
    for _ in 0..200 {
        let mut socket = Wire::to(&kore, 0).await.socket;
        socket.write_i32(-1).await.unwrap();
        assert!(socket.read_u8().await.is_err());
    }
    let log = std::fs::read_to_string(kore.nodes.log_file(0)).unwrap();
    let lines = log.matches("closed a Kafka connection").count();
    assert!((1..100).contains(&lines), "{lines}");
}

#[tokio::test]
async fn asking_for_kafkas_topic_of_offsets_makes_no_empty_one() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    until("it is refused", async || {
        let answer = wire.call(12, &about(&["__consumer_offsets"])).await;
        result(answer.topics[0].error_code) == Err(Code::InvalidTopicException)
    })
    .await;
    assert!(!kore.client.streams().await.unwrap().contains_key("__consumer_offsets"));
}
