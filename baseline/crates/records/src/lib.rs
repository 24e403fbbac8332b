//! The one format of events, on disk and on the wire: Kafka's record batch, version 2.
//!
//! Events are encoded once, when they commit. A fetch then only moves bytes, whichever protocol
//! it came by. A *record batch* is a run of events that share a header and a checksum; it has
//! nothing to do with the atomic batch that wrote them.
//!
//! Decoding trusts nothing: no input makes it panic, or allocate out of proportion.

mod decode;
mod encode;
mod header;
mod varint;

use kore_model::{Event, Offset, Timestamp};
use thiserror::Error;

pub use decode::{Records, decode};
pub use encode::{encode, encoded_len};
pub use header::RecordBatch;

/// An event as a consumer gets it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub offset: Offset,
    pub time: Timestamp,
    pub event: Event,
}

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
