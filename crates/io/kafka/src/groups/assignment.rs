//! Kafka's consumer protocol: the format of the assignment that a group's leader sends to each
//! member.

use bytes::{Buf, BufMut, Bytes};
use kafka_protocol::messages::ConsumerProtocolAssignment;
use kafka_protocol::messages::consumer_protocol_assignment::TopicPartition;
use kafka_protocol::protocol::Encodable;
use kore_model::group::StreamPartitionRef;

use crate::request::decode_part;
use crate::topic_partition::text;

pub const CONSUMER: &str = "consumer";
/// We use version 0, because every later version starts with the same fields.
const VERSION: i16 = 0;

/// The partitions in an assignment. There are none if the bytes are not in the consumer protocol.
pub fn decode(mut assignment: Bytes) -> impl Iterator<Item = StreamPartitionRef> {
    let decoded = assignment
        .try_get_i16()
        .ok()
        .and_then(|_version| decode_part::<ConsumerProtocolAssignment>(assignment, VERSION).ok());
    let topics = decoded.into_iter().flat_map(|it| it.assigned_partitions);
    topics.flat_map(|it| super::partition_refs(&it.topic, it.partitions))
}

/// Encodes the partitions of a member that is not classic as an assignment, for Kafka's tools to show.
pub fn encode(assigned: &[StreamPartitionRef]) -> Bytes {
    let topics = assigned.chunk_by(|a, b| a.stream == b.stream).map(|assigned| {
        let partitions = assigned.iter().map(|it| it.partition.0 as i32).collect();
        TopicPartition::default().with_topic(text(&assigned[0].stream)).with_partitions(partitions)
    });
    let assignment =
        ConsumerProtocolAssignment::default().with_assigned_partitions(topics.collect());
    let mut bytes = Vec::new();
    bytes.put_i16(VERSION);
    assignment.encode(&mut bytes, VERSION).expect("a stream's name is short");
    bytes.into()
}
