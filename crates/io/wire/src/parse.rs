//! Decodes a call or a response directly into the model, without the generated messages.
//!
//! This fast path handles only the common form: a valid message with each field once and in order, no
//! unknown fields and no offset commits. Anything else is left to the generated code, which decodes
//! it or reports the error. The result here must equal that code's. A fuzzer compares the two for calls,
//! and a test below for responses.

use std::time::Duration;

use bytes::Bytes;
use kore_model::{
    Add, Append, Batch, Condition, Event, EventOffset, Expect, GeneratedId, Header, Key, Mutation,
    Name, Offset, PartitionId, Receipt, Request, RequestId, Response, Row, StreamPartition,
    Timestamp, Version, Write, WriteResult,
};
use prost::encoding::{WireType, decode_varint};

use crate::{Call, pb};

/// The unread part of one message. A field that is not as expected stays unread, and that makes the
/// whole message fail.
struct FieldReader<'a> {
    /// What `rest` is a part of. Without it, values are copied.
    whole: Option<&'a Bytes>,
    rest: &'a [u8],
}

/// Returns `None` unless the bytes are a [`pb::Call`] for a leader, in the common form.
pub fn call(whole: &Bytes) -> Option<Call> {
    let mut call = FieldReader { whole: Some(whole), rest: whole };
    let number = call.number(1);
    let options = call.message(2, |it| {
        let (timeout_ms, direct) = (it.number(1) as u32, it.number(2) != 0);
        let coordinator = it.varint(3).map(|it| it as u32);
        let unconfirmed = it.number(4) != 0;
        Some(pb::CallOptions { timeout_ms, direct, coordinator, unconfirmed })
    });
    let request = (call.message(3, FieldReader::batch).map(Request::Batch))
        .or_else(|| call.message(4, FieldReader::key).map(Request::Get))
        .or_else(|| call.message(5, FieldReader::end_offset))?;
    call.rest.is_empty().then(|| Call { correlation_id: number, options: options.into(), request })
}

/// Returns `None` unless the bytes are a [`pb::CallResponse`] with only a correlation ID and a row or
/// a receipt, in the common form.
pub fn response(bytes: &[u8]) -> Option<(u64, Response)> {
    let mut fields = FieldReader { whole: None, rest: bytes };
    let correlation_id = fields.number(1);
    let response = (fields.message(3, FieldReader::receipt).map(|it| Response::Final(Ok(it))))
        .or_else(|| fields.message(5, FieldReader::read_result).map(Response::Row))?;
    fields.rest.is_empty().then_some((correlation_id, response))
}

/// The messages inside a response.
impl FieldReader<'_> {
    fn receipt(&mut self) -> Option<Receipt> {
        let placed = |it: &mut Self| {
            Some(EventOffset { partition: it.partition(1), offset: Offset(it.number(2)) })
        };
        Some(Receipt {
            reads: self.list(1, Self::read_result),
            writes: self.list(2, Self::written),
            events: self.list(3, placed),
        })
    }

    fn read_result(&mut self) -> Option<Option<Row>> {
        Some(self.message(1, |it| {
            let (value, version) = (it.bytes(1).unwrap_or_default(), Version(it.number(2)));
            Some(Row { value, version, expires: it.varint(3).map(Timestamp) })
        }))
    }

    fn written(&mut self) -> Option<WriteResult> {
        let counter = |it: &mut Self| {
            let version = Version(it.number(1));
            Some(WriteResult::Counter { version, value: it.signed(2).unwrap_or(0) })
        };
        (self.varint(1).map(Version).map(WriteResult::Version))
            .or_else(|| self.message(2, counter))
            .or_else(|| self.message(3, |_| Some(WriteResult::Added)))
    }
}

