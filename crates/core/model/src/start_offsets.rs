//! The rows that record how much of a stream partition has been deleted on request, as by Kafka's
//! DeleteRecords.
//!
//! The request is a batch that puts one row of a built-in table. So it is replicated, checkpointed
//! and sent in snapshots like any other write. See `journal/kafka-topics.md`.

use bytes::Bytes;

use crate::{Batch, Invalid, Key, Mutation, Offset, Request, StreamId, TableId};

/// The built-in table. No user can create a table with this name.
pub const START_OFFSETS: &str = "$start_offsets";
pub const START_OFFSETS_ID: TableId = TableId((1 << 30) + 1);

/// Returns the batch that deletes the stream's events before `offset`, on the partition that
/// `routing_key` hashes to.
pub fn delete_before(stream: StreamId, routing_key: Bytes, offset: Offset) -> Batch {
    let key = Key::new(START_OFFSETS, key(stream).to_vec()).routed_by(routing_key);
    Batch::new().put(key, offset.0.to_be_bytes().to_vec())
}

/// Returns the stream and the offset, if the request writes to the built-in table.
pub fn deletion_of(request: &Request) -> Result<Option<(StreamId, Offset)>, Invalid> {
    let Request::Batch(batch) = request else { return Ok(None) };
    let Some(write) = batch.writes.iter().find(|it| it.key.table == START_OFFSETS) else {
        return Ok(None);
    };
    let deletion = match &write.mutation {
        Mutation::Put { value, .. } if batch.parts() == 1 => {
            decode_key(&write.key.bytes).zip(decode_value(value))
        }
        _ => None,
    };
    let why = || format!("only `kore stream trim` may write to `{START_OFFSETS}`");
    deletion.map(Some).ok_or_else(|| Invalid::Malformed(why()))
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
