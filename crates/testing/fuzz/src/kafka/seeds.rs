//! Short conversations in old versions and new, and a record batch in each codec.

use std::io::Write;

use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Request, StrBytes};
use kore_model::{Event, Offset, Timestamp};
use kore_records::RecordBatch;

use crate::records::sealed;
use crate::rig::STREAM;

/// A message with these fields, and defaults for the rest.
macro_rules! new {
    ($type:ty $(, $field:ident: $value:expr)*) => {{
        let mut message = <$type>::default();
        $(message.$field = $value;)*
        message
    }};
}

pub fn seeds() -> Vec<Vec<u8>> {
    [false, true]
        .into_iter()
        .flat_map(|is_new| conversations(is_new.into()))
        .chain(parcels())
        .collect()
}

/// Each pair of versions is an old one and a new one, of which `age` chooses.
fn conversations(age: usize) -> [Vec<u8>; 4] {
    let (group, topic) = (|| text("g"), || text(STREAM));
    let produce = |records: Vec<u8>| {
        let data = new!(produce_request::PartitionProduceData, records: Some(records.into()));
        let topic =
            new!(produce_request::TopicProduceData, name: topic(), partition_data: vec![data]);
        frame([3, 12][age], new!(ProduceRequest, acks: 1, topic_data: vec![topic]))
    };
    let partitions = vec![new!(fetch_request::FetchPartition, partition_max_bytes: 999)];
    let topics = vec![new!(fetch_request::FetchTopic, topic: topic(), partitions: partitions)];
    let fetch = frame([4, 12][age], new!(FetchRequest, min_bytes: 500, topics: topics));
    let partitions = vec![Default::default()];
    let topics =
        vec![new!(list_offsets_request::ListOffsetsTopic, name: topic(), partitions: partitions)];
    let events = [
        frame([0, 5][age], InitProducerIdRequest::default()),
        produce(plain(|_| {})),
        produce(plain(|bytes| bytes[43..57].fill(0))),
        fetch.repeat(2),
        frame([1, 6][age], new!(ListOffsetsRequest, topics: topics)),
    ];

    let config = new!(create_topics_request::CreatableTopicConfig, name: text("retention.ms"), value: Some(text("1")));
    let made = new!(create_topics_request::CreatableTopic, name: text("n"), num_partitions: 1, replication_factor: 1, configs: vec![config]);
    let resource = new!(describe_configs_request::DescribeConfigsResource, resource_type: 2, resource_name: text("n"));
    let names = [
        frame([0, 4][age], ApiVersionsRequest::default()),
        frame([2, 7][age], new!(CreateTopicsRequest, topics: vec![made])),
        frame([1, 12][age], new!(MetadataRequest, topics: None)),
        frame([1, 4][age], new!(DescribeConfigsRequest, resources: vec![resource])),
        frame(
            [0, 2][age],
            new!(ElectLeadersRequest, topic_partitions: Some(vec![new!(elect_leaders_request::TopicPartitions, topic: topic(), partitions: vec![0])])),
        ),
        frame([0, 2][age], new!(UpdateFeaturesRequest, feature_updates: vec![Default::default()])),
        frame([1, 5][age], new!(DeleteTopicsRequest, topic_names: vec![text("n")])),
    ];

    let protocols = vec![new!(join_group_request::JoinGroupRequestProtocol, name: text("p"))];
    let join = new!(JoinGroupRequest, group_id: group(), session_timeout_ms: 9999, protocol_type: text("consumer"), protocols: protocols);
    let partitions = vec![Default::default()];
    let topics = vec![
        new!(offset_commit_request::OffsetCommitRequestTopic, name: topic(), partitions: partitions),
    ];
    let share = new!(sync_group_request::SyncGroupRequestAssignment, assignment: b"\0\0\0\0\0\x01\0\x01s\0\0\0\x01\0\0\0\0\0\0\0\0"[..].into());
    let forgotten = new!(offset_delete_request::OffsetDeleteRequestTopic, name: topic(), partitions: vec![Default::default()]);
    let beat = new!(ConsumerGroupHeartbeatRequest, group_id: text("h"), member_id: text("m"), rebalance_timeout_ms: 9999, subscribed_topic_names: Some(vec![topic()]), subscribed_topic_regex: (age > 0).then(|| text("s.*")), topic_partitions: Some(Vec::new()));
    let groups = [
        frame([0, 1][age], beat),
        frame([0, 1][age], new!(ConsumerGroupDescribeRequest, group_ids: vec![text("h")])),
        frame([0, 4][age], FindCoordinatorRequest::default()),
        frame([2, 8][age], new!(OffsetCommitRequest, group_id: group(), topics: topics)),
        frame([3, 9][age], join),
        frame([0, 5][age], new!(SyncGroupRequest, group_id: group(), assignments: vec![share])),
        frame([0, 4][age], new!(HeartbeatRequest, group_id: group())),
        frame([2, 7][age], new!(OffsetFetchRequest, group_id: group(), topics: None)),
        frame([0, 6][age], new!(DescribeGroupsRequest, groups: vec![group()])),
        frame([0, 5][age], ListGroupsRequest::default()),
        frame([0, 5][age], new!(LeaveGroupRequest, group_id: group())),
        frame(0, new!(OffsetDeleteRequest, group_id: group(), topics: vec![forgotten])),
        frame([0, 2][age], new!(DeleteGroupsRequest, groups_names: vec![group()])),
    ];
    [events.concat(), names.concat(), groups.concat(), transactions(age)]
}

