//! One connection to one broker, with no routing and no retries.

use bytes::{BufMut, Bytes, BytesMut};
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::fetch_response::PartitionData;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};
use kafka_protocol::records::{Record, RecordBatchDecoder};
use kore_model::{Event, Offset, Timestamp};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::support::{Kore, STREAM, soon};

pub const PRODUCE: i16 = 9;
pub const FETCH: i16 = 12;
/// The time in the header of every record batch that is sent.
pub const LONG_AGO: u64 = 1_000_000;

pub struct Wire {
    pub socket: TcpStream,
    /// The client ID of its requests.
    pub client: Option<&'static str>,
    offers: ApiVersionsResponse,
}

impl Wire {
    pub async fn to(kore: &Kore, node: usize) -> Self {
        Self::at(kore.nodes.kafka_address(node)).await
    }

    pub async fn at(address: String) -> Self {
        let socket = TcpStream::connect(address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        let mut wire = Self { socket, client: None, offers: ApiVersionsResponse::default() };
        wire.offers = wire.call(3, &ApiVersionsRequest::default()).await;
        wire
    }

    /// Those that the broker offers and the codec has.
    pub fn versions<R: Request>(&self) -> impl Iterator<Item = i16> + use<R> {
        let offer = self.offers.api_keys.iter().find(|offer| offer.api_key == R::KEY).unwrap();
        offer.min_version.max(R::VERSIONS.min)..=offer.max_version
    }

    pub async fn call<R: Request>(&mut self, version: i16, request: &R) -> R::Response {
        self.send(version, request).await;
        self.receive::<R>(version).await
    }

    pub async fn send<R: Request>(&mut self, version: i16, request: &R) {
        self.socket.write_all(&frame_from(self.client, version, request)).await.unwrap();
    }

    pub async fn receive<R: Request>(&mut self, version: i16) -> R::Response {
        let mut bytes = vec![0; soon(self.socket.read_u32()).await.unwrap() as usize];
        self.socket.read_exact(&mut bytes).await.unwrap();
        let mut bytes = Bytes::from(bytes);
        let header = ResponseHeader::decode(&mut bytes, R::Response::header_version(version));
        assert_eq!(header.unwrap().correlation_id, i32::from(R::KEY));
        let response = R::Response::decode(&mut bytes, version).unwrap();
        assert!(bytes.is_empty(), "version {version} of API {} has bytes to spare", R::KEY);
        response
    }

    /// Lets the node see the connection as closed. A drop may not: a child that another test is
    /// starting holds a copy of the socket until its `exec`.
    pub async fn hang_up(&mut self) {
        self.socket.shutdown().await.unwrap();
    }

    /// Waits until the node has run or dropped each request, and has closed its side too.
    pub async fn await_close(&mut self) {
        _ = soon(self.socket.read_to_end(&mut Vec::new())).await;
    }

    /// Returns the offset of the first event.
    pub async fn produce(&mut self, partition: i32, records: Bytes) -> Result<i64, Code> {
        appended(self.call(PRODUCE, &produce(partition, records)).await)
    }

    pub async fn fetch(&mut self, request: &FetchRequest) -> Vec<PartitionData> {
        let response = self.call(FETCH, request).await;
        assert_eq!(response.error_code, 0);
        response.responses.into_iter().flat_map(|topic| topic.partitions).collect()
    }
}

pub fn frame<R: Request>(version: i16, request: &R) -> Vec<u8> {
    frame_from(None, version, request)
}

fn frame_from<R: Request>(client: Option<&str>, version: i16, request: &R) -> Vec<u8> {
    let header = RequestHeader::default()
        .with_client_id(Some(text(client.unwrap_or_default())))
        .with_request_api_key(R::KEY);
    let header = header.with_request_api_version(version).with_correlation_id(R::KEY.into());
    let mut body = Vec::new();
    header.encode(&mut body, R::header_version(version)).unwrap();
    request.encode(&mut body, version).unwrap();
    [&(body.len() as u32).to_be_bytes(), &body[..]].concat()
}

pub fn text<T: From<StrBytes>>(text: impl ToString) -> T {
    StrBytes::from_string(text.to_string()).into()
}

pub fn result(code: i16) -> Result<(), Code> {
    Code::try_from_code(code).map_or(Ok(()), Err)
}

pub fn produce(partition: i32, records: Bytes) -> ProduceRequest {
    let data = PartitionProduceData::default().with_index(partition).with_records(Some(records));
    let topic = TopicProduceData::default().with_name(text(STREAM)).with_partition_data(vec![data]);
    ProduceRequest::default().with_acks(-1).with_timeout_ms(30_000).with_topic_data(vec![topic])
}

pub fn appended(response: ProduceResponse) -> Result<i64, Code> {
    let answer = &response.responses[0].partition_responses[0];
    result(answer.error_code).map(|()| answer.base_offset)
}

/// From each partition at its offset. It waits for something, and has room for plenty.
pub fn fetch(from: &[(i32, i64)]) -> FetchRequest {
    let partition = |&(partition, offset)| {
        let it = FetchPartition::default().with_partition(partition).with_fetch_offset(offset);
        it.with_partition_max_bytes(i32::MAX)
    };
    let topic = FetchTopic::default().with_topic(text(STREAM));
    let topic = topic.with_partitions(from.iter().map(partition).collect());
    FetchRequest::default().with_min_bytes(1).with_max_wait_ms(50_000).with_topics(vec![topic])
}

/// As Kafka's own codec reads them.
pub fn records(data: &PartitionData) -> Vec<Record> {
    let sets = RecordBatchDecoder::decode_all(&mut data.records.clone().unwrap()).unwrap();
    sets.into_iter().flat_map(|set| set.records).collect()
}

pub fn events(values: impl IntoIterator<Item = impl ToString>) -> Vec<Event> {
    values.into_iter().map(|value| Event::new("key", value.to_string())).collect()
}

/// A record batch from a producer that is not idempotent.
pub fn batch(events: &[Event]) -> Bytes {
    let mut bytes = BytesMut::new();
    kore_records::encode(Offset(0), Timestamp(LONG_AGO), events, &mut bytes);
    bytes.freeze()
}

pub fn stamped(producer: i64, epoch: i16, first: i32, events: &[Event]) -> Bytes {
    altered(batch(events), |bytes| {
        let mut stamp = &mut bytes[43..];
        stamp.put_i64(producer);
        stamp.put_i16(epoch);
        stamp.put_i32(first);
    })
}

/// With its length and checksum put right afterwards.
pub fn altered(batch: Bytes, alter: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    let mut bytes = Vec::from(batch);
    alter(&mut bytes);
    let (length, checksum) = (bytes.len() as u32 - 12, crc_fast::crc32_iscsi(&bytes[21..]));
    bytes[8..12].copy_from_slice(&length.to_be_bytes());
    bytes[17..21].copy_from_slice(&checksum.to_be_bytes());
    bytes.into()
}

pub fn zstd(batch: Bytes) -> Bytes {
    altered(batch, |bytes| {
        let records = bytes.split_off(61);
        bytes.extend(zstd::encode_all(&records[..], 1).unwrap());
        bytes[22] = 4;
    })
}
