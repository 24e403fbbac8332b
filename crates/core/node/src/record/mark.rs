//! The marks that a node writes to its WAL before each heartbeat. The last one tells the next
//! incarnation whose WAL it has found, and in which groups that WAL is complete.
//!
//! A clean stop halts the shards and syncs one more, so that it has every probation that has ended.

use kore_control::GroupId;
use kore_model::NodeId;
use serde::{Deserialize, Serialize};

use crate::Incarnation;

/// A numbered WAL record, which the next heartbeat repeats.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct WalMark {
    pub incarnation: Incarnation,
    /// The mark's number within the incarnation.
    pub count: u64,
    /// Whether every replica was past probation, so that the WAL up to here is complete.
    pub proven: bool,
    designation: Designation,
}

/// Precedes a mark in its chunk while some replica is on probation, and says which.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MarkScope {
    /// The groups in which the WAL may lack what an earlier incarnation promised.
    pub incomplete: Vec<GroupId>,
    /// Whether the disk is known to be an old copy.
    pub is_old: bool,
    /// Only earlier releases set this, while the incarnation had met no peer.
    pub inherited: Option<Incarnation>,
    /// Those of the incomplete groups of which the node may have discarded a log.
    pub returned: Vec<GroupId>,
    /// Those of them in which an old disk had ended its probation before this incarnation began.
    pub caught_up: Vec<GroupId>,
}

/// Unused. Earlier releases ended their WAL with it at a clean stop, and that must still be read.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StopRecord {
    incarnation: Incarnation,
    absent: Vec<NodeId>,
    is_final: bool,
}

/// Unused. Earlier releases named peers here, and their marks must still be read.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Designation {
    version: u64,
    primary: Option<AttestorId>,
    backup: Option<AttestorId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct AttestorId {
    node: NodeId,
    incarnation: Incarnation,
    attestations: u32,
}

impl WalMark {
    pub fn new(incarnation: Incarnation, count: u64, proven: bool) -> Self {
        Self { incarnation, count, proven, designation: Designation::default() }
    }
}