fn transactions(age: usize) -> Vec<u8> {
    let (group, topic) = (|| text("g"), || text(STREAM));
    let (id, partitions) = (|| text("t"), vec![Default::default()]);
    let offsets = new!(txn_offset_commit_request::TxnOffsetCommitRequestTopic, name: topic(), partitions: partitions);
    let added = new!(add_partitions_to_txn_request::AddPartitionsToTxnTopic, name: topic(), partitions: vec![0]);
    let transactions = [
        frame(
            [0, 5][age],
            new!(InitProducerIdRequest, transactional_id: Some(id()), transaction_timeout_ms: 9999),
        ),
        frame(
            [0, 3][age],
            new!(AddPartitionsToTxnRequest, v3_and_below_transactional_id: id(), v3_and_below_topics: vec![added]),
        ),
        frame([0, 4][age], new!(AddOffsetsToTxnRequest, transactional_id: id(), group_id: group())),
        frame(
            [0, 5][age],
            new!(TxnOffsetCommitRequest, transactional_id: id(), group_id: group(), topics: vec![offsets]),
        ),
        frame([0, 5][age], new!(EndTxnRequest, transactional_id: id(), committed: true)),
        frame(
            0,
            new!(DescribeProducersRequest, topics: vec![new!(describe_producers_request::TopicRequest, name: topic(), partition_indexes: vec![0])]),
        ),
        frame([0, 1][age], ListTransactionsRequest::default()),
        frame(0, new!(DescribeTransactionsRequest, transactional_ids: vec![id()])),
    ];
    transactions.concat()
}

fn parcels() -> impl Iterator<Item = Vec<u8>> {
    let records = plain(|_| {}).split_off(RecordBatch::HEADER_BYTES);
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    let mut lz4 = lz4_flex::frame::FrameEncoder::new(Vec::new());
    gzip.write_all(&records).and(lz4.write_all(&records)).expect("memory has no limit");
    let packed = [
        gzip.finish().ok(),
        snap::raw::Encoder::new().compress_vec(&records).ok(),
        lz4.finish().ok(),
        zstd::encode_all(&records[..], 1).ok(),
    ];
    (1..).zip(packed).map(|(codec, packed)| {
        plain(|bytes| {
            bytes.splice(RecordBatch::HEADER_BYTES.., packed.expect("memory has no limit"));
            bytes[22] = codec;
        })
    })
}

fn plain(alter: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let (events, mut bytes) = ([Event::new("key", [7; 40].to_vec()), Event::default()], Vec::new());
    kore_records::encode(Offset(0), Timestamp(1), &events, &mut bytes);
    alter(&mut bytes);
    sealed(&bytes).expect("it has a header")
}

pub(super) fn frame<R: Request>(version: i16, request: R) -> Vec<u8> {
    use kafka_protocol::protocol::Encodable;
    let header = new!(RequestHeader, request_api_key: R::KEY, request_api_version: version);
    let mut body = Vec::new();
    let encoded = header.encode(&mut body, R::header_version(version));
    encoded
        .and_then(|()| request.encode(&mut body, version))
        .expect("the version has these fields");
    [&(body.len() as u32).to_be_bytes(), &body[..]].concat()
}

fn text<T: From<StrBytes>>(text: &'static str) -> T {
    StrBytes::from_static_str(text).into()
}
