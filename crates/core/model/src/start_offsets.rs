//! The rows that record how much of a stream partition has been deleted on request, as by Kafka's
//! DeleteRecords, and an operator's order to accept a gap.
//!
//! The request is a batch that puts one row of a built-in table. So it is replicated, checkpointed
//! and sent in snapshots like any other write. See `journal/kafka-topics.md`.

use std::ops::Range;

use bytes::Bytes;

use crate::{Batch, Invalid, Key, Mutation, Offset, Request, StreamId, TableId};

/// The built-in table. No user can create a table with this name.
pub const START_OFFSETS: &str = "$start_offsets";
pub const START_OFFSETS_ID: TableId = TableId((1 << 30) + 1);

/// Returns the batch that deletes the stream's events before `offset`, on the partition that
/// `routing_key` hashes to.
pub fn delete_before(stream: StreamId, routing_key: Bytes, offset: Offset) -> Batch {
    order(stream, routing_key, &[offset])
}

/// Returns the batch that accepts the loss of these events. It deletes nothing. See `journal/accepted-gaps.md`.
pub fn accept_gap(stream: StreamId, routing_key: Bytes, offsets: Range<Offset>) -> Batch {
    order(stream, routing_key, &[offsets.start, offsets.end])
}

fn order(stream: StreamId, routing_key: Bytes, offsets: &[Offset]) -> Batch {
    let key = Key::new(START_OFFSETS, key(stream).to_vec()).routed_by(routing_key);
    Batch::new().put(key, Vec::from_iter(offsets.iter().flat_map(|it| it.0.to_be_bytes())))
}

/// What a write to the built-in table asks of a stream partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HistoryOrder {
    DeleteBefore(Offset),
    AcceptGap(Range<Offset>),
}

impl HistoryOrder {
    pub fn decode(value: &[u8]) -> Option<Self> {
        let (first, rest) = value.split_at_checked(8)?;
        let first = decode_value(first)?;
        if rest.is_empty() {
            return Some(Self::DeleteBefore(first));
        }
        decode_value(rest).filter(|&end| first < end).map(|end| Self::AcceptGap(first..end))
    }
}

/// Returns the stream and the order, if the request writes to the built-in table.
pub fn order_of(request: &Request) -> Result<Option<(StreamId, HistoryOrder)>, Invalid> {
    let Request::Batch(batch) = request else { return Ok(None) };
    let Some(write) = batch.writes.iter().find(|it| it.key.table == START_OFFSETS) else {
        return Ok(None);
    };
    let order = match &write.mutation {
        Mutation::Put { value, .. } if batch.parts() == 1 => {
            decode_key(&write.key.bytes).zip(HistoryOrder::decode(value))
        }
        _ => None,
    };
    let why = || format!("only `kore stream trim` and `gaps` may write to `{START_OFFSETS}`");
    order.map(Some).ok_or_else(|| Invalid::Malformed(why()))
}

pub fn key(stream: StreamId) -> [u8; 4] {
    stream.0.to_be_bytes()
}

pub fn decode_key(key: &[u8]) -> Option<StreamId> {
    Some(StreamId(u32::from_be_bytes(key.try_into().ok()?)))
}

pub fn decode_value(value: &[u8]) -> Option<Offset> {
    Some(Offset(u64::from_be_bytes(value.try_into().ok()?)))
}
