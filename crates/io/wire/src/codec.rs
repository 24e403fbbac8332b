//! The Protobuf codec for gRPC, with a bound on the memory that decoding a request can take.
//!
//! An element of a repeated field can take two bytes on the wire and a hundred in memory. So the
//! elements of a large request are counted before it is decoded.

use std::any::TypeId;
use std::marker::PhantomData;

use bytes::{Buf, Bytes};
use kore_model::limits;
use prost::Message;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use tonic::Status;
use tonic::codec::{BufferSettings, DecodeBuf};
use tonic_prost::ProstEncoder;

use crate::{PipelineRequest, parse, pb};

/// It is above any valid request, so that a request that is slightly too large gets an error that
/// names the limit. An event counts twice, as an `Append` and as an `Event`, and so does an offset
/// commit of one partition.
pub(crate) const ELEMENTS_MAX: usize =
    2 * (limits::SINGLE_PARTITION_EVENTS + limits::BATCH_PARTS) + limits::BATCH_HEADERS;
/// A message of up to this size cannot have too many elements, so they are not counted.
const UNCOUNTED_BYTES_MAX: usize = 2 * ELEMENTS_MAX;

/// The numbers of a message's fields that are repeated, or that contain repeated fields.
struct RepeatedFields(&'static [(u32, RepeatedFields)]);

const NONE: RepeatedFields = RepeatedFields(&[]);
const ONE_LIST: RepeatedFields = RepeatedFields(&[(1, NONE)]);
const APPEND: RepeatedFields = RepeatedFields(&[(3, RepeatedFields(&[(3, NONE)]))]);
const OFFSET_COMMIT: RepeatedFields = RepeatedFields(&[(4, NONE)]);
const BATCH: RepeatedFields =
    RepeatedFields(&[(3, NONE), (4, NONE), (5, NONE), (6, APPEND), (7, OFFSET_COMMIT)]);
const GROUP_REQUEST: RepeatedFields =
    RepeatedFields(&[(3, SMALL), (5, ONE_LIST), (6, ONE_LIST), (9, RepeatedFields(&[(3, NONE)]))]);
const CALL: RepeatedFields =
    RepeatedFields(&[(3, BATCH), (10, SMALL), (30, GROUP_REQUEST), (31, SMALL)]);
/// A message that is never large if it is valid. Each of its bytes counts as an element, so none of
/// its lists can be overlooked, packed or not. No field has the number zero.
const SMALL: RepeatedFields = RepeatedFields(&[(0, NONE)]);

/// The codec that the generated client and server use.
pub struct Codec<Out, In>(PhantomData<(Out, In)>);

/// The decoding half of [`Codec`].
pub struct Decoder<In>(PhantomData<In>);

/// Decodes a message, unless it has too many elements.
pub fn decode<M: Message + Default + 'static>(bytes: Bytes) -> Result<M, Status> {
    if bytes.len() > UNCOUNTED_BYTES_MAX {
        let elements = RepeatedFields::of::<M>().count(&bytes);
        if elements.ok_or_else(|| Status::internal("the message is malformed"))? > ELEMENTS_MAX {
            return Err(Status::out_of_range(format!("the request has over {ELEMENTS_MAX} parts")));
        }
    }
    M::decode(bytes).map_err(|error| Status::internal(error.to_string()))
}

/// Gives the same result as decoding a [`pb::Call`] and translating it, but is usually much
/// cheaper.
pub fn decode_pipeline_request(bytes: Bytes) -> Result<PipelineRequest, Status> {
    match (bytes.len() <= UNCOUNTED_BYTES_MAX).then(|| parse::call(&bytes)).flatten() {
        Some(call) => Ok(PipelineRequest::Call(call)),
        None => decode::<pb::Call>(bytes).map(PipelineRequest::from),
    }
}

impl RepeatedFields {
    fn of<M: 'static>() -> Self {
        let requests = [
            (TypeId::of::<pb::Call>(), CALL),
            (TypeId::of::<pb::ScanRequest>(), SMALL),
            (TypeId::of::<pb::BatchRequest>(), Self(&[(1, BATCH)])),
            (TypeId::of::<pb::GroupRequest>(), GROUP_REQUEST),
            (TypeId::of::<pb::TailRequest>(), Self(&[(3, NONE)])),
            (TypeId::of::<pb::AlterClusterRequest>(), SMALL),
            (TypeId::of::<pb::RebuildRequest>(), ONE_LIST),
            (TypeId::of::<pb::ListUnsettledRequest>(), SMALL),
        ];
        requests.into_iter().find(|(id, _)| *id == TypeId::of::<M>()).map_or(NONE, |(_, it)| it)
    }

    /// Counts the elements of repeated fields. Returns `None` if the message is malformed, which
    /// decoding might find only after it has allocated them.
    fn count(&self, mut bytes: &[u8]) -> Option<usize> {
        if matches!(self.0, [(0, _)]) {
            return Some(bytes.len());
        }
        let mut elements = 0;
        while !bytes.is_empty() {
            let (number, kind) = decode_key(&mut bytes).ok()?;
            match self.0.iter().find(|(known, _)| *known == number) {
                Some((_, inner)) if kind == WireType::LengthDelimited => {
                    let len = decode_varint(&mut bytes).ok()?;
                    elements += 1 + inner.count(bytes.split_off(..len as usize)?)?;
                }
                _ => skip_field(kind, number, &mut bytes, DecodeContext::default()).ok()?,
            }
        }
        Some(elements)
    }
}

