//! Encodes calls and responses as Protobuf directly from the model, without the generated messages.
//!
//! Building a generated message would consume or copy the request, and a client keeps its request
//! for retries. The field numbers here must match `proto/`. A test decodes every kind of call and
//! response with the generated code.

use kore_model::{
    Append, Batch, Condition, Event, Expect, GeneratedId, Key, Mutation, Receipt, Request,
    RequestId, Response, Row, Write, WriteResult,
};
use prost::Message;
use prost::encoding::{WireType, encode_varint, encoded_len_varint};

use crate::field::millis;
use crate::{CallOptions, CallResponse, Page, pb};

/// Appends the fields of one message to a buffer.
struct FieldWriter<'a>(&'a mut Vec<u8>);

/// Appends a [`pb::Call`].
pub fn call(number: u64, options: CallOptions, request: &Request, out: &mut Vec<u8>) {
    let (mut call, options) = (FieldWriter(out), pb::CallOptions::from(options));
    call.varint(1, number).message(2, |it| {
        it.varint(1, options.timeout_ms)
            .varint(2, options.direct)
            .each(options.coordinator, |it, id| it.varint(3, id))
            .varint(4, options.unconfirmed)
    });
    match request {
        Request::Batch(batch) => call.message(3, |it| it.batch(batch)),
        Request::Get(key) => call.key(4, key),
        Request::EndOffset { stream, partition } => {
            call.message(5, |it| it.bytes(1, stream.as_bytes()).varint(2, partition.0))
        }
        Request::Inspect(id) => call.message(8, |it| it.id(id)),
        Request::Cancel(id) => call.message(9, |it| it.id(id)),
        Request::Scan(scan) => call.bytes(10, &pb::Scan::from(*scan.clone()).encode_to_vec()),
        Request::Transaction(step) => call.bytes(16, &crate::scan::encode_step(step)),
        Request::Snapshot(step) => call.bytes(15, &crate::scan::encode_step(step)),
    };
}

/// Appends a [`pb::CallResponse`]. The rarer kinds are left to the generated code.
pub fn response(response: CallResponse, out: &mut Vec<u8>) {
    let mut fields = FieldWriter(out);
    match (&response.generated_id, &response.response) {
        (None, Response::Final(Ok(receipt))) => {
            fields.varint(1, response.correlation_id).message(3, |it| it.receipt(receipt));
        }
        (None, Response::Row(row)) => {
            _ = fields.varint(1, response.correlation_id).read_result(5, row)
        }
        _ => pb::CallResponse::from(response).encode_raw(out),
    }
}

/// Appends one of a [`pb::Push`]'s pages, all but the bytes of its record batches, which must follow.
pub fn page_head(page: &Page, out: &mut Vec<u8>) {
    let numbers = [page.partition.0.into(), page.first.0, page.next.0, page.end.0];
    let batch_bytes = page.batches.len() as u64;
    let field_bytes = |&value: &u64| 1 + encoded_len_varint(value) as u64;
    let head_bytes: u64 = numbers.iter().chain([&batch_bytes]).map(field_bytes).sum();
    FieldWriter(out)
        .tag(1, WireType::LengthDelimited)
        .raw_varint(head_bytes + batch_bytes)
        .each((1..).zip(numbers), |it, (field, value)| it.varint(field, value))
        .tag(5, WireType::LengthDelimited)
        .raw_varint(batch_bytes);
}

/// The messages inside a response.
impl FieldWriter<'_> {
    fn receipt(&mut self, Receipt { reads, writes, events }: &Receipt) -> &mut Self {
        self.each(reads, |it, row| it.read_result(1, row))
            .each(writes, |it, &written| it.message(2, |it| it.written(written)))
            .each(events, |it, at| {
                it.message(3, |it| it.varint(1, at.partition.0).varint(2, at.offset.0))
            })
    }

    fn read_result(&mut self, number: u32, row: &Option<Row>) -> &mut Self {
        self.message(number, |it| it.each(row, |it, row| it.message(1, |it| it.row(row))))
    }

    fn row(&mut self, Row { value, version, expires }: &Row) -> &mut Self {
        self.bytes(1, value).varint(2, version.0).each(expires, |it, time| it.varint(3, time.0))
    }

    fn written(&mut self, written: WriteResult) -> &mut Self {
        match written {
            WriteResult::Version(version) => self.varint(1, version.0),
            WriteResult::Counter { version, value } => {
                self.message(2, |it| it.varint(1, version.0).signed(2, value))
            }
            WriteResult::Added => self.unit(3),
        }
    }
}

