//! The requests that are served, and their decoding.
//!
//! The codec allocates as many elements as a list claims, provided that many bytes remain, and an
//! element of two bytes can take a hundred in memory. So we limit a request's *structure*, which is
//! everything but its strings and record batches (those are not copied). The codec never sees more
//! remaining bytes than are left of that limit.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use anyhow::anyhow;
use bytes::{Buf, Bytes};
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::buf::{ByteBuf, NotEnoughBytesError};
use kafka_protocol::protocol::{Decodable, StrBytes};

use crate::error::CloseReason;
use crate::features::with_features;
use crate::produce::UnknownOffset;

/// This is enough to fetch 16,000 partitions at once.
const STRUCTURE_BYTES_MAX: usize = 512 << 10;
/// About the most memory that one byte of structure takes once it is decoded.
const MEMORY_PER_STRUCTURE_BYTE: usize = 64;

/// A decoded request.
#[derive(Debug)]
pub struct KafkaRequest {
    pub head: RequestHead,
    pub body: RequestBody,
    /// An estimate of the most memory that the request takes.
    pub bytes: usize,
}

/// The fields of a request's header.
#[derive(Clone, Debug)]
pub struct RequestHead {
    pub key: ApiKey,
    pub version: i16,
    pub correlation: i32,
    pub client: StrBytes,
}

macro_rules! served {
    ($($key:ident($request:ty) $versions:expr,)*) => {
        /// A request's body, with one variant for each API that is served.
        #[derive(Debug)]
        pub enum RequestBody {
            /// It is answered whatever its version, so that the client can try an older one.
            ApiVersions(UnknownOffset),
            $($key($request),)*
        }

        const SERVED: &[(ApiKey, RangeInclusive<i16>)] =
            &[(ApiKey::ApiVersions, 0..=4), $((ApiKey::$key, $versions),)*];

        impl RequestBody {
            fn decode(key: ApiKey, version: i16, from: &mut LimitedStructure) -> anyhow::Result<Self> {
                match key {
                    $(ApiKey::$key => <$request>::decode(from, version).map(Self::$key),)*
                    _ => {
                        let request = ApiVersionsRequest::decode(from, version).unwrap_or_default();
                        Ok(Self::ApiVersions(UnknownOffset::of(&request.client_software_name)))
                    }
                }
            }
        }
    };
}

served! {
    // Versions before 3 do not decode. But librdkafka compresses only if they are offered.
    Produce(ProduceRequest) 0..=12,
    InitProducerId(InitProducerIdRequest) 0..=5,
    AddPartitionsToTxn(AddPartitionsToTxnRequest) 0..=3,
    AddOffsetsToTxn(AddOffsetsToTxnRequest) 0..=4,
    TxnOffsetCommit(TxnOffsetCommitRequest) 0..=5,
    EndTxn(EndTxnRequest) 0..=5,
    ListTransactions(ListTransactionsRequest) 0..=1,
    DescribeProducers(DescribeProducersRequest) 0..=0,
    DescribeTransactions(DescribeTransactionsRequest) 0..=0,
    Fetch(FetchRequest) 4..=13,
    ListOffsets(ListOffsetsRequest) 1..=7,
    Metadata(MetadataRequest) 0..=12,
    CreateTopics(CreateTopicsRequest) 2..=7,
    DeleteTopics(DeleteTopicsRequest) 1..=6,
    DescribeConfigs(DescribeConfigsRequest) 1..=4,
    AlterConfigs(AlterConfigsRequest) 0..=2,
    IncrementalAlterConfigs(IncrementalAlterConfigsRequest) 0..=1,
    CreatePartitions(CreatePartitionsRequest) 0..=3,
    DeleteRecords(DeleteRecordsRequest) 0..=2,
    DescribeCluster(DescribeClusterRequest) 0..=2,
    DescribeLogDirs(DescribeLogDirsRequest) 1..=4,
    DescribeAcls(DescribeAclsRequest) 1..=3,
    ListPartitionReassignments(ListPartitionReassignmentsRequest) 0..=0,
    ElectLeaders(ElectLeadersRequest) 0..=2,
    UpdateFeatures(UpdateFeaturesRequest) 0..=2,
    FindCoordinator(FindCoordinatorRequest) 0..=4,
    JoinGroup(JoinGroupRequest) 0..=9,
    SyncGroup(SyncGroupRequest) 0..=5,
    Heartbeat(HeartbeatRequest) 0..=4,
    LeaveGroup(LeaveGroupRequest) 0..=5,
    ConsumerGroupHeartbeat(ConsumerGroupHeartbeatRequest) 0..=1,
    ConsumerGroupDescribe(ConsumerGroupDescribeRequest) 0..=1,
    OffsetCommit(OffsetCommitRequest) 2..=9,
    OffsetFetch(OffsetFetchRequest) 1..=9,
    OffsetDelete(OffsetDeleteRequest) 0..=0,
    ListGroups(ListGroupsRequest) 0..=5,
    DescribeGroups(DescribeGroupsRequest) 0..=6,
    DeleteGroups(DeleteGroupsRequest) 0..=2,
    SaslHandshake(SaslHandshakeRequest) 0..=1,
    SaslAuthenticate(SaslAuthenticateRequest) 0..=2,
}