impl<Out, In> Default for Codec<Out, In> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<Out, In> tonic::codec::Codec for Codec<Out, In>
where
    Out: Message + Send + 'static,
    In: Message + Default + Send + 'static,
{
    type Encode = Out;
    type Decode = In;
    type Encoder = ProstEncoder<Out>;
    type Decoder = Decoder<In>;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::new(BufferSettings::default())
    }

    fn decoder(&mut self) -> Self::Decoder {
        Decoder(PhantomData)
    }
}

impl<In: Message + Default + 'static> tonic::codec::Decoder for Decoder<In> {
    type Item = In;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<In>, Status> {
        decode(buffer.copy_to_bytes(buffer.remaining())).map(Some)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn passes<M: Message + Default + 'static>(message: M) -> bool {
        decode::<M>(message.encode_to_vec().into()).is_ok()
    }

    #[test]
    fn every_list_of_a_request_is_counted() {
        fn list<T: Clone + Default>(len: usize) -> Vec<T> {
            vec![T::default(); len]
        }
        for (len, is_fine) in [(limits::BATCH_HEADERS, true), (ELEMENTS_MAX + 1, false)] {
            let event = Some(pb::Event { headers: list(len), ..Default::default() });
            let headed = vec![pb::Append { event, ..Default::default() }];
            let commit = vec![pb::OffsetCommit { partitions: list(len), ..Default::default() }];
            for batch in [
                pb::Batch { offset_commits: commit, ..Default::default() },
                pb::Batch { conditions: list(len), ..Default::default() },
                pb::Batch { reads: list(len), ..Default::default() },
                pb::Batch { writes: list(len), ..Default::default() },
                pb::Batch { events: list(len), ..Default::default() },
                pb::Batch { events: headed, ..Default::default() },
            ] {
                let request = pb::BatchRequest { batch: Some(batch), options: None };
                assert_eq!(passes(request.clone()), is_fine);
                assert_eq!(passes(pb::Call::from(request)), is_fine);
            }
            assert_eq!(passes(pb::TailRequest { from: list(len), ..Default::default() }), is_fine);
            let partitions = pb::group_request::Partitions { partitions: list(len) };
            let request = Some(pb::group_request::Request::FetchOffsets(partitions));
            let group = pb::GroupRequest { request, ..Default::default() };
            let request = Some(pb::call::Request::Group(group.into()));
            assert_eq!(passes(pb::Call { request, ..Default::default() }), is_fine);
        }
    }

    #[test]
    fn the_largest_valid_batch_passes() {
        let event = pb::Event { headers: vec![Default::default()], ..Default::default() };
        let append = pb::Append { event: Some(event), ..Default::default() };
        let commit =
            pb::OffsetCommit { partitions: vec![Default::default()], ..Default::default() };
        let batch = pb::Batch {
            events: vec![append; limits::SINGLE_PARTITION_EVENTS],
            offset_commits: vec![commit; limits::BATCH_PARTS - 1],
            ..Default::default()
        };
        assert!(passes(pb::Call::from(pb::BatchRequest { batch: Some(batch), options: None })));
    }

    #[test]
    fn settings_and_packed_lists_are_counted() {
        let configs =
            Some(pb::TopicConfigs { entries: vec![Default::default(); ELEMENTS_MAX + 1] });
        let create = pb::alter_cluster_request::CreateStream { configs, ..Default::default() };
        let change = Some(pb::alter_cluster_request::Change::CreateStream(create));
        let alter = pb::AlterClusterRequest { change, ..Default::default() };
        assert!(!passes(alter.clone()));
        let request = Some(pb::call::Request::AlterCluster(alter.into()));
        assert!(!passes(pb::Call { request, ..Default::default() }));

        let partitions = vec![0; UNCOUNTED_BYTES_MAX];
        let heartbeat = pb::GroupHeartbeat { partitions, ..Default::default() };
        let request = Some(pb::group_request::Request::Heartbeat(heartbeat));
        assert!(!passes(pb::GroupRequest { request, ..Default::default() }));
    }

    #[test]
    fn the_lists_of_a_scan_are_counted() {
        let filter = vec![Default::default(); ELEMENTS_MAX + 1];
        let query = Some(pb::Query { filter, ..Default::default() }.into());
        let scan = pb::Scan { query, ..Default::default() };
        assert!(!passes(pb::ScanRequest { scan: Some(scan.clone()), options: None }));
        let request = Some(pb::call::Request::Scan(scan));
        assert!(!passes(pb::Call { request, ..Default::default() }));
    }

    #[test]
    fn a_list_cannot_hide_by_running_past_the_end_of_its_batch() {
        let event =
            pb::Event { headers: vec![Default::default(); ELEMENTS_MAX], ..Default::default() };
        let events = vec![pb::Append { event: Some(event), ..Default::default() }];
        let batch = pb::Batch { events, ..Default::default() }.encode_to_vec();
        // The batch claims four bytes: its event's number and length, and none of the event.
        let request = [&[1 << 3 | 2, 4], &batch[..]].concat();
        let status = decode::<pb::BatchRequest>(request.into()).unwrap_err();
        assert_eq!(status.message(), "the message is malformed");
    }
}
