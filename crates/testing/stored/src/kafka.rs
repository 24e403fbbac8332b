//! What only Kafka's protocol writes: idempotent producers, a classic group, tombstones and settings.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::{Bytes, BytesMut};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::delete_records_request::{
    DeleteRecordsPartition, DeleteRecordsTopic,
};
use kafka_protocol::messages::incremental_alter_configs_request::{
    AlterConfigsResource, AlterableConfig,
};
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::sync_group_request::SyncGroupRequestAssignment;
use kafka_protocol::messages::{
    DeleteRecordsRequest, IncrementalAlterConfigsRequest, InitProducerIdRequest, JoinGroupRequest,
    OffsetCommitRequest, OffsetFetchRequest, ProduceRequest, RequestHeader, ResponseHeader,
    SyncGroupRequest,
};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};
use kafka_protocol::records::{
    Compression, Record, RecordBatchEncoder, RecordEncodeOptions, TimestampType,
};
use serde::{Deserialize, Serialize};

use crate::shell::{Shell, until};

/// The stream that producers write and groups read. It has one partition.
pub const TOPIC: &str = "topic";
const RECORD_BATCHES: i32 = 3;
const RECORDS: i32 = 2;
const NOTE: &str = "a note";

/// An idempotent producer, and the offset of each record batch that it has sent.
#[derive(Clone, Serialize, Deserialize)]
pub struct Producer {
    id: i64,
    offsets: Vec<i64>,
    /// Below cluster version 3, a producer's row has no offsets and only its last record batch.
    keeps_offsets: bool,
}

/// A group of one member, and the offset that it has committed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Group {
    name: String,
    offset: i64,
}

impl Producer {
    pub fn run(shell: &Shell, keeps_offsets: bool) -> Result<Self> {
        let request = InitProducerIdRequest::default().with_transactional_id(None);
        let id = insist(shell, 1, &request, |it| it.error_code)?.producer_id.0;
        let mut producer = Self { id, offsets: Vec::new(), keeps_offsets };
        let offsets = (0..RECORD_BATCHES).map(|nth| producer.send(shell, nth));
        producer.offsets = offsets.collect::<Result<_>>()?;
        Ok(producer)
    }

    /// Its retries must store nothing, and its next record batch must be stored.
    pub fn check(&self, shell: &Shell) -> Result<()> {
        let end = || {
            anyhow::Ok(shell.run(&format!("stream end {TOPIC}"))?[0]["ends"][0]["offset"].clone())
        };
        let (before, first) = (end()?, if self.keeps_offsets { 0 } else { RECORD_BATCHES - 1 });
        for nth in first..RECORD_BATCHES {
            let (offset, stored) = (self.send(shell, nth)?, self.offsets[nth as usize]);
            ensure!(
                offset == stored || (offset < 0 && !self.keeps_offsets),
                "the retry of a record batch at offset {stored} got offset {offset}"
            );
        }
        ensure!(end()? == before, "a producer's retry was stored again");
        ensure!(
            before == self.send(shell, RECORD_BATCHES)?,
            "its next record batch was not stored"
        );
        Ok(())
    }

    fn send(&self, shell: &Shell, nth: i32) -> Result<i64> {
        let records = (0..RECORDS).map(|index| {
            let sequence = nth * RECORDS + index;
            let value = format!("{:x}/{sequence}", self.id);
            let (producer_id, offset) = (self.id, index.into());
            Record {
                producer_id,
                producer_epoch: 0,
                sequence,
                offset,
                ..record("key", Some(&value))
            }
        });
        produce(shell, TOPIC, &Vec::from_iter(records))
    }
}

impl Group {
    /// The member never leaves, so the group's row has it.
    pub fn run(shell: &Shell, name: &str, offset: i64) -> Result<Self> {
        let protocol = JoinGroupRequestProtocol::default().with_name(text("range"));
        let join = JoinGroupRequest::default()
            .with_group_id(text(name))
            .with_session_timeout_ms(120_000)
            .with_rebalance_timeout_ms(120_000)
            .with_protocol_type(text("consumer"))
            .with_protocols(vec![protocol.with_metadata("subscription".into())]);
        let joined = insist(shell, 3, &join, |it| it.error_code)?;
        let share = SyncGroupRequestAssignment::default().with_member_id(joined.member_id.clone());
        let sync = SyncGroupRequest::default()
            .with_group_id(text(name))
            .with_member_id(joined.member_id.clone())
            .with_generation_id(joined.generation_id)
            .with_assignments(vec![share.with_assignment("assignment".into())]);
        insist(shell, 2, &sync, |it| it.error_code)?;
        let partition = OffsetCommitRequestPartition::default().with_committed_offset(offset);
        let topic = OffsetCommitRequestTopic::default()
            .with_name(text(TOPIC))
            .with_partitions(vec![partition.with_committed_metadata(Some(text(NOTE)))]);
        let commit = OffsetCommitRequest::default()
            .with_group_id(text(name))
            .with_member_id(joined.member_id)
            .with_generation_id_or_member_epoch(joined.generation_id)
            .with_topics(vec![topic]);
        insist(shell, 5, &commit, |it| it.topics[0].partitions[0].error_code)?;
        Ok(Self { name: name.into(), offset })
    }