impl KafkaRequest {
    pub fn decode(frame: Bytes) -> Result<Self, CloseReason> {
        let len = frame.len();
        let mut start = frame.get(..8).ok_or_else(|| anyhow!("the header is cut short"))?;
        let (number, version, correlation) = (start.get_i16(), start.get_i16(), start.get_i32());
        let key = ApiKey::try_from(number).ok();
        let key = key.filter(|&key| key == ApiKey::ApiVersions || is_served(key, version));
        let key = key.ok_or(CloseReason::Unsupported { key: number, version })?;

        let mut from = LimitedStructure { bytes: frame, structure_left: STRUCTURE_BYTES_MAX };
        let header = RequestHeader::decode(&mut from, key.request_header_version(version))?;
        let body = RequestBody::decode(key, version, &mut from)?;
        let head =
            RequestHead { key, version, correlation, client: header.client_id.unwrap_or_default() };
        Ok(Self {
            head,
            body,
            bytes: len + (STRUCTURE_BYTES_MAX - from.structure_left) * MEMORY_PER_STRUCTURE_BYTE,
        })
    }
}

/// Decodes a message that was nested as bytes in another, under the same limit on structure.
pub fn decode_part<T: Decodable>(bytes: Bytes, version: i16) -> anyhow::Result<T> {
    T::decode(&mut LimitedStructure { bytes, structure_left: STRUCTURE_BYTES_MAX }, version)
}

/// Converts Kafka's milliseconds. A negative time becomes zero.
pub fn millis(millis: i32) -> Duration {
    Duration::from_millis(millis.max(0) as u64)
}

pub fn is_served(key: ApiKey, version: i16) -> bool {
    SERVED.iter().any(|(served, versions)| *served == key && versions.contains(&version))
}

pub fn api_versions() -> ApiVersionsResponse {
    let offer = |(key, versions): &(ApiKey, RangeInclusive<i16>)| {
        ApiVersion::default()
            .with_api_key(*key as i16)
            .with_min_version(*versions.start())
            .with_max_version(*versions.end())
    };
    with_features(ApiVersionsResponse::default().with_api_keys(SERVED.iter().map(offer).collect()))
}

/// A frame that appears to end where the limit on its structure is reached.
struct LimitedStructure {
    bytes: Bytes,
    structure_left: usize,
}

impl Buf for LimitedStructure {
    fn remaining(&self) -> usize {
        self.bytes.len().min(self.structure_left)
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes[..self.remaining()]
    }

    fn advance(&mut self, count: usize) {
        self.structure_left -= count;
        self.bytes.advance(count);
    }
}

impl ByteBuf for LimitedStructure {
    fn peek_bytes(&mut self, range: Range<usize>) -> Bytes {
        self.bytes.slice(range)
    }

    fn get_bytes(&mut self, size: usize) -> Bytes {
        self.bytes.split_to(size)
    }

    fn try_get_bytes(&mut self, size: usize) -> Result<Bytes, NotEnoughBytesError> {
        self.bytes.try_get_bytes(size)
    }
}

#[cfg(test)]
mod tests {
    use bytes::BufMut;

    use super::*;

    /// A Metadata request of version 1 that claims `claimed` topics, and holds `names` empty names.
    fn metadata(claimed: usize, names: usize) -> Bytes {
        let mut frame = vec![0, 3, 0, 1, 0, 0, 0, 7, 0, 0];
        frame.put_u32(claimed as u32);
        frame.put_bytes(0, 2 * names);
        frame.into()
    }

    #[test]
    fn a_list_may_not_exceed_the_structure_limit_whatever_the_size_of_its_frame() {
        let most = STRUCTURE_BYTES_MAX / 2 - 7;
        assert!(KafkaRequest::decode(metadata(most, most)).is_ok());
        assert!(KafkaRequest::decode(metadata(most + 1, most + 1)).is_err());
        let error = KafkaRequest::decode(metadata(8 << 20, 8 << 20)).unwrap_err();
        assert!(error.to_string().contains("exceeds the remaining"), "{error}");
    }
}