/// The messages inside a call.
impl FieldWriter<'_> {
    fn batch(
        &mut self,
        Batch {
            id,
            home,
            conditions,
            reads,
            writes,
            events,
            offset_commits,
            traceparent,
            checks_offsets,
            bundle: _,
        }: &Batch,
    ) -> &mut Self {
        self.each(id, |it, id| it.message(1, |it| it.id(id)))
            .each(home, |it, home| it.varint(2, home.0))
            .each(conditions, |it, condition| it.message(3, |it| it.condition(condition)))
            .each(reads, |it, key| it.key(4, key))
            .each(writes, |it, write| it.message(5, |it| it.write(write)))
            .each(events, |it, append| it.message(6, |it| it.append(append)))
            .each(offset_commits, |it, commit| {
                it.bytes(7, &pb::OffsetCommit::from(commit.clone()).encode_to_vec())
            })
            .each(traceparent, |it, trace| it.bytes(8, trace.as_bytes()))
            .each(checks_offsets.then_some(true), |it, checks| it.varint(10, checks))
    }

    fn id(&mut self, id: &RequestId) -> &mut Self {
        match id {
            RequestId::Generated(GeneratedId(id)) => {
                self.message(1, |it| it.fixed(1, (id >> 64) as u64).fixed(2, *id as u64))
            }
            RequestId::Chosen { name, routing_key, first_sent, keep } => self.message(2, |it| {
                it.bytes(1, name)
                    .varint(2, millis(*keep))
                    .each(routing_key, |it, key| it.bytes(3, key))
                    .each(first_sent, |it, time| it.varint(4, time.0))
                    .each(first_sent.is_none().then_some(true), |it, undated| it.varint(5, undated))
            }),
        }
    }

    fn key(&mut self, number: u32, Key { table, bytes, routing_key }: &Key) -> &mut Self {
        self.message(number, |it| {
            it.bytes(1, table.as_bytes())
                .bytes(2, bytes)
                .each(routing_key, |it, key| it.bytes(3, key))
        })
    }

    fn condition(&mut self, condition: &Condition) -> &mut Self {
        match condition {
            Condition::Key { key, expect } => self.message(1, |it| match expect {
                Expect::Absent => it.key(1, key).unit(2),
                Expect::Present => it.key(1, key).unit(3),
                Expect::Version(version) => it.key(1, key).varint(4, version.0),
                Expect::Value(value) => it.key(1, key).bytes(5, value),
            }),
            Condition::NextOffset { stream, partition, offset } => self.message(2, |it| {
                it.bytes(1, stream.as_bytes()).varint(2, partition.0).varint(3, offset.0)
            }),
        }
    }

    fn write(&mut self, Write { key, mutation: change }: &Write) -> &mut Self {
        self.key(1, key);
        match change {
            Mutation::Put { value, ttl } => self.message(2, |it| {
                it.bytes(1, value).each(*ttl, |it, ttl| it.varint(2, millis(ttl)))
            }),
            Mutation::Delete => self.unit(3),
            Mutation::Add(add) | Mutation::Escrow(add) => self.message(4, |it| {
                it.signed(1, add.delta)
                    .each(add.floor, |it, floor| it.signed(2, floor))
                    .each(add.ceiling, |it, ceiling| it.signed(3, ceiling))
                    .each(matches!(change, Mutation::Escrow(_)).then_some(true), |it, yes| {
                        it.varint(4, yes)
                    })
            }),
        }
    }

    fn append(&mut self, Append { stream, partition, event }: &Append) -> &mut Self {
        self.bytes(1, stream.as_bytes())
            .each(partition, |it, partition| it.varint(2, partition.0))
            .message(3, |it| it.event(event))
    }

    fn event(&mut self, Event { key, value, headers, created }: &Event) -> &mut Self {
        self.each(key, |it, key| it.bytes(1, key)).each(value, |it, value| it.bytes(2, value));
        self.each(headers, |it, header| {
            it.message(3, |it| {
                it.bytes(1, header.name.as_bytes())
                    .each(&header.value, |it, value| it.bytes(2, value))
            })
        });
        self.each(created, |it, time| it.varint(4, time.0))
    }
}

/// Protobuf's wire types.
impl FieldWriter<'_> {
    #[inline]
    fn raw_varint(&mut self, mut value: u64) -> &mut Self {
        while value >= 0x80 {
            self.0.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.0.push(value as u8);
        self
    }

    #[inline]
    fn tag(&mut self, number: u32, kind: WireType) -> &mut Self {
        self.raw_varint(u64::from(number) << 3 | kind as u64)
    }

    #[inline]
    fn varint(&mut self, number: u32, value: impl Into<u64>) -> &mut Self {
        self.tag(number, WireType::Varint).raw_varint(value.into())
    }

    fn signed(&mut self, number: u32, value: i64) -> &mut Self {
        prost::encoding::sint64::encode(number, &value, self.0);
        self
    }

    fn fixed(&mut self, number: u32, value: u64) -> &mut Self {
        prost::encoding::fixed64::encode(number, &value, self.0);
        self
    }

    fn bytes(&mut self, number: u32, bytes: &[u8]) -> &mut Self {
        self.tag(number, WireType::LengthDelimited).raw_varint(bytes.len() as u64);
        self.0.extend_from_slice(bytes);
        self
    }

    fn unit(&mut self, number: u32) -> &mut Self {
        self.tag(number, WireType::LengthDelimited).raw_varint(0)
    }

    /// Appends a nested message. Its length comes first but is known last, so one byte is reserved
    /// for it. If the length needs more, the message is shifted, while it is still in the cache.
    fn message(&mut self, number: u32, fill: impl FnOnce(&mut Self) -> &mut Self) -> &mut Self {
        let start = self.unit(number).0.len();
        let end = fill(self).0.len();
        let length = (end - start) as u64;
        if length < 0x80 {
            self.0[start - 1] = length as u8;
        } else {
            let shift = encoded_len_varint(length) - 1;
            self.0.resize(end + shift, 0);
            self.0.copy_within(start..end, start + shift);
            encode_varint(length, &mut &mut self.0[start - 1..]);
        }
        self
    }

    /// Appends a repeated or optional field.
    fn each<T>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        put: impl FnMut(&mut Self, T) -> &mut Self,
    ) -> &mut Self {
        items.into_iter().fold(self, put)
    }
}