    pub fn check(&self, shell: &Shell) -> Result<()> {
        let request = OffsetFetchRequest::default().with_group_id(text(&self.name));
        let fetched = insist(shell, 5, &request.with_topics(None), |it| it.error_code)?;
        let found = fetched.topics.iter().flat_map(|topic| &topic.partitions);
        let found = Vec::from_iter(found.map(|it| (it.committed_offset, it.metadata.as_deref())));
        ensure!(found == [(self.offset, Some(NOTE))], "group {} has {found:?}", self.name);
        Ok(())
    }
}

/// With no value, it is a tombstone.
pub fn record(key: &str, value: Option<&str>) -> Record {
    let bytes = |text: &str| Bytes::from(text.to_owned());
    Record {
        transactional: false,
        control: false,
        delete_horizon: false,
        partition_leader_epoch: -1,
        producer_id: -1,
        producer_epoch: -1,
        timestamp_type: TimestampType::Creation,
        offset: 0,
        sequence: -1,
        timestamp: 1_000_000,
        key: Some(bytes(key)),
        value: value.map(bytes),
        headers: [(text("header"), Some(bytes("value"))), (text("empty"), None)].into(),
    }
}

/// Appends to partition 0, and returns the first offset.
pub fn produce(shell: &Shell, topic: &str, records: &[Record]) -> Result<i64> {
    let mut bytes = BytesMut::new();
    let options = RecordEncodeOptions { version: 2, compression: Compression::None };
    RecordBatchEncoder::encode(&mut bytes, records, &options)?;
    let data = vec![PartitionProduceData::default().with_records(Some(bytes.freeze()))];
    let topic = TopicProduceData::default().with_name(text(topic)).with_partition_data(data);
    let request = ProduceRequest::default().with_acks(-1).with_timeout_ms(30_000);
    let request = request.with_topic_data(vec![topic]);
    let response =
        insist(shell, 7, &request, |it| it.responses[0].partition_responses[0].error_code)?;
    Ok(response.responses[0].partition_responses[0].base_offset)
}

/// Deletes the events of partition 0 before the offset.
pub fn trim(shell: &Shell, topic: &str, before: i64) -> Result<()> {
    let partitions = vec![DeleteRecordsPartition::default().with_offset(before)];
    let topic = DeleteRecordsTopic::default().with_name(text(topic)).with_partitions(partitions);
    let request = DeleteRecordsRequest::default().with_topics(vec![topic]).with_timeout_ms(30_000);
    insist(shell, 1, &request, |it| it.topics[0].partitions[0].error_code).map(drop)
}

pub fn configure(shell: &Shell, topic: &str, settings: &[(&str, &str)]) -> Result<()> {
    const TOPIC_RESOURCE: i8 = 2;
    let config = |&(name, value): &(&str, &str)| {
        AlterableConfig::default().with_name(text(name)).with_value(Some(text(value)))
    };
    let resource = AlterConfigsResource::default()
        .with_resource_type(TOPIC_RESOURCE)
        .with_resource_name(text(topic))
        .with_configs(settings.iter().map(config).collect());
    let request = IncrementalAlterConfigsRequest::default().with_resources(vec![resource]);
    insist(shell, 0, &request, |it| it.responses[0].error_code).map(drop)
}

/// Asks each broker in turn, for as long as the error is one that a client would retry.
fn insist<R: Request>(
    shell: &Shell,
    version: i16,
    request: &R,
    code: impl Fn(&R::Response) -> i16,
) -> Result<R::Response> {
    let (mut brokers, mut answer) = (shell.kafka_addresses.iter().cycle(), None);
    until(&format!("a broker answers API {}", R::KEY), || {
        let response = call(brokers.next().context("there is no broker")?, version, request)?;
        let error = ResponseError::try_from_code(code(&response));
        ensure!(error.is_none_or(|it| it.is_retriable()), "API {} failed: {error:?}", R::KEY);
        answer = Some(response);
        Ok(error.is_none())
    })?;
    answer.context("there is no answer")
}

fn call<R: Request>(broker: &str, version: i16, request: &R) -> Result<R::Response> {
    let header = RequestHeader::default().with_request_api_key(R::KEY);
    let mut body = Vec::new();
    header.with_request_api_version(version).encode(&mut body, R::header_version(version))?;
    request.encode(&mut body, version)?;
    let mut socket = TcpStream::connect(broker)?;
    socket.set_read_timeout(Some(Duration::from_secs(60)))?;
    socket.write_all(&[&(body.len() as u32).to_be_bytes(), &body[..]].concat())?;

    let mut length = [0; 4];
    socket.read_exact(&mut length)?;
    let mut bytes = vec![0; u32::from_be_bytes(length) as usize];
    socket.read_exact(&mut bytes)?;
    let mut bytes = Bytes::from(bytes);
    ResponseHeader::decode(&mut bytes, R::Response::header_version(version))?;
    R::Response::decode(&mut bytes, version)
}

fn text<T: From<StrBytes>>(text: &str) -> T {
    StrBytes::from_string(text.into()).into()
}
