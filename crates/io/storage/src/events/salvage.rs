//! Finds the valid record batches in an extent that has damage.
//!
//! Replicas that are damaged in different places can repair each other only if each still serves
//! what lies on both sides of its own damage.
//!
//! A damaged header says nothing of where the next record batch begins, so we search for it byte by
//! byte. A valid checksum alone does not prove a match: it leaves out the first offset, and an
//! event's value may itself be a record batch. So a match counts only if it leads, with no gap in
//! bytes or in offsets, to the very end that the index gives for the extent.
//!
//! See `journal/read-errors.md`.

use kore_model::Offset;
use kore_records::RecordBatch;

use super::index::Extent;
use super::segment::verify;

/// A record batch's position in a buffer, and its header.
pub type LocatedBatch = (usize, RecordBatch);

/// Returns the record batches before the first damage and after the last. `bytes` begins where the
/// extent does, and positions are counted from there.
pub fn valid_batches(bytes: &[u8], extent: &Extent) -> Vec<LocatedBatch> {
    let bytes = &bytes[..extent.len.min(bytes.len())];
    let mut valid = Vec::new();
    let (mut at, lost) = collect_consecutive(bytes, 0, extent.first, &mut valid);
    let before_damage = valid.len();
    while at < bytes.len() {
        let start = at;
        if let Ok(RecordBatch { first, .. }) = RecordBatch::peek(&bytes[start..])
            && first > lost
        {
            let end;
            (at, end) = collect_consecutive(bytes, start, first, &mut valid);
            if (at, end) != (extent.len, extent.end) {
                valid.truncate(before_damage);
            }
        }
        at = at.max(start + 1);
    }
    valid
}

/// Adds to `found` the consecutive record batches from `at`. Returns the position and the offset
/// that follow them.
fn collect_consecutive(
    bytes: &[u8],
    mut at: usize,
    mut next: Offset,
    found: &mut Vec<LocatedBatch>,
) -> (usize, Offset) {
    while let Some(batch) = verify(&bytes[at..], next) {
        found.push((at, batch));
        (at, next) = (at + batch.len, batch.end());
    }
    (at, next)
}

#[cfg(test)]
mod tests {
    use bytes::BytesMut;
    use kore_model::{Event, Timestamp};

    use super::*;

    #[test]
    fn a_record_batch_inside_a_damaged_one_is_not_taken_for_events() {
        let encode = |first, value: &[u8], to: &mut BytesMut| {
            let events = [Event::new("", ""), Event::new("", value.to_vec())];
            kore_records::encode(Offset(first), Timestamp(0), &events, to);
        };
        let (mut inner, mut bytes) = (BytesMut::new(), BytesMut::new());
        encode(2, b"forged", &mut inner);
        encode(0, &inner, &mut bytes);
        let second = bytes.len();
        encode(2, b"true", &mut bytes);
        bytes[10] ^= 1;

        let (first, end, last_commit_time) = (Offset(0), Offset(4), Timestamp(0));
        let extent = Extent {
            at: 0,
            len: bytes.len(),
            first,
            end,
            last_commit_time,
            max_timestamp: last_commit_time,
        };
        let valid = valid_batches(&bytes, &extent);
        assert!(matches!(valid[..], [(at, _)] if at == second));
    }
}
