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
use prost::encoding::{WireType, encoded_len_varint};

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
        Request::Batch(batch) => {
            let events = batch.events.iter().map(|it| value_bytes(&it.event));
            let least = events.chain(batch.writes.iter().map(put_bytes)).sum();
            call.long_message(3, least, |it| it.batch(batch))
        }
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
        .head(1, WireType::LengthDelimited, head_bytes + batch_bytes)
        .each((1..).zip(numbers), |it, (field, value)| it.varint(field, value))
        .head(5, WireType::LengthDelimited, batch_bytes);
}

fn value_bytes(event: &Event) -> usize {
    event.value.as_ref().map_or(0, |value| value.len())
}

fn put_bytes(write: &Write) -> usize {
    if let Mutation::Put { value, .. } = &write.mutation { value.len() } else { 0 }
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
        let least = row.as_ref().map_or(0, |row| row.value.len());
        self.long_message(number, least, |it| {
            it.each(row, |it, row| it.long_message(1, least, |it| it.row(row)))
        })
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
            .each(writes, |it, write| it.long_message(5, put_bytes(write), |it| it.write(write)))
            .each(events, |it, append| {
                it.long_message(6, value_bytes(&append.event), |it| it.append(append))
            })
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
            Mutation::Put { value, ttl } => self.long_message(2, value.len(), |it| {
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
            .long_message(3, value_bytes(event), |it| it.event(event))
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
    /// Appends a field's tag, and the varint that follows it. Most take a byte each.
    #[inline(always)]
    fn head(&mut self, number: u32, kind: WireType, value: u64) -> &mut Self {
        match (u64::from(number) << 3 | kind as u64, value) {
            (tag @ ..0x80, ..0x80) => self.0.extend_from_slice(&[tag as u8, value as u8]),
            (tag, _) => self.long_head(tag, value),
        }
        self
    }

    #[inline(never)]
    fn long_head(&mut self, tag: u64, value: u64) {
        for mut value in [tag, value] {
            while value >= 0x80 {
                self.0.push(value as u8 | 0x80);
                value >>= 7;
            }
            self.0.push(value as u8);
        }
    }

    #[inline]
    fn varint(&mut self, number: u32, value: impl Into<u64>) -> &mut Self {
        self.head(number, WireType::Varint, value.into())
    }

    fn signed(&mut self, number: u32, value: i64) -> &mut Self {
        prost::encoding::sint64::encode(number, &value, self.0);
        self
    }

    fn fixed(&mut self, number: u32, value: u64) -> &mut Self {
        prost::encoding::fixed64::encode(number, &value, self.0);
        self
    }

    #[inline(always)]
    fn bytes(&mut self, number: u32, bytes: &[u8]) -> &mut Self {
        self.head(number, WireType::LengthDelimited, bytes.len() as u64);
        self.0.extend_from_slice(bytes);
        self
    }

    fn unit(&mut self, number: u32) -> &mut Self {
        self.head(number, WireType::LengthDelimited, 0)
    }

    #[inline(always)]
    fn message(&mut self, number: u32, fill: impl FnOnce(&mut Self) -> &mut Self) -> &mut Self {
        self.long_message(number, 0, fill)
    }

    /// Appends a nested message that has at least `least` bytes. Its length comes first but is known
    /// last, so `least` holds its place.
    #[inline(always)]
    fn long_message(
        &mut self,
        number: u32,
        least: usize,
        fill: impl FnOnce(&mut Self) -> &mut Self,
    ) -> &mut Self {
        let start = self.head(number, WireType::LengthDelimited, least as u64).0.len();
        match fill(self).0.len() - start {
            length @ ..0x80 if least < 0x80 => self.0[start - 1] = length as u8,
            length => self.set_length(start, least, length),
        }
        self
    }

    /// Replaces the varint `least` that ends at `start`. If the length needs more bytes, the message is
    /// shifted, while it is still in the cache.
    #[inline(never)]
    fn set_length(&mut self, start: usize, least: usize, mut length: usize) {
        let [held, needed] = [least, length].map(|it| encoded_len_varint(it as u64));
        let (first, shift) = (start - held, needed - held);
        if shift > 0 {
            self.0.resize(start + length + shift, 0);
            self.0.copy_within(start..start + length, start + shift);
        }
        for byte in &mut self.0[first..first + needed] {
            *byte = length as u8 | if length < 0x80 { 0 } else { 0x80 };
            length >>= 7;
        }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Call, DEFAULT_TIMEOUT};

    #[test]
    fn values_around_each_size_that_lengthens_a_varint_are_written_whole() {
        for size in (0..200).chain(16_300..16_400) {
            let (value, options) = (vec![7; size], CallOptions::new(DEFAULT_TIMEOUT));
            let batch = Batch::new()
                .put(Key::new("orders", "7"), value.clone())
                .append("payments", Event::new("merchant", value));
            let sent = Call { correlation_id: 1, options, request: Request::Batch(batch) };
            let mut bytes = Vec::new();
            call(1, options, &sent.request, &mut bytes);
            assert_eq!(pb::Call::decode(&bytes[..]).unwrap().try_into(), Ok(sent));
        }
    }
}
