//! The messages by which a replica finds out what its disk may have lost.

use kore_model::NodeId;
use serde::{Deserialize, Serialize};

use crate::record::{LogEntry, LogId, Membership};
use crate::{Epoch, Incarnation};

/// Asks a peer for a [`RecoveryResponse`]. It also tells a leader where the sender's log now ends.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RecoveryRequest {
    pub round: RoundId,
    pub last_log_id: LogId,
}

/// Identifies a round. A response that echoes it was made after that round began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RoundId {
    pub incarnation: Incarnation,
    pub number: u64,
}

/// A replica's answer to a peer that is on probation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RecoveryResponse {
    pub round: RoundId,
    pub incarnation: Incarnation,
    pub term: u64,
    /// Whether the sender is past the first stage of probation, and so has voted in no term that it
    /// has forgotten.
    pub knows_its_term: bool,
    pub last_log_id: LogId,
    /// The version of the sender's map. A newer map may name replicas that we do not know to ask.
    pub map_version: u64,
    /// Whether the sender's log is known to lack what it once held, should the sender be a voter.
    pub incomplete: bool,
    /// Whether the sender's disk is known to be damaged or old, and its replica has yet to catch up.
    pub has_lost_data: bool,
    /// Whether the sender could be elected with its log, at least once its disk is trusted.
    pub could_lead: bool,
    /// The last entry that the sender has applied, and its membership at that entry.
    pub applied: LogId,
    pub membership: Box<Membership>,
    /// The voters of that membership, and of every later one in the sender's log.
    pub logged_voters: Box<[NodeId]>,
    /// Whether the sender leads, no change of membership is under way, and no removed voter could
    /// still be elected.
    pub is_stable_leader: bool,
    /// The number of the group's last move that the sender knows to be finished, whatever its map
    /// says.
    pub arrival: Option<u32>,
    /// The holders by the sender's map. The sender's driver adds the epoch that it has accepted of
    /// each, and the asker's saves those before it passes the response on.
    pub holders: Box<[(NodeId, Option<Epoch>)]>,
}

/// Asks a peer for its consent, and for the salvaged entries that continue the sender's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SalvageRequest {
    /// Each rebuild has a term of its own, so consent to an earlier one does not count.
    pub term: u64,
    pub map_version: u64,
    pub committed: LogId,
    pub last: LogId,
}

/// Answers a [`SalvageRequest`], with entries and the one that they follow, or with nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SalvageResponse {
    pub request: SalvageRequest,
    pub consents: bool,
    pub continuation: Option<(LogId, Vec<LogEntry>)>,
}