/// The messages inside a call.
impl FieldReader<'_> {
    fn batch(&mut self) -> Option<Batch> {
        let batch = Batch {
            id: self.message(1, Self::id),
            home: self.varint(2).map(|home| PartitionId(home as u32)),
            conditions: self.list(3, Self::condition),
            reads: self.list(4, Self::key),
            writes: self.list(5, Self::write),
            events: self.list(6, Self::append),
            offset_commits: Vec::new(),
            traceparent: None,
            checks_offsets: false,
            bundle: None,
        };
        Some(match self.delimited(8, |text| str::from_utf8(text).ok()) {
            Some(traceparent) => batch.with_traceparent(traceparent),
            None => batch,
        })
    }

    fn end_offset(&mut self) -> Option<Request> {
        Some(Request::EndOffset { stream: self.name(1)?, partition: self.partition(2) })
    }

    fn id(&mut self) -> Option<RequestId> {
        let generated = self.message(1, |it| Some(GeneratedId(it.fixed(1) << 64 | it.fixed(2))));
        generated.map(RequestId::Generated).or_else(|| {
            self.message(2, |it| {
                let name = it.bytes(1).unwrap_or_default();
                let keep = Duration::from_millis(it.number(2));
                let (routing_key, first_sent) =
                    (it.bytes(3), it.varint(4).map(kore_model::Timestamp));
                (first_sent.is_none() == (it.number(5) != 0)).then_some(RequestId::Chosen {
                    name,
                    routing_key,
                    first_sent,
                    keep,
                })
            })
        })
    }

    fn key(&mut self) -> Option<Key> {
        Some(Key { table: self.name(1)?, bytes: self.bytes(2)?, routing_key: self.bytes(3) })
    }

    fn condition(&mut self) -> Option<Condition> {
        let of_key = |it: &mut Self| {
            Some(Condition::Key { key: it.message(1, Self::key)?, expect: it.expect()? })
        };
        self.message(1, of_key).or_else(|| {
            self.message(2, |it| {
                let (stream, partition) = (it.name(1)?, it.partition(2));
                Some(Condition::NextOffset { stream, partition, offset: Offset(it.number(3)) })
            })
        })
    }

    fn expect(&mut self) -> Option<Expect> {
        (self.message(2, |_| Some(Expect::Absent)))
            .or_else(|| self.message(3, |_| Some(Expect::Present)))
            .or_else(|| self.varint(4).map(Version).map(Expect::Version))
            .or_else(|| self.bytes(5).map(Expect::Value))
    }

    fn write(&mut self) -> Option<Write> {
        let key = self.message(1, Self::key)?;
        let change = (self.message(2, Self::put))
            .or_else(|| self.message(3, |_| Some(Mutation::Delete)))
            .or_else(|| self.message(4, Self::add))?;
        Some(Write { key, mutation: change })
    }

    fn put(&mut self) -> Option<Mutation> {
        let value = self.bytes(1).unwrap_or_default();
        Some(Mutation::Put { value, ttl: self.varint(2).map(Duration::from_millis) })
    }

    fn add(&mut self) -> Option<Mutation> {
        let delta = self.signed(1).unwrap_or(0);
        let add = Add { delta, floor: self.signed(2), ceiling: self.signed(3) };
        Some(Mutation::add(add, self.varint(4).is_some_and(|it| it != 0)))
    }

    fn append(&mut self) -> Option<Append> {
        Some(Append {
            stream: self.name(1)?,
            partition: self.varint(2).map(|partition| StreamPartition(partition as u32)),
            event: self.message(3, Self::event)?,
        })
    }

    fn event(&mut self) -> Option<Event> {
        let header = |it: &mut Self| Some(Header { name: it.name(1)?.into(), value: it.bytes(2) });
        Some(Event {
            key: self.bytes(1),
            value: self.bytes(2),
            headers: self.list(3, header),
            created: self.varint(4).map(Timestamp),
        })
    }

    fn partition(&mut self, number: u8) -> StreamPartition {
        StreamPartition(self.number(number) as u32)
    }
}

