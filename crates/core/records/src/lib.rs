//! The format of events, both on disk and on the wire: Kafka's record batch, version 2.
//!
//! Events are encoded once, when they commit. After that a fetch only copies bytes, whichever
//! protocol it uses. A *record batch* is a run of events that share a header and a checksum. It is
//! not the atomic batch that wrote them.
//!
//! The decoder does not trust its input: no bytes make it panic, or allocate much more than their
//! own size. See `journal/event-format.md`.

mod decode;
mod deltas;
mod encode;
mod header;
mod varint;

use kore_model::{Event, Offset, Timestamp};
use thiserror::Error;

pub use decode::{RecordRef, Records, decode, decode_records};
pub use deltas::{read_deltas, salvage_deltas, write_deltas};
pub use encode::{clip, encode, encode_compacted, encoded_len, take_batch};
pub use header::{Compacted, RecordBatch};

/// An event with its offset and its commit time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub offset: Offset,
    /// When the event committed.
    pub time: Timestamp,
    pub event: Event,
}

/// Why some bytes are not a valid record batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum DecodeError {
    #[error("a record batch is cut short")]
    Truncated,
    #[error("a record batch does not match its checksum")]
    Checksum,
    #[error("a record batch is in format {0}, and only format 2 is known")]
    Format(u8),
    #[error("a record batch is compressed, or is part of a Kafka transaction")]
    Unsupported,
    #[error("a record batch has a malformed {0}")]
    Malformed(&'static str),
}
