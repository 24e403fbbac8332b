//! An idempotent Kafka producer that loses answers. It then sends the record batch again, or gives
//! up on it and uses its sequence numbers for other records, as franz-go does.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::{Bytes, BytesMut};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{
    InitProducerIdRequest, ProduceRequest, RequestHeader, ResponseHeader,
};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};
use kafka_protocol::records::{
    Compression, Record, RecordBatchEncoder, RecordEncodeOptions, TimestampType,
};
use rand::{random_bool, random_range};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::history::{Receipt, TIMEOUT, now};
use crate::side::Side;

pub const TOPIC: &str = "audit-kafka";

const INIT_PRODUCER_ID: i16 = 1;
const PRODUCE: i16 = 7;

pub struct Producer {
    side: Side,
    brokers: Vec<String>,
    socket: Option<TcpStream>,
    /// Its ID and epoch.
    identity: Option<(i64, i16)>,
    sequence: i32,
    /// The numbers of the records that have yet to be acknowledged.
    pending: Vec<u64>,
}

impl Producer {
    pub fn new(side: Side, brokers: Vec<String>) -> Self {
        Self { side, brokers, socket: None, identity: None, sequence: 0, pending: Vec::new() }
    }

    /// Sends one request. After a failure, the next goes to any broker.
    pub async fn step(&mut self) {
        if !matches!(timeout(Duration::from_micros(TIMEOUT), self.produce()).await, Ok(Ok(()))) {
            self.socket = None;
        }
    }

    async fn produce(&mut self) -> Result<()> {
        let Some(identity) = self.identity else { return self.start_anew().await };
        let gives_up = random_bool(0.2);
        if self.pending.is_empty() || gives_up {
            self.pending = (0..random_range(1..10)).map(|_| self.side.number()).collect();
        }
        let data = PartitionProduceData::default().with_records(Some(self.record_batch(identity)?));
        let topic = TopicProduceData::default().with_name(StrBytes::from_static_str(TOPIC).into());
        let request = ProduceRequest::default().with_acks(-1).with_timeout_ms(1500);
        let request = request.with_topic_data(vec![topic.with_partition_data(vec![data])]);
        let response = self.call(PRODUCE, &request).await?;
        let answer = &response.responses[0].partition_responses[0];
        match ResponseError::try_from_code(answer.error_code) {
            // The answer is lost.
            _ if random_bool(0.1) => {}
            None | Some(ResponseError::DuplicateSequenceNumber) => {
                self.acknowledge(answer.base_offset.try_into().ok());
            }
            Some(ResponseError::OutOfOrderSequenceNumber) => self.identity = None,
            Some(error) => return Err(error.into()),
        }
        Ok(())
    }

    async fn start_anew(&mut self) -> Result<()> {
        let request = InitProducerIdRequest::default().with_transactional_id(None);
        let response = self.call(INIT_PRODUCER_ID, &request).await?;
        ensure!(response.error_code == 0, "error {}", response.error_code);
        self.identity = Some((response.producer_id.0, response.producer_epoch));
        (self.sequence, self.pending) = (0, Vec::new());
        Ok(())
    }

    fn acknowledge(&mut self, first: Option<u64>) {
        self.sequence += self.pending.len() as i32;
        let receipts = (0..).zip(self.pending.drain(..)).map(|(nth, number)| Receipt {
            partition: 0,
            offset: first.map(|first| first + nth),
            number,
        });
        self.side.record(TOPIC, |it| it.receipts.extend(receipts));
    }

    fn record_batch(&self, (producer_id, producer_epoch): (i64, i16)) -> Result<Bytes> {
        let records = (0..).zip(&self.pending).map(|(nth, number)| Record {
            transactional: false,
            control: false,
            delete_horizon: false,
            partition_leader_epoch: -1,
            producer_id,
            producer_epoch,
            timestamp_type: TimestampType::Creation,
            offset: nth.into(),
            sequence: self.sequence + nth,
            timestamp: (now() / 1000) as i64,
            key: Some(number.to_string().into()),
            value: Some(Bytes::new()),
            headers: Default::default(),
        });
        let options = RecordEncodeOptions { version: 2, compression: Compression::None };
        let mut bytes = BytesMut::new();
        RecordBatchEncoder::encode(&mut bytes, &Vec::from_iter(records), &options)?;
        Ok(bytes.freeze())
    }

    async fn call<R: Request>(&mut self, version: i16, request: &R) -> Result<R::Response> {
        let broker = &self.brokers[random_range(0..self.brokers.len())];
        let socket = match &mut self.socket {
            Some(socket) => socket,
            none => none.insert(TcpStream::connect(broker).await?),
        };
        let (header, mut body) =
            (RequestHeader::default().with_request_api_key(R::KEY), Vec::new());
        header.with_request_api_version(version).encode(&mut body, R::header_version(version))?;
        request.encode(&mut body, version)?;
        socket.write_all(&[&(body.len() as u32).to_be_bytes(), &body[..]].concat()).await?;
        let mut bytes = vec![0; socket.read_u32().await? as usize];
        socket.read_exact(&mut bytes).await?;
        let mut bytes = Bytes::from(bytes);
        ResponseHeader::decode(&mut bytes, R::Response::header_version(version))?;
        R::Response::decode(&mut bytes, version)
    }
}