/// Protobuf's wire types.
impl<'a> FieldReader<'a> {
    fn field<T>(
        &mut self,
        number: u8,
        kind: WireType,
        read: impl FnOnce(&mut &'a [u8]) -> Option<T>,
    ) -> Option<T> {
        let mut rest = self.rest.strip_prefix(&[number << 3 | kind as u8])?;
        let value = read(&mut rest)?;
        self.rest = rest;
        Some(value)
    }

    fn varint(&mut self, number: u8) -> Option<u64> {
        self.field(number, WireType::Varint, |rest| decode_varint(rest).ok())
    }

    /// Reads a varint that is zero if it is absent.
    fn number(&mut self, number: u8) -> u64 {
        self.varint(number).unwrap_or(0)
    }

    fn signed(&mut self, number: u8) -> Option<i64> {
        self.varint(number).map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }

    fn fixed(&mut self, number: u8) -> u128 {
        let bytes =
            self.field(number, WireType::SixtyFourBit, |it| it.split_off(..8)?.first_chunk());
        bytes.map_or(0, |&bytes| u64::from_le_bytes(bytes).into())
    }

    fn delimited<T>(&mut self, number: u8, read: impl FnOnce(&'a [u8]) -> Option<T>) -> Option<T> {
        self.field(number, WireType::LengthDelimited, |rest| {
            let len = decode_varint(rest).ok()?.try_into().ok()?;
            read(rest.split_off(..len)?)
        })
    }

    fn bytes(&mut self, number: u8) -> Option<Bytes> {
        let bytes = self.delimited(number, Some)?;
        Some(self.whole.map_or_else(|| Bytes::copy_from_slice(bytes), |it| it.slice_ref(bytes)))
    }

    fn name(&mut self, number: u8) -> Option<Name> {
        self.delimited(number, |bytes| str::from_utf8(bytes).ok().map(Name::new))
    }

    fn message<T>(&mut self, number: u8, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let whole = self.whole;
        self.delimited(number, |rest| {
            let mut inner = Self { whole, rest };
            read(&mut inner).filter(|_| inner.rest.is_empty())
        })
    }

    fn list<T>(&mut self, number: u8, read: impl Fn(&mut Self) -> Option<T>) -> Vec<T> {
        std::iter::from_fn(|| self.message(number, &read)).collect()
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::*;
    use crate::{CallOptions, DEFAULT_TIMEOUT, emit};

    #[test]
    fn a_response_is_read_as_the_generated_code_reads_it_whichever_byte_is_changed() {
        let row = |expires| Some(Row { value: "paid".into(), version: Version(300), expires });
        let (version, offset) = (Version(1 << 40), Offset(9));
        let receipt = Receipt {
            reads: vec![None, row(None)],
            writes: vec![
                WriteResult::Version(version),
                WriteResult::Counter { version, value: -5 },
                WriteResult::Added,
            ],
            events: vec![EventOffset { partition: StreamPartition(200), offset }],
        };
        let rows = [None, row(Some(Timestamp(7)))].map(Response::Row);
        for sent in rows.into_iter().chain([Response::Final(Ok(receipt))]) {
            let whole = |(correlation_id, response)| crate::CallResponse {
                correlation_id,
                generated_id: None,
                response,
            };
            let mut bytes = Vec::new();
            emit::response(whole((5, sent.clone())), &mut bytes);
            assert_eq!(response(&bytes), Some((5, sent)));
            for (at, byte) in (0..bytes.len()).flat_map(|at| (0..=255).map(move |it| (at, it))) {
                let mut changed = bytes.clone();
                changed[at] = byte;
                let Some(ours) = response(&changed) else { continue };
                let theirs = pb::CallResponse::decode(&changed[..]).unwrap();
                assert_eq!(theirs.has_spare_capacity, None);
                assert_eq!(theirs.try_into(), Ok(whole(ours)));
            }
        }
    }

    #[test]
    fn both_our_writer_and_the_generated_one_use_the_usual_form() {
        let key = Key::new("orders", "7");
        let batch = Batch::new()
            .with_id(RequestId::Generated(GeneratedId(u128::MAX / 3)))
            .expect(key.clone(), Expect::Absent)
            .put_with_ttl(key.clone(), "paid", DEFAULT_TIMEOUT)
            .read(key.clone().routed_by("merchant"))
            .append("payments", Event::new("merchant", vec![7; 300]));
        for request in [Request::Batch(batch), Request::Get(key)] {
            let (options, mut ours) = (
                CallOptions {
                    timeout: DEFAULT_TIMEOUT,
                    direct: true,
                    coordinator: None,
                    unconfirmed: false,
                },
                vec![],
            );
            emit::call(1, options, &request, &mut ours);
            let sent = Call { correlation_id: 1, options, request };
            for bytes in [ours, pb::Call::from(sent.clone()).encode_to_vec()] {
                assert_eq!(call(&bytes.into()).as_ref(), Some(&sent));
            }
        }
    }
}
