//! The messages of a snapshot transfer.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Incarnation;
use crate::record::LogId;

/// A receiver's request for chunks, or one of the sender's answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum TransferMessage {
    /// Acknowledges the file up to `from`, and asks for what follows, until the file includes the
    /// committed entry `min_entry`. `None` is the file's start.
    Fetch {
        min_entry: LogId,
        from: Option<TransferCursor>,
        /// How many bytes beyond `from` may be in flight.
        window: usize,
        /// Whether to take the chunks in flight for lost, and go back to `from`.
        rewinds: bool,
        /// The bytes of memory that the receiver has for the state.
        room: usize,
        /// Whether to keep the file even near the disk limit, and have new data refused instead.
        must_keep: bool,
    },
    Chunk {
        from: Option<TransferCursor>,
        blocks: Vec<Bytes>,
        next: TransferCursor,
    },
    /// The sender is still writing the checkpoint.
    NotReady,
    /// The sender has replaced its file, so the receiver must start again.
    FileReplaced(TransferCursor),
    /// The sender's own state does not include that entry, or its disk cannot save it.
    Behind,
    /// The sender's state needs more memory than the receiver has.
    TooLarge,
}

/// A position in the sender's checkpoint file. It names the incarnation, because a restarted sender
/// may have another disk, on which the same cursor means something else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TransferCursor {
    pub incarnation: Incarnation,
    pub cursor: CheckpointCursor,
}

/// A position between two blocks of a checkpoint file. Only the driver interprets it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointCursor {
    pub file: u64,
    pub offset: u64,
}
