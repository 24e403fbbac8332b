//! The bodies of the messages between nodes. An [`crate::Envelope`] carries one.

mod link;
mod recovery;
mod replica;
mod system;
mod transfer;

pub use self::link::{LinkDelays, LinkReadings, LinkReport};
pub(crate) use self::recovery::{
    RecoveryRequest, RecoveryResponse, RoundId, SalvageRequest, SalvageResponse,
};
pub(crate) use self::replica::{
    Eligibility, FastAppend, FastAppendAck, Message, OFFER, RaftMessage, ReadIndexId, Room,
    StateSummary, is_response,
};
pub(crate) use self::system::{
    MapChanges, MapDigest, MapQuestion, NodeHeartbeat, Pressure, SpeedReport,
};
pub use self::transfer::CheckpointCursor;
pub(crate) use self::transfer::{TransferCursor, TransferMessage};
