//! The row that keeps the offsets of a Kafka producer's last record batches on one partition.
//!
//! A record batch gets its offset only as it is applied, so its own write cannot hold that. The
//! partition writes this second row along with the producer's. A retry finds its offset here once its
//! request ID has expired.

use bytes::Buf;

use crate::{Offset, PRODUCER_ROW_HEAD_BYTES as HEAD_BYTES};

/// How many record batches are kept. An idempotent producer has at most this many in flight for one
/// partition, as Kafka remembers no more.
pub const RECENT_MAX: usize = 5;
/// An entry is the head of the producer's row after a record batch, and that one's first offset.
const ENTRY_BYTES: usize = HEAD_BYTES + size_of::<u64>();

/// The row's key, from that of the producer's row.
pub fn key(producer: &[u8]) -> Vec<u8> {
    [producer, b"/offsets"].concat()
}

/// Returns the row once it has the record batch that has just left the producer's row as `state`.
/// Returns `None` if that is only a head, as it always is before cluster version 3.
pub fn add(row: &[u8], state: &[u8], first: Offset) -> Option<Vec<u8>> {
    let kept = &row[..row.len().min((RECENT_MAX - 1) * ENTRY_BYTES)];
    (state.len() > HEAD_BYTES)
        .then(|| [&state[..HEAD_BYTES], &first.0.to_be_bytes(), kept].concat())
}

/// The first offset of the record batch that left the producer's row with the head of `state`.
pub fn find(row: &[u8], state: &[u8]) -> Option<Offset> {
    let entry = row.chunks_exact(ENTRY_BYTES).find(|it| state.starts_with(&it[..HEAD_BYTES]))?;
    Some(Offset((&entry[HEAD_BYTES..]).get_u64()))
}
