//! The messages of a snapshot transfer.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Incarnation;
use crate::record::LogId;

/// A receiver's request for a chunk, or one of the sender's answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum TransferMessage {
    /// Asks for the chunks from `from` on, or else from the first, of a checkpoint that includes the
    /// committed entry `min_entry`.
    Fetch {
        min_entry: LogId,
        from: Option<TransferCursor>,
        window: ChunkWindow,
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

/// How far a sender may go beyond what its receiver has.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ChunkWindow {
    /// How many chunks may be in flight. Each is one slice of a checkpoint.
    pub chunks: usize,
    /// Whether no chunk has come since the last request, so that any in flight count as lost.
    pub is_repeat: bool,
}

/// A position in the sender's checkpoint file. It names the incarnation, because a restarted sender
/// may have another disk, on which the same cursor means something else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TransferCursor {
    pub incarnation: Incarnation,
    pub cursor: CheckpointCursor,
}

/// A position between two blocks of a checkpoint file. Only the driver interprets it, but a later
/// position in a file is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CheckpointCursor {
    pub file: u64,
    pub offset: u64,
}
